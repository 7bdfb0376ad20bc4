//! A batch keeps its identity, its rows and their order through an `ALTER TABLE` that fills a column.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use arrow::util::display::array_value_to_string;
use futures::{FutureExt, TryStreamExt};
use serde_json::{Value, json};
use tallyfold_ingest::{Format, Permit};
use tallyfold_ledger::{AlterTable, Clause, Step};
use tallyfold_model::{BatchId, Code, Snapshot};
use tokio::time::{Duration, sleep};

use crate::{
    Story,
    cluster::{Cluster, Setup},
    lost_rewrites::restore_row,
    removals::{Open, SMALL, retract},
    rewritten::Rewritten,
};

pub const STORIES: &[(&str, Story)] = &[
    ("no_client_takes_a_name_of_the_engine", || reserved().boxed_local()),
    ("a_rewritten_batch_is_listed_and_fetched_as_before", || as_before().boxed_local()),
    ("a_retraction_brings_back_rows_with_the_new_values", || revived().boxed_local()),
    ("a_migration_of_many_statements_keeps_the_batches", || migration().boxed_local()),
    ("a_superseded_row_that_takes_no_new_type_stays_superseded", || unfit().boxed_local()),
    ("a_later_check_of_the_migration_sees_superseded_rows", || later_check().boxed_local()),
    ("a_subquery_of_a_large_update_reads_all_batches", || subquery().boxed_local()),
    ("a_successor_lies_beside_its_batch", || beside().boxed_local()),
    ("a_fill_gives_the_values_of_an_update", || same_values().boxed_local()),
    ("a_rewrite_of_very_many_batches_mixes_them", || mixed().boxed_local()),
    ("a_fill_keeps_no_late_version_of_a_deleted_key", || late_version().boxed_local()),
    ("a_later_check_streams_many_superseded_rows", || many_versions().boxed_local()),
    ("only_a_null_from_after_a_fill_bars_retractions", || later_null().boxed_local()),
];

const KEY: &str = ", PRIMARY KEY (k)";
const VERSIONED: &str = ", PRIMARY KEY (k)) WITH (version_column = 'v'";
const RETYPE: &str = "ALTER TABLE t ALTER n TYPE BIGINT USING n * 10";
const ADD: &str = "ALTER TABLE t ADD q TEXT NOT NULL DEFAULT 'a'";

async fn with_batches(key: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask(&format!("CREATE TABLE t (k INT, v INT, n INT{key})"), None).await?;
    for (seq, rows) in (0..).zip(["3,5,3\n1,1,1\n2,1,2", "3,1,6\n1,1,4", "1,1,7"]) {
        cluster.save("t", "p", seq, &format!("k,v,n\n{rows}")).await?;
    }
    Ok(cluster)
}

/// The same after version 11 has run some statements on them.
async fn rewritten(key: &str, how: &str) -> Result<Rewritten> {
    let kind = match key {
        KEY => "keyed",
        VERSIONED => "versioned",
        _ => "plain",
    };
    Rewritten::open(&SMALL, &format!("{kind} {how}")).await
}

/// The same after [`RETYPE`] and [`ADD`], of which version 11 has run so many. It also gives a snapshot from before
/// them, and the one between them.
async fn filled_twice(key: &str, rewrites: usize) -> Result<(Cluster, [Snapshot; 2])> {
    let (cluster, mut snapshots) = if rewrites == 0 {
        let cluster = with_batches(key).await?;
        let before = cluster.ledger.newest().await?;
        (cluster, vec![before])
    } else {
        let opened = rewritten(key, ["retyped", "filled twice"][rewrites - 1]).await?;
        (opened.cluster, opened.snapshots)
    };
    for sql in &[RETYPE, ADD][rewrites..] {
        snapshots.push(Open::with(&cluster, &[sql]).await?.commit().await?);
    }
    Ok((cluster, [snapshots[0], snapshots[1]]))
}

async fn fetched(cluster: &Cluster, seq: u64, at: Option<Snapshot>) -> Result<String> {
    let (batch, permit) = (BatchId { producer: "p".into(), seq }, &mut Permit::default());
    let rows = cluster.nth_front(1).fetcher.fetch("t", &batch, at, permit).await?;
    let line = |row| rows.columns()[2..].iter().map(|it| array_value_to_string(it, row)).collect();
    Ok((0..rows.num_rows()).map(line).collect::<Result<Vec<String>, _>>()?.join(" "))
}

