//! Hands each command of the log to its rule.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_model::{Code, Error, Result, Snapshot, TableId, Version};

use super::State;
use crate::rules::{
    claims::KeyChange,
    command::{Change, Command, Done},
    commit::Clause,
    membership::{Membership, MembershipChange},
    records::Records,
    refusals::dropped,
    stamps::Stamp,
    versions::ClusterVersion,
};

impl State {
    /// Carries out the commands of the log entry `at`, and gives their answers in the same order.
    ///
    /// None of them has been answered, so they may take effect in any order. Truncations go first,
    /// since they fail after a batch of their own entry, which a busy table would always have.
    pub fn apply_entry(
        &mut self,
        at: Snapshot,
        commands: Vec<Command>,
        records: &mut impl Records,
    ) -> Result<Vec<Result<Done>>> {
        let mut commands = Vec::from_iter(commands.into_iter().map(Command::spelt_out));
        if let Some(last) = commands.iter().position(|command| command.ends_entry(&self.tokens)) {
            commands.truncate(last + 1);
        }
        let last_change = self.extension.idleness.since;
        let wall_micros = commands.iter().find_map(|command| match *command {
            Command::Stamp(micros) => Some(micros),
            _ => None,
        });
        let mut commands = Vec::from_iter(commands.into_iter().enumerate());
        // What the leader has put at the head of the entry stays there.
        let first = commands.iter().position(|(_, command)| command.may_add_batches());
        if let Some(first) = first {
            commands[first..].sort_by_cached_key(|(_, command)| !command.truncates());
        }
        let apply = |(nth, command)| Ok((nth, self.apply(at, command, records)?));
        let answers: BTreeMap<_, _> = commands.into_iter().map(apply).collect::<Result<_>>()?;
        if self.extension.idleness.since == at && self.membership.version.has(Version::V13) {
            self.extension.stamps.add(last_change, Stamp { snapshot: at, wall_micros }, records);
        }
        Ok(answers.into_values().collect())
    }

