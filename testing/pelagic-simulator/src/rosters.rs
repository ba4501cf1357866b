//! The chain's rosters: the valid one of each epoch, and mistaken ones that every validator must refuse.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_protocol::{Committee, Hash, IdentityKeys, IdentityScope, PeerId, State};

use crate::checker::ControlLog;
use crate::node::Nodes;
use crate::operators::{add_joiner, recommission_node};
use crate::parameters::Parameters;
use crate::plan::Role;
use crate::scheduler::Scheduler;

pub(crate) struct Rosters {
    genesis_hash: Hash,
    /// `None` if the chain supplies no roster for that epoch.
    by_epoch: BTreeMap<u64, Option<Arc<Committee>>>,
}

impl Rosters {
    pub fn new(genesis_hash: Hash) -> Self {
        Self { genesis_hash, by_epoch: BTreeMap::new() }
    }

    /// Returns whether a roster that the chain has drawn or submitted for the first unsealed epoch lists `peer`.
    pub fn is_listed(&self, log: &ControlLog, peer: &PeerId) -> bool {
        let epoch = log.get_newest_log();
        let mut rosters = self.by_epoch.get(&epoch).into_iter().flatten().chain(log.get_rosters(epoch));
        rosters.any(|roster| roster.find_index(peer).is_some())
    }

    /// Returns the roster of the first unsealed epoch, if the chain supplies one. The first call draws it.
    pub fn poll_roster(
        &mut self,
        parameters: &Parameters,
        scheduler: &mut Scheduler,
        nodes: &mut Nodes,
        log: &ControlLog,
    ) -> Option<Arc<Committee>> {
        let (epoch, churn_probability) = (log.get_newest_log(), parameters.churn_probability);
        if epoch == 0 || churn_probability == 0.0 {
            return None;
        }
        let roster = self.by_epoch.entry(epoch).or_insert_with(|| {
            let is_withheld = churn_probability < 1.0 && scheduler.rng.u8(..8) == 0;
            (!is_withheld).then(|| draw_valid_roster(parameters, self.genesis_hash, scheduler, nodes, log))
        });
        roster.clone()
    }

    /// Makes the chain draw another roster for `epoch`.
    pub fn withdraw_roster(&mut self, epoch: u64) {
        self.by_epoch.remove(&epoch);
    }
}

/// Permutes the newest committee, whose members may have any of their identities. It may remove some, and add joiners, former
/// members or the joiners of an earlier roster.
fn draw_valid_roster(
    parameters: &Parameters,
    genesis_hash: Hash,
    scheduler: &mut Scheduler,
    nodes: &mut Nodes,
    log: &ControlLog,
) -> Arc<Committee> {
    let sealed = log.get_newest_committee();
    let mut members = sealed.get_members().to_vec();
    for (member, index) in members.iter_mut().zip(nodes.list_members(sealed)) {
        if let Some(identity) = scheduler.rng.choice(&nodes[index].identities)
            && scheduler.rng.bool()
        {
            *member = identity.clone();
        }
    }
    scheduler.rng.shuffle(&mut members);
    let (leaver_count, joiner_count) = draw_churn(parameters, &mut scheduler.rng, nodes, sealed);
    let next_size = members.len() + joiner_count - leaver_count;
    // A sharing can still be needed after its epoch.
    let recent_committees =
        log.get_committees().iter().rev().take(3).chain(log.get_rosters(log.get_newest_log()));
    nodes.set_min_committee_size(
        recent_committees.map(|committee| committee.get_members().len()).fold(next_size, usize::min),
    );
    members.drain(..leaver_count);
    for _ in 0..joiner_count {
        // The restart of a leaver that still signs would be a fault.
        let outsiders = nodes.list_indices(|node| {
            sealed.find_index(&node.get_peer()).is_none()
                && members.iter().all(|member| member.transport_key != node.get_peer())
                && (!parameters.is_synchronous
                    || node.get_status().is_some_and(|status| status.state == State::Retired))
        });
        let index = match scheduler.rng.choice(outsiders) {
            Some(index) if scheduler.rng.bool() && prepare_return(scheduler, nodes, index) => index,
            _ => add_joiner(scheduler, nodes, genesis_hash, log.get_anchor().cloned()),
        };
        members.insert(
            0,
            scheduler.rng.choice(&nodes[index].identities).expect("a node has an identity").clone(),
        );
        scheduler.rng.shuffle(&mut members);
    }
    Arc::new(Committee::new(members).expect("generated identities are valid"))
}

