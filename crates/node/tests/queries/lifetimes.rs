//! A row that is rewritten expires when it would have. Each story holds a table to a twin that is left alone.

use anyhow::{Result, ensure};
use futures::FutureExt;
use tokio::time::{Duration, sleep};

use crate::{
    Story,
    cluster::{Cluster, Setup},
    removals::Open,
};

pub const STORIES: &[(&str, Story)] = &[
    ("updated_rows_expire_with_their_batches", || twins(BY_BATCH, UPDATE).boxed_local()),
    ("so_they_do_in_shared_batches", || shared(BY_BATCH, UPDATE).boxed_local()),
    ("and_when_those_are_updated_again", || shared(BY_BATCH, AGAIN).boxed_local()),
    ("and_where_other_rows_go_alone", || shared(BY_ROW, UPDATE).boxed_local()),
    ("a_new_type_changes_no_expiry", || twins(BY_BATCH, RETYPE).boxed_local()),
    ("rows_that_are_updated_again_and_again_keep_it", || twins(BY_BATCH, AGAIN).boxed_local()),
    ("rows_without_a_time_keep_it_where_others_go_alone", || twins(BY_ROW, UPDATE).boxed_local()),
    ("a_later_retention_spares_rows_that_had_no_times", || later().boxed_local()),
    ("a_row_that_is_given_another_time_goes_by_that", || moved().boxed_local()),
    ("a_later_retention_spares_a_row_as_long_as_its_old_batch", || spared().boxed_local()),
    ("a_later_retention_takes_a_row_as_soon_as_its_old_batch", || taken().boxed_local()),
    ("a_row_that_counts_is_updated_however_old", || overdue().boxed_local()),
    ("a_row_without_a_date_is_updated", || dateless().boxed_local()),
    ("a_long_history_is_updated_at_once", || many_days().boxed_local()),
    ("a_long_update_finds_the_same_lifetimes", || long().boxed_local()),
    ("an_open_update_of_many_days_keeps_no_buffers", || idle().boxed_local()),
];

const SETUP: Setup =
    Setup { name: "lifetimes", nodes: 6, sites: 3, tune: |it| it.store.segment_batches = 2 };
const BY_BATCH: &str = ", retention = '4 minutes'";
const BY_ROW: &str = ", retention = '4 minutes', expiry = 'row'";
const UPDATE: &[&str] = &["UPDATE t SET n = n + 1 WHERE k <> 2"];
const RETYPE: &[&str] = &["ALTER TABLE t ALTER n TYPE BIGINT"];
const AGAIN: &[&str] = &[
    "UPDATE t SET n = 1, s = repeat('x', 1100000) WHERE k = 1 OR k = 7",
    "UPDATE t SET s = NULL WHERE k % 2 = 1",
    "MERGE INTO t USING (VALUES (1), (4), (9)) v (k) ON t.k = v.k WHEN MATCHED THEN UPDATE SET n = 5",
];

/// The rows of each batch, with their times in seconds from the start of the cluster's day.
const BATCHES: &[&[(u32, Option<i32>)]] = &[
    &[(1, Some(-200)), (2, Some(5))],
    &[(3, Some(-150)), (4, None), (9, Some(-150))],
    &[(5, Some(-100)), (9, Some(-150)), (4, None)],
    &[(6, Some(200)), (9, Some(-150))],
    &[(7, None), (4, None)],
];

async fn filled(options: &str) -> Result<Cluster> {
    filled_in(&SETUP, options).await
}

