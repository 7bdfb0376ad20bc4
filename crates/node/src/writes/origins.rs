//! An updated row of a table without a key stays tied to the batch in which it was first saved.
//!
//! A query cannot tell which batch a row is from, so the workers are asked for the batches that hold the
//! old rows. The new rows of each origin then get batches of their own, whose identities
//! [name it](RowOrigin). One commit names all of those, so beyond a number of origins a statement
//! [shares batches](super::shared_batches) between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use arrow::array::{ArrayRef, RecordBatch};
use futures::TryStreamExt;
use hashbrown::HashMap;
use tallyfold_ingest::StagedBatch;
use tallyfold_model::{Attempt, Code, Entry, Error, Predicate, Result, RowOrigin, Snapshot, Table};
use tallyfold_query::predicate_among_each;
use tallyfold_sql::{RowSet, row_hashes};
use tokio::time::sleep;

use super::{
    Lifetime,
    lifetime::{lifetimes, rows_at},
    removal::is_long,
    statement::Writer,
};

/// One search is for so many rows, which bounds the size of its message.
const ROWS_A_SEARCH: usize = 1 << 18;
/// A shard's reply names at most so many batches, which bounds its size.
const HOLDERS_A_SEARCH: usize = 1 << 17;
/// The lists of values by which it skips rows take no more than this.
const LISTS_BYTES: usize = 4 << 20;
/// Chunks come in the order of their values, so the first columns tell them apart best.
const LEADING_COLUMNS: usize = 4;
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// What the rows of one of a transaction's batches have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lineage {
    pub lifetime: Lifetime,
    /// `None` for rows that the transaction has inserted.
    pub origin: Option<RowOrigin>,
}

impl Lineage {
    pub const INSERTED: Self = Self { lifetime: Lifetime::OfNewBatch, origin: None };

    pub fn of(batch: &StagedBatch, table: &Table) -> Self {
        Self { lifetime: Lifetime::of(batch, table), origin: batch.origin().cloned() }
    }

    pub fn of_committed(batch: &Entry, origin: RowOrigin) -> Self {
        let lifetime =
            batch.zone_map.times.map_or(Lifetime::Forever, |it| Lifetime::Until(it.last));
        Self { lifetime, origin: Some(origin) }
    }

    /// Whether a statement may have a great many like it, whose batches are then small.
    pub fn is_inherited(&self) -> bool {
        self.lifetime.last_time().is_some() || matches!(self.origin, Some(RowOrigin::Batch(..)))
    }
}

/// What one statement has learned of the batches that hold its rows.
#[derive(Default)]
pub(super) struct Trace {
    /// By a row's hash, the batches with copies that have yet to be rewritten, and how many. Equal
    /// rows may come in different chunks.
    copies: HashMap<u128, Vec<(Arc<Lineage>, u32)>>,
    /// Those that it has met, until they are too many.
    holders: BTreeSet<(Snapshot, Attempt)>,
}

impl Trace {
    /// One that knows the lineage of each of some rows without a search.
    pub fn of(rows: &RecordBatch, lineages: impl Iterator<Item = Arc<Lineage>>) -> Result<Self> {
        let mut copies = HashMap::<_, Vec<_>>::with_capacity(rows.num_rows());
        for (hash, lineage) in row_hashes(rows.columns())?.into_iter().zip(lineages) {
            copies.entry(hash).or_insert_with(|| Vec::with_capacity(1)).push((lineage, 1));
        }
        Ok(Self { copies, ..Self::default() })
    }

    fn take_copy(&mut self, hash: u128) -> Option<Arc<Lineage>> {
        let copies = self.copies.get_mut(&hash)?;
        let (lineage, count) = copies.pop()?;
        copies.extend((count > 1).then(|| (lineage.clone(), count - 1)));
        if copies.is_empty() {
            self.copies.remove(&hash);
        }
        Some(lineage)
    }
}

