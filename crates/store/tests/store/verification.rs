//! A value that is wrong under a good checksum is in no scan, and in no new segment.

use tallyfold_host::Disk;
use tallyfold_model::Span;
use tallyfold_store::{BatchCopy, CopyHash, Wanted};

use crate::world::*;

/// CRC-32C's own polynomial, so adding it to any five bytes changes no checksum.
pub const UNSEEN: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

pub fn add_unseen(world: &World, path: &str, offset: u64) {
    let file = world.machine.open(path).unwrap();
    let bytes = file.read_at(offset, UNSEEN.len()).unwrap();
    let changed = Vec::from_iter(bytes.iter().zip(UNSEEN).map(|(byte, flip)| byte ^ flip));
    file.write_at(offset, &changed).and_then(|()| file.sync()).unwrap();
}

/// Saves a batch whose copy has the rows of another, as if they had changed on their way to the disk.
async fn save_wrong(world: &mut World) -> Wanted {
    world.save(1).await;
    let right = world.committed.last().unwrap().clone();
    let wrong = Copy { bytes: Copy::new(999).bytes, ..right };
    wrong.put(&world.store).await.unwrap();
    Wanted::from(&wrong.entry)
}

#[tokio::test(start_paused = true)]
async fn a_wrong_copy_in_the_log_is_lacking_from_its_first_scan() {
    let mut world = World::of(APART, 0).await;
    let wrong = save_wrong(&mut world).await;
    world.check_claims().await.unwrap_err();
    rest().await;
    assert_eq!(world.store.lacking(SHARD, None, 9), [wrong]);
    world.check_recovers().await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_changes_between_its_verification_and_the_log_is_lacking_too() {
    let mut world = World::of(APART, 0).await;
    world.save(1).await;
    let Copy { entry, bytes } = world.committed[0].clone();
    let (wrong, hash) = (BatchCopy::whole(Copy::new(999).bytes), Some(CopyHash::of(&bytes)));
    world.store.put_verified(SHARD, entry.attempt, entry.digest, wrong, hash).await.unwrap();
    world.check_claims().await.unwrap_err();
    rest().await;
    assert_eq!(world.store.lacking(SHARD, None, 9), [Wanted::from(&entry)]);
    world.check_recovers().await;
}

#[tokio::test(start_paused = true)]
async fn a_wrong_copy_is_not_flushed() {
    for setup in [APART, PAGED] {
        let mut world = World::of(setup, 0).await;
        let wrong = save_wrong(&mut world).await;
        world.save(8).await;
        rest().await;
        assert_eq!(world.store.lacking(SHARD, None, 9), [wrong]);
        world.check_recovers().await;
    }
}

/// The places in the units of a segment at which five bytes can be changed.
pub fn places_in_units(world: &World, path: &str) -> std::ops::Range<u64> {
    let file = world.machine.read(path).unwrap();
    let index_bytes = u64::from(u32::from_le_bytes(*file.last_chunk().unwrap()));
    index_bytes..file.len() as u64 - index_bytes - 4 - UNSEEN.len() as u64
}

#[tokio::test(start_paused = true)]
async fn no_change_to_a_verified_unit_is_scanned_after_a_restart() {
    for setup in [APART, PAGED] {
        let mut world = World::of(setup, 0).await;
        world.save(4).await;
        rest().await;
        let (sound, path) = (world.machine.image(), world.files(".segment").remove(0));
        for offset in places_in_units(&world, &path) {
            world.begin_incarnation(world.machine.restart_from(sound.clone())).await;
            add_unseen(&world, &path, offset);
            world.feed();
            let _ = world.check_claims().await;
            world.check_recovers().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_finds_a_change_after_the_verification_and_the_summaries_go() {
    let mut world = World::of(APART, 0).await;
    world.save(4).await;
    rest().await;
    let reader = world.store.local_reader(SHARD).unwrap();
    scanned(&reader, everything(Span::through(world.newest))).unwrap();
    let summaries = reader.summaries();
    summaries.put("rollup", b"sums").unwrap();

    let path = world.files(".segment").remove(0);
    add_unseen(&world, &path, places_in_units(&world, &path).start + 5);
    world.scrub().await;
    assert_eq!(world.status().lacking, 1);
    assert!(summaries.is_removed());
    let summaries = world.store.summaries(SHARD).unwrap();
    assert!(!summaries.is_removed() && summaries.list().unwrap().is_empty());
    world.check_recovers().await;
}
