//! When a validator may use its authentication key and its launch key, and when it may delete its data (M3 to M6).

use pelagic_types::bytes::Bytes;
use pelagic_types::entry::ReceiverKey;
use pelagic_types::genesis::Genesis;
use pelagic_types::identifiers::{CeremonyId, ControlLogId};
use pelagic_types::identity::{PublicIdentity, PublicKeys};
use pelagic_types::secret_name::SecretName;

/// What a validator knows when it decides whether to store a floor.
#[derive(Debug, Clone, Copy)]
pub struct FloorFacts {
    /// Whether this process knows every height that was final at its start (P5). Without a share, it has then heard that
    /// from `q` other share holders.
    pub is_caught_up: bool,
    /// Whether a height may have been final by then.
    pub has_final_height: bool,
    /// The ceremony of the newest sharing under which a height is final, once that is loaded.
    pub final_ceremony: Option<CeremonyId>,
    /// The newest control log.
    pub head_log: ControlLogId,
}

/// What a validator knows when it decides whether its data may be deleted.
#[derive(Debug, Clone, Copy)]
pub struct DeletionFacts {
    /// Whether its recovery has ended.
    pub is_recovered: bool,
    /// Whether a height is final in an epoch whose committee it does not know.
    pub is_log_outdated: bool,
    /// Whether a quorum of its newest committee has recently answered it, and none of those with a longer log.
    pub has_confirmed_head: bool,
    /// Whether an open committee, the running ceremony or the next roster lists it.
    pub is_listed: bool,
    /// Whether it holds any secret but its floor.
    pub has_keys: bool,
    /// Whether a committee without it holds the history (S12).
    pub has_successors: bool,
    /// Whether a participation report may still need its tally (G4).
    pub has_pending_tally: bool,
}

/// M3: returns the key that an Open names for `member` if it has no fresh registration.
///
/// No fresh key serves a second sharing. Otherwise `f` authentication keys, `f` such keys and `f` dishonest members
/// would together yield a superseded one.
pub fn select_fallback_key(member: &PublicIdentity) -> ReceiverKey {
    ReceiverKey::Unregistered(Some(member.authentication_key))
}

/// M4: returns the lowest ceremony that the authentication key may decrypt on a disk with the `secrets`.
///
/// A share, or an initial key of an earlier version, implies a floor until one is stored. Its holder has not deleted its
/// data since it could first use that secret.
pub fn find_floor(secrets: impl Iterator<Item = SecretName> + Clone) -> Option<CeremonyId> {
    find_stored_floor(secrets.clone()).or_else(|| find_implied_floor(secrets))
}

/// M4: returns the stored floor if it belongs to a log that the chain has not reached. Version 0.4.0 took such floors from
/// the first epoch of an initial key. The log may also be outdated, so this needs what would justify a floor without it.
pub fn find_future_floor(
    secrets: impl Iterator<Item = SecretName> + Clone,
    facts: FloorFacts,
) -> Option<CeremonyId> {
    let is_replaceable = facts.final_ceremony.is_some()
        && find_implied_floor(secrets.clone())
            .map_or(facts.is_caught_up, |floor| floor.log <= facts.head_log);
    find_stored_floor(secrets).filter(|floor| is_replaceable && floor.log > facts.head_log)
}

/// M4: returns the floor that a disk with the `secrets` must store, before it erases any of them.
pub fn select_next_floor(
    secrets: impl Iterator<Item = SecretName> + Clone,
    facts: FloorFacts,
) -> Option<CeremonyId> {
    let future_floor = find_future_floor(secrets.clone(), facts).map(SecretName::Floor);
    let secrets = secrets.filter(move |name| Some(*name) != future_floor);
    let floor = find_floor(secrets.clone());
    let target = facts.final_ceremony.or((!facts.has_final_height).then(CeremonyId::default))?;
    let next_floor = floor.or(facts.is_caught_up.then_some(target))?.max(target);
    (Some(next_floor) > find_stored_floor(secrets)).then_some(next_floor)
}

/// M5: returns whether `genesis` lists the compressed `launch_key` for the validator `owner`.
pub fn is_listed_launch_key(genesis: &Genesis, owner: &PublicKeys, launch_key: &Bytes<96>) -> bool {
    let listed = genesis.find_founder(owner).and_then(|founder| founder.launch_key);
    listed.is_some_and(|listed| listed.get_public_key() == *launch_key)
}

