//! A Pelagic validator: the driver that gives `pelagic_protocol::Validator` sockets, a disk and a clock.
//!
//! | thread | priority | work |
//! | --- | --- | --- |
//! | the caller of [`run_node`] | normal | the state machine, the journal, Certification sockets, the chain API |
//! | `listener` | normal | accepting peers, Certification handshakes, signals, upgrades, diagnostics |
//! | `signals` | normal | the signal handlers |
//! | `resolver` | its caller's | one lookup of a host name |
//! | `background` | low | Background sockets and handshakes, rosters, relays, the scrub |
//! | `arithmetic`, `storage`, `serving` | low | the protocol's jobs |
//! | those of `pelagic-http` | | the client API |

mod accepted_config;
mod api;
pub mod config;
mod descriptors;
mod diagnostics;
mod error;
mod node;
mod protection;
mod runtime;
mod sentries;
pub mod supervision;
mod telemetry;

pub use accepted_config::AcceptedConfig;
pub use api::chain::read_chain_token;
pub use api::client::describe_evidence;
pub use config::NodeConfig;
pub use descriptors::raise_file_limit;
pub use error::NodeError;
pub use node::{run_node, run_node_with};
use pelagic_crypto::random::RandomGenerator;
pub use pelagic_http::{LOOPBACK_NETWORKS, OPERATOR_ADDRESS};
pub use pelagic_protocol::StateMachine;
pub use pelagic_storage::{
    Fence, StoppedNode, StorageError, data_files, files, first_start, identity_file, initial_key,
    select_anchor, transfer,
};
pub use pelagic_transport::Version;
pub use protection::{check_host, check_vault, disable_core_dumps, list_record_locations, prevent_swapping};
pub use runtime::upgrade::{block_node_signals, is_stop_pending, is_stop_requested};

/// Returns a generator seeded by the operating system.
///
/// # Panics
/// If the operating system supplies no entropy.
pub fn create_random_generator() -> RandomGenerator {
    let mut seed = zeroize::Zeroizing::new([0; 32]);
    getrandom::fill(&mut *seed).expect("the operating system supplies entropy");
    RandomGenerator::from_seed(*seed)
}
