//! Maps requests to handlers.

use std::time::{Duration, Instant, UNIX_EPOCH};

use http_body_util::Either;
use hyper::header::{
    ACCEPT, ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_MAX_AGE,
    CACHE_CONTROL, HeaderValue, ORIGIN,
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};
use pelagic_progress::ProgressRequest;
use pelagic_segment::{CHUNK_HEIGHT_COUNT, MANIFEST_NAME};
use serde_json::json;

use crate::ApiError;
use crate::assets::serve_asset;
use crate::certificates::{
    DEFAULT_RANGE_LIMIT, MAX_RANGE_LIMIT, serve_height, serve_latest, serve_range, serve_round,
    serve_stored_ranges,
};
use crate::headers::{IMMUTABLE, JSON, NO_STORE, SHARED_ONE_SECOND, TEXT};
use crate::limits::ConnectionPermit;
use crate::request::{BINARY_SUFFIX, Format, parse_integer, parse_query_integer};
use crate::response::{ApiResponse, build_full_response};
use crate::segments::{serve_participation, serve_segment_file};
use crate::state::State;
use crate::stream::{StreamRequest, build_stream_response};

const PROMETHEUS_TEXT: HeaderValue = HeaderValue::from_static("text/plain; version=0.0.4; charset=utf-8");
/// A range counts against the rate limit as one more request per this many certificates.
const CERTIFICATES_PER_REQUEST: u64 = 50;
const PARTICIPATION_SUFFIX: &str = "/participation";
/// A load balancer sets this header while it has other servers to try.
const REQUIRE_READY: &str = "pelagic-require-ready";
/// It sets this one instead if no server was ready. Another may recover, so the stream of an unready host must end.
const PREFER_READY: &str = "pelagic-prefer-ready";
/// How long such a stream lasts. The clients reopen an idle one sooner, and so see no error.
const UNREADY_STREAM_DURATION: Duration = Duration::from_secs(6);
/// A request with one of these comes from a proxy, whose address says nothing about its client.
const PROXY_HEADERS: [&str; 6] =
    ["forwarded", "via", "x-forwarded-for", "x-real-ip", REQUIRE_READY, PREFER_READY];

#[allow(clippy::large_enum_variant, reason = "the value is returned, not stored")]
pub(crate) enum Outcome {
    Respond(ApiResponse),
    /// The connection becomes a stream.
    Subscribe(StreamRequest),
}

pub(crate) async fn route_request(
    state: &State,
    permit: &ConnectionPermit,
    request: &Parts,
) -> Result<Outcome, ApiError> {
    permit.admit_request()?;
    match request.method {
        Method::GET | Method::HEAD => {}
        Method::OPTIONS => return Ok(Outcome::Respond(build_preflight_response())),
        ref method => {
            let message =
                format!("method {:.40} is not allowed; the client API is read-only", method.as_str());
            return Err(ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message));
        }
    }
    let result = route_read(state, permit, request).await;
    let requires_ready = requires_readiness(&request.headers, request.uri.path());
    if requires_ready && can_be_outdated(&result) {
        require_readiness(state).await?;
    }
    match result {
        // A balancer sees only the status of the last server, and an earlier one may have had such an answer.
        Err(error) if requires_ready && error.is_catching_up() => {
            Err(error.replace_status(StatusCode::BAD_GATEWAY))
        }
        result => result,
    }
}

/// Unlike a 503, its error tells the balancer that a request without the header has an answer.
async fn require_readiness(state: &State) -> Result<(), ApiError> {
    let readiness =
        state.host.check_readiness().await.and_then(|()| state.chain.get_progress().check_ready());
    readiness.map_err(|error| error.replace_status(StatusCode::BAD_GATEWAY))
}

/// The health of each member tells an attacker which few to disable.
fn require_operator(permit: &ConnectionPermit, request: &Parts) -> Result<(), ApiError> {
    // Any web page could otherwise read it through the browser of an operator.
    let is_cross_origin = request.headers.contains_key(ORIGIN);
    if permit.is_operator()
        && !is_cross_origin
        && !PROXY_HEADERS.iter().any(|name| request.headers.contains_key(*name))
    {
        return Ok(());
    }
    let message = "the health of members is not public; ask a validator from one of its operator_networks, without a \
                   proxy. Their default is the source address 127.0.74.1, which `pelagic members` uses on the validator's host";
    Err(ApiError::new(StatusCode::FORBIDDEN, "operators_only", message))
}

