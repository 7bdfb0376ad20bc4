//! Faults in segments whose batches are coded together, and in the merging of segments.

use tallyfold_model::Span;
use tallyfold_store::Scan;

use crate::world::*;

const NONE: [u64; 0] = [];

/// The batches of one collector in the one segment that `fill` makes: a block.
const BLOCKS: [[u64; 8]; 2] = [[0, 2, 4, 6, 8, 10, 12, 14], [1, 3, 5, 7, 9, 11, 13, 15]];

/// Three segments, and a fourth that is due, after which all will merge.
async fn fill(world: &mut World) {
    world.save(12).await;
    rest().await;
    assert_eq!(world.files(".segment").len(), 3);
    world.save(4).await;
}

#[test]
fn any_flipped_byte_costs_at_most_a_page_or_if_in_a_head_its_block() {
    PAGED.for_seeds(1, async |mut world| {
        fill(&mut world).await;
        rest().await;
        let (sound, [path]) = (world.machine.image(), &world.files(".segment")[..]) else {
            panic!()
        };
        let (mut in_pages, mut in_heads) = (0, 0);
        for at in 0..sound.files[path].len() {
            let mut image = sound.clone();
            image.files.get_mut(path).unwrap()[at] ^= 1 << (at % 8);
            world.begin_incarnation(world.machine.restart_from(image)).await;
            let _ = world.check_claims().await;
            match &world.lost().await[..] {
                [] => {}
                [_] => in_pages += 1,
                lost => {
                    assert!(BLOCKS.iter().any(|block| block == lost), "byte {at} costs {lost:?}");
                    in_heads += 1;
                }
            }
            world.check_recovers().await;
            world.newest.0 -= 1;
            assert!(
                world.machine.image().files[path] == sound.files[path],
                "byte {at} is not mended"
            );
        }
        assert!(0 < in_heads && in_heads < in_pages, "{in_heads} and {in_pages}");
    });
}

#[test]
fn a_longer_cut_never_costs_less_and_the_end_costs_nothing() {
    PAGED.for_seeds(1, async |mut world| {
        fill(&mut world).await;
        rest().await;
        let (sound, [path]) = (world.machine.image(), &world.files(".segment")[..]) else {
            panic!()
        };
        let mut losses = Vec::new();
        for length in (0..sound.files[path].len()).step_by(3) {
            let mut image = sound.clone();
            image.files.get_mut(path).unwrap().truncate(length);
            world.begin_incarnation(world.machine.restart_from(image)).await;
            world.check_claims().await.expect("a cut is noticed at start-up");
            losses.push(world.lost().await.len());
            world.check_recovers().await;
        }
        losses.dedup();
        assert_eq!(losses, Vec::from_iter((0..=16).rev()));
    });
}

#[test]
fn a_power_loss_a_kill_or_an_error_at_each_step_of_a_merge_loses_nothing() {
    for (steps, fault) in (0..32).flat_map(|steps| (0..3).map(move |fault| (steps, fault))) {
        PAGED.for_seeds(12, async |mut world| {
            fill(&mut world).await;
            match fault {
                0 => world.machine.fail_once_after(steps),
                _ => world.machine.halt_after(steps),
            }
            rest().await;
            assert!(steps < 31 || !world.machine.has_halted(), "some steps are never tried");
            world.machine.fail_once_after(u64::MAX);
            if fault == 1 {
                world.machine.fail_syncs(true);
                world.begin_incarnation(world.machine.restart()).await;
                rest().await;
                world.machine.fail_syncs(false);
            }
            world.begin_incarnation(world.machine.power_loss()).await;
            assert_eq!(world.lost().await, NONE);
            world.check_claims().await.unwrap();
            world.check_recovers().await;
            assert_eq!(world.files(".segment").len(), 1);
        });
    }
}

#[test]
fn a_scan_outlives_the_segments_that_it_began_on() {
    PAGED.for_seeds(1, async |mut world| {
        fill(&mut world).await;
        let reader = world.store.local_reader(SHARD).unwrap();
        let begun = reader.scan(everything(Span::through(world.newest)), &table().arrow_schema());
        rest().await;
        assert_eq!(world.files(".segment").len(), 1);
        assert_eq!(begun.map(|rows| rows.unwrap().num_rows() as u64).sum::<u64>(), 16 * ROWS);
    });
}

#[test]
fn a_scan_gives_all_the_slices_of_a_tile_with_long_texts() {
    WORDY.for_seeds(1, async |mut world| {
        fill(&mut world).await;
        rest().await;
        let reader = world.store.local_reader(SHARD).unwrap();
        let scan = Scan { columns: vec![0, 1], ..everything(Span::through(world.newest)) };
        assert_eq!(scanned(&reader, scan).unwrap(), ids(0..16));
    });
}
