//! The peer table of one lane: admission, guests, and the choice between duplicate connections.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_protocol::{Input, Lane, PeerId};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::address::Address;
use super::backoff::Backoff;
use super::connection::{Closure, Connection, Direction};
use super::dialer::dial_peer;
use super::error::TransportError;
use super::handshake::Session;
use super::lane::LaneContext;
use super::limits::GUEST_QUEUE_LIMIT;
use super::peer::{Peer, PeerState};
use super::serving::serve_connection;
use super::socket::relax_keepalive;

/// An attempt without demand waits for a random time in this range per disconnected peer: 4 to 14 s when 400
/// validators start together, so that their recovery precedes it, and almost none after one failure. Both sides of a
/// pair do so, and the later one stops.
const STAGGER_PER_PEER_US: std::ops::Range<u64> = 10_000..35_000;
/// A connection that ends sooner was probably refused, and does not reset the dial backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);
/// A guest's queue may always grow to this size, whatever the other guests use of [`GUEST_QUEUE_LIMIT`].
const GUEST_QUEUE_RESERVE: usize = 16 << 10;

/// One lane. Locks are taken in the order: table, peer, connection.
pub(super) struct Router {
    pub(super) context: Arc<LaneContext>,
    table: Mutex<PeerTable>,
}

#[derive(Default)]
struct PeerTable {
    admitted: HashMap<PeerId, Arc<Peer>>,
    /// Each guest has a connection.
    guests: HashMap<PeerId, Arc<Peer>>,
}

impl Router {
    pub(super) fn new(context: LaneContext) -> Self {
        Self { context: Arc::new(context), table: Mutex::default() }
    }

    pub(super) fn list_admitted_peers(&self) -> Vec<Arc<Peer>> {
        self.table.lock().admitted.values().cloned().collect()
    }

    /// Replaces the admitted peers. On the Background lane, a removed peer stays connected as a guest.
    pub(super) fn set_peers(self: &Arc<Self>, peers: &[(PeerId, String)]) {
        let table = &mut *self.table.lock();
        let mut removed = std::mem::take(&mut table.admitted);
        for (id, address) in peers.iter().filter(|(id, _)| *id != self.context.credentials.get_peer_id()) {
            let peer = table.admitted.entry(*id).or_insert_with(|| {
                let known = removed.remove(id).or_else(|| table.guests.remove(id));
                known.unwrap_or_else(|| Arc::new(Peer::new(*id)))
            });
            let mut state = peer.state.lock();
            if state.address.as_ref().is_none_or(|known| known.text != *address) {
                state.address = Some(Arc::new(Address::new(address)));
                state.backoff = Backoff::new(Instant::now());
                self.update_dialing(peer, &mut state);
            }
        }
        for (id, peer) in removed {
            let mut state = peer.state.lock();
            state.address = None;
            self.update_dialing(&peer, &mut state);
            if self.context.lane == Lane::Background && !state.connections.is_empty() {
                table.guests.insert(id, peer.clone());
            } else {
                close_connections(&mut state, Closure::Graceful, |_| true);
            }
        }
        evict_guests(table, self.context.max_guest_count);
        let is_connected = |peer: &&Arc<Peer>| !peer.state.lock().connections.is_empty();
        let connected_ids = table.admitted.values().filter(is_connected).map(|peer| peer.id).collect();
        self.context.connected_peers.update_peers(|ids| *ids = connected_ids);
        self.context.metrics.connected_guests.set(table.guests.len() as i64);
    }

