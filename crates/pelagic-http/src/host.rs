//! What the server needs from the node or relay that embeds it.

use serde_json::Value;

use crate::ApiError;

/// The parts of the API that differ between a node and a relay.
///
/// The methods run on request threads, once per request, and must not block.
#[crate::async_trait]
pub trait Host: Send + Sync + 'static {
    /// Returns the body of `GET /v1/status`.
    async fn get_status(&self) -> Value;

    /// Returns the body of `GET /v1/epochs/{epoch}`.
    async fn get_epoch(&self, epoch: u64) -> Result<Value, ApiError>;

    /// Returns the host's metrics as Prometheus text. The server adds its own.
    async fn render_metrics(&self) -> String;
}
