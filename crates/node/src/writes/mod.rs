//! The writes of an open transaction, and their commit.
//!
//! A transaction is a list of [steps](tallyfold_ledger::Step) and some rows. Rows first gather in the
//! gateway's memory, so that many small `INSERT`s make one batch. Each full batch is then *staged*: it
//! is copied to its replicas, where it counts for nothing yet. `COMMIT` stages the rest, and sends the
//! ledger one command with all the steps and the names of all the batches.
//!
//! A `statement` that changes rows finds them by queries. It adds their new forms as an `INSERT` would, and
//! unless they are `keyed` it also makes a step of the old ones' `removal`. No lock is held meanwhile:
//! the commit's `validation` fails if others have changed what the transaction's `reads` rest on, unless a large
//! statement can `redo` the keys that they have `touched`.
//!
//! Nothing has to be undone. A transaction that is rolled back, or whose gateway dies, leaves only
//! uncommitted copies, which the replicas delete once their attempts are fenced.

mod append;
mod batchwise;
mod buffer;
mod commit;
mod held;
mod insert;
mod key_states;
mod keyed;
mod late_rows;
mod lifetime;
mod origins;
mod own_rows;
mod reads;
mod redo;
mod removal;
mod repeated;
mod reserved;
mod retry;
mod revivals;
mod serial;
mod statement;
mod successors;
mod touched;
mod validation;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::array::{AsArray, RecordBatch};
use futures::{FutureExt, TryStreamExt};
use tallyfold_ingest::{CopiedRows, Provenance, StagedBatch};
use tallyfold_ledger::{AdvisoryLock, AlterTable, Step, Transaction, WriteSet};
use tallyfold_model::{Code, Error, Reason, Result, Snapshot, Span, Table, TableId, TimeSpan};
use tallyfold_query::{Answer, QueryRequest, redefined};
use tallyfold_sql::{Verb, with_statement_time};
use tokio::time::Instant;

pub(crate) use self::own_rows::RowsSoFar;
pub use self::{append::Append, insert::CopyIn};
use self::{
    buffer::Buffer, lifetime::Lifetime, origins::Lineage, reads::Reads, redo::LoneWrite,
    reserved::ReservedTable, retry::LONGEST_UNDER_LOCK, statement::Writer,
};
use crate::{Front, ask::before};

/// The commit names each batch, and other commits wait while it is replicated.
const MOST_BATCHES: usize = 4096;
/// Those of updated rows that keep their lineages may be small, since all lineages share the buffers' memory.
const MOST_BATCHES_WITH_LINEAGES: usize = 1 << 16;

/// All that an open transaction has done. A clone shares the rows, and so serves as a savepoint.
#[derive(Clone, Default)]
pub struct Writes {
    steps: Transaction,
    /// By the ids under which the transaction knows their tables.
    rows: BTreeMap<TableId, PendingRows>,
    /// By the same ids.
    reads: BTreeMap<TableId, Reads>,
    /// The snapshot at which it first altered or dropped each table.
    claimed: BTreeMap<TableId, Snapshot>,
    /// The most recent first.
    inserts: Vec<repeated::Kept>,
    /// Its only statement, if that is better redone key by key than begun again.
    lone: Option<Arc<LoneWrite>>,
    /// Its advisory locks, by their keys.
    locks: BTreeMap<i64, Arc<AdvisoryLock>>,
    /// See [`Front::statement_delay_micros`].
    pub(crate) statement_delay_micros: Option<i64>,
}

/// The rows that a transaction has added to one table.
#[derive(Clone)]
struct PendingRows {
    /// The table as it was at the last insert. Once a pending one has staged rows, it has the id here
    /// that the ledger has reserved for it.
    table: Arc<Table>,
    reserved: Option<Arc<ReservedTable>>,
    /// None of them is empty.
    buffers: BTreeMap<Lineage, Buffer>,
    staged: Vec<Arc<StagedBatch>>,
    /// What they would take in memory, apart from those of successors.
    bytes: usize,
    successor_bytes: usize,
}

