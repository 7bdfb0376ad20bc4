//! Takes the batches and the removals of one span into the superseded list. All that is here blocks.

use std::collections::BTreeMap;

use tallyfold_codec::{Expression, Slice};
use tallyfold_model::{Result, Snapshot, Span, TimeSpan};

use super::{
    election::{Outcome, elect_again, elect_arrivals},
    newest::{Newest, Standing},
    search::{Order, Rows},
};
use crate::{
    allowance::Allowance,
    context::StoreContext,
    key::{Fingerprint, Key, KeyColumns, series_of, times_of},
    shard_state::Rivals,
    superseded::Mark,
};

/// So many keys are computed at a time.
const SLICE_ROWS: usize = 1 << 14;
/// About what a row takes while it is searched for and elected.
const ELECTION_BYTES: usize = 512;
/// The floor is lowered once so many rows have come from below it, if those are most.
const ROWS_WORTH_A_LOWER_FLOOR: usize = 1 << 14;

/// What the steps of one list have in common.
pub struct Stepper {
    newest: Newest,
    /// How many rows have come since the floor was set, and how many of those from below it.
    rows: usize,
    rows_below_floor: usize,
    recent_marks: Allowance,
    /// How many rows are searched for at a time.
    most_rows: usize,
    /// What a restart would have to do again.
    pub unsaved_rows: usize,
    pub unsaved_suspects: usize,
}

impl Stepper {
    pub fn new(context: &StoreContext) -> Self {
        Self {
            newest: Newest::new(context.newest_times.clone()),
            rows: 0,
            rows_below_floor: 0,
            recent_marks: context.recent_marks.clone(),
            most_rows: (context.config.masks_budget_bytes / ELECTION_BYTES).max(1),
            unsaved_rows: 0,
            unsaved_suspects: 0,
        }
    }

    /// The span's removals all take effect at its first snapshot, or are being erased.
    pub fn step(&mut self, rows: &Rows, span: Span, removed: &Rivals) -> Result<()> {
        self.reconsider(rows, span, removed)?;
        let mut suspects = BTreeMap::new();
        rows.visit(span, None, |mut tile| {
            while !tile.is_finished() {
                let runs = Runs::of(&tile.next_slice(SLICE_ROWS)?, rows.columns)?;
                self.cover(rows, span, &runs.times)?;
                runs.show(&mut self.newest, |key, standing| {
                    // A reading that is sent again and again was last seen lately, and an old one long ago.
                    let order = if standing == Standing::Latest {
                        Order::NewestFirst
                    } else {
                        Order::OldestFirst
                    };
                    suspects.insert(key, order);
                });
                if suspects.len() >= self.most_rows {
                    self.elect(rows, &Vec::from_iter(std::mem::take(&mut suspects)), span)?;
                }
            }
            Ok(())
        })?;
        self.elect(rows, &Vec::from_iter(suspects), span)
    }

    /// Sees to it that the newest times are known from about these on, unless few rows are that old.
    fn cover(&mut self, rows: &Rows, span: Span, times: &[i64]) -> Result<()> {
        let old_floor = self.newest.floor;
        self.unsaved_rows += times.len();
        self.rows += times.len();
        self.rows_below_floor += times.iter().filter(|&&time| Some(time) < old_floor).count();
        let is_too_high = self.rows_below_floor >= ROWS_WORTH_A_LOWER_FLOOR.max(self.rows / 2);
        if self.rows > 4 * ROWS_WORTH_A_LOWER_FLOOR || is_too_high {
            (self.rows, self.rows_below_floor) = (0, 0);
        }
        if times.is_empty() || old_floor.is_some() && !is_too_high {
            return Ok(());
        }
        let median = *times.to_vec().select_nth_unstable(times.len() / 2).1;
        // An empty shard has nothing to be read, however low the floor.
        let is_empty = rows.shard.folder.shard_state.lock().changed(span.after) == Snapshot::EMPTY;
        let floor = self.newest.lowest_floor.max(if is_empty && old_floor.is_none() {
            i64::MIN
        } else {
            median
        });
        if old_floor.is_some_and(|old| old <= floor) {
            return Ok(());
        }
        // This step may have passed over rows below the old floor already.
        let batches = Span::through(if old_floor.is_some() { span.through } else { span.after });
        let unseen = TimeSpan { first: floor, last: old_floor.map_or(i64::MAX, |old| old - 1) };
        self.newest.floor = Some(floor);
        let shown = rows.visit(batches, Some(unseen), |mut tile| {
            while !tile.is_finished() {
                Runs::of(&tile.next_slice(SLICE_ROWS)?, rows.columns)?
                    .show(&mut self.newest, |_, _| ());
            }
            Ok(())
        });
        if shown.is_err() {
            self.newest.floor = old_floor.map(|old| old.max(self.newest.lowest_floor));
        }
        shown
    }

