//! Scores: how far ahead a group is in one partition, and what that says of the whole group.
//!
//! A score is the statistic that the query ranks by, as a double, turned so that higher is
//! better. NULL and NaN are infinite, on the side where they sort. Scores only ever *rule groups
//! out*, so they may be rounded up at will: what is answered always comes from exact states.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::{SortOptions, cast},
    datatypes::{DataType, Decimal128Type, Float64Type},
};
use bytes::Bytes;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, utils::split_conjunction};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_sql::{GroupPushdown, Moment, Numeric, Statistic};

use super::{read_keys, write_keys};
use crate::{error::OrModelError, plan::GroupPlan};

/// A note has at least this many scores.
const FEWEST_SCORES: usize = 4;
/// An excess keeps seven bits after its first, and so errs by under 1%.
const DROPPED_BITS: u64 = (1 << 45) - 1;
/// Far more than the rounding of a million partitions' scores could take from their sum.
const ROUNDING: f64 = 1.0 + 1e-9;
/// The estimate of a union exceeds the sum of its parts' by so much only if one errs by twice its bound.
const ESTIMATING: f64 = 1.085;

/// Which groups a query is after.
#[derive(Clone, Debug)]
pub struct Goal {
    /// The position of the statistic among the plan's.
    pub statistic: usize,
    options: SortOptions,
    /// Whether the statistic gives packed numerics.
    is_packed: bool,
    pub bound: Bound,
    /// What the bound is multiplied by, to be safe.
    pub slack: f64,
    pub wanted: Wanted,
}

/// What a group's score cannot exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// The sum of those of its partitions' scores that are positive.
    Sum,
    /// The highest of its partitions' scores.
    Highest,
}

#[derive(Clone, Copy, Debug)]
pub enum Wanted {
    First(usize),
    AtLeast(f64),
}

impl Goal {
    pub fn of(pushdown: &GroupPushdown, plan: &GroupPlan) -> Option<Self> {
        let first = pushdown.order.first().zip(pushdown.limit.filter(|&limit| limit > 0));
        let first = first
            .and_then(|((by, options), limit)| Self::on(by, *options, Wanted::First(limit), plan));
        let mut tests = pushdown.having.iter().flat_map(split_conjunction);
        let passing = tests.find_map(|test| Self::passing(test, plan));
        // The highest means are of the smallest groups, which is why a `HAVING` rules those out.
        let is_by_mean =
            |it: &Self| it.is_packed || plan.grouping.statistics[it.statistic].0 == Statistic::Avg;
        let is_by_size = passing.as_ref().is_some_and(|it| it.bound == Bound::Sum);
        first.filter(|it| !(is_by_mean(it) && is_by_size)).or(passing)
    }

    fn passing(test: &Expr, plan: &GroupPlan) -> Option<Self> {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return None };
        let descending = match op {
            Operator::Gt | Operator::GtEq => true,
            Operator::Lt | Operator::LtEq => false,
            _ => return None,
        };
        let goal = Self::on(left, SortOptions::new(descending, false), Wanted::First(0), plan)?;
        let least = goal.scores(&right.as_literal()?.to_array().ok()?).ok()?[0];
        Some(Self { wanted: Wanted::AtLeast(least), ..goal })
    }

    fn on(value: &Expr, options: SortOptions, wanted: Wanted, plan: &GroupPlan) -> Option<Self> {
        // A double is sorted as a cast to its own type, which only makes one value of 0 and -0.
        let (column, cast_to) = match value {
            Expr::ScalarFunction(call) if call.name() == "cast" => {
                (call.args.first()?, Some(call.args.get(1)?.as_literal()?.data_type()))
            }
            column => (column, None),
        };
        let (at, field) = plan.finished.column_with_name(&column.try_as_col()?.name)?;
        let own = field.data_type();
        let statistic = at.checked_sub(plan.types.keys.len())?;
        let is_packed = plan.grouping.statistics[statistic].0 == Statistic::Numeric(Moment::Avg);
        let (bound, slack) = match plan.grouping.statistics[statistic].0 {
            _ if is_packed => (Bound::Highest, 1.0),
            Statistic::Count | Statistic::CountDistinct if !options.descending => {
                (Bound::Highest, 1.0)
            }
            Statistic::Count | Statistic::CountDistinct | Statistic::Sum => (Bound::Sum, ROUNDING),
            Statistic::ApproxCountDistinct if options.descending => (Bound::Sum, ESTIMATING),
            Statistic::Min | Statistic::Max | Statistic::Avg => (Bound::Highest, 1.0),
            _ => return None,
        };
        ((own.is_numeric() || own.is_temporal()) && cast_to.is_none_or(|to| to == *own))
            .then_some(Self { statistic, options, is_packed, bound, slack, wanted })
    }

    /// A value that sorts before another never has a lower score.
    pub fn scores(&self, values: &ArrayRef) -> Result<Vec<f64>> {
        let numbers = match values.data_type().is_temporal() {
            true => cast(values, &DataType::Int64).or_model()?,
            false if self.is_packed => {
                let nearest = |packed| Numeric::from_packed(packed).nearest_double();
                Arc::new(values.as_primitive::<Decimal128Type>().unary::<_, Float64Type>(nearest))
            }
            false => values.clone(),
        };
        let doubles = cast(&numbers, &DataType::Float64).or_model()?;
        let sign = if self.options.descending { 1.0 } else { -1.0 };
        let score = |value: Option<f64>| match value {
            Some(value) => sign * if value.is_nan() { f64::INFINITY } else { value },
            None if self.options.nulls_first => f64::INFINITY,
            None => f64::NEG_INFINITY,
        };
        Ok(doubles.as_primitive::<Float64Type>().iter().map(score).collect())
    }

    /// How many scores each partition surveys, and how many groups are then fetched to set a mark.
    pub fn shortlist(&self) -> usize {
        match self.wanted {
            Wanted::First(limit) => limit.saturating_mul(2).max(FEWEST_SCORES),
            Wanted::AtLeast(_) => FEWEST_SCORES,
        }
    }
}

