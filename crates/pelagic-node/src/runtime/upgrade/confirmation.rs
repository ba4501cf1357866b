//! The successor's side of a scheduled upgrade: it converts no data until a final certificate justifies the switch.
//!
//! Release 0.2 switches on a certificate that it has not stored. Without that certificate the node cannot make its
//! peers follow, and neither wire version may have a quorum. So it must remain able to run the preceding release.

use std::collections::BTreeSet;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::FinalCertificate;
use pelagic_http::{ApiError, Host, Server, ServerConfig};
use pelagic_protocol::types::log_file::LogFile;
use pelagic_protocol::{Genesis, IdentityKeys, UpgradeSchedule, read_epoch_report};
use pelagic_storage::{DataDirectory, UpgradeRecord};
use pelagic_transport::{
    Credentials, KeyPair, Version, accept_connection, fetch_announced_certificate,
    receive_announced_certificate,
};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

use super::membership::{MembershipProver, read_highest_certificate};
use crate::runtime::commands::Command;
use crate::telemetry::warnings::{Problem, Warnings};
use crate::{NodeConfig, NodeError};

const PROBLEM_CODE: &str = "upgrade_unconfirmed";
/// After this, the process exits, so that its service manager starts the preceding release again.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// No connection is accepted while this many handshakes run, in either direction.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// Below that of every release, so that each peer announces its certificate.
const PROBE_WIRE_VERSION: u32 = 0;

/// A start on a data directory that a preceding release wrote last.
pub(crate) struct Confirmation<'a> {
    pub(crate) config: &'a NodeConfig,
    /// Whether the `upgrade_height` of `config` concerns a later release than this one.
    pub(crate) has_pending_upgrade: bool,
    pub(crate) directory: &'a Arc<DataDirectory>,
    pub(crate) genesis: &'a Genesis,
    pub(crate) keys: &'a IdentityKeys,
    pub(crate) client_listener: &'a TcpListener,
    pub(crate) peer_listener: &'a TcpListener,
}

