//! Looking back over a long history, and what keeps such a history from growing.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chrono::DateTime;
use futures::FutureExt;
use serde_json::json;
use tallyfold_ledger::{HandOver, KeyChange};
use tallyfold_model::{BatchId, Code, KeyFingerprint, NodeId, Snapshot};
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("an_erasure_bars_only_what_needs_its_rows", || past_an_erasure("").boxed_local()),
    ("so_it_does_with_keys", || past_an_erasure(", PRIMARY KEY (meter, ts)").boxed_local()),
    ("an_erased_meter_bars_no_other", || beside_an_erased_meter("TIMESTAMP").boxed_local()),
    ("nor_does_one_of_a_keyed_table", || {
        beside_an_erased_meter("DATE, PRIMARY KEY (meter, ts)").boxed_local()
    }),
    ("a_row_that_a_delete_has_not_tested_clears_no_meter", || spared(1).boxed_local()),
    ("a_survivor_is_found_in_an_outlined_epoch", || spared(14).boxed_local()),
    ("a_look_back_reads_a_column_in_its_former_type", || retyped().boxed_local()),
    ("a_time_names_the_snapshot_that_held", || by_time().boxed_local()),
    ("a_time_without_stamps_is_refused_if_its_tables_changed", || unstamped().boxed_local()),
    ("outlined_epochs_are_counted_at_every_snapshot", || outlined().boxed_local()),
    ("a_row_from_the_future_keeps_no_other", || future("", ", expiry = 'row'").boxed_local()),
    ("nor_does_it_with_keys", || future(", PRIMARY KEY (meter, ts)", "").boxed_local()),
    ("a_delete_erases_the_expired_rows_of_a_key", || {
        expired_and_deleted(KEY, "", "meter = 7").boxed_local()
    }),
    ("so_does_one_that_finds_no_key", || {
        expired_and_deleted(KEY, "", "note LIKE 'Z%'").boxed_local()
    }),
    ("so_does_one_that_counts_no_row", || {
        expired_and_deleted("", ", expiry = 'row'", "note LIKE 'Z%'").boxed_local()
    }),
    ("a_longer_retention_takes_keys_that_are_younger_than_all_expired", || {
        late_keys().boxed_local()
    }),
    ("an_erasure_releases_a_claim_that_has_no_rows", || empty_claim().boxed_local()),
    ("an_erased_batch_bars_no_other_district", || beside_a_retraction("").boxed_local()),
    ("nor_does_a_keyed_one", || {
        beside_a_retraction(", PRIMARY KEY (district, meter, ts)").boxed_local()
    }),
    ("a_delete_erases_the_batches_that_have_expired", || expired_whole().boxed_local()),
    ("a_reply_counts_rows_that_expire_on_the_way", || expiring_on_the_way().boxed_local()),
];

const KEY: &str = ", PRIMARY KEY (meter, ts)";
const SETUP: Setup = Setup {
    name: "years",
    nodes: 6,
    sites: 3,
    tune: |it| {
        it.ingest.erase_within = Duration::from_secs(6);
        (it.ledger.epoch_batches, it.ledger.detailed_batches) = (4, 0);
        it.ledger.timed_snapshots = 0;
    },
};

