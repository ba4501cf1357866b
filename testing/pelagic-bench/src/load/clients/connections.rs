//! Measures the processor time that a server spends on a new subscriber.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::task::{JoinSet, LocalSet};

use super::Plan;
use super::context::{Context, Failure};
use super::subscriber::open_standby_streams;
use crate::load::processes::{create_runtime, measure_usage};

const CONCURRENT_CONNECTION_COUNT: u64 = 192;
/// The time for the server to close the previous measurement's connections.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// Opens the plan's subscribers at its first server, whose process is `pid`. Returns their count per second of that
/// process's time, and with `resumes`, the share of resumed handshakes.
pub fn measure_connections(plan: &Plan, pid: u32, resumes: bool) -> Result<String> {
    std::thread::sleep(SETTLING_TIME);
    let (context, start) = (Rc::new(Context::new(plan.clone(), 0)?), measure_usage([pid])?);
    LocalSet::new().block_on(&create_runtime()?, async {
        let mut tasks = JoinSet::new();
        for index in 0..CONCURRENT_CONNECTION_COUNT {
            let (context, count) =
                (Rc::clone(&context), (plan.workload.subscribers + index) / CONCURRENT_CONNECTION_COUNT);
            tasks.spawn_local(async move { open_standby_streams(&context, count, resumes).await });
        }
        let streams = tasks.join_all().await.into_iter().collect::<Result<Vec<_>, _>>();
        let streams =
            streams.map_err(|(Failure::Error(message) | Failure::Violation(message))| anyhow!(message))?;
        let count = plan.workload.subscribers as f64;
        let rate = count / (measure_usage([pid])?.cpu_seconds - start.cpu_seconds);
        let resumed_percent =
            100.0 * streams.iter().flatten().filter(|stream| stream.is_resumed()).count() as f64 / count;
        Ok(if resumes { format!("{rate:.0} ({resumed_percent:.0}%)") } else { format!("{rate:.0}") })
    })
}
