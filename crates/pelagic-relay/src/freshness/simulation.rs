//! Checks U2, and so P5, over seeded schedules.
//!
//! The relays run [`Freshness`], and the nodes a real [`ChallengeQueue`]. The committee is a model of S16, which
//! `pelagic-simulator` checks on the real protocol. `PELAGIC_SEED_COUNT` sets the number of seeds.

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;
use pelagic_progress::{FreshnessProof, Hex};
use pelagic_test_support::TestChain;

use super::*;

const STEP: Duration = Duration::from_millis(100);
const FAULT_STEP_COUNT: usize = 400;
/// Once the faults have ended, every relay must catch up within this many steps.
const RECOVERY_STEP_COUNT: usize = 100;
const COMMITTEE_SIZE: usize = 4;
const QUORUM: usize = 3;
/// One member leaves and one joins after each epoch.
const EPOCH_LENGTH: u64 = 40;
const NODE_COUNT: usize = 24;
const RELAY_COUNT: usize = 4;

struct Node {
    /// Only nodes on the same side reach each other.
    side: u8,
    /// It has signed no receipt above this height.
    certified_height: u64,
    final_height: u64,
    /// By challenger, its last nonce, and `certified_height` when that arrived.
    observed: BTreeMap<usize, (Nonce, u64)>,
    challenges: ChallengeQueue,
}

#[derive(Clone, Copy)]
enum Server {
    Node(usize),
    Relay(usize),
    /// Has the heights up to this one, claims to be current, and replays or alters the proofs that it has seen.
    Liar(u64),
}

struct Relay {
    freshness: Freshness,
    /// Each is a balancer of one or more servers.
    upstreams: Vec<Vec<Server>>,
    /// Whether each upstream is unreachable.
    outages: Vec<bool>,
    /// The steps until each answer arrives.
    answers: Vec<(usize, UpstreamId, Poll, Progress)>,
    /// The highest stored height of each earlier state of its volume.
    snapshots: Vec<Option<u64>>,
    /// The highest `latest` that any of its processes has served.
    served_height: Option<u64>,
}

struct World {
    seed: u64,
    rng: Rng,
    chain: TestChain,
    now: Instant,
    /// The highest height with a quorum of receipts.
    final_height: u64,
    has_blocks: bool,
    nodes: Vec<Node>,
    relays: Vec<Relay>,
    seen_proofs: Vec<FreshnessProof>,
    /// What has happened at least once.
    events: BTreeSet<&'static str>,
}

fn list_members(height: u64) -> Range<usize> {
    let epoch = ((height - 1) / EPOCH_LENGTH) as usize;
    epoch..epoch + COMMITTEE_SIZE
}

/// Each committee has one member that signs every challenge, and claims to be current.
fn is_dishonest(node: usize) -> bool {
    node % COMMITTEE_SIZE == 1
}

fn to_stored_height(height: u64) -> Option<u64> {
    (height > 0).then_some(height)
}

impl World {
    fn new(seed: u64) -> Self {
        let limits = QueueLimits { batch_interval: Duration::ZERO, max_open_count: 1 };
        let create_node = |_| Node {
            side: 0,
            certified_height: 0,
            final_height: 0,
            observed: BTreeMap::new(),
            challenges: ChallengeQueue::new(limits),
        };
        let mut world = Self {
            seed,
            rng: Rng::with_seed(seed),
            chain: TestChain::new(1, 4),
            now: Instant::now() + Duration::from_secs(3600),
            final_height: 0,
            has_blocks: true,
            nodes: (0..NODE_COUNT).map(create_node).collect(),
            relays: Vec::new(),
            seen_proofs: Vec::new(),
            events: BTreeSet::new(),
        };
        for index in 0..RELAY_COUNT {
            // The first upstream is honest, and leads to a node. The others may form cycles.
            let first = match world.rng.usize(..=index).checked_sub(1) {
                Some(upper) => Server::Relay(upper),
                None => Server::Node(world.rng.usize(..NODE_COUNT / COMMITTEE_SIZE) * COMMITTEE_SIZE),
            };
            let mut upstreams = vec![vec![first]];
            for _ in 0..world.rng.usize(..3) {
                upstreams.push((0..world.rng.usize(1..3)).map(|_| world.draw_server()).collect());
            }
            let (freshness, outages) = (world.start_process(None), vec![false; upstreams.len()]);
            let (answers, snapshots) = (Vec::new(), Vec::new());
            world.relays.push(Relay {
                freshness,
                upstreams,
                outages,
                answers,
                snapshots,
                served_height: None,
            });
        }
        world
    }

