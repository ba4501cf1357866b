//! The rules that a run can disable, to show that the invariants depend on them.

/// A rule of the protocol. Labels refer to `docs/protocol.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A journal snapshot stores the decided bound that excludes the records which it drops.
    DurableBound,
    /// A journal snapshot stores the highest decision and the highest final certificate.
    DurableOutcome,
    /// A start raises the decided bound to the highest final certificate and decision on disk, even above a hole.
    BoundAcrossHoles,
    /// Only an outcome, which the journal then stores, raises that bound. Without: the name of a log file does too.
    BoundWithOutcome,
    /// The decided bound does not apply to receipts.
    ReceiptBelowBound,
    /// Replay enters a log only through the preceding log's seal, or a final certificate of its epoch.
    ContiguousReplay,
    /// Replay ends at a corrupt log file. It follows from contiguous-replay, and does not replace that rule.
    ReplayEndsAtCorruptLog,
    /// A CarryOver is decided in the log. Without: each member applies it at its own deadline.
    LoggedCarryOver,
    /// A log ends at its seal. Without: the running handoff can be activated after a CarryOver.
    SealEndsLog,
    /// Nobody signs in an epoch before its seal. Without: the current committee signs on.
    SealBeforeSigning,
    /// K1: `q` keys of an Open are fresh. Without: `q - 1` suffice.
    FreshKeyQuorum,
    /// K1: a registration is signed for one position. Without: a proposer replays the previous Open's.
    RegistrationPosition,
    /// K1: a key is durable before it is registered. Without: a restart loses it.
    DurableRegistration,
    /// S9: a ciphertext is durable before it is acknowledged. Without: a restart loses it.
    DurableAcknowledgement,
    /// S9: a receiver records one ciphertext per dealer. Without: a later acknowledgement replaces it.
    SingleAcknowledgement,
    /// K11: a receiver acknowledges an aggregate only if its excerpts yield its share of it.
    AggregateShareCheck,
    /// K11: an endorser requires every receiver's acknowledgement of an aggregate. Without: `q` suffice.
    AllAggregateAcknowledgements,
    /// K11: an endorser requires an aggregate to keep the group key.
    AggregateGroupKey,
    /// K11: an endorser requires its degree to be below `q`.
    AggregateDegree,
    /// K12: an endorser that does not skip a part verifies its completions and digests.
    PartCheck,
    /// K12: `q - f - m` endorsers skip a part, for the margin `m`. Without: one more does.
    PartHolderBound,
    /// K12: the leavers are among them.
    LeaversSkipParts,
    /// K4: an activated dealing covers every receiver. Without: a dishonest dealer needs only `q` acknowledgements.
    Completeness,
    /// R3: `q` endorsers store the bundles. Without: `q - 1` suffice.
    EndorsementQuorum,
    /// R3: `q - f - 1` endorsers skip the proof of an encryption. Without: `q - f` do.
    ExemptionBound,
    /// A bundle is deleted only if its ceremony is below the head. Without: whenever no live sharing names it.
    BundleEvidence,
    /// An endorser keeps the bundles while their sharing is live. Without: until a height is final under it.
    BundleRetention,
    /// Acknowledged ciphertexts stay while a share is missing. Without: until the ceremony ends.
    AcknowledgementRetention,
    /// S10: only a final height supersedes a sharing. Without: an activation does.
    RetentionUntilFinal,
    /// S10: a share, fresh key or ciphertext is erased only on a final certificate under a later sharing, or on the
    /// decision that abandons its ceremony. Without: if no sharing that is listed as live needs it.
    ErasureEvidence,
    /// S10: a key stays while the running ceremony names it.
    RunningKeyRetention,
    /// S10: a key stays while the position for which it is registered is undecided.
    PendingKeyRetention,
    /// S10: a key that nothing names is erased.
    KeyErasure,
    /// S10: the share of a superseded sharing is erased.
    ShareErasure,
    /// M3: a receiver without a registration gets its sub-shares under its authentication key. Without: it gets none.
    AuthenticationKeyFallback,
    /// M3: so does a member that stays. Without: it inherits its key from the source sharing.
    SingleUseKey,
    /// M4: the authentication key decrypts only ceremonies at or above a stored floor.
    Floor,
    /// M4: new keys start with a floor.
    FirstFloor,
    /// M4: only new keys do. Without: so does a member that returns.
    FloorOfNewKeys,
    /// M4: a member without a share does not count itself in the recovery that yields its floor.
    FloorQuorum,
    /// M4: a lost floor returns once the member may serve `latest`. Without: once any recovery has ended.
    FloorAfterCatchUp,
    /// M4: the floor rises before a share is erased.
    FloorRise,
    /// M4: it rises to the final sharing. Without: to the newest activated one.
    FloorEvidence,
    /// S20: a member repairs only shares at or above its floor.
    RepairFloor,
    /// M5: a launch key signs the decisions of the genesis log. Without: the vote key does.
    LaunchKey,
    /// M5: the launch key is erased after the seal.
    LaunchKeyErasure,
    /// M5: it stays until the seal is durable. Without: until it has signed.
    LaunchKeyRetention,
    /// S8: a recovery needs `q` answers. Without: `q - 1` suffice.
    PollQuorum,
    /// S8: only an answer with a share counts. Without: that of a retired member without its data does too.
    HolderAnswers,
    /// S8: a member signs in an epoch once its committee has answered. Without: once the sealed one has too.
    RecoveryPerEpoch,
    /// S8: it signs in the sealed epoch only once that committee has answered.
    NextCommitteeBeforeSigning,
    /// P5: with a certificate of the handoff height, it serves `latest` only once the next committee has answered.
    NextCommitteeBeforeLatest,
    /// Once the handoff height is final, the seal applies after answers from the staying members of any quorum of the
    /// next committee. Without: after `q` answers.
    EndedEpochAnswers,
    /// S18: a member verifies each proposed record that differs from its own before it signs a manifest.
    SealVerification,
    /// A record is accepted without its signatures only if a seal lists its hash.
    SealedHash,
    /// A server keeps its own variant beside the sealed one. Without: the sealed one replaces it.
    OwnVariant,
    /// S12: a leaver counts the successors that claim every height. Without: it counts those that are ready.
    ArchiveClaims,
    /// S5: a vote without a reservation leaves once a later commit has confirmed its own.
    ConfirmedVote,
    /// S5: so does the partial signature of a lock.
    ConfirmedLock,
    /// S17: a reserved vote leaves once the commit of its reservation is confirmed.
    ConfirmedReservation,
    /// S17: a member that starts with an unused reservation does not vote in view 0 of that height.
    Abstention,
    /// S17: nor in view 1, since S14 would need the version of its vote.
    AbstentionInSecondView,
    /// P5: a process serves `latest` only once the heights that its recovery found locked are final.
    LocksBeforeLatest,
    /// S6: only the first certificate of a commit needs no confirmation before its receipt. Without: none needs one.
    ConfirmedLowerCertificates,
}

/// The rules in force. The default is all of them.
#[derive(Debug, Clone, Copy, Default)]
pub struct Rules {
    /// One bit per rule.
    disabled_mask: u128,
}

impl Rules {
    /// How version 0.2 compacts its journal, replays its logs and erases.
    pub const VERSION_0_2: Self = Self::from_disabled(&[
        Rule::DurableBound,
        Rule::DurableOutcome,
        Rule::BoundAcrossHoles,
        Rule::ContiguousReplay,
        Rule::ReplayEndsAtCorruptLog,
        Rule::ErasureEvidence,
        Rule::BundleEvidence,
    ]);

    /// Returns all rules except the `disabled` ones.
    pub const fn from_disabled(disabled: &[Rule]) -> Self {
        let disabled_mask = match disabled {
            [] => 0,
            [first, others @ ..] => 1 << *first as u8 | Self::from_disabled(others).disabled_mask,
        };
        Self { disabled_mask }
    }

    pub(crate) fn is_enabled(self, rule: Rule) -> bool {
        self.disabled_mask >> rule as u8 & 1 == 0
    }
}
