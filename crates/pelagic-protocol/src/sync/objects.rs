//! Loads objects from the disk, or from peers if they are missing or corrupt there. A loaded object is durable.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pelagic_types::bytes::{Hash, encode_value};
use pelagic_types::committee::Committee;
use pelagic_types::entry::Entry;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Request;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::object::{EncodedObject, Object, ObjectId, ObjectKind, Origin};
use pelagic_types::sharing_with_open::SharingWithOpen;
use pelagic_types::store::Store;

use super::SyncResult;
use super::download::{Download, Priority};
use super::downloader::Downloader;
use crate::context::Context;
use crate::job::JobQueue;

const IDLE_LIFETIME: Duration = Duration::from_secs(20);

enum Content {
    /// A job is reading, checking or writing it.
    Pending,
    Absent,
    Loaded(Object),
}

#[derive(Default)]
pub(crate) struct Objects {
    /// With the time of the last use.
    cache: BTreeMap<ObjectId, (Content, Duration)>,
    /// The absent objects that were asked for since the last [`Self::fetch_absent`], and who may hold each.
    needed: BTreeMap<ObjectId, (Priority, Option<PeerId>)>,
}

impl Objects {
    /// Returns the object if it is in memory, and otherwise starts or continues loading it.
    pub fn request_object<T: ObjectKind>(
        &mut self,
        context: &mut Context,
        hash: Hash,
        holder: Option<PeerId>,
    ) -> Option<Arc<T>> {
        self.request_by_id(context, T::build_id(hash), holder).as_ref().and_then(T::extract)
    }

    /// Like [`Self::request_object`], for the sharing `root` and its Open.
    pub fn request_sharing(&mut self, context: &mut Context, root: Hash) -> Option<SharingWithOpen> {
        SharingWithOpen::load_from(root, |id| self.request_by_id(context, id, None))
    }

    pub fn request_by_id(
        &mut self,
        context: &mut Context,
        id: ObjectId,
        holder: Option<PeerId>,
    ) -> Option<Object> {
        self.request_with_priority(context, id, Priority::Finality, holder)
    }

    /// Like [`Self::request_by_id`], for an object whose download waits for the rate (B4).
    pub fn request_in_background(&mut self, context: &mut Context, id: ObjectId) -> Option<Object> {
        self.request_with_priority(context, id, Priority::Backfill, None)
    }

    fn request_with_priority(
        &mut self,
        context: &mut Context,
        id: ObjectId,
        priority: Priority,
        holder: Option<PeerId>,
    ) -> Option<Object> {
        let Some((content, used_at)) = self.cache.get_mut(&id) else {
            self.load_object(context, id, move |store| {
                // No proposer circulates a CarryOver.
                if let Some(carry_over) = EncodedObject::new(id, encode_value(&Entry::CarryOver)) {
                    carry_over.write_to(store)?;
                }
                let Some(encoded) = EncodedObject::read_from(store, id)? else { return Ok(None) };
                // These outlive the endorsement file that they may have come from.
                if matches!(id, ObjectId::Entry(_) | ObjectId::Sharing(_)) {
                    encoded.write_to(store)?;
                }
                Ok(encoded.decode(Origin::OwnStore))
            });
            return None;
        };
        *used_at = context.now;
        match content {
            Content::Loaded(object) => return Some(object.clone()),
            Content::Pending => {}
            Content::Absent => drop(self.needed.insert(id, (priority, holder))),
        }
        None
    }

    /// Returns the object if it is in memory.
    pub fn find_object<T: ObjectKind>(&self, hash: Hash) -> Option<Arc<T>> {
        self.find_by_id(&T::build_id(hash)).and_then(T::extract)
    }

    pub fn find_by_id(&self, id: &ObjectId) -> Option<&Object> {
        match self.cache.get(id)? {
            (Content::Loaded(object), _) => Some(object),
            _ => None,
        }
    }

    pub fn is_absent(&self, id: &ObjectId) -> bool {
        matches!(self.cache.get(id), Some((Content::Absent, _)))
    }

    /// Makes `committee` durable, and keeps this decoded copy.
    pub fn store_committee(&mut self, context: &mut Context, committee: Arc<Committee>) {
        self.load_object(context, ObjectId::Committee(committee.get_root()), move |store| {
            EncodedObject::from_committee(&committee).write_to(store)?;
            Ok(Some(Object::Committee(committee)))
        });
    }

