//! Gives a saved batch's rows back, as some snapshot has them.

use std::sync::Arc;

use arrow::{
    array::{AsArray, RecordBatch, UInt32Array},
    compute::filter_record_batch,
    datatypes::{DataType, Field, Schema, UInt32Type},
};
use tallyfold_host::Host;
use tallyfold_ledger::{CountRows, Ledger};
use tallyfold_model::{
    BatchId, Code, Deletion, Entry, Error, Misfit, PartitionId, Removals, Result, Shard, Snapshot,
    Span, Table, TableSpec, TimeSpan,
};
use tallyfold_net::Net;
use tallyfold_store::{BatchCopy, CompilePredicate, Erasure, undeleted};

use crate::{
    FillEvaluator, Permit, Placed, PredicateCompiler, Slices, compiler_for,
    copies::{Fetch, verified_rows},
};

/// Fetches batches from their holders, on a gateway. Cheap to clone.
#[derive(Clone)]
pub struct Fetcher {
    host: Host,
    net: Net,
    ledger: Ledger,
    compiler: PredicateCompiler,
    fills: FillEvaluator,
}

impl Fetcher {
    /// A fetcher that goes by this replica of the ledger.
    pub fn new(host: Host, net: Net, ledger: Ledger, compiler: PredicateCompiler) -> Self {
        Self { host, net, ledger, compiler, fills: FillEvaluator::default() }
    }

    /// The same for tables that have fills.
    pub fn filling(self, fills: FillEvaluator) -> Self {
        Self { fills, ..self }
    }

    /// Has it count a batch's rows for its own gateway, which may need that before a retraction.
    pub fn serve_counts(&self) {
        self.net.serve_with(self.clone(), |fetcher, _, CountRows(table, batch)| async move {
            fetcher.ledger.newest().await?;
            let catalog = fetcher.ledger.catalog();
            let Some(table) = catalog.tables.get(&table) else { return Ok(None) };
            let parts = fetcher.ledger.find_parts(table.id, &batch).await?;
            let removals = fetcher.ledger.removals(table.id);
            match parts.first() {
                Some((_, first)) if removals.removal_of(first).await.is_none() => {}
                _ => return Ok(None),
            }
            let (at, permit) = (fetcher.ledger.applied(), &mut Permit::default());
            let rows = fetcher.stored_rows(table, &parts, at, &[], permit).await?;
            Ok(Some(rows.num_rows() as u32))
        });
    }

    /// The rows of a saved batch that a snapshot has, which by default is the newest. They are
    /// verified against their digest, and then filled. If version 11 has rewritten it, they are its successor's.
    pub async fn fetch(
        &self,
        table: &str,
        batch: &BatchId,
        at: Option<Snapshot>,
        permit: &mut Permit<'_>,
    ) -> Result<RecordBatch> {
        let slices = self.fetch_part(table, batch, None, at, permit).await?;
        self.host.bulk(move || slices.joined()).await
    }

    /// The same in slices, and of only the rows that lie in one partition if that is given.
    pub async fn fetch_part(
        &self,
        table: &str,
        batch: &BatchId,
        only: Option<PartitionId>,
        at: Option<Snapshot>,
        permit: &mut Permit<'_>,
    ) -> Result<Slices> {
        let discarded = || {
            let table = self.ledger.catalog().table(table).ok()?.clone();
            Some((table.watermarks(), self.ledger.removals(table.id).erasing()))
        };
        loop {
            let before = discarded();
            let fetched = self.try_fetch(table, batch, only, at, permit).await;
            let may_be_overtaken =
                matches!(fetched, Err(Error { code: Code::Unavailable | Code::Expired, .. }));
            if !may_be_overtaken || discarded() == before {
                return fetched;
            }
        }
    }

