//! Once an erasure is done, no summary and no key directory spells out what was removed.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use arrow::array::Int64Array;
use futures::FutureExt;
use serde_json::json;
use tallyfold_codec::Writer;
use tallyfold_host::Disk;
use tallyfold_ledger::ErasureStep;
use tallyfold_model::{Code, NodeId};
use tallyfold_query::QueryRequest;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Story,
    cluster::{Cluster, Setup},
    two_homes::TwoHomes,
};

pub const STORIES: &[(&str, Story)] = &[
    ("a_dictionary_forgets_under_any_retention", || dictionary().boxed_local()),
    ("a_rollup_forgets_rows_that_expired_meanwhile", || expired_cells().boxed_local()),
    ("a_directory_forgets", || directory().boxed_local()),
    ("a_look_back_trusts_no_census_from_after_an_erasure", || overtaken_look_back().boxed_local()),
    ("a_wrong_copy_of_a_trimmed_batch_is_in_no_answer", || wrong_copy().boxed_local()),
    ("a_value_that_is_found_wrong_later_leaves_every_cache", || corrected().boxed_local()),
    ("a_deadline_of_three_seconds_is_kept", || short_deadline().boxed_local()),
];

const SECRET: &str = "Zq7-private-Xk2";
/// Long enough for all summaries and directories to be saved.
const IDLE: Duration = Duration::from_secs(70);

/// The files of all nodes that lie in a folder of this name, and have these bytes.
fn files_with(cluster: &Cluster, folder: &str, wanted: &[u8]) -> Vec<String> {
    let files = cluster.machines.iter().flat_map(|machine| machine.image().files);
    let has_it = |bytes: &[u8]| bytes.windows(wanted.len()).any(|part| part == wanted);
    files.filter(|(path, bytes)| path.contains(folder) && has_it(bytes)).map(|it| it.0).collect()
}

