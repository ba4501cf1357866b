//! A self-signed certificate, and a blocking TLS client that trusts it.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pelagic_http::TlsAcceptor;
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, SupportedCipherSuite};
use tempfile::TempDir;

use crate::TIMEOUT;

/// A blocking TLS connection.
pub type TlsStream = StreamOwned<ClientConnection, TcpStream>;

/// The files of a P-256 certificate for `localhost` and `127.0.0.1`.
pub struct TestCertificate {
    /// The PEM certificate, which is also its own root.
    pub certificate_path: PathBuf,
    /// The PEM key.
    pub key_path: PathBuf,
    _directory: TempDir,
}

impl TestCertificate {
    /// Writes a new certificate to a temporary directory.
    pub fn generate() -> Self {
        let directory = TempDir::new().unwrap();
        let [certificate_path, key_path] =
            ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap();
        let parameters = CertificateParams::new(["localhost".into(), "127.0.0.1".into()]).unwrap();
        fs::write(&certificate_path, parameters.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(&key_path, key.serialize_pem()).unwrap();
        Self { certificate_path, key_path, _directory: directory }
    }

    /// Returns the value for `ServerConfig::tls`.
    pub fn load_acceptor(&self) -> TlsAcceptor {
        TlsAcceptor::load(&self.certificate_path, &self.key_path).unwrap()
    }
}

/// Returns the settings of a client that trusts only the certificate at `root_path`, and offers only `cipher_suites`.
pub fn create_client_config(root_path: &Path, cipher_suites: &[SupportedCipherSuite]) -> Arc<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(root_path).unwrap()).unwrap();
    let mut provider = CryptoProvider { cipher_suites: cipher_suites.to_vec(), ..default_provider() };
    // The order of a browser.
    provider.kx_groups.sort_by_key(|group| group.name() == rustls::NamedGroup::secp384r1);
    let versions = Vec::from_iter(cipher_suites.iter().map(SupportedCipherSuite::version));
    let builder = ClientConfig::builder_with_provider(provider.into()).with_protocol_versions(&versions);
    builder.unwrap().with_root_certificates(roots).with_no_client_auth().into()
}

/// Connects to `address`. The first read or write runs the handshake.
pub fn connect_tls(address: SocketAddr, config: &Arc<ClientConfig>) -> TlsStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    StreamOwned::new(ClientConnection::new(Arc::clone(config), address.ip().into()).unwrap(), socket)
}
