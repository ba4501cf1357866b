//! Checks the candidates for the head of the control log, and endorses the valid ones (R3).
//!
//! All of this happens outside agreement, so no view waits for arithmetic, a download or a phase window.

use std::collections::BTreeMap;
use std::io;

use crate::context::Context;
use crate::finality::Epochs;
use crate::job::{CeremonyResult, JobQueue};
use crate::safety::{CheckedEntry, Signer};
use crate::sync::{Download, Downloader};
use crate::types::bytes::{Hash, encode_value};
use crate::types::entry::{Draft, OpenHeader};
use crate::types::identifiers::{LogPosition, PeerId};
use crate::types::message::Request;
use crate::types::misbehavior::Misbehavior;
use crate::types::store::Store;

/// No valid draft has more bytes per member.
const MAX_DRAFT_SIZE_PER_MEMBER: usize = 256;

/// Validates a draft and stores its entry, or returns `None`.
pub(crate) type Check = Box<dyn FnOnce(&dyn Store) -> io::Result<Option<CheckedEntry>> + Send>;

pub(crate) enum Preparation {
    Ready(Check),
    /// With the highest number of timeouts among the downloads that the draft needs.
    Waiting(u32),
}

/// The ceremony state against which drafts are checked.
pub(crate) trait DraftChecker {
    /// Returns whether an entry of this kind, for this roster, may come next.
    fn is_expected(&self, draft: &Draft) -> bool;
    /// Gathers what the check of an expected `draft` needs. It downloads only if it is given the `holder`.
    fn prepare_check(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        draft: &Draft,
        holder: Option<PeerId>,
    ) -> Preparation;
}

/// A proposer's newest announcement.
struct Candidate {
    position: LogPosition,
    draft: Hash,
    is_answered: bool,
}

#[derive(Default)]
struct ProposerState {
    /// The one draft that is considered for each Open header, and for an Activate.
    accepted: Vec<(Option<OpenHeader>, Hash)>,
    timeout_count: u32,
}

#[derive(Default)]
pub(crate) struct Endorser {
    position: LogPosition,
    candidates: BTreeMap<PeerId, Candidate>,
    proposers: BTreeMap<PeerId, ProposerState>,
    drafts: BTreeMap<Hash, Draft>,
    /// By draft: its entry, or `None` if it is invalid.
    verdicts: BTreeMap<Hash, Option<CheckedEntry>>,
    is_checking: bool,
}

impl ProposerState {
    fn accept_draft(&mut self, hash: Hash, draft: &Draft) -> bool {
        let header = if let Draft::Open(open) = draft { Some(open.header) } else { None };
        if self.accepted.iter().all(|(other, _)| *other != header) {
            self.accepted.push((header, hash));
        }
        self.accepted.contains(&(header, hash))
    }
}

impl Endorser {
    /// Moves on to `position`. Returns the previous one, and the entries that were endorsed there.
    pub fn set_position(&mut self, position: LogPosition) -> (LogPosition, Vec<CheckedEntry>) {
        let previous = std::mem::take(self);
        *self = Self { position, candidates: previous.candidates, ..Self::default() };
        self.candidates.retain(|_, candidate| candidate.position >= position);
        (previous.position, previous.verdicts.into_values().flatten().collect())
    }

    /// Returns whether a candidate is being checked or has been endorsed.
    pub fn has_viable_candidate(&self) -> bool {
        self.is_checking || self.verdicts.values().any(Option::is_some)
    }

    pub fn handle_candidate(&mut self, proposer: PeerId, position: LogPosition, draft: Hash) {
        self.candidates.insert(proposer, Candidate { position, draft, is_answered: false });
    }

    /// Returns each proposer of an Open, with its header.
    pub fn iterate_proposed_opens(&self) -> impl Iterator<Item = (&PeerId, &OpenHeader)> {
        self.candidates.iter().filter_map(|(proposer, candidate)| {
            match self.drafts.get(&candidate.draft)? {
                Draft::Open(open) => Some((proposer, &open.header)),
                Draft::Activate { .. } => None,
            }
        })
    }

    pub fn insert_draft(&mut self, hash: Hash, draft: Draft) {
        self.drafts.insert(hash, draft);
    }

    pub fn handle_response(
        &mut self,
        context: &Context,
        hash: Hash,
        payload: &[u8],
    ) -> Result<(), Misbehavior> {
        let size_limit = MAX_DRAFT_SIZE_PER_MEMBER * usize::from(context.get_committee_size());
        Misbehavior::check_count("draft", payload.len(), size_limit)?;
        let draft: Draft = borsh::from_slice(payload)?;
        if draft.compute_hash() != hash {
            return Err(Misbehavior::MismatchedResponse(Request::Draft(hash)));
        }
        self.insert_draft(hash, draft);
        Ok(())
    }

    pub fn encode_draft(&self, hash: &Hash) -> Option<Vec<u8>> {
        self.drafts.get(hash).map(encode_value)
    }

    pub fn handle_verdict(&mut self, position: LogPosition, draft: Hash, checked: Option<CheckedEntry>) {
        if position == self.position {
            self.verdicts.insert(draft, checked);
            self.is_checking = false;
        }
    }

