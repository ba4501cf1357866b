//! All files and directories of a disk. Copies share what has not changed.

use std::ffi::OsString;
use std::io;
use std::path::{Component, Path};
use std::sync::Arc;

use fastrand::Rng;
use pelagic_files::Metadata;
use rustix::io::Errno;

use crate::Crash;
use crate::directory::{Directory, EntryChange};
use crate::file::File;

/// An index of [`Tree::inodes`].
pub(crate) type InodeId = usize;

const ROOT_ID: InodeId = 0;

#[derive(Clone)]
pub(crate) enum Inode {
    File(File),
    Directory(Directory),
}

#[derive(Clone)]
pub(crate) struct Tree {
    /// A file without a name stays, as its blocks do on a medium.
    inodes: Vec<Arc<Inode>>,
}

impl Tree {
    pub(crate) fn new() -> Self {
        Self { inodes: vec![Arc::new(Inode::Directory(Directory::default()))] }
    }

    pub(crate) fn resolve_path(&self, path: &Path) -> io::Result<InodeId> {
        assert!(path.is_absolute(), "the simulated disk has no working directory for {}", path.display());
        path.components().try_fold(ROOT_ID, |inode_id, component| match component {
            Component::Normal(name) => {
                self.get_directory(inode_id)?.entries.get(name).copied().ok_or(Errno::NOENT.into())
            }
            Component::ParentDir => Err(Errno::INVAL.into()),
            _ => Ok(inode_id),
        })
    }

    pub(crate) fn get_metadata(&self, inode_id: InodeId) -> Metadata {
        let size = self.get_file(inode_id).ok().map(File::get_size);
        Metadata {
            size: size.unwrap_or(0),
            file_id: (0, inode_id as u64),
            owner_id: 0,
            is_directory: size.is_none(),
        }
    }

    pub(crate) fn get_file(&self, inode_id: InodeId) -> io::Result<&File> {
        match &*self.inodes[inode_id] {
            Inode::File(file) => Ok(file),
            Inode::Directory(_) => Err(Errno::ISDIR.into()),
        }
    }

    pub(crate) fn get_file_mut(&mut self, inode_id: InodeId) -> io::Result<&mut File> {
        match Arc::make_mut(&mut self.inodes[inode_id]) {
            Inode::File(file) => Ok(file),
            Inode::Directory(_) => Err(Errno::ISDIR.into()),
        }
    }

    pub(crate) fn get_directory(&self, inode_id: InodeId) -> io::Result<&Directory> {
        match &*self.inodes[inode_id] {
            Inode::Directory(directory) => Ok(directory),
            Inode::File(_) => Err(Errno::NOTDIR.into()),
        }
    }

    /// Adds `inode` under the name `path`.
    pub(crate) fn create_inode(&mut self, path: &Path, inode: Inode) -> io::Result<InodeId> {
        let inode_id = self.inodes.len();
        self.change_entries(inode_id, None, Some(path))?;
        self.inodes.push(Arc::new(inode));
        Ok(inode_id)
    }

    /// Removes and adds a name of `inode_id`. That is atomic only within one directory.
    pub(crate) fn change_entries(
        &mut self,
        inode_id: InodeId,
        removed_path: Option<&Path>,
        added_path: Option<&Path>,
    ) -> io::Result<()> {
        let [removed, added] =
            [removed_path, added_path].map(|path| path.map(|path| self.locate_entry(path)));
        let ((source_id, removed_name), (target_id, added_name)) =
            (removed.transpose()?.unzip(), added.transpose()?.unzip());
        let changes = if source_id == target_id {
            [(source_id, removed_name, added_name), (None, None, None)]
        } else {
            [(source_id, removed_name, None), (target_id, None, added_name)]
        };
        for (directory_id, removed_name, added_name) in changes {
            if let Some(Inode::Directory(directory)) =
                directory_id.map(|id| Arc::make_mut(&mut self.inodes[id]))
            {
                directory.apply_change(EntryChange { inode_id, removed_name, added_name });
            }
        }
        Ok(())
    }

    /// Returns whether that changed anything.
    pub(crate) fn sync_inode(&mut self, inode_id: InodeId) -> bool {
        if self.is_synced(inode_id) {
            return false;
        }
        match Arc::make_mut(&mut self.inodes[inode_id]) {
            Inode::File(file) => file.sync_changes(),
            Inode::Directory(directory) => directory.sync_changes(),
        }
        true
    }

    pub(crate) fn sync_inodes(&mut self) {
        (0..self.inodes.len()).for_each(|inode_id| _ = self.sync_inode(inode_id));
    }

    pub(crate) fn lose_power(&mut self, crash: Crash, rng: &mut Rng) {
        for inode_id in 0..self.inodes.len() {
            if !self.is_synced(inode_id) {
                match Arc::make_mut(&mut self.inodes[inode_id]) {
                    Inode::File(file) => file.lose_power(crash, rng),
                    Inode::Directory(directory) => directory.lose_power(crash, rng),
                }
            }
        }
    }

    pub(crate) fn contains_bytes(&self, pattern: &[u8]) -> bool {
        self.inodes.iter().any(|inode| matches!(&**inode, Inode::File(file) if file.contains_bytes(pattern)))
    }

    fn is_synced(&self, inode_id: InodeId) -> bool {
        match &*self.inodes[inode_id] {
            Inode::File(file) => file.is_synced(),
            Inode::Directory(directory) => directory.is_synced(),
        }
    }

    /// Returns the directory of `path`, and its name there.
    fn locate_entry(&self, path: &Path) -> io::Result<(InodeId, OsString)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        let directory_id = self.resolve_path(parent)?;
        self.get_directory(directory_id).map(|_| (directory_id, name.to_owned()))
    }
}
