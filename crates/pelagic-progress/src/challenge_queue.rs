//! Combines the nonces of many requesters into few roots, and splits the proof of each root again (G2).

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use crate::proof::hash_pair;
use crate::{FreshnessProof, Hex, MAX_HOP_COUNT, Nonce, ProgressRequest};

/// Further nonces are dropped until the next batch. Their requesters repeat them.
const MAX_BATCH_SIZE: usize = 8192;
/// Beyond this many nonces, the oldest batches are dropped. Each nonce occupies 64 bytes.
const MAX_RETAINED_NONCE_COUNT: usize = 8 * MAX_BATCH_SIZE;
/// A batch ends after this time, with or without a proof.
const BATCH_LIFETIME: Duration = Duration::from_secs(30);
/// A proof with a longer path is served, but its root is still passed on. Otherwise a dishonest upstream could pad
/// every path to the size at which the next tier refuses the document.
const MAX_FINAL_PATH_LENGTH: usize = 128;

/// How fast a queue creates roots.
#[derive(Clone, Copy)]
pub struct QueueLimits {
    /// The least time between two batches.
    pub batch_interval: Duration,
    /// The most roots that await a proof.
    pub max_open_count: usize,
}

/// The nonces for which a server has been asked.
pub struct ChallengeQueue {
    limits: QueueLimits,
    /// The nonces of the next batch, and its hop count.
    pending: (BTreeSet<Nonce>, u8),
    /// Oldest first.
    batches: VecDeque<Batch>,
}

struct Batch {
    /// A Merkle tree. The first level is the sorted nonces, and the last is the root.
    levels: Vec<Vec<Hex<32>>>,
    hop_count: u8,
    created_at: Instant,
    /// That of the root.
    proof: Option<FreshnessProof>,
}

impl ChallengeQueue {
    /// Creates an empty queue.
    pub fn new(limits: QueueLimits) -> Self {
        Self { limits, pending: (BTreeSet::new(), u8::MAX), batches: VecDeque::new() }
    }

    /// Returns the proofs that exist for the nonces of `request`, and queues the nonces that are new.
    pub fn handle_request(&mut self, request: &ProgressRequest) -> Vec<FreshnessProof> {
        let mut proofs = Vec::new();
        let hop_count = request.hop_count.saturating_add(1);
        for nonce in &request.nonces {
            let mut batches = self.batches.iter_mut();
            match batches.find_map(|batch| Some((batch.levels[0].binary_search(nonce).ok()?, batch))) {
                Some((index, batch)) => {
                    batch.hop_count = batch.hop_count.min(hop_count);
                    proofs.extend(batch.derive_proof(index));
                }
                None if request.hop_count <= MAX_HOP_COUNT => {
                    self.pending.0.extend((self.pending.0.len() < MAX_BATCH_SIZE).then_some(*nonce));
                    self.pending.1 = self.pending.1.min(hop_count);
                }
                None => {}
            }
        }
        proofs
    }

    /// Returns the roots that await a proof, after starting a batch if one is due.
    pub fn poll_request(&mut self, now: Instant) -> ProgressRequest {
        self.batches.retain(|batch| now < batch.created_at + BATCH_LIFETIME);
        if !self.pending.0.is_empty()
            && self.iterate_open_batches().count() < self.limits.max_open_count
            && self.batches.back().is_none_or(|batch| now >= batch.created_at + self.limits.batch_interval)
        {
            let (nonces, hop_count) = std::mem::replace(&mut self.pending, (BTreeSet::new(), u8::MAX));
            self.batches.push_back(Batch::new(nonces, hop_count, now));
            while self.batches.iter().map(|batch| batch.levels[0].len()).sum::<usize>()
                > MAX_RETAINED_NONCE_COUNT
            {
                self.batches.pop_front();
            }
        }
        // Roots beyond the hop limit can fill the queue. The hop count of a pending nonce then gets them their proofs.
        let hop_count = self.iterate_open_batches().map(|batch| batch.hop_count.min(self.pending.1)).min();
        ProgressRequest {
            nonces: self.iterate_open_batches().map(Batch::get_root).collect(),
            hop_count: hop_count.unwrap_or(0),
        }
    }

