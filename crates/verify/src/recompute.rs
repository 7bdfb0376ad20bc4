//! Runs the whole query on this machine, as written, with the naive aggregates.
//!
//! SQL leaves open the order of rows that tie, and which of them a `LIMIT` keeps. So the last
//! `LIMIT` is taken off, and each row comes with the keys that it was sorted by.

use std::{collections::BTreeSet, fmt, ops::Range, sync::Arc};

use anyhow::{Context, Result, anyhow};
use arrow::array::RecordBatch;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    datasource::{MemTable, provider_as_source},
    error as fusion,
    execution::SessionStateBuilder,
    functions_aggregate::first_last::first_value_udaf,
    logical_expr::{
        AggregateUDF, Distinct, DistinctOn, Expr, ExprSchemable, FetchType, LogicalPlan,
        Projection, SkipType, WindowFunctionDefinition, expr::AggregateFunction,
        utils::grouping_set_to_exprlist,
    },
    optimizer::{Optimizer, analyzer::resolve_grouping_function::ResolveGroupingFunction},
    physical_plan::common::collect,
    prelude::SessionConfig,
};
use tallyfold_model::ColumnType;
use tallyfold_sql::{error_of, run_whole, statistic_of, table_of};

use crate::{
    cell::Cell,
    fetch::Rows,
    lists::NaiveList,
    naive::{Naive, Side},
    subqueries::{counted, hides_an_outer_table, require_joinable},
};

/// DataFusion cannot run some plans without these. None touches an expression or an aggregate.
const RULES: [&str; 5] = [
    "replace_distinct_aggregate",
    "decorrelate_predicate_subquery",
    "scalar_subquery_to_join",
    "decorrelate_lateral_join",
    "extract_equijoin_predicate",
];

/// With these, a value that the query does not need is not computed, and so cannot fail.
const SPARING_RULES: [&str; 2] = ["push_down_filter", "optimize_projections"];

/// Marks an error that says nothing about the answer.
#[derive(Debug)]
pub struct Uncheckable;

impl fmt::Display for Uncheckable {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("this query cannot be verified")
    }
}

