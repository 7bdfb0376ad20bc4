//! Keeps from the catalog what the two releases of an upgrade would read differently.
//!
//! A `CHECK`, a fill or a materialized view is stored as text, and each node types that by its own release.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Array, ArrayElemTypeDef::SquareBracket, BinaryOperator, DataType, Expr, FunctionArg,
        FunctionArguments,
    },
};
use tallyfold_model::{Declared, Version};

use super::{
    calls::{in_places, with_arguments},
    casts::{is_cast_by_items, written_cast},
    expressions::is_text,
    fields, is_any_numeric,
    numerals::is_tiny,
    parts_of, quantifiers,
    rows::{SHORTEST_SET, joined},
    sql_of,
};
use crate::{
    error::unsupported,
    walk::{Walk, WalkMut, walk_expressions, walk_expressions_mut},
};

/// Fails if a node of the cluster's version could not read a stored text at all, such as a view or a default.
pub(crate) fn require_readable(definition: &impl Walk, version: Version) -> Result<()> {
    let find = |part: &Expr| match part {
        Expr::Function(call)
            if parts_of(&call.name).last().is_some_and(|it| it == Declared::IN_TIME_ZONE) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    match version < Version::V13 && walk_expressions(definition, find).is_break() {
        true => Err(unsupported(
            "a definition with \"in_time_zone\" needs `tallyfold cluster finalize`",
        )),
        false => Ok(()),
    }
}

/// Fails if a node of the cluster's version may give a new definition another meaning.
pub(crate) fn require_read_alike(definition: &impl Walk, version: Version) -> Result<()> {
    require_readable(definition, version)?;
    if version >= Version::V13 {
        return Ok(());
    }
    retyped_form_in(definition).map_or(Ok(()), |form| {
        Err(unsupported(format!(
            "a CHECK, a new value for older rows or a materialized view with {form} needs `tallyfold cluster finalize`"
        )))
    })
}

/// The name of its first form that version 12 may type otherwise.
pub(crate) fn retyped_form_in(definition: &impl Walk) -> Option<&'static str> {
    let find =
        |part: &Expr| retyped_form(part).map_or(ControlFlow::Continue(()), ControlFlow::Break);
    walk_expressions(definition, find).break_value()
}

/// Spells out what version 12 took a text to mean. A fill stands for saved values, which no upgrade may change.
pub(crate) fn respell_version_12(text: &mut impl WalkMut) {
    let _ = walk_expressions_mut(text, |part| {
        as_version_12_read(part).into_iter().for_each(|meant| *part = meant);
        ControlFlow::<()>::Continue(())
    });
}

fn as_version_12_read(expr: &Expr) -> Option<Expr> {
    match expr {
        Expr::AnyOp { .. } | Expr::AllOp { .. } => with_each_item_apart(expr.clone()),
        // It read such a number as a double, which a cast of an unquoted one then rounded to 0.
        Expr::Cast { expr: value, data_type, .. }
            if is_any_numeric(data_type) && is_tiny(value) =>
        {
            let double = written_cast(Expr::clone(value), DataType::Float8);
            let is_quoted = sql_of(&**value).contains('\'');
            Some(if is_quoted { double } else { written_cast(double, data_type.clone()) })
        }
        // It knew the options by their types, whatever their names.
        Expr::Function(call) if parts_of(&call.name).last()? == "time_bucket" => {
            let FunctionArguments::List(given) = &call.args else { return None };
            let names = ["bucket_width", "ts", "timezone", "origin", "offset"];
            let placed = in_places("time_bucket", &given.args, &names).ok()?;
            Some(with_arguments(call.clone(), placed.into_iter().flatten().collect()))
        }
        _ => None,
    }
}

/// Version 12 compared a value with each listed item by itself.
fn with_each_item_apart(mut test: Expr) -> Option<Expr> {
    quantifiers::prepare(&mut test).ok()?;
    let is_any = matches!(test, Expr::AnyOp { .. });
    let (Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right }) =
        test
    else {
        return None;
    };
    let Expr::Array(Array { elem: mut list, .. }) = *right else { return None };
    list.first()?;
    // A cast of the array has just become one of each item.
    list.iter_mut().for_each(respell_version_12);
    if compare_op == if is_any { BinaryOperator::Eq } else { BinaryOperator::NotEq } {
        // It took rows for records there, as this version does.
        return (!is_row(&left)).then_some(Expr::InList { expr: left, list, negated: !is_any });
    }
    let compared = |right: Expr| Expr::BinaryOp {
        left: left.clone(),
        op: compare_op.clone(),
        right: right.into(),
    };
    let between = if is_any { BinaryOperator::Or } else { BinaryOperator::And };
    Some(Expr::Nested(joined(list.into_iter().map(compared).collect(), &between).into()))
}

