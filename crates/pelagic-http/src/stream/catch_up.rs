//! Sends stored heights to a subscriber until it is up to date.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::subscriber::{MAX_BATCH_SIZE, StreamContext, Subscriber};
use crate::batch::Encoding;

const BACKFILL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Writes `unsent`, then the stored heights from the subscriber's `next_height`.
///
/// Any error disconnects the subscriber, which resumes with `Last-Event-ID`.
pub(super) async fn catch_up_subscriber(
    context: &StreamContext,
    subscriber: Subscriber,
    unsent: Bytes,
) -> io::Result<Subscriber> {
    let Subscriber { socket, mut next_height, readiness_deadline, permit } = subscriber;
    let mut socket = TcpStream::from_std(socket)?;
    write_bytes(context, &mut socket, &unsent).await?;
    drop(unsent);
    while Some(next_height) <= context.chain.get_progress().final_height {
        let (events, event_count) =
            timeout(context.config.write_timeout, wait_for_events(context, next_height)).await?;
        write_bytes(context, &mut socket, &events).await?;
        context.metrics.deliveries.inc_by(event_count);
        next_height += event_count;
        // A fast reader of old heights would otherwise hold the thread for its whole time slice.
        tokio::task::yield_now().await;
    }
    Ok(Subscriber { socket: socket.into_std()?, next_height, readiness_deadline, permit })
}

/// Returns the events from the final height `from`, and their count. If that is missing, it waits for backfill.
async fn wait_for_events(context: &StreamContext, from: u64) -> (Bytes, u64) {
    loop {
        if let (Ok(Some(heights)), Ok(history)) =
            (context.chain.prepare_range(from, MAX_BATCH_SIZE).await, context.chain.get_history())
            && let count = heights.end() - from + 1
            && let Ok(batch) = context.page_cache.get_batch(history, from, count, u64::MAX, Encoding::Event)
            && let Some((events, event_count)) = batch.get_slice(from, count)
        {
            return (batch.share_slice(events), event_count);
        }
        sleep(BACKFILL_POLL_INTERVAL).await;
    }
}

/// The kernel fails the write once the subscriber has accepted no byte for `write_timeout`.
async fn write_bytes(context: &StreamContext, socket: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
    let result = socket.write_all(bytes).await;
    if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
        context.metrics.slow_subscribers.inc();
    }
    result
}
