//! Plans a view's groups as the merge of two aggregates.
//!
//! ```text
//!                 finish each statistic
//!                 merge the stored columns              at the gateway
//!                  ╱                 ╲
//!  stored columns of the rows    merged stored columns    on the workers
//!         the table                the state table
//! ```
//!
//! Both are ordinary fragments at one snapshot, so pruning, caches and partial answers need to know of no view.

use std::{collections::BTreeSet, sync::Arc};

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{
        Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder, Projection, Union,
        ident,
        utils::{conjunction, split_conjunction_owned},
    },
};
use tallyfold_model::{Catalog, Table};

use super::{
    Layout,
    functions::{MERGED, finish, misuse},
    groups::{Groups, group_name, is_local, measure_name, reads_keys, with_keys},
    is_mark,
    layout::{misfit, stored_columns},
};
use crate::{
    Measure, aggregate,
    cut::position,
    error::{carry, unsupported},
    joins::columns_of,
    names::rows_of,
    relations::unnamed_scan,
    scalar,
    typing::renamed,
};

/// The plan with each view's states merged in, and with no call of `merged` left.
pub(crate) fn with_states(plan: LogicalPlan, catalog: &Catalog) -> Result<LogicalPlan> {
    if !any_step(&plan, |step| is_mark(step) || calls_merged(step))? {
        return Ok(plan);
    }
    let rewritten = plan.transform_down_with_subqueries(|step| {
        Ok(Transformed::yes(match Groups::of(&step, catalog)? {
            Some(groups) if groups.states.is_some() || groups.has_merged => {
                planned(groups, step.schema(), catalog)?
            }
            _ => with_local_conditions_first(step, catalog)?,
        }))
    });
    let plan = rewritten.data()?;
    match any_step(&plan, calls_merged)? {
        true => Err(misuse()),
        // To read a view without its states would give a wrong answer.
        false if any_step(&plan, is_mark)? => {
            Err(unsupported("a view with a \"retention\" cannot be read in this way"))
        }
        false => Ok(plan),
    }
}

