//! Checks every chunk of one manifest: by the stored records where they have its hash, and by a download elsewhere.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor, compute_final_size};
use pelagic_segment::{
    CheckedChunk, Chunk, ChunkError, ChunkTrust, Fingerprints, Manifest, SegmentFile, SegmentStore,
    apply_difference, compute_fingerprints, read_padded_records,
};
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::{Height, PeerId};
use pelagic_types::message::Request;
use pelagic_types::store::StoredSegments;
use rangemap::RangeInclusiveSet;

use super::chunk_cache::CachedChunk;
use super::jobs::{JOB_CHUNK_COUNT, SegmentResult, TransferOutcome};
use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::{Download, Downloader, Priority, Progress};

/// A difference is expected to have the size of its chunk divided by this.
const DIFFERENCE_SIZE_DIVISOR: usize = 16;
/// A repair requests a difference while at most the height count of its chunk divided by this is missing. A peer with a low
/// upload rate refuses a whole chunk.
const HOLE_COUNT_DIVISOR: usize = 4;
/// After this many unanswered attempts, no peer may hold a chunk.
const MAX_ATTEMPT_COUNT: u32 = 8;

/// A chunk that the store cannot read.
struct AbsentChunk {
    chunk: Chunk,
    fingerprints: Option<Fingerprints>,
    /// The peer to ask first, once it has been chosen.
    holder: Option<Option<PeerId>>,
    is_verifying: bool,
    /// The downloader's count at the first failure that this transfer saw. It includes the attempts of earlier transfers.
    first_attempt_count: Option<u32>,
}

pub(super) struct Transfer {
    id: u64,
    trust: ChunkTrust,
    /// The peer that has supplied the manifest.
    source: PeerId,
    uncompared: Vec<Chunk>,
    is_comparing: bool,
    /// By first height.
    absent: BTreeMap<u64, AbsentChunk>,
    checked: Vec<CheckedChunk>,
    /// The heights that count as missing, whatever the store holds.
    hidden: RangeInclusiveSet<u64>,
}

/// A store without the `hidden` heights. A record that was only unreadable for a while stays missing in the ledger until it
/// is inserted again.
struct PartialStore<'a> {
    store: StoredSegments<'a>,
    hidden: RangeInclusiveSet<u64>,
}

impl SegmentStore for PartialStore<'_> {
    fn visit_records(
        &self,
        from_height: u64,
        limit: usize,
        visit: &mut dyn FnMut(&[u8]),
    ) -> io::Result<usize> {
        let end =
            self.hidden.overlapping(from_height..=u64::MAX).next().map_or(u64::MAX, |range| *range.start());
        match end.saturating_sub(from_height).min(limit as u64) as usize {
            0 => Ok(0),
            limit => self.store.visit_records(from_height, limit, visit),
        }
    }

    fn list_lost_variants(&self, certificates: &[Certificate]) -> io::Result<Vec<Certificate>> {
        self.store.list_lost_variants(certificates)
    }

    fn read_file(&self, file: SegmentFile) -> io::Result<Option<Vec<u8>>> {
        self.store.read_file(file)
    }

    fn write_file(&self, file: SegmentFile, contents: &[u8]) -> io::Result<()> {
        self.store.write_file(file, contents)
    }
}

/// How many more chunks this pass may require, and the peers that have recently served one in time.
pub(super) struct DownloadWindow<'a> {
    pub chunk_count: usize,
    pub fast_sources: &'a mut Vec<PeerId>,
}

impl AbsentChunk {
    fn build_request(&self) -> Request {
        let Chunk { first_height, height_count, hash } = self.chunk;
        let (first_height, height_count) = (Height(first_height), height_count as u16);
        Request::Chunk { first_height, height_count, hash: Bytes(hash), fingerprints: self.fingerprints }
    }
}

