//! A row that does not count stays so for every read that may have it, although a later search misses it.

use tallyfold_host::MemoryMachine;
use tallyfold_model::*;
use tallyfold_store::{Morsels, Scan, ShardReader, StoreConfig};

use super::{model::*, replica::*};
use crate::world::rest;

const METERS: i64 = 40;

async fn start(config: StoreConfig) -> (Model, Replica) {
    (Model::new(&[METER, TIME], None), Replica::start(MemoryMachine::new(0), config).await)
}

/// Saves a batch with a reading of each meter at one time.
async fn round(model: &mut Model, replica: &Replica, time: i64) {
    model.newest.0 += 1;
    let first = model.newest.0 as i64 * 1000;
    let row = |meter| Row { value: first + meter, meter, time, version: None, district: 0 };
    replica.put(model.save(0, (0..METERS).map(row).collect())).await;
    replica.feed(model);
    rest().await;
}

fn delete_first_meter(model: &mut Model) -> Snapshot {
    model.newest.0 += 1;
    model.delete(Some(0), model.newest.previous());
    model.newest
}

async fn erase(model: &mut Model, replica: &Replica, through: Snapshot) {
    model.newest.0 += 1;
    (model.removals.erasing, model.removals.version) = (through, model.newest);
    replica.feed(model);
    rest().await;
}

fn read(model: &Model, reader: &ShardReader) -> Result<Vec<i64>> {
    values(scan(model, reader))
}

fn scan(model: &Model, reader: &ShardReader) -> Morsels {
    let span = Span::through(reader.through());
    let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
    reader.scan_where(scan, &model.table.spec.arrow_schema(), Vec::new())
}

#[tokio::test(start_paused = true)]
async fn an_erasure_leaves_the_marks_of_a_batch_that_was_retracted_later_and_before_a_restart() {
    // With such small blocks, the list is saved after each step.
    let config = StoreConfig { block_rows: 1, quiet_segment_bytes: u64::MAX, ..Default::default() };
    let (mut model, mut replica) = start(config).await;
    round(&mut model, &replica, 1).await;
    round(&mut model, &replica, 1).await;
    let deleted = delete_first_meter(&mut model);
    model.newest.0 += 1;
    model.retract(0);
    round(&mut model, &replica, 2).await;
    replica.restart(replica.machine.power_loss()).await;
    round(&mut model, &replica, 3).await;
    erase(&mut model, &replica, deleted).await;
    replica.check(&model, Span { after: deleted, through: deleted }).await.unwrap();
    replica.check(&model, Span { after: deleted, through: model.newest }).await.unwrap();
}

/// Pins two times whose rows have all been corrected, lets the first expire, and erases an earlier removal.
async fn pinned_rows_after_erasing(
    remove: fn(&mut Model) -> Snapshot,
) -> (Vec<i64>, Result<Vec<i64>>) {
    let (mut model, replica) = start(StoreConfig::default()).await;
    for time in [1, 1, 2, 2, 3] {
        round(&mut model, &replica, time).await;
    }
    let removed = remove(&mut model);
    replica.feed(&model);
    let pinned = replica.reader(&model, removed).await.unwrap().pinned().unwrap();
    let before = read(&model, &pinned).unwrap();
    model.table.watermark = RetentionWatermark(2);
    replica.feed(&model);
    rest().await;
    assert_eq!(read(&model, &pinned).as_ref(), Ok(&before));
    erase(&mut model, &replica, removed).await;
    let after = read(&model, &pinned);
    assert_eq!(pinned.check_unerased().is_ok(), after.is_ok());
    replica.check(&model, Span { after: removed, through: model.newest }).await.unwrap();
    (before, after)
}

#[tokio::test(start_paused = true)]
async fn an_erasure_that_may_have_taken_expired_rows_ends_their_pin() {
    let (_, after) = pinned_rows_after_erasing(delete_first_meter).await;
    assert_eq!(after.map_err(|error| error.code), Err(Code::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_later_times_leaves_a_pin_its_marks() {
    let retract_a_later_time = |model: &mut Model| {
        model.newest.0 += 1;
        model.retract(2);
        model.newest
    };
    let (before, after) = pinned_rows_after_erasing(retract_a_later_time).await;
    assert_eq!(after, Ok(before));
}

/// A table whose key has a date is cut into tiles by whichever timestamp seems to be its time.
#[tokio::test(start_paused = true)]
async fn a_key_that_one_batch_has_in_two_tiles_counts_once() {
    const DAY: i64 = TimeSpan::MICROS_PER_DAY;
    let config =
        StoreConfig { tile_rows: 2000, masks_budget_bytes: 512 << 10, ..crate::world::tiny() };
    let (mut model, mut replica) =
        start(StoreConfig { block_rows: 1 << 20, segment_batches: 1, ..config }).await;
    model.key_by_date();
    // Meters in a row would be cheaper to store as a copy, which is one tile.
    let meters = Vec::from_iter((0..1100i64).map(|nth| nth.pow(3) * 7919 % 1_000_000_007));
    // Each round is a day, and the day on which it was read.
    let backfill = Vec::from_iter((0..18).map(|day| (day, day)).chain([(19, 18), (0, 19)]));
    for rounds in [vec![(20, 20)], backfill] {
        model.newest.0 += 1;
        let all =
            rounds.into_iter().flat_map(|round| meters.iter().map(move |&meter| (meter, round)));
        let rows =
            all.zip(model.newest.0 as i64 * 100_000..).map(|((meter, (day, read)), value)| Row {
                value,
                meter,
                time: day * DAY,
                version: Some(read * DAY),
                district: 0,
            });
        replica.put(model.save(0, rows.collect())).await;
        replica.feed(&model);
        rest().await;
    }
    let mut image = replica.machine.image();
    assert!(image.files.keys().any(|path| path.ends_with(".segment")));
    image.files.retain(|path, _| !path.contains("superseded/"));
    replica.restart(replica.machine.restart_from(image)).await;
    replica.check_recovers(&model, &replica).await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_goes_on_without_deleted_rows_that_expire_before_they_are_located() {
    let (mut model, replica) = start(StoreConfig::default()).await;
    round(&mut model, &replica, 1).await;
    let deleted = delete_first_meter(&mut model);
    replica.feed(&model);
    let reader = replica.reader(&model, deleted).await.unwrap();
    let (before, begun) = (read(&model, &reader), scan(&model, &reader));
    model.table.watermark = RetentionWatermark(2);
    replica.feed(&model);
    reader.under_newest_watermark().note_located(deleted, None);
    assert_eq!(values(begun), before);
}
