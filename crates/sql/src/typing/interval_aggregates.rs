//! `sum`, `avg`, `min` and `max` of intervals, made of aggregates that workers can fold.
//!
//! Months, days and microseconds are summed apart, as PostgreSQL does. An extreme is the text of the interval with
//! the least or the greatest length. The same goes for `min` and `max` of a `TIME`, whose texts sort as it does.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    logical_expr::{Aggregate, Expr, LogicalPlan, Window, WindowFunctionDefinition, ident, lit},
};

use super::{Typer, renamed, typed_node};
use crate::{
    Clock,
    error::unsupported,
    names::FUNCTIONS,
    scalar,
    types::{INTERVAL, TIME},
};

/// The aggregates that take an interval and give one.
pub(crate) const OF_INTERVALS: [&str; 4] = ["sum", "avg", "min", "max"];

/// The typed steps that stand for an aggregate or a window, if it has such a call. Its input is typed.
pub(super) fn taken_apart(step: &LogicalPlan, clock: Option<Clock>) -> Result<Option<LogicalPlan>> {
    let (input, calls) = match step {
        LogicalPlan::Aggregate(it) => (&it.input, &it.aggr_expr),
        LogicalPlan::Window(it) => (&it.input, &it.window_expr),
        _ => return Ok(None),
    };
    let typer = Typer { schema: input.schema(), clock };
    let mut columns = Vec::from_iter(step.schema().columns().into_iter().map(Expr::Column));
    let (first, mut parts) = (columns.len() - calls.len(), Vec::new());
    for (at, call) in (first..).zip(calls) {
        let Some((function, value)) =
            of_interval(call, step.schema().field(at).data_type(), &typer)?
        else {
            parts.push(call.clone());
            continue;
        };
        let mut part = |function: &str, arguments| {
            let name = format!("\u{2}part {} of {at}", parts.len());
            parts.push(like(call, function, arguments).alias(&name));
            ident(name)
        };
        columns[at] = if *step.schema().field(at).data_type() == TIME {
            scalar::cast(part(function, vec![scalar::cast(value, &DataType::Utf8)?]), &TIME)?
        } else if let "min" | "max" = function {
            let text = scalar::cast(value.clone(), &DataType::Utf8)?;
            scalar::cast(part(&format!("arg_{function}"), vec![text, value]), &INTERVAL)?
        } else {
            let field = |nth: i32| {
                part("sum", vec![scalar::call("interval_field", vec![value.clone(), lit(nth)])])
            };
            let total = scalar::call("interval_of_fields", (0..3).map(field).collect());
            if function == "sum" {
                total
            } else {
                scalar::call("/", vec![total, part("count", vec![value])])
            }
        };
    }
    let apart = match step {
        _ if parts == *calls => return Ok(None),
        LogicalPlan::Aggregate(it) => {
            LogicalPlan::Aggregate(Aggregate::try_new(input.clone(), it.group_expr.clone(), parts)?)
        }
        _ => LogicalPlan::Window(Window::try_new(parts, input.clone())?),
    };
    typed_node(renamed(columns, Arc::new(typed_node(apart, clock)?), step.schema())?, clock)
        .map(Some)
}

/// The function and the argument of a call that gives `result`, if it is one of those over intervals.
fn of_interval(
    call: &Expr,
    result: &DataType,
    typer: &Typer,
) -> Result<Option<(&'static str, Expr)>> {
    let (name, arguments, is_distinct) = match call {
        _ if !matches!(result, DataType::Interval(_) | DataType::Time64(_)) => return Ok(None),
        Expr::Alias(named) => return of_interval(&named.expr, result, typer),
        Expr::AggregateFunction(it) => (it.func.name(), &it.params.args, it.params.distinct),
        Expr::WindowFunction(it) => (it.fun.name(), &it.params.args, it.params.distinct),
        _ => return Ok(None),
    };
    let (Some(function), [value]) =
        (OF_INTERVALS.into_iter().find(|it| *it == name), &arguments[..])
    else {
        return Ok(None);
    };
    if is_distinct && matches!(function, "sum" | "avg") {
        return Err(unsupported(format!(
            "\"{function}\" takes no DISTINCT intervals; give it extract(epoch FROM ...)"
        )));
    }
    Ok([INTERVAL, TIME]
        .contains(&typer.type_of(&typer.typed(value.clone())?)?)
        .then(|| (function, value.clone())))
}

/// A call of another aggregate, over the same rows.
fn like(call: &Expr, function: &str, arguments: Vec<Expr>) -> Expr {
    let (mut call, function) = (call.clone().unalias(), FUNCTIONS.aggregates[function].clone());
    match &mut call {
        Expr::AggregateFunction(it) => {
            (it.func, it.params.args, it.params.distinct) = (function, arguments, false)
        }
        Expr::WindowFunction(it) => {
            (it.fun, it.params.args, it.params.distinct) =
                (WindowFunctionDefinition::AggregateUDF(function), arguments, false);
        }
        _ => {}
    }
    call
}
