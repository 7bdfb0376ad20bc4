//! The first and last steps of those aggregates that are made of others: of bits, and of intervals.

use arrow::{
    array::{AsArray, Int64Array, IntervalMonthDayNanoArray},
    datatypes::{
        DataType::{self, Int32, Int64, List, Utf8},
        Int32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    },
};

use super::{Builtin, convert, takes};
use crate::{error::overflow, types::INTERVAL};

pub(super) const BUILTINS: &[Builtin] = &[
    // What the aggregate with this name makes of an array's items.
    Builtin {
        name: "fold_bits",
        types: |given, _| match given {
            [List(item), Utf8] if matches!(item.data_type(), Int32 | Int64) => {
                Some((vec![DataType::new_list(Int64, true), Utf8], item.data_type().clone()))
            }
            _ => None,
        },
        kernel: |call| {
            let combine: fn(i64, i64) -> i64 = match call.setting(1)? {
                "bit_and" => |one, other| one & other,
                "bit_or" => |one, other| one | other,
                _ => |one, other| one ^ other,
            };
            let folded = call.by_row::<Int64Array, _>(|row| {
                let (arrays, at) = call.cell(0, row);
                Ok(arrays
                    .as_list::<i32>()
                    .value(at)
                    .as_primitive::<Int64Type>()
                    .iter()
                    .flatten()
                    .reduce(combine))
            });
            convert(&folded?, &call.result)
        },
    },
    // An interval's months for 0, its days for 1, and otherwise its microseconds.
    Builtin {
        name: "interval_field",
        types: |given, _| takes(given, &[INTERVAL, Int32], Int64),
        kernel: |call| {
            call.zip::<IntervalMonthDayNanoType, Int32Type, Int64Type>(|interval, field| {
                Ok(match field {
                    0 => interval.months.into(),
                    1 => interval.days.into(),
                    _ => interval.nanoseconds / 1000,
                })
            })
        },
    },
    Builtin {
        name: "interval_of_fields",
        types: |given, _| (given.len() == 3).then(|| (vec![Int64; 3], INTERVAL)),
        kernel: |call| {
            call.by_row::<IntervalMonthDayNanoArray, _>(|row| {
                let [months, days, micros] = [0, 1, 2].map(|at| call.number::<Int64Type>(at, row));
                let fitting = || {
                    Some(IntervalMonthDayNano::new(
                        months.try_into().ok()?,
                        days.try_into().ok()?,
                        micros.checked_mul(1000)?,
                    ))
                };
                fitting().map(Some).ok_or_else(|| overflow("INTERVAL"))
            })
        },
    },
];
