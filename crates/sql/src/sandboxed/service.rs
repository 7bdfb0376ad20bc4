//! The sandbox's side: it answers the node's requests with an ordinary [`Planner`].

use std::{
    any::Any,
    collections::VecDeque,
    hash::{DefaultHasher, Hash, Hasher},
    panic::AssertUnwindSafe,
    path::PathBuf,
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::{DataType, Field, Schema},
};
use bytes::Bytes;
use datafusion::common::DFSchema;
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use tallyfold_model::{Catalog, Code, Error, Misfit, Result};
use tallyfold_sandbox::Service;

use super::{
    MOST_CATALOGS,
    cursor::Cursor,
    messages::{
        Explanation, NamesRead, Piece, PlanMetadata, PlanRef, RegroupingMetadata, Reply, Request,
        SideMetadata, Source, Supplied, read_batch, read_rows, write_batch, write_rows,
    },
};
use crate::{
    Clock, Fragment, JoinInput, Planner, Query, Statement, Weight, error_of,
    lookup::stages::SideFacts, program::Compiled, stream, template::Templates, wire,
};

/// So many plans wait for their fragments, or for their next run. Older ones are forgotten, and made again if need be.
const MOST_KEPT: usize = 256;

/// What runs in a node's sandboxes.
pub struct SqlService {
    planner: Planner,
    /// The most recently sent first. All have the same version.
    catalogs: VecDeque<KnownCatalog>,
    /// The most recently used first.
    kept: VecDeque<Arc<Plan>>,
    cursor: Option<Cursor>,
    /// The expressions that it last evaluated, since a scan sends the same with every batch.
    compiled: Option<(Bytes, Arc<Schema>, Compiled)>,
}

struct KnownCatalog {
    number: u64,
    catalog: Arc<Catalog>,
    templates: Templates,
}

struct Plan {
    number: u64,
    catalog: Arc<Catalog>,
    query: Query,
    stages: Vec<Query>,
    fingerprint: u64,
    may_run_again: bool,
}

/// A reply, and the rows that are attached to it.
type Answer = (Reply, Vec<u8>);

impl Service for SqlService {
    fn handle(&mut self, request: Bytes) -> BoxFuture<'_, Bytes> {
        let answering = AssertUnwindSafe(self.answer(request)).catch_unwind();
        answering.map(|it| Reply::encode(it.unwrap_or_else(|panic| Err(of_panic(&*panic))))).boxed()
    }
}

impl SqlService {
    /// The arguments are those of [`Planner::new`].
    pub fn new(memory_bytes: usize, spill_dir: Option<PathBuf>) -> Self {
        Self {
            planner: Planner::new(memory_bytes, spill_dir),
            catalogs: VecDeque::new(),
            kept: VecDeque::new(),
            cursor: None,
            compiled: None,
        }
    }

    async fn answer(&mut self, request: Bytes) -> Result<Answer> {
        let request = Request::decode(&request)?;
        // Any request but `Resume` shows that the node has lost interest in the last answer.
        let cursor = self.cursor.take().filter(|_| matches!(request, Request::Resume(_)));
        let reply = match request {
            Request::Catalog { number, mut catalog, concealed, user } => {
                let sent = Arc::make_mut(&mut catalog);
                (sent.concealed, sent.user) = (concealed, user);
                self.catalogs.retain(|known| {
                    known.catalog.version == catalog.version && known.catalog.uncommitted.is_empty()
                });
                self.catalogs.truncate(MOST_CATALOGS - 1);
                let templates = Templates::default();
                self.catalogs.push_front(KnownCatalog { number, catalog, templates });
                Reply::Done
            }
            Request::Subject(sql) => Reply::Subject(self.planner.subject(&sql)?),
            Request::CheckSyntax(sql) => self.planner.check_syntax(&sql).map(|()| Reply::Done)?,
            Request::ParameterTypes { sql, catalog, clock } => match self.catalog(catalog) {
                Some(catalog) => return self.parameter_types(&sql, &catalog, clock),
                None => Reply::NeedsCatalog,
            },
            Request::Plan(source) => match self.catalog(source.catalog) {
                Some(catalog) => return self.metadata(&source, catalog),
                None => Reply::NeedsCatalog,
            },
            Request::IsBoundAnew(source, former) => match self.catalog(source.catalog) {
                Some(catalog) => {
                    let Source { sql, clock, .. } = &*source;
                    let is_anew = self.planner.is_bound_anew(sql, &catalog, &former, *clock);
                    Reply::IsBoundAnew(is_anew?)
                }
                None => Reply::NeedsCatalog,
            },
            Request::PlaceJoins { plan, source, explains } => match self.recall(&plan)? {
                Some(plan) => {
                    let plan = Plan::new(&source, plan.catalog.clone(), plan.query.clone())?;
                    return self.explain(plan, explains.then_some(false));
                }
                None => Reply::NeedsCatalog,
            },
            Request::Fragments { plan, supplied } => match self.recall(&plan)? {
                Some(plan) => Reply::Fragments(plan.fragments_after(supplied)?),
                None => Reply::NeedsCatalog,
            },
            Request::Finish { plan, stage, is_regrouped, inputs } => match self.recall(&plan)? {
                Some(plan) => return self.finish(&plan, stage, is_regrouped, inputs).await,
                None => Reply::NeedsCatalog,
            },
            Request::Window { pass, input } => return self.run_pass(&pass, input).await,
            Request::Resume(piece) => {
                return self.advance(cursor.ok_or_else(Error::met_a_bug)?, piece).await;
            }
            Request::Evaluate { exprs, rows, misfit } => {
                return self.evaluate(exprs, &read_batch(rows)?, misfit);
            }
        };
        Ok((reply, Vec::new()))
    }

