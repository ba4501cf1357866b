//! The global state, and the effect of each action on it.

use arrayvec::ArrayVec;

use super::CeremonyModel;
use super::log::{
    AUTHENTICATION_KEY, CeremonyKind, Entry, KeyId, Log, MAX_ENTRY_COUNT, NO_KEY, Open, Position,
};
use super::member::{Member, Step};
use super::view::{EpochSharing, View};
use crate::committee::{IDENTITY_COUNT, MemberId};
use crate::rules::{Rule, Rules};
use crate::set::BitSet;

/// A transition. Sets hold member identifiers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// An Open for `receivers` is decided. It has the registrations of `registered`, those of `replayed` from the
    /// previous Open, and authentication keys for the others.
    Open { kind: CeremonyKind, receivers: BitSet, registered: BitSet, replayed: BitSet },
    /// The Activate of `ceremony` is decided. Each of `unacknowledged` is missing from a dealing's acknowledgements,
    /// and `bundle_holders` have endorsed it and stored their bundles. A dishonest dealer has given each of
    /// `uncovered` no encryption, or an invalid one.
    Activate { ceremony: Position, unacknowledged: BitSet, uncovered: BitSet, bundle_holders: BitSet },
    /// A CarryOver is decided.
    CarryOver,
    /// The first height of this epoch under this sharing becomes final.
    Finalize(EpochSharing),
    /// One correct member takes a step alone.
    Local(MemberId, Step),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    pub(crate) log: Log,
    /// The view of an observer that knows every decision and final height.
    pub(crate) view: View,
    pub(crate) certificates: ArrayVec<EpochSharing, MAX_ENTRY_COUNT>,
    members: [Member; IDENTITY_COUNT as usize],
    /// These join any quorum, keep every secret, and may stop at any time.
    pub(crate) dishonest: BitSet,
    /// These take each step at any time, or never. The other correct members take every step at once.
    pub(crate) asynchronous: BitSet,
    /// These become asynchronous after `synchronous_entry_count` entries.
    later_asynchronous: BitSet,
    pub(crate) disk_loss_count: u8,
    remaining_restart_count: u8,
    /// Whether a later restart can find a corrupt file.
    pub(crate) can_corrupt_file: bool,
    pub(crate) has_erased_live_share: bool,
}

impl State {
    pub(crate) fn new(
        CeremonyModel { rules, bounds }: CeremonyModel,
        dishonest: BitSet,
        asynchronous: BitSet,
    ) -> Self {
        let floor = rules.is_enabled(Rule::FirstFloor).then_some(0);
        let mut state = Self {
            log: Log::default(),
            view: View::new(),
            certificates: ArrayVec::new(),
            members: std::array::from_fn(|id| Member::new(id as MemberId, floor)),
            dishonest,
            asynchronous: asynchronous.filter(|_| bounds.synchronous_entry_count == 0),
            later_asynchronous: asynchronous,
            disk_loss_count: 0,
            remaining_restart_count: bounds.restart_count,
            can_corrupt_file: bounds.corrupt_file,
            has_erased_live_share: false,
        };
        for id in asynchronous.iter().filter(|_| bounds.restart_count > 0) {
            state.members[usize::from(id)].log_store = Some(Box::default());
        }
        state.advance_synchronous_members(rules);
        state
    }

    pub(crate) fn get_member(&self, id: MemberId) -> &Member {
        &self.members[usize::from(id)]
    }

