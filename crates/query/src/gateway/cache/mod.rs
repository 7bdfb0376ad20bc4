//! The gateway's one cache. It holds partials of fragments, and results of rounds.
//!
//! | | |
//! | --- | --- |
//! | key | A fragment, its window and the partitions left out: see [`Key`]. |
//! | validity | A result serves any snapshot that the ledger shows to have the same rows in its footprint. |
//! | single flight | One task refreshes an entry for all the queries that wait: see `refresh`. One gateway does it for the others: see `shared`. |
//! | budget | `cache_budget_bytes`, and a loan for those in use. Entries that were read only once go first, then the least recently used. |
//!
//! Nothing is pushed, and a read sets off at most one refresh ahead of the next, so an entry that nobody reads
//! costs nothing but memory. Which entry serves a query is not decided here, but by the planner.

mod compiled;
mod entry;
mod key;
mod refresh;
mod shared;
mod sheet;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::{Error, PartitionId, Result, Table};
use tokio::time::Instant;

use self::entry::Entry;
pub use self::{
    compiled::{Compiled, CompiledFragments},
    entry::{CachedPartial, Method, Request, Served},
    key::{Definition, Key},
    shared::{Hub, RefreshSharing, serve as serve_subscribers},
    sheet::{Projection, Sheet},
};
use crate::{
    Memory,
    cache_budget::CacheBudget,
    tuning::cache::{
        COMPILED_AT_ONE_IN, IDLE, IDLE_IF_READ_ONCE, MOST_ENTRIES, OLDEST, POPULAR_FOR, SWEEP_EVERY,
    },
};

pub struct Cache {
    pub fragments: Arc<CompiledFragments>,
    budget: CacheBudget,
    entries: Mutex<Entries>,
}

struct Entries {
    /// Oldest first.
    kept: Vec<Arc<Entry>>,
    /// Also those that have been evicted while a query still waits for them.
    by_number: BTreeMap<u32, Weak<Entry>>,
    made: u32,
    swept: Instant,
}

impl Cache {
    pub fn new(budget_bytes: usize, memory: &Arc<Memory>) -> Self {
        let entries = Entries {
            kept: Vec::new(),
            by_number: BTreeMap::new(),
            made: 0,
            swept: Instant::now(),
        };
        let fragments_bytes = budget_bytes / COMPILED_AT_ONE_IN;
        let fragments = Arc::new(CompiledFragments::new(fragments_bytes));
        let budget = CacheBudget::new(budget_bytes - fragments_bytes, memory);
        Self { fragments, budget, entries: entries.into() }
    }

    pub fn is_enabled(&self) -> bool {
        self.budget.most_bytes() > 0
    }

    /// What the planner may choose among, oldest first.
    pub fn partials(
        &self,
        table: &Arc<Table>,
        left_out: &BTreeSet<PartitionId>,
    ) -> Vec<CachedPartial> {
        let now = Instant::now();
        let mut entries = self.entries.lock();
        if now - entries.swept >= SWEEP_EVERY {
            entries.evict(&self.budget);
        }
        let is_wanted = |key: &Key| key.table == *table && key.left_out == *left_out;
        let wanted = entries.kept.iter().filter(|entry| is_wanted(&entry.definition.key));
        wanted.map(|entry| entry.describe(now)).collect()
    }

    /// The entry with the definition's key, which is made if there is none.
    pub fn entry(&self, definition: &Arc<Definition>) -> Arc<Entry> {
        let mut entries = self.entries.lock();
        if let Some(entry) = entries.kept.iter().find(|it| it.definition.key == definition.key) {
            return entry.clone();
        }
        if entries.kept.len() >= MOST_ENTRIES {
            entries.evict(&self.budget);
        }
        entries.made = entries.made.wrapping_add(1);
        let entry = Arc::new(Entry::new(entries.made, definition.clone()));
        entries.by_number.insert(entry.number, Arc::downgrade(&entry));
        entries.kept.push(entry.clone());
        entry
    }

    /// The fragment of an entry, for a worker that knows only its number.
    pub fn recall(&self, number: u32) -> Result<Bytes> {
        let entry = self.entries.lock().by_number.get(&number).and_then(Weak::upgrade);
        let encoded = entry.map(|entry| entry.definition.plan.encoded.clone());
        encoded.ok_or_else(|| Error::unavailable("the gateway no longer caches that fragment"))
    }

    /// To be called when an entry has grown.
    fn enforce_budget(&self) {
        let mut entries = self.entries.lock();
        let limit_bytes = entries.limit_bytes(&self.budget, Instant::now());
        if entries.kept.iter().map(|entry| entry.heap_bytes()).sum::<usize>() > limit_bytes {
            entries.evict(&self.budget);
        }
    }
}

impl Entries {
    fn limit_bytes(&self, budget: &CacheBudget, now: Instant) -> usize {
        let (mut in_use_bytes, mut newcomer_bytes) = (0, 0);
        for entry in &self.kept {
            match entry.usage() {
                usage if usage.is_in_use(now) => in_use_bytes += entry.heap_bytes(),
                // Without space for it, no new entry would live to be read again.
                usage if now - usage.last_read < POPULAR_FOR => {
                    newcomer_bytes = entry.heap_bytes().max(newcomer_bytes);
                }
                _ => {}
            }
        }
        budget.limit_for(in_use_bytes + newcomer_bytes)
    }

    /// Leaves space for an eighth more entries, so that a full cache is not sorted for each new
    /// one.
    fn evict(&mut self, budget: &CacheBudget) {
        let now = Instant::now();
        let mut free_bytes = self.limit_bytes(budget, now);
        let mut ranked = Vec::from_iter(self.kept.drain(..).map(|it| (it.usage(), it)));
        // The entries that a sliding window has left behind must not keep out its next one.
        ranked.sort_by_key(|(usage, _)| Reverse((usage.is_in_use(now), usage.last_read)));
        for (usage, entry) in ranked {
            let idle = if usage.reads > 1 { IDLE } else { IDLE_IF_READ_ONCE };
            let is_fresh = now - usage.last_read <= idle && now - usage.made <= OLDEST;
            let has_capacity = self.kept.len() < MOST_ENTRIES - MOST_ENTRIES / 8;
            if let Some(rest) = free_bytes.checked_sub(entry.heap_bytes())
                && is_fresh
                && has_capacity
            {
                free_bytes = rest;
                self.kept.push(entry);
            }
        }
        self.kept.sort_by_key(|entry| entry.number);
        self.by_number.retain(|_, entry| entry.strong_count() > 0);
        self.swept = now;
    }
}
