//! The node's handle on a query whose plan is in a sandbox.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tallyfold_host::aside;
use tallyfold_model::{ColumnType, Error, Result, Table, TableId};
use tallyfold_sandbox::{Sandbox, Slot};

use super::{
    NumberedCatalog, Sandboxed, call_with,
    messages::{
        Explanation, NamesRead, PlanMetadata, PlanRef, RegroupingMetadata, Reply, Request,
        SideMetadata, Source, Supplied, read_rows, write_batch, write_rows,
    },
    rows::{Input, Rows, is_in_memory, rows_of, rows_within},
};
use crate::{
    Absence, Caveat, Clock, FormerColumns, Fragment, JoinInput, JoinStatistics, OutputColumn,
    SideVersion, SmallSide, StandIns, Weight,
    clock::{Readings, Validity},
    error_of,
    parameterized::{Parameter, bind},
    pipeline::{Picks, Pipeline},
    session::BATCH_ROWS,
    size::total_bytes,
    text::{STATEMENT_TIME, mentions},
    weight, wire,
};

/// A small side with no more keys than this is also written into the filter as a list.
const MOST_LISTED_KEYS: usize = 100;
const MOST_LISTED_BYTES: usize = 4 << 10;
/// Smaller pieces of a pipeline would cost more than the way through a sandbox.
const FEWEST_ROWS_A_PIECE: usize = 256;
/// A join whose small side has duplicates goes through two plans each time that it runs.
const PLACEMENTS_KEPT: usize = 2;

/// Gives the rows that a transaction has added to a table.
pub type OwnRowSource = Arc<dyn Fn(&Arc<Table>) -> Rows + Send + Sync>;

/// A query, at one of its stages. The stages are its prerequisites, as in
/// `WHERE ts = (SELECT max(ts) FROM t)`, and last the query itself.
#[derive(Clone)]
pub struct PlannedQuery {
    /// The columns of the answer.
    pub columns: Vec<OutputColumn>,
    /// What every answer must say of its rows.
    pub caveats: Vec<Caveat>,
    /// What a partial one may have to say besides.
    pub absence: Absence,
    /// The names that it has looked up.
    pub names: Arc<NamesRead>,
    /// What this stage asks of the tables. All stages must read the same snapshot.
    pub fragments: Vec<Fragment>,
    sandboxed: Arc<Sandboxed>,
    plan: PlanRef,
    catalog: NumberedCatalog,
    /// Where the plan was made.
    slot: Slot,
    prerequisites: usize,
    later_tables: BTreeSet<TableId>,
    /// As in [`PlanMetadata`].
    own_inputs: Vec<Vec<TableId>>,
    own_rows: Option<OwnRowSource>,
    validity: Arc<Validity>,
    /// What follows the last stage's fragment, if that needs no sandbox.
    pipeline: Option<Arc<Pipeline>>,
    stand_ins: Option<Arc<StandIns>>,
    /// As in [`PlanMetadata`].
    regroupings: Arc<[RegroupingMetadata]>,
    /// Whether this stage is to be finished from regrouped rows.
    is_regrouped: bool,
    parameters: Arc<[Parameter]>,
    schema: SchemaRef,
    /// The results of the stages so far.
    supplied: Vec<Supplied>,
    /// Only if the query joins a table's rows.
    joins: Option<Arc<Joins>>,
}

/// What all the copies of a query with joins share.
struct Joins {
    inputs: Vec<JoinInput>,
    steps: Vec<String>,
    /// For each stage that is a small side, its metadata and its columns.
    sides: Vec<Option<(SideMetadata, SchemaRef)>>,
    /// The last plans that were made from this one, and by which statistics.
    placed: Mutex<VecDeque<(JoinStatistics, PlannedQuery)>>,
    /// What each stage after the first last came to.
    filled: Mutex<BTreeMap<usize, FilledStage>>,
}

/// The results of the earlier stages, and the fragments that they gave.
type FilledStage = (Vec<Supplied>, Vec<Fragment>);

