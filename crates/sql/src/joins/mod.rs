//! Rewrites joins, subqueries and unions so that a large table's rows stay where they are.
//!
//! There are two ways to join, and `size` chooses between them by bytes.
//!
//! | | the small side | the large side |
//! | --- | --- | --- |
//! | *broadcast* | is answered first, and sent to the workers | reads each joined column through a [lookup](crate::lookup), as if it were its own |
//! | *at the gateway* | is read whole | is first aggregated by all that the join needs of it, or else streams |
//!
//! A side that is a large table's own rows does not pass through the gateway. Each worker fetches the rows
//! for its own keys from the workers that store them, so no node holds it whole. If even that share
//! would be too large, the join runs in several passes.
//!
//! A lookup gives one value for a row, so it cannot join a row to several. A query that meets such
//! a row is planned again, with workers that make [pairs](crate::HashJoins), or with its joins at the gateway.
//!
//! The rewrite has two passes. `pushdown` moves each filter to the table that it is about, which
//! shows what each input costs. `placement` then goes up the plan and decides each join, with the
//! help of `subqueries` and `preaggregation`. What comes out is an ordinary plan for `cut`.

mod asof;
mod combine;
mod expressions;
mod first_matches;
mod guards;
mod hidden;
mod implied;
mod laterals;
mod matching;
mod placement;
mod preaggregation;
mod pushdown;
mod row_functions;
mod size;
mod subqueries;
mod totals;

pub(crate) use self::{
    combine::combine,
    expressions::{columns_of, conjuncts, is_correlated, outer_columns},
    guards::guard_subqueries,
    laterals::without_laterals,
};
use std::sync::Arc;

use datafusion::{
    common::{ScalarValue, tree_node::TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, Limit, LogicalPlan, lit},
};

pub use self::size::{InputSize, JoinInput, JoinLimits, JoinSite, JoinStatistics, Pairing};
use self::{expressions::has_subquery, placement::Placer, pushdown::Pushdown};
use crate::{RankFunction, lookup::makes_pairs, pruning::pruned, table_of, typing::renamed};

/// What the rewrite of a query's joins needs to know, and what it decided.
#[derive(Clone, Debug, Default)]
pub(crate) struct JoinPlan {
    /// Each scan of a table, in the order of [`JoinStatistics::inputs`].
    pub(crate) inputs: Vec<JoinInput>,
    /// A line for each decision, for `EXPLAIN`.
    pub(crate) steps: Vec<String>,
}

/// The rewritten plan, or `None` if the query joins no table's rows. Without statistics all inputs
/// count as empty, which gives a right plan and shows which statistics a good one needs.
pub(crate) fn place_joins(
    plan: &LogicalPlan,
    statistics: Option<&JoinStatistics>,
) -> Result<Option<(LogicalPlan, JoinPlan)>> {
    if !joins_rows(plan)? {
        return Ok(None);
    }
    let unknown = JoinStatistics::default();
    let statistics = statistics.unwrap_or(&unknown);
    let mut pushdown = Pushdown::new(&pruned(plan.clone())?, statistics)?;
    let plan = pushdown.push(plan.clone(), Vec::new())?;
    let mut placer = Placer::new(statistics);
    let plan = pruned(placer.place(plan)?)?;
    Ok(Some((plan, JoinPlan { inputs: pushdown.inputs, steps: placer.steps })))
}

