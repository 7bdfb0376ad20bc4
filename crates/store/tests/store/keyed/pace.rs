//! A replica that nobody asks lets batches gather, but never for long, and keeps nobody waiting.

use std::time::Duration;

use tallyfold_host::MemoryMachine;
use tallyfold_store::StoreConfig;
use tokio::time::{Instant, sleep};

use super::{model::*, replica::*};
use crate::world::SHARD;

const BETWEEN_BATCHES: Duration = Duration::from_millis(200);

/// Sends a steady stream of so many batches, and gives how many of them were unresolved after each.
async fn stream(model: &mut Model, replica: &Replica, batches: usize, meters: i64) -> Vec<u64> {
    let mut unresolved = Vec::new();
    for _ in 0..batches {
        model.newest.0 += 1;
        let time = model.newest.0 as i64;
        let row =
            |meter| Row { value: time * meters + meter, meter, time, version: None, district: 0 };
        replica.put(model.save(0, (0..meters).map(row).collect())).await;
        replica.feed(model);
        sleep(BETWEEN_BATCHES).await;
        unresolved.push(model.newest.0 - replica.store.resolved(SHARD).0);
    }
    unresolved
}

async fn start() -> (Model, Replica) {
    let replica = Replica::start(MemoryMachine::new(0), StoreConfig::default()).await;
    (Model::new(&[METER, TIME], None), replica)
}

#[tokio::test(start_paused = true)]
async fn a_query_counts_as_a_reader_while_it_waits() {
    let (mut model, replica) = start().await;
    stream(&mut model, &replica, 5, 3).await;
    replica.machine.slow_disk(Duration::from_secs(30));
    let terms = (model.table.watermark, model.removals.erasing);
    let query = replica.store.reader_under(terms, SHARD, model.newest, 5);
    tokio::select! {
        _ = query => panic!("it has not waited"),
        () = async {
            sleep(Duration::from_secs(20)).await;
            assert_eq!(replica.store.effort(SHARD).waiting_reads, 1);
        } => {}
    }
    assert_eq!(replica.store.effort(SHARD).waiting_reads, 0);
}

#[tokio::test(start_paused = true)]
async fn a_steady_stream_gathers_for_some_seconds_and_is_no_lag() {
    let (mut model, replica) = start().await;
    let most = stream(&mut model, &replica, 110, 3).await.into_iter().max().unwrap();
    assert!((30..=42).contains(&most), "{most}");
    assert!(replica.store.resolved(SHARD) < model.newest);
    assert_eq!(replica.store.resolver_lag(SHARD), Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(replica.store.resolved(SHARD), model.newest);
}

#[tokio::test(start_paused = true)]
async fn neither_a_reader_nor_a_removal_nor_many_rows_wait_for_that() {
    let (mut model, replica) = start().await;
    assert!(stream(&mut model, &replica, 15, 3).await[14] > 10);
    let asked = Instant::now();
    replica.reader(&model, model.newest).await.unwrap();
    assert!(asked.elapsed() < BETWEEN_BATCHES / 10);

    assert!(stream(&mut model, &replica, 15, 3).await[14] > 10);
    model.newest.0 += 1;
    model.retract(0);
    assert!(stream(&mut model, &replica, 6, 3).await.iter().any(|&unresolved| unresolved <= 1));

    assert!(
        stream(&mut model, &replica, 8, 30_000).await[2..].iter().all(|&unresolved| unresolved < 4)
    );
}
