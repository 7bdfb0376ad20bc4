//! Retracting and replacing batches.
//!
//! No record of a batch changes. A shard's [`Tombstone`]s are a second sequence of records beside its
//! batches, with tallies of their own, and readers take the one off the other. They are never sealed,
//! since a removal must outlast every worker's disk.

use std::sync::Arc;

use tallyfold_model::{
    BatchId, Entry, KeySet, RemovalId, Result, Shard, Snapshot, Span, Table, TableId, TimeSpan,
    Tombstone, Version, ZoneMap,
};

use super::{State, transact::too_many_deletions};
use crate::rules::{
    command::{Done, Retraction},
    commit::{Outcome, Parts},
    gaps::{Gap, with_rivals},
    locks::WriteSet,
    records::Records,
};

impl State {
    /// Whether the batch of a tombstone has neither expired nor been given up.
    pub fn tombstone_counts(&self, shard: Shard, tombstone: &Tombstone) -> bool {
        self.definitions.table(shard.table).is_some_and(|table| {
            !table.watermark_of(tombstone.saved_at).is_above(tombstone.times)
                && !table.has_lost(shard.partition, tombstone.position())
        })
    }

    /// Before version 11, the sender learns the outcome by looking the batch up again, which may have expired by then.
    pub(super) fn retract(
        &mut self,
        at: Snapshot,
        retractions: Vec<Retraction>,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        if self.lacks_room_for(&retractions) {
            return Ok(Err(too_many_deletions()));
        } else if !self.are_locked(at, &retractions) && self.may_retract(&retractions, records)? {
            retractions.into_iter().for_each(|it| self.add_tombstone(at, it, records));
            if self.is_extended() {
                return Ok(Ok(Done::Changed(at)));
            }
        }
        Ok(Ok(Done::CheckAgain))
    }

    fn lacks_room_for(&self, retractions: &[Retraction]) -> bool {
        let mut tables = retractions.iter().filter(|it| it.shared_rows.is_some());
        tables.any(|it| !self.has_capacity_for(it.shard.table, 1))
    }

    /// Saves a batch and retracts another, or does neither.
    pub(super) fn replace(
        &mut self,
        at: Snapshot,
        (parts, checked): (Parts, Snapshot),
        retractions: Vec<Retraction>,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        let is_saved = self.find_open(parts.table(), parts.batch(), records)?.is_some();
        if is_saved
            || self.are_locked(at, &retractions)
            || !self.may_retract(&retractions, records)?
        {
            return Ok(Ok(Done::CheckAgain));
        } else if self.lacks_room_for(&retractions) {
            return Ok(Err(too_many_deletions()));
        }
        if let Err(refusal) =
            retractions.iter().try_for_each(|it| self.require_no_revival(&parts, &it.tombstone))
        {
            return Ok(Err(refusal));
        }
        let done = self.commit(at, parts, checked, records)?;
        if done == Ok(Done::Commit(Outcome::Saved(at))) {
            retractions.into_iter().for_each(|it| self.add_tombstone(at, it, records));
        }
        Ok(done)
    }

    fn are_locked(&mut self, at: Snapshot, parts: &[Retraction]) -> bool {
        let rows = |it: &Retraction| (WriteSet::during(parts[0].shard.table, times_of(it)), None);
        self.is_locked_out(at, &Vec::from_iter(parts.iter().map(rows)))
    }

    /// Whether these parts of a batch are sure to count still, and it has gained no other.
    /// The first is of the batch itself. Others may be of those to which its rows have moved.
    fn may_retract(&self, parts: &[Retraction], records: &impl Records) -> Result<bool> {
        let Some(first) = parts.first() else { return Ok(false) };
        let (table, batch) = (first.shard.table, &first.tombstone.batch);
        let counts = |part @ Retraction { shard, tombstone, .. }: &Retraction| {
            let times = times_of(part);
            self.tombstone_counts(*shard, tombstone)
                && !self.is_being_folded(table, times)
                && self.removals.last_truncation(table) <= tombstone.saved_at
                // Until a tombstone is recorded, it has the snapshot through which its sender has searched.
                && self.next_moves(table, tombstone.snapshot, times).is_none()
        };
        let is_other = |entry: &Entry| parts.iter().all(|it| it.tombstone.attempt != entry.attempt);
        let is_keyed = self.definitions.table(table).is_some_and(|it| it.is_keyed());
        for moved in parts.iter().map(|it| &it.tombstone.batch).filter(|it| *it != batch) {
            if self.is_retracted(table, moved, records)? {
                return Ok(false);
            }
        }
        let are_free = parts.iter().all(counts) && !self.is_fixed_by_alter(table, parts);
        Ok(are_free
            && !self.is_retracted(table, batch, records)?
            && !(is_keyed && self.find_open_where(table, batch, is_other, records)?.is_some()))
    }

    /// Whether an `ALTER TABLE` has moved a batch's rows to where the sender has not looked for them, or has
    /// forbidden rows that a tombstone might bring back.
    pub(crate) fn is_fixed_by_alter(&self, id: TableId, parts: &[Retraction]) -> bool {
        let Some(table) = self.definitions.table(id) else { return false };
        parts.iter().map(|it| &it.tombstone).any(|&Tombstone { saved_at, snapshot, .. }| {
            let has_searched = self.is_extended() && saved_at < snapshot;
            table.was_rewritten_since(if has_searched { snapshot } else { saved_at })
                || Some(saved_at) <= self.retractions_barred(id)
        })
    }

