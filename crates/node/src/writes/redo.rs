//! How a large `UPDATE`, `MERGE` or upsert that commits by itself keeps up with those who change its keys.
//!
//! To begin again would take as long again, and meet new changes. So before its commit the statement runs
//! once more on just the keys that have been [touched](super::touched), with the rows that those have now. Other
//! tables stay at its first snapshot, as under PostgreSQL's `READ COMMITTED`, but one that reads its own table twice
//! begins again. Each such round is shorter than the one before, and only the last needs the lock.
//!
//! The row that was staged for a touched key is *stale*. If the statement gives the key another row, that comes
//! in a later batch and supersedes it. Otherwise the stale row's batch is staged again without it.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use hashbrown::HashMap;
use tallyfold_host::aside;
use tallyfold_ingest::{CopiedRows, StagedBatch};
use tallyfold_ledger::conflict;
use tallyfold_model::{Code, Error, PrimaryKey, Result, Snapshot, Span, Table};
use tallyfold_query::{Answer, Binding, Change, Order, Overlay, QueryRequest};
use tallyfold_sql::{Given, Part, RowSet, Verb, Write};

use super::{
    Lineage, MOST_BATCHES, Writes,
    buffer::joined,
    held::{HeldRows, columns_at, rows_where},
    key_states::KeyStates,
    keyed::key_hashes,
    own_rows::read_back,
    proposals::Proposals,
    statement::Writer,
};
use crate::Front;

/// The statement runs on about so many bytes of touched rows at a time.
const CHUNK_BYTES: usize = 1 << 20;
const BATCHES_AT_ONCE: usize = 4;
/// A batch that is staged again is cut into so many pieces, so that the next stale row costs less.
const PIECES: usize = 8;
const FEWEST_ROWS_A_PIECE: usize = 2048;

/// A statement that can be redone key by key, and is all that its transaction has done.
pub(super) struct LoneWrite {
    pub binding: Binding,
    /// Pinned to the snapshot at which it has found its rows.
    pub request: QueryRequest,
    pub table: Arc<Table>,
    pub write: Box<Write>,
    pub count: u64,
    /// What its `RETURNING` reads.
    pub returned: HeldRows,
    /// Only an `INSERT` has them.
    pub proposals: Option<Proposals>,
}

/// What has been redone of a statement. Its first run has the number 0.
pub(super) struct Redo<'a> {
    front: &'a Front,
    lone: &'a LoneWrite,
    key: &'a PrimaryKey,
    request: QueryRequest,
    /// The count of rows that its client has been told already, if any.
    told: Option<u64>,
    count: u64,
    /// For each run after the first, what its `RETURNING` reads.
    returned: Vec<HeldRows>,
    /// The last run of each key that was redone, by the key's hash.
    last_runs: HashMap<u128, usize>,
    /// One for each staged batch.
    stamps: Vec<Stamp>,
}

#[derive(Clone, Default)]
struct Stamp {
    /// No row of the batch was stale after this run.
    run: usize,
    /// Its keys, once somebody has needed them.
    keys: Option<KeyStates>,
}

type Stamped = (Arc<StagedBatch>, Stamp);

impl<'a> Redo<'a> {
    pub fn new(
        front: &'a Front,
        lone: &'a LoneWrite,
        commit: &QueryRequest,
        told: Option<u64>,
    ) -> Self {
        Self {
            front,
            lone,
            key: lone.table.spec.primary_key.as_ref().expect("only keyed tables are redone"),
            request: QueryRequest { started: commit.started, ..lone.request.clone() },
            told,
            count: lone.count,
            returned: Vec::new(),
            last_runs: HashMap::new(),
            stamps: Vec::new(),
        }
    }

    /// The snapshot at which the statement has found its rows.
    pub fn first_read(&self) -> Snapshot {
        self.request.pinned.unwrap_or_default()
    }

    /// Whether the writes are no longer those of the first run.
    pub fn has_redone(&self) -> bool {
        !self.returned.is_empty()
    }

