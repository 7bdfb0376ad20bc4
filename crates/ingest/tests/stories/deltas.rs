//! Copies travel coded against earlier ones, and nothing depends on that.

use std::{ops::Range, time::Duration};

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::future::join_all;
use tallyfold_host::MemoryMachine;
use tallyfold_model::{Placement, TableSpec};
use tallyfold_net::{Purpose, Weather};

use crate::cluster::{Cluster, batch, held, replace_table, seconds, table_of};

const METERS: u64 = 500;

/// Two integers, so only a trial can tell which is the meter and which its reading.
async fn cluster() -> Cluster {
    let cluster = Cluster::of(3).await;
    let columns = [table_of("reading").columns, table_of("meter").columns].concat();
    let table = TableSpec { columns, placement: Placement::Packed, ..table_of("") };
    replace_table(cluster.ledger(0), table).await;
    cluster
}

/// A few meters are missing, and the readings have eight bits of news.
fn rows(seq: u64) -> Vec<(i64, i64)> {
    let noise = |of: u64| xxhash_rust::xxh3::xxh3_64(&of.to_le_bytes()) >> 32;
    let row = |meter| {
        let luck = noise((seq + 1) * METERS + meter);
        (luck >> 8 & 63 > 0).then(|| ((luck % 256) as i64, noise(meter) as i64))
    };
    (0..METERS).filter_map(row).collect()
}

fn csv(seq: u64) -> String {
    let lines = rows(seq).into_iter().map(|(reading, meter)| format!("{reading},{meter}\n"));
    format!("reading,meter\n{}", lines.collect::<String>())
}

/// Saves batches through the gateways in turn, and gives the bytes that a copy of a row took.
async fn save(cluster: &Cluster, seqs: Range<u64>) -> f64 {
    let before = cluster.sent_bytes(Purpose::Copy);
    for seq in seqs.clone() {
        cluster.save_csv(seq as u32 % 3, seq, &csv(seq)).await.unwrap();
        seconds(1).await;
    }
    (cluster.sent_bytes(Purpose::Copy) - before) as f64 / (3 * METERS * seqs.count() as u64) as f64
}

async fn assert_all_are_held(cluster: &Cluster, batches: u64) {
    assert_eq!(cluster.total(held), 3 * batches);
    for seq in 0..batches {
        let back = cluster.intake(0).fetch("t", &batch(seq)).await.unwrap();
        let column = |at| back.column(at).as_primitive::<Int64Type>().values().to_vec();
        assert_eq!((column(0), column(1)), rows(seq).into_iter().unzip());
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_costs_little_more_than_its_news() {
    let cluster = cluster().await;
    assert!(save(&cluster, 0..3).await > 4.9);
    save(&cluster, 3..12).await;
    let bytes = save(&cluster, 12..24).await;
    assert!(bytes < 1.2, "{bytes}");
    assert_all_are_held(&cluster, 24).await;
}

#[tokio::test(start_paused = true)]
async fn batches_that_do_not_wait_for_each_other_are_deltas_too() {
    let cluster = cluster().await;
    save(&cluster, 0..12).await;
    // As on a TCP connection, no message overtakes another.
    let delay = Duration::from_millis(15);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let before = cluster.sent_bytes(Purpose::Copy);
    let send = async |seq| cluster.save_csv(0, seq, &csv(seq)).await.unwrap();
    join_all((12..32).map(send)).await;
    let bytes = (cluster.sent_bytes(Purpose::Copy) - before) as f64 / (3 * METERS * 20) as f64;
    assert!(bytes < 1.2, "{bytes}");
    seconds(1).await;
    assert_all_are_held(&cluster, 32).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_forgotten_is_sent_whole_copies_and_soon_short_ones_again() {
    let mut cluster = cluster().await;
    save(&cluster, 0..12).await;
    for (seq, node) in [(12, 3), (30, 1)] {
        let machine = cluster.kill(node);
        cluster.start(node, machine).await;
        cluster.heal().await;
        save(&cluster, seq..seq + 12).await;
        assert!(save(&cluster, seq + 12..seq + 18).await < 1.2);
    }
    assert_eq!(cluster.sent_bytes(Purpose::Repair), 0);
    assert_all_are_held(&cluster, 48).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_can_remember_nothing_still_get_every_copy() {
    let mut cluster = cluster().await;
    cluster.config.delta_contexts_budget_bytes = 0;
    for node in [3, 4] {
        cluster.kill(node);
        cluster.start(node, MemoryMachine::new(node.into())).await;
    }
    cluster.heal().await;
    save(&cluster, 0..18).await;
    assert_eq!(cluster.sent_bytes(Purpose::Repair), 0);
    assert_all_are_held(&cluster, 18).await;
}

#[tokio::test(start_paused = true)]
async fn every_batch_comes_back_right_after_lost_doubled_and_overtaken_copies_and_crashes() {
    let mut cluster = cluster().await;
    save(&cluster, 0..12).await;
    let delay = Duration::from_millis(1)..=Duration::from_millis(60);
    cluster.wires.set_weather(Weather {
        delay,
        loss: 0.02,
        duplication: 0.1,
        stragglers: 0.05,
        straggle: Duration::from_secs(1),
    });
    for round in 0..24 {
        let victim = 3 + round as u32 / 4 % 3;
        let dead = (round % 4 == 3).then(|| cluster.kill(victim));
        let insist = async |seq: u64| {
            while cluster.save_csv(seq as u32 % 3, seq, &csv(seq)).await.is_err() {}
        };
        join_all((12 + 5 * round..12 + 5 * round + 5).map(insist)).await;
        if let Some(machine) = dead {
            cluster.start(victim, machine).await;
        }
    }
    cluster.wires.set_weather(Weather::default());
    cluster.heal().await;
    save(&cluster, 132..144).await;
    assert!(save(&cluster, 144..150).await < 1.2);
    assert_all_are_held(&cluster, 150).await;
}
