//! Which row a percentile names. The arithmetic is in floating point, step for step as PostgreSQL
//! does it, so that both pick the same row where a product falls just beside a whole number.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Float64Type},
};
use tallyfold_model::Result;

use crate::{Fraction, Statistic, histogram::Histogram, value::Value};

/// That percentile of each histogram.
pub fn finish<V: Value>(
    states: &[&Histogram<V>],
    statistic: &Statistic,
    input: &DataType,
) -> Result<ArrayRef> {
    let pick = |end: usize| {
        let value = |state: &&Histogram<V>| state.value_at(ranks(statistic, state.rows())[end]);
        V::to_array(states.iter().map(value).collect(), input)
    };
    let (share, from, to) = match *statistic {
        Statistic::PercentileCont(share) => (share, pick(0)?, pick(1)?),
        Statistic::PercentileContDesc(share) => (share, pick(1)?, pick(0)?),
        _ => return pick(0),
    };
    let ends = from.as_primitive::<Float64Type>().iter().zip(to.as_primitive::<Float64Type>());
    let between = ends.zip(states).map(|((from, to), state)| {
        let (from, to, onward) = (from?, to?, place(share, state.rows()).fract());
        Some(if onward == 0.0 { from } else { from + onward * (to - from) })
    });
    Ok(Arc::new(between.collect::<Float64Array>()))
}

/// The two rows, counted from 1, that a percentile lies between. Unless it interpolates they are one.
pub fn ranks(statistic: &Statistic, rows: u64) -> [u64; 2] {
    match *statistic {
        Statistic::PercentileDisc(share) | Statistic::ApproxQuantile(share) => {
            [rank(share, rows); 2]
        }
        Statistic::PercentileDiscDesc(share) => [rows + 1 - rank(share, rows); 2],
        Statistic::PercentileCont(share) => {
            [f64::floor, f64::ceil].map(|round| round(place(share, rows)) as u64 + 1)
        }
        Statistic::PercentileContDesc(share) => {
            [f64::ceil, f64::floor].map(|round| rows.max(1) - round(place(share, rows)) as u64)
        }
        _ => unreachable!("no other statistic is finished from a histogram"),
    }
}

fn place(share: Fraction, rows: u64) -> f64 {
    share.get() * rows.saturating_sub(1) as f64
}

/// The first row, counted from 1, that has at least this share of the rows at or below it.
fn rank(share: Fraction, rows: u64) -> u64 {
    ((share.get() * rows as f64).ceil() as u64).max(1).min(rows)
}