    async fn try_fetch(
        &self,
        table: &str,
        batch: &BatchId,
        only: Option<PartitionId>,
        at: Option<Snapshot>,
        permit: &mut Permit<'_>,
    ) -> Result<Slices> {
        let ledger = &self.ledger;
        ledger.newest().await?;
        let head = ledger.head();
        let (newest, catalog) = (head.snapshot, head.catalog());
        let at = at.unwrap_or(newest);
        if newest < at {
            let message = format!("snapshot: the newest is {newest}, not {at}");
            return Err(Error::new(Code::BadRequest, message));
        }
        let (name, table) = (table, catalog.table(table)?.clone());
        if catalog.names.has_passed_since(name, at) {
            let message =
                format!("the name {name:?} has passed to another table since snapshot {at}");
            return Err(Error::new(Code::UnknownTable, message));
        }
        let mut parts = ledger.find_parts(table.id, batch).await?;
        // A batch that has been given up may count on in its successor.
        let if_lost = table.real_losses().next().map(|_| Snapshot::EMPTY);
        if let Some(saved_at) = parts.first().map(|(_, first)| first.snapshot).or(if_lost) {
            let mut successors = ledger
                .successors(&table, batch, Span { after: saved_at, through: at })
                .await?
                .into_iter();
            parts = successors.rfind(|it| it[0].1.snapshot <= at).unwrap_or(parts);
        }
        parts.retain(|(partition, it)| it.snapshot <= at && only.is_none_or(|id| id == *partition));
        let (saved, times) = extent_of(&table, &parts, only.is_some(), at);
        if times.is_some_and(|times| ledger.has_expired(table.id, saved, times)) {
            let message = format!(
                "retention has removed rows that batch {batch} may have had at snapshot {at}"
            );
            return Err(Error::new(Code::Expired, message));
        }
        let (_, first) = parts.first().ok_or_else(|| {
            let message =
                format!("batch {batch} has not been saved, or has expired or been given up");
            Error::new(Code::UnknownBatch, message)
        })?;
        let removals = ledger.removals(table.id);
        if let Some(removed) = removals.removal_of(first).await.filter(|&it| it <= at) {
            let message = format!("batch {batch} was removed at snapshot {removed}");
            return Err(Error::new(Code::Expired, message));
        }
        if parts.iter().any(|(_, entry)| removals.may_have_erased(entry, at)) {
            let message = format!("rows that were removed after snapshot {at} have been erased");
            return Err(Error::new(Code::Expired, message));
        }
        let rows = self.stored_rows(&table, &parts, at, &[], permit).await?;
        let (FillEvaluator(fill), mut then) = (self.fills.clone(), table.spec.clone());
        then.columns.truncate(table.column_names_at(at).len());
        let shown = table.spec_with_types_at(at).unwrap_or_else(|| table.spec.clone());
        Ok(Slices::new(rows, move |rows| {
            if !then.needs_fill(rows) {
                return only_shown(&shown, rows);
            }
            let stored = rows.project(&Vec::from_iter(0..then.columns.len()));
            let filled = fill(&then, &stored.map_err(|_| Error::met_a_bug())?, Misfit::IsNull)?;
            only_shown(&shown, &table.spec.padded(&filled)?)
        }))
    }

    /// The rows that a snapshot has of a batch's parts, in their order and with the dropped columns too. It
    /// also leaves out those that some uncommitted deletions take.
    pub async fn stored_rows(
        &self,
        table: &Arc<Table>,
        parts: &[(PartitionId, Entry)],
        at: Snapshot,
        uncommitted: &[Arc<Deletion>],
        permit: &mut Permit<'_>,
    ) -> Result<RecordBatch> {
        let Self { host, net, ledger, compiler, .. } = self;
        let mut removals = ledger.removals(table.id).state().unwrap_or_default();
        if !uncommitted.is_empty() {
            Arc::make_mut(&mut removals).deletions.extend_from_slice(uncommitted);
        }
        let decoder = CopyDecoder::new(table.clone(), removals, at, compiler);
        let mut fetched = Vec::new();
        for (partition, entry) in parts.iter().cloned() {
            let shard = Shard { table: table.id, partition };
            let fetch = Fetch { shard, wanted: vec![(&entry).into()], erasure: decoder.erasure() };
            let rows = fetch.rows(host, net, &ledger.layout(), table, permit).await;
            let Some(rows) = rows else {
                // Holders that have begun an erasure refuse a caller that has not heard of it.
                ledger.newest().await?;
                return Err(Error::unavailable(format!(
                    "no good copy of batch {} is within reach",
                    entry.batch.first_identity()
                )));
            };
            fetched.push((entry, rows));
        }
        let merge = move || {
            let remains = fetched.into_iter().map(|(entry, rows)| decoder.remains(&entry, rows));
            Placed::merged(&decoder.table.spec.arrow_schema(), remains.collect::<Result<_>>()?)
        };
        host.compute(merge).await
    }
}

