//! What each column of an answer promises.
//!
//! An estimate keeps its bound while it is only passed on. Whatever is computed from one is
//! *derived*, and promises nothing. An estimate can also pick rows, in `HAVING`, in a join or
//! before a `LIMIT`. Each row that it picks still holds true values, but anything computed over
//! those rows together, be it an exact sum or a rank, is derived.

use datafusion::{
    common::tree_node::{TreeNode, TreeNodeRecursion},
    error::Result,
    logical_expr::{Distinct, Expr, JoinType, LogicalPlan, WindowFunctionDefinition},
    prelude::Column,
};
use tallyfold_summary::Bound;

use crate::{statistic_of, ties::is_tiebreaker};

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

/// The accuracy of a plan's result.
#[derive(Clone, Default)]
pub(crate) struct Promises {
    pub(crate) columns: Vec<(Column, Accuracy)>,
    /// Whether an estimate decided which rows there are.
    pub(crate) picked_by_estimate: bool,
    ordered_by_estimate: bool,
}

/// `outer` holds the columns of the queries around a subquery.
#[recursive::recursive]
pub(crate) fn promises(plan: &LogicalPlan, outer: &[(Column, Accuracy)]) -> Result<Promises> {
    let mut inputs: Vec<Promises> = Vec::new();
    let mut below = Promises::default();
    for input in plan.inputs() {
        // The right side of a lateral join may read the left.
        let input = promises(input, &[&below.columns, outer].concat())?;
        below.columns.extend(input.columns.iter().cloned());
        below.picked_by_estimate |= input.picked_by_estimate;
        below.ordered_by_estimate |= input.ordered_by_estimate;
        inputs.push(input);
    }
    let scope =
        Scope { visible: [&below.columns, outer].concat(), picked: below.picked_by_estimate };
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
            picked |= is_inexact(keys) || is_inexact(order);
            selected.to_vec()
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
                    ordered = is_inexact(&own[..asked]);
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
            Expr::ScalarSubquery(subquery) => return self.of_subquery(&subquery.subquery),
            Expr::InSubquery(among) => {
                inexact = self.of_subquery(&among.subquery.subquery)? != Accuracy::Exact
            }
            Expr::Exists(exists) => {
                inexact = promises(&exists.subquery.subquery, &self.visible)?.picked_by_estimate
            }
            Expr::AggregateFunction(call) => {
                (inexact, bound) = (self.picked, statistic_of(&call.func).and_then(|s| s.bound()));
            }
            Expr::WindowFunction(window) => {
                inexact = self.picked;
                if let WindowFunctionDefinition::AggregateUDF(function) = &window.fun {
                    bound = statistic_of(function).and_then(|statistic| statistic.bound());
                }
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

    fn of_subquery(&self, plan: &LogicalPlan) -> Result<Accuracy> {
        let result = promises(plan, &self.visible)?;
        let first = result.columns.first().filter(|_| !result.picked_by_estimate);
        Ok(first.map_or(Accuracy::Derived, |(_, accuracy)| *accuracy))
    }
}
