//! A genesis ceremony in which every member has dealt, for unit tests.

use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::bls::{UncheckedSignature, sign_message};
use pelagic_crypto::scalar::SecretScalar;
use pelagic_crypto::threshold::aggregate_signatures;
use pelagic_dkg::DecryptionKey;
use pelagic_types::bytes::Bytes;
use pelagic_types::completion::{CeremonyParameters, Completion, HashedCompletion};
use pelagic_types::entry::{CompleteDealing, Open, OpenHeader, ReceiverKey};
use pelagic_types::message::Request;
use pelagic_types::report::CeremonyKind;
use pelagic_types::statement::{Claim, build_bitmap};

use super::board::Board;
use super::item_store::Announcement;
use super::jobs::{CeremonyResult, SessionResult};
use crate::context::Context;
use crate::sync::Downloader;
use crate::test_support::{Fixture, MemoryStore, run_jobs};

/// The view of member 0.
pub(super) struct TestCeremony {
    pub context: Context,
    pub board: Board,
    pub fixture: Fixture,
    secret: SecretScalar,
}

/// A dealing and its completion, as their dealer serves them.
pub(super) struct DealerItems {
    pub name: CompleteDealing,
    pub responses: [(Request, Vec<u8>); 2],
}

impl TestCeremony {
    pub fn new(committee_size: usize) -> Self {
        Self::with_kind(committee_size, CeremonyKind::Genesis)
    }

    /// Only the header has this `kind`; the dealings are those of a genesis.
    pub fn with_kind(committee_size: usize, kind: CeremonyKind) -> Self {
        let fixture = Fixture::new(committee_size);
        let (mut context, committee) = (fixture.create_context(0), fixture.genesis.committee.clone());
        let create_key = |_| {
            ReceiverKey::Unregistered(Some(Bytes(
                DecryptionKey::generate(context.get_rng()).get_encryption_key(),
            )))
        };
        let open = Open {
            header: OpenHeader { kind, ..fixture.create_genesis_header() },
            keys: (0..committee_size).map(create_key).collect(),
        };
        let parameters =
            CeremonyParameters::new(fixture.genesis.hash, open, committee.clone(), committee, None).unwrap();
        let board = Board::new(Arc::new(parameters), fixture.create_signer(0, &[]).create_exemption(), None);
        Self { secret: SecretScalar::generate(context.get_rng()), context, board, fixture }
    }

    /// Returns the dealing of `dealer` with a new completion, which encrypts to the last member.
    pub fn create_items(&mut self, dealer: u16, has_valid_proof: bool) -> DealerItems {
        let (parameters, keys) = (self.board.items.get_parameters(), &self.fixture.keys);
        let (key, absent) = (&keys[usize::from(dealer)].authentication_key, keys.len() as u16 - 1);
        let dealing = parameters.ceremony.derive_dealing(dealer, key, &self.secret);
        let dealing_hash = Bytes(dealing.get_hash());
        let message = Claim::Acknowledgement { dealing_hash }.hash_to_curve(&parameters.genesis_hash);
        let signatures = keys[..absent.into()].iter().map(|keys| {
            UncheckedSignature::from_uncompressed(&sign_message(&keys.vote_key, &message).to_uncompressed())
                .unwrap()
        });
        let mut completion = Completion {
            dealing_hash,
            late_receivers: Vec::new(),
            bitmap: build_bitmap(absent + 1, 0..absent),
            acknowledgements: Bytes(
                aggregate_signatures(&signatures.collect::<Vec<_>>()).unwrap().to_bytes(),
            ),
            encryption: parameters.ceremony.encrypt_verifiably(
                &dealing,
                &self.secret,
                &[absent],
                self.context.get_rng(),
            ),
            signature: Bytes([0; 80]),
        };
        *completion.encryption.last_mut().unwrap() ^= u8::from(!has_valid_proof);
        completion.signature.0 = key.sign_message(&completion.compute_signed_digest().0);
        let completion = HashedCompletion::new(completion);
        DealerItems {
            name: CompleteDealing { dealer, dealing_hash, completion_hash: completion.get_hash() },
            responses: [
                (Request::Dealing(dealing_hash), dealing.encode()),
                (Request::Completion(completion.get_hash()), completion.encode()),
            ],
        }
    }

    pub fn announce_items(&mut self, DealerItems { name, .. }: &DealerItems, is_complete: bool) {
        let (dealing, completion) = (Some(name.dealing_hash), is_complete.then_some(name.completion_hash));
        self.board
            .items
            .handle_announcement(name.dealer, Announcement { dealing, completion, completion_size: None });
    }

    pub fn deliver_items(&mut self, items: &DealerItems) {
        for (request, payload) in items.responses.clone() {
            self.board.items.insert_payload(request, payload).unwrap();
        }
    }

    /// Runs `require_items` in one pass per second, until the jobs are done. Returns its last result.
    pub fn run_passes<T>(
        &mut self,
        mut require_items: impl FnMut(&mut Context, &mut Downloader, &mut Board) -> T,
    ) -> T {
        for _ in 0..4 {
            self.context.now += Duration::from_secs(1);
            require_items(&mut self.context, &mut Downloader::default(), &mut self.board);
            self.board.finish_pass(&mut self.context, &mut Downloader::default());
            self.finish_jobs();
        }
        require_items(&mut self.context, &mut Downloader::default(), &mut self.board)
    }

    /// Runs the pending jobs, and passes on their results.
    pub fn finish_jobs(&mut self) {
        let Self { context, board, .. } = self;
        for result in run_jobs(context, &MemoryStore::default()) {
            let CeremonyResult::Session(_, result) = result else { continue };
            match result {
                SessionResult::DealingsVerified(verdicts) => {
                    board.handle_verified_dealings(context.now, verdicts)
                }
                SessionResult::CompletionsVerified(verdicts) => {
                    board.handle_verified_completions(context.now, verdicts)
                }
                _ => panic!("unexpected job result"),
            }
        }
    }
}
