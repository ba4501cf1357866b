//! Prunes the epochs that `--retained-epochs` excludes, and fetches their heights again when a client asks for them.
//!
//! Only a sealed segment is pruned. Its seal, variants and digests stay, so the relay gets back the bytes that it has
//! served, or none (H7).

use std::collections::VecDeque;
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pelagic_archive::{CopyError, Scope, hedge_attempts};
use pelagic_client::{EndpointError, PAGE_SIZE};
use pelagic_history::{History, HistoryError, RoundLocation};
use pelagic_segment::{Chunk, ChunkTrust, MAX_SEGMENT_HEIGHT_COUNT};
use rangemap::RangeInclusiveSet;
use tokio::sync::{mpsc, oneshot};

use crate::disk::access_disk;
use crate::segments::SegmentCopy;
use crate::upstream::{Upstream, Upstreams};

const PRUNING_INTERVAL: Duration = Duration::from_millis(500);
/// How many of the most recently requested chunks are not pruned.
const CACHED_CHUNK_COUNT: usize = 64;
/// How many requests fetch at once, and how many more may wait. The others get a 503.
const REQUEST_COUNTS: (usize, usize) = (8, 256);
/// After this long, a request gets a 503. Its download continues for as long again.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long the copy by hash runs alone. A source that hangs must not hide an upstream that has no seal, or another one.
const RANGE_DELAY: Duration = Duration::from_secs(3);
/// For how long a request to one upstream runs before the next one is asked too.
const UPSTREAM_DELAY: Duration = Duration::from_secs(1);
/// The pause after a pass over the corrupt variants, some of which no source may have.
const REPAIR_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Where old heights are stored, and where they come from.
pub(crate) struct Archive<'a> {
    pub(crate) history: &'a Arc<History>,
    pub(crate) segments: &'a SegmentCopy,
    pub(crate) upstreams: &'a Upstreams,
}

/// What a client needs.
pub(crate) enum Demand {
    Heights(RangeInclusive<u64>),
    Round(u64),
}

type QueuedDemand = (Demand, oneshot::Sender<()>);

/// The part that the request threads share.
pub(crate) struct Retention {
    epoch_count: NonZeroU64,
    /// The heights of each, newest first.
    cached_chunks: Mutex<VecDeque<RangeInclusive<u64>>>,
    demands: mpsc::Sender<QueuedDemand>,
}

/// The demands that [`Retention::serve_demands`] takes.
pub(crate) struct DemandQueue(mpsc::Receiver<QueuedDemand>);

impl Retention {
    pub(crate) fn new(epoch_count: NonZeroU64) -> (Self, DemandQueue) {
        let (demands, receiver) = mpsc::channel(REQUEST_COUNTS.1);
        (Self { epoch_count, cached_chunks: Mutex::default(), demands }, DemandQueue(receiver))
    }

    /// Makes `history` retain the epoch of its highest height, and `epoch_count` before it.
    pub(crate) fn update_first_height(&self, history: &History) -> Result<(), HistoryError> {
        let anchor = history.get_anchor();
        let epoch = history.get_highest_height().and_then(|height| anchor.compute_epoch(height)).unwrap_or(0);
        let height = anchor.compute_start_height(epoch.saturating_sub(self.epoch_count.get())).unwrap_or(0);
        history.raise_first_retained_height(height)
    }

    /// Returns once `history` can answer `demand`, or the attempt to fetch it has failed.
    pub(crate) async fn request_demand(&self, history: &History, demand: Demand) {
        if let Demand::Heights(heights) = &demand
            && self.list_absent_chunks(history, heights).is_empty()
        {
            return;
        }
        let (sender, receiver) = oneshot::channel();
        if self.demands.try_send((demand, sender)).is_ok() {
            let _ = tokio::time::timeout(REQUEST_TIMEOUT, receiver).await;
        }
    }

