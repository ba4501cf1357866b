//! The entries of one directory, and the changes that no sync has covered.

use std::collections::BTreeMap;
use std::ffi::OsString;

use fastrand::Rng;

use crate::Crash;
use crate::tree::InodeId;

pub(crate) type Entries = BTreeMap<OsString, InodeId>;

/// An atomic change. A rename has both names.
#[derive(Clone)]
pub(crate) struct EntryChange {
    pub(crate) inode_id: InodeId,
    pub(crate) removed_name: Option<OsString>,
    pub(crate) added_name: Option<OsString>,
}

impl EntryChange {
    fn apply_to(&self, entries: &mut Entries) {
        if let Some(name) = &self.removed_name
            && entries.get(name) == Some(&self.inode_id)
        {
            entries.remove(name);
        }
        entries.extend(self.added_name.clone().map(|name| (name, self.inode_id)));
    }
}

#[derive(Clone, Default)]
pub(crate) struct Directory {
    pub(crate) entries: Entries,
    durable_entries: Entries,
    unsynced_changes: Vec<EntryChange>,
}

impl Directory {
    pub(crate) fn apply_change(&mut self, change: EntryChange) {
        change.apply_to(&mut self.entries);
        self.unsynced_changes.push(change);
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.unsynced_changes.is_empty()
    }

    pub(crate) fn sync_changes(&mut self) {
        self.unsynced_changes.drain(..).for_each(|change| change.apply_to(&mut self.durable_entries));
    }

    pub(crate) fn lose_power(&mut self, crash: Crash, rng: &mut Rng) {
        self.unsynced_changes.retain(|_| match crash {
            Crash::DropUnsynced => false,
            Crash::Random => rng.bool(),
            Crash::Kill | Crash::DestroyUnsynced => true,
        });
        self.sync_changes();
        self.entries.clone_from(&self.durable_entries);
    }
}
