//! What every component is called with: a read-only [`Environment`], an append-only [`Outbox`], and randomness.

mod environment;
mod outbox;
mod root;

use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use environment::Environment;
use outbox::Outbox;
use pelagic_crypto::random::RandomGenerator;
use pelagic_safety::{SecretAccess, SecretName, Signer};
use pelagic_types::bytes::Bytes;
use pelagic_types::hasher::Hasher;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::{Challenge, Lane, Message};
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::ranking::sample_items;
use pelagic_types::store::Store;
pub(crate) use root::RootContext;

use crate::io::{Effect, Event};
use crate::job::{Job, JobQueue, JobResult, SecretResult};
use crate::pacing::Broadcasts;
use crate::timer::Timer;

/// Dereferences to the [`Environment`], but not mutably. Only the [`RootContext`] changes it, and drains the outbox.
pub(crate) struct Context {
    environment: Environment,
    outbox: Outbox,
    broadcasts: Broadcasts,
    rng: RandomGenerator,
    hasher: Hasher,
    is_lagging: bool,
    is_batching: bool,
}

impl Deref for Context {
    type Target = Environment;

    fn deref(&self) -> &Environment {
        &self.environment
    }
}

impl Context {
    pub fn new(environment: Environment, seed: [u8; 32]) -> Self {
        Self {
            hasher: Hasher::new(environment.genesis.clone()),
            environment,
            outbox: Outbox::default(),
            broadcasts: Broadcasts::default(),
            rng: RandomGenerator::from_seed(seed),
            is_lagging: false,
            is_batching: false,
        }
    }

    pub fn get_rng(&mut self) -> &mut RandomGenerator {
        &mut self.rng
    }

    pub fn get_hasher(&mut self) -> &mut Hasher {
        &mut self.hasher
    }

    pub fn get_hasher_and_rng(&mut self) -> (&mut Hasher, &mut RandomGenerator) {
        (&mut self.hasher, &mut self.rng)
    }

    /// Records whether finality lags behind the chain (C9).
    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.is_lagging = is_lagging;
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    /// Records whether the messages of a backlog are handled in batches (C9).
    pub fn set_batching(&mut self, is_batching: bool) {
        self.is_batching = is_batching;
    }

    pub fn is_batching(&self) -> bool {
        self.is_batching
    }

    /// Makes `timer` expire at `deadline`, unless it already expires earlier. A control pass looks at every peer, and
    /// each peer can have its own deadline, so those deadlines are batched like messages.
    pub fn set_timer(&mut self, timer: Timer, deadline: Duration) {
        let min_delay = if timer == Timer::Control { self.get_control_delay() } else { Duration::ZERO };
        self.outbox.set_timer(timer, deadline.max(self.now + min_delay));
    }

    /// Like [`Self::set_timer`], without batching.
    pub fn set_exact_timer(&mut self, timer: Timer, deadline: Duration) {
        self.outbox.set_timer(timer, deadline);
    }

    /// Makes `timer` expire at once.
    pub fn trigger_timer(&mut self, timer: Timer) {
        self.outbox.set_timer(timer, self.now);
    }

    /// Sets the control timer after a delay in which more messages of the same burst arrive.
    pub fn schedule_control(&mut self) {
        self.set_timer(Timer::Control, self.now);
    }

    /// Returns whether `deadline` has passed, and otherwise sets `timer` for it.
    pub fn poll_deadline(&mut self, timer: Timer, deadline: Duration) -> bool {
        if self.now < deadline {
            self.set_timer(timer, deadline);
        }
        self.now >= deadline
    }

    /// Like [`Self::poll_deadline`], but moves a passed `deadline` to one `interval` from now.
    pub fn poll_interval(&mut self, timer: Timer, deadline: &mut Duration, interval: Duration) -> bool {
        let is_due = self.now >= *deadline;
        if is_due {
            *deadline = self.now + interval;
        }
        self.set_timer(timer, *deadline);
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
        let message: Message = message.into();
        self.send_on_lane(
            recipients.into_iter().collect(),
            message.get_lane().unwrap_or(Lane::Background),
            message,
        );
    }

    /// Like [`Self::send_message`], for a message that either lane may carry.
    pub fn send_on_lane(&mut self, recipients: Vec<PeerId>, lane: Lane, message: Message) {
        let is_local = recipients.contains(&self.own_peer);
        self.send_payload(recipients, lane, message.encode().into());
        if is_local {
            self.outbox.push_local_message(message);
        }
    }

    /// Sends `message` to a few `recipients` at a time, in random order. They may include this validator.
    pub fn send_paced(&mut self, recipients: impl IntoIterator<Item = PeerId>, message: impl Into<Message>) {
        self.send_spaced(recipients, message, Duration::ZERO);
    }

    /// Like [`Self::send_paced`], but takes at least `spacing` per recipient.
    pub fn send_spaced(
        &mut self,
        recipients: impl IntoIterator<Item = PeerId>,
        message: impl Into<Message>,
        spacing: Duration,
    ) {
        let message: Message = message.into();
        let (own, others): (Vec<PeerId>, Vec<PeerId>) =
            recipients.into_iter().partition(|peer| *peer == self.own_peer);
        let others = sample_items(&mut self.rng, others, usize::MAX);
        let lane = message.get_lane().unwrap_or(Lane::Background);
        let payload: Arc<[u8]> = message.encode().into();
        let messages = others.into_iter().map(|peer| (peer, payload.clone())).collect();
        self.broadcasts.push_messages(self.now, messages, lane, spacing);
        if !own.is_empty() {
            self.outbox.push_local_message(message);
        }
        self.advance_broadcasts();
    }

