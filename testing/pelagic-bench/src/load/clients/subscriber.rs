//! Subscribers that check what they receive, and resume at another server after a failure.

use std::time::Duration;

use super::context::{Context, Failure, Position};
use super::plan::get_unix_microseconds;
use super::stream::{Framing, Stream};

/// A server counts as lost after this much silence beyond a subscription's interval. Its heartbeat is due after 2 s.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

struct Subscriber<'a> {
    context: &'a Context,
    /// `None` for a gapless stream.
    min_interval_ms: Option<u64>,
    /// `None` before the first certificate.
    next_height: Option<u64>,
    last_delivery_time: i64,
    /// Whether it has lost a stream.
    is_interrupted: bool,
    /// Whether it has had no certificate since.
    is_recovering: bool,
}

/// Follows the stream past the end of the window.
pub async fn run_subscriber(context: &Context, index: usize) {
    let workload = &context.plan.workload;
    let (tls_config, mut server_index) = (context.create_tls_config(), index % context.servers.len());
    let framing = workload.choose_framing();
    let min_interval_ms =
        (fastrand::f64() * 100.0 < workload.newest_only_percent).then_some(workload.min_interval_ms);
    let idle_timeout = SILENCE_TIMEOUT + Duration::from_millis(min_interval_ms.unwrap_or(0));
    let mut subscriber = Subscriber {
        context,
        min_interval_ms,
        next_height: None,
        last_delivery_time: 0,
        is_interrupted: false,
        is_recovering: false,
    };
    subscriber.count_start();
    loop {
        let result = async {
            let (server, query) = (&context.servers[server_index], subscriber.format_query());
            let mut stream = Stream::open(context, server, &tls_config, framing, &query).await?;
            stream.read_certificates(context, idle_timeout, |data| subscriber.handle_certificate(data)).await
        };
        let Err(failure) = result.await else { break };
        context.record_failure(failure);
        subscriber.is_recovering = subscriber.next_height.is_some();
        subscriber.is_interrupted |= subscriber.is_recovering;
        server_index = fastrand::usize(..context.servers.len());
        tokio::time::sleep(Duration::from_millis(fastrand::u64(100..1000))).await;
    }
    context.report.borrow_mut().unfinished_count -= 1;
}

impl Subscriber<'_> {
    fn count_start(&self) {
        let report = &mut *self.context.report.borrow_mut();
        report.subscriber_count += 1;
        report.unfinished_count += 1;
        report.newest_only_count += u64::from(self.min_interval_ms.is_some());
    }

    fn format_query(&self) -> String {
        match (self.min_interval_ms, self.next_height) {
            (None, None) => String::new(),
            (None, Some(height)) => format!("from={height}"),
            (Some(interval_ms), height) => {
                format!("min_interval_ms={interval_ms}&min_height={}", height.unwrap_or(0))
            }
        }
    }

    /// Returns whether the subscriber has finished.
    fn handle_certificate(&mut self, data: &[u8]) -> Result<bool, Failure> {
        let (context, now) = (self.context, get_unix_microseconds());
        let Position { height, round } = match (self.min_interval_ms, self.next_height) {
            (None, Some(expected)) => context.verify_height(data, expected)?,
            _ => context.verify_certificate(data)?,
        };
        if Some(height) < self.next_height {
            return Err(Failure::Violation("a newest-only stream went backward".into()));
        }
        let (window, due_time) = (context.plan.get_window(), context.plan.compute_due_time(round));
        let report = &mut *context.report.borrow_mut();
        if std::mem::take(&mut self.is_recovering) {
            report.interruption.record_microseconds(now - self.last_delivery_time);
        } else if self.min_interval_ms.is_some() && window.contains(&now) && self.last_delivery_time > 0 {
            report.newest_only_interval.record_microseconds(now - self.last_delivery_time);
        }
        if window.contains(&due_time) {
            match (self.min_interval_ms, self.is_interrupted) {
                (None, false) => context
                    .deliveries
                    .borrow_mut()
                    .entry(height)
                    .or_default()
                    .record_microseconds(now - due_time),
                (None, true) => report.resumed_latency.record_microseconds(now - due_time),
                (Some(_), _) => report.newest_only_age.record_microseconds(now - due_time),
            }
        }
        (self.next_height, self.last_delivery_time) = (Some(height + 1), now);
        // Closing waits one more round, so that it does not delay the last measured deliveries.
        Ok(due_time >= window.end + context.plan.round_interval_ms * 1000)
    }
}

/// Connects, reads the heights from `from` to `last_height`, and closes.
pub async fn replay_heights(
    context: &Context,
    index: usize,
    mut from: u64,
    last_height: u64,
) -> Result<(), Failure> {
    let (server, framing) =
        (&context.servers[index % context.servers.len()], context.plan.workload.choose_framing());
    let mut stream =
        Stream::open(context, server, &context.create_tls_config(), framing, &format!("from={from}")).await?;
    let handle_certificate = |data: &[u8]| {
        from = context.verify_height(data, from)?.height + 1;
        Ok(from > last_height)
    };
    stream.read_certificates(context, SILENCE_TIMEOUT, handle_certificate).await
}

/// Opens `count` standby WebSockets, one after another. With `resumes`, each uses the ticket of the one before.
pub async fn open_standby_streams(
    context: &Context,
    count: u64,
    resumes: bool,
) -> Result<Vec<Stream>, Failure> {
    let (mut streams, mut tls_config) = (Vec::new(), context.create_tls_config());
    for _ in 0..count {
        if !resumes {
            tls_config = context.create_tls_config();
        }
        streams.push(
            Stream::open(context, &context.servers[0], &tls_config, Framing::WebSocket, "standby=1").await?,
        );
    }
    Ok(streams)
}
