//! A set of peers that other threads read, with a gauge of its size.

use std::sync::Arc;

use foldhash::HashSet;
use parking_lot::Mutex;
use pelagic_types::identifiers::PeerId;
use prometheus_client::metrics::gauge::Gauge;

/// It has its own lock, which a reader on another thread holds only to copy a pointer.
pub(crate) struct PeerSet {
    ids: Mutex<Arc<HashSet<PeerId>>>,
    gauge: Gauge,
}

impl PeerSet {
    pub(super) fn new(gauge: Gauge) -> Self {
        Self { ids: Mutex::default(), gauge }
    }

    pub(super) fn set_member(&self, id: PeerId, is_member: bool) {
        let mut ids = self.ids.lock();
        let ids = Arc::make_mut(&mut ids);
        if is_member {
            ids.insert(id);
        } else {
            ids.remove(&id);
        }
        self.gauge.set(ids.len() as i64);
    }

    pub(super) fn count_peers(&self) -> usize {
        self.ids.lock().len()
    }

    pub(super) fn list_peers(&self) -> Arc<HashSet<PeerId>> {
        self.ids.lock().clone()
    }
}
