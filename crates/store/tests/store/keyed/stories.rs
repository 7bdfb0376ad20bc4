//! What the superseded list costs, and what it leaves on the disk.

use tallyfold_host::{Disk, MemoryMachine};
use tallyfold_model::*;
use tallyfold_store::{Blobs, Scan, Sign, StoreConfig};

use super::{model::*, replica::*};
use crate::world::{SHARD, rest, tiny};

/// So many rounds of some meters, each of which also corrects the first meter's reading of the round before.
pub async fn corrected(meters: i64, rounds: i64, config: StoreConfig) -> (Model, Replica) {
    let mut model = Model::new(&[METER, TIME], None);
    let replica = Replica::start(MemoryMachine::new(0), config).await;
    for round in 1..=rounds {
        let readings = (0..meters).map(|meter| (meter, round)).chain([(0, round - 1)]);
        let rows = readings.zip(round * (meters + 1)..).map(|((meter, time), serial)| Row {
            value: serial * 7919 % 1_000_003,
            meter,
            time,
            version: None,
            district: 0,
        });
        model.newest.0 += 1;
        replica.put(model.save(0, rows.collect())).await;
        replica.feed(&model);
    }
    rest().await;
    (model, replica)
}

pub fn files_of_list(replica: &Replica) -> Vec<String> {
    replica.machine.image().files.into_keys().filter(|path| path.contains("superseded/")).collect()
}

pub fn paged() -> StoreConfig {
    StoreConfig { masks_budget_bytes: 1 << 10, ..tiny() }
}

