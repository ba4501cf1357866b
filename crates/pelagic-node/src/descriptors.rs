//! Divides the limit on open files, so that no number of connections leaves storage without a descriptor.

use std::num::NonZeroUsize;

use pelagic_certificate::MAX_COMMITTEE_SIZE;
use pelagic_http::ServerConfig;
use pelagic_transport::SocketLimits;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::NodeError;

/// For files, listeners, event loops, probes, and [`MIN_EXCESS_COUNT`].
const RESERVED_COUNT: usize = 192;
/// The fewest connections beyond the client API's limit that may await their answer, as a health check does.
const MIN_EXCESS_COUNT: NonZeroUsize = NonZeroUsize::new(32).unwrap();
/// For both lanes, one further connection attempt, and the next committee's joiners, duplicate connections and lookups.
const COUNT_PER_MEMBER: usize = 5;
/// The fewest descriptors with which the limits below are usable.
const MIN_SHARED_COUNT: usize = 256;
/// A small committee keeps all its streams, which show a stopped process at once. A large one keeps this many per lane, with
/// which it compares TCP and UDP.
const RETAINED_STREAM_COUNT: usize = 32;

/// The most sockets of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionLimits {
    pub(crate) peers: SocketLimits,
    pub(crate) client_connections: usize,
    /// It gets only the descriptors that the other limits leave.
    pub(crate) excess_client_connections: NonZeroUsize,
    pub(crate) chain_connections: usize,
    /// The size of the largest committee that has descriptors reserved.
    member_capacity: usize,
}

impl ConnectionLimits {
    /// Reserves descriptors for the `member_count` of the current committee, and up to half of the rest for its growth.
    /// Scales the limits down in proportion until they fit `file_limit`. `endpoint_count` counts seeds and relays.
    pub(crate) fn compute(
        file_limit: usize,
        member_count: usize,
        endpoint_count: usize,
    ) -> Result<Self, NodeError> {
        let required = RESERVED_COUNT + COUNT_PER_MEMBER * member_count + endpoint_count + MIN_SHARED_COUNT;
        let Some(surplus) = file_limit.checked_sub(required) else {
            return Err(NodeError::FileLimit { file_limit, member_count, required });
        };
        let member_capacity = (member_count + surplus / 2 / COUNT_PER_MEMBER).min(MAX_COMMITTEE_SIZE.into());
        let reserved_count = RESERVED_COUNT + COUNT_PER_MEMBER * member_capacity + endpoint_count;
        let maxima = [4096, 128, 1024, 256];
        let total: usize = maxima.iter().sum();
        let shared_count = total.min(file_limit - reserved_count);
        let [pending_handshakes, non_members, client_connections, chain_connections] =
            maxima.map(|maximum| maximum * shared_count / total);
        Ok(Self {
            peers: SocketLimits {
                spare_dial_sockets: member_capacity,
                pending_handshakes,
                non_members,
                retained_streams: RETAINED_STREAM_COUNT,
            },
            client_connections,
            excess_client_connections: MIN_EXCESS_COUNT
                .saturating_add(file_limit - reserved_count - shared_count)
                .min(ServerConfig::for_node().max_excess_connections),
            chain_connections,
            member_capacity,
        })
    }

    /// Returns whether the reserved descriptors suffice for `peer_count` members and joiners.
    pub(crate) fn has_capacity(&self, peer_count: usize) -> bool {
        peer_count * (COUNT_PER_MEMBER - 1) <= self.member_capacity * COUNT_PER_MEMBER
    }
}

/// Raises the soft limit on open files to the hard limit, and returns the resulting limit.
pub fn raise_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_limit_that_the_committee_alone_exceeds() {
        let message = ConnectionLimits::compute(1024, 400, 0).unwrap_err().to_string();
        assert!(message.contains("1024") && message.contains("2448"), "{message}");
        assert_eq!(ConnectionLimits::compute(usize::MAX, 400, 0).unwrap().peers.non_members, 128);
    }

    #[test]
    fn spare_descriptors_let_more_health_checks_wait() {
        for (file_limit, member_count, expected) in [(2448, 400, 32), (16_384, 1000, 1024)] {
            let limits = ConnectionLimits::compute(file_limit, member_count, 0).unwrap();
            assert_eq!(limits.excess_client_connections.get(), expected, "file_limit {file_limit}");
        }
    }

    #[test]
    fn reserves_descriptors_for_a_committee_that_grows() {
        for (file_limit, peer_count, expected) in [(65_536, 1100, true), (1024, 64, true), (1024, 100, false)]
        {
            let limits = ConnectionLimits::compute(file_limit, 4, 0).unwrap();
            assert_eq!(limits.has_capacity(peer_count), expected, "file_limit {file_limit}");
        }
    }
}
