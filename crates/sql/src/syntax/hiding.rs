//! Names that DataFusion would give to something nearer than the column that they mean.
//!
//! - In `HAVING` and in a computed key, it takes an output column before that of an outer query. In a
//!   subquery of a sort key, it even takes one before an input.
//! - It takes an alias `t` for the table in `public.t.a`, and a `WITH` query `"public.t"` for `public.t`.
//! - It takes a column `t` for the record in `t.a`, although an outer table has that name.
//!
//! In the last case the table is given an alias, and the others are refused. The names of all output columns must have been written out.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        Distinct, Expr, GroupByExpr, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor,
        VisitorMut,
    },
};

use super::{
    aliases::give_private_alias,
    ambiguity::{check_is_unread, may_be_same},
    called, flow, name_of, parts_of,
    scope::{Column, Scope, Tables},
    shown_name,
};
use crate::{error::bad_sql, walk::WalkMut};

pub(super) fn mend(query: &mut Query, tables: Tables) -> Result<()> {
    let mut search =
        Search { scope: Scope::new(tables), levels: Vec::new(), hidden: BTreeSet::new() };
    query.walk_mut(&mut search).break_value().map_or(Ok(()), Err)?;
    search.hidden.iter().for_each(|table| give_private_alias(query, table));
    Ok(())
}

struct Search<'a> {
    scope: Scope<'a>,
    /// The tables that some column of the same name would hide.
    hidden: BTreeSet<String>,
    /// One for each query around the visited node, the innermost last.
    levels: Vec<Level>,
}

#[derive(Default)]
struct Level {
    /// Whether its body is one `SELECT`, whose inputs its sort keys see.
    is_select: bool,
    /// `None` if they are not known.
    inputs: Option<Vec<Column>>,
    /// See [`Scope::of_each_table`].
    qualified: Vec<(Column, bool)>,
    /// If the visited node is in a subquery of its `FROM`: whether that is lateral, and its name.
    within: Option<(bool, Option<String>)>,
}

impl Level {
    fn shows(&self, column: &Column) -> bool {
        let table = column.table.as_ref().map(name_of);
        self.within.as_ref().is_none_or(|(is_lateral, own)| *is_lateral && *own != table)
    }

    /// Whether the visited node sees a column of this query by its bare name.
    fn has(&self, name: &str) -> bool {
        self.inputs.iter().flatten().any(|it| it.name == name && self.shows(it))
    }

    /// If it sees this column, whether that is of a table or a view under its own name.
    fn find(&self, table: &str, name: &str) -> Option<bool> {
        let is_meant = |it: &Column| {
            it.name == name && it.table.as_ref().is_some_and(|its| name_of(its) == table)
        };
        self.qualified.iter().find(|(it, _)| is_meant(it) && self.shows(it)).map(|it| it.1)
    }
}

impl Search<'_> {
    fn own(&mut self) -> &mut Level {
        self.levels.last_mut().expect("a query was entered")
    }

    /// The names of output columns that an outer column has in place of an input, or that `most`
    /// inputs and more have.
    fn contested(&self, select: &Select, most: usize) -> Vec<String> {
        let Some((Level { inputs: Some(inputs), .. }, outer)) = self.levels.split_last() else {
            return Vec::new();
        };
        let names = select.projection.iter().filter_map(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } => {
                (!may_be_same(expr, &Expr::Identifier(alias.clone()))).then(|| name_of(alias))
            }
            _ => None,
        });
        let is_contested = |name: &String| match inputs.iter().filter(|it| it.name == *name).count()
        {
            0 => outer.iter().any(|level| level.has(name)),
            count => count >= most,
        };
        names.filter(is_contested).collect()
    }

    fn check_select(&self, select: &mut Select) -> Result<()> {
        let is_computed = |key: &&mut Expr| !is_name(key);
        let mut exprs = Vec::new();
        let names = self.contested(select, 2);
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            exprs.extend(keys.iter_mut().filter(is_computed));
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            for key in keys {
                match key {
                    Expr::GroupingSets(sets) => {
                        exprs.extend(sets.iter_mut().flatten().filter(is_computed));
                    }
                    key => exprs.extend(Some(key).filter(is_computed)),
                }
            }
        }
        check_is_unread(&names, exprs.into_iter().chain(&mut select.having), &self.scope)
    }

    /// Outside their subqueries, computed keys have their inputs [qualified](super::columns::qualify_sort_keys).
    fn check_order(&self, query: &mut Query) -> Result<()> {
        let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|it| &mut it.kind)
        else {
            return Ok(());
        };
        let keys = keys.iter_mut().map(|key| &mut key.expr);
        if let SetExpr::Select(select) = &*query.body {
            let computed = keys.filter(|key| !is_name(key));
            return check_is_unread(&self.contested(select, 1), computed, &self.scope);
        }
        let outputs = self.scope.of_body(&query.body).unwrap_or_default();
        let repeated = outputs.iter().filter(|name| shown_name(name) != *name);
        let repeated = Vec::from_iter(repeated.map(|name| shown_name(name).to_owned()));
        check_is_unread(&repeated, keys, &self.scope)
    }
}

fn is_name(key: &Expr) -> bool {
    match key {
        Expr::Nested(inner) => is_name(inner),
        _ => matches!(key, Expr::Identifier(_)),
    }
}

impl VisitorMut for Search<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        self.scope.enter(query);
        let is_select = matches!(*query.body, SetExpr::Select(_));
        self.levels.push(Level { is_select, inputs: Some(Vec::new()), ..Level::default() });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(self.check_order(query))?;
        self.levels.pop();
        self.scope.leave(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        self.own().inputs = self.scope.of_from(&select.from);
        self.own().qualified = self.scope.of_each_table(&select.from);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        flow(self.check_select(select))?;
        if !self.own().is_select {
            *self.own() = Level { inputs: Some(Vec::new()), ..Level::default() };
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        match &*from {
            TableFactor::Derived { lateral, .. } => {
                self.own().within = Some((*lateral, called(from).map(name_of)));
            }
            TableFactor::Table { name, args: None, .. }
                if name.0.len() > 1 && self.scope.has_cte(&parts_of(name).join(".")) =>
            {
                return ControlFlow::Break(bad_sql(format!(
                    "a WITH query is called like the table {name}; give it another name"
                )));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<Self::Break> {
        self.own().within = None;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let Expr::CompoundIdentifier(parts) = expr else { return ControlFlow::Continue(()) };
        let parts = Vec::from_iter(parts.iter().map(name_of));
        let [schema @ .., table, name] = &parts[..] else { return ControlFlow::Continue(()) };
        let mut levels = self.levels.iter().rev();
        if schema.is_empty() {
            let has_column = |level: &Level| level.find(table, name).is_some();
            // DataFusion passes over a name that several columns have.
            let has_record = |level: &Level| {
                level.has(table)
                    && level.qualified.iter().filter(|it| it.0.name == *table).count() == 1
            };
            let nearest = levels.find(|level| has_column(level) || has_record(level));
            if nearest.is_some_and(|it| !has_column(it)) && levels.any(has_column) {
                self.hidden.insert(table.clone());
            }
            return ControlFlow::Continue(());
        }
        let mut found = levels.filter_map(|level| level.find(table, name));
        if found.next() == Some(false) && found.any(|has_own_name| has_own_name) {
            return ControlFlow::Break(bad_sql(format!(
                "an inner \"{table}\" hides a table; give the outer table another name"
            )));
        }
        ControlFlow::Continue(())
    }
}
