//! The results of this component's background jobs.

use pelagic_certificate::ParticipationBody;
use pelagic_safety::CheckedParticipation;
use pelagic_segment::{AcceptedChunk, CheckedChunk, Chunk, ChunkError, Fingerprints, Seal};
use pelagic_types::bytes::Hash;
use pelagic_types::identifiers::PeerId;

use super::answers::ValidTallies;
use super::chunk_cache::CachedChunk;
use crate::job::JobResult;

/// One job reads at most this many chunks, so that it delays the other storage jobs by a few milliseconds.
pub(super) const JOB_CHUNK_COUNT: usize = 8;

pub(crate) enum SegmentResult {
    /// The next chunks of an own proposal, unless a record is missing.
    Hashed {
        segment: u64,
        chunks: Option<Vec<Chunk>>,
    },
    /// `is_stored` says whether the valid signatures were a quorum, whose seal is durable.
    Combined {
        segment: u64,
        invalid_senders: Vec<PeerId>,
        is_stored: bool,
    },
    /// The `committee_root` of `epoch`, unless the record is missing.
    RootRead {
        epoch: u64,
        root: Option<Hash>,
    },
    /// The `valid` ones of the received tallies of `epoch`, and who has sent another.
    AnswersVerified {
        epoch: u64,
        valid: ValidTallies,
        invalid_senders: Vec<PeerId>,
    },
    /// The report of an own proposal, with its encoded tallies.
    ReportBuilt {
        segment: u64,
        report: (ParticipationBody, Vec<u8>),
    },
    /// The report of the review with this transfer, unless its tallies are invalid or `lacks_record`.
    TalliesChecked {
        transfer_id: u64,
        report: Option<CheckedParticipation>,
        lacks_record: bool,
    },
    /// The stored seal of a segment that has lost heights, unless it is corrupt.
    SealRead {
        segment: u64,
        seal: Option<Box<Seal>>,
    },
    /// A copied seal is durable.
    SealStored {
        segment: u64,
    },
    Transferred {
        transfer_id: u64,
        outcome: TransferOutcome,
    },
}

pub(crate) enum TransferOutcome {
    /// The chunks that the store holds, and the others, with the fingerprints of its own records if it has them all.
    Compared { held: Vec<CheckedChunk>, absent: Vec<(Chunk, Option<Fingerprints>)> },
    /// The verdict on the response of `peer`. There is none if a difference does not yield the chunk. A review
    /// that accepts it has the `reviewed_chunk`.
    Verified {
        peer: PeerId,
        first_height: u64,
        verdict: Option<Result<AcceptedChunk, ChunkError>>,
        reviewed_chunk: Option<CachedChunk>,
    },
}

impl JobResult for SegmentResult {}
