//! The heights that the server may serve.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use pelagic_history::History;
use tokio::sync::{Mutex, watch};

use crate::{ApiError, Host};

/// How far the host has got.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// The highest height that may be served. It never decreases (A2).
    pub(crate) final_height: Option<u64>,
    /// When `final_height` last advanced. A height stored before the start has no known time.
    pub(crate) advance_time: Option<Instant>,
    /// Whether the host has caught up, so that `final_height` is the chain's latest.
    pub(crate) is_ready: bool,
    /// After this time, `is_ready` no longer holds.
    ready_deadline: Option<SystemTime>,
}

impl Progress {
    /// Returns an error unless the host had caught up. Only then does this snapshot show that a height is not final.
    pub(crate) fn check_ready(&self) -> Result<(), ApiError> {
        if self.is_ready { Ok(()) } else { Err(ApiError::catching_up()) }
    }
}

pub(crate) struct ChainView {
    host: Arc<dyn Host>,
    history: OnceLock<Arc<History>>,
    progress: watch::Sender<Progress>,
    /// Lets concurrent requests for an unsynced height share one `fsync`.
    sync_lock: Mutex<()>,
}

impl ChainView {
    pub(crate) fn new(host: Arc<dyn Host>) -> Self {
        let (history, progress, sync_lock) = Default::default();
        Self { host, history, progress, sync_lock }
    }

    pub(crate) fn attach_history(&self, history: Arc<History>) {
        let highest_height = history.get_highest_height();
        assert!(self.history.set(history).is_ok(), "a history is already attached");
        self.progress
            .send_modify(|progress| progress.final_height = progress.final_height.max(highest_height));
    }

    /// Returns whether `height` is a new final height.
    pub(crate) fn publish_height(&self, height: u64) -> bool {
        self.progress.send_if_modified(|progress| {
            let is_higher = Some(height) > progress.final_height;
            if is_higher {
                progress.final_height = Some(height);
                progress.advance_time = Some(Instant::now());
            }
            is_higher
        })
    }

    /// Returns whether the readiness has changed.
    pub(crate) fn set_ready(&self, is_ready: bool) -> bool {
        self.progress
            .send_if_modified(|progress| std::mem::replace(&mut progress.is_ready, is_ready) != is_ready)
    }

    pub(crate) fn set_ready_deadline(&self, deadline: SystemTime) {
        self.progress.send_modify(|progress| progress.ready_deadline = Some(deadline));
    }

    /// Returns once `min_height` is final, or after `timeout`.
    pub(crate) async fn wait_for_height(&self, min_height: Option<u64>, timeout: Duration) {
        let has_min_height = |progress: &Progress| progress.final_height >= min_height;
        if !has_min_height(&self.get_progress()) {
            let _ = tokio::time::timeout(timeout, self.progress.subscribe().wait_for(has_min_height)).await;
        }
    }

    /// Rejects the start of a range or stream that precedes the chain.
    pub(crate) fn check_from_height(&self, from: u64) -> Result<(), ApiError> {
        let first_height = self.get_history()?.get_anchor().get_first_height();
        if from < first_height {
            return Err(ApiError::invalid_parameter(format!(
                "from {from} is below first_height {first_height}"
            )));
        }
        Ok(())
    }

    pub(crate) fn get_history(&self) -> Result<&Arc<History>, ApiError> {
        let message = "the server has no trust anchor yet: the genesis ceremony is unfinished";
        self.history.get().ok_or_else(|| ApiError::unavailable("catching_up", message))
    }

    pub(crate) fn get_progress(&self) -> Progress {
        let mut progress = *self.progress.borrow();
        progress.is_ready &= progress.ready_deadline.is_none_or(|deadline| SystemTime::now() <= deadline);
        progress
    }

    /// Returns the longest run of up to `limit` heights from `from` that may be served, after making
    /// it durable (A1). It returns `None` if `from` is not final yet, and an error if it is missing or that is unknown.
    pub(crate) async fn prepare_range(
        &self,
        from: u64,
        limit: u64,
    ) -> Result<Option<RangeInclusive<u64>>, ApiError> {
        let history = self.get_history()?;
        let progress = self.get_progress();
        let Some(final_height) = progress.final_height.filter(|&height| height >= from) else {
            return progress.check_ready().map(|()| None);
        };
        if from < history.get_first_retained_height() {
            self.host.restore_heights(from..=from.saturating_add(limit - 1).min(final_height)).await;
        }
        let stored = history.find_range(from).ok_or_else(|| ApiError::history_unavailable(from))?;
        let heights = from..=from.saturating_add(limit - 1).min(final_height).min(*stored.end());
        self.sync_heights(&heights).await?;
        Ok(Some(heights))
    }

    /// Makes the stored ones of `heights` durable.
    pub(crate) async fn sync_heights(&self, heights: &RangeInclusive<u64>) -> Result<(), ApiError> {
        let history = self.get_history()?;
        if !history.needs_sync(heights) {
            return Ok(());
        }
        let _sync_guard = self.sync_lock.lock().await;
        if history.needs_sync(heights) {
            let history = Arc::clone(history);
            // The task is cancelled only when the runtime stops, which drops this future too.
            let Ok(result) = tokio::task::spawn_blocking(move || history.sync()).await else {
                return std::future::pending().await;
            };
            result?;
        }
        Ok(())
    }
}
