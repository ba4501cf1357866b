//! The chain API: the listener through which the chain node submits blocks and rosters.
//!
//! It runs on the protocol thread, so a block reaches the state machine without waking another thread.

use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body, Bytes, Incoming};
use hyper::header::{
    ALLOW, AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, IF_MATCH, IF_NONE_MATCH,
    WWW_AUTHENTICATE,
};
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use matchit::Router;
use pelagic_certificate::Certificate;
use pelagic_crypto::sha256::compute_sha256;
use pelagic_http::{ApiError, create_connection_builder};
use pelagic_protocol::types::store::read_stored_certificate;
use pelagic_protocol::{Block, BlockError, Orphan, PublicIdentity, RosterError, Verdict, check_peer_address};
use pelagic_storage::DataDirectory;
use pelagic_transport::{PeerMonitor, accept_connection};
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use zeroize::Zeroizing;

use crate::NodeError;
use crate::api::chain_clock::ChainClock;
use crate::api::rosters::{Refusal, Rosters};
use crate::diagnostics::ChainFeed;
use crate::files::{FileError, read_text_file};
use crate::runtime::commands::{DriverHandle, Stopped};

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_HEADER_SIZE: usize = 16 << 10;
const MAX_BLOCK_SIZE: usize = 4 << 10;
/// The limit on `round - height`. A limit on the round itself would leave a block at that limit without a child.
const MAX_ROUND_LEAD: u64 = 1 << 62;
const MAX_IDENTITY_SIZE: usize = 4 << 10;
const MAX_ROSTER_SIZE: usize = 2 << 20;
/// How many roster bodies may be in memory at once.
const MAX_CONCURRENT_ROSTERS: usize = 2;
/// The timeout for a connection's first authorized request, and for each request body.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// The SHA-256 of the bearer token. Comparing digests hides the token's length as well as its content.
pub(crate) struct ChainToken([u8; 32]);

/// Returns the bearer token in the file `path`.
pub fn read_chain_token(path: &Path) -> Result<Zeroizing<String>, FileError> {
    let text = read_text_file(path)?;
    let token = text.trim();
    if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        let reason =
            format!("expected a token of at least {MIN_TOKEN_LENGTH} ASCII characters, without spaces");
        return Err(FileError::invalid(path, reason));
    }
    Ok(token.to_owned().into())
}

impl ChainToken {
    pub(crate) fn read_file(path: &Path) -> Result<Self, FileError> {
        Ok(Self(compute_sha256(read_chain_token(path)?.as_bytes())))
    }

    fn is_authorized(&self, request: &Request<Incoming>) -> bool {
        let credentials =
            request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        credentials.is_some_and(|(scheme, token)| {
            scheme.eq_ignore_ascii_case("Bearer")
                && compute_sha256(token.trim().as_bytes()).ct_eq(&self.0).into()
        })
    }
}

impl From<Stopped> for ApiError {
    fn from(_: Stopped) -> Self {
        Self::unavailable("stopping", "the node is shutting down")
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let error = match refusal {
            Refusal::Malformed(error) => return create_malformed_error(error),
            Refusal::Exists { epoch } => {
                let message =
                    format!("If-None-Match is *, and this node already stores a roster of epoch {epoch}");
                return Self::new(StatusCode::PRECONDITION_FAILED, "roster_exists", message);
            }
            Refusal::Unreadable(error) => {
                let message =
                    format!("{error}; retry, or replace the roster with a PUT without If-None-Match");
                return Self::unavailable("roster_unreadable", message);
            }
            Refusal::Stopped => return Stopped.into(),
            Refusal::Rejected(error) => error,
        };
        let (status, code) = match error {
            RosterError::PredecessorUnknown { .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, "predecessor_unknown")
            }
            RosterError::Historical { .. } => (StatusCode::SERVICE_UNAVAILABLE, "history_unavailable"),
            RosterError::AlreadyFixed { .. } => (StatusCode::CONFLICT, "roster_fixed"),
            _ => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_roster"),
        };
        Self::new(status, code, error.to_string())
    }
}

