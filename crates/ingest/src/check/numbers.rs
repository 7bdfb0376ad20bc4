//! Numbers of one type as those of another, by arithmetic.
//!
//! A data frame has doubles where the table has decimals or integers, and to spell each out takes twenty
//! times as long. Each conversion here gives what the spelling would, or else gives up.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, PrimitiveArray},
    datatypes::{
        ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int32Type,
        Int64Type,
    },
};
use tallyfold_model::ColumnType;

use super::text;

/// Up to here a double has every whole number.
const LARGEST_EXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// The array as a column, unless the types have no such conversion or some value does not fit.
pub(super) fn converted(array: &ArrayRef, to: ColumnType) -> Option<ArrayRef> {
    let whole =
        |it: f64| (it.abs() <= LARGEST_EXACT && it as i64 as f64 == it).then_some(it as i64);
    match (array.data_type(), to) {
        (DataType::Float64, ColumnType::BigInt) => map::<Float64Type, Int64Type>(array, to, whole),
        (DataType::Float64, ColumnType::Int) => {
            map::<Float64Type, Int32Type>(array, to, |it| whole(it)?.try_into().ok())
        }
        (DataType::Int64, ColumnType::Double) => {
            map::<Int64Type, Float64Type>(array, to, |it| Some(it as f64))
        }
        (_, ColumnType::Decimal { precision, scale }) => to_decimal(array, precision, scale),
        _ => None,
    }
}

fn to_decimal(array: &ArrayRef, precision: u8, scale: u8) -> Option<ArrayRef> {
    let (to, range) = (ColumnType::Decimal { precision, scale }, text::decimal_range(precision));
    let fitting = |units| range.contains(&units).then_some(units);
    let one = 10i128.checked_pow(scale.into())?;
    let spelled = |spelling: String| text::decimal(&spelling, &range, scale);
    let one_as_float = one as f64;
    match *array.data_type() {
        DataType::Float64 => map::<Float64Type, Decimal128Type>(array, to, |it| {
            let units = nearest(it * one_as_float, f64::EPSILON);
            units.map_or_else(|| spelled(format!("{it:e}")), fitting)
        }),
        DataType::Float32 => map::<Float32Type, Decimal128Type>(array, to, |it| {
            let units = nearest(f64::from(it) * one_as_float, f32::EPSILON.into());
            units.filter(|_| !it.is_subnormal()).map_or_else(|| spelled(format!("{it:e}")), fitting)
        }),
        DataType::Int64 => {
            map::<Int64Type, Decimal128Type>(array, to, |it| fitting(one.checked_mul(it.into())?))
        }
        DataType::Decimal128(_, theirs) => {
            let missing_digits = u32::try_from(i32::from(scale) - i32::from(theirs)).ok()?;
            let factor = 10i128.checked_pow(missing_digits)?;
            map::<Decimal128Type, Decimal128Type>(array, to, |it| fitting(it.checked_mul(factor)?))
        }
        _ => None,
    }
}

/// The whole number next to `units`, if that is next to all within a few times a relative error. The float's
/// shortest spelling is among those, and so would be rounded to it too.
fn nearest(units: f64, epsilon: f64) -> Option<i128> {
    let rounded = (units + 0.5f64.copysign(units)) as i64;
    let doubt = 4.0 * epsilon * units.abs();
    ((units - rounded as f64).abs() + doubt < 0.5).then_some(rounded.into())
}

fn map<From: ArrowPrimitiveType, To: ArrowPrimitiveType>(
    array: &ArrayRef,
    to: ColumnType,
    convert: impl Fn(From::Native) -> Option<To::Native>,
) -> Option<ArrayRef> {
    let values = array.as_primitive::<From>();
    let converted: PrimitiveArray<To> = values.try_unary(|it| convert(it).ok_or(())).ok()?;
    Some(Arc::new(converted.with_data_type(to.arrow())))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float32Array, Float64Array};
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn a_float_becomes_the_decimal_that_its_shortest_spelling_does() {
        let mut chance = SmallRng::seed_from_u64(1);
        for _ in 0..40_000 {
            // Half of them lie on or just beside a tie.
            let (scale, digits) = (chance.random_range(0..=38), chance.random_range(0..18));
            let ending = ["5", "49999999", "50000001", "", "0", "73"][chance.random_range(0..6)];
            let units = chance.random_range(-(10i64.pow(digits))..=10i64.pow(digits));
            let usual: f64 = format!("{units}.{ending}e-{scale}").parse().unwrap();
            let value =
                if chance.random_ratio(1, 8) { f64::from_bits(chance.random()) } else { usual };
            let precision = chance.random_range(scale.max(1)..=38);
            let arrays: [(ArrayRef, _); 2] = [
                (Arc::new(Float64Array::from(vec![value])), format!("{value:?}")),
                (Arc::new(Float32Array::from(vec![value as f32])), format!("{:e}", value as f32)),
            ];
            for (array, spelling) in arrays {
                let units = converted(&array, ColumnType::Decimal { precision, scale })
                    .map(|it| it.as_primitive::<Decimal128Type>().value(0));
                let expected = text::decimal(&spelling, &text::decimal_range(precision), scale);
                assert_eq!(units, expected, "{spelling} at scale {scale}");
            }
        }
    }

    #[test]
    fn only_a_whole_double_that_fits_becomes_an_integer() {
        let as_int = |value: f64| {
            let array: ArrayRef = Arc::new(Float64Array::from(vec![value]));
            converted(&array, ColumnType::Int).map(|it| it.as_primitive::<Int32Type>().value(0))
        };
        assert_eq!([-7.0, -0.0].map(as_int), [Some(-7), Some(0)]);
        assert_eq!([0.5, 3e9, f64::NAN, f64::INFINITY].map(as_int), [None; 4]);
    }
}
