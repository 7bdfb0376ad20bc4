//! An updated row expires when it would have, unless its time is changed.
//!
//! Without a key, a row lives as long as its batch, and an update moves it to a new one. So the new rows
//! are sorted by the step of the retention in which their old batches end, and each step gets batches of
//! its own, whose times are widened to its end. A query cannot tell which batch a row is from, but it can
//! leave out the batches that expire below a watermark. A binary search over such queries finds each step.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, RecordBatch, UInt32Array},
    compute::{cast, take_record_batch},
    datatypes::TimestampMicrosecondType,
};
use futures::TryStreamExt;
use hashbrown::HashMap;
use tallyfold_ingest::StagedBatch;
use tallyfold_model::{ColumnType, Result, RetentionWatermark, Table, TimeSpan, Version};
use tallyfold_query::Overlay;
use tallyfold_sql::{RowSet, row_hashes};

use super::{
    held::{columns_at, too_large},
    removal::is_long,
    statement::Writer,
};

/// Only a batch without any time outlasts it.
const END_OF_TIME: RetentionWatermark = RetentionWatermark(i64::MAX);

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

/// Some rows of a table as they were before an update.
struct OldRows<'a> {
    rows: &'a RecordBatch,
    times: Vec<Option<i64>>,
    /// Of their committed columns, which are so many.
    hashes: Vec<u128>,
    width: usize,
    /// How many copies of each row have been given a lifetime. The longest are given first.
    placed: HashMap<u128, u64>,
}

impl OldRows<'_> {
    fn place(&mut self, rows: &[usize]) {
        rows.iter().for_each(|&row| *self.placed.entry(self.hashes[row]).or_default() += 1);
    }
}

