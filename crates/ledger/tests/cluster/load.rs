//! The ledger under load: its bytes, its limits, and its promises while everything goes wrong.

use std::sync::{Arc, Mutex};

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tallyfold_ledger::{Commit, Config, Cursor};
use tallyfold_model::*;
use tallyfold_net::Weather;
use tokio::time::{Instant, sleep, timeout};

use crate::{faults::short_log, feed::step, harness::*};

#[tokio::test(start_paused = true)]
async fn a_hundred_commits_and_three_hundred_reads_a_second_keep_to_their_budget() {
    const SECONDS: u64 = 5;
    /// TCP/IP headers, and as much again for every second message's ACK.
    const HEADER_BYTES: u64 = 52 * 3 / 2;
    for delay_ms in [0, 15] {
        let cluster = Cluster::new(1, 24, 6, |_| {}).await;
        cluster
            .network
            .set_weather(Weather { delay: ms(delay_ms)..=ms(delay_ms), ..Weather::default() });
        let follow = |node: &Node| {
            let (follower, mut cursor) = (node.follower.clone(), Cursor::new());
            tokio::spawn(async move {
                loop {
                    step(&follower, &mut cursor).await;
                }
            })
        };
        let followers: Vec<_> = cluster.nodes.values().map(follow).collect();
        let writers = join_all((0..3).map(|i| Writer::open(cluster.ledger(i)))).await;
        sleep(ms(1000)).await;

        let network = &cluster.network;
        let spent = || network.traffic().total_bytes() + network.messages() * HEADER_BYTES;
        let before_rest = spent();
        sleep(ms(SECONDS * 1000)).await;
        let (before_load, mut chance) = (spent(), SmallRng::seed_from_u64(1));
        let requests = (0..400 * SECONDS).map(|n| {
            let (due, writer) =
                (ms(chance.random_range(0..SECONDS * 1000)), &writers[n as usize % 3]);
            async move {
                sleep(due).await;
                let start = Instant::now();
                if n % 4 == 0 { writer.save(n / 4).await } else { writer.ledger.newest().await }
                    .unwrap();
                start.elapsed()
            }
        });
        let mut took = join_all(requests).await;
        took.sort();
        let (idle, loaded) =
            ((before_load - before_rest) / SECONDS, (spent() - before_load) / SECONDS);
        let (median, p99) = (took[took.len() / 2], took[took.len() * 99 / 100]);
        println!(
            "{delay_ms} ms each way: idle {idle} B/s, loaded {loaded} B/s, p50 {median:?}, p99 {p99:?}"
        );
        assert!(idle < 12_000 && loaded < 85_000 && p99 < ms(160));
        followers.iter().for_each(|follower| follower.abort());
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_wait_for_each_answer_are_not_held_to_the_tick() {
    // Each client either keeps to one gateway, or goes to the next in turn.
    for (clients, first, stride) in [(2, 0, 0), (2, 1, 0), (2, 0, 1), (8, 0, 1), (30, 0, 1)] {
        let cluster = Cluster::new(1, 6, 6, |_| {}).await;
        cluster.network.set_weather(Weather { delay: ms(0)..=ms(1), ..Weather::default() });
        let (asked, start) = (std::cell::Cell::new(0), Instant::now());
        let client = |_| async {
            while start.elapsed() < ms(2000) {
                let turn = asked.replace(asked.get() + 1);
                cluster.ledger((first + turn * stride) % 3).newest().await.unwrap();
                sleep(ms(1)).await;
            }
        };
        join_all((0..clients).map(client)).await;
        let each_a_second = asked.get() / clients / 2;
        assert!(each_a_second > 100, "{clients} {first} {stride}: {each_a_second}");
    }
}

#[tokio::test(start_paused = true)]
async fn express_reads_skip_the_tick_among_writes_and_are_never_stale() {
    for gateway in 0..3 {
        let cluster = Cluster::new(1, 6, 6, |_| {}).await;
        cluster.network.set_weather(Weather { delay: ms(0)..=ms(1), ..Weather::default() });
        let writers = join_all((0..3).map(|i| Writer::open(cluster.ledger(i)))).await;
        let acknowledged = std::cell::Cell::new(Snapshot::EMPTY);
        let write = async |seq: u64| {
            sleep(ms(seq * 10)).await;
            let snapshot = writers[seq as usize % 3].save(seq).await.unwrap();
            acknowledged.set(acknowledged.get().max(snapshot));
        };
        let start = Instant::now();
        let read = async {
            let mut reads = 0;
            while start.elapsed() < ms(2000) {
                let known = acknowledged.get();
                assert!(cluster.ledger(gateway).newest_at_once().await.unwrap() >= known);
                reads += 1;
                sleep(ms(1)).await;
            }
            reads
        };
        let before = cluster.ledger(gateway).applied();
        let (reads, _) = tokio::join!(read, join_all((0..200).map(write)));
        let ticks = acknowledged.get().0 - before.0;
        assert!(reads > 300 && ticks < 100, "at {gateway}: {reads} reads, {ticks} ticks");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_and_recovers() {
    let cluster = Cluster::new(2, 3, 3, |_| {}).await;
    let ledger = cluster.ledger(1);
    let reads = soon(join_all((0..20_000).map(|_| ledger.newest()))).await;
    assert!(
        reads.iter().any(|read| read.as_ref().is_err_and(|error| error.code == Code::Overloaded))
    );
    soon(ledger.newest()).await.unwrap();
}

/// Every gateway sends the same batches over a bad network, while nodes lose power, are cut off,
/// and one at a time lose their disks.
async fn storm(seed: u64) {
    let voters = [3, 5, 6][seed as usize % 3];
    let mut cluster = Cluster::new(seed, voters, voters, short_log).await;
    let mut chance = SmallRng::seed_from_u64(seed);
    let weather = Weather {
        delay: ms(0)..=ms(20),
        loss: 0.01,
        duplication: 0.05,
        stragglers: 0.02,
        straggle: ms(3000),
    };
    cluster.network.set_weather(weather);
    let acknowledged = Arc::new(Mutex::new(cluster.acknowledged.clone()));
    let client = |ledger: tallyfold_ledger::Ledger, first: u64| {
        let acknowledged = acknowledged.clone();
        tokio::spawn(async move {
            let writer = Writer::open(ledger).await;
            for seq in first.. {
                let Ok(Ok(snapshot)) = timeout(ms(2000), writer.save(seq)).await else { continue };
                assert_eq!(*acknowledged.lock().unwrap().entry(seq).or_insert(snapshot), snapshot);
                let known = *acknowledged.lock().unwrap().values().max().unwrap();
                assert!(
                    writer.ledger.newest().await.is_ok_and(|newest| newest >= known),
                    "a stale read"
                );
            }
        })
    };
    for round in 0..6 {
        let clients: Vec<_> = (0..3).map(|i| client(cluster.ledger(i), round * 5)).collect();
        let [forgetful, cut, killed] = [(); 3].map(|()| chance.random_range(0..voters));
        let old = if chance.random() {
            cluster.nodes[&forgetful].machine.image()
        } else {
            Default::default()
        };
        sleep(ms(chance.random_range(0..1500))).await;
        cluster.network.isolate(NodeId(cut));
        sleep(ms(chance.random_range(0..2500))).await;
        for client in clients {
            client.abort();
            assert!(client.await.unwrap_err().is_cancelled(), "seed {seed}");
        }
        cluster.kill(killed);
        cluster.restart_from(forgetful, old).await;
        cluster.network.heal();
        sleep(ms(chance.random_range(0..2500))).await;
        cluster.restart(killed).await;
        cluster.settle().await;
    }
    cluster.acknowledged = acknowledged.lock().unwrap().clone();
    cluster.check(0..voters).await;
}

#[test]
fn no_acknowledged_batch_is_lost_moved_or_doubled_in_a_storm() {
    for_seeds(storm);
}

#[tokio::test(start_paused = true)]
async fn a_log_of_few_large_entries_is_purged_by_its_bytes() {
    purges_large_entries(|config| config.kept_log_bytes = 100_000).await;
}

#[tokio::test(start_paused = true)]
async fn the_log_keeps_to_its_budget_of_memory() {
    purges_large_entries(|config| config.most_log_bytes = 200_000).await;
}

async fn purges_large_entries(tune: fn(&mut Config)) {
    let mut cluster = Cluster::new(1, 3, 3, tune).await;
    cluster.save(0, 0..10).await;
    let old_disk = cluster.nodes[&2].machine.image();
    let writer = Writer::open(cluster.ledger(0)).await;
    // A replay takes space in the log and none in the state. These take about 4 MB, in 200 entries.
    let replay =
        Commit { batch: BatchId { producer: "p".repeat(1000), seq: 10 }, ..writer.request(10) };
    for _ in 0..200 {
        soon(join_all((0..20).map(|_| writer.ledger.commit(replay.clone())))).await;
    }
    sleep(ms(5000)).await;
    let files = cluster.nodes[&0].machine.image().files;
    let log = files.iter().filter(|(path, _)| path.contains("/log/"));
    assert!(log.map(|(_, file)| file.len()).sum::<usize>() < 1_500_000);
    cluster.restart_from(2, old_disk).await;
    cluster.check(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn large_commands_share_no_tick_that_is_too_large_to_send() {
    const SUBMIT: u8 = 6;
    let cluster = Cluster::new(1, 3, 3, |_| {}).await;
    let ledger = cluster.ledger((cluster.leader(0).await + 1) % 3);
    let largest = Arc::new(Mutex::new(0));
    let noted = largest.clone();
    cluster.network.set_meddler(move |method, body| {
        let mut largest = noted.lock().unwrap();
        *largest = if method.id == SUBMIT { body.len().max(*largest) } else { *largest };
        body
    });
    let revoke = |_| async {
        let answer = ledger.revoke_token("x".repeat(1 << 20)).await;
        answer.unwrap_err().code
    };
    let codes = soon(join_all((0..12).map(revoke))).await;
    assert!(codes.iter().all(|&code| code == Code::BadRequest), "{codes:?}");
    assert!(*largest.lock().unwrap() < 6 << 20);
}
