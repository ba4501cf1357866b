//! Joins each connection of a peer to one of the validator.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use pelagic_transport::{accept_connection, configure_forwarded_socket, create_socket};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use super::metrics::DirectionMetrics;
use super::sessions::Session;
use super::{BACKLOG, State};
use crate::control::{Answer, Response, Token};

/// The most bytes that one direction of a stream holds in this process.
const BUFFER_SIZE: usize = 4 << 10;
/// Keeps the backlog for a slow peer in the validator, which can drop from it (T1).
const VALIDATOR_RECEIVE_BUFFER_SIZE: usize = 128 << 10;

/// Removes its token from [`State::claims`].
struct Claim<'a>(&'a State, Token);

/// Resets its connections, unless both have been closed in order.
struct Stream<'a> {
    sockets: [TcpStream; 2],
    is_finished: bool,
    metrics: &'a DirectionMetrics,
}

/// Accepts connections whenever there is a session.
pub(super) async fn accept_peer_connections(state: &Arc<State>) -> io::Result<Infallible> {
    let mut sessions = state.sessions.subscribe();
    loop {
        let listener = {
            let _sessions = sessions.wait_for(|sessions| !sessions.is_empty()).await;
            state.peer_listener.listen(BACKLOG as i32)?;
            // The runtime remembers a shutdown, so each period needs a new registration.
            TcpListener::from_std(state.peer_listener.try_clone()?.into())?
        };
        loop {
            let (stream, remote_address) = tokio::select! {
                biased;
                _ = sessions.changed() => break,
                accepted = accept_connection(&listener) => accepted,
            };
            let state = state.clone();
            tokio::spawn(async move { serve_inbound(&state, stream, remote_address).await });
            tokio::task::yield_now().await;
        }
    }
}

async fn serve_inbound(state: &State, peer: TcpStream, remote_address: SocketAddr) -> Option<()> {
    // A dialer speaks first, so a connection without data costs the validator nothing.
    let peeked_size = state.silent_connections.run_future(peer.peek(&mut [0])).await?.ok()?;
    let session = state.get_serving_session().filter(|_| peeked_size > 0)?;
    let _permit = state
        .inbound_streams
        .try_acquire()
        .inspect_err(|_| _ = state.metrics.refused_connections.inc())
        .ok()?;
    let create_response = |token| Response::Incoming { token, remote_address };
    let stream = forward_stream(state, &session, peer, &state.metrics.inbound, create_response);
    session.ended.run_until_cancelled(stream).await?
}

/// Dials `address`, and forwards the connection. Returns the answer to `request_id` if there is none.
pub(super) async fn serve_outbound(
    state: &State,
    session: &Session,
    request_id: u64,
    address: SocketAddr,
) -> Result<(), Answer> {
    let peer = match state.dials.run_future(connect_peer(state.options.listen, address)).await {
        Some(Ok(peer)) => peer,
        Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => return Err(Answer::Refused),
        Some(Err(_)) | None => return Err(Answer::Unreachable),
    };
    let _permit = state.outbound_streams.try_acquire().map_err(|_| {
        state.metrics.refused_connections.inc();
        Answer::Unreachable
    })?;
    let create_response = |token| Response::Answer { request_id, answer: Answer::Connected(token) };
    forward_stream(state, session, peer, &state.metrics.outbound, create_response).await;
    Ok(())
}

/// Dials from the address of `listen`, because the peer sends its datagrams to the listed address that is nearest to it.
async fn connect_peer(listen: SocketAddr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = create_socket(address)?;
    if !listen.ip().is_unspecified() && listen.is_ipv4() == address.is_ipv4() {
        socket.bind(SocketAddr::new(listen.ip(), 0))?;
    }
    socket.connect(address).await
}

/// Offers `peer` to the validator, and copies in both directions once that has claimed it.
async fn forward_stream(
    state: &State,
    session: &Session,
    peer: TcpStream,
    metrics: &DirectionMetrics,
    create_response: impl FnOnce(Token) -> Response,
) -> Option<()> {
    configure_forwarded_socket(&peer).ok()?;
    let validator = {
        let (mut token, (sender, receiver)) = (Token::default(), oneshot::channel());
        getrandom::fill(&mut token).ok()?;
        state.claims.lock().insert(token, sender);
        let _claim = Claim(state, token);
        session.responses.try_send(create_response(token)).ok()?;
        state.unclaimed_connections.run_future(receiver).await?.ok()?
    };
    SockRef::from(&validator).set_recv_buffer_size(VALIDATOR_RECEIVE_BUFFER_SIZE).ok()?;
    metrics.streams.inc();
    let mut stream = Stream { sockets: [peer, validator], is_finished: false, metrics };
    let [(from_peer, to_peer), (from_validator, to_validator)] =
        stream.sockets.each_mut().map(TcpStream::split);
    stream.is_finished = {
        let mut inbound = pin!(copy_bytes(from_peer, to_validator, &state.metrics.inbound));
        let mut outbound = pin!(copy_bytes(from_validator, to_peer, &state.metrics.outbound));
        let (result, remainder) = tokio::select! {
            result = &mut inbound => (result, outbound),
            result = &mut outbound => (result, inbound),
        };
        result.is_ok() && matches!(state.closing_streams.run_future(remainder).await, Some(Ok(())))
    };
    Some(())
}

/// Copies until the end of `source`, and then closes `destination` for writing.
async fn copy_bytes(
    source: ReadHalf<'_>,
    mut destination: WriteHalf<'_>,
    metrics: &DirectionMetrics,
) -> io::Result<()> {
    loop {
        source.readable().await?;
        // An idle stream has no buffer.
        let mut buffer = Vec::with_capacity(BUFFER_SIZE);
        match source.try_read_buf(&mut buffer) {
            Ok(0) => return destination.shutdown().await,
            Ok(size) => {
                metrics.stream_bytes.inc_by(size as u64);
                destination.write_all(&buffer).await?;
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.claims.lock().remove(&self.1);
    }
}

impl Drop for Stream<'_> {
    fn drop(&mut self) {
        self.metrics.streams.dec();
        if !self.is_finished {
            self.sockets.iter().for_each(|socket| _ = socket.set_zero_linger());
        }
    }
}
