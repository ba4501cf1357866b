//! Runs this host's relays.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::Result;
use pelagic_devnet::process::ChildProcess;

use super::{context::Context, layout::Server};
use crate::{
    disk::{damage::remove_directory, shim::Shim},
    network::Source,
    preload::build_command_prefix,
    record::Event,
    scenario::DiskDamage,
};

/// The number of member indices whose validators each relay follows.
const RELAY_UPSTREAM_INDICES: usize = 4;
/// The same if a fault selects its targets during the run, so that a relay cannot avoid them.
const EXPOSED_UPSTREAM_INDICES: usize = 10;

/// One relay and its process.
pub struct Relay {
    server: Server,
    command: Vec<String>,
    data_directory: PathBuf,
    /// Present if a fault can kill it.
    shim: Option<Shim>,
    process: Option<ChildProcess>,
    /// It ended by itself, and stays down.
    has_exited: bool,
}

impl Relay {
    /// Records an exit of the process. While a kill with `damage` includes this relay it is down, and otherwise it runs.
    pub fn supervise_process(&mut self, context: &Context, damage: Option<DiskDamage>) -> Result<()> {
        if let Some(status) = self.process.as_mut().and_then(ChildProcess::poll_exit) {
            context.recorder.record_event(Event::Failure(format!("{} ended: {status}", self.server.name)));
            (self.process, self.has_exited) = (None, true);
        }
        match (damage.zip(self.shim.as_ref()), &self.process) {
            (Some((damage, shim)), Some(_)) => {
                self.process = None;
                match damage {
                    DiskDamage::PowerLoss => drop(shim.drop_unsynced_writes()?),
                    DiskDamage::Wipe => remove_directory(&self.data_directory)?,
                    _ => {}
                }
            }
            (None, None) if !self.has_exited => {
                let log_path = self.data_directory.with_extension("log");
                self.process = Some(ChildProcess::spawn_supervised(&self.command, &log_path)?);
            }
            _ => {}
        }
        Ok(())
    }
}

/// Prepares this host's relays, which run `program`. Each follows all holders of a few member indices.
pub fn prepare_relays(
    context: &Context,
    program: &Path,
    directory: &Path,
    anchor_path: &Path,
) -> Result<Vec<Relay>> {
    let layout = &context.layout;
    let get_index =
        |server: &Server| server.validator.map(|validator| layout.plan.get_member_index(validator));
    let mut relays = Vec::new();
    for (relay, server) in layout.relays.iter().filter(|(relay, _)| relay.address == context.address) {
        let mut generate_random = context.create_random_source(&server.name);
        let mut indices = BTreeSet::new();
        let is_exposed = context.scenario.faults.iter().any(|fault| fault.count.is_some());
        for _ in 0..if is_exposed { EXPOSED_UPSTREAM_INDICES } else { RELAY_UPSTREAM_INDICES } {
            let is_upstream = |server: &Server| server.validator.is_some() && relay.follows_server(server);
            let is_new = |server: &Server| !indices.contains(&get_index(server));
            let upstream = context.select_server(
                generate_random(),
                &[&is_upstream, &is_new, &|server| !server.is_fault_target, &|server| {
                    server.region == relay.region
                }],
            );
            indices.insert(get_index(upstream));
        }
        let upstreams = layout.servers.iter().filter(|server| indices.contains(&get_index(server)));
        let validators = upstreams.clone().filter_map(|server| Some(server.validator? as usize)).collect();
        context.recorder.record_event(Event::Upstreams { relay: server.name.clone(), validators });
        let upstream_urls: BTreeSet<&String> = upstreams.map(|server| &server.url).collect();
        let data_directory = directory.join(&server.name);
        let mut command = vec![
            program.display().to_string(),
            "relay".to_owned(),
            format!("--anchor={}", anchor_path.display()),
            format!("--listen={}", server.listen_address),
            format!("--data-directory={}", data_directory.display()),
        ];
        command.extend(upstream_urls.iter().map(|url| format!("--upstream={url}")));
        let preload_directory = directory.join(format!("preload-{}", server.name));
        let shim =
            server.is_fault_target.then(|| Shim::install(&preload_directory, &data_directory)).transpose()?;
        let mut preloads = Vec::from_iter(shim.as_ref().map(|shim| shim.build_preload("")));
        if let Some(region) = relay.region.filter(|_| layout.is_emulated) {
            preloads.push(Source::Region(region).install_library(&preload_directory)?);
        }
        command.splice(..0, build_command_prefix(&preloads));
        relays.push(Relay {
            server: server.clone(),
            command,
            data_directory,
            shim,
            process: None,
            has_exited: false,
        });
    }
    Ok(relays)
}
