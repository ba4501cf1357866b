//! The results of this component's background jobs.

use std::sync::Arc;

use pelagic_certificate::{Certificate, CertificateError, FinalCertificate};
use pelagic_types::bytes::Bytes;
use pelagic_types::identifiers::PeerId;
use pelagic_types::message::Request;
use pelagic_types::object::{Object, ObjectId};

use crate::job::JobResult;

#[allow(clippy::large_enum_variant, reason = "`JobOutput` boxes it")]
pub(crate) enum SyncResult {
    /// `None` if the object is not on the disk.
    ObjectLoaded(ObjectId, Option<Object>),
    /// `response` is the encoded message, if the store has the data.
    Served { peer: PeerId, request: Request, response: Option<Arc<[u8]>> },
    HistoryVerified {
        peer: PeerId,
        request: Request,
        result: Result<Vec<FinalCertificate>, CertificateError>,
    },
    /// The certificate in the history and a valid one from a peer, if they conflict.
    Audited(Option<[Certificate; 2]>),
    /// The group key of the durable genesis seal, or `None` if the disk has none.
    GenesisSealStored(Option<Bytes<96>>),
}

impl JobResult for SyncResult {}
