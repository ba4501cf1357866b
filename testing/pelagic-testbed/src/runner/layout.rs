//! The hosts file: which machine runs which validators, relays and clients.
//!
//! ```text
//! ADDRESS [VALIDATOR_COUNT]          validators, as for `pelagic`'s own hosts file
//! ADDRESS relay [UPSTREAM_HOST...]   one relay, which follows validators on those hosts
//! ADDRESS clients [SERVER_HOST...]   the scenario's clients, which subscribe to servers on those hosts
//! ADDRESS region NUMBER              the host's region in the scenario's topology
//! ```
//!
//! An address may have several lines. With no listed host, any host is used, preferably in the same region.
//! `run` writes `region emulated`: the host has members, relays and clients in every region.

use std::{collections::BTreeMap, net::SocketAddr};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use pelagic_devnet::{
    hosts::{Host, parse_hosts},
    plan::{Plan, format_validator_name},
};

use crate::{
    network::{Source, emulator::Endpoints},
    scenario::{Action, Scenario},
    schedule::CHAIN_ID,
    topology::MAX_REGION_COUNT,
};

/// The ports from the base port on that are reserved for relays.
const RELAY_PORT_COUNT: u16 = MAX_REGION_COUNT as u16;

/// A relay, or a set of clients.
#[derive(Clone, Debug)]
pub struct Consumer {
    /// The host that runs it.
    pub address: String,
    /// The hosts whose servers it follows; empty for all.
    pub source_addresses: Vec<String>,
    /// Its region, if the run has regions.
    pub region: Option<usize>,
}

impl Consumer {
    /// Returns whether this consumer follows `server`.
    pub fn follows_server(&self, server: &Server) -> bool {
        self.source_addresses.is_empty() || self.source_addresses.contains(&server.address)
    }
}

/// A validator or relay, as clients see it.
#[derive(Clone, Debug)]
pub struct Server {
    /// Its name in records.
    pub name: String,
    /// Its host.
    pub address: String,
    /// The address that its client API listens on.
    pub listen_address: SocketAddr,
    /// The base URL of its client API.
    pub url: String,
    /// Its validator number; `None` for a relay.
    pub validator: Option<u32>,
    /// Some fault of the scenario can affect it. Lost datagrams must not, so subscribers still follow it.
    pub is_fault_target: bool,
    /// Its region, if the run has regions.
    pub region: Option<usize>,
}

/// Where everything runs.
pub struct Layout {
    /// The validators' deployment.
    pub plan: Plan,
    /// The distinct hosts, with those that run validators first.
    pub addresses: Vec<String>,
    /// The relays, each with its server.
    pub relays: Vec<(Consumer, Server)>,
    /// The client hosts.
    pub clients: Vec<Consumer>,
    /// The honest validators of all committees, and the relays.
    pub servers: Vec<Server>,
    /// The region of each member index; empty if the run has no regions.
    pub member_regions: Vec<usize>,
    /// One machine emulates the regions.
    pub is_emulated: bool,
}

impl Layout {
    /// Returns the hosts file of a run on the host `address` alone.
    pub fn format_local_hosts(scenario: &Scenario, address: &str) -> String {
        let relay_lines = format!("{address} relay\n").repeat(scenario.clients.relays);
        let region_line = scenario.network.as_ref().map(|_| format!("{address} region emulated\n"));
        format!("{address}\n{address} clients\n{relay_lines}{}", region_line.unwrap_or_default())
    }

