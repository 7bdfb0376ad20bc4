//! Sort keys that read an input column whose name an output column has taken, as in
//! `SELECT -x AS x FROM t ORDER BY t.x`. DataFusion cannot have both columns below one sort.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Expr, Ident, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor,
    },
};

use super::{LABEL, columns::marked_name, name_of, parse_query, parts_of, scope::output_name};
use crate::{names::FUNCTIONS, walk::walk_expressions};

/// Gives those output columns other names, and their own again in a query around this one. The inputs
/// must have been [qualified](super::columns::qualify_sort_keys).
pub(super) fn free_input_names(query: &mut Query) -> Result<()> {
    let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by) else {
        return Ok(());
    };
    let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
    let read = BTreeSet::from_iter(keys.iter().flat_map(|key| inputs_read(&key.expr)));
    // DataFusion finds an aggregate or a window by its text, which an output may have as its name.
    let has_computed = keys.iter().any(is_computed);
    let used = bare_names(select, keys);
    let names = select.projection.iter().map(output_name).collect::<Option<Vec<_>>>();
    let Some(names) = names.filter(|_| select.distinct.is_none()) else { return Ok(()) };

    let quoted = |name: &String| Ident::with_quote('"', name);
    let mut inner_names = names.clone();
    for (at, item) in select.projection.iter_mut().enumerate() {
        if let SelectItem::ExprWithAlias { alias, .. } = item
            && (read.contains(&names[at])
                || has_computed && looks_computed(&names[at]) && !used.contains(&names[at]))
        {
            inner_names[at] = marked_name(&names[at], at);
            *alias = quoted(&inner_names[at]);
            for key in keys.iter_mut() {
                if matches!(&key.expr, Expr::Identifier(name) if name_of(name) == names[at]) {
                    key.expr = Expr::Identifier(alias.clone());
                }
            }
        }
    }
    if inner_names == names {
        return Ok(());
    }

    let mut outer = parse_query("SELECT 1 FROM (SELECT 1) AS \"sorted rows\"")?;
    let SetExpr::Select(around) = &mut *outer.body else { unreachable!("it is a SELECT") };
    let restored = inner_names.iter().zip(&names).map(|(inner, name)| SelectItem::ExprWithAlias {
        expr: Expr::Identifier(quoted(inner)),
        alias: quoted(name),
    });
    around.projection = restored.collect();
    let TableFactor::Derived { subquery, .. } = &mut around.from[0].relation else {
        unreachable!("it reads a subquery")
    };
    std::mem::swap(&mut **subquery, query);
    *query = *outer;
    Ok(())
}

pub(super) fn is_computed(key: &OrderByExpr) -> bool {
    !matches!(key.expr, Expr::Identifier(_) | Expr::Value(_))
}

/// The bare names in `GROUP BY`, `HAVING` and the computed keys, which may be those of outputs.
fn bare_names(select: &Select, keys: &[OrderByExpr]) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let mut note = |node: &Expr| {
        if let Expr::Identifier(name) = node {
            names.insert(name_of(name));
        }
        ControlFlow::<()>::Continue(())
    };
    let _ = walk_expressions(&select.group_by, &mut note);
    let _ = walk_expressions(&select.having, &mut note);
    for key in keys.iter().filter(|key| is_computed(key)) {
        let _ = walk_expressions(key, &mut note);
    }
    names
}

/// Whether a name has what DataFusion writes for a call or a constant, such as `max(` or `Int64(`.
pub(super) fn looks_computed(name: &str) -> bool {
    name.match_indices('(').any(|(at, _)| {
        let mut words = name[..at].rsplit(|it: char| !it.is_ascii_alphanumeric());
        let word = words.next().unwrap_or_default();
        word.starts_with(char::is_lowercase) || word.ends_with(char::is_numeric)
    })
}

/// The names of the columns that a key reads with their tables. One with an aggregate, a window function
/// or a subquery is computed further down, where the names do not meet.
fn inputs_read(key: &Expr) -> Vec<String> {
    let mut names = Vec::new();
    let search = walk_expressions(key, |node| {
        match node {
            Expr::CompoundIdentifier(parts) => names.extend(parts.last().map(name_of)),
            Expr::Function(call)
                if let name = parts_of(&call.name).join(".")
                    && (name == LABEL || FUNCTIONS.scalars.contains_key(&name)) => {}
            Expr::Function(_) | Expr::Subquery(_) => return ControlFlow::Break(()),
            _ => {}
        }
        ControlFlow::Continue(())
    });
    if search.is_break() { Vec::new() } else { names }
}
