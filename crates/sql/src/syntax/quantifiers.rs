//! Turns `= ANY` and `<> ALL` of an array into `IN` and `NOT IN` of its elements.

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    sql::sqlparser::ast::{self, ArrayElemTypeDef::SquareBracket, BinaryOperator, Expr, Value},
};

use super::{casts::written_cast, is_any_numeric};
use crate::{error::carry, types};

/// Writes the `'{1,2}'::int[]` of an `ANY` or `ALL` as an array of casts.
pub(super) fn list_elements(array: &mut Expr) -> Result<()> {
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
        null @ Expr::Value(ast::ValueWithSpan { value: Value::Null, .. }) => {
            Ok(in_list(expr, vec![null]))
        }
        Expr::Subquery(subquery) => Ok(Expr::InSubquery { expr, subquery, negated }),
        array => Ok(super::calls::among_items(*expr, array, negated)),
    }
}
