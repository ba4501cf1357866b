//! The simulated disk keeps what was synced, and shows each fault that the rules F1 to F4 permit.

use std::collections::BTreeSet;
use std::path::Path;

use pelagic_files::{BLOCK_SIZE, Creation, Disk, DiskFile, OpenOptions};
use pelagic_simulated_disk::{Crash, Damage, SimulatedDisk};

const SEED_COUNT: u64 = 400;

fn open_file(disk: &Disk, path: &str) -> DiskFile {
    disk.open_file(Path::new(path), OpenOptions { creation: Creation::IfMissing, ..OpenOptions::READ_WRITE })
        .unwrap()
}

/// Returns a disk with the durable files `/a` and `/b`, each of two blocks of ones.
fn create_disk(seed: u64) -> (SimulatedDisk, [DiskFile; 2]) {
    let disk = SimulatedDisk::new(seed);
    let files = ["/a", "/b"].map(|path| open_file(&disk.get_disk(), path));
    files.iter().for_each(|file| file.write_all_at(&[1; 2 * BLOCK_SIZE], 0).unwrap());
    disk.sync_everything();
    (disk, files)
}

fn classify_block(disk: &SimulatedDisk, path: &str, block_index: usize) -> &'static str {
    let mut block = [0; BLOCK_SIZE];
    let result =
        open_file(&disk.get_disk(), path).read_exact_at(&mut block, (block_index * BLOCK_SIZE) as u64);
    match Vec::from_iter(BTreeSet::from(block))[..] {
        _ if result.is_err() => "unreadable",
        [0] => "zeros",
        [1] => "old",
        [2] => "new",
        [1, 2] => "torn",
        _ => "garbage",
    }
}

#[test]
fn power_loss_gives_every_result_only_to_an_unsynced_block() {
    let (disk, [file, _]) = create_disk(0);
    file.write_all_at(&[2; BLOCK_SIZE], 0).unwrap();
    let disks = Vec::from_iter((0..SEED_COUNT).map(|_| disk.restart_disk(Crash::Random)));
    let list_results =
        |index| BTreeSet::from_iter(disks.iter().map(|disk| classify_block(disk, "/a", index)));
    assert_eq!(list_results(0), ["garbage", "new", "old", "torn", "unreadable", "zeros"].into());
    assert_eq!(list_results(1), ["old"].into());
    let killed = disk.restart_disk(Crash::Kill);
    assert_eq!(classify_block(&killed, "/a", 0), "new");
    assert_eq!(classify_block(&killed.restart_disk(Crash::DropUnsynced), "/a", 0), "old");
    file.sync_data().unwrap();
    assert_eq!(classify_block(&disk.restart_disk(Crash::DestroyUnsynced), "/a", 0), "new");
}

#[test]
fn power_loss_keeps_any_subset_of_the_unsynced_entries() {
    let (simulated, _) = create_disk(0);
    let (disk, root) = (simulated.get_disk(), Path::new("/"));
    open_file(&disk, "/c").sync_all().unwrap();
    disk.rename_file(Path::new("/a"), Path::new("/d")).unwrap();
    let list_results =
        || {
            BTreeSet::from_iter((0..SEED_COUNT).map(|_| {
                simulated.restart_disk(Crash::Random).get_disk().list_directory(root).unwrap().concat()
            }))
        };
    assert_eq!(Vec::from_iter(list_results()), ["ab", "abc", "db", "dbc"]);
    disk.sync_directory(root).unwrap();
    assert_eq!(Vec::from_iter(list_results()), ["dbc"]);
}

