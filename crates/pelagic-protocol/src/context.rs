//! What every component is called with: the time, the parameters, randomness, and the queue of effects.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::random::RandomGenerator;

use crate::config::Config;
use crate::congestion::CongestionSignal;
use crate::io::{Effect, Event};
use crate::job::{CeremonyResult, Job, JobQueue, JobResult, SessionResult};
use crate::pacing::{Broadcasts, Pace};
use crate::safety::{SecretAccess, SecretName, Signer};
use crate::timer::{Timer, TimerTable};
use crate::types::completion::CeremonyParameters;
use crate::types::genesis::Genesis;
use crate::types::hasher::Hasher;
use crate::types::identifiers::PeerId;
use crate::types::identity::PublicKeys;
use crate::types::message::{Lane, Message};
use crate::types::misbehavior::Misbehavior;
use crate::types::store::Store;

const LONG_DOWNLOAD_DURATION: Duration = Duration::from_secs(2);
const LONG_BATCHING_MULTIPLE: u32 = 6;

pub(crate) struct Context {
    pub now: Duration,
    pub config: Config,
    pub genesis: Arc<Genesis>,
    pub own_peer: PeerId,
    pub own_keys: PublicKeys,
    /// The members and joiners other than this validator, in ascending order.
    pub admitted_peers: Arc<[PeerId]>,
    pub rng: RandomGenerator,
    pub hasher: Hasher,
    pub timers: TimerTable,
    pub pace: Pace,
    batching_multiple: u32,
    congestion: CongestionSignal,
    is_lagging: bool,
    effects: VecDeque<Effect>,
    broadcasts: Broadcasts,
    /// Messages that this validator sent to itself. They are checked like any other.
    local_messages: VecDeque<Message>,
}

impl Context {
    pub fn new(
        now: Duration,
        config: Config,
        genesis: Arc<Genesis>,
        own_keys: PublicKeys,
        seed: [u8; 32],
    ) -> Self {
        Self {
            now,
            pace: Pace::new(genesis.committee.get_size(), genesis.schedule.phase_window, &config),
            config,
            hasher: Hasher::new(genesis.clone()),
            genesis,
            own_peer: own_keys.transport_key,
            own_keys,
            admitted_peers: Arc::default(),
            rng: RandomGenerator::from_seed(seed),
            timers: TimerTable::default(),
            batching_multiple: 1,
            congestion: CongestionSignal::default(),
            is_lagging: false,
            effects: VecDeque::new(),
            broadcasts: Broadcasts::default(),
            local_messages: VecDeque::new(),
        }
    }

    /// Returns `n`, which is the same for every committee.
    pub fn get_committee_size(&self) -> u16 {
        self.genesis.committee.get_size()
    }

    /// Returns `q`.
    pub fn get_quorum(&self) -> usize {
        self.genesis.committee.get_quorum()
    }

    pub fn get_phase_window(&self) -> Duration {
        self.genesis.schedule.phase_window
    }

    /// Returns the interval at which ceremony messages are repeated.
    pub fn get_repeat_interval(&self) -> Duration {
        (self.get_phase_window() / 2)
            .clamp(self.config.max_round_trip * 6 / 5, self.config.max_round_trip * 8)
    }

    /// Replaces [`Self::admitted_peers`] by the ascending `peers`.
    pub fn set_admitted_peers(&mut self, peers: Arc<[PeerId]>) {
        self.congestion.retain_peers(&peers);
        self.admitted_peers = peers;
    }

    pub fn record_round_trips(&mut self, samples: &[(PeerId, Duration)]) {
        for (peer, round_trip) in samples {
            if self.admitted_peers.binary_search(peer).is_ok() {
                self.congestion.record_round_trip(self.now, *peer, *round_trip);
            }
        }
        self.update_brake();
    }

    /// Adapts the pace to the current queueing delay.
    pub fn update_brake(&mut self) {
        let (queueing_delay, throttled_at) = (self.get_queueing_delay(), self.pace.get_throttled_time());
        self.pace.record_delay(self.now, queueing_delay, self.config.target_queueing_delay);
        match (throttled_at, self.pace.get_throttled_time()) {
            (None, Some(_)) => self.report_event(Event::Throttled { queueing_delay }),
            (Some(time), None) => self.report_event(Event::ThrottlingEnded { duration: self.now - time }),
            _ => {}
        }
    }

    /// Returns the round trip to `peer` without queueing, if it was ever sampled.
    pub fn find_base_round_trip(&self, peer: &PeerId) -> Option<Duration> {
        self.congestion.find_base_round_trip(peer)
    }

