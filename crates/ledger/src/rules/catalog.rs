//! Making and dropping tables and views. A drop names an id, so it cannot hit a later namesake.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tallyfold_model::{
    Catalog, Code, Error, History, PlainView, Result, RetentionWatermark, Snapshot, Table, TableId,
    TableSpec, View, ViewId, Watermarks,
};

use super::{
    declaration::prune_notes,
    refusals::{conflict, dropped},
};

/// Each worker and each sandbox is sent the whole catalog, in one message.
const MOST_DECLARED_BYTES: usize = 64 << 20;

/// About how long the declarations of all tables and views are, with those that `UNDROP` would bring back.
fn declared_bytes(catalog: &Catalog) -> usize {
    let tables = || catalog.tables.values();
    let dropped_views = tables().filter_map(|table| table.dropped_views()).flatten();
    let views = catalog.views.values().chain(dropped_views).map(|view| view.select.len());
    let plain_views = catalog.plain_views.values().map(|view| view.select.len());
    let columns = tables().flat_map(|table| &table.spec.columns).map(|it| it.name.len() + 4);
    views.chain(plain_views).chain(columns).sum::<usize>() + bytes_of_rules_and_notes(catalog)
}

/// About the memory that a node needs for a catalog, of which it has several copies. Whether a
/// logged command succeeds depends on these numbers, so they must never change.
fn memory_bytes(catalog: &Catalog, counts: fn(&Table) -> bool) -> u64 {
    const TABLE_OR_VIEW_BYTES: usize = 2048;
    const ITEM_BYTES: usize = 128;
    let of_view = |select: &str| TABLE_OR_VIEW_BYTES + 2 * select.len();
    let of_name = |name: &str| ITEM_BYTES + 2 * name.len();
    let mut bytes = 0;
    for table in catalog.tables.values().filter(|table| counts(table)) {
        let History { alterations, absences, .. } = &table.history;
        let former_names = alterations.iter().flat_map(|it| &it.former_names);
        let dropped_views = table.dropped_views().unwrap_or_default();
        bytes += TABLE_OR_VIEW_BYTES + ITEM_BYTES * (alterations.len() + absences.len());
        bytes += table.spec.columns.iter().map(|it| of_name(&it.name)).sum::<usize>();
        bytes += former_names.map(|(_, name)| of_name(name)).sum::<usize>();
        bytes += dropped_views.iter().map(|view| of_view(&view.select)).sum::<usize>();
    }
    bytes += catalog.views.values().map(|view| of_view(&view.select)).sum::<usize>();
    bytes += catalog.plain_views.values().map(|view| of_view(&view.select)).sum::<usize>();
    (bytes + 2 * bytes_of_rules_and_notes(catalog)) as u64
}

fn bytes_of_rules_and_notes(catalog: &Catalog) -> usize {
    let rules = catalog.tables.values().map(|table| table.spec.declared.bytes());
    rules.chain(catalog.notes.values().map(|notes| notes.bytes())).sum()
}

/// The tables and views, and the ids that they have used up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Definitions {
    pub catalog: Arc<Catalog>,
    /// How many tables and views were ever made: the next one's id.
    pub names_made: u32,
}

impl Definitions {
    /// A table, unless it has been dropped.
    pub fn table(&self, id: TableId) -> Option<&Arc<Table>> {
        self.catalog.tables.get(&id)
    }

    /// The watermark of a table; none if it has been dropped.
    pub fn watermark(&self, table: TableId) -> RetentionWatermark {
        self.table(table).map_or(RetentionWatermark::NONE, |table| table.watermark)
    }

    /// The same with its floors.
    pub fn watermarks(&self, table: TableId) -> Watermarks {
        self.table(table).map(|table| table.watermarks()).unwrap_or_default()
    }

    pub(super) fn create_table(
        &mut self,
        at: Snapshot,
        spec: TableSpec,
        limit: RetentionWatermark,
    ) -> Result<()> {
        let id = TableId(self.id_for(&spec.name)?);
        let table = Table { limit, ..Table::new(id, at, spec) };
        self.catalog_mut(at).tables.insert(id, Arc::new(table));
        Ok(())
    }

    pub(super) fn drop_table(&mut self, at: Snapshot, table: TableId) {
        let catalog = self.catalog_mut(at);
        catalog.tables.remove(&table);
        catalog.views.retain(|_, view| view.table != table);
    }

    pub(super) fn create_view(
        &mut self,
        at: Snapshot,
        name: String,
        table: TableId,
        select: String,
    ) -> Result<()> {
        self.catalog.tables.get(&table).ok_or_else(|| dropped(table))?;
        let id = ViewId(self.id_for(&name)?);
        self.catalog_mut(at).views.insert(id, Arc::new(View { id, name, table, select }));
        Ok(())
    }

    pub(super) fn drop_view(&mut self, at: Snapshot, view: ViewId) {
        self.catalog_mut(at).views.remove(&view);
    }

