//! Expiries that fail, and rows that would make them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyfold_model::{Code, NodeId, RetentionWatermark};
use tallyfold_net::Weather;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::{SETUP, THREE, Twins, at, durability::plain_workers};
use crate::cluster::Setup;

/// The method of the request to fold a whole shard.
const FOLD: u8 = 181;

pub async fn stuck() -> Result<()> {
    let twins = Twins::start(&THREE, "", "SELECT count(*) FROM {t}").await?;
    let rows = format!("5,1,{0},1,1,1\nZq7-private,2,{0},1,1,1", at(-50));
    twins.save("p", 0, &rows).await?;
    twins.add_view("w", "SELECT meter, sum(district::INT) FROM {t} GROUP BY 1").await?;
    twins.save("p", 0, &rows).await.context("a replay")?;
    sleep(Duration::from_secs(20)).await;
    for gateway in 0..3 {
        let problems = twins.cluster.nth_front(gateway).controller.status().await.problems.concat();
        let is_named =
            ["\"t\" do not expire", "view \"w\"", "PURGE"].iter().all(|it| problems.contains(it));
        ensure!(is_named && !problems.contains("Zq7"), "{problems:?}");
    }
    twins.ask("DELETE FROM t WHERE meter = 2").await?;
    twins.expire_to(0).await?;
    sleep(Duration::from_secs(2)).await;
    let problems = twins.cluster.controller().status().await.problems;
    ensure!(problems.is_empty(), "{problems:?}");
    Ok(())
}

pub async fn refused() -> Result<()> {
    let select =
        "SELECT meter, max(kwh / phase) FROM {t} WHERE meter <> 0 AND 9 / meter > 1 GROUP BY 1";
    let twins = Twins::start(&THREE, "", select).await?;
    twins.save("p", 0, &format!("d,1,{0},1,1,1\nd,0,{0},1,1,0\nd,9,{0},1,1,0", at(0))).await?;
    let outcome = twins.cluster.save("t", "p", 1, "meter,kwh,phase\n1,1,0").await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::BadRow), "{outcome:?}");
    twins.refuses("INSERT INTO t (meter, kwh, phase) VALUES (1, 1, 0)", Code::BadRow).await?;
    twins.refuses("UPDATE t SET phase = 0", Code::BadRow).await?;
    twins.expire_to(0).await?;
    twins.agree("SELECT * FROM {v}").await?;
    twins.ask("DROP MATERIALIZED VIEW v").await?;
    twins.ask("INSERT INTO t (meter, kwh, phase) VALUES (1, 1, 0)").await.map(drop)
}

/// The requests to fold vanish in a cut that is too short to make any node suspect.
pub async fn lost_call() -> Result<()> {
    let twins = Twins::start(&SETUP, "", "SELECT meter, count(*) FROM {t} GROUP BY 1").await?;
    twins.fill().await?;
    let (wires, delay) = (&twins.cluster.wires, Duration::from_millis(2));
    let (sent, mut folds) = mpsc::unbounded_channel();
    wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    wires.set_meddler(move |method, body| {
        (method.id == FOLD).then(|| sent.send(()));
        body
    });
    folds.recv().await;
    (3..12).for_each(|worker| wires.isolate(NodeId(worker)));
    sleep(5 * delay).await;
    wires.heal();
    twins.expire_to(0).await?;
    twins.agree("SELECT * FROM {v} ORDER BY 1").await
}

