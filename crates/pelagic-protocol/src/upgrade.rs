//! When a validator leaves its wire version.
//!
//! A switch is irreversible, and peers follow only with a certificate. So the driver must store the result of
//! [`UpgradeSchedule::verify_certificate`] durably before it switches, and announce that or a higher one afterwards.
//! Every past height has a certificate, so [`UpgradeSchedule::check_switch`] must pass too.

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};

use crate::types::committee::Committee;

/// A configured `upgrade_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UpgradeSchedule {
    /// The height whose finality ends this wire version.
    pub height: u64,
    /// The validator's highest final height when it read `height`.
    pub scheduled_at: Option<u64>,
}

/// What a member of the validator's committee last announced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UpgradeClaim {
    /// This `upgrade_height`.
    Scheduled(u64),
    /// A higher wire version.
    Upgraded,
}

/// Why a validator keeps its wire version although `upgrade_height` is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OverdueUpgrade {
    #[error("upgrade_height {height} was read when height {scheduled_at} was already final")]
    Late { height: u64, scheduled_at: u64 },
    #[error(
        "upgrade_height {height} is final, but only {prepared_count} of the required {quorum} validators announce it or have upgraded"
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

    /// Returns whether `claims` prove that a correct member has switched. That suffices even for a validator without
    /// the trust anchor, which can verify no certificate. `committee` gives only the thresholds.
    pub fn has_correct_upgraded_member(committee: &Committee, claims: &[UpgradeClaim]) -> bool {
        claims.iter().filter(|claim| **claim == UpgradeClaim::Upgraded).count() >= committee.get_weak_quorum()
    }

    /// Checks that a switch on a certificate, which `is_announced` by an upgraded peer or is from the own history, does
    /// not isolate this validator. `claims` includes its own, if it is a member.
    pub fn check_switch(
        &self,
        committee: &Committee,
        claims: &[UpgradeClaim],
        is_announced: bool,
    ) -> Result<(), OverdueUpgrade> {
        if Self::has_correct_upgraded_member(committee, claims) {
            return Ok(());
        }
        let (height, quorum) = (self.height, committee.get_quorum());
        if let Some(scheduled_at) = self.scheduled_at.filter(|_| !is_announced)
            && scheduled_at >= height
        {
            return Err(OverdueUpgrade::Late { height, scheduled_at });
        }
        let prepared_claims = [UpgradeClaim::Scheduled(height), UpgradeClaim::Upgraded];
        let prepared_count = claims.iter().filter(|claim| prepared_claims.contains(claim)).count();
        if prepared_count < quorum {
            return Err(OverdueUpgrade::Unprepared { height, prepared_count, quorum });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::UpgradeClaim::{Scheduled, Upgraded};
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn switch_needs_a_prepared_quorum_or_a_correct_upgraded_member() {
        let committee = &Fixture::new(4).genesis.committee;
        let late = Err(OverdueUpgrade::Late { height: 5, scheduled_at: 5 });
        let unprepared = Err(OverdueUpgrade::Unprepared { height: 5, prepared_count: 2, quorum: 3 });
        for (scheduled_at, claims, is_announced, expected) in [
            (4, &[Scheduled(5); 3][..], false, Ok(())),
            (5, &[Scheduled(5); 3], false, late),
            (4, &[Scheduled(5), Scheduled(5), Scheduled(50)], false, unprepared),
            (5, &[Scheduled(5), Upgraded, Scheduled(50)], true, unprepared),
            (5, &[Scheduled(5), Upgraded, Scheduled(5)], true, Ok(())),
            (5, &[Upgraded; 2], true, Ok(())),
        ] {
            let schedule = UpgradeSchedule { height: 5, scheduled_at: Some(scheduled_at) };
            assert_eq!(schedule.check_switch(committee, claims, is_announced), expected, "{claims:?}");
        }
    }
}
