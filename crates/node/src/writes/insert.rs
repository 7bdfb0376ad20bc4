//! Adding rows to a transaction, from any statement or from `COPY`.

use std::{pin::pin, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, FuturesOrdered},
};
use tallyfold_ingest::{CheckEvaluator, conform};
use tallyfold_ledger::{Step, Transaction};
use tallyfold_model::{Code, ColumnDefault, Error, Result, Right, Snapshot, Table, TableId};
use tallyfold_query::{QueryRequest, ReadAt};
use tallyfold_sql::{batch_bytes, table_to_write};
use tokio::time::timeout;

use super::{Buffer, Lineage, PendingRows, Reads, Writes, statement::Writer};
use crate::{Caller, Front, activity::Listing, ask::before};

/// So many batches of one statement are copied at once, while the next is being read.
const BATCHES_IN_FLIGHT: usize = 3;
/// Between statements a table's rows take no more memory than this, however long the client waits.
const IDLE_BUFFER_BYTES: usize = 1 << 20;
/// A transaction keeps so much even if idle ones have all of the gateway's budget, or each of its rows would be a batch.
const MOST_UNRESERVED_BYTES: usize = 32 << 10;
/// Rows are checked in slices of this many values, counting the NULLs of the columns that they lack.
const VALUES_A_SLICE: usize = 1 << 18;
/// The defaults that a slice is given take about this much at most.
const DEFAULT_BYTES_A_SLICE: usize = 4 << 20;

/// A `COPY FROM` that may begin. It is listed, and has one of its token's places, until this is dropped.
pub struct CopyIn {
    /// The table that it names, as its transaction sees it.
    pub table: Arc<Table>,
    /// The newest snapshot as it began.
    pub snapshot: Snapshot,
    listing: Listing,
}

impl Front {
    /// Admits a `COPY` into a table, before its client sends any row.
    pub async fn begin_copy(
        &self,
        name: &[String],
        request: &mut QueryRequest,
        caller: Caller<'_>,
    ) -> Result<CopyIn> {
        let mut listing = self.activity.list(request, &caller);
        request.delay_micros = self.statement_delay_micros(request);
        let admitting = async {
            listing.hold(self.activity.place_of_token(request).await?);
            self.table_to_write(name, request).await
        };
        let table = admitting.await.inspect_err(|error| listing.end(Some(error)))?;
        Ok(CopyIn { table, snapshot: self.ledger.applied(), listing })
    }

    /// Fails unless the client may add rows to it.
    async fn table_to_write(&self, name: &[String], request: &QueryRequest) -> Result<Arc<Table>> {
        request.rights.require_somewhere(Right::Write)?;
        let committed = before(request.deadline(), self.catalog()).await?;
        request.now_micros(self.host.wall_clock_micros());
        let catalog = request.catalog(committed)?;
        let name = catalog.resolve_target(name)?;
        request.require_rows_writable(&name)?;
        request.rights.require_on(Right::Write, &name)?;
        table_to_write(&catalog, &name).cloned()
    }

    /// Adds rows to a transaction, and says how many. Their columns are matched to the table's by
    /// name, as those of a batch are. The query's timeout applies to each batch that is staged.
    ///
    /// After an error the transaction has some of the rows, so it must be rolled back.
    pub async fn add_rows(
        &self,
        writes: &mut Writes,
        mut copy: CopyIn,
        rows: impl Stream<Item = Result<RecordBatch>> + Send,
        request: &QueryRequest,
    ) -> Result<u64> {
        writes.lone = None;
        let binding = self.gateway.binding(ReadAt::present(request.pinned));
        let mut writer = Writer::new(self, writes, &copy.table, None, &binding, request);
        let added = match request.rights.limits().max_time_ms {
            None => writer.insert(rows).await,
            Some(ms) => {
                let late = format!("a COPY may take {ms} ms, which is the limit of this token");
                let adding = timeout(Duration::from_millis(ms.get()), writer.insert(rows));
                adding.await.unwrap_or(Err(Error::new(Code::Timeout, late)))
            }
        };
        copy.listing.end(added.as_ref().err());
        added
    }

