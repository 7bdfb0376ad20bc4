//! Makes joins let go of their thread now and then.
//!
//! DataFusion pauses only as it reads a plan's leaves, and a join can do billions of comparisons
//! between two reads. Until it paused, its query could be neither cancelled nor timed out, and the
//! thread would be lost to the node's other work.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use datafusion::{
    common::tree_node::{Transformed, TransformedResult, TreeNode},
    error::Result,
    execution::{SendableRecordBatchStream, TaskContext},
    physical_plan::{
        ExecutionPlan,
        coop::CooperativeExec,
        execute_stream,
        execution_plan::replace_children_if_necessary,
        joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec},
        stream::RecordBatchStreamAdapter,
        streaming::{PartitionStream, StreamingTableExec},
    },
};
use futures::{StreamExt, TryStreamExt, stream};

/// Each of these rows may be compared with every row of the other side before the next pause.
const ROWS_A_PAUSE: usize = 32;

pub(crate) fn paced(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let pace = |mut step: Arc<dyn ExecutionPlan>| {
        let has_filter = match step.downcast_ref::<HashJoinExec>() {
            Some(join) => join.filter().is_some(),
            None if step.is::<NestedLoopJoinExec>() => true,
            None if step.is::<CrossJoinExec>() => false,
            None => return Ok(Transformed::no(step)),
        };
        // A join that only multiplies rows can pause as it gives them. One that filters may give none.
        if let (true, [left, right]) = (has_filter, &step.children()[..]) {
            let trickle = Arc::new(Trickle { schema: right.schema(), plan: Arc::clone(right) });
            let right =
                StreamingTableExec::try_new(right.schema(), vec![trickle], None, [], false, None)?;
            let sides = vec![Arc::clone(left), Arc::new(right)];
            step = replace_children_if_necessary(step, sides)?;
        }
        Ok(Transformed::yes(Arc::new(CooperativeExec::new(step)) as _))
    };
    plan.transform_up(pace).data()
}

/// A plan's rows, a few at a time.
#[derive(Debug)]
struct Trickle {
    schema: SchemaRef,
    plan: Arc<dyn ExecutionPlan>,
}

impl PartitionStream for Trickle {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let slices = |batch: RecordBatch| {
            stream::iter((0..batch.num_rows()).step_by(ROWS_A_PAUSE)).then(move |start| {
                let slice = batch.slice(start, ROWS_A_PAUSE.min(batch.num_rows() - start));
                async move {
                    tokio::task::yield_now().await;
                    Ok(slice)
                }
            })
        };
        let batches = stream::iter([execute_stream(self.plan.clone(), context)]).try_flatten();
        let rows = batches.map_ok(slices).try_flatten();
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), rows))
    }
}
