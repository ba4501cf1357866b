//! An exhaustive search of the production view, lock and pipelining rules, without cryptography.
//!
//! There are three honest validators and a Byzantine one that signs everything, so two honest signatures make a
//! quorum. A validator may enter any view and see any existing quorum or certificate at any time, or none.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use pelagic_protocol::rules::{SafetyState, find_signable_parent, is_version_allowed};
use pelagic_protocol::types::identifiers::View;

/// The hash, the round and the parent's hash of a block, and the views in which it can get votes.
pub type BlockFields = (char, u8, char, Range<u32>);

/// The blocks of each height, grouped by parent.
pub type Configuration = &'static [&'static [BlockFields]];

/// The configurations that are explored.
pub const CONFIGURATIONS: [Configuration; 9] = [
    &[&[('a', 1, '-', 0..3), ('b', 1, '-', 0..3), ('c', 1, '-', 0..3)]],
    &[
        &[('a', 1, '-', 0..3), ('b', 1, '-', 0..3)],
        &[('c', 2, 'a', 0..1), ('d', 2, 'b', 0..1)],
        &[('e', 3, 'c', 0..1), ('f', 3, 'd', 0..1)],
    ],
    &[
        &[('a', 1, '-', 0..2), ('b', 1, '-', 0..2)],
        &[('c', 2, 'a', 0..1), ('d', 2, 'a', 0..1), ('e', 2, 'b', 0..1), ('f', 2, 'b', 0..1)],
    ],
    &[&[('a', 1, '-', 0..4), ('b', 1, '-', 0..4)], &[('c', 2, 'a', 0..1), ('d', 2, 'b', 0..1)]],
    // One hash under two parents.
    &[
        &[('a', 1, '-', 0..1), ('b', 1, '-', 1..2)],
        &[('c', 2, 'a', 0..1), ('c', 2, 'b', 1..3), ('d', 2, 'b', 2..3)],
        &[('e', 3, 'c', 0..1)],
    ],
    // Two rounds of each hash. The higher round of `a` makes the lower one of `b` void.
    &[
        &[('a', 1, '-', 0..1), ('a', 3, '-', 2..3)],
        &[('b', 2, 'a', 0..1), ('b', 4, 'a', 1..3), ('c', 4, 'a', 2..3)],
        &[('d', 5, 'b', 0..1)],
    ],
    // A void block beside two valid ones.
    &[
        &[('a', 3, '-', 0..1)],
        &[('b', 2, 'a', 0..3), ('c', 4, 'a', 0..3), ('d', 4, 'a', 0..3)],
        &[('e', 5, 'c', 0..1)],
    ],
    // One hash is committed under both blocks of a fork.
    &[
        &[('a', 1, '-', 0..1), ('b', 1, '-', 1..2)],
        &[('c', 2, 'a', 2..3), ('c', 2, 'b', 2..3), ('d', 2, 'b', 3..4)],
        &[('e', 3, 'c', 0..1)],
    ],
    // Consecutive commits, of which one may be void.
    &[
        &[('a', 1, '-', 0..1), ('a', 3, '-', 2..3)],
        &[('b', 2, 'a', 2..3), ('c', 4, 'a', 3..4)],
        &[('d', 5, 'b', 2..3)],
        &[('e', 6, 'd', 0..1)],
    ],
];

const MAX_VIEW_COUNT: usize = 4;

/// A set of `(block, view)` pairs.
type Signatures = u64;

