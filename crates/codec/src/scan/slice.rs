//! Rows that have been taken from a tile. A column is decoded when it is first asked for.

use std::{cell::OnceCell, iter, sync::Arc};

use arrow::{
    array::ArrayRef,
    buffer::{BooleanBuffer, NullBuffer},
};
use tallyfold_model::Result;

use super::{
    Condition, Entries, Evaluated, Expression, condition::truths, entries::evaluate_coarse,
    expression::Operand, runs::Runs,
};
use crate::{
    LARGEST_COLUMN_BYTES,
    block::{Axis, Level, TileReader, Total, Totals},
    lazy::Ints,
    unpacked::{Unpacked, Values},
};

/// An entry, or a value in Arrow's form, costs its reader about as much as this many decoded integers.
const WORK_PER_ENTRY: usize = 8;

/// Some rows that meet all of a scan's conditions, series after series.
pub struct Slice {
    entries: Entries,
    rows: usize,
    /// The rows that were taken, before any of them failed a condition.
    runs: Runs,
    /// The positions, among those, of the rows that have passed. `None` if all have.
    kept: Option<Vec<u32>>,
    /// For each column, its values in the rows that were taken, and in those that have passed.
    taken_columns: Vec<OnceCell<Unpacked>>,
    kept_columns: Vec<OnceCell<Unpacked>>,
    ticks: OnceCell<Vec<u32>>,
}

impl Slice {
    pub(super) fn new(tile: Arc<TileReader>, runs: Runs, conditions: &[Condition]) -> Result<Self> {
        let places = runs.series.clone();
        let counts = runs.lengths.clone();
        let are_whole = runs.skipped.is_none();
        tile.note_work(WORK_PER_ENTRY * places.len());
        let cells = || tile.block.types.iter().map(|_| OnceCell::new()).collect();
        let mut slice = Self {
            rows: runs.rows(),
            runs,
            kept: None,
            taken_columns: cells(),
            kept_columns: cells(),
            ticks: OnceCell::new(),
            entries: Entries { tile, axis: Axis::Series, places, counts, are_whole },
        };
        conditions.iter().try_for_each(|condition| slice.filter(condition))?;
        Ok(slice)
    }

    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Its rows, a run of one series at a time.
    pub fn entries(&self) -> &Entries {
        &self.entries
    }

    /// An expression's value for each row.
    pub fn evaluate(&self, expression: &Expression) -> Result<Evaluated> {
        let evaluated = self.evaluate_cheaply(expression)?;
        self.tile().note_work(self.rows + WORK_PER_ENTRY * evaluated.values.len());
        Ok(evaluated)
    }

    /// Computes an expression at its own level, and hands the values down to the rows.
    fn evaluate_cheaply(&self, expression: &Expression) -> Result<Evaluated> {
        let tile = self.tile();
        match expression.level(&tile.block.head.levels) {
            _ if self.rows == 0 => {}
            Level::Constant => return evaluate_coarse(tile, expression, None, self.rows),
            Level::Series => {
                let entry_of_row = self.spread(0..self.entries.counts.len() as u32);
                return Ok(self.entries.evaluate(expression)?.pick(&entry_of_row));
            }
            Level::Tick => {
                let ticks = tile.head().batches.len();
                if let Ok(by_tick) = evaluate_coarse(tile, expression, None, ticks) {
                    let by_row = by_tick.pick(self.ticks()?);
                    return Ok(self.kept.as_ref().map(|kept| by_row.pick(kept)).unwrap_or(by_row));
                }
            }
            Level::Row => {}
        }
        let operands = expression.columns().iter().map(|&column| {
            let is_constant = tile.level(column) == Level::Constant;
            let values = if is_constant { tile.column(column) } else { self.taken(column) }?;
            Ok(Operand { values, is_constant })
        });
        expression.evaluate(&operands.collect::<Result<Vec<_>>>()?, self.kept.as_deref(), self.rows)
    }

    /// A column's value in each row, or in some of the rows.
    pub fn column(&self, column: usize, rows: Option<&[u32]>) -> Result<ArrayRef> {
        self.tile().note_work(WORK_PER_ENTRY * rows.map_or(self.rows, <[u32]>::len));
        self.kept(column)?.pick(rows)
    }

    /// A column's value in each row, if it is stored as integers. Anything may lie under a NULL.
    pub fn integers(&self, column: usize) -> Result<Option<(&[i64], Option<&NullBuffer>)>> {
        Ok(self.kept(column)?.integers())
    }

    /// The totals of a column for each entry, unless it does not have integers that can be totalled.
    pub fn totals(&self, column: usize, wanted: Total) -> Result<Option<Arc<Totals>>> {
        if let Some(stored) = self.entries.stored_totals(column, wanted) {
            return Ok(Some(stored));
        }
        let integers = self.integers(column)?;
        Ok(integers.and_then(|(values, nulls)| {
            Totals::of_runs(values, nulls, &self.entries.counts, wanted).map(Arc::new)
        }))
    }

    /// Repeats a value for each entry as often as that entry has rows.
    pub fn spread<T: Copy>(&self, of_entry: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut of_row = Vec::with_capacity(self.rows);
        for (value, &count) in of_entry.into_iter().zip(&self.entries.counts) {
            of_row.extend(iter::repeat_n(value, count as usize));
        }
        of_row
    }

