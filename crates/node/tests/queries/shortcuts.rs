//! Tries to fool each way of saving bytes, and holds each to a budget.
//!
//! Every answer is compared with one worked out here from the rows that were sent. All queries go
//! to one gateway, so that each meets whatever the last one left behind.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use tallyfold_model::NodeId;
use tallyfold_net::Purpose;
use tallyfold_query::{OnUnreachable, QueryRequest};

use crate::{
    Story,
    cluster::{Cluster, Reply, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_meter_roams_between_two_askings", || a_meter_roams().boxed_local()),
    ("few_strays_travel_as_a_sample_until_all_are_needed", || sampled_strays().boxed_local()),
    ("a_district_spreads_after_it_was_finished_locally", || a_district_spreads().boxed_local()),
    ("a_late_batch_lands_in_a_cached_hour", || a_late_batch().boxed_local()),
    ("mergers_and_replicas_die_between_waves", || holders_die().boxed_local()),
    ("a_partial_answer_from_samples_keeps_its_bound", || a_partial_answer().boxed_local()),
    ("sampled_deltas_keep_their_bound_while_the_data_drifts", || many_deltas().boxed_local()),
    ("a_dark_partition_sets_off_no_avalanche", || no_avalanche().boxed_local()),
    ("first_askings_keep_their_budgets", || first_askings().boxed_local()),
    ("dashboards_share_one_wave", || dashboards_share().boxed_local()),
];

const FLAT: Setup = Setup { name: "flat", nodes: 18, sites: 3, tune: |_| {} };
const DEEP: Setup = Setup { name: "deep", nodes: 18, sites: 3, tune: |it| it.query.fan_in = 2 };

const WIDE: Setup = Setup { name: "wide", nodes: 42, sites: 3, tune: |_| {} };

const COLLECTORS: u64 = 30;
const METERS_EACH: u64 = 150;
const HOURS: u64 = 4;

#[derive(Clone, Copy)]
struct Reading {
    meter: u64,
    district: u64,
    hour: u64,
    wh: u64,
}

/// A `GROUP BY`, and the same in Rust. A reading that the query leaves out has no key.
struct Ask(&'static str, &'static str, fn(&Reading) -> Option<Vec<u64>>);

const HOUR: &str = "extract(hour FROM ts)::int";
const BY_BOTH: Ask =
    Ask("district, date_trunc('hour', ts)", "true", |r| Some(vec![r.district, r.hour]));
const BY_DISTRICT: Ask = Ask("district", "true", |r| Some(vec![r.district]));
const BY_METER: Ask = Ask("meter", "true", |r| Some(vec![r.meter]));
const BY_HOUR: Ask = Ask(HOUR, "true", |r| Some(vec![r.hour]));
const HOT_BY_HOUR: Ask =
    Ask("date_trunc('hour', ts)", "district = 0", |r| (r.district == 0).then(|| vec![r.hour]));
const COLD_BY_HOUR: Ask =
    Ask("date_trunc('hour', ts)", "district = 7", |r| (r.district == 7).then(|| vec![r.hour]));
const LAST_HOUR: Ask =
    Ask("district", "ts >= '2026-12-31 03:00'", |r| (r.hour >= 3).then(|| vec![r.district]));
/// Nearly the same, but it would take two finished cells to make one group.
const LAST_TWO_HOURS: Ask =
    Ask("district", "ts >= '2026-12-31 02:00'", |r| (r.hour >= 2).then(|| vec![r.district]));
const NO_ROLLUP: Ask = Ask("district", "wh % 3 = 0", |r| (r.wh % 3 == 0).then(|| vec![r.district]));
const ALL: [Ask; 9] = [
    BY_BOTH,
    BY_DISTRICT,
    BY_METER,
    BY_HOUR,
    HOT_BY_HOUR,
    COLD_BY_HOUR,
    LAST_HOUR,
    LAST_TWO_HOURS,
    NO_ROLLUP,
];

impl Ask {
    fn sql(&self) -> String {
        let Self(keys, filter, _) = self;
        format!(
            "SELECT count(*), sum(wh), approx_count_distinct(meter), approx_quantile(wh, 0.5), \
             approx_quantile(wh, 0.99) FROM t WHERE {filter} GROUP BY {keys} ORDER BY {keys}"
        )
    }

    fn check<'a>(&self, reply: &Reply, sent: impl Iterator<Item = &'a Reading>) -> Result<()> {
        let mut groups: BTreeMap<Vec<u64>, Vec<&Reading>> = BTreeMap::new();
        for reading in sent {
            self.2(reading)
                .into_iter()
                .for_each(|key| groups.entry(key).or_default().push(reading));
        }
        ensure!(reply.rows.len() == groups.len(), "{}: {} groups", self.sql(), reply.rows.len());
        for (row, (key, readings)) in reply.rows.iter().zip(groups) {
            let got: Vec<u64> =
                row.iter().map(|value| text(value).parse()).collect::<Result<_, _>>()?;
            let meters = readings.iter().map(|it| it.meter).collect::<BTreeSet<_>>().len() as u64;
            let share = |below: &dyn Fn(u64) -> bool| {
                readings.iter().filter(|it| below(it.wh)).count() as f64 / readings.len() as f64
            };
            let ranks = |v, q| share(&|x| x < v) - 0.01 <= q && q <= share(&|x| x <= v) + 0.01;
            let exact = [readings.len() as u64, readings.iter().map(|it| it.wh).sum()];
            // Private meters are counted exactly, and so are the few strays: one too many would show.
            let is_right =
                got[..2] == exact && got[2] == meters && ranks(got[3], 0.5) && ranks(got[4], 0.99);
            ensure!(
                is_right,
                "{}: group {key:?} is {got:?}, not {exact:?} of {meters} meters",
                self.sql()
            );
        }
        Ok(())
    }
}

