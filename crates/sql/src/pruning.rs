//! Takes the columns that nothing reads out of a plan, where DataFusion can be trusted to find them.

use std::sync::Arc;

use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{Distinct, DistinctOn, Expr, LogicalPlan, Projection, ident, lit},
    optimizer::{OptimizerContext, OptimizerRule, optimize_projections::OptimizeProjections},
};

use crate::{joins::columns_of, relations::without_dependencies};

/// How the name of a [`padded`] column begins. No name in a query can begin so.
const PADDING: &str = "\0padding ";

pub(crate) fn pruned(plan: LogicalPlan) -> Result<LogicalPlan> {
    // A lateral join gains hidden columns later, which only the projections above it keep out.
    if plan.exists(|step| Ok(matches!(step, LogicalPlan::Subquery(_))))? {
        return Ok(plan);
    }
    let plan = without_dependencies(with_each_distinct_on(plan, padded)?)?;
    let plan = OptimizeProjections::new().rewrite(plan, &OptimizerContext::new()).data()?;
    with_each_distinct_on(plan, unpadded)
}

fn with_each_distinct_on(
    plan: LogicalPlan,
    change: fn(DistinctOn) -> Result<DistinctOn>,
) -> Result<LogicalPlan> {
    let changed = plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Distinct(Distinct::On(on)) => {
            Ok(Transformed::yes(LogicalPlan::Distinct(Distinct::On(change(on)?))))
        }
        other => Ok(Transformed::no(other)),
    });
    changed.data()
}

/// DataFusion looks for the columns of a `DISTINCT ON` in its input, by position, and panics if that is too
/// narrow. So for the while the input begins with as many constants, which the step reads as keys.
fn padded(mut on: DistinctOn) -> Result<DistinctOn> {
    let names = Vec::from_iter((0..on.select_expr.len()).map(|at| format!("{PADDING}{at}")));
    match &mut on.sort_expr {
        Some(order) => order.extend(names.iter().map(|name| ident(name).sort(true, false))),
        None => on.on_expr.extend(names.iter().map(ident)),
    }
    let padding = names.iter().map(|name| lit(true).alias(name));
    let columns = padding.chain(columns_of(on.input.schema())).collect();
    on.input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, on.input)?));
    Ok(on)
}

fn unpadded(mut on: DistinctOn) -> Result<DistinctOn> {
    let is_own = |column: &Expr| !column.qualified_name().1.starts_with(PADDING);
    on.on_expr.retain(is_own);
    on.sort_expr.iter_mut().for_each(|order| order.retain(|key| is_own(&key.expr)));
    if let LogicalPlan::Projection(Projection { expr, input, .. }) = &*on.input {
        let columns = expr.iter().filter(|it| is_own(it)).cloned().collect();
        on.input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input.clone())?));
    }
    Ok(on)
}