impl Joins {
    async fn of(
        metadata: &PlanMetadata,
        catalog: &NumberedCatalog,
        source: &Source,
    ) -> Result<Option<Arc<Self>>> {
        if metadata.join_inputs.is_empty() {
            return Ok(None);
        }
        let (counts, widths): (Vec<_>, Vec<_>) = metadata.join_inputs.iter().cloned().unzip();
        let inputs = decoded(&counts, catalog, source).await?.into_iter().zip(widths);
        let side = |(metadata, schema)| Ok((metadata, read_rows(schema)?.0));
        let sides = metadata.sides.iter().cloned().map(|it| it.map(side).transpose());
        Ok(Some(Arc::new(Self {
            inputs: inputs.map(|(count, row_bytes)| JoinInput { count, row_bytes }).collect(),
            steps: metadata.join_steps.clone(),
            sides: sides.collect::<Result<_>>()?,
            placed: Mutex::default(),
            filled: Mutex::default(),
        })))
    }
}

impl PlannedQuery {
    pub(super) async fn new(
        sandboxed: Arc<Sandboxed>,
        source: Arc<Source>,
        catalog: NumberedCatalog,
        slot: Slot,
        metadata: PlanMetadata,
    ) -> Result<Self> {
        let joins = Joins::of(&metadata, &catalog, &source).await?;
        let (schema, _) = read_rows(metadata.schema)?;
        let sql_types = metadata.sql_types.map(read_rows).transpose()?;
        let sql_types = sql_types.map_or_else(|| schema.clone(), |(types, _)| types);
        let columns = metadata.bounds.into_iter().enumerate().map(|(at, bound)| OutputColumn {
            name: schema.field(at).name().clone(),
            data_type: schema.field(at).data_type().clone(),
            sql_type: sql_types.field(at).data_type().clone(),
            bound,
        });
        let validity = Readings::decode(&metadata.readings)?.validity(source.clock.now_micros)?;
        Ok(Self {
            columns: columns.collect(),
            caveats: metadata.caveats,
            absence: metadata.absence,
            names: Arc::new(metadata.names),
            fragments: decoded(&metadata.fragments, &catalog, &source).await?,
            sandboxed,
            plan: PlanRef { source, fingerprint: metadata.fingerprint },
            catalog,
            slot,
            prerequisites: metadata.prerequisites,
            later_tables: metadata.later_tables,
            own_inputs: metadata.own_inputs,
            own_rows: None,
            validity: Arc::new(validity),
            stand_ins: metadata.stand_ins.map(Arc::new),
            pipeline: metadata.pipeline.map(Arc::new),
            regroupings: metadata.regroupings.into(),
            is_regrouped: false,
            parameters: metadata.parameters.into(),
            schema,
            supplied: Vec::new(),
            joins,
        })
    }

    /// Whether its text meant something else while its tables' columns had these names.
    pub async fn is_bound_anew(&self, former: FormerColumns) -> Result<bool> {
        let request = Request::IsBoundAnew(self.plan.source.clone(), former);
        let mut sandbox = self.sandboxed.pool.lease(None).await?;
        match call_with(&mut sandbox, &request, &self.catalog).await? {
            (Reply::IsBoundAnew(is_anew), _) => Ok(is_anew),
            _ => Err(Error::met_a_bug()),
        }
    }

    /// Whether planning its statement at another time, with the same catalog, would give this plan.
    pub fn holds_at(&self, clock: impl Into<Clock>) -> bool {
        let (Clock { now_micros, delay_micros, version, .. }, Source { sql, clock, .. }) =
            (clock.into(), &*self.plan.source);
        version == clock.version
            && (delay_micros == clock.delay_micros || !mentions(sql, STATEMENT_TIME))
            && self.validity.includes(now_micros)
    }

    /// Whether its text has constants that can be exchanged.
    pub fn has_parameters(&self) -> bool {
        !self.parameters.is_empty()
    }

    /// The plan of another text, if that differs only in those constants. What follows the fragment
    /// does not depend on them, so a sandbox finishes it by the first text's plan.
    pub fn bound_to(&self, sql: &str) -> Option<Self> {
        let filter =
            bind(&self.plan.source.sql, &self.parameters, &self.fragments.first()?.filter, sql)?;
        let mut bound = self.clone();
        bound.fragments[0].filter = filter;
        Some(bound)
    }

