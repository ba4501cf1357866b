//! Rate limits and packet loss between the validators of one machine.
//!
//! The run has a private network namespace, in which `tc` and `nft` act on the loopback interface. A validator's
//! packets are those of its peer port, and those of the source address that the `LD_PRELOAD` library gives its
//! connections. Clients and the chain are not affected.

use std::{
    collections::BTreeMap, env, fmt::Write as _, fs, net::Ipv4Addr, os::unix::process::CommandExt,
    process::Command,
};

use anyhow::{Context as _, Result, ensure};
use pelagic_devnet::plan::Plan;
use serde::Deserialize;

use crate::{record::Event, scenario::Action};

/// Set in the process that runs inside the namespace.
const NAMESPACE_VARIABLE: &str = "PELAGIC_TESTBED_NAMESPACE";
/// A packet waits in its sender's queue on the first device, and then in its recipient's on the second.
const DEVICES: [Device; 2] = [
    Device { name: "lo", address_field: "src", port_field: "sport" },
    Device { name: "inbound", address_field: "dst", port_field: "dport" },
];
const UNLIMITED: Limit = Limit { rate_kbit_s: 10_000_000, queue_kib: 16 << 10 };

struct Device {
    name: &'static str,
    address_field: &'static str,
    port_field: &'static str,
}

#[derive(Clone, Copy, PartialEq)]
struct Limit {
    rate_kbit_s: u64,
    queue_kib: u64,
}

/// One entry of `tc -json -statistics qdisc show`.
#[derive(Deserialize)]
struct QueueStatistics {
    parent: Option<String>,
    bytes: u64,
    drops: u64,
}

/// Replaces this process by the same command in a new network namespace, unless it is that command.
pub fn enter_namespace() -> Result<()> {
    if env::var_os(NAMESPACE_VARIABLE).is_some() {
        return Ok(());
    }
    const SCRIPT: &str = r#"
        ip link set lo up mtu 1500 gso_max_segs 1
        ip link add inbound up type ifb
        tc qdisc add dev lo ingress
        tc filter add dev lo ingress protocol ip u32 match u32 0 0 action mirred egress redirect dev inbound
        exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "sh", "-ec", SCRIPT, "sh"]).args(env::args_os());
    Err(command.env(NAMESPACE_VARIABLE, "1").exec()).context("cannot start unshare")
}

/// Returns the address from which member `index` connects.
pub(super) fn get_source_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 1).to_bits() + index as u32)
}

fn format_class(index: usize) -> String {
    format!("1:{:x}", index + 1)
}

/// The packet faults of one run.
pub(super) struct Shaper {
    /// The peer ports of the successive validators at each member index.
    ports: BTreeMap<usize, Vec<u16>>,
    /// The member indices that have, or have had, a limited link.
    limits: BTreeMap<usize, Limit>,
}

impl Shaper {
    /// Removes the faults of an earlier run.
    pub fn new(plan: &Plan) -> Result<Self> {
        ensure!(
            env::var_os(NAMESPACE_VARIABLE).is_some(),
            "limit_link and packet_loss need `pelagic-testbed run`; on several hosts, apply them in the network"
        );
        let mut shaper = Self { ports: BTreeMap::new(), limits: BTreeMap::new() };
        for validator in 0..plan.get_committee(u32::MAX).end {
            shaper
                .ports
                .entry(plan.get_member_index(validator).into())
                .or_default()
                .push(plan.get_ports(validator).peer);
        }
        // A root of another kind discards the classes.
        let commands = DEVICES.map(|Device { name, .. }| {
            format!("qdisc replace dev {name} root pfifo\nqdisc replace dev {name} root handle 1: htb\n")
        });
        run_script("tc", "-batch", &commands.concat())?;
        shaper.set_faults([].into_iter())?;
        Ok(shaper)
    }