fn convert_block_error(error: BlockError) -> ApiError {
    let (status, code) = match error {
        BlockError::BacklogFull { .. } => (StatusCode::TOO_MANY_REQUESTS, "backlog_full"),
        BlockError::TooManyCandidates { .. } => (StatusCode::TOO_MANY_REQUESTS, "too_many_candidates"),
        _ => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_block"),
    };
    ApiError::new(status, code, error.to_string())
}

/// Refuses a round that could use up the range, such as a negative number that the chain node has cast.
fn check_round_lead(&Block { height, round, .. }: &Block) -> Result<(), ApiError> {
    if round.saturating_sub(height) <= MAX_ROUND_LEAD {
        return Ok(());
    }
    let message = format!(
        "round {round} exceeds height {height} by more than {MAX_ROUND_LEAD}, which could leave no round for later blocks"
    );
    Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, "invalid_block", message))
}

fn create_malformed_error(cause: impl ToString) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "malformed_body", cause.to_string())
}

fn create_parameter_error(message: &str) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "invalid_parameter", message)
}

fn create_history_error(height: u64) -> ApiError {
    let message =
        format!("height {height} is final, but its certificate is still being fetched; retry later");
    ApiError::unavailable("history_unavailable", message)
}

fn parse_epoch(text: &str) -> Result<u64, ApiError> {
    text.parse().map_err(|_| create_parameter_error("epoch is not an unsigned 64-bit integer"))
}

enum Resource {
    Blocks,
    Roster,
    Candidates,
    Probes,
}

static ROUTES: LazyLock<Router<Resource>> = LazyLock::new(|| {
    let mut router = Router::new();
    for (path, resource) in [
        ("/v1/blocks", Resource::Blocks),
        ("/v1/rosters/{epoch}", Resource::Roster),
        ("/v1/rosters/{epoch}/candidates", Resource::Candidates),
        ("/v1/probes", Resource::Probes),
    ] {
        router.insert(path, resource).expect("the routes do not conflict");
    }
    router
});

pub(crate) struct ChainApi {
    token: ChainToken,
    driver: DriverHandle,
    rosters: Arc<Rosters>,
    roster_permits: Semaphore,
    monitor: Arc<PeerMonitor>,
    feed: Arc<ChainFeed>,
    chain_clock: Arc<ChainClock>,
}

impl ChainApi {
    pub(crate) fn new(
        token: ChainToken,
        driver: DriverHandle,
        rosters: Arc<Rosters>,
        monitor: Arc<PeerMonitor>,
        chain_clock: Arc<ChainClock>,
        feed: Arc<ChainFeed>,
    ) -> Self {
        Self {
            token,
            driver,
            rosters,
            roster_permits: Semaphore::new(MAX_CONCURRENT_ROSTERS),
            monitor,
            chain_clock,
            feed,
        }
    }

    /// Serves `listener` forever. A connection past `max_connection_count` is closed at once.
    pub(crate) async fn serve_listener(self, listener: TcpListener, max_connection_count: usize) {
        let (api, permits) = (Arc::new(self), Arc::new(Semaphore::new(max_connection_count)));
        loop {
            let (stream, _) = accept_connection(&listener).await;
            let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
            let api = api.clone();
            tokio::spawn(async move {
                api.serve_connection(stream).await;
                drop(permit);
            });
        }
    }

    /// An authorized connection has no idle timeout.
    async fn serve_connection(&self, stream: TcpStream) {
        let _ = stream.set_nodelay(true);
        let keepalive = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
        let _ = socket2::SockRef::from(&stream).set_tcp_keepalive(&keepalive);
        let was_authorized = &AtomicBool::new(false);
        let service = service_fn(|request| async move {
            if !self.token.is_authorized(&request) {
                let message =
                    "expected the header `Authorization: Bearer TOKEN` with the content of chain_token_file";
                let error = ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
                return Ok::<_, Infallible>(add_header(error.into_response(), WWW_AUTHENTICATE, "Bearer"));
            }
            was_authorized.store(true, Ordering::Relaxed);
            Ok(self.route_request(request).await)
        });
        let expire_unauthorized = async {
            sleep(REQUEST_TIMEOUT).await;
            if was_authorized.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
        };
        let connection =
            create_connection_builder(MAX_HEADER_SIZE).serve_connection(TokioIo::new(stream), service);
        tokio::select! {
            biased;
            _ = connection => {}
            () = expire_unauthorized => {}
        }
    }

