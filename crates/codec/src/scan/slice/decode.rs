//! Decodes a slice's columns, each at most once and only for the rows that are needed.

use std::{cell::OnceCell, iter, ops::Range};

use arrow::buffer::{BooleanBuffer, NullBuffer};
use tallyfold_model::Result;

use super::Slice;
use crate::{block::Level, unpacked::Unpacked};

/// So many integers leave most of the CPU's first cache to whoever takes them.
const PIECE_ROWS: usize = 1024;

impl Slice {
    /// Decodes a column for each row that was taken.
    pub(crate) fn decode(&self, column: usize) -> Result<Unpacked> {
        let tile = self.tile();
        let count = self.taken_rows;
        tile.note_work(count);
        let starts = tile.series_starts()?;
        let positions = || self.taken_positions(starts);
        let picks = match (tile.level(column), tile.packed_column(column)?) {
            (Level::Constant, _) => Some(vec![0; count]),
            (Level::Series, _) => Some(self.series_of_rows()),
            (Level::Tick, _) => return tile.column(column)?.gather(Some(self.ticks()?)),
            (Level::Row, None) if count == tile.head().rows => None,
            (Level::Row, None) if let Some(ranges) = self.runs().long_ranges(starts) => {
                return tile.column(column)?.gather_ranges(&ranges);
            }
            (Level::Row, None) => Some(positions()),
            (Level::Row, Some(packed)) => {
                let mut values = Vec::new();
                packed.unpack(self.runs().iter(), &mut values);
                let nulls = packed.nulls.as_ref().map(|nulls| {
                    let are_valid = positions().into_iter().map(|row| nulls.is_valid(row as usize));
                    NullBuffer::new(BooleanBuffer::from_iter(are_valid))
                });
                return Ok(Unpacked::of_integers(&tile.block.types[column], values, nulls));
            }
        };
        tile.column(column)?.gather(picks.as_deref())
    }

    /// A column in the rows that were taken. If those are all of the tile, it stays in its coding.
    pub(super) fn taken(&self, column: usize) -> Result<&Unpacked> {
        let tile = self.tile();
        if self.taken_rows == tile.head().rows
            && let Some(stored) = tile.stored_by_row(column)?
        {
            return Ok(stored);
        }
        once(&self.taken_columns[column], || self.decode(column))
    }

    /// A column as the tile has it, if the rows that have passed are better picked from that than from those taken.
    pub(super) fn stored_for_few(&self, column: usize) -> Result<Option<&Unpacked>> {
        let tile = self.tile();
        let is_better = self.kept.is_some()
            && self.taken_rows < tile.head().rows
            && self.taken_columns[column].get().is_none();
        if is_better { tile.stored_by_row(column) } else { Ok(None) }
    }

    /// A column in the rows that have passed, out of its coding.
    pub(super) fn kept(&self, column: usize) -> Result<&Unpacked> {
        if let Some(kept) = self.kept_columns[column].get() {
            return Ok(kept);
        }
        if let Some(stored) = self.stored_for_few(column)? {
            return once(&self.kept_columns[column], || stored.gather(Some(&self.positions()?)));
        }
        let taken = self.taken(column)?;
        if self.kept.is_none() && taken.is_plain() {
            return Ok(taken);
        }
        once(&self.kept_columns[column], || taken.gather(self.kept.as_deref()))
    }

    /// Visits a column's integers some runs at a time, with the positions of those runs' entries.
    /// It says whether it could, which is if the column is stored as integers and has no NULLs.
    ///
    /// A column that nothing else has wanted is decoded in pieces that stay in the CPU's first cache.
    pub fn visit_integers(
        &self,
        column: usize,
        mut visit: impl FnMut(Range<usize>, &[i64]),
    ) -> Result<bool> {
        let tile = self.tile();
        let is_untouched = self.kept.is_none() && self.taken_columns[column].get().is_none();
        if is_untouched
            && tile.level(column) == Level::Row
            && let Some(packed) = tile.packed_column(column)?.filter(|it| it.nulls.is_none())
        {
            tile.note_work(self.rows);
            let mut runs = self.runs().iter();
            let mut values = Vec::new();
            for (entries, mut rows) in pieces(&self.entries.counts) {
                let next = || (rows > 0).then(|| runs.next())?.inspect(|run| rows -= run.1.len());
                packed.unpack(iter::from_fn(next), &mut values);
                visit(entries, &values);
            }
            return Ok(true);
        }
        let Some((values, None)) = self.integers(column)? else { return Ok(false) };
        visit(0..self.entries.counts.len(), values);
        Ok(true)
    }
}

/// Cuts entries with these counts into ranges of about [`PIECE_ROWS`], and gives each with its rows.
fn pieces(counts: &[u32]) -> impl Iterator<Item = (Range<usize>, usize)> {
    let mut end = 0;
    iter::from_fn(move || {
        let (start, mut rows) = (end, 0);
        while rows < PIECE_ROWS && end < counts.len() {
            rows += counts[end] as usize;
            end += 1;
        }
        (start < end).then_some((start..end, rows))
    })
}

fn once(cell: &OnceCell<Unpacked>, decode: impl FnOnce() -> Result<Unpacked>) -> Result<&Unpacked> {
    match cell.get() {
        Some(known) => Ok(known),
        None => decode().map(|column| cell.get_or_init(|| column)),
    }
}
