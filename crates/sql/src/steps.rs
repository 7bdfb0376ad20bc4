//! Runs a plan with each step sealed off from the next, which sees only one stream of rows.
//!
//! No step knows what order its rows come in, and one that needs an order is given a sort. Left to
//! itself, DataFusion drops, moves and reverses sorts by what it has deduced, and not always rightly.

use std::sync::Arc;

use datafusion::{
    error::Result,
    execution::{SendableRecordBatchStream, SessionState},
    logical_expr::LogicalPlan,
    physical_optimizer::{
        PhysicalOptimizerRule, combine_partial_final_agg::CombinePartialFinalAggregate,
        join_selection::JoinSelection,
    },
    physical_plan::{
        ExecutionPlan, aggregates::AggregateExec, execution_plan::replace_children_if_necessary,
        sorts::sort::SortExec,
    },
};

use crate::{error::unsupported, seal::Seal, subquery};

type Step = Arc<dyn ExecutionPlan>;

/// Runs a plan from [`crate::Planner::whole_plan`], in a session that has no physical optimizer rules.
pub async fn run_whole(
    session: &SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    execute(session, &session.optimize(plan)?).await
}

/// Runs what follows the fragments.
pub(crate) async fn run(
    session: &SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    let plan = session.optimize(plan).map_err(subquery::explain)?;
    execute(session, &plan).await.map_err(subquery::explain)
}

async fn execute(session: &SessionState, plan: &LogicalPlan) -> Result<SendableRecordBatchStream> {
    let steps = session.query_planner().create_physical_plan(plan, session).await?;
    let steps = JoinSelection::new().optimize(steps, session.config_options())?;
    let steps = CombinePartialFinalAggregate::new().optimize(steps, session.config_options())?;
    sealed(steps)?.execute(0, session.task_ctx())
}

/// Seals a step and all below it.
#[recursive::recursive]
fn sealed(step: Step) -> Result<Seal> {
    let inputs = step.children().into_iter().map(|input| sealed(input.clone()));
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
    let orders = step.required_input_ordering();
    let inputs = inputs.into_iter().zip(orders).map(|(rows, order)| match order {
        Some(order) => Seal::sorted(SortExec::new(order.into_single().into(), Arc::new(rows))),
        None => rows,
    });
    let inputs = inputs.collect();
    Ok(Seal::new(with(step, inputs)?))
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
