//! Tries to fool the pushdown and the rounds, and holds them to their budgets.
//!
//! Every answer must have the same bits as that of one node that takes no shortcut.

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use tallyfold_net::Purpose;
use tallyfold_query::{QueryRequest, RoundsConfig};

use crate::{
    Story,
    cluster::{Cluster, IN_ROUNDS, PLAIN, Setup, catch_up, text},
};

pub const STORIES: &[(&str, Story)] = &[
    ("awkward_values_do_not_fool_the_bounds", || awkward_values().boxed_local()),
    ("a_standing_top_follows_groups_in_and_out", || a_cached_top().boxed_local()),
    ("thresholds_keep_their_budgets", || thresholds().boxed_local()),
    ("a_long_tail_stays_home", || a_long_tail().boxed_local()),
    ("dear_rounds_come_to_stand", || dear_rounds().boxed_local()),
    ("rounds_start_from_their_last_thresholds", || resumed().boxed_local()),
    ("uncached_rounds_scan_every_row_again", || uncached_rounds().boxed_local()),
    ("narrowing_keeps_its_budgets", || narrowing().boxed_local()),
    ("huge_sets_are_counted_by_mergers", || huge_sets().boxed_local()),
];

const PARTITIONS: u32 = 6;
const USUAL: Setup = Setup { name: "usual", nodes: PARTITIONS, sites: 1, tune: |_| {} };
const FULL_MERGE: Setup = Setup {
    name: "full_merge",
    tune: |it| it.query.rounds = RoundsConfig { from_entries: usize::MAX, ..it.query.rounds },
    ..USUAL
};
/// A few thousand values are then too many for a gateway, and for a slice.
const CRAMPED: Setup = Setup {
    name: "cramped",
    tune: |it| (it.query.gather_bytes, it.query.slice_bytes) = (200_000, 100_000),
    ..USUAL
};
const SCATTERED: &str = "placement = 'scattered'";

/// The same table in several clusters. The first has the truth.
struct Trial {
    clusters: Vec<Cluster>,
    batches: u64,
}

