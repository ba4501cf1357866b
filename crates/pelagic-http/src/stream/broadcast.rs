//! Writes each new height to the live subscribers: one encoding, then one `send` per subscriber.

use std::io::{self, ErrorKind, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use pelagic_history::HistoryError;
use tokio::runtime::Handle;

use super::catch_up::catch_up_subscriber;
use super::subscriber::{HEARTBEAT, MAX_BATCH_SIZE, StreamContext, Subscriber};
use crate::ServerConfig;
use crate::batch::{Batch, Encoding};
use crate::chain_view::ChainView;
use crate::metrics::Metrics;
use crate::page_cache::PageCache;

/// Another thread starts once every thread has this many subscribers, which take about 1 ms per height.
const SUBSCRIBERS_PER_NEW_THREAD: u64 = 256;

/// The broadcast threads. They start on demand, so a server without subscribers has none.
pub(crate) struct Broadcaster {
    context: StreamContext,
    threads: Mutex<Vec<ThreadHandle>>,
}

struct ThreadHandle {
    sender: Sender<Message>,
    subscriber_count: Arc<AtomicU64>,
    thread: JoinHandle<()>,
}

impl ThreadHandle {
    fn get_subscriber_count(&self) -> u64 {
        self.subscriber_count.load(Ordering::SeqCst)
    }
}

enum Message {
    /// A subscriber, and the runtime on which it catches up if it falls behind.
    Subscribe(Subscriber, Handle),
    /// The final height has advanced.
    Advance,
}

impl Broadcaster {
    pub(crate) fn new(
        config: ServerConfig,
        chain: Arc<ChainView>,
        page_cache: Arc<PageCache>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self { context: StreamContext { config, chain, page_cache, metrics }, threads: Mutex::default() }
    }

    /// Wakes the threads that have subscribers (A5). The caller has published the height.
    pub(crate) fn notify_threads(&self) {
        for handle in self.threads.lock().iter().filter(|handle| handle.get_subscriber_count() > 0) {
            let _ = handle.sender.send(Message::Advance);
        }
    }

    /// Disconnects every live subscriber and joins the threads.
    pub(crate) fn stop_threads(&self) {
        let threads = std::mem::take(&mut *self.threads.lock());
        for ThreadHandle { sender, thread, .. } in threads {
            drop(sender);
            let _ = thread.join();
        }
    }

    /// Writes `unsent` and the stored heights to `subscriber`, and then makes it live.
    pub(super) async fn serve_subscriber(
        self: Arc<Self>,
        subscriber: Subscriber,
        unsent: Bytes,
    ) -> io::Result<()> {
        self.add_subscriber(catch_up_subscriber(&self.context, subscriber, unsent).await?)
    }

    /// Gives `subscriber` to the least loaded thread, which sends it any height published meanwhile.
    fn add_subscriber(self: &Arc<Self>, subscriber: Subscriber) -> io::Result<()> {
        let mut threads = self.threads.lock();
        if threads.len() < self.context.config.thread_count.get()
            && threads.iter().all(|handle| handle.get_subscriber_count() >= SUBSCRIBERS_PER_NEW_THREAD)
        {
            threads.push(spawn_thread(Arc::clone(self))?);
        }
        let handle =
            threads.iter().min_by_key(|handle| handle.get_subscriber_count()).expect("a thread exists");
        handle.subscriber_count.fetch_add(1, Ordering::SeqCst);
        self.context.metrics.subscribers.inc();
        let _ = handle.sender.send(Message::Subscribe(subscriber, Handle::current()));
        Ok(())
    }
}

fn spawn_thread(broadcaster: Arc<Broadcaster>) -> io::Result<ThreadHandle> {
    let (sender, receiver) = mpsc::channel();
    let subscriber_count = Arc::new(AtomicU64::new(0));
    let worker = Worker {
        broadcaster,
        subscriber_count: Arc::clone(&subscriber_count),
        subscribers: Vec::new(),
        final_height: None,
        batch: Batch::default(),
    };
    let thread = thread::Builder::new().name("http-broadcast".into()).spawn(move || worker.run(&receiver))?;
    Ok(ThreadHandle { sender, subscriber_count, thread })
}

struct Worker {
    broadcaster: Arc<Broadcaster>,
    subscriber_count: Arc<AtomicU64>,
    subscribers: Vec<(Subscriber, Handle)>,
    /// The last height of `batch`, as of the latest broadcast.
    final_height: Option<u64>,
    batch: Batch,
}

/// What becomes of a live subscriber after a write.
enum Disposition {
    Keep,
    /// It leaves the thread, and gets these bytes before its next height.
    CatchUp(Bytes),
    Disconnect,
}

impl Worker {
    fn run(mut self, receiver: &Receiver<Message>) {
        let heartbeat_interval = self.broadcaster.context.config.heartbeat_interval;
        let mut last_broadcast = Instant::now();
        loop {
            let timeout = if self.subscribers.is_empty() {
                Duration::MAX
            } else {
                heartbeat_interval.saturating_sub(last_broadcast.elapsed())
            };
            let first_message = match receiver.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
            let first_new_index = self.subscribers.len();
            for message in first_message.into_iter().chain(receiver.try_iter()) {
                if let Message::Subscribe(subscriber, runtime) = message {
                    self.subscribers.push((subscriber, runtime));
                }
            }
            let start = Instant::now();
            let final_height = self.broadcaster.context.chain.get_progress().final_height;
            let has_advanced = final_height != self.final_height;
            if has_advanced {
                self.final_height = final_height;
                // Without a batch, each subscriber that is behind leaves to catch up.
                self.batch = self.read_batch().unwrap_or_else(|error| {
                    tracing::error!(%error, "cannot read the heights to broadcast");
                    Batch::default()
                });
            }
            if has_advanced || last_broadcast.elapsed() >= heartbeat_interval {
                self.write_subscribers(0, true);
                last_broadcast = start;
            } else {
                self.write_subscribers(first_new_index, false);
            }
            self.broadcaster.context.metrics.broadcast_seconds.inc_by(start.elapsed().as_secs_f64());
        }
    }

    /// Encodes the most recent stored heights up to `final_height`, once they are durable (A1).
    fn read_batch(&self) -> Result<Batch, HistoryError> {
        let (Ok(history), Some(last)) = (self.broadcaster.context.chain.get_history(), self.final_height)
        else {
            return Ok(Batch::default());
        };
        let Some(stored) = history.find_range(last) else { return Ok(Batch::default()) };
        let heights = last.saturating_sub(MAX_BATCH_SIZE - 1).max(*stored.start())..=last;
        if history.needs_sync(&heights) {
            history.sync()?;
        }
        Batch::read(history, heights, Encoding::Event)
    }

    /// Brings the subscribers from `first_index` on up to date. With `sends_heartbeat`, those that
    /// already are get a heartbeat.
    fn write_subscribers(&mut self, first_index: usize, sends_heartbeat: bool) {
        let is_host_unready = self.broadcaster.context.chain.is_host_unready.load(Ordering::Relaxed);
        let now = Instant::now();
        let mut delivery_count = 0;
        let mut index = first_index;
        while let Some((subscriber, _)) = self.subscribers.get_mut(index) {
            let is_behind = |subscriber: &Subscriber| Some(subscriber.next_height) <= self.final_height;
            let disposition = match self.batch.get_slice(subscriber.next_height, MAX_BATCH_SIZE) {
                Some((events, event_count)) => {
                    subscriber.next_height += event_count;
                    delivery_count += event_count;
                    write_bytes(subscriber, events, |unsent| self.batch.share_slice(unsent))
                }
                None if is_behind(subscriber) || !sends_heartbeat => Disposition::Keep,
                None if (is_host_unready
                    && subscriber.readiness_deadline.is_some_and(|time| time <= now))
                    || has_peer_closed(subscriber) =>
                {
                    Disposition::Disconnect
                }
                None => write_bytes(subscriber, HEARTBEAT, Bytes::copy_from_slice),
            };
            match disposition {
                Disposition::Keep if is_behind(subscriber) => {
                    self.remove_subscriber(index, Some(Bytes::new()))
                }
                Disposition::Keep => index += 1,
                Disposition::CatchUp(unsent) => self.remove_subscriber(index, Some(unsent)),
                Disposition::Disconnect => self.remove_subscriber(index, None),
            }
        }
        self.broadcaster.context.metrics.deliveries.inc_by(delivery_count);
    }

    /// Removes the subscriber at `index`. With `unsent`, it catches up; without, it is disconnected.
    fn remove_subscriber(&mut self, index: usize, unsent: Option<Bytes>) {
        let (subscriber, runtime) = self.subscribers.swap_remove(index);
        self.subscriber_count.fetch_sub(1, Ordering::SeqCst);
        self.broadcaster.context.metrics.subscribers.dec();
        if let Some(unsent) = unsent {
            runtime.spawn(Arc::clone(&self.broadcaster).serve_subscriber(subscriber, unsent));
        }
    }
}

/// Writes `bytes` without blocking. `retain_unsent` keeps the part that does not fit.
fn write_bytes(
    subscriber: &Subscriber,
    bytes: &[u8],
    retain_unsent: impl FnOnce(&[u8]) -> Bytes,
) -> Disposition {
    match (&subscriber.socket).write(bytes) {
        Ok(byte_count) if byte_count == bytes.len() => Disposition::Keep,
        Ok(byte_count) => Disposition::CatchUp(retain_unsent(&bytes[byte_count..])),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Disposition::CatchUp(retain_unsent(bytes)),
        Err(_) => Disposition::Disconnect,
    }
}

fn has_peer_closed(subscriber: &Subscriber) -> bool {
    matches!(subscriber.socket.peek(&mut [0]), Ok(0))
}
