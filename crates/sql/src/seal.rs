//! A step's rows as the next step sees them: one stream, of which nothing is known but its columns.

use std::{
    fmt,
    sync::Arc,
    task::{Context, Poll},
};

use arrow::{
    array::{RecordBatch, UInt64Array},
    compute::take_record_batch,
};
use datafusion::{
    common::tree_node::TreeNodeRecursion,
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_plan::{
        DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
        PlanProperties,
        execution_plan::{Boundedness, EmissionType},
        sorts::sort::SortExec,
        stream::RecordBatchStreamAdapter,
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

use crate::swell::{BATCH_ROWS, Swell};

/// Each of these rows may be compared with every row of a join's other side before the next pause.
const ROWS_A_PAUSE: usize = 32;

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// A step, hidden behind a leaf.
#[derive(Clone, Debug)]
pub(crate) struct Seal {
    step: Arc<dyn ExecutionPlan>,
    /// The step's own, which is told of the rows that it gives.
    swell: Option<Arc<Swell>>,
    properties: Arc<PlanProperties>,
    pub(crate) reader: Option<Reader>,
}

/// The next step, if it is one that swells.
#[derive(Clone, Debug)]
pub(crate) struct Reader {
    pub(crate) swell: Arc<Swell>,
    /// Which of its inputs these rows are.
    pub(crate) input: usize,
    /// Whether it must be given only a few at a time.
    pub(crate) trickles: bool,
}

impl Seal {
    pub(crate) fn new(step: Arc<dyn ExecutionPlan>, swell: Option<Arc<Swell>>) -> Self {
        let properties = one_stream(EquivalenceProperties::new(step.schema()));
        Self { step, swell, properties, reader: None }
    }

    /// The rows of a sort that was put in for the next step, which is told their order.
    pub(crate) fn sorted(sort: SortExec) -> Self {
        let known = EquivalenceProperties::new_with_orderings(sort.schema(), [sort.expr().clone()]);
        Self { step: Arc::new(sort), swell: None, properties: one_stream(known), reader: None }
    }
}

fn one_stream(known: EquivalenceProperties) -> Arc<PlanProperties> {
    let one = Partitioning::UnknownPartitioning(1);
    Arc::new(PlanProperties::new(known, one, EmissionType::Incremental, Boundedness::Bounded))
}

impl Reader {
    /// The same rows, each weighed before the step is given it.
    fn feed(self, batches: Batches) -> Batches {
        let Self { swell, input, trickles } = self;
        let batches = if trickles { sliced(batches, |_| Ok(ROWS_A_PAUSE)) } else { batches };
        let rows = batches.and_then(move |slice| {
            let weighed = swell.takes(input, &slice);
            async move {
                if trickles {
                    tokio::task::yield_now().await;
                }
                weighed.map(|()| slice)
            }
        });
        rows.boxed()
    }
}

/// The same rows, with each batch cut into slices of as many as it is said to bear.
pub(crate) fn sliced(
    batches: Batches,
    most_rows: impl Fn(&RecordBatch) -> Result<usize> + Send + 'static,
) -> Batches {
    let slices = batches.map(move |batch| -> Result<_> {
        let batch = batch?;
        let (rows, most) = (batch.num_rows(), most_rows(&batch)?);
        let starts = stream::iter((0..rows).step_by(most));
        Ok(starts.map(move |at| Ok(batch.slice(at, most.min(rows - at)))))
    });
    slices.try_flatten().boxed()
}

/// The same rows in batches of the usual size. Sorts and joins would count all of a large batch's
/// memory for each slice of it, so these are copies.
fn batched(batches: Batches) -> Batches {
    let pieces = batches.map_ok(|batch| {
        let rows = batch.num_rows();
        stream::iter((0..rows).step_by(BATCH_ROWS)).map(move |at| {
            let end = rows.min(at + BATCH_ROWS);
            if rows <= BATCH_ROWS {
                return Ok(batch.clone());
            } else if batch.num_columns() == 0 {
                return Ok(batch.slice(at, end - at));
            }
            Ok(take_record_batch(&batch, &UInt64Array::from_iter_values(at as u64..end as u64))?)
        })
    });
    pieces.try_flatten().boxed()
}

/// Each step polls the one below, so a deep plan may need its stack to grow.
#[recursive::recursive]
fn poll_deeply(batches: &mut Batches, task: &mut Context) -> Poll<Option<Result<RecordBatch>>> {
    batches.poll_next_unpin(task)
}

impl ExecutionPlan for Seal {
    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Self { step, swell, reader, .. } = self.clone();
        // Only a `UNION` has several.
        let parts = stream::iter(0..step.output_partitioning().partition_count());
        let batches = parts.map(move |part| step.execute(part, context.clone())).try_flatten();
        // The task's turn is spent only on rows that have come. Spent on the way down, it would
        // be over before a deep plan's leaves were reached, every time.
        let batches = batched(batches.boxed()).and_then(move |batch| {
            swell.iter().for_each(|swell| swell.gave(batch.num_rows()));
            async move {
                tokio::task::consume_budget().await;
                Ok(batch)
            }
        });
        let mut batches = match reader {
            Some(reader) => reader.feed(batches.boxed()),
            None => batches.boxed(),
        };
        let batches = stream::poll_fn(move |task| poll_deeply(&mut batches, task));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "Seal"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}

impl DisplayAs for Seal {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
