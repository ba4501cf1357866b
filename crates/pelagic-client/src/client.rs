//! The client's calls.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use pelagic_certificate::{CertificateBody, FinalCertificate, TrustAnchor, VerifiedParticipation};

use crate::endpoint_set::EndpointSet;
use crate::high_water_mark::HighWaterMark;
use crate::queries::{HeightQuery, LatestQuery, PageQuery, ParticipationQuery, QueryContext, RoundQuery};
use crate::verifier::Verifier;
use crate::{ClientError, ClientOptions, Endpoint, EndpointError, HedgeDelay, RoundOutcome};

/// The most certificates in one request: 76 KB at 400 validators.
pub const PAGE_SIZE: usize = 250;

/// How often `latest` is queried if each answer expires during its query.
const MAX_LATEST_ATTEMPT_COUNT: usize = 3;

/// The result of asking every endpoint for `latest`.
struct LatestAnswer {
    /// An error means that the chain is empty.
    certificate: Result<FinalCertificate, ClientError>,
    /// The endpoints that failed, or missed the grace period.
    failures: Vec<(Endpoint, EndpointError)>,
    selected_at: SystemTime,
}

/// A verifying client. Its clones share the connections and the high-water mark.
#[derive(Clone)]
pub struct Client {
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) endpoints: Arc<EndpointSet>,
    pub(crate) options: ClientOptions,
    pub(crate) high_water_mark: Arc<HighWaterMark>,
    page_hedge_delay: Arc<HedgeDelay>,
}

impl Client {
    /// Creates a client that trusts only `anchor`, and uses `endpoints` concurrently.
    pub fn new(
        anchor: TrustAnchor,
        endpoints: Vec<Endpoint>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        if endpoints.is_empty() {
            return Err(ClientError::NoEndpoints);
        }
        Ok(Self {
            high_water_mark: Arc::new(HighWaterMark::open(options.high_water_mark_path.clone(), &anchor)?),
            verifier: Arc::new(Verifier::new(anchor)),
            endpoints: Arc::new(EndpointSet::new(endpoints, &options)),
            page_hedge_delay: Arc::default(),
            options,
        })
    }

    /// Returns the trust anchor.
    pub fn get_anchor(&self) -> &TrustAnchor {
        self.verifier.get_anchor()
    }

    /// Returns the highest height that this client has returned or read from its file.
    pub fn get_high_water_mark(&self) -> Option<u64> {
        self.high_water_mark.get_height()
    }

    /// Returns the highest certificate among the endpoints. Its height is never below the high-water mark at the
    /// start of the call, nor below one that this client has returned since.
    pub async fn get_latest(&self) -> Result<FinalCertificate, ClientError> {
        let LatestAnswer { certificate, selected_at, .. } = self.query_unexpired_latest(None).await?;
        let certificate = certificate?;
        self.raise_high_water_mark(&certificate).await?;
        // A concurrent call may have returned a higher height since this one began.
        let certificate = self.high_water_mark.get_durable_certificate().unwrap_or(certificate);
        self.check_age(&certificate, selected_at)?;
        Ok(certificate)
    }

    /// Returns the certificate at `height`, or `None` if no endpoint has it as final yet.
    pub async fn get_certificate(&self, height: u64) -> Result<Option<FinalCertificate>, ClientError> {
        self.check_height(height)?;
        let query_height = || async {
            self.endpoints.select_answer(HeightQuery { context: self.create_context()?, height }).await
        };
        let certificate = self.query_with_freshness(query_height, Option::is_none).await?;
        if let Some(certificate) = &certificate {
            self.raise_high_water_mark(certificate).await?;
        }
        Ok(certificate)
    }

