//! The file that makes a binary hand over to its successor at every start, and the certificate that justifies it.

use std::path::{Path, PathBuf};

use pelagic_certificate::{Certificate, FinalCertificate, decode_hex, encode_hex};
use serde::{Deserialize, Serialize};

use crate::files::{
    FileError, allow_missing, delete_file, read_json_file, sync_parent_directory, write_json,
};

const FILE_NAME: &str = "upgrade-v1.json";
/// The wire version of release 0.2, whose record has only `final_height`.
const LEGACY_WIRE_VERSION: u32 = 3;

/// Earlier releases read this file, so fields may only be added.
#[derive(Serialize, Deserialize)]
pub struct UpgradeRecord {
    /// The `upgrade_height` that was final at the switch.
    pub final_height: u64,
    /// The wire version that the node has left.
    wire_version: Option<u32>,
    /// The final certificate of `final_height`, in hexadecimal.
    certificate: Option<String>,
    /// The wire version to which the node has switched.
    next_wire_version: Option<u32>,
    /// The `upgrade_binary` of that switch.
    pub binary: Option<PathBuf>,
}

impl UpgradeRecord {
    /// Returns the record of leaving `wire_version` at the height of `certificate`.
    pub fn new(wire_version: u32, certificate: &FinalCertificate) -> Self {
        Self {
            certificate: Some(encode_hex(&certificate.encode())),
            ..Self::without_certificate(wire_version, certificate.body.height)
        }
    }

    /// Like [`Self::new`], for a node that has no certificate of `final_height`.
    pub fn without_certificate(wire_version: u32, final_height: u64) -> Self {
        Self {
            final_height,
            wire_version: Some(wire_version),
            certificate: None,
            next_wire_version: None,
            binary: None,
        }
    }

    /// JSON cannot hold a `binary` that is not UTF-8, so the record omits it.
    pub fn with_successor(self, wire_version: u32, binary: &Path) -> Self {
        Self { next_wire_version: Some(wire_version), binary: binary.to_str().map(PathBuf::from), ..self }
    }

    /// Returns `None` if the record is missing or corrupt. The old binary then refuses converted data by its version.
    pub fn read_from(data_directory: &Path) -> Result<Option<Self>, FileError> {
        let path = get_path(data_directory);
        let check_height = |record: Self| {
            let height = record.decode_certificate().map(|certificate| certificate.body.height);
            if record.certificate.is_some() && height != Some(record.final_height) {
                return Err(FileError::invalid(&path, "certificate is not that of final_height"));
            }
            Ok(record)
        };
        match allow_missing(
            read_json_file(&path).map_err(FileError::classify_read_error).and_then(check_height),
        ) {
            Err(error @ FileError::Invalid { .. }) => {
                tracing::warn!(%error, "ignoring the corrupt record of the last upgrade");
                Ok(None)
            }
            result => result,
        }
    }

    /// Durably replaces the record of `data_directory`.
    pub fn write_to(&self, data_directory: &Path) -> Result<(), FileError> {
        write_json(&get_path(data_directory), self)
    }

    /// Durably deletes the record of `data_directory`.
    pub fn delete_from(data_directory: &Path) -> Result<(), FileError> {
        let path = get_path(data_directory);
        delete_file(&path)?;
        sync_parent_directory(&path)
    }

    /// Returns the wire version that the node has left.
    pub fn get_wire_version(&self) -> u32 {
        self.wire_version.unwrap_or(LEGACY_WIRE_VERSION)
    }

    /// Returns the lowest wire version that the node may run after the recorded switch.
    pub fn get_next_wire_version(&self) -> u32 {
        self.next_wire_version.unwrap_or(self.get_wire_version().saturating_add(1))
    }

    /// Returns whether the process that switched has written it, and not a successor that was started by hand.
    pub(crate) fn has_successor(&self) -> bool {
        self.next_wire_version.is_some()
    }

    /// Returns the certificate of `final_height`, which is not verified.
    pub fn decode_certificate(&self) -> Option<Certificate> {
        Certificate::decode(&decode_hex(self.certificate.as_ref()?).ok()?).ok()
    }
}

fn get_path(data_directory: &Path) -> PathBuf {
    data_directory.join(FILE_NAME)
}
