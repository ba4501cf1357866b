//! When each encoded datagram is sent. `journal/design/datagrams.md` has the measurements behind the constants.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pelagic_types::delivery::COPY_DELAY;
use tokio::time::Instant;

/// A flush leaves in bursts of this many bytes, which a link of 1 Gbit/s sends in one interval. A short queue would drop the
/// end of a whole broadcast.
const MIN_BURST_SIZE: usize = 125_000;
/// The Ethernet, IPv4 and UDP headers.
const PACKET_OVERHEAD: usize = 42;
/// A larger flush has larger bursts, so that pacing bounds the delay and not the throughput.
const MAX_BURST_COUNT: usize = 8;
const BURST_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone)]
pub(super) struct Datagram {
    pub(super) address: SocketAddr,
    pub(super) bytes: Vec<u8>,
    pub(super) needs_copy: bool,
}

#[derive(Default)]
pub(super) struct Pacer {
    bursts: BTreeMap<Instant, Vec<Datagram>>,
}

impl Pacer {
    pub(super) fn schedule_datagrams(&mut self, now: Instant, datagrams: Vec<Datagram>) {
        let total_size: usize = datagrams.iter().map(|datagram| PACKET_OVERHEAD + datagram.bytes.len()).sum();
        let burst_length =
            datagrams.len().div_ceil(total_size.div_ceil(MIN_BURST_SIZE).clamp(1, MAX_BURST_COUNT));
        let (mut datagrams, mut due_at) = (datagrams.into_iter(), now);
        while datagrams.len() > 0 {
            self.bursts.entry(due_at).or_default().extend(datagrams.by_ref().take(burst_length));
            due_at += BURST_INTERVAL;
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.bursts.keys().next().copied()
    }

    /// Returns the datagrams that are due, and schedules their second copies.
    pub(super) fn poll_datagrams(&mut self, now: Instant) -> Vec<Datagram> {
        let due: Vec<Datagram> =
            self.bursts.extract_if(..=now, |_, _| true).flat_map(|(_, burst)| burst).collect();
        let originals = due.iter().filter(|datagram| datagram.needs_copy);
        let copies = originals.map(|original| Datagram { needs_copy: false, ..original.clone() });
        self.schedule_datagrams(now + COPY_DELAY, copies.collect());
        due
    }
}
