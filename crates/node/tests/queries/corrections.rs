//! No `UPDATE`, `MERGE` or upsert overwrites what was confirmed after it read.

use std::{
    cell::Cell,
    future::poll_fn,
    mem::forget,
    pin::{Pin, pin},
    task::Poll,
};

use anyhow::{Result, anyhow, ensure};
use futures::{FutureExt, future::join_all};
use serde_json::{Value, json};
use tallyfold_ingest::Format;
use tallyfold_ledger::{Locker, WriteSet};
use tallyfold_model::{BatchId, Code, NodeId, Right, Rights};
use tallyfold_query::QueryRequest;
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::{
    Story,
    cluster::{Cluster, Setup},
    removals::Open,
};

pub const STORIES: &[(&str, Story)] = &[
    ("no_retraction_revives_a_forbidden_row", || forbidden().boxed_local()),
    ("only_writes_to_the_same_rows_conflict", || same_rows().boxed_local()),
    ("a_row_that_comes_back_the_same_is_updated_once", || same_again().boxed_local()),
    ("a_deleted_key_loses_versions_that_left_it_the_same", || equal_versions().boxed_local()),
    ("many_deleted_keys_lose_them_too_and_new_keys_stay", || many_keys().boxed_local()),
    ("no_large_delete_lets_an_outranked_version_count", || outranked().boxed_local()),
    ("only_an_erasure_of_the_same_times_conflicts", || erased_rival().boxed_local()),
    ("a_reload_waits_for_the_lock_of_a_rival", || reload().boxed_local()),
    ("a_slow_check_keeps_its_lock", || slow_check().boxed_local()),
    ("a_merge_whose_source_reads_the_target_takes_no_other_row", || lateral().boxed_local()),
    ("wide_rows_are_not_listed", || wide_rows().boxed_local()),
    ("a_trim_of_expired_rows_is_no_rival", || trimmed().boxed_local()),
    ("an_update_brings_no_retracted_row_back", || retracted().boxed_local()),
    ("a_transaction_hides_no_later_batch_from_itself", || later_match().boxed_local()),
    ("a_transaction_hides_no_later_correction_from_itself", || later_version().boxed_local()),
    ("counters_and_live_batches_all_get_through", || busy().boxed_local()),
    ("a_gateway_that_dies_with_a_lock_holds_batches_up_briefly", || dead_holder().boxed_local()),
    ("commits_get_their_lock_in_the_order_of_asking", || in_order().boxed_local()),
    ("a_dead_gateway_loses_all_its_places_in_the_queue_at_once", || dead_waiters().boxed_local()),
    ("each_write_needs_the_rights_of_what_it_does", || rights().boxed_local()),
];

const SMALL: Setup = Setup { name: "corrections", nodes: 6, sites: 3, tune: |_| {} };
const KEYED: &str = "k INT PRIMARY KEY, n INT";
const PLAIN: &str = "k INT, n INT";

async fn with_rows(columns: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask(&format!("CREATE TABLE t ({columns})"), None).await?;
    cluster.save("t", "p", 0, "k,n\n1,10\n2,20").await?;
    Ok(cluster)
}

async fn expect(cluster: &Cluster, wanted: Value) -> Result<()> {
    let rows = cluster.ask("SELECT k, n FROM t WHERE k < 100 ORDER BY 1, 2", None).await?.rows;
    ensure!(json!(rows) == wanted, "{rows:?} is not {wanted}");
    Ok(())
}

async fn lateral() -> Result<()> {
    for source in ["LATERAL (SELECT t.n)", "unnest(ARRAY[t.n])"] {
        let cluster = with_rows(PLAIN).await?;
        cluster.ask("INSERT INTO t SELECT g, 0 FROM generate_series(3, 5000) g", None).await?;
        let merge = format!("MERGE INTO t USING {source} s (m) ON m = 0 WHEN MATCHED THEN DELETE");
        cluster.ask(&merge, None).await?;
        expect(&cluster, json!([[1, 10], [2, 20]])).await?;
    }
    Ok(())
}

async fn same_rows() -> Result<()> {
    for columns in [KEYED, PLAIN] {
        let cluster = with_rows(columns).await?;
        let first = Open::with(&cluster, &["UPDATE t SET n = n + 1 WHERE k = 1"]).await?;
        let other_row =
            Open::with(&cluster, &["DELETE FROM t WHERE k = 2", "INSERT INTO t VALUES (2, 0)"])
                .await?;
        let updating = Open::with(&cluster, &["UPDATE t SET n = 0 WHERE n < 15"]).await?;
        let deleting = Open::with(&cluster, &["DELETE FROM t WHERE k = 1"]).await?;
        first.commit().await?;
        cluster.save("t", "p", 1, "k,n\n3,30").await?;
        other_row.commit().await?;
        ensure!(updating.meets_a_rival().await && deleting.meets_a_rival().await);
        expect(&cluster, json!([[1, 11], [2, 0], [3, 30]])).await?;
    }
    Ok(())
}

