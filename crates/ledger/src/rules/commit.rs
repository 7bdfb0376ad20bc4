//! The request that a batch count, and the ledger's verdict on it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Attempt, BatchId, Code, Digest, Entry, Part, Partition, Shard, Snapshot, Table, TableId,
    TimeSpan, ZoneMap,
};

/// A request that a batch or a part of one count, made once enough replicas have it on disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Where the copies are.
    pub shard: Shard,
    /// The [`Premises::epoch`] under which the copies were made.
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
    /// Present in a keyed table.
    pub route: Option<Route>,
}

/// What some copies rest on, each as the snapshot at which it last changed.
#[derive(Clone, Copy, Default)]
pub struct Premises {
    /// The replicas of their partition.
    pub replicas: Snapshot,
    /// The declaration by which their rows were read.
    pub declaration: Snapshot,
    /// Which of their rows the table [hides](Table::hides_rows_since), as their receipt will say.
    pub hidden_rows: Snapshot,
}

impl Premises {
    /// Those of a producer's batch with these times.
    pub fn of_batch(partition: &Partition, table: &Table, times: Option<TimeSpan>) -> Self {
        let (declaration, hidden_rows) =
            (table.history.last_altered(), table.hides_rows_since(times));
        Self { replicas: partition.epoch, declaration, hidden_rows }
    }

    /// Those of a transaction's batch, whose steps answer for the table.
    pub fn of_staged(partition: &Partition) -> Self {
        Self { replicas: partition.epoch, ..Self::default() }
    }

    /// The one number that stands for them all in a commit. Any later change of one is later than all three.
    pub fn epoch(self) -> Snapshot {
        self.replicas.max(self.declaration).max(self.hidden_rows)
    }
}

/// Why some rows of a keyed table belong in their shard. See [`super::Ownership`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The shard owned all of them at this snapshot or a later one.
    pub last_cession: Snapshot,
    /// The newest of their times that is not reserved, unless that is the last of the zone map.
    pub newest_unreserved: Option<i64>,
    /// Present unless they are a whole batch.
    pub part: Option<Arc<Part>>,
}

/// All the commits of one batch, which count together or not at all. Only a keyed table has several.
///
/// Their attempts are consecutive, so two batches of one snapshot have the same order in every shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// The one with the lowest attempt.
    pub first: Commit,
    /// Those for other partitions.
    pub others: Vec<Commit>,
    /// Given if they have the rows that were given up, of a batch whose parts through this snapshot
    /// still count.
    pub beside: Option<Snapshot>,
}

impl From<Commit> for Parts {
    fn from(first: Commit) -> Self {
        Self { first, others: Vec::new(), beside: None }
    }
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
    /// The partition's replicas have changed since the copies were written, or the table has, or some
    /// of a keyed table's rows have expired, or the ledger has forgotten who was said to own them.
    Stale,
    /// The attempt was given up for dead, and its copies may be gone.
    Fenced,
    /// By this snapshot, some shard may have given up the key of one of its rows.
    Misrouted(Snapshot),
    /// It has rows below a floor, and the table cannot tell whether it has had those. Its sender gets this code.
    MayRepeatExpired(Code),
}

impl Commit {
    /// See [`Entry::part`].
    pub fn part(&self) -> Option<&Arc<Part>> {
        self.route.as_ref()?.part.as_ref()
    }
}

impl Parts {
    /// The table.
    pub fn table(&self) -> TableId {
        self.first.shard.table
    }

    /// The batch's identity.
    pub fn batch(&self) -> &BatchId {
        &self.first.batch
    }

    /// Each commit, in the order of their attempts.
    pub fn iter(&self) -> impl Iterator<Item = &Commit> + Clone {
        std::iter::once(&self.first).chain(&self.others)
    }

    /// How many rows they have in all.
    pub fn rows(&self) -> u32 {
        self.iter().fold(0, |rows, commit| rows.saturating_add(commit.rows))
    }

    /// What those span.
    pub fn zone_map(&self) -> ZoneMap {
        let mut zone_map = self.first.zone_map.clone();
        self.others.iter().for_each(|other| zone_map.include(&other.zone_map));
        zone_map
    }

    /// See [`Entry::batch_digest`].
    pub(crate) fn batch_digest(&self) -> Digest {
        self.first.part().map_or(self.first.digest, |part| part.batch_digest)
    }

    /// Whether a record is that of one of these commits.
    pub(crate) fn have_made(&self, saved: &Entry) -> bool {
        self.iter().any(|commit| commit.attempt == saved.attempt)
    }

    /// The verdict on these commits, given any part of the batch that has their identity.
    pub(crate) fn verdict_beside(&self, saved: &Entry) -> Outcome {
        if !saved.batch_digest().is_replayed_by(self.batch_digest()) {
            Outcome::Conflict
        } else if self.have_made(saved) {
            Outcome::Saved(saved.snapshot)
        } else {
            Outcome::Duplicate(saved.snapshot)
        }
    }
}
