//! The queries, each with every check that its answers allow (Q1, Q2).

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use pelagic_certificate::{
    Certificate, CertificateBody, FinalCertificate, Participation, VerifiedParticipation, decode_hex,
};

use crate::endpoint::run_with_timeout;
use crate::endpoint_set::{Query, Rank};
use crate::verifier::{Verifier, check_height};
use crate::{ClientError, Endpoint, EndpointError, HedgeDelay};

/// An endpoint cannot prove that something is not final yet, so that is the weakest provisional answer.
const ABSENT: Rank = Rank::Provisional(None);

/// What became of a round.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the value is returned, not stored")]
pub enum RoundOutcome {
    /// The round has this certificate.
    Certified(FinalCertificate),
    /// The round will never have a certificate. The client has verified that.
    Skipped,
    /// No endpoint has a certificate of this round or a later one.
    Pending,
}

/// What the client knew when a query began.
#[derive(Clone)]
pub(crate) struct QueryContext {
    pub(crate) verifier: Arc<Verifier>,
    /// The highest height known to be final. It is at least the high-water mark.
    pub(crate) known_height: Option<u64>,
    pub(crate) request_timeout: Duration,
}

/// Asks for the latest certificate. The answer is an error if the chain has none yet.
#[derive(Clone)]
pub(crate) struct LatestQuery<F> {
    pub(crate) context: QueryContext,
    /// Returns whether the caller has no use for a higher certificate.
    pub(crate) is_sufficient: F,
    /// Replaces the default of [`Query::get_recheck_interval`].
    pub(crate) recheck_interval: Option<Duration>,
}

impl<F: Fn(&CertificateBody) -> bool + Clone + Send + Sync + 'static> Query for LatestQuery<F> {
    type Response = Self::Answer;
    type Answer = Result<FinalCertificate, ClientError>;

    fn get_hedge_delay(&self) -> Duration {
        Duration::ZERO
    }

    fn get_recheck_interval(&self) -> Option<Duration> {
        self.recheck_interval
    }

    async fn fetch_response(
        &self,
        endpoint: &Endpoint,
        is_retry: bool,
    ) -> Result<(Rank, Self::Response), EndpointError> {
        // With `min_height` in the first attempt, a stale endpoint would use up the grace period.
        match self.context.fetch_latest(endpoint, self.context.known_height.filter(|_| is_retry)).await {
            Ok(certificate) => {
                let height = certificate.body.height;
                height
                    .checked_add(1)
                    .map_or(Ok(()), |next_height| self.context.check_absence(next_height))?;
                let is_conclusive = (self.is_sufficient)(&certificate.body);
                Ok((
                    if is_conclusive { Rank::Conclusive } else { Rank::Provisional(Some(height)) },
                    Ok(certificate),
                ))
            }
            Err(error) if error.get_code() == Some("no_certificate") => {
                self.context.check_absence(self.context.verifier.get_anchor().get_first_height())?;
                Ok((
                    ABSENT,
                    Err(ClientError::AllEndpointsFailed { failures: vec![(endpoint.clone(), error)] }),
                ))
            }
            Err(error) => Err(error),
        }
    }

    async fn verify_response(&self, response: Self::Response) -> Result<Self::Answer, EndpointError> {
        Ok(response)
    }
}

/// Asks for the certificate at `height`. The answer is `None` if it is not final yet.
#[derive(Clone)]
pub(crate) struct HeightQuery {
    pub(crate) context: QueryContext,
    pub(crate) height: u64,
}

impl Query for HeightQuery {
    type Response = Self::Answer;
    type Answer = Option<FinalCertificate>;

    async fn fetch_response(
        &self,
        endpoint: &Endpoint,
        is_retry: bool,
    ) -> Result<(Rank, Self::Response), EndpointError> {
        if is_retry {
            self.context.wait_for_catch_up(endpoint).await;
        }
        let certificate = self.context.fetch_optional_height(endpoint, self.height).await?;
        Ok((if certificate.is_some() { Rank::Conclusive } else { ABSENT }, certificate))
    }

    async fn verify_response(&self, response: Self::Response) -> Result<Self::Answer, EndpointError> {
        Ok(response)
    }
}

/// Asks for 1 to `limit` certificates from height `from`. The answer is empty if `from` is not final yet.
#[derive(Clone)]
pub(crate) struct PageQuery {
    pub(crate) context: QueryContext,
    pub(crate) from: u64,
    pub(crate) limit: usize,
    pub(crate) hedge_delay: Arc<HedgeDelay>,
}

