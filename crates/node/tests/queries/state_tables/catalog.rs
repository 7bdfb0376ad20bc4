//! Altering and dropping views that have states, and their tables.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tallyfold_model::{Code, Right, Rights};
use tallyfold_node::Writes;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use super::{ALL, KEY, METERS, SETUP, Twins};

pub async fn altered() -> Result<()> {
    let twins = Twins::start(&SETUP, KEY, METERS).await?;
    twins.fill().await?;
    twins.expire_to(250).await?;
    twins.run("ALTER TABLE {t} RENAME kwh TO x, RENAME volts TO kwh, ADD COLUMN slot INT").await?;
    twins.ask("ALTER MATERIALIZED VIEW v RENAME TO w").await?;
    twins.ask("ALTER TABLE t RENAME TO u").await?;
    sleep(Duration::from_secs(10)).await;
    twins.ask("ALTER TABLE u RENAME TO t").await?;
    twins.ask("ALTER TABLE w RENAME TO v").await?;
    twins.agree(ALL).await?;
    twins.ask("ALTER TABLE t SET (retention = '1 day')").await?;
    twins.run("INSERT INTO {t} VALUES ('district-0', 1, '2027-01-01', 5, 6, 7, 8)").await?;
    twins.ask("ALTER TABLE t SET (retention = '1 second')").await?;
    twins.expire_to(0).await?;
    twins.agree(ALL).await
}

pub async fn redeclared() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    twins.run("ALTER TABLE {t} DROP COLUMN volts, ADD COLUMN due TIME").await?;
    twins.run("CREATE VIEW {reader} AS SELECT * FROM {v}").await?;
    twins.add_view("w", "SELECT e, count(*) FILTER (WHERE f IS NULL OR f > '08:00'), sum(d) FROM {t} AS it (a, b, c, d, e, f) GROUP BY 1").await?;
    twins.expire_to(250).await?;
    for sql in [
        "CREATE SCHEMA old",
        "ALTER TABLE t RENAME TO old.t",
        "ALTER MATERIALIZED VIEW v RENAME TO old.v",
        "CREATE MATERIALIZED VIEW old.rest WITH (retention = '1 day') AS SELECT count(*) FROM old.t",
        "DROP MATERIALIZED VIEW old.rest",
        "ALTER TABLE old.t RENAME TO public.t",
        "UNDROP MATERIALIZED VIEW old.rest",
    ] {
        twins.ask(sql).await?;
    }
    let rest = twins.ask("SELECT * FROM old.rest").await?;
    twins.expire_to(0).await?;
    ensure!(twins.ask("SELECT * FROM old.rest").await? == rest && rest != json!([[0]]));
    twins.agree("SELECT * FROM {w} ORDER BY 1").await?;
    twins.agree("SELECT * FROM {reader} ORDER BY 1, 2, 3").await
}

pub async fn dropped() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    let tables = || twins.cluster.ledger.catalog().tables.len();
    twins.fill().await?;
    twins.expire_to(250).await?;
    twins.ask("DROP MATERIALIZED VIEW v").await?;
    twins.refuses("SELECT * FROM v", Code::UnknownTable).await?;
    twins.ask("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t").await?;
    twins.run("ALTER TABLE {t} RENAME kwh TO energy").await?;
    twins.refuses("ALTER TABLE t DROP COLUMN energy", Code::BadSql).await?;
    twins.refuses("ALTER TABLE t ALTER energy TYPE FLOAT8", Code::BadSql).await?;
    twins.run("ALTER TABLE {t} DROP COLUMN volts").await?;
    twins.expire_to(150).await?;
    ensure!(twins.ask("SELECT * FROM v").await? == json!([[120]]));
    twins.refuses("UNDROP MATERIALIZED VIEW v", Code::AlreadyExists).await?;
    twins.ask("DROP MATERIALIZED VIEW v").await?;
    twins.ask("UNDROP MATERIALIZED VIEW v").await?;
    twins.agree(ALL).await?;

    twins.ask("DROP TABLE t").await?;
    sleep(Duration::from_secs(30)).await;
    twins.ask("UNDROP TABLE t").await?;
    twins.agree(ALL).await?;

    twins.ask("DROP MATERIALIZED VIEW v").await?;
    sleep(Duration::from_secs(105)).await;
    twins.refuses("UNDROP MATERIALIZED VIEW v", Code::UnknownTable).await?;
    ensure!(tables() == 2);
    for ending in [
        &["DROP MATERIALIZED VIEW v PURGE"][..],
        &["DROP MATERIALIZED VIEW v", "DROP MATERIALIZED VIEW v PURGE"],
        &["DROP TABLE t PURGE"],
    ] {
        twins
            .ask(
                "CREATE MATERIALIZED VIEW v WITH (retention = 'forever') AS SELECT count(*) FROM t",
            )
            .await?;
        for sql in ending {
            twins.ask(sql).await?;
        }
        twins.cluster.ledger.newest().await?;
        ensure!(
            twins.cluster.ledger.catalog().tables.values().all(|it| it.state_source().is_none()),
            "{ending:?}"
        );
    }
    Ok(())
}

