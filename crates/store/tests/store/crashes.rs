//! Crashes, full disks and failed syncs may cost time, but never an acknowledged copy.

use std::time::Duration;

use crate::world::*;

const NONE: [u64; 0] = [];

/// Writes, a flush, a collection and a rewrite of the log with copies still alive in it.
async fn busy_spell(world: &mut World) {
    world.save(5).await;
    world.send(2).await;
    world.fence();
    world.feed();
    world.store.collect(world.newest, |_| true);
    world.send(1).await;
    rest().await;
}

#[test]
fn a_power_loss_at_each_step_of_a_write_a_flush_and_a_clean_up_loses_nothing() {
    for steps in 0..=40 {
        for_seeds(12, async |mut world| {
            world.machine.halt_after(steps);
            busy_spell(&mut world).await;
            assert!(steps > 25 || world.machine.has_halted());
            assert!(steps < 40 || !world.machine.has_halted(), "some steps are never tried");
            world.begin_incarnation(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().await.unwrap();
            world.check_recovers().await;
        });
    }
}

#[test]
fn what_a_killed_process_left_unsynced_is_not_relied_on_by_the_next() {
    for steps in 0..40 {
        for_seeds(12, async |mut world| {
            world.machine.halt_after(steps);
            busy_spell(&mut world).await;
            world.begin_incarnation(world.machine.restart()).await;
            world.machine.halt_after(world.draw(40));
            world.repair().await;
            rest().await;
            world.begin_incarnation(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().await.unwrap();
        });
    }
}

#[test]
fn no_mix_of_crashes_full_disks_and_failed_syncs_loses_a_copy() {
    for_seeds_and_setups(400, async |mut world| {
        for _incarnation in 0..5 {
            world.machine.halt_after(world.draw(120));
            for _ in 0..30 {
                match world.draw(24) {
                    0 => world.machine.fail_syncs(true),
                    1 => world
                        .machine
                        .set_capacity(Some(world.machine.used_bytes() + world.draw(300))),
                    2..7 => {
                        world.machine.fail_syncs(false);
                        world.machine.set_capacity(None);
                    }
                    _ if world.machine.has_halted() => break,
                    _ => world.step().await,
                }
            }
            let machine = &world.machine;
            let next = if world.draw(2) == 0 { machine.restart() } else { machine.power_loss() };
            world.begin_incarnation(next).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().await.unwrap();
        }
        world.machine.fail_syncs(false);
        world.machine.set_capacity(None);
        world.check_recovers().await;
    });
}

#[test]
fn what_a_new_incarnation_says_that_it_holds_outlasts_a_power_loss() {
    for steps in 0..12 {
        for_seeds(12, async |mut world| {
            world.machine.halt_after(steps);
            world.save(4).await;
            world.begin_incarnation(world.machine.restart()).await;
            world.feed();
            let followed = world.store.followed(SHARD);
            world.begin_incarnation(world.machine.power_loss()).await;
            world.feed();
            assert_eq!(world.store.followed(SHARD), followed);
        });
    }
}

#[test]
fn the_log_outlives_a_segment_whose_name_is_not_durable() {
    for steps in 0..8 {
        for_seeds(24, async |mut world| {
            world.save(4).await;
            world.machine.halt_after(steps);
            rest().await;
            world.machine.fail_syncs(true);
            world.begin_incarnation(world.machine.restart()).await;
            world.machine.fail_syncs(false);
            rest().await;
            world.begin_incarnation(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
        });
    }
}

#[test]
fn a_segment_that_failed_at_any_step_does_not_shadow_a_later_one() {
    for steps in 0..6 {
        for_seeds(12, async |mut world| {
            world.save(4).await;
            world.machine.fail_once_after(steps);
            tokio::time::sleep(Duration::from_millis(1500)).await;
            // The next try begins after the first batch, and so has another span.
            world.spoil(&world.committed[0], ".log");
            world.scrub().await;
            world.save(1).await;
            rest().await;
            world.begin_incarnation(world.machine.power_loss()).await;
            assert!(world.lost().await.iter().all(|&serial| serial == 0));
        });
    }
}

#[test]
fn an_error_at_any_one_step_loses_nothing() {
    for steps in 0..40 {
        for_seeds(4, async |mut world| {
            world.machine.fail_once_after(steps);
            busy_spell(&mut world).await;
            world.machine.fail_once_after(u64::MAX);
            world.begin_incarnation(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
            world.check_recovers().await;
        });
    }
}
