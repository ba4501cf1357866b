//! Decides which addresses a discovered validator may have (U6).
//!
//! A member chooses its own URL, so it could name a service of the relay's network. Such an address is allowed only if
//! the committee itself lives in that network or on one host, which a dishonest third cannot pretend. If the committee
//! has fixed addresses, it must be one of those.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use pelagic_http::IpNet;
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::time::sleep;

/// A dishonest third is over two thirds of this sample with a probability below 1 in 10,000.
const SAMPLE_SIZE: usize = 32;
/// Limits the lookups of the sample, and then those of a private committee's other members.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The prefix lengths of the smallest networks, in IPv4 and IPv6.
const SUBNET_PREFIX_LENGTHS: (u8, u8) = (24, 64);

/// From where an address can be reached.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Eq, Ord)]
enum Scope {
    Public,
    Private,
    Loopback,
}

/// The addresses that a committee's validators may have, besides the public ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CommitteeScope {
    #[default]
    Public,
    /// The private ones of these networks.
    Private(Vec<IpNet>),
    /// Any private or loopback one.
    Loopback,
}

impl CommitteeScope {
    pub(crate) fn allows_address(&self, address: IpAddr) -> bool {
        match (find_scope(address), self) {
            (Some(Scope::Public), _) | (Some(_), Self::Loopback) => true,
            (Some(Scope::Private), Self::Private(networks)) => {
                networks.iter().any(|network| network.contains(&address.to_canonical()))
            }
            _ => false,
        }
    }
}

/// Returns `None` for an address that no validator has, such as a link-local one.
fn find_scope(address: IpAddr) -> Option<Scope> {
    match address.to_canonical() {
        address if address.is_loopback() => Some(Scope::Loopback),
        IpAddr::V4(address) => match address.octets() {
            [0 | 224.., ..] | [169, 254, ..] | [192, 0, 0, _] => None,
            [10, ..] | [100, 64..=127, ..] | [172, 16..=31, ..] | [192, 168, ..] | [198, 18..=19, ..] => {
                Some(Scope::Private)
            }
            _ => Some(Scope::Public),
        },
        IpAddr::V6(address) => match address.segments() {
            // NAT64 and 6to4 lead to an IPv4 address.
            [0x64, 0xff9b, 0, 0, 0, 0, high, low] | [0x2002, high, low, ..] => {
                find_scope(Ipv4Addr::from_bits(u32::from(high) << 16 | u32::from(low)).into())
            }
            [0xfc00..=0xfdff, ..] => Some(Scope::Private),
            [0x2000..=0x3fff, ..] => Some(Scope::Public),
            _ => None,
        },
    }
}

/// Returns the scope of a committee with the `peer_addresses`, or `None` if too few of them resolve.
pub(crate) async fn resolve_committee_scope(mut peer_addresses: Vec<String>) -> Option<CommitteeScope> {
    let fixed_hosts = list_fixed_hosts(&peer_addresses);
    fastrand::shuffle(&mut peer_addresses);
    let sample_size = peer_addresses.len().min(SAMPLE_SIZE);
    let unsampled = peer_addresses.split_off(sample_size);
    let mut members = resolve_hosts(peer_addresses).await;
    let has_quorum = |scope: &Scope| {
        let scopes = members.iter().map(|addresses| addresses.iter().copied().filter_map(find_scope).min());
        3 * scopes.filter(|other| *other >= Some(*scope)).count() > 2 * sample_size
    };
    Some(match [Scope::Loopback, Scope::Private, Scope::Public].into_iter().find(has_quorum)? {
        Scope::Loopback => CommitteeScope::Loopback,
        Scope::Public => CommitteeScope::Public,
        Scope::Private => {
            // In a sample, the dishonest members often exceed a third, and could widen the networks.
            members.extend(resolve_hosts(unsampled).await);
            let networks = Vec::from_iter(
                [true, false].into_iter().filter_map(|is_ipv4| find_network(&members, is_ipv4)),
            );
            let is_inside = |host: &IpAddr| networks.iter().any(|network| network.contains(host));
            CommitteeScope::Private(match fixed_hosts {
                Some(hosts) => hosts.into_iter().filter(is_inside).map(IpNet::from).collect(),
                None => networks,
            })
        }
    })
}

/// Returns the IP addresses among `peer_addresses`, if those are over two thirds. Only a roster changes them, whereas the
/// owner of a host name can point it at any host.
fn list_fixed_hosts(peer_addresses: &[String]) -> Option<BTreeSet<IpAddr>> {
    let hosts =
        Vec::from_iter(peer_addresses.iter().filter_map(|address| address.parse::<SocketAddr>().ok()));
    (3 * hosts.len() > 2 * peer_addresses.len())
        .then(|| hosts.iter().map(|host| host.ip().to_canonical()).collect())
}

/// Returns the addresses of each of `hosts` that resolves within [`LOOKUP_TIMEOUT`].
async fn resolve_hosts(hosts: Vec<String>) -> Vec<Vec<IpAddr>> {
    let resolve_host = |host: String| async move {
        Some(Vec::from_iter(lookup_host(host).await.ok()?.map(|address| address.ip().to_canonical())))
    };
    let results = stream::iter(hosts).map(resolve_host).buffer_unordered(SAMPLE_SIZE);
    results.take_until(sleep(LOOKUP_TIMEOUT)).filter_map(std::future::ready).collect().await
}

