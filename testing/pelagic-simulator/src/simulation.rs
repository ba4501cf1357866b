//! The event loop, which connects the nodes to their network, chain, faults and checker.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::{
    Block, BlockError, Committee, Effect, GENESIS_VERSION, Genesis, GenesisFile, Hash, Input, JournalWrite,
    Lane, MemberList, RosterError, State, StatusReport, Submission,
};

use crate::adversary::Adversary;
use crate::chain::Chain;
use crate::checker::Checker;
use crate::cluster::{Statistics, trace};
use crate::disk::{Contents, PublicFile, Write};
use crate::disk_faults::DiskFaults;
use crate::driver_inputs::schedule_driver_inputs;
use crate::effect_hash::EffectHash;
use crate::faults::{Fault, FaultInjector, draw_outage};
use crate::network::{Network, describe_payload};
use crate::node::Nodes;
use crate::operators::{add_joiner, renew_identity};
use crate::parameters::{Parameters, choose_item, draw_duration};
use crate::plan::Placement;
use crate::rosters::{Rosters, draw_invalid_roster};
use crate::scheduler::{Envelope, Event, ProcessEvent, Scheduler};
use crate::upgrades::Upgrades;

const TICK_INTERVAL: Duration = Duration::from_millis(400);
/// More effects in one batch indicate an infinite loop.
const MAX_EFFECT_COUNT: usize = 100_000;
/// Messages among dishonest members take no time, so a loop of theirs would stop the clock.
const MAX_SIMULTANEOUS_EVENT_COUNT: usize = 2_000_000;

/// A cluster of validators with their chain, network and disks.
pub struct Simulation {
    /// The parameters of this run.
    pub parameters: Parameters,
    /// The chain's genesis.
    pub genesis: Arc<Genesis>,
    /// The genesis members in index order, then the joiners.
    pub nodes: Nodes,
    /// The virtual time.
    pub now: Duration,
    /// What has happened so far.
    pub statistics: RefCell<Statistics>,
    pub(crate) effect_hash: EffectHash,
    pub(crate) scheduler: Scheduler,
    pub(crate) network: Network,
    pub(crate) checker: Checker,
    pub(crate) adversary: Adversary,
    pub(crate) chain: Chain,
    rosters: Rosters,
    upgrades: Upgrades,
    fault_injector: FaultInjector,
    disk_faults: DiskFaults,
}

/// The contents of a disk at one moment.
pub struct DiskBackup(pub(crate) Contents);

/// Borrows only the fields of a `Cluster`, so that the simulation's components stay mutable.
macro_rules! borrow_cluster {
    ($simulation:expr) => {
        $crate::cluster::Cluster {
            parameters: &$simulation.parameters,
            genesis: &$simulation.genesis,
            nodes: &$simulation.nodes,
            victims: &$simulation.adversary.victims,
            now: $simulation.now,
            statistics: &$simulation.statistics,
        }
    };
}
pub(crate) use borrow_cluster;

impl Simulation {
    /// Creates the genesis committee and schedules its start.
    pub fn new(parameters: Parameters) -> Self {
        let (mut scheduler, mut nodes) = (Scheduler::new(parameters.seed), Nodes::default());
        nodes.set_min_committee_size(parameters.committee_size);
        for _ in 0..parameters.committee_size {
            nodes.add_node(None, &mut scheduler.entropy);
        }
        let file = GenesisFile {
            version: GENESIS_VERSION,
            chain_id: format!("simulation-{}", parameters.seed),
            first_height: parameters.first_height,
            checkpoint_hash: None,
            epoch_length: parameters.epoch_length,
            round_interval_ms: parameters.round_interval_ms,
            phase_window_ms: Some(parameters.phase_window_ms),
            members: nodes.iter().map(|node| node.identity.clone()).collect(),
        };
        let genesis = Arc::new(Genesis::new(file).expect("`parameters` form a valid genesis"));
        let adversary = Adversary::new(&parameters, &genesis, &mut nodes, &mut scheduler.rng);
        for index in 0..nodes.len() {
            let delay = scheduler.draw_delay(&parameters, parameters.max_latency);
            scheduler.schedule_event(delay, Event::StartNode(index));
        }
        scheduler.schedule_event(Duration::ZERO, Event::ProduceBlocks);
        let mut simulation = Self {
            checker: Checker::new(&genesis, parameters.seed),
            network: Network::default(),
            chain: Chain::default(),
            rosters: Rosters::new(genesis.hash),
            upgrades: Upgrades::default(),
            fault_injector: FaultInjector::default(),
            disk_faults: DiskFaults::default(),
            statistics: RefCell::default(),
            effect_hash: EffectHash::default(),
            now: Duration::ZERO,
            parameters,
            genesis,
            nodes,
            scheduler,
            adversary,
        };
        simulation.schedule_fault();
        simulation
    }

