//! Runs `WITH RECURSIVE` at the gateway.
//!
//! The recursive term is run again and again, each time over the rows that the last round has added, its
//! *work table*, until a round adds none. Whatever else it reads is fetched once and kept in memory, so
//! it should be small, as a grid's topology is. Rounds are run only as their rows are read, so a `LIMIT`
//! can end a recursion that would not end by itself.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::{BooleanArray, RecordBatch},
    compute::filter_record_batch,
    datatypes::SchemaRef,
    row::{RowConverter, SortField},
};
use datafusion::{
    catalog::streaming::StreamingTable,
    common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    datasource::{MemTable, provider_as_source},
    error::{DataFusionError, Result},
    execution::{SendableRecordBatchStream, SessionState, TaskContext},
    logical_expr::{LogicalPlan, LogicalPlanBuilder, RecursiveQuery, TableSource},
    physical_plan::{
        ExecutionPlan, execution_plan::reset_plan_states, stream::RecordBatchStreamAdapter,
        streaming::PartitionStream,
    },
};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;

use crate::{
    joins::{columns_of, gather_unplaced, is_correlated},
    relations::unnamed_scan,
    session::read_once,
    steps,
    typing::renamed,
};

/// What a recursive term scans where it names its own query.
pub(crate) struct WorkTable(pub(crate) SchemaRef);

impl TableSource for WorkTable {
    fn schema(&self) -> SchemaRef {
        self.0.clone()
    }
}

pub(crate) fn is_work_table(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::TableScan(scan) if scan.source.downcast_ref::<WorkTable>().is_some())
}

/// Changes each scan of a recursive term's own work table. Those within another recursion are that one's.
pub(crate) fn with_work_table(
    term: LogicalPlan,
    mut change: impl FnMut(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<Transformed<LogicalPlan>> {
    term.transform_down_with_subqueries(|step| match step {
        LogicalPlan::RecursiveQuery(_) => {
            Ok(Transformed::new(step, false, TreeNodeRecursion::Jump))
        }
        _ if is_work_table(&step) => change(step).map(Transformed::yes),
        _ => Ok(Transformed::no(step)),
    })
}

/// Has the tables in a recursive term brought to the gateway, since its work table cannot go to them.
#[recursive::recursive]
pub(crate) fn at_gateway(step: LogicalPlan) -> Result<LogicalPlan> {
    let is_apart = !matches!(step, LogicalPlan::Subquery(_))
        && !with_work_table(step.clone(), Ok)?.transformed
        && !is_correlated(&step);
    if is_apart {
        return gather_unplaced(step);
    }
    let part = |part| at_gateway(part).map(Transformed::yes);
    step.map_subqueries(part).data()?.map_children(part).data()
}

/// The plan with a stream of its rows in the place of each recursion.
pub(crate) fn as_streams(plan: LogicalPlan, session: &SessionState) -> Result<LogicalPlan> {
    let mut count = 0;
    let replaced = plan.transform_down_with_subqueries(|step| {
        let LogicalPlan::RecursiveQuery(query) = step else { return Ok(Transformed::no(step)) };
        let names = query.schema.clone();
        let schema = names.inner().clone();
        let rounds = stream::once(Rounds::begin(query, session.clone())).map_ok(|rounds| {
            stream::try_unfold(rounds, |mut rounds| async move {
                Ok::<_, DataFusionError>(rounds.next().await?.map(|rows| (rows, rounds)))
            })
        });
        let rows = Box::pin(RecordBatchStreamAdapter::new(schema.clone(), rounds.try_flatten()));
        count += 1;
        let scan =
            unnamed_scan("recursion", count, source_of(read_once(schema, rows))?)?.build()?;
        renamed(columns_of(scan.schema()), Arc::new(scan), &names).map(Transformed::yes)
    });
    replaced.data()
}

fn source_of(rows: Arc<dyn PartitionStream>) -> Result<Arc<dyn TableSource>> {
    Ok(provider_as_source(Arc::new(StreamingTable::try_new(rows.schema().clone(), vec![rows])?)))
}

/// The rows that the last round has added.
#[derive(Debug)]
struct LastRound {
    schema: SchemaRef,
    rows: Mutex<Vec<RecordBatch>>,
}

impl PartitionStream for LastRound {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let rows = stream::iter(self.rows.lock().clone()).map(Ok);
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), rows))
    }
}