struct Grid {
    cluster: Cluster,
    /// Each batch, under its producer and number.
    sent: BTreeMap<(String, u64), Vec<Reading>>,
}

/// Half the collectors are in district 0, and each other has a district of its own.
fn readings(collector: u64, hour: u64, level: u64) -> Vec<Reading> {
    let district = (collector + 1).saturating_sub(COLLECTORS / 2);
    let reading = |nth| {
        let meter = (collector * METERS_EACH + nth) * 7919 % 40_000_003;
        Reading {
            meter,
            district,
            hour,
            wh: level + (meter * (hour + level + 31)) % 2003 + collector * 50,
        }
    };
    (0..METERS_EACH).map(reading).collect()
}

impl Grid {
    async fn start(setup: &'static Setup) -> Result<Self> {
        let mut grid = Self { cluster: Cluster::start(setup).await, sent: BTreeMap::new() };
        let table = "CREATE TABLE t (meter BIGINT, district INT, ts TIMESTAMP, wh INT) \
                     WITH (time_column = 'ts', cluster_by = 'district')";
        let view = "CREATE MATERIALIZED VIEW v AS SELECT district, date_trunc('hour', ts), count(*), \
                    sum(wh), approx_count_distinct(meter), approx_quantile(wh, 0.5) FROM t GROUP BY 1, 2";
        for statement in [table, view] {
            grid.cluster.ask(statement, None).await?;
        }
        for hour in 0..HOURS {
            for nth in 0..COLLECTORS {
                let collector = nth * 7 % COLLECTORS;
                grid.save(collector, readings(collector, hour, 0)).await?;
            }
        }
        catch_up().await;
        // A gateway takes its own directory refreshes on whole seconds, and they are no query's
        // cost.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        Ok(grid)
    }

    async fn save(&mut self, collector: u64, readings: Vec<Reading>) -> Result<()> {
        let line = |Reading { meter, district, hour, wh }: &Reading| {
            format!("{meter},{district},2026-12-31 {hour:02}:30:00,{wh}\n")
        };
        let csv =
            format!("meter,district,ts,wh\n{}", readings.iter().map(line).collect::<String>());
        let (producer, seq) = (format!("c{collector}"), self.sent.len() as u64);
        for _ in 0..2 {
            self.cluster.save("t", &producer, seq, &csv).await?;
        }
        self.sent.insert((producer, seq), readings);
        Ok(())
    }

    /// Checks the answer, and says how many bytes of queries and partials it took.
    async fn ask(&self, ask: &Ask) -> Result<u64> {
        self.put(ask, QueryRequest::new(ask.sql())).await
    }

    async fn put(&self, ask: &Ask, query: QueryRequest) -> Result<u64> {
        let moved = || self.cluster.wires.traffic().bytes_for(Purpose::Query);
        let before = moved();
        ask.check(&self.cluster.put_at(0, query).await?, self.sent.values().flatten())?;
        Ok(moved() - before)
    }

    async fn ask_all(&self) -> Result<()> {
        for ask in ALL.iter().chain(&ALL) {
            self.ask(ask).await?;
        }
        Ok(())
    }

    async fn explain(&self, ask: &Ask) -> Result<String> {
        let reply = self
            .cluster
            .put_at(0, QueryRequest::new(format!("EXPLAIN ANALYZE {}", ask.sql())))
            .await?;
        Ok(reply.rows.iter().map(|row| text(&row[0]) + "\n").collect())
    }
}

