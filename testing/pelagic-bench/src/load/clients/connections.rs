//! Measures the processor time that a server spends on a new subscriber.

use std::rc::Rc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tokio::task::{JoinSet, LocalSet};

use super::Plan;
use super::context::{Context, Failure};
use super::stream::Stream;
use super::subscriber::open_standby_streams;
use crate::load::processes::{create_runtime, measure_usage};

const CONCURRENT_CONNECTIONS_PER_THREAD: u64 = 64;
/// The time for the server to close the previous measurement's connections.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// Opens the plan's subscribers at its first server, whose process is `pid`. Returns their count per second of that
/// process's time, and with `resumes`, the share of resumed handshakes.
pub fn measure_connections(plan: &Plan, pid: u32, resumes: bool) -> Result<String> {
    thread::sleep(SETTLING_TIME);
    let (thread_count, start) = (thread::available_parallelism()?.get() as u64, measure_usage([pid])?);
    let streams = thread::scope(|scope| {
        let spawn_thread =
            |index| scope.spawn(move || open_streams(plan.split_share(index, thread_count), resumes));
        let threads = Vec::from_iter((0..thread_count).map(spawn_thread));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("client threads do not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    let count = plan.workload.subscribers as f64;
    let rate = count / (measure_usage([pid])?.cpu_seconds - start.cpu_seconds);
    let resumed_percent =
        100.0 * streams.iter().flatten().filter(|stream| stream.is_resumed()).count() as f64 / count;
    Ok(if resumes { format!("{rate:.0} ({resumed_percent:.0}%)") } else { format!("{rate:.0}") })
}

fn open_streams(plan: Plan, resumes: bool) -> Result<Vec<Stream>> {
    let context = Rc::new(Context::new(plan, 0)?);
    let results = LocalSet::new().block_on(&create_runtime()?, async {
        let mut tasks = JoinSet::new();
        for index in 0..CONCURRENT_CONNECTIONS_PER_THREAD {
            let count = (context.plan.workload.subscribers + index) / CONCURRENT_CONNECTIONS_PER_THREAD;
            let context = Rc::clone(&context);
            tasks.spawn_local(async move { open_standby_streams(&context, count, resumes).await });
        }
        tasks.join_all().await
    });
    let streams = results.into_iter().collect::<Result<Vec<_>, _>>();
    let streams =
        streams.map_err(|(Failure::Error(message) | Failure::Violation(message))| anyhow!(message))?;
    Ok(streams.into_iter().flatten().collect())
}
