//! Treats a suspension like a start (U2): the process may have resumed from a snapshot, whose original served more.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use pelagic_progress::{Hex, Nonce};

use crate::freshness::LIVENESS_TIMEOUT;
use crate::store::Store;

/// After a longer pause, every upstream's claim has expired too. Only the wall clock advances in every kind of suspension.
const MAX_PAUSE: Duration = LIVENESS_TIMEOUT;
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

/// Includes the time, since the kernel's generator may be part of the snapshot.
pub(crate) fn draw_nonce() -> io::Result<Nonce> {
    let mut nonce = Hex([0; 32]);
    getrandom::fill(&mut nonce.0).map_err(io::Error::other)?;
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    nonce.0[..8].copy_from_slice(&(time.as_nanos() as u64).to_le_bytes());
    Ok(nonce)
}

/// Renews the server's readiness. The server checks the deadline itself, since it can resume before this task.
pub(crate) async fn renew_readiness(store: &Store) -> io::Result<Infallible> {
    let mut deadline = SystemTime::now() + MAX_PAUSE;
    loop {
        store.server.set_ready_deadline(deadline);
        tokio::time::sleep(RENEWAL_INTERVAL).await;
        let now = SystemTime::now();
        if now > deadline {
            tracing::warn!(
                "the relay was suspended, or its clock has jumped; awaiting a new freshness proof"
            );
            let mut freshness = store.freshness.lock();
            freshness.replace_nonce(draw_nonce()?, Instant::now());
            store.server.set_ready(false);
        }
        deadline = now + MAX_PAUSE;
    }
}