    /// Replaces the faults in effect by `faults`: actions, each with a member index.
    pub fn set_faults(&mut self, faults: impl Iterator<Item = (Action, usize)>) -> Result<()> {
        let mut limits: BTreeMap<usize, Limit> =
            self.limits.keys().map(|index| (*index, UNLIMITED)).collect();
        let mut rules = String::new();
        for (action, index) in faults {
            match action {
                Action::LimitLink { rate_kbit_s, queue_kib } => {
                    limits.insert(index, Limit { rate_kbit_s, queue_kib });
                }
                Action::PacketLoss { percent, only_datagrams } => {
                    let protocols = if only_datagrams { "udp" } else { "{ tcp, udp }" };
                    let ports = self.ports[&index].iter().map(|port| format!("th dport {port}"));
                    for recipient in ports.chain([format!("ip daddr {}", get_source_address(index))]) {
                        let is_lost = format!("numgen random mod 1000001 < {:.0}", percent * 10_000.0);
                        writeln!(
                            rules,
                            "meta l4proto {protocols} {recipient} {} drop",
                            if percent < 100.0 { &is_lost } else { "" }
                        )?;
                    }
                }
                _ => {}
            }
        }
        let mut commands = String::new();
        for (&index, &limit) in limits.iter().filter(|(index, limit)| self.limits.get(index) != Some(limit)) {
            DEVICES.iter().try_for_each(|device| self.write_limit(&mut commands, device, index, limit))?;
        }
        self.limits = limits;
        run_script("tc", "-batch", &commands)?;
        let chain = format!("chain input {{\ntype filter hook input priority 0;\n{rules}}}");
        run_script(
            "nft",
            "--file",
            &format!("table ip testbed\nflush table ip testbed\ntable ip testbed {{\n{chain}\n}}\n"),
        )
    }

    fn write_limit(&self, commands: &mut String, device: &Device, index: usize, limit: Limit) -> Result<()> {
        let (Device { name, address_field, port_field }, class) = (device, format_class(index));
        let Limit { rate_kbit_s, queue_kib } = limit;
        writeln!(
            commands,
            "class replace dev {name} parent 1: classid {class} htb rate {rate_kbit_s}kbit quantum 1514"
        )?;
        writeln!(commands, "qdisc replace dev {name} parent {class} bfifo limit {}", queue_kib << 10)?;
        if !self.limits.contains_key(&index) {
            let ports = self.ports[&index].iter().map(|port| format!("{port_field} {port} 0xffff"));
            for selector in ports.chain([format!("{address_field} {}", get_source_address(index))]) {
                writeln!(
                    commands,
                    "filter add dev {name} parent 1: protocol ip prio 1 u32 match ip {selector} flowid {class}"
                )?;
            }
        }
        Ok(())
    }

    /// Returns an [`Event::LinkUsage`] for each link that has been limited.
    pub fn read_usage(&self) -> Result<Vec<Event>> {
        let [outbound, inbound] = DEVICES.map(|device| -> Result<Vec<QueueStatistics>> {
            let arguments = ["-json", "-statistics", "qdisc", "show", "dev", device.name];
            Ok(serde_json::from_slice(&run_command(Command::new("tc").args(arguments))?)?)
        });
        let (outbound, inbound) = (outbound?, inbound?);
        let build_event = |&index: &usize| {
            let is_own = |queue: &&QueueStatistics| queue.parent == Some(format_class(index));
            let (sent, received) = (outbound.iter().find(is_own).zip(inbound.iter().find(is_own)))
                .with_context(|| format!("tc lists no queue of member {index}"))?;
            let dropped_packet_count = sent.drops + received.drops;
            Ok(Event::LinkUsage {
                index,
                sent_bytes: sent.bytes,
                received_bytes: received.bytes,
                dropped_packet_count,
            })
        };
        self.limits.keys().map(build_event).collect()
    }
}

fn run_script(program: &str, file_option: &str, script: &str) -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, script)?;
    run_command(Command::new(program).arg(file_option).arg(file.path())).map(drop)
}

/// Returns the standard output of `command`.
fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output =
        command.output().with_context(|| format!("cannot start {}", command.get_program().display()))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(output.stdout)
}