    /// Returns `limit` consecutive certificates from height `from`, or fewer if the chain ends first.
    pub async fn get_range(&self, from: u64, limit: usize) -> Result<Vec<FinalCertificate>, ClientError> {
        self.check_height(from)?;
        let last_height = limit.checked_sub(1).map(|offset| from.saturating_add(offset as u64));
        if self.endpoints.get_endpoints().len() > 1 && self.create_context()?.known_height < last_height {
            // A page can take longer than the grace period, so the latest height is what exposes a
            // truncated one. If this query fails, the page queries decide the result.
            let _ = self.query_latest(last_height).await;
        }
        let mut certificates = Vec::new();
        let (mut short_page_count, mut end_height, mut is_end_fresh) = (0, None, false);
        while let (limit @ 1.., Some(from)) =
            (limit - certificates.len(), from.checked_add(certificates.len() as u64))
        {
            let page = self.query_with_freshness(|| self.query_page(from, limit), Vec::is_empty).await?;
            if page.is_empty() {
                break;
            }
            short_page_count += usize::from(page.len() < limit.min(PAGE_SIZE));
            let (is_complete, page_end) = (page.len() == limit, page[page.len() - 1].body.height);
            certificates.extend(page);
            // A short page may be a truncated one, so it does not end the range. But a chain that grows during each
            // request never gives an empty page, so after two short ones the latest height ends it.
            if is_complete || short_page_count < 2 {
                continue;
            }
            if end_height.is_none() {
                end_height =
                    self.query_latest(last_height).await.flatten().ok().map(|latest| latest.body.height);
            }
            // Only a range that would end short needs a fresh certificate, which may be higher.
            if end_height.is_some_and(|height| page_end >= height) && !is_end_fresh {
                if self.get_fresh_duration().is_none() {
                    self.find_latest_height().await?;
                }
                (end_height, is_end_fresh) = (self.create_context()?.known_height, true);
            }
            if end_height.is_some_and(|height| page_end >= height) {
                break;
            }
        }
        if let Some(certificate) = certificates.last() {
            self.raise_high_water_mark(certificate).await?;
        }
        Ok(certificates)
    }

    /// Returns what became of `round`.
    pub async fn get_round(&self, round: u64) -> Result<RoundOutcome, ClientError> {
        let query_round = || async {
            self.endpoints.select_answer(RoundQuery { context: self.create_context()?, round }).await
        };
        let outcome =
            self.query_with_freshness(query_round, |outcome| *outcome == RoundOutcome::Pending).await?;
        let certificate = match &outcome {
            RoundOutcome::Certified(certificate) => Some(certificate.clone()),
            // It is at least as high as the proof.
            RoundOutcome::Skipped => self.verifier.get_highest(),
            RoundOutcome::Pending => None,
        };
        if let Some(certificate) = &certificate {
            self.raise_high_water_mark(certificate).await?;
        }
        Ok(outcome)
    }

    /// Returns a participation report of `epoch`, or `None` if no endpoint has one.
    pub async fn get_participation(&self, epoch: u64) -> Result<Option<VerifiedParticipation>, ClientError> {
        self.endpoints.select_answer(ParticipationQuery { context: self.create_context()?, epoch }).await
    }

    /// Returns up to `limit` certificates from height `from`, and at most one page.
    pub(crate) async fn query_page(
        &self,
        from: u64,
        limit: usize,
    ) -> Result<Vec<FinalCertificate>, ClientError> {
        let (context, hedge_delay) = (self.create_context()?, Arc::clone(&self.page_hedge_delay));
        self.endpoints
            .select_answer(PageQuery { context, from, limit: limit.min(PAGE_SIZE), hedge_delay })
            .await
    }

    pub(crate) fn check_height(&self, height: u64) -> Result<(), ClientError> {
        let first_height = self.get_anchor().get_first_height();
        if height < first_height {
            Err(ClientError::HeightBelowFirst { height, first_height })
        } else {
            Ok(())
        }
    }

    pub(crate) async fn raise_high_water_mark(
        &self,
        certificate: &FinalCertificate,
    ) -> Result<(), ClientError> {
        if self.high_water_mark.is_durable(certificate.body.height) {
            return Ok(());
        }
        let (mark, certificate) = (Arc::clone(&self.high_water_mark), certificate.clone());
        if !mark.is_persistent() {
            return mark.raise_height(certificate);
        }
        tokio::task::spawn_blocking(move || mark.raise_height(certificate))
            .await
            .expect("the write does not panic")
    }

    /// Returns how long the highest verified certificate stays fresh, or `None` if it is not (Q5).
    pub(crate) fn get_fresh_duration(&self) -> Option<Duration> {
        match self.options.freshness {
            Some(_) => self.check_age(&self.verifier.get_highest()?, SystemTime::now()).ok(),
            None => Some(Duration::MAX),
        }
    }

    /// Returns the latest height, after checking its age. On an empty chain, it returns the first height.
    pub(crate) async fn find_latest_height(&self) -> Result<u64, ClientError> {
        self.query_latest_height(None).await.map_err(|error| self.select_age_error(error))
    }

