//! The preamble and the Noise XX handshake that open every connection.
//!
//! The dialer sends `PLGC`, the wire version and the lane. The Noise prologue is that preamble and the
//! genesis hash, so nodes of different chains never connect. The three handshake messages have no payload,
//! hence fixed sizes.

use pelagic_protocol::{Bytes, Lane, PeerId};
use snow::{HandshakeState, StatelessTransportState};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::TransportError;
use super::noise::{KeyPair, start_handshake};

const MAGIC: [u8; 4] = *b"PLGC";
/// One version covers the framing and the messages inside it.
const WIRE_VERSION: u8 = pelagic_protocol::WIRE_VERSION as u8;
const PREAMBLE_SIZE: usize = 6;
/// The sizes of `-> e`, `<- e, ee, s, es` and `-> s, se`.
const MESSAGE_SIZES: [usize; 3] = [32, 96, 64];
const MAX_MESSAGE_SIZE: usize = 96;

/// What a node proves and requires in a handshake.
pub(crate) struct Credentials {
    pub(crate) key_pair: KeyPair,
    pub(crate) genesis_hash: [u8; 32],
}

/// An authenticated connection that no runtime polls yet.
pub(super) struct Session {
    pub(super) stream: std::net::TcpStream,
    pub(super) cipher: StatelessTransportState,
    pub(super) peer_id: PeerId,
    /// The dialer's last handshake message, which shares a packet with the first records.
    pub(super) unsent_bytes: Vec<u8>,
}

/// Reads the preamble of an accepted connection and returns the lane that it names.
pub(super) async fn read_preamble(stream: &mut TcpStream) -> Result<Lane, TransportError> {
    let mut preamble = [0; PREAMBLE_SIZE];
    stream.read_exact(&mut preamble).await?;
    [Lane::Certification, Lane::Background]
        .into_iter()
        .find(|&lane| encode_preamble(lane) == preamble)
        .ok_or(TransportError::Preamble { preamble })
}

impl Credentials {
    /// Returns this node's identifier.
    pub(super) fn get_peer_id(&self) -> PeerId {
        Bytes(self.key_pair.public_key)
    }

    /// Runs the dialer's side. With `expected_peer_id`, no other responder learns this node's identity.
    pub(super) async fn initiate_handshake(
        &self,
        mut stream: TcpStream,
        lane: Lane,
        expected_peer_id: Option<PeerId>,
    ) -> Result<Session, TransportError> {
        let mut state = self.create_state(lane, true)?;
        stream.write_all(&encode_message(&mut state, &encode_preamble(lane))?).await?;
        receive_message(&mut stream, &mut state, MESSAGE_SIZES[1]).await?;
        let peer_id = get_remote_peer_id(&state);
        if expected_peer_id.is_some_and(|expected| expected != peer_id) {
            return Err(TransportError::UnexpectedPeer { peer_id });
        }
        let last_message = encode_message(&mut state, &[])?;
        finish_handshake(stream, state, last_message)
    }

    /// Runs the listener's side, after [`read_preamble`].
    pub(super) async fn answer_handshake(
        &self,
        mut stream: TcpStream,
        lane: Lane,
    ) -> Result<Session, TransportError> {
        let mut state = self.create_state(lane, false)?;
        receive_message(&mut stream, &mut state, MESSAGE_SIZES[0]).await?;
        stream.write_all(&encode_message(&mut state, &[])?).await?;
        receive_message(&mut stream, &mut state, MESSAGE_SIZES[2]).await?;
        finish_handshake(stream, state, Vec::new())
    }

    fn create_state(&self, lane: Lane, is_initiator: bool) -> Result<Box<HandshakeState>, TransportError> {
        let prologue = [&encode_preamble(lane)[..], &self.genesis_hash].concat();
        Ok(Box::new(start_handshake(&self.key_pair, &prologue, is_initiator)?))
    }
}

fn encode_preamble(lane: Lane) -> [u8; PREAMBLE_SIZE] {
    let lane_code = match lane {
        Lane::Certification => 0,
        Lane::Background => 1,
    };
    [MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], WIRE_VERSION, lane_code]
}

fn encode_message(state: &mut HandshakeState, prefix: &[u8]) -> Result<Vec<u8>, TransportError> {
    let mut buffer = [0; MAX_MESSAGE_SIZE];
    let size = state.write_message(&[], &mut buffer)?;
    Ok([prefix, &buffer[..size]].concat())
}

async fn receive_message(
    stream: &mut TcpStream,
    state: &mut HandshakeState,
    size: usize,
) -> Result<(), TransportError> {
    let mut buffer = [0; MAX_MESSAGE_SIZE];
    stream.read_exact(&mut buffer[..size]).await?;
    state.read_message(&buffer[..size], &mut []).map_err(TransportError::Handshake)?;
    Ok(())
}

fn get_remote_peer_id(state: &HandshakeState) -> PeerId {
    let public_key = state.get_remote_static().and_then(|key| key.try_into().ok());
    Bytes(public_key.expect("the handshake has delivered the remote static key"))
}

fn finish_handshake(
    stream: TcpStream,
    state: Box<HandshakeState>,
    unsent_bytes: Vec<u8>,
) -> Result<Session, TransportError> {
    let peer_id = get_remote_peer_id(&state);
    Ok(Session {
        stream: stream.into_std()?,
        cipher: state.into_stateless_transport_mode()?,
        peer_id,
        unsent_bytes,
    })
}