/// The names of the tables that a plan reads.
pub fn tables(plan: &LogicalPlan) -> Result<Vec<String>> {
    let mut names = BTreeSet::new();
    plan.apply_with_subqueries(|step| {
        if let LogicalPlan::TableScan(scan) = step {
            names.extend(table_of(scan).map(|table| table.spec.name.clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(names.into_iter().collect())
}

/// Whether some condition of a plan reads a column of times or dates.
pub fn tests_a_time(plan: &LogicalPlan) -> Result<bool> {
    let mut is_found = false;
    plan.apply_with_subqueries(|step| {
        if let LogicalPlan::Filter(filter) = step {
            is_found |= filter.predicate.exists(|node| {
                let is_time =
                    || node.get_type(filter.input.schema()).is_ok_and(|it| it.is_temporal());
                Ok(matches!(node, Expr::Column(_)) && is_time())
            })?;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(is_found)
}

/// The plan without its last `LIMIT` and with its sort keys as further columns, and the rows of
/// that which the `LIMIT` keeps.
pub fn opened(plan: &LogicalPlan) -> Result<(LogicalPlan, Range<usize>)> {
    if let LogicalPlan::Limit(limit) = plan
        && let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
    {
        let rows = with_sort_keys(&limit.input)?;
        let is_sorted = rows.schema().fields().len() > limit.input.schema().fields().len();
        if !is_sorted && rows.exists(|step| Ok(matches!(step, LogicalPlan::RecursiveQuery(_))))? {
            return Err(anyhow!("its recursion may not end without its LIMIT").context(Uncheckable));
        }
        return Ok((rows, skip..skip.saturating_add(fetch.unwrap_or(usize::MAX))));
    }
    Ok((with_sort_keys(plan)?, 0..usize::MAX))
}

fn with_sort_keys(plan: &LogicalPlan) -> Result<LogicalPlan> {
    let named = |(at, key): (usize, &Expr)| key.clone().alias(format!("sort key {at}"));
    if let LogicalPlan::Distinct(Distinct::On(on)) = plan
        && on.sort_expr.is_some()
    {
        let DistinctOn { on_expr, mut select_expr, sort_expr, input, .. } = on.clone();
        select_expr.extend(on_expr.iter().enumerate().map(named));
        let widened = DistinctOn::try_new(on_expr, select_expr, sort_expr, input)?;
        return Ok(LogicalPlan::Distinct(Distinct::On(widened)));
    }
    let columns = |plan: &LogicalPlan| plan.schema().columns().into_iter().map(Expr::Column);
    let (shown, sorted) = match plan {
        LogicalPlan::Projection(projection) => (projection.expr.clone(), &*projection.input),
        _ => (columns(plan).collect(), plan),
    };
    let LogicalPlan::Sort(sort) = sorted else { return Ok(plan.clone()) };
    let keys = sort.expr.iter().map(|key| &key.expr).enumerate().map(named);
    Ok(LogicalPlan::Projection(Projection::try_new(
        shown.into_iter().chain(keys).collect(),
        Arc::new(sorted.clone()),
    )?))
}

/// The plan's rows, with this side of each estimate.
pub async fn run(plan: &LogicalPlan, rows: &Rows, side: Side) -> Result<Vec<Vec<Cell>>> {
    match run_by(&RULES, plan, rows, side).await {
        // A subquery has not become a join, so its conditions would be pushed down as they are.
        Err(error) if error.is::<Uncheckable>() && hides_an_outer_table(plan)? => Err(error),
        Err(error) => {
            run_by(&[&RULES[..], &SPARING_RULES].concat(), plan, rows, side).await.or(Err(error))
        }
        done => done,
    }
}

async fn run_by(
    names: &[&str],
    plan: &LogicalPlan,
    rows: &Rows,
    side: Side,
) -> Result<Vec<Vec<Cell>>> {
    let mut rules = Optimizer::new().rules;
    rules.retain(|rule| names.contains(&rule.name()));
    let config = SessionConfig::new()
        .with_target_partitions(1)
        .set_bool("datafusion.execution.skip_physical_aggregate_schema_check", true);
    let session = SessionStateBuilder::new()
        .with_config(config)
        .with_aggregate_functions(vec![first_value_udaf()])
        .with_analyzer_rules(vec![Arc::new(ResolveGroupingFunction::new())])
        .with_optimizer_rules(rules)
        .with_physical_optimizer_rules(Vec::new())
        .build();
    let local =
        plan.clone().transform_up_with_subqueries(|step| localised(step, rows, side)).data()?;
    let start = async |plan: &LogicalPlan| {
        require_joinable(plan)?;
        run_whole(&session, plan).await
    };
    let defined = local.clone().transform_up_with_subqueries(counted);
    // Some subqueries that read the row of another query can be joined to it, but not counted.
    let batches = match async { start(&defined.data()?).await }.await {
        Err(_) => start(&local).await.map_err(error_of).context(Uncheckable)?,
        Ok(batches) => batches,
    };
    let mut result = Vec::new();
    for batch in collect(batches).await.map_err(error_of)? {
        for row in 0..batch.num_rows() {
            result.push(
                batch
                    .columns()
                    .iter()
                    .map(|column| Cell::at(column, row))
                    .collect::<Result<_>>()?,
            );
        }
    }
    Ok(result)
}

/// One step, reading the fetched rows and using the naive aggregates.
fn localised(
    step: LogicalPlan,
    rows: &Rows,
    side: Side,
) -> fusion::Result<Transformed<LogicalPlan>> {
    let keys = match &step {
        LogicalPlan::TableScan(scan) if table_of(scan).is_some() => {
            let schema = scan.source.schema();
            let batches =
                table_of(scan).and_then(|table| rows.get(&table.spec.name)).into_iter().flatten();
            let batches =
                batches.map(|batch| RecordBatch::try_new(schema.clone(), batch.columns().to_vec()));
            let table =
                MemTable::try_new(schema.clone(), vec![batches.collect::<Result<_, _>>()?])?;
            let mut scan = scan.clone();
            scan.source = provider_as_source(Arc::new(table));
            return Ok(Transformed::yes(LogicalPlan::TableScan(scan)));
        }
        LogicalPlan::Aggregate(aggregate) => grouping_set_to_exprlist(&aggregate.group_expr)?,
        _ => Vec::new(),
    };
    let keys: Vec<Expr> = keys.into_iter().cloned().collect();
    let replace = |function: &mut Arc<AggregateUDF>| {
        if statistic_of(function).is_some() {
            *function = Arc::new(Naive { original: AggregateUDF::clone(function), side }.into());
        }
    };
    let input = step
        .inputs()
        .first()
        .map(|input| input.schema().clone())
        .unwrap_or_else(|| DFSchema::empty().into());
    let is_ordered_list = |call: &AggregateFunction| {
        let is_of_columns = |value: &Expr| {
            value.get_type(&input).is_ok_and(|it| ColumnType::from_arrow(&it).is_some())
        };
        !call.params.order_by.is_empty() && call.params.args.first().is_some_and(is_of_columns)
    };
    step.map_expressions(|expr| {
        expr.transform_up(|mut node| {
            match &mut node {
                // DataFusion finds the argument of `grouping` among the keys only under its name.
                Expr::AggregateFunction(call) if call.func.name() == "grouping" => {
                    for argument in &mut call.params.args {
                        let key = keys.iter().find(|&key| key.clone().unalias() == *argument);
                        *argument = key.unwrap_or(argument).clone();
                    }
                }
                Expr::AggregateFunction(call) if is_ordered_list(call) => {
                    call.func = Arc::new(NaiveList(AggregateUDF::clone(&call.func)).into());
                }
                Expr::AggregateFunction(call) => replace(&mut call.func),
                Expr::WindowFunction(window) => {
                    if let WindowFunctionDefinition::AggregateUDF(function) = &mut window.fun {
                        replace(function);
                    }
                }
                _ => {}
            }
            Ok(Transformed::yes(node))
        })
    })
}
