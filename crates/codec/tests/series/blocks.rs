//! Blocks find the series of a topic, and the unit of each series.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, RecordBatch},
    datatypes::{Decimal128Type, Int64Type, TimestampMicrosecondType},
};
use tallyfold_codec::{
    BatchRows, Block, BlockReader, Condition, Expression, Layout, Level, Tile, digest,
};

use crate::{
    rows::homes,
    shapes::{Order, Shape, TIME, block_of, filled, space_for},
};

const REGISTER: usize = 8;
const TOPIC: Shape = Shape {
    producers: 1,
    meters: 20_000,
    rounds: 10,
    order: Order::Phased,
    clock_micros: 1000,
    ..Shape::PLAIN
};

fn tiles(block: &Block, rows: &RecordBatch) -> Vec<Tile> {
    let body = Arc::new(block.body.clone());
    Tile::all_of(&BlockReader::new(&block.head, body, rows.schema_ref(), &[]).unwrap(), None, &[])
        .unwrap()
}

/// Each row's meter, time and energy.
fn triples([meters, times, energies]: [arrow::array::ArrayRef; 3]) -> Vec<(i64, i64, i128)> {
    let meters = meters.as_primitive::<Int64Type>().values().iter();
    let times = times.as_primitive::<TimestampMicrosecondType>().values();
    let rows = meters.zip(times).zip(energies.as_primitive::<Decimal128Type>().values());
    rows.map(|((&meter, &time), &energy)| (meter, time, energy)).collect()
}

#[test]
fn real_shapes_make_tiles_of_series_and_come_back_as_they_were_sent() {
    let small = Shape { producers: 1, meters: 500, rounds: 96, ..Shape::PLAIN };
    let burst = |home: i64| {
        (0..500).map(move |at| 10 * (home + at * at % 7) + if at % 96 == home { 1500 } else { 0 })
    };
    let bursts = Vec::from_iter((0..90).map(|home| burst(home).collect()));
    for (name, shape, budget) in [
        ("topic", TOPIC, 4.9),
        ("random topic", Shape { order: Order::Random, ..TOPIC }, 4.9),
        ("in whole seconds", Shape { clock_micros: 1_000_000, ..TOPIC }, 4.2),
        ("in whole rounds", Shape { clock_micros: 0, ..TOPIC }, 3.9),
        ("with oddities", Shape { oddities: 0.002, ..TOPIC }, 5.1),
        ("six decimals", Shape { scale: 1000, ..small }, 1.45),
        ("in steps", Shape { homes: &homes(), ..small }, 1.15),
        ("in bursts", Shape { homes: &bursts, rounds: 192, ..small }, 0.75),
    ] {
        let batches = shape.batches().concat();
        let block = block_of(&batches);
        let bytes = block.body.len() as f64
            / batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64;
        assert!(bytes <= budget, "{name}: {bytes}");

        let reader = BlockReader::untyped(&block.head, Arc::new(block.body.clone())).unwrap();
        assert!(reader.read_back(&mut space_for(&batches)).unwrap());
        let some = Vec::from_iter(batches.iter().step_by(3).cloned());
        let mut back = space_for(&some);
        reader.restore(&Vec::from_iter((0..some.len()).map(|at| (3 * at, at))), &mut back).unwrap();
        for (at, rows) in some.iter().enumerate() {
            let found = BatchRows::Among(&back, at).digest(rows.schema_ref(), usize::MAX);
            assert_eq!(found, Ok(digest(rows)), "{name}");
        }

        let (columns, mut scanned) = ([0, TIME, TIME + 1], Vec::new());
        for mut tile in tiles(&block, &batches[0]) {
            assert_eq!(tile.level(&Expression::column(0)), Level::Series, "{name}");
            while !tile.is_finished() {
                let slice = tile.next_slice(7777).unwrap();
                let column =
                    |at| slice.evaluate(&Expression::column(at)).unwrap().into_array().unwrap();
                scanned.extend(triples(columns.map(column)));
            }
        }
        let mut sent = Vec::from_iter(
            batches.iter().flat_map(|it| triples(columns.map(|at| it.column(at).clone()))),
        );
        sent.sort_unstable();
        scanned.sort_unstable();
        assert!(sent == scanned, "{name}");
    }
}

