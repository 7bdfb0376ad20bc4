//! Which summary keeps each kind of state for each type of input.

use arrow::datatypes::DataType;
use tallyfold_model::Result;

use super::column::{AnyColumn, Column};
use crate::{
    Kind,
    arg_extreme::ArgExtreme,
    comoments::Comoments,
    count::Count,
    distinct::{DistinctSketch, DistinctValues},
    exact::{Doubles, NarrowIntegers, Total, WideIntegers},
    extreme::{Max, Min},
    frequent::Frequent,
    histogram::Histogram,
    list::List,
    moments::Moments,
    pair,
    quantiles::Quantiles,
    stored::Stored,
    sum::Sum,
    value::{NARROW_DIGITS, Text, Value, for_value_type},
};

/// The kind must take that input.
pub(super) fn empty_column(kind: Kind, input: &DataType) -> Result<Box<dyn AnyColumn>> {
    Ok(match *input {
        DataType::Struct(_) if kind.takes_pairs() => of_pairs(kind, pair::types(input)?),
        DataType::Utf8 if kind == Kind::Stored => Column::<Stored>::boxed(),
        DataType::Utf8 => of_values::<Text>(kind),
        DataType::Float64 => of_numbers::<Doubles>(kind),
        DataType::Decimal128(digits, _) if digits > NARROW_DIGITS => {
            of_numbers::<WideIntegers>(kind)
        }
        _ => of_numbers::<NarrowIntegers>(kind),
    })
}

fn of_numbers<T: Total>(kind: Kind) -> Box<dyn AnyColumn> {
    match kind {
        Kind::Sum => Column::<Sum<T>>::boxed(),
        Kind::Moments => Column::<Moments<T>>::boxed(),
        _ => of_values::<T::Value>(kind),
    }
}

fn of_values<V: Value>(kind: Kind) -> Box<dyn AnyColumn> {
    match kind {
        Kind::Count => Column::<Count>::boxed(),
        Kind::Min => Column::<Min<V>>::boxed(),
        Kind::Max => Column::<Max<V>>::boxed(),
        Kind::DistinctValues => Column::<DistinctValues<V>>::boxed(),
        Kind::DistinctSketch => Column::<DistinctSketch<V>>::boxed(),
        Kind::PortableSketch => Column::<DistinctSketch<V, true>>::boxed(),
        Kind::Histogram => Column::<Histogram<V>>::boxed(),
        Kind::Quantiles => Column::<Quantiles<V>>::boxed(),
        Kind::Frequent => Column::<Frequent<V>>::boxed(),
        _ => unreachable!("`check_input` passes only numbers or pairs for {kind:?}"),
    }
}

fn of_pairs(kind: Kind, [first, second]: [&DataType; 2]) -> Box<dyn AnyColumn> {
    let is_narrow_integer = |input: &DataType| match *input {
        DataType::Decimal128(digits, _) => digits <= NARROW_DIGITS,
        _ => input.is_integer(),
    };
    match kind {
        Kind::Comoments if is_narrow_integer(first) && is_narrow_integer(second) => {
            Column::<Comoments<NarrowIntegers>>::boxed()
        }
        Kind::Comoments => Column::<Comoments<Doubles>>::boxed(),
        _ => for_value_type!(first, V => of_keyed_values::<V>(kind, second)),
    }
}

/// The states that keep values of type `V`, which they choose or sort by a key.
fn of_keyed_values<V: Value>(kind: Kind, key: &DataType) -> Box<dyn AnyColumn> {
    match kind {
        Kind::ArgMin => for_value_type!(key, K => Column::<ArgExtreme<V, K, false>>::boxed()),
        Kind::ArgMax => for_value_type!(key, K => Column::<ArgExtreme<V, K, true>>::boxed()),
        Kind::List => Column::<List<V, false>>::boxed(),
        Kind::DistinctList => Column::<List<V, true>>::boxed(),
        _ => unreachable!("{kind:?} has no key"),
    }
}
