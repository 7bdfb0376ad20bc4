//! How DataFusion is set up to run what follows the fragments.
//!
//! It runs in one partition, spills what does not fit its memory, and runs with only the optimizer
//! rules without which a plan would not run or would be needlessly slow. None of them rewrites an
//! expression or an aggregate.

use std::{fmt, path::PathBuf, sync::Arc};

use arrow::datatypes::SchemaRef;
use datafusion::{
    catalog::streaming::StreamingTable,
    common::{
        NullEquality,
        tree_node::{Transformed, TransformedResult, TreeNodeRecursion},
    },
    datasource::provider_as_source,
    error::Result,
    execution::{
        SendableRecordBatchStream, SessionState, SessionStateBuilder, TaskContext,
        disk_manager::{DiskManagerBuilder, DiskManagerMode},
        runtime_env::RuntimeEnvBuilder,
    },
    functions_aggregate::first_last::first_value_udaf,
    logical_expr::{LogicalPlan, LogicalPlanBuilder, Projection, TableSource},
    optimizer::{self as logical, OptimizerConfig, OptimizerRule},
    physical_plan::{stream::RecordBatchStreamAdapter, streaming::PartitionStream},
    prelude::SessionConfig,
};
use parking_lot::Mutex;

use crate::{
    error::{bad_sql, unsupported},
    memory_pool::SplitPool,
    spills, steps,
};

/// The most rows that a step is given at once.
pub(crate) const BATCH_ROWS: usize = 8192;

#[derive(Debug)]
pub(crate) struct Session {
    state: SessionState,
}

pub(crate) fn start(memory_bytes: usize, spill_dir: Option<PathBuf>) -> Result<Session> {
    let spills = spill_dir.map_or(Ok(DiskManagerMode::Disabled), spills::within)?;
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(SplitPool::new(memory_bytes)))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(spills))
        // Each file that is being merged takes memory that the pool does not see.
        .with_max_spill_merge_fan_in(16);
    let mut config = SessionConfig::new()
        .with_target_partitions(1)
        .with_batch_size(BATCH_ROWS)
        .with_create_default_catalog_and_schema(false);
    let options = config.options_mut();
    options.optimizer.max_passes = 1;
    options.execution.skip_physical_aggregate_schema_check = true;
    // Every sort sets this aside, and most of ours have a few hundred rows.
    options.execution.sort_spill_reservation_bytes = 256 << 10;
    let builder = SessionStateBuilder::new()
        .with_session_id(String::new())
        .with_config(config)
        .with_runtime_env(runtime.build_arc()?)
        .with_aggregate_functions(vec![first_value_udaf()])
        .with_analyzer_rules(Vec::new())
        .with_optimizer_rules(vec![
            Arc::new(logical::replace_distinct_aggregate::ReplaceDistinctWithAggregate::new()),
            Arc::new(logical::decorrelate_predicate_subquery::DecorrelatePredicateSubquery::new()),
            Arc::new(logical::scalar_subquery_to_join::ScalarSubqueryToJoin::new()),
            Arc::new(logical::decorrelate_lateral_join::DecorrelateLateralJoin::new()),
            Arc::new(logical::extract_equijoin_predicate::ExtractEquijoinPredicate::new()),
            Arc::new(KeyedJoins),
            Arc::new(logical::push_down_limit::PushDownLimit::new()),
            // A sort that is asked for its first 0 rows panics.
            Arc::new(logical::eliminate_limit::EliminateLimit::new()),
        ])
        .with_physical_optimizer_rules(Vec::new());
    Ok(Session { state: builder.build() })
}

/// DataFusion's rule that finds keys for `FROM a, b WHERE a.k = b.k`. It takes neighbouring joins apart
/// and makes them anew all alike, so it is left out where some match NULL with NULL and others do not.
#[derive(Debug)]
struct KeyedJoins;

