//! What the names in a query stand for: tables, views and functions.
//!
//! Only the functions listed here exist. None reads a file, a clock or a random number, so an
//! answer depends on nothing but its query, its time of asking and its snapshot.

use std::{
    borrow::Cow,
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, FieldRef, Schema, SchemaRef},
};
use datafusion::{
    common::{DFSchema, TableReference, config::ConfigOptions},
    datasource::{MemTable, provider_as_source},
    error::Result,
    execution::SessionStateDefaults,
    functions_aggregate::{array_agg, grouping, string_agg},
    logical_expr::{
        AggregateUDF, Expr, GetFieldAccess, HigherOrderUDF, LogicalPlan, ScalarUDF, SubqueryAlias,
        TableScan, TableSource, WindowUDF,
        planner::{
            ContextProvider, ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr,
            RelationPlanner, TypePlanner,
        },
    },
    sql::{
        planner::{ParserOptions, SqlToRel, object_name_to_table_reference},
        sqlparser::ast,
    },
};
use tallyfold_model::{Catalog, Code, Error, PUBLIC, Table, time::SessionZone};

use crate::{
    Clock, Given, InputSize, aggregate,
    error::{bad_sql, carry, suggestion, unsupported},
    insert::with_uncommitted,
    layout, present_text,
    recursion::WorkTable,
    relations::OpaqueRelations,
    scalar,
    seal::in_batches,
    series::series,
    state_tables, syntax,
    system::{self, System},
    types,
    typing::{Typer, VIEW_MARKS},
};

/// DataFusion's functions whose meaning is PostgreSQL's, or harmless beside it.
const BORROWED: &str = "array_element array_slice ascii atan atan2 bit_length btrim cbrt \
    character_length concat concat_ws contains cosh ends_with gcd get_field greatest \
    isnan lcm least left lpad ltrim make_array md5 nullif overlay pi radians repeat \
    replace reverse right rpad rtrim sha224 sha256 sha384 sha512 sinh split_part starts_with \
    string_to_array strpos struct substr tanh translate";

const SYNONYMS: [(&str, &str); 8] = [
    ("ceiling", "ceil"),
    ("pow", "power"),
    ("mod", "%"),
    ("current_timestamp", "now"),
    ("statement_timestamp", "now"),
    ("transaction_timestamp", "now"),
    ("ifnull", "coalesce"),
    ("row", "struct"),
];

/// Every function, by each of its names.
pub(crate) struct Functions {
    pub(crate) scalars: BTreeMap<String, Arc<ScalarUDF>>,
    pub(crate) aggregates: BTreeMap<String, Arc<AggregateUDF>>,
    pub(crate) windows: BTreeMap<String, Arc<WindowUDF>>,
    planners: Vec<Arc<dyn ExprPlanner>>,
    options: ConfigOptions,
}

pub(crate) static FUNCTIONS: LazyLock<Functions> = LazyLock::new(|| {
    let mut scalars = BTreeMap::new();
    let mut borrowed = SessionStateDefaults::default_scalar_functions();
    borrowed.retain(|function| BORROWED.split(' ').any(|name| name == function.name()));
    for function in borrowed.iter().chain(scalar::builtins()).chain([&scalar::untyped("coalesce")])
    {
        for name in function.aliases().iter().map(String::as_str).chain([function.name()]) {
            scalars.insert(name.to_owned(), function.clone());
        }
    }
    for (synonym, name) in SYNONYMS {
        scalars.insert(synonym.to_owned(), scalars[name].clone());
    }
    let theirs =
        [array_agg::array_agg_udaf(), string_agg::string_agg_udaf(), grouping::grouping_udaf()];
    let aggregates = aggregate::functions()
        .chain(theirs)
        .chain([state_tables::merged()])
        .map(|f| (f.name().to_owned(), f));
    let windows = SessionStateDefaults::default_window_functions().into_iter();
    let mut planners: Vec<Arc<dyn ExprPlanner>> = vec![Arc::new(Postgres)];
    planners.extend(SessionStateDefaults::default_expr_planners());
    let mut options = ConfigOptions::new();
    options.sql_parser.enable_subquery_sort_elimination = false;
    Functions {
        scalars,
        aggregates: aggregates.collect(),
        windows: windows.map(|function| (function.name().to_owned(), function)).collect(),
        planners,
        options,
    }
});

impl Functions {
    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        let names = self.scalars.keys().chain(self.aggregates.keys()).chain(self.windows.keys());
        names.map(String::as_str)
    }
}

/// The table that a scan in a planned query reads.
pub fn table_of(scan: &TableScan) -> Option<&Arc<Table>> {
    Some(&scan.source.downcast_ref::<Stored>()?.table)
}

/// The same scan of a table, with the size of what it reads.
pub(crate) fn with_size(mut scan: TableScan, size: InputSize) -> TableScan {
    if let Some(stored) = scan.source.downcast_ref::<Stored>() {
        scan.source = Arc::new(Stored { size, ..stored.clone() });
    }
    scan
}

/// The size that [`with_size`] has given a scan.
pub(crate) fn scanned_size(scan: &TableScan) -> InputSize {
    scan.source.downcast_ref::<Stored>().map(|stored| stored.size).unwrap_or_default()
}

