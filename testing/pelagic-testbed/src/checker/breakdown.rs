//! Follows each traced height backward from its subscriber to its block, and sums the time by cause.

use std::{
    collections::HashMap,
    fmt::{self, Write as _},
    time::Duration,
};

use itertools::Itertools;
use pelagic_devnet::plan::format_validator_name;

use super::{
    floor::compute_floor_ms,
    history::History,
    latency::{LatencyReport, Sample},
};
use crate::{
    record::Event,
    topology::Topology,
    trace::{Span, Stage},
};

/// Bounds a path, which forwarded outcomes lengthen.
const MAX_SPAN_COUNT: usize = 32;
const COLUMNS: &str =
    "height,region,latency,floor,network,syncs,arithmetic,feed,transit,validators,delivery,path";

/// The parts of a latency, in milliseconds. The last four are its queueing.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Parts {
    /// The topology's delays along the path.
    pub network: f64,
    /// Waiting for the journal.
    pub syncs: f64,
    /// The state machines' processor time.
    pub arithmetic: f64,
    /// From the block's release to the first validator's state machine.
    pub feed: f64,
    /// Between state machines, above `network`: sockets, the transport, busy threads and lost packets.
    pub transit: f64,
    /// The rest of the time inside validators: timers, lower heights and the scheduler.
    pub validators: f64,
    /// From the publication to the subscriber, above `network`.
    pub delivery: f64,
}

impl Parts {
    /// Returns them in the order of the fields.
    pub fn to_array(self) -> [f64; 7] {
        [self.network, self.syncs, self.arithmetic, self.feed, self.transit, self.validators, self.delivery]
    }
}

/// The critical path of one sample.
pub struct CriticalPath<'a> {
    /// The sample.
    pub sample: &'a Sample,
    /// Its floor, or 0 without regions.
    pub floor_ms: u64,
    /// They add up to its latency.
    pub parts: Parts,
    /// Each validator on the path, with its span and its cause's transit time in milliseconds, from the block on.
    hops: Vec<(usize, Span, f64)>,
}

/// The critical paths of a run; none unless it was traced.
pub struct Breakdown<'a> {
    /// One per sample after the warm-up whose path is complete, in ascending order of latency.
    pub paths: Vec<CriticalPath<'a>>,
    /// The samples of traced heights, with or without a path.
    sample_count: usize,
    history: &'a History,
}

struct TraceIndex<'a> {
    history: &'a History,
    topology: Option<Topology>,
    spans: HashMap<(usize, u64, Stage), Span>,
    /// The validators from which each server has its heights.
    sources: HashMap<String, Vec<usize>>,
}

impl<'a> TraceIndex<'a> {
    fn new(history: &'a History) -> Self {
        let (mut spans, mut sources) = (HashMap::new(), HashMap::new());
        for event in &history.other_events {
            match event {
                Event::Spans { validator, spans: list } => {
                    spans.extend(list.iter().map(|span| ((*validator, span.height, span.stage), *span)));
                    sources.insert(format_validator_name(*validator as u32), vec![*validator]);
                }
                Event::Upstreams { relay, validators } => {
                    drop(sources.insert(relay.clone(), validators.clone()))
                }
                _ => {}
            }
        }
        Self { history, topology: history.scenario.get_topology(), spans, sources }
    }

    fn get_delay_ms(&self, source: Option<usize>, destination: Option<usize>) -> f64 {
        let delay = (self.topology.as_ref().zip(source.zip(destination)))
            .map_or(Duration::ZERO, |(topology, (source, destination))| {
                topology.get_delay(source, destination)
            });
        delay.as_secs_f64() * 1000.0
    }

