//! Breaks the ties of the steps at the gateway that depend on the order of their rows: windows,
//! `DISTINCT ON`, and an `array_agg` or `string_agg` without an order of its own.
//!
//! Rows that come in an order keep it. Others are taken in the order of their columns, as the windows
//! over a table take them, so that no answer depends on the order in which they arrived.

use std::sync::Arc;

use arrow::{compute::SortOptions, datatypes::Schema};
use datafusion::{
    common::tree_node::TreeNode,
    error::Result,
    logical_expr::{
        Aggregate, Distinct, DistinctOn, Expr, LogicalPlan, LogicalPlanBuilder, Projection, Window,
        WindowFrame,
        expr::{AggregateFunction, WindowFunction},
        expr_rewriter::NamePreserver,
        ident, lit,
    },
    physical_expr::{LexOrdering, PhysicalSortExpr, expressions::Column},
};

use super::order::{in_total_order, is_positional, window_call};
use crate::{
    cut::position,
    expand::call_of,
    joins::{columns_of, is_correlated},
    names::FUNCTIONS,
    statistic_of,
    typing::renamed,
};

/// A hidden column, which asks for the sort below a window to be [`completed`]. It has the places of
/// rows that came in an order, and is a constant otherwise.
const PLACE: &str = "\0place";

/// A step that has been cut, with its ties broken. Its input, before the cut, may have been
/// [ordered](super::is_ordered).
pub(crate) fn at_gateway(step: LogicalPlan, is_ordered: impl Fn() -> bool) -> Result<LogicalPlan> {
    match step {
        // No condition on the outer row could be lifted out from under a window.
        LogicalPlan::Distinct(Distinct::On(on)) if !is_correlated(&on.input) => {
            first_rows(on, is_ordered())
        }
        LogicalPlan::Window(window) => windowed(window, is_ordered()),
        LogicalPlan::Aggregate(aggregate)
            if aggregate.aggr_expr.iter().filter_map(call_of).any(lists_as_rows_come)
                && !is_correlated(&aggregate.input) =>
        {
            listing(aggregate, is_ordered())
        }
        other => Ok(other),
    }
}

/// The order that a step asks for, and after it all other columns if the rows have a [`PLACE`].
pub(crate) fn completed(mut order: LexOrdering, rows: &Schema) -> LexOrdering {
    let Ok(place) = rows.index_of(PLACE) else { return order };
    let others = (0..rows.fields().len()).filter(|&at| !rows.field(at).data_type().is_null());
    for at in [place].into_iter().chain(others) {
        let column = Arc::new(Column::new(rows.field(at).name(), at));
        order.push(PhysicalSortExpr::new(column, SortOptions::new(false, false)));
    }
    order
}

fn row_number() -> WindowFunction {
    let mut call = WindowFunction::new(FUNCTIONS.windows["row_number"].clone(), Vec::new());
    call.params.window_frame = WindowFrame::new(Some(true));
    call
}

fn numbered(rows: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let place = Expr::from(row_number()).alias(PLACE);
    Ok(Arc::new(LogicalPlan::Window(Window::try_new(vec![place], rows)?)))
}

fn with_columns(rows: Arc<LogicalPlan>, more: Vec<Expr>) -> Result<Arc<LogicalPlan>> {
    let columns = [columns_of(rows.schema()), more].concat();
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, rows)?)))
}

/// The rows with a hidden column for each key that is computed, and the keys as columns. DataFusion
/// cannot always tell that rows are sorted by an expression.
fn with_keys<'a>(
    rows: Arc<LogicalPlan>,
    keys: impl Iterator<Item = &'a mut Expr>,
) -> Result<Arc<LogicalPlan>> {
    let name = |at: usize| format!("\0key {at}");
    let mut computed = Vec::new();
    for key in keys.filter(|key| key.try_as_col().is_none()) {
        *key = ident(name(position(&mut computed, key.clone())));
    }
    with_columns(
        rows,
        computed.into_iter().enumerate().map(|(at, it)| it.alias(name(at))).collect(),
    )
}

