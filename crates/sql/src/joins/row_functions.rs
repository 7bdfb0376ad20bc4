//! Runs a lateral subquery that reads no table, such as a `generate_series` of columns, on the outer rows
//! themselves. It makes its rows from one outer row alone, so it needs no join.

use std::sync::Arc;

use datafusion::{
    common::{
        Column, DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, Filter, Join, JoinType, LogicalPlan, Projection, Unnest, expr_rewriter::NamePreserver,
    },
};

use super::{
    expressions::{
        columns_of, conjuncts, filtered, has_subquery, hoist, is_correlated, may_fail,
        outer_columns, reads_only, substitute,
    },
    hidden::Names,
    reads_table,
};
use crate::{
    barrier::{admits, is_barrier},
    subquery::lateral,
    typing::renamed,
};

/// Filters the outer rows of each such subquery first, since it may fail on a row that a condition drops.
pub(super) fn with_filters_first(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|step| match &step {
        LogicalPlan::Filter(Filter { predicate: all, .. })
        | LogicalPlan::Join(Join { join_type: JoinType::Inner, filter: Some(all), .. })
            if step.exists(|it| Ok(is_row_function(it)))? =>
        {
            let conditions = conjuncts(all.clone());
            filtered_first(step, &conditions).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    });
    rewritten.data()
}

fn is_row_function(side: &LogicalPlan) -> bool {
    lateral(side).is_some_and(|subquery| matches!(reads_table(subquery), Ok(false)))
}

/// The same step, for a reader that keeps only the rows which meet all these conditions.
#[recursive::recursive]
fn filtered_first(step: LogicalPlan, conditions: &[Expr]) -> Result<LogicalPlan> {
    let schema = step.schema().clone();
    // Further down, a condition meets rows that would not have reached it.
    let barrier = is_barrier(&step).then(|| admits(&step));
    let is_safe = |it: &Expr| barrier.as_ref().map_or(!may_fail(it, &schema), |admits| admits(it));
    let may_move = |it: &&Expr| reads_only(it, &schema) && !has_subquery(it) && is_safe(it);
    let conditions = Vec::from_iter(conditions.iter().filter(may_move).cloned());
    let values = match step {
        _ if conditions.is_empty() => return Ok(step),
        LogicalPlan::Join(join) => return join_filtered_first(join, conditions),
        LogicalPlan::Projection(ref own) => own.expr.clone(),
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            columns_of(step.inputs()[0].schema())
        }
        _ => return Ok(step),
    };
    let is_handed_on = |column: &&Column| {
        schema
            .maybe_index_of_column(column)
            .is_some_and(|at| values[at].clone().unalias().try_as_col().is_some())
    };
    let conditions = conditions.into_iter().filter(|it| it.column_refs().iter().all(is_handed_on));
    let conditions =
        conditions.map(|it| substitute(it, &schema, &values)).collect::<Result<Vec<_>>>()?;
    step.map_children(|rows| filtered_first(rows, &conditions).map(Transformed::yes)).data()
}

fn join_filtered_first(mut join: Join, mut conditions: Vec<Expr>) -> Result<LogicalPlan> {
    // A side that may be padded with NULL does not lose the rows that fail a condition.
    if matches!(join.join_type, JoinType::Inner | JoinType::Right) {
        join.right = filtered_first(Arc::unwrap_or_clone(join.right), &conditions)?.into();
    }
    if matches!(join.join_type, JoinType::Inner | JoinType::Left) {
        let outer = filtered_first(Arc::unwrap_or_clone(join.left), &conditions)?;
        conditions.retain(|it| is_row_function(&join.right) && reads_only(it, outer.schema()));
        join.left = filtered(outer, conditions)?.into();
    }
    Ok(LogicalPlan::Join(join))
}

/// The same rows as the join, if its right side is such a subquery.
pub(super) fn applied(join: &Join, names: &mut Names) -> Result<Option<LogicalPlan>> {
    let outer = join.left.schema();
    let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let conditions =
        Vec::from_iter(keys.chain(join.filter.clone().into_iter().flat_map(conjuncts)));
    let subquery = lateral(&join.right).filter(|subquery| {
        let always_matches = conditions.is_empty() && !has_unnest(subquery);
        (join.join_type == JoinType::Inner || join.join_type == JoinType::Left && always_matches)
            && is_correlated(subquery)
            && !is_correlated(&join.left)
            && outer_columns(subquery).iter().all(|column| outer.has_column(column))
    });
    let Some(subquery) = subquery else { return Ok(None) };
    let rows = names.project(columns_of(outer), LogicalPlan::clone(&join.left))?;
    let Some(rows) = grafted(subquery, &rows, outer)? else { return Ok(None) };
    filtered(renamed(columns_of(rows.schema()), Arc::new(rows), &join.schema)?, conditions)
        .map(Some)
}

fn has_unnest(plan: &LogicalPlan) -> bool {
    plan.exists(|step| Ok(matches!(step, LogicalPlan::Unnest(_)))).unwrap_or(true)
}

/// The step over `rows` in the place of its one empty row, with their columns before its own. They are
/// the columns of `outer` under other names.
#[recursive::recursive]
fn grafted(
    step: &LogicalPlan,
    rows: &LogicalPlan,
    outer: &DFSchema,
) -> Result<Option<LogicalPlan>> {
    let input = match (step, &step.inputs()[..]) {
        (LogicalPlan::EmptyRelation(empty), _) => {
            return Ok(empty.produce_one_row.then(|| rows.clone()));
        }
        (_, [input]) => grafted(input, rows, outer)?.map(Arc::new),
        _ => None,
    };
    let carried = columns_of(rows.schema());
    Ok(match (step, input) {
        (LogicalPlan::Projection(own), Some(input)) if !own.expr.iter().any(has_subquery) => {
            let of_row = |part: &Expr| match part {
                Expr::OuterReferenceColumn(_, column) => {
                    Ok(Some(carried[outer.index_of_column(column)?].clone()))
                }
                _ => Ok(None),
            };
            let names = NamePreserver::new_for_projection();
            let values =
                own.expr.iter().map(|it| Ok(names.save(it).restore(hoist(it.clone(), of_row)?)));
            let columns = carried.iter().cloned().map(Ok).chain(values).collect::<Result<_>>()?;
            Some(LogicalPlan::Projection(Projection::try_new(columns, input)?))
        }
        (LogicalPlan::Unnest(own), Some(input)) => {
            let unnest = Unnest::try_new(input, own.exec_columns.clone(), own.options.clone())?;
            Some(LogicalPlan::Unnest(unnest))
        }
        _ => None,
    })
}
