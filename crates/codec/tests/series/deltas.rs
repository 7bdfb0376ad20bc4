//! Batches come back as they went in, and cost little more than their news.

use std::sync::Arc;

use arrow::array::*;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};
use tallyfold_codec::{BatchRows, Decoded, DeltaStream, Labels, NumberedRows, Reader, digest};

use crate::{
    rows::{batch, homes, oddities},
    shapes::{End, Extra, Message, Order, Place, Shape, TIME, copy_of, in_turn, labels_in},
};

macro_rules! column {
    ($array:ty, $items:expr, $make:expr) => {
        Arc::new($items.iter().map($make).map(Some).collect::<$array>())
    };
}

fn ends(labels: Labels, rows: &RecordBatch) -> [End; 2] {
    [(); 2].map(|()| End::new(labels, rows.schema_ref()))
}

fn pass_all([sender, receiver]: &mut [End; 2], batches: &[RecordBatch]) -> f64 {
    let bytes: usize = batches.iter().map(|rows| sender.pass(receiver, rows)).sum();
    bytes as f64 / batches.iter().map(RecordBatch::num_rows).sum::<usize>() as f64
}

/// The bytes for each row of the last half of the batches, under labels found in the first half.
fn bytes_a_row(batches: &[RecordBatch]) -> f64 {
    let (first, last) = batches.split_at(batches.len() / 2);
    let time = first[0].schema().fields().iter().position(|it| it.data_type().is_temporal());
    let mut ends = ends(labels_in(first, time).unwrap(), &first[0]);
    pass_all(&mut ends, first);
    pass_all(&mut ends, last)
}

#[test]
fn meter_readings_keep_to_their_byte_budgets() {
    let plain = Shape::PLAIN;
    let topic = Shape { producers: 1, meters: 70_000, rounds: 6, ..plain };
    for (name, shape, budget) in [
        ("plain", plain, 1.08),
        ("small", Shape { meters: 200, producers: 10, ..plain }, 1.12),
        (
            "concentrated",
            Shape {
                meters: 50,
                producers: 20,
                order: Order::Concentrated(16),
                rounds: 64,
                ..plain
            },
            1.12,
        ),
        ("shuffled", Shape { meters: 200, producers: 10, order: Order::Shuffled, ..plain }, 2.1),
        (
            "corrected",
            Shape { meters: 200, producers: 10, corrections: (0.02, Place::Last), ..plain },
            1.19,
        ),
        ("exporting", Shape { extra: Some(Extra::Export), ..plain }, 1.36),
        ("floats", Shape { extra: Some(Extra::Float), ..plain }, 1.85),
        ("with a status", Shape { extra: Some(Extra::Status), ..plain }, 1.32),
        ("with a flag", Shape { extra: Some(Extra::Flag), ..plain }, 1.2),
        ("jittered", Shape { clock_micros: 1_000_000, ..plain }, 1.35),
        ("six decimals", Shape { scale: 1000, ..plain }, 1.08),
        ("oddities", Shape { oddities: 0.002, ..plain }, 1.16),
        ("wide", Shape { is_wide: true, ..plain }, 2.8),
        ("in steps", Shape { homes: &homes(), ..plain }, 0.7),
        ("topic", Shape { order: Order::Phased, clock_micros: 1000, ..topic }, 3.1),
        ("random topic", Shape { order: Order::Random, clock_micros: 1000, ..topic }, 3.62),
    ] {
        let bytes = bytes_a_row(&in_turn(&shape.batches()));
        assert!(bytes <= budget, "{name}: {bytes}");
    }
}

#[test]
fn a_correction_costs_little_more_than_its_series_its_time_and_its_values() {
    let plain = Shape::PLAIN;
    let topic = Shape {
        producers: 1,
        meters: 30_000,
        rounds: 6,
        order: Order::Random,
        clock_micros: 1000,
        ..plain
    };
    for (name, shape, corrections, budget) in [
        ("appended", plain, (0.02, Place::Last), 3.4),
        ("few", plain, (0.002, Place::Last), 3.6),
        ("many", plain, (0.2, Place::First), 3.4),
        ("among the others", plain, (0.02, Place::Beside), 3.0),
        ("with a register", Shape { is_wide: true, ..plain }, (0.02, Place::Last), 6.0),
        ("in a topic", topic, (0.02, Place::Last), 6.0),
    ] {
        let [without, with] =
            [shape, Shape { corrections, ..shape }].map(|it| bytes_a_row(&in_turn(&it.batches())));
        let bytes = with + (with - without) / corrections.0;
        assert!(bytes <= budget, "{name}: {bytes}");
    }
}

