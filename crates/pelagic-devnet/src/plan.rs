//! Which validator runs where, and when it sits on the committee.
//!
//! Validators are numbered from 0 in the order in which they join. With `n` members, validator `v`
//! sits at committee index `v % n`, and the committee after `k` handoffs is `k * churn..k * churn + n`.
//! So the oldest members leave first, and a joiner takes the index and the host of its leaver.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::hosts::Host;

/// The committee sizes that the protocol supports.
pub const COMMITTEE_SIZES: std::ops::RangeInclusive<u16> = 4..=1000;
/// The height of the first block, unless the plan names another.
pub const DEFAULT_FIRST_HEIGHT: u64 = 1;
/// The time between two rounds of the Pelagic Chain.
pub const DEFAULT_ROUND_INTERVAL_MS: u64 = 500;
const SEED_INDEX_COUNT: u32 = 3;
const PORTS_PER_VALIDATOR: u32 = 3;
/// A joiner runs beside its leaver, so successive holders of an index alternate between port sets.
const PORT_SETS_PER_INDEX: u32 = 2;

/// The constant parameters of a deployment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The chain's name in the trust anchor.
    pub chain_id: String,
    /// The first height that is certified.
    #[serde(default = "get_default_first_height", skip_serializing_if = "is_default_first_height")]
    pub first_height: u64,
    /// The time between two rounds.
    pub round_interval_ms: u64,
    /// The number of heights in an epoch.
    pub epoch_length: u64,
    /// Overrides the default `phase_window_ms` of the genesis file.
    pub phase_window_ms: Option<u64>,
    /// How many members each handoff replaces.
    pub churn: u16,
    /// The size of the genesis committee, and then those to which the first handoffs take it in turn, as fast as they may.
    /// Those handoffs replace nobody. If it is empty, the size is constant.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sizes: Vec<u16>,
    /// How many handoffs replace members; `None` for all of them.
    pub handoff_count: Option<u32>,
    /// The lowest port used on each host.
    pub base_port: u16,
    /// The machines; their validator counts add up to the largest committee size.
    pub hosts: Vec<Host>,
    /// The `upgrade_height` of every validator.
    pub upgrade_height: Option<u64>,
    /// The `upgrade_binary` of every validator.
    pub upgrade_binary: Option<std::path::PathBuf>,
}

fn get_default_first_height() -> u64 {
    DEFAULT_FIRST_HEIGHT
}

fn is_default_first_height(height: &u64) -> bool {
    *height == DEFAULT_FIRST_HEIGHT
}

/// The ports of one validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ports {
    /// The client API.
    pub client: u16,
    /// The chain API.
    pub chain: u16,
    /// The transport between validators.
    pub peer: u16,
}

impl Ports {
    fn new(client: u16) -> Self {
        Self { client, chain: client + 1, peer: client + 2 }
    }
}

/// Returns the most members that one handoff may replace: 10%, rounded up.
pub fn compute_max_churn(committee_size: u16) -> u16 {
    committee_size.div_ceil(10)
}

/// Returns the name of `validator` in directories and in `devnet.json`.
pub fn format_validator_name(validator: u32) -> String {
    format!("validator-{validator:04}")
}

impl Plan {
    /// Returns a plan for `validator_count` validators on the loopback interface, with no churn.
    pub fn new_local(validator_count: u16, base_port: u16) -> Self {
        Self {
            chain_id: "pelagic-devnet".into(),
            first_height: DEFAULT_FIRST_HEIGHT,
            upgrade_height: None,
            upgrade_binary: None,
            round_interval_ms: DEFAULT_ROUND_INTERVAL_MS,
            // Half an epoch must hold a ceremony, whose cost on one machine grows with the committee.
            epoch_length: if validator_count <= 100 { 120 } else { 240 },
            phase_window_ms: None,
            churn: 0,
            sizes: Vec::new(),
            handoff_count: None,
            base_port,
            hosts: vec![Host { address: "127.0.0.1".into(), validator_count }],
        }
    }

    /// Checks the limits that the other methods rely on.
    pub fn validate(&self) -> Result<()> {
        let total_count: u32 = self.hosts.iter().map(|host| u32::from(host.validator_count)).sum();
        ensure!(
            u16::try_from(total_count).is_ok_and(|count| COMMITTEE_SIZES.contains(&count)),
            "validator count {total_count} is outside {COMMITTEE_SIZES:?}"
        );
        ensure!((1..=64).contains(&self.chain_id.len()), "chain_id {:?} is not 1 to 64 bytes", self.chain_id);
        ensure!(self.round_interval_ms > 0, "round_interval_ms is 0");
        ensure!(self.epoch_length > 0, "epoch_length is 0");
        if let Some(size) = self
            .sizes
            .iter()
            .find(|size| !(*COMMITTEE_SIZES.start()..=self.get_committee_size()).contains(size))
        {
            bail!(
                "committee size {size} is outside {COMMITTEE_SIZES:?}, or above the validator count {total_count}"
            );
        }
        let last_size = self.sizes.last().copied().unwrap_or(self.get_committee_size());
        let max_churn = compute_max_churn(last_size);
        ensure!(
            self.churn <= max_churn,
            "churn {} exceeds {max_churn}, which is 10% of {last_size} validators rounded up",
            self.churn
        );
        let port_count =
            self.hosts.iter().map(|host| self.count_validator_ports(host) + 1).max().unwrap_or(0);
        ensure!(
            self.base_port > 0 && u32::from(self.base_port) + port_count <= 1 << 16,
            "base_port {} must be 1 to {}, to leave room for {port_count} ports",
            self.base_port,
            (1 << 16) - port_count
        );
        Ok(())
    }

