//! One local validator: its process, its disk and the faults that apply to it.

use std::{
    fs,
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    process::ExitStatus,
};

use anyhow::{Context as _, Result};
use pelagic_devnet::{
    deployment::Deployment,
    manifest::NodeEntry,
    process::{ChildProcess, Signal},
};

use super::context::Context;
use crate::{
    disk::{
        damage::{copy_directory, corrupt_file, remove_directory},
        secrets::SeenSecrets,
        shim::{Shim, ShimFaults},
    },
    faulty_node::LinkFaults,
    network::Source,
    preload::build_command_prefix,
    record::{Event, get_time_ms},
    scenario::{Action, DiskDamage},
    schedule::derive_random,
};

/// Crash points are the syncs of every path in the data directory but these.
const CRASH_EXEMPT_PATHS: &str = "/journal:/history";
const RETIRED_FILE: &str = "retired";

/// See the module documentation.
pub struct Member {
    /// The validator's number.
    pub validator: u32,
    /// Its member index.
    pub index: usize,
    /// Its paths and URLs.
    pub entry: NodeEntry,
    /// It runs unaltered protocol code.
    pub is_honest: bool,
    /// The secrets that it was seen to hold.
    pub secrets: SeenSecrets,
    /// It has left the committee and was shut down.
    pub is_retired: bool,
    /// When its process last started or resumed.
    pub running_since_ms: u64,
    directory: PathBuf,
    process: Option<ChildProcess>,
    shim: Option<Shim>,
    /// The actions of the faults in effect.
    actions: Vec<Action>,
    crash_count: u64,
    has_corrupt_disk: bool,
    /// It ended by itself, and stays down until a fault ends.
    has_exited: bool,
}

impl Member {
    /// Prepares `validator`. It runs `program` unless it is dishonest, traced, or has altered links.
    pub fn new(context: &Context, deployment: &Deployment, validator: u32, program: &Path) -> Result<Self> {
        let index = deployment.get_plan().get_member_index(validator).into();
        let directory = deployment.get_validator_directory(validator);
        let mut entry = deployment.get_node_entry(validator)?;
        let actions: Vec<Action> = context.scenario.iterate_faults(index).map(|fault| fault.action).collect();
        let behavior = context.scenario.get_behavior(index);
        if behavior.is_some() || context.scenario.has_altered_links(index) {
            LinkFaults::default().write_file(&directory)?;
            let json = behavior.map(serde_json::to_string).transpose()?;
            entry.command.extend(json.map(|json| format!("--behavior={json}")));
        } else if context.scenario.trace_every_heights.is_none() {
            entry.command[0] = program.to_string_lossy().into_owned();
        }
        entry
            .command
            .extend(context.scenario.trace_every_heights.map(|interval| format!("--trace={interval}")));
        entry
            .command
            .extend(context.scenario.committee.handoff_lead.map(|lead| format!("--handoff-lead={lead}")));
        let shim = (actions.iter().any(Action::needs_shim))
            .then(|| Shim::install(&directory.join("shim"), &entry.data_directory))
            .transpose()?;
        let mut preloads = Vec::from_iter(shim.as_ref().map(|shim| shim.build_preload(CRASH_EXEMPT_PATHS)));
        if context.layout.is_emulated || actions.iter().any(Action::is_packet_fault) {
            preloads.push(Source::Member(index).install_library(&directory)?);
        }
        entry.command.splice(..0, build_command_prefix(&preloads));
        Ok(Self {
            validator,
            index,
            entry,
            is_honest: behavior.is_none(),
            secrets: SeenSecrets::default(),
            is_retired: directory.join(RETIRED_FILE).exists(),
            running_since_ms: 0,
            directory,
            process: None,
            shim,
            actions: Vec::new(),
            crash_count: 0,
            has_corrupt_disk: false,
            has_exited: false,
        })
    }

    /// Returns whether its process exists and is not paused.
    pub fn is_running(&self) -> bool {
        self.process.is_some() && !self.actions.contains(&Action::Pause)
    }

    /// Returns whether it is honest, and no fault but a slow or lossy link is in effect.
    pub fn is_healthy(&self) -> bool {
        self.is_honest && self.actions.iter().all(Action::is_packet_fault)
    }

    /// Returns whether a byte of its present disk was inverted.
    pub fn has_corrupt_disk(&self) -> bool {
        self.has_corrupt_disk
    }

    /// Starts `action`. After a kill, call [`Self::damage_disk`].
    pub fn start_action(&mut self, action: Action) -> Result<()> {
        self.actions.push(action);
        match action {
            Action::Kill { .. } => self.send_signal(Signal::KILL),
            Action::Pause => self.send_signal(Signal::STOP),
            Action::Snapshot if self.entry.data_directory.exists() => {
                self.send_signal(Signal::STOP);
                // A thread that is inside a system call can still rename a file, so retry.
                let copy = || copy_directory(&self.entry.data_directory, &self.directory.join("snapshot"));
                copy().or_else(|_| copy())?;
                self.resume_process();
            }
            _ => {}
        }
        self.update_shim()
    }

    /// Waits for the killed process to end, and applies `damage` to its data directory.
    pub fn damage_disk(&mut self, context: &Context, damage: DiskDamage) -> Result<()> {
        let was_running = self.process.take().is_some();
        let data_directory = &self.entry.data_directory;
        match damage {
            DiskDamage::PowerLoss if was_running => self.drop_unsynced_writes()?,
            DiskDamage::Intact | DiskDamage::PowerLoss => {}
            DiskDamage::Wipe => remove_directory(data_directory)?,
            DiskDamage::RollBack => copy_directory(&self.directory.join("snapshot"), data_directory)
                .with_context(|| format!("validator {} has no snapshot to roll back to", self.validator))?,
            DiskDamage::Corrupt => {
                let random = derive_random(context.scenario.seed, "corrupt", &[self.validator.into()]);
                self.has_corrupt_disk |= corrupt_file(data_directory, random)?.is_some();
            }
        }
        Ok(())
    }