pub async fn erased(cluster: &Cluster) -> Result<()> {
    for _ in 0..600 {
        if cluster.ask("SELECT done FROM system.erasures", None).await?.rows == [[true]] {
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
    bail!("the erasure does not end")
}

async fn now_micros(cluster: &Cluster) -> Result<i64> {
    let now = cluster.ask("SELECT (extract(epoch FROM now()) * 1000000)::BIGINT", None).await?;
    now.rows[0][0].as_i64().context("the time is no number")
}

fn spelled(micros: i64) -> String {
    DateTime::from_timestamp_micros(micros).unwrap().to_rfc3339()
}

async fn past_an_erasure(key: &str) -> Result<()> {
    let mut cluster = Cluster::start(&SETUP).await;
    let columns = format!("meter INT, district TEXT, ts TIMESTAMP, kwh INT{key}");
    let options = "time_column = 'ts', cluster_by = 'district'";
    cluster.ask(&format!("CREATE TABLE t ({columns}) WITH ({options})"), None).await?;
    let by_day = "date_trunc('day', ts) AS day, sum(kwh) AS kwh, count(DISTINCT meter) AS meters";
    cluster
        .ask(&format!("CREATE MATERIALIZED VIEW v AS SELECT {by_day} FROM t GROUP BY 1"), None)
        .await?;
    let save = async |cluster: &Cluster, meter: u32, seq, month: u32, kwh: u32| {
        let csv = format!("meter,district,ts,kwh\n{meter},d{meter},2018-{month}-05,{kwh}");
        cluster.save("t", &format!("p{meter}"), seq, &csv).await
    };
    for meter in 0..8 {
        for (seq, month) in [(0, 9), (1, 10), (2, 11), (3, 11)] {
            save(&cluster, meter, seq, month, meter + seq as u32).await?;
        }
    }
    let during =
        |month: u32| format!("FROM t WHERE ts >= '2018-{month}-01' AND ts < '2018-{month}-28'");
    let november = during(11);
    let bills = [
        format!("SELECT {by_day} {november} GROUP BY 1"),
        format!("SELECT meter, sum(kwh) {november} GROUP BY 1 ORDER BY 2 DESC LIMIT 3"),
        format!("SELECT median(kwh) {november}"),
        format!("SELECT * {november} ORDER BY meter, kwh"),
        format!("SELECT sum(kwh) {november} AND meter = 2"),
    ];
    let mut billed = Vec::new();
    for bill in &bills {
        billed.push(cluster.ask(bill, None).await?);
    }
    let then = Some(billed[0].snapshot);

    // A correction, a correction that is retracted, and a meter that comes and goes.
    for meter in [2, 3, 99] {
        save(&cluster, meter, 4, 11, 1000).await?;
    }
    for (producer, seq) in [("p3", 4), ("p4", 0)] {
        cluster.intake(0).retract("t", &BatchId { producer: producer.into(), seq }).await?;
    }
    for gone in ["meter = 99", "meter = 98", "meter = 5 AND extract(month FROM ts) = 10"] {
        cluster.ask(&format!("DELETE FROM t WHERE {gone}"), None).await?;
    }
    erased(&cluster).await?;
    for restarts in [true, false] {
        for (bill, first) in bills.iter().zip(&billed) {
            let again = cluster.ask(bill, then).await.context(bill.clone())?.rows;
            ensure!(again == first.rows, "{bill} gave {:?}, and now {again:?}", first.rows);
        }
        for rows in [during(9), during(10), "FROM t".into()] {
            let refusal = cluster.ask(&format!("SELECT sum(kwh) {rows}"), then).await;
            ensure!(refusal.as_ref().is_err_and(|it| it.code == Code::Expired), "{refusal:?}");
        }
        for node in (0..6).filter(|_| restarts) {
            cluster.restart(NodeId(node)).await;
            sleep(Duration::from_secs(3)).await;
        }
    }
    Ok(())
}

async fn beside_an_erased_meter(time: &str) -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let create =
        format!("CREATE TABLE t (meter INT, kwh INT, ts {time}) WITH (time_column = 'ts')");
    cluster.ask(&create, None).await?;
    for (meter, month) in (5..10).flat_map(|meter| (1..4).map(move |month| (meter, month))) {
        if (meter, month) != (7, 2) {
            let csv = format!("meter,kwh,ts\n{meter},{},2026-0{month}-05", meter * month);
            cluster.save("t", &format!("p{meter}"), month, &csv).await?;
        }
    }
    let conditions = [
        "ts BETWEEN '2026-02-01' AND '2026-02-28'",
        "meter = 8",
        "meter IN (5, 8, 9, 8)",
        "meter = 6 AND ts > '2026-02-01'",
    ];
    let shapes = [
        "SELECT sum(kwh) FROM t WHERE #",
        "SELECT * FROM t WHERE # ORDER BY 1, 3",
        "SELECT meter, kwh - lag(kwh) OVER (PARTITION BY meter ORDER BY ts) FROM t WHERE # ORDER BY 1, 2",
    ];
    let mut bills = Vec::new();
    for sql in conditions.iter().flat_map(|it| shapes.map(|shape| shape.replace('#', it))) {
        bills.push((cluster.ask(&sql, None).await?, sql));
    }
    let then = Some(bills[0].0.snapshot);
    for gone in ["meter = 7", "meter = 6 AND ts < '2026-02-01'"] {
        cluster.ask(&format!("DELETE FROM t WHERE {gone}"), None).await?;
    }
    erased(&cluster).await?;
    cluster.save("t", "p7", 9, "meter,kwh,ts\n7,1,2026-01-05").await?;

    for (first, sql) in bills {
        let again = cluster.ask(&sql, then).await.context(sql.clone())?.rows;
        ensure!(again == first.rows, "{sql} gave {:?}, and now {again:?}", first.rows);
    }
    // Meter 4 never was, and its refusal must not differ from that of the erased one.
    let ask = async |rows| cluster.ask(&format!("SELECT sum(kwh) FROM t WHERE {rows}"), then).await;
    let refusal = ask("meter = 4").await.err().filter(|it| it.code == Code::Expired);
    for rows in ["meter = 7", "meter IN (7, 8)", "meter = 6", "meter <> 7", "meter = 8 OR kwh = 7"]
    {
        ensure!(refusal.is_some() && ask(rows).await.err() == refusal, "{rows}");
    }
    Ok(())
}

/// A row of the meter comes between the count of its `DELETE` and the commit, and so stays.
async fn spared(batches: u64) -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (meter INT)", None).await?;
    let save = async |nth: u64| {
        let mut last = None;
        for seq in nth * batches..(nth + 1) * batches {
            last = Some(cluster.save("t", "p", seq, "meter\n7\n8").await?.snapshot);
        }
        anyhow::Ok(last)
    };
    save(0).await?;
    let mut writes = tallyfold_node::Writes::default();
    cluster.put_in(0, &mut writes, QueryRequest::new("DELETE FROM t WHERE meter = 7")).await?;
    let then = save(1).await?;
    cluster.nth_front(0).commit(writes, &QueryRequest::new("COMMIT")).await?;
    erased(&cluster).await?;
    let count = async |meter| {
        cluster.ask(&format!("SELECT count(*) FROM t WHERE meter = {meter}"), then).await
    };
    ensure!(count(8).await?.rows == [[2 * batches]]);
    ensure!(count(7).await.is_err_and(|it| it.code == Code::Expired));
    Ok(())
}

