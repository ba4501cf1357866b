//! Answers requests, and gives each member a bounded share of the processor, the disk and the network.
//!
//! Guests have one share together, since a guest's key costs nothing to make. A request beyond a share is dropped.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{Certificate, TrustAnchor};

use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::types::bytes::encode_value;
use crate::types::identifiers::PeerId;
use crate::types::log_file::LogFile;
use crate::types::message::{Lane, Message, Request};
use crate::types::object::EncodedObject;
use crate::types::store::Store;

/// What any request costs, in bytes.
const REQUEST_COST: usize = 16 << 10;
/// For how long an unused share accumulates.
const BURST_DURATION: Duration = Duration::from_secs(4);
/// How many members' shares the guests have.
const GUEST_WEIGHT: u32 = 2;

#[derive(Default)]
struct Account {
    /// When the debt will have been paid off.
    settled_at: Duration,
    job_count: u32,
}

#[derive(Default)]
pub(crate) struct Server {
    /// `None` is the guests' account.
    accounts: BTreeMap<Option<PeerId>, Account>,
    /// The account of each running job, in order.
    job_accounts: VecDeque<Option<PeerId>>,
    responses: VecDeque<(Request, Arc<[u8]>)>,
}

fn encode_response(request: Request, payload: Vec<u8>) -> Arc<[u8]> {
    Message::Response { request, payload }.encode().into()
}

fn find_account(context: &Context, peer: PeerId) -> (Option<PeerId>, u32) {
    if context.admitted_peers.binary_search(&peer).is_ok() { (Some(peer), 1) } else { (None, GUEST_WEIGHT) }
}

fn read_item(store: &dyn Store, request: Request, history_batch_size: u16) -> io::Result<Option<Vec<u8>>> {
    Ok(match request {
        Request::History { from_height, limit } => {
            let certificates = store.read_history(from_height.0, limit.min(history_batch_size).into())?;
            (!certificates.is_empty()).then(|| certificates.concat())
        }
        Request::Decision(position) => LogFile::read_from(store, position.log)?
            .and_then(|file| file.decisions.get(position.index as usize).map(encode_value)),
        Request::Object(id) => EncodedObject::read_from(store, id)?.map(EncodedObject::into_bytes),
        Request::Dealing(_) | Request::Completion(_) | Request::Draft(_) => None,
    })
}

impl Server {
    /// Charges `peer` for one request. Returns whether its share allows that.
    pub fn admit_request(&mut self, context: &Context, peer: PeerId) -> bool {
        let account = self.accounts.get(&find_account(context, peer).0);
        let is_admitted = account.is_none_or(|account| account.settled_at <= context.now + BURST_DURATION);
        if is_admitted {
            self.charge_peer(context, peer, REQUEST_COST);
        }
        is_admitted
    }

    /// Answers `request` from the store, or with what `find_in_memory` returns.
    pub fn serve_request(
        &mut self,
        context: &mut Context,
        peer: PeerId,
        request: Request,
        find_in_memory: impl FnOnce() -> Option<Vec<u8>>,
    ) {
        if !self.admit_request(context, peer) {
            return;
        }
        let cached =
            self.responses.iter().find(|(other, _)| *other == request).map(|(_, response)| response.clone());
        if let Some(response) = cached.or_else(|| Some(encode_response(request, find_in_memory()?))) {
            self.send_response(context, peer, request, response);
        } else if matches!(request, Request::History { .. } | Request::Decision(_) | Request::Object(_)) {
            let history_batch_size = context.config.limits.history_batch_size;
            self.spawn_job(context, peer, move |store| {
                let response = read_item(store, request, history_batch_size)?
                    .map(|payload| encode_response(request, payload));
                Ok(JobResult::Served { peer, request, response })
            });
        }
    }

    /// Compares a `certificate` that `peer` sent with the one in the history.
    pub fn audit_certificate(
        &mut self,
        context: &mut Context,
        peer: PeerId,
        certificate: Certificate,
        anchor: Arc<TrustAnchor>,
    ) {
        if self.admit_request(context, peer) {
            self.spawn_job(context, peer, move |store| {
                let stored = store.read_history(certificate.body.height, 1)?.pop();
                let conflicting =
                    stored.and_then(|stored| Certificate::decode(&stored).ok()).filter(|stored| {
                        stored.body.block_hash != certificate.body.block_hash
                            && certificate.clone().verify(&anchor).is_ok()
                    });
                Ok(JobResult::Audited(conflicting.map(|stored| [stored, certificate])))
            });
        }
    }

    /// Must be called for each result of this component's jobs.
    pub fn finish_job(&mut self) {
        let key = self.job_accounts.pop_front().expect("a serving job is running");
        self.accounts.entry(key).and_modify(|account| account.job_count -= 1);
    }

    pub fn send_response(
        &mut self,
        context: &mut Context,
        peer: PeerId,
        request: Request,
        response: Arc<[u8]>,
    ) {
        self.charge_peer(context, peer, response.len());
        context.send_payload(vec![peer], Lane::Background, response.clone());
        // The history grows, so the same request has other answers.
        if !matches!(request, Request::History { .. }) {
            self.responses.retain(|(other, _)| *other != request);
            self.responses.truncate(context.config.limits.max_cached_responses - 1);
            self.responses.push_front((request, response));
        }
    }

    pub fn evict_idle(&mut self, now: Duration) {
        self.accounts.retain(|_, account| account.job_count > 0 || now < account.settled_at);
    }

    fn charge_peer(&mut self, context: &Context, peer: PeerId, byte_count: usize) {
        let (key, weight) = find_account(context, peer);
        let cost = Duration::from_secs_f64(byte_count as f64 / context.config.serving_rate as f64) / weight;
        let account = self.accounts.entry(key).or_default();
        account.settled_at = account.settled_at.max(context.now) + cost;
    }

    fn spawn_job(
        &mut self,
        context: &mut Context,
        peer: PeerId,
        task: impl FnOnce(&dyn Store) -> io::Result<JobResult> + Send + 'static,
    ) {
        let (key, weight) = find_account(context, peer);
        let account = self.accounts.entry(key).or_default();
        if account.job_count < context.config.limits.max_serving_jobs * weight {
            account.job_count += 1;
            self.job_accounts.push_back(key);
            context.spawn_job(JobQueue::Serving, task);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{Fixture, MemoryStore, create_position, run_jobs, take_messages};
    use crate::types::bytes::Hash;

    #[test]
    fn one_member_cannot_use_the_share_of_another() {
        let (fixture, mut server) = (Fixture::new(4), Server::default());
        let mut context = fixture.create_context(0);
        let mut count_responses = |index| {
            for _ in 0..100 {
                let find_draft = || Some(vec![0; 1 << 19]);
                server.serve_request(
                    &mut context,
                    fixture.get_peer(index),
                    Request::Draft(Hash::ZERO),
                    find_draft,
                );
            }
            take_messages(&mut context).len()
        };
        assert_eq!([1, 1, 2].map(&mut count_responses), [32, 0, 32]);
    }

    #[test]
    fn guests_hold_a_bounded_number_of_jobs_together() {
        let (fixture, mut server) = (Fixture::new(4), Server::default());
        let mut context = fixture.create_context(0);
        for peer in (0..100).map(|byte| PeerId([byte; 32])).chain([fixture.get_peer(1)]) {
            server.serve_request(&mut context, peer, Request::Decision(create_position(0, 0)), || None);
        }
        let results = run_jobs(&mut context, &MemoryStore::default());
        assert_eq!(results.len(), 9);
        assert!(matches!(results[8], JobResult::Served { peer, .. } if peer == fixture.get_peer(1)));
    }
}
