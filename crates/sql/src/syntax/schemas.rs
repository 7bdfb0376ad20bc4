//! Names of tables that have a schema, or find one by the session's search path.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use datafusion::{
    error::Result,
    sql::sqlparser::ast::{
        Expr, Ident, ObjectName, Query, Select, SelectItem, SelectItemQualifiedWildcardKind,
        TableFactor,
    },
};
use tallyfold_model::Catalog;

use super::{dialect::alias_of, name_of, parts_of, scope::table_called, visit_sources};
use crate::{error::unsupported, scalar::catalog::quote_ident, walk::walk_expressions};

/// A name of the catalog as a statement would write it with its schema.
pub(crate) fn object_name(relation: &str, catalog: &Catalog) -> ObjectName {
    let part = |name: &str| {
        if quote_ident(name) == name { Ident::new(name) } else { Ident::with_quote('"', name) }
    };
    let (schema, name) = catalog.split(relation);
    vec![part(schema), part(name)].into()
}

/// Writes the schema before each name that the search path has found, so that the query means the same under any other.
pub(crate) fn qualify(query: &mut Query, catalog: &Catalog) {
    visit_sources(query, |factor, relation| {
        if let TableFactor::Table { name, .. } = factor
            && relation.is_some()
            && catalog.search_path.is_some()
            && let Ok(found) = catalog.resolve(&parts_of(name))
            && parts_of(name).last().is_some_and(|last| last == catalog.split(&found).1)
        {
            *name = object_name(&found, catalog);
        }
    });
}

/// Writes the table of each `t.*` as its `FROM` has it. DataFusion finds a column by the last parts of that
/// name, but a star only by all of them.
pub(super) fn qualify_stars(select: &mut Select) {
    for item in &mut select.projection {
        if let SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(star), _) =
            item
            && let parts = parts_of(star)
            && let Some(TableFactor::Table { name, alias: None, args: None, .. }) =
                parts.last().and_then(|table| table_called(&select.from, table))
            && parts.iter().rev().zip(parts_of(name).iter().rev()).all(|(one, other)| one == other)
        {
            *star = name.clone();
        }
    }
}

/// Gives aliases to tables of different schemas that have one name. DataFusion takes a table without a
/// schema for that of any, so `a.t.x` could mean an inner `t`. Such a column is refused.
pub(crate) fn tell_namesakes_apart(
    query: &mut Query,
    resolve: impl Fn(&[String]) -> Option<String>,
) -> Result<()> {
    let mut meanings = BTreeMap::<String, BTreeSet<Option<String>>>::new();
    visit_sources(query, |factor, relation| {
        if let (TableFactor::Table { name, alias: None, .. }, Some(_)) = (factor, relation) {
            let parts = parts_of(name);
            meanings
                .entry(parts.last().cloned().unwrap_or_default())
                .or_default()
                .insert(resolve(&parts));
        }
    });
    meanings.retain(|_, meant| meant.len() > 1);
    if meanings.is_empty() {
        return Ok(());
    }
    visit_sources(query, |factor, _| {
        if let TableFactor::Table { name, alias: alias @ None, .. } = factor {
            *alias = parts_of(name).pop().filter(|last| meanings.contains_key(last)).map(alias_of);
        }
    });
    let contested = walk_expressions(query, |expr| match expr {
        Expr::CompoundIdentifier(parts)
            if let [.., _, table, _] = &parts[..]
                && meanings.contains_key(&name_of(table)) =>
        {
            ControlFlow::Break(name_of(table))
        }
        _ => ControlFlow::Continue(()),
    });
    let refusal = |name| {
        unsupported(format!("tables of two schemas are called \"{name}\"; give them aliases"))
    };
    contested.break_value().map_or(Ok(()), |name| Err(refusal(name)))
}
