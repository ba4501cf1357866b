//! Opens outgoing connections.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::address::Address;
use super::dial_gate::{AttemptKind, DialPermit, Urgency};
use super::lane::{LaneContext, TIMER_GRID};
use super::router::Router;
use super::socket::{configure_socket, read_send_state};
use crate::error::TransportError;
use crate::limits::{HANDSHAKE_TIMEOUT, LaneLimits};
use crate::peers::{DialPlan, Direction};
use crate::session::handshake::{Purpose, Session};

const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// How long a probe's handshake runs before one with the next address starts beside it.
const PROBE_HEDGE_DELAY: Duration = Duration::from_millis(400);
/// After a refusal or this many failures in a row, an attempt is [`AttemptKind::Absent`]. A partition of a minute causes
/// fewer, so its peers do not wait behind the dead ones.
const ABSENCE_FAILURE_COUNT: u32 = 16;
/// An attempt without demand waits for a random time in this range per disconnected peer: 4 to 14 s when 400
/// validators start together, so that their recovery precedes it, and almost none after one failure. Both sides of a
/// pair do so, and the later one stops.
const STAGGER_PER_PEER_US: std::ops::Range<u64> = 10_000..35_000;

/// The task that dials the peer `id`.
pub(crate) struct Dialer {
    pub(crate) router: Arc<Router>,
    pub(crate) id: PeerId,
    pub(crate) plan_changed: Arc<Notify>,
}

impl Dialer {
    /// Dials for as long as the peer lacks a connection that the lane needs.
    pub(crate) async fn connect_peer(self) {
        let Self { router, id, .. } = &self;
        while let Some(DialPlan { address, .. }) = router.plan_attempt(*id) {
            let Some(result) = self.dial_address(&address).await else { continue };
            let result = match result {
                Ok(session) => router.register_session(session, Direction::Outbound, None).await,
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                router.context.metrics.failed_dials.inc();
                router.context.log_failure(&address.text, &error);
                router.access_table(|table| table.record_dial_failure(Instant::now(), *id, &error));
            }
        }
    }

    /// Makes one attempt, at the time that the backoff allows. Returns `None` once the lane no longer needs a
    /// connection to `address`.
    async fn dial_address(&self, address: &Arc<Address>) -> Option<Result<Session, TransportError>> {
        let context = &self.router.context;
        let admitted_count = self.router.access_table(|table| table.count_admitted());
        let disconnected_count = admitted_count.saturating_sub(context.connected_peers.count_peers());
        let stagger =
            Duration::from_micros(fastrand::u64(STAGGER_PER_PEER_US)) * disconnected_count.max(1) as u32;
        let mut stall_changes = context.is_stalled.subscribe();
        loop {
            let (plan, is_stalled) = (self.poll_plan(address)?, *stall_changes.borrow_and_update());
            let dial_time = plan.backoff.compute_dial_time(
                &context.compute_limits(),
                plan.has_demand || is_stalled && plan.is_recent_loss,
                is_stalled,
                stagger,
            );
            if dial_time <= Instant::now() {
                break;
            }
            tokio::select! {
                () = sleep_until(dial_time) => {}
                () = self.plan_changed.notified() => {}
                _ = stall_changes.changed() => {}
            }
        }
        context.own_address.wait_until_checked().await;
        let permit = Box::pin(self.wait_for_admission(address)).await?;
        // A recovering validator has no open height, so only its connections show that it lacks a quorum.
        if self.lacks_quorum() || self.get_urgency() != Urgency::Normal {
            address.reset_lookup_interval();
        }
        let stream = match Box::pin(self.connect_socket(address)).await? {
            Ok(stream) => stream,
            Err(error) => return Some(Err(error.into())),
        };
        if let Ok(state) = read_send_state(&stream) {
            self.router.record_round_trip(self.id, state.round_trip);
        }
        let handshake = run_handshake(context, address, stream, Purpose::Lane(context.lane), Some(self.id));
        let result = self.run_while_needed(address, handshake).await?;
        if result.is_ok() {
            permit.record_success();
        }
        Some(result)
    }

