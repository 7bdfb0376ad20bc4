//! A batch's rows as they pass between files and nodes, and the digest that they must match.
//!
//! A whole batch must hash to the digest in the ledger. A batch that an erasure has trimmed no longer
//! can, so it has a [`TrimmedDigest`]. Two replicas [agree](crate::erasure) on that digest while the
//! earlier rows still exist. From then on it is only ever copied, and never taken anew from stored rows,
//! so a value that changes on a disk, in memory or on the wire fails to match it.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::Schema};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyfold_codec::{BatchRows, Reader, Writer};
use tallyfold_model::{Digest, Result, Snapshot, Table};
use xxhash_rust::xxh3::xxh3_128;

use crate::runs;

/// A hash of the rows that an erasure has left of a batch. It takes in the batch's digest in the
/// ledger, so it cannot vouch for the remains of another batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "CodedDigest", into = "CodedDigest")]
pub struct TrimmedDigest {
    hash: [u8; 16],
    /// In a keyed table, the [runs] of positions that those rows had among the saved ones. Nothing else
    /// could put them in order with the rows of the batch's other parts.
    positions: Box<[u8]>,
    /// Its *date*: the last `DELETE` that took rows from the batch. A ledger that has gone back can tell
    /// by it whether it still knows why they are gone. The hash leaves it out, since a replica that
    /// trimmed the batch before version 11 has none.
    last_deletion: Option<Snapshot>,
}

/// A [`TrimmedDigest`] as files and messages have it.
#[derive(Serialize, Deserialize)]
struct CodedDigest {
    hash: [u8; 16],
    /// [`DATED`] and the date if there is one, and then the positions.
    rest: Vec<u8>,
}

/// Positions begin with the number of their runs, which is never this.
const DATED: u8 = 0;

impl From<TrimmedDigest> for CodedDigest {
    fn from(TrimmedDigest { hash, positions, last_deletion }: TrimmedDigest) -> Self {
        let mut rest = Writer::new();
        if let Some(Snapshot(date)) = last_deletion {
            rest.u8(DATED);
            rest.varint(date);
        }
        rest.raw(&positions);
        Self { hash, rest: rest.into_bytes() }
    }
}

impl From<CodedDigest> for TrimmedDigest {
    fn from(CodedDigest { hash, rest }: CodedDigest) -> Self {
        let mut input = Reader::new(&rest);
        let date = (input.u8() == Ok(DATED)).then(|| input.varint().ok()).flatten();
        let start = date.map_or(0, |_| rest.len() - input.remaining());
        Self { hash, positions: rest[start..].into(), last_deletion: date.map(Snapshot) }
    }
}

impl TrimmedDigest {
    /// The digest of the rows that remain of a batch which was `saved` with another.
    pub fn of(saved: Digest, remaining: &RecordBatch) -> Self {
        Self::with_positions(saved, remaining, Box::default())
    }

    pub(crate) fn with_positions(
        saved: Digest,
        remaining: &RecordBatch,
        positions: Box<[u8]>,
    ) -> Self {
        // A stored batch gains NULL columns when it shares a block with batches from after an `ALTER`.
        let mut rows = remaining.clone();
        while rows.columns().last().is_some_and(|last| last.null_count() == last.len()) {
            rows.remove_column(rows.num_columns() - 1);
        }
        Self::of_digest(saved, remaining.num_rows(), tallyfold_codec::digest(&rows), positions)
    }

    fn of_digest(saved: Digest, rows: usize, remaining: Digest, positions: Box<[u8]>) -> Self {
        let hashed =
            [&saved.0[..], &(rows as u64).to_le_bytes(), &remaining.0, &positions].concat();
        Self { hash: xxh3_128(&hashed).to_le_bytes(), positions, last_deletion: None }
    }

    pub(crate) fn with_last_deletion(self, last_deletion: Option<Snapshot>) -> Self {
        Self { last_deletion, ..self }
    }

    pub(crate) fn last_deletion(&self) -> Option<Snapshot> {
        self.last_deletion
    }

    /// What stands for all of it.
    pub fn hash(&self) -> [u8; 16] {
        self.hash
    }

    pub(crate) fn read(input: &mut Reader) -> Result<Self> {
        Ok(CodedDigest { hash: input.raw(16)?.as_chunks().0[0], rest: input.bytes()?.into() }
            .into())
    }

    pub(crate) fn write(&self, out: &mut Writer) {
        let CodedDigest { hash, rest } = self.clone().into();
        out.raw(&hash);
        out.bytes(&rest);
    }

    /// The digest of a batch of which no row remains.
    pub fn of_emptied(saved: Digest) -> Self {
        Self::of(saved, &RecordBatch::new_empty(Arc::new(Schema::empty())))
    }
}

/// A quick hash of a copy's bytes, which stands in for its verification. It must be taken before that, so
/// that it cannot vouch for a later change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyHash(u128);

