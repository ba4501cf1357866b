//! The floor that the erasure record retains beyond the directory of secrets (M4).

use std::fs;
use std::path::Path;

use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::identifiers::ControlLogId;
use pelagic_types::log_file::LogFile;
use pelagic_types::store::SecretStore;

use super::*;
use crate::DataDirectory;
use crate::transfer::{read_archive, write_archive};

fn create_ceremony(log: u64) -> CeremonyId {
    CeremonyId { log: ControlLogId(log), index: 0 }
}

fn format_floor(log: u64) -> String {
    SecretName::Floor(create_ceremony(log)).to_string()
}

fn format_share(log: u64) -> String {
    SecretName::Share { ceremony: create_ceremony(log), root: Hash::ZERO }.to_string()
}

fn create_owner() -> Owner {
    Owner { genesis_hash: Bytes([0; 32]), transport_key: Bytes([0; 32]).into() }
}

fn list_locations(root: &Path) -> Vec<RecordLocation> {
    vec![RecordLocation { prefix: root.join("identity"), is_writable: true }]
}

fn open_directory(root: &Path) -> SecretDirectory {
    fs::create_dir_all(root.join("data/secrets")).unwrap();
    let secrets = SecretDirectory::new(&Disk::REAL, root.join("data/secrets"));
    secrets.open_secrets(create_owner(), list_locations(root), Wrapping::Disabled, None).unwrap();
    secrets
}

/// Deletes the directory of secrets, and returns the names that it has after the next start.
fn restart_without_secrets(root: &Path) -> Vec<String> {
    fs::remove_dir_all(root.join("data/secrets")).unwrap();
    open_directory(root).read_secrets().unwrap().into_iter().map(|(name, _)| name).collect()
}

#[test]
fn floor_survives_a_deletion_only_until_a_share_at_or_above_it_is_stored() {
    // A founder serves, leaves, follows one more epoch, returns, and serves two epochs.
    let steps = [
        (format_floor(0), Some(0)),
        (format_share(0), None),
        (format_floor(1), Some(1)),
        (format_floor(2), Some(2)),
        (format_share(3), None),
        (format_floor(3), None),
        (format_share(4), None),
    ];
    for (last_index, (last_name, expected)) in steps.iter().enumerate() {
        let root = tempfile::tempdir().unwrap();
        let secrets = open_directory(root.path());
        steps[..=last_index].iter().for_each(|(name, _)| secrets.write_secret(name, &[2; 32]).unwrap());
        let expected = Vec::from_iter(expected.map(format_floor));
        assert_eq!(restart_without_secrets(root.path()), expected, "after {last_name}");
        assert_eq!(restart_without_secrets(root.path()), expected, "again after {last_name}");
    }
}

#[test]
fn floor_whose_write_has_failed_is_not_restored() {
    let root = tempfile::tempdir().unwrap();
    let secrets = open_directory(root.path());
    secrets.write_secret(&format_floor(1), &[2; 32]).unwrap();
    fs::create_dir_all(root.path().join("data/secrets").join(format_floor(2)).join("obstacle")).unwrap();
    secrets.write_secret(&format_floor(2), &[2; 32]).unwrap_err();
    assert_eq!(restart_without_secrets(root.path()), [format_floor(1)]);
}

#[test]
fn lost_share_does_not_undo_a_revocation() {
    let root = tempfile::tempdir().unwrap();
    let secrets = open_directory(root.path());
    [format_floor(1), format_share(1)].iter().for_each(|name| secrets.write_secret(name, &[2; 32]).unwrap());
    fs::remove_file(root.path().join("data/secrets").join(format_share(1))).unwrap();
    open_directory(root.path());
    assert_eq!(restart_without_secrets(root.path()), [""; 0]);
}

/// Version 0.4.0 wrote no mark.
#[test]
fn start_retains_an_unmarked_floor_until_the_protocol_erases_it() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("data/secrets")).unwrap();
    let unrecorded = SecretDirectory::new(&Disk::REAL, root.path().join("data/secrets"));
    unrecorded.write_secret(&format_floor(5), &[2; 32]).unwrap();
    open_directory(root.path());
    assert_eq!(restart_without_secrets(root.path()), [format_floor(5)]);
    open_directory(root.path()).erase_secret(&format_floor(5)).unwrap();
    assert_eq!(restart_without_secrets(root.path()), [""; 0]);
}

