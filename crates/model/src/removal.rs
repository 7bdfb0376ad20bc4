//! Removals: the ledger's records that say which earlier rows no longer count.
//!
//! A [`Tombstone`] retracts one batch, and a [`Deletion`] removes the rows that match a predicate.
//! Each passes through three states, which [`Removals`] tells apart by two snapshots:
//!
//! ```text
//! snapshots  0 ───────────────────│──────────────────────│──────────────────────▶
//!              gone from all disks │ workers rewrite files │ readers skip the rows
//!                               erased                 erasing
//! ```
//!
//! A snapshot before `erasing` can be read only where it held none of those rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    Attempt, BatchId, Entry, KeySet, PartitionId, RetentionWatermark, Snapshot, Span, TimeSpan,
    ZoneMap,
};

/// The record that a batch has been retracted. It is found under the batch's identity, and expires
/// with the batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The batch's identity.
    pub batch: BatchId,
    /// The first snapshot that does without the batch.
    pub snapshot: Snapshot,
    /// The first snapshot that held the batch.
    pub saved_at: Snapshot,
    /// The attempt that saved it.
    pub attempt: Attempt,
    /// How many rows it had.
    pub rows: u32,
    /// The times that they spanned.
    pub times: Option<TimeSpan>,
    /// A hash of the identity of the batch that has taken its place, if one has, or [`Self::NO_REPLACEMENT`].
    pub replacement: Option<NonZeroU64>,
}

impl Tombstone {
    /// The replacement of a batch whose rows are known to be gone. In a backup, a batch without any may also be
    /// one that an update from before version 11 has truncated, and whose rows count on in other batches.
    pub const NO_REPLACEMENT: NonZeroU64 = NonZeroU64::MIN;

    /// The tombstone of a batch. The ledger sets its snapshot when it records it.
    pub fn of(entry: Entry, replacement: Option<NonZeroU64>) -> Self {
        let Entry { batch, snapshot, attempt, rows, zone_map: ZoneMap { times, .. }, .. } = entry;
        Self { batch, snapshot, saved_at: snapshot, attempt, rows, times, replacement }
    }

    /// The snapshot and the attempt, which together tell its batch from all others of the shard.
    pub fn position(&self) -> (Snapshot, Attempt) {
        (self.saved_at, self.attempt)
    }

    /// A zone map of the batch's rows. A tombstone outlasts their erasure, so it has no keys.
    pub fn zone_map(&self) -> ZoneMap {
        ZoneMap { times: self.times, keys: KeySet::Any }
    }
}

/// The `WHERE` of a `DELETE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predicate {
    /// An encoded fragment with this filter. It names columns by position and never reads the clock.
    pub fragment: Vec<u8>,
    /// No row outside it matches. A row without a time can match only if it has [`TimeSpan::ALL`].
    pub zone_map: ZoneMap,
    /// If the `DELETE` has found out, the only partitions in which it takes rows. No other hears of it.
    pub partitions: Option<BTreeSet<PartitionId>>,
    /// Whether it is the ledger's own, and has no fragment. It then matches all rows with the zone map's
    /// times, which have expired.
    pub is_expiry: bool,
}

impl Predicate {
    /// One that may match in any partition.
    pub fn new(fragment: Vec<u8>, zone_map: ZoneMap) -> Self {
        Self { fragment, zone_map, partitions: None, is_expiry: false }
    }

    /// The one that matches the rows below a watermark, in some partitions.
    pub fn expired(watermark: RetentionWatermark, partitions: BTreeSet<PartitionId>) -> Self {
        let zone_map = ZoneMap { times: Some(watermark.times_below()), keys: KeySet::Any };
        Self { fragment: Vec::new(), zone_map, partitions: Some(partitions), is_expiry: true }
    }

    /// Whether some row within a zone map may match.
    pub fn may_match(&self, rows: &ZoneMap) -> bool {
        let times = self.zone_map.times.zip(rows.times);
        times.is_none_or(|(ours, theirs)| ours.overlaps(theirs))
            && self.zone_map.keys.overlaps(&rows.keys)
    }

    /// Whether some row may match both.
    pub fn may_overlap(&self, other: &Self) -> bool {
        let both = self.partitions.as_ref().zip(other.partitions.as_ref());
        self.may_match(&other.zone_map)
            && both.is_none_or(|(ours, theirs)| !ours.is_disjoint(theirs))
    }
}

/// A `DELETE` or a `TRUNCATE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The first snapshot that does without the rows.
    pub snapshot: Snapshot,
    /// They are rows of the batches through this earlier snapshot, at which a `DELETE` has counted
    /// them. For a `TRUNCATE` it is the one just before its own.
    pub through: Snapshot,
    /// Without one, all those rows are removed.
    pub predicate: Option<Predicate>,
}

impl Deletion {
    /// The only partitions from which it takes rows, if those are known.
    pub fn partitions(&self) -> Option<&BTreeSet<PartitionId>> {
        self.predicate.as_ref()?.partitions.as_ref()
    }

    /// Whether it may take rows from a partition.
    pub fn concerns(&self, partition: PartitionId) -> bool {
        self.partitions().is_none_or(|partitions| partitions.contains(&partition))
    }

