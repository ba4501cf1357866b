//! What an open position's collection shows an operator.

use std::collections::BTreeSet;

use pelagic_types::identifiers::Position;
use pelagic_types::message::Subject;
use pelagic_types::report::Step;
use pelagic_types::statement::Statement;

use super::Collector;

impl Collector {
    /// Returns the member indices of the targets of `position`, if it is open.
    pub fn list_open_targets(&self, position: Position) -> Vec<u16> {
        self.collections
            .get(&position)
            .into_iter()
            .flat_map(|collection| collection.targets.iterate_targets())
            .collect()
    }

    /// Returns the members that have sent no signature of `step`, if this validator collects at `position`.
    pub fn list_missing_signers(&self, position: Position, step: Step) -> Option<Vec<u16>> {
        let collection = self.collections.get(&position).filter(|collection| collection.is_collecting())?;
        let groups = collection.pool.iterate_groups().filter(|group| {
            matches!(
                (step, &group.subject),
                (Step::Vote, Subject::Statement(Statement::Vote(_)))
                    | (Step::Sign, Subject::Certificate { .. })
                    | (Step::Store, Subject::Receipt { .. })
            )
        });
        let signers =
            BTreeSet::from_iter(groups.flat_map(|group| &group.signatures).map(|(index, _)| *index));
        Some((0..collection.committee.get_size()).filter(|index| !signers.contains(index)).collect())
    }
}