#[test]
fn conversion_gives_a_floor_only_to_a_directory_with_a_log_and_no_share_from_before_floors() {
    let cases =
        [(3, None, true, 1), (3, None, false, 0), (3, Some(format_share(1)), true, 0), (5, None, true, 0)];
    for (version, share_name, has_log, expected_count) in cases {
        let root = tempfile::tempdir().unwrap();
        let Owner { genesis_hash, transport_key } = create_owner();
        let checksum =
            crc32fast::hash(&serde_json::to_vec(&(version, (), (genesis_hash, transport_key))).unwrap());
        let format = serde_json::json!({
            "version": version, "genesis_hash": genesis_hash, "transport_key": transport_key, "checksum": checksum,
        });
        fs::write(root.path().join("format.json"), format.to_string()).unwrap();
        fs::create_dir(root.path().join("secrets")).unwrap();
        let secrets = SecretDirectory::new(&Disk::REAL, root.path().join("secrets"));
        share_name.iter().for_each(|name| secrets.write_secret(name, &[2; 32]).unwrap());
        fs::create_dir(root.path().join("blobs")).unwrap();
        let directory = DataDirectory::lock(&Disk::REAL, root.path()).unwrap();
        if has_log {
            let file = LogFile { committee: Hash::ZERO, sharing: Hash::ZERO, decisions: Vec::new() };
            file.write_to(&directory, ControlLogId::from_epoch(0)).unwrap();
        }
        let identity_path = root.path().join("identity.json");
        // The first conversion ends at the floor's write, since a directory has the name of its temporary file.
        let temporary_path =
            root.path().join(format!("secrets/{}.tmp", SecretName::Floor(Default::default())));
        fs::create_dir(&temporary_path).unwrap();
        assert_eq!(directory.convert_format(create_owner(), &identity_path).is_err(), expected_count == 1);
        fs::remove_dir(temporary_path).unwrap();
        if directory.has_outdated_format().unwrap() {
            directory.convert_format(create_owner(), &identity_path).unwrap();
        }
        let floor_count = secrets.files.list_blobs("floor-").unwrap().len();
        assert_eq!(floor_count, expected_count, "version {version}, {share_name:?}, has_log {has_log}");
    }
}

#[test]
fn move_leaves_the_retained_floor_only_on_the_new_host() {
    let hosts = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [old_root, new_root] = hosts.each_ref().map(|host| host.path());
    hosts.iter().for_each(|host| fs::create_dir(host.path().join("data")).unwrap());
    let directory = DataDirectory::open(&old_root.join("data"), create_owner()).unwrap();
    directory.open_secrets(create_owner(), list_locations(old_root), Wrapping::Disabled).unwrap();
    directory.write_secret(&format_floor(1), &[2; 32]).unwrap();
    let mut stream = Vec::new();
    write_archive(&old_root.join("data"), list_locations(old_root), 0, &mut stream).unwrap();
    read_archive(&stream[..], &new_root.join("data"), list_locations(new_root)).unwrap();
    assert_eq!([old_root, new_root].map(restart_without_secrets), [vec![], vec![format_floor(1)]]);
}

#[test]
fn retained_floor_survives_a_failed_move_and_a_move_back() {
    let hosts = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first_root, second_root] = hosts.each_ref().map(|host| host.path());
    let move_directory = |source: &Path, target: &Path| {
        let mut stream = Vec::new();
        write_archive(&source.join("data"), list_locations(source), 0, &mut stream).unwrap();
        fs::create_dir(target.join("data")).unwrap();
        read_archive(&stream[..], &target.join("data"), list_locations(target)).unwrap();
        fs::remove_dir_all(source.join("data")).unwrap();
        open_directory(target);
    };
    fs::create_dir(first_root.join("data")).unwrap();
    DataDirectory::open(&first_root.join("data"), create_owner()).unwrap();
    open_directory(first_root).write_secret(&format_floor(1), &[2; 32]).unwrap();
    write_archive(&first_root.join("data"), list_locations(first_root), 0, std::io::sink()).unwrap();
    move_directory(first_root, second_root);
    move_directory(second_root, first_root);
    assert!(open_directory(second_root).read_secrets().unwrap().is_empty());
    assert_eq!(restart_without_secrets(first_root), [format_floor(1)]);
}
