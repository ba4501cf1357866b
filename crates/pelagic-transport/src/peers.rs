//! The peer table of one lane: admission, non-members, outgoing queues, when to dial, and the choice between duplicate
//! connections. It does no I/O and reads no clock; its owner executes the [`Action`]s after each call.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

use super::backoff::Backoff;
use super::datagram::SessionId;
use super::error::TransportError;
use super::limits::{LaneLimits, NON_MEMBER_QUEUE_LIMIT, RateLimiter};
use super::message_kind::is_agreement_message;
use super::queue::MessageQueue;
use super::session::announcement::Announcement;
use super::stream::address::Address;

/// A connection that ends sooner was probably refused, and does not reset the dial backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);
/// Each of them costs 2.5 attempts to connect per second of a stall.
const RECENT_LOSS_COUNT: usize = 3;
/// A non-member's queue may always grow to this size, whatever the other non-members use of [`NON_MEMBER_QUEUE_LIMIT`].
const NON_MEMBER_QUEUE_RESERVE: usize = 16 << 10;

/// Which side opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    Inbound,
    Outbound,
}

/// How this node ends a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Closure {
    /// Stops sending, and receives what the peer has already sent.
    Graceful,
    /// Likewise, but tells the peer that the datagram session remains (T14).
    Idle,
    Immediate,
}

/// The process at the other end of a connection, and the datagram session with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RemoteProcess {
    pub(crate) instance_id: u64,
    pub(crate) session_id: SessionId,
}

/// What the table's owner must do for a peer. `C` is its handle to a connection.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action<C> {
    /// Close the connection, and return its unfinished messages to the queue.
    Close(C, Closure),
    /// Write the queue to the sending connection.
    Flush,
    /// The address, the connections or the demand have changed, so [`PeerTable::plan_dial`] may have too.
    Update,
    /// Tell the protocol that messages may have been lost, although a connection remains.
    ReportLoss,
    /// End the session that had outlived its stream.
    EndSession(SessionId),
    /// Tell that session that its stream stays closed, and that the messages for it are lost.
    ReturnToIdle(SessionId),
}

/// How to dial a peer.
pub(crate) struct DialPlan {
    pub(super) address: Arc<Address>,
    /// Whether a message awaits the connection, or was recently sent into a failed network path.
    pub(super) has_demand: bool,
    /// Whether an agreement message does.
    pub(super) is_for_agreement: bool,
    /// Whether the peer is among the last [`RECENT_LOSS_COUNT`] whose sessions have ended.
    pub(super) is_recent_loss: bool,
    pub(super) backoff: Backoff,
}

struct ConnectionEntry<C> {
    handle: C,
    direction: Direction,
    established_at: Instant,
    /// The address of the seed that it was dialed at.
    seed_address: Option<String>,
}

pub(crate) struct Peer<C> {
    /// From the last completed handshake.
    pub(super) announcement: Option<Arc<Announcement>>,
    pub(super) queue: MessageQueue,
    pub(super) rate_limiter: RateLimiter,
    pub(super) last_received: Instant,
    /// `None` for a non-member, which is removed with its last connection.
    address: Option<Arc<Address>>,
    /// At most one per direction.
    connections: Vec<ConnectionEntry<C>>,
    /// The session whose stream was closed for being idle. It lasts until the next connection, or a refused dial (T14).
    suspended: Option<RemoteProcess>,
    last_queued: Option<Instant>,
    /// Whether an agreement message was queued since the queue was last empty.
    has_agreement_message: bool,
    backoff: Backoff,
}

impl<C> Peer<C> {
    fn new(now: Instant) -> Self {
        Self {
            announcement: None,
            queue: MessageQueue::default(),
            rate_limiter: RateLimiter::new(now),
            last_received: now,
            address: None,
            connections: Vec::new(),
            suspended: None,
            last_queued: None,
            has_agreement_message: false,
            backoff: Backoff::new(now),
        }
    }

    /// Returns `None` for a non-member.
    pub(super) fn get_address(&self) -> Option<&Arc<Address>> {
        self.address.as_ref()
    }

    /// Returns the connection that carries outgoing messages.
    pub(super) fn get_connection(&self) -> Option<&C> {
        self.connections.last().map(|entry| &entry.handle)
    }

