//! The names that a query leaves it to the tables' columns to bind.

use std::{collections::BTreeSet, convert::Infallible, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, Query, Select, TableFactor, TableWithJoins, Visit, Visitor,
};
use serde::{Deserialize, Serialize};

use super::{joins::constraint, name_of};

/// What may come to mean another table's column when a column is added or renamed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BareNames {
    /// Whether any join is `NATURAL`.
    pub has_natural_join: bool,
    /// The names that stand without a table.
    pub all: BTreeSet<String>,
    /// Those of them that stand in a subquery.
    pub nested: BTreeSet<String>,
}

impl BareNames {
    /// Adds those of a statement's query, or of a view's.
    pub(crate) fn add(&mut self, query: &Query) {
        let ControlFlow::Continue(()) = query.visit(&mut Search { found: self, depth: 0 });
    }

    fn add_joins(&mut self, from: &TableWithJoins) {
        let mut constraints = from.joins.iter().filter_map(constraint);
        self.has_natural_join |= constraints.any(|by| matches!(by, JoinConstraint::Natural));
    }
}

struct Search<'a> {
    found: &'a mut BareNames,
    depth: usize,
}

impl Visitor for Search<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<Infallible> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Infallible> {
        select.from.iter().for_each(|from| self.found.add_joins(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::NestedJoin { table_with_joins, .. } = table {
            self.found.add_joins(table_with_joins);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Infallible> {
        if let Expr::Identifier(name) = expr {
            self.found.all.insert(name_of(name));
            if self.depth > 1 {
                self.found.nested.insert(name_of(name));
            }
        }
        ControlFlow::Continue(())
    }
}
