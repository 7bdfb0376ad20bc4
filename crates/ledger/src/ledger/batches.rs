//! What a replica knows of a table's batches, and of those that are lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyfold_model::{
    BatchId, Entry, Loss, NodeId, PartitionId, Result, Shard, Snapshot, Span, Table, TableId,
    TimeSpan, ZoneMap,
};

use super::{Ledger, check_producer};
use crate::{
    Gap, IdentitySet, Inventory, Lost, ShardStatus, Step, TableRemovals, Transaction,
    rules::{Change, Command, State, overtaken},
    storage::View,
};

impl Ledger {
    /// The newest time in any batch that a table has had, if it was made before the upgrade to format 4.
    /// A restored table is new, and only a note among its offsets shows otherwise.
    pub fn newest_time_if_old(&self, table: &Table) -> Option<i64> {
        let offsets = self.offsets(table.id);
        let is_noted = [crate::UPGRADE_NOTE, crate::OLD_BACKUP_NOTE]
            .iter()
            .any(|&it| offsets.contains_key(it));
        self.0.state(|state| {
            let newest = state.shards.newest_time(table.id);
            if is_noted {
                return newest.or(Some(table.highest_watermark().0));
            }
            newest.filter(|_| state.timeline_ids.is_before_all(table.created))
        })
    }

    /// Each of a table's shards that holds anything at a snapshot. It reads the disk only for an old
    /// one that has not been [recalled](Self::recall). Here and in all that follows, batches that have expired by now are left out.
    pub fn shards(&self, table: TableId, at: Snapshot) -> Result<Vec<ShardStatus>> {
        self.shared_shards(table, at).map(|shards| shards.to_vec())
    }

    /// Zone maps of the batches in a span that counted at its end, and have expired, been given up
    /// or been erased since. If there are none, all that was read of that span before this call was
    /// whole.
    pub fn lost(&self, table: TableId, span: Span) -> Result<Vec<ZoneMap>> {
        let mut lost = self.lost_during(table, span, TimeSpan::ALL)?;
        lost.extend(self.erased(table, span.through).iter().map(|gap| gap.rows.clone()));
        Ok(lost)
    }

    /// The same for a reader that wants only some times. [Erased](Self::erased) rows are left out, and so
    /// are expired rows of other times.
    pub fn lost_during(&self, table: TableId, span: Span, times: TimeSpan) -> Result<Vec<ZoneMap>> {
        self.0.state(|state| {
            state.statuses(table).map(drop)?;
            let given_up = state.given_up_since(table, span);
            Ok(state.expired(table, span, times).chain(given_up).collect())
        })
    }

    /// Whether retention is among the causes of [`Self::lost_during`].
    pub fn has_expired(&self, table: TableId, span: Span, times: TimeSpan) -> bool {
        self.0.state(|state| state.expired(table, span, times).next().is_some())
    }

    /// The [`Step::TrimExpired`] that a transaction still needs if it deletes from a table. None does before
    /// version 11.
    pub fn trimming(&self, table: TableId, transaction: Option<&Transaction>) -> Option<Step> {
        let is_due = self.0.state(|state| state.has_untrimmed_rows(table))
            && !transaction.is_some_and(|it| it.has_trimmed(table));
        is_due.then_some(Step::TrimExpired(table))
    }

    /// Whether a batch that a shard had been given by some snapshot has expired.
    pub fn has_expired_batch(&self, shard: Shard, saved_by: Snapshot) -> bool {
        let expired = self.0.state(|state| Some(state.shards.of(shard)?.ages.expired));
        expired.is_some_and(|it| it.batches > 0 && it.first <= saved_by)
    }

    /// Those of [`Self::lost`] that an erasure has taken from a snapshot.
    pub fn erased(&self, table: TableId, at: Snapshot) -> Vec<Arc<Gap>> {
        self.0.state(|state| state.removals.gaps_of(table, at).cloned().collect())
    }

