//! The compaction policy: which span of a shard should be written as a segment next.
//!
//! Segments are merged in tiers by size, and only with their neighbours in the order of commits. A
//! *full* segment is never merged again. Late batches go into the newest segment like any others, so
//! they never cause an old one to be rewritten. Under a steady load a row is written by its flush and
//! by one merge, or by two if batches are small. In a [burst](crate::burst) it is written once.
//! Segments that are scanned again and again are merged sooner, once the scans have lost what that costs.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tallyfold_model::Span;

use super::{ShardState, positions};
use crate::{config::StoreConfig, segment_handle::Segment};

/// A merged segment has at most this many times the batches of a flush, and the rows of a block.
/// It is full at half of that.
const MERGED_SIZE: u64 = 64;
/// Segments that together are smaller than one full flush cost little to merge, and have runs too
/// short to compress. They are merged as soon as there are this many.
const TRICKLE_FAN_IN: usize = 4;
/// A scan pays for every series of every segment. So many scans of a row's segment cost about as much more, for that
/// being apart from a larger one, as it costs all holders to write the row again.
pub const SCANS_WORTH_A_MERGE: u32 = 64;

impl ShardState {
    /// A span that should be written now. In order of need: a damaged segment whose batches are all
    /// held again; enough batches in a row that are all held; all that lie between two segments, or
    /// after the last if the shard `is_quiet`; and small segments that are neighbours.
    pub fn compaction_candidate(&self, config: &StoreConfig, is_quiet: bool) -> Option<Span> {
        let known = Span::through(self.cursor);
        let mut rewrite_candidates =
            self.rewrite_candidates.range(..=self.cursor).map(|end| self.segments[end].span());
        let loose = |gap: Span| {
            let whole = if gap.through < self.cursor {
                self.loose(gap).next().map(|_| gap)
            } else {
                is_quiet.then(|| self.tail(gap, config)).flatten()
            };
            self.full_run(gap, config).or(whole.filter(|span| self.is_held(span)))
        };
        rewrite_candidates
            .find(|span| self.is_held(span))
            .or_else(|| self.gaps(known).into_iter().find_map(loose))
            .or_else(|| self.small_neighbours(config))
    }

    /// What a span's segments take, if writing it anew would do nothing but merge them.
    pub fn bytes_of_merge(&self, span: Span) -> Option<u64> {
        let is_needed = |it: &Arc<Segment>| self.rewrite_candidates.contains(&it.span().through);
        let is_merge = self.loose(span).next().is_none() && !self.segments(span).any(is_needed);
        is_merge.then(|| self.segments(span).map(|it| it.metadata.size_bytes).sum())
    }

    fn is_held(&self, span: &Span) -> bool {
        self.lacking.range(positions(*span)).next().is_none()
    }

    /// All the batches of a gap, if they are worth a file.
    fn tail(&self, gap: Span, config: &StoreConfig) -> Option<Span> {
        let places = self.loose(gap).filter_map(|(_, place)| place);
        let bytes: u64 = places.map(|place| u64::from(place.length)).sum();
        let (last, _) = self.loose(gap).last().filter(|_| bytes >= config.quiet_segment_bytes)?;
        Some(Span { through: last.id.snapshot, ..gap })
    }

    fn full_run(&self, gap: Span, config: &StoreConfig) -> Option<Span> {
        let mut after = gap.after;
        let (mut batches, mut bytes, mut rows) = (0, 0, 0);
        let mut loose = self.loose(gap).peekable();
        while let Some((batch, place)) = loose.next() {
            let through = batch.id.snapshot;
            match place {
                Some(place) if through > after => {
                    batches += 1;
                    bytes += u64::from(place.length);
                    rows += u64::from(batch.rows);
                }
                _ => {
                    after = through;
                    (batches, bytes, rows) = (0, 0, 0);
                }
            }
            let ends_snapshot = loose.peek().is_none_or(|(next, _)| next.id.snapshot > through);
            let is_full = batches >= config.segment_batches
                || bytes >= config.segment_bytes
                || rows >= config.segment_rows;
            if ends_snapshot && is_full {
                return Some(Span { after, through });
            }
        }
        None
    }

    fn small_neighbours(&self, config: &StoreConfig) -> Option<Span> {
        let segments: Vec<_> = self.segments.range(..=self.cursor).map(|(_, it)| it).collect();
        (0..segments.len()).find_map(|first| self.merge_from(&segments[first..], config))
    }

    /// The span of the most segments that should be merged, from the first on. The largest of them
    /// must be a small share of the whole, so that each rewrite of a row moves it up a tier, unless
    /// scans have paid for the merge.
    fn merge_from(&self, segments: &[&Arc<Segment>], config: &StoreConfig) -> Option<Span> {
        let mut batches = 0u64;
        let mut weight = 0u64;
        let mut largest = 0.0;
        let (mut scanned, mut most_scanned) = (0u64, 0);
        let mut best = None;
        for (count, segment) in (1..).zip(segments) {
            let metadata = &segment.metadata;
            let span = Span { after: segments[0].span().after, ..metadata.span };
            batches = batches.saturating_add(metadata.batches);
            weight = weight.saturating_add(metadata.weight);
            largest = fullness(metadata.batches, metadata.weight, config).max(largest);
            let total = fullness(batches, weight, config);
            if largest >= 0.5 || total > 1.0 || self.loose(span).next().is_some() {
                break;
            }
            let is_trickle = total <= 1.0 / MERGED_SIZE as f64;
            let fan_in = if is_trickle { TRICKLE_FAN_IN } else { config.merge_fan_in };
            let makes_a_tier = count >= fan_in && total >= (fan_in / 4).max(2) as f64 * largest;
            let own = metadata.weight.saturating_mul(segment.scans.load(Relaxed).into());
            (scanned, most_scanned) = (scanned.saturating_add(own), most_scanned.max(own));
            let has_paid = (scanned - most_scanned) / u64::from(SCANS_WORTH_A_MERGE) > weight;
            if makes_a_tier || has_paid || total >= 0.75 {
                best = Some(span);
            }
        }
        best
    }
}

/// The share of the largest merged segment that so many batches of this weight take.
pub(super) fn fullness(batches: u64, weight: u64, config: &StoreConfig) -> f64 {
    let most_batches = MERGED_SIZE.saturating_mul(config.segment_batches as u64);
    let most_weight = MERGED_SIZE.saturating_mul(config.block_rows as u64);
    f64::max(batches as f64 / most_batches as f64, weight as f64 / most_weight as f64)
}
