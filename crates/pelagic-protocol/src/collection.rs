//! Gathers signatures by subject, and combines them optimistically.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pelagic_crypto::bls::{Signature, UncheckedSignature};

use crate::message::Hint;

/// A sender's older subjects are evicted, which bounds the memory that it can claim.
const SUBJECTS_PER_SENDER: usize = 2;
/// How long a group must be short of its threshold before quarantined signatures are tried. Trying them costs a
/// search for the invalid ones, which must not happen whenever honest signatures are merely late.
const QUARANTINE_RETRY_DELAY: Duration = Duration::from_secs(3);

/// One member's signature, with `extra` data for checking it individually.
pub(crate) struct Submission<X> {
    pub index: u16,
    pub signature: UncheckedSignature,
    pub extra: X,
    pub received_at: Duration,
    pub is_cleared: bool,
}

pub(crate) struct Group<X> {
    pub submissions: Vec<Submission<X>>,
    /// When the result was first available, or last announced.
    pub marked_at: Option<Duration>,
    /// The hint of the newest combination.
    hint: Option<Hint>,
    created_at: Duration,
}

/// The signatures of one step of one height, log entry or term.
pub(crate) struct Collection<S, X> {
    groups: BTreeMap<S, Group<X>>,
    subjects_by_sender: BTreeMap<u16, Vec<S>>,
}

/// How to combine and check the signatures of one group.
pub(crate) trait Combiner<X> {
    /// Returns the combined signature and its hint, if it verifies.
    fn combine_and_verify(&mut self, submissions: &[&Submission<X>]) -> Option<(Signature, Hint)>;
    /// Returns the positions of the invalid `submissions`, or `None` if they cannot be checked yet.
    fn find_invalid(&mut self, submissions: &[&Submission<X>]) -> Option<Vec<usize>>;
}

/// Members that have sent an invalid signature. Their signatures are the last resort.
pub(crate) struct Quarantine<'a> {
    pub indices: &'a mut BTreeSet<u16>,
    pub now: Duration,
    pub added: Vec<u16>,
}

impl<S, X> Default for Collection<S, X> {
    fn default() -> Self {
        Self { groups: BTreeMap::new(), subjects_by_sender: BTreeMap::new() }
    }
}

impl<S: Ord + Copy, X> Collection<S, X> {
    /// Adds a signature. A repeat only refreshes `received_at`.
    pub fn insert_signature(
        &mut self,
        subject: S,
        index: u16,
        signature: UncheckedSignature,
        extra: X,
        now: Duration,
    ) {
        let subjects = self.subjects_by_sender.entry(index).or_default();
        let is_repeat = subjects.contains(&subject);
        if !is_repeat {
            subjects.push(subject);
        }
        if subjects.len() > SUBJECTS_PER_SENDER {
            let evicted = subjects.remove(0);
            if let Some(group) = self.groups.get_mut(&evicted) {
                group.submissions.retain(|submission| submission.index != index);
                if group.submissions.is_empty() {
                    self.groups.remove(&evicted);
                }
            }
        }
        let group = self.groups.entry(subject).or_insert_with(|| Group {
            submissions: Vec::with_capacity(1),
            marked_at: None,
            hint: None,
            created_at: now,
        });
        if is_repeat
            && let Some(previous) = group.submissions.iter_mut().find(|submission| submission.index == index)
        {
            previous.received_at = now;
        } else {
            group.submissions.push(Submission {
                index,
                signature,
                extra,
                received_at: now,
                is_cleared: false,
            });
        }
    }

    /// Returns the subjects with at least `minimum_count` signatures, and their counts.
    pub fn list_subjects(&self, minimum_count: usize) -> Vec<(S, usize)> {
        let counts = self.groups.iter().map(|(subject, group)| (*subject, group.submissions.len()));
        counts.filter(|(_, count)| *count >= minimum_count).collect()
    }

    /// Returns the subject and sender of each signature.
    pub fn iterate_senders(&self) -> impl Iterator<Item = (&S, u16)> {
        self.groups.iter().flat_map(|(subject, group)| {
            group.submissions.iter().map(move |submission| (subject, submission.index))
        })
    }

    pub fn get_group(&mut self, subject: &S) -> Option<&mut Group<X>> {
        self.groups.get_mut(subject)
    }

    pub fn get_hint(&self, subject: &S) -> Option<Hint> {
        self.groups.get(subject)?.hint.clone()
    }

    pub fn remove_older_than(&mut self, cutoff: Duration) {
        for group in self.groups.values_mut() {
            group.submissions.retain(|submission| submission.received_at >= cutoff);
        }
    }
}

impl<X> Group<X> {
    /// Returns a verified combination of at least `threshold` signatures, and its signers.
    ///
    /// Individual signatures are checked only after a combination fails. Invalid ones are removed.
    pub fn combine_signatures(
        &mut self,
        threshold: usize,
        quarantine: &mut Quarantine<'_>,
        combiner: &mut impl Combiner<X>,
    ) -> Option<(Signature, Vec<u16>)> {
        loop {
            let is_trusted = |submission: &&Submission<X>| {
                submission.is_cleared || !quarantine.indices.contains(&submission.index)
            };
            let mut selected: Vec<&Submission<X>> = self.submissions.iter().filter(is_trusted).collect();
            if selected.len() < threshold && quarantine.now >= self.created_at + QUARANTINE_RETRY_DELAY {
                selected = self.submissions.iter().collect();
            }
            if selected.len() < threshold {
                return None;
            }
            if let Some((signature, hint)) = combiner.combine_and_verify(&selected) {
                self.hint = Some(hint);
                return Some((signature, selected.iter().map(|submission| submission.index).collect()));
            }
            selected.retain(|submission| !submission.is_cleared);
            let invalid: BTreeSet<u16> = combiner
                .find_invalid(&selected)?
                .into_iter()
                .map(|position| selected[position].index)
                .collect();
            if invalid.is_empty() {
                // Valid signatures whose keys sum to the identity; one more signature resolves it.
                return None;
            }
            let checked: BTreeSet<u16> = selected.iter().map(|submission| submission.index).collect();
            self.submissions.retain(|submission| !invalid.contains(&submission.index));
            for submission in &mut self.submissions {
                submission.is_cleared |= checked.contains(&submission.index);
            }
            quarantine.added.extend(invalid.into_iter().filter(|index| quarantine.indices.insert(*index)));
        }
    }
}
