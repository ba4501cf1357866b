//! TCP options. `journal/design/full-mesh-transport.md` and `journal/design/path-failures.md` give the reasons for their values.

use std::io;
use std::mem::offset_of;
use std::time::Duration;

use nix::libc::{self, tcp_info};
use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl};
use pelagic_types::message::Lane;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

use crate::limits::{LaneLimits, get_limits};

/// How many keepalive probes in a row must be lost before a connection is closed.
const KEEPALIVE_PROBE_COUNT: u32 = 3;
/// With its headers, such a segment fits the 1,280 bytes that every IPv6 path and common tunnel carries.
const CONSERVATIVE_SEGMENT_SIZE: u32 = 1200;
const TCP_RTO_MAX_MS: libc::c_int = 44;
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The least time that Linux adds to the smoothed round trip before it retransmits, by default 200 ms. The value
/// stays above the 40 ms of a delayed acknowledgement. A new connection waits three round trips in any case, and
/// approaches this bound only with traffic.
const MIN_RETRANSMISSION_TIMEOUT_US: usize = 50_000;
/// The prefix of `tcp_info` that every kernel since 4.19 fills.
const TCP_INFO_SIZE: usize = offset_of!(tcp_info, tcpi_bytes_retrans) + size_of::<u64>();

sockopt_impl!(MinRetransmissionTimeout, Both, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);
sockopt_impl!(MaxRetransmissionTimeout, Both, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);
sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u8; TCP_INFO_SIZE]);

/// What the kernel knows about the data written to a socket.
pub(crate) struct SendState {
    /// The bytes that were acknowledged or received.
    pub(crate) transferred_bytes: u64,
    /// Smoothed.
    pub(crate) round_trip: Duration,
    /// The bytes that are unsent or unacknowledged.
    pub(crate) pending_bytes: u64,
    /// Whether the retransmission timer has expired since the last progress. A zero window does not cause that.
    pub(crate) is_retransmitting: bool,
}

/// Sets the options that must precede TCP's own handshake. Accepted sockets inherit them from their listener.
/// Returns whether the kernel has `TCP_RTO_MIN_US`, which Linux 6.15 added.
pub(crate) fn prepare_socket(socket: SockRef<'_>) -> io::Result<bool> {
    // Each step of a handshake acknowledges the preceding one, instead of a packet of its own doing so.
    socket.set_tcp_quickack(false)?;
    // Some paths drop larger packets without an ICMP error.
    socket.set_tcp_mss(CONSERVATIVE_SEGMENT_SIZE)?;
    Ok(setsockopt(&*socket, MinRetransmissionTimeout, &MIN_RETRANSMISSION_TIMEOUT_US).is_ok())
}

/// Sets the options of a dialed or accepted socket, before its handshake.
pub(crate) fn configure_socket(stream: &TcpStream, limits: &LaneLimits) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(limits.unsent_limit)?;
    socket.set_tcp_thin_linear_timeouts(limits.is_thin_stream)?;
    limit_retransmission_timeout(stream, limits);
    // A handshake may wait long for a paused process. These probes end the wait if the path fails instead.
    set_keepalive(&socket, 2 * limits.keepalive_interval, limits.keepalive_interval)
}

/// Sets the options of a connection that a sentry forwards, without knowing its lane.
pub fn configure_forwarded_socket(stream: &TcpStream) -> io::Result<()> {
    let limits = get_limits(Lane::Certification);
    configure_socket(stream, limits)?;
    let idle_time = limits.keepalive_time.mul_f64(1.0 + fastrand::f64());
    set_keepalive(&SockRef::from(stream), idle_time, limits.keepalive_interval)
}

/// Bounds TCP's backoff, on Linux 6.15 or later. A connection that was opened through a long queue would otherwise wait
/// three of those round trips to repeat a segment, also after the queue has drained.
pub(crate) fn limit_retransmission_timeout(stream: &TcpStream, limits: &LaneLimits) {
    let max_timeout_ms = (limits.acknowledgement_timeout / 2).as_millis() as usize;
    let _ = setsockopt(stream, MaxRetransmissionTimeout, &max_timeout_ms);
}

/// Slows the keepalive probes once the handshake is complete.
pub(crate) fn relax_keepalive(stream: &std::net::TcpStream, limits: &LaneLimits) -> io::Result<()> {
    let socket = SockRef::from(stream);
    // The jitter keeps connections that were opened together from probing together.
    let idle_time = limits.keepalive_time.mul_f64(1.0 + fastrand::f64());
    set_keepalive(&socket, idle_time, limits.keepalive_interval)
}

fn set_keepalive(socket: &SockRef<'_>, idle_time: Duration, interval: Duration) -> io::Result<()> {
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(idle_time).with_interval(interval))?;
    // `TCP_USER_TIMEOUT` replaces the probe count, and includes `idle_time`. It also bounds a zero window.
    socket.set_tcp_user_timeout(Some(idle_time + interval * KEEPALIVE_PROBE_COUNT))
}

