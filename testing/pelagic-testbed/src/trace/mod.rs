//! Records what each validator waited for before each of its messages, so that the checker can follow a height's
//! critical path, its [`activity`] and its [`milestones`]. It wraps the state machine, and changes no input or effect.

pub mod activity;
pub mod milestones;

use std::{
    collections::{BTreeMap, HashSet},
    fs::{self, File},
    io::{BufWriter, Write},
    mem,
    path::Path,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use pelagic_protocol::{
    Block, BlockError, Committee, Effect, Input, Lane, MemberList, NetworkConditions, PeerId, RosterError,
    StateMachine, StatusReport, Submission,
    types::{
        identifiers::Position,
        message::{AgreementMessage, Message, Outcome, Subject},
        statement::Statement,
    },
};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::{
    activity::{Activity, name_input},
    milestones::{Milestone, ReachedSteps, Usage},
};

const TRACE_FILE: &str = "trace.json";
/// The kind of the work that no input has caused.
const TIMERS: &str = "Timers";
/// A killed validator loses the spans of up to this long.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// The resolution of milestones.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const ENDORSEMENT: &str = "Ceremony/Endorsement";
/// How far below the published height the causes are kept.
const RETAINED_HEIGHT_COUNT: u64 = 64;

/// What exists of a height, in causal order.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each signature precedes the outcome that combines `q` of them")]
pub enum Stage {
    Block,
    Vote,
    Quorum,
    Partial,
    Certificate,
    Acknowledgement,
    Receipt,
    Published,
}

/// One validator's time from a cause until it first sent, or published, `stage`.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct Span {
    /// The height.
    pub height: u64,
    /// What it sent.
    pub stage: Stage,
    /// The message that it waited for, the block, or its own earlier message.
    pub cause: Stage,
    /// The cause's sender, unless that is the validator or its chain node. In a trace file it is
    /// [`abbreviate_peer`], and in a record a validator number.
    pub sender: Option<u32>,
    /// When the cause reached the state machine, in Unix microseconds.
    pub start_us: u64,
    /// The span's length.
    pub duration_us: u64,
    /// The state machine's processor time in it.
    pub arithmetic_us: u64,
    /// The rest of the time in which a journal write was pending.
    pub sync_us: u64,
}

/// Returns the number by which a trace file names `peer`.
pub fn abbreviate_peer(peer: &PeerId) -> u32 {
    u32::from_le_bytes(peer.0.as_chunks().0[0])
}

/// Returns the spans, activity or milestones that the validator in `directory` has written, without a torn line.
pub fn read_trace<Line: DeserializeOwned>(directory: &Path) -> Vec<Line> {
    let text = fs::read_to_string(directory.join(TRACE_FILE)).unwrap_or_default();
    text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
}

/// The wall clock, and the sums that a span takes differences of.
#[derive(Clone, Copy, Default)]
struct Clocks {
    unix: Duration,
    arithmetic: Duration,
    sync: Duration,
}

#[derive(Clone, Copy)]
struct Cause {
    /// The message that carried it, which may be a signature with outcomes attached.
    carrier: Stage,
    sender: Option<u32>,
    clocks: Clocks,
}

/// The causes of one height. It has no I/O.
#[derive(Default)]
struct HeightTrace {
    /// The last new signature of each step, and the first block and outcomes.
    causes: BTreeMap<Stage, Cause>,
    /// The signatures and sent stages so far, with their senders.
    seen: HashSet<(Stage, Option<u32>)>,
}

impl HeightTrace {
    fn record_cause(&mut self, stage: Stage, cause: Cause) {
        if !matches!(stage, Stage::Vote | Stage::Partial | Stage::Acknowledgement) {
            self.causes.entry(stage).or_insert(cause);
        } else if cause.sender.is_none() || self.seen.insert((stage, cause.sender)) {
            self.causes.insert(stage, cause);
        }
    }

