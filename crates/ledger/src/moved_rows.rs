//! Finds the batches to which updates have moved a batch's rows, so that its retraction takes them too.
//!
//! Their identities [name their origin](RowOrigin). The ledger knows when, and at which times, updates have
//! moved rows, so only the batches of those snapshots are listed. Updates from before version 11 have left no
//! note, so a batch that may have lost rows to one of those cannot be retracted. Its rows in shared batches
//! are deleted by the origin that each records.
//!
//! With a key an update moves no row, and only the batch's successors have to go with it.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    BatchId, Entry, PartitionId, Predicate, Result, RowOrigin, Shard, Snapshot, Span, Table,
    TableId, TimeSpan, Tombstone, Version,
};
use tallyfold_net::{Method, Purpose, Request};

use crate::{Ledger, node::Node, rules::Retraction};

const COUNT_TIMEOUT: Duration = Duration::from_secs(30);
const PAGE_BATCHES: usize = 2048;

/// A gateway asks itself how many rows of a batch have not been removed. `None` if the batch is gone.
#[derive(Serialize, Deserialize)]
pub struct CountRows(pub TableId, pub BatchId);

impl Request for CountRows {
    type Reply = Option<u32>;
    const METHOD: Method = Method { id: 235, purpose: Purpose::Maintenance, cancellable: true };
}

/// A gateway asks itself for the predicate that a row [records an origin](RowOrigin::in_rows) within a range.
#[derive(Serialize, Deserialize)]
pub struct TestOrigins(pub TableId, pub RangeInclusive<String>);

impl Request for TestOrigins {
    type Reply = Predicate;
    const METHOD: Method = Method { id: 237, purpose: Purpose::Maintenance, cancellable: true };
    const SINCE: Version = Version::V12;
}

impl Ledger {
    /// The origin that the rows of a saved batch have once they are moved on.
    pub fn origin_of(&self, table: TableId, saved: &Entry) -> RowOrigin {
        match self.0.state(|state| state.only_seems_moved(table, saved)) {
            true => RowOrigin::itself(saved),
            false => RowOrigin::of(saved),
        }
    }

    /// The parts of each successor of a batch, from the oldest to the newest. It looks for none unless the table
    /// was altered within a span, which begins when the batch was saved.
    pub async fn successors(
        &self,
        table: &Table,
        batch: &BatchId,
        since_saved: Span,
    ) -> Result<Vec<Vec<(PartitionId, Entry)>>> {
        self.0.successors(table, batch, since_saved).await
    }
}

impl Node {
    async fn successors(
        &self,
        table: &Table,
        batch: &BatchId,
        since_saved: Span,
    ) -> Result<Vec<Vec<(PartitionId, Entry)>>> {
        let mut successors = Vec::new();
        let later = table.history.alterations.iter().find(|it| since_saved.contains(it.snapshot));
        if let Some((first, last_filled)) = later.zip(table.spec.declared.last_filled) {
            for filled in first.former_width..=last_filled {
                let parts = self.find_parts(table.id, &batch.successor(filled)).await?;
                successors.extend((!parts.is_empty()).then_some(parts));
            }
        }
        Ok(successors)
    }
}

/// What a search for the rows of a batch starts from.
pub(crate) struct Trail {
    pub batch: BatchId,
    /// That of one of its parts, if any is left.
    pub record: Option<Entry>,
    /// When it was saved, or an earlier snapshot.
    pub snapshot: Snapshot,
    /// `None` meets all times.
    pub times: Option<TimeSpan>,
    /// It had lost rows before its backup, and a restore keeps neither the notes of updates nor any order.
    pub is_of_remains: bool,
    /// How many rows it had at most.
    rows: u32,
    origin: RowOrigin,
    /// What its rows name instead, if it is a client's batch that [only seems moved](Ledger::origin_of).
    itself: Option<RowOrigin>,
}

impl Trail {
    /// That of a batch whose record is left.
    pub fn of(saved: &Entry) -> Self {
        Self {
            batch: saved.batch.clone(),
            record: Some(saved.clone()),
            snapshot: saved.snapshot,
            times: saved.zone_map.times,
            is_of_remains: saved.digest.is_of_remains(),
            rows: saved.rows,
            origin: RowOrigin::of(saved),
            itself: saved.batch.is_named_by_update().then(|| RowOrigin::itself(saved)),
        }
    }

    fn since(&self) -> Span {
        Span { after: self.snapshot, through: Snapshot(u64::MAX) }
    }

    /// That of a given-up batch whose record was lost with its manifest, or left behind by a backup.
    pub fn unrecorded(table: &Table, batch: &BatchId, earliest: Snapshot) -> Self {
        // An earlier batch with this identity must have expired, so it ended below the watermark.
        let origin = match batch.origin_of_its_rows() {
            RowOrigin::Batch(first, _) => RowOrigin::Batch(first, Some(table.watermark.0)),
            several => several,
        };
        let is_of_remains = earliest <= table.created;
        Self {
            batch: batch.clone(),
            record: None,
            snapshot: earliest,
            times: None,
            is_of_remains,
            rows: u32::MAX,
            origin,
            itself: None,
        }
    }
}

