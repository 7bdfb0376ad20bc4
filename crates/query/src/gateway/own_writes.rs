//! How a transaction reads its own writes.
//!
//! Workers know only what is committed. So a query of a table that its transaction has changed is
//! planned a second time, under a catalog that has the [`Uncommitted`] changes. There the table is a
//! union of its committed rows, with NULL in the columns that the transaction has added, and of the
//! transaction's own rows, which the gateway has at hand. Only the first part reaches the workers.

use std::{collections::BTreeSet, fmt, sync::Arc};

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use tallyfold_ledger::Transaction;
use tallyfold_model::{Catalog, Code, Error, Result, Span, Table, Uncommitted};
use tallyfold_sql::{PlannedQuery, encode_rows};

use super::{statement::Statement, validity::Footprint};
use crate::region::Region;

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
    /// How many of a table's columns the workers know of, or will if it is new.
    pub(super) fn committed_width(&self, table: &Table) -> usize {
        let committed = self.gateway.ledger.catalog();
        committed.tables.get(&table.id).map_or(table, Arc::as_ref).spec.columns.len()
    }

    /// Whether a transaction has removed all of a table's committed rows. It cannot read some of them.
    fn has_emptied(&self, transaction: &Transaction, table: &Arc<Table>) -> Result<bool> {
        if transaction.has_truncated(table.id) {
            return Ok(true);
        }
        if let Some(all) = transaction.deletions(table.id).filter(|it| it.are_all).last() {
            let rows = Footprint { table: table.clone(), region: Region::ALL };
            let through = self.request.pinned.unwrap_or_else(|| self.newest());
            let since = Span { after: all.through, through };
            return match self.gateway.effect(&rows, since)?.lacks_rows {
                true => Err(rows.changed_meanwhile()),
                false => Ok(true),
            };
        }
        if transaction.deletions(table.id).next().is_some() {
            let name = &table.spec.name;
            let message =
                format!("a transaction cannot read {name:?} after a DELETE; commit first");
            return Err(Error::new(Code::Unsupported, message));
        }
        Ok(false)
    }

    /// The catalog under which a query must be planned again, if it reads a table that its
    /// transaction has given rows or columns, or has truncated.
    pub(super) async fn catalog_with_own_writes(
        &self,
        query: &PlannedQuery,
    ) -> Result<Option<Arc<Catalog>>> {
        let (Some(transaction), Some(own_rows)) =
            (&self.request.transaction, &self.request.own_rows)
        else {
            return Ok(None);
        };
        let first_tables = query.fragments.iter().map(|fragment| fragment.table);
        let mut catalog = None;
        let unwritten = Transaction::default();
        for id in BTreeSet::from_iter(first_tables.chain(query.later_tables().iter().copied())) {
            let table = &self.catalog.tables[&id];
            // A look back shows that snapshot's rows, with NULL in the columns that were added since.
            let transaction = if self.request.as_of.is_some() { &unwritten } else { transaction };
            let is_truncated = self.has_emptied(transaction, table)?;
            let committed_width = (!is_truncated).then(|| self.committed_width(table));
            if transaction.has_inserted(id) || committed_width < Some(table.spec.columns.len()) {
                let rows = encode_rows(&match transaction.has_inserted(id) {
                    true => own_rows.of(table).await?,
                    false => RecordBatch::new_empty(table.spec.arrow_schema()),
                })?;
                let catalog = catalog.get_or_insert_with(|| Catalog::clone(&self.catalog));
                catalog.uncommitted.insert(id, Arc::new(Uncommitted { committed_width, rows }));
            }
        }
        Ok(catalog.map(Arc::new))
    }
}
