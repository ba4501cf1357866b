//! Loads objects from the disk or from peers on demand, and serves them. A cached object is durable.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::bytes::{Hash, PeerId};
use crate::io::Lane;
use crate::job::JobQueue;
use crate::message::{Message, Misbehavior};
use crate::object::{Object, ObjectId, ObjectKind, Origin, Sharing};
use crate::store::Store;
use crate::validator::Validator;

const IDLE_LIFETIME: Duration = Duration::from_secs(20);
/// Covers the successive fetches of a validator that has missed a whole ceremony.
const FAN_OUT_DURATION: Duration = Duration::from_secs(2);
const MAX_SERVING_JOB_COUNT: usize = 32;
const MAX_SERVING_JOBS_PER_PEER: usize = 4;
/// For all guests together, since a guest's key costs nothing to make.
const MAX_GUEST_JOB_COUNT: usize = 12;

enum Content {
    /// A job is reading, checking or writing it.
    Pending,
    Absent,
    /// With the encoded [`Message::Object`], once a peer has asked for it.
    Loaded(Object, Option<Arc<[u8]>>),
}

struct CacheEntry {
    content: Content,
    used_at: Duration,
    fetch_at: Duration,
    attempt: u32,
}

#[derive(Default)]
pub(crate) struct ObjectCache {
    entries: BTreeMap<ObjectId, CacheEntry>,
    /// One element per running job that answers a peer.
    served_peers: Vec<PeerId>,
    /// Until then, first requests go to several peers too, because a source has missed a timeout.
    fans_out_until: Duration,
}

impl ObjectCache {
    pub fn peek_sharing(&self, root: &Hash) -> Option<Arc<Sharing>> {
        match &self.entries.get(&ObjectId::Sharing(*root))?.content {
            Content::Loaded(object, _) => Sharing::extract(object),
            _ => None,
        }
    }

    pub fn is_absent(&self, id: &ObjectId) -> bool {
        self.entries.get(id).is_some_and(|entry| matches!(entry.content, Content::Absent))
    }

    pub fn insert_durable(&mut self, id: ObjectId, object: Object, now: Duration) {
        self.set_content(id, Content::Loaded(object, None), now);
    }

    pub fn evict_idle(&mut self, now: Duration) {
        self.entries.retain(|_, entry| match &entry.content {
            Content::Pending => true,
            // Evicting a committee that is held elsewhere frees nothing, and its keys would be decoded again.
            Content::Loaded(Object::Committee(committee), _) if Arc::strong_count(committee) > 1 => true,
            _ => now < entry.used_at + IDLE_LIFETIME,
        });
    }

    fn set_content(&mut self, id: ObjectId, content: Content, now: Duration) {
        let entry = self.entries.entry(id).or_insert(CacheEntry {
            content: Content::Pending,
            used_at: now,
            fetch_at: now,
            attempt: 0,
        });
        entry.used_at = now;
        if !matches!(entry.content, Content::Loaded(..)) {
            entry.content = content;
        }
    }
}

impl Validator {
    /// Returns the object if it is cached. Otherwise it starts or continues loading it, asking `source` first.
    pub(crate) fn request_object<T: ObjectKind>(
        &mut self,
        hash: Hash,
        source: Option<PeerId>,
    ) -> Option<Arc<T>> {
        let (id, now) = (T::build_id(hash), self.now);
        let Some(entry) = self.objects.entries.get_mut(&id) else {
            self.load_object(id, move |store| Object::read_from(store, id, Origin::OwnStore));
            return None;
        };
        entry.used_at = now;
        match &entry.content {
            Content::Loaded(object, _) => return T::extract(object),
            Content::Pending => {}
            Content::Absent if now < entry.fetch_at => {
                let delay = entry.fetch_at - now;
                self.schedule_control(delay);
            }
            Content::Absent => {
                let attempt = entry.attempt;
                let timeout = self.terms.pace.get_fetch_timeout(attempt);
                (entry.attempt, entry.fetch_at) = (attempt + 1, now + timeout);
                if attempt == 1 {
                    self.objects.fans_out_until = now + FAN_OUT_DURATION;
                }
                let source = source.filter(|peer| attempt % 2 == 0 && *peer != self.own_peer);
                let sources = self.choose_sources(source, attempt > 0 || now < self.objects.fans_out_until);
                self.outbox.send_message(sources, Message::FetchObject(id));
                self.schedule_control(timeout);
            }
        }
        None
    }

