//! One correct validator. It follows `pelagic_membership::keys` and `safety::key_store`.

use crate::committee::{JOINER, LEAVER, MemberId, build_committee};
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// The genesis, or an epoch's number plus one.
pub(super) type Instance = u8;

pub(super) const GENESIS: Instance = 0;
/// Has none of the five identities, and answers every poll.
pub(super) const LATER_EPOCH: Instance = 3;

pub(super) fn get_committee(instance: Instance) -> BitSet {
    match instance {
        ..=1 => build_committee(LEAVER),
        2 => build_committee(JOINER),
        _ => BitSet::EMPTY,
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Member {
    pub id: MemberId,
    /// The first instance whose decision it lacks.
    pub instance: Instance,
    pub locks: BitSet,
    /// The instances for which it holds a share or, for the genesis, its launch key.
    keys: BitSet,
    pub floor: Option<Instance>,
    /// Whether it has deleted its data, and with that every key that it registered.
    pub has_deleted_data: bool,
    pub is_polling: bool,
    /// Whether it knows every height that was final at its start (P5).
    is_caught_up: bool,
}

impl Member {
    pub fn new(id: MemberId) -> Self {
        Self {
            id,
            instance: GENESIS,
            locks: BitSet::EMPTY,
            keys: BitSet::from_iter(get_committee(GENESIS).contains(id).then_some(GENESIS)),
            floor: Some(GENESIS),
            has_deleted_data: false,
            is_polling: false,
            is_caught_up: true,
        }
    }

    pub fn has_key(&self, instance: Instance) -> bool {
        self.keys.contains(instance)
    }

    /// Applies S8 and S13.
    pub fn can_sign(&self, instance: Instance) -> bool {
        self.instance == instance && !self.is_polling && self.has_key(instance)
    }

    /// Applies M6.
    pub fn is_retired(&self) -> bool {
        (self.instance..LATER_EPOCH).all(|instance| !get_committee(instance).contains(self.id))
    }

    /// `unregistered` has, by instance, the receivers whose sub-shares are encrypted to their authentication keys.
    pub fn can_derive_share(&self, rules: Rules, unregistered: &[BitSet]) -> bool {
        let is_above_floor =
            self.floor.is_some_and(|floor| floor <= self.instance) || !rules.is_enabled(Rule::Floor);
        self.instance != GENESIS
            && get_committee(self.instance).contains(self.id)
            && !self.has_key(self.instance)
            && match unregistered[usize::from(self.instance)].contains(self.id) {
                true => is_above_floor,
                false => !self.has_deleted_data,
            }
    }

    /// Applies S20 to the receiver. One that has its data has no need, since it can derive its share.
    pub fn can_request_share(&self, rules: Rules) -> bool {
        self.has_deleted_data
            && self.instance != GENESIS
            && get_committee(self.instance).contains(self.id)
            && !self.has_key(self.instance)
            && (self.floor.is_some_and(|floor| floor <= self.instance)
                || !rules.is_enabled(Rule::RepairFloor))
    }

    pub fn derive_share(&mut self) {
        self.keys.insert(self.instance);
    }

    pub fn sign_instance(&mut self, rules: Rules, instance: Instance) {
        self.locks.insert(instance);
        if !rules.is_enabled(Rule::LaunchKeyRetention) {
            self.keys.remove(GENESIS);
        }
    }

    /// Stores the decision of its instance, and erases what that supersedes.
    pub fn advance_instance(&mut self, rules: Rules) {
        self.instance += 1;
        if rules.is_enabled(Rule::FloorRise) {
            self.floor = self.floor.map(|floor| floor.max(self.instance));
        }
        self.keys = self.keys.filter(|key| key == GENESIS && !rules.is_enabled(Rule::LaunchKeyErasure));
        self.locks = BitSet::EMPTY;
        // Only the next committee can say whether a later height was final.
        self.is_polling |= !self.is_caught_up;
    }

    pub fn delete_data(&mut self, rules: Rules, keeps_floor: bool, has_anchor: bool) {
        let is_founder = get_committee(GENESIS).contains(self.id);
        *self = Self {
            instance: Instance::from(has_anchor),
            keys: BitSet::from_iter((is_founder && !rules.is_enabled(Rule::LaunchKey)).then_some(GENESIS)),
            floor: match rules.is_enabled(Rule::FloorOfNewKeys) {
                true => self.floor.filter(|_| keeps_floor),
                false => Some(GENESIS),
            },
            has_deleted_data: true,
            is_polling: true,
            is_caught_up: false,
            ..Self::new(self.id)
        };
    }

    /// Ends its poll. If that `has_found_lock`, the handoff height is certified, and later epochs may have passed.
    pub fn finish_recovery(&mut self, rules: Rules, has_found_lock: bool) {
        (self.is_polling, self.is_caught_up) = (false, !has_found_lock);
        if has_found_lock {
            self.locks.insert(self.instance);
        }
        if self.is_caught_up || !rules.is_enabled(Rule::FloorAfterCatchUp) {
            self.floor.get_or_insert(self.instance);
        }
    }
}
