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

use super::secrets::{SecretAccess, StoredSecret, store_share};

/// Answers the queries of one request with this validator's share.
pub struct RepairHelper {
    pub(crate) request: RepairRequest,
    pub(crate) committee: Arc<Committee>,
    pub(crate) sharing: Arc<Sharing>,
    pub(crate) own_index: u16,
    pub(crate) share: Arc<SecretScalar>,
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

    /// Returns the queries of the first round.
    pub fn build_first_queries(&self) -> BTreeMap<u16, RepairQuery> {
        self.repair.build_queries(&RepairQuery::Summand)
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
