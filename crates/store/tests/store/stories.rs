//! What the store does on a good day, one promise at a time.

use arrow::{array::AsArray, datatypes::Int64Type};
use futures::{FutureExt, future::join_all};
use tallyfold_host::{Host, LocalMachine, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{Scan, Status, Store, StoreConfig, Wanted};

use crate::world::*;

fn span(after: u64, through: u64) -> Span {
    Span { after: Snapshot(after), through: Snapshot(through) }
}

#[tokio::test(start_paused = true)]
async fn a_reader_waits_for_the_entry_and_for_a_copy_with_its_digest() {
    let mut world = World::new(0).await;
    world.save(1).await;
    let (store, copy) = (world.store.clone(), Copy::new(1));
    let mut reader = Box::pin(store.reader(SHARD, Snapshot(4), 2));
    assert!((&mut reader).now_or_never().is_none());

    let other = Copy::new(99);
    store.put(SHARD, copy.entry.attempt, other.entry.digest, other.bytes.clone()).await.unwrap();
    store.put(SHARD, other.entry.attempt, copy.entry.digest, other.bytes).await.unwrap();
    world.pending.push(copy.clone());
    world.commit();
    world.feed();
    assert!((&mut reader).now_or_never().is_none());
    assert_eq!(store.lacking(SHARD, None, 9), [Wanted::from(&world.committed[1].entry)]);

    copy.put(&store).await.unwrap();
    assert_eq!(scanned(&reader.await.unwrap(), everything(span(0, 4))).unwrap(), ids(0..2));
    assert_eq!(store.reader(SHARD, Snapshot(4), 3).await.err().unwrap().code, Code::Unavailable);
    let surplus = tokio::time::timeout(
        std::time::Duration::from_secs(3600),
        store.reader(SHARD, Snapshot(4), 1),
    );
    assert!(surplus.await.is_err(), "only an expiry may bring the counts together");
}

#[tokio::test(start_paused = true)]
async fn the_feed_may_repeat_itself_but_not_skip() {
    let mut world = World::new(0).await;
    world.save(6).await;
    rest().await;
    let entries: Vec<_> = world.committed.iter().map(|copy| copy.entry.clone()).collect();
    world.store.follow(SHARD, span(0, 13), &entries).unwrap();
    assert!(world.store.follow(SHARD, span(14, 20), &[]).is_err());
    assert_eq!((world.status().batches, world.status().followed), (6, Snapshot(13)));
}

#[tokio::test(start_paused = true)]
async fn a_restart_resumes_where_the_feed_was_even_if_it_was_idle() {
    let mut world = World::new(0).await;
    world.save(6).await;
    for idle in [0, 10_000] {
        world.newest.0 += idle;
        world.feed();
        rest().await;
        world.begin_incarnation(world.machine.restart()).await;
        assert_eq!((world.status().followed, world.status().uncommitted), (world.newest, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_skips_by_span_time_and_key_and_outlives_a_rewrite() {
    let mut world = World::new(0).await;
    world.save(10).await;
    let reader = world.store.local_reader(SHARD).unwrap();
    let begun = reader.scan(everything(span(0, 20)), &table().arrow_schema());
    for _before_and_after_flushing in 0..2 {
        let times = Some(TimeSpan { first: 3, last: 8 });
        let keys = KeySet::Only([ClusterKey::Text("d1".into())].into());
        let all = everything(span(0, 20));
        assert_eq!(scanned(&reader, everything(span(4, 19))).unwrap(), ids(2..9));
        assert_eq!(scanned(&reader, Scan { times, ..all.clone() }).unwrap(), ids(3..9));
        assert_eq!(scanned(&reader, Scan { times, keys, ..all }).unwrap(), ids([4, 7]));
        assert!(scanned(&reader, everything(span(0, 21))).is_err());
        rest().await;
    }
    assert_eq!(world.files(".segment").len(), 2);
    assert_eq!(begun.map(|rows| rows.unwrap().num_rows() as u64).sum::<u64>(), 10 * ROWS);
}

#[tokio::test(start_paused = true)]
async fn readers_side_by_side_get_each_row_once() {
    let mut world = World::new(0).await;
    world.save(10).await;
    rest().await;
    world.save(150).await;
    let reader = world.store.local_reader(SHARD).unwrap();
    let all = everything(Span::through(world.newest));
    let morsels = reader.scan_where(all, &table().arrow_schema(), Vec::new());
    let mut seen = Vec::<i64>::new();
    assert!(morsels.waiting() > 3);
    while morsels.waiting() > 0 {
        let in_hands = [(); 3].map(|()| morsels.next_tile().unwrap());
        for mut tile in in_hands.into_iter().flatten() {
            let ids = tile.next_slice(3).unwrap().column(0, None).unwrap();
            seen.extend(ids.as_primitive::<Int64Type>().values());
            if !tile.is_finished() {
                morsels.put_back(tile);
            }
        }
    }
    seen.sort_unstable();
    assert_eq!(seen, ids(0..160));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_stays_lacking_does_not_keep_others_from_flushing() {
    let mut world = World::new(0).await;
    world.save(1).await;
    world.pending.push(Copy::new(99));
    world.save(9).await;
    rest().await;
    assert_eq!((world.files(".segment").len(), world.status().lacking), (2, 1));
    world.repair().await;
    rest().await;
    assert_eq!(world.files(".segment").len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_fenced_copy_goes_only_once_the_entries_before_the_fence_are_known() {
    let mut world = World::new(0).await;
    world.send(1).await;
    world.commit();
    world.send(50).await;
    world.fence();
    rest().await;
    assert_eq!(world.status().uncommitted, 51);

    world.feed();
    world.store.collect(world.newest, |attempt| attempt.serial < 50);
    rest().await;
    assert_eq!((world.status().uncommitted, world.status().followed), (1, world.newest));
    assert!(world.machine.used_bytes() < 250);
}

#[tokio::test(start_paused = true)]
async fn a_failing_disk_refuses_and_then_recovers() {
    let mut world = World::new(0).await;
    world.save(2).await;
    let faults: [fn(&MemoryMachine, bool); 2] = [MemoryMachine::fail_syncs, |machine, full| {
        machine.set_capacity(full.then(|| machine.used_bytes() + 10));
    }];
    for fault in faults {
        fault(&world.machine, true);
        for _ in 0..20 {
            assert_eq!(world.send(1).await[0].as_ref().unwrap_err().code, Code::Disk);
        }
        assert!(world.files(".log").len() <= 2);
        fault(&world.machine, false);
        assert_eq!(world.send(1).await, [Ok(())]);
    }
    world.begin_incarnation(world.machine.power_loss()).await;
    assert_eq!(world.lost().await, [0; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_full_of_fenced_copies_frees_itself() {
    let mut world = World::new(0).await;
    world.send(30).await;
    world.machine.set_capacity(Some(world.machine.used_bytes()));
    world.fence();
    world.feed();
    world.store.collect(world.newest, |_| true);
    rest().await;
    assert_eq!(world.send(1).await, [Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn a_merge_waits_until_it_takes_no_more_than_half_of_the_free_space() {
    let mut world = World::of(APART, 0).await;
    for _ in 0..3 {
        world.save(4).await;
        rest().await;
    }
    let Status { segments: 3, disk_bytes, .. } = world.status() else {
        panic!("none is merged yet")
    };
    world.machine.set_capacity(Some(world.machine.used_bytes() + 5 * disk_bytes / 2));
    world.save(4).await;
    rest().await;
    assert_eq!(world.status().segments, 4);

    world.machine.set_capacity(None);
    world.save(1).await;
    rest().await;
    assert_eq!(world.status().segments, 1);
}

#[tokio::test(start_paused = true)]
async fn copies_share_a_sync_and_keep_to_the_budget() {
    let machine = MemoryMachine::new(0);
    let config = StoreConfig { put_budget_bytes: 3000, ..tiny() };
    let store = Store::open(Host::new(machine.clone()), config).await.unwrap();
    // A new file, one write, its name and one sync.
    machine.halt_after(4);
    let copies: Vec<_> = (0..20).map(Copy::new).collect();
    let outcomes = join_all(copies.iter().map(|copy| copy.put(&store))).await;
    let refusals: Vec<_> = outcomes.into_iter().filter_map(Result::err).map(|e| e.code).collect();
    assert_eq!(refusals, [Code::Overloaded; 10]);
}

#[tokio::test(start_paused = true)]
async fn a_peer_is_given_batches_within_its_budget() {
    let mut world = World::new(0).await;
    world.save(6).await;
    rest().await;
    let wanted: Vec<_> = world.committed.iter().map(|copy| Wanted::from(&copy.entry)).collect();
    let two_bytes = world.committed[0].bytes.len() + 1;
    for (budget_bytes, count) in [(0, 1), (two_bytes, 2), (usize::MAX, 6)] {
        let found = world.store.read(SHARD, wanted.clone(), budget_bytes).await;
        assert_eq!(found.into_iter().flatten().count(), count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_shard_frees_its_files_but_not_those_of_its_successor() {
    let mut world = World::new(0).await;
    world.save(9).await;
    rest().await;
    let store = world.store.clone();
    let (waiting, ()) = tokio::join!(biased; store.reader(SHARD, Snapshot(99), 9), async {
        store.remove(SHARD);
    });
    assert_eq!(waiting.err().unwrap().code, Code::Unavailable);
    world.send(1).await;
    rest().await;
    world.begin_incarnation(world.machine.power_loss()).await;
    assert_eq!(world.files("").len(), 1);
    assert_eq!((world.status().uncommitted, world.status().cursor), (1, Snapshot::EMPTY));
}

#[tokio::test]
async fn a_real_folder_keeps_its_copies() {
    let folder = tempfile::tempdir().unwrap();
    let mut copy = Copy::new(0);
    copy.entry.snapshot = Snapshot(1);
    let host = Host::new(LocalMachine::new(folder.path(), 1, 2 << 20).unwrap());
    copy.put(&Store::open(host.clone(), tiny()).await.unwrap()).await.unwrap();
    host.stop();

    let host = Host::new(LocalMachine::new(folder.path(), 1, 2 << 20).unwrap());
    let store = open_store(host, tiny(), table()).await;
    store.follow(SHARD, span(0, 1), &[copy.entry]).unwrap();
    let reader = store.reader(SHARD, Snapshot(1), 1).await.unwrap();
    assert_eq!(scanned(&reader, everything(span(0, 1))).unwrap(), ids([0]));
}
