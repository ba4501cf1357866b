//! Stores verified certificates and publishes them to clients.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pelagic_certificate::FinalCertificate;
use pelagic_history::{History, HistoryError, REREAD_INTERVAL, Scrubber};
use pelagic_http::Server;
use pelagic_progress::Progress;
use pelagic_segment::ChunkTrust;

use crate::disk::access_disk;
use crate::freshness::{Freshness, Poll};
use crate::retention::Retention;
use crate::segments::SegmentCopy;
use crate::upstream::{Upstream, Upstreams};

const FIRST_SCRUB_DELAY: Duration = Duration::from_secs(5);

pub(crate) struct Store {
    pub(crate) history: Arc<History>,
    pub(crate) server: Server,
    pub(crate) freshness: Arc<Mutex<Freshness>>,
    pub(crate) upstreams: Arc<Upstreams>,
    pub(crate) segments: SegmentCopy,
    /// Absent if the relay keeps every height.
    pub(crate) retention: Option<Arc<Retention>>,
}

impl Store {
    /// Makes `certificates`, which are in ascending order, durable and then servable. It skips pruned heights, and other
    /// variants of sealed ones.
    pub(crate) async fn add_certificates(
        &self,
        mut certificates: Vec<FinalCertificate>,
    ) -> Result<(), HistoryError> {
        certificates
            .retain(|certificate| certificate.body.height >= self.history.get_first_retained_height());
        let Some(height) = certificates.last().map(|certificate| certificate.body.height) else {
            return Ok(());
        };
        let (history, retention) = (Arc::clone(&self.history), self.retention.clone());
        let write = move || {
            history.insert_unchanged(certificates, ChunkTrust::Signatures)?;
            history.sync()?;
            retention.iter().try_for_each(|retention| retention.update_first_height(&history))
        };
        access_disk(write).await.expect("the write does not panic")?;
        self.server.publish_height(height);
        self.update_freshness(|freshness| freshness.handle_stored_height(height, Instant::now()));
        Ok(())
    }

    /// Rereads the history until storage fails. A corrupt record becomes missing, and backfill repairs it.
    pub(crate) async fn scrub_history(&self) -> Result<Infallible, HistoryError> {
        let (mut scrubber, mut deadline) = (Scrubber::default(), Instant::now() + FIRST_SCRUB_DELAY);
        loop {
            tokio::time::sleep(deadline.saturating_duration_since(Instant::now()).min(REREAD_INTERVAL)).await;
            let history = Arc::clone(&self.history);
            let scrub = move || {
                history.reread_missing_records()?;
                if Instant::now() >= deadline {
                    deadline = scrubber.scrub_records(&history).map(|delay| Instant::now() + delay)?;
                }
                Ok::<_, HistoryError>((scrubber, deadline))
            };
            (scrubber, deadline) = access_disk(scrub).await.expect("the scrub does not panic")?;
        }
    }

    /// See [`Freshness::handle_progress`].
    pub(crate) fn handle_progress(&self, upstream: &Upstream, poll: &Poll, progress: &Progress) -> bool {
        self.update_freshness(|freshness| {
            freshness.handle_progress(upstream.id, poll, progress, Instant::now())
        })
    }

    /// Lets the server answer `latest` if the relay has caught up through `update` (U2).
    fn update_freshness<T>(&self, update: impl FnOnce(&mut Freshness) -> T) -> T {
        let mut freshness = self.freshness.lock();
        let had_caught_up = freshness.has_caught_up();
        let result = update(&mut freshness);
        if freshness.has_caught_up() && !had_caught_up {
            self.server.set_ready(true);
            tracing::info!(final_height = freshness.get_final_height(), "relay has caught up");
        }
        result
    }
}
