//! One established connection: nonblocking writes and reads.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use pelagic_types::message::Lane;
use snow::StatelessTransportState;
use socket2::SockRef;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use super::copies::CopyFilter;
use super::framing::{Decoder, Encoder};
use super::lane::LaneContext;
use super::socket::{SendState, read_send_state};
use crate::datagram::Control;
use crate::duplicates::DuplicateProof;
use crate::error::TransportError;
use crate::limits::MAX_READ_SIZE;
use crate::message_kind::classify_message;
use crate::peers::{Closure, Direction, RemoteProcess};
use crate::queue::MessageQueue;

/// Records are added to one write until it has this size, which fits a dealing for 400 members.
const WRITE_SIZE: usize = 40 << 10;
/// Under a `stream_rate`, one write has at most this many bytes, which fit one segment.
const PACED_WRITE_SIZE: usize = 1150;
/// Linux's least delay of a TCP acknowledgement. Once that has expired, it acknowledges segments at once.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
/// A read delay lengthens each round trip of a transfer by at most the round trip over this.
const READ_DELAY_DIVISOR: u32 = 8;
/// The timers are too coarse for a shorter read delay. A longer one would approach [`ACKNOWLEDGEMENT_DELAY`].
const READ_DELAY_RANGE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(25));

fn derive_read_delay(round_trip: Duration) -> Option<Duration> {
    Some(READ_DELAY_RANGE.1.min(round_trip / READ_DELAY_DIVISOR)).filter(|delay| *delay >= READ_DELAY_RANGE.0)
}

/// The sending half of a connection.
pub(crate) struct Connection {
    pub(super) direction: Direction,
    pub(crate) process: RemoteProcess,
    /// Its last answer to a challenge (T12).
    pub(crate) last_proof: watch::Sender<Option<DuplicateProof>>,
    /// Wakes the task after a change to the peer's entry in the table, which includes its listed address.
    pub(super) peer_updated: Notify,
    socket: OwnedWriteHalf,
    writer: Mutex<Writer>,
    /// Wakes the task after a change to `writer`.
    writer_changed: Notify,
    /// Wakes [`Self::wait_for_write`].
    data_written: Notify,
    /// Whether anything but probes was written or read since [`Self::take_activity`].
    is_active: AtomicBool,
    /// Whether the socket is readable, and the reader waits for its turn (T2).
    has_unread_data: AtomicBool,
}

struct Writer {
    encoder: Encoder,
    /// The message being sent, and the offset of its first byte that is not yet encrypted.
    message: Option<(Arc<[u8]>, usize)>,
    /// Ciphertext that the socket has not accepted.
    ciphertext: Vec<u8>,
    /// The messages whose last record is in `ciphertext`, each with the offset at which that record ends.
    unsent_messages: Vec<(Arc<[u8]>, usize)>,
    /// When a message was last written; `None` on the Background lane.
    written_at: Option<Instant>,
    /// `None` on the Background lane.
    copy_filter: Option<CopyFilter>,
    /// The bytes that the socket has accepted.
    written_size: u64,
    /// When the first message of the protocol was written since the last record was received.
    unanswered_since: Option<Instant>,
    /// The earliest time of the next write, if the last one was under a `stream_rate` (T11).
    paced_until: Option<Instant>,
    error: Option<io::Error>,
    closure: Option<Closure>,
}

/// The receiving half of a connection.
pub(super) struct Reader {
    socket: OwnedReadHalf,
    decoder: Decoder,
}

impl Connection {
    /// Creates both halves. The first write starts with `ciphertext`.
    pub(super) fn new(
        stream: TcpStream,
        cipher: Arc<StatelessTransportState>,
        ciphertext: Vec<u8>,
        direction: Direction,
        lane: Lane,
        process: RemoteProcess,
    ) -> (Self, Reader) {
        let (read_half, socket) = stream.into_split();
        let encoder = Encoder::new(cipher.clone());
        let written_at = (lane == Lane::Certification).then(Instant::now);
        let writer = Writer {
            encoder,
            message: None,
            ciphertext,
            unsent_messages: Vec::new(),
            written_at,
            copy_filter: (lane == Lane::Certification).then(CopyFilter::default),
            written_size: 0,
            unanswered_since: None,
            paced_until: None,
            error: None,
            closure: None,
        };
        let (writer, writer_changed) = (Mutex::new(writer), Notify::new());
        let connection = Self {
            direction,
            process,
            last_proof: watch::Sender::default(),
            socket,
            writer,
            writer_changed,
            data_written: Notify::new(),
            is_active: true.into(),
            has_unread_data: false.into(),
            peer_updated: Notify::new(),
        };
        (connection, Reader { socket: read_half, decoder: Decoder::new(cipher) })
    }