    /// Like [`Self::find_latest_height`], but a failure of the endpoints stays that, even beside an answer that is too
    /// old. While others have not answered, one that failed is asked again after `recheck_interval`.
    pub(crate) async fn query_latest_height(
        &self,
        recheck_interval: Option<Duration>,
    ) -> Result<u64, ClientError> {
        let LatestAnswer { certificate, failures, selected_at } =
            self.query_unexpired_latest(recheck_interval).await?;
        match certificate {
            Ok(certificate) => match self.check_age(&certificate, selected_at) {
                Err(ClientError::TooOld { .. }) if !failures.is_empty() => {
                    Err(ClientError::AllEndpointsFailed { failures })
                }
                result => result.map(|_| certificate.body.height),
            },
            Err(_) if self.options.freshness.is_none() => Ok(self.get_anchor().get_first_height()),
            Err(error) => Err(error),
        }
    }

    /// Repeats a query whose answer expired while it ran, during the grace period or a suspension of this process.
    /// The endpoints have had their grace period then, so any fresh answer ends a repeated query.
    async fn query_unexpired_latest(
        &self,
        recheck_interval: Option<Duration>,
    ) -> Result<LatestAnswer, ClientError> {
        let mut attempt = 1;
        loop {
            let started_at = SystemTime::now();
            let query = LatestQuery { recheck_interval, ..self.create_latest_query(None, attempt > 1)? };
            let (certificate, failures) = self.endpoints.select_answer_with_failures(query).await?;
            let selected_at = SystemTime::now();
            let is_too_old = |time| {
                certificate.as_ref().is_ok_and(|latest| {
                    matches!(self.check_age(latest, time), Err(ClientError::TooOld { .. }))
                })
            };
            if attempt == MAX_LATEST_ATTEMPT_COUNT || is_too_old(started_at) || !is_too_old(selected_at) {
                return Ok(LatestAnswer { certificate, failures, selected_at });
            }
            attempt += 1;
        }
    }

    /// Returns why the highest verified certificate is not fresh, or else `error`.
    pub(crate) fn select_age_error(&self, error: ClientError) -> ClientError {
        self.verifier
            .get_highest()
            .and_then(|highest| self.check_age(&highest, SystemTime::now()).err())
            .unwrap_or(error)
    }

    /// Runs `query`, and accepts an answer that `is_absent` only if a fresh certificate agrees with it (Q5).
    async fn query_with_freshness<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        query: impl Fn() -> F,
        is_absent: fn(&T) -> bool,
    ) -> Result<T, ClientError> {
        let was_fresh = self.get_fresh_duration().is_some();
        let answer = query().await?;
        if was_fresh || !is_absent(&answer) {
            return Ok(answer);
        }
        self.find_latest_height().await?;
        query().await
    }

    /// Asks every endpoint, until one has `sufficient_height` or the current round.
    async fn query_latest(
        &self,
        sufficient_height: Option<u64>,
    ) -> Result<Result<FinalCertificate, ClientError>, ClientError> {
        self.endpoints.select_answer(self.create_latest_query(sufficient_height, false)?).await
    }

    fn create_latest_query(
        &self,
        sufficient_height: Option<u64>,
        is_fresh_sufficient: bool,
    ) -> Result<LatestQuery<impl Fn(&CertificateBody) -> bool + Clone + Send + Sync + use<>>, ClientError>
    {
        let ClientOptions { freshness, grace_period, .. } = self.options;
        let is_sufficient = move |body: &CertificateBody| {
            sufficient_height.is_some_and(|height| body.height >= height)
                || freshness.is_some_and(|freshness| {
                    let now = SystemTime::now();
                    freshness.is_current_round(body.round, grace_period, now)
                        || is_fresh_sufficient && freshness.check_age(body, now).is_ok()
                })
        };
        Ok(LatestQuery { context: self.create_context()?, is_sufficient, recheck_interval: None })
    }

    /// Returns the time from `now` until `latest` is too old, or an error if it already is.
    fn check_age(&self, latest: &FinalCertificate, now: SystemTime) -> Result<Duration, ClientError> {
        let freshness = self.options.freshness;
        freshness.map_or(Ok(Duration::MAX), |freshness| freshness.check_age(&latest.body, now))
    }

    fn create_context(&self) -> Result<QueryContext, ClientError> {
        let verified_height = self.verifier.get_highest().map(|certificate| certificate.body.height);
        let known_height = self.high_water_mark.reload_height()?.max(verified_height);
        Ok(QueryContext {
            verifier: Arc::clone(&self.verifier),
            known_height,
            request_timeout: self.options.request_timeout,
        })
    }
}
