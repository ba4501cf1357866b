//! What the two states of a subscriber share.

use std::sync::Arc;
use std::time::Instant;

use crate::ServerConfig;
use crate::chain_view::ChainView;
use crate::limits::ConnectionPermit;
use crate::metrics::Metrics;
use crate::page_cache::PageCache;

/// A comment, which clients ignore.
pub(super) const HEARTBEAT: &[u8] = b":\n\n";
/// The most events in one write, which then fits an empty send buffer.
pub(super) const MAX_BATCH_SIZE: u64 = 16;

pub(super) struct Subscriber {
    /// Non-blocking.
    pub(super) socket: std::net::TcpStream,
    pub(super) next_height: u64,
    /// From this time on, it is disconnected instead of getting the heartbeat of an unready host.
    pub(super) readiness_deadline: Option<Instant>,
    pub(super) permit: ConnectionPermit,
}

pub(super) struct StreamContext {
    pub(super) config: ServerConfig,
    pub(super) chain: Arc<ChainView>,
    pub(super) page_cache: Arc<PageCache>,
    pub(super) metrics: Arc<Metrics>,
}
