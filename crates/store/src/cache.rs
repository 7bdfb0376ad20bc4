//! What a store has worked out from its files and may need again, within one budget of memory.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use quick_cache::{Weighter, unsync};
use tallyfold_codec::Patched;
use tallyfold_host::lock::Mutex;
use tallyfold_model::{Result, Shard, Snapshot};
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::Position;

/// What an entry takes besides its value.
const ENTRY_BYTES: usize = 192;
/// A full cache admits a key that comes back only while it remembers it, which it does for half as many keys as
/// it expects entries. With too few expected, its first entries would stay for ever.
const USUAL_ENTRY_BYTES: usize = 1024;

/// Names the rows of a block by their contents, so that what is known of them never goes stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockId {
    /// A unit of the segment with this fingerprint.
    Unit(u64, usize),
    /// The copy of a batch. Erasure only takes rows away, so their number says which are left.
    Copy(Position, usize),
    /// The [run](crate::coalesced) of the log with this hash.
    Run(u128),
}

/// Stands for the path of a file of the log, which is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LogFileId(u64);

impl LogFileId {
    pub fn of(path: &str) -> Self {
        Self(xxh3_64(path.as_bytes()))
    }
}

/// A deletion's snapshot, and its place among those of that snapshot.
pub type DeletionId = (Snapshot, usize);

/// What an entry is about. Each kind has one type of value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// The batches of the segment with this fingerprint.
    Batches(u64),
    /// Those of its units from which a deletion may have taken rows.
    DeletedUnits(DeletionId, u64),
    /// The rows that a deletion has taken from one tile.
    DeletedRows(DeletionId, BlockId, usize),
    /// The same for several deletions together.
    JoinedDeletions(BlockId, usize),
    /// The set of deletions that has this hash.
    Deletions(u128),
    /// The rows of one tile that other rows with their keys have beaten.
    Losers(BlockId, usize),
    /// How often a few series of one tile have been read without those.
    NarrowReads(BlockId, usize),
    /// Some totals of one tile without the rows of a mask, and the hash of that mask.
    TrueTotals(BlockId, usize, Patched),
    /// A filter of all the keys of a shard.
    SeenKeys,
    /// The series of a block, by their keys.
    Series(BlockId),
    /// Where its rows lie, for point reads.
    Guide(BlockId),
    /// How often that has been wanted in vain.
    MissedGuides(BlockId),
    /// Where the rows lie of the copy at an offset of a file of the log.
    CopyGuide(LogFileId, u64),
    /// The page of the superseded list that has this hash.
    Page(u64),
    /// The batches that it has marks for.
    MarkedBatches(u64),
    /// A filter of the keys that it names in each of those.
    MarkedKeys(u64),
    /// How often the run of the log with this hash has been scanned without a block.
    Scans(u128),
    /// Its block.
    Run(u128),
}

type Key = (Shard, Subject);
type Entry = (Arc<dyn Any + Send + Sync>, usize);

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Entry> for ByBytes {
    fn weight(&self, _: &Key, (_, bytes): &Entry) -> u64 {
        (ENTRY_BYTES + bytes) as u64
    }
}

pub struct Cache(Mutex<unsync::Cache<Key, Entry, ByBytes>>);

impl Cache {
    pub fn new(budget_bytes: usize) -> Self {
        let entries = budget_bytes.div_ceil(USUAL_ENTRY_BYTES);
        Self(Mutex::new(unsync::Cache::with_weighter(entries, budget_bytes as u64, ByBytes)))
    }

    /// `make` gives a value and its size. Two threads may both make it.
    pub fn get_or_make<T: Any + Send + Sync>(
        &self,
        key: Key,
        make: impl FnOnce() -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        if let Some(known) = self.get(&key) {
            return Ok(known);
        }
        let (value, bytes) = make()?;
        Ok(self.insert(key, value, bytes))
    }

    pub fn get<T: Any + Send + Sync>(&self, key: &Key) -> Option<Arc<T>> {
        let known = self.0.lock().get(key)?.0.clone();
        Some(known.downcast().expect("each subject has one type"))
    }

    /// The same, for a value that is of no further use here.
    pub fn take<T: Any + Send + Sync>(&self, key: &Key) -> Option<Arc<T>> {
        let (_, (known, _)) = self.0.lock().remove(key)?;
        Some(known.downcast().expect("each subject has one type"))
    }

    pub fn insert<T: Any + Send + Sync>(&self, key: Key, value: T, bytes: usize) -> Arc<T> {
        let value = Arc::new(value);
        self.0.lock().insert(key, (value.clone(), bytes));
        value
    }

    /// Drops the guides to the copies in a file that has gone.
    pub fn forget_copies(&self, file: LogFileId) {
        self.0.lock().retain(|(_, it), _| !matches!(it, Subject::CopyGuide(of, _) if *of == file));
    }

    pub fn has(&self, key: &Key) -> bool {
        self.0.lock().contains_key(key)
    }

    /// Drops all that is about a shard.
    pub fn forget(&self, shard: Shard) {
        self.0.lock().retain(|(of, _), _| *of != shard);
    }

    /// Counts a use of something that is not cached, and says whether so many have been counted that it is worth
    /// making. What is always evicted is made ever more seldom.
    pub fn is_worth_making(&self, counter: Key, fewest_uses: u32) -> Result<bool> {
        let uses = self.get_or_make(counter, || Ok((AtomicU32::new(0), 0)))?.fetch_add(1, Relaxed);
        Ok(uses >= fewest_uses && (uses == 0 || uses.is_power_of_two()))
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
