//! The rows of one tile that a scan has yet to take.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use arrow::array::ArrayRef;
use tallyfold_model::Result;

use super::{
    Buckets, Condition, Entries, Expression, Patch, Slice,
    condition::truths,
    mask::Mask,
    passing::unless_all,
    runs::Runs,
    stretch::{Stretch, value_of_zone},
};
use crate::{
    block::{Axis, BlockReader, FEWEST_ROWS_FOR_SUMS, Level, MOST_BLOCK_ROWS, TileReader, Total},
    is_uniform,
};

/// What it costs to open a tile or to take a slice of it, whatever their size.
const WORK_PER_VISIT: usize = 4096;
/// A condition writes out at most so much of what a slice's rows share, unless that is a single row.
const SHARED_BYTES_A_SLICE: usize = 32 << 20;

/// A scan of fewer than one in so many series does not work out the true totals of all.
const NARROW: usize = 32;

/// The rows of a tile whose series and ticks have passed a scan's conditions.
pub struct Tile {
    reader: Arc<TileReader>,
    /// The rows that are being taken.
    stretch: Arc<Stretch>,
    /// Once it has been cut: all its rows, and the stretches that are still to come.
    cut: Option<(Arc<Stretch>, Vec<Stretch>)>,
    /// The rows that are left out whatever the conditions.
    mask: Option<Arc<Mask>>,
    /// The rows that are left of the stretch, once any have been taken.
    runs: Option<Runs>,
    rows_covered: usize,
    rows_passed: usize,
    /// How many times it has been rewound.
    pass: usize,
}

impl Tile {
    /// The tiles of a block that may have rows which meet all the conditions. If `is_wanted` is
    /// given, it says of each of the block's batches whether to read it.
    pub fn all_of(
        block: &Arc<BlockReader>,
        is_wanted: Option<&[bool]>,
        conditions: &[Condition],
    ) -> Result<Vec<Self>> {
        let readers = (0..block.head.tiles.len()).map(|at| Arc::new(TileReader::new(block, at)));
        Self::open_all(readers, is_wanted, conditions)
    }

    /// The same tile for another scan, without its mask. What that decodes is not kept here.
    pub fn reopened(
        &self,
        is_wanted: Option<&[bool]>,
        conditions: &[Condition],
    ) -> Result<Option<Self>> {
        let reader = Arc::new(TileReader::new(&self.reader.block, self.reader.index));
        Ok(Self::open_all([reader], is_wanted, conditions)?.pop())
    }

    /// The same, but the two decode no part twice.
    pub fn shared(
        &self,
        is_wanted: Option<&[bool]>,
        conditions: &[Condition],
    ) -> Result<Option<Self>> {
        Ok(Self::open_all([self.reader.clone()], is_wanted, conditions)?.pop())
    }

    /// Leaves out the rows of a patch. No error of a condition counts for them. It is `None` if those are all its rows.
    pub fn without(mut self, patch: impl Patch + 'static) -> Option<Self> {
        let rows = patch.rows();
        (rows < self.rows()).then_some(())?;
        self.mask = (rows > 0).then(|| Arc::new(Mask::new(Box::new(patch), self.rows())));
        Some(self)
    }

    /// Leaves out all other rows than these. It is `None` if there are none.
    pub fn only(mut self, rows: &[Range<u32>]) -> Option<Self> {
        self.rows_covered = self.rows_covered.min(rows.iter().map(Range::len).sum());
        let starts = [0].into_iter().chain(rows.iter().map(|run| run.end));
        let ends = rows.iter().map(|run| run.start).chain([self.rows() as u32]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty());
        self.without(Vec::from_iter(gaps))
    }

    pub(super) fn reader(&self) -> &TileReader {
        &self.reader
    }

