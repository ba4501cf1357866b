//! What must hold once the chain has ended: every healthy member is current, and serves all history.

use std::sync::Arc;

use pelagic_protocol::State;
use tokio::time::sleep;

use super::{
    clients::Client,
    context::{Context, RETRY_INTERVAL},
    layout::Server,
    status::Status,
};
use crate::{
    record::{Event, Request, get_time_ms},
    schedule::FIRST_HEIGHT,
};

const RANGE_LIMIT: u64 = 1_000;

/// Waits until `server` has the last height, its share and all history, and records a failure if it
/// still lacks one at `deadline_ms`. Then records its trust anchor and, if `reads_history`, every height.
pub async fn verify_server(context: Arc<Context>, server: Server, reads_history: bool, deadline_ms: u64) {
    let client = Client {
        context: Arc::clone(&context),
        name: format!("final@{}", server.name),
        region: None,
        http: context.http.clone(),
    };
    let mut next_height = if reads_history { FIRST_HEIGHT } else { context.schedule.get_last_height() };
    let mut has_share = None;
    while let Err(reason) = check_server(&client, &server, &mut next_height, &mut has_share).await {
        if get_time_ms() > deadline_ms {
            context.recorder.record_event(Event::Failure(format!("{} {reason}", server.name)));
            break;
        }
        sleep(RETRY_INTERVAL * 10).await;
    }
    if let Some((validator, has_share)) = server.validator.zip(has_share) {
        context.recorder.record_event(Event::FinalShare { validator: validator as usize, has_share });
    }
}

async fn check_server(
    client: &Client,
    server: &Server,
    next_height: &mut u64,
    reported_share: &mut Option<bool>,
) -> Result<(), String> {
    let context = &client.context;
    let last_height = context.schedule.get_last_height();
    let describe_error = |error| format!("does not answer: {error:#}");
    if server.validator.is_some() {
        let status: Status =
            context.fetch_json(format!("{}/v1/status", server.url)).await.map_err(describe_error)?;
        let Status { state, final_height, has_share, missing_height_count, .. } = status;
        // If the last height ends an epoch, a leaver has no part in the next one.
        let is_leaver = status.member_index.is_none() && last_height.is_multiple_of(status.epoch_length);
        *reported_share = (!is_leaver).then_some(has_share);
        let is_ready = (state == State::Active && has_share) || is_leaver;
        if !is_ready || final_height != Some(last_height) || missing_height_count > 0 {
            let heights = format!("final_height {final_height:?}, {missing_height_count} missing heights");
            return Err(format!("ended {state:?} with has_share {has_share}, {heights}"));
        }
    }
    while *next_height <= last_height {
        let request = Request::Range { from: *next_height, limit: RANGE_LIMIT };
        let heights = client.send_request(server, request).await.map_err(describe_error)?;
        *next_height = 1 + heights
            .last()
            .filter(|height| *height >= next_height)
            .ok_or(format!("lacks height {next_height}"))?;
    }
    let anchor = context.fetch_json(format!("{}/v1/info", server.url)).await.map_err(describe_error)?;
    context.recorder.record_event(Event::Anchor { server: server.name.clone(), anchor });
    Ok(())
}
