//! The most frequent value, from a histogram.

use arrow::{array::ArrayRef, datatypes::DataType};
use tallyfold_model::Result;

use crate::{histogram::Histogram, value::Value};

/// The mode of each histogram. Of values that are equally frequent, the first in the order wins.
pub fn finish<V: Value>(
    states: &[&Histogram<V>],
    descending: bool,
    input: &DataType,
) -> Result<ArrayRef> {
    let mode = |state: &&Histogram<V>| {
        let mut entries = state.entries();
        // `max_by_key` takes the last of the greatest.
        if !descending {
            entries.reverse();
        }
        entries.into_iter().max_by_key(|&(_, count)| count).map(|(value, _)| value)
    };
    V::to_array(states.iter().map(mode).collect(), input)
}
