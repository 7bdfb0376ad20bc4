//! A table as the transaction sees it that has added rows or columns to it.

use std::sync::Arc;

use arrow::{array::RecordBatch, datatypes::SchemaRef};
use datafusion::{
    common::{ScalarValue, tree_node::Transformed},
    error::Result,
    logical_expr::{LogicalPlan, TableScan, TableSource, ident, lit},
};
use tallyfold_model::{Table, TableId, Uncommitted};

use crate::{
    error::carry,
    names::in_memory,
    relations::unnamed_scan,
    sandboxed::{read_batch, write_batch},
    session::slot_source,
    typing::as_real_column,
};

const OWN_ROWS: &str = "uncommitted";

/// Whether a scan is of the rows that a transaction has added.
pub(crate) fn is_own_rows(scan: &TableScan) -> bool {
    scan.table_name.table().split(' ').next() == Some(OWN_ROWS)
}

/// Some rows in the form of [`Uncommitted::rows`].
pub fn encode_rows(rows: &RecordBatch) -> tallyfold_model::Result<Vec<u8>> {
    write_batch(rows)
}

/// The rows that [`encode_rows`] was given.
pub fn decode_rows(bytes: bytes::Bytes) -> tallyfold_model::Result<RecordBatch> {
    crate::sandboxed::read_batch(bytes)
}

/// A transaction's rows that come as an input of the query, like a fragment's result.
struct Streamed {
    table: TableId,
    schema: SchemaRef,
}

impl TableSource for Streamed {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// Makes a slot of each scan of such rows, numbered from `first` on. Also gives the table and the schema of each.
pub(crate) fn with_slots_for_own_rows(
    plan: LogicalPlan,
    first: usize,
) -> Result<(LogicalPlan, Vec<(TableId, SchemaRef)>)> {
    let mut inputs = Vec::new();
    let plan = plan.transform_up_with_subqueries(|mut step| {
        if let LogicalPlan::TableScan(scan) = &mut step
            && let Some(Streamed { table, schema }) = scan.source.downcast_ref()
        {
            let slot = slot_source(first + inputs.len(), schema.clone());
            inputs.push((*table, schema.clone()));
            scan.source = slot;
            return Ok(Transformed::yes(step));
        }
        Ok(Transformed::no(step))
    })?;
    Ok((plan.data, inputs))
}

/// The committed rows, with NULL in the columns that are not, and then the transaction's own.
pub(crate) fn with_uncommitted(
    Table { id, spec, .. }: &Table,
    stored: Arc<dyn TableSource>,
    uncommitted: &Uncommitted,
) -> Result<LogicalPlan> {
    let (table, schema) = (*id, stored.schema());
    let (rows, has_own_rows) = match &uncommitted.rows {
        Some(rows) => {
            let rows = read_batch(rows.clone().into()).map_err(carry)?;
            (
                in_memory(RecordBatch::try_new(schema.clone(), rows.columns().to_vec())?)?,
                rows.num_rows() > 0,
            )
        }
        None => (Arc::new(Streamed { table, schema: schema.clone() }) as _, true),
    };
    let mut own = unnamed_scan(OWN_ROWS, table, rows)?;
    // This scan does not lead typing to its table. One with fills is typed as its stored rows are, and gets these later.
    if spec.stamp_column().is_none() && spec.declared.columns.values().any(|rules| rules.is_real) {
        own =
            own.project(spec.columns.iter().enumerate().map(|(at, it)| match ident(&it.name) {
                column if spec.rules(at).is_real => as_real_column(column).alias(&it.name),
                column => column,
            }))?;
    }
    let own = own.build()?;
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
