//! The state that the clients of one thread share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context as _, Result};
use pelagic_certificate::Certificate;
use pelagic_client::Endpoint;

use super::Plan;
use crate::load::histogram::Histogram;
use crate::load::report::Report;

pub struct Context {
    pub plan: Plan,
    pub servers: Vec<Server>,
    /// The latest height known to be final.
    pub latest_height: Cell<u64>,
    pub report: RefCell<Report>,
    /// The delivery latency of each height that was due in the window.
    pub deliveries: RefCell<BTreeMap<u64, Histogram>>,
    pub read_buffer: RefCell<Vec<u8>>,
    verified: RefCell<HashMap<Vec<u8>, Position>>,
}

pub struct Server {
    pub endpoint: Endpoint,
    pub address: SocketAddr,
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
        Ok(Self {
            servers: plan.urls.iter().map(|url| resolve_server(url)).collect::<Result<_>>()?,
            plan,
            latest_height: Cell::new(latest_height),
            report: RefCell::default(),
            deliveries: RefCell::default(),
            read_buffer: RefCell::new(vec![0; 64 * 1024]),
            verified: RefCell::default(),
        })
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
    let address = endpoint
        .to_string()
        .trim_start_matches("http://")
        .to_socket_addrs()
        .ok()
        .and_then(|mut all| all.next());
    let address = address.with_context(|| format!("cannot resolve {endpoint} as http://HOST:PORT"))?;
    Ok(Server { endpoint, address })
}
