//! The states in which a network of an earlier version was killed, as conditions on its disks.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pelagic_node::StoppedNode;
use pelagic_protocol::types::entry::{Entry, LegacyEntry};
use pelagic_protocol::types::identifiers::{ControlLogId, InstanceId, LogPosition};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::types::object::{ObjectKind, Origin};
use pelagic_protocol::types::record::Record;

use self::Agreement::{Decided, Locked};
use self::Scenario::{CollectorChange, Genesis, Handoff, MissedGenesis, MissedHandoff, Refresh};
use self::Step::{Acknowledgements, Activate, Close, Open, Qualify};
use crate::support::{PortBlock, TIMEOUT, wait_until};

pub const MEMBER_COUNT: usize = 4;
pub const JOINER: usize = MEMBER_COUNT;
/// The member that misses a ceremony, or loses its disk.
pub const FAULTY_MEMBER: usize = 3;
/// The archives' genesis files name the peer ports from here.
const BASE_PORT: u16 = 3701;
/// The build with wire version 4 and data directory version 3. It calls itself 0.2.0.
pub const PRERELEASE_VERSION: &str = "0.3.0-pre";
/// The build with wire version 5 and data directory version 4, whose journal has one end file.
pub const SECOND_PRERELEASE_VERSION: &str = "0.3.0-pre2";
/// The number of snapshots for which the block has ports. Snapshots that share theirs never run concurrently.
const PORT_RANGE_COUNT: usize = 19;

/// A snapshot's index determines its ports, so new ones go last.
const SNAPSHOTS_0_1: [(&str, Scenario, Step, Agreement); 16] = [
    ("genesis-open", Genesis, Open, Decided(4)),
    ("genesis-qualify", Genesis, Qualify, Decided(3)),
    ("genesis-activate-locked", Genesis, Activate, Locked(3)),
    ("genesis-missed", MissedGenesis, Activate, Decided(3)),
    ("handoff-open-locked", Handoff, Open, Locked(3)),
    ("handoff-open", Handoff, Open, Decided(4)),
    ("handoff-close", Handoff, Close, Decided(4)),
    ("handoff-qualify", Handoff, Qualify, Decided(4)),
    ("handoff-activate-locked-on-one", Handoff, Activate, Locked(1)),
    ("handoff-activate-locked-on-all", Handoff, Activate, Locked(4)),
    ("handoff-sealed-on-one", Handoff, Activate, Decided(1)),
    ("handoff-sealed", Handoff, Activate, Decided(4)),
    ("handoff-missed", MissedHandoff, Activate, Decided(3)),
    ("refresh-close", Refresh, Close, Decided(4)),
    ("refresh-activate-locked", Refresh, Activate, Locked(3)),
    ("reservation-and-term", CollectorChange, Activate, Decided(4)),
];
const SNAPSHOTS_0_2: [(&str, Scenario, Step, Agreement); 2] = [
    ("genesis-acknowledged", MissedGenesis, Acknowledgements, Decided(3)),
    ("handoff-acknowledged", MissedHandoff, Acknowledgements, Decided(3)),
];
const SNAPSHOTS_0_3: [(&str, Scenario, Step, Agreement); 3] =
    [SNAPSHOTS_0_2[0], SNAPSHOTS_0_2[1], ("handoff-open-locked", Handoff, Open, Locked(3))];

#[derive(Clone, Copy, PartialEq)]
pub enum Scenario {
    Genesis,
    MissedGenesis,
    Handoff,
    MissedHandoff,
    Refresh,
    /// The first collector is killed after the genesis, and the others continue.
    CollectorChange,
}

/// The entries of a ceremony of version 0.1, and a phase of version 0.2.
#[derive(Clone, Copy)]
enum Step {
    Open,
    Close,
    Qualify,
    Activate,
    /// The Open is the last entry, and two members have journaled acknowledgements of a quorum of dealings.
    Acknowledgements,
}

/// The number of members' disks on which an entry has this state.
#[derive(Clone, Copy, PartialEq)]
enum Agreement {
    /// No disk has the decision.
    Locked(usize),
    Decided(usize),
}

pub struct Snapshot {
    pub version: &'static str,
    pub name: &'static str,
    pub scenario: Scenario,
    pub peer_port: u16,
    step: Step,
    agreement: Agreement,
}

pub type Entries = BTreeMap<LogPosition, Arc<Entry>>;

/// What one data directory holds.
#[derive(Default)]
pub struct DiskState {
    pub decided: Entries,
    /// The entries whose vote quorum is in the journal, with a lock.
    pub locked: Entries,
    /// The ceremony of each acknowledgement in the journal.
    acknowledgements: Vec<LogPosition>,
    has_reservation: bool,
    has_term: bool,
}

