//! Which heights are certified and final.
//!
//! # Invariants
//! - L1: every height from the start of its epoch up to `final_height` is in the history, unless it is `missing`.
//! - L2: the certificates held form one parent-linked chain. A verified one that does not fit is a `conflict`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor};
use pelagic_types::genesis::Schedule;
use pelagic_types::hasher::Hasher;
use pelagic_types::height_limits::HeightLimits;
use pelagic_types::identifiers::{ControlLogId, Height, Position};
use pelagic_types::message::Hint;
use pelagic_types::misbehavior::Misbehavior;
use pelagic_types::statement::Value;
use pelagic_types::verified::Verified;
use rangemap::RangeInclusiveSet;

use super::conflicts::are_conflicting;

/// What an unverified certificate would add.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OutcomeStatus {
    /// The first certificate or receipt of its height, or a conflict.
    New,
    /// Another certificate of a certified block that is not final.
    Variant,
    /// Only the history can tell whether it conflicts.
    Historical,
    Ignored,
}

pub struct Ledger {
    schedule: Schedule,
    limits: HeightLimits,
    anchor: Option<Arc<TrustAnchor>>,
    final_height: Height,
    /// The highest earlier value of `final_height`, which a hole in the newest epoch lowers.
    peak_height: Height,
    /// Final certificates that end at `final_height`.
    recent: VecDeque<FinalCertificate>,
    /// Final certificates that await a lower one: those in the window, those up to a stored height, and the highest.
    early_finals: BTreeMap<Height, FinalCertificate>,
    /// The first certificate of each height above `final_height`.
    certified: BTreeMap<Height, Verified<Certificate>>,
    /// Heights at or below `final_height` that the history lacks.
    missing: RangeInclusiveSet<u64>,
    /// Heights that the history holds above a hole in the newest epoch.
    stored_above: RangeInclusiveSet<u64>,
    /// Heights that only [`Self::insert_chunk`] restores, so that they keep their bytes.
    sealed: RangeInclusiveSet<u64>,
    backfill_count: u64,
    unstored: Vec<FinalCertificate>,
    /// Those of the stored certificates whose neighbors may be only in the history.
    unlinked: Vec<Certificate>,
    conflict: Option<[Certificate; 2]>,
}

impl Ledger {
    /// Sets the final height to the end of the unbroken run that starts the newest epoch of `stored_ranges`.
    pub fn new(schedule: Schedule, limits: HeightLimits, stored_ranges: &[RangeInclusive<u64>]) -> Self {
        let newest_epoch = schedule.compute_epoch(stored_ranges.last().map_or(0, |range| *range.end()));
        let epoch_start = schedule.compute_first_height(newest_epoch);
        let first_run = stored_ranges.iter().find(|range| range.contains(&epoch_start));
        let mut ledger = Self {
            schedule,
            limits,
            anchor: None,
            final_height: Height(first_run.map_or(epoch_start - 1, |range| *range.end())),
            peak_height: Height(0),
            recent: VecDeque::new(),
            early_finals: BTreeMap::new(),
            certified: BTreeMap::new(),
            missing: RangeInclusiveSet::new(),
            stored_above: RangeInclusiveSet::new(),
            sealed: RangeInclusiveSet::new(),
            backfill_count: 0,
            unstored: Vec::new(),
            unlinked: Vec::new(),
            conflict: None,
        };
        ledger.add_missing(0..=u64::MAX);
        stored_ranges.iter().for_each(|range| ledger.missing.remove(range.clone()));
        ledger.stored_above.extend(stored_ranges.iter().cloned());
        ledger
    }

    /// Takes in a certificate from the history, at the final height or above.
    pub fn restore_final(&mut self, certificate: FinalCertificate) {
        match Height::from_certificate(&certificate) {
            height if height == self.final_height => self.recent = [certificate].into(),
            height => drop(self.early_finals.insert(height, certificate)),
        }
    }

    /// Makes [`Self::insert_final`] ignore the missing ones of `heights`, and no others.
    pub fn set_sealed_heights(&mut self, heights: RangeInclusiveSet<u64>) {
        self.sealed = heights;
    }

    pub fn get_sealed_heights(&self) -> &RangeInclusiveSet<u64> {
        &self.sealed
    }

    pub fn set_anchor(&mut self, anchor: TrustAnchor) {
        self.anchor = Some(Arc::new(anchor));
    }

    pub fn get_anchor(&self) -> Option<&Arc<TrustAnchor>> {
        self.anchor.as_ref()
    }

    /// Returns the height below `first_height` until a height is final.
    pub fn get_final_height(&self) -> Height {
        self.final_height
    }

