//! A deterministic run of four validators through a genesis, a fork and a handoff that one of them misses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use pelagic_certificate::{FinalCertificate, TrustAnchor};
use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::DecryptionKey;
use pelagic_protocol::{
    Block, Bytes, Config, Effect, GENESIS_VERSION, Genesis, GenesisFile, IdentityKeys, IdentityScope, Input,
    Lane, LaunchKey, SecretName, SecretStore, Startup, StateMachine, Validator,
};

use pelagic_protocol::types::memory_store::MemoryStore;

pub const MEMBER_COUNT: u16 = 4;
/// The member that is disconnected during [`ABSENCE_TICKS`], and whose messages a fuzz target edits.
pub const FAULTY_MEMBER: u16 = 3;
const EPOCH_LENGTH: u64 = 12;
const LAST_HEIGHT: u64 = EPOCH_LENGTH + 4;
const FORK_HEIGHT: u64 = 2;
/// With the delay between competing blocks, this causes retries and later views.
const BRANCH_COUNT: u16 = 4;
const TICKS_PER_BRANCH: u64 = TICKS_PER_ROUND / BRANCH_COUNT as u64;
const TICK: Duration = Duration::from_millis(100);
const TICKS_PER_ROUND: u64 = 40;
const ABSENCE_TICKS: Range<u64> = 5 * TICKS_PER_ROUND..(EPOCH_LENGTH + 2) * TICKS_PER_ROUND;
const TIMEOUT_TICKS: u64 = (LAST_HEIGHT + 30) * TICKS_PER_ROUND;

/// The genesis, with each member's identity keys, and a decryption key whose scalar is also its launch key.
pub struct Chain {
    pub file: GenesisFile,
    pub genesis: Arc<Genesis>,
    pub secrets: Vec<(Arc<IdentityKeys>, DecryptionKey)>,
}

/// What the validators of one run sent and stored.
#[derive(Default)]
pub struct Trace {
    pub anchor: Option<TrustAnchor>,
    pub certificates: BTreeMap<Vec<u8>, FinalCertificate>,
    pub messages: BTreeSet<Arc<[u8]>>,
    pub records: BTreeSet<Vec<u8>>,
    pub blobs: BTreeMap<String, Vec<u8>>,
}

pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
    let rng = &mut RandomGenerator::from_seed([1; 32]);
    let secrets: Vec<_> = (0..MEMBER_COUNT)
        .map(|_| (Arc::new(IdentityKeys::generate(rng)), DecryptionKey::generate(rng)))
        .collect();
    let members = secrets.iter().enumerate().map(|(index, (keys, key))| {
        let launch_key = LaunchKey::from_secret(&SecretScalar::from_bytes(&key.to_bytes()).unwrap());
        keys.sign_identity(
            format!("validator-{index}.invalid:7400"),
            IdentityScope::Founder(launch_key),
            None,
            1,
        )
    });
    let file = GenesisFile {
        version: GENESIS_VERSION,
        chain_id: "fuzz".into(),
        first_height: 1,
        checkpoint_hash: None,
        epoch_length: EPOCH_LENGTH,
        round_interval_ms: TICK.as_millis() as u64 * TICKS_PER_ROUND,
        phase_window_ms: Some(300),
        members: members.collect(),
    };
    Chain { genesis: Arc::new(Genesis::new(file.clone()).unwrap()), file, secrets }
});

/// The run without forged messages.
pub static TRACE: LazyLock<Trace> = LazyLock::new(|| run_network(|_| Vec::new()));

fn start_validator(index: u16) -> (Validator, MemoryStore) {
    let ((keys, key), store) = (&CHAIN.secrets[usize::from(index)], MemoryStore::default());
    for name in [SecretName::LaunchKey, SecretName::Floor(Default::default())] {
        store.write_secret(&name.to_string(), &*key.to_bytes()).unwrap();
    }
    let startup = Startup {
        genesis: CHAIN.genesis.clone(),
        keys: keys.clone(),
        anchor: None,
        journal_records: Vec::new(),
        is_first_start: false,
        history_ranges: Vec::new(),
        retain_transcripts: false,
        // A ban would hide all forged messages but the first.
        config: Config { ban_duration: Duration::ZERO, ..Config::default() },
        seed: [index as u8; 32],
    };
    (Validator::new(startup, &store, Duration::ZERO).unwrap(), store)
}

/// Returns the blocks of `height` in the order in which the member at `index` receives them.
fn list_blocks(height: u64, index: u16) -> Vec<Block> {
    let build_hash = |height: u64, branch: u16| {
        Bytes(
            [BRANCH_COUNT as u8 * height as u8
                + if height < FORK_HEIGHT { 0 } else { (branch % BRANCH_COUNT) as u8 }; 32],
        )
    };
    let build_block = |branch| Block {
        height,
        round: height,
        block_hash: build_hash(height, branch),
        parent_hash: build_hash(height - 1, branch),
    };
    (index..index + BRANCH_COUNT).map(build_block).collect()
}