/// Returns the response to a request with `headers` that failed with `error`.
///
/// A browser's `EventSource` ends for good after any status but 200. When it reconnects, a transient error is
/// therefore a stream that ends at once.
pub(crate) fn build_error_response(headers: &HeaderMap, path: &str, error: ApiError) -> ApiResponse {
    let status = error.get_status();
    let is_reconnection = path == "/v1/certificates/stream"
        && headers.contains_key("last-event-id")
        && headers.get(ACCEPT).is_some_and(|media_type| media_type == "text/event-stream");
    if !is_reconnection || !(status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS) {
        error.into_response().map(Either::Left)
    } else if headers.contains_key(REQUIRE_READY) {
        // The balancer tries its other servers, and then repeats the request without the header.
        error.replace_status(StatusCode::BAD_GATEWAY).into_response().map(Either::Left)
    } else {
        build_stream_response(format!(": {}\n\n", error.encode_body()))
    }
}

/// Returns whether a balancer expects a 502 if the server cannot give a current answer for `path`.
pub(crate) fn requires_readiness(headers: &HeaderMap, path: &str) -> bool {
    headers.contains_key(REQUIRE_READY)
        && (is_certificate_path(path) || path.starts_with("/v1/epochs/") || path == "/v1/history")
}

fn is_certificate_path(path: &str) -> bool {
    path.starts_with("/v1/certificates") || path.starts_with("/v1/rounds/")
}

/// Returns whether a server with a higher final height could give a better answer than `result`.
fn can_be_outdated(result: &Result<Outcome, ApiError>) -> bool {
    match result {
        Ok(Outcome::Respond(response)) => response.headers()[CACHE_CONTROL] != IMMUTABLE,
        Ok(Outcome::Subscribe(_)) => true,
        Err(error) => error.get_status() == StatusCode::NOT_FOUND,
    }
}

async fn route_read(state: &State, permit: &ConnectionPermit, request: &Parts) -> Result<Outcome, ApiError> {
    let path = request.uri.path();
    let has_bytes = |path: &&str| {
        (is_certificate_path(path) && !path.ends_with("/stream")) || path.ends_with(PARTICIPATION_SUFFIX)
    };
    let path = path.strip_suffix(BINARY_SUFFIX).filter(has_bytes).unwrap_or(path);
    let response = match path.strip_prefix("/v1/").map(|rest| rest.split_once('/').unwrap_or((rest, ""))) {
        Some(("certificates", "stream")) => {
            let readiness_deadline =
                [(REQUIRE_READY, Duration::ZERO), (PREFER_READY, UNREADY_STREAM_DURATION)]
                    .into_iter()
                    .find(|(header, _)| request.headers.contains_key(*header))
                    .map(|(_, delay)| Instant::now() + delay);
            let stream_request = StreamRequest::parse(
                &state.chain,
                state.config.heartbeat_interval,
                request,
                readiness_deadline,
            )?;
            if request.method == Method::GET {
                return Ok(Outcome::Subscribe(stream_request));
            }
            build_stream_response(String::new())
        }
        Some((resource, identifier)) => route_resource(state, permit, request, resource, identifier).await?,
        None => route_operational(state, path, require_operator(permit, request).is_ok()).await?,
    };
    Ok(Outcome::Respond(response))
}