/// The rival's row has the values that were read, but lies in a batch that a removal would not reach.
async fn same_again() -> Result<()> {
    let cluster = with_rows(PLAIN).await?;
    let open = Open::with(&cluster, &["UPDATE t SET n = n + 1 WHERE k = 1"]).await?;
    cluster.ask("UPDATE t SET n = n WHERE k = 1", None).await?;
    ensure!(open.meets_a_rival().await);
    expect(&cluster, json!([[1, 10], [2, 20]])).await
}

async fn equal_versions() -> Result<()> {
    for (ours, left) in [
        ("DELETE FROM t WHERE k = 1", json!([[2, 20]])),
        ("UPDATE t SET k = 3 WHERE k = 1", json!([[2, 20], [3, 10]])),
    ] {
        let cluster = with_rows(KEYED).await?;
        let open = Open::with(&cluster, &[ours]).await?;
        cluster.ask("UPDATE t SET n = n", None).await?;
        open.commit().await?;
        expect(&cluster, left).await?;
    }
    let cluster = with_rows(&format!("{KEYED}) WITH (version_column = 'n'")).await?;
    let lower = ["DELETE FROM t WHERE k = 1", "INSERT INTO t VALUES (1, 1)"];
    let open = Open::with(&cluster, &lower).await?;
    cluster.save("t", "p", 1, "k,n\n1,5").await?;
    open.commit().await?;
    expect(&cluster, json!([[1, 1], [2, 20]])).await
}

/// So many keys are removed by the statement's `WHERE`, which must take no key that it has not found.
async fn many_keys() -> Result<()> {
    let (update, insert) = ("UPDATE t SET n = n", "INSERT INTO t VALUES (0, 0)");
    for (theirs, left) in [(&[update][..], 0), (&[insert], 1), (&[update, insert], 5001)] {
        let cluster = with_rows(KEYED).await?;
        cluster.ask("INSERT INTO t SELECT g, 0 FROM generate_series(3, 5000) g", None).await?;
        let open = Open::with(&cluster, &["DELETE FROM t WHERE k < 9000"]).await?;
        for sql in theirs {
            cluster.ask(sql, None).await?;
        }
        ensure!(open.meets_a_rival().await == (left > 1));
        ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows == [[left]]);
    }
    Ok(())
}

async fn outranked() -> Result<()> {
    for (keys, late, left) in
        [(5000, "0,1\n1,5", 5001), (100_001, "1,5", 100_001), (100_001, "0,1", 1)]
    {
        let cluster = with_rows(&format!("{KEYED}) WITH (version_column = 'n'")).await?;
        let insert = format!("INSERT INTO t SELECT g, 0 FROM generate_series(3, {keys}) g");
        cluster.ask(&insert, None).await?;
        let open = Open::with(&cluster, &["DELETE FROM t WHERE k >= 0"]).await?;
        cluster.save("t", "p", 1, &format!("k,n\n{late}")).await?;
        ensure!(open.meets_a_rival().await == (left > 1));
        ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows == [[left]]);
    }
    let cluster = with_rows(&format!("{KEYED}) WITH (version_column = 'n'")).await?;
    cluster.ask("INSERT INTO t SELECT g, 0 FROM generate_series(3, 5000) g", None).await?;
    cluster.save("t", "p", 1, "k,n\n1,5").await?;
    let open = Open::with(&cluster, &["DELETE FROM t WHERE k >= 0"]).await?;
    ensure!(crate::removals::retract(&cluster, 1).await.is_none());
    cluster.save("t", "p", 2, "k,n\n0,1\n1,6").await?;
    ensure!(open.meets_a_rival().await);
    Ok(())
}

async fn erased_rival() -> Result<()> {
    let cluster = Cluster::start(&crate::removals::SMALL).await;
    cluster.ask("CREATE TABLE t (day DATE, n INT) WITH (time_column = 'day')", None).await?;
    for verb in ["UPDATE t SET n = 2", "DELETE FROM t"] {
        for (day, conflicts) in [("2026-02-01", false), ("2026-01-01", true)] {
            cluster.ask("INSERT INTO t VALUES ('2026-01-01', 1), ('2026-02-01', 1)", None).await?;
            let open = Open::with(&cluster, &[&format!("{verb} WHERE day = '2026-01-01'")]).await?;
            cluster.ask(&format!("DELETE FROM t WHERE day = '{day}'"), None).await?;
            sleep(Duration::from_secs(400)).await;
            ensure!(open.meets_a_rival().await == conflicts, "{verb} beside {day}");
        }
    }
    Ok(())
}

