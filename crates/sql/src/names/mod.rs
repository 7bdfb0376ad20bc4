//! What the names in a query stand for: tables, views and functions.

mod functions;
mod sources;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::{
    common::{DFSchema, TableReference, config::ConfigOptions},
    error::Result,
    logical_expr::{
        AggregateUDF, Expr, HigherOrderUDF, LogicalPlan, ScalarUDF, SubqueryAlias, WindowUDF,
        planner::{ContextProvider, ExprPlanner, RelationPlanner, TypePlanner},
    },
    sql::{
        planner::{ParserOptions, SqlToRel, object_name_to_table_reference},
        sqlparser::ast,
    },
};
use tallyfold_model::{
    Catalog, Code, Declared, Error, PUBLIC, PlainView, StateSource, time::SessionZone,
};

pub use self::sources::table_of;
pub(crate) use self::{
    functions::FUNCTIONS,
    sources::{Expanded, in_memory, rows_of, scanned_size, unfilled_rows, with_size},
};
use self::{
    functions::Postgres,
    sources::{Source, to_be_filled},
};
use crate::{
    Clock, Given, barrier,
    error::{bad_sql, carry, suggestion, unsupported},
    layout, present_text,
    recursion::WorkTable,
    relations::OpaqueRelations,
    scalar,
    series::series,
    state_tables, syntax,
    system::{self, System},
    typing::{STORED_CONVERSION, Typer, VIEW_MARKS},
    view_zone::check_zone_is_known,
};

/// What a query's names may stand for.
pub(crate) struct Names<'a> {
    pub(crate) catalog: &'a Catalog,
    /// Given only to a query about the system.
    pub(crate) system: Option<&'a System>,
    pub(crate) clock: Option<Clock>,
    /// The arguments of the functions in `FROM`. They are evaluated at once, so the plan lacks them.
    pub(crate) evaluated: RefCell<Vec<Expr>>,
    /// The names of the tables and views that have been looked up.
    pub(crate) relations: RefCell<BTreeSet<String>>,
    /// Whether a table has been looked up other than by a view that outlives its rows.
    pub(crate) has_bare_table: Cell<bool>,
    /// If the catalog has former names of columns: the present one, whose names the views' texts use.
    pub(crate) catalog_of_views: Option<&'a Catalog>,
    /// The plain views that have been named, and in which text. One that is still being planned has no source yet.
    plain_views: RefCell<BTreeMap<(String, Text), Option<Source>>>,
    /// Whose text is at hand.
    text: Cell<Text>,
    /// Whether that text comes from the catalog.
    is_stored: Cell<bool>,
    /// Whether what is planned will be stored for all users.
    is_for_all_users: bool,
    relation_planners: [Arc<dyn RelationPlanner>; 1],
}

/// The search path applies only to a statement's own text, and the session's zone [not to every view](Clock::within_view).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Text {
    Statement,
    View,
    /// That of a materialized view, or of any view that one reads.
    MaterializedView,
}

impl<'a> Names<'a> {
    pub(crate) fn new(
        catalog: &'a Catalog,
        system: Option<&'a System>,
        clock: Option<Clock>,
    ) -> Self {
        Self {
            catalog,
            system,
            clock,
            evaluated: RefCell::default(),
            relations: RefCell::default(),
            has_bare_table: Cell::default(),
            catalog_of_views: None,
            plain_views: RefCell::default(),
            text: Cell::new(Text::Statement),
            is_stored: Cell::default(),
            is_for_all_users: clock.is_none(),
            relation_planners: [Arc::new(OpaqueRelations::default())],
        }
    }

    /// Those for the text of a view.
    pub(crate) fn of_view(catalog: &'a Catalog, clock: Option<Clock>) -> Self {
        Self { text: Cell::new(Text::View), ..Self::new(catalog, None, clock) }
    }

    /// The same for a view that may be declared `MATERIALIZED`.
    pub(crate) fn materialized_if(self, is_materialized: bool) -> Self {
        Self { is_for_all_users: self.is_for_all_users || is_materialized, ..self }
    }

    /// The catalog's name for a table or a view. Any name will do for the database, as it does in a connection.
    fn resolve(&self, parts: &[String]) -> tallyfold_model::Result<String> {
        let is_in_view = self.text.get() != Text::Statement;
        match &parts[parts.len().saturating_sub(2)..] {
            [schema, name] if [layout::STORED, layout::RAW].contains(&&**schema) && !is_in_view => {
                Ok(name.clone())
            }
            [name] if is_in_view => self.catalog.resolve(&[PUBLIC.into(), name.clone()]),
            parts => self.catalog.resolve(parts),
        }
    }

