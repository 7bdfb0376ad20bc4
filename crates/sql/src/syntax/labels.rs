//! Gives different expressions different names.
//!
//! DataFusion finds a computed column again by the text of its expression, in `ORDER BY` and for
//! `unnest`. That text leaves out brackets, and nearly all of a subquery. So each part that would be
//! lost is put into a call that means nothing, and that typing takes off again.

use std::{collections::BTreeMap, convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Query, UnaryOperator, Value, visit_expressions_mut,
};
use xxhash_rust::xxh3::xxh3_128;

use super::dialect::{call, number};

/// The name of that call, whose value is its first argument. A query that writes it has been refused before.
pub(crate) const LABEL: &str = "labelled";

pub(super) fn add(query: &mut Query) {
    let mut numbers = BTreeMap::new();
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(query, |expr| {
        if let Some((own, operands)) = operator(expr) {
            for operand in operands {
                // This goes by the tree, so that needless brackets change nothing.
                if operator(operand).is_some_and(|(its, _)| its < own || own == Binding::Test) {
                    wrap(operand, None);
                }
            }
        }
        if matches!(expr, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. }) {
            let next = numbers.len();
            let label = numbers.entry(xxh3_128(expr.to_string().as_bytes())).or_insert(next);
            wrap(expr, Some(number(&label.to_string())));
        }
        ControlFlow::Continue(())
    });
}

fn wrap(expr: &mut Expr, label: Option<Expr>) {
    let value = std::mem::replace(expr, Expr::value(Value::Null));
    *expr = call(LABEL, [value].into_iter().chain(label).collect());
}

/// How tightly an operator binds, from the loosest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Binding {
    Or,
    And,
    Not,
    Test,
}

/// The binding and the operands of an operator. Arithmetic is planned as calls, and so is not one.
fn operator(mut expr: &mut Expr) -> Option<(Binding, Vec<&mut Expr>)> {
    use BinaryOperator::{And, Divide, Minus, Modulo, Multiply, Or, Plus, StringConcat};
    while let Expr::Nested(inner) = expr {
        expr = inner;
    }
    Some(match expr {
        Expr::BinaryOp { op: Plus | Minus | Multiply | Divide | Modulo | StringConcat, .. } => {
            return None;
        }
        Expr::BinaryOp { left, op: Or, right } => (Binding::Or, vec![left, right]),
        Expr::BinaryOp { left, op: And, right } => (Binding::And, vec![left, right]),
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => (Binding::Not, vec![expr]),
        Expr::BinaryOp { left, right, .. }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right)
        | Expr::Like { expr: left, pattern: right, .. }
        | Expr::ILike { expr: left, pattern: right, .. } => (Binding::Test, vec![left, right]),
        Expr::Between { expr, low, high, .. } => (Binding::Test, vec![expr, low, high]),
        Expr::InList { expr, .. }
        | Expr::IsNull(expr)
        | Expr::IsNotNull(expr)
        | Expr::IsTrue(expr)
        | Expr::IsNotTrue(expr)
        | Expr::IsFalse(expr)
        | Expr::IsNotFalse(expr)
        | Expr::IsUnknown(expr)
        | Expr::IsNotUnknown(expr) => (Binding::Test, vec![expr]),
        _ => return None,
    })
}
