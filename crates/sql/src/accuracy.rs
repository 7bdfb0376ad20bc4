//! What each column of an answer promises.
//!
//! An estimate keeps its bound while it is only passed on. Whatever is computed from one is
//! *derived*, and promises nothing. An estimate can also pick rows, in `HAVING`, in a join or
//! before a `LIMIT`. Each row that it picks still holds true values, but anything computed over
//! those rows together, be it an exact sum or a rank, is derived. So is whatever depends on an order
//! that an estimate has made.

use std::sync::Arc;

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{
        AggregateUDF, Case, Distinct, Expr, JoinType, LogicalPlan, SortExpr, WindowFrame,
        WindowFrameUnits, WindowFunctionDefinition,
    },
    prelude::Column,
};
use tallyfold_summary::Bound;

use crate::{state_tables::finished_statistic, statistic_of, ties::is_tiebreaker};

/// How close a column's values are to the truth.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Accuracy {
    /// They are what one machine would compute from all the rows.
    Exact,
    /// They are estimates that keep this bound.
    Within(Bound),
    /// They are computed from estimates, and have no stated bound.
    Derived,
}

/// What must be known of an answer's rows as a whole, whatever its columns promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Caveat {
    /// The true values might have picked other rows.
    PickedByEstimate,
    /// The true values might have put them in another order.
    OrderedByEstimate,
    /// The batches that a partial answer lacks might have ruled some of them out.
    PickedByPartialData,
    /// They lack the sessions and statements of gateways that have not answered.
    WithoutSomeGateways,
}

impl Caveat {
    /// The same in words.
    pub fn text(self) -> &'static str {
        match self {
            Self::PickedByEstimate => "an estimate has picked the rows",
            Self::OrderedByEstimate => "an estimate has ordered the rows",
            Self::PickedByPartialData => "the missing batches might have ruled out some rows",
            Self::WithoutSomeGateways => {
                "some gateways have not answered, and their rows are left out"
            }
        }
    }
}

/// Which values count as uncertain.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Doubt {
    Estimates,
    /// All that is computed over several rows, as in a partial answer, and which rows come first.
    Totals,
}

/// The accuracy of a plan's result.
#[derive(Clone, Default)]
pub(crate) struct Promises {
    pub(crate) columns: Vec<(Column, Accuracy)>,
    /// Whether an estimate decided which rows there are.
    pub(crate) picked_by_estimate: bool,
    ordered_by_estimate: bool,
}

impl Promises {
    pub(crate) fn caveats(&self) -> Vec<Caveat> {
        let picked = self.picked_by_estimate.then_some(Caveat::PickedByEstimate);
        let ordered = self.ordered_by_estimate.then_some(Caveat::OrderedByEstimate);
        picked.into_iter().chain(ordered).collect()
    }
}

