//! Measures a running cluster as a verifying client sees it.
//!
//! The measurement is open-loop: a height's latency counts from its round's due time, whatever
//! happened to earlier heights. A height that does not arrive is a failure, not a missing sample.

pub mod metrics;
mod report;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use pelagic_certificate::{CertificateBody, TrustAnchor};
use pelagic_client::Endpoint;
use pelagic_node::files::read_json_file;
use pelagic_protocol::State;
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::metrics::{MetricsRecorder, scrape_nodes};
pub use self::metrics::{ResourceUsage, StepLatencies};
pub use self::report::{LatencySummary, Report, Sample};
use crate::clock::RoundClock;
use crate::manifest::Manifest;
use crate::observer::{Delivery, follow_certificates, order_for_failover};
use crate::status::has_state;

/// Leavers stop during a run, so their counters are read as it goes.
const SCRAPE_INTERVAL: Duration = Duration::from_secs(10);
/// The scrapes at both ends are quick, so that they cover the same heights on every node.
const BOUNDARY_SCRAPE_CONCURRENCY: usize = 32;
/// The scrapes in between disturb the measurement least if they come one at a time.
const BACKGROUND_SCRAPE_CONCURRENCY: usize = 1;

/// What to measure.
#[derive(Clone)]
pub struct Benchmark {
    /// Verifies every certificate.
    pub anchor: TrustAnchor,
    /// Gives each round's due time.
    pub clock: RoundClock,
    /// A `devnet.json`, read again during the run. Its nodes supply metrics and, unless `endpoints`
    /// is set, the certificates.
    pub manifest_path: Option<PathBuf>,
    /// Nodes or relays that supply the certificates, in failover order.
    pub endpoints: Vec<Endpoint>,
    /// Further nodes that supply metrics.
    pub metrics_endpoints: Vec<Endpoint>,
    /// The heights to skip before measuring; at least 1, the parent of the first measured height.
    pub warmup_count: u64,
    /// The heights to measure.
    pub height_count: u64,
    /// How long to wait for one height before the rest count as missing.
    pub height_timeout: Duration,
}

struct CertificateSource {
    deliveries: UnboundedReceiver<Delivery>,
    task: AbortOnDropHandle<Result<()>>,
    height_timeout: Duration,
}

impl CertificateSource {
    /// Returns `None` on a timeout, and an error on an invalid certificate.
    async fn receive_delivery(&mut self) -> Result<Option<Delivery>> {
        match timeout(self.height_timeout, self.deliveries.recv()).await {
            Ok(None) => (&mut self.task).await?.map(|()| None),
            result => Ok(result.ok().flatten()),
        }
    }
}

impl Benchmark {
    /// Runs the measurement. Missing heights are in the report; an invalid certificate is an error.
    pub async fn measure_cluster(self) -> Result<Report> {
        let endpoints = watch::Sender::new(self.select_endpoints().await?);
        let (delivery_sender, deliveries) = mpsc::unbounded_channel();
        let follower = follow_certificates(
            self.anchor.clone(),
            self.clock.round_interval_ms,
            None,
            endpoints.subscribe(),
            delivery_sender,
        );
        let task = AbortOnDropHandle::new(tokio::spawn(follower));
        let mut source = CertificateSource { deliveries, task, height_timeout: self.height_timeout };

        let mut report = Report { missing_count: self.height_count, ..Report::default() };
        let stop_scraping = CancellationToken::new();
        let _stop_guard = stop_scraping.clone().drop_guard();
        let mut scraper: Option<JoinHandle<Result<MetricsRecorder>>> = None;
        let mut parent: Option<CertificateBody> = None;
        let warmup_count = self.warmup_count.max(1);
        for delivery_count in 1..=warmup_count.saturating_add(self.height_count) {
            let Some(Delivery { certificate, unix_time }) = source.receive_delivery().await? else { break };
            let body = certificate.into_inner().body;
            if let Some(parent) = &parent {
                ensure!(
                    (body.height, body.parent_hash) == (parent.height + 1, parent.block_hash),
                    "the certificate at height {} does not extend the one at height {}",
                    body.height,
                    parent.height
                );
                if delivery_count > warmup_count {
                    self.record_height(&mut report, parent, &body, unix_time);
                }
                if body.committee_root != parent.committee_root && self.endpoints.is_empty() {
                    endpoints.send_replace(self.select_endpoints().await?);
                }
            }
            if delivery_count == warmup_count {
                scraper = Some(tokio::spawn(self.clone().record_metrics(stop_scraping.clone())));
            }
            parent = Some(body);
        }
        stop_scraping.cancel();
        if let Some(scraper) = scraper.filter(|_| report.verified_count > 0) {
            report.resources = scraper.await??.summarize_usage(report.samples.len());
        }
        report.latency = LatencySummary::summarize_samples(&report.samples);
        report.worst_window = LatencySummary::find_worst_window(&report.samples);
        Ok(report)
    }

