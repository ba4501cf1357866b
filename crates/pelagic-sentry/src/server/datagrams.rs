//! Forwards datagrams. Each that arrives causes at most one that is no larger, and only the validator chooses a destination.

use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use pelagic_rate_limit::{Rate, RateLimiter};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::Instant;

use super::State;
use super::metrics::DirectionMetrics;
use crate::datagram::{MAX_DATAGRAM_SIZE, MAX_PAYLOAD_SIZE, read_session_id};

/// Below the rate at which the validator's socket counts as flooded, so that the datagrams of its other sentries still work.
const INBOUND_RATE: Rate = Rate { cost_per_second: 40_000, burst: Duration::from_millis(100) };

/// Passes the peers' datagrams to the validator, which authenticates them.
pub(super) async fn forward_inbound(state: Arc<State>) {
    let (mut buffer, mut limiter) = ([0; MAX_PAYLOAD_SIZE + 1], RateLimiter::new(Instant::now()));
    loop {
        let Ok(size) = state.peer_datagrams.recv(&mut buffer).await else { continue };
        let (now, metrics) = (Instant::now(), &state.metrics.inbound);
        match state.get_serving_session().map(|session| (session.local_ip, *session.last_datagram.lock())) {
            Some((source, Some((destination, _))))
                if size <= MAX_PAYLOAD_SIZE && limiter.compute_delay(now, INBOUND_RATE).is_zero() =>
            {
                limiter.charge_cost(now, INBOUND_RATE, 1);
                let socket = &state.validator_datagrams;
                let send = || send_from_source(socket, &buffer[..size], source, destination);
                count_datagram(metrics, socket.async_io(Interest::WRITABLE, send).await);
            }
            _ => drop(metrics.dropped_datagrams.inc()),
        }
    }
}

/// Sends the payloads of the validator's authentic datagrams.
pub(super) async fn forward_outbound(state: Arc<State>) {
    let ([mut buffer, mut plaintext], metrics) = ([[0; MAX_DATAGRAM_SIZE]; 2], &state.metrics.outbound);
    loop {
        let Ok((size, source)) = state.validator_datagrams.recv_from(&mut buffer).await else { continue };
        let session_id = read_session_id(&buffer[..size]);
        let session = state.sessions.borrow().iter().find(|session| Some(session.id) == session_id).cloned();
        let decoded = session.and_then(|session| {
            let decoded = session.decoder.lock().decode_datagram(&buffer[..size], &mut plaintext)?;
            *session.last_datagram.lock() = Some((source, Instant::now()));
            Some(decoded)
        });
        match decoded {
            Some((_, [])) => {}
            Some((destination, payload)) => {
                count_datagram(metrics, state.peer_datagrams.send_to(payload, destination).await)
            }
            None => drop(metrics.dropped_datagrams.inc()),
        }
    }
}

/// `source` has the family of `socket`. On a wildcard address, the kernel would otherwise choose it by the route.
fn send_from_source(
    socket: &UdpSocket,
    bytes: &[u8],
    source: IpAddr,
    destination: SocketAddr,
) -> io::Result<usize> {
    let (slices, destination) = ([IoSlice::new(bytes)], SockaddrStorage::from(destination));
    let send_message = |control: ControlMessage<'_>| {
        sendmsg(socket.as_raw_fd(), &slices, &[control], MsgFlags::empty(), Some(&destination))
    };
    Ok(match source {
        IpAddr::V4(ip) => {
            let address = in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
            send_message(ControlMessage::Ipv4PacketInfo(&in_pktinfo {
                ipi_ifindex: 0,
                ipi_spec_dst: address,
                ipi_addr: address,
            }))
        }
        IpAddr::V6(ip) => {
            let address = in6_addr { s6_addr: ip.octets() };
            send_message(ControlMessage::Ipv6PacketInfo(&in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: address }))
        }
    }?)
}

fn count_datagram(metrics: &DirectionMetrics, result: io::Result<usize>) {
    if result.is_ok() { &metrics.datagrams } else { &metrics.dropped_datagrams }.inc();
}
