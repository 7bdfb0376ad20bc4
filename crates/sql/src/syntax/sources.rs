//! Which items of a query's `FROM` clauses stand for a table or a view, as the planner will find them.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Query, TableFactor, VisitorMut};

use super::{name_of, parts_of};
use crate::walk::WalkMut;

/// Visits each item, inner ones first, with the name of the table or view that it stands for in a view, if any.
pub(crate) fn visit_sources(query: &mut Query, visit: impl FnMut(&mut TableFactor, Option<&str>)) {
    let _ = query.walk_mut(&mut Sources { scopes: Vec::new(), visit });
}

struct Sources<F> {
    /// One for each query around the item.
    scopes: Vec<Scope>,
    visit: F,
}

/// The names of a query's `WITH` queries. Each hides a table only after its own text,
/// unless they are recursive.
struct Scope {
    names: Vec<String>,
    /// How many of its subqueries have been visited. The `WITH` queries are the first.
    visited: usize,
}

impl<F> Sources<F> {
    fn relation(&self, factor: &TableFactor) -> Option<String> {
        let TableFactor::Table { name, args: None, .. } = factor else { return None };
        let mut hidden = self.scopes.iter().flat_map(|it| it.names.iter().take(it.visited));
        let parts = parts_of(name);
        let whole = parts.join(".");
        match &parts[..] {
            _ if hidden.any(|name| *name == whole) => None,
            [name] => Some(name.clone()),
            [.., schema, name] => Some(tallyfold_model::name_in(schema, name)),
            [] => None,
        }
    }
}

impl<F: FnMut(&mut TableFactor, Option<&str>)> VisitorMut for Sources<F> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let named = query.with.iter().flat_map(|with| &with.cte_tables);
        let names: Vec<_> = named.map(|named| name_of(&named.alias.name)).collect();
        let is_recursive = query.with.as_ref().is_some_and(|with| with.recursive);
        self.scopes.push(Scope { visited: if is_recursive { names.len() } else { 0 }, names });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.scopes.pop();
        if let Some(outer) = self.scopes.last_mut() {
            outer.visited += 1;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        let relation = self.relation(factor);
        (self.visit)(factor, relation.as_deref());
        ControlFlow::Continue(())
    }
}
