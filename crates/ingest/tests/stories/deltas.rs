//! Copies travel coded against earlier ones, and nothing depends on that.

use std::{ops::Range, time::Duration};

use arrow::{array::AsArray, datatypes::Int64Type, temporal_conversions::timestamp_us_to_datetime};
use futures::future::{join, join_all};
use tallyfold_host::{Disk, Machine, MemoryMachine};
use tallyfold_model::{Column, ColumnType, Placement, TableSpec};
use tallyfold_net::{Purpose, Weather};

use crate::{
    cluster::{Cluster, held, replace_table, seconds, table_of},
    garbage::erase,
};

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

/// Saves batches at a worker, and gives the bytes that each of a row's two copies took.
async fn save_at(cluster: &Cluster, worker: u32, seqs: Range<u64>) -> f64 {
    let before = cluster.sent_bytes(Purpose::Copy);
    for seq in seqs.clone() {
        cluster.save_csv(worker, seq, &csv(seq)).await.unwrap();
        seconds(1).await;
    }
    (cluster.sent_bytes(Purpose::Copy) - before) as f64 / (2 * METERS * seqs.count() as u64) as f64
}

/// A producer has sent twelve batches to the worker 3, which has found out the table's labels.
async fn cluster_with_a_home() -> Cluster {
    let cluster = cluster().await;
    save_at(&cluster, 3, 0..12).await;
    cluster
}

async fn restart(cluster: &mut Cluster, nodes: &[u32]) {
    let machines = Vec::from_iter(nodes.iter().map(|&node| cluster.kill(node)));
    for (&node, machine) in nodes.iter().zip(machines) {
        cluster.start(node, machine).await;
    }
    cluster.heal().await;
}

fn stored_bases_bytes(cluster: &Cluster, worker: u32) -> usize {
    cluster.machine(worker).read("delta-bases.2").map_or(0, |file| file.len())
}

