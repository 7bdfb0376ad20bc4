//! A worker without its high-water mark can tell a table that the ledger has forgotten from one
//! that it has purged.

use tallyfold_ledger::{Cursor, Outdated, Step};
use tokio::time::{sleep, timeout};

use crate::{feed::step, forgetting::waits_for, harness::*};

const WORKER: u32 = 3;

async fn create(cluster: &Cluster, name: &str) {
    soon(cluster.ledger(0).transact(Step::CreateTable(table(name)).into())).await.unwrap();
}

/// The worker hears of a table and goes down. The voters may then go back to before that table, and
/// give its id to another. The table with that id is purged, and the worker returns without its
/// high-water mark.
async fn return_after_a_purge(is_forgotten: bool) -> Cluster {
    let mut cluster = Cluster::new(1, 4, 3, |_| {}).await;
    sleep(ms(1000)).await;
    let old = [0, 1, 2].map(|i| cluster.nodes[&i].machine.image());
    create(&cluster, "s").await;
    let id = cluster.ledger(0).catalog().table("s").unwrap().id;
    step(&cluster.nodes[&WORKER].follower, &mut Cursor::new()).await;
    cluster.kill(WORKER);

    if is_forgotten {
        (0..3).for_each(|i| cluster.kill(i));
        for (i, disk) in (0..).zip(old) {
            cluster.restart_from(i, disk).await;
        }
        waits_for(cluster.ledger(0), "n3").await;
        cluster.ledger(0).accept_loss().await.unwrap();
        cluster.save(0, 0..5).await;
        create(&cluster, "s").await;
        assert_eq!(cluster.ledger(0).catalog().table("s").unwrap().id, id);
    }
    soon(cluster.ledger(0).transact(Step::DropTable { id, name: "s".into() }.into()))
        .await
        .unwrap();

    let mut disk = cluster.nodes[&WORKER].machine.power_loss().image();
    disk.files.remove("witness/worker");
    cluster.restart_from(WORKER, disk).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_table_whose_id_was_purged_does_not_pass_for_a_purged_one() {
    let cluster = return_after_a_purge(true).await;
    let (worker, cursor) = (&cluster.nodes[&WORKER].follower, Cursor::new());
    let update = timeout(ms(10_000), worker.next(&cursor)).await;
    assert!(!matches!(update, Ok(Ok(_))), "the worker is told to delete a forgotten table");

    cluster.ledger(0).accept_loss().await.unwrap();
    soon(worker.next(&cursor)).await.unwrap_err();
    assert_eq!(worker.outdated(), Some(Outdated::Rows));
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_has_missed_a_purge_hears_of_it() {
    let mut cluster = return_after_a_purge(false).await;
    let update = soon(cluster.nodes[&WORKER].follower.next(&Cursor::new())).await.unwrap();
    assert_eq!(update.catalog.tables.len(), 1);
    cluster.save(0, 0..5).await;
}