    /// Runs until `condition` holds, or for `timeout` of virtual time. Returns whether it holds.
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        let mut simultaneous_count = 0;
        while !condition(self) {
            let event = self.scheduler.poll_event(deadline);
            simultaneous_count =
                if self.scheduler.get_time() == self.now { simultaneous_count + 1 } else { 0 };
            assert!(
                simultaneous_count < MAX_SIMULTANEOUS_EVENT_COUNT,
                "busy loop: {simultaneous_count} events at the time {:?}",
                self.now
            );
            self.now = self.scheduler.get_time();
            match event {
                Some(event) => self.handle_event(event),
                None => return false,
            }
        }
        true
    }

    /// Runs for `duration` of virtual time.
    pub fn advance_time(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns the count of `name` in [`Self::statistics`].
    pub fn get_counter(&self, name: &str) -> u64 {
        self.statistics.borrow().get(name).copied().unwrap_or(0)
    }

    /// Returns the highest height with a valid receipt.
    pub fn get_final_height(&self) -> Option<u64> {
        self.checker.get_ledger().get_final_height()
    }

    /// Returns the hash of the block that is certified at `height`.
    pub fn get_certified_hash(&self, height: u64) -> Option<Hash> {
        self.checker.get_ledger().get_certified_hash(height)
    }

    /// Returns the committee of `epoch`, once it is sealed.
    pub fn get_committee(&self, epoch: u64) -> Option<&Arc<Committee>> {
        self.checker.get_log().get_committee(epoch)
    }

    /// Returns the node index of each member of `committee`.
    pub fn list_members(&self, committee: &Committee) -> Vec<usize> {
        self.nodes.list_members(committee)
    }

    /// Returns `f`.
    pub fn get_fault_bound(&self) -> usize {
        self.nodes.get_fault_bound()
    }

    /// Returns the indices of the current victims.
    pub fn get_victims(&self) -> &[usize] {
        &self.adversary.victims
    }

    /// Returns the genesis members in the order in which `placement` takes them.
    pub fn rank_placement(&mut self, placement: Placement) -> Vec<usize> {
        placement.rank_members(&self.genesis, &self.nodes, &self.parameters.config, &mut self.scheduler.rng)
    }

    /// Returns, and forgets, the latency of each height at each correct member.
    pub fn take_latencies(&mut self) -> Vec<Duration> {
        self.checker.take_latencies()
    }

    /// Passes every later message to `filter`, and drops those for which it returns `false`.
    pub fn set_message_filter(&mut self, filter: impl FnMut(&Envelope) -> bool + 'static) {
        self.network.set_filter(Box::new(filter));
    }

    /// Delivers `envelope` after a random latency, bypassing the filter and the partitions.
    pub fn inject_message(&mut self, envelope: Envelope) {
        self.checker.record_injection(borrow_cluster!(self), &envelope);
        self.network.deliver_message(borrow_cluster!(self), &mut self.scheduler, envelope);
    }

    /// Creates a node outside every committee, schedules its start within 2 s, and returns its index.
    pub fn add_joiner(&mut self) -> usize {
        add_joiner(
            &mut self.scheduler,
            &mut self.nodes,
            self.genesis.hash,
            self.checker.get_log().get_anchor().cloned(),
        )
    }

    /// Like [`Self::add_joiner`], but only [`Self::start_node`] starts the node.
    pub fn add_stopped_joiner(&mut self) -> usize {
        let index = self.nodes.add_node(Some(self.genesis.hash), &mut self.scheduler.entropy);
        self.nodes[index].anchor = self.checker.get_log().get_anchor().cloned();
        index
    }

    /// Starts node `index` from its disk, unless it is running.
    pub fn start_node(&mut self, index: usize) {
        let node = &self.nodes[index];
        if node.is_running() || node.is_decommissioned || (node.is_dishonest() && self.adversary.is_silent) {
            return;
        }
        let coalition = self.adversary.build_coalition(&self.parameters, &self.nodes);
        let node = &mut self.nodes[index];
        trace!(
            self,
            "node {index} starts with history {:?}",
            node.disk.lock_contents().list_history_ranges()
        );
        if self.parameters.has_real_stores {
            node.disk.lock_contents().attach_real_stores(node.anchor.as_ref(), self.scheduler.rng.u64(..));
        }
        node.start_process(&self.genesis, &self.parameters.config, coalition, &mut self.scheduler);
        self.scheduler.schedule_process_event(node.id, Duration::ZERO, ProcessEvent::Tick);
        self.network.set_upgraded(index, node.disk.lock_contents().upgrade_certificate.is_some());
        if index >= self.parameters.committee_size && node.id.incarnation == 1 {
            borrow_cluster!(self).increment_counter("joiners");
        }
        self.checker.record_start(index);
        self.upgrades.record_start(borrow_cluster!(self), index);
        self.chain.resubmit_blocks(borrow_cluster!(self), &mut self.scheduler, index);
    }

    /// Cuts the power of node `index`. A journal write or job in progress completes in part.
    pub fn crash_node(&mut self, index: usize) {
        self.kill_process(index);
        self.nodes[index].disk.lock_contents().drop_unsynced_history(&mut self.scheduler.rng);
    }

    /// Like [`Self::crash_node`], except that exactly `lost_heights`, which must be unsynced, leave the history.
    pub fn crash_node_with_loss(&mut self, index: usize, lost_heights: &[u64]) {
        self.kill_process(index);
        self.nodes[index].disk.lock_contents().drop_unsynced_heights(lost_heights);
    }

    /// Pauses the process of node `index` for good. Its kernel still acknowledges segments.
    pub fn pause_node(&mut self, index: usize) {
        self.apply_fault(Fault::Pause { index, until: Duration::MAX });
    }

    /// Pauses the process of node `index` for `duration`.
    pub fn stall_node(&mut self, index: usize, duration: Duration) {
        self.apply_fault(Fault::Pause { index, until: self.now + duration });
    }

    /// Runs for `round_count` rounds without submitting their blocks, and then submits them at once.
    pub fn withhold_blocks(&mut self, round_count: u32) {
        let duration = self.genesis.schedule.round_interval * round_count;
        self.chain.withhold_blocks(self.now + duration);
        self.advance_time(duration);
    }

    /// Crashes node `index` and empties its disk. It counts toward `f` from then on.
    pub fn wipe_disk(&mut self, index: usize) {
        self.crash_node(index);
        self.apply_fault(Fault::DiskLoss { index, backup_index: None });
    }

    /// Returns a backup of the disk of node `index`.
    pub fn copy_disk(&self, index: usize) -> DiskBackup {
        DiskBackup(self.nodes[index].disk.lock_contents().clone())
    }

    /// Crashes node `index` and rolls its disk back to `backup`. It counts toward `f` from then on.
    pub fn restore_disk(&mut self, index: usize, backup: DiskBackup) {
        self.crash_node(index);
        self.replace_disk(index, backup.0);
    }

    /// Removes `height` from the history of node `index`, as a checksum mismatch does. A running node notices at once.
    pub fn corrupt_history_record(&mut self, index: usize, height: u64) {
        self.nodes[index].disk.lock_contents().corrupt_file(&PublicFile::HistoryRecord(height));
        if self.nodes[index].is_running() {
            self.deliver_input(index, Input::HistoryLost(height..=height));
        }
    }

    /// Appends the encoded `record` to the journal of the stopped node `index`, as an earlier version would have.
    pub fn append_journal_record(&mut self, index: usize, record: Vec<u8>) {
        assert!(!self.nodes[index].is_running(), "node {index} is running");
        let write = JournalWrite {
            sequence: 0,
            records: vec![record],
            sync_history: false,
            replace: false,
            max_blocking_time: Duration::MAX,
        };
        self.apply_journal_write(index, &write);
        self.settle_last_write(index, false);
    }

    /// Makes reads of the blob `name` of node `index` fail with `InvalidData`, until it is rewritten.
    pub fn corrupt_blob(&mut self, index: usize, name: &str) {
        self.nodes[index].disk.lock_contents().corrupt_file(&PublicFile::Blob(name.to_owned()));
    }

    /// Moves the clock of node `index`, which must be running, forward by `duration`.
    pub fn advance_clock(&mut self, index: usize, duration: Duration) {
        self.checker.record_clock_jump(index, duration);
        self.nodes[index].get_process().advance_clock(&mut self.scheduler, duration);
    }

    /// Submits `block` to node `index`, which must be running.
    pub fn submit_block(&mut self, index: usize, block: Block) -> Result<Submission, BlockError> {
        self.checker.record_block(block);
        let process = self.nodes[index].get_process();
        process.call_validator(&mut self.scheduler, |validator, now| validator.submit_block(now, block))
    }

    /// Returns the members as node `index`, which must be running, observes them.
    pub fn list_member_reports(&mut self, index: usize) -> MemberList {
        let process = self.nodes[index].get_process();
        process.call_validator(&mut self.scheduler, |validator, now| validator.list_members(now))
    }

    /// Returns the blocks that node `index`, which must be running, holds above its final height.
    pub fn list_blocks(&mut self, index: usize) -> Vec<Block> {
        self.nodes[index]
            .get_process()
            .call_validator(&mut self.scheduler, |validator, _| validator.list_blocks())
    }

    /// Submits the `roster` of `epoch` to node `index`, which must be running.
    pub fn submit_roster(
        &mut self,
        index: usize,
        epoch: u64,
        roster: Arc<Committee>,
    ) -> Result<(), RosterError> {
        self.checker.record_roster(borrow_cluster!(self), epoch, &roster);
        let process = self.nodes[index].get_process();
        process
            .call_validator(&mut self.scheduler, |validator, now| validator.submit_roster(now, epoch, roster))
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Process(id, event) if self.nodes[id.index].id == id => {
                if let Some(delay) = self.network.poll_processor(borrow_cluster!(self), id.index, &event) {
                    return self.scheduler.schedule_process_event(id, delay, event);
                }
                self.handle_process_event(id.index, event)
            }
            Event::Process(..) => {}
            Event::Packet(event) => {
                self.network.handle_packet_event(borrow_cluster!(self), &mut self.scheduler, event)
            }
            Event::StartNode(index) => self.start_node(index),
            Event::ProduceBlocks => {
                self.scheduler.schedule_event(self.genesis.schedule.round_interval, Event::ProduceBlocks);
                let certified = self.checker.get_ledger().get_highest_certified();
                if self.chain.produce_blocks(borrow_cluster!(self), &mut self.scheduler, certified)
                    && self.scheduler.draw_event(self.parameters.roster_event_probability)
                {
                    self.inject_roster_event();
                }
            }
            Event::InjectFault => {
                self.schedule_fault();
                for fault in self.fault_injector.draw_faults(borrow_cluster!(self), &mut self.scheduler.rng) {
                    self.apply_fault(fault);
                }
                let (log, rng) = (self.checker.get_log(), &mut self.scheduler.rng);
                if let Some(fault) = self.disk_faults.draw_damage(borrow_cluster!(self), log, rng) {
                    self.apply_fault(fault);
                }
                self.inject_disk_loss();
            }
        }
    }

    fn handle_process_event(&mut self, index: usize, event: ProcessEvent) {
        let (node, scheduler) = (&mut self.nodes[index], &mut self.scheduler);
        let Some(process) = &mut node.process else { return };
        if process.paused_until == Duration::MAX {
            return;
        }
        if self.now < process.paused_until {
            return scheduler.schedule_process_event(node.id, process.paused_until - self.now, event);
        }
        match event {
            ProcessEvent::Input(input) => process.deliver_input(scheduler, input),
            ProcessEvent::Message(Envelope { sender, lane, payload, .. }) => {
                let peer = self.nodes[sender].get_peer();
                self.deliver_input(index, Input::Message { peer, lane, payload: payload.to_vec() });
            }
            ProcessEvent::Block(block) => {
                trace!(self, "node {index} receives {block:?}");
                match self.submit_block(index, block) {
                    Ok(_) => {}

                    Err(BlockError::BacklogFull { .. } | BlockError::TooManyCandidates { .. }) => {
                        self.scheduler.schedule_process_event(
                            self.nodes[index].id,
                            TICK_INTERVAL,
                            ProcessEvent::Block(block),
                        );
                    }
                    Err(BlockError::RoundNotIncreasing { .. }) if self.chain.is_mistaken(&block) => {}
                    Err(error) => panic!("blocks: node {index} refused the valid {block:?}: {error}"),
                }
            }
            ProcessEvent::PollEffects => {
                if process.take_due_poll(self.now) {
                    self.execute_effects(index);
                    self.poll_restoration(index);
                }
            }
            ProcessEvent::CompleteJournalWrite => {
                let write = process.pop_journal_write();
                self.apply_journal_write(index, &write);
                self.deliver_input(index, Input::Persisted(write.sequence));
            }
            ProcessEvent::RunJob(queue) => {
                let result = process.pop_job(scheduler, &self.parameters, queue).run(&node.disk);
                let output =
                    result.unwrap_or_else(|error| panic!("storage: a job of node {index} failed: {error}"));
                self.checker.check_disk_changes(borrow_cluster!(self), index);
                self.deliver_input(index, Input::JobCompleted(output));
            }
            ProcessEvent::Tick => {
                let samples =
                    self.network.sample_round_trips(borrow_cluster!(self), &mut self.scheduler, index);
                let process = self.nodes[index].get_process();
                process.call_validator(&mut self.scheduler, |validator, now| {
                    validator.handle_input(now, samples)
                });
                let status = process.get_status();
                self.run_tick(index, &status);
                let log = self.checker.get_log();
                schedule_driver_inputs(borrow_cluster!(self), &mut self.scheduler, log, index, &status);
                self.poll_upgrade(index);
                self.checker.check_state(borrow_cluster!(self), index, status.state);
                self.poll_retirement(index, status.state);
            }
            ProcessEvent::Restart => {
                self.crash_node(index);
                self.start_node(index);
            }
        }
        match self.nodes[index].process.as_mut().and_then(|process| process.crash_countdown.as_mut()) {
            Some(0) if self.now < self.parameters.fault_duration => self.apply_fault(Fault::Outage(index)),
            Some(count) => *count = count.saturating_sub(1),
            None => {}
        }
    }

    /// Passes `input` to node `index`, which must be running.
    pub fn deliver_input(&mut self, index: usize, input: Input) {
        self.nodes[index].get_process().deliver_input(&mut self.scheduler, input);
    }

    /// Lets node `index` probe its peers, and returns what it then observes.
    pub fn probe_members(&mut self, index: usize) -> pelagic_protocol::MemberList {
        self.deliver_input(index, Input::ProbePeers);
        self.advance_time(pelagic_protocol::PROBE_TIMEOUT);
        self.nodes[index].get_process().list_members(self.now)
    }

    fn execute_effects(&mut self, index: usize) {
        for _ in 0..MAX_EFFECT_COUNT {
            let Some(effect) = self.nodes[index].get_process().poll_effect(&mut self.scheduler) else {
                return;
            };
            self.checker.check_effect(borrow_cluster!(self), index, &effect);
            self.effect_hash.add_effect(self.now, index, &effect);
            self.execute_effect(index, effect);
        }
        panic!("busy loop: node {index} emitted {MAX_EFFECT_COUNT} effects in one batch");
    }

    fn execute_effect(&mut self, index: usize, effect: Effect) {
        let (node, scheduler) = (&mut self.nodes[index], &mut self.scheduler);
        match effect {
            Effect::Send { recipients, lane, payload } => {
                let recipients = self.nodes.find_indices(&recipients);
                trace!(self, "node {index} -> {recipients:?}: {}", describe_payload(&payload));
                self.network.send_message(borrow_cluster!(self), scheduler, index, recipients, lane, payload);
            }
            Effect::WriteJournal(write) => {
                node.get_process().push_journal_write(scheduler, &self.parameters, write)
            }
            Effect::RunJob(job) => node.get_process().push_job(scheduler, &self.parameters, job),
            Effect::StoreHistory(certificates) => node.disk.lock_contents().insert_history(&certificates),
            Effect::PublishHeight(height) => {
                trace!(self, "node {index} publishes height {height}");
                node.get_process().published_height = Some(height);
            }
            Effect::CaughtUp => {}
            Effect::ProveFreshness { challenge, signature } => {
                node.freshness_proofs.push((challenge, signature))
            }
            Effect::Halt(error) => panic!("P1: node {index} halted: {error}"),
            Effect::SetPeers(peers) => {
                node.get_process().addresses = peers.into_iter().map(|(peer, _)| peer).collect();
            }
            Effect::SetOwnAddress(_) => {}
            Effect::SaveAnchor(anchor) => node.disk.lock_contents().bind_anchor(node.anchor.insert(anchor)),
            Effect::Report(event) => {
                trace!(self, "node {index} reports {event:?}");
                node.record_event(&event);
            }
        }
    }

    fn apply_journal_write(&mut self, index: usize, write: &JournalWrite) {
        self.nodes[index].disk.lock_contents().apply_journal_write(write);
        self.checker.check_journal_write(borrow_cluster!(self), index, write);
    }

    /// Connects a recovering node to a seed, which is a member of the newest committee. Submits the roster of the
    /// first unsealed epoch, as a chain node does until the handoff opens.
    fn run_tick(&mut self, index: usize, status: &StatusReport) {
        let (node, scheduler, log) = (&mut self.nodes[index], &mut self.scheduler, self.checker.get_log());
        let delay = TICK_INTERVAL / 2 + draw_duration(&mut scheduler.rng, TICK_INTERVAL);
        scheduler.schedule_process_event(node.id, delay, ProcessEvent::Tick);
        node.get_process().schedule_poll(scheduler, Duration::ZERO);
        let epoch = log.get_newest_log();
        if status.state == State::Recovering {
            let seed = choose_item(&mut scheduler.rng, &self.nodes.list_members(log.get_newest_committee()));
            if seed != index {
                self.network.connect_nodes(borrow_cluster!(self), scheduler, index, seed, Lane::Background);
            }
        }
        if let Some(roster) = self.rosters.poll_roster(&self.parameters, scheduler, &mut self.nodes, log)
            && status.sealed_epoch == Some(epoch - 1)
        {
            let result = self.submit_roster(index, epoch, roster);
            assert!(
                matches!(
                    result,
                    Ok(()) | Err(RosterError::AlreadyFixed { .. } | RosterError::Historical { .. })
                ),
                "roster: node {index} refused the valid roster of epoch {epoch}: {result:?}"
            );
        }
    }

    /// Renews the identity of a random node, withdraws the roster, or submits an invalid one.
    fn inject_roster_event(&mut self) {
        let (scheduler, log) = (&mut self.scheduler, self.checker.get_log());
        let (index, epoch) = (scheduler.rng.usize(..self.nodes.len()), log.get_newest_log());
        match scheduler.rng.u8(..8) {
            0 => self.rosters.withdraw_roster(epoch),
            1..4 => {
                renew_identity(scheduler, &mut self.nodes[index], self.genesis.hash);
                trace!(self, "the operator of node {index} signs {:?}", self.nodes[index].identity.address);
                borrow_cluster!(self).increment_counter("renewals");
            }
            _ if epoch > 0 && self.nodes[index].is_running() => {
                let Some(roster) =
                    draw_invalid_roster(&self.parameters, self.genesis.hash, scheduler, &self.nodes, log)
                else {
                    return;
                };
                let process = self.nodes[index].get_process();
                match process.call_validator(scheduler, |validator, now| {
                    validator.submit_roster(now, epoch, roster.clone())
                }) {
                    Err(RosterError::Inadmissible(_)) => {
                        borrow_cluster!(self).increment_counter("refused_rosters")
                    }
                    result => assert!(
                        result.is_err(),
                        "roster: node {index} accepted an invalid roster of epoch {epoch}"
                    ),
                }
            }
            _ => {}
        }
    }

    /// Counts node `index` as correct once it first reports that it is restored. The next loss may follow at once.
    fn poll_restoration(&mut self, index: usize) {
        let node = &self.nodes[index];
        if !node.is_faulty() || borrow_cluster!(self).is_permanently_faulty(index) {
            return;
        }
        if node.is_ready() {
            trace!(self, "node {index} is restored");
            borrow_cluster!(self).increment_counter("restorations");
            self.nodes[index].has_lost_disk = false;
            self.checker.check_disk_recovery(borrow_cluster!(self));
            self.inject_disk_loss();
        }
    }

    fn inject_disk_loss(&mut self) {
        let (log, rng) = (self.checker.get_log(), &mut self.scheduler.rng);
        let Some((index, loss)) = self.disk_faults.draw_loss(borrow_cluster!(self), log, rng) else { return };
        self.apply_fault(Fault::Outage(index));
        trace!(self, "fault: node {index} has the loss {loss:?}");
        let contents =
            self.disk_faults.draw_contents(borrow_cluster!(self), &mut self.scheduler.rng, index, loss);
        self.replace_disk(index, contents);
    }

    fn replace_disk(&mut self, index: usize, contents: Contents) {
        self.nodes[index].replace_disk(contents);
        self.checker.record_disk_loss(borrow_cluster!(self), index);
    }

    /// Lets the operator stop node `index` once it has retired, and perhaps erase its floor. An operator whose node the
    /// chain has elected again keeps it running, although the node may not know that roster yet.
    fn poll_retirement(&mut self, index: usize, state: State) {
        if state == State::Retired
            && self.scheduler.draw_event(self.parameters.shutdown_probability)
            && !self.rosters.is_listed(self.checker.get_log(), &self.nodes[index].get_peer())
            && self
                .checker
                .get_log()
                .get_newest_committee()
                .find_index(&self.nodes[index].get_peer())
                .is_none()
        {
            trace!(self, "the operator of node {index} stops it");
            borrow_cluster!(self).increment_counter("stopped_leavers");
            self.crash_node(index);
            self.nodes[index].is_decommissioned = true;
            if self.scheduler.rng.bool() {
                self.nodes[index].disk.lock_contents().clear_secrets();
            }
        }
    }

    /// Restarts node `index` with the next wire version if its history or a handshake justifies that.
    fn poll_upgrade(&mut self, index: usize) {
        let (cluster, node) = (borrow_cluster!(self), &self.nodes[index]);
        if self.parameters.upgrade_height.is_none() {
            return;
        }
        let seeds = self.checker.get_log().get_newest_committee();
        let peers = self.nodes.list_indices(|peer| {
            (node.has_address(&peer.get_peer())
                || peer.has_address(&node.get_peer())
                || seeds.find_index(&peer.get_peer()).is_some())
                && self.network.is_reachable(cluster, index, peer.id.index)
                && self.network.is_reachable(cluster, peer.id.index, index)
        });
        let committees = self.checker.get_log().get_committees();
        if self.upgrades.poll_switch(cluster, &mut self.scheduler.rng, committees, index, &peers) {
            trace!(self, "node {index} switches to the next wire version");
            assert!(
                self.get_final_height() >= self.parameters.upgrade_height,
                "upgrade: node {index} switched before `upgrade_height` was final"
            );
            cluster.increment_counter("upgrades");
            self.scheduler.schedule_process_event(node.id, Duration::ZERO, ProcessEvent::Restart);
        }
    }

    fn kill_process(&mut self, index: usize) {
        let Some(process) = self.nodes[index].take_process() else { return };
        trace!(self, "node {index} crashes");
        borrow_cluster!(self).increment_counter("crashes");
        self.network.close_connections(index);
        let (write, jobs) = process.into_interrupted_work();
        let has_real_stores = self.nodes[index].disk.lock_contents().has_real_stores();
        match write {
            // Real stores decide themselves whether it takes effect.
            Some(write) if has_real_stores => {
                borrow_cluster!(self).increment_counter("interrupted_real_commits");
                if self.nodes[index].disk.lock_contents().interrupt_write(Write::Journal(&write)) {
                    self.checker.check_journal_write(borrow_cluster!(self), index, &write);
                }
            }
            Some(write) if self.scheduler.rng.bool() => self.apply_journal_write(index, &write),
            _ => {}
        }
        for job in jobs {
            if self.nodes[index].disk.interrupt_job(job, self.scheduler.rng.usize(..3)) {
                borrow_cluster!(self).increment_counter("interrupted_jobs");
            }
        }
        self.checker.check_disk_changes(borrow_cluster!(self), index);
        let is_lost = self.scheduler.draw_event(self.parameters.commit_loss_probability);
        self.settle_last_write(index, is_lost);
    }

    /// Damage destroys the last journal write of the stopped node `index` if it `is_lost`. Otherwise its next start confirms it.
    fn settle_last_write(&mut self, index: usize, is_lost: bool) {
        if self.nodes[index].disk.lock_contents().settle_last_write(is_lost) && is_lost {
            trace!(self, "node {index} loses its last journal write");
            borrow_cluster!(self).increment_counter("lost_commits");
        }
        self.checker.settle_last_write(borrow_cluster!(self), index, is_lost);
    }

    fn schedule_fault(&mut self) {
        let delay = draw_duration(&mut self.scheduler.rng, self.parameters.fault_interval * 2);
        if self.now + delay < self.parameters.fault_duration {
            self.scheduler.schedule_event(delay, Event::InjectFault);
        }
    }

    fn apply_fault(&mut self, fault: Fault) {
        trace!(self, "fault: {fault:?}");
        match fault {
            Fault::Outage(index) if self.nodes[index].is_running() => {
                self.crash_node(index);
                let delay = draw_outage(borrow_cluster!(self), &mut self.scheduler.rng);
                self.scheduler.schedule_event(delay, Event::StartNode(index));
            }
            Fault::Outage(_) => {}
            Fault::Corruption(index) => {
                let file =
                    self.nodes[index].disk.lock_contents().corrupt_random_file(&mut self.scheduler.rng);
                trace!(self, "node {index} has the corrupt file {file:?}");
                borrow_cluster!(self).add_to_counter("corrupt_files", file.is_some().into());
            }
            Fault::Damage { index, file, is_deletion } => {
                borrow_cluster!(self).increment_counter("damaged_files");
                match file {
                    PublicFile::HistoryRecord(height) => self.corrupt_history_record(index, height),
                    PublicFile::Blob(name) if is_deletion => {
                        self.nodes[index].disk.lock_contents().hide_blob(&name)
                    }
                    PublicFile::Blob(name) => self.corrupt_blob(index, &name),
                }
            }
            Fault::DelayedOutage { index, event_count } => {
                self.nodes[index].get_process().crash_countdown = Some(event_count);
                if event_count.is_multiple_of(2) {
                    self.deliver_input(index, Input::Stopping);
                }
            }
            Fault::Pause { index, until } => self.nodes[index].get_process().paused_until = until,
            Fault::Partition { links, until } => {
                borrow_cluster!(self).increment_counter("partitions");
                links
                    .into_iter()
                    .for_each(|(sender, recipient)| self.network.block_link(sender, recipient, until));
            }
            Fault::DiskLoss { index, backup_index } => {
                let backup =
                    backup_index.map(|backup_index| self.fault_injector.get_backup(index, backup_index));
                borrow_cluster!(self).increment_counter(backup.map_or("disk_wipes", |_| "disk_rollbacks"));
                self.replace_disk(index, backup.cloned().unwrap_or_default());
            }
        }
    }
}