async fn expect_erased(cluster: &Cluster, folder: &str, secret: &[u8]) -> Result<()> {
    for _ in 0..600 {
        if cluster.ask("SELECT done FROM system.erasures", None).await?.rows == [[true]] {
            let left = files_with(cluster, folder, secret);
            ensure!(left.is_empty(), "it is still in {left:?}");
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
    bail!("the erasure does not end")
}

async fn dictionary() -> Result<()> {
    let homes = TwoHomes::start().await?;
    let cluster = &homes.cluster;
    let csv = |meter| format!("meter,ts\n{meter},2026-12-31 13:20:00");
    let table = "t (meter TEXT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '7 days')";
    let producers = homes.table(table, &csv("public")).await?;
    cluster.save("t", &producers.far, 1, &csv(SECRET)).await?;
    cluster.ask("SELECT meter, count(*) FROM t GROUP BY 1", None).await?;
    sleep(IDLE).await;
    ensure!(!files_with(cluster, "summaries", SECRET.as_bytes()).is_empty());

    cluster.ask("ALTER TABLE t SET (retention = '35 days')", None).await?;
    cluster.ask(&format!("DELETE FROM t WHERE meter = '{SECRET}'"), None).await?;
    expect_erased(cluster, "summaries", SECRET.as_bytes()).await
}

async fn expired_cells() -> Result<()> {
    let homes = TwoHomes::start().await?;
    let cluster = &homes.cluster;
    let table = "t (name TEXT, ts TIMESTAMP) WITH (time_column = 'ts', retention = '30 days')";
    let producers = homes.table(table, "name,ts\npublic,2026-12-31 10:00:00").await?;
    let view = "SELECT name, date_trunc('hour', ts), count(*) FROM t GROUP BY 1, 2";
    cluster.ask(&format!("CREATE MATERIALIZED VIEW hours AS {view}"), None).await?;
    cluster.save("t", &producers.far, 1, &format!("name,ts\n{SECRET},2026-12-10 10:00:00")).await?;
    sleep(IDLE).await;
    ensure!(!files_with(cluster, "summaries", SECRET.as_bytes()).is_empty());

    // This worker hears of the deletion only together with the expiry.
    cluster.wires.isolate(homes.far_nodes[2]);
    cluster.ask(&format!("DELETE FROM t WHERE name = '{SECRET}'"), None).await?;
    cluster.ask("ALTER TABLE t SET (retention = '5 days')", None).await?;
    sleep(Duration::from_secs(20)).await;
    cluster.wires.heal();
    expect_erased(cluster, "summaries", SECRET.as_bytes()).await
}

async fn directory() -> Result<()> {
    const METER: u32 = 1_957_246_803;
    /// Twice that number, in seven bits a byte.
    const STORED: [u8; 5] = {
        let twice = 2 * METER;
        let [a, b, c, d] = [twice, twice >> 7, twice >> 14, twice >> 21];
        [a as u8 | 128, b as u8 | 128, c as u8 | 128, d as u8 | 128, (twice >> 28) as u8]
    };
    for options in ["", "WITH (cluster_by = 'meter')"] {
        let mut homes = TwoHomes::start().await?;
        let cluster = &homes.cluster;
        cluster.ask(&format!("CREATE TABLE t (meter BIGINT) {options}"), None).await?;
        cluster.save("t", "secret", 0, &format!("meter\n{METER}")).await?;
        for meter in 0..20 {
            cluster.save("t", &format!("p{meter}"), 0, &format!("meter\n{meter}")).await?;
            let homes = cluster.partitions_of("t").await?;
            if homes.values().min() != homes.values().max() {
                break;
            }
        }
        let by_meter = || cluster.put_at(0, QueryRequest::new("SELECT meter FROM t GROUP BY 1"));
        let before = by_meter().await?.rows.len();
        sleep(IDLE).await;
        ensure!(!options.is_empty() || !files_with(cluster, "directories", &STORED).is_empty());
        let old_folder = cluster.machines[0].image();

        cluster.ask(&format!("DELETE FROM t WHERE meter = {METER}"), None).await?;
        expect_erased(cluster, "directories", &STORED).await?;
        ensure!(by_meter().await?.rows.len() == before - 1);
        sleep(IDLE).await;
        expect_erased(cluster, "directories", &STORED).await?;

        homes.cluster.restart_from(NodeId(0), old_folder).await;
        sleep(IDLE).await;
        expect_erased(&homes.cluster, "directories", &STORED).await?;
    }
    Ok(())
}

/// The erasure begins at each step of the query in turn, and takes one of the two rows of a stray.
async fn overtaken_look_back() -> Result<()> {
    let homes = TwoHomes::start().await?;
    let cluster = &homes.cluster;
    for head_start_ms in 0.. {
        let name = format!("t{head_start_ms}");
        let producers = homes.table(&format!("{name} (meter INT, v INT)"), "meter,v\n1,0").await?;
        cluster.save(&name, &producers.near, 1, "meter,v\n7,0").await?;
        let query = QueryRequest::new(format!("SELECT count(DISTINCT meter) FROM {name}"));
        cluster.put_at(0, query.clone()).await?;
        let as_of = cluster.save(&name, &producers.far, 1, "meter,v\n7,1").await?.snapshot;
        let deleted = cluster.ask(&format!("DELETE FROM {name} WHERE v = 1"), None).await?.snapshot;
        let removals = cluster.ledger.removals(cluster.ledger.catalog().table(&name)?.id);
        removals.erase(ErasureStep::Schedule(cluster.ledger.steady_micros().await)).await?;

        let mut querying =
            Box::pin(cluster.put_at(0, QueryRequest { as_of: Some(as_of), ..query }));
        if let Ok(reply) = timeout(Duration::from_millis(head_start_ms), &mut querying).await {
            ensure!(reply?.rows == [[2]]);
            break;
        }
        removals.erase(ErasureStep::Begin(deleted)).await?;
        sleep(Duration::from_millis(50)).await;
        match querying.await {
            Ok(reply) => ensure!(reply.rows == [[2]], "{name} has {:?}", reply.rows),
            Err(error) => ensure!(error.code == Code::Expired, "{name}: {error}"),
        }
    }
    Ok(())
}

/// A cluster in which an erasure has left these rows of each batch, and how many batches it has. They
/// lie in more than one partition.
async fn trimmed_to(rows: &str) -> Result<(Cluster, usize)> {
    const SCRUBBED: Setup = Setup {
        name: "scrubbed",
        nodes: 6,
        sites: 3,
        tune: |it| {
            it.ingest.erase_within = Duration::from_secs(3);
            it.ingest.scrub_bytes_per_second = 1 << 20;
        },
    };
    let cluster = Cluster::start(&SCRUBBED).await;
    cluster.ask("CREATE TABLE t (k BIGINT)", None).await?;
    let mut batches = 0;
    loop {
        cluster.save("t", &format!("p{batches}"), 0, &format!("k\n{rows}\n-1")).await?;
        batches += 1;
        let homes = cluster.partitions_of("t").await?;
        if homes.values().min() != homes.values().max() {
            break;
        }
    }
    cluster.ask("DELETE FROM t WHERE k < 0", None).await?;
    expect_erased(&cluster, "store", SECRET.as_bytes()).await?;

    Ok((cluster, batches))
}

async fn wrong_copy() -> Result<()> {
    let (mut cluster, batches) = trimmed_to("5").await?;
    // The first node loses its rows, and gets a 7 for each 5 before it can fetch them.
    let mut disk = cluster.machines[0].image();
    disk.files.retain(|path, _| !path.ends_with(".segment") && !path.ends_with(".log"));
    cluster.restart_from(NodeId(0), disk).await;
    let store = &cluster.stores[0];
    let shard = store.shards()[0];
    while store.lacking(shard, None, 1).is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    for batch in store.lacking(shard, None, usize::MAX) {
        let mut copy = Writer::new();
        copy.columns(1, &[Arc::new(Int64Array::from(vec![7]))])?;
        let digest = store.erasure(shard).digest_of(&batch);
        store.put(shard, batch.attempt, digest, copy.into_bytes().into()).await?;
    }
    sleep(Duration::from_secs(5)).await;

    let queries = [
        ("SELECT max(k) FROM t", json!([[5]])),
        ("SELECT k, count(*) FROM t GROUP BY 1", json!([[5, batches]])),
        ("SELECT count(DISTINCT k) FROM t", json!([[1]])),
    ];
    for _before_and_after_a_scrub in 0..2 {
        for (sql, right) in queries.iter().chain(&queries) {
            let reply = cluster.put_at(0, QueryRequest::new(*sql)).await?;
            ensure!(json!(reply.rows) == *right, "{sql}: {reply:?}");
            ensure!(reply.given_up.is_empty());
        }
        sleep(Duration::from_secs(40)).await;
    }
    Ok(())
}

/// A unit that changes after its verification is answered from until the scrubber comes to it.
async fn corrected() -> Result<()> {
    let noise = (1..1000u64).map(|it| it.pow(5).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16);
    let (cluster, _) =
        trimmed_to(&Vec::from_iter(noise.map(|it| it.to_string())).join("\n")).await?;
    let queries = [
        "SELECT sum(k) FROM t",
        "SELECT k, count(*) FROM t GROUP BY 1 ORDER BY 1",
        "SELECT count(DISTINCT k) FROM t",
    ];
    let mut right = Vec::new();
    for sql in queries {
        right.push(cluster.put_at(1, QueryRequest::new(sql)).await?.rows);
    }

    while !cluster.stores[0].scrub().await.round_ended {}
    let machine = &cluster.machines[0];
    for (path, file) in machine.image().files.iter().filter(|it| it.0.ends_with(".segment")) {
        // CRC-32C's own polynomial, so adding it changes no checksum.
        let (at, unseen) = (file.len() / 3, [0xf1, 0x76, 0xec, 0x05, 0x01]);
        let changed = Vec::from_iter(file[at..].iter().zip(unseen).map(|(byte, flip)| byte ^ flip));
        machine.open(path)?.write_at(at as u64, &changed)?;
    }
    for is_found in [false, true] {
        for (sql, right) in queries.iter().zip(&right).cycle().take(2 * queries.len()) {
            let reply = cluster.put_at(0, QueryRequest::new(*sql)).await?;
            ensure!((reply.rows == *right) == is_found, "{sql}, once it is found: {is_found}");
            ensure!(reply.given_up.is_empty());
        }
        sleep(Duration::from_secs(40)).await;
    }
    Ok(())
}

/// Under steady removals, none is erased before a third of the deadline or after all of it.
async fn short_deadline() -> Result<()> {
    const DEADLINE: Duration = Duration::from_secs(3);
    const HURRIED: Setup =
        Setup { name: "hurried", nodes: 6, sites: 3, tune: |it| it.ingest.erase_within = DEADLINE };
    let cluster = Cluster::start(&HURRIED).await;
    let columns = "meter INT, ts DATE, PRIMARY KEY (meter, ts)";
    cluster.ask(&format!("CREATE TABLE t ({columns}) WITH (time_column = 'ts')"), None).await?;
    cluster
        .ask("INSERT INTO t SELECT n, '2026-01-01' FROM generate_series(0, 99) AS n", None)
        .await?;
    let (removals, mut made) =
        (cluster.ledger.removals(cluster.ledger.catalog().table("t")?.id), Vec::new());
    for meter in 0..80 {
        let began = Instant::now();
        let reply = cluster.ask(&format!("DELETE FROM t WHERE meter = {meter}"), None).await?;
        made.push((reply.snapshot, began));
        sleep(Duration::from_millis(170)).await;
        let erased = removals.state().map(|it| it.erased_everywhere());
        for (removal, age) in made.iter().map(|(removal, began)| (*removal, began.elapsed())) {
            ensure!(
                age <= DEADLINE || Some(removal) <= erased,
                "{removal} is late after {meter} removals: {:?}",
                cluster.controller().erasures().await
            );
            ensure!(age >= DEADLINE / 3 || removals.erasing() < removal, "{removal} is early");
        }
    }
    Ok(())
}
