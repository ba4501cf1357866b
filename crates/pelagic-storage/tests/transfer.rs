//! The receiving side of `pelagic migrate`.

use pelagic_storage::Fence;
use pelagic_storage::data_files::{erase_data_files, has_data};
use pelagic_storage::transfer::read_archive;
use tar::{Builder, Header};

#[test]
fn entry_that_no_validator_creates_is_refused_and_leaves_a_copy_that_can_be_erased() {
    for name in ["history/notes.txt", "blobs/epochs.d/zz/log-1", "blobs/log-1/log-2", "fence.json"] {
        let (directory, fence) = (tempfile::tempdir().unwrap(), Fence::Receiving { transfer_id: Some(1) });
        fence.write_to(directory.path()).unwrap();
        let mut builder = Builder::new(Vec::new());
        for name in ["secrets/launch", name] {
            let mut header = Header::new_gnu();
            header.set_size(7);
            header.set_mode(0o600);
            builder.append_data(&mut header, name, &b"content"[..]).unwrap();
        }
        let error =
            read_archive(&builder.into_inner().unwrap()[..], directory.path(), Vec::new()).unwrap_err();
        assert!(error.to_string().contains(&format!("unexpected entry {name:?}")), "{error}");
        erase_data_files(directory.path()).unwrap();
        assert!(!has_data(directory.path()).unwrap());
        assert!(matches!(Fence::read_from(directory.path()).unwrap(), Some(Fence::Receiving { .. })));
    }
}
