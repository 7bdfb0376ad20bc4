//! Arithmetic, rounding and conversions of [`Numeric`]s.
//!
//! A kernel sees a numeric as the decimal that it is packed into. Which decimals are packed numerics
//! is settled in `typing::numeric`, which puts these functions in the place of the ordinary ones.

use std::cell::RefCell;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int32Array},
    datatypes::{
        DataType::{self, Decimal128, Float64, Int32, Int64, List, Utf8},
        Decimal128Type, Float64Type, Int64Type,
    },
    error::ArrowError,
};
use hashbrown::HashMap;
use tallyfold_summary::{Numeric, Rounding};

use super::{
    Builtin, Call, Evaluated, Typed,
    cast::{map, parse_each},
    convert, format,
    math::{no_buckets, undefined},
    nested::by_items,
};
use crate::{
    error::overflow,
    types::{self, NUMERIC, UNDECLARED_DIGITS, digits, type_name, with_leaves},
};

const PACKED: DataType = Numeric::PACKED;
const ZERO: Numeric = Numeric::ZERO;
/// A longer number is an unrounded quotient or root, and its text is that of the double that it is shown as.
const MOST_WRITTEN_DIGITS: u32 = 24;

macro_rules! of_numerics {
    ($name:literal, $count:literal, $kernel:expr) => {
        Builtin {
            name: concat!("numeric ", $name),
            types: |given, _| exactly(given, &[PACKED; $count], PACKED),
            kernel: $kernel,
        }
    };
}

macro_rules! rounding {
    ($name:literal, $rounding:expr) => {
        Builtin {
            name: concat!("numeric ", $name),
            types: |given, _| exactly(given, &[PACKED, Int64], PACKED),
            kernel: |call| {
                call.zip::<Decimal128Type, Int64Type, Decimal128Type>(|x, places| {
                    let places = places.clamp(i32::MIN.into(), i32::MAX.into()) as i32;
                    packed(Numeric::from_packed(x).round(places, $rounding))
                })
            },
        }
    };
}

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "numeric pack",
        types: |given, _| {
            let [from] = given else { return None };
            let item = item_of(from);
            let is_exact = digits(item).is_some() || matches!(item, Utf8 | DataType::Null);
            is_exact.then(|| (given.to_vec(), with_leaves(from, &|_| PACKED)))
        },
        kernel: |call| by_items(&call.array(0)?, pack),
    },
    // The second operand is a NULL of the type that is wanted.
    Builtin {
        name: "numeric unpack",
        types: |given, _| {
            let [from, to] = given else { return None };
            let is_possible = item_of(to).is_numeric() || *item_of(to) == Utf8;
            (is_possible && *item_of(from) == PACKED && from.is_nested() == to.is_nested())
                .then(|| (given.to_vec(), to.clone()))
        },
        kernel: |call| by_items(&call.array(0)?, |items| unpack(items, item_of(&call.result))),
    },
    // A cast to NUMERIC with no digits given.
    Builtin {
        name: "numeric numeric",
        types: |given, _| {
            exactly(given, &[PACKED], types::decimal(UNDECLARED_DIGITS.0, UNDECLARED_DIGITS.1))
        },
        kernel: |call| {
            let shortened = each(call, |x| packed(shortened(x, UNDECLARED_DIGITS.1)))?;
            unpack(&shortened, &call.result)
        },
    },
    Builtin {
        name: "numeric head",
        types: |given, _| exactly(given, &[PACKED], Decimal128(38, Numeric::HEAD_PLACES as i8)),
        kernel: |call| each(call, |x| Ok(in_range(x.split())?.0)),
    },
    Builtin {
        name: "numeric tail",
        types: |given, _| exactly(given, &[PACKED], Float64),
        kernel: |call| {
            let tail = |x| Ok(in_range(Numeric::from_packed(x).split())?.1);
            call.map::<Decimal128Type, Float64Type>(0, tail)
        },
    },
    of_numerics!("+", 2, |call| each_pair(call, |a, b| packed(a.plus(b)))),
    of_numerics!("-", 2, |call| each_pair(call, |a, b| packed(a.plus(-b)))),
    of_numerics!("*", 2, |call| each_pair(call, |a, b| packed(a.times(b)))),
    of_numerics!("/", 2, |call| each_pair(call, |a, b| packed(a.over(divisor(b)?)))),
    of_numerics!("%", 2, |call| each_pair(call, |a, b| packed(a.remainder(divisor(b)?)))),
    of_numerics!("abs", 1, |call| each(call, |x| Ok(x.abs().packed()))),
    of_numerics!("sign", 1, |call| each(call, |x| packed(Numeric::new(x.packed().signum(), 0)))),
    rounding!("round", Rounding::Nearest),
    rounding!("trunc", Rounding::TowardZero),
    rounding!("floor", Rounding::Down),
    rounding!("ceil", Rounding::Up),
    of_numerics!("sqrt", 1, |call| costly(call, "sqrt", |[x]| (x >= ZERO).then(|| x.sqrt()))),
    of_numerics!("exp", 1, |call| costly(call, "exp", |[x]| Some(x.exp()))),
    of_numerics!("ln", 1, |call| costly(call, "ln", |[x]| (x > ZERO).then(|| x.ln()))),
    of_numerics!("log", 2, |call| {
        costly(call, "log", |[base, x]| {
            (x > ZERO && base > ZERO && base != Numeric::ONE).then(|| x.log(base))
        })
    }),
    of_numerics!("power", 2, |call| {
        costly(call, "power", |[base, exponent]| {
            let is_real = base > ZERO
                || base == ZERO && exponent >= ZERO
                || base < ZERO && exponent.is_whole();
            is_real.then(|| base.power(exponent))
        })
    }),
    Builtin {
        name: "numeric width_bucket",
        types: |given, _| exactly(given, &[PACKED, PACKED, PACKED, Int64], Int32),
        kernel: width_bucket,
    },
];