async fn filled_in(setup: &'static Setup, options: &str) -> Result<Cluster> {
    let cluster = Cluster::start(setup).await;
    let row = |&(k, seconds): &(u32, Option<i32>)| {
        let time = seconds.map(|it| match it.rem_euclid(86_400) {
            of_day if it < 0 => format!("2026-12-31 23:{:02}:{:02}", of_day / 60 % 60, of_day % 60),
            of_day => format!("2027-01-01 00:{:02}:{:02}", of_day / 60, of_day % 60),
        });
        format!("\n{k},0,{}", time.unwrap_or_default())
    };
    for table in ["t", "twin"] {
        let columns = "k INT, n INT, s TEXT, ts TIMESTAMP";
        let create = format!("CREATE TABLE {table} ({columns}) WITH (time_column = 'ts'{options})");
        cluster.ask(&create, None).await?;
        for (seq, rows) in (0..).zip(BATCHES) {
            let csv = format!("k,n,ts{}", String::from_iter(rows.iter().map(row)));
            cluster.save(table, "p", seq, &csv).await?;
        }
    }
    Ok(cluster)
}

/// The keys that a table has, each time that they have changed, until all that can expire have.
async fn history(cluster: &Cluster, table: &str) -> Result<Vec<String>> {
    let mut history = Vec::new();
    for _ in 0..100 {
        let keys = cluster.ask(&format!("SELECT k FROM {table} ORDER BY 1"), None).await?.rows;
        history.push(serde_json::to_string(&keys)?);
        sleep(Duration::from_secs(5)).await;
    }
    history.dedup();
    Ok(history)
}

async fn twins(options: &str, statements: &[&str]) -> Result<()> {
    twins_in(&SETUP, options, statements).await
}

async fn shared(options: &str, statements: &[&str]) -> Result<()> {
    const SHARING: Setup =
        Setup { name: "sharing", tune: |it| it.ingest.most_origins_apart = 1, ..SETUP };
    twins_in(&SHARING, options, statements).await
}

async fn twins_in(setup: &'static Setup, options: &str, statements: &[&str]) -> Result<()> {
    let cluster = filled_in(setup, options).await?;
    if options == BY_BATCH {
        // The first row is older than the retention by now, and counts only with its batch.
        sleep(Duration::from_secs(65)).await;
    }
    Open::with(&cluster, statements).await?.commit().await?;
    let (ours, theirs) = tokio::try_join!(history(&cluster, "t"), history(&cluster, "twin"))?;
    ensure!(ours == theirs && theirs.len() >= 5, "{ours:?} is not {theirs:?}");
    ensure!(ours.last().is_some_and(|it| it == "[[4],[7]]"), "{ours:?}");
    Ok(())
}

async fn later() -> Result<()> {
    let cluster = filled("").await?;
    cluster.ask("UPDATE t SET n = 1", None).await?;
    cluster.ask("ALTER TABLE t SET (retention = '4 minutes')", None).await?;
    let history = history(&cluster, "t").await?;
    ensure!(history.last().is_some_and(|it| it == "[[4],[7]]"), "{history:?}");
    Ok(())
}

async fn moved() -> Result<()> {
    let cluster = filled(BY_BATCH).await?;
    cluster.ask("UPDATE t SET ts = now() - INTERVAL '200 seconds' WHERE k = 6", None).await?;
    sleep(Duration::from_secs(80)).await;
    ensure!(cluster.ask("SELECT count(*) FROM t WHERE k = 6", None).await?.rows == [[0]]);
    Ok(())
}

async fn spared() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for (table, days) in [("few", 1), ("many", 40)] {
        for sql in [
            format!("CREATE TABLE {table} (n INT, day DATE) WITH (time_column = 'day')"),
            format!(
                "INSERT INTO {table} SELECT 0, current_date - 50 - n::INT FROM generate_series(1, {days}) n UNION ALL SELECT 9, current_date"
            ),
            format!("UPDATE {table} SET n = 1 WHERE n = 0"),
            format!("ALTER TABLE {table} SET (retention = '35 days')"),
        ] {
            cluster.ask(&sql, None).await?;
        }
        sleep(Duration::from_secs(30)).await;
        ensure!(
            cluster.ask(&format!("SELECT count(*) FROM {table}"), None).await?.rows == [[days + 1]]
        );
    }
    Ok(())
}