    pub(super) fn get_suspended(&self) -> Option<RemoteProcess> {
        self.suspended
    }

    /// Drops the messages that have waited too long for a connection, and returns their number. Those of a suspended
    /// session stay, since its next stream is not reported to the protocol.
    fn drop_expired(&mut self, now: Instant, timeout: Duration) -> u64 {
        let may_expire = self.connections.is_empty() && self.suspended.is_none();
        if may_expire { self.queue.drop_expired(now, timeout) } else { 0 }
    }

    pub(super) fn iterate_connections(&self) -> impl Iterator<Item = &C> {
        self.connections.iter().map(|entry| &entry.handle)
    }

    /// Returns whether either side has connected to the other's listed address. Any other seed may be a forwarder.
    fn has_direct_connection(&self) -> bool {
        let listed_address = self.address.as_ref().map(|address| &address.text);
        self.connections
            .iter()
            .any(|entry| entry.seed_address.is_none() || entry.seed_address.as_ref() == listed_address)
    }
}

pub(crate) struct PeerTable<C> {
    own_id: PeerId,
    limits: LaneLimits,
    max_non_member_count: usize,
    peers: HashMap<PeerId, Peer<C>>,
    non_members: HashSet<PeerId>,
    /// The admitted peers whose Certification session has ended, in that order.
    lost_peers: Vec<PeerId>,
    actions: VecDeque<(PeerId, Action<C>)>,
    dropped_count: u64,
}

impl<C> PeerTable<C> {
    /// With a `max_non_member_count` of 0, only admitted peers may connect (T3).
    pub(super) fn new(own_id: PeerId, limits: LaneLimits, max_non_member_count: usize) -> Self {
        let (peers, non_members, actions) = Default::default();
        Self {
            own_id,
            limits,
            max_non_member_count,
            peers,
            non_members,
            actions,
            dropped_count: 0,
            lost_peers: Vec::new(),
        }
    }

    pub(super) fn poll_action(&mut self) -> Option<(PeerId, Action<C>)> {
        self.actions.pop_front()
    }

    /// Returns how many messages were dropped since the last call.
    pub(super) fn take_dropped_count(&mut self) -> u64 {
        std::mem::take(&mut self.dropped_count)
    }

    pub(crate) fn find_peer(&mut self, id: PeerId) -> Option<&mut Peer<C>> {
        self.peers.get_mut(&id)
    }

    pub(super) fn iterate_peers(&self) -> impl Iterator<Item = (&PeerId, &Peer<C>)> {
        self.peers.iter()
    }

