//! What a scan in a plan reads: a stored table, rows at hand, or another plan.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Schema, SchemaRef},
};
use datafusion::{
    datasource::{MemTable, provider_as_source},
    error::Result,
    logical_expr::{LogicalPlan, TableScan, TableSource},
};
use tallyfold_model::{Catalog, Table};

use crate::{InputSize, insert::with_uncommitted, seal::in_batches};

pub(super) type Source = Arc<dyn TableSource>;

/// The table that a scan in a planned query reads.
pub fn table_of(scan: &TableScan) -> Option<&Arc<Table>> {
    Some(&scan.source.downcast_ref::<Stored>()?.table)
}

/// The same scan of a table, with the size of what it reads.
pub(crate) fn with_size(mut scan: TableScan, size: InputSize) -> TableScan {
    if let Some(stored) = scan.source.downcast_ref::<Stored>() {
        scan.source = Arc::new(Stored { size, ..stored.clone() });
    }
    scan
}

/// The size that [`with_size`] has given a scan.
pub(crate) fn scanned_size(scan: &TableScan) -> InputSize {
    scan.source.downcast_ref::<Stored>().map(|stored| stored.size).unwrap_or_default()
}

/// The table and the stored rows of a scan that has yet to [compute its fills](crate::fill::with_fills).
pub(crate) fn unfilled_rows(scan: &TableScan) -> Option<(&Arc<Table>, &Source)> {
    let stored = scan.source.downcast_ref::<Stored>()?;
    Some((&stored.table, stored.unfilled.as_ref()?))
}

/// What such a scan reads, if the table has any fill.
pub(super) fn to_be_filled(table: &Arc<Table>, rows: Source) -> Source {
    match table.spec.stamp_column() {
        Some(_) => Arc::new(Stored { unfilled: Some(rows), ..stored(table) }),
        None => rows,
    }
}

/// What a scan of a table reads.
fn stored(table: &Arc<Table>) -> Stored {
    // Every column may hold NULL, so that a plan never rests on there being none.
    let nullable = |c: &tallyfold_model::Column| Field::new(&c.name, c.column_type.arrow(), true);
    let schema = Schema::new(table.spec.columns.iter().map(nullable).collect::<Vec<_>>());
    Stored { table: table.clone(), schema: schema.into(), size: Default::default(), unfilled: None }
}

/// Rows that the gateway has at hand.
pub(crate) fn in_memory(rows: RecordBatch) -> Result<Source> {
    let schema = rows.schema();
    let batches = in_batches(rows).collect::<Result<_>>()?;
    Ok(provider_as_source(Arc::new(MemTable::try_new(schema, vec![batches])?)))
}

/// A table's rows as they are stored, with what the transaction has added or truncated.
pub(crate) fn rows_of(table: &Arc<Table>, catalog: &Catalog) -> Result<Source> {
    let committed = Arc::new(stored(table));
    Ok(match catalog.uncommitted.get(&table.id) {
        Some(uncommitted) => Arc::new(Expanded(with_uncommitted(table, committed, uncommitted)?)),
        None => committed,
    })
}

#[derive(Clone)]
struct Stored {
    table: Arc<Table>,
    schema: SchemaRef,
    /// What this scan reads, in a query that has joins.
    size: InputSize,
    unfilled: Option<Source>,
}

impl TableSource for Stored {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

/// A view or a series, which DataFusion replaces by its plan.
pub(crate) struct Expanded(pub(crate) LogicalPlan);

impl TableSource for Expanded {
    fn schema(&self) -> SchemaRef {
        self.0.schema().inner().clone()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.0))
    }
}
