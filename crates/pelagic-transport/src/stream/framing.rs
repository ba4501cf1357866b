//! Splits messages into encrypted records and reassembles them.
//!
//! A record is a big-endian `u16` length and one Noise transport message. The plaintext of a message's
//! first record starts with the message's big-endian `u32` length. A record never spans two messages.
//! Neither side holds a buffer between messages, so an idle connection costs no buffer memory.

use std::sync::Arc;

use pelagic_crypto::aead::TAG_SIZE;
use snow::StatelessTransportState;

use crate::error::TransportError;

/// The largest plaintext of one record, which bounds the ciphertext buffered for a blocked socket.
const MAX_PLAINTEXT_SIZE: usize = 16 << 10;
const RECORD_HEADER_SIZE: usize = 2;
const MESSAGE_HEADER_SIZE: usize = 4;

/// The sending state of a connection.
pub(crate) struct Encoder {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
}

impl Encoder {
    pub(crate) fn new(cipher: Arc<StatelessTransportState>) -> Self {
        Self { cipher, nonce: 0 }
    }

    /// Appends to `output` the record of `message` that starts at `offset`, and returns the next offset.
    pub(crate) fn encode_record(&mut self, message: &[u8], offset: usize, output: &mut Vec<u8>) -> usize {
        if offset > 0 {
            let end = message.len().min(offset + MAX_PLAINTEXT_SIZE);
            self.encrypt_record(&message[offset..end], output);
            return end;
        }
        let end = message.len().min(MAX_PLAINTEXT_SIZE - MESSAGE_HEADER_SIZE);
        let header = u32::try_from(message.len()).expect("the lane bounds the message size").to_be_bytes();
        self.encrypt_record(&[&header, &message[..end]].concat(), output);
        end
    }

    fn encrypt_record(&mut self, plaintext: &[u8], output: &mut Vec<u8>) {
        let record_size = plaintext.len() + TAG_SIZE;
        output.reserve(RECORD_HEADER_SIZE + record_size);
        output.extend_from_slice(&(record_size as u16).to_be_bytes());
        let start = output.len();
        output.resize(start + record_size, 0);
        self.cipher
            .write_message(self.nonce, plaintext, &mut output[start..])
            .expect("the output fits the record and a 64-bit nonce is never exhausted");
        self.nonce += 1;
    }
}

/// The receiving state of a connection.
pub(crate) struct Decoder {
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
    /// The start of a record whose remainder has not arrived.
    partial_record: Vec<u8>,
    /// The start of a message whose remaining records have not arrived.
    partial_message: Vec<u8>,
    /// The announced size of `partial_message`, or 0 between messages.
    message_size: usize,
}

impl Decoder {
    pub(crate) fn new(cipher: Arc<StatelessTransportState>) -> Self {
        Self { cipher, nonce: 0, partial_record: Vec::new(), partial_message: Vec::new(), message_size: 0 }
    }

    pub(crate) fn has_partial_message(&self) -> bool {
        !self.partial_record.is_empty() || !self.partial_message.is_empty()
    }

    /// Consumes `input`, appends the messages that it completes, and returns the number of records in it.
    pub(crate) fn decode_bytes(
        &mut self,
        input: &[u8],
        max_message_size: usize,
        messages: &mut Vec<Vec<u8>>,
    ) -> Result<usize, TransportError> {
        let mut joined = std::mem::take(&mut self.partial_record);
        let is_joined = !joined.is_empty();
        if is_joined {
            joined.extend_from_slice(input);
        }
        let mut remainder = if is_joined { &joined[..] } else { input };
        let mut record_count = 0;
        while let Some((header, body)) = remainder.split_first_chunk() {
            let record_size = usize::from(u16::from_be_bytes(*header));
            if !(TAG_SIZE + 1..=TAG_SIZE + MAX_PLAINTEXT_SIZE).contains(&record_size) {
                return Err(TransportError::RecordSize { record_size });
            }
            let Some((record, next)) = body.split_at_checked(record_size) else { break };
            messages.extend(self.decode_record(record, max_message_size)?);
            record_count += 1;
            remainder = next;
        }
        self.partial_record = if is_joined && record_count == 0 { joined } else { remainder.to_vec() };
        Ok(record_count)
    }

    fn decode_record(
        &mut self,
        record: &[u8],
        max_message_size: usize,
    ) -> Result<Option<Vec<u8>>, TransportError> {
        let message = &mut self.partial_message;
        let start = message.len();
        let end = start + record.len() - TAG_SIZE;
        if start > 0 && end > self.message_size {
            return Err(TransportError::RecordBoundary);
        }
        message.resize(end, 0);
        self.cipher.read_message(self.nonce, record, &mut message[start..])?;
        self.nonce += 1;
        if start == 0 {
            let header = message.first_chunk().ok_or(TransportError::RecordBoundary)?;
            let message_size = u32::from_be_bytes(*header) as usize;
            if message_size > max_message_size {
                return Err(TransportError::MessageSize { message_size, max_message_size });
            }
            message.drain(..MESSAGE_HEADER_SIZE);
            if message.is_empty() || message.len() > message_size {
                return Err(TransportError::RecordBoundary);
            }
            message.reserve_exact(message_size - message.len());
            self.message_size = message_size;
        }
        Ok((message.len() == self.message_size).then(|| std::mem::take(message)))
    }
}
