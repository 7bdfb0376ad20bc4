//! The totals of an expression such as `kwh * price`, from the totals of its one measured column.
//!
//! For each entry such an expression is a line, a·x + b, or else NULL for every x. The line is found by
//! evaluating the expression itself at a few values of x. Two of those are the ends of the zone map. Each
//! step of the expression is a line too, so if none overflows at the ends, none does for any row. If one
//! does, the rows are taken one by one, and only a row that counts can fail.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, new_null_array},
    datatypes::{DataType, Decimal128Type, Int32Type, Int64Type},
};
use tallyfold_model::Result;

use super::{Codes, Entries, Evaluated, Expression};
use crate::{
    block::{SUMMABLE_BITS, Total, Totals},
    unpacked::Unpacked,
};

/// An expression's value for each entry, at one value of its column.
struct Probe {
    evaluated: Evaluated,
    /// One for each value in its dictionary.
    integers: Vec<Option<i64>>,
}

impl Probe {
    /// `None` unless the values are integers that a block may sum.
    fn new(evaluated: Evaluated) -> Option<Self> {
        let values = &evaluated.values;
        let wide: Vec<Option<i128>> = match values.data_type() {
            DataType::Int32 => widened(values.as_primitive::<Int32Type>()),
            DataType::Int64 => widened(values.as_primitive::<Int64Type>()),
            DataType::Decimal128(..) => widened(values.as_primitive::<Decimal128Type>()),
            _ => return None,
        };
        let are_small = wide.iter().flatten().all(|it| it.unsigned_abs() < 1 << SUMMABLE_BITS);
        let integers = wide.iter().map(|value| value.map(|it| it as i64)).collect();
        are_small.then_some(Self { evaluated, integers })
    }

    #[inline]
    fn get(&self, entry: usize) -> Option<i64> {
        self.integers[self.evaluated.code(entry) as usize]
    }
}

fn widened<T: Into<i128>>(values: impl IntoIterator<Item = Option<T>>) -> Vec<Option<i128>> {
    values.into_iter().map(|value| value.map(T::into)).collect()
}

impl Entries {
    /// An expression's totals for each entry, if they follow from what `of_column` gives.
    pub(super) fn totals_from(
        &self,
        expression: &Expression,
        wanted: Total,
        of_column: impl FnOnce(usize) -> Result<Option<Arc<Totals>>>,
    ) -> Result<Option<Arc<Totals>>> {
        if let Some(column) = expression.as_column() {
            return of_column(column);
        }
        if self.can_evaluate(expression) {
            let values = self.evaluate(expression).ok().and_then(Probe::new);
            return Ok(values.map(|values| self.repeated(&values, &self.counts, wanted).into()));
        }
        let Some(column) = expression.affine_column(|part| self.can_evaluate(part)) else {
            return Ok(None);
        };
        let Some(zone) = &self.tile.head().columns[column].zone else { return Ok(None) };
        let (least, greatest) = zone.values.clone().into_inner();
        let data_type = &self.tile.block.types[column];
        let points = [least, least.saturating_add(1).min(greatest), greatest];
        let points = points.map(|it| Unpacked::of_integers(data_type, vec![it], None).whole());
        let null = zone.has_nulls.then(|| Ok(new_null_array(data_type, 1)));
        let points = points.into_iter().chain(null).collect::<Result<Vec<_>>>()?;
        let probes = self.probe(expression, &points).ok();
        let probes =
            probes.and_then(|all| all.into_iter().map(Probe::new).collect::<Option<Vec<_>>>());
        let Some([at_least, at_next, _, at_null @ ..]) = probes.as_deref() else { return Ok(None) };

        let is_flat = (0..self.counts.len()).all(|entry| {
            let value = at_least.get(entry);
            at_next.get(entry) == value && at_null.iter().all(|it| it.get(entry) == value)
        });
        if is_flat {
            return Ok(Some(self.repeated(at_least, &self.counts, wanted).into()));
        }
        let Some(of_column) = of_column(column)? else { return Ok(None) };
        let mut totals = Arc::unwrap_or_clone(of_column);
        let nulls = Vec::from_iter(self.counts.iter().zip(&totals.counts).map(|(a, b)| a - b));
        for entry in 0..self.counts.len() {
            let line = at_least.get(entry).zip(at_next.get(entry)).map(|(first, next)| {
                let slope = i128::from(next - first);
                (slope, i128::from(first) - slope * i128::from(least))
            });
            apply_line(&mut totals, entry, line);
        }
        Ok(Some(Arc::new(match at_null {
            [at_null] => totals.joined(self.repeated(at_null, &nulls, wanted)),
            _ => totals,
        })))
    }

    /// An expression's values if its one column that varies within entries had each of some values.
    fn probe(&self, expression: &Expression, points: &[ArrayRef]) -> Result<Vec<Evaluated>> {
        let count = self.counts.len();
        if self.can_evaluate(expression) {
            return Ok(vec![self.evaluate(expression)?; points.len()]);
        }
        let Some(composite) = &expression.composite else {
            let values = points.iter().map(|point| expression.apply(vec![point.clone()], 1));
            return values
                .map(|it| Ok(Evaluated { values: it?, codes: Codes::Same, count }))
                .collect();
        };
        let parts = composite.parts.iter().map(|part| self.probe(part, points));
        let parts = parts.collect::<Result<Vec<_>>>()?;
        let at_point = |at: usize| parts.iter().map(|part| part[at].clone()).collect();
        (0..points.len()).map(|at| composite.combine(at_point(at), count)).collect()
    }

    /// The totals of each entry's value, taken so many times.
    fn repeated(&self, values: &Probe, times: &[u32], wanted: Total) -> Totals {
        let entries = || times.iter().enumerate().map(|(at, &times)| (values.get(at), times));
        let counts = entries().map(|(value, times)| value.map_or(0, |_| times)).collect();
        let known = || entries().map(|(value, times)| (value.unwrap_or(0), i64::from(times)));
        let mut totals = Totals { counts, ..Totals::default() };
        if wanted == Total::Bounds {
            totals.least = known().map(|(value, _)| value).collect();
            totals.greatest = totals.least.clone();
        } else {
            totals.sums = known().map(|(value, times)| value * times).collect();
        }
        if wanted == Total::Squares {
            let square = |(value, times): (i64, i64)| i128::from(value).pow(2) * i128::from(times);
            totals.squares = known().map(|it| square(it) as u128).collect();
        }
        totals
    }
}

/// From one set's totals of x to those of a·x + b. The results are known to fit, so the steps may wrap.
fn apply_line(totals: &mut Totals, set: usize, line: Option<(i128, i128)>) {
    let (a, b) = line.unwrap_or_default();
    totals.counts[set] *= u32::from(line.is_some());
    let count = i128::from(totals.counts[set]);
    if let Some(sum) = totals.sums.get_mut(set) {
        let scaled = a.wrapping_mul(i128::from(*sum));
        *sum = scaled.wrapping_add(b.wrapping_mul(count)) as i64;
        if let Some(squares) = totals.squares.get_mut(set) {
            let rest = b.wrapping_mul(scaled.wrapping_mul(2).wrapping_add(b.wrapping_mul(count)));
            *squares = (a * a).wrapping_mul(*squares as i128).wrapping_add(rest) as u128;
        }
    }
    if let Some((least, greatest)) = totals.least.get_mut(set).zip(totals.greatest.get_mut(set)) {
        let [one, other] = [*least, *greatest].map(|x| (a * i128::from(x) + b) as i64);
        (*least, *greatest) = (one.min(other), one.max(other));
    }
}