    /// Returns the span that ends as `stage` is sent at `end`, unless it was sent before.
    fn record_send(&mut self, height: u64, stage: Stage, end: Clocks) -> Option<Span> {
        if !self.seen.insert((stage, None)) {
            return None;
        }
        // An outcome that is already known is only forwarded, whereas others' signatures do not cause the own one.
        let is_outcome = matches!(stage, Stage::Quorum | Stage::Certificate | Stage::Receipt);
        let cause =
            self.causes.iter().rfind(|(known, _)| **known < stage || (is_outcome && **known == stage));
        let cause = cause.map(|(_, cause)| *cause);
        self.record_cause(stage, Cause { carrier: stage, sender: None, clocks: end });
        let Cause { carrier, sender, clocks: start } = cause?;
        let [start_us, duration_us, arithmetic_us, sync_us] = [
            start.unix,
            end.unix.saturating_sub(start.unix),
            end.arithmetic - start.arithmetic,
            end.sync - start.sync,
        ]
        .map(|duration| duration.as_micros() as u64);
        Some(Span { height, stage, cause: carrier, sender, start_us, duration_us, arithmetic_us, sync_us })
    }
}

/// Returns the height of a signature or outcome, its stage, and the stages of the outcomes that are attached.
fn classify_payload(payload: &[u8]) -> Option<(u64, Stage, Vec<Stage>)> {
    let Message::Agreement(message) = Message::decode(payload).ok()? else { return None };
    let Position::Height(height) = message.get_position() else { return None };
    let classify_outcome = |outcome: &Outcome| match outcome {
        _ if outcome.get_position() != Position::Height(height) => None,
        Outcome::Quorum(quorum) => matches!(quorum.statement, Statement::Vote(_)).then_some(Stage::Quorum),
        Outcome::Certificate(certificate) if certificate.0.receipt.is_none() => Some(Stage::Certificate),
        Outcome::Certificate(_) => Some(Stage::Receipt),
    };
    match &*message {
        AgreementMessage::Outcome { outcome, .. } => Some((height.0, classify_outcome(outcome)?, Vec::new())),
        AgreementMessage::Signature { subject, outcomes, .. } => {
            let stage = match subject {
                Subject::Statement(Statement::Vote(_)) => Stage::Vote,
                Subject::Statement(_) => return None,
                Subject::Certificate { .. } => Stage::Partial,
                Subject::Receipt { .. } => Stage::Acknowledgement,
            };
            Some((height.0, stage, outcomes.iter().filter_map(classify_outcome).collect()))
        }
        _ => None,
    }
}

/// A state machine whose spans and activity go to a file.
pub struct Tracer {
    machine: Box<dyn StateMachine>,
    /// Only the multiples of this are traced.
    height_interval: u64,
    file: BufWriter<File>,
    flushed_at: Instant,
    heights: BTreeMap<u64, HeightTrace>,
    published_height: Option<u64>,
    /// As of the last call's start or end.
    clocks: Clocks,
    /// The sequence number of the last journal write, until it is durable.
    pending_sequence: Option<u64>,
    activity: Activity,
    /// The kind of the input whose effects are being polled.
    input_name: String,
    reached_steps: ReachedSteps,
    /// When the status was last read.
    status_time: Duration,
    /// Whether it has sent an endorsement since then.
    has_endorsed: bool,
}

impl Tracer {
    /// Opens the trace file in the validator's `directory`.
    pub fn open_file(directory: &Path) -> Result<File> {
        Ok(File::options().create(true).append(true).open(directory.join(TRACE_FILE))?)
    }

    /// Traces every `height_interval`th height of `machine` to `file`.
    pub fn new(machine: Box<dyn StateMachine>, height_interval: u64, file: File) -> Self {
        Self {
            machine,
            height_interval,
            file: BufWriter::new(file),
            flushed_at: Instant::now(),
            heights: BTreeMap::new(),
            published_height: None,
            clocks: Clocks::default(),
            pending_sequence: None,
            activity: Activity::default(),
            input_name: TIMERS.to_owned(),
            reached_steps: ReachedSteps::default(),
            status_time: Duration::ZERO,
            has_endorsed: false,
        }
    }