impl DiskState {
    /// Reads the data directory of a stopped validator, which may never have run.
    pub fn read_from(data_directory: &Path) -> Self {
        let mut state = Self::default();
        if !["format.json", "blobs"].iter().all(|name| data_directory.join(name).exists()) {
            return state;
        }
        let node = StoppedNode::open(data_directory).unwrap();
        let store = node.get_store();
        let read_entry = |hash| Entry::read_from(store, hash, Origin::OwnStore);
        for log in LogFile::list_logs(store).unwrap() {
            for decision in LogFile::read_from(store, log).unwrap().unwrap().decisions {
                let (position, hash) = decision.get_decision().unwrap();
                state.decided.insert(position, read_entry(hash).unwrap());
            }
        }
        for record in node.get_journal_records() {
            match borsh::from_slice(record).unwrap() {
                Record::Instance(record) => {
                    if let (InstanceId::Entry(position), Some((_, value))) = (record.instance, record.lock) {
                        // A member that has not voted may lock before it has the entry.
                        state.locked.extend(read_entry(value.hash).map(|entry| (position, entry)));
                    }
                }
                Record::LegacyReservation(_) => state.has_reservation = true,
                Record::LegacyTerm { proof, .. } => state.has_term = proof.is_some(),
                Record::Acknowledgement { ceremony, .. } => state.acknowledgements.push(ceremony),
                _ => {}
            }
        }
        state
    }
}

impl Snapshot {
    pub fn iterate_all() -> impl Iterator<Item = Self> {
        let ports = (BASE_PORT..).step_by(MEMBER_COUNT + 1).take(PORT_RANGE_COUNT).cycle();
        let snapshots = repeat("0.1.0").zip(SNAPSHOTS_0_1).chain(repeat("0.2.0").zip(SNAPSHOTS_0_2));
        let snapshots = snapshots.chain(
            [PRERELEASE_VERSION, SECOND_PRERELEASE_VERSION].map(|version| (version, SNAPSHOTS_0_2[1])),
        );
        snapshots
            .chain(["0.3.0", "0.4.0"].into_iter().flat_map(|version| repeat(version).zip(SNAPSHOTS_0_3)))
            .zip(ports)
            .map(|((version, (name, scenario, step, agreement)), peer_port)| Self {
                version,
                name,
                scenario,
                peer_port,
                step,
                agreement,
            })
    }

    pub fn reserve_ports() -> PortBlock {
        wait_until("the snapshots' ports are free", TIMEOUT, || PortBlock::reserve_at(BASE_PORT))
    }

    pub fn locate_archive(&self) -> PathBuf {
        let Self { version, name, .. } = self;
        format!("{}/tests/stored-data/interrupted-{version}/{name}.tar.xz", env!("CARGO_MANIFEST_DIR")).into()
    }

    /// Returns whether the members' `disks` are in this state.
    pub fn matches_disks(&self, disks: &[DiskState]) -> bool {
        let log = ControlLogId(matches!(self.scenario, Handoff | MissedHandoff | Refresh).into());
        let ends_with_step = |entries: &Entries| {
            entries.last_key_value().filter(|(position, _)| position.log == log).is_some_and(|(_, entry)| {
                matches!(
                    (self.step, &**entry),
                    (Open, Entry::Legacy(LegacyEntry::Open { .. }))
                        | (Open | Acknowledgements, Entry::Open(_))
                        | (Close, Entry::Legacy(LegacyEntry::Close(_)))
                        | (Qualify, Entry::Legacy(LegacyEntry::Qualify(_)))
                        | (Activate, Entry::Legacy(LegacyEntry::Activate(_)))
                )
            })
        };
        let agreement = match disks.iter().filter(|disk| ends_with_step(&disk.decided)).count() {
            0 => Locked(disks.iter().filter(|disk| ends_with_step(&disk.locked)).count()),
            decided_count => Decided(decided_count),
        };
        let journal_count = disks.iter().filter(|disk| disk.has_reservation && disk.has_term).count();
        let has_acknowledged = |disk: &&DiskState| {
            disk.acknowledgements.iter().filter(|ceremony| ceremony.log == log).count() >= MEMBER_COUNT - 1
        };
        agreement == self.agreement
            && (!matches!(self.step, Acknowledgements) || disks.iter().filter(has_acknowledged).count() >= 2)
            && (self.scenario != CollectorChange || journal_count == MEMBER_COUNT - 1)
    }
}
