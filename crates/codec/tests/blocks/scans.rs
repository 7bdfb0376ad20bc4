//! Scans give the rows that Arrow's own filter gives, and totals that are those of the rows.

use std::{ops::RangeInclusive, sync::Arc};

use arrow::{
    array::*,
    compute::{cast, concat_batches, filter_record_batch, kernels::cmp::lt},
    datatypes::{DataType, Decimal128Type, Int64Type},
    row::{RowConverter, SortField},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_codec::{
    BlockReader, Codes, Condition, Evaluated, Expression, Slice, Tile, Total, Totals,
};
use tallyfold_model::{Code, Error, Result};

use crate::readings::*;

pub fn integers(column: &ArrayRef) -> Int64Array {
    match column.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => decimals.unary(|value| value as i64),
        None => cast(column, &DataType::Int64).unwrap().as_primitive::<Int64Type>().clone(),
    }
}

pub fn condition(
    column: usize,
    test: impl Fn(&ArrayRef) -> Result<BooleanArray> + Send + Sync + 'static,
) -> Condition {
    Condition::new(Expression::new(vec![column], move |columns, _| {
        Ok(Arc::new(test(&columns[0])?))
    }))
}

/// That a text is short. NULL is given a truth too, or none.
pub fn is_short(column: usize, of_null: Option<bool>) -> Condition {
    condition(column, move |text| {
        let words = text.as_string::<i32>().iter();
        Ok(words.map(|word| word.map_or(of_null, |it| Some(it.len() < 5))).collect())
    })
}

pub fn is_within(column: usize, range: RangeInclusive<i64>) -> Condition {
    let within = range.clone();
    let test = move |values: &ArrayRef| {
        Ok(BooleanArray::from_unary(&integers(values), |value| within.contains(&value)))
    };
    Condition { range: Some(range), ..condition(column, test) }
}

pub fn any_condition(shape: Shape, random: &mut Random) -> Condition {
    let time = random.random_range(0..=shape.batches_each * shape.rounds * shape.round_micros);
    let is_less = |columns: Vec<ArrayRef>, _| {
        Ok(Arc::new(lt(&integers(&columns[0]), &integers(&columns[1])).unwrap()) as ArrayRef)
    };
    let is_odd =
        |values: &ArrayRef| Ok(BooleanArray::from_unary(&integers(values), |it| it % 2 != 0));
    match random.random_range(0..11) {
        0 => is_short(TARIFF, [None, Some(true)][random.random_range(0..2)]),
        1 => is_short(STATE, [None, Some(true)][random.random_range(0..2)]),
        2 => is_within(TIME, time..=i64::MAX),
        3 => is_within(TIME, time / 2..=time),
        4 => is_within(WH, random.random_range(-300..3000)..=9000),
        5 => is_within(METER, 0..=random.random_range(0..40i64).pow(3) * 7919),
        6 => is_within(13, 0..=0),
        7 => condition(12, is_odd),
        8 => condition(WH, is_odd),
        9 => Condition::new(Expression::new(vec![2, WH], is_less)),
        _ => Condition::new(Expression::new(vec![12, METER], is_less)),
    }
}

pub fn passing(rows: RecordBatch, conditions: &[Condition]) -> RecordBatch {
    conditions.iter().fold(rows, |rows, Condition { test, .. }| {
        let columns = rows.project(test.columns()).unwrap().columns().to_vec();
        filter_record_batch(&rows, test.apply(columns, rows.num_rows()).unwrap().as_boolean())
            .unwrap()
    })
}

/// The rows as bytes, in order, so that two sets of them can be compared.
pub fn sorted(parts: &[Vec<ArrayRef>]) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for columns in parts {
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
        let rows = RowConverter::new(fields.collect()).unwrap().convert_columns(columns).unwrap();
        all.extend(rows.iter().map(|row| row.data().to_vec()));
    }
    all.sort_unstable();
    all
}

/// Every column of every slice. It checks the totals of each slice on the way.
pub fn read(tiles: Vec<Tile>, slice_rows: usize) -> Result<Vec<Vec<ArrayRef>>> {
    let mut parts = Vec::new();
    for mut tile in tiles {
        while !tile.is_finished() {
            let slice = tile.next_slice(slice_rows)?;
            let column = |at| slice.evaluate(&Expression::column(at))?.into_array();
            parts.push((0..COLUMNS).map(column).collect::<Result<_>>()?);
            for wanted in [Total::Sum, Total::Squares, Total::Bounds] {
                slice.totals(WH, wanted)?;
            }
        }
    }
    Ok(parts)
}

pub fn assert_totals(totals: &Totals, entry: usize, values: &[i64]) {
    assert_eq!(totals.counts[entry] as usize, values.len());
    let squares = values.iter().map(|&value| (value * value) as u128).sum();
    assert!(totals.sums.get(entry).is_none_or(|&sum| sum == values.iter().sum::<i64>()));
    assert!(totals.squares.get(entry).is_none_or(|&sum| sum == squares));
    if !values.is_empty() && !totals.least.is_empty() {
        assert_eq!(totals.least.get(entry), values.iter().min());
        assert_eq!(totals.greatest.get(entry), values.iter().max());
    }
}

pub fn check_totals(slice: &Slice, wanted: Total) {
    let Some(totals) = slice.totals(WH, wanted).unwrap() else { return };
    let all = integers(&slice.column(WH, None).unwrap());
    let mut values = all.iter();
    for (entry, &rows) in slice.entries().counts().iter().enumerate() {
        assert_totals(
            &totals,
            entry,
            &Vec::from_iter(values.by_ref().take(rows as usize).flatten()),
        );
    }
}

