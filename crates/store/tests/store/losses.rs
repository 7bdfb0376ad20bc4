//! Batches that are given up leave the counts, the scans and the disk, wherever they lie.

use std::sync::Arc;

use futures::FutureExt;
use tallyfold_model::*;

use crate::world::*;

/// Gives up the batches with these serials, without telling the store.
fn lose(world: &mut World, serials: &[u64]) -> Vec<Loss> {
    let is_lost = |copy: &mut Copy| serials.contains(&copy.entry.attempt.serial);
    let lost = world.committed.extract_if(.., is_lost).map(|copy| copy.entry);
    let singles =
        lost.map(|it| ((it.snapshot, it.attempt), (it.rows, RetentionWatermark::NONE))).collect();
    let lost = LostBatches { partition: SHARD.partition, singles, ..LostBatches::default() };
    vec![Loss::Batches(Arc::new(lost))]
}

#[tokio::test(start_paused = true)]
async fn a_shard_goes_on_without_a_batch_that_it_lacks_or_has_damaged() {
    let mut world = World::new(0).await;
    world.save(11).await;
    world.miss(1);
    world.save(4).await;
    rest().await;
    world.spoil(&Copy::new(2), ".segment");
    world.scrub().await;
    let held = world.store.attempts(SHARD, Span::through(world.newest)).await.unwrap();
    let lacking = (0..16).filter(|&serial| !held.contains(&Copy::new(serial).entry.attempt));
    let lacking = Vec::from_iter(lacking);
    assert!(lacking.contains(&2) && lacking.contains(&11) && lacking.len() < 8, "{lacking:?}");

    let losses = lose(&mut world, &lacking);
    world.store.give_up(SHARD, &losses);
    rest().await;
    assert_eq!((world.status().followed, world.status().lacking), (world.newest, 0));
    world.check_claims().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_sound_segment_is_not_read_until_it_is_rid_of_what_was_given_up() {
    for lost in [vec![5], Vec::from_iter(0..12)] {
        let mut world = World::new(0).await;
        world.save(12).await;
        rest().await;
        let old_disk = world.machine.image();
        let before = world.store.local_reader(SHARD).unwrap();
        let losses = lose(&mut world, &lost);
        for _ in 0..2 {
            world.store.give_up(SHARD, &losses);
            world.feed();
            assert!(world.store.reader(SHARD, world.newest, 12).now_or_never().is_none());
            rest().await;
            let left = world.committed.len() as u64;
            world.store.reader(SHARD, world.newest, left).await.unwrap();
            world.check_claims().await.unwrap();
            world.begin_incarnation(world.machine.restart_from(old_disk.clone())).await;
        }
        assert!(before.check_generation().is_err());
        assert!(scanned(&before, everything(Span::through(world.newest))).is_err());
    }
}
