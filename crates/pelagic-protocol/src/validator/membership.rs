//! Whether this validator has been a member. After the loss of its journal, the identity table or the history tells.

use std::time::Duration;

use pelagic_certificate::Certificate;
use pelagic_types::bytes::{Bytes, Hash};
use pelagic_types::committee::Committee;
use pelagic_types::record::Record;

use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::replica::{ControlState, Replica};

/// The pause before a certificate is read again. A corrupt one is fetched from peers meanwhile.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The `committee_root` that the history names for `epoch`, unless its certificate is missing.
pub(super) struct CommitteeRootRead {
    pub epoch: u64,
    pub committee_root: Option<Hash>,
}

impl JobResult for CommitteeRootRead {}

pub(super) struct Membership {
    has_been_member: bool,
    search: MembershipSearch,
}

/// Goes through the committees that the history names, from the newest epoch to the oldest.
#[derive(Default)]
enum MembershipSearch {
    #[default]
    Unstarted,
    /// A job reads the first certificate of `epoch`.
    Reading {
        epoch: u64,
        retry_at: Duration,
    },
    Fetching {
        epoch: u64,
        committee_root: Hash,
    },
    Finished,
}

impl Membership {
    pub fn new(has_been_member: bool) -> Self {
        Self { has_been_member, search: MembershipSearch::default() }
    }

    pub fn has_been_member(&self) -> bool {
        self.has_been_member
    }

    /// Looks for this validator in the newest committee.
    pub fn observe_log(&mut self, replica: &mut Replica) {
        if !self.has_been_member && replica.get_log().get_current_epoch().own_index.is_some() {
            self.record_membership(replica);
        }
    }

    /// Looks for this validator in the earlier committees.
    pub fn search_history(&mut self, context: &mut Context, replica: &mut Replica) {
        if !self.has_been_member && self.search.poll_membership(context, replica) {
            self.record_membership(replica);
        }
    }

    /// Takes in the `committee_root` that the history names for `epoch`.
    pub fn handle_committee_root(&mut self, epoch: u64, committee_root: Hash) {
        self.search = MembershipSearch::Fetching { epoch, committee_root };
    }

    fn record_membership(&mut self, replica: &mut Replica) {
        self.has_been_member = true;
        replica.get_signer_mut().append_record(&Record::Membership);
    }
}

impl MembershipSearch {
    /// Returns whether a committee has listed this validator.
    fn poll_membership(&mut self, context: &mut Context, replica: &mut Replica) -> bool {
        // No member need store the requested committee, but the table keeps a departure for 1,024 epochs.
        if matches!(self, Self::Fetching { .. })
            && let Some(table) = replica.get_log().succession.get_sealed_table()
            && table.has_listed(&context.own_keys)
        {
            return true;
        }
        let schedule = *replica.get_schedule();
        let ControlState { signer, ledger, objects, .. } = replica.borrow_control_state();
        let searched_epoch = match *self {
            // A joiner holds its initial key.
            Self::Unstarted
                if signer.can_sign() && signer.get_keys().is_empty() && ledger.count_missing() == 0 =>
            {
                schedule.compute_epoch((ledger.get_final_height() + 1).0)
            }
            Self::Fetching { epoch, committee_root } => {
                match objects.request_object::<Committee>(context, committee_root, None) {
                    Some(committee) if committee.find_member(&context.own_keys).is_none() => epoch,
                    committee => return committee.is_some(),
                }
            }
            Self::Reading { epoch, retry_at } if context.now >= retry_at => epoch + 1,
            _ => return false,
        };
        *self = Self::Finished;
        if let Some(epoch) = searched_epoch.checked_sub(1) {
            *self = Self::Reading { epoch, retry_at: context.now + RETRY_INTERVAL };
            let height = schedule.compute_first_height(epoch);
            context.spawn_job(JobQueue::Serving, move |store| {
                let certificate = store
                    .read_history(height, 1)?
                    .pop()
                    .and_then(|encoded| Certificate::decode(&encoded).ok());
                Ok(CommitteeRootRead {
                    epoch,
                    committee_root: certificate.map(|certificate| Bytes(certificate.body.committee_root)),
                })
            });
        }
        false
    }
}
