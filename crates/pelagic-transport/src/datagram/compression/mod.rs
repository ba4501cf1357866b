//! Replaces what the recipient of a datagram already knows by a digest. It does no I/O and reads no clock.
//!
//! A *fragment* is the subject of a signature, or a share key. A collector knows a subject from its own signature, and a
//! share key from the sender's first one. A message that names an unknown fragment is held, and the fragment requested.
//! The protocol sees the original bytes, and streams carry them too. `journal/design/compression.md` has the figures.

mod delta;
mod format;
mod store;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use pelagic_types::height_limits::{MAX_PIPELINE_DEPTH, compute_max_pipeline_depth};
use pelagic_types::identifiers::PeerId;
use tokio::time::Instant;

use self::delta::decode_delta;
use self::format::{Content, Digest, Frame, Step, compress_message, compute_digest};
use self::store::{FragmentStore, Quota};

/// The fragments of this validator's own signatures that it keeps: four for each height of the deepest pipeline.
const OWN_FRAGMENT_COUNT: usize = 4 * MAX_PIPELINE_DEPTH as usize;
/// The fragments that it keeps for each peer: two share keys during a refresh, and two subjects.
const PEER_FRAGMENT_COUNT: usize = 4;
/// The steps in which a peer may await an outcome from one collector. Any further outcome is sent whole.
const RECENT_SUBJECT_COUNT: usize = 8;
/// The bytes that may be held for each height of a peer's pipeline: two signatures. A backlog sends those of all its
/// heights at once, and a dropped one is repeated only after a timeout.
const HELD_SIZE_PER_HEIGHT: usize = 800;
/// What one held message costs against that, on top of its bytes.
const HELD_ENTRY_COST: usize = 256;
/// By then, the sender has retried on the stream whatever it still needs.
const HOLD_TIMEOUT: Duration = Duration::from_secs(2);
/// The `i`-th sender that names an unknown fragment is asked for it with the probability `2 / min(i, this)`. That takes
/// few requests and no timer, and senders that come first and never answer cannot prevent the others.
const MAX_REQUEST_DIVISOR: usize = 64;

#[derive(Default)]
struct PeerState {
    /// What it has sent.
    fragments: Quota<PEER_FRAGMENT_COUNT>,
    /// The tags of the subjects that it has named, newest first.
    subject_tags: [u32; RECENT_SUBJECT_COUNT],
    /// The tags of the share keys that it was sent, newest first.
    share_key_tags: [u32; 2],
    held_size: usize,
}

/// The messages that await one fragment, with their senders.
struct HeldMessages {
    expires_at: Instant,
    messages: Vec<(PeerId, Box<[u8]>)>,
}

/// The compressed form of one outgoing message, for all its recipients.
pub(super) struct CompressedMessage {
    payload: Arc<[u8]>,
    /// For an outcome, the subject that a recipient must have named. A request would cost it a round trip.
    required_subject_tag: Option<u32>,
    /// The tag of the share key, and the frame that carries it.
    share_key: Option<(u32, Arc<[u8]>)>,
}

#[derive(Default)]
pub(super) struct Compressor {
    /// The messages for the protocol, with their senders. The owner drains it.
    pub(super) delivered: Vec<(PeerId, Vec<u8>)>,
    /// The requests and fragments to send in datagrams, with their recipients. The owner drains it.
    pub(super) replies: Vec<(PeerId, Arc<[u8]>)>,
    store: FragmentStore,
    own_fragments: Quota<OWN_FRAGMENT_COUNT>,
    /// Newest first.
    own_subjects: VecDeque<(Step, Digest)>,
    peers: HashMap<PeerId, PeerState>,
    held: HashMap<Digest, HeldMessages>,
    /// Reused for each message.
    dictionary: Vec<u8>,
}

/// Returns a short form of `digest`, which is never 0. A false match only causes a request.
fn get_tag(digest: &Digest) -> u32 {
    u32::from_le_bytes(*digest.first_chunk().expect("a digest has 16 bytes")) | 1
}

/// Returns the bytes that may be held for each of `peer_count` peers.
fn compute_max_held_size(peer_count: usize) -> usize {
    compute_max_pipeline_depth(peer_count as u64) as usize * HELD_SIZE_PER_HEIGHT
}

/// Returns whether `tag` is new, and then replaces the oldest of `tags`.
fn insert_tag(tags: &mut [u32], tag: u32) -> bool {
    let is_new = !tags.contains(&tag);
    if is_new {
        tags.rotate_right(1);
        tags[0] = tag;
    }
    is_new
}

impl Compressor {
    /// Returns the compressed form of the outgoing `payload`, if it has a shorter one. Keeps its fragments in any case.
    pub(super) fn compress_message(&mut self, now: Instant, payload: &[u8]) -> Option<CompressedMessage> {
        let message = match Content::classify_message(payload)? {
            Content::Signature { step, subject: mut dictionary, share_key } => {
                let mut digests = vec![self.insert_own_fragment(now, &dictionary)];
                self.own_subjects.truncate(OWN_FRAGMENT_COUNT - 1);
                self.own_subjects.push_front((step, digests[0]));
                let share_key = share_key.map(|key| {
                    dictionary.extend(key);
                    digests.push(self.insert_own_fragment(now, &key));
                    (get_tag(&digests[1]), Frame::Fragment(&key).encode())
                });
                let payload = compress_message(payload, &digests, &dictionary);
                CompressedMessage { payload, required_subject_tag: None, share_key }
            }
            Content::Outcome { step } => {
                let (_, digest) = self.own_subjects.iter().find(|(other, _)| *other == step)?;
                let payload = compress_message(payload, &[*digest], self.store.find_fragment(digest)?);
                CompressedMessage { payload, required_subject_tag: Some(get_tag(digest)), share_key: None }
            }
        };
        (message.payload.len() < payload.len()).then_some(message)
    }

