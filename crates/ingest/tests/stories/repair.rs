//! Workers that come back with less than they should have.

use std::time::Duration;

use tallyfold_host::Disk;
use tallyfold_host::MemoryMachine;
use tallyfold_model::NodeId;
use tallyfold_net::Purpose;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn an_old_or_empty_disk_catches_up_and_the_status_waits_for_it() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..10).await;
    let old = cluster.machine(3).image();
    cluster.save(10..30).await;

    let machine = cluster.kill(3);
    let status = cluster.status(1).await;
    assert!(status.partitions[0].under_replicated && !status.nodes[3].alive && !status.healthy);
    assert_eq!(status.partitions[0].rows, 30);
    cluster.start(3, machine.restart_from(old)).await;
    cluster.heal().await;
    cluster.assert_holds(30).await;

    cluster.kill(4);
    cluster.start(4, MemoryMachine::new(44)).await;
    [3, 5].into_iter().for_each(|peer| cluster.wires.cut(NodeId(4), NodeId(peer)));
    seconds(5).await;
    assert_eq!(cluster.status(1).await.partitions[0].lacking["n4"], Some(30));
    cluster.wires.heal();
    cluster.heal().await;
    cluster.assert_holds(30).await;
}

#[tokio::test(start_paused = true)]
async fn what_one_holder_lacks_is_fetched_from_the_other() {
    let mut cluster = Cluster::of(3).await;
    // Workers 4 and 5 cannot mend each other, and each misses half of the batches.
    cluster.wires.cut(NodeId(4), NodeId(5));
    for (gateway, worker) in [(0, 4), (1, 5)] {
        cluster.wires.cut(NodeId(gateway), NodeId(worker));
        cluster.wires.cut(NodeId(3), NodeId(worker));
    }
    cluster.save(0..20).await;
    cluster.kill(3);
    seconds(5).await;
    assert_eq!((cluster.count(4, held), cluster.count(5, held)), (10, 10));

    cluster.wires.heal();
    cluster.wires.cut(NodeId(4), NodeId(5));
    cluster.start(3, MemoryMachine::new(33)).await;
    cluster.heal().await;
    cluster.assert_holds(20).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_finds_rot_that_no_query_has_met() {
    scrub_away(20).await;
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_has_rot_fetched_from_peers_if_it_is_more_than_parity_mends() {
    assert!(scrub_away(200).await > 0);
}

/// Flips bits on one replica, which must later fill the others alone. Gives the bytes that it fetched.
async fn scrub_away(flips: usize) -> u64 {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..30).await;
    seconds(5).await;
    (0..flips).for_each(|_| drop(cluster.machine(3).flip_bit("")));
    seconds(65).await;
    let fetched_bytes = cluster.sent_bytes(Purpose::Repair);

    for other in [4, 5] {
        cluster.kill(other);
    }
    for other in [4, 5] {
        cluster.start(other, MemoryMachine::new(7)).await;
    }
    cluster.heal().await;
    cluster.assert_holds(30).await;
    fetched_bytes
}

#[tokio::test(start_paused = true)]
async fn a_last_holder_that_is_slow_is_waited_for() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..5).await;
    cluster.heal().await;
    cluster.kill(4);
    cluster.kill(5);
    cluster.machine(3).slow_disk(Duration::from_secs(3));

    let fetched = cluster.fetch(1, 0).await.map(|rows| rows.num_rows());
    cluster.start(4, MemoryMachine::new(44)).await;
    seconds(40).await;
    assert_eq!((fetched, cluster.count(4, held)), (Ok(1), 5));
}