fn windowed(
    Window { mut input, window_expr, schema }: Window,
    is_ordered: bool,
) -> Result<LogicalPlan> {
    let mut columns = columns_of(input.schema());
    let mut calls = Vec::from_iter(window_expr.iter().filter_map(window_call).cloned());
    if calls.iter().any(is_positional) {
        let is_sorted =
            calls.iter().any(|it| it.params.partition_by.len() + it.params.order_by.len() > 0);
        input = match (is_sorted, is_ordered) {
            (false, _) => in_total_order(input, is_ordered)?,
            (true, true) => numbered(in_total_order(input, true)?)?,
            (true, false) => with_columns(input, vec![lit(0).alias(PLACE)])?,
        };
    }
    let keys = calls.iter_mut().flat_map(|WindowFunction { params, .. }| {
        params.partition_by.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr))
    });
    let mut rows = with_keys(input, keys)?;
    // The calls of one step must have the same keys, but each has its own copy of a subquery among them.
    let keys =
        |call: &WindowFunction| (call.params.partition_by.clone(), call.params.order_by.clone());
    for sharing in calls.chunk_by(|one, next| keys(one) == keys(next)) {
        let mut named = Vec::new();
        for call in sharing {
            let name = format!("\0result {}", columns.len());
            named.push(Expr::from(call.clone()).alias(&name));
            columns.push(ident(name));
        }
        rows = Arc::new(LogicalPlan::Window(Window::try_new(named, rows)?));
    }
    renamed(columns, rows, &schema)
}

/// `DISTINCT ON` keeps the rows whose number among those of their key is 1.
fn first_rows(on: DistinctOn, is_ordered: bool) -> Result<LogicalPlan> {
    let DistinctOn { on_expr, select_expr, sort_expr, input, schema } = on;
    let (key_count, is_sorted) = (on_expr.len(), sort_expr.is_some());
    let by_keys = || on_expr.into_iter().map(|key| key.sort(true, false)).collect();
    let mut order: Vec<_> = sort_expr.unwrap_or_else(by_keys);
    let input = with_keys(input, order.iter_mut().map(|key| &mut key.expr))?;

    let mut call = row_number();
    call.params.order_by = order.split_off(key_count);
    for key in &order {
        position(&mut call.params.partition_by, key.expr.clone());
    }
    let number = "\0number";
    let rows = windowed(Window::try_new(vec![Expr::from(call).alias(number)], input)?, is_ordered)?;
    let first = LogicalPlanBuilder::from(rows).filter(ident(number).eq(lit(1u64)))?;
    // A subquery may become a join, which keeps no order. So it is computed before the sort.
    let mut outputs = Vec::from_iter(select_expr.into_iter().map(Expr::unalias));
    let mut computed = Vec::new();
    for output in &mut outputs {
        if output.exists(|it| Ok(matches!(it, Expr::ScalarSubquery(_))))? {
            let name = format!("\0output {}", computed.len());
            computed.push(std::mem::replace(output, ident(&name)).alias(name));
        }
    }
    let first = LogicalPlanBuilder::from(with_columns(Arc::new(first.build()?), computed)?);
    let first = if is_sorted { first.sort(order)? } else { first };
    renamed(outputs, Arc::new(first.build()?), &schema)
}

fn lists_as_rows_come(call: &AggregateFunction) -> bool {
    matches!(call.func.name(), "array_agg" | "string_agg")
        && statistic_of(&call.func).is_none()
        && call.params.order_by.is_empty()
}

fn listing(mut aggregate: Aggregate, is_ordered: bool) -> Result<LogicalPlan> {
    aggregate.input = in_total_order(aggregate.input, is_ordered)?;
    // DataFusion sorts all the rows for a call that has an order, so the others need one too.
    if aggregate.aggr_expr.iter().filter_map(call_of).any(|it| !it.params.order_by.is_empty()) {
        aggregate.input = numbered(aggregate.input)?;
        for measure in &mut aggregate.aggr_expr {
            if let Some(mut call) = call_of(measure).filter(|it| lists_as_rows_come(it)).cloned() {
                call.params.order_by.push(ident(PLACE).sort(true, false));
                let name = NamePreserver::new_for_projection().save(measure);
                *measure = name.restore(Expr::AggregateFunction(call));
            }
        }
    }
    Ok(LogicalPlan::Aggregate(aggregate))
}
