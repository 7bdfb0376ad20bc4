//! Spells out what the session's time zone means for each expression.
//!
//! Wherever an instant is taken apart, written as text or made from a date or a wall-clock time, the
//! zone becomes an argument of the call. So a typed plan does not depend on its session, and no worker,
//! rollup or waiting `DELETE` hears of one. In UTC none of this changes a value, and it is all left out.

use arrow::datatypes::DataType::{self, Date32, Decimal128, Float64, Int32, Utf8};
use datafusion::{
    common::{ScalarValue, tree_node::TreeNode},
    error::Result,
    logical_expr::{Expr, expr::ScalarFunction, lit},
};
use tallyfold_model::time::SessionZone;

use super::{Typer, are_wall_clock, erase::relabel, expr::evaluate, fold, reads_clock};
use crate::{
    error::unsupported,
    scalar,
    types::{INTERVAL, TIME, TIMESTAMP, holds, is_wall_clock, wall_clock},
};

/// The zone as an argument, unless it is UTC.
fn argument(zone: SessionZone) -> Option<Expr> {
    (zone != SessionZone::UTC).then(|| lit(zone.in_expressions()))
}

impl Typer<'_> {
    pub(crate) fn session_zone(&self) -> SessionZone {
        self.clock.map_or(SessionZone::UTC, |clock| clock.zone)
    }

    /// Types the condition of a `CHECK` that has kept the zone of its session, which is the first argument.
    pub(super) fn in_own_zone(&self, arguments: &[Expr]) -> Result<Expr> {
        // Subqueries have been typed by now, and a plan notes its readings of the clock in the session's zone.
        let is_foreign = |node: &Expr| match node {
            Expr::ScalarFunction(call) => Ok(reads_clock(call.name())),
            _ => {
                Ok(matches!(node, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)))
            }
        };
        if let [Expr::Literal(zone, _), condition] = arguments
            && let Some(zone) = zone.try_as_str().flatten().and_then(SessionZone::parse)
            && !condition.exists(is_foreign)?
        {
            let clock = Some(self.clock.unwrap_or(0.into()).in_zone(zone));
            let typer = Typer { clock, ..*self };
            return typer.condition(typer.typed(condition.clone())?);
        }
        Err(unsupported("\"in_time_zone\" takes a zone and the condition of a CHECK"))
    }

    /// The cast, if it goes by the session's zone.
    pub(super) fn cast_in_zone(
        &self,
        value: &Expr,
        from: &DataType,
        to: &DataType,
    ) -> Result<Option<Expr>> {
        let (Some(clock), Some(zone)) = (self.clock, argument(self.session_zone())) else {
            return Ok(None);
        };
        let is_local = |own: &DataType| is_wall_clock(own) || *own == Date32;
        let value = value.clone();
        Ok(Some(match (from, to) {
            (Utf8, &TIMESTAMP) if value.as_literal().is_some() => {
                let Some(zone) = argument(clock.zone_of_constants) else { return Ok(None) };
                evaluate(&scalar::call("parse_in_zone", vec![zone, value]))?
            }
            (Utf8, &TIMESTAMP) => scalar::call("parse_in_zone", vec![zone, value]),
            (_, &TIMESTAMP) if is_local(from) => {
                fold(scalar::call("instant_in_zone", vec![zone, value]))
            }
            (&TIMESTAMP, Utf8) => fold(scalar::call("text_in_zone", vec![zone, value])),
            (&TIMESTAMP, _) if is_local(to) || *to == TIME => {
                let shown = fold(scalar::call("timezone", vec![zone, value]));
                self.convert(relabel(shown, &wall_clock())?, to)?
            }
            _ if !from.is_null()
                && to.is_nested()
                && [from, to].iter().any(|it| holds(it, |leaf| *leaf == TIMESTAMP)) =>
            {
                return Err(unsupported(
                    "outside UTC, an array or record of instants cannot be cast; cast its items",
                ));
            }
            _ => return Ok(None),
        }))
    }

    /// The call, if it shows the session's zone itself at some instant. Those need it in UTC too.
    pub(super) fn call_about_zone(
        &self,
        name: &str,
        arguments: &[Expr],
        given: &[DataType],
    ) -> Result<Option<Expr>> {
        let at = usize::from(name == "date_part");
        let (instant, setting) = match (name, given.get(at), arguments.len()) {
            ("extract" | "date_part", Some(&TIMESTAMP), 2)
            | ("to_char", Some(&(TIMESTAMP | Date32)), 2) => (&arguments[at], &arguments[1 - at]),
            _ => return Ok(None),
        };
        let text = setting.as_literal().and_then(|it| it.try_as_str()?).unwrap_or_default();
        let call = |name, arguments: &[Expr]| self.call(scalar::call(name, arguments.into()));
        if name == "to_char" {
            let zone = lit(self.session_zone().in_expressions());
            let in_zone = || {
                let instant = self.convert(instant.clone(), &TIMESTAMP)?;
                Ok(scalar::call("to_char_in_zone", vec![instant, setting.clone(), zone]))
            };
            return scalar::shows_zone(text).then(in_zone).transpose();
        }
        let (unit_s, wraps_at) = match text.trim_matches('\'').to_lowercase().as_str() {
            "timezone" => (1, i32::MAX),
            "timezone_hour" => (3600, i32::MAX),
            "timezone_minute" => (60, 60),
            _ => return Ok(None),
        };
        let epoch = |time| call("extract", &[time, lit("epoch")]);
        let shown = self.convert(instant.clone(), &wall_clock())?;
        let east_s = self.convert(call("-", &[epoch(shown)?, epoch(instant.clone())?])?, &Int32)?;
        let field = call("%", &[call("/", &[east_s, lit(unit_s)])?, lit(wraps_at)])?;
        self.convert(field, &if name == "extract" { Decimal128(10, 0) } else { Float64 }).map(Some)
    }

    /// The call of a builtin, if it goes by the session's zone. `wanted` has the types that it takes.
    pub(super) fn call_in_zone(
        &self,
        call: &ScalarFunction,
        given: &[DataType],
        wanted: &[DataType],
    ) -> Result<Option<Expr>> {
        let Some(zone) = argument(self.session_zone()) else { return Ok(None) };
        let name = call.name();
        // Where a function does not take dates, PostgreSQL makes instants of them.
        let takes_dates = matches!(name, "+" | "-" | "extract" | "date_part");
        let is_of_instants = given.contains(&TIMESTAMP)
            || name == "date_trunc" && given.len() == 3
            || !(are_wall_clock(given) || takes_dates && given.contains(&Date32));
        if name == "to_timestamp" && given.len() == 2 {
            let shown = fold(call.func.call(call.args.clone()));
            return Ok(Some(scalar::call("instant_in_zone", vec![zone, shown])));
        }
        let Some(at) = wanted.iter().position(|it| *it == TIMESTAMP).filter(|_| is_of_instants)
        else {
            return Ok(None);
        };
        let instants = call.args.iter().zip(wanted).map(|(value, wanted)| match *wanted {
            TIMESTAMP | INTERVAL => self.convert(value.clone(), wanted),
            _ => Ok(value.clone()),
        });
        let mut arguments = instants.collect::<Result<Vec<_>>>()?;
        match name {
            "date_trunc" if arguments.len() == 2 => arguments.push(zone),
            "extract" | "date_part" if arguments.contains(&lit("epoch")) => {}
            "extract" | "date_part" | "to_char" => {
                arguments[at] = self.convert(arguments[at].clone(), &wall_clock())?;
            }
            "age" => {
                let shown =
                    arguments.into_iter().map(|instant| self.convert(instant, &wall_clock()));
                arguments = shown.collect::<Result<_>>()?;
            }
            "+" | "-" if wanted[1 - at] == INTERVAL && !is_only_time(&arguments[1 - at]) => {
                let (instant, by) = (arguments.remove(at), arguments.remove(0));
                let sign = lit(if name == "+" { 1i64 } else { -1 });
                return Ok(Some(scalar::call("shift_in_zone", vec![zone, instant, by, sign])));
            }
            _ => {}
        }
        self.with_kind(ScalarFunction::new_udf(call.func.clone(), arguments), wanted).map(Some)
    }
}

/// Whether it is an interval without days or months, whose length is the same in every zone.
fn is_only_time(interval: &Expr) -> bool {
    matches!(interval.as_literal(), Some(ScalarValue::IntervalMonthDayNano(Some(parts)))
        if parts.months == 0 && parts.days == 0)
}
