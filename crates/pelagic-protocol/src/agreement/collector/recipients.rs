//! Which members get an outcome from this collector. Each needs only a few of the collectors' copies (C11).

use std::collections::BTreeMap;

use pelagic_types::identifiers::PeerId;
use pelagic_types::message::AgreementMessage;

/// From how many present collectors a member gets each outcome.
const SOURCE_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct Recipients {
    /// Whether every member gets every outcome.
    is_redundant: bool,
    /// The newest sources of each member that has signed at this position. Without any, it asks for all copies.
    sources: BTreeMap<u16, Vec<u16>>,
    /// The newest broadcast, with the peers that it has left to other collectors.
    omitted: Option<(Vec<PeerId>, AgreementMessage)>,
}

impl Recipients {
    pub fn new(is_redundant: bool) -> Self {
        Self { is_redundant, ..Self::default() }
    }

    pub fn is_redundant(&self) -> bool {
        self.is_redundant
    }

    pub fn record_sources(&mut self, member: u16, sources: Vec<u16>) {
        self.sources.insert(member, sources);
    }

    /// Returns whether collector `own_index` sends to `member`. The `targets` are the sources of one that has not
    /// signed, and of a joiner, which is `None`.
    pub fn is_source(&self, own_index: u16, member: Option<u16>, targets: &[u16]) -> bool {
        let sources = member.and_then(|member| self.sources.get(&member)).map_or(targets, Vec::as_slice);
        let Some(offset) = sources.iter().position(|source| *source == own_index) else { return true };
        let present_sources = sources[..offset].iter().filter(|source| self.sources.contains_key(source));
        self.is_redundant || present_sources.count() < SOURCE_COUNT
    }

    pub fn record_broadcast(&mut self, omitted_peers: Vec<PeerId>, message: AgreementMessage) {
        self.omitted = Some((omitted_peers, message));
    }

    /// Makes every member a recipient. Returns the newest broadcast with the peers that still lack it.
    pub fn include_all_members(&mut self) -> Option<(Vec<PeerId>, AgreementMessage)> {
        self.is_redundant = true;
        self.omitted.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGETS: [u16; 6] = [0, 1, 2, 3, 4, 5];

    fn list_sources(recipients: &Recipients, member: Option<u16>) -> Vec<u16> {
        TARGETS.into_iter().filter(|index| recipients.is_source(*index, member, &TARGETS)).collect()
    }

    #[test]
    fn member_gets_an_outcome_from_its_first_three_present_sources() {
        let mut recipients = Recipients::default();
        for present in [0, 1, 2, 3, 5] {
            recipients.record_sources(present, Vec::new());
        }
        recipients.record_sources(7, vec![0, 5, 4, 3, 2, 1]);
        recipients.record_sources(8, vec![0, 1, 2, 3]);
        assert_eq!(list_sources(&recipients, Some(7)), [0, 3, 4, 5]);
        assert_eq!(list_sources(&recipients, Some(8)), [0, 1, 2, 4, 5]);
        assert_eq!(list_sources(&recipients, Some(0)), TARGETS);
        assert_eq!(list_sources(&recipients, None), [0, 1, 2]);
        recipients.include_all_members();
        assert_eq!(list_sources(&recipients, Some(7)), TARGETS);
    }
}
