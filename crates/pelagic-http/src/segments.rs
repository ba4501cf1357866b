//! Serves the sealed segments under the paths of an export, and the participation reports in their seals.

use http_body_util::Either;
use pelagic_history::{History, HistoryError};
use pelagic_segment::{Chunk, INDEX_PATH, MANIFEST_NAME};

use crate::ApiError;
use crate::headers::{BINARY, IMMUTABLE, JSON, NO_STORE, SHARED_ONE_SECOND};
use crate::request::{Format, parse_integer};
use crate::response::{ApiResponse, build_certificate_response, build_full_response};

/// The index lists at most this many ranges, the newest ones.
const MAX_RANGE_COUNT: usize = 1000;

/// Answers the request for `path`, whose `suffix` follows `/v1/segments/`.
pub(crate) fn serve_segment_file(
    history: &History,
    path: &str,
    suffix: &str,
) -> Result<ApiResponse, ApiError> {
    if path == INDEX_PATH {
        let bounds = Vec::from_iter(
            history.list_complete_segments().iter().map(|range| [*range.start(), *range.end()]),
        );
        let document = serde_json::json!({"sealed": bounds[bounds.len().saturating_sub(MAX_RANGE_COUNT)..]});
        return Ok(build_full_response(JSON, NO_STORE, document.to_string()));
    }
    let (segment, name) = suffix.split_once('/').ok_or_else(|| ApiError::unknown_path(path))?;
    let segment = parse_integer("segment", segment)?;
    let create_error = |subject| {
        ApiError::not_found("unknown_segment", format!("this server has no {subject} of segment {segment}"))
    };
    if name == MANIFEST_NAME {
        let seal = history.read_seal(segment)?.ok_or_else(|| create_error("seal"))?;
        // A server replaces a seal that it has lost, perhaps by another.
        return Ok(build_full_response(BINARY, NO_STORE, seal.encode()));
    }
    let (first_height, hash) = Chunk::parse_name(name).ok_or_else(|| ApiError::unknown_path(path))?;
    let layout = history.get_segment_layout();
    let heights = layout.compute_chunk_heights(first_height).filter(|heights| {
        *heights.start() == first_height && layout.compute_segment(first_height) == segment
    });
    let height_count = heights.ok_or_else(|| create_error("such chunk"))?.count();
    let bytes = Chunk { first_height, height_count, hash }.read_bytes(history).map_err(HistoryError::from)?;
    Ok(build_full_response(BINARY, IMMUTABLE, bytes.ok_or_else(|| create_error("such chunk"))?))
}

/// Answers with the participation report of `epoch`.
pub(crate) fn serve_participation(
    history: &History,
    epoch: u64,
    format: Format,
) -> Result<ApiResponse, ApiError> {
    let seal = history.read_epoch_seal(epoch)?.ok_or_else(|| {
        ApiError::not_found(
            "report_pending",
            format!("epoch {epoch} has not ended, or this server has no seal of it yet"),
        )
    })?;
    let report = seal.into_participation().ok_or_else(|| {
        ApiError::not_found("no_report", format!("epoch {epoch} was sealed without a participation report"))
    })?;
    let body = match format {
        Format::Json => report.to_json(history.get_anchor().get_chain_id()).into_bytes(),
        Format::Binary | Format::NegotiatedBinary => report.encode(),
    };
    Ok(build_certificate_response(format, SHARED_ONE_SECOND, Either::Left(body.into())))
}