    fn record_height(
        &self,
        report: &mut Report,
        parent: &CertificateBody,
        body: &CertificateBody,
        unix_time: Duration,
    ) {
        report.committee_size = body.committee_size;
        report.verified_count += 1;
        report.missing_count -= 1;
        report.view_change_count += u64::from(body.view > 0);
        if body.epoch != parent.epoch {
            let has_new_shares = body.transcript_root != parent.transcript_root;
            report.handoff_count += u64::from(has_new_shares);
            report.carry_over_count += u64::from(!has_new_shares);
        }
        report.samples.push(Sample {
            height: body.height,
            due_time_ms: self.clock.compute_due_time(body.round).as_millis() as u64,
            latency_ms: self.clock.compute_latency_ms(body.round, unix_time),
        });
    }

    fn list_manifest_urls(&self) -> Result<Vec<String>> {
        let manifest = self.manifest_path.as_deref().map(read_json_file::<Manifest>).transpose()?;
        Ok(manifest.into_iter().flat_map(|manifest| manifest.nodes).map(|node| node.client_url).collect())
    }

    /// Returns `endpoints`, or else the manifest's nodes, starting with the newest current member.
    async fn select_endpoints(&self) -> Result<Vec<Endpoint>> {
        if !self.endpoints.is_empty() {
            return Ok(self.endpoints.clone());
        }
        let urls = self.list_manifest_urls()?;
        let mut endpoints = urls.iter().map(|url| url.parse()).collect::<Result<Vec<Endpoint>, _>>()?;
        // Joiners are at the end of the list, and at most a tenth of it.
        let candidate_count = (endpoints.len().div_ceil(10) + 1).min(endpoints.len());
        let candidates = endpoints.iter().rev().take(candidate_count);
        let are_members = join_all(candidates.map(|endpoint| has_state(endpoint, State::Active))).await;
        let joiner_count = are_members.iter().position(|is_member| *is_member).unwrap_or(0);
        let joiners = endpoints.split_off(endpoints.len() - joiner_count);
        Ok([order_for_failover(endpoints), joiners].concat())
    }

    async fn record_metrics(self, stop: CancellationToken) -> Result<MetricsRecorder> {
        let list_endpoints = || -> Result<Vec<Endpoint>> {
            let urls = self.list_manifest_urls().context("cannot list the nodes")?;
            urls.iter()
                .map(|url| Ok(url.parse()?))
                .chain(self.metrics_endpoints.iter().cloned().map(Ok))
                .collect()
        };
        let initial_endpoints = list_endpoints()?;
        let initial_urls: Vec<_> = initial_endpoints.iter().map(Endpoint::to_string).collect();
        let mut recorder = MetricsRecorder::default();
        let mut record_scrapes = |scrapes: Vec<(String, String)>| {
            for (url, text) in scrapes {
                let is_new_process = !initial_urls.contains(&url);
                recorder.record_samples(url, &text, is_new_process);
            }
        };
        record_scrapes(scrape_nodes(initial_endpoints, BOUNDARY_SCRAPE_CONCURRENCY).await);
        let scrape_later = async || -> Result<_> {
            sleep(SCRAPE_INTERVAL).await;
            Ok(scrape_nodes(list_endpoints()?, BACKGROUND_SCRAPE_CONCURRENCY).await)
        };
        while let Some(scrapes) = stop.run_until_cancelled(scrape_later()).await {
            record_scrapes(scrapes?);
        }
        record_scrapes(scrape_nodes(list_endpoints()?, BOUNDARY_SCRAPE_CONCURRENCY).await);
        Ok(recorder)
    }
}
