//! What the writer makes of batches, and that they come back.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use tallyfold_codec::{Block, BlockReader, Expression, Level, Tile, Total};

use crate::readings::*;

fn tiles(batches: &[RecordBatch]) -> Vec<Tile> {
    Tile::all_of(&open(&write(batches, 1 << 19).unwrap(), &batches[0]), None, &[]).unwrap()
}

fn levels(shape: Shape) -> [Level; 4] {
    let tile = tiles(&shape.batches(0)).remove(0);
    [METER, TARIFF, TIME, WH].map(|column| tile.level(&Expression::column(column)))
}

#[test]
fn any_batches_come_back_as_they_were_sent() {
    for seed in 0..150 {
        let batches = Shape::any(seed).batches(seed);
        let block = write(&batches, [50, 3000, 1 << 19][seed as usize % 3]).unwrap();
        let reader = BlockReader::untyped(&block.head, Arc::new(block.body)).unwrap();
        let chosen = Vec::from_iter((0..batches.len()).rev().step_by(1 + seed as usize % 4));
        let mut space = capacity_for(chosen.iter().map(|&at| &batches[at]));
        reader.restore(&Vec::from_iter(chosen.iter().copied().zip(0..)), &mut space).unwrap();
        for (at, &from) in chosen.iter().enumerate() {
            assert!(space.copy(at).unwrap() == copy_of(&batches[from]), "{:?}", Shape::any(seed));
        }
    }
}

#[test]
fn batches_from_blocks_of_any_shape_and_from_copies_make_one_block() {
    for seed in 0..60 {
        let sources = [seed, seed, seed + 1, seed].map(|shape| Shape::any(shape).batches(seed));
        let all = sources.concat();
        let mut space = capacity_for(&all);
        let mut first = 0;
        for (nth, batches) in (seed..).zip(&sources) {
            let pairs = Vec::from_iter((0..batches.len()).zip(first..));
            first += batches.len();
            if nth % 5 == 0 {
                pairs
                    .iter()
                    .for_each(|&(_, at)| space.fill_from_copy(at, &copy_of(&all[at])).unwrap());
                continue;
            }
            let block = write(batches, 3000).unwrap();
            let reader = BlockReader::untyped(&block.head, Arc::new(block.body)).unwrap();
            pairs.chunks(7).for_each(|some| reader.restore(some, &mut space).unwrap());
        }
        assert!(
            (0..all.len()).all(|at| space.copy(at).unwrap() == copy_of(&all[at])),
            "seed {seed}"
        );
        let block = Block::write(&space, 1 << 19).unwrap();
        let mut back = capacity_for(&all);
        let reader = BlockReader::untyped(&block.head, Arc::new(block.body)).unwrap();
        reader.restore(&Vec::from_iter((0..all.len()).zip(0..)), &mut back).unwrap();
        assert!(
            (0..all.len()).all(|at| back.copy(at).unwrap() == copy_of(&all[at])),
            "seed {seed}"
        );
    }
}

#[test]
fn series_are_found_in_any_order_and_through_churn_and_nulls() {
    use Level::{Row, Series, Tick};
    let steady = Shape::STEADY;
    for shape in [
        steady,
        Shape { order: Order::Shuffled, ..steady },
        Shape { order: Order::ByMeter, rounds: 24, batches_each: 4, ..steady },
        Shape { has_churn: true, late_share: 0.05, null_share: 0.1, ..steady },
        Shape { producers: 5, meters_each: 40, ..steady },
        Shape { missing_share: 0.6, ..steady },
    ] {
        assert_eq!(levels(shape), [Series, Series, Tick, Row], "{shape:?}");
    }
    assert_eq!(levels(Shape { has_own_times: true, ..steady }), [Series, Series, Row, Row]);
}

#[test]
fn visitors_are_not_series() {
    let log = Shape { order: Order::Drawn, has_own_times: true, ..Shape::STEADY };
    assert_eq!(levels(log), [Level::Row; 4]);
}

#[test]
fn each_busy_hour_is_a_tile_with_totals_and_late_batches_share_one() {
    let batches = Shape { late_share: 0.05, ..Shape::STEADY }.batches(1);
    let hour = Expression::new(vec![TIME], |times, _| {
        let hours = arrow::compute::cast(&times[0], &arrow::datatypes::DataType::Int64).unwrap();
        Ok(arrow::compute::kernels::numeric::div(
            &hours,
            &arrow::array::Int64Array::new_scalar(HOUR),
        )
        .unwrap())
    });
    let describe = |tile: &Tile| {
        (tile.only_value(&hour).is_some(), tile.has_stored_totals(WH, Total::Squares))
    };
    let described = Vec::from_iter(tiles(&batches).iter().map(describe));
    assert_eq!(described, [(false, false), (true, true), (true, true)]);
}

