//! Creates the validators' keys and configuration.

use std::{fs, path::Path, process::Command};

use anyhow::{Context as _, Result, ensure};
use pelagic_crypto::random::RandomGenerator;
use pelagic_devnet::deployment::Deployment;

use super::layout::Layout;
use crate::{
    certificate::compute_committee_root, disk::damage::copy_directory, scenario::Scenario,
    schedule::derive_seed,
};

/// Has `program` write one directory per host under `output_directory`, in the formats of its release.
/// A host without validators gets a copy of the first host's.
pub fn provision_with_program(layout: &Layout, program: &Path, output_directory: &Path) -> Result<()> {
    let plan = &layout.plan;
    ensure!(plan.sizes.is_empty(), "committee.sizes needs the testbed's own release");
    let hosts_file = tempfile::NamedTempFile::new()?;
    let lines = plan.hosts.iter().map(|host| format!("{} {}\n", host.address, host.validator_count));
    fs::write(&hosts_file, lines.collect::<String>())?;
    let output = Command::new(program)
        .args(["provision", "--hosts"])
        .arg(hosts_file.path())
        .arg("--output-directory")
        .arg(output_directory)
        .arg(format!("--chain-id={}", plan.chain_id))
        .arg(format!("--base-port={}", plan.base_port))
        .arg(format!("--round-interval-ms={}", plan.round_interval_ms))
        .arg(format!("--epoch-length={}", plan.epoch_length))
        .arg(format!("--handoffs={}", plan.handoff_count.unwrap_or(0)))
        .arg(format!("--churn={}", plan.churn))
        .args(plan.phase_window_ms.map(|window_ms| format!("--phase-window-ms={window_ms}")))
        .output()
        .with_context(|| format!("cannot start {}", program.display()))?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{} provision failed: {}", program.display(), error.trim());
    for address in &layout.addresses[plan.hosts.len()..] {
        copy_directory(&output_directory.join(&layout.addresses[0]), &output_directory.join(address))?;
    }
    Ok(())
}

/// Signs the identities of the joiners that an older release has provisioned under `output_directory`.
pub fn renew_joiners(layout: &Layout, output_directory: &Path) -> Result<()> {
    let plan = &layout.plan;
    let deployments =
        layout.addresses.iter().map(|address| Deployment::open(&output_directory.join(address)));
    let deployments = deployments.collect::<Result<Vec<_>>>()?;
    for joiner in plan.get_committee(0).end..plan.get_committee(plan.handoff_count.unwrap_or(0)).end {
        let identity = deployments[plan.get_host_index(joiner)].bind_identity(joiner)?;
        for deployment in &deployments {
            deployment.store_identity(joiner, &identity)?;
        }
    }
    Ok(())
}

/// Opens the deployment in `directory`. Without one, derives every key from the scenario's seed, so that
/// each host builds the same deployment by itself; those keys are public knowledge. A host without
/// validators gets the files of the first host, of which it uses only the public identities.
pub(super) fn provision_host(
    scenario: &Scenario,
    layout: &Layout,
    address: &str,
    directory: &Path,
) -> Result<Deployment> {
    let host_index = layout.plan.hosts.iter().position(|host| host.address == address).unwrap_or(0);
    if Deployment::exists(directory) {
        let deployment = Deployment::open(directory)?;
        // Member indices go to the hosts in turn, so validator `host_index` runs on that host.
        ensure!(
            *deployment.get_plan() == layout.plan && deployment.is_local(host_index as u32),
            "{} was provisioned for another scenario, hosts file or host",
            directory.display()
        );
        return Ok(deployment);
    }
    let create_key_source =
        |validator: u32| RandomGenerator::from_seed(derive_seed(scenario.seed, "keys", &[validator.into()]));
    Deployment::create_with(directory, &layout.plan, host_index, &create_key_source)
}

/// Returns the hex root of the committee after each number of handoffs.
pub(super) fn compute_committee_roots(scenario: &Scenario, deployment: &Deployment) -> Result<Vec<String>> {
    let compute_root = |count| Ok(hex::encode(compute_committee_root(&deployment.get_roster(count)?)));
    (0..=scenario.committee.handoffs as u32).map(compute_root).collect()
}
