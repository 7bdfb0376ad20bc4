//! Rows to test with.

use std::sync::Arc;

use arrow::array::*;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Random};

pub fn batch<const N: usize>(columns: [ArrayRef; N]) -> RecordBatch {
    let named = columns.into_iter().enumerate().map(|(at, it)| (at.to_string(), it, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

/// Columns of every type, with NULLs, repeats and the ends of their ranges.
pub fn oddities(random: &mut Random) -> RecordBatch {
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

/// Homes that count in steps of their own, and switch between a base load and a few appliances.
pub fn homes() -> Vec<Vec<i64>> {
    let mut random = Random::seed_from_u64(1);
    let home = |_| {
        let unit = [1, 4, 10, 25][random.random_range(0..4)];
        let (base, mut appliance) = (random.random_range(5..20), 0);
        let read = |_| {
            if random.random_bool(0.15) {
                appliance = [0, 0, 0, 30, 120][random.random_range(0..5)];
            }
            unit * (base + appliance + random.random_range(0..3))
        };
        (0..500).map(read).collect()
    };
    (0..300).map(home).collect()
}
