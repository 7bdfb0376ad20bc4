//! Batches whose texts may still be [dictionaries](tallyfold_codec::coded_text), as a tile's are.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, RecordBatch, UInt32Array},
    compute::partition,
    datatypes::{Field, Schema},
};
use tallyfold_codec::spelled_out;
use tallyfold_model::Result;
use tallyfold_sql::batch_bytes;

use super::RowFormat;
use crate::{
    error::OrModelError,
    fold::{MergedRuns, Order, batch_of, concat_coded, pick, ranks_of},
};

/// The end of a key is first looked for among so many rows.
const FIRST_LOOK_AHEAD_ROWS: usize = 512;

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
        let passes_at = |at| Ok(passes(&self.row_at(rows, at)?));
        match rows.num_rows() {
            count if count == 0 || passes_at(count - 1)? => Ok(count),
            count => crate::slice::partition_point(count - 1, passes_at),
        }
    }

    /// Takes about so many sorted rows off the front, and then all that have the last one's first so many sort keys.
    pub fn take_keys(
        &self,
        rows: &mut RecordBatch,
        keys: usize,
        count: usize,
    ) -> Result<RecordBatch> {
        let (mut end, mut ahead) = (count.min(rows.num_rows()), FIRST_LOOK_AHEAD_ROWS);
        while end < rows.num_rows() {
            let seen = rows.slice(end - 1, ahead.min(rows.num_rows() - end + 1));
            let seen = self.layout[..keys].iter().map(|&(at, _)| spelled_out(seen.column(at)));
            let seen = seen.collect::<Result<Vec<_>>>()?;
            let alike = if keys == 0 { Vec::new() } else { partition(&seen).or_model()?.ranges() };
            if let [first, _, ..] = &alike[..] {
                end += first.len() - 1;
                break;
            }
            (end, ahead) = (rows.num_rows().min(end - 1 + ahead), 2 * ahead);
        }
        let front = rows.slice(0, end);
        *rows = rows.slice(end, rows.num_rows() - end);
        Ok(front)
    }

    /// The rows of some coded batches in their order, if they lie in runs of one series each.
    pub(super) fn merged(&self, batches: &[RecordBatch]) -> Result<Option<MergedRuns>> {
        let batches = batches.iter().filter(|batch| batch.num_rows() > 0);
        MergedRuns::of(&Vec::from_iter(batches.map(|batch| batch.columns().to_vec())), &self.layout)
    }

    /// The same, however they lie.
    pub(super) fn sorted(&self, batches: Vec<RecordBatch>) -> Result<RecordBatch> {
        match self.merged(&batches)? {
            Some(merged) => coded_batch(merged.all()?, merged.rows()),
            None => self.sorted_row_by_row(batches),
        }
    }

    pub(super) fn sorted_row_by_row(&self, mut batches: Vec<RecordBatch>) -> Result<RecordBatch> {
        batches.retain(|batch| batch.num_rows() > 0);
        let count = batches.iter().map(RecordBatch::num_rows).sum();
        if count == 0 {
            return Ok(RecordBatch::new_empty(self.schema.clone()));
        }
        let joined = |at| concat_coded(&Vec::from_iter(batches.iter().map(|it| it.column(at))));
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

/// Takes the first rows off a batch: at most so many bytes, unless that is a single row.
pub(super) fn take_front(rows: &mut RecordBatch, most_bytes: usize) -> RecordBatch {
    let first_bytes = batch_bytes(&rows.slice(0, rows.num_rows().min(1)));
    let mut count = rows.num_rows().min((most_bytes / first_bytes.max(1)).max(1));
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
