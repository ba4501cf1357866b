//! When a connection is closed: if it is stalled (T13), silent (T10) or idle (T14).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use tokio::time::{Instant, sleep};

use super::connection::Connection;
use super::lane::TIMER_GRID;
use super::router::Router;
use super::socket::limit_retransmission_timeout;
use crate::datagram::{Control, StreamEvent, StreamState};
use crate::error::TransportError;

/// How often the kernel is asked about pending data.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A stream is idle after one to two times this. It outlasts the downloads of a ceremony with all members present.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The same at first for a stream that was opened for its handshake. It doubles with each check.
const FIRST_IDLE_TIMEOUT: Duration = Duration::from_millis(500);

/// The view of one connection's task.
#[derive(Clone, Copy)]
pub(super) struct Watchdogs<'a> {
    pub(super) router: &'a Arc<Router>,
    pub(super) peer: PeerId,
    pub(super) connection: &'a Arc<Connection>,
}

impl Watchdogs<'_> {
    /// Fails once the kernel is retransmitting, and no byte has been acknowledged or received for the stall timeout. Unlike
    /// `TCP_USER_TIMEOUT`, it keeps waiting for a live peer that does not read, and follows the saturation.
    pub(super) async fn abort_on_stall(self) -> Result<(), TransportError> {
        loop {
            self.connection.wait_for_write().await;
            if !self.wait_for_delivery().await? {
                if self.router.context.lane == Lane::Background {
                    let context = &self.router.context;
                    context.report_stall(self.peer, self.connection.get_remote_address(context));
                }
                self.connection.reset_on_close()?;
                return Err(TransportError::create_timeout());
            }
        }
    }

    /// Returns whether the pending data was acknowledged before a stall.
    async fn wait_for_delivery(self) -> io::Result<bool> {
        let context = &self.router.context;
        let (mut transferred_bytes, mut progressed_at) = (None, Instant::now());
        let (mut was_retransmitting, mut is_reported) = (false, false);
        loop {
            sleep(CHECK_INTERVAL).await;
            let (state, now) = (self.connection.read_send_state()?, Instant::now());
            self.router.record_round_trip(self.peer, state.round_trip);
            let has_progressed =
                transferred_bytes.replace(state.transferred_bytes) != Some(state.transferred_bytes);
            if has_progressed && was_retransmitting {
                self.router.record_recovery(self.peer, now - progressed_at);
            }
            if has_progressed || !state.is_retransmitting {
                progressed_at = now;
            }
            if was_retransmitting || state.is_retransmitting {
                limit_retransmission_timeout(self.connection.get_socket(), &context.compute_limits());
            }
            was_retransmitting = state.is_retransmitting;
            let is_late = now - progressed_at >= context.limits.acknowledgement_timeout;
            if std::mem::replace(&mut is_reported, is_late) != is_late {
                let state = if is_late { StreamState::Pending } else { StreamState::Open };
                let session_id = self.connection.process.session_id;
                context.send_stream_event(self.peer, StreamEvent::Changed { session_id, state });
            }
            if state.pending_bytes == 0 || now - progressed_at >= context.compute_stall_timeout() {
                return Ok(state.pending_bytes == 0);
            }
        }
    }

    /// Sends a probe if no record has followed a message within the timeout. Fails if there is still none twice that time
    /// after TCP has delivered everything, which a proxy can acknowledge without forwarding it.
    pub(super) async fn abort_on_silence(self) -> Result<(), TransportError> {
        let (context, connection) = (&self.router.context, self.connection);
        let timeout = context.limits.acknowledgement_timeout;
        loop {
            match context.lane {
                Lane::Certification => sleep(timeout).await,
                Lane::Background => context.sleep_coarsely(timeout).await,
            }
            let is_overdue = |time: &Instant| time.elapsed() >= context.compute_stall_timeout();
            let Some(time) = connection.get_unanswered_time().filter(is_overdue) else { continue };
            // The answer to a time in the future is no sample of the round trip.
            self.router.send_control(self.peer, Control::Probe { sent_at_us: u64::MAX });
            while connection.has_pending_data()? {
                sleep(CHECK_INTERVAL).await;
            }
            let delivered_at = Instant::now();
            while connection.get_unanswered_time() == Some(time) {
                // A record may wait unread for the protocol's input queue (T2).
                if delivered_at.elapsed() >= 2 * context.compute_stall_timeout()
                    && !connection.has_unread_data()
                {
                    return Err(TransportError::create_timeout());
                }
                sleep(CHECK_INTERVAL).await;
            }
            self.router.record_recovery(self.peer, delivered_at.elapsed().saturating_sub(CHECK_INTERVAL));
        }
    }

    /// Fails with the sentry that carries the connection, if any.
    pub(super) async fn abort_with_route(self) -> Result<(), TransportError> {
        let Some(tunnel) = &self.router.context.network.tunnel else { return std::future::pending().await };
        let keys_datagrams = self.router.context.lane == Lane::Certification;
        let session_id = keys_datagrams.then_some(self.connection.process.session_id);
        tunnel.watch_route(self.connection.get_socket(), session_id).await;
        self.connection.reset_on_close()?;
        Err(TransportError::create_timeout())
    }

    /// Asks the router to close the connection whenever it has carried nothing for a whole interval. It returns only an error.
    /// The stream of a session that `is_new` closes early, since TCP's retransmissions are outside every budget (T17).
    pub(super) async fn close_when_idle(self, is_new: bool) -> Result<(), TransportError> {
        let (connection, mut timeout) =
            (self.connection, if is_new { FIRST_IDLE_TIMEOUT } else { IDLE_TIMEOUT });
        loop {
            // The jitter keeps connections that were opened together from closing together.
            let duration = timeout.mul_f64(1.0 + fastrand::f64() / 4.0);
            match timeout < IDLE_TIMEOUT {
                true => sleep(duration).await,
                false => self.router.context.sleep_coarsely(duration + TIMER_GRID).await,
            }
            timeout = (2 * timeout).min(IDLE_TIMEOUT.max(self.router.context.compute_stall_timeout()));
            if !connection.take_activity()
                && !connection.has_unread_data()
                && !connection.has_pending_data()?
            {
                self.router.close_idle_connection(self.peer, connection);
            }
        }
    }
}
