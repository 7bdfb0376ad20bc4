//! A producer's batches come back as they went in, and cost little more than their news.

use std::sync::Arc;

use arrow::array::*;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random, seq::SliceRandom};
use rand_distr::LogNormal;
use tallyfold_codec::{DeltaContext, Labels, Reader, Writer, digest};

fn batch<const N: usize>(columns: [ArrayRef; N]) -> RecordBatch {
    let named = columns.into_iter().enumerate().map(|(at, it)| (at.to_string(), it, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

macro_rules! column {
    ($array:ty, $items:expr, $make:expr) => {
        Arc::new($items.iter().map($make).map(Some).collect::<$array>())
    };
}

/// Batches of a meter's id, district, feeder and tariff, the time, and a lognormal reading.
fn readings(meters: usize, batches: i64, is_shuffled: bool) -> Vec<RecordBatch> {
    let mut random = Random::seed_from_u64(1);
    let [level, noise] = [(5.5, 0.6), (0.0, 0.5)].map(|(m, s)| LogNormal::new(m, s).unwrap());
    let meter = |place| (place, random.random_range(1..40_000_000), random.sample(level));
    let meters: Vec<(usize, i64, f64)> = (0..meters).map(meter).collect();
    let read = |turn| {
        let mut rows: Vec<_> = meters.iter().filter(|_| random.random_bool(0.98)).collect();
        if is_shuffled {
            rows.shuffle(&mut random);
        }
        let mut wh = |level: f64| {
            (level * random.sample(noise)) as i128 * i128::from(random.random_bool(0.97))
        };
        batch([
            column!(Int64Array, rows, |row| row.1),
            column!(StringArray, rows, |_| "d07"),
            column!(Int32Array, rows, |row| 7000 + row.0 as i32 / 8),
            column!(StringArray, rows, |row| ["day", "night", "solar", "business", "social"]
                [row.1 as usize % 5]),
            column!(TimestampMicrosecondArray, rows, |_| (1_800_000_000 + 20 * turn) * 1_000_000),
            column!(Decimal128Array, rows, |row| wh(row.2)),
        ])
    };
    (0..batches).map(read).collect()
}

/// Sends the batches from a writer to a reader, and gives the bytes of each.
fn send(labels: impl Fn(usize) -> Labels, batches: &[RecordBatch]) -> Vec<usize> {
    let mut context = DeltaContext::default();
    let send = |(turn, rows): (usize, &RecordBatch)| {
        let (coded, next) = context.encode(labels(turn), rows).unwrap();
        let (back, same) = context.decode(rows.schema_ref(), &coded).unwrap();
        assert_eq!(digest(&back), digest(rows));
        assert_eq!(same, next);
        context = next;
        coded.len()
    };
    batches.iter().enumerate().map(send).collect()
}

/// The bytes for each row of the last half of the batches, under labels found from the first two.
fn bytes_a_row(batches: &[RecordBatch]) -> f64 {
    let labels = Labels::find(None, &batches[0], &batches[1]).unwrap().unwrap();
    let half = batches.len() / 2;
    let rows: usize = batches[half..].iter().map(RecordBatch::num_rows).sum();
    let bytes: usize = send(|_| labels, batches)[half..].iter().sum();
    bytes as f64 / rows as f64
}

#[test]
fn meter_readings_keep_to_their_byte_budgets() {
    assert!(bytes_a_row(&readings(200, 20, false)) <= 1.32);
    assert!(bytes_a_row(&readings(2000, 20, false)) <= 1.19);
    assert!(bytes_a_row(&readings(200, 20, true)) <= 2.5);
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
    assert!(bytes_a_row(&(0..6).map(read).collect::<Vec<_>>()) <= 1.3);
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
    let bytes = bytes_a_row(&(0..6).map(read).collect::<Vec<_>>());
    assert!(bytes <= 1.5, "{bytes}");
}

#[test]
fn rows_that_never_recur_have_no_labels() {
    let mut random = Random::seed_from_u64(1);
    let mut events = || batch([column!(Int64Array, [(); 300], |_| random.random::<i64>())]);
    let (earlier, later) = (events(), events());
    let guess = Labels::guess(earlier.schema_ref());
    assert_eq!(Labels::find(Some(guess), &earlier, &later).unwrap(), None);
}

/// Columns of every type, with NULLs, repeats and the ends of their ranges.
fn oddities(random: &mut Random) -> RecordBatch {
    let (rows, bits) = (random.random_range(1..150), random.random_range(1..64));
    let mut draw = || -> Vec<Option<i64>> {
        let (nulls, style) =
            ([0.0, 0.2, 1.0][random.random_range(0..5) % 3], random.random_range(0..4));
        let value = |_| {
            let value = match style {
                0 => random.random_range(0..3),
                1 => [i64::MIN, i64::MAX, 0, 1][random.random_range(0..4)],
                2 => random.random::<i64>() >> bits,
                _ => (random.random::<u64>() >> bits >> random.random_range(0..8)) as i64,
            };
            (!random.random_bool(nulls)).then_some(value)
        };
        (0..rows).map(value).collect()
    };
    macro_rules! drawn {
        ($array:ty, $make:expr) => {
            Arc::new(draw().into_iter().map(|it| it.map($make)).collect::<$array>())
        };
    }
    batch([
        drawn!(BooleanArray, |v| v % 2 == 0),
        drawn!(Int32Array, |v| v as i32),
        drawn!(Int64Array, |v| v),
        drawn!(StringArray, |v| "é".repeat(v as usize % 4)),
        drawn!(Decimal128Array, i128::from),
        drawn!(Decimal128Array, |v| i128::from(v) << 3),
        drawn!(Float64Array, |v| v as f64 / 100.0),
        drawn!(Float64Array, |v| f64::from_bits(v as u64)),
        drawn!(Date32Array, |v| v as i32),
        drawn!(TimestampMicrosecondArray, |v| v),
    ])
}

/// Labels that are the columns from `first` to `last` of the oddities.
fn labels_of(first: usize, last: usize) -> Labels {
    use arrow::datatypes::{DataType, Field, Schema};
    let kind = |at| if (first..=last).contains(&at) { DataType::Utf8 } else { DataType::Float64 };
    Labels::guess(&Schema::new(
        (0..10).map(|at| Field::new("", kind(at), true)).collect::<Vec<_>>(),
    ))
}

#[test]
fn any_rows_come_back_under_any_labels() {
    let mut random = Random::seed_from_u64(1);
    for first in 0..=10 {
        for last in first..=10 {
            let batches: Vec<_> = (0..20).map(|_| oddities(&mut random)).collect();
            send(|turn| if turn < 16 { labels_of(first, last) } else { labels_of(0, 0) }, &batches);
        }
    }
}

#[test]
fn damaged_bytes_and_the_wrong_context_do_no_harm() {
    let mut random = Random::seed_from_u64(1);
    let kinds = [(0..8).map(|_| oddities(&mut random)).collect(), readings(100, 8, false)];
    tallyfold_mutate::for_cases(300, 64 << 20, |mut mutator| {
        let (batches, labels) = (mutator.pick(&kinds), labels_of(0, mutator.below(5)));
        let mut context = DeltaContext::default();
        for rows in batches {
            let (coded, next) = DeltaContext::default().encode(labels, rows).unwrap();
            let (later, _) = next.encode(labels, mutator.pick(batches)).unwrap();
            for bytes in [mutator.bytes(&coded), mutator.bytes(&later), later] {
                next.decode(rows.schema_ref(), &bytes).ok();
                context = context.decode(rows.schema_ref(), &bytes).map_or(context, |it| it.1);
            }
        }
    });
}

#[test]
fn a_damaged_context_from_the_disk_does_no_harm() {
    let mut random = Random::seed_from_u64(1);
    let kinds = [(0..8).map(|_| oddities(&mut random)).collect(), readings(100, 8, false)];
    tallyfold_mutate::for_cases(1000, 64 << 20, |mut mutator| {
        let batches = mutator.pick(&kinds);
        let labels = labels_of(0, mutator.below(5));
        let (_, sound) = DeltaContext::default().encode(labels, mutator.pick(batches)).unwrap();
        let mut stored = Writer::new();
        sound.write(&mut stored);
        let stored = stored.into_bytes();
        assert_eq!(DeltaContext::read(&mut Reader::new(&stored)).unwrap(), sound);

        let rows = mutator.pick(batches);
        let (coded, _) = sound.encode(labels, rows).unwrap();
        if let Ok(damaged) = DeltaContext::read(&mut Reader::new(&mutator.bytes(&stored))) {
            damaged.encode(damaged.labels(), rows).ok();
            damaged.decode(rows.schema_ref(), &coded).ok();
        }
    });
}

#[test]
fn series_that_are_gone_are_forgotten() {
    let ids =
        |turn: i64| batch([Arc::new(Int64Array::from_iter_values(turn * 100..turn * 100 + 100))]);
    let (mut context, mut sizes) = (DeltaContext::default(), Vec::new());
    for turn in 0..100 {
        context = context.encode(labels_of(0, 0), &ids(turn * turn)).unwrap().1;
        sizes.push(context.bytes());
    }
    assert!(sizes[99] <= sizes[20] * 3 / 2, "{sizes:?}");
}
