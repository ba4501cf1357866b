//! Derives every key from the scenario's seed, so that each host builds the same deployment by itself.
//! These keys are public knowledge and serve tests only.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use pelagic_crypto::random::RandomGenerator;
use pelagic_devnet::{deployment::Deployment, process::NodeProcess};
use pelagic_protocol::Committee;

use super::{
    context::Context,
    layout::{Layout, Server},
};
use crate::{scenario::Scenario, schedule::derive_seed};

/// The number of member indices whose validators each relay follows.
const RELAY_UPSTREAM_INDICES: usize = 4;

/// Writes the files of the validators on host `address` under `directory`, and keeps existing ones.
/// A host without validators gets those of the first host, of which it uses only the public identities.
pub fn provision_host(
    scenario: &Scenario,
    layout: &Layout,
    address: &str,
    directory: &Path,
) -> Result<Deployment> {
    let host_index = layout.plan.hosts.iter().position(|host| host.address == address).unwrap_or(0);
    let create_key_source =
        |validator: u32| RandomGenerator::from_seed(derive_seed(scenario.seed, "keys", &[validator.into()]));
    Deployment::create_with(directory, &layout.plan, host_index, &create_key_source)
}

/// Returns the hex root of the committee after each number of handoffs.
pub fn compute_committee_roots(scenario: &Scenario, deployment: &Deployment) -> Result<Vec<String>> {
    let compute_root = |count| Ok(hex::encode(Committee::new(deployment.get_roster(count)?)?.get_root().0));
    (0..=scenario.committee.handoffs as u32).map(compute_root).collect()
}

/// Starts this host's relays with `program`. Each follows all holders of a few member indices.
pub fn start_relays(
    context: &Context,
    program: &Path,
    directory: &Path,
    anchor_path: &Path,
) -> Result<Vec<(Server, NodeProcess)>> {
    let layout = &context.layout;
    let get_index =
        |server: &Server| server.validator.map(|validator| layout.plan.get_member_index(validator));
    let mut processes = Vec::new();
    for (relay, server) in layout.relays.iter().filter(|(relay, _)| relay.address == context.address) {
        let mut generate_random = context.create_random_source(&server.name);
        let mut indices = BTreeSet::new();
        for _ in 0..RELAY_UPSTREAM_INDICES {
            let is_upstream = |server: &Server| server.validator.is_some() && relay.follows_server(server);
            let is_new = |server: &Server| !indices.contains(&get_index(server));
            let upstream = context.select_server(
                generate_random(),
                &[&is_upstream, &is_new, &|server| !server.is_fault_target],
            );
            indices.insert(get_index(upstream));
        }
        let upstreams = layout.servers.iter().filter(|server| indices.contains(&get_index(server)));
        let upstream_urls: BTreeSet<&String> = upstreams.map(|server| &server.url).collect();
        let mut command = vec![
            program.display().to_string(),
            "relay".to_owned(),
            format!("--anchor={}", anchor_path.display()),
            format!("--listen={}", server.listen_address),
            format!("--data-directory={}", directory.join(&server.name).display()),
        ];
        command.extend(upstream_urls.iter().map(|url| format!("--upstream={url}")));
        let log_path = directory.join(&server.name).with_extension("log");
        processes.push((server.clone(), NodeProcess::spawn(&command, &log_path)?));
    }
    Ok(processes)
}