impl DeletionFacts {
    /// Applies M6.
    pub fn can_delete_data(&self) -> bool {
        self.is_recovered
            && !self.is_log_outdated
            && self.has_confirmed_head
            && !self.is_listed
            && !self.has_keys
            && self.has_successors
            && !self.has_pending_tally
    }
}

fn find_implied_floor(secrets: impl Iterator<Item = SecretName>) -> Option<CeremonyId> {
    let find_implied = |name| match name {
        SecretName::Share { ceremony, .. } => Some(ceremony),
        // A roster may seat it before the first epoch of its identity.
        SecretName::InitialKey { .. } => Some(CeremonyId::default()),
        _ => None,
    };
    secrets.filter_map(find_implied).min()
}

fn find_stored_floor(secrets: impl Iterator<Item = SecretName>) -> Option<CeremonyId> {
    secrets.filter_map(|name| if let SecretName::Floor(floor) = name { Some(floor) } else { None }).max()
}

#[cfg(test)]
mod tests {
    use pelagic_types::bytes::Hash;
    use pelagic_types::legacy_identity::Validity;
    use pelagic_types::test_support::create_position;

    use super::*;

    fn create_share(log: u64) -> SecretName {
        SecretName::Share { ceremony: create_position(log, 0), root: Hash::ZERO }
    }

    #[test]
    fn only_a_stored_floor_a_share_or_an_initial_key_yields_a_floor() {
        let validity = Some(Validity { sequence: 1, first_epoch: 4, last_epoch: 9 });
        let [low, high] = [2, 7].map(|log| SecretName::Floor(create_position(log, 0)));
        let cases: [(&[SecretName], _); 5] = [
            (&[SecretName::FreshKey(create_position(3, 0)), SecretName::LaunchKey], None),
            (&[create_share(5), create_share(6)], Some(5)),
            (&[SecretName::InitialKey { prefix: Bytes([0; 8]), validity }, create_share(5)], Some(0)),
            (&[SecretName::InitialKey { prefix: Bytes([0; 8]), validity: None }], Some(0)),
            (&[create_share(5), low, high], Some(7)),
        ];
        for (secrets, expected) in cases {
            assert_eq!(find_floor(secrets.iter().copied()).map(|floor| floor.log.0), expected, "{secrets:?}");
        }
    }

    #[test]
    fn future_floor_is_replaced_only_with_an_earlier_share_or_after_the_catch_up() {
        let floor = SecretName::Floor(create_position(8, 0));
        // A share, `is_caught_up`, the newest log, and the log of the next floor.
        let cases = [
            (Some(1), false, 3, Some(2)),
            (None, true, 3, Some(2)),
            (None, false, 3, None),
            (Some(8), true, 3, None),
            (Some(1), true, 8, None),
        ];
        for (share_log, is_caught_up, head_log, expected) in cases {
            let (final_ceremony, head_log) = (Some(create_position(2, 0)), ControlLogId(head_log));
            let facts = FloorFacts { is_caught_up, has_final_height: true, final_ceremony, head_log };
            let secrets = share_log.map(create_share).into_iter().chain([floor]);
            let next_floor = select_next_floor(secrets.clone(), facts);
            assert_eq!(next_floor.map(|floor| floor.log.0), expected, "{share_log:?}, {facts:?}");
            assert_eq!(find_future_floor(secrets, facts).is_some(), expected.is_some());
        }
    }

    #[test]
    fn floor_rises_to_the_final_sharing_and_returns_only_after_the_catch_up() {
        let floor = SecretName::Floor(create_position(3, 0));
        // The secrets, `is_caught_up`, `has_final_height`, the log of the final ceremony, and that of the next floor.
        let cases = [
            (None, false, true, Some(5), None),
            (None, false, false, None, None),
            (None, true, true, None, None),
            (None, true, true, Some(5), Some(5)),
            (None, true, false, None, Some(0)),
            (Some(floor), false, true, Some(5), Some(5)),
            (Some(floor), true, true, Some(3), None),
            (Some(floor), true, true, Some(2), None),
            (Some(floor), true, false, None, None),
            (Some(create_share(4)), false, true, Some(5), Some(5)),
            (Some(create_share(4)), false, true, Some(2), Some(4)),
        ];
        for (secret, is_caught_up, has_final_height, final_log, expected) in cases {
            let final_ceremony = final_log.map(|log| create_position(log, 0));
            let facts =
                FloorFacts { is_caught_up, has_final_height, final_ceremony, head_log: ControlLogId(5) };
            let next_floor = select_next_floor(secret.into_iter(), facts);
            assert_eq!(next_floor.map(|floor| floor.log.0), expected, "{secret:?}, {facts:?}");
        }
    }
}