    /// Returns whether `peer` has answered a probe of the driver within `presence_timeout`.
    pub fn is_responsive(&self, peer: &PeerId) -> bool {
        self.congestion
            .find_sample_time(peer)
            .is_some_and(|time| self.now < time + self.config.presence_timeout)
    }

    /// Returns the delay that the queues of this validator's own link and host add to a round trip.
    pub fn get_queueing_delay(&self) -> Duration {
        self.congestion.compute_queueing_delay(self.now)
    }

    /// Returns whether this validator has a standing queue, which any additional message would lengthen.
    #[allow(dead_code, reason = "certification does not use it yet")]
    pub fn is_congested(&self) -> bool {
        self.get_queueing_delay() > self.config.max_round_trip / 5
    }

    /// Records whether finality lags behind the chain (C9).
    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.is_lagging = is_lagging;
    }

    /// Returns the queueing delay if this validator is overloaded: it has a queue, and finality lags.
    /// `f` peers can sometimes fake the queue, so that alone must not delay a view change.
    pub fn find_overload_delay(&self) -> Option<Duration> {
        (self.is_lagging && self.is_congested()).then(|| self.get_queueing_delay())
    }

    /// Returns the base round trip within which `0.9 q` of `members` lie; this validator counts as zero.
    /// With exactly `q` members, the `q`-th would be the worst or missing sample of all.
    pub fn find_quorum_round_trip(&self, members: impl IntoIterator<Item = PeerId>) -> Option<Duration> {
        let find_round_trip = |peer| match peer == self.own_peer {
            true => Some(Duration::ZERO),
            false => self.congestion.find_base_round_trip(&peer),
        };
        let mut round_trips: Vec<Duration> = members.into_iter().filter_map(find_round_trip).collect();
        round_trips.sort_unstable();
        round_trips.get(self.get_quorum() - self.get_quorum() / 10 - 1).copied()
    }

    /// Makes `timer` expire at once.
    pub fn trigger_timer(&mut self, timer: Timer) {
        self.timers.set_timer(timer, self.now);
    }

    /// Sets the control timer after a delay in which more messages of the same burst arrive.
    pub fn schedule_control(&mut self) {
        self.timers.set_timer(Timer::Control, self.now + self.get_batching_delay() * self.batching_multiple);
    }

    /// Batches longer while the `outstanding_size` bytes of a ceremony need a long time anyway. Each control pass
    /// looks at every dealer, and each item would otherwise cause three: for its request, response and verdict.
    pub fn adapt_batching(&mut self, outstanding_size: usize) {
        let duration =
            Duration::from_secs(outstanding_size as u64) / self.pace.get_download_rate().cost_per_second;
        self.batching_multiple = if duration > LONG_DOWNLOAD_DURATION { LONG_BATCHING_MULTIPLE } else { 1 };
    }

    pub fn get_batching_delay(&self) -> Duration {
        self.config.batching_delay_per_member * self.get_committee_size().into()
    }

    /// Returns whether `deadline` has passed, and otherwise sets `timer` for it.
    pub fn poll_deadline(&mut self, timer: Timer, deadline: Duration) -> bool {
        if self.now < deadline {
            self.timers.set_timer(timer, deadline);
        }
        self.now >= deadline
    }

    /// Like [`Self::poll_deadline`], but moves a passed `deadline` to one `interval` from now.
    pub fn poll_interval(&mut self, timer: Timer, deadline: &mut Duration, interval: Duration) -> bool {
        let is_due = self.now >= *deadline;
        if is_due {
            *deadline = self.now + interval;
        }
        self.timers.set_timer(timer, *deadline);
        is_due
    }

    /// Returns up to `count` distinct, uniformly random elements of `peers`.
    pub fn sample_peers(&mut self, peers: impl IntoIterator<Item = PeerId>, count: usize) -> Vec<PeerId> {
        sample_items(&mut self.rng, peers.into_iter().collect(), count)
    }

    /// Sends `message` on its lane. `recipients` may include this validator.
    pub fn send_message(
        &mut self,
        recipients: impl IntoIterator<Item = PeerId>,
        message: impl Into<Message>,
    ) {
        let (recipients, message): (Vec<PeerId>, Message) =
            (recipients.into_iter().collect(), message.into());
        let is_local = recipients.contains(&self.own_peer);
        self.send_payload(
            recipients,
            message.get_lane().unwrap_or(Lane::Background),
            message.encode().into(),
        );
        if is_local {
            self.local_messages.push_back(message);
        }
    }

    /// Sends `message` to a few `recipients` at a time, in random order. They may include this validator.
    pub fn send_paced(&mut self, recipients: impl IntoIterator<Item = PeerId>, message: impl Into<Message>) {
        let message: Message = message.into();
        let (own, others): (Vec<PeerId>, Vec<PeerId>) =
            recipients.into_iter().partition(|peer| *peer == self.own_peer);
        let others = sample_items(&mut self.rng, others, usize::MAX);
        let lane = message.get_lane().unwrap_or(Lane::Background);
        self.broadcasts.push_message(self.now, others, lane, message.encode().into());
        if !own.is_empty() {
            self.local_messages.push_back(message);
        }
        self.advance_broadcasts();
    }

    /// Sends the batches of paced messages that are due.
    pub fn advance_broadcasts(&mut self) {
        while let Some((recipients, lane, payload)) = self.broadcasts.poll_batch(self.now, &self.pace) {
            self.send_payload(recipients, lane, payload);
        }
        if let Some(deadline) = self.broadcasts.get_deadline() {
            self.timers.set_timer(Timer::Upload, deadline);
        }
    }

    /// Returns how long [`Self::send_paced`] now takes to reach every admitted peer.
    pub fn get_broadcast_duration(&self) -> Duration {
        self.pace.compute_broadcast_duration(self.admitted_peers.len())
    }

    /// Sends an encoded message to the `recipients` other than this validator.
    pub fn send_payload(&mut self, mut recipients: Vec<PeerId>, lane: Lane, payload: Arc<[u8]>) {
        recipients.retain(|peer| *peer != self.own_peer);
        if !recipients.is_empty() {
            self.push_effect(Effect::Send { recipients, lane, payload });
        }
    }

    /// Runs `task` in the background. Its result returns as an input.
    pub fn spawn_job<T: Into<JobResult>>(
        &mut self,
        queue: JobQueue,
        task: impl FnOnce(&dyn Store) -> io::Result<T> + Send + 'static,
    ) {
        self.push_effect(Effect::RunJob(Job { queue, task: Box::new(|store, _| task(store).map(T::into)) }));
    }

    /// Like [`Self::spawn_job`], for a `task` that has `safety` write or erase secrets.
    pub fn spawn_secret_job<T: Into<JobResult>>(
        &mut self,
        queue: JobQueue,
        task: impl FnOnce(SecretAccess<'_>) -> io::Result<T> + Send + 'static,
    ) {
        self.push_effect(Effect::RunJob(Job {
            queue,
            task: Box::new(|_, secrets| task(secrets).map(T::into)),
        }));
    }

    /// Runs `task`, the arithmetic of a ceremony with these `parameters`, in the background.
    pub fn spawn_session_job(
        &mut self,
        parameters: &Arc<CeremonyParameters>,
        task: impl FnOnce(&CeremonyParameters, &mut RandomGenerator) -> SessionResult + Send + 'static,
    ) {
        let (parameters, mut rng) = (parameters.clone(), self.rng.fork());
        self.spawn_job(JobQueue::Arithmetic, move |_| {
            Ok(CeremonyResult::Session(parameters.get_id(), task(&parameters, &mut rng)))
        });
    }

    /// Has `signer` generate the secret `name`, and stores it in the background.
    pub fn generate_secret(&mut self, signer: &mut Signer, name: SecretName) {
        if let Some(secret) = signer.get_keys_mut().generate_secret(name, &mut self.rng) {
            self.spawn_secret_job(JobQueue::Storage, |store| {
                secret.write_to(store).map(JobResult::SecretStored)
            });
        }
    }

    /// Tells the admitted peers what `signer` stores.
    pub fn announce_inventory(&mut self, signer: &Signer) {
        self.send_paced(self.admitted_peers.to_vec(), Message::Inventory(signer.build_inventory()));
    }

    pub fn report_event(&mut self, event: Event) {
        self.push_effect(Effect::Report(event));
    }

    /// Reports `peer`, which also bans it for a while.
    pub fn report_misbehavior(&mut self, peer: PeerId, reason: Misbehavior) {
        debug_assert_ne!(peer, self.own_peer, "this validator rejected its own message: {reason}");
        self.report_event(Event::InvalidMessage { peer: Some(peer), reason });
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push_back(effect);
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn poll_local_message(&mut self) -> Option<Message> {
        self.local_messages.pop_front()
    }
}

/// Returns up to `count` uniformly random elements of `items`, in random order.
pub(crate) fn sample_items<T>(rng: &mut RandomGenerator, mut items: Vec<T>, count: usize) -> Vec<T> {
    for index in 0..count.min(items.len()) {
        let offset = rng.generate_u64() % (items.len() - index) as u64;
        items.swap(index, index + offset as usize);
    }
    items.truncate(count);
    items
}
