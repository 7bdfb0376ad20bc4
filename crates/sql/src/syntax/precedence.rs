//! Mends a slip of the parser, which gives `IS DISTINCT FROM` all that follows as its right side.
//!
//! It reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`. Written parentheses have
//! a node of their own in the tree, so a bare `AND` or `OR` to the right of something that binds
//! more tightly can only be this slip, and is lifted to where it belongs.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator, Value};

/// Lifts what `expr` should not hold. Its operands must have been mended already.
#[recursive::recursive]
pub(super) fn mend(expr: &mut Expr) {
    use BinaryOperator::{And, Or};
    let last = match expr {
        Expr::BinaryOp { op: Or, .. } => return,
        Expr::IsDistinctFrom(_, last)
        | Expr::IsNotDistinctFrom(_, last)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: last }
        | Expr::BinaryOp { right: last, .. } => last,
        _ => return,
    };
    let Expr::BinaryOp { left, op: op @ (And | Or), right } = &mut **last else { return };
    let (op, right) = (op.clone(), Box::new(take(right)));
    **last = take(left);
    mend(expr);
    *expr = Expr::BinaryOp { left: Box::new(take(expr)), op, right };
}

fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}
