//! `generate_series`, to which a query can join its groups so that an empty hour still has a row.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    compute::cast,
    datatypes::{DataType, IntervalMonthDayNano},
};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Expr, LogicalPlan, ident},
};
use tallyfold_model::time::Zone;

use crate::{
    error::{bad_sql, unsupported},
    names::in_memory,
    relations::unnamed_scan,
    scalar,
    types::{INTERVAL, TIMESTAMP, common, digits, wall_clock, with_timestamps},
    typing::{Typer, are_wall_clock, relabel},
};

/// The rows of `generate_series(first, last [, step])`, of integers or of timestamps.
pub(crate) fn series(arguments: Vec<Expr>, typer: &Typer) -> Result<LogicalPlan> {
    use ScalarValue::{Int64, IntervalMonthDayNano, TimestampMicrosecond};
    let typed = arguments.into_iter().map(|argument| typer.typed(argument));
    let arguments = typed.collect::<Result<Vec<_>>>()?;
    let types = arguments.iter().map(|argument| typer.type_of(argument));
    let types = types.collect::<Result<Vec<_>>>()?;
    let Types { of, by, shown } = Types::of(&types)?;
    let misuse = || bad_sql("\"generate_series\" takes three constants: first, last and step");
    let mut constants = Vec::new();
    for (at, argument) in arguments.into_iter().enumerate() {
        let converted = typer.convert(argument, if at < 2 { &of } else { &by })?;
        constants.push(converted.as_literal().cloned().ok_or_else(misuse)?);
    }
    let values = match constants[..] {
        [Int64(Some(first)), Int64(Some(last))] => of_integers(first, last, 1),
        [Int64(Some(first)), Int64(Some(last)), Int64(Some(step))] => {
            of_integers(first, last, step)
        }
        [
            TimestampMicrosecond(Some(first), _),
            TimestampMicrosecond(Some(last), _),
            IntervalMonthDayNano(Some(step)),
        ] => {
            let zone = if of == TIMESTAMP { typer.session_zone().rules() } else { Zone::UTC };
            of_times(first, last, step, &zone)
        }
        [_, _] | [_, _, _] if constants.iter().any(ScalarValue::is_null) => Ok(Vec::new()),
        _ => Err(misuse()),
    };
    let values: ArrayRef = Arc::new(Int64Array::from(values?));
    let values = cast(&values, &with_timestamps(&of, &TIMESTAMP))?;
    let rows = in_memory(RecordBatch::try_from_iter([("value", values)])?)?;
    let column = match of.is_temporal() {
        true => relabel(ident("value"), &shown)?,
        false => scalar::cast(ident("value"), &shown)?,
    };
    let scan = unnamed_scan("series", (constants, typer.session_zone()), rows)?;
    scan.project([column.alias("generate_series")])?.build()
}

/// The types of a series: those in which its ends and its step are counted, and that of its values.
pub(crate) struct Types {
    pub(crate) of: DataType,
    pub(crate) by: DataType,
    pub(crate) shown: DataType,
}

impl Types {
    /// From the types of its arguments.
    pub(crate) fn of(types: &[DataType]) -> Result<Self> {
        let (of, by) = match types {
            _ if are_wall_clock(types) => (wall_clock(), INTERVAL),
            _ if types.iter().any(DataType::is_temporal) => (TIMESTAMP, INTERVAL),
            _ if types
                .iter()
                .any(|given| given.is_numeric() && !matches!(digits(given), Some((_, 0)))) =>
            {
                return Err(bad_sql("\"generate_series\" takes integers or timestamps"));
            }
            _ => (DataType::Int64, DataType::Int64),
        };
        // Numbers are counted as BIGINT, and shown in the type that the arguments share.
        let numbers = types.iter().filter(|given| given.is_numeric() && of.is_numeric()).cloned();
        let shown =
            numbers.reduce(|one, next| common(&one, &next).unwrap_or(one)).unwrap_or(of.clone());
        Ok(Self { of, by, shown })
    }
}

pub(crate) fn of_integers(first: i64, last: i64, step: i64) -> Result<Vec<i64>> {
    steps(first, last, |value| value.checked_add(step))
}

pub(crate) fn of_times(
    first: i64,
    last: i64,
    step: IntervalMonthDayNano,
    zone: &Zone,
) -> Result<Vec<i64>> {
    // Such a step may lead forward from one month and backward from the next.
    let signs = [step.days.signum(), step.nanoseconds.signum() as i32];
    if signs.iter().any(|sign| sign * step.months.signum() < 0) {
        return Err(unsupported(
            "the months in the step of \"generate_series\" must go the way of the rest",
        ));
    }
    steps(first, last, |micros| scalar::shift_in_zone(micros, step, 1, zone).ok())
}

fn steps(first: i64, last: i64, next: impl Fn(i64) -> Option<i64>) -> Result<Vec<i64>> {
    if next(first) == Some(first) {
        return Err(bad_sql("the step of \"generate_series\" must not be zero"));
    }
    // A step that overflows leads away from zero.
    let rises = next(first).map_or(first > 0, |second| second > first);
    let is_within = |&value: &i64| if rises { value <= last } else { value >= last };
    Ok(std::iter::successors(Some(first), |&value| next(value)).take_while(is_within).collect())
}
