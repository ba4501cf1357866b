//! A blocking HTTP client that shares no code with the product's.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::Value;
use ureq::http::{HeaderMap, Request, Response};
use ureq::{Agent, Body};

use crate::TIMEOUT;

/// A complete response.
#[derive(Debug)]
pub struct HttpResponse {
    /// The status code.
    pub status: u16,
    /// The body.
    pub body: Vec<u8>,
    headers: HeaderMap,
}

impl HttpResponse {
    /// Returns the header `name`, or an empty string if it is absent.
    pub fn get_header(&self, name: &str) -> &str {
        self.headers.get(name).map_or("", |value| value.to_str().unwrap())
    }

    /// Parses the body as JSON.
    pub fn parse_json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Asserts that this is an uncacheable error with `status` and `code`.
    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str) {
        let error = &self.parse_json()["error"];
        assert_eq!((self.status, error["code"].as_str()), (status, Some(code)), "{error}");
        assert!(error["message"].as_str().is_some_and(|message| !message.is_empty()));
        assert_eq!(self.get_header("cache-control"), "no-store");
    }
}

/// Sends a `GET` request.
pub fn fetch_url(url: impl AsRef<str>) -> HttpResponse {
    fetch_response("GET", url.as_ref(), &[])
}

/// Sends a request without a body.
pub fn fetch_response(method: &str, url: &str, headers: &[(&str, &str)]) -> HttpResponse {
    let (parts, mut body) = send_request(method, url, headers).into_parts();
    HttpResponse { status: parts.status.as_u16(), body: body.read_to_vec().unwrap(), headers: parts.headers }
}

/// Returns the value of the integer metric `name` at the server `base_url`.
pub fn fetch_metric(base_url: &str, name: &str) -> u64 {
    fetch_float_metric(base_url, name) as u64
}

/// Returns the value of the metric `name` at the server `base_url`.
pub fn fetch_float_metric(base_url: &str, name: &str) -> f64 {
    let text = String::from_utf8(fetch_url(format!("{base_url}/metrics")).body).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("metric {name} is absent")).parse().unwrap()
}

/// An open certificate stream.
pub struct EventReader(BufReader<Box<dyn Read + Send>>);

impl EventReader {
    /// Opens the stream at `url`, and asserts that the server accepts it.
    pub fn open(url: impl AsRef<str>, headers: &[(&str, &str)]) -> Self {
        let response = send_request("GET", url.as_ref(), headers);
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self(BufReader::new(Box::new(response.into_body().into_reader())))
    }

    /// Returns the next line, or `None` once the connection has ended.
    pub fn read_line(&mut self) -> Option<String> {
        let mut line = String::new();
        self.0.read_line(&mut line).ok()?;
        line.strip_suffix('\n').map(str::to_owned)
    }

    /// Returns the height of the next event, or `None` once the connection has ended.
    pub fn read_height(&mut self) -> Option<u64> {
        let height = loop {
            match self.read_line()?.as_str() {
                "" | ":" => {}
                line => break line.strip_prefix("id: ").unwrap().parse().unwrap(),
            }
        };
        let data: Value = serde_json::from_str(self.read_line()?.strip_prefix("data: ").unwrap()).unwrap();
        assert_eq!(data["height"], height);
        Some(height)
    }

    /// Asserts that the next events are exactly `heights`.
    #[track_caller]
    pub fn assert_heights(&mut self, heights: impl IntoIterator<Item = u64>) {
        for height in heights {
            assert_eq!(self.read_height(), Some(height));
        }
    }
}

fn send_request(method: &str, url: &str, headers: &[(&str, &str)]) -> Response<Body> {
    let config =
        Agent::config_builder().http_status_as_error(false).proxy(None).timeout_global(Some(2 * TIMEOUT));
    let request = Request::builder().method(method).uri(url);
    let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    config.build().new_agent().run(request.body(()).unwrap()).unwrap()
}

/// Asserts that the server at `address` answers `accepted_status` to a request whose request line and headers
/// have `max_header_size` bytes or 100 fields, and 431 to larger ones. `head` is the request line and any
/// headers, each ending in CRLF.
#[track_caller]
pub fn assert_header_limits(address: SocketAddr, head: &str, max_header_size: usize, accepted_status: u16) {
    let fetch_status = |request: String| -> u16 {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        // The server may respond and close before it has read all of `request`.
        let _ = socket.write_all(request.as_bytes());
        let mut status_line = [0; "HTTP/1.1 200".len()];
        socket.read_exact(&mut status_line).unwrap();
        String::from_utf8_lossy(&status_line["HTTP/1.1 ".len()..]).parse().unwrap()
    };
    for (size, expected) in
        [(max_header_size, accepted_status), (max_header_size + 1, 431), (40_000, 431), (1 << 20, 431)]
    {
        let padding = "a".repeat(size - head.len() - "padding: \r\n\r\n".len());
        assert_eq!(fetch_status(format!("{head}padding: {padding}\r\n\r\n")), expected, "size {size}");
    }
    for (field_count, expected) in [(100, accepted_status), (101, 431)] {
        let padding = "padding: a\r\n".repeat(field_count + 1 - head.lines().count());
        assert_eq!(fetch_status(format!("{head}{padding}\r\n")), expected, "field_count {field_count}");
    }
}
