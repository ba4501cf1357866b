//! A write or sync of the history that hangs is visible to the process's disk monitor.
//!
//! This is the only test of its process, because the monitor covers every thread.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pelagic_files::get_access_duration;
use pelagic_history::History;
use pelagic_simulated_disk::{OperationKind, SimulatedDisk};
use pelagic_test_support::{TestChain, wait_until};

#[test]
fn hung_write_or_sync_is_monitored() {
    let chain = TestChain::new(1, 4);
    for (kind, name) in [
        (OperationKind::Write, "certificates-v1"),
        (OperationKind::Write, "digests-v1"),
        (OperationKind::Sync, "digests-v1"),
    ] {
        let (disk, was_reported) = (SimulatedDisk::new(0), Arc::new(AtomicBool::new(false)));
        let history = History::open_on(&disk.get_disk(), Path::new("/history"), &chain.anchor).unwrap();
        let shared_flag = was_reported.clone();
        disk.set_interceptor(move |operation| {
            if operation.kind == kind && operation.path.to_string_lossy().contains(name) {
                wait_until(|| get_access_duration() >= Duration::from_millis(100));
                shared_flag.store(true, Ordering::Relaxed);
            }
            Ok(())
        });
        history.insert(&chain.sign_range(1..=2)).unwrap();
        history.sync().unwrap();
        history.record_damaged_heights(&[1..=1]).unwrap();
        assert!(was_reported.load(Ordering::Relaxed), "{kind:?} {name}");
    }
}
