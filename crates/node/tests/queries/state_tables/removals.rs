//! Corrections, retractions and deletions, of rows and of states.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tallyfold_model::{BatchId, Code};
use tallyfold_node::Writes;
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep};

use super::{ALL, KEY, METERS, SETUP, THREE, Twins, at, both};

pub async fn of_rows(key: &str) -> Result<()> {
    let twins = Twins::start(&SETUP, key, METERS).await?;
    twins.fill().await?;
    twins
        .save(
            "editor",
            0,
            &format!("district-5,3,{},99,1,1\ndistrict-0,4,{},98,1,1\n", at(-30), at(-3)),
        )
        .await?;
    twins.run("DELETE FROM {t} WHERE meter = 8").await?;
    twins.run("UPDATE {t} SET kwh = kwh + 1 WHERE meter = 9").await?;
    for table in both("{t}") {
        twins.cluster.intake(0).retract(&table, &BatchId { producer: "c2".into(), seq: 0 }).await?;
    }
    twins.expire_to(200).await?;
    twins.agree(ALL).await?;

    let left = twins.ask("SELECT min(ts) FROM t WHERE meter = 20").await?;
    twins.ask("DELETE FROM t WHERE meter = 20").await?;
    twins
        .ask(&format!(
            "DELETE FROM kept_t WHERE meter = 20 AND ts >= '{}'",
            left[0][0].as_str().unwrap_or_default()
        ))
        .await?;
    twins.save("editor", 1, &format!("district-0,1,{},97,1,1\n", at(-6))).await?;
    twins.agree(ALL).await?;
    twins.expire_to(0).await?;
    twins.ask("TRUNCATE t").await?;
    twins.agree(ALL).await
}

pub async fn of_states() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    twins.expire_to(180).await?;
    let (cluster, mut writes) = (&twins.cluster, Writes::default());
    for sql in [
        "DELETE FROM t WHERE district = 'district-4'",
        "DELETE FROM v AS it WHERE it.district = 'district-4'",
    ] {
        cluster.put_in(0, &mut writes, QueryRequest::new(sql)).await?;
    }
    let own = format!("INSERT INTO {{t}} VALUES ('district-9', 1, '{}', 1, 1, 1)", at(0));
    cluster.put_in(0, &mut writes, QueryRequest::new(&both(&own)[0])).await?;
    let seen =
        cluster.put_in(0, &mut writes, QueryRequest::new("SELECT sum(n)::INT FROM v")).await?;
    ensure!(json!(seen.rows) == json!([[251]]), "{:?}", seen.rows);
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    twins.ask("DELETE FROM kept_t WHERE district = 'district-4'").await?;
    twins.ask(&both(&own)[1]).await?;
    twins.agree(ALL).await?;

    twins.expire_to(0).await?;
    twins.ask("DELETE FROM v WHERE meter IN (SELECT 3) AND slot < '2026-12-31 23:59:40'").await?;
    twins.ask("DELETE FROM kept_t WHERE meter = 3 AND ts < '2026-12-31 23:59:40'").await?;
    sleep(Duration::from_secs(40)).await;
    twins.agree(ALL).await?;
    let erasures = cluster.controller().erasures().await;
    ensure!(erasures.len() == 3 && erasures.iter().all(|it| it.done), "{erasures:?}");
    let is_on_a_disk = |word: &str| {
        let mut files = cluster.machines.iter().flat_map(|disk| disk.image().files);
        files
            .find(|(_, bytes)| bytes.windows(word.len()).any(|it| it == word.as_bytes()))
            .map(|(path, _)| path)
    };
    ensure!(
        is_on_a_disk("district-3").is_some() && is_on_a_disk("district-4").is_none(),
        "{:?}",
        is_on_a_disk("district-4")
    );
    let mut writes = Writes::default();
    cluster.put_in(0, &mut writes, QueryRequest::new("TRUNCATE v")).await?;
    let seen = cluster.put_in(0, &mut writes, QueryRequest::new("SELECT * FROM v")).await?;
    cluster.put_in(0, &mut writes, QueryRequest::new("DELETE FROM v WHERE meter = 1")).await?;
    ensure!(seen.rows.is_empty(), "{seen:?}");
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    ensure!(twins.ask("SELECT count(*) FROM v").await? == json!([[0]]));
    Ok(())
}

