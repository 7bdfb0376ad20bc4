//! The forms of `time_bucket(width, time [, zone] [, origin] [, offset])`.

use arrow::datatypes::{DataType, IntervalMonthDayNano as Interval};
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Expr, lit},
};
use tallyfold_model::time::{DAY, Zone, parse_instant};

use super::{Typer, are_wall_clock, erase::relabel, fold};
use crate::{
    error::bad_sql,
    parameters,
    scalar::{self, DEFAULT_ORIGIN},
    syntax::{LABEL, PLUS_SIGN},
    types::{INTERVAL, TIMESTAMP, wall_clock},
};

/// A typed argument, with the name that the call gave it.
type Argument = (Option<String>, Expr);

/// The arguments that follow the width and the time.
#[derive(Default)]
struct Options {
    zone: Option<Expr>,
    origin: Option<Expr>,
    offset: Option<Expr>,
}

impl Typer<'_> {
    /// Types some arguments, whose names are their labels.
    pub(super) fn named_arguments(&self, arguments: Vec<Expr>) -> Result<Vec<Argument>> {
        let each = arguments.into_iter().map(|value| {
            let name = operands_of(&value, LABEL).and_then(|it| text(it.get(1)?));
            Ok((name.filter(|it| *it != PLUS_SIGN).map(Into::into), self.typed(value)?))
        });
        each.collect()
    }

    /// Types a call of `time_bucket`, which has at least a width and a time.
    pub(super) fn time_bucket(&self, arguments: Vec<Argument>) -> Result<Expr> {
        let (names, mut arguments): (Vec<_>, Vec<_>) = arguments.into_iter().unzip();
        let given = &arguments.iter().map(|it| self.type_of(it)).collect::<Result<Vec<_>>>()?;
        scalar::operand_types(&crate::names::FUNCTIONS.scalars["time_bucket"], given)?;
        if given[1].is_integer() {
            let shared = self.shared_type(&arguments)?;
            let wide = arguments.into_iter().map(|it| self.convert(it, &DataType::Int64));
            let call = scalar::call("time_bucket", wide.collect::<Result<_>>()?);
            return self.convert(fold(call), &shared);
        }
        let Options { zone, origin, offset } = self.options(arguments.split_off(2), &names[2..])?;
        let is_of_dates = given[1] == DataType::Date32
            && !given.iter().any(|own| matches!(own, DataType::Timestamp(..)));
        let is_wall_clock = zone.is_none() && (are_wall_clock(given) || is_of_dates);
        let kind = if is_wall_clock { wall_clock() } else { TIMESTAMP };
        let micros = |time| relabel(self.convert(time, &kind)?, &TIMESTAMP);
        let time = micros(arguments.remove(1))?;
        let width = self.convert(arguments.remove(0), &INTERVAL)?;
        let offset = self.convert(offset.unwrap_or(lit("0")), &INTERVAL)?;
        let origin = match (origin, &zone) {
            (None, _) => instant(DEFAULT_ORIGIN),
            (Some(origin), None) => micros(origin)?,
            (Some(origin), Some(zone)) => {
                fold(scalar::call("timezone", vec![zone.clone(), micros(origin)?]))
            }
        };
        let is_of_days =
            |length: &Expr| interval(length).is_some_and(|it| it.nanoseconds % (DAY * 1000) == 0);
        let gives_dates =
            is_of_dates && zone.is_none() && [&width, &offset].into_iter().all(is_of_days);
        let call = match (&zone, phase(&width, &origin, &offset)) {
            (None, Some(0)) => scalar::call("date_bin", vec![width, time]),
            (None, Some(phase)) => scalar::call("date_bin", vec![width, time, instant(phase)]),
            _ => {
                let operands = vec![width, time, origin, offset, zone.unwrap_or(lit("UTC"))];
                in_its_zone(self.call(scalar::call("calendar_bucket", operands))?)
            }
        };
        self.convert(
            relabel(fold(call), &kind)?,
            if gives_dates { &DataType::Date32 } else { &kind },
        )
    }

    /// Tells the options that have no names apart by their types, a quoted constant by what it spells, and a
    /// parameter by its place.
    fn options(&self, arguments: Vec<Expr>, names: &[Option<String>]) -> Result<Options> {
        let mut options = Options::default();
        for (at, (value, name)) in arguments.into_iter().zip(names).enumerate() {
            let (own, constant) = (self.type_of(&value)?, value.as_literal());
            let is_interval = || self.convert(value.clone(), &INTERVAL).is_ok();
            let option = match (name.as_deref(), text(&value)) {
                // After a zone, NULL stands for the default.
                _ if options.zone.is_some() && constant.is_some_and(ScalarValue::is_null) => {
                    continue;
                }
                (Some("timezone"), _) => &mut options.zone,
                (Some("origin"), _) => &mut options.origin,
                (Some(_), _) => &mut options.offset,
                _ if parameters::is_example(&value) => match at {
                    0 => &mut options.zone,
                    1 if options.origin.is_none() => &mut options.origin,
                    _ => &mut options.offset,
                },
                (_, Some(text)) if parse_instant(text).is_some() => &mut options.origin,
                (_, Some(text)) if at == 0 && Zone::named(text).is_some() => &mut options.zone,
                (_, text) if own == INTERVAL || text.is_some() && is_interval() => {
                    &mut options.offset
                }
                _ if at == 0 && own == DataType::Utf8 => &mut options.zone,
                _ => &mut options.origin,
            };
            if option.replace(value).is_some() {
                let form = "time_bucket(width, time [, zone] [, origin] [, offset])";
                return Err(bad_sql(format!("\"time_bucket\" is written {form}")));
            }
        }
        Ok(options)
    }
}

/// Makes a call of `calendar_bucket` one of `zoned_bucket`, unless it is in UTC, whose clocks never change.
fn in_its_zone(call: Expr) -> Expr {
    let is_utc = |zone| text(zone).is_some_and(|it| it.eq_ignore_ascii_case("UTC"));
    match operands_of(&call, "calendar_bucket") {
        Some(operands @ [.., zone]) if !is_utc(zone) => {
            scalar::call("zoned_bucket", operands.into())
        }
        _ => call,
    }
}

fn operands_of<'a>(value: &'a Expr, function: &str) -> Option<&'a [Expr]> {
    let Expr::ScalarFunction(call) = value else { return None };
    (call.name() == function).then_some(&call.args)
}

pub(super) fn text(value: &Expr) -> Option<&str> {
    value.as_literal()?.try_as_str()?.map(str::trim_ascii)
}

fn instant(micros: i64) -> Expr {
    lit(ScalarValue::TimestampMicrosecond(Some(micros), None))
}

fn interval(value: &Expr) -> Option<Interval> {
    let ScalarValue::IntervalMonthDayNano(interval) = value.as_literal()? else { return None };
    *interval
}

/// How long after the start of 1970 a bucket begins, if all buckets have one known width.
fn phase(width: &Expr, origin: &Expr, offset: &Expr) -> Option<i64> {
    let micros = |length| scalar::shift(0, interval(length).filter(|it| it.months == 0)?, 1).ok();
    let ScalarValue::TimestampMicrosecond(origin, _) = origin.as_literal()? else { return None };
    let width = micros(width).filter(|width| *width > 0)?;
    Some((*origin)?.checked_add(micros(offset)?)?.rem_euclid(width))
}
