//! Integers that span their whole type, skewed measures, and conditions on the rarer types.

use std::sync::Arc;

use arrow::{
    array::*,
    compute::{concat_batches, kernels::cmp::lt},
    datatypes::Int64Type,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use rand_distr::LogNormal;
use tallyfold_codec::{BlockReader, Condition, Expression, MOST_BLOCK_ROWS, Tile, Total};

use crate::{
    readings::*,
    scans::{condition, is_short, is_within, passing, read, sorted},
};

const DATE: usize = 2;
const BOOLEAN: usize = 3;
const ODD_DOUBLE: usize = 4;

/// Batches of a shape, whose meters wrap around 64 bits. Their counters do so too for odd seeds,
/// and otherwise have a tail long enough for the codings that bit-packing cannot match.
pub fn batches(shape: Shape, seed: u64) -> Vec<RecordBatch> {
    let random = &mut Random::seed_from_u64(seed);
    let wrap = |value: i64| value.wrapping_mul(i64::MAX / 3);
    let skewed = LogNormal::new(5.5, 3.0).unwrap();
    let replace = |rows: RecordBatch| {
        let mut columns = rows.columns().to_vec();
        let meters = columns[METER].as_primitive::<Int64Type>().iter();
        columns[METER] = Arc::new(Int64Array::from_iter(
            meters.map(|meter| meter.filter(|it| it % 9 != 1).map(wrap)),
        ));
        let mut draw = |counter| match seed % 2 {
            0 => random.sample(skewed) as i64,
            _ => [i64::MIN, i64::MAX, wrap(counter)][random.random_range(0..3)],
        };
        let counters = columns[COUNTER].as_primitive::<Int64Type>().iter();
        columns[COUNTER] = Arc::new(Int64Array::from_iter(counters.map(|it| it.map(&mut draw))));
        RecordBatch::try_new(rows.schema(), columns).unwrap()
    };
    shape.batches(seed).into_iter().map(replace).collect()
}

fn any_condition(random: &mut Random) -> Condition {
    let first = random.random_range(-60..9i64);
    let is_less =
        |columns: Vec<ArrayRef>, _| Ok(Arc::new(lt(&columns[0], &columns[1]).unwrap()) as ArrayRef);
    match random.random_range(0..8) {
        0 => is_short(TARIFF, Some(false)),
        1 => is_short(STATE, Some(false)),
        // Some of these ranges are empty.
        2 => is_within(DATE, first..=first + random.random_range(-9..60)),
        3 => is_within(METER, first << 57..=i64::MAX),
        4 => is_within(COUNTER, first << 57..=i64::MAX),
        5 => is_within(COUNTER, i64::MIN..=200),
        6 => condition(BOOLEAN, |truths| Ok(truths.as_boolean().clone())),
        _ => Condition::new(Expression::new(vec![ODD_DOUBLE, VOLTS], is_less)),
    }
}

#[test]
fn extreme_values_come_back_as_copies_and_as_the_rows_that_pass() {
    let long = Shape { meters_each: 900, batches_each: 6, ..Shape::STEADY };
    let shapes = [long, long, Shape { null_share: 0.05, ..long }];
    for (seed, shape) in (0..).zip(shapes.into_iter().chain((0..100).map(Shape::any))) {
        let batches = batches(shape, seed);
        let schema = batches[0].schema();
        let written = write(&batches, 3000 << (seed % 3 * 4)).unwrap();
        let block = open(&written, &batches[0]);
        let untyped = BlockReader::untyped(&written.head, Arc::new(written.body)).unwrap();
        let mut space = capacity_for(&batches);
        untyped.restore(&Vec::from_iter((0..batches.len()).zip(0..)), &mut space).unwrap();
        for (at, rows) in batches.iter().enumerate() {
            assert!(space.copy(at).unwrap() == copy_of(rows), "seed {seed}");
        }

        let every = Vec::from_iter(0..COLUMNS);
        let copy = copy_of(&batches[0]).into();
        let copy = BlockReader::of_copy(copy, batches[0].num_rows(), &schema, &every).unwrap();
        let random = &mut Random::seed_from_u64(!seed);
        for count in [1, 1, 2] {
            let conditions = Vec::from_iter((0..count).map(|_| any_condition(random)));
            for (reader, batches) in [(&block, &batches[..]), (&copy, &batches[..1])] {
                let found = read(Tile::all_of(reader, None, &conditions).unwrap(), 997).unwrap();
                let expected = passing(concat_batches(&schema, batches).unwrap(), &conditions);
                assert!(sorted(&found) == sorted(&[expected.columns().to_vec()]), "seed {seed}");
            }
        }
    }
}

#[test]
fn the_sums_of_a_copy_with_more_rows_than_any_block_do_not_wrap() {
    const ROWS: usize = MOST_BLOCK_ROWS * 3 / 2;
    const VALUE: i64 = 4_000_000_000_000;
    let values: ArrayRef = Arc::new(Int64Array::from(vec![VALUE; ROWS]));
    let rows = RecordBatch::try_from_iter([("limit", values)]).unwrap();
    let copy = BlockReader::of_copy(copy_of(&rows).into(), ROWS, &rows.schema(), &[0]).unwrap();
    let mut tile = Tile::all_of(&copy, None, &[]).unwrap().remove(0);
    let same = Expression::new(vec![0], |columns, _| Ok(columns[0].clone()));
    assert!(tile.whole_ticks().unwrap().is_none());
    let mut sums = [0; 2];
    while !tile.is_finished() {
        let slice = tile.next_slice(usize::MAX).unwrap();
        let totals = [slice.totals(0, Total::Sum), slice.totals_of(&same, Total::Sum)];
        for (sum, totals) in sums.iter_mut().zip(totals) {
            *sum += i128::from(totals.unwrap().unwrap().sums[0]);
        }
    }
    assert_eq!(sums, [ROWS as i128 * i128::from(VALUE); 2]);
}
