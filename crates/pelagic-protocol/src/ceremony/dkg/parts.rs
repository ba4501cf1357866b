//! The parts of a divided ceremony that this validator skips, and the digests of the others (K12).

use std::collections::VecDeque;
use std::io;

use pelagic_safety::{CheckedCompletion, CheckedPart, DamagedCompletions, Exemption};
use pelagic_types::bundle_part::PART_COUNT;
use pelagic_types::completion::CeremonyParameters;
use pelagic_types::entry::CompleteDealing;

use super::item_store::ItemStore;
use super::jobs::{SessionResult, spawn_session_job_with_store};
use crate::context::Context;

/// The oldest results beyond this many are dropped. A pass uses those of a selection, a proposal and the drafts that
/// have not been checked.
const MAX_CHECKED_COUNT: usize = 8 * PART_COUNT;

pub(super) struct Parts {
    pub exemption: Exemption,
    /// By part: whether this validator endorses it unseen.
    skipped: [bool; PART_COUNT],
    /// Whether its own selection includes those parts nevertheless.
    pub requires_all: bool,
    checked: VecDeque<CheckedPart>,
    /// What this pass has required.
    required: Vec<Vec<CompleteDealing>>,
    is_busy: bool,
}

impl Parts {
    /// A validator that `retains_transcript` skips nothing.
    pub fn new(parameters: &CeremonyParameters, exemption: Exemption, retains_transcript: bool) -> Self {
        Self {
            skipped: exemption
                .list_skipped_parts(parameters)
                .map(|is_skipped| is_skipped && !retains_transcript),
            exemption,
            requires_all: false,
            checked: VecDeque::new(),
            required: Vec::new(),
            is_busy: false,
        }
    }

    pub fn is_skipped(&self, part: usize) -> bool {
        self.skipped.get(part) == Some(&true)
    }

    /// A leaver skips every part, and proposes no draft.
    pub fn holds_any_part(&self) -> bool {
        self.skipped.contains(&false)
    }

    pub fn find_checked(&self, names: &[CompleteDealing]) -> Option<&CheckedPart> {
        self.checked.iter().find(|part| part.has_names(names))
    }

    /// Like [`Self::find_checked`], and derives the part once all its completions are verified.
    pub fn require_checked(&mut self, names: Vec<CompleteDealing>) -> Option<CheckedPart> {
        let checked = self.find_checked(&names).cloned();
        if checked.is_none() && !self.required.contains(&names) {
            self.required.push(names);
        }
        checked
    }

    pub fn handle_checked(&mut self, parts: Vec<CheckedPart>) {
        self.is_busy = false;
        self.checked.extend(parts);
        self.checked.drain(..self.checked.len().saturating_sub(MAX_CHECKED_COUNT));
    }

    pub fn remove_damaged(&mut self, damaged: &DamagedCompletions) {
        self.checked.retain(|part| !part.contains_any(damaged));
    }

    /// Starts the job for the first parts that this pass has required.
    pub fn finish_pass(&mut self, context: &mut Context, items: &ItemStore) {
        let find_completions = |names: Vec<CompleteDealing>| -> Option<Vec<CheckedCompletion>> {
            names.iter().map(|named| items.find_complete(named).cloned()).collect()
        };
        let required = std::mem::take(&mut self.required).into_iter().filter(|_| !self.is_busy);
        let batch = Vec::from_iter(required.filter_map(find_completions).take(PART_COUNT));
        if !batch.is_empty() {
            self.is_busy = true;
            spawn_session_job_with_store(context, items.get_parameters(), |parameters, store, _| {
                let parts = batch.into_iter().map(|completions| {
                    DamagedCompletions::separate_error(CheckedPart::new(store, parameters, completions))
                });
                parts.collect::<io::Result<_>>().map(SessionResult::PartsChecked)
            });
        }
    }
}
