//! Incoming connections: reads the preamble, then runs the handshake on the lane's handshake thread.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_types::message::Lane;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::router::Router;
use super::socket::configure_socket;
use crate::error::TransportError;
use crate::limits::HANDSHAKE_TIMEOUT;
use crate::peers::Direction;
use crate::session::handshake::{Purpose, read_preamble};

/// The pause after `accept` fails, which it does while the process is out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The unauthenticated connections in one stage of the handshake, oldest first. Closing the oldest
/// instead of refusing the newest means that idle connections cannot lock out a validator.
struct PendingHandshakes {
    tasks: Mutex<VecDeque<AbortHandle>>,
    max_count: usize,
}

impl PendingHandshakes {
    /// Runs `stage` on `runtime`. `router` counts a failure.
    fn spawn_stage(
        &self,
        runtime: &Handle,
        router: Arc<Router>,
        address: SocketAddr,
        stage: impl Future<Output = Result<(), TransportError>> + Send + 'static,
    ) {
        let mut tasks = self.tasks.lock();
        while tasks.pop_front_if(|task| task.is_finished()).is_some() {}
        if tasks.len() >= self.max_count {
            tasks.retain(|task| !task.is_finished());
        }
        if tasks.len() >= self.max_count
            && let Some(oldest) = tasks.pop_front()
        {
            oldest.abort();
            router.context.metrics.refused_connections.inc();
        }
        let task = runtime.spawn(async move {
            let result = timeout(HANDSHAKE_TIMEOUT, Box::pin(stage)).await;
            if let Err(error) = result.unwrap_or_else(|_| Err(TransportError::create_timeout())) {
                router.context.metrics.refused_connections.inc();
                router.context.log_failure(&address.to_string(), &error);
            }
        });
        tasks.push_back(task.abort_handle());
    }
}

/// Accepts connections for both lanes from `listener`, or else from the tunnel, forever. At most `max_pending_count` are unauthenticated at a time.
pub(crate) async fn accept_connections(
    listener: Option<TcpListener>,
    certification: Arc<Router>,
    background: Arc<Router>,
    max_pending_count: usize,
) {
    // A quarter for each of the three stages, and one for sockets whose aborted tasks have yet to close them.
    let create_stage = || PendingHandshakes { tasks: Mutex::default(), max_count: max_pending_count / 4 };
    let permits = Arc::new(Semaphore::new(max_pending_count));
    let preambles = create_stage();
    let lanes = Arc::new([certification, background].map(|router| (router, create_stage())));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (mut stream, address) = match (&listener, &lanes[0].0.context.network.tunnel) {
            (Some(listener), _) => accept_connection(listener).await,
            (None, Some(tunnel)) => tunnel.accept_connection().await,
            (None, None) => return,
        };
        let stage_lanes = lanes.clone();
        preambles.spawn_stage(&Handle::current(), lanes[1].0.clone(), address, async move {
            let purpose = read_preamble(&mut stream).await?;
            let (router, handshakes) = &stage_lanes[usize::from(purpose == Purpose::Lane(Lane::Background))];
            let stage = answer_handshake(router.clone(), stream.into_std()?, purpose);
            handshakes.spawn_stage(&router.context.handshake_runtime, router.clone(), address, async move {
                let _permit = permit;
                stage.await
            });
            Ok(())
        });
        // Lets the pending handshakes progress before a burst of connections displaces them.
        tokio::task::yield_now().await;
    }
}

/// Waits for the next connection, retrying after errors.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn answer_handshake(
    router: Arc<Router>,
    stream: std::net::TcpStream,
    purpose: Purpose,
) -> Result<(), TransportError> {
    let stream = TcpStream::from_std(stream)?;
    configure_socket(&stream, &router.context.compute_limits())?;
    let mut session = router.context.credentials.answer_handshake(stream, purpose).await?;
    match purpose {
        Purpose::Lane(_) => router.register_session(session, Direction::Inbound, None).await,
        Purpose::Probe => router.check_announcement(&mut session, Direction::Inbound),
    }
}