impl Query for PageQuery {
    type Response = Vec<Certificate>;
    type Answer = Vec<FinalCertificate>;

    fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay.get_duration()
    }

    fn record_race(&self, duration: Duration) {
        self.hedge_delay.record_download(duration);
    }

    async fn fetch_response(
        &self,
        endpoint: &Endpoint,
        is_retry: bool,
    ) -> Result<(Rank, Self::Response), EndpointError> {
        let Self { ref context, from, limit, .. } = *self;
        if is_retry {
            context.wait_for_catch_up(endpoint).await;
        }
        let path = format!("/v1/certificates?from={from}&limit={limit}");
        let body = endpoint.download_body(&path, "application/octet-stream", context.request_timeout).await?;
        // A cache that ignores `Vary` may answer with JSON.
        let mut certificates = match str::from_utf8(&body) {
            Ok(text) if text.trim_start().starts_with('{') => {
                Certificate::parse_json_list(text, context.verifier.get_anchor())?
            }
            _ => Certificate::decode_final_sequence(&body)?,
        };
        certificates.truncate(limit);
        let count = certificates.len();
        let rank = match (count, context.check_absence(from.saturating_add(count as u64))) {
            (0, absence) => absence.map(|()| ABSENT)?,
            (_, Err(_)) if count < limit => Rank::Incomplete(count as u64),
            _ => Rank::Conclusive,
        };
        Ok((rank, certificates))
    }

    async fn verify_response(&self, response: Self::Response) -> Result<Self::Answer, EndpointError> {
        self.context.verifier.verify_sequence(response, self.from).await
    }
}

/// Asks what became of `round`.
#[derive(Clone)]
pub(crate) struct RoundQuery {
    pub(crate) context: QueryContext,
    pub(crate) round: u64,
}

impl RoundQuery {
    /// Checks that the round of `certificate` compares with the requested one as `expected_order`.
    fn check_round(
        &self,
        certificate: &FinalCertificate,
        expected_order: Ordering,
    ) -> Result<(), EndpointError> {
        let (round, certified_round) = (self.round, certificate.body.round);
        let is_consistent = certified_round.cmp(&round) == expected_order;
        is_consistent.then_some(()).ok_or(EndpointError::UnexpectedRound { round, certified_round })
    }

    /// Checks that `next_height` and its predecessor enclose the round. `proof` ends with the hex of their certificates,
    /// unless the server is older than release 0.3.
    async fn check_skipped_round(
        &self,
        endpoint: &Endpoint,
        next_height: u64,
        mut proof: Vec<String>,
    ) -> Result<(), EndpointError> {
        let verifier = &self.context.verifier;
        let previous = (next_height > verifier.get_anchor().get_first_height())
            .then(|| (next_height - 1, Ordering::Less));
        for (height, expected_order) in [(next_height, Ordering::Greater)].into_iter().chain(previous) {
            let certificate = match proof.pop() {
                Some(text) => verifier.verify_certificate(Certificate::decode(
                    &decode_hex(&text).map_err(EndpointError::from_malformed)?,
                )?)?,
                None => self.context.fetch_height(endpoint, height).await?,
            };
            check_height(&certificate, height)?;
            self.check_round(&certificate, expected_order)?;
        }
        Ok(())
    }
}

impl Query for RoundQuery {
    type Response = Self::Answer;
    type Answer = RoundOutcome;

    async fn fetch_response(
        &self,
        endpoint: &Endpoint,
        is_retry: bool,
    ) -> Result<(Rank, Self::Response), EndpointError> {
        let context = &self.context;
        if is_retry {
            context.wait_for_catch_up(endpoint).await;
        }
        let path = format!("/v1/rounds/{}", self.round);
        let outcome = run_with_timeout(context.request_timeout, endpoint.fetch_outcome(&path)).await?;
        let proof = outcome.as_ref().err().map(|details| details.proof.clone()).unwrap_or_default();
        match outcome.map_err(EndpointError::from) {
            Ok(body) => {
                let certificate = context.verify_body(&body)?;
                self.check_round(&certificate, Ordering::Equal)?;
                Ok((Rank::Conclusive, RoundOutcome::Certified(certificate)))
            }
            // Two consecutive heights whose rounds enclose `round` prove that it was skipped.
            Err(EndpointError::Status { next_height: Some(next_height), .. }) => {
                self.check_skipped_round(endpoint, next_height, proof).await?;
                Ok((Rank::Conclusive, RoundOutcome::Skipped))
            }
            Err(error) if error.get_code() == Some("round_pending") => {
                if let Some(height) = context.known_height
                    && let Some(certificate) = context.fetch_optional_height(endpoint, height).await?
                {
                    self.check_round(&certificate, Ordering::Less)?;
                }
                Ok((ABSENT, RoundOutcome::Pending))
            }
            Err(error) => Err(error),
        }
    }

