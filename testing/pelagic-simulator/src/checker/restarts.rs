//! A restart never takes back what a node has done, even if one of its public files is corrupt.

use std::collections::BTreeMap;

use fastrand::Rng;
use pelagic_crypto::bls::sign_message;
use pelagic_crypto::g1::G1Projective;
use pelagic_protocol::types::identifiers::{ControlLogId, InstanceId};
use pelagic_protocol::types::message::{Message, Outcome};
use pelagic_protocol::types::statement::{QuorumCertificate, Statement, Value, Vote, build_bitmap};
use pelagic_protocol::{Block, Bytes, Committee, Hash};

use super::control_log::ControlLog;
use super::secrets::Secrets;
use super::shadow::Shadow;
use crate::cluster::{Cluster, trace};

/// The hash of no block and of no entry.
const CONFLICTING_HASH: Hash = Bytes([0xcc; 32]);

pub(super) struct Restarts {
    /// Separate from the scheduler's, so that a shadow does not alter the run.
    rng: Rng,
    /// The encoded message with a quorum for each conflicting vote.
    forged_quorums: BTreeMap<Vote, Vec<u8>>,
}

impl Restarts {
    pub fn new(seed: u64) -> Self {
        Self { rng: Rng::with_seed(seed).fork(), forged_quorums: BTreeMap::new() }
    }

    /// Starts a shadow from the synced state of the correct node `index`, and another with one public file corrupt.
    /// `forgotten` has the node's last vote in each instance that its journal no longer records.
    pub fn check_restart(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        secrets: &mut Secrets,
        index: usize,
        forgotten: &[Vote],
    ) {
        let node = &cluster.nodes[index];
        for is_corrupt in [false].into_iter().chain(cluster.parameters.corrupts_shadows.then_some(true)) {
            let disk = node.disk.copy_synced_contents();
            let file = is_corrupt.then(|| disk.lock_contents().corrupt_random_file(&mut self.rng)).flatten();
            trace!(cluster, "a shadow of node {index} starts with the corrupt file {file:?}");
            cluster.increment_counter("shadow_restarts");
            let seed = std::array::from_fn(|_| self.rng.u8(..));
            let startup = node.build_startup(cluster.genesis, &cluster.parameters.config, &disk, seed);
            let mut shadow = Shadow::new(startup, disk.clone()).unwrap_or_else(|error| {
                panic!("restart: node {index} cannot start with the corrupt file {file:?}: {error}")
            });
            if shadow.run_recovery() {
                cluster.increment_counter("shadow_recoveries");
                self.offer_conflicts(cluster, log, index, &mut shadow, forgotten);
            }
            for Vote { instance, .. } in shadow.get_signed_votes() {
                assert!(
                    forgotten.iter().all(|vote| vote.instance != *instance),
                    "restart: node {index}, with the corrupt file {file:?}, signs again in {instance:?}"
                );
            }
            let changes = disk.take_changes();
            trace!(cluster, "the shadow ends after {changes:?}");
            secrets.check_deletions(cluster, log, index, &disk, &changes);
        }
    }

    /// Offers `shadow` another value, and a vote quorum for it, in the `forgotten` instances from the epoch before its
    /// own. If it signs one, it would also sign a value whose quorum the faulty members have hidden.
    fn offer_conflicts(
        &mut self,
        cluster: Cluster<'_>,
        log: &ControlLog,
        index: usize,
        shadow: &mut Shadow,
        forgotten: &[Vote],
    ) {
        let status = shadow.get_status();
        let first_log = ControlLogId(status.sealed_epoch.unwrap_or(0).min(status.epoch));
        for vote in forgotten {
            let log_id = cluster.genesis.schedule.compute_log(vote.instance.get_position());
            if log_id < first_log {
                continue;
            }
            let vote = Vote { value: Value { hash: CONFLICTING_HASH, ..vote.value }, ..*vote };
            if let InstanceId::Block { height, parent } = vote.instance {
                let round = vote.value.round;
                shadow.submit_block(Block {
                    height: height.0,
                    round,
                    block_hash: CONFLICTING_HASH,
                    parent_hash: parent,
                });
            }
            let committee = &log.get_committees()[log_id.0 as usize];
            let mut peers = committee.get_members().iter().map(|member| member.transport_key);
            let sender = peers.find(|peer| *peer != cluster.nodes[index].get_peer());
            let payload =
                self.forged_quorums.entry(vote).or_insert_with(|| forge_quorum(cluster, committee, vote));
            shadow.deliver_message(sender.expect("a committee has several members"), payload.clone());
        }
    }
}

/// Returns the encoded message with a quorum of `committee` for `vote`.
fn forge_quorum(cluster: Cluster<'_>, committee: &Committee, vote: Vote) -> Vec<u8> {
    let (statement, quorum) = (Statement::Vote(vote), committee.get_quorum());
    let message = statement.hash_to_curve(&cluster.genesis.hash);
    let signers = cluster.nodes.list_members(committee).into_iter().take(quorum);
    let points: Vec<_> = signers
        .map(|index| *sign_message(&cluster.nodes[index].keys.vote_key, &message).get_point())
        .collect();
    let signature =
        G1Projective::sum_affine_vartime(&points.iter().collect::<Vec<_>>()).to_affine().to_compressed();
    let bitmap = build_bitmap(committee.get_size(), 0..quorum as u16);
    Message::from(Outcome::Quorum(QuorumCertificate { statement, bitmap, signature: Bytes(signature) }))
        .encode()
}
