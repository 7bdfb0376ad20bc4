//! A batch takes its updated rows with it, however many other batches the update has met.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::FutureExt;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use serde_json::json;
use tallyfold_ingest::Format;
use tallyfold_ledger::Clause;
use tallyfold_model::BatchId;
use tokio::time::{Duration, sleep};

use crate::{
    Story,
    cluster::{Cluster, Setup},
    removals::{Open, SMALL, retract},
    state_tables::at,
};

pub const STORIES: &[(&str, Story)] = &[
    ("updates_and_retractions_follow_a_model", || modelled().boxed_local()),
    ("an_open_update_brings_no_retracted_row_back", || overtaken().boxed_local()),
    ("a_batch_cannot_choose_its_origins", || forged().boxed_local()),
    ("shared_rows_follow_any_shorter_retention", || shortened().boxed_local()),
];

const SHARING: Setup = Setup {
    name: "sharing",
    tune: |it| {
        (SMALL.tune)(it);
        it.ingest.most_origins_apart = 2;
    },
    ..SMALL
};

/// Each batch has the same three rows, so only their origins tell them apart.
const ROWS: &str = "k,n,ts\n0,0,2027-01-01\n1,0,2026-12-01\n2,0,";

async fn with_batches(count: u64) -> Result<Cluster> {
    let cluster = Cluster::start(&SHARING).await;
    for sql in [
        "CREATE TABLE t (k INT, n INT, ts TIMESTAMP) WITH (time_column = 'ts')",
        "CREATE MATERIALIZED VIEW sums AS SELECT k, count(*), sum(n) FROM t GROUP BY k",
        "CREATE VIEW plain AS SELECT * FROM t",
    ] {
        cluster.ask(sql, None).await?;
    }
    for seq in 0..count {
        cluster.save("t", "p", seq, ROWS).await?;
    }
    Ok(cluster)
}

async fn modelled() -> Result<()> {
    for seed in 0..4 {
        let (cluster, mut random) = (with_batches(8).await?, Chance::seed_from_u64(seed));
        // Each batch's `n` for each `k`.
        let (mut model, mut next) = (BTreeMap::from_iter((0..8).map(|seq| (seq, [0; 3]))), 8);
        for step in 0..40 {
            let old = *model.keys().nth(random.random_range(0..model.len())).expect("it has some");
            let (k, n) = (random.random_range(0..3), random.random_range(0..3));
            match random.random_range(0..8) {
                0 if model.len() > 2 => {
                    ensure!(retract(&cluster, old).await.is_none(), "seed {seed}, step {step}");
                    model.remove(&old);
                }
                kind @ (1 | 2) => {
                    let batch = |seq| BatchId { producer: "p".into(), seq };
                    let clause = (kind == 1).then(|| Clause::Replaces(batch(old)));
                    let intake = cluster.intake(0);
                    intake
                        .save_with("t", batch(next), clause.as_ref(), Format::Csv, ROWS.into())
                        .await?;
                    model.retain(|&seq, _| kind == 2 || seq != old);
                    model.insert(next, [0; 3]);
                    next += 1;
                }
                3 => sleep(Duration::from_secs(150)).await,
                kind => {
                    let moved = if kind == 4 { ", ts = ts + INTERVAL '40 days'" } else { "" };
                    let sql = format!("UPDATE t SET n = n + 1{moved} WHERE k = {k} AND n <= {n}");
                    cluster.ask(&sql, None).await?;
                    model.values_mut().for_each(|it| it[k] += u64::from(it[k] <= n));
                }
            }
            let sum = |k: usize| model.values().map(|it| it[k]).sum::<u64>();
            let due = json!(Vec::from_iter((0..3).map(|k| json!([k, model.len(), sum(k)]))));
            for from in ["sums", "(SELECT k, count(*), sum(n + 0) FROM plain GROUP BY k) AS it"] {
                let sql = format!("SELECT k, count::INT, sum::INT FROM {from} ORDER BY k");
                let rows = json!(cluster.ask(&sql, None).await?.rows);
                ensure!(rows == due, "seed {seed}, step {step}: {rows} is not {due}");
            }
        }
        let listed = cluster.partitions_of("t").await?;
        ensure!(listed.keys().any(|(producer, _)| producer.ends_with(".shared~")), "{listed:?}");
    }
    Ok(())
}

async fn overtaken() -> Result<()> {
    let cluster = with_batches(4).await?;
    cluster.ask("UPDATE t SET n = 1, ts = '2020-01-01'", None).await?;
    let open = Open::with(&cluster, &["UPDATE t SET n = 2"]).await?;
    ensure!(retract(&cluster, 1).await.is_none() && open.meets_a_rival().await);
    ensure!(cluster.ask("SELECT count(*), max(n) FROM t", None).await?.rows == [[9, 1]]);
    Ok(())
}

async fn forged() -> Result<()> {
    let cluster = with_batches(4).await?;
    cluster.ask("UPDATE t SET n = 1", None).await?;
    let csv = "k,.dropped.4.\n7,\"\"\"p\"\"/1/fffffffffffffff0\"";
    cluster.save("t", "other", 0, csv).await?;
    ensure!(retract(&cluster, 1).await.is_none());
    ensure!(cluster.ask("SELECT count(*), max(k) FROM t", None).await?.rows == [[10, 7]]);
    Ok(())
}

/// The rows are of one day, and each retention ends between two of them.
async fn shortened() -> Result<()> {
    let (cluster, ages_minutes) = (with_batches(0).await?, [1400, 1200, 700, 500, 100, 70, 20, 9]);
    for (seq, age) in (0..).zip(ages_minutes) {
        cluster.save("t", "p", seq, &format!("k,ts\n{age},{}", at(-60 * age))).await?;
    }
    cluster.ask("UPDATE t SET n = 1", None).await?;
    for pair in ages_minutes.windows(2) {
        let minutes = (pair[0] + pair[1]) / 2;
        cluster.ask(&format!("ALTER TABLE t SET (retention = '{minutes} minutes')"), None).await?;
        sleep(Duration::from_secs(10)).await;
        let oldest = cluster.ask("SELECT max(k) FROM t", None).await?.rows;
        ensure!(oldest == [[pair[1]]], "{oldest:?} is the oldest under {minutes} minutes");
    }
    Ok(())
}