    /// Runs until storage fails.
    pub(crate) async fn serve_demands(
        &self,
        archive: &Archive<'_>,
        DemandQueue(mut queue): DemandQueue,
    ) -> Result<Infallible, HistoryError> {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some((demand, reply)) = queue.recv(), if running.len() < REQUEST_COUNTS.0 => running.push(async move {
                    if reply.is_closed() {
                        return Ok(());
                    }
                    tokio::time::timeout(REQUEST_TIMEOUT * 2, self.fetch_demand(archive, demand)).await.unwrap_or(Ok(()))
                }),
                Some(result) = running.next() => result?,
            }
        }
    }

    /// Runs until storage fails.
    pub(crate) async fn prune_history(&self, archive: &Archive<'_>) -> Result<Infallible, HistoryError> {
        loop {
            tokio::time::sleep(PRUNING_INTERVAL).await;
            let (history, ranges) = (archive.history.clone(), self.list_prunable(archive.history));
            if !ranges.is_empty() {
                access_disk(move || history.prune_heights(&ranges)).await.expect("pruning does not panic")?;
            }
        }
    }

    /// Rewrites the corrupt variants of pruned chunks while an upstream still has them. Runs until storage fails.
    pub(crate) async fn repair_variants(&self, archive: &Archive<'_>) -> Result<Infallible, HistoryError> {
        let (history, mut pause) = (archive.history, PRUNING_INTERVAL);
        loop {
            tokio::time::sleep(pause).await;
            let pruned = history
                .list_corrupt_variants()
                .into_iter()
                .filter(|height| *height < history.get_first_retained_height());
            let chunks = Vec::from_iter(
                pruned.filter_map(|height| history.get_segment_layout().compute_chunk_heights(height)),
            );
            pause = if chunks.is_empty() { PRUNING_INTERVAL } else { REPAIR_RETRY_INTERVAL };
            for heights in chunks {
                self.fetch_demand(archive, Demand::Heights(heights.clone())).await?;
                // With the served bytes stored again, the sealed chunk shows which of them are variants.
                if history.find_range(*heights.start()).is_some_and(|stored| stored.contains(heights.end()))
                    && let Err(CopyError::Storage(error)) = fetch_sealed_chunk(archive, &heights).await
                {
                    return Err(error);
                }
            }
        }
    }

    /// Returns the lowest heights to prune. They are few enough that new heights hardly wait for the file system.
    fn list_prunable(&self, history: &History) -> Vec<RangeInclusive<u64>> {
        let layout = history.get_segment_layout();
        let sealed = history.get_sealed_segments().into_iter().filter_map(|segments| {
            Some(
                *layout.compute_heights(*segments.start())?.start()
                    ..=*layout.compute_heights(*segments.end())?.end(),
            )
        });
        let mut prunable =
            &RangeInclusiveSet::from_iter(sealed) & &RangeInclusiveSet::from_iter(history.get_ranges());
        prunable.remove(history.get_first_retained_height()..=u64::MAX);
        self.cached_chunks.lock().iter().for_each(|heights| prunable.remove(heights.clone()));
        let limit_range = |remaining_count: &mut u64, heights: RangeInclusive<u64>| {
            let last = *heights.end().min(&(heights.start() + remaining_count.checked_sub(1)?));
            *remaining_count -= last - heights.start() + 1;
            Some(*heights.start()..=last)
        };
        prunable.into_iter().scan(MAX_SEGMENT_HEIGHT_COUNT, limit_range).collect()
    }

    /// Marks the pruned chunks that overlap `heights` as just requested, and returns those that lack one of `heights`.
    fn list_absent_chunks(
        &self,
        history: &History,
        heights: &RangeInclusive<u64>,
    ) -> Vec<RangeInclusive<u64>> {
        let (layout, mut cached) = (history.get_segment_layout(), self.cached_chunks.lock());
        let find_next = |chunk: &RangeInclusive<u64>| layout.compute_chunk_heights(chunk.end() + 1);
        let end = heights.end().saturating_add(1).min(history.get_first_retained_height());
        let chunks = std::iter::successors(layout.compute_chunk_heights(*heights.start()), find_next);
        let mut chunks =
            Vec::from_iter(chunks.take_while(|chunk| *chunk.start() < end).take(CACHED_CHUNK_COUNT));
        cached.retain(|chunk| !chunks.contains(chunk));
        chunks.iter().for_each(|chunk| cached.push_front(chunk.clone()));
        cached.truncate(CACHED_CHUNK_COUNT);
        chunks.retain(|chunk| {
            let stored = history.find_range(*chunk.start().max(heights.start()));
            !stored.is_some_and(|stored| stored.contains(chunk.end().min(heights.end())))
        });
        chunks
    }

    async fn fetch_demand(&self, archive: &Archive<'_>, demand: Demand) -> Result<(), HistoryError> {
        archive.segments.update_sources();
        let round = match demand {
            Demand::Heights(heights) => return self.fetch_heights(archive, heights).await,
            Demand::Round(round) => round,
        };
        // An upstream's answer only says where to look.
        let locate_round = |upstream: Arc<Upstream>| async move {
            match upstream.endpoint.fetch_json(&format!("/v1/rounds/{round}"), ROUND_TIMEOUT).await {
                Ok(document) => document["height"].as_u64(),
                Err(EndpointError::Status { next_height, .. }) => next_height,
                Err(_) => None,
            }
        };
        let upstreams = archive.upstreams.iterate_usable().map(|upstream| (UPSTREAM_DELAY, upstream));
        let mut heights = pin!(hedge_attempts(upstreams.collect(), locate_round));
        while let Some(height) = heights.next().await {
            let (history, first_height) =
                (archive.history.clone(), archive.history.get_anchor().get_first_height());
            let Some(height) = height.filter(|height| *height >= first_height) else { continue };
            self.fetch_heights(archive, first_height.max(height - 1)..=height).await?;
            let find_round = move || history.find_round(round, history.get_highest_height().unwrap_or(0));
            if access_disk(find_round).await.expect("the search does not panic")? != RoundLocation::Unknown {
                break;
            }
        }
        Ok(())
    }

    async fn fetch_heights(
        &self,
        archive: &Archive<'_>,
        heights: RangeInclusive<u64>,
    ) -> Result<(), HistoryError> {
        for chunk in self.list_absent_chunks(archive.history, &heights) {
            fetch_chunk(archive, &chunk).await?;
        }
        Ok(())
    }
}

