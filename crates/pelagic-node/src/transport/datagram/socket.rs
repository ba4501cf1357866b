//! The UDP socket: batches of datagrams in one system call.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, UNIX_EPOCH};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use super::pacer::Datagram;
use super::packet::MAX_DATAGRAM_SIZE;

/// Holds both copies of the signatures of 400 members for several heights.
const BUFFER_SIZE: usize = 4 << 20;
/// The most datagrams in one read.
pub(super) const BATCH_SIZE: usize = 16;

/// A received datagram.
pub(super) struct Arrival<'a> {
    pub(super) bytes: &'a [u8],
    /// How long it waited in the socket.
    pub(super) age: Duration,
    /// How many datagrams the kernel dropped between the previous one and this one.
    pub(super) overflow_count: u32,
}

/// Binds a nonblocking socket. Like the TCP listener, `[::]` also serves IPv4.
pub(crate) fn bind_datagram_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(BUFFER_SIZE)?;
    socket.set_send_buffer_size(BUFFER_SIZE)?;
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    setsockopt(&socket, sockopt::RxqOvfl, &1)?;
    socket.bind(&address.into())?;
    // Linux reports twice the size that it granted.
    let buffer_size = socket.recv_buffer_size()?.min(socket.send_buffer_size()?) / 2;
    if buffer_size < BUFFER_SIZE {
        tracing::warn!(
            buffer_size,
            "bursts of datagrams may be dropped; set net.core.rmem_max and net.core.wmem_max to {BUFFER_SIZE}"
        );
    }
    Ok(socket)
}

pub(super) struct DatagramSocket {
    socket: UdpSocket,
    buffers: Box<[[u8; MAX_DATAGRAM_SIZE]; BATCH_SIZE]>,
    total_overflow_count: u32,
}

impl DatagramSocket {
    /// Registers `socket` with the current runtime.
    pub(super) fn new(socket: Socket) -> io::Result<Self> {
        let socket = UdpSocket::from_std(socket.into())?;
        Ok(Self { socket, buffers: Box::new([[0; MAX_DATAGRAM_SIZE]; BATCH_SIZE]), total_overflow_count: 0 })
    }

    pub(super) async fn wait_until_readable(&self) {
        let _ = self.socket.readable().await;
    }

    /// Passes up to [`BATCH_SIZE`] datagrams to `handle_arrival`, without waiting. Returns whether more may be ready.
    pub(super) fn receive_batch(&mut self, mut handle_arrival: impl FnMut(Arrival<'_>)) -> bool {
        let result = self.socket.try_io(Interest::READABLE, || {
            let mut headers =
                MultiHeaders::<()>::preallocate(BATCH_SIZE, Some(nix::cmsg_space!(TimeVal, u32)));
            let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
            let messages =
                recvmmsg(self.socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None)?;
            let (wall_time, mut count) = (UNIX_EPOCH.elapsed().unwrap_or_default(), 0);
            for message in messages {
                let bytes = message.iovs().next().unwrap_or_default();
                let mut arrival = Arrival { bytes, age: Duration::ZERO, overflow_count: 0 };
                for control in message.cmsgs().into_iter().flatten() {
                    match control {
                        ControlMessageOwned::ScmTimestamp(time) => {
                            arrival.age = wall_time
                                .saturating_sub(Duration::from_micros(time.num_microseconds() as u64));
                        }
                        ControlMessageOwned::RxqOvfl(total) => {
                            arrival.overflow_count = total.wrapping_sub(self.total_overflow_count);
                            self.total_overflow_count = total;
                        }
                        _ => {}
                    }
                }
                handle_arrival(arrival);
                count += 1;
            }
            // A short batch has emptied the socket. Clearing its readiness now saves a second system call.
            if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        result.is_ok()
    }

    /// Sends `datagrams` without waiting, and returns how many the kernel refused.
    pub(super) fn send_datagrams(&self, datagrams: &[Datagram]) -> usize {
        let slices: Vec<[IoSlice<'_>; 1]> =
            datagrams.iter().map(|datagram| [IoSlice::new(&datagram.bytes)]).collect();
        let addresses: Vec<Option<SockaddrStorage>> =
            datagrams.iter().map(|datagram| Some(datagram.address.into())).collect();
        let mut headers = MultiHeaders::preallocate(datagrams.len(), None);
        let (mut offset, mut refused_count) = (0, 0);
        while offset < datagrams.len() {
            let (slices, addresses) = (&slices[offset..], &addresses[offset..]);
            match sendmmsg(self.socket.as_raw_fd(), &mut headers, slices, addresses, [], MsgFlags::empty()) {
                Ok(results) => offset += results.count(),
                Err(Errno::EAGAIN) => return refused_count + slices.len(),
                // The error concerns the first address, which may lack a route or be denied by a local firewall.
                Err(_) => (offset, refused_count) = (offset + 1, refused_count + 1),
            }
        }
        refused_count
    }
}
