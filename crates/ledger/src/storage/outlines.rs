//! Old epochs, whose timelines the ledger has given up for outlines.
//!
//! A [timeline](super::timeline) takes five bytes a batch, which is terabytes over ten years. So a replica
//! keeps only those of each shard's newest epochs. Of an older one it keeps an [`Outline`]: how many
//! batches expire with each TTL bucket. That counts any span that has the epoch whole. For a snapshot
//! within it, the timeline is [recalled](Recalled) from the manifest. A shorter retention cuts TTL buckets, so
//! the epochs that it is about to cut get their timelines back.
//!
//! No rule reads either, so each replica decides for itself.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Amount, Entry, Error, Result, RetentionWatermark, Shard, Snapshot, Span, Table,
};

use super::{
    EpochTimeline, Mark, View, Writes, decode, encode, epochs::InMemory, fingerprint, keys,
};
use crate::{ShardStatus, rules::Epoch};

/// A look back needs one for each shard that it reads. Each takes about 10 KB.
const MOST_RECALLED: usize = 2048;

/// The batches of an epoch that expire together, each with a watermark that they outlast.
#[derive(Serialize, Deserialize)]
pub struct Outline(pub Vec<(RetentionWatermark, Amount)>);

impl Outline {
    fn of(marks: impl Iterator<Item = Mark>, status: &ShardStatus) -> Self {
        let mut by_watermark = BTreeMap::<_, Amount>::new();
        marks.for_each(|it| {
            *by_watermark.entry(it.outlasts).or_default() += Amount::of_batch(it.rows)
        });
        let mut by_bucket = BTreeMap::<_, (RetentionWatermark, Amount)>::new();
        for (outlasts, amount) in by_watermark {
            let bucket = by_bucket.entry(status.ttl_bucket_around(outlasts)).or_default();
            bucket.0 = outlasts;
            bucket.1 += amount;
        }
        Self(by_bucket.into_values().collect())
    }

    /// The rest, once some distinct batches are taken away. `None` if they cannot all be among its own.
    pub fn without(&self, marks: impl IntoIterator<Item = Mark>) -> Option<Self> {
        let mut rest = self.0.clone();
        for mark in marks {
            let bucket = rest.partition_point(|&(outlasts, _)| outlasts < mark.outlasts);
            let (_, amount) = rest.get_mut(bucket)?;
            amount.batches = amount.batches.checked_sub(1)?;
            amount.rows = amount.rows.checked_sub(mark.rows.into())?;
        }
        rest.retain(|(_, amount)| amount.batches > 0);
        Some(Self(rest))
    }

    /// Those that have not expired under a watermark.
    pub fn under(
        &self,
        watermark: RetentionWatermark,
    ) -> impl Iterator<Item = (RetentionWatermark, Amount)> {
        self.0.iter().copied().filter(move |(outlasts, _)| watermark <= *outlasts)
    }
}

/// What the views of one index keep in memory of their shards' past.
#[derive(Clone, Default)]
pub struct Recalled {
    /// Those that were last worked out from manifests, by shard and by the end of their epoch.
    marks: Arc<Mutex<VecDeque<(Shard, Snapshot, Bytes)>>>,
    pub(super) in_memory: Arc<InMemory>,
}

impl Recalled {
    pub fn put(&self, shard: Shard, epoch: &Epoch, marks: &[Mark]) {
        let bytes = EpochTimeline::encode(marks, &[], epoch.span.after);
        let mut all = self.marks.lock();
        all.truncate(MOST_RECALLED - 1);
        all.push_front((shard, epoch.span.through, bytes));
    }

    fn get(&self, shard: Shard, epoch: &Epoch) -> Option<Bytes> {
        let mut all = self.marks.lock();
        let at = all.iter().position(|it| (it.0, it.1) == (shard, epoch.span.through))?;
        let found = all.remove(at)?;
        all.push_front(found.clone());
        Some(found.2)
    }
}

/// What a replica knows of the batches of a closed epoch.
pub enum Detail {
    Marks(Vec<Mark>),
    Outline(Outline),
}

impl View {
    pub fn detail(&self, shard: Shard, epoch: &Epoch) -> Result<Detail> {
        if let Some(timeline) = self.timeline(shard, epoch)? {
            return Ok(Detail::Marks(timeline.marks));
        } else if let Some(bytes) = self.recalled.get(shard, epoch) {
            return EpochTimeline::decode_marks(epoch, &bytes).map(Detail::Marks);
        }
        self.outline(shard, epoch).map(Detail::Outline)
    }

    /// The outline of an epoch that has no timeline.
    pub fn outline(&self, shard: Shard, epoch: &Epoch) -> Result<Outline> {
        let bytes = self.index.get(&keys::outline(shard, epoch.span.through))?;
        let lost = || Error::corrupt(format!("the index has lost epoch {}", epoch.span));
        decode(&bytes.ok_or_else(lost)?)
    }

    /// The epoch that must be recalled before a shard can be counted at a snapshot, if any.
    pub fn epoch_to_recall(&self, shard: Shard, at: Snapshot) -> Result<Option<Epoch>> {
        let around = self.sealed_epochs(shard, Span { after: at.previous(), through: at }).next();
        let Some(epoch) = around.transpose()?.filter(|it| at < it.span.through) else {
            return Ok(None);
        };
        Ok(matches!(self.detail(shard, &epoch)?, Detail::Outline(_)).then_some(epoch))
    }

