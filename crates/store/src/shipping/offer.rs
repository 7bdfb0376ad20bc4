//! The segments that a holder offers, and whether a file is the cheaper way to its batches.

use serde::{Deserialize, Serialize};
use tallyfold_model::Span;

use crate::{compaction::NARROW_BYTES, segment_handle::Segment};

/// Names one segment file. A file that is written anew for the same span nearly always has another
/// size. If it has not, a mixture of the two is caught by the checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The snapshots whose batches it has.
    pub span: Span,
    /// The length of the file.
    pub size_bytes: u64,
}

/// A segment that its holder can ship.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Its file.
    pub id: SegmentId,
    batches: u64,
    /// The most that its batches can take as copies.
    copies_bytes: u64,
}

impl Offer {
    pub(crate) fn of(segment: &Segment) -> Self {
        let metadata = &segment.metadata;
        let id = SegmentId { span: metadata.span, size_bytes: metadata.size_bytes };
        let copies_bytes = metadata.weight.saturating_mul(NARROW_BYTES.into());
        Self { id, batches: metadata.batches, copies_bytes }
    }

    /// The one rule that chooses between a file and its batches: the file is shipped unless the
    /// lacking batches, at their share of the most that all can take, are fewer bytes. Repair thus
    /// moves no more than the file has.
    pub(crate) fn is_worth_shipping(&self, lacking: u64) -> bool {
        let all_bytes = u128::from(self.copies_bytes.max(self.id.size_bytes));
        let lacking_bytes = all_bytes * u128::from(lacking) / u128::from(self.batches.max(1));
        lacking > 0 && lacking_bytes >= self.id.size_bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_model::Snapshot;

    use super::*;

    #[test]
    fn a_file_is_shipped_unless_the_lacking_batches_are_surely_fewer_bytes() {
        let id = SegmentId { span: Span::through(Snapshot(9)), size_bytes: 1500 };
        let dense = Offer { id, batches: 100, copies_bytes: 15_000 };
        assert_eq!(
            [0, 9, 10, 100].map(|it| dense.is_worth_shipping(it)),
            [false, false, true, true]
        );
        let mostly_index = Offer { copies_bytes: 300, ..dense };
        assert_eq!([99, 100].map(|it| mostly_index.is_worth_shipping(it)), [false, true]);
    }
}
