//! The genesis file, and the epoch schedule and deadlines that follow from it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::bytes::Hash;
use super::committee::{Committee, CommitteeError};
use super::identifiers::{ControlLogId, Height, InstanceId, Position};
use super::identity::{PublicIdentity, PublicKeys};
use super::statement::{Statement, Vote};

/// The format version of a new genesis file. The hash of version 1 omits the members' signed fields, and only
/// version 3 has launch keys.
pub const GENESIS_VERSION: u32 = 3;

/// Bounds `first_height` and `epoch_length`, so that schedule arithmetic cannot overflow in a chain's life.
const MAX_HEIGHT_PARAMETER: u64 = 1 << 53;
const MAX_DURATION_MS: u64 = 86_400_000;
const MAX_HANDOFF_LEAD_MS: u64 = 1_800_000;
/// A CarryOver takes about ten fsyncs in sequence, however short the rounds are.
const MIN_CARRY_OVER_MARGIN_MS: u64 = 1000;
/// If a member is absent, a handoff waits one phase window each for registrations, acknowledgements and completions.
const MIN_HANDOFF_WINDOW_COUNT: u32 = 3;

/// The contents of a genesis file. Every validator of a chain uses the same one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisFile {
    /// 1 to [`GENESIS_VERSION`].
    pub version: u32,
    /// 1 to 64 bytes.
    pub chain_id: String,
    /// The lowest height that is certified. At least 1.
    pub first_height: u64,
    /// After a disaster recovery, the SHA-256 of the former network's `checkpoint.json`. Version 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint_hash: Option<Hash>,
    /// Heights per epoch.
    pub epoch_length: u64,
    /// The chain's slot duration. The ceremony deadlines and the limits that count heights depend on it.
    pub round_interval_ms: u64,
    /// How long a ceremony phase waits for the remaining participants once a quorum has been heard.
    /// The default is 1/32 of an epoch, between 0.5 s and 120 s.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub phase_window_ms: Option<u64>,
    /// The first committee.
    pub members: Vec<PublicIdentity>,
}

/// Why a genesis file is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum GenesisError {
    #[error("genesis version {version} is unsupported; expected 1 to {GENESIS_VERSION}")]
    UnsupportedVersion { version: u32 },
    #[error("genesis version 1 has no checkpoint_hash")]
    UnsupportedCheckpoint,
    #[error("{parameter} is {value}, outside the range 1 to {maximum}")]
    OutOfRange { parameter: &'static str, value: u64, maximum: u64 },
    #[error(
        "epoch_length and round_interval_ms leave a handoff {handoff_duration:?}, which must exceed \
         {MIN_HANDOFF_WINDOW_COUNT} phase windows of {phase_window:?}, or one absent member makes every epoch carry \
         over; raise epoch_length or lower phase_window_ms"
    )]
    HandoffTooShort { handoff_duration: Duration, phase_window: Duration },
    #[error(
        "member {index} is not a founder; its owner signs such an identity with `pelagic keygen --founder`"
    )]
    NotFounder { index: u16 },
    #[error("member {index} has an identity of a later format than genesis version {version}")]
    LaterIdentity { index: u16, version: u32 },
    #[error("a launch_key is invalid, if read as that member's vote_key: {0}")]
    InvalidLaunchKey(CommitteeError),
    #[error(transparent)]
    Committee(#[from] CommitteeError),
}

/// A validated genesis file.
pub struct Genesis {
    /// Identifies the chain in every peer signature and in the transport handshake.
    pub hash: Hash,
    /// What `hash` covers of the members, and `checkpoint_hash`.
    pub members_hash: Hash,
    /// See [`GenesisFile::version`].
    pub version: u32,
    /// See [`GenesisFile::checkpoint_hash`].
    pub checkpoint_hash: Option<Hash>,
    /// See [`GenesisFile::chain_id`].
    pub chain_id: String,
    /// Epoch boundaries and ceremony deadlines.
    pub schedule: Schedule,
    /// The first committee.
    pub committee: Arc<Committee>,
    /// The same members, with their launch keys as vote keys. `None` before version 3.
    launch_committee: Option<Committee>,
}

