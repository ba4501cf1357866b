//! The preambles, and the handshake and messages of a control connection.
//!
//! In Noise's XN pattern only the initiator has a static key. Each Noise message follows its big-endian `u16` size, and each
//! payload is in Borsh.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelagic_crypto::aead::TAG_SIZE;
use pelagic_transport::{KeyPair, create_noise_builder};
use pelagic_types::identifiers::PeerId;
use snow::{HandshakeState, StatelessTransportState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const PROTOCOL_NAME: &str = "Noise_XN_25519_ChaChaPoly_SHA256";
/// The magic, the version and the purpose. It is also the Noise prologue.
pub(crate) const CONTROL_PREAMBLE: [u8; 6] = *b"PLGS\x01\x00";
/// Precedes a [`Token`], and then the bytes of that stream.
pub(crate) const STREAM_PREAMBLE: [u8; 6] = *b"PLGS\x01\x01";
const MAX_MESSAGE_SIZE: usize = 512;
/// The most addresses in [`Answer::Resolved`].
pub(crate) const MAX_ADDRESS_COUNT: usize = 8;

/// A random number with which the validator claims one connection of a peer, once.
pub(crate) type Token = [u8; 16];

/// The payload of the last handshake message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Hello {
    /// Tells a reconnection from a second process.
    pub(crate) instance_id: u64,
    /// Keeps one sentry from forwarding the handshake to another, and then withholding that one's traffic.
    pub(crate) dialed_address: SocketAddr,
}

/// The sentry's first message: the identifier of the session's datagrams, or the cause of a refusal.
pub(crate) type Verdict = Result<u32, Refusal>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("its --validator-key is not this validator's transport_key")]
    UnknownKey,
    #[error(
        "the entry is not its --validator-listen; if that address is translated, pass the entry to it as --translated-address"
    )]
    UnknownAddress,
    #[error("it has too many sessions with processes of this identity")]
    TooManySessions,
}

/// From the validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    Heartbeat,
    Resolve { request_id: u64, name: String },
    Connect { request_id: u64, address: SocketAddr },
}

/// From the sentry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Response {
    Heartbeat { receives_datagrams: bool },
    Incoming { token: Token, remote_address: SocketAddr },
    Answer { request_id: u64, answer: Answer },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Answer {
    Resolved(Vec<SocketAddr>),
    Connected(Token),
    Refused,
    Unreachable,
}

/// A control connection after its handshake.
pub(crate) struct Channel {
    pub(crate) reader: MessageReader,
    pub(crate) writer: MessageWriter,
    /// Also keys the datagrams, whose nonces start at 2^63.
    pub(crate) cipher: Arc<StatelessTransportState>,
}

pub(crate) struct MessageReader {
    socket: BufReader<OwnedReadHalf>,
    cipher: Arc<StatelessTransportState>,
    next_nonce: u64,
}

pub(crate) struct MessageWriter {
    socket: OwnedWriteHalf,
    cipher: Arc<StatelessTransportState>,
    next_nonce: u64,
}

impl Channel {
    /// Runs the validator's side of the handshake.
    pub(crate) async fn initiate_handshake(
        mut stream: TcpStream,
        key_pair: &KeyPair,
        hello: Hello,
    ) -> io::Result<Self> {
        let mut state = create_state(Some(key_pair))?;
        let first_frame = encode_frame(|buffer| state.write_message(&[], buffer))?;
        stream.write_all(&[&CONTROL_PREAMBLE[..], &first_frame].concat()).await?;
        read_frame::<()>(&mut stream, |message, buffer| state.read_message(message, buffer)).await?;
        let payload = borsh::to_vec(&hello)?;
        stream.write_all(&encode_frame(|buffer| state.write_message(&payload, buffer))?).await?;
        Self::new(stream, state)
    }

    /// Runs the sentry's side, after the preamble. Also returns the key that the initiator has proved.
    pub(crate) async fn answer_handshake(mut stream: TcpStream) -> io::Result<(Self, PeerId, Hello)> {
        let mut state = create_state(None)?;
        read_frame::<()>(&mut stream, |message, buffer| state.read_message(message, buffer)).await?;
        stream.write_all(&encode_frame(|buffer| state.write_message(&[], buffer))?).await?;
        let hello = read_frame(&mut stream, |message, buffer| state.read_message(message, buffer)).await?;
        let key = state.get_remote_static().and_then(|key| key.try_into().ok());
        let key = PeerId(key.expect("the handshake has delivered the initiator's static key"));
        Ok((Self::new(stream, state)?, key, hello))
    }

    fn new(stream: TcpStream, state: Box<HandshakeState>) -> io::Result<Self> {
        let cipher = Arc::new(state.into_stateless_transport_mode().map_err(convert_error)?);
        let (read_half, write_half) = stream.into_split();
        Ok(Self {
            reader: MessageReader {
                socket: BufReader::new(read_half),
                cipher: cipher.clone(),
                next_nonce: 0,
            },
            writer: MessageWriter { socket: write_half, cipher: cipher.clone(), next_nonce: 0 },
            cipher,
        })
    }
}

impl MessageReader {
    /// It is not cancellation-safe.
    pub(crate) async fn read_message<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        let nonce = self.next_nonce;
        self.next_nonce += 1;
        read_frame(&mut self.socket, |message, buffer| self.cipher.read_message(nonce, message, buffer)).await
    }
}

impl MessageWriter {
    /// It is not cancellation-safe.
    pub(crate) async fn write_message(&mut self, message: &(impl BorshSerialize + Sync)) -> io::Result<()> {
        let (nonce, payload) = (self.next_nonce, borsh::to_vec(message)?);
        self.next_nonce += 1;
        let frame = encode_frame(|buffer| self.cipher.write_message(nonce, &payload, buffer))?;
        self.socket.write_all(&frame).await
    }
}

/// Returns the initiator's state if there is a `key_pair`, and otherwise the responder's.
pub(crate) fn create_state(key_pair: Option<&KeyPair>) -> io::Result<Box<HandshakeState>> {
    create_noise_builder(PROTOCOL_NAME, key_pair)
        .and_then(|builder| builder.prologue(&CONTROL_PREAMBLE))
        .and_then(
            |builder| if key_pair.is_some() { builder.build_initiator() } else { builder.build_responder() },
        )
        .map(Box::new)
        .map_err(convert_error)
}

fn encode_frame(encrypt: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>) -> io::Result<Vec<u8>> {
    let mut buffer = [0; MAX_MESSAGE_SIZE];
    let size = encrypt(&mut buffer).map_err(convert_error)?;
    Ok([&(size as u16).to_be_bytes(), &buffer[..size]].concat())
}

async fn read_frame<T: BorshDeserialize>(
    socket: &mut (impl AsyncRead + Unpin),
    decrypt: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, snow::Error>,
) -> io::Result<T> {
    let (message_size, mut buffer) = (usize::from(socket.read_u16().await?), [0; MAX_MESSAGE_SIZE]);
    let message = buffer.get_mut(..message_size).ok_or_else(|| {
        let text = format!("message_size {message_size} exceeds the limit of {MAX_MESSAGE_SIZE} bytes");
        io::Error::new(io::ErrorKind::InvalidData, text)
    })?;
    socket.read_exact(message).await?;
    let mut payload = [0; MAX_MESSAGE_SIZE - TAG_SIZE];
    let payload_size = decrypt(message, &mut payload).map_err(convert_error)?;
    borsh::from_slice(&payload[..payload_size])
}

fn convert_error(error: snow::Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("Noise error: {error}"))
}
