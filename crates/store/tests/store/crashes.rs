//! Crashes, full disks and failed syncs may cost time, but never an acknowledged copy.

use crate::world::*;

const NONE: [u64; 0] = [];

/// Writes, a settle, a collection and a rewrite of the log with copies still alive in it.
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
fn a_power_loss_at_each_step_of_a_write_a_settle_and_a_clean_up_loses_nothing() {
    for steps in 0..=40 {
        for_seeds(12, async |mut world| {
            world.machine.halt_after(steps);
            busy_spell(&mut world).await;
            assert!(steps > 25 || world.machine.has_halted());
            assert!(steps < 40 || !world.machine.has_halted(), "some steps are never tried");
            world.begin_life(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().unwrap();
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
            world.begin_life(world.machine.restart()).await;
            world.machine.halt_after(world.draw(40));
            world.repair().await;
            rest().await;
            world.begin_life(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().unwrap();
        });
    }
}

#[test]
fn no_mix_of_crashes_full_disks_and_failed_syncs_loses_a_copy() {
    for_seeds(400, async |mut world| {
        for _life in 0..5 {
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
            world.begin_life(next).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().unwrap();
        }
        world.machine.fail_syncs(false);
        world.machine.set_capacity(None);
        world.check_recovers().await;
    });
}
