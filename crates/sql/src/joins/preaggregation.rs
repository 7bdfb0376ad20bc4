//! Aggregates a large table where it is, before a join or a union at the gateway.
//!
//! The table is grouped by all that the steps above need of it, and each group brings its count of
//! rows. An aggregate of the table's own columns comes as an unfinished state, which the gateway
//! merges. Any other takes each joined row as often as that count says. Either way a group that
//! matches twice counts twice, and the result is rounded only once.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{DFSchema, ScalarValue},
    error::Result,
    logical_expr::{
        Aggregate, Expr, ExprSchemable, LogicalPlan, Projection, Union, ident, lit, when,
    },
};
use tallyfold_model::ColumnType;
use tallyfold_summary::{Kind, Statistic};

use super::{
    combine::combine,
    expressions::{
        any_node, columns_of, conjuncts, filtered, has_subquery, hoist, is_blurred_by_grouping,
        is_correlated, is_null, may_fail, reads_only, subquery_of, substitute, when_padded,
    },
    gathered_rows, has_rows, is_in_place,
    placement::Placer,
    pushdown::{is_plain, join_of, padded_sides},
};
use crate::{
    aggregate,
    barrier::{admits, is_barrier, is_leakproof},
    cut::position,
    scalar, statistic_of,
    typing::renamed,
};

/// Rewritten steps, and the expressions over them that stand for those that were asked of the old.
type Pushed = Option<(LogicalPlan, Vec<Expr>)>;

/// What the steps between the aggregate and the table do to the table's rows.
#[derive(Clone, Copy, Default)]
struct Way {
    drops_rows: bool,
    pads_rows: bool,
}

/// An aggregate or a `DISTINCT` with the same result, whose largest input is aggregated first if it can be.
#[recursive::recursive]
pub(super) fn preaggregate(placer: &mut Placer, step: LogicalPlan) -> Result<LogicalPlan> {
    let input = step.inputs()[0];
    let (keys, measures) = match &step {
        LogicalPlan::Aggregate(aggregate) => {
            (aggregate.group_expr.clone(), &aggregate.aggr_expr[..])
        }
        _ => (columns_of(input.schema()), &[][..]),
    };
    let has_sets = keys.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
    let is_mergeable =
        measures.iter().all(|it| statistic_and_argument(&it.clone().unalias()).is_some());
    if is_in_place(input) || !has_rows(input) || has_sets || !is_mergeable || is_correlated(&step) {
        return Ok(step);
    }
    let wanted = keys.iter().chain(measures).map(|it| it.clone().unalias()).collect();
    let Some((rows, wanted)) = push(placer, input, wanted, Way::default())? else {
        return Ok(step);
    };
    let mut keys_anew = Vec::from_iter(wanted.into_iter().map(|it| it.alias(placer.new_name())));
    let measures = keys_anew.split_off(keys.len());
    let merged = LogicalPlan::Aggregate(Aggregate::try_new(Arc::new(rows), keys_anew, measures)?);
    renamed(columns_of(merged.schema()), Arc::new(merged), step.schema())
}

fn statistic_and_argument(measure: &Expr) -> Option<(&Statistic, &Expr)> {
    let Expr::AggregateFunction(call) = measure else { return None };
    let [argument] = &call.params.args[..] else { return None };
    let is_bare =
        !call.params.distinct && call.params.filter.is_none() && call.params.order_by.is_empty();
    statistic_of(&call.func).filter(|_| is_bare).zip(Some(argument))
}

