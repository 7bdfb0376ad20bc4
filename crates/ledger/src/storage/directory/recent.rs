//! The latest changes to keys that had an owner or became [exceptions](crate::exceptions), in memory.
//!
//! Whoever remembers owners keeps up by these. One who has fallen behind them must begin again.

use std::collections::VecDeque;

use tallyfold_model::{KeyFingerprint, Owners, Snapshot, TableId};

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
}

impl View {
    /// Keeps the changes of the entries that follow this view.
    pub(in crate::storage) fn note_changes(&self, changes: Vec<OwnersChange>) {
        let recent = &mut *self.directories.recent.write();
        let since = recent.since.get_or_insert(self.head.snapshot());
        recent.changes.extend(changes);
        let excess = recent.changes.len().saturating_sub(MOST_CHANGES);
        *since = recent.changes.drain(..excess).next_back().map_or(*since, |last| last.at);
    }

    /// Some of the changes after a snapshot and through this view's, in order, unless they are forgotten.
    pub fn recent_changes<T>(
        &self,
        after: Snapshot,
        pick: impl FnMut(&OwnersChange) -> Option<T>,
    ) -> Option<Vec<T>> {
        let (RecentChanges { since, changes }, now) =
            (&*self.directories.recent.read(), self.head.snapshot());
        let later = changes.range(changes.partition_point(|it| it.at <= after)..);
        let is_whole = (since.unwrap_or(now)..=now).contains(&after);
        is_whole.then(|| later.take_while(|it| it.at <= now).filter_map(pick).collect())
    }
}
