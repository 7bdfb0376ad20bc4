//! The steps in which removed rows are erased.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{
    ClusterKey, KeySet, Loss, PartitionId, Predicate, Shard, Snapshot, Span, Table, TableId, Taken,
    Version,
};

use super::{State, survey::awaited_of_deletion};
use crate::rules::{
    claims::KeySearch,
    keys::{KeySpans, RemainingKeys},
    removals::{ErasureStep, Known, Takings, TestedBy, WaitingDeletions, has_capacity_for},
    tallies::ShardStatus,
};

impl State {
    /// The snapshot of a table's last removal, or the empty one.
    pub fn last_removal(&self, table: TableId) -> Snapshot {
        let Some(removals) = self.removals.of(table) else { return Snapshot::EMPTY };
        let deleted = removals.deletions.last().map_or(removals.erased, |last| last.snapshot);
        deleted.max(self.retracted.last_in(table))
    }

    /// The same, leaving aside the trims of expired rows, which change no answer.
    pub(super) fn last_counted_removal(&self, table: TableId) -> Snapshot {
        match self.extension.waiting_deletions.get(&table).and_then(|it| it.before_trims) {
            Some(deleted) => deleted.max(self.retracted.last_in(table)),
            None => self.last_removal(table),
        }
    }

    /// Records a deletion.
    pub(super) fn add_deletion(
        &mut self,
        at: Snapshot,
        table: TableId,
        rows: Option<(Predicate, Snapshot)>,
    ) {
        if self.is_extended() {
            let is_trim = rows.as_ref().is_some_and(|(predicate, _)| predicate.is_expiry);
            self.waiting_deletions_mut(table).before_trims =
                is_trim.then(|| self.last_counted_removal(table));
        }
        self.removals.delete(at, table, rows);
    }

    /// A snapshot through `at` after which nothing was removed from a shard, and its workers heard
    /// nothing about an erasure.
    pub fn removals_changed(
        &self,
        table: TableId,
        partition: PartitionId,
        at: Snapshot,
    ) -> Snapshot {
        let Some(removals) = self.removals.of(table) else { return Snapshot::EMPTY };
        let tombstones = self.retracted.of(Shard { table, partition });
        let retracted = tombstones.map_or(Snapshot::EMPTY, |it| it.changed).min(at);
        retracted.max(removals.version_for(partition, at))
    }

    /// Whether a table's erasures must also take its `cluster_by` values out of the ledger.
    pub fn erases_keys(&self, table: TableId) -> bool {
        self.definitions.table(table).is_some_and(|it| it.spec.cluster_by.is_some())
    }

    /// See [`ErasureStep::FinishAtReachable`].
    pub fn erased_by_reachable(&self, table: TableId) -> Snapshot {
        self.extension
            .waiting_deletions
            .get(&table)
            .map_or(Snapshot::EMPTY, |it| it.erased_by_reachable)
    }

    /// Whether so many times the deletions that slow down a table's scans could await their erasure.
    pub fn has_capacity_for(&self, table: TableId, times: usize) -> bool {
        let erased = self.erased_by_reachable(table);
        self.removals.of(table).is_none_or(|it| has_capacity_for(&it.deletions, erased, times))
    }

    /// Notes how the deletion that was just made has picked its rows.
    pub(super) fn note_criterion(&mut self, at: Snapshot, table: TableId, tested: TestedBy) {
        let made = self.removals.of(table).map(|it| it.deletions_in(Span::only(at)).count());
        if let Some(nth) = made.and_then(|count| count.checked_sub(1)) {
            self.waiting_deletions_mut(table).criteria.insert((at, nth), tested);
        }
    }

    fn waiting_deletions_mut(&mut self, table: TableId) -> &mut WaitingDeletions {
        Arc::make_mut(self.extension.waiting_deletions.entry(table).or_default())
    }

    fn begin_erasure(&mut self, at: Snapshot, table: TableId, through: Snapshot, known: Known<'_>) {
        let waiting = self.is_extended().then(|| {
            let all = self.waiting_deletions_mut(table);
            let due = all.criteria.extract_if(..=(through, usize::MAX), |_, _| true).collect();
            WaitingDeletions { criteria: due, ..*all }
        });
        let table = &self.definitions.catalog.tables[&table];
        self.removals.begin(at, table, through, known, waiting.as_ref());
    }

