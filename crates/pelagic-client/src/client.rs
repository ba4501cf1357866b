//! The client's calls, and failover between its endpoints.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pelagic_certificate::{FinalCertificate, TrustAnchor};

use crate::endpoint::run_with_timeout;
use crate::high_water_mark::HighWaterMark;
use crate::requests::Requester;
use crate::{ClientError, Endpoint, EndpointError, Watcher};

const MAX_PAGE_SIZE: usize = 1000;

/// The optional settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The file that keeps the high-water mark across restarts. Without one, it is kept in memory.
    pub high_water_mark_path: Option<PathBuf>,
    /// How long one endpoint may take to answer. The default is 5 s.
    pub request_timeout: Duration,
    /// How long a stream may carry no certificate before a [`Watcher`] tries another endpoint. With
    /// one endpoint, heartbeats keep the stream open. The default is 5 s.
    pub stall_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        let timeout = Duration::from_secs(5);
        Self { high_water_mark_path: None, request_timeout: timeout, stall_timeout: timeout }
    }
}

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

/// A verifying client. Its clones share the connections and the high-water mark.
#[derive(Clone)]
pub struct Client {
    pub(crate) anchor: TrustAnchor,
    pub(crate) endpoints: Arc<[Endpoint]>,
    pub(crate) options: ClientOptions,
    pub(crate) high_water_mark: Arc<HighWaterMark>,
    /// The endpoint that answered last, which is tried first.
    pub(crate) preferred_index: Arc<AtomicUsize>,
}

impl Client {
    /// Creates a client that trusts only `anchor`, and tries `endpoints` in order.
    pub fn new(
        anchor: TrustAnchor,
        endpoints: Vec<Endpoint>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        if endpoints.is_empty() {
            return Err(ClientError::NoEndpoints);
        }
        let high_water_mark = Arc::new(HighWaterMark::open(options.high_water_mark_path.clone(), &anchor)?);
        Ok(Self {
            anchor,
            endpoints: endpoints.into(),
            options,
            high_water_mark,
            preferred_index: Arc::default(),
        })
    }

    /// Returns the trust anchor.
    pub fn get_anchor(&self) -> &TrustAnchor {
        &self.anchor
    }

    /// Returns the highest height that this client has returned or read from its file.
    pub fn get_high_water_mark(&self) -> Option<u64> {
        self.high_water_mark.get_height()
    }

    /// Returns the latest certificate. Its height is never below the high-water mark.
    pub async fn get_latest(&self) -> Result<FinalCertificate, ClientError> {
        loop {
            let answer =
                self.query_endpoints(|requester| async move { requester.fetch_latest().await.map(Some) });
            let certificate = answer.await?.expect("`fetch_latest` never reports absence");
            self.raise_high_water_mark(certificate.body.height).await?;
            // A concurrent call may have returned a higher height since this one began.
            if self.high_water_mark.reload_height()? == Some(certificate.body.height) {
                return Ok(certificate);
            }
        }
    }

    /// Returns the certificate at `height`, or `None` if no endpoint has it as final yet.
    pub async fn get_certificate(&self, height: u64) -> Result<Option<FinalCertificate>, ClientError> {
        self.check_height(height)?;
        let certificate = self.query_endpoints(|requester| requester.fetch_height(height)).await?;
        if certificate.is_some() {
            self.raise_high_water_mark(height).await?;
        }
        Ok(certificate)
    }

    /// Returns `limit` consecutive certificates from height `from`, or fewer if the chain ends first.
    pub async fn get_range(&self, from: u64, limit: usize) -> Result<Vec<FinalCertificate>, ClientError> {
        self.check_height(from)?;
        let mut certificates = Vec::new();
        // A short page may be a truncated one, so only an empty page ends the range.
        while let (page_size @ 1.., Some(next_height)) =
            ((limit - certificates.len()).min(MAX_PAGE_SIZE), from.checked_add(certificates.len() as u64))
        {
            match self.query_endpoints(|requester| requester.fetch_page(next_height, page_size)).await? {
                Some(page) => certificates.extend(page),
                None => break,
            }
        }
        if let Some(certificate) = certificates.last() {
            self.raise_high_water_mark(certificate.body.height).await?;
        }
        Ok(certificates)
    }

    /// Returns what became of `round`.
    pub async fn get_round(&self, round: u64) -> Result<RoundOutcome, ClientError> {
        let outcome = self.query_endpoints(|requester| requester.fetch_round(round)).await?;
        if let Some(RoundOutcome::Certified(certificate)) = &outcome {
            self.raise_high_water_mark(certificate.body.height).await?;
        }
        Ok(outcome.unwrap_or(RoundOutcome::Pending))
    }

    /// Follows the chain from height `from`, or by default from the latest certificate.
    pub fn watch(&self, from: Option<u64>) -> Watcher {
        Watcher::new(self.clone(), from)
    }

    pub(crate) fn check_height(&self, height: u64) -> Result<(), ClientError> {
        let first_height = self.anchor.get_first_height();
        if height < first_height {
            Err(ClientError::HeightBelowFirst { height, first_height })
        } else {
            Ok(())
        }
    }

    pub(crate) async fn raise_high_water_mark(&self, height: u64) -> Result<(), ClientError> {
        let mark = Arc::clone(&self.high_water_mark);
        if mark.get_height() >= Some(height) {
            return Ok(());
        }
        if !mark.is_persistent() {
            return mark.raise_height(height);
        }
        tokio::task::spawn_blocking(move || mark.raise_height(height))
            .await
            .expect("the write does not panic")
    }

    /// Returns the first valid answer. An endpoint cannot prove that something is not final yet, so
    /// its `None` is returned only if no other endpoint has more.
    async fn query_endpoints<'a, T, F>(
        &'a self,
        request: impl Fn(Requester<'a>) -> F,
    ) -> Result<Option<T>, ClientError>
    where
        F: Future<Output = Result<Option<T>, EndpointError>>,
    {
        let high_water_mark = self.high_water_mark.reload_height()?;
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut failures = Vec::new();
        for (index, endpoint) in
            self.endpoints.iter().enumerate().cycle().skip(first_index).take(self.endpoints.len())
        {
            let requester = Requester { endpoint, anchor: &self.anchor, high_water_mark };
            match run_with_timeout(self.options.request_timeout, request(requester)).await {
                Ok(Some(answer)) => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return Ok(Some(answer));
                }
                Ok(None) => {}
                Err(error) => failures.push((endpoint.clone(), error)),
            }
        }
        if failures.len() < self.endpoints.len() {
            Ok(None)
        } else {
            Err(ClientError::AllEndpointsFailed { failures })
        }
    }
}
