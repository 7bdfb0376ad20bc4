//! Finds out whether SQL leaves a query's answer open.
//!
//! `LIMIT`, `DISTINCT ON`, `row_number()` or `lag()` may take rows that tie in their order either way.
//! The recomputation takes one way, so an answer that differs from it may be just as right.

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

use crate::{
    fetch::Rows,
    naive::Side,
    recompute::{opened, run},
};

/// These give the same to all rows that tie, whatever their frame.
const BY_VALUE: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// The steps of a plan, and the calls of its windows, whose results some ties decide.
#[derive(Default)]
pub struct Ties {
    pub steps: Vec<LogicalPlan>,
    pub calls: Vec<Expr>,
}

impl Ties {
    /// A step that cannot be run by itself, as in a correlated subquery, is taken to have ties.
    pub async fn of(plan: &LogicalPlan, rows: &Rows) -> Result<Self> {
        let mut steps = Vec::new();
        plan.apply_with_subqueries(|step| {
            steps.push(step.clone());
            Ok(TreeNodeRecursion::Continue)
        })?;
        let mut ties = Self::default();
        for step in steps {
            match &step {
                LogicalPlan::Limit(_) if cuts_a_tie(&step, rows).await.unwrap_or(true) => {
                    ties.steps.push(step);
                }
                LogicalPlan::Distinct(Distinct::On(on)) => {
                    let ordered = on.sort_expr.iter().flatten().map(|key| &key.expr);
                    let keys = on.on_expr.iter().chain(ordered).cloned().collect();
                    if has_ties(&on.input, keys, rows).await.unwrap_or(true) {
                        ties.steps.push(step);
                    }
                }
                LogicalPlan::Window(window) => {
                    for expr in &window.window_expr {
                        if let Expr::WindowFunction(call) = expr.clone().unalias_nested().data
                            && is_positional(&call)
                        {
                            let ordered = call.params.order_by.into_iter().map(|key| key.expr);
                            let keys =
                                call.params.partition_by.into_iter().chain(ordered).collect();
                            if has_ties(&window.input, keys, rows).await.unwrap_or(true) {
                                ties.calls.push(expr.clone());
                            }
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(ties)
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.calls.is_empty()
    }
}

/// Whether rows that differ have the same keys.
async fn has_ties(input: &Arc<LogicalPlan>, keys: Vec<Expr>, rows: &Rows) -> Result<bool> {
    let count = keys.len();
    let columns = input.schema().columns().into_iter().map(Expr::Column);
    let named = keys.into_iter().chain(columns).enumerate();
    let named = named.map(|(at, expr)| expr.alias(format!("column {at}"))).collect();
    let keyed = LogicalPlan::Projection(Projection::try_new(named, input.clone())?);
    let mut first_with_key = BTreeMap::new();
    Ok(run(&keyed, rows, Side::Truth).await?.iter().any(|row| {
        let (key, rest) = row.split_at(count);
        *first_with_key.entry(key).or_insert(rest) != rest
    }))
}

/// Whether a `LIMIT` keeps only some of several rows that differ and have the same keys.
async fn cuts_a_tie(limit: &LogicalPlan, rows: &Rows) -> Result<bool> {
    let (keyed, kept) = opened(limit)?;
    if keyed == *limit {
        return Ok(true);
    }
    let width = limit.schema().fields().len();
    let all = run(&keyed, rows, Side::Truth).await?;
    let is_cut_at = |edge: usize| {
        let Some([before, after]) = all.get(edge.saturating_sub(1)..edge.saturating_add(1)) else {
            return false;
        };
        before[width..] == after[width..]
            && all.iter().any(|row| row[width..] == after[width..] && row != after)
    };
    Ok(!kept.is_empty() && (is_cut_at(kept.start) || is_cut_at(kept.end)))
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