/// What counts on of a given-up batch, since a statement had written it anew.
pub(crate) enum Survivors {
    /// This batch has some of its rows, and others may too.
    In(BatchId),
    /// Batches may have some that do not say where their rows are from.
    Untraced,
    /// Nothing does. If something was retracted, this is when.
    None(Option<Snapshot>),
}

/// Where the rows of one batch are by some snapshot.
pub(crate) struct MovedRows<'a> {
    node: &'a Arc<Node>,
    table: TableId,
    batch: &'a Trail,
    /// What the rows have spanned at any time. `None` meets all times.
    pub times: Option<TimeSpan>,
    searched: Snapshot,
    /// The other batches that count and have rows of the same origin.
    found: BTreeMap<BatchId, Retraction>,
    /// When such a batch was last retracted.
    last_retracted: Option<Snapshot>,
    has_met_untraced_rows: bool,
    has_met_shared_rows: bool,
    /// The snapshot of the last listed batch that was saved with such rows, however often they had moved on.
    last_with_untraced_rows: Option<Snapshot>,
}

impl<'a> MovedRows<'a> {
    pub fn new(node: &'a Arc<Node>, table: TableId, batch: &'a Trail) -> Self {
        Self {
            node,
            table,
            batch,
            times: batch.times,
            searched: Snapshot::EMPTY,
            found: BTreeMap::new(),
            last_retracted: None,
            has_met_untraced_rows: false,
            has_met_shared_rows: false,
            last_with_untraced_rows: None,
        }
    }

    /// Takes the search on through a snapshot.
    pub async fn search(&mut self, through: Snapshot) -> Result<()> {
        if self.node.is_keyed(self.table) {
            return Ok(());
        }
        if self.searched == Snapshot::EMPTY {
            self.searched = self.batch.snapshot;
            if self.batch.is_of_remains {
                self.list(Span::through(through)).await?;
                self.searched = through;
            }
            let (table, saved_at, times) = (self.table, self.searched, self.times);
            for removals in self.node.state(|state| state.unnoted_moves(table, saved_at, times)) {
                self.list(Span { through: removals.through.min(through), ..removals }).await?;
            }
        }
        while let Some(updates) = self
            .node
            .state(|state| state.next_moves(self.table, self.searched, self.times))
            .filter(|updates| updates.after < through)
        {
            self.searched = updates.through.min(through);
            self.list(Span { through: self.searched, ..updates }).await?;
        }
        self.searched = self.searched.max(through);
        Ok(())
    }

    /// Searches for the rows of a given-up batch, as far as this replica has come.
    pub async fn survivors(mut self) -> Result<Survivors> {
        let (node, trail) = (self.node, self.batch);
        let table = node.state(|state| state.definitions.table(self.table).cloned());
        if let Some(table) = table.filter(|it| it.is_keyed()) {
            let successors = node.successors(&table, &trail.batch, trail.since()).await?;
            if let Some((partition, entry)) = successors.into_iter().flatten().next_back() {
                self.note(Shard { table: table.id, partition }, entry).await;
            }
        }
        let applied = *node.applied.borrow();
        self.search(applied).await?;
        Ok(match self.found.into_keys().next() {
            Some(other) => Survivors::In(other),
            None if self.has_met_untraced_rows || self.has_met_shared_rows => Survivors::Untraced,
            None => Survivors::None(self.last_retracted),
        })
    }