/// Goes down to the largest input, taking along the expressions that are `wanted` of the plan. The
/// other inputs' columns get new names on the way, so no projection need be kept.
#[recursive::recursive]
fn push(
    placer: &mut Placer,
    plan: &LogicalPlan,
    mut wanted: Vec<Expr>,
    way: Way,
) -> Result<Pushed> {
    // A subquery would lose the columns that it reads.
    let is_tied = |it: &Expr| {
        any_node(it, |node| subquery_of(node).is_some_and(|it| is_correlated(&it.subquery)))
    };
    if wanted.iter().chain(&plan.expressions()).any(is_tied) {
        return Ok(None);
    }
    let count = wanted.len();
    let dropping = Way { drops_rows: true, ..way };
    match plan {
        _ if is_barrier(plan) && !way.pads_rows && !wanted.iter().all(admits(plan)) => Ok(None),
        _ if way.pads_rows => split(placer, plan, wanted, way),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) => {
            let input = plan.inputs()[0];
            let values = match plan {
                LogicalPlan::Projection(projection) => projection.expr.clone(),
                _ => columns_of(input.schema()),
            };
            push(placer, input, substitute_all(wanted, plan.schema(), &values)?, way)
        }
        LogicalPlan::Filter(filter) => {
            wanted.extend(conjuncts(filter.predicate.clone()));
            let Some((rows, mut wanted)) = push(placer, &filter.input, wanted, dropping)? else {
                return Ok(None);
            };
            Ok(Some((filtered(rows, wanted.split_off(count))?, wanted)))
        }
        LogicalPlan::Join(join) if is_plain(join) && join.on.is_empty() => {
            let mut sides = [&join.left, &join.right];
            let mut is_padded = padded_sides(join.join_type);
            let rank = |side: &LogicalPlan| (has_rows(side), placer.estimate(side).bytes());
            if rank(sides[0]) > rank(sides[1]) {
                sides.reverse();
                is_padded.reverse();
            }
            let [small, large] = sides;
            let named =
                columns_of(small.schema()).into_iter().map(|it| it.alias(placer.new_name()));
            let other =
                LogicalPlan::Projection(Projection::try_new(named.collect(), small.clone())?);
            wanted.extend(join.filter.clone().into_iter().flat_map(conjuncts));
            let wanted = substitute_all(wanted, small.schema(), &columns_of(other.schema()))?;
            let way = Way { drops_rows: true, pads_rows: is_padded[1] };
            let Some((rows, mut wanted)) = push(placer, large, wanted, way)? else {
                return Ok(None);
            };
            let joined =
                join_of(Arc::new(other), Arc::new(rows), wanted.split_off(count), is_padded)?;
            Ok(Some((joined, wanted)))
        }
        LogicalPlan::Union(_) => split(placer, plan, wanted, way),
        _ if gathered_rows(plan).is_some() => split(placer, plan, wanted, way),
        _ => Ok(None),
    }
}

fn substitute_all(exprs: Vec<Expr>, schema: &DFSchema, values: &[Expr]) -> Result<Vec<Expr>> {
    exprs.into_iter().map(|expr| substitute(expr, schema, values)).collect()
}

/// The aggregate that is being put below the joins.
struct Early<'a> {
    schema: &'a DFSchema,
    way: Way,
    is_behind_barrier: bool,
    /// How the names of its columns begin.
    prefix: String,
    keys: Vec<Expr>,
    states: Vec<Expr>,
    /// Whether some column cannot be a key, since values that differ would fall into one group.
    has_failed: bool,
}

/// Splits what is wanted of a plan into an early aggregate of it, and expressions over that.
fn split(placer: &mut Placer, plan: &LogicalPlan, wanted: Vec<Expr>, way: Way) -> Result<Pushed> {
    let mut early = Early {
        schema: plan.schema(),
        way,
        is_behind_barrier: placer.is_behind_barrier,
        prefix: placer.new_name(),
        keys: Vec::new(),
        states: Vec::new(),
        has_failed: false,
    };
    let wanted = wanted.into_iter().map(|expr| match statistic_and_argument(&expr) {
        Some((statistic, argument)) => early.measure(statistic, argument),
        None => early.over_keys(expr),
    });
    let wanted = wanted.collect::<Result<_>>()?;
    if early.has_failed {
        return Ok(None);
    }
    placer.steps.push(format!("Preaggregate {} where it is", placer.estimate(plan)));
    let (keys, measures) = early.keys_and_measures();
    Ok(Some((aggregated(placer, plan, &keys, &measures)?, wanted)))
}

