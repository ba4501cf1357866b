//! Pollers, range readers and reconnecting subscribers, on fixed schedules and uneven heights.

use std::rc::Rc;
use std::time::Duration;

use pelagic_certificate::Certificate;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::context::{Context, Failure};
use super::plan::{compute_time_until, get_unix_microseconds};
use super::subscriber::replay_heights;

/// Each connection has its own schedule, so a slow answer counts against the requests behind it.
const REQUESTS_PER_SECOND_PER_READER: u64 = 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REPLAYED_HEIGHTS: u64 = 120;

#[derive(Clone, Copy)]
enum RequestKind {
    Poll,
    Range,
    Reconnection,
}

pub async fn run_readers(context: Rc<Context>) {
    let workload = &context.plan.workload;
    let rates = [
        (RequestKind::Poll, workload.polls_per_second),
        (RequestKind::Range, workload.ranges_per_second),
        (RequestKind::Reconnection, workload.reconnections_per_second),
    ];
    let mut readers = JoinSet::new();
    for (kind, rate) in rates {
        let reader_count = rate.div_ceil(REQUESTS_PER_SECOND_PER_READER);
        for index in 0..reader_count as usize {
            readers.spawn_local(run_reader(
                Rc::clone(&context),
                kind,
                index,
                (1_000_000 * reader_count / rate) as i64,
            ));
        }
    }
    readers.join_all().await;
}

async fn run_reader(context: Rc<Context>, kind: RequestKind, index: usize, interval_microseconds: i64) {
    let window = context.plan.get_window();
    let mut scheduled_time = get_unix_microseconds() + fastrand::i64(0..interval_microseconds);
    let mut served_height = 0;
    while scheduled_time < window.end {
        sleep(compute_time_until(scheduled_time)).await;
        match timeout(REQUEST_TIMEOUT, send_request(&context, kind, index, &mut served_height))
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
        {
            Err(failure) => context.record_failure(failure),
            Ok(()) if window.contains(&scheduled_time) => {
                let report = &mut *context.report.borrow_mut();
                let histogram = match kind {
                    RequestKind::Poll => &mut report.poll_latency,
                    RequestKind::Range => &mut report.range_latency,
                    RequestKind::Reconnection => &mut report.reconnect_latency,
                };
                histogram.record_microseconds(get_unix_microseconds() - scheduled_time);
            }
            Ok(()) => {}
        }
        scheduled_time += interval_microseconds;
    }
}

/// `served_height` is the highest of this reader's ranges.
async fn send_request(
    context: &Context,
    kind: RequestKind,
    index: usize,
    served_height: &mut u64,
) -> Result<(), Failure> {
    let endpoint = &context.servers[index % context.servers.len()].endpoint;
    let latest_height = context.latest_height.get();
    let height = choose_height(context);
    match kind {
        RequestKind::Poll if fastrand::bool() => {
            let path = format!("/v1/certificates/latest?min_height={latest_height}");
            let height =
                context.verify_certificate(&endpoint.fetch_body(&path, "application/json").await?)?.height;
            if height < latest_height {
                return Err(Failure::Violation("latest is below min_height".into()));
            }
            context.latest_height.update(|known_height| known_height.max(height));
        }
        RequestKind::Poll => {
            let body = endpoint.fetch_body(&format!("/v1/certificates/{height}"), "application/json").await?;
            context.verify_height(&body, height)?;
        }
        RequestKind::Range => {
            let path =
                format!("/v1/certificates?from={height}&limit={}", [10, 100, 1000][fastrand::usize(..3)]);
            let body = endpoint.fetch_body(&path, "application/octet-stream").await?;
            let certificates = Certificate::decode_final_sequence(&body)
                .map_err(|error| Failure::Violation(format!("a range is malformed: {error}")))?;
            // A server that lags has no certificate of `height` yet.
            if certificates.is_empty() && height <= *served_height {
                return Err(Failure::Violation(
                    "a range from a height that its server has served is empty".into(),
                ));
            }
            *served_height = certificates.last().map_or(0, |last| last.body.height).max(*served_height);
            for (certificate, expected) in certificates.iter().zip(height..) {
                context.verify_height(&certificate.encode(), expected)?;
            }
        }
        RequestKind::Reconnection => {
            let from = height.max(latest_height.saturating_sub(MAX_REPLAYED_HEIGHTS));
            replay_heights(context, index, from, latest_height).await?;
        }
    }
    Ok(())
}

/// Chooses a height whose age follows Zipf's law. It skips the newest, which some servers may still lack.
fn choose_height(context: &Context) -> u64 {
    let (first_height, latest_height) = (context.plan.anchor.get_first_height(), context.latest_height.get());
    let age = ((latest_height - first_height + 1) as f64).powf(fastrand::f64()) as u64;
    latest_height.saturating_sub(age).max(first_height)
}