    /// Ends `action`. A stopped process restarts at the next [`Self::supervise_process`].
    pub fn end_action(&mut self, context: &Context, action: Action) -> Result<()> {
        if let Some(position) = self.actions.iter().position(|active| *active == action) {
            self.actions.remove(position);
        }
        if matches!(action, Action::FullDisk | Action::SyncError) && self.is_running() {
            let message = format!("validator {} kept running through {action:?}", self.validator);
            context.recorder.record_event(Event::Failure(message));
        }
        self.has_exited = false;
        self.running_since_ms = get_time_ms();
        self.resume_process();
        self.update_shim()
    }

    /// Replaces the link faults.
    pub fn set_link_faults(&self, faults: &LinkFaults) -> Result<()> {
        faults.write_file(&self.directory)
    }

    /// Records an exit of the process, and starts one if no fault prevents it.
    pub fn supervise_process(&mut self, context: &Context) -> Result<()> {
        if let Some(status) = self.process.as_mut().and_then(ChildProcess::poll_exit) {
            self.process = None;
            let expected = self.handle_exit(status)?;
            let status = format!("{status}; {}", self.read_last_log_line());
            context.recorder.record_event(Event::Exited {
                validator: self.validator as usize,
                status,
                expected,
            });
        }
        let is_stopped =
            self.actions.iter().any(|action| matches!(action, Action::Kill { .. } | Action::Pause));
        if self.process.is_none() && !is_stopped && !self.has_exited && !self.is_retired {
            self.process = Some(ChildProcess::spawn_supervised(&self.entry.command, &self.entry.log_file)?);
            self.running_since_ms = get_time_ms();
        }
        Ok(())
    }

    /// Shuts down a leaver for good.
    pub fn retire(&mut self, context: &Context) -> Result<()> {
        self.kill_process(context);
        self.process = None;
        self.is_retired = true;
        Ok(fs::write(self.directory.join(RETIRED_FILE), [])?)
    }

    /// Records the memory peak of the process and sends it `SIGKILL`.
    pub fn kill_process(&mut self, context: &Context) {
        if let Some(peak_memory_kib) =
            self.process.as_ref().and_then(|process| read_peak_memory_kib(process.get_pid()))
        {
            context
                .recorder
                .record_event(Event::Usage { validator: self.validator as usize, peak_memory_kib });
        }
        self.send_signal(Signal::KILL);
    }

    /// Returns whether a fault explains the exit.
    fn handle_exit(&mut self, status: ExitStatus) -> Result<bool> {
        // A clear error has a nonzero exit code, whereas a panic aborts.
        let is_clear_error = status.code().is_some_and(|code| code != 0);
        let has_crash_points =
            self.actions.iter().any(|action| matches!(action, Action::CrashAtSyncs { .. }));
        // A process can reach a crash point just before the fault ends, and finish exiting after that.
        let has_reached_crash_point = self.read_last_log_line().contains("fault shim: crash point");
        if (has_crash_points || has_reached_crash_point) && status.signal() == Some(Signal::KILL.as_raw()) {
            self.crash_count += 1;
            self.drop_unsynced_writes()?;
            self.update_shim()?;
            return Ok(true);
        }
        if self.has_corrupt_disk && is_clear_error {
            self.has_corrupt_disk = false;
            remove_directory(&self.entry.data_directory)?;
            return Ok(true);
        }
        self.has_exited = true;
        if self.actions.contains(&Action::SyncError) {
            self.drop_unsynced_writes()?;
        }
        Ok(is_clear_error
            && self.actions.iter().any(|action| matches!(action, Action::FullDisk | Action::SyncError)))
    }

    fn update_shim(&self) -> Result<()> {
        let mut faults = ShimFaults::default();
        for action in &self.actions {
            match *action {
                Action::SlowDisk { delay_ms } => faults.sync_delay_ms += delay_ms,
                Action::FullDisk => faults.fail_writes = true,
                Action::SyncError => faults.fail_syncs = true,
                Action::IgnoreSyncs => faults.ignore_syncs = true,
                Action::ClockStep { seconds } => faults.clock_offset_seconds += seconds,
                Action::CrashAtSyncs { crash_points } => {
                    faults.crash_point =
                        1 + (u64::from(self.validator) + self.crash_count) % crash_points.max(1);
                }
                _ => {}
            }
        }
        self.shim.iter().try_for_each(|shim| Ok(shim.set_faults(faults)?))
    }

    fn drop_unsynced_writes(&self) -> Result<()> {
        self.shim.iter().try_for_each(|shim| Ok(shim.drop_unsynced_writes().map(drop)?))
    }

    fn resume_process(&mut self) {
        if !self.actions.contains(&Action::Pause) {
            self.send_signal(Signal::CONT);
        }
    }

    fn send_signal(&mut self, signal: Signal) {
        if let Some(process) = &mut self.process {
            process.send_signal(signal);
        }
    }

    fn read_last_log_line(&self) -> String {
        let log = fs::read_to_string(&self.entry.log_file).unwrap_or_default();
        let is_relevant = |line: &&str| !line.trim().is_empty() && !line.starts_with("note:");
        log.lines().rfind(is_relevant).unwrap_or("").to_owned()
    }
}

/// Returns the peak resident memory of the process `pid`.
fn read_peak_memory_kib(pid: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}
