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

    /// A node that has caught up calls each height above its published one `not_final`, so none of those may have been served.
    pub fn check_catch_up(&self, cluster: Cluster<'_>, index: usize) {
        let published_height = cluster.nodes[index].get_published_height();
        let minimum = self.minimum_heights.get(&index).copied().unwrap_or(0);
        assert!(
            published_height.unwrap_or(0) >= minimum,
            "P5: node {index} caught up at height {published_height:?} after {minimum} was served"
        );
    }
}