    /// The same without a look at their keys.
    pub(super) async fn buffer_rows(
        &self,
        writes: &mut Writes,
        table: &Arc<Table>,
        rows: impl Stream<Item = Result<(Lineage, RecordBatch)>>,
        checks: &CheckEvaluator,
        request: &QueryRequest,
    ) -> Result<u64> {
        let mut batches = writes.batches();
        let catalog = writes.steps.applied_to(self.ledger.catalog())?;
        let copied = writes.reads.get(&table.id).and_then(Reads::copied);
        let pending = writes.pending_rows(table)?;
        let slices = rows.map_ok(|(lineage, rows)| {
            slices_of(rows, table, None).map_ok(move |it| (lineage.clone(), it))
        });
        let mut slices = pin!(slices.try_flatten().fuse());
        let mut staging = FuturesOrdered::new();
        let mut count = 0;
        while !slices.is_done() || !staging.is_empty() {
            let wants_rows = !slices.is_done() && staging.len() < BATCHES_IN_FLIGHT;
            let slice = tokio::select! {
                biased;
                Some(staged) = staging.next() => {
                    pending.staged.push(staged?);
                    continue;
                }
                slice = slices.try_next(), if wants_rows => slice?,
            };
            let due = if let Some((lineage, slice)) = slice {
                let (owned, catalog) = (table.clone(), catalog.clone());
                let bytes = batch_bytes(&slice);
                let CheckEvaluator(test) = checks.clone();
                let check = move || {
                    conform(&owned.spec, &slice, count)
                        .and_then(|rows| test(&owned, &catalog, &rows).map(|()| rows))
                };
                let checked = self.host.bulk_of(bytes, check).await?;
                count += checked.num_rows();
                pending.bytes += batch_bytes(&checked);
                let buffer = pending.buffers.entry(lineage.clone()).or_default();
                buffer.push(checked, &table.spec, &self.intake)?;
                // Updated rows are in hand anyway, and all their lineages are staged together below.
                let is_due = buffer.is_full()
                    || buffer.unreserved_bytes() > MOST_UNRESERVED_BYTES && !lineage.is_inherited();
                Vec::from_iter(is_due.then_some(lineage))
            } else {
                let large = pending.buffers.iter().filter(|(_, it)| it.bytes() > IDLE_BUFFER_BYTES);
                large.map(|(lineage, _)| lineage.clone()).collect()
            };
            for lineage in due {
                batches.add(&lineage)?;
                let batch =
                    before(request.deadline(), pending.take_batch(lineage, copied, self)).await?;
                staging.push_back(before(request.deadline(), batch));
            }
        }
        while writes.unreserved_bytes() > MOST_UNRESERVED_BYTES
            && let Some((&id, _)) = writes.rows.iter().max_by_key(|(_, it)| it.unreserved_bytes())
        {
            self.stage_buffers(writes, id, request).await?;
        }
        Ok(count as u64)
    }

    /// Ends a statement. The buffers of its many lineages must not keep the budget of all transactions.
    pub(super) async fn shrink_buffers(
        &self,
        writes: &mut Writes,
        table: TableId,
        request: &QueryRequest,
    ) -> Result<()> {
        let bytes =
            writes.rows.get(&table).map_or(0, |it| it.buffers.values().map(Buffer::bytes).sum());
        if bytes > IDLE_BUFFER_BYTES {
            self.stage_buffers(writes, table, request).await?;
        }
        Ok(())
    }

    async fn stage_buffers(
        &self,
        writes: &mut Writes,
        table: TableId,
        request: &QueryRequest,
    ) -> Result<()> {
        let (mut batches, copied) =
            (writes.batches(), writes.reads.get(&table).and_then(Reads::copied));
        let Some(pending) = writes.rows.get_mut(&table) else { return Ok(()) };
        pending.buffers.keys().try_for_each(|lineage| batches.add(lineage))?;
        before(request.deadline(), Box::pin(pending.stage_buffers(copied, self))).await
    }
}

impl PendingRows {
    fn unreserved_bytes(&self) -> usize {
        self.buffers.values().map(Buffer::unreserved_bytes).sum()
    }
}

impl Writes {
    /// The memory of those of its rows that are in no budget of the gateway's, and so count for its session.
    pub fn unreserved_bytes(&self) -> usize {
        self.rows.values().map(PendingRows::unreserved_bytes).sum()
    }

    /// The rows for a table, which from now on must not be dropped under the transaction.
    pub(super) fn pending_rows(&mut self, table: &Arc<Table>) -> Result<&mut PendingRows> {
        if !self.rows.contains_key(&table.id) {
            self.steps.push(Step::Insert {
                id: table.id,
                name: table.spec.name.clone(),
                tightenings: table.spec.declared.tightenings,
            })?;
        }
        let pending = self.rows.entry(table.id).or_insert_with(|| PendingRows::new(table.clone()));
        let is_reserved = Transaction::is_pending(table.id) && pending.table.id != table.id;
        pending.table = match is_reserved {
            true => {
                let Table { id, created, .. } = *pending.table;
                Arc::new(Table { id, created, ..Table::clone(table) })
            }
            false => table.clone(),
        };
        Ok(pending)
    }
}

/// Cuts rows so that no slice is large once it has all the columns. `timed` is a row with the defaults that are
/// no constants.
pub(super) fn slices_of(
    rows: RecordBatch,
    table: &Table,
    timed: Option<&RecordBatch>,
) -> impl Stream<Item = Result<RecordBatch>> + use<> {
    let spec = &table.spec;
    let lacking = (0..spec.columns.len()).filter_map(|at| match &spec.rules(at).default {
        Some(ColumnDefault::Constant(text)) => {
            rows.column_by_name(&spec.columns[at].name).is_none().then_some(text.len())
        }
        _ => None,
    });
    let default_bytes = lacking.sum::<usize>() + timed.map_or(0, batch_bytes);
    let most = VALUES_A_SLICE.div_ceil(spec.columns.len());
    let most = most.min(DEFAULT_BYTES_A_SLICE.div_ceil(default_bytes.max(1)));
    let starts = stream::iter((0..rows.num_rows()).step_by(most));
    starts.map(move |start| Ok(rows.slice(start, most.min(rows.num_rows() - start))))
}
