//! Connects the [`PeerTable`] of one lane to its sockets and tasks.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_types::identifiers::PeerId;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::connection::Connection;
use super::dialer::Dialer;
use super::lane::LaneContext;
use super::serving::serve_connection;
use super::socket::relax_keepalive;
use crate::AnnouncedCertificate;
use crate::TransportEvent;
use crate::datagram::{Control, StreamEvent, StreamState};
use crate::duplicates::arbitration::admit_session;
use crate::error::TransportError;
use crate::peers::{Action, Closure, DialPlan, Direction, PeerTable, RemoteProcess};
use crate::session::handshake::Session;
use crate::slowdown::DelayEstimate;

pub(crate) struct Router {
    pub(crate) context: LaneContext,
    /// On the Background lane, the other one. Its connections decide which process has an identity (T12).
    certification: Option<Arc<Router>>,
    /// It is locked before any connection.
    state: Mutex<State>,
}

struct State {
    table: PeerTable<Arc<Connection>>,
    /// Wakes the dialing task of each peer that has one.
    dialers: HashMap<PeerId, Arc<Notify>>,
}

impl Router {
    pub(crate) fn new(
        context: LaneContext,
        max_non_member_count: usize,
        certification: Option<Arc<Router>>,
    ) -> Self {
        let table = PeerTable::new(context.credentials.get_peer_id(), context.limits, max_non_member_count);
        Self { context, certification, state: Mutex::new(State { table, dialers: HashMap::new() }) }
    }

    /// Calls `access` with the peer table, and executes the resulting actions.
    pub(crate) fn access_table<T>(
        self: &Arc<Self>,
        access: impl FnOnce(&mut PeerTable<Arc<Connection>>) -> T,
    ) -> T {
        let state = &mut *self.state.lock();
        let result = access(&mut state.table);
        while let Some((id, action)) = state.table.poll_action() {
            self.execute_action(state, id, action);
        }
        self.context.metrics.dropped_messages.inc_by(state.table.take_dropped_count());
        result
    }

    fn execute_action(self: &Arc<Self>, state: &mut State, id: PeerId, action: Action<Arc<Connection>>) {
        let (State { table, dialers }, context) = (state, &self.context);
        match action {
            Action::Close(connection, closure) => {
                if closure == Closure::Idle {
                    connection.prepend_control(Control::Idle);
                    let (session_id, state) = (connection.process.session_id, StreamState::Idle);
                    context.send_stream_event(id, StreamEvent::Changed { session_id, state });
                }
                let messages = connection.close_socket(closure);
                if let Some(peer) = table.find_peer(id) {
                    context
                        .metrics
                        .dropped_messages
                        .inc_by(peer.queue.restore_messages(Instant::now(), messages));
                }
            }
            Action::Flush => {
                if let Some(peer) = table.find_peer(id)
                    && let Some(connection) = peer.get_connection().cloned()
                    && let Err(error) = connection.write_messages(&mut peer.queue, context)
                {
                    connection.report_write_error(error);
                }
            }
            Action::Update => {
                let has_stream = table.is_admitted(id) && table.is_connected(id);
                let is_suspended = table.find_peer(id).is_some_and(|peer| peer.get_suspended().is_some());
                context.stream_peers.set_member(id, has_stream);
                let has_session = has_stream || is_suspended;
                if context.connected_peers.contains_peer(&id) != has_session {
                    context.connected_peers.set_member(id, has_session);
                    table.record_session_change(id, has_session);
                }
                context.metrics.connected_non_members.set(table.count_non_members() as i64);
                if let Some(peer) = table.find_peer(id) {
                    peer.iterate_connections().for_each(|connection| connection.peer_updated.notify_one());
                }
                if let Some(plan_changed) = dialers.get(&id) {
                    plan_changed.notify_one();
                } else if table.plan_dial(Instant::now(), id).is_some() {
                    let plan_changed = dialers.entry(id).or_default().clone();
                    context
                        .handshake_runtime
                        .spawn(Dialer { router: self.clone(), id, plan_changed }.connect_peer());
                }
            }
            Action::EndSession(session_id) => {
                context.send_stream_event(id, StreamEvent::Closed { session_id })
            }
            Action::ReturnToIdle(session_id) => {
                context.send_stream_event(id, StreamEvent::Unanswered { session_id })
            }
            Action::ReportLoss => drop(
                context.inbox.try_send(vec![TransportEvent::PeerConnected { peer: id, lane: context.lane }]),
            ),
        }
    }