    fn draw_server(&mut self) -> Server {
        match self.rng.u8(..3) {
            0 => Server::Node(self.rng.usize(..NODE_COUNT / 2)),
            1 => Server::Relay(self.rng.usize(..RELAY_COUNT)),
            _ => Server::Liar(self.rng.u64(..100)),
        }
    }

    fn start_process(&mut self, stored_height: Option<u64>) -> Freshness {
        let nonce = Hex(std::array::from_fn(|_| self.rng.u8(..)));
        Freshness::new(self.chain.anchor.clone(), nonce, stored_height, stored_height, self.now)
    }

    fn restart_relay(&mut self, index: usize, stored_height: Option<u64>) {
        self.relays[index].freshness = self.start_process(stored_height);
        self.relays[index].answers.clear();
    }

    fn inject_fault(&mut self) {
        let index = self.rng.usize(..RELAY_COUNT);
        let (relay, rng) = (&mut self.relays[index], &mut self.rng);
        let stored_height = relay.freshness.get_final_height();
        match rng.u8(..60) {
            0 => self.restart_relay(index, stored_height),
            1 => self.restart_relay(index, None),
            2 => relay.snapshots.push(stored_height),
            3 | 4 if !relay.snapshots.is_empty() => {
                let height = relay.snapshots[rng.usize(..relay.snapshots.len())];
                self.events.extend((height < relay.served_height).then_some("rollback"));
                self.restart_relay(index, height);
            }
            5..8 => relay.outages.iter_mut().for_each(|is_down| *is_down = rng.u8(..3) == 0),
            8 => self.nodes.iter_mut().for_each(|node| node.side = u8::from(rng.u8(..3) == 0)),
            9 => self.nodes.iter_mut().for_each(|node| node.side = 0),
            10 => self.has_blocks = rng.u8(..3) > 0,
            _ => {}
        }
    }

    /// Lets the members on one side sign the next receipt. Each node learns of a final height later, if at all.
    fn advance_chain(&mut self) {
        let (height, side) = (self.final_height + 1, u8::from(self.rng.u8(..4) == 0));
        let signers = Vec::from_iter(list_members(height).filter(|&member| self.nodes[member].side == side));
        if self.has_blocks && signers.len() >= QUORUM {
            signers.iter().for_each(|&member| self.nodes[member].certified_height = height);
            (self.nodes[signers[0]].final_height, self.final_height) = (height, height);
            self.events.extend((height > EPOCH_LENGTH).then_some("handoff"));
        }
        for index in 0..NODE_COUNT {
            let peers = self.nodes.iter().filter(|peer| peer.side == self.nodes[index].side);
            let height = peers.map(|peer| peer.final_height).max().unwrap_or(0);
            if self.rng.bool() {
                let node = &mut self.nodes[index];
                (node.final_height, node.certified_height) = (height, node.certified_height.max(height));
            }
        }
    }

    /// Makes one attempt to get the signatures of a quorum. A dishonest challenger names any height.
    fn challenge_committee(&mut self, challenger: usize) {
        let Some(&nonce) = self.nodes[challenger].challenges.poll_request(self.now).nonces.first() else {
            return;
        };
        let (side, mut next_height) =
            (self.nodes[challenger].side, self.nodes[challenger].certified_height + 1);
        if is_dishonest(challenger) {
            next_height = self.rng.u64(1..next_height + EPOCH_LENGTH);
        }
        let is_signer = |member: &usize| {
            let node = &mut self.nodes[*member];
            if node.side == side && node.observed.get(&challenger).is_none_or(|(known, _)| *known != nonce) {
                node.observed.insert(challenger, (nonce, node.certified_height));
            }
            is_dishonest(*member) || (node.side == side && node.observed[&challenger].1 < next_height)
        };
        if list_members(next_height).filter(is_signer).count() >= QUORUM {
            self.nodes[challenger].challenges.record_proof(&self.chain.sign_freshness(nonce, next_height));
        }
    }

    fn get_height(&self, server: Server) -> Option<u64> {
        match server {
            Server::Node(index) => to_stored_height(self.nodes[index].final_height),
            Server::Relay(index) => self.relays[index].freshness.get_final_height(),
            Server::Liar(height) => to_stored_height(height.min(self.final_height)),
        }
    }

