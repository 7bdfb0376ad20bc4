//! A removal takes the rows that its statement saw, and no others.

use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::join_all, poll};
use serde_json::{Value, json};
use tallyfold_model::{BatchId, Code, Snapshot};
use tallyfold_net::Weather;
use tallyfold_node::{Caller, Writes};
use tallyfold_query::{OnUnreachable, QueryRequest};
use tokio::time::{Duration, sleep, timeout};

use crate::{
    Story,
    cluster::{Cluster, Setup, catch_up},
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_delete_spares_the_batches_after_its_count", || later_batches().boxed_local()),
    ("a_second_delete_counts_what_the_first_has_spared", || second_delete().boxed_local()),
    ("a_second_delete_follows_one_with_many_conditions", || many_conditions().boxed_local()),
    ("a_row_is_counted_by_one_delete", || rivals().boxed_local()),
    ("a_delete_is_never_counted_in_part", || partial().boxed_local()),
    ("a_truncation_takes_no_batch_that_came_after_its_answer", || truncation().boxed_local()),
    ("a_purge_takes_no_table_that_was_dropped_or_brought_back_since", || purge().boxed_local()),
    ("a_purge_that_is_held_up_takes_no_table_that_is_back", || held_up_purge().boxed_local()),
    ("an_insert_meets_a_purge_as_a_rival", || purged_insert().boxed_local()),
    ("reloads_that_share_a_tick_leave_one_load", || reloads().boxed_local()),
    ("a_write_does_not_follow_a_rename", || renamed().boxed_local()),
    ("an_insert_takes_no_identity_that_is_taken", || identities().boxed_local()),
    ("too_many_deletions_are_refused_for_certain", || too_many().boxed_local()),
    ("a_few_waiting_deletions_stop_no_transaction", || few_and_many().boxed_local()),
    ("a_fetch_after_a_delete_does_not_write_out_added_columns", || added_columns().boxed_local()),
    ("a_refusal_is_certain_while_other_requests_are_resent", || beside_resends().boxed_local()),
    ("a_retraction_takes_the_updated_rows_of_its_batch", || updated_batches().boxed_local()),
    ("equal_rows_of_two_batches_are_retracted_apart", || equal_rows().boxed_local()),
    ("a_row_is_retracted_wherever_its_time_has_been_moved", || moved_times().boxed_local()),
    ("millions_of_updated_rows_keep_their_batches", || many_copies().boxed_local()),
    ("rows_that_one_search_cannot_report_are_traced_too", || many_pairs().boxed_local()),
    ("no_retraction_revives_a_row_that_breaks_a_valid_check", || revivals().boxed_local()),
    ("a_commit_beside_a_new_type_fails_at_once", || retyped().boxed_local()),
    ("a_view_of_another_schemas_table_fails_no_migration", || other_schema().boxed_local()),
    ("no_updated_row_outlasts_a_retraction_beside_it", || racing_updates().boxed_local()),
];

pub const SMALL: Setup = Setup {
    name: "removals",
    nodes: 3,
    sites: 3,
    tune: |it| {
        it.store.segment_batches = 3;
        it.ledger.epoch_batches = 2;
        it.ingest.erase_within = Duration::from_secs(300);
    },
};
const WIDE: Setup = Setup { name: "wide", nodes: 12, sites: 3, tune: |_| {} };

/// An open transaction at the first gateway.
pub struct Open<'a>(&'a Cluster, Writes);

impl<'a> Open<'a> {
    pub async fn with(cluster: &'a Cluster, statements: &[&str]) -> Result<Self> {
        let mut open = Self(cluster, Writes::default());
        for sql in statements {
            open.run(sql).await?;
        }
        Ok(open)
    }

    pub async fn run(&mut self, sql: &str) -> tallyfold_model::Result<Option<u64>> {
        let querying =
            self.0.nth_front(0).ask_in(&mut self.1, QueryRequest::new(sql), Caller::plain("test"));
        Ok(querying.await?.0.rows_affected)
    }

    pub async fn commit(self) -> tallyfold_model::Result<Snapshot> {
        self.0.nth_front(0).commit(self.1, &QueryRequest::new("COMMIT")).await
    }

    pub async fn meets_a_rival(self) -> bool {
        self.commit().await.is_err_and(|error| error.code == Code::SerializationFailure)
    }
}

