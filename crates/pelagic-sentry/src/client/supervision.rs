//! Keeps a session with one sentry, and decides when that has failed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::session::Session;
use super::{Link, SOCKETS_PER_SENTRY, Sentries};
use crate::control::{Hello, MessageReader, Request, Response};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// The unanswered heartbeats after which a sentry has failed: while another one answers, and in any case.
const MAX_UNANSWERED_COUNTS: (u32, u32) = (8, 100);
/// A datagram at every tenth heartbeat tells the sentry this socket's address, and keeps a firewall open for its datagrams.
const KEEPALIVE_PERIOD: u32 = 10;
/// The heartbeats before a sentry is expected to have received one of those.
const FIRST_KEEPALIVE_COUNT: u32 = 100;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Each failure costs a handshake with every peer. So while another sentry works, the delay doubles up to this time, until
/// a session lasts as long.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The most incoming connections of one sentry that await the transport.
const MAX_INCOMING_COUNT: usize = 2048;

/// Reconnects to the sentry at `index` forever.
pub(super) async fn maintain_session(sentries: Arc<Sentries>, index: usize, hello: Hello) {
    let mut failure_delay = RETRY_DELAY;
    loop {
        let started_at = Instant::now();
        let (session, mut channel, mut requests) =
            match Session::open_session(index, &sentries.key_pair, hello).await {
                Ok((session, channel, requests)) => (Arc::new(session), channel, requests),
                Err(error) => {
                    sentries.set_link(index, Link::Down(error.to_string()));
                    sleep(RETRY_DELAY).await;
                    continue;
                }
            };
        sentries.send_keepalive(&session);
        sentries.set_link(index, Link::Up(session.clone()));
        tracing::info!(index, "connected to a sentry");
        let write_requests = async {
            loop {
                let request = requests.recv().await.expect("session holds a sender");
                channel.writer.write_message(&request).await?;
            }
        };
        let Err::<std::convert::Infallible, io::Error>(error) = tokio::select! {
            result = write_requests => result,
            result = read_responses(&sentries, &session, channel.reader) => result,
            error = send_heartbeats(&sentries, &session) => Err(error),
        };
        tracing::warn!(index, %error, "lost a sentry");
        drop((channel.writer, requests));
        sentries.set_link(index, Link::Down(error.to_string()));
        session.ended.cancel();
        sentries.failure_count.inc();
        sentries.failed.notify_one();

        let is_stable = started_at.elapsed() >= MAX_RETRY_DELAY;
        failure_delay = if is_stable { RETRY_DELAY } else { MAX_RETRY_DELAY.min(2 * failure_delay) };
        sleep(RETRY_DELAY).await;
        let mut links = sentries.links.subscribe();
        let all_down = links.wait_for(|links| links.iter().all(|link| link.get_session().is_none()));
        let _ = timeout(failure_delay - RETRY_DELAY, all_down).await;
    }
}

/// Returns once the sentry has failed.
async fn send_heartbeats(sentries: &Sentries, session: &Session) -> io::Error {
    let mut phase = 0;
    loop {
        let _ = session.requests.try_send(Request::Heartbeat);
        sleep(HEARTBEAT_INTERVAL).await;
        phase = (phase + 1) % KEEPALIVE_PERIOD;
        if phase == 0 {
            sentries.send_keepalive(session);
        }
        let unanswered_count = session.unanswered_count.fetch_add(1, Ordering::Relaxed);
        let is_answering = |other: &Arc<Session>| other.unanswered_count.load(Ordering::Relaxed) <= 1;
        if unanswered_count >= MAX_UNANSWERED_COUNTS.1
            || unanswered_count >= MAX_UNANSWERED_COUNTS.0
                && sentries.list_sessions().iter().any(is_answering)
        {
            return io::Error::other(format!(
                "it has not answered for {:?}",
                HEARTBEAT_INTERVAL * unanswered_count
            ));
        }
    }
}

async fn read_responses<T>(
    sentries: &Arc<Sentries>,
    session: &Arc<Session>,
    mut reader: MessageReader,
) -> io::Result<T> {
    let (mut claims, sockets) = (JoinSet::new(), Arc::new(Semaphore::new(SOCKETS_PER_SENTRY - 1)));
    let mut heartbeat_count: u32 = 0;
    loop {
        match reader.read_message().await? {
            Response::Heartbeat { receives_datagrams } => {
                session.unanswered_count.store(0, Ordering::Relaxed);
                heartbeat_count = heartbeat_count.saturating_add(1);
                let lacks_datagrams = !receives_datagrams && heartbeat_count > FIRST_KEEPALIVE_COUNT;
                session.lacks_datagrams.store(lacks_datagrams, Ordering::Relaxed);
            }
            Response::Answer { request_id, answer } => session.handle_answer(request_id, answer),
            Response::Incoming { token, remote_address } => {
                while claims.try_join_next().is_some() {}
                if claims.len() < MAX_INCOMING_COUNT {
                    let (sentries, session, sockets) = (sentries.clone(), session.clone(), sockets.clone());
                    claims.spawn(async move {
                        let _permit = sockets.acquire().await;
                        let stream = session.claim_stream(token).await.ok()?;
                        sentries.add_route(&stream, &session, remote_address);
                        sentries.incoming_sender.send((stream.into_std().ok()?, remote_address)).await.ok()
                    });
                }
            }
        }
    }
}
