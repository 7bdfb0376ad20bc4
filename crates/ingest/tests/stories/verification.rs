//! A value that went wrong on one replica before it got its checksum goes no further.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use arrow::array::Int64Array;
use bytes::Bytes;
use tallyfold_codec::Writer;
use tallyfold_host::{Disk, Host, MemoryMachine};
use tallyfold_ledger::{ErasureStep, Step};
use tallyfold_model::{NodeId, Placement, Predicate, Shard, TableSpec, ZoneMap};
use tallyfold_net::Purpose;
use tallyfold_store::{Store, StoreConfig, Wanted};

use crate::cluster::*;

fn copy_of(value: i64) -> Bytes {
    copy_of_rows(&[value])
}

fn copy_of_rows(values: &[i64]) -> Bytes {
    let mut copy = Writer::new();
    copy.columns(values.len(), &[Arc::new(Int64Array::from(values.to_vec()))]).unwrap();
    copy.into_bytes().into()
}

/// A cluster in whose first worker batch 0 is wrong, in a segment that was written without
/// verification.
async fn spoilt_cluster() -> (Cluster, Shard, Wanted) {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..4).await;
    cluster.heal().await;
    seconds(2).await;
    // The next copy makes the entries durable too.
    cluster.save(4..5).await;
    let table = cluster.ledger(0).catalog().table("t").unwrap().id;
    let (partition, entry) = cluster.ledger(0).find(table, &batch(0)).await.unwrap().unwrap();
    let shard = Shard { table, partition };

    let machine = cluster.kill(3);
    let host = Host::new(machine.clone());
    let config = StoreConfig { segment_batches: 3, ..cluster.store_config.clone() };
    let careless = Store::open(host.clone(), config).await.unwrap();
    careless.put(shard, entry.attempt, entry.digest, copy_of(-1)).await.unwrap();
    seconds(3).await;
    assert!(careless.status(shard).unwrap().segments > 0);
    host.stop();
    cluster.start(3, machine.power_loss()).await;
    cluster.save(5..16).await;
    seconds(10).await;
    assert_ne!(
        cluster.store(3).read(shard, vec![Wanted::from(&entry)], 0).await,
        cluster.store(5).read(shard, vec![Wanted::from(&entry)], 0).await
    );
    (cluster, shard, Wanted::from(&entry))
}

async fn assert_rebuilt_right(cluster: &mut Cluster, shard: Shard, batch: Wanted) {
    cluster.kill(4);
    cluster.start(4, MemoryMachine::new(44)).await;
    cluster.heal().await;
    let right = cluster.store(5).read(shard, vec![batch], 0).await;
    assert_eq!(cluster.store(4).read(shard, vec![batch], 0).await, right);
}

#[tokio::test(start_paused = true)]
async fn a_shipped_segment_does_not_bring_a_wrong_value_along() {
    let (mut cluster, shard, batch) = spoilt_cluster().await;
    assert_rebuilt_right(&mut cluster, shard, batch).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_has_lost_no_row_is_still_verified_after_an_erasure() {
    let (mut cluster, shard, wanted) = spoilt_cluster().await;
    let removals = cluster.ledger(0).removals(shard.table);
    let retracted = removals.retract(&batch(15)).await.unwrap();
    removals.erase(ErasureStep::Schedule(0)).await.unwrap();
    removals.erase(ErasureStep::Begin(retracted)).await.unwrap();
    seconds(10).await;
    assert_eq!(removals.erasing(), retracted);

    let rows = cluster.fetch(0, 0).await.unwrap();
    assert_eq!(rows.column(0).as_ref(), &Int64Array::from(vec![0]));
    assert_rebuilt_right(&mut cluster, shard, wanted).await;
}

#[tokio::test(start_paused = true)]
async fn the_replica_that_has_a_wrong_value_finds_it_and_takes_the_right_one() {
    let (cluster, shard, batch) = spoilt_cluster().await;
    [4, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(3), NodeId(peer)));
    // The first deep scrub comes half a minute after the start.
    seconds(25).await;
    assert_eq!(cluster.store(3).lacking(shard, None, 9), [batch]);
    cluster.wires.heal();
    cluster.heal().await;
    let right = cluster.store(5).read(shard, vec![batch], 0).await;
    assert_eq!(cluster.store(3).read(shard, vec![batch], 0).await, right);
}

