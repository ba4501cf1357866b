//! Finds out whether a validator that has lost its journal was a member of an earlier epoch.

use pelagic_certificate::Certificate;

use crate::context::Context;
use crate::job::{JobQueue, JobResult};
use crate::replica::{ControlState, Replica};
use crate::types::bytes::{Bytes, Hash};
use crate::types::committee::Committee;

/// Goes through the committees that the history names, from the newest epoch to the oldest.
#[derive(Default)]
pub(super) enum MembershipSearch {
    #[default]
    Unstarted,
    /// A job reads a certificate, or no epoch is left.
    Waiting,
    Fetching {
        epoch: u64,
        committee_root: Hash,
    },
}

impl MembershipSearch {
    /// Returns whether a committee lists this validator.
    pub fn poll_membership(&mut self, context: &mut Context, replica: &mut Replica) -> bool {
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
            _ => return false,
        };
        *self = Self::Waiting;
        if let Some(epoch) = searched_epoch.checked_sub(1) {
            let height = schedule.compute_first_height(epoch);
            context.spawn_job(JobQueue::Serving, move |store| {
                let certificate = store
                    .read_history(height, 1)?
                    .pop()
                    .and_then(|encoded| Certificate::decode(&encoded).ok());
                Ok(certificate.map_or(JobResult::Done, |certificate| JobResult::CommitteeRootRead {
                    epoch,
                    committee_root: Bytes(certificate.body.committee_root),
                }))
            });
        }
        false
    }
}
