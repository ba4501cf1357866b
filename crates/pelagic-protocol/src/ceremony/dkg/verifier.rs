//! Verifies downloaded dealings and completions, in batches and one job at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pelagic_safety::{CheckedCompletion, Exemption};
use pelagic_types::entry::CompleteDealing;
use pelagic_types::report::CeremonyKind;

use super::item_store::ItemStore;
use super::jobs::{SessionResult, spawn_session_job, spawn_session_job_with_store};
use crate::context::Context;
use crate::sync::Downloader;
use crate::timer::Timer;

/// Dealings wait for this many others, or for this many batching delays. Each batch costs a sync of the journal, and
/// a check of fewer than eight sub-shares costs as much as one of eight.
const DEALING_BATCH_LIMITS: (usize, u32) = (32, 8);
/// While more are being downloaded, completions wait for this many bytes, or for this many batching delays. A batch
/// shares one pairing check, its buffers and its wake-ups.
const COMPLETION_BATCH_LIMITS: (usize, u32) = (600_000, 16);
/// A batch has at most about this many bytes, so that a lag soon stops the arithmetic.
const MAX_COMPLETION_BATCH_SIZE: usize = 1_600_000;
/// While the verification yields, a batch is followed by a pause of this multiple of its duration. Threads of low priority
/// still delay the others when they saturate a host.
const PAUSE_MULTIPLE: u32 = 3;
/// It then has at most this many proofs, since no job interrupts another.
const YIELDING_BATCH_SIZE: usize = 2;

/// Which proofs of encryption a verification covers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proofs {
    /// Those that R3 assigns to this validator.
    Assigned,
    All,
}

pub(super) struct Verifier {
    /// `None` in a divided ceremony, where a validator verifies every completion that it needs.
    exemption: Option<Exemption>,
    /// The bytes of such a ceremony's completions so far. Those beyond `max_completion_memory` move to the store.
    completion_size: usize,
    /// Since when an unverified dealing has waited, and an unverified completion.
    batch_started_at: [Option<Duration>; 2],
    /// When the running job started.
    busy_since: Option<Duration>,
    /// When the pause after the last job ends.
    paused_until: Duration,
}

/// Returns whether all members await this validator's completion, or finality lags during a handoff. A lag may last until a
/// refresh has ended.
fn must_yield(context: &Context, items: &ItemStore) -> bool {
    let parameters = items.get_parameters();
    let own = parameters.dealers.find_member(&context.own_keys).map(|index| items.get_announcement(index));
    own.is_some_and(|own| own.dealing.is_some() && own.completion.is_none())
        || (context.pace.is_lagging() && parameters.open.header.kind == CeremonyKind::Handoff)
}

impl Verifier {
    pub fn new(exemption: Option<Exemption>) -> Self {
        Self {
            exemption,
            completion_size: 0,
            batch_started_at: [None; 2],
            busy_since: None,
            paused_until: Duration::ZERO,
        }
    }

    /// Must be called for the result of each job.
    pub fn finish_job(&mut self, now: Duration) {
        let duration = now - self.busy_since.take().unwrap_or(now);
        self.paused_until = now + duration * PAUSE_MULTIPLE;
    }

    /// Starts the job for the next batch: of any dealings, or else of the `required` completions in that order. The
    /// `downloader` counts the waiting items as in flight. Dealers await the acknowledgements, so the completions yield while
    /// it `is_downloading_dealings`.
    pub fn verify_items(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        items: &ItemStore,
        required: &[(CompleteDealing, Proofs)],
        is_downloading_dealings: bool,
    ) {
        let dealing_size = self.verify_dealings(context, items);
        let is_downloading = downloader.get_outstanding_size() > 0;
        let is_yielding = is_downloading_dealings || must_yield(context, items);
        let completion_size = self.verify_completions(context, items, required, is_downloading, is_yielding);
        downloader.add_backlog(dealing_size + completion_size);
    }

    /// Returns the size of the unverified dealings.
    fn verify_dealings(&mut self, context: &mut Context, items: &ItemStore) -> usize {
        let mut batch: Vec<_> =
            items.iterate_unverified_dealings().map(|(hash, encoded)| (hash, encoded.clone())).collect();
        let size = batch.iter().map(|(_, encoded)| encoded.len()).sum();
        if self.busy_since.is_some() || batch.is_empty() {
            return size;
        }
        let deadline = *self.batch_started_at[0].get_or_insert(context.now)
            + context.get_batching_delay() * DEALING_BATCH_LIMITS.1;
        if batch.len() >= DEALING_BATCH_LIMITS.0 || context.poll_deadline(Timer::Control, deadline) {
            batch.truncate(context.config.limits.verification_batch_size);
            (self.busy_since, self.batch_started_at[0]) = (Some(context.now), None);
            spawn_session_job(context, items.get_parameters(), move |parameters, rng| {
                let encodings: Vec<&[u8]> = batch.iter().map(|(_, encoded)| encoded.as_slice()).collect();
                let verdicts = parameters.ceremony.verify_dealings(&encodings, rng);
                let verdicts = batch
                    .iter()
                    .zip(verdicts)
                    .map(|((hash, _), verdict)| (*hash, verdict.ok().map(Arc::new)));
                SessionResult::DealingsVerified(verdicts.collect())
            });
        }
        size
    }