async fn expect(cluster: &Cluster, wanted: Value) -> Result<()> {
    let rows = cluster.ask("SELECT n || q FROM t ORDER BY n", None).await?.rows;
    ensure!(json!(rows.concat()) == wanted, "{rows:?} is not {wanted}");
    Ok(())
}

async fn as_before() -> Result<()> {
    for (key, rewrites) in ["", KEY].into_iter().flat_map(|key| [0, 1, 2].map(|it| (key, it))) {
        let (cluster, [before, between]) = filled_twice(key, rewrites).await?;
        let list = async |after, at| {
            let (_, pages) = cluster.nth_front(1).list("t", after, at).await?;
            let mut lines = pages.try_concat().await?;
            // Only a keyed table promises an order.
            lines.sort_by_key(|it| key.is_empty().then_some(it.seq));
            anyhow::Ok(lines)
        };
        let listed = list(Snapshot::EMPTY, Some(before)).await?;
        let names = listed.iter().map(|it| (&*it.producer, it.seq, it.rows));
        ensure!(names.eq([("p", 0, 3), ("p", 1, 2), ("p", 2, 1)]), "{listed:?}");
        ensure!(listed.iter().all(|it| it.snapshot <= before), "{listed:?}");
        ensure!(fetched(&cluster, 0, Some(before)).await? == "3 1 2");
        ensure!(fetched(&cluster, 0, Some(between)).await? == "30 10 20");
        // The second time, any rewritten rows have been erased and the batches sealed.
        for seconds in [0, 400] {
            sleep(Duration::from_secs(seconds)).await;
            ensure!(fetched(&cluster, 0, None).await? == "30a 10a 20a");
            let now = list(Snapshot::EMPTY, None).await?;
            ensure!(now == listed, "{now:?} is not {listed:?}");
            ensure!(list(before, None).await?.is_empty());
        }
        cluster.ask("DELETE FROM t WHERE k = 1", None).await?;
        ensure!(fetched(&cluster, 0, None).await? == "30a 20a");
    }
    Ok(())
}

async fn reserved() -> Result<()> {
    const FILE: &str = "load~a.csv~1f~0";
    let cluster = with_batches("").await?;
    cluster.save("t", FILE, 0, "k\n9").await?;
    let save = async |producer: &str, replaced: Option<&str>| {
        let batch = |producer: &str| BatchId { producer: producer.into(), seq: 0 };
        let (intake, clause) = (cluster.intake(0), replaced.map(|it| Clause::Replaces(batch(it))));
        let saving =
            intake.save_with("t", batch(producer), clause.as_ref(), Format::Csv, "k\n9".into());
        saving.await.err().map(|it| it.code)
    };
    let of_loader = format!("sql-load.7~{FILE}");
    for (producer, replaced) in [
        ("sql-n0-00000000000000ff", None),
        ("sql-n0-00000000000000ff-2.0~p", None),
        ("sql-rewrite.9~p", None),
        ("recovered~7.1.1", None),
        ("migrated~1", None),
        ("sql-load.7~p", Some(FILE)),
        (&of_loader, None),
        (&of_loader, Some("p")),
    ] {
        ensure!(save(producer, replaced).await == Some(Code::BadRequest), "{producer}");
    }
    for (producer, replaced) in
        [("sql-export~p", None), ("recovered", None), (&of_loader, Some(FILE))]
    {
        ensure!(save(producer, replaced).await.is_none(), "{producer}");
    }
    Ok(())
}

async fn revived() -> Result<()> {
    let tables = [(KEY, json!(["20a", "40a", "60a"])), (VERSIONED, json!(["20a", "30a", "40a"]))];
    for ((key, left), rewrites) in tables.iter().flat_map(|it| [0, 1, 2].map(|count| (it, count))) {
        let (cluster, _) = filled_twice(key, rewrites).await?;
        cluster.ask("ALTER TABLE t ALTER n SET NOT NULL", None).await?;
        cluster.nth_front(0).bar_revivals_of_flaws(None, Duration::MAX).await;
        for (seq, left) in [(2, left.clone()), (1, json!(["10a", "20a", "30a"])), (0, json!([]))] {
            ensure!(retract(&cluster, seq).await.is_none());
            expect(&cluster, left).await?;
        }
    }
    Ok(())
}

