//! A client's non-blocking socket, with or without TLS. It holds a buffer only while the socket is full.

#[cfg_attr(not(feature = "https"), path = "tls/absent.rs")]
pub(crate) mod tls;

use std::io::{self, ErrorKind, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::task::{Context, Poll, ready};

use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown};
use tokio::io::Interest;

use self::tls::Session;

/// The most bytes of one read.
const READ_SIZE: usize = 2048;

/// A connection of a request thread, which its runtime has registered.
pub(crate) type AsyncConnection = Connection<tokio::net::TcpStream>;

pub(crate) struct Connection<Socket = TcpStream> {
    socket: Socket,
    /// `None` without TLS, and during the handshake.
    session: Option<Box<Session>>,
    /// Bytes, already encrypted, that the socket has not accepted yet.
    unsent: Vec<u8>,
    has_read_end: bool,
}

impl<Socket: AsFd> Connection<Socket> {
    pub(crate) fn new(socket: Socket) -> Self {
        Self { socket, session: None, unsent: Vec::new(), has_read_end: false }
    }

    /// Encrypts and decrypts all further bytes with `session`.
    #[cfg(feature = "https")]
    pub(crate) fn start_session(&mut self, session: Session) {
        self.session = Some(Box::new(session));
    }

    pub(crate) fn get_socket(&self) -> &Socket {
        &self.socket
    }

    pub(crate) fn has_tls(&self) -> bool {
        self.session.is_some()
    }

    pub(crate) fn get_unsent_size(&self) -> usize {
        self.unsent.len()
    }

    /// Returns whether the client has ended its input, by TCP or by TLS.
    pub(crate) fn is_input_closed(&self) -> bool {
        self.has_read_end || self.session.as_ref().is_some_and(|session| session.is_input_closed())
    }

    /// Adds `plaintext` to the unsent bytes, which the next send or flush writes.
    pub(crate) fn queue_bytes(&mut self, plaintext: &[u8]) -> io::Result<()> {
        match &mut self.session {
            Some(session) => session.encrypt_data(plaintext, &mut self.unsent),
            None => self.unsent.write_all(plaintext),
        }
    }

    /// Writes the unsent bytes and `plaintext`, and keeps what the socket does not accept.
    pub(crate) fn send_bytes(&mut self, plaintext: &[u8]) -> io::Result<()> {
        if self.session.is_none() && self.unsent.is_empty() {
            let sent_size = write_available(self.socket.as_fd(), plaintext)?;
            return self.queue_bytes(&plaintext[sent_size..]);
        }
        self.queue_bytes(plaintext)?;
        self.flush_unsent().map(drop)
    }

    /// Returns whether the socket has accepted every byte.
    pub(crate) fn flush_unsent(&mut self) -> io::Result<bool> {
        let sent_size = write_available(self.socket.as_fd(), &self.unsent)?;
        self.unsent = self.unsent.split_off(sent_size);
        Ok(self.unsent.is_empty())
    }

    /// Reads the socket once, and appends the result to `plaintext`. Returns the count of bytes read before decryption,
    /// which is 0 if the socket is empty or [closed](Self::is_input_closed).
    pub(crate) fn receive_bytes(&mut self, plaintext: &mut Vec<u8>) -> io::Result<usize> {
        let mut buffer = [MaybeUninit::uninit(); READ_SIZE];
        let ((bytes, _), size) = match recv(&self.socket, &mut buffer, RecvFlags::empty()) {
            Err(Errno::AGAIN) => return Ok(0),
            result => result?,
        };
        self.has_read_end |= size == 0;
        let Some(session) = &mut self.session else { return plaintext.write(bytes) };
        let result = session.decrypt_data(bytes, plaintext, &mut self.unsent);
        if result.is_err() {
            // The session has queued an alert that names the cause.
            self.flush_unsent()?;
        }
        result.map(|()| size)
    }

    /// Queues the end of the TLS session, unless it is queued already.
    pub(crate) fn queue_closure(&mut self) -> io::Result<()> {
        self.session.as_mut().map_or(Ok(()), |session| session.encrypt_close_notify(&mut self.unsent))
    }

    /// Ends the output. Bytes that the socket does not accept now are lost.
    pub(crate) fn close_output(&mut self) -> io::Result<()> {
        self.queue_closure()?;
        self.flush_unsent()?;
        self.unsent = Vec::new();
        Ok(shutdown(&self.socket, Shutdown::Write)?)
    }
}

impl AsyncConnection {
    /// Removes the socket from the runtime.
    pub(crate) fn into_std(self) -> io::Result<Connection> {
        let Self { socket, session, unsent, has_read_end } = self;
        Ok(Connection { socket: socket.into_std()?, session, unsent, has_read_end })
    }

    /// Returns the next bytes, which are empty once the client has ended its input.
    pub(crate) fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        let mut plaintext = Vec::new();
        while plaintext.is_empty() && !self.is_input_closed() {
            ready!(self.socket.poll_read_ready(context))?;
            // A short read has emptied the socket.
            if self.receive_bytes(&mut plaintext)? < READ_SIZE {
                self.clear_readiness(Interest::READABLE);
            }
        }
        Poll::Ready(Ok(plaintext))
    }

    /// Completes once the socket has accepted every byte.
    pub(crate) fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            ready!(self.socket.poll_write_ready(context))?;
            if !self.flush_unsent()? {
                self.clear_readiness(Interest::WRITABLE);
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The runtime has one thread, so it has recorded no event since the system call that this follows.
    fn clear_readiness(&self, interest: Interest) {
        let _ = self.socket.try_io(interest, || Err::<(), _>(ErrorKind::WouldBlock.into()));
    }
}

/// Writes `bytes` until the socket is full, and returns the count written.
fn write_available(socket: BorrowedFd<'_>, bytes: &[u8]) -> io::Result<usize> {
    let mut sent_size = 0;
    while sent_size < bytes.len() {
        match send(socket, &bytes[sent_size..], SendFlags::NOSIGNAL) {
            Err(Errno::AGAIN) => break,
            result => sent_size += result?,
        }
    }
    Ok(sent_size)
}
