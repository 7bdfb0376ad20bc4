//! A masked tile gives the rows and the totals that it would give had it never had the masked rows.

use std::ops::Range;

use arrow::array::{Array, ArrayRef};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_codec::{Slice, Tile, Total};

use crate::{
    readings::*,
    scans::{any_condition, assert_totals, check_totals, integers, read, sorted},
};

fn all_rows(tile: &Tile) -> Slice {
    tile.reopened(None, &[]).unwrap().unwrap().next_slice(usize::MAX).unwrap()
}

fn any_mask(rows: u32, random: &mut Random) -> Vec<Range<u32>> {
    let (longest, widest_gap) = [(1, 90), (3, 2), (200, 3000)][random.random_range(0..3)];
    let mut mask = Vec::new();
    let mut start = random.random_range(0..widest_gap);
    while start < rows {
        let end = rows.min(start + random.random_range(1..=longest));
        mask.push(start..end);
        start = end + random.random_range(1..=widest_gap);
    }
    mask
}

/// Those rows of a slice that a mask leaves.
fn unmasked(slice: &Slice, mask: &[Range<u32>]) -> Vec<u32> {
    let is_masked = |row: u32| {
        mask.get(mask.partition_point(|it| it.end <= row)).is_some_and(|it| it.start <= row)
    };
    let positions = (0..).zip(slice.positions().unwrap());
    positions.filter(|&(_, position)| !is_masked(position)).map(|(row, _)| row).collect()
}

#[test]
fn a_mask_takes_just_its_rows_out_of_slices_and_their_totals() {
    for seed in 0..60 {
        let shape = Shape::any(seed);
        let batches = shape.batches(seed);
        let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
        let random = &mut Random::seed_from_u64(seed);
        let conditions = Vec::from_iter((0..seed % 2).map(|_| any_condition(shape, random)));
        for mut tile in Tile::all_of(&block, None, &conditions).unwrap() {
            let mask = any_mask(tile.rows() as u32, random);
            let slice = tile.next_slice(usize::MAX).unwrap();
            let left = unmasked(&slice, &mask);
            let expected = (0..COLUMNS).map(|at| slice.column(at, Some(&left)).unwrap());
            let expected: Vec<ArrayRef> = expected.collect();
            let masked = || tile.reopened(None, &conditions).unwrap()?.without(mask.clone());
            let slice_rows = [97, usize::MAX][random.random_range(0..2)];
            let found = read(Vec::from_iter(masked()), slice_rows).unwrap();
            assert!(sorted(&found) == sorted(std::slice::from_ref(&expected)), "seed {seed}");

            let Some(mut masked) = masked() else { continue };
            let slice = masked.next_slice(usize::MAX).unwrap();
            let mut visited = Vec::new();
            let visit = |entries: Range<usize>, values: &[i64]| {
                let rows: u32 = slice.entries().counts()[entries].iter().sum();
                assert_eq!(rows as usize, values.len());
                visited.extend_from_slice(values);
            };
            if slice.visit_integers(WH, visit).unwrap() {
                assert_eq!(visited, **integers(&expected[WH]).values());
            }
            for wanted in [Total::Sum, Total::Squares, Total::Bounds] {
                check_totals(&slice, wanted);
            }
        }
    }
}

#[test]
fn a_tile_with_a_few_holes_still_has_stored_sums_along_both_axes() {
    let batches = Shape { null_share: 0.1, ..Shape::STEADY }.batches(0);
    let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
    for tile in Tile::all_of(&block, None, &[]).unwrap() {
        let mask = Vec::from_iter((3..tile.rows() as u32).step_by(47).map(|row| row..row + 1));
        let slice = all_rows(&tile);
        let (values, of_batch) =
            (integers(&slice.column(WH, None).unwrap()), slice.batches().unwrap());
        let (left, ticks) = (unmasked(&slice, &mask), tile.batches().to_vec());
        let has_sums = tile.has_stored_totals(WH, Total::Sum);

        let mut masked = tile.without(mask).unwrap();
        let by_tick = masked.whole_ticks().unwrap().unwrap();
        let totals = by_tick.stored_totals(WH, Total::Squares).unwrap();
        for (entry, batch) in ticks.into_iter().enumerate() {
            let rows = left.iter().map(|&row| row as usize).filter(|&row| of_batch[row] == batch);
            assert_eq!(by_tick.counts()[entry] as usize, rows.clone().count());
            let present = rows.filter(|&row| values.is_valid(row)).map(|row| values.value(row));
            assert_totals(&totals, entry, &Vec::from_iter(present));
        }
        assert!(by_tick.stored_totals(WH, Total::Bounds).is_none());
        let slice = masked.next_slice(usize::MAX).unwrap();
        assert_eq!(slice.entries().stored_totals(WH, Total::Sum).is_some(), has_sums);
    }
}

#[test]
fn a_cell_has_the_rows_of_its_series_and_its_tick() {
    let batches = Shape::STEADY.batches(0);
    let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
    for tile in Tile::all_of(&block, None, &[]).unwrap() {
        let column = |at| integers(&all_rows(&tile).column(at, None).unwrap());
        let (meter_of_row, time_of_row) = (column(METER), column(TIME));
        let meters = integers(&tile.by_series(METER).unwrap().unwrap());
        let times = integers(&tile.by_tick(TIME).unwrap().unwrap());
        assert!(tile.by_series(WH).unwrap().is_none());
        let mut found = 0;
        for (series, tick) in
            (0..meters.len()).flat_map(|it| (0..times.len()).map(move |tick| (it, tick)))
        {
            for row in tile.cell(series, tick).unwrap() {
                let own = (meter_of_row.value(row as usize), time_of_row.value(row as usize));
                assert_eq!(own, (meters.value(series), times.value(tick)));
                found += 1;
            }
        }
        assert_eq!(found, tile.rows());
    }
}