    /// Brings the writes, whose rows must all be staged, from the start of a span to its end.
    pub async fn catch_up(&mut self, writes: &mut Writes, span: Span) -> Result<()> {
        let Front { gateway, sandboxed, .. } = self.front;
        let (table, request) =
            (&gateway.committed_table(self.lone.table.id)?, &self.request.clone());
        let mut touched = self.front.touched(request, table, &writes.reads[&table.id], span)?;
        let (mut saved, mut removed) = ((&mut touched.saved).fuse(), (&mut touched.removed).fuse());
        // A later row supersedes a stale one, unless the statement itself sets the versions.
        let sets = |it: &Part, at| it.verb == Verb::Insert || it.assigned.contains(&at);
        let is_set = |at: usize| self.lone.write.parts.iter().any(|it| sets(it, at));
        let supersedes = !self.key.version_column.is_some_and(is_set);
        while let mut held = HeldRows::read(sandboxed, &mut saved, CHUNK_BYTES).await?
            && let Some(rows) = held.take()?
        {
            aside(true, self.run_on(writes, &rows, &rows, supersedes)).await?;
        }
        // No copy of a removed row may stay, since an erasure would miss it.
        while let mut held = HeldRows::read(sandboxed, &mut removed, CHUNK_BYTES).await?
            && let Some(keys) = held.take()?
        {
            let listed = Arc::new(RowSet::new(&columns_at(&keys, &self.key.columns))?);
            let among = Overlay::default().among(table, &self.key.columns, listed.clone())?;
            let mut left = gateway.rows(request, table, among, span.through).await?;
            let left = HeldRows::read(sandboxed, &mut left, usize::MAX).await?;
            let rows = joined(&table.spec, left.pieces())?;
            // Only the whole source could tell which of its rows have lost their match.
            let inserts = self.lone.write.parts.iter().any(|it| it.verb == Verb::Insert);
            if inserts && self.lone.proposals.is_none() && rows.num_rows() < listed.count() {
                return Err(overtaken(&self.lone.table));
            }
            aside(true, self.run_on(writes, &keys, &rows, false)).await?;
        }
        if self.has_redone() {
            self.request.reads.lock().note_covered(span.through);
        }
        self.told
            .is_none_or(|it| it == self.count)
            .then_some(())
            .ok_or_else(|| overtaken(&self.lone.table))
    }

    /// Gives the statement's answer the count and the rows that have been committed. Says if it had to.
    pub async fn amend(&self, answer: &mut Answer) -> Result<bool> {
        if !self.has_redone() {
            return Ok(false);
        }
        let (LoneWrite { binding, table, write, returned, .. }, none) =
            (self.lone, &mut Writes::default());
        let mut writer = Writer::new(self.front, none, table, Some(write), binding, &self.request);
        for (run, held) in [returned].into_iter().chain(&self.returned).enumerate() {
            for rows in held.pieces() {
                let fresh = async { self.fresh(rows, &key_hashes(self.key, rows)?, run) };
                writer.note_written(aside(true, fresh).await?.columns()).await?;
            }
        }
        writer.report(write, answer).await?;
        answer.rows_affected = Some(self.count);
        self.request.reads.lock().describe(answer);
        Ok(true)
    }

    /// Runs the statement on the `rows` that some `keys` have now.
    async fn run_on(
        &mut self,
        writes: &mut Writes,
        keys: &RecordBatch,
        rows: &RecordBatch,
        supersedes: bool,
    ) -> Result<()> {
        let id = self.lone.table.id;
        let reads = writes.reads.get_mut(&id).ok_or_else(Error::met_a_bug)?;
        let mut hashes = key_hashes(self.key, keys)?;
        hashes.sort_unstable();
        hashes.dedup();
        // An earlier run of this round may have found that a key no longer matches.
        let is_written = |hash: u128| reads.own_keys.get(hash) == Some(true);
        hashes.retain(|&hash| is_written(hash));
        let of_rows = key_hashes(self.key, rows)?;
        let rows = rows_where(rows, |row| is_written(of_rows[row]))?;

        let mut anew = Writes::default();
        let returned =
            self.write(&mut anew, &hashes, &rows).await.map_err(|error| match error.code {
                Code::BadSql | Code::Disk | Code::Expired | Code::TooLarge => {
                    overtaken(&self.lone.table)
                }
                _ => error,
            })?;
        self.returned.push(returned);
        let run = self.returned.len();
        self.last_runs.extend(hashes.iter().map(|&hash| (hash, run)));
        let rewritten = anew.reads.remove(&id).unwrap_or_default();
        let mut dropped = hashes.clone();
        dropped.retain(|&hash| rewritten.own_keys.get(hash).is_none());
        self.count -= dropped.len() as u64;
        reads.own_keys.set(&dropped, false, &self.front.sandboxed).await?;
        reads.overwrites |= rewritten.overwrites;

        let copied = reads.copied();
        let staged = &mut writes.rows.get_mut(&id).ok_or_else(Error::met_a_bug)?.staged;
        self.stamps.resize(staged.len(), Stamp::default());
        if let Some(mut added) = anew.rows.remove(&id) {
            added.stage_buffers(copied, self.front).await?;
            staged.extend(added.staged);
            self.stamps.resize(staged.len(), Stamp { run, keys: None });
        }
        self.leave_out(if supersedes { &dropped } else { &hashes }, staged, copied).await
    }