    async fn route_request(&self, request: Request<Incoming>) -> Response<Full<Bytes>> {
        let (head, body) = request.into_parts();
        let Ok(route) = ROUTES.at(head.uri.path()) else {
            let message = "the chain API has only GET and POST /v1/blocks, GET and PUT /v1/rosters/{epoch}, \
                           POST /v1/rosters/{epoch}/candidates, and POST /v1/probes";
            return ApiError::not_found("not_found", message).into_response();
        };
        let epoch = route.params.get("epoch").unwrap_or_default();
        let result = match (route.value, &head.method) {
            (Resource::Blocks, &Method::GET) => self.list_blocks().await,
            (Resource::Blocks, &Method::POST) => self.submit_block(body).await,
            (Resource::Blocks, _) => return refuse_method("GET, POST"),
            (Resource::Roster, &Method::GET) => self.read_roster(epoch).await,
            (Resource::Roster, &Method::PUT) => self.submit_roster(epoch, body, &head.headers).await,
            (Resource::Roster, _) => return refuse_method("GET, PUT"),
            (Resource::Candidates, &Method::POST) => self.check_candidates(epoch, body).await,
            (Resource::Probes, &Method::POST) => self.probe_identity(body).await,
            (Resource::Candidates | Resource::Probes, _) => return refuse_method("POST"),
        };
        result.map_or_else(ApiError::into_response, |body| create_json_response(&body))
    }

    async fn list_blocks(&self) -> Result<Value, ApiError> {
        let (final_height, blocks) = self.driver.list_blocks().await?;
        // No power loss may take back a reported height.
        let sync_history = |directory: &DataDirectory| {
            let Some(history) = directory.get_history() else { return Ok(None) };
            history.sync()?;
            Ok::<_, NodeError>(history.get_highest_synced_height())
        };
        if let Some(height) = final_height
            && self.rosters.access_disk(sync_history).await? < final_height
        {
            return Err(create_history_error(height));
        }
        Ok(json!({"final_height": final_height, "blocks": blocks}))
    }

    async fn submit_block(&self, body: Incoming) -> Result<Value, ApiError> {
        let block: Block = serde_json::from_slice(&read_body(body, MAX_BLOCK_SIZE).await?)
            .map_err(create_malformed_error)?;
        check_round_lead(&block)?;
        let arrival = SystemTime::now();
        let submission = self.driver.submit_block(block).await?.map_err(convert_block_error)?;
        let orphan = match submission.verdict {
            Verdict::Accepted => None,
            Verdict::Orphaned(orphan) => Some(orphan),
            Verdict::Historical => {
                Orphan::from_final_sibling(block, &self.read_certificate(block.height).await?.body)
            }
        };
        self.feed.observe_block(block.height, orphan.map(|orphan| orphan.final_height));
        let mut reply = json!({"height": block.height, "block_hash": block.block_hash});
        if submission.is_contested {
            reply["other_version_can_become_final"] = true.into();
        }
        if let Some(Orphan { final_height, final_block_hash, .. }) = orphan {
            reply["can_become_final"] = false.into();
            reply["final_block_height"] = final_height.into();
            reply["final_block_hash"] = json!(final_block_hash);
        } else {
            self.chain_clock.observe_round(block.height, block.round, arrival);
        }
        Ok(reply)
    }

    /// Returns the certificate of the final `height`, or a retryable error while the history lacks it.
    async fn read_certificate(&self, height: u64) -> Result<Certificate, ApiError> {
        let read_certificate = move |directory: &DataDirectory| {
            read_stored_certificate(directory, height).map_err(NodeError::Storage)
        };
        let stored = self.rosters.access_disk(read_certificate).await?;
        stored.ok_or_else(|| create_history_error(height))
    }

    async fn check_candidates(&self, epoch: &str, body: Incoming) -> Result<Value, ApiError> {
        let epoch = parse_epoch(epoch)?;
        if epoch == 0 {
            return Err(create_parameter_error("epoch 0 has no roster; the genesis file lists its members"));
        }
        let _permit = self.roster_permits.acquire().await.map_err(|_| Stopped)?;
        Ok(self.rosters.check_candidates(epoch, read_body(body, MAX_ROSTER_SIZE).await?).await?)
    }

