//! Obtains a peer's highest final certificate from the handshake alone, without a running transport.

use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::session::handshake::{Credentials, Purpose, read_preamble};
use super::stream::address::Address;

/// Returns the unverified certificate that the node at `address` announces to the wire version of `credentials`.
pub async fn fetch_announced_certificate(credentials: &Credentials, address: &str) -> Option<Vec<u8>> {
    let stream = Address::new(address).connect_socket(&Semaphore::new(1)).await.ok()?;
    credentials.initiate_handshake(stream, Purpose::Probe, None).await.ok()?.announcement.final_certificate
}

/// Like [`fetch_announced_certificate`], from the node that has dialed `stream`.
pub async fn receive_announced_certificate(
    credentials: &Credentials,
    mut stream: TcpStream,
) -> Option<Vec<u8>> {
    let purpose = read_preamble(&mut stream).await.ok()?;
    credentials.answer_handshake(stream, purpose).await.ok()?.announcement.final_certificate
}