    pub(super) fn erase(&mut self, at: Snapshot, table: TableId, step: ErasureStep) {
        let Some(removals) = self.removals.of(table) else { return };
        let last = self.last_removal(table);
        let scheduled = removals.scheduled.map(|(through, _)| through);
        let is_erasing = removals.erased < removals.erasing;
        match step {
            ErasureStep::Schedule(time) if scheduled.is_none() && removals.erasing < last => {
                self.removals.of_mut(at, table).scheduled = Some((last, time));
            }
            ErasureStep::ScheduleThrough(through, time)
                if scheduled.is_none() && removals.erasing < through && through <= last =>
            {
                self.removals.of_mut(at, table).scheduled = Some((through, time));
            }
            // A worker that is away must not keep the others from erasing later removals.
            ErasureStep::Begin(through) if scheduled == Some(through) => {
                self.begin_erasure(at, table, through, Known::Found(&Takings::new()));
            }
            ErasureStep::BeginKnowing(through, found) if scheduled == Some(through) => {
                let found = found.into_iter().map(|(at, hull)| (at, hull.map(Taken::from)));
                self.begin_erasure(at, table, through, Known::Found(&found.collect()));
            }
            ErasureStep::BeginInDetail(through, found) if scheduled == Some(through) => {
                self.begin_erasure(at, table, through, Known::Found(&found));
            }
            ErasureStep::BeginWithFindings(through, findings) if scheduled == Some(through) => {
                let (before, shards) = (removals.erasing, self.shards.clone());
                let awaited = |deletion: &_| awaited_of_deletion(&shards, table, deletion);
                self.begin_erasure(at, table, through, Known::Awaited(&awaited));
                self.note_findings(at, table, &findings, &BTreeSet::new());
                self.hold_partitions_back(at, table, before);
            }
            ErasureStep::NoteFindings { findings, unknown } => {
                self.note_findings(at, table, &findings, &unknown);
            }
            ErasureStep::NarrowRetractions(found) => {
                let erasing = removals.erasing;
                if let Some(gaps) = self.removals.gaps.get_mut(&table) {
                    Arc::make_mut(gaps).narrow_retractions(erasing, &found);
                }
            }
            ErasureStep::FinishAtReachable(through)
                if self.erased_by_reachable(table) < through =>
            {
                self.waiting_deletions_mut(table).erased_by_reachable = through;
            }
            ErasureStep::Finish { through, layout }
            | ErasureStep::FinishAtHolders { through, layout }
                if is_erasing
                    && (removals.erased..=removals.erasing).contains(&through)
                    && layout == self.membership.layout.version =>
            {
                self.stop_waiting(at, table, |it| it.removal.at <= through);
                self.removals.remember_truncations(table, through);
                let erases_keys = self.erases_keys(table);
                if erases_keys {
                    self.forget_unlisted_keys(at, table, &self.keys_removed(table, through));
                }
                self.call_key_searches(at, table, through);
                let has_claims = self.ownership.holds_up_erasure(table);
                let has_later_tombstones = through < self.retracted.last_in(table);
                let is_extended = self.is_extended();
                let removals = self.removals.of_mut(at, table);
                let predicates = || {
                    removals
                        .deletions_in(Span::through(through))
                        .filter_map(|it| it.predicate.as_ref())
                };
                let forgets = predicates().next().is_some();
                if forgets && !is_extended {
                    removals.forgotten_at = Some(at);
                } else if predicates().any(|it| !it.is_expiry) {
                    removals.forgotten_at = Some(through);
                }
                let left_some_out = matches!(step, ErasureStep::FinishAtHolders { .. });
                if erases_keys || has_claims || left_some_out || forgets {
                    removals.lingering_after.get_or_insert(removals.erased);
                    removals.log_erasing = Some(at);
                }
                removals.truncated = removals.last_truncation(through);
                removals.deletions.retain(|deletion| through < deletion.snapshot);
                removals.tombstones_after =
                    removals.tombstones_after.max(Some(through)).filter(|_| has_later_tombstones);
                removals.erased = through;
                self.last_discard = at;
            }
            ErasureStep::Confirm(through)
                if removals.lingering_after.is_some()
                    && removals.log_erasing <= Some(through)
                    && !self.ownership.holds_up_erasure(table) =>
            {
                self.removals.of_mut(at, table).lingering_after = None;
            }
            ErasureStep::ConfirmThrough(through)
                if removals.lingering_after.is_some_and(|after| after <= through) =>
            {
                let removals = self.removals.of_mut(at, table);
                removals.lingering_after = (through < removals.erased).then_some(through);
            }
            _ => {}
        }
    }

