//! Takes all the steps of a transaction, or none.

use std::{collections::BTreeMap, sync::Arc};

use tallyfold_model::{
    Code, Declaration, Error, PlainView, Predicate, Result, RetentionWatermark, Shard, Snapshot,
    TableId, Version, ViewId,
};

use super::{
    State,
    admit::{Sender, Verdict},
};
use crate::rules::{
    alter::AlterTable,
    commit::Commit,
    records::{Record, Records},
    refusals::conflict,
    remade_views::pass_names_to_remade_views,
    removals::{CROWDED_AT_ONE_IN, has_capacity_for},
    staged::{Staged, taken, unusable},
    step::{CountedRows, FIRST_PENDING_ID, Step},
};

impl State {
    /// Takes all the steps and counts all the batches, or does nothing. `now_micros` is given if a
    /// step [needs it](Step::needs_clock).
    pub(super) fn transact(
        &mut self,
        at: Snapshot,
        steps: &[Step],
        staged: Staged,
        now_micros: Option<i64>,
        records: &mut impl Records,
    ) -> Result<()> {
        steps.iter().try_for_each(|step| self.check_step(at, step))?;
        self.require_checked(steps)?;
        self.require_unfolded(steps)?;
        let mut draft = self.clone();
        draft.take_steps(at, steps, &staged.reserved, now_micros)?;
        if self.is_extended() && draft.definitions.catalog.version == at {
            draft.definitions.rename_twin_indexes(at, &self.definitions.catalog);
        }
        draft.definitions.require_space(&self.definitions.catalog)?;
        if draft.is_extended()
            && !Arc::ptr_eq(&draft.definitions.catalog, &self.definitions.catalog)
        {
            let (before, after) = (&self.definitions.catalog, draft.definitions.catalog_mut(at));
            draft.extension.cascaded_views.follow(at, before, after);
            pass_names_to_remade_views(steps, before, after);
            draft.lower_watermarks(at, before, now_micros)?;
        }
        if draft.is_extended() {
            draft.require_room_for_deletions(self)?;
        }
        draft.definitions.note_ddl(at, &self.definitions.catalog);
        for (shard, record) in draft.count_staged(at, staged.commits)? {
            records.add(shard, record);
        }
        // It has waited for the locks that it meets. Its batches alone, whose keys are unknown, would break more.
        Arc::make_mut(&mut draft.locks).held.clone_from(&self.locks.held);
        draft.release(at, steps);
        *self = draft;
        Ok(())
    }

