//! The preamble and the Noise XX handshake that open every connection.
//!
//! The dialer sends `PLGC`, the handshake version and the [`Purpose`]. The Noise prologue is that preamble and
//! the genesis hash, so nodes of different chains never connect. Each handshake message follows its big-endian
//! `u16` size. The first payload is the dialer's big-endian `u32` wire version; the other two are
//! [`Announcement`]s.

use std::sync::Arc;

use parking_lot::Mutex;
use pelagic_types::identifiers::PeerId;
use pelagic_types::membership_proof::MembershipProof;
use pelagic_types::message::Lane;
use snow::{HandshakeState, StatelessTransportState};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::announcement::{Announcement, HANDSHAKE_VERSION, Version};
use super::noise::{KeyPair, start_handshake};
use crate::datagram::SessionId;
use crate::error::TransportError;

const MAGIC: [u8; 4] = *b"PLGC";
const PREAMBLE_SIZE: usize = 6;
/// The size of `<- e, ee, s, es` without a payload.
const MAX_NOISE_OVERHEAD: usize = 96;
const MAX_MESSAGE_SIZE: usize = 2 << 10;
/// The limit of the last message, for a listener without an anchor and a dialer with a higher wire version.
/// A genesis seal of 1,000 members with 333 complaints has 52 kB.
const MAX_SEALED_MESSAGE_SIZE: usize = u16::MAX as usize;
/// The first wire version that accepts a genesis seal.
const SEAL_WIRE_VERSION: u32 = 9;

/// Why a connection is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Lane(Lane),
    /// Only the handshake, which tests an address and exchanges announcements.
    Probe,
}

/// What an [`Announcement`] needs from the node's storage.
pub trait ChainState: Send + Sync {
    /// Returns the SHA-256 of the anchor's group public key.
    fn compute_group_key_hash(&self) -> Option<[u8; 32]>;
    /// Returns the highest stored final certificate, encoded.
    fn read_highest_certificate(&self) -> Option<Vec<u8>>;
    /// Returns the proof that this node is in the committee of an encoded certificate.
    fn prove_membership(&self, _certificate: &[u8]) -> Option<MembershipProof> {
        None
    }
    /// Returns the stored genesis seal, encoded.
    fn read_genesis_seal(&self) -> Option<Vec<u8>> {
        None
    }
}

/// What a node proves, announces and requires in a handshake.
pub struct Credentials {
    /// The transport key.
    pub key_pair: KeyPair,
    /// Identifies the network.
    pub genesis_hash: [u8; 32],
    /// See [`Announcement::version`].
    pub version: Version,
    /// See [`Announcement::instance_id`].
    pub instance_id: u64,
    /// See [`Announcement::upgrade_height`].
    pub upgrade_height: Mutex<Option<u64>>,
    /// See [`Announcement::client_url`].
    pub client_url: Option<(String, [u8; 48])>,
    /// See [`Announcement::key_proof`].
    pub key_proof: [u8; 48],
    /// The source of the other announced fields.
    pub chain: Arc<dyn ChainState>,
}

/// An authenticated connection that no runtime polls yet.
pub(crate) struct Session {
    pub(crate) stream: std::net::TcpStream,
    pub(crate) id: SessionId,
    pub(crate) cipher: Arc<StatelessTransportState>,
    pub(crate) peer_id: PeerId,
    pub(crate) announcement: Announcement,
    /// The dialer's last handshake message, which shares a packet with the first records.
    pub(crate) unsent_bytes: Vec<u8>,
}

/// Reads the preamble of an accepted connection.
pub(crate) async fn read_preamble(stream: &mut TcpStream) -> Result<Purpose, TransportError> {
    let mut preamble = [0; PREAMBLE_SIZE];
    stream.read_exact(&mut preamble).await?;
    if let Some(&[version, _]) = preamble.strip_prefix(&MAGIC)
        && version != HANDSHAKE_VERSION
    {
        return Err(TransportError::HandshakeVersion { version });
    }
    [Purpose::Lane(Lane::Certification), Purpose::Lane(Lane::Background), Purpose::Probe]
        .into_iter()
        .find(|&purpose| encode_preamble(purpose) == preamble)
        .ok_or(TransportError::Preamble { preamble })
}

impl Credentials {
    /// Returns this node's identifier.
    pub fn get_peer_id(&self) -> PeerId {
        PeerId(self.key_pair.public_key)
    }

    /// Runs the dialer's side. With `expected_peer_id`, no other responder learns this node's identity.
    pub(crate) async fn initiate_handshake(
        &self,
        mut stream: TcpStream,
        purpose: Purpose,
        expected_peer_id: Option<PeerId>,
    ) -> Result<Session, TransportError> {
        let mut state = self.create_state(purpose, true)?;
        let first_message = encode_message(&mut state, &self.version.wire.to_be_bytes())?;
        stream.write_all(&[&encode_preamble(purpose)[..], &first_message].concat()).await?;
        let announcement = receive_announcement(&mut stream, &mut state, MAX_MESSAGE_SIZE).await?;
        let peer_id = get_remote_peer_id(&state);
        if expected_peer_id.is_some_and(|expected| expected != peer_id) {
            return Err(TransportError::UnexpectedPeer { peer_id });
        }
        let wire_version = announcement.version.wire;
        let needs_seal = announcement.group_key_hash.is_none()
            && (SEAL_WIRE_VERSION..self.version.wire).contains(&wire_version);
        let genesis_seal = needs_seal.then(|| self.chain.read_genesis_seal()).flatten();
        let genesis_seal =
            genesis_seal.filter(|seal| seal.len() + MAX_MESSAGE_SIZE <= MAX_SEALED_MESSAGE_SIZE);
        let mut last_message =
            encode_message(&mut state, &self.encode_announcement(purpose, wire_version, genesis_seal))?;
        if purpose == Purpose::Probe || wire_version != self.version.wire {
            // No record will follow.
            stream.write_all(&std::mem::take(&mut last_message)).await?;
        }
        finish_handshake(stream, state, announcement, last_message)
    }

