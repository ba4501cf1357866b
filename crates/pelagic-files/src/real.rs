//! The [`FileSystem`] of the operating system.

use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use crate::{Creation, FileError, FileHandle, FileSystem, Metadata, OpenOptions, SyncScope, Task, Worker};

pub(crate) struct RealFileSystem;

impl FileSystem for RealFileSystem {
    fn open_file(&self, path: &Path, options: OpenOptions) -> io::Result<Box<dyn FileHandle>> {
        let mut arguments = File::options();
        arguments
            .read(options.is_readable)
            .write(options.is_writable)
            .create(options.creation != Creation::Never)
            .truncate(options.creation == Creation::Truncate)
            .create_new(options.creation == Creation::Exclusive);
        #[cfg(unix)]
        {
            use std::os::unix::fs::OpenOptionsExt;

            use rustix::fs::OFlags;
            let mut flags = OFlags::empty();
            flags.set(OFlags::NOFOLLOW, !options.follows_link);
            #[cfg(target_os = "linux")]
            flags.set(OFlags::DIRECT, options.is_direct);
            arguments.mode(options.mode).custom_flags(flags.bits().cast_signed());
        }
        Ok(Box::new(arguments.open(path)?))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<Metadata> {
        fs::metadata(path).map(convert_metadata)
    }

    fn list_directory(&self, directory: &Path) -> io::Result<Vec<OsString>> {
        fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name())).collect()
    }

    fn resolve_path(&self, path: &Path) -> io::Result<PathBuf> {
        path.canonicalize()
    }

    fn create_directories(&self, path: &Path) -> io::Result<()> {
        fs::create_dir_all(path)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::hard_link(source, target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn start_worker(&self, name: &str) -> io::Result<Box<dyn Worker>> {
        let ((tasks, pending_tasks), (result_sender, results)) = (mpsc::channel::<Task>(), mpsc::channel());
        let run_tasks = move || pending_tasks.iter().for_each(|task| drop(result_sender.send(task())));
        std::thread::Builder::new().name(name.into()).spawn(run_tasks)?;
        Ok(Box::new(ThreadWorker { tasks, results }))
    }

    fn read_clock(&self) -> Duration {
        static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
        ORIGIN.elapsed()
    }
}

#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
impl FileHandle for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        cfg_select! {
            unix => std::os::unix::fs::FileExt::read_at(self, buffer, offset),
            _ => io::Read::read(&mut seek_file(self, offset)?, buffer),
        }
    }

    fn write_all_at(&self, content: &[u8], offset: u64) -> io::Result<()> {
        cfg_select! {
            unix => std::os::unix::fs::FileExt::write_all_at(self, content, offset),
            _ => io::Write::write_all(&mut seek_file(self, offset)?, content),
        }
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn free_blocks(&self, range: Range<u64>) -> io::Result<()> {
        cfg_select! {
            target_os = "linux" => {
                let flags = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
                Ok(rustix::fs::fallocate(self, flags, range.start, range.end - range.start)?)
            }
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }

    fn sync_changes(&self, scope: SyncScope) -> io::Result<()> {
        match scope {
            SyncScope::Data => self.sync_data(),
            #[cfg(target_os = "linux")]
            SyncScope::FileSystem => Ok(rustix::fs::syncfs(self)?),
            _ => self.sync_all(),
        }
    }

    fn read_metadata(&self) -> io::Result<Metadata> {
        self.metadata().map(convert_metadata)
    }

    fn find_data(&self, offset: u64) -> io::Result<Option<u64>> {
        cfg_select! {
            target_os = "linux" => match rustix::fs::seek(self, rustix::fs::SeekFrom::Data(offset)) {
                Err(rustix::io::Errno::NXIO) => Ok(None),
                result => Ok(Some(result?)),
            },
            _ => Ok((offset < self.metadata()?.len()).then_some(offset)),
        }
    }

    fn evict_cached_blocks(&self, range: Range<u64>) {
        let size = std::num::NonZero::new(range.end - range.start);
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(self, range.start, size, rustix::fs::Advice::DontNeed);
    }

    fn set_owner(&self, owner_id: u32) -> io::Result<()> {
        cfg_select! {
            unix => std::os::unix::fs::fchown(self, Some(owner_id), None),
            _ => Ok(()),
        }
    }

    fn try_lock(&self) -> io::Result<bool> {
        match File::try_lock(self) {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(cause)) => Err(cause),
        }
    }

    fn unlock(&self) {
        let _ = File::unlock(self);
    }
}

#[cfg(not(unix))]
fn seek_file(mut file: &File, offset: u64) -> io::Result<&File> {
    io::Seek::seek(&mut file, io::SeekFrom::Start(offset)).map(|_| file)
}

fn convert_metadata(metadata: fs::Metadata) -> Metadata {
    let (file_id, owner_id) = cfg_select! {
        unix => {{
            use std::os::unix::fs::MetadataExt;
            ((metadata.dev(), metadata.ino()), metadata.uid())
        }}
        _ => ((0, 0), 0),
    };
    Metadata { size: metadata.len(), file_id, owner_id, is_directory: metadata.is_dir() }
}

struct ThreadWorker {
    tasks: mpsc::Sender<Task>,
    results: mpsc::Receiver<Result<(), FileError>>,
}

impl Worker for ThreadWorker {
    fn submit_task(&self, task: Task) {
        self.tasks.send(task).expect("the thread runs while its sender exists");
    }

    fn await_result(&self) -> Result<(), FileError> {
        self.results.recv().expect("the thread answers each task")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DirectoryLock, Disk};

    #[test]
    fn unlock_releases_the_lock_despite_a_copy_of_its_descriptor() {
        let directory = tempfile::tempdir().unwrap();
        let acquire_lock = || DirectoryLock::try_acquire(&Disk::REAL, directory.path()).unwrap();
        let file = File::open(directory.path()).unwrap();
        let _copy = file.try_clone().unwrap();
        let lock =
            DirectoryLock::lock_file(crate::DiskFile::new(&Disk::REAL, directory.path(), Box::new(file)));
        assert!(acquire_lock().is_none());
        drop(lock);
        assert!(acquire_lock().is_some());
    }
}