/// Returns the smallest network of one family in which over two thirds of the `members` have a private address. It lies within
/// any network that contains all correct members.
fn find_network(members: &[Vec<IpAddr>], is_ipv4: bool) -> Option<IpNet> {
    let is_candidate =
        |address: &&IpAddr| address.is_ipv4() == is_ipv4 && find_scope(**address) == Some(Scope::Private);
    let addresses =
        Vec::from_iter(members.iter().filter_map(|addresses| addresses.iter().find(is_candidate)));
    let max_length = if is_ipv4 { SUBNET_PREFIX_LENGTHS.0 } else { SUBNET_PREFIX_LENGTHS.1 };
    (0..=max_length).rev().find_map(|length| {
        let mut networks =
            Vec::from_iter(addresses.iter().map(|address| IpNet::new_assert(**address, length).trunc()));
        networks.sort_unstable();
        networks
            .chunk_by(PartialEq::eq)
            .find(|equal| 3 * equal.len() > 2 * members.len())
            .map(|equal| equal[0])
    })
}

#[cfg(test)]
mod tests {
    use super::CommitteeScope::{Loopback, Private, Public};
    use super::*;

    fn create_private_scope(networks: &str) -> CommitteeScope {
        Private(networks.split_whitespace().map(|network| network.parse().unwrap()).collect())
    }

    #[test]
    fn each_scope_allows_only_its_own_and_wider_addresses() {
        for (addresses, expected) in [
            ("192.0.2.1 2001:db8::1 64:ff9b::192.0.2.1", [true, true, true]),
            (
                "10.0.0.1 172.31.0.1 192.168.0.1 100.64.0.1 fd00::1 ::ffff:10.0.0.1 2002:a00:1::1",
                [false, true, true],
            ),
            ("127.0.0.2 ::1 ::ffff:127.0.0.1 64:ff9b::127.0.0.1", [false, false, true]),
            ("0.0.0.0 :: 169.254.1.1 fe80::1 224.0.0.1 255.255.255.255 ff02::1", [false, false, false]),
        ] {
            for address in addresses.split(' ') {
                let actual = [Public, create_private_scope("0.0.0.0/0 ::/0"), Loopback]
                    .map(|scope| scope.allows_address(address.parse().unwrap()));
                assert_eq!(actual, expected, "{address}");
            }
        }
    }

    #[tokio::test]
    async fn member_of_a_private_committee_cannot_name_another_private_network() {
        let correct = (0..267).map(|index| format!("10.0.{}.{}:1", index % 4, index / 4));
        let peer_addresses = correct.chain(std::iter::repeat_n("192.168.0.1:1".into(), 133)).collect();
        let scope = resolve_committee_scope(peer_addresses).await.unwrap();
        for (address, expected) in [
            ("192.168.0.1", false),
            ("10.0.4.1", false),
            ("fd00::1", false),
            ("64:ff9b::10.0.3.9", false),
            ("10.0.3.9", true),
            ("::ffff:10.0.3.9", true),
            ("192.0.2.1", true),
        ] {
            assert_eq!(scope.allows_address(address.parse().unwrap()), expected, "{address}");
        }
    }

    #[tokio::test]
    async fn member_of_a_private_committee_cannot_name_another_host_of_its_network() {
        let scope = resolve_committee_scope(vec!["10.0.0.1:1".into(); 4]).await.unwrap();
        assert!(!scope.allows_address("10.0.0.2".parse().unwrap()));
    }

    /// Expected to fail: "Discovery in a private network" in docs/known-issues.md.
    #[tokio::test]
    #[should_panic(expected = "known issue")]
    async fn member_cannot_name_another_host_by_its_peer_address() {
        let peer_addresses = ["10.0.0.1:1", "10.0.0.1:2", "10.0.0.1:3", "10.0.0.2:1"].map(String::from);
        let scope = resolve_committee_scope(peer_addresses.into()).await.unwrap();
        assert!(!scope.allows_address("10.0.0.2".parse().unwrap()), "known issue");
    }

    #[test]
    fn committee_with_host_names_has_a_network_and_no_fixed_hosts() {
        assert_eq!(list_fixed_hosts(&["10.0.0.1:1", "10.0.0.2:1", "a:1", "b:1"].map(String::from)), None);
        for (addresses, expected) in [
            ("10.0.0.1 10.0.0.2 10.0.0.3", "10.0.0.0/24"),
            ("fd00::1 fd00:0:0:1::1 fd00::2 10.0.0.1", "fd00::/63"),
        ] {
            let members = Vec::from_iter(addresses.split(' ').map(|address| vec![address.parse().unwrap()]));
            assert_eq!(find_network(&members, expected.contains('.')), expected.parse().ok());
        }
    }

    #[tokio::test]
    async fn over_two_thirds_of_the_committee_decide_its_scope() {
        for (addresses, expected) in [
            ("127.0.0.1:1 127.0.0.1:2 [::1]:3 192.0.2.1:1", Some(Loopback)),
            ("127.0.0.1:1 10.0.0.1:1 10.0.0.2:1 invalid", Some(create_private_scope(""))),
            (
                "10.0.0.1:1 10.0.0.2:1 10.0.0.3:1 invalid",
                Some(create_private_scope("10.0.0.1/32 10.0.0.2/32 10.0.0.3/32")),
            ),
            (
                "[fd00::1]:1 [fd00:0:0:1::1]:1 [fd00::2]:1 10.0.0.1:1",
                Some(create_private_scope("fd00::1/128 fd00::2/128 fd00:0:0:1::1/128")),
            ),
            ("127.0.0.1:1 10.0.0.1:1 192.0.2.1:1 192.0.2.2:1", Some(Public)),
            ("127.0.0.1:1 invalid invalid invalid", None),
        ] {
            assert_eq!(
                resolve_committee_scope(addresses.split(' ').map(String::from).collect()).await,
                expected
            );
        }
    }
}
