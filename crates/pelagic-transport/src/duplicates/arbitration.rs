//! T12: keeps the connected process of an identity for as long as it answers, and refuses any other.
//!
//! ```text
//! connected process  <-- challenge(new) --  this peer
//!                    --- proof(new) ----->             --- proof(new), challenge(connected) -->  new process
//!                    <-- proof(connected) --           <-- proof(connected) --------------------
//! ```

use std::sync::Arc;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Lane;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::DuplicateProof;
use crate::datagram::Control;
use crate::error::TransportError;
use crate::session::handshake::{Purpose, Session};
use crate::stream::address::Address;
use crate::stream::dialer::open_session;
use crate::stream::framing::{Decoder, Encoder};
use crate::stream::router::Router;

const RESUMPTION_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// How often [`has_left_address`] is checked during a challenge.
const DEPARTURE_CHECK_COUNT: u32 = 4;

/// Returns `session` unless another process with its identity answers on the lane of `certification`. It
/// `is_at_listed_address` if this node has dialed that.
pub(crate) async fn admit_session(
    certification: &Arc<Router>,
    session: Session,
    is_at_listed_address: bool,
) -> Result<Session, TransportError> {
    let (context, peer_id) = (&certification.context, session.peer_id);
    // A low-priority thread must not take the lock of this lane.
    let challenge = challenge_incumbent(
        certification.clone(),
        peer_id,
        session.announcement.instance_id,
        is_at_listed_address,
    );
    let Ok(Some((incumbent_id, proof))) = context.handshake_runtime.spawn(challenge).await else {
        return Ok(session);
    };
    let exchange = exchange_proofs(session, incumbent_id, proof);
    if let Ok(Ok(proof)) = timeout(context.limits.acknowledgement_timeout, exchange).await {
        let router = certification.clone();
        context.handshake_runtime.spawn(async move { router.send_control(peer_id, Control::Proof(proof)) });
    }
    Err(TransportError::SecondProcess { peer_id })
}

/// Returns the `instance_id` of the connected process of `peer_id` and its proof for `instance_id`, if it is another process
/// and answers. The connection of a host that has restarted ends at the first packet.
async fn challenge_incumbent(
    router: Arc<Router>,
    peer_id: PeerId,
    instance_id: u64,
    is_at_listed_address: bool,
) -> Option<(u64, DuplicateProof)> {
    let _ = timeout(
        router.context.compute_limits().connect_timeout,
        resume_incumbent(&router, peer_id, instance_id, is_at_listed_address),
    )
    .await;
    let connection = router.access_table(|table| table.find_peer(peer_id)?.get_connection().cloned())?;
    let incumbent_id = Some(connection.process.instance_id).filter(|id| *id != instance_id)?;
    let mut proofs = connection.last_proof.subscribe();
    // The channel closes with the connection.
    drop(connection);
    router.send_control(peer_id, Control::Challenge { instance_id });
    let wait_for_proof = async {
        loop {
            proofs.changed().await.ok()?;
            if let Some(proof) = proofs.borrow_and_update().filter(|proof| proof.subject == instance_id) {
                return Some((incumbent_id, proof));
            }
        }
    };
    let duration = router.context.compute_measured_limits().acknowledgement_timeout;
    let wait_for_departure = async {
        loop {
            sleep(duration / DEPARTURE_CHECK_COUNT).await;
            if has_left_address(&router, peer_id, instance_id, is_at_listed_address).await {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        result = timeout(duration, wait_for_proof) => result.ok()?,
        () = wait_for_departure => None,
    }
}

/// Returns whether the connected process of `peer_id` had the listed address, its host acknowledges nothing, and
/// `instance_id` answers there now. The host of a paused or slow process still acknowledges.
async fn has_left_address(
    router: &Arc<Router>,
    peer_id: PeerId,
    instance_id: u64,
    is_at_listed_address: bool,
) -> bool {
    let find_silent_address = || {
        let (connection, address) = router.access_table(|table| {
            let peer = table.find_peer(peer_id)?;
            Some((peer.get_connection()?.clone(), peer.get_address()?.clone()))
        })?;
        // Datagrams go only to the listed address (T7).
        let had_address = router.context.datagram_peers.contains_peer(&peer_id);
        (had_address && connection.read_send_state().is_ok_and(|state| state.is_retransmitting))
            .then_some(address)
    };
    let Some(address) = find_silent_address() else { return false };
    (is_at_listed_address || find_listed_instance(router, peer_id, &address).await == Some(instance_id))
        && find_silent_address().is_some()
}

/// Returns the `instance_id` of the process of `peer_id` that answers at `address`.
async fn find_listed_instance(router: &Router, peer_id: PeerId, address: &Address) -> Option<u64> {
    let probe = Box::pin(open_session(&router.context, address, Purpose::Probe, Some(peer_id)));
    Some(probe.await.ok()?.announcement.instance_id)
}

/// Opens the stream of a suspended session with another process than `instance_id`, if that still answers at the listed
/// address, to which its datagrams went. Otherwise it ends the session, so a restart costs no timeout.
async fn resume_incumbent(
    router: &Arc<Router>,
    peer_id: PeerId,
    instance_id: u64,
    is_at_listed_address: bool,
) -> Option<()> {
    let find_suspended = || {
        router.access_table(|table| {
            let peer = table.find_peer(peer_id)?;
            Some((peer.get_suspended()?.instance_id, peer.get_address()?.clone()))
        })
    };
    let (incumbent_id, address) = find_suspended().filter(|(id, _)| *id != instance_id)?;
    if is_at_listed_address || find_listed_instance(router, peer_id, &address).await != Some(incumbent_id) {
        router.access_table(|table| table.end_suspended(peer_id));
        return None;
    }
    router.send_control(peer_id, Control::Challenge { instance_id });
    while find_suspended().is_some() {
        sleep(RESUMPTION_CHECK_INTERVAL).await;
    }
    Some(())
}

/// Sends `proof` over `session`, and returns its proof for `incumbent_id`. Its other messages are discarded.
async fn exchange_proofs(
    Session { stream, cipher, unsent_bytes: mut bytes, .. }: Session,
    incumbent_id: u64,
    proof: DuplicateProof,
) -> Result<DuplicateProof, TransportError> {
    let (mut stream, mut encoder, mut decoder) =
        (TcpStream::from_std(stream)?, Encoder::new(cipher.clone()), Decoder::new(cipher));
    for control in [Control::Proof(proof), Control::Challenge { instance_id: incumbent_id }] {
        encoder.encode_record(&control.encode(), 0, &mut bytes);
    }
    stream.write_all(&bytes).await?;
    let mut buffer = vec![0; Lane::Certification.get_message_limit()];
    loop {
        let (size, mut messages) = (stream.read(&mut buffer).await?, Vec::new());
        if size == 0 {
            return Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into());
        }
        decoder.decode_bytes(&buffer[..size], buffer.len(), &mut messages)?;
        for message in messages {
            if let Some(Control::Proof(proof)) = Control::decode(&message) {
                return Ok(proof);
            }
        }
    }
}
