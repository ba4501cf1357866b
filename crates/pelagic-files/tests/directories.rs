//! This is the only test of its process, because it counts the process's syncs.

use std::sync::atomic::Ordering;

use pelagic_files::{FSYNC_COUNT, create_directory};

#[test]
fn syncs_every_ancestor_of_a_directory_that_a_killed_process_created() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().canonicalize().unwrap().join("volume/data");
    std::fs::create_dir_all(&path).unwrap();
    create_directory(&path).unwrap();
    assert_eq!(FSYNC_COUNT.load(Ordering::Relaxed), path.ancestors().skip(1).count() as u64);
}
