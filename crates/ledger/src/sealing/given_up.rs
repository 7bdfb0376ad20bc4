//! What becomes of the identity of a batch that has been given up.
//!
//! It is free, so that its producer can send the batch again, unless a removal may have touched that
//! batch. The ledger knows of every removal, but the batch's own record may have been lost with its
//! manifest. The identity filter then still tells that there was one, and about when.
//!
//! Nor is it free if the rows count on in a successor, or if an `ALTER TABLE` may give them other values.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{
    Attempt, BatchId, Code, Digest, Entry, Error, Result, Shard, Snapshot, Span, Table, TableId,
    TimeSpan, WriterId, ZoneMap,
};

use super::{Identity, lookup::Sought};
use crate::{
    Clause, IdentitySet, Ledger, Outcome, Parts,
    moved_rows::{MovedRows, Survivors, Trail},
    node::Node,
    storage::{View, Whereabouts},
};

/// What to do with a commit whose identity no batch has that counts.
pub(crate) enum AfterLoss {
    /// Nothing stands in its way.
    New,
    /// The same, and it is the very batch that was given up.
    SentAgain,
    /// The given-up batch had been removed whole, and keeps its identity like any that was.
    Decided(Outcome),
}

/// What is known of how a given-up batch was first saved.
pub struct FirstSaved {
    /// Its snapshot and attempt, or earlier ones if its record is lost too.
    pub position: (Snapshot, Attempt),
    /// That of all its rows, if its record is left.
    pub digest: Option<Digest>,
}

impl FirstSaved {
    /// What the record of any of its parts says.
    pub fn of(entry: &Entry) -> Self {
        Self { position: (entry.snapshot, entry.attempt), digest: Some(entry.batch_digest()) }
    }
}

impl Ledger {
    /// The first batch with this identity that has been given up, wholly or in part, if there may be any.
    pub async fn first_given_up(&self, id: TableId, batch: &BatchId) -> Result<Option<FirstSaved>> {
        let (node, after) = (&self.0, Sought::GivenUpAfter(Snapshot::EMPTY));
        if let Some((_, entry)) = node.seek(after, id, batch).await? {
            return Ok(Some(FirstSaved::of(&entry)));
        }
        // A restored table knows only that it was lost, unless it has other parts of it.
        let is_inherited = node.state(|state| state.was_lost_before_restore(id, batch));
        let earliest = match is_inherited && node.find(id, batch).await?.is_none() {
            true => Some(Snapshot(1)),
            false => node.read_view(node.furthest(), |view| view.earliest_lost(id, batch))?,
        };
        let attempt = Attempt { writer: WriterId(0), serial: 0 };
        Ok(earliest.map(|it| FirstSaved { position: (it, attempt), digest: None }))
    }

    /// The verdict on a batch that a give-up keeps from being saved again, and so needs no copies. It gives
    /// nothing for any other. The attempts must be ones that can never be committed.
    pub async fn verdict_if_barred(
        &self,
        parts: Parts,
        clause: Option<Clause>,
    ) -> Result<Option<Outcome>> {
        let node = &self.0;
        let is_barred = match parts.beside {
            Some(beside) => node.is_rest_barred(&parts, beside).await,
            None => node.after_loss(&parts).await.map(|it| matches!(it, AfterLoss::Decided(_))),
        };
        if !is_barred.or_else(|it| if it.code == Code::Conflict { Ok(true) } else { Err(it) })? {
            return Ok(None);
        }
        let outcome = Box::pin(self.commit_with(parts, clause)).await?;
        Ok(matches!(outcome, Outcome::Duplicate(_) | Outcome::Conflict).then_some(outcome))
    }
}

