//! Obtains a peer's highest final certificate from the handshake alone, without a running transport.

use tokio::sync::Semaphore;

use super::session::handshake::{Credentials, Purpose};
use super::stream::address::Address;

/// Returns the unverified certificate that the node at `address` announces to the wire version of `credentials`.
pub(crate) async fn fetch_announced_certificate(credentials: &Credentials, address: &str) -> Option<Vec<u8>> {
    let stream = Address::new(address).connect_socket(&Semaphore::new(1)).await.ok()?;
    credentials.initiate_handshake(stream, Purpose::Probe, None).await.ok()?.announcement.final_certificate
}