async fn route_resource(
    state: &State,
    permit: &ConnectionPermit,
    request: &Parts,
    resource: &str,
    identifier: &str,
) -> Result<ApiResponse, ApiError> {
    let format = Format::negotiate(request);
    match (resource, identifier) {
        ("certificates", "latest") => {
            let min_height = parse_query_integer(request, "min_height")?;
            if min_height.is_some() && request.headers.contains_key(REQUIRE_READY) {
                // An unready host would use up the time in which the balancer can wait at another.
                require_readiness(state).await?;
            }
            let skips_wait = request.headers.get("prefer").is_some_and(|value| value == "wait=0");
            let timeout = if skips_wait { Duration::ZERO } else { state.config.min_height_timeout };
            serve_latest(state, min_height, timeout, format).await
        }
        ("certificates", "progress") => serve_progress(state, permit, request).await,
        ("certificates", "") => {
            let from = parse_query_integer(request, "from")?
                .ok_or_else(|| ApiError::invalid_parameter("from is required".into()))?;
            let limit = match parse_query_integer(request, "limit")? {
                Some(0) => return Err(ApiError::invalid_parameter("limit must be at least 1, not 0".into())),
                limit => limit.unwrap_or(DEFAULT_RANGE_LIMIT).min(MAX_RANGE_LIMIT),
            };
            permit.add_request_cost((limit / CERTIFICATES_PER_REQUEST) as usize);
            serve_range(state, from, limit, format, request.version).await
        }
        ("certificates", height) => serve_height(state, parse_integer("height", height)?, format).await,
        ("rounds", round) => serve_round(state, parse_integer("round", round)?, format).await,
        ("epochs", suffix) if let Some(epoch) = suffix.strip_suffix(PARTICIPATION_SUFFIX) => {
            serve_participation(state.chain.get_history()?, parse_integer("epoch", epoch)?, format)
        }
        ("epochs", epoch) => {
            let document = state.host.get_epoch(parse_integer("epoch", epoch)?).await?;
            Ok(build_full_response(JSON, SHARED_ONE_SECOND, document.to_string()))
        }
        ("info", "") => Ok(build_full_response(
            JSON,
            SHARED_ONE_SECOND,
            state.chain.get_history()?.get_anchor().to_json(),
        )),
        ("client-urls", "") => {
            let urls = state.host.get_client_urls().await?;
            permit.add_request_cost(urls.client_urls.len() / CERTIFICATES_PER_REQUEST as usize);
            Ok(build_full_response(JSON, SHARED_ONE_SECOND, json!(urls).to_string()))
        }
        ("history", "") => serve_stored_ranges(state).await,
        ("segments", suffix) => {
            if !suffix.ends_with(MANIFEST_NAME) {
                permit.add_request_cost((CHUNK_HEIGHT_COUNT / CERTIFICATES_PER_REQUEST) as usize);
            }
            serve_segment_file(state.chain.get_history()?, request.uri.path(), suffix)
        }
        ("status", "") => Ok(serve_status(state).await),
        ("members", "") => {
            require_operator(permit, request)?;
            Ok(build_full_response(JSON, NO_STORE, state.host.get_members().await?.to_string()))
        }
        ("heights", height) => {
            require_operator(permit, request)?;
            let document = state.host.explain_height(parse_integer("height", height)?).await?;
            Ok(build_full_response(JSON, NO_STORE, document.to_string()))
        }
        ("evidence", "") => {
            Ok(build_full_response(JSON, NO_STORE, state.host.get_evidence().await?.to_string()))
        }
        ("evidence", id) => {
            Ok(build_full_response(JSON, NO_STORE, state.host.get_proof(id).await?.to_string()))
        }
        ("openapi.json", "") => serve_asset("/openapi.json"),
        _ => serve_asset(request.uri.path()),
    }
}

pub(crate) async fn serve_status(state: &State) -> ApiResponse {
    let mut status = state.host.get_status().await;
    let final_age = state.chain.get_progress().advance_time.map(|time| time.elapsed());
    status["final_age_ms"] = final_age.map(|age| age.as_millis() as u64).into();
    status["server_time_ms"] = (UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64).into();
    build_full_response(JSON, NO_STORE, status.to_string())
}

async fn serve_progress(
    state: &State,
    permit: &ConnectionPermit,
    request: &Parts,
) -> Result<ApiResponse, ApiError> {
    let request = ProgressRequest::parse_query(request.uri.query().unwrap_or_default())
        .map_err(|error| ApiError::invalid_parameter(error.to_string()))?;
    permit.add_request_cost(request.nonces.len());
    Ok(build_full_response(JSON, NO_STORE, json!(state.host.get_progress(request).await?).to_string()))
}

pub(crate) async fn route_operational(
    state: &State,
    path: &str,
    is_operator: bool,
) -> Result<ApiResponse, ApiError> {
    match path {
        "/healthz" => state.host.check_health().await.map(|()| build_full_response(TEXT, NO_STORE, "ok\n")),
        "/readyz" => {
            state.host.check_readiness().await?;
            state.chain.get_progress().check_ready().map(|()| build_full_response(TEXT, NO_STORE, "ready\n"))
        }
        "/metrics" => {
            let history = state.chain.get_history().ok().map(AsRef::as_ref);
            let mut text =
                state.metrics.render_text(state.config.max_connections, state.config.tls.is_some(), history)
                    + &state.host.render_metrics().await;
            if is_operator {
                text += &state.host.render_member_metrics().await;
            }
            Ok(build_full_response(PROMETHEUS_TEXT, NO_STORE, text))
        }
        _ => serve_asset(path),
    }
}

fn build_preflight_response() -> ApiResponse {
    let mut response = build_full_response(TEXT, NO_STORE, "");
    *response.status_mut() = StatusCode::NO_CONTENT;
    response.headers_mut().extend([
        (ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, HEAD, OPTIONS")),
        (
            ACCESS_CONTROL_ALLOW_HEADERS,
            HeaderValue::from_static("Accept, Authorization, Cache-Control, Last-Event-ID, Prefer"),
        ),
        (ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400")),
    ]);
    response
}
