//! A masked tile gives the rows and the totals that it would give had it never had the masked rows.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
    sync::{Arc, Mutex},
};

use arrow::array::{Array, ArrayRef, BooleanArray, Int64Array, RecordBatch};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_codec::{
    BlockReader, Condition, Expression, Patch, Patched, Slice, Tile, Total, Totals, Writer,
};
use tallyfold_model::Error;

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
    for seed in 0..160 {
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

/// A patch that keeps its totals. Once it `is_warm` it must not be asked for its rows.
#[derive(Clone)]
struct Keeping {
    rows: Vec<Range<u32>>,
    totals: Arc<Mutex<HashMap<Patched, Arc<Totals>>>>,
    is_warm: bool,
}

impl Patch for Keeping {
    fn rows(&self) -> usize {
        self.rows.rows()
    }

    fn ranges(&self) -> Vec<Range<u32>> {
        assert!(!self.is_warm, "totals are worked out again");
        self.rows.clone()
    }

    fn kept(&self, patched: Patched) -> Option<Arc<Totals>> {
        self.totals.lock().unwrap().get(&patched).cloned()
    }

    fn keep(&self, patched: Patched, totals: &Arc<Totals>) {
        self.totals.lock().unwrap().insert(patched, totals.clone());
    }
}

#[test]
fn a_patch_has_the_true_totals_along_both_axes_and_is_worked_out_once() {
    let batches = Shape { null_share: 0.1, ..Shape::STEADY }.batches(0);
    let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
    let mut compared = [0; 2];
    for tile in Tile::all_of(&block, None, &[]).unwrap() {
        // One series loses all its rows, and many series and ticks lose an extreme.
        let slice = all_rows(&tile);
        let first_rows = slice.entries().counts()[0];
        let holes = (first_rows + 3..tile.rows() as u32).step_by(7).map(|row| row..row + 1);
        let rows = Vec::from_iter(std::iter::once(0..first_rows).chain(holes));
        let (values, left) = (integers(&slice.column(WH, None).unwrap()), unmasked(&slice, &rows));
        let sets = [slice.batches().unwrap(), slice.spread(0..slice.rows() as u32)];

        let patch = Keeping { rows, totals: Arc::default(), is_warm: false };
        for is_warm in [false, true] {
            let masked = tile.reopened(None, &[]).unwrap().unwrap();
            let mut masked = masked.without(Keeping { is_warm, ..patch.clone() }).unwrap();
            let by_tick = masked.whole_ticks().unwrap().unwrap();
            let by_series = masked.next_slice(usize::MAX).unwrap();
            for (axis, entries) in [&by_tick, by_series.entries()].into_iter().enumerate() {
                let mut left = Vec::from_iter(left.iter().map(|&row| row as usize));
                left.sort_by_key(|&row| sets[axis][row]);
                let left = Vec::from_iter(left.chunk_by(|&a, &b| sets[axis][a] == sets[axis][b]));
                assert!(
                    entries
                        .counts()
                        .iter()
                        .map(|&it| it as usize)
                        .eq(left.iter().map(|it| it.len()))
                );
                for wanted in [Total::Sum, Total::Squares, Total::Bounds] {
                    let Some(totals) = entries.stored_totals(WH, wanted) else { continue };
                    compared[axis] += usize::from(wanted == Total::Bounds);
                    for (entry, rows) in left.iter().enumerate() {
                        let present = rows.iter().filter(|&&row| values.is_valid(row));
                        assert_totals(
                            &totals,
                            entry,
                            &Vec::from_iter(present.map(|&it| values.value(it))),
                        );
                    }
                }
            }
        }
    }
    assert!(!compared.contains(&0), "{compared:?}");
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

#[test]
fn a_masked_copy_gives_the_rows_that_pass_and_no_error_of_the_others() {
    const ROWS: i64 = 700;
    let time_of = |row: i64| if row < 650 { 1000 * (row / 300) } else { row * row % 7 * 500 };
    let columns = [Vec::from_iter((0..ROWS).map(time_of)), Vec::from_iter(0..ROWS)];
    let columns = columns.map(|it| Arc::new(Int64Array::from(it)) as ArrayRef);
    let rows = RecordBatch::try_from_iter(["time", "row"].into_iter().zip(columns)).unwrap();
    let mut copy = Writer::for_scans();
    copy.rows(&rows).unwrap();
    let block =
        BlockReader::of_copy(copy.into_bytes().into(), ROWS as usize, &rows.schema(), &[0, 1]);
    let block = block.unwrap();
    for seed in 0..100 {
        let random = &mut Random::seed_from_u64(seed);
        let mask = any_mask(ROWS as u32, random);
        let masked = BTreeSet::from_iter(mask.iter().cloned().flatten().map(i64::from));
        let times = 500 * random.random_range(0..3)..=500 * random.random_range(2..7);
        let (divisor, forbidden) =
            (random.random_range(1..4), masked.first().filter(|_| seed % 2 == 0).copied());
        let test = Expression::new(vec![1], move |columns, _| {
            let rows = integers(&columns[0]);
            match forbidden.is_some_and(|it| rows.values().contains(&it)) {
                true => Err(Error::corrupt("a masked row was tested")),
                false => Ok(Arc::new(BooleanArray::from_unary(&rows, |it| it % divisor == 0))),
            }
        });
        let conditions = [Condition::within(0, times.clone()), Condition::new(test)];
        let tile = Tile::all_of(&block, None, &conditions).unwrap().remove(0);
        let Some(mut tile) = tile.without(mask) else { continue };
        let slice = tile.next_slice(usize::MAX).unwrap();
        let passes = |row: &i64| {
            times.contains(&time_of(*row)) && row % divisor == 0 && !masked.contains(row)
        };
        let expected = Vec::from_iter((0..ROWS).filter(passes));
        assert_eq!(**integers(&slice.column(1, None).unwrap()).values(), expected, "seed {seed}");
        assert!(slice.positions().unwrap().into_iter().map(i64::from).eq(expected), "seed {seed}");
    }
}