    /// The tables that are read by the stages after the first.
    pub fn later_tables(&self) -> &BTreeSet<TableId> {
        &self.later_tables
    }

    /// The shape of the answer's rows.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Whether the rows of this stage are the answer, rather than for [`Self::supply`].
    pub fn is_at_last_stage(&self) -> bool {
        self.supplied.len() == self.prerequisites
    }

    /// All the scans of a query that joins a table's rows, and none of any other.
    pub fn join_inputs(&self) -> &[JoinInput] {
        self.joins.as_ref().map_or(&[], |joins| &joins.inputs)
    }

    /// How each of its joins is run, for `EXPLAIN`.
    pub fn join_steps(&self) -> &[String] {
        self.joins.as_ref().map_or(&[], |joins| &joins.steps)
    }

    /// The same query at its first stage, with its joins placed by the sizes of their inputs.
    pub async fn with_statistics(&self, statistics: JoinStatistics) -> Result<Self> {
        let Some(Joins { placed, .. }) = self.joins.as_deref() else { return Ok(self.clone()) };
        if let Some((_, query)) = placed.lock().iter().find(|(known, _)| *known == statistics) {
            return Ok(query.clone());
        }
        let (query, _) = self.place_joins(statistics.clone(), false).await?;
        let mut placed = placed.lock();
        placed.truncate(PLACEMENTS_KEPT - 1);
        placed.push_front((statistics, query.clone()));
        Ok(query)
    }

    /// As [`Self::with_statistics`], but anew, and with the plan's explanation if it `explains`.
    pub async fn place_joins(
        &self,
        statistics: JoinStatistics,
        explains: bool,
    ) -> Result<(Self, Option<Explanation>)> {
        let number = self.sandboxed.numbers.fetch_add(1, Relaxed);
        let source =
            Arc::new(Source { number, joins: Some(statistics), ..(*self.plan.source).clone() });
        let request =
            Request::PlaceJoins { plan: self.plan.clone(), source: source.clone(), explains };
        let mut sandbox = self.lease().await?;
        let (Reply::Query(metadata, explanation), _) =
            call_with(&mut sandbox, &request, &self.catalog).await?
        else {
            return Err(Error::met_a_bug());
        };
        let slot = sandbox.slot();
        drop(sandbox);
        let query = Self::new(self.sandboxed.clone(), source, self.catalog.clone(), slot, metadata);
        Ok((Self { own_rows: self.own_rows.clone(), ..query.await? }, explanation))
    }

    /// The metadata and the columns of this stage, if its rows are for [`Self::supply_side`].
    pub fn small_side(&self) -> Option<&(SideMetadata, SchemaRef)> {
        self.joins.as_ref()?.sides.get(self.supplied.len())?.as_ref()
    }

    /// Takes the rows of this stage, which stand for a value, and moves on to the next.
    pub async fn supply(&mut self, rows: Rows) -> Result<()> {
        let batches: Vec<_> = rows.try_collect().await?;
        let schema = batches.first().map_or_else(|| Arc::new(Schema::empty()), RecordBatch::schema);
        self.advance(Supplied::Rows(write_rows(&schema, &batches)?.into())).await
    }

    /// The same for a small side. Only its name goes into the fragments.
    pub async fn supply_side(&mut self, side: &SmallSide) -> Result<()> {
        let is_listable = |key: &&ArrayRef| {
            key.len() <= MOST_LISTED_KEYS
                && total_bytes(key) <= MOST_LISTED_BYTES
                && ColumnType::from_arrow(key.data_type()).is_some()
        };
        let key = side.keys().first();
        let few_keys = key.filter(is_listable).map(|key| {
            write_batch(&RecordBatch::try_from_iter([("", key.clone())]).expect("it is one column"))
        });
        self.advance(Supplied::Side {
            version: side.version(),
            has_duplicates: Some(side.has_duplicates()),
            has_null_key: key.is_some_and(|key| key.logical_null_count() > 0),
            few_keys: few_keys.transpose()?.map(Bytes::from),
        })
        .await
    }

    /// The same for a side that stays on the workers. Its lookups find out whether a key has several rows.
    pub async fn supply_stored_side(&mut self, version: SideVersion) -> Result<()> {
        self.advance(Supplied::Side {
            version,
            has_duplicates: None,
            has_null_key: true,
            few_keys: None,
        })
        .await
    }

