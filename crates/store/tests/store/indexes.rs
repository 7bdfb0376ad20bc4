//! An index or a total that is wrong under a good checksum hides no row and spoils no sum.

use std::sync::Arc;

use arrow::{array::StringArray, compute::kernels::cmp::eq};
use tallyfold_codec::{Condition, Expression, Total, hash_of_text};
use tallyfold_host::DiskImage;
use tallyfold_model::{ClusterKey, KeySet, Result, RetentionWatermark, Span, TimeSpan};
use tallyfold_store::{Scan, ShardReader};

use crate::{
    forgery::forge,
    verification::{UNSEEN, places_in_units},
    world::*,
};

/// A world, with its disk and its one segment.
async fn flushed(setup: Setup, batches: u64) -> (World, DiskImage, String) {
    let mut world = World::of(setup, 0).await;
    world.save(batches).await;
    rest().await;
    let [path] = world.files(".segment").try_into().unwrap();
    let disk = world.machine.image();
    (world, disk, path)
}

async fn restart_with(world: &mut World, disk: &DiskImage, path: &str, file: Vec<u8>) {
    let mut disk = disk.clone();
    disk.files.insert(path.into(), file);
    world.begin_incarnation(world.machine.restart_from(disk)).await;
    world.feed();
}

/// Changes both copies of a segment's index alike.
fn forge_both(path: &str, file: &[u8], change: impl FnOnce(&mut [Vec<u8>])) -> Vec<u8> {
    let mut file = forge(path, file, change);
    let index_bytes = u32::from_le_bytes(*file.last_chunk().unwrap()) as usize;
    let second = file.len() - 4 - index_bytes;
    file.copy_within(..index_bytes, second);
    file
}

fn with_unseen(file: &[u8], offset: u64) -> Vec<u8> {
    let mut file = file.to_vec();
    file[offset as usize..].iter_mut().zip(UNSEEN).for_each(|(byte, flip)| *byte ^= flip);
    file
}

fn reader(world: &World) -> Option<ShardReader> {
    world.store.local_reader(SHARD).ok().filter(|reader| reader.through() == world.newest)
}

/// Scans for the key of each batch of [`APART`], and for its time. Returns how many scans fail.
fn check_pruning(world: &World) -> usize {
    let mut failures = 0;
    for serial in 0..world.committed.len() as u64 {
        let all = everything(Span::through(world.newest));
        let keys = KeySet::Only([ClusterKey::Text(format!("d{}", serial % 3))].into());
        let times = Some(TimeSpan { first: serial as i64, last: serial as i64 });
        for scan in [Scan { keys, ..all.clone() }, Scan { times, ..all }] {
            match reader(world).and_then(|reader| scanned(&reader, scan).ok()) {
                Some(found) => assert!(ids([serial]).iter().all(|id| found.contains(id))),
                None => failures += 1,
            }
        }
    }
    failures
}