pub(crate) fn read_send_state(stream: &TcpStream) -> io::Result<SendState> {
    fn read_field<const SIZE: usize>(info: &[u8], offset: usize) -> [u8; SIZE] {
        *info[offset..].first_chunk().expect("TCP_INFO_SIZE covers the field")
    }
    let info = getsockopt(stream, TcpInfo)?;
    let read_u32 = |offset| u64::from(u32::from_ne_bytes(read_field(&info, offset)));
    let read_u64 = |offset| u64::from_ne_bytes(read_field(&info, offset));
    let acknowledged_bytes = read_u64(offset_of!(tcp_info, tcpi_bytes_acked));
    let bytes_in_flight = read_u64(offset_of!(tcp_info, tcpi_bytes_sent))
        .saturating_sub(read_u64(offset_of!(tcp_info, tcpi_bytes_retrans)) + acknowledged_bytes);
    // The byte counters include a dialer's SYN, and segments that the host itself dropped. The segment count is exact.
    let segment_count = read_u32(offset_of!(tcp_info, tcpi_unacked));
    let max_bytes_in_flight = segment_count * read_u32(offset_of!(tcp_info, tcpi_snd_mss));
    Ok(SendState {
        transferred_bytes: acknowledged_bytes + read_u64(offset_of!(tcp_info, tcpi_bytes_received)),
        round_trip: Duration::from_micros(read_u32(offset_of!(tcp_info, tcpi_rtt))),
        pending_bytes: bytes_in_flight.min(max_bytes_in_flight).max(segment_count)
            + read_u32(offset_of!(tcp_info, tcpi_notsent_bytes)),
        is_retransmitting: info[offset_of!(tcp_info, tcpi_retransmits)] > 0,
    })
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;
    use crate::limits::get_limits;

    /// Returns how long an idle connection lasts if every probe is lost. The first is sent after 2 s in a handshake
    /// and after 1 s otherwise, and the others at intervals of 1 s.
    async fn measure_lifetime(is_established: bool) -> Duration {
        let limits = LaneLimits {
            keepalive_interval: Duration::from_secs(1),
            keepalive_time: Duration::from_secs(1),
            ..*get_limits(Lane::Certification)
        };
        let (listener, start) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Instant::now());
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (remote, _) = listener.accept().await.unwrap();
        let drop_packet = SockFilter::new(libc::BPF_RET as u16, 0, 0, 0);
        SockRef::from(&remote).attach_filter(&[drop_packet]).unwrap();
        configure_socket(&stream, &limits).unwrap();
        let stream = stream.into_std().unwrap();
        if is_established {
            relax_keepalive(&stream, &limits).unwrap();
        }
        let error = TcpStream::from_std(stream).unwrap().read_u8().await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
        start.elapsed()
    }

    #[tokio::test]
    async fn retransmission_timeout_stays_within_half_of_the_acknowledgement_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        if !prepare_socket(SockRef::from(&listener)).unwrap() {
            return println!("skipped: the kernel is older than Linux 6.15");
        }
        let (remote, _) = listener.accept().await.unwrap();
        SockRef::from(&remote).attach_filter(&[SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)]).unwrap();
        let limits = LaneLimits { is_thin_stream: false, ..*get_limits(Lane::Certification) };
        configure_socket(&stream, &limits).unwrap();
        // A `TCP_USER_TIMEOUT` would end the connection, and its `tcp_info`.
        SockRef::from(&stream).set_tcp_user_timeout(None).unwrap();
        stream.writable().await.unwrap();
        stream.try_write(&[0]).unwrap();
        let (mut info, deadline) = ([0; TCP_INFO_SIZE], Instant::now() + pelagic_test_support::TIMEOUT);
        // Three doublings of the initial 200 ms exceed the bound.
        while info[offset_of!(tcp_info, tcpi_retransmits)] < 3 {
            assert!(Instant::now() < deadline, "the segment was not retransmitted three times");
            tokio::time::sleep(Duration::from_millis(20)).await;
            info = getsockopt(&stream, TcpInfo).unwrap();
        }
        assert_eq!(
            u32::from_ne_bytes(*info[offset_of!(tcp_info, tcpi_rto)..].first_chunk().unwrap()),
            1_000_000
        );
    }

    #[tokio::test]
    async fn connection_outlasts_two_lost_keepalive_probes() {
        let (in_handshake, established) = tokio::join!(measure_lifetime(false), measure_lifetime(true));
        assert!(in_handshake > Duration::from_millis(4500), "{in_handshake:?}");
        assert!(established > Duration::from_millis(3500), "{established:?}");
    }
}
