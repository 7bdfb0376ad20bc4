//! Gives a table a name that no column has.

use std::{convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SelectItem, SelectItemQualifiedWildcardKind::ObjectName,
    TableFactor, VisitorMut,
};

use super::{dialect::alias_of, name_of, parts_of};
use crate::walk::WalkMut;

/// Renames all the tables that a query calls by this name, so that inner ones still hide outer ones.
pub(super) fn give_private_alias(query: &mut Query, table: &str) {
    let alias = Ident::with_quote('"', format!("{table}\u{2}"));
    let ControlFlow::Continue(()) = query.walk_mut(&mut Renamer { table, alias });
}

struct Renamer<'a> {
    table: &'a str,
    alias: Ident,
}

impl VisitorMut for Renamer<'_> {
    type Break = Infallible;

    fn post_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Infallible> {
        use TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
        match from {
            Table { name, alias: alias @ None, .. }
                if parts_of(name).last().is_some_and(|it| it == self.table) =>
            {
                *alias = Some(alias_of(self.alias.value.clone()));
            }
            Table { alias: Some(alias), .. }
            | Derived { alias: Some(alias), .. }
            | Function { alias: Some(alias), .. }
            | UNNEST { alias: Some(alias), .. }
            | NestedJoin { alias: Some(alias), .. }
                if name_of(&alias.name) == self.table =>
            {
                alias.name = self.alias.clone();
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        for item in &mut select.projection {
            if let SelectItem::QualifiedWildcard(ObjectName(name), _) = item
                && parts_of(name).last().is_some_and(|it| it == self.table)
            {
                *name = vec![self.alias.clone()].into();
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [.., table, column] = &parts[..]
            && name_of(table) == self.table
        {
            *parts = vec![self.alias.clone(), column.clone()];
        }
        ControlFlow::Continue(())
    }
}
