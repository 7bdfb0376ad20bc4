//! Neither a resolver's work nor its memory grows faster than its job.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random, seq::SliceRandom};
use tallyfold_host::{Disk, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{RemovalNews, Scan, StoreConfig};

use super::{model::*, replica::*, stories::files_of_list};
use crate::world::{SHARD, rest};

/// Batches stay in the log, and every step is followed by a checkpoint.
async fn start(masks_budget_bytes: usize) -> (Model, Replica) {
    let (block_rows, quiet_segment_bytes, usual) = (16, u64::MAX, StoreConfig::default());
    let config = StoreConfig { masks_budget_bytes, block_rows, quiet_segment_bytes, ..usual };
    (Model::new(&[METER, TIME], None), Replica::start(MemoryMachine::new(0), config).await)
}

/// Saves a batch with some meters and times.
async fn save(model: &mut Model, replica: &Replica, keys: impl IntoIterator<Item = (i64, i64)>) {
    model.newest.0 += 1;
    let rows = keys.into_iter().zip(model.newest.0 as i64 * 100_000..);
    let row = |((meter, time), value)| Row { value, meter, time, version: None, district: 0 };
    replica.put(model.save(0, rows.map(row).collect())).await;
}

/// What the replica reads to catch up.
async fn resolve(model: &Model, replica: &Replica) -> u64 {
    let before = replica.machine.read_bytes();
    replica.feed(model);
    replica.reader(model, model.newest).await.unwrap();
    replica.machine.read_bytes() - before
}

async fn check(model: &Model, replica: &Replica) {
    let after = model.removals.erasing.max(Snapshot(model.newest.0 - 2));
    replica.check(model, Span { after, through: model.newest }).await.unwrap();
}

fn sizes_of_list(replica: &Replica) -> Vec<u64> {
    let size = |path: &String| replica.machine.open(path).unwrap().size().unwrap();
    files_of_list(replica).iter().map(size).collect()
}

/// Meters whose numbers do not compress.
fn scattered(count: i64) -> impl Iterator<Item = (i64, i64)> {
    (0..count).map(|nth| (nth.pow(3) * 7919 % 1_000_000_007, 1))
}

#[tokio::test(start_paused = true)]
async fn a_run_of_retractions_amid_live_batches_reads_the_history_once() {
    let (mut model, replica) = start(1 << 20).await;
    for time in 0..20 {
        save(&mut model, &replica, (0..100).map(|meter| (meter, time))).await;
    }
    for meter in 0..100 {
        save(&mut model, &replica, (0..20).map(|time| (meter, time))).await;
    }
    let of_corrections = resolve(&model, &replica).await;
    for nth in 0..100 {
        model.newest.0 += 1;
        model.retract(20 + nth);
        save(&mut model, &replica, [(0, 20 + nth as i64)]).await;
    }
    let of_retractions = resolve(&model, &replica).await;
    assert!(of_retractions < 3 * of_corrections, "{of_retractions} and {of_corrections} bytes");
    check(&model, &replica).await;
}

#[tokio::test(start_paused = true)]
async fn corrections_that_come_and_go_leave_no_marks_behind() {
    for is_replaced in [true, false] {
        let ((mut model, replica), mut sizes) = (start(1 << 20).await, Vec::new());
        save(&mut model, &replica, scattered(500)).await;
        for nth in 1..=8 {
            model.newest.0 += u64::from(!is_replaced);
            let retracted = model.newest;
            save(&mut model, &replica, scattered(500)).await;
            if nth > 1 {
                model.retract(nth - 1);
                model.batches[nth - 1].retracted =
                    Some(if is_replaced { model.newest } else { retracted });
            }
            resolve(&model, &replica).await;
            model.newest.0 += 1;
            model.order_erasure();
            replica.feed(&model);
            rest().await;
            sizes.push(sizes_of_list(&replica).iter().sum::<u64>());
        }
        assert!(sizes[7] < sizes[1] * 5 / 4, "{sizes:?}");
        check(&model, &replica).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_marks_of_a_large_batch_lie_in_small_pages() {
    let (mut model, replica) = start(128 << 10).await;
    for _ in 0..2 {
        save(&mut model, &replica, scattered(8000)).await;
        resolve(&model, &replica).await;
    }
    rest().await;
    let sizes = sizes_of_list(&replica);
    assert!(sizes.iter().all(|size| 10 * size < sizes.iter().sum()), "{sizes:?}");
    save(&mut model, &replica, scattered(8000).step_by(97)).await;
    model.newest.0 += 1;
    model.retract(1);
    resolve(&model, &replica).await;
    check(&model, &replica).await;
}

#[tokio::test(start_paused = true)]
async fn a_lookup_in_a_large_batch_reads_only_the_marks_of_its_keys() {
    let ((_, replica), mut model) = (start(32 << 10).await, Model::new(&[METER], None));
    let meters = Vec::from_iter(scattered(6000).map(|(meter, time)| (meter - 500_000_000, time)));
    save(&mut model, &replica, meters.iter().chain(&meters).copied()).await;
    save(&mut model, &replica, meters.iter().step_by(3).copied()).await;
    resolve(&model, &replica).await;
    rest().await;
    let (reader, winners) =
        (replica.reader(&model, model.newest).await.unwrap(), model.winners(model.newest));
    let copied_bytes = model.batches.iter().map(|it| it.copy.len() as u64).sum::<u64>();
    let listed_bytes = sizes_of_list(&replica).iter().sum::<u64>();
    for (meter, _) in meters.into_iter().step_by(61) {
        let (span, before) = (Span::through(model.newest), replica.machine.read_bytes());
        let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
        let only = vec![tallyfold_codec::Condition::within(METER, meter..=meter)];
        let found = values(reader.scan_where(scan, &model.table.spec.arrow_schema(), only));
        let wanted = winners.keys().filter(|row| row.meter == meter).map(|row| row.value);
        assert_eq!(found.unwrap(), Vec::from_iter(wanted));
        let read_bytes = replica.machine.read_bytes() - before;
        assert!(read_bytes < copied_bytes + listed_bytes / 2, "{read_bytes} of {listed_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_in_no_order_does_not_have_its_history_searched_for_each_batch() {
    let ((mut model, replica), random) = (start(1 << 20).await, &mut Random::seed_from_u64(0));
    let mut keys = Vec::from_iter((0..10_000).map(|nth| (nth % 1000, nth / 1000)));
    keys.shuffle(random);
    let mut searches = 0;
    for (nth, some) in keys.chunks(100).enumerate() {
        let resent = (nth % 25 == 24).then(|| keys[random.random_range(0..100 * nth + 100)]);
        save(&mut model, &replica, some.iter().copied().chain(resent)).await;
        let read_bytes = resolve(&model, &replica).await;
        searches += usize::from(read_bytes > 5 * model.batches[nth].copy.len() as u64);
    }
    assert!(searches < 40, "{searches} of 100 steps");
    check(&model, &replica).await;
}

#[tokio::test(start_paused = true)]
async fn a_step_takes_its_memory_from_the_pool_of_the_node() {
    let (mut model, replica) = start(64 << 10).await;
    let pool = replica.host.memory().clone();
    let at_rest = pool.reserved_bytes();
    save(&mut model, &replica, scattered(2000)).await;
    replica.machine.slow_disk(Duration::from_secs(1));
    replica.feed(&model);
    let mut most_bytes = 0;
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(100)).await;
        most_bytes = most_bytes.max(pool.reserved_bytes() - at_rest);
    }
    replica.machine.slow_disk(Duration::ZERO);
    rest().await;
    assert_eq!((most_bytes, pool.reserved_bytes()), (128 << 10, at_rest));
}

#[tokio::test(start_paused = true)]
async fn each_of_many_deletions_is_tried_on_a_tile_once() {
    let ((mut model, replica), tries) = (start(256 << 10).await, Arc::new(AtomicUsize::new(0)));
    for time in 0..20 {
        save(&mut model, &replica, (0..100).map(|meter| (meter, time))).await;
    }
    let scan = async |model: &Model, at| {
        let reader = replica.reader(model, at).await.unwrap();
        let (span, columns) = (Span::through(at), vec![VALUE]);
        let scan = Scan { span, times: None, keys: KeySet::Any, columns };
        let found = values(reader.scan_where(scan, &model.table.spec.arrow_schema(), Vec::new()));
        assert!(found.unwrap().into_iter().eq(model.winners(at).keys().map(|row| row.value)));
    };
    let mut counts = Vec::new();
    for meter in 0..60 {
        model.newest.0 += 1;
        model.delete(Some(meter), model.newest.previous());
        let (news, counted) = (model.news(), tries.clone());
        let compile = Arc::new(move |predicate: &Predicate| {
            let (test, tries) = ((news.compile)(predicate)?.remove(0).test, counted.clone());
            let counting = tallyfold_codec::Expression::new(vec![METER], move |columns, rows| {
                tries.fetch_add(1, Relaxed);
                test.apply(columns, rows)
            });
            Ok(vec![tallyfold_codec::Condition::new(counting)])
        });
        replica.store.remove_rows(SHARD, RemovalNews { compile, ..model.news() });
        replica.feed(&model);
        scan(&model, model.newest).await;
        scan(&model, model.newest.previous()).await;
        counts.push(tries.swap(0, Relaxed));
    }
    assert!(counts[0] > 0 && counts.iter().all(|count| *count <= 2 * counts[0]), "{counts:?}");
    scan(&model, Snapshot(model.newest.0 - 30)).await;
    check(&model, &replica).await;
}
