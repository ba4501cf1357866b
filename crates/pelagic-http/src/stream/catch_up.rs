//! Sends stored heights to a subscriber until it is up to date.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{MAX_BATCH_SIZE, Subscriber};
use crate::batch::{Batch, Encoding};
use crate::state::State;

const BACKFILL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Writes `unsent`, then the stored heights from the subscriber's `next_height`, and makes it live.
///
/// Any error disconnects the subscriber, which resumes with `Last-Event-ID`.
pub(super) async fn catch_up_subscriber(
    state: Arc<State>,
    subscriber: Subscriber,
    unsent: Bytes,
) -> io::Result<()> {
    let Subscriber { socket, mut next_height, permit } = subscriber;
    let mut socket = TcpStream::from_std(socket)?;
    write_bytes(&state, &mut socket, &unsent).await?;
    drop(unsent);
    while Some(next_height) <= state.get_progress().final_height {
        let batch = timeout(state.config.write_timeout, wait_for_batch(&state, next_height)).await?;
        let (events, event_count) =
            batch.get_slice(next_height, MAX_BATCH_SIZE).expect("the batch starts at `next_height`");
        write_bytes(&state, &mut socket, events).await?;
        state.counters.deliveries.add(event_count);
        next_height += event_count;
        // A fast reader of old heights would otherwise hold the thread for its whole time slice.
        tokio::task::yield_now().await;
    }
    state.broadcaster.add_subscriber(&state, Subscriber { socket: socket.into_std()?, next_height, permit })
}

/// Returns a batch that starts at the final height `from`. If that is missing, it waits for backfill.
async fn wait_for_batch(state: &State, from: u64) -> Batch {
    loop {
        if let (Ok(Some(heights)), Ok(history)) =
            (state.prepare_range(from, MAX_BATCH_SIZE).await, state.get_history())
            && let Ok(batch) = Batch::read(history, heights, Encoding::Event)
            && batch.get_slice(from, MAX_BATCH_SIZE).is_some()
        {
            return batch;
        }
        sleep(BACKFILL_POLL_INTERVAL).await;
    }
}

async fn write_bytes(state: &State, socket: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
    let result = timeout(state.config.write_timeout, socket.write_all(bytes))
        .await
        .unwrap_or_else(|elapsed| Err(elapsed.into()));
    if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
        state.counters.slow_subscribers.add(1);
    }
    result
}
