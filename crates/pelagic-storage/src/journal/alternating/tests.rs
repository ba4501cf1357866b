use pelagic_simulated_disk::{Crash, Damage, SimulatedDisk};

use super::frames::{FORMAT, TERMINATOR_GENERATION};
use super::*;
use crate::Journal;
use crate::files::BLOCK_SIZE;
use crate::journal::frames::{HEADER_SIZE, PADDING_MARKER};

const FILE_SIZE: usize = 128 << 10;
const GENERATION: u64 = 6;
const PAYLOADS: [&[u8]; 2] = [b"\x04\0\0\0vote", b"\x04\0\0\0lock"];

fn encode_frame(generation: u64, offset: usize, payload: &[u8]) -> Vec<u8> {
    [&FORMAT.encode_header(generation, offset, payload), payload].concat()
}

fn encode_block(offset: usize, prefix: &[u8], suffix: &[u8]) -> Vec<u8> {
    let padding = vec![0; BLOCK_SIZE - HEADER_SIZE - prefix.len() - suffix.len()];
    encode_frame(GENERATION, offset, &[prefix, &padding, suffix].concat())
}

fn create_disk(files: &[(&str, Vec<u8>)]) -> SimulatedDisk {
    let disk = SimulatedDisk::new(0);
    for (name, content) in files {
        let mut content = content.clone();
        content.resize(FILE_SIZE, 0);
        disk.get_disk().replace_file(&Path::new("/").join(name), &content).unwrap();
    }
    disk
}

/// Returns a journal of version 3 with [`PAYLOADS`] and then `suffix` in `journal-0`, and `filler` in all of `journal-1`.
fn create_unpadded_journal(suffix: &[u8], filler: u8) -> SimulatedDisk {
    let content =
        [&encode_frame(GENERATION, 0, PAYLOADS[0]), &encode_frame(GENERATION, 24, PAYLOADS[1]), suffix];
    create_disk(&[("journal-0", content.concat()), ("journal-1", vec![filler; FILE_SIZE])])
}

/// Returns a journal of version 5 with [`PAYLOADS`]. The end position of the last one is stored if it `is_acknowledged`.
fn create_padded_journal(is_acknowledged: bool) -> SimulatedDisk {
    let commits = [0, 1]
        .map(|index| encode_block(index * BLOCK_SIZE, &[PAYLOADS[index], &PADDING_MARKER].concat(), &[]));
    let encode_end_file = |end_offset: usize, copy_index: usize| {
        let copy = [&((copy_index * BLOCK_SIZE) as u32).to_le_bytes(), &commits[copy_index][..40]].concat();
        [
            encode_block(0, &[], &(end_offset as u64).to_le_bytes()),
            encode_frame(GENERATION, BLOCK_SIZE, &copy),
        ]
        .concat()
    };
    create_disk(&[
        ("journal-0", [commits.concat(), encode_frame(TERMINATOR_GENERATION, 2 * BLOCK_SIZE, &[])].concat()),
        ("journal-1", encode_frame(TERMINATOR_GENERATION, 0, &[])),
        (END_FILES[0], encode_end_file(if is_acknowledged { 2 * BLOCK_SIZE } else { 0 }, 0)),
        (END_FILES[1], encode_end_file(BLOCK_SIZE, 1)),
    ])
}

fn open_journal(disk: &SimulatedDisk) -> Result<Vec<Vec<u8>>, String> {
    Journal::open(&disk.get_disk(), Path::new("/"))
        .map(|(_, records)| records)
        .map_err(|error| error.to_string())
}

#[test]
fn converts_once_and_never_resumes_the_old_files() {
    // In the first, a power loss has torn the conversion by release 0.3.
    for disk in [create_unpadded_journal(&[], 0x5a), create_padded_journal(true)] {
        (0..2).for_each(|_| assert_eq!(open_journal(&disk).unwrap(), [b"vote", b"lock"]));
        ["/journal-0", "/journal-1"].iter().for_each(|path| disk.damage_block(path, 0, Damage::Zeros));
        assert!(open_journal(&disk).unwrap_err().contains("it is corrupt at offset 0"));
    }
}

#[test]
fn refuses_an_unpadded_file_with_an_unreadable_block() {
    for (path, expected_offset) in [("/journal-0", 48), ("/journal-1", 0)] {
        let disk = create_unpadded_journal(&[], 0);
        disk.damage_block(path, 1, Damage::Unreadable);
        let message = open_journal(&disk).unwrap_err();
        assert!(
            message.starts_with(&format!("{path} is invalid: it is corrupt at offset {expected_offset};")),
            "{message}"
        );
    }
}

#[test]
fn refuses_a_damaged_unpadded_commit_that_another_follows() {
    let suffix = [vec![0; 29], encode_frame(GENERATION, 77, b"\x04\0\0\0next")].concat();
    let message = open_journal(&create_unpadded_journal(&suffix, 0)).unwrap_err();
    assert!(message.contains("corrupt at offset 48;"), "{message}");
}

#[test]
fn restores_or_reports_an_acknowledged_padded_commit_and_drops_a_torn_one() {
    // The last commit, its copy and its end position.
    let parts = [("journal-0", 1), (END_FILES[1], 1), (END_FILES[0], 0)];
    for (is_acknowledged, mask) in (0..8).map(|mask| (true, mask)).chain((0..4).map(|mask| (false, mask))) {
        let disk = create_padded_journal(is_acknowledged).restart_disk(Crash::DropUnsynced);
        for (_, (name, block_index)) in parts.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1) {
            disk.damage_block(Path::new("/").join(name), *block_index, Damage::Garbage);
        }
        let expected = if mask & 3 != 3 { Some(2) } else { (!is_acknowledged).then_some(1) };
        assert_eq!(
            open_journal(&disk).ok().map(|records| records.len()),
            expected,
            "{is_acknowledged}, {mask}"
        );
    }
}