    /// Returns when the newest root that awaits a proof was created.
    pub fn find_newest_open_time(&self) -> Option<Instant> {
        self.iterate_open_batches().map(|batch| batch.created_at).max()
    }

    /// Returns whether [`Self::record_proof`] would keep `proof`.
    pub fn needs_proof(&self, proof: &FreshnessProof) -> bool {
        self.batches.iter().any(|batch| batch.needs_proof(proof))
    }

    /// Records the verified `proof` of a root.
    pub fn record_proof(&mut self, proof: &FreshnessProof) {
        for batch in self.batches.iter_mut().filter(|batch| batch.needs_proof(proof)) {
            batch.proof = Some(proof.clone());
        }
    }

    fn iterate_open_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|batch| batch.is_open())
    }
}

impl Batch {
    fn new(nonces: BTreeSet<Nonce>, hop_count: u8, now: Instant) -> Self {
        let hash_level = |level: &Vec<Hex<32>>| {
            let hash_chunk =
                |pair: &[Hex<32>]| pair.get(1).map_or(pair[0], |second| hash_pair(&pair[0], second));
            (level.len() > 1).then(|| level.chunks(2).map(hash_chunk).collect())
        };
        let levels = std::iter::successors(Some(Vec::from_iter(nonces)), hash_level).collect();
        Self { levels, hop_count, created_at: now, proof: None }
    }

    fn get_root(&self) -> Nonce {
        self.levels[self.levels.len() - 1][0]
    }

    fn is_open(&self) -> bool {
        self.proof.as_ref().is_none_or(|proof| proof.path.len() > MAX_FINAL_PATH_LENGTH)
    }

    fn needs_proof(&self, proof: &FreshnessProof) -> bool {
        self.is_open()
            && self.get_root() == proof.nonce
            && self.proof.as_ref().is_none_or(|known| proof.path.len() < known.path.len())
    }

