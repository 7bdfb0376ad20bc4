//! Numbers that stand for values in a key directory, or in a request for some rows of a join's side.
//!
//! Two values may share a fingerprint. They then look like one value in two partitions, and are
//! sent when they need not have been. No answer is the worse for it.

use arrow::{
    array::{Array, ArrayRef, AsArray},
    datatypes::Int64Type,
};
use serde::{Deserialize, Serialize};
use tallyfold_codec::{Reader, Writer};
use tallyfold_model::{ClusterKey, KeyFingerprint, Result, Table};
use xxhash_rust::xxh3::xxh3_64;

pub const SAMPLED_ONE_IN: u64 = 64;
const GREATEST: u64 = (1 << KeyFingerprint::BITS) - 1;

/// Which fingerprints a directory goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fingerprinting {
    /// Forty-eight bits. A number of up to 14 digits stands for itself, so ids never collide, and
    /// take less space the denser they are. Of 250 million other values about a hundred collide.
    Wide,
    /// Thirty-two bits, which is all that a worker keeps of a column that is too large for its dictionaries.
    Narrow,
    /// Those by which the ledger knows a keyed table's series key.
    Claims,
}

impl Fingerprinting {
    /// Those of some values of the directory's column.
    pub fn of(self, table: &Table, values: &ArrayRef) -> Result<Vec<u64>> {
        Ok(match self {
            Self::Wide => wide_of_column(values).collect(),
            Self::Narrow => of_column(values).map(u64::from).collect(),
            Self::Claims => {
                let claimed = table.fingerprints(std::slice::from_ref(values), values.len())?;
                claimed.into_iter().map(|it| it.0).collect()
            }
        })
    }

    /// That of one value, in a directory that is not by claims.
    pub fn of_key(self, key: &ClusterKey) -> u64 {
        if self == Self::Narrow { narrow(wide(key)).into() } else { wide(key) }
    }
}

fn wide(key: &ClusterKey) -> u64 {
    let hash = |bytes: &[u8]| xxh3_64(bytes) & GREATEST;
    match key {
        ClusterKey::Null => GREATEST,
        ClusterKey::Number(number) => match u64::try_from(*number) {
            Ok(number @ ..GREATEST) => number,
            _ => hash(&number.to_le_bytes()),
        },
        ClusterKey::Text(text) => hash(text.as_bytes()),
    }
}

/// The narrow fingerprint of the value that has a wide one.
pub fn narrow(wide: u64) -> u32 {
    wide.try_into().unwrap_or_else(|_| xxh3_64(&wide.to_le_bytes()) as u32)
}

pub fn wide_of_column(column: &dyn Array) -> impl Iterator<Item = u64> {
    let integers = column.as_primitive_opt::<Int64Type>().filter(|it| it.null_count() == 0);
    let fingerprint = move |row| match integers {
        Some(integers) => Some(wide(&ClusterKey::Number(integers.value(row).into()))),
        None => Some(wide(&ClusterKey::at(column, row)?)),
    };
    (0..column.len()).map(move |row| fingerprint(row).unwrap_or(0))
}

/// The narrow fingerprints of some values.
pub fn of_column(column: &dyn Array) -> impl Iterator<Item = u32> {
    wide_of_column(column).map(narrow)
}

/// Every partition draws the same sample, so the share of strays in it is that among all values.
pub fn is_sampled(fingerprint: u64) -> bool {
    xxh3_64(&narrow(fingerprint).to_le_bytes()).is_multiple_of(SAMPLED_ONE_IN)
}

pub fn encode(fingerprints: impl Iterator<Item = impl Into<u64>>) -> bytes::Bytes {
    let (mut out, numbers) =
        (Writer::new(), Vec::from_iter(fingerprints.map(|it| it.into() as i64)));
    out.varint(numbers.len() as u64);
    out.ints(&numbers);
    out.into_bytes().into()
}

/// The inverse of [`encode`], for fingerprints of any kind.
pub fn decode_any(bytes: &[u8]) -> Result<Vec<u64>> {
    let mut input = Reader::new(bytes);
    let count = input.count()?;
    Ok(input.ints(count)?.into_iter().map(|number| number as u64 & GREATEST).collect())
}

/// The same for narrow ones.
pub fn decode(bytes: &[u8]) -> Result<Vec<u32>> {
    Ok(decode_any(bytes)?.into_iter().map(|number| number as u32).collect())
}
