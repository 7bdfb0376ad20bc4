//! Carries out a [`Write`] within a transaction: runs its queries, and has their rows removed and added.

use std::{pin::pin, sync::Arc, time::Duration};

use arrow::array::{ArrayRef, RecordBatch};
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use hashbrown::HashMap;
use tallyfold_host::aside;
use tallyfold_ingest::{CheckEvaluator, conform};
use tallyfold_ledger::Transaction;
use tallyfold_model::{Code, Error, Reason, Result, Snapshot, Table};
use tallyfold_query::{Answer, Binding, Overlay, QueryRequest};
use tallyfold_sql::{
    Given, OnConflict, OutputColumn, Part, Returning, RowSet, Select, Verb, Write, batch_bytes,
    postgres_type, row_hashes, stored_rows, timed_defaults, unnamed_rows,
};

use super::{
    Lineage, Writes,
    held::{HeldRows, columns_at, rows_where, with_defaults},
    insert::slices_of,
    key_states::KeyStates,
    origins::Trace,
    proposals::Proposals,
    redo::overtaken,
};
use crate::{Front, ask::before};

/// Where nothing needs all of a statement's rows at once, it works on so many at a time.
const CHUNK_BYTES: usize = 8 << 20;
/// A `COPY` works on a smaller chunk if its client takes longer than this to send a whole one.
const LONGEST_GATHERING: Duration = Duration::from_secs(1);
/// Working on more than this is no job for a socket's thread.
pub(super) const QUICK_BYTES: usize = 64 << 10;

type Rows<'a> = BoxStream<'a, Result<RecordBatch>>;

/// One statement at work on one table.
pub(super) struct Writer<'a> {
    pub front: &'a Front,
    pub writes: &'a mut Writes,
    pub table: &'a Arc<Table>,
    /// `None` for a `COPY`.
    pub write: Option<&'a Write>,
    pub binding: Binding,
    /// It sees the transaction as it was before the statement, and is pinned before any key is looked up.
    /// Only a `COPY` under `READ COMMITTED` stays unpinned, since its client may take hours.
    pub request: QueryRequest,
    /// Whether the transaction had added rows to the table by then.
    pub had_own_rows: bool,
    /// Whether the statement's own `WHERE` has become a step, and so takes all the rows that it finds.
    pub is_removed_by_where: bool,
    /// The keys that an `ON CONFLICT DO UPDATE` has written so far.
    pub upserted: KeyStates,
    /// Whether it has checked that the keys of the transaction's earlier statements still have the rows they had.
    pub has_checked_keys: bool,
    pub trace: Trace,
    /// Where an `INSERT` that may be redone keeps its rows.
    pub proposals: Option<&'a mut Proposals>,
    /// Whether it works on single keys of a statement that has run before.
    pub is_redo: bool,
    count: u64,
    /// What its `RETURNING` reads.
    pub returned: HeldRows,
}

/// Some rows and what is done to them, as [`Part::changes`] gives them.
pub(super) struct Changes {
    pub verb: Verb,
    pub rows: RecordBatch,
}

impl<'a> Writer<'a> {
    pub fn new(
        front: &'a Front,
        writes: &'a mut Writes,
        table: &'a Arc<Table>,
        write: Option<&'a Write>,
        binding: &Binding,
        request: &QueryRequest,
    ) -> Self {
        let request = request.part("");
        let had_own_rows = writes.bytes_of(table.id) > 0;
        let (upserted, returned) = (KeyStates::default(), HeldRows::new(&front.sandboxed));
        Self {
            front,
            writes,
            table,
            write,
            binding: binding.clone(),
            request,
            had_own_rows,
            is_removed_by_where: false,
            upserted,
            has_checked_keys: false,
            trace: Trace::default(),
            proposals: None,
            is_redo: false,
            count: 0,
            returned,
        }
    }