    /// Carries out one command of the log entry `at`. The inner result is the command's answer, the
    /// same on every replica; the outer fails only if `records` cannot be read.
    pub fn apply(
        &mut self,
        at: Snapshot,
        command: Command,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        match (&command, self.timeline_ids.check()) {
            (Command::Appeal(_), _) => {}
            (_, Err(stopped)) => return Ok(Err(stopped)),
            (Command::TimelineId(timeline_id), Ok(())) => {
                self.timeline_ids.extend(at, Some(*timeline_id))
            }
            (_, Ok(())) => self.timeline_ids.extend(at, None),
        }
        if !command.is_idle() {
            self.note_change(at);
        }
        match command {
            Command::Tagged(_) | Command::CompactCommit(..) => {
                return self.apply(at, command.spelt_out(), records);
            }
            Command::TimelineId(_) | Command::UnlessRevokedSince(_) | Command::Stamp(_) => {}
            Command::Appeal(appeal) => {
                let was_stopped = self.timeline_ids.check().is_err();
                self.timeline_ids.hear(at, appeal);
                if was_stopped && self.timeline_ids.check().is_ok() {
                    self.give_up_forgotten(at);
                }
            }
            Command::CheckedCommit { parts, checked } => {
                return self.commit(at, parts, checked, records);
            }
            Command::CommitWith { parts, checked, clause: Clause::FromOffset(from) } => {
                return self.commit_from_offset(at, parts, checked, from, records);
            }
            Command::CommitWith { clause: Clause::Replaces(_), .. } => {
                return Ok(Err(Error::new(Code::Internal, "the replaced batch was not looked up")));
            }
            Command::Advance(advance) => {
                let advanced = self.offsets.advance(at, advance, &self.definitions.catalog);
                return Ok(advanced.map(|()| Done::Changed(at)));
            }
            Command::Retract(retractions) => return self.retract(at, retractions, records),
            Command::Replace { parts, checked, retractions } => {
                return self.replace(at, (parts, checked), retractions, records);
            }
            Command::Erase(table, step) => self.erase(at, table, step),
            Command::NarrowKeys(remaining) => self.narrow_keys(at, remaining),
            Command::WidenKeys(shard) => self.widen_keys(at, shard),
            Command::Keys(id, change) => {
                let Some(table) = self.definitions.table(id) else { return Ok(Err(dropped(id))) };
                // The log has the fingerprints of the erased keys, up to this very command.
                if matches!(change, KeyChange::Vacate { .. }) && self.ownership.holds_up_erasure(id)
                {
                    self.removals.of_mut(at, id).log_erasing = Some(at);
                }
                let status = |of| self.shards.in_table(id).find(|it| it.partition == of);
                if !change.is_void(|partition| Some(status(partition)?.changed)) {
                    self.ownership.apply(at, table, change, records.directory())?;
                }
            }
            Command::Lock(id, writes) => {
                if !Arc::make_mut(&mut self.locks).take(at, id, writes) {
                    return Ok(Ok(Done::CheckAgain));
                }
            }
            Command::Unlock(id) => Arc::make_mut(&mut self.locks).end(id),
            Command::Close(closing) => {
                if self.seals.close(at, &closing, &self.definitions) {
                    records.close(closing);
                }
            }
            Command::KeepTaken(table, identities) => self.keep_taken(table, &identities),
            Command::Reseal(resealing) => {
                if self.seals.may_reseal(&resealing, &self.definitions) {
                    records.reseal(resealing)?;
                }
            }
            Command::Seal(shard, through) => {
                if self.seals.seal(shard, through) {
                    self.last_discard = at;
                }
            }
            Command::Once { nonce, basis, change } => {
                return self.once(at, nonce, basis, change, records);
            }
            Command::Claim(table, request) => {
                return Ok(self.claim_home(table, request).map(Done::Home));
            }
            Command::FenceAround(attempt, spared) => {
                Arc::make_mut(&mut self.fences).raise(at, attempt, spared)
            }
            Command::FenceWriter(writer) => {
                Arc::make_mut(&mut self.fences).close(at, |open, _| open == writer);
            }
            Command::Expire(table, now) if self.must_fold(table, now) => {}
            Command::Expire(table, now) => self.expire(at, table, now),
            Command::ExpireFolded(expiry) => return Ok(self.expire_folded(at, expiry, records)),
            Command::RenewLock(old, new) => {
                if !Arc::make_mut(&mut self.locks).renew(old, new) {
                    return Ok(Ok(Done::CheckAgain));
                }
            }
            Command::SplitWithLosses(split, losses) => {
                self.split(at, split, losses, BTreeMap::new())
            }
            Command::SplitWithRemoved { split, losses, removed } => {
                self.split(at, split, losses, removed)
            }
            Command::Purge(table, now) => self.purge(at, table, now),
            Command::Anchor(anchor) => {
                let layout = &self.membership.layout;
                self.time.anchor(at, anchor, layout, &self.shards, &mut self.definitions);
            }
            Command::Note(moment) if self.is_extended() => {
                self.extension.idleness.note(moment, records)
            }
            Command::Note(moment) => records.note(moment.wall_micros, Some(moment.into())),
            Command::Promote(node) => self.membership.promote(at, node),
            Command::Found(layout, version) => {
                self.membership.version = ClusterVersion::at(version);
                self.membership.found(at, Arc::unwrap_or_clone(layout));
            }
        }
        Ok(Ok(Done::Changed(at)))
    }

    fn once(
        &mut self,
        at: Snapshot,
        nonce: u64,
        basis: Snapshot,
        change: Change,
        records: &mut impl Records,
    ) -> Result<Result<Done>> {
        if let Some(answer) = self.answers.recall(nonce, basis) {
            return Ok(answer);
        }
        let is_admitted = match &change {
            Change::Transact { staged, .. } => {
                // The horizon only rises, so a repetition gets this answer too.
                if self.has_sealed_since(staged, basis) {
                    return Ok(Ok(Done::CheckAgain));
                }
                self.check_identities(staged, records)?
            }
            Change::CheckedGiveUp { table, losses, checked, .. } => {
                self.check_tombstones(*table, losses, *checked, records)?
            }
            _ => Ok(()),
        };
        let result = is_admitted.and_then(|()| self.change(at, change, records));
        self.answers.remember(at, nonce, result.clone());
        Ok(result)
    }

