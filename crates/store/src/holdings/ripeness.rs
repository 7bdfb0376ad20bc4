//! Which span of a shard should be written as a segment next.
//!
//! Settling, mending and merging are one act: read the batches of a span, wherever they lie, and
//! write them as one segment. They differ only in how the span is chosen.

use std::sync::Arc;

use tallyfold_model::Span;

use super::{Holdings, positions};
use crate::{StoreConfig, segment::Segment};

/// Segments are merged at least this many at a time.
const MERGE_FROM: usize = 4;
/// A merged segment has at most this many times the batches, and the bytes, of a full new one.
const MERGED_BATCHES: usize = 8;
const MERGED_BYTES: u64 = 2;

impl Holdings {
    /// A span that should be written now. In order of need: a worn segment whose damage has been
    /// made good; enough batches in a row that are all held; all that lie between two segments, or
    /// after the last if the shard `is_quiet`; and small segments that are neighbours.
    pub fn ripe_span(&self, config: &StoreConfig, is_quiet: bool) -> Option<Span> {
        let known = Span::through(self.cursor);
        let mut worn = self.worn.range(..=self.cursor).map(|end| self.segments[end].span);
        let loose = |gap: Span| {
            let whole = if gap.through < self.cursor {
                self.loose(gap).next().map(|_| gap)
            } else {
                is_quiet.then(|| self.tail(gap, config)).flatten()
            };
            self.full_run(gap, config).or(whole.filter(|span| self.is_held(span)))
        };
        worn.find(|span| self.is_held(span))
            .or_else(|| self.gaps(known).into_iter().find_map(loose))
            .or_else(|| self.small_neighbours(config))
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
        let (mut after, mut batches, mut bytes) = (gap.after, 0, 0);
        let mut loose = self.loose(gap).peekable();
        while let Some((batch, place)) = loose.next() {
            let through = batch.id.snapshot;
            match place {
                Some(place) if through > after => {
                    (batches, bytes) = (batches + 1, bytes + u64::from(place.length));
                }
                _ => (after, batches, bytes) = (through, 0, 0),
            }
            let ends_snapshot = loose.peek().is_none_or(|(next, _)| next.id.snapshot > through);
            if ends_snapshot && (batches >= config.segment_batches || bytes >= config.segment_bytes)
            {
                return Some(Span { after, through });
            }
        }
        None
    }

    fn small_neighbours(&self, config: &StoreConfig) -> Option<Span> {
        let segments: Vec<_> = self.segments.range(..=self.cursor).map(|(_, it)| it).collect();
        (0..segments.len()).find_map(|first| self.merge_from(&segments[first..], config))
    }

    /// The span of the most that can be merged, from the first on. None of them may be over half of
    /// the whole: each merge then doubles the segment that a row is in, so it is seldom rewritten.
    fn merge_from(&self, segments: &[&Arc<Segment>], config: &StoreConfig) -> Option<Span> {
        let (mut batches, mut bytes, mut largest_bytes, mut best) = (0, 0, 0, None);
        for (before, segment) in segments.iter().enumerate() {
            let span = Span { after: segments[0].span.after, ..segment.span };
            (batches, bytes) = (batches + segment.batches_written, bytes + segment.copies_bytes);
            largest_bytes = segment.copies_bytes.max(largest_bytes);
            if batches > config.segment_batches.saturating_mul(MERGED_BATCHES)
                || bytes > config.segment_bytes.saturating_mul(MERGED_BYTES)
                || self.loose(span).next().is_some()
            {
                break;
            }
            if before + 1 >= MERGE_FROM && largest_bytes <= bytes / 2 {
                best = Some(span);
            }
        }
        best
    }
}
