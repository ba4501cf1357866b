//! The stream that the new host of `pelagic migrate` receives.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use pelagic_protocol::types::identifiers::{CeremonyId, ControlLogId};
use pelagic_protocol::types::secret_name::SecretName;
use pelagic_protocol::types::store::SecretStore;
use pelagic_protocol::{Hash, Store};
use pelagic_storage::data_files::{erase_data_files, list_data_files};
use pelagic_storage::transfer::{read_archive, read_owner, write_archive};
use pelagic_storage::{DataDirectory, Fence, Owner, RecordLocation, Wrapping};
use tar::Header;

use crate::Seed;
use crate::network::CHAIN;
use crate::properties::decode_bounded;

const TAR_BLOCK_SIZE: usize = 512;
const TRANSFER_ID: u64 = 7;
const RECORD_FILE: &str = "transfer-v1.json";

/// The content of each relative path.
type Files = BTreeMap<PathBuf, Vec<u8>>;

/// A stream, and the result of [`read_files`] on its sender.
static ORIGINAL: LazyLock<(Vec<u8>, Files)> = LazyLock::new(|| {
    let root = create_host();
    let path = root.path().join("data");
    let owner =
        Owner { genesis_hash: CHAIN.genesis.hash, transport_key: CHAIN.file.members[0].transport_key };
    let directory = DataDirectory::open(&path, owner).unwrap();
    directory.open_secrets(owner, list_locations(root.path()), Wrapping::Disabled).unwrap();
    let [erased_name, live_name] = [0, 1].map(|log| {
        let ceremony = CeremonyId { log: ControlLogId(log), index: 0 };
        SecretName::Share { ceremony, root: Hash::ZERO }.to_string()
    });
    [&erased_name, &live_name].iter().for_each(|name| directory.write_secret(name, &[2; 32]).unwrap());
    directory.erase_secret(&erased_name).unwrap();
    // Its path exceeds the 100 bytes of a tar header.
    directory.write_blob(&format!("bundle-{0}-{0}", "ab".repeat(32)), b"bundle").unwrap();
    fs::create_dir_all(path.join("history")).unwrap();
    let sparse_file = fs::File::create(path.join("history/ends-v1.bin")).unwrap();
    sparse_file.write_all_at(b"after a hole", 1 << 16).unwrap();
    // The journal would be most of the stream, and the receiver does not parse it.
    for file in list_data_files(&path).unwrap() {
        if file.file_name().unwrap().to_string_lossy().starts_with("journal") {
            fs::write(file, b"journal").unwrap();
        }
    }
    let mut stream = Vec::new();
    write_archive(&path, list_locations(root.path()), TRANSFER_ID, &mut stream).unwrap();
    (stream, read_files(&path))
});

/// A stream writes only inside the data directory, and leaves its fence. One with a digest is accepted only with the
/// sender's files, and what a refused one has left can be erased.
pub fn check_transfer(input: &[u8]) {
    let (root, stream) = (create_host(), repair_checksums(input));
    let (directory, fence) = (root.path().join("data"), Fence::Receiving { transfer_id: Some(TRANSFER_ID) });
    fence.write_to(&directory).unwrap();
    let (fence_content, original_files) = (fs::read(Fence::locate_file(&directory)).unwrap(), &ORIGINAL.1);
    let result =
        decode_bounded(&stream, |stream| read_archive(stream, &directory, list_locations(root.path())));
    for name in fs::read_dir(root.path()).unwrap().map(|entry| entry.unwrap().file_name()) {
        assert!(name == "data" || name.to_string_lossy().starts_with("identity"), "{name:?} is outside");
    }
    assert_eq!(fs::read(Fence::locate_file(&directory)).unwrap(), fence_content);
    if result.is_ok() {
        read_owner(&directory).unwrap();
        let record: serde_json::Value =
            serde_json::from_slice(&fs::read(directory.join(RECORD_FILE)).unwrap()).unwrap_or_default();
        assert!(record["digest"].is_null() || read_files(&directory) == *original_files);
    } else {
        erase_data_files(&directory).unwrap();
        assert_eq!(list_data_files(&directory).unwrap(), [""; 0].map(PathBuf::from));
    }
}

fn create_host() -> tempfile::TempDir {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir(root.path().join("data")).unwrap();
    root
}

fn list_locations(root: &Path) -> Vec<RecordLocation> {
    vec![RecordLocation { prefix: root.join("identity"), is_writable: true }]
}

/// Omits the files that differ between two hosts, and the temporary ones.
fn read_files(directory: &Path) -> Files {
    let mut paths = list_data_files(directory).unwrap();
    paths.retain(|path| {
        ![RECORD_FILE, "origin-v1.json", ".tmp"].iter().any(|suffix| path.to_string_lossy().ends_with(suffix))
    });
    paths.iter().map(|path| (path.strip_prefix(directory).unwrap().into(), fs::read(path).unwrap())).collect()
}

/// Gives each tar header of `input` its checksum, which would otherwise reject most mutations.
fn repair_checksums(input: &[u8]) -> Vec<u8> {
    let mut stream = input.to_vec();
    for block in stream.chunks_exact_mut(TAR_BLOCK_SIZE) {
        let mut header = Header::from_byte_slice(block).clone();
        if header.as_gnu().is_some() || header.as_ustar().is_some() {
            header.set_cksum();
            block.copy_from_slice(header.as_bytes());
        }
    }
    stream
}

pub(crate) fn generate_seeds() -> Vec<Seed> {
    let stream = ORIGINAL.0.clone();
    // Version 0.4.0 sends no digest.
    let mut earlier_stream = stream.clone();
    earlier_stream[stream.windows(6).rposition(|window| window == b"digest").unwrap()] = b'_';
    for stream in [&stream, &earlier_stream] {
        let root = create_host();
        read_archive(&stream[..], &root.path().join("data"), list_locations(root.path())).unwrap();
    }
    vec![("transfer", stream), ("transfer", earlier_stream)]
}
