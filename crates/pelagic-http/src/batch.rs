//! Encodes consecutive certificates once, into a buffer whose slices many clients share.

use std::ops::RangeInclusive;

use bytes::Bytes;
use pelagic_certificate::{Certificate, TrustAnchor};
use pelagic_history::{History, HistoryError};

/// How each certificate of a [`Batch`] is written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Encoding {
    Binary,
    /// A comma, then the JSON form.
    JsonElement,
    /// A server-sent event.
    Event,
    /// A binary WebSocket message.
    Message,
}

/// Which stored records a response may have.
#[derive(Clone, Copy)]
pub(crate) enum RecordScope {
    /// Those of an `immutable` response: none that a repair has given other bytes (A4).
    Unchanged,
    All,
}

impl RecordScope {
    /// See [`History::visit_range`].
    pub(crate) fn visit_range(
        self,
        history: &History,
        from: u64,
        limit: usize,
        visit: impl FnMut(&[u8]),
    ) -> Result<usize, HistoryError> {
        match self {
            Self::Unchanged => history.visit_unchanged_range(from, limit, visit),
            Self::All => history.visit_range(from, limit, visit),
        }
    }
}

#[derive(Default)]
pub(crate) struct Batch {
    first_height: u64,
    /// The offset in `bytes` of each height.
    offsets: Vec<usize>,
    bytes: Bytes,
}

impl Batch {
    /// Encodes `heights`, up to the first one that is missing, or that `scope` excludes.
    pub(crate) fn read(
        history: &History,
        heights: RangeInclusive<u64>,
        encoding: Encoding,
        scope: RecordScope,
    ) -> Result<Self, HistoryError> {
        let (first_height, height_count) = (*heights.start(), heights.count());
        let (mut offsets, mut bytes) = (Vec::with_capacity(height_count), Vec::new());
        scope.visit_range(history, first_height, height_count, |encoded| {
            if offsets.len() == 1 {
                // The certificates of a chain have nearly the same length in every encoding.
                bytes.reserve_exact(bytes.len() * height_count);
            }
            let height = first_height + offsets.len() as u64;
            offsets.push(bytes.len());
            write_certificate(encoding, height, encoded, history.get_anchor(), &mut bytes);
        })?;
        Ok(Self { first_height, offsets, bytes: bytes.into() })
    }

    /// Returns up to `limit` certificates from `height` on, and their count, if the batch has `height`.
    pub(crate) fn get_slice(&self, height: u64, limit: u64) -> Option<(&[u8], u64)> {
        let index = usize::try_from(height.checked_sub(self.first_height)?).ok()?;
        let start = *self.offsets.get(index)?;
        let count = limit.min((self.offsets.len() - index) as u64);
        let end = self.offsets.get(index + count as usize).map_or(self.bytes.len(), |&offset| offset);
        Some((&self.bytes[start..end], count))
    }

    /// Returns a shared handle to `slice`, which is part of this batch.
    pub(crate) fn share_slice(&self, slice: &[u8]) -> Bytes {
        self.bytes.slice_ref(slice)
    }

    pub(crate) fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// Appends the stored certificate `encoded` of `height` to `output`.
pub(crate) fn write_certificate(
    encoding: Encoding,
    height: u64,
    encoded: &[u8],
    anchor: &TrustAnchor,
    output: &mut Vec<u8>,
) {
    match encoding {
        Encoding::Binary => output.extend_from_slice(encoded),
        Encoding::JsonElement => {
            output.push(b',');
            write_certificate_json(encoded, anchor, output);
        }
        Encoding::Event => {
            output.extend_from_slice(format!("id: {height}\ndata: ").as_bytes());
            write_certificate_json(encoded, anchor, output);
            output.extend_from_slice(b"\n\n");
        }
        Encoding::Message => write_binary_message(encoded, output),
    }
}

/// Appends the JSON form of the stored certificate `encoded` to `output`.
pub(crate) fn write_certificate_json(encoded: &[u8], anchor: &TrustAnchor, output: &mut Vec<u8>) {
    let certificate = Certificate::decode(encoded).expect("the history holds verified certificates");
    certificate.write_json(anchor.get_chain_id(), output);
}

/// Appends the binary WebSocket message `payload` to `output`.
#[cfg(feature = "https")]
pub(crate) fn write_binary_message(payload: &[u8], output: &mut Vec<u8>) {
    use tungstenite::protocol::frame::FrameHeader;
    use tungstenite::protocol::frame::coding::{Data, OpCode};

    let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() };
    header.format(payload.len() as u64, output).expect("writing to a vector succeeds");
    output.extend_from_slice(payload);
}

#[cfg(not(feature = "https"))]
pub(crate) fn write_binary_message(_: &[u8], _: &mut Vec<u8>) {
    unreachable!("this build accepts no WebSocket handshake")
}
