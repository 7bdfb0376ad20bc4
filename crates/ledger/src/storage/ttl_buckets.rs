//! Counts the batches of TTL buckets again that are too wide for a retention that has been
//! shortened.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tallyfold_model::{
    Amount, LostBatches, Result, RetentionWatermark, Shard, Snapshot, Span, Table, Tombstone,
};

use super::{Mark, View};
use crate::rules::{Command, LossTtlBuckets, ShardStatus, Split, Tally, TtlBuckets};

/// Batches that are due more than so many retentions later stay in one TTL bucket, which is split
/// when its time comes. So a split makes at most a thousand TTL buckets of each shard.
const RETENTIONS_AHEAD: u32 = 8;

impl View {
    /// What lets a table's limit rise to where it belongs at the time `now`, if a split does.
    pub fn split(&self, table: &Table, now: i64) -> Result<Option<Command>> {
        let Some(retention) = table.spec.retention else { return Ok(None) };
        let limit = RetentionWatermark::at(now, retention);
        let farthest = RetentionWatermark(limit.due(retention.saturating_mul(RETENTIONS_AHEAD)));
        let (state, basis) = (&self.head.state, self.head.snapshot());
        let shard_of =
            |status: &ShardStatus| Shard { table: table.id, partition: status.partition };
        let ttl_bucket_of =
            |first: RetentionWatermark, outlasts: RetentionWatermark| match outlasts < limit {
                true => first,
                false => RetentionWatermark::under(outlasts.min(farthest).0, retention),
            };
        let add = |narrow: &mut TtlBuckets, first, Mark { snapshot, rows, outlasts }| {
            let time = RetentionWatermark::over(outlasts.0, Duration::ZERO).0 - 1;
            let one = Tally::of_batch(snapshot, rows, time);
            narrow.entry(ttl_bucket_of(first, outlasts)).or_default().add(one);
        };
        let mut split = Split { table: table.id, basis, shards: Vec::new(), retracted: Vec::new() };
        let (mut losses, mut removed) = (LossTtlBuckets::new(), LossTtlBuckets::new());
        for status in state.statuses(table.id)? {
            let Some((watermarks, wide)) = status.cut_by(limit) else { continue };
            let (shard, first) = (shard_of(status), *watermarks.start());
            let is_cut = |loss: &LostBatches| {
                loss.partition == shard.partition
                    && loss.ttl_buckets.range(watermarks.clone()).next().is_some()
            };
            let all =
                table.losses.iter().enumerate().filter_map(|(nth, it)| Some((nth, it.batches()?)));
            let cut = Vec::from_iter(all.filter(|(_, loss)| is_cut(loss)));
            let (mut narrow, mut marks) = (TtlBuckets::new(), Vec::new());
            self.visit_marks(table, shard, &watermarks, |mark| {
                add(&mut narrow, first, mark);
                marks.extend((!cut.is_empty()).then_some(mark));
            })?;
            // A loss must expire with its batches.
            for (nth, loss) in cut {
                let Some(lost) = take_marks(loss, &watermarks, &mut marks) else { return Ok(None) };
                let narrowed = |wide, marks: &[Mark]| {
                    recount(wide, &watermarks, marks, |it| ttl_bucket_of(first, it))
                };
                let retracted = self.retracted_among(shard, loss)?;
                let of_removed = self.emptyings_before(table, loss).find_map(|emptied| {
                    let earlier = lost.iter().filter(|it| it.snapshot < emptied);
                    let later = retracted.iter().filter(|it| emptied <= it.snapshot);
                    narrowed(&loss.removed, &Vec::from_iter(earlier.chain(later).copied()))
                });
                let both = narrowed(&loss.ttl_buckets, &lost).zip(of_removed);
                let Some((of_all, of_removed)) = both else { return Ok(None) };
                losses.insert(nth, of_all);
                removed.extend((of_removed != loss.removed).then_some((nth, of_removed)));
            }
            split.shards.push((shard, wide, narrow));
        }
        for status in state.retracted.in_table(table.id) {
            let Some((watermarks, wide)) = status.cut_by(limit) else { continue };
            let mut narrow = TtlBuckets::new();
            for record in self.live_tombstones(shard_of(status), Span::through(basis)) {
                let mark = Mark::of(table, &record?.entry);
                if watermarks.contains(&mark.outlasts) {
                    add(&mut narrow, *watermarks.start(), mark);
                }
            }
            split.retracted.push((shard_of(status), wide, narrow));
        }
        let mut all = split.shards.iter().chain(&split.retracted).peekable();
        let is_due =
            all.peek().is_some() && all.all(|(_, wide, narrow)| total(wide) == total(narrow));
        let command = match removed.is_empty() {
            true => Command::SplitWithLosses(split, losses),
            false => Command::SplitWithRemoved { split, losses, removed },
        };
        Ok(is_due.then_some(command))
    }

