//! Finds the rows that a batch of corrections will beat, while it waits for its commit.
//!
//! An editor's batch has a part for every shard, and all are committed at one snapshot. Each dashboard would then
//! wait until all those shards had searched. So a replica that queries ask does its search as the copy arrives, and
//! keeps the rows that it finds. That is only a cache: a row is used if the index shows that it still counts.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::Mutex;
use tallyfold_codec::CopyPoints;
use tallyfold_model::{Generation, Result, Snapshot, Span, Table};
use tokio::time::Instant;

use super::{
    finds::Version,
    rows::Rows,
    search::{Order, Quest, Search},
};
use crate::{
    batch::Position,
    folder::Folder,
    key::{Key, KeyColumns, series_of},
};

/// Fewer corrections delay nobody, and more have their values read again in any case.
const ROWS: RangeInclusive<usize> = 128..=4096;
/// Corrections strike anywhere, so their times take at least a byte for so many rows.
const ROWS_A_BYTE_OF_TIME: usize = 8;
/// A copy is taken for corrections if most of so many rows are no later than their series.
const SAMPLED_ROWS: usize = 8;
const MOST_WAITING_COPIES: usize = 4;
/// A replica counts as asked for so long after a reader has waited for it, and rows are kept as long.
const LATELY: Duration = Duration::from_secs(10);

/// The keys of the copies that the resolver has yet to search for.
#[derive(Default)]
pub struct Expected {
    last_asked: Mutex<Option<Instant>>,
    keys: Mutex<Vec<Vec<Key>>>,
}

impl Expected {
    pub fn note_asked(&self) {
        *self.last_asked.lock() = Some(Instant::now());
    }

    pub fn is_asked(&self) -> bool {
        self.last_asked.lock().is_some_and(|at| at.elapsed() < LATELY)
    }

    pub fn take(&self) -> Option<Vec<Key>> {
        self.keys.lock().pop()
    }
}

/// Has the resolver search for the keys of a new copy, if those seem to be corrections. It blocks.
pub fn expect(folder: &Folder, copy: &Bytes) {
    let Ok(Some(columns)) = folder.key_columns() else { return };
    let waiting = &folder.expected.keys;
    if waiting.lock().len() < MOST_WAITING_COPIES
        && let Ok(Some(keys)) = corrected_keys(folder, columns, copy)
    {
        waiting.lock().push(keys);
        folder.superseded.wanted.notify_one();
    }
}

fn corrected_keys(folder: &Folder, columns: &KeyColumns, copy: &[u8]) -> Result<Option<Vec<Key>>> {
    let copy = CopyPoints::of(copy)?;
    let (rows, time) = (copy.rows(), columns.time);
    let is_likely =
        |&at: &usize| ROWS.contains(&rows) && rows <= ROWS_A_BYTE_OF_TIME * copy.bytes_of(at);
    let Some(times) = time.filter(is_likely).map(|at| copy.integers(at)).transpose()?.flatten()
    else {
        return Ok(None);
    };
    let series = columns.series.iter().map(|&at| copy.column(at)).collect::<Result<Vec<_>>>()?;
    let key =
        |(time, series): (i64, _)| Key { time: time.saturating_mul(columns.micros_a_time), series };
    let keys = Vec::from_iter(times.into_iter().zip(series_of(&series, rows)).map(key));
    let (sample, table) = (keys.iter().step_by(rows / SAMPLED_ROWS), folder.series.read());
    let old = sample.filter(|key| table.newest_time(key.series) >= Some(key.time)).count();
    Ok((2 * old > SAMPLED_ROWS).then_some(keys))
}

/// The rows that have been found ahead, each with a snapshot at which it counted.
#[derive(Default)]
pub struct Foreseen {
    rows: HashMap<Key, (Snapshot, Version)>,
    /// What they were read under, and when the first was.
    terms: Option<(Arc<Table>, Generation, Instant)>,
}

impl Foreseen {
    /// Finds the rows that count at the search's snapshot, through which all is resolved.
    pub fn search(&mut self, search: &Search, mut keys: Vec<Key>) -> Result<()> {
        let Rows { shard, table, as_of, .. } = search.rows;
        self.drop_if_stale(search.rows);
        if self.rows.len() > *ROWS.end() {
            return Ok(());
        }
        let generation = shard.folder.shard_state.lock().generation();
        self.terms.get_or_insert_with(|| (table.clone(), generation, Instant::now()));
        keys.sort_unstable();
        keys.dedup();
        self.rows.reserve(keys.len());
        let is_all_indexed = search.sightings.unindexed(*as_of).is_empty();
        let order = if is_all_indexed { Order::NewestFirst } else { Order::OldestFirst };
        search.run(&keys, (Span::through(*as_of), Quest::Counting(*as_of, order)), |row| {
            // A row without values may be one of several that its batch has.
            if row.values.is_some() {
                self.rows.insert(row.key, (*as_of, row));
            }
            Ok(())
        })
    }

    pub fn drop_if_stale(&mut self, rows: &Rows) {
        let holds = |(table, generation, began): &(Arc<Table>, Generation, Instant)| {
            !self.rows.is_empty()
                && table.spec.columns.len() == rows.table.spec.columns.len()
                && *generation == rows.shard.folder.shard_state.lock().generation()
                && began.elapsed() < LATELY
        };
        if !self.terms.as_ref().is_some_and(holds) {
            *self = Self::default();
        }
    }

    /// The row that counts of a key, if that is known. `rivals` are all the batches after the snapshot `unindexed`
    /// that may have it. Nothing may have been removed since the row was found.
    pub fn take(&mut self, key: Key, unindexed: Snapshot, rivals: &[Position]) -> Option<Version> {
        self.terms.as_ref()?;
        let (at, row) = self.rows.remove(&key)?;
        (unindexed <= at && rivals.iter().all(|rival| rival.0 <= at)).then_some(row)
    }
}
