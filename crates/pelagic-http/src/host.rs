//! What the server needs from the node or relay that embeds it.

use std::ops::RangeInclusive;

use pelagic_progress::{ClientUrls, Progress, ProgressRequest};
use serde_json::Value;

use crate::ApiError;

/// The parts of the API that differ between a node and a relay.
///
/// The methods run on request threads, once per request, and must not block.
#[crate::async_trait]
pub trait Host: Send + Sync + 'static {
    /// Returns the body of `GET /v1/status`, an object. The server adds `final_age_ms` and `server_time_ms`.
    async fn get_status(&self) -> Value;

    /// Returns the body of `GET /v1/certificates/progress`. The default is a 404.
    async fn get_progress(&self, _request: ProgressRequest) -> Result<Progress, ApiError> {
        Err(ApiError::unknown_path(pelagic_progress::PROGRESS_PATH))
    }

    /// Returns the body of `GET /v1/client-urls`. The default is a 404.
    async fn get_client_urls(&self) -> Result<ClientUrls, ApiError> {
        Err(ApiError::unknown_path(pelagic_progress::CLIENT_URLS_PATH))
    }

    /// Returns the body of `GET /v1/epochs/{epoch}`.
    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError>;

    /// Tries to store the final `heights`, which start below the history's first retained height. The default does nothing.
    async fn restore_heights(&self, _heights: RangeInclusive<u64>) {}

    /// Tries to store the heights around `round`, of which the history lacks one. The default does nothing.
    async fn restore_round(&self, _round: u64) {}

    /// Returns the body of `GET /v1/members`. The default is a 404.
    async fn get_members(&self) -> Result<Value, ApiError> {
        Err(ApiError::unknown_path("/v1/members"))
    }

    /// Returns the body of `GET /v1/heights/{height}`. The default is a 404.
    async fn explain_height(&self, _height: u64) -> Result<Value, ApiError> {
        Err(ApiError::unknown_path("/v1/heights/{height}"))
    }

    /// Returns the body of `GET /v1/evidence`. The default is a 404.
    async fn get_evidence(&self) -> Result<Value, ApiError> {
        Err(ApiError::unknown_path("/v1/evidence"))
    }

    /// Returns the body of `GET /v1/evidence/{id}`. The default is a 404.
    async fn get_proof(&self, _id: &str) -> Result<Value, ApiError> {
        Err(ApiError::unknown_path("/v1/evidence/{id}"))
    }

    /// Decides `GET /healthz`. An [`ApiError::unavailable`] says why the process needs a restart.
    async fn check_health(&self) -> Result<(), ApiError> {
        Ok(())
    }

    /// Decides `GET /readyz`. An [`ApiError::unavailable`] says why the host cannot do its job.
    ///
    /// The error affects other routes only in requests with `Pelagic-Require-Ready`. Without one, `/readyz` follows
    /// [`Server::set_ready`](crate::Server::set_ready).
    async fn check_readiness(&self) -> Result<(), ApiError> {
        Ok(())
    }

    /// Returns the host's metrics, from [`encode_metrics`](crate::encode_metrics). The server adds its own.
    async fn render_metrics(&self) -> String;

    /// Returns the metrics about single members, which only operators get.
    async fn render_member_metrics(&self) -> String {
        String::new()
    }
}