struct Candidate {
    height: usize,
    hash: char,
    round: u8,
    parent_hash: char,
    instance: usize,
    views: Range<u32>,
    /// Whether its instance has one candidate and one view, so that signing it disables no other step.
    is_uncontested: bool,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Member {
    instances: Vec<SafetyState<usize>>,
    votes: Signatures,
    shares: Signatures,
    commits: Signatures,
}

struct Successors {
    ids: Vec<u32>,
    /// Whether `ids` is one step that disables no other. Taking it first loses no certificate.
    is_forced: bool,
}

struct Explorer {
    blocks: Vec<Candidate>,
    /// The height of each instance.
    instance_heights: Vec<usize>,
    members: Vec<Member>,
    member_ids: HashMap<Member, u32>,
}

fn compute_bit(block: usize, view: u32) -> Signatures {
    1 << (block * MAX_VIEW_COUNT + view as usize)
}

fn compute_quorums([first, second, third]: [Signatures; 3]) -> Signatures {
    first & second | first & third | second & third
}

/// Explores every reachable state. Returns their number, or a description of two conflicting certificates.
pub fn explore_states(configuration: Configuration) -> Result<usize, String> {
    let mut explorer = Explorer::new(configuration);
    let initial = [explorer.create_initial_member(); 3];
    let (mut visited, mut queue) = (HashSet::from([initial]), VecDeque::from([initial]));
    let mut cache: HashMap<(u32, Signatures, Signatures), Rc<Successors>> = HashMap::new();
    while let Some(state) = queue.pop_front() {
        let members = state.map(|id| &explorer.members[id as usize]);
        let quorums = compute_quorums(members.map(|member| member.votes));
        let certificates = explorer.add_decisions(
            compute_quorums(members.map(|member| member.shares)),
            compute_quorums(members.map(|member| member.commits)),
        );
        let certified = explorer.list_certified(certificates)?;
        let steps = state.map(|id| {
            let entry = cache.entry((id, quorums, certificates));
            entry.or_insert_with(|| explorer.list_successors(id, quorums, &certified).into()).clone()
        });
        let forced_position = steps.iter().position(|successors| successors.is_forced);
        for position in forced_position.map_or(0..3, |position| position..position + 1) {
            for next_id in &steps[position].ids {
                let mut next = state;
                next[position] = *next_id;
                // The honest validators are interchangeable.
                next.sort_unstable();
                if next != state && visited.insert(next) {
                    queue.push_back(next);
                }
            }
        }
    }
    Ok(visited.len())
}

impl Explorer {
    fn new(configuration: Configuration) -> Self {
        let (mut blocks, mut instance_heights) = (Vec::new(), Vec::new());
        for (height, fields) in configuration.iter().enumerate() {
            for siblings in fields.chunk_by(|first, second| first.2 == second.2) {
                let instance = instance_heights.len();
                instance_heights.push(height);
                blocks.extend(siblings.iter().map(|&(hash, round, parent_hash, ref views)| Candidate {
                    height,
                    hash,
                    round,
                    parent_hash,
                    instance,
                    views: views.clone(),
                    is_uncontested: siblings.len() == 1 && *views == (0..1),
                }));
            }
        }
        Self { blocks, instance_heights, members: Vec::new(), member_ids: HashMap::new() }
    }

    /// Casts the uncontested votes at the start.
    fn create_initial_member(&mut self) -> u32 {
        let instances = vec![SafetyState::default(); self.instance_heights.len()];
        let mut member = Member { instances, votes: 0, shares: 0, commits: 0 };
        for (block, candidate) in self.blocks.iter().enumerate() {
            let is_only_version = !(0..self.blocks.len()).any(|other| self.is_other_version(block, other));
            if candidate.is_uncontested
                && is_only_version
                && member.instances[candidate.instance].try_vote(block, None)
            {
                member.votes |= compute_bit(block, 0);
            }
        }
        self.intern_member(member)
    }

    fn intern_member(&mut self, member: Member) -> u32 {
        *self.member_ids.entry(member).or_insert_with_key(|member| {
            self.members.push(member.clone());
            self.members.len() as u32 - 1
        })
    }

    /// Adds those of the `commit_quorums` that decide a block to `certificates`, since S4 treats both alike.
    fn add_decisions(&self, mut certificates: Signatures, commit_quorums: Signatures) -> Signatures {
        let get_mask = |block| compute_bit(block + 1, 0) - compute_bit(block, 0);
        for (block, child) in self.blocks.iter().enumerate() {
            let has_decided_parent = self.blocks.iter().enumerate().any(|(index, parent)| {
                parent.hash == child.parent_hash
                    && parent.round < child.round
                    && certificates & get_mask(index) != 0
            });
            if has_decided_parent {
                certificates |= commit_quorums & get_mask(block);
            }
        }
        certificates
    }

    /// Returns the certified blocks, after checking that they lie on one chain (P1).
    fn list_certified(&self, certificates: Signatures) -> Result<Vec<usize>, String> {
        let is_certified = |block: &usize| {
            self.blocks[*block].views.clone().any(|view| certificates & compute_bit(*block, view) != 0)
        };
        let certified: Vec<usize> = (0..self.blocks.len()).filter(is_certified).collect();
        for pair in certified.windows(2) {
            if !self.is_ancestor(pair[0], pair[1]) {
                let [lower, upper] = [pair[0], pair[1]].map(|block| self.blocks[block].height);
                return Err(format!(
                    "P1: the certificates at heights {lower} and {upper} are on different forks"
                ));
            }
        }
        Ok(certified)
    }