    /// Returns the proof of the nonce at `index`.
    fn derive_proof(&self, index: usize) -> Option<FreshnessProof> {
        let proof = self.proof.as_ref()?;
        let siblings =
            self.levels.iter().enumerate().filter_map(|(depth, level)| level.get((index >> depth) ^ 1));
        let path = siblings.chain(&proof.path).copied().collect();
        Some(FreshnessProof { nonce: self.levels[0][index], path, ..*proof })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: QueueLimits = QueueLimits { batch_interval: Duration::from_secs(1), max_open_count: 2 };

    fn create_request(index: usize, hop_count: u8) -> ProgressRequest {
        let mut nonce = [0; 32];
        nonce[..8].copy_from_slice(&index.to_le_bytes());
        ProgressRequest { nonces: vec![Hex(nonce)], hop_count }
    }

    fn create_proof(nonce: Nonce, path_length: usize) -> FreshnessProof {
        FreshnessProof {
            nonce,
            path: vec![Hex([7; 32]); path_length],
            next_height: 1,
            signature: Hex([0; 48]),
        }
    }

    #[test]
    fn path_of_each_nonce_leads_to_the_root() {
        for nonce_count in 1..=9 {
            let mut queue = ChallengeQueue::new(LIMITS);
            (0..nonce_count)
                .for_each(|index| assert_eq!(queue.handle_request(&create_request(index, 0)), []));
            let root = queue.poll_request(Instant::now()).nonces[0];
            queue.record_proof(&create_proof(root, 0));
            for index in 0..nonce_count {
                let proof = queue.handle_request(&create_request(index, 0)).remove(0);
                assert_eq!(proof.nonce, create_request(index, 0).nonces[0]);
                assert_eq!(
                    proof.path.iter().fold(proof.nonce, |hash, sibling| hash_pair(&hash, sibling)),
                    root
                );
            }
            assert_eq!(queue.handle_request(&create_request(nonce_count, 0)), []);
        }
    }

    #[test]
    fn limits_the_rate_count_and_lifetime_of_roots() {
        let (mut queue, start) = (ChallengeQueue::new(LIMITS), Instant::now());
        for (index, (time_ms, expected_count)) in
            [(0, 1), (999, 1), (1000, 2), (29_999, 2), (60_000, 1)].into_iter().enumerate()
        {
            queue.handle_request(&create_request(index, 0));
            let request = queue.poll_request(start + Duration::from_millis(time_ms));
            assert_eq!(request.nonces.len(), expected_count, "at {time_ms} ms");
        }
    }

    #[test]
    fn flood_of_nonces_occupies_bounded_memory() {
        let (mut queue, start) =
            (ChallengeQueue::new(QueueLimits { max_open_count: 99, ..LIMITS }), Instant::now());
        for second in 0..10 {
            for index in 0..=MAX_BATCH_SIZE {
                queue.handle_request(&create_request(second * 2 * MAX_BATCH_SIZE + index, 0));
            }
            queue.poll_request(start + Duration::from_secs(second as u64));
        }
        let sizes = Vec::from_iter(queue.batches.iter().map(|batch| batch.levels[0].len()));
        assert_eq!(sizes, [MAX_BATCH_SIZE; MAX_RETAINED_NONCE_COUNT / MAX_BATCH_SIZE]);
    }

    #[test]
    fn drops_a_nonce_beyond_the_hop_limit() {
        for (hop_count, expected_count) in [(MAX_HOP_COUNT, 1), (MAX_HOP_COUNT + 1, 0), (u8::MAX, 0)] {
            let mut queue = ChallengeQueue::new(LIMITS);
            queue.handle_request(&create_request(0, hop_count));
            assert_eq!(queue.poll_request(Instant::now()).nonces.len(), expected_count);
        }
    }

    /// Each of `queues` passes its roots to the next, and the last one to a committee. Returns the next time.
    fn poll_tiers(queues: &mut [ChallengeQueue], now: Instant) -> Instant {
        for index in 0..queues.len() {
            let request = queues[index].poll_request(now);
            let proofs = match queues.get_mut(index + 1) {
                Some(upstream) => upstream.handle_request(&request),
                None if request.hop_count > MAX_HOP_COUNT => Vec::new(),
                None => request.nonces.iter().map(|root| create_proof(*root, 0)).collect(),
            };
            proofs.iter().for_each(|proof| queues[index].record_proof(proof));
        }
        now + LIMITS.batch_interval
    }

    #[test]
    fn nonces_near_the_hop_limit_block_no_other_in_any_tier() {
        for hop_count in MAX_HOP_COUNT - 3..=MAX_HOP_COUNT {
            let (mut queues, mut now) = ([(); 3].map(|()| ChallengeQueue::new(LIMITS)), Instant::now());
            for index in 1..=4 {
                queues[0].handle_request(&create_request(index, hop_count));
                now = poll_tiers(&mut queues, now);
            }
            let has_proof = (0..10).any(|_| {
                now = poll_tiers(&mut queues, now);
                !queues[0].handle_request(&create_request(0, 1)).is_empty()
            });
            assert!(has_proof, "after nonces of hop_count {hop_count}");
        }
    }

    #[test]
    fn cycle_of_queues_stops_passing_a_nonce_on() {
        let (mut queues, start) = ([(); 2].map(|()| ChallengeQueue::new(LIMITS)), Instant::now());
        queues[0].handle_request(&create_request(0, 0));
        let has_ended = (0..1200).any(|second| {
            [0, 1].map(|index| {
                let request = queues[index].poll_request(start + Duration::from_secs(second));
                queues[1 - index].handle_request(&request);
                request.nonces.len()
            }) == [0, 0]
        });
        assert!(has_ended, "G3");
    }

    #[test]
    fn padded_proof_is_replaced_by_a_short_one() {
        let (mut queue, now, request) = (ChallengeQueue::new(LIMITS), Instant::now(), create_request(0, 0));
        queue.handle_request(&request);
        let root = queue.poll_request(now).nonces[0];
        for (path_length, expected_length, expected_open_count) in [(200, 200, 1), (300, 200, 1), (3, 3, 0)] {
            queue.record_proof(&create_proof(root, path_length));
            assert_eq!(queue.handle_request(&request)[0].path.len(), expected_length);
            assert_eq!(queue.poll_request(now).nonces.len(), expected_open_count);
        }
    }
}
