//! The reports of ceremonies, as a function of the log entries and the verified complaints.

use std::collections::BTreeMap;
use std::time::Duration;

use pelagic_dkg::Complaint;
use pelagic_types::entry::{Entry, LegacyEntry};
use pelagic_types::identifiers::CeremonyId;
use pelagic_types::report::{CeremonyKind, CeremonyReport, Disqualification, Phase};

use crate::ceremony::reconfiguration::AppliedChange;
use crate::context::Context;
use crate::io::Event;

const REPORTED_CEREMONY_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Reports {
    reports: BTreeMap<CeremonyId, CeremonyReport>,
    opened_at: Option<Duration>,
}

fn report_disqualifications(context: &mut Context, disqualifications: Vec<Disqualification>) {
    for Disqualification { dealer, complainer, .. } in disqualifications {
        context.report_event(Event::DealerDisqualified { dealer, complainer });
    }
}

impl Reports {
    /// Follows a `change` of the control log, and keeps the newest reports.
    pub fn apply_change(&mut self, context: &mut Context, change: AppliedChange) {
        match change {
            AppliedChange::Replayed(entry) => drop(self.apply_entry(&entry, None)),
            AppliedChange::Decided(entry) => {
                let disqualifications = self.apply_entry(&entry, Some(context.now));
                report_disqualifications(context, disqualifications);
                if entry.get_activation().is_some() {
                    let duration_ms = self.reports.values().next_back().and_then(|report| report.duration_ms);
                    let duration = duration_ms.map(Duration::from_millis);
                    context.report_event(Event::CeremonyCompleted { duration });
                }
            }
            AppliedChange::Jump => *self = Self::default(),
        }
        while self.reports.len() > REPORTED_CEREMONY_COUNT {
            self.reports.pop_first();
        }
    }

    /// Adds to the report of `ceremony` what this validator has seen outside the log.
    pub fn record_progress(
        &mut self,
        context: &mut Context,
        ceremony: CeremonyId,
        phase: Phase,
        complaints: &[Complaint],
    ) {
        self.reports.entry(ceremony).and_modify(|report| report.phase = report.phase.max(phase));
        report_disqualifications(context, self.add_complaints(ceremony, complaints));
    }

    /// Applies the next entry, which was decided `now` or before this process started.
    /// Returns the complaints in it that are new.
    pub fn apply_entry(&mut self, entry: &Entry, now: Option<Duration>) -> Vec<Disqualification> {
        let mut running =
            self.reports.iter_mut().next_back().filter(|(_, report)| report.phase < Phase::Activated);
        if let Some((_, report)) = &mut running {
            match entry {
                Entry::Legacy(LegacyEntry::Close(dealings)) => {
                    report.dealers = dealings.iter().map(|(dealer, _)| *dealer).collect()
                }
                Entry::Activate { dealers, .. } => report.dealers.clone_from(dealers),
                _ => {}
            }
            if !matches!(entry, Entry::Legacy(LegacyEntry::Close(_) | LegacyEntry::Qualify(_))) {
                report.transcript_root = entry.get_activation().map(|activation| activation.transcript_root);
                report.phase =
                    if report.transcript_root.is_some() { Phase::Activated } else { Phase::Abandoned };
                report.duration_ms =
                    now.zip(self.opened_at).map(|(now, opened_at)| (now - opened_at).as_millis() as u64);
            }
        }
        let running_ceremony = running.map(|(ceremony, _)| *ceremony);
        let (header, receiver_count) = match entry {
            Entry::Open(open) => (open.header, open.list_encryption_keys().iter().flatten().count()),
            Entry::Legacy(LegacyEntry::Open { header, registrations }) => {
                (*header, registrations.iter().flatten().count())
            }
            Entry::Legacy(LegacyEntry::Qualify(complaints)) | Entry::Activate { complaints, .. } => {
                return running_ceremony
                    .map_or_else(Vec::new, |ceremony| self.add_complaints(ceremony, complaints));
            }
            _ => return Vec::new(),
        };
        let report = CeremonyReport {
            kind: header.kind,
            epoch: (header.ceremony.log - u64::from(header.kind == CeremonyKind::Refresh)).0,
            duration_ms: None,
            phase: Phase::Deal,
            receiver_count: receiver_count as u16,
            dealers: Vec::new(),
            disqualifications: Vec::new(),
            transcript_root: None,
        };
        self.reports.insert(header.ceremony, report);
        self.opened_at = now;
        Vec::new()
    }

    /// Adds the verified `complaints` to the report of `ceremony`, and returns those against new dealers.
    pub fn add_complaints(
        &mut self,
        ceremony: CeremonyId,
        complaints: &[Complaint],
    ) -> Vec<Disqualification> {
        let Some(CeremonyReport { disqualifications, .. }) = self.reports.get_mut(&ceremony) else {
            return Vec::new();
        };
        let mut added = Vec::new();
        for &Complaint { dealer, receiver, .. } in complaints {
            if let Err(index) = disqualifications.binary_search_by_key(&dealer, |known| known.dealer) {
                let reason = format!("the sub-share for receiver {receiver} does not match the commitments");
                disqualifications.insert(index, Disqualification { dealer, complainer: receiver, reason });
                added.push(disqualifications[index].clone());
            }
        }
        added
    }

    /// Returns the reports, oldest first.
    pub fn iterate_reports(&self) -> impl DoubleEndedIterator<Item = (CeremonyId, &CeremonyReport)> {
        self.reports.iter().map(|(ceremony, report)| (*ceremony, report))
    }
}