impl Node {
    /// Fails with `Conflict` if saving the batch might bring removed rows back or change their values, and
    /// nothing can show that it is a duplicate either.
    pub async fn after_loss(self: &Arc<Self>, parts: &Parts) -> Result<AfterLoss> {
        let (table, batch) = (parts.table(), parts.batch());
        if !self.has_losses(table) && !self.is_orphaned(table, batch)? {
            return Ok(AfterLoss::New);
        }
        let lost = match Box::pin(self.identity(table, batch)).await? {
            // It has been saved since it was looked for, as the ledger will find.
            Identity::Counting(_) => return Ok(AfterLoss::New),
            Identity::Retracted(tombstone) => {
                let record = match self.find(table, batch).await? {
                    Some((_, saved)) => Some(saved),
                    None => Box::pin(self.given_up(table, batch)).await?.and_then(|it| it.record),
                };
                let retracted =
                    record.filter(|it| it.attempt == tombstone.attempt || it.part.is_some());
                let verdict =
                    retracted.map(|entry| AfterLoss::Decided(parts.verdict_beside(&entry)));
                return verdict.ok_or_else(|| stays_taken(batch));
            }
            Identity::Truncated(record, _) => Some(Trail::of(&record)),
            Identity::Lost(trail) => Some(trail),
            Identity::Unused | Identity::Expired => None,
        };
        let filled = self.state(|state| state.definitions.table(table)?.spec.declared.last_filled);
        let Some((lost, filled)) = lost.as_ref().zip(filled) else {
            return self.verdict_on_given_up(parts, lost.as_ref(), None).await;
        };
        let successor = batch.successor(filled);
        let counting = Box::pin(self.find_parts(table, &successor)).await?;
        let counting = || counting.iter().map(|(_, entry)| entry);
        if counting().any(|it| it.part.is_none()) || Entry::are_whole(counting()) {
            let is_sent = |it: &Entry| it.batch_digest().is_replayed_by(parts.batch_digest());
            let replayed = lost.record.as_ref().filter(|it| is_sent(it) || counting().any(is_sent));
            let verdict = replayed.map(|it| AfterLoss::Decided(Outcome::Duplicate(it.snapshot)));
            let message = format!("batch {batch} is saved, and its rows count as {successor}");
            return verdict.ok_or_else(|| Error::new(Code::Conflict, message));
        }
        let rewritten = Box::pin(self.given_up(table, &successor)).await?.and_then(|it| it.record);
        self.verdict_on_given_up(parts, Some(lost), rewritten.as_ref()).await
    }

    /// See [`View::after_loss`]. A refusal advises another identity, so it names the rows that would then
    /// count twice. With a key, a row that is sent again only supersedes itself.
    async fn verdict_on_given_up(
        self: &Arc<Self>,
        parts: &Parts,
        lost: Option<&Trail>,
        rewritten: Option<&Entry>,
    ) -> Result<AfterLoss> {
        let (table, batch) = (parts.table(), parts.batch());
        let verdict =
            self.read_view(self.furthest(), |view| view.after_loss(parts, lost, rewritten));
        let is_refused = verdict.as_ref().is_err_and(|it| it.code == Code::Conflict);
        let Some(trail) = lost.filter(|_| is_refused && !self.is_keyed(table)) else {
            return verdict;
        };
        let rest = match Box::pin(MovedRows::new(self, table, trail).survivors()).await? {
            Survivors::None(_) => return verdict,
            Survivors::In(other) => format!(
                "a statement had moved some of its rows to {other}, where they still count; retract \
                 {batch}, which takes those too, and then send its rows under another identity"
            ),
            Survivors::Untraced => {
                "a statement may have moved some of its rows to other batches, where \
                 they still count; send only those that the table lacks under another identity"
                    .into()
            }
        };
        Err(Error::new(
            Code::Conflict,
            format!("batch {batch} was saved and has been given up, but {rest}"),
        ))
    }

    /// Whether an identity that no batch has was that of a sealed one, whose seq a migration could not find.
    /// A younger table keeps identities taken only for the event of a loss.
    fn is_orphaned(&self, table: TableId, batch: &BatchId) -> Result<bool> {
        Ok(self.state(|state| state.keeps_taken(table, batch) && state.may_be_migrated(table))
            && !self.view()?.identities(table).look_up(batch)?.is_empty())
    }
}

