//! Planning, finishing and evaluating in a [sandbox](tallyfold_sandbox).
//!
//! [`Sandboxed`] and [`PlannedQuery`] are the node's side, [`SqlService`] is the sandbox's, and
//! `messages` is what passes between them.
//!
//! A query holds no sandbox while the workers fold its fragments, so hundreds can wait on a few
//! processes. The sandbox that planned it keeps the plan, and is asked first to finish it. Any other
//! can do so too, since every request says how to make the plan again.

mod cursor;
mod messages;
mod pass;
mod query;
mod rows;
mod service;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::DataType,
};
use bytes::Bytes;
use parking_lot::Mutex;
use tallyfold_model::{Catalog, Code, Error, Result, Table, ViewChange};
use tallyfold_sandbox::{Pool, Reservation, Sandbox, Usage};
use tokio::runtime::Handle;

use self::messages::{Reply, Request, Source, SystemRows};
pub(crate) use self::messages::{read_batch, write_batch};
pub use self::{
    messages::{Explanation, NamesRead, SideMetadata},
    pass::SandboxedPass,
    query::{OwnRowSource, PlannedQuery},
    rows::rows_within,
    service::SqlService,
};
use crate::{Clock, Statement, Subject, System, Weight, error_of, quoted_name, syntax};

/// Every node plans a view for itself, outside any sandbox. So planning one must be about this cheap.
const VIEW_USAGE: Usage = Usage { grown_bytes: 8 << 20, cpu_time: Duration::from_millis(100) };
/// As its table gains columns, it may come to take so many times that.
const VIEW_GROWTH: u32 = 5;
/// A restore makes such a view again, on a machine that may be so many times slower.
const RESTORE_SLACK: u32 = 4;

/// Tokens that are limited to different tables see different catalogs. So many are kept at once.
const MOST_CATALOGS: usize = 16;

/// A node's way to have statements planned and run by its sandboxes. Dropping any of the futures
/// or streams that come from here ends their work.
pub struct Sandboxed {
    pool: Arc<Pool>,
    /// The runtime that drives the sandboxes, if they are processes.
    runtime: Option<Handle>,
    /// Those of the last statements. A sandbox is sent one only if it lacks that number.
    catalogs: Mutex<VecDeque<NumberedCatalog>>,
    numbers: AtomicU64,
}

#[derive(Clone)]
struct NumberedCatalog {
    number: u64,
    catalog: Arc<Catalog>,
}

/// A statement that a sandbox has planned.
pub enum Planned {
    /// A query.
    Query(PlannedQuery),
    /// `EXPLAIN`.
    Explain(PlannedQuery, Explanation),
    /// Any statement other than those two.
    Change(Statement),
}

impl Sandboxed {
    pub(crate) fn new(pool: Arc<Pool>) -> Arc<Self> {
        let runtime = pool.isolates().then(Handle::current);
        Arc::new(Self { pool, runtime, catalogs: Mutex::default(), numbers: AtomicU64::new(0) })
    }

    pub(crate) fn runtime(&self) -> Option<&Handle> {
        self.runtime.as_ref()
    }

    /// As [`crate::Planner::plan`]. If it `may_cache`, it starts from what was planned before.
    pub async fn plan(
        self: &Arc<Self>,
        sql: &str,
        catalog: &Arc<Catalog>,
        clock: impl Into<Clock>,
        may_cache: bool,
    ) -> Result<Planned> {
        let clock = clock.into();
        self.plan_with(sql, catalog, None, clock, may_cache).await
    }

    /// As [`crate::Planner::plan_system`].
    pub async fn plan_system(
        self: &Arc<Self>,
        sql: &str,
        catalog: &Arc<Catalog>,
        system: &System,
        clock: impl Into<Clock>,
    ) -> Result<PlannedQuery> {
        let clock = clock.into();
        match self.plan_with(sql, catalog, Some(system), clock, false).await? {
            Planned::Query(query) => Ok(query),
            _ => Err(Error::met_a_bug()),
        }
    }

