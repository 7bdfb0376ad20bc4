//! What the clients of the keyed table saw, and which rows should have counted.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tallyfold_model::{BatchId, Snapshot};
use tallyfold_node::Listed;

use super::{FIRST_DELETED_METER, TABLE};

pub const SECOND: i64 = 1_000_000;

#[derive(Clone, Copy)]
pub struct Shape {
    /// Whether the time is a part of the key.
    pub has_time: bool,
    pub has_version: bool,
}

impl Shape {
    pub fn schema(self) -> [String; 2] {
        let key = if self.has_time { "meter, ts" } else { "meter" };
        let version = if self.has_version { ", version_column = 'version'" } else { "" };
        [
            format!(
                "CREATE TABLE {TABLE} (meter BIGINT, ts TIMESTAMP, v BIGINT, version BIGINT, \
                 PRIMARY KEY ({key})) WITH (time_column = 'ts'{version})"
            ),
            format!(
                "CREATE MATERIALIZED VIEW {TABLE}_meters AS \
                 SELECT meter, count(*), sum(v), max(v) FROM {TABLE} GROUP BY 1"
            ),
        ]
    }
}

pub struct Row {
    pub meter: i64,
    /// In seconds since 1970.
    pub time: i64,
    pub v: i64,
    pub version: Option<i64>,
}

impl Row {
    pub fn csv(rows: &[Self]) -> String {
        let line = |Self { meter, time, v, version }: &Self| {
            let time = chrono::DateTime::from_timestamp(*time, 0).unwrap_or_default().naive_utc();
            format!("{meter},{time},{v},{}\n", version.map(|it| it.to_string()).unwrap_or_default())
        };
        format!("meter,ts,v,version\n{}", String::from_iter(rows.iter().map(line)))
    }
}

/// Which meters a query is about.
#[derive(Clone, Copy, Debug)]
pub enum Sought {
    All,
    Meter(i64),
}

impl Sought {
    pub fn sql(self) -> String {
        let filter = match self {
            Self::All => String::new(),
            Self::Meter(meter) => format!("WHERE meter = {meter}"),
        };
        format!(
            "SELECT meter, count(*), sum(v)::BIGINT, max(v) FROM {TABLE} {filter} GROUP BY 1 ORDER BY 1"
        )
    }

    fn has(self, meter: i64) -> bool {
        !matches!(self, Self::Meter(sought) if sought != meter)
    }
}

pub struct Record {
    shape: Shape,
    /// Each with the snapshot of its acknowledgement.
    pub batches: BTreeMap<BatchId, (Snapshot, Vec<Row>)>,
    pub retractions: BTreeMap<BatchId, Snapshot>,
    /// Each has a meter, the snapshot through which its rows were deleted, and the one at which.
    pub deletions: Vec<(i64, Snapshot, Snapshot)>,
    /// The meters for which a `DELETE` has had no answer.
    pub in_doubt: BTreeSet<i64>,
    pub answers: Vec<(Sought, Snapshot, Vec<[i64; 4]>)>,
}

impl Record {
    pub fn new(shape: Shape) -> Self {
        let (batches, retractions, deletions, in_doubt, answers) = Default::default();
        Self { shape, batches, retractions, deletions, in_doubt, answers }
    }

    /// A batch comes back as it was sent. An erasure may change the order, if it has taken rows of it.
    pub fn check_fetched(&self, batch: &BatchId, mut fetched: Vec<(i64, i64, i64)>) -> Result<()> {
        let mut sent =
            Vec::from_iter(self.batches[batch].1.iter().map(|it| (it.meter, it.time, it.v)));
        if fetched.len() < sent.len() {
            for rows in [&mut sent, &mut fetched] {
                rows.retain(|&(meter, ..)| meter < FIRST_DELETED_METER);
                rows.sort();
            }
        }
        ensure!(fetched == sent, "batch {batch} is fetched as {fetched:?}, and not {sent:?}");
        Ok(())
    }

    /// `listed` has all the batches, in the ledger's order.
    pub fn check(&self, listed: &[Listed]) -> Result<()> {
        ensure!(listed.len() == self.batches.len(), "{} batches are listed", listed.len());
        ensure!(listed.is_sorted_by_key(|batch| batch.snapshot), "the listing is out of order");
        let mut order = Vec::new();
        for Listed { producer, seq, rows, snapshot, is_removed, .. } in listed {
            let batch = BatchId { producer: producer.clone(), seq: *seq };
            let (saved, sent) =
                self.batches.get(&batch).context("a listed batch was never sent")?;
            let is_as_sent = saved == snapshot && sent.len() == *rows as usize;
            ensure!(is_as_sent, "batch {batch} is listed with {rows} rows at {snapshot}");
            ensure!(*is_removed == self.retractions.contains_key(&batch), "{batch}: {is_removed}");
            order.push(batch);
        }
        for (sought, at, rows) in &self.answers {
            let is_known = |row: &[i64; 4]| sought.has(row[0]) && !self.in_doubt.contains(&row[0]);
            let truth = Vec::from_iter(self.truth(&order, *at).filter(is_known));
            let rows = Vec::from_iter(rows.iter().copied().filter(is_known));
            ensure!(rows == truth, "{sought:?} at {at} gave {rows:?}, and not {truth:?}");
        }
        Ok(())
    }

    /// Whether a row's key had a greater version at a snapshot. A `DELETE` of that also takes the row, if it
    /// comes before the commit.
    fn is_outranked_at(&self, row: &Row, at: Snapshot) -> bool {
        let earlier = self.deletions.iter().filter(|it| it.0 == row.meter && it.2 <= at);
        let deleted = earlier.map(|&(_, through, _)| through).max();
        let outranks = |it: &Row| {
            it.meter == row.meter
                && (!self.shape.has_time || it.time == row.time)
                && it.version > row.version
        };
        self.shape.has_version
            && self.batches.iter().any(|(batch, (saved, rows))| {
                deleted < Some(*saved)
                    && *saved <= at
                    && self.retractions.get(batch).is_none_or(|&it| at < it)
                    && rows.iter().any(outranks)
            })
    }

    /// For each meter, the count, sum and greatest value of the rows that count at a snapshot.
    fn truth(&self, order: &[BatchId], at: Snapshot) -> impl Iterator<Item = [i64; 4]> {
        let mut winners = BTreeMap::<_, &Row>::new();
        for batch in order.iter().filter(|it| self.retractions.get(it).is_none_or(|&it| at < it)) {
            let (saved, rows) = &self.batches[batch];
            let is_deleted = |row: &Row| {
                let mut all = self.deletions.iter();
                all.any(|&(meter, through, since)| {
                    meter == row.meter
                        && since <= at
                        && (*saved <= through
                            || *saved < since && self.is_outranked_at(row, through))
                })
            };
            for row in rows.iter().filter(|row| *saved <= at && !is_deleted(row)) {
                let key = (row.meter, self.shape.has_time.then_some(row.time));
                let winner = winners.entry(key).or_insert(row);
                if !self.shape.has_version || winner.version <= row.version {
                    *winner = row;
                }
            }
        }
        let mut meters = BTreeMap::new();
        for Row { meter, v, .. } in winners.into_values() {
            let [_, count, sum, greatest] = meters.entry(meter).or_insert([*meter, 0, 0, *v]);
            (*count, *sum, *greatest) = (*count + 1, *sum + v, *v.max(greatest));
        }
        meters.into_values()
    }
}