#[tokio::test(start_paused = true)]
async fn fetches_from_holders_that_are_away_or_hung_do_not_hold_up_another() {
    for is_hung in [false, true] {
        let cluster = Cluster::of(9).await;
        cluster.save(0..40).await;
        cluster.heal().await;
        let table = cluster.ledger(0).catalog().table("t").unwrap().id;
        let mut holders = Vec::new();
        for seq in 0..40 {
            let (partition, _) = cluster.ledger(0).find(table, &batch(seq)).await.unwrap().unwrap();
            holders.push(cluster.replicas(partition.0));
        }
        let near = holders.iter().position(|it| it.iter().all(|it| !holders[0].contains(it)));
        for &holder in &holders[0] {
            match is_hung {
                false => cluster.wires.isolate(NodeId(holder)),
                true if holder % 3 == 0 => {
                    cluster.machine(holder).slow_disk(Duration::from_secs(50))
                }
                true => {}
            }
        }
        let permits = tallyfold_ingest::Permits::new(2);
        let fetch = async |seq| {
            cluster.fetcher(0).fetch("t", &batch(seq), None, &mut permits.claim()).await
        };
        let crowd = futures::future::join_all((0..128).map(|_| fetch(0)));
        let sound = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            tokio::time::timeout(Duration::from_millis(1500), fetch(near.unwrap() as u64)).await
        };
        let (crowd, sound) = tokio::join!(crowd, sound);
        assert_eq!(sound.expect("it gets a permit").unwrap().num_rows(), 1);
        assert!(crowd.iter().all(|rows| rows.is_ok() == is_hung));
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_rotted_while_it_was_down_is_not_called_whole_until_it_is() {
    let mut cluster = Cluster::of(3).await;
    cluster.save(0..64).await;
    seconds(5).await;
    let machine = cluster.kill(3);
    (0..20).for_each(|_| drop(machine.flip_bit("")));
    cluster.start(3, machine).await;
    cluster.heal().await;

    for other in [4, 5] {
        cluster.kill(other);
    }
    for other in [4, 5] {
        cluster.start(other, MemoryMachine::new(7)).await;
    }
    cluster.heal().await;
    cluster.assert_holds(64).await;
}

/// Zeroes so many bytes of each replica's largest file of a kind, each at another place.
async fn survives_rot_on_all(rows: u64, suffix: &str, rotten_bytes: usize) {
    survives_rot_on(&[3, 4, 5], rows, suffix, rotten_bytes).await;
}

/// The same for some replicas. The others lose their disks.
async fn survives_rot_on(rotten: &[u32], rows: u64, suffix: &str, rotten_bytes: usize) {
    let mut cluster = Cluster::of(3).await;
    let values = (0..rows).map(|row| row.pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1);
    let csv = values.fold("v".to_owned(), |csv, value| format!("{csv}\n{value}"));
    cluster.save_csv(0, 0, &csv).await.unwrap();
    seconds(20).await;
    let saved = cluster.fetch(0, 0).await.unwrap();

    let machines = [3, 4, 5].map(|id| (id, cluster.kill(id)));
    for (id, machine) in machines {
        let files = machine.image().files.into_iter().filter(|(path, _)| path.ends_with(suffix));
        let (path, bytes) = files.max_by_key(|(_, bytes)| bytes.len()).unwrap();
        let (file, at) = (machine.open(&path).unwrap(), bytes.len() as u64 * u64::from(id - 2) / 4);
        file.write_at(at, &vec![0; rotten_bytes]).and_then(|()| file.sync()).unwrap();
        cluster.start(id, if rotten.contains(&id) { machine } else { MemoryMachine::new(9) }).await;
    }
    cluster.heal().await;
    assert_eq!(cluster.fetch(0, 0).await.unwrap(), saved);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_has_rotted_everywhere_is_mended_from_the_sound_pages_of_its_twins() {
    survives_rot_on_all(30_000, ".segment", 20_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_has_rotted_in_every_log_is_outvoted_byte_by_byte() {
    survives_rot_on_all(3000, ".log", 100).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_two_copies_in_logs_are_spliced() {
    survives_rot_on(&[3, 4], 3000, ".log", 1000).await;
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_was_stopped_cleanly_serves_at_once_and_is_healthy_once_it_has_read_its_files()
 {
    let mut cluster = Cluster::of(3).await;
    cluster.save_noise(0, 50_000).await.unwrap();
    seconds(20).await;
    let machine = cluster.stop(3).await;
    assert!(machine.open("clean-stop").is_err(), "no note may vouch for the files");
    cluster.config.scrub_bytes_per_second = 100;
    cluster.start(3, machine).await;
    seconds(5).await;
    let status = cluster.status(0).await;
    assert!(status.serving && !status.healthy, "{status:?}");
    assert!(status.problems.contains(&"files have yet to be checked at n3".into()));
    seconds(30).await;
    cluster.heal().await;
}