    async fn plan_with(
        self: &Arc<Self>,
        sql: &str,
        catalog: &Arc<Catalog>,
        system: Option<&System>,
        clock: Clock,
        may_cache: bool,
    ) -> Result<Planned> {
        syntax::check_text(sql).map_err(error_of)?;
        let catalog = self.numbered(catalog);
        let source = Arc::new(Source {
            number: self.numbers.fetch_add(1, Relaxed),
            sql: sql.into(),
            catalog: catalog.number,
            system: system.map(SystemRows::of).transpose()?,
            clock,
            may_cache,
            joins: None,
        });
        let mut sandbox = self.pool.lease(None).await?;
        let (reply, usage) =
            measured_call(&mut sandbox, &Request::Plan(source.clone()), &catalog).await?;
        match reply {
            (Reply::Change(mut statement, parts), _) => {
                let is_planned_by_nodes = match &statement {
                    Statement::CreateTable { spec, .. } => !spec.declared.checks.is_empty(),
                    Statement::AlterTable { id, spec, .. } => {
                        spec.declared.checks.keys().any(|it| {
                            !catalog.catalog.tables[id].spec.declared.checks.contains_key(it)
                        })
                    }
                    Statement::ChangeView(change) => matches!(**change, ViewChange::Create { .. }),
                    other => matches!(other, Statement::CreateView { .. }),
                };
                // A table's conditions are planned several times over, and so are its views.
                let times = match statement {
                    Statement::CreateView { .. } if catalog.catalog.has_restore_marker() => {
                        VIEW_GROWTH * RESTORE_SLACK
                    }
                    Statement::CreateView { .. } => 1,
                    _ => VIEW_GROWTH,
                };
                if is_planned_by_nodes && is_over(usage, times) {
                    return Err(Error::new(
                        Code::TooLarge,
                        "the view or CHECK takes too much time or memory to plan",
                    ));
                }
                let slot = sandbox.slot();
                drop(sandbox);
                for (nth, metadata) in parts {
                    if let Statement::Write(write) = &mut statement
                        && let Some(select) = &mut write.parts[nth].values.select
                    {
                        let source = source.of_part(nth, &select.sql).into();
                        let plan = PlannedQuery::new(
                            self.clone(),
                            source,
                            catalog.clone(),
                            slot,
                            metadata,
                        );
                        select.plan = Some(plan.await?.into());
                    }
                }
                self.check_views(&statement, &catalog.catalog).await?;
                Ok(Planned::Change(statement))
            }
            (Reply::Query(metadata, explanation), _) => {
                let slot = sandbox.slot();
                drop(sandbox);
                let query =
                    PlannedQuery::new(self.clone(), source, catalog, slot, metadata).await?;
                Ok(match explanation {
                    Some(explanation) => Planned::Explain(query, explanation),
                    None => Planned::Query(query),
                })
            }
            _ => Err(Error::met_a_bug()),
        }
    }

    /// Fails if a statement alters a table so that one of its views becomes costly to plan.
    async fn check_views(&self, statement: &Statement, before: &Catalog) -> Result<()> {
        let Statement::AlterTable { id, spec, views, .. } = statement else { return Ok(()) };
        let table = &before.tables[id];
        // A view that is costly already must not keep its table's retention from being changed.
        if views.is_empty() || spec.columns == table.spec.columns {
            return Ok(());
        }
        let tables = [(*id, Arc::new(Table { spec: spec.clone(), ..Table::clone(table) }))].into();
        let altered = Catalog { version: before.version, tables, ..Catalog::default() };
        let catalog = self.numbered(&Arc::new(altered));
        for (name, _, select) in views.iter().filter(|(name, ..)| before.view(name).is_some()) {
            let source = Source {
                number: self.numbers.fetch_add(1, Relaxed),
                sql: format!(
                    "CREATE MATERIALIZED VIEW {} AS {select}",
                    quoted_name(before.split(name).1)
                ),
                catalog: catalog.number,
                system: None,
                clock: 0.into(),
                may_cache: false,
                joins: None,
            };
            let mut sandbox = self.pool.lease(None).await?;
            let (_, usage) =
                measured_call(&mut sandbox, &Request::Plan(Arc::new(source)), &catalog).await?;
            if is_over(usage, VIEW_GROWTH) {
                let message = format!(
                    "the view {name:?} would take too much time or memory to plan; drop it first"
                );
                return Err(Error::new(Code::TooLarge, message));
            }
        }
        Ok(())
    }

    /// As [`crate::Planner::subject`].
    pub async fn subject(&self, sql: &str) -> Result<Subject> {
        syntax::check_text(sql).map_err(error_of)?;
        match call(&mut self.pool.lease(None).await?, &Request::Subject(sql.into())).await? {
            (Reply::Subject(subject), _) => Ok(subject),
            _ => Err(Error::met_a_bug()),
        }
    }

    /// Fails if a statement cannot be parsed. It looks up no name.
    pub async fn check_syntax(&self, sql: &str) -> Result<()> {
        call(&mut self.pool.lease(None).await?, &Request::CheckSyntax(sql.into())).await.map(drop)
    }

