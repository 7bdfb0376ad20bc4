//! Holds one answer to the truth: exact columns to the last bit, estimates to their bounds.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyfold_client::Column;

use super::recompute::{Group, GroupKey, Recomputation, tariff_rank};
use crate::bench::query::{Key, Kind, Measure, TOP, kwh};
use crate::bench::record::Kept;
use crate::meters::{DAY_S, HOUR_S, TARIFFS};

const DISTINCT_ERROR: f64 = 0.02;
const RANK_ERROR: f64 = 0.01;
const CONFIDENCE: f64 = 0.99;

/// How some answers compared.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub recomputed: u64,
    pub wrong: u64,
    pub first_wrong: Option<String>,
    /// Errors relative to the true count.
    pub distincts: Estimates,
    /// Errors of rank.
    pub quantiles: Estimates,
}

/// How some estimates compared.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Estimates {
    pub values: u64,
    pub out_of_bound: u64,
    pub worst_error: f64,
}

impl Tally {
    pub fn merge(self, other: Self) -> Self {
        Self {
            recomputed: self.recomputed + other.recomputed,
            wrong: self.wrong + other.wrong,
            first_wrong: self.first_wrong.or(other.first_wrong),
            distincts: self.distincts.merge(other.distincts),
            quantiles: self.quantiles.merge(other.quantiles),
        }
    }

    /// The promises that these answers broke.
    pub fn broken(&self) -> impl Iterator<Item = String> {
        let Self { recomputed, wrong, .. } = self;
        let first = self.first_wrong.iter();
        let wrong = first.map(move |first| format!("{wrong} of {recomputed} are wrong; {first}"));
        let estimates = [("distinct counts", self.distincts), ("quantiles", self.quantiles)];
        wrong.chain(estimates.into_iter().filter_map(|(what, estimates)| {
            let Estimates { values, out_of_bound, .. } = estimates;
            let too_many = out_of_bound * 100 > values;
            too_many.then(|| format!("{out_of_bound} of {values} {what} miss their bound"))
        }))
    }
}

impl Estimates {
    fn note(&mut self, error: f64, bound: f64) {
        let out_of_bound = u64::from(error > bound);
        *self = self.merge(Self { values: 1, out_of_bound, worst_error: error });
    }

    fn merge(self, other: Self) -> Self {
        Self {
            values: self.values + other.values,
            out_of_bound: self.out_of_bound + other.out_of_bound,
            worst_error: self.worst_error.max(other.worst_error),
        }
    }
}

/// `truth` must hold precisely the batches of the answer's snapshot.
pub fn compare(kept: &Kept, truth: &Recomputation) -> Tally {
    let mut tally = Tally { recomputed: 1, ..Tally::default() };
    if let Err(error) = compare_answer(kept, truth, &mut tally) {
        tally.wrong = 1;
        tally.first_wrong = Some(format!("at snapshot {}: {error:#}", kept.snapshot));
    }
    tally
}

fn compare_answer(kept: &Kept, truth: &Recomputation, tally: &mut Tally) -> Result<()> {
    let answer = kept.protocol.parse(&kept.reply)?;
    ensure!(answer.complete && answer.missing.is_empty(), "it is partial, which was not allowed");

    let kind = kept.query.kind;
    let (keys, measures) = (kind.keys(), kind.measures());
    let width = keys.len() + measures.len();
    let mut widths = answer.rows.iter().map(Vec::len).chain([answer.columns.len()]);
    ensure!(widths.all(|other| other == width), "it should have {width} columns");
    let columns = &answer.columns[keys.len()..];
    for (column, &measure) in columns.iter().zip(measures) {
        ensure!(states_its_promise(column, measure), "it misstates its accuracy: {column:?}");
    }

    let mut groups = Vec::with_capacity(answer.rows.len());
    for row in &answer.rows {
        let (key, values) = row.split_at(keys.len());
        let place = || format!("group {}", Value::from(key));
        let found = parse_key(keys, key).and_then(|key| truth.groups.get_key_value(&key));
        let (&key, group) = found.with_context(|| format!("{} should not exist", place()))?;
        for ((value, &measure), column) in values.iter().zip(measures).zip(columns) {
            compare_value(value, measure, group, tally)
                .with_context(|| format!("{} of {} is {value}", column.name, place()))?;
        }
        groups.push((key, group.sum_wh));
    }

    let (keys, sums): (Vec<_>, Vec<_>) = groups.into_iter().unzip();
    if kind == Kind::Q6 {
        // Meters may tie, so it is the sums that must be the largest ones.
        let mut largest: Vec<_> = truth.groups.values().map(|group| group.sum_wh).collect();
        largest.sort_unstable_by(|a, b| b.cmp(a));
        largest.truncate(TOP);
        ensure!(sums == largest, "these are not the {TOP} largest sums in order");
        ensure!(BTreeSet::from_iter(&keys).len() == keys.len(), "a meter is listed twice");
    } else {
        let (got, expected) = (keys.len(), truth.groups.len());
        ensure!(keys.is_sorted_by(|a, b| a < b), "its groups are doubled or out of order");
        ensure!(got == expected, "it has {got} groups of {expected}");
    }
    Ok(())
}