impl Trial {
    async fn start(setups: &[&'static Setup], options: &str) -> Result<Self> {
        let mut clusters = Vec::new();
        for setup in [&PLAIN].iter().chain(setups) {
            let cluster = Cluster::start(setup).await;
            let table = format!("CREATE TABLE t (k BIGINT, n BIGINT, x DOUBLE) WITH ({options})");
            cluster.ask(&table, None).await?;
            clusters.push(cluster);
        }
        Ok(Self { clusters, batches: 0 })
    }

    async fn save(&mut self, producer: u64, lines: impl Iterator<Item = String>) -> Result<()> {
        let csv = lines.fold("k,n,x\n".to_owned(), |csv, line| csv + &line + "\n");
        self.batches += 1;
        for cluster in &self.clusters {
            cluster.save("t", &format!("p{producer}"), self.batches, &csv).await?;
        }
        Ok(())
    }

    /// Checks each setup's answer, and says how many bytes each moved.
    async fn put(&self, query: QueryRequest) -> Result<Vec<u64>> {
        let (mut truth, mut moved, sql) = (None, Vec::new(), &query.sql);
        for cluster in &self.clusters {
            let bytes = || cluster.wires.traffic().bytes_for(Purpose::Query);
            let (before, name) = (bytes(), cluster.setup.name);
            let reply = cluster.put_at(0, query.clone()).await;
            let rows = reply.with_context(|| format!("{name}: {sql}"))?.rows;
            let rows: Vec<Vec<_>> = rows.iter().map(|row| row.iter().map(text).collect()).collect();
            let truth = truth.get_or_insert_with(|| rows.clone());
            ensure!(rows == *truth, "{name}: {sql}\n gives {rows:?}\n   not {truth:?}");
            moved.push(bytes() - before);
        }
        Ok(moved.split_off(1))
    }

    async fn ask_anew(&self, sql: &str) -> Result<Vec<u64>> {
        self.put(QueryRequest { cache: false, ..QueryRequest::new(sql) }).await
    }

    /// Holds the first setup to so many percent of the second's bytes.
    async fn hold_to(&self, budgets: &[(u64, &str)]) -> Result<()> {
        for (percent, sql) in budgets {
            let [ours, theirs] = self.ask_anew(sql).await?[..] else { unreachable!() };
            ensure!(ours * 100 <= theirs * percent, "{sql}: {ours} bytes against {theirs}");
        }
        Ok(())
    }
}

async fn awkward_values() -> Result<()> {
    const RANKS: [&str; 10] = [
        "sum(n)",
        "sum(x)",
        "count(*)",
        "count(DISTINCT n)",
        "approx_count_distinct(n)",
        "min(x)",
        "max(n)",
        "avg(x)",
        "avg(n)",
        "sum(n) FILTER (WHERE n < 0)",
    ];
    const ODD: [&str; 6] = ["", "NaN", "Infinity", "-Infinity", "-0", "1e300"];
    for seed in 0..3 {
        let chance = &mut Chance::seed_from_u64(seed);
        let mut trial = Trial::start(&[&IN_ROUNDS], SCATTERED).await?;
        for _ in 0..12 {
            let line = |_| {
                let k = chance.random_range(0..80_i64);
                // Seed 0 ties, 1 has large parts that cancel, and 2 differs beyond a double's digits.
                let n = match seed {
                    0 => chance.random_range(-1..3),
                    1 => k * chance.random_range(-1000..1001) + k * k,
                    _ => (1 << 60) + chance.random_range(0..40),
                };
                let x = match chance.random_range(0..120 * (seed as usize + 1)) {
                    odd if odd < ODD.len() => ODD[odd].to_owned(),
                    _ => (n as f64 / 3.0).to_string(),
                };
                match k {
                    0 => format!(",{n},{x}"),
                    1 | 2 => format!("{k},,"),
                    _ => format!("{k},{n},{x}"),
                }
            };
            trial.save(0, (0..60).map(line)).await?;
        }
        for rank in RANKS {
            let groups = format!("SELECT k, {rank}, count(*) FROM t GROUP BY k");
            for tail in [
                "ORDER BY 2 DESC LIMIT 4",
                "ORDER BY 2 DESC NULLS LAST, 3, 1 DESC LIMIT 3 OFFSET 2",
                "ORDER BY 2 LIMIT 3",
                "HAVING count(*) % 3 > 0 ORDER BY 2 NULLS FIRST LIMIT 2",
                "HAVING count(*) > 9 ORDER BY 2 DESC LIMIT 3",
                &format!("HAVING {rank} >= 12 ORDER BY 1"),
                &format!("HAVING {rank} < -3 AND count(*) > 5 ORDER BY 1"),
            ] {
                trial.ask_anew(&format!("{groups} {tail}")).await?;
            }
        }
        for share in [0.0, 0.01, 0.37, 0.5, 1.0] {
            let percentiles = format!(
                "percentile_disc({share}) WITHIN GROUP (ORDER BY n), median(x), \
                 percentile_disc({share}) WITHIN GROUP (ORDER BY n::text DESC), \
                 percentile_cont({share}) WITHIN GROUP (ORDER BY x)"
            );
            trial.ask_anew(&format!("SELECT {percentiles}, count(DISTINCT x) FROM t")).await?;
            trial
                .ask_anew(&format!("SELECT {percentiles} FROM t GROUP BY k % 7 ORDER BY k % 7"))
                .await?;
        }
    }
    Ok(())
}

async fn a_cached_top() -> Result<()> {
    const TOP: &str = "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 5";
    const OTHERS: [&str; 4] = [
        "SELECT k, sum(n) FROM t GROUP BY k HAVING sum(n) > 996 ORDER BY 1",
        "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 1 LIMIT 4",
        "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 9",
        "SELECT k, sum(n) FROM t WHERE k < 2000 GROUP BY k ORDER BY 2 DESC LIMIT 5",
    ];
    let mut trial = Trial::start(&[&USUAL], "placement = 'packed'").await?;
    for producer in 0..6 {
        trial.save(producer, (0..1000).map(|n| format!("{},{n},", producer * 1000 + n))).await?;
    }
    catch_up().await;
    trial.put(QueryRequest::new(TOP)).await?;
    for step in 0..12 {
        // The leaders fall back, so groups that have had no new row come in. One key also roams.
        let (producer, n) = (step % 6, 999 - step / 6);
        let mut lines = vec![format!("{},-500,", producer * 1000 + n)];
        lines.extend((step == 8).then(|| "7,5000,".to_owned()));
        trial.save(producer, lines.into_iter()).await?;
        let moved = trial.put(QueryRequest::new(TOP)).await?[0];
        ensure!(step == 8 || moved < 300, "step {step} moved {moved} bytes");
        for sql in OTHERS.iter().chain(&OTHERS) {
            trial.put(QueryRequest::new(*sql)).await?;
        }
    }
    let moved = trial.ask_anew(TOP).await?[0];
    ensure!(moved < 1500, "a first query moved {moved} bytes");
    Ok(())
}

/// About normal, with a mean of 0 and a deviation of 1.
fn normal(chance: &mut Chance) -> f64 {
    (0..3).map(|_| chance.random_range(-1.0..1.0)).sum()
}

async fn thresholds() -> Result<()> {
    let chance = &mut Chance::seed_from_u64(0);
    let levels: Vec<f64> = (0..8000).map(|_| (0.8 * normal(chance)).exp()).collect();
    let mut trial = Trial::start(&[&USUAL, &FULL_MERGE], SCATTERED).await?;
    // Every key is everywhere. Its n has a level of its own, and its x is mere noise.
    for _ in 0..2 * PARTITIONS {
        let line = |(k, level): (usize, &f64)| {
            let n = (300.0 * level * (0.4 * normal(chance)).exp()) as i64 - 100;
            format!("{},{n},{:.2}", k * 7919 % 1_000_003, normal(chance))
        };
        trial.save(0, levels.iter().enumerate().map(line)).await?;
    }
    trial
        .hold_to(&[
            (12, "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 20"),
            (5, "SELECT k, max(n), var_samp(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 20"),
            (7, "SELECT k, min(x) FROM t GROUP BY k ORDER BY 2 LIMIT 20"),
            (18, "SELECT k, avg(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 20"),
            (15, "SELECT k FROM t GROUP BY k HAVING sum(n) > 25000 ORDER BY 1"),
            (15, "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 2 LIMIT 20"),
            // No bound can rule out much among ties or noise, and trying must cost little.
            (130, "SELECT k, count(*) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 20"),
            (110, "SELECT k, sum(x) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 20"),
            (135, "SELECT k, sum(x) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 200"),
            (102, "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 4000"),
        ])
        .await?;
    let moved = trial.ask_anew("SELECT k, sum(n) FROM t GROUP BY k ORDER BY k LIMIT 20").await?[0];
    ensure!(moved < 2000, "the first keys moved {moved} bytes");

    let explain = "EXPLAIN SELECT k FROM t GROUP BY k ORDER BY sum(n) DESC LIMIT 20";
    let lines = trial.clusters[1].ask(explain, None).await?.rows;
    ensure!(
        lines.iter().any(|it| text(&it[0]).contains("Rounds of top-k thresholds")),
        "{lines:?}"
    );
    Ok(())
}

/// Every producer has the same pages, a few of them often. The table is packed, so a directory is tried.
async fn a_long_tail() -> Result<()> {
    let chance = &mut Chance::seed_from_u64(0);
    let mut trial = Trial::start(&[&USUAL, &FULL_MERGE], "placement = 'packed'").await?;
    for producer in 0..2 * u64::from(PARTITIONS) {
        let line = |row: i64| {
            let page = if row < 9000 { row / 2 } else { 3000_f64.powf(chance.random()) as i64 };
            let (user, time) = (chance.random_range(0..100_000), normal(chance));
            format!("{},{user},{time:.2}", page * 7919 % 1_000_003)
        };
        trial.save(producer, (0..12_000).map(line)).await?;
    }
    let moved = trial.ask_anew("SELECT k FROM t GROUP BY k ORDER BY count(*) DESC LIMIT 3").await?;
    ensure!(moved[0] < 4000, "{moved:?} bytes, with the directory refresh that is given up");
    trial
        .hold_to(&[
            (10, "SELECT k FROM t GROUP BY k ORDER BY approx_count_distinct(n) DESC LIMIT 3"),
            (10, "SELECT k FROM t GROUP BY k HAVING count(*) > 300 ORDER BY avg(x) DESC LIMIT 3"),
        ])
        .await
}

/// Each query fetches the sets of the first few groups, which hold most of the rows.
async fn dear_rounds() -> Result<()> {
    const TOP: &str = "SELECT k, count(DISTINCT n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 3";
    let chance = &mut Chance::seed_from_u64(0);
    let (mut trial, mut moved) = (Trial::start(&[&USUAL], SCATTERED).await?, Vec::new());
    for _ in 0..PARTITIONS {
        let line = |row: i64| format!("{},{},", (row - 4000).max(row % 4), chance.random::<i64>());
        trial.save(0, (0..7000).map(line)).await?;
    }
    for step in 0..12 {
        trial.save(0, [format!("{},{step},", step % 4)].into_iter()).await?;
        moved.push(trial.put(QueryRequest::new(TOP)).await?[0]);
    }
    ensure!(moved[1] > 50_000 && moved[11] < 1000, "{moved:?}");
    Ok(())
}

async fn resumed() -> Result<()> {
    const QUERIES: [&str; 4] = [
        "SELECT k, sum(n) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 10",
        "SELECT k, max(x) FROM t GROUP BY k ORDER BY 2 DESC LIMIT 10",
        "SELECT k, sum(n) FROM t GROUP BY k HAVING sum(n) > 9000 ORDER BY 1",
        "SELECT median(x) FROM t GROUP BY k % 3 ORDER BY 1",
    ];
    let chance = &mut Chance::seed_from_u64(0);
    let levels: Vec<f64> = (0..4000).map(|_| (0.8 * normal(chance)).exp()).collect();
    let mut line = |k: usize| {
        let n = (300.0 * levels[k] * (0.4 * normal(chance)).exp()) as i64;
        format!("{k},{n},{}", normal(chance))
    };
    let mut trial = Trial::start(&[&USUAL], SCATTERED).await?;
    for _ in 0..PARTITIONS {
        trial.save(0, (0..levels.len()).map(&mut line)).await?;
    }
    let mut rounds = [[0; 2]; QUERIES.len()];
    for step in 0..8 {
        trial.save(0, (step..levels.len()).step_by(97).map(&mut line)).await?;
        for (sql, rounds) in QUERIES.iter().zip(&mut rounds) {
            for (cache, rounds) in [true, false].into_iter().zip(rounds) {
                let query = QueryRequest { cache, ..QueryRequest::new(*sql) };
                let calls = trial.clusters[1].gateway(0).ask(query).await?.stats.tree().len();
                *rounds += if step > 0 { calls / PARTITIONS as usize } else { 0 };
            }
            trial.put(QueryRequest::new(*sql)).await?;
        }
    }
    ensure!(rounds.iter().all(|[resumed, afresh]| resumed * 3 <= afresh * 2), "{rounds:?}");

    // The leaders fall back, others leap ahead, and the medians leave their brackets.
    let upsets: [fn(usize, f64) -> String; 3] = [
        |k, level| format!("{k},{},0", (-1800.0 * level) as i64),
        |k, _| format!("{k},{},{k}", k * k % 100_003),
        |k, _| format!("{},,-{k}", k + 4000),
    ];
    for upset in upsets {
        trial.save(0, levels.iter().enumerate().map(|(k, &level)| upset(k, level))).await?;
        for sql in QUERIES {
            trial.put(QueryRequest::new(sql)).await?;
        }
    }
    Ok(())
}

async fn uncached_rounds() -> Result<()> {
    const ROWS: u64 = 10_000;
    let chance = &mut Chance::seed_from_u64(0);
    let mut trial = Trial::start(&[&USUAL], SCATTERED).await?;
    for _ in 0..PARTITIONS {
        trial.save(0, (0..ROWS).map(|k| format!("{k},,{}", normal(chance)))).await?;
    }
    // The first query is narrowed in rounds. The second has such small groups that its rounds are given up.
    for sql in ["SELECT median(x) FROM t", "SELECT median(x) FROM t GROUP BY k % 2000"] {
        for run in 0..2 {
            let query = QueryRequest { cache: false, ..QueryRequest::new(sql) };
            let scanned = trial.clusters[1].gateway(0).ask(query).await?.stats.rows_scanned();
            ensure!(
                scanned == ROWS * u64::from(PARTITIONS),
                "run {run} of {sql} read {scanned} rows"
            );
        }
    }
    Ok(())
}

async fn narrowing() -> Result<()> {
    let chance = &mut Chance::seed_from_u64(0);
    let mut trial = Trial::start(&[&USUAL, &FULL_MERGE], SCATTERED).await?;
    // Each batch has a range of its own, so no partition's median is near the true one.
    for batch in 0..2 * PARTITIONS {
        let line = |k| {
            let x = f64::from(batch) + normal(chance).exp();
            format!("{k},{},{x}", x as i64)
        };
        trial.save(0, (0..10_000).map(line)).await?;
    }
    trial
        .hold_to(&[
            (2, "SELECT median(x) FROM t"),
            (3, "SELECT median(x), percentile_disc(0.99) WITHIN GROUP (ORDER BY x) FROM t"),
            (6, "SELECT median(x) FROM t GROUP BY k % 10 ORDER BY 1"),
            (21, "SELECT median(x) FROM t GROUP BY k % 100 ORDER BY 1"),
            // Small groups, and few distinct values, are better sent as they are.
            (101, "SELECT median(x) FROM t GROUP BY k % 2000 ORDER BY 1"),
            (200, "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n) FROM t"),
        ])
        .await
}

async fn huge_sets() -> Result<()> {
    const VALUES: u64 = 10_000;
    let chance = &mut Chance::seed_from_u64(0);
    let ids: Vec<i64> = (0..VALUES).map(|_| chance.random_range(0..100 * VALUES as i64)).collect();
    let mut trial = Trial::start(&[&CRAMPED, &USUAL], SCATTERED).await?;
    for _ in 0..PARTITIONS {
        trial.save(0, ids.iter().map(|id| format!("{},{id},", id % 3 / 2))).await?;
    }
    // One id in a hundred takes log₂(100e) = 8.1 bits, and the gateway holds three partitions itself.
    let entropy = VALUES * 81 / 80;
    let moved = trial.ask_anew("SELECT count(DISTINCT n) FROM t").await?;
    ensure!(moved[1] < entropy * 32 / 10, "whole sets moved {} bytes", moved[1]);
    ensure!(moved[0] < entropy * 8, "sliced sets moved {} bytes", moved[0]);

    let sql = "SELECT k, count(DISTINCT n), sum(n), count(DISTINCT x) FROM t GROUP BY k ORDER BY k";
    trial.ask_anew(sql).await?;
    let answer = trial.clusters[1].gateway(0).ask(QueryRequest::new(sql)).await?;
    let at_gateway = answer.stats.tree().into_iter().filter(|edge| edge.level == 1);
    let bytes: u64 = at_gateway.map(|edge| edge.bytes).sum();
    ensure!(bytes < entropy * 3 / 2, "the gateway's own calls moved {bytes} bytes");
    Ok(())
}
