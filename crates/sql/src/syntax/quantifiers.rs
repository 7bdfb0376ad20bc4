//! Marks comparisons with `ANY` and `ALL` for typing, which writes them out once their items have a type.

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, ArrayElemTypeDef::SquareBracket, BinaryOperator, Expr, Value},
};

use super::{call, calls::arguments_of, casts::written_cast, is_any_numeric, parts_of};
use crate::{error::carry, types};

/// The function that an `ARRAY[…]` of columns is respelt as.
pub(super) const MAKE_ARRAY: &str = "make_array";
/// The function that stands for a comparison with the items of an `ARRAY[…]`. It takes the operator, whether
/// one item is enough, the value, and then the items.
pub(crate) const WITH_LISTED: &str = "with listed items";
/// The same with any other array in the place of the items. A subquery and its value come as one `IN`.
pub(crate) const WITH_EACH: &str = "with each item";

/// Shows the operator and the items of such a comparison, before its operands are respelt.
pub(super) fn prepare(expr: &mut Expr) -> Result<()> {
    patterns_as_operator(expr);
    match expr {
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } => list_elements(right),
        _ => Ok(()),
    }
}

/// What stands for `value op ANY (items)`, or else for `ALL`, until the plan is typed.
pub(super) fn marked(value: Expr, op: &BinaryOperator, is_any: bool, items: Expr) -> Expr {
    let (name, operands) = match items {
        Expr::Subquery(subquery) => {
            let is_in = *op == if is_any { BinaryOperator::Eq } else { BinaryOperator::NotEq };
            let among =
                Expr::InSubquery { expr: value.into(), subquery, negated: is_in && !is_any };
            if is_in {
                return among;
            }
            (WITH_EACH, vec![among])
        }
        Expr::Array(array) => (WITH_LISTED, [value].into_iter().chain(array.elem).collect()),
        Expr::Function(array) if parts_of(&array.name) == [MAKE_ARRAY] => {
            let items = arguments_of(&array).into_iter().cloned();
            (WITH_LISTED, [value].into_iter().chain(items).collect())
        }
        array => (WITH_EACH, vec![value, array]),
    };
    if let (WITH_LISTED, [value, items @ ..]) = (name, &operands[..])
        && let Some(by_fields) = super::rows::ordered_as_records(value, op, is_any, items)
    {
        return by_fields;
    }
    let how = [Value::SingleQuotedString(op.to_string()), Value::Boolean(is_any)].map(Expr::value);
    call(name, how.into_iter().chain(operands).collect())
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
