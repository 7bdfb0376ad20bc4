//! How a transaction reads its own writes.
//!
//! Workers know only what is committed. So a query of a table that its transaction has changed is
//! planned a second time, under a catalog that has the [`Uncommitted`] changes. There the table is a
//! union of its committed rows, with NULL in the columns that the transaction has added, and of the
//! transaction's own rows, which the gateway has at hand. Only the first part reaches the workers.
//! What the transaction has removed or replaced is left out there by an [`Overlay`](super::Overlay).

use std::{collections::BTreeSet, fmt, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    datatypes::Int64Type,
};
use futures::{
    TryStreamExt,
    future::{BoxFuture, try_join},
    stream::BoxStream,
};
use tallyfold_ledger::{CountedRows, Step, Transaction, conflict};
use tallyfold_model::{
    Catalog, Code, Error, Result, Snapshot, Span, Table, TableId, TimeSpan, Uncommitted,
};
use tallyfold_sql::{
    PlannedQuery, RowSet, SHORT_TEXT_BYTES, Select, encode_rows, stored_rows, widest_bytes,
};

use super::{
    Answer, Gateway, Overlay, QueryRequest, ReadAt, statement::Statement, validity::Footprint,
};
use crate::{region::Region, stream::Rows};

/// The rows that a transaction has inserted. Whoever saves batches knows where they are.
pub trait OwnRows: Send + Sync {
    /// Those of one table, with all its columns.
    fn of<'a>(&'a self, table: &'a Table) -> BoxFuture<'a, Result<RecordBatch>>;

    /// Whether they are few enough for [`Self::of`].
    fn fit_in_memory(&self, table: TableId) -> bool;

    /// The same rows batch by batch, however many they are.
    fn stream(&self, table: &Arc<Table>) -> BoxStream<'static, Result<RecordBatch>>;

    /// Fails if rows that it has replaced or removed in a table may have expired since it found them.
    fn require_unexpired(&self, table: TableId) -> Result<()>;

    /// Fails if a key that it has written in a table has another committed row at a snapshot than it found. Its own
    /// row would hide one part of another's commit.
    fn require_same_keys<'a>(
        &'a self,
        gateway: &'a Gateway,
        request: &'a QueryRequest,
        table: TableId,
        at: Snapshot,
    ) -> BoxFuture<'a, Result<()>>;
}

impl fmt::Debug for dyn OwnRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OwnRows")
    }
}

impl Gateway {
    /// How many of the columns of a table, as a transaction sees it, the workers know of, or will if it is new.
    pub fn committed_width(&self, table: &Table) -> usize {
        let (committed, width) = (self.0.ledger.catalog(), table.spec.columns.len());
        committed.tables.get(&table.id).map_or(width, |it| it.spec.columns.len().min(width))
    }

    /// A table that a transaction writes to, without that transaction's changes.
    pub fn committed_table(&self, id: TableId) -> Result<Arc<Table>> {
        let table = self.0.ledger.catalog().tables.get(&id).cloned();
        table.ok_or_else(|| conflict("purged a table that this one writes to".into()))
    }

    /// Whether a table's rows at some times are sure to be the same at two snapshots.
    pub fn has_same_rows(&self, table: &Arc<Table>, times: TimeSpan, span: Span) -> bool {
        let region = Region { times: (times != TimeSpan::ALL).then_some(times), ..Region::ALL };
        let rows = Footprint { table: table.clone(), region };
        self.0.is_unchanged(&rows, span.after, span.through).unwrap_or(false)
    }

    /// How many rows an overlay leaves of a [committed table](Self::committed_table) at a snapshot, whatever the caller's rights.
    pub async fn count(
        &self,
        request: &QueryRequest,
        table: &Table,
        overlay: Overlay,
        at: Snapshot,
    ) -> Result<u64> {
        let rows = self.committed(request, table, overlay, at, "count(*)").await?;
        let rows: Vec<_> = rows.try_collect().await?;
        Ok(
            rows.iter()
                .flat_map(|it| it.column(0).as_primitive::<Int64Type>().values())
                .sum::<i64>() as u64,
        )
    }

    /// How many superseded rows it leaves. That takes a stream of all versions, and version 11.
    pub async fn count_superseded(
        &self,
        request: &QueryRequest,
        table: &Table,
        overlay: Overlay,
        at: Snapshot,
    ) -> Result<u64> {
        let all =
            self.committed(request, table, overlay.clone().with_superseded(), at, "true").await?;
        let versions =
            all.try_fold(0, |count, rows| std::future::ready(Ok(count + rows.num_rows() as u64)));
        Ok(versions.await?.saturating_sub(self.count(request, table, overlay, at).await?))
    }

