//! Runs redundant attempts, so that a slow one delays the result only briefly.

use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt, stream};

/// Yields the results of `attempts` as they end. The first starts at once. Each other starts its delay after the preceding
/// one, or when the caller asks for another result. None is cancelled before the stream is dropped.
pub fn hedge_attempts<F: Future>(attempts: Vec<(Duration, F)>) -> impl Stream<Item = F::Output> {
    let state = (attempts.into_iter().peekable(), FuturesUnordered::new());
    stream::unfold(state, |(mut waiting, mut running)| async move {
        loop {
            running.extend(waiting.next().map(|(_, attempt)| attempt));
            let result = match waiting.peek().map(|(delay, _)| *delay) {
                Some(delay) => tokio::time::timeout(delay, running.next()).await,
                None => Ok(running.next().await),
            };
            if let Ok(result) = result {
                return Some((result?, (waiting, running)));
            }
        }
    })
}
