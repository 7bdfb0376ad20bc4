//! What an expiry means for those who have read its rows, and for rows that come late.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use serde_json::{Value, json};
use tallyfold_model::{BatchId, Code, NodeId, Snapshot};
use tallyfold_node::Writes;
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
    state_tables::at,
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_step_that_takes_no_row_bars_no_late_one", || idle_steps().boxed_local()),
    ("outlined_batches_follow_a_shorter_retention", || outlined().boxed_local()),
    ("an_update_of_expired_rows_is_a_serialization_failure", || overtaken().boxed_local()),
    ("a_fetch_lacks_no_row_that_has_expired_since", || fetched().boxed_local()),
    ("an_expiry_hides_nothing_that_a_partial_answer_lacks", || lacking().boxed_local()),
    ("a_partial_look_back_has_the_rows_of_its_fetched_parts", || in_part().boxed_local()),
    ("late_rows_expire_before_the_next_step", || late_rows().boxed_local()),
    ("a_new_table_refuses_its_transactions_old_rows", || born_old().boxed_local()),
    ("an_expiry_bars_a_look_back_only_at_its_own_times", || looked_back().boxed_local()),
    ("expired_rows_beside_an_earlier_future_row_are_erased", || kept_by_the_future().boxed_local()),
    ("a_query_that_outlasts_steps_of_the_retention_has_the_rows_of_its_snapshot", || {
        outlasting().boxed_local()
    }),
    ("a_retraction_follows_a_row_through_an_expired_batch", || passed_through().boxed_local()),
];

const SETUP: Setup = Setup { name: "expiry", nodes: 3, sites: 3, tune: |_| {} };
const KEYED: (&str, &str) = (", PRIMARY KEY (meter, ts)", "");
const BY_ROW: (&str, &str) = ("", ", expiry = 'row'");
const BY_BATCH: (&str, &str) = ("", "");

fn create((key, option): (&str, &str), retention: &str) -> String {
    format!(
        "CREATE TABLE t (meter INT, ts TIMESTAMP, n INT{key}) \
         WITH (time_column = 'ts', retention = '{retention}'{option})"
    )
}

async fn start(kind: (&str, &str), retention: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask(&create(kind, retention), None).await?;
    Ok(cluster)
}

/// Saves a batch with a row for each time, in seconds after the cluster's start.
async fn save(cluster: &Cluster, seq: u64, times: &[i64]) -> Result<Snapshot> {
    let rows = String::from_iter(times.iter().map(|&time| format!("1,{},0\n", at(time))));
    Ok(cluster.save("t", "p", seq, &format!("meter,ts,n\n{rows}")).await?.snapshot)
}

async fn count(cluster: &Cluster, filter: &str, as_of: Option<Snapshot>) -> Result<Value, Code> {
    let reply = cluster.ask(&format!("SELECT count(*) FROM t WHERE {filter}"), as_of).await;
    reply.map(|it| it.rows[0][0].clone()).map_err(|error| error.code)
}

async fn overtaken() -> Result<()> {
    for kind in [KEYED, BY_ROW, BY_BATCH] {
        let (cluster, mut writes) = (start(kind, "60 seconds").await?, Writes::default());
        save(&cluster, 1, &[-30]).await?;
        cluster.put_in(0, &mut writes, QueryRequest::new("UPDATE t SET n = n + 1")).await?;
        sleep(Duration::from_secs(45)).await;
        let outcome = cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await;
        let outcome = outcome.map_err(|error| error.code);
        ensure!(outcome == Err(Code::SerializationFailure), "{kind:?}: {outcome:?}");
    }
    Ok(())
}

async fn fetched() -> Result<()> {
    for kind in [KEYED, BY_ROW] {
        let cluster = start(kind, "60 seconds").await?;
        save(&cluster, 1, &[-30, 30]).await?;
        save(&cluster, 2, &[-31]).await?;
        let then = Some(save(&cluster, 3, &[31, 32]).await?);
        sleep(Duration::from_secs(45)).await;
        for (seq, snapshot, expected) in [
            (1, None, Ok(1)),
            (1, then, Err(Code::Expired)),
            (2, then, Err(Code::Expired)),
            (3, then, Ok(2)),
        ] {
            let (batch, permit) = (BatchId { producer: "p".into(), seq }, &mut Default::default());
            let rows = cluster.nth_front(0).fetcher.fetch("t", &batch, snapshot, permit).await;
            let rows = rows.map(|it| it.num_rows()).map_err(|error| error.code);
            ensure!(rows == expected, "{kind:?}, {batch} at {snapshot:?}: {rows:?}");
        }
    }
    Ok(())
}

async fn late_rows() -> Result<()> {
    let cluster = start(BY_ROW, "12 hours").await?;
    sleep(Duration::from_secs(5)).await;
    save(&cluster, 1, &[-20 * 3600, 0]).await?;
    sleep(Duration::from_secs(5)).await;
    let rows = count(&cluster, "true", None).await;
    ensure!(rows == Ok(json!(1)), "{rows:?}");
    Ok(())
}

