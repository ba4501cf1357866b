//! Caches aligned pages of encoded certificates. Any range is a few slices of such pages.

use std::sync::Arc;

use pelagic_history::{History, HistoryError};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::batch::{Batch, Encoding, RecordScope};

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
        page.get_bytes().len() as u64
    }
}

pub(crate) struct PageCache {
    pages: Cache<PageKey, Arc<Batch>, SizeWeighter>,
}

impl PageCache {
    pub(crate) fn new(capacity_bytes: usize) -> Self {
        let pages =
            Cache::with_weighter(capacity_bytes / TYPICAL_PAGE_BYTES, capacity_bytes as u64, SizeWeighter);
        Self { pages }
    }

    /// Returns a batch with height `from`, unless that is missing, and some of the `limit` heights from it.
    /// They are part of a response of `range_size` heights. A short one is not worth encoding a page. No cached page has a
    /// substitute, whatever `scope` is.
    pub(crate) fn get_batch(
        &self,
        history: &History,
        from: u64,
        limit: u64,
        range_size: u64,
        encoding: Encoding,
        scope: RecordScope,
    ) -> Result<Arc<Batch>, HistoryError> {
        let (first, page_size) = locate_page(history, from, encoding);
        let page_last = first.saturating_add(page_size - 1);
        let last = page_last.min(from.saturating_add(limit - 1));
        if let Some(page) = self.pages.get(&(encoding, first))
            && page.get_slice(last, 1).is_some()
        {
            return Ok(page);
        }
        // The newest page is the busiest, so it is cached while incomplete, and replaced as it grows.
        if self.pages.capacity() > 0
            && range_size >= page_size / 4
            && let Some(stored) = history.find_range(first)
            && stored.contains(&last)
        {
            let batch = Arc::new(Batch::read(
                history,
                first..=page_last.min(*stored.end()),
                encoding,
                RecordScope::Unchanged,
            )?);
            if batch.get_slice(last, 1).is_some() {
                self.pages.insert((encoding, first), Arc::clone(&batch));
                return Ok(batch);
            }
        }
        Ok(Arc::new(Batch::read(history, from..=last, encoding, scope)?))
    }

    /// Returns the encoded size of the `count` heights from `from`, if all are cached.
    pub(crate) fn compute_size(
        &self,
        history: &History,
        mut from: u64,
        mut count: u64,
        encoding: Encoding,
    ) -> Option<u64> {
        let mut size = 0;
        while count > 0 {
            let page = self.pages.peek(&(encoding, locate_page(history, from, encoding).0))?;
            let (slice, slice_count) = page.get_slice(from, count)?;
            size += slice.len() as u64;
            from = from.saturating_add(slice_count);
            count -= slice_count;
        }
        Some(size)
    }
}

/// Returns the first height and the size of the page that has `height`.
fn locate_page(history: &History, height: u64, encoding: Encoding) -> (u64, u64) {
    let page_size = if encoding == Encoding::Binary { BINARY_PAGE_SIZE } else { JSON_PAGE_SIZE };
    (height - (height - history.get_anchor().get_first_height()) % page_size, page_size)
}
