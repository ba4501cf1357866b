//! One stream: it answers the client's input, and writes the heights and heartbeats that are due.

use std::io;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use pelagic_rate_limit::{Rate, RateLimiter};

use super::catch_up::StoredFrames;
use super::framing::{Closure, Framing, Notice};
use super::recent_heights::RecentHeights;
use super::subscription::{Head, Selection, Subscription};
use super::websocket::{MessageReader, write_close_frame};
use super::{StreamContext, StreamRequest};
use crate::ApiError;
use crate::connection::Connection;

/// Each message costs 1, and so does each read that completes none.
const INPUT_RATE: Rate = Rate { cost_per_second: 20, burst: Duration::from_secs(2) };
/// One write and the answers to a burst of pings fit. A client that asks for more without reading is disconnected.
const MAX_UNSENT_SIZE: usize = 64 * 1024;
/// How long a refused client has to read the cause. Closing a socket with unread input resets it, which can discard that.
const LINGER_MS: u64 = 1_000;

/// What the subscribers of a broadcast thread share.
pub(super) struct Feed<'a> {
    pub(super) context: &'a StreamContext,
    pub(super) recent_heights: RecentHeights,
    pub(super) head: Head,
    pub(super) now_ms: u64,
    /// The plaintext of the next write. It is empty between subscribers.
    pub(super) output: Vec<u8>,
    /// The deliveries that the metric does not count yet.
    pub(super) delivery_count: u64,
}

#[cfg_attr(not(feature = "https"), expect(dead_code, reason = "only a WebSocket carries messages"))]
#[derive(Debug, PartialEq, Eq)]
pub(super) enum ClientMessage {
    Query(String),
    /// A ping or a pong.
    Control,
    Close,
}

pub(super) enum Input {
    /// The subscriber is new, and gets this response head.
    Start(Vec<u8>),
    /// The head or the time has advanced.
    Progress,
    /// The host is unready, which the subscriber does not accept.
    Unready,
    Socket {
        is_readable: bool,
    },
    /// The answer to [`Request::Read`].
    Frames(Result<StoredFrames, Closure>),
}

/// What a subscriber needs from its thread.
pub(super) enum Request {
    /// The frames of these heights from storage.
    Read(RangeInclusive<u64>),
    Remove,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It has every height that is due.
    Live,
    /// Its socket is full. The kernel fails it once the client has accepted no byte for `write_timeout`.
    Blocked,
    Reading,
    /// It has been sent its closure, at `last_send_ms`.
    Lingering,
}

/// Why a stream ends.
enum End {
    Refusal(Closure),
    /// The client has closed the stream.
    Closed,
    Failure(io::Error),
}

impl From<Closure> for End {
    fn from(closure: Closure) -> Self {
        Self::Refusal(closure)
    }
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        Self::Failure(error)
    }
}

impl From<ApiError> for End {
    fn from(error: ApiError) -> Self {
        let code = if error.is_catching_up() { Closure::TRY_AGAIN_LATER } else { Closure::POLICY_VIOLATION };
        Self::Refusal(Closure::new(code, error.to_string()))
    }
}

pub(super) struct Subscriber {
    connection: Connection,
    framing: Framing,
    subscription: Subscription,
    /// When in each interval a newest-only subscription is due.
    offset: u16,
    phase: Phase,
    last_send_ms: u64,
    readiness_deadline: Option<Instant>,
    reader: MessageReader,
    input_limiter: RateLimiter<Duration>,
}

impl Subscriber {
    /// Returns a subscriber and its first input.
    pub(super) fn new(connection: Connection, request: StreamRequest, offset: u16) -> (Self, Input) {
        let StreamRequest { framing, response_head, subscription, readiness_deadline } = request;
        let subscriber = Self {
            connection,
            framing,
            subscription,
            offset,
            phase: Phase::Blocked,
            last_send_ms: 0,
            readiness_deadline,
            reader: MessageReader::default(),
            input_limiter: RateLimiter::default(),
        };
        (subscriber, Input::Start(response_head))
    }

    pub(super) fn get_framing(&self) -> Framing {
        self.framing
    }

