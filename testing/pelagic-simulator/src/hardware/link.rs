//! One direction of a host's link: a bounded queue in front of a fixed rate.

use std::time::Duration;

use super::steal::Stalls;

/// The capacity of a host's link, in each direction.
#[derive(Debug, Clone, Copy)]
pub struct Link {
    /// The rate, which includes the Ethernet, IP and transport headers.
    pub bits_per_second: u64,
    /// The rate of small packets.
    pub packets_per_second: u32,
    /// The bytes that may wait. A packet that finds more is dropped.
    pub queue_size: usize,
}

impl Link {
    /// Returns a link with a queue of 256 KiB, and no limit on packets that matters.
    pub fn new(bits_per_second: u64) -> Self {
        Self { bits_per_second, packets_per_second: 10_000_000, queue_size: 256 << 10 }
    }

    /// Returns this link with a limit of `packets_per_second`, and a queue that is as long as `max_delay`.
    pub fn limit_packets(self, packets_per_second: u32, max_delay: Duration) -> Self {
        Self {
            packets_per_second,
            queue_size: (self.bits_per_second as f64 / 8.0 * max_delay.as_secs_f64()) as usize,
            ..self
        }
    }

    /// Returns the time that `size` bytes occupy the link.
    fn compute_duration(&self, size: usize) -> Duration {
        Duration::from_nanos(size as u64 * 8_000_000_000 / self.bits_per_second)
    }
}

#[derive(Default)]
pub(super) struct LinkQueue {
    /// When the last queued packet has left.
    busy_until: Duration,
    carried_size: u64,
    packet_count: u64,
}

impl LinkQueue {
    /// Returns, and forgets, the bytes that were not dropped.
    pub fn take_carried_size(&mut self) -> u64 {
        std::mem::take(&mut self.carried_size)
    }

    /// Returns, and forgets, the number of packets that were not dropped.
    pub fn take_packet_count(&mut self) -> u64 {
        std::mem::take(&mut self.packet_count)
    }

    /// Returns the delay after which a packet of `size` bytes has passed `link`, or `None` if it is dropped.
    pub fn push_packet(
        &mut self,
        link: &Link,
        stalls: &mut Stalls,
        now: Duration,
        size: usize,
    ) -> Option<Duration> {
        let start = self.busy_until.max(now);
        (start <= stalls.compute_end(now, link.compute_duration(link.queue_size))).then(|| {
            let duration = link.compute_duration(size).max(Duration::from_secs(1) / link.packets_per_second);
            self.carried_size += size as u64;
            self.packet_count += 1;
            self.busy_until = stalls.compute_end(start, duration);
            self.busy_until - now
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_delays_packets_and_drops_those_beyond_its_size() {
        let (link, mut queue) = (Link { queue_size: 2000, ..Link::new(8_000_000) }, LinkQueue::default());
        let mut push_packet = |now_ms| {
            queue
                .push_packet(&link, &mut Stalls::default(), Duration::from_millis(now_ms), 1000)
                .map(|delay| delay.as_millis())
        };
        assert_eq!(
            [0, 0, 0, 0, 1, 9].map(&mut push_packet),
            [Some(1), Some(2), Some(3), None, Some(3), Some(1)]
        );
    }
}