    /// The snapshots after one in which updates from before version 11 may have moved rows of some times.
    /// Nothing tells those from other removals.
    pub(crate) fn unnoted_moves(
        &self,
        table: TableId,
        after: Snapshot,
        times: Option<TimeSpan>,
    ) -> Vec<Span> {
        let gaps = self.removals.gaps.get(&table).into_iter().flat_map(|it| it.since(after, times));
        // A deletion leaves its gap only once its erasure begins.
        let waiting = self.removals.of(table).into_iter().flat_map(|it| &it.deletions);
        let rows = ZoneMap { times, keys: KeySet::Any };
        let waiting = waiting.filter(|it| it.predicate.iter().any(|it| it.may_match(&rows)));
        let removals = gaps.map(|it| (it.first_removed, it.last_removed));
        let removals = removals.chain(waiting.map(|it| (it.snapshot, it.snapshot)));
        let spans = removals.map(|(first, last)| Span {
            after: first.previous().max(after),
            through: last.min(self.moves_noted_after()),
        });
        spans.filter(|it| it.after < it.through).collect()
    }

    /// The snapshot after which every update has left a note.
    pub(crate) fn moves_noted_after(&self) -> Snapshot {
        if self.is_extended() { self.extension.finalized } else { Snapshot(u64::MAX) }
    }

    pub(crate) fn retractions_barred(&self, table: TableId) -> Option<Snapshot> {
        self.extension.retractions_barred.get(&table).copied()
    }

    /// The first snapshots after one in which updates may have moved rows of some times out of their batches.
    pub(crate) fn next_moves(
        &self,
        table: TableId,
        after: Snapshot,
        times: Option<TimeSpan>,
    ) -> Option<Span> {
        let first = self.extension.moves.get(&table)?.since(after, times).next()?;
        Some(Span { after: first.first_removed.previous().max(after), through: first.last_removed })
    }

    /// Whether a batch is a client's, although its name says that a statement has moved its rows there. Release 0.5
    /// let clients use such names. It shows in that nothing was updated or restored when the batch was saved.
    pub(crate) fn only_seems_moved(&self, id: TableId, batch: &Entry) -> bool {
        let at = batch.snapshot;
        let is_restored =
            |table: &Arc<Table>| table.history.absences.iter().any(|it| it.contains(at));
        let mut moves =
            self.extension.moves.get(&id).into_iter().flat_map(|it| it.since(at.previous(), None));
        batch.batch.is_named_by_update()
            && self.membership.version.has(Version::V13)
            && self.moves_noted_after() < at
            && !self.definitions.table(id).is_none_or(is_restored)
            && !moves.any(|it| it.first_removed <= at)
    }

    /// The times within which those of a span's batches lay that have expired or been given up, if any have.
    pub(crate) fn unlisted_times(&self, id: TableId, span: Span) -> Option<TimeSpan> {
        let table = self.definitions.table(id)?;
        let expired = self.shards.in_table(id).map(|status| status.ages.expired);
        let expired = expired.filter(|it| it.first <= span.through && span.after < it.last);
        let expired = expired.map(|it| TimeSpan { last: it.newest_time, ..TimeSpan::ALL });
        let lost = table.lost_batches().filter(|it| it.touches(span));
        expired
            .chain(lost.map(|it| it.zone_map.times.unwrap_or(TimeSpan::ALL)))
            .reduce(TimeSpan::hull)
    }

    pub(super) fn note_moved_rows(&mut self, at: Snapshot, table: TableId, times: TimeSpan) {
        if self.definitions.table(table).is_some() {
            let rows = ZoneMap { times: Some(times), keys: KeySet::Any };
            let moves = Arc::make_mut(self.extension.moves.entry(table).or_default());
            moves.add(Gap::new(Snapshot::EMPTY, at, rows));
        }
    }

    pub(super) fn is_retracted(
        &self,
        table: TableId,
        batch: &BatchId,
        records: &impl Records,
    ) -> Result<bool> {
        let counts =
            |partition, it: &Tombstone| self.tombstone_counts(Shard { table, partition }, it);
        records.has_tombstone(table, batch, counts)
    }

    fn add_tombstone(&mut self, at: Snapshot, retraction: Retraction, records: &mut impl Records) {
        let Retraction { shard, tombstone, shared_rows } = retraction;
        if let Some(predicate) = shared_rows {
            self.add_deletion(at, shard.table, Some((*predicate, at.previous())));
        }
        if self.removals.of(shard.table).is_none_or(|it| it.tombstones_after.is_none()) {
            self.removals.of_mut(at, shard.table).tombstones_after = Some(at.previous());
        }
        let table = &self.definitions.catalog.tables[&shard.table];
        let mut rows = with_rivals(&table.spec, tombstone.zone_map());
        if let Some(status) = self.shards.of(shard).filter(|_| table.spec.cluster_by.is_some()) {
            let own = Span { after: tombstone.saved_at.previous(), through: tombstone.saved_at };
            rows.keys =
                status.key_spans.during(if table.is_keyed() { Span::through(at) } else { own });
        }
        let mut gap = Gap::new(tombstone.saved_at, at, rows);
        let removal = RemovalId { at, retracted: Some(tombstone.saved_at) };
        gap.detail.awaited = self.awaited_of_retraction(shard, &table.spec, removal);
        gap.detail.is_final = gap.is_provisional();
        self.removals.note_gap(table.id, gap);
        let record =
            self.retracted.of_mut(shard).count(table, Tombstone { snapshot: at, ..tombstone });
        records.add_tombstone(shard, record);
    }
}

/// Rows in shared batches may have been given any times.
fn times_of(part: &Retraction) -> Option<TimeSpan> {
    part.tombstone.times.filter(|_| part.shared_rows.is_none())
}