async fn assert_all_are_held(cluster: &Cluster, batches: u64) {
    assert_eq!(cluster.total(held), 3 * batches);
    for seq in 0..batches {
        let back = cluster.fetch(0, seq).await.unwrap();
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
async fn a_burst_of_deltas_may_overtake_the_first_of_its_stream() {
    let cluster = cluster_with_a_home().await;
    let delay = Duration::from_millis(1)..=Duration::from_millis(80);
    cluster.wires.set_weather(Weather { delay, ..Weather::default() });
    let before = cluster.sent_bytes(Purpose::Copy);
    let send = async |seq| cluster.save_csv(4 + seq as u32 % 2, seq, &csv(seq)).await.unwrap();
    join_all((12..42).map(send)).await;
    seconds(1).await;
    let bytes = (cluster.sent_bytes(Purpose::Copy) - before) as f64 / (2 * METERS * 30) as f64;
    assert!(bytes < 1.2, "{bytes}");
    assert_all_are_held(&cluster, 42).await;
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

#[tokio::test(start_paused = true)]
async fn a_replica_sends_two_deltas_even_of_the_first_batch_that_it_takes() {
    let cluster = cluster().await;
    for seq in 0..12 {
        cluster.save_csv(0, seq, &csv(seq)).await.unwrap();
        seconds(1).await;
    }
    let bytes = [save_at(&cluster, 3, 12..13).await, save_at(&cluster, 4, 13..14).await];
    assert!(bytes.iter().all(|&bytes| bytes < 1.4), "{bytes:?}");
    assert_all_are_held(&cluster, 14).await;
}

#[tokio::test(start_paused = true)]
async fn the_first_batch_after_a_power_loss_of_all_nodes_is_a_delta() {
    let mut cluster = cluster_with_a_home().await;
    restart(&mut cluster, &[0, 1, 2, 3, 4, 5]).await;
    let bytes = save_at(&cluster, 3, 12..13).await;
    assert!(bytes < 1.4, "{bytes}");
    assert_all_are_held(&cluster, 13).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_returns_is_sent_one_delta_in_vain_and_no_whole_copy() {
    let mut cluster = cluster_with_a_home().await;
    let machine = cluster.kill(4);
    save_at(&cluster, 3, 12..90).await;
    cluster.start(4, machine).await;
    cluster.heal().await;
    let bytes = save_at(&cluster, 3, 90..93).await;
    assert!(bytes < 1.5, "{bytes}");
    assert_all_are_held(&cluster, 93).await;
}

#[tokio::test(start_paused = true)]
async fn bases_that_are_damaged_or_old_cost_a_few_whole_copies() {
    let mut cluster = cluster_with_a_home().await;
    let old = cluster.machine(4).read("delta-bases.2").unwrap();
    save_at(&cluster, 3, 12..90).await;
    cluster.machine(4).replace("delta-bases.2", &old).unwrap();
    cluster.machine(5).flip_bit("delta-bases");
    restart(&mut cluster, &[3, 4, 5]).await;
    save_at(&cluster, 3, 90..96).await;
    restart(&mut cluster, &[3, 4, 5]).await;
    let bytes = save_at(&cluster, 3, 96..97).await;
    assert!(bytes < 1.4, "{bytes}");
    assert_all_are_held(&cluster, 97).await;
}

#[tokio::test(start_paused = true)]
async fn a_panic_while_bases_are_written_or_read_costs_no_node() {
    let mut cluster = cluster_with_a_home().await;
    (3..6).for_each(|worker| cluster.machine(worker).panic_on("delta-bases"));
    save_at(&cluster, 3, 12..90).await;
    let machine = cluster.kill(4);
    machine.panic_on("delta-bases");
    cluster.start(4, machine).await;
    save_at(&cluster, 4, 90..93).await;
    assert_all_are_held(&cluster, 93).await;
}

#[tokio::test(start_paused = true)]
async fn stored_bases_stay_small_and_go_with_their_table() {
    let cluster = cluster().await;
    save_at(&cluster, 3, 0..1).await;
    seconds(5).await;
    assert_eq!(stored_bases_bytes(&cluster, 4), 0, "a producer that sends once costs no write");
    save_at(&cluster, 3, 1..600).await;
    assert!((1..4 * 8 * METERS as usize).contains(&stored_bases_bytes(&cluster, 4)));
    replace_table(cluster.ledger(0), table_of("v")).await;
    seconds(5).await;
    assert_eq!(stored_bases_bytes(&cluster, 4), 0);
}

#[tokio::test(start_paused = true)]
async fn bases_go_whose_shard_went_just_before_a_power_loss() {
    let mut cluster = cluster_with_a_home().await;
    let unwritten = cluster.machine(4).read("delta-bases.2").unwrap();
    replace_table(cluster.ledger(0), table_of("other")).await;
    seconds(5).await;
    cluster.machine(4).replace("delta-bases.2", &unwritten).unwrap();
    restart(&mut cluster, &[4]).await;
    seconds(5).await;
    assert_eq!(stored_bases_bytes(&cluster, 4), 0);
}

#[tokio::test(start_paused = true)]
async fn a_torn_base_of_a_shard_that_has_gone_does_not_stay() {
    let mut cluster = cluster_with_a_home().await;
    let old = cluster.machine(4).read("delta-bases.2").unwrap();
    replace_table(cluster.ledger(0), table_of("v")).await;
    seconds(5).await;
    cluster.machine(4).replace("delta-bases.2", &old[..old.len() / 8]).unwrap();
    restart(&mut cluster, &[4]).await;
    seconds(5).await;
    assert_eq!(stored_bases_bytes(&cluster, 4), 0);
}

#[tokio::test(start_paused = true)]
async fn a_draft_of_bases_that_a_crash_has_left_does_not_stay() {
    let mut cluster = cluster_with_a_home().await;
    let old = cluster.machine(4).read("delta-bases.2").unwrap();
    replace_table(cluster.ledger(0), table_of("v")).await;
    seconds(5).await;
    cluster.machine(4).replace("delta-bases.2.draft", &old).unwrap();
    restart(&mut cluster, &[4]).await;
    seconds(5).await;
    assert!(cluster.machine(4).read("delta-bases.2.draft").is_err());
}

#[tokio::test(start_paused = true)]
async fn bases_that_could_not_be_read_at_the_start_do_not_stay() {
    let mut cluster = cluster_with_a_home().await;
    let old = cluster.machine(4).read("delta-bases.2").unwrap();
    replace_table(cluster.ledger(0), table_of("v")).await;
    seconds(5).await;
    cluster.machine(4).replace("delta-bases.2", &old).unwrap();
    let machine = cluster.kill(4);
    machine.fail_opens(Some("delta-bases.2"));
    cluster.start(4, machine).await;
    cluster.machine(4).fail_opens(None);
    seconds(5).await;
    assert_eq!(stored_bases_bytes(&cluster, 4), 0);
}

#[tokio::test(start_paused = true)]
async fn a_delta_that_an_erasure_overtakes_leaves_no_base() {
    const SECRET: &str = "Zq7-private-Xk2";
    let report = |names: &[&str]| {
        let names = names.iter().map(|it| it.to_string()).chain((0..50).map(|it| format!("m{it}")));
        format!("name,v\n{}", String::from_iter(names.map(|name| format!("{name},7\n"))))
    };
    let cluster = Cluster::of(3).await;
    let mut table = TableSpec { placement: Placement::Packed, ..table_of("v") };
    let name = Column { name: "name".into(), column_type: ColumnType::Text, nullable: false };
    table.columns.insert(0, name);
    replace_table(cluster.ledger(0), table).await;
    cluster.save_csv(3, 0, &report(&[SECRET])).await.unwrap();
    seconds(1).await;
    // The second batch renews the base, and is still being decoded when the erasure begins.
    cluster.machine(4).slow_cores(Duration::from_secs(1));
    join(cluster.save_csv(3, 1, &report(&[])), erase(&cluster, 0)).await.0.unwrap();
    seconds(10).await;
    for worker in 3..6 {
        let file = cluster.machine(worker).read("delta-bases.2").unwrap_or_default();
        assert!(!file.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()), "at {worker}");
    }
}

/// Whether a worker's stored dictionaries have a text.
fn has_stored(cluster: &Cluster, worker: u32, text: &str) -> bool {
    let file = cluster.machine(worker).read("delta-bases.2").unwrap_or_default();
    file.windows(text.len()).any(|it| it == text.as_bytes())
}

#[tokio::test(start_paused = true)]
async fn erased_labels_do_not_come_back_from_a_gateway_that_remembers_them() {
    const SECRET: &str = "Zq7-private-Xk2";
    let report = |seq: u64, names: &[&str]| {
        let names = names.iter().map(|it| it.to_string()).chain((0..50).map(|it| format!("m{it}")));
        format!("name,v\n{}", String::from_iter(names.map(|name| format!("{name},{seq}\n"))))
    };
    let cluster = Cluster::of(3).await;
    let mut table = TableSpec { placement: Placement::Packed, ..table_of("v") };
    let name = Column { name: "name".into(), column_type: ColumnType::Text, nullable: false };
    table.columns.insert(0, name);
    replace_table(cluster.ledger(0), table).await;
    for seq in 0..12 {
        let secrets: &[_] = if seq == 1 { &[SECRET] } else { &[] };
        cluster.save_csv(0, seq, &report(seq, secrets)).await.unwrap();
        seconds(1).await;
    }
    assert!(has_stored(&cluster, 4, SECRET));
    erase(&cluster, 1).await;
    for seq in 12..24 {
        cluster.save_csv(0, seq, &report(seq, &[])).await.unwrap();
        seconds(1).await;
    }
    assert!((3..6).all(|it| has_stored(&cluster, it, "m49") && !has_stored(&cluster, it, SECRET)));
}

#[tokio::test(start_paused = true)]
async fn labels_leave_the_disk_with_their_last_row_though_nodes_restart() {
    const SECRET: &str = "Zq7-private-Xk2";
    let mut cluster = Cluster::of(3).await;
    let column =
        |name: &str, column_type| Column { name: name.into(), column_type, nullable: false };
    let table = TableSpec {
        columns: vec![column("name", ColumnType::Text), column("ts", ColumnType::Timestamp)],
        time_column: Some(1),
        retention: Some(Duration::from_secs(60)),
        placement: Placement::Packed,
        ..table_of("")
    };
    replace_table(cluster.ledger(0), table).await;
    let report = async |cluster: &Cluster, seqs: Range<u64>| {
        for seq in seqs {
            let now = timestamp_us_to_datetime(cluster.machine(0).wall_clock_micros()).unwrap();
            let names = (0..50).map(|it| format!("m{it}"));
            let names = (seq == 1).then(|| SECRET.into()).into_iter().chain(names);
            let lines = String::from_iter(names.map(|name| format!("{name},{now}\n")));
            cluster.save_csv(0, seq, &format!("name,ts\n{lines}")).await.unwrap();
            seconds(1).await;
        }
    };
    report(&cluster, 0..12).await;
    restart(&mut cluster, &[3, 4, 5]).await;
    assert!(has_stored(&cluster, 4, SECRET));
    report(&cluster, 12..80).await;
    assert!((3..6).all(|it| has_stored(&cluster, it, "m49") && !has_stored(&cluster, it, SECRET)));

    restart(&mut cluster, &[3, 4, 5]).await;
    seconds(80).await;
    assert!((3..6).all(|it| stored_bases_bytes(&cluster, it) == 0));
}

#[tokio::test(start_paused = true)]
async fn a_producer_that_sends_once_a_day_is_not_forgotten() {
    let cluster = cluster_with_a_home().await;
    tokio::time::advance(Duration::from_secs(25 * 3600)).await;
    cluster.heal().await;
    let bytes = save_at(&cluster, 3, 12..13).await;
    assert!(bytes < 1.4, "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_an_empty_disk_is_sent_each_page_once() {
    let mut cluster = cluster_with_a_home().await;
    cluster.kill(4);
    cluster.start(4, MemoryMachine::new(4)).await;
    cluster.heal().await;
    save_at(&cluster, 3, 12..16).await;
    let bytes = save_at(&cluster, 3, 16..20).await;
    assert!(bytes < 1.25, "{bytes}");
    assert_all_are_held(&cluster, 20).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_take_turns_without_waiting_for_each_other_soon_send_short_deltas() {
    let cluster = cluster_with_a_home().await;
    let delay = Duration::from_millis(15);
    cluster.wires.set_weather(Weather { delay: delay..=delay, ..Weather::default() });
    let send = async |seq: u64| cluster.save_csv(3 + seq as u32 % 3, seq, &csv(seq)).await.unwrap();
    let mut before = 0;
    for first in (12..72).step_by(12) {
        before = cluster.sent_bytes(Purpose::Copy);
        join_all((first..first + 12).map(send)).await;
        seconds(1).await;
    }
    let bytes = (cluster.sent_bytes(Purpose::Copy) - before) as f64 / (2 * METERS * 12) as f64;
    assert!(bytes < 1.2, "{bytes}");
    assert_all_are_held(&cluster, 72).await;
}

#[tokio::test(start_paused = true)]
async fn known_series_stay_short_when_new_ones_no_longer_fit() {
    let mut cluster = cluster().await;
    cluster.config.delta_contexts_budget_bytes = 400_000;
    restart(&mut cluster, &[3, 4, 5]).await;
    save_at(&cluster, 3, 0..12).await;
    for seq in 100..130 {
        let strangers = (0..2000).map(|row| format!("{},{}\n", row % 7, seq << 40 | row));
        cluster
            .save_csv(3, seq, &format!("reading,meter\n{}", String::from_iter(strangers)))
            .await
            .unwrap();
    }
    seconds(5).await;
    assert!(stored_bases_bytes(&cluster, 4) < 100_000);
    let bytes = save_at(&cluster, 3, 12..18).await;
    assert!(bytes < 1.4, "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_no_room_still_tells_the_replicas_of_a_new_producers_series() {
    let mut cluster = Cluster::of(3).await;
    let mut table = TableSpec { placement: Placement::Packed, ..table_of("meter") };
    let column_type = ColumnType::Decimal { precision: 12, scale: 0 };
    table.columns.insert(0, Column { name: "reading".into(), column_type, nullable: false });
    replace_table(cluster.ledger(0), table).await;
    cluster.config.delta_contexts_budget_bytes = 0;
    restart(&mut cluster, &[0]).await;
    cluster.save_csv(0, 0, &csv(0)).await.unwrap();
    seconds(1).await;
    let bytes = save_at(&cluster, 3, 1..2).await;
    assert!(bytes < 1.5, "{bytes}");
    assert_eq!(cluster.total(held), 6);
}