    /// Returns what to send to `peer`, in order: any fragment that it lacks, and `original` or its `compressed` form.
    pub(super) fn select_payloads<'a>(
        &mut self,
        peer: PeerId,
        original: &'a Arc<[u8]>,
        compressed: Option<&'a CompressedMessage>,
    ) -> impl Iterator<Item = &'a Arc<[u8]>> + use<'a> {
        let state = self.peers.entry(peer).or_default();
        let compressed = compressed.filter(|message| {
            message.required_subject_tag.is_none_or(|tag| state.subject_tags.contains(&tag))
        });
        let fragment = compressed
            .and_then(|message| message.share_key.as_ref())
            .filter(|(tag, _)| insert_tag(&mut state.share_key_tags, *tag));
        let payload = compressed.map_or(original, |message| &message.payload);
        fragment.map(|(_, frame)| frame).into_iter().chain([payload])
    }

    /// Takes in a `message` of a datagram from `peer`.
    pub(super) fn handle_message(&mut self, now: Instant, peer: PeerId, message: &[u8]) {
        match Frame::decode(message) {
            None => self.delivered.push((peer, message.to_vec())),
            Some(Frame::Request(digest)) => {
                let fragment = self.store.find_fragment(digest);
                self.replies.extend(fragment.map(|fragment| (peer, Frame::Fragment(fragment).encode())));
            }
            Some(Frame::Fragment(fragment)) => {
                let (digest, state) = (compute_digest(fragment), self.peers.entry(peer).or_default());
                self.store.insert_fragment(&mut state.fragments, digest, fragment);
                self.release_messages(now, &digest);
            }
            Some(Frame::Compressed { digests, delta }) => {
                let state = self.peers.entry(peer).or_default();
                insert_tag(&mut state.subject_tags, get_tag(&digests[0]));
                self.dictionary.clear();
                for digest in digests {
                    state.fragments.touch_digest(digest);
                    match self.store.find_fragment(digest) {
                        Some(fragment) => self.dictionary.extend_from_slice(fragment),
                        None => return self.hold_message(now, peer, digest, message),
                    }
                }
                self.delivered.extend(decode_delta(delta, &self.dictionary).map(|bytes| (peer, bytes)));
            }
        }
    }

    /// Forgets what `peer` has sent and what it knows, since another process may have its identity now.
    pub(super) fn reset_peer(&mut self, peer: PeerId) {
        let Some(PeerState { fragments, held_size, .. }) = self.peers.remove(&peer) else { return };
        self.store.release_quota(fragments);
        if held_size > 0 {
            self.held.values_mut().for_each(|held| held.messages.retain(|(sender, _)| *sender != peer));
        }
    }

    /// Drops the messages whose fragment has not arrived within [`HOLD_TIMEOUT`].
    pub(super) fn drop_expired(&mut self, now: Instant) {
        for (_, held) in self.held.extract_if(|_, held| now >= held.expires_at) {
            release_capacity(&mut self.peers, &held);
        }
    }

    fn insert_own_fragment(&mut self, now: Instant, fragment: &[u8]) -> Digest {
        let digest = compute_digest(fragment);
        self.store.insert_fragment(&mut self.own_fragments, digest, fragment);
        self.release_messages(now, &digest);
        digest
    }

    fn hold_message(&mut self, now: Instant, peer: PeerId, missing_digest: &Digest, message: &[u8]) {
        let max_held_size = compute_max_held_size(self.peers.len().max(1));
        let state = self.peers.entry(peer).or_default();
        if state.held_size + HELD_ENTRY_COST + message.len() > max_held_size {
            return;
        }
        state.held_size += HELD_ENTRY_COST + message.len();
        let create_entry = || HeldMessages { expires_at: now + HOLD_TIMEOUT, messages: Vec::new() };
        let messages = &mut self.held.entry(*missing_digest).or_insert_with(create_entry).messages;
        messages.push((peer, message.into()));
        if fastrand::usize(..messages.len().min(MAX_REQUEST_DIVISOR)) < 2 {
            self.replies.push((peer, Frame::Request(missing_digest).encode()));
        }
    }

    fn release_messages(&mut self, now: Instant, digest: &Digest) {
        let Some(held) = self.held.remove(digest) else { return };
        release_capacity(&mut self.peers, &held);
        for (peer, message) in held.messages {
            self.handle_message(now, peer, &message);
        }
    }
}

fn release_capacity(peers: &mut HashMap<PeerId, PeerState>, held: &HeldMessages) {
    for (peer, message) in &held.messages {
        peers.get_mut(peer).expect("`reset_peer` drops the held messages").held_size -=
            HELD_ENTRY_COST + message.len();
    }
}
