//! The upstreams, and what the relay has observed of each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use pelagic_certificate::TrustAnchor;
use pelagic_client::{Client, ClientOptions, Endpoint};

use crate::freshness::UpstreamId;
use crate::upstream_status::UpstreamStatus;

pub(crate) struct Upstream {
    pub(crate) id: UpstreamId,
    pub(crate) endpoint: Endpoint,
    /// Has only `endpoint`.
    pub(crate) client: Client,
    /// For proxied documents. Request threads drive its connections, so it must not share the followers' pool.
    pub(crate) document_endpoint: Endpoint,
    /// Whether the last attempt to follow it has worked so far. It is `None` before the first result.
    is_connected: Mutex<Option<bool>>,
    /// Its answer to the last status request.
    pub(crate) status: Mutex<Option<Arc<UpstreamStatus>>>,
}

#[derive(Default)]
pub(crate) struct Upstreams {
    list: Vec<Arc<Upstream>>,
    pub(crate) error_count: AtomicU64,
    pub(crate) invalid_response_count: AtomicU64,
}

impl Upstream {
    pub(crate) fn is_connected(&self) -> bool {
        *self.is_connected.lock() == Some(true)
    }

    /// Returns whether that is a change.
    pub(crate) fn set_connected(&self, is_connected: bool) -> bool {
        self.is_connected.lock().replace(is_connected) != Some(is_connected)
    }
}

impl Upstreams {
    pub(crate) fn new(anchor: &TrustAnchor, endpoints: &[Endpoint]) -> Self {
        let create_upstream = |(id, endpoint): (UpstreamId, &Endpoint)| {
            let client = Client::new(anchor.clone(), vec![endpoint.clone()], ClientOptions::default());
            Arc::new(Upstream {
                id,
                endpoint: endpoint.clone(),
                client: client.expect("the client has an endpoint, and no file"),
                document_endpoint: endpoint.clone_with_new_pool(),
                is_connected: Mutex::default(),
                status: Mutex::default(),
            })
        };
        Self { list: endpoints.iter().enumerate().map(create_upstream).collect(), ..Self::default() }
    }

    pub(crate) fn list_upstreams(&self) -> Vec<Arc<Upstream>> {
        self.list.clone()
    }

    pub(crate) fn count_error(&self, is_invalid_response: bool) {
        self.error_count.fetch_add(1, Ordering::Relaxed);
        self.invalid_response_count.fetch_add(is_invalid_response.into(), Ordering::Relaxed);
    }
}
