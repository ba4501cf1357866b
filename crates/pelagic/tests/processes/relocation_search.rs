//! Searches sequences of an operator's actions on three hosts of one validator, with a crash at each step of a command.
//!
//! The commands are real processes. The test plays the validator through `pelagic-storage`, so that a start is cheap.
//! `RELOCATION_SEED_COUNT` sets the number of sequences per step.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use pelagic_node::files::{create_directory, read_genesis_file};
use pelagic_node::{Fence, NodeConfig, list_record_locations};
use pelagic_protocol::{SecretStore, Store};
use pelagic_storage::{DataDirectory, Owner, StorageError, Wrapping};
use tempfile::TempDir;

use crate::support::faults::compile_fault;
use crate::support::network::{CURRENT_BINARY, Network};

const HOST_COUNT: usize = 3;
const ACTION_COUNT: usize = 5;
/// Above the number of steps of each command.
const MAX_STEP: usize = 100;
/// In each, `receive` runs the new host's side.
const CHANNELS: [&str; 4] = [
    "receive",
    "exec 3>&1; receive | { head --lines 1 >&3; cat >/dev/null; }",
    "exec 3<&0; receive < <(head --bytes 3000 <&3)",
    // It changes the content of the share and of the blob.
    "exec 3<&0; receive < <(stdbuf --output=0 tr '~' '!' <&3)",
];

#[derive(Clone, Copy, Debug)]
enum Action {
    Migrate {
        source: usize,
        target: usize,
        channel: usize,
        sender_crash: usize,
        receiver_crash: usize,
    },
    Decommission {
        host: usize,
        is_forced: bool,
        crash: usize,
    },
    /// Copies the data directory within its host, and decommissions the copy.
    EraseCopy {
        host: usize,
        crash: usize,
    },
    /// Follows the advice of a fenced sender: erases the new host's copy, and deletes the fence.
    AbandonMove,
    Handoff,
}

struct Fixture {
    network: Network,
    library: PathBuf,
    owner: Owner,
}

struct Hosts<'a> {
    fixture: &'a Fixture,
    root: TempDir,
    /// The share of this epoch is needed, and the earlier ones are obsolete.
    epoch: u8,
    /// The last host whose reply made a sender fence itself.
    last_target: usize,
    trace: Vec<String>,
}

fn format_share(epoch: u8) -> (String, [u8; 32]) {
    let mut content = [b'~'; 32];
    content[0] = epoch;
    (format!("share-{epoch:012}-0000-{}", "ab".repeat(32)), content)
}

impl Fixture {
    fn new() -> Self {
        let network = Network::create(CURRENT_BINARY, 4, None);
        let [library, _] = compile_fault(&network.workspace, "CRASH");
        let genesis_hash = read_genesis_file(&network.workspace.join("genesis.json")).unwrap().hash;
        Self { owner: Owner { genesis_hash, transport_key: network.read_transport_key(0) }, network, library }
    }
}

impl<'a> Hosts<'a> {
    fn new(fixture: &'a Fixture) -> Self {
        // The search makes thousands of syncs, and a kill loses no unsynced write.
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let mut hosts = Self { fixture, root, epoch: 0, last_target: 0, trace: Vec::new() };
        let config = NodeConfig { allow_volatile_storage: true, ..fixture.network.nodes[0].load_config() };
        for host in 0..HOST_COUNT {
            create_directory(&hosts.locate_file(host, "")).unwrap();
            let identity_file = hosts.locate_file(host, "identity.json");
            fs::copy(&config.identity_file, &identity_file).unwrap();
            for name in ["data", "copy"] {
                let (data_directory, identity_file) = (hosts.locate_file(host, name), identity_file.clone());
                let config = NodeConfig { data_directory, identity_file, ..config.clone() };
                fs::write(hosts.locate_file(host, &format!("{name}.toml")), config.encode_toml()).unwrap();
            }
        }
        create_directory(&hosts.locate_file(0, "data")).unwrap();
        hosts.start_validator(0).unwrap().write_blob("attendance", b"~").unwrap();
        hosts.run_handoff(0);
        hosts.run_handoff(0);
        hosts
    }

    fn locate_file(&self, host: usize, name: &str) -> PathBuf {
        self.root.path().join(host.to_string()).join(name)
    }

    fn start_validator(&self, host: usize) -> Result<DataDirectory, StorageError> {
        let config = NodeConfig::load(&self.locate_file(host, "data.toml")).unwrap();
        let (owner, locations) = (self.fixture.owner, list_record_locations(&config).unwrap());
        let directory = DataDirectory::open(&config.data_directory, owner)?;
        directory.open_secrets(owner, locations, Wrapping::Disabled)?;
        Ok(directory)
    }

