//! Drops the rows of a slice that fail a condition, by the cheapest test that its column allows.

use std::ops::Range;

use tallyfold_model::Result;

use super::Slice;
use crate::scan::{
    Condition,
    condition::truths,
    mask::Holes,
    passing::{Passed, bitmap_of, bitmap_within, compacted},
};
use crate::unpacked::Unpacked;

impl Slice {
    /// Drops the rows that fail a condition.
    pub(super) fn filter(&mut self, condition: &Condition) -> Result<()> {
        if self.rows == 0 {
            return Ok(());
        }
        if let Some(ranges) = self.ranges_that_pass(condition)? {
            if ranges.iter().map(Range::len).sum::<usize>() < self.rows {
                let mut rows = Vec::with_capacity(self.rows);
                ranges.into_iter().for_each(|range| rows.extend(range));
                self.keep(Passed::of_one_run(rows));
            }
            return Ok(());
        }
        if !self.filter_by_range(condition, None)? {
            let mut passed = Passed::default();
            let truths = truths(&self.evaluate(&condition.test)?);
            passed.add(&bitmap_of(&truths), &self.entries.counts);
            if passed.rows.len() < self.rows {
                self.keep(passed);
            }
        }
        Ok(())
    }

    /// The rows that pass a range, if it has all the rows of a tile of one series, and the column is stored as runs.
    /// So are the times of a batch with a few corrections.
    fn ranges_that_pass(&self, condition: &Condition) -> Result<Option<Vec<Range<u32>>>> {
        let tile = self.tile();
        let is_whole = tile.block.head.series == 1 && self.rows == tile.head().rows;
        let (Some(range), &[column], true) = (&condition.range, condition.test.columns(), is_whole)
        else {
            return Ok(None);
        };
        Ok(tile.stored_by_row(column)?.and_then(|stored| stored.runs_within(range)))
    }

    /// Drops the rows that fail a condition, and some `holes` among the rows that were taken. It says whether it
    /// could, which is if the condition is a range of integers with no NULLs.
    pub(super) fn filter_by_range(
        &mut self,
        condition: &Condition,
        holes: Option<Holes>,
    ) -> Result<bool> {
        let range = condition.range.as_ref().filter(|range| !range.is_empty());
        let Some((range, &column)) = range.zip(condition.test.columns().first()) else {
            return Ok(false);
        };
        let mut passed = Passed::default();
        let mut passed_values = Vec::with_capacity(self.rows);
        passed.rows.reserve(self.rows);
        let mut start = 0;
        let has_integers = self.visit_integers(column, |entries, values| {
            let mut bitmap = bitmap_within(values, range);
            holes.iter().for_each(|holes| holes.clear(start, &mut bitmap));
            let rows = passed.add(&bitmap, &self.entries.counts[entries]);
            passed_values.extend(rows.iter().map(|&row| values[row as usize - start]));
            start += values.len();
        })?;
        if has_integers {
            if passed.rows.len() < self.rows {
                self.keep(passed);
            }
            let data_type = &self.tile().block.types[column];
            self.kept_columns[column] =
                Unpacked::of_integers(data_type, passed_values, None).into();
        }
        Ok(has_integers)
    }

    pub(super) fn keep(&mut self, Passed { rows, counts, .. }: Passed) {
        let kept = match &self.kept {
            Some(kept) => rows.iter().map(|&row| kept[row as usize]).collect(),
            None => rows,
        };
        self.kept_columns.iter_mut().for_each(|column| drop(column.take()));
        self.entries.places = compacted(&self.entries.places, |at| counts[at] > 0);
        self.entries.counts = compacted(&counts, |at| counts[at] > 0);
        self.entries.are_whole = false;
        self.rows = kept.len();
        self.kept = Some(kept);
    }
}
