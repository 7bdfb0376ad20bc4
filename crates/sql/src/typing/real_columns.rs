//! Compares a `REAL` column as a `REAL`, where it meets a value that was cast to one.
//!
//! The column is a double and keeps all the digits that it is given, while a cast or a parameter is rounded. So this
//! pass, which comes before typing, rounds all the operands of such a comparison. It passes over the columns of
//! earlier versions, whose stored views and checks must keep their meaning.

use std::sync::Arc;

use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Distinct, Expr, GroupingSet, LogicalPlan, Subquery, expr_rewriter::NamePreserver, lit, when,
    },
};

use super::{
    compare::compares,
    origins::{Root, call_in},
    reals::{Float, of_column, of_value},
    renamed,
};
use crate::{
    joins::columns_of,
    scalar,
    syntax::{WITH_EACH, WITH_LISTED},
};

/// The plan with those comparisons rounded.
pub(super) fn rounded(plan: LogicalPlan) -> Result<LogicalPlan> {
    use TreeNodeRecursion::{Continue, Stop};
    let is_cast = |node: &Expr| Ok(matches!(call_in(node), Some(("float4", _))));
    let search = plan.apply_with_subqueries(|step| {
        step.apply_expressions(|it| Ok(if it.exists(is_cast)? { Stop } else { Continue }))
    });
    if search? != Stop {
        return Ok(plan);
    }
    let root = Root::of(&plan);
    let changed = plan.clone().transform_down_with_subqueries(|step| {
        let (names, unchanged) = (NamePreserver::new(&step), step.clone());
        let inputs = unchanged.inputs();
        let keeps_names = !matches!(step, LogicalPlan::Sort(_) | LogicalPlan::Values(_));
        let in_value = |value: Expr| {
            let name = names.save(&value);
            let value = value.transform_down(|node| in_node(node, &inputs, root))?;
            Ok(if keeps_names { value.update_data(|it| name.restore(it)) } else { value })
        };
        let step = step.map_expressions(|value| match value {
            Expr::GroupingSet(GroupingSet::GroupingSets(_)) => value.map_children(in_value),
            _ => in_value(value),
        });
        with_rounded_keys(step?.data, root).map(Transformed::yes)
    });
    changed.data()
}

/// Whether values that are compared with each other are `REAL`s, of which only some may have been rounded.
fn must_round(each: &[Float]) -> bool {
    let all = Float::of_all(each.iter().copied());
    all.is_real()
        && all.has_column
        && all.has_cast
        && each.iter().filter(|it| it.is_real()).count() > 1
}

fn round(value: &mut Expr) {
    *value = scalar::call("nearest real", vec![std::mem::take(value)]);
}

fn in_node(mut node: Expr, inputs: &[&LogicalPlan], root: Root) -> Result<Transformed<Expr>> {
    let of = |value: &Expr| of_value(value, inputs, root);
    let operands: Vec<&mut Expr> = match &mut node {
        Expr::BinaryExpr(both) if compares(both.op) => vec![&mut both.left, &mut both.right],
        Expr::Between(range) => vec![&mut range.expr, &mut range.low, &mut range.high],
        Expr::InList(among) => [&mut *among.expr].into_iter().chain(&mut among.list).collect(),
        Expr::Case(case) if case.expr.is_some() => {
            let tried = case.when_then_expr.iter_mut().map(|(when, _)| when);
            case.expr.iter_mut().chain(tried).map(AsMut::as_mut).collect()
        }
        Expr::ScalarFunction(call) => match call.name() {
            "is_among" | "position_among" => call.args.iter_mut().collect(),
            WITH_EACH | WITH_LISTED => call.args.iter_mut().skip(2).collect(),
            // Its result is the value with all its digits.
            "nullif"
                if let [value, other] = &call.args[..]
                    && must_round(&[of(value), of(other)]) =>
            {
                let is_equal = value.clone().eq(other.clone());
                let case = when(is_equal, lit(ScalarValue::Null)).otherwise(value.clone());
                return case.map(Transformed::yes);
            }
            _ => Vec::new(),
        },
        Expr::InSubquery(among) => {
            let Subquery { subquery: rows, .. } = &mut among.subquery;
            if !must_round(&[of(&among.expr), of_column(rows, 0, root)]) {
                return Ok(Transformed::no(node));
            }
            *rows = with_rounded_columns(rows, &[0])?;
            round(&mut among.expr);
            return Ok(Transformed::yes(node));
        }
        _ => Vec::new(),
    };
    if !must_round(&Vec::from_iter(operands.iter().map(|it| of(it)))) {
        return Ok(Transformed::no(node));
    }
    operands.into_iter().for_each(round);
    Ok(Transformed::yes(node))
}

/// `USING` and the set operations compare whole columns.
fn with_rounded_keys(mut step: LogicalPlan, root: Root) -> Result<LogicalPlan> {
    match &mut step {
        LogicalPlan::Join(join) => {
            let position = |key: &Expr, side: &LogicalPlan| {
                side.schema().maybe_index_of_column(key.try_as_col()?)
            };
            let keys = join.on.iter().filter_map(|(left, right)| {
                position(left, &join.left).zip(position(right, &join.right))
            });
            let keys = keys.filter(|&(left, right)| {
                must_round(&[
                    of_column(&join.left, left, root),
                    of_column(&join.right, right, root),
                ])
            });
            let (left, right): (Vec<_>, Vec<_>) = keys.unzip();
            join.left = with_rounded_columns(&join.left, &left)?;
            join.right = with_rounded_columns(&join.right, &right)?;
        }
        LogicalPlan::Distinct(Distinct::All(rows)) if matches!(**rows, LogicalPlan::Union(_)) => {
            let is_mixed = |&at: &usize| {
                must_round(&Vec::from_iter(rows.inputs().iter().map(|it| of_column(it, at, root))))
            };
            let keys = Vec::from_iter((0..rows.schema().fields().len()).filter(is_mixed));
            *rows = with_rounded_columns(rows, &keys)?;
        }
        _ => {}
    }
    Ok(step)
}

fn with_rounded_columns(rows: &Arc<LogicalPlan>, positions: &[usize]) -> Result<Arc<LogicalPlan>> {
    if positions.is_empty() {
        return Ok(rows.clone());
    } else if let LogicalPlan::Distinct(Distinct::All(all)) = &**rows {
        // Rounding may make two rows equal.
        let all = with_rounded_columns(all, positions)?;
        return Ok(LogicalPlan::Distinct(Distinct::All(all)).into());
    }
    let mut columns = columns_of(rows.schema());
    positions.iter().for_each(|&at| round(&mut columns[at]));
    renamed(columns, rows.clone(), rows.schema()).map(Arc::new)
}
