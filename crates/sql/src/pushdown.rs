//! Which groups a query needs: its `HAVING` and its `ORDER BY … LIMIT`, told to the fragment.
//!
//! This is a promise and not an order. Whoever holds all of a group may drop it early, and the
//! steps that follow the fragment still filter, sort and count whatever they are given.

use arrow::compute::SortOptions;
use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{Expr, ExprSchemable, FetchType, LogicalPlan, SkipType},
};

use crate::{cut::inline, ties::is_tiebreaker, wire};

/// Its expressions read the columns of [`crate::Fragment::output_schema`]. By default every group
/// is needed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct GroupPushdown {
    /// A group is needed only if this is true of it.
    pub having: Option<Expr>,
    /// Which of those are the first. The keys, ascending with NULL first, settle all ties.
    pub order: Vec<(Expr, SortOptions)>,
    /// How many of the first are needed, counting those that `OFFSET` skips.
    pub limit: Option<usize>,
}

impl GroupPushdown {
    /// Whether it keeps every group.
    pub fn is_open(&self) -> bool {
        self.having.is_none() && self.limit.is_none()
    }
}

/// Follows a fragment's groups up the plan, for as long as each step is one that a pushdown can do.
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

    /// Adds what `step` drops to the pushdown. `None` if no later step can be added.
    pub(crate) fn follow(
        mut self,
        step: &LogicalPlan,
        input: &DFSchema,
        pushdown: &mut GroupPushdown,
    ) -> Result<Option<Self>> {
        match step {
            LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(projection) => self.project(&projection.expr, input),
            // A second filter may rely on the first to keep it from dividing by zero.
            LogicalPlan::Filter(filter) if pushdown.having.is_none() => {
                pushdown.having = self.portable(&filter.predicate, input);
                return Ok(pushdown.having.is_some().then_some(self));
            }
            LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
                // A pushdown breaks ties by the same keys without being told.
                let order = sort.expr.iter().filter(|key| !is_tiebreaker(key)).map(|key| {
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
                    (pushdown.order, pushdown.limit) =
                        (self.order, Some(skip.saturating_add(fetch)));
                }
                return Ok(None);
            }
            _ => return Ok(None),
        }
        Ok(Some(self))
    }

    /// Moves on to a step that has these columns.
    pub(crate) fn project(&mut self, columns: &[Expr], input: &DFSchema) {
        self.columns = columns.iter().map(|it| self.portable(it, input)).collect();
    }

    /// An expression of a step over the fragment's output, if every node would compute it alike.
    pub(crate) fn portable(&self, expr: &Expr, input: &DFSchema) -> Option<Expr> {
        let inlined = inline(expr, input, |at| self.columns[at].clone()).ok()??;
        (!inlined.is_volatile() && wire::can_send(&inlined, self.output.as_arrow()))
            .then_some(inlined)
    }
}
