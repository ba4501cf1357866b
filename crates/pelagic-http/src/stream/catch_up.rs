//! Reads old heights for a subscriber. It runs on a request thread, so that a broadcast thread never waits for them.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use super::StreamContext;
use super::framing::{Closure, Framing};
use crate::batch::RecordScope;

const BACKFILL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The frames of consecutive heights.
pub(super) struct StoredFrames {
    pub(super) heights: RangeInclusive<u64>,
    pub(super) bytes: Bytes,
}

/// Returns the frames of the first of the final `heights`. If that is missing, it waits for backfill.
pub(super) async fn read_stored_frames(
    context: &StreamContext,
    framing: Framing,
    heights: RangeInclusive<u64>,
) -> Result<StoredFrames, Closure> {
    let (from, limit) =
        (*heights.start(), heights.take(framing.get_max_batch_size() as usize).count() as u64);
    let wait_for_frames = async {
        loop {
            if let (Ok(Some(heights)), Ok(history)) =
                (context.chain.prepare_range(from, limit).await, context.chain.get_history())
                && let count = heights.end() - from + 1
                && let Ok(batch) = context.page_cache.get_batch(
                    history,
                    from,
                    count,
                    u64::MAX,
                    framing.get_encoding(),
                    RecordScope::All,
                )
                && let Some((frames, count)) = batch.get_slice(from, count)
            {
                return StoredFrames { heights: from..=from + (count - 1), bytes: batch.share_slice(frames) };
            }
            sleep(BACKFILL_POLL_INTERVAL).await;
        }
    };
    let result = timeout(context.config.write_timeout, wait_for_frames).await;
    result.map_err(|_| Closure::new(Closure::TRY_AGAIN_LATER, "history_unavailable"))
}
