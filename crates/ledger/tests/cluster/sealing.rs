//! The ledger forgets the records of old batches, and all that could be asked of them still can be.

use std::{collections::BTreeMap, ops::Range};

use futures::future::join_all;
use tallyfold_host::{Disk, DiskImage, Machine};
use tallyfold_ledger::{
    AlterTable, Commit, Config, Cursor, Inventory, Outcome, Route, Staged, Step, Tail,
    TakeInventory, Transaction,
};
use tallyfold_model::*;
use tokio::{task::JoinHandle, time::sleep};

use crate::harness::*;

const SECOND: i64 = 1_000_000;

fn small_epochs(config: &mut Config) {
    config.epoch_batches = 8;
    config.checkpoint_entries = 8;
    config.seal_without_after = ms(20_000);
}

/// Twelve nodes. The voters are 0 to 2, and the shard's holders are none of them.
struct Story {
    cluster: Cluster,
    feeds: BTreeMap<u32, JoinHandle<()>>,
    writer: Writer,
    shard: Shard,
    holders: Vec<u32>,
    start: i64,
    saved: Vec<Entry>,
}

impl Story {
    async fn new(retention_ms: Option<u64>) -> Self {
        let cluster = Cluster::new(1, 12, 3, small_epochs).await;
        let ledger = cluster.ledger(0);
        let spec = TableSpec { retention: retention_ms.map(ms), ..table("s") };
        soon(ledger.transact(Step::CreateTable(spec).into())).await.unwrap();
        let layout = ledger.layout();
        let apart = layout.partitions.iter().find(|(_, it)| it.holders().all(|node| node.0 > 2));
        let (&partition, Partition { replicas, .. }) = apart.unwrap();
        let mut story = Self {
            feeds: BTreeMap::new(),
            shard: Shard { table: ledger.catalog().table("s").unwrap().id, partition },
            writer: Writer::open(ledger).await,
            holders: replicas.iter().map(|node| node.0).collect(),
            start: cluster.nodes[&0].machine.wall_clock_micros(),
            saved: Vec::new(),
            cluster,
        };
        story.holders.clone().into_iter().for_each(|holder| story.follow(holder));
        story
    }

    fn follow(&mut self, node: u32) {
        let follower = self.cluster.nodes[&node].follower.clone();
        let net = &self.cluster.nodes[&node].net;
        net.serve_with(follower.clone(), |follower, _, TakeInventory(shard, ..)| async move {
            Ok(Inventory { manifested: follower.manifested(shard), ..Inventory::default() })
        });
        let feed = tokio::spawn(async move {
            let mut cursor = Cursor::new();
            while let Ok(update) = follower.next(&cursor).await {
                cursor =
                    update.partitions.iter().map(|it| (it.partition, it.span.through)).collect();
            }
        });
        self.feeds.insert(node, feed).inspect(|old| old.abort());
    }

    /// Has the other workers follow too, so that they can say that they have no manifest.
    fn follow_all(&mut self) {
        let others = Vec::from_iter((0..12).filter(|it| !self.holders.contains(it)));
        others.into_iter().for_each(|worker| self.follow(worker));
    }

    fn kill(&mut self, node: u32) {
        self.cluster.kill(node);
        self.feeds.remove(&node).inspect(|feed| feed.abort());
    }

    /// A batch whose newest row is from so many seconds after the start.
    fn request(&self, seq: u64, seconds: i64) -> Commit {
        let time = self.start + seconds * SECOND;
        Commit {
            shard: self.shard,
            batch: BatchId { producer: format!("p{}", seq % 3), seq },
            rows: 1 + seq as u32 % 7,
            zone_map: ZoneMap {
                times: Some(TimeSpan { first: time, last: time }),
                ..ZoneMap::default()
            },
            ..self.writer.request(seq)
        }
    }

    /// Saves three batches at a time, so that some share a snapshot.
    async fn save(&mut self, seqs: Range<u64>, seconds: fn(u64) -> i64) {
        for seqs in Vec::from_iter(seqs).chunks(3) {
            let requests = Vec::from_iter(seqs.iter().map(|&seq| self.request(seq, seconds(seq))));
            let commits = requests.iter().map(|it| self.writer.ledger.commit(it.clone()));
            for (outcome, request) in
                soon(join_all(commits)).await.into_iter().zip(requests.clone())
            {
                let Ok(Outcome::Saved(snapshot)) = outcome else { panic!("{outcome:?}") };
                let Commit { batch, attempt, digest, rows, zone_map, .. } = request;
                self.saved.push(
                    Entry { batch, snapshot, attempt, digest, rows, zone_map, part: None }
                        .without_keys(),
                );
            }
        }
    }

