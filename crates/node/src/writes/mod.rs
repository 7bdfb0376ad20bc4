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
mod lifetime;
mod origins;
mod own_rows;
mod proposals;
mod reads;
mod redo;
mod removal;
mod reserved;
mod retry;
mod revivals;
mod serial;
mod shared_batches;
mod statement;
mod touched;
mod validation;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrow::array::{AsArray, RecordBatch};
use futures::{FutureExt, TryStreamExt};
use tallyfold_ingest::{CopiedRows, FillEvaluator, Provenance, StagedBatch};
use tallyfold_ledger::{AdvisoryLock, AlterTable, Step, Transaction, WriteSet};
use tallyfold_model::{
    Code, Error, Misfit, Reason, Result, Snapshot, Span, Table, TableId, TimeSpan,
};
use tallyfold_query::{Answer, Binding, Change, Order, Overlay, QueryRequest, ReadAt};
use tallyfold_sql::{Verb, Write, batch_bytes};
use tokio::time::Instant;

pub use self::{append::Append, insert::CopyIn};
use self::{
    buffer::Buffer, lifetime::Lifetime, origins::Lineage, proposals::Proposals, reads::Reads,
    redo::LoneWrite, reserved::ReservedTable, retry::LONGEST_UNDER_LOCK, statement::Writer,
};
pub(crate) use self::{own_rows::RowsSoFar, retry::Scope};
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
    /// Its only statement, if that is better redone key by key than begun again.
    lone: Option<Arc<LoneWrite>>,
    /// Whether its client has heard nothing of it, so that it may count as having come before its rivals.
    is_unannounced: bool,
    /// Its advisory locks, by their keys.
    locks: BTreeMap<i64, Arc<AdvisoryLock>>,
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
    /// What they would take in memory.
    bytes: usize,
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

    pub(crate) fn holds_lock(&self, key: i64) -> bool {
        self.locks.contains_key(&key)
    }

    /// Keeps an advisory lock to its end, and lets it commit only if nobody has broken that.
    pub(crate) fn hold_lock(&mut self, key: i64, lock: AdvisoryLock) -> Result<()> {
        self.steps.push(Step::StillLocked(lock.id()))?;
        self.locks.insert(key, lock.into());
        Ok(())
    }

    /// The statements that follow an `ALTER TABLE` see to the rows, and would miss those that come later or come back.
    fn guard_rows(&mut self, table: &Table, alter: &AlterTable, since: Snapshot) -> Result<()> {
        if table.spec.declared.tightenings != alter.spec.declared.tightenings {
            return self.require_unchanged(table, since);
        }
        let guard = Step::NoRetraction { id: table.id, name: table.spec.name.clone(), since };
        if table.is_keyed() { self.steps.push(guard) } else { Ok(()) }
    }

    /// Adds a statement's step, and takes note of the rows that it removes unread.
    fn add_step(&mut self, step: Step, answer: &Answer) -> Result<()> {
        match (&step, &answer.tables[..]) {
            (
                Step::DropTable { id, .. }
                | Step::SoftDropTable { id, .. }
                | Step::AlterTable(AlterTable { id, .. }),
                _,
            ) => {
                self.claimed.entry(*id).or_insert(answer.snapshot);
            }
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
        self.steps.push(step)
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
    /// Adds what a statement changes to its transaction, and completes its answer.
    async fn carry_out(
        &self,
        Order { mut binding, change }: Order,
        answer: &mut Answer,
        writes: &mut Writes,
        request: &QueryRequest,
        deadline: Instant,
    ) -> Result<()> {
        writes.lone = None;
        let (mut altered, mut deletes) = (None, answer.counted_through.is_some());
        let parts = match change {
            Change::Several(parts) => parts,
            Change::Write(table, write) => {
                deletes = write.parts.iter().any(|part| part.verb == Verb::Delete);
                let writing = self.write_rows(table, write, &binding, answer, writes, request);
                before(deadline, Box::pin(writing)).await.map(|()| Vec::new())?
            }
            Change::Step(step, dependencies, then) => {
                if let Step::AlterTable(alter) = &*step {
                    // A new declaration must hold for the rows of the present.
                    altered = Some((alter.id, alter.spec.clone()));
                    binding.at = ReadAt::present(request.pinned);
                    let reads_rows =
                        then.iter().any(|sql| !sql.starts_with(tallyfold_sql::ONLY_PLANNED));
                    if let Some(table) =
                        binding.committed.tables.get(&alter.id).filter(|_| reads_rows)
                    {
                        writes.guard_rows(
                            table,
                            alter,
                            request.pinned.unwrap_or(answer.snapshot),
                        )?;
                    }
                }
                writes.add_step(*step, answer)?;
                writes.steps.depend_on(dependencies);
                then
            }
        };
        if let Some(table) = answer.tables.first().filter(|_| deletes)
            && let Some(step) = self.ledger.trimming(table.id, Some(&writes.steps))
        {
            writes.steps.push(step)?;
        }
        for sql in parts {
            let part = self.within(writes, request.part(sql));
            if part.sql.starts_with(tallyfold_sql::ONLY_PLANNED) {
                // The transaction would otherwise count as having read the rows.
                let unread = QueryRequest { reads: Arc::default(), ..part };
                drop(before(deadline, binding.run(&unread, Overlay::default())).await?);
                continue;
            }
            let order;
            (*answer, order) = before(deadline, binding.run(&part, Overlay::default())).await?;
            before(deadline, require_no_flaw(answer)).await?;
            if let Some((id, spec)) = &altered {
                let finding = || self.finds_superseded_flaw(*id, &binding, &part).boxed();
                if spec.primary_key.is_some() && before(deadline, finding()).await? {
                    writes.steps.push(Step::BarRetractions { id: *id, name: spec.name.clone() })?;
                }
            }
            if let Some(order) = order {
                Box::pin(self.carry_out(order, answer, writes, &part, deadline)).await?;
            }
            binding.required = binding.required.max(answer.snapshot);
        }
        answer.rows_affected.take_if(|_| altered.is_some());
        request.reads.lock().describe(answer);
        Ok(())
    }

    async fn write_rows(
        &self,
        table: Arc<Table>,
        write: Box<Write>,
        binding: &Binding,
        answer: &mut Answer,
        writes: &mut Writes,
        request: &QueryRequest,
    ) -> Result<()> {
        let (began, is_lone) = (Instant::now(), writes.is_empty() && !request.is_part);
        let may_redo = is_lone && request.pinned.is_none() && write.is_key_by_key(&table.spec);
        let mut proposals = (may_redo && write.verb == Verb::Insert).then(Proposals::default);
        let mut writer = Writer::new(self, writes, &table, Some(&write), binding, request);
        writer.proposals = proposals.as_mut();
        let outcome = writer.run(&write, answer).await;
        let has_read_table = table.is_keyed() || write.verb != Verb::Insert;
        if outcome.as_ref().is_err_and(|error| error.code == Code::Expired)
            && has_read_table
            && self.ledger.has_expired(table.id, Span::through(answer.snapshot), TimeSpan::ALL)
        {
            return Err(overtaken_by_expiry());
        }
        let returned = outcome?;
        let is_large = |it: &Reads| it.has_many_keys() || began.elapsed() >= LONGEST_UNDER_LOCK;
        if may_redo
            && proposals.iter().all(Proposals::are_whole)
            && writes.reads.get(&table.id).is_some_and(|it| it.written.is_some() && is_large(it))
        {
            let request =
                QueryRequest { pinned: Some(answer.snapshot), ..request.part(&request.sql) };
            let (mut binding, count) = (binding.clone(), answer.rows_affected.unwrap_or(0));
            binding.pin(answer.snapshot);
            let lone = LoneWrite { binding, request, table, write, count, returned, proposals };
            writes.lone = Some(Arc::new(lone));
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
        Self { table, reserved: None, buffers: BTreeMap::new(), staged: Vec::new(), bytes: 0 }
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
    /// Stored rows as a query would show them.
    async fn filled(&self, table: &Arc<Table>, rows: &RecordBatch) -> Result<RecordBatch> {
        if !table.spec.needs_fill(rows) {
            return Ok(rows.clone());
        }
        let (FillEvaluator(fill), table, rows) = (self.fills.clone(), table.clone(), rows.clone());
        self.host.bulk_of(batch_bytes(&rows), move || fill(&table.spec, &rows, Misfit::Fails)).await
    }

    async fn stage(
        &self,
        table: &Arc<Table>,
        Lineage { lifetime, origin }: Lineage,
        rows: RecordBatch,
        copied: Option<CopiedRows>,
    ) -> Result<Arc<StagedBatch>> {
        if copied.is_some_and(|it| it.may_be_erased(&self.ledger)) {
            return Err(Provenance::overtaken_by_erasure());
        }
        let provenance = Provenance { origin, lasts_until: lifetime.last_time(), copied };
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
