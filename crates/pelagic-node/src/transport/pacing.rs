//! Spreads a large Background broadcast, such as a dealing, over time.
//!
//! A dealing to 400 peers is 15 MB. In one burst it fills the uplink's queue, or on a shared machine the
//! CPUs, ahead of the votes, and the receivers must buffer what they cannot verify yet
//! (`journal/node-runtime.md`).

use std::sync::Arc;
use std::time::Duration;

use pelagic_protocol::PeerId;
use tokio::time::{Instant, sleep_until};

use super::router::Router;

/// A broadcast of more bytes than this, over all recipients, is paced.
const BULK_SIZE: usize = 2 << 20;
const BYTES_PER_SECOND: f64 = 8e6;
/// A broadcast that would take longer at [`BYTES_PER_SECOND`] goes faster, to fit a ceremony's windows.
const MAX_DURATION: Duration = Duration::from_secs(4);
/// How many recipients share one wake-up of the sender.
const BATCH_SIZE: usize = 8;

/// Returns whether sending `payload` to `recipients` needs [`send_paced`].
pub(super) fn is_bulk(recipients: &[PeerId], payload: &[u8]) -> bool {
    recipients.len() * payload.len() > BULK_SIZE
}

/// Sends `payload` to a few recipients at a time. Each sender starts after its own identifier, so that
/// simultaneous broadcasts reach every receiver at an even rate.
pub(super) async fn send_paced(router: &Arc<Router>, mut recipients: Vec<PeerId>, payload: &Arc<[u8]>) {
    let own_id = router.credentials.get_peer_id();
    recipients.sort_unstable_by_key(|id| (*id < own_id, *id));
    let duration = Duration::from_secs_f64((recipients.len() * payload.len()) as f64 / BYTES_PER_SECOND);
    let interval = duration.min(MAX_DURATION) / recipients.len().div_ceil(BATCH_SIZE) as u32;
    let start = Instant::now();
    for (index, batch) in (0..).zip(recipients.chunks(BATCH_SIZE)) {
        sleep_until(start + interval * index).await;
        router.send_message(batch, payload);
    }
}