    async fn probe_identity(&self, body: Incoming) -> Result<Value, ApiError> {
        let identity: PublicIdentity = serde_json::from_slice(&read_body(body, MAX_IDENTITY_SIZE).await?)
            .map_err(create_malformed_error)?;
        check_peer_address(&identity.address).map_err(create_malformed_error)?;
        let keys = identity.get_keys();
        match self.monitor.probe_address(identity.transport_key, identity.address).await {
            Some(Ok(announcement))
                if announcement.key_proof.as_ref().is_some_and(|proof| keys.verify_key_proof(proof)) =>
            {
                Ok(json!({"reachable": true}))
            }
            Some(Ok(_)) => {
                let cause = "the node with this transport_key has another vote_key or authentication_key";
                Ok(json!({"reachable": false, "cause": cause}))
            }
            Some(Err(cause)) => Ok(json!({"reachable": false, "cause": cause})),
            None => {
                Err(ApiError::unavailable("too_many_probes", "the limit of concurrent probes is reached"))
            }
        }
    }

    async fn read_roster(&self, epoch: &str) -> Result<Value, ApiError> {
        let epoch = parse_epoch(epoch)?;
        let _permit = self.roster_permits.acquire().await.map_err(|_| Stopped)?;
        let stored = self.rosters.clone().read_roster(epoch).await?;
        stored.and_then(|stored| serde_json::from_slice(&stored).ok()).ok_or_else(|| {
            ApiError::not_found("unknown_roster", format!("this node stores no roster of epoch {epoch}"))
        })
    }

    async fn submit_roster(
        &self,
        epoch: &str,
        body: Incoming,
        headers: &HeaderMap,
    ) -> Result<Value, ApiError> {
        let epoch = parse_epoch(epoch)?;
        if headers.contains_key(IF_MATCH) {
            let message =
                "a roster has no ETag, so If-Match cannot hold; compare the members of a GET instead";
            return Err(ApiError::new(StatusCode::PRECONDITION_FAILED, "roster_changed", message));
        }
        let requires_absence = headers.get(IF_NONE_MATCH).is_some_and(|value| value == "*");
        let _permit = self.roster_permits.acquire().await.map_err(|_| Stopped)?;
        self.rosters
            .clone()
            .submit_roster(epoch, read_body(body, MAX_ROSTER_SIZE).await?, requires_absence)
            .await?;
        Ok(json!({"epoch": epoch}))
    }
}

fn create_json_response(body: &Value) -> Response<Full<Bytes>> {
    add_header(Response::new(Full::from(body.to_string())), CONTENT_TYPE, "application/json")
}

fn refuse_method(allowed_method: &'static str) -> Response<Full<Bytes>> {
    let error = ApiError::new(
        StatusCode::METHOD_NOT_ALLOWED,
        "method_not_allowed",
        format!("expected {allowed_method}"),
    );
    add_header(error.into_response(), ALLOW, allowed_method)
}

fn add_header(
    mut response: Response<Full<Bytes>>,
    name: HeaderName,
    value: &'static str,
) -> Response<Full<Bytes>> {
    response.headers_mut().insert(name, HeaderValue::from_static(value));
    response
}

/// Returns a body of at most `size_limit` bytes, without its byte order mark.
async fn read_body(body: Incoming, size_limit: usize) -> Result<Vec<u8>, ApiError> {
    let create_size_error = || {
        ApiError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "body_too_large",
            format!("the body exceeds {size_limit} bytes"),
        )
    };
    if body.size_hint().lower() > size_limit as u64 {
        return Err(create_size_error());
    }
    match timeout(REQUEST_TIMEOUT, Limited::new(body, size_limit).collect()).await {
        Ok(Ok(collected)) => {
            let bytes = collected.to_bytes();
            Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
        }
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(create_size_error()),
        Ok(Err(error)) => Err(create_malformed_error(error)),
        Err(_) => {
            let message = format!("the body did not arrive within {REQUEST_TIMEOUT:?}");
            Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message))
        }
    }
}
