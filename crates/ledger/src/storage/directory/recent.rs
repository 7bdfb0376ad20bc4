//! The latest changes to keys that had an owner or became [exceptions](crate::exceptions), in memory.
//!
//! Whoever remembers owners keeps up by these. One who has fallen behind them must begin again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallyfold_model::{KeyFingerprint, Owners, PartitionId, Snapshot, TableId};

use crate::storage::View;

/// These take about 20 MB, and last through some seconds of the fastest hand-overs.
const MOST_CHANGES: usize = 1 << 17;

/// One change to the owners of a key.
pub struct OwnersChange {
    pub at: Snapshot,
    pub table: TableId,
    pub key: KeyFingerprint,
    pub before: Option<Owners>,
    pub after: Option<Owners>,
}

#[derive(Default)]
pub struct RecentChanges {
    /// It has all changes after this snapshot. There is none until an entry has been applied.
    since: Option<Snapshot>,
    changes: VecDeque<OwnersChange>,
    /// How many have been dropped, which is the number of the first.
    dropped: usize,
    /// The numbers of those that name each partition, so that hundreds of workers do not each go through all.
    by_owner: BTreeMap<PartitionId, VecDeque<usize>>,
}

impl OwnersChange {
    fn owners(&self) -> BTreeSet<PartitionId> {
        self.before.iter().chain(&self.after).flat_map(Owners::tenures).map(|it| it.1).collect()
    }
}

impl RecentChanges {
    fn push(&mut self, change: OwnersChange) {
        for owner in change.owners() {
            self.by_owner.entry(owner).or_default().push_back(self.dropped + self.changes.len());
        }
        self.changes.push_back(change);
        if self.changes.len() > MOST_CHANGES
            && let Some(oldest) = self.changes.pop_front()
        {
            for owner in oldest.owners() {
                self.by_owner.entry(owner).or_default().pop_front();
            }
            (self.since, self.dropped) = (Some(oldest.at), self.dropped + 1);
        }
    }
}

impl View {
    /// Keeps the changes of the entries that follow this view.
    pub(in crate::storage) fn note_changes(&self, changes: Vec<OwnersChange>) {
        let mut recent = self.directories.recent.write();
        recent.since.get_or_insert(self.head.snapshot());
        changes.into_iter().for_each(|change| recent.push(change));
    }

    /// Some of the changes after a snapshot and through this view's, in order, unless they are forgotten. If
    /// partitions are given, they are those with one of these among the owners before or after.
    pub fn recent_changes<T>(
        &self,
        after: Snapshot,
        partitions: Option<&[PartitionId]>,
        pick: impl FnMut(&OwnersChange) -> Option<T>,
    ) -> Option<Vec<T>> {
        let (RecentChanges { since, changes, dropped, by_owner }, now) =
            (&*self.directories.recent.read(), self.head.snapshot());
        (since.unwrap_or(now)..=now).contains(&after).then_some(())?;
        let [first, end] = [after, now].map(|at| changes.partition_point(|it| it.at <= at));
        let Some(partitions) = partitions else {
            return Some(changes.range(first..end).filter_map(pick).collect());
        };
        let numbers = partitions.iter().filter_map(|it| by_owner.get(it)).flat_map(|numbers| {
            let later = numbers.iter().rev().map(|number| number - dropped);
            later.take_while(|&nth| first <= nth).filter(|&nth| nth < end)
        });
        let numbers = BTreeSet::from_iter(numbers);
        Some(numbers.into_iter().map(|nth| &changes[nth]).filter_map(pick).collect())
    }
}

#[cfg(test)]
mod tests {
    use tallyfold_host::{Host, MemoryMachine};
    use tallyfold_model::NodeId;

    use super::*;
    use crate::{
        Storage,
        consensus::{Ballot, LogId},
        storage::Replica,
    };

    #[test]
    fn the_changes_of_some_partitions_are_those_that_a_pass_over_all_finds() {
        let replica = Replica::new(Host::new(MemoryMachine::new(0)), Storage::Plain, "l".into());
        let mut view = replica.empty_view().unwrap();
        let change = |nth: u64| {
            let [before, after] =
                [nth % 5, nth % 7].map(|it| Some(Owners::only(PartitionId(it as u32))));
            OwnersChange {
                at: Snapshot(1 + nth / 1000),
                table: TableId(0),
                key: KeyFingerprint(nth),
                before,
                after,
            }
        };
        view.note_changes((0..MOST_CHANGES as u64 + 2500).map(change).collect());
        view.head.applied = Some(LogId::new(Ballot { term: 1, node_id: NodeId(0) }, 100));
        let some = [PartitionId(1), PartitionId(6)];
        for after in (0..102).map(Snapshot) {
            let names_one = |it: &OwnersChange| some.iter().any(|id| it.owners().contains(id));
            let found = view.recent_changes(after, Some(&some), |it| Some(it.key));
            assert_eq!(found.is_some(), (3..=100).contains(&after.0), "{after}");
            assert!(
                found == view.recent_changes(after, None, |it| names_one(it).then_some(it.key))
            );
        }
    }
}
