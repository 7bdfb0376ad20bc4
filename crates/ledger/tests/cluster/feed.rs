//! What workers are told, and what a gateway can read of the past.

use tallyfold_ledger::{Commit, Cursor, Follower, Outcome, Route, Step, Update};
use tallyfold_model::*;
use tokio::time::{Instant, sleep};

use crate::harness::*;

pub async fn step(follower: &Follower, cursor: &mut Cursor) -> Update {
    let update = soon(follower.next(cursor)).await.unwrap();
    for progress in &update.partitions {
        let before = cursor.insert(progress.partition, progress.span.through);
        assert_eq!(before.unwrap_or_default(), progress.span.after);
        assert!(progress.entries.iter().all(|(_, entry)| progress.span.contains(entry.snapshot)));
    }
    update
}

fn seqs(update: &Update) -> Vec<u64> {
    let entries = update.partitions.iter().flat_map(|progress| &progress.entries);
    entries.map(|(_, entry)| entry.batch.seq).collect()
}

// Of nine nodes, n8 holds only partition 0, which gets every third batch; it follows n2.

#[tokio::test(start_paused = true)]
async fn a_poll_wakes_for_its_own_partition_alone_and_at_once_if_someone_waits() {
    let cluster = Cluster::new(1, 9, 6, |_| {}).await;
    let (follower, mut cursor) = (&cluster.nodes[&8].follower, Cursor::new());
    let writer = Writer::open(cluster.ledger(0)).await;
    assert!(step(follower, &mut cursor).await.catalog.table("t").is_ok());
    let saves = async {
        for seq in 1..=2 {
            writer.save(seq).await.unwrap();
        }
        follower.expect(writer.save(3).await.unwrap());
        Instant::now()
    };
    let (update, saved) = tokio::join!(step(follower, &mut cursor), saves);
    assert_eq!(seqs(&update), [3]);
    assert!(saved.elapsed() < ms(50));

    writer.save(6).await.unwrap();
    let saved = Instant::now();
    assert_eq!(seqs(&step(follower, &mut cursor).await), [6]);
    assert!((ms(50)..ms(500)).contains(&saved.elapsed()), "nobody waits, so it lingers");
}

