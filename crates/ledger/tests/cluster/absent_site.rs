//! Voters that have restarted together wait for a site that is absent, or for an operator.

use std::ops::Range;

use tallyfold_ledger::{Cursor, Step};
use tallyfold_model::Member;
use tokio::time::sleep;

use crate::{
    feed::step,
    forgetting::{has_stopped, waits_for},
    harness::*,
};

fn outside_the_third_site(nodes: Range<u32>) -> impl Iterator<Item = u32> {
    nodes.filter(|i| i % 3 != 2)
}

#[tokio::test(start_paused = true)]
async fn two_sites_that_are_put_back_wait_for_the_third_and_go_on_with_all_that_it_has() {
    for (seed, nodes, absent) in [(0, 6, "n2, n5"), (1, 9, "n2, n5, n8")] {
        let mut cluster = Cluster::new(seed, nodes, 6, |_| {}).await;
        cluster.enrol_workers().await;
        cluster.save(0, 0..5).await;
        sleep(ms(1000)).await;
        let image = |i| (i, cluster.nodes[&i].machine.image());
        let old = Vec::from_iter(outside_the_third_site(0..nodes).map(image));
        cluster.save(0, 5..20).await;
        sleep(ms(1000)).await;

        (0..nodes).for_each(|i| cluster.kill(i));
        for (i, disk) in old {
            cluster.restart_from(i, disk).await;
        }
        waits_for(cluster.ledger(0), absent).await;
        cluster.restart(5).await;
        until(|| [0, 1].into_iter().all(|i| cluster.ledger(i).is_caught_up())).await;
        cluster.check([0, 1]).await;
        cluster.save(1, 20..25).await;
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_have_all_forgotten_wait_for_a_site_that_has_only_a_worker() {
    let mut members = Vec::from_iter((0..3).map(|i| member(i, 3)));
    members.push(Member { site: "s3".into(), ..member(3, 3) });
    let mut cluster = Cluster::unfounded(16, members.clone(), |_| {}).await;
    soon(cluster.ledger(0).init(members)).await.unwrap();
    soon(cluster.ledger(0).transact(Step::CreateTable(table("t")).into())).await.unwrap();
    cluster.save(0, 0..5).await;
    sleep(ms(1000)).await;
    let old = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    cluster.save(0, 5..20).await;
    step(&cluster.nodes[&3].follower, &mut Cursor::new()).await;
    sleep(ms(2000)).await;

    (0..4).for_each(|i| cluster.kill(i));
    for (i, disk) in (0..).zip(old) {
        cluster.restart_from(i, disk).await;
    }
    waits_for(cluster.ledger(0), "n3").await;
    cluster.restart(3).await;
    sleep(ms(3000)).await;
    has_stopped(cluster.ledger(0)).await;
}
