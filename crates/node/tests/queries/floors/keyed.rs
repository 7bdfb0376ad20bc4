//! Late rows of a keyed table that are as old as expired ones, once its retention has grown.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use serde_json::json;
use tallyfold_host::DiskImage;
use tallyfold_model::{BatchId, Code, Error, NodeId, Reason};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, Setup},
    state_tables::at,
};

const SETUP: Setup = Setup {
    name: "keyed_floors",
    nodes: 6,
    sites: 3,
    tune: |it| {
        (it.ledger.epoch_batches, it.ledger.detailed_batches) = (4, 16);
        it.store.segment_batches = 4;
        it.ingest.erase_within = Duration::from_secs(90);
    },
};
const THREE: Setup = Setup { nodes: 3, tune: |_| {}, ..SETUP };
const HOUR: i64 = 3600;

/// A meter, and the age of its row in hours. The row is half an hour younger, so that no run reaches that.
type Key = (i64, i64);

fn csv(nth: usize, keys: &[Key]) -> String {
    let row = |(meter, age): &Key| format!("{meter},{},{age},{nth}\n", at(HOUR / 2 - age * HOUR));
    format!("meter,ts,age,nth\n{}", String::from_iter(keys.iter().map(row)))
}

async fn start(setup: &'static Setup, options: &str, view_options: &str) -> Result<Cluster> {
    let cluster = Cluster::start(setup).await;
    let columns = "meter INT, ts TIMESTAMP, age INT, nth INT NOT NULL, PRIMARY KEY (meter, ts)";
    let totals = "SELECT meter, count(*), sum(nth)::INT FROM t GROUP BY 1";
    for sql in [
        format!(
            "CREATE TABLE t ({columns}) WITH (time_column = 'ts', retention = '1 day'{options})"
        ),
        format!("CREATE MATERIALIZED VIEW v {view_options} AS {totals}"),
    ] {
        cluster.ask(&sql, None).await?;
    }
    Ok(cluster)
}

async fn shorten_for_a_while(cluster: &Cluster, hours: i64) -> Result<()> {
    cluster.ask(&format!("ALTER TABLE t SET (retention = '{hours} hours')"), None).await?;
    sleep(Duration::from_secs(20)).await;
    cluster.ask("ALTER TABLE t SET (retention = 'forever')", None).await?;
    Ok(())
}

async fn expect(cluster: &Cluster, rows: &[[i64; 3]]) -> Result<()> {
    let found = json!(cluster.ask("SELECT meter, age, nth FROM t ORDER BY 1, 2", None).await?.rows);
    ensure!(found == json!(rows), "the table has {found}, and not {rows:?}");
    Ok(())
}

/// No way into the table saves a late row's batch without it, and a saved batch is still a duplicate.
async fn refuses_late_rows(cluster: &Cluster) -> Result<()> {
    let first = csv(0, &[(1, 5), (1, 1)]);
    cluster.save("t", "p", 0, &first).await?;
    shorten_for_a_while(cluster, 2).await?;
    let insert = format!("INSERT INTO t VALUES (2, '{}', 5, 1)", at(-5 * HOUR));
    for (outcome, code) in [
        (cluster.save("t", "q", 0, &csv(1, &[(2, 5), (2, 1)])).await.map(drop), Code::BadRow),
        (cluster.save("t", "q", 0, &csv(1, &[(2, 5)])).await.map(drop), Code::Expired),
        (cluster.ask(&insert, None).await.map(drop), Code::Expired),
    ] {
        let is_refused = |it: &Error| it.code == code && it.is(Reason::MayRepeatExpired);
        ensure!(outcome.as_ref().is_err_and(is_refused), "{outcome:?}");
    }
    let replay = cluster.save("t", "p", 0, &first).await?;
    ensure!(replay.duplicate && replay.expired_rows == 1, "{replay:?}");
    expect(cluster, &[[1, 1, 0]]).await
}

pub async fn versioned() -> Result<()> {
    refuses_late_rows(&start(&THREE, ", version_column = 'nth'", "").await?).await
}

pub async fn outlived() -> Result<()> {
    let cluster = start(&THREE, "", "WITH (retention = 'forever')").await?;
    refuses_late_rows(&cluster).await?;
    cluster.ask("DROP MATERIALIZED VIEW v PURGE", None).await?;
    ensure!(cluster.save("t", "q", 0, &csv(1, &[(2, 5), (2, 1)])).await?.expired_rows == 0);
    expect(&cluster, &[[1, 1, 0], [2, 1, 1], [2, 5, 1]]).await
}

async fn lose_all(cluster: &mut Cluster, batches: u64) -> Result<()> {
    sleep(Duration::from_secs(200)).await;
    (0..3).for_each(|node| cluster.kill(NodeId(node)));
    for node in 0..3 {
        let mut disk = cluster.machines[node as usize].image();
        disk.files.retain(|path, _| !path.starts_with("shards/"));
        cluster.restart_from(NodeId(node), disk).await;
    }
    sleep(Duration::from_secs(30)).await;
    cluster.controller().give_up("t", batches).await?;
    sleep(Duration::from_secs(10)).await;
    Ok(())
}