    /// Replaces the missing or corrupt blob of `id`, if that object is loaded, the genesis committee or in `committees`.
    pub fn restore_object<'a>(
        &self,
        context: &mut Context,
        id: ObjectId,
        committees: impl Iterator<Item = &'a Arc<Committee>>,
    ) {
        let mut committees = committees.cloned().chain([context.genesis.committee.clone()]);
        let committee = committees.find(|committee| ObjectId::Committee(committee.get_root()) == id);
        if let Some(object) = self.find_by_id(&id).cloned().or(committee.map(Object::Committee)) {
            context.spawn_job(JobQueue::Storage, move |store| {
                EncodedObject::from_object(id, &object).map_or(Ok(()), |encoded| encoded.write_to(store))
            });
        }
    }

    /// Requests the needed objects, from one of `likely_holders` unless a holder is known.
    pub fn fetch_absent(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
        likely_holders: impl Iterator<Item = PeerId> + Clone,
    ) {
        for (id, (priority, holder)) in std::mem::take(&mut self.needed) {
            let holder = holder.or_else(|| context.sample_peers(likely_holders.clone(), 1).pop());
            downloader.require_item(Download::new(context, Request::Object(id), priority, holder));
        }
        self.cache.retain(|_, (content, used_at)| match content {
            Content::Pending => true,
            // Evicting a committee that is held elsewhere frees nothing, and its keys would be decoded again.
            Content::Loaded(Object::Committee(committee)) if Arc::strong_count(committee) > 1 => true,
            _ => context.now < *used_at + IDLE_LIFETIME,
        });
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: ObjectId,
        payload: Vec<u8>,
    ) -> Result<(), Misbehavior> {
        if self.is_absent(&id) {
            // Other replies are dropped while the job runs, so only the right bytes may start it.
            let encoded = EncodedObject::new(id, payload)
                .ok_or(Misbehavior::MismatchedResponse(Request::Object(id)))?;
            self.load_object(context, id, |store| {
                encoded.write_to(store).map(|()| encoded.decode(Origin::Foreign))
            });
        }
        Ok(())
    }

    pub fn handle_loaded(&mut self, now: Duration, id: ObjectId, object: Option<Object>) {
        self.set_content(now, id, object.map_or(Content::Absent, Content::Loaded));
    }

    fn load_object(
        &mut self,
        context: &mut Context,
        id: ObjectId,
        task: impl FnOnce(&dyn Store) -> io::Result<Option<Object>> + Send + 'static,
    ) {
        self.set_content(context.now, id, Content::Pending);
        context.spawn_job(JobQueue::Storage, move |store| Ok(SyncResult::ObjectLoaded(id, task(store)?)));
    }

    fn set_content(&mut self, now: Duration, id: ObjectId, content: Content) {
        if !matches!(self.cache.get(&id), Some((Content::Loaded(_), _))) {
            self.cache.insert(id, (content, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use pelagic_types::entry::LegacyEntry;
    use pelagic_types::message::Message;

    use super::*;
    use crate::test_support::{Fixture, MemoryStore, run_jobs, take_messages};

    #[test]
    fn fetches_and_replaces_a_corrupt_blob() {
        let (mut context, store) = (Fixture::new(4).create_context(0), MemoryStore::default());
        let (mut objects, hash) =
            (Objects::default(), Entry::Legacy(LegacyEntry::Close(Vec::new())).compute_hash());
        let (id, encoded) =
            (ObjectId::Entry(hash), encode_value(&Entry::Legacy(LegacyEntry::Close(Vec::new()))));
        store.write_blob(&id.get_blob_name(), &[9]).unwrap();
        let load_entry = |objects: &mut Objects, context: &mut Context| {
            objects.request_object::<Entry>(context, hash, None);
            for result in run_jobs(context, &store) {
                let SyncResult::ObjectLoaded(id, object) = result else { panic!("unexpected job result") };
                objects.handle_loaded(context.now, id, object);
            }
            objects.request_object::<Entry>(context, hash, None)
        };
        assert_eq!(load_entry(&mut objects, &mut context), None);
        let mut downloader = Downloader::default();
        objects.fetch_absent(&mut context, &mut downloader, std::iter::empty());
        downloader.start_transfers(&mut context);
        assert_eq!(take_messages(&mut context)[0].1, Message::Request(Request::Object(id)));
        let mismatch = Misbehavior::MismatchedResponse(Request::Object(id));
        assert_eq!(objects.handle_response(&mut context, id, vec![9]), Err(mismatch));
        assert_eq!(objects.handle_response(&mut context, id, encoded.clone()), Ok(()));
        assert_eq!(
            load_entry(&mut objects, &mut context),
            Some(Arc::new(Entry::Legacy(LegacyEntry::Close(Vec::new()))))
        );
        assert_eq!(store.read_blob(&id.get_blob_name()).unwrap(), Some(encoded));
    }
}
