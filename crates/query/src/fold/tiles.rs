//! Folds a tile into groups, at the coarsest grain that the keys and the arguments allow.
//!
//! | if the keys depend on | one entry is | and a sum comes from |
//! | --- | --- | --- |
//! | time alone | a tick | the tile's stored totals |
//! | the series alone | a run of one series | the stored totals, or a loop over the run's integers |
//! | anything else | a row | narrow accumulators, one for each distinct key in the slice |
//!
//! Keys of both the series and time are of the series alone, once the tile has been cut where they change.
//! A key that is the same throughout a tile, as its hour usually is, depends on nothing. Exact states
//! are touched once for each entry or distinct key. An argument that does not follow from totals is
//! computed as an Arrow array and added row by row.

use std::{
    cell::{Cell, LazyCell},
    sync::Arc,
};

use arrow::array::{Array, ArrayRef};
use tallyfold_codec::{
    Best, Codes, Entries, Evaluated, Expression, Level, Slice, Tile, Total, Totals,
};
use tallyfold_host::job;
use tallyfold_model::{Code, Error, Result};
use tallyfold_summary::Kind;

use super::{Cells, StateColumn, local_groups::LocalGroups};

/// A slice adds at most this many keys, states and values in states, which may take some hundred bytes
/// each. Budgets are looked at between slices.
const VALUES_A_SLICE: usize = 1 << 16;
/// Its keys and arguments together read at most this much text, unless it is a single row.
pub const TEXT_BYTES_A_SLICE: usize = 32 << 20;
/// If they come to more than this even so, not counting the largest, the query is refused.
const MOST_TEXT_BYTES: usize = 128 << 20;
/// Where groups have this many rows in a slice, sorting the rows by group costs less than it saves.
const ROWS_WORTH_SORTING: usize = 4;
/// A state that holds values tidies them between runs, so those are joined only up to about this length.
const ROWS_ADDED_AT_ONCE: u32 = 512;

/// One state, and what it is given.
pub struct Argument<'a> {
    pub kind: Kind,
    pub value: &'a Expression,
    /// See [`super::Need::ranked_columns`].
    pub ranked_columns: Option<[usize; 2]>,
}

/// A grouping, in the form in which it is applied to tiles.
pub struct TileFold<'a> {
    pub keys: &'a [Expression],
    pub arguments: Vec<Argument<'a>>,
    /// The columns that a tail keeps of the rows of small groups.
    pub tail_columns: &'a [usize],
    pub texts: TextMeter,
}

/// Adds up the texts that are computed for one slice. Each is bounded by itself, but they may be many.
pub struct TextMeter {
    /// How many grouping sets will each have a copy.
    copies: usize,
    all_bytes: Cell<usize>,
    largest_bytes: Cell<usize>,
}

impl TextMeter {
    pub fn new(copies: usize) -> Self {
        Self { copies, all_bytes: Cell::new(0), largest_bytes: Cell::new(0) }
    }

    pub fn note(&self, values: &ArrayRef) -> Result<()> {
        if !values.data_type().is_primitive() {
            let bytes = values.to_data().get_slice_memory_size().unwrap_or(0);
            self.all_bytes.update(|all| all + bytes * self.copies);
            self.largest_bytes.update(|largest| largest.max(bytes));
        }
        if self.all_bytes.get() - self.largest_bytes.get() > MOST_TEXT_BYTES {
            let limit = MOST_TEXT_BYTES >> 20;
            let message = format!("the keys and arguments of a few rows take over {limit} MiB");
            return Err(Error::new(Code::TooLarge, message));
        }
        Ok(())
    }
}

enum Key<'a> {
    /// All rows of the tile have this value.
    Fixed(ArrayRef),
    Varying(&'a Expression),
}

impl<'a> Key<'a> {
    fn varying(&self) -> Option<&'a Expression> {
        if let Self::Varying(key) = *self { Some(key) } else { None }
    }
}

/// What a state needs of some entries, where that is less than their rows.
enum Digest {
    /// Nothing but how many rows they have.
    EveryRow,
    Totals(Arc<Totals>),
    /// One value for each entry, for a state that ignores repeats.
    Values(Evaluated),
}