    /// A zone map of the rows that it may remove.
    pub fn zone_map(&self) -> ZoneMap {
        self.predicate.as_ref().map_or(ZoneMap::EVERYTHING, |predicate| predicate.zone_map.clone())
    }
}

impl ZoneMap {
    /// The zone map of rows of which nothing is known.
    pub const EVERYTHING: Self = Self { times: Some(TimeSpan::ALL), keys: KeySet::Any };
}

/// One table's removals, apart from its tombstones, and how far their erasure has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removals {
    /// The snapshot of the last change to this.
    pub version: Snapshot,
    /// The same, leaving aside the deletions that name their partitions.
    pub common_version: Snapshot,
    /// The deletions after `erased`, oldest first. Older ones are forgotten, since a predicate may
    /// spell out the very value that was to be erased.
    pub deletions: Vec<Arc<Deletion>>,
    /// The last `TRUNCATE` among those that are forgotten.
    pub truncated: Snapshot,
    /// If there are tombstones after `erased`, a snapshot that they all come after.
    pub tombstones_after: Option<Snapshot>,
    /// The last removal that the next erasure will take in, and when that was decided, in
    /// microseconds since 1970.
    pub scheduled: Option<(Snapshot, i64)>,
    /// Workers erase the rows of all removals through this snapshot.
    pub erasing: Snapshot,
    /// The snapshot at which any of them were last told to.
    pub erasing_since: Snapshot,
    /// Every worker has erased the rows of all removals through this snapshot.
    pub erased: Snapshot,
    /// The snapshot at which a predicate was last forgotten. From version 11 on it is the end of that round,
    /// and the trims of expired rows do not count.
    pub forgotten_at: Option<Snapshot>,
    /// The same of a predicate or a `cluster_by` value. Every replica of the ledger erases its log
    /// and checkpoint through there, since they have those too.
    pub log_erasing: Option<Snapshot>,
    /// Until all have done so, the last removal before those whose values they may still have.
    pub lingering_after: Option<Snapshot>,
    /// The partitions that erase only through an earlier snapshot than `erasing`, since they have yet to say
    /// which rows the later removals take.
    #[serde(default, with = "crate::since_v12")]
    pub held_back: BTreeMap<PartitionId, Snapshot>,
}

impl Removals {
    /// The deletions that took effect in a span, unless they are forgotten.
    pub fn deletions_in(&self, span: Span) -> impl Iterator<Item = &Arc<Deletion>> {
        self.deletions.iter().filter(move |deletion| span.contains(deletion.snapshot))
    }

    /// A snapshot through `at` after which nothing happened that a partition's workers must know of.
    pub fn version_for(&self, partition: PartitionId, at: Snapshot) -> Snapshot {
        let newer = self.deletions.iter().rev().take_while(|it| self.common_version < it.snapshot);
        let mut own = newer.filter(|it| it.snapshot <= at && it.concerns(partition));
        own.next().map_or(self.common_version.min(at), |deletion| deletion.snapshot)
    }

    /// A copy with only some of the deletions.
    pub fn with_only(&self, is_kept: impl Fn(&Deletion) -> bool) -> Self {
        Self {
            deletions: self.deletions.iter().filter(|it| is_kept(it)).cloned().collect(),
            held_back: self.held_back.clone(),
            ..*self
        }
    }

    /// The snapshot through which a partition's workers erase.
    pub fn erasing_in(&self, partition: PartitionId) -> Snapshot {
        self.held_back.get(&partition).copied().unwrap_or(self.erasing)
    }

    /// What a partition's workers act on.
    pub fn for_partition(&self, partition: PartitionId) -> Self {
        Self { erasing: self.erasing_in(partition), ..self.with_only(|it| it.concerns(partition)) }
    }

    /// The snapshot through which no node has a removed row, nor the predicate that removed it.
    pub fn erased_everywhere(&self) -> Snapshot {
        self.lingering_after.unwrap_or(self.erased)
    }

    /// Whether a batch that counts at a snapshot may have lost some of its rows to a `DELETE`.
    pub fn may_have_trimmed(&self, at: Snapshot) -> bool {
        let since = Span { after: self.last_truncation(at), through: at };
        self.forgotten_at > Some(since.after) || self.deletions_in(since).next().is_some()
    }

    /// Whether a `DELETE` may have taken rows from a batch with this snapshot and zone map. A trim of
    /// expired rows is none, since the batch would be saved again without those.
    pub fn may_have_matched(&self, batch: Snapshot, zone_map: &ZoneMap) -> bool {
        let mut later = self.deletions.iter().filter(|deletion| batch <= deletion.through);
        self.forgotten_at.is_some_and(|at| batch < at.min(self.erased))
            || later.any(|it| {
                it.predicate.as_ref().is_some_and(|it| !it.is_expiry && it.may_match(zone_map))
            })
    }

    /// The last `TRUNCATE` through a snapshot that is not before `erased`.
    pub fn last_truncation(&self, at: Snapshot) -> Snapshot {
        let truncations = self.deletions_in(Span::through(at)).filter(|it| it.predicate.is_none());
        truncations.last().map_or(self.truncated, |deletion| deletion.snapshot)
    }
}