    /// Returns the size of the `required` completions that can be verified.
    fn verify_completions(
        &mut self,
        context: &mut Context,
        items: &ItemStore,
        required: &[(CompleteDealing, Proofs)],
        is_downloading: bool,
        is_yielding: bool,
    ) -> usize {
        let mut waiting = BTreeMap::new();
        for (order, (named, proofs)) in required.iter().enumerate() {
            let skipped = match proofs {
                Proofs::Assigned => None,
                Proofs::All => items.find_complete(named).filter(|checked| !checked.is_proof_verified()),
            };
            if let Some(completion) = items
                .find_unverified_completion(&named.completion_hash)
                .or(skipped.and_then(CheckedCompletion::find_completion))
                && let Some(dealing) = items.find_dealing(&completion.dealing_hash)
            {
                waiting.entry(named.completion_hash).or_insert((order, dealing, completion, *proofs));
            }
        }
        let mut waiting: Vec<_> = waiting.into_values().collect();
        let size = waiting.iter().map(|(_, _, completion, _)| completion.encryption.len()).sum();
        if self.busy_since.is_some() || waiting.is_empty() {
            return size;
        }
        let deadline = *self.batch_started_at[1].get_or_insert(context.now)
            + context.get_batching_delay() * COMPLETION_BATCH_LIMITS.1;
        let is_batch_incomplete = is_downloading && size < COMPLETION_BATCH_LIMITS.0;
        if (is_batch_incomplete && !context.poll_deadline(Timer::Control, deadline))
            || (is_yielding && !context.poll_deadline(Timer::Control, self.paused_until))
        {
            return size;
        }
        waiting.sort_unstable_by_key(|(order, ..)| *order);
        let max_count = match is_yielding && size > 0 {
            true => YIELDING_BATCH_SIZE,
            false => MAX_COMPLETION_BATCH_SIZE.div_ceil((size / waiting.len()).max(1)),
        };
        waiting.truncate(max_count.min(context.config.limits.verification_batch_size));
        let batch = waiting
            .into_iter()
            .map(|(_, dealing, completion, proofs)| (dealing.clone(), completion.clone(), proofs));
        let (batch, exemption) = (batch.collect::<Vec<_>>(), self.exemption.clone());
        (self.busy_since, self.batch_started_at[1]) = (Some(context.now), None);
        self.completion_size +=
            batch.iter().map(|(_, completion, _)| completion.encryption.len()).sum::<usize>();
        let exceeds_memory =
            exemption.is_none() && self.completion_size > context.config.max_completion_memory;
        spawn_session_job_with_store(context, items.get_parameters(), move |parameters, store, rng| {
            let hashes: Vec<_> = batch.iter().map(|(_, completion, _)| completion.get_hash()).collect();
            let items = batch.into_iter().map(|(dealing, completion, proofs)| {
                (dealing, completion, exemption.as_ref().filter(|_| proofs == Proofs::Assigned))
            });
            let mut verdicts = CheckedCompletion::check_completions(parameters, items, rng);
            if exceeds_memory {
                verdicts.iter_mut().flatten().try_for_each(|checked| checked.move_to_store(store))?;
            }
            Ok(SessionResult::CompletionsVerified(hashes.into_iter().zip(verdicts).collect()))
        });
        size
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::completion::{Completion, HashedCompletion};

    use super::*;
    use crate::ceremony::dkg::test_ceremony::TestCeremony;
    use crate::ceremony::reconfiguration::Preparation;
    use crate::pacing::Plan;

    /// Returns after how many seconds each of two completions is verified, if a job takes one.
    fn measure_verifications(kind: CeremonyKind, is_lagging: bool, is_own_complete: bool) -> [u64; 2] {
        let mut ceremony = TestCeremony::with_kind(4, kind);
        let own = ceremony.create_items(0, true);
        ceremony.announce_items(&own, is_own_complete);
        let all = [1, 2].map(|dealer| ceremony.create_items(dealer, true));
        all.iter().for_each(|items| ceremony.deliver_items(items));
        ceremony.run_passes(|_, _, _| ());
        let plan = Plan { has_ceremony_traffic: true, ..Plan::new(1e6, if is_lagging { 1 } else { 2 }) };
        ceremony.context.pace.set_plan(plan);
        all.map(|items| {
            let started_at = ceremony.context.now;
            while ceremony.board.items.find_complete(&items.name).is_none() {
                let (TestCeremony { context, board, .. }, downloader) =
                    (&mut ceremony, &mut Downloader::default());
                board.require_announced(context, downloader, items.name);
                board.finish_pass(context, downloader);
                context.now += Duration::from_secs(1);
                ceremony.finish_jobs();
            }
            (ceremony.context.now - started_at).as_secs()
        })
    }

    #[test]
    fn completions_yield_to_the_own_one() {
        assert_eq!(measure_verifications(CeremonyKind::Refresh, false, false), [1, 4]);
    }

    #[test]
    fn only_a_handoff_pauses_between_its_batches_while_finality_lags() {
        let inputs =
            [(CeremonyKind::Handoff, true), (CeremonyKind::Handoff, false), (CeremonyKind::Refresh, true)];
        assert_eq!(
            inputs.map(|(kind, is_lagging)| measure_verifications(kind, is_lagging, true)),
            [[1, 4], [1, 1], [1, 1]]
        );
    }

    #[test]
    fn verifies_a_skipped_proof_only_for_a_proposer() {
        for has_valid_proof in [true, false] {
            let mut ceremony = TestCeremony::new(4);
            let name = (0..100).find_map(|_| {
                let items = ceremony.create_items(1, has_valid_proof);
                ceremony.deliver_items(&items);
                ceremony.run_passes(|context, downloader, board| {
                    board.require_announced(context, downloader, items.name)
                });
                (!ceremony.board.items.find_complete(&items.name)?.is_proof_verified()).then_some(items.name)
            });
            match ceremony.run_passes(|_, _, board| board.require_all_proofs(&[name.unwrap()])) {
                Preparation::Ready(()) => assert!(has_valid_proof),
                Preparation::Invalid => assert!(!has_valid_proof),
                Preparation::Waiting => panic!("the proof has no verdict"),
            }
        }
    }

    #[test]
    fn rejects_exactly_the_invalid_proofs_of_several_batches() {
        let mut ceremony = TestCeremony::new(4);
        let expected: Vec<bool> = (0..20).map(|index| ![0, 5, 19].contains(&index)).collect();
        let all: Vec<_> = expected.iter().map(|is_valid| ceremony.create_items(1, *is_valid)).collect();
        ceremony.deliver_items(&all[0]);
        ceremony.run_passes(|_, _, _| ());
        let store = &ceremony.board.items;
        let dealing = store.find_dealing(&all[0].name.dealing_hash).unwrap();
        let items = all
            .iter()
            .map(|items| (dealing.clone(), HashedCompletion::decode(&items.responses[1].1).unwrap(), None));
        let verdicts =
            CheckedCompletion::check_completions(store.get_parameters(), items, ceremony.context.get_rng());
        assert_eq!(Vec::from_iter(verdicts.iter().map(Option::is_some)), expected);
    }

    #[test]
    fn verifies_no_completion_that_is_not_required() {
        let mut ceremony = TestCeremony::new(4);
        let items = ceremony.create_items(1, true);
        ceremony.deliver_items(&items);
        ceremony.run_passes(|_, _, _| ());
        assert!(ceremony.board.items.find_dealing(&items.name.dealing_hash).is_some());
        assert!(ceremony.board.items.find_unverified_completion(&items.name.completion_hash).is_some());
    }

    #[test]
    fn rejects_exactly_the_completions_of_a_batch_that_do_not_cover_their_dealings() {
        let mut ceremony = TestCeremony::new(7);
        let all = Vec::from_iter((0..7).map(|dealer| ceremony.create_items(dealer, true)));
        all.iter().for_each(|items| ceremony.deliver_items(items));
        ceremony.run_passes(|_, _, _| ());
        let mut completions: Vec<Completion> =
            all.iter().map(|items| borsh::from_slice(&items.responses[1].1).unwrap()).collect();
        // Without weights, the errors of two swapped signatures would cancel.
        (completions[1].acknowledgements, completions[2].acknowledgements) =
            (completions[2].acknowledgements, completions[1].acknowledgements);
        completions[4].late_receivers = vec![0];
        for (completion, keys) in completions.iter_mut().zip(&ceremony.fixture.keys) {
            completion.signature.0 =
                keys.authentication_key.sign_message(&completion.compute_signed_digest().0);
        }
        completions[5].signature = completions[6].signature;
        let store = &ceremony.board.items;
        let dealings = all.iter().map(|items| &**store.find_dealing(&items.name.dealing_hash).unwrap());
        let items = Vec::from_iter(dealings.zip(&completions));
        let verdicts = store.get_parameters().verify_coverage(&items, ceremony.context.get_rng());
        assert_eq!(verdicts, [true, false, false, true, false, false, true]);
    }
}
