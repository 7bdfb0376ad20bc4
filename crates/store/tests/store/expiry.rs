//! Expired batches leave the counts, the scans and the disk. A copy's time is its serial.

use futures::FutureExt;
use tallyfold_model::*;

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn a_reader_is_given_only_under_the_asker_s_watermark() {
    let mut world = World::new(0).await;
    world.save(10).await;
    rest().await;
    let (store, newest) = (world.store.clone(), world.newest);
    world.expire(1);
    let mut ahead = Box::pin(store.reader(SHARD, newest, 9));
    assert!((&mut ahead).now_or_never().is_none(), "the store has yet to hear");
    world.feed();
    let all = everything(Span::through(newest));
    assert_eq!(scanned(&ahead.await.unwrap(), all), Ok(ids(1..10)));
    assert!(store.reader(SHARD, newest, 10).await.err().unwrap().code.is_retryable());

    // Batch 0 is still in its segment, and the next incarnation does not know better at first.
    world.begin_incarnation(world.machine.restart()).await;
    assert!(world.store.reader(SHARD, newest, 10).now_or_never().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_an_expiry_overtakes_is_whole_or_fails() {
    for watermark in 0..=12 {
        let mut world = World::new(0).await;
        world.save(11).await;
        rest().await;
        let (reader, all) = (world.store.local_reader(SHARD).unwrap(), Span::through(world.newest));
        let begun = reader.scan(everything(all), &table().arrow_schema());
        world.expire(watermark);
        world.feed();
        rest().await;
        let begun = begun.map(|rows| Ok(rows?.num_rows() as u64)).sum::<Result<u64>>();
        let planned = scanned(&reader, everything(all)).map(|ids| ids.len() as u64);
        for rows in [begun, planned] {
            assert!(rows.map_or_else(|error| error.code.is_retryable(), |rows| rows == 11 * ROWS));
        }
        assert_eq!(world.status().lacking, 0, "an expiry is not damage");
        world.check_claims().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_from_the_far_future_keeps_only_itself_on_the_disk() {
    let mut world = World::new(0).await;
    world.save(1).await;
    let future = Copy::new(1_000_000);
    future.put(&world.store).await.unwrap();
    world.pending.push(future);
    world.save(200).await;
    rest().await;
    let before = world.machine.used_bytes();
    world.expire(1000);
    world.feed();
    rest().await;
    assert_eq!((world.status().batches, world.files(".segment").len()), (1, 1));
    assert!(world.machine.used_bytes() < before / 30, "{before}");
    world.check_recovers().await;
}

#[test]
fn no_mix_of_expiries_crashes_and_rot_revives_a_batch_or_loses_another() {
    for_seeds_and_setups(300, async |mut world| {
        let mut watermark = 0;
        for _incarnation in 0..5 {
            world.machine.halt_after(world.draw(150));
            for _ in 0..40 {
                if world.draw(6) == 0 {
                    let newest = world.committed.last().map_or(0, |it| it.entry.attempt.serial + 1);
                    watermark = watermark.max(newest.min(watermark + world.draw(5)));
                    world.expire(watermark as i64);
                }
                if !world.machine.has_halted() {
                    world.step().await;
                }
            }
            world.begin_incarnation(world.machine.power_loss()).await;
            world.feed();
            assert_eq!(world.lost().await, [0_u64; 0]);
            world.check_claims().await.unwrap();
        }
        world.machine.flip_bit("shards");
        world.scrub().await;
        world.repair().await;
        world.check_claims().await.unwrap();
    });
}