    /// Returns whether this is the Certification lane, and over a third of the peers have no session.
    fn lacks_quorum(&self) -> bool {
        let context = &self.router.context;
        let admitted_count = context.admitted_count.load(Ordering::Relaxed) as usize;
        let disconnected_count = admitted_count.saturating_sub(context.connected_peers.count_peers());
        context.limits.is_full_mesh && 3 * disconnected_count > admitted_count
    }

    fn get_urgency(&self) -> Urgency {
        let context = &self.router.context;
        if !(context.limits.is_full_mesh && self.router.is_cut_off() || *context.is_stalled.borrow()) {
            Urgency::Normal
        } else if self.lacks_quorum() {
            Urgency::LacksQuorum
        } else {
            Urgency::Urgent
        }
    }

    /// Returns `None` if dialing `address` must stop.
    fn classify_attempt(&self, address: &Arc<Address>) -> Option<AttemptKind> {
        let DialPlan { is_for_agreement, is_recent_loss, backoff, .. } = self.poll_plan(address)?;
        // On the Background lane, only the other one shows a peer's return. A validator that few admit has no such sign.
        let is_return_noticed = self.router.context.limits.is_full_mesh
            || !self.router.has_session(&self.id) && !self.router.is_cut_off();
        Some(match backoff.count_recent_failures(Instant::now()) {
            0 if is_for_agreement => AttemptKind::Agreement,
            0 => AttemptKind::First,
            // Its loss may have caused the stall, and a firewall may block its own dial.
            _ if is_recent_loss && *self.router.context.is_stalled.borrow() => AttemptKind::Retry,
            failure_count
                if is_return_noticed && (backoff.is_refused() || failure_count >= ABSENCE_FAILURE_COUNT) =>
            {
                AttemptKind::Absent
            }
            _ => AttemptKind::Retry,
        })
    }

    /// Waits in the gate's queue for this attempt's kind, and moves to another if a message or a stall changes that.
    async fn wait_for_admission(&self, address: &Arc<Address>) -> Option<DialPermit<'_>> {
        let mut stall_changes = self.router.context.is_stalled.subscribe();
        loop {
            let (kind, context) = (self.classify_attempt(address)?, &self.router.context);
            let awaits_session = kind == AttemptKind::Absent && !context.limits.is_full_mesh;
            let mut admission = pin!(context.dial_gate.admit_attempt(kind, || self.get_urgency()));
            while self.classify_attempt(address)? == kind {
                let is_recent_loss = self.poll_plan(address)?.is_recent_loss;
                tokio::select! {
                    biased;
                    () = self.plan_changed.notified() => {}
                    permit = &mut admission => return Some(permit),
                    () = context.sleep_coarsely(TIMER_GRID), if awaits_session => {}
                    _ = stall_changes.changed(), if is_recent_loss => {}
                }
            }
        }
    }

    /// Returns the output of `future`, or `None` once dialing `address` must stop.
    fn run_while_needed<F: Future>(
        &self,
        address: &Arc<Address>,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> {
        let mut future = Box::pin(future);
        async move {
            loop {
                tokio::select! {
                    biased;
                    () = self.plan_changed.notified() => self.poll_plan(address)?,
                    output = &mut future => return Some(output),
                };
            }
        }
    }

    /// Returns `None` if dialing `address` must stop.
    fn poll_plan(&self, address: &Arc<Address>) -> Option<DialPlan> {
        let plan = self.router.access_table(|table| table.plan_dial(Instant::now(), self.id));
        plan.filter(|plan| Arc::ptr_eq(&plan.address, address))
    }

    /// With demand after a network failure, starts one more attempt per `attempt_interval`. A healed partition
    /// is thus noticed before the kernel's next SYN, and a path with a longer round trip still connects.
    async fn connect_socket(&self, address: &Arc<Address>) -> Option<io::Result<TcpStream>> {
        let mut attempts = JoinSet::new();
        let mut next_attempt = Instant::now();
        let context = &self.router.context;
        loop {
            let DialPlan { has_demand, address, backoff, .. } = self.poll_plan(address)?;
            let attempt_limit =
                if has_demand && backoff.has_network_failure() { MAX_CONCURRENT_ATTEMPTS } else { 1 };
            if attempts.len() < attempt_limit && next_attempt <= Instant::now() {
                let LaneLimits { attempt_interval, connect_timeout, .. } = context.compute_limits();
                next_attempt = Instant::now() + attempt_interval;
                let network = context.network.clone();
                if let Ok(permit) =
                    network.spare_sockets.clone().try_acquire_many_owned(u32::from(!attempts.is_empty()))
                    && (attempts.is_empty() || context.dial_gate.admit_concurrent_attempt())
                {
                    context.metrics.dials.inc();
                    attempts.spawn(async move {
                        let _permit = permit;
                        timeout(connect_timeout, address.connect_socket(&network)).await?
                    });
                }
            }
            tokio::select! {
                Some(result) = attempts.join_next() => return result.ok(),
                () = self.plan_changed.notified() => {}
                () = sleep_until(next_attempt), if attempts.len() < attempt_limit => {}
            }
        }
    }
}

