//! How a transaction commits writes that rest on rows which it has read.
//!
//! The ledger sees no rows. So the gateway checks that those rows are unchanged through some snapshot, and
//! the ledger sees to the moment between that and the commit: either the table has had no write at all, or
//! the gateway has held a *lock* since before its check. A lock keeps others from the same times and key
//! buckets for one commit, or one quick statement, and never while a client thinks.
//!
//! Those who want the same rows get their locks in the order in which they first asked.
//!
//! No promise rests on how long a lock is held. Anyone may break one, and its holder then checks again.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfold_model::{Code, Error, Reason, Snapshot, TableId, TimeSpan};

/// Every batch's commit looks through them all.
const MOST_LOCKS: usize = 256;
/// Clients must leave half of the locks, and half of the queue, to the commits.
pub const MOST_ADVISORY_LOCKS: usize = MOST_LOCKS / 2;
const ADVISORY: TableId = TableId(u32::MAX);

/// The rows of one table that a write may concern.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSet {
    /// The table.
    pub table: TableId,
    /// They lie within these times. Only [`TimeSpan::ALL`] takes in rows without a time.
    pub times: TimeSpan,
    /// Sixteen bits of the hash of each one's key, or of the whole row if there is no key, unless they are unknown.
    pub buckets: Option<BTreeSet<u16>>,
}

/// A gateway's word that the rows on which its transaction's writes to a table rest are unchanged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckedWrites {
    /// The writes.
    pub writes: WriteSet,
    /// The snapshot through which it has checked.
    pub through: Snapshot,
    /// The lock that it had taken by then, if any.
    pub lock: Option<u64>,
    /// Whether it gives keys new rows in place of their old ones.
    pub overwrites: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Locks {
    /// By their holders' random numbers, each with the snapshot at which it was granted.
    pub held: BTreeMap<u64, (Snapshot, Vec<WriteSet>)>,
    /// The requests that have been turned away and will come again, oldest first.
    pub waiting: Vec<(u64, Vec<WriteSet>)>,
    /// When a batch of each table was last turned away, or from version 13 on any other write.
    pub last_refusals: BTreeMap<TableId, Snapshot>,
    /// When a transaction last [overwrote](CheckedWrites::overwrites) rows of each table.
    pub last_overwrites: BTreeMap<TableId, Snapshot>,
    /// The last snapshot with checked writes, and their tables and times.
    last_checked: (Snapshot, Vec<WriteSet>),
}

impl WriteSet {
    /// What `pg_advisory_xact_lock` takes: one moment of a table that does not exist.
    pub fn advisory(key: i64) -> Self {
        Self::during(ADVISORY, Some(TimeSpan { first: key, last: key }))
    }

    /// Whether a lock is advisory. Its client holds it, so it lasts for as long as that client's transaction.
    pub(crate) fn is_advisory(sets: &[Self]) -> bool {
        sets.iter().any(|it| it.table == ADVISORY)
    }

    /// Any rows at some times.
    pub fn during(table: TableId, times: Option<TimeSpan>) -> Self {
        Self { table, times: times.unwrap_or(TimeSpan::ALL), buckets: None }
    }

    pub(crate) fn contains(&self, other: &Self) -> bool {
        let has_all =
            |ours: &BTreeSet<u16>| other.buckets.as_ref().is_some_and(|it| it.is_subset(ours));
        self.table == other.table
            && self.times.hull(other.times) == self.times
            && self.buckets.as_ref().is_none_or(has_all)
    }

    fn meets(&self, other: &Self) -> bool {
        let both = self.buckets.as_ref().zip(other.buckets.as_ref());
        self.table == other.table
            && self.times.overlaps(other.times)
            && both.is_none_or(|(ours, theirs)| !ours.is_disjoint(theirs))
    }
}

impl CheckedWrites {
    /// The ledger's refusal if others have written since the check. The gateway then takes a lock.
    pub fn overtaken() -> Error {
        Error::new(Code::SerializationFailure, "others keep writing to the same rows")
            .because(Reason::RivalWrites)
    }
}

impl Locks {
    /// Whether any lock but `own` keeps a write waiting.
    pub fn exclude(&self, write: &WriteSet, own: Option<u64>) -> bool {
        self.held
            .iter()
            .any(|(&id, (_, sets))| Some(id) != own && sets.iter().any(|it| it.meets(write)))
    }

    /// Whether a request must wait for a lock that is held, or for an earlier request.
    pub fn hold_up(&self, id: u64, writes: &[WriteSet]) -> bool {
        let earlier = self.waiting.iter().take_while(|(other, _)| *other != id);
        let mut wanted = earlier.flat_map(|(_, sets)| sets);
        self.held.len() >= MOST_LOCKS
            || writes.iter().any(|it| self.exclude(it, Some(id)))
            || wanted.any(|theirs| writes.iter().any(|it| it.meets(theirs)))
    }

