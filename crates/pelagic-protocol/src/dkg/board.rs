//! The dealings and completions of one ceremony. Dealers announce hashes, and each participant downloads at its own pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pelagic_crypto::sha256::compute_sha256;
use pelagic_dkg::{Dealing, DealingError};

use super::window::Window;
use crate::context::Context;
use crate::job::SessionResult;
use crate::safety::{CheckedCompletion, Exemption};
use crate::sync::{Download, Downloader, Priority, Progress};
use crate::types::bytes::{Bytes, Hash, encode_value};
use crate::types::completion::{CeremonyParameters, HashedCompletion};
use crate::types::entry::CompleteDealing;
use crate::types::identifiers::PeerId;
use crate::types::message::Request;
use crate::types::misbehavior::Misbehavior;

/// No valid completion is larger than the first number of bytes, plus the second per member.
const MAX_COMPLETION_SIZE: (usize, usize) = (16 << 10, 300);
/// Beyond this many items per member, those that only abandoned downloads named are dropped.
const MAX_ITEMS_PER_MEMBER: usize = 3;

enum Item<Unverified, T> {
    Downloaded(Unverified),
    Verifying,
    Valid(Arc<T>),
    Invalid,
}

#[derive(Default, Clone, Copy)]
struct Announcement {
    dealing: Option<Hash>,
    completion: Option<Hash>,
    is_replaced: bool,
}

/// Which completions a dealer downloads.
enum Selection {
    /// Those of the first `q` dealers so far.
    Open,
    /// Those of the first `q` dealers when the window closed.
    Fixed(Vec<CompleteDealing>),
    /// All, because one of those has failed.
    All,
}

pub(super) struct Board {
    parameters: Arc<CeremonyParameters>,
    /// By dealer.
    announcements: Vec<Announcement>,
    dealings: BTreeMap<Hash, Item<Vec<u8>, Dealing>>,
    completions: BTreeMap<Hash, Item<HashedCompletion, CheckedCompletion>>,
    /// `None` once this validator verifies every encryption.
    exemption: Option<Exemption>,
    /// The items that drafts have asked for since the last [`Self::evict_unused`].
    requested: BTreeSet<Hash>,
    /// Opens when `q` dealers have announced a completion.
    window: Window,
    selection: Selection,
    /// The size of the own completion. Other dealers lack about as many acknowledgements.
    completion_size: Option<usize>,
    is_verifying: bool,
}

impl<Unverified, T> Item<Unverified, T> {
    fn get_valid(&self) -> Option<&Arc<T>> {
        if let Self::Valid(item) = self { Some(item) } else { None }
    }

    fn from_verdict(item: Option<T>) -> Self {
        item.map_or(Self::Invalid, |item| Self::Valid(Arc::new(item)))
    }
}

/// Marks as being verified a batch of the downloaded `items` to which `attach` gives a rank, lowest first.
fn take_batch<Unverified, T, Extra>(
    items: &mut BTreeMap<Hash, Item<Unverified, T>>,
    batch_size: usize,
    attach: impl Fn(&Hash, &Unverified) -> Option<(u16, Extra)>,
) -> Vec<(Hash, Unverified, Extra)> {
    let ranked = items.iter_mut().filter_map(|(hash, item)| {
        let Item::Downloaded(unverified) = item else { return None };
        Some((attach(hash, unverified)?, *hash, item))
    });
    let mut ranked: Vec<_> = ranked.collect();
    ranked.sort_by_key(|((rank, _), ..)| *rank);
    let batch = ranked.into_iter().take(batch_size).filter_map(|((_, extra), hash, item)| {
        let Item::Downloaded(unverified) = std::mem::replace(item, Item::Verifying) else { return None };
        Some((hash, unverified, extra))
    });
    batch.collect()
}

impl Board {
    pub fn new(parameters: Arc<CeremonyParameters>, exemption: Exemption) -> Self {
        Self {
            exemption: Some(exemption),
            announcements: vec![Announcement::default(); parameters.dealers.get_size().into()],
            parameters,
            dealings: BTreeMap::new(),
            completions: BTreeMap::new(),
            requested: BTreeSet::new(),
            window: Window::default(),
            selection: Selection::Open,
            completion_size: None,
            is_verifying: false,
        }
    }

    /// A dealer has one dealing. After a restart it has another completion, which replaces one that was not downloaded.
    pub fn handle_announcement(&mut self, dealer: u16, dealing: Option<Hash>, completion: Option<Hash>) {
        let known = &mut self.announcements[usize::from(dealer)];
        known.dealing = known.dealing.or(dealing);
        let downloaded = known.completion.filter(|hash| self.completions.contains_key(hash));
        let completion = downloaded.or(completion).or(known.completion);
        known.is_replaced |= known.completion.is_some() && known.completion != completion;
        known.completion = completion;
    }