    /// Parses a hosts file. Every host uses ports from `base_port` on.
    pub fn parse(text: &str, scenario: &Scenario, base_port: u16) -> Result<Self> {
        let (mut validator_lines, mut relays, mut clients) = (String::new(), Vec::new(), Vec::new());
        let region_count = scenario.get_topology().map_or(0, |topology| topology.count_regions());
        let (mut host_regions, mut is_emulated) = (BTreeMap::new(), false);
        for line in text.trim_start_matches('\u{feff}').lines() {
            let words: Vec<&str> = line.split('#').next().unwrap_or("").split_whitespace().collect();
            match words[..] {
                [address, role @ ("relay" | "clients"), ref sources @ ..] => {
                    let source_addresses = sources.iter().map(|source| source.to_lowercase()).collect();
                    let consumers = if role == "relay" { &mut relays } else { &mut clients };
                    consumers.push(Consumer {
                        address: address.to_lowercase(),
                        source_addresses,
                        region: None,
                    });
                }
                [_, "region", "emulated"] if region_count > 0 => is_emulated = true,
                [address, "region", number] => {
                    let region = number.parse::<usize>().ok().filter(|region| *region < region_count);
                    let region = region.with_context(|| {
                        format!(
                            "region {number} of {address} is not among the scenario's {region_count} regions"
                        )
                    })?;
                    host_regions.insert(address.to_lowercase(), region);
                }
                _ => validator_lines += line,
            }
            validator_lines.push('\n');
        }
        let committee = &scenario.committee;
        let plan = Plan {
            chain_id: CHAIN_ID.to_owned(),
            round_interval_ms: scenario.feed.round_interval_ms,
            epoch_length: committee.epoch_length,
            phase_window_ms: scenario.find_phase_window_ms(),
            base_port: base_port.checked_add(RELAY_PORT_COUNT).context("base_port is too high")?,
            hosts: parse_hosts(&validator_lines, Some(committee.validators as u16))?,
            ..scenario.build_plan()
        };
        plan.validate()?;
        let find_region = |address: &String| {
            host_regions.get(address).copied().with_context(|| format!("host {address} has no region"))
        };
        let mut member_regions = Vec::new();
        if let Some(topology) = scenario.get_topology().filter(|_| is_emulated) {
            member_regions = topology.assign_regions(committee.validators, scenario.seed);
            for consumers in [&mut relays, &mut clients] {
                *consumers = (consumers.iter().cartesian_product(0..region_count))
                    .map(|(consumer, region)| Consumer { region: Some(region), ..consumer.clone() })
                    .collect();
            }
        } else if !host_regions.is_empty() {
            let regions = (0..committee.validators as u32)
                .map(|validator| find_region(&plan.get_host(validator).address));
            member_regions = regions.collect::<Result<_>>()?;
            for consumer in relays.iter_mut().chain(&mut clients) {
                consumer.region = Some(find_region(&consumer.address)?);
            }
        }
        ensure!(relays.len() <= RELAY_PORT_COUNT.into(), "more than {RELAY_PORT_COUNT} relays are listed");

        let mut addresses: Vec<String> = plan.hosts.iter().map(|host| host.address.clone()).collect();
        for consumer in relays.iter().chain(&clients) {
            if !addresses.contains(&consumer.address) {
                addresses.push(consumer.address.clone());
            }
        }
        let relays: Vec<_> = (relays.into_iter().zip(0..))
            .map(|(relay, number)| {
                let server = describe_server(format!("relay-{number}"), &relay.address, base_port + number);
                let is_fault_target = number == 0 && scenario.faults.iter().any(|fault| fault.includes_relay);
                let server = Server { region: relay.region, is_fault_target, ..server };
                (relay, server)
            })
            .collect();
        let mut servers = describe_validators(&plan, scenario, &member_regions);
        for (relay, _) in &relays {
            let has_upstream = servers.iter().any(|server| relay.follows_server(server));
            ensure!(has_upstream, "the relay on {} has no honest validator to follow", relay.address);
        }
        servers.extend(relays.iter().map(|(_, server)| server.clone()));
        for consumer in &clients {
            let has_server = servers.iter().any(|server| consumer.follows_server(server));
            ensure!(has_server, "the clients on {} have no server to follow", consumer.address);
        }
        Ok(Self { plan, addresses, relays, clients, servers, member_regions, is_emulated })
    }

    /// Returns the region of every source address and listening port.
    pub fn map_endpoints(&self) -> Endpoints {
        let mut endpoints = Endpoints::default();
        for validator in 0..self.plan.get_committee(u32::MAX).end {
            let (index, ports) =
                (usize::from(self.plan.get_member_index(validator)), self.plan.get_ports(validator));
            let region = self.member_regions[index];
            endpoints.addresses.insert(Source::Member(index).get_address(), region);
            endpoints.ports.extend([(ports.peer, region), (ports.client, region)]);
        }
        let relays = self.relays.iter().map(|(_, server)| server);
        endpoints
            .ports
            .extend(relays.filter_map(|server| Some((server.listen_address.port(), server.region?))));
        endpoints
    }
}

fn describe_server(name: String, address: &str, port: u16) -> Server {
    let host = Host { address: address.to_owned(), validator_count: 0 };
    let url = host.format_url(port);
    let listen_address = host.get_listen_address(port);
    Server {
        name,
        address: host.address,
        listen_address,
        url,
        validator: None,
        is_fault_target: false,
        region: None,
    }
}

fn describe_validators(plan: &Plan, scenario: &Scenario, member_regions: &[usize]) -> Vec<Server> {
    let describe_validator = |validator: u32| {
        let index = usize::from(plan.get_member_index(validator));
        let (address, port) = (&plan.get_host(validator).address, plan.get_ports(validator).client);
        scenario.get_behavior(index).is_none().then(|| Server {
            validator: Some(validator),
            region: member_regions.get(index).copied(),
            is_fault_target: scenario
                .iterate_faults(index)
                .any(|fault| !matches!(fault.action, Action::PacketLoss { only_datagrams: true, .. })),
            ..describe_server(format_validator_name(validator), address, port)
        })
    };
    (0..plan.get_committee(u32::MAX).end).filter_map(describe_validator).collect()
}
