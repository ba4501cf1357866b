//! Checks A5. It inspects the process's threads, so it is the only test in its binary.

use std::fs;

use pelagic_test_support::*;

/// Returns the state and the context switch counts of each server thread.
fn describe_server_threads() -> Vec<String> {
    let tasks = fs::read_dir("/proc/self/task").unwrap();
    let statuses = tasks.map(|task| fs::read_to_string(task.unwrap().path().join("status")).unwrap());
    let is_relevant = |line: &&str| line.starts_with("State") || line.contains("ctxt_switches");
    let statuses = statuses.filter(|status| status.starts_with("Name:\thttp-"));
    statuses.map(|status| status.lines().filter(is_relevant).collect()).collect()
}

#[test]
fn publishing_without_clients_wakes_no_thread_and_syncs_nothing() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start_with(&chain.anchor, |config| *config = pelagic_http::ServerConfig::for_node());
    let mut height = 0;
    // The threads may still be starting, so the first attempts can see them run.
    wait_until(|| {
        let before = describe_server_threads();
        for _ in 0..1000 {
            height += 1;
            origin.publish_certificates(&chain.build_unsigned_range(height..=height));
        }
        before.len() == 3
            && before.iter().all(|thread| thread.contains("sleeping"))
            && before == describe_server_threads()
    });
    assert!(origin.history.needs_sync(&(1..=1)));
}