#[test]
fn counters_and_gauges_under_a_key_of_two_columns_cost_their_changes() {
    let mut random = Random::seed_from_u64(1);
    let series = |at| (at, random.random_range(0..1 << 40), random.random_range(-400..400));
    let mut series: Vec<(usize, i64, i32)> = (0..500).map(series).collect();
    let read = |_| {
        for (_, counter, tenths) in &mut series {
            *counter += random.random_range(0..256);
            *tenths += random.random_range(-1..=2);
        }
        batch([
            column!(Int64Array, series, |it| it.1),
            column!(Float64Array, series, |it| f64::from(it.2) / 10.0),
            column!(StringArray, series, |it| format!("host-{}", it.0 / 10 * 7919)),
            column!(StringArray, series, |it| format!("disk-{}", it.0 % 10)),
        ])
    };
    let bytes = bytes_a_row(&(0..12).map(read).collect::<Vec<_>>());
    assert!(bytes <= 1.3, "{bytes}");
}

#[test]
fn gauges_that_are_only_nearly_decimals_cost_little_more() {
    let mut random = Random::seed_from_u64(1);
    let mut gauges: Vec<(i64, i32)> =
        (0..500).map(|_| (random.random(), random.random_range(-400..400))).collect();
    let read = |_| {
        gauges.iter_mut().for_each(|(_, tenths)| *tenths += random.random_range(-1..=2));
        let degrees = |&(_, tenths): &(i64, i32)| match tenths {
            0 => Some(-0.0),
            390.. => None,
            _ => Some(f64::from(tenths) * 0.1),
        };
        let degrees = Arc::new(gauges.iter().map(degrees).collect::<Float64Array>());
        batch([column!(Int64Array, gauges, |it| it.0), degrees])
    };
    let bytes = bytes_a_row(&(0..12).map(read).collect::<Vec<_>>());
    assert!(bytes <= 1.5, "{bytes}");
}

#[test]
fn rows_that_never_recur_have_no_labels() {
    let mut random = Random::seed_from_u64(1);
    let mut requests = || {
        batch([
            column!(Int64Array, [(); 300], |_| random.random::<i64>()),
            column!(StringArray, [(); 300], |_| ["GET", "PUT", "POST"][random.random_range(0..3)]),
            column!(Int32Array, [(); 300], |_| 5000 / random.random_range(1..5000)),
        ])
    };
    assert_eq!(labels_in(&Vec::from_iter((0..200).map(|_| requests())), None), None);
}

#[test]
fn a_first_round_shows_no_series_and_a_third_of_the_second_does() {
    let batches = in_turn(&Shape { producers: 30, rounds: 2, ..Shape::PLAIN }.batches());
    assert_eq!(labels_in(&batches[..30], Some(TIME)), None);
    assert_eq!(labels_in(&batches[..45], Some(TIME)), Some(Labels(0b1111)));
}

#[test]
fn a_series_is_not_forgotten_while_others_report() {
    let producers = Shape { producers: 2, meters: 500, rounds: 200, ..Shape::PLAIN }.batches();
    let mut ends = ends(Labels(0b1111), &producers[0][0]);
    pass_all(&mut ends, &producers[0][..20]);
    pass_all(&mut ends, &producers[1]);
    assert!(pass_all(&mut ends, &producers[0][20..21]) < 1.15);
}

#[test]
fn a_new_stream_takes_over_the_predictions_of_another() {
    let batches = in_turn(&Shape { homes: &homes(), ..Shape::PLAIN }.batches());
    let bytes = [false, true].map(|inherits| {
        let mut ends = ends(Labels(0b1111), &batches[0]);
        pass_all(&mut ends, &batches[..60]);
        for end in &mut ends {
            let former = std::mem::replace(&mut end.stream, DeltaStream::within(End::LIMIT_BYTES));
            end.donor = inherits.then_some(former);
        }
        pass_all(&mut ends, &batches[60..66])
    });
    assert!(bytes[1] < 0.8 * bytes[0] && bytes[0] < 1.5, "{bytes:?}");
}

#[test]
fn a_receiver_that_lacks_a_page_asks_for_it_and_stays_in_the_stream() {
    let batches = in_turn(&Shape { rounds: 2, ..Shape::PLAIN }.batches());
    let [mut sender, mut receiver] = ends(Labels(0b1111), &batches[0]);
    let message = Message { page: None, ..sender.send(&copy_of(&batches[0])) };
    let Ok(Decoded::Lacking(names)) = receiver.receive(&message) else {
        panic!("it lacks nothing")
    };
    // It gets that page after another, so the two ends number their series differently.
    sender.pass(&mut receiver, &batches[1]);
    receiver.dictionary.add_page(&sender.dictionary.page(names[0]).unwrap().unwrap()).unwrap();
    pass_all(&mut [sender, receiver], &batches[2..]);
}