impl Trace {
    /// Records a stored `certificate`, and asserts that it is valid and conflicts with no other.
    fn insert_certificate(&mut self, certificate: FinalCertificate) {
        let body = &certificate.body;
        let mut others = self.certificates.values().map(|other| &other.body);
        assert!(others.all(|other| other.height != body.height || other.block_hash == body.block_hash));
        assert!(list_blocks(body.height, 0).iter().any(|block| block.block_hash.0 == body.block_hash));
        let anchor = self.anchor.as_ref().unwrap();
        let entry = self.certificates.entry(certificate.encode());
        entry.or_insert_with(|| certificate.into_inner().verify_final(anchor).unwrap());
    }
}

/// Runs the chain, and asserts that the correct members finalize [`LAST_HEIGHT`]. Before each of its messages,
/// [`FAULTY_MEMBER`] sends the payloads that `forge_messages` derives from it.
pub fn run_network(mut forge_messages: impl FnMut(&[u8]) -> Vec<Vec<u8>>) -> Trace {
    let committee = &CHAIN.genesis.committee;
    let mut validators: Vec<_> = (0..MEMBER_COUNT).map(start_validator).collect();
    let (mut trace, mut queue) = (Trace::default(), VecDeque::<(u16, Option<Input>)>::new());
    let mut published_heights = [0; MEMBER_COUNT as usize];
    for tick in 0..TIMEOUT_TICKS {
        let (now, height) = (TICK * tick as u32, tick / TICKS_PER_ROUND);
        for (index, (validator, _)) in (0..).zip(&mut validators) {
            for other in (0..MEMBER_COUNT).filter(|other| tick == 0 && *other != index) {
                let peer = committee.get_peer(other);
                let lanes = [Lane::Certification, Lane::Background];
                queue.extend(lanes.map(|lane| (index, Some(Input::PeerConnected { peer, lane }))));
            }
            if (1..=LAST_HEIGHT).contains(&height)
                && tick % TICKS_PER_BRANCH == 0
                && let Some(block) =
                    list_blocks(height, index).get((tick % TICKS_PER_ROUND / TICKS_PER_BRANCH) as usize)
            {
                validator.submit_block(now, *block).unwrap();
                queue.push_back((index, None));
            } else if validator.get_deadline() <= now {
                queue.push_back((index, None));
            }
        }
        while let Some((index, input)) = queue.pop_front() {
            let (validator, store) = &mut validators[usize::from(index)];
            if let Some(input) = input {
                validator.handle_input(now, input);
            }
            while let Some(effect) = validator.poll_effect(now) {
                match effect {
                    Effect::Send { recipients, lane, payload } => {
                        let is_connected =
                            |index: &u16| *index != FAULTY_MEMBER || !ABSENCE_TICKS.contains(&tick);
                        if !is_connected(&index) {
                            continue;
                        }
                        let mut payloads =
                            if index == FAULTY_MEMBER { forge_messages(&payload) } else { Vec::new() };
                        payloads.push(payload.to_vec());
                        trace.messages.insert(payload);
                        let peer = committee.get_peer(index);
                        for recipient in recipients
                            .iter()
                            .filter_map(|peer| committee.find_index(peer))
                            .filter(is_connected)
                        {
                            let inputs = payloads.iter().cloned().map(|payload| Input::Message {
                                peer,
                                lane,
                                payload,
                            });
                            queue.extend(inputs.map(|input| (recipient, Some(input))));
                        }
                    }
                    Effect::WriteJournal(write) => {
                        trace.records.extend(write.records);
                        queue.push_back((index, Some(Input::Persisted(write.sequence))));
                    }
                    Effect::RunJob(job) => {
                        queue.push_back((index, Some(Input::JobCompleted(job.run(store).unwrap()))))
                    }
                    Effect::StoreHistory(certificates) => {
                        for certificate in certificates {
                            store
                                .lock_contents()
                                .history
                                .insert(certificate.body.height, certificate.encode());
                            trace.insert_certificate(certificate);
                        }
                    }
                    Effect::SaveAnchor(anchor) => {
                        assert_eq!(*trace.anchor.get_or_insert(anchor.clone()), anchor)
                    }
                    Effect::PublishHeight(height) => {
                        assert!(height >= published_heights[usize::from(index)]);
                        published_heights[usize::from(index)] = height;
                    }
                    Effect::Halt(error) => panic!("member {index} halted: {error}"),
                    _ => {}
                }
            }
        }
        if published_heights[..usize::from(FAULTY_MEMBER)].iter().all(|height| *height == LAST_HEIGHT) {
            trace.blobs = validators[0].1.lock_contents().blobs.clone();
            return trace;
        }
    }
    panic!("published_heights are {published_heights:?} after {TIMEOUT_TICKS} ticks; expected {LAST_HEIGHT}");
}