    /// The retractions of a span that [`crate::ErasureStep::NarrowRetractions`] could say more of, by partition.
    pub async fn retractions_to_narrow(
        &self,
        table: TableId,
        span: Span,
    ) -> Result<BTreeMap<PartitionId, Vec<(Snapshot, Snapshot)>>> {
        let read = move |view: &Arc<View>| {
            let (state, mut by_partition) = (&view.head.state, BTreeMap::<_, Vec<_>>::new());
            // In a keyed table, the rows that come back have the same values only if those are in the key.
            let has_own_values = state.definitions.table(table).is_some_and(|it| {
                it.spec.cluster_by.is_some_and(|at| {
                    it.spec.primary_key.iter().all(|key| key.columns.contains(&at))
                })
            });
            let gaps = state.removals.gaps.get(&table).filter(|_| has_own_values);
            for (saved, removed) in
                BTreeSet::from_iter(gaps.into_iter().flat_map(|it| it.retractions_in(span)))
            {
                for status in state.retracted.in_table(table).filter(|it| removed <= it.changed) {
                    let shard = Shard { table, partition: status.partition };
                    let tombstones =
                        view.tombstones(shard, Span::only(removed)).collect::<Result<Vec<_>>>()?;
                    if tombstones.iter().any(|it| it.saved_at == saved) {
                        by_partition.entry(shard.partition).or_default().push((saved, removed));
                    }
                }
            }
            Ok(by_partition)
        };
        self.0.read_at_length(span.through, read).await
    }

    /// The time that most voters' wall clocks show, in microseconds since 1970. It asks them.
    pub async fn wall_micros(&self) -> Result<i64> {
        crate::time::by_wall_clocks(&self.0).await
    }

    /// How far a time is ahead of those clocks. They are asked only if it may be.
    pub async fn micros_until(&self, micros: i64) -> Result<u64> {
        let noted = self.0.state(|state| state.last_moment()).map(|it| it.wall_micros);
        if Some(micros) <= self.0.wall_time.now(&self.0.host).max(noted) {
            return Ok(0);
        }
        // This waits for a majority, without which the question would fail at once.
        self.newest().await?;
        Ok(micros.saturating_sub(self.wall_micros().await?).max(0).unsigned_abs())
    }

    /// The first and the last snapshot that may have held at a time, in microseconds since 1970. The span is empty
    /// if it is known which did.
    pub async fn snapshots_at(&self, micros: i64) -> Result<Span> {
        let newest = self.newest().await?;
        self.0.read_at_length(newest, move |view| view.snapshots_at(micros)).await
    }

    /// The producers that have lately sent a table rows from over a day ahead, if it has a retention.
    pub fn producers_ahead(&self, table: TableId) -> Vec<String> {
        self.0.state(|state| {
            let both = state.future_rows.get(&table).zip(state.time.clock.as_ref());
            let named = both.into_iter().flat_map(|(rows, it)| rows.producers(it.latest_micros()));
            named.map(str::to_owned).collect()
        })
    }