    /// Notes in `outcome` what the statement has written, and gives the rows that its `RETURNING` has read.
    /// After an error the transaction has some of the changes, so it must be rolled back.
    pub async fn run(mut self, write: &'a Write, outcome: &mut Answer) -> Result<HeldRows> {
        let spec = &self.table.spec;
        match &write.parts[..] {
            [part] if write.verb == Verb::Insert => {
                let rows = match &part.values.select {
                    None => {
                        self.pin(outcome);
                        stream::iter([part.values.constants()]).boxed()
                    }
                    Some(select) => {
                        converted(self.query(select, outcome).await?, |it| part.values.assign(it))
                    }
                };
                self.insert(rows).await?;
            }
            [part] if !write.is_joined && !part.sets_key(spec) && !self.had_own_rows => {
                let (mut rows, mut is_first) = (self.changes_by(part, outcome).await?.fuse(), true);
                loop {
                    let mut held =
                        HeldRows::read(&self.front.sandboxed, &mut rows, CHUNK_BYTES).await?;
                    if std::mem::take(&mut is_first)
                        && !rows.is_done()
                        && let Some(batches) =
                            self.batches_to_update(write, outcome).boxed().await?
                    {
                        drop((rows, held));
                        let earlier = self.writes.clone();
                        match self.update_each(part, batches).boxed().await {
                            // A stream needs no sandbox, and so takes larger rows and batches.
                            Err(Error { code: Code::TooLarge, .. }) => *self.writes = earlier,
                            outcome => break outcome?,
                        }
                        self = Self::new(
                            self.front,
                            self.writes,
                            self.table,
                            self.write,
                            &self.binding,
                            &self.request,
                        );
                        rows = self.changes_by(part, outcome).await?.fuse();
                        continue;
                    }
                    let Some(rows) = held.take()? else { break };
                    aside(
                        batch_bytes(&rows) > QUICK_BYTES,
                        self.change(vec![Changes { verb: part.verb, rows }]),
                    )
                    .await?;
                }
            }
            parts => {
                let (mut all, mut memory) = (Vec::new(), Vec::new());
                for part in parts {
                    let mut rows = self.changes_by(part, outcome).await?;
                    let held = memory.push_mut(
                        HeldRows::read(&self.front.sandboxed, &mut rows, usize::MAX).await?,
                    );
                    all.extend(held.take()?.map(|rows| Changes { verb: part.verb, rows }));
                }
                let is_heavy = all.iter().any(|it| batch_bytes(&it.rows) > QUICK_BYTES);
                let changing = async {
                    let once = if write.is_joined {
                        self.each_row_once(all, write.verb).await?
                    } else {
                        all
                    };
                    self.change(once).await
                };
                aside(is_heavy, changing).await?;
            }
        }
        // No query sees the rows of lost batches, and a retry must not bring back those that match.
        if write.verb == Verb::Delete && self.table.real_losses().next().is_some() {
            self.remove_by_where(write, self.snapshot()).await?;
        }
        self.front.shrink_buffers(self.writes, self.table.id, &self.request).await?;
        self.report(write, outcome).await.map(|()| self.returned)
    }

    /// Gives `outcome` the count of the rows that have been [noted](Self::note_written), and what is returned of them.
    pub async fn report(&self, write: &Write, outcome: &mut Answer) -> Result<()> {
        outcome.rows_affected = Some(self.count);
        if let Some(returning) = &write.returning {
            outcome.columns = returning.columns()?;
            outcome.rows = self.returned_rows(returning, outcome).await?.into_stream();
            let form = |it: &OutputColumn| (it.name.clone(), postgres_type(&it.sql_type).oid);
            if let Some(described) = &self.request.described
                && described.iter().map(form).ne(outcome.columns.iter().map(form))
            {
                return Err(Error::new(
                    Code::Unsupported,
                    "cached plan must not change result type",
                ));
            }
        }
        Ok(())
    }