type Source = Arc<dyn TableSource>;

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
    /// If the catalog has former names of columns: the present one, whose names the views' texts use.
    pub(crate) catalog_of_views: Option<&'a Catalog>,
    /// The plain views that have been named, and in which text. One that is still being planned has no source yet.
    plain_views: RefCell<BTreeMap<(String, Text), Option<Source>>>,
    /// Whose text is at hand.
    text: Cell<Text>,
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
            catalog_of_views: None,
            plain_views: RefCell::default(),
            text: Cell::new(Text::Statement),
            relation_planners: [Arc::new(OpaqueRelations::default())],
        }
    }

    /// Those for the text of a view.
    pub(crate) fn of_view(catalog: &'a Catalog, clock: Option<Clock>) -> Self {
        Self { text: Cell::new(Text::View), ..Self::new(catalog, None, clock) }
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
        if let Some(system) = self.system {
            system::rewrite(&mut query, self.catalog, system)?;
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

    pub(crate) fn view(&self, select: &str) -> Result<Source> {
        let query = syntax::parse_query(select)?;
        let plan = self.within(Text::View, || self.plan(query));
        match (plan, self.catalog_of_views) {
            (Err(_), Some(catalog)) => Names::new(catalog, None, self.clock).view(select),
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

    #[recursive::recursive]
    fn plain_view(&self, name: &str, select: &str) -> Result<Source> {
        let key = (name.to_owned(), self.text.get());
        if let Some(known) = self.plain_views.borrow().get(&key) {
            return known
                .clone()
                .ok_or_else(|| bad_sql(format!("the view \"{name}\" reads itself")));
        }
        self.plain_views.borrow_mut().insert(key.clone(), None);
        let source = self.view(select);
        let mut plain_views = self.plain_views.borrow_mut();
        match &source {
            Ok(source) => plain_views.insert(key, Some(source.clone())),
            Err(_) => plain_views.remove(&key),
        };
        source
    }
}

/// What a scan of a table reads.
fn stored(table: &Arc<Table>) -> Source {
    // Every column may hold NULL, so that a plan never rests on there being none.
    let nullable = |c: &tallyfold_model::Column| Field::new(&c.name, c.column_type.arrow(), true);
    let schema = Schema::new(table.spec.columns.iter().map(nullable).collect::<Vec<_>>());
    Arc::new(Stored { table: table.clone(), schema: Arc::new(schema), size: InputSize::default() })
}

/// Rows that the gateway has at hand.
pub(crate) fn in_memory(rows: RecordBatch) -> Result<Source> {
    let schema = rows.schema();
    let batches = in_batches(rows).collect::<Result<_>>()?;
    Ok(provider_as_source(Arc::new(MemTable::try_new(schema, vec![batches])?)))
}

/// A table's rows as they are stored, with what the transaction has added or truncated.
pub(crate) fn rows_of(table: &Arc<Table>, catalog: &Catalog) -> Result<Source> {
    Ok(match catalog.uncommitted.get(&table.id) {
        Some(uncommitted) => {
            Arc::new(Expanded(with_uncommitted(table.id, stored(table), uncommitted)?))
        }
        None => stored(table),
    })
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
            let rows = rows_of(table, self.catalog)?;
            if name.schema() == Some(layout::RAW) || layout::is_as_stored(&table.spec) {
                return Ok(rows);
            }
            let shows_all = name.schema() == Some(layout::STORED);
            return Ok(Arc::new(Expanded(layout::projected(rows, &table.spec, shows_all)?)));
        }
        if let Some(view) = self.catalog.view(&relation) {
            let mut source = self.view(&view.select)?;
            if let Some((states, plan)) =
                self.catalog.states_of(view).zip(source.get_logical_plan())
            {
                source = Arc::new(Expanded(state_tables::marked(plan.into_owned(), states)?));
            }
            return self.marked_as_view(source, true);
        }
        if let Some(view) = self.catalog.plain_views.get(&relation) {
            let text = if view.is_materialized { Text::MaterializedView } else { Text::View };
            let select = present_text(view, self.catalog);
            let source = self.within(text, || self.plain_view(&relation, &select))?;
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
        let internal = [syntax::LABEL, syntax::LISTED_ROWS].into_iter().find(|it| *it == name);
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

#[derive(Clone)]
struct Stored {
    table: Arc<Table>,
    schema: SchemaRef,
    /// What this scan reads, in a query that has joins.
    size: InputSize,
}

impl TableSource for Stored {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// A view or a series, which DataFusion replaces by its plan.
struct Expanded(LogicalPlan);

impl TableSource for Expanded {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}

/// Plans operators and type names as ours.
#[derive(Debug)]
struct Postgres;

impl ExprPlanner for Postgres {
    fn plan_binary_op(
        &self,
        raw: RawBinaryExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        use ast::BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus, StringConcat};
        Ok(match raw.op {
            Plus | Minus | Multiply | Divide | Modulo | StringConcat => {
                PlannerResult::Planned(scalar::call(&raw.op.to_string(), vec![raw.left, raw.right]))
            }
            _ => PlannerResult::Original(raw),
        })
    }

    /// DataFusion would make another aggregate of a subscript of `array_agg`, with another meaning.
    fn plan_field_access(
        &self,
        raw: RawFieldAccessExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        Ok(match raw.field_access {
            GetFieldAccess::ListIndex { key } => PlannerResult::Planned(
                FUNCTIONS.scalars["array_element"].call(vec![raw.expr, *key]),
            ),
            _ => PlannerResult::Original(raw),
        })
    }

    fn plan_extract(&self, mut arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        arguments.reverse();
        Ok(PlannerResult::Planned(scalar::call("extract", arguments)))
    }
}

impl TypePlanner for Postgres {
    fn plan_type_field(&self, name: &ast::DataType) -> Result<Option<FieldRef>> {
        Ok(Some(Arc::new(Field::new("", types::named(name)?, true))))
    }
}
