//! An updated row expires when it would have, unless its time is changed.
//!
//! Without a key, a row lives as long as its batch, and an update moves it to a new one. Rows whose
//! [origins](super::origins) are traced take the last times of their batches. The others
//! are sorted by the step of the retention in which their old batches end, and each step gets batches of
//! its own, whose times are widened to its last. The ledger knows what the batches of each step span, which
//! places most rows. A query cannot tell which batch one of the others is from, but it can leave out the
//! batches that expire below a watermark. A binary search over such queries finds their steps.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use arrow::{
    array::{AsArray, RecordBatch, UInt32Array},
    compute::{cast, take_record_batch},
    datatypes::TimestampMicrosecondType,
};
use futures::{StreamExt, TryStreamExt};
use hashbrown::HashMap;
use tallyfold_ingest::StagedBatch;
use tallyfold_model::{ColumnType, Result, RetentionWatermark, Table, TimeSpan};
use tallyfold_query::Overlay;
use tallyfold_sql::{RowSet, row_hashes};

use super::{
    held::{columns_at, too_large},
    late_rows::{Hashes, LateRows, count_copies},
    removal::is_long,
    statement::Writer,
};

/// Only a batch without any time outlasts it.
const END_OF_TIME: RetentionWatermark = RetentionWatermark(i64::MAX);
/// A table without a retention pays for no more batches than this in one transaction, which is 22 years of days.
const MOST_BATCHES_WITHOUT_RETENTION: usize = 8192;
/// Beyond those, it still pays for this many for each chunk of updated rows.
const MOST_STEPS_WITHOUT_RETENTION: usize = 32;

/// When some rows of a transaction expire. Rows that differ in this share no batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lifetime {
    /// With the newest row of whichever batch they come to be in, as inserted rows do.
    OfNewBatch,
    /// With a row of this time.
    Until(i64),
    /// They have no time, and are from a batch that had none.
    Forever,
}

impl Lifetime {
    pub fn of(batch: &StagedBatch, table: &Table) -> Self {
        let is_timeless = batch.commits().all(|it| it.zone_map.times.is_none());
        match batch.lasts_until() {
            Some(time) => Self::Until(time),
            None if is_timeless && !table.is_keyed() && table.spec.time_column.is_some() => {
                Self::Forever
            }
            None => Self::OfNewBatch,
        }
    }

    /// The time that its batches must take in.
    pub fn last_time(self) -> Option<i64> {
        if let Self::Until(time) = self { Some(time) } else { None }
    }
}

/// The batches of a table that end within one step of its retention.
#[derive(Clone, Copy)]
struct Cohort {
    /// The highest watermark that they outlast.
    step: RetentionWatermark,
    times: TimeSpan,
}

/// Some rows of a table as they were before an update.
struct OldRows<'a> {
    rows: &'a RecordBatch,
    times: Vec<Option<i64>>,
    /// Of their committed columns, which are so many.
    hashes: Vec<u128>,
    width: usize,
    /// How many copies of each row have been given a lifetime. The longest are given first.
    placed: HashMap<u128, u64>,
    /// Those of the statement, unless its rows are so few that it has no use for them.
    late_rows: Option<LateRows>,
}

impl OldRows<'_> {
    fn place(&mut self, rows: &[usize]) {
        rows.iter().for_each(|&row| *self.placed.entry(self.hashes[row]).or_default() += 1);
    }

    /// Those of some cohorts that meet the span of the rows at some positions.
    fn meeting(&self, rows: &[usize], cohorts: &[Cohort]) -> Vec<Cohort> {
        let span_of = |&row: &usize| {
            self.times[row].map_or(TimeSpan::ALL, |it| TimeSpan { first: it, last: it })
        };
        let span = rows.iter().map(span_of).reduce(TimeSpan::hull);
        cohorts
            .iter()
            .filter(|it| span.is_some_and(|span| span.overlaps(it.times)))
            .copied()
            .collect()
    }
}

