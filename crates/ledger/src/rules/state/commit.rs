//! Whether a batch counts.

use std::sync::Arc;

use tallyfold_model::{
    BatchId, Code, Entry, Error, Reason, Result, Shard, Snapshot, Span, Table, TableId,
};

use super::{
    State,
    admit::{Sender, Verdict},
};
use crate::rules::{
    command::Done,
    commit::{Commit, Outcome, Parts},
    future_rows::FutureRows,
    homes::{HomeRequest, Placed},
    records::{Record, Records},
    refusals::dropped,
};

impl State {
    /// The sender answers for the batches through `checked`, and the records for all later ones.
    pub(super) fn commit(
        &mut self,
        at: Snapshot,
        parts: Parts,
        checked: Snapshot,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        let id = parts.table();
        let Some(table) = self.definitions.table(id).filter(|it| it.is_visible()).cloned() else {
            return Ok(Err(dropped(id)));
        };
        // Identity comes first: a retry must hear that it was saved, even if it is fenced by now.
        let is_rival = |entry: &Entry| parts.beside < Some(entry.snapshot);
        if let Some(saved) = self.find_open_where(id, parts.batch(), is_rival, records)? {
            return Ok(Ok(Done::Commit(parts.verdict_beside(&saved))));
        }
        if checked < self.seals.horizon(id).max(self.last_loss(id))
            || self.is_removed_beside(&parts, records)?
        {
            return Ok(Ok(Done::CheckAgain));
        }
        let refused = |outcome| Ok(Ok(Done::Commit(outcome)));
        match self.admit(at, &table, &parts, Sender::Producer) {
            Verdict::Admitted => {}
            // An error in the ledger's answer would lose its reason.
            Verdict::Expired(refusal) if refusal.is(Reason::MayRepeatExpired) => {
                return refused(Outcome::MayRepeatExpired(refusal.code));
            }
            Verdict::Expired(refusal) => return Ok(Err(refusal)),
            Verdict::Fenced => return refused(Outcome::Fenced),
            Verdict::Void | Verdict::Stale | Verdict::Unrouted => return refused(Outcome::Stale),
            Verdict::Misrouted => return refused(Outcome::Misrouted(at)),
        }
        if parts.iter().any(|commit| self.turns_away(at, commit)) {
            return Ok(Ok(Done::CheckAgain));
        }
        self.count_for_home(&parts);
        for commit in std::iter::once(parts.first).chain(parts.others) {
            records.add(commit.shard, self.count_batch(at, &table, commit));
        }
        Ok(Ok(Done::Commit(Outcome::Saved(at))))
    }

    /// Whether some parts are to join a batch that has been retracted or truncated.
    fn is_removed_beside(&self, parts: &Parts, records: &impl Records) -> Result<bool> {
        let Some(beside) = parts.beside else { return Ok(false) };
        Ok(beside < self.removals.last_truncation(parts.table())
            || self.is_retracted(parts.table(), parts.batch(), records)?)
    }

    /// Commits a batch only if its producer is at the offset `from`, and moves that to the batch's seq.
    pub(super) fn commit_from_offset(
        &mut self,
        at: Snapshot,
        parts: Parts,
        checked: Snapshot,
        from: u64,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        let table = parts.table();
        let batch = parts.batch().clone();
        if batch.seq <= from {
            let rule = "a batch's seq is the offset after it, and so must be above from_offset";
            return Ok(Err(Error::new(Code::BadRequest, rule)));
        }
        if self.follows_in_log(at, table, &batch.producer) {
            return Ok(Ok(Done::CheckAgain));
        }
        match self.offsets.offset_to_move(table, &batch.producer, &self.definitions.catalog) {
            Ok(actual) if actual == from => {}
            Ok(actual) => return Ok(Ok(Done::WrongOffset { from, actual })),
            Err(error) => return Ok(Err(error)),
        }
        let done = self.commit(at, parts, checked, records)?;
        if done == Ok(Done::Commit(Outcome::Saved(at))) {
            self.offsets.set_offset(at, table, batch.producer, batch.seq);
        }
        Ok(done)
    }

    pub(super) fn count_for_home(&mut self, parts: &Parts) {
        if let Some(homes) = self.homes.get_mut(&parts.table()) {
            homes.count_parts((&self.membership.layout, &self.membership.version), parts);
        }
    }

    /// Adds a batch that has been accepted to the tallies of its shard, and gives its record.
    pub(super) fn count_batch(&mut self, at: Snapshot, table: &Table, commit: Commit) -> Record {
        self.ownership.count(&commit);
        let part = commit.part().cloned();
        self.break_locks(&commit);
        self.note_identity(table, &commit);
        let Commit { shard, batch, attempt, digest, rows, zone_map, .. } = commit;
        let clock = self.time.clock.as_ref().filter(|_| table.spec.retention.is_some());
        if let Some((times, now)) = zone_map.times.zip(clock.map(|it| it.latest_micros()))
            && FutureRows::are_among(times, now)
        {
            let known = Arc::make_mut(self.future_rows.entry(table.id).or_default());
            known.note(&batch.producer, shard.partition, times, now);
        }
        self.note_times(at, table, zone_map.times);
        let status = self.shards.of_mut(shard);
        // An earlier view shares it, and it may list a thousand values.
        if !status.zone_map.contains(&zone_map) {
            Arc::make_mut(&mut status.zone_map).include(&zone_map);
        }
        status.key_spans.add(Span { after: at.previous(), through: at }, &zone_map.keys);
        if let Some(times) = zone_map.times {
            Arc::make_mut(&mut status.histogram).add(times, rows);
        }
        status.count(
            table,
            Entry { batch, snapshot: at, attempt, digest, rows, zone_map, part }.without_keys(),
        )
    }

    /// The record with this identity that counts and is not sealed. Replicas sweep sealed records at
    /// different times, so none may go by those that it still has.
    pub(super) fn find_open(
        &self,
        table: TableId,
        batch: &BatchId,
        records: &impl Records,
    ) -> Result<Option<Entry>> {
        self.find_open_where(table, batch, |_| true, records)
    }

    /// The same among the parts that pass a test.
    pub(super) fn find_open_where(
        &self,
        table: TableId,
        batch: &BatchId,
        passes: impl Fn(&Entry) -> bool,
        records: &impl Records,
    ) -> Result<Option<Entry>> {
        records.find(table, batch, |partition, entry| {
            let shard = Shard { table, partition };
            self.seals.of(shard).sealed < entry.snapshot
                && self.counts(shard, entry)
                && passes(entry)
        })
    }

    /// Whether the batch that a record is about has neither expired nor been given up.
    pub fn counts(&self, shard: Shard, entry: &Entry) -> bool {
        self.definitions
            .table(shard.table)
            .is_some_and(|table| table.counts(shard.partition, entry))
    }

    /// As much as a sender need claim to have checked, if it has looked an identity up in this state.
    /// It seldom changes, so that it costs next to nothing on the wire.
    pub fn enough_checked(&self, table: TableId) -> Snapshot {
        self.seals.next_horizon(table).max(self.last_loss(table))
    }

    pub(super) fn claim_home(
        &mut self,
        table: TableId,
        request: HomeRequest,
    ) -> Result<Option<Placed>> {
        self.definitions.catalog.tables.get(&table).ok_or_else(|| dropped(table))?;
        Ok(self.homes.entry(table).or_default().claim(&self.membership.layout, request))
    }
}
