//! Copies segments into a history from nodes, relays, static HTTP servers and directories, and exports them.
//!
//! Every source has the same files (`docs/history.md`), and none is trusted: a manifest is checked by its seal, a chunk by
//! its hash, and a certificate without a seal by its signatures. A copy keeps no state besides the history, so it resumes
//! wherever it was interrupted.

mod copier;
mod export;
mod hedging;
mod import;
mod index;
mod source;
mod sources;

pub use copier::{Copier, CopyError, CopySink, Scope};
pub use export::{ExportSummary, export_history};
pub use hedging::hedge_attempts;
pub use import::{ImportGaps, import_segments};
pub use index::SegmentIndex;
pub use source::{Source, SourceError};