/// `outer` holds the columns of the queries around a subquery.
#[recursive::recursive]
pub(crate) fn promises(
    plan: &LogicalPlan,
    outer: &[(Column, Accuracy)],
    doubt: Doubt,
) -> Result<Promises> {
    let mut inputs: Vec<Promises> = Vec::new();
    let mut below = Promises::default();
    for input in plan.inputs() {
        // The right side of a lateral join may read the left.
        let input = promises(input, &[&below.columns, outer].concat(), doubt)?;
        below.columns.extend(input.columns.iter().cloned());
        below.picked_by_estimate |= input.picked_by_estimate;
        below.ordered_by_estimate |= input.ordered_by_estimate;
        inputs.push(input);
    }
    let scope = Scope {
        visible: [&below.columns, outer].concat(),
        picked: below.picked_by_estimate,
        ordered: below.ordered_by_estimate,
        doubt,
    };
    let passed_on = below.columns.iter().map(|(_, accuracy)| *accuracy);
    let any_estimate = passed_on.clone().any(|accuracy| accuracy != Accuracy::Exact);
    let mut own = Vec::new();
    plan.apply_expressions(|expr| {
        own.push(scope.of(expr)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    let is_inexact = |accuracies: &[Accuracy]| accuracies.iter().any(|&one| one != Accuracy::Exact);
    let (mut picked, mut ordered) = (below.picked_by_estimate, below.ordered_by_estimate);
    let width = plan.schema().fields().len();
    let all =
        |inexact: bool| vec![if inexact { Accuracy::Derived } else { Accuracy::Exact }; width];
    let columns: Vec<_> = match plan {
        LogicalPlan::Projection(_) => own,
        LogicalPlan::Window(_) => passed_on.chain(own).collect(),
        LogicalPlan::Aggregate(aggregate) => {
            let keys = aggregate.group_expr.len();
            if is_inexact(&own[..keys]) {
                picked = true;
                own[keys..].fill(Accuracy::Derived);
            }
            picked &= keys > 0;
            ordered &= keys > 0;
            own
        }
        LogicalPlan::Union(_) => {
            let merged = |at: usize| {
                let mut each = inputs.iter().map(|input| input.columns[at].1);
                let first = each.next().unwrap_or(Accuracy::Exact);
                if each.all(|other| other == first) { first } else { Accuracy::Derived }
            };
            (0..width).map(merged).collect()
        }
        LogicalPlan::Join(join) => {
            picked |= is_inexact(&own);
            // A NULL that stands for "no match" is only as sure as the matching.
            let (left, right) = match join.join_type {
                JoinType::Left => (false, is_inexact(&own) || inputs[1].picked_by_estimate),
                JoinType::Right => (is_inexact(&own) || inputs[0].picked_by_estimate, false),
                JoinType::Full => (picked, picked),
                _ => (false, false),
            };
            let from_left = inputs[0].columns.len();
            let padded = |(at, accuracy)| match if at < from_left { left } else { right } {
                true => Accuracy::Derived,
                false => accuracy,
            };
            let skipped = if matches!(join.join_type, JoinType::RightSemi | JoinType::RightAnti) {
                from_left
            } else {
                0
            };
            passed_on.enumerate().skip(skipped).map(padded).collect()
        }
        LogicalPlan::Distinct(Distinct::On(on)) => {
            let (keys, rest) = own.split_at(on.on_expr.len());
            let (selected, order) = rest.split_at(width);
            picked |= is_inexact(keys) || is_inexact(order) || doubt == Doubt::Totals;
            // Unless it is told otherwise, it takes the row of each key that comes first.
            let asked = on.sort_expr.iter().flatten().filter(|key| !is_tiebreaker(key)).count();
            let is_by_order = ordered && asked <= keys.len();
            picked |= is_by_order;
            let is_key = |value: &Expr| on.on_expr.contains(&value.clone().unalias());
            let taken = |(value, accuracy): (&Expr, &Accuracy)| match is_by_order && !is_key(value)
            {
                true => Accuracy::Derived,
                false => *accuracy,
            };
            on.select_expr.iter().zip(selected).map(taken).collect()
        }
        LogicalPlan::Unnest(unnest) => {
            picked |= unnest
                .list_type_columns
                .iter()
                .any(|&(at, _)| below.columns[at].1 != Accuracy::Exact);
            unnest.dependency_indices.iter().map(|&at| below.columns[at].1).collect()
        }
        LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Distinct(_)
        | LogicalPlan::Subquery(_)
        | LogicalPlan::SubqueryAlias(_) => {
            match plan {
                LogicalPlan::Sort(sort) => {
                    let asked = sort.expr.iter().filter(|key| !is_tiebreaker(key)).count();
                    ordered = doubt == Doubt::Totals && asked > 0 || is_inexact(&own[..asked]);
                }
                LogicalPlan::Limit(_) => picked |= ordered,
                LogicalPlan::Distinct(_) => picked |= any_estimate,
                _ => picked |= is_inexact(&own),
            }
            passed_on.collect()
        }
        _ => all(any_estimate || picked || is_inexact(&own)),
    };
    let columns = plan.schema().columns().into_iter().zip(columns).collect();
    Ok(Promises { columns, picked_by_estimate: picked, ordered_by_estimate: ordered })
}

/// What the expressions of one step can read.
struct Scope {
    visible: Vec<(Column, Accuracy)>,
    picked: bool,
    ordered: bool,
    doubt: Doubt,
}

impl Scope {
    #[recursive::recursive]
    fn of(&self, expr: &Expr) -> Result<Accuracy> {
        let (mut inexact, mut bound) = (false, None);
        match expr {
            Expr::Alias(alias) => return self.of(&alias.expr),
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let named = || self.visible.iter().filter(|(other, _)| other.name == column.name);
                let found = named().find(|(other, _)| other == column).or_else(|| named().next());
                return Ok(found.map_or(Accuracy::Derived, |(_, accuracy)| *accuracy));
            }
            // Exact conditions pass a value on or leave it out, as an outer join does.
            Expr::Case(case) if case.expr.is_none() => return self.of_case(case),
            Expr::ScalarSubquery(subquery) => return self.of_subquery(&subquery.subquery),
            Expr::InSubquery(among) => {
                inexact = self.of_subquery(&among.subquery.subquery)? != Accuracy::Exact
            }
            Expr::Exists(exists) => {
                inexact = promises(&exists.subquery.subquery, &self.visible, self.doubt)?
                    .picked_by_estimate
            }
            Expr::AggregateFunction(call) => {
                let follows_rows = makes_a_list(&call.func) && is_unasked(&call.params.order_by);
                inexact = self.doubts_total(follows_rows);
                bound = statistic_of(&call.func).and_then(|statistic| statistic.bound());
            }
            Expr::ScalarFunction(call) if call.name() == "relabel" => {
                return self.of(&call.args[0]);
            }
            Expr::ScalarFunction(call) => {
                bound = finished_statistic(&call.func).and_then(|it| it.bound())
            }
            Expr::WindowFunction(window) => {
                let mut heeds_order = true;
                if let WindowFunctionDefinition::AggregateUDF(function) = &window.fun {
                    let WindowFrame { units, start_bound, end_bound, .. } =
                        &window.params.window_frame;
                    let is_whole = start_bound.is_unbounded() && end_bound.is_unbounded();
                    heeds_order =
                        makes_a_list(function) || *units == WindowFrameUnits::Rows && !is_whole;
                    bound = statistic_of(function).and_then(|statistic| statistic.bound());
                }
                inexact = self.doubts_total(heeds_order && is_unasked(&window.params.order_by));
            }
            _ => {}
        }
        expr.apply_children(|operand| {
            inexact |= self.of(operand)? != Accuracy::Exact;
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(if inexact {
            Accuracy::Derived
        } else {
            bound.map_or(Accuracy::Exact, Accuracy::Within)
        })
    }

    fn of_case(&self, case: &Case) -> Result<Accuracy> {
        let mut shared = None;
        for result in case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr) {
            let own = self.of(result)?;
            if *shared.get_or_insert(own) != own {
                return Ok(Accuracy::Derived);
            }
        }
        for (condition, _) in &case.when_then_expr {
            if self.of(condition)? != Accuracy::Exact {
                return Ok(Accuracy::Derived);
            }
        }
        Ok(shared.unwrap_or(Accuracy::Exact))
    }

    /// Whether a value that is computed over several rows is uncertain, whatever its operands are.
    fn doubts_total(&self, follows_rows: bool) -> bool {
        self.picked || self.ordered && follows_rows || self.doubt == Doubt::Totals
    }

    fn of_subquery(&self, plan: &LogicalPlan) -> Result<Accuracy> {
        let result = promises(plan, &self.visible, self.doubt)?;
        let first = result.columns.first().filter(|_| !result.picked_by_estimate);
        Ok(first.map_or(Accuracy::Derived, |(_, accuracy)| *accuracy))
    }
}

/// Whether it lists its values as they come. Our own statistic of that name sorts them.
fn makes_a_list(function: &Arc<AggregateUDF>) -> bool {
    matches!(function.name(), "array_agg" | "string_agg") && statistic_of(function).is_none()
}

/// Whether the query has asked for none of this order.
fn is_unasked(order: &[SortExpr]) -> bool {
    order.iter().all(|key| is_tiebreaker(key) || key.expr.column_refs().is_empty())
}
