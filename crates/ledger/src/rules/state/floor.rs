//! Lets a table take late batches again when its retention has grown. See [`tallyfold_model::Floor`].

use std::sync::Arc;

use tallyfold_model::{
    Catalog, Code, Error, Result, RetentionWatermark, Snapshot, Table, TableId, Tombstone,
};

use super::State;
use crate::rules::{commit::Commit, used_identities::UsedIdentities};

/// A keyed table's watermark never falls. Nobody knows the keys and versions of its expired rows, so a late
/// row might be a second one for its key, or one that had been corrected. Nor do states come late.
fn may_have_floors(table: &Table) -> bool {
    !table.is_keyed() && table.state_source().is_none()
}

impl State {
    /// Lowers each watermark that lies within the retention which a transaction has given its table.
    pub(super) fn lower_watermarks(
        &mut self,
        at: Snapshot,
        before: &Catalog,
        now_micros: Option<i64>,
    ) -> Result<()> {
        for table in self.definitions.catalog.clone().visible_tables() {
            let due = now_micros.zip(table.spec.retention);
            let due = due.map(|(now, kept)| RetentionWatermark::at(now, kept)).unwrap_or_default();
            let former = before.tables.get(&table.id).map(|it| it.spec.retention);
            let is_new = former.is_some_and(|former| former != table.spec.retention);
            if is_new && due < table.watermark && may_have_floors(table) {
                // Afterwards no `DELETE` could tell that the files still have expired rows.
                self.trim_all_expired(at, table.id)?;
                self.used_identities(table.id).note_floor(table.watermark);
                let mut lowered = Table { limit: due, ..Table::clone(table) };
                lowered.lower_watermark();
                self.definitions.catalog_mut(at).tables.insert(table.id, Arc::new(lowered));
            }
        }
        Ok(())
    }

    /// Notes the identity of a batch that counts from now on.
    pub(super) fn note_identity(&mut self, table: &Table, commit: &Commit) {
        let is_wanted = self.is_extended() && may_have_floors(table);
        if let Some(times) = commit.zone_map.times.filter(|_| is_wanted) {
            self.used_identities(table.id).note(&commit.batch, commit.rows, times);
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

    /// The time below which batches have expired from a table, if its watermark is lower.
    pub(crate) fn floor(&self, table: TableId) -> Option<RetentionWatermark> {
        let floor = self.extension.used_identities.get(&table)?.floor();
        Some(floor).filter(|&floor| self.definitions.watermark(table) < floor)
    }

    /// Fails if a batch whose identity is free may have been saved before, and have expired.
    pub(super) fn require_unexpired(&self, table: &Table, commit: &Commit) -> Result<()> {
        let (batch, times) = (&commit.batch, commit.zone_map.times);
        let Some((used, times)) = self.extension.used_identities.get(&table.id).zip(times) else {
            return Ok(());
        };
        // A batch may have been given up after its older rows had expired, and a file may be cut anew.
        let may_be_cut = table.spec.expires_by_row()
            && (table.real_losses().next().is_some() || batch.loaded_file().is_some());
        // What remains of a loaded batch does not show how far into its file that reached.
        let rows = if commit.digest.is_of_remains() { u32::MAX } else { commit.rows };
        // The watermark hides older rows in any batch.
        let oldest = times.first.max(table.watermark.0);
        if !used.may_have_expired(batch, rows, if may_be_cut { oldest } else { times.last }) {
            return Ok(());
        }
        let message = format!(
            "batch {batch} may have been saved before, and have expired while {:?} had a shorter retention",
            table.spec.name
        );
        // No node can cut a batch at an inherited floor, and a sender drops all of one that is called expired.
        let keeps_rows = table.highest_watermark() < used.floor() && used.floor().0 <= times.last;
        Err(Error::new(if keeps_rows { Code::Conflict } else { Code::Expired }, message))
    }

    /// Fails if a batch may have rows that have expired from the one which it replaces.
    pub(super) fn require_no_revival(&self, commit: &Commit, replaced: &Tombstone) -> Result<()> {
        let id = commit.shard.table;
        // Only its identity tells, since a restore or a resend gives a batch other times and a new snapshot.
        if self.definitions.table(id).is_some_and(|it| it.spec.expires_by_row())
            && let Some(times) = self.floor(id).and(commit.zone_map.times)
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
