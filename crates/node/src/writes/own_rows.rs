//! A transaction's rows, for its own statements to read.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use tallyfold_ingest::{Intake, StagedBatch};
use tallyfold_ledger::{Ledger, Step};
use tallyfold_model::{Code, Error, Result, Snapshot, Span, Table, TableId, TimeSpan};
use tallyfold_query::{Gateway, OwnRows, QueryRequest};

use super::{Lineage, PendingRows, Writes, buffer::joined, overtaken_by_expiry};
use crate::Front;

/// So many are read into memory, and sent whole to the sandbox that plans the statement.
const MOST_READ_BYTES: usize = 16 << 20;

/// A transaction's rows as they were when one of its statements began.
#[derive(Clone)]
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
        self.writes.bytes_of(table) <= MOST_READ_BYTES
    }

    fn stream(&self, table: &Arc<Table>) -> BoxStream<'static, Result<RecordBatch>> {
        let (own, table) = (self.clone(), table.clone());
        let rows = match table.is_keyed() {
            true => stream::once(async move { own.of(&table).await }).boxed(),
            false => own.writes.pieces(&table, &own.intake).map_ok(|it| it.1).boxed(),
        };
        // A known length would have a query take the stream for one that is in memory.
        stream::unfold(rows, |mut rest| async { Some((rest.next().await?, rest)) }).boxed()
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

    fn require_same_keys<'a>(
        &'a self,
        gateway: &'a Gateway,
        request: &'a QueryRequest,
        table: TableId,
        at: Snapshot,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let reads = self.writes.reads.get(&table).filter(|it| !it.keys.is_empty());
            let Some(reads) = reads else { return Ok(()) };
            let since = |read: Snapshot| Span { after: read.min(at), through: at };
            reads.require_same_keys(gateway, request, &gateway.committed_table(table)?, since).await
        })
    }
}

/// Some of a transaction's rows, and what they have in common.
pub(super) type Piece = (Lineage, RecordBatch);

impl Writes {
    /// The rows that it has added to a table, of which no two have the same key.
    pub(super) async fn rows_of(&self, table: &Table, intake: &Intake) -> Result<RecordBatch> {
        joined(&table.spec, self.pieces_of(table, intake).await?.iter().map(|(_, rows)| rows))
    }

    /// All that it has added to a table, in memory.
    pub(super) async fn pieces_of(&self, table: &Table, intake: &Intake) -> Result<Vec<Piece>> {
        require_readable(table, self.bytes_of(table.id))?;
        self.pieces(table, intake).try_collect().await
    }

    /// What the rows that it has added to a table would take in memory.
    pub(super) fn bytes_of(&self, table: TableId) -> usize {
        self.rows.get(&table).map_or(0, |it| it.bytes)
    }

    /// A table's staged batches and then its buffers, in order, with the columns that it has by now.
    fn pieces(&self, table: &Table, intake: &Intake) -> BoxStream<'static, Result<Piece>> {
        let Some(PendingRows { staged, buffers, .. }) = self.rows.get(&table.id).cloned() else {
            return stream::empty().boxed();
        };
        let (spec, source) = (table.spec.clone(), Arc::new((table.clone(), intake.clone())));
        let staged = stream::iter(staged).then(move |batch| {
            let source = source.clone();
            async move { read_back(&batch, &source.0, &source.1).await }
        });
        let buffers =
            stream::iter(buffers).map(move |(lineage, it)| Ok((lineage, it.rows(&spec)?)));
        staged.chain(buffers).boxed()
    }

    pub(super) fn forget_rows(&mut self, table: TableId) {
        if let Some(pending) = self.rows.get_mut(&table) {
            (pending.staged, pending.buffers, pending.bytes) = Default::default();
        }
    }
}

/// A staged batch, with the columns that its table has by now.
pub(super) async fn read_back(
    batch: &StagedBatch,
    table: &Table,
    intake: &Intake,
) -> Result<Piece> {
    let rows = table.spec.padded(&intake.staged_rows(batch).await?)?;
    Ok((Lineage::of(batch, table), rows))
}

fn require_readable(table: &Table, bytes: usize) -> Result<()> {
    if bytes <= MOST_READ_BYTES {
        return Ok(());
    }
    let message = format!(
        "this statement can hold {} MiB of the rows that its transaction has added to {:?}; commit first",
        MOST_READ_BYTES >> 20,
        table.spec.name
    );
    Err(Error::new(Code::Unsupported, message))
}
