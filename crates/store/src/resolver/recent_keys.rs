//! An index in memory of the newest batches: which of them may have a key.
//!
//! A batch that corrects an old reading spans all times since, so zone maps do not rule it out, and proving
//! that a late row has no rival would read the whole log. An entry for each row would be too much. But series
//! come in *cohorts*, such as the meters of a collector, so one entry stands for all the rows that a batch has
//! of one cohort at one time. Only where those are few, as corrections are, has each an entry of its own.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet, HashTable};
use tallyfold_model::{Snapshot, Span};

use crate::{
    allowance::Allowance,
    batch::Position,
    key::{Key, SCRAMBLER, hash_of},
    series_table::Cohort,
};

/// Rows are gathered into at most so many cells before those are entered.
const MOST_OPEN_CELLS: usize = 1 << 14;

/// A cell with more rows than this has one entry for all.
const FEW_ROWS: usize = 8;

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
    /// A batch is listed anew for each of its tiles.
    batches: Vec<Position>,
    /// The suspects of so many of those have been examined.
    examined: usize,
    /// Tags of keys and of cells. Equal ones only make a batch be read in vain.
    entries: HashTable<(u32, Source)>,
    /// The cells that are being gathered, each with how many rows it has, and the tags of the first.
    open: HashMap<Cell, (usize, [u32; FEW_ROWS])>,
    /// The last open cell that was seen to have many rows.
    last: Option<Cell>,
    allowance: Allowance,
}