    /// The outlined epochs that need their timelines back, since a shorter retention is about to cut them, or since
    /// an earlier release has outlined one that a rewrite cuts.
    pub fn epochs_to_detail(&self) -> Result<Vec<(Shard, Epoch)>> {
        let (state, mut epochs) = (&self.head.state, Vec::new());
        for table in state.definitions.catalog.tables.values().filter(|it| it.has_shorter_steps()) {
            for status in state.shards.in_table(table.id) {
                let shard = Shard { table: table.id, partition: status.partition };
                let all =
                    keys::outline(shard, Snapshot::EMPTY)..keys::outline(shard, Snapshot(u64::MAX));
                for pair in self.index.range(all) {
                    let end = keys::snapshot_in(&pair?.0);
                    let epoch = self.all_epochs(shard, end.previous()).next().transpose()?;
                    if let Some(epoch) = epoch.filter(|it| self.may_be_cut(table, it))
                        && self.index.get(&keys::timeline(shard, end))?.is_none()
                    {
                        epochs.push((shard, epoch));
                    }
                }
            }
        }
        for table in state.definitions.catalog.tables.values() {
            let Some(rewritten) = table.last_rewrite() else { continue };
            for status in state.shards.in_table(table.id) {
                let shard = Shard { table: table.id, partition: status.partition };
                if let Some(epoch) =
                    self.sealed_epochs(shard, Span::only(rewritten)).next().transpose()?
                    && is_rewritten_in(table, &epoch)
                    && !table.losses_in(shard.partition).any(|loss| loss.touches(epoch.span))
                    && self.index.get(&keys::outline(shard, epoch.span.through))?.is_some()
                    && self.index.get(&keys::timeline(shard, epoch.span.through))?.is_none()
                {
                    epochs.push((shard, epoch));
                }
            }
        }
        Ok(epochs)
    }

    /// Whether an epoch was saved under a longer retention, and has batches from the day that the limit
    /// has reached. A watermark may then lie within one of its outline's TTL buckets.
    fn may_be_cut(&self, table: &Table, epoch: &Epoch) -> bool {
        let Some(kept) = table.spec.retention else { return false };
        let due = table.limit.0;
        let mut later =
            table.history.alterations.iter().filter(|it| epoch.span.after < it.snapshot);
        table.has_shorter_steps()
            && later.any(|it| it.former_retention.is_none_or(|former| kept < former))
            && RetentionWatermark::under(due, Duration::MAX)
                .max(table.watermark_of(epoch.span.through))
                <= epoch.last_expiry
            && epoch.first_expiry < RetentionWatermark::over(due, Duration::MAX)
    }

    /// Gives an epoch its timeline back. The outline stays, for a reader that has just missed the timeline.
    pub fn detail_epoch(&self, shard: Shard, epoch: &Epoch, entries: &[Entry]) -> Result<()> {
        let table = self.head.state.definitions.table(shard.table);
        // A manifest that was made again may lack batches.
        let Some(table) = table.filter(|_| entries.len() as u64 == epoch.batches) else {
            return Ok(());
        };
        let marks = Vec::from_iter(entries.iter().map(|entry| Mark::of(table, entry)));
        let fingerprints = Vec::from_iter(entries.iter().map(fingerprint));
        let timeline = EpochTimeline::encode(&marks, &fingerprints, epoch.span.after);
        self.index.write([(keys::timeline(shard, epoch.span.through), Some(timeline))].into())
    }

    /// Puts outlines in the place of some timelines of a shard's sealed epochs, which end in a span
    /// and at least `kept_batches` before its last batch. It gives the end of the last that it has looked at.
    pub(super) fn outline_epochs(
        &self,
        shard: Shard,
        Span { mut after, through }: Span,
        kept_batches: u64,
        budget: &mut usize,
    ) -> Result<Snapshot> {
        let state = &self.head.state;
        let (Some(table), Some(status)) =
            (state.definitions.table(shard.table), state.shards.of(shard))
        else {
            return Ok(after);
        };
        let (sealed, truncated) = (
            state.seals.of(shard).sealed.min(through),
            state.removals.last_truncation(shard.table),
        );
        if sealed <= after || status.batches_ever() <= kept_batches {
            return Ok(after);
        }
        let key = |snapshot: Snapshot| keys::timeline(shard, Snapshot(snapshot.0 + 1));
        let mut writes = Writes::new();
        for pair in self.index.range(key(after)..key(sealed)) {
            let (key, timeline) = pair?;
            let end = keys::snapshot_in(&key);
            let Some(epoch) = self.all_epochs(shard, end.previous()).next().transpose()? else {
                break;
            };
            if *budget == 0
                || status.batches_ever() < epoch.total_batches.saturating_add(kept_batches)
            {
                break;
            }
            after = end;
            // Every answer counts the batches before a truncation, and the others have no whole manifest.
            let must_stay = epoch.span.contains(truncated.previous())
                || is_rewritten_in(table, &epoch)
                || table.losses_in(shard.partition).any(|loss| loss.touches(epoch.span))
                || self.may_be_cut(table, &epoch)
                || self.resealing(shard, end)?.is_some();
            if !must_stay {
                let marks = EpochTimeline::decode_marks(&epoch, &timeline)?.into_iter();
                let outline = Outline::of(
                    marks.filter(|it| table.watermark_of(it.snapshot) <= it.outlasts),
                    status,
                );
                writes.insert(keys::outline(shard, end), Some(encode(&outline).into()));
                writes.insert(key, None);
                *budget = budget.saturating_sub(epoch.batches as usize / MARKS_FOR_A_RECORD + 1);
            }
        }
        self.index.write(writes).map(|()| after)
    }
}

/// Whether an epoch may have both batches and their successors, of which a loss must count only the latter.
fn is_rewritten_in(table: &Table, epoch: &Epoch) -> bool {
    table
        .last_rewrite()
        .is_some_and(|at| epoch.span.contains(at) && epoch.span.contains(at.previous()))
}

/// About so many marks are read in the time that it takes to sweep a record.
const MARKS_FOR_A_RECORD: usize = 64;
