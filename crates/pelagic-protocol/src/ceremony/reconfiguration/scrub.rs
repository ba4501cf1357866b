//! Verifies the stored control logs and the objects that they name, and replaces what is missing or corrupt (R6).

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use pelagic_safety::Signer;
use pelagic_types::bytes::Hash;
use pelagic_types::endorsement_file::EndorsementFile;
use pelagic_types::entry::Entry;
use pelagic_types::genesis::Genesis;
use pelagic_types::identifiers::{ControlLogId, LogPosition};
use pelagic_types::log_file::LogFile;
use pelagic_types::object::{EncodedObject, ObjectId};
use pelagic_types::sharing::Sharing;
use pelagic_types::store::{Store, tolerate_error};

use super::ControlLog;
use super::log_repair::{LogRepair, lacks_seal};
use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::sync::{Downloader, Objects, SCRUB_INTERVAL};

/// How many logs of ended epochs each pass verifies.
const PAST_LOG_COUNT: usize = 4;

/// What a pass has found missing or corrupt.
#[derive(Default)]
pub(crate) struct Damage {
    live_objects: BTreeSet<ObjectId>,
    /// Those of ended epochs and undecided entries. No current member may hold them, so each is requested only until the next pass.
    background_objects: BTreeSet<ObjectId>,
    past_logs: Vec<LogRepair>,
    /// The lowest past log of the next pass.
    next_log: ControlLogId,
}

impl JobResult for Damage {}

#[derive(Default)]
struct ObjectSearch {
    visited: BTreeSet<ObjectId>,
    /// No share depends on these unless a live log names them too. After an upgrade from 0.2, no member may have them.
    refresh_sources: Vec<ObjectId>,
}

#[derive(Default)]
pub(crate) struct Scrubber {
    /// `None` until the first pass has ended.
    damage: Option<Damage>,
    is_job_running: bool,
    next_pass_at: Duration,
    /// The log that a jump leaves without its seal.
    skipped_log: Option<ControlLogId>,
}

impl Scrubber {
    /// Returns whether the last pass found the live logs and objects intact, or they have been replaced since.
    pub fn is_intact(&self) -> bool {
        self.damage.as_ref().is_some_and(|damage| damage.live_objects.is_empty())
    }

    /// Starts a pass at `log` as soon as a jump has left it.
    pub fn record_jump(&mut self, log: ControlLogId) {
        self.skipped_log = Some(log);
    }

    /// Starts a pass if one is due, and continues the repairs.
    pub fn advance_scrub(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        signer: &Signer,
        objects: &mut Objects,
        downloader: &mut Downloader,
    ) {
        let skipped_log =
            self.skipped_log.take_if(|skipped| !self.is_job_running && *skipped < log.get_head().log);
        if !self.is_job_running && (skipped_log.is_some() || context.now >= self.next_pass_at) {
            (self.is_job_running, self.next_pass_at) = (true, context.now + SCRUB_INTERVAL);
            let (live_files, genesis) = (log.list_files(), context.genesis.clone());
            let next_log =
                skipped_log.or(self.damage.as_ref().map(|damage| damage.next_log)).unwrap_or_default();
            let undecided_entries = signer.list_signed_entries(log.get_head());
            context.spawn_job(JobQueue::Storage, move |store| {
                find_damage(store, &genesis, &live_files, &undecided_entries, next_log)
            });
        }
        let Some(damage) = &mut self.damage else { return };
        damage.live_objects.retain(|id| objects.request_by_id(context, *id, None).is_none());
        damage.background_objects.retain(|id| objects.request_in_background(context, *id).is_none());
        damage.past_logs.retain_mut(|repair| repair.poll_repair(context, objects, downloader).is_none());
    }

    /// Must be called for each [`Damage`] that a job returns.
    pub fn handle_damage(
        &mut self,
        context: &mut Context,
        log: &ControlLog,
        objects: &Objects,
        damage: Damage,
    ) {
        for id in damage.live_objects.union(&damage.background_objects) {
            objects.restore_object(context, *id, log.iterate_committees());
        }
        (self.damage, self.is_job_running) = (Some(damage), false);
    }

    /// Returns the repair that awaits the decision of `position`.
    pub fn find_repair(&mut self, position: LogPosition) -> Option<&mut LogRepair> {
        self.damage.as_mut()?.past_logs.iter_mut().find(|repair| repair.get_head() == position)
    }
}