impl Writes {
    /// Its steps, under which its own statements must be planned.
    pub fn steps(&self) -> &Transaction {
        &self.steps
    }

    /// Whether there is nothing to commit.
    pub fn is_empty(&self) -> bool {
        self.steps.steps().is_empty()
    }

    /// Lets it commit only if the rows of a table are still those of a snapshot.
    pub fn require_unchanged(&mut self, table: &Table, since: Snapshot) -> Result<()> {
        self.steps.require_unchanged(table, since)
    }

    /// Lets it commit only if some names still stand for what they did at a snapshot.
    pub fn require_same_names(&mut self, names: BTreeSet<String>, since: Snapshot) -> Result<()> {
        self.steps.require_same_names(names, since)
    }

    /// Whether it has written keys of a table that it had not at an earlier savepoint.
    pub fn has_more_keys_than(&self, earlier: &Self, table: TableId) -> bool {
        let last_keys = |it: &Self| it.reads.get(&table)?.keys.last().map(Arc::as_ptr);
        // A `TRUNCATE` forgets the keys.
        last_keys(self) != last_keys(earlier) || self.steps.has_truncated(table)
    }

    /// Gives `statement_timestamp()` its value in the statement in hand, or in any text that is run for that.
    pub(crate) fn with_statement_time(&self, sql: String) -> Result<String> {
        match self.statement_delay_micros {
            Some(micros) => with_statement_time(sql, micros),
            None => Ok(sql),
        }
    }

    pub(crate) fn holds_lock(&self, key: i64) -> bool {
        self.locks.contains_key(&key)
    }

    /// Keeps an advisory lock to its end, and lets it commit only if nobody has broken that.
    pub(crate) fn hold_lock(&mut self, key: i64, lock: AdvisoryLock) -> Result<()> {
        self.steps.push(Step::StillLocked(lock.id()))?;
        self.locks.insert(key, lock.into());
        Ok(())
    }

    /// Takes note of a step that removes rows which nobody has read, from the only one of some tables.
    fn note_removal(&mut self, step: &Step, tables: &[Arc<Table>]) {
        match (step, tables) {
            (Step::Truncate { id, .. }, _) => {
                self.forget_rows(*id);
                self.reads.remove(id);
            }
            (Step::DeleteCounted(rows), [table]) if !Transaction::is_pending(table.id) => {
                let reads = self.reads.entry(table.id).or_default();
                let times = rows.predicate.zone_map.times.unwrap_or(TimeSpan::ALL);
                match table.spec.primary_key {
                    Some(_) => _ = reads.unread_keys.get_or_insert(rows.through),
                    None => reads.note_write(table, times, None, rows.through),
                }
            }
            _ => {}
        }
    }

    /// What its commit would have to lock.
    fn write_sets(&self) -> Vec<WriteSet> {
        self.reads.values().filter_map(Reads::write_set).collect()
    }

    /// Those that it has staged. Its commit adds a small one for each table and lineage.
    fn batches(&self) -> BatchCount {
        let staged = || {
            self.rows
                .values()
                .flat_map(|rows| rows.staged.iter().map(|it| Lineage::of(it, &rows.table)))
        };
        let with_lineages = staged().filter(Lineage::is_inherited).count();
        BatchCount { plain: staged().count() - with_lineages, with_lineages }
    }
}

