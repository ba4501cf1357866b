//! P5: what the nodes serve never goes back.

use std::collections::BTreeMap;

use crate::cluster::Cluster;

#[derive(Default)]
pub(super) struct Publications {
    /// The lowest height that each node may publish.
    minimum_heights: BTreeMap<usize, u64>,
    highest_published: u64,
}

impl Publications {
    /// A node that starts must not serve less than any node has already served.
    pub fn record_start(&mut self, index: usize) {
        self.minimum_heights.insert(index, self.highest_published);
    }

    pub fn check_height(&mut self, cluster: Cluster<'_>, index: usize, height: u64) {
        let is_stored = cluster.nodes[index].disk.lock_contents().history.contains_key(&height);
        assert!(is_stored, "P4: node {index} published height {height} without its final certificate");
        let minimum = self.minimum_heights.insert(index, height).unwrap_or(0);
        assert!(height >= minimum, "P5: node {index} published height {height} after {minimum} was served");
        self.highest_published = self.highest_published.max(height);
    }
}
