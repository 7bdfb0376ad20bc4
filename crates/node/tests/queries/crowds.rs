//! Crowds whose queries differ only in the clock, or in one constant, while late batches come.
//!
//! Every answer is recomputed from the rows of its snapshot, and every crowd is held to a budget.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use tallyfold_host::Host;
use tallyfold_model::Snapshot;
use tallyfold_net::{Purpose, Weather};
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep};

use crate::{
    Story,
    cluster::{Cluster, Reply, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_crowd_shares_a_reading_of_the_clock", || one_clock().boxed_local()),
    ("nobody_waits_for_a_tick_in_vain", || no_waiting().boxed_local()),
    ("many_constants_become_one_question", || many_constants().boxed_local()),
    ("few_constants_among_many_stay_narrow", || too_wide().boxed_local()),
    ("a_fault_in_rows_that_nobody_asks_about_is_not_met", || others_faults().boxed_local()),
];

const SETUP: Setup = Setup { name: "crowds", nodes: 12, sites: 3, tune: |_| {} };
const STORES: i64 = 40;
const MINUTE: i64 = 60_000;
const SLIDING: &str = "SELECT store % 3, count(*), sum(n), count(DISTINCT n), now() FROM t \
                       WHERE ts >= now() - interval '1 minute' GROUP BY 1 ORDER BY 1";

/// Its time is in milliseconds from a minute before the clocks were switched on.
#[derive(Clone, Copy)]
struct Row {
    store: i64,
    ms: i64,
    n: i64,
}

struct Trial {
    cluster: Cluster,
    saved: RefCell<Vec<(Snapshot, Vec<Row>)>>,
}

fn rows(seq: i64, times: impl Iterator<Item = i64>) -> Vec<Row> {
    let mut chance = Chance::seed_from_u64(seq as u64);
    let row = |(at, ms)| Row { store: (at + seq) % STORES, ms, n: chance.random_range(1..40_000) };
    (0..).zip(times).map(row).collect()
}

fn of_store(store: i64, sum: &str) -> String {
    format!(
        "SELECT extract(minute FROM date_trunc('minute', ts))::INT, count(*), sum({sum}), \
         count(DISTINCT n) FROM t WHERE store = {store} GROUP BY date_trunc('minute', ts) ORDER BY 1"
    )
}

impl Trial {
    /// A minute and a half of rows, ten milliseconds apart. Slow wires let batches be committed
    /// between the steps of one query.
    async fn start() -> Result<Self> {
        let trial = Self { cluster: Cluster::start(&SETUP).await, saved: RefCell::default() };
        let table = "CREATE TABLE t (store INT, ts TIMESTAMP, n INT) \
                     WITH (time_column = 'ts', placement = 'scattered')";
        trial.cluster.ask(table, None).await?;
        for seq in 0..12 {
            trial.save(rows(seq, (seq * 10..90_000).step_by(120))).await?;
        }
        catch_up().await;
        let delay = Duration::from_millis(1)..=Duration::from_millis(8);
        trial.cluster.wires.set_weather(Weather { delay, ..Weather::default() });
        Ok(trial)
    }

    async fn save(&self, rows: Vec<Row>) -> Result<()> {
        let line = |&Row { store, ms, n }: &Row| {
            let minute = ["2026-12-31 23:59", "2027-01-01 00:00"][(ms / MINUTE) as usize];
            format!("{store},{minute}:{:02}.{:03},{n}\n", ms / 1000 % 60, ms % 1000)
        };
        let csv = format!("store,ts,n\n{}", rows.iter().map(line).collect::<String>());
        let seq = self.saved.borrow().len() as u64;
        let snapshot = self.cluster.save("t", "p", seq, &csv).await?.snapshot;
        self.saved.borrow_mut().push((snapshot, rows));
        Ok(())
    }

    /// The first gateway's clock, which is also where a window of a minute starts among the rows.
    fn clock_ms(&self) -> i64 {
        Host::new(self.cluster.machines[0].clone()).wall_clock_micros() / 1000 % (60 * MINUTE)
    }

    /// Asks a query every 10 ms while batches come, and says how many bytes each took.
    async fn crowd(
        &self,
        queriers: u32,
        query: impl Fn(i64) -> QueryRequest,
        batch: impl Fn(i64) -> Vec<Row>,
    ) -> Result<(u64, Vec<Reply>)> {
        let moved = || self.cluster.wires.traffic().bytes_for(Purpose::Query);
        let (before, gap) = (moved(), Duration::from_millis(10));
        let querier = async |nth| {
            sleep(gap * nth).await;
            let (asked, acknowledged) =
                (self.clock_ms(), self.saved.borrow().last().map(|it| it.0));
            let reply = self.cluster.put_at(0, query(nth.into())).await?;
            ensure!(acknowledged <= Some(reply.snapshot), "an answer is stale");
            let is_timely = |now| (asked..=self.clock_ms()).contains(&now);
            ensure!(now_of(&reply).is_none_or(is_timely), "{reply:?} was asked at {asked}");
            Ok(reply)
        };
        let writer = async {
            let end = Instant::now() + gap * queriers;
            while Instant::now() < end {
                let seq = self.saved.borrow().len() as i64;
                self.save(batch(seq)).await?;
            }
            Ok(())
        };
        let (replies, ()) = try_join(try_join_all((0..queriers).map(querier)), writer).await?;
        Ok(((moved() - before) / u64::from(queriers), replies))
    }

    /// Recomputes a count, a sum and a distinct count for each group of the rows that have one.
    fn check(&self, reply: &Reply, group_of: impl Fn(&Row) -> Option<i64>) -> Result<()> {
        let (saved, mut groups) = (self.saved.borrow(), BTreeMap::<_, Vec<_>>::new());
        for row in saved.iter().filter(|(at, _)| *at <= reply.snapshot).flat_map(|(_, rows)| rows) {
            group_of(row).into_iter().for_each(|key| groups.entry(key).or_default().push(row.n));
        }
        let recompute = |(key, mut values): (i64, Vec<i64>)| {
            let (count, sum) = (values.len(), values.iter().sum::<i64>());
            values.sort_unstable();
            values.dedup();
            format!("{key} {count} {sum} {}", values.len())
        };
        let truth = Vec::from_iter(groups.into_iter().map(recompute));
        let line = |row: &Vec<_>| Vec::from_iter(row[..4].iter().map(text)).join(" ");
        let given = Vec::from_iter(reply.rows.iter().map(line));
        ensure!(given == truth, "{given:?}\n is not {truth:?}");
        Ok(())
    }

    fn check_window(&self, reply: &Reply) -> Result<()> {
        let start = now_of(reply).context("there is no now()")?;
        self.check(reply, |row| (start <= row.ms).then_some(row.store % 3))
    }

    fn check_store(&self, reply: &Reply, store: i64) -> Result<()> {
        self.check(reply, |row| (row.store == store).then_some((row.ms / MINUTE + 59) % 60))
    }

    /// The bytes of each of a crowd of queries about one of the first so many stores.
    async fn stores(
        &self,
        (queriers, stores): (u32, i64),
        sum: &str,
        batch: impl Fn(i64) -> Vec<Row>,
    ) -> Result<u64> {
        let query = |nth| QueryRequest::new(of_store(nth % stores, sum));
        let (bytes, replies) = self.crowd(queriers, query, batch).await?;
        (0..).zip(&replies).try_for_each(|(nth, reply)| self.check_store(reply, nth % stores))?;
        Ok(bytes)
    }

    /// The same once each has a partial, for a crowd that is too varied to share one.
    async fn never_widened(&self, stores: i64, batch: impl Fn(i64) -> Vec<Row>) -> Result<u64> {
        let query = |nth| {
            let store = nth % stores;
            QueryRequest::new(
                of_store(store, "n").replace("WHERE", &format!("WHERE n > -{store} AND")),
            )
        };
        self.crowd(80, query, &batch).await?;
        Ok(self.crowd(80, query, &batch).await?.0)
    }
}

/// The `now()` of an answer, as [`Trial::clock_ms`] would give it.
fn now_of(reply: &Reply) -> Option<i64> {
    let now = text(reply.rows.first()?.get(4)?);
    let seconds: f64 = now.strip_prefix("2027-01-01T00:00:")?.strip_suffix('Z')?.parse().ok()?;
    Some((seconds * 1000.0).round() as i64)
}

/// A row for every store, at any time.
fn late(seq: i64) -> Vec<Row> {
    rows(seq, (seq..80_000).step_by(2000))
}

async fn one_clock() -> Result<()> {
    let trial = Trial::start().await?;
    let at_the_edge = |seq| rows(seq, (trial.clock_ms()..).step_by(7).take(40));
    let uncached = |_| QueryRequest { cache: false, ..QueryRequest::new(SLIDING) };
    let (alone, _) = trial.crowd(10, uncached, at_the_edge).await?;
    let (shared, replies) = trial.crowd(200, |_| QueryRequest::new(SLIDING), at_the_edge).await?;
    replies.iter().try_for_each(|reply| trial.check_window(reply))?;
    ensure!(shared * 5 < alone, "{shared} B each, where one query takes {alone}");

    // Those who look back, in the midst of such a crowd, get their own snapshot.
    let as_of = |nth: i64| (nth % 5 == 0).then(|| replies[nth as usize].snapshot);
    let query = |nth| QueryRequest { as_of: as_of(nth), ..QueryRequest::new(SLIDING) };
    let querier = async |nth: i64| {
        sleep(Duration::from_millis(10) * nth as u32).await;
        let reply = trial.cluster.put_at(0, query(nth)).await?;
        ensure!(as_of(nth).is_none_or(|at| at == reply.snapshot), "it has not looked back");
        trial.check_window(&reply)
    };
    try_join_all((0..50).map(querier)).await.map(drop)
}

async fn no_waiting() -> Result<()> {
    let trial = Trial::start().await?;
    trial.cluster.wires.set_weather(Weather::default());
    let slow_ones = async |sql: &str, timeout, queriers| {
        let client = async |_| {
            let mut slow = 0;
            for _ in 0..40 {
                sleep(Duration::from_millis(10)).await;
                let asked = Instant::now();
                trial.cluster.put_at(0, QueryRequest { timeout, ..QueryRequest::new(sql) }).await?;
                slow += u32::from(asked.elapsed() > Duration::from_millis(50));
            }
            anyhow::Ok(slow)
        };
        anyhow::Ok(try_join_all((0..queriers).map(client)).await?.iter().sum::<u32>())
    };
    let (long, short) = (Duration::from_secs(30), Duration::from_millis(200));
    ensure!(slow_ones(SLIDING, long, 1).await? <= 4, "a client on its own is kept waiting");
    ensure!(slow_ones(SLIDING, short, 2).await? == 0, "a client in a hurry is kept waiting");
    let by_steps = SLIDING.replace(">= now()", ">= date_trunc('second', now())");
    ensure!(slow_ones(&by_steps, long, 2).await? == 0, "a query that stands is kept waiting");
    Ok(())
}

async fn many_constants() -> Result<()> {
    let trial = Trial::start().await?;
    let narrow = trial.never_widened(STORES, late).await?;
    trial.stores((200, STORES), "n", late).await?;
    // With two that have no rows.
    let wide = trial.stores((100, STORES + 2), "n", late).await?;
    ensure!(wide * 2 < narrow, "{wide} B each, where the narrow queries take {narrow}");

    let (first, _) = trial.saved.borrow()[0];
    let look_back = trial.cluster.ask(&of_store(7, "n"), Some(first)).await?;
    ensure!(look_back.snapshot == first, "it has not looked back");
    trial.check_store(&look_back, 7)
}

async fn too_wide() -> Result<()> {
    let trial = Trial::start().await?;
    // Nobody asks about the stores that have nearly all the new rows.
    let elsewhere = |seq| {
        let all = rows(seq, (0..80_000).step_by(20)).into_iter();
        all.enumerate().filter(|(at, row)| *at < 10 || row.store >= 10).map(|it| it.1).collect()
    };
    let narrow = trial.never_widened(10, elsewhere).await?;
    trial.stores((100, 10), "n", elsewhere).await?;
    let after = trial.stores((200, 10), "n", elsewhere).await?;
    ensure!(after * 2 < narrow * 3, "{after} B each, where the narrow queries take {narrow}");
    Ok(())
}

async fn others_faults() -> Result<()> {
    let trial = Trial::start().await?;
    let sum = "n * n / n";
    trial.stores((200, 20), sum, late).await?;
    trial.save(vec![Row { store: 39, ms: 0, n: 0 }]).await?;
    trial.stores((200, 20), sum, late).await?;
    let fault = trial.cluster.put_at(0, QueryRequest::new(of_store(39, sum))).await;
    ensure!(fault.is_err(), "a division by zero has gone unseen");
    Ok(())
}
