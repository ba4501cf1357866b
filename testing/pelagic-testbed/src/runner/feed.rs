//! The chain nodes of this host's validators: they submit blocks on the scenario's schedule, and rosters.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use anyhow::Result;
use pelagic_devnet::{
    chain::Block,
    deployment::Deployment,
    link::{ChainLink, ChainLinks, RosterRequest},
};

use super::context::{Context, Progress, sleep_until_ms};
use crate::{
    blocks::derive_scheduled_block,
    record::{Event, get_time_ms},
    schedule::derive_random,
};

/// Bounds the work of a part that starts late and does not know the final height yet.
const MAX_PENDING_HEIGHTS: u64 = 1024;

struct ChainNode {
    /// The part of the committee that the validator belongs to at a fork.
    side: u32,
    /// The further delay of the other sides' blocks.
    fork_delay_ms: u64,
    /// The delay of every block.
    delay_ms: u64,
    /// The heights of the submitted blocks that are not known to be final, by hash.
    submitted_blocks: HashMap<[u8; 32], u64>,
}

/// Feeds the validators of `deployment` for as long as it is polled.
pub async fn feed_validators(
    context: Arc<Context>,
    deployment: Arc<Deployment>,
    start_ms: u64,
) -> Result<()> {
    let mut progress_receiver = context.progress.subscribe();
    let mut nodes = BTreeMap::new();
    let mut links = ChainLinks::default();
    let mut fed_epoch = None;
    loop {
        let progress = *progress_receiver.borrow_and_update();
        let position = (progress.epoch, progress.handoff_count);
        if fed_epoch.replace(position) != Some(position) {
            start_epoch(&context, &deployment, progress, &mut nodes, &mut links)?;
        }
        let elapsed_ms = get_time_ms().saturating_sub(start_ms);
        let sides = 0..context.scenario.feed.fork_side_count;
        let branches = Vec::from_iter(sides.map(|side| build_branch(&context, progress, side, elapsed_ms)));
        let mut next_ms = u64::MAX - start_ms;
        for (validator, link) in links.iterate_links() {
            for description in link.take_refusals() {
                context.recorder.record_event(Event::Refused { validator: validator as usize, description });
            }
            let node = nodes.get_mut(&validator).expect("every link has a chain node");
            next_ms = next_ms.min(node.submit_blocks(&context, validator, link, &branches, elapsed_ms));
        }
        tokio::select! {
            () = sleep_until_ms(start_ms + next_ms) => {}
            _ = progress_receiver.changed() => {
                let height = context.get_progress().height;
                links.prune_blocks(height);
                for node in nodes.values_mut() {
                    node.submitted_blocks.retain(|_, block_height| *block_height > height);
                }
            }
        }
    }
}

/// Connects to the joiners, forgets the leavers, and submits the next epoch's roster.
fn start_epoch(
    context: &Context,
    deployment: &Deployment,
    progress: Progress,
    nodes: &mut BTreeMap<u32, ChainNode>,
    links: &mut ChainLinks,
) -> Result<()> {
    let scenario = &context.scenario;
    let late_indices: Vec<usize> =
        scenario.feed.late_group.iter().flat_map(|name| scenario.get_indices(name)).collect();
    let fork_indices: Option<Vec<usize>> =
        scenario.feed.fork_group.as_ref().map(|name| Vec::from_iter(scenario.get_indices(name)));
    let validators = context.get_active_validators();
    nodes.retain(|validator, _| validators.contains(validator));
    links.retain_links(|validator| validators.contains(&validator));
    for validator in validators {
        if deployment.is_local(validator) && !nodes.contains_key(&validator) {
            links.add_link(validator, &deployment.get_node_entry(validator)?);
            let index = deployment.get_plan().get_member_index(validator);
            let is_in_fork_group = fork_indices.as_ref().map(|indices| indices.contains(&index.into()));
            let node = ChainNode {
                side: is_in_fork_group.map_or(u32::from(index) % scenario.feed.fork_side_count, u32::from),
                fork_delay_ms: if is_in_fork_group == Some(true) { 0 } else { scenario.feed.fork_delay_ms },
                delay_ms: if late_indices.contains(&index.into()) { scenario.feed.late_ms } else { 0 },
                submitted_blocks: HashMap::new(),
            };
            nodes.insert(validator, node);
        }
    }
    // A part that was restarted knows its committee before it knows the epoch.
    let knows_epoch = progress.height > 0 || progress.handoff_count == 0;
    if knows_epoch && (progress.handoff_count as usize) < scenario.committee.handoffs {
        let roster =
            RosterRequest::new(progress.epoch + 1, &deployment.get_roster(progress.handoff_count + 1)?);
        links.submit_roster(roster);
    }
    Ok(())
}

/// Returns the blocks that `side` builds on the final one, with their release times, up to the first
/// that is not yet released.
fn build_branch(context: &Context, progress: Progress, side: u32, elapsed_ms: u64) -> Vec<(Block, u64)> {
    let mut branch = Vec::new();
    let mut parent_hash = progress.block_hash;
    for height in progress.height + 1..=progress.height + MAX_PENDING_HEIGHTS {
        let block =
            derive_scheduled_block(context.scenario.seed, &context.schedule, height, parent_hash, side);
        let Some((block, slot)) = block.zip(context.schedule.get_slot(height)) else { break };
        parent_hash = block.block_hash;
        branch.push((block, slot.release_ms));
        if slot.release_ms > elapsed_ms {
            break;
        }
    }
    branch
}

impl ChainNode {
    /// Submits the blocks that are due at `elapsed_ms`, and returns when the next one is.
    fn submit_blocks(
        &mut self,
        context: &Context,
        validator: u32,
        link: &ChainLink,
        branches: &[Vec<(Block, u64)>],
        elapsed_ms: u64,
    ) -> u64 {
        let (seed, feed) = (context.scenario.seed, &context.scenario.feed);
        let mut next_ms = u64::MAX;
        for offset in 0..feed.fork_side_count {
            let side = (self.side + offset) % feed.fork_side_count;
            let side_delay_ms = if offset == 0 { 0 } else { self.fork_delay_ms };
            for (block, release_ms) in &branches[side as usize] {
                if self.submitted_blocks.contains_key(&block.block_hash) {
                    continue;
                }
                let jitter_ms =
                    derive_random(seed, "jitter", &[validator.into(), block.height]) % (feed.jitter_ms + 1);
                let due_ms = release_ms + self.delay_ms + side_delay_ms + jitter_ms;
                if due_ms > elapsed_ms {
                    next_ms = next_ms.min(due_ms);
                    break;
                }
                link.submit_block(block);
                self.submitted_blocks.insert(block.block_hash, block.height);
            }
        }
        next_ms
    }
}
