//! Functions that make arrays or search them. Typing has given all the items of a call one type.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, Int32Array, Int64Array, ListArray, make_comparator,
        new_empty_array,
    },
    buffer::OffsetBuffer,
    compute::{SortOptions, cast, concat},
    datatypes::{
        DataType::{self, Boolean, Int32, Int64, List, Utf8},
        Int64Type, IntervalMonthDayNanoType, TimestampMicrosecondType,
    },
};

use super::{Builtin, Call, Evaluated, takes, time::local::zone_of};
use crate::{
    error::bad_value,
    series,
    types::{INTERVAL, TIMESTAMP},
};

pub(super) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "array_cat",
        types: |given, _| {
            let array =
                given.iter().find(|own| matches!(own, List(_))).filter(|_| given.len() == 2)?;
            Some((vec![array.clone(); 2], array.clone()))
        },
        kernel: |call| {
            let parts =
                |row| Vec::from_iter([0, 1].into_iter().filter_map(|at| items(call, at, row)));
            arrays_of(call, |row| Ok(Some(parts(row)).filter(|parts| !parts.is_empty())))
        },
    },
    // `value = ANY(array)`. The value comes as an array of one item.
    Builtin {
        name: "is_among",
        types: |given, _| matches!(given, [List(_), List(_)]).then(|| (given.to_vec(), Boolean)),
        kernel: |call| with_any(call, Ordering::is_eq),
    },
    // The values of `generate_series` for one row. Typing adds the zone in which days are counted.
    Builtin {
        name: "series_array",
        types: |given, _| {
            let of_times = &[TIMESTAMP, TIMESTAMP, INTERVAL, Utf8][..given.len().clamp(3, 4)];
            let of_integers = &[Int64, Int64, Int64][..given.len().clamp(2, 3)];
            let list_of = |item| DataType::new_list(item, true);
            takes(given, of_integers, list_of(Int64))
                .or_else(|| takes(given, of_times, list_of(TIMESTAMP)))
        },
        kernel: |call| {
            let series = |row| {
                Ok(vec![cast(&Int64Array::from(series_of(call, row)?), call.operand_type(0))?])
            };
            arrays_of(call, |row| (!call.has_null(row)).then(|| series(row)).transpose())
        },
    },
];

/// `array_position`, with the operands of `is_among`.
pub(super) const POSITION: &[Builtin] = &[Builtin {
    name: "position_among",
    types: |given, _| matches!(given, [List(_), List(_)]).then(|| (given.to_vec(), Int32)),
    kernel: |call| {
        call.by_row::<Int32Array, _>(|row| {
            let Some((sought, listed)) = items(call, 0, row).zip(items(call, 1, row)) else {
                return Ok(None);
            };
            Ok(find(&sought, &listed)?.map(|at| at as i32 + 1))
        })
    },
}];

/// The other comparisons with `ANY`. The operator follows the operands of `is_among`.
pub(super) const COMPARISON: &[Builtin] = &[Builtin {
    name: "compares with any",
    types: |given, _| matches!(given, [List(_), List(_), Utf8]).then(|| (given.to_vec(), Boolean)),
    kernel: |call| match call.setting(2)? {
        "!=" => with_any(call, Ordering::is_ne),
        "<" => with_any(call, Ordering::is_lt),
        "<=" => with_any(call, Ordering::is_le),
        ">" => with_any(call, Ordering::is_gt),
        ">=" => with_any(call, Ordering::is_ge),
        other => Err(bad_value(format!("\"{other}\" is no comparison"))),
    },
}];

/// Where the one item that is sought is first listed. NULL is found like any value.
fn find(sought: &ArrayRef, listed: &ArrayRef) -> Evaluated<Option<usize>> {
    let order = make_comparator(sought, listed, SortOptions::default())?;
    Ok((0..listed.len()).find(|&at| !sought.is_empty() && order(0, at) == Ordering::Equal))
}

/// The items of an operand's array in a row, unless that is NULL.
fn items(call: &Call, at: usize, row: usize) -> Option<ArrayRef> {
    let (arrays, position) = call.cell(at, row);
    arrays.is_valid(position).then(|| arrays.as_list::<i32>().value(position))
}

/// For each row, the array of all the items in some parts, or NULL.
fn arrays_of(call: &Call, parts: impl Fn(usize) -> Evaluated<Option<Vec<ArrayRef>>>) -> Evaluated {
    let List(item) = &call.result else { unreachable!("the function gives arrays") };
    let rows = (0..call.rows).map(parts).collect::<Evaluated<Vec<_>>>()?;
    let none = new_empty_array(item.data_type());
    let all = Vec::from_iter(rows.iter().flatten().flatten().chain([&none]).map(AsRef::as_ref));
    let lengths = rows.iter().map(|parts| parts.iter().flatten().map(|part| part.len()).sum());
    let nulls = Some(rows.iter().map(Option::is_some).collect());
    Ok(Arc::new(ListArray::try_new(
        item.clone(),
        OffsetBuffer::from_lengths(lengths),
        concat(&all)?,
        nulls,
    )?))
}

fn with_any(call: &Call, holds: fn(Ordering) -> bool) -> Evaluated {
    let truth = |row| {
        let (Some(sought), Some(listed)) = (items(call, 0, row), items(call, 1, row)) else {
            return Ok(None);
        };
        if listed.is_empty() || sought.logical_null_count() == sought.len() {
            return Ok(listed.is_empty().then_some(false));
        }
        let order = make_comparator(&sought, &listed, SortOptions::default())?;
        let is_found = (0..listed.len()).any(|at| listed.is_valid(at) && holds(order(0, at)));
        Ok((is_found || listed.logical_null_count() == 0).then_some(is_found))
    };
    Ok(Arc::new((0..call.rows).map(truth).collect::<Evaluated<BooleanArray>>()?))
}

fn series_of(call: &Call, row: usize) -> Evaluated<Vec<i64>> {
    if *call.operand_type(0) == Int64 {
        let number = |at| call.operands.get(at).map_or(1, |_| call.number::<Int64Type>(at, row));
        return Ok(series::of_integers(number(0), number(1), number(2))?);
    }
    let [first, last] = [0, 1].map(|at| call.number::<TimestampMicrosecondType>(at, row));
    let zone = zone_of(call, call.operands.len() - 1, row)?;
    Ok(series::of_times(first, last, call.number::<IntervalMonthDayNanoType>(2, row), &zone)?)
}
