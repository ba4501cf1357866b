//! Copies everything that the indices of some sources list.

use std::pin::pin;

use futures_util::StreamExt;
use pelagic_history::History;
use rangemap::RangeInclusiveSet;

use crate::{Copier, CopyError, Scope, SegmentIndex};

/// A pass over an index ends after this many failures in a row above the highest stored height. A false index can list any
/// number of segments.
const MAX_FAILURE_COUNT: usize = 64;

/// What an import lacks. It is complete if both fields are empty.
#[derive(Debug, Default)]
pub struct ImportGaps {
    /// The heights that the history lacks, from the first listed segment to the last. An unsealed last one may end early.
    pub missing: RangeInclusiveSet<u64>,
    /// The error of the lowest listed segment that no source supplies.
    pub failure: Option<CopyError>,
}

/// Copies the segments of each of `indices` into `history`, which is that of `copier`.
pub async fn import_segments(
    copier: &Copier,
    history: &History,
    indices: &[SegmentIndex],
) -> Result<ImportGaps, CopyError> {
    let (mut attempted, mut lowest_failure) = (history.list_complete_segments(), None::<(u64, CopyError)>);
    let layout = history.get_segment_layout();
    // The descending pass reaches the intact segments of a source that has lost its oldest ones.
    for (is_descending, index) in
        [false, true].into_iter().flat_map(|order| indices.iter().map(move |index| (order, index)))
    {
        let offer = &index.sealed | &index.unsealed;
        let mut segments =
            Vec::from_iter(offer.iter().flat_map(|segments| attempted.gaps(segments))).into_iter().flatten();
        let segments =
            std::iter::from_fn(move || if is_descending { segments.next_back() } else { segments.next() });
        let mut results = pin!(copier.copy_segments(segments.map(|segment| (segment, Scope::AllChunks))));
        let mut failure_count = 0;
        while failure_count < MAX_FAILURE_COUNT
            && let Some((segment, result)) = results.next().await
        {
            attempted.insert(segment..=segment);
            match result {
                Ok(()) => failure_count = 0,
                Err(error @ CopyError::Unavailable { .. }) => {
                    let last_segment =
                        history.get_highest_height().map(|height| layout.compute_segment(height));
                    failure_count += usize::from(Some(segment) > last_segment);
                    lowest_failure.take_if(|(lowest, _)| *lowest > segment);
                    lowest_failure.get_or_insert((segment, error));
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(ImportGaps {
        missing: list_missing_heights(history, indices),
        failure: lowest_failure.map(|(_, error)| error),
    })
}

fn list_missing_heights(history: &History, indices: &[SegmentIndex]) -> RangeInclusiveSet<u64> {
    let (layout, mut bounds) = (history.get_segment_layout(), Vec::new());
    for index in indices {
        for segments in index.sealed.iter().chain(index.unsealed.iter()) {
            let heights = [segments.start(), segments.end()].map(|segment| layout.compute_heights(*segment));
            bounds.extend(heights.iter().flatten().map(|heights| *heights.start()));
        }
        let last_sealed = index.sealed.last().and_then(|segments| layout.compute_heights(*segments.end()));
        bounds.extend(last_sealed.map(|heights| *heights.end()));
    }
    let Some((first, last)) = bounds.iter().min().zip(bounds.iter().max()) else {
        return RangeInclusiveSet::new();
    };
    RangeInclusiveSet::from_iter(history.get_ranges()).gaps(&(*first..=*last)).collect()
}