#[test]
fn failed_sync_is_reported_once_per_handle_and_no_later_sync_repeats_its_writes() {
    let durable_results = BTreeSet::from_iter((0..SEED_COUNT).map(|seed| {
        let (disk, [file, _]) = create_disk(seed);
        let other_handle = open_file(&disk.get_disk(), "/a");
        file.write_all_at(&[2; BLOCK_SIZE], 0).unwrap();
        let has_failed = disk.fail_change(0);
        let results = [&file, &file, &other_handle, &other_handle].map(|file| file.sync_data().is_ok());
        assert_eq!((results, has_failed()), ([false, true, false, true], true));
        assert_eq!(classify_block(&disk, "/a", 0), "new");
        let durable_result = classify_block(&disk.restart_disk(Crash::DropUnsynced), "/a", 0);
        file.evict_cached_blocks(0..0);
        assert_eq!(classify_block(&disk, "/a", 0), durable_result);
        durable_result
    }));
    assert!(durable_results.is_superset(&["old", "new", "torn"].into()), "{durable_results:?}");
}

#[test]
fn concurrent_syncs_complete_in_either_order() {
    let (disk, [first, second]) = create_disk(0);
    let write_durably =
        |file: DiskFile| move || file.write_all_at(&[2; BLOCK_SIZE], 0).and_then(|()| file.sync_data());
    let worker = disk.get_disk().start_worker("test", Path::new("/a")).unwrap();
    let (result, points) =
        disk.record_crash_points(|| worker.run_concurrently(write_durably(first), write_durably(second)));
    result.unwrap();
    let classify_files = |disk| ["/a", "/b"].map(|path| classify_block(&disk, path, 0));
    let results = BTreeSet::from_iter(
        (0..SEED_COUNT).map(|seed| classify_files(points[1].restart_disk(Crash::Random, seed))),
    );
    assert!(results.is_superset(&[["old", "new"], ["new", "old"], ["torn", "old"]].into()), "{results:?}");
    assert_eq!(classify_files(disk.restart_disk(Crash::DestroyUnsynced)), ["new"; 2]);
}

#[test]
fn deleted_file_stays_on_the_medium_until_an_overwrite_is_synced() {
    for is_synced in [false, true] {
        let (disk, [file, _]) = create_disk(0);
        file.write_all_at(b"secret", 0).and_then(|()| file.sync_data()).unwrap();
        file.write_all_at(&[0; 6], 0).unwrap();
        if is_synced {
            file.sync_data().unwrap();
        }
        disk.get_disk().delete_file(file.get_path()).unwrap();
        assert_eq!(disk.contains_bytes(b"secret"), !is_synced);
    }
}

#[test]
fn reads_zeros_only_for_the_unreadable_block_and_past_the_end() {
    let file = create_file_with_unreadable_block();
    let mut buffer = vec![9; 3 * BLOCK_SIZE];
    assert!(!file.read_readable_blocks(&mut buffer, 100).unwrap());
    assert_eq!(buffer, [&[1; BLOCK_SIZE - 100][..], &[0; BLOCK_SIZE], &[1; BLOCK_SIZE], &[0; 100]].concat());
}

#[test]
fn write_repairs_an_unreadable_block_and_preserves_the_others() {
    for offset in [BLOCK_SIZE - 5, BLOCK_SIZE, BLOCK_SIZE + 100, 2 * BLOCK_SIZE - 10, 2 * BLOCK_SIZE - 5] {
        assert!(create_file_with_unreadable_block().write_all_at(&[2; 10], offset as u64).is_err());
        let file = create_file_with_unreadable_block();
        assert!(!file.write_over_unreadable_blocks(&[2; 10], offset as u64).unwrap());
        let mut expected = [[1; BLOCK_SIZE], [0; BLOCK_SIZE], [1; BLOCK_SIZE]].concat();
        expected[offset..offset + 10].fill(2);
        assert!(file.read_content(u64::MAX).unwrap() == expected, "offset {offset}");
    }
}

/// Returns three blocks of ones, of which the second is unreadable.
fn create_file_with_unreadable_block() -> DiskFile {
    let (disk, [file, _]) = create_disk(0);
    file.write_all_at(&[1; BLOCK_SIZE], 2 * BLOCK_SIZE as u64).unwrap();
    disk.damage_block("/a", 1, Damage::Unreadable);
    file
}