async fn with_rows(csv: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (k INT, n INT) WITH (cluster_by = 'k')", None).await?;
    cluster.save("t", "p", 0, &format!("k,n\n{csv}")).await?;
    Ok(cluster)
}

async fn expect(cluster: &Cluster, numbers: Value) -> Result<()> {
    let rows = cluster.ask("SELECT n FROM t ORDER BY n", None).await?.rows;
    ensure!(json!(rows.concat()) == numbers, "{rows:?} is not {numbers}");
    Ok(())
}

async fn later_batches() -> Result<()> {
    let cluster = with_rows("1,1\n2,2").await?;
    cluster.ask("CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t", None).await?;
    let mut open = Open::with(&cluster, &[]).await?;
    ensure!(
        open.run("DELETE FROM t WHERE length(lpad('', n, '0')) > 0 AND k = 1").await? == Some(1)
    );
    cluster.save("t", "p", 1, "k,n\n1,3").await?;
    cluster.save("t", "p", 2, "k,n\n1,2000000000").await?;
    open.commit().await?;
    // First from the log, then from a segment, and then once the removed row has been erased.
    for seconds in [0, 60, 400] {
        sleep(Duration::from_secs(seconds)).await;
        expect(&cluster, json!([2, 3, 2_000_000_000])).await?;
        ensure!(cluster.ask("SELECT * FROM v", None).await?.rows[0][0] == 2_000_000_005);
        let later = BatchId { producer: "p".into(), seq: 1 };
        let turn = &mut Default::default();
        ensure!(cluster.nth_front(1).fetcher.fetch("t", &later, None, turn).await?.num_rows() == 1);
    }

    let open = Open::with(&cluster, &["DELETE FROM t"]).await?;
    cluster.save("t", "p", 3, "k,n\n1,4").await?;
    open.commit().await?;
    for seconds in [0, 400] {
        sleep(Duration::from_secs(seconds)).await;
        expect(&cluster, json!([4])).await?;
        ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows[0][0] == 1);
    }
    cluster.ask("DELETE FROM t", None).await?;
    ensure!(cluster.partitions_of("t").await?.is_empty());
    Ok(())
}

async fn second_delete() -> Result<()> {
    let cluster = with_rows("1,0\n1,1\n1,2\n1,3\n1,9").await?;
    let mut open = Open::with(&cluster, &[]).await?;
    ensure!(open.run("DELETE FROM t WHERE n <> 0 AND 2 / n > 0").await? == Some(2));
    cluster.save("t", "p", 1, "k,n\n1,1\n1,2\n1,3\n1,8").await?;
    ensure!(open.run("DELETE FROM t WHERE n IN (2, 3)").await? == Some(3));
    cluster.save("t", "p", 2, "k,n\n1,1\n1,3\n1,7").await?;
    ensure!(open.run("DELETE FROM t WHERE n < 5").await? == Some(4));
    cluster.save("t", "p", 3, "k,n\n1,1").await?;
    open.commit().await?;
    expect(&cluster, json!([1, 7, 8, 9])).await?;

    let mut open = Open::with(&cluster, &["DELETE FROM t", "SELECT * FROM t"]).await?;
    cluster.save("t", "p", 4, "k,n\n1,5\n1,6").await?;
    ensure!(
        open.run("SELECT * FROM t").await.is_err_and(|it| it.code == Code::SerializationFailure)
    );
    ensure!(open.run("DELETE FROM t WHERE n <> 6").await? == Some(1));
    open.commit().await?;
    expect(&cluster, json!([6])).await
}

async fn many_conditions() -> Result<()> {
    let cluster = with_rows("1,1\n1,2").await?;
    let conditions = Vec::from_iter((3..60).map(|divisor| format!("n % {divisor} = 1")));
    let mut open = Open::with(&cluster, &[]).await?;
    ensure!(
        open.run(&format!("DELETE FROM t WHERE {}", conditions.join(" AND "))).await? == Some(1)
    );
    ensure!(open.run("DELETE FROM t WHERE n > 0").await? == Some(1));
    Ok(())
}

