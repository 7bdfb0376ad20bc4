//! Finds the subqueries that read an outer row in ways that DataFusion cannot turn into joins: those
//! that take [its first matches](super::first_matches), [aggregate a range of them](super::totals), or
//! [make rows of it](super::row_functions).

use std::sync::Arc;

use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    logical_expr::{
        Expr, Join, JoinType, LogicalPlan, Projection, Window,
        expr::{Exists, InSubquery},
        expr_rewriter::NamePreserver,
        ident,
    },
};

use super::{
    asof::nearest_match,
    expressions::{
        any_node, columns_of, conjuncts, filtered, has_subquery, is_correlated, substitute,
    },
    first_matches::{FirstMatches, has_sort},
    hidden::Names,
    row_functions,
    totals::Totals,
};
use crate::{cut::position, subquery::lateral, typing::renamed};

/// The typed plan without such subqueries. One of another form stays as it is.
pub(crate) fn without_laterals(plan: LogicalPlan) -> Result<LogicalPlan> {
    let (plan, mut names) = (row_functions::with_filters_first(plan)?, Names::default());
    // This comes first, since the copies of a subquery differ once each has hidden names of its own.
    let plan = plan.transform_down_with_subqueries(|step| {
        let LogicalPlan::Window(window) = &step else { return Ok(Transformed::no(step)) };
        Ok(with_shared_keys(window, &mut names)?.map_or(Transformed::no(step), Transformed::yes))
    });
    let rewritten = plan.data()?.transform_up_with_subqueries(|step| {
        let joined = match &step {
            LogicalPlan::Join(join) if let Some(joined) = nearest_match(join, &mut names)? => {
                Some(joined)
            }
            LogicalPlan::Join(join) => match row_functions::applied(join, &mut names)? {
                None => lateral_join(join, &mut names)?,
                applied => applied,
            },
            LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::Aggregate(_) => {
                return with_values_joined(step, &mut names);
            }
            _ => None,
        };
        Ok(joined.map_or(Transformed::no(step), Transformed::yes))
    });
    let whole = rewritten.data()?.transform_up_with_subqueries(|step| {
        step.map_expressions(|it| it.transform_up(without_bound_references))
    });
    whole.data()
}

/// DataFusion also lists as a subquery's outer columns those that a lateral join within it binds. While such a join is
/// left, the list must stay, since it keeps the columns that the join reads from being pruned.
fn without_bound_references(mut node: Expr) -> Result<Transformed<Expr>> {
    if let Expr::ScalarSubquery(subquery)
    | Expr::Exists(Exists { subquery, .. })
    | Expr::InSubquery(InSubquery { subquery, .. }) = &mut node
        && !subquery.outer_ref_columns.is_empty()
        && subquery.subquery.all_out_ref_exprs().is_empty()
        && !is_correlated(&subquery.subquery)
    {
        subquery.outer_ref_columns.clear();
        return Ok(Transformed::yes(node));
    }
    Ok(Transformed::no(node))
}

fn lateral_join(join: &Join, names: &mut Names) -> Result<Option<LogicalPlan>> {
    let keeps_unmatched = join.join_type == JoinType::Left;
    let subquery =
        lateral(&join.right).filter(|_| keeps_unmatched || join.join_type == JoinType::Inner);
    let Some(subquery) = subquery else { return Ok(None) };
    let keys = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let on = Vec::from_iter(keys.chain(join.filter.clone().into_iter().flat_map(conjuncts)));
    let left = LogicalPlan::clone(&join.left);
    let named = |joined, values| {
        renamed([columns_of(join.left.schema()), values].concat(), Arc::new(joined), &join.schema)
    };
    // An aggregate has one row for each outer row, so only `ON` could leave one unmatched.
    if (on.is_empty() || !keeps_unmatched)
        && let Some(totals) = Totals::of(subquery, &left, names)?
    {
        return filtered(named(totals.joined_to(left)?, totals.values)?, on).map(Some);
    }
    let Some(mut first) = FirstMatches::of(subquery, &left, names)? else { return Ok(None) };
    for condition in on {
        first.afterwards.push(substitute(condition, join.right.schema(), &first.values)?);
    }
    let joined = first.joined_to(left, keeps_unmatched, names)?;
    joined.map(|(joined, values)| named(joined, values)).transpose()
}