impl TileFold<'_> {
    /// Takes some or all of a tile's rows, and grows by no more than `most_rows` rows could make it.
    pub fn add(&self, cells: &mut Cells, tile: &mut Tile, most_rows: usize) -> Result<()> {
        let most_rows = most_rows.min(self.rows_within_text_bytes(tile));
        let rows_within =
            |values_each: usize| most_rows.min(VALUES_A_SLICE.div_ceil(values_each.max(1)));
        // A large table may double, as its vectors do anyway. Each slice walks all its pages anew.
        let most_groups = rows_within(self.keys.len() + self.arguments.len());
        let most_groups = most_groups.max(most_rows.min(cells.keys().len()));
        let mut keys = Vec::from_iter(self.keys.iter().map(Key::Varying));
        let mut level = self.fix(&mut keys, tile)?;
        if matches!(level, Level::Constant | Level::Tick)
            && let Some(ticks) = tile.whole_ticks()?.filter(|it| it.counts().len() <= most_groups)
            && self.add_ticks(cells, &keys, &ticks)?
        {
            tile.finish_as(&ticks);
            return Ok(());
        }
        if tile.is_untouched() {
            let varying = Vec::from_iter(keys.iter().filter_map(Key::varying));
            let unranked = self.arguments.iter().filter(|it| it.ranked_columns.is_none());
            tile.cut_by(&varying, &Vec::from_iter(unranked.map(|it| it.value)));
            if !tile.is_untouched() {
                level = self.fix(&mut keys, tile)?;
            }
        }
        if matches!(level, Level::Tick | Level::Row) {
            let is_bounded = most_joint_values(tile, &keys).is_some_and(|it| it <= most_groups);
            let holding = self.arguments.iter().filter(|it| it.kind.holds_values()).count();
            let most_rows =
                rows_within(holding).min(if is_bounded { usize::MAX } else { most_groups });
            return self.add_rows(cells, &keys, &tile.next_slice(most_rows)?);
        }
        let has_whole_runs = tile.has_only_coarse_conditions();
        let needing_rows = self.arguments.iter().filter(|it| !it.needs_no_rows(tile));
        let most_rows = match () {
            () if tile.series() > most_groups => most_groups,
            () if has_whole_runs && needing_rows.clone().next().is_none() => usize::MAX,
            () => rows_within(needing_rows.filter(|it| it.kind.holds_values()).count()),
        };
        self.add_runs(cells, &keys, &tile.next_slice(most_rows)?)
    }

    /// Finds the keys that have one value in a tile's next slice, and says what the others depend on.
    fn fix(&self, keys: &mut [Key], tile: &Tile) -> Result<Level> {
        for key in keys.iter_mut() {
            if let Some(value) = key.varying().and_then(|key| tile.only_value(key)) {
                self.texts.note(&value)?;
                *key = Key::Fixed(value);
            }
        }
        let levels = keys.iter().filter_map(Key::varying).map(|key| tile.level(key));
        Ok(levels.fold(Level::Constant, Level::with))
    }

    fn rows_within_text_bytes(&self, tile: &Tile) -> usize {
        let kept = self.arguments.iter().filter(|it| it.kind != Kind::Count).map(|it| it.value);
        let texts = self.keys.iter().chain(kept).map(|input| tile.longest_texts(input));
        let inputs = self.keys.iter().chain(self.arguments.iter().map(|it| it.value));
        let texts = texts.chain(inputs.map(Expression::shared_bytes));
        let row_bytes = texts.fold(0, usize::saturating_add).saturating_mul(self.texts.copies);
        TEXT_BYTES_A_SLICE.checked_div(row_bytes).map_or(usize::MAX, |rows| rows.max(1))
    }

    /// The groups of `count` entries or rows.
    fn groups_of(
        &self,
        cells: &mut Cells,
        keys: &[Key],
        count: usize,
        evaluate: impl Fn(&Expression) -> Result<Evaluated>,
    ) -> Result<LocalGroups> {
        let values = keys.iter().map(|key| match key {
            Key::Fixed(value) => Ok(Evaluated { values: value.clone(), codes: Codes::Same, count }),
            Key::Varying(key) => {
                let evaluated = evaluate(key)?;
                self.texts.note(&evaluated.values).map(|()| evaluated)
            }
        });
        LocalGroups::new(cells, values.collect::<Result<_>>()?)
    }

    /// Passes on what a state is given. A count keeps nothing of it.
    fn metered(&self, argument: &Argument, values: Evaluated) -> Result<Evaluated> {
        if argument.kind != Kind::Count {
            self.texts.note(&values.values)?;
        }
        Ok(values)
    }

    /// Says whether it could, which is if no state and no tail needs the rows.
    fn add_ticks(&self, cells: &mut Cells, keys: &[Key], ticks: &Entries) -> Result<bool> {
        let mut digests = Vec::new();
        for argument in &self.arguments {
            let stored = |wanted| ticks.totals_of(argument.value, wanted);
            let Some(digest) = argument.digest(ticks, &self.texts, stored)? else {
                return Ok(false);
            };
            digests.push(digest);
        }
        let count = ticks.counts().len();
        let local = self.groups_of(cells, keys, count, |key| ticks.evaluate(key))?;
        let rows = local.merge(counted(ticks.counts().to_vec()));
        if cells.tail().is_some_and(|tail| tail.would_keep(&local.groups, &rows.counts)) {
            return Ok(false);
        }
        cells.count_in_tail(&local.groups, &rows.counts);
        let mut states = cells.states_mut().iter_mut().zip(digests);
        states.try_for_each(|(state, digest)| digest.add_to(state, &local, &rows))?;
        Ok(true)
    }

    fn add_runs(&self, cells: &mut Cells, keys: &[Key], slice: &Slice) -> Result<()> {
        if slice.rows() == 0 {
            return Ok(());
        }
        let runs = slice.entries();
        let local = self.groups_of(cells, keys, runs.counts().len(), |key| runs.evaluate(key))?;
        let rows = local.merge(counted(runs.counts().to_vec()));
        let group_of_run = LazyCell::new(|| local.of_each());
        let group_of_row = LazyCell::new(|| slice.spread(group_of_run.iter().copied()));
        let joined = LazyCell::new(|| joined_runs(&group_of_run, runs.counts(), u32::MAX));
        for (argument, state) in self.arguments.iter().zip(cells.states_mut()) {
            if let Some(totals) = argument.totals_of_rows(slice, || &joined.1)? {
                add_totals(state, &joined.0, &totals);
            } else if let Some(digest) =
                argument.digest(runs, &self.texts, |it| argument.totals(slice, it))?
            {
                digest.add_to(state, &local, &rows)?;
            } else if let Some(best) = argument.best_rows(slice)? {
                let values = self.metered(argument, argument.values(&best)?)?;
                add_values(state, &best.spread(group_of_run.iter().copied()), values)?;
            } else if let StateColumn::Summaries(states) = state
                && let Some(column) = argument.value.as_column()
                && slice.visit_integers(column, |at, integers| {
                    let (groups, lengths) = (&group_of_run[at.clone()], &runs.counts()[at]);
                    let (groups, lengths) = joined_runs(groups, lengths, ROWS_ADDED_AT_ONCE);
                    states.add_runs(&groups, &lengths, integers);
                })?
            {
                continue;
            } else {
                add_values(state, &group_of_row, self.metered(argument, argument.values(slice)?)?)?;
            }
        }
        if cells.count_in_tail(&local.groups, &rows.counts) {
            self.keep_small_rows(cells, slice, &group_of_row)?;
        }
        Ok(())
    }

    fn add_rows(&self, cells: &mut Cells, keys: &[Key], slice: &Slice) -> Result<()> {
        if slice.rows() == 0 {
            return Ok(());
        }
        let local = self.groups_of(cells, keys, slice.rows(), |key| slice.evaluate(key))?;
        let rows = local.keep_used(Totals { counts: local.sizes.clone(), ..Totals::default() });
        let group_of_row = LazyCell::new(|| local.of_each());
        let has_long_groups = local.sizes.len() * ROWS_WORTH_SORTING <= slice.rows();
        for (argument, state) in self.arguments.iter().zip(cells.states_mut()) {
            let totals = match argument.counts_every_row(slice)? {
                true => Some(rows.clone()),
                false if local.is_identity() => None,
                false => argument.totals_by_code(slice, &local)?.map(|it| local.keep_used(it)),
            };
            if let Some(totals) = totals {
                add_totals(state, &local.groups, &totals);
                continue;
            }
            let values = self.metered(argument, argument.values(slice)?)?;
            match state {
                StateColumn::Summaries(states) if has_long_groups && !values.is_bulky() => {
                    let values = values.into_array()?;
                    states.add_by_code(&local.of_code(), (&local.codes, &local.sizes), &values)?;
                }
                _ => add_values(state, &group_of_row, values)?,
            }
        }
        if cells.count_in_tail(&local.groups, &rows.counts) {
            self.keep_small_rows(cells, slice, &group_of_row)?;
        }
        Ok(())
    }

    fn keep_small_rows(&self, cells: &mut Cells, slice: &Slice, groups: &[usize]) -> Result<()> {
        cells.keep_in_tail(groups, |rows| {
            self.tail_columns.iter().map(|&column| slice.column(column, Some(rows))).collect()
        })
    }
}