async fn reload() -> Result<()> {
    let cluster = with_rows(KEYED).await?;
    cluster.ask("INSERT INTO t SELECT g, 0 FROM generate_series(100, 100100) g", None).await?;
    let editor = Open::with(&cluster, &["UPDATE t SET n = 11 WHERE k = 1"]).await?;
    cluster.ask("UPDATE t SET n = 21 WHERE k = 2", None).await?;
    let loader = Open::with(&cluster, &["DELETE FROM t", "INSERT INTO t VALUES (0, 0)"]).await?;
    let mut editing = pin!(editor.commit());
    until_locked(&cluster, editing.as_mut()).await?;
    let late = async {
        sleep(Duration::from_millis(500)).await;
        editing.await
    };
    let (is_refused, edited) = tokio::join!(loader.meets_a_rival(), late);
    ensure!(is_refused && edited.is_ok());
    expect(&cluster, json!([[1, 11], [2, 21]])).await
}

/// The check under the lock has to wait for the workers, for longer than a dead gateway's lock lasts.
async fn slow_check() -> Result<()> {
    let (cluster, is_done) =
        (Cluster::start(&Setup { nodes: 12, ..SMALL }).await, Cell::new(false));
    cluster.ask(&format!("CREATE TABLE t ({KEYED})"), None).await?;
    cluster.ask("INSERT INTO t SELECT -g, 0 FROM generate_series(1, 200) g", None).await?;
    let open = Open::with(&cluster, &["UPDATE t SET n = 1"]).await?;
    let committing = async {
        sleep(Duration::from_secs(1)).await;
        let mut committing = pin!(open.commit());
        until_locked(&cluster, committing.as_mut()).await?;
        (3..12).for_each(|node| cluster.wires.isolate(NodeId(node)));
        ensure!(timeout(Duration::from_secs(6), &mut committing).await.is_err());
        ensure!(cluster.ledger.held_locks() == 1, "its lock was taken for stale");
        cluster.wires.heal();
        Ok(committing.await?)
    };
    let feeds = join_all((0..16).map(|nth| feed(&cluster, nth, &is_done)));
    tokio::join!(committing.inspect(|_| is_done.set(true)), feeds).0.map(drop)
}

async fn wide_rows() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    let body = Vec::from_iter((0..50).map(|nth| format!("md5((g * 50 + {nth})::TEXT)"))).join(", ");
    let rows = format!("SELECT 0 AS n, concat({body}) AS body FROM generate_series(1, 3000) g");
    cluster.ask(&format!("CREATE TABLE t AS {rows}"), None).await?;
    cluster.ask("UPDATE t SET n = 1", None).await?;
    cluster.ask("UPDATE t SET n = n + 1 WHERE n IN (SELECT max(n) FROM t)", None).await?;
    ensure!(cluster.ask("SELECT n, count(*) FROM t GROUP BY 1", None).await?.rows == [[2, 3000]]);
    Ok(())
}

async fn trimmed() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    let options = "time_column = 'ts', retention = '24 seconds', expiry = 'row'";
    cluster.ask(&format!("CREATE TABLE t ({PLAIN}, ts TIMESTAMP) WITH ({options})"), None).await?;
    cluster.ask("INSERT INTO t VALUES (1, 10, now()), (2, 20, '2030-01-01')", None).await?;
    let open = Open::with(&cluster, &["DELETE FROM t WHERE k = 2"]).await?;
    sleep(Duration::from_secs(60)).await;
    ensure!(cluster.ask("SELECT count(*) FROM system.erasures", None).await?.rows == [[1]]);
    match open.commit().await {
        Err(error) if error.code == Code::SerializationFailure => Ok(()),
        outcome => outcome.map(|_| expect(&cluster, json!([])))?.await,
    }
}

async fn retracted() -> Result<()> {
    for columns in [KEYED, PLAIN] {
        let cluster = with_rows(columns).await?;
        let open = Open::with(&cluster, &["UPDATE t SET n = n + 1 WHERE k = 1"]).await?;
        cluster.intake(1).retract("t", &BatchId { producer: "p".into(), seq: 0 }).await?;
        ensure!(open.meets_a_rival().await);
        expect(&cluster, json!([])).await?;
    }
    Ok(())
}

