//! Follows certificates and one member's status, which drive the feed, the rosters and fault triggers.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use pelagic_client::Endpoint;
use pelagic_devnet::status::poll_statuses;
use pelagic_protocol::State;
use tokio::time::sleep;

use super::{
    clients::CertificateJson,
    context::{Context, Progress, RETRY_INTERVAL},
    layout::Server,
    status::Status,
};
use crate::{
    certificate::Certificate,
    record::{Event, get_time_ms},
};

const STATUS_INTERVAL: Duration = Duration::from_millis(20);
const ERASURE_TIMEOUT: Duration = Duration::from_secs(5);
const SHARE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Keeps [`Context::progress`] current. A `local` observer prefers this host's validators. The other kind
/// tries validators of every committee, so a part that starts late finds the current one.
pub async fn follow_certificates(context: Arc<Context>, local: bool) {
    let mut generate_random = context.create_random_source(&format!("observer-{local}"));
    loop {
        let is_near = |server: &Server| {
            !local || (server.address == context.address && context.is_server_staying(server))
        };
        let server = context
            .select_server(generate_random(), &[&is_near, &|server| !local || !server.is_fault_target]);
        loop {
            let url = format!(
                "{}/v1/certificates/latest?min_height={}",
                server.url,
                context.get_progress().height + 1
            );
            let response = context.fetch_json::<CertificateJson>(url).await;
            let Some(certificate) = response.ok().and_then(|json| Certificate::parse(&json.encoded)) else {
                break;
            };
            update_progress(&context, &certificate);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn update_progress(context: &Context, certificate: &Certificate) {
    let root = hex::encode(certificate.committee_root);
    let handoff_count = context.committee_roots.iter().position(|known_root| *known_root == root);
    context.progress.send_if_modified(|progress| {
        let is_newer = certificate.height > progress.height;
        if is_newer {
            *progress = Progress {
                height: certificate.height,
                epoch: certificate.epoch,
                block_hash: certificate.block_hash,
                transcript_root: certificate.transcript_root,
                handoff_count: handoff_count.map_or(progress.handoff_count, |count| count as u32),
            };
        }
        is_newer
    });
}

/// Records how long the member `validator`, whose client API is `url`, takes to be active with a share.
pub async fn measure_share_recovery(context: Arc<Context>, validator: u32, url: String) {
    let (start_ms, epoch) = (get_time_ms(), context.get_progress().epoch);
    while context.layout.plan.get_committee(context.get_progress().handoff_count).contains(&validator) {
        let status = context.fetch_json::<Status>(format!("{url}/v1/status")).await;
        if status
            .is_ok_and(|status| status.state == State::Active && status.has_share && status.epoch >= epoch)
        {
            let elapsed_ms = get_time_ms() - start_ms;
            return context
                .recorder
                .record_event(Event::ShareRestored { validator: validator as usize, elapsed_ms });
        }
        sleep(SHARE_POLL_INTERVAL).await;
    }
}

/// Records it if the member `validator`, whose client API is `url`, still has one of the superseded shares at `paths`
/// once it has had the present final height for [`ERASURE_TIMEOUT`].
pub async fn watch_erasure(context: Arc<Context>, validator: u32, url: String, paths: Vec<PathBuf>) {
    let height = Some(context.get_progress().height);
    while paths.iter().any(|path| path.exists()) {
        let status = context.fetch_json::<Status>(format!("{url}/v1/status")).await;
        let has_height = status.is_ok_and(|status| status.final_height >= height);
        sleep(if has_height { ERASURE_TIMEOUT } else { SHARE_POLL_INTERVAL }).await;
        if has_height && paths.iter().any(|path| path.exists()) {
            let elapsed_ms = ERASURE_TIMEOUT.as_millis() as u64;
            return context
                .recorder
                .record_event(Event::ShareKept { validator: validator as usize, elapsed_ms });
        }
    }
}

/// Keeps [`Context::status`] current, and records ceremony phases, leaders and disqualifications.
pub async fn follow_status(context: Arc<Context>) {
    let mut generate_random = context.create_random_source("status");
    let mut disqualified = BTreeSet::new();
    let mut previous_summary = None;
    let select_endpoint = || {
        let is_member = |server: &Server| server.validator.is_some() && context.is_server_staying(server);
        let is_local = |server: &Server| server.address == context.address;
        let server = context
            .select_server(generate_random(), &[&is_member, &|server| !server.is_fault_target, &is_local]);
        server.url.parse().expect("the layout's URLs are valid")
    };
    let handle_status = |_: &Endpoint, status: Status| {
        let (epoch, collector) = (status.epoch, status.collector_index);
        for disqualification in status.ceremony.iter().flat_map(|ceremony| &ceremony.disqualifications) {
            if disqualified.insert(disqualification.dealer) {
                context
                    .recorder
                    .record_event(Event::Disqualified { epoch, dealer: disqualification.dealer.into() });
            }
        }
        let ceremony = status.ceremony.as_ref().map(|ceremony| (ceremony.kind, ceremony.phase));
        let summary = (epoch, collector, ceremony);
        if previous_summary.replace(summary) != Some(summary) {
            context.recorder.record_event(Event::Status { epoch, collector, ceremony });
        }
        context.status.send_replace(Some(status));
    };
    poll_statuses(STATUS_INTERVAL, select_endpoint, handle_status).await;
}
