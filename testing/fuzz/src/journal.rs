//! The recovery of the two mirrored journal files.

use std::path::{Path, PathBuf};

use pelagic_files::{BLOCK_SIZE, OpenOptions};
use pelagic_simulated_disk::SimulatedDisk;
use pelagic_storage::{DataDirectory, Owner};

use crate::Seed;
use crate::network::CHAIN;
use crate::properties::{join_input, split_input};

const MAX_COMMIT_COUNT: usize = 8;
/// The commits occupy fewer blocks of each file.
const BLOCK_COUNT: usize = 24;
const HEADER_SIZE: usize = 16;

/// Damage to one file loses no confirmed record, and damage to both loses none without an error. A frame that is edited
/// and has a valid checksum causes no panic.
///
/// The input is one byte per commit, and then four bytes per edit.
pub fn check_mirrors(input: &[u8]) {
    let Some((commits, edits)) = split_input(input) else { return };
    let owner =
        Owner { genesis_hash: CHAIN.genesis.hash, transport_key: CHAIN.file.members[0].transport_key };
    let disk = SimulatedDisk::new(0).get_disk();
    disk.create_directory(Path::new("/data")).unwrap();
    let directory = DataDirectory::open_on(&disk, Path::new("/data"), owner).unwrap();
    let (mut journal, mut expected_records) = directory.open_journal().unwrap();
    for (index, commit) in (0..).zip(commits).take(MAX_COMMIT_COUNT) {
        let (record, replace) = (vec![index; usize::from(commit >> 2) * 100], commit % 4 == 0);
        expected_records.retain(|_| !replace);
        expected_records.push(record.clone());
        journal.commit_records(vec![record], replace).unwrap();
    }
    // It confirms the preceding commit.
    journal.commit_records(Vec::new(), false).unwrap();
    drop(journal);

    let paths = [0, 1].map(|index| PathBuf::from(format!("/data/journal-{index}")));
    let files = paths.map(|path| disk.open_file(&path, OpenOptions::WRITE).unwrap());
    let read_block = |file_index: usize, offset: usize| {
        let mut block = vec![0; BLOCK_SIZE];
        disk.open_for_reading(files[file_index].get_path())
            .and_then(|file| file.read_exact_at(&mut block, offset as u64))
            .unwrap();
        block
    };
    let (mut is_damaged, mut is_forged) = ([false; 2], false);
    for edit in edits.as_chunks::<4>().0.iter().take(2 * BLOCK_COUNT) {
        let [operation, block_index, index, value] = edit.map(usize::from);
        let (file_index, offset) = (operation % 2, block_index % BLOCK_COUNT * BLOCK_SIZE);
        let mut block = read_block(file_index, offset);
        match operation / 2 % 4 {
            0 => block[index] ^= 1 << (value % 8),
            1 => block[index % 8 * 512..].fill(0),
            // A misdirected write.
            2 => block = read_block(value % 2, index % BLOCK_COUNT * BLOCK_SIZE),
            _ => {
                block[index % 32] = value as u8;
                let salt = (offset as u64 | 1 << 63).to_le_bytes();
                let checksum = crc32fast::hash(&[&salt, &block[..12], &block[HEADER_SIZE..]].concat());
                block[12..HEADER_SIZE].copy_from_slice(&checksum.to_le_bytes());
                is_forged = true;
            }
        }
        files[file_index].write_all_at(&block, offset as u64).unwrap();
        is_damaged[file_index] = true;
    }
    match directory.open_journal() {
        Ok((_, records)) => {
            assert!(is_forged || records == expected_records, "{} records are recovered", records.len());
            assert!(directory.open_journal().unwrap().1 == records, "the repair has changed the records");
        }
        Err(error) => assert!(is_forged || is_damaged == [true; 2], "{error}"),
    }
}

pub fn generate_seeds() -> Vec<Seed> {
    let edits: [&[u8]; 3] = [&[], &[0, 1, 20, 0, 2, 2, 0, 0], &[5, 1, 2, 0, 6, 0, 16, 1]];
    edits.map(|edits| ("mirrors", join_input(&[5, 201, 8, 13], edits))).into()
}