impl Transfer {
    pub fn new(id: u64, manifest: &Manifest, trust: ChunkTrust, source: PeerId) -> Self {
        let uncompared = manifest.iterate_chunks().collect();
        Self {
            id,
            trust,
            source,
            uncompared,
            is_comparing: false,
            absent: BTreeMap::new(),
            checked: Vec::new(),
            hidden: RangeInclusiveSet::new(),
        }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Makes the next jobs treat `heights` as missing.
    pub fn hide_heights(&mut self, heights: RangeInclusiveSet<u64>) {
        self.hidden = heights;
    }

    /// Returns the proof of each chunk, once all are checked.
    pub fn find_proofs(&self) -> Option<&[CheckedChunk]> {
        (self.uncompared.is_empty() && !self.is_comparing && self.absent.is_empty()).then_some(&self.checked)
    }

    /// Compares and requires the next chunks, newest first. Returns `false` if no peer serves one.
    pub fn require_chunks(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        window: &mut DownloadWindow,
    ) -> bool {
        let is_repair = self.trust == ChunkTrust::Seal && self.source == context.own_peer;
        if self.absent.len() <= window.chunk_count && !self.is_comparing && !self.uncompared.is_empty() {
            let chunks = self.uncompared.split_off(self.uncompared.len().saturating_sub(JOB_CHUNK_COUNT));
            self.is_comparing = true;
            self.spawn_job(context, move |store| compare_chunks(store, chunks, is_repair));
        }
        let (certificate_size, mut is_served) =
            (compute_final_size(context.get_certifying_committee().get_size()), true);
        for absent in self.absent.values_mut().rev().take(window.chunk_count) {
            window.chunk_count -= 1;
            if absent.is_verifying {
                continue;
            }
            let is_difference = absent.fingerprints.is_some();
            let is_spread = self.trust == ChunkTrust::Seal && !is_difference;
            let holder = *absent
                .holder
                .get_or_insert_with(|| if is_spread { window.fast_sources.pop() } else { Some(self.source) });
            let divisor = if is_difference { DIFFERENCE_SIZE_DIVISOR } else { 1 };
            let download = Download {
                size: absent.chunk.height_count * certificate_size / divisor,
                ..Download::new(context, absent.build_request(), Priority::Backfill, holder)
            };
            if let Progress::Failed { attempt_count } = downloader.require_item(download) {
                absent.holder = Some(Some(self.source));
                let first_count = *absent.first_attempt_count.get_or_insert(attempt_count);
                // Timeouts do not end a repair under the own seal: this validator may be cut off.
                is_served &= attempt_count + 1 < first_count + MAX_ATTEMPT_COUNT
                    || is_repair && downloader.count_refusals(download.request) < MAX_ATTEMPT_COUNT as usize;
            }
        }
        is_served
    }

    pub fn awaits_response(&self, request: Request) -> bool {
        self.absent.values().any(|absent| !absent.is_verifying && absent.build_request() == request)
    }

    /// Verifies the `payload` that it awaits.
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        anchor: Arc<TrustAnchor>,
        peer: PeerId,
        request: Request,
        payload: Vec<u8>,
    ) {
        let Some(absent) = self.absent.values_mut().find(|absent| absent.build_request() == request) else {
            return;
        };
        absent.is_verifying = true;
        let (chunk, is_difference) = (absent.chunk, absent.fingerprints.is_some());
        let (trust, mut rng) = (self.trust, context.get_rng().fork());
        self.spawn_job(context, move |store| {
            let bytes = match is_difference {
                true => read_padded_records(store, chunk.get_heights(), chunk.height_count)?
                    .and_then(|records| apply_difference(&records, &payload))
                    .filter(|bytes| chunk.matches_bytes(bytes)),
                false => Some(payload),
            };
            let verdict = bytes
                .as_ref()
                .map(|bytes| chunk.accept_bytes(store, &anchor, bytes, trust, &mut rng))
                .transpose()?;
            let reviewed_chunk = bytes
                .filter(|_| trust == ChunkTrust::Signatures && matches!(verdict, Some(Ok(_))))
                .map(|bytes| CachedChunk::new(Bytes(chunk.hash), bytes));
            Ok(TransferOutcome::Verified { peer, first_height: chunk.first_height, verdict, reviewed_chunk })
        });
    }

    /// Passes the certificates that the history lacks to `insert_chunk`. Returns two conflicting ones, if the job has found them.
    pub fn handle_outcome(
        &mut self,
        context: &mut Context,
        outcome: TransferOutcome,
        insert_chunk: impl FnOnce(Vec<FinalCertificate>),
    ) -> Option<[Certificate; 2]> {
        match outcome {
            TransferOutcome::Compared { held, absent } => {
                self.is_comparing = false;
                self.checked.extend(held);
                self.absent.extend(absent.into_iter().map(|(chunk, fingerprints)| {
                    (
                        chunk.first_height,
                        AbsentChunk {
                            chunk,
                            fingerprints,
                            holder: None,
                            is_verifying: false,
                            first_attempt_count: None,
                        },
                    )
                }));
            }
            TransferOutcome::Verified { first_height, verdict: Some(Ok(accepted)), .. } => {
                self.absent.remove(&first_height);
                self.checked.push(accepted.proof);
                insert_chunk(accepted.absent);
            }
            TransferOutcome::Verified { verdict: Some(Err(ChunkError::Conflict(pair))), .. } => {
                return Some(*pair);
            }
            TransferOutcome::Verified { peer, first_height, verdict, .. } => {
                let absent = self.absent.get_mut(&first_height)?;
                // A fingerprint can collide, so only the whole chunk shows whether a source lies. In a review only the
                // proposer may hold that, so no other peer can cause its upload.
                absent.fingerprints.take_if(|_| self.trust == ChunkTrust::Seal || peer == self.source);
                (absent.holder, absent.is_verifying) = (None, false);
                if let Some(Err(error)) = verdict {
                    context.report_misbehavior(peer, error.into());
                }
            }
        }
        None
    }

    fn spawn_job(
        &self,
        context: &mut Context,
        task: impl FnOnce(&dyn SegmentStore) -> io::Result<TransferOutcome> + Send + 'static,
    ) {
        let (transfer_id, hidden) = (self.id, self.hidden.clone());
        context.spawn_job(JobQueue::Storage, move |store| {
            Ok(SegmentResult::Transferred {
                transfer_id,
                outcome: task(&PartialStore { store: StoredSegments(store), hidden })?,
            })
        });
    }
}

fn compare_chunks(
    store: &dyn SegmentStore,
    chunks: Vec<Chunk>,
    is_repair: bool,
) -> io::Result<TransferOutcome> {
    let (mut held, mut absent) = (Vec::new(), Vec::new());
    for chunk in chunks {
        let max_hole_count = if is_repair { chunk.height_count / HOLE_COUNT_DIVISOR } else { 0 };
        match chunk.check_records(store)? {
            Some(proof) => held.push(proof),
            None => absent.push((
                chunk,
                read_padded_records(store, chunk.get_heights(), max_hole_count)?
                    .as_deref()
                    .map(compute_fingerprints),
            )),
        }
    }
    Ok(TransferOutcome::Compared { held, absent })
}
