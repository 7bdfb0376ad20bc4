//! The door to this crate.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::{
    logical_expr::{Expr, LogicalPlan},
    sql::sqlparser::ast,
};
use tallyfold_model::{Catalog, Result, Table, TemporarySchema, View};
use tallyfold_sandbox::Pool;

use crate::{
    Clock, FormerColumns, Fragment, Program, Query, SideStore, Statement, Subject, System,
    bindings,
    clock::Readings,
    ddl,
    declare::{self, rules::RecentPrograms},
    error::unsupported,
    error_of,
    names::Names,
    parameter_count, parameters, plain_view,
    sandboxed::{Sandboxed, SqlService},
    session::{self, Session},
    state_tables, syntax, ties,
    types::{holds, is_wall_clock},
    typing,
    view_zone::check_view_in_zone,
    wire, write,
};

/// Plans SQL on the calling thread, whatever that may cost. A node sends its clients' statements
/// through [`Self::sandboxed`] instead. What a planner needs is built when it is first needed.
pub struct Planner {
    memory_bytes: usize,
    spill_dir: Option<PathBuf>,
    session: OnceLock<Arc<Session>>,
    sandboxed: Arc<Sandboxed>,
    sides: Arc<SideStore>,
    pub(crate) checks: RecentPrograms,
    pub(crate) fills: RecentPrograms,
    /// The same fills, for rows on which some may fail.
    pub(crate) lenient_fills: RecentPrograms,
    pub(crate) trials: state_tables::CompiledTrials,
}

impl Default for Planner {
    fn default() -> Self {
        Self::new(1 << 30, None)
    }
}

impl Planner {
    /// The stack that planning may need. On a thread with less, each statement maps one of its own.
    /// Only the pages that are touched cost anything.
    pub const STACK_BYTES: usize = 64 << 20;

    /// Its queries may hold `memory_bytes` in [`Query::finish`]. Beyond that, sorts and aggregates
    /// spill into the folder if there is one, and otherwise the query fails. Its sandboxes are
    /// within this process, and so limit nothing.
    pub fn new(memory_bytes: usize, spill_dir: Option<PathBuf>) -> Self {
        let folder = spill_dir.clone();
        let pool = Pool::in_process(move || SqlService::new(memory_bytes, folder.clone()));
        Self {
            memory_bytes,
            spill_dir,
            session: OnceLock::new(),
            sandboxed: Sandboxed::new(pool),
            sides: Arc::default(),
            checks: RecentPrograms::default(),
            fills: RecentPrograms::default(),
            lenient_fills: RecentPrograms::default(),
            trials: Default::default(),
        }
    }

    /// A node's planner. The sandboxes of the pool run a [`SqlService`].
    pub fn with_sandboxes(pool: Arc<Pool>) -> Self {
        Self { sandboxed: Sandboxed::new(pool), ..Self::default() }
    }

    /// The way to plan and run a statement that may be greedy.
    pub fn sandboxed(&self) -> &Arc<Sandboxed> {
        &self.sandboxed
    }

    /// Where its programs find the small sides of joins.
    pub fn sides(&self) -> &Arc<SideStore> {
        &self.sides
    }

    /// A planner whose programs find only the sides that it is given, and which shares this one's sandboxes.
    pub fn with_own_sides(&self) -> Self {
        Self { sandboxed: self.sandboxed.clone(), ..Self::default() }
    }

    /// Plans one statement. A number of microseconds stands for that time in a session in UTC.
    pub fn plan(&self, sql: &str, catalog: &Catalog, clock: impl Into<Clock>) -> Result<Statement> {
        let clock = clock.into();
        guarded(sql, || match syntax::parse(sql) {
            Ok(statement) => self.statement(statement, catalog, clock),
            Err(error) => {
                let (kind, name) = syntax::parse_undrop(sql).ok_or(error)??;
                let is_table = kind == ast::ObjectType::Table;
                let is_dropped = |name: &str| match is_table {
                    true => catalog.dropped_table(name).is_some(),
                    false => catalog.dropped_states(name).is_some(),
                };
                let name = catalog
                    .resolve_target_among(&syntax::parts_of(&name), is_dropped)
                    .map_err(crate::error::carry)?;
                if is_table {
                    Ok(Statement::UndropTable(name))
                } else {
                    state_tables::undrop(name, catalog)
                }
            }
        })
    }

    pub(crate) fn check_syntax(&self, sql: &str) -> Result<()> {
        guarded(sql, || match syntax::parse(sql) {
            Ok(_) => Ok(()),
            Err(error) => syntax::parse_undrop(sql).ok_or(error)?.map(drop),
        })
    }

    /// Plans a query about data. Must be called within [`guarded`].
    pub(crate) fn select(
        &self,
        select: Box<ast::Query>,
        catalog: &Catalog,
        clock: Clock,
    ) -> datafusion::error::Result<Query> {
        syntax::check_units(&select)?;
        self.query(select, &Names::new(catalog, None, Some(clock)))
    }

