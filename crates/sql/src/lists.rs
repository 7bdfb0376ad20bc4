//! `array_agg` and `string_agg`, made into a statistic that workers can fold.
//!
//! DataFusion's own versions need all of a group's rows in one place and in order. Ours keeps each value
//! with a sort key, so that it merges in any order. It serves wherever the call has an order and its values
//! are of a column's type. `string_agg` is such an array, joined where the answer is finished.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Aggregate, Expr, LogicalPlan, SortExpr, expr::AggregateFunction,
        expr_rewriter::NamePreserver, lit, when,
    },
};
use tallyfold_model::ColumnType;

use crate::{
    aggregate,
    expand::call_of,
    scalar, statistic_of, table_of,
    ties::is_ordered,
    types::{canonical, is_numeric},
    typing::{Typer, renamed},
};

/// The value that a call collects, if it is one of DataFusion's and the value has a column's type.
fn collected<'a>(call: &'a AggregateFunction, typer: &Typer) -> Option<&'a Expr> {
    let collects = matches!(call.func.name(), "array_agg" | "string_agg");
    let value =
        call.params.args.first().filter(|_| collects && statistic_of(&call.func).is_none())?;
    let own = canonical(&typer.type_of(value).ok()?);
    (is_numeric(&own) || ColumnType::from_arrow(&own).is_some()).then_some(value)
}

/// Extends each order so that no result depends on the order in which rows arrived.
///
/// Calls with the same order and filter break ties by all of their values, so their items stay aligned.
/// A call without an order is given one only over a table, and only if no subquery sorts its rows.
pub(crate) fn with_total_orders(mut aggregate: Aggregate, typer: &Typer) -> Result<Aggregate> {
    let calls = aggregate.aggr_expr.iter().filter_map(call_of).filter(|it| !it.params.distinct);
    let calls = Vec::from_iter(calls.filter(|call| collected(call, typer).is_some()).cloned());
    if calls.is_empty() {
        return Ok(aggregate);
    }
    let is_sorted = is_ordered(&aggregate.input)
        || aggregate.input.exists(|step| Ok(matches!(step, LogicalPlan::Sort(_))))?;
    let reads_table = aggregate.input.exists(|step| {
        Ok(matches!(step, LogicalPlan::TableScan(scan) if table_of(scan).is_some()))
    })?;
    for measure in &mut aggregate.aggr_expr {
        let Some(mut call) = call_of(measure).filter(|&call| calls.contains(call)).cloned() else {
            continue;
        };
        if call.params.order_by.is_empty() && (is_sorted || !reads_table) {
            continue;
        }
        let is_alike = |other: &&AggregateFunction| {
            other.params.order_by == call.params.order_by
                && other.params.filter == call.params.filter
        };
        for other in Vec::from_iter(calls.iter().filter(is_alike)) {
            let value = typer.comparable(other.params.args[0].clone())?;
            if call.params.order_by.iter().all(|key| key.expr != value) {
                call.params.order_by.push(value.sort(true, false));
            }
        }
        let name = NamePreserver::new_for_projection().save(measure);
        *measure = name.restore(Expr::AggregateFunction(call));
    }
    Ok(aggregate)
}

/// Replaces every call that can be by our statistic.
pub(crate) fn as_statistics(plan: LogicalPlan) -> Result<LogicalPlan> {
    let replaced = plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Aggregate(aggregate) = &step else { return Ok(Transformed::no(step)) };
        let typer = Typer::of(aggregate.input.schema());
        let mut columns = Vec::from_iter(aggregate.schema.columns().into_iter().map(Expr::Column));
        let mut measures = aggregate.aggr_expr.clone();
        let key_count = columns.len() - measures.len();
        for (measure, column) in measures.iter_mut().zip(&mut columns[key_count..]) {
            let Some(call) = call_of(measure).filter(|call| is_mergeable(call, &typer)) else {
                continue;
            };
            if let Some(separator) = separator(call) {
                *column = scalar::call("array_to_string", vec![column.clone(), lit(separator)]);
            }
            let name = NamePreserver::new_for_projection().save(measure);
            *measure = name.restore(array_of(call, &typer)?);
        }
        if measures == aggregate.aggr_expr {
            return Ok(Transformed::no(step));
        }
        let keys = aggregate.group_expr.clone();
        let arrays = Aggregate::try_new(aggregate.input.clone(), keys, measures)?;
        renamed(columns, Arc::new(LogicalPlan::Aggregate(arrays)), &aggregate.schema)
            .map(Transformed::yes)
    });
    replaced.data()
}

/// The separator of a `string_agg`, if it is a constant.
fn separator(call: &AggregateFunction) -> Option<&str> {
    match call.params.args.get(1)?.as_literal()? {
        ScalarValue::Null => Some(""),
        text => text.try_as_str().map(Option::unwrap_or_default),
    }
}

/// What is not mergeable stays with DataFusion, which also refuses the calls that are wrong.
fn is_mergeable(call: &AggregateFunction, typer: &Typer) -> bool {
    let Some(value) = collected(call, typer) else { return false };
    let order = &call.params.order_by;
    !order.is_empty()
        && (call.func.name() == "array_agg" || separator(call).is_some())
        && (!call.params.distinct || order.iter().all(|key| key.expr == *value))
}

/// The array of a call's values. That of a `string_agg` has no NULLs.
fn array_of(call: &AggregateFunction, typer: &Typer) -> Result<Expr> {
    let params = &call.params;
    let value = params.args[0].clone();
    let value = typer.convert(value.clone(), &canonical(&typer.type_of(&value)?))?;
    // The statistic itself breaks ties by the value.
    let by_value = typer.comparable(params.args[0].clone())?.sort(true, false);
    let order = params.order_by.strip_suffix(&[by_value]).unwrap_or(&params.order_by);

    let mut argument = aggregate::pair(value.clone(), sort_key(order));
    if call.func.name() == "string_agg" {
        argument = when(value.is_not_null(), argument).end()?;
    }
    if let Some(condition) = &params.filter {
        argument = when(typer.convert(*condition.clone(), &DataType::Boolean)?, argument).end()?;
    }
    Ok(aggregate::array(argument, params.distinct))
}

fn sort_key(order: &[SortExpr]) -> Expr {
    if order.is_empty() {
        return lit("");
    }
    let operands =
        order.iter().flat_map(|key| [key.expr.clone(), lit(key.asc), lit(key.nulls_first)]);
    scalar::call("sort_key", operands.collect())
}
