//! Runs a plan with each step sealed off from the next, which sees only one stream of rows.
//!
//! - **No step knows what order its rows come in.** One that needs an order is given a sort. Left to
//!   itself, DataFusion drops, moves and reverses sorts by what it has deduced, and not always rightly.
//! - **Joins let go of their thread now and then.** One can do billions of comparisons between two
//!   reads, and until it paused, its query could be neither cancelled nor timed out.
//! - **Rows are weighed on their way** into a step that could [swell](crate::swell).

use std::sync::Arc;

use arrow::array::{Array, RecordBatch};
use datafusion::{
    error::Result,
    execution::{SendableRecordBatchStream, SessionState},
    logical_expr::LogicalPlan,
    physical_optimizer::{
        PhysicalOptimizerRule, combine_partial_final_agg::CombinePartialFinalAggregate,
        join_selection::JoinSelection,
    },
    physical_plan::{
        ExecutionPlan,
        aggregates::AggregateExec,
        execution_plan::replace_children_if_necessary,
        joins::{HashJoinExec, NestedLoopJoinExec},
        sorts::sort::SortExec,
        stream::RecordBatchStreamAdapter,
    },
};
use futures::StreamExt;

use crate::{
    error::unsupported,
    room::{MODEST_BYTES, Room, total_bytes, widest_bytes},
    seal::{Reader, Seal, sliced},
    subquery,
    swell::{BATCH_ROWS, Swell},
    weighed::weighed_plan,
};

/// For each byte of an answer: JSON may take six, and is copied on its way out.
const WRITTEN_BYTES_A_BYTE: usize = 12;

type Step = Arc<dyn ExecutionPlan>;

/// Runs a plan from [`crate::Planner::whole_plan`], in a session that has no physical optimizer rules.
pub async fn run_whole(
    session: &SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    execute(session, &session.optimize(plan)?, &Room::new(usize::MAX)).await
}

/// Runs what follows the fragments, within the room.
pub(crate) async fn run(
    session: &SessionState,
    plan: &LogicalPlan,
    room: &Arc<Room>,
) -> Result<SendableRecordBatchStream> {
    let plan = session.optimize(plan).map_err(subquery::explain)?;
    let rows =
        execute(session, &weighed_plan(plan, room)?, room).await.map_err(subquery::explain)?;
    let (schema, room) = (rows.schema(), room.clone());
    let rows = sliced(rows.boxed(), move |batch| rows_to_write(batch, &room));
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, rows)))
}

/// How many of an answer's rows can be written out at once.
fn rows_to_write(batch: &RecordBatch, room: &Room) -> Result<usize> {
    let bytes = |measure: fn(&dyn Array) -> usize| {
        batch.columns().iter().map(|it| measure(it)).sum::<usize>()
    };
    if bytes(total_bytes) <= MODEST_BYTES {
        return Ok(BATCH_ROWS);
    }
    let row_bytes = bytes(widest_bytes);
    room.claim(row_bytes.saturating_mul(WRITTEN_BYTES_A_BYTE))?;
    Ok((MODEST_BYTES / row_bytes).max(1))
}

async fn execute(
    session: &SessionState,
    plan: &LogicalPlan,
    room: &Arc<Room>,
) -> Result<SendableRecordBatchStream> {
    let steps = session.query_planner().create_physical_plan(plan, session).await?;
    let steps = JoinSelection::new().optimize(steps, session.config_options())?;
    let steps = CombinePartialFinalAggregate::new().optimize(steps, session.config_options())?;
    sealed(steps, room)?.execute(0, session.task_ctx())
}

/// Seals a step and all below it.
#[recursive::recursive]
fn sealed(step: Step, room: &Arc<Room>) -> Result<Seal> {
    let inputs = step.children().into_iter().map(|input| sealed(input.clone(), room));
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    let with = |step, inputs: Vec<Seal>| {
        replace_children_if_necessary(
            step,
            inputs.into_iter().map(|it| Arc::new(it) as _).collect(),
        )
    };
    // What a step asks for depends on what it knows of its inputs, so first it must forget that.
    let step = with(step, inputs.clone())?;
    check_directions(&step)?;
    let swell = Swell::of(&*step, room);
    // A join that only multiplies rows pauses as it gives them. One that filters may give none.
    let filters = step.is::<NestedLoopJoinExec>()
        || step.downcast_ref::<HashJoinExec>().is_some_and(|join| join.filter().is_some());
    let orders = step.required_input_ordering();
    let inputs = inputs.into_iter().zip(orders).enumerate().map(|(input, (mut rows, order))| {
        if let Some(order) = order {
            rows = Seal::sorted(SortExec::new(order.into_single().into(), Arc::new(rows)));
        }
        let trickles = filters && input == 1;
        rows.reader = swell.clone().map(|swell| Reader { swell, input, trickles });
        rows
    });
    let inputs = inputs.collect();
    Ok(Seal::new(with(step, inputs)?, swell))
}

/// To share a sort, DataFusion may turn an aggregate around, and with `DISTINCT` forgets to turn it back.
fn check_directions(step: &Step) -> Result<()> {
    let aggregates = step.downcast_ref::<AggregateExec>().map_or(&[][..], |it| it.aggr_expr());
    if aggregates.iter().any(|it| it.is_distinct() && it.is_reversed()) {
        let what = "an aggregate with DISTINCT and ORDER BY";
        return Err(unsupported(format!("{what} cannot stand beside the opposite order")));
    }
    Ok(())
}
