//! TLS 1.3 and 1.2 through rustls.
//!
//! rustls runs the handshake, and then hands over its keys. A [`Session`] keeps only those, which takes a fraction of
//! the memory of a rustls connection (journal/design/tls-in-the-relay.md).

mod certificate;
mod ciphers;
#[cfg(any(test, feature = "fuzzing"))]
#[cfg_attr(not(feature = "fuzzing"), expect(dead_code, reason = "the tests use only its client"))]
pub(crate) mod fuzzing;
mod handshake;
mod session;

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{Ticketer, cipher_suite, default_provider, kx_group};

use self::certificate::CertificateFiles;
pub(crate) use self::session::Session;

/// A TLS certificate that follows its files, and the keys of its session tickets.
#[derive(Clone, Debug)]
pub struct TlsAcceptor {
    config: Arc<ServerConfig>,
}

impl TlsAcceptor {
    /// Reads a PEM certificate chain and its key. New connections get the files' new contents within a second of a change.
    pub fn load(certificate_path: &Path, key_path: &Path) -> io::Result<Self> {
        let provider = Arc::new(create_provider());
        let files = CertificateFiles::watch(certificate_path, key_path, Arc::clone(&provider))?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(files);
        config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
        config.ignore_client_order = true;
        config.enable_secret_extraction = true;
        // The client stores a ticket, so resumption takes no memory here.
        config.ticketer = Ticketer::new().map_err(io::Error::other)?;
        config.send_tls13_tickets = 1;
        Ok(Self { config: Arc::new(config) })
    }
}

/// Prefers the cheapest algorithms. All that a relay serves is public, so it offers no post-quantum key exchange.
fn create_provider() -> CryptoProvider {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        cipher_suite::TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
    ];
    // rustls would prefer P-384 wherever it is offered, which doubles the cost of a connection.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { cipher_suites, kx_groups, ..default_provider() }
}