    /// Has the shards searched from which the unerased removals through a snapshot may take a key's last row.
    fn call_key_searches(&mut self, at: Snapshot, id: TableId, through: Snapshot) {
        let (table, removals) =
            (&self.definitions.catalog.tables[&id], &self.removals.by_table[&id]);
        let is_deleted_from = |partition| {
            removals.deletions_in(Span::through(through)).any(|it| it.concerns(partition))
        };
        // A trim names no partition for the batches that have expired whole.
        let mut predicates =
            removals.deletions_in(Span::through(through)).flat_map(|it| &it.predicate);
        let trims = self.is_extended() && predicates.any(|it| it.is_expiry);
        for status @ &ShardStatus { partition, .. } in self.shards.in_table(id) {
            let shard = Shard { table: id, partition };
            let has_tombstones =
                self.retracted.of(shard).is_some_and(|it| removals.erased < it.changed);
            if has_tombstones
                || is_deleted_from(partition)
                || trims && status.ages.expired.batches > 0
            {
                self.ownership.call_search(table, KeySearch { shard, due: at, erasure: Some(at) });
            }
        }
    }

    /// The `cluster_by` values of which the unerased removals through a snapshot may take the last row.
    fn keys_removed(&self, id: TableId, through: Snapshot) -> KeySet {
        let removals = &self.removals.by_table[&id];
        let deleted = removals.deletions_in(Span::through(through)).map(|it| it.zone_map().keys);
        // A tombstone does not say which values its batch had.
        let retracted = (removals.erased < self.retracted.last_in(id)).then_some(KeySet::Any);
        let mut removed = KeySet::default();
        deleted.chain(retracted).for_each(|keys| removed.include(&keys));
        removed
    }

    /// Does nothing once that erasure has ended, since a later one may have taken some of the values.
    pub(super) fn narrow_keys(&mut self, at: Snapshot, remaining: RemainingKeys) {
        let RemainingKeys { shard, erased, keys } = remaining;
        if !self
            .removals
            .of(shard.table)
            .is_some_and(|it| it.erased < erased && erased <= it.erasing)
        {
            return;
        }
        self.amend_keys(at, shard, |known| *known = known.narrowed(at, erased, &keys));
    }

    /// The next erasure narrows them again.
    pub(super) fn widen_keys(&mut self, at: Snapshot, shard: Shard) {
        self.amend_keys(at, shard, |known| known.add(Span::through(at), &KeySet::Any));
    }

    fn amend_keys(&mut self, at: Snapshot, shard: Shard, amend: impl FnOnce(&mut KeySpans)) {
        let statuses = self.shards.0.get_mut(&shard.table).map(Arc::make_mut);
        let Some(status) = statuses.and_then(|it| it.get_mut(&shard.partition)) else { return };
        amend(&mut status.key_spans);
        Arc::make_mut(&mut status.zone_map).keys = status.key_spans.during(Span::through(at));
    }

    /// Takes the values that no shard lists any more out of the rest of a table's state, at the end of
    /// an erasure. A loss keeps those that the erasure cannot have `removed`, since its answers name them.
    pub fn forget_unlisted_keys(&mut self, at: Snapshot, id: TableId, removed: &KeySet) {
        let statuses = self.shards.0.get(&id).cloned().unwrap_or_default();
        if let Some(homes) = self.homes.get_mut(&id) {
            let listed = statuses.values().flat_map(|status| status.key_spans.listed.keys());
            let has_unlisted = statuses.values().any(|it| it.key_spans.unlisted.is_some());
            homes.keep_only_values(listed, has_unlisted);
        }
        let is_unlisted =
            |key: &ClusterKey| !statuses.values().any(|it| it.key_spans.listed.contains_key(key));
        // A value may be unlisted for want of room, or come back with a batch that was given up.
        let are_gone = self.membership.version.has(Version::V12)
            && statuses.values().all(|it| it.key_spans.unlisted.is_none())
            && self.definitions.catalog.tables[&id].real_losses().next().is_none();
        if let Some(gaps) = self.removals.gaps.get_mut(&id) {
            Arc::make_mut(gaps).forget_keys(is_unlisted, are_gone);
        }
        let is_erased = |key: &ClusterKey| removed.may_have(key) && is_unlisted(key);
        let mut table = Table::clone(&self.definitions.catalog.tables[&id]);
        for loss in &mut table.losses {
            let zone_map = match loss {
                Loss::Batches(lost) => &mut Arc::make_mut(lost).zone_map,
                Loss::Inherited { rows: Some(lost), .. } => &mut lost.zone_map,
                Loss::Inherited { .. }
                | Loss::Forgotten { .. }
                | Loss::Correction { .. }
                | Loss::Floor(_) => {
                    continue;
                }
            };
            if zone_map.keys.values().is_some_and(|keys| keys.iter().any(is_erased)) {
                zone_map.keys = KeySet::Any;
            }
        }
        if table.losses != self.definitions.catalog.tables[&id].losses {
            self.definitions.catalog_mut(at).tables.insert(id, Arc::new(table));
        }
    }
}
