//! Catching up: polls, and requests for public data in both directions.

mod fetcher;
mod history;
mod objects;
mod peers;
mod recovery;
mod server;

pub(crate) use fetcher::{FetchState, Fetcher};
pub(crate) use history::HistorySync;
pub(crate) use objects::Objects;
pub use peers::PROBE_TIMEOUT;
pub(crate) use peers::Peers;
pub(crate) use recovery::Recovery;
pub(crate) use server::Server;
