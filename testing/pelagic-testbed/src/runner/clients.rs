//! Plain HTTP clients that record every response. They verify nothing and keep no high-water mark of
//! their own, so they cannot hide a server's mistake from the checker.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use serde::Deserialize;
use serde_json::Value;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{
    context::{Context, REQUEST_TIMEOUT, RETRY_INTERVAL, build_http_client},
    layout::{Consumer, Server},
};
use crate::{
    certificate::Certificate,
    network::Source,
    record::{Event, Request, Response, get_time_ms},
    schedule::{CHAIN_ID, FIRST_HEIGHT},
};

/// A subscriber moves to another server after this long without an event.
const STREAM_TIMEOUT: Duration = Duration::from_millis(1_200);
/// A stale answer is most likely in the first milliseconds after a restart, so pollers retry quickly.
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A resumer reconnects after at most this long.
const RESUME_INTERVAL: Duration = Duration::from_secs(3);
const MAX_READER_LIMIT: u64 = 16;
const RECENT_HEIGHT_COUNT: u64 = 8;

/// The part of a certificate's JSON that clients use.
#[derive(Deserialize)]
pub struct CertificateJson {
    /// The final certificate.
    #[serde(with = "hex")]
    pub encoded: Vec<u8>,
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
    for number in 0..settings.readers.div_ceil(4) {
        others.spawn(create_client("resumer", number).resume_streams());
    }
    for number in 0..settings.readers {
        others.spawn(create_client("reader", number).read_history());
    }
    if settings.follows_every_server {
        for server_index in 0..context.layout.servers.len() {
            others.spawn(create_client("follower", server_index).follow_server(server_index));
        }
    }
    Ok(())
}

impl Client {
    /// Sends `request`, records the response, and returns the heights in it.
    pub async fn send_request(&self, server: &Server, request: Request) -> Result<Vec<u64>> {
        let sent_ms = get_time_ms();
        let response = self
            .http
            .get(format_url(server, request))
            .timeout(self.extend_timeout(REQUEST_TIMEOUT))
            .send()
            .await?;
        let status = response.status().as_u16();
        let body = response.bytes().await?;
        Ok(self.record_response(server, sent_ms, request, status, &body))
    }

