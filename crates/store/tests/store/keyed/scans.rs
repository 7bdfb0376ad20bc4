//! What repeated scans do to the log and to young segments changes no answer.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_codec::Condition;
use tallyfold_host::MemoryMachine;
use tallyfold_model::*;
use tallyfold_store::{Morsels, Scan, StoreConfig};

use super::{model::*, replica::*, stories::corrected};
use crate::world::{rest, tiny};

const METERS_EACH: i64 = 1100;

async fn scan(model: &Model, replica: &Replica, conditions: Vec<Condition>) -> Morsels {
    let reader = replica.reader(model, model.newest).await.unwrap();
    let span = Span::through(model.newest);
    let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
    reader.scan_where(scan, &model.table.spec.arrow_schema(), conditions)
}

/// Saves a new producer's round, which also has a few rows of the others' meters, and one row twice.
async fn save_round(model: &mut Model, replica: &Replica, random: &mut Random) {
    let producer = model.batches.len() as i64;
    let own = (0..METERS_EACH).map(|nth| (producer * METERS_EACH + nth, producer));
    let others = (0..20).map(|_| random.random_range(0..=producer * METERS_EACH));
    let readings = own.chain(others.map(|meter| (meter, meter / METERS_EACH)));
    let mut rows =
        Vec::from_iter(readings.zip(producer * 2000..).map(|((meter, time), serial)| {
            let (value, district) = (serial * 7919 % 1_000_003, (meter + serial / 2000) % 3);
            Row { value, meter, time, version: None, district }
        }));
    rows.push(rows[7]);
    model.newest.0 += 1;
    replica.put(model.save(producer as u64, rows)).await;
    replica.feed(model);
}

async fn check_filter(model: &Model, replica: &Replica, random: &mut Random) {
    let [least, since] = [1_000_000, 8].map(|end| random.random_range(0..end));
    let conditions = [(TIME, since..=i64::MAX), (DISTRICT, 1..=1), (VALUE, least..=i64::MAX)];
    let conditions = conditions.map(|(column, range)| Condition::within(column, range));
    let passes = |row: &Row| since <= row.time && row.district == 1 && least <= row.value;
    let expected = model.winners(model.newest).into_keys().filter(passes).map(|row| row.value);
    let found = values(scan(model, replica, conditions.into()).await).unwrap();
    assert!(found.into_iter().eq(expected), "above {least} since {since}");
}

#[tokio::test(start_paused = true)]
async fn runs_of_the_log_are_sorted_by_their_labels_and_see_every_later_change() {
    for key in [&[METER, TIME][..], &[NAME]] {
        let config = StoreConfig { quiet_segment_bytes: u64::MAX, ..StoreConfig::default() };
        let replica = Replica::start(MemoryMachine::new(0), config).await;
        let (model, random) = (&mut Model::new(key, None), &mut Random::seed_from_u64(0));
        for _ in 0..120 {
            save_round(model, &replica, random).await;
        }
        for _ in 0..9 {
            totals(scan(model, &replica, Vec::new()).await, false).unwrap();
        }
        let first = scan(model, &replica, Vec::new()).await.next_tile().unwrap().unwrap();
        assert_eq!(first.by_series(DISTRICT).unwrap().map(|districts| districts.len()), Some(3));

        for turn in 0..4 {
            let after = model.newest;
            save_round(model, &replica, random).await;
            model.newest.0 += 1;
            match turn {
                0 => model.retract(5),
                1 => model.delete(Some(7), after),
                2 => model.retract(model.batches.len() - 2),
                _ => model.table.watermark = RetentionWatermark(i64::from(key.len() > 1)),
            }
            replica.feed(model);
            check_filter(model, &replica, random).await;
            let through = Snapshot(model.newest.0 - turn % 2 * 2);
            replica.check(model, Span { after, through }).await.unwrap();
        }
        model.order_erasure();
        replica.check_recovers(model, &replica).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_makes_no_block_of_batches_with_very_many_columns() {
    let config = StoreConfig { quiet_segment_bytes: u64::MAX, ..StoreConfig::default() };
    let replica = Replica::start(MemoryMachine::new(0), config).await;
    let (model, random) = (&mut Model::new(&[METER, TIME], None), &mut Random::seed_from_u64(0));
    (0..400).for_each(|_| model.add_column());
    for _ in 0..8 {
        save_round(model, &replica, random).await;
    }
    for _ in 0..10 {
        let morsels = scan(model, &replica, Vec::new()).await;
        while let Some(tile) = morsels.next_tile().unwrap() {
            assert!(tile.rows() < 2 * METERS_EACH as usize);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_makes_no_block_of_batches_that_repeat_a_long_text() {
    for (name_bytes, makes_blocks) in [(100, true), (1000, false)] {
        let config = StoreConfig { quiet_segment_bytes: u64::MAX, ..StoreConfig::default() };
        let replica = Replica::start(MemoryMachine::new(0), config).await;
        let model = &mut Model::new(&[METER, TIME], None);
        model.name_suffix = "x".repeat(name_bytes);
        for meter in 0..120 {
            let row =
                |time| Row { value: meter * 2000 + time, meter, time, version: None, district: 0 };
            model.newest.0 += 1;
            replica.put(model.save(0, (0..METERS_EACH).map(row).collect())).await;
            replica.feed(model);
        }
        for _ in 0..9 {
            totals(scan(model, &replica, Vec::new()).await, false).unwrap();
        }
        let morsels = scan(model, &replica, Vec::new()).await;
        let mut tiles = std::iter::from_fn(|| morsels.next_tile().unwrap());
        assert_eq!(tiles.any(|tile| tile.rows() != METERS_EACH as usize), makes_blocks);
    }
}

#[tokio::test(start_paused = true)]
async fn segments_are_merged_once_scans_have_paid_for_that_and_not_for_lookups() {
    let config = StoreConfig { block_rows: 4000, segment_batches: 32, merge_fan_in: 16, ..tiny() };
    let (model, replica) = corrected(900, 64, config).await;
    let segments_after = async |scans: usize, conditions: Vec<Condition>| {
        for _ in 0..scans {
            totals(scan(&model, &replica, conditions.clone()).await, false).unwrap();
        }
        rest().await;
        replica.machine.image().files.into_keys().filter(|it| it.ends_with(".segment")).count()
    };
    let absent = Some(vec![tallyfold_codec::hash_of_integer(METER, -1)]);
    let lookup = Condition { key_hashes: absent, ..Condition::within(METER, -1..=-1) };
    assert_eq!(segments_after(400, vec![lookup]).await, 2);
    assert_eq!(segments_after(100, Vec::new()).await, 2);
    assert_eq!(segments_after(100, Vec::new()).await, 1);
    replica.check(&model, Span { after: Snapshot(9), through: model.newest }).await.unwrap();
}