    /// Adds to some writes what the statement does to just these keys, which have these rows. Gives what its
    /// `RETURNING` reads.
    async fn write(
        &self,
        writes: &mut Writes,
        keys: &[u128],
        rows: &RecordBatch,
    ) -> Result<HeldRows> {
        let (front, table) = (self.front, &self.lone.table);
        if front.gateway.committed_table(table.id)?.spec.columns != table.spec.columns {
            return Err(overtaken(&self.lone.table));
        }
        if let Some(proposals) = &self.lone.proposals {
            let LoneWrite { write, binding, .. } = self.lone;
            let mut writer = Writer::new(front, writes, table, Some(write), binding, &self.request);
            writer.is_redo = true;
            let mut held = proposals.of(front, self.key, keys).await?;
            if let Some(own) = held.take()? {
                let (hashes, taken) = (key_hashes(self.key, &own)?, std::slice::from_ref(rows));
                let proposed = writer.propose(self.key, (own, hashes), taken, self.first_read())?;
                let inserting = writer.insert_keys(self.key, proposed, &write.on_conflict);
                let written = Box::pin(inserting).await?;
                writer.note_written(written.columns()).await?;
            }
            return Ok(writer.returned);
        }
        let rows = front.filled(table, rows).await?;
        let overlay = Overlay::default().giving(Given::Touched, table, rows.columns().to_vec())?;
        let (mut answer, Some(Order { binding, change: Change::Write(_, mut write) })) =
            self.lone.binding.run(&self.request, overlay).await?
        else {
            return Err(Error::met_a_bug());
        };
        write.parts.retain(|it| it.verb == Verb::Update);
        let mut writer = Writer::new(front, writes, table, Some(&write), &binding, &self.request);
        writer.is_redo = true;
        Box::pin(writer.run(&write, &mut answer)).await
    }

    /// Stages those batches again that have a stale row for one of some keys, without any stale rows.
    async fn leave_out(
        &mut self,
        keys: &[u128],
        staged: &mut Vec<Arc<StagedBatch>>,
        copied: Option<CopiedRows>,
    ) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let pieces = if staged.len() * PIECES <= MOST_BATCHES { PIECES } else { 1 };
        let batches = std::mem::take(staged).into_iter().zip(std::mem::take(&mut self.stamps));
        let cleaning = Vec::from_iter(batches.map(|it| self.without(keys, it, pieces, copied)));
        let cleaned = stream::iter(cleaning).buffer_unordered(BATCHES_AT_ONCE);
        let mut all: Vec<Stamped> = cleaned.try_concat().await?;
        // This is the order in which they will count, and only a batch with stale rows must keep its place.
        all.sort_by_key(|(batch, _)| batch.commits().next().map(|it| it.attempt));
        (*staged, self.stamps) = all.into_iter().unzip();
        Ok(())
    }

    /// What takes the place of one batch. That is the batch itself if none of the keys is stale in it.
    async fn without(
        &self,
        keys: &[u128],
        (batch, stamp): Stamped,
        pieces: usize,
        copied: Option<CopiedRows>,
    ) -> Result<Vec<Stamped>> {
        let (front, table, run) = (self.front, &self.lone.table, self.returned.len());
        let has_none = |known: &KeyStates| keys.iter().all(|&it| known.get(it).is_none());
        if stamp.run == run || stamp.keys.as_ref().is_some_and(has_none) {
            return Ok(vec![(batch, stamp)]);
        }
        let (_, rows) = read_back(&batch, table, &front.intake).await?;
        let hashes = key_hashes(self.key, &rows)?;
        let known = self.index_of(&hashes).await?;
        if has_none(&known) {
            return Ok(vec![(batch, Stamp { keys: Some(known), ..stamp })]);
        }
        let rows = self.fresh(&rows, &hashes, stamp.run)?;
        let length = rows.num_rows().div_ceil(pieces).max(FEWEST_ROWS_A_PIECE);
        let stage = async |start: usize| {
            let piece = rows.slice(start, length.min(rows.num_rows() - start));
            let keys = Some(self.index_of(&key_hashes(self.key, &piece)?).await?);
            Ok((front.stage(table, Lineage::INSERTED, piece, copied).await?, Stamp { run, keys }))
        };
        try_join_all((0..rows.num_rows()).step_by(length).map(stage)).await
    }

    async fn index_of(&self, hashes: &[u128]) -> Result<KeyStates> {
        let mut keys = KeyStates::default();
        keys.set(hashes, true, &self.front.sandboxed).await.map(|()| keys)
    }

    /// Those of a run's rows whose keys no later run has redone.
    fn fresh(&self, rows: &RecordBatch, hashes: &[u128], run: usize) -> Result<RecordBatch> {
        rows_where(rows, |row| self.last_runs.get(&hashes[row]).is_none_or(|&last| last <= run))
    }
}

/// After this, the statement begins again.
pub(super) fn overtaken(table: &Table) -> Error {
    conflict(format!("written to the same keys of {:?}", table.spec.name))
}
