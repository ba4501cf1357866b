//! Gives the handshakes that nothing awaits only the processor time that the host has to spare (T20).
//!
//! A lower thread priority would do that too, but the protocol thread could then wait for a lock of the starved thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// The resolution of the runtime's timers, and of `epoll_wait`.
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);
/// A handshake waits this many times the thread's scheduling delay.
const DELAY_MULTIPLE: u32 = 4;
/// A third of 1,000 members then connects within the handshake's timeout.
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// Starts one handshake at a time.
#[derive(Default)]
pub(crate) struct HandshakePacer {
    turn: tokio::sync::Mutex<()>,
    waiting_count: AtomicUsize,
}

struct Waiter<'a>(&'a AtomicUsize);

impl HandshakePacer {
    /// Waits until the next handshake may start. Beyond `max_waiting_count` it returns at once, or a flood of
    /// connections would displace each one before its turn.
    pub(super) async fn wait_for_turn(&self, max_waiting_count: usize) {
        let _waiter = Waiter(&self.waiting_count);
        if self.waiting_count.fetch_add(1, Ordering::Relaxed) >= max_waiting_count {
            return;
        }
        let _turn = self.turn.lock().await;
        let started_at = Instant::now();
        sleep(Duration::from_micros(1)).await;
        let scheduling_delay = started_at.elapsed().saturating_sub(TIMER_TOLERANCE);
        if !scheduling_delay.is_zero() {
            sleep(MAX_PAUSE.min(DELAY_MULTIPLE * scheduling_delay)).await;
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;

    use super::*;

    /// Returns when each of 4 handshakes starts, in milliseconds, on a thread that runs every `period_ms`.
    async fn list_start_times(period_ms: u64, max_waiting_count: usize) -> Vec<u128> {
        let (pacer, origin) = (Arc::new(HandshakePacer::default()), Instant::now());
        let handshakes = JoinSet::from_iter((0..4).map(|_| {
            let pacer = pacer.clone();
            async move {
                pacer.wait_for_turn(max_waiting_count).await;
                origin.elapsed().as_millis()
            }
        }));
        for _ in 0..20 {
            for _ in 0..8 {
                tokio::task::yield_now().await;
            }
            tokio::time::advance(Duration::from_millis(period_ms)).await;
        }
        handshakes.join_all().await
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_wait_only_on_a_busy_host_and_outside_a_flood() {
        assert_eq!(list_start_times(1, 4).await, [1, 2, 3, 4]);
        assert_eq!(list_start_times(20, 4).await, [100, 200, 300, 400]);
        assert_eq!(list_start_times(20, 2).await, [0, 0, 100, 200]);
    }
}
