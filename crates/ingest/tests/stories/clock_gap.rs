//! The status tells of retention that is late because the ledger's time is behind the clocks.

use crate::cluster::{Cluster, seconds};

const DAY_MICROS: i64 = 86_400_000_000;

#[tokio::test(start_paused = true)]
async fn a_ledger_that_is_behind_the_clocks_is_a_problem_until_its_time_is_set() {
    let cluster = Cluster::of(3).await;
    seconds(2).await;
    for node in cluster.ledger(0).layout().members.keys() {
        cluster.machine(node.0).jump_clock(DAY_MICROS);
    }
    seconds(5).await;
    let status = cluster.status(0).await;
    assert!(status.healthy, "no data is at risk");
    assert!(status.problems.concat().contains("tallyfold cluster set-time"), "{status:?}");

    let now_micros = tallyfold_host::Machine::wall_clock_micros(cluster.machine(0));
    cluster.ledger(0).set_time(now_micros).await.unwrap();
    assert_eq!(cluster.status(0).await.problems, [""; 0]);
}