/// Returns how many members leave `sealed`, and how many join. The next size tolerates every node that is or may be faulty.
fn draw_churn(parameters: &Parameters, rng: &mut Rng, nodes: &Nodes, sealed: &Committee) -> (usize, usize) {
    if let Some(range) = &parameters.config.committee_size_range
        && rng.f64() < parameters.resize_probability
    {
        let (size, limit) = (sealed.get_size(), sealed.get_churn_limit());
        let faulty_count = nodes.list_indices(|node| node.is_faulty() || node.role != Role::Correct).len();
        let steps = (0..=limit)
            .flat_map(|leaver_count| (0..=limit).map(move |joiner_count| (leaver_count, joiner_count)));
        let steps = steps.filter(|(leaver_count, joiner_count)| {
            let next_size = size + joiner_count - leaver_count;
            next_size != size && range.contains(&next_size) && usize::from(next_size) > 3 * faulty_count
        });
        if let Some((leaver_count, joiner_count)) = rng.choice(Vec::from_iter(steps)) {
            return (leaver_count.into(), joiner_count.into());
        }
    }
    let count = usize::from(rng.f64() < parameters.churn_probability);
    (count, count)
}

/// Starts node `index`, and returns whether a roster may add it. One without a floor is then faulty, so it is added only
/// while fewer than `f` nodes are.
fn prepare_return(scheduler: &mut Scheduler, nodes: &mut Nodes, index: usize) -> bool {
    let can_be_faulty = nodes[index].is_faulty() || nodes.can_add_fault();
    let node = &mut nodes[index];
    recommission_node(scheduler, node);
    let has_floor = node.find_floor().is_some();
    node.has_lost_disk |= !has_floor && can_be_faulty;
    has_floor || can_be_faulty
}

/// Returns a roster that must not follow the newest committee.
pub(crate) fn draw_invalid_roster(
    parameters: &Parameters,
    genesis_hash: Hash,
    scheduler: &mut Scheduler,
    nodes: &Nodes,
    log: &ControlLog,
) -> Option<Arc<Committee>> {
    let (sealed, Scheduler { rng, entropy, .. }) = (log.get_newest_committee(), scheduler);
    let (mut members, node) = (sealed.get_members().to_vec(), &nodes[rng.usize(..nodes.len())]);
    let member_index = sealed.find_index(&node.get_peer()).map(usize::from);
    let mut create_identity = |transport_key: Option<&X25519SecretKey>| {
        let mut keys = IdentityKeys::generate(entropy);
        if let Some(key) = transport_key {
            keys.transport_key = X25519SecretKey::from_bytes(*key.to_bytes());
        }
        keys.sign_identity("stranger.invalid:1".into(), IdentityScope::Chain(genesis_hash), None, 1)
    };
    // Without a range, the step is small enough, but unapproved.
    let excess_count =
        if parameters.config.committee_size_range.is_some() { sealed.get_churn_limit() + 1 } else { 1 };
    match rng.u8(..8) {
        0 => members.extend((0..excess_count).map(|_| create_identity(None))),
        1 => members[..=usize::from(sealed.get_size()).div_ceil(10)].fill_with(|| create_identity(None)),
        2 => members[member_index?] = create_identity(Some(&node.keys.transport_key)),
        3..6 => {
            members[member_index.unwrap_or(0)] = node.keys.derive_public_identity("unbound.invalid:1".into())
        }
        _ => {
            let scope = IdentityScope::Chain(Hash::ZERO);
            members[member_index.unwrap_or(0)] =
                node.keys.sign_identity("other-chain.invalid:1".into(), scope, None, 1);
        }
    }
    Some(Arc::new(Committee::new(members).expect("each identity is well-formed")))
}
