//! Finds another process with the same identity that answers at this validator's listed address.
//!
//! The handshake authenticates the transport key, so only a holder of `identity_file` can stop a validator this way.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::PeerMonitor;
use crate::error::TransportError;

/// How long an address that accepts no connection delays the dialing of peers. Behind some NAT gateways, a node's
/// own address never answers it.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_millis(600);
/// How long failing lookups delay it. Some hosts can never resolve their own listed name.
const LOOKUP_RETRY_DURATION: Duration = Duration::from_secs(3);
const LOOKUP_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Checks the listed address whenever it changes, and at intervals. Returns it once a duplicate answers there.
pub async fn wait_for_duplicate(monitor: &PeerMonitor) -> String {
    let own_address = monitor.get_own_address();
    own_address.wait_until_unchecked().await;
    // It keeps the result of a lookup from one check to the next.
    let mut address;
    loop {
        if let Some(tunnel) = &monitor.get_network().tunnel {
            tunnel.wait_until_ready().await;
        }
        let listed_address = own_address.get_address().expect("an unchecked address exists");
        let next_check_at = Instant::now() + CHECK_INTERVAL;
        address = monitor.create_own_address(&listed_address);
        // A slow name server says nothing about the address, so only the resolver's own timeout applies.
        let retry_deadline = Instant::now() + LOOKUP_RETRY_DURATION;
        while address.resolve(monitor.get_network()).await.is_empty()
            && own_address.awaits_check()
            && Instant::now() < retry_deadline
        {
            sleep(LOOKUP_RETRY_INTERVAL).await;
            address.expire_lookup();
        }
        let mut connection = pin!(monitor.connect_redundantly(&address));
        let stream = match timeout(FIRST_CONNECT_TIMEOUT, &mut connection).await {
            Ok(stream) => stream,
            Err(_) => {
                own_address.confirm_address(&listed_address);
                tokio::select! {
                    stream = connection => stream,
                    () = own_address.wait_until_unchecked() => continue,
                }
            }
        };
        let result = match stream {
            Some(stream) => monitor.probe_own_address(&address, stream).await,
            None => Err(TransportError::create_timeout()),
        };
        if matches!(result, Err(TransportError::DuplicateIdentity)) {
            return listed_address;
        }
        own_address.record_reachability(result.is_ok());
        own_address.confirm_address(&listed_address);
        let _ = timeout_at(next_check_at, own_address.wait_until_unchecked()).await;
    }
}