    fn catalog(&self, wanted: u64) -> Option<Arc<Catalog>> {
        self.catalogs.iter().find(|known| known.number == wanted).map(|known| known.catalog.clone())
    }

    fn parameter_types(&self, sql: &str, catalog: &Catalog, clock: Clock) -> Result<Answer> {
        let types = self.planner.parameter_types(sql, catalog, clock)?;
        let are_known = types.iter().map(Option::is_some).collect();
        let schema = nameless(types.into_iter().map(|given| given.unwrap_or(DataType::Null)));
        Ok((Reply::ParameterTypes { are_known }, write_rows(&schema, &[])?))
    }

    /// `catalog` must be the one that the source names.
    fn statement(&mut self, source: &Source, catalog: &Catalog) -> Result<Statement> {
        let Source { sql, system, clock, may_cache, .. } = source;
        if let Some(system) = system {
            let query = self.planner.plan_system(sql, catalog, &system.read()?, *clock)?;
            return Ok(Statement::Query(query));
        }
        if *may_cache
            && let Some(known) = self.catalogs.iter_mut().find(|it| it.number == source.catalog)
            && let Some(query) = known.templates.plan(&self.planner, sql, catalog, *clock)
        {
            return Ok(Statement::Query(query));
        }
        self.planner.plan(sql, catalog, *clock)
    }

    fn metadata(&mut self, source: &Source, catalog: Arc<Catalog>) -> Result<Answer> {
        let (query, analyze) = match self.statement(source, &catalog)? {
            Statement::Query(query) => (query, None),
            Statement::Explain { analyze, query } => (query, Some(analyze)),
            Statement::Write(mut write) => {
                let mut parts = Vec::new();
                for (nth, part) in write.parts.iter_mut().enumerate() {
                    let Some(select) = &mut part.values.select else { continue };
                    let Some(query) = select.query.take() else { continue };
                    let plan =
                        Plan::new(&source.of_part(nth, &select.sql), catalog.clone(), *query)?;
                    parts.push((nth, self.describe(plan)?));
                }
                return Ok((Reply::Change(Statement::Write(write), parts), Vec::new()));
            }
            change => return Ok((Reply::Change(change, Vec::new()), Vec::new())),
        };
        self.explain(Plan::new(source, catalog, query)?, analyze)
    }

    fn explain(&mut self, plan: Arc<Plan>, analyze: Option<bool>) -> Result<Answer> {
        let explanation = analyze.map(|analyze| plan.explanation(analyze));
        Ok((Reply::Query(self.describe(plan)?, explanation), Vec::new()))
    }