impl Front {
    /// Adds what a statement changes to its transaction.
    async fn carry_out(
        &self,
        answer: &mut Answer,
        writes: &mut Writes,
        request: &QueryRequest,
        deadline: Instant,
    ) -> Result<()> {
        let planned_at = request.planned_at.unwrap_or(answer.snapshot);
        let request = &QueryRequest { planned_at: Some(planned_at), ..request.clone() };
        // A cascade has listed the view for what it read then.
        if let Some(Step::DropView { name, .. } | Step::DropViewIfExists { name, .. }) =
            &answer.uncommitted
            && planned_at < answer.snapshot
            && self.ledger.catalog().names.has_passed_since(name, planned_at)
        {
            return Err(redefined());
        }
        let altered = match &answer.uncommitted {
            Some(Step::AlterTable(alter)) => Some((alter.id, alter.spec.clone())),
            _ => None,
        };
        let alters = altered.is_some();
        if let Some(Step::AlterTable(alter)) =
            answer.uncommitted.as_ref().filter(|_| !answer.parts.is_empty())
            && let Some(table) = self.ledger.catalog().tables.get(&alter.id)
        {
            // The statements that follow see to the rows, and would miss those that come later or come back.
            let since = request.pinned.unwrap_or(answer.snapshot);
            if table.spec.declared.tightenings != alter.spec.declared.tightenings {
                writes.require_unchanged(table, since)?;
            } else if table.is_keyed() {
                let (id, name) = (table.id, table.spec.name.clone());
                writes.steps.push(Step::NoRetraction { id, name, since })?;
            }
        }
        self.add_change(writes, answer, request, deadline).await?;
        for sql in std::mem::take(&mut answer.parts) {
            let sql = writes.with_statement_time(sql)?;
            // A new declaration must hold for the rows of the present.
            let part = if alters { request.part(sql).at_present() } else { request.part(sql) };
            let part = self.within(writes, part);
            *answer = before(deadline, Box::pin(self.gateway.ask(part.clone()))).await?;
            before(deadline, require_no_flaw(answer)).await?;
            if let Some((id, spec)) = &altered
                && spec.primary_key.is_some()
                && before(deadline, Box::pin(self.finds_superseded_flaw(writes, *id, &part)))
                    .await?
            {
                writes.steps.push(Step::BarRetractions { id: *id, name: spec.name.clone() })?;
            }
            if alters {
                before(deadline, self.fill_by_successors(writes, answer, &part).boxed()).await?;
            }
            Box::pin(self.carry_out(answer, writes, &part, deadline)).await?;
        }
        answer.rows_affected.take_if(|_| alters);
        request.reads.lock().describe(answer);
        Ok(())
    }

    /// Adds what one statement changes to a transaction.
    async fn add_change(
        &self,
        writes: &mut Writes,
        answer: &mut Answer,
        request: &QueryRequest,
        deadline: Instant,
    ) -> Result<()> {
        let deletes = match &answer.write {
            Some(write) => write.parts.iter().any(|part| part.verb == Verb::Delete),
            None => answer.counted_through.is_some(),
        };
        let (began, is_lone) = (Instant::now(), writes.is_empty() && !request.is_part);
        writes.lone = None;
        let deleted_from = answer.tables.first().map(|table| table.id).filter(|_| deletes);
        if let Some(step) = answer.uncommitted.take() {
            if let Step::DropTable { id, .. }
            | Step::SoftDropTable { id, .. }
            | Step::AlterTable(AlterTable { id, .. }) = step
            {
                writes.claimed.entry(id).or_insert(answer.snapshot);
            }
            writes.note_removal(&step, &answer.tables);
            writes.steps.push(step)?;
            writes.steps.depend_on(std::mem::take(&mut answer.dependencies));
        }
        if let Some(write) = answer.write.take() {
            let table = answer.tables.first().cloned().ok_or_else(Error::met_a_bug)?;
            let writer = Writer::new(self, writes, &table, Some(&write), request);
            let outcome = before(deadline, Box::pin(writer.run(&write, answer))).await;
            let has_read_table = table.is_keyed() || write.verb != Verb::Insert;
            if outcome.as_ref().is_err_and(|error| error.code == Code::Expired)
                && has_read_table
                && self.ledger.has_expired(table.id, Span::through(answer.snapshot), TimeSpan::ALL)
            {
                return Err(overtaken_by_expiry());
            }
            let returned = outcome?;
            let is_large = |it: &Reads| it.has_many_keys() || began.elapsed() >= LONGEST_UNDER_LOCK;
            if is_lone
                && write.is_key_by_key(&table.spec)
                && writes
                    .reads
                    .get(&table.id)
                    .is_some_and(|it| it.written.is_some() && is_large(it))
            {
                let request = request.part(&request.sql);
                let request = QueryRequest { pinned: Some(answer.snapshot), ..request };
                let count = answer.rows_affected.unwrap_or(0);
                writes.lone = Some(Arc::new(LoneWrite { request, table, write, count, returned }));
            }
        }
        if let Some(step) =
            deleted_from.and_then(|id| self.ledger.trimming(id, Some(&writes.steps)))
        {
            writes.steps.push(step)?;
        }
        Ok(())
    }
}

