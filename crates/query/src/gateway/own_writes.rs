//! How a transaction reads its own writes.
//!
//! Workers know only what is committed. So a query of a table that its transaction has changed is
//! planned a second time, under a catalog that has the [`Uncommitted`] changes. There the table is a
//! union of its committed rows, with NULL in the columns that the transaction has added, and of the
//! transaction's own rows, which the gateway has at hand. Only the first part reaches the workers.

use std::{collections::BTreeSet, fmt, sync::Arc};

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use tallyfold_model::{Catalog, Result, Table, Uncommitted};
use tallyfold_sql::{PlannedQuery, encode_rows};

use super::statement::Statement;

/// The rows that a transaction has inserted. Whoever saves batches knows where they are.
pub trait OwnRows: Send + Sync {
    /// Those of one table, with all its columns.
    fn of<'a>(&'a self, table: &'a Table) -> BoxFuture<'a, Result<RecordBatch>>;
}

impl fmt::Debug for dyn OwnRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OwnRows")
    }
}

impl Statement<'_> {
    /// The catalog under which a query must be planned again, if it reads a table that its
    /// transaction has given rows or columns.
    pub(super) async fn catalog_with_own_writes(
        &self,
        query: &PlannedQuery,
    ) -> Result<Option<Arc<Catalog>>> {
        let (Some(transaction), Some(own_rows)) =
            (&self.question.transaction, &self.question.own_rows)
        else {
            return Ok(None);
        };
        let committed = self.gateway.ledger.catalog();
        let first_tables = query.fragments.iter().map(|fragment| fragment.table);
        let mut catalog = None;
        for id in BTreeSet::from_iter(first_tables.chain(query.later_tables().iter().copied())) {
            let table = &self.catalog.tables[&id];
            let width = table.spec.columns.len();
            let committed_width =
                committed.tables.get(&id).map_or(width, |it| it.spec.columns.len());
            if transaction.has_inserted(id) || committed_width < width {
                let rows = encode_rows(&own_rows.of(table).await?)?;
                let catalog = catalog.get_or_insert_with(|| Catalog::clone(&self.catalog));
                catalog.uncommitted.insert(id, Arc::new(Uncommitted { committed_width, rows }));
            }
        }
        Ok(catalog.map(Arc::new))
    }
}