    /// Returns the final height that the APIs report. Unlike [`Self::get_final_height`], it never decreases.
    pub fn get_reported_height(&self) -> Height {
        self.final_height.max(self.peak_height)
    }

    /// Records that an earlier process has stored `height`, whose record may be corrupt now.
    pub fn restore_peak_height(&mut self, height: Height) {
        self.peak_height = self.peak_height.max(height);
    }

    /// Returns the highest final certificate, which may be above the final height.
    pub fn get_highest_final(&self) -> Option<&FinalCertificate> {
        self.early_finals.values().next_back().or(self.recent.back())
    }

    pub fn get_highest_final_height(&self) -> Height {
        self.early_finals.keys().next_back().copied().unwrap_or(self.final_height)
    }

    pub fn get_highest_certified(&self) -> Option<&Verified<Certificate>> {
        self.certified.values().next_back()
    }

    /// Returns the highest height with a certificate, final or not.
    pub fn get_highest_certified_height(&self) -> Height {
        self.certified.keys().next_back().copied().unwrap_or_default().max(self.get_highest_final_height())
    }

    pub fn get_limits(&self) -> &HeightLimits {
        &self.limits
    }

    pub fn is_in_window(&self, height: Height) -> bool {
        height > self.final_height && height <= self.final_height + self.limits.window_size
    }

    /// Returns the final certificate of `height`, if it is in memory.
    pub fn find_final(&self, height: Height) -> Option<&FinalCertificate> {
        match self.final_height.0.checked_sub(height.0) {
            Some(age) => self.recent.iter().rev().nth(usize::try_from(age).ok()?),
            None => self.early_finals.get(&height),
        }
    }

    /// Returns the first certificate of `height`, if that height is above the final one.
    pub fn find_certified(&self, height: Height) -> Option<&Verified<Certificate>> {
        self.certified.get(&height)
    }

    /// Returns a certificate of `height`, with its receipt if that is known.
    pub fn find_certificate(&self, height: Height) -> Option<&Certificate> {
        let certified = || self.find_certified(height).map(|certificate| &**certificate);
        self.find_final(height).map(|certificate| &**certificate).or_else(certified)
    }

    pub fn find_certified_value(&self, height: Height) -> Option<Value> {
        self.find_certificate(height).map(|certificate| Value::from_body(&certificate.body))
    }

    pub fn classify_certificate(&self, certificate: &Certificate) -> OutcomeStatus {
        let (height, is_final) = (Height::from_certificate(certificate), certificate.receipt.is_some());
        let is_highest = self.certified.range(height..).next().is_none();
        match self.certified.get(&height) {
            _ if self.anchor.is_none() => OutcomeStatus::Ignored,
            _ if self.find_conflicting(certificate).is_some() => OutcomeStatus::New,
            _ if self.find_final(height).is_some() => OutcomeStatus::Ignored,
            _ if height <= self.final_height => OutcomeStatus::Historical,
            _ if height > self.get_highest_final_height() && (is_final || is_highest) => OutcomeStatus::New,
            _ if !self.is_in_window(height) => OutcomeStatus::Ignored,
            Some(first) if !is_final && first.body == certificate.body => OutcomeStatus::Ignored,
            Some(_) if !is_final => OutcomeStatus::Variant,
            _ => OutcomeStatus::New,
        }
    }

    /// Verifies `certificate`, for which the anchor must be known. `hint` is for its last signature.
    pub fn verify_certificate(
        &self,
        hasher: &mut Hasher,
        certificate: Certificate,
        hint: Option<&Hint>,
    ) -> Result<Verified<Certificate>, Misbehavior> {
        let anchor = self.anchor.as_ref().expect("the anchor is known");
        let known = self.find_certified(Height::from_certificate(&certificate));
        hasher.verify_certificate(certificate, anchor, known, hint)
    }

    pub fn insert_certificate(&mut self, certificate: Verified<Certificate>) {
        let height = Height::from_certificate(&certificate);
        if certificate.receipt.is_some() {
            self.insert_final(FinalCertificate::from_verified_unchecked(certificate.into_inner()));
        } else if !self.detect_conflict(&certificate) && height > self.final_height {
            self.certified.entry(height).or_insert(certificate);
        }
    }

