//! Turns a subquery that takes the first rows which match an outer row into a join.
//!
//! That is `LATERAL (… WHERE … ORDER BY … LIMIT n)`, and the same as a value, with `LIMIT 1`. Nothing
//! runs a subquery once for each row, so a window works out beforehand which rows come first:
//!
//! | the subquery is matched by | a row is among the first n if | and then |
//! | --- | --- | --- |
//! | equalities | its number within its keys is at most n | any join will do |
//! | those, and a range of the first sort key, as for the price in force | it lies in the range, and the row n places before it does not | likewise |
//! | anything else | its number among the matches of the outer row is at most n | the gateway joins all pairs |

use std::sync::Arc;

use datafusion::{
    common::DFSchema,
    error::Result,
    logical_expr::{
        BinaryExpr, Distinct, Expr, FetchType, LogicalPlan, Operator, SkipType, SortExpr, lit, when,
    },
};

use super::{
    expressions::{
        as_own, columns_of, conjoin, filtered, has_subquery, is_correlated, may_fail,
        outer_columns, substitute,
    },
    hidden::Names,
    matching::{key_of, with_our_casts},
    pushdown::join_of,
    subqueries::{Needs, Peeled, peel},
};
use crate::typing::Typer;

/// Such a subquery, taken apart. Its expressions read the columns of `rows`, and outer references.
pub(super) struct FirstMatches {
    /// The steps below all that reads the outer row. Its last column is never NULL.
    rows: LogicalPlan,
    conditions: Vec<Expr>,
    order: Vec<SortExpr>,
    skipped: i64,
    pub(super) count: i64,
    /// What the rows must meet once the first have been taken.
    pub(super) afterwards: Vec<Expr>,
    pub(super) values: Vec<Expr>,
}

impl FirstMatches {
    pub(super) fn of(
        subquery: &LogicalPlan,
        outer: &LogicalPlan,
        names: &mut Names,
    ) -> Result<Option<Self>> {
        let above = peel(subquery, Needs::EachRow)?;
        let LogicalPlan::Limit(limit) = &above.rows else { return Ok(None) };
        let (SkipType::Literal(skipped), FetchType::Literal(Some(count @ 1..))) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
        else {
            return Ok(None);
        };
        let below = peel(&limit.input, Needs::EachRow)?;
        let is_plain = is_correlated(&above.rows)
            && i32::try_from(skipped.saturating_add(count)).is_ok()
            && below.is_separate()
            && !is_correlated(outer)
            && outer_columns(subquery).iter().all(|column| outer.schema().has_column(column));
        let Some(order) = order_of(&limit.input)?.filter(|_| is_plain) else { return Ok(None) };

        // The subquery may read the same table as the outer query, under the same name.
        let Peeled { rows, conditions, values } = below;
        let own_names = rows.schema().clone();
        let columns = columns_of(&own_names).into_iter().chain([lit(true)]);
        let rows = names.project(columns.collect(), rows)?;
        let columns = columns_of(rows.schema());
        let inner = |expr| with_our_casts(substitute(expr, &own_names, &columns)?);
        let limited = values.into_iter().map(inner).collect::<Result<Vec<_>>>()?;
        let upper = |expr| with_our_casts(substitute(expr, above.rows.schema(), &limited)?);
        let order = order.into_iter().map(|key| Ok(key.with_expr(inner(key.expr.clone())?)));
        Ok(Some(Self {
            conditions: conditions.into_iter().map(inner).collect::<Result<_>>()?,
            order: order.collect::<Result<_>>()?,
            skipped: skipped as i64,
            count: count as i64,
            afterwards: above.conditions.iter().cloned().map(upper).collect::<Result<_>>()?,
            values: above.values.iter().cloned().map(upper).collect::<Result<_>>()?,
            rows,
        }))
    }

    /// The one row that comes first in an order, of those that meet some conditions.
    pub(super) fn only(
        rows: LogicalPlan,
        conditions: Vec<Expr>,
        order: SortExpr,
        values: Vec<Expr>,
    ) -> Self {
        Self {
            rows,
            conditions,
            order: vec![order],
            skipped: 0,
            count: 1,
            afterwards: Vec::new(),
            values,
        }
    }