/// A cluster in which an erasure has taken the negative values out of batch 0.
async fn cluster_with_trimmed_batch(csv: &str) -> (Cluster, Shard, Wanted) {
    let cluster = Cluster::of(3).await;
    cluster.save_csv(0, 0, csv).await.unwrap();
    let id = cluster.ledger(0).catalog().table("t").unwrap().id;
    let (partition, entry) = cluster.ledger(0).find(id, &batch(0)).await.unwrap().unwrap();
    let (shard, wanted) = (Shard { table: id, partition }, Wanted::from(&entry));
    let predicate = Some(Predicate { fragment: Vec::new(), zone_map: ZoneMap::EVERYTHING });
    let delete = Step::Delete { id, name: "t".into(), predicate };
    cluster.ledger(0).transact(delete.into()).await.unwrap();
    let removals = cluster.ledger(0).removals(id);
    let deleted = removals.state().unwrap().deletions[0].snapshot;
    removals.erase(ErasureStep::Schedule(0)).await.unwrap();
    removals.erase(ErasureStep::Begin(deleted)).await.unwrap();
    seconds(20).await;
    assert_eq!(cluster.store(4).erasure(shard).clean, deleted);
    (cluster, shard, wanted)
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_copy_from_a_peer_is_fetched_again_if_it_changes_in_the_log() {
    let csv = "v\n1234567890123\n-1\n5\n987654321098765";
    let (mut cluster, shard, batch) = cluster_with_trimmed_batch(csv).await;
    let right = cluster.store(5).read(shard, vec![batch], 0).await.remove(0).unwrap();
    // An erasure that still runs would flush the copy at once.
    let removals = cluster.ledger(0).removals(shard.table);
    let layout = cluster.ledger(0).layout().version;
    removals.erase(ErasureStep::Finish { through: removals.erasing(), layout }).await.unwrap();
    // The only holder within reach has it in its log, so no segment is shipped.
    [3, 4].into_iter().for_each(|worker| drop(cluster.kill(worker)));
    [3, 4].into_iter().for_each(|worker| cluster.wires.cut(NodeId(worker), NodeId(5)));
    cluster.start(4, MemoryMachine::new(44)).await;
    cluster.start(3, MemoryMachine::new(33)).await;
    seconds(10).await;
    let digest = cluster.store(4).erasure(shard).digest_of(&batch);
    cluster.store(4).put(shard, batch.attempt, digest, right.clone()).await.unwrap();
    cluster.heal().await;

    let mut files = cluster.machine(3).image().files.into_iter();
    let (path, at) = files
        .find_map(|(path, file)| {
            Some((path, file.windows(right.len()).position(|it| it == right)?))
        })
        .unwrap();
    assert!(path.ends_with(".log"), "{path}");
    // CRC-32C's own polynomial, so adding it changes no checksum.
    let changed = right.iter().zip([0xf1, 0x76, 0xec, 0x05, 0x01]).map(|(byte, flip)| byte ^ flip);
    cluster.machine(3).open(&path).unwrap().write_at(at as u64, &Vec::from_iter(changed)).unwrap();

    assert_eq!(cluster.store(3).read(shard, vec![batch], 0).await, [None]);
    cluster.heal().await;
    assert_eq!(cluster.store(3).read(shard, vec![batch], 0).await, [Some(right)]);
}

/// A cluster in which an erasure has left batch 0 just the row 0. The first worker has 7 in its
/// place, in a segment, and could reach no other worker during its deep scrub.
async fn cluster_with_wrong_trimmed_batch() -> (Cluster, Shard, Wanted) {
    let (mut cluster, shard, wanted) = cluster_with_trimmed_batch("v\n0\n-1").await;
    cluster.kill(3);
    [4, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(3), NodeId(peer)));
    cluster.store_config.segment_batches = 1;
    cluster.start(3, MemoryMachine::new(33)).await;
    seconds(10).await;
    let digest = cluster.store(3).erasure(shard).digest_of(&wanted);
    cluster.store(3).put(shard, wanted.attempt, digest, copy_of(7)).await.unwrap();
    seconds(40).await;
    assert_eq!(cluster.store(3).status(shard).unwrap().segments, 1);
    (cluster, shard, wanted)
}

