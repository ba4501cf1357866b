//! What the clients do, and when.

use std::net::IpAddr;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use pelagic_certificate::TrustAnchor;
use serde::{Deserialize, Serialize};

use super::stream::Framing;

/// The totals for one machine.
#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct Workload {
    /// Stream connections that stay open
    #[arg(long, default_value_t = 200_000)]
    pub subscribers: u64,
    /// The share of streams that are WebSockets; the others carry events
    #[arg(long, default_value_t = 0.0)]
    pub websocket_percent: f64,
    /// The share of subscribers that take only the newest height; the others take every height
    #[arg(long, default_value_t = 0.0)]
    pub newest_only_percent: f64,
    /// The interval of a newest-only subscriber
    #[arg(long, default_value_t = 1000)]
    pub min_interval_ms: u64,
    /// Requests for the latest certificate or one height; a few heights get most of them
    #[arg(long, default_value_t = 20_000)]
    pub polls_per_second: u64,
    /// Requests for up to 1,000 heights
    #[arg(long, default_value_t = 500)]
    pub ranges_per_second: u64,
    /// Extra streams that connect, replay up to 120 heights and close
    #[arg(long, default_value_t = 1000)]
    pub reconnections_per_second: u64,
    /// The time for subscribers to connect before measurement starts
    #[arg(long, default_value_t = 20)]
    pub warm_up_s: u32,
    /// The length of the measurement
    #[arg(long, default_value_t = 60)]
    pub duration_s: u32,
    /// Subscribers per worker process, which has one thread for them
    #[arg(long, default_value = "12500")]
    pub subscribers_per_process: NonZeroU64,
}

impl Workload {
    pub(super) fn choose_framing(&self) -> Framing {
        if fastrand::f64() * 100.0 < self.websocket_percent { Framing::WebSocket } else { Framing::Events }
    }

    pub fn compute_start_time_ms(&self) -> i64 {
        get_unix_microseconds() / 1000 + i64::from(self.warm_up_s) * 1000
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub anchor: TrustAnchor,
    pub urls: Vec<String>,
    /// The root of the `https` URLs, instead of `SSL_CERT_FILE` or those of the system.
    pub root_certificate_path: Option<PathBuf>,
    pub reference_url: String,
    pub source_addresses: Vec<IpAddr>,
    pub genesis_time_ms: i64,
    pub round_interval_ms: i64,
    pub start_time_ms: i64,
    pub workload: Workload,
}

impl Plan {
    /// Returns the measurement window in Unix microseconds.
    pub fn get_window(&self) -> Range<i64> {
        self.start_time_ms * 1000..(self.start_time_ms + i64::from(self.workload.duration_s) * 1000) * 1000
    }

    /// Returns the due time of `round` in Unix microseconds.
    pub fn compute_due_time(&self, round: u64) -> i64 {
        (self.genesis_time_ms + round as i64 * self.round_interval_ms) * 1000
    }

    /// Returns share `index` of `share_count`. The shares sum to this plan.
    pub fn split_share(&self, index: u64, share_count: u64) -> Self {
        let mut share = self.clone();
        let Workload { subscribers, polls_per_second, ranges_per_second, reconnections_per_second, .. } =
            &mut share.workload;
        for total in [subscribers, polls_per_second, ranges_per_second, reconnections_per_second] {
            *total = (*total + index) / share_count;
        }
        share.urls.rotate_left(index as usize % self.urls.len());
        share
    }
}

pub fn get_unix_microseconds() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970").as_micros() as i64
}

/// Returns the time left until `time`, in Unix microseconds.
pub fn compute_time_until(time: i64) -> Duration {
    Duration::from_micros((time - get_unix_microseconds()).try_into().unwrap_or(0))
}