    fn change(&mut self, at: Snapshot, change: Change, records: &mut impl Records) -> Result<Done> {
        match change {
            Change::Token(change) => self.tokens.apply(at, change)?,
            // It may be from a request that was given up, or from the node's last incarnation.
            Change::ReplaceWriter { node, seen } if self.fences.writer_of(node) > seen => {
                return Ok(Done::CheckAgain);
            }
            Change::ReplaceWriter { node, .. } => {
                return Ok(Done::Writer(Arc::make_mut(&mut self.fences).open(at, node)));
            }
            Change::Membership(change @ MembershipChange::Remove(node)) => {
                self.membership.apply(at, change)?;
                Arc::make_mut(&mut self.fences).close(at, |_, owner| owner == node);
            }
            Change::Membership(change @ MembershipChange::SetSpace { partition, .. }) => {
                self.membership.apply(at, change)?;
                let Membership { layout, version, .. } = &self.membership;
                self.homes.values_mut().for_each(|it| it.relieve((layout, version), partition));
            }
            Change::Membership(change) => {
                let (was_extended, had_keyed_floors) =
                    (self.is_extended(), self.has_keyed_floors());
                let had_whole_schemas = self.membership.version.has(Version::V12);
                self.membership.apply(at, change)?;
                // The release that activated version 12 gave such names their wider meaning, and its logs keep that.
                if !had_whole_schemas && self.membership.version.has(Version::V13) {
                    self.tokens.forget_whole_schemas();
                }
                if self.is_extended() && !was_extended {
                    self.extend(at);
                }
                if self.has_keyed_floors() && !had_keyed_floors {
                    self.begin_keyed_floors(at)?;
                }
            }
            Change::Transact { steps, staged, now_micros } => {
                if self.must_wait(at, &steps, &staged.commits) {
                    return Ok(Done::CheckAgain);
                }
                self.transact(at, &steps, staged, now_micros, records)?;
            }
            Change::ReserveTableWithin { spec, now_micros, catalog_bytes } => {
                let now_micros = self.time.start_of_grace(now_micros);
                let reserved = self.definitions.reserve_within(at, spec, now_micros, catalog_bytes);
                return reserved.map(Done::Reserved);
            }
            Change::CorrectTime { correction_micros } => {
                self.time.correct_time(at, correction_micros, &mut self.definitions)
            }
            Change::CheckedGiveUp { table, last_loss, losses, .. } => {
                self.give_up(at, table, last_loss, losses)?
            }
        }
        Ok(Done::Changed(at))
    }

    /// Deletes a hidden table for good, if its time is up.
    pub(super) fn purge(&mut self, at: Snapshot, id: TableId, now_micros: i64) {
        if self
            .definitions
            .catalog
            .tables
            .get(&id)
            .is_some_and(|table| table.is_due_for_purge(now_micros))
        {
            self.drop_table(at, id);
        }
    }

    pub(super) fn drop_table(&mut self, at: Snapshot, table: TableId) {
        for states in self.definitions.catalog.clone().state_tables(table) {
            self.drop_table(at, states.id);
        }
        self.definitions.drop_table(at, table);
        self.shards.0.remove(&table);
        self.retracted.0.remove(&table);
        self.seals.0.remove(&table);
        self.homes.remove(&table);
        self.ownership.0.remove(&table);
        self.offsets.0.remove(&table);
        self.removals.by_table.remove(&table);
        self.removals.truncations.remove(&table);
        self.removals.gaps.remove(&table);
        self.future_rows.remove(&table);
        self.kept_taken.remove(&table);
        self.extension.expiries.remove(&table);
        self.extension.retractions_barred.remove(&table);
        self.extension.moves.remove(&table);
        self.extension.used_identities.remove(&table);
        self.extension.waiting_deletions.remove(&table);
        Arc::make_mut(&mut self.locks).forget(table);
        self.last_discard = at;
    }
}
