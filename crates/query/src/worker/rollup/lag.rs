//! How far a rollup stays behind its shard.
//!
//! A question cannot use a rollup that is past its snapshot, and scans instead. Were the lag short,
//! a busy moment would turn every delayed question into a scan, and those would delay the next. So a
//! rollup stays well behind while batches keep coming, and catches up once they stop.

use std::collections::{BTreeMap, VecDeque};

use tallyfold_model::Shard;
use tallyfold_store::{ShardReader, Store};

/// Both in steps, which are about a second apart.
const BEHIND: usize = 12;
const QUIET: usize = 2;

/// Each shard as it was at the last few steps, oldest first.
#[derive(Default)]
pub struct Lag(BTreeMap<Shard, VecDeque<ShardReader>>);

impl Lag {
    /// For each shard, a reader of what its rollups may now take in.
    pub fn step(&mut self, store: &Store, shards: &[Shard]) -> Vec<(Shard, ShardReader)> {
        self.0.retain(|shard, _| shards.contains(shard));
        let step = |&shard: &Shard| {
            let (now, past) = (store.local_reader(shard).ok()?, self.0.entry(shard).or_default());
            // What was read under another floor can be read no more.
            past.retain(|then| then.floor() == now.floor());
            let unchanged = past.iter().filter(|then| then.changed() == now.changed()).count();
            past.push_back(now);
            let kept = if unchanged >= QUIET { unchanged } else { BEHIND };
            past.drain(..past.len().saturating_sub(kept.min(BEHIND)));
            Some((shard, past.front()?.clone()))
        };
        shards.iter().filter_map(step).collect()
    }
}