    /// Gives a lock for all of some writes or for none, so holders never wait for each other. A request
    /// that is turned away keeps its place until it is granted or [ended](Self::end).
    pub(super) fn take(&mut self, at: Snapshot, id: u64, writes: Vec<WriteSet>) -> bool {
        if self.held.contains_key(&id) {
            return true;
        }
        let is_free = !self.hold_up(id, &writes);
        if is_free {
            self.end(id);
            self.held.insert(id, (at, writes));
        } else if self.may_queue(id) {
            self.waiting.push((id, writes));
        }
        is_free
    }

    /// Whether there is space for one more advisory lock.
    pub fn may_grant_advisory(&self) -> bool {
        let held = self.held.values().filter(|(_, sets)| WriteSet::is_advisory(sets));
        held.count() < MOST_ADVISORY_LOCKS
    }

    /// The same for a request in the queue. One that finds no space waits outside it.
    pub fn may_queue_advisory(&self, id: u64) -> bool {
        self.waiting.len() < MOST_ADVISORY_LOCKS && self.may_queue(id)
    }

    /// The advisory locks, and the requests for such.
    pub fn advisory(&self) -> impl Iterator<Item = u64> {
        let held = self.held.iter().map(|(id, (_, sets))| (id, sets));
        let all = held.chain(self.waiting.iter().map(|(id, sets)| (id, sets)));
        all.filter(|(_, sets)| WriteSet::is_advisory(sets)).map(|(&id, _)| id)
    }

    /// Whether a request has no place in the queue yet, and could get one.
    pub fn may_queue(&self, id: u64) -> bool {
        self.waiting.len() < MOST_LOCKS && self.waiting.iter().all(|(other, _)| *other != id)
    }

    /// Whether a lock has been held without a break since a snapshot. One that was broken may have been
    /// granted again, to a request that was sent twice.
    pub(super) fn is_held_since(&self, id: u64, snapshot: Snapshot) -> bool {
        self.held.get(&id).is_some_and(|(granted, _)| *granted <= snapshot)
    }

    /// Ends a lock, or the request for it.
    pub(super) fn end(&mut self, id: u64) {
        self.held.remove(&id);
        self.waiting.retain(|(other, _)| *other != id);
    }

    /// Says whether the lock is held under its new number.
    pub(super) fn renew(&mut self, old: u64, new: u64) -> bool {
        if let Some(writes) = self.held.remove(&old) {
            self.held.insert(new, writes);
        }
        self.held.contains_key(&new)
    }

    pub(super) fn note_checked(&mut self, at: Snapshot, writes: &WriteSet) {
        if self.last_checked.0 != at {
            self.last_checked = (at, Vec::new());
        }
        self.last_checked.1.push(WriteSet::during(writes.table, Some(writes.times)));
    }

    /// Whether a write may concern rows that a transaction has written in the same snapshot. Batches of one
    /// snapshot are in the order of their attempts, so it might then lose to a statement that had not seen it.
    pub(super) fn follows_checked(&self, at: Snapshot, write: &WriteSet) -> bool {
        self.last_checked.0 == at && self.last_checked.1.iter().any(|it| it.meets(write))
    }

    pub(super) fn forget(&mut self, table: TableId) {
        self.last_refusals.remove(&table);
        self.last_overwrites.remove(&table);
    }

    /// Breaks the locks that a write has not waited for.
    pub(super) fn break_for(&mut self, write: &WriteSet) {
        self.held.retain(|_, (_, sets)| !sets.iter().any(|it| it.meets(write)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rivals_get_a_lock_in_the_order_of_asking_and_others_pass_them() {
        let all_of = |table| vec![WriteSet::during(TableId(table), None)];
        let mut locks = Locks::default();
        assert_eq!(
            [1, 2, 3, 1].map(|id| locks.take(Snapshot(1), id, all_of(1))),
            [true, false, false, true]
        );
        assert!(locks.take(Snapshot(1), 4, all_of(2)));
        locks.end(1);
        assert_eq!(
            [5, 3, 2].map(|id| locks.take(Snapshot(1), id, all_of(1))),
            [false, false, true]
        );
        [2, 3].into_iter().for_each(|id| locks.end(id));
        assert!(locks.take(Snapshot(1), 5, all_of(1)) && locks.waiting.is_empty());
    }

    #[test]
    fn a_late_copy_of_a_request_does_not_mend_a_broken_lock() {
        let (mut locks, writes) = (Locks::default(), vec![WriteSet::during(TableId(1), None)]);
        assert!([1, 3].into_iter().all(|at| locks.take(Snapshot(at), 7, writes.clone())));
        assert!(locks.is_held_since(7, Snapshot(2)));
        locks.break_for(&writes[0]);
        assert!(locks.take(Snapshot(5), 7, writes) && !locks.is_held_since(7, Snapshot(2)));
    }
}
