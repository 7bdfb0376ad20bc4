//! A tile as the matrix that it is, for finding rows by their keys without a look at the others.

use std::ops::Range;

use arrow::array::ArrayRef;
use tallyfold_model::Result;

use super::Tile;
use crate::{IntegerSet, block::Level};

impl Tile {
    /// Its place among the tiles of its block.
    pub fn index(&self) -> usize {
        self.reader().index
    }

    /// How many series its block has.
    pub fn series_in_block(&self) -> usize {
        self.reader().block.head.series
    }

    /// For each of its ticks, the place in the block of the batch that the tick is of.
    pub fn batches(&self) -> &[u32] {
        &self.reader().head().batches
    }

    /// A column's value for each series of the block, unless it varies within a series.
    pub fn by_series(&self, column: usize) -> Result<Option<ArrayRef>> {
        self.by_level(column, Level::Series, self.series_in_block())
    }

    /// A column's value for each of its ticks, unless it varies within a tick.
    pub fn by_tick(&self, column: usize) -> Result<Option<ArrayRef>> {
        self.by_level(column, Level::Tick, self.batches().len())
    }

    fn by_level(&self, column: usize, level: Level, count: usize) -> Result<Option<ArrayRef>> {
        let picks = match self.reader().level(column) {
            Level::Constant => Some(vec![0; count]),
            own if own == level => None,
            _ => return Ok(None),
        };
        self.reader().column(column)?.pick(picks.as_deref()).map(Some)
    }

    /// A column's value in the rows at some positions, whatever the conditions, if each is found at once.
    pub fn by_row(&self, column: usize, rows: &[u32]) -> Result<Option<ArrayRef>> {
        match self.reader().stored_by_row(column)? {
            Some(values) => values.pick(Some(rows)).map(Some),
            None => self.by_level(column, Level::Constant, rows.len()),
        }
    }

    /// The same of the rows that [may have](IntegerSet::rows_of) one of some integers.
    pub fn rows_among(&self, column: usize, set: &IntegerSet) -> Result<Option<Vec<(usize, i64)>>> {
        Ok(self.reader().stored_by_row(column)?.and_then(|values| set.rows_of(values)))
    }

    /// The positions of the rows that one series has in one tick, whatever the conditions.
    pub fn cell(&self, series: usize, tick: usize) -> Result<Range<u32>> {
        let starts = self.reader().series_starts()?;
        let rows = starts[series]..starts[series + 1];
        if rows.is_empty() || self.batches().len() == 1 {
            return Ok(rows);
        }
        let presence = self.reader().presence()?;
        let row_at = |tick: usize| rows.start + presence.rows_before(series, &rows, tick as u32);
        Ok(row_at(tick)..row_at(tick + 1))
    }
}
