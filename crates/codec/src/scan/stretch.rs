//! Cuts a tile's ticks into stretches, within which expressions of time are constants.
//!
//! A price that depends on a meter's plan and on the hour varies from row to row. Within the ticks of one
//! hour it depends on the series alone. So a filter there drops whole runs, a group has whole runs, and a
//! sum is the price times a total. The ticks of a stretch need not be neighbours: late ones come last.

use std::sync::Arc;

use arrow::array::ArrayRef;
use hashbrown::HashMap;
use tallyfold_model::Result;

use super::{
    Codes, Condition, Evaluated, Expression,
    condition::truths,
    expression::Operand,
    passing::{compacted, unless_all},
    series_values::SeriesValues,
};
use crate::{
    block::{Axis, Level, TileReader, Total},
    lazy::Rows,
    unpacked::Unpacked,
};

/// A stretch costs about as much as this many rows that are taken one by one, and a run as this many.
const ROWS_PER_STRETCH: usize = 1024;
const ROWS_PER_RUN: usize = 4;

/// The rows of a tile that lie in some series and some ticks, and meet some conditions.
#[derive(Clone, Default)]
pub(super) struct Stretch {
    /// The series that have passed, unless all have.
    pub series: Option<Arc<[u32]>>,
    /// The ticks that have passed, unless all have.
    pub ticks: Option<Vec<u32>>,
    /// The conditions that each row must still meet.
    pub conditions: Vec<Condition>,
    /// Expressions that vary in the block and not here, each with its value as an array of one.
    pub fixed: Vec<(Expression, ArrayRef)>,
    /// Shared by the tiles of a block.
    pub of_series: Option<Arc<SeriesValues>>,
}

impl Stretch {
    /// What an expression's value depends on here.
    pub fn level(&self, tile: &TileReader, expression: &Expression) -> Level {
        match (expression.level(&tile.block.head.levels), &expression.composite) {
            _ if self.value_of(expression).is_some() => Level::Constant,
            (Level::Row, Some(composite)) => {
                let parts = composite.parts.iter().map(|part| self.level(tile, part));
                parts.fold(Level::Constant, Level::with)
            }
            (level, _) => level,
        }
    }

    fn value_of(&self, expression: &Expression) -> Option<&ArrayRef> {
        self.fixed.iter().find(|(fixed, _)| fixed.is(expression)).map(|(_, value)| value)
    }

    /// Evaluates an expression that is not of the rows' level, for some of its series or ticks.
    pub fn evaluate(
        &self,
        tile: &TileReader,
        expression: &Expression,
        places: Rows,
        count: usize,
    ) -> Result<Evaluated> {
        if let Some(value) = self.value_of(expression) {
            return Ok(Evaluated { values: value.clone(), codes: Codes::Same, count });
        }
        let of_all = || Self::default().evaluate(tile, expression, None, tile.block.head.series);
        if let Some(known) = &self.of_series
            && expression.level(&tile.block.head.levels) == Level::Series
            && let Some(evaluated) = known.get(tile, expression, (places, count), of_all)
        {
            return Ok(evaluated);
        }
        let is_mixed = expression.level(&tile.block.head.levels) == Level::Row;
        if let Some(composite) = expression.composite.as_ref().filter(|_| is_mixed)
            && let Some(evaluated) =
                composite.evaluate(count, |part| self.evaluate(tile, part, places, count))?
        {
            return Ok(evaluated);
        }
        // What is computed from a column of a finer level is fixed, so any of its values here will do.
        let level = self.level(tile, expression);
        let samples = expression.columns().iter().map(|&column| match tile.level(column) {
            own if own == level || own == Level::Constant => Ok(None),
            Level::Tick => {
                let tick = self.ticks.as_ref().map_or(0, |ticks| ticks[0]);
                tile.column(column)?.gather(Some(&[tick])).map(Some)
            }
            _ => Ok(least_of(tile, column)),
        });
        let samples = samples.collect::<Result<Vec<_>>>()?;
        let operands = expression.columns().iter().zip(&samples).map(|(&column, sample)| {
            let is_constant = sample.is_some() || tile.level(column) == Level::Constant;
            Ok(Operand {
                values: sample.as_ref().map_or_else(|| tile.column(column), Ok)?,
                is_constant,
            })
        });
        expression.evaluate(&operands.collect::<Result<Vec<_>>>()?, places, count)
    }

