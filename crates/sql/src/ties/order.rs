//! The order in which a step gives its rows, and which steps depend on it.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, LogicalPlan, Sort, SortExpr, WindowFrameUnits, WindowFunctionDefinition,
        expr::WindowFunction,
    },
};

use super::is_tiebreaker;
use crate::{joins::reads_table, statistic_of, subquery::is_total};

/// These give the same to all rows that tie.
const BY_VALUE: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// Whether the rows of a plan that is not yet cut come in an order which the query has asked for, or
/// which no table has a say in. Rows may still tie in that order.
#[recursive::recursive]
pub(crate) fn is_ordered(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) => true,
        LogicalPlan::Distinct(Distinct::On(on)) if on.sort_expr.is_some() => true,
        _ if keeps_order(plan) => plan.inputs().into_iter().all(is_ordered),
        _ => is_total(plan) || matches!(reads_table(plan), Ok(false)),
    }
}

/// Whether the order of the step's rows follows from that of its inputs' rows.
fn keeps_order(step: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias, Union, Unnest, Window};
    matches!(
        step,
        Filter(_) | Limit(_) | Projection(_) | SubqueryAlias(_) | Union(_) | Unnest(_) | Window(_)
    )
}

/// The same rows in an order without ties. If they are [ordered](is_ordered), it agrees with that.
pub(super) fn in_total_order(rows: Arc<LogicalPlan>, is_ordered: bool) -> Result<Arc<LogicalPlan>> {
    if is_ordered {
        return with_total_sorts(Arc::unwrap_or_clone(rows)).data().map(Arc::new);
    }
    let columns = sortable_columns(rows.schema());
    Ok(sorted_by(rows, &columns))
}

#[recursive::recursive]
fn with_total_sorts(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match step {
        LogicalPlan::Sort(mut sort) if !sort.expr.iter().any(is_tiebreaker) => {
            extend_order(&mut sort.expr, &sortable_columns(sort.input.schema()));
            Ok(Transformed::yes(LogicalPlan::Sort(sort)))
        }
        _ if keeps_order(&step) => step.map_children(with_total_sorts),
        _ => Ok(Transformed::no(step)),
    }
}

pub(super) fn sorted_by(input: Arc<LogicalPlan>, values: &[Expr]) -> Arc<LogicalPlan> {
    let mut expr = Vec::new();
    extend_order(&mut expr, values);
    if expr.is_empty() {
        input
    } else {
        Arc::new(LogicalPlan::Sort(Sort { expr, input, fetch: None }))
    }
}

/// Has these values decide among the rows that tie.
pub(super) fn extend_order(order: &mut Vec<SortExpr>, values: &[Expr]) {
    for value in values {
        if order.iter().all(|key| key.expr != *value) {
            order.push(value.clone().sort(true, false));
        }
    }
}

/// The columns in which rows can differ.
pub(super) fn sortable_columns(schema: &DFSchema) -> Vec<Expr> {
    schema.iter().filter(|(_, field)| !field.data_type().is_null()).map(Expr::from).collect()
}

/// The call under a window function's name.
pub(super) fn window_call(function: &Expr) -> Option<&WindowFunction> {
    match function {
        Expr::Alias(alias) => window_call(&alias.expr),
        Expr::WindowFunction(call) => Some(call),
        _ => None,
    }
}

/// Whether the result depends on the order of the rows that tie.
pub(super) fn is_positional(WindowFunction { fun, params }: &WindowFunction) -> bool {
    match fun {
        WindowFunctionDefinition::AggregateUDF(function) if statistic_of(function).is_some() => {
            let frame = &params.window_frame;
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            frame.units == WindowFrameUnits::Rows && !is_whole
        }
        _ => !BY_VALUE.contains(&fun.name()),
    }
}
