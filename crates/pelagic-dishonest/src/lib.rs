//! Byzantine fault injection: the production [`pelagic_protocol::Validator`] with altered outputs.
//!
//! Only the simulator and the testbed link this crate. `docs/dishonest-validators.md` lists the behaviors.

mod behavior;
mod collectors;
mod complaints;
mod context;
mod deadlocks;
mod dealings;
mod delivery;
mod noise;
mod signatures;
mod strategy;
mod validator;

pub use behavior::{Behavior, list_behaviors};
pub use deadlocks::DeadlockTarget;
pub use validator::DishonestValidator;
