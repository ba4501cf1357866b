//! Sends idempotent requests to a chain API in order, without waiting for each reply.
//!
//! A reply follows a journal commit, and HTTP/1.1 serves one request per connection at a time. So each request in flight
//! has its own connection, and those that arrive together share a commit.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_SIZE: usize = 64 * 1024;

/// An idempotent request to the chain API.
pub(super) trait Submission: Clone + Send + Sync + 'static {
    /// The delay after a temporary refusal.
    const RETRY_INTERVAL: Duration;
    /// How many requests may await their replies.
    const MAX_IN_FLIGHT_COUNT: usize;

    /// Returns the height or epoch. Lower ones are sent first.
    fn get_position(&self) -> u64;

    /// Returns whether this submission replaces `earlier`, and so must not overtake it.
    fn replaces(&self, earlier: &Self) -> bool;

    /// Returns the method, path and body.
    fn encode_request(&self) -> (Method, String, Bytes);
}

/// A submission's position, and then the order in which it was queued.
type SubmissionKey = (u64, u64);

struct Backlog<T> {
    sent: BTreeMap<SubmissionKey, T>,
    unsent: BTreeMap<SubmissionKey, T>,
    queued_count: u64,
}

/// Retains each submission until it is pruned, and sends all again after any connection has failed.
pub(super) struct Channel<T> {
    address: String,
    authorization: String,
    backlog: Mutex<Backlog<T>>,
    submission_queued: Notify,
    /// The path, status and body of the last request that was refused for good.
    last_refusal: Mutex<Option<String>>,
}

impl<T: Submission> Channel<T> {
    pub fn spawn(address: String, token: &str) -> (Arc<Self>, AbortOnDropHandle<()>) {
        let channel = Arc::new(Self {
            address,
            authorization: format!("Bearer {token}"),
            backlog: Mutex::new(Backlog { sent: BTreeMap::new(), unsent: BTreeMap::new(), queued_count: 0 }),
            submission_queued: Notify::new(),
            last_refusal: Mutex::default(),
        });
        let task = tokio::spawn(Arc::clone(&channel).run_sessions());
        (channel, AbortOnDropHandle::new(task))
    }

    pub fn take_refusal(&self) -> Option<String> {
        self.last_refusal.lock().expect("no holder panics").take()
    }

    pub fn queue_submission(&self, submission: T) {
        let mut backlog = self.lock_backlog();
        backlog.queued_count += 1;
        let key = (submission.get_position(), backlog.queued_count);
        backlog.unsent.insert(key, submission);
        self.submission_queued.notify_one();
    }

    /// Forgets the submissions up to and including `position`.
    pub fn prune_submissions(&self, position: u64) {
        let Backlog { sent, unsent, .. } = &mut *self.lock_backlog();
        for submissions in [sent, unsent] {
            *submissions = submissions.split_off(&(position, u64::MAX));
        }
    }

    fn lock_backlog(&self) -> MutexGuard<'_, Backlog<T>> {
        self.backlog.lock().expect("no task panics while it holds the backlog")
    }

    /// Returns the lowest unsent submission, unless it must wait for a reply to one of `in_flight`.
    fn take_submission(&self, in_flight: &BTreeMap<SubmissionKey, T>) -> Option<(SubmissionKey, T)> {
        let mut backlog = self.lock_backlog();
        let entry = backlog.unsent.first_entry()?;
        if in_flight.len() >= T::MAX_IN_FLIGHT_COUNT
            || in_flight.values().any(|earlier| entry.get().replaces(earlier))
        {
            return None;
        }
        let (key, submission) = entry.remove_entry();
        backlog.sent.insert(key, submission.clone());
        Some((key, submission))
    }

    /// Sends the submission of `key` again, unless it was pruned while in flight.
    fn requeue_submission(&self, key: SubmissionKey) {
        let Backlog { sent, unsent, .. } = &mut *self.lock_backlog();
        unsent.extend(sent.remove_entry(&key));
    }

    fn rewind_backlog(&self) {
        let Backlog { sent, unsent, .. } = &mut *self.lock_backlog();
        unsent.append(sent);
    }

    async fn run_sessions(self: Arc<Self>) {
        loop {
            let Err(error) = self.run_session().await;
            tracing::trace!(address = self.address, %error, "chain API connection ended");
            self.rewind_backlog();
            sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Opens connections as they are needed, until one fails. One task drives them all, so a submission reaches its socket
    /// without waking another.
    async fn run_session(&self) -> Result<Infallible> {
        let (mut connections, mut exchanges) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut idle_senders, mut in_flight, mut retry_at) = (Vec::new(), BTreeMap::new(), None);
        loop {
            while retry_at.is_none()
                && let Some((key, submission)) = self.take_submission(&in_flight)
            {
                let mut sender = match idle_senders.pop() {
                    Some(sender) => sender,
                    None => {
                        let stream = timeout(REQUEST_TIMEOUT, TcpStream::connect(&self.address)).await??;
                        stream.set_nodelay(true)?;
                        let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
                        connections.push(connection);
                        sender
                    }
                };
                in_flight.insert(key, submission.clone());
                exchanges
                    .push(async move { (key, self.send_request(&mut sender, &submission).await, sender) });
            }
            tokio::select! {
                biased;
                Some((key, status, sender)) = exchanges.next() => {
                    in_flight.remove(&key);
                    idle_senders.push(sender);
                    if is_retryable(status?) {
                        self.requeue_submission(key);
                        retry_at = Some(Instant::now() + T::RETRY_INTERVAL);
                    }
                }
                Some(result) = connections.next() => {
                    return Err(result.map_or_else(Into::into, |()| anyhow!("closed by the validator")));
                }
                () = sleep_until(retry_at.unwrap_or_else(Instant::now)), if retry_at.is_some() => retry_at = None,
                () = self.submission_queued.notified() => {}
            }
        }
    }

    async fn send_request(
        &self,
        sender: &mut SendRequest<Full<Bytes>>,
        submission: &T,
    ) -> Result<StatusCode> {
        let (method, path, body) = submission.encode_request();
        let request = Request::builder()
            .method(method)
            .uri(&path)
            .header(header::HOST, &self.address)
            .header(header::AUTHORIZATION, &self.authorization)
            .header(header::CONTENT_TYPE, "application/json")
            .body(Full::new(body))?;
        let exchange = async {
            sender.ready().await?;
            let response = sender.send_request(request).await?;
            let status = response.status();
            let body = Limited::new(response.into_body(), MAX_RESPONSE_SIZE).collect().await;
            let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
            if !status.is_success() && !is_retryable(status) {
                let body = String::from_utf8_lossy(&body);
                tracing::warn!(address = self.address, path, %status, %body, "chain API refused a request");
                *self.last_refusal.lock().expect("no holder panics") =
                    Some(format!("{path}: {status} {body}"));
            }
            Ok(status)
        };
        timeout(REQUEST_TIMEOUT, exchange).await?
    }
}

fn is_retryable(status: StatusCode) -> bool {
    matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS) || status.is_server_error()
}