    fn open_all(
        readers: impl IntoIterator<Item = Arc<TileReader>>,
        is_wanted: Option<&[bool]>,
        conditions: &[Condition],
    ) -> Result<Vec<Self>> {
        let mut tiles = Vec::new();
        for reader in readers {
            tiles.extend(Self::open(reader, is_wanted, conditions)?);
        }
        let Some(first) = tiles.first() else { return Ok(tiles) };
        let block = first.reader.block.clone();
        let is_shared = |level| matches!(level, Level::Constant | Level::Series);
        let shared = conditions.iter().filter(|it| is_shared(it.test.level(&block.head.levels)));
        let mut passes = vec![true; shared.clone().next().map_or(0, |_| block.head.series)];
        let is_decided: Vec<bool> =
            shared.map(|condition| narrow(&first.reader, condition, &mut passes)).collect();
        let series: Option<Arc<[u32]>> = unless_all(&passes).map(Into::into);
        let of_series = (block.head.series > 1 && tiles.len() > 1).then(Arc::default);
        for tile in &mut tiles {
            let mut is_decided = is_decided.iter();
            let stretch = Arc::make_mut(&mut tile.stretch);
            (stretch.series, stretch.of_series) = (series.clone(), of_series.clone());
            stretch.conditions.retain(|condition| {
                !is_shared(condition.test.level(&block.head.levels))
                    || is_decided.next() == Some(&false)
            });
        }
        Ok(tiles)
    }

    /// Applies the zone maps and the conditions on ticks. It is `None` if no row is left.
    fn open(
        reader: Arc<TileReader>,
        is_wanted: Option<&[bool]>,
        conditions: &[Condition],
    ) -> Result<Option<Self>> {
        let head = reader.head();
        let mut left = Vec::new();
        for condition in conditions {
            match decided(&reader, condition) {
                Some(false) => return Ok(None),
                Some(true) => {}
                None => left.push(condition.clone()),
            }
        }
        let is_read = |&batch: &u32| is_wanted.is_none_or(|is_wanted| is_wanted[batch as usize]);
        let mut passes: Vec<bool> = head.batches.iter().map(is_read).collect();
        // A tile of unwanted batches may be damaged, so none of it is read.
        if !passes.contains(&true) {
            return Ok(None);
        }
        left.retain(|condition| {
            condition.test.level(&reader.block.head.levels) != Level::Tick
                || !narrow(&reader, condition, &mut passes)
        });
        let ticks = unless_all(&passes);
        let rows_covered = match &ticks {
            None => head.rows,
            Some(ticks) if ticks.is_empty() => return Ok(None),
            Some(ticks) => {
                let lengths = reader.lengths(Axis::Tick)?;
                ticks.iter().map(|&tick| lengths[tick as usize] as usize).sum()
            }
        };
        Ok(Some(Self {
            reader,
            stretch: Arc::new(Stretch { ticks, conditions: left, ..Stretch::default() }),
            cut: None,
            mask: None,
            runs: None,
            rows_covered,
            rows_passed: 0,
            pass: 0,
        }))
    }

    /// How many rows it stands for, with those that fail a condition on anything but their tick.
    /// Only the first call counts them, and later ones give 0.
    pub fn take_rows_covered(&mut self) -> usize {
        std::mem::take(&mut self.rows_covered)
    }

    /// How many of its rows have been taken and have met the conditions, since the last call.
    pub fn take_rows_passed(&mut self) -> usize {
        std::mem::take(&mut self.rows_passed)
    }

    /// How many rows it has, whatever the conditions.
    pub fn rows(&self) -> usize {
        self.reader.head().rows
    }

    /// About the most memory that it keeps while its rows are being taken.
    pub fn unpacked_bytes(&self) -> usize {
        self.reader.block.tile_bytes
    }

    /// The most bytes of text that an expression reads from one row.
    pub fn longest_texts(&self, expression: &Expression) -> usize {
        let columns = expression.columns().iter();
        columns.map(|&column| self.reader.block.longest_text(column)).fold(0, usize::saturating_add)
    }

    /// About how much has been done with it since the last call, counted in decoded integers.
    /// A scan paces itself by this, since a tile may take microseconds or milliseconds.
    pub fn take_work(&mut self) -> usize {
        WORK_PER_VISIT + self.reader.take_work()
    }

    /// For each tick, whether it may have rows that meet the conditions.
    pub fn are_ticks_wanted(&self) -> Vec<bool> {
        let mut are_wanted = vec![self.stretch.ticks.is_none(); self.reader.head().batches.len()];
        self.stretch.ticks.iter().flatten().for_each(|&tick| are_wanted[tick as usize] = true);
        are_wanted
    }

    /// How many series it has at most.
    pub fn series(&self) -> usize {
        self.stretch.series.as_ref().map_or(self.reader.block.head.series, |series| series.len())
    }

