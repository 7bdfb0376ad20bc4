//! Columns of every type, with NULLs, ties and each type's most awkward values.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float64Array, Int32Array},
    array::{Int64Array, StringArray, StructArray, TimestampMicrosecondArray},
    datatypes::{DataType, Field, Fields},
};
use rand::{RngExt, seq::IndexedRandom};
use tallyfold_model::ColumnType;
use tallyfold_summary::{Kind, Regression, States, Statistic};

use crate::{Random, share};

/// Every type that a kind can be kept of.
pub fn types(kind: Kind) -> impl Iterator<Item = DataType> {
    use ColumnType::*;
    let decimal = |precision, scale| Decimal { precision, scale };
    let singles =
        [Boolean, Int, BigInt, decimal(12, 3), decimal(38, 10), Double, Text, Date, Timestamp];
    // One type for each form in which states keep values.
    let sides = [BigInt, decimal(38, 10), Double, Text];
    let pairs = sides.into_iter().flat_map(move |first| sides.map(|second| [first, second]));
    let pairs = pairs.map(|sides| DataType::Struct(pair_fields(sides.map(ColumnType::arrow))));
    let all =
        singles.map(ColumnType::arrow).into_iter().chain(pairs.filter(move |_| kind.takes_pairs()));
    all.filter(move |input| States::new(kind, input).is_ok())
}

fn pair_fields(types: [DataType; 2]) -> Fields {
    ["c0", "c1"].into_iter().zip(types).map(|(name, side)| Field::new(name, side, true)).collect()
}

/// Two columns as the input of a statistic that takes pairs.
pub fn pairs(first: ArrayRef, second: ArrayRef) -> StructArray {
    let fields = pair_fields([first.data_type().clone(), second.data_type().clone()]);
    StructArray::new(fields, vec![first, second], None)
}

pub const REGRESSIONS: [Regression; 11] = {
    use Regression::*;
    [Corr, CovarPop, CovarSamp, AvgX, AvgY, Sxx, Syy, Sxy, Slope, Intercept, R2]
};

/// Every statistic that a kind can finish.
pub fn statistics(kind: Kind) -> Vec<Statistic> {
    use Statistic::*;
    let mut all = vec![Count, Sum, Avg, VarSamp, VarPop, StddevSamp, StddevPop, Min, Max];
    all.extend([CountDistinct, ApproxCountDistinct, ApproxTopK(1), ApproxTopK(1000)]);
    all.extend([ArgMin, ArgMax, RegrCount, ArrayAgg, ArrayAggDistinct]);
    all.extend([false, true].map(|descending| Mode { descending }));
    all.extend(REGRESSIONS.map(Regression));
    for q in [0.0, 0.3, 0.5, 0.99, 1.0].map(share) {
        all.extend([
            PercentileDisc(q),
            PercentileDiscDesc(q),
            PercentileCont(q),
            PercentileContDesc(q),
            ApproxQuantile(q),
        ]);
    }
    all.retain(|statistic| kind.includes(statistic.kind()));
    all
}

/// A column whose spread is itself drawn at random, from a few values to the type's whole range.
pub fn column(input: &DataType, rows: usize, random: &mut Random) -> ArrayRef {
    if let DataType::Struct(fields) = input {
        let sides = fields.iter().map(|side| column(side.data_type(), rows, random)).collect();
        let nulls = (0..rows).map(|_| random.random_ratio(19, 20)).collect();
        return Arc::new(StructArray::new(fields.clone(), sides, Some(nulls)));
    }
    let null_chance = *[0.0, 0.0, 0.02, 0.6].choose(random).unwrap();
    let awkward_chance = *[0.0, 0.0, 0.01].choose(random).unwrap();
    let bits = *[1, 6, 11, 15, 30, 126].choose(random).unwrap();
    let mut integers = |least: i128, greatest: i128| -> Vec<Option<i128>> {
        let spread = (-1i128 << bits).max(least)..=(1i128 << bits).min(greatest);
        let mut one = || match random.random_bool(awkward_chance) {
            true => *[least, least + 1, greatest - 1, greatest].choose(random).unwrap(),
            false => random.random_range(spread.clone()),
        };
        let values: Vec<_> = (0..rows).map(|_| one()).collect();
        values.into_iter().map(|v| (!random.random_bool(null_chance)).then_some(v)).collect()
    };
    fn cast<T, A: FromIterator<Option<T>>>(all: Vec<Option<i128>>, to: impl Fn(i128) -> T) -> A {
        all.into_iter().map(|value| value.map(&to)).collect()
    }
    let (ints, bigints) = ((i32::MIN.into(), i32::MAX.into()), (i64::MIN.into(), i64::MAX.into()));
    match *input {
        DataType::Boolean => Arc::new(cast::<_, BooleanArray>(integers(0, 1), |v| v == 1)),
        DataType::Int32 => Arc::new(cast::<_, Int32Array>(integers(ints.0, ints.1), |v| v as i32)),
        DataType::Date32 => {
            Arc::new(cast::<_, Date32Array>(integers(ints.0, ints.1), |v| v as i32))
        }
        DataType::Int64 => {
            Arc::new(cast::<_, Int64Array>(integers(bigints.0, bigints.1), |v| v as i64))
        }
        DataType::Timestamp(..) => {
            let micros = integers(bigints.0, bigints.1);
            Arc::new(cast::<_, TimestampMicrosecondArray>(micros, |v| v as i64))
        }
        DataType::Decimal128(precision, _) => {
            let most = 10i128.pow(precision.into()) - 1;
            Arc::new(Decimal128Array::from(integers(-most, most)).with_data_type(input.clone()))
        }
        DataType::Float64 => {
            Arc::new(cast::<_, Float64Array>(integers(bigints.0, bigints.1), |v| double(v as i64)))
        }
        _ => {
            let word = |v| if v == 0 { String::new() } else { format!("é{v}") };
            Arc::new(cast::<_, StringArray>(integers(bigints.0, bigints.1), word))
        }
    }
}

/// Tenths for small integers, the special values for the extremes, and any bits for the rest.
fn double(integer: i64) -> f64 {
    match integer {
        i64::MIN => f64::NEG_INFINITY,
        i64::MAX => f64::INFINITY,
        -1 => -0.0,
        _ if integer.unsigned_abs() < 1 << 40 => integer as f64 / 10.0,
        _ => f64::from_bits(integer as u64),
    }
}
