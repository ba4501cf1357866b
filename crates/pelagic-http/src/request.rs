//! Parses request parameters and headers.

use hyper::header::ACCEPT;
use hyper::http::request::Parts;

use crate::ApiError;

pub(crate) const BINARY_SUFFIX: &str = ".bin";

/// The representation of certificates in a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    Json,
    /// Bytes, selected by the suffix `.bin`.
    Binary,
    /// Bytes, selected by `Accept` at the URL of the JSON.
    NegotiatedBinary,
}

impl Format {
    /// Chooses bytes for a path with [`BINARY_SUFFIX`], or if `Accept` ranks them above JSON.
    pub(crate) fn negotiate(request: &Parts) -> Self {
        if request.uri.path().ends_with(BINARY_SUFFIX) {
            return Self::Binary;
        }
        let find_quality = |expected_type: &str| {
            let values = request.headers.get_all(ACCEPT).into_iter().filter_map(|value| value.to_str().ok());
            let quality = values.flat_map(|value| value.split(',')).find_map(|media_range| {
                let mut parts = media_range.split(';').map(str::trim);
                parts.next().filter(|media_type| media_type.eq_ignore_ascii_case(expected_type))?;
                Some(parts.find_map(|part| part.strip_prefix("q=")?.parse::<f32>().ok()).unwrap_or(1.0))
            });
            quality.unwrap_or(0.0)
        };
        if find_quality("application/octet-stream") > find_quality("application/json") {
            Self::NegotiatedBinary
        } else {
            Self::Json
        }
    }
}

/// Parses `value`, the text of the parameter `name`, as a decimal integer.
pub(crate) fn parse_integer(name: &str, value: &str) -> Result<u64, ApiError> {
    value.trim().parse().map_err(|_| {
        ApiError::invalid_parameter(format!(
            "{name} must be an integer from 0 to {}, not {value:.40}",
            u64::MAX
        ))
    })
}

/// Returns the integer query parameter `name`, if the request has it.
pub(crate) fn parse_query_integer(request: &Parts, name: &str) -> Result<Option<u64>, ApiError> {
    find_query_integer(request.uri.query().unwrap_or_default(), name)
}

/// Returns the integer parameter `name`, if `query` has it.
pub(crate) fn find_query_integer(query: &str, name: &str) -> Result<Option<u64>, ApiError> {
    let mut values = form_urlencoded::parse(query.as_bytes()).filter(|(key, _)| key == name);
    match (values.next(), values.next()) {
        (None, _) => Ok(None),
        (Some((_, value)), None) => parse_integer(name, &value).map(Some),
        (Some(_), Some(_)) => Err(ApiError::invalid_parameter(format!("{name} is given more than once"))),
    }
}

/// Returns the height that follows the request's `Last-Event-ID`, if it has one.
pub(crate) fn parse_resume_height(request: &Parts) -> Result<Option<u64>, ApiError> {
    let Some(value) = request.headers.get("last-event-id").filter(|value| !value.is_empty()) else {
        return Ok(None);
    };
    let last_height = parse_integer("Last-Event-ID", &String::from_utf8_lossy(value.as_bytes()))?;
    let error = || ApiError::invalid_parameter(format!("no height follows Last-Event-ID {last_height}"));
    last_height.checked_add(1).map(Some).ok_or_else(error)
}
