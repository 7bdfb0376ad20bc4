//! An updated row of a table without a key stays tied to the batch in which it was first saved.
//!
//! A query cannot tell which batch a row is from, so the workers are asked for the batches that hold the
//! old rows. The new rows of each origin then get batches of their own, whose identities
//! [name it](RowOrigin). That takes a scan for each chunk and a batch for each origin, so beyond a number of
//! origins a statement leaves its rows untraced.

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

use super::{Lifetime, lifetime::rows_at, removal::is_long, statement::Writer};

/// A statement keeps apart the rows of so many batches of a table.
pub(super) const MOST_HOLDERS: usize = 1 << 14;
/// One search is for so many rows, which bounds the size of its message.
const ROWS_A_SEARCH: usize = 1 << 18;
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

    pub fn of_committed(batch: &Entry) -> Self {
        let lifetime =
            batch.zone_map.times.map_or(Lifetime::Forever, |it| Lifetime::Until(it.last));
        Self { lifetime, origin: Some(RowOrigin::of(batch)) }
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
    holders: BTreeSet<(Snapshot, Attempt)>,
    has_too_many_holders: bool,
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
        let known = Vec::from_iter(former.iter().map(|it| Some(it.as_ref()?.lifetime)));
        let lifetimes = self.lifetimes(old, new, &known).await?;
        let untraced = Some(RowOrigin::Untraced);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (row, (former, lifetime)) in former.iter().zip(lifetimes).enumerate() {
            let origin = former.as_ref().map_or(&untraced, |it| &it.origin);
            groups.entry((lifetime, origin)).or_default().push(row);
        }
        let pieces = groups.into_iter().map(|((lifetime, origin), rows)| {
            Ok((Lineage { lifetime, origin: origin.clone() }, rows_at(new, &rows)?))
        });
        pieces.collect()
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
            if !sought.is_empty() && !self.trace.has_too_many_holders {
                let distinct = BTreeSet::from_iter(sought.iter().map(|&row| hashes[row]));
                let enough = if are_all_copies { sought.len() } else { usize::MAX };
                let sought = rows_at(old, &sought)?;
                Box::pin(self.find_copies(&sought, Arc::from_iter(distinct), enough)).await?;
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

    /// Adds the committed copies of some rows to the trace, or ends that if they are in too many batches.
    async fn find_copies(
        &mut self,
        rows: &RecordBatch,
        hashes: Arc<[u128]>,
        enough: usize,
    ) -> Result<()> {
        let table = self.front.gateway.committed_table(self.table.id)?;
        let width = self.front.gateway.committed_width(self.table);
        let predicate = predicate_around(&table, &rows.columns()[..width])?;
        let pending = self.writes.rows.get(&table.id);
        let batches = pending.map_or(0, |it| it.staged.len() + it.buffers.len());
        let mut holders = loop {
            match self.holders((&predicate, &hashes), MOST_HOLDERS, enough).await {
                Err(error) if error.code == Code::TooLarge => break None,
                Err(error) if matches!(error.code, Code::Unavailable | Code::Overloaded) => {
                    sleep(RETRY_PAUSE).await
                }
                found => break Some(found?),
            }
        };
        let trace = &mut self.trace;
        trace.holders.extend(holders.iter().flatten().map(|(it, _)| (it.snapshot, it.attempt)));
        // An origin gets a batch each time that the buffers are full.
        holders.take_if(|_| MOST_HOLDERS < trace.holders.len() || 2 * MOST_HOLDERS < batches);
        let Some(holders) = holders else {
            trace.has_too_many_holders = true;
            return Ok(());
        };
        for (batch, numbers) in holders {
            let lineage = Arc::new(Lineage::of_committed(&batch));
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
        most_batches: usize,
        enough: usize,
    ) -> Result<Vec<(Entry, BTreeMap<u32, u32>)>> {
        let gateway = &self.front.gateway;
        let table = gateway.committed_table(self.table.id)?;
        let mut replies = gateway.holders(&table, self.snapshot(), sought, most_batches)?;
        let (mut holders, mut copies) = (Vec::new(), 0);
        while copies < enough
            && holders.len() <= most_batches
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
