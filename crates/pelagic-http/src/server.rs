//! Starts and stops the server's threads, and takes the host's progress.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use pelagic_history::History;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::listener::accept_connections;
use crate::priority::apply_niceness;
use crate::request_threads::RequestThreads;
use crate::state::State;
use crate::{Host, ServerConfig};

/// Bounds the kernel memory of a client that does not read: this, plus one segment of 64 KiB. Unlike a
/// fixed send buffer, it does not limit the rate of a distant client that does.
const MAX_UNSENT_SIZE: u32 = 128 * 1024;
/// How far threads that run TLS handshakes are below the broadcast threads. On a core that they share, a reconnect storm
/// then gets a tenth of the time while a height is being broadcast.
const HANDSHAKE_NICENESS_INCREMENT: u8 = 10;
/// How long a dropped server waits for its threads, whose reads a hung disk may never end.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// Binds `address` with the largest accept queue that the kernel allows, for reconnect storms.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

/// A running client API server. Dropping it closes every connection and joins its threads.
///
/// It starts without a history and not ready. The host then calls [`Self::attach_history`] once,
/// [`Self::publish_height`] after each insertion, and [`Self::set_ready`] when it has caught up.
pub struct Server {
    state: Arc<State>,
    local_address: SocketAddr,
    /// Dropping a sender stops its thread.
    request_threads: Vec<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    /// Serves the client API on `listener`.
    pub fn start(listener: TcpListener, config: ServerConfig, host: Arc<dyn Host>) -> io::Result<Self> {
        configure_listener(&listener, &config)?;
        let thread_count = config.thread_count.get();
        let state = Arc::new(State::new(config, host)?);
        let mut server = Self { state, local_address: listener.local_addr()?, request_threads: Vec::new() };
        let runtimes = (0..thread_count)
            .map(|_| server.spawn_runtime_thread("http-request"))
            .collect::<io::Result<_>>()?;
        let accepting_runtime = server.spawn_runtime_thread("http-accept")?;
        let _runtime_guard = accepting_runtime.enter();
        let listener = tokio::net::TcpListener::from_std(listener)?;
        tokio::spawn(accept_connections(listener, Arc::clone(&server.state), RequestThreads::new(runtimes)));
        Ok(server)
    }

    /// Returns the listener's address.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Starts serving `history`, up to its highest height.
    ///
    /// # Panics
    /// If a history is already attached.
    pub fn attach_history(&self, history: Arc<History>) {
        self.state.chain.attach_history(history);
        self.state.broadcaster.notify_threads();
    }

    /// Makes the stored heights up to `height` servable. A lower height than before has no effect.
    pub fn publish_height(&self, height: u64) {
        if self.state.chain.publish_height(height) {
            self.state.broadcaster.notify_threads();
        }
    }

    /// Sets whether the host has caught up. Until it has, `latest` and `/readyz` answer 503.
    pub fn set_ready(&self, is_ready: bool) {
        if self.state.chain.set_ready(is_ready) {
            self.state.broadcaster.notify_threads();
        }
    }

    /// Makes the server unready after `deadline`, unless the host has set a later one by then.
    pub fn set_ready_deadline(&self, deadline: std::time::SystemTime) {
        self.state.chain.set_ready_deadline(deadline);
    }

    fn spawn_runtime_thread(&mut self, name: &str) -> io::Result<Handle> {
        let runtime = Builder::new_current_thread().enable_all().thread_name("http-sync").build()?;
        let handle = runtime.handle().clone();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let config = &self.state.config;
        let niceness_increment =
            config.niceness_increment + config.tls.as_ref().map_or(0, |_| HANDSHAKE_NICENESS_INCREMENT);
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            // The sync threads are spawned from this one, and inherit its priority.
            apply_niceness(niceness_increment);
            let _ = runtime.block_on(stop_receiver);
        })?;
        self.request_threads.push((stop_sender, thread));
        Ok(handle)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let threads = Vec::from_iter(self.request_threads.drain(..).map(|(_stop_sender, thread)| thread));
        let (state, (sender, receiver)) = (Arc::clone(&self.state), mpsc::channel::<()>());
        let _ = thread::Builder::new().name("http-stop".into()).spawn(move || {
            threads.into_iter().for_each(|thread| drop(thread.join()));
            state.broadcaster.stop_threads();
            drop(state);
            drop(sender);
        });
        if receiver.recv_timeout(STOP_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
            tracing::warn!("a thread of the client API did not stop");
        }
    }
}

/// Sets the options that accepted sockets inherit.
fn configure_listener(listener: &TcpListener, config: &ServerConfig) -> io::Result<()> {
    let socket = SockRef::from(listener);
    // The kernel closes a connection whose peer stops reading or acknowledging.
    socket.set_tcp_user_timeout(Some(config.write_timeout))?;
    // A stream sends too few segments for fast retransmission, and exponential backoff would cost it seconds.
    socket.set_tcp_thin_linear_timeouts(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SIZE)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_nonblocking(true)
}
