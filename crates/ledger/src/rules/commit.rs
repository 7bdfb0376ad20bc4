//! The request that a batch count, and the ledger's verdict on it.

use serde::{Deserialize, Serialize};
use tallyfold_model::{Attempt, BatchId, Digest, Entry, Shard, Snapshot, ZoneMap};

/// A request that a batch count, made once enough replicas have it on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Where the copies are.
    pub shard: Shard,
    /// The partition's own `epoch` when its replicas were chosen. For a single batch, it is the
    /// snapshot of the table's last `ALTER` before the batch was read, if that is later.
    pub epoch: Snapshot,
    /// The batch's identity.
    pub batch: BatchId,
    /// The name of the copies.
    pub attempt: Attempt,
    /// The hash of its rows.
    pub digest: Digest,
    /// How many rows it has.
    pub rows: u32,
    /// What they span.
    pub zone_map: ZoneMap,
}

/// Something more that a commit requires and does, in the same snapshot as its batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Clause {
    /// The producer must be at this [offset](super::Offset), and moves on to the batch's seq.
    FromOffset(u64),
    /// This other batch of the table still counts. It is retracted in the same snapshot.
    Replaces(BatchId),
}

/// The ledger's verdict on a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// This attempt counts, from this snapshot on.
    Saved(Snapshot),
    /// Another attempt with the same rows counts, from this snapshot on.
    Duplicate(Snapshot),
    /// The identity is taken by other rows.
    Conflict,
    /// The partition's replicas have changed since the copies were written, or the table has.
    Stale,
    /// The attempt was given up for dead, and its copies may be gone.
    Fenced,
}

impl Commit {
    /// The verdict on this commit, given the batch that has its identity.
    pub(crate) fn verdict_beside(&self, saved: &Entry) -> Outcome {
        if !saved.digest.is_replayed_by(self.digest) {
            Outcome::Conflict
        } else if saved.attempt == self.attempt {
            Outcome::Saved(saved.snapshot)
        } else {
            Outcome::Duplicate(saved.snapshot)
        }
    }
}