    /// Records the response that has `status` and `body`, and returns the heights in it.
    fn record_response(
        &self,
        server: &Server,
        sent_ms: u64,
        request: Request,
        status: u16,
        body: &[u8],
    ) -> Vec<u64> {
        let document: Value = serde_json::from_slice(body).unwrap_or_default();
        let documents = match (status, request, &document["certificates"]) {
            (200, Request::Range { .. }, Value::Array(documents)) => &documents[..],
            (200, ..) => std::slice::from_ref(&document),
            _ => &[],
        };
        let recorder = &self.context.recorder;
        let (mut heights, mut certificates, mut has_wrong_fields) = (Vec::new(), Vec::new(), false);
        for document in documents {
            // The checker reports a body that is not a certificate.
            let encoded =
                CertificateJson::deserialize(document).map_or_else(|_| body.to_vec(), |json| json.encoded);
            let certificate = Certificate::parse(&encoded);
            has_wrong_fields |=
                certificate.as_ref().is_some_and(|parsed| !parsed.matches_document(CHAIN_ID, document));
            heights.extend(certificate.map(|certificate| certificate.height));
            certificates.push(recorder.intern_certificate(&encoded));
        }
        recorder.record_event(Event::Response(Response {
            client: self.name.clone(),
            region: self.region,
            server: server.name.clone(),
            sent_ms,
            request,
            status,
            error_code: document["error"]["code"].as_str().map(str::to_owned),
            has_wrong_fields,
            certificates,
        }));
        heights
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
            if self
                .follow_stream(server, &mut next_height, |next_height| Request::Stream { next_height })
                .await
                .is_err()
            {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Follows servers that restart, if there are any, and resumes with `Last-Event-ID`.
    async fn resume_streams(self) {
        let context = &self.context;
        let mut generate_random = context.create_random_source(&self.name);
        let mut next_height = FIRST_HEIGHT;
        while next_height <= context.schedule.get_last_height() {
            let is_staying = |server: &Server| context.is_server_staying(server);
            let server =
                context.select_server(generate_random(), &[&is_staying, &|server| server.is_fault_target]);
            let stream = self.follow_stream(server, &mut next_height, |next_height| Request::ResumedStream {
                next_height,
            });
            drop(timeout(self.extend_timeout(RESUME_INTERVAL), stream).await);
            self.wait_interval().await;
        }
    }

    /// Follows one server from the first height, and resumes there after each of its faults.
    async fn follow_server(self, server_index: usize) {
        let (context, mut next_height) = (&self.context, FIRST_HEIGHT);
        let server = &context.layout.servers[server_index];
        while next_height <= context.schedule.get_last_height() {
            if context.is_server_staying(server) {
                let create_request = |next_height| Request::ResumedStream { next_height };
                drop(self.follow_stream(server, &mut next_height, create_request).await);
            }
            self.wait_interval().await;
        }
    }

    async fn follow_stream(
        &self,
        server: &Server,
        next_height: &mut u64,
        create_request: fn(u64) -> Request,
    ) -> Result<()> {
        let sent_ms = get_time_ms();
        let mut request = self.http.get(format_url(server, create_request(*next_height)));
        if matches!(create_request(*next_height), Request::ResumedStream { .. })
            && *next_height > FIRST_HEIGHT
        {
            request = request.header("Last-Event-ID", *next_height - 1);
        }
        let mut response =
            timeout(self.extend_timeout(STREAM_TIMEOUT), request.send()).await??.error_for_status()?;
        let mut buffer = Vec::new();
        while *next_height <= self.context.schedule.get_last_height()
            && self.context.is_server_staying(server)
        {
            // Silence means nothing before the next block exists.
            let wait_ms =
                self.context.get_release_ms(*next_height).unwrap_or(0).saturating_sub(get_time_ms());
            let chunk = timeout(
                Duration::from_millis(wait_ms) + self.extend_timeout(STREAM_TIMEOUT),
                response.chunk(),
            )
            .await??;
            buffer.extend(chunk.context("the stream ended")?);
            while let Some(end) = buffer.iter().position(|byte| *byte == b'\n') {
                let line: Vec<u8> = buffer.drain(..=end).collect();
                let Some(data) = line.strip_prefix(b"data:") else { continue };
                let heights = self.record_response(server, sent_ms, create_request(*next_height), 200, data);
                *next_height = heights.first().unwrap_or(next_height) + 1;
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

    /// Reads heights, rounds, ranges and the trust anchor. Three quarters of the requests are for the newest heights.
    async fn read_history(self) {
        let mut generate_random = self.context.create_random_source(&self.name);
        loop {
            let next_height = self.context.get_progress().height + 1;
            let span = if generate_random().is_multiple_of(4) { next_height } else { RECENT_HEIGHT_COUNT };
            let from = next_height.saturating_sub(generate_random() % span).max(FIRST_HEIGHT);
            let limit = 1 + generate_random() % MAX_READER_LIMIT;
            let server = self.select_running_server(generate_random());
            let request = match generate_random() % 16 {
                0 => None,
                1..6 => Some(Request::Height(from)),
                6..11 => Some(Request::Range { from, limit }),
                // The round before a height's may be a skipped one.
                _ => self.context.schedule.get_slot(from).map(|slot| Request::Round(slot.round - limit % 2)),
            };
            if let Some(request) = request {
                drop(self.send_request(server, request).await);
            } else if let Ok(anchor) = self.context.fetch_json(format!("{}/v1/info", server.url)).await {
                self.context.recorder.record_event(Event::Anchor { server: server.name.clone(), anchor });
            }
            self.wait_interval().await;
        }
    }

    fn select_running_server(&self, random: u64) -> &Server {
        let validators = self.context.get_active_validators();
        let is_running =
            |server: &Server| server.validator.is_none_or(|validator| validators.contains(&validator));
        self.context.select_server(random, &[&is_running])
    }

    /// Adds three of the longest round trips to `timeout`: a connection takes two, and a height up to three.
    fn extend_timeout(&self, timeout: Duration) -> Duration {
        let rows = self.context.scenario.get_topology().map(|topology| topology.round_trips_ms);
        timeout + 3 * Duration::from_millis(rows.into_iter().flatten().flatten().max().unwrap_or(0))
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
        Request::Round(round) => return format!("{}/v1/rounds/{round}", server.url),
        Request::ResumedStream { .. } => format!("/stream?from={FIRST_HEIGHT}"),
        Request::Range { from, limit } => format!("?from={from}&limit={limit}"),
        Request::Stream { next_height } => format!("/stream?from={next_height}"),
    };
    format!("{}/v1/certificates{suffix}", server.url)
}