async fn retyped() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster
        .ask("CREATE TABLE t (meter INT PRIMARY KEY, kwh DECIMAL(9,3), note TEXT)", None)
        .await?;
    let (sql, mut seen) = ("SELECT *, (SELECT max(kwh) FROM t) AS most FROM t", Vec::new());
    for change in [
        "INSERT INTO t VALUES (1, 1.234, 'read')",
        "ALTER TABLE t ALTER kwh TYPE DECIMAL(9,1)",
        "ALTER TABLE t ALTER kwh TYPE TEXT USING kwh || ' kWh'",
    ] {
        cluster.ask(change, None).await?;
        seen.push(cluster.ask(sql, None).await?);
    }
    for first in &seen {
        let again = cluster.ask(sql, Some(first.snapshot)).await?;
        ensure!((&again.columns, &again.rows) == (&first.columns, &first.rows), "{again:?}");
    }
    let copy = cluster.ask("CREATE TABLE u AS SELECT kwh FROM t", Some(seen[0].snapshot)).await;
    ensure!(copy.as_ref().is_err_and(|it| it.code == Code::BadRequest), "{copy:?}");
    // A change is made to the table as it is, whatever snapshot its session reads.
    cluster.ask("ALTER TABLE t ALTER note SET DEFAULT ''", Some(seen[0].snapshot)).await?;
    ensure!(cluster.ask(sql, None).await?.rows == seen[2].rows);
    Ok(())
}

