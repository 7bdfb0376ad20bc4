//! Retentions that change, of a view and of its table, and what their folds must not break.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tallyfold_model::{Code, Shard, Span};
use tallyfold_node::{Caller, Writes};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::sleep;

use super::{ALL, KEY, METERS, SETUP, THREE, Twins, at, both};
use crate::cluster::{Cluster, Setup};

impl Twins {
    /// A table without a retention, and a view of it by day.
    async fn by_day(retention: &str) -> Result<Self> {
        let twins = Self { cluster: Cluster::start(&THREE).await };
        twins.ask("CREATE TABLE t (ts TIMESTAMP, age INT) WITH (time_column = 'ts')").await?;
        let view = format!(
            "CREATE MATERIALIZED VIEW v WITH (retention = '{retention}') AS \
             SELECT ts::date AS day, max(age) AS age FROM t GROUP BY 1"
        );
        twins.ask(&view).await.map(|_| twins)
    }

    /// Adds one batch, with rows of so many days ago.
    async fn add_aged(&self, ages: &[u32]) -> Result<()> {
        let row = |age| format!("(now() - interval '{age} days', {age})");
        let rows = Vec::from_iter(ages.iter().map(row)).join(", ");
        self.ask(&format!("INSERT INTO t VALUES {rows}")).await.map(drop)
    }

    async fn keep(&self, relation: &str, retention: &str) -> Result<()> {
        self.ask(&format!("ALTER {relation} SET (retention = '{retention}')")).await?;
        sleep(Duration::from_secs(20)).await;
        Ok(())
    }

    async fn expect_ages(&self, expected: Value) -> Result<()> {
        let ages = self.ask("SELECT age FROM v ORDER BY day").await?;
        ensure!(ages == expected, "{ages}");
        Ok(())
    }
}

pub async fn same_limit() -> Result<()> {
    let twins = Twins::by_day("forever").await?;
    for age in [100, 60] {
        twins.keep("TABLE t", "1 year").await?;
        twins.add_aged(&[age]).await?;
        twins.keep("TABLE t", "30 days").await?;
    }
    let ledger = &twins.cluster.ledger;
    let table = ledger.catalog().states_named("v").context("it has no states")?.id;
    let newest = ledger.newest().await?;
    let shard = Shard { table, partition: ledger.shards(table, newest)?[0].partition };
    let entries = ledger.entries(shard, Span::through(newest), 10).await?;
    ensure!(matches!(&entries[..], [a, b] if a.batch != b.batch), "{entries:?}");
    Ok(())
}

pub async fn lengthened() -> Result<()> {
    let twins = Twins::by_day("forever").await?;
    for age in [200, 60, 40, 1] {
        twins.add_aged(&[age]).await?;
    }
    twins.keep("TABLE t", "100 days").await?;
    twins.keep("MATERIALIZED VIEW v", "10 days").await?;
    twins.keep("MATERIALIZED VIEW v", "forever").await?;
    twins.keep("TABLE t", "30 days").await?;
    twins.expire_to(1).await?;
    twins.expect_ages(json!([[60], [40], [1]])).await
}

pub async fn too_late() -> Result<()> {
    let twins = Twins::by_day("forever").await?;
    twins.add_aged(&[200]).await?;
    twins.add_aged(&[300, 50]).await?;
    twins.keep("TABLE t", "100 days").await?;
    twins.keep("MATERIALIZED VIEW v", "150 days").await?;
    twins.keep("MATERIALIZED VIEW v", "160 days").await?;
    twins.refuses("ALTER MATERIALIZED VIEW v SET (retention = 'forever')", Code::Conflict).await?;
    twins.keep("TABLE t", "30 days").await?;
    twins.keep("MATERIALIZED VIEW v", "forever").await?;
    let backfill = "INSERT INTO t VALUES (now() - interval '250 days', 250), (now(), 0)";
    twins.refuses(backfill, Code::BadRow).await?;
    twins.add_aged(&[140, 1]).await?;
    twins.expect_ages(json!([[140], [50], [1]])).await
}

