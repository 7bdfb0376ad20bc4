//! A read gets the snapshot before its tick's entry, and still has all that anyone knew when it began.

use std::cell::Cell;

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_model::{NodeId, Snapshot};
use tallyfold_net::Weather;
use tokio::time::{sleep, timeout};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_read_beside_a_write_gets_the_snapshot_before_it() {
    let cluster = Cluster::new(0, 3, 3, |_| {}).await;
    for gateway in 0..3 {
        let writer = Writer::open(cluster.ledger(gateway)).await;
        let (saved, read) = tokio::join!(writer.save(gateway.into()), writer.ledger.newest());
        assert_eq!(read.unwrap(), saved.unwrap().previous());
    }
}

/// The model is one register: the newest snapshot that any client has been told, or any replica has applied.
/// Leaders are cut off and frozen, so that they go on for a while beside their successors.
#[test]
fn no_read_lacks_what_was_known_anywhere_while_leaders_are_deposed() {
    for_seeds(async |seed| {
        let cluster = Cluster::new(seed, 5, 5, |_| {}).await;
        let writers = join_all((0..5).map(|node| Writer::open(cluster.ledger(node)))).await;
        cluster.network.set_weather(Weather {
            delay: ms(1)..=ms(30),
            loss: 0.002,
            duplication: 0.01,
            stragglers: 0.01,
            straggle: ms(500),
        });
        let (told, reads, elections) = (&Cell::new(Snapshot::EMPTY), &Cell::new(0), || {
            cluster.ledgers().map(|it| it.elections()).sum::<u64>()
        });
        let (mut chance, elections_before) = (SmallRng::seed_from_u64(seed), elections());
        let requests = Vec::from_iter((0..2000).map(|nth| {
            let (due, cluster) = (ms(chance.random_range(0..12_000)), &cluster);
            let writer = &writers[chance.random_range(0..writers.len())];
            async move {
                sleep(due).await;
                let known = cluster.ledgers().map(|it| it.applied()).fold(told.get(), Ord::max);
                if nth % 2 == 0 {
                    let saved = soon(writer.save(nth)).await.unwrap();
                    told.set(told.get().max(saved));
                } else {
                    let read = soon(writer.ledger.newest()).await.unwrap();
                    assert!(known <= read, "{known} was known before a read of {read}");
                    told.set(told.get().max(read));
                    reads.set(reads.get() + 1);
                }
            }
        }));
        let faults = async {
            for round in 0..4 {
                sleep(ms(chance.random_range(500..1500))).await;
                let leader = NodeId(cluster.leader(round).await);
                match chance.random() {
                    true => cluster.network.isolate(leader),
                    false => cluster.network.pause(leader),
                }
                sleep(ms(chance.random_range(600..2000))).await;
                cluster.network.heal();
                cluster.network.resume(leader);
            }
        };
        timeout(ms(60_000), async { tokio::join!(join_all(requests), faults) }).await.unwrap();
        assert!(reads.get() == 1000 && elections() > elections_before);
    });
}