/// How many batches a transaction has staged, of either kind.
struct BatchCount {
    plain: usize,
    with_lineages: usize,
}

impl BatchCount {
    /// Counts one more, and fails if that is too many.
    fn add(&mut self, lineage: &Lineage) -> Result<()> {
        let (count, most, kind) = match lineage.is_inherited() {
            false => (&mut self.plain, MOST_BATCHES, "up to 8 MiB each"),
            true => (
                &mut self.with_lineages,
                MOST_BATCHES_WITH_LINEAGES,
                "updated rows that expire or are retracted together",
            ),
        };
        *count += 1;
        let message = || format!("a transaction may write {most} batches, of {kind}");
        (*count <= most).then_some(()).ok_or_else(|| Error::new(Code::TooLarge, message()))
    }
}

impl PendingRows {
    fn new(table: Arc<Table>) -> Self {
        Self {
            table,
            reserved: None,
            buffers: BTreeMap::new(),
            staged: Vec::new(),
            bytes: 0,
            successor_bytes: 0,
        }
    }

    /// Gives a pending table an id under which workers will keep its rows.
    async fn reserve_id(&mut self, front: &Front) -> Result<()> {
        if Transaction::is_pending(self.table.id) {
            let reserved = ReservedTable::new(front, self.table.spec.clone()).await?;
            let Table { id, created, .. } = *self.reserved.insert(reserved.into()).table;
            self.table = Arc::new(Table { id, created, ..Table::clone(&self.table) });
        }
        Ok(())
    }

    /// Takes the buffered rows of one lineage, and gives the work of staging them.
    async fn take_batch(
        &mut self,
        lineage: Lineage,
        copied: Option<CopiedRows>,
        front: &Front,
    ) -> Result<impl Future<Output = Result<Arc<StagedBatch>>> + Send + use<>> {
        self.reserve_id(front).await?;
        let buffer = self.buffers.remove(&lineage).unwrap_or_default();
        let (front, table) = (front.clone(), self.table.clone());
        Ok(async move { front.stage(&table, lineage, buffer.rows(&table.spec)?, copied).await })
    }
}

impl Front {
    async fn stage(
        &self,
        table: &Arc<Table>,
        Lineage { lifetime, origin, successor }: Lineage,
        rows: RecordBatch,
        copied: Option<CopiedRows>,
    ) -> Result<Arc<StagedBatch>> {
        if copied.is_some_and(|it| it.may_be_erased(&self.ledger)) {
            return Err(Provenance::overtaken_by_erasure());
        }
        let provenance =
            Provenance { origin, successor, lasts_until: lifetime.last_time(), copied };
        self.intake.stage_updated(table, rows, provenance).await.map(Arc::new)
    }
}

/// A query that follows an `ALTER TABLE` gives a row only to say what is wrong with the table's rows.
async fn require_no_flaw(answer: &mut Answer) -> Result<()> {
    while let Some(rows) = answer.rows.try_next().await? {
        if let Some(flaw) = rows.column(0).as_string::<i32>().iter().flatten().next() {
            let is_check = rows.column(1).as_boolean().value(0);
            let reason = if is_check { Reason::BrokenCheck } else { Reason::NullRefused };
            return Err(Error::new(Code::BadRow, flaw).because(reason));
        }
    }
    (answer.columns, answer.cached, answer.is_read) = (Vec::new(), None, false);
    answer.rows = Box::pin(futures::stream::empty());
    Ok(())
}

/// Unlike the refusal of a row that is too old, this has a statement read again.
fn overtaken_by_expiry() -> Error {
    let message = "rows that this transaction writes have expired meanwhile, so it changes nothing";
    Error::new(Code::SerializationFailure, message)
}
