//! The true totals of a tile that has lost a few rows.
//!
//! A correction leaves its old row where it is, so the stored totals of that row's series and tick are too high.
//! The true ones follow from the stored ones and the lost rows, and only a set that has lost an extreme is read
//! again. That is done once, and the [`Patch`] keeps the result for later scans.

use std::{ops::Range, sync::Arc};

use tallyfold_model::Result;

use super::{Slice, mask::Mask, runs::Runs};
use crate::block::{Axis, TileReader, Total, Totals};

/// Names some true totals of a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Patched {
    axis: Axis,
    /// A column and its totals. Without any, only the rows are counted.
    of: Option<(usize, Total)>,
}

/// The rows of one tile that do not count, and a place for the totals of the others.
pub trait Patch: Send + Sync {
    /// How many rows do not count.
    fn rows(&self) -> usize;

    /// Their positions, in order and apart.
    fn ranges(&self) -> Vec<Range<u32>>;

    /// Totals that were [kept](Self::keep) for just these rows of this tile, unless they have been dropped.
    fn kept(&self, _: Patched) -> Option<Arc<Totals>> {
        None
    }

    /// Offers some true totals for later scans.
    fn keep(&self, _: Patched, _: &Arc<Totals>) {}
}

/// A patch that keeps nothing.
impl Patch for Vec<Range<u32>> {
    fn rows(&self) -> usize {
        self.iter().map(Range::len).sum()
    }

    fn ranges(&self) -> Vec<Range<u32>> {
        self.clone()
    }
}

impl Mask {
    /// How many rows each series or each tick has left, as the counts of some totals.
    pub fn lengths(&self, tile: &Arc<TileReader>, axis: Axis) -> Result<Arc<Totals>> {
        let lengths = self.once(Patched { axis, of: None }, || {
            let mut counts = tile.lengths(axis)?.to_vec();
            for set in sets_of_rows(&self.lost_rows(tile)?, axis)? {
                counts[set as usize] = counts[set as usize].saturating_sub(1);
            }
            Ok(Some(Totals { counts, ..Totals::default() }))
        });
        Ok(lengths?.expect("rows can always be counted"))
    }

    /// A column's totals for each series or each tick without the masked rows, if the tile stores such.
    pub fn totals(
        &self,
        tile: &Arc<TileReader>,
        (column, axis, wanted): (usize, Axis, Total),
    ) -> Option<Arc<Totals>> {
        let make = || {
            let Some(stored) = tile.totals(column, axis, wanted) else { return Ok(None) };
            let (mut totals, lost) = (Arc::unwrap_or_clone(stored), self.lost_rows(tile)?);
            let Some((values, nulls)) = lost.integers(column)? else { return Ok(None) };
            let mut unknown = Vec::new();
            for (row, (set, &value)) in
                sets_of_rows(&lost, axis)?.into_iter().zip(values).enumerate()
            {
                if nulls.is_none_or(|it| it.is_valid(row)) && !totals.subtract(set as usize, value)
                {
                    unknown.push(set);
                }
            }
            unknown.sort_unstable();
            unknown.dedup();
            self.find_bounds(tile, (column, axis), &unknown, totals)
        };
        // Rows that cannot be read fail the scan once it turns to them.
        self.once(Patched { axis, of: Some((column, wanted)) }, make).ok().flatten()
    }

    /// Gives some sets the minima and the maxima of the rows that they have left.
    fn find_bounds(
        &self,
        tile: &Arc<TileReader>,
        (column, axis): (usize, Axis),
        sets: &[u32],
        mut totals: Totals,
    ) -> Result<Option<Totals>> {
        if sets.is_empty() {
            return Ok(Some(totals));
        }
        let runs = match axis {
            Axis::Series => Runs::of(tile, Some(sets), None)?,
            Axis::Tick => Runs::of(tile, None, Some(sets))?,
        };
        let left = Slice::of_runs(tile, self.cut(tile, tile.series_starts()?, &runs));
        let Some((values, nulls)) = left.integers(column)? else { return Ok(None) };
        let (of_rows, sizes) = (sets_of_rows(&left, axis)?, &self.lengths(tile, axis)?.counts);
        Ok(Totals::of_sets(values, nulls, (&of_rows, sizes), Total::Bounds).map(|found| {
            for set in sets.iter().map(|&set| set as usize) {
                (totals.least[set], totals.greatest[set]) = (found.least[set], found.greatest[set]);
            }
            totals
        }))
    }

    fn lost_rows(&self, tile: &Arc<TileReader>) -> Result<Slice> {
        Ok(Slice::of_runs(tile, self.holes(tile.series_starts()?)))
    }

    fn once(
        &self,
        patched: Patched,
        make: impl FnOnce() -> Result<Option<Totals>>,
    ) -> Result<Option<Arc<Totals>>> {
        let given = || self.totals.lock().expect("no panic holds the lock");
        if let Some((_, totals)) = given().iter().find(|(it, _)| *it == patched) {
            return Ok(totals.clone());
        }
        let totals = match self.patch.kept(patched) {
            None => make()?.map(Arc::new).inspect(|totals| self.patch.keep(patched, totals)),
            kept => kept,
        };
        given().push((patched, totals.clone()));
        Ok(totals)
    }
}

/// The series or the tick of each row.
fn sets_of_rows(rows: &Slice, axis: Axis) -> Result<Vec<u32>> {
    match axis {
        Axis::Series => Ok(rows.series_of_rows()),
        Axis::Tick => rows.ticks().map(Vec::from),
    }
}