    pub fn take_steps(
        &mut self,
        at: Snapshot,
        steps: &[Step],
        reserved: &BTreeMap<TableId, TableId>,
        now_micros: Option<i64>,
    ) -> Result<()> {
        // Each step that creates something takes the next id, so pending ids map to ids in order.
        let first_id = self.definitions.names_made;
        let resolve = |id: u32| match (reserved.get(&TableId(id)), id.checked_sub(FIRST_PENDING_ID))
        {
            (Some(reserved), _) => reserved.0,
            (None, Some(nth)) => first_id.saturating_add(nth),
            (None, None) => id,
        };
        let before = self.definitions.catalog.clone();
        let purge =
            |state: &mut Self, id| match steps.iter().any(|it| matches!(it, Step::KeepPurged)) {
                true => state.definitions.keep_purged(at, id),
                false => state.drop_table(at, id),
            };
        for step in steps.iter().cloned() {
            if let Some((id, name)) = step.target() {
                self.definitions.require_named(TableId(resolve(id.0)), name)?;
            }
            match step {
                Step::CreateTable(spec) => {
                    self.definitions.require_free(&spec.name)?;
                    let limit = now_micros.zip(spec.retention);
                    let limit = limit.map_or(RetentionWatermark::NONE, |(now, kept)| {
                        RetentionWatermark::at(now, kept)
                    });
                    match reserved
                        .get(&TableId(FIRST_PENDING_ID + (self.definitions.names_made - first_id)))
                    {
                        Some(&id) => {
                            self.definitions.next_id();
                            self.definitions.create_reserved(at, id, spec, limit)?;
                        }
                        None => self.definitions.create_table(at, spec, limit)?,
                    }
                }
                Step::DropTable { id, name } => {
                    let id = TableId(resolve(id.0));
                    if self.definitions.table(id).is_none_or(|table| table.is_purged()) {
                        return Err(conflict(format!("dropped the table {name:?}")));
                    }
                    purge(self, id);
                }
                Step::SoftDropTable { id, name, grace } => {
                    let id = self.definitions.require_visible(TableId(resolve(id.0)), &name)?.id;
                    let now_micros = self.time.start_of_grace(now_micros.unwrap_or(i64::MAX));
                    self.definitions.soft_drop(at, id, now_micros, grace);
                }
                Step::UndropTable { id, name } => {
                    self.definitions.undrop(at, TableId(resolve(id.0)), &name)?
                }
                Step::AlterTable(alter) => {
                    let id = TableId(resolve(alter.id.0));
                    let had_retention = self.has_retention(id);
                    if self.is_extended() && !alter.spec.is_being_restored() {
                        self.definitions.end_restore(at, id);
                    }
                    // A transaction's own draft of the catalog knows no version, and decides nothing.
                    let is_extended = self.is_extended() || first_id == FIRST_PENDING_ID;
                    let alter = AlterTable { id, ..alter };
                    self.definitions.alter_table(at, alter, now_micros, is_extended)?;
                    if self.membership.version.has(Version::V13) || first_id == FIRST_PENDING_ID {
                        self.definitions.keep_notes_of_columns(at, id);
                    }
                    if self.is_extended() && !had_retention {
                        self.find_future_rows(id);
                    }
                }
                Step::Unchanged { id, name, since } => {
                    if self.has_changed(id, since) {
                        return Err(conflict(format!("changed the rows of {name:?}")));
                    }
                    // A copy that takes the table's place would undo the alteration.
                    if let Some(table) = before.tables.get(&id).filter(|_| self.is_extended())
                        && since < table.history.last_altered()
                        && steps.iter().any(|step| step.displaces(table))
                    {
                        return Err(conflict(format!("altered the table {name:?}")));
                    }
                }
                Step::SameSchema { name, exists } => {
                    if before.schemas.contains_key(&name) != exists {
                        return Err(conflict(format!("created or dropped the schema {name:?}")));
                    }
                }
                Step::Declare(Declaration::CreateSchema(schema))
                    if self.is_extended()
                        && let Some(name) =
                            self.definitions.catalog.public_relation_within(&schema) =>
                {
                    return Err(conflict(format!("created {name:?} in public")));
                }
                Step::Checked(_) | Step::StillLocked(_) | Step::KeepPurged => {}
                Step::TrimExpired(id) => self.trim_all_expired(at, id)?,
                Step::NoteCriterion(id, tested) => self.note_criterion(at, id, tested),
                Step::MoveRows { id, times } => self.note_moved_rows(at, id, times),
                Step::ChangeView(change) => {
                    self.require_keepable(&change)?;
                    let now_micros = self.time.start_of_grace(now_micros.unwrap_or(i64::MAX));
                    let resolve = |id: TableId| TableId(resolve(id.0));
                    if let Some(purged) =
                        self.definitions.change_view(at, change, resolve, now_micros)?
                    {
                        purge(self, purged);
                    }
                }
                Step::BarRetractions { id, name } => {
                    // A dropped table keeps the bar for when it is brought back.
                    if self.definitions.table(id).is_none_or(|it| it.dropped_views().is_none()) {
                        self.definitions.require_visible(id, &name)?;
                    }
                    self.extension.retractions_barred.insert(id, at);
                }
                Step::NoRetraction { id, name, since } => {
                    if self.retracted.in_table(id).any(|it| since < it.changed) {
                        return Err(conflict(format!("retracted or replaced a batch of {name:?}")));
                    }
                }
                Step::NoLoss { id, name, since } => {
                    if since < self.last_loss(id) {
                        return Err(conflict(format!("given up or corrected rows of {name:?}")));
                    }
                }
                Step::SameNames { names, since } => {
                    self.definitions.require_same_names(&names, since)?
                }
                Step::SameDependencies(dependencies) => {
                    dependencies.check(&self.definitions.catalog)?
                }
                // Nobody can drop the tables that abandoned transactions have reserved.
                Step::CatalogWithin(bytes) => {
                    self.definitions.require_memory(&before, bytes, |table| {
                        table.history.hidden.is_none()
                            || table.dropped_views().is_some()
                            || table.state_source().is_some()
                    })?
                }
                Step::Insert { id, name, tightenings } => {
                    let table = self.definitions.require_visible(TableId(resolve(id.0)), &name)?;
                    if table.spec.declared.tightenings != tightenings {
                        return Err(conflict(format!("altered the table {name:?}")));
                    }
                }
                Step::CreateView { name, table, alterations, select } => {
                    let table = self
                        .definitions
                        .require_unaltered(TableId(resolve(table.0)), alterations, &name)?
                        .id;
                    self.definitions.require_free(&name)?;
                    self.definitions.create_view(at, name, table, select)?;
                }
                Step::Delete { id, name, predicate } => {
                    let id = self.definitions.require_visible(TableId(resolve(id.0)), &name)?.id;
                    self.delete(at, id, predicate.map(|it| (it, at.previous())))?;
                }
                Step::DeleteCounted(CountedRows {
                    id,
                    name,
                    predicate,
                    are_all,
                    through,
                    tested_by,
                }) => {
                    let id = self.definitions.require_visible(TableId(resolve(id.0)), &name)?.id;
                    // A truncation would end the batches, whose moved rows can still be retracted.
                    let moves =
                        |it: &Step| matches!(it, Step::MoveRows { id: of, .. } if *of == id);
                    let truncates =
                        are_all && !self.has_batches_after(id, through) && !steps.iter().any(moves);
                    self.delete(at, id, (!truncates).then_some((predicate, through)))?;
                    if let Some(tested) = tested_by {
                        self.note_criterion(at, id, tested);
                    }
                }
                Step::Truncate { id, name, .. } => {
                    let id = self.definitions.require_visible(TableId(resolve(id.0)), &name)?.id;
                    self.delete(at, id, None)?;
                }
                Step::DropViewIfExists { id, name } if self.is_gone(resolve(id.0), &name) => {}
                Step::DropView { id, name } | Step::DropViewIfExists { id, name } => {
                    let id = ViewId(resolve(id.0));
                    if let Some(view) = self.definitions.catalog.views.get(&id) {
                        if self.is_extended() && view.name != name {
                            return Err(conflict(format!("renamed the view {name:?}")));
                        }
                        self.definitions.require_stateless(id)?;
                        self.definitions.drop_view(at, id);
                    } else if self
                        .definitions
                        .catalog_mut(at)
                        .plain_views
                        .remove(&name)
                        .is_none_or(|it| it.id != id)
                    {
                        return Err(conflict(format!("dropped the view {name:?}")));
                    }
                }
                Step::CreatePlainView { name, select, or_replace, is_materialized, security } => {
                    let unnumbered = PlainView::new(ViewId(0), select);
                    let view = PlainView { is_materialized, security, ..unnumbered };
                    self.definitions.create_plain_view(at, name, view, or_replace)?;
                }
                Step::Declare(declaration) => self.definitions.declare(at, declaration, resolve)?,
                Step::Advance { advance, name, alterations } => {
                    self.definitions.require_unaltered(advance.table, alterations, &name)?;
                    self.offsets.advance_once(at, advance, &self.definitions.catalog)?;
                }
                Step::InheritWatermark { id, name, watermark } => {
                    let table = self.definitions.require_visible(id, &name)?.clone();
                    self.inherit_watermark(at, table, watermark)?;
                }
                Step::InheritFloor(id, floor) => {
                    if self.definitions.table(id).is_some() {
                        self.inherit_floor(id, floor);
                    }
                }
                Step::InheritIdentities(id, used) => self.inherit_identities(id, *used),
                Step::DropPlainView(name) => {
                    if self.definitions.catalog_mut(at).plain_views.remove(&name).is_none() {
                        return Err(conflict(format!("dropped the view {name:?}")));
                    }
                }
            }
        }
        Ok(())
    }

