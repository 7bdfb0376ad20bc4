//! Lets a table take late batches again when its retention has grown. See [`tallyfold_model::Floor`].

use std::sync::Arc;

use tallyfold_model::{
    Alteration, Catalog, Code, Error, Reason, Result, RetentionWatermark, Snapshot, Table, TableId,
    TimeSpan, Tombstone, Version,
};

use super::State;
use crate::rules::{
    commit::{Commit, Parts},
    moments::Moment,
    used_identities::{Gaps, UsedIdentities},
};

/// The clock's last anchor is hardly ever older than this.
const ANCHOR_AGE_MICROS: i64 = 2 * Moment::PRECISION_MICROS;

/// Why a batch may be one that has expired, wholly or in part.
pub(crate) struct Suspicion {
    pub floor: RetentionWatermark,
    /// From the row that is suspect to its newest.
    pub times: TimeSpan,
    /// Whether its identity may be unused after all.
    pub is_in_doubt: bool,
}

impl State {
    /// Whether the identities of a table's batches are noted. States never come late, and rows do not
    /// expire from a keyed table without a time in its key.
    fn may_have_floors(&self, table: &Table) -> bool {
        match table.is_keyed() {
            true => self.has_keyed_floors() && table.spec.key_time_column().is_some(),
            false => table.state_source().is_none(),
        }
    }

    pub(super) fn has_keyed_floors(&self) -> bool {
        self.membership.version.has(Version::V12)
    }

    /// Whether an expired row still bears on a late one with its key. That one may have a lower version, or a
    /// view may count both. Nobody knows the keys of expired rows, so such a table's watermark never falls.
    fn remembers_expired_rows(&self, table: &Table) -> bool {
        let has_history = |states: &Arc<Table>| {
            self.shards.0.contains_key(&states.id) || states.real_losses().next().is_some()
        };
        table.spec.primary_key.as_ref().is_some_and(|key| {
            key.version_column.is_some()
                || self.definitions.catalog.state_tables(table.id).any(has_history)
        })
    }

    /// Lowers each watermark that lies within its table's retention, after a change to the catalog.
    ///
    /// That change need not be to the retention: it may end a restore, or purge a view that was in the way.
    pub(super) fn lower_watermarks(
        &mut self,
        at: Snapshot,
        before: &Catalog,
        now_micros: Option<i64>,
    ) -> Result<()> {
        let catalog = self.definitions.catalog.clone();
        // A table that is being restored has yet to get its views and its retention.
        let is_settled = self.has_keyed_floors()
            && !catalog.visible_tables().any(|it| it.spec.is_being_restored())
            && !catalog.has_restore_marker();
        let clock = self.time.clock.clone().filter(|_| is_settled);
        for table in catalog.visible_tables() {
            let due_at = |now: Option<i64>| {
                let due = now.zip(table.spec.retention);
                due.map(|(now, kept)| RetentionWatermark::at(now, kept)).unwrap_or_default()
            };
            let former = before.tables.get(&table.id).map(|it| it.spec.retention);
            let due = match &clock {
                _ if former.is_some_and(|it| it != table.spec.retention) => due_at(now_micros),
                // The time may have gone on since its last anchor.
                Some(clock)
                    if table.may_have_outgrown_its_watermark()
                        && due_at(Some(
                            clock.latest_micros().saturating_add(ANCHOR_AGE_MICROS),
                        )) < table.watermark =>
                {
                    due_at(Some(clock.retention_time(clock.anchored_micros)))
                }
                _ => continue,
            };
            if due < table.watermark
                && self.may_have_floors(table)
                && !self.remembers_expired_rows(table)
            {
                self.lower_watermark(at, table, due)?;
            }
        }
        Ok(())
    }

    fn lower_watermark(
        &mut self,
        at: Snapshot,
        table: &Table,
        limit: RetentionWatermark,
    ) -> Result<()> {
        // Afterwards no `DELETE` could tell that the files still have expired rows.
        self.trim_all_expired(at, table.id)?;
        self.used_identities(table.id).note_floor(table.watermark);
        let mut lowered = Table { limit, ..table.clone() };
        if table.history.last_altered() < at {
            let unchanged = Alteration::between(&table.spec, &table.spec, at, table.watermark);
            lowered.history.alterations.push(Arc::new(unchanged));
        }
        lowered.lower_watermark();
        self.definitions.catalog_mut(at).tables.insert(table.id, Arc::new(lowered));
        Ok(())
    }

    /// Lets keyed tables have floors, as version 12 becomes active.
    pub(super) fn begin_keyed_floors(&mut self, at: Snapshot) -> Result<()> {
        let catalog = self.definitions.catalog.clone();
        for table in catalog.tables.values().filter(|it| it.is_keyed()) {
            self.note_unknown_identities(table);
        }
        self.lower_watermarks(at, &catalog, None)
    }

    /// Notes the identity of a batch that counts from now on.
    pub(super) fn note_identity(&mut self, table: &Table, commit: &Commit) {
        if !self.is_extended() || !self.may_have_floors(table) {
            return;
        }
        if let Some(times) = commit.zone_map.times {
            let gaps = match table.real_losses().next() {
                _ if !self.membership.version.has(Version::V13) => Gaps::Uncounted,
                Some(_) => Gaps::MayStay,
                None => Gaps::Filled,
            };
            self.used_identities(table.id).note(&commit.batch, rows_sent(commit), times, gaps);
        // A restore and a give-up have files claimed again that are not new.
        } else if self.has_keyed_floors()
            && !table.spec.is_being_restored()
            && table.real_losses().next().is_none()
            && let Some(used) = self.extension.used_identities.get_mut(&table.id)
        {
            used.note_if_claim(&commit.batch);
        }
    }

