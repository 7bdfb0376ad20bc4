//! The options of an identity column, which tools read from `pg_sequence` as one JSON object.
//!
//! There are no sequences and there is no JSON. But every identity has the same options, so such a subquery can be
//! written as a text over the row of `pg_attribute` around it.

use std::ops::ControlFlow;

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{Expr, FunctionArguments, Query, SelectItem},
};

use super::respell::text_of;
use crate::{
    quoted,
    syntax::{self, name_of, parts_of, plain_arguments, sql_of},
    walk::{walk_expressions, walk_expressions_mut},
};

const OPTIONS: [(&str, &str); 6] = [
    ("seqstart", "1"),
    ("seqincrement", "1"),
    ("seqmin", "1"),
    ("seqmax", "CASE attlen WHEN 4 THEN 2147483647 ELSE 9223372036854775807 END"),
    ("seqcache", "1"),
    ("seqcycle", "false"),
];

/// Puts the text of its object in the place of each such subquery.
pub(super) fn write_out(query: &mut Query) -> Result<()> {
    let written = walk_expressions_mut(query, |expr| match object_in(expr) {
        Some(text) => syntax::flow(syntax::parse_expr(&text).map(|object| *expr = object)),
        None => ControlFlow::Continue(()),
    });
    written.break_value().map_or(Ok(()), Err)
}

/// The names of a query's columns that are such objects, and that a driver is to be told are JSON.
pub(crate) fn json_columns(query: &Query) -> Vec<String> {
    let find = |it: &Expr| object_in(it).map_or(ControlFlow::Continue(()), ControlFlow::Break);
    let items = query.body.as_select().into_iter().flat_map(|select| &select.projection);
    let names = items.filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } if walk_expressions(expr, find).is_break() => {
            Some(name_of(alias))
        }
        _ => None,
    });
    names.collect()
}

/// The SQL for the text, if the expression is such a subquery. Its values are numbers and truths.
fn object_in(expr: &Expr) -> Option<String> {
    let Expr::Subquery(query) = expr else { return None };
    let select = query.body.as_select()?;
    let ([from], [item]) = (&select.from[..], &select.projection[..]) else { return None };
    let (SelectItem::UnnamedExpr(Expr::Function(call))
    | SelectItem::ExprWithAlias { expr: Expr::Function(call), .. }) = item
    else {
        return None;
    };
    let FunctionArguments::List(list) = &call.args else { return None };
    if parts_of(&call.name).pop()? != "json_build_object"
        || !from.relation.to_string().contains("pg_sequence")
    {
        return None;
    }
    let member = |pair: &[&Expr]| {
        let [key, value] = pair else { return None };
        let written = sql_of(*value);
        let option = OPTIONS.iter().find(|(column, _)| written.rsplit('.').next() == Some(column));
        let key = quoted(&format!("{:?}: ", text_of(key)?));
        Some(format!("{key} || ({})::TEXT", option.map_or(&*written, |(_, value)| value)))
    };
    let members = plain_arguments(&list.args)?.chunks(2).map(member).collect::<Option<Vec<_>>>()?;
    Some(format!(
        "CASE WHEN attidentity <> '' THEN '{{' || concat_ws(', ', {}) || '}}' END",
        members.join(", ")
    ))
}
