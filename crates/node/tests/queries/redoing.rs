//! A large `UPDATE`, `MERGE` or upsert that commits by itself redoes the keys which others change under it.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, TryStreamExt, future::try_join};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance};
use serde_json::{Value, json};
use tallyfold_model::{BatchId, Code, Snapshot};
use tallyfold_net::Weather;
use tallyfold_node::Writes;
use tallyfold_query::{Answer, QueryRequest};
use tokio::time::{Instant, sleep};

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_large_update_ends_beside_corrections", || beside_corrections().boxed_local()),
    ("redone_keys_are_as_if_the_statement_had_come_last", || like_a_later_run().boxed_local()),
    ("a_redone_key_keeps_no_copy_of_a_row_that_it_has_lost", || no_copies().boxed_local()),
    ("a_stale_row_with_a_higher_version_does_not_count", || higher_version().boxed_local()),
    ("only_a_lone_statement_with_an_untold_count_is_redone", || not_redone().boxed_local()),
    ("a_redone_upsert_follows_a_plain_model", || upserts().boxed_local()),
    ("a_write_that_rereads_its_table_is_not_redone", || rereading().boxed_local()),
];

const SETUP: Setup = Setup { name: "redoing", nodes: 6, sites: 3, tune: |_| {} };
/// Enough for a batch that is staged again to be cut in two.
const KEYS: u64 = 3000;
const TIME: &str = "2026-12-31T00:00:00";

/// Saves rows that are given by their meter, their value, whether they are estimated, and their version.
async fn save(
    cluster: &Cluster,
    table: &str,
    seq: u64,
    rows: impl IntoIterator<Item = (u64, u64, bool, u64)>,
) -> Result<Snapshot> {
    let line = |(k, v, is_estimate, version)| format!("{k},{TIME},{v},{is_estimate},{version}\n");
    let csv =
        format!("k,ts,v,is_estimate,version\n{}", String::from_iter(rows.into_iter().map(line)));
    Ok(cluster.save(table, "p", seq, &csv).await?.snapshot)
}

/// Each meter has an estimate of 1. That of meter 5 is a correction, in a batch of its own.
async fn create(cluster: &Cluster, table: &str, options: &str) -> Result<()> {
    let columns = "k BIGINT, ts TIMESTAMP, v BIGINT, is_estimate BOOLEAN, version BIGINT";
    let sql = format!(
        "CREATE TABLE {table} ({columns}, PRIMARY KEY (k, ts)) WITH (time_column = 'ts'{options})"
    );
    cluster.ask(&sql, None).await?;
    save(cluster, table, 0, (0..KEYS).map(|k| (k, if k == 5 { 50 } else { 1 }, true, 1))).await?;
    save(cluster, table, 1, [(5, 1, true, 3)]).await.map(drop)
}

async fn retract(cluster: &Cluster, table: &str, seq: u64) -> Result<()> {
    Ok(cluster.intake(1).retract(table, &BatchId { producer: "p".into(), seq }).await.map(drop)?)
}

async fn rows_of(cluster: &Cluster, sql: &str) -> Result<Value> {
    Ok(json!(cluster.ask(sql, None).await?.rows))
}

async fn begin(cluster: &Cluster, sql: &str) -> Result<Writes> {
    let mut writes = Writes::default();
    cluster.put_in(0, &mut writes, QueryRequest::new(sql)).await?;
    Ok(writes)
}

async fn commit(
    cluster: &Cluster,
    writes: Writes,
    told: Option<u64>,
) -> tallyfold_model::Result<Option<Answer>> {
    cluster.nth_front(0).commit_lone(writes, &QueryRequest::new("COMMIT"), told).await
}

