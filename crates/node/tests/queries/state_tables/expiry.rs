//! Expiries that fail, and rows that would make them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tallyfold_model::{Code, NodeId};
use tallyfold_net::Weather;
use tokio::{sync::mpsc, time::sleep};

use super::{SETUP, THREE, Twins, at};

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
    const FOLD: u8 = 181;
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