    /// Returns the plan for the next attempt of the dialing task of `id`. After `None`, that task must end.
    pub(crate) fn plan_attempt(&self, id: PeerId) -> Option<DialPlan> {
        let state = &mut *self.state.lock();
        let plan = state.table.plan_dial(Instant::now(), id);
        if plan.is_none() {
            state.dialers.remove(&id);
        }
        plan
    }

    /// Returns whether most peers have no Certification session. One side of a partition has that, even without an open height.
    pub(super) fn is_cut_off(&self) -> bool {
        let context = &self.certification.as_deref().unwrap_or(self).context;
        2 * (context.connected_peers.count_peers() + 1)
            <= context.admitted_count.load(Ordering::Relaxed) as usize + 1
    }

    /// Returns whether `peer` has a Certification session.
    pub(super) fn has_session(&self, peer: &PeerId) -> bool {
        self.certification.as_deref().unwrap_or(self).context.connected_peers.contains_peer(peer)
    }

    /// Replaces the admitted peers.
    pub(crate) fn set_peers(self: &Arc<Self>, peers: &[(PeerId, String)]) {
        self.context.admitted_count.store(peers.len() as u32, Ordering::Relaxed);
        self.access_table(|table| table.set_peers(Instant::now(), peers));
    }

    /// Queues each of `messages` for its recipients, and writes with one system call per peer.
    pub(crate) fn send_messages(self: &Arc<Self>, messages: Vec<(Vec<PeerId>, Arc<[u8]>)>) {
        if !messages.is_empty() {
            let now = Instant::now();
            self.access_table(|table| {
                for (recipients, payload) in messages {
                    recipients.into_iter().for_each(|id| table.queue_message(now, id, &payload));
                }
            });
        }
    }

    pub(crate) fn send_control(self: &Arc<Self>, peer: PeerId, control: Control) {
        self.send_messages(vec![(vec![peer], control.encode().into())]);
    }

    /// Ends the suspended sessions and starts a fallback with every peer, so that each dials at once if it has to. The peers
    /// may be sending their datagrams to a sentry that has failed (T15).
    pub(crate) fn renew_sessions(self: &Arc<Self>) {
        let peers = self.access_table(|table| {
            let peers = Vec::from_iter(table.iterate_peers().map(|(id, _)| *id));
            peers.iter().for_each(|id| table.end_suspended(*id));
            peers
        });
        self.send_messages(vec![(peers, Control::Fallback.encode().into())]);
    }

    /// Records TCP's `round_trip` to `peer` (T13).
    pub(super) fn record_round_trip(self: &Arc<Self>, peer: PeerId, round_trip: Duration) {
        self.record_delay(&self.context.slowdown.round_trip, peer, round_trip);
    }

    /// Records that `peer` has acknowledged or answered after `delay` (T13).
    pub(super) fn record_recovery(self: &Arc<Self>, peer: PeerId, delay: Duration) {
        self.record_delay(&self.context.slowdown.recovery, peer, delay);
    }

    fn record_delay(self: &Arc<Self>, estimate: &DelayEstimate, peer: PeerId, delay: Duration) {
        if self.access_table(|table| table.is_admitted(peer)) {
            estimate.record_delay(Instant::now(), peer, delay);
        }
    }

    /// Closes the idle `connection` if the lane has many, and the session shows that both sides can open another (T14).
    pub(super) fn close_idle_connection(self: &Arc<Self>, peer: PeerId, connection: &Arc<Connection>) {
        let context = &self.context;
        let eligible_peers = match &self.certification {
            None => &*context.datagram_peers,
            Some(certification) => &certification.context.connected_peers,
        };
        if context.stream_peers.count_peers() > context.retained_stream_count
            && eligible_peers.contains_peer(&peer)
        {
            self.suspend_connection(peer, connection);
        }
    }