/// The network is so slow that the statement could not hold a lock from its start.
async fn beside_corrections() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    create(&cluster, "t", "").await?;
    let delay = Duration::from_millis(40);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let has_ended = Cell::new(false);
    let updating = async {
        sleep(Duration::from_secs(1)).await;
        let reply = cluster.ask("UPDATE t SET v = v + 1000000", None).await;
        has_ended.set(true);
        Ok(reply?.snapshot)
    };
    let correct = async |first: u64| {
        let mut saved = Vec::new();
        for k in (first..KEYS).step_by(4).take_while(|_| !has_ended.get()) {
            let began = Instant::now();
            saved.push((k, save(&cluster, "t", k, [(k, k, true, 1)]).await?));
            ensure!(began.elapsed() < Duration::from_secs(2), "a batch took {:?}", began.elapsed());
        }
        Ok(saved)
    };
    let correcting = futures::future::try_join_all((8..12).map(correct));
    let (committed, saved) = try_join(updating, correcting).await?;
    let mut expected = vec![1_000_001; KEYS as usize];
    for (k, at) in saved.concat() {
        expected[k as usize] = if at <= committed { k + 1_000_000 } else { k };
    }
    let expected = Vec::from_iter(expected.into_iter().map(|v| [v]));
    ensure!(rows_of(&cluster, "SELECT v FROM t ORDER BY k").await? == json!(expected));
    Ok(())
}

/// The same rivals come between a statement and its commit in one table, and before the statement in another.
async fn like_a_later_run() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    create(&cluster, "other", "").await?;
    let source =
        format!("(SELECT k, TIMESTAMP '{TIME}' AS ts FROM generate_series(0, {KEYS} + 5) g (k))");
    let merge = format!(
        "MERGE INTO # t USING {source} s ON t.k = s.k AND s.ts = t.ts WHEN MATCHED AND is_estimate THEN UPDATE SET v = v + s.k"
    );
    let upsert =
        format!("INSERT INTO # AS t SELECT k, ts, k, true, 7 FROM {source} s ON CONFLICT (k, ts)");
    let statements = [
        "UPDATE # SET v = v + 100 WHERE is_estimate RETURNING k, v".to_owned(),
        "UPDATE # SET v = -v, version = CASE v WHEN 1 THEN 99 ELSE version END WHERE is_estimate RETURNING k, v * 2".into(),
        "UPDATE # t SET v = v + (SELECT v FROM other WHERE k = 100) WHERE is_estimate RETURNING k, v".into(),
        format!("UPDATE # t SET v = v + s.k FROM {source} s WHERE s.k = t.k AND is_estimate RETURNING t.k, s.k + v"),
        format!("{merge} RETURNING t.k, v"),
        format!("{merge} WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.ts, 0, true, 9) RETURNING t.k, v"),
        format!("{upsert} DO UPDATE SET v = t.v + excluded.v WHERE t.is_estimate RETURNING k, v"),
    ];
    let options = ["", ", version_column = 'version'"];
    let cases = statements.iter().flat_map(|sql| options.map(|options| (sql, options)));
    for (nth, (sql, options)) in cases.enumerate() {
        let [redone, plain] = ["redone", "plain"].map(|it| format!("{it}_{nth}"));
        let (inserts, deletes) = (sql.contains("INSERT"), !sql.contains("THEN INSERT"));
        let rivals = async |table: &str| {
            save(&cluster, table, 2, [(1, 10, true, 2), (2, 20, false, 2), (3, 1, true, 1)])
                .await?;
            save(&cluster, table, 3, [(1, 11, true, 2), (2999, 7, false, 2)]).await?;
            save(&cluster, table, 4, [(7, 70, true, 2)]).await?;
            retract(&cluster, table, 4).await?;
            retract(&cluster, table, 1).await?;
            if inserts {
                save(&cluster, table, 5, [(KEYS, 5, true, 1), (KEYS + 1, 6, false, 1)]).await?;
            }
            if deletes {
                cluster.ask(&format!("DELETE FROM {table} WHERE k IN (4, 6)"), None).await?;
                save(&cluster, table, 6, [(6, 60, true, 0)]).await?;
            }
            anyhow::Ok(())
        };
        create(&cluster, &redone, options).await?;
        let writes = begin(&cluster, &sql.replace('#', &redone)).await?;
        rivals(&redone).await?;
        let answer = commit(&cluster, writes, None).await.context(sql.clone())?;
        let answer = answer.context("nothing was redone")?;
        let count = answer.rows_affected;
        let session = Some(answer.session.clone());
        cluster.put(QueryRequest { session, ..QueryRequest::new("SELECT 1") }).await?;
        let mut returned = crate::cluster::Reply::of(answer).await?.rows;

        create(&cluster, &plain, options).await?;
        rivals(&plain).await?;
        let mut expected = cluster.ask(&sql.replace('#', &plain), None).await?.rows;
        for rows in [&mut returned, &mut expected] {
            rows.sort_by_key(|row| row[0].as_u64());
        }
        ensure!(returned == expected && count == Some(expected.len() as u64), "{sql} {options}");
        let all =
            async |table| rows_of(&cluster, &format!("SELECT * FROM {table} ORDER BY k")).await;
        ensure!(all(&redone).await? == all(&plain).await?, "{sql} {options}");
    }
    Ok(())
}