/// A fold in many parts on slow cores, beside erasures of rows that do not expire.
pub async fn slow() -> Result<()> {
    const SMALL: Setup = Setup {
        tune: |it| {
            (it.query.groups_budget_bytes, it.query.slice_bytes) = (1 << 20, 1 << 16);
            it.ingest.erase_within = Duration::from_secs(120);
        },
        ..THREE
    };
    let select = "SELECT count(*) AS n, approx_quantile(volts, 0.5) FROM {t}";
    let twins = Twins::start(&SMALL, "", select).await?;
    for first in (0..200_000).step_by(10_000) {
        let (time, numbers) = (at(0), format!("generate_series({first}, {first} + 9999) AS n"));
        twins.ask(&format!("INSERT INTO t (ts, volts) SELECT '{time}', n FROM {numbers}")).await?;
    }
    twins.save("p", 0, &format!("d,1,{},1,1,1", at(3000))).await?;
    twins.ask(&format!("DELETE FROM t WHERE ts > '{}'", at(1000))).await?;
    let (sent, whole_folds) = mpsc::unbounded_channel();
    twins.cluster.wires.set_meddler(move |method, body| {
        (method.id == FOLD).then(|| sent.send(()));
        body
    });
    twins.cluster.machines.iter().for_each(|it| it.slow_cores(Duration::from_secs(3)));
    let (began, mut problems) = (Instant::now(), String::new());
    while twins.cluster.ledger.catalog().table("t")?.watermark == RetentionWatermark::NONE {
        ensure!(began.elapsed() < Duration::from_secs(1000), "the rows never expire");
        problems += &twins.cluster.controller().status().await.problems.concat();
        sleep(Duration::from_secs(5)).await;
    }
    twins.cluster.machines.iter().for_each(|it| it.slow_cores(Duration::ZERO));
    ensure!(began.elapsed() > Duration::from_secs(120), "it took only {:?}", began.elapsed());
    // Two replicas are asked over the wire and reply, and once more since the erasure has ended meanwhile.
    ensure!(whole_folds.len() <= 8, "{} messages are about the whole shard", whole_folds.len());
    ensure!(problems.contains("\"t\" expire late"), "{problems:?}");
    ensure!(twins.ask("SELECT n FROM v").await? == json!([[200_000]]));
    has_no_problems(&twins).await
}

pub async fn restarted() -> Result<()> {
    let mut twins = Twins::start(&SETUP, "", "SELECT count(*) FROM {t}").await?;
    twins.fill().await?;
    let replicas = plain_workers(&twins)?;
    for replica in &replicas[1..] {
        twins.cluster.machines[replica.0 as usize].slow_cores(Duration::from_secs(2));
    }
    let began = Instant::now();
    while twins.cluster.ledger.catalog().table("t")?.watermark == RetentionWatermark::NONE {
        ensure!(began.elapsed() < Duration::from_secs(300), "the rows never expire");
        twins.cluster.restart(replicas[0]).await;
        sleep(Duration::from_secs(2)).await;
    }
    twins.cluster.machines.iter().for_each(|it| it.slow_cores(Duration::ZERO));
    twins.expire_to(0).await?;
    twins.agree("SELECT * FROM {v}").await.map(drop)
}

pub async fn held_up() -> Result<()> {
    const PATIENT: Setup = Setup {
        tune: |it| {
            (SETUP.tune)(it);
            it.ingest.replace_after = Duration::from_secs(3600);
        },
        ..SETUP
    };
    let mut twins = Twins::start(&PATIENT, "", "SELECT count(*) FROM {t}").await?;
    twins.fill().await?;
    let replicas = plain_workers(&twins)?;
    twins.run("DELETE FROM {t} WHERE meter % 5 = 0").await?;
    replicas[..2].iter().for_each(|&it| twins.cluster.kill(it));
    sleep(Duration::from_secs(100)).await;
    let problems = twins.cluster.controller().status().await.problems;
    for (effect, cause) in [
        ("\"t\" do not expire", "partition".into()),
        ("\"t\" are not erased", replicas[0].to_string()),
        ("\"t\" is not flushed, compacted or erased", replicas[2].to_string()),
    ] {
        let is_named = problems.iter().any(|it| it.contains(effect) && it.contains(&cause));
        ensure!(is_named, "{effect} is not among {problems:?}");
    }
    for &replica in &replicas[..2] {
        twins.cluster.restart(replica).await;
    }
    twins.expire_to(0).await?;
    twins.agree("SELECT * FROM {v}").await?;
    has_no_problems(&twins).await
}

async fn has_no_problems(twins: &Twins) -> Result<()> {
    sleep(Duration::from_secs(20)).await;
    let problems = twins.cluster.controller().status().await.problems;
    ensure!(problems.is_empty(), "{problems:?}");
    Ok(())
}
