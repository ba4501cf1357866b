//! A set of peers that other threads read, with a gauge of its size.

use foldhash::HashSet;
use parking_lot::Mutex;
use pelagic_protocol::PeerId;
use prometheus_client::metrics::gauge::Gauge;

/// It has its own lock, so that a reader on another thread does not wait for the lane's peer table.
pub(crate) struct PeerSet {
    ids: Mutex<HashSet<PeerId>>,
    gauge: Gauge,
}

impl PeerSet {
    pub(super) fn new(gauge: Gauge) -> Self {
        Self { ids: Mutex::default(), gauge }
    }

    pub(super) fn set_member(&self, id: PeerId, is_member: bool) {
        let mut ids = self.ids.lock();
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

    pub(super) fn list_peers(&self) -> HashSet<PeerId> {
        self.ids.lock().clone()
    }
}
