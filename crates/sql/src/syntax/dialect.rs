//! Spells out, in the syntax tree, what PostgreSQL does and DataFusion would not. This is the walk over a
//! query, which names its subqueries and hands each clause and expression to the module that knows it.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion::{
    error::{DataFusionError, Result},
    sql::sqlparser::ast::{
        self, Expr, Ident, Query, Select, SetExpr, TableFactor, Value, VisitorMut,
    },
};

use super::{
    columns::{bare_sort_keys, marked_name, name_columns_in, number_sort_keys, qualify_sort_keys},
    expressions::respell,
    flow,
    lookalikes::Lookalikes,
    name_of,
    numerals::{mark_tiny, shorten_operands},
    scope::{Scope, Tables},
};
use crate::walk::WalkMut;

pub(crate) fn spell_out(query: &mut Query, tables: Tables) -> Result<Lookalikes> {
    super::clauses::check(query)?;
    super::outer_using::write_out(query, tables)?;
    let mut dialect = Dialect {
        scope: Scope::new(tables),
        inner_depth: 0,
        unnamed: 0,
        lookalikes: Lookalikes::default(),
    };
    query.walk_mut(&mut dialect).break_value().map_or(Ok(()), Err)?;
    super::asof::mark(query);
    super::hiding::mend(query, tables)?;
    super::labels::add(query);
    Ok(dialect.lookalikes)
}

struct Dialect<'a> {
    scope: Scope<'a>,
    /// How many expressions and lateral subqueries lie around the visited node.
    inner_depth: usize,
    /// How many subqueries have been given a name.
    unnamed: usize,
    lookalikes: Lookalikes,
}

impl VisitorMut for Dialect<'_> {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(super::brackets::merge(query))?;
        flow(super::recursion::check(query))?;
        self.scope.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
        flow(write_out_windows(&mut query.body, &mut query.order_by))?;
        bare_sort_keys(query);
        flow(super::ambiguity::resolve_order(query, &self.scope, self.inner_depth > 0))?;
        number_sort_keys(query);
        flow(qualify_sort_keys(query, &self.scope))?;
        self.scope.leave(query);
        self.lookalikes.note_sorted(query);
        flow(super::sorting::free_input_names(query))
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        flow(
            select.from.iter_mut().flat_map(|it| &mut it.joins).try_for_each(super::laterals::pad),
        )?;
        self.lookalikes.note_unnested(select);
        if self.inner_depth == 0 {
            name_after_its_table(select);
        }
        super::schemas::qualify_stars(select);
        let starred = self.scope.of_stars(select);
        name_columns_in(&mut select.projection, starred.as_deref(), &self.scope);
        flow(super::keys::spell_out(select))
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Self::Break> {
        flow(select.selection.iter_mut().try_for_each(super::rows::listed_as_exists))?;
        flow(super::ambiguity::resolve_select(select, &self.scope, self.inner_depth > 0))?;
        flow(super::joins::mend(select, &self.scope))
    }

    fn pre_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        // DataFusion lets a subquery without a name show its tables, which would hide outer ones
        // and add to a `t.*`. It takes its own columns and the outputs of their names for each other.
        if let TableFactor::Derived { subquery, alias: alias @ None, .. } = from {
            self.unnamed += 1;
            let columns = marked_repeats(self.scope.of_query(subquery).unwrap_or_default());
            let named = alias_of(format!("subquery {}", self.unnamed));
            *alias = Some(ast::TableAlias { columns, ..named });
        }
        flow(super::laterals::spell_out(from))?;
        self.inner_depth += usize::from(is_lateral(from));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, from: &mut TableFactor) -> ControlFlow<Self::Break> {
        self.inner_depth -= usize::from(is_lateral(from));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.inner_depth += 1;
        mark_tiny(expr);
        shorten_operands(expr);
        flow(super::casts::cast_each_item(expr).and_then(|()| super::quantifiers::prepare(expr)))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        self.inner_depth -= 1;
        flow(respell(std::mem::replace(expr, Expr::value(Value::Null))).map(|new| *expr = new))
    }
}

/// Keeps `SELECT t.a FROM (SELECT a FROM t)` readable, where that name can meet no other.
fn name_after_its_table(select: &mut Select) {
    let is_table_star = |item: &_| matches!(item, ast::SelectItem::QualifiedWildcard(..));
    if let [ast::TableWithJoins { relation, joins }] = &mut select.from[..]
        && let TableFactor::Derived { subquery, alias: alias @ None, .. } = relation
        && let Some([source]) = subquery.body.as_select().map(|it| &it.from[..])
        && joins.is_empty()
        && source.joins.is_empty()
        && !select.projection.iter().any(is_table_star)
    {
        *alias = super::called(&source.relation).map(|name| alias_of(name_of(name)));
    }
}

/// The columns for an alias, if any name repeats. DataFusion would head the second `a:1`.
fn marked_repeats(names: Vec<String>) -> Vec<ast::TableAliasColumnDef> {
    let mut seen = BTreeSet::new();
    let columns = Vec::from_iter(names.iter().enumerate().map(|(at, name)| {
        let name = if seen.insert(name) { name.clone() } else { marked_name(name, at) };
        ast::TableAliasColumnDef { name: Ident::with_quote('"', name), data_type: None }
    }));
    if seen.len() < names.len() { columns } else { Vec::new() }
}

pub(super) fn alias_of(name: String) -> ast::TableAlias {
    let name = Ident::with_quote('"', name);
    ast::TableAlias { explicit: true, name, columns: Vec::new(), at: None }
}

fn is_lateral(from: &TableFactor) -> bool {
    matches!(from, TableFactor::Derived { lateral: true, .. })
}

fn write_out_windows(body: &mut SetExpr, order: &mut Option<ast::OrderBy>) -> Result<()> {
    match body {
        SetExpr::Select(select) => super::windows::write_out(select, order),
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().try_for_each(|side| write_out_windows(side, &mut None))
        }
        _ => Ok(()),
    }
}