/// Each day needs a batch of its own, and they are more than a transaction's 4,096 full ones.
async fn many_days() -> Result<()> {
    let cluster = Cluster::start(&Setup { name: "days", nodes: 1, sites: 1, tune: |_| {} }).await;
    let options = "time_column = 'day', retention = '15 years'";
    cluster.ask(&format!("CREATE TABLE t (n INT, day DATE) WITH ({options})"), None).await?;
    for year in 2014..2027 {
        let save = |nth: u64| {
            let (cluster, csv) =
                (&cluster, format!("n,day\n0,{year}-{:02}-{:02}", nth / 28 + 1, nth % 28 + 1));
            async move { cluster.save("t", "p", year * 1000 + nth, &csv).await }
        };
        for month in 0..12 {
            futures::future::try_join_all((28 * month..28 * (month + 1)).map(save)).await?;
        }
    }
    cluster.ask("UPDATE t SET n = 1", None).await?;
    ensure!(
        cluster.ask("SELECT count(*) FROM t WHERE n = 1", None).await?.rows == [[13 * 12 * 28]]
    );
    Ok(())
}

async fn long() -> Result<()> {
    let cluster = filled(BY_BATCH).await?;
    for sql in ["UPDATE t SET s = repeat('x', 100000)", "UPDATE t SET n = 1 WHERE ts IS NOT NULL"] {
        cluster.ask(sql, None).await?;
    }
    let (ours, theirs) = tokio::try_join!(history(&cluster, "t"), history(&cluster, "twin"))?;
    ensure!(ours == theirs && theirs.len() >= 5, "{ours:?} is not {theirs:?}");
    Ok(())
}

async fn idle() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let options = "time_column = 'day', retention = '1 year'";
    cluster.ask(&format!("CREATE TABLE t (s TEXT, day DATE) WITH ({options})"), None).await?;
    for day in 10..20 {
        cluster.save("t", "p", day, &format!("day\n2026-12-{day}")).await?;
    }
    let open = Open::with(&cluster, &["UPDATE t SET s = repeat('x', 500000)"]).await?;
    ensure!(cluster.nth_front(0).intake.reserve_buffer(usize::MAX).is_some());
    open.commit().await?;
    ensure!(cluster.ask("SELECT count(s) FROM t", None).await?.rows == [[10]]);
    Ok(())
}

async fn taken() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (n INT, day DATE) WITH (time_column = 'day')", None).await?;
    for age in [0].into_iter().chain(40..90) {
        cluster.ask(&format!("INSERT INTO t VALUES (0, current_date - {age})"), None).await?;
    }
    cluster.ask("UPDATE t SET n = 1", None).await?;
    cluster.ask("ALTER TABLE t SET (retention = '35 days')", None).await?;
    sleep(Duration::from_secs(30)).await;
    ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows == [[1]]);
    Ok(())
}

async fn dateless() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (n INT, day DATE) WITH (time_column = 'day')", None).await?;
    cluster.ask("INSERT INTO t VALUES (0, current_date), (0, NULL)", None).await?;
    cluster.ask("UPDATE t SET n = 1", None).await?;
    ensure!(cluster.ask("SELECT count(*) FROM t WHERE n = 1", None).await?.rows == [[2]]);
    Ok(())
}

async fn overdue() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    // The old row counts only until the next expiry, which this puts off for some seconds.
    cluster.ledger.hold_for_backup();
    let create = format!("CREATE TABLE t (k INT, ts TIMESTAMP) WITH (time_column = 'ts'{BY_ROW})");
    cluster.ask(&create, None).await?;
    cluster.save("t", "p", 0, "k,ts\n1,2026-12-31 23:00:00\n2,2027-01-01 00:00:00").await?;
    ensure!(cluster.ask("UPDATE t SET k = 3 WHERE k = 1 RETURNING k", None).await?.rows == [[3]]);
    sleep(Duration::from_secs(60)).await;
    ensure!(cluster.ask("SELECT k FROM t", None).await?.rows == [[2]]);
    Ok(())
}
