//! Thirty-two bits that stand for a value in a key directory.
//!
//! Two values may share a fingerprint. They then look like one value in two partitions, and are
//! sent when they need not have been. No answer is the worse for it.

use arrow::{
    array::{Array, AsArray},
    datatypes::Int64Type,
};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{ClusterKey, Result};
use xxhash_rust::xxh3::xxh3_64;

pub const SAMPLED_ONE_IN: u64 = 64;

/// Most ids are small numbers. They stand for themselves, so they never collide and stay dense.
pub fn of_key(key: &ClusterKey) -> u32 {
    let hash = |bytes: &[u8]| xxh3_64(bytes) as u32;
    match key {
        ClusterKey::Null => u32::MAX,
        ClusterKey::Number(number) => {
            (*number).try_into().unwrap_or_else(|_| hash(&number.to_le_bytes()))
        }
        ClusterKey::Text(text) => hash(text.as_bytes()),
    }
}

pub fn of_column(column: &dyn Array) -> impl Iterator<Item = u32> {
    let integers = column.as_primitive_opt::<Int64Type>().filter(|it| it.null_count() == 0);
    let fingerprint = move |row| match integers {
        Some(integers) => Some(of_key(&ClusterKey::Number(integers.value(row).into()))),
        None => Some(of_key(&ClusterKey::at(column, row)?)),
    };
    (0..column.len()).map(move |row| fingerprint(row).unwrap_or(0))
}

/// Every partition draws the same sample, so the share of strays in it is that among all values.
pub fn is_sampled(fingerprint: u32) -> bool {
    xxh3_64(&fingerprint.to_le_bytes()).is_multiple_of(SAMPLED_ONE_IN)
}

pub fn encode(fingerprints: impl Iterator<Item = u32>) -> bytes::Bytes {
    let (mut out, numbers) = (Writer::new(), fingerprints.map(i64::from).collect::<Vec<_>>());
    out.varint(numbers.len() as u64);
    out.ints(&numbers);
    out.into_bytes().into()
}

pub fn decode(bytes: &[u8]) -> Result<Vec<u32>> {
    let mut input = Reader::new(bytes);
    let count = input.count()?;
    Ok(input.ints(count)?.into_iter().map(|number| number as u32).collect())
}
