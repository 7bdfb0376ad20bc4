//! Finds out whether SQL leaves a query's answer open.
//!
//! `DISTINCT ON`, `row_number()` or `lag()` may take rows that tie in their order either way. The
//! recomputation takes one way, so an answer that differs from it may be just as right.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use datafusion::{
    common::tree_node::TreeNodeRecursion,
    logical_expr::{
        Distinct, Expr, LogicalPlan, Projection, WindowFrameUnits, WindowFunctionDefinition,
        expr::WindowFunction,
    },
};
use tallyfold_sql::statistic_of;

use crate::{fetch::Rows, naive::Side, recompute::run};

/// These give the same to all rows that tie, whatever their frame.
const BY_VALUE: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// Whether rows that differ tie in the order of some step that depends on their positions.
pub async fn decide_the_answer(plan: &LogicalPlan, rows: &Rows) -> Result<bool> {
    for (input, keys) in positional_orders(plan)? {
        let count = keys.len();
        let columns = input.schema().columns().into_iter().map(Expr::Column);
        let named = keys.into_iter().chain(columns).enumerate();
        let named = named.map(|(at, expr)| expr.alias(format!("column {at}"))).collect();
        let keyed = LogicalPlan::Projection(Projection::try_new(named, input)?);
        let mut first_with_key = BTreeMap::new();
        for row in &run(&keyed, rows, Side::Truth).await? {
            let (key, rest) = row.split_at(count);
            if *first_with_key.entry(key).or_insert(rest) != rest {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The input of each such step, and all the keys that it is sorted by.
fn positional_orders(plan: &LogicalPlan) -> Result<Vec<(Arc<LogicalPlan>, Vec<Expr>)>> {
    let mut orders = Vec::new();
    plan.apply_with_subqueries(|step| {
        match step {
            LogicalPlan::Distinct(Distinct::On(on)) => {
                let ordered = on.sort_expr.iter().flatten().map(|key| &key.expr);
                orders
                    .push((on.input.clone(), on.on_expr.iter().chain(ordered).cloned().collect()));
            }
            LogicalPlan::Window(window) => {
                for call in &window.window_expr {
                    if let Expr::WindowFunction(call) = call.clone().unalias_nested().data
                        && is_positional(&call)
                    {
                        let ordered = call.params.order_by.into_iter().map(|key| key.expr);
                        let keys = call.params.partition_by.into_iter().chain(ordered);
                        orders.push((window.input.clone(), keys.collect()));
                    }
                }
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(orders)
}

fn is_positional(WindowFunction { fun, params }: &WindowFunction) -> bool {
    match fun {
        WindowFunctionDefinition::AggregateUDF(function) if statistic_of(function).is_some() => {
            let frame = &params.window_frame;
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            frame.units == WindowFrameUnits::Rows && !is_whole
        }
        _ => !BY_VALUE.contains(&fun.name()),
    }
}