#[test]
fn a_block_that_begins_with_one_meters_day_still_has_a_time_for_each_tick() {
    let day = Shape { producers: 1, rounds: 12, order: Order::Concentrated(12), ..Shape::PLAIN };
    let batches = [Shape { meters: 1, ..day }, day].map(|shape| shape.batches().concat()).concat();
    for tile in tiles(&block_of(&batches), &batches[0]) {
        assert_eq!(tile.level(&Expression::column(TIME)), Level::Tick);
    }
}

#[test]
fn a_few_meters_of_a_topic_have_the_rows_that_a_scan_of_all_finds() {
    let shape = Shape { order: Order::Random, clock_micros: 0, rounds: 24, ..TOPIC };
    let batches = shape.batches().concat();
    // Each tile then lacks most of the block's meters.
    let layout = Layout { series_key: vec![0], time_column: Some(TIME), ..Layout::guessed(30_000) };
    let block = Block::laid_out(&filled(&batches), &layout).unwrap();
    let meters = batches[0].column(0).as_primitive::<Int64Type>().values();
    let scan = |is_wanted: Option<&[bool]>, conditions: &[Condition]| {
        let body = Arc::new(block.body.clone());
        let reader = BlockReader::new(&block.head, body, batches[0].schema_ref(), &[]).unwrap();
        let mut found = Vec::new();
        for mut tile in Tile::all_of(&reader, is_wanted, conditions).unwrap() {
            while !tile.is_finished() {
                let slice = tile.next_slice(usize::MAX).unwrap();
                let column = |at| slice.column(at, None).unwrap();
                found.extend(triples([0, TIME, TIME + 1].map(column)));
            }
        }
        found
    };
    let some_batches = Vec::from_iter((0..batches.len()).map(|at| at % 3 > 0));
    for is_wanted in [None, Some(&some_batches[..])] {
        let all = scan(is_wanted, &[]);
        for few in [1, 7, 60].map(|count| meters[..count].to_vec()) {
            let due = Vec::from_iter(all.iter().copied().filter(|it| few.contains(&it.0)));
            let is_named = move |columns: Vec<ArrayRef>, _| {
                let meters = columns[0].as_primitive::<Int64Type>();
                Ok(Arc::new(BooleanArray::from_unary(meters, |it| few.contains(&it))) as ArrayRef)
            };
            assert_eq!(scan(is_wanted, &[Condition::new(Expression::new(vec![0], is_named))]), due);
        }
    }
}

#[test]
fn a_declared_key_gives_a_wide_topic_its_series_and_only_attributes_join_it() {
    let shape = Shape { order: Order::Random, clock_micros: 0, is_wide: true, rounds: 24, ..TOPIC };
    // Among registers, a meter without attributes saves too little to be guessed.
    let batches = shape.batches().concat().into_iter();
    let batches = Vec::from_iter(batches.map(|rows| {
        let mut columns = rows.columns().to_vec();
        columns[1..4].fill(rows.column(REGISTER).clone());
        let names = (0..columns.len()).map(|at| at.to_string());
        RecordBatch::try_from_iter(names.zip(columns)).unwrap()
    }));
    let levels = |batches: &[RecordBatch], series_key: Vec<usize>| {
        let layout = Layout { series_key, time_column: Some(TIME), ..Layout::guessed(1 << 19) };
        let block = Block::laid_out(&filled(batches), &layout).unwrap();
        let reader = BlockReader::untyped(&block.head, Arc::new(block.body.clone())).unwrap();
        let mut back = space_for(batches);
        assert!(reader.read_back(&mut back).unwrap());
        for (at, rows) in batches.iter().enumerate() {
            let found = BatchRows::Among(&back, at).digest(rows.schema_ref(), usize::MAX);
            assert_eq!(found, Ok(digest(rows)));
        }
        let tile = tiles(&block, &batches[0]).remove(0);
        Vec::from_iter((0..batches[0].num_columns()).map(|at| tile.level(&Expression::column(at))))
    };
    assert_eq!(levels(&batches, Vec::new())[0], Level::Row);
    assert_eq!(levels(&batches, vec![0])[0], Level::Series);

    let batches = shape.batches().concat();
    for key in [vec![0], vec![1, 0]] {
        let levels = levels(&batches, key);
        assert_eq!(levels[..=TIME], [[Level::Series; 4].as_slice(), &[Level::Tick]].concat());
        assert!(levels[TIME + 1..].iter().all(|level| *level == Level::Row), "{levels:?}");
    }
}
