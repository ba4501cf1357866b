//! Incoming connections: reads the preamble, then runs the handshake on the lane's handshake thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_protocol::Lane;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::TransportError;
use super::connection::Direction;
use super::dialer::configure_socket;
use super::handshake::read_preamble;
use super::limits::MAX_PENDING_HANDSHAKES;
use super::router::Router;

/// The pause after `accept` fails, which it does while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The unauthenticated connections in one stage of the handshake, oldest first. Closing the oldest
/// instead of refusing the newest means that idle connections cannot lock out a validator.
#[derive(Default)]
struct PendingHandshakes(Mutex<VecDeque<AbortHandle>>);

impl PendingHandshakes {
    /// Runs `stage` on `runtime`, with the timeout of `router`, which also counts a failure.
    fn spawn_stage(
        &self,
        runtime: &Handle,
        router: Arc<Router>,
        stage: impl Future<Output = Result<(), TransportError>> + Send + 'static,
    ) {
        let mut tasks = self.0.lock();
        while tasks.pop_front_if(|task| task.is_finished()).is_some() {}
        if tasks.len() >= MAX_PENDING_HANDSHAKES {
            tasks.retain(|task| !task.is_finished());
        }
        if tasks.len() >= MAX_PENDING_HANDSHAKES
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            router.metrics.refused_connections.inc();
        }
        let task = runtime.spawn(async move {
            let result = timeout(router.limits.handshake_timeout, Box::pin(stage)).await;
            if let Err(error) = result.unwrap_or_else(|_| Err(TransportError::create_timeout())) {
                router.metrics.refused_connections.inc();
                tracing::debug!(%error, "refused an incoming peer connection");
            }
        });
        tasks.push_back(task.abort_handle());
    }
}

/// Accepts connections for both lanes, forever.
pub(super) async fn accept_connections(
    listener: TcpListener,
    certification: Arc<Router>,
    background: Arc<Router>,
) {
    let preambles = PendingHandshakes::default();
    let lanes = Arc::new([certification, background].map(|router| (router, PendingHandshakes::default())));
    loop {
        let mut stream = accept_connection(&listener).await;
        let stage_lanes = lanes.clone();
        preambles.spawn_stage(&Handle::current(), lanes[1].0.clone(), async move {
            let (router, handshakes) = match read_preamble(&mut stream).await? {
                Lane::Certification => &stage_lanes[0],
                Lane::Background => &stage_lanes[1],
            };
            let stage = answer_handshake(router.clone(), stream.into_std()?);
            handshakes.spawn_stage(&router.handshake_runtime, router.clone(), stage);
            Ok(())
        });
        // Lets the pending handshakes progress before a burst of connections displaces them.
        tokio::task::yield_now().await;
    }
}

/// Waits for the next connection, retrying after errors.
pub(crate) async fn accept_connection(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn answer_handshake(router: Arc<Router>, stream: std::net::TcpStream) -> Result<(), TransportError> {
    let stream = TcpStream::from_std(stream)?;
    configure_socket(&stream, router.limits)?;
    let session = router.credentials.answer_handshake(stream, router.lane).await?;
    router.register_session(session, Direction::Inbound);
    Ok(())
}
