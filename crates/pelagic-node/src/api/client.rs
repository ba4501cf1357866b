//! What a validator contributes to the client API: status, readiness, members, evidence, epochs and metrics.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pelagic_http::{ApiError, Host, encode_metrics};
use pelagic_progress::{ClientUrls, Hex, Progress, ProgressRequest, SignedClientUrl, is_valid_client_url};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::{EvidenceId, Genesis, Store, list_evidence, read_epoch_report, read_evidence};
use pelagic_storage::DataDirectory;
use pelagic_transport::{Credentials, PeerMonitor};
use pelagic_types::identifiers::ControlLogId;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::NodeError;
use crate::api::chain_clock::ChainClock;
use crate::diagnostics::{
    Diagnosis, DiagnosisCollector, HealthMonitor, MemberProber, VAULT_FAILING, VAULT_MESSAGE,
};
use crate::runtime::challenges::Challenges;
use crate::runtime::commands::{DriverHandle, Stopped};
use crate::telemetry::heights::HeightLog;
use crate::telemetry::metrics::Metrics;

/// How long the protocol thread may take to answer before `/healthz` and `/readyz` fail.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(3);
const MEMBER_METRICS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ClientApiHost {
    pub(crate) driver: DriverHandle,
    pub(crate) directory: Arc<DataDirectory>,
    /// Tells `pelagic decommission` which directory the status describes.
    pub(crate) directory_id: String,
    /// Where a read-only `first-start.json` would remain.
    pub(crate) first_start_path: PathBuf,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) heights: Arc<HeightLog>,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_clock: Arc<ChainClock>,
    pub(crate) health_monitor: Arc<HealthMonitor>,
    pub(crate) prober: Arc<MemberProber>,
    pub(crate) challenges: Arc<Challenges>,
    pub(crate) monitor: Arc<PeerMonitor>,
    pub(crate) credentials: Arc<Credentials>,
    /// Serializes the reads of stored documents, each of which may load a committee into memory.
    pub(crate) read_lock: Mutex<()>,
}

/// Returns the body of `/v1/evidence` for `store`.
pub fn describe_evidence(store: &dyn Store) -> io::Result<Value> {
    let describe_id = |id: EvidenceId| {
        let mut item = json!(id);
        item["id"] = id.to_string().into();
        item
    };
    Ok(json!({"evidence": Vec::from_iter(list_evidence(store)?.into_iter().map(describe_id))}))
}

impl ClientApiHost {
    /// Runs `read` on a blocking thread. An error stops the node.
    async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn Store, &Genesis) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Stopped> {
        let _guard = self.read_lock.lock().await;
        let (directory, genesis) = (self.directory.clone(), self.genesis.clone());
        let result = tokio::task::spawn_blocking(move || read(&*directory, &genesis)).await;
        result.map_err(|_| Stopped)?.map_err(|error| {
            self.driver.stop_node(Err(NodeError::Storage(error)));
            Stopped
        })
    }

    async fn diagnose_with_timeout(&self) -> Result<Arc<Diagnosis>, ApiError> {
        let diagnosis = timeout(HEALTH_TIMEOUT, self.health_monitor.diagnose_node()).await.map_err(|_| {
            ApiError::unavailable(
                "unresponsive",
                format!("the protocol thread did not answer within {HEALTH_TIMEOUT:?}"),
            )
        })?;
        Ok(diagnosis?)
    }
}

#[pelagic_http::async_trait]
impl Host for ClientApiHost {
    async fn get_status(&self) -> Value {
        let result = timeout(HEALTH_TIMEOUT, self.health_monitor.diagnose_node()).await;
        let mut status = match &result {
            Ok(Ok(diagnosis)) => json!(diagnosis.status),
            Ok(Err(Stopped)) => json!({"state": "stopping", "problems": []}),
            Err(_) => {
                json!({"state": "unresponsive", "problems": [{"code": "unresponsive", "message": "the protocol thread does not answer"}]})
            }
        };
        let diagnosis = result.ok().and_then(Result::ok);
        status["connected_peers"] =
            diagnosis.as_ref().map_or(0, |diagnosis| diagnosis.connected_peer_count).into();
        if let Some(diagnosis) = &diagnosis {
            status["problems"] = json!(diagnosis.problems);
            status["reachable_members"] = json!(diagnosis.reachable_count);
            status["finality_lag_ms"] = json!(diagnosis.finality_lag.as_millis());
            status["max_block_interval_ms"] = json!(diagnosis.max_block_interval.as_millis());
        }
        // An upgrade or an error has ended the protocol thread, and the process awaits the vault.
        if diagnosis.is_none() && self.directory.is_vault_failing() {
            status["problems"] = json!([{"code": VAULT_FAILING, "message": VAULT_MESSAGE}]);
        }
        // M6: that file would give the floor 0 to a start with new volumes.
        if status["can_delete_data"] == true && self.first_start_path.try_exists().unwrap_or(true) {
            status["can_delete_data"] = false.into();
        }
        status["data_directory_id"] = json!(self.directory_id);
        status["round_interval_ms"] = json!(self.genesis.schedule.round_interval.as_millis());
        if let Some(genesis_time_ms) = self
            .chain_clock
            .estimate_genesis_time_ms(status["final_height"].as_u64(), std::time::SystemTime::now())
        {
            status["genesis_time_ms"] = genesis_time_ms.into();
        }
        status
    }

