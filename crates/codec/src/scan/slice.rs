//! Rows that have been taken from a tile. A column is decoded when it is first asked for.

mod decode;
mod filter;

use std::{cell::OnceCell, iter, sync::Arc};

use arrow::{array::ArrayRef, buffer::NullBuffer};
use tallyfold_model::Result;

use super::{
    Codes, Condition, Entries, Evaluated, Expression, best::Picked, expression::Operand,
    mask::Mask, passing::Passed, runs::Runs, stretch::Stretch,
};
use crate::{
    block::{Axis, Level, TileReader, Total, Totals, starts_of},
    unpacked::Unpacked,
};

/// An entry, or a value in Arrow's form, costs its reader about as much as this many decoded integers.
const WORK_PER_ENTRY: usize = 8;
/// Finding the ticks that have equal values costs as much for each as this many rows do.
const ROWS_WORTH_A_TICK: usize = 32;

/// Some rows that meet all of a scan's conditions, series after series.
pub struct Slice {
    entries: Entries,
    rows: usize,
    /// The rows that were taken, before any of them failed a condition. See [`Self::runs`].
    runs: Runs,
    /// The same without the rows of the entries' mask, once any row is needed.
    cut_runs: OnceCell<Runs>,
    taken_rows: usize,
    /// The positions, among those, of the rows that have passed. `None` if all have.
    kept: Option<Vec<u32>>,
    /// For each column, its values in the rows that were taken, and in those that have passed.
    taken_columns: Vec<OnceCell<Unpacked>>,
    kept_columns: Vec<OnceCell<Unpacked>>,
    ticks: OnceCell<Vec<u32>>,
}

impl Slice {
    /// The rows of some runs that meet the conditions of a stretch.
    pub(super) fn new(tile: Arc<TileReader>, runs: Runs, stretch: Arc<Stretch>) -> Result<Self> {
        Self::of(Entries { stretch, ..entries_of(tile, &runs) }, runs).filtered()
    }

    /// The same of runs that are whole series, but for the rows of a mask.
    pub(super) fn patched(
        tile: Arc<TileReader>,
        runs: Runs,
        mask: Arc<Mask>,
        stretch: Arc<Stretch>,
    ) -> Result<Self> {
        let lengths = &mask.lengths(&tile, Axis::Series)?.counts;
        let mut entries = Entries { stretch, mask: Some(mask.clone()), ..entries_of(tile, &runs) };
        entries.places.retain(|&series| lengths[series as usize] > 0);
        entries.counts = entries.places.iter().map(|&series| lengths[series as usize]).collect();
        Self::of(entries, runs).filtered()
    }

    /// The same of any runs, but for the rows of a sparse mask. A first condition that is a range cannot fail, so it
    /// drops those rows with its own. That spares cutting the runs into pieces.
    pub(super) fn masked(
        tile: Arc<TileReader>,
        runs: Runs,
        mask: &Mask,
        stretch: Arc<Stretch>,
    ) -> Result<Self> {
        let starts = tile.series_starts()?;
        if let [first @ Condition { range: Some(_), .. }, rest @ ..] = &stretch.conditions[..]
            && !runs.is_empty()
        {
            let holes = mask.holes_among(starts, &runs);
            let entries = Entries { stretch: stretch.clone(), ..entries_of(tile.clone(), &runs) };
            let mut slice = Self::of(entries, runs.clone());
            if slice.filter_by_range(first, Some(holes))? {
                return rest.iter().try_for_each(|it| slice.filter(it)).map(|()| slice);
            }
        }
        let runs = mask.cut(&tile, starts, &runs);
        Self::new(tile, runs, stretch)
    }

    /// The same of all the rows of a tile of one series, but for those of a sparse mask. The conditions come first,
    /// since they are fastest on whole columns. It is `None` if one fails, for that may be on a masked row.
    pub(super) fn masked_last(
        tile: &Arc<TileReader>,
        runs: &Runs,
        mask: &Mask,
        stretch: &Arc<Stretch>,
    ) -> Option<Self> {
        let mut slice = Self::new(tile.clone(), runs.clone(), stretch.clone()).ok()?;
        let Some(kept) = &slice.kept else {
            let runs = mask.cut(tile, tile.series_starts().ok()?, runs);
            let entries = Entries { stretch: stretch.clone(), ..entries_of(tile.clone(), &runs) };
            return Some(Self::of(entries, runs));
        };
        let rows = mask.spared(kept);
        if rows.len() < kept.len() {
            slice.keep(Passed::of_one_run(rows));
        }
        Some(slice)
    }

    /// All the rows of some runs.
    pub(super) fn of_runs(tile: &Arc<TileReader>, runs: Runs) -> Self {
        Self::of(entries_of(tile.clone(), &runs), runs)
    }

    fn of(entries: Entries, runs: Runs) -> Self {
        let rows = entries.counts.iter().sum::<u32>() as usize;
        entries.tile.note_work(WORK_PER_ENTRY * entries.places.len());
        let cells = || entries.tile.block.types.iter().map(|_| OnceCell::new()).collect();
        Self {
            rows,
            taken_rows: rows,
            runs,
            cut_runs: OnceCell::new(),
            kept: None,
            taken_columns: cells(),
            kept_columns: cells(),
            ticks: OnceCell::new(),
            entries,
        }
    }

