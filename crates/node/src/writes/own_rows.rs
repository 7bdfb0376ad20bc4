//! A transaction's rows, for its own statements to read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use tallyfold_ingest::Intake;
use tallyfold_ledger::{Ledger, Step};
use tallyfold_model::{Code, Error, Result, Span, Table, TableId, TimeSpan};
use tallyfold_query::OwnRows;

use super::{Lineage, PendingRows, Writes, buffer::joined, overtaken_by_expiry};
use crate::Front;

/// So many are read into memory, and sent whole to the sandbox that plans the statement.
const MOST_READ_BYTES: usize = 16 << 20;

/// A transaction's rows as they were when one of its statements began.
pub(crate) struct RowsSoFar {
    writes: Writes,
    intake: Intake,
    ledger: Ledger,
}

impl RowsSoFar {
    /// It may outlive its transaction in a result that is half read, so it shares no lock.
    pub fn new(writes: &Writes, front: &Front) -> Self {
        let writes = Writes { locks: Default::default(), ..writes.clone() };
        Self { writes, intake: front.intake.clone(), ledger: front.ledger.clone() }
    }
}

impl OwnRows for RowsSoFar {
    fn of<'a>(&'a self, table: &'a Table) -> BoxFuture<'a, Result<RecordBatch>> {
        self.writes.rows_of(table, &self.intake).boxed()
    }

    fn fit_in_memory(&self, table: TableId) -> bool {
        self.writes.rows.get(&table).is_none_or(|pending| pending.bytes <= MOST_READ_BYTES)
    }

    fn stream(&self, table: &Arc<Table>) -> BoxStream<'static, Result<RecordBatch>> {
        let Some(pending) = self.writes.rows.get(&table.id).cloned() else {
            return stream::empty().boxed();
        };
        let rest = (0, pending, table.clone(), self.intake.clone());
        let pieces = stream::try_unfold(rest, |(nth, pending, table, intake)| async move {
            let piece = pending.piece(nth, &table, &intake).await?;
            Ok(piece.map(|(_, rows)| (rows, (nth + 1, pending, table, intake))))
        });
        pieces.boxed()
    }

    fn require_unexpired(&self, table: TableId) -> Result<()> {
        let has_expired =
            |since, times| self.ledger.has_expired(table, Span::through(since), times);
        let is_overtaken = |step: &Step| match step {
            Step::DeleteCounted(rows) if rows.id == table => {
                has_expired(rows.through, rows.predicate.zone_map.times.unwrap_or(TimeSpan::ALL))
            }
            &Step::Truncate { id, since: Some(since), .. } if id == table => {
                has_expired(since, TimeSpan::ALL)
            }
            _ => false,
        };
        if self.writes.steps.steps().iter().any(is_overtaken) {
            return Err(overtaken_by_expiry());
        }
        let updated = self.writes.reads.get(&table).filter(|it| it.overwrites);
        updated.map_or(Ok(()), |it| it.require_unexpired(&self.ledger))
    }
}

impl Writes {
    /// The rows that it has added to a table.
    pub(super) async fn rows_of(&self, table: &Table, intake: &Intake) -> Result<RecordBatch> {
        joined(&table.spec, self.pieces_of(table, intake).await?.iter().map(|(_, rows)| rows))
    }

    /// The same in pieces, each with its lineage.
    pub(super) async fn pieces_of(
        &self,
        table: &Table,
        intake: &Intake,
    ) -> Result<Vec<(Lineage, RecordBatch)>> {
        match self.rows.get(&table.id) {
            Some(pending) => pending.read(table, intake).await,
            None => Ok(Vec::new()),
        }
    }

    pub(super) fn forget_rows(&mut self, table: TableId) {
        self.rows
            .entry(table)
            .and_modify(|it| (it.buffers, it.staged, it.bytes) = Default::default());
    }
}

impl PendingRows {
    /// All of them, in order, with the columns that the table has by now.
    async fn read(&self, table: &Table, intake: &Intake) -> Result<Vec<(Lineage, RecordBatch)>> {
        if self.bytes > MOST_READ_BYTES {
            let message = format!(
                "this statement can hold {} MiB of the rows that its transaction has added to {:?}; commit first",
                MOST_READ_BYTES >> 20,
                table.spec.name
            );
            return Err(Error::new(Code::Unsupported, message));
        }
        let mut pieces = Vec::new();
        while let Some(piece) = self.piece(pieces.len(), table, intake).await? {
            pieces.push(piece);
        }
        Ok(pieces)
    }

    /// One of its staged batches, or after those one of its buffers.
    async fn piece(
        &self,
        nth: usize,
        table: &Table,
        intake: &Intake,
    ) -> Result<Option<(Lineage, RecordBatch)>> {
        if let Some(staged) = self.staged.get(nth) {
            let rows = table.spec.padded(&intake.staged_rows(staged).await?)?;
            return Ok(Some((Lineage::of(staged, table), rows)));
        }
        let buffer = self.buffers.iter().nth(nth - self.staged.len());
        buffer.map(|(lineage, buffer)| Ok((lineage.clone(), buffer.rows(&table.spec)?))).transpose()
    }
}
