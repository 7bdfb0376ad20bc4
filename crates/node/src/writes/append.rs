//! Saving a range of a log whose records go to several tables, such as rows and dead letters.
//!
//! It is a transaction that also moves the producer's offset. So each record is in exactly one of the
//! tables, whatever is altered or killed meanwhile, and a second try changes nothing.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_ledger::{Advance, Step};
use tallyfold_model::{Result, Snapshot};
use tallyfold_query::QueryRequest;

use super::{PendingRows, Writes};
use crate::Front;

/// A range of a producer's log, and the rows that it has given.
pub struct Append {
    /// The table that keeps the producer's offset.
    pub table: String,
    /// The [version](tallyfold_model::Table::version) of that table by which the records were judged.
    pub table_version: Option<String>,
    /// The producer.
    pub producer: String,
    /// Its offset must be at the start, and moves to the end.
    pub offsets: Range<u64>,
    /// Arrow streams, each with the name of its table.
    pub bodies: Vec<(String, Bytes)>,
}

impl Front {
    /// Commits all of it or nothing, with a query's rights and timeout.
    pub async fn append(&self, append: Append, request: &QueryRequest) -> Result<Snapshot> {
        let Append { table: name, table_version, producer, offsets, bodies } = append;
        let catalog = self.catalog().await?;
        let table = catalog.table(&name)?;
        table.require_version(table_version.as_deref())?;
        let advance = Advance { table: table.id, producer, from: offsets.start, to: offsets.end };
        let alterations = table.history.alterations.len();
        let mut writes = Writes::default();
        writes.steps.push(Step::Advance { advance, name, alterations })?;
        for (name, body) in bodies {
            request.rights.require_table(&name)?;
            let table = catalog.table(&name)?;
            let staged = self.intake.stage_stream(table, &body).await;
            let staged = staged.map_err(|error| error.at(format_args!("table {name:?}")))?;
            writes.steps.push(Step::Insert {
                id: table.id,
                name,
                tightenings: table.spec.declared.tightenings,
            })?;
            let rows =
                writes.rows.entry(table.id).or_insert_with(|| PendingRows::new(table.clone()));
            rows.staged.push(Arc::new(staged));
        }
        self.commit(writes, request).await
    }
}
