//! Batches whose texts may still be [dictionaries](tallyfold_codec::coded_text), as a tile's are.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, RecordBatch, UInt32Array},
    compute::concat,
    datatypes::{Field, Schema},
};
use tallyfold_codec::{spelled_out, words_and_codes};
use tallyfold_model::Result;
use tallyfold_sql::batch_bytes;

use super::RowFormat;
use crate::{
    error::OrModelError,
    fold::{Order, batch_of, concat_ranked, pick, ranks_of},
};

/// A batch of so many rows, whose types are those of its columns.
pub fn coded_batch(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields = columns.iter().map(|column| Field::new("", column.data_type().clone(), true));
    batch_of(&Arc::new(Schema::new(Vec::from_iter(fields))), columns, rows)
}

impl RowFormat {
    /// Coded rows in the format's own types.
    pub fn spelled_out(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let columns = rows.columns().iter().map(spelled_out).collect::<Result<_>>()?;
        batch_of(&self.schema, columns, rows.num_rows())
    }

    /// One of some coded rows, in the row format.
    pub(super) fn row_at(&self, rows: &RecordBatch, at: usize) -> Result<Box<[u8]>> {
        Ok(self.convert(&self.spelled_out(&rows.slice(at, 1))?)?.row(0).data().into())
    }

    /// How many of some sorted rows pass a test, which all before the first that fails do.
    pub(super) fn count_while(
        &self,
        rows: &RecordBatch,
        passes: impl Fn(&[u8]) -> bool,
    ) -> Result<usize> {
        crate::slice::partition_point(rows.num_rows(), |at| Ok(passes(&self.row_at(rows, at)?)))
    }

    /// The rows of some coded batches in their order.
    pub(super) fn sorted(&self, mut batches: Vec<RecordBatch>) -> Result<RecordBatch> {
        batches.retain(|batch| batch.num_rows() > 0);
        let count = batches.iter().map(RecordBatch::num_rows).sum();
        if count == 0 {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let joined = |at| joined(Vec::from_iter(batches.iter().map(|it| it.column(at))), count);
        let columns = (0..self.schema.fields().len()).map(joined).collect::<Result<Vec<_>>>()?;
        drop(batches);
        let (mut order, ranks) = (Order::new(count), Vec::from_iter(columns.iter().map(ranks_of)));
        // The sort keys seldom leave a tie, and the other columns are then not needed.
        for keys in <[_; 2]>::from(self.layout.split_at(self.sort_keys)) {
            order.refine_by(keys.iter().map(|&(at, options)| (&ranks[at], options)))?;
        }
        drop(ranks);
        let positions = UInt32Array::from(order.positions());
        coded_batch(
            columns.into_iter().map(|it| pick(&it, &positions)).collect::<Result<_>>()?,
            count,
        )
    }
}

/// One column of several, with so many rows in all. It stays a dictionary if its words repeat.
fn joined(parts: Vec<&ArrayRef>, rows: usize) -> Result<ArrayRef> {
    let words = parts.iter().map(|it| words_and_codes(it).map_or(it.len(), |it| it.0.len()));
    if 2 * words.sum::<usize>() <= rows {
        return concat_ranked(parts);
    }
    let parts = parts.into_iter().map(spelled_out).collect::<Result<Vec<_>>>()?;
    concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref))).or_model()
}

/// Takes the first rows off a batch: at most so many bytes, unless that is a single row.
pub(super) fn take_front(rows: &mut RecordBatch, most_bytes: usize) -> RecordBatch {
    let widths = rows.columns().iter().map(|it| it.data_type().primitive_width().unwrap_or(4));
    let mut count = rows.num_rows().min((most_bytes / widths.sum::<usize>().max(1)).max(1));
    while count > 1
        && let bytes = batch_bytes(&rows.slice(0, count))
        && bytes > most_bytes
    {
        count = (count * most_bytes / bytes).max(1);
    }
    let front = rows.slice(0, count);
    *rows = rows.slice(count, rows.num_rows() - count);
    front
}
