//! Agreement messages in authenticated UDP datagrams, with a fallback to the stream. `docs/transport.md` has the rules.
//!
//! The protocol thread owns all of this state. Only this file and [`socket`] do I/O.

mod answers;
mod budget;
#[cfg(test)]
mod budget_tests;
mod channel;
mod compression;
mod control;
mod endpoint;
#[cfg(any(test, feature = "fuzzing"))]
pub(super) mod fixture;
mod link;
mod loss;
mod pacer;
mod packet;
mod path;
mod probing;
mod responsiveness;
#[cfg(test)]
mod silence_tests;
mod socket;
mod sweep;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::delivery::{Delivery, MAX_DATAGRAM_DELAY, NetworkConditions};
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

pub(super) use self::control::Control;
pub(super) use self::endpoint::StreamEvent;
use self::endpoint::{Endpoint, Output};
pub(super) use self::link::StreamState;
use self::packet::Rejection;
pub(super) use self::packet::SessionId;
pub use self::packet::{FIRST_NONCE, ReplayWindow};
pub use self::socket::bind_datagram_socket;
use self::socket::{BATCH_SIZE, DatagramSocket};
use super::limits::{Rate, RateLimiter};
use super::peer_set::PeerSet;
use crate::TransportEvent;
use crate::metrics::TransportMetrics;
use crate::network::Tunnel;

/// The most datagrams that are read before the thread's other tasks run.
const MAX_READ_COUNT: usize = 1024;
/// The rejected datagrams, including second copies, above which the socket counts as flooded.
const REJECTION_RATE: Rate = Rate { cost_per_second: 50_000, burst: Duration::from_millis(100) };
/// The peers with which a tunnel tests its routes. A third of all may be down.
const TESTED_PEER_COUNT: usize = 4;
/// For how long a flooded socket is not read.
const FLOOD_PAUSE: Duration = Duration::from_millis(50);

/// The protocol thread's handle to the datagrams.
pub(super) struct Datagrams {
    socket: DatagramSocket,
    tunnel: Option<Arc<dyn Tunnel>>,
    endpoint: Endpoint,
    stream_events: mpsc::UnboundedReceiver<(PeerId, StreamEvent)>,
    confirmed_peers: Arc<PeerSet>,
    responsive_peers: Arc<PeerSet>,
    rejection_limiter: RateLimiter,
    polled_at: Instant,
    paused_until: Option<Instant>,
    has_unread_datagrams: bool,
    metrics: Arc<TransportMetrics>,
}

impl Datagrams {
    /// Registers `socket` with the current runtime.
    pub(super) fn new(
        socket: socket2::Socket,
        tunnel: Option<Arc<dyn Tunnel>>,
        stream_events: mpsc::UnboundedReceiver<(PeerId, StreamEvent)>,
        metrics: Arc<TransportMetrics>,
    ) -> io::Result<Self> {
        let now = Instant::now();
        Ok(Self {
            socket: DatagramSocket::new(socket)?,
            tunnel,
            endpoint: Endpoint::new(now),
            stream_events,
            confirmed_peers: Arc::new(PeerSet::new(metrics.datagrams.confirmed_peers.clone())),
            responsive_peers: Arc::new(PeerSet::new(Default::default())),
            rejection_limiter: RateLimiter::new(now),
            polled_at: now,
            paused_until: None,
            has_unread_datagrams: false,
            metrics,
        })
    }

    /// Returns the peers whose datagrams work in both directions.
    pub(super) fn get_confirmed_peers(&self) -> &Arc<PeerSet> {
        &self.confirmed_peers
    }

    /// Returns the connected peers that have left no probe unanswered on both media.
    pub(super) fn get_responsive_peers(&self) -> &Arc<PeerSet> {
        &self.responsive_peers
    }

    /// Returns when [`Self::flush_messages`] must be called at the latest.
    pub(super) fn get_deadline(&self) -> Instant {
        self.endpoint.get_deadline()
    }

    /// Waits until [`Self::receive_inputs`] has work. It is cancellation-safe.
    pub(super) async fn wait_for_input(&mut self) {
        // An outgoing signature releases the messages that awaited its subject.
        if !self.endpoint.output.inputs.is_empty() {
            return;
        }
        let wait_for_socket = async {
            if let Some(paused_until) = self.paused_until {
                return sleep_until(paused_until).await;
            } else if self.has_unread_datagrams {
                tokio::task::yield_now().await;
            }
            self.socket.wait_until_readable().await;
        };
        tokio::select! {
            biased;
            () = wait_for_socket => {}
            Some((peer, event)) = self.stream_events.recv() => {
                self.endpoint.handle_stream_event(Instant::now(), peer, event);
            }
        }
    }

