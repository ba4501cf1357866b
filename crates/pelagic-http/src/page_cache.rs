//! Caches aligned pages of encoded certificates. Any range is a few slices of such pages.

use std::sync::Arc;

use pelagic_history::{History, HistoryError};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::batch::{Batch, Encoding};

/// Heights per page, which is about 150 KiB in either encoding at 400 validators.
const JSON_PAGE_SIZE: u64 = 128;
const BINARY_PAGE_SIZE: u64 = 512;
const TYPICAL_PAGE_BYTES: usize = 150 * 1024;

/// An encoding, and the first height of a page.
type PageKey = (Encoding, u64);

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<PageKey, Arc<Batch>> for SizeWeighter {
    fn weight(&self, _: &PageKey, page: &Arc<Batch>) -> u64 {
        page.get_size() as u64
    }
}

pub(crate) struct PageCache(Cache<PageKey, Arc<Batch>, SizeWeighter>);

impl PageCache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        Self(Cache::with_weighter(capacity_bytes / TYPICAL_PAGE_BYTES, capacity_bytes as u64, SizeWeighter))
    }

    /// Returns a batch with height `from`, unless that is missing, and some of the `limit` heights from it.
    pub(crate) fn get_batch(
        &self,
        history: &History,
        from: u64,
        limit: u64,
        encoding: Encoding,
    ) -> Result<Arc<Batch>, HistoryError> {
        let page_size = if encoding == Encoding::Binary { BINARY_PAGE_SIZE } else { JSON_PAGE_SIZE };
        let first = from - (from - history.get_anchor().get_first_height()) % page_size;
        let last = first.saturating_add(page_size - 1);
        if let Some(page) = self.0.get(&(encoding, first)) {
            return Ok(page);
        }
        // Only a complete page can never change, and a short range is not worth encoding one.
        if limit >= page_size / 4 && history.find_range(first).is_some_and(|stored| stored.contains(&last)) {
            let page = Arc::new(Batch::read(history, first..=last, encoding)?);
            if page.get_slice(last, 1).is_some() {
                self.0.insert((encoding, first), Arc::clone(&page));
                return Ok(page);
            }
        }
        Ok(Arc::new(Batch::read(history, from..=last.min(from.saturating_add(limit - 1)), encoding)?))
    }
}
