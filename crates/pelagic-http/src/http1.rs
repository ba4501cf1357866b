//! The limits of an HTTP/1.1 connection.

use hyper::server::conn::http1;

/// Larger request headers get a 431.
pub(crate) const MAX_HEADER_SIZE: usize = 32 * 1024;

/// Returns a builder of HTTP/1.1 connections that answer 431 and close when the request line and headers
/// exceed `max_header_size` bytes. Panics if `max_header_size` is below 8 KiB.
pub fn create_connection_builder(max_header_size: usize) -> http1::Builder {
    let mut builder = http1::Builder::new();
    // `max_buf_size` bounds the read and write buffers, but one read can exceed it.
    builder.max_header_size(max_header_size).max_buf_size(max_header_size);
    builder
}
