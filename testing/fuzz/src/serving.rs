//! The bytes that clients send to a relay.

use std::sync::{Arc, LazyLock};

use pelagic_http::TlsAcceptor;
use pelagic_test_support::{TestCertificate, create_client_config};
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, TLS13_AES_128_GCM_SHA256,
};
use rustls::{ClientConfig, ClientConnection};

use crate::Seed;

/// A server, and its clients of TLS 1.3 and 1.2.
static ENDPOINTS: LazyLock<(TlsAcceptor, [Arc<ClientConfig>; 2])> = LazyLock::new(|| {
    let certificate = TestCertificate::generate();
    let suites = [TLS13_AES_128_GCM_SHA256, TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256];
    (
        certificate.load_acceptor(),
        suites.map(|suite| create_client_config(&certificate.certificate_path, &[suite])),
    )
});

/// Runs [`pelagic_http::check_tls`] with both versions of TLS.
pub fn check_tls(input: &[u8]) {
    let (acceptor, client_configs) = &*ENDPOINTS;
    client_configs.iter().for_each(|config| pelagic_http::check_tls(acceptor, config, input));
}

pub(crate) fn generate_seeds() -> Vec<Seed> {
    let client_hellos = ENDPOINTS.1.iter().map(|config| {
        let (mut bytes, name) = (Vec::new(), "localhost".try_into().unwrap());
        ClientConnection::new(Arc::clone(config), name).unwrap().write_tls(&mut bytes).unwrap();
        ("tls", bytes)
    });
    // Data, a key update, data and close_notify.
    let records = b"\x07\x00\x02ab\x05\x05\x18\x00\x00\x01\x01\x00\x01c\x02\x02\x01\x00";
    // A query in two fragments around a ping, and a close frame. The masks are zero.
    let frames =
        b"\x02\x01\x85\0\0\0\0from=\x89\x81\0\0\0\0p\x80\x93\0\0\0\x001&min_interval_ms=5\x88\x80\0\0\0\0";
    client_hellos.chain([("tls", records.to_vec()), ("websocket", frames.to_vec())]).collect()
}
