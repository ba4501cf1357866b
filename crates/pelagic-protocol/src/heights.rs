//! Which heights are certified and final.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pelagic_certificate::{Certificate, CertificateBody, FinalCertificate};

use crate::bytes::{Bytes, Hash};
use crate::genesis::Schedule;
use crate::io::Event;
use crate::message::Message;
use crate::statement::{Slot, Value};

/// How far above the final height messages are accepted.
const WINDOW_SIZE: u64 = 32;
const RECENT_COUNT: usize = 2 * WINDOW_SIZE as usize;

/// A verified certificate that is in the journal.
pub(crate) struct StoredCertificate {
    pub certificate: Certificate,
    pub is_acknowledged: bool,
    /// The term in which this validator, as a collector, last broadcast it.
    pub broadcast_term: Option<u64>,
}

#[derive(Default)]
struct Timing {
    voted_at: Option<Duration>,
    quorum_at: Option<Duration>,
    certified_at: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Heights {
    /// Every height from the start of its epoch up to this one is in the history. Lower ones are final too.
    pub final_height: u64,
    /// The highest verified final certificate, which may be above `final_height`.
    pub highest_final: Option<FinalCertificate>,
    /// Certificates above `final_height`, by height and digest.
    pub certificates: BTreeMap<u64, BTreeMap<Hash, StoredCertificate>>,
    /// Final certificates that await a lower one.
    pub early_finals: BTreeMap<u64, FinalCertificate>,
    /// Final certificates that end at `final_height`.
    recent: VecDeque<FinalCertificate>,
    timings: BTreeMap<u64, Timing>,
    finalized_at: Duration,
    has_timed_out: bool,
}

/// How one height that this validator voted for went.
pub(crate) struct Measurement {
    /// `None` if it skipped the sign step, as a standby does.
    pub event: Option<Event>,
    /// The time for which it was the lowest unfinalized height.
    pub latency: Duration,
    pub has_timed_out: bool,
}

fn extract_value(body: &CertificateBody) -> Value {
    Value { hash: Bytes(body.block_hash), round: body.round, parent: Bytes(body.parent_hash) }
}

impl Heights {
    pub fn is_in_window(&self, height: u64) -> bool {
        height > self.final_height && height - self.final_height <= WINDOW_SIZE
    }

    pub fn iterate_recent(&self) -> impl Iterator<Item = &FinalCertificate> {
        self.recent.iter()
    }

    pub fn get_last_final(&self) -> Option<&FinalCertificate> {
        self.recent.back()
    }

    pub fn get_highest_final_height(&self) -> u64 {
        self.highest_final.as_ref().map_or(0, |certificate| certificate.body.height).max(self.final_height)
    }

    pub fn count_unfinalized(&self) -> usize {
        self.certificates.len()
    }

    /// Returns the certified block at `height`, if `height` is recent.
    pub fn get_certified_value(&self, height: u64) -> Option<Value> {
        let certificate = self
            .find_recent(height)
            .map(|certificate| &**certificate)
            .or_else(|| self.get_first_variant(height));
        certificate.map(|certificate| extract_value(&certificate.body))
    }

    /// Returns the highest height up to which every height has a certificate.
    pub fn get_certified_height(&self) -> u64 {
        (self.final_height..)
            .find(|height| !self.certificates.contains_key(&(height + 1)))
            .expect("`certificates` is finite")
    }

    pub fn get_lowest_uncertified_slot(&self, schedule: &Schedule) -> Option<Slot> {
        let height = self.get_certified_height() + 1;
        let parent = if height == schedule.first_height {
            Hash::ZERO
        } else {
            self.get_certified_value(height - 1)?.hash
        };
        Some(Slot::Block { height, parent })
    }

    /// Returns `false` if the certified parent shows that the round of `value` does not increase.
    pub fn is_round_valid(&self, height: u64, value: &Value) -> bool {
        self.get_certified_value(height - 1).is_none_or(|parent| parent.round < value.round)
    }

