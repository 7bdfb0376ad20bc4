//! Spells comparisons with `ANY` and `ALL` as conditions that DataFusion gets right.

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, ArrayElemTypeDef::SquareBracket, BinaryOperator, Expr, Value},
};

use super::{
    calls::arguments_of, casts::written_cast, is_any_numeric, parse_expr, parts_of, sql_of,
};
use crate::{error::carry, types};

/// The function that an `ARRAY[…]` of columns is respelt as.
pub(super) const MAKE_ARRAY: &str = "make_array";

/// Writes a comparison with each item of a list or a subquery as plain comparisons, before its operands
/// are respelt. `= ANY` and `<> ALL` are left for [`among`].
pub(super) fn write_out(expr: &mut Expr) -> Result<()> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    patterns_as_operator(expr);
    let is_any = matches!(expr, Expr::AnyOp { .. });
    let (Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right }) =
        expr
    else {
        return Ok(());
    };
    list_elements(right)?;
    let of_among = if is_any { Eq } else { NotEq };
    if *compare_op == of_among {
        return Ok(());
    }
    let items = match &**right {
        Expr::Array(items) => Some(items.elem.clone()),
        Expr::Value(ast::ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            Some(crate::text::elements(text).map_err(carry)?.into_iter().map(element).collect())
        }
        _ => None,
    };
    // With no items the operator does not matter, and `among` keeps the value in its query.
    if items.as_ref().is_some_and(Vec::is_empty) {
        *compare_op = of_among;
        return Ok(());
    }
    let compare = |other| joined(Expr::clone(left), compare_op.clone(), other);
    *expr = match (&*compare_op, &**right) {
        _ if let Some(items) = items => combined(items.into_iter().map(compare).collect(), is_any),
        // The extreme decides, unless a NULL leaves the outcome open or there are no rows.
        (op @ (Gt | GtEq | Lt | LtEq), Expr::Subquery(rows)) => {
            let of_rows = |value: &str| {
                parse_expr(&format!("(SELECT {value} FROM ({}) AS listed (item))", sql_of(&**rows)))
            };
            let extreme = if matches!(op, Gt | GtEq) == is_any { "min(item)" } else { "max(item)" };
            let unless_null = format!("CASE WHEN count(item) = count(*) THEN {} END", !is_any);
            let decided =
                combined(vec![compare(of_rows(extreme)?), of_rows(&unless_null)?], is_any);
            let by_count = of_rows(if is_any { "count(*) > 0" } else { "count(*) = 0" })?;
            combined(vec![decided, by_count], !is_any)
        }
        _ => return Ok(()),
    };
    Ok(())
}

/// Writes `LIKE ANY (…)` as `~~ ANY (…)`. The parser takes the `ALL` of `LIKE ALL` for a function.
fn patterns_as_operator(expr: &mut Expr) {
    use BinaryOperator::{PGILikeMatch, PGLikeMatch, PGNotILikeMatch, PGNotLikeMatch};
    let [matching, negation] = match expr {
        Expr::Like { .. } => [PGLikeMatch, PGNotLikeMatch],
        _ => [PGILikeMatch, PGNotILikeMatch],
    };
    let (Expr::Like { negated, any, expr: text, pattern, escape_char: None }
    | Expr::ILike { negated, any, expr: text, pattern, escape_char: None }) = &*expr
    else {
        return;
    };
    let compare_op = if *negated { negation } else { matching };
    if *any {
        *expr =
            Expr::AnyOp { left: text.clone(), compare_op, right: pattern.clone(), is_some: false };
    } else if let Expr::Function(call) = &**pattern
        && let [patterns] = arguments_of(call)[..]
        && parts_of(&call.name) == ["all"]
    {
        *expr = Expr::AllOp { left: text.clone(), compare_op, right: patterns.clone().into() };
    }
}

/// The `OR` or else the `AND` of some conditions, as a shallow tree. It is always in brackets, since the
/// walk has passed its place and would not look at a lone condition there again.
fn combined(mut conditions: Vec<Expr>, is_any: bool) -> Expr {
    if conditions.len() < 2 {
        return Expr::Nested(
            conditions.pop().unwrap_or(Expr::value(Value::Boolean(!is_any))).into(),
        );
    }
    let later = conditions.split_off(conditions.len() / 2);
    let op = if is_any { BinaryOperator::Or } else { BinaryOperator::And };
    joined(combined(conditions, is_any), op, combined(later, is_any))
}

fn joined(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::Nested(Expr::BinaryOp { left: left.into(), op, right: right.into() }.into())
}

