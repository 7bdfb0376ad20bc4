//! Smaller batches for the sorts of rows that may be wide.
//!
//! A sort spills and merges whole batches, and must have several in memory at once. At the usual number of rows,
//! a single batch with texts of a few thousand bytes would fill the pool of a small node.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, UInt64Array},
    compute::take_record_batch,
};
use datafusion::{
    error::Result,
    execution::TaskContext,
    physical_plan::{ExecutionPlan, sorts::sort::SortExec},
};

use crate::{
    session::BATCH_ROWS,
    size::{batch_bytes, is_fixed, take_piece},
};

const SORTED_BATCH_ROWS: usize = 1024;
const INPUT_BATCH_BYTES: usize = 2 << 20;

/// Whether it is a sort that may spill such rows.
pub(crate) fn is_wide_sort(step: &Arc<dyn ExecutionPlan>) -> bool {
    step.downcast_ref::<SortExec>().is_some_and(|sort| sort.fetch().is_none())
        && !step.schema().fields().iter().all(|field| is_fixed(field.data_type()))
}

/// The context with the size of batches that suits a step. That of the step above it may have another.
pub(crate) fn context_for(
    step: &Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
) -> Arc<TaskContext> {
    let rows = if is_wide_sort(step) { SORTED_BATCH_ROWS } else { BATCH_ROWS };
    if context.session_config().batch_size() == rows {
        return context;
    }
    Arc::new(TaskContext::new(
        context.task_id(),
        context.session_id(),
        context.session_config().clone().with_batch_size(rows),
        context.scalar_functions().clone(),
        context.higher_order_functions().clone(),
        context.aggregate_functions().clone(),
        context.window_functions().clone(),
        context.runtime_env(),
    ))
}

/// The same rows as input for such a sort. They are copies, since it would count all of a batch for each slice.
pub(crate) fn in_small_batches(mut rows: RecordBatch) -> Result<Vec<RecordBatch>> {
    if batch_bytes(&rows) <= INPUT_BATCH_BYTES {
        return Ok(vec![rows]);
    }
    let mut batches = Vec::new();
    while rows.num_rows() > 0 {
        let piece = take_piece(&mut rows, BATCH_ROWS, INPUT_BATCH_BYTES);
        batches.push(take_record_batch(
            &piece,
            &UInt64Array::from_iter_values(0..piece.num_rows() as u64),
        )?);
    }
    Ok(batches)
}
