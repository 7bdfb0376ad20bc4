//! Writes numbers so that DataFusion reads them with PostgreSQL's types, and with digits that a decimal can hold.

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Value,
};

use super::{call, casts::cast, is_any_numeric, number, parts_of};
use crate::types::MOST_DIGITS;

/// The function that stands around a `NUMERIC` that is too small for a decimal, until typing sees what it meets.
pub(crate) const TINY: &str = "tiny numeric";

/// A number without an exponent, or as a double if it is too large or too small for a decimal. One
/// with a point or an exponent is a decimal even if it is whole, so that `n / 1e6` has a fraction.
pub(super) fn numeral(text: &str) -> Expr {
    let text = text.replace('_', "");
    exact(&text).unwrap_or_else(|| {
        cast(Expr::value(Value::SingleQuotedString(text)), ast::DataType::Float8)
    })
}

fn exact(text: &str) -> Option<Expr> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let (digits, most) = (format!("{whole}{fraction}"), i64::from(MOST_DIGITS));
    let count = digits.trim_start_matches('0').len() as i64;
    let shift = exponent.parse::<i32>().map(|exponent| i64::from(exponent) - fraction.len() as i64);
    Some(match shift {
        Ok(0) if count <= most && digits == text => number(text),
        Ok(shift @ 0..) if count + shift <= most => {
            call("numeric", vec![number(&(digits + &"0".repeat(shift as usize)))])
        }
        Ok(shift @ ..0) if count.max(-shift) <= most => number(text),
        _ => exact(&crate::scalar::shortened_decimal(text)?)?,
    })
}

/// Takes the type off a cast to plain `NUMERIC` of a number that is too small for a decimal, so that it is respelt as
/// a call of [`TINY`]. A parameter brings such a cast.
pub(super) fn mark_tiny(expr: &mut Expr) {
    if let Expr::Cast { expr: value, data_type, .. } = expr
        && is_any_numeric(data_type)
        && is_tiny(value)
    {
        *data_type = ast::DataType::Unspecified;
        drop_casts(value);
        **value = super::casts::written_cast(Expr::clone(value), ast::DataType::Float8);
    }
}

#[recursive::recursive]
fn drop_casts(value: &mut Expr) {
    if let Expr::Cast { expr, .. } = value {
        *value = Expr::Nested(expr.clone());
    }
    if let Expr::Nested(expr) | Expr::UnaryOp { expr, .. } = value {
        drop_casts(expr);
    }
}

#[recursive::recursive]
pub(super) fn is_tiny(value: &Expr) -> bool {
    match value {
        Expr::Nested(expr) | Expr::UnaryOp { expr, .. } => is_tiny(expr),
        Expr::Cast { expr, data_type, .. } => is_any_numeric(data_type) && is_tiny(expr),
        Expr::Value(ast::ValueWithSpan {
            value: Value::Number(text, _) | Value::SingleQuotedString(text),
            ..
        }) => {
            let text = text.trim_ascii().trim_start_matches(['+', '-']).replace('_', "");
            let is_zero = !text.trim_start_matches(['0', '.']).starts_with(char::is_numeric);
            !is_zero && text.parse().is_ok_and(|size: f64| size < 1.0) && exact(&text).is_none()
        }
        _ => false,
    }
}

/// Cuts the long constants that give their places to a result, which would have no space for more.
pub(super) fn shorten_operands(expr: &mut Expr) {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | Modulo, right } => {
            vec![left, right]
        }
        Expr::Case { conditions, else_result, .. } => {
            let results = conditions.iter_mut().map(|when| &mut when.result);
            results.chain(else_result.as_deref_mut()).collect()
        }
        Expr::Function(ast::Function { name, args: FunctionArguments::List(list), .. })
            if ["coalesce", "greatest", "least", "sum"].contains(&&*parts_of(name).concat()) =>
        {
            let values = list.args.iter_mut().filter_map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
                _ => None,
            });
            values.collect()
        }
        _ => return,
    };
    operands.into_iter().for_each(shorten_constant);
}

#[recursive::recursive]
fn shorten_constant(operand: &mut Expr) {
    match operand {
        Expr::Nested(expr) | Expr::UnaryOp { expr, .. } => shorten_constant(expr),
        // A parameter brings such a cast.
        Expr::Cast { expr, data_type, .. } if is_any_numeric(data_type) => shorten_constant(expr),
        Expr::Value(ast::ValueWithSpan { value: Value::Number(text, _), .. }) => {
            if let Some(shorter) = crate::scalar::shortened_operand(text) {
                *text = shorter;
            }
        }
        _ => {}
    }
}
