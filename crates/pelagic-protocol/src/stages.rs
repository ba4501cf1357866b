//! Which log entries may come next, and the windows in which a voter gathers contributions for them.
//!
//! A window starts when a quorum has been heard. It closes when everyone has been heard or `phase_window` has
//! elapsed, and what the voter holds then is what a proposal must include.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use crate::bytes::{Hash, PeerId};
use crate::committee::Committee;
use crate::dealings::ArrivalCounter;
use crate::message::{Message, Stage};
use crate::report::Phase;
use crate::statement::Slot;
use crate::validator::Validator;

/// After this many windows without a log entry, a new Close may replace one whose dealings are lost.
const STALL_WINDOW_COUNT: u32 = 16;
/// Genesis waits this many windows for registrations: members are still starting, none has registered ahead of
/// time, and one that is left out counts as faulty until a refresh.
const GENESIS_WINDOW_COUNT: u32 = 4;
/// The minimum number of windows between refreshes.
const REFRESH_WINDOW_COUNT: u32 = 4;
/// A refresh waits this long per member after the first request. Members that lost their disks together recover
/// seconds apart, and one that an Open lists with its lost key needs another refresh.
const REFRESH_DELAY_PER_MEMBER: Duration = Duration::from_millis(15);
/// How many unheard participants are asked again at a time.
const PULL_COUNT: usize = 48;
/// The same for dealings, which are hundreds of times larger than other contributions.
const DEALING_PULL_COUNT: usize = 8;
/// This many arriving dealings per pull interval, more than two pulls yield, postpone a pull.
const PULL_ARRIVAL_COUNT: usize = 2 * DEALING_PULL_COUNT + 1;

/// What a voter has heard for one stage.
pub(crate) struct Tally {
    /// Whether the contributions suffice for an entry.
    has_quorum: bool,
    /// Whether everything received has been verified.
    pub is_settled: bool,
    unheard: Vec<PeerId>,
    /// `(member index, rank)` of each registration, dealing or complaint that an entry must include.
    pub items: Vec<(u16, u64)>,
}

#[derive(Default)]
pub(crate) struct Window {
    quorum_at: Option<Duration>,
    /// When it closed, and the items held then.
    pub closed: Option<(Duration, Vec<(u16, u64)>)>,
    /// The view, term and time of the last inventory sent.
    reported: Option<((u32, u64), Duration)>,
    pull_at: Option<Duration>,
    /// Samples the unheard dealers at each `pull_at`. The first pull is never postponed.
    arrivals: ArrivalCounter,
}

/// The state of the head of the log. It is reset at every entry.
#[derive(Default)]
pub(crate) struct Stages {
    slot: Option<Slot>,
    entered_at: Duration,
    refresh_requested_at: Option<Duration>,
    pub windows: BTreeMap<Stage, Window>,
    /// The stages for which this validator expects an entry.
    due: Vec<Stage>,
    /// The view in which a CarryOver became due.
    carry_over_view: Option<u32>,
    /// The verdicts on the signatures and proofs in proposed entries; `None` while a job checks them.
    pub verdicts: BTreeMap<Hash, Option<bool>>,
    pub approved: Option<Hash>,
    /// The current view and term, and since when.
    pub tenure: ((u32, u64), Duration),
    /// As the leader: the members whose inventories have arrived, since when a quorum's have, and the entry drafted.
    pub reporters: BTreeSet<PeerId>,
    pub reported_at: Option<Duration>,
    pub draft: Option<(Hash, bool)>,
}

impl Tally {
    pub fn is_complete(&self) -> bool {
        self.unheard.is_empty() && self.is_settled
    }
}

impl Stages {
    pub fn is_approved(&self, slot: Slot, hash: &Hash) -> bool {
        self.slot == Some(slot) && self.approved == Some(*hash)
    }

    /// Returns the leader's entry for `slot`, once it is durable.
    pub fn get_draft(&self, slot: Slot) -> Option<Hash> {
        self.draft.filter(|(_, is_durable)| *is_durable && self.slot == Some(slot)).map(|(hash, _)| hash)
    }