    pub(crate) fn iterate_correct(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !self.dishonest.contains(member.id))
    }

    pub(crate) fn find_running_kind(&self) -> Option<CeremonyKind> {
        self.view.running.map(|ceremony| self.log.get_open(ceremony).kind)
    }

    /// Returns those of `candidates` that are dishonest or satisfy `predicate`.
    pub(crate) fn filter_members(&self, candidates: BitSet, predicate: impl Fn(&Member) -> bool) -> BitSet {
        candidates.filter(|id| self.dishonest.contains(id) || predicate(self.get_member(id)))
    }

    /// Returns the ceremonies whose bundles a correct member of `servers` stores.
    pub(crate) fn list_stored_bundles(&self, servers: BitSet) -> BitSet {
        let bundles = (servers - self.dishonest).iter().map(|id| self.get_member(id).disk.bundles);
        bundles.fold(BitSet::EMPTY, |all, bundles| all | bundles)
    }

    pub(crate) fn apply_action(&mut self, CeremonyModel { rules, bounds }: CeremonyModel, action: Action) {
        match action {
            Action::Open { kind, receivers, registered, replayed } => {
                let keys = std::array::from_fn(|id| match id as MemberId {
                    id if !receivers.contains(id) => NO_KEY,
                    id if registered.contains(id) => self.log.get_head(),
                    id if replayed.contains(id) => self.find_previous_key(id),
                    id => self.select_fallback_key(rules, id),
                });
                self.log.append_entry(self.view.log_id, Entry::Open(Open { kind, receivers, keys }));
            }
            Action::Activate { ceremony, unacknowledged, uncovered, bundle_holders } => {
                self.activate_sharing(ceremony, unacknowledged, uncovered, bundle_holders);
            }
            Action::CarryOver => self.log.append_entry(self.view.log_id, Entry::CarryOver),
            Action::Finalize(certificate) => {
                self.certificates.push(certificate);
                self.view.record_final(&self.log, certificate);
            }
            Action::Local(id, step) => self.apply_step(rules, id, step),
        }
        self.view.apply_entry(&self.log);
        self.advance_synchronous_members(rules);
        if self.view.head >= bounds.synchronous_entry_count {
            self.asynchronous = self.later_asynchronous;
        }
    }

    fn apply_step(&mut self, rules: Rules, id: MemberId, step: Step) {
        let (served_bundles, member) = (self.list_served_bundles(), &mut self.members[usize::from(id)]);
        let live_shares = member.disk.shares & self.view.list_live_sharings();
        member.apply_step(rules, &self.log, served_bundles, step);
        match step {
            Step::EraseSecrets => {
                self.has_erased_live_share |= !(live_shares - member.disk.shares).is_empty()
            }
            Step::LoseDisk => self.disk_loss_count += 1,
            Step::Restart { corrupt_file, .. } => {
                self.remaining_restart_count -= 1;
                self.can_corrupt_file &= corrupt_file.is_none();
                // After the last restart, states that differ only in their log files are equivalent.
                if self.remaining_restart_count == 0 {
                    self.can_corrupt_file = false;
                    self.members.iter_mut().for_each(|member| member.log_store = None);
                }
            }
            _ => {}
        }
    }

    /// Returns the key of `receiver` in the newest Open.
    pub(crate) fn find_previous_key(&self, receiver: MemberId) -> KeyId {
        self.log.iterate_opens().last().map_or(NO_KEY, |(ceremony, _)| self.log.get_key(ceremony, receiver))
    }

    /// Follows `pelagic_membership::select_fallback_key`.
    fn select_fallback_key(&self, rules: Rules, receiver: MemberId) -> KeyId {
        match self.view.find_newest_sharing() {
            Some(source)
                if self.view.committee.contains(receiver) && !rules.is_enabled(Rule::SingleUseKey) =>
            {
                self.log.get_key(source, receiver)
            }
            _ if rules.is_enabled(Rule::AuthenticationKeyFallback) => AUTHENTICATION_KEY,
            _ => NO_KEY,
        }
    }

    fn activate_sharing(
        &mut self,
        ceremony: Position,
        unacknowledged: BitSet,
        uncovered: BitSet,
        bundle_holders: BitSet,
    ) {
        for id in (self.log.get_open(ceremony).receivers - self.dishonest).iter() {
            let receiver = &mut self.members[usize::from(id)];
            // The worst case: a receiver needs each ciphertext that it has acknowledged, even if it has a bundle.
            if receiver.disk.ciphertexts.contains(ceremony) {
                receiver.needs_ciphertexts.insert(ceremony);
            }
            if uncovered.contains(id) {
                receiver.uncovered.insert(ceremony);
            } else if unacknowledged.contains(id) {
                receiver.needs_bundle.insert(ceremony);
            }
        }
        for id in (bundle_holders - self.dishonest).iter() {
            self.members[usize::from(id)].disk.bundles.insert(ceremony);
        }
        let (log_id, _) = self.log.find_entry(ceremony).expect("`ceremony` is decided");
        self.log.append_entry(log_id, Entry::Activate(ceremony));
    }

    /// Returns the ceremonies whose bundles anyone, even a dishonest member or a leaver, can serve.
    pub(crate) fn list_served_bundles(&self) -> BitSet {
        match self.dishonest.is_empty() {
            true => self.list_stored_bundles((0..IDENTITY_COUNT).collect()),
            false => self.log.list_activated(),
        }
    }

    fn advance_synchronous_members(&mut self, rules: Rules) {
        let (served_bundles, excluded) = (self.list_served_bundles(), self.dishonest | self.asynchronous);
        for member in self.members.iter_mut().filter(|member| !excluded.contains(member.id)) {
            if let Some(store) = &mut member.log_store {
                store.write_change(&member.view, &self.view, member.view.head != self.view.head);
            }
            member.view.clone_from(&self.view);
            member.register_key();
            member.acknowledge_dealings(&self.log);
            for sharing in self.view.list_live_sharings().iter() {
                member.derive_share(&self.log, sharing, served_bundles);
            }
            member.disk = member.compute_retained(rules, &self.log);
            // It derives no share twice, so states that differ only in how it obtained one are equivalent.
            member.needs_ciphertexts = member.needs_ciphertexts - member.disk.shares;
            member.needs_bundle = member.needs_bundle - member.disk.shares;
        }
    }
}