    /// The metadata of a plan, which is kept if the node will come back for it.
    fn describe(&mut self, plan: Arc<Plan>) -> Result<PlanMetadata> {
        let side = |stage: &Query| -> Result<_> {
            let Some(role) = stage.side else { return Ok(None) };
            let metadata = SideMetadata {
                keys: role.keys,
                stored_columns: stage.stored_columns(),
                digest_of_steps: stage.digest_of_steps(),
            };
            Ok(Some((metadata, write_rows(&stage.schema(), &[])?.into())))
        };
        let input = |JoinInput { count, row_bytes }: &JoinInput| {
            Ok((count.encode(&plan.catalog.tables[&count.table])?, *row_bytes))
        };
        let later_fragments = plan.stages[1..].iter().flat_map(|stage| &stage.fragments);
        let own_tables = |stage: &Query| Ok(stage.own_inputs()?.iter().map(|it| it.0).collect());
        let own_inputs = plan.stages.iter().filter(|_| !plan.catalog.uncommitted.is_empty());
        let columns = &plan.query.columns;
        let sql_types = columns.iter().any(|it| it.sql_type != it.data_type).then(|| {
            write_rows(&nameless(columns.iter().map(|it| it.sql_type.clone())), &[])
                .map(Bytes::from)
        });
        let metadata = PlanMetadata {
            sql_types: sql_types.transpose()?,
            fingerprint: plan.fingerprint,
            schema: write_rows(&plan.query.schema(), &[])?.into(),
            bounds: plan.query.columns.iter().map(|column| column.bound).collect(),
            caveats: plan.query.caveats.clone(),
            absence: plan.query.absence.clone(),
            names: plan.names(),
            prerequisites: plan.stages.len() - 1,
            fragments: plan.encoded(&plan.stages[0].fragments)?,
            later_tables: later_fragments.map(|fragment| fragment.table).collect(),
            regroupings: plan.regroupings()?,
            own_inputs: own_inputs.map(own_tables).collect::<Result<_>>()?,
            sides: plan.stages.iter().map(side).collect::<Result<_>>()?,
            join_inputs: plan.query.joins.inputs.iter().map(input).collect::<Result<_>>()?,
            join_steps: plan.query.joins.steps.clone(),
            readings: plan.query.readings.encode()?,
            stand_ins: plan.query.stand_ins(),
            pipeline: plan.query.pipeline(),
            parameters: plan.query.parameters.clone(),
        };
        // The node is unlikely to come back for a plan that it can finish by itself.
        if metadata.pipeline.is_none()
            || metadata.prerequisites > 0
            || !metadata.join_inputs.is_empty()
        {
            self.keep(plan);
        }
        Ok(metadata)
    }

    fn keep(&mut self, plan: Arc<Plan>) -> Arc<Plan> {
        self.kept.truncate(MOST_KEPT - 1);
        self.kept.push_front_mut(plan).clone()
    }

    /// The plan, which is made again unless it has been kept. `None` if that needs its catalog.
    fn recall(&mut self, PlanRef { source, fingerprint }: &PlanRef) -> Result<Option<Arc<Plan>>> {
        let known = self.kept.iter().position(|plan| plan.number == source.number);
        if let Some(plan) = known.and_then(|at| self.kept.remove(at)) {
            return Ok(Some(self.keep(plan)));
        }
        let Some(catalog) = self.catalog(source.catalog) else { return Ok(None) };
        let plan = match self.statement(source, &catalog)? {
            Statement::Query(query) | Statement::Explain { query, .. } => {
                Some(self.keep(Plan::new(source, catalog, query)?))
            }
            _ => None,
        };
        plan.filter(|plan| plan.fingerprint == *fingerprint).ok_or_else(Error::met_a_bug).map(Some)
    }

    async fn finish(
        &mut self,
        plan: &Plan,
        stage: usize,
        is_regrouped: bool,
        inputs: Vec<Piece>,
    ) -> Result<Answer> {
        if stage + 1 == plan.stages.len() && !plan.may_run_again {
            self.kept.retain(|kept| kept.number != plan.number);
        }
        let query = &plan.stages[stage];
        let regrouped = if is_regrouped { query.regrouped(&plan.catalog)? } else { None };
        let query = regrouped.as_ref().map_or(query, |(_, rest)| rest);
        let inputs =
            query.fragments.iter().zip(inputs).enumerate().map(|(at, (fragment, first))| {
                Ok(match &regrouped {
                    Some((cut, _)) if cut.fragment == at => (cut.rows.clone(), first),
                    _ => (fragment.output_schema(&plan.catalog.tables[&fragment.table])?, first),
                })
            });
        let own = query.own_inputs()?.into_iter().map(|(_, schema)| Ok((schema, Piece::default())));
        let cursor =
            Cursor::open(inputs.chain(own).collect::<Result<_>>()?, |it| query.finish(it)).await?;
        self.advance(cursor, None).await
    }

    async fn run_pass(&mut self, pass: &[u8], input: Bytes) -> Result<Answer> {
        let (input, _) = read_rows(input)?;
        let pass = stream::wire::decode_pass(pass, &input)?;
        let session = self.planner.session()?;
        let run = |mut inputs: Vec<_>| stream::evaluate::run(&session, &pass, inputs.remove(0));
        let inputs = vec![(input, Piece::default())];
        let cursor = Cursor::open(inputs, |inputs| run(inputs).map_err(error_of)).await?;
        self.advance(cursor, None).await
    }

    async fn advance(&mut self, mut cursor: Cursor, piece: Option<Piece>) -> Result<Answer> {
        let (rows, next) = cursor.advance(piece).await;
        let rows = write_rows(&cursor.schema(), &rows)?;
        self.cursor = next.goes_on().then_some(cursor);
        Ok((Reply::Rows(next), rows))
    }