    /// DataFusion's plan for a query, not yet typed by our rules.
    pub(crate) fn plan(&self, mut query: Box<ast::Query>) -> Result<LogicalPlan> {
        self.clock.filter(|it| it.delay_micros > 0).inspect(|it| it.date_statement(&mut *query));
        if let Some(user) = self.catalog.user.as_deref() {
            let is_shared = self.is_for_all_users || self.text.get() == Text::MaterializedView;
            barrier::name_user(&mut query, Some(user).filter(|_| !is_shared))?;
        }
        if let Some(system) = self.system {
            system::rewrite(&mut query, self.catalog, system, &|table| self.columns_of(table))?;
        }
        if !self.catalog.schemas.is_empty() || self.catalog.search_path.is_some() {
            syntax::tell_namesakes_apart(&mut query, |parts| self.resolve(parts).ok())?;
        }
        let lookalikes = syntax::spell_out(&mut query, &|table| self.columns_of(table))?;
        let options = ParserOptions::new()
            .with_parse_float_as_decimal(true)
            .with_map_string_types_to_utf8view(false);
        let plan = SqlToRel::new_with_options(self, options)
            .sql_statement_to_plan(ast::Statement::Query(query))?;
        lookalikes.check(&plan).map(|()| plan)
    }

    pub(crate) fn columns_of(&self, table: &ast::ObjectName) -> Option<Vec<String>> {
        let name = object_name_to_table_reference(table.clone(), true).ok()?;
        let schema = self.get_table_source(name).ok()?.schema();
        Some(schema.fields().iter().map(|field| field.name().clone()).collect())
    }

    pub(crate) fn view(&self, select: &str, states: Option<&StateSource>) -> Result<Source> {
        let query = state_tables::parse_view(select, states)?;
        let was_stored = self.is_stored.replace(true);
        let plan = self.within(Text::View, || self.plan(query));
        self.is_stored.set(was_stored);
        match (plan, self.catalog_of_views) {
            (Err(_), Some(catalog)) => Names::new(catalog, None, self.clock).view(select, states),
            (plan, _) => Ok(Arc::new(Expanded(plan?))),
        }
    }

    fn within<T>(&self, text: Text, plan: impl FnOnce() -> T) -> T {
        let outer = self.text.replace(text.max(self.text.get()));
        let planned = plan();
        self.text.set(outer);
        planned
    }

    /// The clock by which the text at hand is read.
    fn own_clock(&self) -> Option<Clock> {
        self.clock.map(|clock| match self.text.get() {
            Text::Statement => clock,
            view => clock.within_view(view == Text::MaterializedView),
        })
    }

    fn is_in_zone(&self) -> bool {
        self.clock.is_some_and(|clock| clock.zone != SessionZone::UTC)
    }

    /// Outside UTC, puts a step around a view by which typing knows where [its clock](Clock::within_view) holds.
    fn marked_as_view(&self, view: Source, is_materialized: bool) -> Result<Source> {
        let Some(plan) = view.get_logical_plan().filter(|_| self.is_in_zone()) else {
            return Ok(view);
        };
        let mark = TableReference::bare(VIEW_MARKS[usize::from(is_materialized)]);
        let marked = SubqueryAlias::try_new(Arc::new(plan.into_owned()), mark)?;
        Ok(Arc::new(Expanded(LogicalPlan::SubqueryAlias(marked))))
    }

    /// A view's text, which may name what its reader may not.
    fn barrier(&self, select: &str) -> Result<Source> {
        let source = match self.catalog_of_views.unwrap_or(self.catalog).behind_barrier() {
            None => self.view(select, None)?,
            Some(whole) => {
                let inner =
                    Names::of_view(&whole, self.clock).materialized_if(self.is_for_all_users);
                let source = inner.within(self.text.get(), || inner.view(select, None))?;
                self.evaluated.borrow_mut().extend(inner.evaluated.take());
                self.relations.borrow_mut().extend(inner.relations.take());
                self.has_bare_table.update(|it| it || inner.has_bare_table.get());
                source
            }
        };
        let plan = source.get_logical_plan().ok_or_else(|| carry(Error::met_a_bug()))?;
        Ok(Arc::new(Expanded(barrier::marked(plan.into_owned())?)))
    }

    #[recursive::recursive]
    fn plain_view(&self, name: &str, view: &PlainView, select: &str) -> Result<Source> {
        let key = (name.to_owned(), self.text.get());
        if let Some(known) = self.plain_views.borrow().get(&key) {
            return known
                .clone()
                .ok_or_else(|| bad_sql(format!("the view \"{name}\" reads itself")));
        }
        self.plain_views.borrow_mut().insert(key.clone(), None);
        let source =
            if view.security.is_barrier { self.barrier(select) } else { self.view(select, None) };
        let mut plain_views = self.plain_views.borrow_mut();
        match &source {
            Ok(source) => plain_views.insert(key, Some(source.clone())),
            Err(_) => plain_views.remove(&key),
        };
        source
    }
}

