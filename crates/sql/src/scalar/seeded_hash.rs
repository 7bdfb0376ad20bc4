//! The hash by which a view's own seed enters the distinct counts that it stores.
//!
//! **This is a stored format**: a sketch is merged for years with those of later rows.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, Int64Array},
    datatypes::{
        DataType::{Boolean, Int64, Utf8},
        Int64Type,
    },
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Builtin, Call, Evaluated};
use crate::error::bad_value;

pub(crate) const SEEDED_HASH: &str = "seeded_hash";

/// The second argument is the seed.
pub(super) const BUILTINS: &[Builtin] = &[Builtin {
    name: SEEDED_HASH,
    types: |given, _| matches!(given, [_, Int64]).then(|| (given.to_vec(), Int64)),
    kernel: seeded_hash,
}];

fn seeded_hash(call: &Call) -> Evaluated {
    let (values, seeds) = (call.array(0)?, call.primitive::<Int64Type>(1)?);
    let hashed = |hash_of: &dyn Fn(usize, u64) -> u64| -> Evaluated {
        let hashes = seeds.iter().enumerate().map(|(row, seed)| {
            Some(hash_of(row, seed.filter(|_| values.is_valid(row))? as u64) as i64)
        });
        Ok(Arc::new(Int64Array::from_iter(hashes)))
    };
    match values.data_type() {
        Utf8 => hashed(&|row, seed| {
            xxh3_64_with_seed(values.as_string::<i32>().value(row).as_bytes(), seed)
        }),
        Boolean => {
            hashed(&|row, seed| xxh3_64_with_seed(&[values.as_boolean().value(row).into()], seed))
        }
        other => {
            let width =
                other.primitive_width().ok_or_else(|| bad_value("this type has no hash"))?;
            let data = values.to_data();
            let bytes = &data.buffers()[0][data.offset() * width..];
            hashed(&|row, seed| xxh3_64_with_seed(&bytes[row * width..][..width], seed))
        }
    }
}
