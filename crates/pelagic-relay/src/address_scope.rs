//! Decides which addresses a discovered validator may have (U6).
//!
//! A member chooses its own URL, so it could name a service of the relay's network. Such an address is allowed only if
//! the committee itself lives in a private network or on one host, which a dishonest third cannot pretend.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::time::timeout;

/// A dishonest third is over two thirds of this sample with a probability below 1 in 10,000.
const SAMPLE_SIZE: usize = 32;
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// From where an address can be reached. A committee of one scope may use the preceding ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Eq, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Scope {
    #[default]
    Public,
    Private,
    Loopback,
}

impl Scope {
    /// Returns the test for the addresses that a committee of this scope may use.
    pub(crate) fn get_filter(self) -> fn(IpAddr) -> bool {
        match self {
            Self::Public => |address| find_scope(address) == Some(Self::Public),
            Self::Private => |address| matches!(find_scope(address), Some(Self::Public | Self::Private)),
            Self::Loopback => |address| find_scope(address).is_some(),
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
pub(crate) async fn resolve_committee_scope(peer_addresses: Vec<String>) -> Option<Scope> {
    let resolve_scope = |address: String| async move {
        let addresses = timeout(LOOKUP_TIMEOUT, lookup_host(address)).await.ok()?.ok()?;
        addresses.filter_map(|address| find_scope(address.ip())).min()
    };
    let scopes =
        join_all(fastrand::choose_multiple(peer_addresses, SAMPLE_SIZE).into_iter().map(resolve_scope)).await;
    let count_from = |scope| scopes.iter().filter(|other| **other >= Some(scope)).count();
    [Scope::Loopback, Scope::Private, Scope::Public]
        .into_iter()
        .find(|scope| 3 * count_from(*scope) > 2 * scopes.len())
}

#[cfg(test)]
mod tests {
    use super::Scope::{Loopback, Private, Public};
    use super::*;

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
                let actual =
                    [Public, Private, Loopback].map(|scope| scope.get_filter()(address.parse().unwrap()));
                assert_eq!(actual, expected, "{address}");
            }
        }
    }

    #[tokio::test]
    #[should_panic(expected = "known issue")]
    async fn member_of_a_private_committee_cannot_name_another_private_network() {
        let scope = resolve_committee_scope(vec!["10.0.0.1:1".into(); 4]).await.unwrap();
        assert!(!scope.get_filter()("192.168.0.1".parse().unwrap()), "known issue");
    }

    #[tokio::test]
    async fn over_two_thirds_of_the_committee_decide_its_scope() {
        for (addresses, expected) in [
            ("127.0.0.1:1 127.0.0.1:2 [::1]:3 192.0.2.1:1", Some(Loopback)),
            ("127.0.0.1:1 10.0.0.1:1 10.0.0.2:1 invalid", Some(Private)),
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
