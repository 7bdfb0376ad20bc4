//! Tables that no client can see: dropped ones in their grace period or under a backup, and reserved ones.
//!
//! A hidden table stays in the catalog, so its batches are repaired, sealed and expired like any
//! others. Only its name is free, and it takes no new batches. It is purged when its time is up.

use std::{sync::Arc, time::Duration};

use tallyfold_model::{
    Hidden, HiddenReason, History, Result, RetentionWatermark, Snapshot, Span, Table, TableId,
    TableSpec,
};

use super::{catalog::Definitions, refusals::conflict};

/// A transaction that creates a table and fills it must commit within this time.
const RESERVED_FOR: Duration = Duration::from_secs(24 * 3600);

pub(super) fn hidden(
    reason: HiddenReason,
    since: Snapshot,
    now_micros: i64,
    kept: Duration,
) -> Arc<Hidden> {
    let kept_micros = kept.as_micros().try_into().unwrap_or(i64::MAX);
    Arc::new(Hidden { reason, since, purge_at_micros: now_micros.saturating_add(kept_micros) })
}

impl Definitions {
    /// Hides a table, which must exist, and takes its views along.
    pub(super) fn soft_drop(
        &mut self,
        at: Snapshot,
        id: TableId,
        now_micros: i64,
        grace: Duration,
    ) {
        let views = self.catalog.views_of(id).cloned().collect();
        let drop_number = self.next_drop_number();
        let catalog = self.catalog_mut(at);
        catalog.views.retain(|_, view| view.table != id);
        catalog.tables.entry(id).and_modify(|table| {
            let history = &mut Arc::make_mut(table).history;
            history.drop_number = drop_number;
            history.hidden = Some(hidden(HiddenReason::Dropped(views), at, now_micros, grace));
        });
    }

    /// Hides a table and its state tables for good. They are due for their purge at once.
    pub(super) fn keep_purged(&mut self, at: Snapshot, id: TableId) {
        let states = Vec::from_iter(self.catalog.state_tables(id).map(|it| it.id));
        let catalog = self.catalog_mut(at);
        catalog.views.retain(|_, view| view.table != id);
        for id in states.into_iter().chain([id]) {
            let purged = hidden(HiddenReason::Purged, at, i64::MIN, Duration::ZERO);
            catalog
                .tables
                .entry(id)
                .and_modify(|it| Arc::make_mut(it).history.hidden = Some(purged));
        }
    }

    pub(super) fn next_drop_number(&self) -> u64 {
        self.catalog.tables.values().map(|it| it.history.drop_number + 1).max().unwrap_or(0)
    }

    pub(super) fn undrop(&mut self, at: Snapshot, id: TableId, name: &str) -> Result<()> {
        let table = self.catalog.tables.get(&id).filter(|table| table.spec.name == name);
        let Some(views) = table.and_then(|table| table.dropped_views()).map(Vec::from) else {
            return Err(conflict(format!("purged or brought back the table {name:?}")));
        };
        self.require_free(name)?;
        self.reveal(at, id);
        for view in views {
            self.require_free(&view.name)?;
            self.catalog_mut(at).views.insert(view.id, view);
        }
        Ok(())
    }

    /// Makes a hidden table, to which an open transaction can send rows, if the catalog has space.
    pub(super) fn reserve_within(
        &mut self,
        at: Snapshot,
        spec: TableSpec,
        now_micros: i64,
        catalog_bytes: u64,
    ) -> Result<TableId> {
        let mut draft = self.clone();
        let id = draft.reserve_table(at, spec, now_micros);
        draft.require_space(&self.catalog)?;
        draft.require_memory(&self.catalog, catalog_bytes, |_| true)?;
        *self = draft;
        Ok(id)
    }

    fn reserve_table(&mut self, at: Snapshot, spec: TableSpec, now_micros: i64) -> TableId {
        let id = TableId(self.next_id());
        let hidden = Some(hidden(HiddenReason::Reserved, at, now_micros, RESERVED_FOR));
        let history = History { hidden, ..History::default() };
        let table = Table { history, ..Table::new(id, at, TableSpec { retention: None, ..spec }) };
        self.catalog_mut(at).tables.insert(id, Arc::new(table));
        id
    }

    /// Creates a table under the id that was reserved for it.
    pub(super) fn create_reserved(
        &mut self,
        at: Snapshot,
        id: TableId,
        spec: TableSpec,
        limit: RetentionWatermark,
    ) -> Result<()> {
        let Some(table) = self.catalog_mut(at).tables.get_mut(&id).map(Arc::make_mut) else {
            return Err(conflict(format!("purged the uncommitted table {:?}", spec.name)));
        };
        table.spec = spec;
        table.limit = limit;
        self.reveal(at, id);
        Ok(())
    }

    fn reveal(&mut self, at: Snapshot, id: TableId) {
        let Some(table) = self.catalog_mut(at).tables.get_mut(&id) else { return };
        let history = &mut Arc::make_mut(table).history;
        let before = |snapshot: Snapshot| Snapshot(snapshot.0.saturating_sub(1));
        let absence =
            |hidden: Arc<Hidden>| Span { after: before(hidden.since), through: before(at) };
        history.absences.extend(history.hidden.take().map(absence));
    }
}
