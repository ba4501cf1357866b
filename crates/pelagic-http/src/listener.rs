//! Accepts connections and serves HTTP/1.1 on them until they close or become streams.

use std::convert::Infallible;
use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Request;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use crate::ApiError;
use crate::excess_connections::ExcessConnections;
use crate::http1::{MAX_HEADER_SIZE, create_connection_builder};
use crate::limits::ConnectionPermit;
use crate::request_threads::RequestThreads;
use crate::routes::{Outcome, build_error_response, route_request};
use crate::socket::ResponseSocket;
use crate::state::State;
use crate::stream::{StreamRequest, start_stream};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const READINESS_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Accepts connections and spreads them over `threads`. Its own thread reads no file, so it can report a hung disk.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    state: Arc<State>,
    mut threads: RequestThreads,
) {
    let mut excess_connections = ExcessConnections::default();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // The socket moves to another runtime's reactor.
        let (Ok(socket), address) = (socket.into_std(), address.ip()) else { continue };
        let allowed_networks = state.config.allowed_networks.as_ref();
        if allowed_networks
            .is_some_and(|networks| !networks.iter().any(|network| network.contains(&address.to_canonical())))
        {
            continue;
        }
        let admission = (threads.select_runtime().await.ok_or_else(ApiError::disk_stalled))
            .and_then(|runtime| Ok((runtime, state.limiter.admit_connection(address)?)));
        // A refusal could be sent only after the handshake, so the socket is closed without one.
        if state.config.tls.is_some() && !state.limiter.admit_handshake(address, admission.is_err()) {
            continue;
        }
        match admission {
            Ok((runtime, permit)) => {
                drop(runtime.spawn(serve_connection(Arc::clone(&state), socket, permit)))
            }
            Err(error) => excess_connections.add_connection(&state, socket, address, error).await,
        }
    }
}

async fn serve_connection(state: Arc<State>, socket: TcpStream, permit: ConnectionPermit) -> io::Result<()> {
    let mut socket = ResponseSocket::accept(&state, socket).await?;
    if let Some(request) = serve_requests(&state, &mut socket, &permit).await {
        if request.readiness_deadline.is_some() {
            state.readiness_polling.call_once(|| drop(tokio::spawn(poll_readiness(Arc::clone(&state)))));
        }
        start_stream(&state.broadcaster, socket.into_connection()?, permit, request)?;
    }
    Ok(())
}

/// Tells the broadcast threads, which cannot ask the host, while it is unready.
async fn poll_readiness(state: Arc<State>) {
    loop {
        let check_time = Instant::now();
        if state.host.check_readiness().await.is_err() {
            state.broadcaster.report_unready(check_time);
        }
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
}

/// Serves requests until the connection closes or asks for a stream.
///
/// Returning drops hyper's connection state, whose buffers alone exceed a subscriber's memory budget.
async fn serve_requests(
    state: &State,
    socket: &mut ResponseSocket<'_>,
    permit: &ConnectionPermit,
) -> Option<StreamRequest> {
    let (start_sender, mut start_receiver) = mpsc::channel(1);
    let start_sender = &start_sender;
    let service = service_fn(|request: Request<Incoming>| async move {
        state.metrics.requests.inc();
        let request = request.into_parts().0;
        Ok::<_, Infallible>(match route_request(state, permit, &request).await {
            Ok(Outcome::Respond(response)) => response,
            Ok(Outcome::Subscribe(request)) => {
                let _ = start_sender.try_send(request);
                std::future::pending().await
            }
            Err(error) => build_error_response(&request.headers, request.uri.path(), error),
        })
    });
    let connection = create_connection_builder(MAX_HEADER_SIZE)
        .timer(TokioTimer::new())
        .header_read_timeout(state.config.header_timeout)
        .serve_connection(TokioIo::new(socket), service);
    tokio::select! {
        biased;
        _ = connection => None,
        start = start_receiver.recv() => start,
    }
}