async fn rivals() -> Result<()> {
    let cluster = with_rows("1,1\n2,2\n3,3\n4,4").await?;
    let same_row = Open::with(&cluster, &["DELETE FROM t WHERE n = 1"]).await?;
    let other_key = Open::with(&cluster, &["DELETE FROM t WHERE k = 2"]).await?;
    cluster.save("t", "p", 1, "k,n\n1,5\n2,6").await?;
    cluster.ask("DELETE FROM t WHERE k = 1", None).await?;
    ensure!(same_row.meets_a_rival().await);
    other_key.commit().await?;
    cluster.save("t", "p", 2, "k,n\n1,7\n2,8").await?;
    for seconds in [0, 60] {
        sleep(Duration::from_secs(seconds)).await;
        expect(&cluster, json!([3, 4, 6, 7, 8])).await?;
    }

    let delete = async |nth| {
        let query = QueryRequest::new("DELETE FROM t WHERE n = 3");
        cluster.nth_front(nth).ask(query, Caller::plain("test")).await
    };
    let mut counted = 0;
    for outcome in join_all((0..6).map(delete)).await {
        counted += outcome?.0.rows_affected.context("a DELETE has a count")?;
    }
    ensure!(counted == 1);
    Ok(())
}

async fn partial() -> Result<()> {
    let cluster = Cluster::start(&WIDE).await;
    cluster.ask("CREATE TABLE t (n INT) WITH (placement = 'scattered')", None).await?;
    for seq in 0..16 {
        cluster.save("t", "p", seq, "n\n1").await?;
    }
    let layout = cluster.layout();
    let apart = layout.partitions.values().find(|it| it.holders().all(|node| node.0 > 2));
    apart.context("every partition is on a gateway")?.holders().for_each(|it| cluster.kill(it));
    let delete = QueryRequest::new("DELETE FROM t WHERE n = 1");
    let outcome =
        cluster.put(QueryRequest { on_unreachable: OnUnreachable::Partial, ..delete }).await;
    ensure!(outcome.is_err_and(|error| error.code == Code::Unavailable));
    Ok(())
}

async fn truncation() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let create = "CREATE TABLE t (k INT, n INT)";
    let ways: [(&[&str], &[&str]); 4] = [
        (&["TRUNCATE t"], &[]),
        (&["DROP TABLE t PURGE"], &[]),
        (&["DROP TABLE t"], &[create]),
        (&["ALTER TABLE t RENAME TO old", create], &["DROP TABLE old"]),
    ];
    for (seq, (before, after)) in (2..).zip(ways) {
        let mut open = Open::with(&cluster, before).await?;
        cluster.save("t", "p", seq, &format!("k,n\n1,{seq}")).await?;
        for sql in after {
            open.run(sql).await?;
        }
        ensure!(open.meets_a_rival().await, "{before:?}");
    }
    expect(&cluster, json!([1, 2, 3, 4, 5])).await?;

    let open = Open::with(&cluster, &["DROP TABLE t"]).await?;
    cluster.save("t", "p", 6, "k,n\n1,6").await?;
    open.commit().await?;
    cluster.ask("UNDROP TABLE t", None).await?;
    expect(&cluster, json!([1, 2, 3, 4, 5, 6])).await
}

async fn purge() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let purge = ["DROP TABLE t PURGE"];
    let rival = async |sql| cluster.put_at(1, QueryRequest::new(sql)).await;
    let open = Open::with(&cluster, &purge).await?;
    cluster.save("t", "p", 1, "k,n\n1,2").await?;
    rival("DROP TABLE t").await?;
    ensure!(open.meets_a_rival().await, "it has gained a batch, and was dropped");

    let open = Open::with(&cluster, &purge).await?;
    rival("UNDROP TABLE t").await?;
    cluster.save("t", "p", 2, "k,n\n1,3").await?;
    rival("DROP TABLE t").await?;
    ensure!(open.meets_a_rival().await, "it was back for long enough to gain a batch");

    let open = Open::with(&cluster, &purge).await?;
    rival("UNDROP TABLE t").await?;
    ensure!(open.meets_a_rival().await, "it is back");
    expect(&cluster, json!([1, 2, 3])).await?;

    rival("DROP TABLE t").await?;
    Open::with(&cluster, &purge).await?.commit().await?;
    ensure!(rival("UNDROP TABLE t").await.is_err_and(|error| error.code == Code::UnknownTable));
    Ok(())
}

