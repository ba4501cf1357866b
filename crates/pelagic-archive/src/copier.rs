//! Copies segments and chunks into a history.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pelagic_certificate::FinalCertificate;
use pelagic_crypto::random::RandomGenerator;
use pelagic_history::{History, HistoryError};
use pelagic_segment::{Chunk, ChunkError, ChunkTrust, INDEX_PATH, SealedOrUnsealed, format_manifest_path};
use rangemap::RangeInclusiveSet;
use tokio::sync::Semaphore;

use crate::source::run_blocking;
use crate::sources::{Sources, TrackedSource, fetch_hedged};
use crate::{SegmentIndex, Source, SourceError};

/// Once one index has arrived, each other is awaited for this long.
const INDEX_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a segment or chunk was not copied.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CopyError {
    #[error(transparent)]
    Storage(#[from] HistoryError),
    #[error("no source supplies {subject}: {}", failures.join("; "))]
    Unavailable { subject: String, failures: Vec<String> },
    /// It is [`ChunkError::Conflict`].
    #[error("{0}, so more than f members were faulty")]
    Conflict(ChunkError),
}

/// Which chunks of a segment are copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// All of them.
    AllChunks,
    /// Those with a stored height, whose variants the seal needs.
    StoredChunks,
}

/// Takes in verified certificates and what has shown them valid, on a thread that may block.
pub type CopySink = dyn Fn(Vec<FinalCertificate>, ChunkTrust) -> Result<(), HistoryError> + Send + Sync;

/// Copies from untrusted sources. Its calls may overlap.
pub struct Copier {
    history: Arc<History>,
    sink: Arc<CopySink>,
    sources: Sources,
    concurrent_count: usize,
    /// One permit per chunk that is in flight or being verified.
    permits: Semaphore,
}

impl Copier {
    /// `sink` must insert the certificates into `history`. At most `concurrent_count` chunks are in memory.
    pub fn new(history: Arc<History>, sink: Arc<CopySink>, concurrent_count: usize) -> Self {
        Self {
            history,
            sink,
            sources: Sources::default(),
            concurrent_count,
            permits: Semaphore::new(concurrent_count),
        }
    }

    /// Replaces the sources.
    pub fn set_sources(&self, sources: Vec<Source>) {
        self.sources.replace_sources(sources);
    }

    /// Yields the index of each source as it arrives, or a description of its failure.
    pub fn fetch_indices(&self) -> impl Stream<Item = Result<SegmentIndex, String>> + Unpin + use<> {
        let requests = self.sources.rank_sources().into_iter().map(|source| async move {
            let parse_index =
                |bytes: Bytes| SegmentIndex::parse_json(&bytes).map_err(describe_invalid_contents);
            let index = source.fetch_file(INDEX_PATH).await.and_then(parse_index);
            index.map_err(|error| source.record_failure(INDEX_PATH, &error))
        });
        FuturesUnordered::from_iter(requests)
    }

    /// Returns the `segments` of which some source claims a seal. It does not wait for a source that is much slower.
    pub async fn filter_offered(&self, segments: &RangeInclusiveSet<u64>) -> RangeInclusiveSet<u64> {
        let (mut indices, mut offered) = (self.fetch_indices(), RangeInclusiveSet::new());
        let mut timeout = Duration::MAX;
        while offered != *segments
            && let Ok(Some(index)) = tokio::time::timeout(timeout, indices.next()).await
        {
            if let Ok(index) = index {
                offered.extend(&index.sealed & segments);
                timeout = INDEX_TIMEOUT;
            }
        }
        offered
    }

