//! The upstreams, and what the relay has observed of each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use pelagic_certificate::TrustAnchor;
use pelagic_client::{Client, ClientOptions, Endpoint};
use tokio::sync::Notify;

use crate::freshness::UpstreamId;
use crate::upstream_status::UpstreamStatus;

pub(crate) struct Upstream {
    pub(crate) id: UpstreamId,
    pub(crate) endpoint: Endpoint,
    pub(crate) is_discovered: bool,
    pub(crate) added_at: Instant,
    /// Ends its tasks.
    pub(crate) removal: Notify,
    /// Has only `endpoint`.
    pub(crate) client: Client,
    /// For proxied documents. Request threads drive its connections, so it must not share the followers' pool.
    pub(crate) document_endpoint: Endpoint,
    /// Whether the last attempt to follow it has worked so far. It is `None` before the first result.
    is_connected: Mutex<Option<bool>>,
    /// When it last ended a download of missed heights, or else when it was added. It is `None` during one.
    pub(crate) trial_start: Mutex<Option<Instant>>,
    /// Its answer to the last status request.
    pub(crate) status: Mutex<Option<Arc<UpstreamStatus>>>,
}

/// Marks a download of missed heights, during which an upstream cannot be live.
pub(crate) struct DownloadGuard<'a>(&'a Upstream);

pub(crate) struct Upstreams {
    anchor: TrustAnchor,
    list: Mutex<Vec<Arc<Upstream>>>,
    next_id: AtomicUsize,
    pub(crate) error_count: AtomicU64,
    pub(crate) invalid_response_count: AtomicU64,
}

impl Drop for DownloadGuard<'_> {
    fn drop(&mut self) {
        *self.0.trial_start.lock() = Some(Instant::now());
    }
}

impl Upstream {
    pub(crate) fn start_download(&self) -> DownloadGuard<'_> {
        *self.trial_start.lock() = None;
        DownloadGuard(self)
    }

    pub(crate) fn is_connected(&self) -> bool {
        *self.is_connected.lock() == Some(true)
    }

    pub(crate) fn has_failed(&self) -> bool {
        *self.is_connected.lock() == Some(false)
    }

    /// Returns whether that is a change.
    pub(crate) fn set_connected(&self, is_connected: bool) -> bool {
        self.is_connected.lock().replace(is_connected) != Some(is_connected)
    }
}

impl Upstreams {
    pub(crate) fn new(anchor: &TrustAnchor, endpoints: &[Endpoint]) -> Self {
        let upstreams = Self {
            anchor: anchor.clone(),
            list: Mutex::default(),
            next_id: AtomicUsize::default(),
            error_count: AtomicU64::default(),
            invalid_response_count: AtomicU64::default(),
        };
        endpoints.iter().for_each(|endpoint| drop(upstreams.add_upstream(endpoint.clone(), false)));
        upstreams
    }

    pub(crate) fn add_upstream(&self, endpoint: Endpoint, is_discovered: bool) -> Arc<Upstream> {
        let client = Client::new(self.anchor.clone(), vec![endpoint.clone()], ClientOptions::default());
        let upstream = Arc::new(Upstream {
            id: self.next_id.fetch_add(1, Ordering::Relaxed),
            is_discovered,
            added_at: Instant::now(),
            removal: Notify::new(),
            client: client.expect("the client has an endpoint, and no file"),
            document_endpoint: endpoint.clone_with_new_pool(),
            endpoint,
            is_connected: Mutex::default(),
            trial_start: Mutex::new(Some(Instant::now())),
            status: Mutex::default(),
        });
        self.list.lock().push(Arc::clone(&upstream));
        upstream
    }

    pub(crate) fn remove_upstream(&self, id: UpstreamId) {
        self.list
            .lock()
            .extract_if(.., |upstream| upstream.id == id)
            .for_each(|upstream| upstream.removal.notify_one());
    }

    pub(crate) fn list_upstreams(&self) -> Vec<Arc<Upstream>> {
        self.list.lock().clone()
    }

    /// Skips those that have failed. A relay can be ready before its first attempt to follow any has a result.
    pub(crate) fn iterate_usable(&self) -> impl Iterator<Item = Arc<Upstream>> + use<> {
        self.list_upstreams().into_iter().filter(|upstream| !upstream.has_failed())
    }

    pub(crate) fn count_error(&self, is_invalid_response: bool) {
        self.error_count.fetch_add(1, Ordering::Relaxed);
        self.invalid_response_count.fetch_add(is_invalid_response.into(), Ordering::Relaxed);
    }
}