    pub(crate) fn tile(&self) -> &TileReader {
        &self.entries.tile
    }

    /// The series of each entry.
    pub(crate) fn series(&self) -> &[u32] {
        &self.entries.places
    }

    /// The series of each row that was taken.
    pub(crate) fn series_of_rows(&self) -> Vec<u32> {
        let mut series = Vec::with_capacity(self.rows);
        self.runs
            .iter()
            .for_each(|(its, rows)| series.extend(iter::repeat_n(its as u32, rows.len())));
        series
    }

    /// The tick of each row that was taken.
    pub(crate) fn ticks(&self) -> Result<&[u32]> {
        if let Some(ticks) = self.ticks.get() {
            return Ok(ticks);
        }
        let presence = self.tile().presence()?;
        let starts = self.tile().series_starts()?;
        let mut ticks = Vec::with_capacity(self.rows);
        for (series, rows) in self.runs.iter() {
            presence.push_ticks(
                series,
                starts[series],
                rows.start as u32..rows.end as u32,
                &mut ticks,
            );
        }
        Ok(self.ticks.get_or_init(|| ticks))
    }

    /// Decodes a column for each row that was taken.
    pub(crate) fn decode(&self, column: usize) -> Result<Unpacked> {
        let tile = self.tile();
        let count = self.runs.rows();
        tile.note_work(count);
        let starts = tile.series_starts()?;
        let positions = || {
            let mut positions = Vec::with_capacity(count);
            for (series, rows) in self.runs.iter() {
                positions
                    .extend(starts[series] + rows.start as u32..starts[series] + rows.end as u32);
            }
            positions
        };
        let picks = match (tile.level(column), tile.packed_column(column)?) {
            (Level::Constant, _) => Some(vec![0; count]),
            (Level::Series, _) => Some(self.series_of_rows()),
            (Level::Tick, _) => return tile.column(column)?.gather(Some(self.ticks()?)),
            (Level::Row, None) => (count < tile.head().rows).then(positions),
            (Level::Row, Some(packed)) => {
                let values = packed.values(self.runs.iter());
                let nulls = packed.nulls.as_ref().map(|nulls| {
                    let are_valid = positions().into_iter().map(|row| nulls.is_valid(row as usize));
                    NullBuffer::new(BooleanBuffer::from_iter(are_valid))
                });
                return Ok(Unpacked {
                    data_type: tile.block.types[column].clone(),
                    nulls,
                    values: Values::Ints(Ints::Plain(values)),
                    limit_bytes: LARGEST_COLUMN_BYTES,
                });
            }
        };
        tile.column(column)?.gather(picks.as_deref())
    }

    fn taken(&self, column: usize) -> Result<&Unpacked> {
        once(&self.taken_columns[column], || self.decode(column))
    }

    fn kept(&self, column: usize) -> Result<&Unpacked> {
        let Some(kept) = &self.kept else { return self.taken(column) };
        once(&self.kept_columns[column], || self.taken(column)?.gather(Some(kept)))
    }

    /// Drops the rows that fail a condition.
    fn filter(&mut self, condition: &Condition) -> Result<()> {
        if self.rows == 0 {
            return Ok(());
        }
        let ranged = condition
            .range
            .as_ref()
            .filter(|range| !range.is_empty())
            .zip(condition.test.columns().first());
        let (passed, counts) = if let Some((range, &column)) = ranged
            && let Some((values, None)) = self.kept(column)?.integers()
        {
            let (first, last) = range.clone().into_inner();
            let width = last.abs_diff(first);
            passing(values, &self.entries.counts, |it| it.wrapping_sub(first) as u64 <= width)
        } else {
            let truths = truths(&self.evaluate(&condition.test)?);
            passing(&truths, &self.entries.counts, |is_true| is_true)
        };
        let kept = match &self.kept {
            Some(kept) => passed.iter().map(|&row| kept[row as usize]).collect(),
            None => passed,
        };
        self.kept_columns.iter_mut().for_each(|column| drop(column.take()));
        if kept.len() < self.rows {
            let mut has_rows = counts.iter().map(|&count| count > 0);
            self.entries.places.retain(|_| has_rows.next() == Some(true));
            self.entries.counts = counts.into_iter().filter(|&count| count > 0).collect();
            self.entries.are_whole = false;
            self.rows = kept.len();
            self.kept = Some(kept);
        }
        Ok(())
    }
}

/// The rows that pass, and how many of each run do. The loop has no branch to mispredict.
#[inline(never)]
pub(super) fn passing<T: Copy>(
    values: &[T],
    lengths: &[u32],
    passes: impl Fn(T) -> bool,
) -> (Vec<u32>, Vec<u32>) {
    let mut passed = vec![0; values.len()];
    let mut counts = Vec::with_capacity(lengths.len());
    let mut end = 0;
    let mut start = 0;
    for &length in lengths {
        let before = end;
        for (row, &value) in (start..).zip(&values[start as usize..][..length as usize]) {
            passed[end] = row;
            end += usize::from(passes(value));
        }
        start += length;
        counts.push((end - before) as u32);
    }
    passed.truncate(end);
    (passed, counts)
}

fn once(cell: &OnceCell<Unpacked>, decode: impl FnOnce() -> Result<Unpacked>) -> Result<&Unpacked> {
    match cell.get() {
        Some(known) => Ok(known),
        None => decode().map(|column| cell.get_or_init(|| column)),
    }
}
