//! A replica mends small flaws in its segments by itself, wherever they lie.

use tallyfold_host::{Disk, Host};

use crate::{doubts::go_on_alone, world::*};

/// One segment, whose path it gives, of some hundreds of pages.
async fn fill(world: &mut World) -> String {
    world.send(1000).await;
    world.commit();
    world.feed();
    rest().await;
    let [path] = &world.files(".segment")[..] else { panic!() };
    path.clone()
}

#[test]
fn a_flipped_bit_or_a_zeroed_sector_costs_no_batch_even_without_a_peer() {
    CROWDED.with_parity().for_seeds(1, async |mut world| {
        let path = fill(&mut world).await;
        let sound = world.machine.image();
        let size_bytes = sound.files[&path].len();
        for at in (0..size_bytes).step_by(size_bytes / 25) {
            let mut image = sound.clone();
            let file = image.files.get_mut(&path).unwrap();
            match world.draw(2) {
                0 => file[at] ^= 4,
                _ => file[at..size_bytes.min(at + 4096)].fill(0),
            }
            world.begin_incarnation(world.machine.restart_from(image)).await;
            world.scrub().await;
            go_on_alone(&world).await;
            assert_eq!(world.store.followed(SHARD), world.newest, "byte {at}");
            world.check_claims().await.unwrap();
        }
    });
}

/// A bad sector takes only a write that covers all of it.
#[test]
fn a_sector_is_mended_by_one_write() {
    CROWDED.with_parity().for_seeds(1, async |mut world| {
        let path = fill(&mut world).await;
        let sound = world.machine.read(&path).unwrap();
        world.machine.open(&path).unwrap().write_at(8192, &[0xaa; 4096]).unwrap();
        world.machine.fail_once_after(1);
        tallyfold_store::import::mend_unopened(&Host::new(world.machine.clone()), &path, None);
        assert!(world.machine.read(&path).unwrap() == sound);
    });
}

#[test]
fn parity_that_is_missing_or_damaged_is_written_again_and_goes_with_its_segment() {
    CROWDED.with_parity().for_seeds(1, async |mut world| {
        fill(&mut world).await;
        let path = world.files(".parity").pop().unwrap();
        let sound = world.machine.read(&path).unwrap();
        for is_missing in [false, true] {
            match is_missing {
                true => world.machine.remove(&path).unwrap(),
                false => drop(world.machine.flip_bit(&path)),
            }
            world.scrub().await;
            rest().await;
            assert_eq!(world.machine.read(&path).unwrap(), sound);
        }
        world.expire(i64::MAX);
        go_on_alone(&world).await;
        assert_eq!(world.files(".parity"), [""; 0]);
    });
}

#[test]
fn no_mix_of_crashes_and_errors_leaves_parity_without_its_segment_or_loses_a_copy() {
    PAGED.with_parity().for_seeds(100, async |mut world| {
        for _incarnation in 0..5 {
            world.machine.halt_after(world.draw(150));
            world.machine.fail_once_after(world.draw(150));
            for _ in 0..40 {
                if !world.machine.has_halted() {
                    world.step().await;
                }
            }
            world.machine.fail_once_after(u64::MAX);
            world.begin_incarnation(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, [0; 0]);
        }
        world.repair().await;
        world.scrub().await;
        go_on_alone(&world).await;
        let segments = world.files(".segment").into_iter();
        let expected = Vec::from_iter(segments.map(|path| path.replace(".segment", ".parity")));
        assert_eq!(world.files(".parity"), expected);
    });
}
