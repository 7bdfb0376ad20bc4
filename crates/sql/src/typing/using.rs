//! The column that `USING` shares.
//!
//! PostgreSQL gives it the type of both sides. Here a bare name means the left side's column, and once
//! a query is planned it cannot be told from that column's full name. So a query is refused where the
//! difference could show.

use std::{mem::discriminant, sync::Arc};

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        NullEquality,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::{DataFusionError, Result},
    logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, Operator, utils::merge_schema},
};

use super::{Typer, renamed};
use crate::{error::unsupported, joins::columns_of, type_name, types::canonical};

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

/// The left side's columns of the type `narrow` that it shares with one of the type `wide`.
pub(super) fn shared_with(join: &Join, narrow: &DataType, wide: &DataType) -> Result<Vec<Expr>> {
    let mut shared = Vec::new();
    for (left, right) in &join.on {
        if canonical(&left.get_type(join.left.schema())?) == *narrow
            && canonical(&right.get_type(join.right.schema())?) == *wide
        {
            shared.push(left.clone());
        }
    }
    Ok(shared)
}

/// Gives these columns of the left side another type.
pub(super) fn share_as(join: &mut Join, shared: &[Expr], to: &DataType) -> Result<()> {
    let names = join.left.schema().clone();
    let mut columns = columns_of(&names);
    for column in columns.iter_mut().filter(|it| shared.contains(it)) {
        *column = Typer::of(&names).convert(column.clone(), to)?;
    }
    join.left = Arc::new(renamed(columns, join.left.clone(), &names)?);
    Ok(())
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
    Err(kinds_differ())
}

pub(super) fn kinds_differ() -> DataFusionError {
    unsupported(
        "\"USING\" makes one column of a wall-clock time and an instant, and it matters here which that is; write ON",
    )
}

/// Demands the same with either width of integer in its shared columns. A sum of `INT` is an integer,
/// whose quotient is cut, and one of `BIGINT` is a decimal.
pub(super) fn check_widths(narrow: &LogicalPlan, wide: &LogicalPlan) -> Result<()> {
    if uses_of_width(narrow)? == uses_of_width(wide)? {
        return Ok(());
    }
    Err(unsupported(
        "\"USING\" makes one column of an INT and a BIGINT, and it matters here which that is; write ON",
    ))
}

/// For each division, whether it is of integers, and for each use of bits, whether there are 32.
fn uses_of_width(plan: &LogicalPlan) -> Result<Vec<bool>> {
    let mut uses = Vec::new();
    plan.apply_with_subqueries(|step| {
        let rows = merge_schema(&step.inputs());
        let has = |value: &Expr, test: fn(&DataType) -> bool| {
            value.get_type(&rows).is_ok_and(|own| test(&own))
        };
        step.apply_expressions(|expr| {
            expr.apply(|node| {
                match node {
                    Expr::ScalarFunction(call) if call.name() == "/" => {
                        uses.push(has(node, DataType::is_integer));
                    }
                    Expr::ScalarFunction(call) if call.name() == "to_hex" => {
                        uses.push(has(&call.args[0], |own| *own == DataType::Int32));
                    }
                    Expr::BinaryExpr(it)
                        if matches!(
                            it.op,
                            Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight
                        ) =>
                    {
                        uses.push(has(node, |own| *own == DataType::Int32));
                    }
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(uses)
}