    /// The snapshots before which a loss may count all its batches as removed: that of the table's last
    /// truncation by then, or that of a later rewrite. The history does not say which alterations were rewrites.
    fn emptyings_before(
        &self,
        table: &Table,
        loss: &LostBatches,
    ) -> impl Iterator<Item = Snapshot> {
        let next = |&after: &Snapshot| {
            self.head
                .state
                .removals
                .truncation_after(table.id, after)
                .filter(|&it| it < loss.snapshot)
        };
        let truncated =
            std::iter::successors(Some(Snapshot::EMPTY), next).last().unwrap_or_default();
        let since = Span { after: truncated, through: loss.snapshot };
        let altered = table.history.alterations.iter().map(|it| it.snapshot);
        [truncated].into_iter().chain(altered.filter(move |&it| since.contains(it)))
    }

    /// The batches of a loss that had been retracted by then.
    fn retracted_among(&self, shard: Shard, loss: &LostBatches) -> Result<Vec<Mark>> {
        let table = &self.head.state.definitions.catalog.tables[&shard.table];
        let mut removed = Vec::new();
        for record in self.live_tombstones(shard, Span::through(loss.snapshot)) {
            let tombstone @ Tombstone { saved_at, attempt, .. } = record?.entry;
            if loss.has(saved_at, attempt) {
                removed.push(Mark::of(table, &Tombstone { snapshot: saved_at, ..tombstone }));
            }
        }
        Ok(removed)
    }

    /// Visits a shard's batches that outlast one of some watermarks.
    fn visit_marks(
        &self,
        table: &Table,
        shard: Shard,
        watermarks: &RangeInclusive<RetentionWatermark>,
        mut visit: impl FnMut(Mark),
    ) -> Result<()> {
        let is_within = |mark: &Mark| {
            watermarks.contains(&mark.outlasts)
                && table.watermark_of(mark.snapshot) <= mark.outlasts
        };
        let all = Span::through(self.head.snapshot());
        for epoch in self.epochs(shard, all) {
            let epoch = epoch?;
            // With an outline among them the totals differ, so the TTL bucket waits for that epoch's timeline.
            if *watermarks.start() <= epoch.last_expiry
                && epoch.first_expiry <= *watermarks.end()
                && let Some(timeline) = self.timeline(shard, &epoch)?
            {
                timeline.marks.into_iter().filter(is_within).for_each(&mut visit);
            }
        }
        for record in
            self.records(shard, Span { after: self.head.state.seals.of(shard).closed, ..all })
        {
            let mark = Mark::of(table, &record?.entry);
            if is_within(&mark) {
                visit(mark);
            }
        }
        Ok(())
    }
}

/// Takes a loss's batches out of the marks at some watermarks, since a later loss's spans may have them
/// again. `None` if they cannot be told from the others.
fn take_marks(
    loss: &LostBatches,
    watermarks: &RangeInclusive<RetentionWatermark>,
    marks: &mut Vec<Mark>,
) -> Option<Vec<Mark>> {
    let mut singles = BTreeMap::<_, u64>::new();
    for (&(snapshot, _), &(rows, outlasts)) in &loss.singles {
        *singles.entry((snapshot, rows, outlasts)).or_default() += 1;
    }
    let is_lost = |mark: &mut Mark| {
        let single = singles.get_mut(&(mark.snapshot, mark.rows, mark.outlasts));
        single.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
            || loss.has_all_of(mark.snapshot)
    };
    let lost = Vec::from_iter(marks.extract_if(.., is_lost));
    // Format 3 gave a single batch the watermark of its TTL bucket, which may be just that of
    // another batch.
    let may_be_the_one = |&Mark { snapshot, rows, outlasts }: &Mark| {
        let mut alike =
            singles.range((snapshot, rows, RetentionWatermark::NONE)..(snapshot, rows, outlasts));
        alike.any(|((.., watermark), _)| {
            watermarks.contains(watermark) && loss.ttl_buckets.contains_key(watermark)
        })
    };
    (!marks.iter().any(may_be_the_one)).then_some(lost)
}

/// Some TTL buckets with narrow ones in place of those at some watermarks, if the marks add up to those.
fn recount(
    ttl_buckets: &BTreeMap<RetentionWatermark, Amount>,
    watermarks: &RangeInclusive<RetentionWatermark>,
    marks: &[Mark],
    ttl_bucket_of: impl Fn(RetentionWatermark) -> RetentionWatermark,
) -> Option<BTreeMap<RetentionWatermark, Amount>> {
    let mut ttl_buckets = ttl_buckets.clone();
    let wide: Amount = ttl_buckets.extract_if(watermarks.clone(), |_, _| true).map(|it| it.1).sum();
    let marks = marks.iter().filter(|mark| watermarks.contains(&mark.outlasts));
    for mark in marks.clone() {
        *ttl_buckets.entry(ttl_bucket_of(mark.outlasts)).or_default() +=
            Amount::of_batch(mark.rows);
    }
    (wide == marks.map(|mark| Amount::of_batch(mark.rows)).sum()).then_some(ttl_buckets)
}

/// The batches and the rows.
fn total(ttl_buckets: &TtlBuckets) -> (u64, u64) {
    (ttl_buckets.values().map(|it| it.batches).sum(), ttl_buckets.values().map(|it| it.rows).sum())
}
