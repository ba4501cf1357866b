//! The replacement of a trust anchor, as `docs/disaster-recovery.md` describes it.

use std::fs;
use std::process::Command;

use pelagic_certificate::{CertificateBody, FinalCertificate};
use pelagic_devnet::chain::Block;
use pelagic_history::History;
use pelagic_test_support::TestChain;
use rayon::prelude::*;
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::support::network::{CHAIN_ID, Network, derive_child, derive_main_block};
use crate::support::node::{fetch_chain, fetch_json};
use crate::support::oracle::Oracle;
use crate::support::process::Workspace;
use crate::support::{PortBlock, TIMEOUT, wait_until};

const MEMBER_COUNT: usize = 4;
const OLD_FINAL_HEIGHT: u64 = 5;
const PAGE_SIZE: u64 = 16_384;

fn format_checkpoint_command(
    directory: &str,
    height: u64,
    block_hash: [u8; 32],
    output_directory: &str,
) -> String {
    format!(
        "checkpoint --data-directory {directory} --last-height {height} --last-block-hash 0x{} \
         --output-directory {output_directory}",
        hex::encode(block_hash)
    )
}

/// A network with a relay, and a client that has saved each old certificate as `old-HEIGHT.json`.
struct Deployment {
    network: Network,
    relay_ports: PortBlock,
}

impl Deployment {
    /// Certifies [`OLD_FINAL_HEIGHT`] heights, and stops the relay.
    fn start() -> Self {
        let deployment = Self { network: Network::start(MEMBER_COUNT), relay_ports: PortBlock::reserve() };
        let (network, workspace) = (&deployment.network, &deployment.network.workspace);
        network.finalize_height(OLD_FINAL_HEIGHT);
        fs::copy(network.locate_file(0, "anchor.json"), workspace.join("old-anchor.json")).unwrap();
        let _relay = workspace.spawn_command(&deployment.format_relay_command(), "relay.log");
        let oracle = Oracle::load(&workspace.join("old-anchor.json"));
        fetch_chain(&deployment.get_relay_url(), &oracle, 1..=OLD_FINAL_HEIGHT);
        for height in 1..=OLD_FINAL_HEIGHT {
            let command =
                format!("get {height} --anchor old-anchor.json --url {}", deployment.get_relay_url());
            workspace.write_file(&format!("old-{height}.json"), workspace.expect_success(&command));
        }
        deployment
    }

    fn get_relay_url(&self) -> String {
        format!("http://127.0.0.1:{}", self.relay_ports.base_port)
    }

    fn format_relay_command(&self) -> String {
        format!(
            "relay --anchor validator-0/anchor.json --data-directory relay --listen 127.0.0.1:{} --upstream {}",
            self.relay_ports.base_port, self.network.nodes[0].client_url
        )
    }

    /// Gives every stopped validator new keys and a genesis file that continues the relay's checkpoint, and starts it.
    fn start_new_genesis(&mut self) {
        let network = &mut self.network;
        let mut identity_paths = String::new();
        for node in &network.nodes[..MEMBER_COUNT] {
            let (name, address) = (&node.name, node.load_config().peer_listen);
            fs::remove_dir_all(&node.data_directory).ok();
            for file_name in ["identity.json", "anchor.json"] {
                fs::remove_file(network.workspace.join(name).join(file_name)).unwrap();
            }
            network.run_binary(&format!("keygen --founder --directory {name} --address {address}"));
            identity_paths += &format!(" {name}/public-identity.json");
        }
        let checkpoint_path = "checkpoints/relay/checkpoint.json";
        let command =
            format!("genesis --chain-id {CHAIN_ID} --checkpoint {checkpoint_path} {identity_paths}");
        network.workspace.expect_failure(&format!("{command} --first-height 1"), 2, "cannot be used with");
        let genesis = network.run_binary(&command);
        assert_eq!(
            serde_json::from_str::<Value>(&genesis).unwrap()["checkpoint_hash"],
            hex::encode(Sha256::digest(fs::read(network.workspace.join(checkpoint_path)).unwrap()))
        );
        network.workspace.write_file("genesis.json", genesis);
        network.start_nodes(0..MEMBER_COUNT);
        network.wait_for_shares(0..MEMBER_COUNT);
    }

