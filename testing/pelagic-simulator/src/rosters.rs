//! The chain's rosters: the valid one of each epoch, and mistaken ones that every validator must refuse.

use std::collections::BTreeMap;
use std::sync::Arc;

use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_dkg::DecryptionKey;
use pelagic_protocol::{Committee, IdentityKeys, PublicIdentity, State, Validity, sign_identity};

use crate::checker::ControlLog;
use crate::node::{Node, Nodes};
use crate::operators::{add_joiner, recommission_node, renew_identity_from};
use crate::parameters::Parameters;
use crate::scheduler::Scheduler;

#[derive(Default)]
pub(crate) struct Rosters {
    /// `None` if the chain supplies no roster for that epoch.
    by_epoch: BTreeMap<u64, Option<Arc<Committee>>>,
}

impl Rosters {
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
            (!is_withheld).then(|| draw_valid_roster(parameters, scheduler, nodes, log))
        });
        roster.clone()
    }

    /// Makes the chain draw another roster for `epoch`.
    pub fn withdraw_roster(&mut self, epoch: u64) {
        self.by_epoch.remove(&epoch);
    }
}

/// Permutes the newest committee, whose members may have newer identities. It may replace one by a joiner, a former
/// member or the joiner of an earlier roster.
fn draw_valid_roster(
    parameters: &Parameters,
    scheduler: &mut Scheduler,
    nodes: &mut Nodes,
    log: &ControlLog,
) -> Arc<Committee> {
    let sealed = log.get_newest_committee();
    let mut members = sealed.get_members().to_vec();
    for (member, index) in members.iter_mut().zip(nodes.list_members(sealed)) {
        if let Some(identity) = scheduler.rng.choice(list_admissible_identities(&nodes[index], log))
            && scheduler.rng.bool()
        {
            *member = identity;
        }
    }
    scheduler.rng.shuffle(&mut members);
    if scheduler.rng.f64() < parameters.churn_probability {
        // The restart of a leaver that still signs would be a fault.
        let outsiders = nodes.list_indices(|node| {
            sealed.find_index(&node.get_peer()).is_none()
                && (!parameters.is_synchronous
                    || node.get_status().is_some_and(|status| status.state == State::Retired))
        });
        let index = match scheduler.rng.choice(outsiders) {
            Some(index) if scheduler.rng.bool() => index,
            _ => add_joiner(scheduler, nodes, log.get_anchor().cloned()),
        };
        members[0] = draw_joiner_identity(scheduler, nodes, log, index);
        scheduler.rng.shuffle(&mut members);
    }
    Arc::new(Committee::new(members).expect("generated identities are valid"))
}

/// Returns the identity with which a roster adds node `index`. One whose initial key is lost makes a restored node
/// faulty again, so it is drawn only while fewer than `f` nodes are.
fn draw_joiner_identity(
    scheduler: &mut Scheduler,
    nodes: &mut Nodes,
    log: &ControlLog,
    index: usize,
) -> PublicIdentity {
    let can_be_faulty = nodes[index].is_faulty() || nodes.can_add_fault(log.get_newest_committee());
    let node = &mut nodes[index];
    let is_lost = |identity: &PublicIdentity| node.lost_identities.contains(identity);
    let mut identities = list_admissible_identities(node, log);
    identities.retain(|identity| can_be_faulty || !is_lost(identity));
    let Some(identity) = scheduler.rng.choice(identities) else {
        renew_identity_from(scheduler, node, find_departure_epoch(node, log), log.get_newest_log());
        return node.identity.clone();
    };
    if is_lost(&identity) {
        (node.has_lost_disk, node.unknown_roster_epoch) = (true, Some(log.get_newest_log()));
        // Without that key, a former member has reported `retired`.
        recommission_node(scheduler, node);
    }
    identity
}

/// Returns a roster that must not follow the newest committee.
pub(crate) fn draw_invalid_roster(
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
        sign_identity(
            &keys,
            keys.derive_public_identity("stranger.invalid:1".into()),
            &DecryptionKey::generate(entropy),
            Validity::new(1, 0),
        )
    };
    match rng.u8(..8) {
        0 => members.push(create_identity(None)),
        1 => members[..=usize::from(sealed.get_size()).div_ceil(10)].fill_with(|| create_identity(None)),
        2 => members[member_index?] = create_identity(Some(&node.keys.transport_key)),
        _ => {
            let member = &mut members[member_index.unwrap_or(0)];
            let is_invalid = |identity: &&PublicIdentity| {
                identity.address != member.address
                    && (!is_in_range(identity, node, log) || has_taken_effect(identity, log))
            };
            *member = rng.choice(Vec::from_iter(node.identities.iter().filter(is_invalid)))?.clone();
        }
    }
    Some(Arc::new(Committee::new(members).expect("each identity is well-formed")))
}

/// Returns the identities of `node` that the roster of the first unsealed epoch can introduce.
fn list_admissible_identities(node: &Node, log: &ControlLog) -> Vec<PublicIdentity> {
    let is_unsealed = |identity: &&PublicIdentity| {
        log.get_committees().iter().all(|committee| !committee.get_members().contains(identity))
    };
    node.identities
        .iter()
        .rev()
        .take_while(is_unsealed)
        .filter(|identity| is_in_range(identity, node, log))
        .cloned()
        .collect()
}

/// Returns whether the range of `identity` has the first unsealed epoch, and follows every departure of its `owner`.
fn is_in_range(identity: &PublicIdentity, owner: &Node, log: &ControlLog) -> bool {
    identity.validity.is_some_and(|Validity { first_epoch, last_epoch, .. }| {
        (first_epoch..=last_epoch).contains(&log.get_newest_log())
            && first_epoch >= find_departure_epoch(owner, log)
    })
}

/// Returns the last epoch whose committee has dropped `node`, or 0.
fn find_departure_epoch(node: &Node, log: &ControlLog) -> u64 {
    let is_listed = |committee: &Committee| committee.find_index(&node.get_peer()).is_some();
    let index = log.get_committees().windows(2).rposition(|pair| is_listed(&pair[0]) && !is_listed(&pair[1]));
    // The committee of the genesis log precedes that of epoch 0.
    index.unwrap_or(0) as u64
}

/// Returns whether `identity` has made its owner a member, or has changed its address.
fn has_taken_effect(identity: &PublicIdentity, log: &ControlLog) -> bool {
    let committees = log.get_committees();
    let first_index = committees.iter().position(|committee| committee.get_members().contains(identity));
    first_index.is_some_and(|index| {
        index == 0
            || committees[index - 1].get_members().iter().all(|member| member.address != identity.address)
    })
}
