//! Makes the order of every `ORDER BY … LIMIT` over aggregated results total.
//!
//! Ties go to the smaller keys of the aggregate, NULL first, so that an answer does not depend on
//! the order in which groups arrive. The keys are carried up to the sort as hidden columns, and
//! become its last sort keys. Where rows have no such keys, as after a join or a union, the sort's
//! own columns stand in. A [`crate::GroupPushdown`] drops groups early by the same rule.
//!
//! Other steps depend on the `order` of their rows too. `gateway` breaks their ties where rows may
//! arrive in any order, and `copies` where the plan has the same step twice.

mod copies;
mod gateway;
mod order;

use std::sync::Arc;

use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{Distinct, Expr, LogicalPlan, Projection, Sort, SortExpr, ident},
};

pub(crate) use self::{
    copies::{is_repeatable, make_copies_agree, repeatable_with},
    gateway::{at_gateway, completed},
    order::is_ordered,
};
use crate::{table_of, typing::renamed};

/// How the name of a hidden column begins. No name in a query can begin so.
const TIEBREAKER: &str = "\0tiebreaker ";

pub(crate) fn break_ties(plan: LogicalPlan) -> Result<LogicalPlan> {
    let broken = plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Limit(_) => step.map_children(with_total_order),
        _ => Ok(Transformed::no(step)),
    });
    broken.data()
}

/// Whether [`break_ties`] added this key to its sort.
pub(crate) fn is_tiebreaker(key: &SortExpr) -> bool {
    key.expr.try_as_col().is_some_and(|column| column.name.starts_with(TIEBREAKER))
}

/// Extends the sort, if any, in whose order the step gives its rows.
#[recursive::recursive]
fn with_total_order(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Sort(Sort { mut expr, input, fetch }) = step else {
        return match passes_rows_on(&step) {
            true => step.map_children(with_total_order),
            false => Ok(Transformed::no(step)),
        };
    };
    let names = input.schema().clone();
    let source = source_of(&input);
    let (count, input) = match key_count(source) {
        Some(count) => (count, carrying_keys(Arc::unwrap_or_clone(input), count)?),
        None => {
            let count = names.fields().len();
            (count, with_copies(Arc::unwrap_or_clone(input), count)?)
        }
    };
    expr.extend(hidden_names(count).map(|name| ident(name).sort(true, true)));
    let sorted = LogicalPlan::Sort(Sort { expr, input: Arc::new(input), fetch });
    let shown = names.columns().into_iter().map(Expr::Column).collect();
    renamed(shown, Arc::new(sorted), &names).map(Transformed::yes)
}

/// Whether each row of the step is one row of its input.
fn passes_rows_on(step: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Projection, Sort, SubqueryAlias, Window};
    matches!(step, Projection(_) | Filter(_) | SubqueryAlias(_) | Window(_) | Sort(_))
}

/// The step that made the rows that this one gives.
fn source_of(mut step: &LogicalPlan) -> &LogicalPlan {
    while passes_rows_on(step) {
        step = step.inputs()[0];
    }
    step
}

/// How many of a source's first columns break ties, if it has keys.
fn key_count(source: &LogicalPlan) -> Option<usize> {
    let columns = source.schema().fields().len();
    match source {
        LogicalPlan::Aggregate(aggregate) => Some(columns - aggregate.aggr_expr.len()),
        LogicalPlan::Distinct(Distinct::All(_)) => Some(columns),
        // Among a table's own rows, any of those that tie will do.
        LogicalPlan::TableScan(scan) if table_of(scan).is_some() => Some(0),
        _ => None,
    }
}

fn hidden_names(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|at| format!("{TIEBREAKER}{at}"))
}

/// The step's columns, followed by hidden copies of the first so many.
fn with_copies(step: LogicalPlan, count: usize) -> Result<LogicalPlan> {
    let columns = Vec::from_iter(step.schema().columns().into_iter().map(Expr::Column));
    let copies = columns.iter().zip(hidden_names(count)).map(|(key, name)| key.clone().alias(name));
    let columns = columns.iter().cloned().chain(copies).collect();
    Projection::try_new(columns, Arc::new(step)).map(LogicalPlan::Projection)
}

/// The same steps, with the keys of their source among their columns.
#[recursive::recursive]
fn carrying_keys(step: LogicalPlan, count: usize) -> Result<LogicalPlan> {
    if !passes_rows_on(&step) {
        return with_copies(step, count);
    }
    match step.map_children(|input| carrying_keys(input, count).map(Transformed::yes)).data()? {
        LogicalPlan::Projection(Projection { mut expr, input, .. }) => {
            expr.extend(hidden_names(count).map(ident));
            Projection::try_new(expr, input).map(LogicalPlan::Projection)
        }
        other => other.recompute_schema(),
    }
}
