//! Watermarks rise with time and no faster, and what falls below them leaves every replica.

use tallyfold_host::Machine;
use tallyfold_ledger::{Commit, Outcome, Step};
use tallyfold_model::*;
use tokio::time::sleep;

use crate::harness::*;

pub const SECOND: i64 = 1_000_000;
pub const YEAR: i64 = 365 * 86_400 * SECOND;

/// Three voters, and a table that keeps batches for ten seconds.
pub struct Story {
    pub cluster: Cluster,
    writer: Writer,
    pub shard: Shard,
    /// The snapshot of the last `ALTER`.
    pub altered: Snapshot,
    /// When the table was made.
    start: i64,
}

impl Story {
    pub async fn new() -> Self {
        Self::keeping(10).await
    }

    pub async fn keeping(seconds: u64) -> Self {
        Self::on(Cluster::new(1, 3, 3, |_| ()).await, seconds).await
    }

    pub async fn on(cluster: Cluster, seconds: u64) -> Self {
        let spec = TableSpec { retention: Some(ms(1000 * seconds)), ..table("r") };
        soon(cluster.ledger(0).transact(Step::CreateTable(spec).into())).await.unwrap();
        let table = cluster.ledger(0).catalog().table("r").unwrap().id;
        let (writer, start) =
            (Writer::open(cluster.ledger(0)).await, cluster.nodes[&0].machine.wall_clock_micros());
        let shard = Shard { table, partition: PartitionId(0) };
        Self { cluster, writer, shard, altered: Snapshot::EMPTY, start }
    }

    /// Commits a batch whose newest row is from so many seconds after the start.
    pub async fn commit(&self, seq: u64, seconds: i64) -> Result<Outcome> {
        let times = Some(TimeSpan { first: 0, last: self.start + seconds * SECOND });
        let commit = Commit {
            shard: self.shard,
            epoch: self.altered.max(self.writer.request(seq).epoch),
            digest: Digest(i128::from(seconds).to_le_bytes()),
            zone_map: ZoneMap { times, ..ZoneMap::default() },
            ..self.writer.request(seq)
        };
        soon(self.writer.ledger.commit(commit)).await
    }

    pub async fn save(&self, seq: u64, seconds: i64) -> Snapshot {
        let Ok(Outcome::Saved(snapshot)) = self.commit(seq, seconds).await else { panic!() };
        snapshot
    }

    /// The batches that a replica lists at a snapshot, once checked against its counts.
    pub async fn listed(&self, node: u32, at: Option<Snapshot>) -> Vec<u64> {
        let ledger = self.cluster.ledger(node);
        let at = at.unwrap_or(soon(ledger.newest()).await.unwrap());
        let entries = all_entries(&ledger, self.shard, Span::through(at)).await.unwrap();
        let counts = ledger.shards(self.shard.table, at).unwrap();
        let counts = Vec::from_iter(counts.iter().map(|status| (status.batches, status.rows)));
        let batches = Some(entries.len() as u64).filter(|&batches| batches > 0);
        assert_eq!(counts, Vec::from_iter(batches.map(|batches| (batches, 200 * batches))));
        entries.iter().map(|entry| entry.batch.seq).collect()
    }