async fn held_up_purge() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let run = async |statements: &[&str]| {
        for sql in statements {
            cluster.put_at(1, QueryRequest::new(*sql)).await?;
        }
        anyhow::Ok(())
    };
    let (drop, undrop) = ("DROP TABLE t", "UNDROP TABLE t");
    let view = "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t";
    let (take_name, free_name) = ("CREATE TABLE v (n INT)", "DROP TABLE v PURGE");
    let ways: [(&[&str], &[&str]); 3] = [
        (&[drop], &[undrop]),
        (&[], &[drop, undrop]),
        (&[view, drop, take_name], &[free_name, undrop]),
    ];
    for (before, meanwhile) in ways {
        run(before).await?;
        let statements =
            ["DROP TABLE t PURGE", "CREATE TABLE u (n INT)", "INSERT INTO u VALUES (1)"];
        let mut committing = pin!(Open::with(&cluster, &statements).await?.meets_a_rival());
        // The commit is left alone once it has reserved a table for its rows.
        let tables = || cluster.ledger.catalog().tables.len();
        let unreserved = tables();
        while tables() == unreserved {
            ensure!(poll!(&mut committing).is_pending());
            sleep(Duration::from_millis(1)).await;
        }
        run(meanwhile).await?;
        ensure!(committing.await, "{meanwhile:?}");
        expect(&cluster, json!([1])).await?;
    }

    // Without a rival it commits, whoever has the names by now.
    run(&[drop, take_name, "CREATE TABLE t (n INT)", drop]).await?;
    Open::with(&cluster, &["DROP TABLE t PURGE"; 2]).await?.commit().await?;
    ensure!(run(&[undrop]).await.is_err());

    // Nor does it fail a transaction that has brought the table back and read it.
    run(&["CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)", drop]).await?;
    let mut open = Open::with(&cluster, &[undrop, "DROP TABLE t PURGE"]).await?;
    let catalog = cluster.ledger.catalog();
    let table = catalog.dropped_table("t").context("it is dropped")?;
    open.1.require_unchanged(table, cluster.ledger.newest().await?)?;
    open.commit().await?;
    ensure!(run(&[undrop]).await.is_err());
    Ok(())
}

async fn purged_insert() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let open = Open::with(&cluster, &["INSERT INTO t VALUES (1, 2)"]).await?;
    cluster.put_at(1, QueryRequest::new("DROP TABLE t PURGE")).await?;
    let outcome = open.commit().await.map_err(|error| error.code);
    ensure!(outcome == Err(Code::SerializationFailure), "{outcome:?}");
    Ok(())
}

async fn reloads() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let mut loads = Vec::new();
    for _ in 0..6 {
        loads.push(Open::with(&cluster, &["TRUNCATE t", "INSERT INTO t VALUES (1, 2)"]).await?);
    }
    join_all(loads.into_iter().map(Open::commit)).await;
    expect(&cluster, json!([2])).await
}

async fn renamed() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let insert = "INSERT INTO t VALUES (2, 2)";
    for write in ["DROP TABLE t PURGE", "DROP TABLE t", "TRUNCATE t", "DELETE FROM t", insert] {
        let open = Open::with(&cluster, &[write]).await?;
        cluster.ask("ALTER TABLE t RENAME TO published", None).await?;
        ensure!(open.meets_a_rival().await, "{write}");
        cluster.ask("ALTER TABLE published RENAME TO t", None).await?;
    }
    cluster.ask("CREATE VIEW v AS SELECT 1", None).await?;
    let open = Open::with(&cluster, &["DROP VIEW v"]).await?;
    Open::with(&cluster, &["DROP VIEW v", "CREATE VIEW v AS SELECT 2"]).await?.commit().await?;
    ensure!(open.meets_a_rival().await, "another view has taken the name");
    Open::with(&cluster, &["CREATE VIEW w AS SELECT 3", "DROP VIEW w"]).await?.commit().await?;

    let own = [insert, "ALTER TABLE t RENAME TO u", "DROP TABLE u", "UNDROP TABLE u"];
    Open::with(&cluster, &own).await?.commit().await?;
    cluster.ask("ALTER TABLE u RENAME TO t", None).await?;
    expect(&cluster, json!([1, 2])).await
}