/// Old rows get past both refusals, since their transaction is open while the retention grows.
pub async fn unkeepable() -> Result<()> {
    let twins = Twins::by_day("forever").await?;
    twins.add_aged(&[200]).await?;
    twins.keep("TABLE t", "100 days").await?;
    twins.keep("MATERIALIZED VIEW v", "150 days").await?;
    let (cluster, mut writes) = (&twins.cluster, Writes::default());
    let backfill =
        "INSERT INTO t VALUES (now() - interval '250 days', 250), (now() - interval '50 days', 50)";
    cluster.put_in(0, &mut writes, QueryRequest::new(backfill)).await?;
    twins.ask("ALTER MATERIALIZED VIEW v SET (retention = 'forever')").await?;
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    twins.keep("TABLE t", "30 days").await?;
    twins.expect_ages(json!([[250], [50]])).await?;
    let problems = cluster.controller().status().await.problems.concat();
    ensure!(problems.contains("view \"v\"") && problems.contains("shorter"), "{problems}");
    twins.keep("MATERIALIZED VIEW v", "150 days").await?;
    twins.expire_to(0).await?;
    twins.expect_ages(json!([[50]])).await
}

pub async fn born_old() -> Result<()> {
    let twins = Twins::by_day("100 days").await?;
    twins.add_aged(&[200, 50]).await?;
    sleep(Duration::from_secs(5)).await;
    twins.keep("TABLE t", "30 days").await?;
    twins.expect_ages(json!([[50]])).await
}

pub async fn in_session() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.fill().await?;
    session_outlasts(&twins, twins.expire_to(0)).await
}

pub async fn partly_folded_in_session() -> Result<()> {
    let twins = Twins::start(&SETUP, KEY, METERS).await?;
    for meter in 0..6 {
        let rows =
            [-30, 600].map(|time| format!("district-{meter},{meter},{},1,230,1\n", at(time)));
        twins.save(&format!("c{meter}"), 0, &rows.concat()).await?;
    }
    let remove_the_rest = async {
        twins.expire_to(6).await?;
        twins.ask("TRUNCATE t").await?;
        // The batches are erased meanwhile.
        sleep(Duration::from_secs(20)).await;
        Ok(())
    };
    session_outlasts(&twins, remove_the_rest).await
}

/// A session that has read the view before a change gets no answer without one of its partitions afterwards.
async fn session_outlasts(twins: &Twins, change: impl Future<Output = Result<()>>) -> Result<()> {
    let (cluster, total) = (&twins.cluster, || QueryRequest::new("SELECT sum(n) FROM v"));
    let session = cluster.nth_front(0).ask(total(), Caller::plain("test")).await?.0.session;
    let (used, layout) = (cluster.partitions_of("t").await?, cluster.layout());
    change.await?;
    let mut used = used.values().map(|id| &layout.partitions[id]);
    let apart =
        used.find(|it| it.holders().all(|node| node.0 > 2)).context("all are on gateways")?;
    apart.holders().for_each(|node| cluster.kill(node));
    let partial = || QueryRequest { on_unreachable: OnUnreachable::Partial, ..total() };
    ensure!(!cluster.put(partial()).await?.missing.is_empty());
    let outcome = cluster.put(QueryRequest { session: Some(session), ..partial() }).await;
    ensure!(outcome.as_ref().is_err_and(|it| it.code == Code::WouldGoBackwards), "{outcome:?}");
    Ok(())
}

pub async fn large_group() -> Result<()> {
    const SMALL: Setup = Setup {
        tune: |it| (it.query.groups_budget_bytes, it.query.slice_bytes) = (1 << 20, 1 << 16),
        ..THREE
    };
    let select = "SELECT count(*) AS n, approx_quantile(volts, 0.5) AS median FROM {t}";
    // An `UPDATE` of all rows puts them into one snapshot.
    for (key, updated) in [("", "= 10"), (KEY, "= 10"), ("", ">= 10"), (KEY, ">= 10")] {
        let twins = Twins::start(&SMALL, key, select).await?;
        for first in (0..200_000).step_by(10_000) {
            let values = format!("generate_series({first}, {first} + 9999) AS n");
            twins
                .ask(&format!(
                    "INSERT INTO t (meter, ts, volts) SELECT n, '{}', n FROM {values}",
                    at(0)
                ))
                .await?;
        }
        twins.ask("DELETE FROM t WHERE meter < 10").await?;
        twins.ask(&format!("UPDATE t SET volts = volts - 10 WHERE meter {updated}")).await?;
        twins.expire_to(0).await?;
        let kept = twins.ask("SELECT n, abs(median - 100000) < 4000 FROM v").await?;
        ensure!(kept == json!([[199_990, true]]), "{kept}");
    }
    Ok(())
}