    /// Encrypts and writes messages until `queue` is empty or the socket returns an error. `WouldBlock` also means
    /// that the lane's `stream_rate` allows no more yet.
    pub(super) fn write_messages(&self, queue: &mut MessageQueue, context: &LaneContext) -> io::Result<()> {
        let writer = &mut *self.writer.lock();
        loop {
            while writer.ciphertext.len() < WRITE_SIZE {
                let next = writer.message.take().or_else(|| Some((queue.pop_message()?, 0)));
                let Some((message, offset)) = next else { break };
                if offset == 0 && !self.admit_message(writer, &message)? {
                    continue;
                }
                if offset == 0 {
                    context.metrics.messages[classify_message(&message)].inc();
                }
                if !Control::is_probing(&message) {
                    self.record_activity();
                }
                if Control::decode(&message).is_none() {
                    writer.unanswered_since.get_or_insert_with(Instant::now);
                }
                let offset = writer.encoder.encode_record(&message, offset, &mut writer.ciphertext);
                if offset < message.len() {
                    writer.message = Some((message, offset));
                } else {
                    writer.unsent_messages.push((message, writer.ciphertext.len()));
                }
            }
            if writer.ciphertext.is_empty() {
                writer.ciphertext = Vec::new();
                writer.unsent_messages.shrink_to(4);
                return Ok(());
            }
            if let Some(written_at) = &mut writer.written_at {
                self.delay_acknowledgements(written_at);
            }
            let written_size = self.write_ciphertext(writer, context.stream_rate.load(Ordering::Relaxed))?;
            self.data_written.notify_one();
            writer.written_size += written_size as u64;
            context.metrics.sent_bytes.inc_by(written_size as u64);
            writer.ciphertext.drain(..written_size);
            writer.unsent_messages.retain_mut(|(_, end_offset)| {
                *end_offset = end_offset.saturating_sub(written_size);
                *end_offset > 0
            });
        }
    }

    /// Returns how many bytes the socket has accepted. A `stream_rate` of 0 is no limit.
    fn write_ciphertext(&self, writer: &mut Writer, stream_rate: u32) -> io::Result<usize> {
        if stream_rate == 0 {
            return self.socket.try_write(&writer.ciphertext);
        }
        let now = Instant::now();
        if writer.paced_until.is_some_and(|time| now < time) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let size =
            self.socket.try_write(&writer.ciphertext[..writer.ciphertext.len().min(PACED_WRITE_SIZE)])?;
        writer.paced_until = Some(now + Duration::from_secs(size as u64) / stream_rate);
        Ok(size)
    }

    fn admit_message(&self, writer: &mut Writer, message: &[u8]) -> io::Result<bool> {
        let Some(filter) = &mut writer.copy_filter else { return Ok(true) };
        let buffered_size = writer.ciphertext.len() as u64;
        filter.admit_message(message, writer.written_size + buffered_size, || {
            Ok(read_send_state(self.socket.as_ref())?.pending_bytes + buffered_size)
        })
    }

    /// After an idle period, lets the next message carry the TCP acknowledgement of the peer's answer again.
    /// That saves the collector one packet per member and height.
    fn delay_acknowledgements(&self, written_at: &mut Instant) {
        let now = Instant::now();
        if now - std::mem::replace(written_at, now) >= ACKNOWLEDGEMENT_DELAY {
            let _ = SockRef::from(self.socket.as_ref()).set_tcp_quickack(false);
        }
    }

    /// Hands the result of a failed [`Self::write_messages`] to the connection's task.
    pub(super) fn report_write_error(&self, error: io::Error) {
        if error.kind() != io::ErrorKind::WouldBlock {
            self.writer.lock().error = Some(error);
        }
        self.wake_task();
    }

    /// Takes the error of the last write, and returns it with the requested closure.
    pub(super) fn poll_writer(&self) -> (Option<io::Error>, Option<Closure>) {
        let mut writer = self.writer.lock();
        (writer.error.take(), writer.closure)
    }

    pub(super) fn shut_down_writes(&self) -> io::Result<()> {
        SockRef::from(self.socket.as_ref()).shutdown(Shutdown::Write)
    }

    pub(super) async fn wait_until_writable(&self) -> io::Result<()> {
        let paced_until = self.writer.lock().paced_until;
        if let Some(time) = paced_until {
            sleep_until(time).await;
        }
        self.socket.writable().await
    }

    /// Waits until the socket has accepted bytes since the last call.
    pub(super) async fn wait_for_write(&self) {
        self.data_written.notified().await;
    }

    pub(crate) fn get_socket(&self) -> &TcpStream {
        self.socket.as_ref()
    }

    pub(crate) fn read_send_state(&self) -> io::Result<SendState> {
        read_send_state(self.socket.as_ref())
    }