    /// Whether a statement is for [`Self::plan`] or for [`Self::plan_system`].
    pub fn subject(&self, sql: &str) -> Result<Subject> {
        guarded(sql, || Subject::of(sql))
    }

    /// Plans a query about the system. It has no fragments.
    pub fn plan_system(
        &self,
        sql: &str,
        catalog: &Catalog,
        system: &System,
        clock: impl Into<Clock>,
    ) -> Result<Query> {
        let clock = clock.into();
        let names = Names::new(catalog, Some(system), Some(clock));
        guarded(sql, || {
            let select = syntax::parse_query(sql)?;
            let mut query = self.query(select.clone(), &names)?;
            let objects = crate::system::identities::json_columns(&select);
            for column in query
                .columns
                .iter_mut()
                .filter(|it| it.data_type == DataType::Utf8 && objects.contains(&it.name))
            {
                column.sql_type = crate::types::JSON;
            }
            match query.fragments.is_empty() {
                true => Ok(query),
                false => Err(unsupported("a query cannot read both a table and the system")),
            }
        })
    }

    /// The type of each `$n`, where its place in a query shows one.
    pub fn parameter_types(
        &self,
        sql: &str,
        catalog: &Catalog,
        clock: impl Into<Clock>,
    ) -> Result<Vec<Option<DataType>>> {
        let clock = clock.into();
        let mut types = vec![None; parameter_count(sql)?];
        // Whatever is wrong with the statement will be said when it is planned with values.
        for system in [None, Some(&System::default())] {
            let names = Names::new(catalog, system, Some(clock));
            let infer = || match syntax::parse(sql)? {
                it if write::is_write(&it) => {
                    write::infer_parameters(it, catalog, clock, &mut types)
                }
                mut other => {
                    if let ast::Statement::Query(query) = &mut other {
                        crate::system::take_signals(query)?;
                    }
                    let queries_of = |statement| match statement {
                        ast::Statement::Query(query) => Ok(vec![query]),
                        _ => Err(unsupported("only a query or a write has typed parameters")),
                    };
                    parameters::infer(other, queries_of, &names, &mut types)
                }
            };
            if guarded(sql, infer).is_ok() {
                break;
            }
        }
        Ok(types)
    }

    /// Whether a query, or the one in an `EXPLAIN`, meant something else under former names of columns.
    pub(crate) fn is_bound_anew(
        &self,
        sql: &str,
        catalog: &Catalog,
        former: &FormerColumns,
        clock: Clock,
    ) -> Result<bool> {
        guarded(sql, || {
            let statement = match syntax::parse(sql)? {
                ast::Statement::Explain { statement, .. } => *statement,
                other => other,
            };
            let ast::Statement::Query(query) = statement else { return Ok(false) };
            bindings::is_bound_anew(query, catalog, former, clock)
        })
    }

    /// A query as one plan over whole tables, typed but not cut, for an independent check to run.
    /// [`crate::table_of`] and [`crate::statistic_of`] say what its scans and aggregates stand for.
    pub fn whole_plan(
        &self,
        sql: &str,
        catalog: &Catalog,
        clock: impl Into<Clock>,
    ) -> Result<LogicalPlan> {
        let clock = clock.into();
        guarded(sql, || {
            state_tables::with_states(
                typed(syntax::parse_query(sql)?, catalog, Some(clock))?,
                catalog,
            )
        })
    }

    /// What each partition keeps ready for a view.
    pub fn view_fragment(
        &self,
        view: &View,
        table: &Table,
        states: Option<&Table>,
    ) -> Result<Fragment> {
        let catalog =
            Catalog { tables: [(table.id, Arc::new(table.clone()))].into(), ..Catalog::default() };
        guarded(&view.select, || {
            let query =
                state_tables::parse_view(&view.select, states.and_then(Table::state_source))?;
            ddl::view_fragment(typed(query, &catalog, None)?)
        })
    }

    /// What makes the rows of a view's state table out of those of its table.
    pub fn state_fragment(&self, states: &Table, table: &Table) -> Result<Fragment> {
        guarded("", || Ok(state_tables::Layout::of(states, table)?.fragment()))
    }

    /// The inverse of [`Fragment::encode`].
    pub fn decode(&self, bytes: &[u8], catalog: &Catalog) -> Result<Fragment> {
        wire::decode(bytes, catalog)
    }

    /// Makes some of a fragment's expressions ready to run on rows with this schema.
    pub fn compile(&self, exprs: &[Expr], schema: &SchemaRef) -> Result<Program> {
        Program::new(self, exprs, schema)
    }

    pub(crate) fn query(
        &self,
        select: Box<ast::Query>,
        names: &Names,
    ) -> datafusion::error::Result<Query> {
        let is_repeatable = ties::is_repeatable(&select);
        let plan = names.plan(select)?;
        typing::check_conversions(&plan)?;
        let readings = Readings::of(&plan, &names.evaluated.take(), names.clock)?;
        let (typed, sql_types) = typing::typed_with_kinds(plan, names.clock)?;
        let whole = names.catalog.behind_barrier();
        let mut query = Query::new(
            typed,
            whole.as_ref().unwrap_or(names.catalog),
            readings,
            is_repeatable,
            self.session().map_err(crate::error::carry)?,
        )?;
        for (column, sql_type) in query.columns.iter_mut().zip(sql_types) {
            if holds(&sql_type, is_wall_clock) {
                column.sql_type = crate::types::as_shown(&sql_type);
            }
        }
        query.relations = names.relations.take();
        query.has_only_lasting_views = !names.has_bare_table.get();
        Ok(query)
    }