impl View {
    /// See [`Node::after_loss`]. The batch has no tombstone that can be found. `rewritten` is the record of
    /// its last successor, which has been given up too.
    fn after_loss(
        &self,
        parts: &Parts,
        lost: Option<&Trail>,
        rewritten: Option<&Entry>,
    ) -> Result<AfterLoss> {
        let (state, table, batch) = (&self.head.state, parts.table(), parts.batch());
        let record = lost.and_then(|it| it.record.as_ref());
        if let Some(lost) =
            record.filter(|it| state.removals.truncation_after(table, it.snapshot).is_some())
        {
            return Ok(AfterLoss::Decided(parts.verdict_beside(lost)));
        }
        let may_be_removed = match record {
            Some(lost) if lost.part.is_some() => {
                // Only the very same rows tell what the other parts have spanned.
                let is_replay = lost.batch_digest().is_replayed_by(parts.batch_digest());
                let rows = if is_replay { parts.zone_map() } else { ZoneMap::EVERYTHING };
                self.may_be_removed(table, lost.snapshot, &rows)
                    || self.may_have_outlived_retraction(table, Span::only(lost.snapshot))
            }
            Some(lost) => self.may_be_removed(table, lost.snapshot, &lost.zone_map),
            None => {
                let hits = self.identities(table).look_up(batch)?;
                hits.into_iter().any(|hit| self.may_hide_a_removal(table, hit))
                    || state.was_lost_before_restore(table, batch)
                        && self.may_be_removed(table, Snapshot(1), &parts.zone_map())
            }
        };
        if may_be_removed || state.keeps_taken(table, batch) {
            return Err(stays_taken(batch));
        } else if lost.is_some_and(|lost| self.may_get_other_values(parts, lost, rewritten)) {
            let message = format!(
                "batch {batch} was saved and has been given up, but the table's columns have changed \
                 since; send its rows under another identity, with the values that they should have now"
            );
            return Err(Error::new(Code::Conflict, message));
        }
        let is_same = record.is_some_and(|lost| lost.batch_digest() == parts.batch_digest());
        Ok(if is_same { AfterLoss::SentAgain } else { AfterLoss::New })
    }

    /// Whether a given-up batch's bytes may mean something else by now, and no digest shows that they do not.
    fn may_get_other_values(&self, parts: &Parts, lost: &Trail, rewritten: Option<&Entry>) -> bool {
        let Some(table) = self.head.state.definitions.table(parts.table()) else { return false };
        let has_passed_a_name = |since| {
            table.history.has_renamed_since(since)
                && table.spec.shown().iter().any(|(_, it)| table.had_other_column(&it.name, since))
        };
        let may_have_new_defaults = |since| {
            !table.spec.declared.former_defaults.is_empty() && since < table.history.last_altered()
        };
        let is_sent = |it: &Entry| it.batch_digest().is_replayed_by(parts.batch_digest());
        let saved_at = lost.snapshot;
        if table.was_rewritten_since(saved_at) {
            return lost.record.is_none() || !rewritten.is_some_and(is_sent);
        }
        let Some(record) = &lost.record else {
            // It may have been saved under the names of any later time.
            let later =
                table.history.alterations.iter().map(|it| it.snapshot).filter(|&it| saved_at < it);
            return may_have_new_defaults(saved_at)
                || later.chain([saved_at]).any(has_passed_a_name);
        };
        !is_sent(record) && (may_have_new_defaults(saved_at) || has_passed_a_name(saved_at))
    }

    /// Fails if a removal may have taken some of the given-up rows of a batch with this snapshot.
    pub(super) fn require_untouched(&self, parts: &Parts, saved_at: Snapshot) -> Result<()> {
        let (table, batch) = (parts.table(), parts.batch());
        match self.head.state.keeps_taken(table, batch)
            || self.may_be_removed(table, saved_at, &parts.zone_map())
        {
            true => Err(stays_taken(batch)),
            false => Ok(()),
        }
    }

    /// See [`crate::Ledger::identities_kept_taken`].
    pub(crate) fn identities_kept_taken(&self, id: TableId) -> Result<IdentitySet> {
        let state = &self.head.state;
        let mut kept =
            state.kept_taken.get(&id).map(|it| IdentitySet::clone(it)).unwrap_or_default();
        let Some(table) = state.definitions.table(id) else { return Ok(kept) };
        // What was lost before this table was restored is older than any of its removals.
        if self.may_be_removed(id, Snapshot(1), &ZoneMap::EVERYTHING) {
            kept.insert_lost();
        }
        if table.lost_batches().next().is_some() {
            self.add_given_up(table, &mut kept)?;
        }
        Ok(kept)
    }