#[test]
fn a_scan_of_a_block_or_a_copy_gives_just_the_rows_that_pass() {
    for seed in 0..120 {
        let shape = Shape::any(seed);
        let batches = shape.batches(seed);
        let schema = batches[0].schema();
        let block =
            open(&write(&batches, [3000, 1 << 19][seed as usize % 2]).unwrap(), &batches[0]);
        let random = &mut Random::seed_from_u64(!seed);
        for count in [0, 1, 1, 2, 3] {
            let conditions = Vec::from_iter((0..count).map(|_| any_condition(shape, random)));
            let share = [1.0, 0.7][random.random_range(0..2)];
            let is_wanted = Vec::from_iter(batches.iter().map(|_| random.random_bool(share)));
            let slice_rows = [97, usize::MAX][random.random_range(0..2)];
            let wanted = batches.iter().zip(&is_wanted).filter(|it| *it.1).map(|it| it.0);
            let expected = passing(concat_batches(&schema, wanted).unwrap(), &conditions);
            let tiles = || Tile::all_of(&block, Some(&is_wanted), &conditions).unwrap();
            let found = sorted(&read(tiles(), slice_rows).unwrap());
            assert!(found == sorted(&[expected.columns().to_vec()]), "seed {seed}: {shape:?}");
            for mut tile in tiles() {
                let slice = tile.next_slice(slice_rows).unwrap();
                for wanted in [Total::Sum, Total::Squares, Total::Bounds] {
                    check_totals(&slice, wanted);
                }
            }

            let all = Vec::from_iter(0..COLUMNS);
            let copy = copy_of(&batches[0]).into();
            let copy = BlockReader::of_copy(copy, batches[0].num_rows(), &schema, &all).unwrap();
            let found = read(Tile::all_of(&copy, None, &conditions).unwrap(), slice_rows).unwrap();
            let expected = passing(batches[0].clone(), &conditions);
            assert!(sorted(&found) == sorted(&[expected.columns().to_vec()]), "seed {seed}");
        }
    }
}

#[test]
fn the_totals_of_a_tick_are_those_of_its_batch() {
    let batches = Shape { null_share: 0.1, ..Shape::STEADY }.batches(0);
    let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
    for wanted in [Total::Sum, Total::Squares, Total::Bounds] {
        let mut left = batches.iter().skip(7);
        for tile in Tile::all_of(&block, None, &[is_within(12, 7..=99)]).unwrap() {
            let totals = tile.whole_ticks().unwrap().unwrap().stored_totals(WH, wanted).unwrap();
            for (entry, rows) in (0..totals.counts.len()).zip(&mut left) {
                assert_totals(
                    &totals,
                    entry,
                    &Vec::from_iter(integers(rows.column(WH)).iter().flatten()),
                );
            }
        }
        assert!(left.next().is_none());
    }
}

#[test]
fn values_too_large_to_sum_have_bounds_and_no_sums() {
    let batches = Shape::STEADY.batches(0);
    let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
    let slice = Tile::all_of(&block, None, &[]).unwrap()[0].next_slice(usize::MAX).unwrap();
    assert!(slice.totals(COUNTER, Total::Bounds).unwrap().is_some());
    assert_eq!(slice.totals(COUNTER, Total::Sum), Ok(None));
    assert_eq!(slice.totals(VOLTS, Total::Sum), Ok(None));
}

#[test]
fn a_condition_fails_only_on_rows_that_meet_those_before_it() {
    let batches = Shape::STEADY.batches(0);
    let block = open(&write(&batches, 1 << 19).unwrap(), &batches[0]);
    let scan = |conditions: &[Condition]| read(Tile::all_of(&block, None, conditions)?, 5000);
    for column in [TARIFF, STATE] {
        let fails_if_long = condition(column, move |text| {
            let is_short = is_short(column, None).test.apply(vec![text.clone()], text.len())?;
            let is_short = is_short.as_boolean().clone();
            if is_short.false_count() > 0 { Err(Error::corrupt("too long")) } else { Ok(is_short) }
        });
        let expected = sorted(&scan(&[is_short(column, None)]).unwrap());
        assert!(
            sorted(&scan(&[is_short(column, None), fails_if_long.clone()]).unwrap()) == expected
        );
        assert_eq!(scan(&[fails_if_long]), Err(Error::corrupt("too long")));
    }
}

#[test]
fn a_long_value_that_many_rows_share_is_written_out_in_pieces_or_not_at_all() {
    let values: ArrayRef = Arc::new(StringArray::from(vec!["short".into(), "x".repeat(30_000)]));
    let count = 10_000;
    let shared = |long_rows| {
        let codes = (0..count).map(|row| u32::from(row < long_rows)).collect();
        Evaluated { values: values.clone(), codes: Codes::Each(codes), count }
    };
    assert_eq!(shared(count).into_array().map(drop).unwrap_err().code, Code::TooLarge);
    assert_eq!(shared(100).into_array().unwrap().len(), count);

    let mut rows = 0;
    for (entries, piece) in shared(count).pieces() {
        let piece = piece.unwrap();
        assert!(entries == (rows..rows + piece.len()) && piece.get_buffer_memory_size() < 8 << 20);
        rows = entries.end;
    }
    assert_eq!(rows, count);
}
