//! A node that is put back to when it was the only member, and whose seeds do not name the later voters.

use tallyfold_host::DiskImage;
use tallyfold_ledger::Cursor;
use tokio::time::{sleep, timeout};

use crate::{feed::step, harness::*};

/// Three voters and the worker n3, and the disk that n0 had when it was alone.
async fn grown(seed: u64) -> (Cluster, DiskImage) {
    let mut cluster = Cluster::new(seed, 1, 1, |_| {}).await;
    cluster.save(0, 0..5).await;
    let alone = cluster.nodes[&0].machine.image();
    for i in 1..4 {
        cluster.add(i, member(i, 3), |_| {}).await;
    }
    until(|| cluster.ledger(0).voters() == ids([0, 1, 2])).await;
    sleep(ms(1000)).await;
    cluster.save(1, 5..10).await;
    step(&cluster.nodes[&3].follower, &mut Cursor::new()).await;
    (cluster, alone)
}

fn set_seeds(cluster: &mut Cluster, seeds: &[&str]) {
    cluster.nodes.get_mut(&0).unwrap().config.seeds = seeds.iter().map(|&it| it.into()).collect();
}

#[test]
fn a_sole_voter_with_its_old_seeds_is_told_of_the_later_voters() {
    for_seeds(async |seed| {
        let (mut cluster, alone) = grown(seed).await;
        cluster.kill(0);
        // The others may have a new leader by then, be electing one, or have restarted themselves.
        match seed % 3 {
            0 => sleep(ms(5000)).await,
            1 => {}
            _ => {
                cluster.restart(1).await;
                cluster.restart(2).await;
            }
        }
        set_seeds(&mut cluster, [&["host0:1"][..], &[]][seed as usize % 2]);
        cluster.restart_from(0, alone).await;
        cluster.check(0..3).await;
        cluster.save(0, 10..15).await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_hears_from_a_seed_that_is_only_a_worker_what_it_has_forgotten() {
    let (mut cluster, alone) = grown(1).await;
    (0..3).for_each(|i| cluster.kill(i));
    set_seeds(&mut cluster, &["host3:1"]);
    cluster.restart_from(0, alone).await;
    let answer = timeout(ms(60_000), cluster.ledger(0).newest()).await;
    assert!(!matches!(answer, Ok(Ok(_))), "it serves alone: {answer:?}");
    for i in 1..3 {
        cluster.restart(i).await;
    }
    cluster.settle().await;
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_whose_seeds_name_only_itself_admits_no_other() {
    let mut cluster = Cluster::new(2, 1, 1, |_| {}).await;
    let (config, machine) = (
        tallyfold_ledger::Config::new(member(1, 3), vec!["host0:1".into()]),
        tallyfold_host::MemoryMachine::new(2),
    );
    cluster.try_start(1, config, machine).await.unwrap();
    let refusal = soon(cluster.ledger(1).refused()).await;
    assert!(refusal.message.contains("`seeds` name no other node"), "{refusal}");
    cluster.save(0, 0..5).await;
}
