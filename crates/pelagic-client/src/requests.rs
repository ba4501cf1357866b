//! Requests to one endpoint, with every check that its answers allow (C1, C2).

use pelagic_certificate::{Certificate, FinalCertificate, TrustAnchor, verify_final_certificates};
use pelagic_crypto::random::RandomGenerator;

use crate::{Endpoint, EndpointError, RoundOutcome};

const BINARY: &str = "application/octet-stream";
/// Larger batches are verified off the async runtime's threads.
const MAX_INLINE_BATCH_SIZE: usize = 4;

/// One endpoint, and what the client knew when the call began.
#[derive(Clone, Copy)]
pub(crate) struct Requester<'a> {
    pub(crate) endpoint: &'a Endpoint,
    pub(crate) anchor: &'a TrustAnchor,
    pub(crate) high_water_mark: Option<u64>,
}

impl Requester<'_> {
    pub(crate) async fn fetch_latest(self) -> Result<FinalCertificate, EndpointError> {
        let query = self.high_water_mark.map(|height| format!("?min_height={height}")).unwrap_or_default();
        let certificate = self.fetch_verified(&format!("/v1/certificates/latest{query}")).await?;
        self.check_latest_height(certificate.body.height)?;
        Ok(certificate)
    }

    /// Returns `None` if `height` is not final yet.
    pub(crate) async fn fetch_height(self, height: u64) -> Result<Option<FinalCertificate>, EndpointError> {
        match self.fetch_required_height(height).await {
            Err(error) if error.get_code() == Some("not_final") => self.check_absence(height).map(|()| None),
            result => result.map(Some),
        }
    }

    /// Returns 1 to `limit` certificates from height `from`, or `None` if `from` is not final yet.
    pub(crate) async fn fetch_page(
        self,
        from: u64,
        limit: usize,
    ) -> Result<Option<Vec<FinalCertificate>>, EndpointError> {
        let body =
            self.endpoint.fetch_body(&format!("/v1/certificates?from={from}&limit={limit}"), BINARY).await?;
        // A cache that ignores `Vary` may answer with JSON.
        let mut certificates = match str::from_utf8(&body) {
            Ok(text) if text.trim_start().starts_with('{') => {
                Certificate::parse_json_list(text, self.anchor)?
            }
            _ => Certificate::decode_final_sequence(&body)?,
        };
        certificates.truncate(limit);
        if certificates.is_empty() {
            return self.check_absence(from).map(|()| None);
        }
        verify_sequence(certificates, from, self.anchor).await.map(Some)
    }

    /// Returns `None` if `round` is pending.
    pub(crate) async fn fetch_round(self, round: u64) -> Result<Option<RoundOutcome>, EndpointError> {
        let check_round = |certificate: &FinalCertificate, expected_order| {
            let certified_round = certificate.body.round;
            let is_consistent = certified_round.cmp(&round) == expected_order;
            is_consistent.then_some(()).ok_or(EndpointError::UnexpectedRound { round, certified_round })
        };
        match self.fetch_verified(&format!("/v1/rounds/{round}")).await {
            Ok(certificate) => {
                check_round(&certificate, std::cmp::Ordering::Equal)?;
                Ok(Some(RoundOutcome::Certified(certificate)))
            }
            // Two consecutive heights whose rounds enclose `round` prove that it was skipped.
            Err(EndpointError::Status { next_height: Some(next_height), .. }) => {
                check_round(&self.fetch_required_height(next_height).await?, std::cmp::Ordering::Greater)?;
                if next_height > self.anchor.get_first_height() {
                    check_round(
                        &self.fetch_required_height(next_height - 1).await?,
                        std::cmp::Ordering::Less,
                    )?;
                }
                Ok(Some(RoundOutcome::Skipped))
            }
            Err(error) if error.get_code() == Some("round_pending") => {
                if let Some(height) = self.high_water_mark {
                    check_round(&self.fetch_required_height(height).await?, std::cmp::Ordering::Less)?;
                }
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Rejects the claim that `height` is the latest, if the client has seen a higher one.
    pub(crate) fn check_latest_height(self, height: u64) -> Result<(), EndpointError> {
        height.checked_add(1).map_or(Ok(()), |next_height| self.check_absence(next_height))
    }

    /// Rejects the claim that `height` is not final, if the client has seen it or a higher one.
    fn check_absence(self, height: u64) -> Result<(), EndpointError> {
        match self.high_water_mark {
            Some(high_water_mark) if height <= high_water_mark => {
                Err(EndpointError::Stale { height, high_water_mark })
            }
            _ => Ok(()),
        }
    }

    async fn fetch_required_height(self, expected: u64) -> Result<FinalCertificate, EndpointError> {
        let certificate = self.fetch_verified(&format!("/v1/certificates/{expected}")).await?;
        check_height(&certificate, expected)?;
        Ok(certificate)
    }

    async fn fetch_verified(self, path: &str) -> Result<FinalCertificate, EndpointError> {
        let body = self.endpoint.fetch_body(path, BINARY).await?;
        Ok(Certificate::parse(&body, self.anchor)?.verify_final(self.anchor)?)
    }
}

/// Verifies that `certificates` are final and have consecutive heights from `from`.
pub(crate) async fn verify_sequence(
    certificates: Vec<Certificate>,
    from: u64,
    anchor: &TrustAnchor,
) -> Result<Vec<FinalCertificate>, EndpointError> {
    for (index, certificate) in certificates.iter().enumerate() {
        check_height(certificate, from.saturating_add(index as u64))?;
    }
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the operating system provides randomness");
    let (anchor, is_inline) = (anchor.clone(), certificates.len() <= MAX_INLINE_BATCH_SIZE);
    let verify =
        move || verify_final_certificates(certificates, &anchor, &mut RandomGenerator::from_seed(seed));
    if is_inline {
        return Ok(verify()?);
    }
    Ok(tokio::task::spawn_blocking(verify).await.map_err(|error| EndpointError::from_transport(&error))??)
}

fn check_height(certificate: &Certificate, expected: u64) -> Result<(), EndpointError> {
    let height = certificate.body.height;
    if height == expected { Ok(()) } else { Err(EndpointError::UnexpectedHeight { height, expected }) }
}
