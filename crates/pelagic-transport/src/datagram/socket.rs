//! The UDP socket: batches of datagrams in one system call.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg, setsockopt, sockopt,
};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::pacer::Datagram;
use super::packet::MAX_DATAGRAM_SIZE;

/// Holds both copies of the signatures of 400 members for several heights.
const BUFFER_SIZE: usize = 4 << 20;
/// Linux doubles the size, and charges each datagram at least 512 bytes.
const MAX_BUFFERED_COUNT: usize = 2 * BUFFER_SIZE / 512;
/// The most datagrams in one read.
pub(super) const BATCH_SIZE: usize = 16;

/// Binds a nonblocking socket. Like the TCP listener, `[::]` also serves IPv4.
pub fn bind_datagram_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_recv_buffer_size(BUFFER_SIZE)?;
    socket.set_send_buffer_size(BUFFER_SIZE)?;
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
    socket: AsyncFd<UdpSocket>,
    reader: BatchReader,
    taken_overflow_count: u32,
}

impl DatagramSocket {
    /// Registers `socket` with the current runtime.
    pub(super) fn new(socket: Socket) -> io::Result<Self> {
        // With an interest in writing, each sent datagram would wake the thread again.
        #[expect(deprecated, reason = "its replacement is unsafe; an owned `UdpSocket` keeps its descriptor")]
        let socket = AsyncFd::with_interest(socket.into(), Interest::READABLE)?;
        let reader =
            BatchReader { buffers: Box::new([[0; MAX_DATAGRAM_SIZE]; BATCH_SIZE]), overflow_count: 0 };
        Ok(Self { socket, reader, taken_overflow_count: 0 })
    }

    pub(super) async fn wait_until_readable(&self) {
        let _ = self.socket.readable().await;
    }

    /// Passes up to [`BATCH_SIZE`] datagrams to `handle_datagram`, without waiting. Returns whether more may be ready.
    pub(super) fn receive_batch(&mut self, mut handle_datagram: impl FnMut(&[u8])) -> bool {
        let result = self.socket.try_io(Interest::READABLE, |socket| {
            match self.reader.read_batch(socket, &mut handle_datagram)? {
                BATCH_SIZE => Ok(()),
                // A short batch has emptied the socket. Clearing its readiness now saves a second system call.
                _ => Err(io::ErrorKind::WouldBlock.into()),
            }
        });
        result.is_ok()
    }

    /// Empties the socket, even if the runtime has not seen it readable. Returns the number of datagrams.
    pub(super) fn discard_datagrams(&mut self) -> usize {
        let mut total_count = 0;
        while total_count < MAX_BUFFERED_COUNT
            && let Ok(count @ 1..) = self.reader.read_batch(self.socket.get_ref(), |_| {})
        {
            total_count += count;
        }
        total_count
    }

    /// Returns how many datagrams the kernel has reported as dropped since the last call.
    pub(super) fn take_overflow_count(&mut self) -> u32 {
        let total_count = self.reader.overflow_count;
        total_count.wrapping_sub(std::mem::replace(&mut self.taken_overflow_count, total_count))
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

struct BatchReader {
    buffers: Box<[[u8; MAX_DATAGRAM_SIZE]; BATCH_SIZE]>,
    /// The kernel's count, which arrives with each datagram.
    overflow_count: u32,
}

impl BatchReader {
    fn read_batch(
        &mut self,
        socket: &UdpSocket,
        mut handle_datagram: impl FnMut(&[u8]),
    ) -> io::Result<usize> {
        let mut headers = MultiHeaders::<()>::preallocate(BATCH_SIZE, Some(nix::cmsg_space!(u32)));
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let mut count = 0;
        for message in recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None)? {
            if let Some(ControlMessageOwned::RxqOvfl(total_count)) = message.cmsgs()?.next() {
                self.overflow_count = total_count;
            }
            handle_datagram(message.iovs().next().unwrap_or_default());
            count += 1;
        }
        Ok(count)
    }
}
