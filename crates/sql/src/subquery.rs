//! Refuses the subqueries over results that DataFusion would turn into a join with another meaning.

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::{DataFusionError, Result},
    logical_expr::{
        BinaryExpr, Case, Expr, JoinType, Limit, LogicalPlan, Operator, Subquery,
        expr::{Exists, InSubquery},
        lit,
        utils::split_conjunction,
    },
};

use crate::error::unsupported;

const CORRELATED: &str = "a subquery that reads the row of another query";

/// Checks one step that runs at the gateway.
pub(crate) fn check(step: &LogicalPlan) -> Result<()> {
    use LogicalPlan::{Aggregate, Distinct, Filter, Join, SubqueryAlias, Window};
    let is_limit = |step: &_| matches!(step, LogicalPlan::Limit(_));
    let drops_repeats = |step: &_| match step {
        Aggregate(aggregate) => aggregate.aggr_expr.is_empty(),
        other => matches!(other, Distinct(_)),
    };
    let refuse = |what| Err(unsupported(format!("{CORRELATED} cannot {what}")));
    match step {
        // For a row that nothing matches, it would be worked out wrongly.
        Filter(filter) if has_correlated(&filter.input, is_total) => {
            refuse("have HAVING without GROUP BY")
        }
        Filter(filter) => check_condition(&filter.predicate),
        // The join would apply them to the rows that match any outer row, not each.
        Window(_) | LogicalPlan::Limit(Limit { skip: Some(_), .. })
            if !step.all_out_ref_exprs().is_empty() =>
        {
            refuse("have a window function or an OFFSET")
        }
        // Under `EXISTS` it is dropped, which is right only if nothing else follows it.
        SubqueryAlias(named) if has_correlated(&named.input, is_limit) => {
            refuse("have a LIMIT in its FROM")
        }
        // The columns that it is matched by would join its keys.
        Join(join) if lateral(&join.right).is_some_and(|it| has_correlated(it, drops_repeats)) => {
            refuse("be LATERAL and DISTINCT")
        }
        // The condition would move above the join, and so drop the rows that it should have kept.
        Join(join) if join.join_type != JoinType::Inner => {
            let is_kept = join.join_type == JoinType::Left;
            match is_correlated(&join.right) || (!is_kept && is_correlated(&join.left)) {
                true => refuse("read it inside an outer join, INTERSECT or EXCEPT"),
                false => Ok(()),
            }
        }
        _ => Ok(()),
    }
}

pub(crate) fn lateral(side: &LogicalPlan) -> Option<&LogicalPlan> {
    match side {
        LogicalPlan::SubqueryAlias(named) => lateral(&named.input),
        LogicalPlan::Subquery(lateral) => Some(&lateral.subquery),
        _ => None,
    }
}

/// Whether a step of this kind has rows that depend on those of another query.
fn has_correlated(plan: &LogicalPlan, is_of_kind: impl Fn(&LogicalPlan) -> bool) -> bool {
    has(plan, |step| is_of_kind(step) && is_correlated(step))
}

fn is_correlated(plan: &LogicalPlan) -> bool {
    has(plan, LogicalPlan::contains_outer_reference)
}

/// Whether it has such a step, outside its own subqueries.
fn has(plan: &LogicalPlan, is_sought: impl Fn(&LogicalPlan) -> bool) -> bool {
    let found = plan.apply(|step| {
        Ok(match step {
            LogicalPlan::Subquery(_) => TreeNodeRecursion::Jump,
            _ if is_sought(step) => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    !matches!(found, Ok(TreeNodeRecursion::Continue | TreeNodeRecursion::Jump))
}

/// Says why, if a plan that has been cut cannot be made ready to run because a subquery is left in it.
pub(crate) fn explain(error: DataFusionError) -> DataFusionError {
    match error.find_root() {
        DataFusionError::NotImplemented(why) if why.starts_with("Physical plan") => {}
        // Every name was found when the query was planned, so turning a subquery into a join lost it.
        DataFusionError::SchemaError(..) => {}
        _ => return error,
    }
    unsupported(format!(
        "this subquery is not supported; use a join. Over results, IN and EXISTS must stand in WHERE or \
         HAVING, and {CORRELATED} must read it in its own WHERE, and under an aggregate only as column = value, of one type"
    ))
}

/// Whether it could show in a condition that DataFusion's joins give false where `IN` is unknown.
pub fn loses_unknowns(condition: &Expr) -> bool {
    let parts = split_conjunction(condition);
    parts.iter().any(|it| !is_anti_join(it) && needs_null(it, &parts))
}

fn check_condition(condition: &Expr) -> Result<()> {
    if loses_unknowns(condition) {
        let rule = "over results, NOT IN (SELECT ...) must be a condition by itself, of a column, \
                    with a subquery that does not read the row, and IN (SELECT ...) can be no operand";
        return Err(unsupported(format!("{rule}; use NOT EXISTS or EXISTS")));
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
            expr.any_column_refs() && !has_in(expr) && subquery.outer_ref_columns.is_empty()
        }
        _ => false,
    }
}

fn has_in(expr: &Expr) -> bool {
    expr.exists(|it| Ok(matches!(it, Expr::InSubquery(_)))).unwrap_or(true)
}

/// In any other form, `IN` gives false where SQL gives NULL. Whether that could show, in a condition
/// that counts only if those `beside` it are true as well.
fn needs_null(condition: &Expr, beside: &[&Expr]) -> bool {
    match condition {
        Expr::InSubquery(among) => among.negated || has_in(&among.expr),
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => {
            let parts = split_conjunction(condition);
            parts.iter().any(|part| needs_null(part, &[beside, &parts].concat()))
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            needs_null(left, beside) || needs_null(right, beside)
        }
        _ => match guarded(condition) {
            Some((other, decisive, inner)) if *decisive == lit(true) => {
                needs_null(other, &[]) || needs_null(inner, beside)
            }
            // This guard tells false from unknown, which is harmless only if the row is dropped for both.
            Some((other, decisive, inner)) if *decisive == lit(false) => {
                split_conjunction(other).iter().any(|it| has_in(it) && !beside.contains(it))
                    || needs_null(inner, beside)
            }
            _ => has_in(condition),
        },
    }
}

/// The parts of `CASE WHEN other IS DISTINCT FROM decisive THEN inner END`. That is how typing puts one
/// side of an `AND` or `OR` behind a copy of the other, but a query may write it too.
pub(crate) fn guarded(condition: &Expr) -> Option<(&Expr, &Expr, &Expr)> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr: None }) = condition else {
        return None;
    };
    let [(guard, inner)] = &when_then_expr[..] else { return None };
    match &**guard {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsDistinctFrom, right }) => {
            Some((left, right, inner))
        }
        _ => None,
    }
}

/// Such a subquery has a row even if nothing matches, and as a join it would have none.
pub fn aggregates_its_matches(subquery: &Subquery) -> bool {
    has_correlated(&subquery.subquery, is_total)
}

pub(crate) fn is_total(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty())
}
