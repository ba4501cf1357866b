//! Samples the validators' Prometheus metrics.

use std::{collections::BTreeMap, sync::Arc};

use pelagic_devnet::benchmark::metrics::{STEPS, parse_samples, scrape_nodes, sum_series};
use tokio::task::JoinSet;

use super::context::{Context, sleep_until_ms};
use crate::record::{Event, Metrics, get_time_ms};

const MIN_SAMPLE_INTERVAL_ROUNDS: u64 = 20;
const MAX_SAMPLE_COUNT: u64 = 60;

/// Returns the metrics of the honest validators that `is_selected` accepts and that answer.
pub async fn fetch_metrics(context: &Context, is_selected: impl Fn(u32) -> bool) -> BTreeMap<u32, Metrics> {
    let validators: BTreeMap<String, u32> = (context.layout.servers.iter())
        .filter_map(|server| {
            Some((server.url.clone(), server.validator.filter(|number| is_selected(*number))?))
        })
        .collect();
    let endpoints = validators.keys().map(|url| url.parse().expect("the layout's URLs are valid")).collect();
    let responses = scrape_nodes(endpoints, validators.len().max(1)).await;
    responses.iter().map(|(url, text)| (validators[url], parse_metrics(text))).collect()
}

fn parse_metrics(text: &str) -> Metrics {
    let samples = parse_samples(text);
    let sum_steps = |suffix: &str| {
        STEPS.map(|step| {
            sum_series(&samples, &format!("pelagic_step_duration_seconds_{suffix}{{step=\"{step}\"}}"))
        })
    };
    Metrics {
        cpu_seconds: sum_series(&samples, "process_cpu_seconds_total"),
        memory_bytes: sum_series(&samples, "process_resident_memory_bytes"),
        sent_bytes: sum_series(&samples, "pelagic_peer_sent_bytes_total"),
        received_bytes: sum_series(&samples, "pelagic_peer_received_bytes_total"),
        step_seconds: sum_steps("sum"),
        step_counts: sum_steps("count"),
    }
}

/// Records the metrics of this host's validators. They take turns over the rounds of an interval: scraping all
/// at once would delay that round's height, which no deployment's monitoring does.
pub async fn record_metrics(context: Arc<Context>) {
    let (scenario, plan) = (&context.scenario, &context.layout.plan);
    let interval = MIN_SAMPLE_INTERVAL_ROUNDS.max(scenario.rounds / MAX_SAMPLE_COUNT);
    // A paused validator answers only with a timeout, which must not delay the next turn.
    let mut scrapes = JoinSet::new();
    for round in scenario.warm_up_rounds..=scenario.rounds {
        // Late in a round its height is normally final, so the requests do not delay it.
        let offset_ms = scenario.feed.round_interval_ms * 9 / 10;
        let time_ms = context.get_due_ms(round).expect("the chain has started") + offset_ms;
        if time_ms < get_time_ms() {
            continue;
        }
        sleep_until_ms(time_ms).await;
        let turn = (round - scenario.warm_up_rounds) % interval;
        let validators = Vec::from_iter(context.get_active_validators().filter(|&validator| {
            plan.get_host(validator).address == context.address
                && u64::from(validator) / plan.hosts.len() as u64 % interval == turn
        }));
        let context = Arc::clone(&context);
        scrapes.spawn(async move {
            for (validator, metrics) in fetch_metrics(&context, |number| validators.contains(&number)).await {
                context.recorder.record_event(Event::Metrics {
                    validator: validator as usize,
                    round,
                    metrics,
                });
            }
        });
        while scrapes.try_join_next().is_some() {}
    }
    scrapes.join_all().await;
}
