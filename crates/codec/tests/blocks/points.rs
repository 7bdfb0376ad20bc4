//! A point read gives what was written, reads little, and notices damage.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    compute::cast,
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type},
};
use bytes::Bytes;
use tallyfold_codec::{
    Block, BlockGuide, BlockReader, CopyPoints, PointReader, Storage, Tile, Value,
};
use tallyfold_model::{Error, Result};

use crate::readings::*;

/// A row's batch and its values, as text.
type Row = (usize, Vec<String>);

fn expected(batches: &[RecordBatch]) -> Vec<Row> {
    let mut all = Vec::new();
    for (place, batch) in batches.iter().enumerate() {
        let columns = batch.columns().iter().map(|column| match column.data_type() {
            DataType::Utf8 | DataType::Float64 | DataType::Decimal128(..) => column.clone(),
            _ => cast(column, &DataType::Int64).unwrap(),
        });
        let columns = Vec::from_iter(columns);
        for row in 0..batch.num_rows() {
            let values = columns.iter().map(|column| match column.data_type() {
                _ if column.is_null(row) => Value::Null,
                DataType::Utf8 => Value::Text(column.as_string::<i32>().value(row)),
                DataType::Int64 => {
                    Value::Number(column.as_primitive::<Int64Type>().value(row).into())
                }
                DataType::Float64 => {
                    Value::Number(column.as_primitive::<Float64Type>().value(row).to_bits().into())
                }
                _ => Value::Number(column.as_primitive::<Decimal128Type>().value(row)),
            });
            all.push((place, values.map(|value| format!("{value:?}")).collect()));
        }
    }
    all
}

fn reader_of(block: &Block) -> Result<Arc<BlockReader>> {
    BlockReader::untyped(&block.head, Arc::new(block.body.clone()))
}

/// The rows with some times, as point reads give them.
fn found(block: &Block, times: Range<i64>) -> Vec<Row> {
    let (open, opened) = (|| reader_of(block), reader_of(block).unwrap());
    let guide = BlockGuide::of(&opened, None, None).unwrap().unwrap();
    let (reader, mut points) = (PointReader::new(&guide, &block.body, &open), Vec::new());
    for series in 0..Tile::all_of(&opened, None, &[]).unwrap()[0].series_in_block() {
        reader.find(series, Some((TIME, times.start..=times.end - 1)), &mut points).unwrap();
    }
    let values =
        |point| (0..COLUMNS).map(|at| format!("{:?}", reader.value(point, at).unwrap())).collect();
    let mut rows = Vec::from_iter(points.iter().map(|point| (point.batch, values(point))));
    rows.sort();
    rows
}

fn check(batches: &[RecordBatch], tile_rows: usize) {
    let (block, mut rows) = (write(batches, tile_rows).unwrap(), expected(batches));
    rows.sort();
    assert!(found(&block, i64::MIN..i64::MAX) == rows);
    let times = cast(batches[batches.len() / 2].column(TIME), &DataType::Int64).unwrap();
    let time = times.as_primitive::<Int64Type>().value(0);
    rows.retain(|(_, values)| values[TIME] == format!("{:?}", Value::Number(time.into())));
    assert!(found(&block, time..time + 1) == rows);
}

#[test]
fn every_row_of_any_block_is_found_with_its_values() {
    for seed in 0..60 {
        println!("seed {seed}");
        check(&Shape::any(seed).batches(seed), [300, 1 << 19][seed as usize % 2]);
    }
    check(&Shape::STEADY.batches(0), 1 << 19);
}

#[test]
fn so_is_each_row_of_a_run_that_has_a_unit_or_widths_of_its_own() {
    let batches = Shape { meters_each: 40, round_micros: 1, ..Shape::STEADY }.batches(0);
    for (unit, has_peaks) in [(10, false), (1, true), (25, true)] {
        let changed = batches.iter().enumerate().map(|(round, batch)| {
            let mut columns = batch.columns().to_vec();
            let level = if has_peaks && round % 50 == 7 { 4000 } else { 1 };
            let wh = columns[WH].as_primitive::<Decimal128Type>();
            let wh = wh.unary::<_, Decimal128Type>(|it| it.rem_euclid(61) * level * unit);
            columns[WH] = Arc::new(wh.with_precision_and_scale(12, 2).unwrap());
            RecordBatch::try_new(batch.schema(), columns).unwrap()
        });
        check(&Vec::from_iter(changed), 1 << 19);
    }
}

