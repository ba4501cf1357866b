//! Background connections to the configured seed addresses, whose keys are unknown.

use std::sync::Arc;
use std::time::Duration;

use pelagic_types::identifiers::PeerId;
use tokio::time::{Instant, sleep, timeout};

use super::address::Address;
use super::dialer::open_session;
use super::router::Router;
use crate::error::TransportError;
use crate::peers::Direction;
use crate::session::handshake::Purpose;

const MIN_DELAY: Duration = Duration::from_millis(250);
const MAX_DELAY: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Keeps a connection to whichever validator listens on `address`.
pub(crate) async fn maintain_seed(router: Arc<Router>, address: Address) {
    let (context, mut delay) = (&router.context, MIN_DELAY);
    loop {
        context.own_address.wait_until_checked().await;
        match Box::pin(connect_seed(&router, &address)).await {
            Ok(peer_id) if peer_id == context.credentials.get_peer_id() => return,
            Ok(peer_id) => {
                while !router.access_table(|table| table.needs_seed(Instant::now(), peer_id, &address.text)) {
                    // With a fixed interval, a forwarder could time its connections to take every turn.
                    sleep(CHECK_INTERVAL.mul_f64(fastrand::f64())).await;
                }
                delay = MIN_DELAY;
            }
            Err(error) => {
                context.metrics.failed_dials.inc();
                context.log_failure(&address.text, &error);
            }
        }
        sleep(delay).await;
        delay = MAX_DELAY.min(delay * 2);
    }
}

/// Returns the peer that answers at `address`. If it answers at another listed address too, that connection is used
/// (T9). The seed then gets no last handshake message, with which it could replace that connection on the peer's side.
async fn connect_seed(router: &Arc<Router>, address: &Address) -> Result<PeerId, TransportError> {
    let (context, purpose) = (&router.context, Purpose::Lane(router.context.lane));
    let mut session = open_session(context, address, purpose, None).await?;
    let (peer_id, mut seed_address) = (session.peer_id, Some(address.text.as_str()));
    if peer_id != context.credentials.get_peer_id() {
        context.seed_announcements.lock().insert(address.text.clone(), session.announcement.clone());
    }
    let listed_address = router.access_table(|table| table.find_peer(peer_id)?.get_address().cloned());
    if let Some(listed_address) = listed_address.as_ref().filter(|listed| listed.text != address.text) {
        let attempt = open_session(context, listed_address, purpose, Some(peer_id));
        if let Ok(Ok(direct_session)) = timeout(context.limits.connect_timeout, attempt).await {
            (session, seed_address) = (direct_session, Some(listed_address.text.as_str()));
        }
    }
    router.register_session(session, Direction::Outbound, seed_address).await.map(|()| peer_id)
}
