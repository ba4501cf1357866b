//! Keep-alive connections to one validator's chain API.
//!
//! Submitting never blocks: each link has its own tasks, so a dead or paused validator delays no
//! other. A link retains every block until it is pruned, and the newest roster, and sends them again
//! after a connection fails, because the validator may have restarted. Rosters have a connection of
//! their own, because a validator checks one at low priority and blocks must not wait for that.

mod channel;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use channel::{Channel, Submission};
use hyper::Method;
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

use crate::chain::Block;
use crate::manifest::NodeEntry;

/// A `PUT /v1/rosters/{epoch}` request, encoded once and shared by every link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterRequest {
    epoch: u64,
    body: Bytes,
}

impl RosterRequest {
    /// Encodes the roster of `epoch` from the members' public identities.
    pub fn new(epoch: u64, members: &[impl Serialize]) -> Self {
        Self { epoch, body: serde_json::json!({ "members": members }).to_string().into() }
    }
}

/// The links to one host's validators. Each gets the newest roster, whenever it is added.
pub struct ChainLinks {
    links: BTreeMap<u32, ChainLink>,
    roster: Option<RosterRequest>,
}

impl Default for ChainLinks {
    /// Raises the limit on open files, since each block in flight takes a connection.
    fn default() -> Self {
        pelagic_node::raise_file_limit();
        Self { links: BTreeMap::new(), roster: None }
    }
}

impl ChainLinks {
    /// Starts feeding `validator`, which `entry` describes.
    pub fn add_link(&mut self, validator: u32, entry: &NodeEntry) -> &ChainLink {
        let link =
            ChainLink::spawn(entry.chain_url.trim_start_matches("http://").to_owned(), &entry.chain_token);
        self.roster.iter().for_each(|roster| link.submit_roster(roster));
        self.links.entry(validator).insert_entry(link).into_mut()
    }

    /// Closes the link of every validator that `is_kept` rejects.
    pub fn retain_links(&mut self, is_kept: impl Fn(u32) -> bool) {
        self.links.retain(|validator, _| is_kept(*validator));
    }

    /// Iterates over the links, with their validators.
    pub fn iterate_links(&self) -> impl Iterator<Item = (u32, &ChainLink)> {
        self.links.iter().map(|(validator, link)| (*validator, link))
    }

    /// Queues `roster` on every link, in place of the previous one.
    pub fn submit_roster(&mut self, roster: RosterRequest) {
        self.links.values().for_each(|link| link.submit_roster(&roster));
        self.roster = Some(roster);
    }

    /// Forgets the blocks at or below `final_height`.
    pub fn prune_blocks(&self, final_height: u64) {
        self.links.values().for_each(|link| link.prune_blocks(final_height));
    }
}

/// Feeds one validator. Dropping the link closes its connections.
pub struct ChainLink {
    blocks: Arc<Channel<Block>>,
    rosters: Arc<Channel<RosterRequest>>,
    _tasks: [AbortOnDropHandle<()>; 2],
}

impl ChainLink {
    /// Starts feeding the chain API at `address` (`host:port`). Requires a tokio runtime.
    pub fn spawn(address: String, token: &str) -> Self {
        let (blocks, block_task) = Channel::spawn(address.clone(), token);
        let (rosters, roster_task) = Channel::spawn(address, token);
        Self { blocks, rosters, _tasks: [block_task, roster_task] }
    }

    /// Queues `block` after the blocks already submitted at its height and below.
    pub fn submit_block(&self, block: &Block) {
        self.blocks.queue_submission(*block);
    }

    /// Queues `roster` in place of the previous one.
    pub fn submit_roster(&self, roster: &RosterRequest) {
        self.rosters.prune_submissions(u64::MAX);
        self.rosters.queue_submission(roster.clone());
    }

    /// Forgets the blocks at or below `final_height`.
    pub fn prune_blocks(&self, final_height: u64) {
        self.blocks.prune_submissions(final_height);
    }

    /// Describes the last block and the last roster that the validator has refused since the previous call.
    pub fn take_refusals(&self) -> impl Iterator<Item = String> {
        [self.blocks.take_refusal(), self.rosters.take_refusal()].into_iter().flatten()
    }
}

impl Submission for Block {
    const RETRY_INTERVAL: Duration = Duration::from_millis(100);
    /// Covers 5 ms rounds while a reply takes 160 ms.
    const MAX_IN_FLIGHT_COUNT: usize = 32;

    fn get_position(&self) -> u64 {
        self.height
    }

    fn replaces(&self, earlier: &Self) -> bool {
        self.block_hash == earlier.block_hash
    }

    fn encode_request(&self) -> (Method, String, Bytes) {
        (Method::POST, "/v1/blocks".into(), serde_json::to_vec(self).expect("a block serializes").into())
    }
}

impl Submission for RosterRequest {
    const RETRY_INTERVAL: Duration = Duration::from_secs(1);
    const MAX_IN_FLIGHT_COUNT: usize = 1;

    fn get_position(&self) -> u64 {
        self.epoch
    }

    fn replaces(&self, earlier: &Self) -> bool {
        self.epoch == earlier.epoch
    }

    fn encode_request(&self) -> (Method, String, Bytes) {
        (Method::PUT, format!("/v1/rosters/{}", self.epoch), self.body.clone())
    }
}
