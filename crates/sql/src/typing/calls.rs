//! The rule for a call of a function or of an arithmetic operator.

use arrow::datatypes::DataType;
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{Case, Expr, expr::ScalarFunction, lit},
};

use super::{
    Typer,
    expr::{is_quoted, quoted_decimal},
    fold,
    intervals::holds_interval,
    relabel, time, uses,
};
use crate::{
    error::{bad_sql, unsupported},
    names::FUNCTIONS,
    scalar,
    types::{
        INTERVAL, MOST_DIGITS, TIMESTAMP, common, decimal, digits, holds, is_numeric, type_name,
        wall_clock,
    },
};

/// The type that a value has once `=` has compared it with another, which is the type of `nullif`.
fn compared_as(own: &DataType, other: &DataType) -> DataType {
    match (digits(own), other) {
        _ if is_numeric(own) || is_numeric(other) => common(own, other).unwrap_or(own.clone()),
        (Some(_), DataType::Float64) => DataType::Float64,
        (Some((before, after)), DataType::Decimal128(..)) => decimal(before, after),
        _ => own.clone(),
    }
}

/// The values that a typed `coalesce` chooses from, or else just this value. A `coalesce` or a `nullif` repeats its
/// operand, so one around another goes on with the same `CASE`. Otherwise each level would double its size.
fn coalesced(value: Expr) -> Vec<Expr> {
    match value {
        Expr::Case(Case { expr: None, when_then_expr: branches, else_expr: Some(last) })
            if branches.iter().all(|(when, then)| **when == fold(then.clone().is_not_null())) =>
        {
            branches.into_iter().map(|(_, then)| *then).chain([*last]).collect()
        }
        other => vec![other],
    }
}

/// A branch of a `CASE`.
type Branch = (Box<Expr>, Box<Expr>);

/// The branches in which a typed `nullif` gives NULL, and its value otherwise. Any other value has no such branches.
fn nulled(value: Expr) -> (Vec<Branch>, Box<Expr>) {
    match value {
        Expr::Case(Case { expr: None, when_then_expr: branches, else_expr: Some(last) })
            if last.as_literal().is_none()
                && branches
                    .iter()
                    .all(|(_, then)| then.as_literal().is_some_and(ScalarValue::is_null)) =>
        {
            (branches, last)
        }
        other => (Vec::new(), other.into()),
    }
}

