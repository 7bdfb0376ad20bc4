//! What the account says about a segment that another replica offers.

use tallyfold_model::Span;

use super::{ShardState, positions};
use crate::batch::Wanted;

impl ShardState {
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