impl Writer<'_> {
    /// The new forms of some rows, by their lifetimes. The old forms must not have been removed yet.
    pub(super) async fn by_lifetime(
        &self,
        old: &RecordBatch,
        new: &RecordBatch,
    ) -> Result<Vec<(Lifetime, RecordBatch)>> {
        let spec = &self.table.spec;
        let Some(time) = spec.time_column else {
            return Ok(vec![(Lifetime::OfNewBatch, new.clone())]);
        };
        let (times, new_times) = (times_in(old, time)?, times_in(new, time)?);
        // A table that has no retention may get one, which must still spare the batches without times.
        let goes_with_batch = spec.retention.is_some() && !spec.expires_by_row();
        let is_kept = |&row: &usize| {
            times[row] == new_times[row] && (goes_with_batch || times[row].is_none())
        };
        let mut unknown = Vec::from_iter((0..old.num_rows()).filter(is_kept));
        let mut lifetimes = vec![Lifetime::OfNewBatch; old.num_rows()];
        if self.had_own_rows && !unknown.is_empty() {
            let (mut own, hashes) = (self.own_lifetimes().await?, row_hashes(old.columns())?);
            unknown.retain(|&row| {
                let lifetime = own.get_mut(&hashes[row]).and_then(Vec::pop);
                lifetime.inspect(|&it| lifetimes[row] = it).is_none()
            });
        }
        if !unknown.is_empty() {
            let width = self.front.gateway.committed_width(self.table);
            let hashes = row_hashes(&old.columns()[..width])?;
            let mut old = OldRows { rows: old, times, hashes, width, placed: HashMap::new() };
            for (lifetime, rows) in self.committed_lifetimes(&mut old, unknown).await? {
                rows.into_iter().for_each(|row| lifetimes[row] = lifetime);
            }
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        lifetimes
            .into_iter()
            .zip(0..)
            .for_each(|(it, row)| groups.entry(it).or_default().push(row));
        groups.into_iter().map(|(lifetime, rows)| Ok((lifetime, rows_at(new, &rows)?))).collect()
    }

    /// The lifetime of each copy of each row that the transaction has added, by the row's hash.
    async fn own_lifetimes(&self) -> Result<HashMap<u128, Vec<Lifetime>>> {
        let mut lifetimes = HashMap::<_, Vec<_>>::new();
        for (lifetime, rows) in self.writes.pieces_of(self.table, &self.front.intake).await? {
            for hash in row_hashes(rows.columns())? {
                lifetimes.entry(hash).or_default().push(lifetime);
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
        // Workers of the former release cannot tell, so a row without a time is at least not lost.
        if !self.front.net.versions().has(Version::V11) {
            return Ok(vec![(Lifetime::Forever, timeless)]);
        }
        let [forever, mortal] = self.split(old, timeless, END_OF_TIME).await?;
        old.place(&forever);
        timed.extend(mortal);
        let ledger = &self.front.ledger;
        let shards = ledger.shards(self.table.id, ledger.applied())?;
        let all_times = shards.iter().filter_map(|it| it.zone_map.times).reduce(TimeSpan::hull);
        let mut found = match self.table.spec.retention.zip(all_times) {
            Some((retention, times)) => self.search(old, timed, retention, times).await?,
            None => Vec::new(),
        };
        found.push((Lifetime::Forever, forever));
        Ok(found)
    }

    /// Finds the step in which each row's batch ends. All the table's batches lie within `times`.
    async fn search(
        &self,
        old: &mut OldRows<'_>,
        rows: Vec<usize>,
        retention: Duration,
        times: TimeSpan,
    ) -> Result<Vec<(Lifetime, Vec<usize>)>> {
        let step_of = |time: i64| RetentionWatermark::under(time, retention).0;
        let step_after = |time: i64| RetentionWatermark::over(time, retention).0;
        let oldest = times.first.max(self.table.watermark.0);
        let (mut open, mut found) =
            (vec![(rows, step_of(oldest), step_of(times.last))], Vec::new());
        while let Some((rows, first, last)) = open.pop() {
            let own_steps = || rows.iter().map(|&row| old.times[row].map(step_of));
            // No batch ends before its own rows.
            let Some(first) = own_steps().min().map(|it| first.max(it.unwrap_or(first))) else {
                continue;
            };
            if last <= first {
                let end = (step_after(first) - 1).min(times.last);
                old.place(&rows);
                found.push((Lifetime::Until(end), rows));
                continue;
            }
            // Most batches are shorter than a step, and so end in that of their rows.
            let latest = own_steps().flatten().max().filter(|it| (first..last).contains(it));
            let pivot = step_after(latest.unwrap_or(first.midpoint(last - 1)));
            let (mut later, others): (Vec<_>, Vec<_>) =
                rows.iter().partition(|&&row| old.times[row] >= Some(pivot));
            let [outlasting, earlier] = self.split(old, others, RetentionWatermark(pivot)).await?;
            later.extend(outlasting);
            open.extend([(earlier, first, step_of(pivot - 1)), (later, pivot, last)]);
        }
        Ok(found)
    }

    /// Those of some rows whose batches outlast a watermark, and the others. Equal rows are told apart by
    /// counting them.
    async fn split(
        &self,
        old: &OldRows<'_>,
        rows: Vec<usize>,
        watermark: RetentionWatermark,
    ) -> Result<[Vec<usize>; 2]> {
        if rows.is_empty() {
            return Ok(Default::default());
        }
        let gateway = &self.front.gateway;
        let (table, sought) = (gateway.committed_table(self.table.id)?, rows_at(old.rows, &rows)?);
        let columns = match is_long(sought.columns()) {
            true => Vec::from_iter(table.spec.time_column.into_iter().chain(table.spec.cluster_by)),
            false => Vec::from_iter(0..old.width),
        };
        let listed = Arc::new(RowSet::new(&columns_at(&sought, &columns))?);
        let overlay = Overlay::default().among(&table, &columns, listed)?.outlasting(watermark);
        let mut copies =
            HashMap::<u128, u64>::from_iter(rows.iter().map(|&row| (old.hashes[row], 0)));
        let mut found = gateway.rows(&self.request, &table, overlay, self.snapshot()).await?;
        while let Some(piece) = found.try_next().await? {
            for hash in row_hashes(&piece.columns()[..old.width])? {
                copies.entry(hash).and_modify(|count| *count += 1);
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
}

fn times_in(rows: &RecordBatch, column: usize) -> Result<Vec<Option<i64>>> {
    let times = cast(rows.column(column), &ColumnType::Timestamp.arrow()).map_err(too_large)?;
    Ok(times.as_primitive::<TimestampMicrosecondType>().iter().collect())
}

fn rows_at(rows: &RecordBatch, positions: &[usize]) -> Result<RecordBatch> {
    let positions = UInt32Array::from_iter_values(positions.iter().map(|&row| row as u32));
    take_record_batch(rows, &positions).map_err(too_large)
}
