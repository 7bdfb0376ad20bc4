//! Plans a statement once for all the filters that it is asked with.
//!
//! Dashboards send the same statement again and again with other constants: one district, one host,
//! a window that slides. Those constants stand in the `WHERE` of a `SELECT` from one table. So each
//! such condition is taken out whole, and what is left is planned as a *template*, with a
//! placeholder in its place. A condition is planned by itself, which is much quicker, and put into
//! the template's fragments.
//!
//! A constant's value may decide its own type, or the form of a comparison, as in `int_column > 1.5`.
//! That cannot reach the template, which knows of a condition only that it is a boolean. Constants
//! anywhere else may decide the columns' types, so they are part of the template.

use std::{
    collections::VecDeque,
    ops::ControlFlow,
    sync::{Arc, LazyLock},
};

use datafusion::{
    error::Result,
    logical_expr::Expr,
    sql::sqlparser::ast::{self, Visitor, VisitorMut},
};
use tallyfold_model::{Catalog, Table, time::SessionZone};

use crate::{
    Clock, Fragment, Planner, Query,
    clock::Validity,
    error::carry,
    parameterized,
    planner::guarded,
    syntax,
    text::{STATEMENT_TIME, mentions},
    typing::GAPFILL,
    walk::{Walk, WalkMut},
};

const MOST_TEMPLATES: usize = 256;
/// With the number of templates, this bounds their memory.
const LONGEST_STATEMENT_BYTES: usize = 4 << 10;
/// How the name of a condition's placeholder begins. No parameter in a statement has a space.
const PLACEHOLDER: &str = "$condition ";

/// The templates that were lately used with one catalog, the most recent first.
#[derive(Default)]
pub(crate) struct Templates(VecDeque<Template>);

struct Template {
    statement: Box<ast::Query>,
    zone: SessionZone,
    query: Query,
    validity: Validity,
}

impl Templates {
    /// `None` for a statement that is long, wrong, a join or not a query. [`Planner::plan`] takes those.
    pub(crate) fn plan(
        &mut self,
        planner: &Planner,
        sql: &str,
        catalog: &Catalog,
        clock: Clock,
    ) -> Option<Query> {
        // The range whose gaps are filled comes from the condition, which a template would not see.
        if sql.len() > LONGEST_STATEMENT_BYTES
            || mentions(sql, STATEMENT_TIME)
            || mentions(sql, GAPFILL)
        {
            return None;
        }
        let planning = || {
            let mut statement = syntax::parse_query(sql)?;
            let conditions = take_conditions(&mut statement, catalog);
            let mut query = self.template(planner, statement, catalog, clock)?;
            // Where a join runs depends on its inputs' conditions.
            if !query.joins.inputs.is_empty() {
                return Ok(None);
            }
            let only = match (&conditions[..], query.only_fragment()) {
                ([condition], Some(Fragment { filter, .. })) => {
                    let at = filter.iter().position(|it| condition_name(it).is_some());
                    plain_condition(condition).zip(at.map(|at| (at, filter.len() - at - 1)))
                }
                _ => None,
            };
            for (at, condition) in conditions.into_iter().enumerate() {
                let planned = planner.select(Box::new(condition), catalog, clock)?;
                if query.fill_condition(&placeholder(at), planned).is_none() {
                    return Ok(None);
                }
            }
            if let Some((condition, (before, after))) = only {
                let Fragment { table, filter, .. } = &query.fragments[0];
                let (table, planned) = (&catalog.tables[table].spec, before..filter.len() - after);
                let is_utc = clock.zone == SessionZone::UTC;
                query.parameters =
                    parameterized::find(sql, &condition, table, filter, planned, is_utc);
            }
            Ok(Some(query))
        };
        guarded(sql, planning).ok()?
    }

    fn template(
        &mut self,
        planner: &Planner,
        statement: Box<ast::Query>,
        catalog: &Catalog,
        clock: Clock,
    ) -> Result<Query> {
        let known = self.0.iter().position(|it| it.zone == clock.zone && it.statement == statement);
        let template = match known.and_then(|at| self.0.remove(at)) {
            Some(template) if template.validity.includes(clock.now_micros) => template,
            _ => {
                let query = planner.select(statement.clone(), catalog, clock)?;
                let validity = query.readings.validity(clock.now_micros).map_err(carry)?;
                Template { statement, zone: clock.zone, query, validity }
            }
        };
        self.0.truncate(MOST_TEMPLATES - 1);
        Ok(self.0.push_front_mut(template).query.clone())
    }
}

/// The `WHERE` of a condition's query, unless an alias gives the table's columns other names.
fn plain_condition(query: &ast::Query) -> Option<ast::Expr> {
    let select = query.body.as_select()?;
    let ast::TableFactor::Table { alias, .. } = &select.from.first()?.relation else { return None };
    select.selection.clone().filter(|_| alias.as_ref().is_none_or(|it| it.columns.is_empty()))
}

fn placeholder(at: usize) -> String {
    format!("{PLACEHOLDER}{at}")
}

/// The name of the placeholder, if the expression is one that stands for a condition.
pub(crate) fn condition_name(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Placeholder(it) if it.id.starts_with(PLACEHOLDER) => Some(&it.id),
        _ => None,
    }
}

/// Replaces conditions by placeholders, and gives for each a query whose one fragment has it as its
/// filter.
fn take_conditions(statement: &mut ast::Query, catalog: &Catalog) -> Vec<ast::Query> {
    let mut taker = Taker { catalog, with_queries: Vec::new(), conditions: Vec::new() };
    let _ = statement.walk_mut(&mut taker);
    taker.conditions
}

struct Taker<'a> {
    catalog: &'a Catalog,
    /// The names of the `WITH` queries so far, which hide tables.
    with_queries: Vec<String>,
    conditions: Vec<ast::Query>,
}

impl Taker<'_> {
    fn is_one_table(&self, from: &[ast::TableWithJoins]) -> bool {
        let [ast::TableWithJoins { relation, joins }] = from else { return false };
        let ast::TableFactor::Table { name, args: None, .. } = relation else { return false };
        // The rows that a transaction has added are at the gateway, where no condition is filled in.
        let is_stored = |table: &Arc<Table>| !self.catalog.uncommitted.contains_key(&table.id);
        let parts = syntax::parts_of(name);
        let is_table = |name: String| self.catalog.table(&name).is_ok_and(is_stored);
        joins.is_empty()
            && self.catalog.resolve(&parts).is_ok_and(is_table)
            && parts.last().is_some_and(|last| !self.with_queries.contains(last))
    }
}

impl VisitorMut for Taker<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let named = query.with.iter().flat_map(|with| &with.cte_tables);
        self.with_queries.extend(named.map(|it| syntax::name_of(&it.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        static FIRST_ROW: LazyLock<Box<ast::Query>> =
            LazyLock::new(|| syntax::parse_query("SELECT true AS t LIMIT 1").expect("it is valid"));
        if let Some(condition) = &mut select.selection
            && self.is_one_table(&select.from)
            && condition.walk(&mut FindSubquery).is_continue()
        {
            let name = ast::Value::Placeholder(placeholder(self.conditions.len()));
            let mut query = (**FIRST_ROW).clone();
            let ast::SetExpr::Select(own) = &mut *query.body else {
                unreachable!("it is a SELECT")
            };
            own.from = select.from.clone();
            own.selection = Some(std::mem::replace(condition, ast::Expr::value(name)));
            self.conditions.push(query);
        }
        ControlFlow::Continue(())
    }
}

struct FindSubquery;

impl Visitor for FindSubquery {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        ControlFlow::Break(())
    }
}