async fn born_old() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for others in ["", ", (2, now(), 0)"] {
        let insert = format!("INSERT INTO t VALUES (1, now() - interval '90 days', 0){others}");
        let mut writes = Writes::default();
        for sql in [create(KEYED, "30 days"), insert] {
            cluster.put_in(0, &mut writes, QueryRequest::new(sql)).await?;
        }
        let outcome = cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await;
        ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::Expired), "{outcome:?}");
    }
    Ok(())
}

async fn looked_back() -> Result<()> {
    for kind in [KEYED, BY_ROW, BY_BATCH] {
        let cluster = start(kind, "60 seconds").await?;
        save(&cluster, 1, &[-40, -30]).await?;
        let then = Some(save(&cluster, 2, &[60]).await?);
        sleep(Duration::from_secs(45)).await;
        for (test, time, expected) in
            [("<", -45, Ok(json!(0))), ("<", -35, Err(Code::Expired)), (">", -25, Ok(json!(1)))]
        {
            let rows = count(&cluster, &format!("ts {test} '{}'", at(time)), then).await;
            ensure!(rows == expected, "{kind:?}, {test} {time}: {rows:?}");
        }
    }
    Ok(())
}

async fn kept_by_the_future() -> Result<()> {
    let cluster = start(BY_ROW, "forever").await?;
    cluster.save("t", "p", 1, &format!("meter,ts\n1,{}\n2,2040-01-01\n", at(0))).await?;
    cluster.ask("ALTER TABLE t SET (retention = '60 seconds')", None).await?;
    sleep(Duration::from_secs(120)).await;
    ensure!(cluster.controller().erasures().await.len() == 1);
    Ok(())
}

async fn outlined() -> Result<()> {
    const FEW: Setup = Setup {
        tune: |it| (it.ledger.epoch_batches, it.ledger.detailed_batches) = (4, 8),
        ..SETUP
    };
    let cluster = Cluster::start(&FEW).await;
    cluster.ask(&create(BY_BATCH, "forever"), None).await?;
    let mut saved = Vec::new();
    for seq in 0..40 {
        saved.push(save(&cluster, seq, &[if seq % 2 == 0 { 10 } else { 80_000 }]).await?);
    }
    sleep(Duration::from_secs(60)).await;
    cluster.ask("ALTER TABLE t SET (retention = '5 seconds')", None).await?;
    sleep(Duration::from_secs(20)).await;
    for gateway in 0..3 {
        let (ledger, id) =
            (cluster.node(NodeId(gateway)).ledger()?, cluster.ledger.catalog().table("t")?.id);
        ensure!(ledger.shards(id, saved[19])?[0].batches == 10);
    }
    ensure!(count(&cluster, "true", None).await == Ok(json!(20)));
    Ok(())
}

async fn idle_steps() -> Result<()> {
    for kind in [KEYED, BY_ROW] {
        let cluster = start(kind, "60 seconds").await?;
        save(&cluster, 1, &[-30]).await?;
        sleep(Duration::from_secs(120)).await;
        cluster.ask("ALTER TABLE t SET (retention = '1 day')", None).await?;
        save(&cluster, 2, &[0]).await?;
        ensure!(count(&cluster, "true", None).await == Ok(json!(1)));
    }
    Ok(())
}

async fn in_part() -> Result<()> {
    const WIDE: Setup = Setup { nodes: 12, ..SETUP };
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask(&create(KEYED, "60 seconds"), None).await?;
    // Each meter's first producer decides its partition.
    for meter in 0..12 {
        let row = format!("meter,ts,n\n{meter},{},0", at(900));
        cluster.save("t", &format!("p{meter}"), 0, &row).await?;
    }
    let (homes, layout) = (cluster.partitions_of("t").await?, cluster.layout());
    let mut lit = std::collections::BTreeSet::from_iter(homes.into_values());
    let is_apart = |id: &_| layout.partitions[id].holders().all(|node| node.0 > 2);
    let dark = lit.extract_if(.., is_apart).next().expect("some partition is on no gateway");
    let rows =
        String::from_iter((0..12).map(|it| format!("\n{it},{},1\n{it},{},1", at(0), at(901))));
    let then = Some(cluster.save("t", "all", 0, &format!("meter,ts,n{rows}")).await?.snapshot);
    layout.partitions[&dark].holders().for_each(|node| cluster.kill(node));

    let answered_and_fetched = async || {
        let query = QueryRequest::new("SELECT meter FROM t WHERE n = 1");
        let query = QueryRequest { as_of: then, on_unreachable: OnUnreachable::Partial, ..query };
        let answered = cluster.put(query).await.map(|it| it.rows.len());
        let (batch, mut parts) = (BatchId { producer: "all".into(), seq: 0 }, Vec::new());
        for &partition in &lit {
            let (fetcher, permit) = (&cluster.nth_front(0).fetcher, &mut Default::default());
            let part = fetcher.fetch_part("t", &batch, Some(partition), then, permit).await;
            parts.push(part.and_then(|it| Ok(it.joined()?.num_rows())));
        }
        [answered, parts.into_iter().sum()].map(|it| it.map_err(|error| error.code))
    };
    let [answered, fetched] = answered_and_fetched().await;
    ensure!(matches!(answered, Ok(1..24)) && answered == fetched, "{answered:?}, {fetched:?}");
    sleep(Duration::from_secs(90)).await;
    let later = answered_and_fetched().await;
    ensure!(later == [Err(Code::Expired); 2], "{later:?}");
    Ok(())
}