    pub(super) fn is_live(&self) -> bool {
        self.phase == Phase::Live
    }

    /// Returns whether the stream ends if the host is unready at `time`. One that is catching up continues.
    pub(super) fn requires_readiness(&self, time: Instant) -> bool {
        self.is_live() && self.readiness_deadline.is_some_and(|deadline| deadline <= time)
    }

    fn is_gapless(&self) -> bool {
        matches!(self.subscription.selection, Selection::Gapless { .. })
    }

    /// Returns whether a new head can make a height due at once.
    pub(super) fn follows_head(&self) -> bool {
        let selection = self.subscription.selection;
        self.is_live() && selection != Selection::Standby && selection.get_due_time().is_none()
    }

    /// Returns the time at which it needs [`Input::Progress`].
    pub(super) fn get_deadline(&self) -> Option<u64> {
        let heartbeat_ms = self.last_send_ms + self.subscription.heartbeat_ms;
        match self.phase {
            Phase::Live => {
                Some(heartbeat_ms.min(self.subscription.selection.get_due_time().unwrap_or(u64::MAX)))
            }
            Phase::Lingering => Some(self.last_send_ms + LINGER_MS),
            Phase::Blocked | Phase::Reading => None,
        }
    }

    pub(super) fn handle_input(&mut self, feed: &mut Feed<'_>, input: Input) -> Option<Request> {
        if self.phase == Phase::Lingering {
            return (feed.now_ms >= self.last_send_ms + LINGER_MS).then_some(Request::Remove);
        }
        let result = self.apply_input(feed, input).and_then(|()| self.send_due_frames(feed));
        let request = result.unwrap_or_else(|end| self.end_stream(feed, end));
        feed.output.clear();
        request
    }

    fn apply_input(&mut self, feed: &mut Feed<'_>, input: Input) -> Result<(), End> {
        match input {
            Input::Start(response_head) => {
                feed.output.extend_from_slice(&response_head);
                self.begin_subscription(feed, self.subscription);
            }
            Input::Progress => {}
            Input::Unready => return Err(Closure::new(Closure::GOING_AWAY, "unready").into()),
            Input::Socket { is_readable } => {
                if self.connection.flush_unsent()? && self.phase == Phase::Blocked {
                    self.phase = Phase::Live;
                }
                if is_readable {
                    self.read_messages(feed)?;
                }
            }
            // A new subscription has made the read obsolete.
            Input::Frames(_) if self.phase != Phase::Reading => {}
            Input::Frames(result) => {
                let StoredFrames { heights, bytes } = result?;
                feed.output.extend_from_slice(&bytes);
                self.record_delivery(feed, *heights.start(), heights.end() - heights.start() + 1);
                self.phase = Phase::Live;
                self.send_output(feed)?;
            }
        }
        Ok(())
    }

    fn begin_subscription(&mut self, feed: &mut Feed<'_>, mut subscription: Subscription) {
        // The thread's head can trail what the client has just seen in a response.
        subscription.selection.exclude_old_heights(feed.context.chain.get_progress().into());
        self.framing.write_notice(Notice::Subscribed, feed.head.final_height, &mut feed.output);
        (self.subscription, self.phase) = (subscription, Phase::Live);
    }

    /// Reads until the socket is empty. [`INPUT_RATE`] bounds how long that takes.
    fn read_messages(&mut self, feed: &mut Feed<'_>) -> Result<(), End> {
        loop {
            let mut plaintext = Vec::new();
            let read_size = self.connection.receive_bytes(&mut plaintext)?;
            let (mut input, mut message_count) = (&plaintext[..], 0);
            while self.framing == Framing::WebSocket
                && let Some(message) = self.reader.read_message(&mut input, &mut feed.output)?
            {
                message_count += 1;
                self.charge_input(feed.now_ms)?;
                self.handle_message(feed, message)?;
            }
            // A client such as `nc -N` ends its input after the request, and keeps reading events.
            if self.connection.is_input_closed() && !(self.framing == Framing::Events && self.is_gapless()) {
                return Err(End::Closed);
            }
            match (read_size, message_count) {
                (0, _) => return Ok(self.send_output(feed)?),
                (_, 0) => self.charge_input(feed.now_ms)?,
                _ => {}
            }
        }
    }