/// `= ANY`, or `<> ALL` if negated.
pub(super) fn among(expr: Box<Expr>, values: Expr, negated: bool) -> Result<Expr> {
    let in_list = |expr: Box<Expr>, list: Vec<Expr>| match list.is_empty() {
        // The value stays, since it may be the aggregate that makes its query give one row.
        true => Expr::BinaryOp {
            left: Expr::value(Value::Boolean(negated)).into(),
            op: if negated { BinaryOperator::Or } else { BinaryOperator::And },
            right: Expr::IsNull(expr).into(),
        },
        false => Expr::InList { expr, list, negated },
    };
    match values {
        Expr::Array(array) => Ok(in_list(expr, array.elem)),
        Expr::Value(ast::ValueWithSpan { value: Value::SingleQuotedString(array), .. }) => {
            let elements = crate::text::elements(&array).map_err(carry)?;
            Ok(in_list(expr, elements.into_iter().map(element).collect()))
        }
        Expr::Function(call) if parts_of(&call.name) == [MAKE_ARRAY] => {
            Ok(in_list(expr, arguments_of(&call).into_iter().cloned().collect()))
        }
        null @ Expr::Value(ast::ValueWithSpan { value: Value::Null, .. }) => {
            Ok(in_list(expr, vec![null]))
        }
        Expr::Subquery(subquery) => Ok(Expr::InSubquery { expr, subquery, negated }),
        array => Ok(super::calls::among_items(*expr, array, negated)),
    }
}

/// Writes the `'{1,2}'::int[]` of an `ANY` or `ALL` as an array of casts.
fn list_elements(array: &mut Expr) -> Result<()> {
    while let Expr::Nested(inner) = array {
        *array = (**inner).clone();
    }
    cast_by_items(array)?;
    let Expr::Cast { expr, data_type: ast::DataType::Array(SquareBracket(item, _)), .. } = &*array
    else {
        return Ok(());
    };
    let Expr::Value(constant) = &**expr else { return Ok(()) };
    // A long list of names stays one text.
    let is_known =
        is_any_numeric(item) || **item != ast::DataType::Text && types::named(item).is_ok();
    *array = match constant.clone().into_string().filter(|_| is_known) {
        Some(text) => {
            let elements = crate::text::elements(&text).map_err(carry)?.into_iter();
            let elem = elements.map(|it| written_cast(element(it), (**item).clone())).collect();
            Expr::Array(ast::Array { elem, named: true })
        }
        // Tools cast to types such as `name[]`, whose elements take the type that they meet.
        None => (**expr).clone(),
    };
    Ok(())
}

/// Turns a cast of a list into a list of casts, unless that list is a plain text. A parameter brings a
/// cast of its own, which in `$1::int[]` is followed by another.
#[recursive::recursive]
fn cast_by_items(array: &mut Expr) -> Result<()> {
    let Expr::Cast { expr: list, data_type: ast::DataType::Array(SquareBracket(to, _)), .. } =
        array
    else {
        return Ok(());
    };
    while let Expr::Nested(inner) = &**list {
        *list = inner.clone();
    }
    cast_by_items(list)?;
    let cast = |item: Expr, to: &ast::DataType| written_cast(item, to.clone());
    let items = match &**list {
        Expr::Array(items) => items.elem.clone(),
        Expr::Cast {
            expr: text, data_type: ast::DataType::Array(SquareBracket(from, _)), ..
        } if let Expr::Value(constant) = &**text
            && let Value::SingleQuotedString(items) = &constant.value =>
        {
            let [from_type, to_type] = [&**from, &**to].map(|it| crate::types::named(it).ok());
            let is_integer = |of: &Option<DataType>| of.as_ref().is_some_and(DataType::is_integer);
            // A long list of ids stays one text.
            if from_type == to_type
                || **from == ast::DataType::Text
                || is_integer(&from_type) && is_integer(&to_type)
            {
                *list = text.clone();
                return Ok(());
            }
            let items = crate::text::elements(items).map_err(carry)?;
            items.into_iter().map(|text| cast(element(text), from)).collect()
        }
        _ => return Ok(()),
    };
    let elem = items.into_iter().map(|item| cast(item, to)).collect();
    *array = Expr::Array(ast::Array { elem, named: true });
    Ok(())
}

/// An element of an array that was written as a text.
pub(super) fn element(text: Option<String>) -> Expr {
    Expr::value(text.map_or(Value::Null, Value::SingleQuotedString))
}
