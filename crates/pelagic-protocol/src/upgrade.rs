//! When a validator leaves its wire version.
//!
//! A switch is irreversible, and peers follow only on a certificate. So the driver must store the result of
//! [`UpgradeSchedule::verify_certificate`] durably before it switches, and announce that or a higher one afterwards.
//! It may take the certificate from an upgraded peer's handshake at any time, and from its own history only if
//! [`UpgradeSchedule::check_first_switch`] passes.

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};

use crate::types::committee::Committee;
use crate::types::identifiers::PeerId;

/// A configured `upgrade_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UpgradeSchedule {
    /// The height whose finality ends this wire version.
    pub height: u64,
    /// The validator's highest final height when it read `height`.
    pub scheduled_at: Option<u64>,
}

/// Why a validator keeps its wire version although `upgrade_height` is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OverdueUpgrade {
    #[error("upgrade_height {height} was read when height {scheduled_at} was already final")]
    Late { height: u64, scheduled_at: u64 },
    #[error(
        "upgrade_height {height} is final, but only {prepared_count} of the required {quorum} validators announce it"
    )]
    Unprepared { height: u64, prepared_count: usize, quorum: usize },
}

impl UpgradeSchedule {
    /// Returns `encoded` if it justifies the switch: a valid final certificate of `height` or above.
    pub fn verify_certificate(&self, encoded: &[u8], anchor: &TrustAnchor) -> Option<FinalCertificate> {
        let certificate = Certificate::decode(encoded).ok()?;
        if certificate.body.height < self.height {
            return None;
        }
        certificate.verify_final(anchor).ok()
    }

    /// Returns whether a validator without the trust anchor, which can verify no certificate, follows `upgraded_peers`:
    /// `f + 1` members of the genesis committee include a correct one, which has a certificate.
    pub fn can_follow_without_anchor(genesis_committee: &Committee, upgraded_peers: &[PeerId]) -> bool {
        let upgraded_members =
            genesis_committee.iterate_peers().filter(|member| upgraded_peers.contains(member));
        upgraded_members.count() >= genesis_committee.get_weak_quorum()
    }

    /// Checks that this validator may switch before it has met an upgraded peer, so that a mistyped `height` does not
    /// isolate it. `peer_heights` has the `upgrade_height` that each admitted peer last announced.
    pub fn check_first_switch(
        &self,
        quorum: usize,
        peer_heights: &[Option<u64>],
    ) -> Result<(), OverdueUpgrade> {
        let height = self.height;
        if let Some(scheduled_at) = self.scheduled_at
            && scheduled_at >= height
        {
            return Err(OverdueUpgrade::Late { height, scheduled_at });
        }
        let prepared_count = 1 + peer_heights.iter().filter(|announced| **announced == Some(height)).count();
        if prepared_count < quorum.min(1 + peer_heights.len()) {
            return Err(OverdueUpgrade::Unprepared { height, prepared_count, quorum });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_switch_needs_a_future_height_and_a_prepared_quorum() {
        let check_switch = |scheduled_at, peer_heights: [Option<u64>; 3]| {
            UpgradeSchedule { height: 5, scheduled_at }.check_first_switch(3, &peer_heights)
        };
        assert_eq!(check_switch(Some(4), [Some(5), Some(5), None]), Ok(()));
        assert_eq!(
            check_switch(Some(5), [Some(5); 3]),
            Err(OverdueUpgrade::Late { height: 5, scheduled_at: 5 })
        );
        assert_eq!(
            check_switch(None, [Some(5), Some(50), None]),
            Err(OverdueUpgrade::Unprepared { height: 5, prepared_count: 2, quorum: 3 })
        );
    }
}
