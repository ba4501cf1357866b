//! The cores that the nodes of a host share, and what each kind of work costs.
//!
//! The costs add up to those that `journal/design/overload-model.md` cites for a round and a handoff of 400 validators.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use pelagic_protocol::types::message::{AgreementMessage, Message};

use super::steal::Stalls;

/// The kernel's time to send or receive a packet.
pub(super) const PACKET_COST: Duration = Duration::from_micros(15);
/// The time to encrypt or decrypt a message, and to handle it.
pub(super) const MESSAGE_COST: Duration = Duration::from_micros(15);
/// The time to sign or to combine signatures, and to verify what caused that.
const SIGNATURE_COST: Duration = Duration::from_micros(600);
/// The time to verify the ticket of a backup.
const TICKET_COST: Duration = Duration::from_micros(600);
/// The time of a handshake, at each end.
pub(super) const HANDSHAKE_COST: Duration = Duration::from_micros(500);
const JOB_COST: Duration = Duration::from_micros(300);
/// A job is opaque, so it is charged for the Background lane's bytes since the node's preceding job.
const VERIFICATION_COST_PER_BYTE: Duration = Duration::from_nanos(70);
/// The portion of the cores that jobs get while protocol threads saturate them, as with a nice value of 10.
const MIN_JOB_SHARE: f64 = 0.1;

#[derive(Default)]
pub(super) struct Processor {
    pub stalls: Stalls,
    /// When the cores have done all work of the kernel and of the protocol threads.
    busy_until: Duration,
    /// The same for each node's protocol thread, which uses at most one core.
    threads_busy_until: BTreeMap<usize, Duration>,
    /// Each node with a signature or an outcome that it has sent.
    sent_signatures: HashSet<(usize, Vec<u8>)>,
    /// Each node with the message of a backup whose ticket it has verified.
    verified_tickets: HashSet<(usize, Vec<u8>)>,
    unverified_sizes: BTreeMap<usize, u32>,
    /// The core time that was available to jobs until `updated_at`.
    job_clock: Duration,
    updated_at: Duration,
    /// The `job_clock` at which the last job completes.
    last_job_end: Duration,
    used_time: Duration,
}

impl Processor {
    /// Returns, and forgets, the cost of all work.
    pub fn take_used_time(&mut self) -> Duration {
        std::mem::take(&mut self.used_time)
    }

    /// Returns how long new work of the protocol thread of node `index` waits.
    pub fn get_backlog(&mut self, now: Duration, index: usize) -> Duration {
        let busy_until = self.busy_until.max(self.threads_busy_until.get(&index).copied().unwrap_or(now));
        self.stalls.compute_end(busy_until.max(now), Duration::ZERO) - now
    }

    /// Occupies the cores with work for which no event waits.
    pub fn charge_cost(&mut self, core_count: f64, now: Duration, cost: Duration) {
        self.advance_job_clock(core_count, now);
        self.used_time += cost;
        self.busy_until = self.stalls.compute_end(self.busy_until.max(now), cost.div_f64(core_count));
    }

    /// Returns the delay after which the protocol thread of node `index` has done work of `cost`.
    pub fn run_on_thread(
        &mut self,
        core_count: f64,
        now: Duration,
        index: usize,
        cost: Duration,
    ) -> Duration {
        self.charge_cost(core_count, now, cost);
        let busy_until = self.threads_busy_until.entry(index).or_default();
        *busy_until = self.busy_until.max(self.stalls.compute_end(now.max(*busy_until), cost));
        *busy_until - now
    }

    /// Returns the cost of the arithmetic behind a message of node `index`. A repetition has none.
    pub fn compute_signing_cost(&mut self, index: usize, payload: &[u8]) -> Duration {
        let Ok(Message::Agreement(message)) = Message::decode(payload) else { return Duration::ZERO };
        let key = match *message {
            AgreementMessage::Signature { signature, .. } => signature.point.0.to_vec(),
            AgreementMessage::Outcome { outcome, .. } => Message::from(outcome).encode(),
            _ => return Duration::ZERO,
        };
        SIGNATURE_COST * self.sent_signatures.insert((index, key)).into()
    }

    /// Returns the cost of verifying the ticket in a message for node `index`. A repetition has none.
    pub fn compute_ticket_cost(&mut self, index: usize, payload: &[u8]) -> Duration {
        let Ok(Message::Agreement(message)) = Message::decode(payload) else { return Duration::ZERO };
        let is_backup = matches!(*message, AgreementMessage::Backup { .. });
        TICKET_COST * (is_backup && self.verified_tickets.insert((index, payload.to_vec()))).into()
    }

    pub fn record_download(&mut self, index: usize, size: usize) {
        let total = self.unverified_sizes.entry(index).or_default();
        *total = total.saturating_add(size as u32);
    }

    /// Queues a job of node `index`.
    pub fn start_job(&mut self, core_count: f64, now: Duration, index: usize) -> JobEnd {
        self.advance_job_clock(core_count, now);
        let cost = JOB_COST + VERIFICATION_COST_PER_BYTE * self.unverified_sizes.remove(&index).unwrap_or(0);
        self.used_time += cost;
        self.last_job_end = self.last_job_end.max(self.job_clock) + cost;
        JobEnd { job_clock: self.last_job_end, earliest_time: now + cost }
    }

    /// Returns a lower bound of the time until `end`. It is zero once the job is complete.
    pub fn poll_job(&mut self, core_count: f64, now: Duration, end: JobEnd) -> Duration {
        self.advance_job_clock(core_count, now);
        let remaining_us = end.job_clock.saturating_sub(self.job_clock).as_micros() as f64 / core_count;
        Duration::from_micros(remaining_us.ceil() as u64).max(end.earliest_time.saturating_sub(now))
    }

    fn advance_job_clock(&mut self, core_count: f64, now: Duration) {
        let busy_time = self.busy_until.min(now).saturating_sub(self.updated_at);
        self.job_clock +=
            (now - self.updated_at - busy_time + busy_time.mul_f64(MIN_JOB_SHARE)).mul_f64(core_count);
        self.updated_at = now;
    }
}

/// When a job completes.
#[derive(Clone, Copy)]
pub(super) struct JobEnd {
    job_clock: Duration,
    /// A job uses at most one core.
    earliest_time: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn threads_share_the_cores_and_each_uses_at_most_one() {
        let mut processor = Processor::default();
        let delays = [0, 1, 2, 3, 0, 0]
            .map(|index| processor.run_on_thread(2.0, Duration::ZERO, index, 2 * MILLISECOND));
        assert_eq!(delays.map(|delay| delay.as_millis()), [2, 2, 3, 4, 5, 7]);
    }

    #[test]
    fn job_waits_for_protocol_threads() {
        let mut processor = Processor::default();
        processor.record_download(0, 1_000_000);
        let end = processor.start_job(1.0, Duration::ZERO, 0);
        processor.charge_cost(1.0, Duration::ZERO, 100 * MILLISECOND);
        assert_eq!(processor.poll_job(1.0, 100 * MILLISECOND, end).as_millis(), 60);
        assert_eq!(processor.poll_job(1.0, 161 * MILLISECOND, end), Duration::ZERO);
    }
}