    async fn verify_response(&self, response: Self::Response) -> Result<Self::Answer, EndpointError> {
        Ok(response)
    }
}

/// Asks for the participation report of `epoch`. The answer is `None` if the endpoint has none.
#[derive(Clone)]
pub(crate) struct ParticipationQuery {
    pub(crate) context: QueryContext,
    pub(crate) epoch: u64,
}

impl Query for ParticipationQuery {
    type Response = Self::Answer;
    type Answer = Option<VerifiedParticipation>;

    async fn fetch_response(
        &self,
        endpoint: &Endpoint,
        _is_retry: bool,
    ) -> Result<(Rank, Self::Response), EndpointError> {
        let (path, anchor) =
            (format!("/v1/epochs/{}/participation", self.epoch), self.context.verifier.get_anchor());
        match run_with_timeout(self.context.request_timeout, endpoint.fetch_body(&path, "application/json"))
            .await
        {
            Ok(body) => {
                let report = Participation::parse(&body, anchor)
                    .and_then(|report| report.verify_epoch(anchor, self.epoch));
                Ok((Rank::Conclusive, Some(report.map_err(EndpointError::from_malformed)?)))
            }
            Err(error) if matches!(error.get_code(), Some("report_pending" | "no_report")) => {
                Ok((ABSENT, None))
            }
            Err(error) => Err(error),
        }
    }

    async fn verify_response(&self, response: Self::Response) -> Result<Self::Answer, EndpointError> {
        Ok(response)
    }
}

impl QueryContext {
    /// Rejects the claim that `height` is not final, if the client has seen it or a higher one.
    fn check_absence(&self, height: u64) -> Result<(), EndpointError> {
        match self.known_height {
            Some(high_water_mark) if height <= high_water_mark => {
                Err(EndpointError::Stale { height, high_water_mark })
            }
            _ => Ok(()),
        }
    }

    /// Long-polls `endpoint` for `known_height`. The request that follows reports a failure.
    async fn wait_for_catch_up(&self, endpoint: &Endpoint) {
        let _ = self.fetch_latest(endpoint, self.known_height).await;
    }

    async fn fetch_latest(
        &self,
        endpoint: &Endpoint,
        min_height: Option<u64>,
    ) -> Result<FinalCertificate, EndpointError> {
        let query = min_height.map(|height| format!("?min_height={height}")).unwrap_or_default();
        self.fetch_verified(endpoint, &format!("/v1/certificates/latest{query}")).await
    }

    /// Returns `None` if `height` is above `known_height`, and not final at `endpoint`.
    async fn fetch_optional_height(
        &self,
        endpoint: &Endpoint,
        height: u64,
    ) -> Result<Option<FinalCertificate>, EndpointError> {
        match self.fetch_height(endpoint, height).await {
            Err(error) if error.get_code() == Some("not_final") => self.check_absence(height).map(|()| None),
            result => result.map(Some),
        }
    }

    async fn fetch_height(
        &self,
        endpoint: &Endpoint,
        height: u64,
    ) -> Result<FinalCertificate, EndpointError> {
        let certificate = self.fetch_verified(endpoint, &format!("/v1/certificates/{height}")).await?;
        check_height(&certificate, height)?;
        Ok(certificate)
    }

    async fn fetch_verified(
        &self,
        endpoint: &Endpoint,
        path: &str,
    ) -> Result<FinalCertificate, EndpointError> {
        // Unlike negotiated bytes, JSON may come from a cache.
        let body =
            run_with_timeout(self.request_timeout, endpoint.fetch_body(path, "application/json")).await?;
        self.verify_body(&body)
    }

    fn verify_body(&self, body: &[u8]) -> Result<FinalCertificate, EndpointError> {
        self.verifier.verify_certificate(Certificate::parse(body, self.verifier.get_anchor())?)
    }
}
