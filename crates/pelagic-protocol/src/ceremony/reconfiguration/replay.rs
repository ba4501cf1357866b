//! Reads the stored control logs at startup, any of which may be corrupt.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use pelagic_types::committee::Committee;
use pelagic_types::entry::Entry;
use pelagic_types::identifiers::{ControlLogId, InstanceId, LogPosition};
use pelagic_types::log_file::LogFile;
use pelagic_types::object::{ObjectKind, Origin};
use pelagic_types::statement::QuorumCertificate;
use pelagic_types::store::{Store, tolerate_error};
use pelagic_types::verified::Verified;

use super::applied_log::{AppliedChange, AppliedLog};
use crate::context::Context;

pub(super) struct Replay {
    pub applied: AppliedLog,
    /// The first position beyond all that are on the disk. The replay may have ended below it.
    pub stored_head: LogPosition,
    /// The stored decisions, including those that the replay did not reach.
    pub decisions: BTreeMap<InstanceId, Verified<QuorumCertificate>>,
}

impl Replay {
    /// Replays the stored logs from the start of `certified_logs`, or from the newest readable one before it.
    ///
    /// Final certificates close every log before the end of `certified_logs`, so only those may be left incomplete.
    /// Otherwise the replay ends at a missing or corrupt blob, which is then fetched like any missed entry.
    pub fn read_from(
        context: &Context,
        store: &dyn Store,
        certified_logs: RangeInclusive<ControlLogId>,
    ) -> io::Result<Self> {
        let mut replay = Self {
            applied: AppliedLog::new(context),
            stored_head: LogPosition::default(),
            decisions: BTreeMap::new(),
        };
        let stored = LogFile::list_logs(store)?;
        let (earlier, later) = stored.split_at(stored.partition_point(|id| id <= certified_logs.start()));
        for &id in earlier.iter().rev() {
            replay.load_log(context, store, id, true)?;
            if replay.applied.get_id() >= id {
                break;
            }
        }
        for &id in later {
            replay.load_log(
                context,
                store,
                id,
                id == replay.applied.get_id() || id <= *certified_logs.end(),
            )?;
        }
        // A crash can separate a seal from the file of the log that it starts.
        replay.applied.list_files().iter().try_for_each(|(id, file)| file.write_to(store, *id))?;
        Ok(replay)
    }

    pub fn insert_decisions(&mut self, decisions: impl IntoIterator<Item = Verified<QuorumCertificate>>) {
        self.decisions
            .extend(decisions.into_iter().map(|decision| (decision.statement.get_instance(), decision)));
    }

    /// Reads the decisions of the log `id`, and applies as many as it can if that `is_reachable`.
    fn load_log(
        &mut self,
        context: &Context,
        store: &dyn Store,
        id: ControlLogId,
        is_reachable: bool,
    ) -> io::Result<()> {
        let file = LogFile::read_from(store, id)?;
        let index = file.as_ref().map_or(0, |file| file.decisions.len() as u32);
        self.stored_head = self.stored_head.max(LogPosition { log: id, index });
        let Some(file) = file else { return Ok(()) };
        self.insert_decisions(file.restore_decisions());
        if is_reachable {
            tolerate_error(self.apply_file(context, store, id, file), io::ErrorKind::NotFound)?;
        }
        Ok(())
    }

    fn apply_file(
        &mut self,
        context: &Context,
        store: &dyn Store,
        id: ControlLogId,
        file: LogFile,
    ) -> io::Result<()> {
        let read_committee = |log: &AppliedLog, root| {
            log.find_committee(root).map_or_else(|| Committee::read_from(store, root, Origin::OwnStore), Ok)
        };
        let log = &mut self.applied;
        if id != log.get_id() {
            log.start_log(context, id, read_committee(log, file.committee)?, file.sharing);
        }
        for decision in file.decisions {
            let (_, hash) = decision.get_decision().ok_or(io::ErrorKind::InvalidData)?;
            let entry = Entry::read_from(store, hash, Origin::OwnStore)?;
            let receivers =
                entry.get_open_header().map(|header| read_committee(log, header.receivers)).transpose()?;
            log.record_change(AppliedChange::Replayed(entry.clone()));
            log.apply_decision(context, decision, entry, receivers);
        }
        Ok(())
    }
}