pub async fn overtaken() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    let mut writes = Writes::default();
    twins
        .cluster
        .put_in(0, &mut writes, QueryRequest::new("UPDATE t SET kwh = 1 WHERE meter = 2"))
        .await?;
    twins.expire_to(250).await?;
    let outcome = twins.cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::SerializationFailure), "{outcome:?}");
    twins.agree(ALL).await
}

/// Every fold is overtaken, since the disks are slow and the rows that are due keep changing.
pub async fn contended() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    sleep(Duration::from_secs(28)).await;
    twins.cluster.machines.iter().for_each(|it| it.slow_disk(Duration::from_millis(20)));
    let began = Instant::now();
    let late = format!("district,meter,ts\ndistrict-0,100,{}\n", at(-27));
    let produce = async |producer: u64| {
        for seq in 0.. {
            match twins.cluster.save("t", &format!("late{producer}"), seq, &late).await {
                Err(error) if error.code == Code::Expired => return Ok(seq),
                saved => ensure!(
                    saved.is_ok() && began.elapsed().as_secs() < 15,
                    "the rows never expire: {saved:?}"
                ),
            }
        }
        unreachable!("the loop has no end")
    };
    let saved: u64 = futures::future::try_join_all((0..8).map(produce)).await?.iter().sum();
    let counted = twins.ask("SELECT sum(n)::INT FROM v WHERE meter = 100").await?;
    ensure!(saved > 50 && counted == json!([[saved]]), "{counted} of {saved}");
    Ok(())
}

pub async fn rivals() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    twins.expire_to(0).await?;
    let (cluster, mut writes) = (&twins.cluster, Writes::default());
    cluster.put_in(0, &mut writes, QueryRequest::new("DELETE FROM v WHERE meter % 5 = 1")).await?;
    twins.ask("DELETE FROM v WHERE meter % 5 = 2").await?;
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    twins.ask("DELETE FROM kept_t WHERE meter % 5 IN (1, 2)").await?;
    twins.agree(ALL).await
}

pub async fn by_row() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    for sql in [
        "CREATE TABLE u (ts TIMESTAMP, n INT) WITH (time_column = 'ts', retention = '10 seconds', expiry = 'row')",
        "CREATE MATERIALIZED VIEW w WITH (retention = 'forever') AS SELECT sum(n) AS n FROM u",
        "INSERT INTO u VALUES (now(), 1), (NULL, 10), (now() + interval '20 seconds', 100)",
        "INSERT INTO u VALUES (now(), 1000), (now() + interval '9 years', 10000)",
    ] {
        twins.ask(sql).await?;
    }
    for left in [10_110, 10_000] {
        sleep(Duration::from_secs(20)).await;
        let sums = twins.ask("SELECT (SELECT sum(n)::INT FROM u), n::INT FROM w").await?;
        ensure!(sums == json!([[left, 11_111]]), "{sums}");
    }
    Ok(())
}

pub async fn counted_up() -> Result<()> {
    let twins = Twins::start(&THREE, KEY, "SELECT sum(phase)::INT FROM {t}").await?;
    twins
        .ask(
            "INSERT INTO t (meter, ts, phase) SELECT meter, now() - age * interval '1 second', 0 \
    FROM generate_series(0, 2) AS meter, generate_series(45, 58) AS age",
        )
        .await?;
    twins.cluster.machines.iter().for_each(|it| it.slow_disk(Duration::from_millis(20)));
    let began = Instant::now();
    let count_up = async |meter: usize| {
        let (sql, mut confirmed) =
            (format!("UPDATE t SET phase = phase + 1 WHERE meter = {meter} RETURNING 1"), 0);
        while began.elapsed().as_secs() < 12 {
            confirmed += twins.cluster.put_at(meter, QueryRequest::new(&sql)).await?.rows.len();
        }
        anyhow::Ok(confirmed)
    };
    let confirmed: usize = futures::future::try_join_all((0..3).map(count_up)).await?.iter().sum();
    let kept = twins.ask("SELECT * FROM v").await?;
    ensure!(confirmed > 100 && kept == json!([[confirmed]]), "{kept} of {confirmed}");
    Ok(())
}
