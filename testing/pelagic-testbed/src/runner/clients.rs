//! Plain HTTP clients that record every response. They verify nothing and keep no high-water mark of
//! their own, so they cannot hide a server's mistake from the checker.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use serde::Deserialize;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    context::{Context, REQUEST_TIMEOUT, RETRY_INTERVAL, build_http_client},
    layout::{Consumer, Server},
};
use crate::{
    network::Source,
    record::{Event, Request, Response, get_time_ms},
    schedule::FIRST_HEIGHT,
};

/// A subscriber moves to another server after this long without an event.
const STREAM_TIMEOUT: Duration = Duration::from_millis(1_200);
/// A stale answer is most likely in the first milliseconds after a restart, so pollers retry quickly.
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(2);
const MAX_READER_LIMIT: u64 = 16;
const RECENT_HEIGHT_COUNT: u64 = 8;

/// The part of a certificate's JSON that clients use.
#[derive(Deserialize)]
pub struct CertificateJson {
    /// The certificate's height.
    pub height: u64,
    /// The final certificate.
    #[serde(with = "hex")]
    pub encoded: Vec<u8>,
}

#[derive(Deserialize)]
struct RangeJson {
    certificates: Vec<CertificateJson>,
}

/// A named source of requests.
#[derive(Clone)]
pub struct Client {
    /// The part that runs the client.
    pub context: Arc<Context>,
    /// Its name in the record.
    pub name: String,
    /// Its region, if the run has regions.
    pub region: Option<usize>,
    /// Its connection pool.
    pub http: reqwest::Client,
}

/// Starts the scenario's clients. Subscribers go to `subscribers` and end at the last height.
pub fn spawn_clients(
    context: &Arc<Context>,
    consumer: &Consumer,
    subscribers: &mut JoinSet<()>,
    others: &mut JoinSet<()>,
) -> Result<()> {
    let settings = &context.scenario.clients;
    let emulated_region = consumer.region.filter(|_| context.layout.is_emulated);
    let http = build_http_client(emulated_region.map(Source::Region))?;
    let suffix = emulated_region.map(|region| format!("-of-region-{region}")).unwrap_or_default();
    let create_client = |role, number| Client {
        context: Arc::clone(context),
        name: format!("{role}-{number}{suffix}"),
        region: consumer.region,
        http: http.clone(),
    };
    for number in 0..settings.subscribers {
        subscribers
            .spawn(create_client("subscriber", number).follow_streams(consumer.clone(), number % 4 == 0));
    }
    for number in 0..settings.pollers {
        if number % 2 == 0 {
            others.spawn(create_client("poller", number).poll_one_server());
        } else {
            others.spawn(create_client("poller", number).poll_all_servers());
        }
    }
    for number in 0..settings.readers {
        others.spawn(create_client("reader", number).read_history());
    }
    Ok(())
}

impl Client {
    /// Sends `request`, records the response, and returns the heights in it.
    pub async fn send_request(&self, server: &Server, request: Request) -> Result<Vec<u64>> {
        let sent_ms = get_time_ms();
        let response = self.http.get(format_url(server, request)).timeout(REQUEST_TIMEOUT).send().await?;
        let status = response.status().as_u16();
        let body = response.bytes().await?;
        let certificates = match request {
            _ if status != 200 => Ok(Vec::new()),
            Request::Range { .. } => {
                serde_json::from_slice::<RangeJson>(&body).map(|range| range.certificates)
            }
            _ => serde_json::from_slice(&body).map(|certificate| vec![certificate]),
        };
        // The checker reports a body that is not a certificate.
        let certificates =
            certificates.unwrap_or_else(|_| vec![CertificateJson { height: 0, encoded: body.to_vec() }]);
        self.record_response(server, sent_ms, request, status, &certificates);
        Ok(certificates.iter().map(|certificate| certificate.height).collect())
    }

    fn record_response(
        &self,
        server: &Server,
        sent_ms: u64,
        request: Request,
        status: u16,
        received: &[CertificateJson],
    ) {
        let recorder = &self.context.recorder;
        let certificates =
            received.iter().map(|certificate| recorder.intern_certificate(&certificate.encoded)).collect();
        let (client, server) = (self.name.clone(), server.name.clone());
        recorder.record_event(Event::Response(Response {
            client,
            region: self.region,
            server,
            sent_ms,
            request,
            status,
            certificates,
        }));
    }

