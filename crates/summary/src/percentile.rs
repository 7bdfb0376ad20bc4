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
    let pick = |rank_among: &dyn Fn(u64) -> u64| {
        let value = |state: &&Histogram<V>| state.value_at(rank_among(state.rows()));
        V::to_array(states.iter().map(value).collect(), input)
    };
    match *statistic {
        Statistic::PercentileDisc(share) | Statistic::ApproxQuantile(share) => {
            pick(&|rows| rank(share, rows))
        }
        Statistic::PercentileDiscDesc(share) => pick(&|rows| rows + 1 - rank(share, rows)),
        Statistic::PercentileCont(share) => {
            let place = |rows: u64| share.get() * rows.saturating_sub(1) as f64;
            let lower = pick(&|rows| place(rows).floor() as u64 + 1)?;
            let upper = pick(&|rows| place(rows).ceil() as u64 + 1)?;
            let ends =
                lower.as_primitive::<Float64Type>().iter().zip(upper.as_primitive::<Float64Type>());
            let between = ends.zip(states).map(|((lower, upper), state)| {
                let (lower, upper, onward) = (lower?, upper?, place(state.rows()).fract());
                Some(if onward == 0.0 { lower } else { lower + onward * (upper - lower) })
            });
            Ok(Arc::new(between.collect::<Float64Array>()))
        }
        _ => unreachable!("no other statistic is finished from a histogram"),
    }
}

/// The first row, counted from 1, that has at least this share of the rows at or below it.
fn rank(share: Fraction, rows: u64) -> u64 {
    ((share.get() * rows as f64).ceil() as u64).max(1).min(rows)
}