    /// Copies several of `segments` at once, and yields each with its result.
    pub fn copy_segments<'a>(
        &'a self,
        segments: impl Iterator<Item = (u64, Scope)> + Send + 'a,
    ) -> impl Stream<Item = (u64, Result<(), CopyError>)> + Send + 'a {
        let copy_segment =
            move |(segment, scope)| async move { (segment, self.copy_segment(segment, scope).await) };
        stream::iter(segments).map(copy_segment).buffer_unordered(self.concurrent_count)
    }

    /// Copies `segment` under the first seal whose chunks are served, and stores that seal. Without one, it copies what the
    /// unsealed manifests list, and succeeds only if that is the longest of all manifests.
    ///
    /// A stored seal identifies the served bytes, so it is never replaced. Another one then counts as an unsealed manifest.
    pub async fn copy_segment(&self, segment: u64, scope: Scope) -> Result<(), CopyError> {
        let history = self.history.clone();
        let stored = run_blocking(move || history.read_seal(segment)).await?.map(SealedOrUnsealed::Sealed);
        let (mut sources, mut failures) = (self.sources.rank_sources(), Vec::new());
        let (mut next, mut seen) = (stored.clone(), Vec::new());
        let is_adoptable = |manifest: &SealedOrUnsealed| {
            manifest.get_trust() == ChunkTrust::Seal
                && stored.as_ref().is_none_or(|stored| stored == manifest)
        };
        loop {
            if let Some(manifest) = next.filter(|manifest| !seen.contains(manifest)) {
                if let SealedOrUnsealed::Sealed(seal) = &manifest
                    && is_adoptable(&manifest)
                    && collect_failures(
                        self.copy_chunks(&manifest, scope, ChunkTrust::Seal).await,
                        &mut failures,
                    )?
                {
                    let (history, seal, is_new) = (self.history.clone(), seal.clone(), stored.is_none());
                    let result =
                        run_blocking(move || if is_new { seal.write_to(&*history) } else { Ok(()) }).await;
                    return Ok(result.map_err(HistoryError::from)?);
                }
                seen.push(manifest);
            }
            next = self.fetch_manifest(segment, &mut sources, &mut failures).await;
            if next.is_none() {
                break;
            }
        }
        // A source can shorten an unsealed manifest.
        seen.sort_by_key(|manifest| std::cmp::Reverse(*manifest.get_heights().end()));
        let is_usable = |manifest: &&SealedOrUnsealed| !is_adoptable(manifest) && scope == Scope::AllChunks;
        for manifest in seen.iter().filter(is_usable) {
            if collect_failures(
                self.copy_chunks(manifest, scope, ChunkTrust::Signatures).await,
                &mut failures,
            )? {
                if manifest.get_heights() == seen[0].get_heights() {
                    return Ok(());
                }
                break;
            }
        }
        Err(CopyError::Unavailable { subject: format!("segment {segment}"), failures })
    }

    /// Copies `chunk` from the first source that has it, unless the history does.
    pub async fn copy_chunk(&self, chunk: Chunk, trust: ChunkTrust) -> Result<(), CopyError> {
        let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let history = self.history.clone();
        if history.find_range(chunk.first_height).is_some()
            && run_blocking(move || chunk.check_records(&*history))
                .await
                .map_err(HistoryError::from)?
                .is_some()
        {
            return Ok(());
        }
        let (path, mut failures) = (chunk.format_path(&self.history.get_segment_layout()), Vec::new());
        let mut responses = pin!(fetch_hedged(self.sources.rank_sources(), &path));
        while let Some((source, response)) = responses.next().await {
            let error = match response {
                Ok(bytes) => match self.insert_chunk(chunk, bytes, trust).await? {
                    Ok(()) => return Ok(()),
                    Err(error) => describe_invalid_contents(error),
                },
                Err(error) => error,
            };
            failures.push(source.record_failure(&path, &error));
        }
        Err(CopyError::Unavailable {
            subject: format!("the chunk at height {}", chunk.first_height),
            failures,
        })
    }

    /// Verifies `bytes` as `chunk`, and inserts the certificates that the history lacks. The inner error is the source's.
    pub async fn insert_chunk(
        &self,
        chunk: Chunk,
        bytes: Bytes,
        trust: ChunkTrust,
    ) -> Result<Result<(), ChunkError>, CopyError> {
        let (history, sink) = (self.history.clone(), self.sink.clone());
        run_blocking(move || {
            let mut seed = [0; 32];
            getrandom::fill(&mut seed).expect("the operating system supplies entropy");
            let rng = &mut RandomGenerator::from_seed(seed);
            match chunk
                .accept_bytes(&*history, history.get_anchor(), &bytes, trust, rng)
                .map_err(HistoryError::from)?
            {
                Ok(accepted) => Ok(Ok(sink(accepted.absent, trust)?)),
                Err(error @ ChunkError::Conflict(_)) => Err(CopyError::Conflict(error)),
                Err(error) => Ok(Err(error)),
            }
        })
        .await
    }

    /// Returns the first valid manifest of `segment` that one of `sources` supplies, and removes those that have responded.
    async fn fetch_manifest(
        &self,
        segment: u64,
        sources: &mut Vec<Arc<TrackedSource>>,
        failures: &mut Vec<String>,
    ) -> Option<SealedOrUnsealed> {
        let path = format_manifest_path(segment);
        let mut responses = pin!(fetch_hedged(sources.clone(), &path));
        while let Some((source, response)) = responses.next().await {
            sources.retain(|other| !Arc::ptr_eq(other, &source));
            let anchor = self.history.get_anchor().clone();
            let verify_manifest = move || {
                SealedOrUnsealed::verify_encoding(&anchor, segment, &response?)
                    .map_err(describe_invalid_contents)
            };
            match run_blocking(verify_manifest).await {
                Ok(manifest) => return Some(manifest),
                Err(error) => failures.push(source.record_failure(&path, &error)),
            }
        }
        None
    }

    async fn copy_chunks(
        &self,
        manifest: &SealedOrUnsealed,
        scope: Scope,
        trust: ChunkTrust,
    ) -> Result<(), CopyError> {
        let stored = RangeInclusiveSet::from_iter(self.history.get_ranges());
        let is_in_scope = |heights: RangeInclusive<u64>| match (scope, trust == manifest.get_trust()) {
            (Scope::StoredChunks, _) => stored.overlaps(&heights),
            (Scope::AllChunks, is_own_trust) => is_own_trust || stored.gaps(&heights).next().is_some(),
        };
        let chunks =
            Vec::from_iter(manifest.iterate_chunks().filter(|chunk| is_in_scope(chunk.get_heights())));
        let copy_chunk = |chunk| self.copy_chunk(chunk, trust);
        stream::iter(chunks).map(Ok).try_for_each_concurrent(self.concurrent_count, copy_chunk).await
    }
}

fn describe_invalid_contents(error: impl ToString) -> SourceError {
    SourceError::InvalidContents(error.to_string())
}

/// Returns whether `result` is a success. Only an error that another source could avoid goes to `failures`.
fn collect_failures(result: Result<(), CopyError>, failures: &mut Vec<String>) -> Result<bool, CopyError> {
    match result {
        Err(CopyError::Unavailable { failures: causes, .. }) => {
            failures.extend(causes);
            Ok(false)
        }
        result => result.map(|()| true),
    }
}
