//! A server that answers with whatever bytes the test chooses.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pelagic_certificate::Certificate;
use serde_json::{Value, json};

/// The raw bytes of a response.
pub struct MockResponse {
    bytes: Vec<u8>,
    keeps_open: bool,
    /// The size of each write, and the pause after it.
    pacing: Option<(usize, Duration)>,
}

impl MockResponse {
    /// Returns a 200 response with `body`.
    pub fn from_body(body: impl AsRef<[u8]>) -> Self {
        Self::from_status(200, body.as_ref())
    }

    /// Returns an API error with `status` and the fields of `error`.
    pub fn from_error(status: u16, error: Value) -> Self {
        Self::from_status(status, json!({"error": error}).to_string().as_bytes())
    }

    /// Returns a stream that carries `certificates`, and then nothing.
    pub fn from_events<'a>(certificates: impl IntoIterator<Item = &'a Certificate>) -> Self {
        let mut text = "HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\n\r\n".to_owned();
        for certificate in certificates {
            text +=
                &format!("id: {}\ndata: {}\n\n", certificate.body.height, certificate.to_json("test-chain"));
        }
        Self { bytes: text.into_bytes(), keeps_open: true, pacing: None }
    }

    /// Returns a 200 response with the HTML page `text`.
    pub fn from_html(text: &str) -> Self {
        Self {
            bytes: format!("HTTP/1.1 200 OK\r\ncontent-type: text/html\r\n\r\n{text}").into_bytes(),
            keeps_open: false,
            pacing: None,
        }
    }

    /// Returns no bytes at all, on a connection that stays open.
    pub fn from_silence() -> Self {
        Self { bytes: Vec::new(), keeps_open: true, pacing: None }
    }

    /// Closes the connection `byte_count` bytes before the end of the response.
    pub fn truncate_end(mut self, byte_count: usize) -> Self {
        self.bytes.truncate(self.bytes.len() - byte_count);
        Self { keeps_open: false, ..self }
    }

    /// Sends the response in parts of `part_size` bytes, `interval` apart.
    pub fn send_in_parts(self, part_size: usize, interval: Duration) -> Self {
        Self { pacing: Some((part_size, interval)), ..self }
    }

    /// Returns a response with `status` and `body`.
    pub fn from_status(status: u16, body: &[u8]) -> Self {
        let head =
            format!("HTTP/1.1 {status} Mock\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
        Self { bytes: [head.as_bytes(), body].concat(), keeps_open: false, pacing: None }
    }
}

/// A server on a free loopback port. It runs until the process exits.
pub struct MockServer {
    /// Its base URL.
    pub url: String,
}

impl MockServer {
    /// Starts a server that passes each request's path and query to `respond`.
    pub fn start(respond: impl Fn(&str) -> MockResponse + Send + Sync + 'static) -> Self {
        Self::start_with_authorization("", respond)
    }

    /// Like [`Self::start`], but answers 401 unless the `Authorization` header is `authorization`.
    pub fn start_with_authorization(
        authorization: &'static str,
        respond: impl Fn(&str) -> MockResponse + Send + Sync + 'static,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let respond = Arc::new(respond);
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let respond = Arc::clone(&respond);
                thread::spawn(move || serve_connection(&socket, authorization, &*respond));
            }
        });
        Self { url }
    }
}

fn serve_connection(
    mut socket: &TcpStream,
    expected_authorization: &str,
    respond: &dyn Fn(&str) -> MockResponse,
) -> io::Result<()> {
    let head: Vec<_> =
        BufReader::new(socket).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let Some(target) = head.first().and_then(|line| line.split(' ').nth(1)) else { return Ok(()) };
    let authorization = head.iter().find_map(|line| line.strip_prefix("authorization: ")).unwrap_or_default();
    let response = if authorization == expected_authorization {
        respond(target)
    } else {
        MockResponse::from_status(401, b"")
    };
    let (part_size, interval) = response.pacing.unwrap_or((usize::MAX, Duration::ZERO));
    for part in response.bytes.chunks(part_size) {
        socket.write_all(part)?;
        thread::sleep(interval);
    }
    if response.keeps_open {
        io::copy(&mut socket, &mut io::sink())?;
    }
    Ok(())
}
