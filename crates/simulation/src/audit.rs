//! What a cluster must do by itself once it is left in peace.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tallyfold_host::Disk;
use tallyfold_model::{KeySet, NodeId, Shard, Span, Table};
use tallyfold_store::{Scan, ShardReader};
use tokio::time::{Instant, sleep, timeout};

use crate::{scene, world::World};

/// How long it may take.
pub const PATIENCE: Duration = Duration::from_secs(60);
const ONE_LOOK: Duration = Duration::from_secs(5);

/// Repeats a test until it passes, or fails with its last complaint.
pub async fn eventually<Test: Future<Output = Result<()>>>(test: impl Fn() -> Test) -> Result<()> {
    let give_up = Instant::now() + PATIENCE;
    loop {
        match timeout(ONE_LOOK, test()).await.context("it hangs").flatten() {
            Ok(()) => return Ok(()),
            Err(error) if Instant::now() > give_up => bail!("after {PATIENCE:?}: {error:#}"),
            Err(_) => sleep(Duration::from_millis(250)).await,
        }
    }
}

/// Returns once every node is ready, and every gateway calls the cluster healthy. A node that
/// exits is started again, as a service manager would.
pub async fn healthy(world: &World) -> Result<()> {
    let is_healthy = async || {
        world.start_all();
        for member in world.members() {
            let node = world.node(member.id).with_context(|| format!("{} is down", member.id))?;
            timeout(ONE_LOOK / 2, node.ready())
                .await
                .with_context(|| format!("{}", member.id))??;
            if let Ok(front) = node.front() {
                let status = front.controller.status().await;
                ensure!(status.healthy, "{} sees {}", member.id, serde_json::to_string(&status)?);
            }
        }
        Ok(())
    };
    eventually(is_healthy).await.context("the cluster did not recover")
}

/// Returns once each partition has three replicas in three sites, from each of whose own disks
/// every row can be read. This does not take the cluster's word for it.
pub async fn replicated(world: &World) -> Result<()> {
    let is_replicated = async || {
        let gateway = world.node(NodeId(0)).context("a gateway is down")?;
        let ledger = gateway.ledger()?;
        let (snapshot, layout) = (ledger.newest().await?, ledger.layout());
        for (id, partition) in &layout.partitions {
            let sites = partition.replicas.iter().map(|&replica| layout.site(replica));
            let sites = std::collections::BTreeSet::from_iter(sites);
            ensure!(sites.len() == 3 && partition.leaving.is_empty(), "{id} is {partition:?}");
        }
        for table in ledger.catalog().tables.values() {
            for status in ledger.shards(table.id, snapshot)? {
                let shard = Shard { table: table.id, partition: status.partition };
                let replicas = &layout.partitions[&status.partition].replicas;
                same_manifests(world, shard, replicas)?;
                // The ledger does not know how many rows a `DELETE` took or a key has superseded,
                // but the replicas must agree.
                let stored = ledger.removals(table.id).state().is_none().then_some(status.rows);
                let mut counting = stored.filter(|_| !table.is_keyed());
                for &replica in replicas {
                    let check = async {
                        let node = world.node(replica).context("it is down")?;
                        let reader = node.store()?.reader(shard, status.changed, status.batches);
                        let reader = timeout(ONE_LOOK / 2, reader).await??;
                        let rows = count_rows(&reader, table)?;
                        ensure!(rows == *counting.get_or_insert(rows), "{rows} rows count");
                        if let Some(stored) = stored.filter(|_| table.is_keyed()) {
                            let rows = count_rows(&reader.with_unerased_rows(), table)?;
                            ensure!(rows == stored, "{rows} rows of {stored} are stored");
                        }
                        Ok(())
                    };
                    check.await.with_context(|| format!("{shard} on {replica}"))?;
                }
            }
        }
        Ok(())
    };
    eventually(is_replicated).await.context("the data is not on three disks")
}

/// Reads every column of every row that a reader gives.
fn count_rows(reader: &ShardReader, table: &Table) -> Result<u64> {
    let (span, schema) = (Span::through(reader.through()), table.spec.arrow_schema());
    let columns = (0..schema.fields().len()).collect();
    let batches = reader.scan(Scan { span, times: None, keys: KeySet::Any, columns }, &schema);
    batches.map(|batch| Ok(batch?.num_rows() as u64)).sum()
}

/// Sets the ledger's time to the true one if a blackout has put it behind, as an operator would have to.
pub async fn set_time_after_blackout(world: &World, now_micros: impl Fn() -> i64) -> Result<()> {
    let set_time = async || {
        let ledger = scene::ledger(world)?;
        tracing::info!("the ledger's time is set, and was {} µs behind", ledger.clock_gap_micros());
        Ok(ledger.set_time(now_micros()).await.map(drop)?)
    };
    match world.has_had_blackout() {
        true => eventually(set_time).await.context("the time cannot be set"),
        false => Ok(()),
    }
}

/// Returns once all removed rows are said to be erased, if that is due soon. An erasure waits for
/// every member, so those that have died for good are retired, as an operator would have to.
pub async fn erased(world: &World) -> Result<()> {
    let is_erased = async || {
        let gateway = world.node(NodeId(0)).context("a gateway is down")?;
        gateway.ledger()?.newest().await?;
        let alive = world.all(|_| true);
        for &dead in gateway.ledger()?.layout().members.keys().filter(|id| !alive.contains(id)) {
            gateway.front()?.retire(dead).await?;
        }
        let erasures = gateway.front()?.controller.erasures().await;
        ensure!(erasures.iter().all(|erasure| erasure.done), "{erasures:?}");
        Ok(())
    };
    match world.erase_within() < PATIENCE {
        true => eventually(is_erased).await.context("removed rows were not erased"),
        false => Ok(()),
    }
}

/// Fails unless all replicas have the same manifests of a shard, byte for byte.
fn same_manifests(world: &World, shard: Shard, replicas: &[NodeId]) -> Result<()> {
    let folder = format!("manifests/{}-{}", shard.table, shard.partition);
    let manifests = |&replica: &NodeId| {
        let disk = world.machine(replica);
        let file = |name: String| Ok((disk.read(&format!("{folder}/{name}"))?, name));
        let mut files = disk.list(&folder)?.into_iter().map(file).collect::<Result<Vec<_>>>()?;
        files.retain(|(bytes, name)| !world.is_forgotten(&format!("{folder}/{name}"), bytes));
        Ok(files)
    };
    let all = replicas.iter().map(manifests).collect::<Result<Vec<_>>>()?;
    ensure!(all.windows(2).all(|pair| pair[0] == pair[1]), "{replicas:?} differ in {folder}");
    Ok(())
}