#[test]
fn a_reading_takes_little_more_than_its_bits() {
    let batches = Shape::STEADY.batches(0);
    let narrow = batches.iter().map(|rows| rows.project(&[0, 1, 2, 3, 4, 5, TIME, WH]).unwrap());
    let block = write(&Vec::from_iter(narrow), 1 << 19).unwrap();
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    let each = (block.head.len() + block.body.len()) as f64 / rows as f64;
    assert!(each < 2.1, "{each} bytes for 13 bits");
}

#[test]
fn batches_that_are_unlike_or_huge_are_refused() {
    let rows = Shape::STEADY.batches(0).remove(0);
    for other in [vec![0], Vec::from_iter((0..COLUMNS).rev())] {
        assert!(write(&[rows.clone(), rows.project(&other).unwrap()], 99).is_err());
    }
    assert!(capacity_for([&rows]).fill_from_copy(0, &copy_of(&rows.slice(0, 9))).is_err());
    let words = (0..65).map(|number| format!("{number}{}", "x".repeat(1 << 20)));
    let text: ArrayRef = Arc::new(StringArray::from_iter_values(words));
    assert!(write(&[RecordBatch::try_from_iter([("", text)]).unwrap()], 99).is_err());
}

#[test]
fn a_long_text_that_repeats_is_not_spelled_out_for_many_rows_at_once() {
    const TEXT_BYTES: usize = 20_000;
    let meters: ArrayRef = Arc::new(Int64Array::from_iter_values(0..100));
    // The text belongs to the meter, or else to the reading.
    for (drift, level) in [(0, Level::Series), (1, Level::Row)] {
        let batch = |round: usize| {
            let word = |meter: usize| (meter + drift * round * meter.pow(3) / 7) % 10;
            let texts = (0..100).map(|meter| word(meter).to_string().repeat(TEXT_BYTES));
            let texts: ArrayRef = Arc::new(StringArray::from_iter_values(texts));
            RecordBatch::try_from_iter([("meter", meters.clone()), ("text", texts)]).unwrap()
        };
        let batches = Vec::from_iter((0..40).map(batch));
        let block = write(&batches, 1 << 19).unwrap();
        let largest_slice_bytes = |wanted: &[usize]| {
            let body = Arc::new(block.body.clone());
            let reader = BlockReader::new(&block.head, body, batches[0].schema_ref(), wanted);
            let mut tile = Tile::all_of(&reader.unwrap(), None, &[]).unwrap().remove(0);
            assert_eq!(tile.level(&Expression::column(1)), level);
            tile.next_slice(usize::MAX).unwrap().rows() * TEXT_BYTES
        };
        assert!(largest_slice_bytes(&[0, 1]) <= 16 << 20);
        let tile_bytes = largest_slice_bytes(&[0]);
        assert!(tile_bytes > 16 << 20, "a scan that does not want the text is not held back");
        assert!(level == Level::Series || tile_bytes <= 32 << 20);
    }
}

#[test]
fn the_lines_of_an_order_are_not_a_series_unless_it_comes_back() {
    for (orders, level) in [(i64::MAX, Level::Row), (5000, Level::Series)] {
        let batch = |serial: i64| {
            let lines = serial * 1500..(serial + 1) * 1500;
            let order = lines.clone().map(|line| line / 3 % orders);
            let customer = order.clone().map(|order| order.pow(3) % 9_973 * 1000);
            let columns = [
                Int64Array::from_iter_values(order),
                Int64Array::from_iter_values(customer),
                Int64Array::from_iter_values(lines.map(|line| line.pow(3) % 997)),
            ];
            RecordBatch::try_from_iter(columns.map(|it| ("", Arc::new(it) as ArrayRef))).unwrap()
        };
        let tile = tiles(&Vec::from_iter((0..40).map(batch))).remove(0);
        assert_eq!([0, 1].map(|column| tile.level(&Expression::column(column))), [level; 2]);
    }
}

#[test]
fn a_few_rows_of_other_times_lie_in_a_tile_of_their_own() {
    let batch = |round: i64| {
        let corrections = (1..4).map(|nth| (round * nth % 100, round - 7 * nth));
        let rows = Vec::from_iter(corrections.chain((0..100).map(|meter| (meter, round))));
        let columns: [ArrayRef; 3] = [
            Arc::new(Int64Array::from_iter_values(
                rows.iter().map(|(meter, _)| meter * meter * 7919),
            )),
            Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.1))),
            Arc::new(Int64Array::from_iter_values(
                rows.iter().map(|row| (row.0 + 3) * round % 997),
            )),
        ];
        RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
    };
    let tiles = tiles(&Vec::from_iter((100..150).map(batch)));
    assert_eq!(Vec::from_iter(tiles.iter().map(Tile::rows)), [5000, 150]);
}
