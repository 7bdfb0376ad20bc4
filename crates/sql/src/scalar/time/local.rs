//! Functions of instants that go by a zone. The zone may differ from row to row.

use std::collections::HashMap;

use arrow::{
    array::{Array, ArrayRef, StringArray, TimestampMicrosecondArray},
    datatypes::{
        DataType::{Int64, Utf8},
        Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType as Interval,
        TimestampMicrosecondType as Timestamp,
    },
};
use tallyfold_model::time::{SECOND, Zone, parse_instant_in};

use super::{
    calendar::{in_range, shift},
    interval, text,
};
use crate::{
    error::{bad_value, invalid_value},
    scalar::{Builtin, Call, Evaluated, format, takes},
    types::{INTERVAL, TIMESTAMP},
};

/// What typing makes of casts and of arithmetic in a session that is not in UTC.
pub(in crate::scalar) const BUILTINS: &[Builtin] = &[
    Builtin {
        name: "parse_in_zone",
        types: |given, _| takes(given, &[Utf8, Utf8], TIMESTAMP),
        kernel: |call| {
            by_row_in_zone::<TimestampMicrosecondArray, _>(call, 0, |zone, row| {
                let text = call.text(1, row);
                let invalid = || invalid_value(format!("\"{text}\" is not a valid TIMESTAMP"));
                parse_instant_in(text.trim_ascii(), zone).ok_or_else(invalid)
            })
        },
    },
    Builtin {
        name: "text_in_zone",
        types: |given, _| takes(given, &[Utf8, TIMESTAMP], Utf8),
        kernel: |call| {
            let write = |zone: &Zone, row| {
                let mut out = Vec::new();
                text::instant(call.number::<Timestamp>(1, row), zone, &mut out)
                    .map(|()| String::from_utf8(out).expect("it is ASCII"))
            };
            by_row_in_zone::<StringArray, _>(call, 0, write)
        },
    },
    // The last operand is 1 to add the interval, and -1 to take it away.
    Builtin {
        name: "shift_in_zone",
        types: |given, _| takes(given, &[Utf8, TIMESTAMP, INTERVAL, Int64], TIMESTAMP),
        kernel: |call| {
            by_row_in_zone::<TimestampMicrosecondArray, _>(call, 0, |zone, row| {
                let (by, sign) =
                    (call.number::<Interval>(2, row), call.number::<Int64Type>(3, row));
                shift_in_zone(call.number::<Timestamp>(1, row), by, sign.signum(), zone)
            })
        },
    },
];

/// `instant` plus `sign` × `by`. Months and then days are counted on the zone's clocks, so a day may
/// have 23 or 25 hours.
pub(crate) fn shift_in_zone(
    mut instant: i64,
    by: IntervalMonthDayNano,
    sign: i64,
    zone: &Zone,
) -> Evaluated<i64> {
    let none = IntervalMonthDayNano::ZERO;
    let parts =
        [IntervalMonthDayNano::new(by.months, 0, 0), IntervalMonthDayNano::new(0, by.days, 0)];
    for part in parts.into_iter().filter(|part| *part != none) {
        let shown = shift(in_range(zone.wall_clock_at(instant))?, part, sign)?;
        instant = in_range(zone.instant_of(shown))?;
    }
    shift(instant, IntervalMonthDayNano::new(0, 0, by.nanoseconds), sign)
}

/// Applies a function to each timestamp of the second operand, and to the zone of the operand `zone_at`.
pub(super) fn map_in_zone(
    call: &Call,
    zone_at: usize,
    apply: impl Fn(&Zone, i64) -> Evaluated<i64>,
) -> Evaluated {
    if call.operands[zone_at].len() == 1 && !call.is_null(zone_at, 0) {
        let zone = zone_of(call, zone_at, 0)?;
        return call.map::<Timestamp, Timestamp>(1, |time| apply(&zone, time));
    }
    let of_row = |zone: &Zone, row| apply(zone, call.number::<Timestamp>(1, row));
    by_row_in_zone::<TimestampMicrosecondArray, _>(call, zone_at, of_row)
}

/// Computes each row's result from its zone. Each name is looked up once.
pub(super) fn by_row_in_zone<A: Array + FromIterator<Option<T>> + 'static, T>(
    call: &Call,
    zone_at: usize,
    apply: impl Fn(&Zone, usize) -> Evaluated<T>,
) -> Evaluated {
    let mut known = HashMap::new();
    call.by_row::<A, _>(|row| {
        if *call.operand_type(zone_at) == INTERVAL {
            return apply(&zone_of(call, zone_at, row)?, row).map(Some);
        }
        let name = call.text(zone_at, row);
        if !known.contains_key(name) {
            known.insert(name, zone_of(call, zone_at, row)?);
        }
        apply(&known[name], row).map(Some)
    })
}

/// The zone that an operand names in a row, or that lies so far east of Greenwich.
pub(in crate::scalar) fn zone_of(call: &Call, at: usize, row: usize) -> Evaluated<Zone> {
    let unknown = |name: &str| bad_value(format!("there is no time zone \"{name}\""));
    if *call.operand_type(at) != INTERVAL {
        return Zone::named(call.text(at, row)).ok_or_else(|| unknown(call.text(at, row)));
    }
    let east = call.number::<Interval>(at, row);
    let seconds = (east.nanoseconds / 1000 / SECOND).try_into().ok();
    let zone = seconds.and_then(Zone::fixed).filter(|_| east.months == 0 && east.days == 0);
    zone.ok_or_else(|| unknown(&interval::as_text(east)))
}

pub(in crate::scalar) fn instants_as_text(instants: &ArrayRef, zone: &Zone) -> Evaluated {
    format::each_written::<Timestamp>(instants, |instant, out| text::instant(instant, zone, out))
}