    /// No node notices its partition or lag.
    fn answer_request(&mut self, server: Server, request: &ProgressRequest) -> Progress {
        let final_height = self.get_height(server);
        let proofs = match server {
            Server::Relay(index) => return self.relays[index].freshness.handle_request(request, self.now),
            Server::Node(index) => {
                let proofs = self.nodes[index].challenges.handle_request(request);
                self.challenge_committee(index);
                self.seen_proofs.extend(proofs.iter().cloned());
                proofs
            }
            Server::Liar(_) => {
                let Some(seen) = self.rng.choice(&self.seen_proofs).cloned() else {
                    return Progress::default();
                };
                let nonce = self.rng.choice(&request.nonces).copied().filter(|_| self.rng.u8(..8) == 0);
                let next_height =
                    if self.rng.bool() { seen.next_height } else { final_height.unwrap_or(0) + 1 };
                vec![FreshnessProof { nonce: nonce.unwrap_or(seen.nonce), next_height, ..seen }]
            }
        };
        Progress { final_height, live_age_ms: Some(0), is_partitioned: false, proofs }
    }

    fn run_relay(&mut self, index: usize) {
        for upstream in 0..self.relays[index].upstreams.len() {
            if self.relays[index].outages[upstream] {
                continue;
            }
            let servers = &self.relays[index].upstreams[upstream];
            let [source, polled] = [(); 2].map(|()| servers[self.rng.usize(..servers.len())]);
            // A download can take long, and can be overtaken by a proof.
            if let Some(height) = self.get_height(source).filter(|_| self.rng.u8(..3) == 0) {
                self.relays[index].freshness.handle_stored_height(height, self.now);
            }
            if self.rng.bool() {
                let poll = self.relays[index].freshness.start_poll(self.now);
                let progress = self.answer_request(polled, &poll.request);
                self.relays[index].answers.push((self.rng.usize(1..6), upstream, poll, progress));
            }
        }
        let relay = &mut self.relays[index];
        relay.answers.iter_mut().for_each(|(delay, ..)| *delay -= 1);
        for (_, upstream, poll, progress) in relay.answers.extract_if(.., |(delay, ..)| *delay == 0) {
            let is_valid = relay.freshness.handle_progress(upstream, &poll, &progress, self.now);
            self.events.extend((!is_valid).then_some("forgery"));
        }
        let height = relay.freshness.get_final_height();
        if relay.freshness.has_caught_up() {
            assert!(
                height >= relay.served_height,
                "seed {}: latest fell from {:?} to {height:?}",
                self.seed,
                relay.served_height
            );
            relay.served_height = height;
        } else if height < relay.served_height
            && (0..relay.upstreams.len()).any(|upstream| relay.freshness.is_live(upstream, self.now))
        {
            self.events.insert("false claim");
        }
    }

    fn run_step(&mut self) {
        self.now += STEP;
        self.advance_chain();
        (0..RELAY_COUNT).for_each(|index| self.run_relay(index));
    }

    /// Runs the faults of the seed, and then checks that every relay catches up, whether or not blocks come.
    fn run_schedule(&mut self) {
        for _ in 0..FAULT_STEP_COUNT {
            self.inject_fault();
            self.run_step();
        }
        self.nodes.iter_mut().for_each(|node| node.side = 0);
        self.relays.iter_mut().for_each(|relay| relay.outages.fill(false));
        self.events.insert(if self.has_blocks { "running recovery" } else { "stalled recovery" });
        (0..RECOVERY_STEP_COUNT).for_each(|_| self.run_step());
        for (index, relay) in self.relays.iter_mut().enumerate() {
            assert!(relay.freshness.has_caught_up(), "seed {}: relay {index} has not caught up", self.seed);
            assert!(
                relay.freshness.compute_upstream_age(self.now) <= LIVENESS_TIMEOUT,
                "seed {}: relay {index} is not live",
                self.seed
            );
        }
    }
}

#[test]
fn latest_never_falls_and_every_relay_with_an_honest_upstream_catches_up() {
    let seed_count = std::env::var("PELAGIC_SEED_COUNT").map_or(60, |text| text.parse().unwrap());
    let mut events = BTreeSet::new();
    for seed in 0..seed_count {
        let mut world = World::new(seed);
        world.run_schedule();
        events.extend(world.events);
    }
    let expected = ["false claim", "forgery", "handoff", "rollback", "running recovery", "stalled recovery"];
    assert_eq!(Vec::from_iter(events), expected);
}

#[test]
fn cycle_of_relays_stops_passing_on_a_nonce() {
    let mut world = World::new(0);
    for (index, relay) in world.relays.iter_mut().enumerate() {
        let others = (0..RELAY_COUNT).filter(|other| *other != index).map(Server::Relay);
        relay.upstreams = others.chain([Server::Node(0)]).map(|server| vec![server]).collect();
        relay.outages = vec![false; RELAY_COUNT];
    }
    (0..600).for_each(|_| world.run_step());
    for relay in &mut world.relays {
        assert_eq!(relay.freshness.start_poll(world.now).request, ProgressRequest::default());
    }
}
