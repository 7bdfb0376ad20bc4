//! An index in memory of the newest batches: which of them may have a key.
//!
//! A batch that corrects an old reading spans all times since, so zone maps do not rule it out, and proving
//! that a late row has no rival would read the whole log. An entry for each row would be too much. But series
//! come in *cohorts*, such as the meters of a collector, so one entry stands for all the rows that a batch has
//! of one cohort at one time. Only a row that is alone in that, as a correction is, has an entry of its own.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashTable, hash_map::Entry};
use tallyfold_model::Snapshot;

use super::newest::{Cohort, hash_of};
use crate::{allowance::Allowance, batch::Position, key::Key};

/// Rows are gathered into at most so many cells before those are entered.
const MOST_OPEN_CELLS: usize = 1 << 14;

/// Some rows of a batch: its place among the listed ones, and in the lowest bit whether they were suspects.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Source(u32);

impl Source {
    pub fn of_suspects(self, are_suspects: bool) -> Self {
        Self(self.0 | u32::from(are_suspects))
    }

    fn batch(self) -> usize {
        self.0 as usize / 2
    }
}

type Cell = (Source, Cohort, i64);

pub struct RecentKeys {
    /// Every row that has been shown of the batches after this snapshot is in the index.
    pub after: Snapshot,
    batches: Vec<Position>,
    /// Tags of keys and of cells. Equal ones only make a batch be read in vain.
    entries: HashTable<(u32, Source)>,
    /// The cells that are being gathered, each with the tag of its row while it has only one.
    open: HashMap<Cell, Option<u32>>,
    /// The last open cell that was seen to have several rows.
    last: Option<Cell>,
    allowance: Allowance,
}

fn tag(what: u64, time: i64) -> u32 {
    let product =
        u128::from(what ^ 0x243f_6a88_85a3_08d3) * u128::from(time as u64 ^ 0x9e37_79b9_7f4a_7c15);
    ((product ^ (product >> 64)) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).swap_bytes() as u32
}

fn tag_of_key(key: Key) -> u32 {
    tag(hash_of(key.series), key.time)
}

fn tag_of_cell(cohort: Cohort, time: i64) -> u32 {
    tag(!u64::from(cohort), time)
}

fn spread(tag: u32) -> u64 {
    u64::from(tag) << 32 | u64::from(tag)
}

impl RecentKeys {
    /// It covers no batch until [`Self::begin_after`].
    pub fn new(allowance: Allowance) -> Self {
        let (batches, entries, open, last) = Default::default();
        Self { after: Snapshot(u64::MAX), batches, entries, open, last, allowance }
    }

    pub fn begin_after(&mut self, after: Snapshot) {
        *self = Self { after, ..Self::new(self.allowance.clone()) };
    }

    /// Lists a batch whose rows are about to be shown, if it is covered.
    pub fn list(&mut self, batch: Position) -> Option<Source> {
        (self.after < batch.0).then_some(())?;
        self.batches.push(batch);
        Some(Source((self.batches.len() as u32 - 1) * 2))
    }

    /// The row cannot be found until [`Self::enter`].
    #[inline]
    pub fn show(&mut self, source: Source, key: Key, cohort: Option<Cohort>) {
        let Some(cohort) = cohort else { return self.insert(tag_of_key(key), source) };
        let cell = (source, cohort, key.time);
        if self.last != Some(cell) {
            self.gather(cell, key);
        }
    }

    fn gather(&mut self, cell: Cell, key: Key) {
        match self.open.entry(cell) {
            Entry::Vacant(first) => drop(first.insert(Some(tag_of_key(key)))),
            Entry::Occupied(several) => (*several.into_mut(), self.last) = (None, Some(cell)),
        }
        if self.open.len() > MOST_OPEN_CELLS {
            self.enter();
        }
    }

    pub fn enter(&mut self) {
        let mut open = std::mem::take(&mut self.open);
        for ((source, cohort, time), lone) in open.drain() {
            self.insert(lone.unwrap_or_else(|| tag_of_cell(cohort, time)), source);
        }
        (self.open, self.last) = (open, None);
    }

    fn insert(&mut self, tag: u32, source: Source) {
        self.entries.insert_unique(spread(tag), (tag, source), |entry| spread(entry.0));
    }

    /// Forgets the older half of its batches, if it takes too much memory. No source may be in use.
    pub fn fit(&mut self) {
        while self.allowance.is_exceeded_by(self.bytes()) && !self.batches.is_empty() {
            let mut snapshots = Vec::from_iter(self.batches.iter().map(|batch| batch.0));
            let middle = snapshots.len() / 2;
            self.after = *snapshots.select_nth_unstable(middle).1;
            let (batches, entries) =
                (std::mem::take(&mut self.batches), std::mem::take(&mut self.entries));
            let sources = Vec::from_iter(batches.into_iter().map(|batch| self.list(batch)));
            for (tag, old) in entries {
                sources[old.batch()]
                    .into_iter()
                    .for_each(|new| self.insert(tag, new.of_suspects(old.0 % 2 == 1)));
            }
        }
    }

    fn bytes(&self) -> usize {
        self.batches.capacity() * size_of::<Position>() + self.entries.allocation_size()
    }

    fn sources(&self, tag: u32) -> impl Iterator<Item = Source> {
        self.entries.iter_hash(spread(tag)).filter(move |entry| entry.0 == tag).map(|entry| entry.1)
    }

    /// Whether a covered batch may have a key, apart from the suspects of one.
    pub fn may_have(&self, key: Key, cohort: Option<Cohort>, but_suspects_of: Position) -> bool {
        let tags =
            cohort.map(|cohort| tag_of_cell(cohort, key.time)).into_iter().chain([tag_of_key(key)]);
        let mut sources = tags.flat_map(|tag| self.sources(tag));
        sources.any(|it| it != it.of_suspects(true) || self.batches[it.batch()] != but_suspects_of)
    }

    /// The covered batches that may have some keys.
    pub fn batches_with(
        &self,
        keys: impl Iterator<Item = (Key, Option<Cohort>)>,
    ) -> BTreeSet<Position> {
        let mut tags = Vec::new();
        for (key, cohort) in keys {
            tags.extend(
                cohort
                    .map(|cohort| tag_of_cell(cohort, key.time))
                    .into_iter()
                    .chain([tag_of_key(key)]),
            );
        }
        tags.sort_unstable();
        tags.dedup();
        tags.into_iter()
            .flat_map(|tag| self.sources(tag))
            .map(|it| self.batches[it.batch()])
            .collect()
    }
}
