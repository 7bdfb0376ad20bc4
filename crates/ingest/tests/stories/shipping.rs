//! A worker that lacks much takes whole segment files, at a set rate and in bounded memory.

use std::time::Duration;

use futures::future::try_join_all;
use tallyfold_host::MemoryMachine;
use tallyfold_ingest::Format;
use tallyfold_ledger::Step;
use tallyfold_model::{BatchId, NodeId, TableSpec};
use tallyfold_mutate::for_cases;
use tallyfold_net::Purpose;
use tokio::{
    runtime::Builder,
    time::{Instant, sleep},
};

use crate::cluster::*;

const BATCHES: u64 = 128;
const CHUNK_BYTES: u64 = 4096;
const BYTES_PER_SECOND: u64 = 20_000;
/// For the messages' own framing, and the lists of segments.
const OVERHEAD_BYTES: u64 = 4000;

/// A cluster whose batches are all in segments, and the size of worker 3's. Worker 4 is down.
async fn cluster_with_files() -> (Cluster, u64) {
    let mut cluster = Cluster::of(3).await;
    for seq in 0..BATCHES {
        let values = (0..500u64).map(|row| (seq * 500 + row).pow(2) * 2_654_435_761 % 65_521);
        let csv = values.fold("v".to_owned(), |csv, value| format!("{csv}\n{value}"));
        cluster.save_csv(0, seq, &csv).await.unwrap();
    }
    seconds(20).await;
    cluster.kill(4);
    cluster.config.repair_bytes_per_second = BYTES_PER_SECOND;
    cluster.store_config.shipping_chunk_bytes = CHUNK_BYTES;
    let files = cluster.machine(3).image().files.into_iter();
    let files = files.filter(|(path, _)| path.ends_with(".segment"));
    let files_bytes = files.map(|(_, file)| file.len() as u64).sum();
    (cluster, files_bytes)
}

/// Checks that worker 4 becomes whole, and that no more than so many bytes have been moved for it.
async fn assert_refilled(cluster: &Cluster, most_bytes: u64) {
    cluster.heal().await;
    assert_eq!(cluster.count(4, held), BATCHES);
    let moved_bytes = cluster.sent_bytes(Purpose::Repair);
    assert!(moved_bytes <= most_bytes + OVERHEAD_BYTES, "{moved_bytes} bytes, for {most_bytes}");
}