    pub fn insert_dealing(&mut self, dealing: Arc<Dealing>) {
        self.dealings.insert(Bytes(dealing.get_hash()), Item::Valid(dealing));
    }

    pub fn insert_completion(&mut self, completion: CheckedCompletion) {
        self.completion_size = Some(encode_value(&**completion.get_completion()).len());
        self.completions.insert(completion.get_name().completion_hash, Item::Valid(Arc::new(completion)));
    }

    pub fn handle_response(&mut self, request: Request, payload: Vec<u8>) -> Result<(), Misbehavior> {
        let compact_size = self.parameters.compact_dealing_size;
        let completion_limit = MAX_COMPLETION_SIZE.0 + MAX_COMPLETION_SIZE.1 * self.announcements.len();
        match request {
            Request::Dealing(hash) if payload.get(..compact_size).map(compute_sha256) == Some(hash.0) => {
                Misbehavior::check_count("dealing", payload.len(), 2 * compact_size)?;
                self.dealings.entry(hash).or_insert(Item::Downloaded(payload));
            }
            Request::Completion(hash) => {
                Misbehavior::check_count("completion", payload.len(), completion_limit)?;
                let completion = HashedCompletion::decode(&payload)?;
                if completion.get_hash() == hash {
                    self.completions.entry(hash).or_insert(Item::Downloaded(completion));
                }
            }
            // A correct peer's late response may belong to the preceding ceremony.
            _ => {}
        }
        Ok(())
    }

    pub fn encode_item(&self, request: &Request) -> Option<Vec<u8>> {
        match request {
            Request::Dealing(hash) => Some(self.find_dealing(hash)?.encode_expanded()),
            Request::Completion(hash) => {
                Some(encode_value(&**self.completions.get(hash)?.get_valid()?.get_completion()))
            }
            _ => None,
        }
    }

    pub fn handle_verified_dealings(&mut self, verdicts: Vec<(Hash, Result<Dealing, DealingError>)>) {
        self.is_verifying = false;
        self.dealings
            .extend(verdicts.into_iter().map(|(hash, verdict)| (hash, Item::from_verdict(verdict.ok()))));
    }

    pub fn handle_verified_completions(&mut self, verdicts: Vec<(Hash, Option<CheckedCompletion>)>) {
        self.is_verifying = false;
        self.completions
            .extend(verdicts.into_iter().map(|(hash, verdict)| (hash, Item::from_verdict(verdict))));
    }

    pub fn find_dealing(&self, hash: &Hash) -> Option<&Arc<Dealing>> {
        self.dealings.get(hash)?.get_valid()
    }

    /// Returns the valid dealing that `dealer` has announced.
    pub fn find_announced_dealing(&self, dealer: u16) -> Option<&Arc<Dealing>> {
        let dealing = self.find_dealing(&self.announcements.get(usize::from(dealer))?.dealing?)?;
        (dealing.get_dealer() == dealer).then_some(dealing)
    }

    /// Returns the items that `named` names, if they are valid and belong together.
    pub fn find_complete(&self, named: &CompleteDealing) -> Option<&CheckedCompletion> {
        let checked = self.completions.get(&named.completion_hash)?.get_valid()?;
        (checked.get_name() == *named).then_some(checked)
    }

    /// Returns the dealings that their dealers have announced as complete, ascending by dealer.
    pub fn iterate_announced(&self) -> impl Iterator<Item = CompleteDealing> {
        (0..).zip(&self.announcements).filter_map(|(dealer, Announcement { dealing, completion, .. })| {
            Some(CompleteDealing { dealer, dealing_hash: (*dealing)?, completion_hash: (*completion)? })
        })
    }

    /// Returns whether `dealer` has announced its dealing and, if `needs_completion`, served its completion.
    pub fn has_heard(&self, dealer: u16, needs_completion: bool) -> bool {
        let Announcement { dealing, completion, .. } = self.announcements[usize::from(dealer)];
        dealing.is_some()
            && (!needs_completion || completion.is_some_and(|hash| self.completions.contains_key(&hash)))
    }

    pub fn has_announced_completion(&self, dealer: u16) -> bool {
        self.announcements[usize::from(dealer)].completion.is_some()
    }

