//! Assembles a relay and runs its tasks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use pelagic_certificate::TrustAnchor;
use pelagic_client::ClientError;
use pelagic_history::{History, HistoryError};
use pelagic_http::{Server, bind_listener};
use tokio::time::MissedTickBehavior;

use crate::backfill::backfill_history;
use crate::discovery::{Discovery, UPDATE_INTERVAL};
use crate::follower::follow_upstream;
use crate::freshness::Freshness;
use crate::host::RelayHost;
use crate::monitor::{poll_progress, poll_status};
use crate::pages::{PageClaims, PageSource};
use crate::retention::{Archive, DemandQueue, Retention};
use crate::segments::SegmentCopy;
use crate::store::Store;
use crate::suspension::{draw_nonce, renew_readiness};
use crate::upstream::{Upstream, Upstreams};
use crate::{RelayError, RelayOptions};

/// Runs a relay until its storage fails. Dropping the future stops it.
pub async fn run_relay(anchor: TrustAnchor, options: RelayOptions) -> Result<Infallible, RelayError> {
    Relay::start(&anchor, &options)?.run().await
}

/// A relay that is listening. It serves its stored heights, and follows its upstreams once it runs.
pub struct Relay {
    store: Store,
    discovery: Option<Discovery>,
    demands: Option<DemandQueue>,
}

impl Relay {
    /// Opens the history and starts the client API.
    pub fn start(anchor: &TrustAnchor, options: &RelayOptions) -> Result<Self, RelayError> {
        if options.upstreams.is_empty() {
            return Err(ClientError::NoEndpoints.into());
        }
        let config = options.build_server_config()?;
        let history = Arc::new(History::open(options.data_directory.join("history"), anchor)?);
        let (retention, demands) = options.retained_epochs.map(Retention::new).unzip();
        let retention = retention.map(Arc::new);
        retention.iter().try_for_each(|retention| retention.update_first_height(&history))?;
        let address = options.listen;
        let listener = bind_listener(address).map_err(|cause| RelayError::Listen { address, cause })?;
        let (final_height, synced_height) =
            (history.get_highest_height(), history.get_highest_synced_height());
        let nonce = draw_nonce().map_err(RelayError::Start)?;
        let freshness = Freshness::new(anchor.clone(), nonce, final_height, synced_height, Instant::now());
        let (freshness, upstreams) =
            (Arc::new(Mutex::new(freshness)), Arc::new(Upstreams::new(anchor, &options.upstreams)));
        let segments =
            SegmentCopy::new(Arc::clone(&history), Arc::clone(&upstreams), options.history_sources.clone());
        let host = RelayHost::new(
            Arc::clone(&history),
            Arc::clone(&freshness),
            Arc::clone(&upstreams),
            retention.clone(),
        );
        let server = Server::start(listener, config, Arc::new(host)).map_err(RelayError::Start)?;
        server.attach_history(Arc::clone(&history));
        tracing::info!(address = %server.get_local_address(), final_height, "relay is listening");
        let discovery =
            options.discover_validators.map(|count| Discovery::open(&options.data_directory, count.get()));
        Ok(Self {
            store: Store { history, server, freshness, upstreams, segments, retention },
            discovery,
            demands,
        })
    }

    /// Returns the address of the client API.
    pub fn get_local_address(&self) -> SocketAddr {
        self.store.server.get_local_address()
    }

    /// Follows the upstreams and backfills the history until storage fails.
    pub async fn run(mut self) -> Result<Infallible, RelayError> {
        let demands = self.demands.take();
        if let Some(discovery) = &self.discovery {
            discovery.initialize_scope().await;
        }
        let (store, claims) = (&self.store, &PageClaims::default());
        let run_upstream = |upstream| self.run_upstream(claims, upstream);
        let mut tasks: FuturesUnordered<_> =
            store.upstreams.list_upstreams().into_iter().map(run_upstream).collect();
        let (mut maintenance, mut ticks) =
            (pin!(maintain_history(store, demands)), tokio::time::interval(UPDATE_INTERVAL));
        let mut renewal = pin!(renew_readiness(store));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Err(error) = &mut renewal => return Err(RelayError::Start(error)),
                Some(result) = tasks.next() => result?,
                Err(error) = &mut maintenance => return Err(error.into()),
                _ = ticks.tick(), if self.discovery.is_some() => {
                    let upstream = self.discovery.as_ref().and_then(|discovery| discovery.update_upstreams(store, Instant::now()));
                    tasks.extend(upstream.map(run_upstream));
                }
            }
        }
    }

    /// Runs the tasks of `upstream` until it is removed, or storage fails.
    async fn run_upstream(&self, claims: &PageClaims, upstream: Arc<Upstream>) -> Result<(), HistoryError> {
        let (store, upstream) = (&self.store, &*upstream);
        let source = &PageSource::new(store, claims, upstream);
        let collection = OptionFuture::from(
            self.discovery.as_ref().map(|discovery| discovery.collect_candidates(store, upstream)),
        );
        tokio::select! {
            Err(error) = follow_upstream(store, upstream, source) => Err(error),
            Err(error) = backfill_history(store, upstream, source) => Err(error),
            never = poll_progress(store, upstream) => match never {},
            never = poll_status(upstream) => match never {},
            Some(never) = collection => match never {},
            () = upstream.removal.notified() => Ok(()),
        }
    }
}

/// Scrubs, copies and prunes the history until storage fails.
async fn maintain_history(store: &Store, demands: Option<DemandQueue>) -> Result<Infallible, HistoryError> {
    let retention = store.retention.as_deref();
    let archive =
        &Archive { history: &store.history, segments: &store.segments, upstreams: &store.upstreams };
    let serve_demands =
        retention.zip(demands).map(|(retention, demands)| retention.serve_demands(archive, demands));
    tokio::select! {
        result = store.scrub_history() => result,
        result = store.segments.copy_history() => result,
        Some(result) = OptionFuture::from(serve_demands) => result,
        Some(result) = OptionFuture::from(retention.map(|retention| retention.prune_history(archive))) => result,
        Some(result) = OptionFuture::from(retention.map(|retention| retention.repair_variants(archive))) => result,
    }
}
