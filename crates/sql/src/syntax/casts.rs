//! Writes casts as calls of our own functions, since DataFusion's casts give other values than PostgreSQL's.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        self, ArrayElemTypeDef::SquareBracket, CastKind, ExactNumberInfo, Expr, Value,
    },
};

use super::{call, number, quantifiers::element};
use crate::{
    error::{carry, unsupported},
    scalar::NUMERIC_ARRAY,
    types,
};

/// A cast that also cuts, rounds or checks the value, if the type is narrower than the one that
/// holds it here.
pub(super) fn narrowing_cast(value: Expr, data_type: ast::DataType) -> Result<Expr> {
    if let ast::DataType::Array(SquareBracket(item, _)) = &data_type {
        if narrowing(item).is_some() {
            return Err(unsupported(format!("there are no arrays of {item}; use a wider type")));
        } else if is_any_numeric(item) {
            return Ok(call(NUMERIC_ARRAY, vec![value]));
        }
    }
    let narrowing = narrowing(&data_type);
    let wide = cast(value, data_type);
    Ok(match narrowing {
        Some((name, length)) => call(name, [wide].into_iter().chain(length).collect()),
        None => wide,
    })
}

/// Whether a cast to this type goes by more than the two types, so that an array's is made item by item.
pub(super) fn is_cast_by_items(item: &ast::DataType) -> bool {
    is_any_numeric(item) || types::named(item).is_ok_and(|it| it.is_temporal())
}

/// Gives each item of an `ARRAY[…]` the array's cast, which PostgreSQL makes before they share a type. Typing sees
/// to other arrays, but knows of no precision.
pub(super) fn cast_each_item(expr: &mut Expr) -> Result<()> {
    let Expr::Cast { expr: array, data_type: ast::DataType::Array(SquareBracket(to, _)), .. } =
        expr
    else {
        return Ok(());
    };
    if !is_cast_by_items(to) {
        return Ok(());
    }
    while let Expr::Nested(inner) = &mut **array {
        **array = std::mem::replace(inner, Expr::value(Value::Null));
    }
    let items = match &mut **array {
        Expr::Array(items) => std::mem::take(&mut items.elem),
        _ if !matches!(**to, ast::DataType::Timestamp(Some(..6), _)) => return Ok(()),
        Expr::Value(ast::ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            crate::text::elements(text).map_err(carry)?.into_iter().map(element).collect()
        }
        _ => return Err(unsupported(format!("there are no arrays of {to}; use a wider type"))),
    };
    // As a `NUMERIC`, a NULL would give all the items 16 places.
    let is_null = |it: &Expr| matches!(it, Expr::Value(it) if it.value == Value::Null);
    let each = |it| if is_null(&it) { it } else { written_cast(it, (**to).clone()) };
    **array = Expr::Array(ast::Array { elem: items.into_iter().map(each).collect(), named: true });
    Ok(())
}

/// The function that narrows a value to this type, and its second argument.
fn narrowing(data_type: &ast::DataType) -> Option<(&'static str, Option<Expr>)> {
    use ast::{CharacterLength::IntegerLength, DataType::*};
    match data_type {
        SmallInt(_) | Int2(_) => Some(("int2", None)),
        Real | Float4 | Float(ExactNumberInfo::Precision(..=24)) => Some(("float4", None)),
        Varchar(Some(IntegerLength { length, .. }))
        | CharacterVarying(Some(IntegerLength { length, .. }))
        | CharVarying(Some(IntegerLength { length, .. })) => {
            Some(("left", Some(number(&length.to_string()))))
        }
        _ => None,
    }
}

/// Whether it is `NUMERIC` with no digits given.
pub(crate) fn is_any_numeric(data_type: &ast::DataType) -> bool {
    use ast::DataType::{Dec, Decimal, Numeric};
    matches!(data_type, Numeric(digits) | Decimal(digits) | Dec(digits) if *digits == ExactNumberInfo::None)
}

pub(super) fn written_cast(value: Expr, data_type: ast::DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: value.into(), data_type, array: false, format: None }
}

pub(super) fn cast(value: Expr, data_type: ast::DataType) -> Expr {
    if is_any_numeric(&data_type) {
        return call("numeric", vec![value]);
    }
    if let ast::DataType::Timestamp(Some(places @ ..6), zone) = data_type {
        let step_micros = number(&10_u32.pow(6 - places as u32).to_string());
        let time = cast(value, ast::DataType::Timestamp(None, zone));
        return call("round_timestamp", vec![time, step_micros]);
    }
    call("cast", vec![value, written_cast(Expr::value(Value::Null), data_type)])
}
