//! Copies the archive from the configured `history_sources`, oldest first, while the peers supply it newest first.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use pelagic_archive::{Copier, CopyError, Scope, Source};
use pelagic_protocol::{Input, State};
use pelagic_storage::DataDirectory;
use rangemap::RangeInclusiveSet;

use crate::runtime::commands::{DriverHandle, Stopped};

/// No congestion controller paces these downloads, so at most 760 KiB may queue ahead of a vote.
const CONCURRENT_CHUNK_COUNT: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a pass that has left a segment incomplete.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Runs until the node stops.
pub(crate) async fn copy_from_sources(
    sources: Vec<Source>,
    directory: Arc<DataDirectory>,
    driver: DriverHandle,
) -> Result<(), Stopped> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = driver.get_status().await?;
        // The state machine takes in only the heights below its final one.
        let (Some(history), Some(final_height), 1..) =
            (directory.get_history(), status.final_height, status.missing_height_count)
        else {
            continue;
        };
        if status.state == State::Retired {
            continue;
        }
        let (sink_driver, layout) = (driver.clone(), history.get_segment_layout());
        let sink_history = history.clone();
        let deliver_chunk = move |certificates, trust| {
            sink_driver
                .deliver_input(Input::VerifiedChunk(sink_history.select_unchanged(certificates, trust)?));
            Ok(())
        };
        let copier = Copier::new(history.clone(), Arc::new(deliver_chunk), CONCURRENT_CHUNK_COUNT);
        copier.set_sources(sources.clone());
        let gaps = history.get_gaps(final_height).into_iter();
        let mut incomplete = RangeInclusiveSet::from_iter(
            gaps.map(|gap| layout.compute_segment(*gap.start())..=layout.compute_segment(*gap.end())),
        );
        incomplete.remove(layout.count_ended_segments(final_height)..=u64::MAX);
        let offered = copier.filter_offered(&incomplete).await.into_iter().flatten();
        let is_incomplete = |segment: &u64| !history.list_complete_segments().contains(segment);
        let mut results = pin!(
            copier.copy_segments(offered.filter(is_incomplete).map(|segment| (segment, Scope::AllChunks)))
        );
        while let Some((segment, result)) = results.next().await {
            match result {
                Ok(()) if history.get_sealed_segments().contains(&segment) => {
                    driver.deliver_input(Input::SealStored(segment))
                }
                Ok(()) | Err(CopyError::Unavailable { .. }) => {}
                Err(CopyError::Storage(error)) => {
                    driver.stop_node(Err(error.into()));
                    return Ok(());
                }
                Err(CopyError::Conflict(error)) => report_conflict(&driver, error),
            }
            // The chunks must not queue up before a busy state machine.
            driver.get_status().await?;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Has the state machine compare both certificates with its history, which stops the node with evidence (S8).
fn report_conflict(driver: &DriverHandle, error: pelagic_segment::ChunkError) {
    tracing::error!(%error, "a source of the history contradicts this node");
    if let pelagic_segment::ChunkError::Conflict(pair) = error {
        pair.iter()
            .for_each(|certificate| driver.deliver_input(Input::FinalCertificate(certificate.encode())));
    }
}
