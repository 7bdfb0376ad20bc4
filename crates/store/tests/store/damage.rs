//! A damaged disk gives no wrong row, keeps what is still good, and is mended from a peer.

use futures::FutureExt;
use tallyfold_host::{Disk, DiskImage};
use tallyfold_model::{Code, Span};

use crate::world::*;

/// Two segments, and three batches in the log.
async fn fill(world: &mut World) -> DiskImage {
    world.save(11).await;
    rest().await;
    assert_eq!(world.files(".segment").len(), 2);
    world.machine.image()
}

#[test]
fn any_flipped_byte_costs_at_most_one_batch() {
    for_seeds(1, async |mut world| {
        let sound = fill(&mut world).await;
        for (path, bytes) in &sound.files {
            for at in 0..bytes.len() {
                let mut image = sound.clone();
                image.files.get_mut(path).unwrap()[at] ^= 1 << (at % 8);
                world.begin_incarnation(world.machine.restart_from(image)).await;
                let _ = world.check_claims().await;
                assert!(world.lost().await.len() <= 1, "byte {at} of {path}");
                world.check_recovers().await;
                world.newest.0 -= 1;
                let files = world.machine.image().files;
                let mut segments =
                    sound.files.iter().filter(|(path, _)| path.ends_with(".segment"));
                assert!(
                    segments.all(|(path, bytes)| files[path] == *bytes),
                    "{path} is not mended"
                );
            }
        }
    });
}

#[test]
fn a_cut_file_keeps_the_batches_before_the_cut() {
    APART.for_seeds(1, async |mut world| {
        let sound = fill(&mut world).await;
        for (path, bytes) in &sound.files {
            for length in (0..bytes.len()).step_by(3) {
                let mut image = sound.clone();
                image.files.get_mut(path).unwrap().truncate(length);
                let is_on_disk = |copy: &&Copy| {
                    let files = image.files.values();
                    files.flat_map(|file| file.windows(copy.bytes.len())).any(|w| w == copy.bytes)
                };
                let left = world.committed.iter().filter(is_on_disk).count();
                world.begin_incarnation(world.machine.restart_from(image)).await;
                world.check_claims().await.expect("a cut is noticed at start-up");
                assert_eq!(world.lost().await.len(), 11 - left, "{path} cut to {length}");
                world.check_recovers().await;
            }
        }
    });
}

#[test]
fn a_scan_that_meets_damage_fails_and_sets_off_the_repair() {
    for_seeds(1, async |mut world| {
        fill(&mut world).await;
        let victim = world.committed[2].clone();
        world.spoil(&victim, ".segment");

        let reader = world.store.local_reader(SHARD).unwrap();
        let all = || scanned(&reader, everything(Span::through(reader.through())));
        assert_eq!(all().unwrap_err().code, Code::Corrupt);
        assert!(world.store.damage_found().now_or_never().is_some());
        assert_eq!(world.store.lacking(SHARD, None, 9), [(&victim.entry).into()]);
        assert!(world.store.followed(SHARD) < victim.entry.snapshot);
        assert_eq!(all().unwrap_err().code, Code::Corrupt);

        victim.put(&world.store).await.unwrap();
        assert_eq!(all().unwrap(), ids(0..11));
        // The good copy is still only in the log, and must survive both of these.
        world.begin_incarnation(world.machine.power_loss()).await;
        world.store.collect(world.newest, |_| true);
        assert_eq!(world.lost().await, [0; 0]);
    });
}

#[test]
fn a_lost_segment_takes_the_cursor_back_and_spares_the_later_ones() {
    for_seeds(1, async |mut world| {
        fill(&mut world).await;
        world.machine.remove(&world.files(".segment")[0]).unwrap();
        world.scrub().await;
        assert_eq!(world.store.cursor(SHARD).0, 0);
        world.store.collect(world.newest, |_| true);
        assert_eq!(world.lost().await, [0, 1, 2, 3]);
        world.feed();
        assert_eq!(world.status().lacking, 4);
        world.check_recovers().await;
    });
}

#[test]
fn a_log_deleted_under_a_running_store_is_written_again() {
    for_seeds(1, async |mut world| {
        fill(&mut world).await;
        world.machine.remove(&world.files(".log")[0]).unwrap();
        world.scrub().await;
        rest().await;
        world.begin_incarnation(world.machine.power_loss()).await;
        assert_eq!(world.lost().await, [0; 0]);
    });
}

#[test]
fn no_mix_of_damage_and_old_disks_gives_a_wrong_row() {
    for_seeds_and_setups(400, async |mut world| {
        let mut old = DiskImage::default();
        for _ in 0..120 {
            let files = world.files("");
            let victim = files.get(world.draw(8) as usize);
            match (world.draw(40), victim) {
                (0..3, _) => drop(world.machine.flip_bit("")),
                (3, Some(path)) => world.machine.remove(path).unwrap(),
                (4, Some(path)) => {
                    world.machine.open(path).unwrap().truncate(world.draw(600)).unwrap()
                }
                (5, _) => old = world.machine.image(),
                (6, _) => world.begin_incarnation(world.machine.restart_from(old.clone())).await,
                (7, _) => {
                    // A backup copied over the folder, so that files of two ages lie together.
                    let mut mixed = world.machine.image();
                    mixed.files.extend(old.files.clone());
                    world.begin_incarnation(world.machine.restart_from(mixed)).await;
                }
                (8, _) => world.begin_incarnation(world.machine.power_loss()).await,
                (9, _) => drop(world.store.scrub().await),
                (10..13, _) => drop(world.check_claims().await),
                (13, _) => drop(world.lost().await),
                _ => world.step().await,
            }
        }
        world.scrub().await;
        world.check_recovers().await;
    });
}