    /// Makes `object` durable and caches it. Returns its hash.
    pub(crate) fn store_object(&mut self, object: Object) -> Hash {
        let id = if let Object::Committee(committee) = &object {
            ObjectId::Committee(committee.get_root())
        } else {
            object.encode().0
        };
        self.load_object(id, move |store| object.write_to(store).map(|_| Some(object)));
        Hash::from_object_id(id)
    }

    pub(crate) fn handle_object(&mut self, id: ObjectId, encoded: Vec<u8>) -> Result<(), Misbehavior> {
        if self.objects.is_absent(&id) {
            // Other replies are dropped while the job runs, so only the right bytes may start it.
            if !id.matches_encoding(&encoded) {
                return Err(Misbehavior::Inconsistent("object that does not match its hash"));
            }
            self.load_object(id, move |store| {
                let object = Object::decode(id, &encoded, Origin::Foreign);
                object.as_ref().map(|_| store.write_blob(&id.get_blob_name(), &encoded)).transpose()?;
                Ok(object)
            });
        }
        Ok(())
    }

    pub(crate) fn serve_object(&mut self, peer: PeerId, id: ObjectId) {
        if let Some(CacheEntry { content: Content::Loaded(object, payload), .. }) =
            self.objects.entries.get_mut(&id)
        {
            let payload = payload
                .get_or_insert_with(|| Message::Object { id, encoded: object.encode().1 }.encode().into());
            return self.outbox.send_payload(vec![peer], Lane::Background, payload.clone());
        }
        self.serve_from_store(peer, move |store| {
            Ok(store.read_blob(&id.get_blob_name())?.map(|encoded| Message::Object { id, encoded }))
        });
    }

    /// Answers `peer` from a job. A request beyond the concurrency limits is dropped, and the peer asks another.
    pub(crate) fn serve_from_store(
        &mut self,
        peer: PeerId,
        build_reply: impl FnOnce(&dyn Store) -> io::Result<Option<Message>> + Send + 'static,
    ) {
        let served = &mut self.objects.served_peers;
        let is_guest = |peer: &&PeerId| !self.admitted.contains_key(peer);
        if served.len() >= MAX_SERVING_JOB_COUNT
            || (is_guest(&&peer) && served.iter().filter(is_guest).count() >= MAX_GUEST_JOB_COUNT)
            || served.iter().filter(|other| **other == peer).count() >= MAX_SERVING_JOBS_PER_PEER
        {
            return;
        }
        served.push(peer);
        self.spawn_job(
            JobQueue::Storage,
            move |store| Ok(build_reply(store)?.map(|message| Arc::<[u8]>::from(message.encode()))),
            move |validator, payload| {
                let served = &mut validator.objects.served_peers;
                served.swap_remove(
                    served.iter().position(|other| *other == peer).expect("`peer` has a running job"),
                );
                if let Some(payload) = payload {
                    validator.outbox.send_payload(vec![peer], Lane::Background, payload);
                }
            },
        );
    }

    fn load_object(
        &mut self,
        id: ObjectId,
        task: impl FnOnce(&dyn Store) -> io::Result<Option<Object>> + Send + 'static,
    ) {
        self.objects.set_content(id, Content::Pending, self.now);
        self.spawn_job(JobQueue::Storage, task, move |validator, object| {
            validator.objects.set_content(
                id,
                object.map_or(Content::Absent, |object| Content::Loaded(object, None)),
                validator.now,
            );
        });
    }
}