    /// Downloads every announced dealing.
    pub fn fetch_dealings(&mut self, context: &mut Context, downloader: &mut Downloader) {
        for item in self.dealings.values() {
            if let Item::Downloaded(encoded) = item {
                downloader.add_backlog(encoded.len());
            }
        }
        let hashes =
            (0..).zip(&self.announcements).filter_map(|(dealer, known)| Some((dealer, known.dealing?)));
        let requests = hashes.map(|(dealer, hash)| (dealer, Request::Dealing(hash))).collect();
        self.require_announced(context, downloader, requests);
    }

    /// Downloads the completions of the first `q` qualified dealers, and returns `q` complete dealings once it has them.
    ///
    /// It first gives all dealers a moment, so that members choose the same ones, and complaints arrive.
    /// If one of those fails, it downloads all the others at once.
    pub fn poll_complete_dealings(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        is_qualified: impl Fn(u16) -> bool,
    ) -> Option<Vec<CompleteDealing>> {
        let announced: Vec<_> = self.iterate_announced().filter(|named| is_qualified(named.dealer)).collect();
        let first = &announced[..announced.len().min(context.get_quorum())];
        let qualified_count =
            (0..context.get_committee_size()).filter(|dealer| is_qualified(*dealer)).count();
        let grace_period = context.config.completion_grace_period.min(context.get_phase_window());
        let is_withdrawn = |named: &CompleteDealing| {
            !is_qualified(named.dealer)
                || self.announcements[usize::from(named.dealer)].completion != Some(named.completion_hash)
        };
        if matches!(self.selection, Selection::Open)
            && first.len() == context.get_quorum()
            && self.window.poll_close(context, qualified_count - announced.len(), grace_period)
        {
            self.selection = Selection::Fixed(first.to_vec());
        }
        if let Selection::Fixed(names) = &self.selection
            && names.iter().any(|named| is_withdrawn(named) || self.has_failed(downloader, named))
        {
            self.selection = Selection::All;
        }
        let selected = match &self.selection {
            Selection::Open => first,
            Selection::Fixed(names) => names,
            Selection::All => &announced,
        };
        let requests =
            selected.iter().map(|named| (named.dealer, Request::Completion(named.completion_hash))).collect();
        self.require_announced(context, downloader, requests);
        let complete = announced.iter().filter(|named| self.find_complete(named).is_some());
        let complete: Vec<CompleteDealing> = complete.take(context.get_quorum()).copied().collect();
        (complete.len() == context.get_quorum() && !matches!(self.selection, Selection::Open))
            .then_some(complete)
    }

    /// Downloads `items` from their dealers, and else from `proposer`. Returns the highest number of timeouts among
    /// them, which is the maximum if nothing is left to wait for.
    pub fn fetch_items(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        items: impl Iterator<Item = (u16, Request)>,
        proposer: Option<PeerId>,
    ) -> u32 {
        let mut timeout_count = self.is_verifying.then_some(0);
        for (dealer, request) in items {
            let (Request::Dealing(hash) | Request::Completion(hash)) = request else { continue };
            self.requested.insert(hash);
            if let Some(Item::Downloaded(completion)) = self.completions.get(&hash)
                && self.find_dealing(&completion.dealing_hash).is_some()
                && !self.is_verifying
            {
                // The next pass verifies it, now that it is requested.
                context.schedule_control();
                timeout_count = timeout_count.max(Some(0));
            }
            if self.contains_item(&request) {
                continue;
            }
            let is_announced = self.announcements.get(usize::from(dealer)).is_some_and(|known| {
                [known.dealing, known.completion].contains(&Some(hash)) && !known.is_replaced
            });
            let download = Download::new(context, request, Priority::Ceremony, proposer);
            let awaits_dealer = is_announced && {
                let dealer = Some(self.parameters.dealers.get_peer(dealer));
                downloader.require_item(Download { holder: dealer, sponsor: dealer, ..download })
                    == Progress::Pending
            };
            let from_proposer = Download { sponsor: proposer, ..download };
            let count = match (!awaits_dealer).then(|| downloader.require_item(from_proposer)) {
                Some(Progress::Failed { attempt_count }) => attempt_count,
                _ => 0,
            };
            timeout_count = timeout_count.max(Some(count));
        }
        timeout_count.unwrap_or(u32::MAX)
    }

    /// From now on, verifies every encryption, as a proposer must. Returns whether those of `names` are done.
    pub fn require_all_proofs(&mut self, names: &[CompleteDealing]) -> bool {
        self.exemption = None;
        names.iter().all(|named| self.find_complete(named).is_some_and(CheckedCompletion::is_proof_verified))
    }

