//! A transaction's rows, for its own statements to read.

use arrow::array::RecordBatch;
use futures::{FutureExt, future::BoxFuture};
use tallyfold_ingest::Intake;
use tallyfold_model::{Code, Error, Result, Table, TableId};
use tallyfold_query::OwnRows;

use super::{Lifetime, PendingRows, Writes, buffer::joined};

/// They are read into memory, and sent whole to the sandbox that plans the statement.
const MOST_READ_BYTES: usize = 16 << 20;

/// A transaction's rows as they were when one of its statements began.
pub(crate) struct RowsSoFar {
    pub writes: Writes,
    pub intake: Intake,
}

impl OwnRows for RowsSoFar {
    fn of<'a>(&'a self, table: &'a Table) -> BoxFuture<'a, Result<RecordBatch>> {
        self.writes.rows_of(table, &self.intake).boxed()
    }
}

impl Writes {
    /// The rows that it has added to a table.
    pub(super) async fn rows_of(&self, table: &Table, intake: &Intake) -> Result<RecordBatch> {
        joined(&table.spec, self.pieces_of(table, intake).await?.iter().map(|(_, rows)| rows))
    }

    /// The same in pieces, each with its lifetime.
    pub(super) async fn pieces_of(
        &self,
        table: &Table,
        intake: &Intake,
    ) -> Result<Vec<(Lifetime, RecordBatch)>> {
        match self.rows.get(&table.id) {
            Some(pending) => pending.read(table, intake).await,
            None => Ok(Vec::new()),
        }
    }

    pub(super) fn forget_rows(&mut self, table: TableId) {
        self.rows.entry(table).and_modify(|it| *it = PendingRows::new(it.table.clone()));
    }
}

impl PendingRows {
    /// All of them, in order, with the columns that the table has by now.
    async fn read(&self, table: &Table, intake: &Intake) -> Result<Vec<(Lifetime, RecordBatch)>> {
        if self.bytes > MOST_READ_BYTES {
            let message = format!(
                "a transaction can read back {} MiB of the rows that it has added to {:?}; commit first",
                MOST_READ_BYTES >> 20,
                table.spec.name
            );
            return Err(Error::new(Code::Unsupported, message));
        }
        let mut pieces = Vec::new();
        for staged in &self.staged {
            let rows = table.spec.padded(&intake.staged_rows(staged).await?)?;
            pieces.push((Lifetime::of(staged, table), rows));
        }
        for (&lifetime, buffer) in &self.buffers {
            pieces.push((lifetime, buffer.rows(&table.spec)?));
        }
        Ok(pieces)
    }
}
