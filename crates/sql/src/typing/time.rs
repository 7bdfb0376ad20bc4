//! Tells instants from wall-clock times, and then forgets the difference.
//!
//! A column, `now()` and a `TIMESTAMPTZ` are instants. A `TIMESTAMP` in an expression is what some
//! clock shows. Both are microseconds, and in UTC a cast from one to the other keeps the value;
//! [`zone`](super::zone) sees to other sessions. Beyond that they differ only in which way `AT TIME ZONE` converts, and in their text.
//!
//! So a wall-clock time has [a type of its own](wall_clock) only while a plan is typed. Those few
//! operations become different functions here, and [`erase`](super::erase) then leaves one kind of timestamp.
//! Pruning, rollups and caches see `ts::timestamp` as plain `ts`.

use arrow::datatypes::DataType;
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Expr, expr::ScalarFunction, lit},
};

use super::{Typer, erase::relabel, expr::evaluate, fold};
use crate::{
    error::unsupported,
    parameters, scalar,
    types::{INTERVAL, TIMESTAMP, holds, is_wall_clock, wall_clock},
};

/// The functions whose texts and intervals are settings: a unit, a format or a zone.
const WITH_SETTINGS: [&str; 6] =
    ["calendar_bucket", "date_trunc", "date_part", "extract", "timezone", "to_char"];

/// Whether a function of these operands works on wall-clock times. Beside an instant, a wall-clock
/// time is taken for one.
pub(crate) fn are_wall_clock(operands: &[DataType]) -> bool {
    operands.iter().any(is_wall_clock) && !operands.contains(&TIMESTAMP)
}

/// Whether the function with this name gives the time of asking.
pub(crate) fn reads_clock(name: &str) -> bool {
    matches!(name, "now" | "localtimestamp" | "current_date")
}

impl Typer<'_> {
    /// Whether [`Self::convert_time`] has to make this cast.
    pub(super) fn depends_on_kind(from: &DataType, to: &DataType) -> bool {
        match to {
            DataType::Utf8 => holds(from, |inner| *inner == TIMESTAMP),
            _ => is_wall_clock(to) || is_wall_clock(from) && *to == TIMESTAMP,
        }
    }

    /// A cast to a wall-clock time, from one to an instant, or from an instant to text.
    pub(super) fn convert_time(&self, value: Expr, from: &DataType, to: &DataType) -> Result<Expr> {
        let micros = match (from, to) {
            (DataType::Timestamp(..), DataType::Utf8) => {
                return Ok(fold(scalar::call("instant_as_text", vec![value])));
            }
            (_, DataType::Utf8) => {
                return Err(unsupported("an array or record of instants cannot be cast to text"));
            }
            (DataType::Utf8, _) if value.as_literal().is_some() => {
                evaluate(&scalar::call("parse_wall_clock", vec![value]))?
            }
            (DataType::Utf8, _) => scalar::call("parse_wall_clock", vec![value]),
            (DataType::Timestamp(..), _) => value,
            _ => Typer::of(self.schema).convert(value, &TIMESTAMP)?,
        };
        relabel(micros, to)
    }

    /// Gives a call of a builtin the kind of timestamp that PostgreSQL's has.
    pub(super) fn with_kind(&self, call: ScalarFunction, given: &[DataType]) -> Result<Expr> {
        let is_wall_clock = match (call.name(), &call.args[..]) {
            ("timezone", _) if are_wall_clock(given) => {
                return Ok(scalar::call("instant_in_zone", call.args));
            }
            ("timezone" | "make_timestamp", _) => true,
            ("date_trunc", [_, _, _zone]) => false,
            // A date plus an interval is a wall-clock time too.
            ("+" | "-", _) => !given.contains(&TIMESTAMP),
            _ => are_wall_clock(given),
        };
        let call = Expr::ScalarFunction(call);
        match is_wall_clock && self.type_of(&call)? == TIMESTAMP {
            true => relabel(fold(call), &wall_clock()),
            false => Ok(call),
        }
    }

    pub(super) fn reading_of_clock(&self, name: &str) -> Result<Expr> {
        let Some(clock) = self.clock else {
            return Err(unsupported(format!("a view cannot use \"{name}\": it would go stale")));
        };
        let now = lit(ScalarValue::TimestampMicrosecond(Some(clock.now_micros), None));
        match name {
            "now" => Ok(now),
            "localtimestamp" => self.convert(now, &wall_clock()),
            _ => self.convert(now, &DataType::Date32),
        }
    }
}

/// Demands that a call's settings other than its zone are constants, and gives each unit its one name. The call is then
/// tried on NULL, so that a wrong setting shows before any row is read.
pub(super) fn check_settings(
    call: &mut ScalarFunction,
    wanted: &[DataType],
    typer: &Typer,
) -> Result<()> {
    let name = call.func.name();
    if !WITH_SETTINGS.contains(&name) {
        return Ok(());
    }
    let mut trial = Vec::new();
    let mut is_null = false;
    for (at, (operand, wanted)) in call.args.iter_mut().zip(wanted).enumerate() {
        let is_zone =
            matches!((name, at), ("timezone", 0) | ("date_trunc", 2) | ("calendar_bucket", 4));
        let is_setting = *wanted == DataType::Utf8 || name == "timezone" && *wanted == INTERVAL;
        if is_setting && parameters::is_example(operand) {
            *operand = lit(ScalarValue::Utf8(None));
        }
        trial.push(match operand {
            _ if !is_setting => lit(ScalarValue::try_from(wanted)?),
            Expr::Literal(setting, _) if !setting.is_null() => operand.clone(),
            _ if is_zone => lit(ScalarValue::try_from(wanted)?),
            // With NULL for its time, the call gives NULL under any unit or format.
            Expr::Literal(..) => {
                (*operand, is_null) = (lit("day"), true);
                operand.clone()
            }
            _ => {
                return Err(unsupported(format!(
                    "the text given to \"{name}\" must be a constant"
                )));
            }
        });
    }
    for (time, _) in
        call.args.iter_mut().zip(wanted).filter(|it| is_null && *it.1 != DataType::Utf8)
    {
        *time = lit(ScalarValue::try_from(typer.type_of(time)?)?);
    }
    evaluate(&call.func.call(trial))?;
    if let ("date_trunc" | "date_part", [unit, ..]) | ("extract", [_, unit]) =
        (name, &mut call.args[..])
        && let Expr::Literal(ScalarValue::Utf8(Some(spelling)), _) = unit
        && let Some(own_name) = scalar::unit_named(spelling)
    {
        *spelling = own_name.to_owned();
    }
    Ok(())
}