impl ContextProvider for Names<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Source> {
        if let Some(system) = self.system
            && let Some(source) = system::source(&name, self, system)?
        {
            return Ok(source);
        }
        if let Some(given) = Given::source(name.table(), self.catalog) {
            return given;
        }
        if let Some(states) = state_tables::named(name.table(), self.catalog) {
            self.relations.borrow_mut().insert(states.spec.name.clone());
            self.has_bare_table.set(true);
            return rows_of(states, self.catalog);
        }
        let parts = name.to_vec();
        let relation = self.resolve(&parts).map_err(carry)?;
        if self.catalog.has_name(&relation) {
            self.relations.borrow_mut().insert(relation.clone());
        }
        let states =
            self.catalog.states_named(&relation).filter(|_| name.schema() == Some(layout::RAW));
        if let Some(table) = states.or(self.catalog.table(&relation).ok()) {
            self.has_bare_table.set(true);
            let rows = rows_of(table, self.catalog)?;
            if name.schema() == Some(layout::RAW) || layout::is_as_stored(&table.spec) {
                return Ok(rows);
            }
            let rows = to_be_filled(table, rows);
            let shows_all = name.schema() == Some(layout::STORED);
            return Ok(Arc::new(Expanded(layout::projected(rows, &table.spec, shows_all)?)));
        }
        if let Some(view) = self.catalog.view(&relation) {
            let had_bare_table = self.has_bare_table.get();
            let states = self.catalog.states_of(view);
            let mut source = self.view(&view.select, states.and_then(|it| it.state_source()))?;
            if let Some((states, plan)) = states.zip(source.get_logical_plan()) {
                self.has_bare_table.set(had_bare_table);
                source = Arc::new(Expanded(state_tables::marked(plan.into_owned(), states)?));
            }
            return self.marked_as_view(source, true);
        }
        if let Some(view) = self.catalog.plain_views.get(&relation) {
            let text = if view.is_materialized { Text::MaterializedView } else { Text::View };
            let whole = view.security.is_barrier.then(|| self.catalog.behind_barrier()).flatten();
            let select = present_text(view, whole.as_ref().unwrap_or(self.catalog));
            let source = self.within(text, || self.plain_view(&relation, view, &select))?;
            if let Some(clock) = self.own_clock().filter(|_| view.is_materialized) {
                check_zone_is_known(&relation, &select, self.catalog, clock)?;
            }
            if self.is_in_zone() {
                // The view's readings of the time would be typed by the wrong clock, so the time itself is one.
                self.evaluated.borrow_mut().push(scalar::call("now", Vec::new()));
            }
            return self.marked_as_view(source, view.is_materialized);
        }
        let known =
            self.catalog.relation_names().filter(|it| !self.catalog.is_of_other_session(it));
        let message = format!("there is no table \"{name}\"{}", suggestion(name.table(), known));
        Err(carry(Error::new(Code::UnknownTable, message)))
    }

    fn get_table_function_source(&self, name: &str, arguments: Vec<Expr>) -> Result<Source> {
        if name == "generate_series" {
            self.evaluated.borrow_mut().extend(arguments.iter().cloned());
            let typer = Typer { schema: &DFSchema::empty(), clock: self.own_clock() };
            return Ok(Arc::new(Expanded(series(arguments, &typer)?)));
        }
        Err(unsupported(format!("\"{name}\" cannot stand in FROM: only tables and views can")))
    }

    fn create_cte_work_table(&self, _: &str, schema: SchemaRef) -> Result<Source> {
        Ok(Arc::new(WorkTable(schema)))
    }

    fn get_expr_planners(&self) -> &[Arc<dyn ExprPlanner>] {
        &FUNCTIONS.planners
    }

    fn get_relation_planners(&self) -> &[Arc<dyn RelationPlanner>] {
        &self.relation_planners
    }

    fn get_type_planner(&self) -> Option<Arc<dyn TypePlanner>> {
        Some(Arc::new(Postgres))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        if self.is_stored.get() && name == STORED_CONVERSION.name() {
            return Some(STORED_CONVERSION.clone());
        }
        let internal = [syntax::LABEL, syntax::LISTED_ROWS, syntax::MATCH_CONDITION]
            .into_iter()
            .chain([syntax::TINY, syntax::WITH_EACH, syntax::WITH_LISTED, Declared::IN_TIME_ZONE])
            .chain(crate::typing::GAP_FUNCTIONS)
            .find(|it| *it == name);
        FUNCTIONS.scalars.get(name).cloned().or_else(|| internal.map(scalar::untyped))
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        FUNCTIONS.aggregates.get(name).cloned()
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        FUNCTIONS.windows.get(name).cloned()
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        &FUNCTIONS.options
    }

    fn udf_names(&self) -> Vec<String> {
        FUNCTIONS.scalars.keys().cloned().collect()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        FUNCTIONS.aggregates.keys().cloned().collect()
    }

    fn udwf_names(&self) -> Vec<String> {
        FUNCTIONS.windows.keys().cloned().collect()
    }
}
