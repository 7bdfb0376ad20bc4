//! Expiries that fail, and those that bring a view rows which it no longer keeps.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tallyfold_model::NodeId;
use tallyfold_net::Weather;
use tokio::{sync::mpsc, time::sleep};

use super::{SETUP, THREE, Twins, at};

pub async fn stuck() -> Result<()> {
    let twins =
        Twins::start(&THREE, "", "SELECT meter, sum(district::INT) FROM {t} GROUP BY 1").await?;
    twins.save("p", 0, &format!("5,1,{0},1,1,1\nZq7-private,2,{0},1,1,1", at(-50))).await?;
    sleep(Duration::from_secs(20)).await;
    for gateway in 0..3 {
        let problems = twins.cluster.nth_front(gateway).controller.status().await.problems.concat();
        let is_named =
            ["\"t\" do not expire", "view \"v\"", "PURGE"].iter().all(|it| problems.contains(it));
        ensure!(is_named && !problems.contains("Zq7"), "{problems:?}");
    }
    twins.ask("DELETE FROM t WHERE meter = 2").await?;
    twins.expire_to(0).await?;
    sleep(Duration::from_secs(2)).await;
    let problems = twins.cluster.controller().status().await.problems;
    ensure!(problems.is_empty(), "{problems:?}");
    Ok(())
}

/// The view's retention takes a step only every hour.
pub async fn too_old() -> Result<()> {
    let select = "SELECT date_trunc('hour', ts) AS hour, count(*) AS n FROM {t} GROUP BY 1";
    let twins = Twins::start(&THREE, "", select).await?;
    twins.ask("ALTER MATERIALIZED VIEW v SET (retention = '1 day')").await?;
    twins.save("p", 0, &format!("d,1,2026-12-20,1,1,1\nd,1,{},1,1,1", at(-50))).await?;
    twins.expire_to(0).await?;
    ensure!(twins.ask("SELECT count(*) FROM v").await? == json!([[1]]));
    Ok(())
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