async fn identities() -> Result<()> {
    let cluster = with_rows("1,0").await?;
    let insert = async |table: &str| {
        cluster.put_at(0, QueryRequest::new(format!("INSERT INTO {table} VALUES (1, 1)"))).await
    };
    insert("t").await?;
    let (producer, _) = cluster.partitions_of("t").await?.into_keys().last().context("no batch")?;
    // The identities that the gateway would use next are sealed by the time that it does.
    cluster.ask("CREATE TABLE restored (k INT, n INT)", None).await?;
    for seq in 1..9 {
        for (table, seq) in [("t", seq + 1), ("restored", seq)] {
            let batch = BatchId { producer: producer.clone(), seq };
            crate::lost_rewrites::restore_row(&cluster, table, batch, [1, 1]).await?;
        }
    }
    catch_up().await;
    for (table, batches) in [("t", 11), ("restored", 9)] {
        insert(table).await?;
        ensure!(cluster.partitions_of(table).await?.len() == batches, "{table}");
    }
    Ok(())
}

async fn too_many() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let first = Open::with(&cluster, &["TRUNCATE t"; 33]).await?;
    let commits = (0..32).map(|_| Open(&cluster, first.1.clone()).commit());
    let refusals = join_all(commits).await.into_iter().filter_map(Result::err);
    let codes = Vec::from_iter(refusals.map(|error| error.code));
    ensure!(codes == [Code::Overloaded], "{codes:?}");
    Ok(())
}

async fn few_and_many() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    for removals in [250, 800] {
        Open::with(&cluster, &vec!["TRUNCATE t"; removals]).await?.commit().await?;
    }
    catch_up().await;
    cluster.ask("TRUNCATE t", None).await?;
    Ok(())
}

async fn added_columns() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE wide (n INT)", None).await?;
    let lines = String::from_iter((0..1000).map(|n| format!("\n{n}")));
    cluster.save("wide", "p", 1, &format!("n{lines}")).await?;
    cluster.ask("ALTER TABLE wide ADD COLUMN later BIGINT", None).await?;
    cluster.ask("DELETE FROM wide WHERE n >= 3", None).await?;
    let batch = BatchId { producer: "p".into(), seq: 1 };
    let rows =
        cluster.nth_front(0).fetcher.fetch("wide", &batch, None, &mut Default::default()).await?;
    // It is still a part of the NULLs that were never touched, and so take no memory.
    ensure!(rows.num_rows() == 3 && rows.column(1).get_buffer_memory_size() >= 8000);
    Ok(())
}

async fn beside_resends() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    let delay = Duration::from_millis(15);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    cluster.machines.iter().for_each(|machine| machine.slow_disk(Duration::from_secs(3)));
    let unknown = BatchId { producer: "p".into(), seq: 9 };
    let is_always_refused = async {
        loop {
            let refusal = cluster.intake(0).retract("t", &unknown).await.err();
            ensure!(refusal.as_ref().is_some_and(|it| !it.code.is_retryable()), "{refusal:?}");
        }
    };
    tokio::select! {
        biased;
        failure = is_always_refused => failure,
        _ = timeout(Duration::from_secs(3), cluster.put_at(0, QueryRequest::new("TRUNCATE t"))) => Ok(()),
    }
}

pub async fn retract(cluster: &Cluster, seq: u64) -> Option<Code> {
    let batch = BatchId { producer: "p".into(), seq };
    cluster.intake(1).retract("t", &batch).await.err().map(|error| error.code)
}

async fn updated_batches() -> Result<()> {
    let cluster = with_rows("1,1\n2,2").await?;
    for seq in 1..=3 {
        cluster.save("t", "p", seq, &format!("k,n\n1,{seq}1\n2,{seq}2\n3,{seq}3")).await?;
    }
    cluster.ask("DELETE FROM t WHERE k = 3", None).await?;
    cluster.ask("UPDATE t SET n = n + 100 WHERE k = 1", None).await?;
    ensure!(retract(&cluster, 0).await.is_none());
    expect(&cluster, json!([12, 22, 32, 111, 121, 131])).await?;
    let update = "UPDATE t SET n = n + 100 WHERE k = 1";
    let statements = ["INSERT INTO t VALUES (1, 0)", update, update];
    Open::with(&cluster, &statements).await?.commit().await?;
    // The old rows have been erased by now, and the batches sealed.
    sleep(Duration::from_secs(400)).await;
    ensure!(retract(&cluster, 1).await.is_none());
    expect(&cluster, json!([22, 32, 200, 321, 331])).await?;
    cluster.save("t", "p", 4, "k,n\n4,4").await?;
    cluster.ask("DELETE FROM t WHERE k = 4", None).await?;
    cluster.ask("ALTER TABLE t ALTER n TYPE BIGINT", None).await?;
    ensure!(retract(&cluster, 2).await.is_none() && retract(&cluster, 4).await.is_none());
    expect(&cluster, json!([32, 200, 331])).await
}

