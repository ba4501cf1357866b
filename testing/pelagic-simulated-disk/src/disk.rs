//! The interface by which a test controls a disk.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::ThreadId;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use pelagic_files::{Creation, Disk, OpenOptions};
use rustix::io::Errno;

use crate::tree::{InodeId, Tree};
use crate::{Crash, CrashPoint, Damage};

/// The system call of an [`Operation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are those of system calls")]
pub enum OperationKind {
    Read,
    Write,
    Resize,
    Sync,
    Create,
    Rename,
    Link,
    Remove,
}

/// A call that reads a file's content or changes the disk.
#[derive(Clone, Debug)]
pub struct Operation<'a> {
    /// The system call.
    pub kind: OperationKind,
    /// The path by which the file was opened, or the target of a rename or link.
    pub path: &'a Path,
    /// The bytes of a read or write.
    pub range: Range<u64>,
}

type Interceptor = Arc<dyn Fn(&Operation) -> io::Result<()> + Send + Sync>;

/// An in-memory disk. Its clones are the same disk.
#[derive(Clone)]
pub struct SimulatedDisk(pub(crate) Arc<Mutex<State>>);

pub(crate) struct State {
    pub(crate) tree: Tree,
    pub(crate) rng: Rng,
    pub(crate) interceptor: Option<Interceptor>,
    /// That of [`SimulatedDisk::fail_change`].
    pub(crate) failure_injector: Option<Interceptor>,
    pub(crate) locked_inodes: BTreeSet<InodeId>,
    /// The number of failed syncs of each file.
    pub(crate) sync_failure_counts: BTreeMap<InodeId, u64>,
    /// The syncs of each thread that has submitted a task to a worker, and has not awaited its result.
    pub(crate) deferred_syncs: HashMap<ThreadId, Vec<InodeId>>,
    pub(crate) clock: Duration,
    pub(crate) sync_duration: Duration,
    /// Present during [`SimulatedDisk::record_crash_points`].
    crash_points: Option<Vec<CrashPoint>>,
}

impl State {
    pub(crate) fn record_crash_point(&mut self, describe_change: impl FnOnce() -> String) {
        if let Some(crash_points) = &mut self.crash_points {
            crash_points.push(CrashPoint { tree: self.tree.clone(), description: describe_change() });
        }
    }
}

impl SimulatedDisk {
    /// Returns a disk with an empty root directory. `seed` decides its faults.
    pub fn new(seed: u64) -> Self {
        Self::from_tree(Tree::new(), Rng::with_seed(seed))
    }

    /// Returns the handle that a store takes.
    pub fn get_disk(&self) -> Disk {
        Disk::new(Arc::new(self.clone()))
    }

    /// Runs `operation`, and returns its result with the state after each change that it made.
    pub fn record_crash_points<T>(&self, operation: impl FnOnce() -> T) -> (T, Vec<CrashPoint>) {
        self.0.lock().crash_points = Some(Vec::new());
        let result = operation();
        (result, self.0.lock().crash_points.take().expect("calls are not nested"))
    }

    /// Returns the current state.
    pub fn capture_crash_point(&self) -> CrashPoint {
        CrashPoint { tree: self.0.lock().tree.clone(), description: "the last operation".into() }
    }

    /// Returns an independent disk with what `crash` would now leave.
    pub fn restart_disk(&self, crash: Crash) -> Self {
        let seed = self.0.lock().rng.u64(..);
        self.capture_crash_point().restart_disk(crash, seed)
    }

    /// Calls `interceptor` before each [`Operation`], which fails with its error. It may block.
    ///
    /// A write that fails with `ENOSPC` stores a random prefix, and a failed sync loses writes as F4 permits.
    pub fn set_interceptor(
        &self,
        interceptor: impl Fn(&Operation) -> io::Result<()> + Send + Sync + 'static,
    ) {
        self.0.lock().interceptor = Some(Arc::new(interceptor));
    }

    /// Undoes [`Self::set_interceptor`].
    pub fn clear_interceptor(&self) {
        self.0.lock().interceptor = None;
    }

    /// Makes one change fail, after `change_count` others. Returns a function that tells whether it has failed.
    pub fn fail_change(&self, change_count: usize) -> impl Fn() -> bool + use<> {
        let counter = Arc::new(AtomicUsize::new(0));
        let shared_counter = counter.clone();
        self.0.lock().failure_injector = Some(Arc::new(move |operation| match operation.kind {
            OperationKind::Read => Ok(()),
            _ if shared_counter.fetch_add(1, Ordering::Relaxed) != change_count => Ok(()),
            OperationKind::Write | OperationKind::Create => Err(Errno::NOSPC.into()),
            _ => Err(Errno::IO.into()),
        }));
        move || counter.load(Ordering::Relaxed) > change_count
    }

    /// Sets how far each sync advances the clock. Concurrent syncs advance it once.
    pub fn set_sync_duration(&self, sync_duration: Duration) {
        self.0.lock().sync_duration = sync_duration;
    }

    /// Damages the block `block_index` of the existing file `path`.
    pub fn damage_block(&self, path: impl AsRef<Path>, block_index: u64, damage: Damage) {
        let State { tree, rng, .. } = &mut *self.0.lock();
        let file = tree.resolve_path(path.as_ref()).and_then(|inode_id| tree.get_file_mut(inode_id));
        file.expect("path is a file").damage_block(block_index, damage, rng);
    }

    /// Returns whether one block of the medium may contain `pattern`, including the blocks of deleted files.
    pub fn contains_bytes(&self, pattern: &[u8]) -> bool {
        self.0.lock().tree.contains_bytes(pattern)
    }

    /// Returns the path and size of each file below `directory`.
    pub fn list_files(&self, directory: impl AsRef<Path>) -> Vec<(PathBuf, u64)> {
        let (disk, mut files) = (self.get_disk(), Vec::new());
        for name in disk.list_directory(directory.as_ref()).expect("directory exists") {
            let path = directory.as_ref().join(name);
            match disk.find_metadata(&path).ok().flatten().expect("the entry exists") {
                metadata if metadata.is_directory => files.extend(self.list_files(path)),
                metadata => files.push((path, metadata.size)),
            }
        }
        files
    }

    /// Copies the real directory `source` to `target`, and syncs the whole disk.
    pub fn import_directory(&self, source: &Path, target: &Path) -> io::Result<()> {
        let disk = self.get_disk();
        for entry in walkdir::WalkDir::new(source).sort_by_file_name() {
            let entry = entry?;
            let path = target.join(entry.path().strip_prefix(source).expect("the walk starts at source"));
            if entry.file_type().is_dir() {
                disk.create_unsynced_directory(&path)?;
            } else {
                let file = disk
                    .open_file(&path, OpenOptions { creation: Creation::Truncate, ..OpenOptions::WRITE })?;
                file.write_all_at(&std::fs::read(entry.path())?, 0)?;
            }
        }
        self.sync_everything();
        Ok(())
    }

    /// Makes every change durable, as the kernel does some seconds after it.
    pub fn sync_everything(&self) {
        self.0.lock().tree.sync_inodes();
    }

    pub(crate) fn from_tree(tree: Tree, rng: Rng) -> Self {
        Self(Arc::new(Mutex::new(State {
            tree,
            rng,
            interceptor: None,
            failure_injector: None,
            locked_inodes: BTreeSet::new(),
            sync_failure_counts: BTreeMap::new(),
            deferred_syncs: HashMap::new(),
            clock: Duration::ZERO,
            sync_duration: Duration::ZERO,
            crash_points: None,
        })))
    }
}
