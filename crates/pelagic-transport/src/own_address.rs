//! This validator's listed address, and whether it has been checked for another process with the same identity.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;

#[derive(Default)]
struct Listing {
    address: Option<String>,
    awaits_check: bool,
    /// Whether this process answered there at the last check.
    is_reachable: bool,
}

/// Suspends dialing and Background messages from each change of the address until its check (T5).
#[derive(Default)]
pub(crate) struct OwnAddress {
    listing: watch::Sender<Listing>,
    /// A copy for the protocol thread. A low-priority thread may hold the lock of `listing`.
    awaits_check: AtomicBool,
}

impl OwnAddress {
    pub(crate) fn set_address(&self, address: String) {
        self.listing.send_modify(|listing| {
            if listing.address.as_ref() != Some(&address) {
                *listing = Listing { address: Some(address), awaits_check: true, is_reachable: false };
                self.awaits_check.store(true, Ordering::Relaxed);
            }
        });
    }

    /// Returns `None` while no known committee has listed this validator.
    pub(crate) fn get_address(&self) -> Option<String> {
        self.listing.borrow().address.clone()
    }

    pub(crate) fn awaits_check(&self) -> bool {
        self.awaits_check.load(Ordering::Relaxed)
    }

    /// Records that no other process answers at `address`.
    pub(crate) fn confirm_address(&self, address: &str) {
        self.listing.send_modify(|listing| {
            listing.awaits_check &= listing.address.as_deref() != Some(address);
            self.awaits_check.store(listing.awaits_check, Ordering::Relaxed);
        });
    }

    pub(crate) fn record_reachability(&self, is_reachable: bool) {
        self.listing.send_modify(|listing| listing.is_reachable = is_reachable);
    }

    pub(crate) fn is_reachable(&self) -> bool {
        self.listing.borrow().is_reachable
    }

    pub(crate) async fn wait_until_unchecked(&self) {
        let _ = self.listing.subscribe().wait_for(|listing| listing.awaits_check).await;
    }

    pub(super) async fn wait_until_checked(&self) {
        let _ = self.listing.subscribe().wait_for(|listing| !listing.awaits_check).await;
    }
}
