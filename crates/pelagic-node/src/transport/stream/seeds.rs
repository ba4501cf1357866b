//! Background connections to the configured seed addresses, whose keys are unknown.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::address::Address;
use super::dialer::{CONNECT_TIMEOUT, open_session};
use super::router::Router;
use crate::transport::peers::Direction;
use crate::transport::session::handshake::Purpose;

const MIN_DELAY: Duration = Duration::from_millis(250);
const MAX_DELAY: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Keeps a connection to whichever validator listens on `address`.
pub(crate) async fn maintain_seed(router: Arc<Router>, address: Address) {
    let (context, mut delay) = (&router.context, MIN_DELAY);
    loop {
        context.own_address.wait_until_checked().await;
        let result =
            Box::pin(open_session(context, &address, CONNECT_TIMEOUT, Purpose::Lane(context.lane), None))
                .await;
        let result = result.and_then(|session| {
            let peer_id = session.peer_id;
            router.register_session(session, Direction::Outbound).map(|()| peer_id)
        });
        match result {
            Ok(peer_id) if peer_id == context.credentials.get_peer_id() => return,
            Ok(peer_id) => {
                while router.access_table(|table| table.is_connected(peer_id)) {
                    sleep(CHECK_INTERVAL).await;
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
