//! Runs one [`WindowPass`] over rows that come in its order. This happens in a sandbox.
//!
//! Rows are held back until their partition has ended, and DataFusion's window functions then take
//! the whole partition at once. So memory is that of the largest partition, where DataFusion's own
//! operator would keep all of its input. If one partition turns out to be huge, and every function
//! can do without its earlier rows, the rest goes through the slower operator that works row by row.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    compute::{concat, concat_batches, partition},
    datatypes::SchemaRef,
};
use datafusion::{
    common::DFSchema,
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Projection},
    physical_expr::{LexOrdering, PhysicalSortExpr, expressions::Column},
    physical_plan::{
        ExecutionPlan, InputOrderMode, WindowExpr, stream::RecordBatchStreamAdapter,
        streaming::StreamingTableExec, windows::BoundedWindowAggExec,
    },
    physical_planner::create_window_expr,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

use super::{SortKey, WindowPass, column_name, frames::FrameAggregate, shifts::Positional};
use crate::{
    aggregate, batch_bytes,
    error::carry,
    peers,
    session::{self, Session},
    typing::PROPERTIES,
};

/// A partition of more than this is not held in memory if its functions allow that.
const HUGE_PARTITION_BYTES: usize = 4 << 20;

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// The pass's output.
pub(crate) async fn run(
    session: &Session,
    pass: &WindowPass,
    sorted: SendableRecordBatchStream,
) -> Result<SendableRecordBatchStream> {
    let input = sorted.schema();
    let windowed = pass.windowed_schema(&input).map_err(carry)?;
    let columns = DFSchema::try_from(input.clone())?;
    let compile = |call| create_window_expr(call, &columns, &PROPERTIES, &Default::default());
    let functions = Functions {
        calls: pass.calls.iter().map(compile).collect::<Result<_>>()?,
        aggregates: pass.calls.iter().map(|call| FrameAggregate::of(call, &columns)).collect(),
        positional: pass.calls.iter().map(|call| Positional::of(call, &columns)).collect(),
        order: pass.order.clone(),
        input,
        windowed: windowed.clone(),
    };
    let rows = RecordBatchStreamAdapter::new(windowed.clone(), functions.over(sorted.boxed()));
    let plan = following_steps(pass, windowed)?;
    session::run(session, plan, vec![Box::pin(rows)]).await
}

/// The filters, and then the projection or the aggregate.
fn following_steps(pass: &WindowPass, windowed: SchemaRef) -> Result<LogicalPlan> {
    let mut plan = Arc::new(session::slot(0, windowed)?);
    for condition in &pass.filter {
        plan = Arc::new(LogicalPlan::Filter(Filter::try_new(condition.clone(), plan)?));
    }
    let name = |(at, expr): (usize, Expr)| expr.alias(format!("output {at}"));
    let outputs = pass.outputs.iter().cloned().enumerate().map(name).collect();
    let Some(measures) = &pass.measures else {
        return Projection::try_new(outputs, plan).map(LogicalPlan::Projection);
    };
    let measures = (pass.outputs.len()..)
        .zip(measures.iter().map(|it| aggregate::call(it.statistic.clone(), it.argument.clone())))
        .map(name);
    Aggregate::try_new(plan, outputs, measures.collect()).map(LogicalPlan::Aggregate)
}

/// The compiled calls of a pass.
#[derive(Clone)]
struct Functions {
    calls: Vec<Arc<dyn WindowExpr>>,
    /// For each call, a quicker way to evaluate it on whole partitions, if there is one.
    aggregates: Vec<Option<FrameAggregate>>,
    positional: Vec<Option<Positional>>,
    order: Vec<SortKey>,
    input: SchemaRef,
    windowed: SchemaRef,
}

/// The rows that have yet to be evaluated.
struct Pending {
    /// The rows so far of the partition that has not ended.
    held: Vec<RecordBatch>,
    held_bytes: usize,
    rest: Batches,
}

impl Functions {
    /// Each row with the result of each call.
    fn over(self, sorted: Batches) -> Batches {
        let pending = Pending { held: Vec::new(), held_bytes: 0, rest: sorted };
        let parts = stream::try_unfold(Some(pending), move |pending| {
            let functions = self.clone();
            async move {
                match pending {
                    Some(pending) => functions.advance(pending).await.map(Some),
                    None => Ok(None),
                }
            }
        });
        parts.try_flatten().boxed()
    }