    pub(crate) fn session(&self) -> Result<Arc<Session>> {
        if let Some(session) = self.session.get() {
            return Ok(session.clone());
        }
        let start = |spill_dir| session::start(self.memory_bytes, spill_dir).map(Arc::new);
        match start(self.spill_dir.clone()) {
            Ok(session) => Ok(self.session.get_or_init(|| session).clone()),
            // On a full disk, a query that need not spill must still be answered. The next tries again.
            Err(_) => start(None).map_err(error_of),
        }
    }

    fn statement(
        &self,
        mut statement: ast::Statement,
        catalog: &Catalog,
        clock: Clock,
    ) -> datafusion::error::Result<Statement> {
        if let ast::Statement::CreateView(create) = &mut statement {
            syntax::qualify(&mut create.query, catalog);
            match create.materialized {
                true => syntax::require_read_alike(&*create.query, clock.version)?,
                false => syntax::require_readable(&*create.query, clock.version)?,
            }
        }
        let query = |query| self.select(query, catalog, clock);
        Ok(match statement {
            it if write::is_write(&it) => write::plan(self, it, catalog, clock)?,
            ast::Statement::Query(select) => Statement::Query(query(select)?),
            ast::Statement::Explain { analyze, statement, options, format, .. } => {
                let ast::Statement::Query(select) = *statement else {
                    return Err(unsupported("\"EXPLAIN\" takes a query"));
                };
                if format.is_some() {
                    return Err(unsupported("EXPLAIN has no \"FORMAT\" but text"));
                }
                let analyze = syntax::analyzes(&options.unwrap_or_default())? || analyze;
                Statement::Explain { analyze, query: query(select)? }
            }
            ast::Statement::CreateView(create) if plain_view::is_plain(&create, catalog) => {
                plain_view::create(&create, catalog, clock)?
            }
            ast::Statement::CreateView(create) => {
                if create.or_replace || create.temporary || !create.columns.is_empty() {
                    return Err(unsupported(
                        "a materialized view is made by CREATE MATERIALIZED VIEW name [WITH (retention = ...)] AS SELECT ...",
                    ));
                }
                let (name, select) = (
                    ddl::name_to_create(&create.name, false, catalog)?,
                    syntax::sql_of(&create.query),
                );
                check_view_in_zone(&select, catalog, clock, true)?;
                let plan = Names::of_view(catalog, None).plan(syntax::parse_query(&select)?)?;
                typing::check_conversions(&plan)?;
                let fragment = ddl::view_fragment(typing::typed(plan, None)?)?;
                let table = fragment.table;
                fragment.require_known_to(clock.version).map_err(crate::error::carry)?;
                if [&name, &catalog.tables[&table].spec.name]
                    .iter()
                    .any(|it| TemporarySchema::of(it).is_some())
                {
                    return Err(unsupported(
                        "a materialized view cannot be temporary, or read a table that is",
                    ));
                }
                let alterations = catalog.tables[&table].history.alterations.len();
                let if_not_exists = create.if_not_exists;
                let plain =
                    Statement::CreateView { name, table, alterations, select, if_not_exists };
                state_tables::create(plain, &create.options, catalog)?
            }

            ast::Statement::Truncate(statement) => write::plan_truncate(&statement, catalog)?,
            other => declare::plan(self, other, catalog, clock)?,
        })
    }
}

/// The plan of a query that no search path applies to, such as that of a view.
pub(crate) fn typed(
    query: Box<ast::Query>,
    catalog: &Catalog,
    clock: Option<Clock>,
) -> datafusion::error::Result<LogicalPlan> {
    typing::typed(Names::of_view(catalog, clock).plan(query)?, clock)
}

/// Runs `plan` on a stack that is deep enough for any statement within the limits, and says where
/// in `sql` it failed.
pub(crate) fn guarded<T>(
    sql: &str,
    plan: impl FnOnce() -> datafusion::error::Result<T>,
) -> Result<T> {
    stacker::maybe_grow(Planner::STACK_BYTES, Planner::STACK_BYTES, plan)
        .map_err(|error| syntax::place(error_of(error), sql))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_was_full_is_not_remembered() {
        let blocker = std::env::temp_dir().join(format!("tallyfold-full-{}", std::process::id()));
        std::fs::write(&blocker, "").unwrap();
        let planner = Planner::new(1 << 20, Some(blocker.join("sorts")));
        let while_full = planner.session();
        std::fs::remove_file(&blocker).unwrap();
        let afterwards = planner.session();
        let can_spill = std::fs::remove_dir_all(&blocker).is_ok();
        assert!(while_full.is_ok() && afterwards.is_ok() && can_spill);
    }
}