async fn by_time() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (n INT)", None).await?;
    sleep(Duration::from_secs(61)).await;
    let mut saved = Vec::new();
    for seq in 0..20 {
        cluster.save("t", "p", seq, "n\n1").await?;
        saved.push(now_micros(&cluster).await?);
        sleep(Duration::from_secs(10)).await;
    }
    let at = |micros| {
        let count = QueryRequest::new("SELECT count(*) FROM t");
        cluster.put(QueryRequest { as_of_micros: Some(micros), ..count })
    };
    for (batches, &time) in (1..).zip(&saved) {
        for time in [time, time + 9_000_000] {
            let rows = at(time).await?.rows;
            ensure!(rows == [[batches]], "{rows:?} is not {batches}");
        }
    }
    for (hours, code) in [(-1, Code::Expired), (1, Code::BadRequest)] {
        ensure!(at(saved[0] + hours * 3_600_000_000).await.is_err_and(|it| it.code == code));
    }
    Ok(())
}

async fn unstamped() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for table in ["quiet", "fed"] {
        cluster.ask(&format!("CREATE TABLE {table} (n INT)"), None).await?;
        cluster.save(table, "p", 0, "n\n1").await?;
    }
    sleep(Duration::from_secs(100)).await;
    let mut times = Vec::new();
    for seq in 1..200 {
        cluster.save("fed", "p", seq, "n\n1").await?;
        if seq == 21 {
            cluster.ask("CREATE TABLE made (n INT)", None).await?;
        }
        times.push(now_micros(&cluster).await?);
        sleep(Duration::from_secs(1)).await;
    }
    cluster.save("quiet", "p", 1, "n\n1").await?;
    let count = |table| {
        let count = QueryRequest::new(format!("SELECT count(*) FROM {table}"));
        cluster.put(QueryRequest { as_of_micros: Some(times[20]), ..count })
    };
    ensure!(count("quiet").await?.rows == [[1]]);
    for table in ["fed", "made"] {
        let refusal = count(table).await.err().context("it is answered")?;
        ensure!(refusal.code == Code::Expired && refusal.message.contains("one of the snapshots"));
    }
    ensure!(count("absent").await.is_err_and(|it| it.code == Code::UnknownTable));
    Ok(())
}

async fn outlined() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let table = "t (ts TIMESTAMP) WITH (time_column = 'ts', retention = '1 minute')";
    cluster.ask(&format!("CREATE TABLE {table}"), None).await?;
    let now = now_micros(&cluster).await?;
    let later = spelled(now + 3_600_000_000);
    let mut snapshots = Vec::new();
    for seq in 0..40 {
        let time = if seq % 2 == 0 { &later } else { &spelled(now) };
        snapshots.push(cluster.save("t", "p", seq, &format!("ts\n{time}")).await?.snapshot);
    }
    // Every other batch expires, so that no running total is of use.
    sleep(Duration::from_secs(70)).await;
    let id = cluster.ledger.catalog().table("t")?.id;
    let is_outlined = |&at: &Snapshot| cluster.ledger.shards(id, at).is_err();
    ensure!(snapshots.iter().filter(|at| is_outlined(at)).count() >= 20);
    for (nth, &at) in snapshots.iter().enumerate().rev() {
        let sql = format!("SELECT count(*) FROM t WHERE ts >= '{later}'");
        let rows = cluster.ask(&sql, Some(at)).await?.rows;
        ensure!(rows == [[nth / 2 + 1]], "{rows:?} after batch {nth}");
    }
    Ok(())
}

async fn future(key: &str, expiry: &str) -> Result<()> {
    const OLD: &str = "Zq7-an-old-reading";
    let cluster = Cluster::start(&SETUP).await;
    let options = format!("time_column = 'ts', retention = '1 minute'{expiry}");
    let create = format!("CREATE TABLE t (meter TEXT, ts TIMESTAMP{key}) WITH ({options})");
    cluster.ask(&create, None).await?;
    let now = spelled(now_micros(&cluster).await?);
    let untimed = if key.is_empty() { "\nuntimed," } else { "" };
    let csv = format!("meter,ts\n{OLD},{now}\nahead,2090-01-01{untimed}");
    cluster.save("t", "wrong clock", 0, &csv).await?;
    cluster.save("t", "right clock", 0, &format!("meter,ts\nother,{now}")).await?;
    let named = json!(cluster.controller().status().await.clocks_ahead);
    ensure!(named == json!({"t": ["wrong clock"]}), "{named}");
    let is_on_disk = || is_stored(&cluster, OLD);
    let meters = "SELECT meter, count(*) FROM t GROUP BY 1 ORDER BY 1";
    ensure!(is_on_disk() && cluster.ask(meters, None).await?.rows.len() >= 3);

    sleep(Duration::from_secs(90)).await;
    erased(&cluster).await?;
    let left = &[json!(["ahead", 1]), json!(["untimed", 1])][..if key.is_empty() { 2 } else { 1 }];
    ensure!(json!(cluster.ask(meters, None).await?.rows) == json!(left));
    ensure!(!is_on_disk(), "the expired row is still stored");
    ensure!(cluster.save("t", "wrong clock", 0, &csv).await?.duplicate);
    ensure!(cluster.save("t", "wrong clock", 1, &csv).await?.expired_rows == 1);
    Ok(())
}