async fn a_meter_roams() -> Result<()> {
    for setup in [&FLAT, &DEEP] {
        let mut grid = Grid::start(setup).await?;
        grid.ask_all().await?;
        // Each of ten meters now also reports, for an hour that it has reported, through another.
        for step in 0..10 {
            let (from, to) = (step, (step * 3 + 5) % COLLECTORS);
            let mut batch = readings(to, step % HOURS, 1);
            batch.push(Reading {
                district: batch[0].district,
                ..readings(from, step % HOURS, 1)[0]
            });
            grid.save(to, batch).await?;
            for ask in [BY_BOTH, BY_DISTRICT, BY_HOUR, HOT_BY_HOUR] {
                grid.ask(&ask).await?;
            }
        }
        grid.ask_all().await?;
        let plan = grid.explain(&BY_HOUR).await?;
        ensure!(
            plan.contains("counts of meter, but for") && !plan.contains("but for 0 "),
            "{plan}"
        );
    }
    Ok(())
}

async fn sampled_strays() -> Result<()> {
    for setup in [&FLAT, &DEEP] {
        let mut grid = Grid::start(setup).await?;
        let homes = grid.cluster.partitions_of("t").await?;
        let collectors = homes.iter().map(|((name, _), home)| (home, name[1..].parse().unwrap()));
        let collectors: Vec<u64> = BTreeMap::from_iter(collectors).into_values().collect();
        let mut save = async |partition: usize, meters: std::ops::Range<u64>| {
            let collector = collectors[partition];
            let first = readings(collector, 9, 0)[0];
            let reading = |nth| Reading { meter: 50_000_000 + nth * 997, ..first };
            grid.save(collector, meters.flat_map(|nth| [reading(nth); 4]).collect()).await?;
            let mut all = Vec::new();
            for cache in [true, false] {
                let sql = "SELECT approx_count_distinct(meter) FROM t WHERE wh % 2 < 2 \
                           AND ts >= '2026-12-31 09:00'";
                let moved = || grid.cluster.wires.traffic().bytes_for(Purpose::Query);
                let before = moved();
                let query = QueryRequest { cache, ..QueryRequest::new(sql) };
                let count: u64 = text(&grid.cluster.put_at(0, query).await?.rows[0][0]).parse()?;
                all.push((count, moved() - before));
            }
            anyhow::Ok([all[0], all[1]])
        };
        save(0, 0..40_000).await?;
        save(1, 38_800..80_000).await?;
        save(0, 0..1).await?;
        let [(refreshed, _), (sampled, bytes)] = save(1, 79_999..80_000).await?;
        ensure!(refreshed.abs_diff(80_000) < 30, "a refresh counts {refreshed}");
        ensure!(sampled.abs_diff(80_000) < 800 && bytes < 1500, "{sampled} in {bytes} B");

        // Others now bring the group so many strays that the first two's samples would blur it.
        save(2, 100_000..130_000).await?;
        let [(refreshed, _), (first, _)] = save(3, 100_000..130_000).await?;
        ensure!(first == refreshed && first.abs_diff(110_000) < 800, "{first}, {refreshed}");
    }
    Ok(())
}

async fn a_district_spreads() -> Result<()> {
    let mut grid = Grid::start(&FLAT).await?;
    grid.ask_all().await?;
    ensure!(grid.explain(&COLD_BY_HOUR).await?.contains("every group, since one partition"));
    for collector in [0, 5, 10, 29] {
        let mut batch = readings(collector, 3, 1);
        batch[9].district = 7;
        grid.save(collector, batch).await?;
        grid.ask_all().await?;
    }
    ensure!(!grid.explain(&COLD_BY_HOUR).await?.contains("every group, since one partition"));
    Ok(())
}

async fn a_late_batch() -> Result<()> {
    let mut grid = Grid::start(&FLAT).await?;
    grid.ask_all().await?;
    for (collector, hour) in [(21, 0), (3, 1), (21, 2), (3, 0)] {
        grid.save(collector, readings(collector, hour, 5000)).await?;
        grid.ask_all().await?;
    }
    Ok(())
}

async fn holders_die() -> Result<()> {
    let mut grid = Grid::start(&DEEP).await?;
    grid.ask_all().await?;
    // One by one, all the others in the gateway's site.
    for (level, node) in (1..).zip([3, 6, 9, 12, 15]) {
        for collector in (0..COLLECTORS).step_by(2) {
            grid.save(collector, readings(collector, 3, level)).await?;
        }
        grid.cluster.wires.isolate(NodeId(node));
        grid.ask_all().await?;
    }
    Ok(())
}

