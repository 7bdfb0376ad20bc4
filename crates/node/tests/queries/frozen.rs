//! A worker freezes under a dashboard, and thaws.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::TryStreamExt;
use tallyfold_model::NodeId;
use tallyfold_query::Question;
use tokio::time::sleep;

use crate::cluster::{Cluster, SETUPS, catch_up};

const FOLD: u8 = 64;

/// The other nodes that answered the first gateway.
async fn ask(cluster: &Cluster) -> Vec<NodeId> {
    let question = Question { cache: false, ..Question::new("SELECT sum(v) FROM t") };
    let answer = cluster.gateway(0).ask(question).await.unwrap();
    answer.rows.try_collect::<Vec<_>>().await.unwrap();
    let edges = answer.stats.tree().into_iter();
    edges.filter(|edge| edge.child != edge.parent).map(|edge| edge.child).collect()
}

/// It is asked once, and then only when a probe has found it thawed.
pub async fn run() -> anyhow::Result<()> {
    let cluster = Cluster::start(&SETUPS[1]).await;
    cluster.ask("CREATE TABLE t (v INT) WITH (placement = 'scattered')", None).await.unwrap();
    for seq in 0..20 {
        cluster.save("t", "p", seq, "v\n1").await.unwrap();
    }
    catch_up().await;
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
    assert!(folds.load(Relaxed) <= 2 * answered + 2, "{folds:?} messages for {answered} folds");

    ask(&cluster).await;
    sleep(Duration::from_secs(1)).await;
    assert!(ask(&cluster).await.contains(&victim));
    Ok(())
}
