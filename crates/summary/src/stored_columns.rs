//! The columns in which a table keeps the state of a statistic.
//!
//! Counts, extremes and the totals of integers are plain numbers, which the store packs and sums as it
//! does readings. Any other state is a [text](crate::stored). Each column is itself a statistic of the
//! rows, and another statistic merges it, so ordinary aggregation does both.

use arrow::{
    array::{ArrayRef, AsArray},
    datatypes::{DataType, Decimal128Type},
};
use tallyfold_model::Result;

use crate::{
    Kind, States, Statistic,
    count::Count,
    exact::{NarrowIntegers, Total, WideIntegers},
    frequent::Frequent,
    histogram::Histogram,
    moments::Moments,
    quantiles::Quantiles,
    stored,
    value::{NARROW_DIGITS, for_value_type},
};

/// A total is kept as a decimal if that has so many of its 38 digits to spare for the number of rows.
const ROW_DIGITS: u8 = 14;

impl Statistic {
    /// The statistics of some values from which this one can be finished, after any number of merges.
    pub fn stored_columns(&self, input: &DataType) -> Vec<Self> {
        let digits = match *input {
            DataType::Int32 => 10,
            DataType::Int64 => 19,
            DataType::Decimal128(digits, _) => digits,
            _ => 38,
        };
        let fits = |power: u8| power * digits + ROW_DIGITS <= 38;
        match self.kind() {
            Kind::Count | Kind::Min | Kind::Max => vec![self.clone()],
            Kind::Sum if fits(1) && *self == Self::Sum => vec![Self::Sum],
            Kind::Sum if fits(1) => vec![Self::Count, Self::Sum],
            Kind::Moments if fits(2) => vec![Self::Count, Self::Sum, Self::SumOfSquares],
            Kind::DistinctSketch => vec![Self::Stored(Kind::PortableSketch)],
            kind => vec![Self::Stored(kind)],
        }
    }

    /// The statistic that merges the values of a [stored column](Self::stored_columns).
    pub fn merger(&self) -> Self {
        match self {
            Self::Min | Self::Max => self.clone(),
            Self::Stored(_) => Self::Stored(Kind::Stored),
            _ => Self::Sum,
        }
    }

    /// Its value for each row of its [stored columns](Self::stored_columns), as their mergers give them.
    pub fn finish_stored(&self, input: &DataType, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let states = match (columns[0].data_type(), input) {
            (DataType::Utf8, _) => {
                stored::states_of(self.stored_columns(input)[0].kind(), input, &columns[0])?
            }
            (_, DataType::Decimal128(digits, _)) if *digits > NARROW_DIGITS => {
                of_totals::<WideIntegers>(input, columns)?
            }
            _ => of_totals::<NarrowIntegers>(input, columns)?,
        };
        states.finish(self, &Vec::from_iter(0..states.len()))
    }

    /// What to fold for a stored column, so that the order of the rows cannot show in it.
    pub fn order_independent(&self) -> Self {
        match self {
            Self::Stored(Kind::Quantiles | Kind::Frequent) => Self::Stored(Kind::Histogram),
            other => other.clone(),
        }
    }
}

impl States {
    /// A stored column of some groups, from the states of its [`Statistic::order_independent`].
    pub fn stored_column(&self, column: &Statistic, groups: &[usize]) -> Result<ArrayRef> {
        if *column == column.order_independent() {
            return self.finish(column, groups);
        }
        let are_doubles = *self.input() == DataType::Float64;
        let reduced = Self::new(column.kind(), self.input())?;
        let reduced = for_value_type!(self.input(), V => {
            let histograms = groups.iter().map(|&group| self.state::<Histogram<V>>(group));
            match column.kind() {
                Kind::Quantiles => reduced.with(histograms.map(Quantiles::of_histogram).collect()),
                _ => reduced.with(histograms.map(|it| Frequent::of_histogram(it, are_doubles)).collect()),
            }
        });
        reduced.finish(column, &Vec::from_iter(0..groups.len()))
    }
}

/// The states with these counts, sums and, if they are given, sums of squares.
fn of_totals<T: Total>(input: &DataType, columns: &[ArrayRef]) -> Result<States> {
    let mut states = vec![Moments::<T>::default(); columns[0].len()];
    for (power, column) in columns.iter().enumerate() {
        for (state, total) in states.iter_mut().zip(column.as_primitive::<Decimal128Type>()) {
            let total = total.unwrap_or(0);
            match power {
                0 => state.sum.count = Count(total as u64),
                1 => state.sum.total.add_integer(total),
                _ => state.squares.add_integer(total),
            }
        }
    }
    Ok(States::new(Kind::Moments, input)?.with(states))
}
