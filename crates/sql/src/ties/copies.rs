//! Makes the copies of a step agree on the rows that tie.
//!
//! A `WITH` query is planned anew for each place that reads it, and the input of an aggregate for each
//! grouping set. Each copy then loses the columns that its reader does not need, and would break ties by
//! those that are left. So a step that picks or numbers rows, and that the plan has more than once, is
//! first given an order without ties.
//!
//! A write may run one source in several queries, which cannot see each other. Its text marks them as
//! *repeatable*, and every such step of theirs is treated as a copy.

use std::{collections::HashMap, ops::ControlFlow, sync::Arc};

use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Distinct, DistinctOn, Expr, LogicalPlan, WindowFrame, WindowFrameUnits,
        expr::WindowFunction, expr_rewriter::NamePreserver,
    },
    sql::sqlparser::ast,
};

use super::order::{
    extend_order, in_total_order, is_ordered, is_positional, sortable_columns, sorted_by,
    window_call,
};
use crate::{
    joins::{is_correlated, is_in_place},
    quoted_name, syntax,
    typing::windows_by_order,
    walk::Walk,
};

/// These go by a row's position alone, whatever their frame.
const FRAMELESS: [&str; 4] = ["row_number", "ntile", "lag", "lead"];

/// The name of the `WITH` query that marks a repeatable query. Nothing reads it.
const REPEATABLE: &str = "\u{2}repeatable";

/// A `WITH` that has only that mark.
pub(crate) fn repeatable_with() -> Result<ast::With> {
    let marked = format!("WITH {} AS (SELECT 1) SELECT 1", quoted_name(REPEATABLE));
    Ok(syntax::parse_query(&marked)?.with.expect("it was written with one"))
}

/// Whether a query or any of its subqueries has the mark.
pub(crate) fn is_repeatable(query: &ast::Query) -> bool {
    struct Search;
    impl ast::Visitor for Search {
        type Break = ();

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
            let mut named = query.with.iter().flat_map(|with| &with.cte_tables);
            match named.any(|it| it.alias.name.value == REPEATABLE) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        }
    }
    query.walk(&mut Search).is_break()
}

pub(crate) fn make_copies_agree(
    plan: LogicalPlan,
    is_repeatable: bool,
) -> Result<Transformed<LogicalPlan>> {
    // Changing one step changes all above it, so the copies are found first, in the same order.
    let mut choosing = Vec::new();
    let plan = plan.transform_up_with_subqueries(|step| {
        choosing.push(chooses_rows(&step).then(|| step.clone()));
        Ok(Transformed::no(step))
    });
    let mut counts = HashMap::<_, usize>::new();
    choosing.iter().flatten().for_each(|step| *counts.entry(step).or_default() += 1);
    let mut are_copies =
        choosing.iter().map(|step| step.as_ref().is_some_and(|it| is_repeatable || counts[it] > 1));
    plan.data()?.transform_up_with_subqueries(|step| match are_copies.next() {
        Some(true) if !is_correlated(&step) => without_ties(step).map(Transformed::yes),
        _ => Ok(Transformed::no(step)),
    })
}

/// Windows count with the step above them, which shows the columns that their `SELECT` reads.
fn chooses_rows(step: &LogicalPlan) -> bool {
    match step {
        LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
        LogicalPlan::Projection(_) => !positional_calls(step).is_empty(),
        _ => false,
    }
}

fn without_ties(step: LogicalPlan) -> Result<LogicalPlan> {
    if let LogicalPlan::Limit(mut limit) = step {
        limit.input = in_total_order(limit.input.clone(), is_ordered(&limit.input))?;
        return Ok(LogicalPlan::Limit(limit));
    }
    match windows_without_ties(step)? {
        LogicalPlan::Distinct(Distinct::On(on)) => {
            Ok(LogicalPlan::Distinct(Distinct::On(first_rows_without_ties(on)?)))
        }
        other => Ok(other),
    }
}

fn first_rows_without_ties(mut on: DistinctOn) -> Result<DistinctOn> {
    if is_ordered(&on.input) && !is_in_place(&on.input) {
        on.input = in_total_order(on.input, true)?;
    } else {
        let order = on.sort_expr.get_or_insert_default();
        extend_order(order, &on.on_expr);
        extend_order(order, &columns_read(&on.select_expr, &on.input));
    }
    Ok(on)
}

/// The columns of `input` that some expressions read.
fn columns_read(exprs: &[Expr], input: &LogicalPlan) -> Vec<Expr> {
    let read = Vec::from_iter(exprs.iter().flat_map(Expr::column_refs));
    let places =
        Vec::from_iter(read.iter().filter_map(|it| input.schema().maybe_index_of_column(it)));
    let mut columns = sortable_columns(input.schema());
    columns.retain(|it| {
        let at = it.try_as_col().and_then(|it| input.schema().maybe_index_of_column(it));
        at.is_some_and(|at| places.contains(&at))
    });
    columns
}

/// The windows straight below a step, the last first.
fn windows_below(step: &LogicalPlan) -> impl Iterator<Item = &LogicalPlan> {
    let below = std::iter::successors(Some(step), |step| step.inputs().first().copied());
    below.skip(1).take_while(|step| matches!(step, LogicalPlan::Window(_)))
}

fn positional_calls(step: &LogicalPlan) -> Vec<WindowFunction> {
    let functions = Vec::from_iter(windows_below(step).flat_map(LogicalPlan::expressions));
    functions.iter().filter_map(window_call).filter(|it| is_positional(it)).cloned().collect()
}

fn windows_without_ties(step: LogicalPlan) -> Result<LogicalPlan> {
    let calls = positional_calls(&step);
    let Some(first) = windows_below(&step).last().filter(|_| !calls.is_empty()) else {
        return Ok(step);
    };
    let rows = Arc::new(first.inputs()[0].clone());
    let readers = windows_below(&step).chain([&step]);
    let columns = columns_read(&Vec::from_iter(readers.flat_map(LogicalPlan::expressions)), &rows);
    // More keys in a window's own order would change which rows are peers. Where that counts, the rows are
    // sorted beforehand, and those that tie keep that order.
    let (rows, keys) = match is_ordered(&rows) {
        true => (in_total_order(rows, true)?, Vec::new()),
        false if calls.iter().all(has_no_peers) => (rows, columns),
        false => (sorted_by(rows, &columns), Vec::new()),
    };
    step.map_children(|windows| rebuilt(windows, &rows, &keys).map(Transformed::yes)).data()
}

fn has_no_peers(call: &WindowFunction) -> bool {
    FRAMELESS.contains(&call.fun.name()) || call.params.window_frame.units == WindowFrameUnits::Rows
}

/// The same windows over `rows`, with more keys in the order of each positional call.
#[recursive::recursive]
fn rebuilt(step: LogicalPlan, rows: &Arc<LogicalPlan>, keys: &[Expr]) -> Result<LogicalPlan> {
    let LogicalPlan::Window(mut window) = step else { return Ok((**rows).clone()) };
    window.input = Arc::new(rebuilt(Arc::unwrap_or_clone(window.input), rows, keys)?);
    for function in &mut window.window_expr {
        let call = window_call(function).filter(|it| is_positional(it) && !keys.is_empty());
        if let Some(mut call) = call.cloned() {
            extend_order(&mut call.params.order_by, keys);
            if FRAMELESS.contains(&call.fun.name()) {
                call.params.window_frame = WindowFrame::new(Some(true));
            }
            *function = NamePreserver::new_for_projection().save(function).restore(call.into());
        }
    }
    windows_by_order(window)
}