/// Epoch boundaries and ceremony deadlines.
#[derive(Debug, Clone, Copy)]
pub struct Schedule {
    /// See [`GenesisFile::first_height`].
    pub first_height: u64,
    /// See [`GenesisFile::epoch_length`].
    pub epoch_length: u64,
    /// See [`GenesisFile::round_interval_ms`].
    pub round_interval: Duration,
    /// See [`GenesisFile::phase_window_ms`].
    pub phase_window: Duration,
    /// How many heights before the epoch boundary a handoff may open.
    pub handoff_lead: u64,
}

/// The lowest unfinalized heights at which each way to end an epoch becomes valid.
#[derive(Debug, Clone, Copy)]
pub struct HandoffDeadlines {
    pub supplied_roster: Height,
    pub default_roster: Height,
    pub carry_over: Height,
}

/// `parameters` are `first_height`, `epoch_length`, `round_interval_ms` and `phase_window_ms`.
pub fn compute_genesis_hash(chain_id: &str, parameters: [u64; 4], members_hash: Hash) -> Hash {
    Hash::compute_tagged("PELAGIC-GENESIS-V1", &(chain_id, parameters, members_hash))
}

fn compute_members_hash(version: u32, committee: &Committee, checkpoint_hash: Option<Hash>) -> Hash {
    let (root, members) = (committee.get_root(), committee.get_members().iter());
    let hash = match version {
        1 => return root,
        2 => {
            let signed_fields = Vec::from_iter(members.map(|member| {
                let encryption_key = member.initial_key.map(|key| key.get_encryption_key());
                (encryption_key, member.validity, member.staker.as_deref(), member.genesis_hash)
            }));
            Hash::compute_tagged("PELAGIC-GENESIS-MEMBERS-V2", &(root, signed_fields))
        }
        _ => {
            let signatures =
                Vec::from_iter(members.map(|member| (member.compute_signed_digest(), member.signature)));
            Hash::compute_tagged("PELAGIC-GENESIS-MEMBERS-V3", &(root, signatures))
        }
    };
    match checkpoint_hash {
        Some(checkpoint_hash) => {
            Hash::compute_tagged("PELAGIC-GENESIS-CHECKPOINT-V1", &(hash, checkpoint_hash))
        }
        None => hash,
    }
}

/// Returns the `members` of a genesis of `version` with their launch keys as vote keys, if that version has them.
fn list_launch_members(
    version: u32,
    members: &[PublicIdentity],
) -> Result<Option<Vec<PublicIdentity>>, GenesisError> {
    if version < 3 {
        let later = (0..).zip(members).find(|(_, member)| member.signature.is_some());
        return later.map_or(Ok(None), |(index, _)| Err(GenesisError::LaterIdentity { index, version }));
    }
    let replace_vote_key = |(index, member): (u16, &PublicIdentity)| {
        let key = member.launch_key.ok_or(GenesisError::NotFounder { index })?;
        let (vote_key, proof_of_possession) = (key.get_public_key(), key.get_proof_of_possession());
        Ok(PublicIdentity { vote_key, proof_of_possession, ..member.to_leaf() })
    };
    (0..).zip(members).map(replace_vote_key).collect::<Result<_, _>>().map(Some)
}

impl Genesis {
    /// Validates `file`.
    pub fn new(file: GenesisFile) -> Result<Self, GenesisError> {
        Self::from_file(file, Committee::new)
    }

    /// Like [`Self::new`], but skips the costly checks of the members if `file` has the hash `validated_hash`,
    /// which must be that of a genesis that this validator has validated before.
    pub fn restore(file: GenesisFile, validated_hash: Option<Hash>) -> Result<Self, GenesisError> {
        let restored = validated_hash.and_then(|hash| {
            Self::from_file(file.clone(), Committee::restore_unchecked)
                .ok()
                .filter(|genesis| genesis.hash == hash)
        });
        restored.map_or_else(|| Self::new(file), Ok)
    }

