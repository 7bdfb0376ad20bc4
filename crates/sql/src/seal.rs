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
        windows::BoundedWindowAggExec,
    },
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};

use crate::{peers, session::BATCH_ROWS, wide_sorts};

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// A step, hidden behind a leaf.
#[derive(Clone, Debug)]
pub(crate) struct Seal {
    step: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
    /// If there are any, neighbours that agree on these come in one batch.
    peer_keys: Vec<Arc<dyn PhysicalExpr>>,
}

impl Seal {
    pub(crate) fn new(step: Arc<dyn ExecutionPlan>) -> Self {
        let properties = one_stream(EquivalenceProperties::new(step.schema()));
        Self { step, properties, peer_keys: Vec::new() }
    }

    /// The rows of a sort that was put in for the next step, which is told their order.
    pub(crate) fn sorted(sort: SortExec) -> Self {
        let known = EquivalenceProperties::new_with_orderings(sort.schema(), [sort.expr().clone()]);
        Self { step: Arc::new(sort), properties: one_stream(known), peer_keys: Vec::new() }
    }

    /// The same rows, in batches that suit the step that reads them.
    pub(crate) fn batched_for(self, next: &Arc<dyn ExecutionPlan>) -> Self {
        match next.downcast_ref::<BoundedWindowAggExec>() {
            Some(window) => Self { peer_keys: peers::keys_for(window.window_expr()), ..self },
            None => self,
        }
    }
}

fn one_stream(known: EquivalenceProperties) -> Arc<PlanProperties> {
    let one = Partitioning::UnknownPartitioning(1);
    Arc::new(PlanProperties::new(known, one, EmissionType::Incremental, Boundedness::Bounded))
}

/// The same rows in batches of the usual size. Sorts and joins would count all of a large batch's
/// memory for each slice of it, so these are copies.
pub(crate) fn in_batches(batch: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    let rows = batch.num_rows();
    (0..rows).step_by(BATCH_ROWS).map(move |at| {
        let end = rows.min(at + BATCH_ROWS);
        if rows <= BATCH_ROWS {
            return Ok(batch.clone());
        } else if batch.num_columns() == 0 {
            return Ok(batch.slice(at, end - at));
        }
        Ok(take_record_batch(&batch, &UInt64Array::from_iter_values(at as u64..end as u64))?)
    })
}

/// Each step polls the one below, so a deep plan may need its stack to grow.
#[recursive::recursive]
fn poll_deeply(batches: &mut Batches, task: &mut Context) -> Poll<Option<Result<RecordBatch>>> {
    batches.poll_next_unpin(task)
}

impl ExecutionPlan for Seal {
    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let step = self.step.clone();
        let is_for_wide_sort = context.session_config().batch_size() < BATCH_ROWS;
        let context = wide_sorts::context_for(&step, context);
        // Only a `UNION` has several.
        let parts = stream::iter(0..step.output_partitioning().partition_count());
        let batches = parts.map(move |part| step.execute(part, context.clone())).try_flatten();
        let batches = batches.map_ok(|batch| stream::iter(in_batches(batch))).try_flatten();
        let small =
            |rows| Result::<_>::Ok(stream::iter(wide_sorts::in_small_batches(rows)?).map(Ok));
        let batches = match is_for_wide_sort {
            true => batches.map(move |rows| small(rows?)).try_flatten().boxed(),
            false => batches.boxed(),
        };
        let mut batches = peers::kept_together(batches, self.peer_keys.clone());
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
