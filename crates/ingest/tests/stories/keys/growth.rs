//! Keys follow their producers to new partitions, and leave those that fill up.

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::*;

const COLLECTORS: i64 = 8;
const METERS_EACH: i64 = 20;
/// The rounds lie in the past, so that no time is reserved.
const FIRST_TIME: i64 = -100_000_000;
const ROUND_S: i64 = 100_000;

impl Story {
    /// Saves a collector's readings of one round, so many for each meter, and a correction of its first.
    async fn report(&self, collector: i64, round: i64, each: usize) -> Result<Receipt> {
        let mut chance = SmallRng::seed_from_u64((round * COLLECTORS + collector) as u64);
        let (meters, end) =
            (collector * METERS_EACH..(collector + 1) * METERS_EACH, FIRST_TIME + round * ROUND_S);
        let mut rows = readings(meters.clone(), end);
        for meter in meters.clone() {
            rows.extend((1..each).map(|_| (meter, end - chance.random_range(1..ROUND_S))));
        }
        rows.sort();
        rows.push((meters.start, FIRST_TIME));
        self.save(0, id(&format!("c{collector}"), round as u64), &rows).await
    }

    /// How many rows each partition gets in some rounds, each a second long.
    async fn rounds(&self, rounds: Range<i64>, each: impl Fn(i64) -> usize) -> Vec<u64> {
        let rows = async || self.cluster.status(0).await.partitions.into_iter().map(|it| it.rows);
        let before = rows().await.chain(std::iter::repeat(0));
        for round in rounds {
            for saved in join_all((0..COLLECTORS).map(|it| self.report(it, round, each(it)))).await
            {
                saved.unwrap();
            }
            seconds(1).await;
        }
        rows().await.zip(before).map(|(now, before)| now - before).collect()
    }

    async fn add_workers(&mut self, ids: Range<u32>, capacity: Option<u64>) {
        for id in ids {
            let machine = MemoryMachine::new(id.into());
            machine.set_capacity(capacity);
            self.cluster.start(id, machine).await;
        }
        seconds(15).await;
    }

    /// One partition whose disks have room for a further third of what they hold. It gives their size too.
    async fn three_quarters_full() -> (Self, u64) {
        let story = Self::of(Cluster::of(3).await, spec(&[0, 1])).await;
        story.rounds(0..30, |_| 100).await;
        let capacity = story.cluster.machine(3).used_bytes() * 4 / 3;
        (3..6).for_each(|id| story.cluster.machine(id).set_capacity(Some(capacity)));
        seconds(3).await;
        (story, capacity)
    }
}

#[track_caller]
fn assert_even(rows: &[u64]) {
    let all: u64 = rows.iter().sum();
    assert!(rows.iter().all(|&it| 2 * it * rows.len() as u64 <= 3 * all), "{rows:?}");
}

#[tokio::test(start_paused = true)]
async fn new_partitions_get_their_share_of_the_keys() {
    let mut story = Story::of(Cluster::of(3).await, spec(&[0, 1])).await;
    story.rounds(0..4, |_| 1).await;
    story.add_workers(6..9, None).await;
    story.rounds(4..20, |_| 1).await;
    let rows = story.rounds(20..24, |_| 1).await;
    assert_eq!(rows.len(), 2);
    assert_even(&rows);
    story.rows_at_their_owners().await;
}

#[tokio::test(start_paused = true)]
async fn collectors_that_turn_hot_are_spread() {
    let story = Story::of(Cluster::of(6).await, spec(&[0, 1])).await;
    story.rounds(0..4, |_| 1).await;
    let homes = Vec::from_iter((0..COLLECTORS).map(|it| story.owner(it * METERS_EACH, FIRST_TIME)));
    let each = |collector| if homes[collector as usize] == homes[0] { 10 } else { 1 };
    story.rounds(4..40, each).await;
    assert_even(&story.rounds(40..44, each).await);
}