    fn filtered(mut self) -> Result<Self> {
        let stretch = self.entries.stretch.clone();
        stretch.conditions.iter().try_for_each(|condition| self.filter(condition)).map(|()| self)
    }

    /// The runs of the rows that were taken. Masked rows cut an entry into several.
    fn runs(&self) -> &Runs {
        let Some(mask) = &self.entries.mask else { return &self.runs };
        self.cut_runs.get_or_init(|| {
            let starts = self.tile().series_starts().expect("its runs were made of their lengths");
            mask.cut(self.tile(), starts, &self.runs)
        })
    }

    /// Only some of its rows, of which nothing else will be decoded.
    pub(super) fn only(&self, Picked { rows, counts }: Picked) -> Self {
        let (mut picked, mut runs) = (Runs::default(), self.runs().iter());
        let (mut series, mut run, mut end) = (0, 0..0, 0);
        for row in rows {
            let taken = self.kept.as_ref().map_or(row, |kept| kept[row as usize]) as usize;
            while end <= taken {
                (series, run) = runs.next().expect("each row lies in a run");
                end += run.len();
            }
            let within = (run.end - (end - taken)) as u32;
            picked.push(series as u32, within..within + 1);
        }
        let entries = Entries {
            tile: self.entries.tile.clone(),
            stretch: self.entries.stretch.clone(),
            axis: Axis::Series,
            places: iter::zip(&self.entries.places, &counts)
                .filter(|it| *it.1 > 0)
                .map(|it| *it.0)
                .collect(),
            counts: counts.into_iter().filter(|&count| count > 0).collect(),
            are_whole: false,
            mask: None,
        };
        Self::of(entries, picked)
    }

    /// The runs that have just its rows, unless some rows have failed a condition.
    pub(super) fn unfiltered_runs(&self) -> Option<&Runs> {
        self.kept.is_none().then(|| self.runs())
    }

    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Its rows, a run of one series at a time.
    pub fn entries(&self) -> &Entries {
        &self.entries
    }

    /// What an expression's value depends on in it.
    pub fn level(&self, expression: &Expression) -> Level {
        self.entries.stretch.level(self.tile(), expression)
    }

    /// An expression's value for each row.
    pub fn evaluate(&self, expression: &Expression) -> Result<Evaluated> {
        let evaluated = self.evaluate_cheaply(expression)?;
        self.tile().note_work(self.rows + WORK_PER_ENTRY * evaluated.values.len());
        Ok(evaluated)
    }

    /// Computes an expression at its own level, and hands the values down to the rows.
    fn evaluate_cheaply(&self, expression: &Expression) -> Result<Evaluated> {
        let (tile, stretch) = (self.tile(), &self.entries.stretch);
        match stretch.level(tile, expression) {
            _ if self.rows == 0 => {}
            Level::Constant => return stretch.evaluate(tile, expression, None, self.rows),
            Level::Series => {
                let entry_of_row = self.spread(0..self.entries.counts.len() as u32);
                return Ok(self.entries.evaluate(expression)?.pick(&entry_of_row));
            }
            Level::Tick => {
                let ticks = tile.head().batches.len();
                if let Ok(by_tick) = stretch.evaluate(tile, expression, None, ticks) {
                    // The fewer codes there are, the fewer groups and combinations are tried.
                    let fewer =
                        (ticks * ROWS_WORTH_A_TICK <= self.rows).then(|| by_tick.without_repeats());
                    let by_tick = fewer.flatten().unwrap_or(by_tick);
                    let by_row = by_tick.pick(self.ticks()?);
                    return Ok(self.kept.as_ref().map(|kept| by_row.pick(kept)).unwrap_or(by_row));
                }
            }
            Level::Row => {
                if let Some(composite) = &expression.composite
                    && let Some(evaluated) = composite.evaluate(self.rows, |it| self.part(it))?
                {
                    return Ok(evaluated);
                }
            }
        }
        if let &[column] = expression.columns()
            && let Some(values) = self.stored_for_few(column)?
        {
            let operands = [Operand { values, is_constant: false }];
            return expression.evaluate(&operands, Some(&self.positions()?), self.rows);
        }
        let operands = expression.columns().iter().map(|&column| {
            let is_constant = tile.level(column) == Level::Constant;
            let values = if is_constant { tile.column(column) } else { self.taken(column) }?;
            Ok(Operand { values, is_constant })
        });
        expression.evaluate(&operands.collect::<Result<Vec<_>>>()?, self.kept.as_deref(), self.rows)
    }

    /// A part of a larger expression. A measure seldom has few values, so it is not searched for them.
    fn part(&self, part: &Expression) -> Result<Evaluated> {
        let tile = self.tile();
        let is_measure = |&column: &usize| {
            tile.level(column) == Level::Row && tile.block.types[column].is_numeric()
        };
        match part.as_column().filter(is_measure) {
            Some(column) => Ok(Evaluated {
                values: self.column(column, None)?,
                codes: Codes::Own,
                count: self.rows,
            }),
            None => self.evaluate(part),
        }
    }