    /// Closes `connection`, which either side has found idle. On the Certification lane, its session remains.
    pub(crate) fn suspend_connection(self: &Arc<Self>, peer: PeerId, connection: &Arc<Connection>) {
        let is_idle = |other: &Arc<Connection>| Arc::ptr_eq(other, connection);
        let process = self.certification.is_none().then_some(connection.process);
        self.access_table(|table| table.close_idle(Instant::now(), peer, is_idle, process));
    }

    /// Records the announcement of `session`, and fails if it names another wire version, or is a duplicate's.
    pub(crate) fn check_announcement(
        self: &Arc<Self>,
        session: &mut Session,
        direction: Direction,
    ) -> Result<(), TransportError> {
        let credentials = &self.context.credentials;
        if session.peer_id == credentials.get_peer_id()
            && session.announcement.instance_id != credentials.instance_id
        {
            self.context.duplicates.record_report(None, false);
            return Err(TransportError::DuplicateIdentity);
        }
        let certificate = session.announcement.final_certificate.take();
        let membership_proof = session.announcement.membership_proof.take();
        let genesis_seal = session.announcement.genesis_seal.take();
        let is_admitted = self.access_table(|table| {
            if let Some(peer) = table.find_peer(session.peer_id) {
                peer.announcement = Some(Arc::new(session.announcement.clone()));
            }
            table.is_admitted(session.peer_id)
        });
        let (remote, local) = (&session.announcement.version, &credentials.version);
        let queue = &self.context.announced_certificates;
        let is_from_non_member = !is_admitted && direction != Direction::Outbound;
        // Non-members get only half of the queue, so that they cannot keep it full.
        if let Some(encoded) =
            certificate.filter(|_| !is_from_non_member || queue.capacity() > queue.max_capacity() / 2)
        {
            let _ = queue.try_send(AnnouncedCertificate {
                peer_id: session.peer_id,
                is_from_non_member,
                encoded,
                membership_proof: membership_proof.filter(|_| remote.wire > local.wire),
                genesis_seal,
            });
        }
        if remote.wire != local.wire {
            return Err(TransportError::WireVersion { remote: remote.clone(), local: local.clone() });
        }
        Ok(())
    }

    /// Moves `session` to the lane's thread and serves it, or closes it if the peer is not allowed (T3, T12). One that was
    /// dialed at a `seed_address` is also closed if the peer has a better connection (T9).
    pub(crate) async fn register_session(
        self: &Arc<Self>,
        mut session: Session,
        direction: Direction,
        seed_address: Option<&str>,
    ) -> Result<(), TransportError> {
        self.check_announcement(&mut session, direction)?;
        let is_at_listed_address = direction == Direction::Outbound && seed_address.is_none();
        let Session { stream, id: session_id, cipher, peer_id, unsent_bytes, announcement } =
            admit_session(self.certification.as_ref().unwrap_or(self), session, is_at_listed_address).await?;
        relax_keepalive(&stream, &self.context.compute_limits())?;
        let _context = self.context.runtime.enter();
        let stream = TcpStream::from_std(stream)?;
        let (connection, reader) = Connection::new(
            stream,
            cipher.clone(),
            unsent_bytes,
            direction,
            self.context.lane,
            RemoteProcess { instance_id: announcement.instance_id, session_id },
        );
        let (router, connection) = (self.clone(), Arc::new(connection));
        let predecessor = self.access_table(|table| {
            let is_added = match seed_address {
                Some(address) => {
                    table.add_seed_connection(Instant::now(), peer_id, address, connection.clone())
                }
                None => table.add_connection(Instant::now(), peer_id, direction, connection.clone()),
            };
            let predecessor = is_added.then(|| table.take_suspended(peer_id))?;
            if predecessor.is_some_and(|process| process.instance_id == announcement.instance_id) {
                connection.prepend_control(Control::Resumed);
            }
            Some(predecessor)
        });
        match predecessor {
            Some(predecessor) => {
                tokio::spawn(serve_connection(router, peer_id, connection, reader, cipher, predecessor));
            }
            None => drop(self.context.metrics.refused_connections.inc()),
        }
        Ok(())
    }
}
