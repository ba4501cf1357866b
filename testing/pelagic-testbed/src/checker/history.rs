//! Merges the record files of all parts into one history.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use pelagic_protocol::{CeremonyKind, Phase};

use crate::{
    certificate::Certificate,
    disk::census::Census,
    record::{Anchor, Entry, Event, Request, Response},
    scenario::{Action, DiskDamage, Scenario},
    schedule::Schedule,
};

/// Everything that the parts of one run recorded.
pub struct History {
    /// The scenario that every part ran.
    pub scenario: Scenario,
    /// The scenario's blocks.
    pub schedule: Schedule,
    /// The hex root of the committee after each number of handoffs.
    pub committee_roots: Vec<String>,
    /// The region of each member index; empty if the run had no regions.
    pub member_regions: Vec<usize>,
    /// When round 0 was due.
    pub chain_start_ms: u64,
    /// Each server's trust anchor, in the order of retrieval. Never empty.
    pub anchors: Vec<(String, Anchor)>,
    /// The distinct well-formed certificates.
    pub certificates: Vec<Certificate>,
    /// The responses in the order of receipt.
    pub observations: Vec<Observation>,
    /// The occurrences of faults.
    pub faults: Vec<FaultInterval>,
    /// The censuses by label.
    pub censuses: BTreeMap<String, Vec<(u64, Census)>>,
    /// The record files of parts that ran to the end.
    pub finished_files: BTreeSet<usize>,
    /// The hosts that started a part and never finished one.
    pub unfinished_hosts: BTreeSet<usize>,
    /// The time from Open to activation of each handoff, as each part saw it.
    pub handoffs: Vec<Range<u64>>,
    /// The events that no other field covers.
    pub other_events: Vec<Event>,
}

/// A response with its context.
pub struct Observation {
    /// The index of the record file. A client is identified by this and its name.
    pub file: usize,
    /// The client's host.
    pub host: usize,
    /// When the response arrived.
    pub received_ms: u64,
    /// The response, whose `certificates` index [`History::certificates`].
    pub response: Response,
    /// The response had bytes that are not a final certificate.
    pub malformed: bool,
}

/// One occurrence of a fault on one host.
pub struct FaultInterval {
    /// The fault's number in the scenario.
    pub fault: usize,
    /// What the fault did.
    pub action: Action,
    /// Certification had to stall.
    pub stall: bool,
    /// The affected member indices.
    pub indices: Vec<usize>,
    /// When the fault was in effect. It ends with its file's last entry if it was never lifted.
    pub time_ms: Range<u64>,
}

impl History {
    /// Merges the entries of `files`.
    pub fn merge(files: Vec<Vec<Entry>>) -> Result<Self> {
        let iterate_events = || files.iter().flatten().map(|entry| &entry.event);
        let (scenario, committee_roots) = iterate_events()
            .find_map(|event| match event {
                Event::Started { scenario, committee_roots, .. } => {
                    Some((*scenario.clone(), committee_roots.clone()))
                }
                _ => None,
            })
            .context("no record file of a scenario run was found")?;
        scenario.validate()?;
        let chain_start_ms = iterate_events()
            .find_map(
                |event| if let Event::ChainStarted { start_ms } = event { Some(*start_ms) } else { None },
            )
            .context("the chain never started: the genesis ceremony did not finish")?;
        let mut history = Self {
            schedule: Schedule::new(&scenario),
            scenario,
            committee_roots,
            member_regions: Vec::new(),
            chain_start_ms,
            anchors: Vec::new(),
            certificates: Vec::new(),
            observations: Vec::new(),
            faults: Vec::new(),
            censuses: BTreeMap::new(),
            finished_files: BTreeSet::new(),
            unfinished_hosts: BTreeSet::new(),
            handoffs: Vec::new(),
            other_events: Vec::new(),
        };
        let mut certificate_indices = HashMap::new();
        let mut finished_hosts = BTreeSet::new();
        for (file, entries) in files.into_iter().enumerate() {
            let host = history.merge_file(file, entries, &mut certificate_indices)?;
            finished_hosts.extend(history.finished_files.contains(&file).then_some(host));
        }
        history.unfinished_hosts.retain(|host| !finished_hosts.contains(host));
        history.observations.sort_by_key(|observation| observation.received_ms);
        ensure!(!history.anchors.is_empty(), "no server returned a trust anchor");
        Ok(history)
    }

    /// Returns the trust anchor that the first server returned.
    pub fn get_anchor(&self) -> &Anchor {
        &self.anchors[0].1
    }

