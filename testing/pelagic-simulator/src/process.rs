//! One running validator: its clock, and its journal writes and jobs in progress.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pelagic_protocol::{
    Effect, Input, Job, JobQueue, JournalWrite, MemberList, NetworkConditions, PeerId, StateMachine,
    StatusReport,
};

use crate::parameters::Parameters;
use crate::scheduler::{ProcessEvent, ProcessId, Scheduler};

/// The state that a crash discards.
pub(crate) struct Process {
    /// The peers that it can dial.
    pub addresses: BTreeSet<PeerId>,
    pub paused_until: Duration,
    /// The number of events after which it crashes.
    pub crash_countdown: Option<u32>,
    /// The height that it serves to clients.
    pub published_height: Option<u64>,
    id: ProcessId,
    validator: Box<dyn StateMachine>,
    started_at: Duration,
    clock_offset: Duration,
    /// The earliest scheduled [`ProcessEvent::PollEffects`].
    poll_at: Option<Duration>,
    journal_write: Option<JournalWrite>,
    jobs: BTreeMap<JobQueue, VecDeque<Job>>,
}

impl Process {
    pub fn new(id: ProcessId, validator: Box<dyn StateMachine>, started_at: Duration) -> Self {
        Self {
            addresses: BTreeSet::new(),
            paused_until: Duration::ZERO,
            crash_countdown: None,
            published_height: None,
            id,
            validator,
            started_at,
            clock_offset: Duration::ZERO,
            poll_at: None,
            journal_write: None,
            jobs: BTreeMap::new(),
        }
    }

    pub fn get_network_conditions(&self) -> NetworkConditions {
        self.validator.get_network_conditions()
    }

    pub fn get_status(&self) -> StatusReport {
        self.validator.get_status()
    }

    pub fn list_members(&mut self, now: Duration) -> MemberList {
        self.validator.list_members(now + self.clock_offset)
    }

    pub fn advance_clock(&mut self, scheduler: &mut Scheduler, duration: Duration) {
        self.clock_offset += duration;
        self.schedule_poll(scheduler, Duration::ZERO);
    }

    /// Passes the validator and its clock to `call`, and schedules the execution of its effects.
    pub fn call_validator<T>(
        &mut self,
        scheduler: &mut Scheduler,
        call: impl FnOnce(&mut dyn StateMachine, Duration) -> T,
    ) -> T {
        self.schedule_poll(scheduler, Duration::ZERO);
        let now = self.read_clock(scheduler);
        call(&mut *self.validator, now)
    }

    /// Some inputs are batched with those that follow within a millisecond.
    pub fn deliver_input(&mut self, scheduler: &mut Scheduler, input: Input) {
        self.validator.handle_input(self.read_clock(scheduler), input);
        let delay = Duration::from_millis(u64::from(scheduler.rng.u8(..4) == 0));
        self.schedule_poll(scheduler, delay);
    }

    pub fn schedule_poll(&mut self, scheduler: &mut Scheduler, delay: Duration) {
        let deadline = scheduler.get_time() + delay;
        if self.poll_at.is_none_or(|poll_at| deadline < poll_at) {
            self.poll_at = Some(deadline);
            scheduler.schedule_process_event(self.id, delay, ProcessEvent::PollEffects);
        }
    }

    pub fn is_poll_due(&self, now: Duration) -> bool {
        self.poll_at.is_some_and(|poll_at| poll_at <= now)
    }

    /// Returns whether a poll is due at `now`, and if so clears it.
    pub fn take_due_poll(&mut self, now: Duration) -> bool {
        self.poll_at.take_if(|poll_at| *poll_at <= now).is_some()
    }

    /// Returns the next effect, or else schedules a poll at the validator's deadline.
    pub fn poll_effect(&mut self, scheduler: &mut Scheduler) -> Option<Effect> {
        let now = self.read_clock(scheduler);
        let effect = self.validator.poll_effect(now);
        if effect.is_none() {
            let deadline = self.validator.get_deadline();
            assert!(deadline > now, "busy loop: the deadline of node {} has already passed", self.id.index);
            self.schedule_poll(scheduler, deadline - now);
        }
        effect
    }

    pub fn push_journal_write(
        &mut self,
        scheduler: &mut Scheduler,
        parameters: &Parameters,
        write: JournalWrite,
    ) {
        assert!(
            self.journal_write.replace(write).is_none(),
            "node {} overlaps journal writes",
            self.id.index
        );
        self.schedule_disk_event(scheduler, parameters, ProcessEvent::CompleteJournalWrite);
    }

    /// Returns the write in progress.
    pub fn pop_journal_write(&mut self) -> JournalWrite {
        self.journal_write.take().expect("a journal write is in progress")
    }

    pub fn push_job(&mut self, scheduler: &mut Scheduler, parameters: &Parameters, job: Job) {
        let queue = job.get_queue();
        let jobs = self.jobs.entry(queue).or_default();
        jobs.push_back(job);
        if jobs.len() == 1 {
            self.schedule_disk_event(scheduler, parameters, ProcessEvent::RunJob(queue));
        }
    }

    /// Returns the job in progress on `queue`, and starts the next.
    pub fn pop_job(&mut self, scheduler: &mut Scheduler, parameters: &Parameters, queue: JobQueue) -> Job {
        let jobs = self.jobs.entry(queue).or_default();
        let job = jobs.pop_front().expect("a job is in progress");
        if !jobs.is_empty() {
            self.schedule_disk_event(scheduler, parameters, ProcessEvent::RunJob(queue));
        }
        job
    }

    /// Returns the journal write and the jobs that a crash interrupts.
    pub fn into_interrupted_work(mut self) -> (Option<JournalWrite>, Vec<Job>) {
        (self.journal_write, self.jobs.values_mut().filter_map(VecDeque::pop_front).collect())
    }

    /// The clock's origin is the start of the process.
    fn read_clock(&self, scheduler: &Scheduler) -> Duration {
        scheduler.get_time() - self.started_at + self.clock_offset
    }

    fn schedule_disk_event(&self, scheduler: &mut Scheduler, parameters: &Parameters, event: ProcessEvent) {
        let delay = scheduler.draw_delay(parameters, parameters.max_disk_latency);
        scheduler.schedule_process_event(self.id, delay, event);
    }
}
