//! Models of the protocol for the `stateright` checker: of ceremonies and erasure, of aggregates and parts, of agreement and journal
//! compaction, of commits, of receipts, of the recovery poll, of retired members that delete their data, and of sealed segments.
//!
//! They follow `pelagic-protocol` and share no code with it. `docs/design-model.md` has the abstractions and results.

mod aggregation;
mod agreement;
mod archive;
mod ceremony;
mod checker;
mod commits;
mod committee;
mod invariant;
mod parts;
mod receipts;
mod recovery;
mod retirement;
mod rules;
mod set;

pub use aggregation::AggregationModel;
pub use agreement::{AgreementBounds, AgreementModel, Subject};
pub use archive::ArchiveModel;
pub use ceremony::{CeremonyBounds, CeremonyModel};
pub use checker::{DesignModel, Report, Search, Violation, check_model};
pub use commits::{CommitBounds, CommitModel};
pub use invariant::Invariant;
pub use parts::PartModel;
pub use receipts::ReceiptModel;
pub use recovery::{RecoveryBounds, RecoveryModel};
pub use retirement::{RetirementBounds, RetirementModel};
pub use rules::{Rule, Rules};
