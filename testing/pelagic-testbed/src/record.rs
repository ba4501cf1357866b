//! The record of a run: JSON lines that each part appends to a file of its own.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{Read, Write},
    path::Path,
    sync::Mutex,
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use flate2::read::MultiGzDecoder;
use pelagic_protocol::{CeremonyKind, Phase};
use serde::{Deserialize, Serialize};

use crate::{
    disk::{census::Census, damage::list_files, group_secret::SecretFindings},
    network::emulator::EmulationReport,
    scenario::{Action, Scenario},
    trace::{Span, activity::Activity, milestones::Milestone},
};

/// One line of a record file.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Entry {
    /// Unix milliseconds.
    pub time_ms: u64,
    /// What happened.
    pub event: Event,
}

/// Something that a part did or observed.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Event {
    /// The part of `host` started. `committee_roots[k]` is the hex root of the committee after `k` handoffs.
    Started { host: usize, scenario: Box<Scenario>, committee_roots: Vec<String> },
    /// The region of each member index.
    MemberRegions(Vec<usize>),
    /// Every member without a fault had its share, `elapsed_ms` after the first host started its validators.
    GenesisEnded { elapsed_ms: u64 },
    /// The validators that `relay` follows.
    Upstreams { relay: String, validators: Vec<usize> },
    /// The trace of a validator.
    Spans { validator: usize, spans: Vec<Span> },
    /// The ceremony steps of a traced validator.
    Milestones { validator: usize, milestones: Vec<Milestone> },
    /// The sums of a host's traced validators, per second.
    Activity(Vec<Activity>),
    /// What the emulator of the regions did during the run.
    Emulation(EmulationReport),
    /// Round 0 is due at `start_ms`.
    ChainStarted { start_ms: u64 },
    /// Bytes that a server returned as a certificate. Responses refer to them by their order in the file.
    Certificate(#[serde(with = "hex")] Vec<u8>),
    /// A server's trust anchor.
    Anchor { server: String, anchor: Anchor },
    /// One response, or one event of a stream.
    Response(Response),
    /// An occurrence of the scenario's fault number `fault` is in effect for the local member `indices`.
    FaultStarted { fault: usize, action: Action, stall: bool, indices: Vec<usize> },
    /// The occurrence is about to be lifted.
    FaultEnded { fault: usize },
    /// The part of the member `indices` started without their disks while the chain was running.
    DisksLost { indices: Vec<usize> },
    /// A validator's process ended by itself; `expected` if a fault required or allowed that.
    Exited { validator: usize, status: String, expected: bool },
    /// Something that the runner requires did not happen.
    Failure(String),
    /// A dealer's disqualification, as a server reported it.
    Disqualified { epoch: u64, dealer: usize },
    /// A member's status changed.
    Status { epoch: u64, collector: u16, ceremony: Option<(CeremonyKind, Phase)> },
    /// The final search of a host's disks for the group secret and for `old_share_count` superseded secrets.
    SecretsSearched { old_share_count: usize, findings: Vec<String> },
    /// The checks with the shares of all validators, which only a run on one machine has.
    GroupSecret(SecretFindings),
    /// A running member without a fault still had a share `elapsed_ms` after it had a height of a later sharing.
    ShareKept { validator: usize, elapsed_ms: u64 },
    /// A validator's chain API refused a request for good. `description` has its path, status and body.
    Refused { validator: usize, description: String },
    /// The memory peak of a validator's last process, just before the runner ended it.
    Usage { validator: usize, peak_memory_kib: u64 },
    /// What the link of member `index` has carried, with headers, from its first limit to the end.
    LinkUsage { index: usize, sent_bytes: u64, received_bytes: u64, dropped_packet_count: u64 },
    /// A validator's metrics late in `round`.
    Metrics { validator: usize, round: u64, metrics: Metrics },
    /// A member was active with the present epoch's share, `elapsed_ms` after a fault on it ended.
    ShareRestored { validator: usize, elapsed_ms: u64 },
    /// Whether a healthy member of the last committee reported a share at the end.
    FinalShare { validator: usize, has_share: bool },
    /// The disks of a host whose validators are all stopped. Censuses with one `label` belong together.
    Census { label: String, census: Census },
    /// The part ran to the end of the scenario.
    Finished,
}