fn any_step(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> Result<bool> {
    let search = plan.apply_with_subqueries(|step| {
        Ok(if test(step) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

fn calls_merged(step: &LogicalPlan) -> bool {
    let is_merged = |node: &Expr| {
        Ok(match node {
            Expr::AggregateFunction(call) => call.func.name() == MERGED,
            Expr::WindowFunction(call) => call.fun.name() == MERGED,
            _ => false,
        })
    };
    let calls = match step {
        LogicalPlan::Aggregate(aggregate) => &aggregate.aggr_expr[..],
        LogicalPlan::Window(window) => &window.window_expr,
        _ => &[],
    };
    calls.iter().any(|call| call.exists(is_merged).unwrap_or(true))
}

/// Cuts a filter of a view in two, so that a subquery in it keeps no other condition from the workers.
fn with_local_conditions_first(step: LogicalPlan, catalog: &Catalog) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(Filter { predicate, input, .. }) = &step else { return Ok(step) };
    if Groups::of(input, catalog)?.is_none_or(|it| it.states.is_none()) {
        return Ok(step);
    }
    let (local, others) =
        split_conjunction_owned(predicate.clone()).into_iter().partition(is_local);
    filtered(filtered(LogicalPlan::clone(input), local)?, others)
}

fn filtered(input: LogicalPlan, conditions: Vec<Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(all) => Filter::try_new(all, input.into()).map(LogicalPlan::Filter),
        None => Ok(input),
    }
}

fn planned(groups: Groups, names: &DFSchema, catalog: &Catalog) -> Result<LogicalPlan> {
    let read = groups.columns.iter().chain(&groups.having).flat_map(Expr::column_refs);
    let read = BTreeSet::from_iter(read.map(|column| &column.name));
    let measures =
        groups.measures.iter().enumerate().map(|(at, it)| (measure_name(at), it.clone()));
    let measures = Vec::from_iter(measures.filter(|(name, _)| read.contains(name)));
    let finished = match &groups.states {
        _ if groups.groups.is_empty() && measures.is_empty() => {
            LogicalPlanBuilder::empty(true).build()?
        }
        Some(states) => merged_with(states, &groups, measures, catalog)?,
        None => aggregated(&groups, LogicalPlan::clone(&groups.rows), &groups.keys, measures)?,
    };
    renamed(groups.columns, filtered(finished, groups.having)?.into(), names)
}

/// Some measures for each of the groups, of rows that have these values for the view's keys.
fn aggregated(
    groups: &Groups,
    rows: LogicalPlan,
    keys: &[Expr],
    measures: Vec<(String, Measure)>,
) -> Result<LogicalPlan> {
    let rows =
        filtered(rows, groups.filter.iter().map(|it| with_keys(it, keys)).collect::<Result<_>>()?)?;
    let by = groups
        .groups
        .iter()
        .enumerate()
        .map(|(at, it)| Ok(with_keys(it, keys)?.alias(group_name(at))));
    let call = |(name, it): (String, Measure)| {
        Ok(aggregate::call(it.statistic, with_keys(&it.argument, keys)?).alias(name))
    };
    let (by, calls) =
        (by.collect::<Result<_>>()?, measures.into_iter().map(call).collect::<Result<_>>()?);
    Aggregate::try_new(rows.into(), by, calls).map(LogicalPlan::Aggregate)
}

fn column_name(at: usize) -> String {
    format!("\0stored {at}")
}

/// The same over both a view's rows and its states.
fn merged_with(
    states: &Arc<Table>,
    groups: &Groups,
    measures: Vec<(String, Measure)>,
    catalog: &Catalog,
) -> Result<LogicalPlan> {
    let table = catalog.origin_of(states);
    let layout = Layout::of(states, table)?;
    let scan = unnamed_scan("states", states.id, rows_of(states, catalog)?)?.build()?;
    let (kept, rows) = (columns_of(scan.schema()), groups.rows.schema());
    let mut kept_keys = Vec::new();
    for key in 0..groups.keys.len() {
        let key = groups.key_over_table(key, table)?;
        kept_keys.push(
            kept[layout.keys.iter().position(|it| *it == key).ok_or_else(|| misfit(states))?]
                .clone(),
        );
    }
    // Each stored column, as a measure of the rows and as one of the states.
    let mut columns = Vec::new();
    let mut statistics = Vec::new();
    for (name, Measure { statistic, argument }) in measures {
        let of_rows = with_keys(&argument, &groups.keys)?;
        let mut places = Vec::new();
        let stored = stored_columns(&statistic, &of_rows, rows, layout.seed)?;
        let input = stored[0].argument.get_type(rows)?;
        for (nth, column) in stored.into_iter().enumerate() {
            let of_states = if reads_keys(&argument) {
                stored_columns(
                    &statistic,
                    &with_keys(&argument, &kept_keys)?,
                    scan.schema(),
                    layout.seed,
                )?
                .remove(nth)
            } else {
                let wanted =
                    Measure { argument: groups.over_table(&column.argument)?, ..column.clone() };
                let at = layout
                    .states
                    .iter()
                    .position(|it| *it == wanted)
                    .ok_or_else(|| misfit(states))?;
                Measure {
                    statistic: column.statistic.merger(),
                    argument: kept[layout.keys.len() + at].clone(),
                }
            };
            places.push(position(&mut columns, [column, of_states]));
        }
        statistics.push((name, statistic, input, places));
    }
    let side = |side: usize| {
        Vec::from_iter(
            columns.iter().enumerate().map(|(at, it)| (column_name(at), it[side].clone())),
        )
    };
    let of_rows = aggregated(groups, LogicalPlan::clone(&groups.rows), &groups.keys, side(0))?;
    let both = union(of_rows, aggregated(groups, scan, &kept_keys, side(1))?)?;
    let mut finished = Vec::from_iter((0..groups.groups.len()).map(|at| ident(group_name(at))));
    let merge = |(name, it): (String, Measure)| {
        aggregate::call(it.statistic.merger(), ident(&name)).alias(name)
    };
    let merged = Aggregate::try_new(
        both.into(),
        finished.clone(),
        side(0).into_iter().map(merge).collect(),
    )?;
    for (name, statistic, input, places) in statistics {
        let mut values = Vec::from_iter(places.iter().map(|&at| ident(column_name(at))));
        let value = match columns[places[0]][0].statistic == statistic {
            true => converted(
                values.remove(0),
                &merged.schema,
                &statistic.result_type(&input).map_err(carry)?,
            )?,
            false => finish(statistic, input, values),
        };
        finished.push(value.alias(name));
    }
    Projection::try_new(finished, LogicalPlan::Aggregate(merged).into())
        .map(LogicalPlan::Projection)
}

/// The rows of both, in the wider types of the states' totals.
fn union(of_rows: LogicalPlan, of_states: LogicalPlan) -> Result<LogicalPlan> {
    let schema = of_states.schema().clone();
    let columns = columns_of(of_rows.schema()).into_iter().zip(schema.fields());
    let columns = columns.map(|(it, field)| converted(it, of_rows.schema(), field.data_type()));
    let of_rows = renamed(columns.collect::<Result<_>>()?, of_rows.into(), &schema)?;
    // Each side has each key once, which DataFusion must not believe of the union.
    let schema = DFSchema::try_from(schema.inner().clone())?.into();
    Ok(LogicalPlan::Union(Union { inputs: vec![of_rows.into(), of_states.into()], schema }))
}

fn converted(value: Expr, schema: &DFSchema, to: &DataType) -> Result<Expr> {
    if value.get_type(schema)? == *to { Ok(value) } else { scalar::cast(value, to) }
}
