//! Fetches final certificates from peers: forward to catch up, and backward to backfill.

use std::collections::BTreeSet;

use pelagic_certificate::{Certificate, CertificateError, FinalCertificate, verify_final_certificates};

use super::fetcher::Fetcher;
use crate::context::Context;
use crate::finality::Ledger;
use crate::job::{JobQueue, JobResult};
use crate::types::identifiers::{Height, PeerId};
use crate::types::message::Request;
use crate::types::misbehavior::Misbehavior;

/// After this many unanswered attempts, the next final certificate may exist on no peer.
const MAX_CATCH_UP_ATTEMPTS: u32 = 3;

#[derive(Default)]
pub(crate) struct HistorySync {
    /// The peer that sent the newest final certificate.
    source: Option<PeerId>,
    verifying: BTreeSet<Request>,
    is_catch_up_failing: bool,
}

impl HistorySync {
    pub fn record_source(&mut self, peer: PeerId) {
        self.source = Some(peer);
    }

    pub fn get_source(&self) -> Option<PeerId> {
        self.source
    }

    /// Returns whether the final height is the highest known, or peers cannot supply the next one. A power loss can
    /// drop a receipt from every disk, and only recovered validators can sign it again.
    pub fn is_caught_up(&self, ledger: &Ledger) -> bool {
        self.is_catch_up_failing || ledger.get_final_height() == ledger.get_highest_final_height()
    }

    pub fn fetch_missing(&mut self, context: &mut Context, fetcher: &mut Fetcher, ledger: &Ledger) {
        let limits = context.config.limits;
        let mut request_range = |from_height, limit, holder| {
            let request = Request::History { from_height, limit };
            if self.verifying.contains(&request) { 0 } else { fetcher.request_item(context, request, holder) }
        };
        let (final_height, highest_height) = (ledger.get_final_height(), ledger.get_highest_final_height());
        // A source that serves one height at a time must not pace a long catch-up.
        let holder =
            self.source.filter(|_| highest_height <= final_height + limits.inline_history_batch_size);
        self.is_catch_up_failing = final_height < highest_height
            && request_range(final_height + 1, limits.history_batch_size, holder) >= MAX_CATCH_UP_ATTEMPTS;
        if let Some(range) = ledger.get_highest_missing() {
            let count = (range.end() - range.start() + 1).min(limits.history_batch_size.into());
            request_range(Height(range.end() + 1 - count), count as u16, None);
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        ledger: &mut Ledger,
        (peer, request): (PeerId, Request),
        payload: &[u8],
    ) -> Result<(), Misbehavior> {
        let (Request::History { from_height, limit }, Some(anchor)) = (request, ledger.get_anchor().cloned())
        else {
            return Ok(());
        };
        let certificates = Certificate::decode_final_sequence(payload)?;
        let count = certificates.len() as u64;
        let expected_heights = (0..count.clamp(1, limit.into())).map(|offset| from_height + offset);
        if !certificates.iter().map(Height::from_certificate).eq(expected_heights) {
            return Err(Misbehavior::MismatchedResponse(request));
        }
        let mut rng = context.rng.fork();
        let verify = move || verify_final_certificates(certificates, &anchor, &mut rng);
        if count <= context.config.limits.inline_history_batch_size {
            return self.handle_verified(ledger, request, verify());
        }
        self.verifying.insert(request);
        context.spawn_job(JobQueue::Storage, move |_| {
            Ok(JobResult::HistoryVerified { peer, request, result: verify() })
        });
        Ok(())
    }

    pub fn handle_verified(
        &mut self,
        ledger: &mut Ledger,
        request: Request,
        result: Result<Vec<FinalCertificate>, CertificateError>,
    ) -> Result<(), Misbehavior> {
        self.verifying.remove(&request);
        result?.into_iter().for_each(|certificate| ledger.insert_final(certificate));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::Fixture;

    #[test]
    fn accepts_only_the_requested_contiguous_heights() {
        let (fixture, request) = (Fixture::new(4), Request::History { from_height: Height(1), limit: 2 });
        let (mut context, mut ledger) = (fixture.create_context(0), fixture.create_ledger());
        let mut deliver_heights = |heights: &[u64]| {
            let payload: Vec<u8> =
                heights.iter().flat_map(|height| fixture.create_final(*height).encode()).collect();
            HistorySync::default().handle_response(
                &mut context,
                &mut ledger,
                (fixture.get_peer(1), request),
                &payload,
            )
        };
        for heights in [&[][..], &[2], &[1, 3], &[1, 2, 3]] {
            assert_eq!(deliver_heights(heights), Err(Misbehavior::MismatchedResponse(request)));
        }
        assert_eq!(deliver_heights(&[1, 2]), Ok(()));
        assert_eq!(ledger.get_final_height(), Height(2));
    }
}
