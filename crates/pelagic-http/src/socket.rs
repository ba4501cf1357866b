//! A socket that sends the bodies that have a file with `sendfile`, and completes hyper's own error responses.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

use crate::body_files::{BodyFiles, MIN_SENDFILE_SIZE};

/// The end of a response head, with the headers of every error.
const ERROR_HEADERS: &str = "\r\naccess-control-allow-origin: *\r\ncache-control: no-store\r\n\r\n";

pub(crate) struct ResponseSocket<'a> {
    socket: &'a mut TcpStream,
    files: &'a BodyFiles,
    /// What remains to be sent of the result of [`complete_error_head`].
    unsent_head: Option<Bytes>,
}

impl<'a> ResponseSocket<'a> {
    pub(crate) fn new(socket: &'a mut TcpStream, files: &'a BodyFiles) -> Self {
        Self { socket, files, unsent_head: None }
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

impl AsyncRead for ResponseSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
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
        if let Some(head) = slices.first().and_then(|slice| complete_error_head(slice)) {
            let Self { socket, unsent_head, .. } = &mut *self;
            let unsent_head = unsent_head.get_or_insert(head);
            while !unsent_head.is_empty() {
                let sent_size = ready!(Pin::new(&mut *socket).poll_write(context, unsent_head))?;
                unsent_head.advance(sent_size);
            }
            return Poll::Ready(Ok(slices[0].len()));
        }
        let mut long_slices = slices.iter().enumerate().filter(|(_, slice)| slice.len() >= MIN_SENDFILE_SIZE);
        let Some((index, (file, mut offset))) =
            long_slices.find_map(|(index, slice)| Some((index, self.files.find_slice(slice)?)))
        else {
            return Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        };
        let (socket, head) = (&*self.socket, &slices[..index]);
        let mut send_bytes = || {
            if head.iter().all(|slice| slice.is_empty()) {
                rustix::fs::sendfile(socket, &file, Some(&mut offset), slices[index].len())
            } else {
                // The head shares a segment with the body.
                sendmsg(
                    socket,
                    head,
                    &mut SendAncillaryBuffer::default(),
                    SendFlags::MORE | SendFlags::NOSIGNAL,
                )
            }
        };
        loop {
            ready!(socket.poll_write_ready(context))?;
            match socket.try_io(Interest::WRITABLE, || Ok(send_bytes()?)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
