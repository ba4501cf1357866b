use pelagic_protocol::{Config, FeedFault, UnreadyReason};
use serde_json::json;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(5);
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const IDLE: Option<FeedFault> = Some(FeedFault::Idle { duration: TIMEOUT });
const DISTANT: Option<FeedFault> = Some(FeedFault::Distant { last_height: 9, next_height: 51 });
const LATE: Option<FeedFault> = Some(FeedFault::Late { duration: TIMEOUT });

fn list_codes(change: impl FnOnce(&mut Observations)) -> Vec<&'static str> {
    list_problems(change).iter().map(|problem| problem.code).collect()
}

/// Returns the problems of a healthy member of 7 after `change`.
fn list_problems(change: impl FnOnce(&mut Observations)) -> Vec<Problem> {
    let status = json!({
        "state": "active", "final_height": 50, "epoch": 0, "handoff_height": 100, "epoch_length": 100,
        "member_index": 0, "committee_size": 7, "has_share": true, "can_delete_data": false, "term": 0, "collector_index": 0,
        "share_holder_margin": 2, "carried_over": false, "sealed_epoch": 1, "missing_height_count": 0,
    });
    let mut node = Observations {
        status: serde_json::from_value(status).unwrap(),
        quorum: 5,
        timing: FeedTiming::new(&Config::default(), ROUND_INTERVAL),
        finality_lag: Duration::ZERO,
        feed: FeedReport::default(),
        wait_duration: Duration::ZERO,
        final_age: Duration::ZERO,
        reachable_count: 7,
        other_version_count: 0,
        other_anchor_count: 0,
        seeds: AnnouncementCounts::default(),
        duplicate: None,
        sentry_faults: Vec::new(),
        upgrade_problems: UpgradeProblems::default(),
    };
    change(&mut node);
    node.list_problems()
}

#[test]
fn each_cause_has_one_code() {
    assert_eq!(list_codes(|node| node.other_anchor_count = 3), ["wrong_anchor"]);
    assert_eq!(list_codes(|node| node.status.diagnostics.is_seal_unavailable = true), ["anchor_required"]);
    assert_eq!(
        list_codes(|node| (node.status.diagnostics.lacks_anchor, node.seeds.other_version_count) = (true, 1))
            .last(),
        Some(&"anchor_required")
    );
    assert_eq!(
        list_codes(|node| {
            (node.status.state, node.reachable_count) = (State::Recovering, 1);
            node.status.diagnostics.unready_reasons = vec![UnreadyReason::UnfinishedRecovery];
        }),
        ["catching_up"]
    );
    assert_eq!(list_codes(|node| (node.reachable_count, node.wait_duration) = (4, TIMEOUT)), ["no_quorum"]);
    assert_eq!(
        list_codes(|node| (node.status.diagnostics.holder_surplus, node.wait_duration) = (-1, TIMEOUT)),
        ["no_quorum"]
    );
    assert_eq!(list_codes(|node| node.wait_duration = TIMEOUT), ["stalled"]);
    assert_eq!(list_codes(|node| node.status.diagnostics.lag_height_count = 17), ["behind"]);
    assert_eq!(
        list_codes(
            |node| (node.feed.orphan_duration, node.status.diagnostics.feed_fault) = (TIMEOUT, DISTANT)
        ),
        ["chain_diverged"]
    );
    assert_eq!(list_codes(|node| node.status.diagnostics.feed_fault = IDLE), ["no_blocks"]);
    assert_eq!(list_codes(|node| node.status.diagnostics.feed_fault = LATE), ["late_blocks"]);
    assert_eq!(
        list_codes(|node| (node.status.diagnostics.feed_fault, node.feed.orphan_duration) = (LATE, TIMEOUT)),
        ["chain_diverged"]
    );
    assert_eq!(list_codes(|node| node.status.diagnostics.feed_fault = DISTANT), ["no_blocks"]);
    assert_eq!(list_codes(|node| node.finality_lag = TIMEOUT + ROUND_INTERVAL), ["slow_finality"]);
    assert_eq!(
        list_codes(|node| (node.finality_lag, node.wait_duration) = (TIMEOUT * 2, TIMEOUT)),
        ["stalled"]
    );
}