    /// Adds rows whose columns are matched to the table's by name, and says how many.
    pub async fn insert(
        &mut self,
        rows: impl Stream<Item = Result<RecordBatch>> + Send,
    ) -> Result<u64> {
        let table = self.table;
        let defaults = match timed_defaults(&table.spec) {
            Some(select) => {
                self.read(&select.into(), Overlay::default()).await?.rows.try_next().await?
            }
            None => None,
        };
        let defaults = defaults.as_ref();
        let rows = rows.map_ok(move |rows| slices_of(rows, table, defaults)).try_flatten();
        let rows = rows.map(move |rows| with_defaults(rows?, defaults)).boxed();
        let (front, mut id) = (self.front, table.id);
        if table.spec.declared.serials().next().is_some() {
            let pending = self.writes.pending_rows(table)?;
            before(self.request.deadline(), pending.reserve_id(front)).await?;
            id = pending.table.id;
        }
        let request = &self.request.clone();
        let rows =
            rows.and_then(move |it| front.numbered(it, table, id, request.deadline())).boxed();
        if table.spec.primary_key.is_none() && self.write.is_none_or(|it| it.returning.is_none()) {
            self.count = self
                .front
                .buffer_rows(
                    self.writes,
                    table,
                    rows.map_ok(|it| (Lineage::INSERTED, it)).boxed(),
                    &self.front.checks,
                    &self.request,
                )
                .await?;
            return Ok(self.count);
        }
        let mut seen = 0;
        let check = |slice: RecordBatch| {
            let earlier = seen;
            seen += slice.num_rows();
            aside(batch_bytes(&slice) > QUICK_BYTES, async move {
                conform(&table.spec, &slice, earlier)
            })
        };
        let mut rows = pin!(rows.and_then(check).fuse());
        // Rows are held in memory that all queries share, so they do not wait for the client of a `COPY`.
        let patience = if self.write.is_none() { LONGEST_GATHERING } else { Duration::MAX };
        loop {
            let Some(first) = rows.try_next().await? else { return Ok(self.count) };
            let mut held = HeldRows::new(&self.front.sandboxed);
            held.push(first).await?;
            held.extend(&mut rows, CHUNK_BYTES, patience).await?;
            let Some(rows) = held.take()? else { continue };
            let written = match &table.spec.primary_key {
                Some(key) => {
                    let on_conflict = self.write.map_or(&OnConflict::Fail, |it| &it.on_conflict);
                    let (is_heavy, deadline) =
                        (batch_bytes(&rows) > QUICK_BYTES, self.request.deadline());
                    let inserting = async {
                        if let Some(proposals) = &mut self.proposals {
                            proposals.add(front, key, &rows).boxed().await;
                        }
                        let proposed = self.look_up(key, rows).await?;
                        self.insert_keys(key, proposed, on_conflict).await
                    };
                    before(deadline, aside(is_heavy, inserting)).await?
                }
                None => self.add(&rows).await.map(|()| rows)?,
            };
            self.note_written(written.columns()).await?;
        }
    }

    /// The table's rows as they were, and as they are to be.
    pub fn old_and_new(
        &self,
        Changes { verb, rows }: &Changes,
    ) -> Result<[Option<RecordBatch>; 2]> {
        let spec = &self.table.spec;
        let (old, rest) = rows.columns().split_at(spec.columns.len());
        let old = (*verb != Verb::Insert).then(|| spec.padded(&unnamed_rows(old.to_vec())?));
        let new = (*verb != Verb::Delete).then(|| {
            let named = spec
                .columns
                .iter()
                .zip(rest)
                .map(|(column, values)| (&column.name, values.clone(), true));
            conform(
                spec,
                &RecordBatch::try_from_iter_with_nullable(named).map_err(super::held::too_large)?,
                0,
            )
        });
        Ok([old.transpose()?, new.transpose()?])
    }

