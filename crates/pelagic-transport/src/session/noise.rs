//! Adapts the primitives of `pelagic-crypto` to `snow`, which is built without any of its own.

use pelagic_crypto::aead::{self, KEY_SIZE, NONCE_SIZE, TAG_SIZE};
use pelagic_crypto::hmac::{Hmac, compute_hmac};
use pelagic_crypto::sha256::Sha256;
use pelagic_crypto::x25519::X25519SecretKey;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error, HandshakeState};
use zeroize::Zeroizing;

const PROTOCOL_NAME: &str = "Noise_XX_25519_ChaChaPoly_SHA256";

/// An X25519 key pair.
#[derive(Clone, Default)]
pub struct KeyPair {
    secret_key: Zeroizing<[u8; 32]>,
    pub(crate) public_key: [u8; 32],
}

impl KeyPair {
    /// Derives the public key of `secret_key`.
    pub fn new(secret_key: &X25519SecretKey) -> Self {
        Self { secret_key: secret_key.to_bytes(), public_key: secret_key.derive_public_key() }
    }

    /// Starts an HMAC under a key for `domain`, which only a holder of the secret key can derive.
    pub(crate) fn create_hmac(&self, domain: &[u8]) -> Hmac {
        Hmac::new(&*Zeroizing::new(compute_hmac(domain, &*self.secret_key)))
    }
}

/// Starts a Noise XX handshake with the static key `key_pair`.
pub(crate) fn start_handshake(
    key_pair: &KeyPair,
    prologue: &[u8],
    is_initiator: bool,
) -> Result<HandshakeState, Error> {
    let builder = create_noise_builder(PROTOCOL_NAME, Some(key_pair))?.prologue(prologue)?;
    if is_initiator { builder.build_initiator() } else { builder.build_responder() }
}

/// Returns a builder for `protocol_name`, which must end in `25519_ChaChaPoly_SHA256`, with the static key `key_pair`.
pub fn create_noise_builder<'a>(
    protocol_name: &str,
    key_pair: Option<&'a KeyPair>,
) -> Result<Builder<'a>, Error> {
    let resolver = Resolver { static_public_key: key_pair.map(|pair| pair.public_key).unwrap_or_default() };
    let builder = Builder::with_resolver(protocol_name.parse()?, Box::new(resolver));
    match key_pair {
        Some(key_pair) => builder.local_private_key(&*key_pair.secret_key),
        None => Ok(builder),
    }
}

/// Resolves the primitives of [`PROTOCOL_NAME`].
struct Resolver {
    static_public_key: [u8; 32],
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(KeyPair { public_key: self.static_public_key, ..KeyPair::default() }))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Hasher(Sha256::new())))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(CipherKey::default()))
    }
}

struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Error> {
        getrandom::fill(output).map_err(|_| Error::Rng)
    }
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        self.public_key.len()
    }

    fn priv_len(&self) -> usize {
        self.secret_key.len()
    }

    /// Only the static key is set, and `Resolver` has supplied its `public_key`.
    fn set(&mut self, secret_key: &[u8]) {
        self.secret_key.copy_from_slice(secret_key);
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), Error> {
        let mut secret_key = Zeroizing::new([0; 32]);
        rng.try_fill_bytes(&mut *secret_key)?;
        *self = Self::new(&X25519SecretKey::from_bytes(*secret_key));
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key
    }

    fn privkey(&self) -> &[u8] {
        &*self.secret_key
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        let public_key = public_key.first_chunk().ok_or(Error::Dh)?;
        let secret_key = X25519SecretKey::from_bytes(*self.secret_key);
        let shared_secret = secret_key.compute_shared_secret(public_key).ok_or(Error::Dh)?;
        output[..shared_secret.len()].copy_from_slice(&*shared_secret);
        Ok(())
    }
}

struct Hasher(Sha256);

impl Hash for Hasher {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0 = Sha256::new();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, output: &mut [u8]) {
        output[..32].copy_from_slice(&std::mem::replace(&mut self.0, Sha256::new()).finalize());
    }
}

#[derive(Default)]
struct CipherKey(Zeroizing<[u8; KEY_SIZE]>);

/// Noise, section 12.3: 32 zero bits, then the little-endian counter.
fn encode_nonce(counter: u64) -> [u8; NONCE_SIZE] {
    let mut nonce = [0; NONCE_SIZE];
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    nonce
}

impl Cipher for CipherKey {
    fn name(&self) -> &'static str {
        "ChaChaPoly"
    }

    fn set(&mut self, key: &[u8; KEY_SIZE]) {
        *self.0 = *key;
    }

    fn encrypt(&self, counter: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        let (data, remainder) = output.split_at_mut(plaintext.len());
        data.copy_from_slice(plaintext);
        let tag = aead::encrypt_in_place(&self.0, &encode_nonce(counter), associated_data, data);
        remainder[..TAG_SIZE].copy_from_slice(&tag);
        plaintext.len() + TAG_SIZE
    }

    fn decrypt(
        &self,
        counter: u64,
        associated_data: &[u8],
        message: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let (ciphertext, tag) = message.split_last_chunk().ok_or(Error::Decrypt)?;
        let data = output.get_mut(..ciphertext.len()).ok_or(Error::Decrypt)?;
        data.copy_from_slice(ciphertext);
        aead::decrypt_in_place(&self.0, &encode_nonce(counter), associated_data, data, tag)
            .map_err(|_| Error::Decrypt)?;
        Ok(ciphertext.len())
    }
}