    async fn get_progress(&self, request: ProgressRequest) -> Result<Progress, ApiError> {
        let proofs = self.challenges.handle_request(&request);
        let diagnosis = self.diagnose_with_timeout().await?;
        Ok(Progress {
            final_height: diagnosis.status.final_height,
            live_age_ms: diagnosis.follows_chain().then_some(0),
            is_partitioned: diagnosis.is_partitioned,
            proofs,
        })
    }

    async fn get_client_urls(&self) -> Result<ClientUrls, ApiError> {
        let own = self.credentials.client_url.clone().map(|url| (self.credentials.get_peer_id(), url));
        let peers = self.monitor.list_peers().await.into_iter().filter(|peer| peer.is_connected);
        let announced = peers.filter_map(|peer| Some((peer.id, *peer.announcement?.client_url?)));
        let urls = announced.chain(own).filter(|(_, (url, _))| is_valid_client_url(url));
        let client_urls = urls
            .map(|(peer, (url, signature))| SignedClientUrl {
                transport_key: Hex(peer.0),
                url,
                signature: Hex(signature),
            })
            .collect();
        Ok(ClientUrls { client_urls })
    }

    async fn check_health(&self) -> Result<(), ApiError> {
        if self.directory.can_restart_lose_secrets() {
            return Ok(());
        }
        self.diagnose_with_timeout().await.map(drop)
    }

    async fn check_readiness(&self) -> Result<(), ApiError> {
        let diagnosis = self.diagnose_with_timeout().await?;
        diagnosis
            .problems
            .iter()
            .find(|problem| problem.affects_readiness())
            .map_or(Ok(()), |problem| Err(ApiError::unavailable(problem.code, problem.message.clone())))
    }

    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError> {
        let final_height = self.diagnose_with_timeout().await?.status.final_height;
        let read_report = move |store: &dyn Store, genesis: &Genesis| {
            Ok(match read_epoch_report(store, &genesis.schedule, epoch, final_height)? {
                Some(report) => Ok(json!(report)),
                None if epoch < u64::MAX && LogFile::has_blob(store, ControlLogId::from_epoch(epoch))? => {
                    let message = format!("the record of epoch {epoch} is still being fetched; retry later");
                    Err(ApiError::unavailable("history_unavailable", message))
                }
                None => Err(ApiError::not_found(
                    "unknown_epoch",
                    format!("this node has no record of epoch {epoch}"),
                )),
            })
        };
        self.read_store(read_report).await?
    }

    async fn get_members(&self) -> Result<Value, ApiError> {
        Ok(json!(*self.prober.list_members().await?))
    }

    async fn explain_height(&self, height: u64) -> Result<Value, ApiError> {
        self.heights.find_record(height).map(|record| json!(record)).ok_or_else(|| {
            let message = format!(
                "this process has no record of height {height}: it took no part in it, the height is open and not yet \
                 slow, or it is too old"
            );
            ApiError::not_found("unknown_height", message)
        })
    }

    async fn get_evidence(&self) -> Result<Value, ApiError> {
        Ok(self.read_store(|store, _| describe_evidence(store)).await?)
    }

    async fn get_proof(&self, id: &str) -> Result<Value, ApiError> {
        let create_error = || {
            ApiError::not_found(
                "unknown_evidence",
                "this node has no such evidence, or no certificate of its epoch yet",
            )
        };
        let id = EvidenceId::parse(id).ok_or_else(create_error)?;
        let document = self.read_store(move |store, genesis| read_evidence(store, genesis, id)).await?;
        Ok(json!(document.ok_or_else(create_error)?))
    }

    async fn render_metrics(&self) -> String {
        self.metrics.render_text(self.diagnose_with_timeout().await.ok().map(DiagnosisCollector))
    }

    async fn render_member_metrics(&self) -> String {
        let mut registry = Registry::default();
        // `render_metrics` has just waited for the protocol thread.
        if let Ok(Ok(members)) = timeout(MEMBER_METRICS_TIMEOUT, self.prober.describe_members()).await {
            registry.register_collector(Box::new(members));
        }
        encode_metrics(&registry)
    }
}