/// At most how many groups a tile's rows fall into, if that is cheap to tell. A key counts as having
/// two values or more, since its codes take memory even if it has only one.
fn most_joint_values(tile: &Tile, keys: &[Key]) -> Option<usize> {
    keys.iter().try_fold(1usize, |most, key| match key {
        Key::Fixed(_) => Some(most),
        Key::Varying(key) => most.checked_mul(tile.most_values(key)?.max(2)),
    })
}

impl Argument<'_> {
    /// The totals that would do for this state.
    fn totals_wanted(&self) -> Option<Total> {
        match self.kind {
            Kind::Count | Kind::Sum => Some(Total::Sum),
            Kind::Moments => Some(Total::Squares),
            Kind::Min | Kind::Max => Some(Total::Bounds),
            _ => None,
        }
    }

    /// Those totals of each run. The first and the last time are found without a look at the others.
    fn totals(&self, slice: &Slice, wanted: Total) -> Result<Option<Arc<Totals>>> {
        let of_time = self.value.as_column().filter(|_| slice.level(self.value) == Level::Tick);
        let best = match of_time.filter(|_| wanted == Total::Bounds) {
            Some(column) => {
                slice.best(Best { column, is_descending: self.kind == Kind::Max, rows: 1 })?
            }
            None => None,
        };
        best.as_ref().unwrap_or(slice).totals_of(self.value, wanted)
    }

    /// Those totals of runs with some other lengths, if they must be taken from the rows of a measure anyway.
    fn totals_of_rows<'a>(
        &self,
        slice: &Slice,
        lengths: impl FnOnce() -> &'a Vec<u32>,
    ) -> Result<Option<Totals>> {
        let is_fit = |&(column, wanted): &(usize, Total)| {
            slice.level(self.value) == Level::Row
                && !slice.entries().may_have_totals(column, wanted)
        };
        let fit = self.value.as_column().zip(self.totals_wanted()).filter(is_fit);
        let Some((column, wanted)) = fit else { return Ok(None) };
        let integers = slice.integers(column)?;
        Ok(integers.and_then(|(values, nulls)| Totals::of_runs(values, nulls, lengths(), wanted)))
    }

    /// A few rows of each run, if this state wants only the best. One whose value is NULL does not count,
    /// and then the next best is needed.
    fn best_rows(&self, slice: &Slice) -> Result<Option<Slice>> {
        let Some([value, column]) = self.ranked_columns else { return Ok(None) };
        let is_descending = self.kind == Kind::ArgMax;
        let Some(best) = slice.best(Best { column, is_descending, rows: 1 })? else {
            return Ok(None);
        };
        Ok((best.column(value, None)?.null_count() == 0).then_some(best))
    }

    /// Whether one value for each entry would do for this state.
    fn takes_entries(&self) -> bool {
        self.kind == Kind::Count || self.kind.ignores_repeats()
    }

    fn needs_no_rows(&self, tile: &Tile) -> bool {
        let is_coarse = matches!(tile.level(self.value), Level::Constant | Level::Series);
        is_coarse && self.takes_entries()
            || (tile.totalled_column(self.value).zip(self.totals_wanted()))
                .is_some_and(|(column, wanted)| tile.has_stored_totals(column, wanted))
    }

    fn digest(
        &self,
        entries: &Entries,
        texts: &TextMeter,
        totals: impl Fn(Total) -> Result<Option<Arc<Totals>>>,
    ) -> Result<Option<Digest>> {
        if !self.takes_entries() || !entries.can_evaluate(self.value) {
            let Some(wanted) = self.totals_wanted() else { return Ok(None) };
            return Ok(totals(wanted)?.map(Digest::Totals));
        }
        let values = entries.evaluate(self.value)?;
        if self.kind != Kind::Count {
            texts.note(&values.values)?;
            return Ok(Some(Digest::Values(values)));
        }
        let Some(nulls) = values.values.logical_nulls() else { return Ok(Some(Digest::EveryRow)) };
        let mut counts = entries.counts().to_vec();
        let is_null = |entry: &usize| nulls.is_null(values.code(*entry) as usize);
        (0..counts.len()).filter(is_null).for_each(|entry| counts[entry] = 0);
        Ok(Some(Digest::Totals(counted(counts))))
    }

    /// Whether it is a count, and its value is seen to be NULL in no row.
    fn counts_every_row(&self, slice: &Slice) -> Result<bool> {
        let runs = slice.entries();
        let is_coarse_count = self.kind == Kind::Count && runs.can_evaluate(self.value);
        Ok(is_coarse_count && runs.evaluate(self.value)?.values.logical_null_count() == 0)
    }

    /// The totals of the rows that have each code, if they would do for this state.
    fn totals_by_code(&self, slice: &Slice, local: &LocalGroups) -> Result<Option<Totals>> {
        let Some((column, wanted)) = self.value.as_column().zip(self.totals_wanted()) else {
            return Ok(None);
        };
        let Some((integers, nulls)) = slice.integers(column)? else { return Ok(None) };
        Ok(Totals::of_sets(integers, nulls, (&local.codes, &local.sizes), wanted))
    }

    /// Each row's value as the state takes it.
    fn values(&self, slice: &Slice) -> Result<Evaluated> {
        if self.value.as_column().is_some() {
            let values = slice.values(self.value)?;
            return Ok(Evaluated { values, codes: Codes::Own, count: slice.rows() });
        }
        slice.evaluate(self.value)
    }
}

