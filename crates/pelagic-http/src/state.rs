//! The components that all of a server's threads share.

use std::io;
use std::sync::{Arc, Once};

use crate::body_files::BodyFiles;
use crate::chain_view::ChainView;
use crate::limits::Limiter;
use crate::metrics::Metrics;
use crate::page_cache::PageCache;
use crate::response_cache::ResponseCache;
use crate::stream::{Broadcaster, StreamContext};
use crate::{Host, ServerConfig};

pub(crate) struct State {
    pub(crate) config: ServerConfig,
    pub(crate) host: Arc<dyn Host>,
    pub(crate) chain: Arc<ChainView>,
    pub(crate) page_cache: Arc<PageCache>,
    pub(crate) response_cache: ResponseCache,
    pub(crate) body_files: Arc<BodyFiles>,
    pub(crate) limiter: Arc<Limiter>,
    pub(crate) broadcaster: Broadcaster,
    pub(crate) metrics: Arc<Metrics>,
    /// Starts with the first stream that requires a ready host.
    pub(crate) readiness_polling: Once,
}

impl State {
    pub(crate) fn new(config: ServerConfig, host: Arc<dyn Host>) -> io::Result<Self> {
        let (chain, metrics) = (Arc::new(ChainView::new(Arc::clone(&host))), Arc::default());
        let body_files = Arc::new(BodyFiles::new(config.body_file_directory.clone()));
        let page_cache = Arc::new(PageCache::new(config.range_cache_bytes));
        Ok(Self {
            response_cache: ResponseCache::new(Arc::clone(&body_files)),
            limiter: Arc::new(Limiter::new(&config, Arc::clone(&metrics))),
            broadcaster: Broadcaster::start(StreamContext {
                config: config.clone(),
                chain: Arc::clone(&chain),
                page_cache: Arc::clone(&page_cache),
                metrics: Arc::clone(&metrics),
            })?,
            config,
            host,
            chain,
            page_cache,
            body_files,
            metrics,
            readiness_polling: Once::new(),
        })
    }
}
