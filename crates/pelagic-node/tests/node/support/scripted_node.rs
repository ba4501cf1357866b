//! A node in this process whose state machine records inputs and emits the effects that a test queues.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use pelagic_certificate::TrustAnchor;
use pelagic_node::{NodeConfig, NodeError, StateMachine, run_node_with};
use pelagic_protocol::{
    Block, BlockError, Committee, Effect, Input, JournalWrite, Lane, MemberList, MemberReport, PeerId,
    RosterError, SecretStore, State, StatusReport,
};
use pelagic_test_support::wait_until;

/// The state that a test shares with the node's state machine.
#[derive(Default)]
pub struct Script {
    pub effects: VecDeque<Effect>,
    pub inputs: Vec<Input>,
    pub blocks: Vec<Block>,
    pub block_error: Option<BlockError>,
    /// The journal write that makes a submitted block durable.
    pub block_sequence: u64,
    /// `None` accepts the block.
    pub block_verdict: Option<pelagic_protocol::Verdict>,
    pub rosters: Vec<(u64, Arc<Committee>)>,
    pub roster_error: Option<RosterError>,
    pub is_recovering: bool,
    pub final_height: Option<u64>,
    pub journal_records: Vec<Vec<u8>>,
    pub anchor: Option<TrustAnchor>,
    pub history_ranges: Vec<RangeInclusive<u64>>,
    /// Whether received messages are dropped instead of recorded.
    pub discards_messages: bool,
    /// Whether the machine emits a harmless effect whenever it has no other, so that the driver never waits.
    pub is_busy: bool,
    members: Vec<(PeerId, String)>,
    is_running: bool,
    must_crash: bool,
    now: Duration,
}

struct ScriptedMachine(Arc<Mutex<Script>>);

impl StateMachine for ScriptedMachine {
    fn handle_input(&mut self, _: Duration, input: Input) {
        let mut script = self.0.lock();
        if !script.discards_messages {
            script.inputs.push(input);
        }
    }

    fn poll_effect(&mut self, now: Duration) -> Option<Effect> {
        let mut script = self.0.lock();
        if script.must_crash {
            std::panic::resume_unwind(Box::new(()));
        }
        (script.is_running, script.now) = (true, now);
        script.effects.pop_front().or(script.is_busy.then_some(Effect::CaughtUp))
    }

    fn get_deadline(&self) -> Duration {
        self.0.lock().now + Duration::from_millis(2)
    }

    fn submit_block(
        &mut self,
        _: Duration,
        block: Block,
    ) -> Result<pelagic_protocol::Submission, BlockError> {
        let mut script = self.0.lock();
        script.blocks.push(block);
        let verdict = script.block_verdict.unwrap_or(pelagic_protocol::Verdict::Accepted);
        script.block_error.clone().map_or(
            Ok(pelagic_protocol::Submission {
                verdict,
                sequence: script.block_sequence,
                is_contested: false,
            }),
            Err,
        )
    }

    fn submit_roster(&mut self, _: Duration, epoch: u64, roster: Arc<Committee>) -> Result<(), RosterError> {
        let mut script = self.0.lock();
        script.rosters.push((epoch, roster));
        script.roster_error.clone().map_or(Ok(()), Err)
    }

    fn list_blocks(&self) -> Vec<Block> {
        self.0.lock().blocks.clone()
    }

    fn list_members(&mut self, _: Duration) -> MemberList {
        let members = (0..).zip(self.0.lock().members.clone());
        let members = members.map(|(index, (transport_key, address))| MemberReport {
            index,
            address,
            transport_key,
            reachable: false,
            round_trip_ms: None,
            last_vote_height: None,
            has_share: None,
            dealing: None,
            participation: None,
            missed_vote_count: 0,
        });
        MemberList { epoch: 0, members: members.collect(), ..MemberList::default() }
    }

    fn get_status(&self) -> StatusReport {
        let final_height = self.0.lock().final_height;
        StatusReport {
            state: if self.0.lock().is_recovering { State::Recovering } else { State::Active },
            final_height,
            epoch: 0,
            can_delete_data: false,
            handoff_height: 100,
            epoch_length: 100,
            member_index: None,
            committee_size: 4,
            has_share: true,
            leader_change_count: 0,
            collector_index: 0,
            collector_indices: vec![0],
            share_holder_margin: Some(-1),
            carried_over: Some(false),
            sealed_epoch: Some(0),
            missing_height_count: 0,
            archive_margin: None,
            unsealed_segment_count: 0,
            ceremony: None,
            recent_ceremonies: Vec::new(),
            diagnostics: Default::default(),
        }
    }
}

/// Runs a node on the calling thread. `use_store` is called before the node starts.
pub fn run_scripted_node(
    config: NodeConfig,
    script: Arc<Mutex<Script>>,
    use_store: impl FnOnce(&dyn SecretStore) -> std::io::Result<()>,
) -> Result<(), NodeError> {
    run_node_with(config, |startup, store, _| {
        use_store(&*store)?;
        let mut state = script.lock();
        state.journal_records = startup.journal_records;
        state.anchor = startup.anchor;
        state.history_ranges = startup.history_ranges;
        Ok(ScriptedMachine(script.clone()))
    })
}

/// Dropping it crashes the node, which gets no chance to write anything.
pub struct ScriptedNode {
    /// Whether each journal write has a `max_blocking_time` of zero.
    pub commits_concurrently: bool,
    script: Arc<Mutex<Script>>,
    config: NodeConfig,
    thread: Option<JoinHandle<Result<(), NodeError>>>,
}

