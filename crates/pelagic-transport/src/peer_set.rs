//! A set of peers that other threads read, with a gauge of its size.

use std::sync::Arc;

use arc_swap::ArcSwap;
use foldhash::HashSet;
use pelagic_types::identifiers::PeerId;
use prometheus_client::metrics::gauge::Gauge;

/// It has no lock, since threads of both priorities use it. Its writers must take turns.
pub(crate) struct PeerSet {
    ids: ArcSwap<HashSet<PeerId>>,
    gauge: Gauge,
}

impl PeerSet {
    pub(super) fn new(gauge: Gauge) -> Self {
        Self { ids: ArcSwap::default(), gauge }
    }

    pub(super) fn set_member(&self, id: PeerId, is_member: bool) {
        if self.contains_peer(&id) == is_member {
            return;
        }
        let mut ids = HashSet::clone(&self.ids.load());
        if is_member {
            ids.insert(id);
        } else {
            ids.remove(&id);
        }
        self.gauge.set(ids.len() as i64);
        self.ids.store(Arc::new(ids));
    }

    pub(super) fn contains_peer(&self, id: &PeerId) -> bool {
        self.ids.load().contains(id)
    }

    pub(super) fn count_peers(&self) -> usize {
        self.ids.load().len()
    }

    pub(super) fn list_peers(&self) -> Arc<HashSet<PeerId>> {
        self.ids.load_full()
    }
}
