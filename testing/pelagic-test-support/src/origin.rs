//! An honest client API server whose certificates the test supplies.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;

use pelagic_certificate::{FinalCertificate, TrustAnchor};
use pelagic_history::History;
use pelagic_http::{ApiError, Host, Server, ServerConfig, async_trait, bind_listener};
use serde_json::{Value, json};
use tempfile::TempDir;

/// A host with a fixed status and no epochs.
pub struct StaticHost;

#[async_trait]
impl Host for StaticHost {
    async fn get_status(&self) -> Value {
        json!({"state": "active", "final_height": null, "has_share": true, "round_interval_ms": 500})
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        Err(ApiError::not_found("unknown_epoch", format!("epoch {epoch} is unknown")))
    }

    async fn render_metrics(&self) -> String {
        "origin_up 1\n".into()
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

    /// Stores `certificates`, and publishes the highest stored height.
    pub fn publish_certificates(&self, certificates: &[FinalCertificate]) {
        self.history.insert(certificates).unwrap();
        self.server.publish_height(self.history.get_highest_height().unwrap());
    }
}
