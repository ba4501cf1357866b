//! The metrics that are read at each scrape, instead of counted as they happen.

use std::fmt;
use std::sync::atomic::Ordering;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use crate::files::FSYNC_COUNT;

pub(crate) fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

/// The resources that this process uses.
#[derive(Debug)]
pub(super) struct ProcessCollector;

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let fsync_count = ConstCounter::new(FSYNC_COUNT.load(Ordering::Relaxed));
        let help = "Syncs of the journal, blobs, secrets and their directories.";
        encode_metric(&mut encoder, "pelagic_fsyncs", help, fsync_count)?;
        let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let cpu_seconds = ConstCounter::new(cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9);
        encode_metric(&mut encoder, "process_cpu_seconds", "User and system CPU time.", cpu_seconds)?;
        let process_status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        for (field, name, help) in [
            ("VmRSS:", "process_resident_memory_bytes", "Resident memory."),
            ("VmHWM:", "pelagic_peak_resident_memory_bytes", "The highest resident memory since the start."),
        ] {
            let value =
                process_status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
            if let Some(kibibytes) = value.and_then(|value| value.parse::<u64>().ok()) {
                encode_metric(&mut encoder, name, help, ConstGauge::new(kibibytes << 10))?;
            }
        }
        Ok(())
    }
}
