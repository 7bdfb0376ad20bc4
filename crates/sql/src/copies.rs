//! Refuses a plan whose constants would be copied too often.
//!
//! A fragment has no names: a computed column is written out wherever it is used. So a long text,
//! named a thousand times, is a thousand long texts. This adds them up before any is copied.

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Expr, LogicalPlan},
};

use crate::syntax::check_copies;

/// What an expression's constants weigh, if each column stands for so many bytes more.
pub(crate) fn weight(expr: &Expr, column_bytes: impl Fn(&Expr) -> usize) -> usize {
    let mut bytes = 0usize;
    let _ = expr.apply(|node| {
        bytes = bytes.saturating_add(match node {
            Expr::Literal(constant, _) => constant.size(),
            _ => column_bytes(node),
        });
        Ok(TreeNodeRecursion::Continue)
    });
    bytes
}

pub(crate) fn check(plan: &LogicalPlan) -> Result<()> {
    let mut total_bytes = 0;
    columns_bytes(plan, &mut total_bytes)?;
    check_copies(total_bytes, 1)
}

/// What each column of a step weighs when it is written out. Those that are not listed weigh nothing.
#[recursive::recursive]
fn columns_bytes(step: &LogicalPlan, total_bytes: &mut usize) -> Result<Vec<usize>> {
    step.apply_subqueries(|it| {
        columns_bytes(it, total_bytes).map(|_| TreeNodeRecursion::Continue)
    })?;
    let inputs = step.inputs();
    let mut below = Vec::new();
    for input in &inputs {
        below = columns_bytes(input, total_bytes)?;
    }
    let [input] = inputs[..] else { return Ok(Vec::new()) };
    let column_bytes = |node: &Expr| {
        let at = node.try_as_col().and_then(|it| input.schema().maybe_index_of_column(it));
        at.and_then(|at| below.get(at).copied()).unwrap_or(0)
    };
    let mut own = Vec::new();
    step.apply_expressions(|expr| {
        own.push(weight(expr, column_bytes));
        Ok(TreeNodeRecursion::Continue)
    })?;
    *total_bytes = own.iter().fold(*total_bytes, |sum, bytes| sum.saturating_add(*bytes));
    Ok(match step {
        LogicalPlan::Projection(_) => own,
        LogicalPlan::Aggregate(aggregate) => own[..aggregate.group_expr.len()].to_vec(),
        _ => below,
    })
}