async fn later_match() -> Result<()> {
    let cluster = with_rows(PLAIN).await?;
    let mut open = Open::with(&cluster, &["DELETE FROM t WHERE k = 1"]).await?;
    cluster.save("t", "p", 1, "k,n\n3,30").await?;
    ensure!(open.run("UPDATE t SET n = 0").await? == Some(2));
    cluster.save("t", "p", 2, "k,n\n1,11").await?;
    let reading = open.run("SELECT * FROM t").await;
    ensure!(reading.is_err_and(|error| error.code == Code::SerializationFailure));
    Ok(())
}

async fn later_version() -> Result<()> {
    for ours in ["DELETE FROM t WHERE k = 1", "TRUNCATE t"] {
        let cluster = with_rows(KEYED).await?;
        let mut open = Open::with(&cluster, &[ours]).await?;
        if ours.starts_with("DELETE") {
            cluster.save("t", "p", 1, "k,n\n2,21\n3,30").await?;
        }
        open.run("SELECT * FROM t").await?;
        cluster.save("t", "p", 2, "k,n\n1,11").await?;
        let reading = open.run("SELECT * FROM t").await;
        ensure!(reading.is_err_and(|error| error.code == Code::SerializationFailure), "{ours}");
    }
    Ok(())
}

/// Sends other keys, with no pause, until it is told to stop. Gives the longest wait.
async fn feed(cluster: &Cluster, nth: u64, is_done: &Cell<bool>) -> Result<Duration> {
    let (mut longest, mut seq) = (Duration::ZERO, 0);
    while !is_done.get() {
        let (began, csv) = (Instant::now(), format!("k,n\n{},{seq}", 100 + nth));
        cluster.save("t", &format!("live{nth}"), seq, &csv).await?;
        (longest, seq) = (longest.max(began.elapsed()), seq + 1);
    }
    Ok(longest)
}

async fn busy() -> Result<()> {
    let (cluster, is_done) = (with_rows(KEYED).await?, Cell::new(false));
    let count_up = async |gateway: usize| {
        for _ in 0..4 {
            let upsert = format!(
                "INSERT INTO t VALUES ({}, 0) ON CONFLICT (k) DO UPDATE SET n = t.n + 1",
                1 + gateway % 2
            );
            cluster.put_at(gateway, QueryRequest::new(upsert)).await?;
        }
        anyhow::Ok(())
    };
    let counting = join_all((0..4).map(count_up)).inspect(|_| is_done.set(true));
    let (counted, fed) =
        tokio::join!(counting, join_all((0..2).map(|nth| feed(&cluster, nth, &is_done))));
    counted.into_iter().collect::<Result<()>>()?;
    for longest in fed {
        ensure!(longest? < Duration::from_secs(1));
    }
    expect(&cluster, json!([[1, 18], [2, 28]])).await
}

/// Polls some work for exactly as long as the first gateway's replica shows no lock.
async fn until_locked(cluster: &Cluster, mut work: Pin<&mut impl Future>) -> Result<()> {
    poll_fn(|task| match cluster.ledger.held_locks() {
        0 => work.as_mut().poll(task).map(|_| Err(anyhow!("it has ended without a lock"))),
        _ => Poll::Ready(Ok(())),
    })
    .await
}

/// The commit that has asked first goes first, though it is slow to try again and its rivals are not.
async fn in_order() -> Result<()> {
    let cluster = with_rows(PLAIN).await?;
    let slow = Open::with(&cluster, &["UPDATE t SET n = n + 1 WHERE k = 1"]).await?;
    cluster.ask("UPDATE t SET n = n + 1 WHERE k = 2", None).await?;
    let locker = Locker::start(cluster.ledger.clone());
    let writes = vec![WriteSet::during(cluster.ledger.catalog().table("t")?.id, None)];
    let first = locker.request().try_take(writes.clone()).await?;
    let (mut committing, locked) = (pin!(slow.commit()), cluster.ledger.applied());
    ensure!(first.is_some() && timeout(Duration::from_secs(1), &mut committing).await.is_err());
    ensure!(cluster.ledger.applied() > locked, "it has not asked for the lock");
    drop(first);
    while cluster.ledger.held_locks() > 0 {
        cluster.ledger.newest().await?;
    }
    ensure!(locker.request().try_take(writes).await?.is_none(), "a later rival has gone first");
    committing.await?;
    expect(&cluster, json!([[1, 11], [2, 21]])).await
}

