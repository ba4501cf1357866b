//! P5: no client's view decreases, and every response has exactly the heights that were requested.

use std::collections::{HashMap, HashSet};

use pelagic_devnet::plan::format_validator_name;

use super::{Verdict, history::History};
use crate::record::Request;

/// The highest height that each server had served, over time.
pub struct ServedHeights<'a> {
    /// Times of receipt and heights, both increasing.
    steps: HashMap<&'a str, Vec<(u64, u64)>>,
}

impl<'a> ServedHeights<'a> {
    /// Collects the responses to the requests that `filter` accepts.
    pub fn collect(history: &'a History, filter: impl Fn(Request) -> bool) -> Self {
        let mut steps = HashMap::<_, Vec<(u64, u64)>>::new();
        for observation in
            history.observations.iter().filter(|observation| filter(observation.response.request))
        {
            let server_steps = steps.entry(observation.response.server.as_str()).or_default();
            for certificate in history.iterate_certificates(observation) {
                if server_steps.last().is_none_or(|(_, height)| *height < certificate.height) {
                    server_steps.push((observation.received_ms, certificate.height));
                }
            }
        }
        Self { steps }
    }

    /// Returns the highest height that a client had received from `server` before `time_ms`, or 0.
    pub fn get_highest(&self, server: &str, time_ms: u64) -> u64 {
        let steps = self.steps.get(server).map_or(&[][..], Vec::as_slice);
        let count = steps.partition_point(|(received_ms, _)| *received_ms < time_ms);
        steps[..count].last().map_or(0, |(_, height)| *height)
    }
}

/// P5.
pub fn check_monotonicity(history: &History) -> Verdict {
    let served = ServedHeights::collect(history, |request| matches!(request, Request::Latest { .. }));
    let mut violations = Vec::new();
    let mut client_heights = HashMap::new();
    let mut served_variants = HashMap::new();
    // A server that lost its disk may fetch another variant than the one that it had.
    let (size, lost_indices) = (history.scenario.committee.validators, history.collect_lost_disks());
    let validators = 0..history.scenario.build_plan().get_committee(u32::MAX).end as usize;
    let lost_servers: HashSet<String> = (validators
        .filter(|validator| lost_indices.contains(&(validator % size))))
    .map(|validator| format_validator_name(validator as u32))
    .chain(history.scenario.faults.iter().any(|fault| fault.includes_relay).then(|| "relay-0".to_owned()))
    .collect();
    let mut latest_count = 0;
    for observation in history.observations.iter().filter(|observation| observation.response.status == 200) {
        let response = &observation.response;
        let (server, request) = (&response.server, response.request);
        let heights: Vec<u64> =
            history.iterate_certificates(observation).map(|certificate| certificate.height).collect();
        let is_requested = match request {
            Request::Latest { min_height } => matches!(heights[..], [height] if height >= min_height),
            Request::Height(height)
            | Request::Stream { next_height: height }
            | Request::ResumedStream { next_height: height } => heights == [height],
            Request::Round(_) => true,
            Request::Range { from, limit } => {
                heights.iter().copied().eq((from..from + limit).take(heights.len()))
            }
        };
        if !is_requested && !observation.malformed {
            violations.push(format!("{server} answered {request:?} with heights {heights:?}"));
        }
        if let (Request::Latest { .. }, &[height]) = (request, &heights[..]) {
            latest_count += 1;
            let previous = client_heights.insert((observation.file, &response.client), height).unwrap_or(0);
            let highest = previous.max(served.get_highest(server, response.sent_ms));
            if height < highest {
                violations.push(format!(
                    "{server} gave {} latest height {height} after {highest}",
                    response.client
                ));
            }
        }
        for (height, index) in heights.iter().zip(&response.certificates) {
            let previous = served_variants.insert((server, *height), *index);
            if previous.is_some_and(|previous| previous != *index) && !lost_servers.contains(server) {
                violations
                    .push(format!("{server} changed the certificate that it serves at height {height}"));
            }
        }
    }
    if latest_count == 0 {
        violations.push("no request for the latest certificate succeeded".to_owned());
    }
    let evidence = format!("{} responses, {latest_count} of them latest", history.observations.len());
    Verdict { name: "P5", evidence, violations }
}
