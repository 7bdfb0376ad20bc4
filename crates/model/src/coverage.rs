//! What a partial covers.
//!
//! Every partial result says which batches went into it: for each partition, a range of snapshots.
//! Two partials may be merged only if no batch is in both, and an answer is complete only if its
//! coverage equals what the ledger expects. Retries and hedges are then harmless: a second copy of
//! some work cannot be merged, and a missing piece cannot be overlooked.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, PartitionId, Snapshot};

/// The batches first held by a snapshot in `(after, through]`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Span {
    /// The last snapshot that is left out.
    pub after: Snapshot,
    /// The last snapshot that is taken in.
    pub through: Snapshot,
}

impl Span {
    /// Every batch of a snapshot.
    pub fn through(through: Snapshot) -> Self {
        Self { after: Snapshot::EMPTY, through }
    }

    /// What one snapshot has added.
    pub fn only(through: Snapshot) -> Self {
        Self { after: through.previous(), through }
    }

    /// Whether no snapshot lies in it.
    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    /// Whether batches first held by `snapshot` lie in it.
    pub fn contains(self, snapshot: Snapshot) -> bool {
        self.after < snapshot && snapshot <= self.through
    }

    /// Whether some snapshot lies in both.
    pub fn overlaps(self, other: Self) -> bool {
        self.after.max(other.after) < self.through.min(other.through)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "({}, {}]", self.after, self.through)
    }
}

/// Two coverages share batches, so their partials must not be merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("partition {partition} would be counted twice in {span}")]
pub struct Overlap {
    /// Where.
    pub partition: PartitionId,
    /// Which snapshots.
    pub span: Span,
}

impl From<Overlap> for Error {
    fn from(overlap: Overlap) -> Self {
        Self::new(crate::Code::Internal, overlap.to_string())
    }
}

/// A set of batches of one table, in a normal form: equal sets compare equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<(PartitionId, Span)>")]
pub struct Coverage(Vec<(PartitionId, Span)>);

impl Coverage {
    /// One span of one partition.
    pub fn of(partition: PartitionId, span: Span) -> Self {
        Self(if span.is_empty() { Vec::new() } else { vec![(partition, span)] })
    }

    /// Both coverages together, provided that no batch is in both.
    pub fn join(&self, other: &Self) -> Result<Self, Overlap> {
        [self.tiles(), other.tiles()].concat().try_into()
    }

    /// The spans, in order, with no two that touch.
    pub fn tiles(&self) -> &[(PartitionId, Span)] {
        &self.0
    }
}

impl TryFrom<Vec<(PartitionId, Span)>> for Coverage {
    type Error = Overlap;

    fn try_from(mut pieces: Vec<(PartitionId, Span)>) -> Result<Self, Overlap> {
        pieces.retain(|(_, span)| !span.is_empty());
        pieces.sort_unstable();
        let mut tiles: Vec<(PartitionId, Span)> = Vec::with_capacity(pieces.len());
        for (partition, span) in pieces {
            match tiles.last_mut().filter(|(last, _)| *last == partition) {
                Some((_, last)) if span.after < last.through => {
                    let span = Span { through: span.through.min(last.through), ..span };
                    return Err(Overlap { partition, span });
                }
                Some((_, last)) if span.after == last.through => last.through = span.through,
                _ => tiles.push((partition, span)),
            }
        }
        Ok(Self(tiles))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tile(partition: u32, after: u64, through: u64) -> Coverage {
        let span = Span { after: Snapshot(after), through: Snapshot(through) };
        Coverage::of(PartitionId(partition), span)
    }

    #[test]
    fn spans_that_touch_become_one_in_any_order() {
        let joined = tile(1, 7, 9).join(&tile(1, 0, 3)).unwrap().join(&tile(1, 3, 7)).unwrap();
        assert_eq!(joined, tile(1, 0, 9));
    }

    #[test]
    fn a_gap_is_not_the_whole() {
        assert_ne!(tile(1, 0, 3).join(&tile(1, 4, 9)).unwrap(), tile(1, 0, 9));
    }

    #[test]
    fn a_retry_cannot_be_merged_with_its_original() {
        let both = tile(1, 0, 9).join(&tile(2, 0, 9)).unwrap();
        let overlap = both.join(&tile(2, 8, 12)).unwrap_err();
        assert_eq!(overlap.to_string(), "partition 2 would be counted twice in (8, 9]");
    }
}