    /// The rows of [`Self::count`] themselves, with all the committed columns.
    pub async fn rows(
        &self,
        request: &QueryRequest,
        table: &Table,
        overlay: Overlay,
        at: Snapshot,
    ) -> Result<Rows> {
        self.committed(request, table, overlay, at, "*").await
    }

    /// Whether an overlay leaves any row that was saved during a span, and counts at its end.
    async fn has_rows_saved_in(
        &self,
        request: &QueryRequest,
        table: &Table,
        overlay: Overlay,
        span: Span,
    ) -> Result<bool> {
        let overlay = overlay.saved_after(span.after);
        let rows = self.committed(request, table, overlay, span.through, "true").await?;
        rows.try_any(|rows| std::future::ready(rows.num_rows() > 0)).await
    }

    /// Boxed, since a statement that reads its own writes calls it.
    fn committed<'a>(
        &'a self,
        request: &QueryRequest,
        table: &'a Table,
        overlay: Overlay,
        at: Snapshot,
        items: &str,
    ) -> BoxFuture<'a, Result<Rows>> {
        let (name, binding) = (&table.spec.name, self.binding(ReadAt::Pinned(at)));
        let select = Select::from(format!("SELECT {items} FROM {}", stored_rows(name)));
        let request = QueryRequest {
            on_unreachable: request.on_unreachable,
            timeout: request.timeout,
            started: request.started,
            token: request.token,
            transaction: undropping(table, &binding.committed),
            ..QueryRequest::new("")
        };
        Box::pin(async move {
            let altered = || conflict(format!("dropped or altered {name:?}"));
            // The overlay names columns, so the query must not run once those names have passed to others.
            let now = binding.committed.tables.get(&table.id);
            if now.is_none_or(|it| it.spec.columns != table.spec.columns) {
                return Err(altered());
            }
            match binding.read(&request, &select, overlay).await {
                Ok(answer) if answer.tables.iter().all(|it| it.id == table.id) => Ok(answer.rows),
                Ok(_) | Err(Error { code: Code::UnknownTable, .. }) => Err(altered()),
                Err(Error { code: Code::Expired, .. }) => {
                    Err(conflict(format!("erased rows of {name:?}")))
                }
                Err(error) => Err(error),
            }
        })
    }
}

/// The steps under which a dropped table can be read by its name, for a transaction that has brought it back.
fn undropping(table: &Table, committed: &Catalog) -> Option<Transaction> {
    table.dropped_views()?;
    let (mut steps, name) = (Transaction::default(), || table.spec.name.clone());
    if let Ok(holder) = committed.table(&table.spec.name) {
        steps.push(Step::DropTable { id: holder.id, name: name() }).ok()?;
    }
    steps.push(Step::UndropTable { id: table.id, name: name() }).ok().map(|()| steps)
}

