//! Compares a `REAL` column as a `REAL`, where it meets a value that was cast to one.
//!
//! The column is a double and keeps all the digits that it is given, while a cast or a parameter is rounded. So this
//! pass, which comes before typing, rounds all the operands of such a comparison. It passes over the columns of
//! earlier versions, whose stored views and checks must keep their meaning.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::{
    common::{
        ScalarValue,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Between, Distinct, Expr, ExprFunctionExt, Filter, GroupingSet, Join, LogicalPlan,
        Projection, Subquery, Union, Window, expr::InList, expr_rewriter::NamePreserver, ident,
        lit, when,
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
    names::FUNCTIONS,
    scalar,
    syntax::{WITH_EACH, WITH_LISTED},
};

const NEAREST_REAL: &str = "nearest real";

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
        step.map_expressions(|value| match value {
            Expr::GroupingSet(GroupingSet::GroupingSets(_)) => value.map_children(in_value),
            _ => in_value(value),
        })
    });
    changed.data()?.transform_up_with_subqueries(|step| with_rounded_keys(step, root)).data()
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
    *value = scalar::call(NEAREST_REAL, vec![std::mem::take(value)]);
}

/// What a key was before it was rounded.
pub(super) fn unrounded(key: &Expr) -> &Expr {
    match call_in(key) {
        Some((NEAREST_REAL, [value])) => value,
        _ => key,
    }
}

/// A `BETWEEN` or a list as two tests, if a double in it would keep its `REAL`s from being rounded.
fn apart_from_doubles(node: &Expr, of: impl Fn(&Expr) -> Float) -> Option<Expr> {
    let is_mixed = |value: &Expr, others: &[&Expr]| {
        let (doubles, mut rest): (Vec<_>, Vec<_>) =
            others.iter().map(|it| of(it)).partition(|it| it.has_double);
        rest.push(of(value));
        !doubles.is_empty() && must_round(&rest)
    };
    let (test, &negated) = match node {
        Expr::Between(Between { expr, negated, low, high }) if is_mixed(expr, &[low, high]) => {
            (expr.clone().gt_eq(*low.clone()).and(expr.clone().lt_eq(*high.clone())), negated)
        }
        Expr::InList(InList { expr, list, negated }) if is_mixed(expr, &Vec::from_iter(list)) => {
            let (doubles, rest) = list.iter().cloned().partition(|it| of(it).has_double);
            (expr.clone().in_list(rest, false).or(expr.clone().in_list(doubles, false)), negated)
        }
        _ => return None,
    };
    Some(if negated { !test } else { test })
}

fn in_node(mut node: Expr, inputs: &[&LogicalPlan], root: Root) -> Result<Transformed<Expr>> {
    let of = |value: &Expr| of_value(value, inputs, root);
    if let Some(tests) = apart_from_doubles(&node, of) {
        return Ok(Transformed::yes(tests));
    }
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
            let mut columns = columns_of(rows.schema());
            round(&mut columns[0]);
            *rows = renamed(columns, rows.clone(), rows.schema())?.into();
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

/// `USING` and the set operations compare whole columns. Only their keys are rounded, and not what they give out.
fn with_rounded_keys(mut step: LogicalPlan, root: Root) -> Result<Transformed<LogicalPlan>> {
    match &mut step {
        LogicalPlan::Join(Join { left, right, on, .. }) => {
            for (one, other) in on {
                if must_round(&[of_value(one, &[left], root), of_value(other, &[right], root)]) {
                    [one, other].into_iter().for_each(round);
                }
            }
        }
        LogicalPlan::Distinct(Distinct::All(rows)) if let LogicalPlan::Union(union) = &**rows => {
            let is_mixed = |&at: &usize| {
                must_round(&Vec::from_iter(union.inputs.iter().map(|it| of_column(it, at, root))))
            };
            let mixed = Vec::from_iter((0..union.schema.fields().len()).filter(is_mixed));
            if !mixed.is_empty() {
                step = without_rounded_copies(union, &mixed, root)?;
            }
        }
        _ => {}
    }
    Ok(Transformed::yes(step))
}

/// The distinct rows of a union. Of those that are equal as `REAL`s in the `mixed` columns, it keeps the ones with the
/// fewest casts, so that a column's values all stay as they are.
fn without_rounded_copies(union: &Union, mixed: &[usize], root: Root) -> Result<LogicalPlan> {
    const CASTS: &str = "\0casts";
    const RANK: &str = "\0rank";
    let with_count = |branch: &Arc<LogicalPlan>| {
        let each = mixed.iter().map(|&at| of_column(branch, at, root));
        let count = each.filter(|it| it.has_cast && !it.has_column).count();
        // A quoted constant takes the union's type only if its branch selects it directly.
        let (mut values, rows) = match &**branch {
            LogicalPlan::Projection(own) => (own.expr.clone(), &own.input),
            _ => (columns_of(branch.schema()), branch),
        };
        values.push(lit(count as i64).alias(CASTS));
        Projection::try_new(values, rows.clone()).map(|it| Arc::new(LogicalPlan::Projection(it)))
    };
    let inputs = union.inputs.iter().map(with_count).collect::<Result<_>>()?;
    let counts = Schema::new(vec![Field::new(CASTS, DataType::Int64, false)]);
    let schema = union.schema.join(&counts.try_into()?)?.into();
    let rows = Distinct::All(LogicalPlan::Union(Union { inputs, schema }).into());

    let mut keys = columns_of(&union.schema);
    mixed.iter().for_each(|&at| round(&mut keys[at]));
    let rank = FUNCTIONS.windows["rank"].call(Vec::new());
    let rank = rank.partition_by(keys).order_by(vec![ident(CASTS).sort(true, false)]).build()?;
    let ranked = Window::try_new(vec![rank.alias(RANK)], LogicalPlan::Distinct(rows).into())?;
    let kept = Filter::try_new(ident(RANK).eq(lit(1_i64)), LogicalPlan::Window(ranked).into())?;
    renamed(columns_of(&union.schema), LogicalPlan::Filter(kept).into(), &union.schema)
}