async fn until_moved(cluster: &Cluster, bytes: u64) {
    while cluster.sent_bytes(Purpose::Repair) < bytes {
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_takes_the_bytes_of_the_files_at_the_set_rate() {
    let (mut cluster, files_bytes) = cluster_with_files().await;
    let began = Instant::now();
    cluster.start(4, MemoryMachine::new(44)).await;
    assert_refilled(&cluster, files_bytes).await;
    assert!(began.elapsed().as_secs() >= files_bytes / BYTES_PER_SECOND);
    assert_eq!(cluster.store(4).written_bytes().0, 0, "nothing went through the log");
}

#[tokio::test(start_paused = true)]
async fn a_transfer_resumes_after_a_power_loss_of_either_side() {
    for victim in [3, 4] {
        let (mut cluster, files_bytes) = cluster_with_files().await;
        cluster.start(4, MemoryMachine::new(44)).await;
        for share in [1, 2, 3] {
            until_moved(&cluster, share * files_bytes / 4).await;
            let machine = cluster.kill(victim);
            seconds(2).await;
            cluster.start(victim, machine).await;
        }
        assert_refilled(&cluster, files_bytes + 3 * 2 * CHUNK_BYTES).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_stays_away_is_given_up_for_another() {
    let (mut cluster, files_bytes) = cluster_with_files().await;
    cluster.start(4, MemoryMachine::new(44)).await;
    until_moved(&cluster, files_bytes / 2).await;
    cluster.wires.cut(NodeId(3), NodeId(4));
    seconds(15).await;
    assert_refilled(&cluster, 2 * files_bytes).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_backlog_is_learnt_a_part_at_a_time_and_holds_up_no_other_table() {
    let mut cluster = Cluster::of(3).await;
    // Long names fill the feed's pages with few entries.
    for round in 0..60 {
        let save = |seq: u64| {
            let id = BatchId { producer: "p".repeat(250), seq: round * 50 + seq };
            cluster.intake(0).save("t", id, Format::Csv, "v\n1".into())
        };
        try_join_all((0..50).map(save)).await.unwrap();
    }
    cluster.kill(4);
    cluster.config.most_lacking_batches = 600;
    cluster.start(4, MemoryMachine::new(44)).await;
    [3, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(4), NodeId(peer)));
    seconds(5).await;
    let other = TableSpec { name: "other".into(), ..table_of("v") };
    cluster.ledger(0).transact(Step::CreateTable(other).into()).await.unwrap();
    cluster.intake(0).save("other", batch(0), Format::Csv, "v\n1".into()).await.unwrap();
    let feed_bytes = cluster.sent_bytes(Purpose::Feed);
    seconds(10).await;
    assert!(
        cluster.sent_bytes(Purpose::Feed) < feed_bytes + 5000,
        "the feed goes round in circles"
    );
    assert!((600..1600).contains(&cluster.count(4, |shard| shard.lacking)));
    assert_eq!(cluster.count(4, held), 1);
    assert!(!cluster.status(0).await.healthy);

    cluster.wires.heal();
    cluster.heal().await;
    assert_eq!(cluster.count(4, held), 3001);
}

#[tokio::test(start_paused = true)]
async fn summaries_arrive_before_the_first_segment() {
    let (mut cluster, _) = cluster_with_files().await;
    let shard = cluster.store(3).shards()[0];
    let blobs = [("0a", "a page"), ("0b", "a dictionary"), ("manifest", "0a and 0b")];
    for (name, contents) in blobs.into_iter().chain([("0c.draft", "half a page")]) {
        cluster.store(3).summaries(shard).unwrap().put(name, contents.as_bytes()).unwrap();
    }
    cluster.start(4, MemoryMachine::new(44)).await;
    while cluster.count(4, held) == 0 {
        sleep(Duration::from_millis(1)).await;
    }
    let shipped = cluster.store(4).summaries(shard).unwrap();
    assert_eq!(shipped.list().unwrap(), blobs.map(|(name, _)| name));
    blobs.iter().for_each(|(name, contents)| assert_eq!(shipped.get(name).unwrap(), *contents));
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_has_no_space_for_a_file_is_reported_and_filled_once_it_has() {
    let (mut cluster, files_bytes) = cluster_with_files().await;
    cluster.start(4, MemoryMachine::new(44)).await;
    cluster.machine(4).set_capacity(Some(files_bytes / 2));
    seconds(10).await;
    assert!(cluster.status(0).await.nodes[4].disk_failing);
    cluster.machine(4).set_capacity(None);
    seconds(30).await;
    cluster.heal().await;
    assert_eq!(cluster.count(4, held), BATCHES);
}

#[test]
fn forged_offers_chunks_and_summaries_cost_only_time() {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let (mut cluster, _) = runtime.block_on(cluster_with_files());
    let shard = cluster.store(3).shards()[0];
    for name in ["0a", "0b", "manifest"] {
        cluster.store(3).summaries(shard).unwrap().put(name, b"states").unwrap();
    }
    for_cases(24, 2 * tallyfold_codec::LARGEST_COLUMN_BYTES, |mut mutator| {
        let victim = *mutator.pick(&[40, 41, 42, 43]);
        cluster.wires.set_meddler(move |method, body| {
            let is_chosen = method.id == victim && mutator.below(3) == 0;
            if is_chosen { mutator.bytes(&body).into() } else { body }
        });
        runtime.block_on(async {
            cluster.start(4, MemoryMachine::new(44)).await;
            seconds(20).await;
            cluster.wires.set_meddler(|_, body| body);
            cluster.heal().await;
            while !cluster.store(4).scrub().await.round_ended {}
            assert_eq!(cluster.count(4, held), BATCHES);
            cluster.kill(4);
        });
    });
}
