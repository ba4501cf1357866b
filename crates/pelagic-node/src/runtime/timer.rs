//! The driver's timer. One of tokio wakes its thread twice if the deadline lies in a later 64 ms slot of its wheel, and makes
//! each wait for a socket start and cancel a kernel timer (`journal/design/wake-ups-of-a-height.md`).

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::time::Instant;

/// An expiry is this much later than its deadline, so that closely following deadlines share it.
const SLACK: Duration = Duration::from_micros(500);

pub(super) struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    /// `None` once [`Self::wait_for_expiry`] has returned.
    deadline: Option<Instant>,
}

impl Timer {
    /// Registers the timer with the current runtime.
    pub(super) fn new() -> io::Result<Self> {
        let descriptor =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        #[expect(deprecated, reason = "its replacement is unsafe; an `OwnedFd` keeps its descriptor")]
        let descriptor = AsyncFd::with_interest(descriptor, Interest::READABLE)?;
        Ok(Self { descriptor, deadline: None })
    }

    /// Replaces the deadline. One that has passed expires after the runtime has polled its sockets.
    pub(super) fn set_deadline(&mut self, deadline: Instant) {
        if self.deadline.replace(deadline) == Some(deadline) {
            return;
        }
        // A zero delay would stop the timer.
        let delay = (deadline + SLACK).saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(delay).expect("the difference of two instants fits a `Timespec`");
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting)
            .expect("`descriptor` is a timer, and `setting` is in range");
    }

    /// Waits for the deadline, or for a replaced one that had already expired. It is cancellation-safe.
    pub(super) async fn wait_for_expiry(&mut self) {
        // Readiness is edge-triggered, and the next deadline resets the count of expiries, so nothing is read.
        if let Ok(mut guard) = self.descriptor.readable().await {
            guard.clear_ready();
        }
        self.deadline = None;
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Handle;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn deadline_takes_one_wake_up_and_replaces_the_last() {
        let (mut timer, metrics) = (Timer::new().unwrap(), Handle::current().metrics());
        // The signals of other tests' child processes wake every runtime.
        for _ in 0..100 {
            let (deadline, park_count) =
                (Instant::now() + Duration::from_millis(150), metrics.worker_park_count(0));
            timer.set_deadline(Instant::now() + Duration::from_secs(3600));
            timer.set_deadline(deadline);
            timer.wait_for_expiry().await;
            assert!(Instant::now() >= deadline);
            if metrics.worker_park_count(0) == park_count + 1 {
                return;
            }
        }
        panic!("every deadline has woken the thread more than once");
    }

    #[tokio::test]
    async fn passed_deadline_expires_once_each_time_that_it_is_set() {
        let (mut timer, deadline) = (Timer::new().unwrap(), Instant::now());
        for _ in 0..2 {
            timer.set_deadline(deadline);
            timer.wait_for_expiry().await;
            assert!(timeout(Duration::from_millis(20), timer.wait_for_expiry()).await.is_err());
        }
    }
}
