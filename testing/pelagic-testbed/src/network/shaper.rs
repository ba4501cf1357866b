//! Rate limits and packet loss on the links of validators, by `tc` and `nft`.

use std::{collections::BTreeMap, fmt::Write as _, process::Command};

use anyhow::{Context as _, Result, ensure};
use pelagic_devnet::plan::Plan;
use serde::Deserialize;

use super::{Source, emulator, is_in_namespace, run_command, run_script};
use crate::{record::Event, scenario::Action};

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

fn format_class(index: usize) -> String {
    format!("1:{:x}", index + 1)
}

/// The packet faults of one run.
pub struct Shaper {
    /// The peer ports of the successive validators at each member index.
    ports: BTreeMap<usize, Vec<u16>>,
    /// The member indices that have, or have had, a limited link.
    limits: BTreeMap<usize, Limit>,
}

impl Shaper {
    /// Creates the queues. If `has_emulator`, the recipients' queues follow the emulator's device.
    pub fn new(plan: &Plan, has_emulator: bool) -> Result<Self> {
        ensure!(
            is_in_namespace(),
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
        run_script("ip", "-batch", "link add inbound up type ifb\n")?;
        let mut commands =
            DEVICES.map(|Device { name, .. }| format!("qdisc add dev {name} root handle 1: htb\n")).concat();
        for name in ["lo"].into_iter().chain(has_emulator.then_some(emulator::DEVICE_NAME)) {
            writeln!(commands, "qdisc replace dev {name} ingress")?;
            // The emulator's filters have priority 1.
            let action = "action mirred egress redirect dev inbound";
            writeln!(
                commands,
                "filter add dev {name} ingress protocol ip prio 2 u32 match u32 0 0 {action}"
            )?;
        }
        run_script("tc", "-batch", &commands)?;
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
                    for recipient in
                        ports.chain([format!("ip daddr {}", Source::Member(index).get_address())])
                    {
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
            for selector in ports.chain([format!("{address_field} {}", Source::Member(index).get_address())])
            {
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

impl Drop for Shaper {
    fn drop(&mut self) {
        // After a failure, the next scenario reports that the device exists.
        drop(run_script("ip", "-batch", "link delete inbound\n"));
    }
}
