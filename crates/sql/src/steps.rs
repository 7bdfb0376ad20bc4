//! Runs a plan with each step sealed off from the next, which sees only one stream of rows.
//!
//! No step knows what order its rows come in, and one that needs an order is given a sort. Left to
//! itself, DataFusion drops, moves and reverses sorts by what it has deduced, and not always rightly.

use std::{collections::HashSet, sync::Arc};

use datafusion::{
    common::tree_node::{Transformed, TransformedResult},
    error::Result,
    execution::{SendableRecordBatchStream, SessionState},
    logical_expr::{Aggregate, Distinct, LogicalPlan, LogicalPlanBuilder},
    physical_optimizer::{
        PhysicalOptimizerRule, combine_partial_final_agg::CombinePartialFinalAggregate,
        join_selection::JoinSelection,
    },
    physical_plan::{
        ExecutionPlan, aggregates::AggregateExec, execution_plan::replace_children_if_necessary,
        sorts::sort::SortExec,
    },
};

use crate::{
    decorrelation, error::unsupported, joins::columns_of, recursion,
    relations::without_dependencies, seal::Seal, subquery, ties,
};

type Step = Arc<dyn ExecutionPlan>;

const MOST_ROWS_IN_A_HEAP: usize = 1 << 16;

/// Runs a plan from [`crate::Planner::whole_plan`], in a session that has no physical optimizer rules.
pub async fn run_whole(
    session: &SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    start(session, physical(session, plan).await?)
}

/// Runs what follows the fragments.
pub(crate) async fn run(
    session: &SessionState,
    plan: &LogicalPlan,
) -> Result<SendableRecordBatchStream> {
    run_whole(session, plan).await.map_err(subquery::explain)
}

fn optimized(session: &SessionState, plan: &LogicalPlan) -> Result<LogicalPlan> {
    let plan = recursion::as_streams(plan.clone(), session)?.transform_up_with_subqueries(|step| {
        decorrelation::prepared(with_plain_keys(step)?).map(Transformed::yes)
    });
    let plan = decorrelation::finished(session.optimize(&without_dependencies(plan.data()?)?)?)?;
    plan.transform_up_with_subqueries(with_spilling_sort).data()
}

/// A sort that is asked for its first rows keeps them in a heap, which cannot spill. So one for many sorts all.
fn with_spilling_sort(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match step {
        LogicalPlan::Sort(mut sort) if sort.fetch > Some(MOST_ROWS_IN_A_HEAP) => {
            let fetch = sort.fetch.take();
            let limited = LogicalPlanBuilder::from(LogicalPlan::Sort(sort)).limit(0, fetch)?;
            limited.build().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    }
}

/// DataFusion's rule for `DISTINCT` drops one whose rows it takes to be unique, and miscounts repeated keys.
fn with_plain_keys(step: LogicalPlan) -> Result<LogicalPlan> {
    match step {
        LogicalPlan::Distinct(Distinct::All(rows)) if decorrelation::gives_total(&rows) => {
            Ok(Arc::unwrap_or_clone(rows))
        }
        LogicalPlan::Distinct(Distinct::All(rows)) if !rows.schema().fields().is_empty() => {
            let keys = columns_of(rows.schema());
            Aggregate::try_new(rows, keys, Vec::new()).map(LogicalPlan::Aggregate)
        }
        LogicalPlan::Distinct(Distinct::On(mut on)) => {
            let (mut keys, mut sorted) = (HashSet::new(), HashSet::new());
            on.on_expr.retain(|key| keys.insert(key.clone()));
            on.sort_expr.iter_mut().for_each(|all| all.retain(|it| sorted.insert(it.expr.clone())));
            Ok(LogicalPlan::Distinct(Distinct::On(on)))
        }
        other => Ok(other),
    }
}

/// The steps of a plan, ready for [`start`].
pub(crate) async fn physical(session: &SessionState, plan: &LogicalPlan) -> Result<Step> {
    let plan = optimized(session, plan)?;
    let steps = session.query_planner().create_physical_plan(&plan, session).await?;
    let steps = JoinSelection::new().optimize(steps, session.config_options())?;
    CombinePartialFinalAggregate::new().optimize(steps, session.config_options())
}

pub(crate) fn start(session: &SessionState, steps: Step) -> Result<SendableRecordBatchStream> {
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
        Some(order) => {
            let order = ties::completed(order.into_single().into(), &rows.schema());
            Seal::sorted(SortExec::new(order, Arc::new(rows)))
        }
        None => rows,
    });
    let inputs = inputs.map(|rows| rows.batched_for(&step)).collect();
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
