//! Predicts a column of means or variances from the counts and sums beside it.
//!
//! Any change to a double takes six bytes or more. But a mean follows from n and Σx, and a variance from
//! those and Σx², a whole number that grows only a little. So that number travels, and by how many units
//! of its last bit each double differs from what follows. A wrong prediction costs bytes, and nothing else.

use arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type},
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::Result;
use tallyfold_sql::Measure;
use tallyfold_summary::Statistic;

use crate::gateway::cache::{Definition, sheet::measures};

/// What both ends know of one such column, for each changed group.
pub struct Moment {
    totals: Vec<Totals>,
    /// For a variance: by how much its divisor is less than n, and Σx² before the change.
    squares: Option<(i64, Vec<i64>)>,
}

#[derive(Clone, Copy)]
struct Totals {
    count: i64,
    /// In units of the last decimal place, of which one has `unit`.
    sum: i128,
    unit: f64,
}

impl Totals {
    fn of(counts: &ArrayRef, sums: &ArrayRef) -> Option<Vec<Self>> {
        (counts.null_count() + sums.null_count() == 0).then_some(())?;
        let (unit, sums) = match sums.data_type() {
            &DataType::Decimal128(_, scale @ 0..19) => {
                (10_u64.pow(scale as u32), sums.as_primitive::<Decimal128Type>().values().to_vec())
            }
            _ => (
                1,
                sums.as_primitive_opt::<Int64Type>()?.iter().flatten().map(i128::from).collect(),
            ),
        };
        let counts = counts.as_primitive_opt::<Int64Type>()?.values().iter();
        Some(counts.zip(sums).map(|(&count, sum)| Self { count, sum, unit: unit as f64 }).collect())
    }

    fn mean(self) -> f64 {
        self.sum as f64 / (self.count as f64 * self.unit)
    }

    fn variance(self, lost_degrees: i64, squares: i64) -> f64 {
        let spread = i128::from(squares) * i128::from(self.count);
        spread.wrapping_sub(self.sum.wrapping_pow(2)) as f64
            / (self.count as f64 * self.divisor(lost_degrees))
    }

    /// The inverse of [`Self::variance`], which is exact while Σx² has fewer digits than a double.
    fn squares(self, lost_degrees: i64, variance: f64) -> i64 {
        let sum = self.sum as f64;
        (variance * self.divisor(lost_degrees) + sum * sum / self.count as f64).round() as i64
    }

    fn divisor(self, lost_degrees: i64) -> f64 {
        self.count.wrapping_sub(lost_degrees) as f64 * self.unit * self.unit
    }
}

impl Moment {
    /// `old` and `new` are all columns of the changed groups. Of the new, no double is read.
    pub fn of(
        definition: &Definition,
        column: usize,
        old: &[ArrayRef],
        new: &[ArrayRef],
    ) -> Option<Self> {
        let (keys, measures) = (definition.groups.types.keys.len(), measures(&definition.plan));
        let Measure { statistic, argument } = measures.get(column - keys)?;
        let lost_degrees = match statistic {
            Statistic::Avg => None,
            Statistic::VarPop => Some(0),
            Statistic::VarSamp => Some(1),
            _ => return None,
        };
        let find = |wanted: Statistic, is_of_any: bool| {
            let fits =
                |it: &Measure| it.statistic == wanted && (is_of_any || it.argument == *argument);
            Some(keys + measures.iter().position(fits)?)
        };
        let counts = find(Statistic::Count, false).or_else(|| find(Statistic::Count, true))?;
        let sums = find(Statistic::Sum, false)?;
        let [before, totals] = [old, new].map(|it| Totals::of(&it[counts], &it[sums]));
        let doubles = old[column].as_primitive_opt::<Float64Type>();
        let doubles = doubles.filter(|it| it.null_count() == 0)?.values();
        Some(Self::new(lost_degrees, (&before?, doubles), totals?))
    }