/// Once the batches that came between are retracted, any copy would show.
async fn no_copies() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    create(&cluster, "t", "").await?;
    let writes = begin(&cluster, "UPDATE t SET v = v + 100 WHERE is_estimate").await?;
    save(&cluster, "t", 2, [(2, 20, false, 1)]).await?;
    cluster.ask("DELETE FROM t WHERE k = 4", None).await?;
    save(&cluster, "t", 3, [(4, 40, true, 1)]).await?;
    commit(&cluster, writes, None).await?;
    retract(&cluster, "t", 2).await?;
    let sql = "SELECT k, v FROM t WHERE k BETWEEN 2 AND 4 ORDER BY k";
    ensure!(rows_of(&cluster, sql).await? == json!([[2, 1], [3, 101], [4, 140]]));
    let (_, pages) = cluster.nth_front(0).list("t", Snapshot::EMPTY, None).await?;
    let batches = pages.try_concat().await?.into_iter().filter(|it| it.producer != "p");
    let written: u64 = batches.map(|it| u64::from(it.rows)).sum();
    ensure!(written == KEYS - 1, "the statement has stored {written} rows");
    Ok(())
}

async fn higher_version() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    create(&cluster, "t", ", version_column = 'version'").await?;
    let writes = begin(&cluster, "UPDATE t SET version = CASE v WHEN 1 THEN 99 ELSE 5 END").await?;
    save(&cluster, "t", 2, [(2, 20, true, 2)]).await?;
    commit(&cluster, writes, None).await?;
    ensure!(rows_of(&cluster, "SELECT v, version FROM t WHERE k = 2").await? == json!([[20, 5]]));
    Ok(())
}

async fn not_redone() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    create(&cluster, "t", "").await?;
    let sql = "UPDATE t SET v = v + 100 WHERE is_estimate";
    let (in_transaction, told) = (begin(&cluster, sql).await?, begin(&cluster, sql).await?);
    let mut followed = begin(&cluster, sql).await?;
    let insert = format!("INSERT INTO t VALUES (-1, '{TIME}')");
    cluster.put_in(0, &mut followed, QueryRequest::new(insert)).await?;
    save(&cluster, "t", 2, [(2, 20, false, 1)]).await?;
    let errors = [
        cluster.nth_front(0).commit(in_transaction, &QueryRequest::new("COMMIT")).await.err(),
        commit(&cluster, told, Some(KEYS)).await.err(),
        commit(&cluster, followed, None).await.err(),
    ];
    let codes = errors.map(|it| it.map(|it| it.code));
    ensure!(codes == [Some(Code::SerializationFailure); 3], "{codes:?}");
    ensure!(rows_of(&cluster, "SELECT max(v) FROM t").await? == json!([[20]]));
    Ok(())
}

