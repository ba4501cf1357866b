//! An old chain: its export, import, audit and copy, and a validator that joins it without a disk.
//!
//! A devnet of four makes the key, whose secret its shares then yield. With that, the benchmark writes the sealed history of a
//! committee of 400. Only the last ended epoch has valid signatures, so a server that verified older ones would fail.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pelagic_certificate::{CertificateBody, TrustAnchor, decode_hex_array, encode_hex};
use pelagic_crypto::polynomial::compute_lagrange_coefficients;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_devnet::manifest::{Manifest, NodeEntry};
use pelagic_devnet::process::ChildProcess;
use pelagic_history::History;
use pelagic_segment::MAX_SEGMENT_HEIGHT_COUNT;
use pelagic_test_support::{TestChain, fetch_metric};
use serde_json::{Value, json};

use crate::load::processes::{RelayProcess, fetch_json, find_pelagic_binary, measure_usage, start_server};

const TIMEOUT: Duration = Duration::from_secs(900);
const MEBIBYTE: f64 = (1 << 20) as f64;

#[derive(clap::Args)]
pub struct JoiningOptions {
    /// The number of ended epochs
    #[arg(long, default_value_t = 232, value_parser = clap::value_parser!(u64).range(3..))]
    epochs: u64,
    #[arg(long, default_value_t = 43_200, value_parser = clap::value_parser!(u64).range(600..))]
    epoch_length: u64,
    /// The final heights of the current epoch, which a joiner verifies by their signatures
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    open_heights: u64,
    /// It sets the length of an epoch in time, over half of which a validator spreads its copy
    #[arg(long, default_value_t = 500)]
    round_interval_ms: u64,
    /// For how many seconds the joiner's copy is measured, while the chain pauses
    #[arg(long, default_value_t = 30)]
    copy_seconds: u64,
    /// The first of 20 loopback ports
    #[arg(long, default_value_t = 24_000)]
    port: u16,
}

struct OldChain {
    directory: PathBuf,
    nodes: Vec<NodeEntry>,
    chain: TestChain,
    final_height: u64,
    round_interval: Duration,
}

pub fn run_benchmark(options: &JoiningOptions) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut old = OldChain::create(directory.path(), options)?;
    let (data, anchor) = (old.nodes[0].data_directory.clone(), old.directory.join("anchor.json"));
    let [export, copy] = ["export", "copy"].map(|name| directory.path().join(name));
    old.time_command("audit", &[("--data-directory", &data)])?;
    old.time_command("history export", &[("--data-directory", &data), ("--output-directory", &export)])?;
    old.time_command(
        "history import",
        &[("--anchor", &anchor), ("--source", &export), ("--data-directory", &copy)],
    )?;
    [&export, &copy].into_iter().try_for_each(fs::remove_dir_all)?;

    let _members = (0..3).map(|index| old.start_node(index)).collect::<Result<Vec<_>>>()?;
    let (start, mut command) = (Instant::now(), Command::new(find_pelagic_binary()?));
    command.arg("relay");
    let relay =
        RelayProcess::start(command, &anchor, &copy, options.port + 19, &[old.nodes[0].client_url.clone()])?;
    relay.wait_for_path(&format!("/v1/certificates/{}", old.final_height))?;
    wait_until(|| Ok(fetch_metric(&relay.url, "pelagic_http_missing_heights") == 0))?;
    let usage = measure_usage([relay.process.get_pid()])?;
    print_rate("relay copy", old.final_height, start.elapsed(), usage.cpu_seconds);
    println!("relay memory: {:.1} MiB", usage.resident_bytes / MEBIBYTE);
    drop(relay);
    fs::remove_dir_all(&copy)?;
    old.measure_joiner(Duration::from_secs(options.copy_seconds))
}

