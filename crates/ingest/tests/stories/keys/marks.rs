//! A new replica takes a peer's list of superseded rows, and large batches take turns beside readers.

use futures::future::join;
use tallyfold_mutate::for_cases;
use tallyfold_store::{Scan, ShardReader};
use tokio::{runtime::Builder, time::Instant};

use super::*;

const METERS: i64 = 50;
const ROUNDS: i64 = 40;

impl Story {
    /// Three workers with many pages of marks, since each round also corrects an earlier one.
    async fn corrected() -> Self {
        let mut cluster = Cluster::of(3).await;
        (cluster.store_config.block_rows, cluster.store_config.masks_budget_bytes) = (500, 8 << 10);
        for worker in 3..6 {
            let machine = cluster.kill(worker);
            cluster.start(worker, machine).await;
            cluster.heal().await;
        }
        let story = Self::of(cluster, spec(&[0, 1])).await;
        for round in 0..ROUNDS {
            let rows = [readings(0..METERS, round), readings(0..9, round / 2 - 1)].concat();
            story.save(0, id("a", round as u64), &rows).await.unwrap();
        }
        seconds(20).await;
        story
    }

    async fn reader(&self, worker: u32) -> ShardReader {
        let (ledger, table) = (self.cluster.ledger(0), self.table().id);
        let status = ledger.shards(table, ledger.newest().await.unwrap()).unwrap()[0].clone();
        let shard = Shard { table, partition: status.partition };
        self.cluster.store(worker).reader(shard, status.changed, status.batches).await.unwrap()
    }

    async fn assert_counts_each_key_once(&self, worker: u32) {
        let (reader, schema) = (self.reader(worker).await, self.table().spec.arrow_schema());
        let span = Span::through(reader.through());
        let rows =
            reader.scan(Scan { span, times: None, keys: KeySet::Any, columns: vec![0] }, &schema);
        assert_eq!(rows.map(|it| it.unwrap().num_rows() as i64).sum::<i64>(), METERS * ROUNDS + 9);
    }

    fn resolved_rows(&self, worker: u32) -> u64 {
        let store = self.cluster.store(worker);
        store.shards().into_iter().map(|shard| store.effort(shard).rows).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_an_empty_disk_resolves_nothing_that_a_peer_has() {
    let mut story = Story::corrected().await;
    story.cluster.kill(4);
    story.cluster.start(4, MemoryMachine::new(44)).await;
    story.cluster.heal().await;
    story.assert_counts_each_key_once(4).await;
    assert!(story.resolved_rows(3) >= (METERS * ROUNDS) as u64);
    assert_eq!(story.resolved_rows(4), 0);
}

#[test]
fn forged_lists_cost_only_time() {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let mut story = runtime.block_on(Story::corrected());
    for_cases(12, 2 * tallyfold_codec::LARGEST_COLUMN_BYTES, |mut mutator| {
        let victim = *mutator.pick(&[45, 46, 60]);
        story.cluster.wires.set_meddler(move |method, body| {
            let is_chosen = method.id == victim && mutator.below(3) == 0;
            if is_chosen { mutator.bytes(&body).into() } else { body }
        });
        runtime.block_on(async {
            story.cluster.kill(4);
            story.cluster.start(4, MemoryMachine::new(44)).await;
            seconds(20).await;
            story.cluster.heal().await;
            story.assert_counts_each_key_once(4).await;
        });
    });
}

#[tokio::test(start_paused = true)]
async fn large_batches_take_turns_while_one_replica_has_readers_and_small_ones_pass() {
    let story = &Story::of(Cluster::of(3).await, spec(&[0, 1])).await;
    let large = |time| Vec::from_iter((0..200).flat_map(|it| readings(0..METERS, 200 * time + it)));
    let took = async |producer: &str, seq: i64, rows: Rows| {
        let began = Instant::now();
        story.save(0, id(producer, seq as u64), &rows).await.map(|_| began.elapsed())
    };
    took("a", 0, readings(0..METERS, -1)).await.unwrap();
    for (first, has_readers) in [(1, false), (11, true)] {
        if has_readers {
            story.reader(5).await.note_answered();
        }
        story.cluster.machine(5).slow_disk(Duration::from_millis(400));
        let bulk = join_all((first..first + 6).map(|seq| took("bulk", seq, large(seq))));
        let live = async {
            seconds(1).await;
            took("a", first, readings(0..METERS, -1 - first)).await.unwrap()
        };
        let (bulk, live) = tokio::join!(bulk, live);
        let longest = bulk.into_iter().map(Result::unwrap).max().unwrap();
        assert_eq!(longest > Duration::from_millis(600), has_readers, "{longest:?}");
        assert!(live < Duration::from_millis(300), "{live:?}");
        story.cluster.machine(5).slow_disk(Duration::ZERO);
        seconds(20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_batches_get_their_turns_while_small_ones_keep_a_slow_resolver_busy() {
    let story = &Story::of(Cluster::of(3).await, spec(&[0, 1])).await;
    story.save(0, id("a", 0), &readings(0..METERS, 0)).await.unwrap();
    story.cluster.machine(5).slow_disk(Duration::from_millis(610));
    let live = async {
        for seq in 1.. {
            story.save(0, id("a", seq as u64), &readings(0..METERS, -seq)).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let lookups = async {
        loop {
            story.reader(5).await.note_answered();
            seconds(1).await;
        }
    };
    let bulk = async {
        seconds(5).await;
        let began = Instant::now();
        for seq in 1..=10 {
            let rows = Vec::from_iter((0..240).flat_map(|it| readings(0..METERS, 240 * seq + it)));
            story.save(0, id("bulk", seq as u64), &rows).await.unwrap();
        }
        began.elapsed()
    };
    let took = tokio::select! { _ = join(live, lookups) => unreachable!(), took = bulk => took };
    assert!(took < Duration::from_secs(25), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn retractions_are_slowed_while_most_resolvers_lag() {
    let story = &Story::of(Cluster::of(3).await, spec(&[0, 1])).await;
    for seq in 0..4 {
        let rows = Vec::from_iter((0..80).flat_map(|it| readings(0..METERS, 80 * seq + it)));
        story.save(0, id("a", seq as u64), &rows).await.unwrap();
    }
    seconds(5).await;
    for (seq, node) in (0..).zip([3, 4, 5]) {
        story.cluster.machine(node).slow_disk(Duration::from_secs(60));
        story.cluster.intake(0).retract("t", &id("a", seq)).await.unwrap();
        seconds(4).await;
        let began = Instant::now();
        story.cluster.intake(0).retract("t", &id("a", 3)).await.unwrap();
        assert_eq!(began.elapsed() > Duration::from_millis(700), seq > 0, "{:?}", began.elapsed());
    }
}
