//! The calls by which a starting node opens its data directory.

use std::path::Path;

use pelagic_simulated_disk::SimulatedDisk;
use pelagic_storage::{DataDirectory, Owner, RecordLocation, Wrapping};
use serde_json::json;

use crate::explorer::StoreResult;

pub const VALIDATOR_PATH: &str = "/simulated/validator";
pub const DATA_PATH: &str = "/simulated/validator/data";
const IDENTITY_PATH: &str = "/simulated/validator/identity.json";

/// Opens or creates the data directory of a fixed owner.
pub fn open_directory(disk: &SimulatedDisk) -> StoreResult<DataDirectory> {
    open_directory_of(disk, create_owner(), Wrapping::Disabled)
}

pub fn create_owner() -> Owner {
    serde_json::from_value(json!({"genesis_hash": "11".repeat(32), "transport_key": "22".repeat(32)}))
        .unwrap()
}

/// Opens the data directory and its history, and converts an outdated one. The journal stays closed.
pub fn open_directory_of(
    disk: &SimulatedDisk,
    owner: Owner,
    wrapping: Wrapping,
) -> StoreResult<DataDirectory> {
    let (disk, identity_path) = (disk.get_disk(), Path::new(IDENTITY_PATH));
    disk.create_directory(Path::new(DATA_PATH))?;
    let directory = DataDirectory::open_on(&disk, Path::new(DATA_PATH), owner)?;
    if let Some(anchor) = directory.read_anchor()? {
        directory.bind_anchor(&anchor)?;
    }
    if directory.has_outdated_format()? {
        directory.convert_format(owner, identity_path)?;
    }
    let location = RecordLocation { prefix: identity_path.with_extension(""), is_writable: true };
    directory.open_secrets(owner, vec![location], wrapping)?;
    Ok(directory)
}
