//! The hash by which two batches are known to hold the same rows.
//!
//! It is taken over values, never over their coding or over what Arrow keeps under a NULL, so it
//! stays the same across input formats and across versions of this crate. Ledgers hold digests for
//! as long as they hold batches: what is hashed here must never change.

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    compute::filter,
    datatypes::{DataType, Float64Type},
};
use tallyfold_model::{ColumnType, Digest};

/// The digest of rows whose columns have the types that a table's can have.
///
/// # Panics
/// On a column of any other type.
pub fn digest(rows: &RecordBatch) -> Digest {
    let mut hasher = blake3::Hasher::new();
    // Hashing is fastest in large pieces, so each column is laid out whole first.
    let mut bytes = Vec::new();
    for column in rows.columns() {
        bytes.clear();
        bytes.extend((column.len() as u64).to_le_bytes());
        bytes.extend((column.null_count() as u64).to_le_bytes());
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            None => lay_out(column, &mut bytes),
            Some(nulls) => {
                bytes.extend(nulls.iter().map(u8::from));
                let present = filter(column, &BooleanArray::new(nulls.inner().clone(), None));
                lay_out(&present.expect("a column is as long as its NULLs"), &mut bytes);
            }
        }
        hasher.update(&bytes);
    }
    let mut digest = Digest([0; 16]);
    hasher.finalize_xof().fill(&mut digest.0);
    digest
}

fn lay_out(column: &dyn Array, bytes: &mut Vec<u8>) {
    let data_type = column.data_type();
    assert!(ColumnType::from_arrow(data_type).is_some(), "no table has a column of {data_type}");
    match (data_type, data_type.primitive_width()) {
        (DataType::Float64, _) => {
            let values = column.as_primitive::<Float64Type>().values().iter();
            bytes.extend(values.flat_map(|&v| if v.is_nan() { f64::NAN } else { v }.to_le_bytes()));
        }
        (_, Some(width)) => {
            const { assert!(cfg!(target_endian = "little"), "digests hash little-endian values") };
            let data = column.to_data();
            bytes.extend(&data.buffers()[0][data.offset() * width..][..data.len() * width]);
        }
        (DataType::Boolean, _) => bytes.extend(column.as_boolean().values().iter().map(u8::from)),
        _ => {
            let text = column.as_string::<i32>();
            let offsets = text.offsets();
            bytes.extend(offsets.lengths().flat_map(|length| (length as u32).to_le_bytes()));
            bytes.extend(&text.values()[offsets[0] as usize..offsets[text.len()] as usize]);
        }
    }
}
