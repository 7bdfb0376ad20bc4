//! Gathers what elections have decided, and has the list take it in. All that is here blocks.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::array::RecordBatch;
use tallyfold_codec::Reader;
use tallyfold_model::{Result, Snapshot, TimeSpan};

use super::{election::Verdict, finds::Version, rows::Rows};
use crate::{
    batch::{Position, Wanted},
    batch_copy::decode,
    kept_rows::gathered,
    key::{Key, fingerprints, versions_of},
    superseded::{BatchMarks, Change, Repeat, Sign},
};

/// So many bytes of batches that repeat a key are read at a time.
const FETCH_BYTES: usize = 1 << 20;

pub struct Outcome<'a> {
    rows: &'a Rows<'a>,
    /// The batches of the step.
    pub arrived: BTreeMap<Position, Wanted>,
    /// When each batch is retracted that the step still reads.
    retracted: &'a BTreeMap<Position, Snapshot>,
    marks: BTreeMap<Position, BatchMarks>,
    repeated: BTreeMap<Position, BTreeSet<Key>>,
    /// Zone maps of the rows that have ceased or begun to count.
    changes: Vec<Change>,
    /// Those rows whose values were read: the place of its change, its key, and where the values are.
    kept: Vec<(usize, Key, Arc<RecordBatch>, usize)>,
    verdicts: usize,
    /// How many rows have lost, those that were entered included.
    pub losers: usize,
}

impl<'a> Outcome<'a> {
    pub fn new(rows: &'a Rows<'a>, retracted: &'a BTreeMap<Position, Snapshot>) -> Self {
        let (arrived, marks, repeated, changes, kept, verdicts) = Default::default();
        Self { rows, arrived, retracted, marks, repeated, changes, kept, verdicts, losers: 0 }
    }

    /// Has the list take in the verdicts so far, if they are many. All those on the last row must have been added.
    pub fn enter_if_many(&mut self) -> Result<()> {
        let config = &self.rows.shard.folder.context.config;
        if self.verdicts < config.searched_rows() {
            return Ok(());
        }
        // Each election within a batch decodes all of it, so the repeated keys gather for longer.
        match self.repeated.values().map(BTreeSet::len).sum::<usize>() < config.held_rows() {
            true => self.enter_marks(),
            false => self.enter(),
        }
    }

    pub fn add(&mut self, row: &Version, verdict: Verdict) {
        let &Version { key, batch, .. } = row;
        self.verdicts += 1;
        self.losers += usize::from(matches!(verdict, Verdict::Superseded(_) | Verdict::Repeated));
        let is_gone_at = |at| self.retracted.get(&batch).is_some_and(|&gone| gone <= at);
        let (mark, change) = match verdict {
            Verdict::Superseded(mark) if is_gone_at(mark.from) => return,
            Verdict::Superseded(mark) => (mark, Some((mark.from, Sign::Ceased))),
            Verdict::Revived(mark) => (mark, Some((mark.until, Sign::Began))),
            Verdict::Upheld(mark) => (mark, None),
            Verdict::Repeated => return self.repeated.entry(batch).or_default().extend([key]),
        };
        self.marks.entry(batch).or_default().marks.push(mark);
        // A row that is superseded as it arrives has never counted.
        let Some((at, sign)) = change.filter(|(at, _)| batch.0 < *at) else { return };
        let times = self.rows.columns.times_of_rows(TimeSpan { first: key.time, last: key.time });
        let (keys, is_first) = (row.cluster_keys.clone(), row.marks.is_empty());
        let change = Change { at, sign, batch, times, keys, is_first, row: None };
        let follows_kept = self.kept.last().is_some_and(|it| it.0 + 1 == self.changes.len());
        if let Some((values, place)) = &row.values {
            self.kept.push((self.changes.len(), key, values.clone(), *place));
        } else if !follows_kept && self.changes.last_mut().is_some_and(|it| it.absorb(&change)) {
            return;
        }
        self.changes.push(change);
    }

    /// Moves all its verdicts into the list.
    pub fn enter(&mut self) -> Result<()> {
        let folder = &self.rows.shard.folder;
        let named = |(batch, keys)| Some((*self.arrived.get(&batch)?, keys));
        let repeated =
            Option::<Vec<_>>::from_iter(std::mem::take(&mut self.repeated).into_iter().map(named));
        elect_within_batches(
            self.rows,
            &repeated.ok_or_else(|| folder.overtaken())?,
            &mut self.marks,
        )?;
        self.enter_marks()
    }

    fn enter_marks(&mut self) -> Result<()> {
        let (mut changes, kept) =
            (std::mem::take(&mut self.changes), std::mem::take(&mut self.kept));
        let mut values = None;
        if let [(_, _, first, _), ..] = &kept[..] {
            // A search mostly gives all its rows together, and most of them lose.
            let is_as_read = kept.iter().all(|it| Arc::ptr_eq(&it.2, first))
                && first.num_rows() <= 2 * kept.len();
            let all = values.insert(match is_as_read {
                true => first.clone(),
                false => Arc::new(gathered(kept.iter().map(|it| (&*it.2, it.3)))?),
            });
            for (nth, &(change, key, _, place)) in kept.iter().enumerate() {
                let place = if is_as_read { place } else { nth };
                changes[change].row = Some((key, Arc::downgrade(all), place));
            }
        }
        changes.sort_by_key(|change| (change.at, change.batch));
        self.verdicts = 0;
        self.rows.shard.folder.superseded.add(std::mem::take(&mut self.marks), changes, values)
    }
}

/// Picks the winner of each key that a batch has more than once, from its rows as they were sent.
fn elect_within_batches(
    rows: &Rows,
    mut batches: &[(Wanted, BTreeSet<Key>)],
    marks: &mut BTreeMap<Position, BatchMarks>,
) -> Result<()> {
    while !batches.is_empty() {
        let copies = rows.shard.fetch(&Vec::from_iter(batches.iter().map(|it| it.0)), FETCH_BYTES);
        let fetched;
        (fetched, batches) = batches.split_at(copies.len());
        for ((batch, repeated), copy) in fetched.iter().zip(copies) {
            let damaged = || rows.shard.folder.damaged();
            let copy = copy.ok_or_else(damaged)?;
            let sent = decode(&rows.table, Reader::new(&copy.bytes))?;
            copy.is_verified_by(&rows.table, batch.digest, &sent)
                .then_some(())
                .ok_or_else(damaged)?;
            let mut winners = BTreeMap::new();
            let slice_rows = rows.shard.folder.context.config.held_rows();
            for first in (0..sent.num_rows()).step_by(slice_rows) {
                let some = sent.slice(first, slice_rows.min(sent.num_rows() - first));
                let (count, column) = (some.num_rows(), |at| some.column(at).clone());
                let keys = rows.columns.keys(count, |at| Ok(column(at)))?;
                let numbers = versions_of(rows.columns.version.map(column), count);
                let values = LazyCell::new(|| fingerprints(some.columns(), count));
                for (row, key) in keys.into_iter().enumerate().filter(|it| repeated.contains(&it.1))
                {
                    if winners.get(&key).is_none_or(|&(best, _)| best <= numbers[row]) {
                        winners.insert(key, (numbers[row], values[row]));
                    }
                }
            }
            let repeats = winners.into_iter().map(|(key, (_, winner))| Repeat { key, winner });
            marks.entry(batch.position()).or_default().repeats.extend(repeats);
        }
    }
    Ok(())
}
