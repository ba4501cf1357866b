//! The body of a range response. It is read in batches, so a slow client holds only one in memory.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use pelagic_history::History;

use crate::ApiError;
use crate::request::Format;
use crate::response::write_certificate_json;

/// Certificates per batch, which is about 60 KiB in either format at 400 validators.
const JSON_BATCH_SIZE: u64 = 50;
const BINARY_BATCH_SIZE: u64 = 200;

pub(crate) struct RangeBody {
    history: Arc<History>,
    format: Format,
    next_height: u64,
    unread_count: u64,
    first_batch: Option<Bytes>,
}

impl RangeBody {
    /// Reads the first batch of the `count` heights from `from`, so that its errors get a status.
    pub(crate) fn new(
        history: Arc<History>,
        from: u64,
        count: u64,
        format: Format,
    ) -> Result<Self, ApiError> {
        let mut body = Self { history, format, next_height: from, unread_count: count, first_batch: None };
        let prefix: &[u8] = if format == Format::Json { b"{\"certificates\":[" } else { b"" };
        body.first_batch = Some(body.read_batch(prefix.to_vec())?);
        Ok(body)
    }

    fn read_batch(&mut self, mut output: Vec<u8>) -> Result<Bytes, ApiError> {
        let batch_size = if self.format == Format::Json { JSON_BATCH_SIZE } else { BINARY_BATCH_SIZE };
        let expected_count = self.unread_count.min(batch_size);
        output.reserve(64 * 1024 * expected_count as usize / batch_size as usize);
        let count = self.history.visit_range(self.next_height, expected_count as usize, |encoded| {
            self.unread_count -= 1;
            match self.format {
                Format::Binary => output.extend_from_slice(encoded),
                Format::Json => {
                    write_certificate_json(encoded, self.history.get_anchor(), &mut output);
                    output.extend((self.unread_count > 0).then_some(b','));
                }
            }
        })? as u64;
        self.next_height = self.next_height.saturating_add(count);
        if count < expected_count {
            // Once the headers are sent, this error aborts the connection, so no cache keeps the body.
            return Err(ApiError::history_unavailable(self.next_height));
        }
        if self.unread_count == 0 && self.format == Format::Json {
            output.extend_from_slice(b"]}");
        }
        Ok(output.into())
    }
}

impl Body for RangeBody {
    type Data = Bytes;
    type Error = ApiError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, ApiError>>> {
        let batch = match self.first_batch.take() {
            Some(batch) => Some(Ok(batch)),
            None => (self.unread_count > 0).then(|| self.read_batch(Vec::new())),
        };
        Poll::Ready(batch.map(|result| result.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.first_batch.is_none() && self.unread_count == 0
    }

    fn size_hint(&self) -> SizeHint {
        match (&self.first_batch, self.unread_count) {
            (Some(batch), 0) => SizeHint::with_exact(batch.len() as u64),
            _ => SizeHint::default(),
        }
    }
}
