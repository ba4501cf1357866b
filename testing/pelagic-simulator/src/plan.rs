//! What the adversary does in one run.

use std::time::Duration;

use fastrand::Rng;
use pelagic_dishonest::{Behavior, MessageClass, create_ticket};
use pelagic_protocol::types::identifiers::{ControlLogId, Height, LogPosition, Position};
use pelagic_protocol::{Config, Genesis, rank_members};

use crate::overload::Resource;

use crate::hardware::Steal;
use crate::node::Nodes;

/// Which faults a node may have besides crashes. At most `f` nodes are not `Correct`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Role {
    /// It follows the protocol and keeps its synced writes.
    Correct,
    /// It follows the protocol, but its disk may be wiped or rolled back.
    UnreliableDisk,
    /// It deviates from the protocol in every phase.
    Dishonest(Behavior),
}

/// What the adversary does in one run.
#[derive(Debug, Clone)]
pub struct Plan {
    /// How it chooses the indices of its members.
    pub placement: Placement,
    /// One per dishonest member. They share their keys, and their messages take no time.
    pub behaviors: Vec<Behavior>,
    /// How it delays the other messages, within `max_latency`.
    pub ordering: MessageOrdering,
    /// What it does after the start, in order.
    pub steps: Vec<Step>,
}

/// The members that the adversary takes.
#[derive(Debug, Clone, Copy)]
pub enum Placement {
    /// Random ones.
    Random,
    /// The collectors of this height, then those of the next ones.
    Collectors(u64),
    /// The best-ranked proposers of this entry of the log of epoch 0: an Open if it is even, else an Activate.
    Proposers(u32),
}

/// The delay of a message between correct members.
#[derive(Debug, Clone, Copy)]
pub enum MessageOrdering {
    /// Uniform.
    Random,
    /// None or the maximum, at random.
    Extremes,
    /// The maximum.
    Slowest,
    /// The maximum to and from victims, and otherwise none.
    VictimsLast,
}

/// One action. The *victims* are `f` correct members.
#[derive(Debug, Clone, Copy)]
pub enum Step {
    /// Waits for this long.
    Wait(Duration),
    /// Waits for this many further log entries, unless the chain stalls.
    AwaitEntries(usize),
    /// Waits for this many further final heights, unless the chain stalls.
    AwaitHeights(u64),
    /// Chooses other victims.
    ChooseVictims,
    /// Cuts the victims' links.
    IsolateVictims,
    /// Cuts the victims' power.
    CrashVictims,
    /// Drops the messages of this class to the victims.
    StarveVictims(MessageClass),
    /// Drops the messages of this class to the other correct nodes.
    StarveOthers(MessageClass),
    /// Restores every link, and starts the correct nodes that are down.
    Heal,
    /// Cuts and restores the power of every running node.
    RestartAll,
    /// Wipes the disks of members other than victims, until `f` are faulty.
    WipeDisks,
    /// Copies the victims' disks.
    BackUpVictims,
    /// Restarts the members of the last backup on those copies, until `f` are faulty.
    RestoreBackups,
    /// Stops the dishonest members for good.
    GoSilent,
    /// Measures the usual load, and limits the resource so that the busiest host uses this portion of it.
    LimitCapacity(Resource, f64),
    /// Multiplies the capacity of the resource.
    ScaleCapacity(Resource, f64),
    /// Makes the hosts stall at random.
    SetSteal(Steal),
    /// Submits the blocks of this many rounds at once.
    WithholdBlocks(u32),
    /// Requires every running correct member to keep up with the chain again.
    RequireDrain,
    /// Adds the rate that a ceremony needs to each link, and requires P6 from now into the next epoch.
    RequireLatency,
}

impl Plan {
    /// Returns a plan without steps, in which `count` members have `behavior`.
    pub fn new(placement: Placement, behavior: Behavior, count: usize) -> Self {
        Self {
            placement,
            behaviors: vec![behavior; count],
            ordering: MessageOrdering::Random,
            steps: Vec::new(),
        }
    }
}

impl Placement {
    /// Returns the members of `genesis` in the order in which the adversary takes them.
    pub(crate) fn rank_members(
        self,
        genesis: &Genesis,
        nodes: &Nodes,
        config: &Config,
        rng: &mut Rng,
    ) -> Vec<usize> {
        let committee = &genesis.committee;
        let rank = |position| rank_members(&committee.get_root(), position, committee.get_size()).into_iter();
        let preferred: Vec<u16> = match self {
            Self::Random => Vec::new(),
            Self::Collectors(first_height) => (first_height..first_height + u64::from(committee.get_size()))
                .flat_map(|height| rank(Position::Height(Height(height))).take(config.collector_count))
                .collect(),
            Self::Proposers(index) => {
                let position = LogPosition { log: ControlLogId(1), index };
                let mut members: Vec<u16> = rank(Position::Entry(position)).collect();
                if index % 2 == 1 {
                    members.sort_by_cached_key(|member| {
                        create_ticket(&nodes[usize::from(*member)].keys, &genesis.hash, committee, position)
                            .compute_priority()
                    });
                }
                members
            }
        };
        let mut indices: Vec<usize> = (0..committee.get_members().len()).collect();
        rng.shuffle(&mut indices);
        indices.sort_by_cached_key(|index| {
            preferred.iter().position(|other| usize::from(*other) == *index).unwrap_or(usize::MAX)
        });
        indices
    }
}