/// The ledger joins the ranges of a producer whose seqs have many gaps, so its new batches look like earlier ones.
pub async fn sparse() -> Result<()> {
    let mut cluster = start(&THREE, "", "").await?;
    let batch = |meter| csv(0, &[(meter, 5), (meter, 1)]);
    for meter in (0..24).step_by(2) {
        cluster.save("t", "p", meter as u64, &batch(meter)).await?;
    }
    cluster.save("t", "q", 0, &csv(0, &[(50, 5)])).await?;
    shorten_for_a_while(&cluster, 2).await?;
    ensure!(cluster.save("t", "p", 1, &batch(1)).await?.expired_rows == 0);
    lose_all(&mut cluster, 13).await?;
    // One was lost with both its rows, one was never saved, and one has the identity of an expired batch.
    for (producer, meter) in [("p", 1), ("p", 3), ("q", 0)] {
        let outcome = cluster.save("t", producer, meter as u64, &batch(meter)).await;
        let is_in_doubt = |it: &Error| it.code == Code::Conflict && it.is(Reason::MayRepeatExpired);
        ensure!(outcome.as_ref().is_err_and(is_in_doubt), "{producer}/{meter}: {outcome:?}");
    }
    ensure!(cluster.save("t", "p", 2, &batch(2)).await?.expired_rows == 1);
    expect(&cluster, &[[2, 1, 0]]).await
}

pub async fn given_up() -> Result<()> {
    let mut cluster = start(&THREE, "", "").await?;
    let [early, late] = [csv(0, &[(1, 5), (1, 1)]), csv(1, &[(2, 5), (2, 1)])];
    cluster.save("t", "p", 0, &early).await?;
    shorten_for_a_while(&cluster, 2).await?;
    cluster.save("t", "q", 0, &late).await?;
    lose_all(&mut cluster, 2).await?;
    for duplicate in [false, true] {
        for (producer, batch, expired_rows) in [("p", &early, 1), ("q", &late, 0)] {
            let receipt = cluster.save("t", producer, 0, batch).await?;
            ensure!((receipt.duplicate, receipt.expired_rows) == (duplicate, expired_rows));
        }
        expect(&cluster, &[[1, 1, 0], [2, 1, 1], [2, 5, 1]]).await?;
    }
    Ok(())
}

struct Batch {
    sent: Vec<Key>,
    unexpired: Vec<Key>,
    is_retracted: bool,
}

fn identity(nth: usize) -> BatchId {
    BatchId { producer: format!("p{}", nth % 3), seq: nth as u64 / 3 }
}

pub async fn seeds() -> Result<()> {
    for seed in 0..4 {
        let (mut cluster, mut batches) = (start(&SETUP, "", "").await?, Vec::new());
        let mut chance = Chance::seed_from_u64(seed);
        for nth in 0..100 {
            let place = || format!("seed {seed}, step {nth}");
            step(&mut cluster, &mut batches, &mut chance).await.with_context(place)?;
            check(&cluster, &batches).await.with_context(place)?;
        }
    }
    Ok(())
}

async fn step(cluster: &mut Cluster, batches: &mut Vec<Batch>, chance: &mut Chance) -> Result<()> {
    let earlier = chance.random_range(0..batches.len().max(1));
    let send = async |nth, keys: &[Key]| {
        let BatchId { producer, seq } = identity(nth);
        cluster.save("t", &producer, seq, &csv(nth, keys)).await
    };
    match (chance.random_range(0..20), batches.get_mut(earlier)) {
        (0..2, _) => {
            let hours = chance.random_range(1..6);
            shorten_for_a_while(cluster, hours).await?;
            batches.iter_mut().for_each(|it| it.unexpired.retain(|&(_, age)| age <= hours));
        }
        (2..5, Some(batch)) => {
            let outcome =
                send(earlier, &batch.sent).await.map(|it| (it.duplicate, it.expired_rows));
            let expired = (batch.sent.len() - batch.unexpired.len()) as u32;
            let due =
                if batch.unexpired.is_empty() { Err(Code::Expired) } else { Ok((true, expired)) };
            ensure!(outcome.clone().map_err(|it| it.code) == due, "a replay gets {outcome:?}");
        }
        (5..7, Some(batch)) => {
            let outcome = cluster.intake(0).retract("t", &identity(earlier)).await;
            ensure!(outcome.is_err() == batch.unexpired.is_empty(), "{outcome:?}");
            batch.is_retracted = true;
        }
        (7, _) => cluster.lose_power(NodeId(1)).await,
        (8, _) => {
            sleep(Duration::from_secs(10)).await;
            cluster.restart_from(NodeId(chance.random_range(3..6)), DiskImage::default()).await;
            sleep(Duration::from_secs(10)).await;
        }
        _ => {
            let rows = 0..chance.random_range(1..6);
            let sent = Vec::from_iter(
                rows.map(|_| (chance.random_range(0..6), chance.random_range(1..7))),
            );
            let receipt = send(batches.len(), &sent).await?;
            ensure!(!receipt.duplicate && receipt.expired_rows == 0, "{receipt:?}");
            batches.push(Batch { unexpired: sent.clone(), sent, is_retracted: false });
        }
    }
    Ok(())
}

async fn check(cluster: &Cluster, batches: &[Batch]) -> Result<()> {
    let counted = (0..).zip(batches).filter(|(_, it)| !it.is_retracted);
    let mut winners = BTreeMap::new();
    for (nth, batch) in counted {
        winners.extend(batch.unexpired.iter().map(|&key| (key, nth)));
    }
    let rows = Vec::from_iter(winners.into_iter().map(|((meter, age), nth)| [meter, age, nth]));
    expect(cluster, &rows).await?;
    let totals = rows.chunk_by(|a, b| a[0] == b[0]);
    let totals = totals.map(|it| [it[0][0], it.len() as i64, it.iter().map(|row| row[2]).sum()]);
    let found = json!(cluster.ask("SELECT * FROM v ORDER BY 1", None).await?.rows);
    ensure!(found == json!(Vec::from_iter(totals)), "the view has {found} for {rows:?}");
    Ok(())
}
