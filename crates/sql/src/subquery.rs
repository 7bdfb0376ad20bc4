//! Refuses the subqueries over results that DataFusion would turn into a join with another meaning.

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{
        BinaryExpr, Case, Expr, Limit, LogicalPlan, Operator, Subquery,
        expr::{Exists, InSubquery},
        utils::split_conjunction,
    },
};

use crate::error::unsupported;

/// Checks one step that runs at the gateway.
pub(crate) fn check(step: &LogicalPlan) -> Result<()> {
    match step {
        LogicalPlan::Filter(filter) => check_condition(&filter.predicate),
        // The join would apply them to the rows that match any outer row, not each.
        LogicalPlan::Window(_) | LogicalPlan::Limit(Limit { skip: Some(_), .. })
            if !step.all_out_ref_exprs().is_empty() =>
        {
            let what = "a subquery that reads the row of another query";
            Err(unsupported(format!("{what} cannot have a window function or an OFFSET")))
        }
        _ => Ok(()),
    }
}

fn check_condition(condition: &Expr) -> Result<()> {
    if split_conjunction(condition).into_iter().any(|it| !is_anti_join(it) && needs_null(it)) {
        let rule = "over results, NOT IN (SELECT ...) must be a condition by itself, of a column, \
                    with a subquery that does not read the row";
        return Err(unsupported(format!("{rule}; use NOT EXISTS")));
    }
    let checked = condition.apply(|node| match node {
        Expr::Exists(Exists { subquery, .. }) | Expr::InSubquery(InSubquery { subquery, .. })
            if aggregates_its_matches(subquery) =>
        {
            let rule = "EXISTS and IN cannot take an aggregate that reads the row of another query";
            Err(unsupported(format!("{rule}; compare its value")))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    });
    checked.map(drop)
}

/// Whether it is the one form of `NOT IN` whose NULLs DataFusion minds.
fn is_anti_join(condition: &Expr) -> bool {
    let positive = if let Expr::Not(negated) = condition { negated } else { condition };
    match positive {
        Expr::InSubquery(InSubquery { expr, subquery, .. }) => {
            expr.any_column_refs() && subquery.outer_ref_columns.is_empty()
        }
        _ => false,
    }
}

/// In any other form, `IN` gives false where SQL gives NULL. Whether that could show.
fn needs_null(condition: &Expr) -> bool {
    match condition {
        Expr::InSubquery(among) => among.negated,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            needs_null(left) || needs_null(right)
        }
        _ => match guarded(condition) {
            Some(inner) => needs_null(inner),
            None => condition.exists(|it| Ok(matches!(it, Expr::InSubquery(_)))).unwrap_or(true),
        },
    }
}

/// The side of an `AND` or `OR` that typing has put behind a copy of the other.
fn guarded(condition: &Expr) -> Option<&Expr> {
    let Expr::Case(Case { when_then_expr, else_expr: None, .. }) = condition else { return None };
    let [(guard, inner)] = &when_then_expr[..] else { return None };
    matches!(**guard, Expr::BinaryExpr(BinaryExpr { op: Operator::IsDistinctFrom, .. }))
        .then_some(inner)
}

/// Such a subquery has a row even if nothing matches, and as a join it would have none.
fn aggregates_its_matches(Subquery { subquery, outer_ref_columns, .. }: &Subquery) -> bool {
    let is_total = |step: &LogicalPlan| {
        let has_no_keys = matches!(step, LogicalPlan::Aggregate(it) if it.group_expr.is_empty());
        Ok(has_no_keys && !step.all_out_ref_exprs().is_empty())
    };
    !outer_ref_columns.is_empty() && subquery.exists(is_total).unwrap_or(true)
}