#[tokio::test(start_paused = true)]
async fn no_change_to_a_sealed_index_hides_a_row() {
    let (mut world, disk, path) = flushed(APART, 4).await;
    let mut lengths = Vec::new();
    forge(&path, &disk.files[&path], |bodies| lengths.extend(bodies.iter().map(Vec::len)));
    for (frame, length) in lengths.into_iter().enumerate() {
        // The first byte of a frame is its version.
        for at in 1..length {
            let change = |bodies: &mut [Vec<u8>]| bodies[frame][at] ^= 2;
            restart_with(&mut world, &disk, &path, forge(&path, &disk.files[&path], change)).await;
            assert_eq!(check_pruning(&world), 0, "the second index stands in");
            let file = forge_both(&path, &disk.files[&path], change);
            restart_with(&mut world, &disk, &path, file).await;
            check_pruning(&world);
            world.scrub().await;
            world.check_recovers().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_entry_has_other_times_and_keys_is_flushed_with_its_own() {
    let mut world = World::of(APART, 0).await;
    world.send(1).await;
    world.pending[0].entry.zone_map = Copy::new(50).entry.zone_map;
    world.commit();
    world.save(3).await;
    rest().await;
    rest().await;
    assert_eq!(world.status().segments, 1);
    assert_eq!(check_pruning(&world), 0);
}

#[tokio::test(start_paused = true)]
async fn a_batch_whose_entry_has_other_times_and_keys_is_not_passed_over_in_the_log() {
    let mut world = World::of(APART, 0).await;
    world.send(1).await;
    world.pending[0].entry.zone_map = Copy::new(50).entry.zone_map;
    world.commit();
    world.feed();
    assert_eq!(check_pruning(&world), 0);
}

#[tokio::test(start_paused = true)]
async fn an_expired_segment_goes_without_a_rewrite_for_which_a_full_disk_would_have_no_space() {
    let (world, ..) = flushed(APART, 4).await;
    let written_bytes = world.store.written_bytes();
    world.store.expire(SHARD, RetentionWatermark(4));
    rest().await;
    assert!(world.files(".segment").is_empty());
    assert_eq!(world.store.written_bytes(), written_bytes);
}

/// How many rows have a district, found by way of the key index.
fn rows_of(reader: &ShardReader, district: String) -> Result<usize> {
    let key_hashes = Some(vec![hash_of_text(1, district.as_bytes())]);
    let test = Expression::new(vec![1], move |columns, _| {
        Ok(Arc::new(eq(&columns[0], &StringArray::new_scalar(&district)).unwrap()))
    });
    let conditions = vec![Condition { key_hashes, ..Condition::new(test) }];
    let scan = everything(Span::through(reader.through()));
    let morsels = reader.scan_where(scan, &table().arrow_schema(), conditions);
    let mut rows = 0;
    while let Some(mut tile) = morsels.next_tile()? {
        rows += tile.next_slice(usize::MAX)?.rows();
    }
    Ok(rows)
}

/// The sum of the ids, and the sum of each series' least and greatest, all from stored totals.
fn totals(reader: &ShardReader) -> Result<(i64, i64)> {
    let scan = everything(Span::through(reader.through()));
    let morsels = reader.scan_where(scan, &table().arrow_schema(), Vec::new());
    let add = |sum: i64, value: &i64| sum.wrapping_add(*value);
    let (mut sum, mut ends) = (0, 0);
    while let Some(mut tile) = morsels.next_tile()? {
        assert!(tile.has_stored_totals(0, Total::Sum));
        let slice = tile.next_slice(usize::MAX)?;
        sum = slice.totals(0, Total::Sum)?.unwrap().sums.iter().fold(sum, add);
        let bounds = slice.totals(0, Total::Bounds)?.unwrap();
        ends = bounds.least.iter().chain(&bounds.greatest).fold(ends, add);
    }
    Ok((sum, ends))
}

#[tokio::test(start_paused = true)]
async fn no_change_to_the_totals_spoils_a_sum() {
    let (mut world, disk, path) = flushed(TOTALLED, 16).await;
    let sound = totals(&reader(&world).unwrap()).unwrap();
    for offset in places_in_units(&world, &path) {
        restart_with(&mut world, &disk, &path, with_unseen(&disk.files[&path], offset)).await;
        let found = totals(&reader(&world).unwrap());
        assert!(found.is_err() || found == Ok(sound), "a change at {offset} spoils a sum");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_lookup_opens_only_the_logged_batches_that_have_its_key() {
    let mut world = World::of(APART, 0).await;
    let mut spared = 0;
    for saved in 1..=24_usize {
        world.save(1).await;
        let reader = reader(&world).unwrap();
        for district in [0, 1, 2, 0] {
            let batches = (0..saved).filter(|serial| serial % 3 == district).count();
            assert_eq!(rows_of(&reader, format!("d{district}")), Ok(batches * ROWS as usize));
        }
        let read_bytes = world.machine.read_bytes();
        assert_eq!(rows_of(&reader, "none".into()), Ok(0));
        if world.files(".segment").is_empty() {
            assert_eq!(world.machine.read_bytes(), read_bytes);
            spared += 1;
        }
        if saved % 10 == 0 {
            rest().await;
        }
    }
    assert!(spared > 1);
}

#[tokio::test(start_paused = true)]
async fn no_change_to_a_key_index_hides_a_row() {
    let (mut world, disk, path) = flushed(PAGED, 16).await;
    // The key index follows the units.
    for offset in places_in_units(&world, &path).rev().take(40) {
        restart_with(&mut world, &disk, &path, with_unseen(&disk.files[&path], offset)).await;
        for district in (0..2).flat_map(|it| (0..ROWS).map(move |row| format!("d{it}{row}"))) {
            let found = reader(&world).and_then(|reader| rows_of(&reader, district).ok());
            assert!(found.is_none_or(|rows| rows == 8), "a change at {offset} hides rows");
        }
    }
}