    /// Returns the messages and round trips that have arrived, without waiting.
    pub(super) fn receive_inputs(&mut self) -> Vec<TransportEvent> {
        let now = Instant::now();
        while let Ok((peer, event)) = self.stream_events.try_recv() {
            self.endpoint.handle_stream_event(now, peer, event);
        }
        if now - std::mem::replace(&mut self.polled_at, now) > MAX_DATAGRAM_DELAY {
            self.metrics.datagrams.stale.inc_by(self.socket.discard_datagrams() as u64);
        }
        self.paused_until.take_if(|paused_until| *paused_until <= now);
        if self.paused_until.is_none() {
            self.has_unread_datagrams = (0..MAX_READ_COUNT / BATCH_SIZE).all(|_| self.receive_batch(now));
            if !self.rejection_limiter.compute_delay(now, REJECTION_RATE).is_zero() {
                self.paused_until = Some(now + FLOOD_PAUSE);
                self.endpoint.record_overload(now);
            }
        }
        if let overflow_count @ 1.. = self.socket.take_overflow_count() {
            self.metrics.datagrams.overflowed.inc_by(overflow_count.into());
            self.endpoint.record_overload(now);
        }
        std::mem::take(&mut self.endpoint.output.inputs)
    }

    fn receive_batch(&mut self, now: Instant) -> bool {
        let (counters, lane) = (&self.metrics.datagrams, self.metrics.get_lane(Lane::Certification));
        self.socket.receive_batch(|bytes| {
            if let Err(rejection) = self.endpoint.handle_datagram(now, bytes) {
                self.rejection_limiter.charge_cost(now, REJECTION_RATE, 1);
                match rejection {
                    Rejection::Invalid => counters.invalid.inc(),
                    Rejection::Duplicate => counters.duplicate.inc(),
                    Rejection::Throttled => counters.throttled.inc(),
                };
            } else {
                counters.received.inc();
                lane.received_bytes.inc_by(bytes.len() as u64);
            }
        })
    }

    pub(super) fn record_background_traffic(&mut self, message_count: usize) {
        self.endpoint.record_background_traffic(message_count);
    }

    pub(super) fn set_admitted_count(&mut self, admitted_count: usize) {
        self.endpoint.admitted_count = admitted_count;
    }

    pub(super) fn set_conditions(&mut self, conditions: NetworkConditions) {
        self.endpoint.set_conditions(conditions);
    }

    pub(super) fn send_message(&mut self, recipients: Vec<PeerId>, payload: Arc<[u8]>) {
        let delivery = Delivery::classify_message(&payload);
        self.endpoint.send_message(Instant::now(), recipients, payload, delivery);
    }

    /// Sends the datagrams that are due, and returns the messages that the stream must carry, with their recipients.
    pub(super) fn flush_messages(&mut self) -> Vec<(Vec<PeerId>, Arc<[u8]>)> {
        let mut datagrams = self.endpoint.poll_datagrams(Instant::now());
        if let Some(tunnel) = &self.tunnel {
            if std::mem::take(&mut self.endpoint.output.has_overdue_answer) {
                tunnel.test_routes(self.endpoint.sample_addresses(TESTED_PEER_COUNT));
            }
            datagrams.retain_mut(|datagram| {
                let outer = tunnel.encapsulate_datagram(datagram.address, &datagram.bytes);
                outer.map(|outer| (datagram.address, datagram.bytes) = outer).is_some()
            });
        }
        if !datagrams.is_empty() {
            self.metrics.datagrams.refused.inc_by(self.socket.send_datagrams(&datagrams) as u64);
            self.metrics.datagrams.sent.inc_by(datagrams.len() as u64);
            let size: usize = datagrams.iter().map(|datagram| datagram.bytes.len()).sum();
            self.metrics.get_lane(Lane::Certification).sent_bytes.inc_by(size as u64);
        }
        let Output { message_counts, repetition_count, .. } = &mut self.endpoint.output;
        let counters = &self.metrics.datagrams;
        let counts = message_counts.iter_mut().zip(&counters.messages);
        for (count, counter) in counts.chain([(repetition_count, &counters.repeated_messages)]) {
            if *count > 0 {
                counter.inc_by(std::mem::take(count).into());
            }
        }
        for (peer, is_confirmed) in self.endpoint.output.path_changes.drain(..) {
            self.confirmed_peers.set_member(peer, is_confirmed);
        }
        for (peer, is_responsive) in self.endpoint.responsiveness.changes.drain(..) {
            self.responsive_peers.set_member(peer, is_responsive);
        }
        std::mem::take(&mut self.endpoint.output.stream_messages)
    }
}
