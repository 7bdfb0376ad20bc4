//! Which groups a query needs: its `HAVING` and its `ORDER BY … LIMIT`, told to the fragment.
//!
//! This is a promise and not an order. Whoever holds all of a group may drop it early, and the
//! steps that follow the fragment still filter, sort and count whatever they are given.

use std::sync::Arc;

use arrow::compute::SortOptions;
use datafusion::{
    common::{
        DFSchema,
        tree_node::{Transformed, TransformedResult, TreeNode},
    },
    error::Result,
    logical_expr::{Expr, ExprSchemable, FetchType, LogicalPlan, Projection, SkipType, ident},
};

use crate::{cut::inline, typing::renamed, wire};

/// Its expressions read the columns of [`crate::Fragment::output_schema`]. By default every group
/// is needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sieve {
    /// A group is needed only if this is true of it.
    pub having: Option<Expr>,
    /// Which of those are the first. The keys, ascending with NULL first, settle all ties.
    pub order: Vec<(Expr, SortOptions)>,
    /// How many of the first are needed, counting those that `OFFSET` skips.
    pub limit: Option<usize>,
}

impl Sieve {
    /// Whether it keeps every group.
    pub fn is_open(&self) -> bool {
        self.having.is_none() && self.limit.is_none()
    }
}

/// Follows a fragment's groups up the plan, for as long as each step is one that a sieve can do.
pub(crate) struct Trail {
    output: DFSchema,
    /// Each column of the step in terms of `output`, where a worker could compute it.
    columns: Vec<Option<Expr>>,
    order: Vec<(Expr, SortOptions)>,
}

impl Trail {
    /// Starts at a step whose columns are those of `output` at these positions.
    pub(crate) fn new(output: DFSchema, positions: &[usize]) -> Self {
        let column = |&at: &usize| Some(Expr::from(output.qualified_field(at)));
        Self { columns: positions.iter().map(column).collect(), output, order: Vec::new() }
    }

    /// Adds what `step` drops to the sieve. `None` if no later step can be added.
    pub(crate) fn follow(
        mut self,
        step: &LogicalPlan,
        input: &DFSchema,
        sieve: &mut Sieve,
    ) -> Result<Option<Self>> {
        match step {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(projection) => {
                self.columns = projection.expr.iter().map(|it| self.portable(it, input)).collect();
            }
            // A second filter may rely on the first to keep it from dividing by zero.
            LogicalPlan::Filter(filter) if sieve.having.is_none() => {
                sieve.having = self.portable(&filter.predicate, input);
                return Ok(sieve.having.is_some().then_some(self));
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                let order = sort.expr.iter().map(|key| {
                    let value = self.portable(&key.expr, input)?;
                    let is_plain = !value.get_type(&self.output).ok()?.is_nested();
                    is_plain.then_some((value, SortOptions::new(!key.asc, key.nulls_first)))
                });
                let Some(order) = order.collect() else { return Ok(None) };
                self.order = order;
            }
            LogicalPlan::Limit(limit) => {
                if let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
                    (limit.get_skip_type()?, limit.get_fetch_type()?)
                {
                    (sieve.order, sieve.limit) = (self.order, Some(skip.saturating_add(fetch)));
                }
                return Ok(None);
            }
            _ => return Ok(None),
        }
        Ok(Some(self))
    }

    /// An expression of a step over the fragment's output, if every node would compute it alike.
    fn portable(&self, expr: &Expr, input: &DFSchema) -> Option<Expr> {
        let inlined = inline(expr, input, |at| self.columns[at].clone()).ok()??;
        (!inlined.is_volatile() && wire::can_send(&inlined, self.output.as_arrow()))
            .then_some(inlined)
    }
}

/// The steps that a trail has followed, with their sort settling ties as the sieve does. The sort may
/// be given any groups besides those that are needed, and must not prefer one of them.
pub(crate) fn with_ties_settled(steps: LogicalPlan, key_count: usize) -> Result<LogicalPlan> {
    let names = steps.schema().clone();
    let steps = carrying_keys(steps, key_count)?;
    let columns = steps.schema().columns().into_iter().take(names.fields().len());
    renamed(columns.map(Expr::Column).collect(), Arc::new(steps), &names)
}

/// The same steps with the fragment's keys as their last columns, and last in any order.
#[recursive::recursive]
fn carrying_keys(step: LogicalPlan, key_count: usize) -> Result<LogicalPlan> {
    let names = (0..key_count).map(|at| format!("\0key {at}"));
    let step = step.map_children(|input| carrying_keys(input, key_count).map(Transformed::yes));
    match step.data()? {
        slot @ LogicalPlan::TableScan(_) => {
            let columns = Vec::from_iter(slot.schema().columns().into_iter().map(Expr::Column));
            let keys = columns.clone().into_iter().zip(names).map(|(key, name)| key.alias(name));
            let columns = columns.into_iter().chain(keys).collect();
            Projection::try_new(columns, Arc::new(slot)).map(LogicalPlan::Projection)
        }
        LogicalPlan::Projection(Projection { mut expr, input, .. }) => {
            expr.extend(names.map(ident));
            Projection::try_new(expr, input).map(LogicalPlan::Projection)
        }
        LogicalPlan::Sort(mut sort) => {
            sort.expr.extend(names.map(|name| ident(name).sort(true, true)));
            Ok(LogicalPlan::Sort(sort))
        }
        other => other.recompute_schema(),
    }
}