/// Whether a table's rows meet a join, a union or a subquery.
fn joins_rows(plan: &LogicalPlan) -> Result<bool> {
    let found = plan.apply_with_subqueries(|step| {
        let is_found = match step {
            LogicalPlan::Join(_) | LogicalPlan::Union(_) => has_rows(step),
            LogicalPlan::Subquery(inner) => {
                has_rows(&inner.subquery)
                    || !inner.outer_ref_columns.is_empty() && reads_table(step)?
            }
            _ => {
                let needs_lookup = |it: &Expr| has_subquery(it) && !subqueries::are_constants(it);
                step.inputs().into_iter().any(has_rows)
                    && step.expressions().iter().any(needs_lookup)
            }
        };
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(found? == TreeNodeRecursion::Stop)
}

fn is_table(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::TableScan(scan) if table_of(scan).is_some())
}

pub(crate) fn reads_table(plan: &LogicalPlan) -> Result<bool> {
    let step = |it: &LogicalPlan| {
        Ok(if is_table(it) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    Ok(plan.apply_with_subqueries(step)? == TreeNodeRecursion::Stop)
}

/// Whether the plan gives one table's rows, one for one, so that it can run where they are.
#[recursive::recursive]
fn is_rows(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Projection, Sort, SubqueryAlias};
    match plan {
        Filter(_) | Projection(_) | Sort(_) | SubqueryAlias(_) => is_rows(plan.inputs()[0]),
        _ => is_table(plan),
    }
}

/// The same, but they may have gained the results of windows that each partition runs for its own keys. Where a
/// filter follows a rank, the cut may instead keep the first rows of each key, which the gateway merges.
#[recursive::recursive]
fn is_windowed_rows(plan: &LogicalPlan, is_filtered: bool) -> bool {
    use LogicalPlan::{Filter, Projection, Sort, SubqueryAlias, Window};
    match plan {
        Filter(filter) => is_windowed_rows(&filter.input, !makes_pairs(&filter.predicate)),
        Projection(_) | Sort(_) | SubqueryAlias(_) => {
            is_windowed_rows(plan.inputs()[0], is_filtered)
        }
        Window(window) => {
            let stays = |call: &Expr| match call.clone().unalias_nested().data {
                Expr::WindowFunction(call) => {
                    let may_keep_first =
                        is_filtered && RankFunction::named(call.fun.name()).is_some();
                    !call.params.partition_by.is_empty() && !may_keep_first
                }
                _ => false,
            };
            window.window_expr.iter().all(stays) && is_windowed_rows(&window.input, false)
        }
        _ => is_table(plan),
    }
}

/// The same for any window functions.
#[recursive::recursive]
pub(crate) fn is_in_place(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Projection, Sort, SubqueryAlias, Window};
    match plan {
        Filter(_) | Projection(_) | Sort(_) | SubqueryAlias(_) | Window(_) => {
            is_in_place(plan.inputs()[0])
        }
        _ => is_table(plan),
    }
}

/// Whether some table's rows reach the top of the plan without being aggregated or limited.
#[recursive::recursive]
fn has_rows(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Join, Projection, Sort, Subquery, SubqueryAlias, Union, Window};
    match plan {
        Subquery(lateral) => has_rows(&lateral.subquery),
        Filter(_) | Projection(_) | Sort(_) | SubqueryAlias(_) | Join(_) | Union(_) | Window(_) => {
            plan.inputs().into_iter().any(has_rows)
        }
        _ => is_table(plan) || gathered_rows(plan).is_some(),
    }
}

/// Has a table's rows brought to the gateway. The step that says so is a `LIMIT` that no table reaches.
pub(crate) fn gather(plan: LogicalPlan) -> Result<LogicalPlan> {
    if is_in_place(&plan) { gathered(plan) } else { Ok(plan) }
}

/// The same before the plan's joins have been placed, which may leave their result where a table is.
pub(crate) fn gather_unplaced(plan: LogicalPlan) -> Result<LogicalPlan> {
    if has_rows(&plan) && gathered_rows(&plan).is_none() { gathered(plan) } else { Ok(plan) }
}

fn gathered(plan: LogicalPlan) -> Result<LogicalPlan> {
    // Pruning narrows this projection to the columns that the gateway needs.
    let names = plan.schema().clone();
    let columns = names.columns().into_iter().map(Expr::Column).collect();
    let input = Arc::new(renamed(columns, Arc::new(plan), &names)?);
    Ok(LogicalPlan::Limit(Limit { skip: None, fetch: Some(Box::new(lit(i64::MAX))), input }))
}

/// The rows that this step brings to the gateway, if [`gather`] made it.
pub(crate) fn gathered_rows(step: &LogicalPlan) -> Option<&LogicalPlan> {
    let LogicalPlan::Limit(Limit { skip: None, fetch: Some(fetch), input }) = step else {
        return None;
    };
    (fetch.as_literal() == Some(&ScalarValue::from(i64::MAX)) && is_in_place(input))
        .then_some(input)
}