#[tokio::test(start_paused = true)]
async fn keys_leave_a_partition_before_its_disks_are_full() {
    let (mut story, capacity) = Story::three_quarters_full().await;
    story.rounds(30..32, |_| 100).await;
    let full_in_s = story.cluster.status(0).await.nodes[3].disk_full_in_s;
    assert!((1..60).contains(&full_in_s.unwrap()), "{full_in_s:?}");

    story.add_workers(6..9, Some(4 * capacity)).await;
    story.rounds(32..36, |_| 100).await;
    let rows = story.rounds(36..70, |_| 100).await;
    assert_eq!(rows[0], 34 * COLLECTORS as u64, "only the corrections");
    let status = story.cluster.status(0).await;
    assert!(status.healthy && status.partitions[0].space == Space::Full, "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn a_topic_whose_batches_never_repeat_their_keys_takes_them_from_a_full_owner() {
    let (mut story, capacity) = Story::three_quarters_full().await;
    story.rounds(30..37, |_| 100).await;
    story.add_workers(6..9, Some(4 * capacity)).await;
    for nth in 0..COLLECTORS {
        let rows = readings(nth * METERS_EACH..(nth + 1) * METERS_EACH, nth);
        story.save(0, id("topic", nth as u64), &rows).await.unwrap();
        seconds(1).await;
        assert_eq!(story.owner(nth * METERS_EACH, 60), PartitionId(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_owner_takes_corrections_and_gives_its_keys_up_without_being_replaced() {
    let (mut story, capacity) = Story::three_quarters_full().await;
    let mut round = 30;
    while story.report(0, round, 100).await.is_ok() {
        round += 1;
        seconds(3).await;
    }
    for seq in 0..LONG_ENOUGH {
        assert_eq!(story.report(0, round, 100).await.unwrap_err().code, Code::Disk);
        if seq % 20 == 0 {
            story.save(0, id("editor", seq), &readings(0..3, FIRST_TIME)).await.unwrap();
        }
        seconds(1).await;
    }
    assert_eq!(story.cluster.status(0).await.nodes[3].disk_full_in_s, Some(0));

    story.add_workers(6..9, Some(4 * capacity)).await;
    story.rounds(round..round + 4, |_| 1).await;
    assert_eq!(story.rounds(round + 4..round + 34, |_| 100).await[0], 30 * COLLECTORS as u64);
    seconds(LONG_ENOUGH).await;
    assert_eq!(BTreeSet::from_iter(story.cluster.replicas(0)), [3, 4, 5].into());
    story.cluster.heal().await;
}

#[tokio::test(start_paused = true)]
async fn a_backlog_leaves_a_full_owner_for_the_gaps_that_its_keys_have_there() {
    let (mut story, capacity) = Story::three_quarters_full().await;
    let (meters, rounds) = (1000..1020, |it: Range<i64>| it.map(|it| FIRST_TIME + it * ROUND_S));
    // One meter was read again halfway, and another has a clock that is far ahead.
    let (halfway, ahead) = ((1000, FIRST_TIME + 20 * ROUND_S), (1001, 100_000_000));
    let mut early = readings(meters.clone(), FIRST_TIME);
    early.extend([halfway, ahead]);
    story.save(0, id("offline", 0), &early).await.unwrap();
    let mut round = 30;
    while story.report(0, round, 100).await.is_ok() {
        round += 1;
        seconds(3).await;
    }
    story.add_workers(6..9, Some(4 * capacity)).await;

    let mut chance = SmallRng::seed_from_u64(0);
    for (seq, end) in (1..).zip(rounds(10..20).chain(rounds(1..10)).chain(rounds(21..29))) {
        let times = Vec::from_iter((0..500).map(|_| end - chance.random_range(0..ROUND_S)));
        let rows = BTreeSet::from_iter(meters.clone().flat_map(|meter| {
            times.iter().map(move |&time| (meter, time - meter % 7 * (time % 2)))
        }));
        let rows = Vec::from_iter(rows.into_iter().filter(|it| FIRST_TIME < it.1));
        // A worker and a gateway take turns.
        story.save(seq as u32 % 2 * 6, id("offline", seq), &rows).await.unwrap();
    }
    for (meter, time) in [halfway, ahead, (1002, FIRST_TIME)] {
        assert_eq!(story.owner(meter, time), PartitionId(0));
    }
    assert_eq!(story.owner(1001, FIRST_TIME + 28 * ROUND_S), PartitionId(1));
    story.rows_at_their_owners().await;
}

#[tokio::test(start_paused = true)]
async fn a_partition_that_stays_overloaded_is_named() {
    let story = Story::new().await.settled().await;
    let is_named = async || {
        let words = format!("partition {} is overloaded", story.owner(0, 0));
        let leader = story.cluster.ledger(0).leader().unwrap();
        story.cluster.status(leader.0).await.problems.iter().any(|it| it.contains(&words))
    };
    // These rows are older than their keys' last, so no hand-over could move them.
    for seq in 0..20 {
        assert!(seq > 10 || !is_named().await);
        let rows = (0..20_000).map(|nth| (nth % 10, -1_000_000 - 2000 * seq - nth / 10));
        story.save(0, id("a", 1 + seq as u64), &rows.collect()).await.unwrap();
        seconds(10).await;
    }
    assert!(is_named().await);
    seconds(100).await;
    assert!(!is_named().await);
}