impl Typer<'_> {
    /// A numeric is rounded while it still has all its digits.
    fn number_to_char(&self, mut args: Vec<Expr>, own: &DataType) -> Result<Expr> {
        if is_numeric(own) {
            let template = args[1].as_literal().and_then(|it| it.try_as_str().flatten());
            let template = template.ok_or_else(|| {
                unsupported("for a mean or a root, the template of \"to_char\" must be a constant")
            })?;
            let places = scalar::places_of_template(template)?.min(MOST_DIGITS.into());
            args[0] =
                self.convert(args[0].clone(), &DataType::Decimal128(MOST_DIGITS, places as i8))?;
        }
        self.call(scalar::call("number_to_char", args))
    }

    /// The operands of `OVERLAPS` with an end for each length. A start first takes the type that all the times share,
    /// since that decides on which clock its length is added. `wanted` is that type, whatever its kind.
    fn periods_with_ends(
        &self,
        mut args: Vec<Expr>,
        given: &[DataType],
        wanted: &DataType,
    ) -> Result<Vec<Expr>> {
        let shared = if time::are_wall_clock(given) { &wall_clock() } else { wanted };
        for end in [1, 3].into_iter().filter(|&end| given[end] == INTERVAL) {
            args[end - 1] = self.convert(args[end - 1].clone(), shared)?;
            args[end] = fold(self.call(scalar::call("+", args[end - 1..=end].to_vec()))?);
        }
        Ok(args)
    }

    pub(super) fn call(&self, call: Expr) -> Result<Expr> {
        let Expr::ScalarFunction(ScalarFunction { func, mut args }) = call else { return Ok(call) };
        let is_in_doubles = uses::asks_for_doubles(&func);
        let func = if is_in_doubles { FUNCTIONS.scalars[func.name()].clone() } else { func };
        let name = func.name();
        if ["+", "-", "*", "/", "%", "nullif"].contains(&name) {
            self.read_decimals(&mut args);
        } else if let ("width_bucket", [numbers @ .., _]) = (name, &mut args[..]) {
            self.read_decimals(numbers);
        }
        let mut given = args.iter().map(|value| self.type_of(value)).collect::<Result<Vec<_>>>()?;
        match (name, &given[..]) {
            ("to_char", [own, _]) if own.is_numeric() || is_numeric(own) => {
                return self.number_to_char(args, own);
            }
            _ if let Some(call) = self.call_about_zone(name, &args, &given)? => return Ok(call),
            ("format", _) => return self.as_texts(&mut args, &given).map(|()| func.call(args)),
            _ => {}
        }
        if !is_in_doubles && let Some(call) = self.numeric_call(name, &args, &given)? {
            return Ok(call);
        }
        self.show_unless_chosen(name, &mut args, &mut given)?;
        let wanted = scalar::operand_types(&func, &given)?;
        match (name, &args[..]) {
            _ if time::reads_clock(name) => return self.reading_of_clock(name),
            ("cast", _)
                if let DataType::List(item) = &given[1]
                    && item.data_type().is_temporal() =>
            {
                return self.cast_to_times(args.swap_remove(0), item.data_type());
            }
            (scalar::NUMERIC_ARRAY, _) => {
                return self.cast_to_numerics(args.swap_remove(0), &wanted[0]);
            }
            ("cast", _) => return self.convert(args.swap_remove(0), &given[1]),
            ("relabel", _) => return relabel(args.swap_remove(0), &given[1]),
            ("||" | "array_cat", _) if given.iter().any(|own| matches!(own, DataType::List(_))) => {
                return self.joined_arrays(args);
            }
            ("is_among" | "position_among", _) => return self.search(name, args, None),
            ("overlaps", _) if given.contains(&INTERVAL) => {
                return self.call(func.call(self.periods_with_ends(args, &given, &wanted[0])?));
            }
            ("series_array", _) => return self.series_array(args, &given),
            ("make_timestamptz", fields) if fields.len() == 6 => {
                return self.convert(self.call(scalar::call("make_timestamp", args))?, &TIMESTAMP);
            }
            // Of the types that this function takes, PostgreSQL prefers an instant for a parameter.
            ("date", [value]) if crate::parameters::is_example(value) => {
                let instant = self.convert(args.swap_remove(0), &crate::types::TIMESTAMP)?;
                return self.convert(instant, &DataType::Date32);
            }
            ("date", _) => return self.convert(args.swap_remove(0), &DataType::Date32),
            ("numeric", [text]) if let Some(decimal) = quoted_decimal(text) => return Ok(decimal),
            ("coalesce", [_, _, ..]) => {
                let mut values = Vec::from_iter(args.into_iter().flat_map(coalesced));
                let otherwise = values.pop().map(Box::new);
                let branch = |value: Expr| (fold(value.clone().is_not_null()).into(), value.into());
                return self.case(Case::new(
                    None,
                    values.into_iter().map(branch).collect(),
                    otherwise,
                ));
            }
            ("coalesce", [only]) => return Ok(only.clone()),
            ("nullif", [value, other]) => {
                let branch = (other.clone().into(), lit(ScalarValue::Null).into());
                let promoted = match is_quoted(value) {
                    true => self.shared_type(&args)?,
                    false => compared_as(&given[0], &given[1]),
                };
                let (earlier, value) = nulled(self.convert(value.clone(), &promoted)?);
                let mut case =
                    self.case(Case::new(Some(value.clone()), vec![branch], Some(value)))?;
                if let Expr::Case(case) = &mut case {
                    case.when_then_expr.splice(..0, earlier);
                }
                return Ok(case);
            }
            ("greatest" | "least", _) if given.iter().any(holds_interval) => {
                let by_length =
                    if name == "greatest" { "longest_interval" } else { "shortest_interval" };
                return self.call(scalar::call(by_length, args));
            }
            ("array_to_string", _) if given.iter().any(|it| holds(it, DataType::is_temporal)) => {
                return Err(unsupported("\"array_to_string\" does not take times; use string_agg"));
            }
            // The text of a time depends on its kind, which only typing knows.
            ("||", _) if given.iter().any(DataType::is_temporal) => {
                let text = |value| self.convert(value, &DataType::Utf8);
                return self.call(func.call(args.into_iter().map(text).collect::<Result<_>>()?));
            }
            _ => {}
        }
        if !scalar::is_builtin(&func) {
            return self.borrowed(ScalarFunction { func, args });
        }
        let are_wall_clock = time::are_wall_clock(&given);
        for ((value, given), wanted) in args.iter_mut().zip(&given).zip(&wanted) {
            if is_quoted(value) && are_wall_clock && *wanted == TIMESTAMP {
                *value = self.convert(value.clone(), &wall_clock())?;
            } else if is_quoted(value) {
                *value = self.convert(value.clone(), wanted)?;
            } else if *given == DataType::Utf8 && given != wanted && name != "numeric" {
                return Err(bad_sql(format!("\"{name}\" needs {}, not TEXT", type_name(wanted))));
            }
        }
        let mut call = ScalarFunction { func, args };
        time::check_settings(&mut call, &wanted, self)?;
        match self.call_in_zone(&call, &given, &wanted)? {
            Some(call) => Ok(call),
            None => self.with_kind(call, &given),
        }
    }
}
