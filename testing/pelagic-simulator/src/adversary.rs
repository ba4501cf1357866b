//! One controller of all faulty members, and its victims.

use fastrand::Rng;
use pelagic_dishonest::Coalition;
use pelagic_protocol::{Committee, Genesis};

use crate::disk::Contents;
use crate::node::Nodes;
use crate::parameters::Parameters;
use crate::plan::{Placement, Role};

pub(crate) struct Adversary {
    pub victims: Vec<usize>,
    /// Copies of disks, by node.
    pub backups: Vec<(usize, Contents)>,
    /// Whether the dishonest members have stopped for good.
    pub is_silent: bool,
}

impl Adversary {
    /// Assigns the faulty roles among the members of `genesis`, and chooses the first victims.
    pub fn new(parameters: &Parameters, genesis: &Genesis, nodes: &mut Nodes, rng: &mut Rng) -> Self {
        let committee = &genesis.committee;
        let placement = parameters.plan.as_ref().map_or(Placement::Random, |plan| plan.placement);
        let indices = placement.rank_members(genesis, nodes, &parameters.config, rng);
        let roles = parameters.plan.iter().flat_map(|plan| plan.behaviors.clone()).map(Role::Dishonest);
        for (index, role) in indices.into_iter().zip(roles.chain(parameters.faulty_roles.clone())) {
            nodes[index].role = role;
        }
        let victims = choose_correct_members(nodes, rng, committee, committee.get_weak_quorum() - 1, &[]);
        Self { victims, backups: Vec::new(), is_silent: false }
    }

    /// Without a plan, dishonest members act alone.
    pub fn build_coalition(&self, parameters: &Parameters, nodes: &Nodes) -> Coalition {
        let members = nodes.iter().filter(|node| node.is_dishonest() && parameters.plan.is_some());
        Coalition {
            keys: members.map(|node| (node.get_peer(), node.keys.clone())).collect(),
            victims: self.victims.iter().map(|index| nodes[*index].get_peer()).collect(),
        }
    }
}

pub(crate) fn choose_correct_members(
    nodes: &Nodes,
    rng: &mut Rng,
    committee: &Committee,
    count: usize,
    excluded_indices: &[usize],
) -> Vec<usize> {
    let is_eligible = |index: &usize| !nodes[*index].is_faulty() && !excluded_indices.contains(index);
    rng.choose_multiple(nodes.list_members(committee).into_iter().filter(is_eligible), count)
}