    /// The join, and the subquery's columns in terms of the join's.
    pub(super) fn joined_to(
        self,
        outer: LogicalPlan,
        keeps_unmatched: bool,
        names: &mut Names,
    ) -> Result<Option<(LogicalPlan, Vec<Expr>)>> {
        let keys = self.order.iter().map(|key| &key.expr);
        if keys.chain(&self.afterwards).chain(&self.values).any(has_subquery) {
            return Ok(None);
        }
        let is_match = columns_of(self.rows.schema()).pop().unwrap_or_default();
        let values = self.values.iter().map(|value| match value {
            _ if !keeps_unmatched || value.try_as_col().is_some() => as_own(value.clone()),
            _ => when(is_match.clone(), as_own(value.clone())?).end(),
        });
        let values = values.collect::<Result<_>>()?;
        let joined = match Conditions::of(&self)? {
            Some(conditions) => {
                self.by_their_own_order(conditions, outer, keeps_unmatched, names)?
            }
            // The row that stands for no match has the number 1, and must stay.
            None if keeps_unmatched && (self.skipped > 0 || !self.afterwards.is_empty()) => {
                return Ok(None);
            }
            None => self.among_all_pairs(outer, keeps_unmatched, names)?,
        };
        Ok(Some((joined, values)))
    }

    fn is_taken(&self, number: Expr) -> Vec<Expr> {
        let is_not_skipped = (self.skipped > 0).then(|| number.clone().gt(lit(self.skipped)));
        [number.lt_eq(lit(self.skipped + self.count))].into_iter().chain(is_not_skipped).collect()
    }

    fn by_their_own_order(
        self,
        Conditions { own, keys, range, mut on }: Conditions,
        outer: LogicalPlan,
        keeps_unmatched: bool,
        names: &mut Names,
    ) -> Result<LogicalPlan> {
        let mut rows = filtered(self.rows.clone(), own)?;
        if range.is_empty() {
            let number = names.window(&mut rows, ("row_number", Vec::new()), &keys, &self.order)?;
            rows = filtered(rows, self.is_taken(number))?;
        } else {
            // The matches lie next to each other, so an earlier row tells how many of them come before.
            let mut matches_before = |places: i64| -> Result<Expr> {
                let mut key = self.order[0].expr.clone();
                if places > 0 {
                    key = names.window(
                        &mut rows,
                        ("lag", vec![key, lit(places)]),
                        &keys,
                        &self.order,
                    )?;
                }
                let test = |(op, bound): &(Operator, Expr)| {
                    Expr::BinaryExpr(BinaryExpr::new(key.clone().into(), *op, bound.clone().into()))
                };
                Ok(conjoin(range.iter().map(test)).unwrap_or(lit(true)))
            };
            on.push(matches_before(0)?);
            on.extend((self.skipped > 0).then(|| matches_before(self.skipped)).transpose()?);
            let too_many = matches_before(self.skipped + self.count)?.into();
            on.push(Expr::BinaryExpr(BinaryExpr::new(
                too_many,
                Operator::IsDistinctFrom,
                lit(true).into(),
            )));
        }
        join(outer, rows, [on, self.afterwards].concat(), keeps_unmatched)
    }

    fn among_all_pairs(
        self,
        mut outer: LogicalPlan,
        keeps_unmatched: bool,
        names: &mut Names,
    ) -> Result<LogicalPlan> {
        let identity = names.window(&mut outer, ("row_number", Vec::new()), &[], &[])?;
        let mut pairs = join(outer, self.rows.clone(), self.conditions.clone(), keeps_unmatched)?;
        let order = self.order.iter().map(|key| Ok(key.with_expr(as_own(key.expr.clone())?)));
        let order = order.collect::<Result<Vec<_>>>()?;
        let number = names.window(&mut pairs, ("row_number", Vec::new()), &[identity], &order)?;
        let conditions = self.is_taken(number).into_iter().chain(self.afterwards);
        filtered(pairs, conditions.map(as_own).collect::<Result<_>>()?)
    }
}