    /// Whether rows that others have committed still count for the transaction.
    pub fn sees_committed_rows(&self) -> bool {
        !Transaction::is_pending(self.table.id) && !self.writes.steps.has_truncated(self.table.id)
    }

    /// The snapshot at which the statement finds its rows, and looks its keys up.
    pub fn snapshot(&self) -> Snapshot {
        self.request.pinned.unwrap_or_else(|| self.front.ledger.applied())
    }

    pub async fn add(&mut self, rows: &RecordBatch) -> Result<()> {
        self.add_pieces(vec![(Lineage::INSERTED, rows.clone())], &self.front.checks).await
    }

    pub async fn add_pieces(
        &mut self,
        mut pieces: Vec<(Lineage, RecordBatch)>,
        checks: &CheckEvaluator,
    ) -> Result<()> {
        pieces.retain(|(_, rows)| rows.num_rows() > 0);
        if !pieces.is_empty() {
            let rows = stream::iter(pieces).map(Ok);
            self.front.buffer_rows(self.writes, self.table, rows, checks, &self.request).await?;
        }
        Ok(())
    }

    /// Runs one of the statement's queries.
    pub async fn read(&self, select: &Select, overlay: Overlay) -> Result<Answer> {
        let answer = self.binding.read(&self.request, select, overlay).await?;
        // To redo a key with a value that was made from its former row would lose the rival's write.
        if answer.tables.iter().any(|it| it.id == self.table.id) {
            if self.is_redo {
                return Err(overtaken(self.table));
            }
            self.proposals.iter().for_each(|it| it.abandon());
        }
        Ok(answer)
    }

    pub async fn change(&mut self, all: Vec<Changes>) -> Result<()> {
        let table = self.table;
        match &table.spec.primary_key {
            Some(key) => self.change_keys(key, &all, self.snapshot()).await?,
            None => self.change_rows(&all).await?,
        }
        for Changes { rows, .. } in all {
            self.note_written(&rows.columns()[table.spec.columns.len()..]).await?;
        }
        Ok(())
    }

    pub async fn note_written(&mut self, columns: &[ArrayRef]) -> Result<()> {
        self.count += columns[0].len() as u64;
        if self.write.is_some_and(|it| it.returning.is_some()) {
            self.returned.push(unnamed_rows(columns.to_vec())?).await?;
        }
        Ok(())
    }

