//! The column that `USING` shares.
//!
//! PostgreSQL gives it the type of both sides. Here a bare name means the left side's column, and once
//! a query is planned it cannot be told from that column's full name. So a query is refused where the
//! difference could show.

use std::{mem::discriminant, sync::Arc};

use arrow::datatypes::DataType;
use datafusion::{
    common::{NullEquality, tree_node::TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, ExprSchemable, Join, LogicalPlan},
};

use super::{Typer, renamed};
use crate::{
    error::unsupported,
    joins::columns_of,
    type_name,
    types::{TIMESTAMP, canonical, is_wall_clock},
};

/// Before the optimizer has run, only such a join and a set operation have keys.
pub(super) fn shares_columns(join: &Join) -> bool {
    !join.on.is_empty() && join.null_equality == NullEquality::NullEqualsNothing
}

/// In another kind of type, the column may divide or round otherwise.
pub(super) fn check_shared_column(left: &Expr, shared: &DataType, typer: &Typer) -> Result<()> {
    let own = canonical(&typer.type_of(left)?);
    if own.is_null() || shared.is_integer() || discriminant(&own) == discriminant(shared) {
        return Ok(());
    }
    let (own, shared) = (type_name(&own), type_name(shared));
    Err(unsupported(format!("\"USING\" cannot make one column of {own} and {shared}; write ON")))
}

/// Gives this kind to each wall-clock time that the left side shares with an instant. Whether it has any.
pub(super) fn share_times_as(join: &mut Join, kind: &DataType) -> Result<bool> {
    let names = join.left.schema().clone();
    let typer = Typer::of(&names);
    let mut columns = columns_of(&names);
    let mut has_any = false;
    for (left, right) in &join.on {
        if is_wall_clock(&typer.type_of(left)?) && right.get_type(join.right.schema())? == TIMESTAMP
        {
            for column in columns.iter_mut().filter(|it| *it == left) {
                *column = typer.convert(left.clone(), kind)?;
            }
            has_any = true;
        }
    }
    if has_any {
        join.left = Arc::new(renamed(columns, join.left.clone(), &names)?);
    }
    Ok(has_any)
}

/// Demands that a plan computes the same with either kind of time in its shared columns.
pub(super) fn check_alike(one: &LogicalPlan, other: &LogicalPlan) -> Result<()> {
    let computed = |plan: &LogicalPlan| -> Result<Vec<String>> {
        let mut all = Vec::new();
        plan.apply_with_subqueries(|step| {
            all.extend(
                step.expressions().into_iter().map(|it| it.unalias_nested().data.to_string()),
            );
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(all)
    };
    if computed(one)? == computed(other)? {
        return Ok(());
    }
    Err(unsupported(
        "\"USING\" makes one column of a wall-clock time and an instant, and it matters here which that is; write ON",
    ))
}
