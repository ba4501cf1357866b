//! Adapts a [`Connection`] to hyper. It sends the bodies that have a file with `sendfile`, and completes hyper's own
//! error responses.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::body_files::{BodyFiles, MIN_SENDFILE_SIZE};
use crate::connection::{AsyncConnection, Connection};
use crate::state::State;

/// The end of a response head, with the headers of every error.
const ERROR_HEADERS: &str = "\r\naccess-control-allow-origin: *\r\ncache-control: no-store\r\n\r\n";
/// The most plaintext that one write encrypts, which bounds the memory of a client that does not read.
const MAX_TLS_WRITE_SIZE: usize = 64 * 1024;

pub(crate) struct ResponseSocket<'a> {
    connection: AsyncConnection,
    files: &'a BodyFiles,
    /// Decrypted bytes that hyper has not read yet.
    plaintext: Bytes,
}

impl<'a> ResponseSocket<'a> {
    /// Registers `socket` with the current runtime, and runs the TLS handshake if the server has a certificate.
    pub(crate) async fn accept(state: &'a State, socket: std::net::TcpStream) -> io::Result<Self> {
        let mut connection = Connection::new(TcpStream::from_std(socket)?);
        let plaintext = match &state.config.tls {
            Some(acceptor) => {
                acceptor
                    .run_handshake(&mut connection, state.config.handshake_timeout, &state.metrics)
                    .await?
            }
            None => Vec::new(),
        };
        Ok(Self { connection, files: &state.body_files, plaintext: plaintext.into() })
    }

    /// Removes the connection from the runtime.
    pub(crate) fn into_connection(self) -> io::Result<Connection> {
        self.connection.into_std()
    }
}

/// Returns `bytes` with [`ERROR_HEADERS`], if they are hyper's response to a request that it cannot parse. hyper has no
/// hook for that response, which is the last of its connection.
fn complete_error_head(bytes: &[u8]) -> Option<Bytes> {
    if !bytes.starts_with(b"HTTP/1.1 4") && !bytes.starts_with(b"HTTP/1.0 4") {
        return None;
    }
    let head = str::from_utf8(bytes).ok()?.strip_suffix("\r\n\r\n")?;
    (!head.contains("access-control-allow-origin")).then(|| [head, ERROR_HEADERS].concat().into())
}

/// Writes the start of `slices` to a socket without TLS.
fn write_plain_slices(socket: &TcpStream, files: &BodyFiles, slices: &[IoSlice<'_>]) -> io::Result<usize> {
    let mut long_slices = slices.iter().enumerate().filter(|(_, slice)| slice.len() >= MIN_SENDFILE_SIZE);
    let body = long_slices.find_map(|(index, slice)| Some((index, files.find_slice(slice)?)));
    let send_slices = |slices, flags| {
        sendmsg(socket, slices, &mut SendAncillaryBuffer::default(), flags | SendFlags::NOSIGNAL)
    };
    Ok(match body {
        None => send_slices(slices, SendFlags::empty()),
        Some((index, (file, mut offset))) if slices[..index].iter().all(|slice| slice.is_empty()) => {
            rustix::fs::sendfile(socket, &file, Some(&mut offset), slices[index].len())
        }
        // The head shares a segment with the body.
        Some((index, _)) => send_slices(&slices[..index], SendFlags::MORE),
    }?)
}

impl AsyncRead for ResponseSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.plaintext.is_empty() {
            self.plaintext = ready!(self.connection.poll_receive(context))?.into();
        }
        let size = self.plaintext.len().min(buffer.remaining());
        buffer.put_slice(&self.plaintext[..size]);
        self.plaintext.advance(size);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for ResponseSocket<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.connection.poll_flush(context))?;
        if let Some(head) = slices.first().and_then(|slice| complete_error_head(slice)) {
            return Poll::Ready(self.connection.send_bytes(&head).map(|()| slices[0].len()));
        }
        if self.connection.has_tls() {
            let mut plaintext = Vec::new();
            for slice in slices {
                plaintext.extend_from_slice(&slice[..slice.len().min(MAX_TLS_WRITE_SIZE - plaintext.len())]);
            }
            return Poll::Ready(self.connection.send_bytes(&plaintext).map(|()| plaintext.len()));
        }
        let socket = self.connection.get_socket();
        loop {
            ready!(socket.poll_write_ready(context))?;
            match socket.try_io(Interest::WRITABLE, || write_plain_slices(socket, self.files, slices)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.connection.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.connection.queue_closure()?;
        ready!(self.connection.poll_flush(context))?;
        Poll::Ready(self.connection.close_output())
    }
}