    pub(super) fn is_admitted(&self, id: PeerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.address.is_some())
    }

    pub(super) fn is_connected(&self, id: PeerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| !peer.connections.is_empty())
    }

    pub(super) fn count_admitted(&self) -> usize {
        self.peers.len() - self.non_members.len()
    }

    pub(super) fn count_non_members(&self) -> usize {
        self.non_members.len()
    }

    /// Replaces the admitted peers. On a lane with non-members, a removed peer stays connected as one.
    pub(super) fn set_peers(&mut self, now: Instant, admitted: &[(PeerId, String)]) {
        let mut removed: HashSet<PeerId> = self.peers.keys().copied().collect();
        let own_id = self.own_id;
        for (id, address) in admitted.iter().filter(|(id, _)| *id != own_id) {
            removed.remove(id);
            self.non_members.remove(id);
            let peer = self.peers.entry(*id).or_insert_with(|| Peer::new(now));
            if peer.address.as_ref().is_none_or(|known| known.text != *address) {
                (peer.address, peer.backoff) = (Some(Arc::new(Address::new(address))), Backoff::new(now));
                self.end_suspended(*id);
                self.actions.push_back((*id, Action::Update));
            }
        }
        for id in removed {
            self.end_suspended(id);
            if self.max_non_member_count == 0 {
                self.close_connections(id, Closure::Graceful, |_| true);
            }
            self.peers.entry(id).and_modify(|peer| peer.address = None);
            self.update_peer(id);
        }
        self.evict_non_members();
    }

    pub(super) fn queue_message(&mut self, now: Instant, id: PeerId, payload: &Arc<[u8]>) {
        let get_size = |non_member: &PeerId| self.peers[non_member].queue.get_size();
        let has_capacity = !self.non_members.contains(&id)
            || get_size(&id) + payload.len() <= NON_MEMBER_QUEUE_RESERVE
            || self.non_members.iter().map(get_size).sum::<usize>() < NON_MEMBER_QUEUE_LIMIT;
        let Some(peer) = self.peers.get_mut(&id).filter(|_| has_capacity) else {
            self.dropped_count += 1;
            return;
        };
        self.dropped_count += peer.drop_expired(now, self.limits.queue_timeout);
        let had_agreement_message = peer.has_agreement_message && !peer.queue.is_empty();
        peer.has_agreement_message = had_agreement_message || is_agreement_message(payload);
        // A nonempty queue is already waiting for a flush, a writable socket or a connection.
        if peer.connections.is_empty() {
            let has_new_demand = peer.queue.is_empty() || peer.has_agreement_message != had_agreement_message;
            self.actions.extend(has_new_demand.then_some((id, Action::Update)));
        } else if peer.queue.is_empty() {
            self.actions.push_back((id, Action::Flush));
        }
        peer.queue.push_message(now, payload.clone());
        peer.last_queued = Some(now);
        let is_refused = peer.connections.is_empty() && peer.backoff.is_refused();
        let size_limit = if is_refused { self.limits.refused_queue_limit } else { self.limits.queue_limit };
        self.dropped_count += peer.queue.drop_excess(size_limit);
    }

    /// Adds an authenticated connection. Returns whether the peer may connect.
    pub(super) fn add_connection(
        &mut self,
        now: Instant,
        id: PeerId,
        direction: Direction,
        handle: C,
    ) -> bool {
        if !self.is_admitted(id) && (self.max_non_member_count == 0 || id == self.own_id) {
            return false;
        }
        self.close_connections(id, Closure::Immediate, |entry| entry.direction == direction);
        let peer = self.peers.entry(id).or_insert_with(|| Peer::new(now));
        peer.connections.push(ConnectionEntry { handle, direction, established_at: now, seed_address: None });
        peer.last_received = now;
        // After simultaneous dials, the side with the higher identifier closes its own connection. It
        // dialed because it had none, so the inbound one is not left over from before a restart.
        if peer.connections.len() == 2 && self.own_id > id {
            self.close_connections(id, Closure::Graceful, |entry| entry.direction == Direction::Outbound);
            self.actions.push_back((id, Action::Flush));
        }
        self.update_peer(id);
        self.evict_non_members();
        true
    }

    /// Returns whether a connection to `id` through the seed at `seed_address` would be used (T9). Seeds that answer
    /// with the same key take turns, since a non-member has no listed address that tells which one is a forwarder.
    pub(super) fn needs_seed(&self, now: Instant, id: PeerId, seed_address: &str) -> bool {
        let has_had_turn = |entry: &ConnectionEntry<C>| {
            entry.seed_address.as_deref() != Some(seed_address)
                && now >= entry.established_at + self.limits.acknowledgement_timeout
        };
        self.peers
            .get(&id)
            .is_none_or(|peer| !peer.has_direct_connection() && peer.connections.iter().all(has_had_turn))
    }

    /// Like [`Self::add_connection`], for a connection that was dialed at `seed_address`.
    pub(super) fn add_seed_connection(
        &mut self,
        now: Instant,
        id: PeerId,
        seed_address: &str,
        handle: C,
    ) -> bool {
        let is_added = self.needs_seed(now, id, seed_address)
            && self.add_connection(now, id, Direction::Outbound, handle);
        if is_added && let Some(entry) = self.find_peer(id).and_then(|peer| peer.connections.last_mut()) {
            entry.seed_address = Some(seed_address.into());
        }
        is_added
    }

    /// Removes the connection that satisfies `is_ended`, unless the table has closed it.
    pub(super) fn remove_connection(
        &mut self,
        now: Instant,
        id: PeerId,
        is_ended: impl Fn(&C) -> bool,
        error: Option<&TransportError>,
    ) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(ended) = peer.connections.extract_if(.., |entry| is_ended(&entry.handle)).next() else {
            return;
        };
        self.actions.push_back((id, Action::Close(ended.handle, Closure::Immediate)));
        if peer.connections.is_empty() {
            let was_stable = now >= ended.established_at + STABLE_CONNECTION_AGE;
            let is_network_failure = error.is_some_and(TransportError::is_network_failure);
            // In a full mesh, the peer dials by itself once it admits this node.
            match self.limits.is_full_mesh && !is_network_failure && !was_stable {
                true => peer.backoff.record_rejection(now),
                false => peer.backoff.record_failure(now, is_network_failure, was_stable),
            }
        } else {
            self.actions.push_back((id, Action::Flush));
            self.actions.extend(error.map(|_| (id, Action::ReportLoss)));
        }
        self.update_peer(id);
    }

    /// Closes the connection that satisfies `is_idle`, if it is the only one of the admitted peer `id`, and no seed's. The
    /// session of `process` then remains.
    pub(super) fn close_idle(
        &mut self,
        now: Instant,
        id: PeerId,
        is_idle: impl Fn(&C) -> bool,
        process: Option<RemoteProcess>,
    ) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.address.is_some())
            && matches!(&peer.connections[..], [entry] if is_idle(&entry.handle) && entry.seed_address.is_none())
        {
            (peer.suspended, peer.backoff) = (process, Backoff::new(now));
            self.close_connections(id, process.map_or(Closure::Graceful, |_| Closure::Idle), |_| true);
            self.update_peer(id);
        }
    }

    /// Hands the suspended session of `id` to the connection that replaces it.
    pub(super) fn take_suspended(&mut self, id: PeerId) -> Option<RemoteProcess> {
        self.peers.get_mut(&id)?.suspended.take()
    }

    pub(crate) fn end_suspended(&mut self, id: PeerId) {
        if let Some(RemoteProcess { session_id, .. }) = self.take_suspended(id) {
            self.actions.extend([(id, Action::EndSession(session_id)), (id, Action::Update)]);
        }
    }

    /// Returns a plan if `id` is admitted and lacks a connection that the lane needs. Drops its expired messages.
    pub(super) fn plan_dial(&mut self, now: Instant, id: PeerId) -> Option<DialPlan> {
        let peer = self.peers.get_mut(&id).filter(|peer| !peer.has_direct_connection())?;
        let uses_seed = !peer.connections.is_empty();
        self.dropped_count += peer.drop_expired(now, self.limits.queue_timeout);
        let is_recent = peer.last_queued.is_some_and(|time| now < time + self.limits.redial_duration);
        let has_demand = uses_seed
            || !peer.queue.is_empty()
            || (is_recent && (peer.backoff.has_network_failure() || peer.backoff.is_refused()));
        let needs_session = self.limits.is_full_mesh && peer.suspended.is_none();
        let address = peer.address.clone().filter(|_| has_demand || needs_session)?;
        let is_for_agreement = peer.has_agreement_message && !peer.queue.is_empty();
        let is_recent_loss = self.lost_peers.iter().rev().take(RECENT_LOSS_COUNT).any(|lost| *lost == id);
        Some(DialPlan { address, has_demand, is_for_agreement, is_recent_loss, backoff: peer.backoff })
    }

    /// Records that the session of `id` has started or ended.
    pub(super) fn record_session_change(&mut self, id: PeerId, has_session: bool) {
        let is_admitted = |id: &PeerId| self.peers.get(id).is_some_and(|peer| peer.address.is_some());
        self.lost_peers.retain(|lost| *lost != id && is_admitted(lost));
        if !has_session && self.limits.is_full_mesh && is_admitted(&id) {
            self.lost_peers.push(id);
        }
    }

    pub(super) fn record_dial_failure(&mut self, now: Instant, id: PeerId, error: &TransportError) {
        // A paused or disconnected peer keeps its session, so its return costs no handshake, and its absence no further dial.
        if error.is_network_failure()
            && let Some(peer) = self.peers.get_mut(&id)
            && let Some(RemoteProcess { session_id, .. }) = peer.suspended
        {
            self.dropped_count += peer.queue.drop_expired(now, Duration::ZERO);
            return self.actions.push_back((id, Action::ReturnToIdle(session_id)));
        }
        self.end_suspended(id);
        if let Some(peer) = self.peers.get_mut(&id) {
            match error {
                TransportError::Io(_) if !error.is_network_failure() => peer.backoff.record_refusal(now),
                _ => peer.backoff.record_failure(now, error.is_network_failure(), false),
            }
        }
    }

    fn close_connections(
        &mut self,
        id: PeerId,
        closure: Closure,
        condition: impl Fn(&ConnectionEntry<C>) -> bool,
    ) {
        if let Some(peer) = self.peers.get_mut(&id) {
            let closed = peer.connections.extract_if(.., |entry| condition(entry));
            self.actions.extend(closed.map(|entry| (id, Action::Close(entry.handle, closure))));
        }
    }

    /// Follows a change to the address or the connections of `id`.
    fn update_peer(&mut self, id: PeerId) {
        match (self.is_admitted(id), self.is_connected(id)) {
            (true, _) => {}
            (false, true) => drop(self.non_members.insert(id)),
            (false, false) => {
                self.non_members.remove(&id);
                self.peers.remove(&id);
            }
        }
        self.actions.push_back((id, Action::Update));
    }

    /// Disconnects the non-members that have been idle the longest, until at most `max_non_member_count` remain.
    fn evict_non_members(&mut self) {
        while self.non_members.len() > self.max_non_member_count
            && let Some(&id) = self.non_members.iter().min_by_key(|id| self.peers[id].last_received)
        {
            self.close_connections(id, Closure::Immediate, |_| true);
            self.update_peer(id);
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::message::Lane;

    use super::Action::{Close, Flush, ReportLoss};
    use super::Closure::{Graceful, Immediate};
    use super::Direction::{Inbound, Outbound};
    use super::*;
    use crate::limits::get_limits;

    const LOWER: PeerId = PeerId([1; 32]);
    const OWN: PeerId = PeerId([2; 32]);
    const HIGHER: PeerId = PeerId([3; 32]);
    const NON_MEMBER: PeerId = PeerId([4; 32]);

    fn create_table(lane: Lane, max_non_member_count: usize) -> (PeerTable<u8>, Instant) {
        let (mut table, now) = (PeerTable::new(OWN, *get_limits(lane), max_non_member_count), Instant::now());
        table.set_peers(now, &[LOWER, OWN, HIGHER].map(|id| (id, "host:1".into())));
        (table, now)
    }

    /// Omits [`Action::Update`].
    fn take_actions(table: &mut PeerTable<u8>) -> Vec<Action<u8>> {
        table.actions.drain(..).map(|(_, action)| action).filter(|action| *action != Action::Update).collect()
    }

    #[test]
    fn only_the_higher_side_closes_its_connection_after_simultaneous_dials() {
        let (mut table, now) = create_table(Lane::Certification, 0);
        for (id, expected) in [(LOWER, vec![Close(1, Graceful), Flush]), (HIGHER, vec![])] {
            assert!(table.add_connection(now, id, Inbound, 0) && table.add_connection(now, id, Outbound, 1));
            assert_eq!(take_actions(&mut table), expected);
        }
        table.add_connection(now, LOWER, Inbound, 2);
        table.remove_connection(now, LOWER, |handle| *handle == 0, None);
        assert_eq!(take_actions(&mut table), [Close(0, Immediate)]);
        table.remove_connection(now, HIGHER, |handle| *handle == 1, Some(&TransportError::create_timeout()));
        assert_eq!(take_actions(&mut table), [Close(1, Immediate), Flush, ReportLoss]);
    }

    #[test]
    fn lane_without_non_members_refuses_them_and_closes_removed_peers() {
        let (mut table, now) = create_table(Lane::Certification, 0);
        assert_eq!(
            [LOWER, OWN, NON_MEMBER].map(|id| table.add_connection(now, id, Inbound, 0)),
            [true, false, false]
        );
        assert_eq!([LOWER, OWN, HIGHER].map(|id| table.plan_dial(now, id).is_some()), [false, false, true]);
        table.set_peers(now, &[]);
        assert_eq!(take_actions(&mut table), [Close(0, Graceful)]);
        assert_eq!(table.iterate_peers().count(), 0);
    }

    #[test]
    fn removed_peer_stays_as_a_non_member_until_a_newer_one_displaces_it() {
        let (mut table, now) = create_table(Lane::Background, 1);
        table.add_connection(now, LOWER, Inbound, 0);
        table.set_peers(now, &[]);
        assert_eq!(
            (take_actions(&mut table), table.count_admitted(), table.count_non_members()),
            (vec![], 0, 1)
        );
        table.add_connection(now + Duration::from_secs(1), NON_MEMBER, Inbound, 1);
        assert_eq!(take_actions(&mut table), [Close(0, Immediate)]);
        assert_eq!([LOWER, NON_MEMBER].map(|id| table.is_connected(id)), [false, true]);
    }

    #[test]
    fn background_lane_dials_while_a_message_waits() {
        let (mut table, now) = create_table(Lane::Background, 1);
        assert!(table.plan_dial(now, LOWER).is_none());
        table.queue_message(now, LOWER, &[0].into());
        assert!(table.plan_dial(now, LOWER).is_some());
        table.add_connection(now, LOWER, Outbound, 0);
        table.remove_connection(now, LOWER, |_| true, Some(&TransportError::create_timeout()));
        assert!(table.plan_dial(now, LOWER).is_some());
        assert!(table.plan_dial(now + get_limits(Lane::Background).queue_timeout, LOWER).is_none());
        assert_eq!(table.take_dropped_count(), 1);
    }

    #[test]
    fn peer_that_refuses_connections_gets_only_the_newest_messages() {
        let (mut table, now) = create_table(Lane::Certification, 0);
        table.record_dial_failure(
            now,
            LOWER,
            &std::io::Error::from(std::io::ErrorKind::ConnectionRefused).into(),
        );
        table.record_dial_failure(now, HIGHER, &TransportError::create_timeout());
        let list_retained = |table: &mut PeerTable<u8>, id, size| {
            (0..20).for_each(|index| table.queue_message(now, id, &vec![index; size].into()));
            Vec::from_iter(std::iter::from_fn(|| Some(table.find_peer(id)?.queue.pop_message()?[0])))
        };
        assert_eq!(list_retained(&mut table, LOWER, 1000), [17, 18, 19]);
        assert_eq!(list_retained(&mut table, LOWER, Lane::Certification.get_message_limit()), [19]);
        assert_eq!(list_retained(&mut table, HIGHER, 1000).len(), 20);
        table.add_connection(now, LOWER, Inbound, 0);
        assert_eq!(list_retained(&mut table, LOWER, 1000).len(), 20);
    }

    #[test]
    fn seed_never_replaces_a_direct_connection_and_yields_to_the_listed_address() {
        let (mut table, now) = create_table(Lane::Background, 1);
        let later = now + Duration::from_secs(3600);
        assert!(table.add_seed_connection(now, NON_MEMBER, "forwarder:1", 0));
        table.set_peers(now, &[LOWER, NON_MEMBER].map(|id| (id, "host:1".into())));
        assert!(
            table
                .plan_dial(now, NON_MEMBER)
                .is_some_and(|plan| plan.has_demand && plan.address.text == "host:1")
        );
        table.add_connection(now, NON_MEMBER, Outbound, 1);
        assert!(table.add_seed_connection(now, LOWER, "host:1", 2));
        for id in [NON_MEMBER, LOWER] {
            assert!(
                table.plan_dial(now, id).is_none() && !table.add_seed_connection(later, id, "forwarder:1", 3)
            );
        }
        assert_eq!(take_actions(&mut table), [Close(0, Immediate)]);
    }

    #[test]
    fn seeds_that_answer_with_the_key_of_one_non_member_take_turns() {
        let (mut table, now) = create_table(Lane::Background, 1);
        let results = [(0, "first:1"), (9, "second:1"), (10, "first:1"), (10, "second:1"), (19, "first:1")]
            .map(|(seconds, seed)| {
                table.add_seed_connection(now + Duration::from_secs(seconds), NON_MEMBER, seed, 0)
            });
        assert_eq!(results, [true, false, false, true, false]);
    }
}
