//! Fetches the decisions of an ended epoch's control log whose file is corrupt, deleted, or ends before its seal (R6).

use std::io;
use std::sync::Arc;

use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Entry;
use pelagic_types::genesis::Genesis;
use pelagic_types::genesis_seal::GenesisSeal;
use pelagic_types::identifiers::{ControlLogId, LogPosition};
use pelagic_types::log_file::LogFile;
use pelagic_types::message::Request;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::object::{EncodedObject, ObjectId, ObjectKind, Origin};
use pelagic_types::statement::QuorumCertificate;
use pelagic_types::store::{Store, read_stored_certificate};

use crate::context::Context;
use crate::job::JobQueue;
use crate::sync::{Download, Downloader, Objects, Priority};

pub(crate) struct LogRepair {
    log: ControlLogId,
    file: LogFile,
    committee: Option<Arc<Committee>>,
    /// Whether the last Open of `file` is that of a refresh.
    is_refreshing: bool,
}

/// Returns whether `entry` ends its log. `is_refreshing` tracks whether the last Open so far is that of a refresh.
fn is_seal(entry: &Entry, is_refreshing: &mut bool) -> bool {
    if let Some(header) = entry.get_open_header() {
        *is_refreshing = header.find_refresh_source().is_some();
    }
    *entry == Entry::CarryOver || (entry.get_activation().is_some() && !*is_refreshing)
}

/// Returns whether `file` ends before its seal, as a jump over the rest of its epoch leaves it. Its entries must be stored.
pub(crate) fn lacks_seal(store: &dyn Store, file: &LogFile) -> io::Result<bool> {
    let (mut is_refreshing, mut is_sealed) = (false, false);
    for (_, hash) in file.decisions.iter().filter_map(QuorumCertificate::get_decision) {
        is_sealed = is_seal(&*Entry::read_from(store, hash, Origin::OwnStore)?, &mut is_refreshing);
    }
    Ok(!is_sealed)
}

impl LogRepair {
    /// Starts at the first position of `log`, whose epoch has the roots `committee` and `sharing`.
    pub fn new(log: ControlLogId, committee: Hash, sharing: Hash) -> Self {
        let file = LogFile { committee, sharing, decisions: Vec::new() };
        Self { log, file, committee: None, is_refreshing: false }
    }

    /// Takes the committee of `log` from the first certificate of its epoch. Returns `None` if the history lacks that.
    pub fn read_from(store: &dyn Store, genesis: &Genesis, log: ControlLogId) -> io::Result<Option<Self>> {
        let roots = match log.get_epoch() {
            Some(epoch) => read_stored_certificate(store, genesis.schedule.compute_first_height(epoch))?
                .map(|first| (Bytes(first.body.committee_root), Bytes(first.body.transcript_root))),
            None => Some((genesis.committee.get_root(), Hash::ZERO)),
        };
        Ok(roots.map(|(committee, sharing)| Self::new(log, committee, sharing)))
    }

    /// Returns whether `store` has the epoch's first sharing, or the entry that sealed the genesis log. That tells a
    /// deleted log from one that a jump has skipped.
    pub fn has_followed_log(&self, store: &dyn Store) -> io::Result<bool> {
        let id = match self.log {
            ControlLogId::GENESIS => {
                let Some(seal) = GenesisSeal::read_from(store)? else { return Ok(false) };
                ObjectId::Entry(seal.entry.compute_hash())
            }
            _ => ObjectId::Sharing(self.file.sharing),
        };
        Ok(EncodedObject::read_from(store, id)?.is_some())
    }

    /// Returns the first position without a decision.
    pub fn get_head(&self) -> LogPosition {
        LogPosition { log: self.log, index: self.file.decisions.len() as u32 }
    }

    /// Requires what is missing next. Once the last decision seals the log, it writes the file and returns `Some`.
    pub fn poll_repair(
        &mut self,
        context: &mut Context,
        objects: &mut Objects,
        downloader: &mut Downloader,
    ) -> Option<()> {
        self.committee = Committee::extract(
            &objects.request_in_background(context, ObjectId::Committee(self.file.committee))?,
        );
        if let Some((_, hash)) = self.file.decisions.last().and_then(QuorumCertificate::get_decision) {
            let entry = Entry::extract(&objects.request_in_background(context, ObjectId::Entry(hash))?)?;
            if is_seal(&entry, &mut self.is_refreshing) {
                let (log, file) = (self.log, self.file.clone());
                context.spawn_job(JobQueue::Storage, move |store| file.write_to(store, log));
                return Some(());
            }
        }
        downloader.require_item(Download::new(
            context,
            Request::Decision(self.get_head()),
            Priority::Backfill,
            None,
        ));
        None
    }

    /// Verifies and appends the decision of [`Self::get_head`] in `payload`.
    pub fn handle_response(&mut self, context: &mut Context, payload: &[u8]) -> Result<(), Misbehavior> {
        let (head, decision) = (self.get_head(), borsh::from_slice::<QuorumCertificate>(payload)?);
        if decision.get_decision().is_none_or(|(position, _)| position != head) {
            return Err(Misbehavior::MismatchedResponse(Request::Decision(head)));
        }
        if let Some(committee) = &self.committee {
            self.file
                .decisions
                .push(context.get_hasher().verify_quorum(decision, committee, None)?.into_inner());
        }
        Ok(())
    }
}
