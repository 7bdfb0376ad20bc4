//! What the rules read and write of the records, which are kept on disk.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tallyfold_model::{
    BatchId, Entry, KeyFingerprint, Owners, PartitionId, Result, Shard, Snapshot, TableId,
    TimeSpan, Tombstone,
};

use super::epochs::{Closing, Resealing};

/// What a shard has a sequence of: the entries of its batches, or its tombstones.
pub trait Recorded: Clone + Serialize + DeserializeOwned {
    /// The batch's identity.
    fn batch(&self) -> &BatchId;
    /// The snapshot at which it was recorded.
    fn snapshot(&self) -> Snapshot;
    /// How many rows the batch has.
    fn rows(&self) -> u32;
    /// The batch's times, by which the record expires.
    fn times(&self) -> Option<TimeSpan>;
}

impl Recorded for Entry {
    fn batch(&self) -> &BatchId {
        &self.batch
    }

    fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    fn rows(&self) -> u32 {
        self.rows
    }

    fn times(&self) -> Option<TimeSpan> {
        self.zone_map.times
    }
}

impl Recorded for Tombstone {
    fn batch(&self) -> &BatchId {
        &self.batch
    }

    fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    fn rows(&self) -> u32 {
        self.rows
    }

    fn times(&self) -> Option<TimeSpan> {
        self.times
    }
}

/// A batch or a tombstone, with the running totals of its sequence so that any past status is one
/// look-up away. They count the expired too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record<E = Entry> {
    pub entry: E,
    pub batches: u64,
    pub rows: u64,
}

/// The owners of all keys, which are too many for memory.
pub trait Directory {
    /// Changes the owners of some keys at a snapshot, one after another.
    fn amend(
        &mut self,
        at: Snapshot,
        table: TableId,
        keys: &[KeyFingerprint],
        amend: impl FnMut(KeyFingerprint, Option<Owners>) -> Option<Owners>,
    ) -> Result<()> {
        self.amend_knowing(at, (table, keys), Snapshot::EMPTY, amend)
    }
    /// The same, given a snapshot at which none of them had an owner. That may spare reads.
    fn amend_knowing(
        &mut self,
        at: Snapshot,
        keys: (TableId, &[KeyFingerprint]),
        unclaimed_at: Snapshot,
        amend: impl FnMut(KeyFingerprint, Option<Owners>) -> Option<Owners>,
    ) -> Result<()>;
    /// Deletes the list of the keys that a shard gave up at a snapshot, which the last release kept.
    fn forget_cession(&mut self, shard: Shard, at: Snapshot);
}

/// The directory of one table, in memory.
#[cfg(test)]
pub(crate) type MemoryDirectory = std::collections::BTreeMap<KeyFingerprint, Owners>;

#[cfg(test)]
impl Directory for MemoryDirectory {
    fn amend_knowing(
        &mut self,
        _: Snapshot,
        (_, keys): (TableId, &[KeyFingerprint]),
        _: Snapshot,
        mut amend: impl FnMut(KeyFingerprint, Option<Owners>) -> Option<Owners>,
    ) -> Result<()> {
        for &key in keys {
            let owners = amend(key, self.remove(&key));
            self.extend(owners.map(|owners| (key, owners)));
        }
        Ok(())
    }

    fn forget_cession(&mut self, _: Shard, _: Snapshot) {}
}

/// The records of batches, tombstones and epochs, which are too many for memory.
pub trait Records {
    /// The batch with this identity that `counts`.
    fn find(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &Entry) -> bool,
    ) -> Result<Option<Entry>>;
    /// Whether a tombstone with this identity `counts`.
    fn has_tombstone(
        &self,
        table: TableId,
        batch: &BatchId,
        counts: impl Fn(PartitionId, &Tombstone) -> bool,
    ) -> Result<bool>;
    /// Whether something holds of any tombstone of a shard after a snapshot.
    fn any_tombstone_after(
        &self,
        shard: Shard,
        after: Snapshot,
        holds: impl Fn(&Tombstone) -> bool,
    ) -> Result<bool>;
    fn add(&mut self, shard: Shard, record: Record);
    fn add_tombstone(&mut self, shard: Shard, record: Record<Tombstone>);
    fn directory(&mut self) -> &mut impl Directory;
    /// Writes or deletes the note of a time by the wall clocks.
    fn note(&mut self, wall_micros: i64, note: Option<super::TimeNote>);
    /// Writes a full page of stamps.
    fn add_stamps(&mut self, stamps: super::StampPage);
    fn close(&mut self, closing: Closing);
    /// Does nothing if the epoch has been resealed before, so that all holders get the same manifest.
    fn reseal(&mut self, resealing: Resealing) -> Result<()>;
}
