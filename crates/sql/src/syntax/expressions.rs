//! Respells one expression, whose operands are done, so that DataFusion gives it PostgreSQL's meaning.

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        self, BinaryOperator, CastKind, Expr, FunctionArg, FunctionArgExpr, FunctionArguments,
        Ident, ObjectName, UnaryOperator, Value,
    },
};

use super::{
    LABEL, PLUS_SIGN,
    casts::{cast, narrowing_cast},
    functions::{checked, with_typed_count},
    name_of,
    numerals::{TINY, numeral},
    parts_of,
    quantifiers::{MAKE_ARRAY, marked},
};
use crate::error::{bad_sql, unsupported};

pub(super) fn respell(expr: Expr) -> Result<Expr> {
    if let Some(condition) = super::rows::by_fields(&expr) {
        return Ok(condition);
    }
    Ok(match expr {
        Expr::Cast { expr, data_type: ast::DataType::Unspecified, .. } => call(TINY, vec![*expr]),
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. } => {
            narrowing_cast(*expr, data_type)?
        }
        Expr::Cast { .. } => return Err(unsupported("\"TRY_CAST\" is not supported")),
        Expr::TypedString(typed) => narrowing_cast(Expr::Value(typed.value), typed.data_type)?,
        Expr::Interval(interval) => super::intervals::spell_out(interval)?,
        Expr::Value(ast::ValueWithSpan { value: Value::Number(text, _), .. }) => numeral(&text),
        Expr::Value(ast::ValueWithSpan { value: Value::UnicodeStringLiteral(text), .. }) => {
            Expr::value(Value::SingleQuotedString(text))
        }
        Expr::AtTimeZone { timestamp, time_zone } => call("timezone", vec![*time_zone, *timestamp]),
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !matches!(*expr, Expr::Value(_)) => {
            call("*", vec![*expr, number("-1")])
        }
        Expr::Substring {
            expr,
            substring_from: Some(from),
            substring_for,
            shorthand: false,
            ..
        } if is_text(&from) => {
            if substring_for.is_some() {
                return Err(unsupported("\"substring\" takes a pattern, or two numbers"));
            }
            call("regexp_substring", vec![*expr, *from])
        }
        // After `FROM`, a text is a pattern.
        Expr::Substring { expr, substring_from, substring_for, special, shorthand } => {
            let may_be_pattern = !shorthand && substring_from.as_deref().is_some_and(is_untyped);
            let count = |count: Box<Expr>| match is_untyped(&count) && !may_be_pattern {
                true => cast(*count, ast::DataType::Int(None)).into(),
                false => count,
            };
            let (substring_from, substring_for) =
                (substring_from.map(count), substring_for.map(count));
            Expr::Substring { expr, substring_from, substring_for, special, shorthand }
        }
        Expr::AnyOp { left, compare_op, right, .. } => marked(*left, &compare_op, true, *right),
        Expr::AllOp { left, compare_op, right } => marked(*left, &compare_op, false, *right),
        Expr::CompoundFieldAccess { access_chain, .. }
            if access_chain.windows(2).any(|pair| pair.iter().all(is_position)) =>
        {
            return Err(unsupported("an array has one dimension, and takes one subscript"));
        }
        Expr::CompoundFieldAccess { root, mut access_chain }
            if matches!(*root, Expr::Nested(_)) =>
        {
            for step in &mut access_chain {
                if let ast::AccessExpr::Dot(Expr::Identifier(field)) = step {
                    let name = Value::SingleQuotedString(name_of(field));
                    *step = ast::AccessExpr::Dot(Expr::value(name));
                }
            }
            Expr::CompoundFieldAccess { root, access_chain }
        }
        // These change no value, but a sort key or a key of groups is no longer the bare name.
        Expr::Collate { expr, collation } if parts_of(&collation) == ["C"] => {
            call(LABEL, vec![*expr])
        }
        Expr::UnaryOp { op: UnaryOperator::Plus, expr: ref value }
            if !matches!(**value, Expr::Value(_)) =>
        {
            call(LABEL, vec![expr, Expr::value(Value::SingleQuotedString(PLUS_SIGN.into()))])
        }
        Expr::Collate { .. } => return Err(unsupported("\"COLLATE\" can only be \"C\"")),
        // DataFusion takes its pattern for a regular expression.
        Expr::SimilarTo { .. } => {
            return Err(unsupported("\"SIMILAR\" TO is not supported; use LIKE or ~"));
        }
        // DataFusion looks for no outer column within `ARRAY[…]`.
        Expr::Array(items) if super::calls::varies(&items.elem) => call(MAKE_ARRAY, items.elem),
        Expr::BinaryOp { left, op: BinaryOperator::Overlaps, right } => {
            let ends =
                [&left, &right].map(|period| super::fields(period).filter(|it| it.len() == 2));
            let [Some(one), Some(other)] = ends else {
                return Err(bad_sql("\"OVERLAPS\" stands between two pairs (start, end)"));
            };
            call("overlaps", one.into_iter().chain(other).cloned().collect())
        }
        Expr::Identifier(name) if name.quote_style.is_none() && name_of(&name) == "localtime" => {
            cast(
                call("localtimestamp", Vec::new()),
                ast::DataType::Time(None, ast::TimezoneInfo::None),
            )
        }
        Expr::Tuple(values) => call("struct", values),
        Expr::Function(ref function) if let Some(time) = statement_time(function) => time.clone(),
        Expr::Function(function) => {
            match with_typed_count(checked(function)?) {
                // DataFusion gives it 64 bits.
                tile if parts_of(&tile.name) == ["ntile"] => {
                    cast(Expr::Function(tile), ast::DataType::Int(None))
                }
                other => super::calls::spell_out(other)?,
            }
        }
        other => other,
    })
}

/// The value that [`crate::Clock::date_statement`] has put into a call.
fn statement_time(function: &ast::Function) -> Option<&Expr> {
    let FunctionArguments::List(list) = &function.args else { return None };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(time))] = &list.args[..] else { return None };
    (parts_of(&function.name).last()? == crate::text::STATEMENT_TIME).then_some(time)
}

/// Whether the step picks from an array. A text in brackets names a field of a record.
fn is_position(step: &ast::AccessExpr) -> bool {
    match step {
        ast::AccessExpr::Subscript(ast::Subscript::Index { index }) => !is_text(index),
        ast::AccessExpr::Subscript(ast::Subscript::Slice { .. }) => true,
        ast::AccessExpr::Dot(_) => false,
    }
}

pub(super) fn is_text(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(constant) if constant.clone().into_string().is_some())
}

/// Whether it is a quoted constant, or a parameter that may become one.
pub(super) fn is_untyped(expr: &Expr) -> bool {
    is_text(expr) || matches!(expr, Expr::Value(it) if matches!(it.value, Value::Placeholder(_)))
}

pub(crate) fn number(digits: &str) -> Expr {
    Expr::value(Value::Number(digits.into(), false))
}

pub(crate) fn call(name: &str, arguments: Vec<Expr>) -> Expr {
    let args =
        arguments.into_iter().map(|value| FunctionArg::Unnamed(FunctionArgExpr::Expr(value)));
    let args = ast::FunctionArgumentList {
        duplicate_treatment: None,
        args: args.collect(),
        clauses: Vec::new(),
    };
    Expr::Function(ast::Function {
        name: ObjectName::from(vec![Ident::new(name)]),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(args),
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    })
}