    pub fn is_due(&self, stage: Stage) -> bool {
        self.due.contains(&stage)
    }

    /// If a CarryOver is due in `slot`, returns how many views before `view` it became so.
    pub fn count_carry_over_views(&self, slot: Slot, view: u32) -> Option<u32> {
        self.carry_over_view.filter(|_| self.slot == Some(slot)).map(|first| view.saturating_sub(first))
    }

    pub fn is_entry_due(&self, slot: Slot) -> bool {
        self.slot == Some(slot) && !self.due.is_empty()
    }
}

impl Validator {
    pub(crate) fn advance_stages(&mut self) {
        let slot = self.control.get_head_slot();
        if self.stages.slot != Some(slot) {
            self.stages = Stages { slot: Some(slot), entered_at: self.now, ..Stages::default() };
        }
        if !self.can_sign(self.control.log) || !self.is_undecided(slot, true) {
            return;
        }
        let tenure = (self.agreement.get_view(&slot), self.terms.term);
        if tenure != self.stages.tenure.0 {
            (self.stages.tenure, self.stages.draft) = ((tenure, self.now), None);
        }
        let proposal = self.load_proposal(slot);
        let stages = self.list_stages(
            proposal.as_ref().is_some_and(|(hash, entry)| self.is_justified_refresh(hash, entry)),
        );
        self.stages.windows.retain(|stage, _| stages.contains(stage));
        let tallies: Vec<(Stage, Tally)> =
            stages.into_iter().filter_map(|stage| Some((stage, self.count_contributions(stage)?))).collect();
        let due: Vec<(Stage, Tally)> =
            tallies.into_iter().filter(|(stage, tally)| self.advance_window(*stage, tally)).collect();
        let previous_due =
            std::mem::replace(&mut self.stages.due, due.iter().map(|(stage, _)| *stage).collect());
        if self.stages.is_due(Stage::CarryOver) {
            self.stages.carry_over_view.get_or_insert(tenure.0);
        }
        let approved =
            proposal.filter(|(hash, entry)| self.is_entry_valid(*hash, entry)).map(|(hash, _)| hash);
        self.agreement.has_changes |= approved != self.stages.approved || previous_due != self.stages.due;
        self.stages.approved = approved;
        self.draft_entry(slot, &due);
    }

    /// Returns the committee whose keys `stage` gathers.
    pub(crate) fn find_roster(&self, stage: Stage) -> Option<Arc<Committee>> {
        let sitting = &self.get_current_epoch().committee;
        match stage {
            Stage::Refresh => Some(sitting.clone()),
            Stage::Open(root) => self
                .get_supplied_roster()
                .into_iter()
                .chain([sitting])
                .find(|roster| roster.get_root() == root)
                .cloned(),
            _ => None,
        }
    }

    /// Returns the stages whose entries are valid now, in the leader's order of preference.
    fn list_stages(&mut self, is_refresh_proposed: bool) -> Vec<Stage> {
        let (schedule, committee) = (self.genesis.schedule, self.get_current_epoch().committee.clone());
        let mut stages = match self
            .get_running_workspace()
            .map(|workspace| (workspace.transcript.phase, workspace.list_open_complaints().is_empty()))
        {
            Some((Phase::Deal, _)) => vec![Stage::Close],
            Some((Phase::Derive, true)) => vec![Stage::Activate],
            Some(_) => vec![Stage::Qualify],
            None => Vec::new(),
        };
        let stalled_at = self.stages.entered_at + schedule.phase_window * STALL_WINDOW_COUNT;
        if !stages.is_empty() && stages != [Stage::Close] && self.is_reached(stalled_at) {
            stages.push(Stage::Close);
        }
        let Some(epoch) = self.control.log.checked_sub(1) else {
            stages.extend(self.control.get_running().is_none().then_some(Stage::Open(committee.get_root())));
            return stages;
        };
        let (deadlines, next_height) = (schedule.compute_deadlines(epoch), self.heights.final_height + 1);
        if next_height >= deadlines.carry_over {
            stages.retain(|stage| *stage == Stage::Activate);
            stages.push(Stage::CarryOver);
        } else if next_height >= deadlines.supplied_roster {
            let default_roster = (next_height >= deadlines.default_roster).then_some(&committee);
            let roster = self
                .get_supplied_roster()
                .or(default_roster)
                .filter(|_| self.control.get_handoff().is_none());
            stages.extend(roster.map(|roster| Stage::Open(roster.get_root())));
        } else if stages.is_empty()
            && self.control.get_running().is_none()
            && next_height >= schedule.compute_first_height(epoch)
        {
            let is_requested = is_refresh_proposed || self.has_due_refresh_request(&committee);
            let allowed_at = self
                .control
                .refreshed_at
                .map(|refreshed_at| refreshed_at + schedule.phase_window * REFRESH_WINDOW_COUNT);
            if is_requested && allowed_at.is_none_or(|allowed_at| self.is_reached(allowed_at)) {
                stages.push(Stage::Refresh);
            }
        }
        stages
    }

