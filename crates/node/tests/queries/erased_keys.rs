//! The ledger forgets a `cluster_by` value whose last row is erased, and no answer suffers from that.

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use serde_json::json;
use tallyfold_model::{ClusterKey, KeySet, NodeId, RetentionWatermark};
use tokio::time::{Duration, sleep, timeout};

use crate::{
    Story,
    cluster::{Cluster, Setup},
};

pub const STORIES: &[(&str, Story)] = &[
    ("no_disk_keeps_a_hash_of_an_erased_value", || hashes().boxed_local()),
    ("a_cached_result_does_not_outlast_its_forgotten_value", || cached().boxed_local()),
    ("a_look_back_names_other_values_in_any_way", || others().boxed_local()),
    ("a_look_back_names_other_values_of_a_filled_column", || filled().boxed_local()),
    ("an_empty_table_is_looked_back_at_past_a_truncation", || empty().boxed_local()),
    ("a_replica_that_has_not_heard_of_an_erasure_shows_no_survivor", || unheard().boxed_local()),
];

const SETUP: Setup = Setup {
    name: "erased_keys",
    nodes: 3,
    sites: 3,
    tune: |it| {
        it.store.segment_batches = 3;
        it.ledger.epoch_batches = 2;
        it.ingest.erase_within = Duration::from_secs(3);
    },
};

const SECRET: &str = "Zq7-private-Xk2";
/// The upper half of its XXH3, as zone maps once had it.
const HASH: [u8; 4] = 0x8e95_273d_u32.to_le_bytes();
/// The hash by which a producer's home names it, as a varint.
const HASH_IN_A_HOME: [u8; 5] = [0xfe, 0xae, 0xc6, 0xd4, 0x0e];

/// A table in which sealed batches and open ones have the secret, alone and beside another value.
async fn with_secret() -> Result<Cluster> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (id INT, name TEXT) WITH (cluster_by = 'name')", None).await?;
    let batches = [format!("1,{SECRET}"), format!("1,{SECRET}\n2,public"), "2,public".into()];
    for (seq, rows) in (0..11).zip(batches.iter().cycle()) {
        cluster.save("t", "p", seq, &format!("id,name\n{rows}")).await?;
    }
    sleep(Duration::from_secs(10)).await;
    Ok(cluster)
}

/// The `WHERE` does not name the value, so only the rows can show that it is gone.
async fn erase_secret(cluster: &Cluster) -> Result<()> {
    cluster.ask("DELETE FROM t WHERE id = 1", None).await?;
    await_erasure(cluster).await
}

async fn await_erasure(cluster: &Cluster) -> Result<()> {
    for _ in 0..100 {
        sleep(Duration::from_secs(1)).await;
        if cluster.ask("SELECT done FROM system.erasures", None).await?.rows == [[json!(true)]] {
            return Ok(());
        }
    }
    bail!("the erasure does not end")
}

async fn hashes() -> Result<()> {
    let cluster = with_secret().await?;
    let files_with = |trace: &[u8]| {
        let files = cluster.machines.iter().flat_map(|machine| machine.image().files);
        let found = files.filter(|(_, bytes)| bytes.windows(trace.len()).any(|it| it == trace));
        Vec::from_iter(found.map(|(path, _)| path))
    };
    ensure!(!files_with(&HASH_IN_A_HOME).is_empty(), "the search finds nothing even before");
    erase_secret(&cluster).await?;
    for trace in [SECRET.as_bytes(), &HASH, &HASH_IN_A_HOME] {
        ensure!(files_with(trace).is_empty(), "{trace:x?} is in {:?}", files_with(trace));
    }

    let table = cluster.ledger.catalog().table("t")?.id;
    let shards = cluster.ledger.shards(table, cluster.ledger.applied())?;
    let keys = &shards.first().context("there is no shard")?.zone_map.keys;
    ensure!(*keys == KeySet::Only([ClusterKey::Text("public".into())].into()), "{keys:?}");
    Ok(())
}

async fn cached() -> Result<()> {
    let cluster = with_secret().await?;
    let expect = async |name: &str, count: u64| {
        let rows =
            cluster.ask(&format!("SELECT count(*) FROM t WHERE name = '{name}'"), None).await?.rows;
        ensure!(rows == [[json!(count)]], "{name} has {rows:?} rows, not {count}");
        Ok(())
    };
    for _until_it_is_cached in 0..4 {
        expect(SECRET, 8).await?;
    }
    erase_secret(&cluster).await?;
    expect(SECRET, 0).await?;
    expect("public", 7).await?;
    cluster.save("t", "p", 99, &format!("id,name\n1,{SECRET}")).await?;
    expect(SECRET, 1).await
}

