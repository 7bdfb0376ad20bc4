//! Counts the batches of TTL buckets again that are too wide for a retention that has been
//! shortened.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use tallyfold_model::{Amount, Loss, Result, RetentionWatermark, Shard, Span, Table};

use super::{Mark, View};
use crate::rules::{Command, LossTtlBuckets, Split, Tally, TtlBuckets};

/// Batches that are due more than so many retentions later stay in one TTL bucket, which is split
/// when its time comes. So a split makes at most a thousand TTL buckets of each shard.
const RETENTIONS_AHEAD: u32 = 8;

impl View {
    /// What lets a table's limit rise to where it belongs at the time `now`, if a split does.
    pub fn split(&self, table: &Table, now: i64) -> Result<Option<Command>> {
        let Some(retention) = table.spec.retention else { return Ok(None) };
        let limit = RetentionWatermark::at(now, retention);
        let farthest = RetentionWatermark(limit.due(retention.saturating_mul(RETENTIONS_AHEAD)));
        let (mut shards, mut losses) = (Vec::new(), LossTtlBuckets::new());
        for id in [table.id, table.id.tombstones()] {
            for status in self.head.state.statuses(id)? {
                let Some((watermarks, wide)) = status.cut_by(limit) else { continue };
                let shard = Shard { table: id, partition: status.partition };
                let ttl_bucket_of = |outlasts: RetentionWatermark| match outlasts < limit {
                    true => *watermarks.start(),
                    false => RetentionWatermark::under(outlasts.min(farthest).0, retention),
                };
                let is_cut = |loss: &Loss| {
                    (table.id, loss.partition) == (id, shard.partition)
                        && loss.ttl_buckets.range(watermarks.clone()).next().is_some()
                };
                let cut = Vec::from_iter(table.losses.iter().enumerate().filter(|it| is_cut(it.1)));
                let (mut narrow, mut marks) = (TtlBuckets::new(), Vec::new());
                let add = |mark @ Mark { snapshot, rows, outlasts }| {
                    let time = RetentionWatermark::over(outlasts.0, Duration::ZERO).0 - 1;
                    let one = Tally::of_batch(snapshot, rows, time);
                    narrow.entry(ttl_bucket_of(outlasts)).or_default().add(one);
                    marks.extend((!cut.is_empty()).then_some(mark));
                };
                self.visit_marks(table, shard, &watermarks, add)?;
                if total(&wide) != total(&narrow) {
                    return Ok(None);
                }
                // A loss must expire with its batches.
                for (nth, loss) in cut {
                    let recounted = recount(loss, &watermarks, &mut marks, ttl_bucket_of);
                    let Some(ttl_buckets) = recounted else { return Ok(None) };
                    losses.insert(nth, ttl_buckets);
                }
                shards.push((shard, wide, narrow));
            }
        }
        let split = Split { table: table.id, basis: self.head.snapshot(), shards };
        Ok((!split.shards.is_empty()).then_some(Command::SplitWithLosses(split, losses)))
    }

    /// Visits a shard's batches that outlast one of some watermarks.
    fn visit_marks(
        &self,
        table: &Table,
        shard: Shard,
        watermarks: &RangeInclusive<RetentionWatermark>,
        mut visit: impl FnMut(Mark),
    ) -> Result<()> {
        let is_within = |mark: &Mark| watermarks.contains(&mark.outlasts);
        let all = Span::through(self.head.snapshot());
        for epoch in self.epochs(shard, all) {
            let epoch = epoch?;
            if *watermarks.start() <= epoch.last_expiry && epoch.first_expiry <= *watermarks.end() {
                let timeline = self.timeline(shard, &epoch)?;
                timeline.marks.into_iter().filter(is_within).for_each(&mut visit);
            }
        }
        for record in
            self.records(shard, Span { after: self.head.state.seals(shard).closed, ..all })
        {
            let mark = Mark::of(table, &record?.entry);
            if is_within(&mark) {
                visit(mark);
            }
        }
        Ok(())
    }
}

/// A loss's TTL buckets, with narrow ones in place of those at some watermarks, if its batches are
/// all found among the marks. It takes them out of those, since a later loss's spans may have them
/// again.
fn recount(
    loss: &Loss,
    watermarks: &RangeInclusive<RetentionWatermark>,
    marks: &mut Vec<Mark>,
    ttl_bucket_of: impl Fn(RetentionWatermark) -> RetentionWatermark,
) -> Option<BTreeMap<RetentionWatermark, Amount>> {
    // Only tombstones, which may be lost too, say which of its batches had been removed.
    if loss.removed.range(watermarks.clone()).next().is_some() {
        return None;
    }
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
    if marks.iter().any(may_be_the_one) {
        return None;
    }
    let mut ttl_buckets = loss.ttl_buckets.clone();
    let wide: Amount = ttl_buckets.extract_if(watermarks.clone(), |_, _| true).map(|it| it.1).sum();
    for mark in &lost {
        *ttl_buckets.entry(ttl_bucket_of(mark.outlasts)).or_default() +=
            Amount::of_batch(mark.rows);
    }
    (wide == lost.iter().map(|mark| Amount::of_batch(mark.rows)).sum()).then_some(ttl_buckets)
}

/// The batches and the rows.
fn total(ttl_buckets: &TtlBuckets) -> (u64, u64) {
    (ttl_buckets.values().map(|it| it.batches).sum(), ttl_buckets.values().map(|it| it.rows).sum())
}
