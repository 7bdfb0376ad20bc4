//! Gives different expressions different names.
//!
//! DataFusion finds a computed column again by the text of its expression, in `ORDER BY` and for
//! `unnest`. That text leaves out brackets, and nearly all of a subquery. So each part that would be
//! lost is put into a call that means nothing, and that typing takes off again.
//!
//! The same call hides a quoted constant that meets a value with a type. DataFusion takes it for a
//! text, and would refuse it beside an interval or a boolean before typing could convert it.

use std::{collections::BTreeMap, convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Query, SetExpr,
    TableFactor, UnaryOperator, Value, VisitorMut,
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    expressions::{call, is_text, number},
    parts_of,
};
use crate::walk::{WalkMut, walk_expressions_mut};

/// The name of that call, whose value is its first argument. A query that writes it has been refused before.
pub(crate) const LABEL: &str = "labelled";
/// The label of `+x`. DataFusion drops the sign, and the value would pass for one that is not computed.
pub(crate) const PLUS_SIGN: &str = "+";

pub(super) fn add(query: &mut Query) {
    let mut numbers = BTreeMap::new();
    let ControlFlow::<Infallible>::Continue(()) = walk_expressions_mut(query, |expr| {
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
    let ControlFlow::Continue(()) = query.walk_mut(&mut QuotedConstants);
    let ControlFlow::Continue(()) = query.walk_mut(&mut UnnestedArrays);
}

/// Numbers the arrays of one `unnest`, which may be equal.
struct UnnestedArrays;

impl VisitorMut for UnnestedArrays {
    type Break = Infallible;

    fn post_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::UNNEST { array_exprs, .. } = from {
            for (at, array) in array_exprs.iter_mut().enumerate().skip(1) {
                wrap(array, Some(number(&at.to_string())));
            }
        }
        ControlFlow::Continue(())
    }
}

struct QuotedConstants;

impl VisitorMut for QuotedConstants {
    type Break = Infallible;

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        hide_in_values(&mut query.body);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
        match expr {
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or, right }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => hide_quoted(vec![left, right]),
            Expr::Array(array) if !array.elem.is_empty() => {
                hide_quoted(array.elem.iter_mut().collect());
                // DataFusion plans the items of `ARRAY[…]` without the outer rows and the `WITH` queries.
                *expr = call("make_array", std::mem::take(&mut array.elem));
            }
            Expr::Function(function) => {
                if let "greatest" | "least" | "nullif" = &*parts_of(&function.name).concat()
                    && let FunctionArguments::List(list) = &mut function.args
                {
                    let values = list.args.iter_mut().filter_map(|argument| match argument {
                        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                        _ => None,
                    });
                    hide_quoted(values.collect());
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

#[recursive::recursive]
fn hide_in_values(body: &mut SetExpr) {
    match body {
        SetExpr::Values(values) => {
            let width = values.rows.first().map_or(0, |row| row.len());
            for at in 0..width {
                hide_quoted(values.rows.iter_mut().filter_map(|row| row.get_mut(at)).collect());
            }
        }
        SetExpr::SetOperation { left, right, .. } => {
            hide_in_values(left);
            hide_in_values(right);
        }
        _ => {}
    }
}

/// Among values that share a type, labels the quoted constants with NULL, which gives them none.
/// They stay texts if nothing else has a type either.
fn hide_quoted(values: Vec<&mut Expr>) {
    let values = Vec::from_iter(values.into_iter().map(|mut value| {
        while let Expr::Nested(inner) = value {
            value = inner;
        }
        value
    }));
    let has_type = |value: &Expr| match value {
        Expr::Value(it) => matches!(it.value, Value::Number(..) | Value::Boolean(_)),
        _ => true,
    };
    if values.iter().any(|value| has_type(value)) {
        for value in values.into_iter().filter(|value| is_text(value)) {
            wrap(value, Some(Expr::value(Value::Null)));
        }
    }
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
