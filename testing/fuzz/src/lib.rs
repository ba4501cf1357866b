//! The properties that the fuzz targets assert, and the valid encodings that seed their corpora.
//!
//! `check_NAME` is the body of the target `NAME`, and panics if its input violates a property.

mod ceremony;
mod documents;
mod evidence;
mod files;
mod journal;
mod network;
mod participation;
mod points;
mod progress;
mod properties;
mod protocol;
mod segments;
mod serving;
mod subscription;
mod transfer;

pub use ceremony::{
    check_aggregate, check_bundle, check_complaint, check_completion, check_dealing, check_encryption,
};
pub use documents::{check_anchor, check_certificate, check_genesis, check_roster};
pub use evidence::check_evidence;
pub use files::{check_endorsement, check_history, check_journal, check_snapshot};
pub use journal::check_mirrors;
pub use participation::check_participation;
pub use pelagic_http::check_websocket;
pub use pelagic_sentry::check_sentry_input;
pub use pelagic_transport::check_datagram;
pub use points::check_point;
pub use progress::{check_announcement, check_progress};
pub use protocol::{check_entry, check_message, check_record, check_sharing, check_validator};
pub use segments::{check_chunk, check_export, check_manifest};
pub use serving::check_tls;
pub use subscription::check_subscription;
pub use transfer::check_transfer;

/// A target's name with one valid input.
pub type Seed = (&'static str, Vec<u8>);

/// Returns the seeds of all targets.
pub fn generate_seeds() -> Vec<Seed> {
    [
        ceremony::generate_seeds(),
        // A probe, a fallback request and a message of the protocol.
        vec![("datagram", vec![0, 9, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff, 0, 2, 1, 2])],
        documents::generate_seeds(),
        evidence::generate_seeds(),
        files::generate_seeds(),
        journal::generate_seeds(),
        participation::generate_seeds(),
        points::generate_seeds(),
        progress::generate_seeds(),
        protocol::generate_seeds(),
        segments::generate_seeds(),
        // A request to connect to 127.0.0.1:7400.
        vec![("sentry", vec![2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 127, 0, 0, 1, 0xe8, 0x1c])],
        serving::generate_seeds(),
        subscription::generate_seeds(),
        transfer::generate_seeds(),
    ]
    .concat()
}