fn join(
    outer: LogicalPlan,
    rows: LogicalPlan,
    on: Vec<Expr>,
    keeps_unmatched: bool,
) -> Result<LogicalPlan> {
    let on = on.into_iter().map(as_own).collect::<Result<_>>()?;
    join_of(Arc::new(outer), Arc::new(rows), on, [false, keeps_unmatched])
}

/// Whether the order of a step's rows may come from an `ORDER BY` in it.
pub(super) fn has_sort(mut step: &LogicalPlan) -> bool {
    loop {
        match (step, &step.inputs()[..]) {
            (LogicalPlan::Sort(_), _) => return true,
            (LogicalPlan::Distinct(Distinct::On(_)), _) => return true,
            (LogicalPlan::Aggregate(_), _) => return false,
            (_, [input]) => step = input,
            _ => return false,
        }
    }
}

/// The order of the rows below a `LIMIT`, in terms of the [peeled](peel) rows. `None` if it comes
/// from a subquery further down.
fn order_of(mut step: &LogicalPlan) -> Result<Option<Vec<SortExpr>>> {
    while let LogicalPlan::Projection(projection) = step {
        step = &projection.input;
    }
    let LogicalPlan::Sort(sort) = step else { return Ok((!has_sort(step)).then(Vec::new)) };
    let values = peel(&sort.input, Needs::EachRow)?.values;
    let key = |key: &SortExpr| {
        Ok(key.with_expr(substitute(key.expr.clone(), sort.input.schema(), &values)?))
    };
    is_correlated(step).then(|| sort.expr.iter().map(key).collect()).transpose()
}

/// A subquery's conditions, sorted by what they mean for the order of its matches.
#[derive(Default)]
struct Conditions {
    /// Those that read only its own rows.
    own: Vec<Expr>,
    /// Its sides of the equalities with the outer row.
    keys: Vec<Expr>,
    /// How the first sort key compares with values of the outer row.
    range: Vec<(Operator, Expr)>,
    /// The equalities, and the conditions that read only the outer row.
    on: Vec<Expr>,
}

impl Conditions {
    /// `None` unless the matches of each outer row lie next to each other in one order of the rows.
    fn of(subquery: &FirstMatches) -> Result<Option<Self>> {
        let schema: &DFSchema = subquery.rows.schema();
        // These are worked out for all rows, also those that no outer row matches.
        let is_safe = |value: &Expr| !value.contains_outer() && !may_fail(value, schema);
        let is_first_key = |value: &Expr| -> Result<bool> {
            let sorted = Typer::of(schema).comparable(value.clone())?;
            Ok(subquery.order.first().is_some_and(|key| key.expr == sorted))
        };
        let mut sorted = Self::default();
        for condition in &subquery.conditions {
            match (condition, key_of(condition, schema)) {
                _ if is_safe(condition) => sorted.own.push(condition.clone()),
                _ if !condition.any_column_refs() => sorted.on.push(condition.clone()),
                (_, Some((_, key))) if is_safe(key) => {
                    sorted.keys.push(Typer::of(schema).comparable(key.clone())?);
                    sorted.on.push(condition.clone());
                }
                (Expr::BinaryExpr(BinaryExpr { left, op, right }), _) => {
                    use Operator::{Gt, GtEq, Lt, LtEq};
                    let (key, op, bound) = match left.any_column_refs() {
                        true => (left, Some(*op), right),
                        false => (right, op.swap(), left),
                    };
                    match op {
                        Some(op @ (Gt | GtEq | Lt | LtEq))
                            if !bound.any_column_refs() && is_first_key(key)? =>
                        {
                            sorted.range.push((op, Expr::clone(bound)));
                        }
                        _ => return Ok(None),
                    }
                }
                _ => return Ok(None),
            }
        }
        Ok(subquery.order.iter().all(|key| is_safe(&key.expr)).then_some(sorted))
    }
}
