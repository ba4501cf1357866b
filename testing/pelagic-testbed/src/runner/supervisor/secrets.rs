//! Watches the validators' secrets during a run, and searches their disks after it.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use rayon::prelude::*;
use tokio_util::task::AbortOnDropHandle;

use super::Supervisor;
use crate::{
    disk::{
        group_secret::{SecretFindings, Shares},
        secrets::find_forbidden_secrets,
    },
    record::{Anchor, Event, get_time_ms},
    runner::observer::watch_erasure,
    scenario::{DiskDamage, compute_quorum},
};

const SECRET_POLL_INTERVAL_MS: u64 = 2_000;

impl Supervisor {
    /// Reads the secrets at intervals and whenever a new sharing signs, to search for them once they are superseded.
    pub(super) fn record_secrets(&mut self) {
        let progress = self.context.get_progress();
        let (root, now_ms) = (progress.transcript_root, get_time_ms());
        self.handoff_counts.insert(root, progress.handoff_count);
        if root != self.sharing.0 {
            (self.sharing, self.next_secret_poll_ms) = ((root, now_ms), now_ms);
        }
        if now_ms >= self.next_secret_poll_ms {
            self.next_secret_poll_ms = now_ms + SECRET_POLL_INTERVAL_MS;
            for member in self.members.values_mut().filter(|member| !member.is_retired) {
                member.secrets.record_secrets(&member.entry.data_directory, root);
                let shares =
                    member.secrets.iterate_signing_shares().filter(|(_, share_root, _)| *share_root != root);
                let paths = shares
                    .map(|(name, ..)| member.entry.data_directory.join("secrets").join(name.to_string()));
                let paths: Vec<PathBuf> = paths.filter(|path| path.exists()).collect();
                let is_watched =
                    self.erasure_watches.get(&member.validator).is_some_and(|watch| !watch.is_finished());
                if !paths.is_empty() && member.is_healthy() && !is_watched {
                    let watch = watch_erasure(
                        Arc::clone(&self.context),
                        member.validator,
                        member.entry.client_url.clone(),
                        paths,
                    );
                    self.erasure_watches
                        .insert(member.validator, AbortOnDropHandle::new(tokio::spawn(watch)));
                }
            }
        }
    }

    /// Returns whether a running member without a fault has yet to erase a superseded secret.
    pub fn has_pending_erasures(&self) -> bool {
        (self.members.values().filter(|member| member.is_running() && member.is_healthy()))
            .any(|member| member.secrets.has_pending_erasure(&member.entry.data_directory, self.sharing.0))
    }

    /// Waits for the killed validators to end, and records the search of their disks for forbidden secrets.
    pub(super) fn search_secrets(&mut self, group_public_key: &[u8]) -> Result<()> {
        let mut searches = Vec::new();
        for member in self.members.values_mut() {
            // A validator that is down or cut off cannot know that its share is superseded.
            let must_have_erased = member.is_honest && (member.is_retired || member.is_healthy());
            member.damage_disk(&self.context, DiskDamage::Intact)?;
            let directory = &member.entry.data_directory;
            member.secrets.record_secrets(directory, self.sharing.0);
            let superseded = member.secrets.list_superseded(directory, self.sharing.0, member.is_retired);
            searches.push((directory, if must_have_erased { superseded } else { Vec::new() }));
        }
        let old_share_count = searches.iter().map(|(_, secrets)| secrets.len()).sum();
        let findings = searches
            .par_iter()
            .flat_map(|(path, secrets)| find_forbidden_secrets(path, secrets, group_public_key));
        self.context
            .recorder
            .record_event(Event::SecretsSearched { old_share_count, findings: findings.collect() });
        Ok(())
    }

    /// Records what the shares of all validators yield. `anchor_path` holds `anchor`.
    pub fn probe_group_secret(&self, anchor_path: &Path, anchor: &Anchor) -> Result<()> {
        let mut sharings = BTreeMap::<_, (usize, Shares)>::new();
        for member in self.members.values() {
            for (_, root, share) in member.secrets.iterate_signing_shares() {
                let members = self.context.scenario.list_member_indices(self.handoff_counts[&root] as usize);
                let (_, shares) =
                    sharings.entry(root).or_insert((compute_quorum(members.len()), Shares::new()));
                shares.insert(members.partition_point(|index| *index < member.index), share);
            }
        }
        let mut findings = SecretFindings::default();
        let secrets: Vec<_> = sharings
            .values()
            .filter_map(|(quorum, shares)| findings.check_threshold(shares, *quorum, anchor))
            .collect();
        if let Some(secret) = secrets.first() {
            findings.search_files(self.deployment.get_directory(), secret);
            findings.probe_verifier(
                &self.program,
                (anchor_path, anchor),
                secret,
                self.context.get_progress().epoch + 1,
            )?;
        }
        self.context.recorder.record_event(Event::GroupSecret(findings));
        Ok(())
    }
}
