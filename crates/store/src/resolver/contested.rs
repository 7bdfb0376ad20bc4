//! The keys that need an election: a list while a few searches can find them all, and then a filter.

use std::{collections::BTreeSet, ops::RangeInclusive};

use tallyfold_model::TimeSpan;

use super::{
    rows::Rows,
    search::{Order, Sieve},
};
use crate::{bloom::BloomFilter, key::Key};

/// A search may have to read every row, so a step makes only so many. That many are worth trying where
/// keys have a time, since one then mostly costs a probe in a single block.
const MOST_SEARCHES: usize = 8;

pub struct Contested {
    /// Each says where its rows are best looked for. It is empty once there is a filter.
    pub listed: Vec<(Key, Order)>,
    pub filter: Option<KeyFilter>,
    most_listed: usize,
    filter_bytes: usize,
}

/// Admits some keys, and by chance a few others. Zone maps can rule out only keys that it does not admit,
/// so a scan finds either all the rows of a key or none.
pub struct KeyFilter {
    hashes: BloomFilter,
    /// The keys' times, without as many low bits as it takes to keep them few.
    periods: BTreeSet<i64>,
    dropped_bits: u32,
    /// How many keys it was given.
    pub keys: u64,
    /// The low words of the keys' series.
    series: RangeInclusive<i64>,
}

impl Contested {
    pub fn new(rows: &Rows, keys_a_search: usize) -> Self {
        Self {
            listed: Vec::new(),
            filter: None,
            most_listed: keys_a_search * rows.columns.time.map_or(1, |_| MOST_SEARCHES),
            filter_bytes: rows.shard.folder.context.config.masks_budget_bytes / 4,
        }
    }

    /// Whether so many more keys would still be searched for, and not sorted.
    pub fn can_list(&self, keys: usize) -> bool {
        self.filter.is_none() && self.listed.len() + keys <= self.most_listed
    }

    pub fn extend(&mut self, keys: impl IntoIterator<Item = (Key, Order)>) {
        for (key, order) in keys {
            if self.can_list(1) {
                self.listed.push((key, order));
                continue;
            }
            let filter =
                self.filter.get_or_insert_with(|| KeyFilter::around(key, self.filter_bytes));
            let listed = std::mem::take(&mut self.listed).into_iter().map(|(key, _)| key);
            listed.chain([key]).for_each(|key| filter.insert(key));
        }
    }

    /// The list in order, with each key once. Keys that are added after this go into a filter.
    pub fn take_listed(&mut self) -> Vec<(Key, Order)> {
        self.most_listed = 0;
        self.listed.sort_by_key(|(key, _)| *key);
        self.listed.dedup_by_key(|(key, _)| *key);
        std::mem::take(&mut self.listed)
    }
}

impl KeyFilter {
    fn around(first: Key, bytes: usize) -> Self {
        let (hashes, series) = (BloomFilter::with_bytes(bytes), first.series.low as i64);
        Self { hashes, periods: BTreeSet::new(), dropped_bits: 0, keys: 0, series: series..=series }
    }

    fn insert(&mut self, key: Key) {
        const FILTER_BYTES_A_PERIOD: usize = 256;
        self.keys += 1;
        self.hashes.insert(key.hash_with(0));
        let series = key.series.low as i64;
        self.series = series.min(*self.series.start())..=series.max(*self.series.end());
        self.periods.insert(key.time >> self.dropped_bits);
        while self.periods.len() > 2 + self.hashes.heap_bytes() / FILTER_BYTES_A_PERIOD {
            self.periods = self.periods.iter().map(|period| period >> 1).collect();
            self.dropped_bits += 1;
        }
    }

    fn admits(&self, key: Key) -> bool {
        self.series.contains(&(key.series.low as i64))
            && self.periods.contains(&(key.time >> self.dropped_bits))
            && self.hashes.may_have(key.hash_with(0))
    }

    pub fn sieve(&self) -> Sieve<impl Fn(Key) -> bool> {
        let firsts = self.periods.iter().map(|period| period << self.dropped_bits);
        let periods =
            firsts.map(|first| TimeSpan { first, last: first | !(-1 << self.dropped_bits) });
        Sieve {
            periods: periods.collect(),
            series: self.series.clone(),
            admits: |key| self.admits(key),
        }
    }
}
