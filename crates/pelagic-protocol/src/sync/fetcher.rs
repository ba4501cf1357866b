//! The one retry policy for all requests.
//!
//! A component calls [`Fetcher::request_item`] whenever it looks at something that it lacks. The first attempt goes
//! to the likeliest holder. Every later one goes to other, uniformly random peers, and no `f` peers postpone it,
//! so a peer can delay a request by one timeout at most.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::context::Context;
use crate::timer::Timer;
use crate::types::identifiers::PeerId;
use crate::types::message::{Message, Request};

/// A request that is made again within this time continues with its next attempt.
const IDLE_LIFETIME: Duration = Duration::from_secs(10);
const MAX_TIMEOUT_MULTIPLE: u32 = 4;
const MAX_EXTENSION_MULTIPLE: u32 = 16;

/// What has become of a request's first attempt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum FetchState {
    Unrequested,
    InFlight,
    Answered,
    TimedOut,
}

#[derive(Default)]
struct Fetch {
    attempt_count: u32,
    sent_at: Duration,
    retry_at: Duration,
    /// The peers that may answer, once each.
    asked: VecDeque<PeerId>,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    /// Each peer that announces an item gets its own attempts, so that a false claim delays no true one.
    fetches: BTreeMap<(Request, Option<PeerId>), Fetch>,
    /// Connected peers outside the known committees, such as seeds.
    contacts: VecDeque<PeerId>,
    /// How long each peer last took to serve ceremony data.
    download_times: BTreeMap<PeerId, Duration>,
    /// The time that `f + 1` of them, and so a correct one, took at least.
    download_time: Duration,
}

impl Fetcher {
    /// Sends `request` if an attempt is due. Returns how many attempts have timed out.
    pub fn request_item(&mut self, context: &mut Context, request: Request, holder: Option<PeerId>) -> u32 {
        let (source, base_timeout) = match request {
            // Their holders are answering everyone at once.
            Request::Dealing(_) | Request::Completion(_) | Request::Draft(_) => {
                let allowance = context.config.fetch_timeout_per_member * context.get_committee_size().into();
                (holder, context.config.fetch_timeout + allowance)
            }
            _ => (None, context.config.fetch_timeout),
        };
        let fetch = self.fetches.entry((request, source)).or_default();
        let attempt = fetch.attempt_count;
        let timeout = base_timeout * (attempt + 1).min(MAX_TIMEOUT_MULTIPLE);
        if source.is_some() && attempt > 0 {
            // When downloads queue up, retrying them would only lengthen the queues.
            let extension = (self.download_time * 2).min(base_timeout * MAX_EXTENSION_MULTIPLE);
            fetch.retry_at = fetch.retry_at.max(fetch.sent_at + extension);
        }
        if context.poll_interval(Timer::Control, &mut fetch.retry_at, timeout) {
            fetch.sent_at = context.now;
            let holder = holder.filter(|holder| *holder != context.own_peer);
            let random_count = attempt as usize + usize::from(holder.is_none());
            let members = context.admitted_peers.clone();
            let others = members.iter().copied().filter(|peer| Some(*peer) != holder);
            let mut peers = context.sample_peers(others, random_count.min(context.config.max_fetch_fan_out));
            peers.extend(context.sample_peers(self.contacts.iter().copied(), random_count.min(1)));
            peers.extend(holder.filter(|_| attempt.is_multiple_of(2)));
            fetch.attempt_count += 1;
            fetch.asked.extend(&peers);
            fetch.asked.drain(..fetch.asked.len().saturating_sub(context.config.limits.max_asked_peers));
            context.send_message(peers, Message::Request(request));
        }
        fetch.attempt_count - 1
    }

    /// Returns whether `peer` owed a response to `request`.
    pub fn accept_response(&mut self, context: &Context, peer: PeerId, request: &Request) -> bool {
        let fetches =
            self.fetches.range_mut((*request, None)..).take_while(|((other, _), _)| other == request);
        for ((_, source), Fetch { asked, sent_at, .. }) in fetches {
            if asked.iter().position(|other| *other == peer).and_then(|index| asked.remove(index)).is_some() {
                if source.is_some() {
                    self.download_times.insert(peer, context.now - *sent_at);
                    let mut times = Vec::from_iter(self.download_times.values().copied());
                    let index = times.len().checked_sub(context.genesis.committee.get_weak_quorum());
                    self.download_time =
                        index.map_or(Duration::ZERO, |index| *times.select_nth_unstable(index).1);
                }
                return true;
            }
        }
        false
    }

    /// Returns the state of the download of an item that `holder` has announced.
    pub fn get_state(&self, request: Request, holder: PeerId) -> FetchState {
        match self.fetches.get(&(request, Some(holder))) {
            None => FetchState::Unrequested,
            Some(Fetch { attempt_count: 2.., .. }) => FetchState::TimedOut,
            Some(Fetch { asked, .. }) if asked.is_empty() => FetchState::Answered,
            Some(_) => FetchState::InFlight,
        }
    }

    pub fn evict_idle(&mut self, now: Duration) {
        self.fetches.retain(|_, fetch| now < fetch.retry_at + IDLE_LIFETIME);
        if self.fetches.is_empty() {
            (self.download_times, self.download_time) = Default::default();
        }
    }

    pub fn add_contact(&mut self, context: &Context, peer: PeerId) {
        self.contacts.retain(|other| *other != peer);
        self.contacts.push_front(peer);
        self.contacts.truncate(context.config.limits.max_contacts);
    }

    pub fn clear_contacts(&mut self) {
        self.contacts.clear();
    }

    pub fn iterate_contacts(&self) -> impl Iterator<Item = PeerId> {
        self.contacts.iter().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::test_support::{Fixture, take_messages};
    use crate::types::bytes::Hash;

    const REQUEST: Request = Request::Dealing(Hash::ZERO);

    #[test]
    fn useless_replies_do_not_keep_a_request_from_the_other_members() {
        let (fixture, mut fetcher, mut asked) = (Fixture::new(7), Fetcher::default(), BTreeSet::new());
        let (mut context, holder) = (fixture.create_context(0), fixture.get_peer(1));
        for _ in 0..20 {
            fetcher.request_item(&mut context, REQUEST, Some(holder));
            asked.extend(take_messages(&mut context).into_iter().flat_map(|(recipients, _)| recipients));
            fetcher.accept_response(&context, holder, &REQUEST);
            context.now += Duration::from_secs(8);
            fetcher.evict_idle(context.now);
        }
        assert_eq!(asked, (1..7).map(|index| fixture.get_peer(index)).collect());
    }

    #[test]
    fn accepts_one_response_per_request_sent() {
        let (fixture, mut fetcher) = (Fixture::new(4), Fetcher::default());
        let (mut context, holder) = (fixture.create_context(0), fixture.get_peer(1));
        assert!(!fetcher.accept_response(&context, holder, &REQUEST));
        assert_eq!([(); 2].map(|()| fetcher.request_item(&mut context, REQUEST, Some(holder))), [0, 0]);
        assert_eq!(take_messages(&mut context), [(vec![holder], Message::Request(REQUEST))]);
        assert!(!fetcher.accept_response(&context, fixture.get_peer(2), &REQUEST));
        assert_eq!([(); 2].map(|()| fetcher.accept_response(&context, holder, &REQUEST)), [true, false]);
    }
}
