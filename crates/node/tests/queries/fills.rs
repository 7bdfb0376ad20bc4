//! A column that is computed on reading behaves as one whose values were written.

use anyhow::{Result, ensure};
use futures::{FutureExt, TryStreamExt};
use serde_json::json;
use tallyfold_model::{Code, Snapshot};
use tokio::time::{Duration, sleep};

use crate::{
    Story,
    cluster::Cluster,
    removals::{Open, SMALL},
};

pub const STORIES: &[(&str, Story)] = &[
    ("filled_columns_equal_written_ones", || like_written("").boxed_local()),
    ("so_they_do_under_a_key", || like_written(", PRIMARY KEY (k)").boxed_local()),
    ("a_fill_that_cannot_fail_reads_no_row_and_lets_batches_in", || unread().boxed_local()),
    ("a_new_type_is_tried_on_the_rows_that_count", || tried().boxed_local()),
    ("a_fill_keeps_the_time_of_its_statement", || timed().boxed_local()),
    ("a_transaction_keeps_the_fills_of_its_own_rows", || own_rows().boxed_local()),
    ("a_batch_cannot_choose_its_stamp", || stamped().boxed_local()),
    ("many_rows_are_listed_by_the_filled_column_that_picks_them", || listed().boxed_local()),
    ("a_column_takes_many_types_in_turn", || chained().boxed_local()),
];

async fn run(cluster: &Cluster, sql: &str) -> Result<serde_json::Value> {
    Ok(json!(cluster.ask(sql, None).await?.rows))
}

/// The rows are too long to be listed whole, and have the meter in three stored columns.
async fn listed() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t (meter INT, word TEXT)").await?;
    let word = "md5(n::text) || md5((-n)::text) || md5(n || 'a') || md5(n || 'b')";
    let insert = format!("INSERT INTO t SELECT n % 10, {word} FROM generate_series(1, 30000) n");
    for new_type in ["BIGINT", "DECIMAL(20,0) USING meter + 1"] {
        run(&cluster, &insert).await?;
        run(&cluster, &format!("ALTER TABLE t ALTER meter TYPE {new_type}")).await?;
    }
    run(&cluster, "INSERT INTO t VALUES (0, 'a'), (9, 'b'), (NULL, 'c')").await?;
    run(&cluster, "DELETE FROM t WHERE meter IN (SELECT n FROM generate_series(1, 9) n)").await?;
    let left = run(&cluster, "SELECT meter::int, count(*) FROM t GROUP BY 1 ORDER BY 1").await?;
    ensure!(left == json!([[0, 1], [10, 6000], [null, 1]]), "{left}");
    Ok(())
}

/// `t` is altered, and `plain` is given the same values by statements.
async fn like_written(key: &str) -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, &format!("CREATE TABLE t (k INT, n INT, word TEXT{key})")).await?;
    let rows = String::from_iter((0..6000).map(|k| format!("{k},{},{}\n", k % 7, k % 3)));
    cluster.save("t", "p", 0, &format!("k,n,word\n{rows}6000,,")).await?;
    run(&cluster, "ALTER TABLE t ALTER n TYPE DECIMAL(12,2) USING coalesce(n, -1) * 1.5").await?;
    cluster.save("t", "p", 1, "k,n,word\n6001,0.25,7\n6002,,8").await?;
    run(&cluster, "ALTER TABLE t ADD q TEXT DEFAULT 'a', ALTER word TYPE INT USING word::int + n")
        .await?;
    cluster.save("t", "p", 2, "k,n,word,q\n6003,1,2,\n6004,,,b").await?;
    run(&cluster, "ALTER TABLE t ALTER n TYPE DECIMAL(14,3)").await?;

    let columns = format!("k INT, n DECIMAL(14,3), word INT, q TEXT DEFAULT 'a'{key}");
    run(&cluster, &format!("CREATE TABLE plain ({columns})")).await?;
    for rows in [
        "SELECT k, k % 7 * 1.5, k % 3 + k % 7 * 1.5, 'a' FROM generate_series(0, 5999) k",
        "VALUES (6000, -1.5, NULL, 'a'), (6001, 0.25, 7, 'a'), (6002, NULL, NULL, 'a')",
        "VALUES (6003, 1, 2, NULL), (6004, NULL, NULL, 'b')",
    ] {
        run(&cluster, &format!("INSERT INTO plain {rows}")).await?;
    }
    let upsert = "INSERT INTO @ (k) VALUES (40), (7000) ON CONFLICT (k) DO UPDATE SET word = @.n";
    let statements = [
        "CREATE MATERIALIZED VIEW @_sums AS SELECT q, count(*), sum(n) FROM @ GROUP BY q",
        "UPDATE @ SET word = word + 1 WHERE k = 10 RETURNING *",
        "UPDATE @ SET n = NULL, q = NULL WHERE k = 11 OR k > 6000",
        "DELETE FROM @ WHERE n = 3 AND k < 100",
        "DELETE FROM @ WHERE k = 12 RETURNING *",
        "MERGE INTO @ USING (VALUES (13), (6500)) s (id) ON k = id \
         WHEN MATCHED THEN UPDATE SET q = q || n WHEN NOT MATCHED THEN INSERT (k) VALUES (id)",
        if key.is_empty() { "INSERT INTO @ (k) VALUES (7000)" } else { upsert },
        // So many rows are removed by the columns that were tested.
        "UPDATE @ SET k = k + 10000 WHERE n IN (SELECT x * 1.5 FROM generate_series(0, 5) x)",
        "DELETE FROM @ WHERE word = 10",
    ];
    let queries = [
        "SELECT * FROM @ ORDER BY k",
        "SELECT * FROM @_sums ORDER BY q",
        "SELECT word, count(n), min(n), count(DISTINCT q) FROM @ WHERE q = 'a' GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM @ a JOIN @ b ON a.k = b.word WHERE a.n < b.n",
    ];
    for statement in statements {
        for sql in [statement].into_iter().chain(queries) {
            let filled = run(&cluster, &sql.replace('@', "t")).await?;
            ensure!(
                filled == run(&cluster, &sql.replace('@', "plain")).await?,
                "{statement}: {sql}"
            );
        }
    }
    // By now the removed rows have been erased.
    sleep(Duration::from_secs(400)).await;
    for sql in queries {
        let filled = run(&cluster, &sql.replace('@', "t")).await?;
        ensure!(filled == run(&cluster, &sql.replace('@', "plain")).await?, "{sql}");
    }
    ensure!(cluster.save("t", "p", 1, "k,n,word\n6001,0.25,7\n6002,,8").await?.duplicate);
    Ok(())
}

