//! Replicas come to have equal segments, whenever each has flushed, and so can mend each other.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tallyfold_host::{Disk, MemoryMachine};
use tallyfold_model::{Column, ColumnType, NodeId, TableSpec};

use crate::{
    cluster::*,
    quarantine::{delete_negatives, erase},
};

/// A worker's segments, by the names of their files.
fn segments(cluster: &Cluster, worker: u32) -> BTreeMap<String, Vec<u8>> {
    let files = cluster.machine(worker).image().files.into_iter();
    let segments = files.filter(|(path, _)| path.ends_with(".segment"));
    segments
        .map(|(path, bytes)| (path.rsplit('/').next().unwrap().into(), bytes.to_vec()))
        .collect()
}

fn assert_equal_segments(cluster: &Cluster) {
    let sizes = |id| Vec::from_iter(segments(cluster, id).into_iter().map(|it| (it.0, it.1.len())));
    assert!(!sizes(3).is_empty());
    let mut files = cluster.machine(3).image().files.into_iter();
    assert!(files.all(|(path, bytes)| !path.ends_with(".parity") || bytes.len() < 13_000));
    for other in [4, 5] {
        assert_eq!(sizes(3), sizes(other));
        assert!(segments(cluster, 3) == segments(cluster, other), "n{other} has other bytes");
    }
}

/// Cuts the workers off from each other, and has each flush after another number of batches.
async fn drift_apart(cluster: &mut Cluster) {
    for (worker, batches) in [(3, 2), (4, 3), (5, 100)] {
        cluster.wires.cut(NodeId(worker), NodeId(3 + (worker + 1) % 3));
        cluster.wires.cut(NodeId(3 + (worker + 1) % 3), NodeId(worker));
        cluster.store_config.segment_batches = batches;
        let machine = cluster.kill(worker);
        cluster.start(worker, machine).await;
    }
    cluster.heal().await;
}

#[tokio::test(start_paused = true)]
async fn two_replicas_that_flushed_different_spans_mend_each_other() {
    let mut cluster = Cluster::of(3).await;
    drift_apart(&mut cluster).await;
    for seq in 0..3 {
        cluster.save_noise(seq, 20_000).await.unwrap();
    }
    seconds(20).await;
    assert_eq!([3, 4].map(|worker| segments(&cluster, worker).len()), [2, 1]);
    cluster.wires.heal();
    seconds(60).await;
    survives_holes(cluster, 20_000).await;
}

#[tokio::test(start_paused = true)]
async fn two_replicas_with_unlike_blocks_survive_large_holes() {
    let mut cluster = Cluster::of(3).await;
    cluster.store_config.segment_batches = 100;
    cluster.store_config.keeps_parity = true;
    for worker in 3..6 {
        cluster.store_config.block_rows = 20_000 * worker as usize;
        let machine = cluster.kill(worker);
        cluster.start(worker, machine).await;
    }
    cluster.heal().await;
    for seq in 0..7 {
        cluster.save_noise(seq, 10_000).await.unwrap();
    }
    seconds(60).await;
    assert!(segments(&cluster, 3) != segments(&cluster, 4));
    survives_holes(cluster, 100_000).await;
}

/// Two workers get such a hole in different places, and the third loses its disk.
async fn survives_holes(mut cluster: Cluster, hole_bytes: usize) {
    let saved = cluster.fetch(0, 0).await.unwrap();
    cluster.kill(5);
    for (worker, machine) in [3, 4].map(|worker| (worker, cluster.kill(worker))) {
        let files = machine.image().files.into_iter().filter(|it| it.0.ends_with(".segment"));
        let (path, bytes) = files.max_by_key(|(_, bytes)| bytes.len()).unwrap();
        let (file, at) = (machine.open(&path).unwrap(), bytes.len() as u32 * (worker - 2) / 4);
        file.write_at(at.into(), &vec![0; hole_bytes]).and_then(|()| file.sync()).unwrap();
        cluster.start(worker, machine).await;
    }
    cluster.start(5, MemoryMachine::new(55)).await;
    seconds(20).await;
    cluster.heal().await;
    assert_eq!(cluster.fetch(0, 0).await.unwrap(), saved);
}

/// A batch of readings. The bits of `shape` say whether its meters are shuffled, are only some of all, have
/// times of their own, and have notes.
fn readings(shape: u64, seq: u64) -> String {
    let has = |bit: u64| shape >> bit & 1 == 1;
    let mut chance = SmallRng::seed_from_u64(seq);
    let mut meters = Vec::from_iter((0..300).map(|meter| meter + seq % 2 * 200));
    if has(0) {
        meters.shuffle(&mut chance);
    }
    meters.retain(|_| !has(1) || chance.random_bool(0.6));
    let rows = meters.iter().map(|meter| {
        let second = if has(2) && seq > 3 { chance.random_range(0..60) } else { 0 };
        let note = match has(3) && chance.random_bool(0.5) {
            true => format!("note {}", chance.random_range(0..20 * (seq + 1))),
            false => String::new(),
        };
        let v = meter * 10 + chance.random_range(0..50);
        format!("{v},m{meter},2026-01-01T00:{seq:02}:{second:02}Z,f{},{note}\n", meter % 7)
    });
    format!("v,meter,ts,feeder,note\n{}", String::from_iter(rows))
}

#[tokio::test(start_paused = true)]
async fn a_segment_has_the_same_bytes_whatever_it_was_merged_from() {
    for shape in [0b0000, 0b0011, 0b0100, 0b1001, 0b1111] {
        let mut cluster = Cluster::of(3).await;
        let mut spec = TableSpec { time_column: Some(2), ..table_of("v") };
        spec.columns.extend(["meter", "ts", "feeder", "note"].map(|name| {
            let column_type = if name == "ts" { ColumnType::Timestamp } else { ColumnType::Text };
            Column { name: name.into(), column_type, nullable: name == "note" }
        }));
        replace_table(cluster.ledger(0), spec).await;
        drift_apart(&mut cluster).await;
        for seq in 0..18 {
            cluster.save_csv(0, seq, &readings(shape, seq)).await.unwrap();
            seconds(1).await;
        }
        cluster.wires.heal();
        seconds(60).await;
        println!("shape {shape}");
        assert_equal_segments(&cluster);
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_fetched_trimmed_is_stored_like_one_that_is_trimmed_in_place() {
    let mut cluster = Cluster::of(3).await;
    // One lacking batch must be too small a part of its segment for the file to be shipped.
    cluster.store_config.segment_batches = 100;
    for worker in 3..6 {
        let machine = cluster.kill(worker);
        cluster.start(worker, machine).await;
    }
    cluster.heal().await;
    for seq in 0..39 {
        cluster.save_noise(seq, 1000).await.unwrap();
    }
    seconds(2).await;
    let machine = cluster.kill(4);
    cluster.save_noise(39, 1000).await.unwrap();
    erase(&cluster, delete_negatives(&cluster).await).await;
    seconds(60).await;
    let erasure = |id| cluster.store(id).erasure(cluster.store(id).shards()[0]);
    assert!([3, 5].map(erasure).iter().all(|it| it.clean.0 > 0), "{:?}", erasure(3));
    cluster.start(4, machine).await;
    seconds(60).await;
    assert_equal_segments(&cluster);
}