/// Where each partition is to put its watermark, in terms of the one that it surveyed with.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub enum Bar {
    Times(f64),
    At(f64),
}

/// One partition's note: every score above a watermark.
pub struct Scores {
    /// How many groups the partition has.
    pub groups: usize,
    /// No group that is not listed has a higher score here. Under [`Bound::Sum`] it is never
    /// negative, since a group may have no rows here at all.
    pub watermark: f64,
    pub keys: Vec<ArrayRef>,
    /// One for each key. Under [`Bound::Sum`] the wire rounds them up.
    pub scores: Vec<f64>,
}

impl Scores {
    /// The watermark for all of a partition's scores, and the positions of those to be listed.
    pub fn choose(goal: &Goal, scores: &[f64], bar: Option<Bar>) -> (f64, Vec<usize>) {
        let (mut listed, mut rest): (Vec<_>, Vec<_>) =
            (0..scores.len()).partition(|&at| scores[at] == f64::INFINITY);
        let mut watermark = f64::NEG_INFINITY;
        if goal.shortlist() < rest.len() {
            let higher_first = |a: &usize, b: &usize| scores[*b].total_cmp(&scores[*a]);
            watermark = scores[*rest.select_nth_unstable_by(goal.shortlist(), higher_first).1];
        }
        let least = if goal.bound == Bound::Sum { 0.0 } else { f64::NEG_INFINITY };
        let watermark = match bar {
            None => watermark.max(least),
            Some(Bar::Times(factor)) => watermark.max(least) * factor,
            Some(Bar::At(watermark)) => watermark,
        };
        match bar {
            // Whichever of some ties are listed, there are then enough to set a mark.
            None => rest.truncate(goal.shortlist()),
            Some(_) => rest.retain(|&at| scores[at] > watermark),
        }
        listed.extend(rest);
        (watermark, listed)
    }

    pub fn encode(&self, goal: &Goal) -> Result<Bytes> {
        let mut out = Writer::new();
        out.varint(self.groups as u64);
        out.floats(&[self.watermark]);
        write_keys(&self.keys, &mut out)?;
        let excess = |score: &f64| {
            let excess = if *score > self.watermark { score - self.watermark } else { 0.0 };
            f64::from_bits((excess.to_bits() + DROPPED_BITS) & !DROPPED_BITS)
        };
        match goal.bound {
            Bound::Sum => out.floats(&self.scores.iter().map(excess).collect::<Vec<_>>()),
            Bound::Highest => out.floats(&self.scores),
        }
        Ok(out.into_bytes().into())
    }

    pub fn decode(plan: &GroupPlan, goal: &Goal, mut input: Reader) -> Result<Self> {
        let (groups, watermark) = (input.varint()? as usize, input.floats(1)?[0]);
        let keys = read_keys(plan, &mut input)?;
        let mut scores = input.floats(keys[0].len())?;
        if goal.bound == Bound::Sum {
            scores.iter_mut().for_each(|excess| *excess += watermark);
        }
        input.finish().map(|()| Self { groups, watermark, keys, scores })
    }
}
