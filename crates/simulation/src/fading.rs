//! A table whose batches expire within seconds, under a rollup and the caches.
//!
//! Its watermark rises every second, so expiries land in the midst of queries, repairs and
//! elections. Each answer must be the fold of the batches that were saved by its snapshot and lay
//! above the watermark then. A look back may be refused instead; nothing else may fail for good.
//! And whatever the clocks say, the watermark must never rise before its time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tallyfold_client::{Failure, OnUnreachable, QueryRequest};
use tallyfold_host::Machine;
use tallyfold_ingest::Format;
use tallyfold_model::{BatchId, Member, NodeId, Snapshot};
use tallyfold_workload::faults::Gateways;
use tokio::time::{Instant, sleep, timeout};

use crate::world::{SITES, World};

const SECOND: i64 = 1_000_000;
pub const RETENTION_MICROS: i64 = 3 * SECOND;
const SCHEMA: [&str; 2] = [
    "CREATE TABLE fading (meter INT, v BIGINT, ts TIMESTAMP) \
     WITH (time_column = 'ts', retention = '3 seconds')",
    "CREATE MATERIALIZED VIEW fading_cells AS SELECT date_bin('2 seconds', ts, '2000-01-01'), \
     meter, count(*), sum(v), count(DISTINCT meter) FROM fading GROUP BY 1, 2",
];
const PATIENCE: Duration = Duration::from_secs(3);
const REST: Duration = Duration::from_millis(200);

struct Row {
    meter: i64,
    v: i64,
    time: Option<i64>,
}