impl Statement<'_> {
    /// Fails if an answer has read the states of rows that its transaction has removed, which no overlay hides.
    pub(super) fn require_removals_hidden(&self, answer: &Answer) -> Result<()> {
        let Some(own_rows) = &self.request.own_rows else { return Ok(()) };
        let sources = answer.tables.iter().filter_map(|table| table.state_source());
        let mut sources = sources.filter(|_| self.binding.at.look_back().is_none());
        sources.try_for_each(|source| own_rows.require_unexpired(source.table))
    }

    /// Whether a transaction has removed all of a table's committed rows.
    fn has_emptied(&self, transaction: &Transaction, table: &Arc<Table>) -> Result<bool> {
        if transaction.has_truncated(table.id) {
            return Ok(true);
        }
        if let Some(all) = transaction.deletions(table.id).filter(|it| it.are_all).last() {
            let rows = Footprint { table: table.clone(), region: Region::ALL };
            let through = self.binding.at.fixed().unwrap_or_else(|| self.newest());
            let since = Span { after: all.through, through };
            return match self.gateway.effect(&rows, since)?.lacks_rows {
                true => Err(rows.changed_meanwhile()),
                false => Ok(true),
            };
        }
        Ok(false)
    }

    /// Leaves out the committed rows that the transaction's deletions will take. A query cannot tell which
    /// batch a row is from, so this fails if a later batch has rows that match, which will stay.
    async fn hide_deleted(&mut self, transaction: &Transaction, table: &Arc<Table>) -> Result<()> {
        let (gateway, request) = (self.binding.gateway.clone(), self.request);
        let newest = self.binding.at.fixed().unwrap_or_else(|| self.newest());
        for CountedRows { predicate, through, .. } in transaction.deletions(table.id) {
            self.binding.overlay.hide(&self.gateway.planner, table, predicate)?;
            let span = Span { after: *through, through: newest };
            let times = predicate.zone_map.times.unwrap_or(TimeSpan::ALL);
            if Transaction::is_pending(table.id) || gateway.has_same_rows(table, times, span) {
                continue;
            }
            let committed = gateway.committed_table(table.id)?;
            let matching = Overlay::default().matching(&gateway, &committed, predicate)?;
            let count = |at| gateway.count(request, &committed, matching.clone(), at);
            let (then, now) = try_join(count(*through), count(newest)).await?;
            // A correction leaves the count as it is.
            if then != now
                || self.gateway.ledger.has_retracted(table.id, times, span)?
                || gateway.has_rows_saved_in(request, &committed, matching, span).await?
            {
                return Err(
                    Footprint { table: table.clone(), region: Region::ALL }.changed_meanwhile()
                );
            }
        }
        Ok(())
    }

    /// Fails if a table that the transaction has truncated has gained rows since. A client's query
    /// would lack them. A write is left to its commit, which fails too.
    async fn require_no_later_rows(
        &self,
        transaction: &Transaction,
        table: &Arc<Table>,
    ) -> Result<()> {
        let (gateway, request) = (self.binding.gateway.clone(), self.request);
        let committed = gateway.committed_table(table.id).ok();
        let Some(committed) = committed.filter(|_| !request.is_part) else { return Ok(()) };
        let replaced_at = transaction.steps().iter().find_map(|step| match *step {
            Step::Truncate { id, since, .. } if id == table.id => since,
            _ => None,
        });
        let through = self.binding.at.fixed().unwrap_or_else(|| self.newest());
        if let Some(span) = replaced_at.map(|after| Span { after, through })
            && !gateway.has_same_rows(table, TimeSpan::ALL, span)
            && gateway.has_rows_saved_in(request, &committed, Overlay::default(), span).await?
        {
            return Err(Footprint { table: table.clone(), region: Region::ALL }.changed_meanwhile());
        }
        Ok(())
    }

    /// The catalog under which a query must be planned again, if it reads a table that its
    /// transaction has given rows or columns, or has truncated.
    pub(super) async fn catalog_with_own_writes(
        &mut self,
        query: &PlannedQuery,
    ) -> Result<Option<Arc<Catalog>>> {
        let request = self.request;
        let (Some(transaction), Some(own_rows)) = (&request.transaction, &request.own_rows) else {
            return Ok(None);
        };
        self.fixed = Some(self.newest());
        let first_tables = query.fragments.iter().map(|fragment| fragment.table);
        let mut catalog = None;
        let unwritten = Transaction::default();
        for id in BTreeSet::from_iter(first_tables.chain(query.later_tables().iter().copied())) {
            let table = &self.catalog.tables[&id].clone();
            // A look back shows that snapshot's rows, with NULL in the columns that were added since.
            let transaction =
                if self.binding.at.look_back().is_some() { &unwritten } else { transaction };
            self.require_no_later_rows(transaction, table).await?;
            let is_truncated = self.has_emptied(transaction, table)?;
            if !is_truncated {
                self.hide_deleted(transaction, table).await?;
                if transaction.has_inserted(id) && !Transaction::is_pending(id) {
                    let at = self.binding.at.fixed().unwrap_or_else(|| self.newest());
                    own_rows.require_same_keys(&self.binding.gateway, request, id, at).await?;
                }
            }
            let committed_width =
                (!is_truncated).then(|| self.binding.gateway.committed_width(table));
            if transaction.has_inserted(id) || committed_width < Some(table.spec.columns.len()) {
                let rows = match (transaction.has_inserted(id), &table.spec.primary_key) {
                    (false, _) => Some(RecordBatch::new_empty(table.spec.arrow_schema())),
                    (true, key)
                        if (key.is_none() || self.binding.overlay.has_superseded)
                            && !own_rows.fit_in_memory(id) =>
                    {
                        None
                    }
                    (true, key) => {
                        let rows = own_rows.of(table).await?;
                        if let Some(key) = key.as_ref().filter(|_| rows.num_rows() > 0) {
                            let keys = Vec::from_iter(
                                key.columns.iter().map(|&at| rows.column(at).clone()),
                            );
                            self.binding.overlay.hide_keys(
                                table,
                                &key.columns,
                                RowSet::new(&keys)?,
                            )?;
                        }
                        // Only a stream's long texts can be kept out of the sandbox.
                        let is_short = |it: &ArrayRef| widest_bytes(it) <= SHORT_TEXT_BYTES;
                        rows.columns().iter().all(is_short).then_some(rows)
                    }
                };
                let rows = rows.as_ref().map(encode_rows).transpose()?;
                let catalog = catalog.get_or_insert_with(|| Catalog::clone(&self.catalog));
                catalog.uncommitted.insert(id, Arc::new(Uncommitted { committed_width, rows }));
            }
        }
        Ok(catalog.map(Arc::new))
    }
}
