//! Compares what a block says about its rows with those rows. A scan takes the zone maps, the totals
//! and the keys in place of the rows, so it is not enough that the rows come back.

use std::sync::Arc;

use tallyfold_model::Result;

use super::{
    Axis, BlockReader, Total, Totals, Zone,
    codes::{CodeColumn, Encoded},
    write::key_hashes,
};
use crate::scan::{Slice, Tile};

impl BlockReader {
    /// Whether all its zone maps and stored totals are true of its rows. The block must have been
    /// opened with [`Self::untyped`].
    pub fn has_true_totals(self: &Arc<Self>) -> Result<bool> {
        for mut tile in Tile::all_of(self, None, &[])? {
            if !has_true_totals(&tile.next_slice(usize::MAX)?)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// What [`Block::keys`](super::Block::keys) must list for a column, unless it cannot be indexed.
    /// The block must have been opened with [`Self::untyped`].
    pub fn key_hashes(&self, at: usize) -> Result<Option<Vec<u64>>> {
        if !self.head.levels.get(at).is_some_and(|level| level.is_shared_by_tiles()) {
            return Ok(None);
        }
        let mut column = CodeColumn::new(self.types[at].clone());
        let values = column.encode(self.shared_column(at)?.gather(None)?)?;
        Ok(key_hashes(at, &column, &values))
    }
}

/// `slice` has all the rows of its tile.
fn has_true_totals(slice: &Slice) -> Result<bool> {
    let tile = slice.tile();
    let series = slice.series_of_rows();
    for (at, head) in tile.head().columns.iter().enumerate() {
        let stored = [Axis::Series, Axis::Tick].into_iter().flat_map(|axis| {
            [Total::Sum, Total::Squares, Total::Bounds].map(|wanted| (axis, wanted))
        });
        let mut stored = Vec::from_iter(stored.filter(|&(axis, it)| tile.has_totals(at, axis, it)));
        // The sums come along with the squares.
        stored.retain(|&(axis, it)| {
            it != Total::Sum || tile.totals(at, axis, Total::Squares).is_none()
        });
        if head.zone.is_none() && stored.is_empty() {
            continue;
        }
        let mut column = CodeColumn::new(tile.block.types[at].clone());
        let values = column.encode(slice.decode(at)?)?;
        if !column.is_integer() || head.zone.as_ref().is_some_and(|it| !encloses(it, &values)) {
            return Ok(false);
        }
        for (axis, wanted) in stored {
            // A scan does without totals that it cannot read.
            let Some(stored) = tile.totals(at, axis, wanted) else { continue };
            let sets = if axis == Axis::Series { &series } else { slice.ticks()? };
            let sets = (sets, tile.lengths(axis)?);
            let found = Totals::of_sets(&values.codes, values.nulls.as_ref(), sets, wanted);
            if !found.is_some_and(|found| agree(&stored, &found)) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

fn encloses(zone: &Zone, Encoded { codes, nulls }: &Encoded) -> bool {
    match nulls {
        None => codes.iter().all(|code| zone.values.contains(code)),
        Some(nulls) => {
            zone.has_nulls && nulls.valid_indices().all(|row| zone.values.contains(&codes[row]))
        }
    }
}

/// The bounds of an empty set mean nothing, and may differ.
fn agree(one: &Totals, other: &Totals) -> bool {
    let filled = (0..).zip(&one.counts).filter(|(_, count)| **count > 0);
    let filled = Vec::from_iter(filled.map(|(set, _)| set));
    (&one.counts, &one.sums, &one.squares) == (&other.counts, &other.sums, &other.squares)
        && one.pick(&filled) == other.pick(&filled)
}
