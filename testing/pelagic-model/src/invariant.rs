//! The invariants of all models.

/// A condition that holds in every state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Invariant {
    /// P1: no height has certificates for two blocks.
    SingleBlock,
    /// S14: only one version of a block hash has a vote quorum in views 0 and 1.
    SingleVersion,
    /// P1: no log has two seals.
    SingleSeal,
    /// P1: each final certificate, and each correct member, has its epoch's committee and a sharing of its lineage.
    SingleLineage,
    /// P2: the correct members' shares of an activated sharing interpolate to the group's secret.
    SingleGroupKey,
    /// A correct member holds each final certificate or decision, unless the correct members can sign it again.
    Availability,
    /// A member knows each live sharing that was activated below its head, from where it fetches entries.
    CompleteView,
    /// S10: no correct member erases its share of a live sharing.
    ShareRetention,
    /// P7: each correct member of a live sharing with at most `f` faulty members holds its share, or can derive it
    /// with the help of the sharing's correct members alone.
    Recoverability,
    /// The dishonest members' keys, and all keys older than an Open, disclose at most `2 f` shares of its sharing.
    Secrecy,
    /// The dishonest members, all authentication keys, and the disks of all members that have caught up, yield at most `2 f` shares of a
    /// superseded sharing.
    Erasure,
    /// M5: once `f + 1` correct founders have the seal, all disks and all `identity.json` files together yield fewer than
    /// `q` keys that can sign another.
    ForwardSecureGenesis,
    /// P5: a process serves no `latest` below a height that was final when it started.
    MonotonicReads,
    /// S8: a process that signs in an epoch has a certificate of the last height, up to that epoch's end, that was
    /// final when it started.
    RecoveredHeights,
    /// P6: any `q` correct members of the next height's committee can recover without an answer from anyone else.
    Progress,
    /// S18: no seal covers an invalid certificate, and no correct member stores one.
    ValidRecords,
    /// A server that keeps its disk never replaces a certificate by another variant.
    StableRecords,
}
