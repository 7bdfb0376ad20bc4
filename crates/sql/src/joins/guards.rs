//! Keeps a division that a subquery needs from the rows that a condition rules out.
//!
//! In `kwh = 0 OR 6 / kwh IN (SELECT …)`, the quotient becomes the key of a join or of a lookup, and keys
//! are worked out for all rows first. So it takes the conditions that lead to it along, in a `CASE`.
//! A condition that is itself a subquery can be taken along only once both have become lookups.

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

use super::expressions::{any_node, as_correlated, conjoin, has_subquery, hoist, may_fail};
use crate::{lookup::Lookup, subquery::guarded};

/// What is being guarded.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// Subqueries, by the conditions that have none.
    Subqueries,
    /// The lookups that they have become, by the other conditions.
    Lookups,
}

impl Pass {
    fn has_work_in(self, expr: &Expr) -> bool {
        match self {
            Self::Subqueries => has_subquery(expr),
            Self::Lookups => any_node(expr, |node| Lookup::of(node).is_some()),
        }
    }

    fn guards_by(self, condition: &Expr) -> bool {
        match self {
            Self::Subqueries => !has_subquery(condition),
            Self::Lookups => has_subquery(condition) || self.has_work_in(condition),
        }
    }
}

pub(crate) fn guard_subqueries(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| guard(step, Pass::Subqueries)).data()
}

pub(super) fn guard_lookups(step: LogicalPlan) -> Result<LogicalPlan> {
    guard(step, Pass::Lookups).data()
}

fn guard(step: LogicalPlan, pass: Pass) -> Result<Transformed<LogicalPlan>> {
    if !step.expressions().iter().any(|expr| pass.has_work_in(expr)) {
        return Ok(Transformed::no(step));
    }
    let schema = merge_schema(&step.inputs());
    let names = (!matches!(step, LogicalPlan::Sort(_))).then(|| NamePreserver::new(&step));
    step.map_expressions(|expr| {
        let name = names.as_ref().map(|names| names.save(&expr));
        let expr = under(expr, &[], &schema, pass)?;
        Ok(Transformed::yes(if let Some(name) = name { name.restore(expr) } else { expr }))
    })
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
fn under(mut expr: Expr, guards: &[Expr], schema: &DFSchema, pass: Pass) -> Result<Expr> {
    let rewrite = |part: &mut Expr, guards: &[Expr]| -> Result<()> {
        *part = under(std::mem::take(part), guards, schema, pass)?;
        Ok(())
    };
    if !pass.has_work_in(&expr) {
        return Ok(expr);
    } else if Lookup::of(&expr).is_some() {
        let argument = |it| only_if(guards, under(it, guards, schema, pass)?, schema);
        return expr.map_children(|it| argument(it).map(Transformed::yes)).data();
    }
    match &mut expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            // A guard that typing has made must stay a copy of the left side, and says the same.
            let is_guarded = guarded(right).is_some_and(|(other, ..)| other == &**left);
            rewrite(left, guards)?;
            let more = if is_guarded { Vec::new() } else { undecided(left, *op, pass) };
            rewrite(right, &[guards, &more].concat())?;
        }
        Expr::Case(case) => {
            let mut guards = guards.to_vec();
            for (condition, result) in &mut case.when_then_expr {
                rewrite(condition, &guards)?;
                let (chosen, passed) =
                    (holding(condition, pass), undecided(condition, Operator::Or, pass));
                rewrite(result, &[&guards[..], &chosen].concat())?;
                guards.extend(passed);
            }
            case.else_expr.iter_mut().try_for_each(|otherwise| rewrite(otherwise, &guards))?;
        }
        Expr::InSubquery(InSubquery { expr: sought, subquery, .. }) => {
            **sought = only_if(guards, under(*sought.clone(), guards, schema, pass)?, schema)?;
            guard_outer_values(subquery, guards, schema)?;
        }
        Expr::Exists(Exists { subquery, .. }) | Expr::ScalarSubquery(subquery) => {
            guard_outer_values(subquery, guards, schema)?;
        }
        _ => {
            return expr
                .map_children(|it| under(it, guards, schema, pass).map(Transformed::yes))
                .data();
        }
    }
    Ok(expr)
}

/// What is known if this side has not decided an `AND` or an `OR`, as far as this pass goes by it.
fn undecided(side: &Expr, op: Operator, pass: Pass) -> Vec<Expr> {
    let parts = split_binary(side, op).into_iter().filter(|part| pass.guards_by(part));
    let decisive = lit(op == Operator::Or);
    parts.map(|it| binary_expr(it.clone(), Operator::IsDistinctFrom, decisive.clone())).collect()
}

/// The same if this condition is true.
fn holding(condition: &Expr, pass: Pass) -> Vec<Expr> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsDistinctFrom, right })
            if **right == lit(true) || **right == lit(false) =>
        {
            undecided(left, if **right == lit(true) { Operator::Or } else { Operator::And }, pass)
        }
        _ => split_binary(condition, Operator::And)
            .into_iter()
            .filter(|it| pass.guards_by(it))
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