impl Writer<'_> {
    /// The new forms of some rows, by their lineages. The old forms must not have been removed yet.
    pub(super) async fn by_lineage(
        &mut self,
        old: &RecordBatch,
        new: &RecordBatch,
    ) -> Result<Vec<(Lineage, RecordBatch)>> {
        let former = self.lineages_of(old).await?;
        // A row that has not been found has been removed since, and the transaction will fail for that.
        let untraced = Arc::new(Lineage { origin: Some(RowOrigin::Untraced), ..Lineage::INSERTED });
        let former = Vec::from_iter(former.iter().map(|it| it.as_ref().unwrap_or(&untraced)));
        let lifetimes = lifetimes(self.table, [old, new], |row| former[row].lifetime)?;
        let pending = self.writes.rows.get(&self.table.id);
        // An origin gets a batch each time that the buffers are full.
        let batches = pending.map_or(0, |it| it.staged.len() + it.buffers.len());
        let most = self.front.most_origins_apart;
        if most < self.trace.holders.len() || 2 * most < batches {
            let origins = Vec::from_iter(former.iter().map(|it| &it.origin));
            return Box::pin(self.in_shared_batches(new, &origins, &lifetimes, batches)).await;
        }
        grouped(new, lifetimes.into_iter().zip(former.iter().map(|it| &it.origin)))
    }

    /// The lineage of each of some rows that the transaction sees, if that can be found.
    async fn lineages_of(&mut self, old: &RecordBatch) -> Result<Vec<Option<Arc<Lineage>>>> {
        let (hashes, mut own) = (row_hashes(old.columns())?, self.own_lineages().await?);
        let known = |hash: &u128| {
            own.get_mut(hash).and_then(Vec::pop).or_else(|| self.trace.take_copy(*hash))
        };
        let mut lineages = Vec::from_iter(hashes.iter().map(known));
        let unknown = Vec::from_iter((0..hashes.len()).filter(|&row| lineages[row].is_none()));
        // A long chunk may be followed by others, with further copies of its rows.
        let are_all_copies = !is_long(old.columns());
        for rows in unknown.chunks(ROWS_A_SEARCH) {
            let is_new = |row: &usize| !self.trace.copies.contains_key(&hashes[*row]);
            let sought = Vec::from_iter(rows.iter().copied().filter(is_new));
            let mut searches = Vec::from_iter((!sought.is_empty()).then_some(sought));
            while let Some(sought) = searches.pop() {
                let distinct = BTreeSet::from_iter(sought.iter().map(|&row| hashes[row]));
                let distinct = Arc::<[_]>::from_iter(distinct);
                let enough = if are_all_copies { sought.len() } else { usize::MAX };
                let values = rows_at(old, &sought)?;
                match Box::pin(self.find_copies(&values, distinct.clone(), enough)).await {
                    Err(Error { code: Code::TooLarge, .. }) if distinct.len() > 1 => {
                        let is_low = |row: &usize| hashes[*row] < distinct[distinct.len() / 2];
                        searches.extend(<[_; 2]>::from(sought.into_iter().partition(is_low)));
                    }
                    outcome => outcome?,
                }
            }
            rows.iter().for_each(|&row| lineages[row] = self.trace.take_copy(hashes[row]));
        }
        Ok(lineages)
    }

    /// That of each copy of each row that the transaction has added, by the row's hash.
    async fn own_lineages(&self) -> Result<HashMap<u128, Vec<Arc<Lineage>>>> {
        let mut lineages = HashMap::<_, Vec<_>>::new();
        if self.had_own_rows {
            for (lineage, rows) in self.writes.pieces_of(self.table, &self.front.intake).await? {
                let lineage = Arc::new(lineage);
                for hash in row_hashes(rows.columns())? {
                    lineages.entry(hash).or_default().push(lineage.clone());
                }
            }
        }
        Ok(lineages)
    }

    /// Adds the committed copies of some rows to the trace. It gives `TooLarge` if they are in too many batches.
    async fn find_copies(
        &mut self,
        rows: &RecordBatch,
        hashes: Arc<[u128]>,
        enough: usize,
    ) -> Result<()> {
        let table = self.front.gateway.committed_table(self.table.id)?;
        let width = self.front.gateway.committed_width(self.table);
        let predicate = predicate_around(&table, &rows.columns()[..width])?;
        let holders = loop {
            match self.holders((&predicate, &hashes), enough).await {
                Err(error) if matches!(error.code, Code::Unavailable | Code::Overloaded) => {
                    sleep(RETRY_PAUSE).await
                }
                found => break found?,
            }
        };
        let trace = &mut self.trace;
        for (batch, numbers) in holders {
            if trace.holders.len() <= self.front.most_origins_apart {
                trace.holders.insert((batch.snapshot, batch.attempt));
            }
            let lineage = Arc::new(Lineage::of_committed(
                &batch,
                self.front.ledger.origin_of(table.id, &batch),
            ));
            for (number, count) in numbers {
                let hash = hashes.get(number as usize).ok_or_else(Error::met_a_bug)?;
                trace.copies.entry(*hash).or_default().push((lineage.clone(), count));
            }
        }
        Ok(())
    }

    /// It ends once it has found enough copies, and so waits for no partition that the statement did not need.
    async fn holders(
        &self,
        sought: (&Predicate, &Arc<[u128]>),
        enough: usize,
    ) -> Result<Vec<(Entry, BTreeMap<u32, u32>)>> {
        let gateway = &self.front.gateway;
        let table = gateway.committed_table(self.table.id)?;
        let mut replies = gateway.holders(&table, self.snapshot(), sought, HOLDERS_A_SEARCH)?;
        let (mut holders, mut copies) = (Vec::new(), 0);
        while copies < enough
            && let Some(reply) = replies.try_next().await?
        {
            copies += reply
                .iter()
                .flat_map(|(_, counts)| counts.values())
                .map(|&it| it as usize)
                .sum::<usize>();
            holders.extend(reply);
        }
        Ok(holders)
    }
}

/// Some rows by their lineages, given the lifetime and the origin of each.
pub(super) fn grouped<'a>(
    rows: &RecordBatch,
    lineages: impl Iterator<Item = (Lifetime, &'a Option<RowOrigin>)>,
) -> Result<Vec<(Lineage, RecordBatch)>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    lineages.enumerate().for_each(|(row, it)| groups.entry(it).or_default().push(row));
    let pieces = groups.into_iter().map(|((lifetime, origin), own)| {
        Ok((Lineage { lifetime, origin: origin.clone() }, rows_at(rows, &own)?))
    });
    pieces.collect()
}

/// A predicate that some rows match, and few others. It tests each column by itself, which a scan decides
/// once for a whole series or time.
fn predicate_around(table: &Table, columns: &[ArrayRef]) -> Result<Predicate> {
    let leading = 0..columns.len().min(LEADING_COLUMNS);
    let tested = leading.chain(table.spec.time_column).chain(table.spec.cluster_by);
    let (mut lists, mut spare_bytes) = (Vec::new(), LISTS_BYTES);
    for at in BTreeSet::from_iter(tested) {
        let values = RowSet::new(&columns[at..=at])?;
        if let Some(left) = spare_bytes.checked_sub(values.encoded().len()) {
            spare_bytes = left;
            lists.push((at, values));
        }
    }
    predicate_among_each(table, lists)
}