async fn migration() -> Result<()> {
    let mut migrated = Vec::new();
    for (key, rows) in [("", 5), (KEY, 3), (VERSIONED, 3)] {
        let cluster = with_batches(key).await?;
        let first = ["DELETE FROM t WHERE k = 3", "INSERT INTO t VALUES (8, 1, 8)", RETYPE, ADD];
        let mut open = Open::with(&cluster, &first).await?;
        open.run("CREATE TABLE copy (k INT)").await?;
        ensure!(open.run("INSERT INTO copy SELECT k FROM t").await? == Some(rows));
        ensure!(open.run("UPDATE t SET q = 'b' WHERE k = 8").await? == Some(1));
        ensure!(open.run("DELETE FROM t WHERE k = 2").await? == Some(1));
        open.commit().await?;
        // Version 11 has run the same transaction.
        migrated.extend([(key, cluster), (key, rewritten(key, "migrated").await?.cluster)]);
    }
    for (key, cluster) in migrated {
        ensure!(fetched(&cluster, 0, None).await? == "10a");
        ensure!(retract(&cluster, 1).await.is_none());
        let left =
            if key.is_empty() { json!(["10a", "70a", "80b"]) } else { json!(["70a", "80b"]) };
        expect(&cluster, left).await?;
        ensure!(retract(&cluster, 2).await.is_none());
        expect(&cluster, json!(["10a", "80b"])).await?;
    }
    Ok(())
}

async fn unfit() -> Result<()> {
    let cluster = with_batches(KEY).await?;
    for alter in ["ALTER TABLE t ALTER n TYPE BIGINT USING 30 / (n - 1)", ADD] {
        cluster.ask(alter, None).await?;
        ensure!(retract(&cluster, 2).await == Some(Code::Conflict));
    }
    ensure!(fetched(&cluster, 0, None).await? == "15a a 30a");
    // Version 11 has run the same two statements.
    for cluster in [cluster, rewritten(KEY, "unfit").await?.cluster] {
        ensure!(retract(&cluster, 2).await == Some(Code::Conflict));
        expect(&cluster, json!(["5a", "6a", "30a"])).await?;
    }
    Ok(())
}

async fn later_check() -> Result<()> {
    let cluster = with_batches(KEY).await?;
    Open::with(&cluster, &[RETYPE, "ALTER TABLE t ADD CHECK (n > 10)"]).await?.commit().await?;
    // Version 11 has run the same transaction.
    for cluster in [cluster, rewritten(KEY, "checked").await?.cluster] {
        ensure!(retract(&cluster, 2).await == Some(Code::Conflict));
    }
    Ok(())
}

async fn later_null() -> Result<()> {
    let cluster = rewritten(KEY, "retyped").await?.cluster;
    cluster.save("t", "p", 3, "k,v,n\n1,1,1").await?;
    cluster.ask("ALTER TABLE t ADD CONSTRAINT given CHECK (n IS NOT NULL)", None).await?;
    cluster.nth_front(0).bar_revivals_of_flaws(None, Duration::MAX).await;
    ensure!(retract(&cluster, 3).await.is_none());

    cluster.ask("ALTER TABLE t DROP CONSTRAINT given", None).await?;
    cluster.save("t", "p", 4, "k,v,n\n1,1,").await?;
    cluster.save("t", "p", 5, "k,v,n\n1,1,1").await?;
    // Before version 11, `SET NOT NULL` was only this step.
    cluster.ledger.newest().await?;
    let table = cluster.ledger.catalog().table("t")?.clone();
    let (mut spec, alterations) = (table.spec.clone(), table.history.alterations.len());
    spec.change_rules(3, |it| it.is_required = true);
    let alter =
        AlterTable { id: table.id, alterations, spec, views: Vec::new(), only_renames: false };
    cluster.ledger.transact(Step::AlterTable(alter).into()).await?;
    cluster.nth_front(0).bar_revivals_of_flaws(None, Duration::MAX).await;
    ensure!(retract(&cluster, 5).await == Some(Code::Conflict));
    Ok(())
}

