//! A real [`Sentry`] and [`Sentries`] on loopback, with plain sockets as the peers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pelagic_crypto::x25519::X25519SecretKey;
use pelagic_transport::{KeyPair, Tunnel, bind_datagram_socket, create_socket};
use pelagic_types::identifiers::PeerId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use crate::control::{Answer, Channel, Hello, Request, Response, STREAM_PREAMBLE, Verdict};
use crate::datagram::DatagramEncoder;
use crate::fuzzing::check_sentry_input;
use crate::{Sentries, Sentry, SentryOptions};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
const VALIDATOR_SECRET: [u8; 32] = [1; 32];
const ANY_PORT: &str = "127.0.0.1:0";

fn create_key_pair(secret: [u8; 32]) -> KeyPair {
    KeyPair::new(&X25519SecretKey::from_bytes(secret))
}

fn start_sentry(file_limit: usize, translated_address: Option<SocketAddr>) -> SentryOptions {
    let options = SentryOptions {
        validator_key: PeerId(X25519SecretKey::from_bytes(VALIDATOR_SECRET).derive_public_key()),
        validator_listen: ANY_PORT.parse().unwrap(),
        listen: ANY_PORT.parse().unwrap(),
        translated_address,
        metrics_listen: None,
    };
    let sentry = Sentry::bind_sockets(options, file_limit).unwrap();
    let options = sentry.get_options().clone();
    tokio::spawn(sentry.serve_forever());
    options
}

/// Also returns the socket on which the peers' datagrams arrive.
fn start_validator(addresses: &[SocketAddr], secret: [u8; 32]) -> (Arc<Sentries>, UdpSocket) {
    let socket = bind_datagram_socket(ANY_PORT.parse().unwrap()).unwrap();
    let (identity, clone) = ((create_key_pair(secret), fastrand::u64(..)), socket.try_clone().unwrap());
    let sentries =
        Sentries::start_sessions(addresses, identity, clone.into(), &Handle::current(), Default::default());
    (sentries, UdpSocket::from_std(socket.into()).unwrap())
}

/// Opens a control connection that sends no heartbeats. Also returns the session's identifier.
async fn open_control(sentry: &SentryOptions, instance_id: u64) -> (Channel, u32) {
    let stream = TcpStream::connect(sentry.validator_listen).await.unwrap();
    let hello = Hello { instance_id, dialed_address: sentry.validator_listen };
    let mut channel =
        Channel::initiate_handshake(stream, &create_key_pair(VALIDATOR_SECRET), hello).await.unwrap();
    let session_id = channel.reader.read_message::<Verdict>().await.unwrap().unwrap();
    (channel, session_id)
}

async fn bind_listener() -> (TcpListener, SocketAddr) {
    let socket = create_socket(ANY_PORT.parse().unwrap()).unwrap();
    socket.bind(ANY_PORT.parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket.listen(4096).unwrap(), address)
}

