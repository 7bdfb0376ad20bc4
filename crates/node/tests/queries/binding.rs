//! A plan that is kept serves another text only where planning that text would give the same.

use anyhow::{Result, ensure};
use futures::FutureExt;
use serde_json::json;
use tallyfold_model::{Code, Rights};
use tallyfold_query::QueryRequest;

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("bound_statements_do_what_planned_ones_do", || like_planned().boxed_local()),
    ("a_kept_plan_gives_no_rights", || rights().boxed_local()),
];

const SETUP: Setup = Setup { name: "binding", nodes: 1, sites: 1, tune: |_| {} };

/// One cluster keeps plans, and the other is told not to.
async fn like_planned() -> Result<()> {
    let clusters = [Cluster::start(&SETUP).await, Cluster::start(&SETUP).await];
    let numbers =
        ["1", "22", "0.5", "3.", ".25", "1.2.3", "1e2", "-4", "99999999999", "'7'", "", "5"];
    let texts =
        ["'a'", "'b1'", "''", "'it''s'", "'a\\'", "'a', 'b'", "'é\n'", "'1' || '2'", "NULL", "'c'"];
    let mut statements = Vec::new();
    for change in [
        "CREATE TABLE t1 (k INT, v DECIMAL(9,2), s TEXT)",
        "CREATE TABLE t2 (v DECIMAL(9,2), k BIGINT PRIMARY KEY, s TEXT)",
        "ALTER TABLE t1 RENAME TO t3",
        "ALTER TABLE t2 RENAME TO t1",
        "ALTER TABLE t3 ALTER k TYPE TEXT",
    ] {
        statements.push(change.to_owned());
        for (table, (k, s)) in
            ["t1", "t2", "t3"].into_iter().cycle().zip(numbers.iter().cycle().zip(texts.repeat(4)))
        {
            statements.push(format!("INSERT INTO {table} VALUES ({k}, 1, {s})"));
            statements.push(format!("INSERT INTO t1 VALUES (2, {k}, {s}) ON CONFLICT DO NOTHING"));
            statements.push(format!("SELECT count(*), sum(v) FROM t1 WHERE k = {k}"));
            statements
                .push(format!("SELECT k, v FROM {table} WHERE s = {s} ORDER BY 1, 2 LIMIT {k}"));
        }
    }
    for sql in statements {
        let mut outcomes = Vec::new();
        for (cluster, cache) in clusters.iter().zip([true, false]) {
            let reply = cluster.put(QueryRequest { cache, ..QueryRequest::new(&sql) }).await;
            outcomes.push(reply.map(|it| json!(it.rows)).map_err(|it| it.message));
        }
        ensure!(outcomes[0] == outcomes[1], "{sql}: {outcomes:?}");
    }
    Ok(())
}

async fn rights() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (k INT)", None).await?;
    for sql in ["INSERT INTO t VALUES (#)", "SELECT count(*) FROM t WHERE k = #"] {
        let with = |k| QueryRequest::new(sql.replace('#', k));
        cluster.put(with("1")).await?;
        let outcome =
            cluster.put(QueryRequest { rights: Rights::new(&[], None)?, ..with("2") }).await;
        ensure!(outcome.is_err_and(|it| it.code == Code::Forbidden), "{sql}");
    }
    let insert =
        QueryRequest { is_read_only: true, ..QueryRequest::new("INSERT INTO t VALUES (3)") };
    ensure!(cluster.put(insert).await.is_err_and(|it| it.code == Code::Forbidden));
    Ok(())
}
