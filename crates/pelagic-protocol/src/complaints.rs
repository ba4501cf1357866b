//! Responses to a Close: checks this validator's sub-shares, and judges everyone's complaints.
//!
//! One valid complaint settles a dealer and one false complaint settles its sender, so the cost is linear in `n`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pelagic_dkg::{Ceremony, Complaint, Dealing};

use crate::bytes::{Bytes, Hash, PeerId};
use crate::ceremony::Workspace;
use crate::entry::CeremonyKey;
use crate::io::Event;
use crate::message::{Contribution, Message};
use crate::report::Phase;
use crate::store::Store;
use crate::validator::Validator;

#[derive(Default)]
pub(crate) struct Responses {
    /// The Close entry that the other fields refer to.
    close: Option<Hash>,
    own: Option<Vec<Complaint>>,
    pub responders: BTreeSet<u16>,
    /// One valid complaint per dealer.
    pub valid: BTreeMap<u16, Complaint>,
    unverified: Vec<(PeerId, Vec<Complaint>)>,
    is_verifying: bool,
    /// Peers that owe forwarded complaints, and peers that have sent a false one.
    asked: BTreeSet<PeerId>,
    discredited: BTreeSet<PeerId>,
}

impl Responses {
    pub fn build_contribution(&self) -> Option<Contribution> {
        Some(Contribution::Response { close: self.close?, complaints: self.own.clone()? })
    }

    pub fn is_settled(&self) -> bool {
        self.unverified.is_empty() && !self.is_verifying
    }

    fn enqueue_complaints(&mut self, sender: PeerId, mut complaints: Vec<Complaint>) {
        complaints.retain(|complaint| !self.valid.contains_key(&complaint.dealer));
        if !complaints.is_empty() && !self.discredited.contains(&sender) {
            self.unverified.push((sender, complaints));
        }
    }
}

impl Workspace {
    /// Returns the dealing that `complaint` accuses, if it is held, in the newest Close and still qualified.
    pub fn find_accused_dealing(&self, complaint: &Complaint) -> Option<&Arc<Dealing>> {
        let hash = self
            .transcript
            .find_dealing(complaint.dealer)
            .filter(|hash| *hash == Bytes(complaint.dealing_hash))?;
        self.dealings
            .get_dealing(&hash)
            .filter(|_| !self.transcript.disqualified.contains_key(&complaint.dealer))
    }

    /// Returns the valid complaints that the next Qualify must include.
    /// After the first Qualify, those are the ones against dealers that the sharing depends on.
    pub fn list_open_complaints(&self) -> Vec<&Complaint> {
        let dealers: Vec<u16> = match self.transcript.phase {
            Phase::Derive => self.transcript.iterate_selected().map(|(dealer, _)| *dealer).collect(),
            _ => self.transcript.iterate_qualified().map(|(dealer, _)| *dealer).collect(),
        };
        dealers.iter().filter_map(|dealer| self.responses.valid.get(dealer)).collect()
    }

    pub fn collect_qualified_dealings(&self) -> Option<Vec<Arc<Dealing>>> {
        let is_closed = matches!(self.transcript.phase, Phase::Respond | Phase::Derive);
        is_closed.then(|| self.dealings.collect_dealings(self.transcript.iterate_qualified()))?
    }
}

impl Validator {
    pub(crate) fn gather_responses(&mut self, key: CeremonyKey) {
        let workspace = self.ceremonies.workspaces.get_mut(&key).expect("`key` has a workspace");
        let (close, responses) = (workspace.transcript.close, &mut workspace.responses);
        if responses.close != Some(close) {
            *responses = Responses {
                close: Some(close),
                discredited: std::mem::take(&mut responses.discredited),
                ..Responses::default()
            };
        }
        for (peer, (_, complaints)) in
            self.ceremonies.early_responses.extract_if(.., |_, (other, _)| *other == close)
        {
            if workspace
                .receivers
                .find_index(&peer)
                .is_some_and(|receiver| responses.responders.insert(receiver))
            {
                responses.enqueue_complaints(peer, complaints);
            }
        }
    }