    /// Queues `payload` for each known recipient, and appends to `unflushed_peers` those that need a flush.
    pub(super) fn queue_message(
        self: &Arc<Self>,
        recipients: &[PeerId],
        payload: &Arc<[u8]>,
        unflushed_peers: &mut Vec<Arc<Peer>>,
    ) {
        let (table, now) = (self.table.lock(), Instant::now());
        let has_capacity = |guest: &&Arc<Peer>| {
            let queued_size = guest.state.lock().queue.get_size();
            let sizes = table.guests.values().map(|guest| guest.state.lock().queue.get_size());
            queued_size + payload.len() <= GUEST_QUEUE_RESERVE || sizes.sum::<usize>() < GUEST_QUEUE_LIMIT
        };
        for id in recipients {
            let peer = table.admitted.get(id).or_else(|| table.guests.get(id).filter(has_capacity));
            let Some(peer) = peer else {
                self.context.metrics.dropped_messages.inc();
                continue;
            };
            let mut state = peer.state.lock();
            if state.connections.is_empty() {
                self.context
                    .metrics
                    .dropped_messages
                    .inc_by(state.queue.drop_expired(now, self.context.limits.queue_timeout));
            }
            // A nonempty queue is already waiting for a flush, a writable socket or a connection.
            let is_waiting = !state.queue.is_empty();
            state.queue.push_message(now, payload.clone());
            state.last_queued = Some(now);
            self.context
                .metrics
                .dropped_messages
                .inc_by(state.queue.drop_excess(self.context.limits.queue_limit));
            match (is_waiting, state.connections.is_empty()) {
                (true, _) => {}
                (false, true) => self.update_dialing(peer, &mut state),
                (false, false) => unflushed_peers.push(peer.clone()),
            }
        }
    }

    /// Returns whether this lane has a connection to `id`.
    pub(super) fn is_connected(&self, id: &PeerId) -> bool {
        let table = self.table.lock();
        let peer = table.admitted.get(id).or_else(|| table.guests.get(id));
        peer.is_some_and(|peer| !peer.state.lock().connections.is_empty())
    }

    /// Records the announcement of `session`, and fails if it names another wire version, or is a duplicate's.
    pub(super) fn check_announcement(
        &self,
        session: &mut Session,
        direction: Direction,
    ) -> Result<(), TransportError> {
        let credentials = &self.context.credentials;
        if session.peer_id == credentials.get_peer_id()
            && session.announcement.instance_id != credentials.instance_id
        {
            self.context.duplicate_handshakes.inc();
            return Err(TransportError::DuplicateIdentity);
        }
        let peer = self.table.lock().admitted.get(&session.peer_id).cloned();
        // A guest's key costs nothing to make, so guests could keep the queue of certificates full.
        if let Some(certificate) = session.announcement.final_certificate.take()
            && (peer.is_some() || direction == Direction::Outbound)
        {
            let _ = self.context.announced_certificates.try_send(certificate);
        }
        if let Some(peer) = peer {
            peer.state.lock().announcement = Some(session.announcement.clone());
        }
        let (remote, local) = (&session.announcement.version, &credentials.version);
        if remote.wire != local.wire {
            return Err(TransportError::WireVersion { remote: remote.clone(), local: local.clone() });
        }
        Ok(())
    }

    /// Moves `session` to the lane's thread and serves it, or closes it if the peer is not allowed (T3).
    pub(super) fn register_session(
        self: &Arc<Self>,
        mut session: Session,
        direction: Direction,
    ) -> Result<(), TransportError> {
        self.check_announcement(&mut session, direction)?;
        let Session { stream, id, cipher, peer_id, unsent_bytes, .. } = session;
        relax_keepalive(&stream, self.context.limits)?;
        let _context = self.context.runtime.enter();
        let table = &mut *self.table.lock();
        let is_admitted = table.admitted.contains_key(&peer_id);
        let is_allowed = is_admitted
            || (self.context.lane == Lane::Background && peer_id != self.context.credentials.get_peer_id());
        let Some(stream) = is_allowed.then(|| TcpStream::from_std(stream).ok()).flatten() else {
            self.context.metrics.refused_connections.inc();
            return Ok(());
        };
        let peers = if is_admitted { &mut table.admitted } else { &mut table.guests };
        let peer = peers.entry(peer_id).or_insert_with(|| Arc::new(Peer::new(peer_id))).clone();
        let (connection, reader) =
            Connection::new(stream, cipher.clone(), unsent_bytes, direction, self.context.lane);
        let connection = Arc::new(connection);
        {
            let mut state = peer.state.lock();
            if is_admitted {
                self.context.connected_peers.update_peers(|ids| ids.insert(peer_id));
            }
            close_connections(&mut state, Closure::Immediate, |other| other.direction == direction);
            state.connections.push(connection.clone());
            self.update_dialing(&peer, &mut state);
            state.last_received = Instant::now();
            // After simultaneous dials, the side with the higher identifier closes its own connection. It
            // dialed because it had none, so the inbound one is not left over from before a restart.
            if state.connections.len() == 2 && self.context.credentials.get_peer_id() > peer_id {
                close_connections(&mut state, Closure::Graceful, |other| {
                    other.direction == Direction::Outbound
                });
                state.connections[0].wake_task();
            }
        }
        evict_guests(table, self.context.max_guest_count);
        self.context.metrics.connected_guests.set(table.guests.len() as i64);
        let router = self.clone();
        tokio::spawn(async move {
            let result = serve_connection(&router.context, &peer, &connection, reader, (id, cipher)).await;
            router.remove_connection(&peer, &connection, result);
        });
        Ok(())
    }

