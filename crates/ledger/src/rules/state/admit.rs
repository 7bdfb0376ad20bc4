//! Whether some copies may count. A producer's batch and a transaction's are judged by this one function.
//!
//! It asks about the rows and their copies. Whether the batch's identity is taken, and whether it must wait
//! for a lock, are settled apart from it.

use tallyfold_model::{Error, Snapshot, Table, TimeSpan};

use super::State;
use crate::rules::{
    commit::{Commit, Parts, Premises},
    refusals::too_old,
};

/// Who asks that a batch count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sender {
    /// It has read the rows against the table as that is now, or else must read them again.
    Producer,
    /// Its steps vouch for the table's declaration, and may have changed that since the rows were staged.
    Transaction,
}

/// What [`State::admit`] makes of a batch.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Admitted,
    /// Its rows have all expired one by one, so its transaction goes on without it.
    Void,
    /// The table's retention keeps it out.
    Expired(Error),
    /// Its attempt was given up for dead, and its copies may be gone.
    Fenced,
    /// One of its [`Premises`] has changed, or it has rows that its sender must leave out.
    Stale,
    /// It has a route although its table has no key, or the other way round.
    Unrouted,
    /// A shard may have given up the key of one of its rows.
    Misrouted,
}

impl State {
    /// The verdict on a batch that is to count from the snapshot `at`.
    pub(crate) fn admit(
        &self,
        at: Snapshot,
        table: &Table,
        parts: &Parts,
        sender: Sender,
    ) -> Verdict {
        let times = parts.iter().filter_map(|it| it.zone_map.times).reduce(TimeSpan::hull);
        let by_age = match sender {
            Sender::Producer if table.limit.is_above(times) => {
                Some(Verdict::Expired(too_old(table)))
            }
            Sender::Producer => self.require_unexpired(table, parts).err().map(Verdict::Expired),
            Sender::Transaction => self.outlived(at, table, times),
        };
        by_age
            .or_else(|| parts.iter().find_map(|commit| self.flaw_of(table, commit, sender)))
            .unwrap_or(Verdict::Admitted)
    }

    /// What retention makes of a transaction's rows, which nobody can cut or send again.
    fn outlived(&self, at: Snapshot, table: &Table, times: Option<TimeSpan>) -> Option<Verdict> {
        let (TimeSpan { first, last }, watermark) = (times?, table.watermark_of(at));
        let limit = table.limit.max(watermark);
        // A row that never counts would be missing from the views that outlive their rows. And the floor
        // that this snapshot leaves would hide rows that the new retention keeps.
        let misses_rows = table.spec.expires_by_row()
            && (first < watermark.0 || last < table.limit.0)
            && (self.has_state_tables(table.id) || table.watermark < watermark);
        // Rows are staged before a retention that their own transaction declares has a limit.
        let is_below_new_limit = self.is_extended()
            && table.is_keyed()
            && (table.history.last_altered() == at || !table.was_visible_at(at.previous()))
            && first < table.limit.0;
        let is_too_old = limit.is_above(times);
        if misses_rows || is_below_new_limit || is_too_old && !table.is_keyed() {
            return Some(Verdict::Expired(too_old(&Table { limit, ..table.clone() })));
        }
        is_too_old.then_some(Verdict::Void)
    }

    /// Why the copies of one part cannot count.
    fn flaw_of(&self, table: &Table, commit: &Commit, sender: Sender) -> Option<Verdict> {
        let times = commit.zone_map.times;
        let partition = self.membership.layout.partitions.get(&commit.shard.partition);
        let premises = partition.map(|partition| match sender {
            Sender::Producer => Premises::of_batch(partition, table, times),
            Sender::Transaction => Premises::of_staged(partition),
        });
        // A producer must leave those rows out, so that its reply can say how many they are.
        let has_expired_rows = sender == Sender::Producer
            && table.is_keyed()
            && times.is_some_and(|times| times.first < table.limit.0);
        if !self.fences.admits(commit.attempt) {
            Some(Verdict::Fenced)
        } else if premises.map(Premises::epoch) != Some(commit.epoch) || has_expired_rows {
            Some(Verdict::Stale)
        } else if table.is_keyed() != commit.route.is_some() {
            Some(Verdict::Unrouted)
        } else {
            self.ownership.is_misrouted(commit).then_some(Verdict::Misrouted)
        }
    }
}
