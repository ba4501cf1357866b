//! The read-only view of a run that the network, the fault injector and the checkers share.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::{Committee, Genesis};

use crate::node::Nodes;
use crate::parameters::Parameters;

/// Counts of what happened in a run, by name.
pub type Statistics = BTreeMap<&'static str, u64>;

#[derive(Clone, Copy)]
pub(crate) struct Cluster<'a> {
    pub parameters: &'a Parameters,
    pub genesis: &'a Arc<Genesis>,
    pub nodes: &'a Nodes,
    pub victims: &'a [usize],
    pub now: Duration,
    pub statistics: &'a RefCell<Statistics>,
}

/// Prints a line of the trace. The first argument has the fields `parameters` and `now`.
macro_rules! trace {
    ($cluster:expr, $($argument:tt)*) => {
        if $cluster.parameters.is_tracing {
            println!("{:10.4} {}", $cluster.now.as_secs_f64(), format_args!($($argument)*));
        }
    };
}
pub(crate) use trace;

impl Cluster<'_> {
    /// Returns whether the nodes `signers` and the faulty members form a quorum of `committee`.
    pub fn can_complete_quorum(&self, committee: &Committee, signers: &BTreeSet<usize>) -> bool {
        let members = self.nodes.list_members(committee).into_iter();
        members.filter(|index| signers.contains(index) || self.nodes[*index].is_faulty()).count()
            >= committee.get_quorum()
    }

    /// Returns whether node `index` is faulty, and cannot become correct again.
    pub fn is_permanently_faulty(&self, index: usize) -> bool {
        let node = &self.nodes[index];
        node.is_dishonest() || node.is_faulty() && self.parameters.disk_losses.is_empty()
    }

    pub fn increment_counter(&self, name: &'static str) {
        self.add_to_counter(name, 1);
    }

    pub fn add_to_counter(&self, name: &'static str, count: u64) {
        *self.statistics.borrow_mut().entry(name).or_default() += count;
    }
}