    /// Notes a table's given-up batches as lost, and adds those whose identities stay taken.
    fn add_given_up(&self, table: &Table, kept: &mut IdentitySet) -> Result<()> {
        let (state, id) = (&self.head.state, table.id);
        let mut lost = IdentitySet::default();
        // A restored table cannot tell which batches came after one of which it has no part.
        let last_batch = state.shards.in_table(id).map(|status| status.changed).max();
        let may_be_corrected = |saved_at| table.is_keyed() && Some(saved_at) < last_batch;
        // A sealed record moves to the filter, so in this order it cannot be missed.
        for partition in BTreeSet::from_iter(table.lost_batches().map(|loss| loss.partition)) {
            let (shard, all) =
                (Shard { table: id, partition }, Span::through(self.head.snapshot()));
            for record in self.records(shard, all) {
                let entry = record?.entry;
                let is_lost = !table.watermark_of(entry.snapshot).is_above(entry.zone_map.times)
                    && !state.counts(shard, &entry);
                let may_be_removed = || {
                    self.may_be_removed(id, entry.snapshot, &entry.zone_map)
                        || entry.part.is_some()
                            && self.may_have_outlived_retraction(id, Span::only(entry.snapshot))
                };
                let counts =
                    |partition, it: &Entry| state.counts(Shard { table: id, partition }, it);
                if !is_lost {
                    continue;
                }
                lost.insert(&entry.batch);
                if may_be_removed()
                    || may_be_corrected(entry.snapshot)
                        && self.find(id, &entry.batch, counts)?.is_none()
                {
                    kept.insert(&entry.batch);
                }
            }
            for record in self.live_tombstones(shard, all) {
                let tombstone = record?.entry;
                if table.has_lost(partition, tombstone.position()) {
                    kept.insert(&tombstone.batch);
                }
            }
        }
        self.identities(id).copy_to(kept, |it| {
            self.may_hide_a_removal(id, it)
                || may_be_corrected(Snapshot(it.span.after.0 + 1)) && self.may_be_lost(id, it)
        })?;
        self.identities(id).copy_to(&mut lost, |it| self.may_be_lost(id, it))?;
        kept.include_as_lost(&lost);
        Ok(())
    }

    /// Whether a `TRUNCATE` or a `DELETE` may have taken rows of a batch with this snapshot.
    fn may_be_removed(&self, table: TableId, batch: Snapshot, zone_map: &ZoneMap) -> bool {
        let state = &self.head.state;
        state.removals.truncation_after(table, batch).is_some()
            || state.removals.of(table).is_some_and(|it| it.may_have_matched(batch, zone_map))
    }

    /// Whether a given-up part from within a span may belong to a retracted batch. Only the parts that still
    /// count get a tombstone, which expires with their rows. Its gap stays.
    fn may_have_outlived_retraction(&self, id: TableId, saved: Span) -> bool {
        let state = &self.head.state;
        let keyed = state.definitions.table(id).filter(|table| table.is_keyed());
        keyed.zip(state.removals.gaps.get(&id)).is_some_and(|(table, gaps)| {
            let oldest = |times: TimeSpan| TimeSpan { last: times.first, ..times };
            gaps.of_batch_in(saved)
                .any(|gap| table.highest_watermark().is_above(gap.rows.times.map(oldest)))
        })
    }

    /// Whether a loss may have taken a sealed record from some place, of a batch
    /// whose rows may have been removed.
    fn may_hide_a_removal(&self, id: TableId, place: Whereabouts) -> bool {
        self.may_be_lost(id, place)
            && (self.may_be_removed(id, Snapshot(place.span.after.0 + 1), &ZoneMap::EVERYTHING)
                || self.may_have_outlived_retraction(id, place.span))
    }

    fn may_be_lost(&self, id: TableId, Whereabouts { partition, span }: Whereabouts) -> bool {
        let losses = self
            .head
            .state
            .definitions
            .table(id)
            .into_iter()
            .flat_map(|table| table.lost_batches());
        let mut losses = losses.filter(|loss| partition.is_none_or(|it| it == loss.partition));

        losses.any(|loss| loss.touches(span))
    }
}

fn stays_taken(batch: &BatchId) -> Error {
    let message = format!(
        "batch {batch} was saved and has been given up, but its identity stays taken, since some of \
         its rows may have been removed or corrected; send the rows that should count under another identity"
    );
    Error::new(Code::Conflict, message)
}