/// The sizes are drawn, so that the proposed rows lie in memory, in one piece or in many.
async fn upserts() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for seed in 0..12 {
        let (mut random, table) = (Chance::seed_from_u64(seed), &format!("t{seed}"));
        let (proposed, updates) =
            (random.random_range(1100..[1200, 9000][seed as usize % 2]), seed % 3 > 0);
        let taken = random.random_range(1..if updates { proposed } else { 50 });
        let options = ["", " WITH (version_column = 'version')"][seed as usize / 6];
        let columns =
            "k BIGINT PRIMARY KEY, ts TIMESTAMP, v BIGINT, is_estimate BOOLEAN, version BIGINT";
        cluster.ask(&format!("CREATE TABLE {table} ({columns}){options}"), None).await?;
        save(&cluster, table, 0, (0..taken).map(|k| (k, 1, true, 1))).await?;
        let action = match updates {
            true => "UPDATE SET v = t.v + excluded.v WHERE t.is_estimate",
            false => "NOTHING",
        };
        let source = format!(
            "SELECT k, NULL, k * 10, true, 1 FROM generate_series(0, {proposed} - 1) g (k)"
        );
        let sql = format!("INSERT INTO {table} AS t {source} ON CONFLICT (k) DO {action}");
        let writes = begin(&cluster, &sql).await?;

        let mut model = BTreeMap::from_iter((0..taken).map(|k| (k, (1, true))));
        for seq in 1..random.random_range(2..6) {
            let keys = [(); 20].map(|()| random.random_range(0..proposed + 50));
            let rows = BTreeMap::from_iter(keys.map(|k| (k, (seq, random.random_bool(0.7)))));
            save(&cluster, table, seq, rows.iter().map(|(&k, &(v, open))| (k, v, open, 1))).await?;
            model.extend(rows);
            let deleted = random.random_range(0..taken);
            cluster.ask(&format!("DELETE FROM {table} WHERE k = {deleted}"), None).await?;
            model.remove(&deleted);
        }
        let count = commit(&cluster, writes, None).await?.and_then(|it| it.rows_affected);
        let mut written = 0;
        // A key that it has passed over stays so, whatever has become of it since.
        for k in if updates { 0 } else { taken }..proposed {
            match model.get(&k) {
                Some(&(v, true)) if updates => model.insert(k, (v + k * 10, true)),
                Some(_) => continue,
                None => model.insert(k, (k * 10, true)),
            };
            written += 1;
        }
        let expected = Vec::from_iter(model.iter().map(|(k, (v, _))| [k, v]));
        let rows = rows_of(&cluster, &format!("SELECT k, v FROM {table} ORDER BY k")).await?;
        ensure!(rows == json!(expected) && count == Some(written), "seed {seed}: {count:?}");
    }
    Ok(())
}

async fn rereading() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    create(&cluster, "t", "").await?;
    cluster.ask("CREATE VIEW seen AS SELECT * FROM t", None).await?;
    for (seq, source) in [(2, "t"), (3, "seen")] {
        let rows = format!("INSERT INTO t (k, ts, v) SELECT k, ts, v + 1 FROM {source}");
        let sql = format!("{rows} ON CONFLICT (k, ts) DO UPDATE SET v = excluded.v");
        let writes = begin(&cluster, &sql).await?;
        save(&cluster, "t", seq, [(2, 20 * seq, true, 1)]).await?;
        let error = commit(&cluster, writes, None).await.err().map(|it| it.code);
        ensure!(error == Some(Code::SerializationFailure), "{source}: {error:?}");
    }
    for (seq, sql) in (5..).zip([
        "UPDATE t SET v = old.v + 1 FROM seen old WHERE old.k = t.k",
        "UPDATE t SET v = 1 WHERE k IN (SELECT k FROM t WHERE v < 600)",
        "MERGE INTO t USING seen s ON t.k = s.k AND t.ts = s.ts WHEN MATCHED THEN UPDATE SET v = s.v + 1",
    ]) {
        let writes = begin(&cluster, sql).await?;
        save(&cluster, "t", seq, [(2, 100 * seq, true, 1)]).await?;
        let error = commit(&cluster, writes, None).await.err().map(|it| it.code);
        ensure!(error == Some(Code::SerializationFailure), "{sql}: {error:?}");
    }
    // No key is taken at first, so only a redo runs the subquery.
    let sql = format!(
        "INSERT INTO t (k, ts, v) SELECT k, '{TIME}', 1 FROM generate_series({KEYS}, 2 * {KEYS}) g (k) \
         ON CONFLICT (k, ts) DO UPDATE SET v = (SELECT max(v) FROM seen WHERE seen.k = excluded.k)"
    );
    let writes = begin(&cluster, &sql).await?;
    save(&cluster, "t", 4, [(KEYS, 100, true, 1)]).await?;
    let error = commit(&cluster, writes, None).await.err().map(|it| it.code);
    ensure!(error == Some(Code::SerializationFailure), "{error:?}");
    Ok(())
}