/// When a batch was saved, and the times of those of its rows that can have expired, given the parts that
/// it still has. A part that has expired whole has left no record, so it may have had any times.
fn extent_of(
    table: &Table,
    parts: &[(PartitionId, Entry)],
    is_one_part: bool,
    at: Snapshot,
) -> (Span, Option<TimeSpan>) {
    let Some((_, first)) = parts.first() else { return (Span::through(at), Some(TimeSpan::ALL)) };
    let rows: u32 = parts.iter().map(|(_, it)| it.rows).sum();
    let times = match is_one_part || first.part.as_ref().is_none_or(|it| it.batch_rows <= rows) {
        true => parts.iter().filter_map(|(_, it)| it.zone_map.times).reduce(TimeSpan::hull),
        false => Some(TimeSpan::ALL),
    };
    let saved = Span { after: first.snapshot.previous(), through: at };
    (saved, times.filter(|_| table.spec.expires_by_row()))
}

/// The columns that clients see, in their order. A dropped one still has its values in the copies.
fn only_shown(spec: &TableSpec, rows: &RecordBatch) -> Result<RecordBatch> {
    let shown = Vec::from_iter(spec.shown().into_iter().map(|(at, _)| at));
    let schema = spec.arrow_schema().project(&shown).map_err(|_| Error::met_a_bug())?;
    let columns = shown.into_iter().map(|at| rows.column(at).clone()).collect();
    RecordBatch::try_new(schema.into(), columns).map_err(|_| Error::met_a_bug())
}

/// Turns a table's stored copies into the rows that some snapshot has of them.
pub struct CopyDecoder {
    table: Arc<Table>,
    removals: Arc<Removals>,
    at: Snapshot,
    compile: CompilePredicate,
}

impl CopyDecoder {
    /// `removals` are the ledger's, as of that snapshot or later, and have erased nothing that it has.
    pub fn new(
        table: Arc<Table>,
        removals: Arc<Removals>,
        at: Snapshot,
        compiler: &PredicateCompiler,
    ) -> Self {
        Self { compile: compiler_for(compiler, &table), table, removals, at }
    }

    /// Copies must come from a holder that [suits](tallyfold_store::Store::suits) this.
    pub fn erasure(&self) -> Erasure {
        Erasure { clean: self.removals.erased, erasing: self.removals.erasing }
    }

    /// The rows of a batch that has been neither retracted nor truncated.
    pub fn rows(&self, batch: &Entry, copy: &BatchCopy) -> Result<Placed> {
        let rows = verified_rows(&self.table, &batch.into(), copy, self.erasure())?;
        self.remains(batch, rows)
    }

    /// Those of a batch's stored rows that have been neither deleted nor passed by their retention.
    fn remains(&self, batch: &Entry, stored: Placed) -> Result<Placed> {
        let bug = |_| Error::met_a_bug();
        let Placed { rows, positions } = stored.within(batch.part.as_deref())?;
        // The positions go through the filters as a last column, which no predicate reads.
        let position = Arc::new(Field::new("", DataType::UInt32, false));
        let fields = [&rows.schema_ref().fields()[..], &[position]].concat();
        let columns = [rows.columns(), &[Arc::new(UInt32Array::from(positions))]].concat();
        let mut rows = RecordBatch::try_new(Schema::new(fields).into(), columns).map_err(bug)?;
        let watermark = self.table.watermark_of(batch.snapshot);
        if let Some(column) = self.table.spec.row_expiry_column()
            && batch.zone_map.times.is_some_and(|it| it.first < watermark.0)
        {
            let retained = watermark.spares(rows.column(column));
            rows = filter_record_batch(&rows, &retained).map_err(bug)?;
        }
        let mut rows = self.undeleted(batch, rows)?;
        let positions = rows.remove_column(rows.num_columns() - 1);
        Ok(Placed { rows, positions: positions.as_primitive::<UInt32Type>().values().to_vec() })
    }

    fn undeleted(&self, batch: &Entry, rows: RecordBatch) -> Result<RecordBatch> {
        let deletions = self.removals.deletions_in(Span::through(self.at));
        let deletions = deletions.filter(|it| batch.snapshot <= it.through);
        undeleted(rows, deletions.cloned(), &self.compile)
    }
}