    /// The same as one array. A column that is wanted as it is needs no dictionary on the way.
    pub fn values(&self, expression: &Expression) -> Result<ArrayRef> {
        match expression.as_column() {
            Some(column) => self.column(column, None),
            None => self.evaluate(expression)?.into_array(),
        }
    }

    /// A column's value in each row, or in some of the rows.
    pub fn column(&self, column: usize, rows: Option<&[u32]>) -> Result<ArrayRef> {
        self.tile().note_work(WORK_PER_ENTRY * rows.map_or(self.rows, <[u32]>::len));
        let tile = self.tile();
        match (rows, tile.level(column)) {
            (Some(rows), Level::Series) if rows.len() <= self.entries.places.len() => {
                let starts = starts_of(self.entries.counts.iter().copied());
                let entry_of = |row: &u32| starts.partition_point(|start| start <= row) - 1;
                let series = rows.iter().map(|row| self.entries.places[entry_of(row)]);
                tile.column(column)?.pick(Some(&Vec::from_iter(series)))
            }
            _ => self.kept(column)?.pick(rows),
        }
    }

    /// A column's value in each row, if it is stored as integers. Anything may lie under a NULL.
    pub fn integers(&self, column: usize) -> Result<Option<(&[i64], Option<&NullBuffer>)>> {
        self.tile().note_work(self.rows);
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

    /// The totals of an expression for each entry, if they follow from those of a column.
    pub fn totals_of(&self, expression: &Expression, wanted: Total) -> Result<Option<Arc<Totals>>> {
        self.entries.totals_from(expression, wanted, |column| self.totals(column, wanted))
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
        self.runs()
            .iter()
            .for_each(|(its, rows)| series.extend(iter::repeat_n(its as u32, rows.len())));
        series
    }

    /// The tick of each row that was taken.
    pub(crate) fn ticks(&self) -> Result<&[u32]> {
        if let Some(ticks) = self.ticks.get() {
            return Ok(ticks);
        }
        let presence = self.tile().presence_of(&self.runs().series)?;
        let starts = self.tile().series_starts()?;
        let mut ticks = Vec::with_capacity(self.rows);
        for (series, rows) in self.runs().iter() {
            presence.push_ticks(
                series,
                starts[series],
                rows.start as u32..rows.end as u32,
                &mut ticks,
            );
        }
        Ok(self.ticks.get_or_init(|| ticks))
    }

    /// The position of each row in its tile.
    pub fn positions(&self) -> Result<Vec<u32>> {
        let starts = self.tile().series_starts()?;
        let Some(kept) = &self.kept else { return Ok(self.taken_positions(starts)) };
        let (mut positions, mut later, mut taken) = (Vec::with_capacity(kept.len()), &kept[..], 0);
        for (series, rows) in self.runs().iter() {
            let shift = (starts[series] + rows.start as u32).wrapping_sub(taken);
            taken += rows.len() as u32;
            while let Some((row, rest)) = later.split_first().filter(|(row, _)| **row < taken) {
                positions.push(row.wrapping_add(shift));
                later = rest;
            }
        }
        Ok(positions)
    }

    /// For each row, the place in the block of the batch that it is of.
    pub fn batches(&self) -> Result<Vec<u32>> {
        let batches = &self.tile().head().batches;
        Ok(self.of_kept_rows(self.ticks()?.iter().map(|&tick| batches[tick as usize]).collect()))
    }

    fn of_kept_rows(&self, taken: Vec<u32>) -> Vec<u32> {
        let Some(kept) = &self.kept else { return taken };
        kept.iter().map(|&row| taken[row as usize]).collect()
    }

    fn taken_positions(&self, starts: &[u32]) -> Vec<u32> {
        let mut positions = Vec::with_capacity(self.taken_rows);
        for (series, rows) in self.runs().iter() {
            positions.extend(starts[series] + rows.start as u32..starts[series] + rows.end as u32);
        }
        positions
    }
}

/// An entry for each series that some runs have, under no conditions.
fn entries_of(tile: Arc<TileReader>, runs: &Runs) -> Entries {
    let (mut places, mut counts) = (runs.series.clone(), runs.lengths.clone());
    let are_whole = runs.skipped.is_none();
    if !are_whole {
        join_neighbours(&mut places, &mut counts);
    }
    let (stretch, axis) = (Arc::default(), Axis::Series);
    Entries { tile, stretch, axis, places, counts, are_whole, mask: None }
}

/// Makes one entry of the runs that a series has.
fn join_neighbours(series: &mut Vec<u32>, counts: &mut Vec<u32>) {
    let mut joined = 0;
    for at in 0..series.len() {
        if joined > 0 && series[joined - 1] == series[at] {
            counts[joined - 1] += counts[at];
        } else {
            (series[joined], counts[joined]) = (series[at], counts[at]);
            joined += 1;
        }
    }
    series.truncate(joined);
    counts.truncate(joined);
}