    async fn advance(&mut self, result: Supplied) -> Result<()> {
        self.supplied.push(result);
        let filled = self.joins.as_ref().map(|joins| &joins.filled);
        if let Some(filled) = filled
            && let Some((supplied, fragments)) = filled.lock().get(&self.supplied.len())
            && *supplied == self.supplied
        {
            self.fragments = fragments.clone();
            return Ok(());
        }
        let rows_bytes = |it: &Supplied| if let Supplied::Rows(rows) = it { rows.len() } else { 0 };
        if self.supplied.iter().map(rows_bytes).sum::<usize>() > weight::MOST_BYTES {
            return Err(weight::too_heavy());
        }
        let request =
            Request::Fragments { plan: self.plan.clone(), supplied: self.supplied.clone() };
        let (Reply::Fragments(fragments), _) =
            call_with(&mut self.lease().await?, &request, &self.catalog).await?
        else {
            return Err(Error::met_a_bug());
        };
        self.fragments = decoded(&fragments, &self.catalog, &self.plan.source).await?;
        if let Some(filled) = filled.filter(|_| !Weight::of(&self.fragments).is_heavy()) {
            filled
                .lock()
                .insert(self.supplied.len(), (self.supplied.clone(), self.fragments.clone()));
        }
        Ok(())
    }

    /// Says where those uncommitted rows come from that its catalog does not hold.
    pub fn stream_own_rows(&mut self, source: OwnRowSource) {
        self.own_rows = Some(source);
    }

    /// The inputs of this stage that follow those of its fragments: a transaction's streamed rows.
    pub fn own_inputs(&self) -> Result<Vec<Rows>> {
        let tables = self.own_inputs.get(self.supplied.len()).into_iter().flatten();
        let source = || self.own_rows.as_ref().ok_or_else(Error::met_a_bug);
        tables.map(|table| Ok(source()?(&self.catalog.catalog.tables[table]))).collect()
    }

    /// The encoded [`Regrouping`](crate::Regrouping) that may be applied to the groups of this stage's nth fragment.
    pub fn regrouping_of(&self, fragment: usize) -> Option<&Bytes> {
        self.regrouping().filter(|it| it.fragment == fragment).map(|it| &it.encoded)
    }

    /// The same stage, for the case that this has been done.
    pub fn regrouped(&self) -> Self {
        let stand_ins = self.regrouping().and_then(|it| it.stand_ins.clone()).map(Arc::new);
        Self { is_regrouped: true, stand_ins, ..self.clone() }
    }

    fn regrouping(&self) -> Option<&RegroupingMetadata> {
        self.regroupings.iter().find(|it| it.stage == self.supplied.len())
    }

    /// Where long texts can be kept out of the sandbox, if streams among these inputs would go through one.
    pub fn stand_ins(&self, inputs: &[Rows]) -> Option<&StandIns> {
        let needs_sandbox = self.picks_from(inputs).is_none() && !inputs.iter().all(is_in_memory);
        self.stand_ins.as_deref().filter(|_| needs_sandbox && self.is_at_last_stage())
    }

    fn picks_from(&self, inputs: &[Rows]) -> Option<Picks> {
        let is_one_stream = matches!(inputs, [input] if !is_in_memory(input));
        self.pipeline.as_ref().filter(|_| is_one_stream && self.is_at_last_stage())?.picks.clone()
    }