#[tokio::test(start_paused = true)]
async fn a_restart_reads_no_rows_to_know_which_count() {
    let config = StoreConfig { block_rows: 1000, segment_batches: 8, ..tiny() };
    let (model, mut replica) = corrected(900, 64, config).await;
    replica.restart(replica.machine.power_loss()).await;
    let before = replica.machine.read_bytes();
    replica.feed(&model);
    replica.reader(&model, model.newest).await.unwrap();
    let (read, all) = (replica.machine.read_bytes() - before, replica.machine.used_bytes());
    assert!(read < all / 10, "{read} of {all} bytes");
    replica.check(&model, Span { after: Snapshot(60), through: model.newest }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_scan_pays_for_a_correction_once_and_sees_each_later_one() {
    let config = StoreConfig { block_rows: 1 << 20, segment_batches: 64, ..tiny() };
    let (mut model, replica) = corrected(900, 64, config).await;
    let schema = model.table.spec.arrow_schema();
    let read_bytes = async |model: &Model, at: Snapshot, by_ticks| {
        let reader = replica.reader(model, at).await.unwrap();
        let span = Span::through(at);
        let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
        let before = replica.machine.read_bytes();
        let found = totals(reader.scan_where(scan, &schema, Vec::new()), by_ticks).unwrap();
        let counting = Vec::from_iter(model.winners(at).keys().map(|row| row.value));
        assert_eq!(found, totals_of(&counting), "at {at}");
        replica.machine.read_bytes() - before
    };
    for by_ticks in [false, true] {
        let first = read_bytes(&model, model.newest, by_ticks).await;
        let second = read_bytes(&model, model.newest, by_ticks).await;
        assert!(second * 10 < first, "{second} bytes, and {first} at first");
    }

    // The greatest value is corrected, and comes back when that is retracted. Scans also look back.
    let (began, greatest) = (model.newest, model.winners(model.newest).into_keys());
    let greatest = greatest.max_by_key(|row| row.value).unwrap();
    model.newest.0 += 1;
    replica.put(model.save(1, vec![Row { value: 5, ..greatest }])).await;
    model.newest.0 += 1;
    model.retract(model.batches.len() - 1);
    replica.feed(&model);
    for later in [1, 0, 1, 2, 1, 0, 2] {
        for by_ticks in [false, true] {
            read_bytes(&model, Snapshot(began.0 + later), by_ticks).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn losers_and_patches_outlast_marks_that_outgrow_the_cache() {
    let sizes = StoreConfig { block_rows: 4000, segment_batches: 32, ..tiny() };
    let config = StoreConfig { masks_budget_bytes: 256 << 10, ..sizes };
    let (mut model, replica) = corrected(400, 96, config).await;
    let rows = model.winners(model.newest).into_keys().filter(|row| row.value % 6 == 0);
    let rows = Vec::from_iter(rows.map(|row| Row { value: -row.value - 1, ..row }));
    model.newest.0 += 1;
    replica.put(model.save(1, rows)).await;
    replica.feed(&model);
    rest().await;

    let (reader, schema) =
        (replica.reader(&model, model.newest).await, model.table.spec.arrow_schema());
    let counting = Vec::from_iter(model.winners(model.newest).keys().map(|row| row.value));
    let read_bytes = [(); 2].map(|()| {
        let span = Span::through(model.newest);
        let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
        let (before, reader) = (replica.machine.read_bytes(), reader.as_ref().unwrap());
        let found = totals(reader.scan_where(scan, &schema, Vec::new()), true).unwrap();
        assert_eq!(found, totals_of(&counting));
        replica.machine.read_bytes() - before
    });
    assert!(read_bytes[1] * 3 < read_bytes[0], "{read_bytes:?}");
}

#[tokio::test(start_paused = true)]
async fn marks_go_into_pages_before_a_step_has_to_write_them() {
    // The memory is full at 94 batches with a mark each.
    for (rounds, has_pages) in [(60, false), (84, true)] {
        let config = StoreConfig { masks_budget_bytes: 256 << 10, ..tiny() };
        let (model, replica) = corrected(4, rounds, config).await;
        let mut files = files_of_list(&replica).into_iter();
        assert_eq!(files.any(|path| !path.ends_with(Blobs::MANIFEST)), has_pages);
        replica.check(&model, Span { after: Snapshot(9), through: model.newest }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_scan_reads_no_page_of_marks_for_the_corrections_since_the_last_one() {
    let sizes = StoreConfig { block_rows: 1 << 20, segment_batches: 96, ..tiny() };
    let config = StoreConfig { masks_budget_bytes: 256 << 10, ..sizes };
    let (mut model, replica) = corrected(400, 96, config).await;
    let schema = model.table.spec.arrow_schema();
    let mut correct_and_scan = async |is_corrected: &dyn Fn(&Row) -> bool,
                                      must_do_without_pages| {
        let rows = model.winners(model.newest).into_keys().filter(is_corrected);
        let rows = Vec::from_iter(rows.map(|row| Row { value: -row.value - 1, ..row }));
        model.newest.0 += 1;
        replica.put(model.save(1, rows)).await;
        replica.feed(&model);
        rest().await;
        let reader = replica.reader(&model, model.newest).await.unwrap();
        for path in files_of_list(&replica).into_iter().filter(|_| must_do_without_pages) {
            replica.machine.remove(&path).unwrap();
        }
        let span = Span::through(model.newest);
        let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
        let counting = Vec::from_iter(model.winners(model.newest).keys().map(|row| row.value));
        let found = totals(reader.scan_where(scan, &schema, Vec::new()), true).unwrap();
        assert_eq!(found, totals_of(&counting));
    };
    correct_and_scan(&|row| row.meter % 6 == 1, false).await;
    // Each step moves some more of those marks into pages, which outgrow their cache.
    for time in 1..12 {
        correct_and_scan(&|row| (row.meter, row.time) == (3, time), false).await;
    }
    correct_and_scan(&|row| row.meter == 2 && row.time % 16 == 0, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_list_with_any_file_damaged_or_missing_is_worked_out_again() {
    let (model, mut replica) = corrected(4, 12, paged()).await;
    let (sound, files) = (replica.machine.image(), files_of_list(&replica));
    assert!(files.len() > 2);
    for (nth, path) in files.iter().enumerate() {
        let machine = replica.machine.restart_from(sound.clone());
        if nth % 2 == 0 {
            drop(machine.flip_bit(path))
        } else {
            machine.remove(path).unwrap()
        }
        replica.restart(machine).await;
        replica.check_recovers(&model, &replica).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_ends_only_when_the_list_on_the_disk_has_none_of_its_keys() {
    let (mut model, replica) = corrected(4, 12, paged()).await;
    let files = files_of_list(&replica);
    model.newest.0 += 1;
    model.delete(Some(0), model.newest.previous());
    model.order_erasure();
    replica.machine.fail_removals(Some("superseded"));
    replica.check_recovers(&model, &replica).await;
    assert_eq!(replica.erased(), Snapshot::EMPTY);

    replica.machine.fail_removals(None);
    replica.check_recovers(&model, &replica).await;
    assert_eq!(replica.erased(), model.newest);
    // Only the erased meter was ever corrected, so no mark is left.
    assert!(files.len() > 2 && files_of_list(&replica).len() == 1);
    assert!(replica.machine.read(&files_of_list(&replica)[0]).unwrap().len() < 100);
}

#[tokio::test(start_paused = true)]
async fn an_old_correction_after_a_restart_does_not_have_all_later_rows_read() {
    let config = StoreConfig { block_rows: 100, segment_batches: 8, ..tiny() };
    let (mut model, mut replica) = corrected(900, 64, config).await;
    replica.restart(replica.machine.power_loss()).await;
    model.newest.0 += 1;
    replica
        .put(model.save(1, vec![Row { value: -1, meter: 7, time: 2, version: None, district: 0 }]))
        .await;
    let before = replica.machine.read_bytes();
    replica.feed(&model);
    replica.reader(&model, model.newest).await.unwrap();
    let (read, all) = (replica.machine.read_bytes() - before, replica.machine.used_bytes());
    assert!(read < all / 4, "{read} of {all} bytes");
    replica.check(&model, Span { after: Snapshot(60), through: model.newest }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_merely_late_has_no_other_read() {
    let config = StoreConfig { segment_batches: 1000, quiet_segment_bytes: u64::MAX, ..tiny() };
    let (mut model, replica) = corrected(900, 64, config).await;
    let late = (1000..1900).flat_map(|meter| {
        [65, 30].map(|time| Row { value: -meter * time, meter, time, version: None, district: 0 })
    });
    model.newest.0 += 1;
    replica.put(model.save(1, late.collect())).await;
    let before = replica.machine.read_bytes();
    replica.feed(&model);
    replica.reader(&model, model.newest).await.unwrap();
    let own = model.batches[64].copy.len() as u64;
    assert!(replica.machine.read_bytes() - before < own + 100);
}

#[tokio::test(start_paused = true)]
async fn a_superseded_row_is_subtracted_without_a_read() {
    let (model, replica) = corrected(900, 12, StoreConfig { block_rows: 10_000, ..tiny() }).await;
    let (reader, since) = (replica.reader(&model, model.newest).await.unwrap(), Snapshot(8));
    let (before, schema) = (replica.machine.read_bytes(), model.table.spec.arrow_schema());
    let scan =
        Scan { span: Span::through(since), times: None, keys: KeySet::Any, columns: vec![VALUE] };
    let delta =
        |sign| values(reader.scan_delta(since, sign, scan.clone(), &schema, Vec::new())).unwrap();
    assert_eq!(
        (delta(Sign::Began), delta(Sign::Ceased)),
        (vec![], vec![model.batches[7].rows[0].value])
    );
    assert_eq!(replica.machine.read_bytes(), before);
}

#[tokio::test(start_paused = true)]
async fn small_batches_that_are_scanned_again_and_again_are_not_read_again() {
    let config = StoreConfig {
        segment_batches: 1000,
        quiet_segment_bytes: u64::MAX,
        ..StoreConfig::default()
    };
    let (mut model, replica) = corrected(20, 400, config).await;
    let (reader, schema) =
        (replica.reader(&model, model.newest).await.unwrap(), model.table.spec.arrow_schema());
    let span = Span::through(model.newest);
    let read_bytes = [(); 4].map(|()| {
        let before = replica.machine.read_bytes();
        let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
        values(reader.scan_where(scan, &schema, Vec::new())).unwrap();
        replica.machine.read_bytes() - before
    });
    assert!(read_bytes[3] < read_bytes[1] / 3, "{read_bytes:?}");

    model.newest.0 += 1;
    model.delete(Some(7), Snapshot(200));
    model.newest.0 += 1;
    model.retract(100);
    replica.feed(&model);
    for _ in 0..3 {
        replica.check(&model, Span { after: Snapshot(390), through: model.newest }).await.unwrap();
    }
    model.order_erasure();
    replica.check_recovers(&model, &replica).await;
}

/// Saves a batch with one reading of each of some meters, all of one time.
async fn restate(model: &mut Model, replica: &Replica, meters: std::ops::Range<i64>) {
    model.newest.0 += 1;
    let first = model.newest.0 as i64 * 100_000;
    let row = |meter| Row { value: first + meter, meter, time: 1, version: None, district: 0 };
    replica.put(model.save(0, meters.map(row).collect())).await;
}

/// Batches stay in the log, and the marks of a few hundred rows outgrow the cache.
fn cramped() -> StoreConfig {
    StoreConfig {
        masks_budget_bytes: 32 << 10,
        quiet_segment_bytes: u64::MAX,
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_of_restatements_costs_reads_in_proportion_to_its_length() {
    let read_bytes = async |states| {
        let mut model = Model::new(&[METER, TIME], None);
        let replica = Replica::start(MemoryMachine::new(0), cramped()).await;
        for _ in 0..states {
            restate(&mut model, &replica, 0..100).await;
        }
        replica.feed(&model);
        replica.reader(&model, model.newest).await.unwrap();
        let read_bytes = replica.machine.read_bytes();
        replica.check(&model, Span { after: Snapshot(5), through: model.newest }).await.unwrap();
        read_bytes
    };
    let (short, long) = (read_bytes(16).await, read_bytes(64).await);
    assert!(long < 6 * short, "{short} and {long} bytes");
}

#[tokio::test(start_paused = true)]
async fn the_marks_of_a_bulk_update_are_not_read_for_each_other_batch() {
    let mut model = Model::new(&[METER, TIME], None);
    let replica = Replica::start(MemoryMachine::new(0), cramped()).await;
    let few = |meters: std::ops::Range<i64>| meters.map(|meter| meter..meter + 1);
    let before = few(5000..5020).chain(few(5000..5020));
    for meters in before.chain([0..3000, 0..3000]).chain(few(6000..6050)) {
        restate(&mut model, &replica, meters).await;
    }
    replica.feed(&model);
    let reader = replica.reader(&model, model.newest).await.unwrap();
    let read_bytes = [(); 2].map(|()| {
        let before = replica.machine.read_bytes();
        for batch in model.batches.iter().filter(|it| it.rows.len() == 1).skip(15) {
            reader.superseded(&batch.entry, &batch.sent).unwrap();
        }
        replica.machine.read_bytes() - before
    });
    assert!(read_bytes[1] < 300, "{read_bytes:?}");
    replica.check(&model, Span { after: Snapshot(5), through: model.newest }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_large_round_of_states_does_not_read_the_earlier_ones() {
    let mut model = Model::new(&[METER], None);
    let replica = Replica::start(MemoryMachine::new(0), cramped()).await;
    let mut costs = Vec::new();
    for round in 0..48 {
        restate(&mut model, &replica, round..round + 100).await;
        let before = replica.machine.read_bytes();
        replica.feed(&model);
        replica.reader(&model, model.newest).await.unwrap();
        costs.push(replica.machine.read_bytes() - before);
    }
    assert!(costs[47] < 2 * costs[7], "{costs:?}");
    replica.check(&model, Span { after: Snapshot(5), through: model.newest }).await.unwrap();
}

/// Commits a row for each of so many hundred meters at once. Each batch has meters from all over their range.
async fn restate_at_once(model: &mut Model, replica: &Replica, batches: i64) {
    model.newest.0 += 1;
    let (first, stride) =
        (model.newest.0 as i64 * 100_000, [7919, 1009][model.newest.0 as usize % 2]);
    for batch in 0..batches {
        let meters = (batch * 100..(batch + 1) * 100).map(|nth| nth * stride % (batches * 100));
        let row = |meter| Row { value: first + meter, meter, time: 1, version: None, district: 0 };
        replica.put(model.save(0, meters.map(row).collect())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_update_its_retraction_and_an_erasure_cost_reads_in_proportion_to_their_rows() {
    let read_bytes = async |key, batches| {
        let mut model = Model::new(key, None);
        let config = StoreConfig { block_rows: 100, ..cramped() };
        let mut replica = Replica::start(MemoryMachine::new(0), config).await;
        let mut costs = Vec::new();
        for act in 0..4 {
            match act {
                0 | 1 => restate_at_once(&mut model, &replica, batches).await,
                2 => {
                    model.newest.0 += 1;
                    model.retract(batches as usize);
                }
                _ => model.order_erasure(),
            }
            replica.restart(replica.machine.power_loss()).await;
            let before = replica.machine.read_bytes();
            replica.check_recovers(&model, &replica).await;
            costs.push(replica.machine.read_bytes() - before);
        }
        assert_eq!(replica.erased(), model.newest);
        assert!(files_of_list(&replica).iter().all(|path| !path.ends_with(".sort")));
        costs
    };
    for key in [&[METER, TIME][..], &[NAME]] {
        let (small, large) = (read_bytes(key, 16).await, read_bytes(key, 64).await);
        assert!(small.iter().zip(&large).all(|(a, b)| *b < 7 * a), "{small:?} and {large:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_that_is_found_far_too_large_is_split() {
    let mut model = Model::new(&[METER, TIME], None);
    let config = StoreConfig { block_rows: 100, ..cramped() };
    let roomy = StoreConfig { masks_budget_bytes: 768 << 10, ..config.clone() };
    let mut replica = Replica::start(MemoryMachine::new(0), roomy).await;
    for _ in 0..2 {
        restate_at_once(&mut model, &replica, 16).await;
    }
    replica.check_recovers(&model, &replica).await;
    rest().await;
    assert_eq!(files_of_list(&replica).len(), 9);
    replica.config = config;
    for _each_page in 0..8 {
        replica.restart(replica.machine.power_loss()).await;
        replica.check_recovers(&model, &replica).await;
        rest().await;
    }
    replica.restart(replica.machine.power_loss()).await;
    replica.check_recovers(&model, &replica).await;
    // The marks of each of the sixteen batches are three pieces.
    assert_eq!(files_of_list(&replica).len(), 1 + 16 * 3);
}

#[tokio::test(start_paused = true)]
async fn keys_that_a_full_disk_has_no_room_to_sort_are_taken_in_parts() {
    let mut model = Model::new(&[NAME], None);
    let replica = Replica::start(MemoryMachine::new(0), cramped()).await;
    for meters in [0..20_000, 19_500..40_000] {
        restate(&mut model, &replica, meters).await;
    }
    replica.machine.set_capacity(Some(0));
    replica.feed(&model);
    let reader = replica.reader(&model, model.newest).await.unwrap();
    let span = Span::through(model.newest);
    let scan = Scan { span, times: None, keys: KeySet::Any, columns: vec![VALUE] };
    let read = values(reader.scan_where(scan, &model.table.spec.arrow_schema(), Vec::new()));
    assert!(model.winners(model.newest).keys().map(|row| row.value).eq(read.unwrap()));
}

#[tokio::test(start_paused = true)]
async fn corrections_that_have_filled_the_disk_are_answered() {
    let mut model = Model::new(&[METER, TIME], None);
    let replica = Replica::start(MemoryMachine::new(0), cramped()).await;
    for _ in 0..2 {
        restate(&mut model, &replica, 0..1000).await;
    }
    replica.machine.set_capacity(Some(0));
    replica.feed(&model);
    replica.check(&model, Span { after: Snapshot(1), through: model.newest }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_row_with_the_same_key_and_version_is_a_rival_of_a_copy() {
    let mut model = Model::new(&[METER, TIME], Some(VERSION));
    let replica = Replica::start(MemoryMachine::new(0), tiny()).await;
    let row =
        |meter, version| Row { value: 0, meter, time: 1, version: Some(version), district: 0 };
    model.newest.0 += 1;
    replica.put(model.save(0, vec![row(7, 2)])).await;
    replica.feed(&model);
    replica.reader(&model, model.newest).await.unwrap();
    let span = Span::through(model.newest);
    for (rows, rivals) in [
        (vec![row(7, 1)], 0),
        (vec![row(7, 2)], 1),
        (vec![row(7, 3), row(7, 2)], 0),
        (vec![row(8, 2)], 0),
    ] {
        let copy = model.save(1, rows);
        replica.put(copy).await;
        let found =
            replica.store.rivals(SHARD, (copy.entry.attempt, copy.entry.digest), span).await;
        assert_eq!(found.unwrap().len(), rivals);
    }
}