    /// Runs the listener's side, after [`read_preamble`].
    pub(crate) async fn answer_handshake(
        &self,
        mut stream: TcpStream,
        purpose: Purpose,
    ) -> Result<Session, TransportError> {
        let mut state = self.create_state(purpose, false)?;
        let payload = receive_message(&mut stream, &mut state, MAX_MESSAGE_SIZE).await?;
        let wire_version = u32::from_be_bytes(*payload.first_chunk().ok_or(TransportError::Announcement)?);
        stream
            .write_all(&encode_message(&mut state, &self.encode_announcement(purpose, wire_version, None))?)
            .await?;
        let accepts_seal = wire_version > self.version.wire && self.chain.compute_group_key_hash().is_none();
        let max_message_size = if accepts_seal { MAX_SEALED_MESSAGE_SIZE } else { MAX_MESSAGE_SIZE };
        let announcement = receive_announcement(&mut stream, &mut state, max_message_size).await?;
        finish_handshake(stream, state, announcement, Vec::new())
    }

    fn create_state(
        &self,
        purpose: Purpose,
        is_initiator: bool,
    ) -> Result<Box<HandshakeState>, TransportError> {
        let prologue = [&encode_preamble(purpose)[..], &self.genesis_hash].concat();
        Ok(Box::new(start_handshake(&self.key_pair, &prologue, is_initiator)?))
    }

    fn encode_announcement(
        &self,
        purpose: Purpose,
        peer_wire_version: u32,
        genesis_seal: Option<Vec<u8>>,
    ) -> Vec<u8> {
        let is_peer_outdated = peer_wire_version < self.version.wire;
        let final_certificate = is_peer_outdated.then(|| self.chain.read_highest_certificate()).flatten();
        let announcement = Announcement {
            version: self.version.clone(),
            group_key_hash: self.chain.compute_group_key_hash(),
            upgrade_height: *self.upgrade_height.lock(),
            membership_proof: final_certificate
                .as_ref()
                .and_then(|certificate| self.chain.prove_membership(certificate).map(Box::new)),
            final_certificate,
            instance_id: self.instance_id,
            client_url: self.client_url.clone().map(Box::new),
            key_proof: (purpose == Purpose::Probe).then(|| Box::new(self.key_proof)),
            genesis_seal,
        };
        borsh::to_vec(&announcement).expect("writing to a Vec is infallible")
    }
}

fn encode_preamble(purpose: Purpose) -> [u8; PREAMBLE_SIZE] {
    let purpose_code = match purpose {
        Purpose::Lane(Lane::Certification) => 0,
        Purpose::Lane(Lane::Background) => 1,
        Purpose::Probe => 2,
    };
    [MAGIC[0], MAGIC[1], MAGIC[2], MAGIC[3], HANDSHAKE_VERSION, purpose_code]
}

fn encode_message(state: &mut HandshakeState, payload: &[u8]) -> Result<Vec<u8>, TransportError> {
    let mut buffer = vec![0; payload.len() + MAX_NOISE_OVERHEAD];
    let size = state.write_message(payload, &mut buffer)?;
    Ok([&(size as u16).to_be_bytes(), &buffer[..size]].concat())
}

/// Returns the payload of the next handshake message.
async fn receive_message(
    stream: &mut TcpStream,
    state: &mut HandshakeState,
    max_message_size: usize,
) -> Result<Vec<u8>, TransportError> {
    let message_size = usize::from(stream.read_u16().await?);
    if message_size > max_message_size {
        return Err(TransportError::MessageSize { message_size, max_message_size });
    }
    let mut message = vec![0; message_size];
    stream.read_exact(&mut message).await?;
    let mut payload = vec![0; message_size];
    let payload_size = state.read_message(&message, &mut payload).map_err(TransportError::Handshake)?;
    payload.truncate(payload_size);
    Ok(payload)
}

async fn receive_announcement(
    stream: &mut TcpStream,
    state: &mut HandshakeState,
    max_message_size: usize,
) -> Result<Announcement, TransportError> {
    Announcement::decode(&receive_message(stream, state, max_message_size).await?)
        .ok_or(TransportError::Announcement)
}

fn get_remote_peer_id(state: &HandshakeState) -> PeerId {
    let public_key = state.get_remote_static().and_then(|key| key.try_into().ok());
    PeerId(public_key.expect("the handshake has delivered the remote static key"))
}

fn finish_handshake(
    stream: TcpStream,
    state: Box<HandshakeState>,
    announcement: Announcement,
    unsent_bytes: Vec<u8>,
) -> Result<Session, TransportError> {
    let peer_id = get_remote_peer_id(&state);
    let id =
        SessionId::from_be_bytes(*state.get_handshake_hash().first_chunk().expect("the hash has 32 bytes"));
    let cipher = Arc::new(state.into_stateless_transport_mode()?);
    Ok(Session { stream: stream.into_std()?, id, cipher, peer_id, announcement, unsent_bytes })
}