    fn sealed_batches(&self) -> usize {
        let sealed = self.cluster.ledger(0).sealed(self.shard);
        self.saved.iter().filter(|entry| entry.snapshot <= sealed).count()
    }

    fn manifests(&self, node: u32) -> usize {
        let folder = format!("manifests/{}-{}", self.shard.table, self.shard.partition);
        self.cluster.nodes[&node].machine.list(&folder).unwrap().len()
    }

    fn index_bytes(&self) -> usize {
        let files = self.cluster.nodes[&0].machine.image().files.into_iter();
        let indexes = files.filter(|(path, _)| path.contains("/index-"));
        indexes.map(|(_, bytes)| crate::harness::bytes_without_moments(&bytes)).sum()
    }

    /// A disk's image without its manifests.
    fn without_manifests(&self, node: u32) -> DiskImage {
        let mut disk = self.cluster.nodes[&node].machine.image();
        disk.files.retain(|path, _| !path.starts_with("manifests/"));
        disk
    }

    async fn restart_from(&mut self, node: u32, disk: DiskImage) {
        self.cluster.restart_from(node, disk).await;
        self.follow(node);
    }

    /// Has the lost manifests made again from lists that have the batches which count.
    async fn reseal(&self, silent: &[u32]) {
        let list = async |worker: NodeId, span: Span, _| match silent.contains(&worker.0) {
            true => Err(Error::unavailable("it is down")),
            false => {
                let mut entries = self.live();
                entries.retain(|entry| span.contains(entry.snapshot));
                Ok(Inventory { entries, ..Inventory::default() })
            }
        };
        self.cluster.ledger(0).reseal(self.shard, list).await.unwrap();
    }

    fn manifest_files(&self, node: u32) -> BTreeMap<String, Vec<u8>> {
        let mut files = self.cluster.nodes[&node].machine.image().files;
        files.retain(|path, _| path.starts_with("manifests/"));
        files
    }

    /// Those of the saved batches that have not expired.
    fn live(&self) -> Vec<Entry> {
        let watermark = self.cluster.ledger(0).catalog().tables[&self.shard.table].watermark;
        self.saved.iter().filter(|it| !watermark.is_above(it.zone_map.times)).cloned().collect()
    }

    /// Checks a replica's counts and zone maps at every snapshot. They need no holder.
    fn check_counts(&self, node: u32) {
        let ledger = self.cluster.ledger(node);
        let live = self.live();
        for at in (0..=ledger.applied().0).map(Snapshot) {
            let then = Vec::from_iter(live.iter().filter(|entry| entry.snapshot <= at));
            let amount: Amount = then.iter().map(|entry| Amount::of_batch(entry.rows)).sum();
            let status = ledger.shards(self.shard.table, at).unwrap().pop().unwrap_or_default();
            assert_eq!(Amount { batches: status.batches, rows: status.rows }, amount, "at {at}");
            assert!(status.changed <= at && then.iter().all(|it| it.snapshot <= status.changed));

            let just_then = Span { after: Snapshot(at.0.saturating_sub(1)), through: at };
            let zone_maps = ledger.zone_maps(self.shard, just_then, usize::MAX).unwrap();
            let new = Vec::from_iter(then.iter().filter(|entry| entry.snapshot == at));
            assert_eq!(zone_maps.is_empty(), new.is_empty(), "at {at}");
            let has_zone_map = |times| zone_maps.iter().any(|it| it.times.unwrap().overlaps(times));
            assert!(new.iter().all(|entry| has_zone_map(entry.zone_map.times.unwrap())));
        }
    }

