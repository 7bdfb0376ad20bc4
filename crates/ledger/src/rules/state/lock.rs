//! What [locks](crate::rules::locks) mean for batches and for transactions.

use std::sync::Arc;

use tallyfold_model::{Result, Snapshot, Span, TableId, Version};

use super::State;
use crate::rules::{
    commit::Commit,
    locks::{CheckedWrites, WriteSet},
    refusals::conflict,
    step::Step,
};

impl State {
    /// Whether a batch must wait for a lock, or for the next snapshot.
    pub(super) fn turns_away(&mut self, at: Snapshot, commit: &Commit) -> bool {
        let must_wait = self.written_by(commit).is_some_and(|it| self.locks.exclude(&it, None))
            || self.follows_checked(at, commit)
            || self.adds_to_fold(commit);
        if must_wait {
            Arc::make_mut(&mut self.locks).last_refusals.insert(commit.shard.table, at);
        }
        must_wait
    }

    /// Every batch that counts passes here, so a lock is sound even against one that has not waited.
    pub(super) fn break_locks(&mut self, commit: &Commit) {
        if let Some(write) = self.written_by(commit).filter(|it| self.locks.exclude(it, None)) {
            Arc::make_mut(&mut self.locks).break_for(&write);
        }
    }

    /// Whether a transaction must wait for another's lock, or for the next snapshot.
    pub(super) fn must_wait(&mut self, at: Snapshot, steps: &[Step], commits: &[Commit]) -> bool {
        let is_unchecked =
            |write: &WriteSet| checks(steps).all(|it| it.writes.table != write.table);
        let removed = steps.iter().filter_map(|step| match step {
            Step::DeleteCounted(rows) => {
                Some(WriteSet::during(rows.id, rows.predicate.zone_map.times))
            }
            Step::Truncate { id, .. } | Step::Delete { id, .. } => {
                Some(WriteSet::during(*id, None))
            }
            _ => None,
        });
        let unchecked =
            removed.chain(commits.iter().filter_map(|it| self.written_by(it))).filter(is_unchecked);
        let checked = checks(steps).map(|it| (it.writes.clone(), it.lock));
        let writes = Vec::from_iter(checked.chain(unchecked.map(|it| (it, None))));
        self.is_locked_out(at, &writes)
            || self.changes_fold(steps, commits)
            || steps.iter().any(|step| {
                matches!(step, Step::Advance { advance, .. }
                    if self.follows_in_log(at, advance.table, &advance.producer))
            })
            || commits.iter().any(|commit| {
                is_unchecked(&WriteSet::during(commit.shard.table, None))
                    && self.follows_checked(at, commit)
            })
    }

    /// Whether others' locks keep a command from some writes, each of which may have a lock of its own. Locks on
    /// different keys may overlap for ever, so the refusal is recorded, and gateways take no new ones for a while.
    pub(super) fn is_locked_out(
        &mut self,
        at: Snapshot,
        writes: &[(WriteSet, Option<u64>)],
    ) -> bool {
        let excluded = writes.iter().filter(|(it, own)| self.locks.exclude(it, *own));
        let tables = Vec::from_iter(excluded.map(|(it, _)| it.table));
        if self.membership.version.has(Version::V13) {
            for &table in tables.iter().filter(|&&it| self.definitions.table(it).is_some()) {
                Arc::make_mut(&mut self.locks).last_refusals.insert(table, at);
            }
        }
        !tables.is_empty()
    }

    /// Fails if rows may have changed since a transaction's gateway has checked them.
    pub(super) fn require_checked(&self, steps: &[Step]) -> Result<()> {
        for CheckedWrites { writes, through, lock, overwrites } in checks(steps) {
            let WriteSet { table, times, .. } = writes;
            // No lock holds an expiry up, and the new row would bring an expired one back.
            if self.is_extended()
                && *overwrites
                && self.expired(*table, Span::through(*through), *times).next().is_some()
            {
                return Err(CheckedWrites::overtaken());
            }
            let is_changed = match self.is_keyed(*table) {
                true => self.was_written_since(*table, *through),
                false => self.last_counted_removal(*table) > *through,
            };
            if is_changed && !lock.is_some_and(|id| self.locks.is_held_since(id, *through)) {
                return Err(CheckedWrites::overtaken());
            }
        }
        for step in steps {
            // Nobody has looked at which keys such a `DELETE` takes, so any change of a row may be of one.
            if let Step::DeleteCounted(rows) = step
                && checks(steps).all(|it| it.writes.table != rows.id)
            {
                if rows.through < self.last_counted_removal(rows.id)
                    && self.removals.may_have_deleted(rows, self.is_extended())
                {
                    return Err(conflict(format!("deleted rows from {:?}", rows.name)));
                }
                if self.locks.last_overwrites.get(&rows.id).is_some_and(|&at| rows.through < at) {
                    return Err(conflict(format!("updated rows of {:?}", rows.name)));
                }
            }
        }
        Ok(())
    }

    /// Ends a committed transaction's lock.
    pub(super) fn release(&mut self, at: Snapshot, steps: &[Step]) {
        for CheckedWrites { writes, lock, overwrites, .. } in checks(steps) {
            let locks = Arc::make_mut(&mut self.locks);
            lock.and_then(|id| locks.held.remove(&id));
            locks.note_checked(at, writes);
            if *overwrites && self.definitions.table(writes.table).is_some() {
                locks.last_overwrites.insert(writes.table, at);
            }
        }
    }

    pub(crate) fn follows_checked(
        &self,
        at: Snapshot,
        Commit { shard, zone_map, .. }: &Commit,
    ) -> bool {
        self.locks.follows_checked(at, &WriteSet::during(shard.table, zone_map.times))
            && self.is_keyed(shard.table)
    }

    /// Whether a producer's offset in a keyed table has moved in this very snapshot. The batches of one
    /// snapshot rank by their attempts, so its next rows must wait, or they might lose to earlier ones.
    pub(super) fn follows_in_log(&self, at: Snapshot, table: TableId, producer: &str) -> bool {
        let offset = self.offsets.0.get(&table).and_then(|offsets| offsets.get(producer));
        self.is_extended() && self.is_keyed(table) && offset.is_some_and(|it| it.snapshot == at)
    }

    /// The rows that a batch may replace. Without a key it replaces none.
    fn written_by(&self, Commit { shard, zone_map, .. }: &Commit) -> Option<WriteSet> {
        let may_matter = !self.locks.held.is_empty() && self.is_keyed(shard.table);
        may_matter.then(|| WriteSet::during(shard.table, zone_map.times))
    }

    pub(crate) fn is_keyed(&self, table: TableId) -> bool {
        self.definitions.table(table).is_some_and(|it| it.is_keyed())
    }
}

fn checks(steps: &[Step]) -> impl Iterator<Item = &CheckedWrites> {
    steps.iter().filter_map(|step| if let Step::Checked(it) = step { Some(it) } else { None })
}
