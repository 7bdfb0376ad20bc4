//! From the client to the commit.

use std::time::Duration;

use futures::future::{join, join_all};
use tallyfold_ingest::{Format, Receipt};
use tallyfold_model::{BatchId, Code, Expiry, NodeId, TableSpec};
use tallyfold_net::{Purpose, Weather};
use tokio::time::{Instant, timeout};

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn a_batch_counts_once_however_often_it_is_sent() {
    let cluster = Cluster::of(6).await;
    let (one, other) = join(cluster.save_csv(0, 0, "v\n0"), cluster.save_csv(1, 0, "v\n0")).await;
    let (one, other) = (one.unwrap(), other.unwrap());
    assert!(one.snapshot == other.snapshot && one.duplicate != other.duplicate);

    seconds(15).await;
    let copied = cluster.sent_bytes(Purpose::Copy);
    let again = cluster.save_csv(2, 0, "v\r\n+0\r\n").await;
    assert_eq!(again, Ok(Receipt { duplicate: true, ..one }));
    assert_eq!(cluster.save_csv(2, 0, "v\n1").await.unwrap_err().code, Code::Conflict);
    assert_eq!(cluster.sent_bytes(Purpose::Copy), copied);
    assert_eq!((cluster.sent_bytes(Purpose::Repair), cluster.total(uncommitted)), (0, 0));
    cluster.assert_holds(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_behind_does_not_answer_for_a_dropped_table() {
    let cluster = Cluster::of(3).await;
    let leader = cluster.ledger(0).leader().unwrap().0;
    let behind = (leader + 1) % 3;
    cluster.save_csv(behind, 0, "v\n0").await.unwrap();
    // The same batch, which is no duplicate now; then a row that only the new table takes.
    for column in ["v", "w"] {
        seconds(1).await;
        cluster.wires.isolate(NodeId(behind));
        replace_table(cluster.ledger(leader), table_of(column)).await;
        cluster.wires.heal();
        assert!(!cluster.save_csv(behind, 0, &format!("{column}\n0")).await.unwrap().duplicate);
    }
    cluster.heal().await;
    cluster.assert_holds(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_paused_worker_delays_no_batch() {
    let cluster = Cluster::of(3).await;
    cluster.wires.pause(NodeId(4));
    let begun = Instant::now();
    cluster.save(0..5).await;
    assert!(begun.elapsed() < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn with_two_replicas_away_a_batch_moves_and_its_first_copy_is_collected() {
    let cluster = Cluster::of(6).await;
    let [stays, silent, full] = cluster.replicas(0)[..] else { panic!() };
    cluster.wires.isolate(NodeId(silent));
    cluster.machine(full).set_capacity(Some(0));
    cluster.save(0..10).await;
    assert_eq!(cluster.count(stays, held), 0);
    assert!(cluster.count(stays, uncommitted) > 0);

    seconds(25).await;
    assert_eq!(cluster.total(uncommitted), 0);
    cluster.assert_holds(10).await;
}

#[tokio::test(start_paused = true)]
async fn one_synced_copy_is_never_acknowledged() {
    let cluster = Cluster::of(3).await;
    cluster.machine(3).fail_syncs(true);
    cluster.machine(4).set_capacity(Some(0));
    assert_eq!(cluster.save_csv(0, 0, "v\n0").await.unwrap_err().code, Code::Disk);
    assert_eq!(cluster.fetch(0, 0).await.unwrap_err().code, Code::UnknownBatch);

    cluster.machine(3).fail_syncs(false);
    cluster.machine(4).set_capacity(None);
    cluster.save(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn a_client_may_hang_up_at_any_moment() {
    let cluster = Cluster::of(3).await;
    for seq in 0..40 {
        let csv = format!("v\n{seq}");
        drop(timeout(Duration::from_millis(3 * seq), cluster.save_csv(2, seq, &csv)).await);
    }
    assert!(cluster.total(uncommitted) > 0);
    cluster.save(0..40).await;
    seconds(25).await;
    assert_eq!(cluster.total(uncommitted), 0);
    cluster.assert_holds(40).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_gateway_refuses_and_recovers() {
    let mut cluster = Cluster::of(3).await;
    cluster.config.budget_bytes = 100 << 10;
    let machine = cluster.kill(2);
    cluster.start(2, machine).await;
    let outcomes = join_all((0..10).map(|seq| cluster.save_csv(2, seq, "v\n0"))).await;
    let refusals: Vec<_> = outcomes.into_iter().filter_map(|it| Some(it.err()?.code)).collect();
    assert_eq!(refusals, [Code::Overloaded; 7]);
    cluster.save_csv(2, 9, "v\n0").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn lost_doubled_and_late_messages_change_nothing() {
    let cluster = Cluster::of(6).await;
    let (delay, straggle) = (Duration::ZERO..=Duration::from_millis(30), Duration::from_secs(15));
    let weather = Weather { delay, loss: 0.03, duplication: 0.1, stragglers: 0.03, straggle };
    cluster.wires.set_weather(weather);
    cluster.save(0..60).await;
    cluster.wires.set_weather(Weather::default());
    seconds(70).await;
    assert_eq!(cluster.total(uncommitted), 0);
    cluster.assert_holds(60).await;
}

/// The table is looked up, then a row expires and a replica restarts, and only then is the batch copied.
#[tokio::test(start_paused = true)]
async fn a_new_epoch_does_not_hide_that_rows_have_expired_on_the_way() {
    let mut cluster = Cluster::of(3).await;
    let (retention, expiry) = (Some(Duration::from_secs(20)), Expiry::Row);
    let spec = TableSpec { retention, expiry, primary_key: None, ..crate::keys::spec(&[]) };
    replace_table(cluster.ledger(0), spec).await;
    let ledger = cluster.ledger(0).clone();
    let table = || ledger.catalog().table("t").unwrap().clone();
    let before = table();
    let time = arrow::temporal_conversions::timestamp_us_to_datetime(before.limit.0).unwrap();
    let csv = format!("meter,ts\n1,{time}\n2,2027-01-01 12:00:00");
    assert_eq!(cluster.save_csv(0, 0, &csv).await.unwrap().expired_rows, 0);

    let intake = cluster.intake(0).clone();
    let mut save = std::pin::pin!(intake.save(
        "t",
        BatchId { producer: "new".into(), seq: 0 },
        Format::Csv,
        csv.into()
    ));
    assert!(futures::poll!(&mut save).is_pending());
    while table().watermark == before.watermark {
        seconds(1).await;
    }
    let machine = cluster.kill(3);
    cluster.start(3, machine).await;
    cluster.heal().await;
    assert_eq!(save.await.unwrap().expired_rows, 1);
}