    fn has_due_refresh_request(&mut self, committee: &Committee) -> bool {
        let is_member = |peer: &PeerId| committee.find_index(peer).is_some();
        if !self.registry.has_refresh_request(self.control.get_next_ceremony(), is_member) {
            return false;
        }
        let requested_at = *self.stages.refresh_requested_at.get_or_insert(self.now);
        self.is_reached(requested_at + REFRESH_DELAY_PER_MEMBER * committee.get_size().into())
    }

    /// Returns whether `deadline` has passed, and otherwise arranges to look again then.
    pub(crate) fn is_reached(&mut self, deadline: Duration) -> bool {
        if self.now < deadline {
            self.schedule_control(deadline - self.now);
        }
        self.now >= deadline
    }

    fn count_contributions(&self, stage: Stage) -> Option<Tally> {
        let quorum = self.genesis.committee.get_quorum();
        let list_unheard = |committee: &Committee, is_unheard: &dyn Fn(u16) -> bool| -> Vec<PeerId> {
            (0..committee.get_size())
                .filter(|index| is_unheard(*index))
                .map(|index| committee.get_peer(index))
                .collect()
        };
        if stage == Stage::CarryOver {
            return Some(Tally {
                has_quorum: true,
                is_settled: true,
                unheard: Vec::new(),
                items: Vec::new(),
            });
        }
        if let Some(roster) = self.find_roster(stage) {
            let find = |index| {
                self.registry.find_registration(&roster.get_peer(index), self.control.get_next_ceremony())
            };
            let items: Vec<(u16, u64)> =
                (0..roster.get_size()).filter_map(|index| Some((index, find(index)?.get_rank()))).collect();
            let unheard = list_unheard(&roster, &|index| find(index).is_none());
            return Some(Tally {
                has_quorum: items.len() >= quorum,
                is_settled: unheard.is_empty() || self.registry.is_settled(),
                unheard,
                items,
            });
        }
        let workspace = self.get_running_workspace()?;
        let (transcript, dealings, responses) =
            (&workspace.transcript, &workspace.dealings, &workspace.responses);
        if stage == Stage::Close {
            let is_eligible = |dealer: u16| !transcript.disqualified.contains_key(&dealer);
            let items: Vec<(u16, u64)> = dealings
                .by_dealer
                .keys()
                .filter(|dealer| is_eligible(**dealer))
                .map(|dealer| (*dealer, 0))
                .collect();
            let unheard = list_unheard(&workspace.dealers, &|dealer| {
                is_eligible(dealer) && !dealings.has_heard(dealer)
            });
            return Some(Tally {
                has_quorum: items.len() >= quorum,
                is_settled: !workspace.is_busy && !dealings.has_unverified(),
                unheard,
                items,
            });
        }
        let items = workspace.list_open_complaints().iter().map(|complaint| (complaint.dealer, 0)).collect();
        if (stage, transcript.phase) == (Stage::Qualify, Phase::Derive) {
            return Some(Tally { has_quorum: true, is_settled: true, unheard: Vec::new(), items });
        }
        let derived_root = if stage == Stage::Activate { Some(workspace.get_derived()?.0) } else { None };
        let has_key = |receiver: u16| transcript.encryption_keys[usize::from(receiver)].is_some();
        let has_answered = |receiver: u16| match &derived_root {
            Some(root) => self.ceremonies.is_holder(&workspace.receivers.get_peer(receiver), root),
            None => responses.responders.contains(&receiver),
        };
        let mut unheard =
            list_unheard(&workspace.receivers, &|receiver| has_key(receiver) && !has_answered(receiver));
        let has_quorum = transcript.encryption_keys.iter().flatten().count() - unheard.len() >= quorum;
        unheard.retain(|peer| self.ceremonies.lost_keys.get(peer) != Some(&transcript.key));
        Some(Tally { has_quorum, is_settled: responses.is_settled(), unheard, items })
    }

