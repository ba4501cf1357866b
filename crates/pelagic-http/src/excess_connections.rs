//! Connections beyond a limit. Each gets one response: a refusal, or the answer to a full server's monitor.
//! A server whose request threads all hang counts as full.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::ApiError;
use crate::http1::{MAX_HEADER_SIZE, create_connection_builder};
use crate::limits::compute_address_key;
use crate::routes::{build_error_response, requires_readiness, route_operational, serve_status};
use crate::socket::ResponseSocket;
use crate::state::State;

/// How many connections beyond the limit of their address may stay open at once.
const MAX_OVER_ADDRESS_LIMIT_COUNT: usize = 32;
const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// Above the 3 s that a validator's health check may take.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The lists are oldest first. They are separate, so that an address over its own limit displaces no health check.
#[derive(Default)]
pub(crate) struct ExcessConnections {
    over_server_limit: Vec<ExcessConnection>,
    over_address_limit: Vec<ExcessConnection>,
}

struct ExcessConnection {
    address_key: IpAddr,
    has_request: Arc<AtomicBool>,
    /// Dropping it ends `task`.
    close_sender: oneshot::Sender<Infallible>,
    task: JoinHandle<io::Result<()>>,
}

impl ExcessConnections {
    /// Serves `socket` on the current runtime, after closing another connection if there are too many.
    pub(crate) async fn add_connection(
        &mut self,
        state: &Arc<State>,
        socket: TcpStream,
        address: IpAddr,
        refusal: ApiError,
    ) {
        let (connections, max_count) = if is_server_full(&refusal) {
            (&mut self.over_server_limit, state.config.max_excess_connections.get())
        } else {
            (&mut self.over_address_limit, MAX_OVER_ADDRESS_LIMIT_COUNT)
        };
        if connections.len() >= max_count {
            // In a burst, the requests of the accepted connections are still unread.
            tokio::task::yield_now().await;
        }
        connections.retain(|connection| !connection.task.is_finished());
        if connections.len() >= max_count {
            let ExcessConnection { close_sender, task, .. } =
                connections.remove(select_eviction_index(connections));
            drop(close_sender);
            let _ = task.await;
        }
        let ((close_sender, close_receiver), has_request) = (oneshot::channel(), Arc::default());
        let task = tokio::spawn(serve_connection(
            Arc::clone(state),
            socket,
            refusal,
            Arc::clone(&has_request),
            close_receiver,
        ));
        connections.push(ExcessConnection {
            address_key: compute_address_key(address),
            has_request,
            close_sender,
            task,
        });
    }
}

/// Selects the oldest connection of the address that has the most, and one without a request if possible.
fn select_eviction_index(connections: &[ExcessConnection]) -> usize {
    let mut counts = HashMap::<IpAddr, usize>::with_capacity(connections.len());
    connections.iter().for_each(|connection| *counts.entry(connection.address_key).or_default() += 1);
    let compute_rank = |&index: &usize| {
        let ExcessConnection { address_key, has_request, .. } = &connections[index];
        (counts[address_key], !has_request.load(Ordering::Relaxed))
    };
    (0..connections.len()).rev().max_by_key(compute_rank).expect("`connections` is not empty")
}

fn is_server_full(refusal: &ApiError) -> bool {
    refusal.get_status() == StatusCode::SERVICE_UNAVAILABLE
}

/// Answers one request with `refusal`. A full server is still alive, so it answers its monitors.
async fn serve_connection(
    state: Arc<State>,
    socket: TcpStream,
    refusal: ApiError,
    has_request: Arc<AtomicBool>,
    mut close_receiver: oneshot::Receiver<Infallible>,
) -> io::Result<()> {
    let (state, refusal, has_request) = (&state, &refusal, &has_request);
    let service = service_fn(|request: Request<Incoming>| async move {
        has_request.store(true, Ordering::Relaxed);
        let result = match (request.method(), request.uri().path()) {
            (&Method::GET | &Method::HEAD, path @ ("/healthz" | "/metrics")) if is_server_full(refusal) => {
                route_operational(state, path, false).await
            }
            (&Method::GET, "/v1/status") if *refusal == ApiError::disk_stalled() => {
                Ok(serve_status(state).await)
            }
            // A balancer sees only the status of the last server, and an earlier one may have had an outdated answer.
            (_, path) if is_server_full(refusal) && requires_readiness(request.headers(), path) => {
                Err(refusal.clone().replace_status(StatusCode::BAD_GATEWAY))
            }
            _ => Err(refusal.clone()),
        };
        Ok::<_, Infallible>(
            result
                .unwrap_or_else(|error| build_error_response(request.headers(), request.uri().path(), error)),
        )
    });
    let mut socket = tokio::select! {
        biased;
        socket = ResponseSocket::accept(state, socket) => socket?,
        _ = &mut close_receiver => return Ok(()),
    };
    let connection = create_connection_builder(MAX_HEADER_SIZE)
        .keep_alive(false)
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .serve_connection(TokioIo::new(&mut socket), service);
    // An evicted connection gets no status: its unread request may be that of an `EventSource`, which would end for good.
    tokio::select! {
        biased;
        _ = timeout(RESPONSE_TIMEOUT, connection) => {}
        _ = close_receiver => {}
    }
    Ok(())
}