    /// Whether its rows may have outlived a truncation and all later ones. Before version 11, that is how an
    /// update of all rows removed their old forms.
    pub async fn may_outlive(mut self, mut truncation: Snapshot) -> Result<bool> {
        let (node, table) = (self.node, self.table);
        while !node.is_keyed(table) && truncation <= node.state(|state| state.moves_noted_after()) {
            self.list(Span { after: truncation.previous(), through: truncation }).await?;
            if !std::mem::take(&mut self.has_met_untraced_rows) {
                break;
            }
            match node.state(|state| state.removals.truncation_after(table, truncation)) {
                Some(next) => truncation = next,
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    /// The same for a truncation before the batch's backup. A restore keeps no order, so any batch may have them.
    pub async fn may_outlive_restore(mut self) -> Result<bool> {
        let (node, table) = (self.node, self.table);
        // This is read first, so that the listing has the batches which came with it.
        let truncated = node.state(|state| state.removals.last_truncation(table));
        let applied = *node.applied.borrow();
        self.list(Span::through(applied.max(truncated))).await?;
        Ok(Some(truncated) <= self.last_with_untraced_rows)
    }

    async fn list(&mut self, span: Span) -> Result<()> {
        let (node, table) = (self.node, self.table);
        let partitions = node.state(|state| {
            let changed = state.shards.in_table(table).filter(|it| span.after < it.changed);
            Vec::from_iter(changed.map(|it| it.partition))
        });
        for partition in partitions {
            let (shard, mut unread) = (Shard { table, partition }, span);
            while !unread.is_empty() {
                let page = node.entries(shard, unread, PAGE_BATCHES).await?;
                unread.after = page.iter().map(|it| it.snapshot).max().unwrap_or(unread.through);
                for entry in page.into_iter().filter(|it| it.batch != self.batch.batch) {
                    self.has_met_untraced_rows |= entry.batch.may_hide_origins();
                    if entry.batch.origin() == Some(RowOrigin::Shared) {
                        (self.has_met_shared_rows, self.times) = (true, None);
                    }
                    if entry.rows > 0 && entry.batch.origin_of_its_rows().may_hide_others() {
                        self.last_with_untraced_rows =
                            self.last_with_untraced_rows.max(Some(entry.snapshot));
                    }
                    let mut origins = std::iter::once(&self.batch.origin).chain(&self.batch.itself);
                    if origins.any(|origin| entry.batch.has_rows_of(origin)) {
                        self.note(shard, entry).await;
                    }
                }
            }
        }
        // The rows may have passed through a batch that is no longer listed.
        if let Some(unlisted) = node.state(|state| state.unlisted_times(table, span)) {
            self.times = self.times.map(|times| times.hull(unlisted));
        }
        Ok(())
    }

    /// Takes in a batch that was saved with rows of the same origin.
    async fn note(&mut self, shard: Shard, entry: Entry) {
        self.times = self.times.zip(entry.zone_map.times).map(|(a, b)| a.hull(b));
        let truncated = self.node.state(|state| state.removals.last_truncation(shard.table));
        if let Some(tombstone) = self.node.find_tombstone(shard.table, &entry.batch).await {
            self.last_retracted = self.last_retracted.max(Some(tombstone.snapshot));
        } else if truncated <= entry.snapshot {
            let (batch, tombstone) = (entry.batch.clone(), Tombstone::of(entry, None));
            self.found.insert(batch, Retraction::new(shard, tombstone));
        }
    }

    /// What retracts the batch's own parts and its moved rows. It is `None` if some of those cannot be told from
    /// rows that must stay.
    pub async fn retractions(
        mut self,
        mut own: Vec<Retraction>,
    ) -> Result<Option<Vec<Retraction>>> {
        let table = self.node.state(|state| state.definitions.table(self.table).cloned());
        if let Some(table) = table.filter(|it| it.is_keyed()) {
            return Ok(self.retractions_of_successors(&table).await?.map(|it| [own, it].concat()));
        }
        // Rows that are moved again name their first batch, and not this one.
        let has_moved_on = self.found.keys().any(|it| it.has_rows_of(&self.batch.origin))
            || self.has_met_shared_rows;
        let are_mixed = self.batch.batch.origin().is_some() && has_moved_on;
        if are_mixed {
            self.found.clear();
        }
        let mut rows = 0;
        if are_mixed || self.has_met_untraced_rows || self.has_met_shared_rows {
            for batch in self.found.keys().chain([&self.batch.batch]) {
                rows += self.rows_left_in(batch).await?;
            }
        }
        // A restore keeps the identity of each batch that had lost rows, and not just values.
        let was_trimmed = self.node.state(|state| state.keeps_taken(self.table, &self.batch.batch));
        let lacks_rows =
            rows < self.batch.rows || self.batch.is_of_remains && (are_mixed || was_trimmed);
        if lacks_rows && (are_mixed || self.has_met_untraced_rows) {
            return Ok(None);
        }
        own.extend(self.found.into_values());
        if let Some((first, origins)) = own.first_mut().zip(self.batch.origin.in_rows())
            && self.has_met_shared_rows
            && (lacks_rows || self.batch.is_of_remains)
        {
            let (net, test) = (&self.node.cluster.net, TestOrigins(self.table, origins));
            first.shared_rows = Some(net.call(net.me(), &test, COUNT_TIMEOUT).await?.into());
        }
        Ok(Some(own))
    }

    /// A rewrite that gave the batch no successor has copied only the rows that counted, into shared batches.
    async fn retractions_of_successors(&self, table: &Table) -> Result<Option<Vec<Retraction>>> {
        let batch = &self.batch.batch;
        let successors = self.node.successors(table, batch, self.batch.since()).await?;
        let newest = successors.last().map_or(batch, |parts| &parts[0].1.batch);
        let is_current = newest.succeeded().map(|(it, _)| it) == table.spec.declared.last_filled;
        if !is_current && self.rows_left_in(newest).await? > 0 {
            return Ok(None);
        }
        let retraction = |(partition, entry)| {
            Retraction::new(Shard { table: table.id, partition }, Tombstone::of(entry, None))
        };
        Ok(Some(successors.into_iter().flatten().map(retraction).collect()))
    }

    async fn rows_left_in(&self, batch: &BatchId) -> Result<u32> {
        let (net, count) = (&self.node.cluster.net, CountRows(self.table, batch.clone()));
        Ok(net.call(net.me(), &count, COUNT_TIMEOUT).await?.unwrap_or(0))
    }
}
