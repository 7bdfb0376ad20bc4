//! A conjunct of a filter, with what zone maps and key indexes need to know of it.

use std::{ops::RangeInclusive, sync::Arc};

use arrow::{
    array::{Array, AsArray, BooleanArray},
    compute::cast,
    datatypes::{DataType, Decimal128Type, Int64Type},
};
use multiversion::multiversion;
use tallyfold_model::TimeSpan;

use super::{Codes, Evaluated, Expression};
use crate::{block::Zone, corrupt};

/// Something that a row must meet to be read.
///
/// An error in its test counts only for rows that meet all the conditions before it.
#[derive(Clone, Debug)]
pub struct Condition {
    /// A boolean expression. A row passes if that is true.
    pub test: Expression,
    /// If a row passes just when the integer in its one column lies in a range: that range.
    pub range: Option<RangeInclusive<i64>>,
    /// If a row can pass only with one of a few values in its one column: their hashes, from
    /// [`crate::hash_of_integer`] or [`crate::hash_of_text`].
    pub key_hashes: Option<Vec<u64>>,
}

impl Condition {
    /// A condition of which nothing is known but its test.
    pub fn new(test: Expression) -> Self {
        Self { test, range: None, key_hashes: None }
    }

    /// That the integer in a column lies in a range, which zone maps can decide.
    pub fn within(column: usize, range: RangeInclusive<i64>) -> Self {
        let wanted = range.clone();
        let test = Expression::new(vec![column], move |columns, _| {
            if let Some(units) = columns[0].as_primitive_opt::<Decimal128Type>() {
                let is_within = |it: i128| i64::try_from(it).is_ok_and(|it| wanted.contains(&it));
                return Ok(Arc::new(BooleanArray::from_unary(units, is_within)));
            }
            let values = cast(&columns[0], &DataType::Int64).map_err(corrupt)?;
            let values = values.as_primitive::<Int64Type>();
            Ok(Arc::new(BooleanArray::from_unary(values, |value| wanted.contains(&value))))
        });
        Self { range: Some(range), ..Self::new(test) }
    }

    /// The same for a window of time, and a column of timestamps or dates.
    pub fn during(data_type: &DataType, column: usize, TimeSpan { first, last }: TimeSpan) -> Self {
        // A date stands for its midnight, and is stored as a number of days.
        let day = |micros: i64| micros.div_euclid(TimeSpan::MICROS_PER_DAY);
        match data_type {
            DataType::Date32 => Self::within(column, day(first.saturating_sub(1)) + 1..=day(last)),
            _ => Self::within(column, first..=last),
        }
    }

    /// The outcome for all rows within a zone, if they all have the same.
    pub(super) fn decide(&self, zone: &Zone) -> Option<bool> {
        let range = self.range.as_ref()?;
        if zone.values.end() < range.start() || range.end() < zone.values.start() {
            return Some(false);
        }
        let is_within = range.contains(zone.values.start()) && range.contains(zone.values.end());
        (is_within && !zone.has_nulls).then_some(true)
    }
}

/// Whether each entry's value is true.
pub(super) fn truths(tested: &Evaluated) -> Vec<bool> {
    let values = tested.values.as_boolean();
    let of_value: Vec<bool> = match values.nulls() {
        None => values.values().iter().collect(),
        Some(known) => (values.values() & known.inner()).iter().collect(),
    };
    match &tested.codes {
        Codes::Same => vec![of_value[0]; tested.count],
        Codes::Own => of_value,
        Codes::Each(codes) if of_value.len() <= u32::BITS as usize => {
            bits_at(of_value.iter().rfold(0, |bits, &it| bits << 1 | u32::from(it)), codes)
        }
        Codes::Each(codes) => codes.iter().map(|&code| of_value[code as usize]).collect(),
    }
}

/// One bit of a word for each code. Unlike a look into a table, that is done for many at a stroke.
#[multiversion(targets = "simd")]
fn bits_at(bits: u32, codes: &[u32]) -> Vec<bool> {
    let mut truths = vec![false; codes.len()];
    for (truth, &code) in truths.iter_mut().zip(codes) {
        *truth = bits.wrapping_shr(code) & 1 != 0;
    }
    truths
}
