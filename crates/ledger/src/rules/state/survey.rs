//! The [findings](crate::rules::findings) that a table's gaps wait for, and the partitions that are held back.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{
    Deletion, KeySet, PartitionId, RemovalId, Shard, Snapshot, Span, TableId, TableSpec, Version,
};

use super::State;
use crate::rules::{
    findings::{Awaited, Findings, Questions},
    tallies::Tallies,
};

/// With so many provisional gaps, the partitions are asked without waiting for a round.
const CROWDED_AT: usize = 128;

impl State {
    /// What the partitions must tell before they erase through a snapshot, and more if the gaps are crowded.
    pub fn questions(&self, table: TableId, through: Snapshot) -> Questions {
        let Some(removals) = self.removals.of(table) else { return Questions::new() };
        let due = removals.deletions_in(Span { after: removals.erasing, through });
        let due = due.filter_map(|deletion| awaited_of_deletion(&self.shards, table, deletion));
        let is_early = through <= removals.erasing && self.are_gaps_crowded(table);
        let of_gaps = self.awaited(table).filter(|it| is_early || it.removal.at <= through);
        let mut questions = Questions::new();
        for Awaited { removal, partitions } in of_gaps.cloned().chain(due) {
            partitions
                .into_iter()
                .for_each(|it| _ = questions.entry(it).or_default().insert(removal));
        }
        questions
    }

    /// Whether a table needs findings before its next round begins.
    pub fn wants_findings(&self, table: TableId) -> bool {
        self.removals.of(table).is_some_and(|it| !it.held_back.is_empty())
            || self.are_gaps_crowded(table)
    }

    fn are_gaps_crowded(&self, table: TableId) -> bool {
        self.awaited(table).count() >= CROWDED_AT
    }

    fn awaited(&self, table: TableId) -> impl Iterator<Item = &Awaited> {
        self.removals.gaps.get(&table).into_iter().flat_map(|gaps| gaps.awaited())
    }

    /// The partition that can tell more of a retraction than its tombstone does, if there is more to tell.
    pub(super) fn awaited_of_retraction(
        &self,
        shard: Shard,
        spec: &TableSpec,
        removal: RemovalId,
    ) -> Option<Awaited> {
        let may_move_in_time =
            spec.primary_key.is_some() && spec.time_column != spec.key_time_column();
        (self.membership.version.has(Version::V12)
            && (spec.cluster_by.is_some() || may_move_in_time))
            .then(|| Awaited { removal, partitions: [shard.partition].into() })
    }

    /// Narrows a table's provisional gaps, and gives up on those that wait for an `unknown` partition.
    pub(super) fn note_findings(
        &mut self,
        at: Snapshot,
        table: TableId,
        findings: &Findings,
        unknown: &BTreeSet<PartitionId>,
    ) {
        if let Some(gaps) = self.removals.gaps.get_mut(&table) {
            Arc::make_mut(gaps).note_findings(findings, |it| keys_in(&self.shards, table, it));
        }
        let erasing = self.erasing(table);
        self.stop_waiting(at, table, |it| {
            it.removal.at <= erasing && !it.partitions.is_disjoint(unknown)
        });
        self.release_partitions(at, table);
    }

    /// Leaves some provisional gaps as wide as they are.
    pub(super) fn stop_waiting(
        &mut self,
        at: Snapshot,
        table: TableId,
        is_given_up: impl Fn(&Awaited) -> bool,
    ) {
        if self.awaited(table).any(&is_given_up)
            && let Some(gaps) = self.removals.gaps.get_mut(&table)
        {
            Arc::make_mut(gaps).stop_waiting(is_given_up);
            self.release_partitions(at, table);
        }
    }

    /// Holds back the partitions that have yet to tell of the round which has just begun. They go on with the
    /// round `before` it.
    pub(super) fn hold_partitions_back(&mut self, at: Snapshot, table: TableId, before: Snapshot) {
        let asked = self.questions_through_erasing(table);
        let removals = self.removals.of_mut(at, table);
        asked.into_keys().for_each(|it| _ = removals.held_back.entry(it).or_insert(before));
    }

    /// Lets each partition that is held back erase as far as it has told.
    fn release_partitions(&mut self, at: Snapshot, table: TableId) {
        let Some(before) = self.removals.of(table).map(|it| &it.held_back) else { return };
        let asked = self.questions_through_erasing(table);
        let still_held =
            |partition| Some((partition, asked.get(&partition)?.first()?.at.previous()));
        let held_back = before.keys().copied().filter_map(still_held).collect();
        if held_back != *before {
            // Gateways and replicas go by the snapshot of the last order, and this is one.
            let removals = self.removals.of_mut(at, table);
            (removals.held_back, removals.erasing_since) = (held_back, at);
        }
    }

    fn erasing(&self, table: TableId) -> Snapshot {
        self.removals.of(table).map_or(Snapshot::EMPTY, |it| it.erasing)
    }

    fn questions_through_erasing(&self, table: TableId) -> Questions {
        let erasing = self.erasing(table);
        let mut questions = self.questions(table, erasing);
        questions.retain(|_, removals| removals.first().is_some_and(|it| it.at <= erasing));
        questions
    }
}

/// The partitions that can tell more of a deletion than its predicate does.
pub(super) fn awaited_of_deletion(
    shards: &Tallies,
    table: TableId,
    deletion: &Deletion,
) -> Option<Awaited> {
    deletion.predicate.as_ref().filter(|it| !it.is_expiry)?;
    let partitions = shards.in_table(table).map(|it| it.partition);
    let partitions = partitions.filter(|&it| deletion.concerns(it)).collect();
    Some(Awaited { removal: RemovalId { at: deletion.snapshot, retracted: None }, partitions })
}

/// The `cluster_by` values that some partitions may have lost to a removal.
fn keys_in(shards: &Tallies, table: TableId, awaited: &Awaited) -> KeySet {
    let mut keys = KeySet::default();
    for &partition in &awaited.partitions {
        let status = shards.of(Shard { table, partition });
        let own = status.map(|it| it.key_spans.during(Span::through(awaited.removal.at)));
        keys.include(&own.unwrap_or(KeySet::Any));
    }
    keys
}