fn is_row(value: &Expr) -> bool {
    matches!(value, Expr::Tuple(_)) || fields(value).is_some()
}

/// The name of an expression's form, if version 12 types some of that form otherwise.
fn retyped_form(expr: &Expr) -> Option<&'static str> {
    let is_named = |argument: &FunctionArg| !matches!(argument, FunctionArg::Unnamed(_));
    match expr {
        Expr::AnyOp { .. }
        | Expr::AllOp { .. }
        | Expr::Like { any: true, .. }
        | Expr::ILike { any: true, .. } => Some("ANY or ALL"),
        Expr::BinaryOp { op: BinaryOperator::Overlaps, .. } => Some("OVERLAPS"),
        Expr::InList { list, .. } if list.len() >= SHORTEST_SET && list.iter().any(is_row) => {
            Some("a long list of rows")
        }
        Expr::Cast { expr: array, data_type: DataType::Array(SquareBracket(item, _)), .. }
            if is_cast_by_items(item)
                && !(is_text(array)
                    && matches!(**item, DataType::Date | DataType::Timestamp(..))) =>
        {
            Some("a cast to an array of times or of NUMERIC")
        }
        Expr::Value(_) if is_tiny(expr) => Some("a number too small for a decimal"),
        Expr::Function(call) => match (parts_of(&call.name).last()?.as_str(), &call.args) {
            // The parser takes the `ALL` of `LIKE ALL` for a function.
            ("all", _) => Some("ANY or ALL"),
            ("time_bucket", FunctionArguments::List(list)) if list.args.iter().any(is_named) => {
                Some("a named argument of time_bucket")
            }
            _ => None,
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::syntax::parse_expr;

    #[test]
    fn an_older_fill_keeps_its_meaning() {
        for (text, meant) in [
            ("(n, n) < ALL (ARRAY[(1, NULL)])", "((n, n) < (1, NULL))"),
            ("(n, m) = ANY (ARRAY[(1, 2)])", "(n, m) = ANY (ARRAY[(1, 2)])"),
            ("n <> ALL ((ARRAY[1, '2']))", "n NOT IN (1, '2')"),
            ("x + 1e-40::numeric", "x + CAST(CAST(1e-40 AS FLOAT8) AS NUMERIC)"),
            ("time_bucket('1 day', ts, origin => 'CET')", "time_bucket('1 day', ts, 'CET')"),
        ] {
            let mut value = parse_expr(text).unwrap();
            respell_version_12(&mut value);
            assert_eq!(value, parse_expr(meant).unwrap(), "{text}");
        }
    }

    #[test]
    fn forms_that_changed_wait_for_version_13() {
        let waits =
            |text: &str, version| require_read_alike(&parse_expr(text).unwrap(), version).is_err();
        for text in [
            "NOT n < ANY (ARRAY[5] || ARRAY[2])",
            "'10' > ALL (ARRAY[n, '9'])",
            "s LIKE ANY (ARRAY['a%'])",
            "s LIKE ALL (ARRAY['a%'])",
            "(a, b) OVERLAPS ('2024-10-27', interval '2 days')",
            &format!("(a, b) IN ({})", ["(1, 2)"; SHORTEST_SET].join(", ")),
            "time_bucket('1 day', ts, \"offset\" => '06:00')",
            "x > 1e-40::numeric",
            "(ARRAY[ts]::date[])[1] = day",
            "in_time_zone('Asia/Tokyo', ts::date = day)",
        ] {
            assert!(waits(text, Version::V12) && !waits(text, Version::V13), "{text}");
        }
        let plain = "(a, b) IN ((1, 2)) AND x > 1e-10 AND time_bucket('1 day', ts) = ts";
        assert!(!waits(plain, Version::V12));
    }
}