async fn dead_waiters() -> Result<()> {
    let cluster = with_rows(PLAIN).await?;
    let writes = vec![WriteSet::during(cluster.ledger.catalog().table("t")?.id, None)];
    let [dead, alive] = [(); 2].map(|()| Locker::start(cluster.ledger.clone()));
    for _ in 0..10 {
        let mut request = dead.request();
        forget((request.try_take(writes.clone()).await?, request));
    }
    let (began, mut request) = (Instant::now(), alive.request());
    while request.try_take(writes.clone()).await?.is_none() {
        ensure!(began.elapsed() < Duration::from_secs(8), "each dead request is waited for");
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

async fn dead_holder() -> Result<()> {
    let cluster = with_rows(KEYED).await?;
    let doomed =
        Open::with(&cluster, &["UPDATE t SET n = -1", "INSERT INTO t VALUES (3, 0)"]).await?;
    // A commit takes a lock only if others have written to its table.
    cluster.save("t", "live", 0, "k,n\n100,0").await?;
    let mut committing = pin!(doomed.commit());
    until_locked(&cluster, committing.as_mut()).await?;
    let began = Instant::now();
    cluster.kill(NodeId(0));
    let update = cluster.put_at(1, QueryRequest::new("UPDATE t SET n = 77 WHERE k = 1"));
    let batch = BatchId { producer: "p".into(), seq: 1 };
    let save = cluster.intake(2).save("t", batch, Format::Csv, "k,n\n2,88".into());
    let (updated, saved) = tokio::join!(
        update.map(|it| it.map(|_| began.elapsed())),
        save.map(|it| it.map(|_| began.elapsed()))
    );
    for waited in [updated?, saved?] {
        ensure!((2..6).contains(&waited.as_secs()), "it has waited for {waited:?}");
    }
    let rows = cluster.put_at(1, QueryRequest::new("SELECT n FROM t ORDER BY k")).await?.rows;
    ensure!(json!(rows) == json!([[77], [88], [0]]));
    Ok(())
}

async fn rights() -> Result<()> {
    use Right::{Read, Remove, Write};
    let upsert = "INSERT INTO t VALUES (1, 0) ON CONFLICT (k) DO UPDATE SET k = excluded.k, n = 1";
    type Needs<'a> = (&'a str, &'a [Right]);
    let cases: [(&str, &[Needs]); 2] = [
        (
            KEYED,
            &[
                ("INSERT INTO t VALUES (3, 0) ON CONFLICT DO NOTHING", &[Write]),
                ("INSERT INTO t VALUES (4, 0) RETURNING n", &[Write, Read]),
                (upsert, &[Write, Read]),
                ("UPDATE t SET n = 2", &[Write, Read]),
                ("UPDATE t SET k = 9 WHERE k = 1", &[Write, Read, Remove]),
                ("DELETE FROM t WHERE n = 2", &[Read, Remove]),
            ],
        ),
        (PLAIN, &[("UPDATE t SET n = 2", &[Write, Read, Remove])]),
    ];
    for (columns, statements) in cases {
        let cluster = with_rows(columns).await?;
        for &(sql, needed) in statements {
            let run = |without: Option<&Right>| {
                let rights = needed.iter().filter(|it| Some(*it) != without).copied();
                cluster.put(QueryRequest {
                    rights: Rights::new(&Vec::from_iter(rights), None).unwrap_or(Rights::none()),
                    ..QueryRequest::new(sql)
                })
            };
            for right in needed {
                let outcome = run(Some(right)).await;
                ensure!(
                    outcome.is_err_and(|it| it.code == Code::Forbidden),
                    "{sql} without {right:?}"
                );
            }
            run(None).await?;
        }
    }
    Ok(())
}

async fn forbidden() -> Result<()> {
    let cluster = Cluster::start(&crate::cluster::PLAIN).await;
    cluster.ask("CREATE TABLE t (meter INT PRIMARY KEY, tariff TEXT, kwh INT)", None).await?;
    for (seq, row) in [(1, "1,,5"), (2, "1,day,6"), (3, "1,day,7")] {
        cluster.save("t", "p", seq, &format!("meter,tariff,kwh\n{row}")).await?;
    }
    for (rule, seq, refusal) in [
        ("ADD CHECK (kwh >= 0)", 3, None),
        ("ALTER tariff SET NOT NULL", 2, Some(Code::Conflict)),
        ("ADD CHECK (1 / (kwh - 5) > 0)", 2, Some(Code::Conflict)),
    ] {
        cluster.ask(&format!("ALTER TABLE t {rule}"), None).await?;
        let batch = tallyfold_model::BatchId { producer: "p".into(), seq };
        let outcome = cluster.intake(0).retract("t", &batch).await;
        ensure!(outcome.as_ref().err().map(|it| it.code) == refusal, "{rule}: {outcome:?}");
    }
    Ok(())
}
