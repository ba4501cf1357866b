//! Starts the broadcast threads, and passes them subscribers and progress.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use mio::{Poll, Waker};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::StreamRequest;
use super::catch_up::StoredFrames;
use super::framing::Closure;
use super::worker::{WAKER_TOKEN, Worker};
use crate::ServerConfig;
use crate::chain_view::ChainView;
use crate::connection::Connection;
use crate::limits::ConnectionPermit;
use crate::metrics::Metrics;
use crate::page_cache::PageCache;
use crate::priority::apply_niceness;

/// A thread gets this many subscribers, which take about 2 ms per height, before another is woken.
const MIN_SUBSCRIBERS_PER_THREAD: u64 = 256;

pub(crate) struct StreamContext {
    pub(crate) config: ServerConfig,
    pub(crate) chain: Arc<ChainView>,
    pub(crate) page_cache: Arc<PageCache>,
    pub(crate) metrics: Arc<Metrics>,
}

pub(crate) struct Broadcaster {
    mailboxes: Vec<Arc<Mailbox>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

/// The input of one broadcast thread.
pub(super) struct Mailbox {
    sender: Sender<Message>,
    waker: Waker,
    pub(super) subscriber_count: AtomicU64,
}

pub(super) enum Message {
    /// A new subscriber, and the runtime that reads its old heights.
    Subscribe(Connection, ConnectionPermit, StreamRequest, Handle),
    /// The result of the read `read_id` for the subscriber at `index`.
    Frames {
        index: usize,
        read_id: u64,
        result: Result<StoredFrames, Closure>,
    },
    /// The host was unready in a check that began at this time.
    Unready(Instant),
    Stop,
}

impl Mailbox {
    pub(super) fn send_message(&self, message: Message) {
        let _ = self.sender.send(message);
        self.wake_thread();
    }

    pub(super) fn wake_thread(&self) {
        self.waker.wake().expect("an eventfd accepts a write");
    }

    fn get_subscriber_count(&self) -> u64 {
        self.subscriber_count.load(Ordering::SeqCst)
    }
}

impl Broadcaster {
    /// Starts the threads. They cannot start on demand, since they would inherit a request thread's lower priority.
    pub(crate) fn start(context: StreamContext) -> io::Result<Self> {
        let context = Arc::new(context);
        let mut broadcaster = Self { mailboxes: Vec::new(), threads: Mutex::default() };
        for _ in 0..context.config.thread_count.get() {
            let (poll, (sender, receiver)) = (Poll::new()?, mpsc::channel());
            let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
            let mailbox = Arc::new(Mailbox { sender, waker, subscriber_count: AtomicU64::new(0) });
            let worker = Worker::new(Arc::clone(&context), Arc::clone(&mailbox), poll);
            let niceness_increment = context.config.niceness_increment;
            broadcaster.threads.get_mut().push(thread::Builder::new().name("http-broadcast".into()).spawn(
                move || {
                    apply_niceness(niceness_increment);
                    worker.run(&receiver);
                },
            )?);
            broadcaster.mailboxes.push(mailbox);
        }
        Ok(broadcaster)
    }

    /// Wakes the threads that have subscribers (A5). The caller has published its progress.
    pub(crate) fn notify_threads(&self) {
        self.mailboxes
            .iter()
            .filter(|mailbox| mailbox.get_subscriber_count() > 0)
            .for_each(|mailbox| mailbox.wake_thread());
    }

    /// Ends the streams that require a ready host since `check_time` or earlier.
    pub(crate) fn report_unready(&self, check_time: Instant) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.send_message(Message::Unready(check_time)));
    }

    /// Disconnects every subscriber and joins the threads.
    pub(crate) fn stop_threads(&self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.send_message(Message::Stop));
        self.threads.lock().drain(..).for_each(|thread| drop(thread.join()));
    }

    /// Gives a subscriber to the least loaded thread.
    pub(super) fn add_subscriber(
        &self,
        connection: Connection,
        permit: ConnectionPermit,
        request: StreamRequest,
    ) {
        let compute_load =
            |mailbox: &&Arc<Mailbox>| mailbox.get_subscriber_count() / MIN_SUBSCRIBERS_PER_THREAD;
        let mailbox = self.mailboxes.iter().min_by_key(compute_load).expect("`thread_count` is not zero");
        mailbox.subscriber_count.fetch_add(1, Ordering::SeqCst);
        mailbox.send_message(Message::Subscribe(connection, permit, request, Handle::current()));
    }
}

impl Drop for Broadcaster {
    fn drop(&mut self) {
        self.stop_threads();
    }
}