    /// Runs one of the queries that find the statement's rows. The first chooses the snapshot of all.
    pub async fn query(&mut self, select: &Select, outcome: &mut Answer) -> Result<Rows<'static>> {
        let answer = self.read(select, Overlay::default()).await?;
        if self.binding.at.look_back().is_none() {
            outcome.snapshot = answer.snapshot;
        }
        self.pin(outcome);
        Ok(answer.rows)
    }

    /// Has all later reads see the outcome's snapshot, unless they are held to another already.
    fn pin(&mut self, outcome: &mut Answer) {
        outcome.snapshot = *self.request.pinned.get_or_insert(outcome.snapshot);
        self.binding.pin(outcome.snapshot);
    }

    async fn changes_by(&mut self, part: &'a Part, outcome: &mut Answer) -> Result<Rows<'a>> {
        let (rows, table) = (self.query(part.select()?, outcome).await?, self.table);
        outcome.counted_through = Some(outcome.snapshot);
        Ok(converted(rows, move |it| part.changes(&table.spec, it)))
    }

    /// A join gives a row once for each match. An `UPDATE` takes any one of them, and a `MERGE` fails.
    async fn each_row_once(&mut self, all: Vec<Changes>, verb: Verb) -> Result<Vec<Changes>> {
        let width = self.table.spec.columns.len();
        let hashes_of = |it: &Changes| match it.verb {
            Verb::Insert => Ok(Vec::new()),
            _ => row_hashes(&it.rows.columns()[..width]),
        };
        let hashes = all.iter().map(hashes_of).collect::<Result<Vec<_>>>()?;
        let mut matches = HashMap::<u128, u64>::new();
        hashes.iter().flatten().for_each(|&hash| *matches.entry(hash).or_default() += 1);
        // Without a key, the table itself may have a row several times.
        let mut copies = HashMap::<u128, u64>::new();
        for (changes, hashes) in all.iter().zip(&hashes).filter(|(it, _)| it.verb != Verb::Insert) {
            let repeated = rows_where(&changes.rows, |row| {
                matches[&hashes[row]] > 1 && !copies.contains_key(&hashes[row])
            })?;
            if self.table.spec.primary_key.is_none() && repeated.num_rows() > 0 {
                copies.extend(self.copies_of(&repeated.columns()[..width]).await?);
            }
        }
        let mut once = Vec::new();
        for (Changes { verb: action, rows }, hashes) in all.into_iter().zip(hashes) {
            let is_due = |row: usize| {
                let Some(&hash) = hashes.get(row) else { return true };
                let left = copies.entry(hash).or_insert(1);
                left.checked_sub(1).map(|fewer| *left = fewer).is_some()
            };
            let kept = rows_where(&rows, is_due)?;
            if verb == Verb::Merge && kept.num_rows() < rows.num_rows() {
                return Err(second_time("MERGE"));
            }
            once.push(Changes { verb: action, rows: kept });
        }
        Ok(once)
    }

    /// How often the table has each of some rows, by their hashes.
    async fn copies_of(&self, rows: &[ArrayRef]) -> Result<HashMap<u128, u64>> {
        let committed = self.front.gateway.committed_width(self.table);
        let listed = Arc::new(RowSet::new(&rows[..committed])?);
        let overlay =
            Overlay::default().among(self.table, &Vec::from_iter(0..committed), listed)?;
        let select = format!("SELECT * FROM {}", stored_rows(&self.table.spec.name));
        let mut found = self.read(&select.into(), overlay).await?.rows;
        let mut copies: HashMap<_, _> =
            row_hashes(rows)?.into_iter().map(|hash| (hash, 0)).collect();
        while let Some(piece) = found.try_next().await? {
            for hash in row_hashes(piece.columns())? {
                copies.entry(hash).and_modify(|count| *count += 1);
            }
        }
        Ok(copies)
    }

    async fn returned_rows(&self, returning: &Returning, outcome: &mut Answer) -> Result<HeldRows> {
        let mut results = HeldRows::new(&self.front.sandboxed);
        for rows in self.returned.pieces() {
            if let Some(picks) = &returning.picks {
                let named = outcome.columns.iter().map(|it| &it.name).zip(columns_at(rows, picks));
                let named = named.map(|(name, values)| (name, values, true));
                results
                    .push(
                        RecordBatch::try_from_iter_with_nullable(named)
                            .map_err(super::held::too_large)?,
                    )
                    .await?;
                continue;
            }
            let overlay =
                Overlay::default().giving(Given::Returned, self.table, rows.columns().to_vec())?;
            let mut answer = self.read(&returning.select, overlay).await?;
            outcome.columns = answer.columns;
            while let Some(piece) = answer.rows.try_next().await? {
                results.push(piece).await?;
            }
        }
        Ok(results)
    }
}

fn converted<'a>(
    rows: Rows<'a>,
    convert: impl Fn(&RecordBatch) -> Result<RecordBatch> + Copy + Send + 'a,
) -> Rows<'a> {
    rows.and_then(move |rows| {
        aside(batch_bytes(&rows) > QUICK_BYTES, async move { convert(&rows) })
    })
    .boxed()
}

pub(super) fn second_time(statement: &str) -> Error {
    let advice = "no two rows of its source may have the same match";
    Error::new(Code::BadValue, format!("{statement} cannot affect a row a second time; {advice}"))
        .because(Reason::RowMatchedTwice)
}
