//! Runs a search, and reports what it has found.

use std::fmt;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property, UniformChooser};

use crate::committee::MemberId;
use crate::invariant::Invariant;

pub(crate) type Condition<M> = fn(&M, &<M as Model>::State) -> bool;

/// A model with named properties.
pub trait DesignModel:
    Model<State: Hash + Clone + PartialEq + Send + Sync, Action: fmt::Debug + Clone + PartialEq>
    + Send
    + Sync
    + 'static
{
    /// The conditions that every state must satisfy.
    const INVARIANTS: &[(Invariant, &str, Condition<Self>)];
    /// The conditions whose discovery shows that a search was not vacuous.
    const SCENARIOS: &[(&str, Condition<Self>)];

    /// Returns the dishonest members of `state`.
    fn list_dishonest(state: &Self::State) -> Vec<MemberId>;
}

/// How to explore the state space.
#[derive(Debug, Clone, Copy, clap::Subcommand)]
pub enum Search {
    /// Visits every state, and tends to find a short counterexample
    BreadthFirst,
    /// Visits every state, with less memory
    DepthFirst,
    /// Follows random paths
    Random {
        /// Stops after this many states
        #[arg(long, default_value_t = 10_000_000)]
        state_count: usize,
        /// The seed of the first thread
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
}

/// The result of a search.
#[derive(Debug)]
pub struct Report {
    /// The states visited. A random search counts repeated ones too.
    pub state_count: usize,
    /// Each violated invariant, with a path to a state that violates it.
    pub violations: Vec<Violation>,
    /// The scenarios that no visited state exhibits.
    pub unreached_scenarios: Vec<&'static str>,
}

/// A counterexample: with these `dishonest` members, `actions` lead to a state that violates `invariant`.
#[derive(Debug)]
#[allow(missing_docs, reason = "the type's documentation names the fields")]
pub struct Violation {
    pub invariant: Invariant,
    pub dishonest: Vec<u8>,
    pub actions: Vec<String>,
}

pub(crate) fn list_properties<M: DesignModel>() -> Vec<Property<M>> {
    let invariants = M::INVARIANTS.iter().map(|&(_, name, condition)| Property::always(name, condition));
    let scenarios = M::SCENARIOS.iter().map(|&(name, condition)| Property::sometimes(name, condition));
    invariants.chain(scenarios).collect()
}

/// Explores `model` until `search` ends, or until `target` is violated; without one, any invariant.
pub fn check_model<M: DesignModel>(
    model: M,
    search: Search,
    thread_count: usize,
    target: Option<Invariant>,
) -> Report {
    let targets = M::INVARIANTS
        .iter()
        .copied()
        .filter(|(invariant, ..)| target.is_none_or(|target| target == *invariant));
    let names = targets.map(|(_, name, _)| name).collect();
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyOf(names));
    match search {
        Search::BreadthFirst => build_report(builder.spawn_bfs().join()),
        Search::DepthFirst => build_report(builder.spawn_dfs().join()),
        Search::Random { state_count, seed } => build_report(
            builder.target_state_count(state_count.max(1)).spawn_simulation(seed, UniformChooser).join(),
        ),
    }
}

fn build_report<M: DesignModel>(checker: impl Checker<M>) -> Report {
    let mut discoveries = checker.discoveries();
    let violations = M::INVARIANTS.iter().copied().filter_map(|(invariant, name, condition)| {
        let path = discoveries.remove(name)?;
        let dishonest = M::list_dishonest(path.last_state());
        // A random path continues after its first violation.
        let prefix = path.into_vec().into_iter().take_while(|(state, _)| condition(checker.model(), state));
        let actions = prefix.filter_map(|(_, action)| Some(format!("{:?}", action?))).collect();
        Some(Violation { invariant, dishonest, actions })
    });
    let violations = violations.collect();
    let unreached =
        M::SCENARIOS.iter().copied().map(|(name, _)| name).filter(|name| !discoveries.contains_key(name));
    Report { state_count: checker.unique_state_count(), violations, unreached_scenarios: unreached.collect() }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { invariant, dishonest, actions } in &self.violations {
            writeln!(formatter, "{invariant:?} is violated, with dishonest members {dishonest:?}, after:")?;
            actions.iter().try_for_each(|action| writeln!(formatter, "  {action}"))?;
        }
        if self.violations.is_empty() {
            self.unreached_scenarios
                .iter()
                .try_for_each(|name| writeln!(formatter, "not reached: {name}"))?;
        }
        write!(formatter, "states: {}, violations: {}", self.state_count, self.violations.len())
    }
}
