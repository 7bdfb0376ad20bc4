//! Reading a table batch by batch, for a statement that rewrites much of it.
//!
//! A query gives rows in the order of their values, so each chunk of them has a part of every batch, and takes
//! a [search](super::origins). Here the batches are fetched instead, and the statement's query runs on their
//! rows. That moves the rows which it leaves alone too.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::Int64Type,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tallyfold_host::aside;
use tallyfold_ingest::Permit;
use tallyfold_ledger::conflict;
use tallyfold_model::{
    BatchId, Code, Deletion, Entry, Error, PartitionId, Result, Shard, Snapshot, Span, Table,
    TimeSpan, ZoneMap,
};
use tallyfold_query::{Answer, Overlay};
use tallyfold_sql::{Part, Select, Verb, Write, batch_bytes};
use tokio::time::sleep;

use super::{
    Lineage,
    buffer::joined,
    held::HeldRows,
    lifetime::rows_at,
    origins::{RETRY_PAUSE, Trace},
    overtaken_by_expiry,
    own_rows::Piece,
    statement::{Changes, Writer},
};
use crate::Front;

/// One query runs on about so many bytes of rows.
const QUERY_BYTES: usize = 1 << 20;
/// A row counts as no less, since its hashes and positions take that much.
const LEAST_ROW_BYTES: usize = 64;
/// Several batches are fetched at once only if none has more rows than this.
const FEW_ROWS: u32 = 1 << 14;
const FETCHES_AT_ONCE: usize = 4;
const PAGE_BATCHES: usize = 2048;
/// An update fetches no more than so many rows for each that it changes.
const MOST_FETCHED_A_ROW: u64 = 4;

/// Those of one batch.
pub(super) type Parts = Vec<(PartitionId, Entry)>;

impl Front {
    /// The parts of each batch that stands for an identity at a snapshot, in the ledger's order. It is `None`
    /// if they are too many, or if a loss has left the rows of one identity in several places of that order.
    async fn current_batches(
        &self,
        table: &Table,
        at: Snapshot,
        is_wanted: impl Fn(&ZoneMap) -> bool,
    ) -> Result<Option<Vec<Parts>>> {
        let mut batches = BTreeMap::<BatchId, Parts>::new();
        for status in self.ledger.shards(table.id, at)? {
            if !is_wanted(&status.zone_map) {
                continue;
            }
            let (partition, mut unread) = (status.partition, Span::through(at));
            let removed = self.ledger.removals(table.id).batches(partition, unread).await?;
            while !unread.is_empty() {
                let shard = Shard { table: table.id, partition };
                let page = self.ledger.entries(shard, unread, PAGE_BATCHES).await?;
                unread.after = page.last().map_or(at, |it| it.snapshot);
                for entry in page.into_iter().map(Entry::without_keys) {
                    if !is_wanted(&entry.zone_map) || removed.has(&entry) {
                        continue;
                    }
                    let parts = batches.entry(entry.batch.first_identity()).or_default();
                    parts.push((partition, entry));
                }
                if batches.len() > self.most_origins_apart {
                    return Ok(None);
                }
            }
        }
        let rewrite_of = |(_, it): &(_, Entry)| it.batch.succeeded().map(|(filled, _)| filled);
        let mut current = Vec::new();
        for mut parts in batches.into_values() {
            let last_rewrite = parts.iter().map(rewrite_of).max().flatten();
            let last_saved = parts.iter().map(|(_, it)| it.snapshot).max();
            parts.retain(|it| rewrite_of(it) == last_rewrite);
            let may_be_maimed = last_rewrite.is_some()
                && table.real_losses().next().is_some()
                && parts[0].1.part.is_some()
                && !Entry::are_whole(parts.iter().map(|(_, it)| it));
            if may_be_maimed || parts.iter().any(|(_, it)| Some(it.snapshot) != last_saved) {
                return Ok(None);
            }
            current.push(parts);
        }
        current.sort_by_key(|parts| parts.iter().map(|(_, it)| (it.snapshot, it.attempt)).min());
        Ok(Some(current))
    }

    /// The rows of a batch that a transaction sees. It waits for their holders while the table stays the same.
    async fn rows_to_rewrite(
        &self,
        table: &Arc<Table>,
        mut parts: Parts,
        at: Snapshot,
        deletions: &[Arc<Deletion>],
    ) -> Result<(Entry, RecordBatch)> {
        let rows = loop {
            let permit = &mut Permit::default();
            match self.fetcher.stored_rows(table, &parts, at, deletions, permit).await {
                Err(Error { code: Code::Unavailable, .. }) => sleep(RETRY_PAUSE).await,
                rows => break rows?,
            }
            let since = Span { after: at, through: self.ledger.applied() };
            if self.ledger.has_expired(table.id, Span::through(at), TimeSpan::ALL) {
                return Err(overtaken_by_expiry());
            } else if !self.gateway.has_same_rows(table, TimeSpan::ALL, since) {
                return Err(conflict(format!("changed the rows of {:?}", table.spec.name)));
            }
        };
        Ok((parts.swap_remove(0).1, rows))
    }
}