async fn equal_rows() -> Result<()> {
    let cluster = with_rows("1,1").await?;
    cluster.save("t", "p", 1, &format!("k,n\n{}", "1,1\n".repeat(5000))).await?;
    cluster.save("t", "q", 0, "k,n\n1,1\n1,1").await?;
    cluster.ask("UPDATE t SET n = 2", None).await?;
    ensure!(retract(&cluster, 1).await.is_none());
    expect(&cluster, json!([2, 2, 2])).await?;
    cluster.ask("UPDATE t SET n = 3", None).await?;
    ensure!(retract(&cluster, 0).await.is_none());
    expect(&cluster, json!([3, 3])).await
}

async fn moved_times() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (day DATE, n INT) WITH (time_column = 'day')", None).await?;
    cluster.save("t", "p", 0, "day,n\n2026-01-01,1").await?;
    cluster.save("t", "p", 1, "day,n\n2026-02-01,2").await?;
    for day in ["'2026-02-01'", "NULL", "'2026-03-01'", "'2026-04-01'"] {
        cluster.ask(&format!("UPDATE t SET day = {day}"), None).await?;
    }
    ensure!(retract(&cluster, 0).await.is_none());
    expect(&cluster, json!([2])).await
}

async fn many_copies() -> Result<()> {
    let cluster = with_rows(&"1,1\n".repeat((1 << 21) + 1)).await?;
    cluster.save("t", "p", 1, "k,n\n2,2").await?;
    // The first has to search for the batches, and the second fetches them.
    cluster.ask("UPDATE t SET n = 1 WHERE k <= (SELECT max(k) FROM t)", None).await?;
    cluster.ask("UPDATE t SET n = n + k", None).await?;
    ensure!(retract(&cluster, 0).await.is_none());
    expect(&cluster, json!([3])).await?;
    ensure!(retract(&cluster, 1).await.is_none());
    expect(&cluster, json!([])).await
}

/// Five batches have the same 2^18 rows, which are more pairs of a row and a batch than a worker reports.
async fn many_pairs() -> Result<()> {
    let rows = String::from_iter((0..1 << 18).map(|n| format!("1,{n}\n")));
    let cluster = with_rows(&rows).await?;
    for seq in 0..4 {
        cluster.save("t", "p", 10 + seq, &format!("k,n\n{rows}")).await?;
    }
    cluster.save("t", "p", 1, "k,n\n2,2").await?;
    cluster.ask("UPDATE t SET n = 3 WHERE k = 2", None).await?;
    cluster.ask("UPDATE t SET n = 5 FROM (SELECT 1 AS k) s WHERE t.k = s.k", None).await?;
    // First while the old rows are only hidden, and then once they have been erased.
    for (seconds, seq) in [(0, 0), (400, 10)] {
        sleep(Duration::from_secs(seconds)).await;
        ensure!(retract(&cluster, seq).await.is_none());
    }
    ensure!(retract(&cluster, 1).await.is_none());
    ensure!(cluster.ask("SELECT min(n), count(*) FROM t", None).await?.rows == [[5, 3 << 18]]);
    Ok(())
}

async fn racing_updates() -> Result<()> {
    let cluster = with_rows("0,0").await?;
    for seq in 1..=30 {
        cluster.save("t", "p", seq, &format!("k,n\n{seq},0")).await?;
        cluster.ask("UPDATE t SET n = n + 1 WHERE k = 0", None).await?;
        let update = format!("UPDATE t SET n = 1 WHERE k = {seq}");
        let retracting = sleep(Duration::from_millis(seq * seq)).then(|()| retract(&cluster, seq));
        let (updated, refusal) = tokio::join!(cluster.ask(&update, None), retracting);
        updated?;
        let left = cluster.ask(&format!("SELECT count(*) FROM t WHERE k = {seq}"), None).await?;
        ensure!(left.rows == [[0]] && refusal.is_none(), "{seq}: {refusal:?}");
    }
    Ok(())
}

