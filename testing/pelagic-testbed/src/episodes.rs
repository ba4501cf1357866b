//! Faults whose order, times and targets the scenario's seed selects.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use crate::{
    scenario::{Count, Episode, Group, Scenario},
    schedule::derive_random,
};

/// Replaces the episodes of the valid `scenario` by ordinary faults. Each episode permutes the members of all groups alike.
pub fn expand_episodes(scenario: &mut Scenario) -> Result<()> {
    let mut rng = Rng::with_seed(derive_random(scenario.seed, "episodes", &[]));
    let mut episodes = std::mem::take(&mut scenario.episodes);
    rng.shuffle(&mut episodes);
    for (Episode { start_rounds, faults }, epoch) in episodes.into_iter().zip(0..) {
        ensure!(!start_rounds.is_empty(), "episodes.start_rounds {start_rounds:?} is empty");
        let start_round = epoch * scenario.committee.epoch_length + rng.u64(start_rounds);
        let mut permutation = Vec::from_iter(0..scenario.committee.validators);
        rng.shuffle(&mut permutation);
        for mut fault in faults {
            fault.at_round = Some(start_round + fault.at_round.context("an episode's fault needs at_round")?);
            if scenario.groups.contains_key(&fault.target) {
                let indices = scenario.get_indices(&fault.target);
                let group = Group {
                    first: 0,
                    count: Count::Absolute(indices.len()),
                    step: 1,
                    collectors_from_height: None,
                    regions: None,
                    indices: Some(indices.into_iter().map(|index| permutation[index]).collect()),
                };
                fault.target = format!("{}-{epoch}", fault.target);
                scenario.groups.insert(fault.target.clone(), group);
            }
            scenario.faults.push(fault);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, path::Path};

    use super::*;

    #[test]
    fn seed_selects_the_order_and_the_members_and_keeps_groups_disjoint() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../scenarios/long/random-faults.toml");
        let [first, repeated, second] = [1, 1, 2].map(|seed| {
            let mut scenario = Scenario { seed, ..Scenario::load(&path).unwrap() };
            expand_episodes(&mut scenario).unwrap();
            scenario.validate().unwrap();
            scenario
        });
        assert_eq!(first, repeated);
        let list_actions =
            |scenario: &Scenario| Vec::from_iter(scenario.faults.iter().map(|fault| fault.action));
        assert_ne!(list_actions(&first), list_actions(&second));
        let pivotal = first.groups.keys().find(|name| name.starts_with("pivotal-")).unwrap();
        let faulty = first.get_indices(&pivotal.replace("pivotal", "faulty"));
        assert_ne!(faulty, first.get_indices("faulty"));
        assert_eq!(BTreeSet::from_iter(faulty.into_iter().chain(first.get_indices(pivotal))).len(), 134);
    }
}
