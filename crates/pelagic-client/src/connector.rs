//! Opens connections: TCP, and TLS with the `https` feature.

#[cfg(feature = "https")]
use std::sync::{Arc, LazyLock};

#[cfg(feature = "https")]
use rustls::{ClientConfig, RootCertStore};

use crate::tcp_connector::TcpConnector;

#[cfg(feature = "https")]
pub(crate) type Connector = hyper_rustls::HttpsConnector<TcpConnector>;
#[cfg(not(feature = "https"))]
pub(crate) type Connector = TcpConnector;

/// The system's root certificates, or those in `SSL_CERT_FILE`.
#[cfg(feature = "https")]
static SYSTEM_ROOTS: LazyLock<Arc<RootCertStore>> = LazyLock::new(|| {
    let loaded = rustls_native_certs::load_native_certs();
    for error in loaded.errors {
        tracing::warn!(%error, "cannot load TLS root certificates");
    }
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(loaded.certs);
    Arc::new(roots)
});

/// Fails if `base_url` needs TLS, and there is no root certificate to verify its server with.
#[cfg(feature = "https")]
pub(crate) fn check_root_certificates(base_url: &str) -> Result<(), crate::EndpointError> {
    if base_url.starts_with("https:") && SYSTEM_ROOTS.is_empty() {
        return Err(crate::EndpointError::NoRootCertificates);
    }
    Ok(())
}

#[cfg(feature = "https")]
pub(crate) fn create_connector(base_url: &str, tcp_connector: TcpConnector) -> Connector {
    let roots = if base_url.starts_with("https:") {
        Arc::clone(&SYSTEM_ROOTS)
    } else {
        RootCertStore::empty().into()
    };
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    // The first key shares then include X25519, as a browser's do, and a relay needs no further round trip.
    provider.kx_groups.sort_by_key(|group| group.name() == rustls::NamedGroup::secp384r1);
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default TLS versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    (tcp_connector, config).into()
}

#[cfg(not(feature = "https"))]
pub(crate) fn create_connector(_base_url: &str, tcp_connector: TcpConnector) -> Connector {
    tcp_connector
}
