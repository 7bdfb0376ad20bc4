//! Runs a lateral subquery that reads no table, such as a `generate_series` of columns, on the outer rows
//! themselves. It makes its rows from one outer row alone, so it needs no join.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        Expr, Join, JoinType, LogicalPlan, Projection, Unnest, expr_rewriter::NamePreserver,
    },
};

use super::{
    expressions::{
        columns_of, conjuncts, filtered, has_subquery, hoist, is_correlated, may_fail,
        outer_columns, reads_only,
    },
    hidden::Names,
    reads_table,
};
use crate::{subquery::lateral, typing::renamed};

/// Filters the outer rows of each such subquery first, since it may fail on a row that a condition drops.
pub(super) fn with_filters_first(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|step| match &step {
        LogicalPlan::Filter(filter) if has_row_function(&filter.input) => {
            let conditions = conjuncts(filter.predicate.clone());
            step.map_children(|rows| filtered_first(rows, &conditions).map(Transformed::yes))
        }
        LogicalPlan::Join(Join { join_type: JoinType::Inner, filter: Some(on), .. })
            if has_row_function(&step) =>
        {
            let conditions = conjuncts(on.clone());
            filtered_first(step, &conditions).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    });
    rewritten.data()
}

fn is_row_function(side: &LogicalPlan) -> bool {
    lateral(side).is_some_and(|subquery| matches!(reads_table(subquery), Ok(false)))
}

/// Whether it is a tree of joins, of which one is to such a subquery.
#[recursive::recursive]
fn has_row_function(step: &LogicalPlan) -> bool {
    let LogicalPlan::Join(join) = step else { return false };
    is_row_function(&join.right) || has_row_function(&join.left) || has_row_function(&join.right)
}

/// The same joins, for a step that keeps only the rows which meet all these conditions.
#[recursive::recursive]
fn filtered_first(step: LogicalPlan, conditions: &[Expr]) -> Result<LogicalPlan> {
    let LogicalPlan::Join(mut join) = step else { return Ok(step) };
    let below = |side: Arc<_>| filtered_first(Arc::unwrap_or_clone(side), conditions);
    // A side that may be padded with NULL does not lose the rows that fail a condition.
    if matches!(join.join_type, JoinType::Inner | JoinType::Right) {
        join.right = below(join.right)?.into();
    }
    if matches!(join.join_type, JoinType::Inner | JoinType::Left) {
        let (outer, mut own) = (join.left.schema().clone(), Vec::new());
        for (at, condition) in conditions.iter().enumerate() {
            // One that may fail relies on all those before it.
            if is_row_function(&join.right)
                && reads_only(condition, &outer)
                && !has_subquery(condition)
                && (own.len() == at || !may_fail(condition, &outer))
            {
                own.push(condition.clone());
            }
        }
        join.left = filtered(below(join.left)?, own)?.into();
    }
    Ok(LogicalPlan::Join(join))
}

/// The same rows as the join, if its right side is such a subquery.
pub(super) fn applied(join: &Join, names: &mut Names) -> Result<Option<LogicalPlan>> {
    let outer = join.left.schema();
    let subquery = lateral(&join.right).filter(|subquery| {
        join.join_type == JoinType::Inner
            && is_correlated(subquery)
            && !is_correlated(&join.left)
            && outer_columns(subquery).iter().all(|column| outer.has_column(column))
    });
    let Some(subquery) = subquery else { return Ok(None) };
    let hidden = columns_of(outer).into_iter().map(|column| column.alias(names.next())).collect();
    let rows = LogicalPlan::Projection(Projection::try_new(hidden, join.left.clone())?);
    let Some(rows) = grafted(subquery, &rows, outer)? else { return Ok(None) };
    let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let conditions = keys.chain(join.filter.clone().into_iter().flat_map(conjuncts)).collect();
    filtered(renamed(columns_of(rows.schema()), Arc::new(rows), &join.schema)?, conditions)
        .map(Some)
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