async fn others() -> Result<()> {
    let cluster = with_secret().await?;
    let then = cluster.save("t", "q", 0, "id,name\n3,other").await?.snapshot;
    erase_secret(&cluster).await?;
    for (test, due) in [
        ("(id, name) IN ((2, 'public'), (3, 'other'))", Some(8)),
        ("id IN (3, NULL)", Some(1)),
        ("id = 2 AND name < 'a' OR id = 3 AND name > 'a'", Some(1)),
        ("id = 2 AND name < 'a' OR id = 1 AND name > 'A'", None),
        ("id = 2 OR name > 'A'", None),
    ] {
        let reply = cluster.ask(&format!("SELECT count(*) FROM t WHERE {test}"), Some(then)).await;
        ensure!(
            reply.as_ref().ok().and_then(|it| it.rows[0][0].as_u64()) == due,
            "{test}: {reply:?}"
        );
    }
    Ok(())
}

async fn filled() -> Result<()> {
    let cluster = Cluster::start(&SETUP).await;
    cluster.ask("CREATE TABLE t (id INT, wh INT)", None).await?;
    let narrow = cluster.save("t", "p", 0, "id,wh\n1,1\n2,2\n,3\n4,4").await?.snapshot;
    cluster.ask("ALTER TABLE t ALTER id TYPE BIGINT", None).await?;
    let wide = cluster.save("t", "p", 1, "id,wh\n1,10\n2,20\n3,30").await?.snapshot;
    cluster.ask("ALTER TABLE t ALTER id TYPE DECIMAL(20,0)", None).await?;
    let widest = cluster.save("t", "p", 2, "id,wh\n2,200").await?.snapshot;
    cluster.ask("DELETE FROM t WHERE id = 1 OR id IS NULL OR id = 4", None).await?;
    await_erasure(&cluster).await?;
    for (then, sum) in [(narrow, 2), (wide, 22), (widest, 222)] {
        for (test, due) in [
            ("id = 2", Some(sum)),
            ("id IN (2, NULL) AND wh > 0", Some(sum)),
            ("id = 1", None),
            ("id = 4", None),
            ("id IS NULL", None),
            ("id IN (1, 2)", None),
            ("id + 1 = 2", None),
            ("coalesce(id, 2) = 2", None),
            ("wh = 2", None),
        ] {
            let reply =
                cluster.ask(&format!("SELECT sum(wh) FROM t WHERE {test}"), Some(then)).await;
            let found = reply.as_ref().ok().map(|it| it.rows[0][0].clone());
            ensure!(found == due.map(|it| json!(it)), "{test} at {then:?}: {reply:?}");
        }
    }
    Ok(())
}

async fn empty() -> Result<()> {
    let cluster = with_secret().await?;
    let (created, filled) =
        (cluster.ledger.catalog().table("t")?.created, cluster.ledger.applied());
    cluster.ask("TRUNCATE t", None).await?;
    await_erasure(&cluster).await?;
    ensure!(cluster.ask("SELECT count(*) FROM t", Some(created)).await?.rows == [[0]]);
    ensure!(cluster.ask("SELECT count(*) FROM t", Some(filled)).await.is_err());
    Ok(())
}

async fn unheard() -> Result<()> {
    let cluster = with_secret().await?;
    let (store, shard) = (&cluster.stores[2], cluster.stores[2].shards()[0]);
    let then = cluster.ledger.shards(shard.table, cluster.ledger.applied())?.remove(0);
    cluster.wires.isolate(NodeId(2));
    let delete = tallyfold_query::QueryRequest::new("DELETE FROM t WHERE id = 1");
    let terms = (RetentionWatermark::NONE, cluster.put_at(0, delete).await?.snapshot);
    let mut reader = Box::pin(store.reader_under(terms, shard, then.changed, then.batches));
    ensure!(timeout(Duration::from_secs(10), &mut reader).await.is_err(), "it reads erased rows");
    cluster.wires.heal();
    Ok(timeout(Duration::from_secs(30), reader).await?.map(drop)?)
}