    /// Starts the job that checks this validator's sub-shares, then publishes its response. Returns whether it did.
    pub(crate) fn check_own_sub_shares(&mut self, key: CeremonyKey, ceremony: &Arc<Ceremony>) -> bool {
        let workspace = &self.ceremonies.workspaces[&key];
        let Some((receiver, decryption_key)) =
            workspace.responses.own.is_none().then(|| self.find_receiver_key(key)).flatten()
        else {
            return false;
        };
        let Some(dealings) = workspace.collect_qualified_dealings() else { return false };
        let (close, ceremony, mut rng) = (workspace.transcript.close, ceremony.clone(), self.rng.fork());
        let task = move |_: &dyn Store| {
            Ok(ceremony.check_sub_shares(
                receiver,
                &decryption_key,
                &dealings.iter().map(|dealing| &**dealing).collect::<Vec<_>>(),
                &mut rng,
            ))
        };
        self.spawn_workspace_job(key, task, move |validator, complaints| {
            let responses = &mut validator.get_workspace(key).responses;
            if responses.close == Some(close) {
                responses.own = Some(complaints.clone());
                validator.outbox.send_message(
                    validator.list_audience(),
                    Message::Contribution(Contribution::Response { close, complaints }),
                );
            }
        });
        true
    }

    /// Starts the job that judges the queued complaints. Returns whether it did.
    pub(crate) fn verify_complaints(&mut self, key: CeremonyKey, ceremony: &Arc<Ceremony>) -> bool {
        let workspace = self.get_workspace(key);
        if workspace.responses.unverified.is_empty() || workspace.collect_qualified_dealings().is_none() {
            return false;
        }
        let attach_dealing =
            |complaint: Complaint| Some((workspace.find_accused_dealing(&complaint)?.clone(), complaint));
        let queued = workspace.responses.unverified.iter();
        let queue: Vec<(PeerId, Vec<_>)> = queued
            .map(|(sender, complaints)| {
                (*sender, complaints.iter().cloned().filter_map(attach_dealing).collect())
            })
            .collect();
        let (close, mut valid, ceremony) =
            (workspace.responses.close, workspace.responses.valid.clone(), ceremony.clone());
        (workspace.responses.unverified, workspace.responses.is_verifying) = (Vec::new(), true);
        let task = move |_: &dyn Store| {
            let mut discredited = Vec::new();
            for (sender, complaints) in queue {
                for (dealing, complaint) in complaints {
                    if valid.contains_key(&complaint.dealer) {
                        continue;
                    }
                    if let Err(error) = ceremony.verify_complaint(&complaint, &dealing) {
                        discredited.push((sender, error));
                        break;
                    }
                    valid.insert(complaint.dealer, complaint);
                }
            }
            Ok((valid, discredited))
        };
        self.spawn_workspace_job(key, task, move |validator, (valid, discredited)| {
            let responses = &mut validator.get_workspace(key).responses;
            responses.discredited.extend(discredited.iter().map(|(sender, _)| *sender));
            if responses.close == close {
                (responses.valid, responses.is_verifying) = (valid, false);
            }
            for (peer, error) in discredited {
                validator.outbox.report_event(Event::InvalidMessage {
                    peer,
                    reason: format!("false complaint: {error}"),
                });
            }
        });
        true
    }

    /// As the leader, asks `peer` for the complaints that it has reported and this validator lacks.
    pub(crate) fn solicit_complaints(
        &mut self,
        key: CeremonyKey,
        peer: PeerId,
        dealers: impl Iterator<Item = u16>,
    ) {
        let Some(responses) =
            self.ceremonies.workspaces.get_mut(&key).map(|workspace| &mut workspace.responses)
        else {
            return;
        };
        let lacking: Vec<u16> = dealers.filter(|dealer| !responses.valid.contains_key(dealer)).collect();
        if !lacking.is_empty() && !responses.unverified.iter().any(|(sender, _)| *sender == peer) {
            responses.asked.insert(peer);
            self.outbox.send_message([peer], Message::FetchComplaints(lacking));
        }
    }

    pub(crate) fn serve_complaints(&mut self, peer: PeerId, dealers: &[u16]) {
        if let Some(workspace) = self.get_running_workspace() {
            let dealers = dealers.iter().take(usize::from(workspace.dealers.get_size()));
            let complaints =
                dealers.filter_map(|dealer| workspace.responses.valid.get(dealer).cloned()).collect();
            self.outbox.send_message([peer], Message::Complaints(complaints));
        }
    }

    pub(crate) fn handle_complaints(&mut self, peer: PeerId, mut complaints: Vec<Complaint>) {
        let Some(workspace) = self
            .control
            .get_running()
            .and_then(|transcript| self.ceremonies.workspaces.get_mut(&transcript.key))
        else {
            return;
        };
        if workspace.responses.asked.remove(&peer) {
            complaints.truncate(usize::from(workspace.dealers.get_size()));
            workspace.responses.enqueue_complaints(peer, complaints);
        }
    }
}