impl CopyHash {
    /// That of these bytes.
    pub fn of(copy: &[u8]) -> Self {
        Self(xxh3_128(copy))
    }
}

/// One copy of a committed batch. It is not to be trusted until it has been [verified](Self::is_verified_by).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchCopy {
    /// The rows, as [`tallyfold_codec::Writer::rows`] writes them.
    pub bytes: Bytes,
    /// Given if an erasure has taken some of the batch's rows.
    pub trimmed: Option<TrimmedDigest>,
}

impl BatchCopy {
    /// A copy with all the rows that were saved.
    pub fn whole(bytes: Bytes) -> Self {
        Self { bytes, trimmed: None }
    }

    /// Whether an erasure has left it no row.
    pub fn is_emptied(&self) -> bool {
        self.trimmed.is_some() && Reader::new(&self.bytes).row_count() == Ok(0)
    }

    /// The last `DELETE` that took some of its rows and left others, if its digest says.
    pub fn last_deletion(&self) -> Option<Snapshot> {
        self.trimmed.as_ref()?.last_deletion
    }

    /// Where the rows of a verified copy, which has so many, stood among those that were saved. Without
    /// a key they are only numbered in their order.
    pub fn positions(&self, rows: usize) -> Result<Vec<u32>> {
        match self.trimmed.as_ref().filter(|it| !it.positions.is_empty()) {
            Some(trimmed) => runs::decode(&trimmed.positions, u32::MAX),
            None => Ok((0..rows as u32).collect()),
        }
    }

    /// Whether the `rows` that were decoded from this copy are right, for a batch that was `saved` with
    /// this digest.
    pub fn is_verified_by(&self, table: &Table, saved: Digest, rows: &RecordBatch) -> bool {
        match &self.trimmed {
            Some(agreed) => {
                agreed.hash
                    == TrimmedDigest::with_positions(saved, rows, agreed.positions.clone()).hash
            }
            None => saved.is_verified_by(tallyfold_codec::digest(&table.stored_form(rows.clone()))),
        }
    }
}

/// [`BatchCopy::is_verified_by`], for rows that have not been spelled out.
pub fn are_right(
    table: &Table,
    saved: Digest,
    trimmed: Option<&TrimmedDigest>,
    rows: &BatchRows,
) -> Result<bool> {
    let schema = table.spec.arrow_schema();
    Ok(match trimmed {
        Some(agreed) => {
            let (count, digest) = (rows.count()?, rows.digest(&schema, 0)?);
            agreed.hash
                == TrimmedDigest::of_digest(saved, count, digest, agreed.positions.clone()).hash
        }
        None => saved.is_verified_by(rows.digest(&schema, table.original_width())?),
    })
}

/// The rows of a copy, with as many of its table's columns as it was stored with.
pub fn decode(table: &Table, mut copy: Reader) -> Result<RecordBatch> {
    let width = copy.clone().column_count()?.min(table.spec.columns.len());
    let stored = table.spec.arrow_schema().project(&Vec::from_iter(0..width));
    let rows = copy.rows(&stored.expect("the columns are the table's").into(), None)?;
    copy.finish().map(|()| rows)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    fn digest(saved: u8, columns: &[&[Option<i64>]]) -> TrimmedDigest {
        let columns =
            columns.iter().map(|it| ("", Arc::new(Int64Array::from(it.to_vec())) as ArrayRef));
        TrimmedDigest::of(Digest([saved; 16]), &RecordBatch::try_from_iter(columns).unwrap())
    }

    #[test]
    fn a_date_comes_back_and_a_digest_without_one_keeps_its_first_layout() {
        for positions in [Vec::new(), runs::encode(&[0, 1, 5])] {
            let first_layout = postcard::to_stdvec(&([7u8; 16], &positions)).unwrap();
            let undated: TrimmedDigest = postcard::from_bytes(&first_layout).unwrap();
            assert_eq!((&*undated.positions, undated.last_deletion), (&positions[..], None));
            assert_eq!(postcard::to_stdvec(&undated).unwrap(), first_layout);

            let (dated, mut out) = (undated.with_last_deletion(Some(Snapshot(300))), Writer::new());
            dated.write(&mut out);
            assert_eq!(TrimmedDigest::read(&mut Reader::new(&out.into_bytes())), Ok(dated));
        }
    }

    #[test]
    fn a_trimmed_digest_depends_on_the_batch_and_its_rows_but_not_on_added_columns() {
        let one = digest(1, &[&[Some(7)]]);
        assert_eq!(one, digest(1, &[&[Some(7)], &[None]]));
        assert_ne!(one, digest(2, &[&[Some(7)]]));
        assert_ne!(one, digest(1, &[&[Some(8)]]));
        assert_ne!(one, digest(1, &[&[None], &[Some(7)]]));
        assert_ne!(digest(1, &[&[None]]), digest(1, &[&[None, None]]));
        assert_eq!(digest(1, &[&[], &[]]), TrimmedDigest::of_emptied(Digest([1; 16])));
    }
}