    /// Checks a replica's listing, and that it finds each batch.
    async fn check_entries(&self, node: u32) {
        let ledger = self.cluster.ledger(node);
        let newest = soon(ledger.newest()).await.unwrap();
        let mut listed = all_entries(&ledger, self.shard, Span::through(newest)).await.unwrap();
        listed.sort_by_key(|entry| entry.attempt);
        assert_eq!(listed, self.live());
        for entry in listed {
            let found = ledger.find(self.shard.table, &entry.batch).await.unwrap();
            assert_eq!(found, Some((self.shard.partition, entry)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_batch_is_a_duplicate_or_a_conflict_and_with_no_holder_neither() {
    let mut story = Story::new(None).await;
    story.save(0..60, |_| 0).await;
    sleep(ms(5000)).await;
    assert!(story.sealed_batches() >= 45);
    assert!(story.index_bytes() < 15 * 130 + 45 * 30, "{}", story.index_bytes());
    story.check_entries(1).await;

    let ledger = story.cluster.ledger(1);
    let first = story.saved[7].snapshot;
    let same = story.request(7, 0);
    let again = Commit { attempt: Attempt { serial: 999, ..same.attempt }, ..same.clone() };
    let rival = Commit { digest: Digest([1; 16]), ..again.clone() };
    assert_eq!(ledger.commit(same).await, Ok(Outcome::Saved(first)));
    assert_eq!(ledger.commit(again.clone()).await, Ok(Outcome::Duplicate(first)));
    assert_eq!(ledger.commit(rival).await, Ok(Outcome::Conflict));

    let holders = story.holders.clone();
    holders[1..].iter().for_each(|&holder| story.cluster.network.pause(NodeId(holder)));
    assert_eq!(ledger.commit(again.clone()).await, Ok(Outcome::Duplicate(first)));
    story.kill(holders[0]);
    assert_eq!(ledger.commit(again).await.unwrap_err().code, Code::Unavailable);
    let listing = ledger.entries(story.shard, Span::through(first), 9).await;
    assert_eq!(listing.unwrap_err().code, Code::Unavailable);
    story.save(60..63, |_| 0).await;
    story.check_counts(0);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_not_heard_of_a_sealed_batch_cannot_save_it_again() {
    let mut story = Story::new(None).await;
    let leader = story.cluster.leader(0).await;
    let behind = if leader == 1 { 2 } else { 1 };
    story.cluster.network.isolate(NodeId(behind));
    let same = story.request(0, 0);
    let again = Commit { attempt: Attempt { serial: 999, ..same.attempt }, ..same };
    let ledger = story.cluster.ledger(behind);
    let late = tokio::spawn(async move { ledger.commit(again).await });
    story.save(0..30, |_| 0).await;
    sleep(ms(8000)).await;
    assert!(story.sealed_batches() > 0);
    story.cluster.network.heal();
    assert_eq!(soon(late).await.unwrap(), Ok(Outcome::Duplicate(story.saved[0].snapshot)));
    story.check_entries(behind).await;
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_a_seal_overtakes_takes_no_identity_twice() {
    for (seq, refusal) in [(0, Some(Code::SerializationFailure)), (99, None)] {
        let mut story = Story::new(None).await;
        let behind = if story.cluster.leader(0).await == 1 { 2 } else { 1 };
        let ledger = story.cluster.ledger(behind);
        soon(ledger.newest()).await.unwrap();
        story.cluster.network.isolate(NodeId(behind));
        let same = story.request(seq, 0);
        let rival = Commit { attempt: Attempt { serial: 999, ..same.attempt }, ..same };
        let staged = Staged { commits: vec![rival], ..Staged::default() };
        let late =
            tokio::spawn(async move { ledger.transact_with(Transaction::default(), staged).await });
        story.save(0..30, |_| 0).await;
        sleep(ms(8000)).await;
        assert!(story.sealed_batches() > 0);
        story.cluster.network.heal();
        assert_eq!(soon(late).await.unwrap().err().map(|error| error.code), refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn one_dead_holder_delays_sealing_and_two_stop_it() {
    let mut story = Story::new(None).await;
    let [first, second, third] = story.holders[..] else { panic!() };
    story.kill(first);
    story.save(0..30, |_| 0).await;
    sleep(ms(10_000)).await;
    assert_eq!(story.sealed_batches(), 0);
    sleep(ms(15_000)).await;
    let sealed = story.sealed_batches();
    assert!(sealed > 0);

    story.kill(second);
    story.save(30..60, |_| 0).await;
    sleep(ms(60_000)).await;
    assert_eq!(story.sealed_batches(), sealed);

    for (holder, disk) in
        [(first, DiskImage::default()), (second, story.cluster.nodes[&second].machine.image())]
    {
        story.cluster.restart_from(holder, disk).await;
        story.follow(holder);
        until(|| story.manifests(holder) == story.manifests(third)).await;
    }
    until(|| story.sealed_batches() >= 45).await;
    story.kill(second);
    story.kill(third);
    story.check_entries(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_rotten_manifest_is_fetched_again_and_an_empty_voter_learns_every_identity() {
    let mut story = Story::new(None).await;
    story.save(0..60, |_| 0).await;
    sleep(ms(5000)).await;
    let [first, second, third] = story.holders[..] else { panic!() };
    (0..5).for_each(|_| drop(story.cluster.nodes[&first].machine.flip_bit("manifests/")));
    story.cluster.restart_from(2, DiskImage::default()).await;
    sleep(ms(40_000)).await;
    story.kill(second);
    story.kill(third);
    story.check_entries(2).await;
    story.check_counts(2);

    let follower = &story.cluster.nodes[&first].follower;
    assert_eq!(follower.lacking_in_manifests(story.shard.partition), Some(0));
    let mut replayed = Vec::new();
    let mut after = Snapshot::EMPTY;
    while after < story.cluster.ledger(0).sealed(story.shard) {
        let (span, entries) = follower.replay(story.shard, after).await.unwrap();
        after = span.through;
        replayed.extend(entries);
    }
    replayed.sort_by_key(|entry| entry.attempt);
    assert_eq!(replayed, story.saved[..story.sealed_batches()]);
}

#[tokio::test(start_paused = true)]
async fn sealed_batches_expire_one_by_one_and_leave_nothing_behind() {
    let mut story = Story::new(Some(120_000)).await;
    let empty = story.index_bytes();
    // They expire after 20, 80 and 140 seconds, and every epoch has some of each.
    story.save(0..90, |seq| [-100, -40, 20][(seq * seq / 5 % 3) as usize]).await;
    for pause_ms in [5000, 40_000, 60_000] {
        sleep(ms(pause_ms)).await;
        story.check_counts(0);
        story.check_entries(0).await;
    }
    let expired = story.saved.remove(0);
    assert!(!story.live().is_empty() && story.sealed_batches() > 60);
    assert_eq!(story.cluster.ledger(0).find(story.shard.table, &expired.batch).await, Ok(None));
    story.save(0..1, |_| 20).await;

    sleep(ms(60_000)).await;
    assert_eq!(story.live(), []);
    assert!(story.index_bytes() < empty + 80, "{}", story.index_bytes());
    assert!(story.holders.iter().all(|&holder| story.manifests(holder) == 0));
}

#[tokio::test(start_paused = true)]
async fn batches_from_before_a_shorter_retention_expire_by_its_steps() {
    let mut story = Story::new(None).await;
    story.save(0..90, |seq| if seq % 9 == 0 { 200 } else { (seq * 7 % 40) as i64 }).await;
    sleep(ms(5000)).await;
    assert!(story.sealed_batches() > 60);
    let ledger = story.cluster.ledger(0);
    let id = story.shard.table;
    let spec = TableSpec { retention: Some(ms(10_000)), ..table("s") };
    let alter = AlterTable { id, alterations: 0, spec, views: Vec::new(), only_renames: false };
    soon(ledger.transact(Step::AlterTable(alter).into())).await.unwrap();
    for pause_ms in [10_000, 10_000, 10_000, 60_000, 130_000] {
        sleep(ms(pause_ms)).await;
        let due = story.cluster.nodes[&0].machine.wall_clock_micros() - 10 * SECOND;
        let live = story.live();
        for entry in &story.saved {
            let overdue = due - entry.zone_map.times.unwrap().last;
            assert!(if live.contains(entry) { overdue < 2 * SECOND } else { overdue > 0 });
        }
        story.check_counts(0);
        story.cluster.restart(1).await;
    }
    assert_eq!(story.live(), []);
}

#[tokio::test(start_paused = true)]
async fn a_dropped_table_takes_its_manifests_along() {
    let mut story = Story::new(None).await;
    let empty = story.index_bytes();
    story.save(0..30, |_| 0).await;
    sleep(ms(5000)).await;
    assert!(story.manifests(story.holders[0]) > 0);
    let drop = Step::DropTable { id: story.shard.table, name: "s".into() };
    soon(story.cluster.ledger(0).transact(drop.into())).await.unwrap();
    sleep(ms(5000)).await;
    assert!(story.index_bytes() < empty + 20);
    assert!(story.holders.iter().all(|&holder| story.manifests(holder) == 0));
}

/// The ledger has forgotten that the partition had moved to this node, whose manifests may be the last.
#[tokio::test(start_paused = true)]
async fn manifests_stay_for_as_long_as_rows_are_quarantined() {
    let mut story = Story::new(None).await;
    story.save(0..30, |_| 0).await;
    sleep(ms(5000)).await;
    let (holder, other) = (story.holders[0], (3..).find(|it| !story.holders.contains(it)).unwrap());
    let mut files = story.cluster.nodes[&holder].machine.image().files;
    files.retain(|path, _| path.starts_with("manifests/"));
    files.extend(story.cluster.nodes[&other].machine.image().files);
    assert!(story.manifests(holder) > 0);

    for (has_quarantined, kept) in [(true, story.manifests(holder)), (false, 0)] {
        story.cluster.nodes.get_mut(&other).unwrap().config.has_quarantined = has_quarantined;
        story.cluster.restart_from(other, DiskImage { files: files.clone() }).await;
        story.follow(other);
        sleep(ms(5000)).await;
        assert_eq!(story.manifests(other), kept);
    }
}

/// No store could give the manifests again, since every third batch of each epoch has expired.
async fn story_with_irreplaceable_manifests() -> Story {
    let mut story = Story::new(Some(20_000)).await;
    story.follow_all();
    story.save(0..30, |seq| if seq % 3 == 0 { 0 } else { 3600 }).await;
    sleep(ms(30_000)).await;
    assert!(story.live().len() == 20 && story.sealed_batches() > 10);
    story
}

#[tokio::test(start_paused = true)]
async fn no_poorer_manifest_is_made_while_a_holder_is_silent() {
    let mut story = story_with_irreplaceable_manifests().await;
    let (holders, first) = (story.holders.clone(), story.manifest_files(story.holders[0]));
    holders[1..].iter().for_each(|&holder| story.kill(holder));
    story.restart_from(holders[0], story.without_manifests(holders[0])).await;
    story.reseal(&holders[1..]).await;
    for &holder in &holders[1..] {
        story.restart_from(holder, story.cluster.nodes[&holder].machine.image()).await;
    }
    sleep(ms(20_000)).await;
    assert!(holders.iter().all(|&holder| story.manifest_files(holder) == first));
    story.check_entries(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_former_holder_keeps_the_last_manifests_until_the_holders_have_fetched_them() {
    let mut story = story_with_irreplaceable_manifests().await;
    let (holders, first) = (story.holders.clone(), story.manifest_files(story.holders[0]));
    let former = (3..).find(|it| !holders.contains(it)).unwrap();
    let mut disk = story.cluster.nodes[&former].machine.image();
    disk.files.extend(first.clone());
    [former].iter().chain(&holders).for_each(|&node| story.kill(node));
    for &holder in &holders {
        story.restart_from(holder, story.without_manifests(holder)).await;
    }
    story.reseal(&[former]).await;
    story.restart_from(former, disk).await;
    sleep(ms(30_000)).await;
    assert!(holders.iter().all(|&holder| story.manifest_files(holder) == first));
    assert_eq!(story.manifests(former), 0);
}

#[tokio::test(start_paused = true)]
async fn a_manifest_that_was_made_again_reaches_running_holders_and_is_searched_without_them() {
    let mut story = story_with_irreplaceable_manifests().await;
    let (holders, first) = (story.holders.clone(), story.manifest_files(story.holders[0]));
    for holder in &holders {
        first.keys().for_each(|path| story.cluster.nodes[holder].machine.remove(path).unwrap());
    }
    story.reseal(&[]).await;
    sleep(ms(20_000)).await;
    let remade = story.manifest_files(holders[0]);
    assert!(remade.len() == first.len() && remade != first);
    assert!(holders.iter().all(|&holder| story.manifest_files(holder) == remade));
    holders.iter().for_each(|&holder| story.kill(holder));
    story.check_entries(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_overtakes_the_search_for_lost_batches_does_not_fail_it() {
    let mut story = Story::new(None).await;
    story.save(0..12, |_| 0).await;
    assert_eq!(story.sealed_batches(), 0);
    let ledger = story.cluster.ledger(0);
    let table = ledger.catalog().tables[&story.shard.table].clone();
    let empty_once_sealed = async |_, _, _| {
        while story.sealed_batches() == 0 {
            sleep(ms(100)).await;
        }
        Ok(Inventory::default())
    };
    let lost = ledger.find_lost(&table, story.shard.partition, empty_once_sealed);
    assert_eq!(lost.await.unwrap().entries.len(), 12);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_starts_during_the_search_for_lost_batches_is_asked_again() {
    let mut story = Story::new(None).await;
    story.save(0..3, |_| 0).await;
    let (ledger, partition) = (story.cluster.ledger(0), story.shard.partition);
    let epoch = ledger.layout().partitions[&partition].epoch;
    let has_started = std::cell::Cell::new(false);
    let holds_one_after_a_start = async |_, _, _| {
        let attempts = has_started.get().then_some(story.saved[0].attempt).into_iter().collect();
        if ledger.replace_replica(partition, epoch, None, None).await.is_ok() {
            has_started.set(true);
        }
        Ok(Inventory { attempts, ..Inventory::default() })
    };
    let table = ledger.catalog().tables[&story.shard.table].clone();
    let lost = ledger.find_lost(&table, partition, holds_one_after_a_start).await.unwrap();
    assert_eq!(lost.entries.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn copies_that_pass_from_a_former_holder_during_the_search_are_not_lost() {
    let mut story = Story::new(None).await;
    story.save(0..3, |_| 0).await;
    let has_passed = std::cell::Cell::new(false);
    let passing = async |worker: NodeId, _, _| {
        let is_holder = story.holders.contains(&worker.0);
        let held = story.saved.iter().filter(|_| is_holder && has_passed.get());
        let attempts = held.map(|entry| entry.attempt).collect();
        sleep(ms(10)).await;
        has_passed.set(true);
        Ok(Inventory { attempts, ..Inventory::default() })
    };
    let ledger = story.cluster.ledger(0);
    let table = ledger.catalog().tables[&story.shard.table].clone();
    assert_eq!(ledger.find_lost(&table, story.shard.partition, passing).await.unwrap().entries, []);
}

#[tokio::test(start_paused = true)]
async fn manifests_that_cannot_be_read_make_no_batch_lost_that_a_store_holds() {
    let mut story = Story::new(None).await;
    story.follow_all();
    story.save(0..20, |_| 0).await;
    sleep(ms(5000)).await;
    for holder in &story.holders {
        story.cluster.nodes[holder].machine.fail_reads(Some("manifests/"));
    }
    let ledger = story.cluster.ledger(0);
    assert!(ledger.find(story.shard.table, &story.saved[0].batch).await.is_err());
    let holds_all_but_one = async |_, _, _| {
        let attempts = story.saved[1..].iter().map(|entry| entry.attempt).collect();
        let entries = story.saved.to_vec();
        Ok(Inventory { attempts, entries, ..Inventory::default() })
    };
    let table = ledger.catalog().tables[&story.shard.table].clone();
    let lost = ledger.find_lost(&table, story.shard.partition, holds_all_but_one).await.unwrap();
    assert_eq!(lost.loss.amount(table.watermark).batches, 1);
}

#[tokio::test(start_paused = true)]
async fn very_many_scattered_batches_are_given_up_in_parts() {
    let cluster = Cluster::new(1, 1, 1, |config| config.epoch_batches = 1 << 20).await;
    let ledger = cluster.ledger(0);
    let writer = Writer::open(ledger.clone()).await;
    let commits = Vec::from_iter((0..50_010).map(|seq| writer.request(seq)));
    let Commit { shard, attempt: held, .. } = commits[5];
    let staged = Staged { commits, ..Staged::default() };
    soon(ledger.transact_with(Transaction::default(), staged)).await.unwrap();
    let holds_one =
        async |_, _, _| Ok(Inventory { attempts: [held].into(), ..Inventory::default() });
    for expected in [(50_000, true), (9, false)] {
        let table = ledger.catalog().tables[&shard.table].clone();
        let lost = ledger.find_lost(&table, shard.partition, holds_one).await.unwrap();
        assert_eq!(
            (lost.loss.amount(RetentionWatermark::NONE).batches, lost.may_be_more),
            expected
        );
        soon(ledger.give_up(&table, vec![tallyfold_model::Loss::Batches(lost.loss.into())]))
            .await
            .unwrap();
    }
    assert_eq!(ledger.shards(shard.table, ledger.applied()).unwrap()[0].batches, 1);
}

#[tokio::test(start_paused = true)]
async fn one_round_makes_all_lost_manifests_again_though_whole_ones_lie_between() {
    let mut story = Story::new(None).await;
    story.save(0..60, |_| 0).await;
    sleep(ms(10_000)).await;
    for holder in &story.holders {
        let disk = &story.cluster.nodes[holder].machine;
        let mut paths = Vec::from_iter(disk.image().files.into_keys());
        paths.retain(|path| path.starts_with("manifests/"));
        paths.sort_by_key(|path| (path.len(), path.clone()));
        assert!(paths.len() > 4);
        paths.iter().step_by(2).for_each(|path| _ = disk.create(path).unwrap());
    }
    let holds_all = async |_, span: Span, _| {
        let within = story.saved.iter().filter(|entry| span.contains(entry.snapshot));
        let entries = within.cloned().collect();
        Ok(Inventory { entries, ..Inventory::default() })
    };
    story.cluster.ledger(0).reseal(story.shard, holds_all).await.unwrap();
    sleep(ms(60_000)).await;
    story.check_entries(1).await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_manifest_that_are_all_damaged_mend_each_other() {
    let mut story = Story::new(None).await;
    story.save(0..20, |_| 0).await;
    sleep(ms(5000)).await;
    for (quarters, holder) in (1..).zip(&story.holders) {
        let disk = &story.cluster.nodes[holder].machine;
        for (path, mut bytes) in
            disk.image().files.extract_if(.., |it, _| it.starts_with("manifests/"))
        {
            let at = bytes.len() * quarters / 4;
            bytes[at] ^= 1;
            disk.create(&path).unwrap().write_at(0, &bytes).unwrap();
        }
    }
    let ledger = story.cluster.ledger(0);
    assert!(ledger.find(story.shard.table, &story.saved[0].batch).await.is_err());
    ledger.reseal(story.shard, async |_, _, _| Ok(Inventory::default())).await.unwrap();
    sleep(ms(60_000)).await;
    story.check_entries(1).await;
}

/// A holder comes back with a tail that is sealed, and every manifest is gone. Says whether it is fed.
async fn is_fed_with_tail(story: &mut Story, change: fn(&mut Entry)) -> bool {
    let mut entries = story.saved[..story.sealed_batches()].to_vec();
    let span = Span::through(entries.last().unwrap().snapshot);
    entries.last_mut().map(change);
    story.holders.clone().into_iter().for_each(|holder| story.kill(holder));
    let holder = story.holders[0];
    let mut disk = story.cluster.nodes[&holder].machine.image();
    disk.files.retain(|path, _| !path.starts_with("manifests/"));
    story.cluster.restart_from(holder, disk).await;
    let follower = &story.cluster.nodes[&holder].follower;
    follower.note_tail(Tail { shard: story.shard, span, entries });
    soon(follower.next(&Cursor::new())).await.is_ok()
}

/// Every other batch has expired, and the last ones have not.
async fn story_with_expired_batches() -> Story {
    let mut story = Story::new(Some(60_000)).await;
    story.save(0..12, |seq| if seq % 2 == 0 { 0 } else { 10_000 }).await;
    story.save(12..40, |_| 10_000).await;
    sleep(ms(90_000)).await;
    assert!(story.live().len() == 34 && story.sealed_batches() > 12);
    story
}

#[tokio::test(start_paused = true)]
async fn a_tail_without_a_manifest_is_compared_by_its_snapshots_and_rows() {
    let mut story = story_with_expired_batches().await;
    assert!(is_fed_with_tail(&mut story, |_| {}).await);
    assert!(is_fed_with_tail(&mut story, |trimmed| trimmed.rows = 0).await);
    assert!(!is_fed_with_tail(&mut story, |other| other.rows = 100).await);
    assert!(!is_fed_with_tail(&mut story, |other| other.snapshot = Snapshot(1)).await);
}

#[tokio::test(start_paused = true)]
async fn a_tail_without_a_manifest_is_found_out_though_its_snapshots_and_rows_fit() {
    let mut story = story_with_expired_batches().await;
    let is_fed = is_fed_with_tail(&mut story, |other| other.digest.0[0] ^= 1).await;
    assert!(!is_fed, "a forgotten batch passes for the new one");
}

#[tokio::test(start_paused = true)]
async fn a_tail_without_a_manifest_is_found_out_by_a_batch_that_it_lacks() {
    let mut story = story_with_expired_batches().await;
    // What it has in that place has expired, and so is not compared.
    let is_fed = is_fed_with_tail(&mut story, |other| {
        other.zone_map.times = Some(TimeSpan { first: 0, last: 0 });
        other.attempt.serial += 1000;
    });
    assert!(!is_fed.await);
}

#[tokio::test(start_paused = true)]
async fn no_manifest_is_made_from_a_list_with_a_forgotten_batch() {
    let mut story = Story::new(None).await;
    story.save(0..20, |_| 0).await;
    sleep(ms(5000)).await;
    let holders = story.holders.clone();
    holders.iter().for_each(|&holder| story.kill(holder));
    let mut listed = story.saved.clone();
    listed[1].digest.0[0] ^= 1;
    let ledger = story.cluster.ledger(0);
    for list in [listed, story.saved.clone()] {
        let holds_all = async |_, span: Span, _| {
            let within = list.iter().filter(|entry| span.contains(entry.snapshot));
            let entries = within.cloned().collect();
            Ok(Inventory { entries, ..Inventory::default() })
        };
        ledger.reseal(story.shard, holds_all).await.unwrap();
    }
    let mut disk = story.cluster.nodes[&holders[0]].machine.image();
    disk.files.retain(|path, _| !path.starts_with("manifests/"));
    story.cluster.restart_from(holders[0], disk).await;
    story.follow(holders[0]);
    sleep(ms(20_000)).await;
    story.check_entries(0).await;
}

/// Says whether a worker that comes back with these batches of a shard is fed, and so deletes them.
async fn is_fed_with(story: &mut Story, worker: u32, shard: Shard, entries: Vec<Entry>) -> bool {
    story.kill(worker);
    story.cluster.restart(worker).await;
    let follower = &story.cluster.nodes[&worker].follower;
    let span = Span::through(entries.last().unwrap().snapshot);
    follower.note_tail(Tail { shard, span, entries });
    soon(follower.next(&Cursor::new())).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_the_ledger_has_forgotten_does_not_pass_for_one_that_is_released_or_dropped() {
    let mut story = Story::new(None).await;
    story.save(0..30, |_| 0).await;
    sleep(ms(5000)).await;
    let (ledger, shard, held) = (story.cluster.ledger(0), story.shard, story.saved.clone());
    let (former, heir) = (story.holders[0], (3..).find(|it| !story.holders.contains(it)).unwrap());
    for unknown in
        [Shard { table: TableId(9), ..shard }, Shard { partition: PartitionId(999), ..shard }]
    {
        assert!(!is_fed_with(&mut story, former, unknown, held.clone()).await, "{unknown}");
    }
    assert!(!is_fed_with(&mut story, heir, shard, held.clone()).await, "a move is forgotten");

    let (partition, from, to) = (shard.partition, NodeId(former), NodeId(heir));
    let epoch = ledger.layout().partitions[&partition].epoch;
    let epoch = ledger.replace_replica(partition, epoch, Some(from), Some(to)).await.unwrap();
    ledger.release(partition, epoch, from).await.unwrap();
    assert!(is_fed_with(&mut story, former, shard, held.clone()).await);
    let mut other = held.clone();
    other[29].digest.0[0] ^= 1;
    assert!(!is_fed_with(&mut story, former, shard, other).await);

    let drop = Step::DropTable { id: shard.table, name: "s".into() };
    soon(ledger.transact(drop.into())).await.unwrap();
    let holder = story.holders[1];
    assert!(is_fed_with(&mut story, holder, shard, held.clone()).await);
    let snapshot = soon(story.writer.save(0)).await.unwrap();
    let later = vec![Entry { snapshot, ..held[0].clone() }];
    assert!(!is_fed_with(&mut story, holder, shard, later).await);
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_table_whose_id_is_a_view_s_does_not_pass_for_a_dropped_one() {
    let mut story = Story::new(None).await;
    story.save(0..3, |_| 0).await;
    let (ledger, name) = (story.cluster.ledger(0), String::from("v"));
    let create = Step::CreatePlainView {
        name: name.clone(),
        select: "".into(),
        or_replace: false,
        is_materialized: false,
        security: Default::default(),
    };
    soon(ledger.transact(create.into())).await.unwrap();
    let id = ledger.catalog().plain_views[&name].id;
    let shard = Shard { table: TableId(id.0), ..story.shard };
    let (holder, held) = (story.holders[0], story.saved.clone());
    assert!(!is_fed_with(&mut story, holder, shard, held).await);
}

/// A story whose first epoch is sealed and has a manifest of 4.5 MB, and the snapshots of its batches.
async fn story_with_many_positions() -> (Story, Vec<Snapshot>) {
    let mut story = Story::new(None).await;
    let key = PrimaryKey { name: "k_pkey".into(), columns: vec![0], version_column: None };
    let keyed = Step::CreateTable(TableSpec { primary_key: Some(key), ..table("k") });
    soon(story.writer.ledger.transact(keyed.into())).await.unwrap();
    story.shard.table = story.writer.ledger.catalog().table("k").unwrap().id;
    let part = Part { batch_digest: Digest([1; 16]), batch_rows: 9, positions: vec![1; 900_000] };
    let route =
        Route { last_cession: Snapshot::EMPTY, newest_unreserved: None, part: Some(part.into()) };
    let mut snapshots = Vec::new();
    for seq in 0..12 {
        let request = Commit { route: Some(route.clone()), ..story.request(seq, 0) };
        let Ok(Outcome::Saved(at)) = soon(story.writer.ledger.commit(request)).await else {
            panic!()
        };
        snapshots.push(at);
    }
    until(|| story.cluster.ledger(0).sealed(story.shard) > Snapshot::EMPTY).await;
    (story, snapshots)
}

#[tokio::test(start_paused = true)]
async fn parts_with_many_positions_end_their_epoch_early() {
    let (story, snapshots) = story_with_many_positions().await;
    assert_eq!(story.cluster.ledger(0).sealed(story.shard), snapshots[4]);
}

#[tokio::test(start_paused = true)]
async fn a_large_manifest_crosses_a_slow_link_once() {
    let (mut story, _) = story_with_many_positions().await;
    sleep(ms(10_000)).await;
    let (worker, network) = (story.holders[0], story.cluster.network.clone());
    let files = story.manifest_files(worker);
    let bytes = files.values().map(Vec::len).sum::<usize>() as u64;
    assert!(bytes > 4_000_000);
    network.set_bandwidth(NodeId(worker), 200_000.0);
    network.set_distance(NodeId(worker), ms(150));
    let repaired = || network.traffic().bytes_for(tallyfold_net::Purpose::Repair);
    let before = repaired();
    story.restart_from(worker, story.without_manifests(worker)).await;
    sleep(ms(10_000 + bytes / 200)).await;
    assert!(story.manifest_files(worker) == files);
    assert!(repaired() - before < bytes * 11 / 10);
}