    /// Closes the window of `stage` when it is time, and reports to the leader. Returns whether an entry is due.
    fn advance_window(&mut self, stage: Stage, tally: &Tally) -> bool {
        let (now, duration) = (self.now, self.genesis.schedule.phase_window);
        let interval = (duration / 2).clamp(Duration::from_millis(300), Duration::from_secs(2));
        let mut window = self.stages.windows.remove(&stage).unwrap_or_default();
        // Joiners may not know that their keys are needed; other participants send unasked.
        let first_pull_at =
            if matches!(stage, Stage::Open(_)) && self.control.log > 0 { now } else { now + interval };
        if !tally.unheard.is_empty() && self.is_reached(*window.pull_at.get_or_insert(first_pull_at)) {
            window.pull_at = Some(now + interval);
            self.schedule_control(interval);
            if stage != Stage::Close
                || window.arrivals.should_request(tally.unheard.len(), PULL_ARRIVAL_COUNT)
            {
                let pull_count = match stage {
                    Stage::Close => DEALING_PULL_COUNT,
                    // With `f` members down, a sample of the unheard would mostly miss the few registrations that are needed.
                    Stage::Open(_) | Stage::Refresh if self.control.log > 0 => tally.unheard.len(),
                    _ => PULL_COUNT,
                };
                let offset = (self.rng.generate_u64() % tally.unheard.len() as u64) as usize;
                let peers = tally.unheard[offset..].iter().chain(&tally.unheard[..offset]).take(pull_count);
                self.outbox.send_message(peers.copied(), Message::FetchContribution(stage));
            }
        }
        if tally.has_quorum && window.closed.is_none() {
            let is_genesis_open = self.control.log == 0 && matches!(stage, Stage::Open(_));
            let window_count = if is_genesis_open { GENESIS_WINDOW_COUNT } else { 1 };
            let closes_at = *window.quorum_at.get_or_insert(now) + duration * window_count;
            // A flood of messages to verify delays the close by one more window at most.
            if tally.is_complete()
                || (self.is_reached(closes_at) && (tally.is_settled || self.is_reached(closes_at + duration)))
            {
                window.closed = Some((now, tally.items.clone()));
            }
        }
        // A new Close is valid after a stall, but only a validator that lacks the old one's dealings asks for it.
        let is_optional = stage == Stage::Close
            && self
                .get_running_workspace()
                .is_some_and(|workspace| workspace.collect_qualified_dealings().is_some());
        let is_due = window.closed.is_some() && !is_optional;
        let tenure = self.stages.tenure.0;
        if let Some((_, items)) = window.closed.as_ref().filter(|_| is_due && stage != Stage::CarryOver)
            && window
                .reported
                .is_none_or(|(reported, sent_at)| reported != tenure || self.is_reached(sent_at + interval))
        {
            window.reported = Some((tenure, now));
            self.schedule_control(interval);
            let inventory =
                Message::Inventory { log_position: self.control.get_position(), stage, items: items.clone() };
            self.outbox.send_message(self.list_primary(self.control.log), inventory);
        }
        self.stages.windows.insert(stage, window);
        is_due
    }
}