impl Early<'_> {
    fn name(&self, what: &str, at: usize) -> String {
        format!("{} {what} {at}", self.prefix)
    }

    /// The count of a group's rows, which is NULL in a padded row.
    fn rows(&self) -> Expr {
        ident(self.name("rows", 0))
    }

    /// Whether an expression may be worked out for all the rows, also those that the joins will drop.
    fn can_compute(&self, expr: &Expr) -> bool {
        reads_only(expr, self.schema)
            && !has_subquery(expr)
            && !(self.way.drops_rows && self.may_fail(expr))
    }

    fn may_fail(&self, expr: &Expr) -> bool {
        if self.is_behind_barrier { !is_leakproof(expr) } else { may_fail(expr, self.schema) }
    }

    fn key(&mut self, value: Expr) -> Expr {
        let at = position(&mut self.keys, value);
        ident(self.name("key", at))
    }

    fn over_keys(&mut self, expr: Expr) -> Result<Expr> {
        let whole = expr.clone();
        hoist(expr, |part| {
            // A part that may fail may also be guarded by the expression around it.
            let is_guarded = *part != whole && self.may_fail(part);
            if !part.any_column_refs() || !self.can_compute(part) || is_guarded {
                return Ok(None);
            }
            let data_type = part.get_type(self.schema)?;
            if ColumnType::from_arrow(&data_type).is_none() {
                self.has_failed |= part.try_as_col().is_some();
                return Ok(None);
            }
            let key = if *part != whole && is_blurred_by_grouping(&data_type) {
                scalar::cast(self.key(scalar::cast(part.clone(), &DataType::Utf8)?), &data_type)?
            } else {
                self.key(part.clone())
            };
            match self.padding(part)? {
                Some(padding) => when(self.rows().is_null(), padding).otherwise(key).map(Some),
                None => Ok(Some(key)),
            }
        })
    }

    /// The value that an expression has in a padded row, unless that is NULL or there are no such rows.
    fn padding(&self, expr: &Expr) -> Result<Option<Expr>> {
        let padding = self.way.pads_rows.then(|| when_padded(expr, self.schema)).transpose()?;
        Ok(padding.filter(|it| !is_null(it)))
    }

    fn measure(&mut self, statistic: &Statistic, argument: &Expr) -> Result<Expr> {
        if !self.can_compute(argument) {
            let repeats = when(self.rows().is_null(), lit(1i64)).otherwise(self.rows())?;
            let value = self.over_keys(argument.clone())?;
            return Ok(combine(statistic, lit(ScalarValue::Binary(None)), value, repeats));
        }
        let data_type = argument.get_type(self.schema)?;
        let kind = statistic.kind();
        // Of a bare column's distinct values, partitions would send only how many are theirs alone.
        let summarised = match kind {
            Kind::DistinctValues | Kind::DistinctSketch => {
                scalar::cast(argument.clone(), &data_type)?
            }
            _ => argument.clone(),
        };
        let at = position(&mut self.states, aggregate::call(Statistic::State(kind), summarised));
        let value = match self.padding(argument)? {
            Some(padding) => when(self.rows().is_null(), padding).end()?,
            None => lit(ScalarValue::try_from(data_type)?),
        };
        Ok(combine(statistic, ident(self.name("state", at)), value, lit(1i64)))
    }

    fn keys_and_measures(mut self) -> (Vec<Expr>, Vec<Expr>) {
        // Without a key there would be a group even of no rows.
        if self.keys.is_empty() {
            self.keys.push(lit(true));
        }
        let named = |what, exprs: &[Expr]| {
            Vec::from_iter(
                exprs.iter().enumerate().map(|(at, it)| it.clone().alias(self.name(what, at))),
            )
        };
        let rows = named("rows", &[aggregate::call(Statistic::Count, lit(true))]);
        (named("key", &self.keys), [rows, named("state", &self.states)].concat())
    }
}

/// A plan's groups. Each part of a union gives its own, since the gateway merges them anyway.
#[recursive::recursive]
fn aggregated(
    placer: &mut Placer,
    plan: &LogicalPlan,
    keys: &[Expr],
    measures: &[Expr],
) -> Result<LogicalPlan> {
    let LogicalPlan::Union(union) = plan else {
        let input = Arc::new(gathered_rows(plan).unwrap_or(plan).clone());
        let aggregate = Aggregate::try_new(input, keys.to_vec(), measures.to_vec())?;
        return preaggregate(placer, LogicalPlan::Aggregate(aggregate));
    };
    let mut parts = Vec::new();
    for part in &union.inputs {
        let own = |exprs: &[Expr]| -> Result<Vec<Expr>> {
            let values = columns_of(part.schema());
            let own = exprs.iter().map(|it| {
                Ok(substitute(it.clone(), plan.schema(), &values)?.alias(it.qualified_name().1))
            });
            own.collect()
        };
        parts.push(Arc::new(aggregated(placer, part, &own(keys)?, &own(measures)?)?));
    }
    Union::try_new(parts).map(LogicalPlan::Union)
}