async fn assert_all_right(cluster: &Cluster, shard: Shard, batch: Wanted) {
    for worker in [5, 4, 3] {
        let held = cluster.store(worker).read(shard, vec![batch], 0).await;
        assert_eq!(held, [Some(copy_of(0))], "on worker {worker}");
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_the_other_holders_have_erased_do_not_stay_in_a_segment_that_is_vouched_for() {
    let (mut cluster, shard, batch) = cluster_with_trimmed_batch("v\n0\n-1\n-2").await;
    // The ledger forgets the predicate, so no worker can erase by it again.
    let removals = cluster.ledger(0).removals(shard.table);
    let layout = cluster.ledger(0).layout().version;
    removals.erase(ErasureStep::Finish { through: removals.erasing(), layout }).await.unwrap();
    cluster.kill(3);
    [4, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(3), NodeId(peer)));
    cluster.store_config.segment_batches = 1;
    cluster.start(3, MemoryMachine::new(33)).await;
    seconds(10).await;
    let mut earlier = Writer::new();
    earlier.columns(2, &[Arc::new(Int64Array::from(vec![0, -1]))]).unwrap();
    let digest = cluster.store(3).erasure(shard).digest_of(&batch);
    cluster.store(3).put(shard, batch.attempt, digest, earlier.into_bytes().into()).await.unwrap();
    seconds(40).await;
    assert_eq!(cluster.store(3).status(shard).unwrap().segments, 1);
    cluster.wires.heal();
    seconds(90).await;
    assert_all_right(&cluster, shard, batch).await;
}

#[tokio::test(start_paused = true)]
async fn a_deep_scrub_that_nobody_could_confirm_is_repeated() {
    let (cluster, shard, batch) = cluster_with_wrong_trimmed_batch().await;
    cluster.wires.heal();
    seconds(90).await;
    assert_all_right(&cluster, shard, batch).await;
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_batch_is_not_given_up_on_the_word_of_one_other_holder() {
    let (mut cluster, shard, batch) = cluster_with_wrong_trimmed_batch().await;
    let (second, third) = (cluster.kill(4), cluster.kill(5));
    cluster.wires.heal();
    cluster.start(4, second).await;
    seconds(50).await;
    cluster.start(5, third).await;
    seconds(90).await;
    assert_all_right(&cluster, shard, batch).await;
}

/// The copy from which a worker answers, unless it refuses to.
async fn answered(cluster: &Cluster, worker: u32, shard: Shard, batch: Wanted) -> Option<Bytes> {
    let store = cluster.store(worker);
    let through = cluster.ledger(0).removals(shard.table).erasing();
    let reader = tokio::time::timeout(Duration::from_secs(20), store.reader(shard, through, 1));
    reader.await.ok()?.ok()?;
    store.read(shard, vec![batch], 0).await.remove(0)
}

fn corrections(cluster: &Cluster) -> usize {
    cluster.ledger(0).catalog().table("t").unwrap().corrections()
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_taken_on_one_holders_word_does_not_outvote_another() {
    let (mut cluster, shard, batch) = cluster_with_wrong_trimmed_batch().await;
    let (_, right_one) = (cluster.kill(4), cluster.kill(5));
    cluster.wires.heal();
    cluster.start(4, MemoryMachine::new(44)).await;
    seconds(10).await;
    assert_eq!(cluster.store(4).read(shard, vec![batch], 0).await, [Some(copy_of(7))]);
    let machine = cluster.kill(4);
    cluster.start(4, machine).await;
    cluster.start(5, right_one).await;
    seconds(70).await;
    assert_eq!(cluster.store(5).read(shard, vec![batch], 0).await, [Some(copy_of(0))]);
    for worker in [3, 4, 5] {
        assert_eq!(answered(&cluster, worker, shard, batch).await, None, "on worker {worker}");
    }
    assert!(cluster.fetch(0, 0).await.is_err());
    assert!(!cluster.status(0).await.healthy && corrections(&cluster) > 0);

    // The dispute outlasts a restart, and the absence of the rival.
    let [first, _, third] = [3, 4, 5].map(|worker| cluster.kill(worker));
    cluster.start(3, first).await;
    assert_eq!(answered(&cluster, 3, shard, batch).await, None);

    // An operator ends it by emptying the disks of one side.
    cluster.kill(3);
    cluster.start(5, third).await;
    cluster.start(3, MemoryMachine::new(333)).await;
    cluster.start(4, MemoryMachine::new(444)).await;
    seconds(70).await;
    cluster.heal().await;
    for worker in [3, 4, 5] {
        assert_eq!(answered(&cluster, worker, shard, batch).await, Some(copy_of(0)));
    }
}

/// Stops the first worker with this copy as the trimmed batch, without a hash, as format 3 kept it.
async fn stopped_with_old_copy(
    copy: Bytes,
    is_flushed: bool,
) -> (Cluster, Shard, Wanted, MemoryMachine) {
    let (mut cluster, shard, batch) = cluster_with_trimmed_batch("v\n0\n-1").await;
    let removals = cluster.ledger(0).removals(shard.table);
    let layout = cluster.ledger(0).layout().version;
    removals.erase(ErasureStep::Finish { through: removals.erasing(), layout }).await.unwrap();
    cluster.kill(3);
    [4, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(3), NodeId(peer)));
    cluster.start(3, MemoryMachine::new(33)).await;
    seconds(10).await;
    let digest = cluster.store(3).erasure(shard).digest_of(&batch);
    cluster.store(3).put(shard, batch.attempt, digest, copy).await.unwrap();
    let mut machine = cluster.kill(3);
    if is_flushed {
        let host = Host::new(machine.clone());
        let config = StoreConfig { segment_batches: 1, ..cluster.store_config.clone() };
        let careless = Store::open(host.clone(), config).await.unwrap();
        seconds(3).await;
        assert_eq!(careless.status(shard).unwrap().segments, 1);
        host.stop();
        machine = machine.power_loss();
    }
    (cluster, shard, batch, machine)
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_format_3_has_trimmed_is_compared_before_the_first_answer() {
    for is_flushed in [false, true] {
        let (mut cluster, shard, batch, machine) =
            stopped_with_old_copy(copy_of(7), is_flushed).await;
        cluster.wires.heal();
        cluster.start(3, machine).await;
        assert_eq!(answered(&cluster, 3, shard, batch).await, Some(copy_of(0)));
        assert_eq!(corrections(&cluster), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn such_a_batch_is_answered_if_no_other_holder_is_within_reach() {
    for is_flushed in [false, true] {
        let (mut cluster, shard, batch, machine) =
            stopped_with_old_copy(copy_of(0), is_flushed).await;
        cluster.start(3, machine).await;
        assert_eq!(answered(&cluster, 3, shard, batch).await, Some(copy_of(0)));
        assert_eq!(corrections(&cluster), 0);
    }
}

/// The same with a segment from before the erasure, in which the batch hashes to its digest.
async fn stopped_with_whole_copy() -> (Cluster, Shard, Wanted, MemoryMachine) {
    stopped_with_old_copy(copy_of_rows(&[0, -1]), true).await
}

#[tokio::test(start_paused = true)]
async fn a_whole_batch_that_the_other_holders_have_trimmed_is_outvoted_before_the_first_answer() {
    let (mut cluster, shard, batch, machine) = stopped_with_whole_copy().await;
    cluster.wires.heal();
    cluster.start(3, machine).await;
    assert_eq!(answered(&cluster, 3, shard, batch).await, Some(copy_of(0)));
    assert_eq!(corrections(&cluster), 1);
}

#[tokio::test(start_paused = true)]
async fn it_is_outvoted_later_if_its_segment_was_written_anew_while_they_were_away() {
    let (mut cluster, shard, batch, machine) = stopped_with_whole_copy().await;
    cluster.start(3, machine).await;
    seconds(100).await;
    assert!(cluster.machine(3).image().files.keys().any(|path| path.ends_with(".segment")));
    cluster.wires.heal();
    seconds(90).await;
    assert_all_right(&cluster, shard, batch).await;
}

#[tokio::test(start_paused = true)]
async fn it_is_kept_and_not_answered_while_only_one_other_holder_can_be_asked() {
    let (mut cluster, shard, batch, machine) = stopped_with_whole_copy().await;
    let third = cluster.kill(5);
    cluster.wires.heal();
    cluster.start(3, machine).await;
    assert_eq!(answered(&cluster, 3, shard, batch).await, None);
    assert_eq!(cluster.store(3).read(shard, vec![batch], 0).await, [Some(copy_of_rows(&[0, -1]))]);
    assert_eq!(answered(&cluster, 4, shard, batch).await, Some(copy_of(0)));
    cluster.start(5, third).await;
    seconds(100).await;
    assert_eq!(answered(&cluster, 3, shard, batch).await, Some(copy_of(0)));
}

/// Open: journal/bugs/store/old-fingerprints-equal.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an erased row is answered")]
async fn it_is_not_answered_while_no_other_holder_can_be_asked() {
    let (mut cluster, shard, batch, machine) = stopped_with_whole_copy().await;
    cluster.start(3, machine).await;
    let answer = answered(&cluster, 3, shard, batch).await;
    assert_ne!(answer, Some(copy_of_rows(&[0, -1])), "an erased row is answered");
}

/// Open: journal/bugs/store/old-fingerprints-equal.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an erased row is answered")]
async fn it_is_not_answered_once_a_new_replica_has_filled_from_it() {
    let (mut cluster, shard, batch, machine) = stopped_with_whole_copy().await;
    cluster.kill(5);
    cluster.wires.heal();
    cluster.start(3, machine).await;
    assert_eq!(answered(&cluster, 3, shard, batch).await, None);
    cluster.wires.cut(NodeId(4), NodeId(5));
    cluster.start(5, MemoryMachine::new(555)).await;
    seconds(20).await;
    cluster.wires.heal();
    seconds(70).await;
    let answer = answered(&cluster, 3, shard, batch).await;
    assert_ne!(answer, Some(copy_of_rows(&[0, -1])), "an erased row is answered");
}

#[tokio::test(start_paused = true)]
async fn one_holder_with_fewer_rows_stops_neither_of_two_that_have_the_whole_batch() {
    let (mut cluster, shard, batches) = cluster_with_trimmed_batches(&["v\n0\n1".into()]).await;
    refill(&mut cluster, 3, shard, &[(batches[0], copy_of(0))]).await;
    cluster.wires.heal();
    for worker in [4, 5] {
        let machine = cluster.kill(worker);
        cluster.start(worker, machine).await;
    }
    seconds(70).await;
    for worker in [4, 5] {
        assert_eq!(
            answered(&cluster, worker, shard, batches[0]).await,
            Some(copy_of_rows(&[0, 1]))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_row_of_a_whole_batch_is_sent_for_its_deep_scrub() {
    let noise = (0..10_000u64).map(|it| it.wrapping_mul(it).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let csv = format!("v{}", String::from_iter(noise.map(|it| format!("\n{}", it >> 1))));
    let (cluster, ..) = cluster_with_trimmed_batches(&[csv]).await;
    let before = cluster.sent_bytes(Purpose::Repair);
    seconds(70).await;
    let deep_scrubbed = cluster.sent_bytes(Purpose::Repair);
    assert!((1..1000).contains(&(deep_scrubbed - before)), "{before} and {deep_scrubbed}");
    seconds(70).await;
    assert_eq!(cluster.sent_bytes(Purpose::Repair), deep_scrubbed);
    assert_eq!(corrections(&cluster), 0);
}

/// Erases all that has been removed, and has the ledger forget it.
async fn erase(cluster: &Cluster, shard: Shard) {
    let removals = cluster.ledger(0).removals(shard.table);
    removals.erase(ErasureStep::Schedule(0)).await.unwrap();
    removals.erase(ErasureStep::Begin(removals.last())).await.unwrap();
    seconds(5).await;
    assert_eq!(cluster.store(4).erasure(shard).clean, removals.last());
    let layout = cluster.ledger(0).layout().version;
    removals.erase(ErasureStep::Finish { through: removals.erasing(), layout }).await.unwrap();
}

/// A cluster whose batches, all in one shard, have lost their negative values.
async fn cluster_with_trimmed_batches(csvs: &[String]) -> (Cluster, Shard, Vec<Wanted>) {
    let cluster = Cluster::of(3).await;
    let spec = TableSpec { placement: Placement::Packed, ..table_of("v") };
    replace_table(cluster.ledger(0), spec).await;
    let id = cluster.ledger(0).catalog().table("t").unwrap().id;
    let (mut partitions, mut batches) = (BTreeSet::new(), Vec::new());
    for (seq, csv) in (0..).zip(csvs) {
        cluster.save_csv(0, seq, csv).await.unwrap();
        let (partition, entry) = cluster.ledger(0).find(id, &batch(seq)).await.unwrap().unwrap();
        partitions.insert(partition);
        batches.push(Wanted::from(&entry));
    }
    let shard = Shard { table: id, partition: partitions.pop_first().unwrap() };
    assert!(partitions.is_empty());
    let predicate = Some(Predicate { fragment: Vec::new(), zone_map: ZoneMap::EVERYTHING });
    let delete = Step::Delete { id, name: "t".into(), predicate };
    cluster.ledger(0).transact(delete.into()).await.unwrap();
    erase(&cluster, shard).await;
    (cluster, shard, batches)
}

/// Gives a worker an empty disk, cuts it off from the others, and puts these copies into its log.
async fn refill(cluster: &mut Cluster, worker: u32, shard: Shard, copies: &[(Wanted, Bytes)]) {
    cluster.kill(worker);
    for peer in (3..6).filter(|&peer| peer != worker) {
        cluster.wires.cut(NodeId(worker), NodeId(peer));
    }
    cluster.start(worker, MemoryMachine::new(u64::from(worker) * 11)).await;
    seconds(10).await;
    let store = cluster.store(worker);
    for (batch, copy) in copies {
        let digest = store.erasure(shard).digest_of(batch);
        store.put(shard, batch.attempt, digest, copy.clone()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_deep_scrub_that_an_erasure_overtakes_finds_nothing_wrong() {
    // The second batch fills the first page of the log's deep scrub.
    let noise = (0..540_000u64).map(|it| it.wrapping_mul(it).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let large = String::from_iter(noise.map(|it| format!("\n{}", it >> 1)));
    let csvs = ["v\n0\n-1".into(), format!("v{large}"), "v\n2\n-1".into()];
    let (mut cluster, shard, batches) = cluster_with_trimmed_batches(&csvs).await;
    let copies = cluster.store(5).read(shard, batches.clone(), usize::MAX).await;
    let copies = Vec::from_iter(batches.into_iter().zip(copies.into_iter().flatten()));
    assert!(copies[1].1.len() > 4 << 20);
    cluster.store_config.quiet_segment_bytes = u64::MAX;
    refill(&mut cluster, 3, shard, &copies).await;
    // The deep scrub begins half a minute after the start. Nobody answers, so it rests long after
    // that page.
    seconds(22).await;
    cluster.wires.heal();
    cluster.ledger(0).removals(shard.table).retract(&batch(2)).await.unwrap();
    erase(&cluster, shard).await;
    seconds(60).await;
    assert_eq!(corrections(&cluster), 0);
}

#[tokio::test(start_paused = true)]
async fn copies_that_may_repeat_each_other_do_not_outvote_one_with_more_rows() {
    let mut emptied = Writer::new();
    emptied.columns(0, &[Arc::new(Int64Array::from(Vec::<i64>::new()))]).unwrap();
    // An emptied copy is taken from a single holder without a mark.
    let cases = [(copy_of(0), &[4, 5][..]), (copy_of(0), &[5]), (emptied.into_bytes().into(), &[])];
    for (fewer, marked) in cases {
        let csvs = ["v\n0\n1\n-1".into()];
        let (mut cluster, shard, batches) = cluster_with_trimmed_batches(&csvs).await;
        let right = cluster.store(3).read(shard, batches.clone(), 0).await;
        let machine = cluster.kill(3);
        for worker in [4, 5] {
            refill(&mut cluster, worker, shard, &[(batches[0], fewer.clone())]).await;
        }
        for &worker in marked {
            cluster.store(worker).note_unattested(shard).await.unwrap();
        }
        cluster.wires.heal();
        cluster.start(3, machine).await;
        seconds(70).await;
        assert_eq!(cluster.store(3).read(shard, batches.clone(), 0).await, right, "{marked:?}");
        assert_eq!(answered(&cluster, 3, shard, batches[0]).await, None, "{marked:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_deep_scrub_does_not_wait_for_a_silent_holder_at_each_unit() {
    let csvs = Vec::from_iter((0..100).map(|value| format!("v\n{value}\n-1")));
    let (mut cluster, shard, batches) = cluster_with_trimmed_batches(&csvs).await;
    let copies = Vec::from_iter((0..).zip(&batches).map(|(value, &it)| (it, copy_of(value))));
    cluster.store_config.segment_batches = 1000;
    refill(&mut cluster, 3, shard, &copies).await;
    let machine = cluster.kill(3);
    let host = Host::new(machine.clone());
    let config = StoreConfig { segment_batches: 1, block_rows: 1, ..cluster.store_config.clone() };
    let careless = Store::open(host.clone(), config).await.unwrap();
    seconds(3).await;
    assert!(careless.status(shard).unwrap().segments > 0);
    host.stop();

    cluster.wires.heal();
    cluster.wires.cut(NodeId(3), NodeId(5));
    cluster.start(3, machine.power_loss()).await;
    seconds(5).await;
    assert!(cluster.store(3).is_in_first_deep_scrub(shard));
    seconds(15).await;
    assert!(!cluster.store(3).is_in_first_deep_scrub(shard));
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_erased_rows_is_not_taken_back_from_a_store_that_is_quarantined() {
    for earlier in [&[0, -1][..], &[0, -1, -2]] {
        let (mut cluster, shard, batches) =
            cluster_with_trimmed_batches(&["v\n0\n-1\n-2".into()]).await;
        refill(&mut cluster, 3, shard, &[(batches[0], copy_of_rows(earlier))]).await;
        let former = Store::open(Host::new(cluster.kill(3)), cluster.store_config.clone()).await;
        cluster.former_stores.push(former.unwrap());
        cluster.wires.heal();
        cluster.start(3, MemoryMachine::new(333)).await;
        seconds(130).await;
        assert_eq!(corrections(&cluster), 0);
        assert_all_right(&cluster, shard, batches[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_holder_that_has_lost_a_row_keeps_no_right_copy_from_being_taken_back() {
    // Trimmed copies that were each taken on one store's word cannot end their dispute.
    for (csv, is_answered) in [("v\n0\n1", true), ("v\n0\n1\n-1", false)] {
        let (mut cluster, shard, batches) = cluster_with_trimmed_batches(&[csv.into()]).await;
        let machines = [4, 5].map(|worker| (worker, cluster.kill(worker)));
        refill(&mut cluster, 3, shard, &[(batches[0], copy_of(0))]).await;
        cluster.wires.heal();
        for (worker, machine) in machines {
            let former = Store::open(Host::new(machine), cluster.store_config.clone()).await;
            cluster.former_stores.push(former.unwrap());
            cluster.start(worker, MemoryMachine::new(u64::from(worker) * 111)).await;
        }
        seconds(70).await;
        for worker in [4, 5] {
            let held = cluster.store(worker).read(shard, batches.clone(), 0).await;
            assert_eq!(held, [Some(copy_of_rows(&[0, 1]))], "{csv:?} on worker {worker}");
            assert!(!is_answered || answered(&cluster, worker, shard, batches[0]).await.is_some());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_taken_back_against_one_holder_is_not_answered_until_that_is_decided() {
    for earlier in [&[0, -1][..], &[0, -1, -2]] {
        let (mut cluster, shard, batches) =
            cluster_with_trimmed_batches(&["v\n0\n-1\n-2".into()]).await;
        refill(&mut cluster, 3, shard, &[(batches[0], copy_of_rows(earlier))]).await;
        let former = Store::open(Host::new(cluster.kill(3)), cluster.store_config.clone()).await;
        cluster.former_stores.push(former.unwrap());
        let third = cluster.kill(5);
        cluster.wires.heal();
        cluster.start(3, MemoryMachine::new(333)).await;
        for wait_s in [10, 60] {
            seconds(wait_s).await;
            let held = cluster.store(3).read(shard, batches.clone(), 0).await;
            assert_eq!(held, [Some(copy_of_rows(earlier))]);
            assert_eq!(answered(&cluster, 3, shard, batches[0]).await, None, "{earlier:?}");
        }
        cluster.start(5, third).await;
        seconds(100).await;
        assert_eq!(answered(&cluster, 3, shard, batches[0]).await, Some(copy_of(0)), "{earlier:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dispute_does_not_end_because_its_copy_came_after_the_deep_scrub_of_the_log() {
    let (mut cluster, shard, batches) = cluster_with_trimmed_batches(&["v\n0\n-1".into()]).await;
    refill(&mut cluster, 3, shard, &[]).await;
    seconds(30).await;
    let (store, batch) = (cluster.store(3), batches[0]);
    store.dispute(shard, &batches).await.unwrap();
    let digest = store.erasure(shard).digest_of(&batch);
    store.put(shard, batch.attempt, digest, copy_of_rows(&[0, -1])).await.unwrap();
    seconds(40).await;
    assert_eq!(store.disputed(shard), 1);
}

#[tokio::test(start_paused = true)]
async fn a_dispute_does_not_end_because_its_segment_could_not_be_read() {
    for is_restarted in [true, false] {
        let (mut cluster, shard, batch) = cluster_with_wrong_trimmed_batch().await;
        cluster.kill(5);
        cluster.wires.heal();
        seconds(70).await;
        assert_eq!(cluster.store(3).disputed(shard), 1);
        cluster.kill(4);
        if is_restarted {
            let machine = cluster.kill(3);
            cluster.start(3, machine).await;
        }
        cluster.machine(3).fail_opens(Some(".seg"));
        seconds(if is_restarted { 5 } else { 45 }).await;
        cluster.machine(3).fail_opens(None);
        assert_eq!(answered(&cluster, 3, shard, batch).await, None, "{is_restarted}");
    }
}
