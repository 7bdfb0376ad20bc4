//! Functions of lengths and spans of time: `OVERLAPS`, and `date_trunc` of an interval.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::{AsArray, BooleanArray},
    compute::cast,
    datatypes::{
        DataType::{self, Boolean, Int64},
        Int64Type, IntervalMonthDayNano as Interval, IntervalMonthDayNanoType,
    },
};

use super::{
    calendar::{HOUR, MINUTE, SECOND},
    unit_in, unknown_unit,
};
use crate::{
    scalar::{Builtin, Call, Evaluated, Typed, takes},
    types::{INTERVAL, TIME, TIMESTAMP},
};

pub(in crate::scalar) const BUILTINS: &[Builtin] = &[
    // The operands are the two ends of one period, and then those of the other.
    Builtin { name: "overlaps", types: |given, _| typed_periods(given), kernel: overlaps },
];

/// An end may be given as a length, which typing adds to its start.
fn typed_periods(given: &[DataType]) -> Option<Typed> {
    let kind = if given.contains(&TIME) { TIME } else { TIMESTAMP };
    let as_end = |(at, own): (usize, &DataType)| match own {
        &INTERVAL if at % 2 == 1 => kind.clone(),
        _ => own.clone(),
    };
    takes(&Vec::from_iter(given.iter().enumerate().map(as_end)), &vec![kind.clone(); 4], Boolean)
}

fn overlaps(call: &Call) -> Evaluated {
    let micros =
        |at| Ok(Vec::from_iter(cast(&call.array(at)?, &Int64)?.as_primitive::<Int64Type>()));
    let ends = (0..4).map(micros).collect::<Evaluated<Vec<_>>>()?;
    let period = |at: usize, row: usize| match (ends[at][row], ends[at + 1][row]) {
        (Some(one), Some(other)) => Some((one.min(other), Some(one.max(other)))),
        (one, other) => one.or(other).map(|known| (known, None)),
    };
    let truths = (0..call.rows).map(|row| overlap(period(0, row)?, period(2, row)?));
    Ok(Arc::new(BooleanArray::from_iter(truths)))
}

/// Whether the later period begins within the earlier. A period has its start, but not its end.
fn overlap(one: (i64, Option<i64>), other: (i64, Option<i64>)) -> Option<bool> {
    match one.0.cmp(&other.0) {
        Ordering::Equal => one.1.and(other.1).map(|_| true),
        Ordering::Less if other.0 < one.1? => Some(true),
        Ordering::Less => other.1.map(|_| false),
        Ordering::Greater => overlap(other, one),
    }
}

pub(super) fn truncate(call: &Call) -> Evaluated {
    let unit = unit_in(call, 0)?;
    let step_micros = match unit {
        "microsecond" => Some(1),
        "millisecond" => Some(1000),
        "second" => Some(SECOND),
        "minute" => Some(MINUTE),
        "hour" => Some(HOUR),
        "day" => None,
        _ => return Err(unknown_unit(unit)),
    };
    call.map::<IntervalMonthDayNanoType, IntervalMonthDayNanoType>(1, |interval| {
        let whole_steps = |step| interval.nanoseconds - interval.nanoseconds % (step * 1000);
        Ok(Interval { nanoseconds: step_micros.map_or(0, whole_steps), ..interval })
    })
}