    fn elect(&mut self, rows: &Rows, suspects: &[(Key, Order)], span: Span) -> Result<()> {
        if suspects.is_empty() {
            return Ok(());
        }
        self.unsaved_suspects += suspects.len();
        let middle = Snapshot(span.after.0.midpoint(span.through.0));
        let most_rows =
            if middle > span.after { 4 * self.most_rows.max(suspects.len()) } else { usize::MAX };
        match elect_arrivals(rows, suspects, span, most_rows)? {
            Some(outcome) => self.record(rows, outcome),
            None => {
                self.elect(rows, suspects, Span { through: middle, ..span })?;
                self.elect(rows, suspects, Span { after: middle, ..span })
            }
        }
    }

    /// Lets rows count again whose rivals have been removed.
    fn reconsider(&mut self, rows: &Rows, span: Span, removed: &Rivals) -> Result<()> {
        let (list, at) = (&rows.shard.folder.superseded, Snapshot(span.after.0 + 1));
        let mut after = Snapshot::EMPTY;
        // Recording an outcome may split pages, so the next one is looked for anew each time.
        while !removed.is_empty()
            && let Some((own, _)) =
                list.pages(Span { after, through: span.after }).into_iter().find(|(own, page)| {
                    let times = page.times.map(|times| rows.columns.times_of_rows(times));
                    after < span.after && removed.may_have_outranked(*own, times, page.newest)
                })
        {
            let mut doubtful = Vec::new();
            for (batch, marks) in list.marks_of_page(own)? {
                let is_doubtful = |it: &&Mark| {
                    it.until == Mark::OPEN && it.from < at && removed.may_have(it.by, batch.0)
                };
                doubtful.extend(marks.marks.iter().filter(is_doubtful).map(|mark| (batch, *mark)));
            }
            for some in doubtful.chunks(self.most_rows) {
                self.unsaved_suspects += some.len();
                self.record(rows, elect_again(rows, some, at)?)?;
            }
            after = own.through;
        }
        Ok(())
    }

    fn record(&mut self, rows: &Rows, Outcome { marks, mut changes }: Outcome) -> Result<()> {
        let list = &rows.shard.folder.superseded;
        changes.sort_by_key(|change| (change.at, change.batch));
        if self.recent_marks.is_exceeded_by(list.add(marks, changes)) {
            self.recent_marks.is_exceeded_by(list.spill()?);
        }
        Ok(())
    }
}

/// The keys of some rows, as runs of one series.
struct Runs {
    series: Vec<Fingerprint>,
    /// `None` if each run is one row.
    lengths: Option<Vec<u32>>,
    times: Vec<i64>,
}

impl Runs {
    fn of(slice: &Slice, columns: &KeyColumns) -> Result<Self> {
        let entries = slice.entries();
        let has_runs =
            columns.series.iter().all(|&at| entries.can_evaluate(&Expression::column(at)));
        let has_runs = has_runs && slice.rows() > 0;
        let values = columns.series.iter().map(|&at| match has_runs {
            true => entries.evaluate(&Expression::column(at))?.into_array(),
            false => slice.column(at, None),
        });
        let lengths = has_runs.then(|| entries.counts().to_vec());
        let count = lengths.as_ref().map_or(slice.rows(), Vec::len);
        let series = series_of(&values.collect::<Result<Vec<_>>>()?, count);
        let times = columns.time.map(|at| slice.column(at, None)).transpose()?;
        Ok(Self { series, lengths, times: times_of(times, slice.rows()) })
    }

    /// Shows them to the newest times, and gives the suspects.
    fn show(&self, newest: &mut Newest, mut suspect: impl FnMut(Key, Standing)) {
        let mut rest = &self.times[..];
        for (run, &series) in self.series.iter().enumerate() {
            let times;
            (times, rest) = rest.split_at(self.lengths.as_ref().map_or(1, |all| all[run] as usize));
            newest.show(series, times, |time, standing| {
                if standing != Standing::First {
                    suspect(Key { time, series }, standing);
                }
            });
        }
        newest.fit();
    }
}