async fn subquery() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t AS SELECT k::BIGINT AS k, k::BIGINT AS n FROM generate_series(1, 500000) k", None).await?;
    cluster.ask("UPDATE t SET n = (SELECT max(k) FROM t)", None).await?;
    ensure!(cluster.ask("SELECT min(n) FROM t", None).await?.rows == [[500_000]]);
    Ok(())
}

/// A restore still saves successors.
async fn beside() -> Result<()> {
    let cluster = Cluster::start(&Setup { nodes: 6, ..SMALL }).await;
    cluster.ask("CREATE TABLE t (k INT, n INT)", None).await?;
    let mut places = BTreeSet::new();
    for nth in 0..8 {
        let batch = BatchId { producer: format!("c{nth}"), seq: 0 };
        cluster.save("t", &batch.producer, 0, "k,n\n1,1").await?;
        restore_row(&cluster, "t", batch.successor(1), [1, 10]).await?;
        cluster.ledger.newest().await?;
        let table = cluster.ledger.catalog().table("t")?.id;
        let place_of = async |batch: BatchId| {
            anyhow::Ok(cluster.ledger.find(table, &batch).await?.context("it is not saved")?.0)
        };
        let place = place_of(batch.successor(1)).await?;
        ensure!(place == place_of(batch).await?);
        places.insert(place);
    }
    ensure!(places.len() > 1);
    Ok(())
}

async fn same_values() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    for sql in [
        "CREATE SCHEMA s",
        r##"CREATE TABLE s.t ("#1" INT, kwh DECIMAL(6,3), at TIME, code TEXT)"##,
        "INSERT INTO s.t VALUES (1, 2.345, '08:30', '09:15'), (NULL, NULL, NULL, NULL)",
        r##"ALTER TABLE s.t ALTER kwh TYPE DECIMAL(6,2), ALTER "#1" TYPE BIGINT USING "#1" + kwh * 1000"##,
        "ALTER TABLE s.t ALTER at TYPE TEXT, ALTER code TYPE TIME USING code::time, ADD since TIME DEFAULT '7:00'",
        "ALTER TABLE s.t ADD day DATE NOT NULL DEFAULT current_date, ALTER code TYPE TIME USING greatest(code, '10:15')",
    ] {
        cluster.ask(sql, None).await?;
    }
    let refusal = cluster.ask("ALTER TABLE s.t ALTER kwh TYPE DECIMAL(2,2)", None).await.err();
    let rows = cluster.ask("SELECT * FROM s.t ORDER BY 1", None).await?.rows;
    ensure!(refusal.as_ref().is_some_and(|it| it.code == Code::Overflow), "{refusal:?}");
    let first = json!([2346, "2.35", "08:30:00", "10:15:00", "07:00:00", "2027-01-01"]);
    let second = json!([null, null, null, "10:15:00", "07:00:00", "2027-01-01"]);
    ensure!(json!(rows) == json!([first, second]), "{rows:?}");
    Ok(())
}

async fn mixed() -> Result<()> {
    // It has had both statements, on nodes that kept only two origins apart.
    let cluster = rewritten("", "mixed").await?.cluster;
    ensure!(retract(&cluster, 1).await == Some(Code::Conflict));
    expect(&cluster, json!(["10a", "20a", "30a", "40a", "60a", "70a"])).await
}

async fn late_version() -> Result<()> {
    let cluster = with_batches(VERSIONED).await?;
    let mut open = Open::with(&cluster, &["DELETE FROM t WHERE k = 3"]).await?;
    cluster.save("t", "p", 3, "k,v,n\n3,2,9").await?;
    open.run(ADD).await?;
    open.commit().await?;
    expect(&cluster, json!(["2a", "7a"])).await
}

async fn many_versions() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, report TEXT)", None).await?;
    for seq in 0..20 {
        let rows = String::from_iter((0..100).map(|k| format!("{k},{seq:010000}\n")));
        cluster.save("t", "p", seq, &format!("k,report\n{rows}")).await?;
    }
    let migration = ["ALTER TABLE t ADD n INT DEFAULT 1", "ALTER TABLE t ADD CHECK (n > 0)"];
    Open::with(&cluster, &migration).await?.commit().await?;
    ensure!(retract(&cluster, 19).await.is_none());
    Ok(())
}