/// A rule for types that converts nothing, since no ordinary cast packs a number.
fn exactly(given: &[DataType], wanted: &[DataType], result: DataType) -> Option<Typed> {
    (given == wanted).then(|| (wanted.to_vec(), result))
}

fn item_of(data_type: &DataType) -> &DataType {
    if let List(item) = data_type { item.data_type() } else { data_type }
}

fn in_range<T>(value: Option<T>) -> Evaluated<T> {
    value.ok_or_else(|| overflow("NUMERIC"))
}

fn packed(value: Option<Numeric>) -> Evaluated<i128> {
    in_range(value).map(Numeric::packed)
}

fn divisor(value: Numeric) -> Evaluated<Numeric> {
    if value == ZERO { Err(ArrowError::DivideByZero) } else { Ok(value) }
}

fn each(call: &Call, apply: impl Fn(Numeric) -> Evaluated<i128>) -> Evaluated {
    call.map::<Decimal128Type, Decimal128Type>(0, |x| apply(Numeric::from_packed(x)))
}

fn each_pair(call: &Call, apply: impl Fn(Numeric, Numeric) -> Evaluated<i128>) -> Evaluated {
    call.zip::<Decimal128Type, Decimal128Type, Decimal128Type>(|a, b| {
        apply(Numeric::from_packed(a), Numeric::from_packed(b))
    })
}

/// Applies a function that takes microseconds, once for each distinct set of arguments. It gives `None`
/// where it is not defined, and `Some(None)` where its value is out of range.
fn costly<const N: usize>(
    call: &Call,
    name: &str,
    apply: fn([Numeric; N]) -> Option<Option<Numeric>>,
) -> Evaluated {
    let known = RefCell::new(HashMap::new());
    let value = |given: &[Numeric]| {
        let arguments: [Numeric; N] = std::array::from_fn(|at| given[at]);
        let value = *known.borrow_mut().entry(arguments).or_insert_with(|| apply(arguments));
        let shown = || arguments.map(|it| it.to_double().unwrap_or(f64::NAN));
        packed(value.ok_or_else(|| undefined(name, &shown()))?)
    };
    if N == 1 { each(call, |x| value(&[x])) } else { each_pair(call, |a, b| value(&[a, b])) }
}

fn pack(values: &ArrayRef) -> Evaluated {
    match *values.data_type() {
        Utf8 => parse_each::<Decimal128Type>(values.as_string(), &PACKED, &NUMERIC, |text| {
            Numeric::parse(text).map(Numeric::packed)
        }),
        Decimal128(_, scale) => map::<Decimal128Type, Decimal128Type>(values, &PACKED, |x| {
            packed(Numeric::new(x, -i32::from(scale)))
        }),
        _ => map::<Int64Type, Decimal128Type>(&convert(values, &Int64)?, &PACKED, |x| {
            packed(Numeric::new(x.into(), 0))
        }),
    }
}

fn unpack(values: &ArrayRef, to: &DataType) -> Evaluated {
    let too_large = || overflow(type_name(to));
    match *to {
        Float64 => map::<Decimal128Type, Float64Type>(values, to, |x| {
            Numeric::from_packed(x).to_double().ok_or_else(too_large)
        }),
        Utf8 => format::each::<Decimal128Type>(values, |x| {
            let x = Numeric::from_packed(x);
            let shown = x.to_double().filter(|_| x.significant_digits() > MOST_WRITTEN_DIGITS);
            Ok(shown.filter(|_| !x.is_whole()).map_or_else(|| x.to_string(), format::double))
        }),
        _ => {
            let places = digits(to).map_or(0, |(_, after)| after);
            let wide = types::decimal(types::MOST_DIGITS.into(), places);
            let units = map::<Decimal128Type, Decimal128Type>(values, &wide, |x| {
                let units = Numeric::from_packed(x).to_units(places);
                units.filter(|it| it.unsigned_abs() < 10u128.pow(38)).ok_or_else(too_large)
            });
            convert(&units?, to)
        }
    }
}

/// The value rounded to so many places, but never onto a much shorter number that it is not. So it
/// still rounds to fewer places, and compares with a shorter number, as the whole would.
fn shortened(value: Numeric, places: i32) -> Option<Numeric> {
    let rounded = value.round(places, Rounding::Nearest)?;
    let is_short = rounded.round(places - 3, Rounding::Nearest)? == rounded;
    let toward_value = if is_short { value.cmp(&rounded) as i128 } else { 0 };
    rounded.plus(Numeric::new(toward_value, -places)?)
}

fn width_bucket(call: &Call) -> Evaluated {
    call.by_row::<Int32Array, _>(|row| {
        let operand = |at| Numeric::from_packed(call.number::<Decimal128Type>(at, row));
        let ([value, start, end], count) =
            ([0, 1, 2].map(operand), call.number::<Int64Type>(3, row));
        if start == end || !(1..i32::MAX.into()).contains(&count) {
            return Err(no_buckets());
        }
        let bucket = || {
            let count = Numeric::new(count.into(), 0)?;
            let before = count.times(value.plus(-start)?)?.over(end.plus(-start)?)?;
            let before = before.clamp(-Numeric::ONE, count).round(0, Rounding::Down)?;
            Some(before.to_units(0)? as i32 + 1)
        };
        in_range(bucket()).map(Some)
    })
}
