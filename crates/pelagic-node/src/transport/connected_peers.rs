//! The admitted peers that have a connection on one lane.

use std::collections::HashSet;

use parking_lot::Mutex;
use pelagic_protocol::PeerId;
use prometheus_client::metrics::gauge::Gauge;

/// It has its own lock, so that a reader on another thread does not wait for the lane's peer table.
pub(super) struct ConnectedPeers {
    ids: Mutex<HashSet<PeerId>>,
    gauge: Gauge,
}

impl ConnectedPeers {
    pub(super) fn new(gauge: Gauge) -> Self {
        Self { ids: Mutex::default(), gauge }
    }

    pub(super) fn update_peers<T>(&self, update: impl FnOnce(&mut HashSet<PeerId>) -> T) {
        let mut ids = self.ids.lock();
        update(&mut ids);
        self.gauge.set(ids.len() as i64);
    }

    pub(super) fn count_peers(&self) -> usize {
        self.ids.lock().len()
    }

    pub(super) fn list_peers(&self) -> HashSet<PeerId> {
        self.ids.lock().clone()
    }
}
