//! Losses: what a table has had to do without, and every later answer must know of.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{Attempt, Floor, PartitionId, RetentionWatermark, Snapshot, Span, WriterId, ZoneMap};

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

/// An event that ends a table's [generation](crate::Generation). Each has the first snapshot after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// Batches were given up, because every copy of them was destroyed.
    Batches(Arc<LostBatches>),
    /// The table was restored from a backup that had a loss. Answers name it, but no shard had its batches.
    Inherited {
        /// When it was restored.
        snapshot: Snapshot,
        /// What was lost, unless nobody knew.
        rows: Option<InheritedLoss>,
    },
    /// The ledger has forgotten entries, so nobody knows what is lost, if anything.
    Forgotten {
        /// When the operator accepted that.
        snapshot: Snapshot,
    },
    /// A replica had wrong rows. No batch is lost, but whatever was computed from the shard is void.
    Correction {
        /// When that was recorded.
        snapshot: Snapshot,
        /// The replica's partition.
        partition: PartitionId,
        /// The snapshots whose batches it is about to take from files that have missed an erasure, in order.
        #[serde(default, with = "crate::since_v12")]
        readmitted: Vec<Span>,
    },
    /// A longer retention has lowered the watermark. No batch is lost, but whatever has followed the
    /// watermark upwards is void. Only the ledger makes one, from version 11 on.
    Floor(Floor),
}

impl Loss {
    /// The first snapshot after it. Until the ledger records it, the snapshot at which it was found.
    pub fn snapshot(&self) -> Snapshot {
        match self {
            Self::Batches(lost) => lost.snapshot,
            Self::Floor(floor) => floor.through,
            Self::Inherited { snapshot, .. }
            | Self::Forgotten { snapshot }
            | Self::Correction { snapshot, .. } => *snapshot,
        }
    }

    /// The same loss, as the ledger records it at a snapshot.
    pub fn recorded_at(mut self, at: Snapshot) -> Self {
        match &mut self {
            Self::Batches(lost) => Arc::make_mut(lost).snapshot = at,
            Self::Floor(floor) => floor.through = at,
            Self::Inherited { snapshot, .. }
            | Self::Forgotten { snapshot }
            | Self::Correction { snapshot, .. } => *snapshot = at,
        }
        self
    }

    /// The partition in which it happened, if it concerns just one.
    pub fn partition(&self) -> Option<PartitionId> {
        match self {
            Self::Batches(lost) => Some(lost.partition),
            Self::Correction { partition, .. } => Some(*partition),
            Self::Inherited { .. } | Self::Forgotten { .. } | Self::Floor(_) => None,
        }
    }

    /// The batches that it takes from a shard, if any.
    pub fn batches(&self) -> Option<&Arc<LostBatches>> {
        if let Self::Batches(lost) = self { Some(lost) } else { None }
    }

    /// Stops counting those of its batches that would have expired under a watermark. Their TTL buckets stay,
    /// since a backup takes a loss without any for one of unknown size.
    pub(crate) fn write_off(&mut self, watermark: RetentionWatermark) {
        let empty = |amounts: &mut BTreeMap<RetentionWatermark, Amount>| {
            amounts.range_mut(..watermark).for_each(|(_, amount)| *amount = Amount::default());
        };
        match self {
            Self::Batches(lost) => {
                let LostBatches { ttl_buckets, removed, .. } = Arc::make_mut(lost);
                [ttl_buckets, removed].into_iter().for_each(empty);
            }
            Self::Inherited { rows: Some(lost), .. } => empty(&mut lost.until),
            _ => {}
        }
    }

    /// Whether it is a [`Self::Correction`], which no answer or backup names.
    pub fn is_correction(&self) -> bool {
        matches!(self, Self::Correction { .. })
    }

    /// Whether nobody knows how much is lost.
    pub fn is_of_unknown_size(&self) -> bool {
        matches!(self, Self::Forgotten { .. } | Self::Inherited { rows: None, .. })
    }
}

/// What a restored table knows of batches that were lost before its backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedLoss {
    /// How many there were, by the highest watermark that any of them may have outlasted.
    pub until: BTreeMap<RetentionWatermark, Amount>,
    /// The times and `cluster_by` values that they lay within.
    pub zone_map: ZoneMap,
}

impl InheritedLoss {
    /// Adds up amounts, each with the highest watermark that it may have outlasted.
    pub fn new(
        amounts: impl IntoIterator<Item = (RetentionWatermark, Amount)>,
        zone_map: ZoneMap,
    ) -> Self {
        let mut until = BTreeMap::<_, Amount>::new();
        amounts.into_iter().for_each(|(end, amount)| *until.entry(end).or_default() += amount);
        Self { until, zone_map }
    }

    /// Those of its batches that may not have expired under a watermark.
    pub fn amount(&self, watermark: RetentionWatermark) -> Amount {
        self.until.range(watermark..).map(|(_, amount)| *amount).sum()
    }
}

/// Some batches of one shard that no longer count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostBatches {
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
    /// Those of the TTL buckets' batches that had been retracted, truncated or rewritten by an `ALTER TABLE` before
    /// they were lost.
    pub removed: BTreeMap<RetentionWatermark, Amount>,
    /// The ends of those spans that are whole epochs with a sound manifest, in order. The holders keep that, since it
    /// tells whether a batch that is sent again is the same, and which came first. There are none before version 13.
    #[serde(default, with = "crate::since_v12")]
    pub manifested: Vec<Snapshot>,
    /// The [fills](crate::Fill) of so many first columns may fail on a superseded row that counts again without
    /// these batches. The ledger works it out, from version 13 on.
    #[serde(default, with = "crate::since_v12")]
    pub unproven_columns: usize,
}

impl LostBatches {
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

    /// Whether none of its batches came after a snapshot.
    pub fn were_all_saved_by(&self, at: Snapshot) -> bool {
        self.snapshot <= at || !self.touches(Span { after: at, through: self.snapshot })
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
        self.amount(watermark).less(self.removed_amount(watermark))
    }
}
