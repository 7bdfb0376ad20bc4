//! Intervals are equal, and ordered, by their length: `1 day` is `24 hours`.
//!
//! Arrow goes by months, then days, then time. So wherever intervals are compared, sorted, joined
//! or grouped, their lengths stand in for them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    logical_expr::{
        Aggregate, Expr, GroupingSet, LogicalPlan, expr_rewriter::NamePreserver, ident,
        utils::grouping_set_to_exprlist, when,
    },
};

use super::{Typer, fold, renamed};
use crate::{
    aggregate,
    error::unsupported,
    expand::{call_of, is_grouping},
    scalar,
    types::{INTERVAL, holds},
};

pub(super) fn holds_interval(data_type: &DataType) -> bool {
    holds(data_type, |inner| *inner == INTERVAL)
}

impl Typer<'_> {
    /// The length of an interval. A value of any other type is left as it is.
    pub(crate) fn by_length(&self, value: Expr) -> Result<Expr> {
        match self.type_of(&value)? {
            own if own == INTERVAL => Ok(fold(scalar::call("interval_length", vec![value]))),
            own if holds_interval(&own) => {
                Err(unsupported("arrays and records of intervals cannot be compared"))
            }
            _ => Ok(value),
        }
    }

    /// Groups by the length of each key that is an interval. A group shows one of its intervals:
    /// the one whose text is least, so that the choice does not depend on the order of the rows.
    pub(super) fn grouped_by_length(&self, aggregate: Aggregate) -> Result<LogicalPlan> {
        let is_interval = |key: &Expr| self.type_of(key).is_ok_and(|own| holds_interval(&own));
        if !grouping_set_to_exprlist(&aggregate.group_expr)?.into_iter().any(is_interval) {
            return LogicalPlan::Aggregate(aggregate).recompute_schema();
        }
        let Aggregate { input, group_expr: mut keys, aggr_expr: mut measures, schema, .. } =
            aggregate;
        let mut columns: Vec<_> = schema.columns().into_iter().map(Expr::Column).collect();
        let listed = Vec::from_iter(grouping_set_to_exprlist(&keys)?.into_iter().cloned());
        for (at, key) in listed.into_iter().enumerate().filter(|(_, key)| is_interval(key)) {
            let interval = key.clone().unalias();
            let length = self.by_length(interval.clone())?;
            let shown = format!("interval {at}");
            let hidden = format!("length of {shown}");
            let all_keys = keys.iter_mut().flat_map(|key| match key {
                Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => {
                    sets.iter_mut().flatten().collect()
                }
                plain => vec![plain],
            });
            all_keys.filter(|it| **it == key).for_each(|it| *it = length.clone().alias(&hidden));
            for measure in &mut measures {
                *measure = with_grouping_of(measure.clone(), &interval, &length);
            }
            measures.push(aggregate::min(self.convert(interval, &DataType::Utf8)?).alias(&shown));
            // In a grouping set that leaves the key out, its length is NULL.
            let is_kept = ident(hidden).is_not_null();
            columns[at] = when(is_kept, scalar::cast(ident(shown), &INTERVAL)?).end()?;
        }
        let groups = LogicalPlan::Aggregate(Aggregate::try_new(input, keys, measures)?);
        renamed(columns, Arc::new(groups), &schema)
    }
}

/// The measure under its old name, with `length` for `interval` if it is a call of `grouping`.
fn with_grouping_of(measure: Expr, interval: &Expr, length: &Expr) -> Expr {
    let Some(mut call) = call_of(&measure).filter(|call| is_grouping(call)).cloned() else {
        return measure;
    };
    call.params.args.iter_mut().filter(|it| *it == interval).for_each(|it| *it = length.clone());
    NamePreserver::new_for_projection().save(&measure).restore(Expr::AggregateFunction(call))
}
