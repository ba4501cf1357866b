//! What operators do to their nodes: provisioning, and the renewal of identities.

use std::time::Duration;

use pelagic_certificate::TrustAnchor;
use pelagic_protocol::Validity;

use crate::node::{Node, Nodes};
use crate::parameters::{choose_item, draw_duration};
use crate::scheduler::{Event, ProcessEvent, Scheduler};

/// Creates a node outside every committee, schedules its start within 2 s, and returns its index.
pub(crate) fn add_joiner(scheduler: &mut Scheduler, nodes: &mut Nodes, anchor: Option<TrustAnchor>) -> usize {
    let index = nodes.add_node(&mut scheduler.entropy);
    nodes[index].anchor = anchor;
    let delay = draw_duration(&mut scheduler.rng, Duration::from_secs(2));
    scheduler.schedule_event(delay, Event::StartNode(index));
    index
}

/// Signs another identity for `node`, which is valid in `epoch` at least, and may have another address. The node reads
/// its initial key at its next start, which is at once unless a fault keeps it down.
pub(crate) fn renew_identity(scheduler: &mut Scheduler, node: &mut Node, epoch: u64) {
    renew_identity_from(scheduler, node, 0, epoch);
}

/// Like [`renew_identity`], with a range that starts no earlier than `min_first_epoch`.
pub(crate) fn renew_identity_from(
    scheduler: &mut Scheduler,
    node: &mut Node,
    min_first_epoch: u64,
    epoch: u64,
) {
    let rng = &mut scheduler.rng;
    let epochs = choose_item(rng, &[min_first_epoch, epoch])
        ..=choose_item(rng, &[epoch, epoch + 1, Validity::MAX_EPOCH_COUNT - 1]);
    if rng.bool() {
        node.identity.address = format!("node-{}.invalid:{}", node.id.index, rng.u16(1..));
    }
    node.create_initial_key(&mut scheduler.entropy, epochs);
    if !recommission_node(scheduler, node) {
        scheduler.schedule_process_event(node.id, Duration::ZERO, ProcessEvent::Restart);
    }
}

/// Starts `node` if its operator has stopped it after its retirement. Returns whether that was so.
pub(crate) fn recommission_node(scheduler: &mut Scheduler, node: &mut Node) -> bool {
    let was_decommissioned = std::mem::take(&mut node.is_decommissioned);
    if was_decommissioned {
        scheduler.schedule_event(Duration::ZERO, Event::StartNode(node.id.index));
    }
    was_decommissioned
}
