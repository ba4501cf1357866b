//! Controls the `LD_PRELOAD` library in `shim.c`.

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    path::{Path, PathBuf},
};

use crate::preload::Preload;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const EIO: i64 = 5;
const ENOSPC: i64 = 28;

/// The faults that the library injects at present.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ShimFaults {
    /// Added to every sync.
    pub sync_delay_ms: u64,
    /// Syncs fail with `EIO`.
    pub fail_syncs: bool,
    /// Writes fail with `ENOSPC`.
    pub fail_writes: bool,
    /// Added to the wall clock.
    pub clock_offset_seconds: i64,
    /// Syncs succeed without making anything durable.
    pub ignore_syncs: bool,
    /// The process is killed at this crash point, counted from 1; 0 disables crashes.
    pub crash_point: u64,
}

/// The library's files for one process.
pub struct Shim {
    directory: PathBuf,
    data_directory: PathBuf,
}

impl Shim {
    /// Writes the library and its control file to `directory`. Both paths must be canonical.
    pub fn install(directory: &Path, data_directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        fs::write(directory.join("shim.so"), LIBRARY)?;
        fs::write(directory.join("undo"), [])?;
        let shim = Self { directory: directory.to_owned(), data_directory: data_directory.to_owned() };
        shim.set_faults(ShimFaults::default())?;
        Ok(shim)
    }

    /// Returns the library and its variables. `crash_exempt` is `PELAGIC_SHIM_CRASH_EXEMPT`.
    pub fn build_preload(&self, crash_exempt: &str) -> Preload {
        let directory = self.directory.display();
        let variables = vec![
            format!("PELAGIC_SHIM_CONTROL={directory}/control"),
            format!("PELAGIC_SHIM_UNDO={directory}/undo"),
            format!("PELAGIC_SHIM_DATA={}", self.data_directory.display()),
            format!("PELAGIC_SHIM_CRASH_EXEMPT={crash_exempt}"),
        ];
        Preload { path: self.directory.join("shim.so"), variables }
    }

    /// Applies `faults` to the running process and to later ones.
    pub fn set_faults(&self, faults: ShimFaults) -> io::Result<()> {
        let fields = [
            faults.sync_delay_ms as i64 * 1000,
            i64::from(faults.fail_syncs) * EIO,
            i64::from(faults.fail_writes) * ENOSPC,
            faults.clock_offset_seconds,
            i64::from(faults.ignore_syncs),
            faults.crash_point as i64,
        ];
        // The process maps the file, so it is overwritten in place.
        let path = self.directory.join("control");
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
        file.write_all(fields.map(i64::to_ne_bytes).as_flattened())
    }

    /// Reverts every write that no sync covers, and returns their count. The process must have exited.
    pub fn drop_unsynced_writes(&self) -> io::Result<usize> {
        super::power_loss::drop_unsynced_writes(&self.directory.join("undo"), &self.data_directory)
    }
}