impl OldChain {
    fn create(directory: &Path, options: &JoiningOptions) -> Result<Self> {
        let (directory, mut command) = (directory.join("devnet"), Command::new(find_pelagic_binary()?));
        command
            .args(["devnet", "--no-chain", "--churn", "0", "--validators", "4", "--directory"])
            .arg(&directory);
        command.args([
            "--epoch-length",
            &options.epoch_length.to_string(),
            "--base-port",
            &options.port.to_string(),
        ]);
        command.args(["--round-interval-ms", &options.round_interval_ms.to_string()]);
        let read_nodes = || {
            let nodes = serde_json::from_slice::<Manifest>(&fs::read(directory.join("devnet.json")).ok()?)
                .ok()?
                .nodes;
            let has_share =
                |node: &NodeEntry| fetch_status(node).is_ok_and(|status| status["has_share"] == true);
            (directory.join("anchor.json").exists() && nodes.iter().all(has_share)).then_some(nodes)
        };
        let (devnet, nodes) = start_server(&mut command, &directory.with_extension("log"), read_nodes)?;
        submit_block(&nodes, &TestChain::new(1, 4).build_body(1));
        wait_until(|| Ok(fetch_json(&nodes[0].client_url, "/v1/certificates/1").is_ok()))?;
        let first = fetch_json(&nodes[0].client_url, "/v1/certificates/1")?;
        drop(devnet);
        wait_until(|| Ok(nodes.iter().all(|node| fetch_status(node).is_err())))?;

        let anchor = TrustAnchor::parse(&fs::read(directory.join("anchor.json"))?)?;
        let secret = interpolate_secret(&nodes[..3])?;
        let [past, chain] = [400, 4].map(|size| TestChain::from_secret(anchor.clone(), secret.clone(), size));
        let [committee_root, transcript_root] = ["committee_root", "transcript_root"]
            .map(|name| decode_hex_array(first[name].as_str().unwrap_or_default()));
        let last_sealed_height = options.epochs * options.epoch_length;
        let final_height = last_sealed_height + options.open_heights.min(options.epoch_length - 1);
        let (committee_root, transcript_root) = (committee_root?, transcript_root?);
        let source = nodes[0].data_directory.join("history");
        nodes.iter().try_for_each(|node| fs::remove_dir_all(node.data_directory.join("history")))?;
        let history = History::open(&source, &anchor)?;
        for epoch in 0..options.epochs {
            let heights = epoch * options.epoch_length + 1..=(epoch + 1) * options.epoch_length;
            let certificates = if epoch + 1 == options.epochs {
                past.sign_range(heights)
            } else {
                past.build_unsigned_range(heights)
            };
            history.insert(&certificates)?;
            for segment in certificates.chunks(MAX_SEGMENT_HEIGHT_COUNT as usize) {
                past.seal_certificates(segment).write_to(&history)?;
            }
        }
        let sign_height = |height| {
            chain.sign_body(CertificateBody { committee_root, transcript_root, ..chain.build_body(height) })
        };
        history.insert(&Vec::from_iter((last_sealed_height + 1..=final_height).map(sign_height)))?;
        history.sync()?;
        nodes[1..3]
            .iter()
            .try_for_each(|node| copy_history(&source, &node.data_directory.join("history")))?;
        fs::remove_dir_all(&nodes[3].data_directory)?;
        Ok(Self {
            directory,
            nodes,
            chain,
            final_height,
            round_interval: Duration::from_millis(options.round_interval_ms),
        })
    }

    fn time_command(&self, name: &str, arguments: &[(&str, &PathBuf)]) -> Result<()> {
        let measure_children = || {
            let stat = procfs::process::Process::myself()?.stat()?;
            anyhow::Ok((stat.cutime + stat.cstime) as f64 / procfs::ticks_per_second() as f64)
        };
        let (initial_seconds, start, mut command) =
            (measure_children()?, Instant::now(), Command::new(find_pelagic_binary()?));
        command.args(name.split(' ')).stdout(Stdio::null());
        arguments.iter().for_each(|(option, path)| _ = command.arg(option).arg(path));
        ensure!(command.status()?.success(), "pelagic {name} failed");
        print_rate(name, self.final_height, start.elapsed(), measure_children()? - initial_seconds);
        Ok(())
    }

    fn start_node(&self, index: usize) -> Result<ChildProcess> {
        let (node, start) = (&self.nodes[index], Instant::now());
        let mut command = Command::new(&node.command[0]);
        let (process, _) =
            start_server(command.args(&node.command[1..]), &node.log_file, || fetch_status(node).ok())?;
        let mebibytes = measure_usage([process.get_pid()])?.resident_bytes / MEBIBYTE;
        println!("{} answers after {:.0?}, with {mebibytes:.1} MiB", node.name, start.elapsed());
        Ok(process)
    }