/// One sample of a process's metrics. All but `memory_bytes` count from its start.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[allow(missing_docs, reason = "the fields are those of `/metrics`")]
pub struct Metrics {
    pub cpu_seconds: f64,
    pub memory_bytes: f64,
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub step_seconds: [f64; 3],
    pub step_counts: [f64; 3],
}

/// The trust anchor, parsed independently of the product.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Anchor {
    /// The chain's identifier.
    pub chain_id: String,
    /// The compressed G2 key.
    #[serde(with = "hex")]
    pub group_public_key: Vec<u8>,
    /// The first height of epoch 0.
    pub first_height: u64,
    /// Heights per epoch.
    pub epoch_length: u64,
}

/// What a client sent and received.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Response {
    /// The client's name, unique in its file.
    pub client: String,
    /// The client's region, if the run has regions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<usize>,
    /// The server's name.
    pub server: String,
    /// When the request was sent, in Unix milliseconds.
    pub sent_ms: u64,
    /// The request.
    pub request: Request,
    /// The HTTP status.
    pub status: u16,
    /// The `code` of an error.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error_code: Option<String>,
    /// A certificate's JSON has a field that differs from its `encoded`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_wrong_fields: bool,
    /// The returned certificates, as indices into the file's [`Event::Certificate`] entries.
    pub certificates: Vec<usize>,
}

/// A request of the client API.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are the API's parameters")]
pub enum Request {
    /// The highest final certificate.
    Latest { min_height: u64 },
    /// One height.
    Height(u64),
    /// One round.
    Round(u64),
    /// Contiguous heights.
    Range { from: u64, limit: u64 },
    /// A stream event, where `next_height` is the one that the client expects.
    Stream { next_height: u64 },
    /// The same for a stream that `Last-Event-ID` resumes. It does not count toward latency.
    ResumedStream { next_height: u64 },
}

/// Appends events to a record file.
pub struct Recorder {
    state: Mutex<RecorderState>,
}

struct RecorderState {
    file: File,
    certificate_indices: HashMap<Vec<u8>, usize>,
}

impl RecorderState {
    fn append_event(&mut self, event: Event) {
        let mut line =
            serde_json::to_vec(&Entry { time_ms: get_time_ms(), event }).expect("events serialize");
        line.push(b'\n');
        self.file.write_all(&line).expect("the record file is writable");
    }
}

impl Recorder {
    /// Creates a new record file in `directory`, named after `prefix` and the present time.
    pub fn create(directory: &Path, prefix: &str) -> Result<Self> {
        fs::create_dir_all(directory)?;
        let path = directory.join(format!("{prefix}-{}.jsonl", get_time_ms()));
        let file = File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { state: Mutex::new(RecorderState { file, certificate_indices: HashMap::new() }) })
    }

    /// Appends `event` with the present time.
    pub fn record_event(&self, event: Event) {
        self.state.lock().expect("no writer panicked").append_event(event);
    }

    /// Returns the index of the certificate `encoded`, and records it if it is new.
    pub fn intern_certificate(&self, encoded: &[u8]) -> usize {
        let mut state = self.state.lock().expect("no writer panicked");
        if let Some(index) = state.certificate_indices.get(encoded) {
            return *index;
        }
        let index = state.certificate_indices.len();
        state.certificate_indices.insert(encoded.to_vec(), index);
        state.append_event(Event::Certificate(encoded.to_vec()));
        index
    }
}

/// Reads every `.jsonl` and `.jsonl.gz` file under `directory`, and returns the entries of each.
pub fn read_records(directory: &Path) -> Result<Vec<Vec<Entry>>> {
    let mut records = Vec::new();
    for path in list_files(directory) {
        let name = path.to_string_lossy();
        let mut text = String::new();
        if name.ends_with(".jsonl") {
            File::open(&path)?.read_to_string(&mut text)?;
        } else if name.ends_with(".jsonl.gz") {
            MultiGzDecoder::new(File::open(&path)?).read_to_string(&mut text)?;
        } else {
            continue;
        }
        // A killed part can leave a last line without its newline.
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let entries = lines.zip(1..).map(|(line, number)| {
            serde_json::from_str(line).with_context(|| format!("invalid entry at {name}:{number}"))
        });
        records.push(entries.collect::<Result<_>>()?);
    }
    Ok(records)
}

/// Returns the present Unix time in milliseconds.
pub fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).expect("the clock is past 1970").as_millis() as u64
}
