//! A worker freezes under a dashboard, and thaws. Another is merely slow, or has just restarted.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt, TryStreamExt,
    future::{join, join3},
};
use tallyfold_model::NodeId;
use tallyfold_query::QueryRequest;
use tokio::time::sleep;

use crate::cluster::{Cluster, SETUPS, catch_up};

const FOLD: u8 = 64;

/// The other nodes that answered the first gateway.
async fn ask(cluster: &Cluster) -> Vec<NodeId> {
    let query = QueryRequest { cache: false, ..QueryRequest::new("SELECT sum(v) FROM t") };
    let answer = cluster.gateway(0).ask(query).await.unwrap();
    answer.rows.try_collect::<Vec<_>>().await.unwrap();
    let edges = answer.stats.tree().into_iter();
    edges.filter(|edge| edge.child != edge.parent).map(|edge| edge.child).collect()
}

async fn with_batches_of(rows: usize) -> Cluster {
    let cluster = Cluster::start(&SETUPS[1]).await;
    cluster.ask("CREATE TABLE t (v INT) WITH (placement = 'scattered')", None).await.unwrap();
    for seq in 0..20 {
        cluster.save("t", "p", seq, &format!("v{}", "\n1".repeat(rows))).await.unwrap();
    }
    catch_up().await;
    cluster
}

/// A scan goes to another site while the nearest replica is busy with one.
pub async fn busy() -> anyhow::Result<()> {
    let cluster = with_batches_of(10_000).await;
    let usual = ask(&cluster).await[0];
    let replicas = cluster
        .layout()
        .partitions
        .values()
        .map(|it| it.replicas.clone())
        .find(|it| it.contains(&usual))
        .unwrap();
    let folders = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        ask(&cluster).await.into_iter().find(|node| replicas.contains(node)).unwrap()
    };
    // A fold looks for a rollup for 400 ms, and then scans in two steps of as much.
    cluster.machines[usual.0 as usize].slow_cores(Duration::from_millis(400));
    let (first, second, third) = join3(folders(0), folders(100), folders(650)).await;
    assert_eq!([first, second, third].map(|node| node == usual), [true, true, false]);
    assert_eq!(folders(0).await, usual);
    Ok(())
}

/// A call that is declined has moved bytes too, and is told as an edge of its own.
pub async fn declined() -> anyhow::Result<()> {
    let cluster = with_batches_of(10_000).await;
    let usual = ask(&cluster).await;
    cluster.machines[usual[0].0 as usize].slow_cores(Duration::from_millis(400));
    let later = sleep(Duration::from_millis(650)).then(|()| ask(&cluster));
    let (_, called) = join(ask(&cluster), later).await;
    assert!(called.len() == usual.len() + 1 && called.contains(&usual[0]), "{called:?}");
    Ok(())
}

/// A worker is passed over until it has its rollups again, however late it hears that there are any.
pub async fn cold() -> anyhow::Result<()> {
    let mut cluster = with_batches_of(10_000).await;
    cluster.ask("CREATE MATERIALIZED VIEW m AS SELECT sum(v) FROM t", None).await?;
    catch_up().await;
    let victim = ask(&cluster).await[0];

    cluster.wires.isolate(victim);
    cluster.restart(victim).await;
    cluster.machines[victim.0 as usize].slow_cores(Duration::from_secs(1));
    sleep(Duration::from_secs(4)).await;
    cluster.wires.heal();
    sleep(Duration::from_secs(1)).await;
    assert!(!ask(&cluster).await.contains(&victim));

    cluster.machines[victim.0 as usize].slow_cores(Duration::ZERO);
    catch_up().await;
    ask(&cluster).await;
    sleep(Duration::from_secs(1)).await;
    assert!(ask(&cluster).await.contains(&victim));
    Ok(())
}

/// It is asked once, and then only when a probe has found it thawed.
pub async fn run() -> anyhow::Result<()> {
    let cluster = with_batches_of(1).await;
    let victim = ask(&cluster).await[0];

    cluster.wires.pause(victim);
    assert!(!ask(&cluster).await.contains(&victim));
    let (folds, mut answered) = (Arc::new(AtomicUsize::new(0)), 0);
    let counted = folds.clone();
    cluster.wires.set_meddler(move |method, bytes| {
        counted.fetch_add(usize::from(method.id == FOLD), Relaxed);
        bytes
    });
    for _ in 0..20 {
        sleep(Duration::from_secs(1)).await;
        answered += ask(&cluster).await.len();
    }
    // Whatever was held back arrives now, and is counted.
    cluster.wires.resume(victim);
    sleep(Duration::from_secs(3)).await;
    assert!(
        (answered..=2 * answered + 2).contains(&folds.load(Relaxed)),
        "{folds:?} messages for {answered} folds"
    );

    ask(&cluster).await;
    sleep(Duration::from_secs(1)).await;
    assert!(ask(&cluster).await.contains(&victim));
    Ok(())
}