    /// Follows servers that no fault targets, so that latency is the committee's and not a failover's.
    async fn follow_streams(self, consumer: Consumer, prefers_relay: bool) {
        let context = &self.context;
        let mut generate_random = context.create_random_source(&self.name);
        let mut next_height = context.get_progress().height + 1;
        // This entry tells the checker when the subscriber started, even if it never receives anything.
        self.record_response(
            &context.layout.servers[0],
            get_time_ms(),
            Request::Stream { next_height },
            0,
            &[],
        );
        let mut validators = context.layout.servers.iter().filter(|server| server.validator.is_some());
        let has_only_targets = validators.all(|server| server.is_fault_target);
        while next_height <= context.schedule.get_last_height() {
            let server = context.select_server(
                generate_random(),
                &[
                    &|server| consumer.follows_server(server),
                    &|server| context.is_server_staying(server),
                    &|server| !server.is_fault_target || (!prefers_relay && has_only_targets),
                    &|server| server.region == consumer.region,
                    &|server| server.validator.is_none() == prefers_relay,
                ],
            );
            if self.follow_stream(server, &mut next_height).await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn follow_stream(&self, server: &Server, next_height: &mut u64) -> Result<()> {
        let sent_ms = get_time_ms();
        let request = self.http.get(format_url(server, Request::Stream { next_height: *next_height }));
        let mut response = timeout(STREAM_TIMEOUT, request.send()).await??.error_for_status()?;
        let mut buffer = Vec::new();
        while *next_height <= self.context.schedule.get_last_height()
            && self.context.is_server_staying(server)
        {
            // Silence means nothing before the next block exists.
            let wait_ms =
                self.context.get_release_ms(*next_height).unwrap_or(0).saturating_sub(get_time_ms());
            let chunk = timeout(Duration::from_millis(wait_ms) + STREAM_TIMEOUT, response.chunk()).await??;
            buffer.extend(chunk.context("the stream ended")?);
            while let Some(end) = buffer.iter().position(|byte| *byte == b'\n') {
                let line: Vec<u8> = buffer.drain(..=end).collect();
                let Some(data) = line.strip_prefix(b"data:") else { continue };
                let unparsed = |_| CertificateJson { height: *next_height, encoded: data.to_vec() };
                let certificate = serde_json::from_slice(data).unwrap_or_else(unparsed);
                let request = Request::Stream { next_height: *next_height };
                *next_height = certificate.height + 1;
                self.record_response(server, sent_ms, request, 200, &[certificate]);
            }
        }
        Ok(())
    }

    /// Stays with one server, preferably one that restarts, and never sends `min_height`.
    async fn poll_one_server(self) {
        let context = &self.context;
        let mut generate_random = context.create_random_source(&self.name);
        loop {
            let is_staying = |server: &Server| context.is_server_staying(server);
            let server =
                context.select_server(generate_random(), &[&is_staying, &|server| server.is_fault_target]);
            let client = Client { name: format!("{}@{}", self.name, server.name), ..self.clone() };
            self.wait_interval().await;
            while is_staying(server) {
                let heights = client.send_request(server, Request::Latest { min_height: 0 }).await;
                if heights.is_ok_and(|heights| !heights.is_empty()) || context.get_progress().height == 0 {
                    self.wait_interval().await;
                } else {
                    sleep(RESTART_POLL_INTERVAL).await;
                }
            }
        }
    }

    /// Moves to another server for each request, with `min_height`.
    async fn poll_all_servers(self) {
        let context = &self.context;
        let mut generate_random = context.create_random_source(&self.name);
        let mut min_height = 0;
        loop {
            let server = self.select_running_server(generate_random());
            let heights = self.send_request(server, Request::Latest { min_height }).await;
            min_height = heights.into_iter().flatten().fold(min_height, u64::max);
            self.wait_interval().await;
        }
    }

    /// Reads heights and ranges. Three quarters of the requests are for the newest heights.
    async fn read_history(self) {
        let mut generate_random = self.context.create_random_source(&self.name);
        loop {
            let next_height = self.context.get_progress().height + 1;
            let span = if generate_random().is_multiple_of(4) { next_height } else { RECENT_HEIGHT_COUNT };
            let from = next_height.saturating_sub(generate_random() % span).max(FIRST_HEIGHT);
            let limit = 1 + generate_random() % MAX_READER_LIMIT;
            let request =
                if limit.is_multiple_of(2) { Request::Height(from) } else { Request::Range { from, limit } };
            let _ = self.send_request(self.select_running_server(generate_random()), request).await;
            self.wait_interval().await;
        }
    }

    fn select_running_server(&self, random: u64) -> &Server {
        let validators = self.context.get_active_validators();
        let is_running =
            |server: &Server| server.validator.is_none_or(|validator| validators.contains(&validator));
        self.context.select_server(random, &[&is_running])
    }

    async fn wait_interval(&self) {
        sleep(Duration::from_millis(self.context.scenario.clients.request_interval_ms)).await;
    }
}

fn format_url(server: &Server, request: Request) -> String {
    let suffix = match request {
        Request::Latest { min_height: 0 } => "/latest".to_owned(),
        Request::Latest { min_height } => format!("/latest?min_height={min_height}"),
        Request::Height(height) => format!("/{height}"),
        Request::Range { from, limit } => format!("?from={from}&limit={limit}"),
        Request::Stream { next_height } => format!("/stream?from={next_height}"),
    };
    format!("{}/v1/certificates{suffix}", server.url)
}