async fn a_partial_answer() -> Result<()> {
    let grid = Grid::start(&FLAT).await?;
    grid.ask_all().await?;
    let homes = grid.cluster.partitions_of("t").await?;
    let layout = grid.cluster.layout();
    let is_hot = |batch| grid.sent[batch][0].district == 0;
    let spares_gateway = |partition| !layout.partitions[partition].replicas.contains(&NodeId(0));
    let (_, lost) = homes
        .iter()
        .find(|(batch, partition)| is_hot(*batch) && spares_gateway(*partition))
        .unwrap();
    layout.partitions[lost].replicas.iter().for_each(|&node| grid.cluster.wires.isolate(node));

    for ask in [BY_BOTH, BY_HOUR, HOT_BY_HOUR] {
        let on_unreachable = OnUnreachable::Partial;
        let query = QueryRequest { on_unreachable, cache: false, ..QueryRequest::new(ask.sql()) };
        let left = grid.sent.iter().filter(|(batch, _)| homes[*batch] != *lost);
        ask.check(&grid.cluster.put_at(0, query).await?, left.flat_map(|(_, readings)| readings))?;
        // What the gateway has kept is whole, since nothing has changed.
        grid.ask(&ask).await?;
    }
    Ok(())
}

async fn no_avalanche() -> Result<()> {
    let mut grid = Grid::start(&WIDE).await?;
    let first = grid.ask(&BY_BOTH).await?;
    grid.ask_all().await?;
    let (homes, layout) = (grid.cluster.partitions_of("t").await?, grid.cluster.layout());
    let replicas = |batch: &(String, u64)| &layout.partitions[&homes[batch]].replicas;
    let is_far = |batch: &(String, u64)| replicas(batch).iter().all(|node| node.0 > 2);
    let (batch, _) =
        grid.sent.iter().find(|(batch, rows)| is_far(batch) && rows[0].district == 0).unwrap();
    let (collector, dark) = (batch.0[1..].parse()?, replicas(batch).clone());
    grid.save(collector, readings(collector, 3, 1)).await?;
    dark.iter().for_each(|&node| grid.cluster.wires.isolate(node));

    let moved = || grid.cluster.wires.traffic().bytes_for(Purpose::Query);
    let before = moved();
    let meanwhile = async {
        catch_up().await;
        // A query that does not need the partition is not kept waiting for it.
        let elsewhere = grid.ask(&COLD_BY_HOUR).await;
        grid.cluster.wires.heal();
        elsewhere
    };
    try_join(try_join_all((0..100).map(|_| grid.ask(&BY_BOTH))), meanwhile).await?;
    ensure!(moved() - before < 10 * first, "{} B, where one query takes {first}", moved() - before);
    Ok(())
}

async fn many_deltas() -> Result<()> {
    let mut grid = Grid::start(&FLAT).await?;
    for step in 0..200 {
        // The same rows again and again must not make the same error again and again.
        let collector = step % 3 * 5;
        grid.save(collector, readings(collector, 3, step / 50 * 700)).await?;
        grid.ask(&HOT_BY_HOUR).await?;
    }
    Ok(())
}

async fn first_askings() -> Result<()> {
    let grid = Grid::start(&FLAT).await?;
    for (ask, budget_bytes) in
        [(COLD_BY_HOUR, 250), (HOT_BY_HOUR, 4000), (LAST_HOUR, 2000), (BY_BOTH, 5500)]
    {
        let bytes =
            grid.put(&ask, QueryRequest { cache: false, ..QueryRequest::new(ask.sql()) }).await?;
        ensure!(bytes <= budget_bytes, "{bytes} B for {}", ask.sql());
    }
    Ok(())
}

async fn dashboards_share() -> Result<()> {
    let mut grid = Grid::start(&FLAT).await?;
    let dashboards = [BY_BOTH, HOT_BY_HOUR, COLD_BY_HOUR, LAST_HOUR];
    for (asks, budget_bytes) in [(&dashboards[..], 450), (&[NO_ROLLUP], 450)] {
        for level in 0..24 {
            let collector = level * 7 % COLLECTORS;
            grid.save(collector, readings(collector, 3, level)).await?;
            let mut bytes = Vec::new();
            for ask in asks.iter().chain(asks) {
                bytes.push(grid.ask(ask).await?);
            }
            catch_up().await;
            // A worker's first delta refresh also has it recall the query.
            let is_cheap = bytes[0] <= budget_bytes && bytes[1..].iter().all(|&bytes| bytes == 0);
            ensure!(is_cheap || level < 2, "{bytes:?} after batch {level}");
        }
    }
    Ok(())
}