    /// Reads until some partitions have ended. Gives their results, and what is pending after that.
    async fn advance(self, mut pending: Pending) -> Result<(Batches, Option<Pending>)> {
        let once = |rows: RecordBatch| stream::iter([Ok(rows)]).boxed();
        while let Some(batch) = pending.rest.try_next().await? {
            let keys_of = |rows: &RecordBatch| Ok(self.partition_keys(rows));
            if let Some(start) = peers::last_start(keys_of, pending.held.last(), &batch)? {
                pending.held.push(batch.slice(0, start));
                let ended = self.evaluate(std::mem::take(&mut pending.held))?;
                pending.held.push(batch.slice(start, batch.num_rows() - start));
                pending.held_bytes = 0;
                return Ok((once(ended), Some(pending)));
            }
            pending.held_bytes += batch_bytes(&batch);
            pending.held.extend((batch.num_rows() > 0).then_some(batch));
            if pending.held_bytes > HUGE_PARTITION_BYTES
                && self.calls.iter().all(|call| call.uses_bounded_memory())
            {
                let all = stream::iter(pending.held).map(Ok).chain(pending.rest);
                return Ok((self.row_by_row(all.boxed())?, None));
            }
        }
        match pending.held.is_empty() {
            true => Ok((stream::empty().boxed(), None)),
            false => Ok((once(self.evaluate(pending.held)?), None)),
        }
    }

    fn partition_keys(&self, rows: &RecordBatch) -> Vec<ArrayRef> {
        self.first_sort_keys(rows, self.calls[0].partition_by().len())
    }

    fn first_sort_keys(&self, rows: &RecordBatch, count: usize) -> Vec<ArrayRef> {
        self.order[..count].iter().map(|&(at, _)| rows.column(at).clone()).collect()
    }

    /// Takes whole partitions, of at least one row in all.
    fn evaluate(&self, batches: Vec<RecordBatch>) -> Result<RecordBatch> {
        let rows = concat_batches(&self.input, &batches)?;
        drop(batches);
        let partitions = match &self.partition_keys(&rows)[..] {
            [] => Vec::from_iter(std::iter::once(0..rows.num_rows())),
            keys => partition(keys)?.ranges(),
        };
        let key_count = self.calls[0].partition_by().len() + self.calls[0].order_by().len();
        let sort_keys = self.first_sort_keys(&rows, key_count);
        let mut columns = rows.columns().to_vec();
        for ((call, aggregate), positional) in
            self.calls.iter().zip(&self.aggregates).zip(&self.positional)
        {
            if let Some(positional) = positional {
                columns.push(positional.evaluate(&rows, &partitions)?);
                continue;
            }
            if let Some(aggregate) = aggregate {
                columns.push(aggregate.evaluate(&rows, &partitions, &sort_keys)?);
                continue;
            }
            let results =
                partitions.iter().map(|it| call.evaluate(&rows.slice(it.start, it.len())));
            let results = results.collect::<Result<Vec<_>>>()?;
            columns.push(concat(&Vec::from_iter(results.iter().map(|it| &**it as &dyn Array)))?);
        }
        Ok(RecordBatch::try_new(self.windowed.clone(), columns)?)
    }

    fn row_by_row(self, sorted: Batches) -> Result<Batches> {
        let key = |&(at, options): &SortKey| {
            PhysicalSortExpr::new(Arc::new(Column::new(&column_name(at), at)), options)
        };
        let order = LexOrdering::new(self.order.iter().map(key));
        let sorted = peers::kept_together(sorted, peers::keys_for(&self.calls));
        let sorted = Box::pin(RecordBatchStreamAdapter::new(self.input.clone(), sorted));
        let source = vec![session::read_once(self.input.clone(), sorted)];
        let source = StreamingTableExec::try_new(self.input, source, None, order, false, None)?;
        let operator = BoundedWindowAggExec::try_new(
            self.calls,
            Arc::new(source),
            InputOrderMode::Sorted,
            false,
        )?;
        let rows = operator.execute(0, Arc::new(TaskContext::default()))?;
        let renamed = move |rows: Result<RecordBatch>| {
            Ok(RecordBatch::try_new(self.windowed.clone(), rows?.columns().to_vec())?)
        };
        Ok(rows.map(renamed).boxed())
    }
}