/// Connects to `address` once, and runs the handshake. Nothing is known about the path, so segments are small.
pub(crate) async fn open_session(
    context: &LaneContext,
    address: &Address,
    purpose: Purpose,
    expected_peer_id: Option<PeerId>,
) -> Result<Session, TransportError> {
    let stream = connect_once(context, address).await?;
    match purpose {
        Purpose::Probe => run_probe(context, address, stream, expected_peer_id).await,
        Purpose::Lane(_) => run_handshake(context, address, stream, purpose, expected_peer_id).await,
    }
}

async fn connect_once(context: &LaneContext, address: &Address) -> io::Result<TcpStream> {
    timeout(context.compute_limits().connect_timeout, address.connect_socket(&context.network)).await?
}

/// Runs the handshake of [`Purpose::Probe`] on `stream`. While that is unanswered, it also tries the next address of the
/// host name, so that a paused sentry neither delays the result nor hides a process (T16).
pub(crate) async fn run_probe(
    context: &LaneContext,
    address: &Address,
    stream: TcpStream,
    expected_peer_id: Option<PeerId>,
) -> Result<Session, TransportError> {
    let run_on = |stream| Box::pin(run_handshake(context, address, stream, Purpose::Probe, expected_peer_id));
    let ip = context.network.get_remote_address(&stream).map(|remote| remote.ip().to_canonical());
    let first = run_on(stream);
    let Some(ip) = ip.filter(|ip| address.has_alternative(*ip)) else { return first.await };
    let second = async {
        sleep(PROBE_HEDGE_DELAY).await;
        address.record_handshake(ip, false);
        run_on(connect_once(context, address).await?).await
    };
    tokio::select! {
        result = first => result,
        Ok(session) = second => Ok(session),
    }
}

/// Runs the dialer's handshake on `stream`, which leads to `address`. The kernel of a paused sentry still accepts
/// connections, so the timeout is short if the next attempt can take another route (T16).
async fn run_handshake(
    context: &LaneContext,
    address: &Address,
    stream: TcpStream,
    purpose: Purpose,
    expected_peer_id: Option<PeerId>,
) -> Result<Session, TransportError> {
    let (limits, network) = (context.compute_limits(), &context.network);
    configure_socket(&stream, &limits)?;
    let replaceable_ip = network
        .get_remote_address(&stream)
        .map(|remote| remote.ip().to_canonical())
        .filter(|ip| network.tunnel.is_some() || address.has_alternative(*ip));
    let duration = replaceable_ip.map_or(HANDSHAKE_TIMEOUT, |_| {
        HANDSHAKE_TIMEOUT.min(limits.connect_timeout / 2 * (1 << address.get_timeout_count().min(6)))
    });
    let handshake = context.credentials.initiate_handshake(stream, purpose, expected_peer_id);
    let result = timeout(duration, handshake).await;
    if let (Some(ip), Ok(Ok(_)) | Err(_)) = (replaceable_ip, &result) {
        address.record_handshake(ip, result.is_ok());
    }
    result.map_err(|_| TransportError::create_timeout())?
}
