//! Turns an aggregate of the rows that match an outer row by more than equal keys into two joins.
//!
//! That is `(SELECT sum(kwh) FROM readings r WHERE r.meter_id = c.meter_id AND r.ts >= c.since)`, as a
//! value or under `LATERAL`. The distinct values that it reads of the outer rows, its *domain*, are joined
//! to its own rows, which are then aggregated by those values. Each outer row finds its group by them.
//! With equal keys alone there is no need for a domain, and [`super::subqueries`] does better.

use std::sync::Arc;

use datafusion::{
    common::{Column, ExprSchema, ScalarValue},
    error::Result,
    logical_expr::{
        Aggregate, BinaryExpr, Distinct, Expr, LogicalPlan, Operator, binary_expr, lit, when,
    },
};

use super::{
    expressions::{
        as_own, columns_of, has_subquery, hoist, is_blurred_by_grouping, is_correlated, may_fail,
        outer_columns, substitute,
    },
    hidden::Names,
    matching::{key_of, with_our_casts},
    pushdown::join_of,
    subqueries::{Needs, peel},
};
use crate::{cut::position, expand::call_of};

/// Such a subquery, worked out for all outer rows at once.
pub(super) struct Totals {
    /// The columns of the domain, and then the measures.
    groups: LogicalPlan,
    /// How an outer row finds its group.
    on: Vec<Expr>,
    /// The subquery's columns, in terms of an outer row and its group.
    pub(super) values: Vec<Expr>,
    /// Whether some outer row might make it fail.
    pub(super) may_fail: bool,
}

impl Totals {
    pub(super) fn of(
        subquery: &LogicalPlan,
        outer: &LogicalPlan,
        names: &mut Names,
    ) -> Result<Option<Self>> {
        let above = peel(subquery, Needs::EachRow)?;
        let LogicalPlan::Aggregate(total) = &above.rows else { return Ok(None) };
        let below = peel(&total.input, Needs::EachRow)?;
        let own = below.rows.schema().clone();
        let mut read = Vec::new();
        outer_columns(&above.rows).into_iter().for_each(|it| _ = position(&mut read, it));
        let is_groupable = |column: &Column| {
            outer.schema().data_type(column).is_ok_and(|it| !is_blurred_by_grouping(it))
        };
        let needs_domain = total.aggr_expr.iter().any(Expr::contains_outer)
            || below.conditions.iter().any(|it| it.contains_outer() && key_of(it, &own).is_none());
        let applies = total.group_expr.is_empty()
            && above.conditions.is_empty()
            && below.is_separate()
            && needs_domain
            && ![&above.values, &total.aggr_expr, &below.values]
                .into_iter()
                .flatten()
                .any(has_subquery)
            && !is_correlated(outer)
            && outer_columns(subquery).iter().all(|column| outer.schema().has_column(column))
            && read.iter().all(is_groupable);
        let Some(defaults) = of_no_rows(total).filter(|_| applies) else { return Ok(None) };

        // Both sides get hidden names, since they may read one table under one name.
        let rows = names.project(columns_of(&own), below.rows)?;
        let domain =
            names.project(read.iter().cloned().map(Expr::Column).collect(), outer.clone())?;
        let (columns, keys) = (columns_of(rows.schema()), columns_of(domain.schema()));
        let of_pair = |expr: Expr| {
            hoist(with_our_casts(substitute(expr, &own, &columns)?)?, |part| {
                Ok(read.iter().position(|it| is_outer(part, it)).map(|at| keys[at].clone()))
            })
        };
        let conditions = below.conditions.iter().cloned().map(of_pair).collect::<Result<_>>()?;
        let domain = LogicalPlan::Distinct(Distinct::All(Arc::new(domain)));
        let pairs = join_of(Arc::new(rows), Arc::new(domain), conditions, [false; 2])?;
        let measures = total.aggr_expr.iter().map(|measure| {
            let measure = substitute(measure.clone(), total.input.schema(), &below.values)?;
            Ok(of_pair(measure)?.alias(names.next()))
        });
        let groups =
            Aggregate::try_new(Arc::new(pairs), keys.clone(), measures.collect::<Result<_>>()?)?;

        let found = columns_of(&groups.schema).into_iter().skip(keys.len()).zip(defaults);
        let found = found.map(|(found, default)| match default.is_null() {
            true => Ok(found),
            false => when(found.clone().is_null(), lit(default)).otherwise(found),
        });
        let found = found.collect::<Result<Vec<_>>>()?;
        let value = |it| as_own(with_our_casts(substitute(it, &total.schema, &found)?)?);
        let on = read.iter().zip(keys.clone()).map(|(column, key)| {
            let is_never_null = below.conditions.iter().any(|it| compares(it, column));
            let op = if is_never_null { Operator::Eq } else { Operator::IsNotDistinctFrom };
            binary_expr(Expr::Column(column.clone()), op, key)
        });
        Ok(Some(Self {
            groups: LogicalPlan::Aggregate(groups),
            on: on.collect(),
            may_fail: below.conditions.iter().chain(&total.aggr_expr).any(|it| may_fail(it, &own)),
            values: above.values.iter().cloned().map(value).collect::<Result<_>>()?,
        }))
    }

    pub(super) fn joined_to(&self, outer: LogicalPlan) -> Result<LogicalPlan> {
        join_of(Arc::new(outer), Arc::new(self.groups.clone()), self.on.clone(), [false, true])
    }
}

/// What each measure is if no row matches.
fn of_no_rows(total: &Aggregate) -> Option<Vec<ScalarValue>> {
    let measures = total.aggr_expr.iter().zip(total.schema.fields());
    measures.map(|(it, field)| call_of(it)?.func.default_value(field.data_type()).ok()).collect()
}

fn is_outer(expr: &Expr, column: &Column) -> bool {
    matches!(expr, Expr::OuterReferenceColumn(_, read) if read == column)
}

/// Whether a condition compares an outer column, so that no row matches if that is NULL. Its group can
/// then be found by `=`, which is hashed.
fn compares(condition: &Expr, column: &Column) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(condition, Expr::BinaryExpr(BinaryExpr { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right })
        if passes_null(left, column) || passes_null(right, column))
}

#[recursive::recursive]
fn passes_null(value: &Expr, column: &Column) -> bool {
    match value {
        Expr::Cast(cast) => passes_null(&cast.expr, column),
        Expr::ScalarFunction(call) if ["cast", "+", "-", "*"].contains(&call.name()) => {
            call.args.iter().any(|operand| passes_null(operand, column))
        }
        _ => is_outer(value, column),
    }
}