    /// Applies the checks for a new chain. An existing chain cannot change its genesis, so a node omits them.
    pub fn check_new_chain(&self) -> Result<(), GenesisError> {
        self.committee.check_endpoints()?;
        let (handoff_duration, phase_window) =
            (self.schedule.compute_handoff_duration(), self.schedule.phase_window);
        if handoff_duration <= phase_window * MIN_HANDOFF_WINDOW_COUNT {
            return Err(GenesisError::HandoffTooShort { handoff_duration, phase_window });
        }
        Ok(())
    }

    /// Returns the identity that the genesis file lists for `keys`.
    pub fn find_founder(&self, keys: &PublicKeys) -> Option<&PublicIdentity> {
        Some(&self.committee.get_members()[usize::from(self.committee.find_member(keys)?)])
    }

    /// Returns whether launch keys sign the decisions of the genesis log, which makes its seal forward-secure (M5).
    pub fn has_launch_keys(&self) -> bool {
        self.launch_committee.is_some()
    }

    /// Returns whether founders sign `statement` with their launch keys instead of their vote keys.
    pub fn needs_launch_key(&self, statement: &Statement) -> bool {
        self.has_launch_keys()
            && matches!(statement, Statement::Commit(Vote { instance: InstanceId::Entry(position), .. })
                if position.log == ControlLogId::GENESIS)
    }

    /// Returns the committee whose vote keys verify the signatures of `committee` on `statement`.
    pub fn select_signers<'a>(&'a self, statement: &Statement, committee: &'a Committee) -> &'a Committee {
        self.launch_committee.as_ref().filter(|_| self.needs_launch_key(statement)).unwrap_or(committee)
    }

    fn from_file(
        file: GenesisFile,
        create_committee: fn(Vec<PublicIdentity>) -> Result<Committee, CommitteeError>,
    ) -> Result<Self, GenesisError> {
        if !(1..=GENESIS_VERSION).contains(&file.version) {
            return Err(GenesisError::UnsupportedVersion { version: file.version });
        }
        if file.version == 1 && file.checkpoint_hash.is_some() {
            return Err(GenesisError::UnsupportedCheckpoint);
        }
        let epoch_duration_ms = file.epoch_length.saturating_mul(file.round_interval_ms);
        let phase_window_ms = file.phase_window_ms.unwrap_or((epoch_duration_ms / 32).clamp(500, 120_000));
        for (parameter, value, maximum) in [
            ("the byte length of chain_id", file.chain_id.len() as u64, 64),
            ("first_height", file.first_height, MAX_HEIGHT_PARAMETER),
            ("epoch_length", file.epoch_length, MAX_HEIGHT_PARAMETER),
            ("round_interval_ms", file.round_interval_ms, MAX_DURATION_MS),
            ("phase_window_ms", phase_window_ms, MAX_DURATION_MS),
        ] {
            if !(1..=maximum).contains(&value) {
                return Err(GenesisError::OutOfRange { parameter, value, maximum });
            }
        }
        let committee = Arc::new(create_committee(file.members)?);
        let launch_committee =
            list_launch_members(file.version, committee.get_members())?.map(create_committee);
        let launch_committee = launch_committee.transpose().map_err(GenesisError::InvalidLaunchKey)?;
        let parameters = [file.first_height, file.epoch_length, file.round_interval_ms, phase_window_ms];
        let checkpoint_hash = file.checkpoint_hash;
        let members_hash = compute_members_hash(file.version, &committee, checkpoint_hash);
        let hash = compute_genesis_hash(&file.chain_id, parameters, members_hash);
        let schedule = Schedule {
            first_height: file.first_height,
            epoch_length: file.epoch_length,
            round_interval: Duration::from_millis(file.round_interval_ms),
            phase_window: Duration::from_millis(phase_window_ms),
            handoff_lead: file
                .epoch_length
                .div_ceil(2)
                .min(MAX_HANDOFF_LEAD_MS.div_ceil(file.round_interval_ms)),
        };
        Ok(Self {
            hash,
            members_hash,
            version: file.version,
            checkpoint_hash,
            chain_id: file.chain_id,
            schedule,
            committee,
            launch_committee,
        })
    }
}