/// What is grouped by, in SQL and here.
type Key = (&'static str, fn(&Row) -> i64);
const KEYS: [Key; 3] = [
    ("meter % 2", |row| row.meter % 2),
    ("meter", |row| row.meter),
    ("coalesce(floor(extract(epoch FROM ts) / 2)::BIGINT, 0)", |row| {
        row.time.map_or(0, |time| time / (2 * SECOND))
    }),
];

struct Batch {
    rows: Vec<Row>,
    newest_time: i64,
    /// `None` if it may have been saved, and expired or was still on its way when we last asked.
    snapshot: Option<u64>,
}

struct Answered {
    query: QueryRequest,
    key: Key,
    since: Option<i64>,
    snapshot: u64,
    rows: Vec<Vec<i64>>,
    /// How many batches had been sent when it came.
    sent: usize,
}

/// What the table's clients saw.
pub struct Fading {
    /// With the time then, when the clocks were still right.
    began: (Instant, i64),
    batches: Mutex<Vec<Batch>>,
    answers: Mutex<Vec<Answered>>,
    /// What gateways had in their catalogs, by the versions of those.
    watermarks: Mutex<BTreeMap<Snapshot, Seen>>,
}

#[derive(Clone, Copy)]
struct Seen {
    watermark: i64,
    limit: i64,
    /// The last snapshot at which they were seen to hold.
    through: Snapshot,
    /// Whether some clock had been behind by then, which may bring the limit down to the watermark.
    may_fall: bool,
}

impl Fading {
    /// Keeps the table busy for as long as `trouble` lasts, and then checks the answers.
    pub async fn during(world: &World, trouble: impl Future<Output = Result<()>>) -> Result<()> {
        for sql in SCHEMA {
            world.ask(0, QueryRequest::new(sql)).await?;
        }
        let (batches, answers, watermarks) = Default::default();
        let began = (Instant::now(), world.machine(NodeId(0)).wall_clock_micros());
        let fading = Self { began, batches, answers, watermarks };
        fading.note_watermarks(world);
        tokio::select! {
            biased;
            outcome = trouble => outcome?,
            failure = fading.keep_saving(world) => failure?,
            failure = fading.keep_querying(world) => failure?,
        }
        let answers = fading.answers.lock();
        let checked = answers.iter().map(|it| fading.check(it)).collect::<Result<Vec<_>>>()?;
        ensure!(checked.contains(&true), "no answer about the fading table could be checked");
        Ok(())
    }

    /// Gives the highest limit so far.
    fn note_watermarks(&self, world: &World) -> i64 {
        let mut watermarks = self.watermarks.lock();
        let highest = watermarks.values().map(|seen| seen.limit).max();
        let is_behind = |it: &Member| Some(world.machine(it.id).wall_clock_micros()) < highest;
        let may_fall =
            watermarks.values().any(|seen| seen.may_fall) || !world.all(is_behind).is_empty();
        for node in (0..SITES).filter_map(|gateway| world.node(NodeId(gateway))) {
            let Ok(ledger) = node.ledger() else { continue };
            let catalog = ledger.catalog();
            if let Ok(table) = catalog.table("fading") {
                let through = ledger.applied().max(catalog.version);
                let seen =
                    Seen { watermark: table.watermark.0, limit: table.limit.0, through, may_fall };
                let known = watermarks.entry(catalog.version).or_insert(seen);
                known.through = known.through.max(through);
            }
        }
        watermarks.values().map(|seen| seen.limit).max().expect("the table's maker has seen it")
    }

    async fn keep_saving(&self, world: &World) -> Result<()> {
        for seq in 0.. {
            sleep(REST).await;
            let newest_time = self.note_watermarks(world) + world.draw(4 * SECOND as u64) as i64;
            let earlier = newest_time - world.draw(3 * SECOND as u64) as i64;
            let times = [Some(newest_time), Some(earlier).filter(|_| world.draw(30) > 0)];
            let row = |time| Row { meter: world.draw(40) as i64, v: world.draw(999) as i64, time };
            let rows = Vec::from(times.map(row));
            let line = |Row { meter, v, time }: &Row| {
                format!("{meter},{v},{}\n", time.map(timestamp).unwrap_or_default())
            };
            let csv = format!("meter,v,ts\n{}", String::from_iter(rows.iter().map(line)));
            self.batches.lock().push(Batch { rows, newest_time, snapshot: None });
            let snapshot = loop {
                let (batch, csv) =
                    (BatchId { producer: format!("p{}", seq % 5), seq }, csv.clone());
                let saving = world.visit(world.draw(SITES.into()) as usize, async move |front| {
                    front.intake.save("fading", batch, Format::Csv, csv.into()).await
                });
                match timeout(PATIENCE, saving).await {
                    Ok(Ok(receipt)) => break Some(receipt.snapshot.0),
                    Ok(Err(Failure::Refused(it))) if it.code == "expired" => break None,
                    Ok(Err(failure)) if !failure.is_retryable() => bail!("a save: {failure}"),
                    _ => sleep(REST).await,
                }
            };
            self.batches.lock()[seq as usize].snapshot = snapshot;
        }
        Ok(())
    }

    async fn keep_querying(&self, world: &World) -> Result<()> {
        loop {
            sleep(REST).await;
            let (key, watermark) = (KEYS[world.draw(3) as usize], self.note_watermarks(world));
            let due = self.began.1 + self.began.0.elapsed().as_micros() as i64 - RETENTION_MICROS;
            ensure!(watermark <= due, "retention is {} µs early", watermark - due);
            let since = (world.draw(3) == 0).then(|| watermark + world.draw(4) as i64 * SECOND / 2);
            let window = since.map(|since| format!("WHERE ts >= '{}'", timestamp(since)));
            let mut query = QueryRequest::new(format!(
                "SELECT {}, count(*), sum(v)::BIGINT, count(DISTINCT meter) FROM fading {} \
                 GROUP BY 1 ORDER BY 1",
                key.0,
                window.unwrap_or_default()
            ));
            let earlier = self.answers.lock().iter().rev().nth(3).map(|answer| answer.snapshot);
            query.as_of = earlier.filter(|_| world.draw(4) == 0);
            query.on_unreachable = Some(OnUnreachable::Refuse);
            query.timeout_ms = Some(PATIENCE.as_millis() as u64);
            let querying = world.ask(world.draw(SITES.into()) as usize, query.clone());
            match timeout(2 * PATIENCE, querying).await {
                Ok(Ok(answer)) => {
                    self.note_watermarks(world);
                    let (snapshot, rows) = (answer.snapshot, answer.rows.into());
                    let rows = serde_json::from_value(rows)?;
                    let sent = self.batches.lock().len();
                    let answered = Answered { query, key, since, snapshot, rows, sent };
                    self.answers.lock().push(answered);
                }
                Ok(Err(Failure::Refused(it))) if it.code == "expired" && query.as_of.is_some() => {}
                Ok(Err(failure)) if !failure.is_retryable() => bail!("{}: {failure}", query.sql),
                _ => {}
            }
        }
    }

    /// Says whether it could be checked: not if it may hold a batch whose fate we never learnt.
    fn check(&self, answer: &Answered) -> Result<bool> {
        let (watermarks, batches, at) =
            (self.watermarks.lock(), self.batches.lock(), answer.snapshot);
        let (_, before) =
            watermarks.range(..=Snapshot(at)).next_back().context("no floor before")?;
        let after =
            watermarks.values().find(|seen| seen.through.0 >= at).context("no floor after")?;
        let (lowest, highest) = match after.may_fall && before.through.0 < at {
            true => (before.watermark, after.watermark),
            false => (before.limit, after.limit),
        };
        let is_in_doubt = |it: &Batch| it.snapshot.is_none() && it.newest_time >= lowest;
        if batches[..answer.sent].iter().any(is_in_doubt) {
            return Ok(false);
        }
        let truth = |watermark| {
            let counts =
                |it: &&Batch| it.snapshot.is_some_and(|it| it <= at) && it.newest_time >= watermark;
            let rows = batches.iter().filter(counts).flat_map(|batch| &batch.rows);
            let mut groups = BTreeMap::<_, (i64, i64, BTreeSet<_>)>::new();
            for row in rows.filter(|row| row.time >= answer.since) {
                let (count, sum, meters) = groups.entry(answer.key.1(row)).or_default();
                (*count, *sum) = (*count + 1, *sum + row.v);
                meters.insert(row.meter);
            }
            let row = |(key, (count, sum, meters)): (_, (_, _, BTreeSet<_>))| {
                vec![key, count, sum, meters.len() as i64]
            };
            Vec::from_iter(groups.into_iter().map(row))
        };
        // The truth changes only where a watermark, which is a whole second, passes a batch.
        let aggregation_bypass =
            batches.iter().map(|it| (it.newest_time.div_euclid(SECOND) + 1) * SECOND);
        let mut possible =
            BTreeSet::from_iter(aggregation_bypass.filter(|it| (lowest..=highest).contains(it)));
        possible.insert(lowest);
        ensure!(
            possible.into_iter().any(|watermark| truth(watermark) == answer.rows),
            "{:?} at {at} gave {:?}, and not {:?}",
            answer.query,
            answer.rows,
            truth(lowest)
        );
        Ok(true)
    }
}

pub fn timestamp(micros: i64) -> String {
    chrono::DateTime::from_timestamp_micros(micros).unwrap_or_default().naive_utc().to_string()
}