    fn find_path(&self, sample: &'a Sample) -> Option<CriticalPath<'a>> {
        let history = self.history;
        let release_us = (history.chain_start_ms + sample.release_ms) as f64 * 1000.0;
        let get_start_ms = |span: &Span| (span.start_us as f64 - release_us) / 1000.0;
        let get_end_ms = |span: &Span| get_start_ms(span) + span.duration_us as f64 / 1000.0;
        let find_span = |validator, stage| self.spans.get(&(validator, sample.height, stage)).copied();
        let publications = self.sources.get(&sample.server)?.iter().filter_map(|&validator| {
            let delay_ms = self.get_delay_ms(history.get_region(validator), sample.region);
            Some((validator, find_span(validator, Stage::Published)?, delay_ms))
        });
        let (mut validator, mut span, network) =
            publications.min_by_key(|(_, span, delay_ms)| ((get_end_ms(span) + delay_ms) * 1000.0) as i64)?;
        let delivery = sample.latency_ms as f64 - get_end_ms(&span) - network;
        let (mut parts, mut hops) = (Parts { network, delivery, ..Parts::default() }, Vec::new());
        while hops.len() < MAX_SPAN_COUNT {
            let [duration, arithmetic, syncs] =
                [span.duration_us, span.arithmetic_us, span.sync_us].map(|time_us| time_us as f64 / 1000.0);
            parts.arithmetic += arithmetic;
            parts.syncs += syncs;
            parts.validators += duration - arithmetic - syncs;
            if span.cause == Stage::Block {
                parts.feed = get_start_ms(&span);
                hops.push((validator, span, parts.feed));
                hops.reverse();
                let floor_ms = compute_floor_ms(history, sample, Duration::ZERO).unwrap_or(0);
                return Some(CriticalPath { sample, floor_ms, parts, hops });
            }
            let sender = span.sender.map_or(validator, |sender| sender as usize);
            let previous = find_span(sender, span.cause)?;
            let delay_ms = span.sender.map_or(0.0, |_| {
                self.get_delay_ms(history.get_region(sender), history.get_region(validator))
            });
            let transit_ms = get_start_ms(&span) - get_end_ms(&previous) - delay_ms;
            parts.network += delay_ms;
            parts.transit += transit_ms;
            hops.push((validator, span, transit_ms));
            (validator, span) = (sender, previous);
        }
        None
    }
}

impl<'a> Breakdown<'a> {
    /// Finds the path of each sample of `latency`.
    pub fn measure(history: &'a History, latency: &'a LatencyReport) -> Self {
        let (index, scenario) = (TraceIndex::new(history), &history.scenario);
        let warm_up_ms = scenario.warm_up_rounds * scenario.feed.round_interval_ms;
        let is_traced =
            |height: u64| scenario.trace_every_heights.is_some_and(|n| height.is_multiple_of(n.get()));
        let samples = (latency.samples.iter())
            .filter(|sample| !sample.in_outage && sample.release_ms >= warm_up_ms && is_traced(sample.height))
            .collect_vec();
        let paths = samples.iter().filter_map(|sample| index.find_path(sample));
        let paths = paths.sorted_by_key(|path| path.sample.latency_ms).collect();
        Self { paths, sample_count: samples.len(), history }
    }

    /// Returns one line per path, in the order of the heights.
    pub fn format_csv(&self) -> String {
        let mut text = format!("{COLUMNS}\n");
        for path in self.paths.iter().sorted_by_key(|path| (path.sample.height, path.sample.region)) {
            let Sample { height, region, latency_ms, .. } = path.sample;
            let parts = path.parts.to_array().map(|part| format!("{part:.1}")).join(",");
            let hops = path.hops.iter().map(|(validator, span, transit_ms)| {
                let region = self.history.get_region(*validator).unwrap_or(0);
                let duration_ms = span.duration_us as f64 / 1000.0;
                format!("+{transit_ms:.1} {validator}@{region} {duration_ms:.1} {:?}", span.stage)
            });
            let (region, floor_ms, hops) = (region.unwrap_or(0), path.floor_ms, hops.format(" > "));
            writeln!(text, "{height},{region},{latency_ms},{floor_ms},{parts},{hops}")
                .expect("a String grows");
        }
        text
    }
}

impl fmt::Display for Breakdown<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let count = self.paths.len();
        if self.sample_count > 0 {
            writeln!(formatter, "critical paths of {count} of {} samples, mean ms:", self.sample_count)?;
        }
        for (label, paths) in [
            ("all", &self.paths[..]),
            ("middle 10%", &self.paths[count * 45 / 100..count * 55 / 100]),
            ("slowest 1%", &self.paths[count * 99 / 100..]),
        ] {
            let compute_mean = |get_value: &dyn Fn(&CriticalPath) -> f64| {
                paths.iter().map(get_value).sum::<f64>() / paths.len() as f64
            };
            let [network, syncs, arithmetic, feed, transit, validators, delivery] =
                std::array::from_fn(|index| compute_mean(&|path| path.parts.to_array()[index]));
            if !paths.is_empty() {
                writeln!(
                    formatter,
                    "  {label}: {:.0} = network {network:.0} (floor {:.0}) + syncs {syncs:.1} + arithmetic {arithmetic:.1} \
                     + queueing {:.1} (feed {feed:.1}, transit {transit:.1}, validators {validators:.1}, delivery {delivery:.1})",
                    compute_mean(&|path| path.sample.latency_ms as f64),
                    compute_mean(&|path| path.floor_ms as f64),
                    feed + transit + validators + delivery,
                )?;
            }
        }
        Ok(())
    }
}