    fn has_retention(&self, id: TableId) -> bool {
        self.definitions.table(id).is_some_and(|table| table.spec.retention.is_some())
    }

    /// Whether a plain view has been dropped, and nothing has taken its name.
    fn is_gone(&self, id: u32, name: &str) -> bool {
        let catalog = &self.definitions.catalog;
        !catalog.has_name(name) && catalog.plain_views.values().all(|view| view.id.0 != id)
    }

    /// Fails a truncation that would take other rows than its statement saw, and the holder of a broken lock.
    fn check_step(&self, at: Snapshot, step: &Step) -> Result<()> {
        match step {
            // A truncation spares its own snapshot, which an earlier command of the entry may share.
            Step::Truncate { id, name, since }
                if self.has_batches_after(*id, since.unwrap_or(at.previous())) =>
            {
                let mut error = conflict(format!("added rows to {name:?}"));
                error.message += "; unlike TRUNCATE, DELETE can leave such rows where they are";
                Err(error)
            }
            Step::StillLocked(id) if !self.locks.held.contains_key(id) => {
                Err(conflict("broken an advisory lock, since its gateway was out of reach,".into()))
            }
            _ => Ok(()),
        }
    }

    fn has_batches_after(&self, id: TableId, snapshot: Snapshot) -> bool {
        self.statuses(id).is_ok_and(|mut all| all.any(|status| status.changed > snapshot))
    }