    /// Iterates over the certificates of `observation`.
    pub fn iterate_certificates<'a>(
        &'a self,
        observation: &'a Observation,
    ) -> impl Iterator<Item = &'a Certificate> {
        observation.response.certificates.iter().map(|index| &self.certificates[*index])
    }

    /// Returns, for each height, the first certificate that any client received and the time of receipt.
    pub fn collect_first_receipts(&self) -> BTreeMap<u64, (&Certificate, u64)> {
        let mut receipts = BTreeMap::new();
        for observation in &self.observations {
            for certificate in self.iterate_certificates(observation) {
                receipts.entry(certificate.height).or_insert((certificate, observation.received_ms));
            }
        }
        receipts
    }

    /// Returns the region of `validator`, if the run had regions.
    pub fn get_region(&self, validator: usize) -> Option<usize> {
        self.member_regions.get(validator % self.scenario.committee.validators).copied()
    }

    /// Returns the Unix time at which the block of `height` was released.
    pub fn get_release_ms(&self, height: u64) -> Option<u64> {
        Some(self.chain_start_ms + self.schedule.get_slot(height)?.release_ms)
    }

    /// Returns the number of handoffs that lead to the committee of `certificate`, if it is a known one.
    pub fn count_handoffs(&self, certificate: &Certificate) -> Option<usize> {
        let root = hex::encode(certificate.committee_root);
        self.committee_roots.iter().position(|known_root| *known_root == root)
    }

    /// Returns the member indices of the committee of `certificate`, in the order of its bitmap. P3 reports an unknown one.
    pub fn list_member_indices(&self, certificate: &Certificate) -> Vec<usize> {
        self.scenario.list_member_indices(self.count_handoffs(certificate).unwrap_or(0))
    }

    /// Returns the member indices whose synced data a fault, or the loss of their host, destroyed.
    pub fn collect_lost_disks(&self) -> BTreeSet<usize> {
        use DiskDamage::{Corrupt, RollBack, Wipe};
        let lost_hosts = self.other_events.iter().filter_map(|event| match event {
            Event::DisksLost { indices } => Some(indices),
            _ => None,
        });
        (self.faults.iter())
            .filter(|fault| matches!(fault.action, Action::Kill { disk: Wipe | RollBack | Corrupt }))
            .map(|fault| &fault.indices)
            .chain(lost_hosts)
            .flatten()
            .copied()
            .collect()
    }

    /// Returns the last height of each subscriber whose part ran to the end, by host and name.
    pub fn collect_subscriber_heights(&self) -> BTreeMap<(usize, &str), u64> {
        let mut heights = BTreeMap::new();
        for Observation { file, host, response, .. } in &self.observations {
            if let Request::Stream { next_height } = response.request
                && self.finished_files.contains(file)
            {
                let reached_height = next_height - u64::from(response.certificates.is_empty());
                heights.insert((*host, response.client.as_str()), reached_height);
            }
        }
        heights
    }

    /// Returns the file's host.
    fn merge_file(
        &mut self,
        file: usize,
        entries: Vec<Entry>,
        certificate_indices: &mut HashMap<Vec<u8>, Option<usize>>,
    ) -> Result<usize> {
        let end_ms = entries.last().map_or(0, |entry| entry.time_ms);
        let mut file_host = 0;
        let mut handoff_open_ms = None;
        let mut file_certificates = Vec::new();
        let mut open_faults = HashMap::new();
        for Entry { time_ms, event } in entries {
            match event {
                Event::Started { host, scenario, .. } => {
                    ensure!(*scenario == self.scenario, "host {host} ran a different scenario");
                    self.unfinished_hosts.insert(host);
                    file_host = host;
                }
                Event::ChainStarted { start_ms } => {
                    ensure!(start_ms == self.chain_start_ms, "host {file_host} used a different start time");
                }
                Event::Certificate(encoded) => {
                    let index = certificate_indices.entry(encoded).or_insert_with_key(|encoded| {
                        self.certificates.push(Certificate::parse(encoded)?);
                        Some(self.certificates.len() - 1)
                    });
                    file_certificates.push(*index);
                }
                Event::MemberRegions(regions) => self.member_regions = regions,
                Event::Anchor { server, anchor } => self.anchors.push((server, anchor)),
                Event::Response(mut response) => {
                    let returned_count = response.certificates.len();
                    response.certificates = response
                        .certificates
                        .iter()
                        .filter_map(|index| *file_certificates.get(*index)?)
                        .collect();
                    let malformed = response.certificates.len() != returned_count;
                    self.observations.push(Observation {
                        file,
                        host: file_host,
                        received_ms: time_ms,
                        response,
                        malformed,
                    });
                }
                Event::FaultStarted { fault, action, stall, indices } => {
                    open_faults.insert(fault, self.faults.len());
                    self.faults.push(FaultInterval {
                        fault,
                        action,
                        stall,
                        indices,
                        time_ms: time_ms..end_ms,
                    });
                }
                Event::FaultEnded { fault } => {
                    let index =
                        open_faults.remove(&fault).with_context(|| format!("fault {fault} never started"))?;
                    self.faults[index].time_ms.end = time_ms;
                }
                Event::Census { label, census } => {
                    self.censuses.entry(label).or_default().push((time_ms, census))
                }
                Event::Status { ceremony: Some((CeremonyKind::Handoff, phase)), .. } => match phase {
                    Phase::Activated => {
                        self.handoffs.extend(handoff_open_ms.take().map(|open_ms| open_ms..time_ms))
                    }
                    Phase::Abandoned => handoff_open_ms = None,
                    _ => handoff_open_ms = handoff_open_ms.or(Some(time_ms)),
                },
                Event::Finished => drop(self.finished_files.insert(file)),
                other => self.other_events.push(other),
            }
        }
        Ok(file_host)
    }
}
