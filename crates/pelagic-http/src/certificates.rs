//! Answers requests for stored certificates.

use std::sync::Arc;
use std::time::Duration;

use http_body_util::Either;
use hyper::Version;
use hyper::header::HeaderValue;
use pelagic_certificate::encode_hex;
use pelagic_history::RoundLocation;

use crate::ApiError;
use crate::batch::{RecordScope, write_certificate_json};
use crate::headers::{IMMUTABLE, JSON, NO_STORE, SHARED_ONE_SECOND};
use crate::range_body::RangeBody;
use crate::request::Format;
use crate::response::{ApiResponse, build_certificate_response, build_full_response};
use crate::state::State;

pub(crate) const MAX_RANGE_LIMIT: u64 = 1000;
pub(crate) const DEFAULT_RANGE_LIMIT: u64 = 100;

pub(crate) async fn serve_height(
    state: &State,
    height: u64,
    format: Format,
) -> Result<ApiResponse, ApiError> {
    let first_height = state.chain.get_history()?.get_anchor().get_first_height();
    if height < first_height {
        let message = format!("height {height} is below first_height {first_height}");
        return Err(ApiError::not_found("below_first_height", message));
    }
    serve_certificate(state, height, format, IMMUTABLE).await
}

pub(crate) async fn serve_latest(
    state: &State,
    min_height: Option<u64>,
    timeout: Duration,
    format: Format,
) -> Result<ApiResponse, ApiError> {
    state.chain.get_progress().check_ready()?;
    state.chain.wait_for_height(min_height, timeout).await;
    match (state.chain.get_progress().final_height, min_height) {
        (None, _) => Err(ApiError::unavailable("no_certificate", "no height is final yet")),
        (Some(height), Some(min_height)) if height < min_height => Err(ApiError::unavailable(
            "behind_min_height",
            format!("final height {height} is below min_height {min_height}"),
        )),
        (Some(height), _) => serve_certificate(state, height, format, SHARED_ONE_SECOND).await,
    }
}

pub(crate) async fn serve_range(
    state: &State,
    from: u64,
    limit: u64,
    format: Format,
    version: Version,
) -> Result<ApiResponse, ApiError> {
    state.chain.check_from_height(from)?;
    let count = match state.chain.prepare_range(from, limit).await? {
        None => 0,
        Some(heights) => match state.chain.get_history()?.find_substitute(heights.clone())? {
            Some(height) if height == from => return Err(ApiError::history_unavailable(from)),
            Some(height) => height - from,
            None => heights.end() - from + 1,
        },
    };
    let mut body = RangeBody::new(
        Arc::clone(state.chain.get_history()?),
        Arc::clone(&state.page_cache),
        from,
        count,
        format,
    )?;
    // HTTP/1.0 has no chunks, so only a length tells an aborted body from a complete one.
    if version == Version::HTTP_10 {
        body.measure_size()?;
    }
    let body = match state.response_cache.get_body(&body) {
        Some(bytes) => Either::Left(bytes.into()),
        None => Either::Right(body),
    };
    // A short range grows later.
    let cache_control = if count == limit { IMMUTABLE } else { NO_STORE };
    Ok(build_certificate_response(format, cache_control, body))
}

pub(crate) async fn serve_round(state: &State, round: u64, format: Format) -> Result<ApiResponse, ApiError> {
    let (history, progress) = (state.chain.get_history()?, state.chain.get_progress());
    let location = match progress.final_height {
        Some(final_height) => match history.find_round(round, final_height)? {
            RoundLocation::Unknown => {
                state.host.restore_round(round).await;
                history.find_round(round, final_height)?
            }
            location => location,
        },
        None => RoundLocation::Pending,
    };
    match location {
        RoundLocation::Found { height } => serve_certificate(state, height, format, IMMUTABLE).await,
        RoundLocation::Skipped { next_height } => {
            Err(ApiError::round_skipped(round, next_height, read_skip_proof(state, next_height).await?))
        }
        RoundLocation::Pending => {
            progress.check_ready()?;
            Err(ApiError::not_found("round_pending", format!("round {round} is pending")))
        }
        RoundLocation::Unknown => Err(ApiError::unavailable(
            "history_unavailable",
            format!("the heights around round {round} are not yet stored here"),
        )),
    }
}

/// Returns the hex of the certificate at `next_height`, after that of its predecessor if it has one.
async fn read_skip_proof(state: &State, next_height: u64) -> Result<Vec<String>, ApiError> {
    let history = state.chain.get_history()?;
    let from = next_height.saturating_sub(1).max(history.get_anchor().get_first_height());
    let mut proof = Vec::new();
    for height in from..=next_height {
        state.chain.prepare_range(height, 1).await?;
        if history.visit_range(height, 1, |encoded| proof.push(encode_hex(encoded)))? == 0 {
            return Err(ApiError::history_unavailable(height));
        }
    }
    Ok(proof)
}

/// Lists the newest ranges of servable heights, after making them durable (A1), so that a relay asks only for those.
pub(crate) async fn serve_stored_ranges(state: &State) -> Result<ApiResponse, ApiError> {
    let (ranges, final_height) =
        (state.chain.get_history()?.get_ranges(), state.chain.get_progress().final_height);
    let newest = &ranges[ranges.len().saturating_sub(MAX_RANGE_LIMIT as usize)..];
    let bounds = newest.iter().filter_map(|range| Some([*range.start(), final_height?.min(*range.end())]));
    let bounds: Vec<_> = bounds.filter(|[first, last]| first <= last).collect();
    if let Some(([first, _], [_, last])) = bounds.first().zip(bounds.last()) {
        state.chain.sync_heights(&(*first..=*last)).await?;
    }
    Ok(build_full_response(JSON, NO_STORE, serde_json::json!({"ranges": bounds}).to_string()))
}

async fn serve_certificate(
    state: &State,
    height: u64,
    format: Format,
    cache_control: HeaderValue,
) -> Result<ApiResponse, ApiError> {
    if state.chain.prepare_range(height, 1).await?.is_none() {
        return Err(ApiError::not_found("not_final", format!("height {height} is not final yet")));
    }
    let history = state.chain.get_history()?;
    let mut body = Vec::new();
    let scope = if cache_control == IMMUTABLE { RecordScope::Unchanged } else { RecordScope::All };
    let count = scope.visit_range(history, height, 1, |encoded| match format {
        Format::Json => write_certificate_json(encoded, history.get_anchor(), &mut body),
        Format::Binary | Format::NegotiatedBinary => body.extend_from_slice(encoded),
    })?;
    if count == 0 {
        return Err(ApiError::history_unavailable(height));
    }
    Ok(build_certificate_response(format, cache_control, Either::Left(body.into())))
}
