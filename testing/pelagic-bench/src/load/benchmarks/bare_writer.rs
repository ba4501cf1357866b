//! The roofline of fan-out: one `send` of a prepared frame per subscriber, without TLS, reads, timers or backpressure.

use std::io::Write;
use std::net::TcpListener;
use std::sync::mpsc;

use anyhow::Result;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

/// Passes the certificates of the WebSocket `source_url` to those that connect to the loopback `port`.
pub fn run_server(port: u16, source_url: &str) -> Result<()> {
    rlimit::increase_nofile_limit(1 << 20)?;
    let (listener, (sender, receiver)) = (TcpListener::bind(("127.0.0.1", port))?, mpsc::channel());
    std::thread::spawn(move || {
        let config = Some(WebSocketConfig::default().read_buffer_size(0));
        for socket in listener.incoming().flatten().filter(|socket| socket.set_nodelay(true).is_ok()) {
            if let Ok(websocket) = tungstenite::accept_with_config(socket, config) {
                let _ = sender.send(websocket.into_inner());
            }
        }
    });
    let (mut source, mut sockets) = (tungstenite::connect(source_url)?.0, Vec::new());
    loop {
        let (payload, mut frame) = (source.read()?.into_data(), Vec::new());
        Frame::message(payload, OpCode::Data(Data::Binary), true).format(&mut frame)?;
        sockets.extend(receiver.try_iter());
        sockets.retain(|mut socket| socket.write_all(&frame).is_ok());
    }
}
