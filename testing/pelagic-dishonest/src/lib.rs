//! Byzantine fault injection: the production [`pelagic_protocol::Validator`] with altered outputs.
//!
//! Only the simulator and the testbed link this crate. `docs/dishonest-validators.md` lists the behaviors.

mod aggregates;
mod behavior;
mod candidates;
mod coalition;
mod collectors;
mod complaints;
mod context;
mod dealings;
mod delivery;
mod noise;
mod registrations;
mod repairs;
mod replies;
mod segments;
mod signatures;
mod stalling;
mod strategy;
mod tallies;
mod validator;
mod views;

pub use behavior::{Behavior, list_behaviors};
pub use candidates::{create_candidate, create_ticket};
pub use coalition::Coalition;
pub use collectors::create_leader_claim;
pub use delivery::MessageClass;
pub use validator::DishonestValidator;
pub use views::DeadlockTarget;
