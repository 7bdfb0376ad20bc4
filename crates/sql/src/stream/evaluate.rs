//! Runs one [`WindowPass`] over rows that come in its order. This happens in a sandbox.
//!
//! Rows are held back until their partition has ended, and DataFusion's window functions then take
//! the whole partition at once. So memory is that of the largest partition, where DataFusion's own
//! operator would keep all of its input. If one partition turns out to be huge, and every function
//! can do without its earlier rows, the rest goes through the slower operator that works row by row.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use datafusion::{
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    logical_expr::{Aggregate, Expr, Filter, LogicalPlan, Projection},
    physical_expr::{LexOrdering, PhysicalSortExpr, expressions::Column},
    physical_plan::{
        ExecutionPlan, InputOrderMode, stream::RecordBatchStreamAdapter,
        streaming::StreamingTableExec, windows::BoundedWindowAggExec,
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

use super::{SortKey, WindowFunctions, WindowPass, column_name};
use crate::{
    aggregate, batch_bytes, peers,
    session::{self, Session},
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
    let functions = WindowFunctions::new(pass, sorted.schema())?;
    let windowed = functions.windowed.clone();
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

/// The rows that have yet to be evaluated.
struct Pending {
    /// The rows so far of the partition that has not ended.
    held: Vec<RecordBatch>,
    held_bytes: usize,
    rest: Batches,
}

impl WindowFunctions {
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