    /// Whether all its rows have been taken.
    pub fn is_finished(&self) -> bool {
        self.runs.as_ref().is_some_and(Runs::is_empty)
            || self.stretch.series.as_ref().is_some_and(|series| series.is_empty())
    }

    /// Drops the rows that are left.
    pub fn finish(&mut self) {
        self.runs = Some(Runs::default());
        self.cut.iter_mut().for_each(|(_, later)| later.clear());
    }

    /// Notes that all its rows have been taken as [these ticks](Self::whole_ticks).
    pub fn finish_as(&mut self, ticks: &Entries) {
        self.rows_passed += ticks.counts.iter().sum::<u32>() as usize;
        self.finish();
    }

    /// Offers all its rows again, for a fold that goes over them several times. What has been
    /// read of it stays in memory.
    pub fn rewind(&mut self) {
        self.cut.take().into_iter().for_each(|(whole, _)| self.stretch = whole);
        self.runs = None;
        self.pass += 1;
    }

    /// Whether it has neither been cut nor given any rows.
    pub fn is_untouched(&self) -> bool {
        self.cut.is_none() && self.runs.is_none()
    }

    /// Has each slice lie within one [stretch](super::stretch) of time, where that pays. Then the keys
    /// are of a coarser [level](Self::level), and so may be the other expressions and the conditions.
    pub fn cut_by(&mut self, keys: &[&Expression], others: &[&Expression]) {
        if self.is_untouched()
            && let Some(mut stretches) = self.stretch.cut(&self.reader, keys, others)
        {
            stretches.reverse();
            self.cut = Some((self.stretch.clone(), stretches));
            self.runs = Some(Runs::default());
            self.begin_next_stretch();
        }
    }

    /// The least and the greatest integer of a column, if they are known and it has no NULLs.
    pub fn range_of(&self, column: usize) -> Option<RangeInclusive<i64>> {
        let zone = self.reader.head().columns[column].zone.as_ref()?;
        (!zone.has_nulls).then(|| zone.values.clone())
    }

    /// Adds a last condition to a tile that is [untouched](Self::is_untouched).
    pub fn require(&mut self, condition: Condition) {
        assert!(self.is_untouched(), "some rows have been taken without the condition");
        match decided(&self.reader, &condition) {
            Some(true) => {}
            Some(false) => self.finish(),
            None if self.narrow_ticks(&condition) => {}
            None => Arc::make_mut(&mut self.stretch).conditions.push(condition),
        }
    }

    /// Drops the ticks that fail a condition, and says whether that has settled it.
    fn narrow_ticks(&mut self, condition: &Condition) -> bool {
        let mut passes = vec![true; self.reader.head().batches.len()];
        if self.level(&condition.test) != Level::Tick
            || !narrow(&self.reader, condition, &mut passes)
        {
            return false;
        }
        if let Some(mut ticks) = unless_all(&passes) {
            let stretch = Arc::make_mut(&mut self.stretch);
            ticks.retain(|tick| {
                stretch.ticks.as_ref().is_none_or(|it| it.binary_search(tick).is_ok())
            });
            match ticks.is_empty() {
                true => self.finish(),
                false => stretch.ticks = Some(ticks),
            }
        }
        true
    }

    /// Leaves an [untouched](Self::is_untouched) tile only some of its series. `keeps` is given their values in
    /// some columns, which must not be of a finer level.
    pub fn retain_series(
        &mut self,
        columns: &[Expression],
        keeps: impl FnOnce(&[ArrayRef]) -> Result<Vec<bool>>,
    ) -> Result<()> {
        assert!(self.is_untouched(), "some rows have been taken of all series");
        let (series, count) = (self.stretch.series.as_deref(), self.series());
        let values = columns
            .iter()
            .map(|it| self.stretch.evaluate(&self.reader, it, series, count)?.into_array());
        match unless_all(&keeps(&values.collect::<Result<Vec<_>>>()?)?) {
            None => {}
            Some(kept) if kept.is_empty() => self.finish(),
            Some(kept) => {
                let kept =
                    kept.into_iter().map(|at| series.map_or(at, |it| it[at as usize])).collect();
                Arc::make_mut(&mut self.stretch).series = Some(kept);
            }
        }
        Ok(())
    }

    fn begin_next_stretch(&mut self) {
        if let Some(next) = self.cut.as_mut().and_then(|(_, later)| later.pop()) {
            (self.stretch, self.runs) = (Arc::new(next), None);
        }
    }