    /// Takes in a final certificate of any height, and advances the final height as far as it allows.
    pub fn insert_final(&mut self, certificate: FinalCertificate) {
        let height = Height::from_certificate(&certificate);
        if self.detect_conflict(&certificate) {
            return;
        }
        if height <= self.final_height {
            if self.missing.contains(&height.0) && !self.sealed.contains(&height.0) {
                self.missing.remove(height.0..=height.0);
                self.backfill_count += u64::from(height.0 >= self.compute_recent_start());
                self.unlinked.push((*certificate).clone());
                self.unstored.push(certificate);
            }
            return;
        }
        // By S7, the receipts of all earlier epochs are durable elsewhere, so they can be backfilled later.
        let preceding_height = Height(self.schedule.compute_first_height(certificate.body.epoch)) - 1;
        if preceding_height > self.final_height && !self.is_in_window(height) {
            self.missing.insert(self.final_height.0 + 1..=preceding_height.0);
            (self.final_height, self.recent) = (preceding_height, VecDeque::new());
        }
        self.early_finals.insert(height, certificate);
        while let Some(next) = self.early_finals.remove(&(self.final_height + 1)) {
            self.final_height = self.final_height + 1;
            let lacks_parent = self.recent.is_empty() && self.final_height.0 > self.schedule.first_height;
            if lacks_parent || self.final_height <= self.peak_height {
                self.unlinked.push((*next).clone());
            }
            self.unstored.push(next.clone());
            self.recent.push_back(next);
            self.skip_stored_heights();
        }
        self.recent.drain(..self.recent.len().saturating_sub(self.limits.max_recent_certificates));
        let window_end = self.final_height + self.limits.window_size;
        let window = self.final_height + 1..=window_end.max(self.get_last_stored_above());
        let highest_height = self.get_highest_final_height().max(*window.end());
        self.early_finals.retain(|height, _| window.contains(height) || *height == highest_height);
        self.certified.retain(|height, _| height >= window.start());
    }

    /// Takes in the ascending `certificates` of a chunk, which have been compared with their stored neighbors.
    pub fn insert_chunk(&mut self, mut certificates: Vec<FinalCertificate>) {
        certificates.retain(|certificate| self.missing.contains(&certificate.body.height));
        for run in certificates.chunk_by(|lower, upper| lower.body.height + 1 == upper.body.height) {
            let (first, last) = (&run[0], &run[run.len() - 1]);
            self.missing.remove(first.body.height..=last.body.height);
            self.backfill_count += u64::from(last.body.height >= self.compute_recent_start());
            // A neighbor may have arrived since that comparison.
            self.unlinked.extend([first, last].map(|certificate| (**certificate).clone()));
        }
        self.unstored.append(&mut certificates);
    }

    fn get_last_stored_above(&self) -> Height {
        Height(self.stored_above.last().map_or(0, |range| *range.end()))
    }

    /// Returns the ascending heights that the final height needs to pass the stored ones above it: the holes, and those
    /// that `Self::skip_stored_heights` does not pass.
    pub fn iterate_required_above(&self) -> impl Iterator<Item = u64> {
        let find_successor = |height: &u64| {
            let last_height = self.stored_above.get(&(height + 1)).map(|range| *range.end());
            Some(last_height.filter(|last| *last > height + self.limits.window_size).unwrap_or(height + 1))
        };
        std::iter::successors(Some(self.final_height.0 + 1), find_successor)
            .take_while(|height| *height <= self.get_last_stored_above().0)
            .filter(|height| !self.early_finals.contains_key(&Height(*height)))
    }

    /// Returns how many final certificates await a lower one.
    pub fn count_early_finals(&self) -> usize {
        self.early_finals.len()
    }

    /// Passes the stored heights that follow a filled hole, except the last, whose certificate the next height needs.
    fn skip_stored_heights(&mut self) {
        let next_height = self.final_height + 1;
        if let Some(last_height) = self.stored_above.get(&next_height.0).map(|range| Height(*range.end()))
            && !self.is_in_window(last_height)
        {
            (self.final_height, self.recent) = (last_height - 1, VecDeque::new());
            // No earlier sync of the history may cover them (S6).
            self.backfill_count += 1;
        }
    }

    /// Returns the final certificates that the history has not been given yet.
    pub fn take_unstored(&mut self) -> Vec<FinalCertificate> {
        std::mem::take(&mut self.unstored)
    }

    /// Returns the certificates from [`Self::take_unstored`] that must still be compared with the history (L2).
    pub fn take_unlinked(&mut self) -> Vec<Certificate> {
        std::mem::take(&mut self.unlinked)
    }

    /// Returns two valid certificates that cannot both be in one chain.
    pub fn take_conflict(&mut self) -> Option<[Certificate; 2]> {
        self.conflict.take()
    }

