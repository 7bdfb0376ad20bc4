//! Saving a range of a log whose records go to several tables, such as rows and dead letters.
//!
//! It is a transaction that also moves the producer's offset. So each record is in exactly one of the
//! tables, whatever is altered or killed meanwhile, and a second try changes nothing.
//!
//! As in a batch, rows that are too old for the producer's own table are left out and counted. The other
//! tables keep evidence, so a row that is too old for one of them fails the whole commit.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use tallyfold_ledger::{Advance, Step};
use tallyfold_model::{Catalog, Code, Error, Result, Snapshot};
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

impl Append {
    /// Whether the retention of one of its tables differs between two catalogs.
    fn is_overtaken(&self, before: &Catalog, now: &Catalog) -> bool {
        let marks =
            |catalog: &Catalog, name| catalog.table(name).ok().map(|it| (it.limit, it.watermark));
        self.bodies.iter().any(|(name, _)| marks(before, name) != marks(now, name))
    }
}

impl Front {
    /// Commits all of it or nothing, with a query's rights and timeout. Beside the snapshot, it gives
    /// the number of rows that had passed the retention of the producer's table.
    pub async fn append(&self, append: Append, request: &QueryRequest) -> Result<(Snapshot, u32)> {
        let mut catalog = self.catalog().await?;
        loop {
            let refusal = match self.append_under(&catalog, &append, request).await {
                Err(refusal) if refusal.code == Code::Expired => refusal,
                outcome => return outcome,
            };
            let before = std::mem::replace(&mut catalog, self.catalog().await?);
            if !append.is_overtaken(&before, &catalog) {
                return Err(refusal);
            }
        }
    }

    async fn append_under(
        &self,
        catalog: &Catalog,
        Append { table: own, table_version, producer, offsets, bodies }: &Append,
        request: &QueryRequest,
    ) -> Result<(Snapshot, u32)> {
        let table = catalog.table(own)?;
        table.require_version(table_version.as_deref())?;
        let producer = producer.clone();
        let advance = Advance { table: table.id, producer, from: offsets.start, to: offsets.end };
        let alterations = table.history.alterations.len();
        let (mut writes, mut expired_rows) = (Writes::default(), 0);
        writes.steps.push(Step::Advance { advance, name: own.clone(), alterations })?;
        for (name, body) in bodies {
            request.rights.require_without_session(name)?;
            let table = catalog.table(name)?;
            let staged = self.intake.stage_stream(table, body).await;
            let (staged, expired) =
                staged.map_err(|error| error.at(format_args!("table {name:?}")))?;
            if expired > 0 && name != own {
                let message = format!("some rows are older than the retention of {name:?}");
                return Err(Error::new(Code::Expired, message));
            }
            expired_rows += expired;
            let Some(staged) = staged else { continue };
            writes.steps.push(Step::Insert {
                id: table.id,
                name: name.clone(),
                tightenings: table.spec.declared.tightenings,
            })?;
            let rows =
                writes.rows.entry(table.id).or_insert_with(|| PendingRows::new(table.clone()));
            rows.staged.push(Arc::new(staged));
        }
        Ok((self.commit(writes, request).await?, expired_rows))
    }
}
