//! The statuses of a table's shards at a snapshot, which all queries of that snapshot share.
//!
//! A [`View`] works them out once, and no other view uses them. So whatever an entry of the log changes, be it an expiry,
//! an erasure or a loss, no status from before it is used again. For a recent snapshot that takes only the
//! [records in memory](super::recent_records). An old one takes a read of the index for each shard, so its counts
//! are [fetched](View::fetch_counts) on a thread that may block, and are kept until rows are removed from the table.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tallyfold_model::{KeySet, PartitionId, Removals, Result, Shard, Snapshot, Table, TableId};

use super::View;
use crate::{ShardStatus, Statuses};

/// The pairs of a table and a snapshot that queries read while one view is the newest.
const MOST_IN_A_VIEW: usize = 32;
/// As many looks back as a gateway runs at once, of either kind.
const MOST_FETCHED: usize = 512;

/// The values that were last put in.
pub(super) struct Kept<K, V, const MOST: usize>(Mutex<VecDeque<(K, V)>>);

/// By the snapshot of the view, the table, and the snapshot that was asked about.
pub(super) type KeptStatuses = Kept<(Snapshot, TableId, Snapshot), Statuses, MOST_IN_A_VIEW>;
pub(super) type FetchedCounts = Kept<(TableId, Snapshot), Arc<Fetched>, MOST_FETCHED>;

pub(super) struct Fetched {
    /// Expiries, losses and alterations replace this.
    table: Weak<Table>,
    /// Deletions and erasures replace this.
    removals: Option<Weak<Removals>>,
    last_removal: Snapshot,
    counts: Vec<Counts>,
}

/// The part of a status that is of its snapshot. The rest is the shard's newest.
#[derive(Clone, Copy)]
struct Counts {
    partition: PartitionId,
    changed: Snapshot,
    batches: u64,
    rows: u64,
}

impl<K, V, const MOST: usize> Default for Kept<K, V, MOST> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq, V: Clone, const MOST: usize> Kept<K, V, MOST> {
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    fn get(&self, key: K) -> Option<V> {
        self.0.lock().iter().find(|it| it.0 == key).map(|(_, value)| value.clone())
    }

    fn put(&self, key: K, value: V) {
        let mut kept = self.0.lock();
        kept.truncate(MOST - 1);
        kept.push_front((key, value));
    }
}

impl View {
    /// See [`crate::Ledger::shards`].
    pub fn shards(&self, table: TableId, at: Snapshot) -> Result<Statuses> {
        let (kept, key) = (&self.in_memory().statuses, (self.head.snapshot(), table, at));
        if let Some(statuses) = kept.get(key) {
            return Ok(statuses);
        }
        let statuses = match self.fetched_counts(table, at) {
            Some(fetched) => self.with_counts(table, at, &fetched.counts),
            None => self.with_counts(table, at, &self.read_counts(table, at)?),
        };
        kept.put(key, statuses.clone());
        Ok(statuses)
    }

    /// Whether [`Self::shards`] is sure to read no disk.
    pub fn has_counts(&self, table: TableId, at: Snapshot) -> bool {
        self.head.snapshot() <= at || self.fetched_counts(table, at).is_some()
    }

    /// Reads what [`Self::shards`] needs of the disk, for this view and later ones.
    pub fn fetch_counts(&self, id: TableId, at: Snapshot) -> Result<impl FnOnce() + use<>> {
        let (state, counts) = (&self.head.state, self.read_counts(id, at)?);
        let fetched = Arc::new(Fetched {
            table: Arc::downgrade(&state.definitions.catalog.tables[&id]),
            removals: state.removals.of(id).map(Arc::downgrade),
            last_removal: state.last_removal(id),
            counts,
        });
        let in_memory = self.recalled.in_memory.clone();
        Ok(move || in_memory.counts.put((id, at), fetched))
    }

    fn fetched_counts(&self, id: TableId, at: Snapshot) -> Option<Arc<Fetched>> {
        let state = &self.head.state;
        self.in_memory().counts.get((id, at)).filter(|it| {
            state.definitions.catalog.tables.get(&id).map(Arc::as_ptr) == Some(it.table.as_ptr())
                && state.removals.of(id).map(Arc::as_ptr) == it.removals.as_ref().map(Weak::as_ptr)
                && state.last_removal(id) == it.last_removal
        })
    }

    /// How many batches of one shard count at a snapshot.
    pub(crate) fn batches(&self, table: &Table, shard: Shard, at: Snapshot) -> Result<u64> {
        let now = self.head.state.shards.of(shard);
        now.map_or(Ok(0), |now| Ok(self.counts_of(table, now, at)?.batches))
    }

    /// Those of the shards that have a batch at a snapshot.
    fn read_counts(&self, table: TableId, at: Snapshot) -> Result<Vec<Counts>> {
        let (state, mut counts) = (&self.head.state, Vec::new());
        for now in state.statuses(table)? {
            let then = self.counts_of(&state.definitions.catalog.tables[&table], now, at)?;
            counts.extend((then.batches > 0).then_some(then));
        }
        Ok(counts)
    }

    fn counts_of(&self, table: &Table, now: &ShardStatus, at: Snapshot) -> Result<Counts> {
        let shard = Shard { table: table.id, partition: now.partition };
        // A worker answers only once it has followed a shard this far, and so knows all its columns.
        let altered = table.history.last_altered_through(at);
        let counted = self.countable_for(table, shard, at)?;
        let then = self.look_back(shard, now, counted)?;
        let removed = self.head.state.removals_changed(table.id, now.partition, at);
        let then = ShardStatus { changed: then.changed.max(removed).max(altered), ..then };
        let ShardStatus { partition, changed, batches, rows, .. } =
            self.without_losses(then, table, counted)?;
        Ok(Counts { partition, changed, batches, rows })
    }

    fn with_counts(&self, table: TableId, at: Snapshot, counts: &[Counts]) -> Statuses {
        let state = &self.head.state;
        let is_erased = state.removals.of(table).is_some_and(|removals| at < removals.erasing);
        let status = |&Counts { partition, changed, batches, rows }: &Counts| {
            let now = state.shards.of(Shard { table, partition })?;
            let mut status = ShardStatus { changed, batches, rows, ..now.clone() };
            // An erasure may have taken values out of the zone map, of which that snapshot had rows.
            if is_erased && status.key_spans.has_forgotten_since(at) {
                Arc::make_mut(&mut status.zone_map).keys = KeySet::Any;
            }
            Some(status)
        };
        counts.iter().filter_map(status).collect()
    }
}
