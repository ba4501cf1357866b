//! The validator's connections: authentication, and the requests of a session.

use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_connect::interleave_families;
use pelagic_transport::{accept_connection, configure_forwarded_socket};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::{BACKLOG, State, streams};
use crate::control::{
    Answer, CONTROL_PREAMBLE, Channel, Hello, MAX_ADDRESS_COUNT, MessageReader, Refusal, Request, Response,
    STREAM_PREAMBLE, Token, Verdict,
};
use crate::datagram::DatagramDecoder;

/// A duplicate needs a session to find the original, and the session of a crashed host takes a while to time out.
const MAX_SESSION_COUNT: usize = 4;
/// Ends a session without a request, and the report that its datagrams arrive.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const RESPONSE_CAPACITY: usize = 4096;

/// One control connection of the validator.
pub(super) struct Session {
    pub(super) id: u32,
    hello: Hello,
    /// The address of this host that the validator dialed. It accepts datagrams from no other.
    pub(super) local_ip: IpAddr,
    pub(super) responses: mpsc::Sender<Response>,
    pub(super) decoder: Mutex<DatagramDecoder>,
    /// The source and the time of the last authentic datagram.
    pub(super) last_datagram: Mutex<Option<(SocketAddr, Instant)>>,
    /// Ends the session's streams.
    pub(super) ended: CancellationToken,
}

impl Session {
    fn send_answer(&self, request_id: u64, answer: Answer) {
        let _ = self.responses.try_send(Response::Answer { request_id, answer });
    }
}

pub(super) async fn accept_validator_connections(state: Arc<State>, listener: TcpListener) {
    loop {
        // No log has the source address, so that no log service learns it.
        let (state, (stream, _)) = (state.clone(), accept_connection(&listener).await);
        let Ok(local_address) = stream.local_addr() else { continue };
        tokio::spawn(async move {
            let authentication = Box::pin(authenticate_connection(&state, stream, local_address));
            match state.handshakes.run_future(authentication).await {
                Some(Ok(Some((channel, hello)))) => {
                    serve_session(&state, channel, hello, local_address.ip()).await
                }
                Some(Ok(None)) => {}
                Some(Err(_)) | None => drop(state.metrics.refused_connections.inc()),
            }
        });
        // Lets the pending handshakes progress before a burst of connections displaces them.
        tokio::task::yield_now().await;
    }
}