    fn index_bytes(&self) -> usize {
        let files = self.cluster.nodes.values().flat_map(|node| node.machine.image().files);
        let indexes = files.filter(|(path, _)| path.contains("/index-"));
        indexes.map(|(_, bytes)| crate::harness::bytes_without_moments(&bytes)).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn a_retraction_that_takes_effect_is_confirmed_even_if_its_batch_expires_at_once() {
    let cluster = Cluster::new(1, 3, 3, |it| it.tick = ms(200)).await;
    let story = Story::on(cluster, 2).await;
    let (ledger, machine) = (story.cluster.ledger(0), &story.cluster.nodes[&0].machine);
    let (removals, mut confirmed) = (ledger.removals(story.shard.table), 0);
    for seq in 0..60 {
        let second = 5 * seq as i64;
        let saved = story.save(seq, second).await;
        let due = story.start + (second + 2) * SECOND + seq as i64 * SECOND / 30;
        sleep(ms((due - machine.wall_clock_micros()) as u64 / 1000)).await;
        let outcome = removals.retract(&story.writer.request(seq).batch).await;
        assert_eq!(outcome.is_ok(), saved < removals.last(), "{outcome:?}");
        confirmed += usize::from(outcome.is_ok());
    }
    assert!((1..60).contains(&confirmed), "{confirmed}");
}

#[tokio::test(start_paused = true)]
async fn an_idle_ledger_does_not_grow_with_its_notes_of_the_time() {
    let story = Story::keeping(3600).await;
    sleep(ms(900_000)).await;
    let ledger = story.cluster.ledger(0);
    let at = async |seconds| ledger.snapshots_at(story.start + seconds * SECOND).await.unwrap();
    assert_eq!(at(200_i64).await, at(500).await, "one note covers both times");
}

#[tokio::test(start_paused = true)]
async fn batches_expire_by_their_newest_row_and_past_snapshots_say_what_they_have_lost() {
    let story = Story::new().await;
    assert_eq!(story.commit(9, -12).await.unwrap_err().code, Code::Expired);
    let mut snapshots = Vec::new();
    for (seq, seconds) in [(0, 100), (1, 0), (2, 20), (3, -5), (4, 20), (5, 20)] {
        snapshots.push(story.save(seq, seconds).await);
    }
    sleep(ms(8000)).await;
    assert_eq!(story.listed(1, None).await, [0, 1, 2, 4, 5]);
    assert_eq!(story.commit(1, 0).await, Ok(Outcome::Saved(snapshots[1])));
    sleep(ms(5000)).await;
    assert_eq!(story.commit(1, 0).await.unwrap_err().code, Code::Expired);

    let ledger = story.cluster.ledger(2);
    let then: [&[u64]; 6] = [&[0], &[0], &[0, 2], &[0, 2], &[0, 2, 4], &[0, 2, 4, 5]];
    for (&at, batches) in snapshots.iter().zip(then) {
        assert_eq!(story.listed(2, Some(at)).await, batches);
        let lost = ledger.lost(story.shard.table, Span::through(at)).unwrap();
        assert_eq!(lost.is_empty(), at == snapshots[0]);
    }
    let latest = Span { after: snapshots[3], through: snapshots[5] };
    for span in [latest, Span::through(ledger.applied())] {
        assert_eq!(ledger.lost(story.shard.table, span), Ok(Vec::new()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_identity_is_free_and_its_new_batch_outlives_the_sweep_and_a_replay() {
    let mut story = Story::new().await;
    story.save(1, -8).await;
    while story.commit(1, 100).await == Ok(Outcome::Conflict) {}
    for node in [1, 2, 1] {
        story.cluster.restart(node).await;
        story.cluster.settle().await;
        assert_eq!(story.listed(node, None).await, [1]);
        assert_eq!(story.commit(1, 101).await, Ok(Outcome::Conflict));
        sleep(ms(3000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_frees_the_records_of_expired_batches_and_of_dropped_tables() {
    let story = Story::new().await;
    let empty = story.index_bytes();
    let saves = (0..400).map(|seq| story.save(seq, if seq < 300 { 0 } else { 1000 }));
    futures::future::join_all(saves).await;
    sleep(ms(20_000)).await;
    let a_record_each = (story.index_bytes() - empty) / (3 * 100);
    assert!((60..130).contains(&a_record_each), "{a_record_each}");
    let drop = Step::DropTable { id: story.shard.table, name: "r".into() };
    soon(story.cluster.ledger(0).transact(drop.into())).await.unwrap();
    sleep(ms(5000)).await;
    assert!(story.index_bytes() < empty + 20);
}

#[tokio::test(start_paused = true)]
async fn clocks_that_jump_ahead_destroy_nothing() {
    let mut story = Story::new().await;
    story.save(0, 0).await;
    story.cluster.nodes.values().for_each(|node| node.machine.jump_clock(YEAR));
    for node in 0..3 {
        story.cluster.restart(node).await;
    }
    sleep(ms(4000)).await;
    assert_eq!(story.listed(0, None).await, [0], "every clock, and no row");

    story.writer = Writer::open(story.cluster.ledger(0)).await;
    let leader = story.cluster.leader(0).await;
    let others = story.cluster.nodes.iter().filter(|(node, _)| **node != leader);
    others.for_each(|(_, node)| node.machine.jump_clock(-YEAR));
    story.save(1, 2 * YEAR / SECOND).await;
    sleep(ms(4000)).await;
    assert_eq!(story.listed(0, None).await, [0, 1], "the leader's clock, and a row");
    sleep(ms(4000)).await;
    assert_eq!(story.listed(0, None).await, [1]);
}