    fn run_handoff(&mut self, host: usize) {
        let (directory, (name, content)) =
            (self.start_validator(host).unwrap(), format_share(self.epoch + 1));
        directory.write_secret(&name, &content).unwrap();
        directory.erase_secret(&format_share(self.epoch).0).unwrap();
        self.epoch += 1;
    }

    fn read_fence(&self, host: usize) -> Option<Fence> {
        Fence::read_from(&self.locate_file(host, "data")).unwrap()
    }

    /// Returns whether `host` has the needed share in a directory that is unfenced, or is being sent.
    fn is_holder(&self, host: usize) -> bool {
        let (name, content) = format_share(self.epoch);
        let stored = fs::read(self.locate_file(host, "data/secrets").join(name));
        matches!(self.read_fence(host), None | Some(Fence::Sending { .. }))
            && stored.is_ok_and(|stored| stored.starts_with(&content))
    }

    /// Skips a sender whose receiver has run a handoff since.
    fn find_sender(&self) -> Option<usize> {
        (0..HOST_COUNT).find(|host| {
            matches!(self.read_fence(*host), Some(Fence::Sending { .. })) && self.is_holder(*host)
        })
    }

    /// Starts each host that has data, checks the invariants, and returns the one that can sign.
    fn find_signer(&self) -> Option<usize> {
        let has_data = |host: &usize| self.locate_file(*host, "data/format.json").exists();
        let signers = Vec::from_iter((0..HOST_COUNT).filter(has_data).filter(|host| {
            let directory = match self.start_validator(*host) {
                Err(StorageError::Fenced { .. }) => return false,
                result => result.unwrap_or_else(|error| panic!("{error}: {:#?}", self.trace)),
            };
            let is_complete = directory.read_blob("attendance").is_ok_and(|blob| blob.is_some())
                && (1..self.epoch)
                    .map(format_share)
                    .all(|(name, share)| directory.has_erased_secret(&name, &share));
            assert!(is_complete, "host {host} lacks its blob or an erased share's entry: {:#?}", self.trace);
            true
        }));
        assert!(signers.len() <= 1, "hosts {signers:?} can sign: {:#?}", self.trace);
        assert!((0..HOST_COUNT).any(|host| self.is_holder(host)), "the share is lost: {:#?}", self.trace);
        signers.first().copied()
    }

    /// Returns a shell command that runs `pelagic ARGUMENTS` for `config`, and is killed at step `crash` unless that is 0.
    fn format_command(&self, crash: usize, arguments: &str, config: PathBuf) -> String {
        let (library, config) = (self.fixture.library.display(), config.display());
        format!(
            "env LD_PRELOAD='{library}' CRASH_STEP={crash} '{CURRENT_BINARY}' {arguments} --config '{config}'"
        )
    }

    /// Returns whether `script` has succeeded.
    fn run_script(&mut self, script: &str, channel: &str) -> bool {
        let output = Command::new("sh").args(["-c", script, channel]).output().unwrap();
        self.trace.push(format!("  {}: {}", output.status, String::from_utf8_lossy(&output.stderr)));
        output.status.success()
    }

    /// Returns whether the action's command has succeeded.
    fn run_action(&mut self, action: Action) -> bool {
        self.trace.push(format!("{action:?}"));
        match action {
            Action::Migrate { source, target, channel, sender_crash, receiver_crash } => {
                let [sender, receiver] =
                    [(sender_crash, "migrate", source), (receiver_crash, "migrate --receive", target)].map(
                        |(crash, arguments, host)| {
                            self.format_command(crash, arguments, self.locate_file(host, "data.toml"))
                        },
                    );
                let was_fenced = self.read_fence(source).is_some();
                // The receiver inherits standard error, so the output ends only when both sides have.
                let channel = format!("receive() {{ {receiver}; }}; {}", CHANNELS[channel]);
                let is_moved = self.run_script(&format!("{sender} -- bash -c \"$0\""), &channel);
                if !was_fenced && self.read_fence(source).is_some() {
                    self.last_target = target;
                }
                is_moved
            }
            Action::Decommission { host, is_forced, crash } => {
                // An operator forces it only for a directory that is not the last one with the share.
                let is_forced =
                    is_forced && (0..HOST_COUNT).any(|other| other != host && self.is_holder(other));
                let arguments = if is_forced { "decommission --force" } else { "decommission" };
                self.run_script(
                    &self.format_command(crash, arguments, self.locate_file(host, "data.toml")),
                    "",
                )
            }
            Action::EraseCopy { host, crash } => {
                let command =
                    self.format_command(crash, "decommission --force", self.locate_file(host, "copy.toml"));
                let directory = self.locate_file(host, "");
                self.run_script(
                    &format!("cd '{}'; rm -rf copy; cp -a data copy && {command}", directory.display()),
                    "",
                )
            }
            Action::AbandonMove => self.abandon_move(),
            Action::Handoff => self.find_signer().map(|host| self.run_handoff(host)).is_some(),
        }
    }

