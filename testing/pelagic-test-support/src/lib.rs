//! Fixtures for tests and benchmarks of the history, the client API, the client and the relay.

mod chain;
mod http;
mod mock;
mod nginx;
mod origin;
mod slow_link;
mod tls;

use std::time::{Duration, Instant};

pub use chain::{TestChain, encode_certificates};
pub use http::{
    EventReader, HttpResponse, assert_header_limits, fetch_float_metric, fetch_metric, fetch_response,
    fetch_url,
};
pub use mock::{MockResponse, MockServer};
pub use nginx::{ChildGuard, Nginx};
pub use origin::{Origin, StaticHost, TestValidator};
pub use slow_link::SlowLink;
pub use tls::{TestCertificate, TlsStream, connect_tls, create_client_config};

/// A generous bound on anything that a test waits for.
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Polls `condition` until it holds, and panics after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
}
