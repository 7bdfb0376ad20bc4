//! A conjunct of a filter, with what zone maps and key indexes need to know of it.

use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray};

use super::{Codes, Evaluated, Expression};
use crate::block::Zone;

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
        Codes::Each(codes) => codes.iter().map(|&code| of_value[code as usize]).collect(),
    }
}
