//! `sum`, `avg`, `min` and `max` of intervals, and the aggregates of a `TIME`, made of aggregates that workers can fold.
//!
//! Months, days and microseconds are summed apart, as PostgreSQL does. An extreme is the text of the interval with
//! the least or the greatest length. A `TIME` is aggregated as its text, which compares as it does.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    logical_expr::{
        Aggregate, Expr, ExprSchemable, LogicalPlan, Window, WindowFunctionDefinition, ident, lit,
    },
};

use super::{Typer, renamed, typed_node};
use crate::{
    Clock, aggregate,
    error::unsupported,
    names::FUNCTIONS,
    scalar,
    state_tables::MERGED,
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
        if let Some((of_texts, result)) = of_times(call, &typer)? {
            let name = format!("\u{2}texts of {at}");
            parts.push(of_texts.alias(&name));
            columns[at] = scalar::cast(ident(name), &result)?;
            continue;
        }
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
        columns[at] = if let "min" | "max" = function {
            let text = scalar::cast(value.clone(), &DataType::Utf8)?;
            scalar::cast(part(&format!("arg_{function}"), vec![text, value]), &INTERVAL)?
        } else {
            let totals = [0, 1, 2].map(|nth: i32| {
                part("sum", vec![scalar::call("interval_field", vec![value.clone(), lit(nth)])])
            });
            match function {
                "sum" => scalar::call("interval_of_fields", totals.into()),
                _ => mean(totals, part("count", vec![value])),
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

/// The mean of intervals whose fields have these totals, which may be too large for an interval. So only their
/// remainders are divided as one. Those leave even quotients, so that a half is rounded as in the whole.
fn mean(totals: [Expr; 3], count: Expr) -> Expr {
    let apply =
        |name, left: &Expr, right: &Expr| scalar::call(name, vec![left.clone(), right.clone()]);
    let twice = apply("+", &count, &count);
    let remainders = totals.each_ref().map(|total| apply("%", total, &twice));
    let quotients = totals.iter().zip(&remainders);
    let quotients = quotients.map(|(total, rest)| apply("/", &apply("-", total, rest), &count));
    let whole = scalar::call("interval_of_fields", quotients.collect());
    apply("+", &whole, &apply("/", &scalar::call("interval_of_fields", remainders.into()), &count))
}

/// If an aggregate is given a `TIME`: the same call with its text, and the type of the call as it was.
fn of_times(call: &Expr, typer: &Typer) -> Result<Option<(Expr, DataType)>> {
    let is_time = |value: &Expr| value.get_type(typer.schema).is_ok_and(|own| own == TIME);
    let mut call = call.clone().unalias();
    let Some(function) = aggregate::function_in(&mut call).cloned() else { return Ok(None) };
    let arguments = match &mut call {
        _ if function.name() == MERGED || function.name() == "grouping" => return Ok(None),
        // A plain count takes any type, and views have stored it apart from a count of the texts.
        Expr::AggregateFunction(it) if function.name() == "count" && !it.params.distinct => {
            return Ok(None);
        }
        Expr::AggregateFunction(it) => &mut it.params.args,
        Expr::WindowFunction(it) => &mut it.params.args,
        _ => return Ok(None),
    };
    if !arguments.iter().any(is_time) {
        return Ok(None);
    }
    let types = arguments.iter().map(|value| typer.type_of(&typer.typed(value.clone())?));
    let result = function.return_type(&types.collect::<Result<Vec<_>>>()?)?;
    for time in arguments.iter_mut().filter(|value| is_time(value)) {
        *time = scalar::cast(std::mem::take(time), &DataType::Utf8)?;
    }
    Ok(Some((call, result)))
}

/// The function and the argument of a call that gives `result`, if it is one of those over intervals.
fn of_interval(
    call: &Expr,
    result: &DataType,
    typer: &Typer,
) -> Result<Option<(&'static str, Expr)>> {
    let (name, arguments, is_distinct) = match call {
        _ if !matches!(result, DataType::Interval(_)) => return Ok(None),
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
    Ok((typer.type_of(&typer.typed(value.clone())?)? == INTERVAL)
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
