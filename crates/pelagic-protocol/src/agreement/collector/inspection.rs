//! What the collectors show an operator.

use std::collections::BTreeSet;
use std::sync::Arc;

use pelagic_types::committee::Committee;
use pelagic_types::identifiers::Position;
use pelagic_types::message::Subject;
use pelagic_types::report::Step;
use pelagic_types::statement::Statement;

use super::{Collection, Collector};
use crate::context::Context;

impl Collector {
    pub fn get_leader_change_count(&self) -> u64 {
        self.standing.get_leader_change_count()
    }

    /// Returns the member indices of the targets of all steps of `position`, starting with the leader.
    pub fn list_collectors(
        &self,
        context: &Context,
        position: Position,
        committee: &Arc<Committee>,
    ) -> Vec<u16> {
        match self.collections.get(&position) {
            Some(collection) => self.list_all_targets(context, collection),
            None => self.list_all_targets(context, &Collection::new(context, position, committee)),
        }
    }

    /// Like [`Self::list_collectors`], but empty unless `position` is open.
    pub fn list_open_targets(&self, context: &Context, position: Position) -> Vec<u16> {
        self.collections
            .get(&position)
            .map(|collection| self.list_all_targets(context, collection))
            .unwrap_or_default()
    }

    /// Returns the members that have sent no signature of `step`, if this validator is a target of it at `position`.
    pub fn list_missing_signers(&self, position: Position, step: Step) -> Option<Vec<u16>> {
        let collection = self
            .collections
            .get(&position)
            .filter(|collection| collection.is_target(&self.standing, step))?;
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

    fn list_all_targets(&self, context: &Context, collection: &Collection) -> Vec<u16> {
        let mut known = BTreeSet::new();
        let targets =
            Step::VALUES.into_iter().flat_map(|step| self.list_step_targets(context, collection, step));
        targets.filter(|index| known.insert(*index)).collect()
    }
}