    /// Cuts it so that no key depends on time, if that pays. The conditions and the other expressions
    /// are freed of time as far as that still pays. It is `None` if nothing would change.
    pub fn cut(
        &self,
        tile: &TileReader,
        keys: &[&Expression],
        others: &[&Expression],
    ) -> Option<Vec<Self>> {
        let mut fixed = Vec::new();
        let mut of_time = Vec::new();
        let mut may_cut = true;
        for key in keys {
            may_cut &= find_parts(tile, key, &mut fixed, &mut of_time);
        }
        let parts_of_keys = of_time.len();
        for other in self.conditions.iter().map(|it| &it.test).chain(others.iter().copied()) {
            find_parts(tile, other, &mut fixed, &mut of_time);
        }
        if fixed.is_empty() && of_time.is_empty() {
            return None;
        }

        let all_ticks = || (0..tile.head().batches.len() as u32).collect();
        let ticks: Vec<u32> = self.ticks.clone().unwrap_or_else(all_ticks);
        let mut classes = Classes { of_tick: vec![0; ticks.len()], count: 1 };
        let mut cut_by = Vec::new();
        for (at, part) in of_time.into_iter().enumerate() {
            let values = self.evaluate(tile, part, self.ticks.as_deref(), ticks.len()).ok();
            let values = values.and_then(|values| values.without_repeats());
            let finer = values.as_ref().map(|values| classes.refined(values));
            let is_worth =
                |it: &Classes| it.count == classes.count || may_cut && self.pays(tile, it);
            match values.zip(finer.filter(is_worth)) {
                Some((values, finer)) => {
                    classes = finer;
                    cut_by.push((part, values));
                }
                // The rows will be taken one by one after all.
                None if at < parts_of_keys && classes.count > 1 => return None,
                None => may_cut &= at >= parts_of_keys,
            }
        }
        if fixed.is_empty() && cut_by.is_empty() {
            return None;
        }

        let mut members = vec![Vec::new(); classes.count];
        (0..).zip(&classes.of_tick).for_each(|(at, &class)| members[class as usize].push(at));
        let stretch = |members: Vec<usize>| {
            let values = cut_by.iter().map(|(part, values)| {
                ((*part).clone(), values.values.slice(values.code(members[0]) as usize, 1))
            });
            let mut stretch = self.clone();
            stretch.fixed.extend(fixed.iter().cloned().chain(values));
            if classes.count > 1 {
                stretch.ticks = Some(members.iter().map(|&at| ticks[at]).collect());
            }
            stretch.narrowed(tile)
        };
        let has_rows = |it: &Self| it.series.as_ref().is_none_or(|series| !series.is_empty());
        Some(members.into_iter().map(stretch).filter(has_rows).collect())
    }

    /// Its series, less those whose stored minimum or maximum shows that no row passes some condition.
    pub fn series_within_bounds(&self, tile: &TileReader) -> Option<Arc<[u32]>> {
        let mut series = self.series.clone();
        for condition in &self.conditions {
            if let (Some(range), &[column]) = (&condition.range, condition.test.columns())
                && let Some(bounds) = tile.totals(column, Axis::Series, Total::Bounds)
            {
                let some = series.unwrap_or_else(|| (0..bounds.least.len() as u32).collect());
                let may_pass = |nth: usize| {
                    let at = some[nth] as usize;
                    (bounds.least[at] <= *range.end()) & (*range.start() <= bounds.greatest[at])
                };
                series = Some(compacted(&some, may_pass).into());
            }
        }
        series
    }

