//! The event queue, the virtual clock and the random choices that order events.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use pelagic_crypto::random::RandomGenerator;
use pelagic_protocol::{Block, Input, JobQueue, Lane};

use crate::hardware::PacketEvent;
use crate::parameters::{Parameters, draw_duration};

const MAX_STALL: Duration = Duration::from_secs(2);

/// One message between two nodes.
#[derive(Clone)]
pub struct Envelope {
    /// The sender's index in [`crate::Simulation::nodes`].
    pub sender: usize,
    /// The recipient's index in [`crate::Simulation::nodes`].
    pub recipient: usize,
    /// The lane that carries it.
    pub lane: Lane,
    /// The encoded message.
    pub payload: Arc<[u8]>,
}

/// One incarnation of the process of node `index`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub index: usize,
    pub incarnation: u64,
}

/// An event for one incarnation of a process. A crash discards it.
pub(crate) enum ProcessEvent {
    Input(Input),
    Message(Envelope),
    Block(Block),
    PollEffects,
    Restart,
    CompleteJournalWrite,
    RunJob(JobQueue),
    /// The periodic work of the node's driver and of its chain node.
    Tick,
}

pub(crate) enum Event {
    Process(ProcessId, ProcessEvent),
    StartNode(usize),
    ProduceBlocks,
    InjectFault,
    Packet(PacketEvent),
}

pub(crate) struct Scheduler {
    pub rng: Rng,
    /// The source of keys, hashes and the validators' seeds.
    pub entropy: RandomGenerator,
    now: Duration,
    queue: BTreeMap<(Duration, u64), Event>,
    event_count: u64,
}

impl Scheduler {
    pub fn new(seed: u64) -> Self {
        let mut entropy_seed = [0; 32];
        entropy_seed[..8].copy_from_slice(&seed.to_le_bytes());
        Self {
            rng: Rng::with_seed(seed),
            entropy: RandomGenerator::from_seed(entropy_seed),
            now: Duration::ZERO,
            queue: BTreeMap::new(),
            event_count: 0,
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Advances the clock to the next event and returns it, or else to `deadline`.
    pub fn poll_event(&mut self, deadline: Duration) -> Option<Event> {
        let entry = self.queue.first_entry().filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| entry.key().0);
        Some(entry?.remove())
    }

    pub fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.queue.insert((self.now + delay, self.event_count), event);
    }

    pub fn schedule_process_event(&mut self, id: ProcessId, delay: Duration, event: ProcessEvent) {
        self.schedule_event(delay, Event::Process(id, event));
    }

    /// Returns `true` with `probability`, in every phase.
    pub fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.f64() < probability
    }

    /// Returns `true` with `probability` in the fault phase, and `false` afterward.
    pub fn draw_fault(&mut self, parameters: &Parameters, probability: f64) -> bool {
        self.now < parameters.fault_duration && self.rng.f64() < probability
    }

    /// Returns a delay of up to `maximum`, or occasionally a stall.
    pub fn draw_delay(&mut self, parameters: &Parameters, maximum: Duration) -> Duration {
        let is_stalled = self.draw_fault(parameters, parameters.stall_probability);
        draw_duration(&mut self.rng, if is_stalled { MAX_STALL } else { maximum })
    }
}