async fn revivals() -> Result<()> {
    const CHECK: &str = "ALTER TABLE t ADD CONSTRAINT positive CHECK (n > 0)";
    let with_flaw = async || -> Result<Cluster> {
        let cluster = Cluster::start(&SMALL).await;
        cluster.ask("CREATE TABLE t (k INT PRIMARY KEY, n INT)", None).await?;
        cluster.save("t", "p", 0, "k,n\n1,-5").await?;
        Ok(cluster)
    };
    let cluster = with_flaw().await?;
    cluster.save("t", "p", 1, "k,n\n1,5").await?;
    cluster.ask(&format!("{CHECK} NOT VALID"), None).await?;
    let validating = Open::with(&cluster, &["ALTER TABLE t VALIDATE CONSTRAINT positive"]).await?;
    ensure!(retract(&cluster, 1).await.is_none() && validating.meets_a_rival().await);

    // A check from before version 11 has barred nothing, like one that is `NOT VALID`.
    cluster.save("t", "p", 2, "k,n\n2,5").await?;
    cluster.nth_front(0).bar_revivals_of_flaws(None, Duration::MAX).await;
    ensure!(retract(&cluster, 2).await.is_none());
    cluster.save("t", "p", 3, "k,n\n1,5").await?;
    cluster.nth_front(0).bar_revivals_of_flaws(None, Duration::MAX).await;
    ensure!(retract(&cluster, 3).await == Some(Code::Conflict));

    let cluster = with_flaw().await?;
    cluster.save("t", "p", 1, "k,n\n1,5").await?;
    for sql in [&format!("{CHECK} NOT VALID"), "DROP TABLE t"] {
        cluster.ask(sql, None).await?;
    }
    cluster.nth_front(0).bar_revivals_of_flaws(None, Duration::MAX).await;
    cluster.ask("UNDROP TABLE t", None).await?;
    ensure!(retract(&cluster, 1).await == Some(Code::Conflict));

    let cluster = with_flaw().await?;
    let at = Open::with(&cluster, &["UPDATE t SET n = 5", CHECK]).await?.commit().await?;
    cluster.ledger.reached(at).await;
    let table = cluster.ledger.catalog().table("t")?.id;
    ensure!(cluster.ledger.head().retractions_barred(table) == Some(at));
    Ok(())
}

async fn retyped() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    for (own, rival) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let run = |sql: &str| cluster.put_at(rival, QueryRequest::new(sql));
        run("CREATE TABLE t AS SELECT k::INT AS k, k / 3 AS n FROM generate_series(1, 3) k")
            .await?;
        let (front, mut writes) = (cluster.nth_front(own), Writes::default());
        let delete = QueryRequest::new("DELETE FROM t WHERE n = 0 AND k > 0");
        front.ask_in(&mut writes, delete, Caller::plain("test")).await?;
        run("UPDATE t SET n = 1 WHERE k = 1").await?;
        run("ALTER TABLE t ALTER n TYPE DECIMAL(20, 0)").await?;
        let outcome = front.commit(writes, &QueryRequest::new("COMMIT")).await;
        ensure!(
            outcome.as_ref().is_err_and(|it| it.code == Code::SerializationFailure),
            "{outcome:?}"
        );
        run("DROP TABLE t PURGE").await?;
    }
    Ok(())
}

async fn other_schema() -> Result<()> {
    let cluster = Cluster::start(&SMALL).await;
    for schema in ["prod", "dev"] {
        cluster.ask(&format!("CREATE SCHEMA {schema}"), None).await?;
        cluster.ask(&format!("CREATE TABLE {schema}.t (a INT, b INT)"), None).await?;
    }
    for (schema, column, conflicts) in [("dev", "a", false), ("prod", "b", true)] {
        let rename = format!("ALTER TABLE prod.t RENAME {column} TO new_{column}");
        let open = Open::with(&cluster, &[&rename]).await?;
        let view = format!("CREATE VIEW dev.{column} AS SELECT {column} FROM {schema}.t");
        cluster.ask(&view, None).await?;
        ensure!(open.meets_a_rival().await == conflicts, "{view}");
    }
    Ok(())
}