/// Each batch has a row that the next step of the retention takes.
async fn expiring_on_the_way() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let columns = "n INT, ts TIMESTAMP, PRIMARY KEY (n, ts)";
    let options = "time_column = 'ts', retention = '20 seconds'";
    cluster.ask(&format!("CREATE TABLE t ({columns}) WITH ({options})"), None).await?;
    let later = spelled(now_micros(&cluster).await? + 3_600_000_000);
    let table = || cluster.ledger.catalog().table("t").cloned();
    let mut told = 0;
    for seq in 0.. {
        let csv = format!("n,ts\n1,{}\n1,{later}", spelled(table()?.limit.0));
        let receipt = cluster.save("t", "p", seq, &csv).await?;
        cluster.ledger.newest().await?;
        let (catalog, limit) = (cluster.ledger.catalog(), spelled(table()?.limit.0));
        if !csv.contains(&limit) && catalog.version < receipt.snapshot {
            ensure!(receipt.expired_rows == 1, "batch {seq} came after its row had expired");
            told += 1;
        }
        if told == 2 {
            break;
        }
        ensure!(seq < 5000, "no step has overtaken a batch");
    }
    Ok(())
}

fn is_stored(cluster: &Cluster, text: &str) -> bool {
    let mut files = cluster.machines.iter().flat_map(|machine| machine.image().files);
    files.any(|(_, bytes)| bytes.windows(text.len()).any(|it| it == text.as_bytes()))
}

const EXPIRED: &str = "Zq7-an-expired-reading";

/// A table with a retention of 30 days, in which a row has expired beside younger ones of its batch.
async fn expired_and_deleted(key: &str, expiry: &str, condition: &str) -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for sql in [
        format!(
            "CREATE TABLE t (meter INT, ts DATE, note TEXT{key}) WITH (time_column = 'ts'{expiry})"
        ),
        format!(
            "INSERT INTO t VALUES (7, current_date - 40, '{EXPIRED}'), (7, current_date, ''), (8, current_date, '')"
        ),
        "ALTER TABLE t SET (retention = '30 days')".into(),
    ] {
        cluster.ask(&sql, None).await?;
    }
    sleep(Duration::from_secs(20)).await;
    let bill = "SELECT count(*) FROM t WHERE meter = 8";
    let then = cluster.ask(bill, None).await?.snapshot;
    ensure!(is_stored(&cluster, EXPIRED));
    cluster.ask(&format!("DELETE FROM t WHERE {condition}"), None).await?;
    erased(&cluster).await?;
    ensure!(!is_stored(&cluster, EXPIRED), "the expired row is still stored");
    ensure!(cluster.ask(bill, Some(then)).await?.rows == [[1]]);
    Ok(())
}

async fn late_keys() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    for sql in [
        &format!("CREATE TABLE t (meter INT, ts DATE{KEY}) WITH (time_column = 'ts')"),
        "INSERT INTO t VALUES (1, current_date - 300)",
        "INSERT INTO t VALUES (1, current_date)",
        "ALTER TABLE t SET (retention = '30 days')",
        "ALTER TABLE t SET (retention = '400 days')",
        "INSERT INTO t VALUES (1, current_date - 60)",
    ] {
        cluster.ask(sql, None).await?;
        sleep(Duration::from_secs(10)).await;
    }
    ensure!(
        cluster.ask("SELECT current_date - ts FROM t ORDER BY 1", None).await?.rows == [[0], [60]]
    );
    Ok(())
}

