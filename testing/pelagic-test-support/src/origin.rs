//! An honest client API server whose certificates the test supplies.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, OnceLock};

use pelagic_certificate::{FinalCertificate, TrustAnchor};
use pelagic_history::History;
use pelagic_http::{ApiError, Host, Server, ServerConfig, async_trait, bind_listener};
use pelagic_progress::{Progress, ProgressRequest};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::TestChain;

/// A host with a fixed status and no epochs.
pub struct StaticHost;

#[async_trait]
impl Host for StaticHost {
    async fn get_status(&self) -> Value {
        json!({"state": "active", "final_height": null, "has_share": true, "round_interval_ms": 500})
    }

    async fn get_progress(&self, _request: ProgressRequest) -> Result<Progress, ApiError> {
        Ok(Progress::default())
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        Err(ApiError::not_found("unknown_epoch", format!("epoch {epoch} is unknown")))
    }

    async fn render_metrics(&self) -> String {
        "origin_up 1\n".into()
    }
}

/// A validator whose committee has exactly its heights, unless the test changes its answers.
pub struct TestValidator {
    chain: TestChain,
    history: OnceLock<Arc<History>>,
    /// The body of `/v1/status`.
    pub status: Mutex<Value>,
    /// Changes each progress document before it is served.
    pub modify_progress: Mutex<fn(&mut Progress)>,
}

#[async_trait]
impl Host for TestValidator {
    async fn get_status(&self) -> Value {
        self.status.lock().unwrap().clone()
    }

    async fn get_progress(&self, request: ProgressRequest) -> Result<Progress, ApiError> {
        let mut progress = self.chain.build_progress(&request, self.history.wait().get_highest_height());
        self.modify_progress.lock().unwrap()(&mut progress);
        Ok(progress)
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        StaticHost.get_epoch(epoch).await
    }

    async fn get_members(&self) -> Result<Value, ApiError> {
        Ok(json!({"epoch": 0, "members": [{"address": self.status.lock().unwrap()["state"]}]}))
    }

    async fn render_metrics(&self) -> String {
        String::new()
    }
}

/// A ready server with an empty history in a temporary directory.
pub struct Origin {
    /// The server.
    pub server: Server,
    /// Its history.
    pub history: Arc<History>,
    /// Its base URL.
    pub url: String,
    /// The directory of `history`.
    pub directory: TempDir,
}

impl Origin {
    /// Starts a server with default settings on a free loopback port.
    pub fn start(anchor: &TrustAnchor) -> Self {
        Self::start_with(anchor, |_| {})
    }

    /// Like [`Self::start`], for an upstream below which a relay becomes ready.
    pub fn start_validator(chain: &TestChain) -> (Self, Arc<TestValidator>) {
        let validator = Arc::new(TestValidator {
            chain: chain.clone(),
            history: OnceLock::new(),
            status: json!({"state": "active", "round_interval_ms": 500}).into(),
            modify_progress: Mutex::new(|_| {}),
        });
        let origin = Self::start_with_host(&chain.anchor, validator.clone(), |_| {});
        validator.history.get_or_init(|| Arc::clone(&origin.history));
        (origin, validator)
    }

    /// Like [`Self::start`], with the settings that `configure` changes.
    pub fn start_with(anchor: &TrustAnchor, configure: impl FnOnce(&mut ServerConfig)) -> Self {
        Self::start_with_host(anchor, Arc::new(StaticHost), configure)
    }

    /// Like [`Self::start_with`], with the documents of `host`.
    pub fn start_with_host(
        anchor: &TrustAnchor,
        host: Arc<dyn Host>,
        configure: impl FnOnce(&mut ServerConfig),
    ) -> Self {
        let mut config = ServerConfig::for_relay(NonZeroUsize::new(2).unwrap());
        config.body_file_directory = Some(std::env::temp_dir());
        config.operator_networks = pelagic_http::LOOPBACK_NETWORKS.to_vec();
        configure(&mut config);
        let directory = TempDir::new().unwrap();
        let history = Arc::new(History::open(&directory, anchor).unwrap());
        let listener = bind_listener(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let server = Server::start(listener, config, host).unwrap();
        server.attach_history(Arc::clone(&history));
        server.set_ready(true);
        Self { url: format!("http://{}", server.get_local_address()), server, history, directory }
    }

    /// Like [`Self::publish_certificates`], but syncs first, as a relay does. No request then waits for the disk.
    pub fn publish_synced_certificates(&self, certificates: &[FinalCertificate]) {
        self.history.insert(certificates).and_then(|()| self.history.sync()).unwrap();
        self.publish_certificates(&[]);
    }

    /// Like [`Self::publish_certificates`], and seals each segment. `certificates` must start one.
    pub fn publish_sealed_certificates(&self, chain: &TestChain, certificates: &[FinalCertificate]) {
        self.publish_certificates(certificates);
        for segment in certificates.chunks_exact(chain.anchor.get_epoch_length() as usize) {
            chain.seal_certificates(segment).write_to(&*self.history).unwrap();
        }
    }

    /// Stores `certificates`, and publishes the highest stored height.
    pub fn publish_certificates(&self, certificates: &[FinalCertificate]) {
        self.history.insert(certificates).unwrap();
        self.server.publish_height(self.history.get_highest_height().unwrap());
    }
}
