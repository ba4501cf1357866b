//! One validator's log files, and their replay at a start. It follows `reconfiguration::log`.

use super::log::{Log, LogId, MAX_ENTRY_COUNT, Position};
use super::view::{EpochSharing, View};
use crate::rules::{Rule, Rules};

/// A file that can be corrupt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum PublicFile {
    /// The file with all decisions of this log.
    Log(LogId),
    /// The blob of this entry, or of its roster.
    Entry(Position),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct LogFile {
    /// The sharing of the seal or the certificate that started the log. The genesis log has none.
    first_sharing: Option<Position>,
    /// The first position whose decision the file lacks.
    end: Position,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct LogStore {
    /// By log.
    files: [Option<LogFile>; MAX_ENTRY_COUNT],
    corrupt_file: Option<PublicFile>,
}

impl LogStore {
    /// Overwrites the files that differ between the `previous` view and the `current` one.
    pub fn write_change(&mut self, previous: &View, current: &View, has_applied_entry: bool) {
        if has_applied_entry {
            self.corrupt_file.take_if(|file| *file == PublicFile::Entry(previous.head));
            let first_sharing = self.files[usize::from(previous.log_id)].and_then(|file| file.first_sharing);
            self.write_file(previous.log_id, LogFile { first_sharing, end: current.head });
        }
        if current.log_id != previous.log_id {
            self.write_empty_file(current);
        }
    }

    pub fn iterate_files(&self, log: &Log) -> impl Iterator<Item = PublicFile> {
        self.iterate_logs().flat_map(|(log_id, file)| {
            (log.get_first_position(log_id)..file.end).map(PublicFile::Entry).chain([PublicFile::Log(log_id)])
        })
    }

    /// Replays the logs from `oldest_log`, or from the newest readable one before it, after damage to `corrupt_file`.
    pub fn replay_logs(
        &mut self,
        rules: Rules,
        log: &Log,
        oldest_log: LogId,
        corrupt_file: Option<PublicFile>,
    ) -> View {
        self.corrupt_file = corrupt_file.or(self.corrupt_file);
        let is_readable = |log_id| self.corrupt_file != Some(PublicFile::Log(log_id));
        let stored_logs = self.iterate_logs().map(|(log_id, _)| log_id);
        let first_log = stored_logs.filter(|log_id| *log_id <= oldest_log && is_readable(*log_id)).last();
        let mut view = View::new();
        for (log_id, file) in self.iterate_logs().filter(|(log_id, _)| Some(*log_id) >= first_log) {
            let lacks_seal = log_id != view.log_id && Some(log_id) != first_log;
            if (lacks_seal && rules.is_enabled(Rule::ContiguousReplay))
                || (!is_readable(log_id) && rules.is_enabled(Rule::ReplayEndsAtCorruptLog))
            {
                break;
            }
            if !is_readable(log_id) {
                continue;
            }
            if let Some(sharing) = file.first_sharing.filter(|_| log_id != view.log_id) {
                view.start_log(log, EpochSharing { log_id, sharing });
            }
            while view.head < file.end {
                if self.corrupt_file == Some(PublicFile::Entry(view.head)) {
                    return view;
                }
                view.apply_entry(log);
            }
        }
        if !is_readable(view.log_id) {
            self.write_empty_file(&view);
        }
        view
    }

    fn iterate_logs(&self) -> impl Iterator<Item = (LogId, LogFile)> {
        (0..).zip(&self.files).filter_map(|(log_id, file)| Some((log_id, (*file)?)))
    }

    fn write_empty_file(&mut self, view: &View) {
        self.write_file(view.log_id, LogFile { first_sharing: view.find_newest_sharing(), end: view.head });
    }

    fn write_file(&mut self, log_id: LogId, file: LogFile) {
        self.corrupt_file.take_if(|file| *file == PublicFile::Log(log_id));
        self.files[usize::from(log_id)] = Some(file);
    }
}