#[tokio::test(start_paused = true)]
async fn a_worker_is_sent_every_batch_with_parts_but_not_where_its_rows_stood() {
    let cluster = Cluster::new(1, 9, 6, |_| {}).await;
    let writer = Writer::open(cluster.ledger(0)).await;
    let key = PrimaryKey { name: "k_pkey".into(), columns: vec![0], version_column: None };
    let keyed = Step::CreateTable(TableSpec { primary_key: Some(key), ..table("k") });
    soon(writer.ledger.transact(keyed.into())).await.unwrap();
    let positions = vec![1; 20_000];
    let part = Part { batch_digest: Digest([1; 16]), batch_rows: 400, positions };
    let route =
        Route { last_cession: Snapshot::EMPTY, newest_unreserved: None, part: Some(part.into()) };
    // With their parts they fill several pages, and without them not one.
    let saved = Vec::from_iter((0..60).map(|nth| 3 * nth));
    for &seq in &saved {
        let mut commit = Commit { route: Some(route.clone()), ..writer.request(seq) };
        commit.shard.table = writer.ledger.catalog().table("k").unwrap().id;
        assert!(matches!(soon(writer.ledger.commit(commit)).await, Ok(Outcome::Saved(_))));
    }
    let (mut cursor, mut fed) = (Cursor::new(), Vec::new());
    loop {
        let update = step(&cluster.nodes[&8].follower, &mut cursor).await;
        let mut entries = update.partitions.iter().flat_map(|progress| &progress.entries);
        assert!(entries.all(|(_, entry)| entry.part.is_none()));
        fed.extend(seqs(&update));
        if update.fences.is_some() {
            break assert_eq!(fed, saved);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batches_gather_for_a_worker_unless_someone_waits_or_it_has_missed_a_copy() {
    let cluster = Cluster::new(1, 9, 6, |_| {}).await;
    let (follower, mut cursor) = (&cluster.nodes[&8].follower, Cursor::new());
    let (writer, mut own_seqs) = (Writer::open(cluster.ledger(0)).await, (0..).step_by(3));
    step(follower, &mut cursor).await;
    // It gives the number of entries in the page, and how long that came after the last.
    let mut page_after = async |batches, has_copies, is_awaited| {
        let saves = async {
            let mut last = Snapshot::EMPTY;
            for seq in own_seqs.by_ref().take(batches) {
                let commit = writer.request(seq);
                if has_copies {
                    follower.note_copy(commit.shard, commit.attempt, commit.digest);
                }
                last = writer.save(seq).await.unwrap();
            }
            sleep(ms(50)).await;
            if is_awaited {
                follower.expect(last);
            }
            Instant::now()
        };
        let (update, saved) = tokio::join!(step(follower, &mut cursor), saves);
        (seqs(&update).len(), saved.elapsed())
    };
    for _ in 0..2 {
        assert!(page_after(1, true, false).await.1 < ms(500));
    }
    for (has_copies, is_awaited) in [(true, true), (false, false)] {
        let (entries, took) = page_after(3, has_copies, is_awaited).await;
        let expected = if is_awaited { ms(0)..ms(50) } else { ms(400)..ms(700) };
        assert!(entries == 3 && expected.contains(&took), "{entries} after {took:?}");
    }
    assert!(page_after(1, false, false).await.1 < ms(500));
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_expects_a_snapshot_leaves_a_silent_replica() {
    let cluster = Cluster::new(2, 9, 6, |_| {}).await;
    let (follower, mut cursor) = (&cluster.nodes[&8].follower, Cursor::new());
    let writer = Writer::open(cluster.ledger(0)).await;
    step(follower, &mut cursor).await;
    cluster.network.pause(NodeId(2));
    let save = async {
        sleep(ms(100)).await;
        follower.expect(writer.save(0).await.unwrap());
        Instant::now()
    };
    let (update, saved) = tokio::join!(step(follower, &mut cursor), save);
    assert_eq!(seqs(&update), [0]);
    assert!(saved.elapsed() < ms(250));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_comes_in_pages_and_fences_only_with_the_last() {
    let cluster = Cluster::new(3, 3, 3, |_| {}).await;
    let writer = Writer::open(cluster.ledger(0)).await;
    soon(futures::future::try_join_all((0..8000).map(|seq| writer.save(seq)))).await.unwrap();
    let (follower, mut cursor) = (&cluster.nodes[&1].follower, Cursor::new());
    let (first, last) = (step(follower, &mut cursor).await, step(follower, &mut cursor).await);
    assert_eq!([seqs(&first), seqs(&last)].concat(), Vec::from_iter(0..8000));
    assert!(first.fences.is_none() && last.fences.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_page_is_bounded_in_bytes_however_long_its_entries_and_many_its_partitions() {
    let cluster = Cluster::new(3, 9, 3, |_| {}).await;
    let writer = Writer::open(cluster.ledger(0)).await;
    for partition in 3..6 {
        writer.ledger.add_partition(PartitionId(partition), ids([8])).await.unwrap();
    }
    let longest = |seq| {
        let mut request = writer.request(seq);
        request.batch.producer = "p".repeat(1024);
        let keys = (0..16).map(|key| ClusterKey::Text(format!("{key:128}")));
        request.zone_map.keys = KeySet::Only(keys.collect());
        writer.ledger.commit(request)
    };
    for first in (0..600).step_by(20) {
        soon(futures::future::try_join_all((first..first + 20).map(longest))).await.unwrap();
    }

    let (follower, mut cursor) = (&cluster.nodes[&8].follower, Cursor::new());
    let sent_bytes = || cluster.network.traffic().bytes_for(tallyfold_net::Purpose::Feed);
    let (mut fed, mut is_level) = (Vec::new(), false);
    while !is_level {
        let before = sent_bytes();
        let update = step(follower, &mut cursor).await;
        let page_bytes = sent_bytes() - before;
        assert!(page_bytes < 350_000, "{page_bytes}");
        fed.extend(seqs(&update));
        is_level = update.fences.is_some();
    }
    fed.sort();
    assert_eq!(fed, Vec::from_iter((0..600).filter(|seq| ![1, 2].contains(&(seq % 6)))));
}

#[tokio::test(start_paused = true)]
async fn a_shard_s_status_can_be_read_at_any_snapshot_until_its_table_is_dropped() {
    let mut cluster = Cluster::new(4, 1, 1, |_| {}).await;
    cluster.save(0, 0..5).await;
    let ledger = cluster.ledger(0);
    let table = ledger.catalog().table("t").unwrap().id;
    for (&seq, &at) in &cluster.acknowledged {
        let [status] = &ledger.shards(table, at).unwrap()[..] else { panic!() };
        assert_eq!((status.changed, status.batches, status.rows), (at, seq + 1, (seq + 1) * 200));
    }
    assert_eq!(ledger.shards(table, Snapshot(1)).unwrap(), []);
    let drop = Step::DropTable { id: table, name: "t".into() };
    let dropped = ledger.transact(drop.into()).await.unwrap();
    assert_eq!(ledger.shards(table, dropped).unwrap_err().code, Code::UnknownTable);
}

#[tokio::test(start_paused = true)]
async fn a_worker_is_sent_only_what_has_changed_in_the_layout() {
    let cluster = Cluster::new(4, 60, 3, |_| {}).await;
    let (follower, mut cursor) = (&cluster.nodes[&59].follower, Cursor::new());
    let (ledger, id) = (cluster.ledger(0), PartitionId(0));
    let sent_bytes = || cluster.network.traffic().bytes_for(tallyfold_net::Purpose::Feed);
    step(follower, &mut cursor).await;
    let whole_bytes = sent_bytes();

    let Partition { epoch, replicas, .. } = ledger.layout().partitions[&id].clone();
    let gone = *replicas.iter().find(|node| (3..59).contains(&node.0)).unwrap();
    let epoch = ledger.replace_replica(id, epoch, Some(gone), None).await.unwrap();
    ledger.release(id, epoch, gone).await.unwrap();
    let last = ledger.remove(gone).await.unwrap();
    while step(follower, &mut cursor).await.through < last {}
    assert_eq!(follower.layout(), ledger.layout());
    assert!(sent_bytes() - whole_bytes < whole_bytes / 8, "{whole_bytes} {}", sent_bytes());
}
