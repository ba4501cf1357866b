//! The client's settings.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use crate::Freshness;

/// The default [`ClientOptions::grace_period`]: the TCP and TLS handshakes and one request, at a round
/// trip of 250 ms.
pub const DEFAULT_GRACE_PERIOD: Duration = Duration::from_millis(750);

/// The optional settings of a [`Client`](crate::Client).
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The file that keeps the high-water mark across restarts. Without one, it is kept in memory.
    pub high_water_mark_path: Option<PathBuf>,
    /// The maximum age of the latest certificate. By default, any age is accepted.
    ///
    /// It detects a stall, and endpoints that are all stale. It is off because it needs a correct clock and the chain's
    /// schedule, which the anchor lacks. Set it if an old `latest` can do harm (`journal/design/endpoint-redundancy.md`).
    pub freshness: Option<Freshness>,
    /// How long one endpoint may take to answer, and to send each further 4 KiB of a page. The default is 5 s.
    pub request_timeout: Duration,
    /// How long after the request the other endpoints may improve on an answer that may be stale, such as
    /// "not final". A slow first answer extends it by up to its own duration. The default is 750 ms.
    pub grace_period: Duration,
    /// How long a stream may carry no certificate before it is reopened. That counts as a failure, unless
    /// there is one endpoint and it sends heartbeats. The default is 5 s. A newest-only stream gets two intervals more.
    pub stall_timeout: Duration,
    /// How many endpoints a [`Watcher`](crate::Watcher) follows at once. Further endpoints, in order,
    /// replace those that fail. The default is 16.
    pub max_stream_count: NonZeroUsize,
    /// Whether every followed endpoint sends every certificate. The failure of one then delays nothing, instead of up to
    /// a second. It is off because it multiplies the download by the number of endpoints. Turn it on where that is
    /// cheap, as on a server (`journal/design/client-streams.md`).
    pub races_endpoints: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            high_water_mark_path: None,
            freshness: None,
            request_timeout: Duration::from_secs(5),
            grace_period: DEFAULT_GRACE_PERIOD,
            stall_timeout: Duration::from_secs(5),
            max_stream_count: const { NonZeroUsize::new(16).unwrap() },
            races_endpoints: false,
        }
    }
}