    pub fn find_certificate(&self, height: u64, digest: &Hash) -> Option<&Certificate> {
        self.certificates.get(&height)?.get(digest).map(|stored| &stored.certificate)
    }

    pub fn find_unfinalized_certificate(&self, height: u64, digest: &Hash) -> Option<&Certificate> {
        self.find_certificate(height, digest).filter(|_| !self.early_finals.contains_key(&height))
    }

    /// Returns the variant with the lowest digest, on which retries converge.
    pub fn get_first_variant(&self, height: u64) -> Option<&Certificate> {
        self.certificates.get(&height)?.values().next().map(|stored| &stored.certificate)
    }

    /// Returns the final certificate of `height`, or a later one if that is no longer in memory.
    pub fn build_final_message(&self, height: u64) -> Option<Message> {
        let later = self.get_last_final().filter(|_| height <= self.final_height);
        self.find_recent(height)
            .or(self.early_finals.get(&height))
            .or(later)
            .map(|certificate| Message::Final { encoded: certificate.encode(), hint: None })
    }

    /// Returns the most advanced result for `height`.
    pub fn build_result_message(&self, height: u64) -> Option<Message> {
        let certificate = || {
            Some(Message::Certificate {
                encoded: self.get_first_variant(height)?.encode(),
                is_retry: false,
                hint: None,
            })
        };
        self.build_final_message(height).or_else(certificate)
    }

    /// Declares the heights up to `height` final without holding their certificates.
    pub fn skip_to(&mut self, height: u64) {
        self.recent.clear();
        self.set_final_height(height);
    }

    /// Appends the final certificate of `final_height + 1`.
    pub fn push_final(&mut self, certificate: FinalCertificate, now: Duration) -> Option<Measurement> {
        let height = certificate.body.height;
        assert_eq!(height, self.final_height + 1, "P4: final heights are contiguous");
        if let Some(parent) = self.get_last_final() {
            assert_eq!(
                parent.body.block_hash, certificate.body.parent_hash,
                "P1: height {height} does not extend its certified parent"
            );
        }
        if self.recent.len() == RECENT_COUNT {
            self.recent.pop_front();
        }
        self.recent.push_back(certificate);
        let timing = self.timings.remove(&height);
        self.set_final_height(height);
        let (previous_at, has_timed_out) =
            (std::mem::replace(&mut self.finalized_at, now), std::mem::take(&mut self.has_timed_out));
        let Timing { voted_at: Some(voted_at), quorum_at, certified_at } = timing? else { return None };
        let certified_at = certified_at.unwrap_or(now).max(voted_at);
        let quorum_at = quorum_at.map(|quorum_at| quorum_at.clamp(voted_at, certified_at));
        let event = quorum_at.map(|quorum_at| Event::HeightFinal {
            height,
            vote_step: quorum_at - voted_at,
            sign_step: certified_at - quorum_at,
            store_step: now - certified_at,
        });
        Some(Measurement { event, latency: now - voted_at.max(previous_at), has_timed_out })
    }

    pub fn record_vote_time(&mut self, height: u64, now: Duration) {
        self.timings.entry(height).or_default().voted_at.get_or_insert(now);
    }

    pub fn record_quorum_time(&mut self, height: u64, now: Duration) {
        self.timings.entry(height).or_default().quorum_at = Some(now);
    }

    pub fn record_certificate_time(&mut self, height: u64, now: Duration) {
        self.timings.entry(height).or_default().certified_at.get_or_insert(now);
    }

    pub fn record_timeout(&mut self) {
        self.has_timed_out = true;
    }

    fn set_final_height(&mut self, height: u64) {
        self.final_height = height;
        self.certificates = self.certificates.split_off(&(height + 1));
        self.early_finals = self.early_finals.split_off(&(height + 1));
        self.timings = self.timings.split_off(&(height + 1));
    }

    fn find_recent(&self, height: u64) -> Option<&FinalCertificate> {
        let age = usize::try_from(self.final_height.checked_sub(height)?).ok()?;
        self.recent.iter().rev().nth(age)
    }
}
