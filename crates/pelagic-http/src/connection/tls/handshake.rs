//! Runs rustls's handshake, up to the first record that belongs to the [`Session`].

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{AlertDescription, ContentType, HandshakeKind};

use super::TlsAcceptor;
use super::session::{Session, WARNING_LEVEL, parse_record_size};
use crate::ApiError;
use crate::connection::AsyncConnection;
use crate::metrics::Metrics;

/// The most bytes of a client's handshake. A browser sends 2 KiB.
const MAX_INPUT_SIZE: usize = 32 * 1024;

/// A handshake in progress. It does no I/O.
pub(super) struct Handshake {
    connection: UnbufferedServerConnection,
    input: Vec<u8>,
    /// How much of `input` rustls has seen. It gets one record at a time, and so none after the handshake's last.
    visible_size: usize,
    received_size: usize,
    has_output: bool,
}

impl TlsAcceptor {
    /// Starts a TLS session on `connection`, and returns the data that followed the handshake.
    pub(crate) async fn run_handshake(
        &self,
        connection: &mut AsyncConnection,
        timeout: Duration,
        metrics: &Metrics,
    ) -> io::Result<Vec<u8>> {
        let mut handshake = Handshake::new(self)?;
        let result = tokio::time::timeout(timeout, exchange_messages(&mut handshake, connection)).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            // A balancer's health check connects and closes.
            if handshake.received_size > 0 || error.kind() == ErrorKind::TimedOut {
                metrics.tls_failures.inc();
                tracing::debug!(%error, "a TLS handshake failed");
            }
            connection.send_bytes(&handshake.encode_refusal())?;
            return Err(error);
        }
        metrics.tls_handshakes.inc();
        if handshake.connection.handshake_kind() == Some(HandshakeKind::Resumed) {
            metrics.tls_resumptions.inc();
        }
        let (mut session, input) = handshake.into_session()?;
        let (mut plaintext, mut alert) = (Vec::new(), Vec::new());
        let result = session.decrypt_data(&input, &mut plaintext, &mut alert);
        connection.queue_bytes(&alert)?;
        connection.start_session(session);
        result.map(|()| plaintext).inspect_err(|_| drop(connection.flush_unsent()))
    }
}

/// Returns once the handshake is complete. Its last messages are still unsent, and can share a write with a response.
async fn exchange_messages(handshake: &mut Handshake, connection: &mut AsyncConnection) -> io::Result<()> {
    loop {
        let (input, mut output) = (poll_fn(|context| connection.poll_receive(context)).await?, Vec::new());
        if input.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let result = handshake.process_input(&input, &mut output);
        connection.queue_bytes(&output)?;
        if result? {
            return Ok(());
        }
        poll_fn(|context| connection.poll_flush(context)).await?;
    }
}

impl Handshake {
    pub(super) fn new(acceptor: &TlsAcceptor) -> io::Result<Self> {
        let connection =
            UnbufferedServerConnection::new(Arc::clone(&acceptor.config)).map_err(io::Error::other)?;
        Ok(Self { connection, input: Vec::new(), visible_size: 0, received_size: 0, has_output: false })
    }

    /// Takes the next bytes from the client, appends the answer to `output`, and returns whether the handshake is complete.
    pub(super) fn process_input(&mut self, bytes: &[u8], output: &mut Vec<u8>) -> io::Result<bool> {
        self.input.extend_from_slice(bytes);
        self.received_size += bytes.len();
        if self.is_plain_http() || self.received_size > MAX_INPUT_SIZE {
            return Err(io::Error::other("the handshake is plain HTTP, or too large"));
        }
        while self.connection.is_handshaking() {
            let unseen = &self.input[self.visible_size..];
            let Some(size) = parse_record_size(unseen).filter(|&size| size <= unseen.len()) else {
                return Ok(false);
            };
            self.visible_size += size;
            if let Err(error) = self.process_visible_records(output) {
                // The failure has queued an alert, after any other messages.
                while self.connection.wants_write() && self.advance_state(output).is_ok() {}
                return Err(error);
            }
        }
        Ok(true)
    }

    /// Returns the session of a complete handshake, and its first bytes.
    pub(super) fn into_session(mut self) -> io::Result<(Session, Vec<u8>)> {
        Ok((
            Session::new(self.connection).map_err(io::Error::other)?,
            self.input.split_off(self.visible_size),
        ))
    }

    fn process_visible_records(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        while self.advance_state(output)? {}
        Ok(())
    }

    /// Returns whether rustls has more to do without further input.
    fn advance_state(&mut self, output: &mut Vec<u8>) -> io::Result<bool> {
        let UnbufferedStatus { discard, state } =
            self.connection.process_tls_records(&mut self.input[..self.visible_size]);
        let has_more = match state.map_err(io::Error::other) {
            Ok(ConnectionState::EncodeTlsData(mut data)) => {
                let offset = output.len();
                if let Err(EncodeError::InsufficientSize(error)) = data.encode(&mut []) {
                    output.resize(offset + error.required_size, 0);
                }
                self.has_output = true;
                data.encode(&mut output[offset..]).map(|_| true).map_err(io::Error::other)
            }
            Ok(ConnectionState::TransmitTlsData(data)) => {
                data.done();
                Ok(true)
            }
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => Ok(false),
            Ok(_) => Err(ErrorKind::ConnectionAborted.into()),
            Err(error) => Err(error),
        };
        self.input.drain(..discard);
        self.visible_size -= discard;
        has_more
    }

    /// An HTTP method begins with a letter, and no TLS record does.
    fn is_plain_http(&self) -> bool {
        self.received_size == self.input.len() && self.input.first().is_some_and(u8::is_ascii_uppercase)
    }

    /// Returns what tells the client of a failure, unless rustls has already sent an alert or begun to encrypt.
    fn encode_refusal(&self) -> Vec<u8> {
        if self.is_plain_http() {
            let message = "this port serves TLS; use https:// or wss://";
            ApiError::new(StatusCode::BAD_REQUEST, "tls_required", message).encode_closing_response()
        } else if self.has_output {
            Vec::new()
        } else {
            let encode_alert = |description: AlertDescription| {
                [ContentType::Alert.into(), 3, 3, 0, 2, WARNING_LEVEL, description.into()]
            };
            [AlertDescription::UserCanceled, AlertDescription::CloseNotify].map(encode_alert).concat()
        }
    }
}