    /// Runs the chain until the last validator is ready, and that validator for `copy_duration` longer.
    fn measure_joiner(&mut self, copy_duration: Duration) -> Result<()> {
        let (start, joiner) = (Instant::now(), self.start_node(3)?);
        let (node, height_count) = (self.nodes[3].clone(), self.final_height);
        let count_missing =
            || fetch_status(&node)?["missing_height_count"].as_u64().context("the status has no count");
        self.run_chain(|| {
            start.elapsed() > TIMEOUT
                || pelagic_test_support::fetch_url(format!("{}/readyz", node.client_url)).status == 200
        });
        let (ready_time, initial_count, initial_usage) =
            (Instant::now(), count_missing()?, measure_usage([joiner.get_pid()])?);
        ensure!(start.elapsed() < TIMEOUT, "the joiner is not ready after {TIMEOUT:?}");
        println!(
            "the joiner is ready after {:.1?}, without {initial_count} of {height_count} heights",
            start.elapsed()
        );
        wait_until(|| Ok(ready_time.elapsed() > copy_duration || count_missing()? == 0))?;
        let usage = measure_usage([joiner.get_pid()])?;
        print_rate(
            "its copy from peers",
            initial_count - count_missing()?,
            ready_time.elapsed(),
            usage.cpu_seconds - initial_usage.cpu_seconds,
        );
        println!("joiner memory: {:.1} MiB", usage.resident_bytes / MEBIBYTE);
        ensure!(
            fetch_metric(&node.client_url, "pelagic_invalid_messages_total") == 0,
            "the joiner has verified a placeholder signature"
        );
        Ok(())
    }

    fn run_chain(&mut self, is_done: impl Fn() -> bool) {
        while !is_done() {
            self.final_height += 1;
            submit_block(&self.nodes, &self.chain.build_body(self.final_height));
            std::thread::sleep(self.round_interval);
        }
    }
}

fn interpolate_secret(nodes: &[NodeEntry]) -> Result<SecretScalar> {
    let read_share = |node: &NodeEntry| {
        let entries = fs::read_dir(node.data_directory.join("secrets")).ok()?.flatten();
        let path =
            entries.map(|entry| entry.path()).find(|path| path.to_string_lossy().contains("/share-"))?;
        SecretScalar::from_bytes(fs::read(path).ok()?.first_chunk()?)
    };
    let shares =
        nodes.iter().map(read_share).collect::<Option<Vec<_>>>().context("a validator has no share")?;
    Ok(SecretScalar::sum_products(&shares, &compute_lagrange_coefficients(&[0, 1, 2])?))
}

/// The validators share the files that none of them changes.
fn copy_history(source: &Path, target: &Path) -> Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let (name, is_directory) =
            entry.and_then(|entry| Ok((entry.file_name(), entry.file_type()?.is_dir())))?;
        let (source, target) = (source.join(&name), target.join(&name));
        match name.to_string_lossy() {
            _ if is_directory => copy_history(&source, &target)?,
            name if name.starts_with("seal-") || name.ends_with("-305.bin") => fs::hard_link(source, target)?,
            _ => ensure!(
                Command::new("cp").arg("--sparse=always").args([source, target]).status()?.success(),
                "cp failed"
            ),
        }
    }
    Ok(())
}

fn fetch_status(node: &NodeEntry) -> Result<Value> {
    fetch_json(&node.client_url, "/v1/status")
}

/// A validator that is still catching up refuses the block.
fn submit_block(nodes: &[NodeEntry], body: &CertificateBody) {
    let [block_hash, parent_hash] = [&body.block_hash, &body.parent_hash].map(|hash| encode_hex(hash));
    let block = json!({"height": body.height, "round": body.round, "block_hash": block_hash, "parent_hash": parent_hash});
    for node in nodes {
        let request = ureq::post(format!("{}/v1/blocks", node.chain_url))
            .header("authorization", format!("Bearer {}", node.chain_token));
        let _ = request.content_type("application/json").send(block.to_string());
    }
}

fn wait_until(condition: impl Fn() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition()? {
        ensure!(start.elapsed() < TIMEOUT, "a step of the benchmark exceeds {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(())
}

fn print_rate(name: &str, height_count: u64, duration: Duration, cpu_seconds: f64) {
    let [rate, core_rate] =
        [duration.as_secs_f64(), cpu_seconds].map(|seconds| height_count as f64 / seconds);
    println!(
        "{name}: {height_count} heights in {duration:.1?}, {rate:.0} per second, {core_rate:.0} per core-second"
    );
}