    pub(super) fn create_plain_view(
        &mut self,
        at: Snapshot,
        name: String,
        view: PlainView,
        or_replace: bool,
    ) -> Result<()> {
        let replaced = or_replace.then(|| self.catalog_mut(at).plain_views.remove(&name)).flatten();
        self.require_free(&name)?;
        let id = ViewId(self.next_id());
        let catalog = self.catalog_mut(at);
        let notes = replaced.and_then(|view| catalog.notes.remove(&view.id.0));
        catalog.notes.extend(notes.map(|notes| (id.0, notes)));
        catalog.plain_views.insert(name, Arc::new(PlainView { id, ..view }));
        Ok(())
    }

    /// The ids of dropped tables, among others that never were a table's.
    pub fn unused_table_ids(&self) -> impl Iterator<Item = TableId> {
        (0..self.names_made).map(TableId).filter(|&id| self.table(id).is_none())
    }

    /// A new id for a name, which must be free.
    fn id_for(&mut self, name: &str) -> Result<u32> {
        match self.catalog.has_name(name) {
            true => Err(Error::new(Code::AlreadyExists, format!("{name:?} already exists"))),
            false => Ok(self.next_id()),
        }
    }

    pub(super) fn next_id(&mut self) -> u32 {
        self.names_made += 1;
        self.names_made - 1
    }

    /// Records what a transaction has made of the catalog, if it has changed it.
    pub(super) fn note_ddl(&mut self, at: Snapshot, before: &Arc<Catalog>) {
        if Arc::ptr_eq(before, &self.catalog) {
            return;
        }
        let names = self.catalog.names.after(before, &self.catalog, at);
        let catalog = self.catalog_mut(at);
        catalog.last_ddl = at;
        catalog.names = names.into();
        prune_notes(catalog);
    }

    /// Fails if the catalog is too large, unless it was no smaller before.
    pub(super) fn require_space(&self, before: &Arc<Catalog>) -> Result<()> {
        if Arc::ptr_eq(before, &self.catalog) {
            return Ok(());
        }
        let bytes = declared_bytes(&self.catalog);
        if bytes <= MOST_DECLARED_BYTES || bytes <= declared_bytes(before) {
            return Ok(());
        }
        let message = format!(
            "the declarations of all tables and views may take {} MiB; drop some, with PURGE if they are tables",
            MOST_DECLARED_BYTES >> 20
        );
        Err(Error::new(Code::TooLarge, message))
    }

    /// Fails if the catalog takes more memory than this, unless it took no less before.
    pub(super) fn require_memory(
        &self,
        before: &Catalog,
        most_bytes: u64,
        counts: fn(&Table) -> bool,
    ) -> Result<()> {
        if memory_bytes(&self.catalog, counts) <= most_bytes.max(memory_bytes(before, counts)) {
            return Ok(());
        }
        let message = format!(
            "all tables and views, with their history, may take {} MiB of memory; drop some, with PURGE if they are tables, or raise memory_bytes",
            most_bytes >> 20
        );
        Err(Error::new(Code::TooLarge, message))
    }

    pub(super) fn require_same_names(
        &self,
        names: &BTreeSet<String>,
        since: Snapshot,
    ) -> Result<()> {
        let has_changed = |name: &&String| {
            self.catalog.names.was_released_since(name, since)
                || self.catalog.table(name).is_ok_and(|it| it.history.has_renamed_since(since))
        };
        let changed = names.iter().find(has_changed);
        changed.map_or(Ok(()), |name| Err(conflict(format!("changed what {name:?} stands for"))))
    }

    /// Fails if a table is there under another name.
    pub(super) fn require_named(&self, id: TableId, name: &str) -> Result<()> {
        match self.catalog.tables.get(&id).is_some_and(|table| table.spec.name != name) {
            true => Err(conflict(format!("renamed the table {name:?}"))),
            false => Ok(()),
        }
    }

    pub(super) fn require_visible(&self, id: TableId, name: &str) -> Result<&Table> {
        let table = self.catalog.tables.get(&id).filter(|table| self.catalog.is_in_use(table));
        table
            .map(Arc::as_ref)
            .ok_or_else(|| conflict(format!("dropped the table that {name:?} stands for")))
    }

    pub(super) fn require_unaltered(
        &self,
        id: TableId,
        alterations: usize,
        name: &str,
    ) -> Result<&Table> {
        let table = self.require_visible(id, name)?;
        match table.history.alterations.len() == alterations {
            true => Ok(table),
            false => Err(conflict(format!("altered the table {:?}", table.spec.name))),
        }
    }

    pub(super) fn require_free(&self, name: &str) -> Result<()> {
        match self.catalog.has_name(name) {
            true => Err(conflict(format!("created {name:?}"))),
            false => Ok(()),
        }
    }

    pub(super) fn amend_tables(&mut self, at: Snapshot, amend: impl Fn(&Table) -> Option<Table>) {
        for table in self.catalog.clone().tables.values().filter_map(|table| amend(table)) {
            self.catalog_mut(at).tables.insert(table.id, Arc::new(table));
        }
    }

    pub(super) fn catalog_mut(&mut self, at: Snapshot) -> &mut Catalog {
        let catalog = Arc::make_mut(&mut self.catalog);
        catalog.version = at;
        catalog
    }
}
