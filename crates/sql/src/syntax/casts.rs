//! Writes casts as calls of our own functions, since DataFusion's casts give other values than PostgreSQL's.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        self, ArrayElemTypeDef::SquareBracket, CastKind, ExactNumberInfo, Expr, Value,
    },
};

use super::{call, number};
use crate::error::unsupported;

/// A cast that also cuts, rounds or checks the value, if the type is narrower than the one that
/// holds it here.
pub(super) fn narrowing_cast(value: Expr, data_type: ast::DataType) -> Result<Expr> {
    if let ast::DataType::Array(SquareBracket(item, _)) = &data_type
        && narrowing(item).is_some()
    {
        return Err(unsupported(format!("there are no arrays of {item}; use a wider type")));
    }
    let narrowing = narrowing(&data_type);
    let wide = cast(value, data_type);
    Ok(match narrowing {
        Some((name, length)) => call(name, [wide].into_iter().chain(length).collect()),
        None => wide,
    })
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
