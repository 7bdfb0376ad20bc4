//! Streamed rows under stress: replicas that die in the middle, clients that dawdle or go away, and
//! keys that roam.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use arrow::{array::AsArray, datatypes::Int64Type};
use futures::{FutureExt, TryStreamExt};
use tallyfold_model::{Code, NodeId};
use tallyfold_net::Purpose;
use tallyfold_node::Writes;
use tallyfold_query::{Answer, OnUnreachable, QueryRequest};
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, PLAIN, Setup, catch_up},
    state_tables::at,
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_replica_that_fails_in_the_middle_costs_no_row", || a_death().boxed_local()),
    ("a_partition_that_goes_dark_breaks_the_stream", || darkness().boxed_local()),
    ("a_gateway_whose_ledger_fails_drops_no_row", || ledger_fails().boxed_local()),
    ("a_stream_outlasts_the_erasure_of_other_rows", || beside_an_erasure().boxed_local()),
    ("a_stream_outlasts_the_expiry_of_other_rows", || beside_an_expiry().boxed_local()),
    ("a_stream_breaks_off_once_its_table_is_purged", || purged().boxed_local()),
    ("one_that_is_dark_from_the_start_is_left_out", || dark_at_first().boxed_local()),
    ("a_slow_or_absent_client_holds_the_workers_back", || abandoned().boxed_local()),
    ("only_strays_move_for_a_window", || only_strays().boxed_local()),
    ("only_each_partitions_first_rows_move", || only_first_rows().boxed_local()),
    ("last_rows_are_found_wherever_they_were_stored", || last_rows().boxed_local()),
    ("a_huge_window_partition_gives_the_same", || huge_partition().boxed_local()),
    ("two_partitions_may_each_send_a_large_row", || large_rows().boxed_local()),
    ("a_query_that_has_sent_no_row_begins_again_after_an_expiry", || {
        overtaken_unsent().boxed_local()
    }),
];

/// Sorts spill, and a partition's rows take many pages.
const PAGED: Setup =
    Setup { name: "paged_rows", nodes: 12, sites: 3, tune: |it| it.query.slice_bytes = 20_000 };

const PRODUCERS: i64 = 12;
const METERS: i64 = 600;
const TICKS: i64 = 30;
/// In the second half of the ticks, these meters report through the next producer.
const ROAMING: i64 = 12;

const ROWS: &str = "SELECT meter, tick, v FROM t";
const IN_ORDER: &str = "SELECT meter, tick, v FROM t ORDER BY meter, tick";
const STEPS: &str =
    "SELECT meter, tick, v - lag(v, 1, 0) OVER (PARTITION BY meter ORDER BY tick) FROM t";
const JOINED: &str = "SELECT meter, tick, v FROM t JOIN meters USING (meter)";
const LAST: &str = "SELECT DISTINCT ON (meter) meter, tick, v FROM t ORDER BY meter, tick DESC";

type Row = [i64; 3];

