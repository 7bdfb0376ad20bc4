//! Keeps a division that a subquery needs from the rows that a condition rules out.
//!
//! In `kwh = 0 OR 6 / kwh IN (SELECT …)`, the quotient becomes the key of a join or of a lookup, and keys
//! are worked out for all rows first. So it takes the conditions that lead to it along, in a `CASE`.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{
        BinaryExpr, Expr, LogicalPlan, Operator, Subquery, binary_expr,
        expr::{Exists, InSubquery},
        expr_rewriter::NamePreserver,
        lit,
        utils::{merge_schema, split_binary},
        when,
    },
};

use super::expressions::{as_correlated, conjoin, has_subquery, hoist, may_fail};
use crate::subquery::guarded;

pub(crate) fn guard_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    let guarded = plan.transform_up_with_subqueries(|step| {
        if !step.expressions().iter().any(has_subquery) {
            return Ok(Transformed::no(step));
        }
        let schema = merge_schema(&step.inputs());
        let names = (!matches!(step, LogicalPlan::Sort(_))).then(|| NamePreserver::new(&step));
        step.map_expressions(|expr| {
            let name = names.as_ref().map(|names| names.save(&expr));
            let expr = under(expr, &[], &schema)?;
            Ok(Transformed::yes(if let Some(name) = name { name.restore(expr) } else { expr }))
        })
    });
    guarded.data()
}

/// The value, or NULL unless all the guards hold. One that cannot fail is left as it is.
pub(super) fn only_if(guards: &[Expr], value: Expr, schema: &DFSchema) -> Result<Expr> {
    match conjoin(guards.iter().cloned()) {
        Some(all) if may_fail(&value, schema) => when(all, value).end(),
        _ => Ok(value),
    }
}

/// An expression whose value counts only where the guards hold.
#[recursive::recursive]
fn under(mut expr: Expr, guards: &[Expr], schema: &DFSchema) -> Result<Expr> {
    let rewrite = |part: &mut Expr, guards: &[Expr]| -> Result<()> {
        *part = under(std::mem::take(part), guards, schema)?;
        Ok(())
    };
    if !has_subquery(&expr) {
        return Ok(expr);
    }
    match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            // A guard that typing has made must stay a copy of the left side, and says the same.
            let more = match guarded(right) {
                Some((other, ..)) if other == &**left => Vec::new(),
                _ => undecided(left, *op),
            };
            rewrite(left, guards)?;
            rewrite(right, &[guards, &more].concat())?;
        }
        Expr::Case(case) => {
            let mut guards = guards.to_vec();
            for (condition, result) in &mut case.when_then_expr {
                let (chosen, passed) = (holding(condition), undecided(condition, Operator::Or));
                rewrite(condition, &guards)?;
                rewrite(result, &[&guards[..], &chosen].concat())?;
                guards.extend(passed);
            }
            case.else_expr.iter_mut().try_for_each(|otherwise| rewrite(otherwise, &guards))?;
        }
        Expr::InSubquery(InSubquery { expr: sought, subquery, .. }) => {
            **sought = only_if(guards, under(*sought.clone(), guards, schema)?, schema)?;
            guard_outer_values(subquery, guards, schema)?;
        }
        Expr::Exists(Exists { subquery, .. }) | Expr::ScalarSubquery(subquery) => {
            guard_outer_values(subquery, guards, schema)?;
        }
        _ => return expr.map_children(|it| under(it, guards, schema).map(Transformed::yes)).data(),
    }
    Ok(expr)
}

/// What is known if this side has not decided an `AND` or an `OR`, as far as no subquery is needed for it.
fn undecided(side: &Expr, op: Operator) -> Vec<Expr> {
    let parts = split_binary(side, op).into_iter().filter(|part| !has_subquery(part));
    let decisive = lit(op == Operator::Or);
    parts.map(|it| binary_expr(it.clone(), Operator::IsDistinctFrom, decisive.clone())).collect()
}

/// The same if this condition is true.
fn holding(condition: &Expr) -> Vec<Expr> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsDistinctFrom, right })
            if **right == lit(true) || **right == lit(false) =>
        {
            undecided(left, if **right == lit(true) { Operator::Or } else { Operator::And })
        }
        _ => split_binary(condition, Operator::And)
            .into_iter()
            .filter(|it| !has_subquery(it))
            .cloned()
            .collect(),
    }
}

/// Guards what the conditions of a subquery compute from the outer row alone.
fn guard_outer_values(subquery: &mut Subquery, guards: &[Expr], outer: &DFSchema) -> Result<()> {
    if guards.is_empty() || subquery.outer_ref_columns.is_empty() {
        return Ok(());
    }
    let guards = guards.iter().map(|guard| as_correlated(guard.clone(), outer));
    let guards = guards.collect::<Result<Vec<_>>>()?;
    let guard = |part: &Expr| {
        let is_outer = part.contains_outer() && !part.any_column_refs() && !has_subquery(part);
        is_outer.then(|| only_if(&guards, part.clone(), outer)).transpose()
    };
    let plan = (*subquery.subquery).clone().transform_up(|step| match step {
        LogicalPlan::Filter(_) => step.map_expressions(|it| hoist(it, guard).map(Transformed::yes)),
        _ => Ok(Transformed::no(step)),
    });
    let plan = plan.data()?;
    if plan != *subquery.subquery {
        subquery.outer_ref_columns = plan.all_out_ref_exprs();
        subquery.subquery = Arc::new(plan);
    }
    Ok(())
}
