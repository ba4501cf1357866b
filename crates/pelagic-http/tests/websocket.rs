//! Checks the WebSocket stream and the three subscriptions with tungstenite's client.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use pelagic_certificate::Certificate;
use pelagic_test_support::*;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::{Message, WebSocket};

#[derive(Debug, PartialEq)]
enum Received {
    Height(u64),
    Heartbeat(Option<u64>),
    Subscribed(Option<u64>),
    Pong(Vec<u8>),
    Close(Option<(u16, String)>),
}

struct Subscriber(WebSocket<TcpStream>);

impl Subscriber {
    /// Connects, and reads the first message.
    fn open(origin: &Origin, query: &str) -> Self {
        let socket = TcpStream::connect(origin.server.get_local_address()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let url = format!("ws://localhost/v1/certificates/stream?{query}");
        let mut subscriber = Self(tungstenite::client(url, socket).unwrap().0);
        assert!(matches!(subscriber.read_message(), Received::Subscribed(_)));
        subscriber
    }

    fn read_message(&mut self) -> Received {
        let parse_height =
            |bytes: &[u8]| (!bytes.is_empty()).then(|| u64::from_be_bytes(bytes.try_into().unwrap()));
        match self.0.read().unwrap() {
            Message::Binary(bytes) => match &bytes[..] {
                [128, height @ ..] => Received::Heartbeat(parse_height(height)),
                [129, height @ ..] => Received::Subscribed(parse_height(height)),
                bytes => Received::Height(Certificate::decode(bytes).unwrap().body.height),
            },
            Message::Pong(payload) => Received::Pong(payload.into()),
            Message::Close(frame) => {
                Received::Close(frame.map(|frame| (frame.code.into(), frame.reason.as_str().into())))
            }
            message => panic!("unexpected {message:?}"),
        }
    }

    /// Returns the next message that is no heartbeat.
    fn read_news(&mut self) -> Received {
        std::iter::repeat_with(|| self.read_message())
            .find(|message| !matches!(message, Received::Heartbeat(_)))
            .unwrap()
    }

    #[track_caller]
    fn assert_heights(&mut self, heights: impl IntoIterator<Item = u64>) {
        for height in heights {
            assert_eq!(self.read_news(), Received::Height(height));
        }
    }

    fn send_query(&mut self, query: &str) {
        self.0.send(query.into()).unwrap();
    }
}

fn start_origin(final_height: u64) -> (TestChain, Origin) {
    let chain = TestChain::new(1, 400);
    let origin = Origin::start(&chain.anchor);
    origin.publish_certificates(&chain.build_unsigned_range(1..=final_height));
    (chain, origin)
}

#[test]
fn sends_each_height_as_its_bytes_from_storage_and_then_live() {
    let (chain, origin) = start_origin(700);
    let mut subscribers = [("from=2", 2), ("", 700), ("from=703", 703)]
        .map(|(query, from)| (Subscriber::open(&origin, query), from));
    let expected = fetch_url(format!("{}/v1/certificates/7.bin", origin.url)).body;
    assert_eq!(Subscriber::open(&origin, "from=7").0.read().unwrap(), Message::binary(expected));
    for heights in [701..=701, 702..=710, 711..=900, 901..=901] {
        origin.publish_certificates(&chain.build_unsigned_range(heights));
    }
    for (subscriber, from) in &mut subscribers {
        subscriber.assert_heights(*from..=901);
    }
    assert!(!origin.history.needs_sync(&(1..=901)), "A1");
}

#[test]
fn standby_gets_only_heartbeats_until_it_subscribes() {
    let (chain, origin) = start_origin(3);
    let mut subscriber = Subscriber::open(&origin, "standby=1&heartbeat_ms=250");
    assert_eq!(subscriber.read_message(), Received::Heartbeat(Some(3)));
    origin.publish_certificates(&chain.build_unsigned_range(4..=5));
    assert!((0..100).any(|_| match subscriber.read_message() {
        Received::Heartbeat(height) => height == Some(5),
        message => panic!("unexpected {message:?}"),
    }));
    subscriber.send_query("from=2");
    assert_eq!(subscriber.read_news(), Received::Subscribed(Some(5)));
    subscriber.assert_heights(2..=5);
    subscriber.send_query("standby=1");
    assert_eq!(subscriber.read_news(), Received::Subscribed(Some(5)));
    origin.publish_certificates(&chain.build_unsigned_range(6..=7));
    subscriber.send_query("min_interval_ms=60000");
    assert!(matches!(subscriber.read_news(), Received::Subscribed(_)));
    subscriber.assert_heights([7]);
}

#[test]
fn new_subscription_replaces_one_that_waits_for_backfill() {
    let (chain, origin) = start_origin(2);
    origin.publish_certificates(&chain.build_unsigned_range(5..=6));
    let mut subscriber = Subscriber::open(&origin, "from=1");
    subscriber.assert_heights(1..=2);
    subscriber.send_query("from=6");
    assert_eq!(subscriber.read_news(), Received::Subscribed(Some(6)));
    origin.publish_certificates(&chain.build_unsigned_range(3..=4));
    subscriber.assert_heights([6]);
    std::thread::sleep(Duration::from_millis(150));
    origin.publish_certificates(&chain.build_unsigned_range(7..=7));
    subscriber.assert_heights([7]);
}

#[test]
fn closes_when_backfill_does_not_supply_the_next_height() {
    let chain = TestChain::new(1, 4);
    let origin = Origin::start_with(&chain.anchor, |config| config.write_timeout = Duration::from_secs(1));
    origin.publish_certificates(&chain.build_unsigned_range(5..=5));
    let mut subscriber = Subscriber::open(&origin, "standby=1");
    subscriber.send_query("from=4");
    assert_eq!(subscriber.read_news(), Received::Subscribed(Some(5)));
    assert_eq!(subscriber.read_news(), Received::Close(Some((1013, "history_unavailable".into()))));
}

#[test]
fn newest_only_skips_heights_and_never_goes_backward() {
    let (chain, origin) = start_origin(10);
    let start = std::time::Instant::now();
    let mut subscriber = Subscriber::open(&origin, "min_interval_ms=100");
    let mut events =
        EventReader::open(format!("{}/v1/certificates/stream?min_interval_ms=100", origin.url), &[]);
    let mut waiting = Subscriber::open(&origin, "min_interval_ms=0&min_height=210");
    for height in 11..=210 {
        origin.publish_certificates(&chain.build_unsigned_range(height..=height));
        std::thread::sleep(Duration::from_millis(2));
    }
    waiting.assert_heights([210]);
    let read_message = &mut || match subscriber.read_news() {
        Received::Height(height) => height,
        message => panic!("unexpected {message:?}"),
    };
    for read_height in [read_message as &mut dyn FnMut() -> u64, &mut || events.read_height().unwrap()] {
        let heights = Vec::from_iter(std::iter::repeat_with(read_height).take_while(|&height| height != 210));
        assert!(heights[0] == 10 && heights.is_sorted_by(|earlier, later| earlier < later), "{heights:?}");
        assert!(heights.len() as u128 <= start.elapsed().as_millis() / 100, "{heights:?}");
    }
}

#[test]
fn newest_only_resumes_after_last_event_id() {
    let (chain, origin) = start_origin(10);
    let url = format!("{}/v1/certificates/stream?min_interval_ms=5000", origin.url);
    let mut events = EventReader::open(url, &[("Last-Event-ID", "10")]);
    origin.publish_certificates(&chain.build_unsigned_range(11..=13));
    events.assert_heights([13]);
}

#[test]
fn unready_server_sends_no_latest_height() {
    let (chain, origin) = start_origin(10);
    origin.server.set_ready(false);
    fetch_url(format!("{}/v1/certificates/stream?min_interval_ms=0", origin.url))
        .assert_error(503, "catching_up");
    let subscribers = ["min_interval_ms=0", "heartbeat_ms=60000"].map(|query| {
        let mut subscriber = Subscriber::open(&origin, "standby=1");
        subscriber.send_query(query);
        assert_eq!(subscriber.read_news(), Received::Subscribed(Some(10)));
        subscriber
    });
    origin.publish_certificates(&chain.build_unsigned_range(11..=12));
    origin.server.set_ready(true);
    subscribers.into_iter().for_each(|mut subscriber| subscriber.assert_heights([12]));
}

#[test]
fn answers_pings_fragments_and_close_frames() {
    let (_, origin) = start_origin(3);
    let mut subscriber = Subscriber::open(&origin, "standby=1");
    subscriber.0.send(Message::Frame(Frame::message("fro", OpCode::Data(Data::Text), false))).unwrap();
    subscriber.0.send(Message::Ping("between".into())).unwrap();
    assert_eq!(subscriber.read_news(), Received::Pong(b"between".into()));
    subscriber.0.send(Message::Frame(Frame::message("m=2", OpCode::Data(Data::Continue), true))).unwrap();
    assert_eq!(subscriber.read_news(), Received::Subscribed(Some(3)));
    subscriber.assert_heights(2..=3);
    subscriber.0.close(None).unwrap();
    assert_eq!(subscriber.read_news(), Received::Close(None));
    assert_eq!(subscriber.0.get_mut().read(&mut [0]).unwrap(), 0);
}

#[test]
fn refuses_bad_messages_with_their_cause() {
    let (_, origin) = start_origin(3);
    let read_closure = |send_input: &dyn Fn(&mut WebSocket<TcpStream>)| {
        let mut subscriber = Subscriber::open(&origin, "standby=1");
        send_input(&mut subscriber.0);
        loop {
            if let Received::Close(closure) = subscriber.read_news() {
                break closure.unwrap();
            }
        }
    };
    let padded_query = |size: usize| format!("{:x<size$}", "from=0&");
    for (message, expected_code, expected_reason) in [
        (padded_query(256).into(), 1008, "invalid_parameter: from 0 is below first_height 1"),
        (padded_query(257).into(), 1009, "message_too_large"),
        ("x".repeat(20_000).into(), 1009, "message_too_large"),
        (Message::binary("from=1"), 1003, "invalid_frame"),
        (
            format!("min_interval_ms={}", "語".repeat(50)).into(),
            1008,
            "invalid_parameter: min_interval_ms must be",
        ),
    ] {
        let (code, reason) = read_closure(&|socket| socket.send(message.clone()).unwrap());
        assert!(code == expected_code && reason.starts_with(expected_reason), "{code} {reason}");
    }
    let (unmasked_frame, huge_frame) =
        (b"\x81\x01x".as_slice(), b"\x81\xff\x7f\xff\xff\xff\xff\xff\xff\xffmask".as_slice());
    let ping_flood = b"\x89\x80mask".repeat(100);
    for (bytes, code, reason) in [
        (unmasked_frame, 1002, "invalid_frame"),
        (huge_frame, 1009, "message_too_large"),
        (&ping_flood, 1008, "rate_limited"),
    ] {
        assert_eq!(read_closure(&|socket| socket.get_mut().write_all(bytes).unwrap()), (code, reason.into()));
    }
    wait_until(|| fetch_metric(&origin.url, "pelagic_http_connections") == 1);
}

#[test]
fn refuses_bad_handshakes_and_queries() {
    let (_, origin) = start_origin(3);
    let url = format!("{}/v1/certificates/stream", origin.url);
    for query in [
        "standby=1",
        "from=1&min_interval_ms=5",
        "min_height=1",
        "min_interval_ms=3600001",
        "heartbeat_ms=249",
        "heartbeat_ms=60001",
    ] {
        fetch_url(format!("{url}?{query}")).assert_error(400, "invalid_parameter");
    }
    for (version, key) in [("8", "dGhlIHNhbXBsZSBub25jZQ=="), ("13", "short")] {
        let headers =
            [("Upgrade", "websocket"), ("Sec-WebSocket-Version", version), ("Sec-WebSocket-Key", key)];
        fetch_response("GET", &url, &headers).assert_error(400, "invalid_parameter");
    }
}