    /// Endorses the checked drafts of the members whose newest announcement is unanswered.
    pub fn answer_candidates(&mut self, context: &mut Context, signer: &mut Signer, epochs: &Epochs) {
        for (proposer, candidate) in &mut self.candidates {
            if candidate.position == self.position
                && !candidate.is_answered
                && let Some(Some(checked)) = self.verdicts.get(&candidate.draft)
            {
                candidate.is_answered =
                    signer.request_endorsement(&mut context.hasher, epochs, checked, *proposer);
            }
        }
    }

    /// Downloads and checks the candidates of `ranked_members`, in that order.
    pub fn advance_candidates(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        ranked_members: &[PeerId],
        checker: &mut impl DraftChecker,
    ) {
        let position = self.position;
        if self.candidates.is_empty() {
            return;
        }
        self.drafts.retain(|hash, _| self.candidates.values().any(|candidate| candidate.draft == *hash));
        let mut unchecked = Vec::new();
        for &peer in ranked_members {
            let Some(candidate) =
                self.candidates.get(&peer).filter(|candidate| candidate.position == position)
            else {
                continue;
            };
            match (self.verdicts.get(&candidate.draft), self.drafts.get(&candidate.draft)) {
                (Some(_), _) => {}
                (None, None) => {
                    downloader.require_item(Download::from_announcement(
                        context,
                        Request::Draft(candidate.draft),
                        peer,
                    ));
                }
                (None, Some(draft)) => {
                    let proposer = self.proposers.entry(peer).or_default();
                    if checker.is_expected(draft) && proposer.accept_draft(candidate.draft, draft) {
                        unchecked.push((proposer.timeout_count, peer, candidate.draft, draft));
                    }
                }
            }
        }
        unchecked.sort_by_key(|(timeout_count, ..)| *timeout_count);
        for (order, (previous_count, peer, hash, draft)) in unchecked.into_iter().enumerate() {
            if self.is_checking {
                break;
            }
            match checker.prepare_check(
                context,
                downloader,
                draft,
                (order < context.config.limits.max_downloading_drafts).then_some(peer),
            ) {
                Preparation::Waiting(count) => {
                    self.proposers.entry(peer).or_default().timeout_count = count.max(previous_count);
                }
                Preparation::Ready(check) => {
                    self.is_checking = true;
                    context.spawn_job(JobQueue::Arithmetic, move |store| {
                        Ok(CeremonyResult::DraftChecked { position, draft: hash, checked: check(store)? })
                    });
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::job::JobResult;
    use crate::test_support::{Fixture, MemoryStore, run_jobs};
    use crate::types::entry::CompleteDealing;

    /// Accepts every draft but that of dealer 0, whose downloads never finish.
    struct Checker;

    impl DraftChecker for Checker {
        fn is_expected(&self, _: &Draft) -> bool {
            true
        }

        fn prepare_check(
            &mut self,
            _: &mut Context,
            _: &mut Downloader,
            draft: &Draft,
            _: Option<PeerId>,
        ) -> Preparation {
            if *draft == create_draft(0) {
                return Preparation::Waiting(0);
            }
            let checked = CheckedEntry::new_unchecked(draft.compute_hash(), &Fixture::new(4).create_epochs());
            Preparation::Ready(Box::new(|_| Ok(Some(checked))))
        }
    }

    fn create_draft(dealer: u16) -> Draft {
        let dealings =
            vec![CompleteDealing { dealer, dealing_hash: Hash::ZERO, completion_hash: Hash::ZERO }];
        Draft::Activate { dealings, complaints: Vec::new() }
    }

    #[test]
    fn endorses_one_candidate_per_proposer_without_waiting_for_a_withheld_one() {
        let (fixture, store, mut endorser) = (Fixture::new(4), MemoryStore::default(), Endorser::default());
        let (mut context, mut signer) = (fixture.create_context(0), fixture.create_signer(0, &[]));
        let epochs = fixture.create_epochs();
        endorser.set_position(epochs.get_head());
        signer.advance_checkpoint(&fixture.create_ledger(), &epochs, None);
        let write = signer.poll_journal_write(usize::MAX, std::iter::empty()).unwrap();
        signer.handle_persisted(write.sequence);
        let mut list_answered = |proposer, dealer| {
            let (draft, members) = (create_draft(dealer), [1, 2].map(|index| fixture.get_peer(index)));
            endorser.handle_candidate(fixture.get_peer(proposer), epochs.get_head(), draft.compute_hash());
            endorser.insert_draft(draft.compute_hash(), draft);
            endorser.advance_candidates(&mut context, &mut Downloader::default(), &members, &mut Checker);
            for result in run_jobs(&mut context, &store) {
                let JobResult::Ceremony(CeremonyResult::DraftChecked { position, draft, checked }) = result
                else {
                    panic!("unexpected job result")
                };
                endorser.handle_verdict(position, draft, checked);
            }
            endorser.advance_candidates(&mut context, &mut Downloader::default(), &members, &mut Checker);
            endorser.answer_candidates(&mut context, &mut signer, &epochs);
            std::iter::from_fn(|| signer.poll_message())
                .flat_map(|(recipients, _)| recipients)
                .collect::<Vec<_>>()
        };
        assert_eq!(list_answered(1, 0), []);
        assert_eq!(list_answered(2, 1), [fixture.get_peer(2)]);
        assert_eq!(list_answered(2, 2), []);
    }
}