impl<'a> Writer<'a> {
    /// The batches in which a large statement changes rows, and how many rows, if it is an update that is best
    /// done batch by batch.
    pub(super) async fn batches_to_update(
        &mut self,
        write: &Write,
        outcome: &mut Answer,
    ) -> Result<Option<(Vec<Parts>, u64)>> {
        let (front, at) = (self.front, self.snapshot());
        let is_fit = write.verb == Verb::Update && write.is_row_by_row && !self.table.is_keyed();
        let Some(count) = write.count.as_ref().filter(|_| is_fit) else { return Ok(None) };
        let Some(taken) = self.binding.rows_by_where(&self.request, self.table, write, at).await?
        else {
            return Ok(None);
        };
        let rows = self.count_by(count, outcome).await?;
        let may_match = |it: &ZoneMap| taken.predicate.may_match(it);
        let batches = front.current_batches(self.table, at, may_match).await?;
        let fetched: u64 = batches.iter().flatten().flatten().map(|it| u64::from(it.1.rows)).sum();
        Ok(batches.filter(|_| fetched <= MOST_FETCHED_A_ROW * rows).map(|it| (it, rows)))
    }

    /// Carries out such an update.
    pub(super) async fn update_each(
        &mut self,
        part: &Part,
        (batches, mut rows): (Vec<Parts>, u64),
    ) -> Result<()> {
        let committed = self.front.gateway.committed_table(self.table.id)?;
        let overtaken = || conflict(format!("altered or erased rows of {:?}", committed.spec.name));
        let (mut fetched, mut group) =
            (self.fetch_each(&committed, batches).fuse(), Group::default());
        while !fetched.is_done() && committed.spec.columns.len() <= self.table.spec.columns.len() {
            let next = fetched.try_next().await?;
            let lineage =
                |it| Lineage::of_committed(&it, self.front.ledger.origin_of(committed.id, &it));
            let pieces = group.add_or_end(next.map(|(it, rows)| (lineage(it), rows)));
            let old = joined(&self.table.spec, pieces.iter().map(|(_, rows)| rows))?;
            let runs = Vec::from_iter(
                pieces
                    .into_iter()
                    .map(|(it, rows)| std::iter::repeat_n(Arc::new(it), rows.num_rows())),
            );
            let mut lineages = runs.into_iter().flatten();
            for some in cut_for_queries(&old) {
                let updating = async {
                    let some = some?;
                    let mut held = self.changes_among(part, &some).await?;
                    let Some(changed) = held.take()? else { return Ok(()) };
                    rows = rows.checked_sub(changed.num_rows() as u64).ok_or_else(overtaken)?;
                    self.trace = Trace::of(&some, &mut lineages)?;
                    self.change(vec![Changes { verb: part.verb, rows: changed }]).await
                };
                aside(true, updating).await?;
            }
        }
        (rows == 0).then_some(()).ok_or_else(overtaken)
    }

    /// The rows that the transaction sees of each of some batches, in order.
    fn fetch_each(
        &self,
        committed: &Arc<Table>,
        batches: Vec<Parts>,
    ) -> BoxStream<'a, Result<(Entry, RecordBatch)>> {
        let (front, table, at) = (self.front, committed.clone(), self.snapshot());
        let deletions = Arc::<[_]>::from_iter(self.writes.steps.deletions(table.id).map(|it| {
            let predicate = Some(it.predicate.clone());
            Arc::new(Deletion { snapshot: at, through: it.through, predicate })
        }));
        let are_small = batches.iter().flatten().all(|(_, it)| it.rows <= FEW_ROWS);
        let fetches = stream::iter(batches).map(move |parts| {
            let (table, deletions) = (table.clone(), deletions.clone());
            async move { front.rows_to_rewrite(&table, parts, at, &deletions).await }
        });
        fetches.buffered(if are_small { FETCHES_AT_ONCE } else { 1 }).boxed()
    }

    /// What a part of the statement would do if the table had just these rows.
    async fn changes_among(&self, part: &Part, rows: &RecordBatch) -> Result<HeldRows> {
        let (front, table) = (self.front, self.table);
        let found = self.read(part.select()?, Overlay::default().replacing(table, rows)?).await;
        let mut changes = found?.rows.map(|rows| part.changes(&table.spec, &rows?));
        HeldRows::read(&front.sandboxed, &mut changes, usize::MAX).await
    }

    async fn count_by(&mut self, select: &Select, outcome: &mut Answer) -> Result<u64> {
        let row = self.query(select, outcome).await?.try_next().await?;
        Ok(row.ok_or_else(Error::met_a_bug)?.column(0).as_primitive::<Int64Type>().value(0) as u64)
    }
}

/// Small batches, which share a query.
#[derive(Default)]
struct Group {
    pieces: Vec<Piece>,
    bytes: usize,
}

impl Group {
    /// As [`Self::add`]. After the last piece it gives those that are left.
    fn add_or_end(&mut self, piece: Option<Piece>) -> Vec<Piece> {
        match piece {
            Some(piece) => self.add(piece),
            None => std::mem::take(self).pieces,
        }
    }

    /// Gives all its pieces once they are enough for a query, and until then none.
    fn add(&mut self, piece: Piece) -> Vec<Piece> {
        self.bytes += weight_bytes(&self.pieces.push_mut(piece).1);
        if self.bytes < QUERY_BYTES { Vec::new() } else { std::mem::take(self).pieces }
    }
}

/// The rows of a large batch take several queries.
fn cut_for_queries(rows: &RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let mut count = Some(rows.num_rows() - start).filter(|&it| it > 0)?;
        while count > 1 && weight_bytes(&rows.slice(start, count)) > 2 * QUERY_BYTES {
            count = count.div_ceil(2);
        }
        start += count;
        Some(rows_at(rows, &Vec::from_iter(start - count..start)))
    })
}

fn weight_bytes(rows: &RecordBatch) -> usize {
    batch_bytes(rows).max(LEAST_ROW_BYTES * rows.num_rows())
}
