//! Which of some ranges of a hash a value lies in, by which a large join is cut into passes.

use std::sync::Arc;

use arrow::{
    array::Int32Array,
    datatypes::{DataType::Int32, Int32Type},
};

use super::{Builtin, Call, Evaluated};
use crate::{error::bad_value, row_hashes};

/// The second argument is the number of ranges. NULL lies in the first.
pub(super) const BUILTINS: &[Builtin] = &[Builtin {
    name: "key_range",
    types: |given, _| matches!(given, [_, Int32]).then(|| (given.to_vec(), Int32)),
    kernel: key_range,
}];

fn key_range(call: &Call) -> Evaluated {
    let hashes = row_hashes(&[call.array(0)?]).map_err(|error| bad_value(error.message))?;
    let counts = call.primitive::<Int32Type>(1)?;
    let ranges = hashes.into_iter().zip(&counts);
    let ranges = ranges.map(|(hash, count)| (hash as i32).checked_rem_euclid(count?));
    Ok(Arc::new(Int32Array::from_iter(ranges)))
}
