//! An erasure ends in time, whatever is removed after it from its own table or from others.

use std::{sync::Arc, time::Duration};

use tallyfold_ingest::Format;
use tallyfold_ledger::Step;
use tallyfold_model::{NodeId, Snapshot, TableSpec};
use tallyfold_net::Weather;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{cluster::*, keys};

/// The three seconds of `erase_within`, and those that the chores' own pauses take.
const DEADLINE: Duration = Duration::from_secs(14);
/// A long call is repeated after so long.
const REPEAT_AFTER: Duration = Duration::from_secs(15);
const LIST_ABSENT: u8 = 174;

/// Saves a batch with a key of its own, and retracts it.
async fn remove(cluster: &Cluster, table: &str, seq: u64) -> Snapshot {
    // With so many rows it travels as a delta, and so leaves its key in the dictionaries of series.
    let rows =
        String::from_iter((0..60).map(|minute| format!("\n{seq},2026-01-01 00:{minute:02}:00")));
    let (intake, rows) = (cluster.intake(0), format!("meter,ts{rows}"));
    intake.save(table, batch(seq), Format::Csv, rows.into()).await.unwrap();
    intake.retract(table, &batch(seq)).await.unwrap()
}

/// Removes rows from so many keyed tables in turn, and demands that each removal is erased in time.
async fn remove_steadily(tables: u64) {
    let cluster = Cluster::erasing_promptly(3).await;
    for nth in 0..tables {
        let spec = TableSpec { name: format!("k{nth}"), ..keys::spec(&[0, 1]) };
        cluster.ledger(0).transact(Step::CreateTable(spec).into()).await.unwrap();
    }
    let (ledger, mut waiting, began) = (cluster.ledger(0), Vec::new(), Instant::now());
    for seq in (0..).take_while(|_| began.elapsed() < 2 * DEADLINE) {
        let table = ledger.catalog().table(&format!("k{}", seq % tables)).unwrap().clone();
        waiting.push((table.id, remove(&cluster, &table.spec.name, seq).await, Instant::now()));
        cluster.note_summaries_erased();
        sleep(Duration::from_millis(100)).await;
        waiting.retain(|&(table, removal, _)| {
            ledger.removals(table).state().unwrap().erased_everywhere() < removal
        });
        if let Some((_, removal, _)) = waiting.first().filter(|it| it.2.elapsed() > DEADLINE) {
            panic!("{removal} is late: {:?}", cluster.controller(0).erasures().await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_is_not_starved_by_later_removals_from_its_table() {
    remove_steadily(1).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_is_not_starved_by_those_of_other_tables() {
    remove_steadily(8).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_outlasts_the_loss_of_a_reply_about_its_keys() {
    let cluster = Cluster::erasing_promptly(3).await;
    replace_table(cluster.ledger(0), keys::spec(&[0, 1])).await;
    let (wires, delay) = (&cluster.wires, Duration::from_millis(1));
    wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let (replied, mut messages) = (Arc::new(Notify::new()), 0);
    let signal = replied.clone();
    wires.set_meddler(move |method, body| {
        messages += u32::from(method.id == LIST_ABSENT);
        if method.id == LIST_ABSENT && messages == 2 {
            signal.notify_one();
        }
        body
    });
    remove(&cluster, "t", 0).await;

    // The cut is too short for anybody to fall under suspicion.
    let lose_the_reply = async {
        replied.notified().await;
        let leader = cluster.ledger(0).leader().unwrap();
        (3..6).for_each(|worker| wires.cut_one_way(NodeId(worker), leader));
        sleep(2 * delay).await;
        wires.heal();
    };
    let await_the_erasure = async {
        let began = Instant::now();
        while let erasures = cluster.controller(0).erasures().await
            && !erasures[0].done
        {
            assert!(began.elapsed() < DEADLINE + REPEAT_AFTER, "{erasures:?}");
            cluster.note_summaries_erased();
            seconds(1).await;
        }
        assert!(began.elapsed() > REPEAT_AFTER, "no reply was lost");
    };
    tokio::join!(lose_the_reply, await_the_erasure);
    assert_eq!(cluster.ledger(0).key_searches(), []);
}

#[tokio::test(start_paused = true)]
async fn garbage_that_keeps_coming_does_not_undo_what_a_worker_has_erased() {
    let cluster = Cluster::of(3).await;
    cluster.save(0..2).await;
    let erased = crate::garbage::erase(&cluster, 0).await;
    seconds(5).await;
    cluster.note_summaries_erased();
    let (store, through) = (cluster.store(3), cluster.ledger(0).newest().await.unwrap());
    let _abandoned = crate::fences::stage(&cluster).await;
    seconds(3).await;
    assert_eq!(cluster.count(3, uncommitted), 1);
    store.collect(through, |_| true);
    assert_eq!((cluster.count(3, uncommitted), store.erased(store.shards()[0])), (0, erased));
}
