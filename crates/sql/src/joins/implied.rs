//! Conditions that a join's own imply, and that make it far cheaper. None of them can fail.

use datafusion::{
    common::DFSchema,
    logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, utils::split_binary},
};

use super::expressions::{conjuncts, may_fail, reads_only};
use crate::subquery::guarded;

/// The equalities between the two sides that every arm of an `OR` has. They are keys like any others.
pub(super) fn keys_in_every_arm(on: &[Expr], sides: [&DFSchema; 2], both: &DFSchema) -> Vec<Expr> {
    let mut found: Vec<Expr> = Vec::new();
    for condition in on {
        let arms = split_binary(condition, Operator::Or).into_iter();
        // An arm that may fail stands behind a copy of the earlier ones.
        let arms = arms.map(|arm| conjuncts(guarded(arm).map_or(arm, |(.., inner)| inner).clone()));
        let [first, others @ ..] = &Vec::from_iter(arms)[..] else { continue };
        for key in first.iter().filter(|it| !others.is_empty() && !may_fail(it, both)) {
            let Some((left, right)) = operands(key) else { continue };
            let is_between = [(left, right), (right, left)]
                .iter()
                .any(|(one, other)| reads_only(one, sides[0]) && reads_only(other, sides[1]));
            let is_same = |it: &Expr| it == key || operands(it) == Some((right, left));
            if is_between
                && others.iter().all(|arm| arm.iter().any(is_same))
                && !on.iter().chain(&found).any(is_same)
            {
                found.push(key.clone());
            }
        }
    }
    found
}

/// What a side's columns must meet to have a match, since the columns that they equal are compared with
/// constants by `known`.
pub(super) fn carried_to<'a>(
    side: &DFSchema,
    on: &[Expr],
    known: impl Iterator<Item = &'a Expr> + Clone,
    both: &DFSchema,
) -> Vec<Expr> {
    let equalities = on.iter().filter_map(operands).flat_map(|(a, b)| [(a, b), (b, a)]);
    let mut carried = Vec::new();
    for (own, other) in
        equalities.filter(|(own, other)| reads_only(own, side) && !reads_only(other, side))
    {
        let types = [own, other].map(|it| it.try_as_col().and_then(|_| it.get_type(both).ok()));
        if matches!(types, [Some(one), Some(other)] if one == other && !one.is_floating()) {
            carried.extend(known.clone().filter_map(|test| with_column(test, other, own)));
        }
    }
    carried.retain(|test| !known.clone().any(|it| it == test));
    carried
}

fn operands(condition: &Expr) -> Option<(&Expr, &Expr)> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((left, right)),
        _ => None,
    }
}

/// The same test of another column, if it compares this one with constants.
fn with_column(test: &Expr, column: &Expr, other: &Expr) -> Option<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq};
    let is_constant = |it: &Expr| it.as_literal().is_some();
    let mut carried = test.clone();
    let tested = match &mut carried {
        Expr::BinaryExpr(BinaryExpr { left, op: Eq | Gt | GtEq | Lt | LtEq, right }) => {
            if is_constant(left) {
                right
            } else {
                is_constant(right).then_some(left)?
            }
        }
        Expr::InList(among) if among.list.iter().all(is_constant) => &mut among.expr,
        _ => return None,
    };
    (std::mem::replace(&mut **tested, other.clone()) == *column).then_some(carried)
}