/// Returns a control connection of the validator, or `None` after passing any other to the stream that it claims.
async fn authenticate_connection(
    state: &State,
    mut stream: TcpStream,
    local_address: SocketAddr,
) -> io::Result<Option<(Channel, Hello)>> {
    configure_forwarded_socket(&stream)?;
    let mut preamble = [0; CONTROL_PREAMBLE.len()];
    stream.read_exact(&mut preamble).await?;
    if preamble == STREAM_PREAMBLE {
        let mut token = Token::default();
        stream.read_exact(&mut token).await?;
        let claim = state.claims.lock().remove(&token).ok_or(io::ErrorKind::NotFound)?;
        let _ = claim.send(stream);
        return Ok(None);
    } else if preamble != CONTROL_PREAMBLE {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let (mut channel, key, hello) = Channel::answer_handshake(stream).await?;
    let is_dialed = |address: SocketAddr| {
        let dialed = hello.dialed_address;
        (address.ip().to_canonical(), address.port()) == (dialed.ip().to_canonical(), dialed.port())
    };
    let refusal = if key != state.options.validator_key {
        Refusal::UnknownKey
    } else if !is_dialed(local_address) && !state.options.translated_address.is_some_and(is_dialed) {
        Refusal::UnknownAddress
    } else {
        return Ok(Some((channel, hello)));
    };
    tracing::debug!(%key, ?refusal, "refused a control connection");
    channel.writer.write_message(&Verdict::Err(refusal)).await?;
    Err(io::ErrorKind::PermissionDenied.into())
}

async fn serve_session(
    state: &Arc<State>,
    Channel { reader, mut writer, cipher }: Channel,
    hello: Hello,
    local_ip: IpAddr,
) {
    let (sender, mut responses) = mpsc::channel(RESPONSE_CAPACITY);
    let session = Arc::new(Session {
        id: fastrand::u32(..),
        hello,
        local_ip,
        responses: sender,
        decoder: Mutex::new(DatagramDecoder::new(cipher)),
        last_datagram: Mutex::default(),
        ended: CancellationToken::new(),
    });
    if let Err(refusal) = add_session(state, &session) {
        let _ = writer.write_message(&Verdict::Err(refusal)).await;
        return;
    }
    tracing::info!(session_count = state.sessions.borrow().len(), "the validator connected");
    let write_responses = async {
        writer.write_message(&Verdict::Ok(session.id)).await?;
        while let Some(response) = responses.recv().await {
            writer.write_message(&response).await?;
        }
        Ok(())
    };
    let result: io::Result<()> = tokio::select! {
        result = write_responses => result,
        result = read_requests(state, &session, reader) => result,
        () = session.ended.cancelled() => Ok(()),
    };
    state.sessions.send_modify(|sessions| {
        sessions.retain(|other| !Arc::ptr_eq(other, &session));
        if sessions.is_empty() {
            // Linux then refuses connections, and keeps the port.
            let _ = state.peer_listener.shutdown(std::net::Shutdown::Read);
        }
    });
    session.ended.cancel();
    if let Err(error) = result {
        tracing::warn!(%error, "the validator disconnected");
    }
}

/// A process that reconnects replaces its session, and keeps its index.
fn add_session(state: &State, session: &Arc<Session>) -> Result<(), Refusal> {
    let is_added = state.sessions.send_if_modified(|sessions| {
        match sessions.iter().position(|other| other.hello == session.hello) {
            Some(index) => std::mem::replace(&mut sessions[index], session.clone()).ended.cancel(),
            None if sessions.len() < MAX_SESSION_COUNT => sessions.push(session.clone()),
            None => return false,
        }
        // The validator checks its listed address as soon as it has the verdict. The accepting task reports an error.
        let _ = state.peer_listener.listen(BACKLOG as i32);
        true
    });
    if is_added { Ok(()) } else { Err(Refusal::TooManySessions) }
}

async fn read_requests(
    state: &Arc<State>,
    session: &Arc<Session>,
    mut reader: MessageReader,
) -> io::Result<()> {
    loop {
        match timeout(SILENCE_TIMEOUT, reader.read_message()).await?? {
            Request::Heartbeat => {
                let last_datagram = *session.last_datagram.lock();
                let receives_datagrams =
                    last_datagram.is_some_and(|(_, time)| time.elapsed() < SILENCE_TIMEOUT);
                let _ = session.responses.try_send(Response::Heartbeat { receives_datagrams });
            }
            Request::Resolve { request_id, name } => {
                let (lookups, session) = (state.lookups.clone(), session.clone());
                tokio::spawn(session.ended.clone().run_until_cancelled_owned(async move {
                    let permit = timeout(SILENCE_TIMEOUT, lookups.acquire_owned()).await.ok()?;
                    let lookup = spawn_blocking(move || {
                        let _permit = permit;
                        (name.as_str(), 0).to_socket_addrs().map(Vec::from_iter).unwrap_or_default()
                    });
                    let mut addresses = interleave_families(lookup.await.ok()?);
                    addresses.truncate(MAX_ADDRESS_COUNT);
                    session.send_answer(request_id, Answer::Resolved(addresses));
                    Some(())
                }));
            }
            Request::Connect { request_id, address } => {
                let (state, session) = (state.clone(), session.clone());
                tokio::spawn(session.ended.clone().run_until_cancelled_owned(async move {
                    if let Err(answer) = streams::serve_outbound(&state, &session, request_id, address).await
                    {
                        session.send_answer(request_id, answer);
                    }
                }));
            }
        }
    }
}