#[test]
fn a_dictionary_takes_only_as_many_new_series_as_it_may() {
    let batches = in_turn(&Shape { rounds: 2, ..Shape::PLAIN }.batches());
    let [mut sender, _] = ends(Labels(0b1111), &batches[0]);
    sender.send(&copy_of(&batches[0]));
    let takes = |(at, most_new): (usize, usize)| {
        NumberedRows::of(&copy_of(&batches[at]), &sender.schema, &mut sender.dictionary, most_new)
            .unwrap()
            .is_some()
    };
    assert_eq!([(0, 0), (1, 100), (3, 0), (3, 100)].map(takes), [true, false, false, true]);
}

#[test]
fn any_rows_come_back_under_any_labels() {
    let mut random = Random::seed_from_u64(1);
    for first in 0..=10 {
        for last in first..=10 {
            let batches: Vec<_> = (0..20).map(|_| oddities(&mut random)).collect();
            let mut ends = ends((first..last).collect(), &batches[0]);
            pass_all(&mut ends, &batches);
            pass_all(&mut ends, &batches);
        }
    }
}

#[test]
fn rows_from_before_a_column_was_added_share_a_stream_with_later_ones() {
    let mut random = Random::seed_from_u64(1);
    for labels in [Labels(0b11), Labels(0b10_0000_0010)] {
        let [mut sender, mut receiver] = ends(labels, &oddities(&mut random));
        for width in [4, 10, 4, 7, 10] {
            let rows = oddities(&mut random).project(&Vec::from_iter(0..width)).unwrap();
            sender.pass(&mut receiver, &rows);
        }
    }
}

#[test]
fn a_copy_has_the_digest_of_its_rows_less_the_empty_columns_at_their_end() {
    let mut random = Random::seed_from_u64(1);
    for _ in 0..500 {
        let (mut rows, least_width) = (oddities(&mut random), random.random_range(0..12));
        let found = BatchRows::of(&copy_of(&rows)).digest(rows.schema_ref(), least_width).unwrap();
        while rows.num_columns() > least_width
            && rows.columns().last().is_some_and(|it| it.null_count() == it.len())
        {
            rows.remove_column(rows.num_columns() - 1);
        }
        assert_eq!(found, digest(&rows));
    }
}

#[test]
fn damaged_deltas_and_pages_and_the_wrong_state_do_no_harm() {
    let mut random = Random::seed_from_u64(1);
    let small = Shape { producers: 2, meters: 100, rounds: 4, is_wide: true, ..Shape::PLAIN };
    let kinds = [
        (0..8).map(|_| oddities(&mut random)).collect(),
        in_turn(&small.batches()),
        in_turn(
            &Shape { order: Order::Random, producers: 1, meters: 5000, rounds: 2, ..Shape::PLAIN }
                .batches(),
        ),
        in_turn(&Shape { order: Order::Phased, clock_micros: 1000, ..small }.batches()),
    ];
    tallyfold_mutate::for_cases(1000, 64 << 20, |mut mutator| {
        let batches = mutator.pick(&kinds);
        let [mut sender, mut receiver] = ends((0..mutator.below(5)).collect(), &batches[0]);
        let sound = mutator.below(batches.len());
        for (turn, rows) in batches.iter().enumerate() {
            let mut message = sender.send(&copy_of(rows));
            match mutator.below(3) {
                _ if turn < sound => {}
                0 => message.coded = mutator.bytes(&message.coded),
                1 => message.page = message.page.map(|page| mutator.bytes(&page)),
                _ => message = sender.send(&copy_of(rows)),
            }
            match receiver.receive(&message) {
                Ok(Decoded::Copy(copy)) => drop(
                    BatchRows::Copy(Reader::with_limit(&copy, 1 << 24))
                        .digest(rows.schema_ref(), 0),
                ),
                Ok(Decoded::Lacking(_)) => {}
                Err(_) => return,
            }
        }
    });
}

#[test]
fn a_large_dictionary_whose_labels_grow_wider_still_gives_them_back() {
    let batch_of = |meters: std::ops::Range<i64>| {
        let meters = Vec::from_iter(meters);
        let columns: [(_, ArrayRef); 3] = [
            ("meter", column!(Int64Array, meters, |&it| it)),
            ("district", column!(StringArray, meters, |it| format!("d{}", it / 10_000))),
            ("reading", column!(Int64Array, meters, |it| it % 251)),
        ];
        RecordBatch::try_from_iter(columns).unwrap()
    };
    let batches = [0..20_000, 20_000..40_000, 1 << 30..(1 << 30) + 100, 0..40_000].map(batch_of);
    pass_all(&mut ends(Labels(0b11), &batches[0]), &batches);
}