#[test]
fn many_rows_with_times_of_their_own_are_left_to_a_scan() {
    for (has_own_times, has_guide) in [(false, true), (true, false)] {
        let block =
            write(&Shape { has_own_times, round_micros: 1, ..Shape::STEADY }.batches(0), 1 << 19)
                .unwrap();
        let guide = BlockGuide::of(&reader_of(&block).unwrap(), None, Some(TIME)).unwrap();
        assert_eq!(guide.is_some(), has_guide);
    }
}

#[test]
fn a_topics_times_are_kept_in_a_few_bytes_with_those_of_its_corrections() {
    let shape = Shape { meters_each: 2000, batches_each: 25, has_own_times: true, ..Shape::STEADY };
    let batches = Shape { order: Order::Shuffled, round_micros: HOUR / 100, ..shape }.batches(0);
    let batches = Vec::from_iter(batches.into_iter().map(|batch| {
        let mut columns = batch.columns().to_vec();
        let times = cast(&columns[TIME], &DataType::Int64).unwrap();
        let times = times.as_primitive::<Int64Type>().unary::<_, Int64Type>(|it| {
            it / 1000 * 1000 - if it % 50 == 0 { it % 7 * HOUR } else { 0 }
        });
        columns[TIME] = cast(&times, columns[TIME].data_type()).unwrap();
        RecordBatch::try_new(batch.schema(), columns).unwrap()
    }));
    check(&batches, 1 << 19);
    let block = reader_of(&write(&batches, 1 << 19).unwrap()).unwrap();
    let bytes = BlockGuide::of(&block, None, Some(TIME)).unwrap().unwrap().heap_bytes();
    assert!(bytes < 4 * 50_000, "{bytes}");
}

#[test]
fn a_copy_gives_each_value_and_null_for_a_later_column() {
    for seed in 0..20 {
        let batch = Shape::any(seed).batches(seed).pop().unwrap();
        let copy = copy_of(&batch);
        let points = CopyPoints::of(&copy).unwrap();
        for (row, (_, values)) in expected(&[batch]).into_iter().enumerate() {
            let found = (0..COLUMNS).map(|at| format!("{:?}", points.value(at, row).unwrap()));
            assert_eq!(Vec::from_iter(found), values);
            assert_eq!(points.value(COLUMNS, row), Ok(Value::Null));
        }
    }
}

/// A body that counts what is read of it.
struct Counted(Bytes, AtomicUsize);

impl Storage for Counted {
    fn read(&self, range: Range<usize>) -> Option<Bytes> {
        self.1.fetch_add(range.len(), Relaxed);
        self.0.read(range)
    }

    fn report_damage(&self, is_essential: bool) -> Error {
        self.0.report_damage(is_essential)
    }
}

#[test]
fn a_measure_takes_one_small_read_and_no_flaw_changes_it() {
    let block = write(&Shape::STEADY.batches(0), 1 << 19).unwrap();
    let guide = BlockGuide::of(&reader_of(&block).unwrap(), None, None).unwrap().unwrap();
    let measures = |body: &Counted| {
        let each = (0..300).map(|series| {
            let open = || panic!("no column is decoded whole");
            let (reader, mut points) = (PointReader::new(&guide, body, &open), Vec::new());
            reader.find(series, None, &mut points).unwrap();
            reader.value(&points[series % points.len()], WH).map(|value| format!("{value:?}"))
        });
        Vec::from_iter(each)
    };
    let body = Counted(block.body.clone(), 0.into());
    let sound = measures(&body);
    assert!(sound.iter().all(Result::is_ok) && body.1.into_inner() < 300 * 1100);

    let flawed =
        Vec::from_iter((0..).zip(&block.body).map(|(at, it)| it ^ u8::from(at % 5000 == 0)));
    let flawed = measures(&Counted(flawed.into(), 0.into()));
    assert!(flawed.iter().any(Result::is_err));
    assert!(flawed.iter().zip(&sound).all(|(flawed, sound)| flawed.is_err() || flawed == sound));
}