async fn await_with_timeout<T>(future: impl Future<Output = T>) -> T {
    timeout(TIMEOUT, future).await.expect("the future completes within TIMEOUT")
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    await_with_timeout(async {
        while !condition().await {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

async fn send_from_peer(sentry: &SentryOptions, byte: u8) -> TcpStream {
    let mut stream = TcpStream::connect(sentry.listen).await.unwrap();
    stream.write_u8(byte).await.unwrap();
    stream
}

#[test]
fn parsers_pass_the_fuzz_target() {
    let request = Request::Connect { request_id: 1, address: "[::1]:2".parse().unwrap() };
    check_sentry_input(&borsh::to_vec(&request).unwrap());
    for size in (0..40).chain([1200, 2000]) {
        check_sentry_input(&vec![size as u8 % 3; size]);
    }
}

#[tokio::test]
async fn forwards_streams_datagrams_and_lookups() {
    let sentry = start_sentry(usize::MAX, None);
    let (validator, validator_socket) = start_validator(&[sentry.validator_listen], VALIDATOR_SECRET);
    let (listener, peer_address) = bind_listener().await;
    let mut outbound = await_with_timeout(validator.connect_socket(peer_address)).await.unwrap();
    assert_eq!(validator.get_remote_address(&outbound), Some(peer_address));
    let (mut peer, _) = listener.accept().await.unwrap();
    let payload = Vec::from_iter((0..1 << 20).map(|_| fastrand::u8(..)));
    let mut received = Vec::new();
    let write_payload = async { outbound.write_all(&payload).await.and(outbound.shutdown().await) };
    tokio::try_join!(write_payload, peer.read_to_end(&mut received)).unwrap();
    assert!(received == payload);
    // The other direction outlives the first.
    peer.write_u8(1).await.unwrap();
    assert_eq!(outbound.read_u8().await.unwrap(), 1);

    let peer = send_from_peer(&sentry, 2).await;
    let (mut inbound, remote_address) = await_with_timeout(validator.accept_connection()).await;
    assert_eq!((inbound.read_u8().await.unwrap(), remote_address), (2, peer.local_addr().unwrap()));

    let (peer_socket, mut buffer) = (UdpSocket::bind(ANY_PORT).await.unwrap(), [0; 2000]);
    let (address, bytes) =
        validator.encapsulate_datagram(peer_socket.local_addr().unwrap(), &[3; 1200]).unwrap();
    validator_socket.send_to(&bytes, address).await.unwrap();
    assert_eq!(await_with_timeout(peer_socket.recv_from(&mut buffer)).await.unwrap(), (1200, sentry.listen));
    for size in [1201, 1200] {
        peer_socket.send_to(&vec![4; size], sentry.listen).await.unwrap();
    }
    buffer.fill(0);
    let size = await_with_timeout(validator_socket.recv(&mut buffer)).await.unwrap();
    assert_eq!(buffer[..size], [4; 1200]);

    let addresses = tokio::task::spawn_blocking(move || validator.resolve_name("127.0.0.9")).await.unwrap();
    assert_eq!(addresses.unwrap(), ["127.0.0.9:0".parse().unwrap()]);
}

#[tokio::test]
async fn refuses_another_key_and_names_the_cause() {
    let sentry = start_sentry(usize::MAX, None);
    let (validator, _socket) = start_validator(&[sentry.validator_listen], [2; 32]);
    wait_until(async || validator.list_faults()[0].contains("--validator-key is not")).await;
    assert_eq!(validator.count_connected(), 0);
    assert_eq!(validator.encapsulate_datagram(sentry.listen, &[1]), None);
}

#[tokio::test]
async fn refuses_a_handshake_that_another_sentry_has_forwarded() {
    for is_translated in [false, true] {
        let (forwarder, address) = bind_listener().await;
        let sentry = start_sentry(usize::MAX, is_translated.then_some(address));
        tokio::spawn(async move {
            while let Ok((mut source, _)) = forwarder.accept().await {
                let mut destination = TcpStream::connect(sentry.validator_listen).await.unwrap();
                let _ = tokio::io::copy_bidirectional(&mut source, &mut destination).await;
            }
        });
        let (validator, _socket) = start_validator(&[address], VALIDATOR_SECRET);
        wait_until(async || match is_translated {
            true => validator.count_connected() == 1,
            false => validator.list_faults()[0].contains("--translated-address"),
        })
        .await;
    }
}

#[tokio::test]
async fn sends_no_forged_or_replayed_datagram() {
    let sentry = start_sentry(usize::MAX, None);
    let (channel, session_id) = open_control(&sentry, 0).await;
    let (socket, peer) = (UdpSocket::bind(ANY_PORT).await.unwrap(), UdpSocket::bind(ANY_PORT).await.unwrap());
    let encoder = DatagramEncoder::new(session_id, channel.cipher.clone());
    let [first, mut forged, last] =
        [1, 2, 3].map(|byte| encoder.encode_datagram(peer.local_addr().unwrap(), &[byte]));
    *forged.last_mut().unwrap() ^= 1;
    for datagram in [&first, &first, &forged, &last] {
        socket.send_to(datagram, sentry.validator_listen).await.unwrap();
    }
    for expected in [1, 3] {
        let mut buffer = [0];
        await_with_timeout(peer.recv(&mut buffer)).await.unwrap();
        assert_eq!(buffer, [expected]);
    }
}

#[tokio::test]
async fn a_token_claims_one_stream_once() {
    let sentry = start_sentry(usize::MAX, None);
    let (mut channel, _) = open_control(&sentry, 0).await;
    let _peer = send_from_peer(&sentry, 7).await;
    let Ok(Response::Incoming { token, .. }) = channel.reader.read_message().await else {
        panic!("expected Incoming")
    };
    for (token, expected) in [([0; 16], None), (token, Some(7)), (token, None)] {
        let mut stream = TcpStream::connect(sentry.validator_listen).await.unwrap();
        stream.write_all(&[&STREAM_PREAMBLE[..], &token].concat()).await.unwrap();
        assert_eq!(await_with_timeout(stream.read_u8()).await.ok(), expected);
    }
}

#[tokio::test]
async fn peers_reach_the_oldest_process_and_are_refused_without_any() {
    let sentry = start_sentry(usize::MAX, None);
    let is_refused = async || {
        TcpStream::connect(sentry.listen)
            .await
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    };
    for _ in 0..2 {
        wait_until(is_refused).await;
        let (_replaced, duplicate) = (open_control(&sentry, 1).await, open_control(&sentry, 2).await);
        let (mut original, _) = open_control(&sentry, 1).await;
        let _peer = send_from_peer(&sentry, 0).await;
        assert!(matches!(original.reader.read_message().await, Ok(Response::Incoming { .. })));
        drop(duplicate);
    }
}

#[tokio::test]
async fn silent_connections_are_evicted_and_lock_nobody_out() {
    // Each pool holds 13 connections.
    let sentry = start_sentry(256, None);
    let (validator, _socket) = start_validator(&[sentry.validator_listen], VALIDATOR_SECRET);
    await_with_timeout(validator.wait_until_ready()).await;
    for address in [sentry.listen, sentry.validator_listen] {
        let mut streams = Vec::new();
        for _ in 0..50 {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        let _peer = send_from_peer(&sentry, 5).await;
        assert_eq!(await_with_timeout(validator.accept_connection()).await.0.read_u8().await.unwrap(), 5);
        // The sentry has accepted them all before that peer.
        let is_open = |stream: TcpStream| stream.into_std().unwrap().peek(&mut [0]).is_err();
        assert!(streams.into_iter().map(is_open).filter(|is_open| *is_open).count() <= 13);
    }
}

#[tokio::test]
async fn leaves_a_sentry_that_stops_answering_for_another() {
    let (listener, address) = bind_listener().await;
    let (peer_listener, peer_address) = bind_listener().await;
    let (stop_sender, mut stop_receiver) = tokio::sync::oneshot::channel::<()>();
    // It claims to reach every peer, and lies about every name.
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.read_exact(&mut [0; 6]).await.unwrap();
        let (mut channel, ..) = Channel::answer_handshake(stream).await.unwrap();
        channel.writer.write_message(&Verdict::Ok(0)).await.unwrap();
        while stop_receiver.try_recv().is_err() {
            let response = match channel.reader.read_message().await.unwrap() {
                Request::Heartbeat => Response::Heartbeat { receives_datagrams: true },
                Request::Connect { request_id, .. } => {
                    Response::Answer { request_id, answer: Answer::Connected([0; 16]) }
                }
                Request::Resolve { request_id, .. } => {
                    Response::Answer { request_id, answer: Answer::Resolved(vec![address]) }
                }
            };
            channel.writer.write_message(&response).await.unwrap();
        }
        std::future::pending::<()>().await;
    });
    let sentry = start_sentry(usize::MAX, None);
    let (validator, _socket) = start_validator(&[address, sentry.validator_listen], VALIDATOR_SECRET);
    wait_until(async || {
        let validator = validator.clone();
        let addresses =
            tokio::task::spawn_blocking(move || validator.resolve_name("127.0.0.9")).await.unwrap();
        addresses.is_ok_and(|addresses| addresses.len() == 2)
    })
    .await;
    let stream = loop {
        let stream = validator.connect_socket(peer_address).await.unwrap();
        if stream.peer_addr().unwrap() == address {
            break stream;
        }
    };
    let route_failure = validator.watch_route(&stream, Some(1));
    // A later session through the other sentry moves no datagrams but its own.
    let other_stream = loop {
        let stream = validator.connect_socket(peer_address).await.unwrap();
        if stream.peer_addr().unwrap() != address {
            break stream;
        }
    };
    drop(validator.watch_route(&other_stream, Some(2)));
    let find_sentry = |id: u64| validator.encapsulate_datagram(peer_address, &id.to_be_bytes()).unwrap().0;
    assert_eq!([1, 2].map(find_sentry), [address, sentry.validator_listen]);

    stop_sender.send(()).unwrap();
    await_with_timeout(async { tokio::join!(route_failure, validator.wait_for_failure()) }).await;
    assert!(validator.list_faults()[0].starts_with("`sentries` entry 0 is disconnected"));
    assert_eq!(find_sentry(1), sentry.validator_listen);
    let stream = validator.connect_socket(peer_address).await.unwrap();
    assert_eq!(stream.peer_addr().unwrap(), sentry.validator_listen);
    drop(peer_listener);
}

#[tokio::test]
async fn moves_the_routes_of_a_sentry_that_answers_heartbeats_but_reaches_no_peer() {
    let ((listener, address), (_peer_listener, peer_address)) =
        (bind_listener().await, bind_listener().await);
    let (uplink_sender, has_uplink) = tokio::sync::watch::channel(true);
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.read_exact(&mut [0; 6]).await.unwrap();
        let (mut channel, ..) = Channel::answer_handshake(stream).await.unwrap();
        channel.writer.write_message(&Verdict::Ok(0)).await.unwrap();
        loop {
            let response = match channel.reader.read_message().await.unwrap() {
                Request::Heartbeat => Response::Heartbeat { receives_datagrams: true },
                Request::Connect { request_id, .. } if *has_uplink.borrow() => {
                    Response::Answer { request_id, answer: Answer::Connected([0; 16]) }
                }
                _ => continue,
            };
            channel.writer.write_message(&response).await.unwrap();
        }
    });
    let sentry = start_sentry(usize::MAX, None);
    let (validator, _socket) = start_validator(&[address, sentry.validator_listen], VALIDATOR_SECRET);
    let watch_route = async |sentry_address| loop {
        let stream = validator.connect_socket(peer_address).await.unwrap();
        if stream.peer_addr().unwrap() == sentry_address {
            break validator.watch_route(&stream, None);
        }
    };
    let (route_failure, other_failure) =
        (watch_route(address).await, watch_route(sentry.validator_listen).await);

    uplink_sender.send_replace(false);
    validator.test_routes(vec![peer_address]);
    await_with_timeout(async { tokio::join!(route_failure, validator.wait_for_failure()) }).await;
    assert!(timeout(Duration::ZERO, other_failure).await.is_err());
    assert_eq!(validator.count_connected(), 2);
}

#[tokio::test]
async fn carries_a_stream_in_each_direction_for_1000_peers() {
    // Each stream takes four descriptors of this process.
    let peer_count = (rlimit::increase_nofile_limit(u64::MAX).unwrap() as usize / 16).min(1000);
    let sentry = start_sentry(usize::MAX, None);
    let (validator, _socket) = start_validator(&[sentry.validator_listen], VALIDATOR_SECRET);
    let ((listener, peer_address), mut pairs) = (bind_listener().await, Vec::new());
    for _ in 0..peer_count {
        let mut outbound = await_with_timeout(validator.connect_socket(peer_address)).await.unwrap();
        // The last segment of TCP's handshake waits for data.
        outbound.write_u8(0).await.unwrap();
        let (mut peer, _) = listener.accept().await.unwrap();
        peer.read_u8().await.unwrap();
        pairs.push((outbound, peer));
        let peer = send_from_peer(&sentry, 0).await;
        pairs.push((await_with_timeout(validator.accept_connection()).await.0, peer));
    }
    for (index, (validator_side, peer_side)) in pairs.iter_mut().enumerate() {
        validator_side.write_u64(index as u64).await.unwrap();
        assert_eq!(await_with_timeout(peer_side.read_u64()).await.unwrap(), index as u64);
    }
}
