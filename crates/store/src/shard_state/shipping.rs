//! What the account says about the files that another replica offers.

use tallyfold_model::Span;

use super::{ShardState, positions};
use crate::batch::{Batch, Wanted};

/// What a batch costs a resolver besides its rows, in rows.
const ROWS_PER_BATCH: u64 = 64;

impl ShardState {
    /// About how many rows the known batches of a span are worth to a resolver, held or not.
    pub fn weight_in(&self, span: Span) -> u64 {
        let stored = self.segments(span).map(|segment| {
            let (own, metadata) = (segment.span(), &segment.metadata);
            let shared =
                own.through.min(span.through).0.saturating_sub(own.after.max(span.after).0);
            let whole = metadata.weight as f64 + (ROWS_PER_BATCH as f64) * metadata.batches as f64;
            (whole * shared as f64 / (own.through.0 - own.after.0) as f64) as u64
        });
        let loose = self.loose.range(positions(span)).map(|(_, batch)| weight_of(batch));
        stored.chain(loose).fold(0, u64::saturating_add)
    }

    /// The same of the lacking batches.
    pub fn lacking_weight(&self) -> u64 {
        self.lacking.iter().map(|position| weight_of(&self.loose[position])).sum()
    }

    /// Whether every entry of a span is known, and which of them have expired.
    pub fn knows(&self, span: Span) -> bool {
        self.is_fed && span.through <= self.cursor
    }

    /// Whether some segment lies partly inside a span and partly outside.
    pub fn is_straddled(&self, span: Span) -> bool {
        let mut spans = self.segments(span).map(|segment| segment.span());
        spans.any(|own| own.after < span.after || span.through < own.through)
    }

    /// Whether the ledger has committed this very batch, digest and all, and there is no good copy here.
    pub fn is_lacking(&self, id: &Wanted) -> bool {
        self.lacking.contains(&id.position()) && self.loose[&id.position()].id == *id
    }

    pub fn lacking_in(&self, span: Span) -> usize {
        self.lacking.range(positions(span)).count()
    }

    pub fn lacking_count(&self) -> usize {
        self.lacking.len()
    }
}

fn weight_of(batch: &Batch) -> u64 {
    u64::from(batch.rows) + ROWS_PER_BATCH
}
