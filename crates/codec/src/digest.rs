//! The hash by which two batches are known to hold the same rows.
//!
//! It is taken over values, never over their coding or over what Arrow keeps under a NULL, so it
//! stays the same across input formats and across versions of this crate. Ledgers hold digests for
//! as long as they hold batches: what is hashed here must never change.

use arrow::{
    array::{Array, AsArray, BooleanArray, RecordBatch},
    compute::filter,
    datatypes::{DataType, Float64Type, ToByteSlice},
};
use tallyfold_model::{ColumnType, Digest};

/// The digest of rows whose columns have the types that a table's can have.
///
/// # Panics
/// On a column of any other type.
pub fn digest(rows: &RecordBatch) -> Digest {
    let mut hasher = Hasher::new();
    for column in rows.columns() {
        hasher.write(&(column.len() as u64).to_le_bytes());
        hasher.write(&(column.null_count() as u64).to_le_bytes());
        match column.nulls().filter(|nulls| nulls.null_count() > 0) {
            None => hash_values(column, &mut hasher),
            Some(nulls) => {
                hasher.write(&Vec::from_iter(nulls.iter().map(u8::from)));
                let present = filter(column, &BooleanArray::new(nulls.inner().clone(), None));
                hash_values(&present.expect("a column is as long as its NULLs"), &mut hasher);
            }
        }
    }
    hasher.finish()
}

fn hash_values(column: &dyn Array, hasher: &mut Hasher) {
    const { assert!(cfg!(target_endian = "little"), "digests hash little-endian values") };
    let data_type = column.data_type();
    assert!(ColumnType::from_arrow(data_type).is_some(), "no table has a column of {data_type}");
    match (data_type, data_type.primitive_width()) {
        (DataType::Float64, _) => {
            let values = column.as_primitive::<Float64Type>().values().iter();
            let canonical = values.map(|&value| if value.is_nan() { f64::NAN } else { value });
            hasher.write(Vec::from_iter(canonical).to_byte_slice());
        }
        (_, Some(width)) => {
            let data = column.to_data();
            hasher.write(&data.buffers()[0][data.offset() * width..][..data.len() * width]);
        }
        (DataType::Boolean, _) => {
            hasher.write(&Vec::from_iter(column.as_boolean().values().iter().map(u8::from)));
        }
        _ => {
            let text = column.as_string::<i32>();
            let offsets = text.value_offsets();
            let lengths = offsets.iter().zip(&offsets[1..]).map(|(start, end)| end - start);
            hasher.write(Vec::from_iter(lengths).to_byte_slice());
            hasher.write(&text.values()[offsets[0] as usize..offsets[text.len()] as usize]);
        }
    }
}

/// BLAKE3, given its input in blocks of one size. It hashes sixteen kilobytes at once in SIMD lanes,
/// but only where they begin at a multiple of that, and goes several times slower over the rest.
struct Hasher {
    blake3: blake3::Hasher,
    block: Vec<u8>,
}

impl Hasher {
    const BLOCK_BYTES: usize = 32 << 10;

    fn new() -> Self {
        Self { blake3: blake3::Hasher::new(), block: Vec::with_capacity(Self::BLOCK_BYTES) }
    }

    fn write(&mut self, mut bytes: &[u8]) {
        while let Some(filling) = bytes.split_off(..Self::BLOCK_BYTES - self.block.len()) {
            self.block.extend_from_slice(filling);
            self.blake3.update(&self.block);
            self.block.clear();
        }
        self.block.extend_from_slice(bytes);
    }

    fn finish(mut self) -> Digest {
        let mut digest = Digest([0; 16]);
        self.blake3.update(&self.block).finalize_xof().fill(&mut digest.0);
        digest
    }
}
