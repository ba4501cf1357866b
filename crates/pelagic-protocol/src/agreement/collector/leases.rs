//! The standing collectors of one step, each of which has announced a lease (C11).

use std::time::Duration;

use pelagic_types::identifiers::PeerId;

/// Dishonest announcements can make a member send each signature this often.
const MAX_LEASE_COUNT: usize = 12;
/// The duration of a first lease. A collector that was only needed briefly leaves after that.
pub(super) const MIN_LEASE_DURATION: Duration = Duration::from_secs(3);
/// Each renewal doubles the duration up to this, which is for how long members send to a collector that has failed.
pub(super) const MAX_LEASE_DURATION: Duration = Duration::from_secs(24);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Lease {
    pub peer: PeerId,
    /// When `peer` became a standing collector.
    pub started_at: Duration,
    pub announced_at: Duration,
    pub duration: Duration,
    /// When this validator last got an outcome from `peer`.
    pub delivered_at: Duration,
}

/// In the order of their first announcement.
#[derive(Default)]
pub(super) struct Leases(Vec<Lease>);

impl Lease {
    pub fn get_end(&self) -> Duration {
        self.announced_at + self.duration
    }

    /// Returns the duration of the next lease once that is due. A member can miss one renewal without a gap.
    pub fn find_renewal(&self, now: Duration) -> Option<Duration> {
        (now >= self.announced_at + self.duration / 3).then(|| (self.duration * 2).min(MAX_LEASE_DURATION))
    }
}

impl Leases {
    /// Adds or extends the lease of `peer`. A full table admits only a peer that `has_priority`, which replaces
    /// the newest lease of one that has none.
    pub fn insert_lease(
        &mut self,
        now: Duration,
        peer: PeerId,
        duration: Duration,
        has_priority: impl Fn(&PeerId) -> bool,
    ) {
        let lease = Lease {
            peer,
            started_at: now,
            announced_at: now,
            duration: duration.min(MAX_LEASE_DURATION),
            delivered_at: Duration::ZERO,
        };
        if let Some(known) = self.0.iter_mut().find(|known| known.peer == peer) {
            // Announcements can arrive out of order.
            *known = Lease {
                started_at: known.started_at,
                delivered_at: known.delivered_at,
                ..std::cmp::max_by_key(*known, lease, Lease::get_end)
            };
        } else if !self.is_full() {
            self.0.push(lease);
        } else if has_priority(&peer)
            && let Some(index) = self.0.iter().rposition(|known| !has_priority(&known.peer))
        {
            self.0.remove(index);
            self.0.push(lease);
        }
    }

    /// Records that `peer` has sent an outcome.
    pub fn record_delivery(&mut self, now: Duration, peer: &PeerId) {
        if let Some(lease) = self.0.iter_mut().find(|lease| lease.peer == *peer) {
            lease.delivered_at = now;
        }
    }

    pub fn remove_lease(&mut self, peer: &PeerId) {
        self.0.retain(|lease| lease.peer != *peer);
    }

    /// Removes the leases that ended before `time`.
    pub fn remove_expired(&mut self, time: Duration) {
        self.0.retain(|lease| time <= lease.get_end());
    }

    pub fn find_lease(&self, peer: &PeerId) -> Option<&Lease> {
        self.0.iter().find(|lease| lease.peer == *peer)
    }

    pub fn iterate_leases(&self) -> impl Iterator<Item = &Lease> {
        self.0.iter()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_LEASE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_bytes(leases: &Leases) -> Vec<u8> {
        leases.iterate_leases().map(|lease| lease.peer.0[0]).collect()
    }

    #[test]
    fn full_table_admits_only_peers_with_priority_and_no_lease_exceeds_the_limit() {
        let mut leases = Leases::default();
        for byte in 0..20 {
            let duration = if byte == 3 { MIN_LEASE_DURATION } else { Duration::from_secs(1000) };
            leases.insert_lease(Duration::ZERO, PeerId([byte; 32]), duration, |peer| {
                [10, 15, 17].contains(&peer.0[0])
            });
        }
        assert_eq!(list_bytes(&leases), [0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 15, 17]);
        leases.remove_expired(MAX_LEASE_DURATION);
        assert_eq!(list_bytes(&leases), [0, 1, 2, 4, 5, 6, 7, 8, 10, 15, 17]);
        leases.remove_expired(MAX_LEASE_DURATION + Duration::from_millis(1));
        assert!(list_bytes(&leases).is_empty());
    }
}