    fn evaluate(&mut self, exprs: Bytes, rows: &RecordBatch, misfit: Misfit) -> Result<Answer> {
        let schema = rows.schema();
        let compiled = match self.compiled.take() {
            Some((last, last_schema, compiled)) if last == exprs && last_schema == schema => {
                compiled
            }
            _ => Compiled::new(
                &wire::decode_expressions(&exprs, schema.clone())?,
                &DFSchema::try_from(schema.clone()).map_err(error_of)?,
            )?,
        };
        let results = batch_of(compiled.evaluate_with(rows, misfit)?, rows.num_rows())?;
        self.compiled = Some((exprs, schema, compiled));
        Ok((Reply::Done, write_batch(&results)?))
    }
}

impl Plan {
    fn new(source: &Source, catalog: Arc<Catalog>, query: Query) -> Result<Arc<Self>> {
        let query = match &source.joins {
            Some(statistics) => query.with_statistics(statistics)?,
            None => query,
        };
        let stages = query.clone().stages();
        let fragments = || stages.iter().flat_map(|stage| &stage.fragments);
        Weight::of(fragments()).check()?;
        Weight::of(query.joins.inputs.iter().map(|input| &input.count)).check()?;
        let mut hasher = DefaultHasher::new();
        fragments().for_each(|fragment| fragment.hash(&mut hasher));
        let fingerprint = hasher.finish();
        let may_run_again = source.may_cache && fragments().next().is_some();
        let number = source.number;
        Ok(Arc::new(Self { number, catalog, query, stages, fingerprint, may_run_again }))
    }

    fn regroupings(&self) -> Result<Vec<RegroupingMetadata>> {
        let mut all = Vec::new();
        for (stage, query) in self.stages.iter().enumerate() {
            if let Some((cut, rest)) = query.regrouped(&self.catalog)? {
                let (fragment, encoded) = (cut.fragment, cut.regrouping.encode(&cut.groups)?);
                all.push(RegroupingMetadata {
                    stage,
                    fragment,
                    encoded,
                    stand_ins: rest.stand_ins(),
                });
            }
        }
        Ok(all)
    }

    fn names(&self) -> NamesRead {
        let fragments = self.stages.iter().flat_map(|stage| &stage.fragments);
        let columns = fragments.flat_map(|fragment| {
            let columns = fragment.expressions().flat_map(|expr| expr.column_refs());
            columns.map(|column| (fragment.table, column.name.clone()))
        });
        let relations = self.query.relations.clone();
        let whole = self.catalog.behind_barrier();
        let catalog = whole.as_ref().unwrap_or(&self.catalog);
        let tables = relations.iter().filter_map(|name| Some(catalog.table(name).ok()?.id));
        NamesRead {
            tables: tables.collect(),
            relations,
            columns: columns.collect(),
            has_only_lasting_views: self.query.has_only_lasting_views,
        }
    }

    fn encoded(&self, fragments: &[Fragment]) -> Result<Vec<Bytes>> {
        fragments.iter().map(|it| it.encode(&self.catalog.tables[&it.table])).collect()
    }

    fn fragments_after(&self, supplied: Vec<Supplied>) -> Result<Vec<Bytes>> {
        let mut query = self.query.clone();
        for result in supplied {
            query.take_prerequisite();
            match result {
                Supplied::Rows(rows) => query.supply(&read_rows(rows)?.1)?,
                Supplied::Side { version, has_duplicates, has_null_key, few_keys } => {
                    let few_keys =
                        few_keys.map(read_batch).transpose()?.map(|it| it.column(0).clone());
                    query.supply_side(&SideFacts {
                        version,
                        has_duplicates,
                        has_null_key,
                        few_keys,
                    })?;
                }
            }
        }
        let fragments = query.take_prerequisite().unwrap_or(query).fragments;
        Weight::of(&fragments).check()?;
        self.encoded(&fragments)
    }

    fn explanation(&self, analyze: bool) -> Explanation {
        let fragments = self.stages.iter().flat_map(|stage| &stage.fragments).map(|fragment| {
            let encoded = fragment.encode(&self.catalog.tables[&fragment.table]).ok();
            (fragment.table, fragment.to_string(), encoded)
        });
        Explanation { analyze, fragments: fragments.collect(), steps: self.query.steps() }
    }
}

/// Arrow panics when a column would pass 2 GiB, often before it has asked for any memory.
fn of_panic(panic: &(dyn Any + Send)) -> Error {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    let message = formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
    match message.contains("offset overflow") || message.contains("capacity overflow") {
        true => Error::new(Code::TooLarge, "the values of one column are too large together"),
        false => Error::met_a_bug(),
    }
}

fn nameless(types: impl Iterator<Item = DataType>) -> Schema {
    Schema::new(Vec::from_iter(types.map(|data_type| Field::new("", data_type, true))))
}

fn batch_of(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let schema = nameless(columns.iter().map(|column| column.data_type().clone()));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema.into(), columns, &options)
        .map_err(|error| error_of(error.into()))
}