impl Writer<'_> {
    /// The lifetime of each of some rows in its new form, given those of the old forms that are known.
    pub(super) async fn lifetimes(
        &mut self,
        old: &RecordBatch,
        new: &RecordBatch,
        known: &[Option<Lifetime>],
    ) -> Result<Vec<Lifetime>> {
        let spec = &self.table.spec;
        let mut lifetimes = vec![Lifetime::OfNewBatch; old.num_rows()];
        let Some(time) = spec.time_column else { return Ok(lifetimes) };
        let (times, new_times) = (times_in(old, time)?, times_in(new, time)?);
        // That holds without a retention too, since the table may get one.
        let goes_with_batch = !spec.expires_by_row();
        let is_kept = |&row: &usize| {
            times[row] == new_times[row] && (goes_with_batch || times[row].is_none())
        };
        let mut unknown = Vec::from_iter((0..old.num_rows()).filter(is_kept));
        // A row may still count though a new batch that ended with it would be too old.
        let limit = self.table.limit.0;
        for row in
            (0..old.num_rows()).filter(|&row| !goes_with_batch && times[row] == new_times[row])
        {
            if times[row].is_some_and(|time| time < limit) {
                lifetimes[row] = Lifetime::Until(limit);
            }
        }
        unknown.retain(|&row| known[row].inspect(|&it| lifetimes[row] = it).is_none());
        if !unknown.is_empty() {
            let width = self.front.gateway.committed_width(self.table);
            let hashes = row_hashes(&old.columns()[..width])?;
            let late_rows = is_long(old.columns()).then(|| std::mem::take(&mut self.late_rows));
            let mut old =
                OldRows { rows: old, times, hashes, width, placed: HashMap::new(), late_rows };
            for (lifetime, rows) in self.committed_lifetimes(&mut old, unknown).await? {
                rows.into_iter().for_each(|row| lifetimes[row] = lifetime);
            }
            if let Some(late_rows) = old.late_rows {
                self.late_rows = late_rows;
            }
        }
        Ok(lifetimes)
    }

    /// Sorts the rows at some positions by their lifetimes. It leaves out those that it cannot place.
    async fn committed_lifetimes(
        &self,
        old: &mut OldRows<'_>,
        rows: Vec<usize>,
    ) -> Result<Vec<(Lifetime, Vec<usize>)>> {
        let (timeless, mut timed): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|&row| old.times[row].is_none());
        let [forever, mortal] = self.split(old, timeless, END_OF_TIME).await?;
        old.place(&forever);
        timed.extend(mortal);
        let retention = self.table.spec.retention;
        let step_of = |time| RetentionWatermark::under(time, retention.unwrap_or(Duration::MAX));
        let own_steps = BTreeSet::from_iter(timed.iter().map(|&row| old.times[row].map(step_of)));
        let cohorts = self.cohorts();
        let batches = self.writes.batches().with_lineages
            + old.meeting(&timed, &cohorts).len().min(timed.len());
        let are_too_many = batches > MOST_BATCHES_WITHOUT_RETENTION
            && own_steps.len() > MOST_STEPS_WITHOUT_RETENTION;
        let mut found = if retention.is_none() && are_too_many {
            // They all get the longest of their lifetimes, so that none is lost.
            let last = old.meeting(&timed, &cohorts).pop();
            Vec::from_iter(last.map(|it| (Lifetime::Until(it.times.last), timed)))
        } else {
            self.search(old, timed, cohorts).await?
        };
        found.push((Lifetime::Forever, forever));
        Ok(found)
    }

    /// Those of the table, from the first to expire to the last.
    fn cohorts(&self) -> Vec<Cohort> {
        let retention = self.table.spec.retention.unwrap_or(Duration::MAX);
        let mut steps = BTreeMap::<_, TimeSpan>::new();
        for (ttl_bucket, times) in self.front.ledger.ttl_buckets(self.table.id) {
            // A bucket from the time of a longer retention has several steps.
            let first_end = ttl_bucket.max(self.table.watermark).0.min(times.last);
            let mut step = RetentionWatermark::under(first_end, retention);
            while step.0 <= times.last {
                let next = RetentionWatermark::over(step.0, retention);
                let times = TimeSpan { last: times.last.min(next.0 - 1), ..times };
                if times.first <= times.last {
                    steps.entry(step).and_modify(|it| *it = it.hull(times)).or_insert(times);
                }
                step = next;
            }
        }
        steps.into_iter().map(|(step, times)| Cohort { step, times }).collect()
    }

    /// Finds the cohort of each row's batch.
    async fn search(
        &self,
        old: &mut OldRows<'_>,
        rows: Vec<usize>,
        cohorts: Vec<Cohort>,
    ) -> Result<Vec<(Lifetime, Vec<usize>)>> {
        let (mut open, mut found) = (vec![(rows, cohorts)], BTreeMap::<_, Vec<_>>::new());
        let mut is_first = true;
        while let Some((rows, cohorts)) = open.pop() {
            let cohorts = old.meeting(&rows, &cohorts);
            // For each cohort, the oldest time in it or in any later one.
            let mut oldest = Vec::from_iter(cohorts.iter().map(|it| it.times.first));
            (1..oldest.len()).rev().for_each(|at| oldest[at - 1] = oldest[at - 1].min(oldest[at]));
            let candidates = |time: Option<i64>| {
                time.map_or(0..cohorts.len(), |time| {
                    cohorts.partition_point(|it| it.times.last < time)
                        ..oldest.partition_point(|&it| it <= time)
                })
            };
            let mut unsure = Vec::new();
            for row in rows {
                match candidates(old.times[row]) {
                    several if several.len() > 1 => unsure.push((row, several)),
                    none if none.is_empty() => {}
                    one => {
                        old.place(&[row]);
                        let lifetime = Lifetime::Until(cohorts[one.start].times.last);
                        found.entry(lifetime).or_default().push(row);
                    }
                }
            }
            // Most batches are shorter than a step, and so end in that of their rows.
            let Some(latest) = unsure.iter().map(|(_, it)| it.start).max() else { continue };
            // So one query often settles all. The first may instead set one late batch apart that reaches far back.
            let late = (1..cohorts.len())
                .rfind(|&at| cohorts[at].times.first < cohorts[at - 1].times.first);
            let after_rows = Some(latest + 1).filter(|it| it + 1 < cohorts.len());
            let pivot = after_rows
                .or(late.filter(|_| std::mem::take(&mut is_first)))
                .unwrap_or(cohorts.len() / 2);
            let [mut earlier, mut either, mut later] = [const { Vec::new() }; 3];
            for (row, candidates) in unsure {
                match candidates {
                    _ if candidates.end <= pivot => earlier.push(row),
                    _ if pivot <= candidates.start => later.push(row),
                    _ => either.push(row),
                }
            }
            let [outlasting, others] = self.split(old, either, cohorts[pivot].step).await?;
            later.extend(outlasting);
            earlier.extend(others);
            open.extend([(earlier, cohorts[..pivot].to_vec()), (later, cohorts[pivot..].to_vec())]);
        }
        Ok(found.into_iter().collect())
    }

    /// Those of some rows whose batches outlast a watermark, and the others. Equal rows are told apart by
    /// counting them.
    async fn split(
        &self,
        old: &mut OldRows<'_>,
        rows: Vec<usize>,
        watermark: RetentionWatermark,
    ) -> Result<[Vec<usize>; 2]> {
        if rows.is_empty() {
            return Ok(Default::default());
        }
        let (table, width) = (self.front.gateway.committed_table(self.table.id)?, old.width);
        let outlasting = Overlay::default().outlasting(watermark);
        let mut copies =
            HashMap::<u128, u64>::from_iter(rows.iter().map(|&row| (old.hashes[row], 0)));
        let are_below = rows.iter().all(|&row| old.times[row].is_some_and(|it| it < watermark.0));
        // It must be lazy, since no date is as late as the end of time.
        let all_below = Box::pin(async {
            self.hashes(&table, outlasting.clone().below(&table, watermark)?, width).await
        });
        if let Some(late_rows) = old.late_rows.as_mut().filter(|_| are_below)
            && let Some(hashes) = late_rows.at(watermark, all_below, &self.front.sandboxed).await?
        {
            count_copies(&mut copies, hashes);
        } else {
            let sought = rows_at(old.rows, &rows)?;
            let columns = match is_long(sought.columns()) {
                true => {
                    Vec::from_iter(table.spec.time_column.into_iter().chain(table.spec.cluster_by))
                }
                false => Vec::from_iter(0..width),
            };
            let listed = Arc::new(RowSet::new(&columns_at(&sought, &columns))?);
            let mut found = self
                .hashes(&table, outlasting.clone().among(&table, &columns, listed)?, width)
                .await?;
            while let Some(hashes) = found.try_next().await? {
                count_copies(&mut copies, &hashes);
            }
        }
        for (hash, count) in &mut copies {
            *count = count.saturating_sub(old.placed.get(hash).copied().unwrap_or(0));
        }
        let (outlasting, others) = rows.into_iter().partition(|&row| {
            let left = copies.entry(old.hashes[row]).or_default();
            left.checked_sub(1).map(|fewer| *left = fewer).is_some()
        });
        Ok([outlasting, others])
    }

    /// The hashes of the first columns of the committed rows that an overlay leaves.
    async fn hashes(&self, table: &Table, overlay: Overlay, width: usize) -> Result<Hashes> {
        let rows = self.front.gateway.rows(&self.request, table, overlay, self.snapshot()).await?;
        Ok(rows.map(move |rows| row_hashes(&rows?.columns()[..width])).boxed())
    }
}

fn times_in(rows: &RecordBatch, column: usize) -> Result<Vec<Option<i64>>> {
    let times = cast(rows.column(column), &ColumnType::Timestamp.arrow()).map_err(too_large)?;
    Ok(times.as_primitive::<TimestampMicrosecondType>().iter().collect())
}

pub(super) fn rows_at(rows: &RecordBatch, positions: &[usize]) -> Result<RecordBatch> {
    let positions = UInt32Array::from_iter_values(positions.iter().map(|&row| row as u32));
    take_record_batch(rows, &positions).map_err(too_large)
}