    /// Returns the size of the largest committee.
    pub fn get_committee_size(&self) -> u16 {
        self.hosts.iter().map(|host| host.validator_count).sum()
    }

    /// Returns the size of the genesis committee.
    pub fn get_founder_count(&self) -> u16 {
        self.sizes.first().copied().unwrap_or(self.get_committee_size())
    }

    /// Returns whether any handoff changes the members.
    pub fn has_rosters(&self) -> bool {
        self.churn > 0 || !self.sizes.is_empty()
    }

    /// Returns the validators that sit after `handoff_count` completed handoffs, oldest first.
    pub fn get_committee(&self, handoff_count: u32) -> Range<u32> {
        let mut remaining_count = handoff_count.min(self.handoff_count.unwrap_or(u32::MAX));
        let mut committee = 0..u32::from(self.get_founder_count());
        for &target_size in &self.sizes {
            while remaining_count > 0 && committee.len() != usize::from(target_size) {
                let size = committee.len() as u16;
                let step = u32::from(size.abs_diff(target_size).min(compute_max_churn(size)));
                *(if size < target_size { &mut committee.end } else { &mut committee.start }) += step;
                remaining_count -= 1;
            }
        }
        let replaced_count = remaining_count * u32::from(self.churn);
        committee.start + replaced_count..committee.end + replaced_count
    }

    /// Returns [`Self::get_committee`] in the order of committee indices.
    pub fn get_roster(&self, handoff_count: u32) -> Vec<u32> {
        let mut roster: Vec<u32> = self.get_committee(handoff_count).collect();
        roster.sort_by_key(|&validator| self.get_member_index(validator));
        roster
    }

    /// Returns the committee index of `validator`, if the committee has its largest size.
    pub fn get_member_index(&self, validator: u32) -> u16 {
        (validator % u32::from(self.get_committee_size())) as u16
    }

    /// Returns the index in `hosts` of the host that runs `validator`.
    pub fn get_host_index(&self, validator: u32) -> usize {
        self.locate_validator(validator).0
    }

    /// Returns the host that runs `validator`.
    pub fn get_host(&self, validator: u32) -> &Host {
        &self.hosts[self.get_host_index(validator)]
    }

    /// Returns the planned ports of `validator` on its host.
    pub fn get_ports(&self, validator: u32) -> Ports {
        let (host_index, position) = self.locate_validator(validator);
        let port_set = validator / u32::from(self.get_committee_size()) % PORT_SETS_PER_INDEX;
        let slot = port_set * u32::from(self.hosts[host_index].validator_count) + u32::from(position);
        Ports::new(self.base_port + (slot * PORTS_PER_VALIDATOR) as u16)
    }

    /// Returns the port above those of the validators on `host`, which is for their supervisor.
    pub fn get_supervisor_port(&self, host: &Host) -> u16 {
        self.base_port + self.count_validator_ports(host) as u16
    }

    /// Iterates over the planned ports of `validator`, and then over the port sets above all planned ones.
    pub fn iterate_port_candidates(&self, validator: u32) -> impl Iterator<Item = Ports> {
        let spare_ports = (self.get_supervisor_port(self.get_host(validator))..u16::MAX - 1).skip(1);
        [self.get_ports(validator)]
            .into_iter()
            .chain(spare_ports.step_by(PORTS_PER_VALIDATOR as usize).map(Ports::new))
    }

    fn count_validator_ports(&self, host: &Host) -> u32 {
        let port_sets = if self.has_rosters() { PORT_SETS_PER_INDEX } else { 1 };
        u32::from(host.validator_count) * port_sets * PORTS_PER_VALIDATOR
    }

    /// Returns the `host:port` at which peers reach `validator`.
    pub fn get_peer_address(&self, validator: u32) -> String {
        self.get_host(validator).format_address(self.get_ports(validator).peer)
    }

