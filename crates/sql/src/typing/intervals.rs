//! Intervals are equal, and ordered, by their length: `1 day` is `24 hours`.
//!
//! Arrow goes by months, then days, then time. So wherever intervals are compared, sorted, joined
//! or grouped, their lengths stand in for them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    error::Result,
    logical_expr::{Aggregate, Expr, LogicalPlan, ident, utils::grouping_set_to_exprlist},
};

use super::{Typer, fold, renamed};
use crate::{
    aggregate,
    error::unsupported,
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
        if let [Expr::GroupingSet(_)] = keys[..] {
            return Err(unsupported("an interval cannot be a key of grouping sets"));
        }
        let mut columns: Vec<_> = schema.columns().into_iter().map(Expr::Column).collect();
        for (at, key) in keys.iter_mut().enumerate().filter(|(_, key)| is_interval(key)) {
            let interval = key.clone().unalias();
            let shown = format!("interval {at}");
            *key = self.by_length(interval.clone())?.alias(format!("length of {shown}"));
            measures.push(aggregate::min(self.convert(interval, &DataType::Utf8)?).alias(&shown));
            columns[at] = scalar::cast(ident(shown), &INTERVAL)?;
        }
        let groups = LogicalPlan::Aggregate(Aggregate::try_new(input, keys, measures)?);
        renamed(columns, Arc::new(groups), &schema)
    }
}
