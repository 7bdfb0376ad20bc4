//! Plain rows under a `LIMIT`, as a mergeable state: the first so many, in some order.

use arrow::{
    array::{Array, ArrayRef, RecordBatch, Scalar},
    compute::{
        SortColumn, SortOptions, concat_batches, kernels::cmp, lexsort_to_indices, sort_limit,
        take_record_batch,
    },
    datatypes::SchemaRef,
};
use datafusion::scalar::ScalarValue;
use tallyfold_codec::{Best, Condition, Expression, Slice, Tile};
use tallyfold_model::Result;
use tallyfold_sql::batch_bytes;

use super::{batch_of, condition::integer};
use crate::error::OrModelError;

/// An `ORDER BY … LIMIT`. With no order, any rows will do.
#[derive(Clone)]
pub struct RowLimit {
    pub schema: SchemaRef,
    pub order: Vec<(usize, SortOptions)>,
    pub limit: usize,
    /// The same, as far as its first key goes, if that is a column of the table.
    pub best: Option<Best>,
    /// Its first key, if that is a number or a time.
    pub first_key: Option<Expression>,
}

/// The best rows so far, and some candidates that have not been sorted out yet.
pub struct FirstRows {
    wanted: Box<RowLimit>,
    batches: Vec<RecordBatch>,
    rows: usize,
    /// The first key of the last row that is wanted so far, once it is known.
    cutoff: Option<Box<ScalarValue>>,
}

impl FirstRows {
    pub fn new(wanted: &RowLimit) -> Self {
        Self { wanted: Box::new(wanted.clone()), batches: Vec::new(), rows: 0, cutoff: None }
    }

    pub fn schema(&self) -> SchemaRef {
        self.wanted.schema.clone()
    }

    /// Without an order, the first rows that come are the answer.
    pub fn fork(&self) -> Option<Self> {
        (!self.wanted.order.is_empty()).then(|| Self::new(&self.wanted))
    }

    /// Whether no further row could be better than those it has.
    pub fn is_full(&self) -> bool {
        self.wanted.order.is_empty() && self.rows >= self.wanted.limit
    }

    /// Takes some of a tile's rows, and leaves out those that are seen to come too late.
    pub fn candidates(&self, tile: &mut Tile, most_rows: usize) -> Result<Slice> {
        // Without NULLs, a range says which rows come before the cutoff.
        let best = self.wanted.best.filter(|best| tile.range_of(best.column).is_some());
        let Some(best) = best.filter(|best| best.rows > 0) else {
            let slice = tile.next_slice(most_rows)?;
            return Ok(self.thin_by_key(&slice)?.unwrap_or(slice));
        };
        let cutoff = self.cutoff.as_deref().and_then(integer);
        if let Some(cutoff) = cutoff.filter(|_| tile.is_untouched()) {
            let range = if best.is_descending { cutoff..=i64::MAX } else { i64::MIN..=cutoff };
            tile.require(Condition::within(best.column, range));
        }
        let slice = tile.next_slice(most_rows)?;
        Ok(slice.best_of_all(best, cutoff)?.unwrap_or(slice))
    }

    /// For a key that has no stored range, it is computed alone first.
    fn thin_by_key(&self, slice: &Slice) -> Result<Option<Slice>> {
        let RowLimit { first_key: Some(key), order, limit, .. } = &*self.wanted else {
            return Ok(None);
        };
        if *limit == 0 || slice.rows() <= *limit {
            return Ok(None);
        }
        let (keys, options) = (slice.values(key)?, order[0].1);
        let cutoff = match &self.cutoff {
            Some(cutoff) => cutoff.to_array().or_model()?,
            None => sort_limit(&keys, Some(options), Some(*limit)).or_model()?.slice(limit - 1, 1),
        };
        let comes_later = if options.descending { cmp::lt } else { cmp::gt };
        let later = comes_later(&keys, &Scalar::new(cutoff)).or_model()?;
        Ok(slice.thinned(|row| later.is_null(row) || !later.value(row)))
    }

    pub fn heap_bytes(&self) -> usize {
        self.batches.iter().map(RecordBatch::get_array_memory_size).sum()
    }

    /// The same without the rest of the buffers that its rows are slices of.
    pub fn size_bytes(&self) -> usize {
        self.batches.iter().map(batch_bytes).sum()
    }

    pub fn add(&mut self, columns: Vec<ArrayRef>, rows: usize) -> Result<()> {
        self.batches.push(batch_of(&self.wanted.schema, columns, rows)?);
        self.rows += rows;
        if self.rows > self.wanted.limit.saturating_mul(2) {
            let best = self.best()?;
            self.rows = best.num_rows();
            let last = self.wanted.order.first().zip(self.rows.checked_sub(1));
            let last =
                last.map(|(&(key, _), row)| ScalarValue::try_from_array(best.column(key), row));
            self.cutoff = last.transpose().or_model()?.map(Box::new);
            self.batches = vec![best];
        }
        Ok(())
    }

    /// At most `limit` rows. The other columns break ties, so every tree picks the same ones.
    pub fn best(&self) -> Result<RecordBatch> {
        let RowLimit { schema, order, limit, .. } = &*self.wanted;
        let all = concat_batches(schema, &self.batches).or_model()?;
        if order.is_empty() {
            return Ok(all.slice(0, all.num_rows().min(*limit)));
        }
        let ties = (0..all.num_columns()).map(|column| (column, SortOptions::default()));
        let by = order.iter().copied().chain(ties).map(|(column, options)| SortColumn {
            values: all.column(column).clone(),
            options: Some(options),
        });
        let best = lexsort_to_indices(&by.collect::<Vec<_>>(), Some(*limit)).or_model()?;
        take_record_batch(&all, &best).or_model()
    }
}
