//! How far a rollup stays behind its shard.
//!
//! A query cannot use a rollup that is past its snapshot, and scans instead. Were the lag short,
//! a busy moment would turn every delayed query into a scan, and those would delay the next. So a
//! rollup stays well behind while batches keep coming, and catches up once they stop. A shard that is
//! itself still catching up is asked by nobody, and its rollups take in all that it has.
//!
//! A busy shard's rollups take in several seconds at once. A step that subtracts copies each cell that it
//! touches, and corrections touch the same cells every second. Each shard has its turn at a moment of its own.

use std::collections::{BTreeMap, VecDeque};

use tallyfold_host::Host;
use tallyfold_model::{Shard, Snapshot};
use tallyfold_store::{ShardReader, Store};

/// All in steps, which are about a second apart.
const BEHIND: usize = 12;
const AT_ONCE: u64 = 8;
const QUIET: usize = 2;

#[derive(Default)]
pub struct Lag(BTreeMap<Shard, Past>);

#[derive(Default)]
struct Past {
    /// The shard at the last few steps at which it had all that was due, oldest first.
    readers: VecDeque<ShardReader>,
    /// How far its entries were known at the last step.
    due: Snapshot,
    /// Counts the steps, from a random number on.
    steps: u64,
}

impl Lag {
    /// For each shard, a reader of what its rollups may now take in.
    pub fn step(
        &mut self,
        host: &Host,
        store: &Store,
        shards: &[Shard],
    ) -> Vec<(Shard, ShardReader)> {
        self.0.retain(|shard, _| shards.contains(shard));
        let step = |&shard: &Shard| {
            let now = store.local_reader(shard).ok()?;
            // A keyed shard that nobody asks lets its batches gather before it resolves them.
            let is_resting = store.resolver_lag(shard).is_zero();
            let held = if is_resting { store.followed(shard) } else { now.through() };
            let new = || Past { steps: host.random() % AT_ONCE, ..Past::default() };
            Some((
                shard,
                self.0.entry(shard).or_insert_with(new).step(now, held, store.cursor(shard)),
            ))
        };
        shards.iter().filter_map(step).collect()
    }

    /// The shards whose readers, at the last step, were only as far behind as they were meant to be.
    pub fn keeping_up(&self) -> impl Iterator<Item = Shard> {
        self.0.iter().filter(|(_, past)| !past.readers.is_empty()).map(|(shard, _)| *shard)
    }
}

impl Past {
    fn step(&mut self, now: ShardReader, held: Snapshot, cursor: Snapshot) -> ShardReader {
        let (due, past) = (std::mem::replace(&mut self.due, cursor), &mut self.readers);
        // What was read under another watermark, or before a loss or an erasure, can be read no
        // more.
        let terms = |reader: &ShardReader| (reader.generation(), reader.erasing());
        past.retain(|then| terms(then) == terms(&now));
        if Snapshot::EMPTY < due && due <= held {
            let unchanged = past.iter().filter(|then| then.changed() == now.changed()).count();
            past.push_back(now.clone());
            self.steps += 1;
            let kept = match unchanged {
                QUIET.. => unchanged.min(BEHIND),
                _ if self.steps.is_multiple_of(AT_ONCE) => BEHIND,
                _ => past.len(),
            };
            past.drain(..past.len().saturating_sub(kept));
        }
        past.front().cloned().unwrap_or(now)
    }
}
