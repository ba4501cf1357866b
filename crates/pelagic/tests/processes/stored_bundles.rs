//! Networks of version 0.2 in which one validator's share exists only as a stored bundle and an initial key.

use std::fs;
use std::path::PathBuf;

use crate::shares::{
    JOINER, assert_start_ends_a_stall, hand_off_to_absent_joiner, start_without_last_member,
};
use crate::stored_data::unpack_archive;
use crate::support::network::{CURRENT_BINARY, EPOCH_LENGTH, Network};
use crate::support::{PortBlock, TIMEOUT, wait_until};

/// The archives' genesis files name the ports from here.
const PEER_PORT: u16 = 3601;
const MEMBER_COUNT: usize = 4;

struct Absence {
    name: &'static str,
    absent_index: usize,
    final_height: u64,
    /// The directory of the initial key, relative to the absent validator's.
    key_directory: &'static str,
    /// Takes a network that has never run to the archived state.
    prepare_network: fn(Network) -> Network,
}

const ABSENCES: [Absence; 2] = [
    Absence {
        name: "genesis-member",
        absent_index: MEMBER_COUNT - 1,
        final_height: 1,
        key_directory: "",
        prepare_network: |network| start_without_last_member(network, 0),
    },
    Absence {
        name: "joiner",
        absent_index: JOINER,
        final_height: EPOCH_LENGTH + 1,
        key_directory: "data/secrets",
        prepare_network: |mut network| {
            network.start_nodes(0..=JOINER);
            network.wait_for_shares(0..MEMBER_COUNT);
            network.finalize_height(1);
            network.kill_nodes([JOINER]);
            hand_off_to_absent_joiner(network)
        },
    },
];

impl Absence {
    fn locate_archive(&self) -> PathBuf {
        format!("{}/tests/stored-data/absent-0.2.0/{}.tar.xz", env!("CARGO_MANIFEST_DIR"), self.name).into()
    }
}

fn reserve_peer_ports() -> PortBlock {
    wait_until("the archives' ports are free", TIMEOUT, || PortBlock::reserve_at(PEER_PORT))
}

#[test]
fn absent_validator_derives_its_share_from_a_stored_bundle_and_initial_key() {
    let _ports = reserve_peer_ports();
    for absence in ABSENCES {
        let mut network = Network::open(unpack_archive(&absence.locate_archive()), MEMBER_COUNT, PEER_PORT);
        let mut entries =
            fs::read_dir(network.locate_file(absence.absent_index, absence.key_directory)).unwrap();
        assert!(entries.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("initial-")));
        let share_holders = absence.absent_index - 3..absence.absent_index;
        assert!(share_holders.clone().all(|index| !network.list_files(index, "blobs", "bundle-").is_empty()));
        // A genesis without launch keys has no seal that a founder could trust (M5).
        let anchors = [1, absence.absent_index].map(|index| network.locate_file(index, "anchor.json"));
        fs::copy(&anchors[0], &anchors[1]).unwrap();
        network.start_nodes(share_holders.clone());
        network.wait_for_shares(share_holders);
        assert_start_ends_a_stall(network, absence.absent_index, absence.final_height);
    }
}

#[test]
#[ignore = "writes into the source tree; scripts/write-stored-data runs it"]
fn write_absence_archives() {
    let _ports = reserve_peer_ports();
    for absence in ABSENCES.iter().filter(|absence| !absence.locate_archive().exists()) {
        assert_eq!(env!("CARGO_PKG_VERSION"), "0.2.0");
        let mut network =
            (absence.prepare_network)(Network::create(CURRENT_BINARY, MEMBER_COUNT, Some(PEER_PORT)));
        network.kill_nodes(0..=JOINER);
        network.write_archive(&absence.locate_archive());
    }
}