    /// Records that the history lacks the final heights in `range`.
    pub fn add_missing(&mut self, range: RangeInclusive<u64>) {
        self.stored_above.remove(range.clone());
        let range =
            (*range.start()).max(self.schedule.first_height)..=(*range.end()).min(self.final_height.0);
        if !range.is_empty() {
            self.missing.insert(range);
        }
    }

    /// Returns the first height of the epoch of the highest final height.
    pub fn compute_newest_epoch_start(&self) -> u64 {
        self.schedule.compute_first_height(self.schedule.compute_epoch(self.get_highest_final_height().0))
    }

    /// Returns how many epochs form the *archive*: all but that of the highest final height and the one before it.
    pub fn count_archive_epochs(&self) -> u64 {
        self.schedule.compute_epoch(self.get_highest_final_height().0).saturating_sub(1)
    }

    /// Returns the first height after the archive.
    pub fn compute_recent_start(&self) -> u64 {
        self.schedule.compute_first_height(self.count_archive_epochs())
    }

    /// Returns how many heights after the archive are missing.
    pub fn count_missing_recent(&self) -> u64 {
        let recent_start = self.compute_recent_start();
        let ranges = self.missing.overlapping(recent_start..=u64::MAX);
        ranges.map(|range| range.end() - recent_start.max(*range.start()) + 1).sum()
    }

    /// Returns whether [`Self::is_stored`] holds for each of `heights`.
    pub fn stores_heights(&self, heights: &RangeInclusive<u64>) -> bool {
        *heights.end() <= self.final_height.0 && !self.missing.overlaps(heights)
    }

    /// Lowers the final height below the highest missing range of the newest final epoch, as a start without those
    /// records does. S7 does not cover that epoch, so this validator may have to sign their receipts again.
    pub fn reopen_missing(&mut self) {
        let epoch_start = self.compute_newest_epoch_start();
        let Some(range) = self.missing.last().filter(|range| *range.end() >= epoch_start) else { return };
        let first_height = epoch_start.max(*range.start());
        let stored = range.end() + 1..=self.final_height.0;
        self.stored_above.extend(Some(stored).filter(|heights| !heights.is_empty()));
        self.missing.remove(first_height..=u64::MAX);
        // These heights are filled in like new ones, but no earlier sync of the history covers them (S6).
        self.backfill_count += 1;
        (self.final_height, self.peak_height) = (Height(first_height) - 1, self.get_reported_height());
        std::mem::take(&mut self.recent).into_iter().for_each(|certificate| self.insert_final(certificate));
    }

    /// Returns whether `height` is in the history, or in the result of the next [`Self::take_unstored`].
    pub fn is_stored(&self, height: Height) -> bool {
        height <= self.final_height && !self.missing.contains(&height.0)
    }

    /// Returns whether the history has been given the final height, and has not lost it.
    pub fn is_final_height_in_history(&self) -> bool {
        self.is_stored(self.final_height) && self.unstored.is_empty()
    }

    /// Returns the ranges that the history lacks, ascending.
    pub fn iterate_missing(&self) -> impl DoubleEndedIterator<Item = &RangeInclusive<u64>> {
        self.missing.iter()
    }