    fn remove_connection(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        connection: &Arc<Connection>,
        result: Result<(), TransportError>,
    ) {
        if let Err(error) = &result {
            tracing::debug!(peer = %peer.id, lane = ?self.context.lane, %error, "a peer connection failed");
            if !matches!(error, TransportError::Io(_)) {
                self.context.metrics.invalid_frames.inc();
            }
        }
        let mut table = self.table.lock();
        let mut state = peer.state.lock();
        if close_connections(&mut state, Closure::Immediate, |other| Arc::ptr_eq(other, connection)) == 0 {
            return;
        }
        state.has_aborted_connection = matches!(result, Err(TransportError::Io(_)));
        if let Some(remaining) = state.connections.last() {
            remaining.wake_task();
            if result.is_err() {
                // Messages may have been lost with the failed connection.
                let _ = self
                    .context
                    .inbox
                    .try_send(vec![Input::PeerConnected { peer: peer.id, lane: self.context.lane }]);
            }
        } else if state.address.is_none() {
            table.guests.remove(&peer.id);
            self.context.metrics.connected_guests.set(table.guests.len() as i64);
        } else {
            self.context.connected_peers.update_peers(|ids| ids.remove(&peer.id));
            let is_network_failure = result.is_err_and(|error| error.is_network_failure());
            let was_stable = connection.established.elapsed() >= STABLE_CONNECTION_AGE;
            state.backoff.record_failure(Instant::now(), is_network_failure, was_stable);
            self.update_dialing(peer, &mut state);
        }
    }

    /// Starts the dialing task of `peer` if `state` requires one, or notifies the running task of a change.
    fn update_dialing(self: &Arc<Self>, peer: &Arc<Peer>, state: &mut PeerState) {
        if state.is_dialing {
            peer.state_changed.notify_one();
        } else if state.get_dial_address(self.context.limits).is_some() {
            state.is_dialing = true;
            self.context.handshake_runtime.spawn(self.clone().connect_peer(peer.clone()));
        }
    }

    /// Dials `peer` for as long as it lacks a connection that the lane needs.
    async fn connect_peer(self: Arc<Self>, peer: Arc<Peer>) {
        let poll_address = || {
            let mut state = peer.state.lock();
            let address = state.get_dial_address(self.context.limits).cloned();
            state.is_dialing = address.is_some();
            address
        };
        while let Some(address) = poll_address() {
            let disconnected_count =
                self.table.lock().admitted.len().saturating_sub(self.context.connected_peers.count_peers());
            let stagger =
                Duration::from_micros(fastrand::u64(STAGGER_PER_PEER_US)) * disconnected_count.max(1) as u32;
            let Some(result) = dial_peer(&self.context, &peer, &address, stagger).await else { continue };
            if let Err(error) = result.and_then(|session| self.register_session(session, Direction::Outbound))
            {
                self.context.metrics.failed_dials.inc();
                self.context.log_failure(&address.text, &error);
                let mut state = peer.state.lock();
                state.backoff.record_failure(Instant::now(), error.is_network_failure(), false);
            }
        }
    }
}

/// Closes the connections that match `condition`, and returns their number.
fn close_connections(
    state: &mut PeerState,
    closure: Closure,
    condition: impl Fn(&Arc<Connection>) -> bool,
) -> usize {
    let closed = state.connections.extract_if(.., |connection| condition(connection));
    closed.map(|connection| connection.close_socket(closure, &mut state.queue)).count()
}

/// Disconnects the guests that have been idle the longest, until at most `max_guest_count` remain.
fn evict_guests(table: &mut PeerTable, max_guest_count: usize) {
    while table.guests.len() > max_guest_count {
        let guest = table.guests.values().min_by_key(|guest| guest.state.lock().last_received);
        let guest = guest.expect("the table has guests").clone();
        table.guests.remove(&guest.id);
        close_connections(&mut guest.state.lock(), Closure::Immediate, |_| true);
    }
}
