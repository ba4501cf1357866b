//! Decodes server-sent events with bounded memory.

pub(crate) const EVENT_MEDIA_TYPE: &str = "text/event-stream";
/// Eight times the JSON of the largest certificate.
pub(crate) const MAX_EVENT_SIZE: usize = 16 * 1024;

/// An event or line exceeds the size of any certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("stream event exceeds {MAX_EVENT_SIZE} bytes")]
pub struct EventTooLarge;

/// Extracts the `data` of each event from a stream. It ignores the other fields, which are unsigned.
#[derive(Default)]
pub struct EventDecoder {
    /// The start of a line that the last chunk left unfinished.
    partial_line: Vec<u8>,
    data: Vec<u8>,
}

impl EventDecoder {
    /// Consumes `chunk`, and calls `visit` with the data of each event that it completes.
    pub fn decode_chunk(
        &mut self,
        mut chunk: &[u8],
        mut visit: impl FnMut(&[u8]),
    ) -> Result<(), EventTooLarge> {
        loop {
            let line_end = memchr::memchr(b'\n', chunk);
            let fragment = &chunk[..line_end.unwrap_or(chunk.len())];
            if self.data.len() + self.partial_line.len() + fragment.len() > MAX_EVENT_SIZE {
                return Err(EventTooLarge);
            }
            self.partial_line.extend_from_slice(fragment);
            let Some(line_end) = line_end else { return Ok(()) };
            chunk = &chunk[line_end + 1..];
            let line = std::mem::take(&mut self.partial_line);
            let line = line.strip_suffix(b"\r").unwrap_or(&line);
            if let Some(value) = line.strip_prefix(b"data:") {
                self.data.extend_from_slice(value);
                self.data.push(b'\n');
            } else if line.is_empty() && !self.data.is_empty() {
                visit(std::mem::take(&mut self.data).trim_ascii());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_events_split_at_any_offset() {
        let stream =
            b":\n\nid: 1\ndata: one\n\nid: 2\r\ndata:two\r\ndata:lines\r\n\r\nid: 3\ndata: unfinished\n";
        for offset in 0..stream.len() {
            let (mut decoder, mut events) = (EventDecoder::default(), Vec::new());
            for chunk in [&stream[..offset], &stream[offset..]] {
                decoder.decode_chunk(chunk, |data| events.push(data.to_vec())).unwrap();
            }
            assert_eq!(events, [&b"one"[..], b"two\nlines"]);
        }
    }

    #[test]
    fn rejects_oversized_line_and_event() {
        for chunk in [vec![b'x'; MAX_EVENT_SIZE + 1], b"data:xxx\n".repeat(MAX_EVENT_SIZE)] {
            assert_eq!(EventDecoder::default().decode_chunk(&chunk, |_| {}), Err(EventTooLarge));
        }
    }
}
