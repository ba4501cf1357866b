//! The event loop of a broadcast thread.
//!
//! A new height comes first. Sockets, timers and new subscribers are served in short turns between checks for one.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use slab::Slab;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::broadcast::{Mailbox, Message};
use super::catch_up::read_stored_frames;
use super::recent_heights::RecentHeights;
use super::subscriber::{Feed, Input, Request, Subscriber};
use super::subscription::{Head, compute_offset};
use super::{StreamContext, StreamRequest};
use crate::connection::Connection;
use crate::limits::ConnectionPermit;

pub(super) const WAKER_TOKEN: Token = Token(usize::MAX);
/// The most sockets, messages and timers of one turn, each of which takes about one write.
const TURN_SIZE: usize = 64;
/// Timers fire at multiples of this, so that one wake-up serves many.
const TICK_MS: u64 = 5;
/// After a broadcast, waiting turns get up to its duration divided by this, so that an overloaded thread starves none.
const BACKLOG_DIVISOR: u32 = 4;

pub(super) struct Worker {
    context: Arc<StreamContext>,
    mailbox: Arc<Mailbox>,
    poll: Poll,
    entries: Slab<Entry>,
    /// Each entry's `timer_ms`, with its index.
    timers: BTreeSet<(u64, usize)>,
    /// The indices of the subscribers that follow the head, so that a height visits no other.
    followers: BTreeSet<usize>,
    last_read_id: u64,
}

struct Entry {
    subscriber: Subscriber,
    /// A later deadline leaves the timer as it is, so a delivery costs no update.
    timer_ms: Option<u64>,
    runtime: Handle,
    read: Option<Box<PendingRead>>,
    _permit: ConnectionPermit,
}

/// A read from storage. Dropping it cancels its task.
struct PendingRead {
    id: u64,
    task: AbortHandle,
}

impl Drop for PendingRead {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Worker {
    pub(super) fn new(context: Arc<StreamContext>, mailbox: Arc<Mailbox>, poll: Poll) -> Self {
        Self {
            context,
            mailbox,
            poll,
            entries: Slab::new(),
            timers: BTreeSet::new(),
            followers: BTreeSet::new(),
            last_read_id: 0,
        }
    }

    pub(super) fn run(mut self, receiver: &Receiver<Message>) {
        let (context, origin) = (&*Arc::clone(&self.context), Instant::now());
        let get_time_ms = || origin.elapsed().as_millis() as u64;
        let feed = &mut Feed {
            context,
            recent_heights: RecentHeights::default(),
            head: Head::default(),
            now_ms: 0,
            output: Vec::new(),
            delivery_count: 0,
        };
        let (mut events, mut has_backlog, mut backlog_deadline) =
            (Events::with_capacity(TURN_SIZE), false, origin);
        loop {
            let timer_delay = self.timers.first().map(|(time_ms, _)| time_ms.saturating_sub(get_time_ms()));
            let timeout = if has_backlog { Some(0) } else { timer_delay }.map(Duration::from_millis);
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("the arguments of epoll_wait are valid"),
            }
            let start = Instant::now();
            feed.now_ms = get_time_ms();
            let defers_head = has_backlog && start < backlog_deadline;
            if !defers_head && self.mailbox.subscriber_count.load(Ordering::SeqCst) > 0 && update_head(feed) {
                // Until the turn below, no index is reused, so `events` still names the right subscribers.
                self.broadcast_head(feed);
                backlog_deadline = Instant::now() + start.elapsed() / BACKLOG_DIVISOR;
                feed.now_ms = get_time_ms();
            }
            for event in events.iter().filter(|event| event.token() != WAKER_TOKEN) {
                let is_readable = event.is_readable() || event.is_read_closed() || event.is_error();
                self.serve_subscriber(feed, event.token().0, Input::Socket { is_readable });
            }
            let mut message_count = 0;
            for message in receiver.try_iter().take(TURN_SIZE) {
                message_count += 1;
                match message {
                    Message::Subscribe(connection, permit, request, runtime) => {
                        self.add_subscriber(feed, connection, permit, request, runtime)
                    }
                    Message::Frames { index, read_id, result } => {
                        let entry = self.entries.get_mut(index);
                        if entry.and_then(|entry| entry.read.take_if(|read| read.id == read_id)).is_some() {
                            self.serve_subscriber(feed, index, Input::Frames(result));
                        }
                    }
                    Message::Unready(check_time) => {
                        let expired = self
                            .entries
                            .iter()
                            .filter(|(_, entry)| entry.subscriber.requires_readiness(check_time));
                        for index in Vec::from_iter(expired.map(|(index, _)| index)) {
                            self.serve_subscriber(feed, index, Input::Unready);
                        }
                    }
                    Message::Stop => return,
                }
            }
            let turn_sizes = [events.iter().count(), message_count, self.fire_timers(feed)];
            has_backlog = turn_sizes.contains(&TURN_SIZE);
            if defers_head && !has_backlog {
                self.mailbox.wake_thread();
            }
            context.metrics.deliveries.inc_by(std::mem::take(&mut feed.delivery_count));
            context.metrics.broadcast_seconds.inc_by(start.elapsed().as_secs_f64());
        }
    }

