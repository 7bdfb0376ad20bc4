//! Deletes the records that no reader can see any more: those of dropped tables, and expired ones.
//!
//! A replay of the log looks for duplicates among the records of its own time. So a sweep goes by a
//! view that has been made a checkpoint, before which no replay starts.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyfold_model::{Result, Shard, Snapshot, Span};

use super::{Index, View, records};

const PAGE_KEYS: usize = 8192;
/// About how much one checkpoint deletes. The next one goes on.
const BUDGET_KEYS: usize = 64 * PAGE_KEYS;

/// How far sweeping has come in this life.
#[derive(Default)]
pub(super) struct Sweeper {
    /// The last expiry after which each shard was swept.
    swept: BTreeMap<Shard, Snapshot>,
}

impl Sweeper {
    /// Says whether nothing is left to delete.
    pub fn sweep(&mut self, view: &View) -> Result<bool> {
        let (state, index) = (&view.head.state, &*view.index);
        let dropped = state.unused_table_ids().flat_map(|it| index.range(records::keys_of(it)));
        let mut deleted = delete(index, dropped.take(BUDGET_KEYS).map(|pair| Ok(pair?.0)))?;

        self.swept.retain(|shard, _| state.shards.contains_key(&shard.table));
        for (&table, statuses) in &state.shards {
            for (&partition, status) in statuses.iter() {
                let (shard, floor) = (Shard { table, partition }, state.floor(table));
                let swept = self.swept.entry(shard).or_default();
                if *swept < status.ages.last_expiry && deleted < BUDGET_KEYS {
                    let records = view.records(shard, Span::through(status.ages.expired.last));
                    let keys = records.flat_map(|record| match record {
                        Ok(it) if floor.is_above(it.entry.extent.times) => {
                            records::keys(shard, &it).map(Ok).into()
                        }
                        Ok(_) => Vec::new(),
                        Err(error) => vec![Err(error)],
                    });
                    deleted += delete(index, keys)?;
                    *swept = status.ages.last_expiry;
                }
            }
        }
        Ok(deleted < BUDGET_KEYS)
    }
}

/// A page goes all at once and has an even size, so a record's two keys go together.
fn delete(index: &dyn Index, keys: impl Iterator<Item = Result<Bytes>>) -> Result<usize> {
    let (mut keys, mut deleted) = (keys.fuse(), 0);
    loop {
        let page: Vec<_> = keys.by_ref().take(PAGE_KEYS).collect::<Result<_>>()?;
        if page.is_empty() {
            return Ok(deleted);
        }
        deleted += page.len();
        index.remove(page)?;
    }
}