    fn is_other_version(&self, block: usize, other: usize) -> bool {
        block != other && self.blocks[block].hash == self.blocks[other].hash
    }

    fn is_ancestor(&self, ancestor: usize, block: usize) -> bool {
        let child = &self.blocks[block];
        self.blocks.iter().enumerate().any(|(index, parent)| {
            parent.hash == child.parent_hash
                && parent.round < child.round
                && (index == ancestor || self.is_ancestor(ancestor, index))
        })
    }

    fn iterate_instances<'a>(
        &self,
        member: &'a Member,
        height: usize,
    ) -> impl Iterator<Item = &'a SafetyState<usize>> {
        let instances = member.instances.iter().zip(&self.instance_heights);
        instances.filter(move |(_, other)| **other == height).map(|(state, _)| state)
    }

    /// Returns the view after the highest vote quorum for a block of `instance` that a `certified` one makes void.
    fn find_release_view(&self, instance: usize, quorums: Signatures, certified: &[usize]) -> Option<View> {
        let void_blocks = self.blocks.iter().enumerate().filter(|(_, block)| {
            let mut certified = certified.iter().map(|other| &self.blocks[*other]);
            block.instance == instance
                && certified.any(|other| other.height < block.height && other.round >= block.round)
        });
        let views = void_blocks.flat_map(|(index, block)| {
            block.views.clone().filter(move |view| quorums & compute_bit(index, *view) != 0)
        });
        views.max().map(|view| View(view + 1))
    }

    fn is_parent_signable(&self, member: &Member, block: usize, certified: &[usize]) -> bool {
        let child = &self.blocks[block];
        let Some(height) = child.height.checked_sub(1) else { return true };
        let certificate = certified.iter().copied().find(|other| self.blocks[*other].height == height);
        [None, certificate].into_iter().any(|known| {
            let is_parent = |other: &usize| self.blocks[*other].hash == child.parent_hash;
            find_signable_parent(is_parent, known, self.iterate_instances(member, height))
                .is_some_and(|parent| self.blocks[parent].round < child.round)
        })
    }

    /// Returns the states of member `id` after it enters any view, then votes or signs once.
    fn list_successors(&mut self, id: u32, quorums: Signatures, certified: &[usize]) -> Successors {
        let (member, mut results) = (&self.members[id as usize], Vec::new());
        let last_height = *self.instance_heights.last().expect("a configuration has a height");
        for (block, &Candidate { height, instance, ref views, is_uncontested, .. }) in
            self.blocks.iter().enumerate()
        {
            let quorum_views = views.clone().filter(|view| quorums & compute_bit(block, *view) != 0);
            let is_signable = self.is_parent_signable(member, block, certified);
            let release_view = self.find_release_view(instance, quorums, certified);
            for view in views.clone() {
                let mut entered = member.clone();
                entered.instances[instance].enter_view(View(view));
                if entered.instances[instance].get_view() != View(view) {
                    continue;
                }
                let is_other_version = |other: &usize| self.is_other_version(block, *other);
                let can_vote =
                    is_version_allowed(View(view), is_other_version, self.iterate_instances(member, height));
                for quorum_view in quorum_views.clone().map(Some).chain([None]) {
                    let mut voter = entered.clone();
                    if can_vote
                        && voter.instances[instance].try_vote(block, quorum_view.map(View).max(release_view))
                    {
                        voter.votes |= compute_bit(block, view);
                        results.push(voter);
                    }
                    let mut committer = entered.clone();
                    // At the first height a share does the same, and at the last one a commit allows nothing.
                    if let Some(quorum_view) = quorum_view.filter(|_| (1..last_height).contains(&height))
                        && committer.instances[instance].try_commit(View(quorum_view), block)
                    {
                        committer.commits |= compute_bit(block, quorum_view);
                        results.push(committer);
                    }
                    let mut signer = entered.clone();
                    if let Some(quorum_view) = quorum_view.filter(|_| is_signable)
                        && signer.instances[instance].try_lock(View(quorum_view), block)
                    {
                        signer.shares |= compute_bit(block, quorum_view);
                        if is_uncontested && signer.shares != member.shares {
                            return Successors { ids: vec![self.intern_member(signer)], is_forced: true };
                        }
                        results.push(signer);
                    }
                }
            }
        }
        let mut ids: Vec<u32> = results.into_iter().map(|member| self.intern_member(member)).collect();
        ids.sort_unstable();
        ids.dedup();
        Successors { ids, is_forced: false }
    }
}
