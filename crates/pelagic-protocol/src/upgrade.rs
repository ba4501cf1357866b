//! When a validator leaves its wire version.
//!
//! A switch is irreversible, and peers follow only with a certificate. So the driver must store its highest final
//! certificate durably before it switches, and announce that or a higher one afterwards.
//! [`UpgradeSchedule::decide_switch`] has the rule, and `journal/design/upgrade-switching-rule.md` its argument.

mod evidence;

use std::collections::BTreeMap;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_types::committee::Thresholds;
use pelagic_types::identifiers::PeerId;

pub use self::evidence::{UpgradeEvidence, verify_genesis_seal};

/// A configured `upgrade_height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UpgradeSchedule {
    /// The height whose finality ends this wire version.
    pub height: u64,
    /// The validator's highest final height when it read `height`.
    pub scheduled_at: Option<u64>,
}

/// What a peer last announced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UpgradeClaim {
    /// This `upgrade_height`.
    Scheduled(u64),
    /// A higher wire version.
    Upgraded,
}

/// What a validator with a pending upgrade knows.
pub struct UpgradeObservations<'a> {
    /// Whether it can verify certificates.
    pub has_anchor: bool,
    /// Its own highest final height.
    pub final_height: Option<u64>,
    /// The committee of its next height.
    pub members: Vec<PeerId>,
    /// Those of `members` that are not known to lack their share.
    pub share_holders: Vec<PeerId>,
    /// Each later committee that is sealed, or receives a running handoff.
    pub next_committees: Vec<Vec<PeerId>>,
    /// The claims of its peers and its own. Before a switch, the driver must confirm each
    /// [`UpgradeClaim::Scheduled`] in a new handshake, and decide again without the unconfirmed ones.
    pub claims: BTreeMap<PeerId, UpgradeClaim>,
    /// What upgraded peers have proved.
    pub evidence: &'a UpgradeEvidence,
}

impl UpgradeObservations<'_> {
    fn list_claims(&self, peers: &[PeerId]) -> Vec<UpgradeClaim> {
        peers.iter().filter_map(|peer| self.claims.get(peer).copied()).collect()
    }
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
    #[error(
        "upgrade_height {height} is final, but only {prepared_count} of the required {quorum} validators both announce it and hold a share"
    )]
    UnpreparedShareHolders { height: u64, prepared_count: usize, quorum: usize },
    #[error(
        "upgrade_height {height} is final, but only {prepared_count} of the required {quorum} members of the next committee, joiners included, announce it or have upgraded"
    )]
    UnpreparedNextCommittee { height: u64, prepared_count: usize, quorum: usize },
}

impl UpgradeSchedule {
    /// Returns whether a validator with `observations` switches. Each committee has its own thresholds.
    pub fn decide_switch(&self, observations: &UpgradeObservations<'_>) -> Result<bool, OverdueUpgrade> {
        let UpgradeObservations { has_anchor, final_height, evidence, .. } = *observations;
        let (height, thresholds) = (self.height, Thresholds::new(observations.members.len()));
        if evidence.has_correct_upgraded_member(height.max(final_height.unwrap_or(0))) {
            return Ok(true);
        }
        let claims = observations.list_claims(&observations.members);
        let is_announced = evidence.get_final_height() >= Some(height);
        if !is_announced && final_height < Some(height) {
            // A new validator of a running chain knows only the genesis members, which may all have left.
            let knows_committee = final_height.is_some() || !has_anchor;
            return Ok(knows_committee && Self::has_correct_upgraded_member(thresholds, &claims));
        }
        self.check_switch(thresholds, &claims, is_announced)?;
        // A member that has switched cannot return, so further conditions could only isolate it. One that was started
        // with the next binary too early has no certificate of `height`, but `f + 1` of those leave no quorum either.
        if is_announced && claims.contains(&UpgradeClaim::Upgraded)
            || Self::has_correct_upgraded_member(thresholds, &claims)
        {
            return Ok(true);
        }
        let count_prepared = |peers: &[PeerId]| self.count_prepared(&observations.list_claims(peers));
        let (prepared_count, quorum) = (count_prepared(&observations.share_holders), thresholds.quorum);
        if prepared_count < quorum {
            return Err(OverdueUpgrade::UnpreparedShareHolders { height, prepared_count, quorum });
        }
        for peers in &observations.next_committees {
            let (prepared_count, quorum) = (count_prepared(peers), Thresholds::new(peers.len()).quorum);
            if prepared_count < quorum {
                return Err(OverdueUpgrade::UnpreparedNextCommittee { height, prepared_count, quorum });
            }
        }
        Ok(true)
    }

    fn count_prepared(&self, claims: &[UpgradeClaim]) -> usize {
        let prepared_claims = [UpgradeClaim::Scheduled(self.height), UpgradeClaim::Upgraded];
        claims.iter().filter(|claim| prepared_claims.contains(claim)).count()
    }

    /// Returns `encoded` if it justifies the switch: a valid final certificate of `height` or above.
    pub fn verify_certificate(&self, encoded: &[u8], anchor: &TrustAnchor) -> Option<FinalCertificate> {
        let certificate = Certificate::decode(encoded).ok()?;
        if certificate.body.height < self.height {
            return None;
        }
        certificate.verify_final(anchor).ok()
    }

    /// Returns whether `claims` prove that a correct member has switched. That suffices even for a validator without
    /// the trust anchor, which can verify no certificate.
    fn has_correct_upgraded_member(thresholds: Thresholds, claims: &[UpgradeClaim]) -> bool {
        claims.iter().filter(|claim| **claim == UpgradeClaim::Upgraded).count() >= thresholds.weak_quorum
    }

    /// Checks that a switch on a certificate, which `is_announced` by an upgraded peer or is from the own history, does
    /// not isolate this validator. `claims` includes its own, if it is a member.
    fn check_switch(
        &self,
        thresholds: Thresholds,
        claims: &[UpgradeClaim],
        is_announced: bool,
    ) -> Result<(), OverdueUpgrade> {
        if Self::has_correct_upgraded_member(thresholds, claims) {
            return Ok(());
        }
        let (height, quorum) = (self.height, thresholds.quorum);
        if let Some(scheduled_at) = self.scheduled_at.filter(|_| !is_announced)
            && scheduled_at >= height
        {
            return Err(OverdueUpgrade::Late { height, scheduled_at });
        }
        let prepared_count = self.count_prepared(claims);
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

    #[test]
    fn switch_needs_a_prepared_quorum_or_a_correct_upgraded_member() {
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
            assert_eq!(
                schedule.check_switch(Thresholds::new(4), claims, is_announced),
                expected,
                "{claims:?}"
            );
        }
    }
}