    /// Runs the procedure, so that `next_block` is the first block of the new anchor, and checks what each party sees.
    fn replace_anchor(mut self, next_block: &Block) {
        let last_height = next_block.height - 1;
        self.network.kill_nodes(0..MEMBER_COUNT);
        let checkpoints = ["relay", "validator-0/data", "validator-1/data"].map(|directory| {
            let output_directory = format!("checkpoints/{directory}");
            let command =
                format_checkpoint_command(directory, last_height, next_block.parent_hash, &output_directory);
            self.network.run_binary(&command);
            fs::read_to_string(self.network.workspace.join(output_directory).join("checkpoint.json")).unwrap()
        });
        assert!(checkpoints.iter().all(|checkpoint| *checkpoint == checkpoints[0]), "{checkpoints:?}");

        self.start_new_genesis();
        self.network.submit_block(next_block);

        let (workspace, relay_url) = (&self.network.workspace, self.get_relay_url());
        workspace.expect_failure(&self.format_relay_command(), 1, "differs from the given trust anchor");
        fs::remove_dir_all(workspace.join("relay")).unwrap();
        let _relay = workspace.spawn_command(&self.format_relay_command(), "relay.log");
        let oracle = Oracle::load(&self.network.locate_file(0, "anchor.json"));
        let first = &fetch_chain(&relay_url, &oracle, next_block.height..=next_block.height)[0];
        assert_eq!((first.block_hash, first.parent_hash), (next_block.block_hash, next_block.parent_hash));

        wait_until("the relay serves latest", TIMEOUT, || {
            fetch_json(&format!("{relay_url}/v1/certificates/latest"))
        });
        // The client's high-water mark of the old anchor does not apply to the new one.
        let latest =
            workspace.expect_success(&format!("get --anchor validator-0/anchor.json --url {relay_url}"));
        assert_eq!(serde_json::from_str::<Value>(&latest).unwrap()["height"], next_block.height);
        workspace.write_file("new.json", latest);
        workspace.expect_failure(
            "verify --anchor old-anchor.json new.json",
            1,
            "invalid under the group public key",
        );

        for height in 1..=OLD_FINAL_HEIGHT {
            let command = format!("verify --anchor validator-0/anchor.json old-{height}.json");
            workspace.expect_failure(&command, 1, "invalid certificate");
            let command =
                format!("verify-checkpoint --checkpoint checkpoints/relay/checkpoint.json old-{height}.json");
            if height <= last_height {
                let expected_hash = hex::encode(derive_main_block(height).block_hash);
                assert!(workspace.expect_success(&command).contains(&expected_hash));
            } else {
                workspace.expect_failure(
                    &command,
                    1,
                    &format!("exceeds the checkpoint's last_height {last_height}"),
                );
            }
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "runs in `cargo test-all`")]
fn new_anchor_continues_after_a_lost_group_key() {
    let mut deployment = Deployment::start();
    let network = &mut deployment.network;
    network.kill_nodes([2, 3]);
    for node in &network.nodes[2..=3] {
        fs::remove_dir_all(&node.data_directory).unwrap();
    }
    network.start_nodes([2, 3]);
    let next_block = derive_main_block(OLD_FINAL_HEIGHT + 1);
    network.submit_block(&next_block);
    network.nodes[0].wait_for_status("reports no_quorum", TIMEOUT, |status| {
        status["problems"][0]["code"] == "no_quorum" && status["final_height"] == OLD_FINAL_HEIGHT
    });
    deployment.replace_anchor(&next_block);
}

#[test]
fn new_anchor_follows_a_chain_that_has_left_its_certificates() {
    let deployment = Deployment::start();
    let fork = derive_child(&derive_main_block(OLD_FINAL_HEIGHT - 2), 1);
    let (_, reply) = deployment.network.nodes[0].call_chain_api("POST", "/v1/blocks", &fork);
    assert_eq!(reply["can_become_final"], false, "{reply}");
    deployment.replace_anchor(&fork);
}

#[test]
fn documented_commands_erase_only_the_old_shares_of_any_data_directory() {
    assert_only_new_share_remains(
        &["env"],
        &[
            "mkdir -p state/data",
            "mkdir -p state volume; ln -s ../volume state/data",
            "mkdir -p volume/data; ln -s volume state",
            "mkdir -p state volume; data_directory=volume",
            "mkdir -p state/data volume; ln -s ../../volume state/data/secrets",
        ],
    );
}

#[test]
#[ignore = "needs root"]
fn documented_commands_erase_only_the_old_shares_of_a_mount() {
    assert_only_new_share_remains(
        &["unshare", "--mount"],
        &[
            "mkdir -p state/data/secrets; mount -t tmpfs volume state/data/secrets",
            "mkdir -p state; mountpoint -q state || mount -t tmpfs volume state; mkdir state/data",
        ],
    );
}

/// Runs steps 3 and 7 under `launcher`, after each of `layouts`, which are shell commands.
fn assert_only_new_share_remains(launcher: &[&str], layouts: &[&str]) {
    let page = include_str!("../../../../docs/disaster-recovery.md")
        .replace("/var/lib/pelagic", "${PWD}/state")
        .replace("/etc/pelagic/", "");
    let blocks = page.split("```sh").skip(1).map(|text| text.split("```").next().unwrap());
    let [move_commands, erase_commands] =
        ["mkdir", "shred"].map(|command| blocks.clone().find(|block| block.contains(command)).unwrap());
    for setup_commands in layouts {
        // The new network gets the same layout.
        let script = format!(
            r#"{setup_commands}
            secrets=${{data_directory:-state/data}}/secrets
            mkdir -p credentials $secrets
            touch credentials/identity.json credentials/chain-token state/first-start.json $secrets/share-old
            {move_commands}
            {setup_commands}
            mkdir -p $secrets
            touch $secrets/share-new
            {erase_commands}
            find . -regex '.*/\(share\|first\)-.*' -printf %f"#
        );
        let workspace = Workspace::new();
        let output = Command::new(launcher[0])
            .args(&launcher[1..])
            .args(["bash", "-euc", &script])
            .env("last_height", "5")
            .current_dir(workspace.join("."))
            .output()
            .unwrap();
        assert_eq!(output.stdout, b"share-new", "{setup_commands}: {output:?}");
    }
}

fn store_history(
    workspace: &Workspace,
    directory: &str,
    chain: &TestChain,
    certificates: &[FinalCertificate],
) {
    let history = History::open(workspace.join(directory).join("history"), &chain.anchor).unwrap();
    history.insert(certificates).unwrap();
    history.sync().unwrap();
}

#[test]
fn checkpoint_rejects_what_a_leaked_group_key_signs() {
    let (workspace, chain, last_height) = (Workspace::new(), TestChain::new(1, 4), PAGE_SIZE + 2);
    let certificates: Vec<_> =
        (1..=last_height).into_par_iter().map(|height| chain.sign_height(height)).collect();
    store_history(&workspace, "data", &chain, &certificates);
    let last_block_hash = chain.build_body(last_height).block_hash;
    workspace.expect_success(&format_checkpoint_command("data", last_height, last_block_hash, "."));
    let format_command = |body: CertificateBody| {
        format!(
            "verify-checkpoint --checkpoint checkpoint.json {}",
            hex::encode(chain.sign_body(body).encode())
        )
    };

    for height in [1, PAGE_SIZE, PAGE_SIZE + 1, last_height] {
        let body = chain.build_body(height);
        workspace.expect_success(&format_command(body.clone()));
        workspace.expect_success(&format_command(CertificateBody {
            signer_bitmap: vec![7],
            view: 1,
            ..body.clone()
        }));
        for forged_body in [
            CertificateBody { block_hash: [7; 32], ..body.clone() },
            CertificateBody { parent_hash: [7; 32], ..body.clone() },
            CertificateBody { round: body.round + 1, ..body },
        ] {
            workspace.expect_failure(&format_command(forged_body), 1, "contradicts the checkpoint");
        }
    }
    workspace.expect_failure(
        &format_command(chain.build_body(last_height + 1)),
        1,
        "exceeds the checkpoint's",
    );
    workspace.expect_failure("verify --anchor checkpoint.json 00", 2, "missing field `chain_id`");

    let [checkpoint, page] =
        ["checkpoint.json", "page-1.txt"].map(|name| fs::read_to_string(workspace.join(name)).unwrap());
    let page_hashes = &serde_json::from_str::<Value>(&checkpoint).unwrap()["page_hashes"];
    assert_eq!(page_hashes[1], hex::encode(Sha256::digest(&page)));
    let valid_command = format_command(chain.build_body(last_height));
    workspace.write_file("page-1.txt", format!("\u{feff}{page}\n").replace('\n', "\r\n"));
    workspace.expect_success(&valid_command);
    workspace.write_file("page-1.txt", page.replace(&hex::encode(last_block_hash), &hex::encode([7; 32])));
    let forged_body = CertificateBody { block_hash: [7; 32], ..chain.build_body(last_height) };
    workspace.expect_failure(
        &format_command(forged_body),
        1,
        "page-1.txt does not have the checkpoint's hash",
    );
    fs::remove_file(workspace.join("page-1.txt")).unwrap();
    workspace.expect_failure(&valid_command, 2, "cannot read page-1.txt");
    workspace.write_file("checkpoint.json", checkpoint.replace("\"version\": 1", "\"version\": 2"));
    workspace.expect_failure(&valid_command, 2, "has version 2; expected 1");
}

#[test]
fn checkpoint_requires_one_whole_valid_chain() {
    let (workspace, chain) = (Workspace::new(), TestChain::new(1, 4));
    let last_block_hash = chain.build_body(3).block_hash;
    let fork = chain.sign_body(CertificateBody { block_hash: [7; 32], ..chain.build_body(2) });
    for (directory, middle, expected_message) in [
        ("gap", vec![], "lacks heights 2 to 2"),
        ("fork", vec![fork], "height 3 does not extend its parent"),
        ("unsigned", chain.build_unsigned_range(2..=2), "signature at height 2"),
    ] {
        let certificates = [chain.sign_range(1..=1), middle, chain.sign_range(3..=3)].concat();
        store_history(&workspace, directory, &chain, &certificates);
        workspace.expect_failure(
            &format_checkpoint_command(directory, 3, last_block_hash, "."),
            1,
            expected_message,
        );
    }

    store_history(&workspace, "data", &chain, &chain.sign_range(1..=3));
    for (directory, last_height, expected_code, expected_message) in [
        ("data", 0, 1, "lacks --last-height 0"),
        ("data", u64::MAX, 1, "it has the heights [1..=3]"),
        ("data", 2, 1, "at which the chain and the certificates agree"),
        ("missing", 3, 2, "--data-directory has no history"),
    ] {
        let command = format_checkpoint_command(directory, last_height, last_block_hash, ".");
        workspace.expect_failure(&command, expected_code, expected_message);
    }
    let command = format_checkpoint_command("data", 3, last_block_hash, ".");
    workspace.expect_success(&command);
    workspace.expect_failure(&command, 1, "checkpoint.json exists");
}

#[test]
fn checkpoint_takes_the_anchor_from_any_directory() {
    let (workspace, chain) = (Workspace::new(), TestChain::new(1, 4));
    store_history(&workspace, "first", &chain, &chain.sign_range(1..=3));
    store_history(&workspace, "second", &chain, &chain.sign_range(4..=6));
    workspace.write_file("first/history/anchor.json", "corrupt");
    let format_command = |directories, output_directory| {
        format_checkpoint_command(directories, 6, chain.build_body(6).block_hash, output_directory)
    };
    workspace.expect_failure(&format_command("first", "."), 2, "first/history/anchor.json");
    workspace.expect_success(&format_command("second --data-directory first", "expected"));
    workspace.expect_success(&format_command("first --data-directory second", "actual"));
    let [actual, expected] =
        ["actual", "expected"].map(|name| fs::read(workspace.join(name).join("checkpoint.json")).unwrap());
    assert_eq!(actual, expected);
}

#[test]
fn checkpoint_takes_the_copy_of_the_anchor_that_the_records_confirm() {
    let (workspace, chain) = (Workspace::new(), TestChain::new(1, 4));
    store_history(&workspace, "data", &chain, &chain.sign_range(1..=6));
    let format_command = |output_directory: &str| {
        format_checkpoint_command("data", 6, chain.build_body(6).block_hash, output_directory)
    };
    let write_checkpoint = |output_directory: &str| {
        workspace.expect_success(&format_command(output_directory));
        fs::read(workspace.join(output_directory).join("checkpoint.json")).unwrap()
    };
    let expected = write_checkpoint("expected");
    let (intact, altered) = (chain.anchor.to_json(), TestChain::new(2, 4).anchor.to_json());
    workspace.write_file("data/history/anchor.json", &altered);
    workspace.expect_failure(&format_command("."), 1, "data/history/anchor.json");
    let cases = [[&*intact, &*altered], [&intact, "malformed"], [&altered, &intact]];
    for (index, [own_copy, history_copy]) in cases.into_iter().enumerate() {
        workspace.write_file("data/anchor.json", own_copy);
        workspace.write_file("data/history/anchor.json", history_copy);
        assert_eq!(write_checkpoint(&format!("actual-{index}")), expected);
    }
}

#[test]
fn checkpoint_combines_histories_that_are_complete_only_together() {
    let (workspace, chain) = (Workspace::new(), TestChain::new(1, 4));
    let format_command = |directories: &str, output_directory| {
        format_checkpoint_command(directories, 6, chain.build_body(6).block_hash, output_directory)
    };
    store_history(&workspace, "whole", &chain, &chain.sign_range(1..=6));
    store_history(&workspace, "first", &chain, &[chain.sign_range(1..=2), chain.sign_range(5..=5)].concat());
    store_history(&workspace, "second", &chain, &[chain.sign_range(2..=4), chain.sign_range(6..=6)].concat());
    store_history(&workspace, "third", &chain, &chain.sign_range(6..=6));
    store_history(&workspace, "foreign", &TestChain::new(2, 4), &TestChain::new(2, 4).sign_range(1..=6));
    workspace.expect_failure(&format_command("first --data-directory third", "."), 1, "lacks heights 3 to 4");
    workspace.expect_failure(&format_command("first --data-directory foreign", "."), 1, "of another chain");
    workspace.expect_success(&format_command("whole", "expected"));
    workspace.expect_success(&format_command("first --data-directory second", "actual"));
    let [actual, expected] =
        ["actual", "expected"].map(|name| fs::read(workspace.join(name).join("checkpoint.json")).unwrap());
    assert_eq!(actual, expected);
}

#[test]
fn checkpoint_takes_each_record_from_a_history_in_which_its_signatures_are_valid() {
    let (workspace, chain) = (Workspace::new(), TestChain::new(1, 4));
    let format_command = |directories: &str, output_directory| {
        format_checkpoint_command(directories, 6, chain.build_body(6).block_hash, output_directory)
    };
    for (directory, unsigned_heights) in
        [("whole", &[][..]), ("first", &[2, 6]), ("second", &[3]), ("third", &[2])]
    {
        let certificates = (1..=6).flat_map(|height| match unsigned_heights.contains(&height) {
            true => chain.build_unsigned_range(height..=height),
            false => chain.sign_range(height..=height),
        });
        store_history(&workspace, directory, &chain, &Vec::from_iter(certificates));
    }
    workspace.expect_success(&format_command("whole", "expected"));
    workspace.expect_success(&format_command("first --data-directory second", "actual"));
    let [actual, expected] =
        ["actual", "expected"].map(|name| fs::read(workspace.join(name).join("checkpoint.json")).unwrap());
    assert_eq!(actual, expected);
    workspace.expect_failure(
        &format_command("first --data-directory third", "."),
        1,
        "signature at height 2",
    );
}
