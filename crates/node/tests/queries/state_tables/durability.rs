//! States are as safe as batches.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tallyfold_host::DiskImage;
use tallyfold_model::NodeId;
use tallyfold_net::Purpose;
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::sleep;

use super::{ALL, METERS, SETUP, THREE, Twins, at};
use crate::cluster::{Setup, catch_up};

const TOTAL: &str = "SELECT sum(n)::INT FROM v";

/// The replicas of a partition that has rows and is on no gateway.
pub fn plain_workers(twins: &Twins) -> Result<Vec<NodeId>> {
    let (ledger, layout) = (&twins.cluster.ledger, twins.cluster.layout());
    let shards = ledger.shards(ledger.catalog().table("t")?.id, ledger.applied())?;
    let mut replicas = shards.iter().map(|it| layout.partitions[&it.partition].replicas.clone());
    replicas
        .find(|all| all.iter().all(|node| node.0 > 2))
        .context("every partition is on a gateway")
}

/// Wipes all of a partition's disks at once, gives up what a table has lost, and says how many rows that is.
async fn destroy(twins: &mut Twins, replicas: &[NodeId], table: &str) -> Result<u64> {
    for &replica in replicas {
        twins.cluster.restart_from(replica, DiskImage::default()).await;
    }
    catch_up().await;
    let (described, lost) = twins.cluster.controller().lost(table).await?;
    let lost = lost.first().context("nothing is lost")?.loss.counted_amount(described.watermark);
    twins.cluster.controller().give_up(table, lost.batches).await?;
    Ok(lost.rows)
}

pub async fn wiped() -> Result<()> {
    let mut twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    let replicas = plain_workers(&twins)?;
    twins.cluster.kill(replicas[0]);
    twins.expire_to(180).await?;
    twins.cluster.restart(replicas[0]).await;
    twins.expire_to(0).await?;
    for &replica in &replicas {
        twins.cluster.restart_from(replica, DiskImage::default()).await;
        sleep(Duration::from_secs(10)).await;
    }
    twins.agree(ALL).await?;

    replicas.iter().for_each(|&replica| twins.cluster.kill(replica));
    let partial = QueryRequest {
        on_unreachable: OnUnreachable::Partial,
        cache: false,
        ..QueryRequest::new(TOTAL)
    };
    let partial = twins.cluster.put(partial).await?;
    ensure!(
        partial.missing.len() == 1 && partial.missing[0]["table"] == "v",
        "{:?}",
        partial.missing
    );
    destroy(&mut twins, &replicas, "v").await?;
    let reply = twins.cluster.ask(TOTAL, None).await?;
    ensure!(reply.rows == partial.rows && reply.given_up.len() == 1, "{reply:?}");
    Ok(())
}

pub async fn lost_rows() -> Result<()> {
    let mut twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    let replicas = plain_workers(&twins)?;
    let lost = destroy(&mut twins, &replicas, "t").await?;
    for rows in [300, 100, 0] {
        twins.expire_to(rows).await?;
        catch_up().await;
        let reply = twins.cluster.ask(TOTAL, None).await?;
        let named: u64 = reply.given_up.iter().filter_map(|it| it["rows"].as_u64()).sum();
        ensure!(
            json!(reply.rows) == json!([[300 - lost]]) && named == lost,
            "{lost} are lost: {reply:?}"
        );
    }
    Ok(())
}

/// Each replica has other files and needs another number of passes, and yet none fetches a state.
pub async fn unlike_replicas() -> Result<()> {
    const UNLIKE: Setup = Setup {
        name: "unlike",
        nodes: 3,
        sites: 3,
        tune: |it| {
            let node = it.ledger.me.id.0 as usize;
            it.store.segment_batches = [1, 2, 100][node];
            (it.query.groups_budget_bytes, it.query.slice_bytes) =
                ([1 << 30, 32 << 20, 16 << 20][node], 1 << 20);
        },
    };
    const METERS_IN_ALL: u64 = 70_000;
    let twins = Twins::start(
        &UNLIKE,
        "",
        "SELECT meter, sum(kwh) AS kwh, count(*) AS n FROM {t} GROUP BY 1",
    )
    .await?;
    twins
        .add_view("samples", "SELECT approx_quantile(volts, 0.5), approx_top_k(meter, 3) FROM {t}")
        .await?;
    for seq in 0..8 {
        let row = |nth: u64| {
            format!("{},{},1.5,{}\n", nth * 7919 % METERS_IN_ALL, at(-50), (nth as f64).sin())
        };
        let rows = String::from_iter((seq * 10_000..(seq + 1) * 10_000).map(row));
        twins
            .cluster
            .save("t", &format!("c{}", 7 - seq), seq, &format!("meter,ts,kwh,volts\n{rows}"))
            .await?;
    }
    catch_up().await;
    let moved =
        || [Purpose::Copy, Purpose::Repair].map(|it| twins.cluster.wires.traffic().bytes_for(it));
    let before = moved();
    twins.expire_to(0).await?;
    catch_up().await;
    ensure!(moved() == before, "{:?} bytes have moved, after {before:?}", moved());
    let all = twins
        .cluster
        .put_at(
            0,
            QueryRequest::new("SELECT sum(n)::INT, sum(kwh)::INT, count(DISTINCT meter) FROM v"),
        )
        .await?;
    ensure!(json!(all.rows) == json!([[80_000, 120_000, METERS_IN_ALL]]), "{:?}", all.rows);
    Ok(())
}

/// Every disk stops after the same number of further steps, and that number grows until an expiry gets through.
pub async fn crashed() -> Result<()> {
    let mut twins =
        Twins::start(&THREE, "", "SELECT district, meter, count(*) FROM {t} GROUP BY 1, 2").await?;
    for steps in 0.. {
        let before = twins.cluster.ledger.catalog().table("t")?.watermark;
        // The ledger's time falls behind with each outage, so it is a shorter retention that makes the row due.
        twins.ask("ALTER TABLE t SET (retention = '1 day')").await?;
        let time = at(10 * steps as i64 - 40_000);
        twins.run(&format!("INSERT INTO {{t}} VALUES ('d', {steps}, '{time}', 1, 1, 1)")).await?;
        twins.ask("ALTER TABLE t SET (retention = '1 second')").await?;
        twins.cluster.machines.iter().for_each(|it| it.halt_after(steps));
        sleep(Duration::from_secs(3)).await;
        let is_through = twins.cluster.ledger.catalog().table("t")?.watermark > before;
        for node in 0..3 {
            twins.cluster.lose_power(NodeId(node)).await;
        }
        twins.agree(ALL).await?;
        twins.expire_to(0).await?;
        twins.agree(ALL).await.with_context(|| format!("after {steps} steps"))?;
        if is_through {
            ensure!(steps > 3, "an expiry takes only {steps} steps");
            break;
        }
        catch_up().await;
    }
    Ok(())
}