    /// Returns whether bytes are unsent or unacknowledged.
    pub(crate) fn has_pending_data(&self) -> io::Result<bool> {
        let has_ciphertext = !self.writer.lock().ciphertext.is_empty();
        Ok(has_ciphertext || self.read_send_state()?.pending_bytes > 0)
    }

    pub(super) fn has_unread_data(&self) -> bool {
        self.has_unread_data.load(Ordering::Relaxed)
    }

    /// Records that the socket has become readable, or that it has been read.
    pub(super) fn set_unread_data(&self, has_unread_data: bool) {
        self.has_unread_data.store(has_unread_data, Ordering::Relaxed);
    }

    pub(super) fn record_activity(&self) {
        self.is_active.store(true, Ordering::Relaxed);
    }

    pub(super) fn take_activity(&self) -> bool {
        self.is_active.swap(false, Ordering::Relaxed)
    }

    /// Records that an authenticated record has arrived.
    pub(super) fn record_answer(&self) {
        self.writer.lock().unanswered_since = None;
    }

    /// Returns when the first message of the protocol was written since the last record arrived.
    pub(super) fn get_unanswered_time(&self) -> Option<Instant> {
        self.writer.lock().unanswered_since
    }

    /// Encrypts `control` ahead of the queue. It splits no Certification message, since each has one record.
    pub(super) fn prepend_control(&self, control: Control) {
        let writer = &mut *self.writer.lock();
        writer.encoder.encode_record(&control.encode(), 0, &mut writer.ciphertext);
    }

    /// Makes closing send a reset, which unlike a FIN does not wait behind the unacknowledged data.
    pub(crate) fn reset_on_close(&self) -> io::Result<()> {
        SockRef::from(self.socket.as_ref()).set_linger(Some(Duration::ZERO))
    }

    pub(super) fn get_remote_address(&self, context: &LaneContext) -> Option<SocketAddr> {
        context.network.get_remote_address(self.get_socket())
    }

    /// Waits for [`Self::wake_task`].
    pub(super) async fn wait_for_change(&self) {
        self.writer_changed.notified().await;
    }

    pub(super) fn wake_task(&self) {
        self.writer_changed.notify_one();
    }

    /// Ends the connection, and returns the messages that it will not finish, in order.
    pub(super) fn close_socket(&self, closure: Closure) -> Vec<Arc<[u8]>> {
        let writer = &mut *self.writer.lock();
        writer.closure = Some(closure);
        if closure == Closure::Idle {
            // The last record then shares a packet with the FIN.
            let _ = SockRef::from(self.socket.as_ref()).set_tcp_cork(true);
        }
        self.wake_task();
        // A graceful closure still writes the remaining ciphertext.
        let encrypted = writer.unsent_messages.extract_if(.., |_| closure == Closure::Immediate);
        encrypted.chain(writer.message.take()).map(|(message, _)| message).collect()
    }
}

impl Reader {
    pub(super) async fn wait_until_readable(&self) -> io::Result<()> {
        self.socket.readable().await
    }

    /// Returns how long the rest of a partly received message should accumulate in the socket (T19). Linux acknowledges
    /// every second segment while the reader keeps up, and otherwise about once per read.
    pub(super) fn compute_read_delay(&self) -> io::Result<Option<Duration>> {
        if !self.decoder.has_partial_message() {
            return Ok(None);
        }
        Ok(derive_read_delay(read_send_state(self.socket.as_ref())?.round_trip))
    }

    /// Reads without waiting. Returns the numbers of bytes and records, or `None` if no data was ready.
    pub(super) async fn read_once(
        &mut self,
        read_size: usize,
        message_limit: usize,
        payloads: &mut Vec<Vec<u8>>,
    ) -> Result<Option<(usize, usize)>, TransportError> {
        // Unlike `try_read`, `poll_read` infers from a short read that the socket is empty, which saves
        // a second system call per message. The buffer is on the stack, so the task does not retain it.
        poll_fn(|context| {
            let mut storage = [MaybeUninit::uninit(); MAX_READ_SIZE];
            let mut buffer = ReadBuf::uninit(&mut storage[..read_size]);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Poll::Ready(Ok(None));
            }
            let record_count = self.decoder.decode_bytes(buffer.filled(), message_limit, payloads)?;
            Poll::Ready(Ok(Some((buffer.filled().len(), record_count))))
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_delay_is_an_eighth_of_the_round_trip_within_its_range() {
        let delays = [0, 15, 16, 80, 200, 1000]
            .map(|round_trip_ms| derive_read_delay(Duration::from_millis(round_trip_ms)));
        assert_eq!(
            delays,
            [None, None, Some(2), Some(10), Some(25), Some(25)]
                .map(|delay_ms| delay_ms.map(Duration::from_millis))
        );
    }
}