impl ScriptedNode {
    pub fn start(config: &NodeConfig) -> Self {
        Self::launch_when_released(config, Script::default)
    }

    /// Starts a node that admits `peers`, and lists them as members, before it accepts connections.
    pub fn start_with_peers(config: &NodeConfig, peers: Vec<(PeerId, String)>) -> Self {
        Self::launch_when_released(config, || Script {
            members: peers.clone(),
            effects: [Effect::SetPeers(peers.clone())].into(),
            ..Script::default()
        })
    }

    pub fn start_with_roster_error(config: &NodeConfig, error: &RosterError) -> Self {
        Self::launch_when_released(config, || Script {
            roster_error: Some(error.clone()),
            ..Script::default()
        })
    }

    /// Between its `fork` and `exec`, another test's child process holds the sockets and the lock of a stopped node.
    fn launch_when_released(config: &NodeConfig, create_script: impl Fn() -> Script) -> Self {
        let mut result = None;
        wait_until(|| {
            let launched = result.insert(Self::launch(config, create_script(), |_| Ok(())));
            !matches!(
                launched,
                Err(NodeError::Listen { .. }
                    | NodeError::DataDirectory(pelagic_node::StorageError::Locked { .. }))
            )
        });
        result.unwrap().unwrap()
    }

    pub fn try_start(
        config: &NodeConfig,
        use_store: impl FnOnce(&dyn SecretStore) -> std::io::Result<()> + Send + 'static,
    ) -> Result<Self, NodeError> {
        Self::launch(config, Script::default(), use_store)
    }

    /// Returns the message of the error that prevents a node from starting.
    pub fn expect_start_error(config: &NodeConfig) -> String {
        Self::try_start(config, |store| store.read_secrets().map(drop))
            .err()
            .expect("the node started")
            .to_string()
    }

    fn launch(
        config: &NodeConfig,
        script: Script,
        use_store: impl FnOnce(&dyn SecretStore) -> std::io::Result<()> + Send + 'static,
    ) -> Result<Self, NodeError> {
        let (script, config) = (Arc::new(Mutex::new(script)), config.clone());
        let (thread_config, thread_script) = (config.clone(), script.clone());
        let thread = std::thread::spawn(move || run_scripted_node(thread_config, thread_script, use_store));
        wait_until(|| thread.is_finished() || script.lock().is_running);
        if thread.is_finished() {
            return Err(thread.join().unwrap().unwrap_err());
        }
        Ok(Self { commits_concurrently: false, script, config, thread: Some(thread) })
    }

    pub fn lock_script(&self) -> MutexGuard<'_, Script> {
        self.script.lock()
    }

    /// Queues `effect`, and waits until the driver has taken it.
    pub fn emit_effect(&self, effect: Effect) {
        self.lock_script().effects.push_back(effect);
        wait_until(|| self.lock_script().effects.is_empty());
    }

    pub fn send_message(&self, recipient: PeerId, lane: Lane, payload: &[u8]) {
        self.emit_effect(Effect::Send { recipients: vec![recipient], lane, payload: payload.into() });
    }

    /// Emits a journal write, and waits until it is durable.
    pub fn write_journal(&self, sequence: u64, records: &[&[u8]], replace: bool) {
        let records = records.iter().map(|record| record.to_vec()).collect();
        self.emit_effect(Effect::WriteJournal(JournalWrite {
            sequence,
            records,
            sync_history: true,
            replace,
            max_blocking_time: if self.commits_concurrently { Duration::ZERO } else { Duration::MAX },
        }));
        self.wait_for_input(|input| matches!(input, Input::Persisted(persisted) if *persisted == sequence));
    }

    /// Removes and returns the first input that satisfies `condition`.
    #[track_caller]
    pub fn wait_for_input(&self, condition: impl Fn(&Input) -> bool) -> Input {
        wait_until(|| self.lock_script().inputs.iter().any(&condition));
        let inputs = &mut self.lock_script().inputs;
        inputs.remove(inputs.iter().position(condition).unwrap())
    }

    /// Returns the next message from `sender` on `lane`.
    #[track_caller]
    pub fn receive_message(&self, sender: PeerId, expected_lane: Lane) -> Vec<u8> {
        let is_match = |input: &Input| matches!(input, Input::Message { peer, lane, .. } if (*peer, *lane) == (sender, expected_lane));
        let Input::Message { payload, .. } = self.wait_for_input(is_match) else { unreachable!() };
        payload
    }

    pub fn count_messages(&self, sender: PeerId) -> usize {
        let script = self.lock_script();
        script
            .inputs
            .iter()
            .filter(|input| matches!(input, Input::Message { peer, .. } if *peer == sender))
            .count()
    }

    /// Waits until the node stops by itself, and returns the message of its error.
    pub fn wait_for_failure(mut self) -> String {
        let thread = self.thread.take().unwrap();
        wait_until(|| thread.is_finished());
        thread.join().unwrap().unwrap_err().to_string()
    }
}

impl Drop for ScriptedNode {
    fn drop(&mut self) {
        self.lock_script().must_crash = true;
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
        // The job threads release the data directory on their own.
        let directory = std::fs::File::open(&self.config.data_directory).unwrap();
        directory.lock().unwrap();
        directory.unlock().unwrap();
    }
}