    /// The rows of this stage, from the result of each of its fragments and then its [`Self::own_inputs`].
    pub async fn finish(&self, mut inputs: Vec<Rows>) -> Result<Rows> {
        let pipeline = self.pipeline.as_ref().filter(|_| self.is_at_last_stage());
        if let Some(Picks { columns: picks, rows: wanted }) = self.picks_from(&inputs) {
            let schema = self.schema.clone();
            let pick = move |rows: RecordBatch| {
                let columns = picks.iter().map(|&at| rows.column(at).clone()).collect();
                RecordBatch::try_new(schema.clone(), columns).map_err(|it| error_of(it.into()))
            };
            return Ok(rows_within(inputs.remove(0), wanted).map(move |rows| pick(rows?)).boxed());
        }
        if let Some(pipeline) = pipeline
            && let [input] = &mut inputs[..]
            && is_in_memory(input)
        {
            let batches: Vec<_> = input.try_collect().await?;
            if let Some(rows) = pipeline.run(&batches, self.schema.clone()) {
                return Ok(stream::iter((rows.num_rows() > 0).then_some(Ok(rows))).boxed());
            }
            let are_few = batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= BATCH_ROWS;
            *input = stream::iter(batches).map(Ok).boxed();
            if are_few {
                return self.finish_in_sandbox(inputs).await;
            }
        }
        match pipeline.filter(|it| it.takes_pieces() && inputs.len() == 1) {
            Some(pipeline) => self.finish_in_pieces(pipeline.clone(), inputs.remove(0)).await,
            None => self.finish_in_sandbox(inputs).await,
        }
    }

    /// From the first piece on that costs too much or fails, a sandbox takes the rest.
    async fn finish_in_pieces(&self, pipeline: Arc<Pipeline>, input: Rows) -> Result<Rows> {
        type Rest = (RecordBatch, Rows, usize);
        let (query, none) = (Arc::new(self.clone()), RecordBatch::new_empty(self.schema.clone()));
        let next = move |rest: Option<Rest>| {
            let (query, pipeline) = (query.clone(), pipeline.clone());
            async move {
                let Some((mut rows, mut input, mut most_rows)) = rest else { return Ok(None) };
                while rows.num_rows() == 0 {
                    let Some(more) = input.try_next().await? else { return Ok(None) };
                    rows = more;
                }
                while most_rows >= FEWEST_ROWS_A_PIECE {
                    let count = most_rows.min(rows.num_rows());
                    if let Some(piece) = pipeline.run(&[rows.slice(0, count)], query.schema.clone())
                    {
                        tokio::task::yield_now().await;
                        let piece =
                            stream::iter((piece.num_rows() > 0).then_some(Ok(piece))).boxed();
                        let rest = (rows.slice(count, rows.num_rows() - count), input, most_rows);
                        return Ok(Some((piece, Some(rest))));
                    }
                    most_rows = count / 2;
                }
                let rest = stream::iter([Ok(rows)]).chain(input).boxed();
                Ok::<_, Error>(Some((query.finish_in_sandbox(vec![rest]).await?, None)))
            }
        };
        // As from a sandbox, an error in the first rows comes in the place of the answer.
        let Some((first, rest)) = next(Some((none, input, BATCH_ROWS))).await? else {
            return Ok(stream::empty().boxed());
        };
        Ok(first.chain(stream::try_unfold(rest, next).try_flatten()).boxed())
    }

    async fn finish_in_sandbox(&self, inputs: Vec<Rows>) -> Result<Rows> {
        let mut inputs = Vec::from_iter(inputs.into_iter().map(Input::new));
        let mut at_hand = Vec::new();
        for input in inputs.iter_mut().take(self.fragments.len()) {
            at_hand.push(input.at_hand().await?);
        }
        let stage = self.supplied.len();
        let (plan, is_regrouped) = (self.plan.clone(), self.is_regrouped);
        let request = Request::Finish { plan, stage, is_regrouped, inputs: at_hand };
        let mut sandbox = self.lease().await?;
        let reply = call_with(&mut sandbox, &request, &self.catalog).await?;
        rows_of(sandbox, inputs, reply)
    }

    async fn lease(&self) -> Result<Sandbox> {
        self.sandboxed.pool.lease(Some(self.slot)).await
    }
}

/// The fragments from a sandbox, in a form that every node of the cluster can run.
async fn decoded(
    fragments: &[Bytes],
    catalog: &NumberedCatalog,
    source: &Source,
) -> Result<Vec<Fragment>> {
    let is_slow = Fragment::is_slow_to_decode(fragments.iter().map(Bytes::len).sum());
    let decoded = fragments.iter().map(|bytes| {
        let mut fragment = wire::decode(bytes, &catalog.catalog)?;
        fragment.keep_to(source.clock.version);
        fragment.require_known_to(source.clock.version)?;
        Ok(fragment)
    });
    aside(is_slow, async { decoded.collect() }).await
}
