//! What operators do to their nodes: provisioning, moving and returning.

use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_protocol::Hash;

use crate::node::{Node, Nodes};
use crate::parameters::draw_duration;
use crate::scheduler::{Event, Scheduler};

/// Creates a node outside every committee, schedules its start within 2 s, and returns its index.
pub(crate) fn add_joiner(
    scheduler: &mut Scheduler,
    nodes: &mut Nodes,
    genesis_hash: Hash,
    anchor: Option<TrustAnchor>,
) -> usize {
    let index = nodes.add_node(Some(genesis_hash), &mut scheduler.entropy);
    nodes[index].anchor = anchor;
    let delay = draw_duration(&mut scheduler.rng, Duration::from_secs(2));
    scheduler.schedule_event(delay, Event::StartNode(index));
    index
}

/// Signs another identity for `node`, which may have another address.
pub(crate) fn renew_identity(scheduler: &mut Scheduler, node: &mut Node, genesis_hash: Hash) {
    let address = match scheduler.rng.bool() {
        true => format!("node-{}.invalid:{}", node.id.index, scheduler.rng.u16(1..)),
        false => node.identity.address.clone(),
    };
    node.sign_identity(address, genesis_hash);
}

/// Starts `node` if its operator has stopped it after its retirement.
pub(crate) fn recommission_node(scheduler: &mut Scheduler, node: &mut Node) {
    if std::mem::take(&mut node.is_decommissioned) {
        scheduler.schedule_event(Duration::ZERO, Event::StartNode(node.id.index));
    }
}
