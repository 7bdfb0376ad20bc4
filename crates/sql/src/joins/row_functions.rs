//! Runs a lateral subquery that reads no table, such as a `generate_series` of columns, on the outer rows
//! themselves. It makes its rows from one outer row alone, so it needs no join.

use std::sync::Arc;

use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{
        Expr, Join, JoinType, LogicalPlan, Projection, Unnest, expr_rewriter::NamePreserver,
    },
};

use super::{
    expressions::{
        columns_of, conjuncts, filtered, has_subquery, hoist, is_correlated, outer_columns,
    },
    hidden::Names,
};
use crate::{subquery::lateral, typing::renamed};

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