/// A recursion that is under way.
struct Rounds {
    session: SessionState,
    term: Arc<dyn ExecutionPlan>,
    last: Arc<LastRound>,
    /// The rest of the present round, and what it has added so far.
    running: SendableRecordBatchStream,
    added: Vec<RecordBatch>,
    /// Under `UNION` without `ALL`, every row so far.
    seen: Option<(RowConverter, HashSet<Box<[u8]>>)>,
}

impl Rounds {
    fn begin(query: RecursiveQuery, session: SessionState) -> BoxFuture<'static, Result<Self>> {
        Box::pin(async move {
            let schema = query.schema.inner().clone();
            let types = schema.fields().iter().map(|it| SortField::new(it.data_type().clone()));
            let seen = query.is_distinct.then(|| RowConverter::new(types.collect())).transpose()?;
            let last = Arc::new(LastRound { schema, rows: Mutex::default() });
            let term = Arc::unwrap_or_clone(query.recursive_term);
            let term =
                in_memory(as_streams(term, &session)?, &session, source_of(last.clone())?).await?;
            Ok(Self {
                term: steps::physical(&session, &term).await?,
                running: steps::run_whole(&session, &query.static_term).await?,
                seen: seen.map(|converter| (converter, HashSet::new())),
                added: Vec::new(),
                last,
                session,
            })
        })
    }

    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            let Some(rows) = self.running.try_next().await? else {
                if self.added.is_empty() {
                    return Ok(None);
                }
                *self.last.rows.lock() = std::mem::take(&mut self.added);
                self.running = steps::start(&self.session, reset_plan_states(self.term.clone())?)?;
                // A round over rows in memory never waits, and an endless recursion must be stopped.
                tokio::task::yield_now().await;
                continue;
            };
            let mut rows = RecordBatch::try_new(self.last.schema.clone(), rows.columns().to_vec())?;
            if let Some((converter, seen)) = &mut self.seen {
                let keys = converter.convert_columns(rows.columns())?;
                let are_new = keys.iter().map(|key| Some(seen.insert(key.as_ref().into())));
                rows = filter_record_batch(&rows, &BooleanArray::from_iter(are_new))?;
            }
            if rows.num_rows() > 0 {
                self.added.push(rows.clone());
                return Ok(Some(rows));
            }
        }
    }
}

/// The term with the rows of each of its inputs at hand, since an input can be read only once.
async fn in_memory(
    term: LogicalPlan,
    session: &SessionState,
    work_table: Arc<dyn TableSource>,
) -> Result<LogicalPlan> {
    let mut inputs = Vec::new();
    term.apply_with_subqueries(|step| {
        if let LogicalPlan::TableScan(scan) = step {
            inputs.push(scan.source.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut kept = Vec::new();
    for input in &inputs {
        if input.downcast_ref::<WorkTable>().is_some() {
            kept.push(work_table.clone());
            continue;
        }
        let scan = LogicalPlanBuilder::scan("input", input.clone(), None)?.build()?;
        let rows = steps::run_whole(session, &scan).await?.try_collect().await?;
        kept.push(provider_as_source(Arc::new(MemTable::try_new(input.schema(), vec![rows])?)));
    }
    let replaced = term.transform_up_with_subqueries(|mut step| {
        if let LogicalPlan::TableScan(scan) = &mut step
            && let Some(at) = inputs.iter().position(|input| Arc::ptr_eq(input, &scan.source))
        {
            scan.source = kept[at].clone();
        }
        Ok(Transformed::yes(step))
    });
    replaced.data()
}
