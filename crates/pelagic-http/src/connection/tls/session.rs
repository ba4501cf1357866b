//! The record layer after the handshake, which rustls leaves to the user of a [`KernelConnection`]. It does no I/O.
//!
//! # Invariants
//! - T1: a key encrypts at most `confidentiality_limit` records. TLS 1.3 then updates it, and TLS 1.2 fails.
//! - T2: a client's request for a key update is answered before the next data.
//! - T3: at most one incomplete record and one incomplete handshake message are buffered.

use std::io;

use rustls::crypto::cipher::{
    InboundOpaqueMessage, MessageDecrypter, MessageEncrypter, OutboundPlainMessage,
};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::{AlertDescription, ContentType, Error, ProtocolVersion, SupportedCipherSuite};

use super::ciphers::{create_decrypter, create_encrypter};

pub(super) const HEADER_SIZE: usize = 5;
const MAX_PLAINTEXT_SIZE: usize = 1 << 14;
/// RFC 5246, section 6.2.3.
const MAX_CIPHERTEXT_SIZE: usize = MAX_PLAINTEXT_SIZE + 2048;
/// The handshake messages `KeyUpdate`, with and without a request for the same.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];
pub(super) const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;

pub(crate) struct Session {
    encrypter: Box<dyn MessageEncrypter>,
    write_sequence_number: u64,
    /// The sequence number at which the write key must change.
    write_limit: u64,
    decrypter: Box<dyn MessageDecrypter>,
    read_sequence_number: u64,
    /// Derives the next keys. TLS 1.2 has none.
    key_schedule: Option<Box<KernelConnection<ServerConnectionData>>>,
    incomplete_record: Vec<u8>,
    incomplete_handshake_message: Vec<u8>,
    is_input_closed: bool,
    is_output_closed: bool,
}

/// Returns the size, with its header, of the record at the start of `bytes`, once that header is complete.
pub(super) fn parse_record_size(bytes: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = bytes.first_chunk()?;
    Some(HEADER_SIZE + usize::from(u16::from_be_bytes([high, low])))
}

/// Returns the sequence number at which a key has room only for the record that ends its use.
fn compute_write_limit(suite: SupportedCipherSuite) -> u64 {
    let common = match suite {
        SupportedCipherSuite::Tls13(suite) => &suite.common,
        SupportedCipherSuite::Tls12(suite) => &suite.common,
    };
    common.confidentiality_limit - 1
}

impl Session {
    /// Takes the keys of `connection`, which has completed its handshake and processed no later record.
    pub(super) fn new(connection: UnbufferedServerConnection) -> Result<Self, Error> {
        let (secrets, key_schedule) = connection.dangerous_into_kernel_connection()?;
        let suite = key_schedule.negotiated_cipher_suite();
        Ok(Self {
            write_sequence_number: secrets.tx.0,
            encrypter: create_encrypter(suite, secrets.tx)?,
            write_limit: compute_write_limit(suite),
            decrypter: create_decrypter(suite, secrets.rx.1)?,
            read_sequence_number: secrets.rx.0,
            key_schedule: suite.tls13().map(|_| Box::new(key_schedule)),
            incomplete_record: Vec::new(),
            incomplete_handshake_message: Vec::new(),
            is_input_closed: false,
            is_output_closed: false,
        })
    }

    pub(crate) fn is_input_closed(&self) -> bool {
        self.is_input_closed
    }

    /// Appends the records of `plaintext` to `output`.
    pub(crate) fn encrypt_data(&mut self, plaintext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        for fragment in plaintext.chunks(MAX_PLAINTEXT_SIZE) {
            if self.write_sequence_number >= self.write_limit {
                self.update_write_key(output)?;
            }
            self.encrypt_record(ContentType::ApplicationData, fragment, output)?;
        }
        Ok(())
    }

    pub(crate) fn encrypt_close_notify(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        self.encrypt_alert([WARNING_LEVEL, AlertDescription::CloseNotify.into()], output)
    }