    /// Notes that nobody has listed the identities of a table's batches so far.
    pub(super) fn note_unknown_identities(&mut self, table: &Table) {
        let newest = self.shards.newest_time(table.id);
        let past = newest.map(|time| RetentionWatermark(time.saturating_add(1)));
        self.used_identities(table.id).note_unknown(table.watermark.max(past.unwrap_or_default()));
    }

    /// See [`crate::Step::InheritFloor`].
    pub(super) fn inherit_floor(&mut self, table: TableId, floor: RetentionWatermark) {
        let used = self.used_identities(table);
        used.note_unknown(floor);
        used.note_floor(floor);
    }

    /// See [`crate::Step::InheritIdentities`]. The source's list has the restored batches too, so it replaces the
    /// table's own, unless that has a floor which the source never had.
    pub(super) fn inherit_identities(&mut self, id: TableId, used: UsedIdentities) {
        if self.definitions.table(id).is_some_and(|table| {
            table.spec.is_being_restored() && table.watermarks().last_lowered().is_none()
        }) {
            *self.used_identities(id) = used.inherited();
        }
    }

    /// The identities that a table has used, if any of its batches may have expired, or may expire.
    pub(crate) fn identities_to_inherit(&self, id: TableId) -> Option<&UsedIdentities> {
        let (table, used) = (self.definitions.table(id)?, self.extension.used_identities.get(&id)?);
        let has_expired = RetentionWatermark::NONE < table.watermark.max(used.floor());
        (has_expired || table.spec.retention.is_some()).then_some(used)
    }

    /// The time below which batches have expired from a table, if its watermark is lower.
    pub(crate) fn floor(&self, table: TableId) -> Option<RetentionWatermark> {
        let floor = self.extension.used_identities.get(&table)?.floor();
        Some(floor).filter(|&floor| self.definitions.watermark(table) < floor)
    }

    /// The floor below which a batch whose identity is free may have lost rows, if it was saved before.
    pub(crate) fn suspicion(&self, table: &Table, parts: &Parts) -> Option<Suspicion> {
        let used = self.extension.used_identities.get(&table.id)?;
        let ((times, sent), batch) = (self.extent_of(parts)?, parts.batch());
        // A batch may have been given up after its older rows had expired, and a file may be cut anew.
        let may_be_cut = table.spec.expires_by_row()
            && (table.real_losses().next().is_some() || batch.loaded_file().is_some());
        // What remains of a loaded batch does not show how far into its file that reached.
        let rows = if parts.first.digest.is_of_remains() { u32::MAX } else { sent };
        // The watermark hides older rows in any batch.
        let first = if may_be_cut { times.first.max(table.watermark.0) } else { times.last };
        let floor = used.floor_over(batch, rows, first)?;
        let is_in_doubt = match self.membership.version.has(Version::V13) {
            true => !used.surely_lists(batch, sent, first),
            false => self.has_keyed_floors() && !used.lists(batch, rows, first),
        };
        Some(Suspicion { floor, times: TimeSpan { first, ..times }, is_in_doubt })
    }

    /// Fails if a batch whose identity is free may have been saved before, and have expired.
    pub(super) fn require_unexpired(&self, table: &Table, parts: &Parts) -> Result<()> {
        let Some(Suspicion { floor, times, is_in_doubt }) = self.suspicion(table, parts) else {
            return Ok(());
        };
        let (used, batch) = (&self.extension.used_identities[&table.id], parts.batch());
        // No node can cut a batch at an inherited floor, and none should cut one that may well be new.
        // A sender drops all of one that is called expired.
        let keeps_rows = table.highest_watermark() < used.floor() && used.floor().0 <= times.last
            || is_in_doubt && floor.0 <= times.last;
        let message = format!(
            "batch {batch} may have been saved before, and have expired while {:?} had a shorter retention",
            table.spec.name
        );
        let refusal = Error::new(if keeps_rows { Code::Conflict } else { Code::Expired }, message);
        Err(if is_in_doubt { refusal.because(Reason::MayRepeatExpired) } else { refusal })
    }

    /// The times of a batch's rows, and how many were sent. Version 11 goes by its first part.
    fn extent_of(&self, parts: &Parts) -> Option<(TimeSpan, u32)> {
        if !self.has_keyed_floors() {
            return Some((parts.first.zone_map.times?, parts.first.rows));
        }
        let times = parts.iter().filter_map(|it| it.zone_map.times).reduce(TimeSpan::hull);
        Some((times?, rows_sent(&parts.first)))
    }

    /// Fails if a batch may have rows that have expired from the one which it replaces.
    pub(super) fn require_no_revival(&self, parts: &Parts, replaced: &Tombstone) -> Result<()> {
        let id = parts.table();
        // Only its identity tells, since a restore or a resend gives a batch other times and a new snapshot.
        if self.definitions.table(id).is_some_and(|it| it.spec.expires_by_row())
            && let Some((times, _)) = self.floor(id).and_then(|_| self.extent_of(parts))
            && let Some(used) = self.extension.used_identities.get(&id)
            && let Some(floor) = used.floor_over(&replaced.batch, replaced.rows, times.first)
        {
            let end = chrono::DateTime::from_timestamp_micros(floor.0).unwrap_or_default();
            let message = format!(
                "rows of batch {} from before {end} may have expired under a shorter retention; \
                 leave such rows out of its replacement",
                replaced.batch
            );
            return Err(Error::new(Code::Conflict, message));
        }
        Ok(())
    }

    pub(super) fn used_identities(&mut self, table: TableId) -> &mut UsedIdentities {
        self.extension.used_identities.entry(table).or_default()
    }
}

/// How many rows the batch was sent with, of which a commit may be a part.
fn rows_sent(commit: &Commit) -> u32 {
    commit.part().map_or(commit.rows, |part| part.batch_rows)
}