fn tag(what: u64, time: i64) -> u32 {
    let product = u128::from(what ^ 0x243f_6a88_85a3_08d3) * u128::from(time as u64 ^ SCRAMBLER);
    ((product ^ (product >> 64)) as u64).wrapping_mul(SCRAMBLER).swap_bytes() as u32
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
        Self { after: Snapshot(u64::MAX), batches, examined: 0, entries, open, last, allowance }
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

    /// Says whether one entry stands for the row, and so for all others of its batch, cohort and time. The row
    /// cannot be found until [`Self::enter`].
    #[inline]
    pub fn show(&mut self, source: Source, key: Key, cohort: Option<Cohort>) -> bool {
        let Some(cohort) = cohort else {
            self.insert(tag_of_key(key), source);
            return false;
        };
        let cell = (source, cohort, key.time);
        if self.last != Some(cell) {
            self.gather(cell, key);
        }
        self.last == Some(cell)
    }

    fn gather(&mut self, cell: Cell, key: Key) {
        let (rows, tags) = self.open.entry(cell).or_default();
        match tags.get_mut(*rows) {
            Some(free) => *free = tag_of_key(key),
            None => self.last = Some(cell),
        }
        *rows += 1;
        if self.open.len() > MOST_OPEN_CELLS {
            self.enter();
        }
    }

    pub fn enter(&mut self) {
        let mut open = std::mem::take(&mut self.open);
        for ((source, cohort, time), (rows, tags)) in open.drain() {
            let of_all = [tag_of_cell(cohort, time)];
            tags.get(..rows).unwrap_or(&of_all).iter().for_each(|&tag| self.insert(tag, source));
        }
        (self.open, self.last) = (open, None);
    }

    fn insert(&mut self, tag: u32, source: Source) {
        // A batch may have one key a million times, and equal entries would make one chain.
        let entry = self.entries.entry(spread(tag), |it| *it == (tag, source), |it| spread(it.0));
        entry.or_insert((tag, source));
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
            self.examined = sources[..self.examined].iter().flatten().count();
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

    /// Says that the suspects which have been shown are examined, and so can meet later ones only through the index.
    pub fn note_examined(&mut self) {
        self.examined = self.batches.len();
    }

    /// The covered batches that may have a key, apart from those suspects of one that have yet to be examined.
    #[inline]
    pub fn rivals(
        &self,
        (key, cohort): (Key, Option<Cohort>),
        but_suspects_of: Position,
    ) -> impl Iterator<Item = Position> {
        tags_of(key, cohort).flat_map(|tag| self.sources(tag)).filter_map(move |source| {
            let batch = self.batches[source.batch()];
            let is_pending = source == source.of_suspects(true) && self.examined <= source.batch();
            (!is_pending || batch != but_suspects_of).then_some(batch)
        })
    }

    /// The covered batches that may have some keys.
    pub fn candidates(&self, keys: impl Iterator<Item = (Key, Option<Cohort>)>) -> Candidates {
        let mut tagged = Vec::new();
        for (key, cohort) in keys {
            tagged.extend(tags_of(key, cohort).map(|tag| (tag, key)));
        }
        tagged.sort_unstable();
        let (mut batches, mut start) = (Vec::new(), 0);
        for same in tagged.chunk_by(|a, b| a.0 == b.0) {
            let sources = self.sources(same[0].0);
            batches.extend(sources.map(|it| (self.batches[it.batch()], start, start + same.len())));
            start += same.len();
        }
        batches.sort_unstable();
        Candidates { keys: tagged.into_iter().map(|(_, key)| key).collect(), batches }
    }
}

/// The tags under which a row with this key may have been entered.
fn tags_of(key: Key, cohort: Option<Cohort>) -> impl Iterator<Item = u32> {
    cohort.map(|cohort| tag_of_cell(cohort, key.time)).into_iter().chain([tag_of_key(key)])
}

/// Which batches may have which keys. A reading that is sent again and again has many of both.
pub struct Candidates {
    keys: Vec<Key>,
    /// In order, each with where some of its keys begin and end.
    batches: Vec<(Position, usize, usize)>,
}

impl Candidates {
    /// From a list of each batch with each of its keys.
    pub fn of(mut pairs: Vec<(Position, Key)>) -> Self {
        pairs.sort_unstable_by_key(|(batch, _)| *batch);
        let mut end = 0;
        let batches = pairs.chunk_by(|a, b| a.0 == b.0).map(|own| {
            end += own.len();
            (own[0].0, end - own.len(), end)
        });
        Self { batches: batches.collect(), keys: pairs.into_iter().map(|(_, key)| key).collect() }
    }

    pub fn batches(&self) -> BTreeSet<Position> {
        self.batches.iter().map(|it| it.0).collect()
    }

    /// The unfinished keys that some batches may have, in order.
    pub fn keys_of(&self, batches: &[Position], finished: &HashSet<Key>) -> Vec<Key> {
        let mut lists = Vec::new();
        for &batch in batches {
            let later = &self.batches[self.batches.partition_point(|it| it.0 < batch)..];
            lists.extend(later.iter().take_while(|it| it.0 == batch).map(|it| (it.1, it.2)));
        }
        // Batches in no order each have a few rows of every cell. Their lists are then the same, and sorted already.
        lists.sort_unstable_by_key(|&(start, _)| (self.keys[start], start));
        lists.dedup();
        let keys = lists.into_iter().flat_map(|(start, end)| &self.keys[start..end]).copied();
        let mut keys = Vec::from_iter(keys.filter(|key| !finished.contains(key)));
        keys.sort();
        keys.dedup();
        keys
    }

    /// The batches of a span that may have an unfinished key.
    pub fn within(&self, span: Span, finished: &HashSet<Key>) -> Vec<Position> {
        let end = |snapshot| self.batches.partition_point(|it| it.0.0 <= snapshot);
        let lists = self.batches[end(span.after)..end(span.through)].iter();
        let is_open = |it: &&(Position, usize, usize)| {
            self.keys[it.1..it.2].iter().any(|key| !finished.contains(key))
        };
        let mut batches = Vec::from_iter(lists.filter(is_open).map(|it| it.0));
        batches.dedup();
        batches
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::first_of;

    #[test]
    fn a_key_that_a_batch_repeats_has_one_entry() {
        let mut index = RecentKeys::new(Allowance::new(usize::MAX));
        index.begin_after(Snapshot::EMPTY);
        let (source, key) = (index.list(first_of(Snapshot(1))).unwrap(), Key::MAX);
        (0..1000).for_each(|_| _ = index.show(source, key, None));
        assert_eq!(index.rivals((key, None), first_of(Snapshot(2))).count(), 1);
    }
}
