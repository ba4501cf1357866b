//! One stream, over TCP or TLS, as events or WebSocket messages. It is small enough to run 20,000 times per process.

use std::io::{Cursor, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pelagic_client::EventDecoder;
use rustls::{ClientConfig, ClientConnection, HandshakeKind};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use super::context::{Context, Failure, Server};

const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
const WEBSOCKET_HEADERS: &str = "upgrade: websocket\r\nconnection: upgrade\r\nsec-websocket-version: 13\r\n\
                                 sec-websocket-key: dGhlIHNhbXBsZSBub25jZQ==\r\n";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    Events,
    WebSocket,
}

pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
    /// `None` for a WebSocket.
    event_decoder: Option<EventDecoder>,
    /// Plaintext that is not decoded yet.
    input: Vec<u8>,
}

impl Stream {
    /// Connects, and reads the response head. `tls_config` holds the client's session tickets.
    pub async fn open(
        context: &Context,
        server: &Server,
        tls_config: &Arc<ClientConfig>,
        framing: Framing,
        query: &str,
    ) -> Result<Self, Failure> {
        timeout(OPEN_TIMEOUT, async {
            let mut stream = Self::connect(context, server, tls_config, framing).await?;
            stream.send_request(context, server, query).await?;
            stream.read_response_head(context).await?;
            Ok(stream)
        })
        .await?
    }

    pub fn is_resumed(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.handshake_kind() == Some(HandshakeKind::Resumed))
    }

    /// Passes each certificate to `handle_certificate`, until that returns `true` or the stream is silent for `idle_timeout`.
    pub async fn read_certificates(
        &mut self,
        context: &Context,
        idle_timeout: Duration,
        mut handle_certificate: impl FnMut(&[u8]) -> Result<bool, Failure>,
    ) -> Result<(), Failure> {
        loop {
            let mut result = Ok(false);
            self.decode_input(|data| {
                if let Ok(false) = result {
                    result = handle_certificate(data);
                }
            })?;
            if result? {
                return Ok(());
            }
            timeout(idle_timeout, self.receive_bytes(context)).await??;
        }
    }

    async fn connect(
        context: &Context,
        server: &Server,
        tls_config: &Arc<ClientConfig>,
        framing: Framing,
    ) -> Result<Self, Failure> {
        let socket = if server.address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if let Some(source) = fastrand::choice(&context.plan.source_addresses) {
            socket.bind(SocketAddr::new(*source, 0))?;
        }
        socket.set_nodelay(true)?;
        let socket = socket.connect(server.address).await?;
        let tls = server
            .tls_name
            .clone()
            .map(|name| ClientConnection::new(Arc::clone(tls_config), name))
            .transpose()?;
        let event_decoder = (framing == Framing::Events).then(EventDecoder::default);
        Ok(Self { socket, tls: tls.map(Box::new), event_decoder, input: Vec::new() })
    }

    async fn send_request(&mut self, context: &Context, server: &Server, query: &str) -> Result<(), Failure> {
        // HTTP/1.0 keeps a proxy from chunking the body.
        let (version, headers) =
            if self.event_decoder.is_some() { ("1.0", "") } else { ("1.1", WEBSOCKET_HEADERS) };
        let authorization =
            server.endpoint.get_authorization().map(|value| format!("authorization: {value}\r\n"));
        let request = format!(
            "GET /v1/certificates/stream?{query} HTTP/{version}\r\nhost: {}\r\n{headers}{}\r\n",
            server.address,
            authorization.unwrap_or_default()
        );
        let Some(tls) = &mut self.tls else { return Ok(self.socket.write_all(request.as_bytes()).await?) };
        tls.writer().write_all(request.as_bytes())?;
        while let Some(tls) = &mut self.tls {
            let mut output = Vec::new();
            while tls.wants_write() {
                tls.write_tls(&mut output)?;
            }
            self.socket.write_all(&output).await?;
            if !tls.is_handshaking() {
                break;
            }
            self.receive_bytes(context).await?;
        }
        Ok(())
    }

    async fn read_response_head(&mut self, context: &Context) -> Result<(), Failure> {
        let head_size = loop {
            match memchr::memmem::find(&self.input, b"\r\n\r\n") {
                Some(offset) => break offset + 4,
                None => self.receive_bytes(context).await?,
            }
        };
        let expected_status = if self.event_decoder.is_some() { b"200" } else { b"101" };
        if self.input.get(9..12) != Some(expected_status) {
            let status_line = &self.input[..memchr::memchr(b'\r', &self.input).unwrap_or(0)];
            return Err(Failure::Error(format!("stream refused: {}", status_line.escape_ascii())));
        }
        self.input = self.input.split_off(head_size);
        Ok(())
    }

    /// Reads the socket once, and appends the plaintext to `input`.
    async fn receive_bytes(&mut self, context: &Context) -> Result<(), Failure> {
        loop {
            self.socket.readable().await?;
            let mut buffer = context.read_buffer.borrow_mut();
            let mut chunk = match self.socket.try_read(&mut buffer) {
                Ok(0) => return Err(Failure::Error("the server closed a stream".into())),
                Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
                result => &buffer[..result?],
            };
            if chunk.len() < buffer.len() {
                // The socket is empty, which saves the read that would find that out.
                let _ = self.socket.try_io(Interest::READABLE, || Err::<(), _>(ErrorKind::WouldBlock.into()));
            }
            let Some(tls) = &mut self.tls else { return Ok(Write::write_all(&mut self.input, chunk)?) };
            while !chunk.is_empty() && tls.read_tls(&mut chunk)? > 0 {
                let size = tls.process_new_packets()?.plaintext_bytes_to_read();
                let offset = self.input.len();
                self.input.resize(offset + size, 0);
                tls.reader().read_exact(&mut self.input[offset..])?;
            }
            return Ok(());
        }
    }

    fn decode_input(&mut self, mut handle_certificate: impl FnMut(&[u8])) -> Result<(), Failure> {
        let input = std::mem::take(&mut self.input);
        if let Some(decoder) = &mut self.event_decoder {
            return Ok(decoder.decode_chunk(&input, handle_certificate)?);
        }
        let mut remainder = &input[..];
        while let mut cursor = Cursor::new(remainder)
            && let Some((header, size)) = FrameHeader::parse(&mut cursor)?
            && let Some((payload, rest)) =
                remainder[cursor.position() as usize..].split_at_checked(size as usize)
        {
            match (header.opcode, payload) {
                (OpCode::Data(Data::Binary), [..128, ..]) => handle_certificate(payload),
                (OpCode::Data(Data::Binary), _) => {}
                (opcode, _) => {
                    return Err(Failure::Error(format!("{opcode} frame: {}", payload.escape_ascii())));
                }
            }
            remainder = rest;
        }
        self.input = remainder.to_vec();
        Ok(())
    }
}
