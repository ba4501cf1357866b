//! The inputs that a node's driver derives from its relays, stored rosters, disk monitor and operators.

use std::time::Duration;

use pelagic_protocol::{Bytes, Input, State, StatusReport};

use crate::checker::ControlLog;
use crate::cluster::{Cluster, trace};
use crate::parameters::{choose_item, draw_duration};
use crate::scheduler::{ProcessEvent, Scheduler};

/// The probability of each kind of input at one tick. A recovering node polls its relays about once per second.
const INPUT_PROBABILITY: f64 = 0.05;
/// The longest time for which a roster is pending or a file access is stalled.
const MAX_CONDITION_DURATION: Duration = Duration::from_secs(4);

/// Schedules the inputs of one tick of node `index`.
pub(crate) fn schedule_driver_inputs(
    cluster: Cluster<'_>,
    scheduler: &mut Scheduler,
    log: &ControlLog,
    index: usize,
    status: &StatusReport,
) {
    if !cluster.parameters.has_driver_inputs {
        return;
    }
    let mut inputs = Vec::new();
    if scheduler.draw_event(if status.state == State::Recovering { 0.5 } else { INPUT_PROBABILITY }) {
        inputs.extend(
            draw_relay_answers(cluster, scheduler, log).into_iter().map(|input| (Duration::ZERO, input)),
        );
    }
    let conditions = [
        (
            "pending_rosters",
            Input::PendingRosters(vec![log.get_newest_log()]),
            Input::PendingRosters(Vec::new()),
        ),
        ("stalled_accesses", Input::FileAccessStalled(true), Input::FileAccessStalled(false)),
    ];
    for (name, start, end) in conditions {
        if scheduler.draw_fault(cluster.parameters, INPUT_PROBABILITY) {
            cluster.increment_counter(name);
            let duration = draw_duration(&mut scheduler.rng, MAX_CONDITION_DURATION);
            trace!(cluster, "node {index} has {name} for {duration:?}");
            inputs.extend([(Duration::ZERO, start), (duration, end)]);
        }
    }
    for (name, input) in
        [("probes", Input::ProbePeers), ("challenges", Input::Challenge(Bytes([scheduler.rng.u8(..); 32])))]
    {
        if scheduler.draw_event(INPUT_PROBABILITY) {
            cluster.increment_counter(name);
            inputs.push((Duration::ZERO, input));
        }
    }
    for (delay, input) in inputs {
        scheduler.schedule_process_event(cluster.nodes[index].id, delay, ProcessEvent::Input(input));
    }
}

/// Returns a certificate that some node serves, and a committee. A relay is untrusted, so the certificate may be old or
/// altered, and the committee may be that of another epoch or of an unsealed roster.
fn draw_relay_answers(cluster: Cluster<'_>, scheduler: &mut Scheduler, log: &ControlLog) -> Vec<Input> {
    let rng = &mut scheduler.rng;
    let upstream = &cluster.nodes[rng.usize(..cluster.nodes.len())];
    let age = choose_item(rng, &[0, 0, 0, 1, 5, 20]);
    let certificate = upstream
        .get_published_height()
        .and_then(|height| upstream.read_certificate(height.checked_sub(age)?));
    let Some(certificate) = certificate else { return Vec::new() };
    let mut encoded = certificate.encode();
    let mut committee = log.get_committee(certificate.body.epoch);
    cluster.increment_counter("relayed_certificates");
    match rng.u8(..6) {
        0 => {
            let index = rng.usize(..encoded.len());
            encoded[index] ^= 1 << rng.u8(..8);
        }
        1 => {
            committee = rng.choice(Vec::from_iter(
                log.get_committees().iter().chain(log.get_rosters(log.get_newest_log())),
            ))
        }
        _ => {}
    }
    [Input::FinalCertificate(encoded)]
        .into_iter()
        .chain(committee.cloned().map(Input::CommitteeHint))
        .collect()
}