/// Rewrites each of the ascending `live_files` unless it is intact, and verifies the past logs from `next_log` on.
fn find_damage(
    store: &dyn Store,
    genesis: &Genesis,
    live_files: &[(ControlLogId, LogFile)],
    undecided_entries: &[Hash],
    next_log: ControlLogId,
) -> io::Result<Damage> {
    let (mut damage, mut search) = (Damage::default(), ObjectSearch::default());
    let Some((oldest_live_log, _)) = live_files.first() else { return Ok(damage) };
    for (log, file) in live_files {
        file.write_to(store, *log)?;
        damage.live_objects.extend(list_damaged_objects(store, list_named_objects(file), &mut search)?);
    }
    for id in undecided_entries.iter().copied().map(ObjectId::Entry) {
        // An Activate stays in its endorsement files, which the sweep of the bundles repairs.
        if EndorsementFile::find_object(store, &id)?.is_none() {
            damage.background_objects.extend(list_damaged_objects(store, vec![id], &mut search)?);
        }
    }
    let mut past_logs = (next_log.0..oldest_live_log.0).map(ControlLogId);
    for log in past_logs.by_ref().take(PAST_LOG_COUNT) {
        if let Some(file) = LogFile::read_from(store, log)? {
            damage.background_objects.extend(list_damaged_objects(
                store,
                list_named_objects(&file),
                &mut search,
            )?);
            // The seal of the genesis log has a blob of its own.
            if log != ControlLogId::GENESIS
                && tolerate_error(lacks_seal(store, &file), io::ErrorKind::NotFound)? == Some(true)
            {
                damage.past_logs.push(LogRepair::new(log, file.committee, file.sharing));
            }
        } else if let Some(repair) = LogRepair::read_from(store, genesis, log)?
            && (LogFile::has_blob(store, log)? || repair.has_followed_log(store)?)
        {
            damage.past_logs.push(repair);
        }
    }
    while let Some(source) = search.refresh_sources.pop() {
        damage.background_objects.extend(list_damaged_objects(store, vec![source], &mut search)?);
    }
    damage.next_log = past_logs.next().unwrap_or_default();
    Ok(damage)
}

fn list_named_objects(file: &LogFile) -> Vec<ObjectId> {
    let mut objects = vec![ObjectId::Committee(file.committee)];
    objects.extend((file.sharing != Hash::ZERO).then_some(ObjectId::Sharing(file.sharing)));
    objects.extend(
        file.decisions.iter().filter_map(|decision| Some(ObjectId::Entry(decision.get_decision()?.1))),
    );
    objects
}

/// Returns the missing or corrupt objects among `pending` and their references, except those that `search` has visited.
fn list_damaged_objects(
    store: &dyn Store,
    mut pending: Vec<ObjectId>,
    search: &mut ObjectSearch,
) -> io::Result<Vec<ObjectId>> {
    let mut damaged = Vec::new();
    while let Some(id) = pending.pop() {
        if !search.visited.insert(id) {
            continue;
        }
        match EncodedObject::read_from(store, id)? {
            Some(encoded) => {
                // It may have come from an endorsement file.
                encoded.write_to(store)?;
                pending.extend(list_references(id, &encoded.into_bytes(), &mut search.refresh_sources));
            }
            None => damaged.push(id),
        }
    }
    Ok(damaged)
}

/// Returns the objects that every holder of the object `id` also stores. The source of a refresh goes to `refresh_sources`.
fn list_references(id: ObjectId, encoded: &[u8], refresh_sources: &mut Vec<ObjectId>) -> Vec<ObjectId> {
    let mut references = Vec::new();
    match id {
        ObjectId::Sharing(root) => {
            references.extend(Sharing::find_open_hash(&root, encoded).map(ObjectId::Entry))
        }
        ObjectId::Entry(_) if let Ok(entry) = borsh::from_slice::<Entry>(encoded) => {
            references.extend(
                entry.get_activation().map(|activation| ObjectId::Sharing(activation.transcript_root)),
            );
            if let Some(header) = entry.get_open_header() {
                references.push(ObjectId::Committee(header.receivers));
                refresh_sources.extend(header.find_refresh_source().map(ObjectId::Sharing));
            }
        }
        _ => {}
    }
    references
}