    /// Returns three members that sit when the joiner `validator` starts, which it contacts first.
    pub fn list_seed_members(&self, validator: u32) -> Vec<u32> {
        let handoff_count = (0..).find(|count| self.get_committee(count + 1).end > validator);
        let members = self.get_roster(handoff_count.expect("a handoff seats each joiner"));
        let size = members.len() as u32;
        let indices =
            (1..=SEED_INDEX_COUNT).map(|step| (validator + step * size / (SEED_INDEX_COUNT + 1)) % size);
        indices.map(|index| members[index as usize]).collect()
    }

    /// Returns both planned peer addresses of each seed member's index. The holders of an index alternate between
    /// them, so the list stays valid however many handoffs pass.
    pub fn list_seed_addresses(&self, validator: u32) -> Vec<String> {
        let size = u32::from(self.get_committee_size());
        let holders = (self.list_seed_members(validator).into_iter())
            .map(|member| u32::from(self.get_member_index(member)))
            .flat_map(|index| (0..PORT_SETS_PER_INDEX).map(move |port_set| index + port_set * size));
        holders.map(|holder| self.get_peer_address(holder)).collect()
    }

    /// Returns the planned URL of the client API of `validator`.
    pub fn get_client_url(&self, validator: u32) -> String {
        self.get_host(validator).format_url(self.get_ports(validator).client)
    }

    /// Returns the host index and the position on that host. Committee indices go to the hosts in
    /// turn, so that each handoff replaces members on many hosts.
    fn locate_validator(&self, validator: u32) -> (usize, u16) {
        let slots = (0..self.get_committee_size()).flat_map(|position| {
            let hosts =
                self.hosts.iter().enumerate().filter(move |(_, host)| position < host.validator_count);
            hosts.map(move |(host_index, _)| (host_index, position))
        });
        slots.into_iter().nth(self.get_member_index(validator).into()).expect("every index has a slot")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::hosts::parse_hosts;

    #[test]
    fn ten_handoffs_of_forty_replace_every_member_in_place() {
        let plan = Plan { churn: 40, ..Plan::new_local(400, 9000) };
        plan.validate().unwrap();
        assert_eq!(plan.get_roster(1), (400..440).chain(40..400).collect::<Vec<_>>());
        assert_eq!(plan.get_roster(10), (400..800).collect::<Vec<_>>());
    }

    #[test]
    fn committee_visits_each_size_and_then_has_its_churn() {
        let plan = Plan { churn: 1, sizes: vec![9, 14, 10], ..Plan::new_local(14, 9000) };
        plan.validate().unwrap();
        let committees = Vec::from_iter((0..8).map(|count| plan.get_committee(count)));
        assert_eq!(committees, [0..9, 0..10, 0..11, 0..13, 0..14, 2..14, 4..14, 5..15]);
    }

    #[test]
    fn committee_stays_after_the_planned_handoffs() {
        let plan = Plan { churn: 1, handoff_count: Some(2), ..Plan::new_local(4, 9000) };
        assert_eq!([1, 2, 3].map(|count| plan.get_committee(count)), [1..5, 2..6, 2..6]);
    }

    #[test]
    fn joiner_runs_on_the_host_of_its_leaver_with_other_ports() {
        let hosts = parse_hosts("a 1\nb 4\nc 2\n", None).unwrap();
        let plan = Plan { churn: 1, hosts, ..Plan::new_local(0, 9000) };
        let host_indices: Vec<_> = (0..14).map(|validator| plan.get_host_index(validator)).collect();
        assert_eq!(host_indices, [0, 1, 2, 1, 2, 1, 1].repeat(2));
        let addresses: BTreeSet<_> = (3..17).map(|validator| plan.get_peer_address(validator)).collect();
        assert_eq!(addresses.len(), 14);
    }

    #[test]
    fn seeds_name_three_other_members_after_any_number_of_handoffs() {
        let plan = Plan { churn: 1, ..Plan::new_local(4, 9000) };
        let seeds = plan.list_seed_addresses(5);
        for handoff_count in 0..20 {
            let is_seed = |&member: &u32| seeds.contains(&plan.get_peer_address(member));
            let indices = plan.get_roster(handoff_count).into_iter().filter(is_seed).map(|member| member % 4);
            assert_eq!(indices.collect::<Vec<_>>(), [0, 2, 3]);
        }
    }

    #[test]
    fn rejects_each_limit_just_past_its_boundary() {
        let create_plan = |count, churn, base_port| Plan { churn, ..Plan::new_local(count, base_port) };
        for plan in [create_plan(4, 1, 65511), create_plan(1000, 100, 1), create_plan(11, 2, 9000)] {
            plan.validate().unwrap();
        }
        for (plan, expected) in [
            (create_plan(3, 0, 9000), "validator count 3"),
            (create_plan(1001, 0, 9000), "validator count 1001"),
            (create_plan(10, 2, 9000), "churn 2 exceeds 1"),
            (create_plan(4, 1, 65512), "base_port 65512 must be 1 to 65511"),
            (create_plan(4, 0, 0), "base_port 0"),
        ] {
            let message = plan.validate().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
