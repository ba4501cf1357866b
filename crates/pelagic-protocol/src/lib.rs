//! The Pelagic certifier's protocol as one sans-I/O state machine, [`Validator`].
//!
//! It has no clock, socket, thread or ambient randomness: a driver passes in time and [`Input`]s, and executes
//! [`Effect`]s. The node and the simulator are two such drivers. `docs/protocol.md` specifies the protocol.

mod aggregates;
mod agreement;
mod blocks;
mod broadcast;
mod bytes;
mod ceremony;
mod certification;
mod collection;
mod collector;
mod combiner;
mod committee;
mod complaints;
mod control_log;
mod deadlock;
mod dealings;
pub mod entry;
mod entry_validation;
mod epochs;
mod genesis;
mod heights;
mod history_sync;
mod identity;
mod inspection;
mod io;
mod job;
mod leader;
pub mod message;
pub mod object;
mod object_cache;
mod outbox;
mod pace;
pub mod record;
mod recovery;
mod registry;
mod report;
mod reservation;
pub mod safety;
mod secrets;
mod stages;
mod startup;
mod state_machine;
pub mod statement;
mod status;
mod store;
mod terms;
mod timers;
mod transcript;
mod validator;
mod view_change;

pub use bytes::{Bytes, Hash, HexError, PeerId};
pub use committee::{Committee, CommitteeError, compute_committee_root, is_valid_address};
pub use genesis::{GENESIS_VERSION, Genesis, GenesisError, GenesisFile, Schedule};
pub use identity::{IdentityKeys, PublicIdentity};
pub use inspection::{TranscriptError, load_ceremony, read_epoch_report, verify_transcript};
pub use io::{Block, BlockError, Effect, Event, Input, JournalWrite, Lane, RosterError, StartError, Startup};
pub use job::{Job, JobOutput, JobQueue};
pub use message::WIRE_VERSION;
pub use record::read_journal_certificates;
pub use report::{CeremonyKind, CeremonyReport, Disqualification, EpochReport, Phase, State, StatusReport};
pub use state_machine::StateMachine;
pub use store::Store;
pub use terms::compute_collector_order;
pub use validator::Validator;
