//! What an answer ought to be, worked out on one machine with whole numbers.

use std::{cmp::Reverse, collections::BTreeMap, iter::repeat_n};

use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::ToPrimitive;
use serde_json::Value;

use crate::faults::{
    data::{Kind, Row},
    query::{Cut, Query, Statistic},
};

/// One query's groups over the rows added so far.
pub struct Truth<'a> {
    query: &'a Query,
    groups: BTreeMap<Vec<Option<i64>>, Group>,
}

/// The rows that share a key.
pub struct Group {
    rows: u64,
    /// One for each measure.
    pub tallies: Vec<Tally>,
}

/// The values that one measure has met in one group.
#[derive(Clone, Default)]
pub struct Tally {
    /// How many.
    pub count: u64,
    sum: i128,
    squares: BigInt,
    /// How often each, for the statistics that need to know.
    pub values: BTreeMap<i64, u64>,
}

impl<'a> Truth<'a> {
    /// The truth about no rows.
    pub fn new(query: &'a Query) -> Self {
        let mut truth = Self { query, groups: BTreeMap::new() };
        if query.keys.is_empty() {
            truth.group(Vec::new());
        }
        truth
    }

    fn group(&mut self, key: Vec<Option<i64>>) -> &mut Group {
        let measures = self.query.measures.len();
        let empty = || Group { rows: 0, tallies: vec![Tally::default(); measures] };
        self.groups.entry(key).or_insert_with(empty)
    }

    /// Counts some more rows.
    pub fn add(&mut self, rows: &[Row]) {
        let query = self.query;
        for row in rows.iter().filter(|row| query.filters.iter().all(|test| test.holds(row))) {
            let group = self.group(query.keys.iter().map(|key| key.of(row)).collect());
            group.rows += 1;
            for (tally, (statistic, column)) in group.tallies.iter_mut().zip(&query.measures) {
                if let Some(value) = row[*column as usize] {
                    tally.add(*statistic, value);
                }
            }
        }
    }

    /// The answer's rows: each one's keys as they are written, and its group.
    pub fn rows(&self) -> Vec<(Vec<Value>, &Group)> {
        let groups = self.groups.iter();
        let chosen: Vec<_> = match self.query.cut {
            Cut::All => groups.collect(),
            Cut::Having(least) => groups.filter(|(_, group)| group.rows >= least).collect(),
            Cut::HavingAbove(bound) => {
                groups.filter(|(_, group)| self.score(group) > Some(bound as f64)).collect()
            }
            Cut::Ranked { descending, skip, limit } => {
                let sign = if descending { -1.0 } else { 1.0 };
                let place = |group| self.score(group).map_or(f64::INFINITY, |it| sign * it);
                let mut groups: Vec<_> = groups.map(|it| (place(it.1), it)).collect();
                groups.sort_by(|one, other| one.0.total_cmp(&other.0));
                groups.into_iter().skip(skip).take(limit).map(|(_, it)| it).collect()
            }
            Cut::LastKeys(limit) => groups.rev().take(limit).collect(),
            Cut::PlainRows(limit) => {
                let rows = groups.rev().flat_map(|group| repeat_n(group, group.1.rows as usize));
                rows.take(limit).collect()
            }
        };
        let written = |values: &[Option<i64>]| {
            let keys = self.query.keys.iter().zip(values);
            keys.map(|(key, value)| key.column().kind().json(*value)).collect()
        };
        chosen.into_iter().map(|(key, group)| (written(key), group)).collect()
    }

    /// A group's first measure, as a number. No count or decimal here has more digits than a double.
    fn score(&self, group: &Group) -> Option<f64> {
        let (statistic, column) = self.query.measures[0];
        match group.tallies[0].value(statistic, column.kind()) {
            Value::String(digits) => digits.parse().ok(),
            number => number.as_f64(),
        }
    }
}

impl Tally {
    fn add(&mut self, statistic: Statistic, value: i64) {
        let value = match statistic {
            Statistic::SumTimes(factor) => value * i64::from(factor),
            Statistic::SumAbove(bound) if value <= bound.into() => return,
            _ => value,
        };
        self.count += 1;
        self.sum += i128::from(value);
        match statistic {
            Statistic::SumTimes(_) | Statistic::SumAbove(_) => {}
            Statistic::Rows | Statistic::Count | Statistic::Sum | Statistic::Avg => {}
            Statistic::Variance => self.squares += i128::from(value).pow(2),
            _ => *self.values.entry(value).or_default() += 1,
        }
    }

    fn sum(&self) -> Option<i128> {
        (self.count > 0).then_some(self.sum)
    }

    /// The true value; for an estimate, the value that it aims at.
    pub fn value(&self, statistic: Statistic, kind: Kind) -> Value {
        let (n, units) = (i128::from(self.count), kind.units());
        let rounded_once = |above: BigInt, below: BigInt| match below == BigInt::ZERO {
            true => Value::Null,
            false => BigRational::new_raw(above, below).to_f64().into(),
        };
        match statistic {
            Statistic::Rows | Statistic::Count => self.count.into(),
            Statistic::Sum | Statistic::SumTimes(_) | Statistic::SumAbove(_) => {
                kind.json(self.sum())
            }
            Statistic::Avg => rounded_once(self.sum.into(), (n * units).into()),
            Statistic::Variance => rounded_once(
                &self.squares * n - BigInt::from(self.sum).pow(2),
                BigInt::from(n * (n - 1)) * units * units,
            ),
            Statistic::Min => kind.json(self.values.keys().next().copied()),
            Statistic::Max => kind.json(self.values.keys().next_back().copied()),
            Statistic::Distinct | Statistic::ApproxDistinct => self.values.len().into(),
            Statistic::Percentile(percent) | Statistic::ApproxQuantile(percent) => {
                let mut seen = 0;
                let found = self.values.iter().find(|(_, count)| {
                    seen += *count;
                    seen * 100 >= self.count * u64::from(percent)
                });
                kind.json(found.map(|(value, _)| *value))
            }
            Statistic::ApproxTop(k) => {
                let mut values: Vec<_> = self.values.iter().collect();
                values.sort_by_key(|(_, count)| Reverse(**count));
                let pair = |(value, count)| serde_json::json!({"value": value, "count": count});
                values.into_iter().take(k.into()).map(pair).collect()
            }
        }
    }
}