    /// Like [`Self::send_paced`] on the Background lane, with another message for each peer other than this validator.
    pub fn send_each_paced(&mut self, messages: Vec<(PeerId, impl Into<Message>)>) {
        let messages = messages.into_iter().map(|(peer, message)| (peer, message.into().encode().into()));
        let messages = sample_items(&mut self.rng, messages.collect(), usize::MAX);
        self.broadcasts.push_messages(self.now, messages, Lane::Background, Duration::ZERO);
        self.advance_broadcasts();
    }

    /// Sends the batches of paced messages that are due.
    pub fn advance_broadcasts(&mut self) {
        while let Some((messages, lane)) = self.broadcasts.poll_batch(self.now, &self.environment.pace) {
            for group in messages.chunk_by(|left, right| Arc::ptr_eq(&left.1, &right.1)) {
                self.send_payload(group.iter().map(|(peer, _)| *peer).collect(), lane, group[0].1.clone());
            }
        }
        if let Some(deadline) = self.broadcasts.get_deadline() {
            self.set_timer(Timer::Upload, deadline);
        }
    }

    /// Sends an encoded message to the `recipients` other than this validator.
    pub fn send_payload(&mut self, mut recipients: Vec<PeerId>, lane: Lane, payload: Arc<[u8]>) {
        recipients.retain(|peer| *peer != self.own_peer);
        if !recipients.is_empty() {
            self.outbox.push_effect(Effect::Send { recipients, lane, payload });
        }
    }

    /// Runs `task` in the background. Its result returns as an input.
    pub fn spawn_job<T: JobResult>(
        &mut self,
        queue: JobQueue,
        task: impl FnOnce(&dyn Store) -> io::Result<T> + Send + 'static,
    ) {
        self.outbox.push_effect(Effect::RunJob(Job {
            queue,
            task: Box::new(|store, _| task(store).map(|result| Box::new(result) as _)),
        }));
    }

    /// Like [`Self::spawn_job`], for a `task` that has `safety` write or erase secrets.
    pub fn spawn_secret_job<T: JobResult>(
        &mut self,
        queue: JobQueue,
        task: impl FnOnce(SecretAccess<'_>) -> io::Result<T> + Send + 'static,
    ) {
        self.outbox.push_effect(Effect::RunJob(Job {
            queue,
            task: Box::new(|_, secrets| task(secrets).map(|result| Box::new(result) as _)),
        }));
    }

    /// Has `signer` generate the secret `name`, and stores it in the background.
    pub fn generate_secret(&mut self, signer: &mut Signer, name: SecretName) {
        if let Some(secret) = signer.get_keys_mut().generate_secret(name, &mut self.rng) {
            self.spawn_secret_job(JobQueue::Secrets, |store| {
                secret.write_to(store).map(SecretResult::Stored)
            });
        }
    }

    /// Tells the admitted peers what `signer` stores. During its recovery that is urgent, since theirs may need its share. It
    /// then opens no connection: a peer without `has_had_session` is told when it connects.
    pub fn announce_inventory(&mut self, signer: &Signer, has_had_session: impl Fn(&PeerId) -> bool) {
        let (recipients, message) =
            (self.admitted_peers.to_vec(), Message::Inventory(signer.build_inventory()));
        match signer.can_sign() {
            true => self.send_paced(recipients, message),
            false => self.send_message(recipients.into_iter().filter(has_had_session), message),
        }
    }

    pub fn report_event(&mut self, event: Event) {
        self.outbox.push_effect(Effect::Report(event));
    }

    pub fn report_freshness(&mut self, challenge: Challenge, signature: Bytes<48>) {
        self.outbox.push_effect(Effect::ProveFreshness { challenge, signature });
    }

    /// Reports `peer`, which also bans it for a while.
    pub fn report_misbehavior(&mut self, peer: PeerId, reason: Misbehavior) {
        debug_assert_ne!(peer, self.own_peer, "this validator rejected its own message: {reason}");
        if reason.causes_ban() {
            self.outbox.push_offender(peer);
        }
        self.report_event(Event::InvalidMessage { peer: Some(peer), reason });
    }
}

/// A unit test has the role of the validator.
#[cfg(test)]
impl std::ops::DerefMut for Context {
    fn deref_mut(&mut self) -> &mut Environment {
        &mut self.environment
    }
}

#[cfg(test)]
impl Context {
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.outbox.poll_effect()
    }

    pub fn poll_expired_timer(&mut self) -> Option<Timer> {
        self.outbox.poll_expired_timer(self.environment.now)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.outbox.get_deadline()
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::config::Config;
    use pelagic_types::memory_store::MemoryStore;

    use super::*;
    use crate::test_support::{Fixture, take_messages};

    #[test]
    fn inventory_is_paced_only_after_recovery() {
        let fixture = Fixture::new(31);
        let mut peers = Vec::from_iter((1..31).map(|index| fixture.get_peer(index)));
        peers.sort();
        let count_recipients = |signer: &Signer, session_count: usize| {
            let mut context = fixture.create_context(0);
            context.set_admitted_peers(peers.clone().into());
            context.announce_inventory(signer, |peer| peers[..session_count].contains(peer));
            take_messages(&mut context).iter().map(|(recipients, _)| recipients.len()).sum::<usize>()
        };
        let (genesis, keys) = (fixture.genesis.clone(), fixture.keys[0].clone());
        let mut signer =
            Signer::new(genesis, keys, &MemoryStore::default(), &[], 0, &Config::default()).unwrap();
        assert_eq!([30, 2].map(|session_count| count_recipients(&signer, session_count)), [30, 2]);
        fixture.start_signing(&mut signer);
        assert!(count_recipients(&signer, 30) < 30);
    }
}
