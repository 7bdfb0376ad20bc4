//! Gives operators PostgreSQL's precedence where the parser gives them another.
//!
//! The parser reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`, `-x ^ 2` as
//! `-(x ^ 2)`, and `a ~ b || c` as `a ~ (b || c)`. In each, an operator has taken too much as its
//! last operand. Written parentheses have a node of their own in the tree, so a bare operator to the
//! right of one that binds at least as tightly can only be such a slip, and is rotated upwards.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator, Value};

use crate::walk::{WalkMut, walk_expressions_mut};

/// How tightly an operator binds, from the loosest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Or,
    And,
    Not,
    Is,
    Comparison,
    Other,
    Sum,
    Product,
    Power,
    Sign,
}

fn precedence(op: &BinaryOperator) -> Precedence {
    use BinaryOperator::*;
    match op {
        Or => Precedence::Or,
        And => Precedence::And,
        Eq | NotEq | Lt | LtEq | Gt | GtEq => Precedence::Comparison,
        Plus | Minus => Precedence::Sum,
        Multiply | Divide | Modulo => Precedence::Product,
        PGExp => Precedence::Power,
        _ => Precedence::Other,
    }
}

pub(super) fn mend(tree: &mut impl WalkMut) {
    let _ = walk_expressions_mut(tree, |expr| {
        lift_not(expr);
        rotate(expr);
        ControlFlow::<()>::Continue(())
    });
}

/// The parser reads `NOT EXISTS (…)` as one operand, though `NOT` binds more loosely than what follows.
fn lift_not(expr: &mut Expr) {
    use Expr::*;
    let first = match expr {
        BinaryOp { left, op, .. } if precedence(op) > Precedence::Not => left,
        IsNull(first)
        | IsNotNull(first)
        | IsTrue(first)
        | IsNotTrue(first)
        | IsFalse(first)
        | IsNotFalse(first)
        | IsUnknown(first)
        | IsNotUnknown(first)
        | IsDistinctFrom(first, _)
        | IsNotDistinctFrom(first, _)
        | InList { expr: first, .. }
        | InSubquery { expr: first, .. }
        | Between { expr: first, .. }
        | AnyOp { left: first, .. }
        | AllOp { left: first, .. } => first,
        _ => return,
    };
    match &mut **first {
        Exists { negated: negated @ true, .. } => *negated = false,
        // It has been lifted out of that operand already.
        UnaryOp { op: UnaryOperator::Not, expr: operand } => **first = take(operand),
        _ => return,
    }
    rotate(expr);
    *expr = UnaryOp { op: UnaryOperator::Not, expr: Box::new(take(expr)) };
}

/// Lifts what `expr` should not hold. Its operands must have been mended already.
#[recursive::recursive]
fn rotate(expr: &mut Expr) {
    let (own, last) = match expr {
        Expr::BinaryOp { op, right, .. } => (precedence(op), right),
        Expr::IsDistinctFrom(_, last) | Expr::IsNotDistinctFrom(_, last) => (Precedence::Is, last),
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => (Precedence::Not, expr),
        Expr::UnaryOp { op: UnaryOperator::Minus | UnaryOperator::Plus, expr } => {
            (Precedence::Sign, expr)
        }
        _ => return,
    };
    let Expr::BinaryOp { left, op, right } = &mut **last else { return };
    if precedence(op) > own {
        return;
    }
    let op = op.clone();
    let right = Box::new(take(right));
    **last = take(left);
    rotate(expr);
    *expr = Expr::BinaryOp { left: Box::new(take(expr)), op, right };
}

fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}
