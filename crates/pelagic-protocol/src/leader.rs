//! The leader of the control log: fetches what the voters hold, then drafts the next entry.

use std::sync::Arc;

use crate::bytes::PeerId;
use crate::entry::{Entry, Open};
use crate::message::Stage;
use crate::object::Object;
use crate::report::CeremonyKind;
use crate::stages::Tally;
use crate::statement::Slot;
use crate::validator::Validator;

impl Validator {
    pub(crate) fn handle_inventory(
        &mut self,
        peer: PeerId,
        log_position: (u64, u32),
        stage: Stage,
        mut items: Vec<(u16, u64)>,
    ) {
        let (log, committee) = (self.control.log, self.get_current_epoch().committee.clone());
        self.control.record_claim(log_position, peer);
        if log_position != self.control.get_position()
            || committee.find_index(&peer).is_none()
            || self.find_collector_rank(log, &self.own_peer) != Some(0)
        {
            return;
        }
        self.stages.reporters.insert(peer);
        items.truncate(usize::from(committee.get_size()));
        items.retain(|(index, _)| *index < committee.get_size());
        let indices = items.iter().map(|(index, _)| *index);
        match (self.find_roster(stage), self.control.get_running().map(|transcript| transcript.key)) {
            (Some(roster), _) => {
                let ceremony = self.control.get_next_ceremony();
                let owners = items.iter().map(|(index, rank)| (roster.get_peer(*index), *rank));
                let lacking = owners.filter(|(owner, rank)| {
                    self.registry
                        .find_registration(owner, ceremony)
                        .is_none_or(|known| known.get_rank() < *rank)
                });
                self.fetch_registrations(peer, lacking.map(|(owner, _)| owner).collect());
            }
            (None, Some(key)) if stage == Stage::Close => self.solicit_dealings(key, peer, indices),
            (None, Some(key)) => self.solicit_complaints(key, peer, indices),
            (None, None) => {}
        }
    }

    /// As the leader, drafts an entry for the first of the `due` stages for which it has waited long enough.
    pub(crate) fn draft_entry(&mut self, slot: Slot, due: &[(Stage, Tally)]) {
        if self.find_collector_rank(self.control.log, &self.own_peer) != Some(0) {
            return;
        }
        if self.stages.reporters.len() >= self.genesis.committee.get_quorum() {
            self.stages.reported_at.get_or_insert(self.now);
        }
        if self.stages.draft.is_none()
            && let Some((stage, _)) = due.iter().find(|(stage, tally)| self.has_waited(*stage, tally))
            && let Some(entry) = self.build_entry(*stage)
        {
            self.stages.draft = Some((self.store_object(Object::Entry(Arc::new(entry))), false));
        }
        if let Some((hash, false)) = self.stages.draft
            && self.request_object::<Entry>(hash, None).is_some()
        {
            self.stages.draft = Some((hash, true));
            self.agreement.modify_instance(slot);
        }
    }

    /// The leader waits longer than the voters, so that its entry includes everything that they hold.
    fn has_waited(&mut self, stage: Stage, tally: &Tally) -> bool {
        let ((view, _), tenure_started_at) = self.stages.tenure;
        if stage == Stage::CarryOver || (view == 0 && tally.is_complete()) {
            return true;
        }
        let Some((closed_at, _)) = self.stages.windows[&stage].closed else { return false };
        let window = self.genesis.schedule.phase_window;
        let heard_at = self
            .stages
            .reported_at
            .map_or(closed_at + window, |reported_at| reported_at.clamp(closed_at, closed_at + window));
        let delay = window / 8 + self.terms.pace.get_step_budget() * 2;
        self.is_reached(heard_at.max(tenure_started_at) + if tally.is_settled { delay } else { delay * 3 })
    }

    fn build_entry(&self, stage: Stage) -> Option<Entry> {
        if let Some(roster) = self.find_roster(stage) {
            let mut open = self.build_open_header(stage)?;
            open.registrations = roster
                .iterate_peers()
                .map(|owner| self.registry.find_registration(&owner, open.key).cloned())
                .collect();
            return Some(Entry::Open(open));
        }
        let workspace = self.get_running_workspace();
        Some(match stage {
            Stage::Close => {
                let eligible = workspace?.dealings.by_dealer.iter().filter(|(dealer, _)| {
                    workspace.is_some_and(|workspace| !workspace.transcript.disqualified.contains_key(dealer))
                });
                Entry::Close(eligible.map(|(dealer, hash)| (*dealer, *hash)).collect())
            }
            Stage::Qualify => {
                Entry::Qualify(workspace?.list_open_complaints().into_iter().cloned().collect())
            }
            Stage::Activate => workspace?
                .get_derived()
                .map(|(transcript_root, group_key)| Entry::Activate { transcript_root, group_key })?,
            Stage::CarryOver => Entry::CarryOver,
            Stage::Open(_) | Stage::Refresh => return None,
        })
    }

    /// Returns the only valid Open of `stage`, less its registrations.
    pub(crate) fn build_open_header(&self, stage: Stage) -> Option<Open> {
        let kind = match stage {
            Stage::Refresh => CeremonyKind::Refresh,
            _ if self.control.log == 0 => CeremonyKind::Genesis,
            _ => CeremonyKind::Handoff,
        };
        Some(Open {
            kind,
            key: self.control.get_next_ceremony(),
            dealers: self.control.file.committee,
            receivers: self.find_roster(stage)?.get_root(),
            source: self.control.find_newest_sharing(),
            registrations: Vec::new(),
        })
    }
}
