//! Stops this process if another one with the same identity answers at this validator's listed address.
//!
//! Two such processes would vote twice, and replace each other's shares. The handshake authenticates the transport
//! key, so only a holder of `identity_file` can stop a validator this way.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::NodeError;
use crate::runtime::commands::DriverHandle;
use crate::transport::PeerMonitor;

/// How long an address that accepts no connection delays the dialing of peers. Behind some NAT gateways, a node's
/// own address never answers it.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_millis(600);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Checks the listed address whenever it changes, and at intervals.
pub(crate) async fn detect_duplicate(monitor: Arc<PeerMonitor>, driver: DriverHandle) {
    let own_address = monitor.get_own_address();
    own_address.wait_until_unchecked().await;
    let address = loop {
        let address = own_address.get_address().expect("an unchecked address exists");
        if monitor.is_duplicate_at(&address, FIRST_CONNECT_TIMEOUT).await {
            break address;
        }
        own_address.confirm_address(&address);
        tokio::select! {
            () = wait_for_duplicate(&monitor, &address) => break address,
            () = own_address.wait_until_unchecked() => {}
        }
    };
    driver.stop_node(Err(NodeError::DuplicateIdentity { address }));
}

async fn wait_for_duplicate(monitor: &PeerMonitor, address: &str) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if monitor.is_duplicate_at(address, CHECK_INTERVAL).await {
            return;
        }
    }
}