fn is_conditional(node: &Expr) -> bool {
    matches!(node, Expr::Case(_))
        || matches!(node, Expr::BinaryExpr(it) if it.op.is_logic_operator())
}

/// Works out a window's keys that have subqueries once, below its functions. With a copy each, they would
/// be sorted apart, and might take rows that tie in different orders.
fn with_shared_keys(window: &Window, names: &mut Names) -> Result<Option<LogicalPlan>> {
    if window.window_expr.iter().filter(|call| has_subquery(call)).count() < 2 {
        return Ok(None);
    }
    let (prefix, mut shared, mut calls) = (names.next(), Vec::new(), Vec::new());
    for named in &window.window_expr {
        let Expr::WindowFunction(mut call) = named.clone().unalias() else { return Ok(None) };
        let sorted = call.params.order_by.iter_mut().map(|key| &mut key.expr);
        for key in call.params.partition_by.iter_mut().chain(sorted).filter(|it| has_subquery(it)) {
            *key = ident(format!("{prefix} {}", position(&mut shared, key.clone())));
        }
        calls.push(
            NamePreserver::new_for_projection().save(named).restore(Expr::WindowFunction(call)),
        );
    }
    if shared.is_empty() {
        return Ok(None);
    }
    let keys = shared.into_iter().enumerate().map(|(at, key)| key.alias(format!("{prefix} {at}")));
    let columns = columns_of(window.input.schema()).into_iter().chain(keys).collect();
    let input = LogicalPlan::Projection(Projection::try_new(columns, window.input.clone())?);
    let step = LogicalPlan::Window(Window::try_new(calls, Arc::new(input))?);
    renamed(columns_of(&window.schema), Arc::new(step), &window.schema).map(Some)
}

/// Joins each such subquery in a step's expressions to the step's input.
fn with_values_joined(step: LogicalPlan, names: &mut Names) -> Result<Transformed<LogicalPlan>> {
    let (schema, kept_names) = (step.schema().clone(), NamePreserver::new(&step));
    let outer = step.inputs()[0].clone();
    let mut input = outer.clone();
    let step = step.map_expressions(|expr| {
        // A join would lose the order of sorted rows.
        if !has_subquery(&expr) || matches!(expr, Expr::GroupingSet(_)) || has_sort(&input) {
            return Ok(Transformed::no(expr));
        }
        let name = kept_names.save(&expr);
        // A join works a subquery out also for the rows that a condition keeps it from.
        let is_guarded = any_node(&expr, |it| is_conditional(it) && has_subquery(it));
        let expr = expr.transform_up(|node| {
            if let Expr::ScalarSubquery(value) = &node
                && let Some(first @ FirstMatches { count: 1, .. }) =
                    FirstMatches::of(&value.subquery, &input, names)?
                && let Some((joined, mut values)) = first.joined_to(input.clone(), true, names)?
            {
                input = joined;
                return Ok(Transformed::yes(values.swap_remove(0)));
            }
            if let Expr::ScalarSubquery(value) = &node
                && let Some(mut totals) = Totals::of(&value.subquery, &outer, names)?
                && !(totals.may_fail && is_guarded)
            {
                input = totals.joined_to(input.clone())?;
                return Ok(Transformed::yes(totals.values.swap_remove(0)));
            }
            Ok(Transformed::no(node))
        })?;
        Ok(expr.update_data(|expr| name.restore(expr)))
    })?;
    if !step.transformed {
        return Ok(step);
    }
    let step = step.data.map_children(|_| Ok(Transformed::yes(input.clone()))).data()?;
    Ok(Transformed::yes(match step {
        LogicalPlan::Filter(_) => renamed(columns_of(&schema), Arc::new(step), &schema)?,
        _ => step,
    }))
}