    /// Whether a table has gained or lost rows since a snapshot, or has been dropped.
    fn has_changed(&self, id: TableId, since: Snapshot) -> bool {
        self.was_written_since(id, since) || self.has_expired_since(id, since)
    }

    /// Whether rows of a table may have expired since a snapshot.
    pub(super) fn has_expired_since(&self, id: TableId, since: Snapshot) -> bool {
        since < self.ownership.rows_expired_at(id)
            || self.statuses(id).is_ok_and(|mut all| all.any(|it| it.ages.last_expiry > since))
    }

    /// The same, leaving the rows aside that have expired.
    pub fn was_written_since(&self, id: TableId, since: Snapshot) -> bool {
        let hidden = self
            .definitions
            .catalog
            .tables
            .get(&id)
            .and_then(|table| table.history.hidden.as_ref());
        hidden.is_some_and(|hidden| hidden.since > since)
            || self.last_counted_removal(id) > since
            || self.statuses(id).map_or(true, |mut all| all.any(|it| it.changed > since))
    }

    /// Refuses a transaction's batches if another writer has used one of their identities. The outer
    /// result fails only if `records` cannot be read.
    pub(super) fn check_identities(
        &self,
        staged: &Staged,
        records: &impl Records,
    ) -> Result<Result<()>> {
        for Commit { shard, batch, .. } in &staged.commits {
            if self.find_open(shard.table, batch, records)?.is_some() {
                return Ok(Err(taken(batch)));
            }
        }
        Ok(Ok(()))
    }

    /// Whether a batch from after `checked` may have been sealed under one of their identities.
    pub(super) fn has_sealed_since(&self, staged: &Staged, checked: Snapshot) -> bool {
        staged.commits.iter().any(|commit| checked < self.seals.horizon(commit.shard.table))
    }

    /// Counts a transaction's batches, after its steps, and gives their records.
    pub(super) fn count_staged(
        &mut self,
        at: Snapshot,
        commits: Vec<Commit>,
    ) -> Result<Vec<(Shard, Record)>> {
        let mut records = Vec::new();
        for commit in commits {
            // The steps have shown that the table existed, so this transaction has purged it.
            let Some(table) =
                self.definitions.table(commit.shard.table).filter(|it| !it.is_purged()).cloned()
            else {
                continue;
            };
            let parts = commit.into();
            match self.admit(at, &table, &parts, Sender::Transaction) {
                Verdict::Admitted => {}
                Verdict::Void => continue,
                Verdict::Expired(refusal) => return Err(refusal),
                Verdict::Fenced => return Err(unusable("its gateway was taken for dead")),
                Verdict::Stale => return Err(unusable("a partition has moved to other workers")),
                Verdict::Unrouted | Verdict::Misrouted => {
                    return Err(unusable("a key has moved to another partition"));
                }
            }
            self.count_for_home(&parts);
            let commit = parts.first;
            records.push((commit.shard, self.count_batch(at, &table, commit)));
        }
        Ok(records)
    }

    /// Nothing is recorded for a table that has never had a batch.
    pub(super) fn delete(
        &mut self,
        at: Snapshot,
        table: TableId,
        rows: Option<(Predicate, Snapshot)>,
    ) -> Result<()> {
        if self.shards.0.contains_key(&table) {
            self.add_deletion(at, table, rows);
        } else if self.is_extended()
            && let Some(kept) = self.kept_taken.get_mut(&table)
        {
            // No record is left of this removal, which covers the batches that were lost before a restore.
            Arc::make_mut(kept).insert_lost();
        }
        // From version 11 on, a transaction's deletions are judged together.
        (self.is_extended() || self.has_capacity_for(table, 1))
            .then_some(())
            .ok_or_else(too_many_deletions)
    }

    /// Fails if a transaction has left a table too many deletions. Earlier ones count only if they are enough to
    /// hurry their erasure, since no room would be made otherwise.
    fn require_room_for_deletions(&self, before: &Self) -> Result<()> {
        for (&table, removals) in &self.removals.by_table {
            let earlier = before.removals.of(table).map_or(0, |it| it.deletions.len());
            let has_room = || {
                self.has_capacity_for(table, 1)
                    || before.has_capacity_for(table, CROWDED_AT_ONE_IN)
                        && has_capacity_for(&removals.deletions, before.last_removal(table), 1)
            };
            if earlier < removals.deletions.len()
                && !(has_room() && self.removals.fits_a_page(table))
            {
                return Err(too_many_deletions());
            }
        }
        Ok(())
    }
}

pub(super) fn too_many_deletions() -> Error {
    let message = "too many deletions from this table await their erasure; try again soon";
    Error::new(Code::Overloaded, message)
}
