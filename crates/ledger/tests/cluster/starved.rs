//! A cluster whose disks are all slow is slow, and no worse than that.

use std::time::Duration;

use tallyfold_model::NodeId;
use tallyfold_net::Weather;
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Six voters, a writer at one that does not lead, and who does.
async fn starved(seed: u64, disk: Duration, slowest_message: Duration) -> (Cluster, Writer, u32) {
    let cluster = Cluster::new(seed, 6, 6, |_| {}).await;
    let leader = cluster.leader(0).await;
    let writer = Writer::open(cluster.ledger((leader + 1) % 3)).await;
    cluster.network.set_weather(Weather { delay: ms(0)..=slowest_message, ..Weather::default() });
    cluster.nodes.values().for_each(|node| node.machine.slow_disk(disk));
    (cluster, writer, leader)
}

/// The longest that a request took, of those made one after another for ten seconds.
async fn longest<T>(request: impl AsyncFn(u64) -> tallyfold_model::Result<T>) -> Duration {
    let (end, mut longest) = (Instant::now() + ms(10_000), Duration::ZERO);
    for seq in (0..).take_while(|_| Instant::now() < end) {
        let start = Instant::now();
        soon(request(seq)).await.unwrap();
        longest = longest.max(start.elapsed());
        sleep(ms(150)).await;
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn a_write_takes_a_few_slow_syncs_and_a_read_does_not_wait_for_them() {
    for seed in 0..3 {
        let (cluster, writer, leader) = starved(seed, ms(1000), ms(15)).await;
        let (read, write) = tokio::join!(
            biased;
            longest(async |_| writer.ledger.newest().await),
            longest(async |seq| writer.save(seq).await),
        );
        assert!(read < ms(2000) && write < ms(6000), "seed {seed}: {read:?} and {write:?}");
        assert_eq!(cluster.leader(leader).await, leader);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_election_ends_and_is_not_taken_for_a_cut() {
    for seed in 0..3 {
        let (cluster, writer, leader) = starved(seed, ms(1000), ms(100)).await;
        (0..6).for_each(|i| cluster.network.cut_one_way(NodeId(i), NodeId(leader)));
        tokio::select! {
            biased;
            saved = soon(writer.save(0)) => assert!(saved.is_ok()),
            () = writer.ledger.cut_off(ms(4000)) => panic!("seed {seed}: five voters are in reach"),
        }
        let start = Instant::now();
        soon(cluster.ledger(leader).cut_off(ms(4000))).await;
        assert!((ms(4000)..ms(4100)).contains(&start.elapsed()));
    }
}

#[tokio::test(start_paused = true)]
async fn slow_links_make_the_ledger_slow_and_no_worse() {
    for (seed, one_way) in [(0, 300), (1, 300), (2, 600)] {
        let mut cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        let delay = ms(one_way)..=ms(one_way);
        cluster.network.set_weather(Weather { delay, ..Weather::default() });
        sleep(ms(10_000)).await;
        cluster.save(1, 0..5).await;
        for i in 0..3 {
            cluster.restart(i).await;
        }
        sleep(ms(10_000)).await;
        cluster.save(2, 5..10).await;
        let elections = cluster.ledger(0).elections();
        sleep(ms(60_000)).await;
        cluster.check(0..3).await;
        assert_eq!(cluster.ledger(0).elections(), elections, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_voter_may_fail_just_as_the_others_shorten_their_leases() {
    for after_ms in (0..4_000).step_by(250).chain((60_000..74_000).step_by(250)) {
        let mut cluster = Cluster::new(after_ms, 3, 3, |_| {}).await;
        cluster.network.set_weather(Weather { delay: ms(300)..=ms(300), ..Weather::default() });
        sleep(ms(10_000)).await;
        cluster.save(1, 0..2).await;
        cluster.network.set_weather(Weather::default());
        sleep(ms(after_ms)).await;
        cluster.kill(2);
        sleep(ms(5_000)).await;
        cluster.save(0, 2..4).await;
        cluster.check(0..2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bare_majority_goes_on_when_its_links_turn_slow() {
    for seed in 0..6 {
        let mut cluster = Cluster::new(seed, 3, 3, |_| {}).await;
        cluster.save(0, 0..2).await;
        cluster.kill(1 + seed as u32 % 2);
        sleep(ms(5_000)).await;
        cluster.network.set_weather(Weather { delay: ms(350)..=ms(350), ..Weather::default() });
        sleep(ms(30_000)).await;
        cluster.save(0, 2..4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_and_a_wiped_voter_find_their_cluster_over_slow_links() {
    let mut cluster = Cluster::new(0, 4, 3, |_| {}).await;
    cluster.network.set_weather(Weather { delay: ms(400)..=ms(400), ..Weather::default() });
    sleep(ms(20_000)).await;
    cluster.save(0, 0..2).await;
    cluster.restart(3).await;
    soon(cluster.nodes[&3].follower.next(&Default::default())).await.unwrap();
    cluster.restart_from(2, Default::default()).await;
    cluster.check([2]).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_voter_returns_though_only_its_neighbour_is_near() {
    let mut cluster = Cluster::new(0, 6, 6, |_| {}).await;
    for far in [0, 2, 3, 5] {
        cluster.network.set_distance(NodeId(far), ms(500));
    }
    sleep(ms(30_000)).await;
    cluster.restart_from(1, Default::default()).await;
    sleep(ms(30_000)).await;
    cluster.settle().await;
}

/// The longest wait of a save through a follower, and the most voters that were restarting at one moment, while
/// round trips take so many milliseconds for so many seconds in turn.
async fn amid_round_trips(seed: u64, voters: u32, spells: &[(u64, u64)]) -> (Duration, usize) {
    let cluster = Cluster::new(seed, voters, voters, |_| {}).await;
    let writer = Writer::open(cluster.ledger((cluster.leader(0).await + 1) % 3)).await;
    sleep(ms(seed * 130)).await;
    let (mut longest, mut most_restarting) = (Duration::ZERO, 0);
    let saving = async {
        for seq in 0.. {
            let start = Instant::now();
            while soon(writer.save(seq)).await.is_err() {
                sleep(ms(10)).await;
            }
            longest = longest.max(start.elapsed());
        }
    };
    let watching = async {
        for &(round_trip_ms, seconds) in spells {
            let delay = ms(round_trip_ms / 2)..=ms(round_trip_ms / 2);
            cluster.network.set_weather(Weather { delay, ..Weather::default() });
            for _ in 0..seconds * 100 {
                sleep(ms(10)).await;
                let restarting = cluster.ledgers().filter(|it| it.why_failed().is_some());
                most_restarting = most_restarting.max(restarting.count());
            }
        }
    };
    tokio::select! {
        biased;
        () = watching => {}
        () = saving => {}
    }
    (longest, most_restarting)
}

#[test]
fn round_trips_that_rise_or_swing_restart_one_voter_at_a_time() {
    for_seeds(async |seed| {
        let voters = [6, 3][seed as usize % 2];
        let swings = [(400, 8), (30, 8)].repeat(4);
        for (spells, most_ms) in
            [(&[(400, 40), (30, 90)][..], 6000), (&[(900, 60)], 11_000), (&swings, 6000)]
        {
            let (longest, restarting) = amid_round_trips(seed, voters, spells).await;
            println!("{voters} voters, {:?}: {longest:?}, {restarting} at once", spells[0]);
            assert!(restarting == 1 && longest < ms(most_ms));
        }
    });
}
