use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::{ControlLogId, Height};
use pelagic_types::message::PeerStatus;

use super::*;
use crate::test_support::{Fixture, create_position};

const HEAD: LogPosition = LogPosition { log: ControlLogId(1), index: 0 };

/// Returns the reasons of a ready member after `change`.
fn list_reasons(change: impl FnOnce(&mut ReadinessFacts)) -> Vec<UnreadyReason> {
    let mut facts = ReadinessFacts {
        state: State::Active,
        phase: SettlementPhase::Settled { head: HEAD },
        is_member: true,
        feed: FeedState::Timely,
        log: LogFacts { head: HEAD, ..LogFacts::default() },
        keys: KeyFacts { has_any_share: true, ..KeyFacts::default() },
        storage: StorageFacts { has_synced_history: true, has_intact_blobs: true, ..StorageFacts::default() },
    };
    change(&mut facts);
    facts.list_unready_reasons()
}

#[test]
fn each_missing_fact_is_one_reason() {
    type Change = fn(&mut ReadinessFacts);
    let cases: [(Change, UnreadyReason); 16] = [
        (|facts| facts.state = State::Recovering, UnreadyReason::UnfinishedRecovery),
        (|facts| facts.phase = SettlementPhase::OpenLog, UnreadyReason::OpenInstances),
        (|facts| facts.phase = SettlementPhase::OpenLocks { head: HEAD }, UnreadyReason::OpenInstances),
        (|facts| facts.phase = SettlementPhase::OpenVotes { head: HEAD }, UnreadyReason::UnseenVotes),
        (|facts| facts.log.is_outdated = true, UnreadyReason::OutdatedLog),
        (|facts| facts.log.has_unread_roster = true, UnreadyReason::UnreadRoster),
        (|facts| facts.log.was_registration_scheduled = true, UnreadyReason::OpenRegistration),
        (|facts| facts.keys.missing_share_epoch = Some(3), UnreadyReason::MissingShare { epoch: 3 }),
        (|facts| facts.keys.lacks_ceremony_key = true, UnreadyReason::MissingCeremonyKey),
        (|facts| facts.keys.lacks_floor = true, UnreadyReason::MissingFloor),
        (|facts| facts.keys.lacks_registered_key = true, UnreadyReason::MissingRegisteredKey),
        (|facts| facts.storage.stall = Some(UnreadyReason::StalledJob), UnreadyReason::StalledJob),
        (|facts| facts.storage.lacks_heights = true, UnreadyReason::MissingHeights),
        (|facts| facts.storage.has_synced_history = false, UnreadyReason::UnsyncedHistory),
        (|facts| facts.storage.has_intact_blobs = false, UnreadyReason::DamagedBlobs),
        (|facts| facts.storage.lacks_bundles = true, UnreadyReason::MissingBundles),
    ];
    assert_eq!(list_reasons(|_| {}), []);
    for (change, expected) in cases {
        assert_eq!(list_reasons(change), [expected]);
    }
}

#[test]
fn only_a_ceremony_that_opened_before_the_settled_head_is_awaited() {
    for (index, expected) in [(0, &[UnreadyReason::OpenCeremony][..]), (1, &[])] {
        let reasons = list_reasons(|facts| {
            facts.phase = SettlementPhase::Settled { head: create_position(1, 1) };
            let position = create_position(1, index);
            facts.log.running =
                Some(RunningCeremony { position, kind: CeremonyKind::Refresh, is_receiver: true });
        });
        assert_eq!(reasons, expected, "index {index}");
    }
}

#[test]
fn joiner_claims_readiness_and_awaits_its_handoff() {
    let reasons = list_reasons(|facts| {
        (facts.state, facts.is_member) = (State::Joining, false);
        facts.keys = KeyFacts::default();
    });
    assert_eq!(reasons, [UnreadyReason::AwaitedHandoff]);
    assert!(claims_readiness(&reasons));
}

#[test]
fn phases_follow_the_answers_of_a_quorum_and_the_final_height() {
    let (fixture, mut settlement) = (Fixture::new(4), Settlement::default());
    let epochs = fixture.create_epochs();
    let status = PeerStatus { voted_height: Height(12), ..PeerStatus::new(Bytes([0; 16]), HEAD) };
    for (answering_index, final_height, expected) in [
        (1, 11, SettlementPhase::OpenLog),
        (2, 11, SettlementPhase::OpenLocks { head: HEAD }),
        (2, 12, SettlementPhase::OpenVotes { head: HEAD }),
        (2, 27, SettlementPhase::OpenVotes { head: HEAD }),
        (2, 28, SettlementPhase::Settled { head: HEAD }),
    ] {
        settlement.record_answer(fixture.get_peer(answering_index), &status);
        settlement.advance_phase(&SettlementFacts {
            epochs: &epochs,
            next_log: HEAD.log,
            final_height: Height(final_height),
            recovered_height: Height(10),
            was_carry_over_due: false,
            pipeline_depth: 16,
            window_size: 64,
        });
        assert_eq!(settlement.get_phase(), expected, "final_height {final_height}");
    }
}