    /// Like [`Self::iterate_missing`], for the ranges that overlap `heights`.
    pub fn iterate_missing_among(
        &self,
        heights: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &RangeInclusive<u64>> {
        self.missing.overlapping(heights)
    }

    pub fn get_highest_missing(&self) -> Option<&RangeInclusive<u64>> {
        self.missing.last()
    }

    /// Returns how many epochs, from the first, have all their heights in the history.
    pub fn count_complete_epochs(&self) -> u64 {
        let lowest_absent = self.missing.first().map_or(self.final_height.0 + 1, |range| *range.start());
        self.schedule.compute_epoch(lowest_absent)
    }

    /// Returns the log of the committee that certifies the next height.
    pub fn compute_next_log(&self) -> ControlLogId {
        self.schedule.compute_log(Position::Height(self.final_height + 1))
    }

    /// Returns a certificate of the latest epoch before which every height is final. It names that epoch's
    /// committee and sharing, and nothing is left to sign in earlier ones.
    pub fn find_epoch_certificate(&self) -> Option<&Certificate> {
        let next_epoch = self.schedule.compute_epoch(self.final_height.0 + 1);
        let certified = self.certified.values().map(|certificate| &**certificate);
        let of_next_epoch = certified.take_while(|certificate| certificate.body.epoch == next_epoch);
        let highest_final = self.get_highest_final().map(|certificate| &**certificate);
        of_next_epoch.chain(highest_final).max_by_key(|certificate| certificate.body.epoch)
    }

    /// Returns how many heights up to the reported one are missing or reopened.
    pub fn count_missing(&self) -> u64 {
        let reopened_count = self.get_reported_height().0 - self.final_height.0;
        self.missing.iter().map(|range| range.end() - range.start() + 1).sum::<u64>() + reopened_count
    }

    /// Returns how often missing heights after the archive have been filled in or reopened.
    pub fn get_backfill_count(&self) -> u64 {
        self.backfill_count
    }

    fn detect_conflict(&mut self, certificate: &Certificate) -> bool {
        let other = self.find_conflicting(certificate).cloned();
        other.map(|other| self.conflict = Some([other, certificate.clone()])).is_some()
    }

    fn find_conflicting(&self, certificate: &Certificate) -> Option<&Certificate> {
        let height = Height::from_certificate(certificate);
        let mut adjacent =
            [height, height - 1, height + 1].into_iter().filter_map(|other| self.find_certificate(other));
        adjacent.find(|other| are_conflicting(&other.body, &certificate.body))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn finalizes_contiguously() {
        let fixture = Fixture::new(4);
        let mut ledger = fixture.create_ledger();
        ledger.insert_certificate(fixture.create_final(2));
        assert_eq!((ledger.get_final_height(), ledger.get_highest_final_height()), (Height(0), Height(2)));
        assert!(ledger.take_unstored().is_empty());
        ledger.insert_certificate(fixture.create_final(1));
        assert_eq!(ledger.get_final_height(), Height(2));
        assert_eq!(ledger.take_unstored().len(), 2);
    }

    #[test]
    fn filled_hole_needs_none_of_the_stored_heights_above_it() {
        let fixture = Fixture::new(4);
        let create_ledger = |ranges: &[RangeInclusive<u64>]| {
            let mut ledger = Ledger::new(fixture.genesis.schedule, HeightLimits::default(), ranges);
            ledger.restore_final(FinalCertificate::from_verified_unchecked(
                fixture.create_final(90).into_inner(),
            ));
            ledger
        };
        let mut reopened = create_ledger(&[1..=90]);
        reopened.add_missing(5..=5);
        reopened.reopen_missing();
        for mut ledger in [reopened, create_ledger(&[1..=4, 6..=90])] {
            ledger.add_missing(50..=50);
            for (height, expected) in [(5, 48), (49, 49), (50, 90)] {
                ledger.insert_certificate(fixture.create_final(height));
                assert_eq!(ledger.get_final_height(), Height(expected));
            }
            assert_eq!(ledger.count_missing(), 0);
        }
    }

    #[test]
    fn skips_earlier_epochs_and_backfills_them() {
        let fixture = Fixture::new(4);
        let mut ledger = fixture.create_ledger();
        ledger.insert_certificate(fixture.create_final(250));
        assert_eq!((ledger.get_final_height(), ledger.count_missing()), (Height(200), 200));
        ledger.insert_certificate(fixture.create_final(200));
        assert_eq!(ledger.get_highest_missing(), Some(&(1..=199)));
        assert_eq!(ledger.classify_certificate(&fixture.create_final(7)), OutcomeStatus::Historical);
    }

    #[test]
    fn reports_another_block_at_a_final_or_next_height() {
        let fixture = Fixture::new(4);
        for height in [1, 2] {
            let mut ledger = fixture.create_ledger();
            ledger.insert_certificate(fixture.create_final(1));
            let other = fixture.create_certificate(&fixture.create_block(height, 1, 1));
            assert_eq!(ledger.classify_certificate(&other), OutcomeStatus::New);
            ledger.insert_certificate(other.clone());
            assert_eq!(
                ledger.take_conflict(),
                Some([fixture.create_final(1), other].map(Verified::into_inner))
            );
            assert_eq!(ledger.find_certified(Height(2)), None);
        }
    }

    #[test]
    fn rejects_forged_receipt_on_known_certificate() {
        let fixture = Fixture::new(4);
        let (mut ledger, mut hasher) = (fixture.create_ledger(), Hasher::new(fixture.genesis.clone()));
        let certificate = fixture.create_certificate(&fixture.create_block(1, 0, 0));
        ledger.insert_certificate(certificate.clone());
        let forged = Certificate { receipt: Some(certificate.signature), ..certificate.into_inner() };
        let error = ledger.verify_certificate(&mut hasher, forged, None).unwrap_err();
        assert_eq!(error, Misbehavior::InvalidGroupSignature(Height(1)));
        assert!(ledger.verify_certificate(&mut hasher, fixture.create_final(1).into_inner(), None).is_ok());
    }
}