    /// How many times it has been rewound.
    pub fn pass(&self) -> usize {
        self.pass
    }

    /// What an expression's value depends on in its next slice.
    pub fn level(&self, expression: &Expression) -> Level {
        self.stretch.level(&self.reader, expression)
    }

    /// The column from whose totals for each series those of an expression may follow.
    pub fn totalled_column(&self, expression: &Expression) -> Option<usize> {
        let is_coarse = |it: &Expression| matches!(self.level(it), Level::Constant | Level::Series);
        expression.as_column().or_else(|| expression.affine_column(is_coarse))
    }

    /// An expression's value, as an array of one, if all rows of its next slice are seen to have the same.
    pub fn only_value(&self, expression: &Expression) -> Option<ArrayRef> {
        let count = match self.level(expression) {
            Level::Constant => 1,
            Level::Tick => {
                self.stretch.ticks.as_ref().map_or(self.reader.head().batches.len(), Vec::len)
            }
            Level::Series => return None,
            Level::Row => return value_of_zone(&self.reader, expression),
        };
        let evaluated =
            self.stretch.evaluate(&self.reader, expression, self.stretch.ticks.as_deref(), count);
        let values = evaluated.and_then(|it| it.without_unused()).ok()?.values;
        (values.len() == 1 || is_uniform(&values)).then(|| values.slice(0, 1))
    }

    /// At most how many values an expression has in this tile, if that is cheap to tell.
    pub fn most_values(&self, expression: &Expression) -> Option<usize> {
        let head = self.reader.head();
        let column = match (self.level(expression), expression.columns()) {
            (Level::Constant, _) => return Some(1),
            (Level::Series, _) => return Some(self.series()),
            (Level::Tick, _) => return Some(head.batches.len()),
            (Level::Row, &[column]) if !expression.is_volatile => column,
            (Level::Row, _) => {
                let mut parts = expression.composite.as_ref()?.parts.iter();
                return parts.try_fold(1usize, |most, it| most.checked_mul(self.most_values(it)?));
            }
        };
        let buckets = expression.buckets.unwrap_or(Buckets { width: 1, origin: 0 });
        let zone = head.columns[column].zone.as_ref();
        let by_zone =
            zone.map(|it| buckets.count_in(&it.values).saturating_add(it.has_nulls.into()));
        let is_plain = !head.columns[column].is_packed_by_series;
        let by_dictionary = is_plain.then(|| self.reader.column(column).ok()?.dictionary_length());
        by_zone.into_iter().chain(by_dictionary.flatten()).min()
    }

    /// All its rows as whole ticks, if they are that and few enough to be summed. They are not taken by this.
    pub fn whole_ticks(&self) -> Result<Option<Entries>> {
        if self.rows() > MOST_BLOCK_ROWS
            || self.stretch.series.is_some()
            || !self.is_untouched()
            || !self.stretch.conditions.is_empty()
        {
            return Ok(None);
        }
        let patched = match &self.mask {
            Some(mask) if !mask.is_sparse => return Ok(None),
            mask => mask.as_ref().map(|it| it.lengths(&self.reader, Axis::Tick)).transpose()?,
        };
        let lengths = match &patched {
            Some(patched) => &patched.counts,
            None => self.reader.lengths(Axis::Tick)?,
        };
        let mut places =
            self.stretch.ticks.clone().unwrap_or_else(|| (0..lengths.len() as u32).collect());
        places.retain(|&tick| lengths[tick as usize] > 0);
        let counts = places.iter().map(|&tick| lengths[tick as usize]).collect();
        let (tile, stretch, mask) = (self.reader.clone(), self.stretch.clone(), self.mask.clone());
        Ok(Some(Entries { tile, stretch, axis: Axis::Tick, places, counts, are_whole: true, mask }))
    }

    /// Whether its series keep their totals under a mask. Otherwise the masked rows are just cut out.
    fn is_worth_patching(&self, mask: &Mask) -> bool {
        let all = self.series_in_block();
        mask.is_sparse && all <= self.series() * NARROW && all * FEWEST_ROWS_FOR_SUMS <= self.rows()
    }

    /// Whether a slice's entries are known without decoding any row.
    pub fn has_only_coarse_conditions(&self) -> bool {
        self.stretch.conditions.is_empty()
    }

