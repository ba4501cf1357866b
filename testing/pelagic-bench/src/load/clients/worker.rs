//! One load process: a thread of subscribers, a thread of readers, and a reference subscriber.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use super::context::Context;
use super::plan::compute_time_until;
use super::readers::run_readers;
use super::subscriber::run_subscriber;
use super::{Plan, Workload};
use crate::load::histogram::Histogram;
use crate::load::processes::{create_runtime, fetch_json};
use crate::load::report::Report;

/// A height that arrives later than this after the window counts as missed.
const GRACE_PERIOD: Duration = Duration::from_secs(10);

struct ThreadResult {
    report: Report,
    deliveries: BTreeMap<u64, Histogram>,
    /// Whether its clients finished before the grace period ended.
    has_finished: bool,
}

pub fn run_worker() -> Result<()> {
    let plan: Plan = serde_json::from_reader(std::io::stdin().lock())?;
    rlimit::increase_nofile_limit(1 << 20)?;
    let latest = fetch_json(&plan.reference_url, "/v1/certificates/latest")?;
    let height = latest["height"].as_u64().context("the latest certificate has no height")?;
    let mut reference_plan =
        Plan { urls: vec![plan.reference_url.clone()], source_addresses: Vec::new(), ..plan.clone() };
    reference_plan.workload = Workload {
        subscribers: 1,
        websocket_percent: 0.0,
        newest_only_percent: 0.0,
        ..plan.workload.clone()
    };
    let [subscribers, readers, reference] = std::thread::scope(|scope| {
        let threads = [
            scope.spawn(|| run_thread(&plan, height, create_polling_runtime()?, run_subscribers)),
            scope.spawn(|| run_thread(&plan, height, create_runtime()?, run_readers)),
            scope.spawn(|| run_thread(&reference_plan, height, create_runtime()?, run_subscribers)),
        ];
        threads.map(|thread| thread.join().expect("client threads do not panic"))
    });
    let (subscribers, readers, reference) = (subscribers?, readers?, reference?);
    ensure!(reference.has_finished && !reference.deliveries.is_empty(), "the reference stream stalled");

    let mut report = subscribers.report;
    report.expected_delivery_count =
        (report.subscriber_count - report.newest_only_count) * reference.deliveries.len() as u64;
    for (height, reference_latency) in &reference.deliveries {
        if let Some(latencies) = subscribers.deliveries.get(height) {
            report.delivery_latency.add_samples(latencies, 0);
            report.added_latency.add_samples(latencies, reference_latency.find_quantile(1.0));
        }
    }
    if !readers.has_finished {
        report.errors.insert("readers fell behind their schedule".into(), 1);
    }
    report.merge(readers.report);
    report.merge(Report { subscriber_count: 0, ..reference.report });
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}

fn run_thread(
    plan: &Plan,
    latest_height: u64,
    runtime: Runtime,
    run_clients: impl AsyncFnOnce(Rc<Context>),
) -> Result<ThreadResult> {
    let context = Rc::new(Context::new(plan.clone(), latest_height)?);
    let duration = compute_time_until(plan.get_window().end)
        + Duration::from_millis(plan.workload.min_interval_ms)
        + GRACE_PERIOD;
    let clients = async { timeout(duration, run_clients(Rc::clone(&context))).await };
    let has_finished = LocalSet::new().block_on(&runtime, clients).is_ok();
    Ok(ThreadResult { report: context.report.take(), deliveries: context.deliveries.take(), has_finished })
}

/// Returns a runtime that collects events for 1 ms at a time, which it adds to the measured latency.
///
/// On loopback the sender pays for waking a blocked receiver, which a remote subscriber never costs it.
fn create_polling_runtime() -> Result<Runtime> {
    let collect_events = || std::thread::sleep(Duration::from_millis(1));
    Ok(Builder::new_current_thread()
        .enable_all()
        .max_io_events_per_tick(16_384)
        .on_thread_park(collect_events)
        .build()?)
}

/// Connects the subscribers over the first half of the warm-up, and waits for them to finish.
async fn run_subscribers(context: Rc<Context>) {
    let ramp_duration = compute_time_until(context.plan.get_window().start) / 2;
    let subscriber_count = context.plan.workload.subscribers;
    let mut subscribers = JoinSet::new();
    for index in 0..subscriber_count as usize {
        let context = Rc::clone(&context);
        subscribers.spawn_local(async move {
            sleep(ramp_duration.mul_f64(index as f64 / subscriber_count as f64)).await;
            run_subscriber(&context, index).await;
        });
    }
    subscribers.join_all().await;
}
