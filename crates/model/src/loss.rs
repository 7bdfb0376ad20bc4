//! Batches that an operator has given up, because every copy of them was destroyed.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Attempt, PartitionId, RetentionWatermark, Snapshot, Span, WriterId, ZoneMap};

/// A number of batches, and of their rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// How many batches.
    pub batches: u64,
    /// How many rows they have.
    pub rows: u64,
}

impl Amount {
    /// One batch with so many rows.
    pub fn of_batch(rows: u32) -> Self {
        Self { batches: 1, rows: rows.into() }
    }

    fn less(self, other: Self) -> Self {
        Self {
            batches: self.batches.saturating_sub(other.batches),
            rows: self.rows.saturating_sub(other.rows),
        }
    }
}

impl std::ops::AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        self.batches += other.batches;
        self.rows += other.rows;
    }
}

impl std::ops::SubAssign for Amount {
    fn sub_assign(&mut self, other: Self) {
        self.batches -= other.batches;
        self.rows -= other.rows;
    }
}

impl std::iter::Sum for Amount {
    fn sum<All: Iterator<Item = Self>>(amounts: All) -> Self {
        let mut total = Self::default();
        amounts.for_each(|amount| total += amount);
        total
    }
}

/// Some batches of one shard that no longer count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Where they were.
    pub partition: PartitionId,
    /// The first snapshot that does without them.
    pub snapshot: Snapshot,
    /// Every batch that was first held by a snapshot in one of these spans is lost. They are sorted.
    pub spans: Vec<Span>,
    /// So are these, each with its rows and the highest watermark that it would have outlasted.
    pub singles: BTreeMap<(Snapshot, Attempt), (u32, RetentionWatermark)>,
    /// All of them, by the highest watermark that they would have outlasted. None is in an earlier
    /// loss.
    pub ttl_buckets: BTreeMap<RetentionWatermark, Amount>,
    /// The times and `cluster_by` values that they lay within.
    pub zone_map: ZoneMap,
    /// Those of the TTL buckets' batches that had been retracted or truncated before they were
    /// lost.
    pub removed: BTreeMap<RetentionWatermark, Amount>,
    /// The epochs of tombstones whose manifests are lost too. All their batches are given up.
    pub tombstone_spans: Vec<Span>,
}

impl Loss {
    /// The partition of a loss that came with a backup. Answers name it, but no shard has its batches.
    pub const BEFORE_RESTORE: PartitionId = PartitionId(u32::MAX);
    /// The partition of a loss that stands for entries which the ledger has forgotten.
    pub const FORGOTTEN: PartitionId = PartitionId(u32::MAX - 1);

    /// Whether the ledger has forgotten entries, so that nobody knows what is lost, if anything.
    pub fn is_of_unknown_size(&self) -> bool {
        self.ttl_buckets.is_empty() && !self.is_correction()
    }

    /// Whether it loses nothing, and only records that a replica had wrong rows. Like any loss, it voids
    /// all that was worked out from its shard.
    pub fn is_correction(&self) -> bool {
        self.partition < Self::FORGOTTEN
            && self.ttl_buckets.is_empty()
            && self.spans.is_empty()
            && self.singles.is_empty()
            && self.tombstone_spans.is_empty()
    }

    /// Whether it has batches that some shard had.
    pub fn takes_from_a_shard(&self) -> bool {
        self.partition < Self::FORGOTTEN && !self.ttl_buckets.is_empty()
    }

    /// Whether it has the batch that this attempt committed at this snapshot.
    pub fn has(&self, snapshot: Snapshot, attempt: Attempt) -> bool {
        self.has_all_of(snapshot) || self.singles.contains_key(&(snapshot, attempt))
    }

    /// Whether one of its spans has this snapshot.
    pub fn has_all_of(&self, snapshot: Snapshot) -> bool {
        self.span_with(snapshot).is_some()
    }

    /// That span.
    pub fn span_with(&self, snapshot: Snapshot) -> Option<Span> {
        let next = self.spans.get(self.spans.partition_point(|span| span.through < snapshot));
        next.copied().filter(|span| span.contains(snapshot))
    }

    /// Whether some of its batches may lie in a span.
    pub fn touches(&self, span: Span) -> bool {
        let next = self.spans.get(self.spans.partition_point(|it| it.through <= span.after));
        let last_attempt = Attempt { writer: WriterId(u64::MAX), serial: u64::MAX };
        let mut singles = self.singles.range((Excluded((span.after, last_attempt)), Unbounded));
        next.is_some_and(|next| next.after < span.through)
            || singles.next().is_some_and(|((snapshot, _), _)| *snapshot <= span.through)
    }

    /// Those of its batches that would not have expired under a watermark.
    pub fn amount(&self, watermark: RetentionWatermark) -> Amount {
        self.ttl_buckets.range(watermark..).map(|(_, amount)| *amount).sum()
    }

    /// The same, of those that had been removed already.
    pub fn removed_amount(&self, watermark: RetentionWatermark) -> Amount {
        self.removed.range(watermark..).map(|(_, amount)| *amount).sum()
    }

    /// The TTL buckets without the batches that had been removed already.
    pub fn counted_ttl_buckets(&self) -> BTreeMap<RetentionWatermark, Amount> {
        let counted = |(&watermark, all): (&RetentionWatermark, &Amount)| {
            (watermark, all.less(self.removed.get(&watermark).copied().unwrap_or_default()))
        };
        self.ttl_buckets.iter().map(counted).collect()
    }

    /// The amount of those that still counted. That is what answers lack.
    pub fn counted_amount(&self, watermark: RetentionWatermark) -> Amount {
        if self.partition != Self::BEFORE_RESTORE {
            return self.amount(watermark).less(self.removed_amount(watermark));
        }
        let counted =
            self.ttl_buckets.iter().filter(|&(&key, _)| watermark <= self.restored_end(key));
        counted.map(|(_, amount)| *amount).sum()
    }

    /// The key of a restored TTL bucket with this newest time. No watermark waits for such a TTL
    /// bucket, so it goes by its end. Watermarks are whole seconds, so an odd key tells an end from
    /// the beginning that older backups have, and is passed by the same watermarks as the time.
    pub fn restored_key(newest: RetentionWatermark) -> RetentionWatermark {
        RetentionWatermark(newest.0 | 1)
    }

    /// Of a TTL bucket that is known only by its beginning, nothing outlasts that day.
    fn restored_end(&self, key: RetentionWatermark) -> RetentionWatermark {
        match self.zone_map.times {
            Some(times) if key != Self::restored_key(key) => key.max(RetentionWatermark(
                times.last.min(RetentionWatermark::over(key.0, Duration::MAX).0 - 1),
            )),
            _ => key,
        }
    }
}