    fn pays(&self, tile: &TileReader, classes: &Classes) -> bool {
        let ticks = classes.of_tick.len();
        let all_series = tile.block.head.series;
        let series = self.series.as_ref().map_or(all_series, |series| series.len());
        let rows_of_series = tile.head().rows * ticks / tile.head().batches.len() / all_series;
        classes.of_tick.chunk_by(|a, b| a == b).count() * ROWS_PER_RUN <= ticks
            && classes.count * ROWS_PER_RUN <= rows_of_series
            && classes.count * ROWS_PER_STRETCH <= rows_of_series * series
    }

    /// Applies the conditions that now depend on the series alone. One that fails stays, since the series
    /// that it fails on may have no row that gets so far.
    fn narrowed(mut self, tile: &TileReader) -> Self {
        for condition in std::mem::take(&mut self.conditions) {
            let count = self.series.as_ref().map_or(tile.block.head.series, |series| series.len());
            let is_coarse =
                matches!(self.level(tile, &condition.test), Level::Constant | Level::Series);
            let tested = (is_coarse && count > 0)
                .then(|| self.evaluate(tile, &condition.test, self.series.as_deref(), count));
            let Some(Ok(tested)) = tested else {
                self.conditions.push(condition);
                continue;
            };
            if let Some(passed) = unless_all(&truths(&tested)) {
                let series = |at: u32| self.series.as_ref().map_or(at, |it| it[at as usize]);
                self.series = Some(passed.into_iter().map(series).collect());
            }
        }
        self
    }
}

/// Lists the parts of an expression that a zone map fixes, and those that depend on the tick. Says
/// whether all its other parts depend on the series at most.
fn find_parts<'a>(
    tile: &TileReader,
    expression: &'a Expression,
    fixed: &mut Vec<(Expression, ArrayRef)>,
    of_time: &mut Vec<&'a Expression>,
) -> bool {
    match (expression.level(&tile.block.head.levels), &expression.composite) {
        (Level::Constant | Level::Series, _) => {}
        (Level::Tick, _) => of_time.push(expression),
        (Level::Row, Some(composite)) => {
            let parts = composite.parts.iter().map(|part| find_parts(tile, part, fixed, of_time));
            return parts.filter(|&is_coarse| !is_coarse).count() == 0;
        }
        (Level::Row, None) => match value_of_zone(tile, expression) {
            Some(value) => fixed.push((expression.clone(), value)),
            None => return false,
        },
    }
    true
}

/// The value of an expression whose column lies within one of its buckets. The column is not read.
pub(super) fn value_of_zone(tile: &TileReader, expression: &Expression) -> Option<ArrayRef> {
    let buckets = expression.buckets?;
    let column = expression.columns()[0];
    let zone = tile.head().columns[column].zone.as_ref()?;
    if zone.has_nulls || buckets.count_in(&zone.values) > 1 {
        return None;
    }
    expression.apply(vec![least_of(tile, column)?.whole().ok()?], 1).ok()
}

fn least_of(tile: &TileReader, column: usize) -> Option<Unpacked> {
    let least = *tile.head().columns[column].zone.as_ref()?.values.start();
    Some(Unpacked::of_integers(&tile.block.types[column], vec![least], None))
}

/// Ticks that some expressions cannot tell apart are in one class.
#[derive(Clone)]
struct Classes {
    of_tick: Vec<u32>,
    count: usize,
}

impl Classes {
    /// The classes once one more expression tells ticks apart, which has one code for each value.
    fn refined(&self, values: &Evaluated) -> Self {
        if values.values.len() == 1 {
            return self.clone();
        }
        let mut numbers = HashMap::new();
        let of_tick = Vec::from_iter(self.of_tick.iter().enumerate().map(|(at, &class)| {
            let next = numbers.len() as u32;
            *numbers.entry((class, values.code(at))).or_insert(next)
        }));
        Self { of_tick, count: numbers.len() }
    }
}