impl Schedule {
    /// Returns the numbering of the history's segments.
    pub fn get_segment_layout(&self) -> pelagic_segment::SegmentLayout {
        pelagic_segment::SegmentLayout::new(self.first_height, self.epoch_length)
    }

    /// Returns the epoch of `height`; heights below `first_height` count as epoch 0.
    pub fn compute_epoch(&self, height: u64) -> u64 {
        height.saturating_sub(self.first_height) / self.epoch_length
    }

    /// Returns the lowest height of `epoch`.
    pub fn compute_first_height(&self, epoch: u64) -> u64 {
        self.first_height.saturating_add(epoch.saturating_mul(self.epoch_length))
    }

    /// Returns the highest height of `epoch`.
    pub fn compute_handoff_height(&self, epoch: u64) -> u64 {
        self.compute_first_height(epoch.saturating_add(1)) - 1
    }

    /// Returns the control log of the committee that decides `position`.
    pub fn compute_log(&self, position: Position) -> ControlLogId {
        match position {
            Position::Height(height) => ControlLogId::from_epoch(self.compute_epoch(height.0)),
            Position::Entry(position) => position.log,
        }
    }

    /// Returns the duration of an epoch in which every round has a block.
    pub fn compute_epoch_duration(&self) -> Duration {
        self.compute_duration(self.epoch_length)
    }

    /// Returns the time in such an epoch from the opening of the handoff to the carry-over deadline.
    pub fn compute_handoff_duration(&self) -> Duration {
        let deadlines = self.compute_deadlines(0);
        self.compute_duration(deadlines.carry_over.0 - deadlines.supplied_roster.0)
    }

    pub fn compute_duration(&self, round_count: u64) -> Duration {
        Duration::from_millis(round_count.saturating_mul(self.round_interval.as_millis() as u64))
    }