    fn charge_input(&mut self, now_ms: u64) -> Result<(), Closure> {
        let now = Duration::from_millis(now_ms);
        self.input_limiter.charge_cost(now, INPUT_RATE, 1);
        if self.input_limiter.compute_delay(now, INPUT_RATE).is_zero() {
            Ok(())
        } else {
            Err(Closure::new(Closure::POLICY_VIOLATION, "rate_limited"))
        }
    }

    fn handle_message(&mut self, feed: &mut Feed<'_>, message: ClientMessage) -> Result<(), End> {
        match message {
            ClientMessage::Query(query) => {
                let query = query.trim().trim_start_matches('?');
                let subscription = Subscription::parse(query, None, feed.context.config.heartbeat_interval)?;
                if let Selection::Gapless { from: Some(from) } = subscription.selection {
                    feed.context.chain.check_from_height(from)?;
                }
                self.begin_subscription(feed, subscription);
                Ok(())
            }
            ClientMessage::Control => Ok(()),
            ClientMessage::Close => Err(End::Closed),
        }
    }

    /// Writes the due heights that the thread has in memory, or else a heartbeat if one is due.
    fn send_due_frames(&mut self, feed: &mut Feed<'_>) -> Result<Option<Request>, End> {
        let mut request = None;
        while self.is_live()
            && let Some(heights) = self.subscription.selection.select_heights(feed.head, feed.now_ms)
        {
            let history = feed.context.chain.get_history()?;
            match feed.recent_heights.write_frames(history, self.framing, heights.clone(), &mut feed.output) {
                0 => (self.phase, request) = (Phase::Reading, Some(Request::Read(heights))),
                count => self.record_delivery(feed, *heights.start(), count),
            }
            self.send_output(feed)?;
        }
        if self.is_live()
            && feed.output.is_empty()
            && feed.now_ms >= self.last_send_ms + self.subscription.heartbeat_ms
        {
            if self.connection.is_input_closed() {
                return Err(End::Closed);
            }
            self.framing.write_notice(Notice::Heartbeat, feed.head.final_height, &mut feed.output);
        }
        self.send_output(feed)?;
        Ok(request)
    }

    fn record_delivery(&mut self, feed: &mut Feed<'_>, first_height: u64, count: u64) {
        feed.delivery_count += count;
        let last_height = first_height + (count - 1);
        self.subscription.selection.record_delivery(last_height, feed.now_ms, self.offset);
    }

    fn send_output(&mut self, feed: &mut Feed<'_>) -> io::Result<()> {
        if feed.output.is_empty() {
            return Ok(());
        }
        self.connection.send_bytes(&feed.output)?;
        feed.output.clear();
        self.last_send_ms = feed.now_ms;
        let unsent_size = self.connection.get_unsent_size();
        if unsent_size > MAX_UNSENT_SIZE {
            return Err(io::ErrorKind::TimedOut.into());
        }
        if unsent_size > 0 && self.is_live() {
            self.phase = Phase::Blocked;
        }
        Ok(())
    }

    fn end_stream(&mut self, feed: &mut Feed<'_>, end: End) -> Option<Request> {
        match &end {
            End::Failure(error) => {
                if error.kind() == io::ErrorKind::TimedOut {
                    feed.context.metrics.slow_subscribers.inc();
                }
                return Some(Request::Remove);
            }
            // Nobody would read the answer, which would double the cost of a mass disconnection.
            End::Closed if feed.output.is_empty() => return Some(Request::Remove),
            End::Refusal(closure) if self.framing == Framing::WebSocket => {
                write_close_frame(closure, &mut feed.output)
            }
            End::Refusal(_) | End::Closed => {}
        }
        let result = self.connection.queue_bytes(&feed.output).and_then(|()| self.connection.close_output());
        (self.phase, self.last_send_ms) = (Phase::Lingering, feed.now_ms);
        (result.is_err() || matches!(end, End::Closed)).then_some(Request::Remove)
    }
}
