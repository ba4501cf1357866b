//! The interface through which a driver calls the protocol.

use std::sync::Arc;
use std::time::Duration;

use pelagic_types::block::{Block, BlockError, Submission};
use pelagic_types::committee::Committee;
use pelagic_types::delivery::NetworkConditions;
use pelagic_types::report::{MemberList, StatusReport};

use crate::io::{Effect, Input, RosterError};

/// What [`crate::Validator`] offers to a driver. It is a trait so that a test harness can wrap a validator.
pub trait StateMachine: Send + 'static {
    /// Takes in one event. Its consequences come out of [`Self::poll_effect`].
    fn handle_input(&mut self, now: Duration, input: Input);
    /// Returns the next effect, firing any timers that are due. The journal write of a batch comes last.
    fn poll_effect(&mut self, now: Duration) -> Option<Effect>;
    /// Returns the time at which [`Self::poll_effect`] must be called even without an input.
    fn get_deadline(&self) -> Duration;
    /// Accepts a block that the chain node has validated.
    fn submit_block(&mut self, now: Duration, block: Block) -> Result<Submission, BlockError>;
    /// Returns the submitted blocks that can still become final, in order of height.
    fn list_blocks(&self) -> Vec<Block>;
    /// Accepts the chain's committee for `epoch`. It may be replaced until the handoff opens.
    fn submit_roster(&mut self, now: Duration, epoch: u64, roster: Arc<Committee>)
    -> Result<(), RosterError>;
    /// Returns the current state, for `/v1/status` and the metrics.
    fn get_status(&self) -> StatusReport;
    /// Returns what this validator observes about each member, for `/v1/members`.
    fn list_members(&mut self, now: Duration) -> MemberList;
    /// Returns what determines the medium and the redundancy of the messages that are sent now.
    fn get_network_conditions(&self) -> NetworkConditions {
        NetworkConditions::default()
    }
    /// Mixes fresh `entropy` into the random generator. A driver calls it regularly: a stale copy of
    /// [`crate::Startup::seed`] in memory would otherwise reproduce every erased key.
    /// A harness without secrets to protect may ignore it.
    fn add_entropy(&mut self, _entropy: &[u8; 32]) {}
}
