//! Stores a chain's final certificates on disk, for nodes and relays.
//!
//! Each certificate size has a sparse file, in which the record of a height lies at a computed offset. Memory use depends
//! only on the number of gaps.
//!
//! | module | responsibility |
//! | --- | --- |
//! | `history` | Reads, on any thread |
//! | `writer` | Every change: insertions, repairs and syncs. A read-only history has none. |
//! | `index` | Which heights are stored and durable, and what a sync must store. No I/O. |
//! | `records` | The record files, and reads across them |
//! | `record_file` | A file's layout, and reads of it. No lock. |
//! | `growing_file` | Writes in place, and the copies that they need |
//! | `segment_files` | The seals of ended epochs, and their variants |
//! | `duplicates` | A second copy of each recent record, which keeps its variant through a repair |
//! | `originals` | The earlier digests of the heights that a repair has given other bytes |
//! | `retention` | The first height that a pruned relay keeps |
//! | `recovery` | Opening |
//!
//! # Invariants
//! - H1: a stored height is never replaced, unless its record is corrupt.
//! - H2: a record that is unreadable, or fails its checksum or signatures, is never returned; its height becomes
//!   missing, durably, until it is inserted again or [`History::reread_missing_records`] finds it valid.
//! - H3: every height inserted before [`History::sync`] was called survives power loss once it returns.
//! - H4: after a failed `fsync`, every write and sync fails.
//! - H5: a block of the record file is written only while each synced record in it has a second durable copy.
//! - H6: no write changes an unreadable record, unless its certificate is known. The error may be transient.
//! - H7: [`History::insert_unchanged`] gives a sealed or pruned height only the bytes that it has had.
//! - H8: [`History::visit_unchanged_range`] returns no other bytes for a synced or sealed height, whatever was inserted.
//! - H9: an insertion stores the valid duplicate of a height instead of another variant.
//!
//! # Recovery
//! The checkpoint lists ranges that were durable when it was written. [`History::open`] restores damaged records from
//! their second copies, and scans only the allocated parts of the file outside the checkpoint.
//! Power loss can leave any subset of the unsynced records; the others are missing.
//! A lost checkpoint only lengthens the scan.

mod anchor;
mod checkpoint;
mod contents;
mod digests;
mod directory;
mod duplicates;
mod error;
mod growing_file;
mod history;
mod index;
mod originals;
mod record_file;
mod records;
mod recovery;
mod retention;
mod rounds;
mod scrub;
mod segment_files;
mod snapshot;
mod window;
mod writer;

pub use error::HistoryError;
pub use history::History;
pub use rounds::RoundLocation;
pub use scrub::{REREAD_INTERVAL, Scrubber};