impl Confirmation<'_> {
    /// After a scheduled switch, stores a final certificate at or above its height, from the disk or from a peer.
    /// Returns `false` if one of `commands` stops the node first.
    pub(crate) async fn confirm_switch(
        self,
        commands: &mut mpsc::UnboundedReceiver<Command>,
    ) -> Result<bool, NodeError> {
        let path = &self.config.data_directory;
        let record = UpgradeRecord::read_from(path)?;
        if record.as_ref().is_some_and(|record| {
            record.get_next_wire_version() >= self.config.wire_version
                && record.decode_certificate().is_some()
        }) {
            // The preceding release has stored the certificate, which is below a mistyped `upgrade_height`, if any.
            return Ok(true);
        }
        let recorded_height = record.map(|record| record.final_height);
        let configured_height = if self.has_pending_upgrade { None } else { self.config.upgrade_height };
        let (Some(height), Some(history)) =
            (recorded_height.max(configured_height), self.directory.get_history())
        else {
            return Ok(true);
        };
        let schedule = UpgradeSchedule { height, scheduled_at: None };
        let verify = |encoded: Vec<u8>| schedule.verify_certificate(&encoded, history.get_anchor());
        let certificate = match read_highest_certificate(self.directory).and_then(verify) {
            Some(certificate) => certificate,
            None => {
                if configured_height.is_some() {
                    // The preceding release now runs after a restart, and `configured_height` still restrains this one.
                    UpgradeRecord::delete_from(path)?;
                }
                let error = NodeError::UpgradeUnconfirmed { height };
                let _server = self.report_problem(error.to_string())?;
                tokio::select! {
                    certificate = self.fetch_certificate(verify) => certificate?,
                    _ = timeout(CONFIRMATION_TIMEOUT, log_warnings(error.to_string())) => return Err(error),
                    Some(Command::Stop(result)) = commands.recv() => return result.map(|()| false),
                }
            }
        };
        UpgradeRecord::new(self.config.wire_version.saturating_sub(1), &certificate).write_to(path)?;
        tracing::info!(
            final_height = certificate.body.height,
            "stored the certificate that confirms the upgrade"
        );
        Ok(true)
    }

    /// Serves `message` as the node's only problem, until the result is dropped.
    fn report_problem(&self, message: String) -> Result<Server, NodeError> {
        tracing::info!("asking peers for the certificate that confirms the upgrade");
        let host = Arc::new(UnconfirmedHost { message });
        let listener = self.client_listener.try_clone();
        let server = listener.and_then(|listener| Server::start(listener, ServerConfig::for_node(), host));
        server.map_err(NodeError::attribute_to_operation("serve the client API"))
    }

    /// Dials the known peers, and answers any other: all that this node knows may have left.
    async fn fetch_certificate(
        &self,
        verify: impl Fn(Vec<u8>) -> Option<FinalCertificate>,
    ) -> Result<FinalCertificate, NodeError> {
        let credentials = Arc::new(Credentials {
            client_url: None,
            key_pair: KeyPair::new(&self.keys.transport_key),
            genesis_hash: self.genesis.hash.0,
            version: Version::new(PROBE_WIRE_VERSION),
            instance_id: crate::create_random_generator().generate_u64(),
            upgrade_height: self.config.upgrade_height.into(),
            chain: Arc::new(MembershipProver::new(self.directory.clone(), self.keys.derive_peer_id())),
        });
        let mut addresses = Vec::from_iter(self.list_addresses().map_err(NodeError::Storage)?);
        fastrand::shuffle(&mut addresses);
        let (mut addresses, mut probes) = (addresses.into_iter().cycle(), JoinSet::<Option<Vec<u8>>>::new());
        let listener = self.peer_listener.try_clone().and_then(tokio::net::TcpListener::from_std);
        let listener = listener.map_err(NodeError::attribute_to_operation("accept peer connections"))?;
        let mut ticks = interval(PROBE_INTERVAL);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(result) = probes.join_next() => {
                    if let Some(certificate) = result.ok().flatten().and_then(&verify) {
                        return Ok(certificate);
                    }
                }
                (stream, _) = accept_connection(&listener), if probes.len() < MAX_HANDSHAKE_COUNT => {
                    let credentials = credentials.clone();
                    probes.spawn(async move {
                        timeout(PROBE_TIMEOUT, receive_announced_certificate(&credentials, stream)).await.ok()?
                    });
                }
                _ = ticks.tick() => {
                    let (credentials, address) = (credentials.clone(), addresses.next());
                    probes.spawn(async move {
                        timeout(PROBE_TIMEOUT, fetch_announced_certificate(&credentials, &address?)).await.ok()?
                    });
                }
            }
        }
    }

    /// Returns the addresses of the seeds, and of the newest committee that the data directory has.
    fn list_addresses(&self) -> std::io::Result<BTreeSet<String>> {
        let (store, overrides) = (&**self.directory, &self.config.peer_addresses);
        let mut epochs = LogFile::list_logs(store)?.into_iter().rev().filter_map(|log| log.0.checked_sub(1));
        let report =
            epochs.find_map(|epoch| read_epoch_report(store, &self.genesis.schedule, epoch).transpose());
        let report = report.transpose()?;
        let members = report.as_ref().map_or(self.genesis.committee.get_members(), |report| &report.members);
        let listed =
            members.iter().map(|member| overrides.get(&member.transport_key).unwrap_or(&member.address));
        Ok(listed.chain(&self.config.seeds).cloned().collect())
    }
}

/// Logs the problem with `message` on the schedule of every other problem. It never returns.
async fn log_warnings(message: String) {
    let (mut warnings, problem) = (Warnings::default(), Problem { code: PROBLEM_CODE, message });
    loop {
        warnings.log_problem(&problem);
        sleep(PROBE_INTERVAL).await;
    }
}

/// The client API of a node that awaits the certificate.
struct UnconfirmedHost {
    message: String,
}

#[pelagic_http::async_trait]
impl Host for UnconfirmedHost {
    async fn get_status(&self) -> Value {
        json!({"state": "recovering", "final_height": null, "problems": [{"code": PROBLEM_CODE, "message": self.message}]})
    }

    async fn get_epoch(&self, _epoch: u64) -> Result<Value, ApiError> {
        Err(ApiError::unavailable(PROBLEM_CODE, self.message.clone()))
    }

    async fn check_readiness(&self) -> Result<(), ApiError> {
        Err(ApiError::unavailable(PROBLEM_CODE, self.message.clone()))
    }

    async fn render_metrics(&self) -> String {
        format!("# TYPE pelagic_problem gauge\npelagic_problem{{code=\"{PROBLEM_CODE}\"}} 1\n")
    }
}
