//! Passes the nonces of relays to the protocol in batches, and keeps the committee's proofs for them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_progress::{ChallengeQueue, FreshnessProof, Hex, ProgressRequest, QueueLimits};
use pelagic_protocol::{Bytes, Input};
use pelagic_types::message::Challenge;

use crate::runtime::commands::DriverHandle;

/// The protocol works on one nonce at a time.
const QUEUE_LIMITS: QueueLimits = QueueLimits { batch_interval: Duration::ZERO, max_open_count: 1 };
/// The least time between two attempts.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Challenges {
    driver: DriverHandle,
    /// With the time from which the next attempt may start.
    queue: Mutex<(ChallengeQueue, Instant)>,
}

impl Challenges {
    pub(crate) fn new(driver: DriverHandle) -> Self {
        Self { driver, queue: Mutex::new((ChallengeQueue::new(QUEUE_LIMITS), Instant::now())) }
    }

    /// Returns the proofs for `request`. Only a request that lacks one starts an attempt, so none is made for nobody.
    pub(crate) fn handle_request(&self, request: &ProgressRequest) -> Vec<FreshnessProof> {
        let ((queue, attempt_time), now) = (&mut *self.queue.lock(), Instant::now());
        let proofs = queue.handle_request(request);
        if proofs.len() < request.nonces.len()
            && now >= *attempt_time
            && let Some(root) = queue.poll_request(now).nonces.first()
        {
            *attempt_time = now + ATTEMPT_INTERVAL;
            self.driver.deliver_input(Input::Challenge(Bytes(root.0)));
        }
        proofs
    }

    pub(crate) fn record_proof(&self, challenge: Challenge, signature: Bytes<48>) {
        self.queue.lock().0.record_proof(&FreshnessProof {
            nonce: Hex(challenge.nonce.0),
            path: Vec::new(),
            next_height: challenge.next_height.0,
            signature: Hex(signature.0),
        });
    }
}