    /// Returns the clocks at the start of `call`, and its result.
    fn time_call<T>(&mut self, call: impl FnOnce(&mut dyn StateMachine) -> T) -> (Clocks, T) {
        let read_wall_clock = || UNIX_EPOCH.elapsed().expect("the clock is past 1970");
        let read_thread_clock =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("processor time is positive");
        let unix = read_wall_clock();
        if self.pending_sequence.is_some() {
            self.clocks.sync += unix.saturating_sub(self.clocks.unix);
        }
        let (start, thread_start) = (Clocks { unix, ..self.clocks }, read_thread_clock());
        let result = call(&mut *self.machine);
        let processor_time = read_thread_clock() - thread_start;
        self.clocks.arithmetic += processor_time;
        self.clocks.unix = read_wall_clock();
        self.advance_activity();
        self.activity.get_totals(&self.input_name).processor_us += processor_time.as_micros() as u64;
        (start, result)
    }

    /// Writes the activity of a second that has ended, and begins that of the present one.
    fn advance_activity(&mut self) {
        let second = self.clocks.unix.as_secs();
        if second == self.activity.second {
            return;
        }
        let mut activity = mem::replace(&mut self.activity, Activity { second, ..Activity::default() });
        activity.record_conditions(self.machine.get_network_conditions());
        if activity.second > 0 {
            self.write_line(&activity);
        }
    }

    fn record_milestones(&mut self) {
        if self.clocks.unix < self.status_time + STATUS_INTERVAL {
            return;
        }
        self.status_time = self.clocks.unix;
        let has_endorsed = mem::take(&mut self.has_endorsed);
        for (epoch, step) in self.reached_steps.add_status(&self.machine.get_status(), has_endorsed) {
            let (time_ms, usage) = (self.status_time.as_millis() as u64, Usage::read_own(self.clocks.sync));
            self.write_line(&Milestone { epoch, step, time_ms, usage });
        }
    }

    fn begin_input(&mut self, name: String) {
        self.activity.get_totals(&name).input_count += 1;
        self.input_name = name;
    }

    fn write_line(&mut self, line: &impl Serialize) {
        let line = serde_json::to_string(line).expect("a trace line serializes");
        writeln!(self.file, "{line}").expect("the trace file is writable");
    }

    fn open_height(&mut self, height: u64) -> Option<&mut HeightTrace> {
        let is_recent = height + RETAINED_HEIGHT_COUNT >= self.published_height.unwrap_or(0);
        (is_recent && height.is_multiple_of(self.height_interval))
            .then(|| self.heights.entry(height).or_default())
    }

    fn record_send(&mut self, height: u64, stage: Stage) {
        let clocks = self.clocks;
        if let Some(span) =
            self.open_height(height).and_then(|trace| trace.record_send(height, stage, clocks))
        {
            self.write_line(&span);
        }
    }
}

impl StateMachine for Tracer {
    fn handle_input(&mut self, now: Duration, input: Input) {
        self.begin_input(name_input(&input));
        let (mut message, mut pending_sequence) = (None, self.pending_sequence);
        match &input {
            Input::Message { peer, lane: Lane::Certification, payload } => {
                message = classify_payload(payload).zip(Some(abbreviate_peer(peer)));
            }
            Input::Persisted(sequence) => pending_sequence = pending_sequence.filter(|last| last > sequence),
            _ => {}
        }
        let (clocks, ()) = self.time_call(|machine| machine.handle_input(now, input));
        self.pending_sequence = pending_sequence;
        if let Some(((height, carrier, attached_stages), sender)) = message
            && let Some(trace) = self.open_height(height)
        {
            for stage in attached_stages.into_iter().chain([carrier]) {
                trace.record_cause(stage, Cause { carrier, sender: Some(sender), clocks });
            }
        }
    }

    fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        let (_, effect) = self.time_call(|machine| machine.poll_effect(now));
        match &effect {
            Some(Effect::Send { recipients, payload, .. }) => {
                self.has_endorsed |= self.activity.record_send(payload, recipients.len()) == ENDORSEMENT;
            }
            None => {
                TIMERS.clone_into(&mut self.input_name);
                self.record_milestones();
            }
            _ => {}
        }
        match &effect {
            Some(Effect::Send { lane: Lane::Certification, payload, .. }) => {
                if let Some((height, stage, _)) = classify_payload(payload) {
                    self.record_send(height, stage);
                }
            }
            Some(Effect::WriteJournal(write)) => self.pending_sequence = Some(write.sequence),
            Some(Effect::PublishHeight(height)) => {
                let first_height = self.published_height.map_or(*height, |published| published + 1);
                (first_height..=*height).for_each(|height| self.record_send(height, Stage::Published));
                self.published_height = Some(*height);
                self.heights = self.heights.split_off(&height.saturating_sub(RETAINED_HEIGHT_COUNT));
            }
            None if self.flushed_at.elapsed() > FLUSH_INTERVAL => {
                self.flushed_at = Instant::now();
                self.file.flush().expect("the trace file is writable");
            }
            _ => {}
        }
        effect
    }

    fn get_deadline(&self) -> Duration {
        self.machine.get_deadline()
    }

    fn submit_block(&mut self, now: Duration, block: Block) -> Result<Submission, BlockError> {
        let height = block.height;
        self.begin_input("Block".to_owned());
        let (clocks, result) = self.time_call(|machine| machine.submit_block(now, block));
        if let Some(trace) = self.open_height(height) {
            trace.record_cause(Stage::Block, Cause { carrier: Stage::Block, sender: None, clocks });
        }
        result
    }

    fn list_blocks(&self) -> Vec<Block> {
        self.machine.list_blocks()
    }

    fn submit_roster(
        &mut self,
        now: Duration,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<(), RosterError> {
        self.machine.submit_roster(now, epoch, roster)
    }

    fn list_members(&mut self, now: Duration) -> MemberList {
        self.machine.list_members(now)
    }

    fn get_network_conditions(&self) -> NetworkConditions {
        self.machine.get_network_conditions()
    }

    fn get_status(&self) -> StatusReport {
        self.machine.get_status()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outcome_follows_the_last_new_signature_and_signature_the_first_outcome() {
        let create_clocks = |time_us| Clocks { unix: Duration::from_micros(time_us), ..Clocks::default() };
        let mut trace = HeightTrace::default();
        let mut receive = |stage, sender, time_us| {
            trace.record_cause(
                stage,
                Cause { carrier: stage, sender: Some(sender), clocks: create_clocks(time_us) },
            )
        };
        for (stage, sender, time_us) in [
            (Stage::Vote, 1, 10),
            (Stage::Vote, 2, 20),
            (Stage::Vote, 1, 30),
            (Stage::Certificate, 3, 40),
            (Stage::Certificate, 4, 50),
            (Stage::Acknowledgement, 5, 60),
        ] {
            receive(stage, sender, time_us);
        }
        let mut send = |stage| {
            trace
                .record_send(1, stage, create_clocks(100))
                .map(|span| (span.cause, span.sender, span.duration_us))
        };
        assert_eq!(send(Stage::Quorum), Some((Stage::Vote, Some(2), 80)));
        assert_eq!(send(Stage::Quorum), None);
        assert_eq!(send(Stage::Acknowledgement), Some((Stage::Certificate, Some(3), 60)));
        assert_eq!(send(Stage::Receipt), Some((Stage::Acknowledgement, None, 0)));
    }
}