    pub fn compute_deadlines(&self, epoch: u64) -> HandoffDeadlines {
        let boundary = Height(self.compute_first_height(epoch + 1));
        let minimum_margin = MIN_CARRY_OVER_MARGIN_MS.div_ceil(self.round_interval.as_millis() as u64);
        let margin = self.handoff_lead.div_ceil(16).max(minimum_margin.min(self.handoff_lead / 6)).max(2);
        HandoffDeadlines {
            supplied_roster: boundary - self.handoff_lead,
            default_roster: boundary - (self.handoff_lead * 3).div_ceil(4),
            carry_over: boundary - margin.min(self.handoff_lead),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identifiers::View;
    use crate::identity::{IdentityScope, LaunchKey};
    use crate::legacy_identity::{Validity, sign_legacy_identity};
    use crate::statement::Value;
    use crate::test_support::{Fixture, create_position};

    #[test]
    fn hash_covers_the_signed_fields_from_version_2_on() {
        let fixture = Fixture::new(4);
        let compute_hash = |version, sequence| {
            let members = fixture.keys.iter().zip(&fixture.launch_keys).map(|(keys, launch_key)| {
                let scope = IdentityScope::Founder(LaunchKey::from_secret(launch_key));
                let identity = keys.sign_identity("host:1".into(), scope, None, sequence);
                let validity = Validity { sequence, first_epoch: 0, last_epoch: 9 };
                if version == 3 { identity } else { sign_legacy_identity(keys, identity.to_leaf(), validity) }
            });
            Genesis::new(GenesisFile { version, ..Fixture::create_genesis_file(members.collect()) })
                .unwrap()
                .hash
        };
        assert_ne!(compute_hash(3, 1), compute_hash(3, 2));
        assert_ne!(compute_hash(2, 1), compute_hash(2, 2));
        let preimage = ("test", [1_u64, 100, 500, 1000], fixture.genesis.committee.get_root());
        assert_eq!(compute_hash(1, 2), Hash::compute_tagged("PELAGIC-GENESIS-V1", &preimage));
    }

    #[test]
    fn lists_only_founders_with_valid_and_distinct_launch_keys() {
        let fixture = Fixture::new(4);
        let find_error = |version, scope| {
            let mut members = fixture.genesis.committee.get_members().to_vec();
            members[1] = fixture.keys[1].sign_identity("host:1".into(), scope, None, 1);
            Genesis::new(GenesisFile { version, ..Fixture::create_genesis_file(members) }).err()
        };
        let [copied, mut unproven] = [0, 1].map(|index| LaunchKey::from_secret(&fixture.launch_keys[index]));
        unproven.0.0[96..].copy_from_slice(&copied.0.0[96..]);
        let duplicate = CommitteeError::Duplicate { field: "vote_key", first_index: 0, index: 1 };
        let cases = [
            (3, IdentityScope::Chain(Hash::ZERO), GenesisError::NotFounder { index: 1 }),
            (2, IdentityScope::Chain(Hash::ZERO), GenesisError::LaterIdentity { index: 0, version: 2 }),
            (3, IdentityScope::Founder(copied), GenesisError::InvalidLaunchKey(duplicate)),
            (
                3,
                IdentityScope::Founder(unproven),
                GenesisError::InvalidLaunchKey(CommitteeError::InvalidProofOfPossession { index: 1 }),
            ),
        ];
        for (version, scope, expected) in cases {
            assert_eq!(find_error(version, scope), Some(expected));
        }
    }

    #[test]
    fn only_commits_of_the_genesis_log_need_launch_keys() {
        let genesis = Fixture::new(4).genesis;
        let create_vote = |log| Vote {
            instance: InstanceId::Entry(create_position(log, 0)),
            view: View(0),
            value: Value::from_entry(Hash::ZERO),
        };
        let statements = [
            Statement::Commit(create_vote(0)),
            Statement::Commit(create_vote(1)),
            Statement::Vote(create_vote(0)),
        ];
        assert_eq!(statements.map(|statement| genesis.needs_launch_key(&statement)), [true, false, false]);
    }

    #[test]
    fn hash_covers_the_checkpoint_hash() {
        let fixture = Fixture::new(4);
        let compute_hash = |version, checkpoint_hash| {
            let file = GenesisFile {
                version,
                chain_id: "test".into(),
                first_height: 2,
                checkpoint_hash,
                epoch_length: 100,
                round_interval_ms: 500,
                phase_window_ms: None,
                members: fixture.genesis.committee.get_members().to_vec(),
            };
            Genesis::new(file).map(|genesis| genesis.hash)
        };
        let [first, second, third] =
            [None, Some(Hash::ZERO), Some(fixture.genesis.hash)].map(|hash| compute_hash(3, hash).unwrap());
        assert!(first != second && second != third && first != third);
        assert_eq!(compute_hash(1, Some(Hash::ZERO)), Err(GenesisError::UnsupportedCheckpoint));
    }

    #[test]
    fn carry_over_margin_spans_a_second_if_the_lead_allows() {
        let cases = [(500, 3600, 225), (500, 25, 2), (200, 35, 5), (100, 40, 6), (100, 1, 1)];
        for (round_interval_ms, handoff_lead, expected) in cases {
            let schedule = Schedule {
                first_height: 1,
                epoch_length: 2 * handoff_lead,
                round_interval: Duration::from_millis(round_interval_ms),
                phase_window: Duration::ZERO,
                handoff_lead,
            };
            assert_eq!(
                schedule.compute_first_height(1) - schedule.compute_deadlines(0).carry_over.0,
                expected
            );
        }
    }
}
