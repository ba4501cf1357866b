//! Proxies `/v1/epochs/{epoch}`, and checks each document against a certificate of that epoch.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pelagic_certificate::MAX_COMMITTEE_SIZE;
use pelagic_client::{Endpoint, EndpointError};
use pelagic_history::History;
use pelagic_http::ApiError;
use pelagic_protocol::{EpochReport, compute_committee_root};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::timeout;

const CACHE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_CACHED_EPOCHS: usize = 16;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

type CacheEntry = (Instant, Result<Value, ApiError>);

pub(crate) struct EpochProxy {
    history: Arc<History>,
    cache: parking_lot::Mutex<HashMap<u64, CacheEntry>>,
    /// Clients cause at most one upstream request at a time.
    fetch_lock: tokio::sync::Mutex<()>,
}

impl EpochProxy {
    pub(crate) fn new(history: Arc<History>) -> Self {
        Self { history, cache: Default::default(), fetch_lock: Default::default() }
    }

    pub(crate) async fn get_document(&self, epoch: u64, upstreams: &[&Endpoint]) -> Result<Value, ApiError> {
        if let Some(result) = self.find_cached(epoch) {
            return result;
        }
        let _fetch_guard =
            timeout(FETCH_TIMEOUT, self.fetch_lock.lock()).await.map_err(|_| build_unavailable(epoch))?;
        if let Some(result) = self.find_cached(epoch) {
            return result;
        }
        let result = self.fetch_document(epoch, upstreams).await;
        let mut cache = self.cache.lock();
        if cache.len() >= MAX_CACHED_EPOCHS {
            cache.clear();
        }
        cache.insert(epoch, (Instant::now(), result.clone()));
        result
    }

    fn find_cached(&self, epoch: u64) -> Option<Result<Value, ApiError>> {
        let cache = self.cache.lock();
        cache
            .get(&epoch)
            .filter(|(time, _)| time.elapsed() < CACHE_LIFETIME)
            .map(|(_, result)| result.clone())
    }

    async fn fetch_document(&self, epoch: u64, upstreams: &[&Endpoint]) -> Result<Value, ApiError> {
        let certified_root = self.find_committee_root(epoch)?;
        let mut error = build_unavailable(epoch);
        for endpoint in upstreams {
            match endpoint.fetch_json(&format!("/v1/epochs/{epoch}"), FETCH_TIMEOUT).await {
                Ok(document) => match self.check_document(document, epoch, certified_root) {
                    Some(document) => return Ok(document),
                    None => {
                        tracing::warn!(upstream = %endpoint, epoch, "epoch document contradicts the chain")
                    }
                },
                Err(EndpointError::Status { status: 404, .. }) if certified_root.is_none() => {
                    error =
                        ApiError::not_found("unknown_epoch", format!("epoch {epoch} has no committee yet"));
                }
                Err(_) => {}
            }
        }
        Err(error)
    }

    /// Returns the `committee_root` of a stored certificate of `epoch`, if there is one.
    fn find_committee_root(&self, epoch: u64) -> Result<Option<[u8; 32]>, ApiError> {
        let anchor = self.history.get_anchor();
        let Some((first, last)) =
            anchor.compute_start_height(epoch).zip(anchor.compute_handoff_height(epoch))
        else {
            return Ok(None);
        };
        let ranges = self.history.get_ranges();
        let Some(range) = ranges.iter().find(|range| *range.start() <= last && *range.end() >= first) else {
            return Ok(None);
        };
        let certificate = self.history.read_certificate(first.max(*range.start()))?;
        Ok(certificate.map(|certificate| certificate.body.committee_root))
    }

    /// Returns `document` if it agrees with the trust anchor, itself and `certified_root`.
    fn check_document(
        &self,
        mut document: Value,
        epoch: u64,
        certified_root: Option<[u8; 32]>,
    ) -> Option<Value> {
        let (report, anchor) = (EpochReport::deserialize(&document).ok()?, self.history.get_anchor());
        let is_consistent = report.epoch == epoch
            && Some(report.first_height) == anchor.compute_start_height(epoch)
            && Some(report.handoff_height) == anchor.compute_handoff_height(epoch)
            && report.members.len() <= MAX_COMMITTEE_SIZE.into()
            && report.committee_root == compute_committee_root(&report.members)
            && certified_root.is_none_or(|root| root == report.committee_root.0);
        document.as_object_mut()?.insert("members_verified".into(), certified_root.is_some().into());
        is_consistent.then_some(document)
    }
}

fn build_unavailable(epoch: u64) -> ApiError {
    ApiError::unavailable(
        "upstream_unavailable",
        format!("no upstream has given a valid document for epoch {epoch}"),
    )
}