impl Digest {
    /// `rows` has the count of each of the local groups.
    fn add_to(self, state: &mut StateColumn, local: &LocalGroups, rows: &Totals) -> Result<()> {
        match self {
            Self::EveryRow => add_totals(state, &local.groups, rows),
            Self::Totals(totals) => add_totals(state, &local.groups, &local.merge(totals)),
            Self::Values(values) => add_values(state, &local.of_each(), values)?,
        }
        Ok(())
    }
}

/// The groups and the lengths of some runs, once neighbours of one group are one. A run that has `enough` rows takes no more.
fn joined_runs(groups: &[usize], lengths: &[u32], enough: u32) -> (Vec<usize>, Vec<u32>) {
    let (mut joined_groups, mut joined_lengths) = (Vec::new(), Vec::<u32>::new());
    for (&group, &length) in groups.iter().zip(lengths) {
        match joined_lengths.last_mut() {
            Some(last) if *last < enough && joined_groups.last() == Some(&group) => *last += length,
            _ => {
                joined_groups.push(group);
                joined_lengths.push(length);
            }
        }
    }
    (joined_groups, joined_lengths)
}

/// A long value that many rows share is written out for a few of them at a time.
fn add_values(state: &mut StateColumn, groups: &[usize], values: Evaluated) -> Result<()> {
    // A list keeps every repeat, so it would grow as much either way.
    if !values.is_bulky() || matches!(state, StateColumn::Summaries(it) if it.kind() == Kind::List)
    {
        return state.add(groups, &values.into_array()?);
    }
    values.pieces().try_for_each(|(entries, piece)| match job::is_abandoned() {
        true => Err(Error::new(Code::Timeout, "nobody waits for this query any more")),
        false => state.add(&groups[entries], &piece?),
    })
}

fn counted(counts: Vec<u32>) -> Arc<Totals> {
    Arc::new(Totals { counts, ..Totals::default() })
}

fn add_totals(state: &mut StateColumn, groups: &[usize], totals: &Totals) {
    let StateColumn::Summaries(states) = state else { unreachable!("members have no totals") };
    let bounds = match states.kind() {
        Kind::Min => &totals.least,
        Kind::Max => &totals.greatest,
        _ => return states.add_totals(groups, totals),
    };
    let lengths: Vec<u32> = totals.counts.iter().map(|&count| count.min(1)).collect();
    let bounds = bounds.iter().zip(&lengths).filter(|(_, length)| **length > 0);
    states.add_runs(groups, &lengths, &Vec::from_iter(bounds.map(|(&bound, _)| bound)));
}