    /// Starts the job that verifies the next batch of downloads. Unless it `needs_completions`, it skips
    /// those that no draft names.
    pub fn verify_downloads(&mut self, context: &mut Context, mut needs_completions: bool) {
        if self.is_verifying {
            return;
        }
        let dealings =
            take_batch(&mut self.dealings, context.config.limits.verification_batch_size, |_, _| {
                Some((0, ()))
            });
        if !dealings.is_empty() {
            self.is_verifying = true;
            return context.spawn_session_job(&self.parameters, move |parameters, rng| {
                let encodings: Vec<&[u8]> =
                    dealings.iter().map(|(_, encoded, ())| encoded.as_slice()).collect();
                let verdicts = parameters.ceremony.verify_dealings(&encodings, rng);
                let verdicts =
                    dealings.iter().zip(verdicts).map(|((hash, encoded, ()), verdict)| match verdict {
                        // The hash does not cover the expansion, so a wrong one says nothing about the dealing.
                        Err(DealingError::InvalidExpansion | DealingError::Malformed(_)) => {
                            let compact = &encoded[..parameters.compact_dealing_size];
                            (*hash, parameters.ceremony.verify_dealings(&[compact], rng).remove(0))
                        }
                        verdict => (*hash, verdict),
                    });
                SessionResult::DealingsVerified(verdicts.collect())
            });
        }
        for item in self.completions.values_mut() {
            if let Item::Valid(checked) = item
                && self.exemption.is_none()
                && !checked.is_proof_verified()
            {
                *item = Item::Downloaded(checked.get_completion().clone());
                needs_completions = true;
            }
        }
        let find_dealing = |hash: &Hash, completion: &HashedCompletion| {
            let dealing = self.dealings.get(&completion.dealing_hash)?.get_valid()?;
            (needs_completions || self.requested.contains(hash))
                .then(|| (dealing.get_dealer(), dealing.clone()))
        };
        let completions =
            take_batch(&mut self.completions, context.config.limits.verification_batch_size, find_dealing);
        if !completions.is_empty() {
            self.is_verifying = true;
            let exemption = self.exemption.clone();
            context.spawn_session_job(&self.parameters, move |parameters, rng| {
                let verdicts = completions.into_iter().map(|(hash, completion, dealing)| {
                    (
                        hash,
                        CheckedCompletion::check_completion(
                            parameters,
                            dealing,
                            completion,
                            exemption.as_ref(),
                            rng,
                        ),
                    )
                });
                SessionResult::CompletionsVerified(verdicts.collect())
            });
        }
    }

    /// Bounds the memory that dishonest proposers can claim with drafts that name ever more items.
    pub fn evict_unused(&mut self) {
        let mut used = std::mem::take(&mut self.requested);
        if self.dealings.len() + self.completions.len() > MAX_ITEMS_PER_MEMBER * self.announcements.len() {
            used.extend(
                self.announcements.iter().flat_map(|known| [known.dealing, known.completion]).flatten(),
            );
            self.dealings.retain(|hash, _| used.contains(hash));
            self.completions.retain(|hash, _| used.contains(hash));
        }
    }

    fn contains_item(&self, request: &Request) -> bool {
        matches!(request, Request::Dealing(hash) if self.dealings.contains_key(hash))
            || matches!(request, Request::Completion(hash) if self.completions.contains_key(hash))
    }

    /// Returns whether what `named` names is invalid, or its dealer has not served it in time.
    fn has_failed(&self, downloader: &Downloader, named: &CompleteDealing) -> bool {
        let dealer = self.parameters.dealers.get_peer(named.dealer);
        let has_timed_out = |request| downloader.get_progress(request, dealer) != Progress::Pending;
        let is_sound = match self.completions.get(&named.completion_hash) {
            Some(Item::Downloaded(completion)) => completion.dealing_hash == named.dealing_hash,
            Some(Item::Valid(_) | Item::Invalid) => self.find_complete(named).is_some(),
            Some(Item::Verifying) => true,
            None => !has_timed_out(Request::Completion(named.completion_hash)),
        };
        !is_sound
            || self.dealings.get(&named.dealing_hash).map_or_else(
                || has_timed_out(Request::Dealing(named.dealing_hash)),
                |dealing| matches!(dealing, Item::Invalid),
            )
    }

    /// Requires those of `items` that are missing from their dealers.
    fn require_announced(&self, context: &Context, downloader: &mut Downloader, items: Vec<(u16, Request)>) {
        for (dealer, request) in items.into_iter().filter(|(_, request)| !self.contains_item(request)) {
            let dealer = self.parameters.dealers.get_peer(dealer);
            let mut download = Download::from_announcement(context, request, dealer);
            if let (Request::Completion(_), Some(size)) = (request, self.completion_size) {
                download.size = size;
            }
            downloader.require_item(download);
        }
    }
}
