//! Which `first_epoch` `keygen` signs for reused keys.
//!
//! A departure spends each of the leaver's identities whose `first_epoch` is at most its last epoch. Any other one could
//! seat it again, although it was restored (S15) without that initial key. So an identity that outlasts a departure may
//! be signed only after it, which only the node's data directory shows.

use std::path::Path;

use anyhow::{Result, ensure};
use pelagic_node::initial_key::{find_member_epoch, find_sealed_epoch};
use pelagic_protocol::{Hash, IdentityKeys, PublicIdentity};

const START_ADVICE: &str = "Start the node with the chain's genesis file and anchor, and run this command again once it \
                            has caught up. --config-only creates a missing node.toml";

/// What the files of one validator show about one chain.
pub(super) struct KnownEpochs<'a> {
    data_directory: &'a Path,
    sealed_epoch: Option<u64>,
    /// The last epoch that lists the node, if it still holds a share.
    member_epoch: Option<u64>,
    /// That of the previous identity, or 0 if there is none for this chain.
    previous_first_epoch: u64,
}

impl<'a> KnownEpochs<'a> {
    /// Reads what `data_directory` shows about `keys` on the chain `genesis_hash`, which could admit `previous`.
    pub(super) fn read_from(
        data_directory: &'a Path,
        genesis_hash: Option<Hash>,
        keys: &IdentityKeys,
        previous: Option<&PublicIdentity>,
    ) -> Result<Self> {
        let validity = previous.and_then(|previous| previous.validity);
        Ok(Self {
            data_directory,
            sealed_epoch: genesis_hash.map_or(Ok(None), |hash| find_sealed_epoch(data_directory, hash))?,
            member_epoch: find_member_epoch(data_directory, keys)?,
            previous_first_epoch: validity.map_or(0, |validity| validity.first_epoch),
        })
    }

    /// Returns `requested_epoch` or its default. If the keys `may_have_left` a committee, the previous range may have
    /// expired, and so is no default.
    pub(super) fn select_first_epoch(
        &self,
        requested_epoch: Option<u64>,
        may_have_left: bool,
    ) -> Result<u64> {
        let path = self.data_directory.display();
        ensure!(
            requested_epoch.or(self.sealed_epoch).is_some() || !may_have_left,
            "{path} has no epoch of this chain. {START_ADVICE}"
        );
        let sealed_epoch = self.sealed_epoch.unwrap_or(0);
        if let Some(member_epoch) = self.member_epoch {
            let first_epoch = requested_epoch.unwrap_or(sealed_epoch);
            let max_first_epoch = member_epoch.min(sealed_epoch);
            ensure!(
                first_epoch <= max_first_epoch,
                "first_epoch {first_epoch} exceeds {max_first_epoch}, the last epoch that lists this node, which still \
                 holds a share. A member omits --first-epoch. A leaver runs until it is retired, and only then signs the \
                 identity for its return"
            );
            return Ok(first_epoch);
        }
        // The default is an error rather than an identity that the next roster is known to refuse.
        let is_premature = self.sealed_epoch.is_some_and(|epoch| self.previous_first_epoch > epoch + 1);
        let default_epoch =
            if is_premature { sealed_epoch } else { sealed_epoch.max(self.previous_first_epoch) };
        let first_epoch = requested_epoch.unwrap_or(default_epoch);
        // The earlier of two identities could make the keys a member, and the later one could outlast that departure.
        let later_epoch = first_epoch.max(self.previous_first_epoch);
        ensure!(
            first_epoch == self.previous_first_epoch || later_epoch <= sealed_epoch,
            "first_epoch cannot change from {} to {first_epoch}, because {path} does not show that the chain has reached \
             first_epoch {later_epoch}. If it has not, only new keys can join earlier. If it has: {START_ADVICE}",
            self.previous_first_epoch
        );
        Ok(first_epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_epoch_changes_only_between_sealed_epochs() {
        for row @ (sealed_epoch, member_epoch, previous_first_epoch, requested_epoch, expected) in [
            (None, None, 0, Some(1), None),
            (None, None, 5, None, Some(5)),
            (None, None, 5, Some(4), None),
            (Some(4), None, 5, None, Some(5)),
            (Some(3), None, 5, None, None),
            (Some(3), None, 5, Some(5), Some(5)),
            (Some(7), None, 5, None, Some(7)),
            (Some(7), None, 5, Some(4), Some(4)),
            (Some(7), None, 5, Some(8), None),
            (Some(7), Some(6), 5, None, None),
            (Some(7), Some(7), 9, None, Some(7)),
            (Some(7), Some(7), 9, Some(9), None),
            // The share is of another chain.
            (None, Some(7), 0, Some(7), None),
        ] {
            let epochs = KnownEpochs {
                data_directory: Path::new("data"),
                sealed_epoch,
                member_epoch,
                previous_first_epoch,
            };
            assert_eq!(epochs.select_first_epoch(requested_epoch, false).ok(), expected, "{row:?}");
        }
    }
}