fn value(meter: i64, tick: i64) -> i64 {
    ((meter * TICKS + tick + 1).pow(2) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64 >> 44
}

/// In the order of meters and ticks.
fn truth(sql: &str) -> Vec<Row> {
    let row = |meter, tick| match sql {
        STEPS if tick > 0 => [meter, tick, value(meter, tick) - value(meter, tick - 1)],
        _ => [meter, tick, value(meter, tick)],
    };
    let first = if sql == LAST { TICKS - 1 } else { 0 };
    (0..METERS).flat_map(|meter| (first..TICKS).map(move |tick| row(meter, tick))).collect()
}

async fn filled(placement: &str) -> Result<Cluster> {
    let cluster = Cluster::start(&PAGED).await;
    let columns = "meter BIGINT, tick BIGINT, v BIGINT";
    cluster
        .ask(&format!("CREATE TABLE t ({columns}) WITH (placement = '{placement}')"), None)
        .await?;
    for (seq, producer) in (0..3).flat_map(|seq| (0..PRODUCERS).map(move |it| (seq, it))) {
        let mut csv = String::from("meter,tick,v\n");
        for (meter, tick) in (0..METERS).flat_map(|it| (0..10).map(move |at| (it, seq * 10 + at))) {
            let has_roamed = meter < ROAMING && tick >= TICKS / 2;
            if (meter + i64::from(has_roamed)) % PRODUCERS == producer {
                csv += &format!("{meter},{tick},{}\n", value(meter, tick));
            }
        }
        cluster.save("t", &format!("p{producer}"), seq as u64, &csv).await?;
    }
    cluster.ask("CREATE TABLE meters (meter BIGINT)", None).await?;
    let meters: String = (0..METERS).map(|meter| format!("{meter}\n")).collect();
    cluster.save("meters", "p", 0, &format!("meter\n{meters}")).await?;
    catch_up().await;
    Ok(cluster)
}

/// The result cache would read ahead of the client.
fn query(sql: &str) -> QueryRequest {
    QueryRequest { cache: false, timeout: Duration::from_secs(100), ..QueryRequest::new(sql) }
}

async fn read_some(answer: &mut Answer, got: &mut Vec<Row>) -> Result<bool> {
    let Some(rows) = answer.rows.try_next().await? else { return Ok(false) };
    let row = |row| [0, 1, 2].map(|at| rows.column(at).as_primitive::<Int64Type>().value(row));
    got.extend((0..rows.num_rows()).map(row));
    Ok(true)
}

/// An answer of which only the first batch has been read.
async fn begun(cluster: &Cluster, query: QueryRequest) -> Result<(Answer, Vec<Row>)> {
    let mut answer = cluster.gateway(0).ask(query).await?;
    let mut got = Vec::new();
    read_some(&mut answer, &mut got).await?;
    Ok((answer, got))
}

/// Reads the rest of an answer, holds all of it to the truth, and gives the bytes that it moved.
async fn check(sql: &str, (mut answer, mut got): (Answer, Vec<Row>)) -> Result<u64> {
    while read_some(&mut answer, &mut got).await? {}
    if [ROWS, STEPS, JOINED].contains(&sql) {
        got.sort_unstable();
    }
    ensure!(got == truth(sql), "{sql}: the {} rows are wrong, or out of order", got.len());
    Ok(answer.stats.bytes_moved())
}

async fn a_death() -> Result<()> {
    let cases = [(ROWS, "packed"), (IN_ORDER, "scattered"), (STEPS, "packed"), (JOINED, "packed")];
    for (sql, placement) in cases {
        for (victim, hangs) in [(NodeId(3), false), (NodeId(6), true)] {
            let cluster = filled(placement).await?;
            let begun = begun(&cluster, query(sql)).await?;
            let stats = begun.0.stats.clone();
            if sql == JOINED && hangs {
                // The small side must outlast a client that takes its time.
                sleep(Duration::from_secs(80)).await;
            }
            let before = stats.tree().len();
            if hangs {
                cluster.wires.pause(victim)
            } else {
                cluster.wires.detach(victim)
            }
            check(sql, begun).await?;
            let calls = stats.tree();
            let has_served = calls[..before].iter().any(|edge| edge.child == victim);
            let was_replaced = calls[before..].iter().any(|edge| edge.child.0 % 3 != 0);
            ensure!(has_served && was_replaced, "{sql}: no replica took over in the middle");
        }
    }
    Ok(())
}

/// Cuts off every replica of a partition that has none on a gateway.
fn darken(cluster: &Cluster) {
    let layout = cluster.layout();
    let dark = layout.partitions.values().find(|it| it.holders().all(|node| node.0 > 2));
    dark.expect("not all are gateways").holders().for_each(|node| cluster.wires.isolate(node));
}

async fn darkness() -> Result<()> {
    for on_unreachable in [OnUnreachable::Partial, OnUnreachable::Wait] {
        let cluster = filled("scattered").await?;
        let begun = begun(&cluster, QueryRequest { on_unreachable, ..query(IN_ORDER) }).await?;
        darken(&cluster);
        let heal = async {
            sleep(Duration::from_secs(25)).await;
            cluster.wires.heal();
        };
        let (outcome, ()) = tokio::join!(check(IN_ORDER, begun), heal);
        match on_unreachable {
            OnUnreachable::Wait => _ = outcome?,
            _ => ensure!(outcome.is_err_and(|error| error.to_string().contains("out of reach"))),
        }
    }
    Ok(())
}

async fn ledger_fails() -> Result<()> {
    let cluster = filled("packed").await?;
    let begun = begun(&cluster, query(ROWS)).await?;
    cluster.machines[0].fail_syncs(true);
    cluster.put_at(1, QueryRequest::new("CREATE TABLE other (k INT)")).await?;
    sleep(Duration::from_secs(2)).await;
    let heal = async {
        sleep(Duration::from_secs(5)).await;
        cluster.machines[0].fail_syncs(false);
    };
    tokio::join!(check(ROWS, begun), heal).0.map(drop)
}

async fn dark_at_first() -> Result<()> {
    let cluster = filled("packed").await?;
    darken(&cluster);
    for sql in [ROWS, IN_ORDER, STEPS] {
        let querying =
            |on_unreachable| cluster.put_at(0, QueryRequest { on_unreachable, ..query(sql) });
        ensure!(querying(OnUnreachable::Refuse).await.is_err());
        let reply = querying(OnUnreachable::Partial).await?;
        let lacking: i64 = reply.missing.iter().filter_map(|it| it["rows"].as_i64()).sum();
        ensure!(lacking > 0 && reply.rows.len() as i64 + lacking == METERS * TICKS, "{sql}");
    }
    Ok(())
}

async fn abandoned() -> Result<()> {
    let cluster = filled("scattered").await?;
    let query_bytes = || cluster.wires.traffic().bytes_for(Purpose::Query);
    let is_quiet = async || {
        let before = query_bytes();
        sleep(Duration::from_secs(12)).await;
        query_bytes() == before && cluster.spills() == 0
    };
    let timeout = query(ROWS).timeout;

    for sql in [ROWS, IN_ORDER] {
        let slow = begun(&cluster, query(sql)).await?;
        sleep(timeout / 2).await;
        let stats = slow.0.stats.clone();
        let early = stats.bytes_moved();
        let all = check(sql, slow).await?;
        ensure!(early < all / 2, "{early} of {all} bytes moved before they were wanted");
        ensure!(stats.rows_scanned() == (METERS * TICKS) as u64, "some rows were read twice");
    }

    let dropped = begun(&cluster, query(IN_ORDER)).await?;
    ensure!(cluster.spills() == 4, "each partition spills to one file");
    drop(dropped);
    sleep(Duration::from_millis(100)).await;
    ensure!(cluster.spills() == 0 && is_quiet().await, "the client hung up");

    let late = begun(&cluster, query(IN_ORDER)).await?;
    sleep(timeout + Duration::from_secs(1)).await;
    ensure!(is_quiet().await, "the time is up");
    ensure!(check(IN_ORDER, late).await.is_err());

    let _forgotten = begun(&cluster, query(IN_ORDER)).await?;
    cluster.wires.isolate(NodeId(0));
    sleep(Duration::from_secs(25)).await;
    ensure!(cluster.spills() <= 1, "the gateway is gone, and only its own is left");
    Ok(())
}

async fn only_strays() -> Result<()> {
    let steps = "(SELECT meter, tick, v - lag(v, 1, 0) OVER (PARTITION BY meter ORDER BY tick) AS step FROM t) s";
    let steep = Vec::from_iter(truth(STEPS).into_iter().filter(|row| row[2] > 1_000_000));
    let by_tick = |tick| {
        let steps = truth(STEPS).into_iter().filter(move |row| row[1] == tick);
        [tick, METERS, steps.map(|row| row[2]).max().expect("each tick has rows")]
    };
    let by_meter = |meter| [meter, TICKS, value(meter, TICKS - 1)];
    let cases = [
        (format!("SELECT * FROM {steps} WHERE step > 1000000 ORDER BY 1, 2"), steep),
        (
            format!("SELECT tick, count(*), max(step) FROM {steps} GROUP BY 1 ORDER BY 1"),
            (0..TICKS).map(by_tick).collect(),
        ),
        (
            format!("SELECT meter, count(*), sum(step)::bigint FROM {steps} GROUP BY 1 ORDER BY 1"),
            (0..METERS).map(by_meter).collect(),
        ),
    ];
    let packed = filled("packed").await?;
    let scattered = filled("scattered").await?;
    for (sql, expected) in cases {
        let mut bytes = Vec::new();
        for cluster in [&packed, &scattered] {
            let (mut answer, mut got) = begun(cluster, query(&sql)).await?;
            while read_some(&mut answer, &mut got).await? {}
            ensure!(!got.is_empty() && got == expected, "{sql}");
            bytes.push(answer.stats.bytes_moved());
        }
        ensure!(bytes[0] * 8 < bytes[1], "{sql}: {bytes:?} bytes, packed and scattered");
    }
    let plan = packed.put_at(0, query(&format!("EXPLAIN {STEPS}"))).await?;
    ensure!(format!("{:?}", plan.rows).contains("where each meter lives, but for"), "{plan:?}");
    Ok(())
}

async fn only_first_rows() -> Result<()> {
    for placement in ["packed", "scattered"] {
        let cluster = filled(placement).await?;
        let all = check(IN_ORDER, begun(&cluster, query(IN_ORDER)).await?).await?;
        let last = check(LAST, begun(&cluster, query(LAST)).await?).await?;
        ensure!(last * 7 < all, "{placement}: {last} bytes for the last rows, and {all} for all");
        let ranked = "SELECT *, rank() OVER (PARTITION BY meter ORDER BY tick DESC) AS r FROM t";
        for one in [
            format!("SELECT * FROM ({LAST}) l WHERE meter = 77"),
            format!("SELECT meter, tick, v FROM ({ranked}) l WHERE r = 1 AND meter = 77"),
        ] {
            let (answer, got) = begun(&cluster, query(&one)).await?;
            ensure!(got == [truth(LAST)[77]] && answer.stats.bytes_moved() * 3 < last, "{one}");
        }
    }
    Ok(())
}

/// The batches come out of order, some meters fall silent early, and the last time comes twice.
async fn last_rows() -> Result<()> {
    let cluster = Cluster::start(&PLAIN).await;
    cluster.ask("CREATE TABLE t (meter BIGINT, ts TIMESTAMP, tick BIGINT, v BIGINT) WITH (time_column = 'ts')", None).await?;
    let mut last = BTreeMap::new();
    for (seq, first) in (0..).zip([10, 40, 0, 40, 30, 20]) {
        let mut csv = String::from("meter,ts,tick,v\n");
        for (tick, meter) in
            (first..first + 10).flat_map(|it| (it..70).map(move |meter| (it, meter)))
        {
            let v = value(meter + seq, tick);
            csv += &format!("{meter},2026-12-31T00:{tick:02}:00Z,{tick},{v}\n");
            let best: &mut Row = last.entry(meter).or_insert([meter, tick, v]);
            *best = [meter, tick, v].max(*best);
        }
        cluster.save("t", "p", seq as u64, &csv).await?;
    }
    let sql = "SELECT DISTINCT ON (meter) meter, tick, v FROM t ORDER BY meter, ts DESC, v DESC";
    let (mut answer, mut got) = begun(&cluster, query(sql)).await?;
    while read_some(&mut answer, &mut got).await? {}
    ensure!(got == Vec::from_iter(last.into_values()), "{got:?}");
    Ok(())
}

/// The first key has few rows, and the second too many to be held back.
async fn huge_partition() -> Result<()> {
    const COUNT: i64 = 4000;
    let cluster = Cluster::start(&PLAIN).await;
    cluster.ask("CREATE TABLE t (k INT, n BIGINT, padding TEXT)", None).await?;
    let key = |n| i64::from(n >= 10) + i64::from(n >= COUNT - 10);
    let rows: String = (0..COUNT).map(|n| format!("{},{n},{:2000}\n", key(n), "x")).collect();
    cluster.save("t", "p", 0, &format!("k,n,padding\n{rows}")).await?;
    let sql = "SELECT n, lag(n, 1, -1) OVER w, count(padding) OVER w FROM t \
        WINDOW w AS (PARTITION BY k ORDER BY n) ORDER BY n";
    let (mut answer, mut got) = begun(&cluster, query(sql)).await?;
    while read_some(&mut answer, &mut got).await? {}
    let row = |n| {
        let first = [0, 10, COUNT - 10][key(n) as usize];
        [n, if n == first { -1 } else { n - 1 }, n - first + 1]
    };
    ensure!(got == Vec::from_iter((0..COUNT).map(row)));
    Ok(())
}

/// Each partition has more large rows than its node could hold, and all begin alike.
async fn large_rows() -> Result<()> {
    const SMALL: Setup = Setup {
        name: "small",
        nodes: 2,
        sites: 1,
        tune: |it| (it.query.groups_budget_bytes, it.query.slice_bytes) = (4 << 20, 200_000),
    };
    let text = |id: i64| format!("{}{}", "x".repeat(1_200_000), 9 - id);
    let cluster = Cluster::start(&SMALL).await;
    cluster.ask("CREATE TABLE t (id BIGINT, s TEXT) WITH (placement = 'scattered')", None).await?;
    for id in 0..8 {
        cluster.save("t", &format!("p{id}"), 0, &format!("id,s\n{id},{}\n", text(id))).await?;
    }
    catch_up().await;
    let table = cluster.gateway(0).ask(query("SELECT count(*) FROM t")).await?;
    ensure!(table.stats.tree().len() > 1, "one partition has all the rows");

    let ids = async |sql: &str| {
        let mut answer = cluster.gateway(0).ask(query(sql)).await?;
        let mut ids = Vec::new();
        while let Some(rows) = answer.rows.try_next().await? {
            let texts = rows.column(1).as_string::<i32>();
            for (&id, got) in rows.column(0).as_primitive::<Int64Type>().values().iter().zip(texts)
            {
                ensure!(got == Some(&text(id)), "{sql}: the text of {id} is wrong");
                ids.push(id);
            }
        }
        Ok(ids)
    };
    let (mut all, by_text) =
        futures::try_join!(ids("SELECT * FROM t"), ids("SELECT * FROM t ORDER BY s"))?;
    all.sort_unstable();
    ensure!(all == [0, 1, 2, 3, 4, 5, 6, 7] && by_text == [7, 6, 5, 4, 3, 2, 1, 0]);
    ensure!(ids("SELECT * FROM t LIMIT 5").await?.len() == 5);
    ensure!(ids("SELECT * FROM t ORDER BY id DESC LIMIT 4 OFFSET 2").await? == [5, 4, 3, 2]);
    let both = "(SELECT * FROM t ORDER BY id LIMIT 1) UNION ALL (SELECT * FROM t WHERE id > 5)";
    ensure!(ids(both).await?.len() == 3);

    // A row that was confirmed under higher limits is read too, but no query may compute one like it.
    let csv = format!("id,s\n8,{}\n", "x".repeat(5 << 20));
    cluster.save("t", "p8", 0, &csv).await?;
    let stored = cluster.ask("SELECT s FROM t WHERE id = 8 LIMIT 1", None).await?;
    ensure!(stored.rows[0][0].as_str().map(str::len) == Some(5 << 20));
    let computed = cluster.ask("SELECT s || s FROM t WHERE id = 0 OR id = 8", None).await;
    ensure!(computed.is_err_and(|error| error.code == Code::TooLarge));
    Ok(())
}

async fn beside_an_erasure() -> Result<()> {
    const ERASING: Setup = Setup {
        name: "paged_and_erasing",
        nodes: 3,
        sites: 3,
        tune: |it| {
            (it.query.slice_bytes, it.ingest.erase_within) = (20_000, Duration::from_secs(3))
        },
    };
    let cluster = Cluster::start(&ERASING).await;
    let create =
        "CREATE TABLE t (meter BIGINT, tick BIGINT, v BIGINT, day DATE) WITH (time_column = 'day')";
    cluster.ask(create, None).await?;
    cluster.save("t", "old", 0, "meter,tick,v,day\n0,0,0,2026-01-10").await?;
    for tick in 0..TICKS {
        let line = |meter| format!("\n{meter},{tick},{},2026-02-10", value(meter, tick));
        let lines = String::from_iter((0..METERS).map(line));
        cluster.save("t", "p", tick as u64, &format!("meter,tick,v,day{lines}")).await?;
    }
    let february = query(&format!("{ROWS} WHERE day >= '2026-02-01'"));
    let refusing = QueryRequest { on_unreachable: OnUnreachable::Refuse, ..february.clone() };
    let exports = [begun(&cluster, february).await?, begun(&cluster, refusing).await?];
    cluster.ask("DELETE FROM t WHERE day < '2026-02-01'", None).await?;
    sleep(Duration::from_secs(5)).await;
    for export in exports {
        check(ROWS, export).await?;
    }
    Ok(())
}

async fn beside_an_expiry() -> Result<()> {
    let (keyed, by_row) = (", PRIMARY KEY (meter, ts)", ", expiry = 'row'");
    for (key, option) in [("", ""), (keyed, ""), ("", by_row)] {
        let cluster = Cluster::start(&PAGED).await;
        let create = format!(
            "CREATE TABLE t (meter BIGINT, tick BIGINT, v BIGINT, ts TIMESTAMP{key}) \
             WITH (time_column = 'ts', retention = '20 seconds'{option})"
        );
        cluster.ask(&create, None).await?;
        cluster.save("t", "p", 99, &format!("meter,tick,v,ts\n0,0,0,{}", at(20))).await?;
        for tick in 0..TICKS {
            let line =
                |meter| format!("\n{meter},{tick},{},{}", value(meter, tick), at(900 + tick));
            let lines = String::from_iter((0..METERS).map(line));
            cluster.save("t", "p", tick as u64, &format!("meter,tick,v,ts{lines}")).await?;
        }
        let newest = query(&format!("{ROWS} WHERE ts >= '{}'", at(900)));
        let refusing = QueryRequest { on_unreachable: OnUnreachable::Refuse, ..newest.clone() };
        let exports = [begun(&cluster, newest).await?, begun(&cluster, refusing).await?];
        let (of_all, _) = begun(&cluster, query(ROWS)).await?;
        sleep(Duration::from_secs(60)).await;
        if option == by_row {
            cluster.ask("ALTER TABLE t SET (retention = 'forever')", None).await?;
        }
        for export in exports {
            check(ROWS, export).await?;
        }
        let error = of_all.rows.try_collect::<Vec<_>>().await.err();
        ensure!(error.as_ref().is_some_and(|it| it.message.contains("expired")), "{error:?}");
    }
    Ok(())
}

async fn purged() -> Result<()> {
    let cluster = filled("scattered").await?;
    let (answer, _) = begun(&cluster, query(ROWS)).await?;
    cluster.ask("DROP TABLE t PURGE", None).await?;
    catch_up().await;
    let error = answer.rows.try_collect::<Vec<_>>().await.err();
    ensure!(error.as_ref().is_some_and(|it| it.code == Code::UnknownTable), "{error:?}");
    Ok(())
}

/// Asks again and again while a batch expires each second, so that some tries are overtaken between two ranges.
async fn overtaken_unsent() -> Result<()> {
    let at_gateway = format!("SELECT count(*), sum(v) FROM ({ROWS} UNION ALL {ROWS}) twice");
    let copy = format!("INSERT INTO copies {ROWS}");
    for (sql, is_alone) in [(&*at_gateway, true), (&copy, true), ("UPDATE t SET v = 0", false)] {
        let cluster = Cluster::start(&PAGED).await;
        let columns = "meter BIGINT, tick BIGINT, v BIGINT";
        let options = "time_column = 'ts', retention = '20 seconds'";
        cluster
            .ask(&format!("CREATE TABLE t ({columns}, ts TIMESTAMP) WITH ({options})"), None)
            .await?;
        cluster.ask(&format!("CREATE TABLE copies ({columns})"), None).await?;
        for tick in 0..16 {
            let line = |meter| format!("\n{meter},{tick},{},{}", value(meter, tick), at(tick / 2));
            let lines = String::from_iter((0..METERS).map(line));
            cluster
                .save(
                    "t",
                    &format!("p{}", tick % 2),
                    tick as u64,
                    &format!("meter,tick,v,ts{lines}"),
                )
                .await?;
        }
        (0..12)
            .for_each(|node| cluster.wires.set_distance(NodeId(node), Duration::from_millis(20)));
        while let Some(rows @ 1..) =
            cluster.ask("SELECT count(*) FROM t", None).await?.rows[0][0].as_i64()
        {
            if rows == 16 * METERS {
                sleep(Duration::from_millis(500)).await;
            } else if is_alone {
                cluster.put_at(0, query(sql)).await.context(sql.to_owned())?;
            } else if let Err(error) = cluster.put_in(0, &mut Writes::default(), query(sql)).await {
                ensure!(error.code == Code::SerializationFailure, "{sql}: {error:?}");
            }
        }
    }
    Ok(())
}
