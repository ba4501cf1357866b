//! Turns the secrets that rustls exports into its record ciphers.

use aws_lc_rs::aead::{self, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter, Nonce,
    OutboundPlainMessage, make_tls13_aad,
};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, SupportedCipherSuite};

struct TrafficKey {
    algorithm: &'static aead::Algorithm,
    key: AeadKey,
    iv: Iv,
}

impl TrafficKey {
    fn new(secrets: ConnectionTrafficSecrets) -> Result<Self, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(Error::General("the cipher is unsupported".into())),
        };
        Ok(Self { algorithm, key, iv })
    }
}

/// Decrypts TLS 1.3. A subscriber rarely sends, so the key is expanded per record, which saves 600 bytes.
impl MessageDecrypter for TrafficKey {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        sequence_number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let key = UnboundKey::new(self.algorithm, self.key.as_ref()).map_err(|_| Error::DecryptError)?;
        let nonce = aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, sequence_number).0);
        let aad = Aad::from(make_tls13_aad(message.payload.len()));
        let plaintext = LessSafeKey::new(key).open_in_place(nonce, aad, &mut message.payload);
        let size = plaintext.map_err(|_| Error::DecryptError)?.len();
        message.payload.truncate(size);
        message.into_tls13_unpadded_message()
    }
}

/// Returns an encrypter whose next record has `sequence_number`.
pub(super) fn create_encrypter(
    suite: SupportedCipherSuite,
    (sequence_number, secrets): (u64, ConnectionTrafficSecrets),
) -> Result<Box<dyn MessageEncrypter>, Error> {
    let TrafficKey { key, iv, .. } = TrafficKey::new(secrets)?;
    let mut encrypter = match suite {
        SupportedCipherSuite::Tls13(suite) => suite.aead_alg.encrypter(key, iv),
        SupportedCipherSuite::Tls12(suite) => {
            let (fixed_iv, explicit_nonce) =
                iv.as_ref().split_at(suite.aead_alg.key_block_shape().fixed_iv_len);
            suite.aead_alg.encrypter(key, fixed_iv, explicit_nonce)
        }
    };
    if sequence_number > 0 {
        // AWS-LC checks that nonces increase, and takes the first that it sees for that of record 0.
        // The handshake has used that nonce, so this result must never be sent.
        let (typ, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
        drop(encrypter.encrypt(OutboundPlainMessage { typ, version, payload: [].as_slice().into() }, 0)?);
    }
    Ok(encrypter)
}

pub(super) fn create_decrypter(
    suite: SupportedCipherSuite,
    secrets: ConnectionTrafficSecrets,
) -> Result<Box<dyn MessageDecrypter>, Error> {
    let key = TrafficKey::new(secrets)?;
    Ok(match suite {
        SupportedCipherSuite::Tls13(_) => Box::new(key),
        SupportedCipherSuite::Tls12(suite) => {
            let fixed_iv = &key.iv.as_ref()[..suite.aead_alg.key_block_shape().fixed_iv_len];
            suite.aead_alg.decrypter(key.key, fixed_iv)
        }
    })
}
