//! A stream client that is small enough to run 20,000 times per process.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use pelagic_client::EventDecoder;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use super::context::{Context, Failure, Position};
use super::plan::get_unix_microseconds;

/// Follows the stream from `next_height` past the end of the window, and resumes after any failure.
pub async fn run_subscriber(context: &Context, index: usize, mut next_height: u64) {
    let window = context.plan.get_window();
    let record_delivery = |position: Position| {
        let due_time = context.plan.compute_due_time(position.round);
        if window.contains(&due_time) {
            let latency = get_unix_microseconds() - due_time;
            context.deliveries.borrow_mut().entry(position.height).or_default().record_microseconds(latency);
        }
        // Closing waits one more round, so that it does not delay the last measured deliveries.
        due_time >= window.end + context.plan.round_interval_ms * 1000
    };
    while let Err(failure) = read_stream(context, index, &mut next_height, record_delivery).await {
        context.record_failure(failure);
        tokio::time::sleep(Duration::from_millis(fastrand::u64(100..1000))).await;
    }
}

/// Reads verified, consecutive certificates from `next_height` until `is_finished` accepts one.
pub async fn read_stream(
    context: &Context,
    index: usize,
    next_height: &mut u64,
    is_finished: impl Fn(Position) -> bool,
) -> Result<(), Failure> {
    let socket = open_stream(context, index, *next_height).await?;
    // The response's header lines are not event fields, so the decoder skips them.
    let mut decoder = EventDecoder::default();
    let mut has_status = false;
    loop {
        socket.readable().await?;
        let mut buffer = context.read_buffer.borrow_mut();
        let chunk = match socket.try_read(&mut buffer) {
            Ok(0) => return Err(Failure::Error("the server closed a stream".into())),
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            result => &buffer[..result?],
        };
        let is_first_chunk = !has_status;
        has_status = true;
        if is_first_chunk && chunk.get(9..12) != Some(b"200") {
            let status_line = &chunk[..memchr::memchr(b'\r', chunk).unwrap_or(0)];
            return Err(Failure::Error(format!("stream refused: {}", status_line.escape_ascii())));
        }
        let mut result = Ok(false);
        decoder.decode_chunk(chunk, |data| {
            if let Ok(false) = result {
                result = context.verify_height(data, *next_height).map(&is_finished);
                *next_height += u64::from(result.is_ok());
            }
        })?;
        if result? {
            return Ok(());
        }
    }
}

async fn open_stream(context: &Context, index: usize, from: u64) -> Result<TcpStream, Failure> {
    let server = &context.servers[index % context.servers.len()];
    let address = server.address;
    let authorization =
        server.endpoint.get_authorization().map(|value| format!("authorization: {value}\r\n"));
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if let Some(source) = fastrand::choice(&context.plan.source_addresses) {
        socket.bind(SocketAddr::new(*source, 0))?;
    }
    let mut socket = socket.connect(address).await?;
    // HTTP/1.0 keeps a proxy from chunking the body.
    let request = format!(
        "GET /v1/certificates/stream?from={from} HTTP/1.0\r\nhost: {address}\r\n{}\r\n",
        authorization.unwrap_or_default()
    );
    socket.write_all(request.as_bytes()).await?;
    Ok(socket)
}