    /// Takes the next bytes from the client, and appends the data of each complete record to `plaintext`.
    /// An error ends the session, and appends an alert to `output`.
    pub(crate) fn decrypt_data(
        &mut self,
        ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let mut input = std::mem::take(&mut self.incomplete_record);
        input.extend_from_slice(ciphertext);
        match self.decrypt_records(&mut input, plaintext) {
            Ok(consumed_size) => {
                if consumed_size < input.len() {
                    input.drain(..consumed_size);
                    self.incomplete_record = input;
                }
                Ok(())
            }
            Err(description) => {
                self.is_input_closed = true;
                self.encrypt_alert([FATAL_LEVEL, description.into()], output)?;
                Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("invalid TLS record: {description:?}"),
                ))
            }
        }
    }

    /// Only the first alert is sent, since it ends the output.
    fn encrypt_alert(&mut self, alert: [u8; 2], output: &mut Vec<u8>) -> io::Result<()> {
        if std::mem::replace(&mut self.is_output_closed, true) {
            return Ok(());
        }
        self.encrypt_record(ContentType::Alert, &alert, output)
    }

    fn encrypt_record(&mut self, typ: ContentType, payload: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let message =
            OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload: payload.into() };
        let record =
            self.encrypter.encrypt(message, self.write_sequence_number).map_err(io::Error::other)?.encode();
        self.write_sequence_number += 1;
        if output.is_empty() {
            *output = record;
        } else {
            output.extend_from_slice(&record);
        }
        Ok(())
    }

    #[cold]
    fn update_write_key(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        let Some(key_schedule) = &mut self.key_schedule else {
            return Err(io::Error::other("the TLS 1.2 key has reached its confidentiality limit"));
        };
        let suite = key_schedule.negotiated_cipher_suite();
        let (sequence_number, secrets) = key_schedule.update_tx_secret().map_err(io::Error::other)?;
        self.encrypt_record(ContentType::Handshake, &KEY_UPDATE, output)?;
        self.encrypter = create_encrypter(suite, (sequence_number, secrets)).map_err(io::Error::other)?;
        (self.write_sequence_number, self.write_limit) = (sequence_number, compute_write_limit(suite));
        Ok(())
    }

    /// Returns the count of bytes of `input` that it has consumed.
    fn decrypt_records(
        &mut self,
        input: &mut [u8],
        plaintext: &mut Vec<u8>,
    ) -> Result<usize, AlertDescription> {
        let mut offset = 0;
        while !self.is_input_closed {
            let Some(size) = parse_record_size(&input[offset..]) else { return Ok(offset) };
            if size > HEADER_SIZE + MAX_CIPHERTEXT_SIZE {
                return Err(AlertDescription::RecordOverflow);
            }
            let Some(record) = input.get_mut(offset..offset + size) else { return Ok(offset) };
            self.decrypt_record(record, plaintext)?;
            offset += size;
        }
        Ok(input.len())
    }

    fn decrypt_record(&mut self, record: &mut [u8], plaintext: &mut Vec<u8>) -> Result<(), AlertDescription> {
        let (outer_type, version) = (record[0].into(), u16::from_be_bytes([record[1], record[2]]).into());
        if self.key_schedule.is_some() && outer_type != ContentType::ApplicationData {
            return Err(AlertDescription::UnexpectedMessage);
        }
        let message = InboundOpaqueMessage::new(outer_type, version, &mut record[HEADER_SIZE..]);
        let message =
            self.decrypter.decrypt(message, self.read_sequence_number).map_err(|error| match error {
                Error::DecryptError => AlertDescription::BadRecordMac,
                Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
                _ => AlertDescription::UnexpectedMessage,
            })?;
        self.read_sequence_number += 1;
        match (message.typ, message.payload) {
            (ContentType::Handshake, fragment @ [_, ..]) => self.handle_handshake_fragment(fragment)?,
            _ if !self.incomplete_handshake_message.is_empty() => {
                return Err(AlertDescription::UnexpectedMessage);
            }
            (ContentType::ApplicationData, data) => plaintext.extend_from_slice(data),
            // Every alert that a client sends after the handshake precedes its closure.
            (ContentType::Alert, [_, _]) => self.is_input_closed = true,
            _ => return Err(AlertDescription::UnexpectedMessage),
        }
        Ok(())
    }

    /// Accepts only `KeyUpdate`, which must end its record (RFC 8446, section 5.1). TLS 1.2 is not renegotiated.
    fn handle_handshake_fragment(&mut self, fragment: &[u8]) -> Result<(), AlertDescription> {
        let key_schedule = self.key_schedule.as_mut().ok_or(AlertDescription::UnexpectedMessage)?;
        let message = [&std::mem::take(&mut self.incomplete_handshake_message), fragment].concat();
        if !KEY_UPDATE.starts_with(&message) && message != KEY_UPDATE_REQUEST {
            return Err(AlertDescription::UnexpectedMessage);
        }
        if message.len() < KEY_UPDATE.len() {
            self.incomplete_handshake_message = message;
            return Ok(());
        }
        let suite = key_schedule.negotiated_cipher_suite();
        (self.read_sequence_number, self.decrypter) = key_schedule
            .update_rx_secret()
            .and_then(|(sequence_number, secrets)| Ok((sequence_number, create_decrypter(suite, secrets)?)))
            .map_err(|_| AlertDescription::InternalError)?;
        if message == KEY_UPDATE_REQUEST {
            self.write_limit = 0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pelagic_test_support::{TestCertificate, create_client_config};
    use rustls::crypto::aws_lc_rs::cipher_suite::{
        TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, TLS13_AES_128_GCM_SHA256,
    };

    use super::super::TlsAcceptor;
    use super::super::fuzzing::RawClient;
    use super::*;

    fn connect_client(suite: SupportedCipherSuite) -> (RawClient, Session) {
        let TestCertificate { certificate_path, key_path, .. } = &TestCertificate::generate();
        let acceptor = TlsAcceptor::load(certificate_path, key_path).unwrap();
        RawClient::connect(&acceptor, &create_client_config(certificate_path, &[suite]), 1)
    }

    /// Returns the count of records that one byte of data takes.
    fn count_next_records(session: &mut Session) -> io::Result<usize> {
        let mut output = Vec::new();
        session.encrypt_data(b"x", &mut output)?;
        let offsets =
            std::iter::successors(Some(0), |&offset| Some(offset + parse_record_size(&output[offset..])?));
        Ok(offsets.count() - 1)
    }

    #[test]
    fn updates_key_or_fails_at_confidentiality_limit() {
        for suite in [TLS13_AES_128_GCM_SHA256, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256] {
            let (_, mut session) = connect_client(suite);
            session.write_sequence_number = (1 << 24) - 2;
            assert_eq!(count_next_records(&mut session).unwrap(), 1);
            assert_eq!(count_next_records(&mut session).ok(), suite.tls13().map(|_| 2), "T1");
            assert_eq!(session.write_sequence_number == 1, suite.tls13().is_some());
        }
    }

    #[test]
    fn answers_only_a_requested_key_update_however_it_is_fragmented() {
        let (mut client, mut session) = connect_client(TLS13_AES_128_GCM_SHA256);
        for (message, fragment_size, expected_count) in
            [(KEY_UPDATE, 5, 1), (KEY_UPDATE_REQUEST, 5, 2), (KEY_UPDATE_REQUEST, 2, 2)]
        {
            let fragments = message.chunks(fragment_size);
            let mut records = Vec::from_iter(
                fragments.flat_map(|fragment| client.encrypt_record(ContentType::Handshake, fragment)),
            );
            client.update_key();
            records.extend(client.encrypt_record(ContentType::ApplicationData, b"data"));
            let mut plaintext = Vec::new();
            session.decrypt_data(&records, &mut plaintext, &mut Vec::new()).unwrap();
            assert_eq!(plaintext, b"data");
            assert_eq!(
                [(); 2].map(|()| count_next_records(&mut session).unwrap()),
                [expected_count, 1],
                "T2"
            );
        }
    }

    #[test]
    fn refuses_renegotiation_and_other_handshake_messages() {
        for (suite, message) in [
            (TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, &KEY_UPDATE[..]),
            (TLS13_AES_128_GCM_SHA256, &[1, 0, 0, 1, 0]),
            (TLS13_AES_128_GCM_SHA256, &[24, 0, 0, 1, 2]),
            (TLS13_AES_128_GCM_SHA256, &KEY_UPDATE.repeat(2)),
        ] {
            let (mut client, mut session) = connect_client(suite);
            let record = client.encrypt_record(ContentType::Handshake, message);
            let error = session.decrypt_data(&record, &mut Vec::new(), &mut Vec::new()).unwrap_err();
            assert_eq!(error.to_string(), "invalid TLS record: UnexpectedMessage");
        }
    }
}