    fn new(lost_degrees: Option<i64>, before: (&[Totals], &[f64]), totals: Vec<Totals>) -> Self {
        let before = before.0.iter().zip(before.1);
        let squares = |lost| (lost, before.map(|(totals, &it)| totals.squares(lost, it)).collect());
        Self { totals, squares: lost_degrees.map(squares) }
    }

    pub fn write(mut self, doubles: &[f64], out: &mut Writer) {
        if let Some((lost_degrees, squares)) = &mut self.squares {
            let new =
                self.totals.iter().zip(doubles).map(|(it, &to)| it.squares(*lost_degrees, to));
            let grow = |(old, new): (_, i64)| new.wrapping_sub(std::mem::replace(old, new));
            out.ints(&Vec::from_iter(squares.iter_mut().zip(new).map(grow)));
        }
        let error = |(it, bits): (&f64, i64)| (it.to_bits() as i64).wrapping_sub(bits);
        out.ints(&Vec::from_iter(doubles.iter().zip(self.predicted_bits()).map(error)));
    }

    /// The inverse of [`Self::write`].
    pub fn read(mut self, input: &mut Reader) -> Result<Float64Array> {
        if let Some((_, squares)) = &mut self.squares {
            let growths = input.ints(squares.len())?;
            squares.iter_mut().zip(growths).for_each(|(it, growth)| *it = it.wrapping_add(growth));
        }
        let errors = input.ints(self.totals.len())?;
        let double = |(bits, error): (i64, i64)| f64::from_bits(bits.wrapping_add(error) as u64);
        Ok(Float64Array::from_iter_values(self.predicted_bits().zip(errors).map(double)))
    }

    /// All processors agree on these, but not on the bits of a NaN.
    fn predicted_bits(&self) -> impl Iterator<Item = i64> {
        self.totals.iter().enumerate().map(|(row, totals)| {
            let predicted = match &self.squares {
                Some((lost_degrees, squares)) => totals.variance(*lost_degrees, squares[row]),
                None => totals.mean(),
            };
            if predicted.is_nan() { 0 } else { predicted.to_bits() as i64 }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many bytes some new variances take, each of which must come back to the bit.
    fn bytes_of(before: (&[Totals], &[f64]), totals: &[Totals], variances: &[f64]) -> usize {
        let (moment, mut out) = (|| Moment::new(Some(1), before, totals.to_vec()), Writer::new());
        moment().write(variances, &mut out);
        let bytes = out.into_bytes();
        let read = moment().read(&mut Reader::new(&bytes)).unwrap();
        assert!(read.values().iter().zip(variances).all(|(a, b)| a.to_bits() == b.to_bits()));
        bytes.len()
    }

    /// The totals and the variance of the first so many of some readings in Wh.
    fn group(count: i64) -> (Totals, f64) {
        let readings = (0..count).map(|nth| i128::from(nth * nth % 997));
        let (sum, squares): (i128, i128) =
            (readings.clone().sum(), readings.map(|it| it * it).sum());
        let spread = (i128::from(count) * squares - sum * sum) as f64;
        (Totals { count, sum, unit: 1e3 }, spread / 1e6 / (count * (count - 1)) as f64)
    }

    #[test]
    fn a_variance_takes_half_the_bytes_of_a_double_and_any_double_comes_back() {
        let groups = |more: i64| (10..60_i64).map(move |it| group(it * 1000 + more)).unzip();
        let ((before, old), (totals, new)): ((Vec<_>, Vec<_>), (Vec<_>, Vec<_>)) =
            (groups(0), groups(200));
        assert!(bytes_of((&before, &old), &totals, &new) <= 4 * new.len());

        let odd = [f64::NAN, f64::INFINITY, -0.0, 1e300];
        let totals = [(0, 0), (1, i128::MAX), (i64::MIN, 5), (i64::MAX, i128::MIN)];
        let totals = totals.map(|(count, sum)| Totals { count, sum, unit: 1.0 });
        bytes_of((&totals, &[1.0, f64::NAN, 0.0, -1e300]), &totals, &odd);
    }
}
