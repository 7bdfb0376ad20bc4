//! Tries to fool the gaps and the repeated results, and holds them to their budgets.
//!
//! Every answer must be what the same query gives at the same snapshot with no cache.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, ensure};
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use tallyfold_model::NodeId;
use tallyfold_net::{Purpose, Weather};
use tallyfold_query::{OnUnreachable, QueryRequest, RoundsConfig};
use tokio::time::{Instant, sleep};

use crate::{
    Story,
    cluster::{Cluster, Reply, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_window_slides_over_a_gap_for_nothing", || over_a_gap().boxed_local()),
    ("a_crowd_shares_its_rounds", || a_crowd().boxed_local()),
    ("those_who_will_not_wait_share_the_cache", || impatient().boxed_local()),
    ("late_rows_fill_gaps_and_edges_under_questions", || late_rows().boxed_local()),
    ("an_idle_end_counts_again_once_rows_lie_beyond_it", || an_idle_end().boxed_local()),
    ("a_slow_question_is_not_given_a_later_result", || a_slow_query().boxed_local()),
    ("a_crowd_outlasts_a_dark_partition", || darkness().boxed_local()),
];

const SETUP: Setup = Setup {
    name: "repeats",
    nodes: 12,
    sites: 3,
    tune: |it| it.query.rounds = RoundsConfig { splits_every_set: false, ..RoundsConfig::EAGER },
};

/// What is selected, and what follows the window. The last two go in rounds.
const SHAPES: [(&str, &str); 5] = [
    ("k % 3, count(*), sum(n), count(DISTINCT k)", "GROUP BY 1 ORDER BY 1"),
    ("date_trunc('hour', ts), count(*), sum(n), min(ts)", "GROUP BY 1 ORDER BY 1"),
    ("count(*), sum(n)", "AND k = 7"),
    ("percentile_disc(0.5) WITHIN GROUP (ORDER BY n)", ""),
    ("k, sum(n)", "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"),
];

/// So many milliseconds after ten o'clock.
fn time(ms: u64) -> String {
    let (hour, minute, second) = (10 + ms / 3_600_000, ms / 60_000 % 60, ms / 1000 % 60);
    format!("2026-12-31 {hour}:{minute:02}:{second:02}.{:03}", ms % 1000)
}

fn since(shape: usize, ms: u64) -> String {
    let (columns, rest) = SHAPES[shape];
    format!("SELECT {columns} FROM t WHERE ts >= '{}' {rest}", time(ms))
}

struct Trial(Cluster);

impl Trial {
    /// Two hours of batches, ten minutes apart.
    async fn start() -> Result<Self> {
        let trial = Self(Cluster::start(&SETUP).await);
        let table = "CREATE TABLE t (k INT, ts TIMESTAMP, n INT) \
                     WITH (time_column = 'ts', placement = 'scattered')";
        trial.0.ask(table, None).await?;
        for seq in 0..12 {
            trial.save(seq, seq * 600_000).await?;
        }
        catch_up().await;
        Ok(trial)
    }

    async fn save(&self, seq: u64, ms: u64) -> Result<()> {
        let line = |k| format!("{k},{},{}\n", time(ms), 5000 / k + (k * seq * 7919) % 101);
        let csv = format!("k,ts,n\n{}", (1..40).map(line).collect::<String>());
        Ok(self.0.save("t", "p", seq, &csv).await.map(drop)?)
    }

    /// The replicas of a partition that is on no gateway.
    fn dark_nodes(&self) -> Vec<NodeId> {
        let layout = self.0.layout();
        let dark = layout.partitions.values().find(|it| it.replicas.iter().all(|node| node.0 > 2));
        dark.expect("only one partition lies on the gateways").replicas.clone()
    }

    fn moved(&self) -> u64 {
        self.0.wires.traffic().bytes_for(Purpose::Query)
    }

    async fn ask(&self, sql: String) -> Result<(String, Reply)> {
        let reply = self.0.put_at(0, QueryRequest::new(&sql)).await?;
        Ok((sql, reply))
    }

    async fn check(&self, (sql, reply): &(String, Reply)) -> Result<()> {
        let truth = self.0.ask(sql, Some(reply.snapshot)).await?.rows;
        ensure!(reply.rows == truth, "{sql}\n gives {:?}\n   not {truth:?}", reply.rows);
        Ok(())
    }

    /// Asks some queries at once, checks their answers, and says how many bytes they took.
    async fn cost(&self, queries: impl IntoIterator<Item = String>) -> Result<u64> {
        let before = self.moved();
        let answers = try_join_all(queries.into_iter().map(|sql| self.ask(sql))).await?;
        let bytes = self.moved() - before;
        try_join_all(answers.iter().map(|answer| self.check(answer))).await?;
        Ok(bytes)
    }

    /// Sets off a query every few milliseconds while batches keep coming, so that many wait for
    /// others and meanwhile fall behind. `nth` is also given the latest time that has been saved.
    async fn rush(&self, nth: impl Fn(u64, u64) -> String) -> Result<()> {
        let delay = Duration::from_millis(1)..=Duration::from_millis(30);
        self.0.wires.set_weather(Weather { delay, ..Weather::default() });
        let (latest_ms, nth) = (&Cell::new(7_000_000), &nth);
        // Only one batch in eight has rows later than all before.
        let writer = |number: u64| async move {
            sleep(Duration::from_millis(30 * number)).await;
            let ms = if number % 8 == 7 { 7_000_000 + number * 1000 } else { 1000 };
            self.save(100 + number, ms).await?;
            latest_ms.set(latest_ms.get().max(ms));
            anyhow::Ok(())
        };
        let reader = |number| async move {
            sleep(Duration::from_millis(25 * number)).await;
            self.ask(nth(number, latest_ms.get())).await
        };
        let (writers, readers) = ((0..40).map(writer), (0..60).map(reader));
        let (_, answers) = try_join(try_join_all(writers), try_join_all(readers)).await?;
        for answer in &answers {
            self.check(answer).await?;
        }
        Ok(())
    }
}

async fn over_a_gap() -> Result<()> {
    let trial = Trial::start().await?;
    for shape in 0..SHAPES.len() {
        let start = shape as u64 * 600_000 + 120_000;
        for step in 1..20 {
            let bytes = trial.cost([since(shape, start + step * 1234)]).await?;
            // The first is asked as it is written, and the second finds the gap.
            ensure!(step <= 2 || bytes == 0, "{bytes} B for {}", since(shape, start));
        }
        trial.save(100 + shape as u64, start + 40_500).await?;
        for ms in [30_000, 39_999, 40_000, 40_001, 40_500, 40_501, 41_000, 59_999, 60_000] {
            trial.cost([since(shape, start + ms)]).await?;
        }
    }
    Ok(())
}

async fn a_crowd() -> Result<()> {
    let trial = Trial::start().await?;
    for (seq, shape) in [(100, 3), (101, 4)] {
        let alone = trial.cost([since(shape, 0)]).await?;
        ensure!(trial.cost([since(shape, 0)]).await? == 0, "nothing has changed");
        trial.save(seq, 7_000_000).await?;
        let crowd = trial.cost(vec![since(shape, 0); 50]).await?;
        ensure!(0 < crowd && crowd < 2 * alone, "{crowd} B, where one query takes {alone}");
    }
    Ok(())
}

async fn impatient() -> Result<()> {
    let trial = Trial::start().await?;
    let cost = async |on_unreachable, shape, queriers| {
        let before = trial.moved();
        let query = QueryRequest { on_unreachable, ..QueryRequest::new(since(shape, 0)) };
        let replies = try_join_all((0..queriers).map(|_| trial.0.put_at(0, query.clone()))).await?;
        let bytes = trial.moved() - before;
        let truth = QueryRequest { as_of: Some(replies[0].snapshot), ..query };
        let truth = trial.0.put_at(0, truth).await?;
        ensure!(replies.iter().all(|it| it.rows == truth.rows && it.missing == truth.missing));
        anyhow::Ok(bytes)
    };
    let mut alone = Vec::new();
    for shape in 0..SHAPES.len() {
        alone.push(cost(OnUnreachable::Wait, shape, 1).await?);
        for on_unreachable in [OnUnreachable::Refuse, OnUnreachable::Partial] {
            ensure!(cost(on_unreachable, shape, 1).await? == 0, "nothing has changed");
        }
    }
    // The partial answers of an outage share a partial of their own.
    for seq in 100..112 {
        trial.save(seq, 7_000_000).await?;
    }
    trial.dark_nodes().into_iter().for_each(|node| trial.0.wires.isolate(node));
    for (shape, alone) in alone.into_iter().enumerate() {
        let crowd = cost(OnUnreachable::Partial, shape, 50).await?;
        ensure!(crowd < 5 * alone + 2000, "{crowd} B, where one query takes {alone}");
    }
    Ok(())
}

/// Slow wires let batches be committed between the steps of one query.
async fn late_rows() -> Result<()> {
    let trial = &Trial::start().await?;
    let delay = Duration::from_millis(1)..=Duration::from_millis(30);
    trial.0.wires.set_weather(Weather { delay, ..Weather::default() });
    // Each new batch lies in the gap that the last ones have left, or beyond the end of a window.
    let latest = &Cell::new(7_000_000);
    let writer = async {
        for step in 0..80 {
            let ms = if step % 2 == 0 { 179_000 - step * 600 } else { 7_000_000 + step * 1000 };
            trial.save(100 + step, ms).await?;
            latest.set(latest.get().max(ms));
        }
        anyhow::Ok(())
    };
    let reader = |seed| async move {
        let (mut chance, mut answers) = (Chance::seed_from_u64(seed), Vec::new());
        for _ in 0..24 {
            sleep(Duration::from_millis(chance.random_range(0..200))).await;
            let acknowledged = trial.0.put_at(1, QueryRequest::new("SELECT 1")).await?.snapshot;
            let is_sliding = seed < 5 || chance.random_bool(0.3);
            let start = 120_000 + if is_sliding { chance.random_range(1..15_000) } else { 0 };
            let sql = since(seed as usize % SHAPES.len(), start);
            // An end that is idle for a moment; or a subquery, which comes to 1 and fixes the snapshot.
            let more = match seed as usize / SHAPES.len() {
                0 | 3 => "k >= 1".into(),
                1 => format!("ts <= '{}'", time(latest.get())),
                _ => format!("k >= (SELECT min(k) FROM t WHERE n > -{})", chance.random::<u16>()),
            };
            let sql = sql.replace("WHERE", &format!("WHERE {more} AND"));
            let answer = trial.ask(sql).await?;
            ensure!(acknowledged <= answer.1.snapshot, "{} is stale", answer.0);
            answers.push(answer);
        }
        anyhow::Ok(answers)
    };
    let ((), answers) = try_join(writer, try_join_all((0..20).map(reader))).await?;
    for answer in answers.iter().flatten() {
        trial.check(answer).await?;
    }
    Ok(())
}

/// A window's end is dropped while no row lies beyond it, so such a query must not move on to a
/// snapshot at which one does: neither to that of a delta refresh, nor to that of another's rounds.
async fn an_idle_end() -> Result<()> {
    for shape in [0, 4] {
        let until =
            |ms| since(shape, 0).replace("WHERE", &format!("WHERE ts <= '{}' AND", time(ms)));
        let trial = Trial::start().await?;
        // So that a delta refresh outlasts several commits.
        trial.0.machines[3..].iter().for_each(|it| it.slow_cores(Duration::from_millis(100)));
        trial.rush(|_, latest_ms| until(latest_ms)).await?;
    }
    Ok(())
}

/// Subqueries fix a query's snapshot, and take so long that others leave a result of a later one.
async fn a_slow_query() -> Result<()> {
    let nth = |number, _| {
        let depth = if number % 8 == 0 { 6 } else { 0 };
        let one = (0..depth).fold("1".to_owned(), |one, level| {
            format!("(SELECT min(k) FROM t WHERE k >= {one} AND n > -{number}{level})")
        });
        since(4, 0).replace("WHERE", &format!("WHERE k >= {one} AND"))
    };
    Trial::start().await?.rush(nth).await
}

async fn darkness() -> Result<()> {
    let trial = Trial::start().await?;
    trial.cost([since(4, 0)]).await?;
    trial.save(100, 7_000_000).await?;
    trial.dark_nodes().into_iter().for_each(|node| trial.0.wires.isolate(node));
    let meanwhile = async {
        catch_up().await;
        let (asked, on_unreachable) = (Instant::now(), OnUnreachable::Partial);
        let partial =
            trial.0.put_at(0, QueryRequest { on_unreachable, ..QueryRequest::new(since(4, 0)) });
        ensure!(!partial.await?.missing.is_empty(), "a partition is dark");
        ensure!(asked.elapsed() < Duration::from_secs(2), "it has waited for the crowd");
        trial.0.wires.heal();
        Ok(())
    };
    try_join(trial.cost(vec![since(4, 0); 20]), meanwhile).await.map(drop)
}
