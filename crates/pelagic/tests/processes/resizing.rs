//! A committee that grows and shrinks under one trust anchor.

use pelagic_node::NodeConfig;
use rustix::process::Signal;

use crate::support::devnet::{Devnet, format_audit_line};
use crate::support::node::{Node, fetch_json};
use crate::support::process::send_signal;
use crate::support::{TIMEOUT, wait_until};

const SIZES: [u64; 20] = [4, 5, 6, 7, 8, 9, 10, 11, 13, 15, 16, 14, 12, 10, 9, 8, 7, 6, 5, 4];
/// The offset of `committee_size` in a certificate.
const SIZE_OFFSET: usize = 157;

/// Returns the running nodes that hold a share, oldest first.
fn list_members(devnet: &Devnet) -> Vec<Node> {
    let has_share = |node: &Node| {
        fetch_json(&format!("{}/v1/status", node.client_url))
            .is_some_and(|status| status["has_share"] == true)
    };
    devnet.list_nodes().into_iter().filter(has_share).collect()
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn committee_grows_from_4_to_16_and_back_while_one_member_misses_each_handoff() {
    let mut devnet =
        Devnet::start("--validators 4 --resize 16,4 --churn 0 --round-interval-ms 100 --epoch-length 60");
    let mut restarted_processes = Vec::new();
    for (step, sizes) in SIZES.windows(2).enumerate() {
        let members = wait_until("every member has its share", TIMEOUT, || {
            Some(list_members(&devnet)).filter(|members| members.len() as u64 >= sizes[0])
        });
        // The oldest members leave, so these two stay.
        let [.., absent, observer] = &members[..] else { unreachable!("a committee has four members") };
        let is_killed = step % 2 == 0 && !absent.exited;
        let pid = restarted_processes
            .iter()
            .find(|(name, _, _)| *name == absent.name)
            .map_or(absent.pid, |(_, pid, _)| *pid);
        if is_killed {
            devnet.kill_node(absent)
        } else {
            send_signal(pid, Signal::STOP)
        }
        observer.wait_for_status("has the next size", TIMEOUT, |status| status["committee_size"] != sizes[0]);
        if is_killed {
            let process = absent.restart();
            restarted_processes.push((absent.name.clone(), process.get_pid(), process));
        } else {
            send_signal(pid, Signal::CONT);
        }
        absent.wait_for_status("has its new share", TIMEOUT, |status| {
            status["committee_size"] == sizes[1] && status["has_share"] == true
        });
    }

    let newest_member = devnet.list_nodes().pop().unwrap();
    newest_member
        .wait_for_status("has the whole history", TIMEOUT, |status| status["missing_height_count"] == 0);
    // The status has the last size as soon as the height before that epoch is final.
    let certificates = devnet.fetch_chain(&newest_member, 1..=newest_member.wait_for_height(1) + 1);
    let mut sizes = Vec::from_iter(
        certificates.iter().map(|certificate| u64::from(certificate.encoded[SIZE_OFFSET + 1])),
    );
    sizes.dedup();
    assert_eq!(sizes, SIZES);
    assert!(devnet.process.stop(Signal::INT).success());
    let audit_lines = devnet.audit_node(&newest_member);
    assert!(certificates.iter().all(|certificate| audit_lines.contains(&format_audit_line(certificate))));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn committee_that_is_smaller_than_the_genesis_quorum_switches_its_wire_version() {
    let devnet = Devnet::start(
        "--validators 7 --resize 4 --churn 0 --round-interval-ms 100 --epoch-length 60 --upgrade-height 1000000",
    );
    let newest_member = devnet.list_nodes().pop().unwrap();
    newest_member.wait_for_status("has 4 members", TIMEOUT, |status| status["committee_size"] == 4);
    // The reloads have 10 s.
    let upgrade_height = newest_member.wait_for_height(1) + 100;
    for member in devnet.list_nodes().iter().rev().take(4) {
        let config = NodeConfig { upgrade_height: Some(upgrade_height), ..member.load_config() };
        std::fs::write(config.source_file.as_ref().unwrap(), config.encode_toml()).unwrap();
        send_signal(member.pid, Signal::HUP);
    }
    wait_until("the newest member switches", TIMEOUT, || {
        let log = std::fs::read_to_string(newest_member.data_directory.with_file_name("node.log")).unwrap();
        log.contains("switching to upgrade_binary").then_some(())
    });
    devnet.fetch_chain(&newest_member, 1..=newest_member.wait_for_height(1) + 10);
}