/// Each of its stages takes a round trip to the workers, and all together take far longer than a step.
async fn outlasting() -> Result<()> {
    const FAR: Setup = Setup { nodes: 6, ..SETUP };
    const STAGES: i64 = 20;
    for kind in [BY_BATCH, BY_ROW, KEYED] {
        let cluster = Cluster::start(&FAR).await;
        cluster.ask(&create(kind, "20 seconds"), None).await?;
        for (seq, time) in (0..).zip(0..200) {
            let rows = format!("meter,ts,n\n{},{time},1\n9,{time},1", seq % 4, time = at(time));
            cluster.save("t", &format!("p{}", seq % 4), seq, &rows).await?;
        }
        cluster.ask("DELETE FROM t WHERE meter = 9", None).await?;
        if kind == KEYED {
            cluster.ask("UPDATE t SET n = 1", None).await?;
        }
        sleep(Duration::from_secs(25)).await;
        (0..6).for_each(|node| cluster.wires.set_distance(NodeId(node), Duration::from_millis(40)));
        let stage = |nth| {
            format!(
                "(SELECT count(*) FROM t WHERE n <= {nth} * (SELECT count(DISTINCT meter) FROM t))"
            )
        };
        let stages = Vec::from_iter((1..=STAGES).map(stage)).join(" + ");
        let sql = format!(
            "SELECT {stages}, (SELECT extract(epoch FROM max(ts) - min(ts))::int + 1 FROM t)"
        );
        let patient = QueryRequest {
            cache: false,
            timeout: Duration::from_secs(90),
            ..QueryRequest::new(sql)
        };
        let row = &cluster.put_at(0, patient).await?.rows[0];
        ensure!(row[1].as_i64().is_some_and(|rows| row[0] == STAGES * rows), "{kind:?}: {row:?}");
    }
    Ok(())
}

/// The first stage wants the rows that expire, and the later ones do not.
async fn lacking() -> Result<()> {
    const WIDE: Setup = Setup { nodes: 12, ..SETUP };
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask(&create(BY_BATCH, "20 seconds"), None).await?;
    for meter in 0..12 {
        for (seq, time) in [(0, at(30)), (1, at(900))] {
            let row = format!("meter,ts,n\n{meter},{time},0");
            cluster.save("t", &format!("p{meter}"), seq, &row).await?;
        }
    }
    let (homes, layout) = (cluster.partitions_of("t").await?, cluster.layout());
    let is_apart = |id: &_| layout.partitions[id].holders().all(|node| node.0 > 2);
    let dark = homes.into_values().find(is_apart).expect("some partition is on no gateway");
    layout.partitions[&dark].holders().for_each(|node| cluster.kill(node));
    (0..12).for_each(|node| cluster.wires.set_distance(NodeId(node), Duration::from_millis(20)));
    let newer = format!("FROM t WHERE ts > '{}'", at(800));
    let stage = |nth| {
        format!("(SELECT count(*) {newer} AND n <= {nth} * (SELECT count(DISTINCT meter) {newer}))")
    };
    let sql = format!(
        "SELECT (SELECT count(*) FROM t), {}",
        Vec::from_iter((1..=10).map(stage)).join(" + ")
    );
    for answers in 0.. {
        let query = QueryRequest {
            cache: false,
            on_unreachable: OnUnreachable::Partial,
            ..QueryRequest::new(&sql)
        };
        let reply = cluster.put_at(0, query).await?;
        let lacking: i64 = reply.missing.iter().filter_map(|it| it["rows"].as_i64()).sum();
        match reply.rows[0][0].as_i64().map(|it| it + lacking) {
            Some(24) => {}
            Some(12) if answers > 0 => break,
            other => anyhow::bail!("answer {answers} accounts for {other:?} rows"),
        }
    }
    Ok(())
}

async fn passed_through() -> Result<()> {
    for kind in [BY_ROW, BY_BATCH] {
        let cluster = start(kind, "600 seconds").await?;
        save(&cluster, 1, &[0]).await?;
        for sign in ['-', '+'] {
            cluster
                .ask(&format!("UPDATE t SET ts = ts {sign} interval '570 seconds'"), None)
                .await?;
        }
        sleep(Duration::from_secs(90)).await;
        cluster.intake(0).retract("t", &BatchId { producer: "p".into(), seq: 1 }).await?;
        ensure!(count(&cluster, "true", None).await == Ok(json!(0)), "{kind:?}");
    }
    Ok(())
}