    /// As [`crate::Planner::parameter_types`].
    pub async fn parameter_types(
        &self,
        sql: &str,
        catalog: &Arc<Catalog>,
        clock: impl Into<Clock>,
    ) -> Result<Vec<Option<DataType>>> {
        let clock = clock.into();
        let catalog = self.numbered(catalog);
        let request = Request::ParameterTypes { sql: sql.into(), catalog: catalog.number, clock };
        match call_with(&mut self.pool.lease(None).await?, &request, &catalog).await? {
            (Reply::ParameterTypes { are_known }, schema) => {
                let (schema, _) = messages::read_rows(schema)?;
                let types = schema.fields().iter().map(|field| field.data_type().clone());
                Ok(types
                    .zip(are_known)
                    .map(|(given, is_known)| is_known.then_some(given))
                    .collect())
            }
            _ => Err(Error::met_a_bug()),
        }
    }

    /// Sets memory aside for compiling fragments outside a sandbox, if they are heavy. It comes out of
    /// the same budget, so this fails if they would be the greediest work on a full node.
    pub async fn reserve(&self, weight: Weight) -> Result<Option<Reservation>> {
        if weight.is_heavy() { self.pool.reserve(weight.compiled_bytes()).await } else { Ok(None) }
    }

    /// Sets memory aside, out of the same budget, for rows that the node collects.
    pub async fn reserve_bytes(&self, bytes: usize) -> Result<Option<Reservation>> {
        self.pool.reserve(bytes).await
    }

    /// A column for each of the encoded expressions.
    pub(crate) async fn evaluate(
        &self,
        exprs: Bytes,
        rows: &RecordBatch,
        misfit: tallyfold_model::Misfit,
    ) -> Result<Vec<ArrayRef>> {
        let mut sandbox = self.pool.lease(None).await?;
        let request =
            Request::Evaluate { exprs, rows: messages::write_batch(rows)?.into(), misfit };
        let (_, results) = call(&mut sandbox, &request).await?;
        Ok(messages::read_batch(results)?.columns().to_vec())
    }

    fn numbered(&self, catalog: &Arc<Catalog>) -> NumberedCatalog {
        let mut catalogs = self.catalogs.lock();
        if let Some(known) = catalogs.iter().find(|known| known.catalog == *catalog) {
            return known.clone();
        }
        let number = self.numbers.fetch_add(1, Relaxed);
        // One with a transaction's rows serves one statement, and must not push the lasting ones out.
        if !catalog.uncommitted.is_empty() {
            return NumberedCatalog { number, catalog: catalog.clone() };
        }
        catalogs.truncate(MOST_CATALOGS - 1);
        catalogs.push_front_mut(NumberedCatalog { number, catalog: catalog.clone() }).clone()
    }
}

/// Gives the reply and the rows that are attached to it.
async fn call(sandbox: &mut Sandbox, request: &Request) -> Result<(Reply, Bytes)> {
    Reply::decode(sandbox.call(request.encode(), request.copies_of_reply()).await?)
}

/// The same for a request that may need a catalog.
async fn call_with(
    sandbox: &mut Sandbox,
    request: &Request,
    catalog: &NumberedCatalog,
) -> Result<(Reply, Bytes)> {
    Ok(measured_call(sandbox, request, catalog).await?.0)
}

/// The same, with what the request has used apart from the catalog.
async fn measured_call(
    sandbox: &mut Sandbox,
    request: &Request,
    NumberedCatalog { number, catalog }: &NumberedCatalog,
) -> Result<((Reply, Bytes), Usage)> {
    let (mut before, mut reply) = (Usage::default(), call(sandbox, request).await?);
    if let (Reply::NeedsCatalog, _) = reply {
        let (concealed, user) = (catalog.concealed.clone(), catalog.user.clone());
        let sent = Request::Catalog { number: *number, catalog: catalog.clone(), concealed, user };
        call(sandbox, &sent).await?;
        before = sandbox.usage();
        reply = call(sandbox, request).await?;
    }
    let Usage { grown_bytes, cpu_time } = sandbox.usage();
    let usage = Usage {
        grown_bytes: grown_bytes.saturating_sub(before.grown_bytes),
        cpu_time: cpu_time.saturating_sub(before.cpu_time),
    };
    Ok((reply, usage))
}

/// Whether planning a view has taken more than so many times what it should.
fn is_over(usage: Usage, times: u32) -> bool {
    usage.grown_bytes > VIEW_USAGE.grown_bytes * times as usize
        || usage.cpu_time > VIEW_USAGE.cpu_time * times
}
