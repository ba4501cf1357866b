//! Shared by the process tests.

pub mod devnet;
pub mod faults;
pub mod firewall;
pub mod network;
pub mod node;
pub mod oracle;
pub mod process;

use std::net::TcpListener;
use std::time::{Duration, Instant};

/// Generous, because these tests also run on two busy cores.
pub const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const PORT_BLOCK_SIZE: u16 = 100;

/// Polls `condition` until it returns a value. Panics with `description` after `timeout`.
#[track_caller]
pub fn wait_until<T>(description: &str, timeout: Duration, mut condition: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + timeout;
    loop {
        if let Some(value) = condition() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout of {timeout:?} while waiting until {description}");
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// 99 consecutive ports below every system's ephemeral range. A listener on the port before them keeps
/// other tests out, in this process or another.
pub struct PortBlock {
    pub base_port: u16,
    _guard: TcpListener,
}

impl PortBlock {
    pub fn reserve() -> Self {
        (4001..12_000)
            .step_by(PORT_BLOCK_SIZE.into())
            .find_map(Self::reserve_at)
            .expect("no block of ports is free")
    }

    pub fn reserve_at(base_port: u16) -> Option<Self> {
        let bind_port = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let guard = bind_port(base_port - 1)?;
        let is_free = (base_port..base_port - 1 + PORT_BLOCK_SIZE).all(|port| bind_port(port).is_some());
        is_free.then_some(Self { base_port, _guard: guard })
    }
}
