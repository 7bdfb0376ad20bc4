//! What the loss of a leader costs a steady load, and what must not be taken for such a loss.
//!
//! All times are simulated, with round trips of 30 ms. `--nocapture` prints where they go.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_model::NodeId;
use tallyfold_net::Weather;
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// The longest wait among saves and reads that arrive at random, `per_second` of them on average.
async fn longest_wait(writers: &[Writer], seed: u64, per_second: u64, seconds: u64) -> Duration {
    let mut chance = SmallRng::seed_from_u64(seed);
    let requests = (0..per_second * seconds).map(|n| {
        let due = ms(chance.random_range(0..seconds * 1000));
        let writer = &writers[chance.random_range(0..writers.len())];
        async move {
            sleep(due).await;
            let start = Instant::now();
            match n % 2 {
                0 => soon(writer.save(n)).await.unwrap(),
                _ => soon(writer.ledger.newest()).await.unwrap(),
            };
            start.elapsed()
        }
    });
    join_all(requests).await.into_iter().max().unwrap_or_default()
}

/// A writer at each gateway that does not lead, and the leader.
async fn writers_beside_the_leader(cluster: &Cluster) -> (Vec<Writer>, u32) {
    let leader = cluster.leader(0).await;
    let others = (0..3).filter(|&gateway| gateway != leader);
    (join_all(others.map(|gateway| Writer::open(cluster.ledger(gateway)))).await, leader)
}

/// The longest wait over many losses of the leader, in clusters of several sizes and loads.
async fn longest_wait_after(fault: fn(&Cluster, u32)) -> Duration {
    let mut longest = Duration::ZERO;
    for seed in 0..24 {
        let voters = [3, 5, 6][seed as usize % 3];
        let per_second = [10, 200][seed as usize % 2];
        let cluster = Cluster::new(seed, voters, voters, |_| {}).await;
        let (writers, leader) = writers_beside_the_leader(&cluster).await;
        let ledger = &writers[0].ledger;
        let elections = ledger.elections();
        let strike = async {
            sleep(ms(1000 + seed * 7)).await;
            fault(&cluster, leader);
            let struck = Instant::now();
            until(|| ledger.elections() > elections).await;
            let campaign = struck.elapsed();
            until(|| ledger.leader().is_some_and(|known| known != NodeId(leader))).await;
            (campaign, struck.elapsed())
        };
        let (wait, (campaign, elected)) =
            tokio::join!(biased; longest_wait(&writers, seed, per_second, 3), strike);
        println!(
            "{voters} voters, {per_second} requests a second: votes asked for after {campaign:?}, \
             leader known after {elected:?}, longest wait {wait:?}"
        );
        assert_eq!(ledger.elections(), elections + 1, "seed {seed}");
        longest = longest.max(wait);
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn a_killed_leader_is_replaced_without_waiting_for_a_timeout() {
    let longest = longest_wait_after(|cluster, leader| cluster.kill(leader)).await;
    assert!(longest < ms(400), "{longest:?}");
}

/// Of the 700 ms that a client may wait, this leaves 100 for its copies or its scan.
#[tokio::test(start_paused = true)]
async fn a_frozen_leader_delays_no_request_by_600_ms() {
    let longest = longest_wait_after(|cluster, leader| cluster.network.pause(NodeId(leader))).await;
    assert!(longest < ms(600), "{longest:?}");
}

/// How many elections a minute of load sees, while `trouble` goes on.
async fn elections_during(seed: u64, trouble: impl AsyncFn(&Cluster, &mut SmallRng)) -> u64 {
    let voters = [3, 6][seed as usize % 2];
    let per_second = [2, 20][seed as usize / 2 % 2];
    let cluster = Cluster::new(seed, voters, voters, |_| {}).await;
    let (writers, _) = writers_beside_the_leader(&cluster).await;
    let before = cluster.ledger(0).elections();
    let mut chance = SmallRng::seed_from_u64(seed);
    let troubles = async {
        loop {
            trouble(&cluster, &mut chance).await;
        }
    };
    tokio::select! {
        biased;
        () = troubles => {}
        _ = longest_wait(&writers, seed, per_second, 60) => {}
    }
    cluster.ledger(0).elections() - before
}

/// Holds back all of a node's messages for a while, as a wait for a core would.
async fn stall(cluster: &Cluster, node: u32, duration: Duration) {
    cluster.network.pause(NodeId(node));
    sleep(duration).await;
    cluster.network.resume(NodeId(node));
}

#[tokio::test(start_paused = true)]
async fn slow_disks_set_off_no_election() {
    for seed in 0..4 {
        let elections = elections_during(seed, async |cluster, chance| {
            let delay = ms(chance.random_range(0..800));
            cluster.nodes.values().for_each(|node| node.machine.slow_disk(delay));
            sleep(ms(3000)).await;
        });
        assert_eq!(elections.await, 0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn messages_that_take_up_to_150_ms_set_off_no_election() {
    for seed in 0..4 {
        let elections = elections_during(seed, async |cluster, _| {
            cluster.network.set_weather(Weather { delay: ms(0)..=ms(150), ..Weather::default() });
            sleep(ms(1000)).await;
        });
        assert_eq!(elections.await, 0, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_s_stall_sets_off_no_election() {
    for seed in 0..4 {
        let elections = elections_during(seed, async |cluster, chance| {
            sleep(ms(1000)).await;
            stall(cluster, chance.random_range(1..3), ms(chance.random_range(0..2000))).await;
        });
        assert_eq!(elections.await, 0, "seed {seed}");
    }
}

/// The first stall that is long enough cannot be told from a freeze. Its late answer is the lesson.
#[tokio::test(start_paused = true)]
async fn leaders_that_keep_stalling_are_given_more_time() {
    for seed in 0..4 {
        let elections = elections_during(seed, async |cluster, chance| {
            sleep(ms(500)).await;
            let leader = cluster.leader(0).await;
            stall(cluster, leader, ms(chance.random_range(0..400))).await;
        });
        let elections = elections.await;
        println!("seed {seed}: {elections} elections");
        assert!(elections <= 2, "seed {seed}: {elections}");
    }
}

/// Pings are the only messages that the watch over a healthy leader adds, when a heartbeat is late.
#[tokio::test(start_paused = true)]
async fn watching_a_healthy_leader_costs_next_to_nothing_at_any_load() {
    const PING: u8 = 14;
    for per_second in [0, 2, 5, 10, 20, 200] {
        let cluster = Cluster::new(1, 6, 6, |_| {}).await;
        let (writers, _) = writers_beside_the_leader(&cluster).await;
        let pings = Arc::new(AtomicU64::new(0));
        let counted = pings.clone();
        cluster.network.set_meddler(move |method, body| {
            counted.fetch_add((method.id == PING).into(), Relaxed);
            body
        });
        let before = cluster.network.messages();
        tokio::join!(biased; longest_wait(&writers, 1, per_second, 20), sleep(ms(20_000)));
        let messages = cluster.network.messages() - before;
        let pings = pings.load(Relaxed);
        println!("{per_second} requests a second: {pings} of {messages} messages are for pings");
        assert!(pings * 50 <= messages);
    }
}