#[test]
fn each_unready_reason_has_one_code() {
    for (reason, expected_code) in [
        (UnreadyReason::MissingShare { epoch: 1 }, "no_share"),
        (UnreadyReason::StalledJournal, "disk_stalled"),
        (UnreadyReason::OutdatedLog, "behind"),
        (UnreadyReason::MissingCeremonyKey, "no_key"),
        (UnreadyReason::MissingFloor, "no_key"),
        (UnreadyReason::MissingRegisteredKey, "no_key"),
        (UnreadyReason::OpenInstances, "restoring"),
        (UnreadyReason::OpenCeremony, "restoring"),
        (UnreadyReason::UnseenVotes, "restoring"),
        (UnreadyReason::AwaitedHandoff, "joining"),
        (UnreadyReason::OpenRegistration, "restoring"),
        (UnreadyReason::UnreadRoster, "restoring"),
        (UnreadyReason::StalledStorage, "disk_stalled"),
        (UnreadyReason::StalledJob, "behind"),
        (UnreadyReason::FailingVault, "vault_failing"),
        (UnreadyReason::MissingHeights, "backfilling"),
        (UnreadyReason::UnsyncedHistory, "restoring"),
        (UnreadyReason::MissingBundles, "restoring"),
        (UnreadyReason::DamagedBlobs, "restoring"),
    ] {
        assert_eq!(
            list_codes(|node| node.status.diagnostics.unready_reasons = vec![reason]),
            [expected_code]
        );
    }
}

#[test]
fn holders_that_are_unready_still_make_a_quorum() {
    let codes = list_codes(|node| {
        (node.status.share_holder_margin, node.wait_duration) = (Some(-1), TIMEOUT);
    });
    assert_eq!(codes, ["stalled"]);
}

#[test]
fn member_is_unready_until_a_submitted_block_is_final_in_the_same_version() {
    assert_eq!(
        list_codes(|node| node.status.diagnostics.feed_fault = Some(FeedFault::Untested)),
        ["no_blocks"]
    );
    let other_version = Some(FeedFault::OtherVersion { height: 50 });
    assert_eq!(list_codes(|node| node.status.diagnostics.feed_fault = other_version), ["chain_diverged"]);
}

#[test]
fn isolated_joiner_or_leaver_has_no_quorum() {
    for (state, final_age, expected) in [
        (State::Joining, TIMEOUT, &["no_quorum"][..]),
        (State::Active, TIMEOUT, &["no_quorum"]),
        (State::Joining, Duration::ZERO, &[]),
        (State::Retired, TIMEOUT, &[]),
    ] {
        let codes = list_codes(|node| {
            (node.status.state, node.status.member_index) = (state, None);
            (node.reachable_count, node.final_age) = (4, final_age);
        });
        assert_eq!(codes, expected, "{state:?}, final_age {final_age:?}");
    }
}

#[test]
fn leaver_has_no_quorum_in_a_stall_for_want_of_share_holders() {
    for (margin, final_age, expected) in
        [(-1, TIMEOUT, &["no_quorum"][..]), (0, TIMEOUT, &[]), (-1, Duration::ZERO, &[])]
    {
        let codes = list_codes(|node| {
            (node.status.member_index, node.status.diagnostics.holder_surplus, node.final_age) =
                (None, margin, final_age);
        });
        assert_eq!(codes, expected, "margin {margin}, final_age {final_age:?}");
    }
}

#[test]
fn wrong_wire_version_precedes_the_missing_quorum() {
    assert_eq!(
        list_codes(|node| (node.other_version_count, node.reachable_count) = (3, 4)),
        ["wrong_wire_version", "no_quorum"]
    );
    assert_eq!(list_codes(|node| (node.other_version_count, node.reachable_count) = (2, 4)), ["no_quorum"]);
}

#[test]
fn batch_may_be_unfinished_for_one_interval() {
    let codes = list_codes(|node| {
        node.timing.max_block_interval = ROUND_INTERVAL * 32;
        node.finality_lag = node.timing.max_block_interval;
    });
    assert!(codes.is_empty(), "{codes:?}");
}

#[test]
fn tolerated_faults_and_idle_non_members_have_none() {
    assert!(list_codes(|node| (node.reachable_count, node.other_anchor_count) = (5, 2)).is_empty());
    assert!(list_codes(|node| node.feed.orphan_count = 100).is_empty());
    assert!(
        list_codes(|node| (node.status.member_index, node.status.diagnostics.feed_fault) = (None, IDLE))
            .is_empty()
    );
}