async fn unread() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT NOT NULL)").await?;
    cluster.save("t", "p", 0, "k,n\n1,1").await?;
    let alter = "ALTER TABLE t ADD q INT NOT NULL DEFAULT 5, ALTER n TYPE BIGINT";
    let mut open = Open::with(&cluster, &[alter]).await?;
    cluster.save("t", "p", 1, "k,n\n2,2").await?;
    ensure!(open.run("CREATE TABLE copy AS SELECT * FROM t WHERE q = 5").await? == Some(2));
    open.commit().await?;
    ensure!(run(&cluster, "SELECT * FROM t ORDER BY k").await? == json!([[1, 1, 5], [2, 2, 5]]));
    let (_, pages) = cluster.nth_front(0).list("t", Snapshot::EMPTY, None).await?;
    ensure!(pages.try_concat().await?.len() == 2);

    let open = Open::with(&cluster, &["ALTER TABLE t ALTER n TYPE INT"]).await?;
    cluster.save("t", "p", 2, "k,n\n3,5000000000").await?;
    ensure!(open.meets_a_rival().await);
    Ok(())
}

async fn tried() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t (n TEXT NOT NULL CHECK (n <> '0'))").await?;
    cluster.save("t", "p", 0, "n\n1\nnone\n2\n3").await?;
    let refusal = async |change: &str| {
        let sql = format!("ALTER TABLE t ALTER n TYPE INT {change}");
        Open::with(&cluster, &[]).await.ok()?.run(&sql).await.err().map(|it| it.code)
    };
    ensure!(refusal("").await == Some(Code::BadValue));
    run(&cluster, "DELETE FROM t WHERE n = 'none'").await?;
    ensure!(refusal("USING nullif(n, '1')::int").await == Some(Code::BadRow));
    ensure!(refusal("USING n::int - 1").await == Some(Code::BadRow));
    ensure!(refusal("USING random() * 9 + 1").await == Some(Code::Unsupported));
    run(&cluster, "ALTER TABLE t ALTER n TYPE INT").await?;
    // The deleted row is still on the disks, beside those that this predicate is tried on.
    run(&cluster, "DELETE FROM t WHERE n = 2").await?;
    for seconds in [0, 400] {
        sleep(Duration::from_secs(seconds)).await;
        ensure!(run(&cluster, "SELECT n FROM t ORDER BY n").await? == json!([[1], [3]]));
    }
    Ok(())
}

async fn timed() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t AS SELECT 1 AS k").await?;
    run(&cluster, "ALTER TABLE t ADD made TIMESTAMP NOT NULL DEFAULT now()").await?;
    let first = run(&cluster, "SELECT made FROM t").await?;
    sleep(Duration::from_secs(100)).await;
    let older = "SELECT made FROM t WHERE made < now() - INTERVAL '99 seconds'";
    ensure!(run(&cluster, older).await? == first);
    Ok(())
}

async fn own_rows() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t (k INT, n INT)").await?;
    let statements = [
        "INSERT INTO t VALUES (1, 1), (2, 2)",
        "ALTER TABLE t ADD q INT DEFAULT 5, ALTER n TYPE BIGINT USING n * 10",
        "DELETE FROM t WHERE k = 1",
    ];
    Open::with(&cluster, &statements).await?.commit().await?;
    ensure!(run(&cluster, "SELECT * FROM t").await? == json!([[2, 20, 5]]));
    Ok(())
}

async fn stamped() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t (k INT)").await?;
    run(&cluster, "ALTER TABLE t ADD q INT DEFAULT 5").await?;
    cluster.save("t", "p", 0, "k,q,.dropped.3.\n1,6,").await?;
    ensure!(run(&cluster, "SELECT * FROM t").await? == json!([[1, 6]]));
    Ok(())
}

async fn chained() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    run(&cluster, "CREATE TABLE t (n INT)").await?;
    for seq in 0..20 {
        cluster.save("t", "p", seq, "n\n0").await?;
        run(&cluster, "ALTER TABLE t ALTER n TYPE BIGINT USING n + 1").await?;
    }
    ensure!(run(&cluster, "SELECT min(n), max(n) FROM t").await? == json!([[1, 20]]));
    // Each of these doubles the expression, until one is refused and leaves the table as it was.
    let double = "ALTER TABLE t ALTER n TYPE BIGINT USING n + n";
    let mut least = 1;
    while cluster.ask(double, None).await.is_ok() {
        least *= 2;
        ensure!(least < 1 << 12);
    }
    ensure!(run(&cluster, "SELECT min(n) FROM t").await? == json!([[least]]));
    Ok(())
}
