//! Which span must be written so that the shard has the same segments as its other holders.
//! [`crate::alignment`] carries the messages.

use std::collections::BTreeSet;

use tallyfold_model::{Snapshot, Span};

use super::{ShardState, policy::fullness};
use crate::config::StoreConfig;

/// One message names at most so many segments.
const MOST_SPANS: usize = 256;
/// A shard that cannot follow its peers for now remembers at most so many of their segments.
const MOST_REMEMBERED: usize = 4 * MOST_SPANS;

#[derive(Default)]
pub struct Alignment {
    /// The spans of other holders' segments that have yet to be compared with this shard's.
    peer_spans: BTreeSet<Span>,
    /// Where the first segment begins of which some other holder may not have heard.
    unannounced: Option<Snapshot>,
}

impl Alignment {
    pub fn note_unannounced(&mut self, after: Snapshot) {
        self.unannounced = Some(self.unannounced.map_or(after, |earlier| earlier.min(after)));
    }
}

impl ShardState {
    /// The spans of the first segments that end after a snapshot.
    pub fn spans_after(&self, after: Snapshot) -> Vec<Span> {
        let later = self.segments(Span { after, through: Snapshot(u64::MAX) });
        later.map(|segment| segment.span()).take(MOST_SPANS).collect()
    }

    /// The snapshot after which the segments should be announced, as far as one message has room.
    pub fn take_unannounced(&mut self) -> Option<Snapshot> {
        let after = self.alignment.unannounced.take()?;
        let last_left_out = self.segments.keys().nth_back(MOST_SPANS);
        Some(last_left_out.map_or(after, |&end| after.max(end)))
    }

    /// Takes in the spans of another holder's segments, and says whether any may call for a compaction.
    pub fn learn_peer_spans(&mut self, spans: &[Span]) -> bool {
        for &span in spans.iter().filter(|span| !span.is_empty()) {
            let is_covered =
                self.segment_at(span.through).is_some_and(|own| own.span().after <= span.after);
            if !is_covered && self.alignment.peer_spans.len() < MOST_REMEMBERED {
                self.alignment.peer_spans.insert(span);
            }
        }
        !self.alignment.peer_spans.is_empty()
    }

    /// The first span that other holders' segments call for, and that can be written now. It is given only
    /// once, so that a compaction which keeps failing does not hold up the flushes.
    pub fn take_span_to_align(&mut self, config: &StoreConfig) -> Option<Span> {
        for hull in self.hulls() {
            if self.holds(hull) {
                self.alignment.peer_spans.retain(|span| !span.overlaps(hull));
                if self.makes_a_new_segment(hull, config) {
                    return Some(hull);
                }
            }
        }
        None
    }

    /// The smallest spans that have the peers' segments, and cut through no known segment of any holder.
    fn hulls(&self) -> Vec<Span> {
        let mut spans = self.alignment.peer_spans.clone();
        let own = self.alignment.peer_spans.iter().flat_map(|&span| self.segments(span));
        spans.extend(own.map(|segment| segment.span()));
        let mut hulls: Vec<Span> = Vec::new();
        for span in spans {
            match hulls.last_mut() {
                Some(hull) if hull.overlaps(span) => hull.through = hull.through.max(span.through),
                _ => hulls.push(span),
            }
        }
        hulls
    }

    fn makes_a_new_segment(&self, span: Span, config: &StoreConfig) -> bool {
        let stored = self.segments(span).map(|it| (it.metadata.batches, it.metadata.weight));
        let logged = self.loose(span).map(|(batch, _)| (1, u64::from(batch.rows)));
        let add = |a: (u64, u64), b: (u64, u64)| (a.0.saturating_add(b.0), a.1.saturating_add(b.1));
        let Some((batches, weight)) = stored.chain(logged).reduce(add) else { return false };
        self.segments(span).all(|own| own.span() != span)
            && fullness(batches, weight, config) <= 1.0
    }
}
