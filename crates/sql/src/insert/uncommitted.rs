//! A table as the transaction sees it that has added rows or columns to it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use datafusion::{
    common::ScalarValue,
    error::Result,
    logical_expr::{LogicalPlan, TableSource, ident, lit},
};
use tallyfold_model::{TableId, Uncommitted};

use crate::{
    error::carry,
    names::in_memory,
    relations::unnamed_scan,
    sandboxed::{read_batch, write_batch},
};

/// Some rows in the form of [`Uncommitted::rows`].
pub fn encode_rows(rows: &RecordBatch) -> tallyfold_model::Result<Vec<u8>> {
    write_batch(rows)
}

/// The committed rows, with NULL in the columns that are not, and then the transaction's own.
pub(crate) fn with_uncommitted(
    table: TableId,
    stored: Arc<dyn TableSource>,
    uncommitted: &Uncommitted,
) -> Result<LogicalPlan> {
    let schema = stored.schema();
    let rows = read_batch(uncommitted.rows.clone().into()).map_err(carry)?;
    let has_own_rows = rows.num_rows() > 0;
    let rows = in_memory(RecordBatch::try_new(schema.clone(), rows.columns().to_vec())?)?;
    let own = unnamed_scan("uncommitted", table, rows)?.build()?;
    let Some(committed_width) = uncommitted.committed_width else { return Ok(own) };

    let columns = schema.fields().iter().enumerate().map(|(at, field)| {
        Ok(match at < committed_width {
            true => ident(field.name()),
            false => lit(ScalarValue::try_from(field.data_type())?).alias(field.name()),
        })
    });
    let columns = columns.collect::<Result<Vec<_>>>()?;
    let committed = unnamed_scan("committed", table, stored)?.project(columns)?;
    if has_own_rows { committed.union(own)?.build() } else { committed.build() }
}