impl OptimizerRule for KeyedJoins {
    fn name(&self) -> &str {
        "keyed_joins"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let matching = |step: &LogicalPlan| match step {
            LogicalPlan::Join(join) => Some(join.null_equality),
            LogicalPlan::Filter(_) => Some(NullEquality::NullEqualsNothing),
            _ => None,
        };
        let is_mixed = plan.apply_with_subqueries(|step| {
            let mut joins =
                step.inputs().into_iter().filter(|it| matches!(it, LogicalPlan::Join(_)));
            Ok(match matching(step).is_some_and(|own| joins.any(|it| matching(it) != Some(own))) {
                true => TreeNodeRecursion::Stop,
                false => TreeNodeRecursion::Continue,
            })
        })? == TreeNodeRecursion::Stop;
        if is_mixed {
            return Ok(Transformed::no(plan));
        }
        let plan = plan.transform_up_with_subqueries(with_keys_in_one_input).data()?;
        logical::eliminate_cross_join::EliminateCrossJoin::new().rewrite(plan, config)
    }
}

/// In its new order of joins, that rule loses a key whose columns are no longer on one side. So a side
/// of which a key reads several columns is put under a projection, which the rule does not take apart.
fn with_keys_in_one_input(mut step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &mut step else { return Ok(Transformed::no(step)) };
    let (left_keys, right_keys): (Vec<_>, Vec<_>) = join.on.iter().cloned().unzip();
    for (side, keys) in [(&mut join.left, left_keys), (&mut join.right, right_keys)] {
        if keys.iter().any(|key| key.column_refs().len() > 1) {
            let whole = Projection::new_from_schema(side.clone(), side.schema().clone());
            *side = Arc::new(LogicalPlan::Projection(whole));
        }
    }
    Ok(Transformed::yes(step))
}

/// A leaf of a plan that stands for the result of the fragment at this position.
pub(crate) fn slot(fragment: usize, schema: SchemaRef) -> Result<LogicalPlan> {
    let source = slot_source(fragment, schema);
    LogicalPlanBuilder::scan(format!("fragment_{fragment}"), source, None)?.build()
}

/// What a [`slot`] scans.
pub(crate) fn slot_source(fragment: usize, schema: SchemaRef) -> Arc<dyn TableSource> {
    Arc::new(Slot { fragment, schema })
}

/// The position of the fragment that a step stands for, if it is a [`slot`].
pub(crate) fn slot_of(step: &LogicalPlan) -> Option<usize> {
    let LogicalPlan::TableScan(scan) = step else { return None };
    Some(scan.source.downcast_ref::<Slot>()?.fragment)
}

/// Whether a step is one that [`slot`] made.
pub(crate) fn is_slot(step: &LogicalPlan) -> bool {
    slot_of(step).is_some()
}

struct Slot {
    fragment: usize,
    schema: SchemaRef,
}

impl TableSource for Slot {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// Runs a plan with one input in each slot.
pub(crate) async fn run(
    session: &Session,
    plan: LogicalPlan,
    inputs: Vec<SendableRecordBatchStream>,
) -> Result<SendableRecordBatchStream> {
    let mut inputs: Vec<_> = inputs.into_iter().map(Some).collect();
    let filled = plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::TableScan(mut scan) = step else { return Ok(Transformed::no(step)) };
        if let Some(Slot { fragment, schema }) = scan.source.downcast_ref() {
            let rows = inputs.get_mut(*fragment).and_then(Option::take);
            let rows = rows.ok_or_else(|| bad_sql(format!("fragment {fragment} has no input")))?;
            let input = read_once(schema.clone(), rows);
            scan.source =
                provider_as_source(Arc::new(StreamingTable::try_new(schema.clone(), vec![input])?));
        }
        Ok(Transformed::yes(LogicalPlan::TableScan(scan)))
    });
    steps::run(&session.state, &filled.data()?).await
}

/// Makes a stream the leaf of a plan.
pub(crate) fn read_once(
    schema: SchemaRef,
    rows: SendableRecordBatchStream,
) -> Arc<dyn PartitionStream> {
    Arc::new(Input { schema, rows: Mutex::new(Some(rows)) })
}

/// A fragment's result, which can be read once.
struct Input {
    schema: SchemaRef,
    rows: Mutex<Option<SendableRecordBatchStream>>,
}

impl fmt::Debug for Input {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Input")
    }
}

impl PartitionStream for Input {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        self.rows.lock().take().unwrap_or_else(|| {
            let refusal = Err(unsupported("this form of subquery is not supported; use a join"));
            Box::pin(RecordBatchStreamAdapter::new(
                self.schema.clone(),
                futures::stream::iter([refusal]),
            ))
        })
    }
}
