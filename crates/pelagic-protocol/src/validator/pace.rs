//! Derives the pace of background traffic from the replica's progress.

use pelagic_types::identifiers::Height;

use crate::ceremony::dkg::Ceremonies;
use crate::context::RootContext;
use crate::pacing::{ChainProgress, Planner};
use crate::replica::Replica;
use crate::sync::Downloader;

pub(super) fn describe_progress(
    replica: &Replica,
    ceremonies: &mut Ceremonies,
    lacks_bundles: bool,
) -> ChainProgress {
    let (log, ledger, blocks) = (replica.get_log(), replica.get_ledger(), replica.get_blocks());
    let open = log.get_running().map(|running| &running.open);
    ChainProgress {
        log: log.get_head().log,
        running_ceremony: open.map(|open| open.header.kind),
        is_refresh_light: ceremonies.is_refresh_light(),
        is_registering_for_scheduled_refresh: ceremonies.is_registering_for_scheduled_refresh(),
        is_backfilling: lacks_bundles || ledger.get_highest_missing().is_some(),
        missing_height_count: ledger.count_missing(),
        missing_recent_count: ledger.count_missing_recent(),
        final_height: ledger.get_final_height(),
        pending_height: blocks.iterate_blocks().next_back().map(|block| Height(block.height)),
    }
}

/// Plans for what the `downloader` still lacks.
pub(super) fn update_pace(
    context: &mut RootContext,
    planner: &mut Planner,
    progress: ChainProgress,
    downloader: &mut Downloader,
) {
    let outstanding_size = downloader.get_outstanding_size();
    let mut plan = planner.update_plan(context.now, progress, outstanding_size);
    // The genesis and a stall have no finality to protect.
    if plan.has_ceremony_traffic && progress.running_ceremony.is_some() {
        plan.upload_limit = plan.upload_limit.min(downloader.compute_upload_limit(context));
    }
    if plan.has_ceremony_traffic && !context.pace.has_ceremony_traffic() {
        let round_trip = context.estimate_quorum_round_trip();
        context.get_environment_mut().pace.restart_slow_start(round_trip);
    }
    context.get_environment_mut().pace.set_plan(plan);
    context.update_pace_limit();
    context.get_environment_mut().adapt_batching(outstanding_size);
}
