//! The state that the clients of one thread share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::{Context as _, Result};
use pelagic_certificate::Certificate;
use pelagic_client::Endpoint;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{default_provider, kx_group};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, RootCertStore};
use rustls_native_certs::{load_certs_from_paths, load_native_certs};
use tungstenite::http::Uri;

use super::Plan;
use crate::load::histogram::Histogram;
use crate::load::report::Report;

/// The size of a client's ticket cache. rustls keeps 8 per server, and the tickets of one server fewer than fit.
const MAX_TICKET_COUNT: usize = 24;

pub struct Context {
    pub plan: Plan,
    pub servers: Vec<Server>,
    /// The latest height known to be final.
    pub latest_height: Cell<u64>,
    pub report: RefCell<Report>,
    /// The delivery latency of each height that was due in the window, for gapless subscribers that lost no stream.
    pub deliveries: RefCell<BTreeMap<u64, Histogram>>,
    pub read_buffer: RefCell<Vec<u8>>,
    tls_config: ClientConfig,
    verified: RefCell<HashMap<Vec<u8>, Position>>,
}

pub struct Server {
    pub endpoint: Endpoint,
    pub address: SocketAddr,
    /// `None` without TLS.
    pub tls_name: Option<ServerName<'static>>,
}

#[derive(Clone, Copy)]
pub struct Position {
    pub height: u64,
    pub round: u64,
}

/// Why a request or a stream ended.
pub enum Failure {
    /// The server sent a wrong answer.
    Violation(String),
    /// The server refused, or the connection failed.
    Error(String),
}

impl<E: std::error::Error> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Error(error.to_string())
    }
}

impl Context {
    pub fn new(plan: Plan, latest_height: u64) -> Result<Self> {
        let path = plan.root_certificate_path.as_deref();
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(
            path.map_or_else(load_native_certs, |_| load_certs_from_paths(path, None)).certs,
        );
        // Every server then does the same key exchange.
        let provider = CryptoProvider { kx_groups: vec![kx_group::X25519], ..default_provider() };
        let builder =
            ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
        Ok(Self {
            tls_config: builder.with_root_certificates(roots).with_no_client_auth(),
            servers: plan.urls.iter().map(|url| resolve_server(url)).collect::<Result<_>>()?,
            plan,
            latest_height: Cell::new(latest_height),
            report: RefCell::default(),
            deliveries: RefCell::default(),
            read_buffer: RefCell::new(vec![0; 64 * 1024]),
            verified: RefCell::default(),
        })
    }

    /// Returns the TLS settings of a new client, which has no session ticket.
    pub fn create_tls_config(&self) -> Arc<ClientConfig> {
        let mut config = self.tls_config.clone();
        config.resumption = Resumption::in_memory_sessions(MAX_TICKET_COUNT);
        config.into()
    }

    /// Checks that `data` is a final certificate. Only the first copy of the same bytes costs pairings.
    pub fn verify_certificate(&self, data: &[u8]) -> Result<Position, Failure> {
        if let Some(position) = self.verified.borrow().get(data) {
            return Ok(*position);
        }
        let anchor = &self.plan.anchor;
        let certificate =
            Certificate::parse(data, anchor).and_then(|certificate| certificate.verify_final(anchor));
        let body = certificate.map_err(|error| Failure::Violation(error.to_string()))?.into_inner().body;
        let position = Position { height: body.height, round: body.round };
        self.verified.borrow_mut().insert(data.to_vec(), position);
        Ok(position)
    }

    /// Like [`Self::verify_certificate`], and checks that the height is `expected`.
    pub fn verify_height(&self, data: &[u8], expected: u64) -> Result<Position, Failure> {
        match self.verify_certificate(data)? {
            position if position.height == expected => Ok(position),
            Position { height, .. } => {
                Err(Failure::Violation(format!("received height {height}; expected {expected}")))
            }
        }
    }

    pub fn record_failure(&self, failure: Failure) {
        let report = &mut *self.report.borrow_mut();
        let (counts, message) = match failure {
            Failure::Violation(message) => (&mut report.violations, message),
            Failure::Error(message) => (&mut report.errors, message),
        };
        *counts.entry(message).or_default() += 1;
    }
}

fn resolve_server(url: &str) -> Result<Server> {
    let endpoint: Endpoint = url.parse()?;
    let uri: Uri = endpoint.to_string().parse()?;
    let (host, has_tls) =
        (uri.host().unwrap_or_default().trim_matches(['[', ']']), uri.scheme_str() == Some("https"));
    let port = uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
    let address = (host, port).to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let address = address.with_context(|| format!("cannot resolve {endpoint}"))?;
    let tls_name = has_tls.then(|| ServerName::try_from(host.to_owned())).transpose()?;
    Ok(Server { endpoint, address, tls_name })
}
