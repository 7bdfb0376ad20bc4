//! Keeps from the catalog what the two releases of an upgrade would read differently.
//!
//! A `CHECK` or a materialized view is stored as text, and each node types that by its own release.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{BinaryOperator, Expr, FunctionArg, FunctionArguments},
};
use tallyfold_model::{Declared, Version};

use super::{fields, numerals::is_tiny, parts_of, rows::SHORTEST_SET};
use crate::{
    error::unsupported,
    walk::{Walk, walk_expressions},
};

/// Fails if a node of the cluster's version could not read a stored text at all, such as a view, a default or a fill.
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
    let find =
        |part: &Expr| retyped_form(part).map_or(ControlFlow::Continue(()), ControlFlow::Break);
    walk_expressions(definition, find).break_value().map_or(Ok(()), |form| {
        Err(unsupported(format!(
            "a CHECK or a materialized view with {form} needs `tallyfold cluster finalize`"
        )))
    })
}

/// The name of an expression's form, if version 12 types some of that form otherwise.
fn retyped_form(expr: &Expr) -> Option<&'static str> {
    let is_row = |value: &Expr| matches!(value, Expr::Tuple(_)) || fields(value).is_some();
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
            "in_time_zone('Asia/Tokyo', ts::date = day)",
        ] {
            assert!(waits(text, Version::V12) && !waits(text, Version::V13), "{text}");
        }
        let plain = "(a, b) IN ((1, 2)) AND x > 1e-10 AND time_bucket('1 day', ts) = ts";
        assert!(!waits(plain, Version::V12));
    }
}
