//! The datagram socket of a hidden validator.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use pelagic_transport::bind_datagram_socket;
use socket2::{SockFilter, Socket};

/// The opcodes of classic BPF.
const LOAD_WORD: u16 = 0x20;
const LOAD_HALF_WORD: u16 = 0x28;
const JUMP_IF_EQUAL: u16 = 0x15;
const RETURN: u16 = 0x06;
/// `SKF_AD_OFF + SKF_AD_PROTOCOL` and `SKF_NET_OFF`. The offset 0 is that of the UDP header.
const ETHER_TYPE_OFFSET: u32 = (-0x1000_i32).cast_unsigned();
const IP_HEADER_OFFSET: u32 = (-0x10_0000_i32).cast_unsigned();

/// Binds a socket on which the kernel drops each datagram whose source is not one of `sentries` (N4).
pub fn bind_tunnel_socket(sentries: &[SocketAddr]) -> io::Result<Socket> {
    let ip: IpAddr = match sentries.iter().all(SocketAddr::is_ipv4) {
        true => Ipv4Addr::UNSPECIFIED.into(),
        false => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = bind_datagram_socket((ip, 0).into())?;
    let rules = sentries.iter().flat_map(build_acceptance_rule);
    socket.attach_filter(&Vec::from_iter(rules.chain([SockFilter::new(RETURN, 0, 0, 0)])))?;
    Ok(socket)
}

/// Returns the instructions that accept a datagram from `source`, and otherwise continue after their last one.
fn build_acceptance_rule(source: &SocketAddr) -> Vec<SockFilter> {
    let (ether_type, source_offset, octets) = match source.ip().to_canonical() {
        IpAddr::V4(ip) => (0x0800, 12, ip.octets().to_vec()),
        IpAddr::V6(ip) => (0x86dd, 8, ip.octets().to_vec()),
    };
    let mut fields =
        vec![(LOAD_WORD, ETHER_TYPE_OFFSET, ether_type), (LOAD_HALF_WORD, 0, source.port().into())];
    for (offset, word) in (IP_HEADER_OFFSET + source_offset..).step_by(4).zip(octets.as_chunks().0) {
        fields.push((LOAD_WORD, offset, u32::from_be_bytes(*word)));
    }
    let remaining_counts = (0..fields.len() as u8).rev();
    let comparisons =
        fields.into_iter().zip(remaining_counts).flat_map(|((load, offset, expected), count)| {
            [SockFilter::new(load, 0, 0, offset), SockFilter::new(JUMP_IF_EQUAL, 0, 2 * count + 1, expected)]
        });
    comparisons.chain([SockFilter::new(RETURN, 0, 0, u32::MAX)]).collect()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn receives_only_the_datagrams_of_the_sentries() {
        let bind_socket = |address: (&str, u16)| UdpSocket::bind(address).ok();
        let get_address = |socket: &UdpSocket| socket.local_addr().unwrap();
        // A host without IPv6 tests only the first list.
        for ips in [&["127.0.0.1", "127.0.0.2"][..], &["127.0.0.1", "::1", "127.0.0.2"]] {
            let sentries = Vec::from_iter(ips.iter().filter_map(|ip| bind_socket((ip, 0))));
            let addresses = Vec::from_iter(sentries.iter().map(get_address));
            let other_sources = ips.iter().map(|ip| (*ip, 0)).chain([("127.0.0.3", addresses[0].port())]);
            let strangers = Vec::from_iter(other_sources.filter_map(bind_socket));
            let validator = UdpSocket::from(bind_tunnel_socket(&addresses).unwrap());
            validator.set_nonblocking(false).unwrap();
            validator.set_read_timeout(Some(crate::tests::TIMEOUT)).unwrap();
            let send_from = |socket: &UdpSocket| {
                socket.send_to(&[1], (get_address(socket).ip(), get_address(&validator).port())).unwrap();
            };
            for (sentry, expected) in sentries.iter().zip(addresses) {
                strangers.iter().chain([sentry]).for_each(send_from);
                let (_, source) = validator.recv_from(&mut [0]).unwrap();
                assert_eq!(SocketAddr::new(source.ip().to_canonical(), source.port()), expected);
            }
        }
    }
}