/// A meter is handed over to a partition, and erased before it has had a row there.
async fn empty_claim() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    let create = format!("CREATE TABLE t (meter INT, ts DATE{KEY}) WITH (time_column = 'ts')");
    cluster.ask(&create, None).await?;
    cluster.save("t", "p", 0, "meter,ts\n7,2026-01-01").await?;
    let (ledger, layout) = (&cluster.ledger, cluster.layout());
    let table = ledger.catalog().table("t")?.id;
    let partition = ledger.shards(table, ledger.newest().await?)?[0].partition;
    let (keys, _) = ledger.keys_of(table, [partition].into(), KeyFingerprint(0), 9).await?;
    let keys = &keys[&partition];
    let to = *layout.partitions.keys().find(|&&it| it != partition).context("it is alone")?;
    let hand_over = HandOver { keys: keys.clone(), to, within: i64::MAX };
    ledger.change_keys(table, KeyChange::HandOver(hand_over)).await?;
    ensure!(ledger.last_hand_over(table) > Some(Snapshot::EMPTY));
    cluster.ask("DELETE FROM t WHERE meter = 7", None).await?;
    erased(&cluster).await?;
    ledger.newest().await?;
    ensure!(ledger.owners(table, keys)? == [None], "the meter's fingerprint is still known");
    Ok(())
}

/// Three nodes have one partition, which all districts share. One retracted batch is in a segment, and one in the log.
async fn beside_a_retraction(key: &str) -> Result<()> {
    const THREE: Setup = Setup {
        nodes: 3,
        tune: |it| (it.ingest.erase_within, it.store.segment_batches) = (Duration::from_secs(6), 6),
        ..SETUP
    };
    let cluster = Cluster::start(&THREE).await;
    let options = "time_column = 'ts', cluster_by = 'district'";
    cluster
        .ask(
            &format!("CREATE TABLE t (district INT, meter INT, ts DATE{key}) WITH ({options})"),
            None,
        )
        .await?;
    let mut then = None;
    for (seq, district) in (0..).zip([0, 1, 0, 1, 2, 0, 2, 0]) {
        let csv = format!("district,meter,ts\n{district},{seq},2026-01-01");
        then = Some(cluster.save("t", "p", seq, &csv).await?.snapshot);
        sleep(Duration::from_secs(2)).await;
    }
    for seq in [1, 6] {
        cluster.intake(0).retract("t", &BatchId { producer: "p".into(), seq }).await?;
    }
    erased(&cluster).await?;
    let count = async |it| {
        cluster.ask(&format!("SELECT count(*) FROM t WHERE district = {it}"), then).await
    };
    ensure!(count(0).await?.rows == [[4]]);
    for district in [1, 2] {
        ensure!(count(district).await.is_err_and(|it| it.code == Code::Expired));
    }
    Ok(())
}

async fn expired_whole() -> Result<()> {
    for (key, left) in [("", 2), (KEY, 1)] {
        let cluster = Cluster::start(&SETUP).await;
        for sql in [
            &format!(
                "CREATE TABLE t (meter TEXT, ts DATE{key}) WITH (time_column = 'ts', cluster_by = 'meter')"
            ),
            &format!("INSERT INTO t VALUES ('{EXPIRED}', current_date - 40)"),
            &format!(
                "INSERT INTO t SELECT 'other', current_date - 50 * n::INT FROM generate_series(0, {left} - 1) n"
            ),
            "ALTER TABLE t SET (retention = '30 days')",
        ] {
            cluster.ask(sql, None).await?;
        }
        sleep(Duration::from_secs(5)).await;
        ensure!(is_stored(&cluster, EXPIRED));
        cluster.ask(&format!("DELETE FROM t WHERE meter = '{EXPIRED}'"), None).await?;
        erased(&cluster).await?;
        ensure!(!is_stored(&cluster, EXPIRED), "the expired batch is still stored");
        ensure!(cluster.ask("SELECT count(*) FROM t", None).await?.rows == [[left]]);
    }
    Ok(())
}