    fn broadcast_head(&mut self, feed: &mut Feed<'_>) {
        for index in Vec::from_iter(self.followers.iter().copied()) {
            self.serve_subscriber(feed, index, Input::Progress);
        }
    }

    /// Returns the count of timers fired.
    fn fire_timers(&mut self, feed: &mut Feed<'_>) -> usize {
        for count in 0..TURN_SIZE {
            if self.timers.first().is_none_or(|&(time_ms, _)| time_ms > feed.now_ms) {
                return count;
            }
            let (_, index) = self.timers.pop_first().expect("a timer is due");
            self.entries[index].timer_ms = None;
            self.serve_subscriber(feed, index, Input::Progress);
        }
        TURN_SIZE
    }

    fn add_subscriber(
        &mut self,
        feed: &mut Feed<'_>,
        connection: Connection,
        permit: ConnectionPermit,
        request: StreamRequest,
        runtime: Handle,
    ) {
        let (source, token) =
            (&mut SourceFd(&connection.get_socket().as_raw_fd()), Token(self.entries.vacant_key()));
        let registration =
            self.poll.registry().register(source, token, Interest::READABLE | Interest::WRITABLE);
        let (subscriber, input) = Subscriber::new(connection, request, compute_offset(token.0));
        let index =
            self.entries.insert(Entry { subscriber, timer_ms: None, runtime, read: None, _permit: permit });
        match registration {
            Ok(()) => self.serve_subscriber(feed, index, input),
            Err(error) => {
                tracing::warn!(%error, "cannot watch a subscriber's socket; check fs.epoll.max_user_watches");
                self.remove_subscriber(index);
            }
        }
    }

    fn serve_subscriber(&mut self, feed: &mut Feed<'_>, index: usize, input: Input) {
        let Some(Entry { subscriber, timer_ms, .. }) = self.entries.get_mut(index) else { return };
        let (was_live, was_follower) = (subscriber.is_live(), subscriber.follows_head());
        let request = subscriber.handle_input(feed, input);
        match (was_live, subscriber.is_live()) {
            (false, true) => drop(self.context.metrics.subscribers.inc()),
            (true, false) => drop(self.context.metrics.subscribers.dec()),
            _ => {}
        }
        match (was_follower, subscriber.follows_head()) {
            (false, true) => _ = self.followers.insert(index),
            (true, false) => _ = self.followers.remove(&index),
            _ => {}
        }
        if let Some(deadline_ms) = subscriber.get_deadline().map(|time_ms| time_ms.next_multiple_of(TICK_MS))
            && timer_ms.is_none_or(|time_ms| deadline_ms < time_ms)
        {
            if let Some(time_ms) = timer_ms.replace(deadline_ms) {
                self.timers.remove(&(time_ms, index));
            }
            self.timers.insert((deadline_ms, index));
        }
        match request {
            None => {}
            Some(Request::Read(heights)) => self.start_read(index, heights),
            Some(Request::Remove) => self.remove_subscriber(index),
        }
    }

    fn start_read(&mut self, index: usize, heights: RangeInclusive<u64>) {
        self.last_read_id += 1;
        let (entry, read_id) = (&mut self.entries[index], self.last_read_id);
        let (context, mailbox) = (Arc::clone(&self.context), Arc::clone(&self.mailbox));
        let framing = entry.subscriber.get_framing();
        let task = entry.runtime.spawn(async move {
            let result = read_stored_frames(&context, framing, heights).await;
            mailbox.send_message(Message::Frames { index, read_id, result });
        });
        entry.read = Some(Box::new(PendingRead { id: read_id, task: task.abort_handle() }));
    }

    /// Closes the socket, which also ends its registration.
    fn remove_subscriber(&mut self, index: usize) {
        let entry = self.entries.remove(index);
        self.followers.remove(&index);
        if let Some(time_ms) = entry.timer_ms {
            self.timers.remove(&(time_ms, index));
        }
        if entry.subscriber.is_live() {
            self.context.metrics.subscribers.dec();
        }
        self.mailbox.subscriber_count.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Returns whether the head has changed.
fn update_head(feed: &mut Feed<'_>) -> bool {
    let Ok(history) = feed.context.chain.get_history() else { return false };
    let head = Head::from(feed.context.chain.get_progress());
    if head == std::mem::replace(&mut feed.head, head) {
        return false;
    }
    // A subscriber reads a height that is missing here through a request thread.
    if let Some(final_height) = head.final_height
        && let Err(error) = feed.recent_heights.extend_to(history, final_height, feed.now_ms)
    {
        tracing::error!(%error, "cannot read the heights to broadcast");
    }
    true
}
