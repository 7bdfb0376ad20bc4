//! Files of the ledger that rot, are cut or hang, on several voters at once.

use tallyfold_host::{Disk, DiskImage};
use tallyfold_ledger::{Commit, Outdated};
use tallyfold_model::BatchId;
use tokio::time::sleep;

use crate::harness::*;

/// The bytes of the only file of a voter's log.
pub fn log_of(disk: &mut DiskImage) -> &mut Vec<u8> {
    disk.files.iter_mut().find(|(path, _)| path.contains("/log/")).unwrap().1
}

#[tokio::test(start_paused = true)]
async fn voters_fill_the_holes_in_their_logs_from_each_other() {
    let mut cluster = Cluster::new(1, 3, 3, |_| {}).await;
    cluster.save(0, 0..40).await;
    sleep(ms(1000)).await;
    (0..3).for_each(|i| cluster.kill(i));
    for (i, tenths) in [(0, 3), (1, 5), (2, 7)] {
        let mut disk = cluster.nodes[&i].machine.image();
        let log = log_of(&mut disk);
        let at = log.len() * tenths / 10;
        log[at] ^= 1;
        cluster.restart_from(i, disk).await;
    }
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn damage_that_nobody_can_mend_is_neither_served_nor_overwritten() {
    let mut cluster = Cluster::new(2, 3, 3, |_| {}).await;
    cluster.save(0, 0..20).await;
    let writer = Writer::open(cluster.ledger(0)).await;
    let batch = BatchId { producer: "rots-here".into(), seq: 20 };
    writer.ledger.commit(Commit { batch, ..writer.request(20) }).await.unwrap();
    cluster.save(0, 21..40).await;
    (0..3).for_each(|i| cluster.kill(i));
    let mut logs = Vec::new();
    for i in 0..3 {
        let mut disk = cluster.nodes[&i].machine.image();
        let log = log_of(&mut disk);
        let at = log.windows(9).position(|bytes| bytes == b"rots-here").unwrap();
        log[at] ^= 1;
        logs.push(log.clone());
        cluster.restart_from(i, disk).await;
    }
    sleep(ms(20_000)).await;
    for i in 0..3 {
        assert!(soon(cluster.ledger(i).newest()).await.is_err());
        assert!(*log_of(&mut cluster.nodes[&i].machine.image()) == logs[i as usize]);
    }

    for i in 0..3 {
        cluster.ledger(i).accept_loss().await.unwrap();
    }
    sleep(ms(10_000)).await;
    assert!(soon(cluster.ledger(0).newest()).await.unwrap_err().message.contains("has forgotten"));
    cluster.ledger(0).accept_loss().await.unwrap();
    for i in 0..3 {
        soon(cluster.ledger(i).refused()).await;
        assert_eq!(cluster.ledger(i).outdated(), Some(Outdated::Rows));
    }
}

#[tokio::test(start_paused = true)]
async fn rot_is_mended_from_memory_before_a_restart_finds_it() {
    for file in ["log/", "head", "index-", "vote"] {
        let mut cluster = Cluster::new(3, 1, 1, |config| config.checkpoint_entries = 16).await;
        cluster.save(0, 0..70).await;
        sleep(ms(5000)).await;
        let path = format!("ledger/{:08x}/{file}", cluster.ledger(0).cluster_id().await);
        let machine = &cluster.nodes[&0].machine;
        let spoilt = machine.flip_bit(&path).unwrap();
        let rotten = machine.image().files.remove(&spoilt);
        sleep(ms(60_000)).await;
        assert!(machine.image().files.remove(&spoilt) != rotten, "{spoilt} is still rotten");
        cluster.restart(0).await;
        cluster.check([0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_looks_like_a_frame_is_not_read_as_one() {
    let frame = |(size, letter): (u32, u8)| {
        let (length, body) = (size.to_le_bytes(), vec![letter; size as usize]);
        let sums = [crc32c::crc32c(&length), crc32c::crc32c(&body)].map(u32::to_le_bytes);
        String::from_utf8([&length[..], &sums.concat(), &body].concat()).ok()
    };
    let mut shapes = (1..128).flat_map(|size| (b'A'..=b'Z').map(move |letter| (size, letter)));
    let name = shapes.find_map(frame).unwrap();
    // A torn write may lack its end or its beginning.
    for lacks_its_end in [true, false] {
        let mut cluster = Cluster::new(4, 3, 3, |_| {}).await;
        let writer = Writer::open(cluster.ledger(0)).await;
        sleep(ms(1000)).await;
        let start = log_of(&mut cluster.nodes[&2].machine.image()).len();
        let batch = BatchId { producer: name.clone(), seq: 0 };
        writer.ledger.commit(Commit { batch, ..writer.request(0) }).await.unwrap();
        sleep(ms(1000)).await;

        let mut disk = cluster.nodes[&2].machine.image();
        let log = log_of(&mut disk);
        match lacks_its_end {
            true => drop(log.pop()),
            false => log[start..start + 12].fill(0),
        }
        cluster.restart_from(2, disk).await;
        cluster.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_is_replaced_and_is_not_caught_up() {
    let mut cluster = Cluster::new(5, 3, 3, |_| {}).await;
    let leader = cluster.leader(0).await;
    let other = (leader + 1) % 3;
    cluster.nodes[&leader].machine.slow_disk(ms(3_600_000));
    cluster.save(other, 0..5).await;
    assert!(!cluster.ledger(leader).is_caught_up());
    cluster.check([other]).await;
}

#[tokio::test(start_paused = true)]
async fn disks_that_rows_have_filled_still_have_space_for_the_ledger() {
    let mut cluster = Cluster::new(6, 3, 3, |config| config.reserved_bytes = Some(100_000)).await;
    for Node { machine, .. } in cluster.nodes.values() {
        machine.set_capacity(Some(1 << 20));
        machine.create("shards/rows").unwrap().write_at(0, &vec![0; 1 << 20]).unwrap_err();
    }
    cluster.save(0, 0..10).await;
    for i in 0..3 {
        cluster.restart(i).await;
    }
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_log_stays_unreadable_fetches_it_again() {
    let mut cluster = Cluster::new(7, 3, 3, |_| {}).await;
    cluster.save(0, 0..10).await;
    let disk = cluster.nodes[&2].machine.image();
    let log = disk.files.keys().find(|path| path.contains("/log/")).unwrap();
    cluster.nodes[&2].machine.fail_reads(Some(log));
    cluster.restart(2).await;
    cluster.settle().await;
    cluster.check([2]).await;
}

#[test]
fn a_sole_voter_does_not_take_its_damaged_last_commit_for_a_torn_write() {
    for_seeds(async |seed| {
        let mut cluster = Cluster::new(seed, 1, 1, |_| {}).await;
        let writer = Writer::open(cluster.ledger(0)).await;
        sleep(ms(3000)).await;
        writer.ledger.commit(writer.request(0)).await.unwrap();
        let mut disk = cluster.nodes[&0].machine.power_loss().image();
        *log_of(&mut disk).last_mut().unwrap() ^= 1;
        cluster.restart_from(0, disk).await;
        sleep(ms(10_000)).await;
        let refusal = soon(cluster.ledger(0).newest()).await.unwrap_err();
        assert!(refusal.message.contains("has forgotten"), "{refusal}");
    });
}
