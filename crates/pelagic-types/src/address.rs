//! The syntax of a peer address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

pub(super) const MAX_ADDRESS_LENGTH: usize = 260;

/// Returns whether `address` is a host name, an IPv4 address or a bracketed IPv6 address, then `:` and a nonzero port.
pub fn is_valid_address(address: &str) -> bool {
    let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let is_label = |label: &str| {
        (1..=63).contains(&label.len())
            && !label.contains([':', '[', ']'])
            && label.trim_matches('-') == label
    };
    let is_host = |host: &str| {
        if let Some(literal) = host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
            return literal.parse::<Ipv6Addr>().is_ok();
        }
        let mut labels = host.strip_suffix('.').unwrap_or(host).rsplit('.');
        if labels.clone().next().is_some_and(is_number) {
            host.parse::<Ipv4Addr>().is_ok()
        } else {
            labels.all(is_label)
        }
    };
    is_printable_address(address)
        && address.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && is_number(port))
}

/// Returns one spelling for all that the valid `address` has, without resolving a name.
pub fn normalize_address(address: &str) -> String {
    let Some((host, port)) = address.rsplit_once(':') else { return address.into() };
    let literal = host.trim_matches(['[', ']']).parse::<IpAddr>().map(|host| host.to_canonical().to_string());
    let host = literal.unwrap_or_else(|_| host.trim_end_matches('.').to_ascii_lowercase());
    format!("{host}:{}", port.trim_start_matches('0'))
}

/// Returns whether `address` has a bounded length, only the characters of a host, and a nonzero port.
pub(super) fn is_printable_address(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_LENGTH
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty()
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte))
                && port.parse::<u16>().is_ok_and(|port| port != 0)
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validates_address_syntax() {
        for address in ["a:1", "a_b.example.org.:65535", "192.0.2.1:7400", "[2001:db8::1]:7400"] {
            assert!(is_valid_address(address), "{address}");
        }
        for address in
            ["::::1", "a:1:1", "::1:1", "[a]:1", "a..b:1", "-a:1", "1.2.3.256:1", "a:+1", "a:0", ".:1", "a"]
        {
            assert!(!is_valid_address(address), "{address}");
        }
    }
}