/// Each fold stores the first view's states, and then fails on the second view.
pub async fn abandoned() -> Result<()> {
    let twins = Twins::start(&SETUP, "", METERS).await?;
    twins.save("p", 0, &format!("5,1,{0},1,1,1\nQXZKWVJ,2,{0},1,1,1", at(-50))).await?;
    twins.add_view("w", "SELECT sum(district::INT) FROM {t}").await?;
    sleep(Duration::from_secs(20)).await;
    twins.run("DELETE FROM {t} WHERE meter = 2").await?;
    twins.expire_to(0).await?;
    sleep(Duration::from_secs(40)).await;
    let erasures = twins.cluster.controller().erasures().await;
    ensure!(erasures.iter().all(|it| it.done), "{erasures:?}");
    for (path, bytes) in twins.cluster.machines.iter().flat_map(|disk| disk.image().files) {
        ensure!(!bytes.windows(7).any(|it| it == b"QXZKWVJ"), "{path}");
    }
    Ok(())
}

pub async fn filled() -> Result<()> {
    let twins = Twins::start(&THREE, "", "SELECT meter, max(volts) FROM {t} GROUP BY 1").await?;
    twins.cluster.machines.iter().for_each(|it| it.set_capacity(Some(12 << 20)));
    sleep(Duration::from_secs(3)).await;
    let mut seqs = 0..;
    for rows in [20_000, 1000, 50] {
        for seq in seqs.by_ref() {
            let row = |nth| format!("{nth},{},{}\n", at(60), ((seq * rows + nth) as f64).sin());
            let csv = format!("meter,ts,volts\n{}", String::from_iter((0..rows).map(row)));
            if twins.cluster.save("t", "p", seq, &csv).await.is_err() {
                break;
            }
        }
    }
    ensure!(seqs.start > 10);
    sleep(Duration::from_secs(100)).await;
    twins.expire_to(0).await
}

pub async fn looked_back() -> Result<()> {
    let late = format!("INSERT INTO t (meter, ts) VALUES (99, '{}')", at(-3));
    for (key, change) in [("", &*late), (KEY, &late), ("", "DELETE FROM t WHERE meter = 1")] {
        let twins = Twins::start(&SETUP, key, METERS).await?;
        twins.fill().await?;
        let then = twins.cluster.ask(&both(ALL)[0], None).await?;
        let again = async |sql: &str| {
            let reply = twins.cluster.ask(sql, Some(then.snapshot)).await;
            reply.map(|it| (it.snapshot, it.rows)).map_err(|error| error.code)
        };
        let twice =
            "SELECT sum(n) FROM v WHERE n <= (SELECT max(n) FROM v) GROUP BY ROLLUP (n) ORDER BY 1";
        let of_twice = again(twice).await;
        twins.save("p", 0, &format!("district-0,1,{},1,1,1", at(1000))).await?;
        twins.expire_to(200).await?;
        ensure!(of_twice.is_ok() && again(twice).await == of_twice);
        ensure!(again(&both(ALL)[0]).await == Ok((then.snapshot, then.rows.clone())));
        let with_table = "SELECT sum(n)::BIGINT FROM v UNION ALL SELECT count(*) FROM t";
        ensure!(again(with_table).await == Err(Code::Expired));
        twins.ask(change).await?;
        twins.expire_to(1).await?;
        ensure!(again(&both(ALL)[0]).await == Err(Code::Expired), "{change}");
    }
    Ok(())
}
