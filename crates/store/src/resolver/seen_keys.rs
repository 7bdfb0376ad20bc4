//! A filter of all of a shard's keys, for a feed whose new rows come in no order. All that is here blocks.
//!
//! The newest time of a series says nothing of such rows, and zone maps rule out no block, so each step would search
//! the whole history in vain. Once that has cost about as much as reading every key, the keys are read into a filter,
//! which then clears nearly all new rows. Other shards have none, and pay nothing.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::{bloom::BloomFilter, cache::Subject, folder::Folder, key::Key};

/// To search for a key costs as much as to read so many.
const READS_A_SEARCH: u64 = 64;
/// A filter is made with so many bytes for each key, and is made anew when it has half of that.
const BYTES_A_KEY: u64 = 4;
/// One that cannot grow is of use until it has so many keys for each byte.
const MOST_KEYS_A_BYTE: u64 = 2;

pub type Filter = Arc<Mutex<BloomFilter>>;

/// The filter lies in a cache, so that an idle shard keeps no other from having one.
#[derive(Default)]
pub struct SeenKeys {
    /// The size of the filter, if the cache may have one with all the keys that have been shown.
    bytes: Option<u64>,
    filter: Weak<Mutex<BloomFilter>>,
    keys: u64,
    /// How many keys it has taken in since it last cleared many.
    idle_keys: u64,
    /// How many searches have found no rival since a filter was last made.
    vain_searches: u64,
}

impl SeenKeys {
    /// The filter, if there is one. Every row that is shown must then be [entered](enter).
    pub fn filter(&mut self, folder: &Folder) -> Option<Filter> {
        self.bytes?;
        // The cache must see that it is in use.
        folder.context.seen_keys.get::<Mutex<BloomFilter>>(&(folder.shard, Subject::SeenKeys));
        let filter = self.filter.upgrade();
        self.bytes = self.bytes.filter(|_| filter.is_some());
        filter
    }

    /// Notes that the filter has taken in so many keys, and has cleared so many suspects among them.
    pub fn note_entered(&mut self, folder: &Folder, keys: usize, cleared: usize) {
        let (keys, bytes) = (keys as u64, self.bytes.unwrap_or(0));
        self.keys += keys;
        self.idle_keys = (self.idle_keys + keys).saturating_sub(cleared as u64 * READS_A_SEARCH);
        let can_grow = bytes < most_bytes(folder);
        let is_full =
            self.keys > if can_grow { bytes * 2 / BYTES_A_KEY } else { bytes * MOST_KEYS_A_BYTE };
        if is_full || self.idle_keys > self.keys / 2 {
            folder.context.seen_keys.take::<Mutex<BloomFilter>>(&(folder.shard, Subject::SeenKeys));
            *self = Self { vain_searches: if is_full { self.keys } else { 0 }, ..Self::default() };
        }
    }

    /// Notes that a step of so many rows has searched for so many of their keys in vain.
    pub fn note_searched(&mut self, rows: usize, in_vain: usize) {
        if self.bytes.is_none() && 2 * in_vain > rows {
            self.vain_searches += in_vain as u64;
        }
    }

    /// An empty filter for a shard with about so many rows, if one is worth making.
    pub fn begin(&mut self, folder: &Folder, rows: impl FnOnce() -> u64) -> Option<BloomFilter> {
        let fewest_searches = folder.context.config.searched_rows() as u64 / 8;
        (self.bytes.is_none() && self.vain_searches > fewest_searches).then_some(())?;
        let (rows, most_bytes) = (rows(), most_bytes(folder));
        (self.vain_searches * READS_A_SEARCH >= rows && rows < most_bytes).then_some(())?;
        let bytes = ((rows + self.vain_searches.min(rows)) * BYTES_A_KEY).min(most_bytes);
        *self = Self::default();
        Some(BloomFilter::with_bytes(bytes as usize))
    }

    /// Takes in such a filter, which has the keys of all those rows.
    pub fn finish(&mut self, folder: &Folder, filter: BloomFilter, keys: u64) {
        let (bytes, subject) = (filter.heap_bytes(), (folder.shard, Subject::SeenKeys));
        self.filter =
            Arc::downgrade(&folder.context.seen_keys.insert(subject, filter.into(), bytes));
        (self.bytes, self.keys) = (Some(bytes as u64), keys);
    }
}

fn most_bytes(folder: &Folder) -> u64 {
    folder.context.config.masks_budget_bytes as u64 / 4 * 3
}

/// Adds a key to a filter, and says whether it is certain to be new.
pub fn enter(filter: &mut BloomFilter, key: Key) -> bool {
    let hash = key.hash_with(0);
    let is_new = !filter.may_have(hash);
    filter.insert(hash);
    is_new
}
