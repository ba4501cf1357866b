//! The body of a range response. It is produced page by page, so a slow client holds only one.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use pelagic_history::History;

use crate::ApiError;
use crate::batch::{Encoding, RecordScope};
use crate::page_cache::PageCache;
use crate::request::Format;

/// An encoding, the first height and the height count.
pub(crate) type RangeKey = (Encoding, u64, u64);

#[derive(Clone)]
pub(crate) struct RangeBody {
    history: Arc<History>,
    cache: Arc<PageCache>,
    encoding: Encoding,
    from: u64,
    next_height: u64,
    count: u64,
    unread_count: u64,
    /// The bytes not yet returned, if known. It saves the writes of chunked encoding.
    remaining_size: Option<u64>,
    prefix: Option<Bytes>,
    first_slice: Option<Bytes>,
    suffix: Option<Bytes>,
}

impl RangeBody {
    /// Reads the first of the `count` heights from `from`, so that errors there get a status.
    pub(crate) fn new(
        history: Arc<History>,
        cache: Arc<PageCache>,
        from: u64,
        count: u64,
        format: Format,
    ) -> Result<Self, ApiError> {
        let is_json = format == Format::Json;
        let mut body = Self {
            history,
            cache,
            encoding: if is_json { Encoding::JsonElement } else { Encoding::Binary },
            from,
            next_height: from,
            count,
            unread_count: count,
            remaining_size: None,
            prefix: is_json.then_some(Bytes::from_static(b"{\"certificates\":[")),
            first_slice: None,
            suffix: is_json.then_some(Bytes::from_static(b"]}")),
        };
        body.first_slice = body.read_slice().transpose()?;
        if let (true, Some(slice)) = (is_json, &mut body.first_slice) {
            slice.advance(",".len());
        }
        let queued_size: usize =
            [&body.prefix, &body.first_slice, &body.suffix].into_iter().flatten().map(Bytes::len).sum();
        let unread_size =
            body.cache.compute_size(&body.history, body.next_height, body.unread_count, body.encoding);
        body.remaining_size = unread_size.map(|size| size + queued_size as u64);
        Ok(body)
    }

    /// Makes the size known, by encoding the body once more if necessary.
    pub(crate) fn measure_size(&mut self) -> Result<(), ApiError> {
        if self.remaining_size.is_none() {
            let sizes = self.clone().map(|result| result.map(|bytes| bytes.len() as u64));
            self.remaining_size = Some(sizes.sum::<Result<_, _>>()?);
        }
        Ok(())
    }

    pub(crate) fn get_key(&self) -> RangeKey {
        (self.encoding, self.from, self.count)
    }

    fn read_slice(&mut self) -> Option<Result<Bytes, ApiError>> {
        (self.unread_count > 0).then(|| {
            let batch = self.cache.get_batch(
                &self.history,
                self.next_height,
                self.unread_count,
                self.count,
                self.encoding,
                RecordScope::Unchanged,
            )?;
            // Once the headers are sent, this error aborts the connection, so no cache keeps the body.
            let (slice, count) = batch
                .get_slice(self.next_height, self.unread_count)
                .ok_or_else(|| ApiError::history_unavailable(self.next_height))?;
            self.unread_count -= count;
            self.next_height = self.next_height.saturating_add(count);
            Ok(batch.share_slice(slice))
        })
    }
}

impl Iterator for RangeBody {
    type Item = Result<Bytes, ApiError>;

    fn next(&mut self) -> Option<Self::Item> {
        let queued = self.prefix.take().or_else(|| self.first_slice.take()).map(Ok);
        let bytes = queued.or_else(|| self.read_slice()).or_else(|| self.suffix.take().map(Ok));
        if let (Some(Ok(bytes)), Some(remaining_size)) = (&bytes, &mut self.remaining_size) {
            *remaining_size -= bytes.len() as u64;
        }
        bytes
    }
}

impl Body for RangeBody {
    type Data = Bytes;
    type Error = ApiError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, ApiError>>> {
        Poll::Ready(self.next().map(|result| result.map(Frame::data)))
    }

    fn size_hint(&self) -> SizeHint {
        self.remaining_size.map(SizeHint::with_exact).unwrap_or_default()
    }

    fn is_end_stream(&self) -> bool {
        self.first_slice.is_none() && self.unread_count == 0 && self.suffix.is_none()
    }
}