pub async fn rights() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    twins.expire_to(250).await?;
    let ask = async |sql: &str, rights: &[Right], table: &str| {
        let rights = Rights::new(rights, Some([table.into()].into()))?;
        twins
            .cluster
            .put(QueryRequest { rights, ..QueryRequest::new(sql) })
            .await
            .map(|it| json!(it.rows))
    };
    ensure!(ask("SELECT sum(n)::INT FROM v", &[Right::Read], "t").await? == json!([[300]]));
    let states = twins.cluster.ledger.catalog().states_named("v").map(|it| it.id.0);
    let by_inner_name = format!("SELECT * FROM \"\u{2}states {}\"", states.unwrap_or_default());
    for (sql, table, code) in [
        ("SELECT * FROM v", "kept_t", Code::UnknownTable),
        (&by_inner_name, "kept_t", Code::UnknownTable),
        (&by_inner_name, "v", Code::UnknownTable),
        ("DELETE FROM v", "t", Code::Forbidden),
        ("DROP MATERIALIZED VIEW v PURGE", "t", Code::Forbidden),
        ("ALTER MATERIALIZED VIEW v SET (retention = '1 day')", "t", Code::Forbidden),
    ] {
        let outcome = ask(sql, &[Right::Read, Right::Write], table).await;
        ensure!(outcome.as_ref().is_err_and(|it| it.code == code), "{sql}: {outcome:?}");
    }
    ask("DELETE FROM v", &[Right::Read, Right::Remove], "t").await?;
    ensure!(twins.ask("SELECT sum(n)::INT FROM v").await? == json!([[240]]));
    Ok(())
}

pub async fn mistakes() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.ask("CREATE TABLE timeless (n INT)").await?;
    twins.ask("CREATE VIEW reader AS SELECT * FROM v").await?;
    let create = |rest| format!("CREATE MATERIALIZED VIEW w WITH {rest}");
    for (sql, code) in [
        (&*create("(retention = 'soon') AS SELECT count(*) FROM t"), Code::BadSql),
        (&create("(fillfactor = '7') AS SELECT count(*) FROM t"), Code::BadSql),
        (&create("(retention = '1 day') AS SELECT count(*) FROM timeless"), Code::Unsupported),
        (
            &create("(retention = '1 day') AS SELECT ts::time, count(*) FROM t GROUP BY 1"),
            Code::Unsupported,
        ),
        ("INSERT INTO v (meter) VALUES (1)", Code::Unsupported),
        ("UPDATE v SET meter = 1", Code::Unsupported),
        ("DELETE FROM v WHERE kwh > 1", Code::BadSql),
        ("DELETE FROM v RETURNING *", Code::Unsupported),
        ("ALTER MATERIALIZED VIEW v ADD COLUMN x INT", Code::Unsupported),
        ("DROP MATERIALIZED VIEW v PURGE", Code::Unsupported),
        ("ALTER TABLE t DROP COLUMN kwh CASCADE", Code::BadSql),
        ("ALTER TABLE t ALTER kwh TYPE FLOAT8", Code::BadSql),
        ("SELECT merged(kwh) FROM t", Code::BadSql),
        ("SELECT merged(kwh), count(*) FROM v", Code::BadSql),
        ("SELECT merged(kwh) FROM v WHERE n > 1", Code::BadSql),
        ("SELECT merged(kwh, 0.5) FROM v", Code::BadSql),
        ("SELECT merged(median, 2) FROM v", Code::BadSql),
        ("SELECT merged(kwh) OVER () FROM v", Code::BadSql),
    ] {
        twins.refuses(sql, code).await?;
    }
    ensure!(
        twins
            .cluster
            .save("v", "p", 0, "meter\n1")
            .await
            .is_err_and(|it| it.code == Code::UnknownTable)
    );

    let mut writes = Writes::default();
    for sql in [
        "CREATE TABLE u (ts TIMESTAMP) WITH (time_column = 'ts', retention = '5 seconds')",
        "CREATE MATERIALIZED VIEW w WITH (retention = '1 day') AS SELECT count(*) FROM u",
        "INSERT INTO u VALUES (now())",
        "SELECT * FROM w",
    ] {
        twins.cluster.put_in(0, &mut writes, QueryRequest::new(sql)).await?;
    }
    twins.cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    sleep(Duration::from_secs(10)).await;
    ensure!(twins.ask("SELECT (SELECT count(*) FROM u), * FROM w").await? == json!([[0, 1]]));
    Ok(())
}