    /// Zone maps of a span's batches, oldest first and at most `limit`: one for each batch, or for
    /// each sealed epoch that has some. Given-up batches may be among them.
    pub fn zone_maps(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<ZoneMap>> {
        self.0.read_view(span.through.max(self.catalog().version), |view| {
            view.head.state.statuses(shard.table).map(drop)?;
            view.zone_maps(shard, span, limit)
        })
    }

    /// The times of a shard's batches that counted at a snapshot and have not expired since. A sealed epoch
    /// with any such batch gives all its times, since only its partition knows those of each.
    pub async fn counted_times(&self, shard: Shard, at: Snapshot) -> Result<Option<TimeSpan>> {
        self.0.read_at_length(at, move |view| view.counted_times(shard, at)).await
    }

    /// The first snapshot of a span by which a shard has gained about so many rows, or the span's end.
    pub fn end_of_first_rows(&self, shard: Shard, span: Span, rows: u64) -> Result<Snapshot> {
        let at = span.through.max(self.catalog().version);
        self.0.read_view(at, |view| view.end_of_first_rows(shard, span, rows))
    }

    /// The batch with this identity, and its partition. If that may be sealed its partition is asked,
    /// and it is `Unavailable` if the partition is out of reach.
    pub async fn find(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Option<(PartitionId, Entry)>> {
        check_producer(&batch.producer)?;
        self.0.find(table, batch).await
    }

    /// All the parts of that batch that count, in the ledger's order.
    pub async fn find_parts(
        &self,
        table: TableId,
        batch: &BatchId,
    ) -> Result<Vec<(PartitionId, Entry)>> {
        check_producer(&batch.producer)?;
        self.0.find_parts(table, batch).await
    }

    /// Whether a keyed batch counts, and some part of it may have been given up. A restored batch lacks the rows
    /// that had been removed, without having lost any.
    pub async fn may_have_lost_rows(
        &self,
        table: TableId,
        batch: &BatchId,
        saved_at: Snapshot,
    ) -> Result<bool> {
        self.0.may_have_lost_rows(table, batch, saved_at).await
    }

    /// The first batches of a span, in order and through the end of some snapshot: about `limit`, or
    /// those of one sealed epoch, for which its partition is asked. None only if the span has none.
    pub async fn entries(&self, shard: Shard, span: Span, limit: usize) -> Result<Vec<Entry>> {
        self.0.entries(shard, span, limit).await
    }

    /// A snapshot through which this replica's disk has no entry of the log any more, nor a key that
    /// such an entry has erased from a table.
    pub fn log_erased_through(&self, table: TableId) -> Snapshot {
        match (self.0.incarnation(), self.0.view().and_then(|view| view.purged_through(table))) {
            (Ok(incarnation), Ok(purged)) => incarnation.log_erased_through().min(purged),
            _ => Snapshot::EMPTY,
        }
    }

    /// What has been removed from a table, and the means to remove more.
    pub fn removals(&self, table: TableId) -> TableRemovals {
        TableRemovals::new(self.0.clone(), table)
    }

    /// The snapshot at which an epoch of a partition was last closed.
    pub fn last_closing(&self, partition: PartitionId) -> Snapshot {
        let last =
            |state: &State| state.seals.in_partition(partition).map(|(_, it)| it.closed_at).max();
        self.0.state(last).unwrap_or_default()
    }

    /// The snapshot through which a shard's batches are sealed.
    pub fn sealed(&self, shard: Shard) -> Snapshot {
        self.0.state(|state| state.seals.of(shard).sealed)
    }

    /// The newest snapshot that is sealed in any shard.
    pub fn horizon(&self) -> Snapshot {
        let newest =
            |state: &State| state.shards.0.keys().map(|&table| state.seals.horizon(table)).max();
        self.0.state(newest).unwrap_or_default()
    }

    /// About how many batches have yet to be closed in an epoch. It grows while sealing is held up.
    pub fn open_batches(&self) -> u64 {
        self.0.state(State::open_batches)
    }

    /// The batches of a shard of which no holder has a copy, and no worker has quarantined one.
    /// Fails if a node that gives no inventory might have one. `take_inventory` is told whether
    /// entries are wanted.
    pub async fn find_lost<Taking: Future<Output = Result<Inventory>>>(
        &self,
        table: &Table,
        partition: PartitionId,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<Lost> {
        self.0.find_lost(table, Shard { table: table.id, partition }, take_inventory).await
    }

    /// Makes those of a shard's manifests again that no holder has, as far as the holders' inventories
    /// list all the batches that count.
    pub async fn reseal<Taking: Future<Output = Result<Inventory>>>(
        &self,
        shard: Shard,
        take_inventory: impl Fn(NodeId, Span, bool) -> Taking,
    ) -> Result<()> {
        self.0.reseal(shard, take_inventory).await
    }

    /// The identities of a table's given-up batches that stay taken, among some of batches that count.
    pub async fn identities_kept_taken(&self, table: TableId) -> Result<IdentitySet> {
        let node = self.0.clone();
        let read =
            move || node.read_view(node.furthest(), |view| view.identities_kept_taken(table));
        self.0.host.io(read).await
    }

    /// Has some identities of a restored table stay taken, although their batches are given up or
    /// will be. It is safe to repeat.
    pub async fn keep_taken(&self, table: TableId, identities: IdentitySet) -> Result<()> {
        self.command(Command::KeepTaken(table, identities)).await.map(drop)
    }

    /// Has batches stop counting, from the snapshot that it returns. `Conflict` if the table has had
    /// other losses since it was as given here, and `Unavailable` if one has been retracted since.
    pub async fn give_up(&self, table: &Table, losses: Vec<Loss>) -> Result<Snapshot> {
        let (last_loss, table) = (table.generation().last_loss, table.id);
        let checked = self.newest().await?;
        for loss in losses.iter().filter_map(Loss::batches) {
            if self.removals(table).have_overtaken(loss, checked).await? {
                return Err(overtaken());
            }
        }
        self.change(Change::CheckedGiveUp { table, last_loss, losses, checked }).await
    }
}