fn states_its_promise(column: &Column, measure: Measure) -> bool {
    let (kind, epsilon) = match measure {
        Measure::AboutMeters => ("relative", DISTINCT_ERROR),
        Measure::AboutPercentile(_) => ("rank", RANK_ERROR),
        _ => return column.exact,
    };
    column.bound.as_ref().is_some_and(|bound| {
        let promise = (bound.kind.as_str(), bound.epsilon, bound.confidence);
        !column.exact && promise == (kind, Some(epsilon), Some(CONFIDENCE))
    })
}

fn compare_value(value: &Value, measure: Measure, group: &Group, tally: &mut Tally) -> Result<()> {
    let truth: Value = match measure {
        Measure::Count => group.count.into(),
        Measure::Sum => kwh(group.sum_wh).into(),
        Measure::Meters => group.meters().into(),
        Measure::Mean => group.mean().into(),
        Measure::Variance => group.variance().into(),
        Measure::AboutMeters => {
            let off_by = value.as_u64().context("not a count")?.abs_diff(group.meters());
            tally.distincts.note(off_by as f64 / group.meters() as f64, DISTINCT_ERROR);
            return Ok(());
        }
        Measure::AboutPercentile(percent) => {
            let wh = parse_wh(value).context("not a reading")?;
            // In hundredths of a row, so that an error of just the bound is not rounded over it.
            let (below, through) = (group.below(wh) * 100, group.below(wh + 1) * 100);
            let rank = group.count * u64::from(percent);
            let off_by = rank.abs_diff(rank.clamp(below, through));
            tally.quantiles.note(off_by as f64 / (group.count * 100) as f64, RANK_ERROR);
            return Ok(());
        }
    };
    // JSON may write a whole double without its point.
    let is_same_double = truth.is_f64() && value.as_f64() == truth.as_f64();
    ensure!(*value == truth || is_same_double, "it should be {truth}");
    Ok(())
}

fn parse_key(keys: &[Key], values: &[Value]) -> Option<GroupKey> {
    let mut parsed = GroupKey::default();
    for ((parsed, key), value) in parsed.iter_mut().zip(keys).zip(values) {
        *parsed = match key {
            Key::District => value.as_str()?.strip_prefix('d')?.parse().ok()?,
            Key::Meter | Key::Feeder => value.as_u64()?,
            Key::Tariff => tariff_rank(value.as_str().filter(|name| TARIFFS.contains(name))?),
            Key::Minute => parse_bucket(value, 60)?,
            Key::Hour => parse_bucket(value, HOUR_S)?,
            Key::Day => parse_bucket(value, DAY_S)?,
        };
    }
    Some(parsed)
}

/// How many buckets of time lie between 1970 and a timestamp, if that is a whole number.
fn parse_bucket(value: &Value, bucket_s: i64) -> Option<u64> {
    let micros = DateTime::parse_from_rfc3339(value.as_str()?).ok()?.timestamp_micros();
    let bucket_micros = bucket_s * 1_000_000;
    (micros % bucket_micros == 0).then_some((micros / bucket_micros) as u64)
}

fn parse_wh(value: &Value) -> Option<i64> {
    let (whole, thousandths) = value.as_str()?.split_once('.').filter(|(_, t)| t.len() == 3)?;
    [whole, thousandths].concat().parse::<i32>().ok().map(i64::from)
}