/// Fetches the chunk of `heights` by its hash, and otherwise by their signatures from one upstream after another.
async fn fetch_chunk(archive: &Archive<'_>, heights: &RangeInclusive<u64>) -> Result<(), HistoryError> {
    let delays = [Duration::ZERO, RANGE_DELAY].into_iter().chain(std::iter::repeat(UPSTREAM_DELAY));
    let upstreams = std::iter::once(None).chain(archive.upstreams.iterate_usable().map(Some));
    let run_attempt = |upstream: Option<Arc<Upstream>>| match upstream {
        None => fetch_sealed_chunk(archive, heights).left_future(),
        Some(upstream) => fetch_chunk_by_range(archive, upstream, heights).right_future(),
    };
    let mut results = pin!(hedge_attempts(delays.zip(upstreams).collect(), run_attempt));
    while let Some(result) = results.next().await {
        if let Err(CopyError::Storage(error)) = result {
            return Err(error);
        }
        if archive.history.find_range(*heights.start()).is_some_and(|stored| stored.contains(heights.end())) {
            return Ok(());
        }
    }
    tracing::warn!(?heights, "no source supplies all these pruned heights as this relay has served them");
    Ok(())
}

async fn fetch_sealed_chunk(archive: &Archive<'_>, heights: &RangeInclusive<u64>) -> Result<(), CopyError> {
    let (copier, first_height) = (&archive.segments.copier, *heights.start());
    let segment = archive.history.get_segment_layout().compute_segment(first_height);
    let mut chunk = find_sealed_chunk(archive.history.clone(), first_height).await?;
    if chunk.is_none() {
        copier.copy_segment(segment, Scope::StoredChunks).await?;
        chunk = find_sealed_chunk(archive.history.clone(), first_height).await?;
    }
    let create_error =
        || CopyError::Unavailable { subject: format!("segment {segment}"), failures: Vec::new() };
    copier.copy_chunk(chunk.ok_or_else(create_error)?, ChunkTrust::Seal).await
}

/// Returns the chunk at `first_height`, if `history` has a seal of it.
async fn find_sealed_chunk(history: Arc<History>, first_height: u64) -> Result<Option<Chunk>, HistoryError> {
    let segment = history.get_segment_layout().compute_segment(first_height);
    let seal = access_disk(move || history.read_seal(segment)).await.expect("the read does not panic")?;
    Ok(seal.and_then(|seal| seal.find_chunk(first_height)))
}

/// Fetches `heights` from an `upstream` that may have no seal, another one, or a variant that the relay has lost.
async fn fetch_chunk_by_range(
    archive: &Archive<'_>,
    upstream: Arc<Upstream>,
    heights: &RangeInclusive<u64>,
) -> Result<(), CopyError> {
    let mut bytes = Vec::new();
    for from in heights.clone().step_by(PAGE_SIZE) {
        let limit = (from..=*heights.end()).take(PAGE_SIZE).count();
        let path = format!("/v1/certificates.bin?from={from}&limit={limit}");
        let Ok(page) = upstream.endpoint.download_body(&path, "*/*", REQUEST_TIMEOUT).await else {
            return Ok(());
        };
        bytes.extend_from_slice(&page);
    }
    let (history, heights) = (archive.history.clone(), heights.clone());
    let sealed = find_sealed_chunk(history.clone(), *heights.start()).await?;
    // Only a seal overrules a corrupt digest.
    let select_proof = move || {
        let restored = sealed.map(|chunk| chunk.restore_bytes(&*history, bytes.clone())).transpose()?;
        Ok::<_, HistoryError>(match sealed.zip(restored.flatten()) {
            Some((chunk, restored)) => (chunk, restored, ChunkTrust::Seal),
            None => {
                (Chunk::from_bytes(*heights.start(), heights.count(), &bytes), bytes, ChunkTrust::Signatures)
            }
        })
    };
    let (chunk, bytes, trust) = access_disk(select_proof).await.expect("the read does not panic")?;
    archive.segments.copier.insert_chunk(chunk, bytes.into(), trust).await.map(drop)
}
