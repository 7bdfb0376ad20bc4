//! A batch's entry, as records, manifests and stores have it, and the request to commit one.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use tallyfold_ledger::rules;
use tallyfold_model::{self as model, Attempt, BatchId, Digest, Shard, Snapshot};

use super::ZoneMap;

/// It is serialized too, since an epoch's digest was taken over these bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub batch: BatchId,
    pub snapshot: Snapshot,
    pub attempt: Attempt,
    pub digest: Digest,
    pub rows: u32,
    pub zone_map: ZoneMap,
}

impl Entry {
    /// An entry of format 3 as format 4 recorded it.
    pub fn redacted(mut self) -> Self {
        self.zone_map.keys = self.zone_map.keys.redacted();
        self
    }
}

impl From<Entry> for model::Entry {
    fn from(Entry { batch, snapshot, attempt, digest, rows, zone_map }: Entry) -> Self {
        Self { batch, snapshot, attempt, digest, rows, zone_map: zone_map.into(), part: None }
            .without_keys()
    }
}

/// A tombstone was an entry whose digest held its batch's snapshot, and the hash of the replacement or 0.
impl From<Entry> for model::Tombstone {
    fn from(Entry { batch, snapshot, attempt, digest, rows, zone_map }: Entry) -> Self {
        let packed = u128::from_le_bytes(digest.0);
        let (saved_at, replacement) =
            (Snapshot((packed >> 64) as u64), NonZeroU64::new(packed as u64));
        Self { batch, snapshot, saved_at, attempt, rows, times: zone_map.times, replacement }
    }
}

#[derive(Deserialize)]
pub struct Commit {
    pub shard: Shard,
    epoch: Snapshot,
    batch: BatchId,
    attempt: Attempt,
    digest: Digest,
    rows: u32,
    zone_map: ZoneMap,
}

impl From<Commit> for rules::Commit {
    fn from(Commit { shard, epoch, batch, attempt, digest, rows, zone_map }: Commit) -> Self {
        Self { shard, epoch, batch, attempt, digest, rows, zone_map: zone_map.into(), route: None }
    }
}

impl From<Commit> for rules::Parts {
    fn from(commit: Commit) -> Self {
        rules::Commit::from(commit).into()
    }
}
