//! The handles through which background jobs repair a lost share without seeing it, or the helpers' shares (S20).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pelagic_crypto::random::RandomGenerator;
use pelagic_crypto::scalar::SecretScalar;
use pelagic_dkg::{Repair, RepairAnswer, RepairOutcome, RepairQuery, RepairRequest};
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::sharing::Sharing;

use super::secrets::{SecretAccess, SecretName, StoredSecret, store_share};

/// Answers the queries of one request with this validator's share.
pub struct RepairHelper {
    pub(crate) request: RepairRequest,
    pub(crate) committee: Arc<Committee>,
    pub(crate) sharing: Arc<Sharing>,
    pub(crate) own_index: u16,
    pub(crate) share: Arc<SecretScalar>,
}

/// Why this validator does not answer a request (S20).
#[derive(Debug, PartialEq, Eq)]
pub enum RepairObstacle {
    /// The sharing is not live, recovery has not ended, or the share is missing.
    Unavailable,
    /// The key that the sharing's Open names is missing.
    MissingKey,
    /// The request names one of these recorded receivers as a helper.
    Conflict(Vec<u16>),
    /// This record of the request's receiver is not durable yet.
    MissingRecord(SecretName),
}

/// Makes one request for this validator's share. Its ephemeral key is never stored.
pub struct RepairReceiver {
    pub(crate) repair: Repair,
    pub(crate) sharing: Arc<Sharing>,
}

/// A [`RepairOutcome`] without the share.
pub enum RepairProgress {
    /// The result is empty if the share has been erased (S10).
    Stored(Vec<StoredSecret>),
    Queries(BTreeMap<u16, RepairQuery>),
    Offenders(Vec<u16>),
}

impl RepairHelper {
    /// See [`RepairRequest::answer_query`].
    pub fn answer_query(&self, query: &RepairQuery, rng: &mut RandomGenerator) -> Option<RepairAnswer> {
        let receiver_key =
            self.committee.get_authentication_keys().get(usize::from(self.request.receiver))?;
        self.request.answer_query(
            query,
            &self.sharing.public,
            (self.own_index, &self.share),
            receiver_key,
            rng,
        )
    }
}

impl RepairReceiver {
    pub fn get_request(&self) -> &RepairRequest {
        self.repair.get_request()
    }

    pub fn get_root(&self) -> Hash {
        Bytes(self.get_request().root)
    }

    /// Returns the queries of the first round. All helpers record this receiver before any is asked for its summand (S20).
    pub fn build_first_queries(&self) -> BTreeMap<u16, RepairQuery> {
        self.repair.build_queries(&RepairQuery::Record)
    }

    /// Like [`Repair::evaluate_answers`], and stores the share.
    pub fn evaluate_answers(
        &self,
        store: SecretAccess<'_>,
        queries: &BTreeMap<u16, RepairQuery>,
        answers: &BTreeMap<u16, RepairAnswer>,
    ) -> io::Result<RepairProgress> {
        Ok(match self.repair.evaluate_answers(&self.sharing.public, queries, answers) {
            RepairOutcome::Share(share) => {
                RepairProgress::Stored(store_share(store, self.sharing.ceremony, self.get_root(), share)?)
            }
            RepairOutcome::Queries(queries) => RepairProgress::Queries(queries),
            RepairOutcome::Offenders(offenders) => RepairProgress::Offenders(offenders),
        })
    }
}
