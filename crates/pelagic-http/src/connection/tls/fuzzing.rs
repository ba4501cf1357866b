//! The body of the fuzz target `tls`, and the in-memory client that it shares with the tests.

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::crypto::cipher::{MessageEncrypter, OutboundPlainMessage};
use rustls::kernel::KernelConnection;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{ClientConfig, ContentType, ProtocolVersion};

use super::ciphers::create_encrypter;
use super::handshake::Handshake;
use super::{Session, TlsAcceptor};

/// A client that can send any record.
pub(super) struct RawClient {
    key_schedule: KernelConnection<ClientConnectionData>,
    encrypter: Box<dyn MessageEncrypter>,
    sequence_number: u64,
}

impl RawClient {
    /// Runs a handshake, whose bytes reach the server in pieces of `chunk_size`.
    pub(super) fn connect(
        acceptor: &TlsAcceptor,
        config: &ClientConfig,
        chunk_size: usize,
    ) -> (Self, Session) {
        let mut config = config.clone();
        config.enable_secret_extraction = true;
        let mut client =
            UnbufferedClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap();
        let (mut handshake, mut server_output, mut buffer) =
            (Handshake::new(acceptor).unwrap(), Vec::new(), [0; 4096]);
        loop {
            let UnbufferedStatus { discard, state } = client.process_tls_records(&mut server_output);
            let mut size = 0;
            match state.unwrap() {
                ConnectionState::EncodeTlsData(mut data) => size = data.encode(&mut buffer).unwrap(),
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::WriteTraffic(_) => break,
                state => panic!("the client is in the state {state:?}"),
            }
            server_output.drain(..discard);
            for chunk in buffer[..size].chunks(chunk_size) {
                handshake.process_input(chunk, &mut server_output).unwrap();
            }
        }
        let (secrets, key_schedule) = client.dangerous_into_kernel_connection().unwrap();
        let sequence_number = secrets.tx.0;
        let encrypter = create_encrypter(key_schedule.negotiated_cipher_suite(), secrets.tx).unwrap();
        (Self { key_schedule, encrypter, sequence_number }, handshake.into_session().unwrap().0)
    }

    pub(super) fn encrypt_record(&mut self, typ: ContentType, payload: &[u8]) -> Vec<u8> {
        let message =
            OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload: payload.into() };
        self.sequence_number += 1;
        self.encrypter.encrypt(message, self.sequence_number - 1).unwrap().encode()
    }

    /// Has no effect in TLS 1.2.
    pub(super) fn update_key(&mut self) {
        if let Ok(secrets) = self.key_schedule.update_tx_secret() {
            self.sequence_number = 0;
            self.encrypter = create_encrypter(self.key_schedule.negotiated_cipher_suite(), secrets).unwrap();
        }
    }
}

/// Gives `input` to a new handshake, which must not complete. Then reads it as a chunk size and a list of records, each
/// an operation, a length and a payload. The session must yield a prefix of their data, and none from a forged record on.
pub fn check_tls(acceptor: &TlsAcceptor, client_config: &ClientConfig, input: &[u8]) {
    assert!(!Handshake::new(acceptor).unwrap().process_input(input, &mut Vec::new()).unwrap_or(false));
    let [chunk_size, script @ ..] = input else { return };
    let (chunk_size, mut script) = (usize::from(*chunk_size) + 1, script);
    let (mut client, mut session) = RawClient::connect(acceptor, client_config, chunk_size);
    let (mut records, mut expected, mut is_forged, mut has_only_data) = (Vec::new(), Vec::new(), false, true);
    while let [operation, size, rest @ ..] = script {
        let payload;
        (payload, script) = rest.split_at(rest.len().min(usize::from(*size)));
        let types = [
            ContentType::ApplicationData,
            ContentType::Handshake,
            ContentType::Alert,
            ContentType::ChangeCipherSpec,
        ];
        let typ = types[usize::from(operation % 4)];
        let mut record = client.encrypt_record(typ, payload);
        if operation & 4 != 0 {
            client.update_key();
        }
        if operation & 8 != 0 {
            *record.last_mut().unwrap() ^= 1;
            is_forged = true;
        }
        if typ == ContentType::ApplicationData && !is_forged {
            expected.extend_from_slice(payload);
        }
        has_only_data &= operation % 16 == 0;
        records.extend(record);
    }
    let (mut plaintext, mut output) = (Vec::new(), Vec::new());
    let result = records
        .chunks(chunk_size)
        .try_for_each(|chunk| session.decrypt_data(chunk, &mut plaintext, &mut output));
    assert!(expected.starts_with(&plaintext));
    assert!(!has_only_data || (result.is_ok() && plaintext == expected));
    assert!(!is_forged || session.is_input_closed());
    assert_eq!(result.is_err(), !output.is_empty(), "only an error is answered");
}