    /// Whether the entries of a slice of all its rows would have these totals stored.
    pub fn has_stored_totals(&self, column: usize, wanted: Total) -> bool {
        let are_whole = self.stretch.ticks.is_none() && self.stretch.conditions.is_empty();
        let are_true = self.mask.as_ref().is_none_or(|mask| self.is_worth_patching(mask));
        are_whole && are_true && self.reader.has_totals(column, Axis::Series, wanted)
    }

    /// Takes at most so many rows, and returns those of them that meet the conditions.
    pub fn next_slice(&mut self, most_rows: usize) -> Result<Slice> {
        let left = match self.runs.take() {
            Some(runs) => runs,
            None => {
                let series = self.stretch.series_within_bounds(&self.reader);
                let (series, ticks) = (series.as_deref(), self.stretch.ticks.as_deref());
                match self.mask.as_ref().filter(|mask| !mask.is_sparse) {
                    Some(dense) => dense.runs_left(&self.reader, series, ticks)?,
                    None => Runs::of(&self.reader, series, ticks)?,
                }
            }
        };
        let shared = self.stretch.conditions.iter().map(|condition| condition.test.shared_bytes());
        let fitting = shared.filter_map(|bytes| SHARED_BYTES_A_SLICE.checked_div(bytes));
        let most_rows = fitting.fold(most_rows, usize::min);
        let most_rows = most_rows.min(self.reader.block.most_slice_rows).max(1);
        let runs = self.runs.insert(left).take_front(most_rows);
        let (reader, stretch) = (self.reader.clone(), self.stretch.clone());
        let is_one_whole_run = self.series_in_block() == 1 && runs.rows() == self.rows();
        let slice = match self.mask.as_ref().filter(|mask| mask.is_sparse) {
            None => Slice::new(reader, runs, stretch),
            Some(mask)
                if is_one_whole_run
                    && !stretch.conditions.is_empty()
                    && let Some(slice) = Slice::masked_last(&reader, &runs, mask, &stretch) =>
            {
                Ok(slice)
            }
            Some(mask)
                if runs.skipped.is_none()
                    && stretch.conditions.is_empty()
                    && self.is_worth_patching(mask) =>
            {
                Slice::patched(reader, runs, mask.clone(), stretch)
            }
            Some(mask) => Slice::masked(reader, runs, mask, stretch),
        };
        if self.runs.as_ref().is_some_and(Runs::is_empty) {
            self.begin_next_stretch();
        }
        slice.inspect(|slice| self.rows_passed += slice.rows())
    }

    /// Takes some rows, and returns values among which each of them has its own in a column.
    pub fn next_values(&mut self, column: usize, most_values: usize) -> Result<ArrayRef> {
        let column = Expression::column(column);
        let is_coarse = matches!(self.level(&column), Level::Constant | Level::Series);
        let takes_all =
            is_coarse && self.stretch.conditions.is_empty() && self.series() <= most_values;
        let slice = self.next_slice(if takes_all { usize::MAX } else { most_values })?;
        let values =
            if is_coarse { slice.entries().evaluate(&column) } else { slice.evaluate(&column) };
        Ok(values?.without_unused()?.values)
    }
}

/// A condition's outcome for all rows of a tile, if the zone map tells.
fn decided(reader: &TileReader, condition: &Condition) -> Option<bool> {
    condition.decide(reader.head().columns[*condition.test.columns().first()?].zone.as_ref()?)
}

/// Clears `passes` for each series or tick that fails a condition, and says whether it could tell.
/// It cannot if the test fails on any of them, for that one may have no row that gets so far.
fn narrow(reader: &TileReader, condition: &Condition, passes: &mut [bool]) -> bool {
    // To run an expression takes as long as to compare a thousand integers.
    if let (Some(range), &[column]) = (&condition.range, condition.test.columns())
        && let Some(values) = reader.column(column).ok().and_then(|it| it.gather(None).ok())
        && let Some((values, None)) = values.integers()
    {
        let values = passes.iter_mut().zip(values.iter().cycle());
        values.for_each(|(passes, value)| *passes &= range.contains(value));
        return true;
    }
    let Ok(tested) = Stretch::default().evaluate(reader, &condition.test, None, passes.len())
    else {
        return false;
    };
    passes.iter_mut().zip(truths(&tested)).for_each(|(passes, is_true)| *passes &= is_true);
    true
}
