//! Carries out a [`Declaration`], unless another transaction has come between.

use std::{collections::BTreeSet, sync::Arc};

use tallyfold_model::{
    Catalog, Declaration, Note, Notes, Result, Snapshot, Table, TableId, ViewId, name_in,
};

use super::{catalog::Definitions, refusals::conflict};

/// With a number after it, a name of this length is still short enough.
const STEM_BYTES: usize = 56;

impl Definitions {
    /// `resolve` gives the id for which a pending one stands.
    pub(super) fn declare(
        &mut self,
        at: Snapshot,
        declaration: Declaration,
        resolve: impl Fn(u32) -> u32,
    ) -> Result<()> {
        match declaration {
            Declaration::CreateSchema(schema) => {
                let id = self.next_id();
                if self.catalog_mut(at).schemas.insert(schema.clone(), id).is_some() {
                    return Err(conflict(format!("created the schema {schema:?}")));
                }
            }
            Declaration::DropSchema(schema) => {
                let catalog = self.catalog_mut(at);
                if catalog.relation_names().any(|name| catalog.split(name).0 == schema)
                    || catalog.schemas.remove(&schema).is_none()
                {
                    return Err(conflict(format!("changed the schema {schema:?}")));
                }
            }
            Declaration::RenameView { id, name, new_name } => {
                let id = self.require_holder(&name, resolve(id.0))?;
                self.require_free(&new_name)?;
                self.rename_states(at, &name, &new_name);
                let catalog = self.catalog_mut(at);
                catalog
                    .views
                    .entry(ViewId(id))
                    .and_modify(|it| Arc::make_mut(it).name = new_name.clone());
                let plain = catalog.plain_views.remove(&name);
                catalog.plain_views.extend(plain.map(|view| (new_name.clone(), view)));
                follow_rename(catalog, &name, &new_name);
            }
            Declaration::Note { id, name, note } => {
                let id = self.require_holder(&name, resolve(id))?;
                if let Note::Index(index, Some(_)) = &note
                    && self
                        .catalog
                        .indexes()
                        .contains_key(&name_in(self.catalog.split(&name).0, index))
                {
                    return Err(conflict(format!("created the index {index:?}")));
                }
                Arc::make_mut(self.catalog_mut(at).notes.entry(id).or_default()).apply(note);
            }
        }
        Ok(())
    }

    /// Keeps the comments and the indexes of a table's columns that have got another type.
    pub(super) fn keep_notes_of_columns(&mut self, at: Snapshot, id: TableId) {
        let Catalog { tables, notes, .. } = self.catalog_mut(at);
        if let Some((table, notes)) = tables.get(&id).zip(notes.get_mut(&id.0)) {
            Arc::make_mut(notes).follow_new_types(&table.spec);
        }
    }

    /// Adds a number to the name of each index that has come back, or into another schema, and found it taken.
    pub(super) fn rename_twin_indexes(&mut self, at: Snapshot, before: &Catalog) {
        let catalog = self.catalog.clone();
        let (holders, mut taken) =
            (before.indexes(), BTreeSet::from_iter(catalog.indexes().into_keys()));
        let mut indexes = Vec::new();
        for (relation, id) in catalog.relation_ids() {
            let schema = catalog.split(relation).0;
            for name in catalog.notes.get(&id).into_iter().flat_map(|notes| notes.indexes.keys()) {
                let is_new = holders.get(&name_in(schema, name)).is_none_or(|it| it.1 != id);
                indexes.push(((schema, name), is_new, id));
            }
        }
        indexes.sort();
        for &((schema, name), _, id) in indexes.chunk_by(|a, b| a.0 == b.0).flat_map(|it| &it[1..])
        {
            let mut numbered = (1..=u32::MAX)
                .map(|nth| format!("{}{nth}", &name[..name.floor_char_boundary(STEM_BYTES)]));
            let free = numbered.find(|it| taken.insert(name_in(schema, it)));
            let own = &mut Arc::make_mut(self.catalog_mut(at).notes.entry(id).or_default()).indexes;
            let index = own.remove(name);
            own.extend(free.zip(index));
        }
    }

    fn require_holder(&self, name: &str, id: u32) -> Result<u32> {
        let holder = self.catalog.noted_id(name).filter(|&it| it == id);
        holder.ok_or_else(|| conflict(format!("changed what {name:?} stands for")))
    }
}

/// Has the plain views go on reading a table or a view that is renamed.
pub(super) fn follow_rename(catalog: &mut Catalog, former: &str, name: &str) {
    let readers = catalog.plain_views.values_mut().filter(|view| view.may_read(former));
    readers.for_each(|view| Arc::make_mut(view).follow(former, name));
}

/// Forgets the notes of all that has gone for good.
pub(super) fn prune_notes(catalog: &mut Catalog) {
    let Catalog { tables, views, plain_views, schemas, notes, .. } = catalog;
    if notes.is_empty() {
        return;
    }
    let dropped_views = tables.values().filter_map(|table| table.dropped_views()).flatten();
    let views = views.values().chain(dropped_views).map(|view| view.id.0);
    let others = plain_views.values().map(|view| view.id.0).chain(schemas.values().copied());
    let alive = BTreeSet::from_iter(tables.keys().map(|id| id.0).chain(views).chain(others));
    for Table { id, spec, .. } in tables.values().map(Arc::as_ref) {
        let is_dropped = |at: &usize| spec.rules(*at).is_dropped;
        if let Some(notes) =
            notes.get_mut(&id.0).filter(|_| spec.declared.columns.keys().any(is_dropped))
        {
            let notes = Arc::make_mut(notes);
            notes
                .comments
                .retain(|number, _| !number.checked_sub(1).is_some_and(|at| is_dropped(&at)));
            notes.indexes.retain(|_, index| !index.columns.iter().any(is_dropped));
        }
    }
    notes.retain(|id, notes| alive.contains(id) && **notes != Notes::default());
}