    fn abandon_move(&mut self) -> bool {
        let Some(source) = self.find_sender() else { return false };
        for host in (0..HOST_COUNT).filter(|host| *host != source) {
            self.run_action(Action::Decommission { host, is_forced: true, crash: 0 });
        }
        Fence::remove_from(&self.locate_file(source, "data")).is_ok()
    }

    /// Checks that the documented steps end with a validator that can sign, and can move again.
    fn finish_sequence(&mut self) {
        if let Some(source) = self.find_sender()
            && !self.run_action(create_move(source, self.last_target))
            && self.find_signer().is_none()
        {
            self.run_action(Action::AbandonMove);
        }
        let source = self.find_signer().unwrap_or_else(|| panic!("no host can sign: {:#?}", self.trace));
        let target = (source + 1) % HOST_COUNT;
        if matches!(self.read_fence(target), Some(Fence::Sending { .. })) {
            self.run_action(Action::Decommission { host: target, is_forced: true, crash: 0 });
        }
        self.run_action(create_move(source, target));
        assert_eq!(self.find_signer(), Some(target), "{:#?}", self.trace);
    }
}

fn create_move(source: usize, target: usize) -> Action {
    Action::Migrate { source, target, channel: 0, sender_crash: 0, receiver_crash: 0 }
}

fn generate_action(rng: &mut fastrand::Rng, hosts: &Hosts) -> Action {
    let [crash, other_crash] =
        [(); 2].map(|()| if rng.u8(..3) == 0 { rng.usize(1..MAX_STEP / 2) } else { 0 });
    let holder = rng.choice(Vec::from_iter((0..HOST_COUNT).filter(|host| hosts.is_holder(*host)))).unwrap();
    let host = rng.usize(..HOST_COUNT);
    match rng.u8(..10) {
        kind @ 0..5 => {
            let source = if kind == 0 { host } else { holder };
            let (target, channel) =
                ((source + rng.usize(1..HOST_COUNT)) % HOST_COUNT, rng.usize(..CHANNELS.len()));
            Action::Migrate { source, target, channel, sender_crash: crash, receiver_crash: other_crash }
        }
        5 | 6 => Action::Decommission { host, is_forced: rng.bool(), crash },
        7 => Action::EraseCopy { host: holder, crash },
        8 => Action::AbandonMove,
        _ => Action::Handoff,
    }
}

/// Runs `create_action` with a crash at each of its steps, and then seeded actions.
fn search_sequences(create_action: fn(usize) -> Action) {
    let seed_count = std::env::var("RELOCATION_SEED_COUNT").map_or(1, |count| count.parse().unwrap());
    let fixture = Fixture::new();
    for step in 1..MAX_STEP {
        let mut has_succeeded = false;
        for seed in 0..seed_count {
            let (mut hosts, mut rng) =
                (Hosts::new(&fixture), fastrand::Rng::with_seed((seed * MAX_STEP + step) as u64));
            hosts.trace.push(format!("step {step}, seed {seed}"));
            has_succeeded = hosts.run_action(create_action(step));
            for _ in 0..ACTION_COUNT {
                hosts.find_signer();
                hosts.run_action(generate_action(&mut rng, &hosts));
            }
            hosts.find_signer();
            hosts.finish_sequence();
        }
        if has_succeeded {
            return assert!(step > 10, "the command has only {step} steps");
        }
    }
    panic!("the command has over {MAX_STEP} steps");
}

#[test]
fn share_survives_and_one_host_can_sign_after_any_crash_of_a_sender() {
    search_sequences(|step| Action::Migrate {
        source: 0,
        target: 1,
        channel: 0,
        sender_crash: step,
        receiver_crash: 0,
    });
}

#[test]
fn share_survives_and_one_host_can_sign_after_any_crash_of_a_receiver() {
    search_sequences(|step| Action::Migrate {
        source: 0,
        target: 1,
        channel: 0,
        sender_crash: 0,
        receiver_crash: step,
    });
}

#[test]
fn share_survives_and_one_host_can_sign_after_any_crash_in_the_erasure_of_a_copy() {
    search_sequences(|step| Action::EraseCopy { host: 0, crash: step });
}
